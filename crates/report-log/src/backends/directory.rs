//! A store in a directory, which may be a shared mount.
//!
//! An object is created by an fsync of a temporary file `KEY#N`, a hard link and an fsync of the
//! directory. `object_store` is not used: it writes through the page cache, its listing is unordered,
//! and its deletion is not durable and misses the temporary files of a crashed writer.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Read};
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;

use super::close_space::VolumeSpace;
use super::{convert_error, limit_duration};
use crate::keys::is_epoch_object_key;
use crate::object::allocate_aligned_buffer;
use crate::store::{ObjectEntry, Store, StoreError, StoreRequest, StoreResponse};

/// A request to a hung mount keeps its thread and its content after its timeout.
const MAX_RUNNING_COUNT: usize = 48;

pub(super) struct DirectoryStore {
    root: PathBuf,
    permits: Arc<Semaphore>,
    /// The device that had the root at the first request.
    first_device: Arc<OnceLock<u64>>,
    /// The device of the node's data directory.
    data_device: Option<u64>,
}

impl DirectoryStore {
    pub fn new(root: PathBuf, data_device: Option<u64>) -> Self {
        Self {
            root,
            permits: Arc::new(Semaphore::new(MAX_RUNNING_COUNT)),
            first_device: Arc::default(),
            data_device,
        }
    }

    async fn run_request(&self, request: StoreRequest) -> Result<StoreResponse> {
        let permit = limit_duration(0, async { Ok(self.permits.clone().acquire_owned().await?) });
        let (permit, root) = (permit.await?, self.root.clone());
        let (first_device, data_device) = (self.first_device.clone(), self.data_device);
        let size_bytes = match &request {
            StoreRequest::Create { content, .. } => Some(content.len() as u64),
            StoreRequest::DeleteAll { .. } => None,
            _ => Some(0),
        };
        let task = spawn_blocking(move || {
            let _permit = permit;
            guard_root(&root, &first_device, |root| {
                execute_request(root, data_device, request)
            })
        });
        match size_bytes {
            Some(size_bytes) => limit_duration(size_bytes, async { task.await? }).await,
            None => task.await?,
        }
    }
}

#[async_trait::async_trait]
impl Store for DirectoryStore {
    async fn execute_request(&self, request: StoreRequest) -> Result<StoreResponse, StoreError> {
        (self.run_request(request).await)
            .with_context(|| format!("report_log.directory {}", self.root.display()))
            .map_err(convert_error)
    }
}

/// Returns the result of `operation` only if the log's directory was at `root` before and after it.
/// Without that directory, a missing object would prove nothing, and a written one would be lost.
fn guard_root<T>(
    root: &Path,
    first_device: &OnceLock<u64>,
    operation: impl FnOnce(&Path) -> io::Result<T>,
) -> Result<T> {
    let root = fs::canonicalize(root)?;
    let read_identity = || fs::metadata(&root).map(|metadata| (metadata.dev(), metadata.ino()));
    let identity = read_identity()?;
    ensure!(
        identity.0 == *first_device.get_or_init(|| identity.0)
            || fs::read_dir(&root)?.next().is_some(),
        "it is empty and on another device than before, like a mount point without its mount"
    );
    let result = operation(&root);
    ensure!(
        read_identity()? == identity,
        "it was replaced during the request"
    );
    Ok(result?)
}

fn execute_request(
    root: &Path,
    data_device: Option<u64>,
    request: StoreRequest,
) -> io::Result<StoreResponse> {
    match request {
        StoreRequest::Create { key, content } => {
            return create_object(root, data_device, &key, &content);
        }
        StoreRequest::Read { key } => {
            let content = ignore_missing(read_object(&root.join(key)))?;
            return Ok(StoreResponse::Object(content));
        }
        StoreRequest::Find { key } => {
            let size_bytes = ignore_missing(fs::metadata(root.join(&key)))?.map(|own| own.len());
            let entry = size_bytes.map(|size_bytes| ObjectEntry { key, size_bytes });
            return Ok(StoreResponse::Entries(Vec::from_iter(entry)));
        }
        StoreRequest::List {
            prefix,
            start_after,
            max_count,
        } => {
            let mut entries = Vec::new();
            let (prefix, start_after) = (format!("{prefix}/"), start_after.unwrap_or_default());
            list_directory(root, &prefix, &start_after, max_count, &mut entries)?;
            return Ok(StoreResponse::Entries(entries));
        }
        StoreRequest::Delete { keys } => {
            for path in keys.iter().map(|key| root.join(key)) {
                ignore_missing(fs::remove_file(&path))?;
                sync_parents(root, &path)?;
            }
        }
        StoreRequest::Erase { key } => erase_object(root, &root.join(key))?,
        StoreRequest::DeleteAll { prefix } => {
            delete_directory(root, &prefix)?;
            sync_parents(root, &root.join(prefix))?;
        }
    }
    Ok(StoreResponse::Done)
}

