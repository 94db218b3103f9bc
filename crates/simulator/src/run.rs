//! Connects the generator threads, the sender threads and the reveal probes.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use asterism_deployment::{ClusterFile, ListenerKind, Replicas};
use asterism_protocol::{CollectorConfigDocument, Epoch};
use tokio::runtime::Handle;
use tokio::sync::oneshot;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::generator::{Generator, RandomnessClient, Timeline, get_current_epoch};
use crate::pipeline_size::PipelineSize;
use crate::result_reader::ResultReader;
use crate::reveal_lag::{PrefixSample, RevealLags, ThresholdTracker, measure_reveal_lags};
use crate::sender::{Sender, Statistics};
use crate::verify::Baseline;
use crate::workload::{SendOrder, Workload};
use crate::{CollectorSummary, RandomnessMode, SimulationOptions, Summary};

const CONFIG_TIMEOUT: Duration = Duration::from_secs(5);
pub(crate) const QUEUE_POLL_INTERVAL: Duration = Duration::from_millis(5);

/// The live state of a run, for a progress display.
#[derive(Debug, Default)]
pub struct Progress {
    acknowledged_count: AtomicU64,
    total_count: AtomicU64,
    is_finished: AtomicBool,
}

impl Progress {
    /// Returns the number of reports acknowledged so far, replays included.
    pub fn get_acknowledged_count(&self) -> u64 {
        self.acknowledged_count.load(Ordering::Relaxed)
    }

    /// Returns the number of reports that this process will send, or 0 before the run starts.
    pub fn get_total_count(&self) -> u64 {
        self.total_count.load(Ordering::Relaxed)
    }

    /// Returns whether every report has been acknowledged or dropped.
    pub fn is_finished(&self) -> bool {
        self.is_finished.load(Ordering::Relaxed)
    }

    pub(crate) fn set_total_count(&self, report_count: u64) {
        self.total_count.store(report_count, Ordering::Relaxed);
    }

    pub(crate) fn mark_finished(&self) {
        self.is_finished.store(true, Ordering::Relaxed);
    }

    pub(crate) fn add_acknowledged(&self, report_count: u64) {
        self.acknowledged_count
            .fetch_add(report_count, Ordering::Relaxed);
    }
}

/// A finished run, with everything that its verification needs.
pub struct SimulationRun {
    /// The measurements of the run.
    pub summary: Summary,
    pub(crate) workload: Arc<Workload>,
    pub(crate) epochs: Vec<RunEpoch>,
    /// Of the epochs that held reports before the run.
    pub(crate) baselines: Vec<Baseline>,
}

/// An epoch of a run. It has those of `report_indexes` whose metric is on its schedule.
#[derive(Clone)]
pub(crate) struct RunEpoch {
    pub epoch: Epoch,
    /// In the schema's `schedule_names`.
    pub schedule_index: usize,
    pub report_indexes: Range<u64>,
}

impl RunEpoch {
    /// Takes one epoch for each of the schema's schedules.
    pub fn list_parts(
        epochs: impl IntoIterator<Item = Epoch>,
        report_indexes: Range<u64>,
    ) -> impl Iterator<Item = Self> {
        (epochs.into_iter().enumerate()).map(move |(schedule_index, epoch)| Self {
            epoch,
            schedule_index,
            report_indexes: report_indexes.clone(),
        })
    }
}

impl SimulationRun {
    /// Describes a run that other processes have sent to one epoch of each schedule, in order to verify it.
    pub async fn from_sent_workload(
        cluster: &ClusterFile,
        options: &SimulationOptions,
    ) -> Result<Self> {
        let (_, epochs) = prepare_run(cluster, options).await?;
        let epochs = RunEpoch::list_parts(epochs, 0..options.report_count);
        Ok(Self::new(options, epochs.collect(), Vec::new()))
    }

    /// Returns the epochs that got reports, in ascending order.
    pub fn get_epochs(&self) -> Vec<Epoch> {
        self.summary.epochs.clone()
    }

    pub(crate) fn new(
        options: &SimulationOptions,
        epochs: Vec<RunEpoch>,
        baselines: Vec<Baseline>,
    ) -> Self {
        let workload = Arc::new(Workload::from_options(options));
        let summary = Summary {
            options: options.clone(),
            client_count: workload.client_count,
            epochs: epochs.iter().map(|part| part.epoch).collect(),
            ..Summary::default()
        };
        Self {
            summary,
            workload,
            epochs,
            baselines,
        }
    }
}

