//! A [`Cluster`] whose rows, epoch states and failures are set by the test.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};

use asterism_cluster_api::*;
use asterism_protocol::{Epoch, EpochSchedule, Metric};
use asterism_shard::{
    MetricCounters, RowPageBuilder, ShardCounters, ShardId, ShardQuery, ShardResponse, row_key,
};
use aws_lc_rs::digest::{SHA256, digest};
use parking_lot::Mutex;
use tokio::sync::watch;

type ShardRows = BTreeMap<Vec<u8>, (u64, u64)>;

/// Small pages make every test cross page boundaries.
const MAX_PAGE_BYTES: usize = 300;

pub struct MemoryCluster {
    view: watch::Sender<Arc<ClusterView>>,
    shard_count: u16,
    rows: Mutex<BTreeMap<(Epoch, ShardId), ShardRows>>,
    metric_counters: Mutex<BTreeMap<(Epoch, ShardId), MetricCounters>>,
    /// By epoch and metric index. They replace `metric_counters`.
    pub counters_by_metric: Mutex<BTreeMap<(Epoch, u32), MetricCounters>>,
    /// The answer of every shard.
    pub delta_progress: Mutex<asterism_shard::DeltaProgress>,
    pub progress_read_count: AtomicUsize,
    pub commands: Mutex<Vec<AdminCommand>>,
    pub command_error: Mutex<Option<AdminError>>,
    /// Without it, the node has no status.
    pub has_status: AtomicBool,
    pub relays: Mutex<Vec<asterism_cluster_api::RelayStatus>>,
    pub causes: Mutex<Vec<Cause>>,
    pub read_count: AtomicUsize,
    /// Runs before each read of a shard.
    pub read_callback: Mutex<Box<dyn FnMut() + Send>>,
    /// The counter `accepted` of each shard. Its parts add up to 10.
    pub accepted_count: AtomicUsize,
    /// Reads fail once `read_count` reaches this.
    pub read_limit: AtomicUsize,
    /// Linearizable reads of the metadata hang.
    pub is_partitioned: AtomicBool,
    /// The epoch whose close only a linearizable read adds to the view.
    pub missed_close: Mutex<Option<u32>>,
    /// The epoch whose `is_incomplete` only a linearizable read sets in the view.
    pub missed_mark: Mutex<Option<u32>>,
    /// The view that only a linearizable read publishes.
    pub missed_view: Mutex<Option<ClusterView>>,
}

impl MemoryCluster {
    pub fn new(metrics: Vec<Metric>, shard_count: u16) -> Self {
        let view = ClusterView {
            retired_metrics: Default::default(),
            metric_records: Default::default(),
            public_keys: Default::default(),
            reserved_epochs: Default::default(),
            node_id: NodeId(1),
            is_ready: true,
            min_direct_epoch: Default::default(),
            revision: metrics.len() as u32,
            health: Default::default(),
            settings: ClusterSettings {
                schedule: EpochSchedule {
                    origin_s: 0,
                    length_s: 100,
                    grace_period_s: 10,
                },
                minimum_threshold: 50,
                replication_factor: None,
                shard_count: None,
                drain_timeout_s: None,
                named_schedules: Vec::new(),
            },
            current_epoch: Default::default(),
            metrics,
            epochs: BTreeMap::new(),
            next_epoch: Default::default(),
        };
        Self {
            view: watch::Sender::new(view.into()),
            shard_count,
            rows: Mutex::default(),
            metric_counters: Mutex::default(),
            counters_by_metric: Mutex::default(),
            delta_progress: Mutex::default(),
            progress_read_count: 0.into(),
            commands: Mutex::default(),
            command_error: Mutex::default(),
            has_status: false.into(),
            relays: Mutex::default(),
            causes: Mutex::default(),
            read_count: 0.into(),
            read_callback: Mutex::new(Box::new(|| ())),
            accepted_count: 10.into(),
            read_limit: usize::MAX.into(),
            is_partitioned: false.into(),
            missed_close: Mutex::default(),
            missed_mark: Mutex::default(),
            missed_view: Mutex::default(),
        }
    }

