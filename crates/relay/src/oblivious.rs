//! Oblivious HTTP: forwards the body of a request, and nothing else of it, to a gateway.

use std::io;

use asterism_http::upstream::{HttpVersion, describe_root_cause};
use asterism_http::{BodyError, MemoryAccount, Problem, Request, Response, StatusCode, ohttp};
use bytes::Bytes;
use futures::TryFutureExt;
use reqwest::Method;
use reqwest::header::{CACHE_CONTROL, CONTENT_TYPE, RETRY_AFTER};

use crate::gateways::Gateways;

/// The largest response is the collector's configuration, with every metric definition.
const MAX_RESPONSE_BYTES: usize = 16 << 20;

pub(crate) async fn read_request(request: Request) -> Result<Bytes, Problem> {
    if !ohttp::has_request_media_type(request.headers()) {
        return Err(ohttp::build_media_type_problem());
    }
    let body = request.into_body();
    Ok(body.read_to_end(ohttp::MAX_REQUEST_BYTES).await?)
}

pub(crate) async fn forward_request(
    gateways: &Gateways,
    body: Bytes,
    memory: MemoryAccount,
) -> Result<Response, Problem> {
    let result = gateways.post_request(|url| {
        let (version, path) = (HttpVersion::Negotiated, ohttp::GATEWAY_PATH);
        let response = (gateways
            .upstream
            .build_request(version, Method::POST, &url, path))
        .header(CONTENT_TYPE, ohttp::REQUEST_MEDIA_TYPE)
        .body(body.clone())
        .send();
        response.map_err(|error| match error.is_timeout() {
            true => io::Error::new(io::ErrorKind::TimedOut, error.without_url()),
            false => io::Error::other(error.without_url()),
        })
    });
    let upstream = result.await.map_err(|error| {
        let status = if error.kind() == io::ErrorKind::TimedOut {
            StatusCode::GATEWAY_TIMEOUT
        } else {
            StatusCode::BAD_GATEWAY
        };
        let cause = describe_root_cause(&error);
        Problem::new(status, format!("request to the gateway failed: {cause}"))
    })?;
    if upstream.status() == StatusCode::UNAUTHORIZED {
        // A 401 would ask the client for a credential.
        return Err(Problem::new(
            StatusCode::BAD_GATEWAY,
            "the gateway refused this relay: expected a valid token in relay.gateway_token_path",
        ));
    }
    let mut response = Response::default();
    *response.status_mut() = upstream.status();
    for name in [CONTENT_TYPE, CACHE_CONTROL, RETRY_AFTER] {
        if let Some(value) = upstream.headers().get(&name) {
            response.headers_mut().insert(name, value.clone());
        }
    }
    let content = (memory.read_response(reqwest::Body::from(upstream), MAX_RESPONSE_BYTES)).await;
    let to_problem = |error| match error {
        BodyError::MemoryExhausted => Problem::from(error),
        _ => Problem::new(
            StatusCode::BAD_GATEWAY,
            format!("the gateway's response {error}"),
        ),
    };
    *response.body_mut() = content.map_err(to_problem)?.into();
    Ok(response)
}
