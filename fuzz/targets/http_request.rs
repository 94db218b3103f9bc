//! Every request that the HTTP fast path accepts must mean the same to hyper.

#![no_main]

use std::cell::RefCell;

use http_body_util::BodyExt;
use hyper::body::{Bytes, Incoming};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let batched = asterism_http::parse_fast_path_request(input, b"POST /a HTTP/1.1\r\n");
    let Some(actual) = asterism_http::parse_service_request(input) else {
        assert!(batched.is_none());
        return;
    };
    let [expected] = &parse_with_hyper(input)[..] else {
        panic!("hyper does not find exactly one request");
    };
    assert_eq!(actual.method(), expected.method());
    assert_eq!(actual.uri(), expected.uri());
    assert_eq!(actual.version(), expected.version());
    assert_eq!(actual.headers(), expected.headers());
    assert_eq!(actual.body(), expected.body());
    if let Some(batched) = batched {
        let authorization = expected.headers().get("authorization");
        assert_eq!(batched.authorization, authorization.map(AsRef::as_ref));
        assert_eq!(batched.body, expected.body());
    }
});

fn parse_with_hyper(input: &[u8]) -> Vec<hyper::Request<Bytes>> {
    let requests = RefCell::new(Vec::new());
    let service = service_fn(|request: hyper::Request<Incoming>| async {
        let (head, body) = request.into_parts();
        let request = hyper::Request::from_parts(head, body.collect().await?.to_bytes());
        requests.borrow_mut().push(request);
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
