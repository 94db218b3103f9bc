//! Compares the index with a hash set through spills, merges, restarts and disk faults.

use std::collections::HashSet;
use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Arc;

use asterism_dedup::DedupIndex;
use asterism_storage::{Disk, FileId, FileSet, MemoryBudget, MemoryDisk, Result, StorageError};
use rand::prelude::*;

type Entry = (u8, [u8; 12]);

const DIRECTORY: &str = "replica";

struct Harness {
    seed: u64,
    rng: StdRng,
    disk: Arc<MemoryDisk>,
    files: FileSet,
    budget: MemoryBudget,
    index: DedupIndex,
    model: HashSet<Entry>,
    /// The entries of `model` in insertion order.
    history: Vec<Entry>,
    committed_entry_count: usize,
    committed_state: Option<Vec<u8>>,
    committed_files: Vec<FileId>,
}

impl Harness {
    fn new(seed: u64, budget_bytes: usize) -> Self {
        let disk = Arc::new(MemoryDisk::new(seed));
        let files = FileSet::open(disk.clone(), DIRECTORY.into(), &[]).unwrap();
        let budget = MemoryBudget::new(budget_bytes);
        let index = DedupIndex::open(files.clone(), &budget, None).unwrap();
        Self {
            seed,
            rng: StdRng::seed_from_u64(seed),
            disk,
            files,
            budget,
            index,
            model: HashSet::new(),
            history: Vec::new(),
            committed_entry_count: 0,
            committed_state: None,
            committed_files: Vec::new(),
        }
    }

    fn insert_entries(&mut self, entries: &[Entry]) -> Result<()> {
        let mut is_new = vec![false; 3];
        self.index.insert_batch(entries, &mut is_new)?;
        assert_eq!(is_new.len(), entries.len());
        for (&entry, is_new) in entries.iter().zip(is_new) {
            assert_eq!(
                is_new,
                self.model.insert(entry),
                "seed={} entry={entry:?}",
                self.seed
            );
            self.history.extend(is_new.then_some(entry));
        }
        assert!(
            self.budget.get_used_bytes() <= self.budget.limit_bytes(),
            "seed={}",
            self.seed
        );
        Ok(())
    }

    /// Inserts new entries, repeats of them, replays, and replays with one bit flipped.
    fn insert_random(&mut self, new_count: usize, slots: RangeInclusive<u8>) -> Result<()> {
        let rng = &mut self.rng;
        let mut entries: Vec<Entry> = (0..new_count)
            .map(|_| (rng.random_range(slots.clone()), rng.random()))
            .collect();
        for _ in 0..new_count.div_ceil(20) {
            entries.push(*entries.choose(rng).unwrap());
            if let Some(&(slot, mut report_id)) = self.history.choose(rng) {
                entries.push((slot, report_id));
                report_id[rng.random_range(0..12)] ^= 1 << rng.random_range(0..8);
                entries.push((slot, report_id));
            }
        }
        entries.shuffle(rng);
        self.insert_entries(&entries)
    }

    fn replay_history(&mut self) -> Result<()> {
        self.insert_entries(&self.history.clone())
    }

    fn commit_checkpoint(&mut self) -> Result<()> {
        let (state, files) = self.index.write_checkpoint()?;
        self.files.sync()?;
        (self.committed_state, self.committed_files) = (Some(state), files);
        self.committed_entry_count = self.history.len();
        self.files.commit(&self.committed_files)
    }

    fn finish_maintenance(&mut self) {
        while self.index.run_maintenance().unwrap() {}
        self.commit_checkpoint().unwrap();
    }

    /// Reopens the last checkpoint after a power loss and inserts the lost entries again.
    fn restart_replica(&mut self) {
        self.disk.lose_power();
        self.files =
            FileSet::open(self.disk.clone(), DIRECTORY.into(), &self.committed_files).unwrap();
        self.index = DedupIndex::open(
            self.files.clone(),
            &self.budget,
            self.committed_state.as_deref(),
        )
        .unwrap();
        let lost_entries = self.history.split_off(self.committed_entry_count);
        for entry in &lost_entries {
            self.model.remove(entry);
        }
        self.insert_entries(&lost_entries).unwrap();
    }

    fn run_random_operations(&mut self, operation_count: usize, max_batch_size: usize) {
        for _ in 0..operation_count {
            let operation_limit = self
                .rng
                .random_bool(0.2)
                .then(|| self.rng.random_range(0..8));
            self.disk.set_operation_limit(operation_limit);
            let batch_size = self.rng.random_range(0..=max_batch_size);
            let result = match self.rng.random_range(0..10) {
                0..2 => self.insert_random(batch_size, 0..=0),
                2 => self.insert_random(batch_size, 0..=1),
                3 => self.insert_random(batch_size / 4, 0..=u8::MAX),
                4..7 => self.commit_checkpoint(),
                _ => self.index.run_maintenance().map(drop),
            };
            assert!(
                result.is_ok() || operation_limit.is_some(),
                "seed={} {result:?}",
                self.seed
            );
            if result.is_err() || self.rng.random_bool(0.02) {
                self.restart_replica();
            }
        }
        self.restart_replica();
        self.replay_history().unwrap();
        self.finish_maintenance();
        let stored_files = self.disk.list_files(Path::new(DIRECTORY)).unwrap();
        assert_eq!(
            stored_files.len(),
            self.committed_files.len(),
            "seed={}",
            self.seed
        );
    }
}

