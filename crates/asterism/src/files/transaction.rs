//! Makes a command's changes of several files all or nothing.
//!
//! Before each change, a [`Transaction`] appends the file's former content to the undo log in the
//! operator's directory. The commit deletes the log. If the command fails, it restores the files
//! itself, and if it is killed, the next command does. So a repetition starts from the same files as
//! the first attempt, and no command needs to recognize its own partial results.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File, TryLockError};
use std::io::{self, BufRead, BufReader, ErrorKind, Seek, Write};
use std::marker::PhantomData;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};

use super::{TEMPORARY_PREFIX, inject_fault, replace_file, sync_file, sync_parent_directory};

pub const UNDO_LOG_FILE: &str = ".undo-log";
const UNDO_LOG_VERSION: u32 = 1;

thread_local! {
    static ACTIVE_LOG: RefCell<Option<UndoLog>> = const { RefCell::new(None) };
}

/// The first line of the log.
#[derive(Serialize, Deserialize)]
struct Header {
    version: u32,
    command: String,
}

/// Each further line. A path inside the directory is relative to it, so the directory may move.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Record {
    /// `None` stands for a file that does not exist.
    File {
        path: PathBuf,
        former_hex: Option<String>,
        new_checksum: Option<u32>,
    },
    /// A directory that did not exist. Each of its entries has a record of its own.
    Directory(PathBuf),
    /// A directory that only the command uses.
    Staging(PathBuf),
}

/// The file's lock excludes other commands.
struct UndoLog {
    directory: PathBuf,
    file: File,
}

/// Covers the changes that this thread makes through [`super`]. Dropping it reverts them.
#[must_use]
pub struct Transaction {
    is_outermost: bool,
    _thread_bound: PhantomData<*const ()>,
}

impl Transaction {
    /// Waits for any other command that changes `directory`, so call it before reading the files.
    /// Inside another transaction, it is a part of that one.
    pub fn begin(directory: &Path) -> Result<Self> {
        let is_outermost = ACTIVE_LOG.with_borrow(Option::is_none);
        if is_outermost {
            let mut log = UndoLog::create(directory)
                .with_context(|| format!("cannot write to {}", directory.display()))?;
            log.revert_interrupted_command()?;
            log.file.set_len(0)?;
            ACTIVE_LOG.set(Some(log));
        }
        Ok(Self {
            is_outermost,
            _thread_bound: PhantomData,
        })
    }

    /// Call it after the command's last output, so that an exit status of 1 means "no change".
    pub fn commit(self) -> Result<()> {
        if self.is_outermost {
            ACTIVE_LOG.with_borrow(|log| log.as_ref().map_or(Ok(()), UndoLog::delete))?;
            ACTIVE_LOG.take();
        }
        Ok(())
    }
}

impl Drop for Transaction {
    fn drop(&mut self) {
        let Some(mut log) = self.is_outermost.then(|| ACTIVE_LOG.take()).flatten() else {
            return;
        };
        match (log.revert_changes()).and_then(|header| log.delete().map(|()| header)) {
            Ok(None) => {}
            Ok(Some(_)) => eprintln!("Reverted the changes of this command."),
            Err(error) => eprintln!(
                "Copy no file before the next command has reverted the changes of this one: {error:#}"
            ),
        }
    }
}

/// Runs `change_files` in a [`Transaction`].
pub fn run_transaction<T>(directory: &Path, change_files: impl FnOnce() -> Result<T>) -> Result<T> {
    let transaction = Transaction::begin(directory)?;
    let output = change_files()?;
    transaction.commit().map(|()| output)
}

/// Reverts the changes of a command that was killed in `directory`. It waits for no running one.
pub fn revert_interrupted_command(directory: &Path) -> Result<()> {
    let file = match File::open(directory.join(UNDO_LOG_FILE)) {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
            return Ok(());
        }
        result => result.with_context(|| format!("cannot read {UNDO_LOG_FILE}"))?,
    };
    match file.try_lock() {
        Err(TryLockError::WouldBlock) => return Ok(()),
        result => result?,
    }
    let directory = directory.to_owned();
    let mut log = UndoLog { directory, file };
    if log.is_linked()? {
        log.revert_interrupted_command()?;
        log.delete()?;
    }
    Ok(())
}

