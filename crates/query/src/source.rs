//! Typed reads of the shards of one epoch.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, UNIX_EPOCH};

use asterism_cluster_api::{
    Cluster, ClusterView, EpochState, EpochView, MetricRecord, NodeFault, ReadError, Unavailable,
};
use asterism_protocol::{Epoch, Metric, Mode, Schedule};
use asterism_shard::{MetricCounters, RowPage, ShardCounters, ShardId, ShardQuery, ShardResponse};
use futures::future::try_join_all;
use tokio::time::timeout;

use crate::documents::{
    EpochDocument, EpochList, EpochSummary, Finality, MetricReports, Period, ReportCounts,
    ShortName,
};
use crate::error::QueryError;
use crate::hidden_rows::{RowPattern, list_affected_names, list_hidden_patterns, matches_prefix};
use crate::scan::count_hidden_reports;

const METADATA_READ_TIMEOUT: Duration = Duration::from_secs(2);

/// An epoch as this node saw it before the read started.
#[derive(Clone)]
pub struct EpochSource {
    cluster: Arc<dyn Cluster>,
    pub view: Arc<ClusterView>,
    pub summary: EpochSummary,
    pub shard_count: u16,
    pub generation: u32,
    pub restored_shard_count: Option<u16>,
    pub lost_shard_count: u16,
}

/// One metric of an [`EpochSource`].
#[derive(Clone)]
pub struct MetricSource {
    pub epoch: EpochSource,
    pub metric_index: u32,
}

impl EpochSource {
    pub fn open(cluster: &Arc<dyn Cluster>, epoch: Epoch) -> Result<Self, QueryError> {
        Self::open_in_view(cluster, get_ready_view(cluster.as_ref())?, epoch)
    }

    pub fn open_in_view(
        cluster: &Arc<dyn Cluster>,
        view: Arc<ClusterView>,
        epoch: Epoch,
    ) -> Result<Self, QueryError> {
        let epoch_view = view
            .epochs
            .get(&epoch)
            .ok_or(ReadError::UnknownEpoch(epoch))?;
        Ok(Self {
            cluster: cluster.clone(),
            summary: summarize_epoch(&view, epoch, epoch_view),
            shard_count: epoch_view.shard_count,
            generation: epoch_view.generation,
            restored_shard_count: epoch_view.restored_shard_count,
            lost_shard_count: epoch_view.lost_shard_count,
            view,
        })
    }

    /// Iterates over the metrics of the epoch's schedule.
    pub fn list_metrics(&self) -> impl Iterator<Item = MetricSource> {
        let metrics = (0..).zip(&self.view.metrics);
        let metrics =
            metrics.filter(|(_, metric)| metric.schedule() == self.summary.schedule.as_deref());
        metrics.map(|(metric_index, _)| self.open_metric(metric_index))
    }

    pub fn open_metric(&self, metric_index: u32) -> MetricSource {
        let mut epoch = self.clone();
        let has_aggregate =
            (self.get_metric(metric_index)).is_some_and(|own| own.aggregate().is_some());
        epoch.summary.measured =
            find_previous_period(&self.view, self.summary.epoch).filter(|_| has_aggregate);
        MetricSource {
            epoch,
            metric_index,
        }
    }

    /// Returns `None` if the epoch before this one has no results.
    pub fn open_previous(&self) -> Option<Self> {
        let epoch = Some(self.summary.epoch.saturating_sub(1))
            .filter(|&epoch| epoch != self.summary.epoch)?;
        Self::open_in_view(&self.cluster, self.view.clone(), epoch).ok()
    }

    pub fn get_metric(&self, metric_index: u32) -> Option<&Metric> {
        self.view.metrics.get(metric_index as usize)
    }

    /// Returns what the cluster stores about a metric besides its definition.
    pub fn get_record(&self, metric_index: u32) -> &MetricRecord {
        static EMPTY_RECORD: LazyLock<MetricRecord> = LazyLock::new(MetricRecord::default);
        let metric = self.get_metric(metric_index);
        (metric.and_then(|metric| self.view.metric_records.get(&metric.id())))
            .unwrap_or(&EMPTY_RECORD)
    }

    pub fn list_hidden_patterns(&self, metric_index: u32) -> BTreeSet<RowPattern> {
        let metric = self.get_metric(metric_index);
        metric.map_or_else(BTreeSet::new, |metric| {
            list_hidden_patterns(&self.view, metric)
        })
    }

