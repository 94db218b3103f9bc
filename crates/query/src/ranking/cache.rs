//! Recently scanned rankings.
//!
//! Published counts must never decrease, whichever node is asked. So a ranking of an epoch that is
//! not closed answers only requests that arrived before its scan started, requests that continue
//! from its cursor, and requests that explicitly accept older counts.

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use asterism_cluster_api::{ClusterView, EpochState};
use asterism_protocol::Epoch;
use parking_lot::Mutex;
use tokio::sync::Mutex as AsyncMutex;

use super::row_sum::DepthSet;
use super::snapshot::ScanRequest;
use super::{Selection, Snapshot, SnapshotVersion};
use crate::documents::EpochSummary;
use crate::error::QueryError;
use crate::scan::ScanPool;
use crate::source::MetricSource;

const MAX_SNAPSHOT_COUNT: usize = 1024;
const PROVISIONAL_SNAPSHOT_LIFETIME: Duration = Duration::from_secs(600);

pub struct RankingCache {
    capacity_bytes: usize,
    /// Least recently used first.
    snapshots: Mutex<VecDeque<(CacheKey, Arc<Snapshot>)>>,
    /// Lets concurrent requests for one key share a scan.
    scan_locks: Mutex<HashMap<CacheKey, Weak<AsyncMutex<()>>>>,
    pub scan_pool: ScanPool,
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct CacheKey {
    epoch: Epoch,
    generation: u32,
    /// It can become true after the close.
    is_incomplete: bool,
    /// Both counts can grow after the close.
    restored_shard_count: Option<u16>,
    lost_shard_count: u16,
    metric_index: u32,
    selection: Selection,
    /// An operator can change both at any time.
    constants: DepthSet,
    hidden_rows: BTreeSet<Vec<String>>,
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
            snapshots: Mutex::default(),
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
        let keys = Vec::from_iter(selections.iter().map(|selection| CacheKey {
            epoch,
            generation: source.epoch.generation,
            is_incomplete,
            restored_shard_count: source.epoch.restored_shard_count,
            lost_shard_count: source.epoch.lost_shard_count,
            metric_index: source.metric_index,
            selection: selection.clone(),
            constants,
            hidden_rows: source.get_record().hidden_rows.clone(),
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
            let snapshots = Snapshot::build(ScanRequest {
                source: &source,
                selections: &selections,
                constants,
                max_bytes: cache.capacity_bytes,
            })?;
            let snapshots = Vec::from_iter(snapshots.into_iter().map(Arc::new));
            for (key, snapshot) in keys.into_iter().zip(&snapshots) {
                cache.insert_snapshot(key, snapshot.clone());
            }
            Ok(snapshots)
        };
        self.scan_pool.spawn_scan(scan).await?.await?
    }

    /// Removes the snapshots of expired epochs, and old provisional ones.
    pub fn remove_expired_snapshots(&self, view: &ClusterView) {
        self.snapshots.lock().retain(|(key, snapshot)| {
            let is_recent = snapshot.scan_start.elapsed() < PROVISIONAL_SNAPSHOT_LIFETIME;
            view.epochs.contains_key(&key.epoch) && (snapshot.is_final() || is_recent)
        });
    }

    /// Returns the newest acceptable snapshot of `key`, and marks it as used.
    fn find_snapshot(
        &self,
        key: &CacheKey,
        is_acceptable: impl Fn(&Snapshot) -> bool,
    ) -> Option<Arc<Snapshot>> {
        let mut snapshots = self.snapshots.lock();
        let index = (0..snapshots.len())
            .filter(|&index| snapshots[index].0 == *key && is_acceptable(&snapshots[index].1))
            .max_by_key(|&index| snapshots[index].1.scan_start)?;
        let (key, snapshot) = snapshots.remove(index)?;
        snapshots.push_back((key, snapshot.clone()));
        Some(snapshot)
    }

    fn insert_snapshot(&self, key: CacheKey, snapshot: Arc<Snapshot>) {
        let mut snapshots = self.snapshots.lock();
        snapshots.retain(|other| other.0 != key || other.1.version() != snapshot.version());
        snapshots.push_back((key, snapshot));
        let mut size_bytes: usize = snapshots
            .iter()
            .map(|(_, other)| other.ranking.size_bytes())
            .sum();
        while (size_bytes > self.capacity_bytes || snapshots.len() > MAX_SNAPSHOT_COUNT)
            && let Some((_, evicted)) = snapshots.pop_front()
        {
            size_bytes -= evicted.ranking.size_bytes();
        }
    }

    fn get_scan_lock(&self, key: &CacheKey) -> Arc<AsyncMutex<()>> {
        let mut locks = self.scan_locks.lock();
        locks.retain(|_, lock| lock.strong_count() > 0);
        let lock = locks.get(key).and_then(Weak::upgrade).unwrap_or_default();
        locks.insert(key.clone(), Arc::downgrade(&lock));
        lock
    }
}
