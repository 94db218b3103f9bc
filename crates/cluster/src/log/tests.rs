mod slow_disk;

use std::path::{Path, PathBuf};

use asterism_storage::{Disk, MemoryDisk, Result};
use raft::Storage;
use raft::eraftpb::{ConfState, HardState};

use self::slow_disk::SlowDisk;
use super::*;
use crate::ids::{RaftGroupId, ReplicaId};

const DIRECTORY: &str = "log";
const SEGMENT_BYTES: u64 = 200;
const KEY: (RaftGroupId, ReplicaId) = (RaftGroupId::Metadata, ReplicaId(1));

struct TestLog {
    disk: MemoryDisk,
    shared: SharedLog,
    entries: RaftLog,
}

impl TestLog {
    fn open(disk: &MemoryDisk) -> Result<Self> {
        let mut replicas = RecoveredLogs::new();
        let shared = recover_log(
            disk,
            PathBuf::from(DIRECTORY),
            SEGMENT_BYTES,
            0,
            &mut replicas,
        )?;
        let entries = replicas
            .remove(&KEY)
            .unwrap_or_else(|| RaftLog::new(KEY.0, KEY.1));
        Ok(Self {
            disk: disk.clone(),
            shared,
            entries,
        })
    }

    fn append_entries(&mut self, indexes: std::ops::RangeInclusive<u64>, term: u64) {
        for index in indexes {
            let entry = LogEntry {
                term,
                kind: EntryKind::Command,
                data: format!("{index}@{term}").into(),
            };
            let state = HardState {
                term,
                vote: 9,
                ..HardState::default()
            };
            self.entries
                .append_entries(&mut self.shared, &state, &[entry.into_raft(index)]);
        }
    }

    fn flush_writes(&mut self, now_ms: u64) -> Result<()> {
        while let Some(mut write) = self.shared.poll_write(now_ms) {
            let result = write.execute(&self.disk);
            self.shared.finish_write(write, result.is_err());
            result?;
        }
        Ok(())
    }

    fn read_entries(&self) -> Vec<String> {
        let entries = self
            .entries
            .iterate_entries(self.entries.first_index().unwrap()..u64::MAX, u64::MAX);
        entries
            .map(|entry| String::from_utf8(entry.read_data(&self.disk).unwrap().into()).unwrap())
            .collect()
    }
}

fn create_log(seed: u64, entry_count: u64) -> TestLog {
    let mut log = TestLog::open(&MemoryDisk::new(seed)).unwrap();
    log.append_entries(1..=entry_count, 1);
    log.flush_writes(0).unwrap();
    log
}

#[test]
fn scrub_finds_every_flipped_byte_of_the_durable_segments_in_any_step_size() {
    let mut log = create_log(0, 4);
    log.append_entries(5..=8, 1);
    log.flush_writes(0).unwrap();
    for (path, size_bytes) in log.shared.iterate_durable_segments() {
        let is_intact = |step_bytes| {
            let mut offset = Ok(Some(0));
            while let Ok(Some(start)) = offset {
                offset = super::verify_segment_part(&log.disk, path, start..size_bytes, step_bytes);
            }
            offset.is_ok()
        };
        assert!((8..200).chain([size_bytes]).all(is_intact));
        for offset in 0..size_bytes {
            log.disk.flip_bit(path, 8 * offset).unwrap();
            assert!(!is_intact(8 + offset), "offset={offset}");
            log.disk.flip_bit(path, 8 * offset).unwrap();
        }
    }
}

#[test]
fn later_record_replaces_conflicting_entries() {
    let mut log = create_log(0, 4);
    log.append_entries(3..=3, 2);
    log.flush_writes(0).unwrap();
    log.disk.lose_power();
    assert_eq!(
        TestLog::open(&log.disk).unwrap().read_entries(),
        ["1@1", "2@1", "3@2"]
    );
}

#[test]
fn torn_write_keeps_every_fsynced_entry() {
    for seed in 0..200 {
        let mut log = create_log(seed, 1 + seed % 20);
        let (expected, position) = (log.read_entries(), log.shared.durable_position());
        log.disk.set_sync_failure(true);
        log.append_entries(expected.len() as u64 + 1..=40, 1);
        assert!(log.flush_writes(0).is_err());
        assert_eq!(log.shared.durable_position(), position);
        log.disk.lose_power();
        log.disk.set_sync_failure(false);
        assert!(
            TestLog::open(&log.disk)
                .unwrap()
                .read_entries()
                .starts_with(&expected),
            "seed={seed}"
        );
    }
}

