//! A file lives exactly as long as its owner or the committed checkpoint needs it.

use std::sync::Arc;

use asterism_storage::{FileId, FileSet, MemoryDisk, Result};

#[test]
fn committed_file_is_removed_only_by_next_commit() -> Result<()> {
    let files = FileSet::open(Arc::new(MemoryDisk::new(0)), "set".into(), &[])?;
    let [committed, uncommitted] = [create_empty_file(&files)?, create_empty_file(&files)?];
    files.commit(&[committed])?;
    files.retire_file(committed)?;
    files.retire_file(uncommitted)?;
    assert!(files.open_file(committed).is_ok());
    assert!(files.open_file(uncommitted).is_err());
    files.commit(&[])?;
    assert!(files.open_file(committed).is_err());
    Ok(())
}

#[test]
fn pinned_file_is_removed_only_after_its_last_pin_and_a_commit() -> Result<()> {
    let files = FileSet::open(Arc::new(MemoryDisk::new(0)), "set".into(), &[])?;
    let ids @ [replaced, committed] = [create_empty_file(&files)?, create_empty_file(&files)?];
    files.commit(&ids)?;
    (0..2).for_each(|_| files.pin_files(&ids));
    files.retire_file(replaced)?;
    files.commit(&[committed])?;
    files.retire_file(committed)?;
    files.unpin_files(&ids)?;
    assert!(files.open_file(replaced).is_ok());
    files.unpin_files(&ids)?;
    assert!(files.open_file(replaced).is_err());
    assert!(files.open_file(committed).is_ok());
    Ok(())
}

#[test]
fn open_keeps_only_committed_files() -> Result<()> {
    let disk = Arc::new(MemoryDisk::new(0));
    let files = FileSet::open(disk.clone(), "set".into(), &[])?;
    let [uncommitted, committed] = [create_empty_file(&files)?, create_empty_file(&files)?];
    files.sync()?;
    disk.lose_power();
    let files = FileSet::open(disk, "set".into(), &[committed])?;
    assert!(files.open_file(committed).is_ok());
    assert!(files.open_file(uncommitted).is_err());
    assert!(create_empty_file(&files)? > committed);
    Ok(())
}

fn create_empty_file(files: &FileSet) -> Result<FileId> {
    let (id, writer) = files.create_file()?;
    writer.finish().map(|_| id)
}
