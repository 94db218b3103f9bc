//! What one node knows of the cluster's metadata.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Arc;

use asterism_envelope::{EnvelopeKey, EnvelopeSecret};
use asterism_protocol::{Epoch, Metric, MetricId, PublicKeyBytes};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::{ClusterSettings, EpochVector, MetricRecord, NodeHealth, NodeId};

/// One node's copy of the committed metadata. It may lag the metadata leader by a second.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ClusterView {
    /// This node.
    pub node_id: NodeId,
    /// True once the node has read the metadata and its replicas have caught up. Until then the
    /// other fields may be empty, and the node must answer 503.
    pub is_ready: bool,
    /// What the listeners answer to `/healthz`.
    pub health: NodeHealth,
    /// The cluster's settings.
    pub settings: ClusterSettings,
    /// The current epochs by the clocks of a majority. Reports of a later epoch get 425. They go back
    /// if those clocks are corrected.
    pub current_epoch: EpochVector,
    /// The grace periods of all earlier epochs have ended by [`TimeReading::confirmed_ms`]. Their close
    /// may not be committed yet.
    pub min_direct_epoch: EpochVector,
    /// The append-only metric list. A metric's position is its index.
    pub metrics: Vec<Metric>,
    /// Grows with `metrics`, and with each recovery, which may shorten that list.
    pub revision: u32,
    /// The last epoch that accepts the reports of each retired metric. It stays in `metrics`.
    pub retired_metrics: BTreeMap<MetricId, Epoch>,
    /// A metric without an entry has the default record.
    pub metric_records: Arc<BTreeMap<MetricId, MetricRecord>>,
    /// Every epoch that has shards or results. The next epoch appears before it starts.
    pub epochs: BTreeMap<Epoch, EpochView>,
    /// The future epochs that have a key for the relays' clients, but no shards yet.
    pub reserved_epochs: BTreeMap<Epoch, EpochView>,
    /// The lowest epochs that may still be created. An earlier epoch that is absent from `epochs`
    /// is closed without results (410).
    pub next_epoch: EpochVector,
    /// The randomness key of each epoch that has started and is not closed, once it is committed.
    /// It is the same on every node, and never changes. Keys after `current_epoch` are provisional.
    pub public_keys: BTreeMap<Epoch, PublicKeyBytes>,
}

/// The Unix time as one node knows it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TimeReading {
    /// By the clocks of a majority, or by the node's own while it hears none.
    pub wall_ms: u64,
    /// At most `wall_ms`. It does not follow a step of the clocks until that has lasted.
    pub confirmed_ms: u64,
}

/// The metadata of one epoch.
#[derive(Clone, PartialEq, Eq)]
pub struct EpochView {
    /// The lifecycle state. An epoch that has not started is `Open`.
    pub state: EpochState,
    /// The number of shards.
    pub shard_count: u16,
    /// Grows with each rebuild, which gives the epoch other row numbers.
    pub generation: u32,
    /// True while the shards take reports from the report log, which they do until the close.
    pub is_replaying: bool,
    /// The key of report IDs. All zero once the epoch is closed.
    pub hash_key: [u8; 32],
    /// True if acknowledged reports may be missing. A lost shard reads as empty.
    pub is_incomplete: bool,
    /// False for an epoch that was created before every node had release 0.2.
    pub has_metric_counters: bool,
    /// True while the grace period is over, and only the batches of relays are accepted.
    pub is_draining: bool,
    /// True if a recovery has frozen the shards, so that they take no reports.
    pub is_stopped: bool,
    /// Present if a recovery may have lost the epoch's close: the number of shards whose results
    /// are those of that close. The results of a closed epoch change when it grows.
    pub restored_shard_count: Option<u16>,
    /// The number of a closed epoch's shards that read as empty. A forced close can raise it later.
    pub lost_shard_count: u16,
    /// The digest of each shard's result file. `None` before the close, and for a lost shard.
    pub result_digests: Vec<Option<[u8; 32]>>,
}

impl EpochView {
    /// Returns the key that opens the epoch's envelopes.
    pub fn derive_envelope_secret(&self) -> EnvelopeSecret {
        EnvelopeSecret::derive(&derive_envelope_key_material(&self.hash_key))
    }
}

/// The envelope key derives from the epoch's `hash_key`, so it is equal on all nodes and ends with it.
pub fn derive_envelope_key_material(hash_key: &[u8; 32]) -> Vec<u8> {
    [b"asterism envelope key", &hash_key[..]].concat()
}

/// Returns the public key of the epoch with `hash_key`. Each poll of each relay needs it for
/// several epochs, so it is cached, under a digest that keeps no secret past the epoch's close.
pub fn get_envelope_key(hash_key: &[u8; 32]) -> EnvelopeKey {
    const MAX_KEY_COUNT: usize = 4096;
    thread_local! {
        static KEYS: RefCell<BTreeMap<[u8; 32], EnvelopeKey>> = RefCell::default();
    }
    let digest = Sha256::new_with_prefix("asterism envelope key cache").chain_update(hash_key);
    KEYS.with_borrow_mut(|keys| {
        if keys.len() > MAX_KEY_COUNT {
            keys.clear();
        }
        *keys.entry(digest.finalize().into()).or_insert_with(|| {
            EnvelopeSecret::derive(&derive_envelope_key_material(hash_key)).to_public_key()
        })
    })
}

impl std::fmt::Debug for EpochView {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter
            .debug_struct("EpochView")
            .field("state", &self.state)
            .field("shard_count", &self.shard_count)
            .finish_non_exhaustive()
    }
}

/// The lifecycle state of an epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EpochState {
    /// The epoch has not ended.
    Open,
    /// The epoch has ended, and late reports are still accepted: while it drains, only from relays.
    Grace,
    /// Reports are refused, and the shards are computing final counts.
    Closing,
    /// Counts are final, and sealed data is deleted.
    Closed,
}
