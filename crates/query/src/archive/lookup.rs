//! Decides whether an object of the archive exists. A wrong "no" would permit an overwrite of results
//! that may have no other copy, so a proxy's 403 or 404 alone is no answer.

use anyhow::{Context, Result};
use object_store::path::Path;
use object_store::{Error, ObjectStoreExt};

use super::{Archive, PROBE_NAME};

impl Archive {
    /// Returns `None` if the object does not exist.
    ///
    /// It sends HEAD, because S3 answers GET with 403 for an object in an offline storage class.
    /// Without `s3:ListBucket`, S3 answers 403 for a missing key. It does the same without
    /// `s3:GetObject`, so an object that exists must be readable before 403 allows an overwrite.
    pub(super) async fn find_size(&self, path: &Path) -> Result<Option<u64>> {
        match (self.store.head(path).await, &self.lister) {
            (Err(Error::NotFound { .. }), None) => return Ok(None),
            (Err(Error::NotFound { .. }), Some(lister)) => {
                let prefix = lister.connection().get_prefix();
                let key = Path::from_iter(prefix.parts().chain(path.parts())).to_string();
                // The key precedes all others that start with it, so it is on the first page.
                if let Ok(page) = lister.fetch_page(&key, None, None).await
                    && (page.next_continuation_token.is_none() || !page.contents.is_empty())
                {
                    let object = page.contents.iter().find(|object| object.key == key);
                    return Ok(object.map(|object| object.size_bytes));
                }
            }
            (Err(Error::PermissionDenied { .. }), _) => {}
            (result, _) => return Ok(Some(result?.size)),
        }
        let probe_path = Path::from(PROBE_NAME);
        let result = self.store.put(&probe_path, "".into()).await;
        result.context("the archive needs valid credentials with s3:PutObject")?;
        let result = self.store.head(&probe_path).await;
        result.context("the archive needs s3:GetObject")?;
        // The first response may be from an outage that ended before the probe.
        match self.store.head(path).await {
            Err(Error::NotFound { .. } | Error::PermissionDenied { .. }) => Ok(None),
            result => Ok(Some(result?.size)),
        }
    }
}
