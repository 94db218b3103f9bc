//! A minimal HTTP/1.1 client for load generation: one write and usually one read per request, with
//! no background task per connection.

use std::io::Write;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, bail, ensure};
use asterism_client_core::parse_retry_after;
use asterism_deployment::{ClusterFile, ListenerKind};
use bytes::Buf;
use futures::FutureExt;
use rand::seq::SliceRandom;
use reqwest::Url;
use rustls::client::Resumption;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls_platform_verifier::Verifier;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream, lookup_host};
use tokio::sync::OnceCell;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tokio_util::either::Either;

const MAX_RESPONSE_SIZE_BYTES: usize = 1 << 20;
const MAX_HEADER_COUNT: usize = 32;
const MIN_READ_SIZE_BYTES: usize = 512;

/// A server, and the path of [`Connection::post_body`].
pub struct Endpoint {
    host: String,
    port: u16,
    addresses: OnceCell<Vec<SocketAddr>>,
    path: String,
    /// The header lines that every request has.
    common_headers: String,
    tls: Option<(TlsConnector, ServerName<'static>)>,
}

impl Endpoint {
    /// Parses `url`. An HTTPS endpoint trusts the CA of `kind` and the platform's roots.
    pub fn new(cluster: &ClusterFile, kind: ListenerKind, url: &str) -> Result<Self> {
        let url = Url::parse(url).with_context(|| format!("{url:?} is not a valid URL"))?;
        let ("http" | "https", Some(host), Some(port)) =
            (url.scheme(), url.host_str(), url.port_or_known_default())
        else {
            bail!("{url} is not an HTTP or HTTPS URL");
        };
        let authorization = match cluster.get_authorization(kind)? {
            Some(value) => format!("authorization: {}\r\n", value.to_str()?),
            None => String::new(),
        };
        let common_headers = format!("host: {host}:{port}\r\n{authorization}");
        let host = host.trim_matches(['[', ']']).to_owned();
        let tls = match url.scheme() {
            "https" => Some((
                create_tls_connector(cluster, kind)?,
                host.clone().try_into()?,
            )),
            _ => None,
        };
        Ok(Self {
            host,
            port,
            addresses: OnceCell::new(),
            path: url.query().map_or_else(
                || url.path().to_owned(),
                |query| format!("{}?{query}", url.path()),
            ),
            common_headers,
            tls,
        })
    }

    /// Opens a connection. With HTTPS, it performs a full handshake.
    pub async fn connect(&self) -> Result<Connection> {
        self.connect_from(None).await
    }

    /// Like [`Self::connect`]. `source` is the source address, unless only one of the two ends is on loopback.
    pub(crate) async fn connect_from(&self, source: Option<Ipv4Addr>) -> Result<Connection> {
        let resolve = async || {
            lookup_host((self.host.as_str(), self.port))
                .await
                .map(Vec::from_iter)
        };
        let addresses = self.addresses.get_or_try_init(resolve).await?;
        let socket = match (source, &addresses[..]) {
            (Some(source), &[address])
                if address.is_ipv4() && address.ip().is_loopback() == source.is_loopback() =>
            {
                let socket = TcpSocket::new_v4()?;
                socket.bind((source, 0).into())?;
                socket.connect(address).await?
            }
            _ => {
                let mut addresses = addresses.clone();
                addresses.shuffle(&mut rand::rng());
                TcpStream::connect(&addresses[..]).await?
            }
        };
        socket.set_nodelay(true)?;
        let stream = match &self.tls {
            Some((connector, name)) => Either::Right(Box::new(
                Box::pin(connector.connect(name.clone(), socket)).await?,
            )),
            None => Either::Left(socket),
        };
        Ok(Connection {
            stream,
            buffer: Vec::new(),
        })
    }
}

/// A keep-alive connection. It must be dropped after an error or a cancelled request.
pub struct Connection {
    stream: Either<TcpStream, Box<TlsStream<TcpStream>>>,
    buffer: Vec<u8>,
}

/// A complete response.
#[derive(Debug, PartialEq, Eq)]
pub struct Response {
    /// The status code.
    pub status: u16,
    /// The body.
    pub body: Vec<u8>,
    /// The `Retry-After` header.
    pub retry_after: Option<Duration>,
    /// False if the server closes the connection after this response.
    pub is_keep_alive: bool,
}

impl Connection {
    /// Sends `body` to `endpoint`, which opened this connection, and reads the response.
    pub async fn post_body(&mut self, endpoint: &Endpoint, body: &[u8]) -> Result<Response> {
        self.send_head_and_body(
            endpoint,
            &endpoint.path,
            "",
            Some(("application/octet-stream", body)),
        )
        .await
    }

    /// Sends a POST with the media type and body of `content`, or else a GET, with the headers of the
    /// shipped client. `path` is relative to the endpoint's.
    pub(crate) async fn send_request(
        &mut self,
        endpoint: &Endpoint,
        path: &str,
        extra_headers: &str,
        content: Option<(&str, &[u8])>,
    ) -> Result<Response> {
        let path = [endpoint.path.trim_end_matches('/'), path].concat();
        self.send_head_and_body(
            endpoint,
            &path,
            &format!("accept: */*\r\n{extra_headers}"),
            content,
        )
        .await
    }

