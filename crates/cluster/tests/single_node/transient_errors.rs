//! A failed disk operation is retried, and never mistaken for damage.

use std::sync::Arc;

use asterism_cluster::{
    Action, Event, Job, JobQueue, RaftGroupId, TICK_INTERVAL_MS, Timestamp, execute_job,
};
use asterism_cluster_api::{EpochState, Submission};
use asterism_protocol::Epoch;
use asterism_storage::{Disk, MemoryDisk};

use crate::{SCHEDULE, initialize_node, open_node};

const EPOCH: Epoch = Epoch::new(1);
const CLOSE_MS: u64 = 2000;

#[test]
fn epoch_closes_without_a_repair_whichever_disk_operation_fails() {
    for operation_count in 0.. {
        let disk = MemoryDisk::new(0);
        let shared_disk: Arc<dyn Disk> = Arc::new(disk.clone());
        let run_job = |job| Event::JobResult(execute_job(job, &shared_disk));
        initialize_node(shared_disk.clone(), Vec::new());
        // Every job writes a checkpoint before its other work.
        let mut node = open_node(shared_disk.clone(), 1);
        let mut replica_jobs: Vec<Job> = Vec::new();
        for monotonic_ms in (0..10_000).step_by(TICK_INTERVAL_MS as usize) {
            if monotonic_ms == CLOSE_MS {
                disk.set_operation_limit(Some(operation_count));
            }
            let unix_ms = SCHEDULE.close_ms(EPOCH) - CLOSE_MS + monotonic_ms;
            let now = Timestamp {
                monotonic_ms,
                unix_ms,
            };
            node.handle_event(Event::Tick, now);
            // A replica's jobs are slow, so that entries commit while one runs.
            if monotonic_ms % 250 == 0 {
                replica_jobs
                    .drain(..)
                    .for_each(|job| node.handle_event(run_job(job), now));
            }
            let intake = Event::SubmitIntake(
                Submission {
                    epoch: EPOCH,
                    timeout: asterism_cluster_api::REQUEST_TIMEOUT,
                    metric_count: 0,
                    intake: Default::default(),
                    ..Submission::default()
                },
                Box::new(drop),
            );
            node.handle_event(intake, now);
            for _ in 0..4 {
                for action in Vec::from_iter(std::iter::from_fn(|| node.poll_action())) {
                    let Action::RunJob(job) = action else {
                        continue;
                    };
                    match job.queue {
                        JobQueue::Replica(RaftGroupId::Shard(..)) => replica_jobs.push(job),
                        _ => node.handle_event(run_job(job), now),
                    }
                }
            }
            if node.collect_gauges().io_error_count > 0 {
                disk.set_operation_limit(None);
            }
        }
        let gauges = node.collect_gauges();
        let state = node.create_view().epochs[&EPOCH].state;
        assert_eq!(
            (gauges.repair_count, state),
            (0, EpochState::Closed),
            "operation_count={operation_count}"
        );
        if gauges.io_error_count == 0 {
            assert!(
                operation_count > 50,
                "only {operation_count} operations were tested"
            );
            break;
        }
    }
}
