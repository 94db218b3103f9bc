//! Validation and effects of operator commands. An error is the message for the operator.

use asterism_cluster_api::{
    AdminCommand, EpochState, Genesis, MAX_FULL_REPLICA_COUNT, Member, NodeId,
};
use asterism_protocol::Epoch;

use super::{MemberRecord, Metadata};

const MAX_SHARD_COUNT: u16 = 1024;
/// Fewer storage nodes tolerate no failure.
const MIN_REPLICATED_NODE_COUNT: u8 = 3;

impl Metadata {
    pub(super) fn apply_genesis(&mut self, genesis: &Genesis) -> Result<(), String> {
        if self.settings.schedule.length_s == 0 {
            return Err("epoch length is 0 s, expected at least 1 s".into());
        }
        (self.settings.schedules().validate()).map_err(|error| error.to_string())?;
        let mut members = genesis.members.clone();
        members.sort_by_key(|member| member.id);
        members
            .into_iter()
            .try_for_each(|member| self.add_node(member))?;
        if self.iterate_storage_nodes().count() == 0 {
            return Err("the cluster has no storage node, expected at least 1".into());
        }
        if let Some(factor) = self.settings.replication_factor {
            self.set_replication_factor(factor)?;
        }
        self.set_shard_count(self.settings.shard_count)?;
        self.register_metrics(genesis.metrics.clone())?;
        self.annotate_metrics(genesis.annotations.clone())
    }

    pub(super) fn apply_admin_command(&mut self, command: AdminCommand) -> Result<(), String> {
        match command {
            AdminCommand::ApplyMetrics(metrics) => self.register_metrics(metrics),
            AdminCommand::ApplyAnnotatedMetrics(metrics, annotations) => {
                self.register_metrics(metrics)?;
                self.annotate_metrics(annotations)
            }
            AdminCommand::RetireMetric(name) => self.retire_metric(&name),
            AdminCommand::SetRowHidden {
                metric,
                values,
                is_hidden,
            } => self.set_row_hidden(&metric, values, is_hidden),
            AdminCommand::AddSchedule(schedule) => self.add_schedule(schedule),
            AdminCommand::AddNode(member) => self.add_node(member),
            AdminCommand::RemoveNode(node) => self.drain_node(node),
            AdminCommand::SetReplicationFactor(factor) => self.set_replication_factor(factor),
            AdminCommand::SetShardCount(shard_count) => self.set_shard_count(shard_count),
            AdminCommand::ConfirmTime(unix_ms) => {
                self.time_ms = self.time_ms.max(unix_ms);
                Ok(())
            }
            AdminCommand::AddRelay(name) => {
                self.add_relay(&name);
                Ok(())
            }
            AdminCommand::RemoveRelay { name, is_forced } => self.remove_relay(&name, is_forced),
            AdminCommand::RemoveCheckedRelay {
                name,
                remaining_names,
            } => self.remove_checked_relay(&name, &remaining_names),
            AdminCommand::SetDrainTimeout(0) => {
                Err("drain_timeout is 0 s, expected at least 1 s".into())
            }
            AdminCommand::SetDrainTimeout(timeout_s) => {
                self.settings.drain_timeout_s = Some(timeout_s);
                Ok(())
            }
            AdminCommand::ForceClose(epoch) => self.force_close(epoch),
            AdminCommand::Recover { .. } => Err("a recovery is not a log entry".into()),
            AdminCommand::Node(..) => Err("a node's command is not a log entry".into()),
            AdminCommand::Acknowledge(selection) => self.acknowledge_incidents(selection),
            AdminCommand::ExpireResults(last) => {
                let epochs = last.schedule_id().get_first_epoch()..=last;
                if self.supports_v4() {
                    let deletions = self.iterate_pending_deletions();
                    self.expired_deletions = deletions
                        .filter(|(epoch, _)| {
                            epochs.contains(epoch) || !self.epochs.contains_key(epoch)
                        })
                        .collect();
                }
                let expired = self
                    .epochs
                    .extract_if(epochs, |_, record| record.state == EpochState::Closed);
                expired.for_each(|(epoch, _)| self.expired_below.raise_to(epoch.next()));
                Ok(())
            }
        }
    }

