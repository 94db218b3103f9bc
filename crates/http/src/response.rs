//! Buffered responses and RFC 9457 problem documents.

use bytes::Bytes;
use http_body_util::Full;
use hyper::header::{self, HeaderName, HeaderValue};
use hyper::{HeaderMap, Method, StatusCode};
use serde::Serialize;

/// A response whose body is in memory.
pub type Response = hyper::Response<Full<Bytes>>;

/// The media type of the protocol's binary bodies.
pub const OCTET_STREAM: &str = "application/octet-stream";

/// Returns a response without headers or body.
pub fn build_empty_response(status: StatusCode) -> Response {
    let mut response = Response::default();
    *response.status_mut() = status;
    response
}

/// Returns a 200 response.
pub fn build_response(content_type: &'static str, body: impl Into<Bytes>) -> Response {
    let mut response = Response::new(Full::new(body.into()));
    response
        .headers_mut()
        .insert(header::CONTENT_TYPE, HeaderValue::from_static(content_type));
    response
}

/// Returns a 200 response with `document` as JSON, or a 500 response if it has no JSON form.
pub fn build_json_response(document: &impl Serialize) -> Response {
    match serde_json::to_vec(document) {
        Ok(body) => build_response("application/json", body),
        Err(error) => Problem::new(
            StatusCode::INTERNAL_SERVER_ERROR,
            format!("cannot encode the response: {error}"),
        )
        .to_response(),
    }
}

/// Forbids caching unless the handler has decided otherwise. A cache may keep the response to a
/// `GET` or `HEAD` without `Cache-Control` for as long as it chooses (RFC 9111, section 4.2.2).
pub(crate) fn set_default_cache_control(method: &Method, headers: &mut HeaderMap) {
    if matches!(*method, Method::GET | Method::HEAD) {
        (headers.entry(header::CACHE_CONTROL)).or_insert(HeaderValue::from_static("no-store"));
    }
}

/// An error response. Axum handlers can return it directly.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{status}: {detail}")]
pub struct Problem {
    type_uri: &'static str,
    status: StatusCode,
    detail: String,
    headers: Vec<(HeaderName, HeaderValue)>,
    members: Vec<(&'static str, serde_json::Value)>,
}

impl Problem {
    /// `detail` names the cause. It must not contain a secret or a client address.
    pub fn new(status: StatusCode, detail: impl Into<String>) -> Self {
        Self {
            type_uri: "about:blank",
            status,
            detail: detail.into(),
            headers: Vec::new(),
            members: Vec::new(),
        }
    }

    /// Returns the 404 problem for an unknown path.
    pub fn not_found() -> Self {
        Self::new(StatusCode::NOT_FOUND, "this listener has no such path")
    }

    /// Returns the 405 problem for a path that supports only `allowed_methods`, such as `"POST"`.
    pub fn method_not_allowed(allowed_methods: &'static str) -> Self {
        Self::new(
            StatusCode::METHOD_NOT_ALLOWED,
            format!("this path supports only {allowed_methods}"),
        )
        .with_header(header::ALLOW, HeaderValue::from_static(allowed_methods))
    }

    /// Sets the URI that identifies the kind of problem.
    pub fn with_type(self, type_uri: &'static str) -> Self {
        Self { type_uri, ..self }
    }

    /// Adds a `Retry-After` header.
    pub fn with_retry_after(self, delay_s: u64) -> Self {
        self.with_header(header::RETRY_AFTER, delay_s.into())
    }

    /// Adds a response header.
    pub fn with_header(mut self, name: HeaderName, value: HeaderValue) -> Self {
        self.headers.push((name, value));
        self
    }

    /// Adds an extension member to the document (RFC 9457, section 3.2).
    pub fn with_member(mut self, name: &'static str, value: &impl Serialize) -> Self {
        self.members.push((name, serde_json::json!(value)));
        self
    }

    /// Encodes the problem as an `application/problem+json` response.
    pub fn to_response(&self) -> Response {
        let document = ProblemDocument {
            r#type: self.type_uri,
            title: self.status.canonical_reason().unwrap_or("Error"),
            status: self.status.as_u16(),
            detail: &self.detail,
            members: self.members.iter().cloned().collect(),
        };
        let body = serde_json::to_vec(&document).expect("strings and integers have a JSON form");
        let mut response = build_response("application/problem+json", body);
        *response.status_mut() = self.status;
        response.headers_mut().extend(self.headers.iter().cloned());
        response
    }
}

impl axum_core::response::IntoResponse for Problem {
    fn into_response(self) -> axum_core::response::Response {
        self.to_response().map(axum_core::body::Body::new)
    }
}

#[derive(Serialize)]
struct ProblemDocument<'a> {
    r#type: &'a str,
    title: &'a str,
    status: u16,
    detail: &'a str,
    #[serde(flatten)]
    members: std::collections::BTreeMap<&'a str, serde_json::Value>,
}
