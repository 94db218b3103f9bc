//! The part of the metadata that must outlive the nodes, and the union with its logged copy.
//!
//! The report log has a chain of *snapshots*: copies of the metadata in which a fingerprint replaces
//! each key. [`crate::facts`] writes and reads them. See `journal/logged-facts.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use asterism_cluster_api::{AdminCommand, ClusterSettings, EpochState};
use asterism_protocol::Epoch;
use aws_lc_rs::digest;
use rand::{SeedableRng, rngs::StdRng};
use serde::{Deserialize, Serialize};

use super::controller::create_epoch;
use super::metrics::MetricLookup;
use super::{Change, EpochRecord, Loss, MemberRecord, Metadata, Observations};
use crate::recovery::Generation;

/// The version rises by this much when a log gets a gap. So a relay or a node that has seen a version
/// this far above the last snapshot proves that the log is incomplete.
const OUTAGE_VERSION_STEP: u64 = 1 << 16;
/// A snapshot is due after this many versions, so that ordinary changes never add up to that step.
const MAX_UNLOGGED_VERSION_COUNT: u64 = 1 << 12;

/// What the metadata knows of its own objects in the report log.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FactsRecord {
    /// True once a leader has had a report log.
    pub is_enabled: bool,
    /// Random. It tells this cluster's snapshots from another's, also after a new recovery key.
    pub cluster_id: u64,
    /// True while the log has a history that the leader must not merge. No node serves meanwhile.
    pub is_suspended: bool,
    /// The number of the last merged snapshot. The first is 1.
    pub sequence: u64,
    /// `generations/N` exists for each `N` from 1 through this one.
    generation: u32,
    /// The closing epochs whose marker exists.
    marked_closes: BTreeSet<Epoch>,
    /// The closed epochs that may still have objects.
    pub pending_deletions: BTreeSet<Epoch>,
    /// The epochs whose reserved key the log may lack. Relays do not get it yet, because they would
    /// confirm uploads that nobody can open after the loss of all nodes.
    pub unlogged_keys: BTreeSet<Epoch>,
    /// The value of `sequence` when `recover` last accepted an empty store.
    #[serde(default, with = "asterism_storage::since_v6")]
    replaced_sequence: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum FactChange {
    Enable {
        cluster_id: u64,
    },
    SetSuspended(bool),
    /// Checks the shards of every open epoch against the log.
    RequestReplays,
    /// Has a snapshot with its number. It applies to any state.
    Merge(u64, Arc<Metadata>),
    /// Stands for the merge of a snapshot that this leader has created.
    ConfirmSnapshot(u64),
    ConfirmGeneration(u32),
    ConfirmCloseMarker(Epoch),
    ConfirmDeletion(Epoch),
    /// Only release 0.4.0-dev proposes it.
    RecordOutage,
    /// The store lacks a snapshot that it had, so it was emptied or restored from an old copy.
    RecordStoreLoss,
    /// The last snapshot has the keys of these epochs, or they no longer have one.
    ConfirmKeys(BTreeSet<Epoch>),
}

/// Why the metadata cannot merge a snapshot without `recover`.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum MergeError {
    #[error("the report log continues a later recovery than the nodes' metadata")]
    Superseded,
    #[error("the report log has epoch {0}, whose key the nodes lack")]
    KeyMissing(Epoch),
    #[error("the report log is from after an upgrade that the nodes' metadata lacks")]
    UpgradeMissing,
}

/// Identifies an epoch's key without revealing it.
pub(crate) fn compute_fingerprint(key: &[u8; 32]) -> [u8; 32] {
    let input = [b"asterism epoch key fingerprint", &key[..]].concat();
    (digest::digest(&digest::SHA256, &input).as_ref().try_into()).expect("SHA-256 has 32 bytes")
}

