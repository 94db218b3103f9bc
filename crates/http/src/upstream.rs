//! The HTTP client with which one service calls another.

use std::error::Error;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use reqwest::{Certificate, Client, ClientBuilder, Url, redirect};
use rustls::crypto::aws_lc_rs;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, RootCertStore};
use rustls_platform_verifier::BuilderVerifierExt;
use tokio::sync::watch;

/// Appends `path`, which starts with a slash, to `base_url`.
pub fn build_url(base_url: &str, path: &str) -> Result<Url, UpstreamError> {
    Url::parse(&format!("{}{path}", base_url.trim_end_matches('/')))
        .ok()
        .filter(|url| matches!(url.scheme(), "http" | "https") && url.path().ends_with(path))
        .filter(|_| !base_url.contains(['?', '#']) && !base_url.contains(char::is_whitespace))
        .ok_or_else(|| UpstreamError::Url(base_url.to_owned()))
}

/// The protocol of a request.
#[derive(Clone, Copy, Debug)]
pub enum HttpVersion {
    /// One connection for each concurrent request, so that large ones spread over a server's threads.
    Http1,
    /// HTTP/2 if the server offers it in the TLS handshake. Small requests then share system calls.
    Negotiated,
}

/// Returns an HTTP/1.1 client for `urls` that uses no proxy and follows no redirect.
///
/// It trusts only the certificates in `ca_certificate_path`, or else the system's roots.
pub fn build_client(
    urls: &[Url],
    ca_certificate_path: Option<&Path>,
    timeout: Duration,
) -> Result<Client, UpstreamError> {
    let builder = Client::builder().http1_only();
    finish_client(
        builder,
        urls,
        read_certificates(ca_certificate_path)?,
        timeout,
    )
}

/// Returns one client for each [`HttpVersion`].
fn build_clients(
    urls: &[Url],
    ca_certificate_path: Option<&Path>,
    timeout: Duration,
) -> Result<[Client; 2], UpstreamError> {
    // A request that times out leaves its HTTP/2 connection in the pool, so only a ping replaces
    // the connection to a machine that has lost power.
    let builder = Client::builder()
        .http2_keep_alive_interval(PING_INTERVAL)
        .http2_keep_alive_timeout(PING_TIMEOUT)
        .http2_keep_alive_while_idle(true);
    Ok([
        build_client(urls, ca_certificate_path, timeout)?,
        finish_client(
            builder,
            urls,
            read_certificates(ca_certificate_path)?,
            timeout,
        )?,
    ])
}

fn finish_client(
    builder: ClientBuilder,
    urls: &[Url],
    certificates: Option<Vec<Certificate>>,
    timeout: Duration,
) -> Result<Client, UpstreamError> {
    let mut builder = builder
        .no_proxy()
        .redirect(redirect::Policy::none())
        .timeout(timeout)
        .connect_timeout(timeout.min(CONNECT_TIMEOUT));
    if let Some(certificates) = certificates {
        builder = builder.tls_certs_only(certificates);
    } else if urls.iter().all(|url| url.scheme() == "http") {
        // Plain HTTP must work on a system without root certificates.
        builder = builder.tls_certs_only([]);
    }
    builder
        .build()
        .map_err(|error| UpstreamError::Client(describe_root_cause(&error)))
}

/// The client of [`build_client`], which follows changes of its CA file.
#[derive(Clone)]
pub struct ReloadingClient(watch::Receiver<[Client; 2]>);

impl ReloadingClient {
    /// Reads the CA file again on the current runtime, until the last clone is dropped. After an
    /// invalid change it keeps the previous certificates.
    pub fn watch(
        urls: &[Url],
        ca_certificate_path: Option<&Path>,
        timeout: Duration,
    ) -> Result<Self, UpstreamError> {
        let urls = urls.to_vec();
        watch_certificates(ca_certificate_path, move |path| {
            build_clients(&urls, path, timeout)
        })
        .map(Self)
    }

    /// Returns the client with the current certificates.
    pub fn get_client(&self, version: HttpVersion) -> Client {
        self.0.borrow()[version as usize].clone()
    }
}

/// Returns the TLS settings of [`build_client`], which follow changes of the CA file.
pub(crate) fn watch_tls_config(
    urls: &[Url],
    ca_certificate_path: Option<&Path>,
) -> Result<watch::Receiver<Arc<ClientConfig>>, UpstreamError> {
    let urls = urls.to_vec();
    watch_certificates(ca_certificate_path, move |path| {
        build_tls_config(&urls, read_certificate_file(path, parse_roots)?)
    })
}

/// Returns the TLS settings of [`build_client`], given the content of the CA file.
pub(crate) fn parse_tls_config(
    urls: &[Url],
    ca_certificate: Option<&str>,
) -> Result<Arc<ClientConfig>, UpstreamError> {
    let roots = (ca_certificate
        .map(|pem| parse_roots(pem.as_bytes()))
        .transpose())
    .map_err(|error| UpstreamError::Client(describe_root_cause(&*error)))?;
    build_tls_config(urls, roots)
}

