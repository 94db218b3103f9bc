//! The stores of `submit`, one per schedule. Backups omit them, so a marker beside each tells a lost
//! store from a new one.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use asterism_client::{BulkSubmitter, FileStore};
use asterism_protocol::ScheduleId;

use super::layout;
use crate::files::write_private_file;

const MARKER_TEXT: &str = "While this file exists, a missing submit/ counts as lost.\n";

/// The paths of one schedule's store.
pub struct SubmitStore {
    pub store_path: PathBuf,
    marker_path: PathBuf,
}

impl SubmitStore {
    /// `directory` is the cluster's.
    pub fn new(directory: &Path, id: ScheduleId) -> Self {
        let store_path = match id.is_default() {
            true => directory.join(layout::SUBMIT_DIRECTORY),
            false => directory.join(format!("{}-{id}", layout::SUBMIT_DIRECTORY)),
        };
        Self {
            marker_path: store_path.with_extension("marker"),
            store_path,
        }
    }

    /// Returns false for a directory of an earlier release that is unused or was restored.
    pub fn has_store_or_marker(&self) -> Result<bool> {
        Ok(self.marker_path.try_exists()? || self.store_path.try_exists()?)
    }

    /// Creates the store and its marker, if no client of the directory has reported in this epoch.
    pub fn create(&self) -> Result<()> {
        FileStore::open(&self.store_path)?;
        self.open().map(drop)
    }

    /// Opens the store, and adds a missing marker.
    pub fn open(&self) -> Result<FileStore> {
        let has_existed = self.marker_path.try_exists()?;
        ensure!(
            self.has_store_or_marker()?,
            "an earlier release created this directory, so it does not show whether `submit` has run \
             in it; if it was restored from a backup in this epoch, create the empty file {}, \
             otherwise the empty directory {}",
            self.marker_path.display(),
            self.store_path.display()
        );
        let mut store = FileStore::open(&self.store_path)?;
        BulkSubmitter::initialize_store(&mut store, has_existed)?;
        if !has_existed {
            write_private_file(&self.marker_path, MARKER_TEXT)?;
        }
        Ok(store)
    }
}