/// Returns whether a history that has reached `version` went on without the store after its
/// snapshot of `logged_version`.
pub(crate) fn has_outage_between(logged_version: u64, version: u64) -> bool {
    Generation::from_counter(logged_version) == Generation::from_counter(version)
        && version.saturating_sub(logged_version) >= OUTAGE_VERSION_STEP / 2
}

impl Metadata {
    /// The highest `N` of `generations/N` that this history has created. A higher one supersedes it.
    pub fn logged_generation(&self) -> u32 {
        self.facts.generation
    }

    /// Returns whether the store has had a snapshot. If it is empty now, it is lost or the wrong one.
    pub fn expects_snapshot(&self) -> bool {
        self.facts.sequence > self.facts.replaced_sequence
    }

    /// Returns the number of a snapshot that the store has had, or 0.
    pub fn get_expected_sequence(&self) -> u64 {
        self.facts.sequence * u64::from(self.expects_snapshot())
    }

    /// Returns whether the writers of all earlier generations are fenced.
    pub fn is_generation_logged(&self) -> bool {
        self.facts.generation >= self.generation
    }

    /// Returns whether the marker of `epoch` exists, after which no writer acknowledges a report.
    pub fn is_close_marked(&self, epoch: Epoch) -> bool {
        self.facts.marked_closes.contains(&epoch)
    }

    /// Iterates over the keys of the epochs that are not closed. A snapshot yields fingerprints.
    pub fn iterate_keys(&self) -> impl Iterator<Item = (Epoch, &[u8; 32])> {
        let keys = (self.iterate_live_epochs()).map(|(epoch, record)| (epoch, &record.hash_key));
        keys.chain(self.reserved_keys.iter().map(|(&epoch, key)| (epoch, key)))
    }

    pub fn get_key(&self, epoch: Epoch) -> Option<&[u8; 32]> {
        let mut keys = self.iterate_keys();
        keys.find_map(|(other, key)| (other == epoch).then_some(key))
    }

    /// Returns whether `epoch` may be created, because the snapshot `logged` has its reserved key or
    /// the cluster has no report log.
    pub(super) fn is_key_logged(&self, epoch: Epoch, logged: Option<&Self>) -> bool {
        let is_logged = |key| match logged {
            Some(logged) => logged.get_key(epoch) == Some(&compute_fingerprint(key)),
            // A leader that was elected during an outage of the store has no snapshot.
            None => self.supports_v6() && !self.facts.unlogged_keys.contains(&epoch),
        };
        !self.facts.is_enabled || self.reserved_keys.get(&epoch).is_some_and(is_logged)
    }

    /// Returns whether `epoch` exists, or waits for the log to take a key. A node that starts during an
    /// outage of the store must serve the reads of the earlier epochs.
    pub fn has_epoch_or_awaits_log(&self, epoch: Epoch) -> bool {
        let mut reserved_epochs = self.reserved_keys.range(..=epoch);
        self.epochs.contains_key(&epoch)
            || self.facts.is_enabled && !self.epochs.is_empty() && reserved_epochs.next().is_some()
    }

    /// Returns this state with a fingerprint in place of each key.
    pub fn create_snapshot(&self) -> Self {
        self.replace_keys(|_, key| Some(compute_fingerprint(key)))
    }

    /// An epoch for which `get_replacement` returns `None` is left out.
    fn replace_keys(&self, get_replacement: impl Fn(Epoch, &[u8; 32]) -> Option<[u8; 32]>) -> Self {
        let replace_key = |epoch: Epoch, key: &mut [u8; 32]| {
            get_replacement(epoch, key).map(|new| *key = new).is_some()
        };
        let mut copy = self.clone();
        (copy.reserved_keys).retain(|&epoch, key| replace_key(epoch, key));
        copy.epochs.retain(|&epoch, record| {
            record.state == EpochState::Closed || replace_key(epoch, &mut record.hash_key)
        });
        copy
    }