fn build_tls_config(
    urls: &[Url],
    roots: Option<RootCertStore>,
) -> Result<Arc<ClientConfig>, UpstreamError> {
    let builder = ClientConfig::builder_with_provider(aws_lc_rs::default_provider().into())
        .with_safe_default_protocol_versions()
        .expect("the default provider supports the default versions");
    let builder = match roots {
        // Plain HTTP must work on a system without root certificates.
        None if urls.iter().any(|url| url.scheme() != "http") => (builder.with_platform_verifier())
            .map_err(|error| UpstreamError::Client(describe_root_cause(&error)))?,
        roots => builder.with_root_certificates(roots.unwrap_or_else(RootCertStore::empty)),
    };
    Ok(Arc::new(builder.with_no_client_auth()))
}

/// Calls `build_value` now, and after each change of the file until the last receiver is dropped.
fn watch_certificates<T: Send + Sync + 'static>(
    ca_certificate_path: Option<&Path>,
    build_value: impl Fn(Option<&Path>) -> Result<T, UpstreamError> + Send + 'static,
) -> Result<watch::Receiver<T>, UpstreamError> {
    let mut content = ca_certificate_path.and_then(|path| std::fs::read(path).ok());
    let (sender, receiver) = watch::channel(build_value(ca_certificate_path)?);
    if let Some(path) = ca_certificate_path.map(Path::to_owned) {
        tokio::spawn(async move {
            while tokio::time::timeout(CA_RELOAD_INTERVAL, sender.closed())
                .await
                .is_err()
            {
                let new_content = tokio::fs::read(&path).await.ok();
                if std::mem::replace(&mut content, new_content) != content {
                    match build_value(Some(&path)) {
                        Ok(value) => drop(sender.send_replace(value)),
                        Err(error) => tracing::error!("{error}"),
                    }
                }
            }
        });
    }
    Ok(receiver)
}

pub(crate) const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const PING_INTERVAL: Duration = Duration::from_secs(2);
const PING_TIMEOUT: Duration = Duration::from_secs(5);
const CA_RELOAD_INTERVAL: Duration = Duration::from_secs(1);

/// Returns the message of the innermost source of `error`, such as "Connection refused".
pub fn describe_root_cause(mut error: &dyn Error) -> String {
    while let Some(source) = error.source() {
        error = source;
    }
    error.to_string()
}

/// Why the settings of an upstream service are unusable.
#[derive(Debug, thiserror::Error)]
pub enum UpstreamError {
    /// A base URL is invalid.
    #[error("URL {0:?} is invalid, expected http://HOST[:PORT] or https://HOST[:PORT]")]
    Url(String),
    /// A base URL lacks the TLS that its service requires.
    #[error("URL {0:?} uses plain HTTP beyond loopback, expected https")]
    PlainHttp(String),
    /// The CA file is missing or invalid.
    #[error("cannot load CA certificate {path}: {reason}")]
    Certificate {
        /// The CA file.
        path: PathBuf,
        /// What is wrong with it.
        reason: String,
    },
    /// TLS could not be initialized.
    #[error("cannot create the HTTP client: {0}")]
    Client(String),
}

fn read_certificates(path: Option<&Path>) -> Result<Option<Vec<Certificate>>, UpstreamError> {
    read_certificate_file(path, parse_certificates)
}

fn read_certificate_file<T>(
    path: Option<&Path>,
    parse_pem: fn(&[u8]) -> Result<T, crate::BoxError>,
) -> Result<Option<T>, UpstreamError> {
    let Some(path) = path else { return Ok(None) };
    let result = (std::fs::read(path).map_err(Into::into)).and_then(|pem| parse_pem(&pem));
    result
        .map(Some)
        .map_err(|error| UpstreamError::Certificate {
            path: path.to_owned(),
            reason: describe_root_cause(&*error),
        })
}

fn parse_certificates(pem: &[u8]) -> Result<Vec<Certificate>, crate::BoxError> {
    let certificates = decode_pem(pem)?
        .into_iter()
        .map(|der| Certificate::from_der(&der));
    Ok(certificates.collect::<Result<_, _>>()?)
}

fn parse_roots(pem: &[u8]) -> Result<RootCertStore, crate::BoxError> {
    let mut roots = RootCertStore::empty();
    (decode_pem(pem)?.into_iter()).try_for_each(|der| roots.add(der))?;
    Ok(roots)
}

fn decode_pem(pem: &[u8]) -> Result<Vec<CertificateDer<'static>>, crate::BoxError> {
    let text = asterism_credentials::decode_text(pem);
    let certificates: Vec<_> =
        CertificateDer::pem_slice_iter(text.as_bytes()).collect::<Result<_, _>>()?;
    if certificates.is_empty() {
        return Err("expected a certificate in PEM format".into());
    }
    Ok(certificates)
}
