//! A store that answers 404, throttles, has an unreadable object, or fails for one node only.

use asterism_cluster_api::{AdminCommand, Cause, CauseCode, EpochState, NodeFault, NodeId};
use asterism_protocol::Epoch;
use asterism_report_log::{ObjectId, decode_header};
use bytes::Bytes;
use rayon::prelude::*;

use super::rollbacks::{
    create_outage_scenario, finish_without_loss, start_without_readers, wait_for_acknowledgement,
};
use crate::faults::recovery::create_recover_command;
use crate::simulation::{Simulation, StoreOutage};
use crate::start_simulation;

const EPOCH: Epoch = Epoch::new(0);
/// It is the first replica of the metadata group, and so requests its leadership.
const FIRST_NODE: NodeId = NodeId(1);
const OTHER_NODE: NodeId = NodeId(2);

/// Returns a cluster that has taken reports for 8 s.
fn start_loaded_cluster(epoch_length_s: u64) -> Simulation {
    let mut simulation = start_without_readers(create_outage_scenario(epoch_length_s));
    (0..3).for_each(|_| simulation.send_new_reports());
    simulation.run_for(8000);
    simulation
}

fn erase_all_disks(simulation: &mut Simulation) {
    for id in Vec::from_iter(simulation.hosts.keys().copied()) {
        simulation.inject_empty_disk(id, 100);
    }
    simulation.run_for(3000);
}

fn recover_cluster(simulation: &mut Simulation) {
    let result = simulation.send_command(OTHER_NODE, create_recover_command(Vec::new()));
    assert_eq!(result, Some(Ok(())));
}

fn wait_for_rebuild_end(simulation: &mut Simulation, timeout_ms: u64) {
    simulation.wait_for_status("the rebuild ends", timeout_ms, |status| {
        status.epochs[0].rebuild_percent.is_none()
    });
}

fn wait_for_deletion(simulation: &mut Simulation, timeout_ms: u64) {
    simulation.wait_for_status("the epoch is deleted", timeout_ms, |status| {
        let entry = &status.epochs[0];
        entry.state == EpochState::Closed && entry.pending_deletions.is_empty()
    });
}

fn wait_for_read(simulation: &mut Simulation) {
    simulation.start_readers();
    let read_count = simulation.summary.read_count;
    simulation.run_until("a read succeeds", 30_000, |simulation| {
        simulation.summary.read_count > read_count
    });
}

fn wait_for_cause(simulation: &mut Simulation, code: CauseCode) -> Cause {
    simulation.wait_for_status("the cause is listed", 40_000, |status| {
        status.health.find_cause(code).is_some()
    });
    let health = simulation.fetch_status().unwrap().health;
    health.find_cause(code).unwrap().clone()
}

fn get_metadata_leader(simulation: &mut Simulation) -> Option<NodeId> {
    simulation.fetch_status()?.metadata.leader
}

/// Returns the objects of [`EPOCH`] that have reports, in the order of their keys.
fn list_report_objects(simulation: &Simulation) -> Vec<ObjectId> {
    let objects = simulation.store.memory.objects.iter();
    let headers =
        objects.filter_map(|(key, object)| decode_header(ObjectId::parse_key(key)?, object).ok());
    let headers = headers.filter(|header| header.id.epoch == EPOCH && header.metric_count > 0);
    headers.map(|header| header.id).collect()
}

#[test]
fn rebuild_is_exact_although_the_store_answers_404_for_a_while() {
    let mut simulation = start_loaded_cluster(60);
    erase_all_disks(&mut simulation);
    simulation.store.max_delay_ms = 100;
    simulation.store.read_objects = Some(Default::default());
    recover_cluster(&mut simulation);
    simulation.run_until("the replay reads objects", 30_000, |simulation| {
        (simulation.store.read_objects.as_ref()).is_some_and(|ids| ids.len() > 20)
    });
    simulation.store.outage = Some(StoreOutage::NotFound);
    simulation.run_for(2000);
    assert!(
        simulation.fetch_status().unwrap().epochs[0]
            .rebuild_percent
            .is_some()
    );
    (simulation.store.outage, simulation.store.max_delay_ms) = (None, 2);
    finish_without_loss(simulation);
}

