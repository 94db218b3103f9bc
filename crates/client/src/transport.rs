//! The client's access to the network.

use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::time::Duration;

use asterism_client_core::{
    ACCEPTED_ENCODING, MAX_RESPONSE_BYTES, OBLIVIOUS_REQUEST_MEDIA_TYPE, decode_content,
    parse_retry_after,
};
use async_trait::async_trait;
use reqwest::dns::{Addrs, Name, Resolve, Resolving};
use reqwest::header::{ACCEPT_ENCODING, CONTENT_ENCODING, CONTENT_TYPE, HeaderValue, RETRY_AFTER};
use rustls::client::Resumption;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ConfigBuilder, RootCertStore, WantsVerifier};
use rustls_platform_verifier::BuilderVerifierExt;

use crate::{ClientConfig, ClientError, Clock, HttpRequest, HttpResponse, Result, SystemClock};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
/// Covers the gaps between the reports of one session.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);

/// Why a request got no response.
pub type TransportError = Box<dyn std::error::Error + Send + Sync>;

/// The [`TransportError`] of a request of which no byte can have reached the server, because the name
/// resolution, the connect or the TLS handshake failed. After any other error an upload may be
/// stored, so the relays delay its retry by hours.
#[derive(Debug, thiserror::Error)]
#[error(transparent)]
pub struct ConnectError(pub TransportError);

/// Sends HTTP requests. An implementation must enforce a timeout, and must add nothing that links
/// two requests, such as a cookie.
#[async_trait]
pub trait Transport: Send + Sync {
    /// Returns the server's response, whatever its status, with its whole body.
    async fn send_request(&self, request: HttpRequest) -> Result<HttpResponse, TransportError>;
}

/// The transport of a client for tests, whose core asks for no request.
pub(crate) struct NoTransport;

#[async_trait]
impl Transport for NoTransport {
    async fn send_request(&self, _: HttpRequest) -> Result<HttpResponse, TransportError> {
        Err("a client for tests has no network".into())
    }
}

/// HTTP or HTTPS. Requests to a relay or a randomness replica reuse its connection. Each request to
/// a collector has its own, because a shared one links reports. No TLS session is resumed.
#[derive(Clone, Debug)]
pub struct HttpTransport {
    pooled: reqwest::Client,
    unpooled: reqwest::Client,
}

impl HttpTransport {
    /// Uses the system's root certificates and proxy settings.
    pub fn new() -> Result<Self> {
        if cfg!(target_os = "android") {
            return Self::with_extra_roots("");
        }
        let builder = create_tls_builder();
        // On a system without root certificates plain HTTP still works, and HTTPS trusts nobody.
        let builder = builder
            .clone()
            .with_platform_verifier()
            .unwrap_or_else(|_| builder.with_root_certificates(RootCertStore::empty()));
        Self::from_tls_config(builder.with_no_client_auth())
    }

    /// Trusts the `root_certificates` of `config` and the system's, because only one of the services
    /// may have a CA of its own.
    pub fn from_config(config: &ClientConfig) -> Result<Self> {
        (config.root_certificates.as_deref()).map_or_else(Self::new, Self::with_extra_roots)
    }

    #[cfg(target_os = "android")]
    fn with_extra_roots(pem: &str) -> Result<Self> {
        use crate::android_roots::{ROOT_DIRECTORIES, read_roots};

        Self::with_root_certificates((read_roots(&ROOT_DIRECTORIES) + pem).as_bytes())
    }

    #[cfg(not(target_os = "android"))]
    fn with_extra_roots(pem: &str) -> Result<Self> {
        use rustls_platform_verifier::Verifier;

        let (builder, (certificates, _)) = (create_tls_builder(), parse_roots(pem.as_bytes())?);
        let verifier =
            Verifier::new_with_extra_roots(certificates, builder.crypto_provider().clone())
                .map_err(|error| ClientError::Config(format!("root_certificates: {error}")))?;
        // rustls names every verifier other than its own "dangerous". This one checks the full chain.
        let builder = builder
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(verifier));
        Self::from_tls_config(builder.with_no_client_auth())
    }

    /// Trusts only the root certificates in `pem`, such as those in a cluster's `cluster.json`.
    pub fn with_root_certificates(pem: &[u8]) -> Result<Self> {
        let builder = create_tls_builder().with_root_certificates(parse_roots(pem)?.1);
        Self::from_tls_config(builder.with_no_client_auth())
    }

    fn from_tls_config(mut tls_config: rustls::ClientConfig) -> Result<Self> {
        // A session ticket would link each connection to the one that received it.
        tls_config.resumption = Resumption::disabled();
        let build_client = |max_idle_count| {
            reqwest::Client::builder()
                .tls_backend_preconfigured(tls_config.clone())
                .dns_resolver(Arc::new(ShufflingResolver::default()))
                .connect_timeout(CONNECT_TIMEOUT)
                .timeout(REQUEST_TIMEOUT)
                .redirect(reqwest::redirect::Policy::none())
                .pool_idle_timeout(IDLE_TIMEOUT)
                .pool_max_idle_per_host(max_idle_count)
                .build()
                .map_err(|error| ClientError::Config(describe_error(&error)))
        };
        Ok(Self {
            pooled: build_client(1)?,
            unpooled: build_client(0)?,
        })
    }

    pub(crate) async fn send_encapsulated_request(
        &self,
        request: HttpRequest,
    ) -> Result<HttpResponse, TransportError> {
        send_request(&self.pooled, request, OBLIVIOUS_REQUEST_MEDIA_TYPE).await
    }
}

