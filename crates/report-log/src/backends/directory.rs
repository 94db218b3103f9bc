//! A store in a directory, which may be a shared mount.
//!
//! `object_store` creates an object by an fsync of a temporary file `KEY#N`, a hard link and an fsync
//! of the directory. This module does the rest itself, because the library's listing is unordered,
//! and its deletion is not durable and misses the temporary files of a crashed writer.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Read};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use object_store::local::LocalFileSystem;
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;

use super::{convert_error, create_object, limit_duration};
use crate::store::{ObjectEntry, Store, StoreError, StoreRequest, StoreResponse};

/// A request to a hung mount keeps its thread and its content after its timeout.
const MAX_RUNNING_COUNT: usize = 24;

pub(super) struct DirectoryStore {
    root: PathBuf,
    permits: Arc<Semaphore>,
}

impl DirectoryStore {
    pub fn new(root: PathBuf) -> Self {
        Self {
            root,
            permits: Arc::new(Semaphore::new(MAX_RUNNING_COUNT)),
        }
    }

    async fn run_request(&self, request: StoreRequest) -> Result<StoreResponse> {
        let permit = limit_duration(0, async { Ok(self.permits.clone().acquire_owned().await?) });
        let (permit, root) = (permit.await?, self.root.clone());
        let size_bytes = match &request {
            StoreRequest::Create { content, .. } => Some(content.len() as u64),
            StoreRequest::DeleteAll { .. } => None,
            _ => Some(0),
        };
        let runtime = tokio::runtime::Handle::current();
        let task = spawn_blocking(move || {
            let _permit = permit;
            // Without the root, a missing object would prove nothing.
            let root = fs::canonicalize(root)?;
            let StoreRequest::Create { key, content } = request else {
                return Ok(execute_request(&root, request)?);
            };
            let store = LocalFileSystem::new_with_prefix(&root)?.with_fsync(true);
            let response =
                runtime.block_on(create_object(&store, &key.as_str().into(), content))?;
            // The write that has linked the file may not have reached its fsync.
            if response == StoreResponse::AlreadyExists {
                sync_parents(&root, &root.join(key))?;
            }
            Ok(response)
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

fn execute_request(root: &Path, request: StoreRequest) -> io::Result<StoreResponse> {
    match request {
        StoreRequest::Create { .. } => unreachable!("the library creates objects"),
        StoreRequest::Read { key } => {
            let content = ignore_missing(fs::read(root.join(key)))?;
            return Ok(StoreResponse::Object(content.map(Into::into)));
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
            let path = root.join(prefix);
            ignore_missing(fs::remove_dir_all(&path))?;
            sync_parents(root, &path)?;
        }
    }
    Ok(StoreResponse::Done)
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