fn create_object(
    root: &Path,
    data_device: Option<u64>,
    key: &str,
    content: &[u8],
) -> io::Result<StoreResponse> {
    let path = &root.join(key);
    let (file, temporary_path) = create_temporary_file(root, path)?;
    let link_file = || {
        let offset = transfer_blocks(&file, content.as_ptr_range(), |size_bytes| {
            file.write_all_at(&content[..size_bytes], 0)
        })?;
        file.write_all_at(&content[offset..], offset as u64)?;
        file.sync_all()?;
        if let Some(space) = VolumeSpace::measure_volume(&file, data_device) {
            space.check_object(root, key, content)?;
        }
        fs::hard_link(&temporary_path, path)
    };
    let result = link_file();
    // The deletion of its epoch removes a file that remains.
    let _ = fs::remove_file(&temporary_path);
    match result {
        Ok(()) => {
            File::open(path.parent().unwrap_or(root))?.sync_all()?;
            Ok(StoreResponse::Done)
        }
        // The write that has linked the file may not have reached its fsync.
        Err(error) if error.kind() == ErrorKind::AlreadyExists && path.is_file() => {
            sync_parents(root, path)?;
            Ok(match read_object(path)? == content {
                true => StoreResponse::Done,
                false => StoreResponse::AlreadyExists,
            })
        }
        Err(error) => Err(error),
    }
}

fn read_object(path: &Path) -> io::Result<Bytes> {
    let file = File::open(path)?;
    let size_bytes = file.metadata()?.len() as usize;
    let mut content = allocate_aligned_buffer(size_bytes);
    content.resize(size_bytes, 0);
    let offset = transfer_blocks(&file, content.as_ptr_range(), |size_bytes| {
        file.read_exact_at(&mut content[..size_bytes], 0)
    })?;
    file.read_exact_at(&mut content[offset..], offset as u64)?;
    Ok(content.freeze())
}

/// Creates `path#N` with the first unused N, and durably creates its missing parents below `root`.
fn create_temporary_file(root: &Path, path: &Path) -> io::Result<(File, PathBuf)> {
    let (mut number, mut has_parents) = (1, false);
    loop {
        let mut temporary_path = path.as_os_str().to_owned();
        temporary_path.push(format!("#{number}"));
        match File::create_new(&temporary_path) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => number += 1,
            Err(error) if error.kind() == ErrorKind::NotFound && !has_parents => {
                create_parents(root, path)?;
                sync_parents(root, path)?;
                has_parents = true;
            }
            result => return Ok((result?, temporary_path.into())),
        }
    }
}

/// Never creates `root`, which may be a mount that has just vanished.
fn create_parents(root: &Path, path: &Path) -> io::Result<()> {
    let parents = Vec::from_iter(path.ancestors().skip(1).take_while(|&own| own != root));
    for directory in parents.into_iter().rev() {
        match fs::create_dir(directory) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
            result => result?,
        }
    }
    Ok(())
}

/// If `buffer` is large and aligned, passes the size of its whole blocks to `transfer` while `file`
/// bypasses the page cache. Returns the transferred size. An object is read at most once, so its
/// pages would only displace those of the shards.
#[cfg(target_os = "linux")]
fn transfer_blocks(
    file: &File,
    buffer: Range<*const u8>,
    transfer: impl FnOnce(usize) -> io::Result<()>,
) -> io::Result<usize> {
    use asterism_storage::DIRECT_IO_ALIGNMENT_BYTES;
    use rustix::fs::{OFlags, fcntl_setfl};

    /// Below this size, the second request to the device costs more than the pages.
    const MIN_DIRECT_BYTES: usize = 128 << 10;
    let buffer_bytes = buffer.end.addr() - buffer.start.addr();
    let size_bytes = buffer_bytes - buffer_bytes % DIRECT_IO_ALIGNMENT_BYTES;
    if size_bytes < MIN_DIRECT_BYTES
        || !(buffer.start.addr()).is_multiple_of(DIRECT_IO_ALIGNMENT_BYTES)
        || fcntl_setfl(file, OFlags::DIRECT).is_err()
    {
        return Ok(0);
    }
    let result = transfer(size_bytes);
    fcntl_setfl(file, OFlags::empty())?;
    match result {
        // The device needs a larger alignment.
        Err(error) if error.kind() == ErrorKind::InvalidInput => Ok(0),
        result => result.map(|()| size_bytes),
    }
}

#[cfg(not(target_os = "linux"))]
fn transfer_blocks(
    _file: &File,
    _buffer: Range<*const u8>,
    _transfer: impl FnOnce(usize) -> io::Result<()>,
) -> io::Result<usize> {
    Ok(0)
}

