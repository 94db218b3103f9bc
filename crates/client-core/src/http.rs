//! HTTP requests and responses as data.

use std::time::{Duration, UNIX_EPOCH};

use asterism_envelope::{CONFIGURATION_PATH, UPLOAD_PATH};

/// The recipient of a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Service {
    /// A collector, which must not learn the client's address, or a mixing relay in front of it.
    Collector,
    /// A randomness replica. It limits the rate by the client's address.
    Randomness,
}

/// A request of the client.
#[derive(Clone)]
pub struct HttpRequest {
    /// The recipient, so that a transport can send the collector's requests through a relay.
    pub service: Service,
    /// The absolute URL.
    pub url: String,
    /// The `application/octet-stream` body of a POST, or `None` for a GET.
    pub body: Option<Vec<u8>>,
}

impl HttpRequest {
    /// Returns whether the request may share a connection with others. A relay and the randomness
    /// service know the client's address anyway, but a collector could link the client's reports.
    pub fn may_share_connection(&self) -> bool {
        let url = self.url.split_once('?').map_or(&*self.url, |(url, _)| url);
        let relay_paths = [CONFIGURATION_PATH, "/evaluate", UPLOAD_PATH];
        self.service == Service::Randomness || relay_paths.iter().any(|path| url.ends_with(path))
    }
}

/// A server's response.
#[derive(Clone)]
pub struct HttpResponse {
    /// The HTTP status.
    pub status: u16,
    /// The `Retry-After` header, as [`parse_retry_after`] returns it.
    pub retry_after: Option<Duration>,
    /// The whole body.
    pub body: Vec<u8>,
}

/// Parses a `Retry-After` header, which is a number of seconds or an HTTP date.
pub fn parse_retry_after(value: &[u8], now_ms: u64) -> Option<Duration> {
    let text = str::from_utf8(value).ok()?.trim();
    if let Ok(delay_s) = text.parse() {
        return Some(Duration::from_secs(delay_s));
    }
    let date = httpdate::parse_http_date(text).ok()?;
    let unix_time = date.duration_since(UNIX_EPOCH).ok()?;
    Some(unix_time.saturating_sub(Duration::from_millis(now_ms)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn retry_after_is_seconds_or_a_date() {
        for (value, expected_s) in [
            ("120", Some(120)),
            ("Thu, 01 Jan 1970 00:02:00 GMT", Some(60)),
            ("Thu, 01 Jan 1970 00:00:30 GMT", Some(0)),
            ("-1", None),
        ] {
            let delay = parse_retry_after(value.as_bytes(), 60_000);
            assert_eq!(delay, expected_s.map(Duration::from_secs), "{value}");
        }
    }
}