    /// Returns whether the snapshot `logged` has every fact of this state.
    pub fn is_covered_by(&self, logged: &Self) -> bool {
        fn select_facts((epoch, record): (&Epoch, &EpochRecord)) -> impl PartialEq + use<> {
            let digests = Vec::from_iter(record.shards.iter().map(|shard| shard.digest));
            let marks = (
                record.has_lost_reports,
                record.is_incomplete,
                record.log.has_gap(),
            );
            let state = (record.state, record.generation, record.public_key);
            let stream_count = record.log.iterate_recorded_counts().count();
            (*epoch, state, marks, digests, stream_count)
        }
        let fingerprints =
            (self.iterate_keys()).map(|(epoch, key)| (epoch, compute_fingerprint(key)));
        self.version < logged.version + MAX_UNLOGGED_VERSION_COUNT
            && fingerprints.eq(logged.iterate_keys().map(|(epoch, key)| (epoch, *key)))
            && (self.epochs.iter().map(select_facts)).eq(logged.epochs.iter().map(select_facts))
            && (self.generation, self.seed_generation)
                == (logged.generation, logged.seed_generation)
            && self.named_seed_generations == logged.named_seed_generations
            && (&self.settings, &self.members) == (&logged.settings, &logged.members)
            && (&self.relays, &self.incidents) == (&logged.relays, &logged.incidents)
            && self.metrics.len() == logged.metrics.len()
            && self.metric_records == logged.metric_records
            && self.retired_metrics == logged.retired_metrics
    }

    /// Returns whether a stream has grown since the snapshot `logged`.
    pub fn has_longer_streams(&self, logged: &Self) -> bool {
        self.iterate_live_epochs().any(|(epoch, record)| {
            (logged.epochs.get(&epoch)).is_some_and(|other| other.log != record.log)
        })
    }

    /// Returns whether `command` may add a metric. The log must have that before the metadata, so
    /// that all histories give each metric the same index.
    pub fn is_logged_first(&self, command: &AdminCommand) -> bool {
        use AdminCommand::{ApplyAnnotatedMetrics, ApplyMetrics};
        let (ApplyMetrics(metrics) | ApplyAnnotatedMetrics(metrics, _)) = command else {
            return false;
        };
        let names = BTreeSet::from_iter(self.metrics.iter().map(|metric| metric.name()));
        self.facts.is_enabled && metrics.iter().any(|metric| !names.contains(metric.name()))
    }

    /// Fails if the snapshot `logged` needs a recovery, because it has a key that this state lacks
    /// and that may have sealed reports.
    ///
    /// Relays get a key an epoch ahead, and serve it without asking the nodes again. So only in a
    /// cluster without relays may another key replace that of an epoch that starts after `unix_ms`.
    pub fn check_merge(&self, logged: &Self, unix_ms: u64) -> Result<(), MergeError> {
        if Generation::from_counter(logged.version) > Generation::from_counter(self.version) {
            return Err(MergeError::Superseded);
        }
        let has_relays = !logged.relays.is_empty();
        let missing_key = logged.iterate_keys().find(|&(epoch, fingerprint)| {
            let is_missing = match self.reserved_keys.get(&epoch) {
                Some(own_key) => compute_fingerprint(own_key) != *fingerprint,
                None => !self.knows_epoch(epoch),
            };
            is_missing && (has_relays || logged.has_started(epoch, unix_ms))
        });
        missing_key.map_or(Ok(()), |(epoch, _)| Err(MergeError::KeyMissing(epoch)))
    }

    fn knows_epoch(&self, epoch: Epoch) -> bool {
        self.has_hash_key(epoch) || epoch < self.expired_below
    }

    fn has_started(&self, epoch: Epoch, unix_ms: u64) -> bool {
        epoch < self.next_epoch
            || epoch <= self.settings.get_epochs_at(unix_ms)
            || (self.epochs.get(&epoch)).is_some_and(|record| record.public_key.is_some())
    }

