//! The effects of a recovery on the metadata.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use asterism_cluster_api::{CauseCode, EpochState, NodeId};
use asterism_protocol::{Epoch, Metric};
use asterism_storage::FormatVersion;
use rand::rngs::StdRng;
use serde::{Deserialize, Serialize};

use super::controller::{create_epoch, iterate_due_epochs};
use super::incidents::plan_unerased_removal;
use super::lost_history::HistoryChange;
use super::metrics::MetricLookup;
use super::placement::Planner;
use super::{Change, EpochRecord, Metadata, Observations, ResultId};
use crate::ids::RaftGroupId;
use crate::recovery::{Generation, NodeSurvey};

/// Any node plans these, possibly from an earlier version, so each applies to any state.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct RecoveryChanges {
    /// Are removed at once, with their replicas.
    pub lost_nodes: BTreeSet<NodeId>,
    pub new_metrics: Vec<Metric>,
    /// May lack acknowledged reports.
    pub lossy_epoch: Option<Epoch>,
    /// Takes no more reports, and its shards freeze.
    pub stopped_epoch: Option<Epoch>,
    /// Have no copy, and read as empty.
    pub lost_results: Vec<ResultId>,
    /// Stops waiting for its relays.
    #[serde(default, with = "asterism_storage::since_v3")]
    pub undrained_epoch: Option<Epoch>,
    /// Is marked, and its replays skip the objects that are unreadable.
    #[serde(default, with = "asterism_storage::since_v6")]
    pub unreadable_epoch: Option<Epoch>,
    /// True if the report log continues in an empty store.
    #[serde(default, with = "asterism_storage::since_v6")]
    pub is_store_replaced: bool,
}

impl Metadata {
    pub(super) fn apply_recovery(&mut self, changes: RecoveryChanges) -> Result<(), String> {
        // An entry of an earlier release raised the version to the one that its metrics needed.
        let has_buckets = changes.new_metrics.iter().any(Metric::has_buckets);
        let min_version = if !changes.new_metrics.iter().all(Metric::is_in_v4) {
            FormatVersion::V5
        } else if has_buckets {
            FormatVersion::V3
        } else {
            FormatVersion::V2
        };
        self.cluster_version = self.cluster_version.max(min_version);
        self.remove_lost_nodes(&changes.lost_nodes)?;
        let mut lookup = MetricLookup::new(&self.metrics);
        (changes.new_metrics.into_iter())
            .try_for_each(|metric| self.add_metric(metric, &mut lookup))?;
        if let Some(epoch) = changes.lossy_epoch {
            self.apply_change(Change::MarkLostReports(epoch))?;
        }
        if let Some(epoch) = changes.stopped_epoch {
            let record = self.get_epoch_mut(epoch)?;
            record.is_incomplete |= record.state != EpochState::Closed;
        }
        if let Some(epoch) = changes.undrained_epoch {
            self.abort_drain(epoch)?;
        }
        if let Some(epoch) = changes.unreadable_epoch {
            self.get_epoch_mut(epoch)?.give_up_unreadable_objects();
        }
        if changes.is_store_replaced {
            self.replace_store();
        }
        for result in changes.lost_results {
            let record = self.get_epoch_mut(result.epoch)?;
            record.is_incomplete = true;
            record.shards[usize::from(result.shard.0)].digest = None;
        }
        Ok(())
    }

    fn remove_lost_nodes(&mut self, nodes: &BTreeSet<NodeId>) -> Result<(), String> {
        let is_kept = |node: &NodeId| !nodes.contains(node);
        for &node in nodes {
            let incident = plan_unerased_removal(self, &Observations::default(), node);
            incident
                .into_iter()
                .try_for_each(|change| self.apply_change(change))?;
        }
        let groups: Vec<_> = self.iterate_placements().map(|(group, _)| group).collect();
        for &group in &groups {
            let placement = self.get_placement_mut(group)?;
            placement.replicas.retain(is_kept);
            placement.retiring.retain(is_kept);
        }
        for &node in nodes {
            if self.members.contains_key(&node) {
                self.apply_change(Change::RemoveMember(node))?;
            }
        }
        // A node whose removal had begun is needed again.
        if self.supports_v4() && self.lacks_storage_nodes() && !nodes.is_empty() {
            let records = self.members.values_mut();
            (records.filter(|record| record.member.is_storage))
                .for_each(|record| record.is_draining = false);
        }
        // A shard without any holder gets empty replicas, of which the recovery promotes one.
        for group in groups {
            if self.get_placement_mut(group)?.replicas.is_empty() {
                let replicas = Planner::new(self, |_| true)
                    .select_replicas(&[], self.get_replica_count(group));
                self.apply_change(Change::SetReplicas(group, replicas))?;
            }
        }
        Ok(())
    }