#[test]
fn torn_write_into_preallocated_blocks_keeps_every_fsynced_entry() {
    for seed in 0..50 {
        let mut log = create_log(seed, 0);
        log.shared = SharedLog::new(DIRECTORY.into(), 256 << 10);
        // Each write is one block, so the log ends in the preallocated part of its second segment.
        for index in 1..=104 {
            log.append_entries(index..=index, 1);
            log.flush_writes(0).unwrap();
        }
        let start_position = log.shared.current_segment_position();
        let path = record::Segment::new(Path::new(DIRECTORY), start_position).path;
        let end_offset = log.shared.end_position() - start_position;
        assert!(log.disk.open_file(&path).unwrap().get_size().unwrap() > end_offset);

        let damaged = log.disk.create_deep_copy();
        let file = damaged.open_file(&path).unwrap();
        file.write_at(end_offset - 4096, &[0; 4096]).unwrap();
        assert!(TestLog::open(&damaged).is_err_and(|error| error.is_corrupt()));

        let expected = log.read_entries();
        log.disk.set_sync_failure(true);
        log.append_entries(105..=400, 1);
        assert!(log.flush_writes(0).is_err());
        log.disk.lose_power();
        log.disk.set_sync_failure(false);
        let actual = TestLog::open(&log.disk).unwrap().read_entries();
        assert!(actual.starts_with(&expected), "seed={seed}");
    }
}

#[test]
fn power_loss_during_recovery_restores_no_record_beyond_a_torn_one() {
    for seed in 0..400 {
        let mut log = create_log(seed, 0);
        log.shared = SharedLog::new(DIRECTORY.into(), u64::MAX);
        log.append_entries(1..=3, 1);
        log.flush_writes(0).unwrap();
        log.append_entries(4..=4, 1);
        log.flush_writes(0).unwrap();
        // The state after a torn write that lost entry 3, but kept entry 4 at the start of a block.
        let directory = Path::new(DIRECTORY);
        let path = record::Segment::new(directory, 0).path;
        let file = log.disk.open_file(&path).unwrap();
        let torn_offset = log.entries.get_entry(3).unwrap().position();
        file.write_at(torn_offset, &[0]).unwrap();
        file.sync().unwrap();
        let marker_path = directory.join(record::SYNC_MARKER_FILE);
        log.disk.remove_file(&marker_path).unwrap();
        log.disk.sync_directory(directory).unwrap();

        log.disk.set_operation_limit(Some(seed % 5));
        assert!(TestLog::open(&log.disk).is_err());
        log.disk.lose_power();
        let actual = TestLog::open(&log.disk).unwrap().read_entries();
        assert_eq!(actual, ["1@1", "2@1"], "seed={seed}");
    }
}

#[test]
fn write_is_repeated_after_failed_fsync() {
    let mut log = create_log(0, 2);
    log.disk.set_sync_failure(true);
    log.append_entries(3..=20, 1);
    assert!(log.flush_writes(0).is_err());
    assert!(!log.shared.is_writable(0));
    log.disk.set_sync_failure(false);
    log.flush_writes(1000).unwrap();
    assert!(log.shared.is_writable(1000));
    log.disk.lose_power();
    assert_eq!(TestLog::open(&log.disk).unwrap().read_entries().len(), 20);
}

#[test]
fn log_stays_writable_while_its_write_completes_fsyncs() {
    let mut log = create_log(0, 2);
    log.append_entries(3..=20, 1);
    let mut write = log.shared.poll_write(1000).unwrap();
    assert!(log.shared.poll_write(5000).is_none());
    assert!(!log.shared.is_writable(11_000));

    // The write stays in progress until `finish_write`.
    write.execute(&log.disk).unwrap();
    for now_ms in [9000, 18_999] {
        assert!(log.shared.poll_write(now_ms).is_none());
        assert!(log.shared.is_writable(now_ms), "now_ms={now_ms}");
    }
    assert!(log.shared.has_write_timed_out(11_000));
    assert!(!log.shared.is_writable(19_000));
}

#[test]
fn log_that_has_hung_is_not_writable_until_its_write_ends() {
    let mut log = create_log(0, 2);
    log.append_entries(3..=20, 1);
    let mut write = log.shared.poll_write(1000).unwrap();
    write.execute(&log.disk).unwrap();
    assert!(log.shared.poll_write(11_000).is_none());
    assert!(!log.shared.is_writable(11_000));
    log.shared.finish_write(write, false);
    assert!(log.shared.is_writable(11_000));
}

