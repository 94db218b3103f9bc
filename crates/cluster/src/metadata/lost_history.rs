//! The epochs that a lost majority of the metadata group may have started, keyed or closed.
//!
//! A survivor's metadata may be arbitrarily old, and its clock wrong. But clients can report only
//! in the epochs that the randomness service has reached. So the lost history may extend to any
//! epoch, until the cluster and that service agree on the current one.

use std::collections::{BTreeMap, BTreeSet};

use asterism_cluster_api::{EpochState, EpochVector, NodeId};
use asterism_protocol::{Epoch, Schedule, ScheduleId};
use asterism_shard::{ShardId, ShardQuery, row_key};
use rand::rngs::StdRng;
use serde::{Deserialize, Serialize};

use super::controller::{create_lost_epoch, iterate_due_epochs};
use super::relays::plan_lost_relays;
use super::{
    Change, Digest, EpochRecord, Metadata, Observations, Placement, ResultId, ShardRecord,
};
use crate::recovery::Generation;

/// Of the epochs that ended without the survivors, at most this many get a record.
const MAX_MISSED_EPOCH_COUNT: u32 = 1000;

/// What the last recovery of the metadata group knows of the changes that it has lost. Each
/// bound has one epoch per schedule.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LostHistory {
    /// The first epoch that the surviving metadata had not drained.
    first_open_epochs: EpochVector,
    /// The first epoch of which it had no `hash_key`.
    first_unkeyed_epochs: EpochVector,
    /// The first epoch that had not started by the clocks of the recovery.
    first_future_epochs: EpochVector,
    /// The last epoch that may have started, once the randomness service has confirmed it.
    last_epochs: Option<EpochVector>,
    /// True once it is known that relays served the lost history.
    has_relays: bool,
    /// The nodes that this recovery or an earlier one has removed.
    lost_nodes: BTreeSet<NodeId>,
    /// The number of metrics that have the same index in the lost history.
    metric_count: u32,
    /// The version of the last snapshot in the report log, unless the log is known to lack something.
    #[serde(default, with = "asterism_storage::since_v5")]
    logged_version: Option<u64>,
    /// True if an epoch whose key the log lacks has taken no report.
    /// False without a log, or if an earlier recovery without a complete one is unfinished.
    #[serde(default, with = "asterism_storage::since_v5")]
    are_losses_witnessed: bool,
}

/// The state of an epoch whose first close may be lost. A backup may have that close's result files.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LostClose {
    /// The result files of that close may use later metric indexes for unknown metrics.
    metric_count: u32,
    /// True if the lost history may have divided the rows among its shards in another way.
    is_recreated: bool,
    pub restored_shards: BTreeSet<ShardId>,
    /// The files of the recovered cluster's own close that restored ones have replaced.
    replaced_digests: BTreeMap<ShardId, Digest>,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum HistoryChange {
    SetLastEpoch(EpochVector),
    ConfirmRelays,
    MarkLostClose(Epoch),
    RestoreResult(ResultId),
    WithdrawLostClose(Epoch),
    /// The lost history has continued without the report log's store.
    ConfirmOutage,
}