    /// Returns the first state of `generation`, whose only voter is on `survivor`. It restores what
    /// the nodes' disks show of the changes that were lost after this state. `logged_version` is that
    /// of the report log's last snapshot, whose facts this state must have.
    pub fn create_recovered(
        &self,
        generation: Generation,
        survivor: NodeId,
        lost_nodes: &BTreeSet<NodeId>,
        surveys: &BTreeMap<NodeId, NodeSurvey>,
        logged_version: Option<u64>,
        rng: &mut StdRng,
    ) -> Self {
        const INVARIANT: &str = "the changes name only members and epochs of this state";
        let mut metadata = self.clone();
        // Only the lost nodes delay the upgrade, so the rules of this build apply to the recovery.
        let is_upgraded = |survey: &NodeSurvey| survey.version >= Some(FormatVersion::CURRENT);
        let mut kept_nodes = self
            .members
            .keys()
            .filter(|node| !lost_nodes.contains(node));
        if !self.is_upgraded() && kept_nodes.all(|node| surveys.get(node).is_some_and(is_upgraded))
        {
            metadata.cluster_version = FormatVersion::CURRENT;
            return metadata.create_recovered(
                generation,
                survivor,
                lost_nodes,
                surveys,
                logged_version,
                rng,
            );
        }
        metadata.version = generation.get_first_counter();
        for (node, survey) in surveys {
            if let Some(record) = metadata.members.get_mut(node) {
                record.disk_id = Some(survey.disk_id);
            }
            // A lost change may have added the node, and its number must not be given out again.
            metadata.next_node_id = metadata.next_node_id.max(NodeId(node.0.saturating_add(1)));
        }
        if metadata.members.contains_key(&survivor) && !metadata.placement.contains(survivor) {
            metadata.placement.retiring.push(survivor);
        }
        // A later copy that cannot replace this state, such as one without keys, still has the metrics.
        let newest = (surveys.values())
            .filter_map(|node| node.stored_metadata.as_deref())
            .filter(|copy| copy.version > self.version && copy.metrics.starts_with(&self.metrics))
            .max_by_key(|copy| copy.version)
            .unwrap_or(self);
        if self.supports_v3() {
            metadata.merge_schedules(newest);
            metadata.retired_metrics = newest.retired_metrics.clone();
            metadata.metric_records = newest.metric_records.clone();
        }
        let changes = RecoveryChanges {
            lost_nodes: lost_nodes.clone(),
            new_metrics: newest.metrics[self.metrics.len()..].to_vec(),
            ..RecoveryChanges::default()
        };
        metadata.apply_recovery(changes).expect(INVARIANT);
        let mut changes = metadata.plan_lost_closes(surveys);
        changes.extend(metadata.plan_lost_epochs(surveys, logged_version.is_some(), rng));
        let mut metadata = metadata.apply_changes(changes).expect(INVARIANT);
        (metadata.reserved_keys).retain(|&epoch, _| !is_deleted(surveys, epoch));
        metadata.clear_ring();
        // Relays may have confirmed reports under a lost metric or a lost ring, and a lost close may
        // not have waited for them. They may also serve the lost key of an epoch after `last_epochs`.
        let clocks = surveys.values().map(|node| node.unix_ms);
        let unix_ms = clocks.fold(self.time_ms, u64::max);
        let last_epochs = metadata.settings.get_epochs_at(unix_ms);
        let metric_count = metadata.metrics.len() as u32;
        metadata.lost_history = (self.supports_v4())
            .then(|| self.create_lost_history(unix_ms, lost_nodes, metric_count, logged_version));
        if logged_version.is_some() {
            // The next generation fences the lost majority, even if no epoch is rebuilt.
            metadata.generation += 1;
            metadata.rebuild_logged_epochs();
        }
        let lossy_epochs = metadata.epochs.keys().copied().filter(|&epoch| {
            !metadata.relays.is_empty()
                && !metadata.is_restored_from_log(epoch)
                && (epoch <= last_epochs || !self.has_hash_key(epoch))
                && (self.takes_batches(epoch) || metadata.takes_batches(epoch))
        });
        let mut changes = Vec::from_iter(lossy_epochs.map(Change::MarkLostReports));
        changes.extend(metadata.plan_loss_marks(unix_ms));
        let closed_epochs = (self.iterate_live_epochs().map(|(epoch, _)| epoch)).filter(|epoch| {
            self.supports_v4() && metadata.epochs[epoch].state == EpochState::Closed
        });
        changes.extend(
            closed_epochs.map(|epoch| Change::History(HistoryChange::MarkLostClose(epoch))),
        );
        metadata.apply_changes(changes).expect(INVARIANT)
    }

