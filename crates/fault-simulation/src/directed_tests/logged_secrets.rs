//! A row is published only once the report log has its secret.

use std::ops::Range;

use asterism_cluster::Event;
use asterism_cluster_api::{EpochState, IntakeOutcome, NodeId};
use asterism_protocol::Epoch;

use super::report_log::start_idle_cluster;
use crate::model::Rows;
use crate::simulation::{Simulation, StoreOutage};
use crate::workload::get_threshold;

const EPOCH: Epoch = Epoch::new(0);
const LAYER_COUNT: usize = 2;
/// The last byte of the outer share, after the header and the tag.
const SHARE_END_OFFSET: usize = 27 + 16 + 31;

fn get_client_count() -> u32 {
    get_threshold(0) as u32
}

/// Has the collector of `node` acknowledge one report of the same value from each of `clients`.
fn submit_reports(simulation: &mut Simulation, node: u16, clients: Range<u32>, is_valid: bool) {
    let process = simulation.hosts[&NodeId(node)].process.as_ref().unwrap().id;
    let first_index = simulation.model.reports.len();
    for client in clients {
        let (workload, rng) = (&mut simulation.workload, &mut simulation.rng);
        let values = vec!["a".into(); LAYER_COUNT];
        let mut report = workload.seal_measurement(EPOCH, client, (0, values), rng);
        if !is_valid {
            report.bytes[SHARE_END_OFFSET - 4..SHARE_END_OFFSET]
                .copy_from_slice(&client.to_le_bytes());
        }
        let index = simulation.model.add_report(report);
        simulation.model.record_attempt(index, simulation.now_ms);
    }
    let indexes = first_index..simulation.model.reports.len();
    let submission = simulation.build_submission(process, EPOCH, indexes.clone());
    let outcome = simulation.wait_for_reply(|simulation, reply| {
        simulation.schedule_input(process, 0, Event::SubmitIntake(submission, reply))
    });
    assert_eq!(outcome, Some(IntakeOutcome::Accepted));
    simulation.record_outcome(indexes, IntakeOutcome::Accepted);
}

fn read_rows(simulation: &mut Simulation) -> Rows {
    let process = simulation.select_ready_process().unwrap();
    simulation.read_results(process, EPOCH).1
}

/// Returns the time until every layer's row is published.
fn wait_for_rows(simulation: &mut Simulation) -> u64 {
    let start_ms = simulation.now_ms;
    while read_rows(simulation).len() < LAYER_COUNT {
        assert!(simulation.now_ms < start_ms + 30_000, "no row appears");
    }
    simulation.now_ms - start_ms
}

/// A replay of either stream puts invalid shares before half of the valid ones.
#[test]
fn row_outlives_all_disks_although_invalid_shares_follow_its_reveal() {
    let (mut simulation, client_count) = (start_idle_cluster(600), get_client_count());
    submit_reports(&mut simulation, 1, 0..client_count / 2, true);
    submit_reports(&mut simulation, 2, client_count / 2..client_count, true);
    wait_for_rows(&mut simulation);
    let expected = read_rows(&mut simulation);
    submit_reports(&mut simulation, 1, 1000..1200, false);
    submit_reports(&mut simulation, 2, 2000..2200, false);
    for id in Vec::from_iter(simulation.hosts.keys().copied()) {
        simulation.inject_empty_disk(id, 100);
    }
    simulation.recover_exactly(&[]);
    simulation.wait_for_rebuild();
    assert!(read_rows(&mut simulation).keys().eq(expected.keys()));
}

#[test]
fn row_waits_for_the_store_while_reads_go_on() {
    let mut simulation = start_idle_cluster(600);
    submit_reports(&mut simulation, 4, 0..get_client_count(), true);
    simulation.store.outage = Some(StoreOutage::Refused);
    simulation.run_for(20_000);
    assert_eq!(read_rows(&mut simulation), Rows::new());
    simulation.store.outage = None;
    assert!(wait_for_rows(&mut simulation) < 3000);
}

#[test]
fn secrets_that_are_pending_at_the_end_of_the_intake_outlive_a_restart_and_count() {
    let mut simulation = start_idle_cluster(20);
    submit_reports(&mut simulation, 4, 0..get_client_count(), true);
    simulation.store.outage = Some(StoreOutage::Refused);
    simulation.wait_for_status("the epoch is closing", 30_000, |status| {
        status.epochs[0].state == EpochState::Closing
    });
    (1..=3).for_each(|id| simulation.inject_crash(NodeId(id), 100));
    simulation.store.outage = None;
    simulation.wait_for_final_results();
    assert_eq!(read_rows(&mut simulation).len(), LAYER_COUNT);
}

#[test]
fn rows_and_the_close_need_the_store_only_on_a_node_without_replicas() {
    for outage in [StoreOutage::Refused, StoreOutage::Hung] {
        let mut simulation = start_idle_cluster(60);
        (simulation.store.node_outages).extend((1..=3).map(|id| (NodeId(id), outage)));
        submit_reports(&mut simulation, 4, 0..get_client_count(), true);
        wait_for_rows(&mut simulation);
        simulation.wait_for_final_results();
        simulation.wait_for_status("the log is deleted", 60_000, |status| {
            status.epochs[0].pending_deletions.is_empty()
        });
        assert_eq!(read_rows(&mut simulation).len(), LAYER_COUNT);
    }
}
