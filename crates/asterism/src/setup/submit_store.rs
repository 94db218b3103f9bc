//! The store of `submit`. Backups omit it, so a marker beside it tells a lost store from a new one.

use std::path::Path;

use anyhow::{Result, ensure};
use asterism_client::{BulkSubmitter, FileStore};

use super::layout;
use crate::files::write_private_file;

const MARKER_TEXT: &str = "While this file exists, a missing submit/ counts as lost.\n";

/// Returns false for a `directory` of an earlier release that is unused or was restored.
pub fn has_store_or_marker(directory: &Path) -> Result<bool> {
    Ok(directory.join(layout::SUBMIT_MARKER_FILE).try_exists()?
        || directory.join(layout::SUBMIT_DIRECTORY).try_exists()?)
}

/// Creates the store and its marker, if no client of `directory` has reported in this epoch.
pub fn create_submit_store(directory: &Path) -> Result<()> {
    FileStore::open(directory.join(layout::SUBMIT_DIRECTORY))?;
    open_submit_store(directory).map(drop)
}

/// Opens the store in the cluster's `directory`, and adds a missing marker.
pub fn open_submit_store(directory: &Path) -> Result<FileStore> {
    let store_path = directory.join(layout::SUBMIT_DIRECTORY);
    let marker_path = directory.join(layout::SUBMIT_MARKER_FILE);
    let has_existed = marker_path.try_exists()?;
    ensure!(
        has_store_or_marker(directory)?,
        "an earlier release created this directory, so it does not show whether `submit` has run \
         in it; if it was restored from a backup in this epoch, create the empty file {}, \
         otherwise the empty directory {}",
        marker_path.display(),
        store_path.display()
    );
    let mut store = FileStore::open(store_path)?;
    BulkSubmitter::initialize_store(&mut store, has_existed)?;
    if !has_existed {
        write_private_file(&marker_path, MARKER_TEXT)?;
    }
    Ok(store)
}
