//! The private path: every client has a daily session, with the connections, requests and
//! evaluations of the shipped client.
//!
//! Request bodies are computed ahead, in a short run all before the first is sent, so sending costs
//! little more than its TLS handshakes. No two sessions share a connection, TLS session, blinded
//! element or encapsulation.

mod addresses;
mod client;
mod crossings;
mod fleet;
mod geographic_dns;
mod preparation;
mod real_client;
mod service;
mod summary;

use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use asterism_deployment::ClusterFile;
use futures::TryStreamExt;
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::sync::CancellationToken;

use crate::result_reader::ResultReader;
use crate::reveal_lag::measure_reveal_lags;
use crate::run::{QUEUE_POLL_INTERVAL, RunEpoch, prepare_run, spawn_thread};
use crate::verify::Baseline;
use crate::workload::{REPORTS_PER_SESSION, Workload};
use crate::{Progress, SimulationOptions, SimulationRun};
pub use addresses::{REGION_CLIENT_NETWORK, REGION_COUNT, find_client_region};
use crossings::CrossingSchedule;
use fleet::{Fleet, Route};
use preparation::{Preparer, Session};
use summary::Statistics;
pub use summary::{ServiceTraffic, SessionSummary};

/// The sessions of one process, with their request bodies.
pub struct PreparedSessions {
    fleet: Arc<Fleet>,
    /// The sessions of each thread, in the order of their start.
    queues: Vec<flume::Receiver<Result<Session>>>,
    baselines: Vec<Baseline>,
    /// Empty without `--reveal-lag`.
    crossings: CrossingSchedule,
    probe_reader: ResultReader,
    preparation_duration: Duration,
}

impl PreparedSessions {
    /// Reads the cluster's keys, and computes the first `--prepared-reports` on threads of its own.
    pub async fn prepare(cluster: &ClusterFile, options: &SimulationOptions) -> Result<Self> {
        let start_time = Instant::now();
        let (config, epochs) = prepare_run(cluster, options).await?;
        let operator = ResultReader::new(cluster, options)?;
        let (baselines, is_only_sender) =
            Baseline::read_if_needed(&operator, options, &epochs).await?;
        ensure!(
            !options.has_reveal_probes || is_only_sender || !options.partition.is_whole_fleet(),
            "--reveal-lag needs an empty epoch, but the epoch has reports"
        );
        let fleet = Arc::new(Fleet::new(cluster, options, &config, &epochs).await?);
        let capacity = (options.prepared_report_count)
            .div_ceil(REPORTS_PER_SESSION * options.thread_count as u64);
        let mut queues = Vec::new();
        for thread_index in 0..options.thread_count {
            let (fleet, (sender, queue)) = (fleet.clone(), flume::bounded(capacity as usize));
            let builder = std::thread::Builder::new().name("generator".into());
            builder.spawn(move || {
                let mut preparer = Preparer::new(&fleet);
                list_sessions(&fleet.workload, &fleet.options)
                    .skip(thread_index)
                    .step_by(fleet.options.thread_count)
                    .take_while(|_| !fleet.options.is_all_day)
                    .all(|slot| sender.send(preparer.prepare_session(slot)).is_ok())
            })?;
            queues.push(queue);
        }
        let crossings = match options.has_reveal_probes {
            true => {
                let fleet = fleet.clone();
                tokio::task::spawn_blocking(move || CrossingSchedule::compute(&fleet)).await?
            }
            false => CrossingSchedule::default(),
        };
        while !queues
            .iter()
            .all(|queue| queue.is_full() || queue.is_disconnected())
        {
            sleep(QUEUE_POLL_INTERVAL).await;
        }
        Ok(Self {
            fleet,
            queues,
            baselines,
            crossings,
            probe_reader: ResultReader::for_probes(cluster, options)?,
            preparation_duration: start_time.elapsed(),
        })
    }

    /// Returns the time of the first session, if it is fixed.
    pub fn get_start_time(&self) -> Option<SystemTime> {
        Some(UNIX_EPOCH + self.fleet.start_unix_time?)
    }

