//! The two disks behave alike, and the simulated one loses only what a real one may lose.

use std::collections::BTreeSet;
use std::io::{ErrorKind, Result};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use asterism_storage::{Disk, MemoryDisk, OsDisk};

#[test]
fn os_disk_follows_disk_interface() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let root = directory.path().join("new/root");
    check_disk_interface(&OsDisk::new(&root)?)?;
    assert_eq!(
        root.join("file").metadata()?.permissions().mode() & 0o777,
        0o600
    );
    Ok(())
}

#[test]
fn memory_disk_follows_disk_interface() -> Result<()> {
    check_disk_interface(&MemoryDisk::new(0))
}

#[test]
fn power_loss_keeps_synced_bytes_and_tears_the_rest() -> Result<()> {
    let run_scenario = |seed| {
        let disk = MemoryDisk::new(seed);
        let file = disk.create_file(Path::new("log"))?;
        file.write_at(0, &[1; 700])?;
        file.sync()?;
        disk.sync_directory(Path::new(""))?;
        file.write_at(700, &[2; 3000])?;
        disk.lose_power();
        assert!(file.write_at(0, &[3]).is_err(), "seed={seed}");
        read_file(&disk, "log")
    };
    let outcomes = (0..50).map(run_scenario).collect::<Result<Vec<_>>>()?;
    assert_eq!(
        outcomes,
        (0..50).map(run_scenario).collect::<Result<Vec<_>>>()?
    );
    assert!(
        outcomes
            .iter()
            .all(|content| content.starts_with(&[1; 700]))
    );
    assert!(outcomes.iter().any(|content| content.len() == 700));
    assert!(outcomes.iter().any(|content| content.ends_with(&[2; 3000])));
    assert!(
        outcomes
            .iter()
            .any(|content| content.windows(2).any(|pair| pair == [0, 2]))
    );
    Ok(())
}

#[test]
fn power_loss_may_undo_each_unsynced_directory_change() -> Result<()> {
    let mut outcomes = BTreeSet::new();
    for seed in 0..50 {
        let disk = MemoryDisk::new(seed);
        disk.create_file(Path::new("old"))?;
        disk.sync_directory(Path::new(""))?;
        disk.remove_file(Path::new("old"))?;
        disk.create_file(Path::new("new"))?.sync()?;
        disk.lose_power();
        outcomes.insert(disk.list_directory(Path::new(""))?.join(","));
    }
    assert_eq!(Vec::from_iter(outcomes), ["", "new", "new,old", "old"]);
    Ok(())
}

#[test]
fn injected_faults_do_not_affect_deep_copy() -> Result<()> {
    let disk = MemoryDisk::new(0);
    let file = disk.create_file(Path::new("file"))?;
    file.write_at(0, &[0; 2])?;
    let copy = disk.create_deep_copy();
    disk.flip_bit(Path::new("file"), 9)?;
    disk.set_capacity(Some(3));
    file.write_at(2, &[7])?;
    assert_eq!(
        file.write_at(3, &[7]).unwrap_err().kind(),
        ErrorKind::StorageFull
    );
    disk.set_sync_failure(true);
    assert!(file.sync().is_err());
    disk.set_operation_limit(Some(1));
    file.write_at(0, &[5])?;
    assert!(file.write_at(0, &[6]).is_err());
    assert_eq!(read_file(&disk, "file")?, [5, 2, 7]);
    assert_eq!(read_file(&copy, "file")?, [0, 0]);
    Ok(())
}

fn check_disk_interface(disk: &dyn Disk) -> Result<()> {
    assert_eq!(
        disk.create_file(Path::new("a/b/x")).unwrap_err().kind(),
        ErrorKind::NotFound
    );
    disk.create_directory(Path::new("a/b"))?;
    let replaced = disk.create_file(Path::new("a/b/x"))?;
    replaced.write_at(1, b"old")?;
    let file = disk.create_file(Path::new("a/b/x"))?;
    file.write_at(0, b"newer")?;
    file.set_size(3)?;
    let mut buffer = [9; 4];
    assert_eq!(
        file.read_at(0, &mut buffer).unwrap_err().kind(),
        ErrorKind::UnexpectedEof
    );
    replaced.read_at(0, &mut buffer)?;
    assert_eq!(&buffer, b"\0old");

    disk.create_file(Path::new("file"))?;
    disk.rename(Path::new("a/b/x"), Path::new("a/b/y"))?;
    disk.rename(Path::new("a/b"), Path::new("a/c"))?;
    assert_eq!(read_file(disk, "a/c/y")?, b"new");
    assert_eq!(disk.list_directory(Path::new(""))?, ["a", "file"]);
    assert_eq!(
        disk.list_files(Path::new(""))?,
        ["a/c/y", "file"].map(Path::new)
    );

    for _ in 0..2 {
        disk.remove_directory(Path::new("a"))?;
        disk.remove_file(Path::new("a/c/y"))?;
    }
    assert!(disk.list_directory(Path::new("a"))?.is_empty());
    assert!(disk.list_files(Path::new("a"))?.is_empty());
    assert!(disk.get_available_bytes()? > 0);
    Ok(())
}

fn read_file(disk: &dyn Disk, path: &str) -> Result<Vec<u8>> {
    let file = disk.open_file(Path::new(path))?;
    let mut content = vec![0; file.get_size()? as usize];
    file.read_at(0, &mut content)?;
    Ok(content)
}
