//! Bounds the descriptors that readers retain, because a node may have more files than it can open.

use std::io;
use std::path::Path;
use std::sync::{Arc, OnceLock};

use crate::disk::{Disk, File};

/// Entitles its holder to keep one file open.
#[derive(Debug, Default)]
pub struct DescriptorPermit {
    _token: Arc<()>,
}

/// Counts the existing permits, each of which holds a clone of the token.
#[derive(Debug, Default)]
pub(crate) struct DescriptorBudget(Arc<()>);

impl DescriptorBudget {
    /// Returns a permit unless `max_count` exist.
    pub fn acquire_permit(&self, max_count: usize) -> Option<DescriptorPermit> {
        let token = self.0.clone();
        (Arc::strong_count(&token) - 1 <= max_count).then_some(DescriptorPermit { _token: token })
    }
}

/// A durable, immutable file that is opened for each access until a permit is available.
/// It must keep its path while it is in use.
#[derive(Debug)]
pub(crate) struct ReopenableFile {
    disk: Arc<dyn Disk>,
    path: Arc<Path>,
    size_bytes: u64,
    retained: OnceLock<(Arc<dyn File>, DescriptorPermit)>,
}

impl ReopenableFile {
    /// `file` is the open file at `path`, and has `size_bytes`.
    pub fn new(
        disk: Arc<dyn Disk>,
        path: Arc<Path>,
        size_bytes: u64,
        file: &Arc<dyn File>,
    ) -> Self {
        let this = Self {
            disk,
            path,
            size_bytes,
            retained: OnceLock::new(),
        };
        this.retain_if_permitted(file);
        this
    }

    pub fn get_or_open_file(&self) -> io::Result<Arc<dyn File>> {
        if let Some((file, _)) = self.retained.get() {
            return Ok(file.clone());
        }
        let file = reopen_file(&*self.disk, &self.path, self.size_bytes)?;
        self.retain_if_permitted(&file);
        Ok(file)
    }

    fn retain_if_permitted(&self, file: &Arc<dyn File>) {
        if let Some(permit) = self.disk.acquire_descriptor_permit() {
            self.retained.get_or_init(|| (file.clone(), permit));
        }
    }
}

/// Opens the file at `path`, which had `expected_bytes` when it was closed.
pub(crate) fn reopen_file(
    disk: &dyn Disk,
    path: &Path,
    expected_bytes: u64,
) -> io::Result<Arc<dyn File>> {
    let file = disk.open_file(path)?;
    match file.get_size()? {
        size_bytes if size_bytes == expected_bytes => Ok(file),
        size_bytes => Err(io::Error::other(format!(
            "the reopened file has {size_bytes} bytes, expected {expected_bytes}"
        ))),
    }
}
