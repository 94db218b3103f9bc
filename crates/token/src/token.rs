//! A token in the short form that a request carries.

use asterism_protocol::Epoch;
use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use zeroize::Zeroize;

use crate::TOKEN_TYPE;

const ISSUER_NAME: &[u8] = b"asterism";
const QUERY_PREFIX: &str = "token=";

/// The fields of an RFC 9577 token that a server cannot derive. The whole token has 162 bytes.
#[derive(Clone, Copy, Serialize, Deserialize, Zeroize)]
pub struct Token {
    /// See [`get_key_index`](crate::get_key_index).
    pub key_index: u8,
    /// The first half of the nonce. The second half is zero.
    pub nonce: [u8; 16],
    /// The first bytes of the authenticator.
    pub authenticator: [u8; 16],
}

impl Token {
    /// Parses the second result of [`split_token_query`].
    pub fn parse(text: &str) -> Option<Self> {
        let mut bytes = [0; 33];
        let is_complete = URL_SAFE_NO_PAD.decode_slice(text, &mut bytes).ok()? == bytes.len();
        is_complete.then_some(Self {
            key_index: bytes[0],
            nonce: *bytes[1..].first_chunk()?,
            authenticator: *bytes.last_chunk()?,
        })
    }

    /// Adds the token to `url`, as the last parameter of its query.
    pub fn append_to_url(&self, url: &mut String) {
        url.push(if url.contains('?') { '&' } else { '?' });
        url.push_str(QUERY_PREFIX);
        let bytes = [&[self.key_index][..], &self.nonce, &self.authenticator].concat();
        URL_SAFE_NO_PAD.encode_string(bytes, url);
    }
}

/// Returns `query` without its token, and the text of that token.
pub fn split_token_query(query: Option<&str>) -> (Option<&str>, Option<&str>) {
    let Some(query) = query else {
        return (None, None);
    };
    let (rest, last) =
        (query.rsplit_once('&')).map_or((None, query), |(rest, last)| (Some(rest), last));
    match last.strip_prefix(QUERY_PREFIX) {
        Some(text) => (rest, Some(text)),
        None => (Some(query), None),
    }
}

/// What the `token_input` of all tokens of one epoch has in common (RFC 9578, section 5.1).
pub struct TokenInputs {
    challenge_digest: [u8; 32],
    key_id: [u8; 32],
}

impl TokenInputs {
    /// The challenge has `epoch` as its redemption context, and no origin.
    pub fn new(epoch: Epoch, public_key: &[u8; 32]) -> Self {
        let challenge = [
            &TOKEN_TYPE[..],
            &(ISSUER_NAME.len() as u16).to_be_bytes(),
            ISSUER_NAME,
            &[32],
            &[0; 28],
            &epoch.number().to_be_bytes(),
            &[0; 2],
        ];
        Self {
            challenge_digest: Sha256::digest(challenge.concat()).into(),
            key_id: Sha256::digest(public_key).into(),
        }
    }

    /// Returns the input whose output is the authenticator of the token with `nonce`.
    pub fn build_input(&self, nonce: &[u8; 16]) -> Vec<u8> {
        let fields = [
            &TOKEN_TYPE[..],
            nonce,
            &[0; 16],
            &self.challenge_digest,
            &self.key_id,
        ];
        fields.concat()
    }

    /// Returns the bytes of a `TokenRequest` before its elements: the type and the truncated key ID.
    pub fn build_request_header(&self) -> [u8; 3] {
        [TOKEN_TYPE[0], TOKEN_TYPE[1], self.key_id[31]]
    }
}
