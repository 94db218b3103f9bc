//! The verdicts of a witness, and what survives its crashes.

use std::sync::Arc;

use asterism_storage::{Disk, MemoryDisk};
use asterism_witness::{
    FILE_NAME, History, Verdict, VersionReport, VersionTable, Witness, WitnessError,
};

const FIRST_VERDICT: Verdict = Verdict::Accepted {
    first_version: Some(5),
};
const DAY_S: u64 = 24 * 3600;

/// Each start has the version that it has loaded, and its token.
fn create_report(key: u128, starts: &[(u64, u64)], version: u64) -> VersionReport {
    let mut history = History::default();
    for &(loaded_version, token) in starts {
        history.record_start(loaded_version, token);
    }
    VersionReport {
        key: key.to_le_bytes(),
        version,
        history,
    }
}

/// Returns a table with the versions 5 to 9 of disk 1, from the process with token 100.
fn create_table() -> VersionTable {
    let mut table = VersionTable::default();
    for version in [5, 9, 7] {
        let verdict = table.apply_report(&create_report(1, &[(0, 100)], version), None, 0);
        assert_eq!(verdict, Ok(FIRST_VERDICT));
    }
    table
}

#[test]
fn start_conflicts_only_if_it_has_loaded_an_earlier_version_than_the_witness_has() {
    for (loaded_version, expected) in [(8, Verdict::Conflict), (9, FIRST_VERDICT)] {
        let mut table = create_table();
        // A conflict stays although the disk passes the lost version, and starts again.
        for (starts, version) in [
            (&[(0, 100), (loaded_version, 101)][..], 0),
            (&[(0, 100), (loaded_version, 101)], 1000),
            (&[(0, 100), (loaded_version, 101), (1000, 102)], 1001),
        ] {
            let verdict = table.apply_report(&create_report(1, starts, version), None, 0);
            assert_eq!(verdict, Ok(expected), "version={version}");
        }
    }
}

#[test]
fn restart_loop_hides_no_rollback() {
    let starts = Vec::from_iter(
        [(0, 100)]
            .into_iter()
            .chain((0..100).map(|token| (8, token))),
    );
    let verdict = create_table().apply_report(&create_report(1, &starts, 0), None, 0);
    assert_eq!(verdict, Ok(Verdict::Conflict));
}

#[test]
fn witness_that_has_missed_many_starts_accepts_the_largest_report() {
    let starts = (0..191).map(|index| (u64::MAX - 200 + index, u64::MAX - index));
    let starts = Vec::from_iter([(0, 100)].into_iter().chain(starts));
    let mut report = create_report(1, &starts, u64::MAX);
    assert!(!report.history.is_too_long());
    assert!(report.encode().len() <= VersionReport::MAX_SIZE_BYTES);
    report.history.drop_old_starts();
    assert_eq!(
        create_table().apply_report(&report, None, 0),
        Ok(FIRST_VERDICT)
    );
}

#[test]
fn late_report_of_an_earlier_process_changes_nothing() {
    let (mut table, current) = (create_table(), create_report(1, &[(0, 100), (9, 101)], 10));
    assert_eq!(table.apply_report(&current, None, 0), Ok(FIRST_VERDICT));
    _ = table.apply_report(&create_report(1, &[(0, 100)], 9), None, 0);
    assert_eq!(table.apply_report(&current, None, 0), Ok(FIRST_VERDICT));
}

#[test]
fn saved_version_survives_a_power_loss_during_later_saves() {
    for seed in 0..100 {
        let (disk, mut table) = (MemoryDisk::new(seed), create_table());
        disk.set_sync_failure(true);
        assert!(table.save(&disk).is_err());
        disk.set_sync_failure(false);
        _ = table.apply_report(&create_report(1, &[(0, 100)], 9), None, 0);
        table.save(&disk).unwrap();
        disk.set_operation_limit(Some(seed % 4));
        for key in 1..4 {
            _ = table.apply_report(&create_report(key, &[(0, 100)], 10), None, 0);
        }
        _ = table.save(&disk);
        disk.lose_power();
        let report = create_report(1, &[(0, 100), (8, 101)], 0);
        let verdict = VersionTable::load(&disk).apply_report(&report, None, 0);
        assert_eq!(verdict, Ok(Verdict::Conflict), "seed={seed}");
    }
}

