//! Verifies all files that a start would read in the background, so that damage is repaired while the
//! other copies are still intact. The node state needs no scrub, because it is rewritten every 10 s
//! and for each request.
//!
//! A periodic pass runs one step per tick, and the next waits in proportion to its size. A requested pass runs its steps without a delay.

use std::collections::BTreeSet;

use asterism_storage::{Result, StorageError};

use super::ResultStore;
use super::scrub_requests::ScrubRequests;
use crate::context::Context;
use crate::disk_monitor::DiskMonitor;
use crate::ids::LogId;
use crate::job::{FileOwner, ScrubStep, ScrubTarget, Task};
use crate::layout;
use crate::log::SharedLog;
use crate::replica::ReplicaSet;
use crate::state_file::StateFile;
use crate::time::Interval;

/// Each full step of a pass delays the next pass by this time, up to [`MAX_PASS_INTERVAL_MS`].
/// Otherwise a node would read its data many times for each time that it writes it.
const PASS_INTERVAL_MS_PER_STEP: u64 = 2000;
const MAX_PASS_INTERVAL_MS: u64 = 3_600_000;

#[derive(Default)]
pub(crate) struct Scrubber {
    /// The rest of the current pass, last first.
    remaining: Vec<ScrubStep>,
    is_running: bool,
    pass_interval: Interval,
    pass_start_ms: u64,
    /// The steps of the last pass that did not reach the end of their file.
    full_step_count: u64,
    /// The logs that still have a damaged segment, and would lose their replicas at a start.
    damaged_logs: BTreeSet<LogId>,
    pub requests: ScrubRequests,
}

impl Scrubber {
    pub fn handle_tick(
        &mut self,
        context: &mut Context,
        replicas: &ReplicaSet,
        results: &ResultStore,
        state: &StateFile,
        disk: &mut DiskMonitor,
    ) {
        self.damaged_logs.retain(|&id| {
            replicas
                .get_log(id)
                .is_some_and(SharedLog::has_segments_to_erase)
        });
        if !self.damaged_logs.is_empty() {
            disk.record_failure(context.now_ms());
        }
        self.requests
            .handle_tick(context.now_ms(), !state.is_rewrite_pending());
        if self.is_running {
            return;
        }
        let interval_ms =
            MAX_PASS_INTERVAL_MS.min(self.full_step_count * PASS_INTERVAL_MS_PER_STEP);
        if self.requests.poll_pass()
            || self.remaining.is_empty()
                && context.now_ms() >= self.pass_start_ms + interval_ms
                && self
                    .pass_interval
                    .poll_due(context.now_ms(), context.tuning.scrub_interval_ms)
        {
            (self.pass_start_ms, self.full_step_count) = (context.now_ms(), 0);
            let unreadable_results = results.unreadable_results().iter().copied();
            let result_files = results
                .iterate_stored()
                .chain(unreadable_results)
                .map(|result| ScrubStep {
                    target: ScrubTarget::File(FileOwner::Result(result)),
                    path: layout::get_result_path(&result),
                    offset: 0,
                });
            self.remaining = iterate_segments(replicas)
                .chain(iterate_checkpoint_files(replicas))
                .chain(result_files)
                .collect();
        }
        self.start_step(context);
    }

    fn start_step(&mut self, context: &mut Context) {
        let Some(step) = self.remaining.pop() else {
            return self.requests.finish_pass();
        };
        self.is_running = true;
        self.requests.record_step();
        context.start_job(Task::VerifyPart(step));
    }

    /// Returns an error that the file's owner must handle. That of a checkpoint's file needs
    /// [`Self::confirm_error`].
    pub fn finish_step(
        &mut self,
        context: &mut Context,
        replicas: &mut ReplicaSet,
        step: ScrubStep,
        result: Result<Option<u64>>,
    ) -> Option<(FileOwner, StorageError)> {
        self.is_running = false;
        let mut failure = None;
        match (result, step.target) {
            (Ok(None), _) => {}
            (Ok(Some(offset)), _) => {
                self.full_step_count += 1;
                self.remaining.push(ScrubStep { offset, ..step });
            }
            (Err(error), ScrubTarget::File(owner @ FileOwner::Result(_))) => {
                failure = Some((owner, error));
            }
            // A close or a move may have removed the replica since the pass began.
            (Err(error), ScrubTarget::Manifest(group, id)) => {
                failure = (replicas.get(&group).is_some_and(|own| own.id == id))
                    .then_some((FileOwner::Replica(group, id), error));
            }
            // A checkpoint in progress may have removed the file.
            (Err(error), ScrubTarget::File(FileOwner::Replica(group, _))) => {
                self.requests.start_confirmation();
                context.start_job(Task::AwaitCheckpoint(group, step, error));
            }
            (Err(error), ScrubTarget::Segment(log_id, _)) => {
                if iterate_segments(replicas).any(|other| other.path == step.path) {
                    self.replace_segments(context, replicas, log_id, &error);
                }
            }
        }
        if failure.is_some() {
            self.requests.record_error(context.now_ms());
        }
        if self.requests.is_pass_running() {
            self.start_step(context);
        }
        failure
    }

    /// Checkpoints replace the segments. A replica that has yet to apply a damaged entry fails to
    /// read it, and is rebuilt.
    fn replace_segments(
        &mut self,
        context: &mut Context,
        replicas: &mut ReplicaSet,
        log_id: LogId,
        error: &StorageError,
    ) {
        tracing::error!(%error, "a log is damaged; replacing it by checkpoints");
        context.counters.repair_count += u64::from(error.is_corrupt());
        self.damaged_logs.insert(log_id);
        self.requests.record_error(context.now_ms());
        replicas.wake_log(log_id);
        if let Some(log) = replicas.get_log_mut(log_id) {
            log.start_erasure();
        }
    }

    /// Returns the owner of the failed `step`, if its file still belongs to a checkpoint.
    pub fn confirm_error(
        &mut self,
        replicas: &ReplicaSet,
        step: &ScrubStep,
        now_ms: u64,
    ) -> Option<FileOwner> {
        self.requests.finish_confirmation();
        let ScrubTarget::File(owner) = step.target else {
            return None;
        };
        iterate_checkpoint_files(replicas).find(|other| other.path == step.path)?;
        self.requests.record_error(now_ms);
        Some(owner)
    }
}

fn iterate_segments(replicas: &ReplicaSet) -> impl Iterator<Item = ScrubStep> {
    replicas.iterate_logs().flat_map(|(id, log)| {
        (log.iterate_durable_segments()).map(move |(path, size_bytes)| ScrubStep {
            target: ScrubTarget::Segment(id, size_bytes),
            path: path.to_owned(),
            offset: 0,
        })
    })
}

fn iterate_checkpoint_files(replicas: &ReplicaSet) -> impl Iterator<Item = ScrubStep> {
    let replicas = replicas.values().filter(|replica| !replica.needs_reopen());
    replicas.flat_map(|replica| {
        let (group, id) = (replica.group, replica.id);
        let paths = replica.checkpoint.get_file_paths(&replica.directory);
        let target = ScrubTarget::File(FileOwner::Replica(group, id));
        // A replica has a manifest once it has been active.
        let manifest = (replica.is_active())
            .then(|| (ScrubTarget::Manifest(group, id), replica.directory.clone()));
        let files = paths.into_iter().map(move |path| (target, path));
        files.chain(manifest).map(|(target, path)| ScrubStep {
            target,
            path,
            offset: 0,
        })
    })
}
