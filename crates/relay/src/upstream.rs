//! The servers that a relay calls: the collectors, and its peers.

use std::path::Path;
use std::time::Duration;

use asterism_credentials::{TokenFile, TokenFileError};
use asterism_envelope::RelayReport;
use asterism_http::upstream::{HttpVersion, ReloadingClient, UpstreamError, build_url};
use asterism_protocol::is_confidential_hop;
use reqwest::header::AUTHORIZATION;
use reqwest::{Method, RequestBuilder};

/// Servers that share a CA and a token.
pub(crate) struct Upstream {
    client: ReloadingClient,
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
            token_file,
        })
    }

    /// Identifies the token that requests present now.
    pub fn compute_token_fingerprint(&self) -> Option<String> {
        let authorization = self.token_file.as_ref()?.get_authorization()?;
        let token = authorization.as_bytes().strip_prefix(b"Bearer ")?;
        Some(RelayReport::compute_token_fingerprint(token))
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
