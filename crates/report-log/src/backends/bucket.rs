//! A store in an S3-compatible bucket.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use asterism_s3::{BucketLister, S3Config, S3Connection};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::aws::{AmazonS3, Checksum};
use object_store::path::Path as Key;
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, ObjectStoreExt, PutMode};
use tokio::sync::Mutex;

use super::{convert_error, limit_duration};
use crate::keys::is_epoch_object_key;
use crate::store::{CREATE_CHECK_KEY, ObjectEntry, Store, StoreError, StoreRequest, StoreResponse};
use crate::stream::is_marker_key;

const CONFIG_SECTION: &str = "report_log.s3";
/// After this time, the credentials are read and the bucket is checked again.
const CHECK_INTERVAL: Duration = Duration::from_secs(600);
/// The limit of one `DeleteObjects`.
const DELETION_PAGE_SIZE: usize = 1000;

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

/// A client, and when the next check of its bucket is due.
type CheckedBucket = (Arc<Bucket>, Instant);

pub(super) struct BucketStore {
    config: S3Config,
    /// An error of a request keeps it, so that one failure does not stall the other requests.
    bucket: Arc<Mutex<Option<CheckedBucket>>>,
}

pub(super) struct Bucket {
    objects: PrefixStore<AmazonS3>,
    lister: BucketLister,
    /// Empty, or ends with a separator.
    key_prefix: String,
}

impl BucketStore {
    pub fn new(config: S3Config) -> Self {
        Self {
            config,
            bucket: Arc::default(),
        }
    }

    async fn get_bucket(&self) -> Result<Arc<Bucket>> {
        let mut state = self.bucket.lock().await;
        let Some((bucket, check_time)) = &mut *state else {
            let bucket = Arc::new(connect_bucket(&self.config).await?);
            *state = Some((bucket.clone(), Instant::now() + CHECK_INTERVAL));
            return Ok(bucket);
        };
        if Instant::now() >= *check_time {
            *check_time = Instant::now() + CHECK_INTERVAL;
            self.start_check();
        }
        Ok(bucket.clone())
    }

    /// Checks the bucket beside the requests. Only an unsuitable one stops them.
    fn start_check(&self) {
        let (config, state) = (self.config.clone(), self.bucket.clone());
        tokio::spawn(async move {
            match limit_duration(0, connect_bucket(&config)).await {
                Ok(bucket) => {
                    *state.lock().await = Some((bucket.into(), Instant::now() + CHECK_INTERVAL));
                }
                Err(error) if error.is::<UnsuitableBucket>() => *state.lock().await = None,
                Err(_) => {}
            }
        });
    }

    /// Replaces the client if the file has other credentials than `used`.
    async fn reload_credentials(&self, used: &Bucket) -> Result<()> {
        let connection = S3Connection::open(&self.config, CONFIG_SECTION).await?;
        if connection != *used.lister.connection()
            && let Some((bucket, _)) = &mut *self.bucket.lock().await
            && connection != *bucket.lister.connection()
        {
            *bucket = Arc::new(Bucket::new(connection)?);
        }
        Ok(())
    }
}

#[async_trait::async_trait]
impl Store for BucketStore {
    async fn execute_request(&self, request: StoreRequest) -> Result<StoreResponse, StoreError> {
        let bucket = (limit_duration(0, self.get_bucket()).await).map_err(convert_error)?;
        let mut result = bucket.execute_request(request).await;
        if result.is_err()
            && let Err(error) = limit_duration(0, self.reload_credentials(&bucket)).await
        {
            result = result.map_err(|cause| cause.context(format!("{error:#}")));
        }
        result.map_err(convert_error)
    }
}

pub(super) async fn connect_bucket(config: &S3Config) -> Result<Bucket> {
    let connection = S3Connection::open(config, CONFIG_SECTION).await?;
    ensure!(
        !connection.is_versioning_enabled().await?,
        UnsuitableBucket::Versioned(config.bucket.clone())
    );
    let bucket = Bucket::new(connection)?;
    for _ in 0..2 {
        if !bucket
            .put_new_object(CREATE_CHECK_KEY, Bytes::new())
            .await?
        {
            return Ok(bucket);
        }
    }
    Err(UnsuitableBucket::Unconditional(config.bucket.clone()).into())
}

impl Bucket {
    fn new(connection: S3Connection) -> Result<Self> {
        // The client repeats nothing, because the caller does.
        let builder = connection.create_builder(Duration::ZERO);
        let client = builder.with_checksum_algorithm(Checksum::SHA256).build()?;
        let prefix = connection.get_prefix();
        Ok(Self {
            key_prefix: String::from_iter(prefix.parts().map(|part| format!("{}/", part.as_ref()))),
            objects: PrefixStore::new(client, prefix),
            lister: BucketLister::new(connection)?,
        })
    }

    async fn execute_request(&self, request: StoreRequest) -> Result<StoreResponse> {
        match request {
            StoreRequest::Create { key, content } => {
                return self.create_object(&key, content).await;
            }
            // A marker is empty and usually absent, so its listing alone saves a round trip.
            StoreRequest::Read { key } if is_marker_key(&key) => {
                let entry = self.find_object(&key).await?;
                return Ok(StoreResponse::Object(entry.map(|_| Bytes::new())));
            }
            StoreRequest::Read { key } => return self.read_object(&key).await,
            StoreRequest::Find { key } => {
                let entry = self.find_object(&key).await?;
                return Ok(StoreResponse::Entries(Vec::from_iter(entry)));
            }
            StoreRequest::List {
                prefix,
                start_after,
                max_count,
            } => {
                let prefix = format!("{prefix}/");
                let entries = self.list_objects(&prefix, start_after.as_deref(), max_count);
                return Ok(StoreResponse::Entries(entries.await?));
            }
            StoreRequest::Delete { keys } => self.delete_objects(keys).await?,
            // A write would only add another copy on the provider's disks.
            StoreRequest::Erase { key } => {
                limit_duration(0, async { Ok(self.objects.delete(&key.into()).await?) }).await?
            }
            StoreRequest::DeleteAll { prefix } => self.delete_prefix(&format!("{prefix}/")).await?,
        }
        Ok(StoreResponse::Done)
    }