#[test]
fn rebuild_from_a_throttled_store_proceeds_at_its_rate() {
    let mut simulation = start_loaded_cluster(120);
    simulation.run_for(30_000);
    erase_all_disks(&mut simulation);
    let object_count = list_report_objects(&simulation).len() as u64;
    assert!(object_count > 200, "object_count is {object_count}");
    simulation.store.outage = Some(StoreOutage::Throttled);
    recover_cluster(&mut simulation);
    // The store serves a request every 10 ms, and the live writes need their share.
    wait_for_rebuild_end(&mut simulation, 15_000 + 40 * object_count);
    simulation.store.outage = None;
    finish_without_loss(simulation);
}

/// Takes the store from [`FIRST_NODE`] in each possible way.
fn run_with_each_node_fault(run_test: impl Fn(&dyn Fn(&mut Simulation)) + Sync) {
    let outages = [
        Some(StoreOutage::Refused),
        Some(StoreOutage::Hung),
        Some(StoreOutage::NotFound),
        Some(StoreOutage::ReadOnly),
        None,
    ];
    outages.into_par_iter().for_each(|outage| {
        run_test(&|simulation| match outage {
            Some(outage) => _ = simulation.store.node_outages.insert(FIRST_NODE, outage),
            None => {
                simulation.get_host_mut(FIRST_NODE).has_report_log = false;
                simulation.inject_crash(FIRST_NODE, 100);
            }
        });
    });
}

fn repair_first_node(simulation: &mut Simulation) {
    simulation.store.node_outages.clear();
    if !std::mem::replace(
        &mut simulation.get_host_mut(FIRST_NODE).has_report_log,
        true,
    ) {
        simulation.inject_crash(FIRST_NODE, 100);
    }
}

#[test]
fn node_without_the_store_is_unhealthy_and_leaves_the_leadership_and_the_close_to_others() {
    run_with_each_node_fault(|inject_fault| {
        let mut simulation = start_simulation(create_outage_scenario(40));
        simulation.run_for(5000);
        assert_eq!(get_metadata_leader(&mut simulation), Some(FIRST_NODE));
        inject_fault(&mut simulation);
        simulation.run_until("the node is unhealthy", 30_000, |simulation| {
            simulation.get_health(FIRST_NODE).is_some_and(|health| {
                [health.collector_fault, health.operator_fault]
                    == [Some(NodeFault::ReportLogUnreachable); 2]
            })
        });
        for _ in 0..30 {
            assert_ne!(get_metadata_leader(&mut simulation), Some(FIRST_NODE));
            assert!(simulation.is_healthy(OTHER_NODE));
            simulation.run_for(1000);
        }
        simulation.wait_for_status("the epoch closes", 20_000, |status| {
            status.epochs[0].state == EpochState::Closed
        });
        wait_for_acknowledgement(&mut simulation, 15_000);
        repair_first_node(&mut simulation);
        simulation.run_until("the node leads again", 30_000, |simulation| {
            simulation.is_healthy(FIRST_NODE) && get_metadata_leader(simulation) == Some(FIRST_NODE)
        });
        finish_without_loss(simulation);
    });
}

#[test]
fn reads_resume_after_a_joint_restart_without_the_store_on_one_node() {
    run_with_each_node_fault(|inject_fault| {
        let mut simulation = start_loaded_cluster(150);
        inject_fault(&mut simulation);
        simulation.run_for(1000);
        simulation.restart_nodes();
        wait_for_read(&mut simulation);
        wait_for_acknowledgement(&mut simulation, 15_000);
        erase_all_disks(&mut simulation);
        recover_cluster(&mut simulation);
        wait_for_rebuild_end(&mut simulation, 60_000);
        repair_first_node(&mut simulation);
        finish_without_loss(simulation);
    });
}