/// Sends a workload directly to the collectors, and returns once every report is acknowledged or dropped.
///
/// The work runs on threads of its own. Dropping the future stops them.
pub async fn run_simulation(
    cluster: &ClusterFile,
    options: &SimulationOptions,
    progress: Arc<Progress>,
) -> Result<SimulationRun> {
    let (config, epochs) = prepare_run(cluster, options).await?;
    let (schedule, epoch) = (config.schedule(), epochs[0]);
    let schema = options.get_schema();
    let operator = ResultReader::new(cluster, options)?;
    let is_whole_fleet = options.partition.is_whole_fleet();
    let (baselines, is_only_sender) = Baseline::read_if_needed(&operator, options, &epochs).await?;

    let shutdown = CancellationToken::new();
    let _shutdown_guard = shutdown.clone().drop_guard();
    let workload = Workload::from_options(options);
    let order = SendOrder::new(&workload, options.partition, options.replay_fraction);
    progress.set_total_count(order.position_count());
    // Partitions would have to agree on the report at which the next epoch starts.
    let rollover_schedule = (is_whole_fleet && options.epoch.is_none()).then_some(schedule);
    let pipeline = PipelineSize::new(options, &schedule, cluster.collector_urls.len());
    let generator = Arc::new(Generator {
        timeline: Timeline::new(
            epoch,
            rollover_schedule,
            order.position_count(),
            pipeline.chunk_size as u64,
        ),
        randomness_client: (options.randomness == RandomnessMode::Service)
            .then(|| RandomnessClient::new(cluster, options, schedule))
            .transpose()?,
        // The time of a 50th acknowledgement is unknown if others have sent shares too.
        prefix_sample: is_only_sender.then(|| PrefixSample::new(options.report_count)),
        batch_size: options.batch_size,
        runtime: Handle::current(),
        shutdown: shutdown.clone(),
        first_chunk_end: shutdown.child_token(),
        workload,
        order,
    });
    let (tracker, crossings) = ThresholdTracker::new();
    let sender = Sender::new(
        cluster,
        options,
        pipeline,
        progress.clone(),
        tracker,
        shutdown,
    )?;
    let ((statistics, period), reveal_lags) =
        tokio::try_join!(run_threads(&generator, sender, &pipeline), async {
            Ok(measure_reveal_lags(&operator, schema, crossings, options.stall_timeout()).await)
        },)?;

    progress.mark_finished();
    let epochs = (generator.list_epochs().into_iter())
        .flat_map(|(epoch, report_indexes)| RunEpoch::list_parts([epoch], report_indexes));
    let mut run = SimulationRun::new(options, epochs.collect(), baselines);
    run.summary.evaluation_count = generator
        .randomness_client
        .as_ref()
        .map_or(0, RandomnessClient::get_evaluation_count);
    record_measurements(&mut run.summary, cluster, statistics, period, &reveal_lags);
    Ok(run)
}

/// Checks the options and the cluster's metrics. Returns the cluster's configuration, and the first
/// epoch of each of the schema's schedules.
pub(crate) async fn prepare_run(
    cluster: &ClusterFile,
    options: &SimulationOptions,
) -> Result<(CollectorConfigDocument, Vec<Epoch>)> {
    options.validate()?;
    let collectors = Replicas::new(cluster, ListenerKind::Collector, CONFIG_TIMEOUT)?;
    let document = (collectors.fetch_document("/v1/config").await)
        .context("no collector returned its configuration; is the cluster running?")?;
    let config: CollectorConfigDocument = serde_json::from_slice(&document)?;
    for metric in &options.get_schema().metrics {
        ensure!(
            config.metrics.contains(metric),
            "the cluster lacks the metric {} of the workload {}; `asterism simulate --print-metrics` prints a file for `asterism metrics apply`",
            metric.name(),
            options.workload
        );
    }
    let schedule = config.schedule();
    let current_epoch = get_current_epoch(&schedule).min(config.current_epoch);
    let mut epochs = vec![options.epoch.unwrap_or(current_epoch)];
    for name in &options.get_schema().schedule_names[1..] {
        let id = config
            .schedules()
            .find(name.as_deref())
            .map(|schedule| schedule.id);
        let mut current_epochs = config.named_current_epochs.iter();
        let epoch = current_epochs.find(|epoch| Some(epoch.schedule_id()) == id);
        epochs.push(
            *epoch.with_context(|| format!("the cluster has no epoch of schedule {name:?}"))?,
        );
    }
    Ok((config, epochs))
}

