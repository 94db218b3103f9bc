//! What this node's collector hears from the randomness replicas: their keys and their time.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use asterism_cluster_api::{Cause, CauseCode};
use asterism_protocol::{Epoch, KeysDocument, PublicKeyBytes, ScheduleId};

use crate::context::Context;
use crate::metadata::RandomnessReport;
use crate::metadata_sync::MetadataSync;
use crate::peers::PeerTable;

const MAX_READING_AGE_MS: u64 = 10_000;
/// The replicas and the cluster do not start an epoch at the same instant.
const MISSING_KEY_TIMEOUT_MS: u64 = 5000;
const MAX_CLOCK_DIFFERENCE_MS: u64 = 60_000;

#[derive(Default)]
pub(crate) struct RandomnessObserver {
    /// The answer of each reachable replica, for each schedule that it serves.
    documents: Vec<KeysDocument>,
    replica_count: usize,
    received_ms: u64,
}

impl RandomnessObserver {
    /// Takes the answer of each replica. Returns whether the keys for the clients have changed.
    pub fn record_documents(
        &mut self,
        context: &Context,
        sync: &MetadataSync,
        peers: &mut PeerTable,
        documents: Vec<Option<KeysDocument>>,
    ) -> bool {
        let list_reported_keys = |observer: &Self| {
            let epochs = iterate_current_epochs(sync);
            Vec::from_iter(epochs.map(|epoch| observer.select_key(epoch, epoch)))
        };
        let (old_reported_keys, old_keys) = (list_reported_keys(self), self.list_public_keys(sync));
        self.replica_count = documents.len();
        self.documents.clear();
        for mut document in documents.into_iter().flatten() {
            let named_documents = std::mem::take(&mut document.named_schedules);
            self.documents
                .extend(named_documents.into_iter().chain([document]));
        }
        self.received_ms = context.now_ms();
        if list_reported_keys(self) != old_reported_keys {
            peers.request_pings();
        }
        self.list_public_keys(sync) != old_keys
    }

    /// Returns the report of the default schedule.
    pub fn create_report(&self, context: &Context, sync: &MetadataSync) -> RandomnessReport {
        self.create_epoch_report(context, sync.current_epoch().get_default())
    }

    pub fn create_named_reports(
        &self,
        context: &Context,
        sync: &MetadataSync,
    ) -> BTreeMap<ScheduleId, RandomnessReport> {
        let epochs = iterate_current_epochs(sync).filter(|epoch| !epoch.schedule_id().is_default());
        BTreeMap::from_iter(epochs.map(|epoch| {
            (
                epoch.schedule_id(),
                self.create_epoch_report(context, epoch),
            )
        }))
    }

    fn create_epoch_report(&self, context: &Context, epoch: Epoch) -> RandomnessReport {
        RandomnessReport {
            key: self.select_key(epoch, epoch).map(|key| (epoch, key)),
            unix_ms: self.read_unix_ms(context.now_ms()),
            ..self.create_seed_report(epoch.schedule_id())
        }
    }

    fn create_seed_report(&self, id: ScheduleId) -> RandomnessReport {
        RandomnessReport {
            seed_generation: self.get_seed_generation(id),
            has_all_replicas: self.iterate_documents(id).count() == self.replica_count,
            ..RandomnessReport::default()
        }
    }

    fn iterate_documents(&self, id: ScheduleId) -> impl Iterator<Item = &KeysDocument> {
        (self.documents.iter()).filter(move |keys| keys.current_epoch.schedule_id() == id)
    }

    /// Returns the earliest time of the randomness service that any collector reports.
    pub fn read_service_time(&self, peers: &PeerTable, now_ms: u64) -> Option<u64> {
        let readings = peers.iterate_nodes().filter_map(|node| {
            let (ping, age_ms) = peers.get_ping(node, now_ms)?;
            let unix_ms = ping.report.as_ref()?.randomness.unix_ms?;
            Some(unix_ms.saturating_add(age_ms))
        });
        readings.chain(self.read_unix_ms(now_ms)).min()
    }

    /// Returns the keys that clients may use, and those that the replicas announce for later epochs.
    pub fn list_public_keys(&self, sync: &MetadataSync) -> BTreeMap<Epoch, PublicKeyBytes> {
        let metadata = sync.metadata().into_iter();
        let epochs = metadata.flat_map(|metadata| metadata.iterate_live_epochs());
        let keys = epochs.filter_map(|(epoch, record)| Some((epoch, record.public_key?)));
        let future_keys = iterate_current_epochs(sync).flat_map(|current| {
            let id = current.schedule_id();
            // Relays prefetch and later pin an announced key, so one that lacks a reseed is omitted.
            let is_outdated = sync.metadata().is_some_and(|metadata| {
                (self.create_seed_report(id)).is_outdated(metadata.get_seed_generation(id))
            });
            let documents = self.iterate_documents(id).filter(|_| !is_outdated);
            let announced = documents.flat_map(|document| document.public_keys.keys());
            let future_epochs =
                BTreeSet::from_iter(announced.filter(|&&epoch| current.precedes(epoch)));
            (future_epochs.into_iter())
                .filter_map(move |&epoch| Some((epoch, self.select_key(current, epoch)?)))
        });
        future_keys.chain(keys).collect()
    }

