//! The state that a relay reports to the collectors once per second.
//!
//! No field follows single uploads. A count of pending envelopes would show a collector when a
//! client uploaded, and how much.

use asterism_protocol::Epoch;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

/// The health of one relay.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct RelayReport {
    /// Distinguishes it from the other relays.
    pub name: String,
    /// The number of relays in its configuration, itself included.
    pub relay_count: u8,
    /// Why its `/healthz` answers 503, if it does.
    pub fault: Option<String>,
    /// True while a segment that had a copy has none on a reachable peer.
    pub has_single_copy: bool,
    /// True while collectors do not commit its batches, or envelopes are long overdue.
    pub has_backlog: bool,
    /// The used share of the space that its spool may take, in steps of 5.
    pub spool_usage_percent: u8,
    /// Always empty. It is part of the frames that nodes of release 0.3.1 exchange.
    pub lost_envelope_counts: Vec<(Epoch, u64)>,
    /// The result of [`Self::compute_token_fingerprint`] for its token.
    pub token_fingerprint: String,
}

impl RelayReport {
    /// Starts the `fault` of a relay that could not connect to a server again.
    pub const UNTRUSTED_CERTIFICATE_PREFIX: &str = "it cannot verify the certificate of ";

    /// Returns 32 bits that identify `token`.
    pub fn compute_token_fingerprint(token: &[u8]) -> String {
        hex::encode(&Sha256::digest(token)[..4])
    }
}
