//! The public interface, which coordinates the components and enforces the memory budget.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::RangeInclusive;

use asterism_storage::{FileId, FileSet, MemoryAccount, MemoryBudget, Result, prefetch_value};

use crate::checkpoint::Checkpoint;
use crate::compaction::Compaction;
use crate::group_key::{GroupKey, Key, KeyRange, get_partition, get_partition_keys};
use crate::lookup::GroupLookup;
use crate::memory_limits::MemoryLimits;
use crate::memtable::Memtable;
use crate::record_buffer::RecordBuffer;
use crate::run::{LARGE_GROUP_BYTES, Run, RunWriter};
use crate::share_bounds::{PackedCount, ShareBounds};
use crate::tombstones::Tombstones;

/// The largest record, about twice the protocol's limit on a whole report.
pub const MAX_RECORD_BYTES: usize = u16::MAX as usize;

/// The approximate memory of an exact count, a record header or a tombstone.
const ENTRY_OVERHEAD_BYTES: usize = 36;
/// Each read traverses the group's whole chain in the memtable, which makes paging quadratic. A
/// read that finds this many records flushes them instead.
const MAX_UNFLUSHED_READ_COUNT: usize = 1 << 15;
/// A maintenance step starts no further rebuild after it has read this many share counts.
const REBUILD_STEP_ENTRY_COUNT: usize = 250_000;

/// The sealed layers of one shard replica.
///
/// After any error, drop the store and reopen it from the last checkpoint.
pub struct SealedStore {
    files: FileSet,
    memtable: Memtable,
    /// In ascending sequence, so the extents of a group are in insertion order.
    runs: Vec<Run>,
    share_bounds: ShareBounds,
    /// A cache of the share counts of groups whose bound has reached their threshold.
    exact_counts: BTreeMap<Key, u32>,
    lookup: GroupLookup,
    /// A stack: a compaction is suspended while one at a lower level runs.
    compactions: Vec<Compaction>,
    account: MemoryAccount,
    limits: MemoryLimits,
    unreported_bytes: usize,
}

impl SealedStore {
    /// Opens the store at `state` from [`Self::write_checkpoint`], or creates an empty one.
    pub fn open(files: FileSet, budget: &MemoryBudget, state: Option<&[u8]>) -> Result<Self> {
        let checkpoint = match state {
            Some(state) => Checkpoint::decode(state, files.directory())?,
            None => Checkpoint::default(),
        };
        let mut store = Self {
            files,
            memtable: Memtable::default(),
            runs: Vec::new(),
            share_bounds: ShareBounds::from_group_counts(&checkpoint.group_counts),
            exact_counts: BTreeMap::new(),
            lookup: GroupLookup::default(),
            compactions: Vec::new(),
            account: budget.register_account(),
            limits: MemoryLimits::default(),
            unreported_bytes: 0,
        };
        for descriptor in checkpoint.runs {
            store.enforce_memory_limits()?;
            store.runs.push(Run::open(&store.files, descriptor)?);
        }
        store.enforce_memory_limits()?;
        Ok(store)
    }

    /// Returns the size of the buffers of the group that was read last, which the store's account omits.
    pub fn get_lookup_bytes(&self) -> usize {
        self.lookup.get_memory_bytes()
    }

    /// Frees the buffers of [`Self::get_lookup_bytes`].
    pub fn free_lookup(&mut self) {
        self.lookup.invalidate();
    }

    /// Starts loading the memory that [`Self::insert_layer`] needs. Call it a few inserts ahead.
    #[inline]
    pub fn prefetch_group(&self, group: GroupKey) {
        self.memtable.prefetch_group(group.to_integer());
        self.share_bounds.prefetch_group(group.to_integer());
    }

    /// Appends `record` to `group`. Every insert into a group must pass the same `threshold`.
    ///
    /// Returns the exact number of the group's records with a share, if this record has one and
    /// that number is at least `threshold`.
    ///
    /// # Panics
    ///
    /// If `record` is longer than [`MAX_RECORD_BYTES`].
    pub fn insert_layer(
        &mut self,
        group: GroupKey,
        has_share: bool,
        record: &[u8],
        threshold: u16,
    ) -> Result<Option<u32>> {
        assert!(
            record.len() <= MAX_RECORD_BYTES,
            "record size {} exceeds {MAX_RECORD_BYTES}",
            record.len()
        );
        let key = group.to_integer();
        self.track_growth(record.len())?;
        if has_share && self.share_bounds.requires_rebuild(get_partition(key)) {
            self.rebuild_share_bounds(get_partition(key))?;
        }
        let limit_bytes = self.limits.memtable_bytes + self.limits.check_interval_bytes;
        self.memtable
            .insert_record(key, has_share, record, limit_bytes);
        if !has_share || self.share_bounds.add_share(key) < threshold {
            return Ok(None);
        }
        let share_count = self.update_exact_count(key)?;
        Ok((share_count >= threshold.into()).then_some(share_count))
    }

