//! The client's access to the network.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use reqwest::header::{CONTENT_TYPE, RETRY_AFTER};
use rustls::RootCertStore;
use rustls::client::Resumption;
use rustls_platform_verifier::BuilderVerifierExt;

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
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let builder = rustls::ClientConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()
            .expect("the default provider supports the default versions");
        // On a system without root certificates plain HTTP still works, and HTTPS trusts nobody.
        let builder = builder
            .clone()
            .with_platform_verifier()
            .unwrap_or_else(|_| builder.with_root_certificates(RootCertStore::empty()));
        Self::from_tls_config(builder.with_no_client_auth())
    }

    fn from_tls_config(mut tls_config: rustls::ClientConfig) -> Result<Self> {
        // A session ticket would link each connection to the one that received it.
        tls_config.resumption = Resumption::disabled();
        reqwest::Client::builder()
            .tls_backend_preconfigured(tls_config)
            .connect_timeout(CONNECT_TIMEOUT)
            .timeout(REQUEST_TIMEOUT)
            .redirect(reqwest::redirect::Policy::none())
            .pool_max_idle_per_host(0)
            .build()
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

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};
    use std::net::TcpListener;

    use rustls::{HandshakeKind, ServerConfig, ServerConnection};

    use super::*;

    fn serve_request(listener: &TcpListener, config: Arc<ServerConfig>) -> HandshakeKind {
        let mut connection = ServerConnection::new(config).unwrap();
        let (mut socket, _) = listener.accept().unwrap();
        let mut stream = rustls::Stream::new(&mut connection, &mut socket);
        BufReader::new(&mut stream)
            .lines()
            .map(Result::unwrap)
            .find(String::is_empty)
            .unwrap();
        stream
            .write_all(b"HTTP/1.1 204 No Content\r\n\r\n")
            .unwrap();
        stream.flush().unwrap();
        connection.handshake_kind().unwrap()
    }

    #[tokio::test]
    async fn no_request_resumes_the_tls_session_of_another() {
        let identity = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
        let mut roots = RootCertStore::empty();
        roots.add(identity.cert.der().clone()).unwrap();
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let client_config = rustls::ClientConfig::builder_with_provider(provider.clone())
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_root_certificates(roots)
            .with_no_client_auth();
        let transport = HttpTransport::from_tls_config(client_config).unwrap();

        let server_config = ServerConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_no_client_auth()
            .with_single_cert(vec![identity.cert.into()], identity.signing_key.into());
        let server_configs = std::array::repeat::<_, 3>(Arc::new(server_config.unwrap()));
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let request = HttpRequest {
            service: Service::Collector,
            url: format!("https://{}", listener.local_addr().unwrap()),
            body: None,
        };
        let server = std::thread::spawn(move || {
            server_configs.map(|config| serve_request(&listener, config))
        });
        for _ in 0..3 {
            assert_eq!(
                transport
                    .send_request(request.clone())
                    .await
                    .unwrap()
                    .status,
                204
            );
        }
        assert_eq!(server.join().unwrap(), [HandshakeKind::Full; 3]);
    }
}
