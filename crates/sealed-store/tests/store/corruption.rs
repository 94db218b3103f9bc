//! Damaged data gives an error, never a wrong answer or a panic.

use std::path::Path;

use asterism_sealed_store::RecordBuffer;
use asterism_storage::{BlockReader, BlockWriter, Disk, FileSet, Result, StorageError};
use rand::RngExt;

use crate::harness::{DIRECTORY, Harness};
use crate::model::run_random_operations;

#[test]
fn bit_flip_is_detected_or_harmless() -> Result<()> {
    let mut detected_count = 0;
    for seed in 0..100 {
        let mut harness = create_populated_harness(seed)?;
        harness.disk.flip_random_bit(Path::new(DIRECTORY));
        if let Err(error) = harness
            .restart_store()
            .and_then(|()| harness.verify_all_groups())
        {
            assert!(error.is_corrupt(), "seed={seed}: {error}");
            detected_count += 1;
        }
    }
    assert!(detected_count > 90, "detected_count={detected_count}");
    Ok(())
}

#[test]
fn mutated_run_with_valid_checksums_never_panics() -> Result<()> {
    let mut detected_count = 0;
    for seed in 0..400 {
        let mut harness = create_populated_harness(seed)?;
        let file_ids = &harness.commit.file_ids;
        let path = FileSet::get_path(
            Path::new(DIRECTORY),
            file_ids[seed as usize % file_ids.len()],
        );
        let reader = BlockReader::open(&harness.disk, &path)?;
        let mut content = Vec::new();
        reader.read_into_vec(0, reader.size_bytes(), &mut content)?;
        mutate_bytes(&mut content, 20, &mut harness.rng);
        let mut writer = BlockWriter::create(&harness.disk, &path)?;
        writer.append(&content)?;
        writer.finish()?;
        harness.disk.sync_directory(Path::new(DIRECTORY)).unwrap();
        detected_count += usize::from(run_all_operations(&mut harness).is_err());
    }
    assert!(detected_count > 100, "detected_count={detected_count}");
    Ok(())
}

#[test]
fn mutated_state_never_panics() -> Result<()> {
    let mut harness = create_populated_harness(0)?;
    let state = harness.commit.state.clone().unwrap();
    let mut detected_count = 0;
    for _ in 0..300 {
        mutate_bytes(
            harness.commit.state.insert(state.clone()),
            3,
            &mut harness.rng,
        );
        detected_count += usize::from(run_all_operations(&mut harness).is_err());
    }
    assert!(detected_count > 100, "detected_count={detected_count}");
    Ok(())
}

#[test]
fn unknown_version_is_refused() -> Result<()> {
    let mut harness = Harness::new(0, 1 << 20)?;
    harness.commit.state = Some(vec![2, 0, 0]);
    assert!(matches!(
        harness.restart_store(),
        Err(StorageError::UnsupportedVersion { version: 2, .. })
    ));
    Ok(())
}

fn create_populated_harness(seed: u64) -> Result<Harness> {
    let mut harness = Harness::new(seed, 1 << 20)?;
    run_random_operations(&mut harness, 300)?;
    harness.commit_checkpoint()?;
    Ok(harness)
}

fn mutate_bytes(bytes: &mut Vec<u8>, max_mutation_count: usize, rng: &mut impl RngExt) {
    for _ in 0..rng.random_range(1..=max_mutation_count) {
        let index = rng.random_range(0..bytes.len());
        bytes[index] = [0, 0xff, rng.random()][rng.random_range(0..3)];
    }
    if rng.random_bool(0.1) {
        bytes.truncate(rng.random_range(0..bytes.len()));
    }
}

/// Reaches every decoder, without comparing answers with the model.
fn run_all_operations(harness: &mut Harness) -> Result<()> {
    harness.restart_store()?;
    for (index, &key) in harness.groups.keys().enumerate().take(70) {
        harness.store.insert_layer(key, true, b"record", 1)?;
        harness
            .store
            .read_group(key, 0, 1 << 20, &mut RecordBuffer::default())?;
        if index % 2 == 0 {
            harness.store.remove_group(key)?;
        }
        harness.store.write_checkpoint()?;
    }
    harness.finish_maintenance()
}