    /// Returns the state from which a recovery continues: the later one of `own` and the snapshot
    /// `logged`, with the facts of the other. `keys` are those that the recovery key has unwrapped.
    pub fn combine_histories(
        own: Option<&Self>,
        (sequence, logged): (u64, &Self),
        keys: &BTreeMap<Epoch, [u8; 32]>,
    ) -> Self {
        let restored = logged.replace_keys(|epoch, fingerprint| {
            let own_key = own.and_then(|own| own.get_key(epoch));
            let mut candidates = keys.get(&epoch).into_iter().chain(own_key).copied();
            candidates.find(|key| compute_fingerprint(key) == *fingerprint)
        });
        let (mut base, other) = match own {
            Some(own) if own.version >= logged.version => (own.clone(), Some(&restored)),
            _ => (restored.clone(), own),
        };
        // Relays have no reserved key that the log lacks, so the logged one replaces it.
        for (epoch, key) in restored.iterate_keys() {
            (base.reserved_keys.entry(epoch)).and_modify(|own_key| *own_key = *key);
        }
        if let Some(other) = other {
            let keys = other
                .iterate_keys()
                .filter(|&(epoch, _)| !base.knows_epoch(epoch));
            let keys = Vec::from_iter(keys.map(|(epoch, key)| (epoch, *key)));
            base.reserved_keys.extend(keys);
            base.merge_snapshot(&other.create_snapshot());
        }
        base.facts.sequence = base.facts.sequence.max(sequence);
        base.facts.is_suspended = false;
        base
    }

    /// Continues `epoch` of the snapshot `logged` with a new key, because the logged one is lost.
    pub fn replace_lost_key(&mut self, logged: &Self, epoch: Epoch, hash_key: [u8; 32]) {
        self.reserved_keys.insert(epoch, hash_key);
        let record = match logged.epochs.get(&epoch) {
            Some(record) => EpochRecord {
                hash_key,
                ..record.clone()
            },
            None => self.create_reserved_epoch(epoch),
        };
        self.insert_foreign_epoch(epoch, record);
        self.mark_epoch(epoch);
    }

    pub(super) fn apply_fact_change(&mut self, change: FactChange) {
        match change {
            FactChange::Enable { cluster_id } => {
                (self.facts.is_enabled, self.facts.cluster_id) = (true, cluster_id)
            }
            FactChange::RequestReplays => {
                let epochs = self
                    .iterate_live_epochs()
                    .filter(|(_, record)| record.is_rebuildable());
                for epoch in Vec::from_iter(epochs.map(|(epoch, _)| epoch)) {
                    self.request_replay(epoch);
                }
            }
            FactChange::SetSuspended(is_suspended) => self.facts.is_suspended = is_suspended,
            FactChange::Merge(sequence, logged) if sequence > self.facts.sequence => {
                if self.merge_snapshot(&logged) {
                    self.record_lost_history(&logged);
                }
                self.facts.sequence = sequence;
            }
            FactChange::Merge(..) => {}
            FactChange::ConfirmSnapshot(sequence) => self.facts.sequence = sequence,
            FactChange::ConfirmGeneration(generation) => self.facts.generation = generation,
            FactChange::ConfirmCloseMarker(epoch) => _ = self.facts.marked_closes.insert(epoch),
            FactChange::ConfirmDeletion(epoch) => _ = self.facts.pending_deletions.remove(&epoch),
            FactChange::ConfirmKeys(epochs) => {
                self.facts.unlogged_keys.retain(|own| !epochs.contains(own))
            }
            FactChange::RecordOutage => self.record_outage(),
            FactChange::RecordStoreLoss => self.record_store_loss(),
        }
    }

    /// Continues the log in an empty store.
    pub fn replace_store(&mut self) {
        self.facts.replaced_sequence = self.facts.sequence;
        self.record_store_loss();
    }

