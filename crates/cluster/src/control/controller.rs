//! Decides when this node, as the leader of the metadata group, plans and proposes changes.

use std::sync::Arc;

use crate::ids::RaftGroupId;
use crate::metadata::{Balancer, Change, Metadata};
use crate::replica::ReplicaSet;
use crate::time::Interval;

const CONTROLLER_INTERVAL_MS: u64 = 200;

#[derive(Default)]
pub(crate) struct Controller {
    leader_since_ms: u64,
    interval: Interval,
    pub balancer: Balancer,
}

impl Controller {
    /// Since when this node has led the metadata group.
    pub fn leader_since_ms(&self) -> u64 {
        self.leader_since_ms
    }

    pub fn request_run(&mut self) {
        self.interval.make_due();
    }

    /// Returns the state for which changes must be planned now, if any. Call it in each tick.
    pub fn poll_metadata(&mut self, replicas: &ReplicaSet, now_ms: u64) -> Option<Arc<Metadata>> {
        let replica = replicas.get(&RaftGroupId::Metadata);
        let Some(replica) = replica.filter(|replica| replica.is_leader()) else {
            (self.leader_since_ms, self.balancer) = (now_ms, Balancer::default());
            return None;
        };
        let metadata = replica.metadata.as_ref()?;
        let interval_ms = CONTROLLER_INTERVAL_MS.max(replicas.scan_interval_ms());
        (replica.is_fully_applied() && self.interval.poll_due(now_ms, interval_ms))
            .then(|| metadata.clone())
    }

    pub fn propose_changes(replicas: &mut ReplicaSet, changes: &[Change]) {
        if !changes.is_empty()
            && let Some(replica) = replicas.get_mut(&RaftGroupId::Metadata)
        {
            // A refused proposal is planned again at the next interval.
            let _ = replica.propose_changes(None, changes);
        }
    }
}