    pub fn get_result_digests(&self) -> &[Option<[u8; 32]>] {
        &self.view.epochs[&self.summary.epoch].result_digests
    }

    pub fn select_metric(&self, name: &str) -> Result<MetricSource, QueryError> {
        self.list_metrics()
            .find(|source| source.metric().name() == name)
            .ok_or_else(
                || match self.view.metrics.iter().any(|metric| metric.name() == name) {
                    true => QueryError::WrongSchedule(name.to_owned(), self.summary.epoch),
                    false => QueryError::UnknownMetric(name.to_owned()),
                },
            )
    }

    /// `counters` are those of this epoch.
    pub fn build_document(&self, counters: ShardCounters) -> EpochDocument {
        let ShardCounters {
            accepted,
            duplicate,
            counted,
            sealed,
            invalid,
            row_count,
            ..
        } = counters;
        EpochDocument {
            summary: self.summary,
            reports: ReportCounts {
                accepted,
                duplicate,
                counted,
                sealed,
                invalid,
            },
            row_count,
        }
    }

    /// Like [`Self::read_stored_counters`], but the reports of hidden rows count as sealed.
    pub async fn read_counters(&self) -> Result<ShardCounters, QueryError> {
        let mut total = self.read_stored_counters().await?;
        let names = list_affected_names(&self.view);
        // The change of the totals would disclose a stored row of a private metric.
        let is_affected =
            |source: &MetricSource| names.contains(source.metric().name()) && !source.is_private();
        let sources = Vec::from_iter(self.list_metrics().filter(is_affected));
        let hidden_counts = try_join_all(sources.iter().map(count_hidden_reports)).await?;
        let hidden_count = hidden_counts.into_iter().sum::<u64>().min(total.counted);
        total.counted -= hidden_count;
        total.sealed += hidden_count;
        Ok(total)
    }

    /// Returns the sum of the counters of all shards.
    pub async fn read_stored_counters(&self) -> Result<ShardCounters, QueryError> {
        let mut total = ShardCounters::default();
        for response in self.read_all_shards(ShardQuery::Counters).await? {
            let ShardResponse::Counters(counters) = response else {
                return Err(QueryError::MalformedResponse("no counters"));
            };
            total += counters;
        }
        // A recovery can lose reports between the shard that accepts and the one that counts them.
        if self.summary.state == EpochState::Closed && self.summary.is_incomplete {
            total.accepted = total.counted + total.sealed + total.invalid;
        }
        Ok(total)
    }

    pub async fn read_all_shards(
        &self,
        query: ShardQuery,
    ) -> Result<Vec<ShardResponse>, QueryError> {
        let reads = (0..self.shard_count).map(|shard| {
            self.cluster
                .read_shard(self.summary.epoch, ShardId(shard), query.clone())
        });
        let responses = try_join_all(reads).await?;
        self.check_completeness()?;
        Ok(responses)
    }

    pub async fn read_rows(
        &self,
        shard: ShardId,
        keys: Range<Vec<u8>>,
        omitted_key_bytes: usize,
        max_bytes: u32,
    ) -> Result<RowPage, QueryError> {
        let query = ShardQuery::Rows {
            start_key: keys.start,
            end_key: keys.end,
            omitted_key_bytes,
            max_bytes,
        };
        let response = self
            .cluster
            .read_shard(self.summary.epoch, shard, query)
            .await?;
        let ShardResponse::Rows(page) = response else {
            return Err(QueryError::MalformedResponse("no row page"));
        };
        self.check_completeness()?;
        Ok(page)
    }

    /// After a forced close a lost shard reads as empty, which must not pass as a complete answer.
    fn check_completeness(&self) -> Result<(), QueryError> {
        let current = Self::open(&self.cluster, self.summary.epoch)?;
        if current.summary.is_incomplete != self.summary.is_incomplete
            || current.generation != self.generation
            || current.restored_shard_count != self.restored_shard_count
            || (self.summary.state == EpochState::Closed
                && current.lost_shard_count != self.lost_shard_count)
        {
            return Err(QueryError::ForceClosed(self.summary.epoch));
        }
        Ok(())
    }
}

impl MetricSource {
    pub fn metric(&self) -> &Metric {
        &self.epoch.view.metrics[self.metric_index as usize]
    }

