//! The number of fsyncs that the batches of relays cause.

use std::cell::Cell;

use asterism_cluster::{Event, JobQueue, LogId, Tuning};
use asterism_cluster_api::{IntakeOutcome, RELAY_COMMIT_TIMEOUT, Submission};
use asterism_protocol::{Epoch, Slot};
use asterism_shard::{IntakeBuilder, ReportIdHasher};

use super::create_scenario;
use crate::Scenario;
use crate::simulation::Simulation;

thread_local! {
    static WRITE_COUNT: Cell<u64> = const { Cell::new(0) };
    static ACCEPTED_COUNT: Cell<u64> = const { Cell::new(0) };
}

#[test]
fn batches_of_relays_share_the_log_writes_of_the_exchanges() {
    let mut simulation = Simulation::new(Scenario {
        tuning: Tuning::default(),
        ..create_scenario(3600, 1)
    });
    simulation.restart_with_budget(64);
    for host in simulation.hosts.values_mut() {
        host.get_job_delay_ms = |queue| {
            let is_write = queue == JobQueue::Log(LogId::Epoch(Epoch::new(0)));
            WRITE_COUNT.set(WRITE_COUNT.get() + u64::from(is_write));
            0
        };
    }
    for index in 0..1500_u64 {
        let mut builder = IntakeBuilder::new();
        let id = ReportIdHasher::new(&Default::default()).hash_report(&index.to_le_bytes());
        builder.begin_report(id, Slot(0)).finish_invalid(0);
        let event = Event::SubmitIntake(
            Submission {
                epoch: Epoch::new(0),
                timeout: RELAY_COMMIT_TIMEOUT,
                metric_count: 1,
                intake: builder.take_payload(),
                ..Submission::default()
            },
            Box::new(|outcome| {
                assert_eq!(outcome, IntakeOutcome::Accepted);
                ACCEPTED_COUNT.set(ACCEPTED_COUNT.get() + 1);
            }),
        );
        let process = simulation.select_ready_process().unwrap();
        simulation.schedule_input(process, 10 * index, event);
    }
    simulation.run_for(6000);
    WRITE_COUNT.set(0);
    simulation.run_for(10_000);
    let write_count = WRITE_COUNT.get();
    simulation.run_for(500);
    assert_eq!(ACCEPTED_COUNT.get(), 1500);
    // In a second, each of 3 nodes writes one round of each of 3 leaders, and its sync marker.
    assert!(
        (30..=3 * 4 * 10).contains(&write_count),
        "write_count={write_count}"
    );
}
