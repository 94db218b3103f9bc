//! An immutable snapshot of the metrics and epochs, against which reports are validated.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use arc_swap::{ArcSwap, Guard};
use asterism_cluster_api::{
    ClusterView, EpochView, RELAY_COMMIT_TIMEOUT, REQUEST_TIMEOUT, derive_envelope_key_material,
};
use asterism_envelope::BatchQuery;
use asterism_http::CompressibleJson;
use asterism_protocol::{CollectorConfigDocument, Epoch, Header, Metric, MetricId, Slot};
use asterism_shard::ReportIdHasher;
use parking_lot::{Mutex, RwLock};
use tokio::sync::{Notify, watch};
use tokio_util::task::AbortOnDropHandle;

use crate::Context;
use crate::ingest::envelopes::EnvelopeOpener;
use crate::ingest::intake_queue::IntakeQueue;
use crate::rejection::Rejection;
use crate::revealed_keys::cache::KeyCache;
use crate::revealed_keys::feed::KeyFeed;
use crate::revealed_keys::pending::PendingKeys;

const PUBLIC_KEY_TIMEOUT: Duration = Duration::from_secs(2);
/// Few large commits save the CPU that refusals take. See `journal/unread-queue.md`.
const BACKLOG_FLUSH_INTERVAL: Duration = REQUEST_TIMEOUT.checked_div(8).unwrap();
/// No client waits for a relay's batch. A large intake is one object of the report log, and can be
/// split among many shards. See `journal/node-traffic.md`.
const ENVELOPE_FLUSH_INTERVAL: Duration = Duration::from_secs(1);

/// The latest [`Catalog`].
pub(crate) struct SharedCatalog {
    context: Arc<Context>,
    current: ArcSwap<Catalog>,
    replaced: Notify,
}

impl SharedCatalog {
    pub fn new(context: Arc<Context>) -> Self {
        let catalog = Catalog::new(&context, context.cluster.get_view(), &BTreeMap::new());
        Self {
            context,
            current: ArcSwap::from_pointee(catalog),
            replaced: Notify::new(),
        }
    }

    pub fn get_snapshot(&self) -> Guard<Arc<Catalog>> {
        self.current.load()
    }

    /// Waits briefly for the current epoch's public key, which is committed just after the epoch starts.
    pub async fn wait_for_public_key(&self) {
        let deadline = tokio::time::Instant::now() + PUBLIC_KEY_TIMEOUT;
        while !self.context.config.randomness_urls.is_empty() {
            let replaced = self.replaced.notified();
            if self.get_snapshot().has_current_public_key()
                || tokio::time::timeout_at(deadline, replaced).await.is_err()
            {
                return;
            }
        }
    }

    /// Replaces the catalog whenever the cluster's view changes.
    pub async fn follow_cluster(self: Arc<Self>) {
        let mut views = self.context.cluster.watch_view();
        loop {
            let view = views.borrow_and_update().clone();
            let catalog = Catalog::new(&self.context, view, &self.get_snapshot().open_epochs);
            self.current.store(Arc::new(catalog));
            self.replaced.notify_waiters();
            if views.changed().await.is_err() {
                return;
            }
        }
    }
}

pub(crate) struct Catalog {
    view: Arc<ClusterView>,
    metric_indexes: foldhash::HashMap<MetricId, MetricEntry>,
    open_epochs: BTreeMap<Epoch, Arc<OpenEpoch>>,
    config_json: OnceLock<CompressibleJson>,
}

#[derive(Clone, Copy)]
struct MetricEntry {
    index: u32,
    /// The last epoch that accepts the metric. It is of the metric's schedule.
    last_epoch: Epoch,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ReportSource {
    /// The collector's response is the acknowledgement.
    Direct,
    /// A relay has confirmed it, so a draining epoch still takes it.
    Envelope,
}

impl ReportSource {
    pub fn get_timeout(self) -> Duration {
        match self {
            Self::Direct => REQUEST_TIMEOUT,
            Self::Envelope => RELAY_COMMIT_TIMEOUT,
        }
    }
}

/// A report whose metric is registered, whose length is right and whose epoch is open.
pub(crate) struct ValidReport<'a> {
    pub bytes: &'a [u8],
    pub slot: Slot,
    pub metric_index: u32,
    pub metric: &'a Metric,
    pub epoch: &'a OpenEpoch,
}