/// Runs the generator and sender threads to completion. Also returns when they sent, in Unix time.
async fn run_threads(
    generator: &Arc<Generator>,
    sender: Sender,
    pipeline: &PipelineSize,
) -> Result<(Statistics, Range<Duration>)> {
    let shutdown = &generator.shutdown;
    let (queue_input, queue) = flume::bounded(pipeline.queued_chunk_count);
    let generator_results =
        std::iter::repeat_n((generator.clone(), queue_input), pipeline.generator_count)
            .map(|(generator, queue)| {
                spawn_thread("generator", shutdown, move || {
                    generator.generate_chunks(&queue)
                })
            })
            .collect::<Result<Vec<_>>>()?;
    // The first chunks miss every cache, and that delay is not the cluster's latency.
    while !queue.is_full() && !queue.is_disconnected() && !shutdown.is_cancelled() {
        sleep(QUEUE_POLL_INTERVAL).await;
    }

    let sender = Arc::new(sender);
    let sender_results = std::iter::repeat_n((sender.clone(), queue), pipeline.sender_count)
        .map(|(sender, queue)| spawn_thread("sender", shutdown, move || sender.send_chunks(&queue)))
        .collect::<Result<Vec<_>>>()?;
    let mut statistics = Statistics::default();
    for result in sender_results {
        statistics.merge(result.await.context("a sender thread panicked")??);
    }
    let duration = sender.get_start_time().elapsed();
    let end = UNIX_EPOCH.elapsed().unwrap_or_default().max(duration);
    for result in generator_results {
        result.await.context("a generator thread panicked")??;
    }
    Ok((statistics, end - duration..end))
}

/// Runs `body` on a new thread. An error or a panic cancels `shutdown`.
pub(crate) fn spawn_thread<T: Send + 'static>(
    name: &str,
    shutdown: &CancellationToken,
    body: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<oneshot::Receiver<Result<T>>> {
    let (result_sender, result_receiver) = oneshot::channel();
    let shutdown_guard = shutdown.clone().drop_guard();
    std::thread::Builder::new()
        .name(name.to_owned())
        .spawn(move || {
            let result = body();
            if result.is_ok() {
                shutdown_guard.disarm();
            }
            // The receiver is gone if the run was cancelled.
            let _ = result_sender.send(result);
        })?;
    Ok(result_receiver)
}

fn record_measurements(
    summary: &mut Summary,
    cluster: &ClusterFile,
    statistics: Statistics,
    period: Range<Duration>,
    reveal_lags: &RevealLags,
) {
    for (url, collector) in cluster.collector_urls.iter().zip(statistics.collectors) {
        summary.acknowledged_count += collector.acknowledged_count;
        summary.collectors.push(CollectorSummary {
            url: url.clone(),
            acknowledged_count: collector.acknowledged_count,
            refused_count: collector.refused_count,
            unanswered_count: collector.unanswered_count,
            latency: collector.latency.summarize(),
            last_error: collector.last_error,
        });
    }
    summary.dropped_count = statistics.dropped_count;
    summary.sealed_late_count = statistics.sealed_late_count;
    summary.start_unix_ms = period.start.as_millis() as u64;
    summary.duration_s = (period.end - period.start).as_secs_f64();
    summary.reports_per_s = summary.acknowledged_count as f64 / summary.duration_s;
    summary.acknowledgement_latency = statistics.latency.summarize();
    let windows = statistics.latency_by_10_s.values();
    summary.latency_by_10_s = windows.map(|latency| latency.summarize()).collect();
    summary.send_delay = statistics.send_delay.summarize();
    summary.reveal_lag = reveal_lags.histogram.summarize();
    summary.reveal_timeout_count = reveal_lags.timeout_count;
    summary.seconds = statistics.seconds;
}
