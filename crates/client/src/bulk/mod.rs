//! Reporting for many clients from one process.

mod client_secrets;
mod imports;
mod requests;
mod services;
mod shares;
mod state;

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Arc;
use std::thread;

use asterism_client_core::sealing::{
    RandomnessCache, SealedReport, SecretBytes, can_report, derive_mark, derive_share_id,
    generate_header, is_sampled, select_slot,
};
use asterism_client_core::services::{EpochKey, KEY_DESTROYED_STATUS, Numbering};
use asterism_oprf::MAX_INPUT_COUNT;
use asterism_protocol::{Epoch, Header, Metric, MetricId, Mode, ReportStatus, Schedule, Tag};
use rand::SeedableRng;
use rand::rngs::StdRng;
use sha2::{Digest, Sha256};

use self::client_secrets::ClientSecrets;
use self::imports::ChunkOutcome;
pub use self::imports::UnconfirmedAction;
use self::requests::{
    Refusal, Retries, deliver_batch, describe_refusals, get_metric_id, retry_evaluation,
    retry_request, run_concurrently,
};
use self::services::Services;
use self::shares::SegmentedShareSet;
use self::state::BulkState;
use crate::{
    ClientConfig, ClientError, Clock, Result, SegmentStore, SystemClock, Transport,
    create_generator,
};

/// The format of the state and of its segments.
const STORE_VERSION: u8 = 5;
const BATCH_SIZE_BYTES: usize = 512 << 10;
const MAX_CACHED_PREFIXES: usize = 1 << 20;
const MIN_MEASUREMENTS_PER_THREAD: usize = 256;

/// One measurement of one client.
#[derive(Clone)]
pub struct Measurement {
    /// Measurements with equal IDs belong to one client. The ID is never sent.
    /// So do `007` and `7`, and in separate submissions `7` and `7.0`, which a spreadsheet or a data frame
    /// writes for one integer.
    pub client_id: String,
    /// One value per attribute.
    pub values: Vec<String>,
}

/// Sends the reports that separate clients would send, but with one shared randomness cache, in
/// batches and without delays. The collector can tell that they have one source.
///
/// A `client_id` is one client for as long as the same store is used, also across processes. A store
/// serves one schedule. After it is erased or partly lost, it refuses to submit until the next epoch.
pub struct BulkSubmitter {
    config: ClientConfig,
    services: Services,
    store: Box<dyn SegmentStore>,
    state: BulkState,
    randomness: RandomnessCache,
    excluded_count: usize,
    resumption_error: Option<ClientError>,
}

impl BulkSubmitter {
    /// Loads the state from `store`, and delivers the reports that an interrupted run left in it.
    pub async fn connect(
        config: ClientConfig,
        transport: Arc<dyn Transport>,
        mut store: impl SegmentStore + 'static,
    ) -> Result<Self> {
        let services = Services::new(&config, transport)?;
        let state = BulkState::load(&mut store)?;
        let numbering = Numbering::from(&services.schedule);
        if let Some(stored) = state.numbering.filter(|&stored| stored != numbering) {
            return Err(ClientError::Config(format!(
                "schedule has {numbering:?}, but the store was used with {stored:?}; each cluster needs its own store"
            )));
        }
        let mut submitter = Self {
            services,
            state,
            store: Box::new(store),
            randomness: RandomnessCache::default(),
            excluded_count: 0,
            resumption_error: None,
            config,
        };
        submitter.resumption_error = submitter.deliver_outbox(None, false).await?;
        Ok(submitter)
    }

    /// Returns why [`Self::connect`] dropped reports of an interrupted run, if it did.
    pub fn resumption_error(&self) -> Option<&ClientError> {
        self.resumption_error.as_ref()
    }

    /// Saves a first state if `store` is empty. `has_existed` says that it was initialized before, so
    /// that an empty store has lost its secret, and refuses to submit until the next epoch.
    pub fn initialize_store(store: &mut impl SegmentStore, has_existed: bool) -> Result<()> {
        BulkState::initialize_store(store, has_existed)
    }