    /// Marks the selected epochs that have started by `unix_ms`, and are not closed.
    pub fn mark_started_epochs(&mut self, unix_ms: u64, is_selected: fn(&EpochRecord) -> bool) {
        let last_epochs = self.settings.get_epochs_at(unix_ms);
        for (&epoch, record) in &mut self.epochs {
            record.has_lost_reports |=
                record.state != EpochState::Closed && epoch <= last_epochs && is_selected(record);
        }
    }

    /// Returns whether the removal of lost nodes has left fewer copies than `node remove` permits.
    pub(super) fn lacks_storage_nodes(&self) -> bool {
        self.has_incident_code(CauseCode::RemovedNodeNotErased)
            && self.count_started_storage_nodes() < self.get_required_node_count()
    }

    pub(super) fn has_hash_key(&self, epoch: Epoch) -> bool {
        self.epochs.contains_key(&epoch) || self.reserved_keys.contains_key(&epoch)
    }

    /// Closes each epoch that a node has deleted, if its result files remain.
    fn plan_lost_closes(&self, surveys: &BTreeMap<NodeId, NodeSurvey>) -> Vec<Change> {
        let closes = self.iterate_live_epochs().filter_map(|(epoch, record)| {
            let witnesses = surveys
                .values()
                .filter(|node| node.tombstone.contains(epoch));
            let results = witnesses.flat_map(|node| &node.results);
            let digests = record.iterate_shards().map(|(shard, _)| {
                let result = results
                    .clone()
                    .find(|result| (result.epoch, result.shard) == (epoch, shard));
                result.map(|result| Some(result.digest))
            });
            Some(Change::CloseEpoch(epoch, digests.collect::<Option<_>>()?))
        });
        closes.collect()
    }

    /// Creates the epochs that the lost majority may have created or reserved a key for. They have
    /// no initial voters, whose identities may be in use, so the recovery promotes their shards like
    /// any others and marks them incomplete.
    fn plan_lost_epochs(
        &self,
        surveys: &BTreeMap<NodeId, NodeSurvey>,
        has_snapshot: bool,
        rng: &mut StdRng,
    ) -> Vec<Change> {
        let unix_ms = surveys.values().map(|node| node.unix_ms).min().unwrap_or(0);
        let (schedules, current_epochs) = (
            self.settings.schedules(),
            self.settings.get_epochs_at(unix_ms),
        );
        let groups = surveys.values().flat_map(|node| node.replicas.keys());
        // Among three or more clocks, a wrong one neither hides a reserved epoch nor creates a distant one.
        let mut clocks_ms = Vec::from_iter(surveys.values().map(|node| node.unix_ms));
        clocks_ms.sort_unstable_by_key(|&clock_ms| Reverse(clock_ms));
        let median_ms = clocks_ms.get(clocks_ms.len() / 2).copied().unwrap_or(0);
        let reserved_epochs = (schedules
            .iter()
            .map(|schedule| schedule.epoch_at(median_ms)))
        .flat_map(|epoch| epoch.iterate_through(epoch.saturating_add((!has_snapshot).into())))
        .filter(|&epoch| {
            !self.relays.is_empty() && !self.has_hash_key(epoch) && !is_deleted(surveys, epoch)
        });
        // No node creates a replica of an epoch that it has deleted.
        let epochs: BTreeSet<_> = (schedules.iter())
            .flat_map(|schedule| iterate_due_epochs(self, schedule, unix_ms, u64::MAX))
            .filter(|&epoch| epoch <= current_epochs && !is_deleted(surveys, epoch))
            .chain(reserved_epochs)
            .chain(groups.copied().filter_map(RaftGroupId::epoch))
            .filter(|epoch| *epoch >= self.next_epoch && !self.epochs.contains_key(epoch))
            .collect();
        let changes = epochs.into_iter().map(|epoch| {
            let mut record = create_epoch(self, &Observations::default(), epoch, rng);
            record.initial_disks.clear();
            Change::CreateEpoch(epoch, record)
        });
        changes.collect()
    }
}

