//! The store of `submit`. Backups omit it, so a marker beside it tells a lost store from a new one.

use std::path::Path;

use anyhow::Result;
use asterism_client::{BulkSubmitter, FileStore};

use super::layout;
use crate::files::write_private_file;

const MARKER_TEXT: &str = "While this file exists, a missing submit/ counts as lost.\n";

/// Opens the store in the cluster's `directory`, and creates it and its marker if they are missing.
pub fn open_submit_store(directory: &Path) -> Result<FileStore> {
    let mut store = FileStore::open(directory.join(layout::SUBMIT_DIRECTORY))?;
    let marker_path = directory.join(layout::SUBMIT_MARKER_FILE);
    let has_existed = marker_path.try_exists()?;
    BulkSubmitter::initialize_store(&mut store, has_existed)?;
    if !has_existed {
        write_private_file(&marker_path, MARKER_TEXT)?;
    }
    Ok(store)
}