    pub fn get_record(&self) -> &MetricRecord {
        self.epoch.get_record(self.metric_index)
    }

    /// Returns the depths of the attributes that are declared constant per client and epoch.
    pub fn list_constant_depths(&self) -> impl Iterator<Item = usize> {
        let names = &self.get_record().annotations.constant_attributes;
        let attributes = (1..).zip(self.metric().attributes());
        attributes.filter_map(|(depth, attribute)| names.contains(&attribute.name).then_some(depth))
    }

    /// Returns whether a row at `depth` or above that leads to a prefix or continues it may be hidden.
    ///
    /// `shown_prefix` is `None` if the prefix has no visible row. The result then does not depend on its
    /// values, or a reader could confirm a guess of a hidden row.
    pub fn may_hide_rows(&self, shown_prefix: Option<&[String]>, depth: usize) -> bool {
        let prefix = shown_prefix.unwrap_or_default();
        let patterns = self.epoch.list_hidden_patterns(self.metric_index);
        (patterns.iter()).any(|pattern| pattern.len() <= depth && matches_prefix(pattern, prefix))
    }

    /// Whether its counts are of a sample, and nothing about its sealed reports may be shown.
    pub fn is_private(&self) -> bool {
        self.metric().mode() == Mode::DifferentiallyPrivate
    }

    /// Returns whether the epoch follows the last one that accepted the metric.
    pub fn is_retired(&self) -> bool {
        let last_epoch = self.epoch.view.retired_metrics.get(&self.metric().id());
        last_epoch.is_some_and(|&last_epoch| last_epoch < self.epoch.summary.epoch)
    }

    /// Returns whether the epoch had ended when the metric was registered.
    pub fn precedes_registration(&self) -> bool {
        self.epoch.summary.epoch < self.get_record().first_epoch
    }

    /// Returns `None` for a private metric, and if the epoch's shards do not count reports per metric.
    /// The reports of hidden rows count as sealed.
    pub async fn read_reports(&self) -> Result<Option<MetricReports>, QueryError> {
        if self.is_private() {
            return Ok(None);
        }
        let Some(mut reports) = self.read_exact_reports().await? else {
            return Ok(None);
        };
        // The rows are read last, so that `counted` keeps none of their reports in an open epoch.
        let hidden_count = count_hidden_reports(self).await?.min(reports.counted);
        reports.counted -= hidden_count;
        reports.sealed += hidden_count;
        Ok(Some(reports))
    }

    /// Returns whether the shards are known to have no report of the metric.
    pub async fn is_empty(&self) -> Result<bool, QueryError> {
        let reports = self.read_exact_reports().await?;
        Ok(reports.is_some_and(|reports| reports.accepted == 0))
    }

    async fn read_exact_reports(&self) -> Result<Option<MetricReports>, QueryError> {
        let EpochSource { view, summary, .. } = &self.epoch;
        if !view.epochs[&summary.epoch].has_metric_counters {
            return Ok(None);
        }
        let query = ShardQuery::MetricCounters(self.metric_index);
        let mut total = MetricCounters::default();
        for response in self.epoch.read_all_shards(query).await? {
            let ShardResponse::MetricCounters(Some(counters)) = response else {
                return Err(QueryError::MalformedResponse("no metric counters"));
            };
            total += counters;
        }
        Ok(Some(MetricReports {
            accepted: total.counted + total.sealed + total.invalid,
            counted: total.counted,
            sealed: total.sealed,
            invalid: total.invalid,
        }))
    }
}

pub fn get_ready_view(cluster: &dyn Cluster) -> Result<Arc<ClusterView>, QueryError> {
    let view = cluster.get_view();
    if view.is_ready {
        Ok(view)
    } else {
        Err(Unavailable::NotReady.into())
    }
}

/// Returns the epochs that have started and have not expired, ascending.
pub fn list_epochs(view: &ClusterView) -> Vec<EpochSummary> {
    view.epochs
        .iter()
        .filter(|&(&epoch, _)| epoch <= view.current_epoch)
        .map(|(&epoch, epoch_view)| summarize_epoch(view, epoch, epoch_view))
        .collect()
}