/// Precedes a change of `path` to `new_content`, which is `None` for a removal.
pub(super) fn record_file(path: &Path, new_content: Option<&[u8]>) -> Result<()> {
    append_record(path, |relative_path| {
        Ok(Record::File {
            path: relative_path,
            former_hex: read_content(path)?.map(hex::encode),
            new_checksum: new_content.map(crc32fast::hash),
        })
    })
}

pub(super) fn record_directory(path: &Path) -> Result<()> {
    append_record(path, |path| Ok(Record::Directory(path)))
}

pub(super) fn record_staging(path: &Path) -> Result<()> {
    append_record(path, |path| Ok(Record::Staging(path)))
}

/// Runs `fill_staging` without records, since a rollback deletes the staging directory as a whole.
pub(super) fn suspend_records<T>(fill_staging: impl FnOnce() -> T) -> T {
    let log = ACTIVE_LOG.take();
    let output = fill_staging();
    ACTIVE_LOG.set(log);
    output
}

fn append_record(path: &Path, create_record: impl FnOnce(PathBuf) -> Result<Record>) -> Result<()> {
    ACTIVE_LOG.with_borrow_mut(|log| {
        let Some(log) = log else { return Ok(()) };
        let path = std::path::absolute(path)?;
        let relative_path = path.strip_prefix(&log.directory).unwrap_or(&path);
        (log.append(&create_record(relative_path.to_owned())?))
            .with_context(|| format!("cannot write {}", log.get_path().display()))
    })
}

impl UndoLog {
    fn create(directory: &Path) -> io::Result<Self> {
        loop {
            let directory = std::path::absolute(directory)?;
            let file = (File::options().read(true).append(true).create(true))
                .mode(0o600)
                .open(directory.join(UNDO_LOG_FILE))?;
            if let Err(TryLockError::WouldBlock) = file.try_lock() {
                eprintln!("Waiting for another command in {}.", directory.display());
            }
            file.lock()?;
            let log = Self { directory, file };
            if log.is_linked()? {
                return Ok(log);
            }
        }
    }

    fn get_path(&self) -> PathBuf {
        self.directory.join(UNDO_LOG_FILE)
    }

    /// The previous holder of the lock may have deleted the file.
    fn is_linked(&self) -> io::Result<bool> {
        match self.get_path().metadata() {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
            result => Ok(result?.ino() == self.file.metadata()?.ino()),
        }
    }

    fn append(&mut self, record: &Record) -> Result<()> {
        inject_fault()?;
        let mut text = String::new();
        if self.file.metadata()?.len() == 0 {
            let arguments = std::env::args_os().skip(1);
            let arguments = arguments.map(|argument| argument.to_string_lossy().into_owned());
            text = serde_json::to_string(&Header {
                version: UNDO_LOG_VERSION,
                command: Vec::from_iter(arguments).join(" "),
            })? + "\n";
            sync_parent_directory(&self.get_path())?;
        }
        text += &(serde_json::to_string(record)? + "\n");
        self.file.write_all(text.as_bytes())?;
        Ok(sync_file(&self.file)?)
    }

    fn delete(&self) -> Result<()> {
        let path = self.get_path();
        delete_file(&path).with_context(|| format!("cannot remove {}", path.display()))
    }

    fn revert_interrupted_command(&mut self) -> Result<()> {
        let header = self.revert_changes().with_context(|| {
            format!(
                "cannot revert the changes of an interrupted command; to keep the files as they \
                 are, delete {}",
                self.get_path().display()
            )
        })?;
        if let Some(Header { command, .. }) = header {
            eprintln!("Reverted the changes of `asterism {command}`, which was interrupted.");
        }
        Ok(())
    }

