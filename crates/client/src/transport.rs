//! The client's access to the network.

use std::time::Duration;

use async_trait::async_trait;
use reqwest::header::{CONTENT_TYPE, RETRY_AFTER};

use crate::{ClientError, Result};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_RESPONSE_BYTES: usize = 16 << 20;

/// Why a request got no response.
pub type TransportError = Box<dyn std::error::Error + Send + Sync>;

/// Sends HTTP requests. An implementation must enforce a timeout, and must add nothing that links
/// two requests, such as a cookie.
#[async_trait]
pub trait Transport: Send + Sync {
    /// Returns the server's response, whatever its status. A relay's own failure is an error,
    /// because the client drops a report on status 400 or 410.
    async fn send_request(&self, request: HttpRequest) -> Result<HttpResponse, TransportError>;
}

/// The recipient of a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Service {
    /// A collector. It must not learn the client's address.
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

/// A server's response.
#[derive(Clone)]
pub struct HttpResponse {
    /// The HTTP status.
    pub status: u16,
    /// The `Retry-After` header.
    pub retry_after: Option<Duration>,
    /// The whole body.
    pub body: Vec<u8>,
}

/// Direct HTTP or HTTPS. Each request has its own connection, because a shared one links reports.
#[derive(Clone, Debug)]
pub struct HttpTransport(reqwest::Client);

impl HttpTransport {
    /// Uses the system's root certificates and proxy settings.
    pub fn new() -> Result<Self> {
        let create_builder = || {
            reqwest::Client::builder()
                .connect_timeout(CONNECT_TIMEOUT)
                .timeout(REQUEST_TIMEOUT)
                .redirect(reqwest::redirect::Policy::none())
                .pool_max_idle_per_host(0)
        };
        // On a system without root certificates plain HTTP still works, and HTTPS trusts nobody.
        let client = create_builder()
            .build()
            .or_else(|_| create_builder().tls_certs_only([]).build());
        client
            .map(Self)
            .map_err(|error| ClientError::Config(describe_error(&error)))
    }
}

/// Uses the application's own certificates, proxy, timeouts and connection pool.
impl From<reqwest::Client> for HttpTransport {
    fn from(client: reqwest::Client) -> Self {
        Self(client)
    }
}

#[async_trait]
impl Transport for HttpTransport {
    async fn send_request(&self, request: HttpRequest) -> Result<HttpResponse, TransportError> {
        self.send_with_content_type(request, "application/octet-stream")
            .await
    }
}

impl HttpTransport {
    pub(crate) async fn send_with_content_type(
        &self,
        request: HttpRequest,
        content_type: &'static str,
    ) -> Result<HttpResponse, TransportError> {
        let builder = match request.body {
            Some(body) => self
                .0
                .post(request.url)
                .header(CONTENT_TYPE, content_type)
                .body(body),
            None => self.0.get(request.url),
        };
        let mut response = builder.send().await.map_err(reqwest::Error::without_url)?;
        let retry_after = response
            .headers()
            .get(RETRY_AFTER)
            .and_then(|value| parse_retry_after(value.as_bytes()));
        let mut body = Vec::new();
        while let Some(chunk) = response.chunk().await? {
            if body.len() + chunk.len() > MAX_RESPONSE_BYTES {
                return Err(format!("response is larger than {MAX_RESPONSE_BYTES} bytes").into());
            }
            body.extend_from_slice(&chunk);
        }
        Ok(HttpResponse {
            status: response.status().as_u16(),
            retry_after,
            body,
        })
    }
}

pub(crate) fn parse_retry_after(value: &[u8]) -> Option<Duration> {
    str::from_utf8(value)
        .ok()?
        .parse()
        .ok()
        .map(Duration::from_secs)
}

pub(crate) fn describe_error(error: &dyn std::error::Error) -> String {
    let causes = std::iter::successors(Some(error), |&error| error.source());
    causes
        .map(ToString::to_string)
        .collect::<Vec<_>>()
        .join(": ")
}