#[test]
fn rebuild_is_exact_without_the_store_on_one_node() {
    run_with_each_node_fault(|inject_fault| {
        let mut simulation = start_loaded_cluster(150);
        erase_all_disks(&mut simulation);
        inject_fault(&mut simulation);
        simulation.run_for(3000);
        recover_cluster(&mut simulation);
        wait_for_rebuild_end(&mut simulation, 60_000);
        repair_first_node(&mut simulation);
        finish_without_loss(simulation);
    });
}

#[test]
fn idle_nodes_repeat_the_assignments_of_one_whose_reads_hang() {
    let mut simulation = start_loaded_cluster(150);
    simulation.run_for(30_000);
    erase_all_disks(&mut simulation);
    (simulation.store.node_outages).insert(NodeId(3), StoreOutage::HungReads);
    recover_cluster(&mut simulation);
    wait_for_rebuild_end(&mut simulation, 45_000);
    simulation.store.node_outages.clear();
    finish_without_loss(simulation);
}

#[test]
fn outage_of_the_whole_store_raises_a_cause_and_makes_no_node_unhealthy() {
    [StoreOutage::Refused, StoreOutage::Hung]
        .into_par_iter()
        .for_each(|outage| {
            let mut simulation = start_loaded_cluster(120);
            simulation.store.outage = Some(outage);
            for second in 0..60 {
                if second == 40 {
                    let cause = wait_for_cause(&mut simulation, CauseCode::ReportLogFailing);
                    assert!(cause.message.contains("simulated outage"), "{cause:?}");
                    simulation.store.outage = None;
                }
                simulation.run_for(1000);
                assert!(simulation.hosts.keys().all(|&id| simulation.is_healthy(id)));
            }
        });
}

#[test]
fn store_that_refuses_all_writes_makes_no_node_unhealthy_beside_idle_ones() {
    // Without clients, only the leader writes.
    let mut simulation = Simulation::new(create_outage_scenario(10));
    simulation.run_for(5000);
    simulation.store.outage = Some(StoreOutage::ReadOnly);
    for _ in 0..40 {
        simulation.run_for(1000);
        let fault = Some(NodeFault::ReportLogUnreachable);
        let mut nodes = simulation.hosts.keys();
        assert!(nodes.all(|&id| simulation.get_health(id).unwrap().operator_fault != fault));
    }
    wait_for_cause(&mut simulation, CauseCode::ReportLogFailing);
}

#[test]
fn unreadable_result_file_is_named_and_can_be_given_up() {
    let mut simulation = start_loaded_cluster(20);
    wait_for_deletion(&mut simulation, 30_000);
    let mut keys = simulation.store.memory.objects.keys();
    let key = keys
        .find(|key| key.starts_with("results/0/"))
        .unwrap()
        .clone();
    simulation.store.unreadable_keys.insert(key.clone());
    erase_all_disks(&mut simulation);
    recover_cluster(&mut simulation);
    let cause = wait_for_cause(&mut simulation, CauseCode::ReportLogUnreadable);
    assert!(cause.message.contains(&key), "{cause:?}");
    simulation.run_for(60_000);
    let result = simulation.send_command(OTHER_NODE, AdminCommand::ForceClose(EPOCH));
    assert_eq!(result, Some(Ok(())));
    simulation.wait_for_status("only that file is given up", 10_000, |status| {
        let shards = status.epochs[0].shards.iter();
        status.epochs[0].is_incomplete
            && shards.filter(|own| own.healthy_replicas.is_empty()).count() <= 1
            && status
                .health
                .find_cause(CauseCode::ReportLogUnreadable)
                .is_none()
    });
}

