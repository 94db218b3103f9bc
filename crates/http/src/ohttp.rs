//! Names and limits that the Oblivious HTTP gateway and relay share (RFC 9458, RFC 9540).

use hyper::{HeaderMap, StatusCode, header};

use crate::Problem;

/// Path of the gateway. `GET` returns its key configuration, and `POST` takes a request.
pub const GATEWAY_PATH: &str = "/.well-known/ohttp-gateway";
/// Media type of a list of key configurations.
pub const KEYS_MEDIA_TYPE: &str = "application/ohttp-keys";
/// Media type of an encapsulated request.
pub const REQUEST_MEDIA_TYPE: &str = "message/ohttp-req";
/// Media type of an encapsulated response.
pub const RESPONSE_MEDIA_TYPE: &str = "message/ohttp-res";
/// Limit on an encapsulated request: the largest report with its head, padding and encapsulation.
pub const MAX_REQUEST_BYTES: usize = 36 << 10;

/// Returns whether `headers` declare an encapsulated request.
pub fn has_request_media_type(headers: &HeaderMap) -> bool {
    let content_type = headers
        .get(header::CONTENT_TYPE)
        .and_then(|value| value.to_str().ok());
    let media_type = content_type.and_then(|value| value.split(';').next());
    media_type.is_some_and(|value| value.trim().eq_ignore_ascii_case(REQUEST_MEDIA_TYPE))
}

/// Returns the 415 problem for a request of another media type.
pub fn build_media_type_problem() -> Problem {
    Problem::new(
        StatusCode::UNSUPPORTED_MEDIA_TYPE,
        format!("Content-Type must be {REQUEST_MEDIA_TYPE}"),
    )
}