    pub fn list_causes(&self, context: &Context, sync: &MetadataSync) -> Vec<Cause> {
        let report = self.create_report(context, sync);
        let epochs = iterate_current_epochs(sync);
        let mut causes =
            Vec::from_iter(epochs.filter_map(|epoch| self.find_key_cause(context, sync, epoch)));
        if self.documents.is_empty() && self.replica_count > 0 {
            causes.push(Cause::new(
                CauseCode::RandomnessUnavailable,
                "A collector finds no randomness replica serving, so clients cannot seal reports",
            ));
        }
        let unix_ms = context.now.unix_ms;
        if report.unix_ms.map(|time_ms| time_ms.abs_diff(unix_ms)) > Some(MAX_CLOCK_DIFFERENCE_MS) {
            causes.push(Cause::new(
                CauseCode::RandomnessClockOffset,
                "The clocks of a node and of the randomness service differ by more than a minute",
            ));
        }
        causes
    }

    /// Returns why clients cannot use a serving replica in the current `epoch`.
    fn find_key_cause(
        &self,
        context: &Context,
        sync: &MetadataSync,
        epoch: Epoch,
    ) -> Option<Cause> {
        let (metadata, id) = (sync.metadata()?, epoch.schedule_id());
        let report = self.create_epoch_report(context, epoch);
        let documents = &self.documents;
        let committed_key = self.list_public_keys(sync).remove(&epoch);
        let served_keys = documents
            .iter()
            .filter_map(|keys| keys.public_keys.get(&epoch));
        let keys: HashSet<_> = served_keys.chain(&committed_key).collect();
        let start_ms = metadata.settings.schedules().start_ms(epoch);
        let (code, message) = if keys.len() > 1 {
            (
                CauseCode::RandomnessKeysDiffer,
                "A randomness replica serves a second key of the epoch, which clients refuse",
            )
        } else if committed_key.is_some() || documents.is_empty() {
            return None;
        } else if report.is_outdated(metadata.get_seed_generation(id)) {
            (
                CauseCode::RandomnessSeedOutdated,
                "The epoch has no key, because the reachable randomness replicas lack a reseed",
            )
        } else if self.iterate_documents(id).next().is_none() && sync.is_ready() {
            (
                CauseCode::RandomnessUnavailable,
                "No randomness replica serves the schedule of the epoch, so clients cannot seal reports",
            )
        } else if report.key.is_none()
            && sync.is_ready()
            && context.now.unix_ms > start_ms.saturating_add(MISSING_KEY_TIMEOUT_MS)
        {
            (
                CauseCode::RandomnessUnavailable,
                "The randomness replicas are in another epoch, so clients cannot seal reports",
            )
        } else {
            return None;
        };
        Some(Cause::new(code, message).with_epochs([epoch]))
    }

    fn get_seed_generation(&self, id: ScheduleId) -> Option<u32> {
        self.iterate_documents(id)
            .filter_map(|keys| keys.seed_generation)
            .max()
    }

    /// Returns the key of `epoch` at most of the replicas that are in `current_epoch`, without those
    /// that are known to lack a reseed.
    fn select_key(&self, current_epoch: Epoch, epoch: Epoch) -> Option<PublicKeyBytes> {
        let seed_generation = self.get_seed_generation(epoch.schedule_id());
        let current = self.documents.iter().filter(|keys| {
            keys.current_epoch == current_epoch
                && (keys.seed_generation.is_none() || keys.seed_generation == seed_generation)
        });
        let votes: Vec<_> = current
            .filter_map(|keys| keys.public_keys.get(&epoch).copied())
            .collect();
        let count_votes = |key| votes.iter().filter(|&&vote| vote == key).count();
        let mut keys = votes.iter().copied();
        keys.find(|&key| 2 * count_votes(key) > votes.len())
    }

    /// Returns the lower median of the replicas' clocks.
    fn read_unix_ms(&self, now_ms: u64) -> Option<u64> {
        let age_ms = Some(now_ms - self.received_ms).filter(|&age| age < MAX_READING_AGE_MS)?;
        let documents = self.iterate_documents(ScheduleId::DEFAULT);
        let mut times_s: Vec<_> = documents.filter_map(|keys| keys.unix_time_s).collect();
        times_s.sort_unstable();
        let time_s = times_s.get(times_s.len().checked_sub(1)? / 2)?;
        Some(time_s.saturating_mul(1000).saturating_add(age_ms))
    }
}

/// Iterates over the current epoch of each schedule that is known.
fn iterate_current_epochs(sync: &MetadataSync) -> impl Iterator<Item = Epoch> {
    let named = (sync.metadata().into_iter()).flat_map(|own| &own.settings.named_schedules);
    let ids = [ScheduleId::DEFAULT]
        .into_iter()
        .chain(named.map(|schedule| schedule.id));
    ids.map(|id| sync.current_epoch().get(id))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn key_is_that_of_the_majority_of_the_replicas_with_the_latest_seed() {
        // Each replica has a current epoch, a seed generation and the byte of its key of epoch 1.
        for (replicas, expected_byte) in [
            (&[(1, None, 7), (1, None, 8), (1, None, 8)][..], Some(8)),
            (&[(1, None, 7), (1, Some(0), 8)], None),
            (
                &[(1, Some(1), 7), (1, Some(0), 8), (1, Some(0), 8)],
                Some(7),
            ),
            (&[(0, Some(1), 7), (1, Some(0), 8)], None),
        ] {
            let create_document = |&(epoch, seed_generation, byte)| KeysDocument {
                current_epoch: Epoch::new(epoch),
                public_keys: [(Epoch::new(1), PublicKeyBytes([byte; 32]))].into(),
                seed_generation,
                ..KeysDocument::default()
            };
            let observer = RandomnessObserver {
                documents: replicas.iter().map(create_document).collect(),
                ..RandomnessObserver::default()
            };
            let key = observer.select_key(Epoch::new(1), Epoch::new(1));
            assert_eq!(key.map(|key| key.0[0]), expected_byte, "{replicas:?}");
        }
    }
}
