//! Checksums on the parts of a multipart upload.
//!
//! A bucket with Object Lock refuses a part without a checksum, and some stores refuse a part with
//! one. An upload must choose before its first part, so an upload of one byte tests the store first.

use std::fmt;

use futures::stream::BoxStream;
use object_store::aws::{AmazonS3, AmazonS3Builder, Checksum};
use object_store::path::Path;
use object_store::{
    CopyOptions, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta, ObjectStore,
    ObjectStoreExt, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result, RetryConfig,
};

/// An S3 client that sends SHA-256 checksums wherever the store accepts them.
#[derive(Debug)]
pub struct ChecksumStore {
    with_checksums: AmazonS3,
    without_checksums: AmazonS3,
    /// Has checksums but no retries, because a refusal may be a 501, which counts as transient.
    probe: AmazonS3,
}

impl ChecksumStore {
    pub fn new(builder: AmazonS3Builder) -> Result<Self> {
        let checksum_builder = builder.clone().with_checksum_algorithm(Checksum::SHA256);
        let no_retries = RetryConfig {
            max_retries: 0,
            ..RetryConfig::default()
        };
        Ok(Self {
            probe: checksum_builder.clone().with_retry(no_retries).build()?,
            with_checksums: checksum_builder.build()?,
            without_checksums: builder.build()?,
        })
    }

    async fn probe_part_checksum(&self, path: &Path) -> Result<()> {
        let mut upload = self.probe.put_multipart(path).await?;
        let result = upload.put_part("0".into()).await;
        // A failed abort only leaves an unreferenced part.
        drop(upload.abort().await);
        result
    }
}

impl fmt::Display for ChecksumStore {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.with_checksums.fmt(formatter)
    }
}

#[async_trait::async_trait]
impl ObjectStore for ChecksumStore {
    /// After a transient failure of the probe, Object Lock fails the upload, and its caller retries.
    /// The signature of each request covers its body in either case.
    async fn put_multipart_opts(
        &self,
        path: &Path,
        options: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        let store = match self.probe_part_checksum(path).await {
            Ok(()) => &self.with_checksums,
            Err(_) => &self.without_checksums,
        };
        store.put_multipart_opts(path, options).await
    }

    async fn put_opts(
        &self,
        path: &Path,
        payload: PutPayload,
        options: PutOptions,
    ) -> Result<PutResult> {
        self.with_checksums.put_opts(path, payload, options).await
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        self.with_checksums.get_opts(path, options).await
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        self.with_checksums.delete_stream(paths)
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.with_checksums.list(prefix)
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.with_checksums.list_with_delimiter(prefix).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> Result<()> {
        self.with_checksums.copy_opts(from, to, options).await
    }
}