    /// Erases the secret, the record of shares and the unsent reports of `store`, and sends nothing.
    /// Only the number and public key of the latest epoch remain, which prevents a second share in it.
    pub fn erase_store(mut store: impl SegmentStore) -> Result<()> {
        BulkState::load(&mut store)?.erase_content(&mut store)
    }

    /// Starts an import that spans any number of [`Self::submit`] calls. If an earlier import had
    /// the same `content` and did not finish, returns how many of its measurements are already
    /// sent. The caller skips those, or they count twice.
    pub fn begin_import<'a>(&mut self, content: impl IntoIterator<Item = &'a str>) -> usize {
        let hasher = content.into_iter().fold(Sha256::new(), |hasher, text| {
            hasher
                .chain_update((text.len() as u64).to_le_bytes())
                .chain_update(text)
        });
        self.state.imports.begin_import(hasher.finalize().into())
    }

    /// Returns how many measurements the unfinished imports of a release up to 0.3.1 have sent.
    /// A caller that now parses the same input differently cannot match them by their content.
    pub fn get_migrated_import_count(&self) -> usize {
        self.state.imports.get_migrated_count()
    }

    /// Makes [`Self::get_migrated_import_count`] return 0. Those imports can still be resumed.
    pub fn dismiss_migrated_import(&mut self) {
        self.state.imports.dismiss_migrated_import();
    }

    /// Returns once every report that the import has sent of `metric_name` is acknowledged.
    ///
    /// [`ClientError::Unconfirmed`] names measurements that a collector has refused after an attempt
    /// with an unknown outcome. The import then continues only after [`Self::resolve_unconfirmed`].
    pub async fn confirm_reports(&mut self, metric_name: &str) -> Result<()> {
        let metric_id = Some(self.config.find_metric(metric_name)?.id());
        let mut refusal = None;
        if (self.state.outbox.iter()).any(|report| get_metric_id(report) == metric_id) {
            refusal = self.deliver_outbox(metric_id, false).await?;
        }
        self.state.imports.check_acknowledged()?;
        refusal.map_or(Ok(()), Err)
    }

    /// Applies `action` to the import's unconfirmed measurements, if it has any. Returns how many
    /// measurements the caller skips, like [`Self::begin_import`].
    pub fn resolve_unconfirmed(&mut self, action: UnconfirmedAction) -> usize {
        self.state.imports.resolve_unconfirmed(action)
    }

    /// Ends the import, so that the next one sends all of its measurements. Fails while one of its
    /// reports is not acknowledged.
    pub fn finish_import(&mut self) -> Result<()> {
        self.state.imports.check_acknowledged()?;
        self.state.imports.finish_import();
        self.state.save(&mut *self.store)
    }

    /// Returns how many measurements this submitter has left out because of their metric's mode.
    pub fn excluded_count(&self) -> usize {
        self.excluded_count
    }

    /// Sends one report per measurement that the metric's mode admits, and returns their epoch once
    /// all are acknowledged.
    ///
    /// An import of an aggregate's totals fails with [`ClientError::ImportEpochEnded`] in a later epoch.
    ///
    /// If any measurement is invalid, none is sent. A failing request is retried for a minute. Each
    /// call waits for several fsyncs and seals on all cores, so pass large slices.
    pub async fn submit(
        &mut self,
        metric_name: &str,
        measurements: &[Measurement],
    ) -> Result<Epoch> {
        let metric = self.config.find_metric(metric_name)?.clone();
        let mut measurements = std::borrow::Cow::Borrowed(measurements);
        if metric.replaces_values() {
            for measurement in measurements.to_mut() {
                measurement.values = metric.encode_values(&measurement.values)?;
            }
        }
        self.confirm_reports(metric_name).await?;
        let mut retries = Retries::new();
        let (epoch, selected) = loop {
            let key = self.pin_epoch(&metric).await?;
            let mut selected = self.select_measurements(&metric, &measurements)?;
            // Sorted neighbors share prefixes, so each distinct prefix is derived once.
            selected.sort_unstable_by_key(|&measurement| &measurement.values);
            match self.fetch_randomness(key, &metric, &selected).await {
                Err(error) if error.has_status(KEY_DESTROYED_STATUS) => {
                    retries.wait_after(error).await?
                }
                result => break result.map(|()| (key.epoch, selected))?,
            }
        };
        if metric.aggregate().is_some() {
            self.state.imports.bind_epoch(epoch)?;
        }
        self.mark_unsampled_clients(epoch, &metric, &measurements)?;
        self.fill_outbox(epoch, &metric, &selected);
        self.excluded_count += measurements.len() - selected.len();
        let pending_id = (!selected.is_empty()).then(|| metric.id());
        (self.state.imports).record_sealed(measurements.len(), pending_id);
        let refusal = self.deliver_outbox(Some(metric.id()), true).await?;
        self.state.imports.check_acknowledged()?;
        refusal.map_or(Ok(epoch), Err)
    }

    async fn pin_epoch(&mut self, metric: &Metric) -> Result<EpochKey> {
        let services = &self.services;
        let (key, document) = retry_request(|| services.fetch_epoch_key()).await?;
        if document.retired_metric_ids.contains(&metric.id()) {
            return Err(ClientError::MetricRetired(metric.name().into()));
        }
        if !document.metrics.contains(metric) {
            return Err(ClientError::MetricNotRegistered(metric.name().into()));
        }
        let numbering = Numbering::from(&self.services.schedule);
        if self.state.pin_epoch(key, numbering, &mut *self.store)? {
            self.randomness = RandomnessCache::default();
        }
        Ok(key)
    }

    fn select_measurements<'a>(
        &self,
        metric: &Metric,
        measurements: &'a [Measurement],
    ) -> Result<Vec<&'a Measurement>> {
        let mut selected = Vec::from_iter(measurements);
        if metric.mode() != Mode::AllValues {
            measurements
                .iter()
                .try_for_each(|measurement| metric.validate_values(&measurement.values))?;
            let (secrets, mut client_ids) = (self.get_client_secrets(), HashSet::new());
            selected.retain(|measurement| {
                let client_id = &measurement.client_id;
                let secret = secrets.derive_secret(client_id);
                client_ids.insert(secrets.normalize_id(client_id))
                    && !secrets.derive_alias_secret(client_id).is_some_and(|alias| {
                        (self.state.shares).contains_share(&derive_mark(metric, &alias))
                    })
                    && can_report(metric, &secret, |mark| {
                        self.state.shares.contains_share(mark)
                    })
            });
        }
        if metric.mode() == Mode::DifferentiallyPrivate && !selected.is_empty() {
            self.check_notation(metric, measurements)?;
        }
        Ok(selected)
    }

    /// Fails if a client has reported under its ID's other notation. A store of release 0.3.0 has no
    /// marks of the clients outside the sample, so those would be sampled again.
    fn check_notation(&self, metric: &Metric, measurements: &[Measurement]) -> Result<()> {
        let has_reported_as_alias = |measurement: &&Measurement| {
            self.get_client_secrets()
                .derive_alias_secret(&measurement.client_id)
                .is_some_and(|alias| {
                    is_sampled(metric, &alias)
                        && (self.state.shares).contains_share(&derive_mark(metric, &alias))
                })
        };
        match measurements.iter().find(has_reported_as_alias) {
            Some(Measurement { client_id, .. }) => Err(ClientError::Config(format!(
                "client_id {client_id:?} has reported in this epoch in another notation, as 7 and \
                 7.0; write all IDs as before, or clients would be sampled twice"
            ))),
            None => Ok(()),
        }
    }

    /// Marks the integer IDs outside a private sample, or their other notation would be sampled again.
    fn mark_unsampled_clients(
        &mut self,
        epoch: Epoch,
        metric: &Metric,
        measurements: &[Measurement],
    ) -> Result<()> {
        if metric.mode() != Mode::DifferentiallyPrivate {
            return Ok(());
        }
        let (secrets, shares) = (self.get_client_secrets(), &self.state.shares);
        let marks = Vec::from_iter(measurements.iter().filter_map(|measurement| {
            let alias = secrets.derive_alias_secret(&measurement.client_id)?;
            let secret = secrets.derive_secret(&measurement.client_id);
            let marks = [&secret, &alias].map(|secret| derive_mark(metric, secret));
            let is_marked = marks.iter().any(|mark| shares.contains_share(mark));
            (!is_marked && !is_sampled(metric, &secret)).then_some(marks[0])
        }));
        (self.state.shares).append_marks(&mut *self.store, epoch, marks)
    }

    fn get_client_secrets(&self) -> ClientSecrets {
        ClientSecrets {
            root_secret: (self.state.root_secret.clone()).expect("pin_epoch checks the secret"),
            ignores_leading_zeros: self.state.ignores_leading_zeros,
        }
    }

    async fn fetch_randomness(
        &mut self,
        key: EpochKey,
        metric: &Metric,
        measurements: &[&Measurement],
    ) -> Result<()> {
        if self.randomness.count_outputs() > MAX_CACHED_PREFIXES {
            self.randomness = RandomnessCache::default();
        }
        let mut inputs = BTreeSet::new();
        for group in group_by_values(measurements) {
            self.randomness.collect_missing_inputs(
                metric,
                key.epoch,
                &group[0].values,
                &mut inputs,
            )?;
        }
        let inputs = Vec::from_iter(inputs);
        let services = &self.services;
        let requests = inputs
            .chunks(MAX_INPUT_COUNT)
            .map(|inputs| retry_evaluation(move || services.evaluate_inputs(key, inputs)));
        let outputs = run_concurrently(requests.collect()).await?;
        self.randomness.insert_outputs(&inputs, &outputs);
        Ok(())
    }

    fn fill_outbox(&mut self, epoch: Epoch, metric: &Metric, measurements: &[&Measurement]) {
        let sealer = &Sealer {
            metric,
            epoch,
            schedule: &self.services.schedule,
            randomness: &self.randomness,
            secrets: self.get_client_secrets(),
            shares: &self.state.shares,
        };
        let thread_count = thread::available_parallelism().map_or(1, usize::from);
        let part_length =
            MIN_MEASUREMENTS_PER_THREAD.max(measurements.len().div_ceil(thread_count));
        thread::scope(|scope| {
            let threads: Vec<_> = measurements
                .chunks(part_length)
                .map(|part| scope.spawn(|| sealer.seal_measurements(part)))
                .collect();
            for thread in threads {
                let reports = thread
                    .join()
                    .expect("sealing validated values does not panic");
                self.state.outbox.extend(reports);
            }
        });
    }

    /// Sends the outbox. Returns `Some` if the collector refused reports permanently.
    ///
    /// The reports of an unregistered metric other than `awaited_id` stay without being retried, so
    /// that they block no other metric. `is_first_attempt` says that those of `awaited_id` are new.
    async fn deliver_outbox(
        &mut self,
        awaited_id: Option<MetricId>,
        is_first_attempt: bool,
    ) -> Result<Option<ClientError>> {
        let outbox = &self.state.outbox;
        let Some(max_report_bytes) = outbox.iter().map(|report| report.bytes.len()).max() else {
            return Ok(None);
        };
        self.state.save(&mut *self.store)?;
        let batches = outbox.chunks(BATCH_SIZE_BYTES.div_ceil(max_report_bytes + size_of::<u16>()));
        let requests = batches.map(|reports| deliver_batch(&self.services, reports, awaited_id));
        let (postponed, refusals): (Vec<_>, Vec<_>) = (run_concurrently(requests.collect())
            .await?)
            .into_iter()
            .partition(|refusal| {
                refusal.status == ReportStatus::UnknownMetric
                    && !self.has_epoch_closed(refusal.report)
            });
        for refusal in &refusals {
            self.state.shares.release_shares(refusal.report);
        }
        let mut report_counts = BTreeMap::<MetricId, usize>::new();
        for metric_id in outbox.iter().filter_map(get_metric_id) {
            *report_counts.entry(metric_id).or_default() += 1;
        }
        for (metric_id, report_count) in report_counts {
            let has_metric = |refusal: &&Refusal| get_metric_id(refusal.report) == Some(metric_id);
            let metric_refusals = Vec::from_iter(refusals.iter().filter(has_metric));
            let is_certain = is_first_attempt
                && awaited_id == Some(metric_id)
                && metric_refusals.iter().all(|refusal| !refusal.is_repeat);
            let outcome = match metric_refusals.len() {
                0 if postponed.iter().any(|refusal| has_metric(&refusal)) => continue,
                0 => ChunkOutcome::Acknowledged,
                count if count == report_count && is_certain => ChunkOutcome::Refused,
                _ => ChunkOutcome::Unconfirmed,
            };
            self.state.imports.record_outcome(metric_id, outcome);
        }
        let error = describe_refusals(&refusals);
        let postponed = Vec::from_iter(postponed.iter().map(|refusal| refusal.report.clone()));
        self.state.replace_outbox(postponed, &mut *self.store)?;
        Ok(error)
    }

    fn has_epoch_closed(&self, report: &SealedReport) -> bool {
        let schedule = &self.services.schedule;
        let (header, key) = (Header::parse(&report.bytes).ok(), self.state.key);
        header.zip(key).is_none_or(|(header, key)| {
            schedule.close_ms(header.epoch) <= schedule.start_ms(key.epoch)
        })
    }
}

