//! Who sent a request, and what follows from it.
//!
//! Invariant: the work between a request and its response depends on the revealed keys only if the
//! sender is trusted to keep response times to itself. Anyone else could test whether a guessed
//! value is revealed (`journal/response-timing.md`).

use std::net::IpAddr;

use asterism_credentials::{BearerToken, TokenFile};
use hyper::HeaderMap;
use hyper::header::{AUTHORIZATION, HeaderValue};

use crate::ingest::opening::Opening;
use crate::rejection::Rejection;
use crate::{CollectorConfig, CollectorError};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Sender {
    /// It has presented no valid token.
    Anonymous,
    /// It passes each response on to a client that is not trusted.
    Relay,
    /// It shows its response times to nobody else.
    Submitter,
}

impl Sender {
    pub fn get_opening(self) -> Opening {
        match self {
            Self::Anonymous | Self::Relay => Opening::AtShards,
            Self::Submitter => Opening::AtCollector,
        }
    }
}

pub(crate) struct Senders {
    /// The less trusted role comes first, so it applies to a token that is in both files.
    token_files: [(Sender, TokenFile); 2],
    is_token_required: bool,
}

impl Senders {
    pub fn load(
        config: &CollectorConfig,
        listener_address: IpAddr,
    ) -> Result<Self, CollectorError> {
        let relays = TokenFile::watch_optional(&config.relay_tokens_path)?;
        let submitters = TokenFile::watch_optional(&config.submitter_tokens_path)?;
        // A cluster of release 0.1 has no tokens, and only direct clients.
        let has_tokens = !relays.is_empty() || !submitters.is_empty();
        let is_token_required = (config.require_sender_token)
            .unwrap_or(has_tokens && !listener_address.to_canonical().is_loopback());
        if is_token_required && !has_tokens {
            return Err(CollectorError::NoSenderToken {
                relay_tokens_path: config.relay_tokens_path.clone(),
                submitter_tokens_path: config.submitter_tokens_path.clone(),
            });
        }
        Ok(Self {
            token_files: [(Sender::Relay, relays), (Sender::Submitter, submitters)],
            is_token_required,
        })
    }

    pub fn authenticate_request(&self, headers: &HeaderMap) -> Sender {
        self.authenticate_header(headers.get(AUTHORIZATION).map(HeaderValue::as_bytes))
    }

    /// An unknown credential is not an error, because it may be meant for a proxy on the way.
    pub fn authenticate_header(&self, authorization: Option<&[u8]>) -> Sender {
        let find_sender = |token| {
            let mut files = self.token_files.iter();
            files.find_map(|(sender, file)| file.contains(&token).then_some(*sender))
        };
        authorization
            .and_then(BearerToken::parse)
            .and_then(find_sender)
            .unwrap_or(Sender::Anonymous)
    }

    /// Checks that `sender` may send reports.
    pub fn check_access(&self, sender: Sender) -> Result<(), Rejection> {
        if self.is_token_required && sender == Sender::Anonymous {
            return Err(Rejection::Unauthenticated);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn public_listener_with_tokens_requires_one_by_default() {
        let directory = tempfile::tempdir().unwrap();
        std::fs::write(directory.path().join("present"), "a".repeat(64)).unwrap();
        for (address, file_name, require_sender_token, is_open) in [
            ("0.0.0.0", "present", None, false),
            ("0.0.0.0", "present", Some(false), true),
            ("0.0.0.0", "absent", None, true),
            ("::1", "present", None, true),
        ] {
            let config = CollectorConfig {
                relay_tokens_path: directory.path().join(file_name),
                require_sender_token,
                ..CollectorConfig::default()
            };
            let senders = Senders::load(&config, address.parse().unwrap()).unwrap();
            let result = senders.check_access(Sender::Anonymous);
            assert_eq!(result.is_ok(), is_open, "{address} {file_name}");
        }
    }
}
