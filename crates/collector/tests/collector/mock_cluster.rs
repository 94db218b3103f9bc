//! A cluster without Raft or network, whose view and outcomes the caller controls.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use asterism_cluster_api::{
    AdminCommand, AdminError, Cause, Cluster, ClusterSettings, ClusterStatus, ClusterView,
    EpochState, EpochView, Health, IntakeOutcome, NodeId, ReadError, ScarceResource, Submission,
    TimeReading, Unavailable,
};
use asterism_protocol::{Epoch, EpochSchedule, KeysDocument, Metric};
use asterism_shard::{ShardId, ShardQuery, ShardResponse};
use bytes::Bytes;
use parking_lot::RwLock;
use tokio::sync::watch;

pub const EPOCH: Epoch = Epoch::new(100);
pub const HASH_KEY: [u8; 32] = [7; 32];

/// The shards behind a [`MockCluster`].
pub trait Shards: Send + Sync + 'static {
    fn commit_intake(
        &self,
        epoch: Epoch,
        metric_count: u32,
        intake: Bytes,
    ) -> impl Future<Output = IntakeOutcome> + Send;
    fn read_shard(&self, epoch: Epoch, shard: ShardId, query: ShardQuery) -> Option<ShardResponse>;
}

pub struct MockCluster<S> {
    pub shards: S,
    pub view: watch::Sender<Arc<ClusterView>>,
    pub backpressure: RwLock<Option<Unavailable>>,
    pub scarce_resource: RwLock<Option<ScarceResource>>,
    pub disk_pressure_percent: RwLock<u8>,
    /// An intake with a shorter timeout fails, as in a cluster whose commits take this long.
    pub min_commit_timeout: RwLock<Duration>,
    /// By how much the committed revision exceeds that of `view`. `None` if no majority answers.
    pub revision_lag: RwLock<Option<u32>>,
    /// What the last submission has passed to the report log.
    pub last_logged_reports: RwLock<Bytes>,
    /// Every cause that was ever reported.
    pub causes: RwLock<Vec<Cause>>,
    pub randomness_documents: RwLock<Vec<Option<KeysDocument>>>,
}

impl<S> MockCluster<S> {
    /// [`EPOCH`] is current. The three epochs before it are closed, closing and in grace.
    pub fn new(shards: S, shard_count: u16, metrics: Vec<Metric>) -> Arc<Self> {
        use EpochState::{Closed, Closing, Grace, Open};
        let views = [Closed, Closing, Grace, Open, Open].map(|state| EpochView {
            state,
            shard_count,
            generation: 0,
            is_replaying: false,
            hash_key: HASH_KEY,
            is_incomplete: false,
            is_draining: false,
            is_stopped: false,
            restored_shard_count: None,
            lost_shard_count: 0,
            result_digests: Vec::new(),
            has_metric_counters: true,
        });
        let view = ClusterView {
            retired_metrics: Default::default(),
            metric_records: Default::default(),
            node_id: NodeId(1),
            is_ready: true,
            revision: metrics.len() as u32,
            health: Default::default(),
            settings: ClusterSettings {
                schedule: EpochSchedule {
                    origin_s: 5,
                    length_s: 1,
                    grace_period_s: 2,
                },
                minimum_threshold: 2,
                replication_factor: None,
                shard_count: Some(shard_count),
                drain_timeout_s: None,
                named_schedules: Vec::new(),
            },
            current_epoch: EPOCH.into(),
            min_direct_epoch: Epoch::new(0).into(),
            metrics,
            epochs: BTreeMap::from_iter((EPOCH.number() - 3..).map(Epoch::new).zip(views)),
            next_epoch: Epoch::new(EPOCH.number() + 2).into(),
            public_keys: BTreeMap::new(),
            reserved_epochs: BTreeMap::new(),
        };
        Arc::new(Self {
            shards,
            view: watch::Sender::new(Arc::new(view)),
            backpressure: RwLock::new(None),
            scarce_resource: RwLock::new(None),
            disk_pressure_percent: RwLock::new(0),
            min_commit_timeout: RwLock::default(),
            revision_lag: RwLock::new(Some(0)),
            last_logged_reports: RwLock::default(),
            causes: RwLock::default(),
            randomness_documents: RwLock::default(),
        })
    }
}

#[async_trait::async_trait]
impl<S: Shards> Cluster for MockCluster<S> {
    fn watch_view(&self) -> watch::Receiver<Arc<ClusterView>> {
        self.view.subscribe()
    }

    fn get_backpressure(&self) -> Option<Unavailable> {
        *self.backpressure.read()
    }

    fn get_scarce_resource(&self) -> Option<ScarceResource> {
        *self.scarce_resource.read()
    }

    fn get_disk_pressure_percent(&self) -> u8 {
        *self.disk_pressure_percent.read()
    }

    async fn submit_intake(&self, submission: Submission) -> IntakeOutcome {
        let Submission {
            epoch,
            metric_count,
            intake,
            reports,
            timeout,
            ..
        } = submission;
        *self.last_logged_reports.write() = reports.concat().into();
        if timeout < *self.min_commit_timeout.read() {
            return IntakeOutcome::Unavailable(Unavailable::Timeout);
        }
        self.shards.commit_intake(epoch, metric_count, intake).await
    }

    async fn read_shard(
        &self,
        epoch: Epoch,
        shard: ShardId,
        query: ShardQuery,
    ) -> Result<ShardResponse, ReadError> {
        self.shards
            .read_shard(epoch, shard, query)
            .ok_or(ReadError::Unavailable {
                epoch,
                shard,
                cause: Unavailable::NoQuorum,
            })
    }

    async fn execute_command(&self, _: AdminCommand) -> Result<(), AdminError> {
        panic!("a collector must not execute commands")
    }

    async fn fetch_revision(&self) -> Option<u32> {
        Some(self.get_view().revision + (*self.revision_lag.read())?)
    }

    async fn fetch_view(&self) -> Option<Arc<ClusterView>> {
        panic!("a collector must not fetch the whole metadata")
    }

    async fn fetch_time(&self) -> Option<TimeReading> {
        let start_ms = self.get_view().settings.schedule.start_ms(EPOCH);
        Some(TimeReading {
            wall_ms: start_ms + 750,
            confirmed_ms: start_ms + 500,
        })
    }

    async fn fetch_status(&self) -> Result<ClusterStatus, Health> {
        panic!("a collector must not fetch the status")
    }

    fn report_causes(&self, _: &'static str, causes: Vec<Cause>) {
        self.causes.write().extend(causes);
    }

    fn report_verification_keys(&self, _: Vec<asterism_cluster_api::VerificationKey>) {}

    async fn sync_relay(
        &self,
        sync: asterism_cluster_api::RelaySync,
    ) -> Option<asterism_cluster_api::RelayDirective> {
        self.get_view()
            .is_ready
            .then(|| asterism_cluster_api::RelayDirective {
                version: sync.spool.disk_id,
                ..Default::default()
            })
    }

    fn report_randomness(&self, documents: Vec<Option<KeysDocument>>) {
        *self.randomness_documents.write() = documents;
    }
}
