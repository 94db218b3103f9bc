//! The size of a benchmark's report log.

use std::path::Path;

use serde::Serialize;
use walkdir::WalkDir;

use crate::setup::layout;

/// The objects of the epochs that are not closed.
#[derive(Clone, Copy, Default, Serialize)]
pub struct LogUsage {
    /// The sum of their sizes, which is what a bucket would store.
    pub size_bytes: u64,
    pub object_count: u64,
}

/// Returns `None` if the cluster in `directory` has no log there.
pub fn measure_report_log(directory: &Path) -> Option<LogUsage> {
    let root = directory.join(layout::REPORT_LOG_DIRECTORY);
    let entries = WalkDir::new(root.join("epochs")).into_iter();
    let mut usage = LogUsage::default();
    for metadata in entries.filter_map(|entry| entry.ok()?.metadata().ok()) {
        if metadata.is_file() {
            usage.size_bytes += metadata.len();
            usage.object_count += 1;
        }
    }
    root.exists().then_some(usage)
}