#[test]
fn damaged_or_earlier_file_gives_no_conflict_and_no_first_version() {
    let (damaged_disk, earlier_disk) = (MemoryDisk::new(0), MemoryDisk::new(0));
    create_table().save(&damaged_disk).unwrap();
    damaged_disk.flip_bit(FILE_NAME.as_ref(), 8 * 16).unwrap();
    asterism_storage::write_atomic(&earlier_disk, FILE_NAME.as_ref(), 1, &[1; 200]).unwrap();
    for disk in [damaged_disk, earlier_disk] {
        let report = create_report(1, &[(0, 100), (9, 101)], 0);
        let verdict = VersionTable::load(&disk).apply_report(&report, None, 0);
        let first_version = None;
        assert_eq!(verdict, Ok(Verdict::Accepted { first_version }));
    }
}

#[test]
fn later_version_wins_after_a_start_that_could_not_read_the_file() {
    let disk = MemoryDisk::new(0);
    // The second table starts empty, and puts disk 1 into the first slot.
    for (keys, version) in [(&[2, 1][..], 5), (&[1], 9)] {
        let mut table = VersionTable::default();
        for &key in keys {
            _ = table.apply_report(&create_report(key, &[(0, 100)], version), None, 0);
        }
        table.save(&disk).unwrap();
    }
    let report = create_report(1, &[(0, 100), (8, 101)], 0);
    let verdict = VersionTable::load(&disk).apply_report(&report, None, 0);
    assert_eq!(verdict, Ok(Verdict::Conflict));
}

#[test]
fn reports_of_strangers_displace_no_disk_that_is_in_use() {
    let mut table = create_table();
    let mut add_disk = |key, source, unix_s| {
        let report = create_report(key, &[(0, 100)], 1);
        table.apply_report(&report, Some(source), unix_s).is_ok()
    };
    assert_eq!((2..1000).filter(|&key| add_disk(key, 0, 0)).count(), 256);
    let keys = (1000..70_000).filter(|&key| add_disk(key, key as u64, 0));
    assert_eq!(keys.count(), (1 << 16) - 257);
    assert!(add_disk(1, 0, 29 * DAY_S) && !add_disk(70_000, 1, 29 * DAY_S));
    assert!(add_disk(70_000, 1, 30 * DAY_S));
    let report = create_report(1, &[(0, 100), (8, 101)], 0);
    assert_eq!(table.apply_report(&report, None, 0), Ok(Verdict::Conflict));
}

#[test]
fn witness_answers_only_after_its_fsync_and_refuses_other_bodies() {
    let disk = Arc::new(MemoryDisk::new(0));
    let witness = Witness::start(disk.clone()).unwrap();
    let runtime = tokio::runtime::Builder::new_current_thread()
        .build()
        .unwrap();
    let post_body = |body: &[u8]| runtime.block_on(witness.handle_request(body, None));
    let body = create_report(1, &[(0, 100)], 5).encode();
    for invalid_body in [&[][..], &body[1..], &[&body[..], &[0]].concat()] {
        assert_eq!(post_body(invalid_body), Err(WitnessError::Malformed));
    }
    assert!(disk.list_files("".as_ref()).unwrap().is_empty());
    disk.set_sync_failure(true);
    assert!(matches!(post_body(&body), Err(WitnessError::Write(_))));
    disk.set_sync_failure(false);
    assert_eq!(post_body(&body), Ok(FIRST_VERDICT.encode()));
}

#[test]
fn formats_are_stable() {
    let report = create_report(1, &[(0, 100), (9, 101)], 10);
    let expected = [&[1][..], &report.key, &[10, 2, 1, 100, 10, 101]].concat();
    assert_eq!(report.encode(), expected);
    assert_eq!(FIRST_VERDICT.encode(), [1, 0, 1, 5]);
    assert_eq!(Verdict::Conflict.encode(), [1, 1]);
    let (disk, mut slot) = (MemoryDisk::new(0), [0; 60]);
    (slot[0], slot[16], slot[24], slot[32], slot[59]) = (1, 100, 9, 5, 1);
    let file = disk.create_file(FILE_NAME.as_ref()).unwrap();
    file.write_at(
        0,
        &[&slot[..], &crc32fast::hash(&slot).to_le_bytes()].concat(),
    )
    .unwrap();
    let verdict = VersionTable::load(&disk).apply_report(&report, None, 0);
    assert_eq!(verdict, Ok(FIRST_VERDICT));
}