    /// Replaces the content of `output` with the records of `group` in insertion order, from
    /// `first_record_index` on, and returns whether more remain.
    ///
    /// The records total at most `max_bytes`, except that the first one is always included.
    pub fn read_group(
        &mut self,
        group: GroupKey,
        first_record_index: u64,
        max_bytes: usize,
        output: &mut RecordBuffer,
    ) -> Result<bool> {
        let key = group.to_integer();
        output.clear();
        if self
            .lookup
            .read_records(&self.runs, key, first_record_index, max_bytes, output)?
        {
            return Ok(true);
        }
        let flushed_count = self.lookup.compute_totals(&self.runs, key)?.record_count;
        let mut records = Vec::with_capacity(64);
        let entries = self
            .memtable
            .iterate_group(key)
            .take(MAX_UNFLUSHED_READ_COUNT);
        records.extend(
            entries
                .map(|entry| entry.record())
                .inspect(|&record| prefetch_value(record)),
        );
        if records.len() == MAX_UNFLUSHED_READ_COUNT {
            self.flush_memtable()?;
            return self.read_group(group, first_record_index, max_bytes, output);
        }
        let skipped_count = first_record_index.saturating_sub(flushed_count) as usize;
        Ok(!records
            .iter()
            .rev()
            .skip(skipped_count)
            .all(|record| output.try_push(record, max_bytes)))
    }

    /// Removes `group`, which the caller never inserts into or reads again. Compaction reclaims
    /// its space.
    pub fn remove_group(&mut self, group: GroupKey) -> Result<()> {
        let key = group.to_integer();
        let mut share_count = self.memtable.remove_group(key);
        let extents = self.lookup.find_extents(&self.runs, key)?;
        for extent in extents {
            share_count += extent.header.share_count;
            let run = &mut self.runs[extent.run_index].descriptor;
            run.garbage_bytes += extent.header.get_extent_bytes();
            for compaction in &mut self.compactions {
                compaction.add_garbage(run.file_id, &extent.header);
            }
        }
        if !extents.is_empty() {
            self.memtable.insert_tombstone(key);
        }
        let affected_keys = self.share_bounds.remove_group(key, share_count);
        self.invalidate_exact_counts(affected_keys);
        self.track_growth(0)
    }

    /// An estimate, for metrics, of the number of groups that have a share.
    pub fn group_count(&self) -> u64 {
        self.share_bounds
            .iterate_group_counts()
            .map(u64::from)
            .sum()
    }

    /// Returns the size of the layers that are in no file yet.
    pub fn get_unsaved_bytes(&self) -> usize {
        self.memtable.get_used_bytes()
    }

    /// Returns about the size of the groups that have 256 KiB or more in one run.
    pub fn get_large_group_bytes(&self) -> u64 {
        self.runs.iter().map(Run::get_large_group_bytes).sum()
    }

    /// Writes and fsyncs the changes since the last checkpoint. Returns the state for
    /// [`Self::open`] and every file that it needs.
    pub fn write_checkpoint(&mut self) -> Result<(Vec<u8>, Vec<FileId>)> {
        self.flush_memtable()?;
        self.enforce_memory_limits()?;
        let checkpoint = Checkpoint {
            runs: self.runs.iter().map(|run| run.descriptor).collect(),
            group_counts: self.share_bounds.iterate_group_counts().collect(),
        };
        Ok((
            checkpoint.encode(),
            checkpoint.runs.iter().map(|run| run.file_id).collect(),
        ))
    }

    /// Does one bounded step of spilling, resizing or compaction, and returns whether to call again.
    pub fn run_maintenance(&mut self) -> Result<bool> {
        self.enforce_memory_limits()?;
        // Both always run, so that neither starves under a busy caller.
        Ok(self.run_rebuild_step()? | self.run_compaction_step()?)
    }

    fn run_rebuild_step(&mut self) -> Result<bool> {
        let mut entry_count = 0;
        while let Some(partition) = self
            .share_bounds
            .select_partition_to_rebuild(self.limits.share_bounds_bytes)
        {
            if entry_count >= REBUILD_STEP_ENTRY_COUNT {
                return Ok(true);
            }
            entry_count += self.rebuild_share_bounds(partition)?;
        }
        Ok(false)
    }

    fn run_compaction_step(&mut self) -> Result<bool> {
        let level_limit = self
            .compactions
            .last()
            .map_or(u8::MAX, |active| active.range.level);
        let Some(mut compaction) =
            Compaction::select(&self.runs, level_limit).or_else(|| self.compactions.pop())
        else {
            return Ok(false);
        };
        if compaction.run_step(
            &self.files,
            &self.runs,
            &self.memtable,
            self.limits.compaction_step_bytes as u64,
        )? {
            self.lookup.invalidate();
            compaction.install_outputs(&self.files, &mut self.runs)?;
        } else {
            self.compactions.push(compaction);
        }
        Ok(true)
    }

    /// Returns the share count of a group whose newest share is in the memtable.
    fn update_exact_count(&mut self, key: Key) -> Result<u32> {
        if let Some(share_count) = self.exact_counts.get_mut(&key) {
            *share_count = share_count.saturating_add(1);
            return Ok(*share_count);
        }
        let flushed_count = self.lookup.compute_totals(&self.runs, key)?.share_count;
        let unflushed_count = self
            .memtable
            .iterate_group(key)
            .filter(|entry| entry.has_share())
            .count();
        let share_count = u32::try_from(flushed_count + unflushed_count as u64).unwrap_or(u32::MAX);
        self.exact_counts.insert(key, share_count);
        Ok(share_count)
    }

