//! Everything that is derived from several components, and changes none of them: the view, the
//! pings, the reports to the metadata leader, the health verdict and the gauges.

mod causes;
mod gauges;
mod node_health;
mod observations;
mod view;

use asterism_cluster_api::{NodeHealth, NodeId, Unavailable};
pub use gauges::NodeGauges;
pub(crate) use node_health::HealthMonitor;

use crate::context::Context;
use crate::control::{ConfirmedClock, Controller, HealthTracker, RandomnessObserver};
use crate::disk_monitor::DiskMonitor;
use crate::facts::FactLogger;
use crate::files::{Deleter, ResultStore, Scrubber};
use crate::ids::RaftGroupId;
use crate::ingest::IntakeRouter;
use crate::metadata_sync::MetadataSync;
use crate::peers::PeerTable;
use crate::rebuild::Replayer;
use crate::replica::ReplicaSet;
use crate::report_log::LogWriter;
use crate::rollback::RollbackDetector;
use crate::state_file::StateFile;

/// Shared references to the components of a node.
pub(crate) struct Inspector<'a> {
    pub context: &'a Context,
    pub state: &'a StateFile,
    pub sync: &'a MetadataSync,
    pub peers: &'a PeerTable,
    pub disk: &'a DiskMonitor,
    pub replicas: &'a ReplicaSet,
    pub results: &'a ResultStore,
    pub deleter: &'a Deleter,
    pub scrubber: &'a Scrubber,
    pub rollback: &'a RollbackDetector,
    pub log_writer: &'a LogWriter,
    pub replayer: &'a Replayer,
    pub intakes: &'a IntakeRouter,
    pub clock: &'a ConfirmedClock,
    pub randomness: &'a RandomnessObserver,
    pub controller: &'a Controller,
    pub facts: &'a FactLogger,
    pub health: &'a HealthTracker,
    /// What `/healthz` answers.
    pub node_health: NodeHealth,
}

impl Inspector<'_> {
    /// Returns why the collector must refuse new reports, if it must.
    pub fn get_backpressure(&self) -> Option<Unavailable> {
        (self.intakes.backpressure()).or(self.log_writer.get_backpressure(self.now_ms()))
    }

    fn now_ms(&self) -> u64 {
        self.context.now_ms()
    }

    fn node_id(&self) -> NodeId {
        self.context.node_id
    }

    fn find_leader(&self, group: RaftGroupId) -> Option<NodeId> {
        self.peers.find_leader(group, self.now_ms())
    }
}
