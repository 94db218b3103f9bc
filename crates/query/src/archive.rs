//! Copies of closed epochs in a directory or an S3-compatible store.
//!
//! An epoch is `EPOCH/METRIC.FORMAT` for each metric, then `EPOCH/manifest.json`. Each object
//! appears atomically and has the same content on every node, so nodes need no coordination.
//! If `EPOCH/` has results that an incomplete epoch lacks, that epoch is in `EPOCH/_remaining/`.
//! A file that may have other results than the cluster's is copied to `_replaced/` before a write.
//! So is one with a row that has been hidden since, and a file that lacks an unhidden row is rewritten.

mod hidden_rows;
mod location;
mod lookup;
mod s3_checksums;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use asterism_protocol::Metric;
use asterism_s3::{BucketLister, S3Connection};
use aws_lc_rs::digest;
use bytes::Bytes;
use futures::{Stream, TryStreamExt, stream};
use object_store::buffered::BufWriter;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, ObjectStoreExt};
use serde::{Deserialize, Serialize};
use tokio::io::AsyncWriteExt;

use self::hidden_rows::{compare_hidden_rows, digest_hidden_rows};
pub use self::location::check_location;
use self::s3_checksums::ChecksumStore;
use crate::documents::{EpochDocument, MetricReports};
use crate::export::{ExportOptions, start_export};
use crate::scan::ScanPool;
use crate::source::{EpochSource, MetricSource};
use crate::{ArchiveConfig, ExportFormat};

const MANIFEST_VERSION: u32 = 1;
const MANIFEST_NAME: &str = "manifest.json";
/// Readers of Parquet datasets skip a directory whose name starts with an underscore.
const REMAINING_DIRECTORY: &str = "_remaining";
const REPLACED_DIRECTORY: &str = "_replaced";
/// An empty object that tests the permissions.
const PROBE_NAME: &str = ".access-check";
const CONCURRENT_PART_COUNT: usize = 2;
const MAX_WRITE_COUNT: usize = 3;
const RETRY_TIMEOUT: Duration = Duration::from_secs(20);

pub struct Archive {
    store: Arc<dyn ObjectStore>,
    /// `None` for a directory.
    lister: Option<BucketLister>,
    format: ExportFormat,
    scan_pool: ScanPool,
    /// Whether [`Self::store_epoch`] reads each archived file, instead of checking only its size.
    pub verifies_content: bool,
}

/// What a directory of the archive holds, relative to the cluster's results of an epoch.
enum DirectoryState {
    NoManifest,
    /// It has the same results, in files that are damaged, have outdated labels or lack unhidden rows.
    Outdated {
        /// Whether a file may have a row that a new file would lack: a hidden one, or another cluster's.
        has_other_rows: bool,
    },
    /// It has different results that are not larger, of another close or another cluster.
    Superseded,
    Current,
    /// It has results that the incomplete epoch lacks, and may be their only copy.
    HasOtherResults {
        /// Whether it was written from all result files that the cluster has.
        includes_own: bool,
    },
}

/// The part of a manifest that every version has.
#[derive(Deserialize)]
struct ManifestHeader {
    version: u32,
}

#[derive(Serialize, Deserialize)]
struct Manifest {
    version: u32,
    #[serde(flatten)]
    epoch: EpochDocument,
    /// False if release 0.2 or earlier wrote the files.
    #[serde(default)]
    has_labels: bool,
    /// Identifies the results: the digest of each shard's result file, or `None` for a lost one.
    /// Empty if release 0.3.0 or earlier wrote the manifest.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    result_digests: Vec<Option<String>>,
    files: Vec<ArchivedFile>,
}

#[derive(Serialize, Deserialize)]
struct ArchivedFile {
    name: String,
    size_bytes: u64,
    /// `None` if 0.4.0-dev or an earlier release wrote the file.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    sha256: Option<String>,
    metric: Metric,
    /// A file without rows has no other record of the metric's totals.
    reports: Option<MetricReports>,
    /// Identifies the rows that were hidden, and that the file therefore lacks.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    hidden_row_digests: BTreeSet<String>,
}

