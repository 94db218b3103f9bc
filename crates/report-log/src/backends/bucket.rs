//! A store in an S3-compatible bucket.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use asterism_s3::{S3Config, S3Connection};
use futures::{StreamExt, TryStreamExt, stream};
use object_store::aws::{AmazonS3, Checksum};
use object_store::path::Path as Key;
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, ObjectStoreExt};
use tokio::sync::Mutex;

use super::{convert_error, create_object, limit_duration, read_object};
use crate::store::{ObjectEntry, Store, StoreError, StoreRequest, StoreResponse};

/// The client repeats a failed request for this long, which a direct report can afford.
const RETRY_TIMEOUT: Duration = Duration::from_millis(500);
/// After this time, or after a failure, the credentials are read and the bucket is checked again.
const CONNECTION_LIFETIME: Duration = Duration::from_secs(600);
/// An empty object that tests conditional writes.
const PROBE_KEY: &str = "create-check";
/// The limit of one `DeleteObjects`.
const DELETION_PAGE_SIZE: usize = 1000;

type Bucket = PrefixStore<AmazonS3>;

/// Why a reachable bucket cannot hold the report log.
#[derive(Debug, thiserror::Error)]
pub enum UnsuitableBucket {
    /// A deletion would only add a marker.
    #[error(
        "bucket {0} has versioning, so it would keep the reports and keys of closed epochs; \
         expected a bucket without versioning"
    )]
    Versioned(String),
    /// Two writers could both succeed.
    #[error(
        "bucket {0} has overwritten an object despite If-None-Match; expected a store with \
         conditional writes"
    )]
    Unconditional(String),
}

pub(super) struct BucketStore {
    config: S3Config,
    /// The checked client, and when it expires.
    connection: Mutex<Option<(Arc<Bucket>, Instant)>>,
}

impl BucketStore {
    pub fn new(config: S3Config) -> Self {
        Self {
            config,
            connection: Mutex::new(None),
        }
    }

    async fn get_bucket(&self) -> Result<Arc<Bucket>> {
        let mut connection = self.connection.lock().await;
        if let Some((bucket, expiry)) = &*connection
            && Instant::now() < *expiry
        {
            return Ok(bucket.clone());
        }
        let bucket = Arc::new(connect_bucket(&self.config).await?);
        *connection = Some((bucket.clone(), Instant::now() + CONNECTION_LIFETIME));
        Ok(bucket)
    }
}

#[async_trait::async_trait]
impl Store for BucketStore {
    async fn execute_request(&self, request: StoreRequest) -> Result<StoreResponse, StoreError> {
        let bucket = (limit_duration(0, self.get_bucket()).await).map_err(convert_error)?;
        let result = execute_request(&bucket, request).await;
        // The holder of the lock is connecting already.
        if result.is_err()
            && let Ok(mut connection) = self.connection.try_lock()
        {
            *connection = None;
        }
        result.map_err(convert_error)
    }
}

pub(super) async fn connect_bucket(config: &S3Config) -> Result<Bucket> {
    let connection = S3Connection::open(config, "report_log.s3").await?;
    ensure!(
        !connection.is_versioning_enabled().await?,
        UnsuitableBucket::Versioned(config.bucket.clone())
    );
    let builder = connection.create_builder(RETRY_TIMEOUT);
    let client = builder.with_checksum_algorithm(Checksum::SHA256).build()?;
    let (bucket, key) = (
        PrefixStore::new(client, connection.get_prefix()),
        PROBE_KEY.into(),
    );
    for _ in 0..2 {
        if create_object(&bucket, &key, Default::default()).await? == StoreResponse::AlreadyExists {
            return Ok(bucket);
        }
    }
    Err(UnsuitableBucket::Unconditional(config.bucket.clone()).into())
}

async fn execute_request(bucket: &Bucket, request: StoreRequest) -> Result<StoreResponse> {
    match request {
        StoreRequest::Create { key, content } => {
            let size_bytes = content.len() as u64;
            return limit_duration(size_bytes, create_object(bucket, &key.into(), content)).await;
        }
        StoreRequest::Read { key } => return read_object(bucket, &key.into()).await,
        StoreRequest::List {
            prefix,
            start_after,
            max_count,
        } => {
            let entries = list_objects(bucket, &prefix, start_after.as_deref(), max_count);
            return Ok(StoreResponse::Entries(entries.await?));
        }
        StoreRequest::Delete { keys } => delete_objects(bucket, keys).await?,
        // A write would only add another copy on the provider's disks.
        StoreRequest::Erase { key } => {
            limit_duration(0, async { Ok(bucket.delete(&key.into()).await?) }).await?
        }
        StoreRequest::DeleteAll { prefix } => loop {
            let entries = list_objects(bucket, &prefix, None, DELETION_PAGE_SIZE).await?;
            if entries.is_empty() {
                break;
            }
            delete_objects(bucket, entries.into_iter().map(|entry| entry.key).collect()).await?;
        },
    }
    Ok(StoreResponse::Done)
}

async fn list_objects(
    bucket: &Bucket,
    prefix: &str,
    start_after: Option<&str>,
    max_count: usize,
) -> Result<Vec<ObjectEntry>> {
    let prefix = Key::from(prefix);
    let objects = match start_after {
        Some(key) => bucket.list_with_offset(Some(&prefix), &Key::parse(key)?),
        None => bucket.list(Some(&prefix)),
    };
    let entries = objects.take(max_count).map_ok(|object| ObjectEntry {
        key: object.location.into(),
        size_bytes: object.size,
    });
    let entries: Vec<_> = limit_duration(0, async { Ok(entries.try_collect().await?) }).await?;
    ensure!(
        entries.is_sorted_by_key(|entry| &entry.key),
        "the store lists {prefix} out of order, expected ascending keys"
    );
    Ok(entries)
}

async fn delete_objects(bucket: &Bucket, keys: Vec<String>) -> Result<()> {
    let keys = stream::iter(keys).map(|key| Ok(Key::parse(key)?));
    let deletions = bucket.delete_stream(keys.boxed());
    limit_duration(0, async {
        Ok(deletions.try_for_each(async |_| Ok(())).await?)
    })
    .await
}
