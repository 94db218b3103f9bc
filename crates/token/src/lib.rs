//! Anonymous session tokens, as `docs/enrollment.md` describes them. No I/O.
//!
//! They are the privately verifiable tokens of Privacy Pass (RFC 9578) with ristretto255, issued in
//! batches with one proof. This crate has the messages and the client's side. `asterism-enrollment`
//! has the servers.

#![forbid(unsafe_code)]

mod configuration;
mod issuance;
mod token;

pub use configuration::{IssuerAnnouncement, IssuerKey, KEY_COUNT, get_key_index};
pub use issuance::{
    IssuanceRequest, MAX_CREDENTIAL_BYTES, MAX_TOKEN_COUNT, PendingBatch, encode_vector,
};
pub use token::{Token, TokenInputs, split_token_query};

/// The path of the issuer's [`IssuerAnnouncement`].
pub const ISSUER_CONFIGURATION_PATH: &str = "/v1/issuer-configuration";
/// The path to which a client posts an [`IssuanceRequest`].
pub const ISSUANCE_PATH: &str = "/v1/tokens";
/// The status for a token that another request has used, and for a second batch of one epoch.
pub const SPENT_STATUS: u16 = 409;

/// `VOPRF(ristretto255, SHA-512)` in the registry of Privacy Pass token types.
const TOKEN_TYPE: [u8; 2] = [0, 5];

/// An invalid message of the issuance. No variant contains a token or a credential.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TokenError {
    /// The message is truncated, or has an invalid field.
    #[error("the {0} is malformed")]
    Malformed(&'static str),
    /// The key was altered, or belongs to another cluster.
    #[error("the issuer's key has no valid signature by the verification key")]
    Signature,
    /// The issuer has used another key than the signed one.
    #[error("the proof of the tokens does not verify under the issuer's signed key")]
    Proof,
}