impl Archive {
    /// Validates `config` and reads the credentials. Sends no request.
    pub async fn open(config: &ArchiveConfig) -> Result<Self> {
        let mut lister = None;
        let store: Arc<dyn ObjectStore> = match (&config.directory, &config.s3) {
            (Some(directory), None) => {
                check_location(config).await?;
                Arc::new(LocalFileSystem::new_with_prefix(directory)?.with_fsync(true))
            }
            (None, Some(s3)) => {
                let connection = S3Connection::open(s3, "operator.archive.s3").await?;
                let store = open_s3_store(&connection)?;
                lister = Some(BucketLister::new(connection)?);
                Arc::new(store)
            }
            _ => bail!("operator.archive needs exactly one of directory and s3"),
        };
        Ok(Self {
            store,
            lister,
            format: config.format,
            scan_pool: ScanPool::default(),
            verifies_content: false,
        })
    }

    /// Fails unless a file can be written.
    pub async fn check_write_access(&self) -> Result<()> {
        let path = Path::from(PROBE_NAME);
        self.store.put(&path, "".into()).await?;
        // Another node that shares the directory may have been faster.
        let _ = self.store.delete(&path).await;
        Ok(())
    }

    /// Returns once the archive holds all of the closed epoch, writing it unless it already does.
    pub async fn store_epoch(&self, source: &EpochSource) -> Result<()> {
        // The totals identify the results, so hiding a row must not change them.
        let mut epoch = source.build_document(source.read_stored_counters().await?);
        if epoch.summary.schedule.is_none() {
            // The manifest then equals that of release 0.3, whose nodes may share the archive.
            epoch.summary.period.clear();
        }
        let mut directory = Path::from(source.summary.format_file_name());
        // After a recovery, the archive may have the smaller of an epoch's two closes.
        let has_two_closes = source.restored_shard_count.is_some();
        let mut state =
            (self.compare_directory(&directory, source, &epoch, has_two_closes)).await?;
        if let DirectoryState::HasOtherResults { .. } = state {
            // Those may be another cluster's, so they do not replace the results of this one.
            directory = build_path(&directory, REMAINING_DIRECTORY);
            state = (self.compare_directory(&directory, source, &epoch, true)).await?;
        }
        let mut keeps_replaced = !matches!(
            state,
            DirectoryState::Outdated {
                has_other_rows: false
            }
        );
        match state {
            DirectoryState::Current | DirectoryState::HasOtherResults { includes_own: true } => {
                return Ok(());
            }
            DirectoryState::NoManifest if epoch.summary.is_incomplete => {
                self.check_unlisted_files(&directory, source).await?;
            }
            _ => {}
        }
        for _ in 0..MAX_WRITE_COUNT {
            if (self.write_epoch(&directory, source, &epoch, keeps_replaced)).await? {
                tracing::info!(epoch = source.summary.epoch.number(), %directory, "archived the epoch");
                return Ok(());
            }
            keeps_replaced = true;
        }
        bail!("the files of {directory} changed after each of {MAX_WRITE_COUNT} writes")
    }