    pub fn update_view(&self, update: impl FnOnce(&mut ClusterView)) {
        self.view.send_modify(|view| update(Arc::make_mut(view)));
    }

    pub fn set_epoch_state(&self, epoch: u32, state: EpochState) {
        let epoch_view = EpochView {
            state,
            shard_count: self.shard_count,
            generation: 0,
            is_replaying: false,
            hash_key: [0; 32],
            is_incomplete: false,
            is_draining: false,
            is_stopped: false,
            restored_shard_count: None,
            lost_shard_count: 0,
            result_digests: self.compute_digests(Epoch::new(epoch)),
            has_metric_counters: false,
        };
        self.update_view(|view| {
            view.epochs.insert(Epoch::new(epoch), epoch_view);
            view.current_epoch.raise_to(Epoch::new(epoch));
            view.next_epoch.raise_to(Epoch::new(epoch).next());
        });
    }

    fn compute_digests(&self, epoch: Epoch) -> Vec<Option<[u8; 32]>> {
        let digests = (0..self.shard_count).map(|shard| {
            let text = format!(
                "{:?}",
                self.rows.lock().entry((epoch, ShardId(shard))).or_default()
            );
            digest(&SHA256, text.as_bytes()).as_ref().try_into().ok()
        });
        digests.collect()
    }

    pub fn discard_results(&self, epoch: u32) {
        let epoch = Epoch::new(epoch);
        self.rows.lock().retain(|key, _| key.0 != epoch);
        self.update_view(|view| {
            view.epochs.get_mut(&epoch).unwrap().lost_shard_count = self.shard_count
        });
    }

    pub fn mark_incomplete(&self, epoch: u32) {
        self.update_view(|view| {
            view.epochs
                .get_mut(&Epoch::new(epoch))
                .unwrap()
                .is_incomplete = true
        });
    }

    /// Sets the totals of every metric. An epoch without them is like one of release 0.1.
    pub fn set_metric_counters(&self, epoch: u32, counters: MetricCounters) {
        let epoch = Epoch::new(epoch);
        self.metric_counters
            .lock()
            .insert((epoch, ShardId(0)), counters);
        self.update_view(|view| view.epochs.get_mut(&epoch).unwrap().has_metric_counters = true);
    }

    /// Adds `(clients, reports)` to a row of the first metric, on shard `shard_index % shard_count`.
    pub fn add_row(
        &self,
        epoch: u32,
        shard_index: usize,
        values: &[impl AsRef<[u8]>],
        counts: (u64, u64),
    ) {
        self.add_metric_row(epoch, 0, shard_index, values, counts);
    }

    pub fn add_metric_row(
        &self,
        epoch: u32,
        metric_index: u32,
        shard_index: usize,
        values: &[impl AsRef<[u8]>],
        counts: (u64, u64),
    ) {
        let shard = ShardId((shard_index % usize::from(self.shard_count)) as u16);
        let mut rows = self.rows.lock();
        let shard_rows = rows.entry((Epoch::new(epoch), shard)).or_default();
        let row = shard_rows
            .entry(row_key::build_key(metric_index, values))
            .or_default();
        *row = (row.0 + counts.0, row.1 + counts.1);
    }
}

#[async_trait::async_trait]
impl Cluster for MemoryCluster {
    fn watch_view(&self) -> watch::Receiver<Arc<ClusterView>> {
        self.view.subscribe()
    }

    fn get_backpressure(&self) -> Option<Unavailable> {
        None
    }

    fn get_scarce_resource(&self) -> Option<asterism_cluster_api::ScarceResource> {
        None
    }

    async fn submit_intake(&self, _: asterism_cluster_api::Submission) -> IntakeOutcome {
        unreachable!("the operator listener submits no report")
    }