    /// The store may lack reports and markers, and may have the objects of closed epochs again.
    fn record_store_loss(&mut self) {
        self.facts.generation = 0;
        self.facts.marked_closes.clear();
        for epoch in Vec::from_iter(self.epochs.keys().copied()) {
            let record = &self.epochs[&epoch];
            if record.state == EpochState::Closed {
                self.request_log_deletion(epoch);
            } else if record.is_logged() {
                let generation = record.generation;
                self.apply_log_change(epoch, super::LogChange::RecordPermanentGap { generation });
            }
        }
    }

    /// Must accompany each change after which the log may lack an acknowledged report.
    pub(super) fn record_outage(&mut self) {
        // The version must never count into the next generation.
        if self.version - Generation::from_counter(self.version).get_first_counter() < 1 << 30 {
            self.version += OUTAGE_VERSION_STEP;
        }
    }

    /// Must accompany each close.
    pub(super) fn request_log_deletion(&mut self, epoch: Epoch) {
        self.facts.marked_closes.remove(&epoch);
        (self.facts.pending_deletions).extend(self.facts.is_enabled.then_some(epoch));
    }

    /// Adds the facts of `logged`. One from this state's own past changes nothing. Returns whether
    /// `logged` proves that this state has lost a commit.
    fn merge_snapshot(&mut self, logged: &Self) -> bool {
        let is_later = logged.version >= self.version;
        // A leader writes a snapshot only after it has merged or written its predecessor.
        let is_foreign = is_later || logged.facts.sequence > self.facts.sequence;
        self.version = self.version.max(logged.version + 1);
        self.facts.is_enabled |= logged.facts.is_enabled;
        self.generation = self.generation.max(logged.generation);
        self.merge_members(logged, is_later);
        self.merge_schedules(logged);
        let do_indexes_agree = self.merge_metrics(logged, is_later);
        for (name, record) in &logged.relays {
            if is_later || !self.relays.contains_key(name) {
                self.relays.insert(name.clone(), record.clone());
            }
        }
        if is_foreign {
            (logged.iterate_open_incidents()).for_each(|cause| self.record_incident(cause.clone()));
        }
        if is_later {
            self.settings = ClusterSettings {
                named_schedules: std::mem::take(&mut self.settings.named_schedules),
                ..logged.settings.clone()
            };
            self.seed_generation = logged.seed_generation;
            (self.named_seed_generations).clone_from(&logged.named_seed_generations);
        }
        for (&epoch, record) in &logged.epochs {
            match record.state {
                _ if !self.epochs.contains_key(&epoch) && epoch < self.expired_below => {}
                EpochState::Closed => self.merge_close(epoch, record, do_indexes_agree),
                _ => self.merge_live_epoch(epoch, record, is_later),
            }
        }
        for below in logged.expired_below.iterate_raised() {
            if below > self.expired_below {
                self.merge_expiry(logged, below.saturating_sub(1));
            }
        }
        self.time_ms = self.time_ms.max(logged.time_ms);
        self.next_epoch = self.next_epoch.join(logged.next_epoch);
        // The leader creates no epoch below `next_epoch`.
        let overdue_epochs =
            (self.reserved_keys.keys().copied()).filter(|&epoch| epoch < self.next_epoch);
        for epoch in Vec::from_iter(overdue_epochs) {
            let record = self.create_reserved_epoch(epoch);
            self.insert_foreign_epoch(epoch, record);
        }
        for (epoch, fingerprint) in logged.iterate_keys() {
            match self.get_key(epoch) {
                Some(key) if compute_fingerprint(key) == *fingerprint => {}
                None if !is_foreign || !self.knows_epoch(epoch) => {}
                // One history has sealed reports to a key, or counted them until a close, that
                // the other lacks.
                _ if logged.has_started(epoch, self.time_ms) => self.mark_epoch(epoch),
                _ => {}
            }
        }
        is_foreign
    }

