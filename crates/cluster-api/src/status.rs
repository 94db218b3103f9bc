//! The health of the cluster, as `status` and the dashboard show it.

use asterism_envelope::SUCCESSOR_COUNT;
use asterism_protocol::Epoch;
use serde::{Deserialize, Serialize};

use crate::{
    AdminCommand, ClusterSettings, EpochState, Health, Member, NodeId, RelayReport, RelayRing,
    RelayRole, SpoolReport,
};

/// The health of every node, epoch and shard.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterStatus {
    /// The verdict.
    #[serde(default, with = "asterism_storage::since_v2")]
    pub health: Health,
    /// The node whose view this is: the metadata leader, if it is reachable. Release 0.1 names none.
    #[serde(default, with = "asterism_storage::since_v2")]
    pub observer: Option<NodeId>,
    /// The age of the oldest report of a node that is up.
    #[serde(default, with = "asterism_storage::since_v2")]
    pub age_ms: u64,
    /// False without the clocks of a majority. `cluster_time_ms` is then the observer's clock.
    #[serde(default, with = "asterism_storage::since_v2")]
    pub is_time_known: bool,
    /// The cluster's settings.
    pub settings: ClusterSettings,
    /// The time that the clocks of a majority have reached.
    pub cluster_time_ms: u64,
    /// The time by which epochs close. It lags after a step of the clocks or a long outage.
    pub confirmed_time_ms: u64,
    /// The current epoch.
    pub current_epoch: Epoch,
    /// The lowest node number that was never used.
    pub next_node_id: NodeId,
    /// The metadata group. Without a leader, the rest is what the answering node knows alone.
    pub metadata: GroupStatus,
    /// Every node.
    pub nodes: Vec<NodeStatus>,
    /// Every epoch that has shards or results, in ascending order.
    pub epochs: Vec<EpochStatus>,
    /// The mixing relays that are members or report to a collector, by name.
    #[serde(default, with = "asterism_storage::since_v2")]
    pub relays: Vec<RelayStatus>,
    /// Whether any relay confirms uploads. `None` for a cluster without relays.
    #[serde(default, with = "asterism_storage::since_v3")]
    pub can_upload: Option<bool>,
}

impl ClusterStatus {
    /// Fails unless every relay is known to drain named schedules. Otherwise every close would wait.
    pub fn check_schedule_support(&self) -> Result<(), String> {
        let old_relays = self.relays.iter().filter(|relay| !relay.supports_schedules);
        let names = Vec::from_iter(old_relays.map(|relay| &relay.report.name));
        match names.is_empty() {
            true => Ok(()),
            false => Err(format!(
                "the relays {names:?} have not reported release 0.4.0 or later, so no epoch could \
                 close with a named schedule; upgrade every node, then upgrade and start these \
                 relays or remove them, and repeat the command"
            )),
        }
    }

    /// Fails if the removal of relay `name` would leave a relay without a peer, which confirms no upload.
    pub fn check_relay_removal(&self, name: &str) -> Result<(), String> {
        check_remaining_relays(&self.relays, name)
    }

    /// Returns the command that removes relay `name`, if [`Self::check_relay_removal`] passes with
    /// only those other relays that have reported within `max_age_ms`.
    pub fn plan_relay_removal(&self, name: &str, max_age_ms: u64) -> Result<AdminCommand, String> {
        let mut relays = self.relays.clone();
        let mut remaining_names = Vec::new();
        for relay in relays.iter_mut().filter(|relay| relay.report.name != name) {
            // A relay's report is part of a node's report, which has its own age.
            relay.is_up &= relay.last_seen_age_ms + self.age_ms < max_age_ms;
            remaining_names.extend(relay.is_active().then(|| relay.report.name.clone()));
        }
        check_remaining_relays(&relays, name)?;
        Ok(AdminCommand::RemoveCheckedRelay {
            name: name.into(),
            remaining_names,
        })
    }
}

