//! The subset of HTTP/1.1 that the fast path reads and writes.

use std::mem::MaybeUninit;
use std::time::{SystemTime, UNIX_EPOCH};

use bytes::Bytes;
use hyper::header::{HeaderName, HeaderValue};
use hyper::{Method, Request, StatusCode, Uri};

use crate::{FastPathRequest, Response};

/// Limit on the head and body of a request for the batch path. Larger requests are left to hyper.
pub(super) const MAX_BATCHED_REQUEST_BYTES: usize = 8 << 10;
/// The same for a connection's service. It covers a session's upload and a merged evaluation.
pub(super) const MAX_SERVICE_REQUEST_BYTES: usize = 64 << 10;
/// An incomplete head is parsed again after each read.
const MAX_HEAD_BYTES: usize = 8 << 10;
const MAX_HEADER_COUNT: usize = 32;

/// What the input of a connection contains.
#[cfg_attr(test, derive(Debug, PartialEq, Eq))]
pub(super) enum ParsedInput<T> {
    /// Exactly one request, whose body extends to the end of the input.
    Request(T),
    /// The start of a request that may be supported.
    Incomplete,
    /// Anything else, valid or not. The fast path itself never rejects a request.
    Unsupported,
}

impl<T> ParsedInput<T> {
    pub fn split_request(self) -> Result<T, ParsedInput<()>> {
        match self {
            Self::Request(request) => Ok(request),
            Self::Incomplete => Err(ParsedInput::Incomplete),
            Self::Unsupported => Err(ParsedInput::Unsupported),
        }
    }
}

/// Parses a request for the batch path, which starts with `request_line`.
pub(super) fn parse_input<'a>(
    input: &'a [u8],
    request_line: &[u8],
) -> ParsedInput<FastPathRequest<'a>> {
    if !input.starts_with(request_line) {
        return ParsedInput::Unsupported;
    }
    parse_request(input, MAX_BATCHED_REQUEST_BYTES, |head, body| {
        let is_authorization = |name: &str| name.eq_ignore_ascii_case("authorization");
        let header = (head.headers.iter()).find(|header| is_authorization(header.name));
        Some(FastPathRequest {
            authorization: header.map(|header| header.value),
            body,
        })
    })
}

/// Parses a request into the value that hyper would pass to a service.
pub(super) fn parse_service_input(input: &[u8]) -> ParsedInput<Request<Bytes>> {
    parse_request(input, MAX_SERVICE_REQUEST_BYTES, |head, body| {
        let mut request = Request::new(Bytes::copy_from_slice(body));
        *request.method_mut() = match head.method? {
            "GET" => Method::GET,
            "POST" => Method::POST,
            "OPTIONS" => Method::OPTIONS,
            _ => return None,
        };
        *request.uri_mut() = Uri::try_from(head.path?).ok()?;
        let headers = request.headers_mut();
        headers.reserve(head.headers.len());
        for header in &*head.headers {
            let name = HeaderName::from_bytes(header.name.as_bytes()).ok()?;
            headers.append(name, HeaderValue::from_bytes(header.value).ok()?);
        }
        Some(request)
    })
}

/// Calls `convert_request` with the head and the body, if `input` is one request below `max_bytes`.
fn parse_request<'a, T>(
    input: &'a [u8],
    max_bytes: usize,
    convert_request: impl FnOnce(httparse::Request<'_, 'a>, &'a [u8]) -> Option<T>,
) -> ParsedInput<T> {
    let mut headers = [const { MaybeUninit::uninit() }; MAX_HEADER_COUNT];
    let mut head = httparse::Request::new(&mut []);
    let head_input = &input[..input.len().min(MAX_HEAD_BYTES)];
    let body_offset = match head.parse_with_uninit_headers(head_input, &mut headers) {
        Ok(httparse::Status::Complete(offset)) if head.version == Some(1) => offset,
        Ok(httparse::Status::Partial) if input.len() < MAX_HEAD_BYTES => {
            return ParsedInput::Incomplete;
        }
        _ => return ParsedInput::Unsupported,
    };
    let body = &input[body_offset..];
    match find_content_length(head.headers).filter(|&length| length < max_bytes - body_offset) {
        Some(length) if length == body.len() => {
            convert_request(head, body).map_or(ParsedInput::Unsupported, ParsedInput::Request)
        }
        Some(length) if length > body.len() => ParsedInput::Incomplete,
        _ => ParsedInput::Unsupported,
    }
}

