//! Memory, disk space and the number of files stay bounded.

use asterism_storage::{Disk, Result};

use crate::harness::{DIRECTORY, Harness};

#[test]
fn empty_store_uses_no_memory_and_no_file() -> Result<()> {
    let mut harness = Harness::new(0, 1 << 30)?;
    harness.commit_checkpoint()?;
    harness.restart_store()?;
    assert!(!harness.store.run_maintenance()?);
    assert_eq!(harness.budget.get_used_bytes(), 0);
    assert_eq!(harness.disk.get_used_bytes(), 0);
    Ok(())
}

#[test]
fn memory_and_file_count_stay_bounded() -> Result<()> {
    let budget_bytes = 256 << 10;
    let mut harness = Harness::new(0, budget_bytes)?;
    for keys in harness.generate_keys(200_000).chunks(1000) {
        for &key in keys {
            harness.insert_record(key, true, 100, 50)?;
        }
        assert!(harness.budget.get_used_bytes() <= budget_bytes);
        harness.finish_maintenance()?;
    }
    harness.commit_checkpoint()?;
    assert!(
        harness.commit.file_ids.len() < 100,
        "about 500 flushes must have been merged"
    );
    harness.restart_store()?;
    assert!(harness.store.group_count().abs_diff(200_000) < 200);
    assert!(harness.budget.get_used_bytes() <= budget_bytes);
    Ok(())
}

#[test]
fn space_of_removed_groups_is_reclaimed() -> Result<()> {
    // Removals start before, during and after the merge of the flushed runs.
    for step_count in [0, 30, 1000] {
        let mut harness = Harness::new(step_count, 256 << 10)?;
        let keys = harness.generate_keys(1000);
        for &key in keys.iter().cycle().take(20_000) {
            harness.insert_record(key, true, 200, 50)?;
        }
        for _ in 0..step_count {
            harness.store.run_maintenance()?;
        }
        harness.commit_checkpoint()?;
        for &key in &keys[100..] {
            harness.remove_group(key)?;
        }
        harness.commit_checkpoint()?;
        if step_count == 1000 {
            harness.restart_store()?;
        }
        harness.finish_maintenance()?;
        harness.commit_checkpoint()?;
        let live_bytes = 100 * 20 * 200;
        assert!(
            harness.disk.get_used_bytes() < live_bytes * 5 / 4,
            "step_count={step_count}"
        );
        let paths = harness.disk.list_files(DIRECTORY.as_ref()).unwrap();
        assert_eq!(paths.len(), harness.commit.file_ids.len());
        assert_eq!(harness.store.group_count(), 100);
        harness.verify_all_groups()?;
    }
    Ok(())
}

#[test]
fn file_count_stays_bounded_when_flushes_outpace_maintenance() -> Result<()> {
    let mut harness = Harness::new(0, 4 << 10)?;
    // Each record exceeds the memtable's limit, so each insert writes a run.
    for key in harness.generate_keys(3000) {
        harness.insert_record(key, true, 1000, 50)?;
        let file_count = harness
            .disk
            .list_directory(DIRECTORY.as_ref())
            .unwrap()
            .len();
        assert!(file_count < 400, "file_count={file_count}");
    }
    harness.commit_checkpoint()?;
    harness.restart_store()?;
    harness.verify_all_groups()
}