    async fn create_object(&self, key: &str, content: Bytes) -> Result<StoreResponse> {
        if self.put_new_object(key, content.clone()).await? {
            return Ok(StoreResponse::Done);
        }
        match self.read_object(key).await? {
            StoreResponse::Object(Some(stored)) if stored == content => Ok(StoreResponse::Done),
            StoreResponse::Object(Some(_)) => Ok(StoreResponse::AlreadyExists),
            _ => bail!("the store refuses the write as a conflict, and answers 404 to a read"),
        }
    }

    /// Returns false after a conflict. That may also be a 409, after which S3 has written nothing.
    async fn put_new_object(&self, key: &str, content: Bytes) -> Result<bool> {
        let (key, size_bytes) = (Key::from(key), content.len() as u64);
        let write = (self.objects).put_opts(&key, content.into(), PutMode::Create.into());
        match limit_duration(size_bytes, async { Ok(write.await) }).await? {
            Err(object_store::Error::AlreadyExists { .. }) => Ok(false),
            result => Ok(result.map(|_| true)?),
        }
    }

    async fn read_object(&self, key: &str) -> Result<StoreResponse> {
        let key = Key::from(key);
        let object = match limit_duration(0, async { Ok(self.objects.get(&key).await) }).await? {
            Err(object_store::Error::NotFound { .. }) => return Ok(StoreResponse::NotFound),
            result => result?,
        };
        let content = limit_duration(object.meta.size, async { Ok(object.bytes().await?) });
        Ok(StoreResponse::Object(Some(content.await?)))
    }

    async fn find_object(&self, key: &str) -> Result<Option<ObjectEntry>> {
        let entries = self.list_objects(key, None, usize::MAX).await?;
        Ok(entries.into_iter().find(|entry| entry.key == key))
    }

    /// Each returned key is above its predecessor and above `start_after`, so no caller can loop.
    async fn list_objects(
        &self,
        prefix: &str,
        start_after: Option<&str>,
        max_count: usize,
    ) -> Result<Vec<ObjectEntry>> {
        let qualify_key = |key: &str| format!("{}{key}", self.key_prefix);
        let (prefix, start_after) = (qualify_key(prefix), start_after.map(qualify_key));
        let mut last_key = start_after.clone().unwrap_or_default();
        let (mut entries, mut tokens) = (Vec::new(), Vec::<String>::new());
        loop {
            let token = tokens.last().map(String::as_str);
            let page = (self.lister).fetch_page(&prefix, start_after.as_deref(), token);
            let page = limit_duration(0, page).await?;
            // Some tools store a directory as an empty object whose key ends with a separator.
            for object in page
                .contents
                .into_iter()
                .filter(|own| !own.key.ends_with('/'))
            {
                ensure!(
                    object.key.starts_with(&prefix) && object.key > last_key,
                    "the store lists {:?} after {last_key:?}, expected ascending keys that start \
                     with {prefix}",
                    object.key
                );
                entries.push(ObjectEntry {
                    key: object.key[self.key_prefix.len()..].into(),
                    size_bytes: object.size_bytes,
                });
                last_key = object.key;
                if entries.len() == max_count {
                    return Ok(entries);
                }
            }
            let Some(token) = page.next_continuation_token else {
                return Ok(entries);
            };
            ensure!(
                !tokens.contains(&token),
                "the listing of {prefix} repeats its continuation token, expected the next page"
            );
            tokens.push(token);
        }
    }

    /// A second pass proves the deletion, because a proxy may confirm one that has not happened.
    async fn delete_prefix(&self, prefix: &str) -> Result<()> {
        if self.delete_listed_objects(prefix).await?.is_some()
            && let Some(key) = self.delete_listed_objects(prefix).await?
        {
            bail!("the store still lists {key} after its deletion");
        }
        Ok(())
    }

    /// Returns one of the deleted keys, if there were any.
    async fn delete_listed_objects(&self, prefix: &str) -> Result<Option<String>> {
        let (mut start_after, mut deleted_key) = (None, None);
        loop {
            let entries = self.list_objects(prefix, start_after.as_deref(), DELETION_PAGE_SIZE);
            let mut keys = Vec::from_iter(entries.await?.into_iter().map(|entry| entry.key));
            start_after = keys.get(DELETION_PAGE_SIZE - 1).cloned();
            keys.retain(|key| is_epoch_object_key(key));
            if let Some(key) = keys.first() {
                deleted_key = Some(key.clone());
                self.delete_objects(keys).await?;
            }
            if start_after.is_none() {
                return Ok(deleted_key);
            }
        }
    }

    async fn delete_objects(&self, keys: Vec<String>) -> Result<()> {
        let keys = stream::iter(keys).map(|key| Ok(Key::parse(key)?));
        let deletions = self.objects.delete_stream(keys.boxed());
        limit_duration(0, async {
            Ok(deletions.try_for_each(async |_| Ok(())).await?)
        })
        .await
    }
}
