//! A vector that spills to a scratch file.

use std::path::Path;
use std::sync::Arc;

use asterism_storage::{Disk, FileSet, MemoryDisk, Result, SpillVec};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

const MIB: usize = 1 << 20;
/// The elements of 4 MiB, and an incomplete page.
const LENGTH: usize = 4 * MIB / 8 + 5;

fn create_vector(disk: &MemoryDisk, limit_bytes: usize) -> Result<SpillVec<u64>> {
    let files = FileSet::open(Arc::new(disk.clone()), "set".into(), &[])?;
    Ok(SpillVec::new_zeroed(&files, LENGTH, limit_bytes))
}

#[test]
fn elements_equal_those_of_a_vec_under_changing_limits() -> Result<()> {
    for open_file_limit in [None, Some(1)] {
        let disk = MemoryDisk::new(0);
        disk.set_open_file_limit(open_file_limit);
        let (mut vector, mut expected) = (create_vector(&disk, 0)?, vec![0; LENGTH]);
        let mut rng = StdRng::seed_from_u64(1);
        for limit_mib in [0, 3, 8, 3, 4, 0, 8, 0] {
            while vector.limit_memory(limit_mib * MIB)? {}
            let resident_bytes = size_of_val(vector.resident());
            assert!(
                resident_bytes <= limit_mib.max(2) * MIB,
                "limit_mib={limit_mib}"
            );
            assert_eq!(resident_bytes == 8 * expected.len(), limit_mib == 8);
            for _ in 0..3000 {
                let (index, value) = (rng.random_range(0..expected.len()), rng.random());
                vector.update_element(index, |element| *element ^= value)?;
                expected[index] ^= value;
                vector.push_element(value)?;
                expected.push(value);
            }
            let actual = (0..vector.len()).map(|index| vector.read_element(index));
            assert!(
                actual.collect::<Result<Vec<_>>>()? == expected,
                "limit_mib={limit_mib}"
            );
        }
        vector.remove_file()?;
        assert!(disk.list_files(Path::new("set")).unwrap().is_empty());
    }
    Ok(())
}

#[test]
fn damaged_page_is_an_error_but_no_damage_of_the_set() -> Result<()> {
    let disk = MemoryDisk::new(0);
    let mut vector = create_vector(&disk, usize::MAX)?;
    vector.limit_memory(0)?;
    let file = disk.open_file(&disk.list_files(Path::new("set")).unwrap()[0]);
    file.unwrap().write_at(3 << 20, &[1]).unwrap();
    let error = vector.read_element(3 * MIB / 8).unwrap_err();
    assert!(error.to_string().contains("checksum mismatch"), "{error}");
    assert!(!error.is_corrupt());
    Ok(())
}

#[test]
fn short_disk_gets_no_spill() -> Result<()> {
    let disk = MemoryDisk::new(0);
    disk.set_capacity(Some(5 << 20));
    let mut vector = create_vector(&disk, 0)?;
    vector.limit_memory(0)?;
    assert_eq!(vector.resident().len(), LENGTH);
    Ok(())
}