#[test]
fn unreadable_object_stops_a_rebuild_with_a_cause_until_it_is_repaired_or_given_up() {
    // The last object of a stream has the summary, which the scan reads.
    let cases = [(false, false), (false, true), (true, false), (true, true)];
    cases.into_par_iter().for_each(|(is_last, is_repaired)| {
        let mut simulation = start_loaded_cluster(200);
        erase_all_disks(&mut simulation);
        let ids = list_report_objects(&simulation);
        let key = ids[if is_last { ids.len() - 1 } else { 1 }].format_key();
        simulation.store.unreadable_keys.insert(key.clone());
        simulation.store.read_objects = Some(Default::default());
        recover_cluster(&mut simulation);
        let cause = wait_for_cause(&mut simulation, CauseCode::ReportLogUnreadable);
        assert!(cause.message.contains(&key), "{cause:?}");
        assert_eq!(cause.epochs, [EPOCH]);
        simulation.run_for(60_000);
        let status = simulation.fetch_status().unwrap();
        assert!(status.epochs[0].rebuild_percent.is_some() && !status.epochs[0].is_incomplete);
        if is_repaired {
            simulation.store.unreadable_keys.clear();
            return finish_without_loss(simulation);
        }
        let result = simulation.send_command(OTHER_NODE, AdminCommand::ForceClose(EPOCH));
        assert_eq!(result, Some(Ok(())));
        wait_for_rebuild_end(&mut simulation, 30_000);
        assert!(simulation.is_incomplete(EPOCH));
        let read_ids = simulation.store.read_objects.take().unwrap();
        assert!(ids.iter().all(|id| read_ids.contains(id)));
        wait_for_acknowledgement(&mut simulation, 5000);
        wait_for_deletion(&mut simulation, 300_000);
    });
}

#[test]
fn unreadable_last_object_does_not_stop_the_close_of_intact_shards() {
    let mut simulation = start_loaded_cluster(20);
    simulation.wait_for_status("the epoch ends", 20_000, |status| {
        status.epochs[0].state == EpochState::Grace
    });
    // The restart ends the node's streams.
    simulation.inject_crash(NodeId(4), 100);
    let ids = list_report_objects(&simulation);
    let last_ids = ids.chunk_by(|own, other| own.stream == other.stream);
    let last_keys = last_ids.map(|stream| stream[stream.len() - 1].format_key());
    simulation.store.unreadable_keys.extend(last_keys);
    wait_for_deletion(&mut simulation, 120_000);
    finish_without_loss(simulation);
}

#[test]
fn late_object_of_a_closed_epoch_is_deleted_and_foreign_objects_stay() {
    let mut simulation = start_loaded_cluster(20);
    let foreign_keys = [
        "epochs/0/keys/notes",
        "epochs/0/manifest.json",
        "results/0/manifest.json",
    ];
    let objects = &mut simulation.store.memory.objects;
    let late_objects = objects
        .iter()
        .filter(|(key, _)| key.starts_with("epochs/0/"));
    let late_objects = Vec::from_iter(late_objects.map(|(key, own)| (key.clone(), own.clone())));
    objects.extend(foreign_keys.map(|key| (key.to_owned(), Bytes::new())));
    wait_for_deletion(&mut simulation, 30_000);
    simulation.run_for(30_000);
    simulation.store.memory.objects.extend(late_objects);
    simulation.stop_faults();
    let result = simulation.send_command(OTHER_NODE, AdminCommand::ExpireResults(EPOCH));
    assert_eq!(result, Some(Ok(())));
    simulation.run_for(20_000);
    let keys = simulation.store.memory.objects.keys();
    let keys = keys.filter(|key| key.starts_with("epochs/0/") || key.starts_with("results/0/"));
    assert_eq!(Vec::from_iter(keys), foreign_keys);
}

#[test]
fn result_files_that_the_store_has_lost_are_uploaded_again() {
    let mut simulation = start_loaded_cluster(20);
    wait_for_deletion(&mut simulation, 30_000);
    let list_results = |simulation: &Simulation| {
        let mut objects = simulation.store.memory.objects.clone();
        objects.retain(|key, _| key.starts_with("results/0/"));
        objects
    };
    let expected = list_results(&simulation);
    (simulation.store.memory.objects).remove(expected.keys().next().unwrap());
    simulation.restart_nodes();
    simulation.run_for(5000);
    assert!(list_results(&simulation) == expected);
}