impl Catalog {
    fn new(
        context: &Arc<Context>,
        view: Arc<ClusterView>,
        previous_epochs: &BTreeMap<Epoch, Arc<OpenEpoch>>,
    ) -> Self {
        let open_epochs = view
            .epochs
            .iter()
            .filter(|&(&epoch, own)| {
                view.check_epoch(epoch).is_ok() || view.is_ready && own.is_replaying
            })
            .map(|(&epoch, epoch_view)| {
                let start_epoch = || Arc::new(OpenEpoch::start(context, epoch, epoch_view));
                // A recovery may create an epoch anew, with another secret. A rebuild renumbers its rows.
                let previous = previous_epochs.get(&epoch);
                let previous = previous.filter(|previous| {
                    (previous.hash_key, previous.generation)
                        == (epoch_view.hash_key, epoch_view.generation)
                });
                (epoch, previous.cloned().unwrap_or_else(start_epoch))
            })
            .collect();
        let metric_indexes = (view.metrics.iter().zip(0..))
            .filter_map(|(metric, index)| {
                let schedule = view.settings.schedules().find(metric.schedule())?;
                let last_epoch = view.retired_metrics.get(&metric.id());
                let last_epoch = *last_epoch.unwrap_or(schedule.id.get_epochs().end());
                Some((metric.id(), MetricEntry { index, last_epoch }))
            })
            .collect();
        Self {
            view,
            metric_indexes,
            open_epochs,
            config_json: OnceLock::new(),
        }
    }

    pub fn view(&self) -> &ClusterView {
        &self.view
    }

    pub fn is_ready(&self) -> bool {
        self.view.is_ready
    }

    pub fn metric_count(&self) -> u32 {
        self.view.metrics.len() as u32
    }

    pub fn validate_report<'a>(
        &'a self,
        bytes: &'a [u8],
        source: ReportSource,
    ) -> Result<ValidReport<'a>, Rejection> {
        let header = Header::parse(bytes)?;
        let MetricEntry {
            index: metric_index,
            last_epoch,
        } = *self
            .metric_indexes
            .get(&header.metric_id)
            .ok_or(Rejection::UnknownMetric {
                metric_id: header.metric_id,
                revision: self.view.revision,
            })?;
        let metric = &self.view.metrics[metric_index as usize];
        if bytes.len() != metric.report_size_bytes() {
            return Err(Rejection::Length {
                actual_bytes: bytes.len(),
                expected_bytes: metric.report_size_bytes(),
            });
        }
        match source {
            ReportSource::Direct => self.view.check_direct_report(header.epoch)?,
            ReportSource::Envelope => drop(self.view.check_epoch(header.epoch)?),
        }
        let epoch = &self.open_epochs[&header.epoch];
        if header.epoch.schedule_id() != last_epoch.schedule_id() {
            return Err(Rejection::WrongSchedule(header.metric_id, header.epoch));
        }
        if header.epoch > last_epoch {
            return Err(Rejection::RetiredMetric(header.metric_id, last_epoch));
        }
        Ok(ValidReport {
            bytes,
            slot: header.slot,
            metric_index,
            metric,
            epoch,
        })
    }

    pub fn get_open_epoch(&self, epoch: Epoch) -> Option<&OpenEpoch> {
        self.open_epochs.get(&epoch).map(Arc::as_ref)
    }

    /// Checks only the format of a report from the log of `epoch`, because it was admitted before.
    pub fn validate_logged_report<'a>(
        &'a self,
        bytes: &'a [u8],
        epoch: &'a OpenEpoch,
    ) -> Option<ValidReport<'a>> {
        let header = Header::parse(bytes).ok()?;
        let metric_index = self.metric_indexes.get(&header.metric_id)?.index;
        let metric = &self.view.metrics[metric_index as usize];
        (header.epoch == epoch.number && bytes.len() == metric.report_size_bytes()).then_some(
            ValidReport {
                bytes,
                slot: header.slot,
                metric_index,
                metric,
                epoch,
            },
        )
    }

    /// Returns the key that opens a relay's batch.
    pub fn get_envelope_opener(
        &self,
        query: &BatchQuery,
        current_revision: u32,
    ) -> Result<Arc<EnvelopeOpener>, Rejection> {
        self.view.check_batch(query, current_revision)?;
        Ok(self.open_epochs[&query.epoch].envelope_opener.clone())
    }

    /// Returns the body of `GET /v1/config`.
    pub fn get_config_json(&self) -> &CompressibleJson {
        let encode_document = || {
            let schedule = self.view.settings.schedule;
            let document = CollectorConfigDocument {
                epoch_origin: schedule.origin_s,
                epoch_length_s: schedule.length_s,
                grace_period_s: schedule.grace_period_s,
                current_epoch: self.view.current_epoch.get_default(),
                named_schedules: self.view.settings.named_schedules.clone(),
                named_current_epochs: (self.view.settings.iterate_entries(self.view.current_epoch))
                    .skip(1)
                    .collect(),
                public_keys: self.view.public_keys.clone(),
                metrics: self.view.iterate_active_metrics().cloned().collect(),
                retired_metric_ids: self.view.retired_metrics.keys().copied().collect(),
            };
            serde_json::to_vec(&document)
                .expect("the document has a JSON form")
                .into()
        };
        self.config_json.get_or_init(encode_document)
    }

    fn has_current_public_key(&self) -> bool {
        self.view
            .public_keys
            .contains_key(&self.view.current_epoch.get_default())
    }
}