    async fn read_shard(
        &self,
        epoch: Epoch,
        shard: ShardId,
        query: ShardQuery,
    ) -> Result<ShardResponse, ReadError> {
        self.read_callback.lock()();
        if self.read_count.fetch_add(1, SeqCst) >= self.read_limit.load(SeqCst) {
            return Err(ReadError::Unavailable {
                epoch,
                shard,
                cause: Unavailable::NoQuorum,
            });
        }
        if query == ShardQuery::DeltaProgress {
            let progress = self.delta_progress.lock().clone();
            self.progress_read_count.fetch_add(1, SeqCst);
            return Ok(ShardResponse::DeltaProgress(progress));
        }
        if let ShardQuery::MetricCounters(metric_index) = query {
            if let Some(&counters) = self.counters_by_metric.lock().get(&(epoch, metric_index)) {
                let counters = Some(counters).filter(|_| shard == ShardId(0));
                return Ok(ShardResponse::MetricCounters(Some(
                    counters.unwrap_or_default(),
                )));
            }
            let counters = *self
                .metric_counters
                .lock()
                .entry((epoch, shard))
                .or_default();
            return Ok(ShardResponse::MetricCounters(Some(counters)));
        }
        let ShardQuery::Rows {
            start_key,
            end_key,
            omitted_key_bytes,
            ..
        } = query
        else {
            return Ok(ShardResponse::Counters(ShardCounters {
                accepted: self.accepted_count.load(SeqCst) as u64,
                duplicate: 4,
                counted: 7,
                sealed: 2,
                invalid: 1,
                ..ShardCounters::default()
            }));
        };
        let mut rows = self.rows.lock();
        let mut range = rows
            .entry((epoch, shard))
            .or_default()
            .range(start_key..end_key);
        let mut page = RowPageBuilder::new(omitted_key_bytes);
        while page.size_bytes() < MAX_PAGE_BYTES
            && let Some((key, &(clients, reports))) = range.next()
        {
            page.push_row(key, clients, reports);
        }
        Ok(ShardResponse::Rows(
            page.finish(range.next().map(|(key, _)| key.clone())),
        ))
    }

    async fn execute_command(&self, command: AdminCommand) -> Result<(), AdminError> {
        if let Some(error) = self.command_error.lock().clone() {
            return Err(error);
        }
        self.commands.lock().push(command.clone());
        if let AdminCommand::ExpireResults(last_epoch) = command {
            self.update_view(|view| view.epochs.retain(|&epoch, _| epoch > last_epoch));
        }
        Ok(())
    }

    async fn fetch_revision(&self) -> Option<u32> {
        panic!("the operator listener must not fetch the revision")
    }

    async fn fetch_view(&self) -> Option<Arc<ClusterView>> {
        if self.is_partitioned.load(SeqCst) {
            return std::future::pending().await;
        }
        if let Some(epoch) = self.missed_close.lock().take() {
            self.set_epoch_state(epoch, EpochState::Closed);
        }
        if let Some(epoch) = self.missed_mark.lock().take() {
            self.mark_incomplete(epoch);
        }
        if let Some(view) = self.missed_view.lock().take() {
            self.view.send_replace(view.into());
        }
        Some(self.get_view())
    }

    async fn fetch_time(&self) -> Option<asterism_cluster_api::TimeReading> {
        panic!("the operator listener must not fetch the time")
    }

    async fn fetch_status(&self) -> Result<ClusterStatus, Health> {
        if !self.has_status.load(SeqCst) {
            return Err(Cause::new(CauseCode::StatusUnavailable, "This node is starting").into());
        }
        let status = serde_json::json!({
            "settings": self.view.borrow().settings, "cluster_time_ms": 0, "confirmed_time_ms": 0,
            "current_epoch": 0, "next_node_id": 2, "nodes": [], "epochs": [],
            "relays": *self.relays.lock(),
            "metadata": {"replicas": [], "healthy_replicas": [], "tolerated_failure_count": 0},
        });
        Ok(serde_json::from_value(status).unwrap())
    }

    fn report_causes(&self, _: &'static str, causes: Vec<Cause>) {
        *self.causes.lock() = causes;
    }

    fn report_verification_keys(&self, _: Vec<asterism_cluster_api::VerificationKey>) {}

    async fn sync_relay(
        &self,
        _: asterism_cluster_api::RelaySync,
    ) -> Option<asterism_cluster_api::RelayDirective> {
        None
    }

    fn report_randomness(&self, _: Vec<Option<asterism_protocol::KeysDocument>>) {}
}
