//! The stores of a real cluster.
//!
//! They execute a request once, and answer only what the store has proven. Everything else is an
//! error, or `NotFound`. The cluster's `store_calls` repeats the request.

mod bucket;
mod close_space;
mod directory;

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow, bail};
pub use asterism_s3::{DEFAULT_REGION, S3Config};
use serde::{Deserialize, Serialize};

use self::bucket::BucketStore;
pub use self::bucket::UnsuitableBucket;
use self::directory::DirectoryStore;
use crate::store::{Store, StoreError};

/// The timeout of a request without a body.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// A body adds the time that it takes at this rate.
const MIN_RATE_BYTES_PER_S: u64 = 256 << 10;

/// The `[report_log]` section of a node's configuration. Exactly one field must be set, and every
/// node must reach the same store through it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReportLogConfig {
    /// An existing directory. A node never creates it, because it may be a missing mount.
    pub directory: Option<PathBuf>,
    /// An S3-compatible store.
    pub s3: Option<S3Config>,
}

impl ReportLogConfig {
    /// Makes each relative path relative to `base_directory`.
    pub fn resolve_paths(&mut self, base_directory: &Path) {
        let credentials_path = self.s3.as_mut().map(|s3| &mut s3.credentials_path);
        for path in self.directory.iter_mut().chain(credentials_path) {
            *path = base_directory.join(&path);
        }
    }

    /// Returns the store without accessing it, so that a node starts during an outage too.
    pub fn open_store(&self) -> Result<Arc<dyn Store>> {
        self.open_store_beside(None)
    }

    /// Like [`Self::open_store`], for the node that has `data_directory`, which need not exist yet.
    pub fn open_node_store(&self, data_directory: &Path) -> Result<Arc<dyn Store>> {
        let metadata =
            (data_directory.ancestors()).find_map(|path| Path::new(".").join(path).metadata().ok());
        self.open_store_beside(metadata.map(|own| own.dev()))
    }

    fn open_store_beside(&self, data_device: Option<u64>) -> Result<Arc<dyn Store>> {
        Ok(match (&self.directory, &self.s3) {
            (Some(directory), None) => {
                Arc::new(DirectoryStore::new(directory.clone(), data_device))
            }
            (None, Some(s3)) => Arc::new(BucketStore::new(s3.clone())),
            _ => bail!("report_log needs exactly one of directory and s3"),
        })
    }

    /// Fails unless a bucket is reachable and can hold the log. The error is an
    /// [`UnsuitableBucket`] if the bucket has answered.
    pub async fn check_bucket(&self) -> Result<()> {
        match &self.s3 {
            Some(s3) => limit_duration(0, bucket::connect_bucket(s3))
                .await
                .map(drop),
            None => Ok(()),
        }
    }
}

async fn limit_duration<T>(size_bytes: u64, request: impl Future<Output = Result<T>>) -> Result<T> {
    let timeout = REQUEST_TIMEOUT + Duration::from_secs(size_bytes / MIN_RATE_BYTES_PER_S);
    let result = tokio::time::timeout(timeout, request).await;
    result.map_err(|_| anyhow!("the request timed out after {} s", timeout.as_secs()))?
}

fn convert_error(error: anyhow::Error) -> StoreError {
    StoreError(format!("{error:#}"))
}