/// Must precede every creation and close of an epoch.
pub(super) fn plan_lost_history(
    metadata: &Metadata,
    observations: &Observations,
    rng: &mut StdRng,
) -> Vec<Change> {
    let Some((history, time)) = metadata.lost_history.as_ref().zip(observations.time) else {
        return Vec::new();
    };
    let (schedules, time) = (
        metadata.settings.schedules(),
        time.raise_to(metadata.time_ms),
    );
    let current_epochs = metadata.settings.get_epochs_at(time.wall_ms);
    let mut changes = metadata.plan_loss_marks(time.wall_ms);
    let mut reports = observations.nodes.values().filter_map(|node| node.report);
    // Only a fast clock has marked a close that neither the cluster nor the service has reached.
    let service_times = reports
        .clone()
        .filter_map(|report| report.randomness.unix_ms);
    let service_ms = service_times.max();
    if let Some(service_ms) = service_ms {
        for (epoch, record) in metadata.iterate_live_epochs() {
            if record.lost_close.is_some()
                && service_ms.max(time.wall_ms) < schedules.close_ms(epoch)
            {
                changes.push(Change::History(HistoryChange::WithdrawLostClose(epoch)));
            }
        }
    }
    if history.last_epochs.is_none()
        && reports.any(|report| (report.randomness.key).is_some_and(|key| key.0 == current_epochs))
    {
        // The service agrees on the default schedule's epoch, but may be in a later one of another.
        let last_epochs =
            metadata
                .settings
                .select_epochs(|schedule| match schedule.id.is_default() {
                    true => current_epochs.get_default(),
                    false => schedule.epoch_at(time.wall_ms.max(service_ms.unwrap_or(0))),
                });
        changes.push(Change::History(HistoryChange::SetLastEpoch(last_epochs)));
    }
    if (observations.iterate_former_directive_versions())
        .any(|version| metadata.has_lost_outage(version))
    {
        changes.push(Change::History(HistoryChange::ConfirmOutage));
    }
    // A relay stores an epoch only after its admission.
    let mut relays = observations.iterate_relays();
    let has_unknown_spool = relays.any(|relay| {
        !metadata.relays.contains_key(&relay.report.name)
            && (relay.spool.as_ref()).is_some_and(|spool| !spool.stored_epochs.is_empty())
    });
    let lost_relays = plan_lost_relays(metadata, observations);
    if !history.has_relays && (has_unknown_spool || !lost_relays.is_empty()) {
        changes.push(Change::History(HistoryChange::ConfirmRelays));
    }
    changes.extend(lost_relays);
    let missed_epochs = schedules.iter().flat_map(|schedule| {
        let last_epoch = history
            .last_epochs
            .unwrap_or(current_epochs)
            .get(schedule.id);
        let verified_ms = history
            .last_epochs
            .map_or(0, |_| schedule.start_ms(last_epoch));
        metadata.list_missed_epochs(schedule, last_epoch, time.confirmed_ms.max(verified_ms))
    });
    // An epoch whose key a complete log lacks has had no report.
    for epoch in missed_epochs.filter(|&epoch| !metadata.is_restored_from_log(epoch)) {
        let record = create_lost_epoch(metadata, observations, epoch, rng);
        changes.push(Change::CreateEpoch(epoch, record));
        changes.push(Change::History(HistoryChange::MarkLostClose(epoch)));
    }
    changes
}

/// Commits the result files of lost closes that an operator has restored.
pub(super) fn plan_restored_results(
    metadata: &Metadata,
    observations: &Observations,
) -> Vec<Change> {
    let reports = observations.nodes.values().filter_map(|node| node.report);
    // An older report may list a file that the node has just computed.
    let results = reports
        .filter(|report| report.metadata_version == metadata.version)
        .flat_map(|report| &report.new_results)
        .filter(|result| metadata.may_restore_result(result));
    let results = BTreeMap::from_iter(results.map(|result| ((result.epoch, result.shard), result)));
    let changes = results.into_values().copied();
    Vec::from_iter(changes.map(|result| Change::History(HistoryChange::RestoreResult(result))))
}

