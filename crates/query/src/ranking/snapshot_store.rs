//! The cached snapshots. Only their total size is limited, because a limit on their number would let
//! many small lists evict one that a cursor still needs.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::hash::Hash;
use std::sync::Arc;

use super::Snapshot;

/// The approximate memory of a snapshot and its entries here, without its values.
const SNAPSHOT_OVERHEAD_BYTES: usize = 2 << 10;

pub(super) struct SnapshotStore<Key> {
    /// By the sequence number of their last use.
    snapshots: BTreeMap<u64, (Key, Arc<Snapshot>)>,
    /// The sequence numbers of each key's snapshots. No set is empty.
    index: HashMap<Key, BTreeSet<u64>>,
    next_sequence_number: u64,
    size_bytes: usize,
}

impl<Key: Clone + Eq + Hash> SnapshotStore<Key> {
    pub fn new() -> Self {
        Self {
            snapshots: BTreeMap::new(),
            index: HashMap::new(),
            next_sequence_number: 0,
            size_bytes: 0,
        }
    }

    /// Returns the newest acceptable snapshot of `key`, and marks it as used.
    pub fn find_snapshot(
        &mut self,
        key: &Key,
        is_acceptable: impl Fn(&Snapshot) -> bool,
    ) -> Option<Arc<Snapshot>> {
        let snapshot = self.take_snapshot(key, is_acceptable)?;
        self.push_snapshot(key.clone(), snapshot.clone());
        Some(snapshot)
    }

    /// Replaces a snapshot of the same version, and evicts the least recently used ones.
    pub fn insert_snapshot(&mut self, key: Key, snapshot: Arc<Snapshot>, capacity_bytes: usize) {
        self.take_snapshot(&key, |other| other.version() == snapshot.version());
        self.push_snapshot(key, snapshot);
        while self.size_bytes > capacity_bytes
            && self.snapshots.len() > 1
            && let Some(&number) = self.snapshots.keys().next()
        {
            self.remove_snapshot(number);
        }
    }

    pub fn retain_snapshots(&mut self, is_retained: impl Fn(&Snapshot) -> bool) {
        let expired = self
            .snapshots
            .iter()
            .filter(|(_, own)| !is_retained(&own.1));
        for number in Vec::from_iter(expired.map(|(&number, _)| number)) {
            self.remove_snapshot(number);
        }
    }

    fn take_snapshot(
        &mut self,
        key: &Key,
        is_acceptable: impl Fn(&Snapshot) -> bool,
    ) -> Option<Arc<Snapshot>> {
        let number = (self.index.get(key)?.iter().copied())
            .filter(|number| is_acceptable(&self.snapshots[number].1))
            .max_by_key(|number| self.snapshots[number].1.scan_start)?;
        self.remove_snapshot(number)
    }

    fn push_snapshot(&mut self, key: Key, snapshot: Arc<Snapshot>) {
        let number = self.next_sequence_number;
        self.next_sequence_number += 1;
        self.size_bytes += estimate_size_bytes(&snapshot);
        (self.index.entry(key.clone()).or_default()).insert(number);
        self.snapshots.insert(number, (key, snapshot));
    }

    fn remove_snapshot(&mut self, number: u64) -> Option<Arc<Snapshot>> {
        let (key, snapshot) = self.snapshots.remove(&number)?;
        self.size_bytes -= estimate_size_bytes(&snapshot);
        let numbers = self.index.get_mut(&key)?;
        numbers.remove(&number);
        if numbers.is_empty() {
            self.index.remove(&key);
        }
        Some(snapshot)
    }
}

fn estimate_size_bytes(snapshot: &Snapshot) -> usize {
    let selection = snapshot.selection();
    let filter_values = selection.filters.values().flatten();
    let values = selection.prefix.iter().chain(filter_values);
    let key_bytes: usize = values.map(|value| size_of_val(value) + value.len()).sum();
    // The snapshot and both copies of its key have the selection.
    SNAPSHOT_OVERHEAD_BYTES + 3 * key_bytes + snapshot.ranking.size_bytes()
}