/// The state of an epoch that accepts reports. Dropping it stops its feed and erases its keys.
pub(crate) struct OpenEpoch {
    pub number: Epoch,
    pub generation: u32,
    pub id_hasher: ReportIdHasher,
    hash_key: [u8; 32],
    envelope_opener: Arc<EnvelopeOpener>,
    pub keys: Arc<RwLock<KeyCache>>,
    pub pending_keys: Mutex<PendingKeys>,
    direct_queue: Arc<IntakeQueue>,
    /// For the direct batches of a saturated thread.
    pub backlog_queue: Arc<IntakeQueue>,
    /// Separate, because an intake has the earliest deadline of its requests.
    envelope_queue: Arc<IntakeQueue>,
    _feed_task: AbortOnDropHandle<()>,
}

impl OpenEpoch {
    pub fn get_queue(&self, source: ReportSource) -> &Arc<IntakeQueue> {
        match source {
            ReportSource::Direct => &self.direct_queue,
            ReportSource::Envelope => &self.envelope_queue,
        }
    }

    fn start(context: &Arc<Context>, epoch: Epoch, view: &EpochView) -> Self {
        let keys = Arc::new(RwLock::new(KeyCache::new(
            context.config.key_cache_mib << 20,
            &context.metrics,
        )));
        let (miss_count, miss_count_receiver) = watch::channel(0);
        let feed = KeyFeed {
            context: context.clone(),
            epoch,
            shard_count: view.shard_count,
            keys: keys.clone(),
        };
        let flush_interval = Duration::from_millis(context.config.flush_interval_ms);
        let create_queue = |flush_interval| {
            Arc::new(IntakeQueue::new(
                context.clone(),
                epoch,
                view.generation,
                flush_interval,
                miss_count.clone(),
            ))
        };
        Self {
            number: epoch,
            generation: view.generation,
            hash_key: view.hash_key,
            id_hasher: ReportIdHasher::new(&view.hash_key),
            envelope_opener: Arc::new(EnvelopeOpener::derive(
                epoch,
                &derive_envelope_key_material(&view.hash_key),
            )),
            keys,
            pending_keys: PendingKeys::new().into(),
            direct_queue: create_queue(flush_interval),
            backlog_queue: create_queue(BACKLOG_FLUSH_INTERVAL),
            envelope_queue: create_queue(ENVELOPE_FLUSH_INTERVAL),
            _feed_task: AbortOnDropHandle::new(
                context.runtime.spawn(feed.fill_cache(miss_count_receiver)),
            ),
        }
    }
}