#[test]
fn every_step_of_a_slow_write_counts_as_progress() {
    // One write creates the directory, several segments and the marker, and removes a segment.
    let mut log = create_log(0, 0);
    log.append_entries(1..=20, 1);
    log.shared.purge_segments(u64::MAX);
    let disk = SlowDisk::execute_write(log.disk, log.shared, 9999);
    assert_eq!(disk.count_operations("create_directory"), 1);
    assert_eq!(disk.count_operations("remove_file"), 1);
}

#[test]
fn later_segment_does_not_fsync_the_ancestors_of_the_directory() {
    let mut log = create_log(0, 2);
    log.append_entries(3..=20, 1);
    let disk = SlowDisk::execute_write(log.disk, log.shared, 0);
    assert!(disk.count_operations("sync_directory") > 1);
    assert_eq!(disk.count_operations("create_directory"), 0);
}

#[test]
fn directory_of_an_interrupted_first_write_survives_a_later_power_loss() {
    for seed in 0..320 {
        // The state after a crash between the creation of the directory and the fsync of its parent.
        let (disk, other_directory) = (MemoryDisk::new(seed), Path::new("other"));
        disk.create_directory(other_directory).unwrap();
        disk.rename(other_directory, Path::new(DIRECTORY)).unwrap();

        let mut log = TestLog::open(&disk).unwrap();
        log.append_entries(1..=1, 1);
        disk.set_operation_limit(Some(seed % 16));
        _ = log.flush_writes(0);
        disk.set_operation_limit(None);

        let mut log = TestLog::open(&disk).unwrap();
        log.append_entries(1..=20, 2);
        log.flush_writes(0).unwrap();
        disk.lose_power();
        let actual = TestLog::open(&disk).unwrap().read_entries();
        assert_eq!(actual.len(), 20, "seed={seed}");
    }
}

#[test]
fn entries_recovered_after_failed_fsync_survive_power_loss() {
    for seed in 0..20 {
        let mut log = create_log(seed, 2);
        log.shared = recover_log(&log.disk, DIRECTORY.into(), u64::MAX, 0, &mut [].into()).unwrap();
        log.disk.set_sync_failure(true);
        log.append_entries(3..=4, 1);
        assert!(log.flush_writes(0).is_err());
        log.disk.set_sync_failure(false);
        let expected = TestLog::open(&log.disk).unwrap().read_entries();
        assert_eq!(expected.len(), 4);
        log.disk.lose_power();
        let actual = TestLog::open(&log.disk).unwrap().read_entries();
        assert_eq!(actual, expected, "seed={seed}");
    }
}

#[test]
fn every_flipped_bit_and_truncation_of_a_segment_is_detected() {
    let log = create_log(0, 15);
    let mut paths = log.disk.list_files(Path::new(DIRECTORY)).unwrap();
    paths.retain(|path| !path.ends_with(record::SYNC_MARKER_FILE));
    assert!(paths.len() > 1);
    for path in paths {
        for offset in 0..log.disk.open_file(&path).unwrap().get_size().unwrap() {
            let (flipped, truncated) = (log.disk.create_deep_copy(), log.disk.create_deep_copy());
            flipped.flip_bit(&path, offset * 8 + offset % 8).unwrap();
            truncated
                .open_file(&path)
                .unwrap()
                .set_size(offset)
                .unwrap();
            for disk in [flipped, truncated] {
                assert!(
                    TestLog::open(&disk).is_err_and(|error| error.is_corrupt()),
                    "{path:?} at {offset}"
                );
            }
        }
    }
}

/// Flips a bit in the payload of the entry at `index`, which must be in the last segment.
fn damage_entry(log: &TestLog, index: u64) {
    let start_position = log.shared.current_segment_position();
    let path = record::Segment::new(Path::new(DIRECTORY), start_position).path;
    let offset = log.entries.get_entry(index).unwrap().position() - start_position;
    log.disk.flip_bit(&path, 8 * offset).unwrap();
}

#[test]
fn damage_of_the_last_write_before_a_power_loss_is_detected() {
    for seed in 0..50 {
        let mut log = create_log(seed, 2);
        log.append_entries(3..=3, 1);
        log.flush_writes(0).unwrap();
        log.disk.lose_power();
        damage_entry(&log, 3);
        let result = TestLog::open(&log.disk);
        assert!(result.is_err_and(|error| error.is_corrupt()), "seed={seed}");
    }
}

