//! The replicas on this node and their shared logs.
//!
//! `lifecycle` creates and removes them, `driver` runs them, `activity` skips the idle ones,
//! `memory` divides the credit among them, `space` relates them to the free disk space, and
//! `reclaim` replaces paused ones that fill it.

mod activity;
mod driver;
mod lifecycle;
mod memory;
mod reclaim;
mod space;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Deref;

use asterism_cluster_api::{NodeId, Unavailable};
use asterism_protocol::Epoch;

use super::Replica;
use crate::history::StreamLength;
use crate::ids::{LogId, LogPositions, RaftGroupId, ReplicaId};
use crate::log::{LogTail, RecoveredLogs, SharedLog};
use crate::rebuild::EpochLengths;
use crate::recovery::Generation;

/// Other components read it as a map of the running replicas. Only its methods add or remove one.
pub(crate) struct ReplicaSet {
    replicas: BTreeMap<RaftGroupId, Replica>,
    logs: BTreeMap<LogId, SharedLog>,
    /// The entries of replicas that have not started yet.
    recovered_logs: RecoveredLogs,
    /// The groups whose manifest a job is reading, for a start or a reopen.
    manifest_reads: BTreeSet<RaftGroupId>,
    /// By group, the first identity and the most recent log of the replicas that this process has
    /// removed. They bound what the node can have acknowledged.
    removed_logs: BTreeMap<RaftGroupId, (ReplicaId, LogTail)>,
    /// The lengths of streams that the replicas had at the start of the process, or at their removal.
    retained_lengths: EpochLengths,
    activity: activity::Activity,
}

impl Deref for ReplicaSet {
    type Target = BTreeMap<RaftGroupId, Replica>;

    fn deref(&self) -> &Self::Target {
        &self.replicas
    }
}

impl ReplicaSet {
    pub fn new(
        logs: BTreeMap<LogId, SharedLog>,
        recovered_logs: RecoveredLogs,
        stream_lengths: EpochLengths,
    ) -> Self {
        Self {
            replicas: BTreeMap::new(),
            logs,
            recovered_logs,
            manifest_reads: BTreeSet::new(),
            removed_logs: BTreeMap::new(),
            retained_lengths: stream_lengths,
            activity: Default::default(),
        }
    }

    pub fn get_mut(&mut self, group: &RaftGroupId) -> Option<&mut Replica> {
        self.replicas.get_mut(group)
    }

    pub fn get_log(&self, log: LogId) -> Option<&SharedLog> {
        self.logs.get(&log)
    }

    pub fn removed_logs(&self) -> &BTreeMap<RaftGroupId, (ReplicaId, LogTail)> {
        &self.removed_logs
    }

    pub fn iterate_logs(&self) -> impl Iterator<Item = (LogId, &SharedLog)> {
        self.logs.iter().map(|(&id, log)| (id, log))
    }

    pub fn get_log_mut(&mut self, log: LogId) -> Option<&mut SharedLog> {
        self.logs.get_mut(&log)
    }

    /// Returns the replica that serves a request to `group`, and has it polled.
    pub fn wake_replica(&mut self, group: RaftGroupId) -> Result<&mut Replica, Unavailable> {
        self.wake_log(group.log_id());
        self.get_mut(&group).ok_or(Unavailable::NoQuorum)
    }

    pub fn report_unreachable(&mut self, peer: NodeId) {
        for replica in self.replicas.values_mut() {
            replica.consensus.report_unreachable(peer);
        }
    }

    pub fn list_led_groups(&self) -> Vec<(RaftGroupId, u64)> {
        let leaders = self.values().filter(|replica| replica.is_leader());
        leaders
            .map(|replica| (replica.group, replica.term()))
            .collect()
    }

    pub fn list_generations(&self) -> Vec<(RaftGroupId, Generation)> {
        self.values()
            .filter_map(|replica| Some((replica.group, replica.get_generation()?)))
            .filter(|&(_, generation)| generation > Generation::default())
            .collect()
    }

    /// Visits each length of a stream that a replica on this node names, or has named.
    pub fn visit_stream_lengths(&self, mut visit: impl FnMut(Epoch, StreamLength)) {
        for (&epoch, lengths) in &self.retained_lengths {
            lengths.iter().for_each(|length| visit(epoch, length));
        }
        for (group, replica) in &self.replicas {
            let Some(epoch) = group.epoch() else { continue };
            // Without a leader, the replica does not learn that its last entries are committed.
            let whole_history =
                (replica.leader().is_none()).then(|| replica.consensus.compute_log_history());
            let history = whole_history.as_ref().unwrap_or(&replica.consensus.history);
            (history.stream_lengths.iter()).for_each(|length| visit(epoch, length));
        }
    }

    pub fn get_log_positions(&self) -> LogPositions {
        let logs = self.logs.iter();
        logs.map(|(&id, log)| (id, log.durable_position()))
            .collect()
    }

    /// Returns the positions of the logs whose replicas are polled.
    pub fn get_active_log_positions(&self) -> LogPositions {
        let logs = self.activity.active_logs.iter();
        logs.filter_map(|&log| Some((log, self.logs.get(&log)?.durable_position())))
            .collect()
    }

    /// Returns a sum that changes with each record.
    pub fn sum_log_sizes(&self) -> u64 {
        self.logs.values().map(SharedLog::end_position).sum()
    }
}