    /// The disks that have lost commits of the metadata may have lost reports too.
    fn record_lost_history(&mut self, logged: &Self) {
        self.request_gap_check();
        let epochs = (self.iterate_live_epochs()).filter(|&(epoch, record)| {
            record.is_logged() || logged.has_started(epoch, self.time_ms)
        });
        for epoch in Vec::from_iter(epochs.map(|(epoch, _)| epoch)) {
            self.record_epoch_loss(epoch);
        }
    }

    fn mark_epoch(&mut self, epoch: Epoch) {
        (self.epochs.entry(epoch)).and_modify(|record| record.has_lost_reports = true);
    }

    /// The recovery of the shards judges an epoch with a gap, whose survivors may have more than the log.
    pub(super) fn rebuild_logged_epochs(&mut self) {
        self.request_gap_check();
        let epochs = self
            .iterate_live_epochs()
            .filter(|(_, record)| record.is_logged());
        for epoch in Vec::from_iter(epochs.map(|(epoch, _)| epoch)) {
            match self.epochs[&epoch].is_fully_logged() {
                true => self.record_lost_majority(Loss {
                    epoch,
                    generation: self.epochs[&epoch].generation,
                    is_inconsistent: false,
                }),
                false => self.request_replay(epoch),
            }
        }
    }

    /// Rebuilds `epoch` if it is logged, and marks it otherwise.
    pub(super) fn record_epoch_loss(&mut self, epoch: Epoch) {
        self.record_loss(Loss {
            epoch,
            generation: self.epochs[&epoch].generation,
            is_inconsistent: false,
        });
    }

    fn merge_members(&mut self, logged: &Self, is_later: bool) {
        for (&node, record) in logged.members.range(self.next_node_id..) {
            let record = MemberRecord {
                disk_id: None,
                ..record.clone()
            };
            self.members.insert(node, record);
        }
        for (node, record) in self
            .members
            .range_mut(..logged.next_node_id)
            .filter(|_| is_later)
        {
            record.is_draining = logged
                .members
                .get(node)
                .is_none_or(|other| other.is_draining);
        }
        self.next_node_id = self.next_node_id.max(logged.next_node_id);
    }

    /// Returns whether each metric of `logged` has the same index here, as its result files require.
    fn merge_metrics(&mut self, logged: &Self, is_later: bool) -> bool {
        if logged.metrics.starts_with(&self.metrics) {
            self.metrics.clone_from(&logged.metrics);
        } else if !self.metrics.starts_with(&logged.metrics) {
            // Only a leader without a report log registers a metric that the log lacks. If the
            // definitions conflict, this history's stays.
            let mut lookup = MetricLookup::new(&self.metrics);
            (logged.metrics.iter())
                .for_each(|metric| _ = self.add_metric(metric.clone(), &mut lookup));
        }
        for (id, record) in logged.metric_records.iter() {
            if (self.metric_records.get(id)).is_none_or(|own| is_later && own != record) {
                Arc::make_mut(&mut self.metric_records).insert(*id, record.clone());
            }
        }
        for (&id, &last_epoch) in &logged.retired_metrics {
            let own_epoch = self.retired_metrics.entry(id).or_insert(last_epoch);
            *own_epoch = last_epoch.max(*own_epoch);
        }
        self.metrics.starts_with(&logged.metrics)
    }

    /// A close overrides the epoch's key and reports.
    fn merge_close(&mut self, epoch: Epoch, logged: &EpochRecord, do_indexes_agree: bool) {
        let own = self.epochs.get(&epoch);
        if own.is_none_or(|own| own.state != EpochState::Closed) {
            if own.is_none_or(|own| own.shards.len() != logged.shards.len()) {
                self.replace_epoch(epoch, logged.clone());
            }
            let digests =
                (logged.shards.iter()).map(|shard| shard.digest.filter(|_| do_indexes_agree));
            (self.apply_change(Change::CloseEpoch(epoch, digests.collect())))
                .expect("the epoch has a record");
            if !do_indexes_agree {
                self.mark_epoch(epoch);
            }
        }
        self.merge_marks(epoch, logged);
    }