impl Metadata {
    /// Returns the history that a recovery from this state at `unix_ms` loses.
    pub(super) fn create_lost_history(
        &self,
        unix_ms: u64,
        lost_nodes: &BTreeSet<NodeId>,
        metric_count: u32,
        logged_version: Option<u64>,
    ) -> LostHistory {
        let open_epochs = BTreeSet::from_iter(self.iterate_open_keys().map(|(epoch, _)| epoch));
        let keyed_epochs =
            BTreeSet::from_iter(self.epochs.keys().chain(self.reserved_keys.keys()).copied());
        let mut history = LostHistory {
            first_open_epochs: self.settings.select_epochs(|Schedule { id, .. }| {
                let open_epochs = open_epochs.range(id.get_epochs()).copied();
                open_epochs.fold(self.next_epoch.get(id), Epoch::min)
            }),
            first_unkeyed_epochs: self.settings.select_epochs(|Schedule { id, .. }| {
                let last_keyed_epoch = keyed_epochs.range(id.get_epochs()).next_back();
                last_keyed_epoch.map_or(self.next_epoch.get(id), |epoch| epoch.next())
            }),
            first_future_epochs: (self.settings)
                .select_epochs(|schedule| schedule.epoch_at(unix_ms).next()),
            last_epochs: None,
            has_relays: !self.relays.is_empty(),
            lost_nodes: lost_nodes.clone(),
            metric_count,
            logged_version,
            are_losses_witnessed: logged_version.is_some(),
        };
        let earlier = self.lost_history.as_ref();
        (history.lost_nodes).extend(earlier.iter().flat_map(|earlier| &earlier.lost_nodes));
        if let Some(earlier) = earlier.filter(|earlier| earlier.last_epochs.is_none()) {
            history.first_future_epochs = history
                .first_future_epochs
                .meet(earlier.first_future_epochs);
            if earlier.logged_version.is_none() {
                history.first_unkeyed_epochs = earlier.first_unkeyed_epochs;
                history.are_losses_witnessed = false;
            }
        }
        // The earlier recovery has yet to mark the epochs that it missed.
        if let Some(earlier) = earlier
            && earlier.last_epochs.is_none_or(|last| {
                (self.settings.iterate_entries(last)).any(|epoch| epoch >= self.next_epoch)
            })
        {
            history.metric_count = metric_count.min(earlier.metric_count);
        }
        history
    }

    /// Marks the epochs that may lack reports, or may have been closed, at the time `wall_ms`.
    pub(super) fn plan_loss_marks(&self, wall_ms: u64) -> Vec<Change> {
        let Some(history) = &self.lost_history else {
            return Vec::new();
        };
        let last_epochs = (history.last_epochs).unwrap_or(self.settings.get_epochs_at(wall_ms));
        let mut changes = Vec::new();
        for (&epoch, record) in &self.epochs {
            if self.is_restored_from_log(epoch) {
                continue;
            }
            let has_started = epoch <= last_epochs;
            // The recovery of the shards judges the earlier epochs.
            let may_lack_reports = has_started
                && epoch
                    >= history
                        .first_future_epochs
                        .meet(history.first_unkeyed_epochs);
            let is_key_lost = history.logged_version.is_none()
                && !history.are_losses_witnessed
                && epoch == last_epochs.get(epoch.schedule_id()).next()
                && epoch >= history.first_unkeyed_epochs;
            let may_lack_envelopes = history.has_relays
                && epoch >= history.first_open_epochs
                && (has_started || is_key_lost);
            if (may_lack_reports || may_lack_envelopes) && !record.has_lost_reports {
                changes.push(Change::MarkLostReports(epoch));
            }
            if history.last_epochs.is_none()
                && record.state != EpochState::Closed
                && record.lost_close.is_none()
                && self.settings.schedules().close_ms(epoch) <= wall_ms
            {
                changes.push(Change::History(HistoryChange::MarkLostClose(epoch)));
            }
        }
        changes
    }

    /// Lists the epochs through `last_epoch` that have no record, and are too old at `time_ms` to
    /// get shards.
    fn list_missed_epochs(
        &self,
        schedule: Schedule,
        last_epoch: Epoch,
        time_ms: u64,
    ) -> Vec<Epoch> {
        let due_epochs = BTreeSet::from_iter(iterate_due_epochs(
            self,
            schedule,
            time_ms,
            schedule.grace_period_s,
        ));
        let end = schedule.epoch_at(time_ms).min(last_epoch.next());
        let first =
            (self.next_epoch.get(schedule.id)).max(end.saturating_sub(MAX_MISSED_EPOCH_COUNT));
        let epochs = first.iterate_through(end).filter(|epoch| {
            *epoch < end
                && !self.epochs.contains_key(epoch)
                && !due_epochs.contains(epoch)
                && *epoch >= self.expired_below
        });
        epochs.collect()
    }

    /// Without a report log, the lost history may have had the schedule `id` that is added only now.
    pub(super) fn extend_lost_history(&mut self, id: ScheduleId) {
        if let Some(history) = &mut self.lost_history
            && history.logged_version.is_none()
            && let Some(last_epochs) = &mut history.last_epochs
        {
            let end_ms = self.settings.schedule.end_ms(last_epochs.get_default());
            last_epochs.raise_to(self.settings.get_epochs_at(end_ms - 1).get(id));
        }
    }

