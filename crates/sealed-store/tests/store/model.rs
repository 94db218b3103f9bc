//! Answers are exact, whatever the budget, the maintenance schedule and the crashes.

use asterism_sealed_store::{GroupKey, MAX_RECORD_BYTES};
use asterism_storage::{Result, StorageError};
use rand::RngExt;

use crate::harness::Harness;

const BUDGETS_BYTES: [usize; 5] = [0, 4 << 10, 32 << 10, 256 << 10, 1 << 30];

/// The key bits that vary: all of them, those within one partition, and those within a few classes.
const KEY_MASKS: [u128; 3] = [u128::MAX, u128::MAX >> 8, 0x4003 << 112 | u64::MAX as u128];

#[test]
fn random_operations_match_model() -> Result<()> {
    for seed in 0..30 {
        let mut harness = Harness::new(seed, BUDGETS_BYTES[seed as usize % 5])?;
        run_random_operations(&mut harness, 4000)?;
        harness.verify_all_groups()?;
        harness.commit_checkpoint()?;
        harness.restart_store()?;
        run_random_operations(&mut harness, 1000)?;
        harness.finish_maintenance()?;
        harness.verify_all_groups()?;
    }
    Ok(())
}

#[test]
fn power_loss_at_any_operation_restores_last_checkpoint() -> Result<()> {
    for seed in 0..30 {
        let mut harness = Harness::new(seed, BUDGETS_BYTES[seed as usize % 5])?;
        for _ in 0..8 {
            harness
                .disk
                .set_operation_limit(Some(harness.rng.random_range(0..120)));
            let error = run_random_operations(&mut harness, usize::MAX).unwrap_err();
            assert!(
                matches!(error, StorageError::Io { .. }),
                "seed={seed}: {error}"
            );
            harness.restart_store()?;
            harness.verify_all_groups()?;
            run_random_operations(&mut harness, 100)?;
            harness.commit_checkpoint()?;
        }
    }
    Ok(())
}

#[test]
fn count_is_reported_from_threshold_on_and_only_for_shares() -> Result<()> {
    let mut harness = Harness::new(1, 1 << 20)?;
    let key = GroupKey([7; 16]);
    for _ in 0..49 {
        assert!(!harness.insert_record(key, true, 100, 50)?);
        assert!(!harness.insert_record(key, false, 100, 50)?);
        harness.commit_checkpoint()?;
        harness.restart_store()?;
    }
    assert!(harness.insert_record(key, true, 0, 50)?);
    assert!(!harness.insert_record(key, false, MAX_RECORD_BYTES, 50)?);
    assert!(harness.insert_record(key, true, 100, 50)?);
    harness.commit_checkpoint()?;
    harness.finish_maintenance()?;
    harness.verify_all_groups()
}

#[test]
fn removal_of_colliding_group_keeps_count_exact() -> Result<()> {
    // 70,000 shares saturate the 16-bit bound that the two groups have in common.
    for removed_share_count in [45, 70_000] {
        let mut harness = Harness::new(2, 1 << 24)?;
        let [removed, kept] = [1_u128, 2].map(|key| GroupKey(key.to_be_bytes()));
        for _ in 0..removed_share_count {
            harness.insert_record(removed, true, 1, 50)?;
        }
        harness.verify_group(removed, 1000)?;
        for share_count in 1..=50 {
            assert_eq!(harness.insert_record(kept, true, 1, 50)?, share_count == 50);
            if share_count == 10 {
                harness.remove_group(removed)?;
            }
        }
    }
    Ok(())
}

#[test]
fn large_groups_are_paged_alternately_during_compaction() -> Result<()> {
    let mut harness = Harness::new(3, 512 << 10)?;
    let keys = harness.generate_keys(2);
    for index in 0..200_000 {
        harness.insert_record(keys[index % 2], true, 20 + index % 7, u16::MAX)?;
    }
    harness.commit_checkpoint()?;
    harness.restart_store()?;
    let mut next_indexes = [Some(0); 2];
    while next_indexes != [None; 2] {
        for (&key, next_index) in keys.iter().zip(&mut next_indexes) {
            if let Some(index) = *next_index {
                *next_index = harness.verify_page(key, index, 50_000)?;
            }
            assert!(harness.insert_record(key, true, 20, u16::MAX)?);
        }
        harness.store.run_maintenance()?;
    }
    harness.commit_checkpoint()?;
    harness.restart_store()?;
    assert!(harness.insert_record(keys[0], true, 20, u16::MAX)?);
    Ok(())
}

#[test]
fn removals_during_nested_compactions_match_model() -> Result<()> {
    // Without memory, each insert is a run, so merges reach level 2 and suspend each other.
    let mut harness = Harness::new(0, 0)?;
    run_random_operations(&mut harness, 20_000)?;
    harness.finish_maintenance()?;
    harness.verify_all_groups()?;
    while let Some(&key) = harness.groups.keys().next() {
        harness.remove_group(key)?;
    }
    harness.commit_checkpoint()?;
    harness.finish_maintenance()?;
    harness.commit_checkpoint()?;
    assert!(
        harness.disk.get_used_bytes() < 100_000,
        "only tombstones may remain"
    );
    Ok(())
}

pub fn run_random_operations(harness: &mut Harness, operation_count: usize) -> Result<()> {
    let key_mask = KEY_MASKS[harness.seed as usize % 3];
    let generate_key =
        |harness: &mut Harness| GroupKey((harness.rng.random::<u128>() & key_mask).to_be_bytes());
    let mut keys: Vec<GroupKey> = harness.groups.keys().copied().collect();
    keys.resize_with(500, || generate_key(harness));
    let other_account = harness.budget.register_account();
    for _ in 0..operation_count {
        let index = (harness.rng.random::<f64>().powi(3) * keys.len() as f64) as usize;
        let key = keys[index];
        let size_bytes = harness.rng.random_range(0..120);
        let mut is_removed = false;
        match harness.rng.random_range(0..200) {
            0..2 => harness.commit_checkpoint()?,
            2 => {
                other_account.set_usage(harness.rng.random_range(0..=harness.budget.limit_bytes()))
            }
            3..5 => is_removed = true,
            5..10 => _ = harness.verify_page(key, size_bytes % 8, 3 * size_bytes)?,
            10..50 => _ = harness.store.run_maintenance()?,
            operation => {
                let threshold = [2, 5, 12, 50][usize::from(key.0[15] % 4)];
                if harness.insert_record(key, operation % 4 != 0, size_bytes, threshold)? {
                    harness.verify_group(key, 10 * size_bytes)?;
                    is_removed = harness.rng.random_bool(0.5);
                }
            }
        }
        if is_removed {
            harness.remove_group(key)?;
            keys[index] = generate_key(harness);
        }
    }
    Ok(())
}