    fn merge_live_epoch(&mut self, epoch: Epoch, logged: &EpochRecord, is_later: bool) {
        let Some(&hash_key) = self.get_key(epoch) else {
            return;
        };
        let record = EpochRecord {
            hash_key,
            ..logged.clone()
        };
        match self.epochs.get(&epoch) {
            None => self.insert_foreign_epoch(epoch, record),
            // The rebuild that follows must continue the later generation.
            Some(_) if is_later && logged.is_logged() => self.replace_epoch(epoch, record),
            Some(_) => {}
        }
        self.merge_marks(epoch, logged);
        let own = self
            .epochs
            .get_mut(&epoch)
            .expect("a missing record was added");
        if logged.state == EpochState::Closing {
            (own.state, own.drain) = (EpochState::Closing, None);
        }
        own.public_key = own.public_key.or(logged.public_key);
        own.has_lost_reports |= logged.public_key.is_some() && own.public_key != logged.public_key;
    }

    fn merge_marks(&mut self, epoch: Epoch, logged: &EpochRecord) {
        let own = self.epochs.get_mut(&epoch).expect("the epoch has a record");
        own.has_lost_reports |= logged.has_lost_reports;
        own.is_incomplete |= logged.is_incomplete;
        if own.state != EpochState::Closed {
            own.log.merge_record(&logged.log);
        }
    }

    fn merge_expiry(&mut self, logged: &Self, last: Epoch) {
        let is_expired =
            |epoch: &Epoch| epoch.precedes(last.next()) && !logged.epochs.contains_key(epoch);
        let epochs = self
            .iterate_keys()
            .map(|(epoch, _)| epoch)
            .filter(is_expired);
        for epoch in Vec::from_iter(epochs) {
            // A reserved key has no record to close.
            if self.reserved_keys.remove(&epoch).is_none() {
                (self.apply_change(Change::CloseEpoch(epoch, Vec::new())))
                    .expect("the epoch has a record");
            }
        }
        (self.apply_admin_command(AdminCommand::ExpireResults(last))).expect("an expiry is valid");
        self.expired_below.raise_to(last.next());
    }

    fn create_reserved_epoch(&self, epoch: Epoch) -> EpochRecord {
        // The key is reserved, so the generator has no effect.
        let rng = &mut StdRng::seed_from_u64(0);
        create_epoch(self, &Observations::default(), epoch, rng)
    }

    /// Adds an epoch that only another history has served, with empty shards.
    fn insert_foreign_epoch(&mut self, epoch: Epoch, mut record: EpochRecord) {
        let created = self.create_reserved_epoch(epoch);
        (record.shards, record.initial_disks) = (created.shards, created.initial_disks);
        record.created_version = self.version;
        // Only the next generation gets voters, because collectors may have cached rows of this one.
        if record.is_rebuildable() {
            record.initial_disks.clear();
        }
        let may_have_reports =
            record.is_logged() || record.public_key.is_some() || epoch < self.next_epoch;
        self.replace_epoch(epoch, record);
        if may_have_reports {
            self.record_epoch_loss(epoch);
        }
    }

    /// Keeps the marks of the replaced record.
    fn replace_epoch(&mut self, epoch: Epoch, mut record: EpochRecord) {
        for placement in record.shards.iter_mut().map(|shard| &mut shard.placement) {
            (placement.replicas).retain(|node| self.members.contains_key(node));
            (placement.retiring).retain(|node| self.members.contains_key(node));
            placement.version = self.version;
        }
        self.reserved_keys.remove(&epoch);
        if let Some(replaced) = self.epochs.insert(epoch, record) {
            self.merge_marks(epoch, &replaced);
        }
    }
}