    /// Runs the sessions at their times, and returns once a relay has confirmed every report.
    /// Dropping the future stops them.
    pub async fn send(self, progress: Arc<Progress>) -> Result<SimulationRun> {
        let (fleet, options) = (&self.fleet, &self.fleet.options);
        let reports = list_sessions(&fleet.workload, options)
            .flat_map(|slot| fleet.workload.list_session_reports(slot.client, slot.day));
        progress.set_total_count(reports.count() as u64);
        let now = UNIX_EPOCH.elapsed()?;
        let start_unix_time = now.max(fleet.start_unix_time.unwrap_or_default());
        let start_time = Instant::now() + (start_unix_time - now);
        let shutdown = CancellationToken::new();
        let _shutdown_guard = shutdown.clone().drop_guard();
        let results = self
            .queues
            .into_iter()
            .enumerate()
            .map(|(thread_index, sessions)| {
                let (fleet, progress) = (fleet.clone(), progress.clone());
                let thread_shutdown = shutdown.clone();
                spawn_thread("sender", &shutdown, move || {
                    let runtime = tokio::runtime::Builder::new_current_thread()
                        .enable_all()
                        .build()?;
                    let sending =
                        run_sessions(&fleet, thread_index, sessions, start_time, &progress);
                    let result = runtime.block_on(thread_shutdown.run_until_cancelled(sending));
                    // After a cancellation, the thread that failed has the error.
                    result.unwrap_or_else(|| Ok(Statistics::default()))
                })
            });
        let sessions = async {
            let mut statistics = Statistics::default();
            for result in results.collect::<Result<Vec<_>>>()? {
                statistics.merge(result.await.context("a sender thread panicked")??);
            }
            progress.mark_finished();
            anyhow::Ok((statistics, start_time.elapsed()))
        };
        let probes = async {
            let (sender, crossings) = tokio::sync::mpsc::channel(1);
            let (schema, timeout) = (fleet.workload.schema, options.stall_timeout());
            let lags = measure_reveal_lags(&self.probe_reader, schema, crossings, timeout);
            Ok(tokio::join!(lags, self.crossings.send_crossings(start_time, sender)).0)
        };
        let ((mut statistics, duration), reveal_lags) = tokio::try_join!(sessions, probes)?;
        ensure!(
            progress.get_acknowledged_count() == progress.get_total_count(),
            "a generator thread panicked"
        );
        for (batch, key, response) in std::mem::take(&mut statistics.samples.get_mut().proofs) {
            (batch.finalize(&key, &response))
                .context("a randomness response does not match the epoch's public key")?;
            statistics.verified_count += 1;
        }

        let epochs = fleet.periods.iter().flat_map(|period| {
            RunEpoch::list_parts(period.list_epochs(), period.report_indexes.clone())
        });
        let mut run = SimulationRun::new(options, epochs.collect(), self.baselines);
        run.summary.start_unix_ms = start_unix_time.as_millis() as u64;
        run.summary.reveal_lag = reveal_lags.histogram.summarize();
        run.summary.reveal_timeout_count = reveal_lags.timeout_count;
        statistics.fill_summary(&mut run.summary, fleet, duration, self.preparation_duration);
        Ok(run)
    }
}

/// Identifies a session.
#[derive(Clone, Copy)]
struct SessionSlot {
    /// Its index in the order in which this process starts its sessions.
    position: u64,
    client: u64,
    day: u64,
}

/// Lists the sessions of this process's clients, day by day.
fn list_sessions(
    workload: &Workload,
    options: &SimulationOptions,
) -> impl Iterator<Item = SessionSlot> {
    let clients = options.partition.get_clients(workload.client_count);
    (0..options.get_day_count())
        .flat_map(move |day| clients.clone().map(move |client| (day, client)))
        .filter(|&(day, client)| workload.list_session_reports(client, day).next().is_some())
        .zip(0..)
        .map(|((day, client), position)| SessionSlot {
            position,
            client,
            day,
        })
}

/// Runs an open loop: a session starts when it is due, whatever happened to earlier ones.
async fn run_sessions(
    fleet: &Fleet,
    thread_index: usize,
    sessions: flume::Receiver<Result<Session>>,
    start_time: Instant,
    progress: &Progress,
) -> Result<Statistics> {
    let statistics = Statistics::default();
    if let (true, Route::Real(clients)) = (fleet.options.is_all_day, &fleet.route) {
        sleep_until(start_time).await;
        clients
            .run_all_day(fleet, thread_index, progress, &statistics)
            .await?;
        return Ok(statistics);
    }
    let wait_until_due = async |session: Session| {
        let due_time = start_time + fleet.get_due_offset(session.position);
        sleep_until(due_time).await;
        Ok((
            session,
            due_time,
            fleet.relays.acquire_session_permit().await,
        ))
    };
    let run_session = async |(session, due_time, _permit): (Session, Instant, _)| {
        let report_count = session.report_count;
        (statistics.samples.borrow_mut().start_delay).record(due_time.elapsed(), 1);
        fleet.run_session(session, &statistics).await?;
        progress.add_acknowledged(report_count);
        let (elapsed, latency) = (start_time.elapsed(), due_time.elapsed());
        statistics.record_session(report_count, elapsed, latency);
        anyhow::Ok(())
    };
    sessions
        .into_stream()
        .and_then(wait_until_due)
        .try_for_each_concurrent(None, run_session)
        .await?;
    Ok(statistics)
}