    /// Returns whether the server has closed this idle connection. It does not wait.
    pub(crate) fn is_closed(&mut self) -> bool {
        self.stream.read_u8().now_or_never().is_some()
    }

    /// Sends TLS's `close_notify` and closes the socket.
    pub(crate) async fn close(mut self) {
        // The server may have closed it first.
        let _ = self.stream.shutdown().await;
    }

    async fn send_head_and_body(
        &mut self,
        endpoint: &Endpoint,
        path: &str,
        extra_headers: &str,
        content: Option<(&str, &[u8])>,
    ) -> Result<Response> {
        let (method, body) = content.map_or(("GET", &[][..]), |(_, body)| ("POST", body));
        let (head, common_headers) = (&mut self.buffer, &endpoint.common_headers);
        head.clear();
        write!(
            head,
            "{method} {path} HTTP/1.1\r\n{common_headers}{extra_headers}"
        )?;
        if let Some((media_type, _)) = content {
            write!(
                head,
                "content-type: {media_type}\r\ncontent-length: {}\r\n",
                body.len()
            )?;
        }
        head.extend(b"\r\n");
        self.stream
            .write_all_buf(&mut Buf::chain(&self.buffer[..], body))
            .await?;
        self.stream.flush().await?;
        self.buffer.clear();
        loop {
            self.buffer.reserve(MIN_READ_SIZE_BYTES);
            let size_bytes = self.stream.read_buf(&mut self.buffer).await?;
            ensure!(
                size_bytes > 0,
                "the server closed the connection before it responded"
            );
            if let Some(response) = parse_response(&self.buffer)? {
                return Ok(response);
            }
            ensure!(
                self.buffer.len() < MAX_RESPONSE_SIZE_BYTES,
                "the response exceeds {MAX_RESPONSE_SIZE_BYTES} bytes"
            );
        }
    }
}

/// Returns `None` if `bytes` ends inside the response.
fn parse_response(bytes: &[u8]) -> Result<Option<Response>> {
    let mut headers = [httparse::EMPTY_HEADER; MAX_HEADER_COUNT];
    let mut head = httparse::Response::new(&mut headers);
    let httparse::Status::Complete(head_size_bytes) = head.parse(bytes)? else {
        return Ok(None);
    };
    let find_header = |name| {
        head.headers
            .iter()
            .find(|header| header.name.eq_ignore_ascii_case(name))
            .map(|header| header.value)
    };
    let status = head.code.expect("a complete head has a status code");
    let body_size_bytes = match find_header("content-length") {
        _ if status == 204 => 0,
        Some(value) => str::from_utf8(value)?
            .parse()
            .context("invalid content-length")?,
        None => bail!("the response with status {status} has no content-length"),
    };
    let is_keep_alive =
        !find_header("connection").is_some_and(|value| value.eq_ignore_ascii_case(b"close"));
    let now_ms = || UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
    let retry_after =
        find_header("retry-after").and_then(|value| parse_retry_after(value, now_ms()));
    let body = bytes[head_size_bytes..].get(..body_size_bytes);
    Ok(body.map(|body| Response {
        status,
        body: body.to_vec(),
        retry_after,
        is_keep_alive,
    }))
}

fn create_tls_connector(cluster: &ClusterFile, kind: ListenerKind) -> Result<TlsConnector> {
    let pem = cluster.get_ca_certificate(kind).unwrap_or_default();
    let roots = CertificateDer::pem_slice_iter(pem.as_bytes()).collect::<Result<Vec<_>, _>>()?;
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let verifier = Verifier::new_with_extra_roots(roots, provider.clone())?;
    // rustls names every verifier other than its own "dangerous". This one checks the full chain.
    let mut config = rustls::ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(verifier))
        .with_no_client_auth();
    // A real client must not resume sessions, because that would link its reports.
    config.resumption = Resumption::disabled();
    Ok(Arc::new(config).into())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::Seed;

    const RESPONSE: &[u8] =
        b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\nConnection: close\r\n\r\n\x00\xcc";

    #[test]
    fn response_is_complete_only_with_its_last_byte() {
        for size_bytes in 0..RESPONSE.len() {
            assert_eq!(parse_response(&RESPONSE[..size_bytes]).unwrap(), None);
        }
        let expected = Response {
            status: 200,
            body: vec![0, 204],
            retry_after: None,
            is_keep_alive: false,
        };
        assert_eq!(parse_response(RESPONSE).unwrap(), Some(expected));
    }

    #[test]
    fn mutated_response_never_exceeds_its_input() {
        for iteration in 0..50_000 {
            let mut bytes = RESPONSE.to_vec();
            for [offset, value] in Seed(iteration).to_bytes::<4>().as_chunks().0 {
                bytes[usize::from(*offset) % RESPONSE.len()] = *value;
            }
            if let Ok(Some(response)) = parse_response(&bytes) {
                assert!(response.body.len() < bytes.len());
            }
        }
    }
}
