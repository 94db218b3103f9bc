//! Certificates and private keys in PEM format.

use std::path::{Path, PathBuf};

use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, PrivateKeyDer};

use crate::read_text_file;

/// A TLS file is missing or invalid, or a key does not match its certificate.
#[derive(Debug, thiserror::Error)]
#[error("cannot load TLS file {path}: {reason}")]
pub struct TlsFileError {
    /// The certificate or key file.
    pub path: PathBuf,
    /// What is wrong with it.
    pub reason: String,
}

/// Reads one or more certificates from a PEM file.
pub fn read_certificate_chain(path: &Path) -> Result<Vec<CertificateDer<'static>>, TlsFileError> {
    (read_text_file(path).map_err(pem::Error::Io))
        .and_then(|text| CertificateDer::pem_slice_iter(text.as_bytes()).collect())
        .and_then(|chain: Vec<_>| {
            if chain.is_empty() {
                Err(pem::Error::NoItemsFound)
            } else {
                Ok(chain)
            }
        })
        .map_err(|error| convert_pem_error(path, "certificate", error))
}

/// Reads a private key from a PEM file.
pub fn read_private_key(path: &Path) -> Result<PrivateKeyDer<'static>, TlsFileError> {
    (read_text_file(path).map_err(pem::Error::Io))
        .and_then(|text| PrivateKeyDer::from_pem_slice(text.as_bytes()))
        .map_err(|error| convert_pem_error(path, "private key", error))
}

fn convert_pem_error(path: &Path, expected_item: &str, error: pem::Error) -> TlsFileError {
    // The parser's own messages can quote lines of a key file.
    let reason = match error {
        pem::Error::Io(error) => error.to_string(),
        _ => format!("expected a {expected_item} in PEM format"),
    };
    TlsFileError {
        path: path.to_owned(),
        reason,
    }
}