    /// Returns `None` if the log has no change. An interrupted call can be repeated.
    fn revert_changes(&mut self) -> Result<Option<Header>> {
        self.file.rewind()?;
        let lines = BufReader::new(&self.file).split(b'\n');
        let mut lines = lines.collect::<io::Result<Vec<_>>>()?;
        // The last append may be partial. Its change has then not begun.
        lines.pop_if(|line| serde_json::from_slice::<serde::de::IgnoredAny>(line).is_err());
        let [header, records @ ..] = &lines[..] else {
            return Ok(None);
        };
        let header: Header = serde_json::from_slice(header)?;
        ensure!(
            header.version == UNDO_LOG_VERSION,
            "its version is {}, expected {UNDO_LOG_VERSION}",
            header.version
        );
        let mut changes = Changes::default();
        for line in records {
            changes.add_record(&self.directory, serde_json::from_slice(line)?)?;
        }
        if let Some(path) = changes.find_foreign_change()? {
            let command = header.command;
            bail!("{} has changed since `asterism {command}`", path.display());
        }
        changes.revert()?;
        Ok((!changes.files.is_empty()).then_some(header))
    }
}

#[derive(Default)]
struct Changes {
    files: BTreeMap<PathBuf, FileHistory>,
    directories: Vec<PathBuf>,
    staging_directories: Vec<PathBuf>,
}

struct FileHistory {
    former_content: Option<Vec<u8>>,
    /// One for each change by the command.
    checksums: Vec<Option<u32>>,
}

impl Changes {
    fn add_record(&mut self, directory: &Path, record: Record) -> Result<()> {
        match record {
            Record::File {
                path,
                former_hex,
                new_checksum,
            } => {
                let history = FileHistory {
                    former_content: former_hex.map(hex::decode).transpose()?,
                    checksums: Vec::new(),
                };
                let history = self.files.entry(directory.join(path)).or_insert(history);
                history.checksums.push(new_checksum);
            }
            Record::Directory(path) => self.directories.push(directory.join(path)),
            Record::Staging(path) => self.staging_directories.push(directory.join(path)),
        }
        Ok(())
    }

    /// Returns a file that a rollback would destroy: an operator's edit, or a started server's data.
    fn find_foreign_change(&self) -> Result<Option<PathBuf>> {
        for (path, history) in &self.files {
            let content = read_content(path)?;
            if content != history.former_content
                && !(history.checksums).contains(&content.as_deref().map(crc32fast::hash))
            {
                return Ok(Some(path.clone()));
            }
        }
        for directory in self.directories.iter().filter(|path| path.exists()) {
            for entry in directory.read_dir()? {
                let entry = entry?;
                let path = entry.path();
                if !self.files.contains_key(&path)
                    && !self.directories.contains(&path)
                    && !is_temporary(&entry)
                {
                    return Ok(Some(path));
                }
            }
        }
        Ok(None)
    }

    fn revert(&self) -> Result<()> {
        // The directories go first, which frees space on a full disk.
        for path in self.staging_directories.iter().chain(&self.directories) {
            if path.exists() {
                inject_fault()?;
                (fs::remove_dir_all(path).and_then(|()| sync_parent_directory(path)))
                    .with_context(|| format!("cannot remove {}", path.display()))?;
            }
        }
        // A killed write leaves its temporary file, which may have a secret.
        let directories = self.files.keys().filter_map(|path| path.parent());
        for directory in BTreeSet::from_iter(directories) {
            for entry in directory.read_dir().into_iter().flatten().flatten() {
                if is_temporary(&entry) {
                    let path = entry.path();
                    delete_file(&path)
                        .with_context(|| format!("cannot remove {}", path.display()))?;
                }
            }
        }
        for (path, FileHistory { former_content, .. }) in &self.files {
            if read_content(path)? != *former_content {
                match former_content {
                    Some(content) => replace_file(path, content),
                    None => delete_file(path),
                }
                .with_context(|| format!("cannot restore {}", path.display()))?;
            }
        }
        Ok(())
    }
}

fn is_temporary(entry: &fs::DirEntry) -> bool {
    (entry.file_name().to_string_lossy()).starts_with(TEMPORARY_PREFIX)
}

fn read_content(path: &Path) -> Result<Option<Vec<u8>>> {
    match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => (result.map(Some)).with_context(|| format!("cannot read {}", path.display())),
    }
}

pub(super) fn delete_file(path: &Path) -> io::Result<()> {
    inject_fault()?;
    fs::remove_file(path)?;
    sync_parent_directory(path)
}