    /// Returns whether relays serve this history, or have served the lost one.
    pub(super) fn may_have_relays(&self) -> bool {
        !self.relays.is_empty()
            || (self.lost_history.as_ref()).is_some_and(|history| history.has_relays)
    }

    /// Returns whether the report log has all that the lost history counted in `epoch`.
    pub fn is_restored_from_log(&self, epoch: Epoch) -> bool {
        self.lost_history.as_ref().is_some_and(|history| {
            history.logged_version.is_some()
                && (epoch < history.first_unkeyed_epochs || history.are_losses_witnessed)
                && (self.epochs.get(&epoch)).is_none_or(EpochRecord::is_logged)
        })
    }

    /// Returns whether a lost history that has reached `version` went on without the store.
    pub fn has_lost_outage(&self, version: u64) -> bool {
        let logged_version = self
            .lost_history
            .as_ref()
            .and_then(|history| history.logged_version);
        logged_version.is_some_and(|logged| super::facts::has_outage_between(logged, version))
    }

    pub fn is_lost_node(&self, node: NodeId) -> bool {
        (self.lost_history.as_ref()).is_some_and(|history| history.lost_nodes.contains(&node))
    }

    /// Returns whether the lost history may have stored `epoch`, or its key, on `node`.
    pub(super) fn may_lost_node_store(&self, node: NodeId, epoch: Epoch) -> bool {
        self.is_lost_node(node) && self.may_lost_history_store(epoch)
    }

    pub(super) fn may_lost_history_store(&self, epoch: Epoch) -> bool {
        self.lost_history.as_ref().is_some_and(|history| {
            epoch >= history.first_open_epochs
                && (history.last_epochs)
                    .is_none_or(|last| epoch <= last.get(epoch.schedule_id()).next())
        })
    }

    /// Returns whether `epoch` would pass as complete, although the lost history may have served it.
    pub fn may_hide_loss(&self, epoch: Epoch) -> bool {
        let is_unmarked = |record: &EpochRecord| {
            let close = record.lost_close.as_ref();
            !record.has_lost_reports && close.is_none_or(|close| close.restored_shards.is_empty())
        };
        (self.lost_history.as_ref()).is_some_and(|history| epoch >= history.first_open_epochs)
            && (self.epochs.get(&epoch)).map_or(epoch >= self.next_epoch, is_unmarked)
    }

    pub fn has_lost_close(&self, epoch: Epoch) -> bool {
        self.get_lost_close(epoch).is_some()
    }

    fn get_lost_close(&self, epoch: Epoch) -> Option<&LostClose> {
        self.epochs.get(&epoch)?.lost_close.as_ref()
    }

    /// Returns whether `result` may replace a file of an incomplete epoch, if a lost close wrote it.
    pub fn may_restore_result(&self, result: &ResultId) -> bool {
        let shard = self.get_shard(result.epoch, result.shard);
        self.get_lost_close(result.epoch).is_some_and(|close| {
            let record = &self.epochs[&result.epoch];
            record.state == EpochState::Closed
                && (record.has_lost_reports || record.is_incomplete)
                && !close.restored_shards.contains(&result.shard)
                && !self.is_result_replaced(result)
                && shard.map_or(close.is_recreated, |own| own.digest != Some(result.digest))
        })
    }

    pub fn is_result_replaced(&self, result: &ResultId) -> bool {
        self.get_lost_close(result.epoch)
            .is_some_and(|close| close.replaced_digests.get(&result.shard) == Some(&result.digest))
    }

    /// Restricts a read of `result` to the metrics whose indexes are known to be this history's.
    pub fn restrict_query(&self, result: &ResultId, mut query: ShardQuery) -> ShardQuery {
        let close = self.get_lost_close(result.epoch);
        if let Some(close) = close.filter(|close| close.restored_shards.contains(&result.shard)) {
            match &mut query {
                ShardQuery::Rows { end_key, .. } => {
                    let first_unknown_key = row_key::build_metric_range(close.metric_count).start;
                    *end_key = first_unknown_key.min(std::mem::take(end_key));
                }
                ShardQuery::MetricCounters(index) if *index >= close.metric_count => {
                    *index = u32::MAX;
                }
                _ => {}
            }
        }
        query
    }