/// Uses the application's own certificates, proxy, timeouts and connection pool.
impl From<reqwest::Client> for HttpTransport {
    fn from(client: reqwest::Client) -> Self {
        Self {
            pooled: client.clone(),
            unpooled: client,
        }
    }
}

#[async_trait]
impl Transport for HttpTransport {
    async fn send_request(&self, request: HttpRequest) -> Result<HttpResponse, TransportError> {
        let client = if request.may_share_connection() {
            &self.pooled
        } else {
            &self.unpooled
        };
        send_request(client, request, "application/octet-stream").await
    }
}

/// Spreads the clients over the addresses of a name, which the system returns in a fixed order. The
/// order changes hourly, so a retry usually reaches the relay that can recognize its upload.
#[derive(Default)]
struct ShufflingResolver(RandomState);

impl Resolve for ShufflingResolver {
    fn resolve(&self, name: Name) -> Resolving {
        let (hasher, hour) = (self.0.clone(), SystemClock.read_unix_ms() / 3_600_000);
        Box::pin(async move {
            let mut addresses = Vec::from_iter(tokio::net::lookup_host((name.as_str(), 0)).await?);
            addresses.sort_by_key(|address| hasher.hash_one((name.as_str(), address, hour)));
            Ok(Box::new(addresses.into_iter()) as Addrs)
        })
    }
}

fn parse_roots(pem: &[u8]) -> Result<(Vec<CertificateDer<'static>>, RootCertStore)> {
    let certificates: Result<Vec<_>, _> = CertificateDer::pem_slice_iter(pem).collect();
    let (certificates, mut roots) = (certificates.unwrap_or_default(), RootCertStore::empty());
    match roots.add_parsable_certificates(certificates.clone()) {
        (1.., 0) => Ok((certificates, roots)),
        _ => Err(ClientError::Config(
            "pem is invalid, expected one or more PEM certificates".into(),
        )),
    }
}

fn create_tls_builder() -> ConfigBuilder<rustls::ClientConfig, WantsVerifier> {
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    rustls::ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()
        .expect("the default provider supports the default versions")
}

async fn send_request(
    client: &reqwest::Client,
    request: HttpRequest,
    content_type: &'static str,
) -> Result<HttpResponse, TransportError> {
    let builder = match request.body {
        Some(body) => client
            .post(request.url)
            .header(CONTENT_TYPE, content_type)
            .body(body),
        None => client
            .get(request.url)
            .header(ACCEPT_ENCODING, ACCEPTED_ENCODING),
    };
    let mut response = match builder.send().await.map_err(reqwest::Error::without_url) {
        Err(error) if error.is_connect() => return Err(ConnectError(error.into()).into()),
        result => result?,
    };
    let retry_after = response
        .headers()
        .get(RETRY_AFTER)
        .and_then(|value| parse_retry_after(value.as_bytes(), SystemClock.read_unix_ms()));
    let mut body = Vec::new();
    while let Some(chunk) = response.chunk().await? {
        if body.len() + chunk.len() > MAX_RESPONSE_BYTES {
            return Err(format!("response is larger than {MAX_RESPONSE_BYTES} bytes").into());
        }
        body.extend_from_slice(&chunk);
    }
    let content_encoding = response.headers().get(CONTENT_ENCODING);
    let body = decode_content(content_encoding.map(HeaderValue::as_bytes), body)?;
    Ok(HttpResponse {
        status: response.status().as_u16(),
        retry_after,
        body,
    })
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
    use crate::Service;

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
        let pem = identity.cert.pem();
        let transport = HttpTransport::with_root_certificates(pem.as_bytes()).unwrap();
        assert_full_handshakes(&transport, identity).await;
    }

    #[tokio::test]
    async fn closed_connection_is_a_connect_error_only_during_the_handshake() {
        for (scheme, is_connect_error) in [("https", true), ("http", false)] {
            let listener = TcpListener::bind("127.0.0.1:0").unwrap();
            let request = HttpRequest {
                service: Service::Collector,
                url: format!("{scheme}://{}", listener.local_addr().unwrap()),
                body: Some(vec![0]),
            };
            std::thread::spawn(move || listener.accept().unwrap().0.peek(&mut [0]));
            let result = HttpTransport::new().unwrap().send_request(request).await;
            assert_eq!(result.err().unwrap().is::<ConnectError>(), is_connect_error);
        }
    }

    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn root_certificates_add_to_those_of_the_system() {
        // Only a child process can safely get another environment.
        let Some(system_roots_path) = std::env::var_os("TEST_SYSTEM_ROOTS_PATH") else {
            let file = tempfile::NamedTempFile::new().unwrap();
            let output = std::process::Command::new(std::env::current_exe().unwrap())
                .arg("root_certificates_add_to_those_of_the_system")
                .envs(["TEST_SYSTEM_ROOTS_PATH", "SSL_CERT_FILE"].map(|name| (name, file.path())))
                .output()
                .unwrap();
            return assert!(
                String::from_utf8_lossy(&output.stdout).contains("1 passed"),
                "{output:?}"
            );
        };
        let [public, private] = ["127.0.0.1", "relay.invalid"]
            .map(|name| rcgen::generate_simple_self_signed([name.into()]).unwrap());
        std::fs::write(system_roots_path, public.cert.pem()).unwrap();
        let mut config = ClientConfig::new(Vec::new(), Vec::new(), Default::default(), Vec::new());
        config.root_certificates = Some(private.cert.pem());
        assert_full_handshakes(&HttpTransport::from_config(&config).unwrap(), public).await;
    }

    async fn assert_full_handshakes(
        transport: &HttpTransport,
        identity: rcgen::CertifiedKey<rcgen::KeyPair>,
    ) {
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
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