fn check_remaining_relays(relays: &[RelayStatus], name: &str) -> Result<(), String> {
    let active_relays = relays.iter().filter(|relay| relay.is_active());
    let Some(removed) = (active_relays.clone()).find(|relay| relay.report.name == name) else {
        return Ok(());
    };
    let remaining_relays = (active_relays.clone()).filter(|relay| relay.report.name != name);
    let ring = RelayRing::new(
        (remaining_relays.clone()).map(|relay| (relay.report.name.as_str(), relay.zone.as_str())),
    );
    let up_relays = remaining_relays.filter(|relay| relay.is_up);
    let up_names = Vec::from_iter(up_relays.map(|relay| relay.report.name.as_str()));
    let has_running_pair = (up_names.iter().flat_map(|name| ring.list_successors(name)))
        .any(|successor| up_names.contains(&successor));
    // The removal of a relay that is down stops no running one.
    let counted_relays = active_relays.filter(|relay| relay.is_up || !removed.is_up);
    match counted_relays.count() - 1 {
        2.. if has_running_pair || !removed.is_up => Ok(()),
        relay_count @ 2.. => Err(format!(
            "start the relays that are down before removing this one: none of the other {relay_count} \
                 that run would have a running relay among its {SUCCESSOR_COUNT} successors in the ring"
        )),
        relay_count => Err(format!(
            "add a relay before removing this one, and start it: the relay count would be \
                 {relay_count}, expected at least 2 that run, because each upload is stored on two"
        )),
    }
}

/// The health of one mixing relay.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelayStatus {
    /// Its last report, or only its name if no running node has had one.
    pub report: RelayReport,
    /// True if it reported within the last 10 seconds.
    pub is_up: bool,
    /// The age of `report`.
    pub last_seen_age_ms: u64,
    /// Its membership.
    #[serde(default, with = "asterism_storage::since_v3")]
    pub role: RelayRole,
    /// The rest of its last report, unless no running node has had one.
    #[serde(default, with = "asterism_storage::since_v3")]
    pub spool: Option<SpoolReport>,
    /// Its failure domain, or empty.
    #[serde(default, with = "asterism_storage::since_v5")]
    pub zone: String,
    /// See [`RelaySync::supports_schedules`](crate::RelaySync::supports_schedules). False without a
    /// report, and while a node has release 0.3.
    #[serde(default, with = "asterism_storage::since_v5")]
    pub supports_schedules: bool,
}

impl RelayStatus {
    fn is_active(&self) -> bool {
        matches!(self.role, RelayRole::Member | RelayRole::Joining)
    }
}

/// The health of one node. The measurements are its last report, or zero.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeStatus {
    /// The node's identity.
    pub member: Member,
    /// True if the node reported within the last few seconds.
    pub is_up: bool,
    /// True while `node remove` moves its replicas.
    pub is_draining: bool,
    /// True while operations on its disk keep failing. Its replicas then count as failed.
    pub is_disk_failing: bool,
    /// The age of its last report, unless the observer has had none.
    #[serde(default, with = "asterism_storage::since_v2")]
    pub last_seen_age_ms: Option<u64>,
    /// Its clock minus the cluster time, if both are known.
    #[serde(with = "optional_since_v2")]
    pub clock_offset_ms: Option<i64>,
    /// Free space on its data disk.
    pub available_disk_bytes: u64,
    /// Bytes that its replicas have yet to apply or deliver.
    pub backlog_bytes: u64,
    /// The number of shard replicas that it holds.
    pub replica_count: u32,
    /// The number of shards that it leads.
    pub leader_count: u32,
    /// Whether `node check-stop` is approving its stop, or has just approved it. `None` if it is
    /// down, or an earlier release is involved.
    #[serde(default, with = "asterism_storage::since_v4")]
    pub is_stop_announced: Option<bool>,
    /// True from `node add` until the node has joined.
    #[serde(default, with = "asterism_storage::since_v4")]
    pub has_never_started: bool,
    /// `None` if it is down, or an earlier release is involved.
    #[serde(default, with = "asterism_storage::since_v4")]
    pub scrub: Option<ScrubStatus>,
}

/// A node's progress with the requests of [`crate::NodeCommand::Scrub`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScrubStatus {
    /// The reads for all requests since the node's start.
    pub step_count: u64,
    /// The requests since which the node has verified every file. The status shows what it found.
    pub completed_ids: Vec<u64>,
}