#[test]
fn damaged_part_from_an_interrupted_upload_is_replaced_before_the_close() {
    let run_until_close = |objects: &[(String, Bytes)]| {
        let mut simulation = start_loaded_cluster(20);
        simulation.wait_for_status("the epoch closes", 30_000, |status| {
            status.epochs[0].state == EpochState::Closing
        });
        (simulation.store.memory.objects).extend(objects.iter().cloned());
        wait_for_deletion(&mut simulation, 30_000);
        let objects = simulation.store.memory.objects.clone().into_iter();
        Vec::from_iter(objects.filter(|(key, _)| key.starts_with("results/0/")))
    };
    // The simulation is deterministic, so the second run has the same files.
    let expected = run_until_close(&[]);
    let damaged_part = (expected[0].0.clone(), expected[0].1.slice(..20));
    assert!(run_until_close(&[damaged_part]) == expected);
}

#[test]
fn check_and_close_need_no_collector() {
    let mut simulation = start_loaded_cluster(30);
    (simulation.hosts.values_mut()).for_each(|host| host.has_collector = false);
    simulation.restart_nodes();
    wait_for_read(&mut simulation);
    wait_for_deletion(&mut simulation, 40_000);
    finish_without_loss(simulation);
}

#[test]
fn check_after_a_joint_restart_ends_although_the_disks_are_below_their_reserve() {
    let mut simulation = start_loaded_cluster(300);
    for host in simulation.hosts.values() {
        (host.disk).set_capacity(Some(host.disk.get_used_bytes() + (6 << 20)));
    }
    wait_for_cause(&mut simulation, CauseCode::DiskFull);
    simulation.restart_nodes();
    wait_for_read(&mut simulation);
}

/// Returns a cluster whose store has no space left.
fn start_with_full_store() -> Simulation {
    let mut simulation = start_loaded_cluster(20);
    let objects = simulation.store.memory.objects.values();
    simulation.store.capacity_bytes = Some(objects.map(Bytes::len).sum());
    simulation
}

#[test]
fn close_on_a_full_store_waits_with_a_cause_until_the_store_is_enlarged() {
    let mut simulation = start_with_full_store();
    simulation.run_for(60_000);
    let cause = wait_for_cause(&mut simulation, CauseCode::FactsNotLogged);
    assert!(cause.message.contains("writing "), "{cause:?}");
    simulation.store.capacity_bytes = None;
    wait_for_deletion(&mut simulation, 30_000);
    finish_without_loss(simulation);
}

/// The close would free the store, but must write its snapshots and results first.
#[test]
#[should_panic(expected = "expected that the epoch is deleted")]
fn known_issue_close_frees_a_full_store() {
    wait_for_deletion(&mut start_with_full_store(), 120_000);
}

#[test]
fn majority_that_restarts_after_the_close_marker_needs_no_third_node() {
    let mut simulation = start_loaded_cluster(20);
    let marker_key = asterism_report_log::format_close_marker_key(EPOCH);
    while !simulation.store.memory.objects.contains_key(&marker_key) {
        simulation.run_for(5);
    }
    // The saved copy of the metadata then has the state `Closing`.
    simulation.store.outage = Some(StoreOutage::Refused);
    simulation.run_for(2000);
    for id in Vec::from_iter(simulation.hosts.keys().copied()) {
        simulation.inject_crash(id, if id == NodeId(3) { 600_000 } else { 100 });
    }
    simulation.store.outage = None;
    wait_for_acknowledgement(&mut simulation, 30_000);
}

#[test]
fn store_that_never_answers_enables_no_log() {
    let mut simulation = super::rollbacks::start_without_log(create_outage_scenario(20));
    simulation.run_for(5000);
    simulation.store.outage = Some(StoreOutage::Refused);
    for has_report_log in [true, false] {
        simulation.scenario.has_report_log = has_report_log;
        for id in (1..=4).map(NodeId) {
            simulation.inject_crash(id, 100);
            simulation.run_for(200);
            simulation.run_until("every node is ready", 30_000, |simulation| {
                simulation.are_all_ready()
            });
        }
        simulation.run_for(45_000);
        wait_for_acknowledgement(&mut simulation, 10_000);
    }
    simulation.store.outage = None;
    simulation.wait_for_status("each ended epoch closes", 30_000, |status| {
        status.epochs[3].state == EpochState::Closed
    });
}
