//! What a node and its collector exchange while they replay the report log.

use asterism_protocol::Epoch;
use bytes::Bytes;

/// Objects of the report log, whose reports the collector encodes as one intake.
pub struct ReplayBatch {
    /// The argument of [`crate::Cluster::finish_replay_batch`].
    pub id: u64,
    /// The epoch of the reports.
    pub epoch: Epoch,
    /// The generation of the epoch that the intake must be built for.
    pub generation: u32,
    /// The collector must know at least this many metrics.
    pub metric_count: u32,
    /// The reports of each object, framed as a batch, or `None` if it is damaged. Each step decrypts
    /// one object.
    pub objects: Box<dyn Iterator<Item = Option<Bytes>> + Send>,
}

/// What the collector has made of a [`ReplayBatch`].
pub struct ReplayOutput {
    /// The output of an `IntakeBuilder`.
    pub intake: Bytes,
    /// The length of the metric list that `intake` was built with.
    pub metric_count: u32,
    /// True if an object is damaged, or has a report that matches no metric.
    pub has_damage: bool,
}
