//! Cross-origin access for the public services, which allow any origin and use no credentials.

use hyper::header::{self, HeaderValue};
use hyper::{HeaderMap, StatusCode};

use crate::{Response, build_empty_response};

/// Makes a response readable from any origin, including its `Retry-After` header.
pub fn allow_any_origin(headers: &mut HeaderMap) {
    headers.insert(
        header::ACCESS_CONTROL_ALLOW_ORIGIN,
        HeaderValue::from_static("*"),
    );
    if headers.contains_key(header::RETRY_AFTER) {
        headers.insert(
            header::ACCESS_CONTROL_EXPOSE_HEADERS,
            HeaderValue::from_static("retry-after"),
        );
    }
}

/// Returns the response to an `OPTIONS` request.
pub fn build_preflight_response() -> Response {
    let mut response = build_empty_response(StatusCode::NO_CONTENT);
    for (name, value) in [
        (header::ACCESS_CONTROL_ALLOW_METHODS, "GET, POST"),
        (header::ACCESS_CONTROL_ALLOW_HEADERS, "content-type"),
        (header::ACCESS_CONTROL_MAX_AGE, "86400"),
    ] {
        response
            .headers_mut()
            .insert(name, HeaderValue::from_static(value));
    }
    allow_any_origin(response.headers_mut());
    response
}