/// A node that is leaving also has open epochs in its tombstone.
fn is_deleted(surveys: &BTreeMap<NodeId, NodeSurvey>, epoch: Epoch) -> bool {
    let next_epoch = epoch.next();
    (surveys.values())
        .any(|node| node.tombstone.contains(epoch) && node.tombstone.has_started(next_epoch))
}

#[cfg(test)]
mod tests {
    use asterism_cluster_api::AdminCommand;
    use rand::SeedableRng;

    use super::super::tests::create_metadata;
    use super::*;
    use crate::ids::DiskId;

    #[test]
    fn recovery_completes_an_upgrade_only_if_every_survivor_is_upgraded() {
        let mut metadata = create_metadata(5, None).unwrap();
        metadata.cluster_version = FormatVersion::V4;
        let rng = &mut StdRng::seed_from_u64(0);
        let record = create_epoch(&metadata, &Observations::default(), Epoch::new(0), rng);
        let changes = vec![Change::CreateEpoch(Epoch::new(0), record)];
        let metadata = metadata.apply_changes(changes).unwrap();
        let create_survey = |version| NodeSurvey {
            is_store_empty: None,
            disk_id: DiskId::INITIAL,
            unix_ms: metadata.settings.schedule.close_ms(Epoch::new(0)),
            metadata: None,
            stored_members: Default::default(),
            tombstone: Default::default(),
            replicas: BTreeMap::new(),
            results: BTreeSet::new(),
            key_counts: BTreeMap::new(),
            stored_metadata: None,
            unlogged_results: Default::default(),
            awaited_nodes: BTreeSet::new(),
            waiting_groups: BTreeSet::new(),
            unreadable_epochs: BTreeSet::new(),
            version,
        };
        for version in [FormatVersion::V4, FormatVersion::CURRENT] {
            let surveys = [FormatVersion::CURRENT, version]
                .map(Some)
                .map(create_survey);
            let recovered = metadata.create_recovered(
                Generation::default().get_next(),
                NodeId(1),
                &[3, 4, 5].map(NodeId).into(),
                &(1..).map(NodeId).zip(surveys).collect(),
                None,
                rng,
            );
            assert!(recovered.has_lost_close(Epoch::new(0)));
            assert_eq!(recovered.cluster_version, version);
        }
    }

    #[test]
    fn survivor_that_was_being_removed_holds_replicas_again() {
        let removal = Change::Admin(AdminCommand::RemoveNode(NodeId(1)));
        let metadata = create_metadata(4, None).unwrap();
        let metadata = (metadata.apply_changes(vec![removal]).unwrap()).create_recovered(
            Generation::default().get_next(),
            NodeId(1),
            &[2, 3, 4].map(NodeId).into(),
            &BTreeMap::new(),
            None,
            &mut StdRng::seed_from_u64(0),
        );
        assert_eq!(metadata.placement.replicas, [NodeId(1)]);
        assert_eq!(metadata.epochs[&Epoch::new(0)].shards.len(), 2);
    }
}
