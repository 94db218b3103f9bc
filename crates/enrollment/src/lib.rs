//! The servers' side of the session tokens of `docs/enrollment.md`.
//!
//! The [issuer](serve_issuer) gives each enrollment one batch per epoch. Relays and replicas redeem
//! tokens at a [`TokenGate`]. Both limits are *claims* in a ledger: the first request that claims a
//! key owns it, and only that request can be repeated.

#![forbid(unsafe_code)]

mod credential;
mod gate;
mod homes;
mod issuer;
mod keys;
mod ledger;

use std::path::PathBuf;

pub use asterism_token::split_token_query;

pub use crate::credential::CredentialVerifier;
pub use crate::gate::{EnrollmentConfig, EnrollmentMode, EvaluationCharge, TokenGate, ValidToken};
pub use crate::homes::{Homes, PeerTransport};
pub use crate::issuer::{Issuer, IssuerConfig, SignedKeysFile, serve_issuer};
pub use crate::keys::{TokenKeyFile, TokenKeys};

/// Why an issuer or a gate could not start or continue.
#[derive(Debug, thiserror::Error)]
pub enum EnrollmentError {
    /// A setting has an unusable value.
    #[error("{0}")]
    Config(String),
    /// A file or a directory is unusable.
    #[error("cannot load {0}: {1}")]
    File(PathBuf, Box<dyn std::error::Error + Send + Sync>),
    /// A listener failed.
    #[error(transparent)]
    Listener(#[from] asterism_http::ListenerError),
}

fn read_json_file<T: serde::de::DeserializeOwned>(
    path: &std::path::Path,
) -> Result<T, EnrollmentError> {
    let parse_file = || {
        Ok(serde_json::from_str(
            &asterism_credentials::read_text_file(path)?,
        )?)
    };
    parse_file().map_err(|cause| EnrollmentError::File(path.into(), cause))
}

fn read_unix_ms() -> u64 {
    let elapsed = std::time::UNIX_EPOCH.elapsed();
    elapsed.unwrap_or_default().as_millis() as u64
}