/// What the sealing threads of one submission share.
struct Sealer<'a> {
    metric: &'a Metric,
    epoch: Epoch,
    schedule: &'a Schedule,
    randomness: &'a RandomnessCache,
    secrets: ClientSecrets,
    shares: &'a SegmentedShareSet,
}

impl Sealer<'_> {
    fn seal_measurements(&self, measurements: &[&Measurement]) -> Vec<SealedReport> {
        let slot = select_slot(self.schedule, self.epoch, SystemClock.read_unix_ms());
        let mut generator = StdRng::from_rng(&mut create_generator());
        let mut reports = Vec::with_capacity(measurements.len());
        let (mut layers, mut previous_values) = (Vec::new(), [].as_slice());
        for group in group_by_values(measurements) {
            let values = group[0].values.as_slice();
            layers.truncate(
                values
                    .iter()
                    .zip(previous_values)
                    .take_while(|(value, previous)| value == previous)
                    .count(),
            );
            previous_values = values;
            self.randomness
                .derive_layers(self.metric, self.epoch, values, &mut layers)
                .expect("every prefix was just fetched");
            for measurement in group {
                let secret = self.select_secret(&measurement.client_id, layers[0].tag());
                let header = generate_header(self.metric, self.epoch, slot, &mut generator);
                let mark_share = |share_id| self.shares.mark_share(share_id);
                reports.push(SealedReport::new(
                    self.metric,
                    &header,
                    &layers,
                    &secret,
                    mark_share,
                ));
            }
        }
        reports
    }

    /// Returns the secret of the ID's other notation if only that one has a share of `first_tag`.
    fn select_secret(&self, client_id: &str, first_tag: Tag) -> SecretBytes {
        let secret = self.secrets.derive_secret(client_id);
        let has_share = |secret: &SecretBytes| {
            (self.shares).contains_share(&derive_share_id(secret, &first_tag.0))
        };
        // In the other modes, `select_measurements` has excluded such a client.
        (self.metric.mode() == Mode::AllValues)
            .then(|| self.secrets.derive_alias_secret(client_id))
            .flatten()
            .filter(|alias| has_share(alias) && !has_share(&secret))
            .unwrap_or(secret)
    }
}

fn group_by_values<'a>(
    measurements: &'a [&'a Measurement],
) -> impl Iterator<Item = &'a [&'a Measurement]> {
    measurements.chunk_by(|first, second| first.values == second.values)
}
