//! What one node has heard from the relays. Each relay reports to every collector.

use std::collections::{BTreeMap, BTreeSet};

use asterism_cluster_api::{Cause, RelayStatus};
use asterism_envelope::{DiskVersion, RelayRole, RelaySync};
use serde::{Deserialize, Serialize};

use super::directive::METRIC_COUNT_BITS;
use super::{MAX_RELAY_COUNT, RelayChange, create_loss_cause};
use crate::metadata::{Change, Metadata, Observations};
use crate::recovery::Generation;

/// A relay reports every second, and waits at most 2 s for the response.
const IDLE_TIMEOUT_MS: u64 = 10_000;
/// A shorter refusal of uploads is normal at the start of an epoch.
const MIN_REFUSAL_DURATION_MS: u64 = 3000;

#[derive(Default)]
pub(crate) struct RelayTracker {
    /// By name and disk ID.
    entries: BTreeMap<(String, u64), Entry>,
    /// When this node first had a collector.
    start_ms: Option<u64>,
    /// The reported revision with the most metrics.
    longest_revision: u32,
    /// The highest metadata version that a relay has reported.
    directive_version: u64,
    /// The highest one from before the last recovery.
    former_directive_version: u64,
}

struct Entry {
    /// Its last report, with validated lists of peers.
    sync: RelaySync,
    time_ms: u64,
    /// When it last reported that it accepts uploads.
    acceptance_time_ms: Option<u64>,
    /// When it last reported that it forwards its files.
    forwarding_time_ms: Option<u64>,
}

/// The part of a node's report that concerns the relays.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RelayObservations {
    pub(super) relays: Vec<RelayStatus>,
    /// True once its collector has run long enough to hear from every relay.
    pub(super) is_complete: bool,
    /// Its `cluster.expect_relays`.
    pub(super) expects_relays: bool,
    #[serde(default, with = "asterism_storage::since_v3")]
    longest_revision: u32,
    #[serde(default, with = "asterism_storage::since_v4")]
    directive_version: u64,
    /// Those of the relays' [`RelaySync::directive_peers`] that its metadata has lost.
    #[serde(default, with = "asterism_storage::since_v4")]
    peer_names: BTreeSet<String>,
    /// The relays' [`RelaySync::checked_disk_version`] by disk ID.
    #[serde(default, with = "asterism_storage::since_v4")]
    checked_disk_versions: BTreeMap<u64, u64>,
    #[serde(default, with = "asterism_storage::since_v5")]
    former_directive_version: u64,
    /// Each relay with each of its [`RelaySync::unused_peers`], for this node's metadata version.
    #[serde(default, with = "asterism_storage::since_v5")]
    pub(super) unused_pairs: Vec<(String, String)>,
    /// The highest [`RelaySync::unix_ms`], advanced by the age of its report.
    #[serde(default, with = "asterism_storage::since_v6")]
    relay_time_ms: u64,
}

impl RelayTracker {
    pub fn record_collector_start(&mut self, now_ms: u64) {
        self.start_ms.get_or_insert(now_ms);
    }

    pub fn record_sync(&mut self, mut sync: RelaySync, now_ms: u64) {
        self.record_collector_start(now_ms);
        let lower_version = self.directive_version.min(sync.directive_version);
        self.directive_version = self.directive_version.max(sync.directive_version);
        if Generation::from_counter(lower_version)
            < Generation::from_counter(self.directive_version)
        {
            self.former_directive_version = self.former_directive_version.max(lower_version);
        }
        let is_valid = |name: &String| (1..=RelaySync::MAX_NAME_SIZE_BYTES).contains(&name.len());
        sync.directive_peers.retain(is_valid);
        sync.directive_peers.truncate(MAX_RELAY_COUNT);
        let (key, spool) = (
            (sync.report.name.clone(), sync.spool.disk_id),
            &mut sync.spool,
        );
        let previous = self.entries.get(&key);
        let acceptance_time_ms = (spool.accepts_uploads.then_some(now_ms))
            .or(previous.and_then(|old| old.acceptance_time_ms));
        let forwarding_time_ms = (spool.is_forwarding.then_some(now_ms))
            .or(previous.and_then(|old| old.forwarding_time_ms));
        spool.disk_version = (spool.disk_version).max(self.get_disk_version(&key.0, key.1).version);
        spool.accepts_uploads =
            acceptance_time_ms.is_some_and(|time_ms| now_ms < time_ms + MIN_REFUSAL_DURATION_MS);
        if split_revision(spool.revision).1 > split_revision(self.longest_revision).1 {
            self.longest_revision = spool.revision;
        }
        (self.entries)
            .retain(|(name, _), old| *name != key.0 || now_ms < old.time_ms + IDLE_TIMEOUT_MS);
        let entry = Entry {
            sync,
            time_ms: now_ms,
            acceptance_time_ms,
            forwarding_time_ms,
        };
        self.entries.insert(key, entry);
        if self.entries.len() > 2 * MAX_RELAY_COUNT
            && let Some((key, _)) = self.entries.iter().min_by_key(|(_, entry)| entry.time_ms)
        {
            self.entries.remove(&key.clone());
        }
    }