/// Returns whether the epochs of `view` should have changed by this node's clock.
pub fn is_epoch_change_due(view: &ClusterView) -> bool {
    let current_epochs = view.settings.iterate_entries(view.current_epoch);
    let rollovers_ms = current_epochs.map(|epoch| view.settings.schedules().end_ms(epoch));
    let expiry_ms = (list_epochs(view).iter())
        .filter(|summary| summary.state != EpochState::Closed)
        .map(|summary| summary.close_ms)
        .chain(rollovers_ms)
        .fold(u64::MAX, u64::min);
    expiry_ms <= get_unix_ms()
}

/// Returns whether `epoch` has started by this node's clock, but is beyond `view`.
pub fn may_lack_epoch(view: &ClusterView, epoch: Epoch) -> bool {
    let current_epoch = (view.current_epoch).join(view.settings.get_epochs_at(get_unix_ms()));
    !view.epochs.contains_key(&epoch) && epoch >= view.next_epoch && epoch <= current_epoch
}

fn get_unix_ms() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

/// Returns the view by a linearizable read, or `None` if no metadata leader answers.
pub async fn fetch_confirmed_view(cluster: &dyn Cluster) -> Option<Arc<ClusterView>> {
    let view = match get_ready_view(cluster).ok()?.health.operator_fault {
        Some(NodeFault::NoLeader(None) | NodeFault::Unresponsive) => None,
        _ => (timeout(METADATA_READ_TIMEOUT, cluster.fetch_view()).await).unwrap_or(None),
    };
    view.filter(|view| view.is_ready)
}

/// Returns the epochs by a linearizable read, and their view. If it fails, they are this node's, and stale.
pub async fn fetch_epoch_list(
    cluster: &dyn Cluster,
) -> Result<(EpochList, Arc<ClusterView>), QueryError> {
    let (view, is_confirmed) = match fetch_confirmed_view(cluster).await {
        Some(view) => (view, true),
        None => (get_ready_view(cluster)?, false),
    };
    let mut epochs = list_epochs(&view);
    if !is_confirmed {
        epochs.iter_mut().for_each(mark_stale);
    }
    let list = EpochList {
        current_epoch: view.current_epoch.get_default(),
        named_current_epochs: BTreeMap::from_iter(
            (view.settings.named_schedules.iter())
                .map(|schedule| (schedule.name.clone(), view.current_epoch.get(schedule.id))),
        ),
        epochs,
        is_stale: !is_confirmed,
    };
    Ok((list, view))
}

/// Withdraws the finality of an epoch whose view no metadata leader has confirmed. A loss can be
/// discovered after the close.
pub fn mark_stale(summary: &mut EpochSummary) {
    summary.is_stale |= summary.finality() == Finality::Final;
}

/// Returns the closed epochs that have not expired, ascending.
pub fn list_closed_epochs(view: &ClusterView) -> Vec<Epoch> {
    let epochs = view.epochs.iter();
    epochs
        .filter(|(_, view)| view.state == EpochState::Closed)
        .map(|(&epoch, _)| epoch)
        .collect()
}

fn summarize_epoch(view: &ClusterView, epoch: Epoch, epoch_view: &EpochView) -> EpochSummary {
    let schedules = view.settings.schedules();
    EpochSummary {
        epoch,
        schedule: (schedules.get_name(epoch.schedule_id()))
            .and_then(|name| ShortName::from(name).ok()),
        period: ShortName::from(&schedules.format_period(epoch)).unwrap_or_default(),
        state: epoch_view.state,
        is_incomplete: epoch_view.is_incomplete,
        is_stale: false,
        start_ms: schedules.start_ms(epoch),
        end_ms: schedules.end_ms(epoch),
        close_ms: schedules.close_ms(epoch),
        measured: None,
    }
}

/// Returns the period before that of `epoch`, also if `epoch` is the first of its schedule.
pub fn find_previous_period(view: &ClusterView, epoch: Epoch) -> Option<Period> {
    let mut schedule = view.settings.schedules().get(epoch.schedule_id())?;
    if epoch.index() == 0 {
        let origin_s = schedule.origin_s.saturating_sub(schedule.length_s);
        schedule = Schedule {
            origin_s,
            ..schedule
        };
    }
    let previous = epoch.saturating_sub(1);
    Some(Period {
        period: ShortName::from(&schedule.format_period(previous)).unwrap_or_default(),
        start_ms: schedule.start_ms(previous),
        end_ms: schedule.end_ms(previous),
    })
}