/// Appends the objects below `prefix`, which ends with a separator, until `entries` is full.
fn list_directory(
    root: &Path,
    prefix: &str,
    start_after: &str,
    max_count: usize,
    entries: &mut Vec<ObjectEntry>,
) -> io::Result<()> {
    let mut keys = Vec::new();
    for entry in ignore_missing(fs::read_dir(root.join(prefix)))?
        .into_iter()
        .flatten()
    {
        let entry = entry?;
        // The separator gives a directory the rank of its keys.
        let suffix = if entry.file_type()?.is_dir() { "/" } else { "" };
        if let Some(name) = entry
            .file_name()
            .to_str()
            .filter(|name| !name.contains('#'))
        {
            keys.push(format!("{prefix}{name}{suffix}"));
        }
    }
    keys.retain(|key| {
        key.as_str() > start_after || key.ends_with('/') && start_after.starts_with(key)
    });
    keys.sort_unstable();
    for key in keys {
        if entries.len() >= max_count {
            break;
        }
        if key.ends_with('/') {
            list_directory(root, &key, start_after, max_count, entries)?;
        } else if let Some(metadata) = ignore_missing(fs::metadata(root.join(&key)))? {
            let size_bytes = metadata.len();
            entries.push(ObjectEntry { key, size_bytes });
        }
    }
    Ok(())
}

/// Removes the log's files below `prefix`, and each directory that is then empty.
fn delete_directory(root: &Path, prefix: &str) -> io::Result<()> {
    let path = root.join(prefix);
    let Some(entries) = ignore_missing(fs::read_dir(&path))? else {
        return Ok(());
    };
    for entry in entries {
        let entry = entry?;
        let Some(key) = (entry.file_name().to_str()).map(|name| format!("{prefix}/{name}")) else {
            continue;
        };
        if entry.file_type()?.is_dir() {
            delete_directory(root, &key)?;
        } else if key.split('#').next().is_some_and(is_epoch_object_key) {
            ignore_missing(fs::remove_file(entry.path()))?;
        }
    }
    match fs::remove_dir(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        // Other files remain, so the removals become durable only through this directory.
        Err(_) => File::open(&path)?.sync_all(),
        Ok(()) => Ok(()),
    }
}

/// Overwrites and removes the file at `path`, and the temporary files of its interrupted writes.
fn erase_object(root: &Path, path: &Path) -> io::Result<()> {
    let (directory, name) = (path.parent().unwrap_or(root), path.file_name());
    for entry in ignore_missing(fs::read_dir(directory))?
        .into_iter()
        .flatten()
    {
        let path = entry?.path();
        let stem = path
            .file_name()
            .and_then(|name| name.to_str()?.split('#').next());
        if stem == name.and_then(|name| name.to_str())
            && let Some(mut file) = ignore_missing(File::options().write(true).open(&path))?
        {
            io::copy(&mut io::repeat(0).take(file.metadata()?.len()), &mut file)?;
            file.sync_all()?;
            ignore_missing(fs::remove_file(path))?;
        }
    }
    sync_parents(root, path)
}

/// Makes the existence or the absence of `path` durable.
fn sync_parents(root: &Path, path: &Path) -> io::Result<()> {
    let parents = path.ancestors().skip(1);
    for directory in parents.take_while(|directory| directory.starts_with(root)) {
        ignore_missing(File::open(directory).and_then(|directory| directory.sync_all()))?;
    }
    Ok(())
}

fn ignore_missing<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn root_that_vanishes_during_a_request_is_an_error_and_is_not_created_again() {
        let (key, content) = ("a/b".to_owned(), Bytes::new());
        for request in [
            StoreRequest::Read { key: key.clone() },
            StoreRequest::DeleteAll { prefix: "a".into() },
            StoreRequest::Create { key, content },
        ] {
            let parent = tempfile::tempdir().unwrap();
            let root = parent.path().join("log");
            fs::create_dir(&root).unwrap();
            let result = guard_root(&root, &OnceLock::new(), |root| {
                fs::rename(root, parent.path().join("moved"))?;
                execute_request(root, None, request)
            });
            assert!(result.is_err() && !root.exists(), "{result:?}");
        }
    }

    #[test]
    fn empty_root_on_another_device_is_an_error() {
        let directory = tempfile::tempdir().unwrap();
        let other_device = OnceLock::from(!fs::metadata(&directory).unwrap().dev());
        assert!(guard_root(directory.path(), &other_device, |_| Ok(())).is_err());
        fs::create_dir(directory.path().join("facts")).unwrap();
        assert!(guard_root(directory.path(), &other_device, |_| Ok(())).is_ok());
    }

    #[test]
    fn large_object_is_stored_unchanged_at_any_alignment_and_size() {
        let directory = tempfile::tempdir().unwrap();
        let buffer = Vec::from_iter((0..300_000).map(|index| (index % 251) as u8));
        let aligned_index = buffer.as_ptr().addr().wrapping_neg() % 4096;
        for (shift_bytes, size_bytes) in [(0, 256 << 10), (0, 200_001), (1, 256 << 10)] {
            let content = &buffer[aligned_index + shift_bytes..][..size_bytes];
            let key = format!("{shift_bytes}/{size_bytes}");
            let path = directory.path().join(&key);
            let response = create_object(directory.path(), None, &key, content).unwrap();
            assert_eq!(response, StoreResponse::Done);
            assert!(fs::read(&path).unwrap() == content);
            assert!(read_object(&path).unwrap() == content);
        }
    }
}