    /// Writes the files and their manifest. Returns false if a concurrent writer has replaced a file,
    /// so that the manifest does not describe it.
    async fn write_epoch(
        &self,
        directory: &Path,
        source: &EpochSource,
        epoch: &EpochDocument,
        keeps_replaced: bool,
    ) -> Result<bool> {
        let (mut files, mut written) = (Vec::new(), Vec::new());
        for source in source.list_metrics() {
            let (metric, reports) = (source.metric().clone(), source.read_reports().await?);
            let name = self.format_file_name(&metric);
            let hidden_row_digests = digest_hidden_rows(&source);
            let chunks =
                start_export(&self.scan_pool, source, self.create_export_options()).await?;
            let content =
                (self.store_object(directory, &name, chunks, keeps_replaced, &[])).await?;
            written.push((build_path(directory, &name), content));
            files.push(ArchivedFile {
                name,
                size_bytes: content.size_bytes,
                sha256: Some(hex::encode(content.digest)),
                metric,
                reports,
                hidden_row_digests,
            });
        }
        let manifest = Manifest {
            version: MANIFEST_VERSION,
            epoch: epoch.clone(),
            has_labels: true,
            result_digests: format_result_digests(source),
            files,
        };
        let manifest = (self.store_manifest(directory, manifest, keeps_replaced)).await?;
        for (path, expected) in written {
            if self.hash_object(&path).await? != expected {
                // The writer of the last manifest repairs the files.
                ensure!(
                    self.hash_object(&build_path(directory, MANIFEST_NAME))
                        .await?
                        == manifest,
                    "another writer has replaced {path}; each cluster needs its own archive location"
                );
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Fails if a write to `directory` would change a file. Without a manifest, nothing shows whether
    /// that file has results that the cluster has lost.
    async fn check_unlisted_files(&self, directory: &Path, source: &EpochSource) -> Result<()> {
        for source in source.list_metrics() {
            let path = build_path(directory, &self.format_file_name(source.metric()));
            if self.find_size(&path).await?.is_none() {
                continue;
            }
            let archived = self.hash_object(&path).await?;
            let chunks =
                start_export(&self.scan_pool, source, self.create_export_options()).await?;
            ensure!(
                archived == hash_chunks(chunks).await?,
                "{path} has no manifest, and may have results that the cluster has lost; restore \
                 {MANIFEST_NAME}, or move the epoch's files away to archive the remaining results"
            );
        }
        Ok(())
    }

    /// Compares the manifest with `expected`, and each of its files with the listed size. Lower totals
    /// in the manifest are an error unless `may_have_grown` is set.
    async fn compare_directory(
        &self,
        directory: &Path,
        source: &EpochSource,
        expected: &EpochDocument,
        may_have_grown: bool,
    ) -> Result<DirectoryState> {
        let path = build_path(directory, MANIFEST_NAME);
        if self.find_size(&path).await?.is_none() {
            return Ok(DirectoryState::NoManifest);
        }
        let bytes = (async { self.store.get(&path).await?.bytes().await }.await)
            .with_context(|| format!("{path} exists, but cannot be read"))?;
        let describe_damage = || format!("{path} is invalid; delete it to archive the epoch again");
        let ManifestHeader { version } =
            serde_json::from_slice(&bytes).with_context(describe_damage)?;
        ensure!(
            version == MANIFEST_VERSION,
            "{path} has version {version}, expected {MANIFEST_VERSION}"
        );
        let manifest: Manifest = serde_json::from_slice(&bytes).with_context(describe_damage)?;
        let changed_path = self.find_changed_file(directory, &manifest.files).await?;
        let has_changed_file = changed_path.is_some();
        let damaged_path =
            changed_path.or(self.find_damaged_file(directory, &manifest.files).await?);
        let mut archived = manifest.epoch;
        if archived.summary.is_incomplete {
            // Release 0.3.0 archived the counter of a stopped epoch instead of this sum.
            let reports = &mut archived.reports;
            reports.accepted = reports.counted + reports.sealed + reports.invalid;
        }
        let own_digests = format_result_digests(source);
        let pairs = own_digests.iter().zip(&manifest.result_digests);
        let pairs = pairs.filter(|(own, archived)| own.is_some() && archived.is_some());
        let equal_count = (pairs.clone().filter(|(own, archived)| own == archived)).count();
        let (lacks_unhidden_rows, has_hidden_rows) = compare_hidden_rows(source, &manifest.files);
        let includes_own =
            equal_count == own_digests.iter().flatten().count() && !lacks_unhidden_rows;
        let has_other_digest = equal_count < pairs.count();
        let is_incomplete = expected.summary.is_incomplete;
        // The cluster has lost result files since, so it must not replace the only complete copy.
        if is_incomplete
            && (archived.reports.accepted > expected.reports.accepted
                || archived.row_count > expected.row_count
                || self.has_lost_metric(source, &manifest.files).await?)
        {
            return match damaged_path {
                None => Ok(DirectoryState::HasOtherResults { includes_own }),
                Some(damaged_path) => bail!(
                    "{damaged_path} is missing or has another size or content, and the cluster has lost \
                     results that {path} lists; restore the file, or move the epoch's files away \
                     to archive the remaining results"
                ),
            };
        }
        // An epoch can become incomplete after its close. Another node may know that first.
        let was_incomplete = std::mem::replace(&mut archived.summary.is_incomplete, is_incomplete);
        let has_same_results = archived == *expected && !has_other_digest;
        if may_have_grown && archived.summary == expected.summary && !has_same_results {
            return Ok(DirectoryState::Superseded);
        }
        ensure!(
            has_same_results,
            "{path} describes other results; each cluster needs its own archive location"
        );
        let has_current_labels = manifest.has_labels && (was_incomplete || !is_incomplete);
        match has_current_labels && damaged_path.is_none() && !lacks_unhidden_rows {
            true => Ok(DirectoryState::Current),
            false => Ok(DirectoryState::Outdated {
                has_other_rows: has_hidden_rows || has_changed_file,
            }),
        }
    }

    /// Returns whether one of `files` has reports that `source` lacks. The epoch's totals may not show
    /// that, because they include the metrics of restored result files that a recovery has lost.
    async fn has_lost_metric(&self, source: &EpochSource, files: &[ArchivedFile]) -> Result<bool> {
        let sources = source.list_metrics().map(|own| (own.metric().id(), own));
        let mut sources = BTreeMap::from_iter(sources);
        for file in files {
            let Some(source) = sources.remove(&file.metric.id()) else {
                return Ok(true);
            };
            let is_lost = match (&file.reports, source.read_reports().await?) {
                (Some(archived), Some(current)) => archived.accepted > current.accepted,
                // The manifest has no totals of a differentially private metric.
                _ => {
                    source.is_empty().await? && self.measure_export(source).await? < file.size_bytes
                }
            };
            if is_lost {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns the size in bytes of the file that [`Self::write_epoch`] would write.
    async fn measure_export(&self, source: MetricSource) -> Result<u64> {
        let mut chunks =
            start_export(&self.scan_pool, source, self.create_export_options()).await?;
        let mut size_bytes = 0;
        while let Some(chunk) = chunks.try_next().await? {
            size_bytes += chunk.len() as u64;
        }
        Ok(size_bytes)
    }

    fn format_file_name(&self, metric: &Metric) -> String {
        format!("{}.{}", metric.name(), self.format.extension())
    }

    fn create_export_options(&self) -> ExportOptions {
        ExportOptions {
            has_label_columns: true,
            ..ExportOptions::new(self.format)
        }
    }

    async fn find_damaged_file(
        &self,
        directory: &Path,
        files: &[ArchivedFile],
    ) -> Result<Option<Path>> {
        for file in files {
            let path = build_path(directory, &file.name);
            if self.find_size(&path).await? != Some(file.size_bytes) {
                return Ok(Some(path));
            }
        }
        Ok(None)
    }

    /// Returns a file that has its listed size and other content, if [`Self::verifies_content`] is set.
    async fn find_changed_file(
        &self,
        directory: &Path,
        files: &[ArchivedFile],
    ) -> Result<Option<Path>> {
        for file in files.iter().filter(|_| self.verifies_content) {
            let (path, Some(expected)) = (build_path(directory, &file.name), &file.sha256) else {
                continue;
            };
            if self.find_size(&path).await? != Some(file.size_bytes) {
                continue;
            }
            let chunks = match self.store.get(&path).await {
                // S3 answers so for an offline storage class, which leaves only the size to check.
                Err(object_store::Error::PermissionDenied { .. }) => continue,
                result => result?.into_stream(),
            };
            if hex::encode(hash_chunks(chunks).await?.digest) != *expected {
                return Ok(Some(path));
            }
        }
        Ok(None)
    }

    async fn hash_object(&self, path: &Path) -> Result<Content> {
        Ok(hash_chunks(self.store.get(path).await?.into_stream()).await?)
    }

    async fn store_manifest(
        &self,
        directory: &Path,
        mut manifest: Manifest,
        keeps_replaced: bool,
    ) -> Result<Content> {
        let encode_manifest = |manifest: &Manifest| {
            stream::iter([serde_json::to_vec_pretty(manifest).map(Bytes::from)])
        };
        let chunks = encode_manifest(&manifest);
        // A concurrent writer of an earlier release omits the files' digests, and 0.3.0 also the results'.
        manifest
            .files
            .iter_mut()
            .for_each(|file| file.sha256 = None);
        let mut equivalents = vec![hash_chunks(encode_manifest(&manifest)).await?];
        manifest.result_digests.clear();
        equivalents.push(hash_chunks(encode_manifest(&manifest)).await?);
        (self.store_object(
            directory,
            MANIFEST_NAME,
            chunks,
            keeps_replaced,
            &equivalents,
        ))
        .await
    }

    /// With `keeps_replaced`, an existing object is copied first, unless it has the new content or
    /// one of `equivalents`.
    async fn store_object<E: Into<anyhow::Error>>(
        &self,
        directory: &Path,
        name: &str,
        chunks: impl Stream<Item = Result<Bytes, E>> + Unpin,
        keeps_replaced: bool,
        equivalents: &[Content],
    ) -> Result<Content> {
        let path = &build_path(directory, name);
        let copy_replaced = |new| async move {
            if !keeps_replaced || self.find_size(path).await?.is_none() {
                return Ok(());
            }
            let old = (self.hash_object(path).await)
                .with_context(|| format!("{path} may have other results, but cannot be read"))?;
            if old != new && !equivalents.contains(&old) {
                let name = format!("{}-{name}", hex::encode(&old.digest[..8]));
                let copy_path = build_path(&build_path(directory, REPLACED_DIRECTORY), &name);
                let chunks = self.store.get(path).await?.into_stream();
                let check_copy = |copy| async move {
                    ensure!(copy == old, "{path} changed while it was copied");
                    Ok(())
                };
                // A concurrent writer of the same content has made the copy before its own write.
                if let Err(error) = self.upload_object(&copy_path, chunks, check_copy).await
                    && self.hash_object(path).await? != new
                {
                    return Err(error);
                }
                tracing::warn!(%path, %copy_path, "replacing a file that may have other results");
            }
            Ok(())
        };
        self.upload_object(path, chunks, copy_replaced).await
    }

    /// The object appears only after `prepare_commit` has succeeded.
    async fn upload_object<E: Into<anyhow::Error>, F: Future<Output = Result<()>>>(
        &self,
        path: &Path,
        mut chunks: impl Stream<Item = Result<Bytes, E>> + Unpin,
        prepare_commit: impl FnOnce(Content) -> F,
    ) -> Result<Content> {
        let mut writer = BufWriter::new(self.store.clone(), path.clone())
            .with_max_concurrency(CONCURRENT_PART_COUNT);
        let upload = async {
            let mut hasher = ContentHasher::new();
            while let Some(chunk) = chunks.try_next().await.map_err(E::into)? {
                hasher.add_chunk(&chunk);
                writer.put(chunk).await?;
            }
            let content = hasher.finish();
            prepare_commit(content).await.map(|()| content)
        };
        let result = upload.await;
        match result {
            Ok(_) => writer.shutdown().await?,
            // The upload's error is the cause; a failed abort only leaves unreferenced parts.
            Err(_) => drop(writer.abort().await),
        }
        result
    }
}

/// Identifies the bytes of an object.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Content {
    size_bytes: u64,
    digest: [u8; 32],
}

struct ContentHasher {
    size_bytes: u64,
    context: digest::Context,
}

impl ContentHasher {
    fn new() -> Self {
        Self {
            size_bytes: 0,
            context: digest::Context::new(&digest::SHA256),
        }
    }

    fn add_chunk(&mut self, chunk: &[u8]) {
        self.size_bytes += chunk.len() as u64;
        self.context.update(chunk);
    }

    fn finish(self) -> Content {
        let digest = self.context.finish();
        Content {
            size_bytes: self.size_bytes,
            digest: digest.as_ref().try_into().expect("SHA-256 has 32 bytes"),
        }
    }
}

fn format_result_digests(source: &EpochSource) -> Vec<Option<String>> {
    let digests = source.get_result_digests().iter();
    digests.map(|digest| digest.map(hex::encode)).collect()
}

fn build_path(directory: &Path, name: &str) -> Path {
    Path::from_iter(directory.parts().chain([name.into()]))
}

async fn hash_chunks<E>(
    mut chunks: impl Stream<Item = Result<Bytes, E>> + Unpin,
) -> Result<Content, E> {
    let mut hasher = ContentHasher::new();
    while let Some(chunk) = chunks.try_next().await? {
        hasher.add_chunk(&chunk);
    }
    Ok(hasher.finish())
}

fn open_s3_store(connection: &S3Connection) -> Result<impl ObjectStore + use<>> {
    let store = ChecksumStore::new(connection.create_builder(RETRY_TIMEOUT))?;
    Ok(PrefixStore::new(store, connection.get_prefix()))
}

#[cfg(test)]
mod tests {
    use axum::body::Body;
    use axum::routing::get;
    use futures::StreamExt;
    use tokio::sync::Notify;

    use super::*;

    async fn advance_clock(duration_s: u64) {
        tokio::time::pause();
        tokio::time::advance(Duration::from_secs(duration_s)).await;
        tokio::time::resume();
        // The timers that are now due fire first.
        tokio::time::sleep(Duration::from_millis(10)).await;
    }

    async fn start_store(handler: axum::routing::MethodRouter) -> impl ObjectStore {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let endpoint = format!("http://{}", listener.local_addr().unwrap());
        tokio::spawn(axum::serve(listener, handler).into_future());
        let credentials = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&credentials, "access_key_id = 'a'\nsecret_access_key = 'b'").unwrap();
        let config = serde_json::json!({
            "endpoint": endpoint, "bucket": "results", "credentials_path": credentials.path(),
        });
        let config = serde_json::from_value(config).unwrap();
        let connection = S3Connection::open(&config, "s3").await.unwrap();
        Arc::new(open_s3_store(&connection).unwrap()) as Arc<dyn ObjectStore>
    }

    #[tokio::test]
    async fn manifest_of_release_0_3_is_copied_only_if_it_has_other_results() {
        const RELEASED: &str = r#"{
  "version": 1,
  "epoch": 2,
  "state": "closed",
  "is_incomplete": false,
  "start_ms": 0,
  "end_ms": 1,
  "close_ms": 2,
  "reports": {
    "accepted": 0,
    "duplicate": 0,
    "counted": 0,
    "sealed": 0,
    "invalid": 0
  },
  "row_count": 0,
  "has_labels": true,
  "files": []
}"#;
        for (row_count, expected_count) in [(0, 1), (1, 2)] {
            let archive = Archive {
                store: Arc::new(object_store::memory::InMemory::new()),
                lister: None,
                format: ExportFormat::Parquet,
                scan_pool: ScanPool::default(),
                verifies_content: false,
            };
            let (directory, store) = (Path::from("2"), &archive.store);
            let path = build_path(&directory, MANIFEST_NAME);
            store.put(&path, RELEASED.into()).await.unwrap();
            let mut manifest: Manifest = serde_json::from_str(RELEASED).unwrap();
            manifest.result_digests.push(Some("00".into()));
            manifest.epoch.row_count = row_count;
            (archive.store_manifest(&directory, manifest, true).await).unwrap();
            assert_eq!(store.list(None).count().await, expected_count);
        }
    }

    #[tokio::test]
    async fn parts_have_checksums_unless_the_store_refuses_them() {
        use axum::http::{HeaderMap, Method, StatusCode};
        for (has_object_lock, refusal) in [
            (true, StatusCode::BAD_REQUEST),
            (false, StatusCode::NOT_IMPLEMENTED),
        ] {
            let handle_request = async move |method: Method, headers: HeaderMap, _: Bytes| {
                let has_checksum = headers.contains_key("x-amz-checksum-sha256");
                let is_refused = method == Method::PUT && has_checksum != has_object_lock;
                let body = "<Result><UploadId>1</UploadId><ETag>1</ETag></Result>";
                (
                    if is_refused { refusal } else { StatusCode::OK },
                    [("etag", "1")],
                    body,
                )
            };
            let store = start_store(axum::routing::any(handle_request)).await;
            let mut upload = store.put_multipart(&"file".into()).await.unwrap();
            upload.put_part("part".into()).await.unwrap();
            upload.complete().await.unwrap();
        }
    }

    #[tokio::test]
    async fn only_a_large_upload_may_take_minutes() {
        let store = start_store(axum::routing::put(async |_: Bytes| {
            advance_clock(300).await;
            [("etag", "1")]
        }));
        let (store, path) = (store.await, Path::from("file"));
        store.put(&path, vec![0; 1 << 20].into()).await.unwrap();
        store.put(&path, "small".into()).await.unwrap_err();
    }

    #[tokio::test]
    async fn download_continues_while_bytes_arrive() {
        static NEXT_BYTE: Notify = Notify::const_new();
        let store = start_store(get(async || {
            let bytes = stream::iter(0..10).then(|_| NEXT_BYTE.notified());
            let body = Body::from_stream(bytes.map(|()| std::io::Result::Ok("x")));
            ([("content-length", "10"), ("etag", "1")], body)
        }));
        let mut chunks = store.await.get(&"file".into()).await.unwrap().into_stream();
        for _ in 0..10 {
            advance_clock(10).await;
            NEXT_BYTE.notify_one();
            assert_eq!(chunks.try_next().await.unwrap().unwrap(), "x");
        }
    }
}