#[test]
fn damaged_marker_is_corruption_only_beside_an_invalid_record() {
    let log = create_log(0, 3);
    let marker_path = Path::new(DIRECTORY).join(record::SYNC_MARKER_FILE);
    log.disk.flip_bit(&marker_path, 48).unwrap();
    assert_eq!(TestLog::open(&log.disk).unwrap().read_entries().len(), 3);
    damage_entry(&log, 3);
    assert!(TestLog::open(&log.disk).is_err_and(|error| error.is_corrupt()));
}

#[test]
fn preallocated_zeros_beside_a_damaged_marker_are_no_corruption() {
    let log = create_log(0, 3);
    let directory = Path::new(DIRECTORY);
    let marker_path = directory.join(record::SYNC_MARKER_FILE);
    log.disk.flip_bit(&marker_path, 48).unwrap();
    let path = record::Segment::new(directory, log.shared.current_segment_position()).path;
    let file = log.disk.open_file(&path).unwrap();
    file.set_size(file.get_size().unwrap() + 4096).unwrap();
    assert_eq!(TestLog::open(&log.disk).unwrap().read_entries().len(), 3);
}

/// A power loss leaves both if the first save of the marker has failed, and the retry has more records.
#[test]
fn torn_write_beside_a_zeroed_marker_is_no_corruption() {
    let log = create_log(0, 3);
    let marker_path = Path::new(DIRECTORY).join(record::SYNC_MARKER_FILE);
    let marker = log.disk.open_file(&marker_path).unwrap();
    marker.write_at(0, &[0; 12]).unwrap();
    damage_entry(&log, 3);
    let actual = TestLog::open(&log.disk).unwrap().read_entries();
    assert_eq!(actual, ["1@1", "2@1"]);
}

#[test]
fn marker_keeps_its_position_at_any_step_of_the_first_write_after_a_start() {
    for seed in 0..160 {
        let mut log = create_log(seed, 2);
        log.shared = recover_log(&log.disk, DIRECTORY.into(), u64::MAX, 0, &mut [].into()).unwrap();
        log.append_entries(3..=3, 1);
        log.disk.set_operation_limit(Some(seed % 16));
        _ = log.flush_writes(0);
        log.disk.lose_power();
        damage_entry(&log, 2);
        let result = TestLog::open(&log.disk);
        assert!(result.is_err_and(|error| error.is_corrupt()), "seed={seed}");
    }
}

#[test]
fn power_loss_at_any_step_of_a_write_or_its_retry_is_no_damage() {
    for seed in 0..2560 {
        let mut log = TestLog::open(&create_log(seed, 2).disk).unwrap();
        let expected = log.read_entries();
        log.append_entries(3..=12, 1);
        for (now_ms, operation_count) in [(0, seed % 16), (1000, seed / 16 % 16)] {
            log.disk.set_operation_limit(Some(operation_count));
            _ = log.flush_writes(now_ms);
        }
        log.disk.lose_power();
        let reopened = TestLog::open(&log.disk).unwrap();
        assert!(
            reopened.read_entries().starts_with(&expected),
            "seed={seed}"
        );
        assert!(
            reopened.shared.end_position() >= log.shared.durable_position(),
            "seed={seed}"
        );
    }
}

#[test]
fn purged_log_opens_only_with_a_checkpoint_that_covers_the_gap() {
    let mut log = create_log(0, 40);
    log.entries.compact_through(30);
    log.shared
        .purge_segments(log.entries.get_needed_position().unwrap());
    log.flush_writes(0).unwrap();
    let mut reopened = TestLog::open(&log.disk).unwrap();
    assert!(
        !reopened
            .entries
            .attach_checkpoint(1, 1, ConfState::default())
    );
    assert!(
        reopened
            .entries
            .attach_checkpoint(30, 1, ConfState::default())
    );
    assert_eq!(reopened.read_entries(), log.read_entries());
    assert_eq!(reopened.entries.initial_state().unwrap().hard_state.vote, 9);
}

#[test]
fn conflicting_snapshot_discards_the_log() {
    let mut log = create_log(0, 10);
    assert!(log.entries.attach_checkpoint(5, 2, ConfState::default()));
    log.append_entries(6..=6, 2);
    log.flush_writes(0).unwrap();
    let mut reopened = TestLog::open(&log.disk).unwrap();
    assert!(
        reopened
            .entries
            .attach_checkpoint(5, 2, ConfState::default())
    );
    assert_eq!(reopened.read_entries(), ["6@2"]);
}

#[test]
fn snapshot_is_offered_only_for_compacted_entries() {
    let mut log = create_log(0, 10);
    log.entries.compact_through(4);
    let snapshot = log.entries.snapshot(0, 2).unwrap();
    assert_eq!(snapshot.get_metadata().index, 4);
}