    fn add_node(&mut self, member: Member) -> Result<(), String> {
        let (id, address) = (member.id, &member.peer_address);
        if self
            .members
            .get(&id)
            .is_some_and(|known| known.member == member && !known.is_draining)
        {
            return Ok(());
        }
        if id < self.next_node_id || id.0 == u16::MAX {
            let (first, last) = (self.next_node_id, u16::MAX - 1);
            return Err(format!(
                "node number {id} is not free, expected {first} to {last}"
            ));
        }
        if let Some(other) = self
            .members
            .values()
            .find(|other| other.member.peer_address == *address)
        {
            return Err(format!(
                "peer address {address} belongs to node {}",
                other.member.id
            ));
        }
        if member.is_storage
            && self.settings.replication_factor.is_none()
            && self.iterate_storage_nodes().count() >= MAX_FULL_REPLICA_COUNT
        {
            return Err(format!(
                "more than {MAX_FULL_REPLICA_COUNT} storage nodes need a replication_factor"
            ));
        }
        self.next_node_id = NodeId(id.0 + 1);
        self.members.insert(
            id,
            MemberRecord {
                member,
                disk_id: None,
                is_draining: false,
            },
        );
        Ok(())
    }

    fn drain_node(&mut self, node: NodeId) -> Result<(), String> {
        if node.0 > 0 && node < self.next_node_id && !self.members.contains_key(&node) {
            return Ok(());
        }
        let record = self.get_member_mut(node)?;
        let holds_replicas = record.member.is_storage && record.disk_id.is_some();
        let is_counted = record.member.is_storage && !record.is_draining;
        record.is_draining = true;
        let required_count = self.get_required_node_count();
        let remaining_count = self.count_started_storage_nodes();
        if holds_replicas && remaining_count < required_count {
            return Err(format!(
                "removing node {node} leaves {remaining_count} storage nodes, expected at least \
                 {required_count}; add and start its replacement first"
            ));
        }
        // A factor can be raised before the added nodes start, and must not outlast them.
        let member_count = self.iterate_storage_nodes().count();
        if self.supports_v6()
            && is_counted
            && required_count > MIN_REPLICATED_NODE_COUNT.into()
            && member_count < required_count
        {
            return Err(format!(
                "removing node {node} leaves {member_count} storage nodes, expected at least the \
                 replication factor {required_count}; lower it or add the node's replacement first"
            ));
        }
        Ok(())
    }

    pub(super) fn count_started_storage_nodes(&self) -> usize {
        let records = self.iterate_storage_nodes();
        records.filter(|record| record.disk_id.is_some()).count()
    }

    /// Returns how many storage nodes a removal must leave.
    pub(super) fn get_required_node_count(&self) -> usize {
        let factor = self.settings.replication_factor;
        factor.unwrap_or(MIN_REPLICATED_NODE_COUNT).into()
    }

    fn set_replication_factor(&mut self, factor: u8) -> Result<(), String> {
        // An earlier release has rejected the larger factors in the entries that it applied.
        let factors = &[3, 5, 7, 9][..if self.supports_v3() { 4 } else { 2 }];
        if !factors.contains(&factor) {
            return Err(format!(
                "replication_factor is {factor}, expected one of {factors:?}"
            ));
        }
        let node_count = self.iterate_storage_nodes().count();
        if node_count < usize::from(factor) {
            return Err(format!(
                "replication_factor {factor} exceeds the {node_count} storage nodes"
            ));
        }
        self.settings.replication_factor = Some(factor);
        Ok(())
    }

    fn set_shard_count(&mut self, shard_count: Option<u16>) -> Result<(), String> {
        if let Some(count) = shard_count.filter(|count| !(1..=MAX_SHARD_COUNT).contains(count)) {
            return Err(format!(
                "shard_count is {count}, expected 1 to {MAX_SHARD_COUNT}"
            ));
        }
        self.settings.shard_count = shard_count;
        Ok(())
    }

    /// Applies an entry of release 0.1. Later releases run the command as a recovery.
    fn force_close(&mut self, epoch: Epoch) -> Result<(), String> {
        let record = self.get_epoch_mut(epoch)?;
        match record.state {
            EpochState::Open | EpochState::Grace => {
                return Err(format!("the grace period of epoch {epoch} has not ended"));
            }
            EpochState::Closing => record.is_incomplete = true,
            EpochState::Closed => {}
        }
        Ok(())
    }
}
