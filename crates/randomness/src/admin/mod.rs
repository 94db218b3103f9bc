//! The admin listener's protocol, which replicas and the operator use.

mod channel;
mod client;
mod handler;
mod peers;
mod secret;

use std::collections::BTreeMap;
use std::fmt;

use asterism_protocol::{Epoch, PublicKeyBytes, Schedule};
use serde::{Deserialize, Serialize};

pub use self::client::AdminClient;
pub(crate) use self::handler::AdminApi;
pub(crate) use self::peers::Peers;
pub use self::secret::derive_forwarding_token;
pub(crate) use self::secret::{ReplicaSecret, WatchedSecret};
use crate::replica::{ChainId, PeerUpdate};

/// A recorded request can be replayed, and read by whoever obtains the replica secret later. So
/// every request is idempotent and contains no secret.
#[derive(Clone, Debug, Serialize, Deserialize)]
enum AdminRequest {
    /// From a peer. Answered with `Update`; all other requests are answered with `Status`.
    GetUpdate {
        instance_id: u64,
        known_ids: Vec<ChainId>,
    },
    GetStatus,
    PollPeers,
    ConfirmEpoch {
        epoch: Epoch,
        operator_ms: u64,
    },
    Reseed {
        first_epoch: Epoch,
        id: ChainId,
    },
    /// Applies the request to a named schedule instead of the default one.
    Named(Schedule, Box<AdminRequest>),
}

impl AdminRequest {
    fn select_schedule(self, schedule: Schedule) -> Self {
        match schedule.id.is_default() {
            true => self,
            false => Self::Named(schedule, Box::new(self)),
        }
    }
}

#[derive(Serialize, Deserialize)]
enum AdminResponse {
    Update(PeerUpdate),
    Status(ReplicaStatus),
    Refusal(String),
}

/// A replica's state, without secrets.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaStatus {
    /// Why the replica answers 503, if it does.
    pub unavailable_reason: Option<String>,
    /// The wall clock minus the confirmed time, or minus that of a peer whose own clocks agree.
    pub clock_offset_ms: i64,
    /// The generation of the latest seed that the replica knows of.
    pub seed_generation: u32,
    /// Public keys of the current epoch and the next ones, if their seeds are stored.
    pub public_keys: BTreeMap<Epoch, PublicKeyBytes>,
}

impl fmt::Display for ReplicaStatus {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.unavailable_reason {
            None => write!(formatter, "serving")?,
            Some(reason) => write!(formatter, "unavailable ({reason})")?,
        }
        let Some((epoch, key)) = self.public_keys.first_key_value() else {
            return Ok(());
        };
        write!(
            formatter,
            ", epoch {epoch}, public key {}, seed generation {}, clock offset {} ms",
            hex::encode(&key.0[..8]),
            self.seed_generation,
            self.clock_offset_ms
        )
    }
}