    /// Returns the number of share counts that it read.
    #[cold]
    fn rebuild_share_bounds(&mut self, partition: usize) -> Result<usize> {
        let mut tombstones = Tombstones::new(partition);
        tombstones.add_runs(&self.runs)?;
        tombstones.add_memtable(&self.memtable);
        let shares = self
            .memtable
            .iterate_partition(partition)
            .filter(|entry| entry.has_share());
        let mut counts: Vec<_> = shares.map(|entry| PackedCount::new(entry.key, 1)).collect();
        for run in &self.runs {
            tombstones.restart_scan();
            run.visit_share_counts(partition, |key, share_count| {
                if !tombstones.contains_next(key) {
                    counts.push(PackedCount::new(key, share_count));
                }
            })?;
        }
        let entry_count = counts.len();
        self.share_bounds
            .rebuild_partition(partition, counts, self.limits.share_bounds_bytes);
        self.invalidate_exact_counts(get_partition_keys(partition));
        Ok(entry_count)
    }

    /// Must be called for all keys whose bound may have decreased: an insert updates the exact
    /// count only while the bound is at the threshold.
    fn invalidate_exact_counts(&mut self, keys: RangeInclusive<Key>) {
        self.exact_counts
            .extract_if(keys, |_, _| true)
            .for_each(drop);
    }

    fn flush_memtable(&mut self) -> Result<()> {
        let used_bytes = self.memtable.get_used_bytes();
        if used_bytes > 0 {
            let sequence = self
                .runs
                .last()
                .map_or(0, |run| run.descriptor.sequence + 1);
            let mut writer =
                RunWriter::create(&self.files, KeyRange::ALL, sequence, used_bytes as u64)?;
            self.memtable.write_run(&mut writer)?;
            self.runs.push(writer.finish()?);
            self.lookup.invalidate();
            self.memtable.clear();
            // Each run adds a file to every lookup, and a small memtable flushes faster than maintenance merges.
            while (Compaction::is_overdue(&self.runs) || self.is_reclaim_due())
                && self.run_compaction_step()?
            {}
        }
        // Release the allocation after a decrease of the traffic or of the limit.
        if self.memtable.get_memory_bytes()
            > (16 * used_bytes).min(self.limits.memtable_bytes / 2 * 3)
        {
            self.memtable = Memtable::default();
        }
        Ok(())
    }

    /// Returns whether the free space is short compared with the runs that are almost all garbage. The
    /// reveal of a large group leaves such runs at each layer, faster than maintenance removes them.
    fn is_reclaim_due(&self) -> bool {
        let garbage_sizes = self.runs.iter().filter_map(|run| {
            let garbage_bytes = run.descriptor.garbage_bytes;
            (garbage_bytes / 8 > run.get_live_bytes()).then_some(garbage_bytes)
        });
        let garbage_bytes: u64 = garbage_sizes.sum();
        garbage_bytes >= LARGE_GROUP_BYTES && self.files.is_disk_short(garbage_bytes)
    }

    #[inline]
    fn track_growth(&mut self, record_bytes: usize) -> Result<()> {
        self.unreported_bytes += record_bytes + ENTRY_OVERHEAD_BYTES;
        if self.unreported_bytes > self.limits.check_interval_bytes {
            self.enforce_memory_limits()?;
        }
        Ok(())
    }

    fn enforce_memory_limits(&mut self) -> Result<()> {
        self.limits = MemoryLimits::from_allowance(self.account.get_allowance_bytes());
        if (self.files).is_spill_due(self.memtable.get_used_bytes(), self.limits.memtable_bytes) {
            self.flush_memtable()?;
        }
        if self.exact_counts.len() * ENTRY_OVERHEAD_BYTES > self.limits.exact_counts_bytes {
            self.exact_counts.clear();
        }
        let get_directory_bytes = |run: &Run| run.directory.get_memory_bytes();
        while self.runs.iter().map(get_directory_bytes).sum::<usize>() > self.limits.directory_bytes
            && let Some(largest) = self
                .runs
                .iter_mut()
                .max_by_key(|run| get_directory_bytes(run))
        {
            largest.directory.halve_resolution();
        }
        self.unreported_bytes = 0;
        self.account.set_usage(
            self.memtable.get_memory_bytes()
                + self.share_bounds.get_memory_bytes()
                + self.exact_counts.len() * ENTRY_OVERHEAD_BYTES
                + self.runs.iter().map(get_directory_bytes).sum::<usize>()
                + self
                    .compactions
                    .iter()
                    .map(Compaction::get_memory_bytes)
                    .sum::<usize>(),
        );
        Ok(())
    }
}

impl fmt::Debug for SealedStore {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("SealedStore")
            .field("run_count", &self.runs.len())
            .finish_non_exhaustive()
    }
}
