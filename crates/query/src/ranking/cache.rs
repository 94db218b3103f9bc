//! Recently scanned rankings.
//!
//! Published counts must never decrease, whichever node is asked. So a ranking of an epoch that is
//! not closed answers only requests that arrived before its scan started, requests that continue
//! from its cursor, and requests that explicitly accept older counts.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use asterism_cluster_api::{ClusterView, EpochState};
use asterism_protocol::Epoch;
use parking_lot::Mutex;
use tokio::sync::Mutex as AsyncMutex;

use super::constancy::has_varying_clients;
use super::cursor::compute_digest;
use super::row_sum::DepthSet;
use super::snapshot::ScanRequest;
use super::snapshot_store::SnapshotStore;
use super::{Selection, Snapshot, SnapshotVersion};
use crate::documents::EpochSummary;
use crate::error::QueryError;
use crate::scan::ScanPool;
use crate::source::MetricSource;

const PROVISIONAL_SNAPSHOT_LIFETIME: Duration = Duration::from_secs(600);

pub struct RankingCache {
    capacity_bytes: usize,
    snapshots: Mutex<SnapshotStore<CacheKey>>,
    /// The results of [`has_varying_clients`] in closed epochs, by depth.
    contradictions: Mutex<HashMap<(ResultsKey, usize), bool>>,
    /// Lets concurrent requests for one key share a scan.
    scan_locks: Mutex<HashMap<CacheKey, Weak<AsyncMutex<()>>>>,
    pub scan_pool: ScanPool,
}

/// Identifies the stored rows of a metric.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct ResultsKey {
    epoch: Epoch,
    generation: u32,
    /// It can become true after the close.
    is_incomplete: bool,
    /// Both counts can grow after the close.
    restored_shard_count: Option<u16>,
    lost_shard_count: u16,
    metric_index: u32,
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct CacheKey {
    results: ResultsKey,
    selection: Selection,
    /// An operator can change both at any time.
    constants: DepthSet,
    hidden_rows_digest: [u8; 32],
}

/// Which older snapshots a request accepts.
#[derive(Clone, Copy)]
pub struct Freshness {
    pub max_age: Duration,
    /// A snapshot of this version is preferred at any age.
    pub version: Option<SnapshotVersion>,
}

impl RankingCache {
    pub fn new(capacity_bytes: usize) -> Self {
        Self {
            capacity_bytes,
            snapshots: Mutex::new(SnapshotStore::new()),
            contradictions: Mutex::default(),
            scan_locks: Mutex::default(),
            scan_pool: ScanPool::default(),
        }
    }

    pub async fn get_snapshot(
        self: &Arc<Self>,
        source: &MetricSource,
        selection: &Selection,
        freshness: Freshness,
    ) -> Result<Arc<Snapshot>, QueryError> {
        let snapshots = self.get_snapshots(source, vec![selection.clone()], freshness);
        Ok(snapshots.await?.remove(0))
    }

    /// Returns a snapshot of each of `selections`. Those that differ in one filter's value share a scan.
    pub async fn get_snapshots(
        self: &Arc<Self>,
        source: &MetricSource,
        selections: Vec<Selection>,
        freshness: Freshness,
    ) -> Result<Vec<Arc<Snapshot>>, QueryError> {
        let request_time = Instant::now();
        let EpochSummary {
            epoch,
            state,
            is_incomplete,
            ..
        } = source.epoch.summary;
        let constants = source.list_constant_depths().collect();
        let results = ResultsKey {
            epoch,
            generation: source.epoch.generation,
            is_incomplete,
            restored_shard_count: source.epoch.restored_shard_count,
            lost_shard_count: source.epoch.lost_shard_count,
            metric_index: source.metric_index,
        };
        let hidden_rows_digest =
            compute_digest(&source.epoch.list_hidden_patterns(source.metric_index));
        let keys = Vec::from_iter(selections.iter().map(|selection| CacheKey {
            results,
            selection: selection.clone(),
            constants,
            hidden_rows_digest,
        }));
        let has_version = |snapshot: &Snapshot| Some(snapshot.version()) == freshness.version;
        let is_fresh = |snapshot: &Snapshot| {
            let is_recent = snapshot.scan_start + freshness.max_age > request_time;
            snapshot.is_final() || (is_recent && state != EpochState::Closed)
        };
        let find_all = |is_acceptable: &dyn Fn(&Snapshot) -> bool| -> Option<Vec<_>> {
            (keys
                .iter()
                .map(|key| self.find_snapshot(key, is_acceptable)))
            .collect()
        };
        if let Some(snapshots) = find_all(&has_version).or_else(|| find_all(&is_fresh)) {
            return Ok(snapshots);
        }
        let scan_guard = self.get_scan_lock(&keys[0]).lock_owned().await;
        if let Some(snapshots) = find_all(&is_fresh) {
            return Ok(snapshots);
        }
        let (cache, source) = (self.clone(), source.clone());
        let scan = move || {
            let _scan_guard = scan_guard;
            let request = ScanRequest {
                source: &source,
                selections: &selections,
                constants,
                max_bytes: cache.capacity_bytes,
            };
            let snapshots =
                Snapshot::build(request, |depth| cache.is_varying(&source, results, depth))?;
            let snapshots = Vec::from_iter(snapshots.into_iter().map(Arc::new));
            for (key, snapshot) in keys.into_iter().zip(&snapshots) {
                (cache.snapshots.lock()).insert_snapshot(
                    key,
                    snapshot.clone(),
                    cache.capacity_bytes,
                );
            }
            Ok(snapshots)
        };
        self.scan_pool.spawn_scan(scan).await?.await?
    }

    /// Removes the snapshots of expired epochs, and old provisional ones.
    pub fn remove_expired_snapshots(&self, view: &ClusterView) {
        self.snapshots.lock().retain_snapshots(|snapshot| {
            let is_recent = snapshot.scan_start.elapsed() < PROVISIONAL_SNAPSHOT_LIFETIME;
            view.epochs.contains_key(&snapshot.summary.epoch) && (snapshot.is_final() || is_recent)
        });
        (self.contradictions.lock()).retain(|(key, _), _| view.epochs.contains_key(&key.epoch));
    }

    fn find_snapshot(
        &self,
        key: &CacheKey,
        is_acceptable: impl Fn(&Snapshot) -> bool,
    ) -> Option<Arc<Snapshot>> {
        self.snapshots.lock().find_snapshot(key, is_acceptable)
    }

    /// The check scans two depths of the whole metric, so all selections share its result.
    fn is_varying(
        &self,
        source: &MetricSource,
        results: ResultsKey,
        depth: usize,
    ) -> Result<bool, QueryError> {
        if let Some(&is_varying) = self.contradictions.lock().get(&(results, depth)) {
            return Ok(is_varying);
        }
        let is_varying = has_varying_clients(source, depth)?;
        (self.contradictions.lock()).insert((results, depth), is_varying);
        Ok(is_varying)
    }

    fn get_scan_lock(&self, key: &CacheKey) -> Arc<AsyncMutex<()>> {
        let mut locks = self.scan_locks.lock();
        locks.retain(|_, lock| lock.strong_count() > 0);
        let lock = locks.get(key).and_then(Weak::upgrade).unwrap_or_default();
        locks.insert(key.clone(), Arc::downgrade(&lock));
        lock
    }
}