    pub fn list_causes(&self) -> Vec<Cause> {
        let losses = self.entries.values().flat_map(|Entry { sync, .. }| {
            let reason = format!("Relay {:?} could not deliver envelopes", sync.report.name);
            (sync.spool.lost_epochs.iter()).map(move |&epoch| create_loss_cause([epoch], &reason))
        });
        losses.collect()
    }

    pub fn create_observations(
        &self,
        metadata: Option<&Metadata>,
        expects_relays: bool,
        now_ms: u64,
    ) -> RelayObservations {
        let relays = self.entries.values().map(|entry| RelayStatus {
            report: entry.sync.report.clone(),
            is_up: now_ms - entry.time_ms < IDLE_TIMEOUT_MS,
            last_seen_age_ms: now_ms - entry.time_ms,
            role: RelayRole::Joining,
            spool: Some(entry.sync.spool.clone()),
            zone: entry.sync.zone.clone(),
            supports_schedules: entry.sync.supports_schedules,
        });
        let peer_names = metadata.into_iter().flat_map(|metadata| {
            self.entries.values().flat_map(|entry| {
                metadata
                    .select_lost_relays(&entry.sync.directive_peers, entry.sync.directive_version)
            })
        });
        let peer_names = BTreeSet::from_iter(peer_names).into_iter();
        RelayObservations {
            relays: relays.collect(),
            is_complete: self.is_complete(now_ms),
            expects_relays,
            longest_revision: self.longest_revision,
            directive_version: self.directive_version,
            former_directive_version: self.former_directive_version,
            peer_names: peer_names.take(2 * MAX_RELAY_COUNT).cloned().collect(),
            checked_disk_versions: (self.entries.iter())
                .map(|(&(_, disk_id), entry)| (disk_id, entry.sync.checked_disk_version))
                .collect(),
            relay_time_ms: (self.entries.values())
                .map(|entry| entry.sync.unix_ms.saturating_add(now_ms - entry.time_ms))
                .fold(0, u64::max),
            unused_pairs: metadata.map_or(Vec::new(), |metadata| self.list_unused_pairs(metadata)),
        }
    }

    fn list_unused_pairs(&self, metadata: &Metadata) -> Vec<(String, String)> {
        let is_claimed = |&(name, peer): &(&str, &str)| {
            let entry = (self.entries).get(&(name.to_owned(), metadata.relays[name].disk_id));
            entry.is_some_and(|Entry { sync, .. }| {
                sync.directive_version == metadata.version && sync.unused_peers.contains(peer)
            })
        };
        let pairs = metadata.list_former_pairs().into_iter().filter(is_claimed);
        (pairs.map(|(name, peer)| (name.into(), peer.into()))).collect()
    }

    /// Returns `None` if this process has no such report. Its own start shows no activity of a relay.
    pub(super) fn get_idle_ms(&self, name: &str, disk_id: u64, now_ms: u64) -> Option<u64> {
        let entry = self.entries.get(&(name.to_owned(), disk_id))?;
        Some(now_ms - entry.forwarding_time_ms?)
    }

    pub(super) fn get_disk_version(&self, name: &str, disk_id: u64) -> DiskVersion {
        let entry = self.entries.get(&(name.to_owned(), disk_id));
        let version = entry.map_or(0, |entry| entry.sync.spool.disk_version);
        DiskVersion { disk_id, version }
    }

    fn is_complete(&self, now_ms: u64) -> bool {
        (self.start_ms).is_some_and(|time_ms| now_ms - time_ms >= IDLE_TIMEOUT_MS)
    }
}

