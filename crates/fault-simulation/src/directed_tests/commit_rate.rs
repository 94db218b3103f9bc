//! The fsyncs and the traffic that the batches of relays cause.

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

/// Submits batches of `report_count` invalid reports to random nodes. Returns the size of the intakes.
fn schedule_batches(
    simulation: &mut Simulation,
    batch_count: u64,
    report_count: u64,
    interval_ms: u64,
) -> usize {
    let (hasher, mut size_bytes) = (ReportIdHasher::new(&Default::default()), 0);
    for index in 0..batch_count {
        let mut builder = IntakeBuilder::new();
        for number in index * report_count..(index + 1) * report_count {
            let id = hasher.hash_report(&number.to_le_bytes());
            builder.begin_report(id, Slot(0)).finish_invalid(0);
        }
        size_bytes += builder.size_bytes();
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
        simulation.schedule_input(process, interval_ms * index, event);
    }
    size_bytes
}

#[test]
fn batch_of_a_relay_enters_each_other_zone_once() {
    let mut simulation = Simulation::new(Scenario {
        storage_node_count: 6,
        replication_factor: Some(3),
        shard_count: 6,
        tuning: Tuning::default(),
        ..create_scenario(3600, 1)
    });
    simulation.restart_with_budget(64);
    simulation.run_for(5000);
    let mut measure_traffic = |batch_count| {
        let start_bytes = simulation.network.cross_zone_bytes;
        let intake_bytes = schedule_batches(&mut simulation, batch_count, 3000, 100);
        simulation.run_for(8000);
        let traffic_bytes = simulation.network.cross_zone_bytes - start_bytes;
        (traffic_bytes, intake_bytes)
    };
    let (idle_bytes, _) = measure_traffic(0);
    let (traffic_bytes, intake_bytes) = measure_traffic(50);
    assert_eq!(ACCEPTED_COUNT.get(), 50);
    // The headers add about 0.1, and a leader that sends a batch back to its zone up to 0.67.
    let copy_count = (traffic_bytes - idle_bytes) as f64 / intake_bytes as f64;
    assert!((1.9..2.2).contains(&copy_count), "copy_count={copy_count}");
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
    schedule_batches(&mut simulation, 1500, 1, 10);
    simulation.run_for(6000);
    WRITE_COUNT.set(0);
    simulation.run_for(10_000);
    let write_count = WRITE_COUNT.get();
    simulation.run_for(500);
    assert_eq!(ACCEPTED_COUNT.get(), 1500);
    // In a second, each of 3 nodes writes the 2 rounds of each of 3 leaders, and its sync marker.
    assert!(
        (50..=3 * 7 * 10).contains(&write_count),
        "write_count={write_count}"
    );
}