    pub(super) fn apply_history_change(&mut self, change: HistoryChange) -> Result<(), String> {
        const NO_HISTORY: &str = "no recovery has lost a history";
        let history = self.lost_history.as_mut().ok_or(NO_HISTORY)?;
        match change {
            HistoryChange::SetLastEpoch(epoch) => history.last_epochs = Some(epoch),
            HistoryChange::ConfirmOutage => history.logged_version = None,
            HistoryChange::ConfirmRelays => history.has_relays = true,
            HistoryChange::MarkLostClose(epoch) => {
                let metric_count = history.metric_count;
                self.mark_lost_close(epoch, metric_count)?;
            }
            HistoryChange::RestoreResult(result) => self.restore_result(result)?,
            HistoryChange::WithdrawLostClose(epoch) => self.get_epoch_mut(epoch)?.lost_close = None,
        }
        Ok(())
    }

    /// The files of an epoch that is closed already are those of the lost close.
    fn mark_lost_close(&mut self, epoch: Epoch, metric_count: u32) -> Result<(), String> {
        let generation = Generation::from_counter(self.version);
        let record = self.get_epoch_mut(epoch)?;
        let closed_shards = record
            .iterate_shards()
            .filter(|(_, own)| own.digest.is_some());
        record.lost_close = Some(LostClose {
            metric_count,
            is_recreated: Generation::from_counter(record.created_version) == generation,
            restored_shards: closed_shards.map(|(shard, _)| shard).collect(),
            replaced_digests: BTreeMap::new(),
        });
        Ok(())
    }

    /// The epoch stays incomplete, because the lost history may have marked it.
    fn restore_result(&mut self, result: ResultId) -> Result<(), String> {
        let (version, index) = (self.version, usize::from(result.shard.0));
        let record = self.get_epoch_mut(result.epoch)?;
        let close = (record.lost_close.as_mut()).ok_or("the epoch has no lost close")?;
        // The files of two layouts may contain the same row.
        let replaces_all = close.is_recreated && close.restored_shards.is_empty();
        for (shard, own) in (0..).map(ShardId).zip(&mut record.shards) {
            let digest = own
                .digest
                .take_if(|_| replaces_all || shard == result.shard);
            (close.replaced_digests).extend(digest.map(|digest| (shard, digest)));
        }
        let lost_shard = ShardRecord {
            initial_voters: Vec::new(),
            placement: Placement {
                retiring: Vec::new(),
                ..record.shards[0].placement.clone()
            },
            digest: None,
        };
        (record.shards).resize(record.shards.len().max(index + 1), lost_shard);
        let shard = &mut record.shards[index];
        (shard.digest, shard.placement.version) = (Some(result.digest), version);
        close.restored_shards.insert(result.shard);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use asterism_cluster_api::AdminCommand;
    use asterism_protocol::{Attribute, Metric};
    use rand::SeedableRng;

    use super::super::tests::create_metadata;
    use super::*;

    #[test]
    fn restored_file_serves_no_metric_that_was_registered_after_the_recovery() {
        let metadata = create_metadata(3, None).unwrap().create_recovered(
            Generation::default().get_next(),
            NodeId(1),
            &BTreeSet::new(),
            &BTreeMap::new(),
            None,
            &mut StdRng::seed_from_u64(0),
        );
        let metric = Metric::new("later", 50, vec![Attribute::new("a", 1)]).unwrap();
        let query = ShardQuery::MetricCounters(metadata.metrics.len() as u32);
        let result = ResultId {
            epoch: Epoch::new(0),
            shard: ShardId(0),
            digest: [1; 32],
        };
        let metadata = metadata.apply_changes(vec![
            Change::Admin(AdminCommand::ApplyMetrics(vec![metric])),
            Change::History(HistoryChange::MarkLostClose(result.epoch)),
            Change::History(HistoryChange::RestoreResult(result)),
        ]);
        let query = metadata.unwrap().restrict_query(&result, query);
        assert!(matches!(query, ShardQuery::MetricCounters(u32::MAX)));
    }
}
