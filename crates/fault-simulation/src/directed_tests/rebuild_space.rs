//! A rebuild empties the disks, and new reports must not take the space that its replay needs.

use asterism_cluster::Event;
use asterism_cluster_api::{IntakeOutcome, NodeId};
use asterism_protocol::Epoch;

use super::create_scenario;
use super::disk_space::{
    RESERVE_BYTES, STORAGE_NODES, create_submission, start_cluster, wait_for_close,
};
use crate::faults::recovery::create_recover_command;
use crate::simulation::Simulation;

const EPOCH: Epoch = Epoch::new(0);

/// Submits two reports that stay sealed.
fn submit_flood(simulation: &mut Simulation) -> Option<IntakeOutcome> {
    let process = simulation.select_ready_process().unwrap();
    let submission = create_submission(simulation, process, [0, 1], None);
    simulation.wait_for_reply(|simulation, reply| {
        simulation.schedule_input(process, 0, Event::SubmitIntake(submission, reply))
    })
}

/// Returns the number of accepted reports, once 20 submissions in a row have failed.
fn flood_until_refused(simulation: &mut Simulation) -> u64 {
    let (mut report_count, mut refusal_count) = (0, 0);
    while refusal_count < 20 {
        match submit_flood(simulation) {
            Some(IntakeOutcome::Accepted) => (report_count, refusal_count) = (report_count + 2, 0),
            _ => refusal_count += 1,
        }
        simulation.run_for(50);
    }
    report_count
}

/// Floods disks of 5 reserves until they are full, and starts a rebuild on empty ones of
/// `capacity_bytes`. Returns the number of accepted reports too.
fn start_rebuild(capacity_bytes: u64, read_delay_ms: u64) -> (Simulation, u64) {
    let mut simulation = start_cluster(create_scenario(200, 1));
    for id in STORAGE_NODES {
        (simulation.hosts[&id].disk).set_capacity(Some(5 * RESERVE_BYTES));
    }
    let report_count = flood_until_refused(&mut simulation);
    for id in Vec::from_iter(simulation.hosts.keys().copied()) {
        simulation.inject_empty_disk(id, 100);
        (simulation.hosts[&id].disk).set_capacity(Some(capacity_bytes));
    }
    simulation.run_for(3000);
    simulation.store.read_delay_ms = read_delay_ms;
    let result = simulation.send_command(NodeId(2), create_recover_command(Vec::new()));
    assert_eq!(result, Some(Ok(())));
    simulation.run_until("every node is ready", 60_000, |simulation| {
        simulation.are_all_ready()
    });
    (simulation, report_count)
}

fn is_rebuilding(simulation: &mut Simulation) -> bool {
    (simulation.fetch_status().unwrap().epochs[0].rebuild_percent).is_some()
}

fn close_without_loss(mut simulation: Simulation, report_count: u64) {
    simulation.store.read_delay_ms = 0;
    simulation.wait_for_status("the rebuild ends", 60_000, |status| {
        status.epochs[0].rebuild_percent.is_none()
    });
    wait_for_close(&mut simulation);
    assert!(!simulation.is_incomplete(EPOCH));
    let process = simulation.select_ready_process().unwrap();
    let (counters, _) = simulation.read_results(process, EPOCH);
    // A refused report may have reached the log.
    assert!(
        counters.accepted >= report_count,
        "accepted={}, report_count={report_count}",
        counters.accepted
    );
}

#[test]
fn flood_during_a_rebuild_leaves_the_space_of_the_replay() {
    let (mut simulation, mut report_count) = start_rebuild(5 * RESERVE_BYTES, 1000);
    while is_rebuilding(&mut simulation)
        && simulation.fetch_status().unwrap().epochs[0].rebuild_percent < Some(50)
    {
        report_count += flood_until_refused(&mut simulation);
    }
    close_without_loss(simulation, report_count);
}

#[test]
fn rebuild_may_use_the_reserve() {
    let (simulation, report_count) = start_rebuild(RESERVE_BYTES * 9 / 2, 0);
    close_without_loss(simulation, report_count);
}

#[test]
fn rebuild_leaves_the_space_beyond_its_claim_to_new_reports() {
    let (mut simulation, mut report_count) = start_rebuild(12 * RESERVE_BYTES, 1000);
    simulation.wait_for_status("the replay has started", 60_000, |status| {
        status.epochs[0].rebuild_percent > Some(0)
    });
    for _ in 0..40 {
        assert_eq!(submit_flood(&mut simulation), Some(IntakeOutcome::Accepted));
        report_count += 2;
    }
    assert!(is_rebuilding(&mut simulation));
    close_without_loss(simulation, report_count);
}