/// The health of one epoch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EpochStatus {
    /// The epoch.
    pub epoch: Epoch,
    /// Its lifecycle state.
    pub state: EpochState,
    /// True if acknowledged reports may be missing.
    pub is_incomplete: bool,
    /// Whether its shards or result files can be read.
    #[serde(default, with = "asterism_storage::since_v2")]
    pub availability: Availability,
    /// Whether its sealed data is deleted.
    #[serde(default, with = "asterism_storage::since_v2")]
    pub deletion: Deletion,
    /// The lowest `tolerated_failure_count` of its shards.
    pub tolerated_failure_count: i32,
    /// Its shards in order. For a closed epoch, the replicas are the copies of the result file.
    pub shards: Vec<GroupStatus>,
    /// For a closed epoch, the storage nodes that have not confirmed the deletion of sealed data.
    /// A node that was removed while it was down stays here until an operator confirms its erasure.
    pub pending_deletions: Vec<NodeId>,
    /// True while the grace period is over and the close waits for relays.
    #[serde(default, with = "asterism_storage::since_v3")]
    pub is_draining: bool,
    /// The relays that have yet to deliver a draining epoch, or to delete a closed one.
    #[serde(default, with = "asterism_storage::since_v3")]
    pub pending_relays: Vec<String>,
    /// The progress of a rebuild from the report log. The epoch cannot be read until it ends.
    #[serde(default, with = "asterism_storage::since_v5")]
    pub rebuild_percent: Option<u8>,
}

/// The state of an epoch's worst shard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Availability {
    /// The epoch has not started, so nothing depends on its shards yet.
    Preparing,
    /// Every replica is healthy.
    #[default]
    Available,
    /// A forced close has given up the shard's result file, so it reads as empty.
    Lost,
    /// It can be read, but a replica is missing.
    Degraded,
    /// It has no majority, or its result file has no copy.
    Unavailable,
}

/// The progress of deleting an epoch's sealed data.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Deletion {
    /// The epoch is not closed.
    #[default]
    NotDue,
    /// A node or a relay may still have sealed data.
    Pending,
    /// It is deleted everywhere.
    Confirmed,
}

/// The health of one Raft group or result file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupStatus {
    /// The leader, if the group has one.
    pub leader: Option<NodeId>,
    /// The nodes that are assigned a replica.
    pub replicas: Vec<NodeId>,
    /// The nodes that are up and have a voting replica, or the result file.
    pub healthy_replicas: Vec<NodeId>,
    /// How many more of them may fail. Negative if the group is unavailable.
    pub tolerated_failure_count: i32,
    /// The other nodes that may have its data, such as those that are down and former holders.
    #[serde(default, with = "asterism_storage::since_v4")]
    pub possible_holders: Vec<NodeId>,
}

/// Encodes a number that protocol version 1 cannot omit, and has as 0 instead.
mod optional_since_v2 {
    use asterism_storage::FormatVersion;
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    pub fn serialize<S: Serializer>(value: &Option<i64>, serializer: S) -> Result<S::Ok, S::Error> {
        if FormatVersion::get_active() < FormatVersion::V2 {
            return value.unwrap_or(0).serialize(serializer);
        }
        value.serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<Option<i64>, D::Error> {
        if FormatVersion::get_active() < FormatVersion::V2 {
            return i64::deserialize(deserializer).map(Some);
        }
        Option::deserialize(deserializer)
    }
}

impl ClusterStatus {
    /// Returns the current epoch of each schedule.
    pub fn get_current_epochs(&self) -> crate::EpochVector {
        self.settings
            .select_epochs(|schedule| match schedule.id.is_default() {
                true => self.current_epoch,
                false => schedule.epoch_at(self.cluster_time_ms),
            })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn removal_must_leave_two_running_relays_that_share_copies() {
        let may_remove_second = |up_names: &str| {
            let relays = Vec::from_iter(('a'..='g').map(|name| {
                let mut relay = RelayStatus::default();
                (relay.role, relay.is_up) = (RelayRole::Member, up_names.contains(name));
                relay.report.name = name.into();
                relay
            }));
            check_remaining_relays(&relays, "b").is_ok()
        };
        let results = ["abe", "abd", "abf", "ae"].map(may_remove_second);
        assert_eq!(results, [false, true, true, true]);
    }
}
