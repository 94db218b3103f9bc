//! The secret that opens the epochs' keys in the report log.

use std::fmt;

use asterism_envelope::{EnvelopeKey, EnvelopeSecret};
use serde::{Deserialize, Serialize};

/// Only the cluster directory stores it. A node holds it in memory during `recover`.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecoveryKey(#[serde(with = "hex")] pub [u8; 32]);

impl RecoveryKey {
    /// Returns the HPKE private key.
    pub fn derive_secret(&self) -> EnvelopeSecret {
        EnvelopeSecret::derive(&self.0)
    }

    /// Returns the value of [`crate::ClusterConfig::recovery_public_key`].
    pub fn derive_public_key(&self) -> EnvelopeKey {
        self.derive_secret().to_public_key()
    }
}

impl fmt::Debug for RecoveryKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("RecoveryKey(..)")
    }
}
