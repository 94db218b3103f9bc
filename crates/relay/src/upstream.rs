//! The servers that a relay calls: the collectors, and its peers.

use std::io;
use std::path::Path;
use std::time::Duration;

use asterism_credentials::{TokenFile, TokenFileError};
use asterism_envelope::RelayReport;
use asterism_http::connection_pool::ConnectionPool;
use asterism_http::upstream::{HttpVersion, ReloadingClient, UpstreamError, build_url};
use asterism_protocol::is_confidential_hop;
use asterism_witness::WITNESS_PATH;
use bytes::Bytes;
use reqwest::header::{AUTHORIZATION, HeaderMap};
use reqwest::{Method, RequestBuilder, Response};

use crate::gateways::POLL_TIMEOUT;

/// The body of a collector's response to a batch is at most a problem document.
const MAX_BATCH_RESPONSE_BYTES: usize = 64 << 10;

/// Servers that share a CA and a token.
pub(crate) struct Upstream {
    client: ReloadingClient,
    batch_connections: ConnectionPool,
    /// A report must not take the connection whose window a batch has opened, nor share a batch's timeout.
    report_connections: ConnectionPool,
    token_file: Option<TokenFile>,
}

impl Upstream {
    pub fn new(
        base_urls: &[String],
        ca_certificate_path: Option<&Path>,
        token_file: Option<TokenFile>,
        timeout: Duration,
    ) -> Result<Self, UpstreamError> {
        let urls = Vec::from_iter(base_urls.iter().flat_map(|url| url.parse()));
        Ok(Self {
            client: ReloadingClient::watch(&urls, ca_certificate_path, timeout)?,
            batch_connections: ConnectionPool::new(&urls, ca_certificate_path, timeout)?
                .with_response_limit(MAX_BATCH_RESPONSE_BYTES)
                .without_rotation(),
            report_connections: ConnectionPool::new(&urls, ca_certificate_path, POLL_TIMEOUT)?
                .with_response_limit(MAX_BATCH_RESPONSE_BYTES)
                .without_rotation(),
            token_file,
        })
    }

    /// Identifies the token that requests present now.
    pub fn compute_token_fingerprint(&self) -> Option<String> {
        let authorization = self.token_file.as_ref()?.get_authorization()?;
        let token = authorization.as_bytes().strip_prefix(b"Bearer ")?;
        Some(RelayReport::compute_token_fingerprint(token))
    }

    /// Posts `batch` with the newest token, on a connection of its own that suits any distance.
    pub async fn post_batch(
        &self,
        base_url: &str,
        path: &str,
        batch: Bytes,
    ) -> io::Result<Response> {
        let headers = self.build_headers();
        let response = (self.batch_connections).post_request(base_url, path, headers, vec![batch]);
        Ok(response.await?.into())
    }

    /// Posts an encoded version report with the newest token.
    pub async fn post_report(&self, base_url: &str, report: Bytes) -> io::Result<Response> {
        let (connections, headers) = (&self.report_connections, self.build_headers());
        let response = connections.post_request(base_url, WITNESS_PATH, headers, vec![report]);
        Ok(response.await?.into())
    }

    fn build_headers(&self) -> HeaderMap {
        let authorization = (self.token_file.as_ref()).and_then(TokenFile::get_authorization);
        HeaderMap::from_iter(authorization.map(|value| (AUTHORIZATION, value)))
    }

    /// Starts a request with the newest token.
    pub fn build_request(
        &self,
        version: HttpVersion,
        method: Method,
        base_url: &str,
        path: &str,
    ) -> RequestBuilder {
        let url = format!("{base_url}{path}");
        let request = self.client.get_client(version).request(method, url);
        match self
            .token_file
            .as_ref()
            .and_then(TokenFile::get_authorization)
        {
            Some(value) => request.header(AUTHORIZATION, value),
            None => request,
        }
    }
}

/// Returns `text` without a trailing slash, if it is the URL of a confidential connection.
pub(crate) fn parse_base_url(text: &str) -> Result<String, UpstreamError> {
    let url = build_url(text, "/")?;
    match is_confidential_hop(url.scheme(), url.host_str()) {
        true => Ok(url.as_str().trim_end_matches('/').to_owned()),
        false => Err(UpstreamError::PlainHttp(url.origin().ascii_serialization())),
    }
}

/// Follows a token file that must have a token.
pub(crate) fn watch_token_file(path: &Path) -> Result<TokenFile, TokenFileError> {
    let file = TokenFile::watch(path)?;
    if file.is_empty() {
        return Err(TokenFileError::Empty(path.into()));
    }
    Ok(file)
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn oversized_response_to_a_batch_is_not_buffered() {
        for (size_bytes, expected) in [(1 << 10, true), (1 << 20, false)] {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let urls = [format!("http://{}", listener.local_addr().unwrap())];
            let upstream = Upstream::new(&urls, None, None, Duration::from_secs(30)).unwrap();
            let serve_request = async {
                let (mut socket, _) = listener.accept().await.unwrap();
                // The response must follow the request.
                socket.read_u8().await.unwrap();
                let head = format!("HTTP/1.1 503 \r\ncontent-length: {size_bytes}\r\n\r\n");
                // The relay may close the connection before the end of the body.
                _ = (socket.write_all(&[head.into_bytes(), vec![0; size_bytes]].concat())).await;
                socket
            };
            let request = upstream.post_batch(&urls[0], "/", Bytes::new());
            let (result, _socket) = tokio::join!(request, serve_request);
            assert_eq!(result.is_ok(), expected, "size_bytes={size_bytes}");
        }
    }
}