#[test]
fn small_batches_match_model_under_any_budget_and_power_loss() {
    for seed in 0..12 {
        for budget_bytes in [0, 500, 20_000, 300_000, usize::MAX] {
            Harness::new(seed, budget_bytes).run_random_operations(300, 3 << (seed % 7));
        }
    }
}

#[test]
fn large_batches_match_model_under_any_budget_and_power_loss() {
    for (seed, budget_bytes) in [(1, 300_000), (2, 4 << 20), (3, usize::MAX)] {
        Harness::new(seed, budget_bytes).run_random_operations(60, 40_000);
    }
}

#[test]
fn merge_of_idle_slot_tolerates_concurrent_checkpoint_and_power_loss() {
    for has_power_loss in [false, true] {
        let mut harness = Harness::new(4, usize::MAX);
        for new_count in [150_000, 150_000, 150_000, 150_000, 0, 0, 0, 0] {
            harness.insert_random(new_count, 7..=7).unwrap();
            harness.commit_checkpoint().unwrap();
        }
        assert!(harness.index.run_maintenance().unwrap());
        harness.insert_random(20_000, 7..=7).unwrap();
        harness.commit_checkpoint().unwrap();
        assert_eq!(harness.committed_files.len(), 5, "the merge is incomplete");
        if has_power_loss {
            harness.restart_replica();
        }
        (0..5).for_each(|_| harness.finish_maintenance());
        assert!(harness.committed_files.len() <= 2);
        assert!((harness.disk.get_used_bytes() as f64) < 12.3 * harness.model.len() as f64);
        harness.replay_history().unwrap();
    }
}

#[test]
fn sparse_traffic_on_all_slots_keeps_few_files() {
    let mut harness = Harness::new(5, usize::MAX);
    for _ in 0..300 {
        harness.insert_random(200, 0..=191).unwrap();
        harness.finish_maintenance();
        assert!(harness.committed_files.len() < 32);
    }
}

#[test]
fn sequential_ids_and_equal_ids_in_different_slots_are_distinct() {
    let mut harness = Harness::new(6, 100_000);
    let mut entries = vec![(0, [u8::MAX; 12])];
    for counter in 0..3000_u32 {
        for offset in [0, 4, 8] {
            let mut report_id = [0; 12];
            report_id[offset..][..4].copy_from_slice(&counter.to_be_bytes());
            entries.extend([(0, report_id), (1, report_id)]);
        }
    }
    harness.insert_entries(&entries).unwrap();
    harness.finish_maintenance();
    harness.replay_history().unwrap();
}

#[test]
fn maintenance_releases_memory_for_other_accounts() {
    let mut harness = Harness::new(7, 1 << 20);
    for _ in 0..100 {
        harness.insert_random(1000, 0..=0).unwrap();
    }
    assert!(harness.budget.get_used_bytes() > 1 << 16);
    let accounts = [(); 15].map(|()| harness.budget.register_account());
    accounts
        .iter()
        .for_each(|account| account.set_usage(1 << 16));
    harness.index.run_maintenance().unwrap();
    assert!(harness.budget.get_used_bytes() <= 1 << 20);
    harness.replay_history().unwrap();
}

#[test]
fn damaged_run_is_an_error_and_never_a_wrong_answer() {
    for seed in 0..20 {
        let mut harness = Harness::new(seed, usize::MAX);
        harness.insert_random(3000, 0..=3).unwrap();
        harness.commit_checkpoint().unwrap();
        let path = FileSet::get_path(Path::new(DIRECTORY), harness.committed_files[0]);
        harness
            .disk
            .flip_bit(&path, harness.rng.random_range(0..3000 * 96))
            .unwrap();
        assert!(
            harness.replay_history().unwrap_err().is_corrupt(),
            "seed={seed}"
        );
    }
}

#[test]
fn truncated_state_is_refused_and_mutated_state_does_not_panic() {
    let mut harness = Harness::new(8, usize::MAX);
    for _ in 0..5 {
        harness.insert_random(500, 0..=3).unwrap();
        harness.commit_checkpoint().unwrap();
    }
    let state = harness.committed_state.unwrap();
    let open_index =
        |state: &[u8]| DedupIndex::open(harness.files.clone(), &harness.budget, Some(state));
    assert!(
        (0..state.len())
            .all(|size| open_index(&state[..size]).is_err_and(|error| error.is_corrupt()))
    );
    assert!(matches!(
        open_index(&[2]),
        Err(StorageError::UnsupportedVersion { version: 2, .. })
    ));
    for _ in 0..3000 {
        let mut state = state.clone();
        *state.choose_mut(&mut harness.rng).unwrap() = harness.rng.random();
        if let Ok(mut index) = open_index(&state) {
            index
                .insert_batch(&harness.history[..20], &mut Vec::new())
                .unwrap();
        }
    }
}