/// Returns `None` unless there is one `Host`, and at most one `Content-Length` is the only header
/// that affects the connection.
fn find_content_length(headers: &[httparse::Header<'_>]) -> Option<usize> {
    let (mut length, mut host_count) = (None, 0);
    for header in headers {
        let has_name = |name| header.name.eq_ignore_ascii_case(name);
        if has_name("content-length") {
            if length.is_some() || !header.value.iter().all(u8::is_ascii_digit) {
                return None;
            }
            length = Some(str::from_utf8(header.value).ok()?.parse().ok()?);
        } else if has_name("host") {
            host_count += 1;
        } else if has_name("transfer-encoding")
            || has_name("expect")
            || has_name("upgrade")
            || has_name("connection") && !header.value.eq_ignore_ascii_case(b"keep-alive")
        {
            return None;
        }
    }
    (host_count == 1).then_some(length.unwrap_or(0))
}

#[derive(Default)]
pub(super) struct ResponseEncoder {
    /// A Unix time in seconds, and the value of its `Date` header.
    date: (u64, String),
}

impl ResponseEncoder {
    /// Appends `response` to `output`.
    pub fn encode_response(
        &mut self,
        response: Response,
        is_keep_alive: bool,
        output: &mut Vec<u8>,
    ) {
        let now = SystemTime::now();
        let unix_s = now.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
        if self.date.0 != unix_s {
            self.date = (unix_s, httpdate::fmt_http_date(now));
        }
        let (head, body) = response.into_parts();
        let body = body.into_inner().unwrap_or_default();
        let reason = head.status.canonical_reason().unwrap_or_default();
        for part in ["HTTP/1.1 ", head.status.as_str(), " ", reason, "\r\n"] {
            output.extend_from_slice(part.as_bytes());
        }
        let mut append_header = |name: &str, value: &[u8]| {
            for part in [name.as_bytes(), b": ", value, b"\r\n"] {
                output.extend_from_slice(part);
            }
        };
        append_header("date", self.date.1.as_bytes());
        for (name, value) in &head.headers {
            append_header(name.as_str(), value.as_bytes());
        }
        if !is_keep_alive {
            append_header("connection", b"close");
        }
        // A relay passes on a gateway's status, whatever it is.
        let has_body = ![StatusCode::NO_CONTENT, StatusCode::NOT_MODIFIED].contains(&head.status);
        if has_body {
            append_header(
                "content-length",
                itoa::Buffer::new().format(body.len()).as_bytes(),
            );
        }
        output.extend_from_slice(b"\r\n");
        output.extend_from_slice(if has_body { &body } else { &[] });
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    const REQUEST_LINE: &[u8] = b"POST /a HTTP/1.1\r\n";
    const REQUEST: &[u8] =
        b"POST /a HTTP/1.1\r\nHost: a\r\nConnection: Keep-Alive\r\nAuthorization: a\r\nContent-Length: 4\r\n\r\nbody";

    #[test]
    fn request_is_complete_only_with_its_last_byte() {
        for size_bytes in REQUEST_LINE.len()..REQUEST.len() {
            let parsed = parse_input(&REQUEST[..size_bytes], REQUEST_LINE);
            assert_eq!(parsed, ParsedInput::Incomplete);
        }
        let request = FastPathRequest {
            authorization: Some(b"a"),
            body: b"body",
        };
        let parsed = parse_input(REQUEST, REQUEST_LINE);
        assert_eq!(parsed, ParsedInput::Request(request));
    }

    #[test]
    fn other_framing_is_unsupported() {
        for headers in [
            "accept: a",
            "content-length: 4\r\nhost: a",
            "content-length: 3",
            "content-length: +4",
            "content-length: 4, 4",
            "content-length : 4",
            "content-length:",
            "content-length: 8192",
            "content-length: 18446744073709551620",
            "content-length: 4\r\ncontent-length: 4",
            "content-length: 4\r\n transfer-encoding: chunked",
            "content-length: 4\r\nTransfer-Encoding: chunked",
            "content-length: 4\r\nexpect: 100-continue",
            "content-length: 4\r\nupgrade: h2c",
            "content-length: 4\r\nconnection: keep-alive, close",
        ] {
            let input = [
                REQUEST_LINE,
                b"host: a\r\n",
                headers.as_bytes(),
                b"\r\n\r\nbody",
            ]
            .concat();
            let parsed = parse_input(&input, REQUEST_LINE);
            assert_eq!(parsed, ParsedInput::Unsupported, "{headers}");
        }
    }

    #[test]
    fn mutated_request_has_its_body_after_an_empty_line() {
        let mut random = StdRng::seed_from_u64(0);
        for _ in 0..100_000 {
            let mut input = REQUEST.to_vec();
            for _ in 0..random.random_range(1..4) {
                input[random.random_range(0..REQUEST.len())] = random.random();
            }
            input.truncate(random.random_range(0..2 * REQUEST.len()));
            if let ParsedInput::Request(request) = parse_input(&input, REQUEST_LINE) {
                let head = &input[..input.len() - request.body.len()];
                assert!(head.ends_with(b"\n\r\n") || head.ends_with(b"\n\n"));
            }
        }
    }
}
