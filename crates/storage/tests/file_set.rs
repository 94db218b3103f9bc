//! A file lives exactly as long as its owner or the committed checkpoint needs it.

use std::sync::Arc;

use asterism_storage::{BlockReader, BlockWriter, FileId, FileSet, MemoryDisk, Result};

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

/// Returns a set with `file_count` files, each holding its index, and their readers.
fn create_numbered_files(
    disk: &MemoryDisk,
    file_count: u8,
) -> Result<(FileSet, Vec<(FileId, BlockReader)>)> {
    let files = FileSet::open(Arc::new(disk.clone()), "set".into(), &[])?;
    let readers = (0..file_count).map(|index| {
        let (id, mut writer) = files.create_file()?;
        writer.append(&[index])?;
        Ok((id, writer.finish()?))
    });
    let readers = readers.collect::<Result<_>>()?;
    Ok((files, readers))
}

fn read_first_byte(reader: &BlockReader) -> Result<u8> {
    let mut buffer = [0];
    reader.read_at(0, &mut buffer).map(|()| buffer[0])
}

#[test]
fn set_has_more_readers_than_the_open_file_limit() -> Result<()> {
    let disk = MemoryDisk::new(0);
    disk.set_open_file_limit(Some(8));
    let (files, mut readers) = create_numbered_files(&disk, 50)?;
    let opened_readers = readers.iter().map(|&(id, _)| files.open_file(id));
    let opened_readers = opened_readers.collect::<Result<Vec<_>>>()?;
    for index in 0..50 {
        assert_eq!(read_first_byte(&readers[index].1)?, index as u8);
        assert_eq!(read_first_byte(&opened_readers[index])?, index as u8);
    }
    assert_eq!(disk.count_open_files(), 2);

    // The permits of dropped readers pass to those that are read next.
    readers.clear();
    assert_eq!(disk.count_open_files(), 0);
    read_first_byte(&opened_readers[49])?;
    disk.set_open_file_limit(Some(0));
    assert_eq!(read_first_byte(&opened_readers[49])?, 49);
    Ok(())
}

#[test]
fn failure_to_reopen_a_file_is_not_damage() -> Result<()> {
    let disk = MemoryDisk::new(0);
    disk.set_open_file_limit(Some(1));
    let (files, readers) = create_numbered_files(&disk, 1)?;
    let (id, reader) = &readers[0];
    let read_error = || {
        let error = read_first_byte(reader).unwrap_err();
        assert!(!error.is_corrupt() && error.get_unreadable_range().is_none());
        error
    };
    disk.set_open_file_limit(Some(0));
    assert!(read_error().is_descriptor_exhaustion());
    disk.set_open_file_limit(Some(1));
    assert_eq!(read_first_byte(reader)?, 0);

    files.retire_file(*id)?;
    read_error();
    let mut writer = BlockWriter::create(&disk, reader.path())?;
    writer.append(&[1, 2])?;
    writer.finish()?;
    read_error();
    Ok(())
}

#[test]
fn unfinished_files_fit_a_low_open_file_limit() {
    let disk = MemoryDisk::new(0);
    disk.set_open_file_limit(Some(8));
    let mut writers = Vec::new();
    for replica_index in 0..9 {
        let directory = replica_index.to_string().into();
        let files = FileSet::open(Arc::new(disk.clone()), directory, &[]).unwrap();
        writers.push(files.create_file().unwrap());
    }
}

#[test]
fn writers_that_sync_between_steps_share_one_descriptor() -> Result<()> {
    const STEP_BYTES: usize = 300_000;
    let disk = MemoryDisk::new(0);
    disk.set_open_file_limit(Some(1));
    let files = FileSet::open(Arc::new(disk.clone()), "set".into(), &[])?;
    let mut writers = [files.create_file()?.1, files.create_file()?.1];
    for step in 0..6 {
        let writer = &mut writers[usize::from(step % 2)];
        writer.append(&vec![step; STEP_BYTES])?;
        assert_eq!(disk.count_open_files(), 1);
        writer.sync()?;
    }
    for (first_step, writer) in (0..).zip(writers) {
        let mut content = Vec::new();
        (writer.finish()?).read_into_vec(0, 3 * STEP_BYTES as u64, &mut content)?;
        let steps = [0, 2, 4].map(|step| vec![first_step + step; STEP_BYTES]);
        assert!(content == steps.concat());
    }
    Ok(())
}
