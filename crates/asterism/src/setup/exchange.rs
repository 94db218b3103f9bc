//! The checks of a file that one party receives from another.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use asterism_http::upstream::{UpstreamError, build_url};
use asterism_protocol::is_confidential_hop;
use serde::de::DeserializeOwned;
use x509_parser::pem::Pem;

use crate::files::read_json_file;

/// Reads a document, and fails unless `validate` accepts it.
pub fn load_exchanged_file<T: DeserializeOwned>(
    path: &Path,
    usual_name: &str,
    validate: impl FnOnce(&T) -> Result<()>,
) -> Result<T> {
    let document = read_json_file(path, usual_name)?;
    validate(&document)
        .with_context(|| format!("{} is not a valid {usual_name}", path.display()))?;
    Ok(document)
}

/// Checks the URLs of one party's servers, and the certificates of its CAs.
pub fn check_servers<'a>(
    urls: impl IntoIterator<Item = &'a String>,
    ca_certificate: Option<&str>,
) -> Result<()> {
    let urls = Vec::from_iter(urls);
    ensure!(!urls.is_empty(), "urls is empty");
    check_urls(urls)?;
    if let Some(pem) = ca_certificate {
        let mut blocks = Pem::iter_from_buffer(pem.as_bytes()).peekable();
        ensure!(
            blocks.peek().is_some()
                && blocks.all(|block| block.is_ok_and(|block| block.parse_x509().is_ok())),
            "ca_certificate is invalid, expected certificates in PEM format"
        );
    }
    Ok(())
}

pub fn check_urls<'a>(urls: impl IntoIterator<Item = &'a String>) -> Result<()> {
    for url in urls {
        build_url(url, "/")?;
    }
    Ok(())
}

/// Checks URLs that carry uploads or a token, which relays and clients use only with TLS or on loopback.
pub fn check_confidential_urls<'a>(urls: impl IntoIterator<Item = &'a String>) -> Result<()> {
    for url in urls {
        let parsed = build_url(url, "/")?;
        ensure!(
            is_confidential_hop(parsed.scheme(), parsed.host_str()),
            UpstreamError::PlainHttp(url.clone())
        );
    }
    Ok(())
}