/// Commits that relays have seen more metrics in a lost history, which a restart would forget.
pub(super) fn plan_lost_metrics(
    metadata: &Metadata,
    observations: &Observations,
) -> Option<Change> {
    let counts = iterate_lost_metric_counts(metadata, observations).map(|(_, count)| count);
    counts.max().map(Change::SetExpectedMetricCount)
}

/// Iterates over the reported metric counts above the committed ones, each with whether its revision
/// has the current generation. A deposed leader finds such counts too, but cannot commit.
fn iterate_lost_metric_counts(
    metadata: &Metadata,
    observations: &Observations,
) -> impl Iterator<Item = (bool, u32)> {
    let reports = observations.nodes.values().filter_map(|node| node.report);
    let revisions = reports.map(|report| split_revision(report.health.relays.longest_revision));
    let (own_generation, own_count) = split_revision(metadata.get_revision());
    let known_count = own_count.max(metadata.expected_metric_count);
    revisions
        .filter(move |&(generation, count)| generation <= own_generation && count > known_count)
        .map(move |(generation, count)| (generation == own_generation, count))
}

/// Restores the records of the relays that only their peers remember after a recovery.
pub(crate) fn plan_lost_relays(metadata: &Metadata, observations: &Observations) -> Vec<Change> {
    let reports = observations.nodes.values().filter_map(|node| node.report);
    let names = BTreeSet::from_iter(reports.flat_map(|report| {
        metadata.select_lost_relays(&report.health.relays.peer_names, report.metadata_version)
    }));
    (names.into_iter().take(metadata.count_free_relay_slots()))
        .map(|name| Change::Relay(name.clone(), RelayChange::SetRole(RelayRole::Joining)))
        .collect()
}

/// A leader that can commit has the highest version of its history. So a relay with a higher one in
/// the same generation has it from commits that an old copy of a disk has lost. The same holds
/// for more metrics, which remain as evidence after this history has passed the relay's version.
pub(super) fn plan_version_skip(
    metadata: &Metadata,
    observations: &Observations,
) -> Option<Change> {
    let generation = Generation::from_counter(metadata.version);
    // No history is that long, and the version must never count into the next generation.
    let limit = generation.get_first_counter() + u64::from(u32::MAX / 2);
    let reports = observations.nodes.values().filter_map(|node| node.report);
    let versions = reports.map(|report| report.health.relays.directive_version);
    let lost_versions = versions.filter(|version| (metadata.version + 1..limit).contains(version));
    let has_lost_metrics = iterate_lost_metric_counts(metadata, observations)
        .any(|(is_current_generation, _)| is_current_generation);
    let lost_version = (lost_versions.max()).or(has_lost_metrics.then_some(metadata.version))?;
    Some(Change::SkipVersions(lost_version))
}

impl Observations<'_> {
    /// Iterates over every report that any node has of any relay.
    pub fn iterate_relays(&self) -> impl Iterator<Item = &RelayStatus> {
        let reports = self.nodes.values().filter_map(|node| node.report);
        reports.flat_map(|report| &report.health.relays.relays)
    }

    /// Iterates over the highest versions that relays have reported from before the last recovery.
    pub fn iterate_former_directive_versions(&self) -> impl Iterator<Item = u64> {
        let reports = self.nodes.values().filter_map(|node| node.report);
        reports.map(|report| report.health.relays.former_directive_version)
    }

    /// Returns the latest time by which any relay announces epochs, or 0.
    pub(super) fn find_relay_time(&self) -> u64 {
        let reports = self.nodes.values().filter_map(|node| node.report);
        (reports
            .map(|report| report.health.relays.relay_time_ms)
            .max())
        .unwrap_or(0)
    }

    /// Returns the highest [`RelaySync::checked_disk_version`] of `disk_id` in any report, or 0.
    pub(super) fn find_checked_version(&self, disk_id: u64) -> u64 {
        let reports = self.nodes.values().filter_map(|node| node.report);
        let versions =
            reports.filter_map(|report| report.health.relays.checked_disk_versions.get(&disk_id));
        versions.copied().max().unwrap_or(0)
    }
}

/// Returns the number of recoveries and the number of metrics.
fn split_revision(revision: u32) -> (u32, u32) {
    (
        revision >> METRIC_COUNT_BITS,
        revision % (1 << METRIC_COUNT_BITS),
    )
}
