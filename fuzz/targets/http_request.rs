//! Every request that the HTTP fast path accepts must mean the same to hyper.

#![no_main]

use std::cell::RefCell;

use http_body_util::BodyExt;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some(request) = asterism_http::parse_fast_path_request(input, b"POST /a HTTP/1.1\r\n")
    else {
        return;
    };
    let actual = (
        request.authorization.map(<[u8]>::to_vec),
        request.body.to_vec(),
    );
    assert_eq!([actual], *parse_with_hyper(input));
});

/// Returns the `Authorization` header and the body of each request in `input`.
fn parse_with_hyper(input: &[u8]) -> Vec<(Option<Vec<u8>>, Vec<u8>)> {
    let requests = RefCell::new(Vec::new());
    let service = service_fn(|request: hyper::Request<Incoming>| async {
        let authorization = request
            .headers()
            .get("authorization")
            .map(|value| value.as_bytes().to_vec());
        let body = request.collect().await?.to_bytes();
        requests.borrow_mut().push((authorization, body.into()));
        hyper::Result::Ok(hyper::Response::new(String::new()))
    });
    let stream = TokioIo::new(tokio::io::join(input, tokio::io::sink()));
    let connection = http1::Builder::new()
        .half_close(true)
        .serve_connection(stream, service);
    let runtime = tokio::runtime::Builder::new_current_thread()
        .build()
        .unwrap();
    runtime.block_on(connection).unwrap();
    requests.into_inner()
}
