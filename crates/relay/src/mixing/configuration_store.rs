//! Fills the [`ConfigurationCache`] from the collectors, and keeps it on disk, so that a restart
//! during an outage of the cluster stops no client.

use std::io;
use std::path::Path;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant, UNIX_EPOCH};

use asterism_envelope::{CONFIGURATION_PATH, EpochConfiguration, TIME_HEADER};
use asterism_http::upstream::HttpVersion;
use asterism_http::{Method, read_body};
use asterism_protocol::{Epoch, Slot};
use asterism_spool::Now;
use asterism_storage::{Disk, StorageError, read_atomic, write_atomic};
use parking_lot::Mutex;

use super::configuration::ConfigurationCache;
use crate::failures::{Failure, check_status};
use crate::gateways::POLL_TIMEOUT;
use crate::upstream::Upstream;

const FILE_NAME: &str = "configuration";
/// Version 1 is one document, and version 2 a list of them.
const FILE_VERSION: u32 = 2;
const MAX_DOCUMENT_BYTES: usize = 1 << 20;

pub(crate) struct ConfigurationStore {
    pub cache: Mutex<ConfigurationCache>,
    /// The lock orders the writes of concurrent polls.
    disk: Mutex<Arc<dyn Disk>>,
}

impl ConfigurationStore {
    pub fn load(disk: Arc<dyn Disk>, max_delay: Duration) -> Result<Self, StorageError> {
        let read_version = |version| read_atomic(&*disk, Path::new(FILE_NAME), version);
        let documents = match read_version(FILE_VERSION) {
            Err(StorageError::UnsupportedVersion { version: 1, .. }) => {
                read_version(1)?.map(|document| vec![document.into()])
            }
            Err(error) if error.is_corrupt() => None,
            result => result?.and_then(|bytes| postcard::from_bytes(&bytes).ok()),
        };
        let documents = documents.unwrap_or_default();
        Ok(Self {
            cache: ConfigurationCache::new(max_delay, documents, read_clocks()).into(),
            disk: disk.into(),
        })
    }

    pub fn has_current_document(&self) -> bool {
        self.cache.lock().has_current_document(read_clocks())
    }

    /// Offers the documents of the collector at `url` to the cache. Returns its Unix time in the last answer.
    pub async fn fetch_documents(
        self: &Arc<Self>,
        upstream: &Upstream,
        url: &str,
    ) -> Result<u64, Failure> {
        let queries = self.cache.lock().list_queries(read_clocks());
        let mut results = Vec::new();
        for query in queries {
            results.push(self.fetch_document(upstream, url, query).await);
        }
        // The document of the next epoch, or of a new schedule, need not exist yet.
        let first_ms = results.remove(0)?;
        Ok(results.into_iter().flatten().fold(first_ms, u64::max))
    }

    async fn fetch_document(
        self: &Arc<Self>,
        upstream: &Upstream,
        url: &str,
        (epoch, max_slot): (Option<Epoch>, Option<Slot>),
    ) -> Result<u64, Failure> {
        let request = upstream
            .build_request(HttpVersion::Http1, Method::GET, url, CONFIGURATION_PATH)
            .query(&[("epoch", epoch)])
            .query(&[("max_slot", max_slot)]);
        let response = check_status(request.timeout(POLL_TIMEOUT).send().await?).await?;
        let header = response.headers().get(TIME_HEADER);
        let header = header.ok_or_else(|| io::Error::other("the response has no time header"))?;
        let time_ms = header.to_str()?.parse()?;
        let document = read_body(reqwest::Body::from(response), MAX_DOCUMENT_BYTES).await?;
        let configuration = EpochConfiguration::parse_unverified(&document)?;
        let mut cache = self.cache.lock();
        cache.observe_collector_time(time_ms, read_clocks());
        if cache.offer_document(configuration, document, read_clocks())? {
            let store = self.clone();
            tokio::task::spawn_blocking(move || store.save_documents());
        }
        Ok(time_ms)
    }

    fn save_documents(&self) {
        let disk = self.disk.lock();
        let documents = self.cache.lock().list_documents();
        let payload = postcard::to_stdvec(&documents).expect("bytes have an encoding");
        if let Err(error) = write_atomic(&**disk, Path::new(FILE_NAME), FILE_VERSION, &payload) {
            tracing::warn!(%error, "cannot save the configuration");
        }
    }
}

pub(super) fn read_clocks() -> Now {
    static START_TIME: LazyLock<Instant> = LazyLock::new(Instant::now);
    Now {
        monotonic_ms: START_TIME.elapsed().as_millis() as u64,
        unix_ms: UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64,
    }
}
