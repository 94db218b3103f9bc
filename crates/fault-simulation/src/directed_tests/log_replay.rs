//! The rebuild of an epoch from the report log, and the replay before each close.

use asterism_cluster_api::{
    CauseCode, ClusterStatus, EpochState, IntakeOutcome, NodeId, ReadError, Unavailable,
};
use asterism_protocol::Epoch;
use asterism_report_log::{ObjectId, decode_header};
use asterism_shard::{ShardId, ShardQuery};
use rayon::prelude::*;

use super::create_scenario;
use super::recovery::{SURVIVOR, VICTIMS};
use super::rollbacks::start_without_readers;
use crate::faults::RestoreMethod;
use crate::faults::recovery::{OUTAGE_MS, create_recover_command};
use crate::simulation::{Simulation, StoreOutage};
use crate::{Profile, Scenario};

const EPOCH: Epoch = Epoch::new(0);

/// Returns a cluster that has taken reports for 8 s of an epoch of 90 s.
pub(super) fn start_loaded_cluster(seed: u64, storage_node_count: u16) -> Simulation {
    start_loaded_epoch(seed, storage_node_count, 90)
}

fn start_loaded_epoch(seed: u64, storage_node_count: u16, length_s: u64) -> Simulation {
    let mut scenario = Scenario {
        seed,
        profile: Profile::Overlapping,
        storage_node_count,
        replication_factor: (storage_node_count > 3).then_some(3),
        tuning: Scenario::from_seed(seed).tuning,
        ..create_scenario(length_s, 1)
    };
    scenario.schedule.origin_s = Simulation::new(scenario.clone()).now_ms / 1000;
    let mut simulation = start_without_readers(scenario);
    (0..3).for_each(|_| simulation.send_new_reports());
    simulation.run_for(8000);
    simulation
}

fn get_rebuild_percent(status: &ClusterStatus) -> Option<u8> {
    status.epochs[0].rebuild_percent
}

impl Simulation {
    /// Unlike `run_recovery`, it lets no report be lost and no count fall.
    pub(super) fn recover_exactly(&mut self, lost_nodes: &[NodeId]) {
        self.run_for(OUTAGE_MS);
        let id = *self.hosts.keys().last().unwrap();
        self.run_until("the recovery succeeds", 60_000, |simulation| {
            let lost_nodes = lost_nodes.to_vec();
            simulation.send_command(id, create_recover_command(lost_nodes)) == Some(Ok(()))
        });
    }

    pub(super) fn lose_shard_majorities(&mut self) {
        VICTIMS
            .into_iter()
            .for_each(|id| self.damage_logs(id, "epochs"));
    }

    pub(super) fn get_generation(&mut self) -> u32 {
        let process = self.select_ready_process().unwrap();
        self.get_process_mut(process).unwrap().view.epochs[&EPOCH].generation
    }

    /// Returns the objects of [`EPOCH`] that have reports.
    pub(super) fn list_report_objects(&self) -> Vec<ObjectId> {
        let objects = self.store.memory.objects.iter();
        let headers = objects
            .filter_map(|(key, object)| decode_header(ObjectId::parse_key(key)?, object).ok());
        let headers = headers.filter(|header| header.id.epoch == EPOCH && header.metric_count > 0);
        headers.map(|header| header.id).collect()
    }

    pub(super) fn wait_for_rebuild(&mut self) {
        self.wait_for_status("the rebuild ends", 60_000, |status| {
            get_rebuild_percent(status).is_none()
        });
    }

    pub(super) fn wait_for_final_results(&mut self) {
        self.wait_for_status("the epoch closes", 120_000, |status| {
            status.epochs[0].state == EpochState::Closed
        });
    }

    pub(super) fn finish_exact_run(mut self) {
        self.stop_faults();
        self.verify_final_state();
        assert!(self.summary.row_count > 0 && !self.is_incomplete(EPOCH));
    }
}

#[test]
fn recovery_of_a_lost_majority_is_exact_and_lowers_no_count() {
    type Fault = fn(&mut Simulation) -> Vec<NodeId>;
    let faults: [(u16, Fault); 4] = [
        (3, |simulation| {
            simulation.lose_shard_majorities();
            Vec::new()
        }),
        (3, |simulation| {
            simulation.inject_crash(SURVIVOR, 4100);
            simulation.run_for(4000);
            VICTIMS
                .into_iter()
                .for_each(|id| simulation.inject_empty_disk(id, 100));
            Vec::new()
        }),
        (5, |simulation| {
            let mut status = simulation.fetch_status().unwrap();
            for id in status.epochs.remove(0).shards.remove(0).replicas {
                simulation.damage_logs(id, "epochs");
            }
            Vec::new()
        }),
        (5, |simulation| {
            let lost_nodes =
                simulation.fetch_status().unwrap().epochs[0].shards[0].replicas[..2].to_vec();
            for &id in &lost_nodes {
                simulation.inject_crash(id, 1000);
                simulation.hosts.remove(&id);
            }
            lost_nodes
        }),
    ];
    (0..8).into_par_iter().for_each(|seed| {
        let (node_count, inject_fault) = faults[seed % faults.len()];
        let mut simulation = start_loaded_cluster(seed as u64, node_count);
        simulation.start_readers();
        simulation.run_for(3000);
        let lost_nodes = inject_fault(&mut simulation);
        simulation.recover_exactly(&lost_nodes);
        simulation.wait_for_rebuild();
        assert!(simulation.get_generation() > 0, "seed={seed}");
        let read_count = simulation.summary.read_count;
        simulation.run_for(3000);
        assert!(simulation.summary.read_count > read_count, "seed={seed}");
        simulation.finish_exact_run();
    });
}

#[test]
fn rebuild_takes_reports_shows_its_progress_and_continues_after_a_kill() {
    let mut simulation = start_loaded_cluster(0, 3);
    simulation.start_readers();
    simulation.run_for(12_000);
    simulation.lose_shard_majorities();
    simulation.store.max_delay_ms = 150;
    simulation.recover_exactly(&[]);
    let start_ms = simulation.now_ms;
    simulation.wait_for_status("a third is replayed", 60_000, |status| {
        get_rebuild_percent(status).is_some_and(|percent| percent >= 33)
            && status
                .health
                .find_cause(CauseCode::EpochRebuilding)
                .is_some()
    });
    let process = simulation.select_ready_process().unwrap();
    let result = simulation.wait_for_reply(|simulation, reply| {
        let query = ShardQuery::Counters;
        simulation.read_shard(process, (EPOCH, ShardId(0)), query, |_, result| {
            reply(result)
        })
    });
    assert!(
        matches!(
            result,
            Some(Err(ReadError::Unavailable {
                cause: Unavailable::Replaying(33..),
                ..
            }))
        ),
        "{result:?}"
    );
    let mut reports = simulation.model.reports.iter();
    assert!(reports.any(|tracked| tracked.acknowledged_ms > Some(start_ms)));

    let generation = simulation.get_generation();
    let mut old_ids = simulation.list_report_objects();
    old_ids.retain(|&id| {
        let object = &simulation.store.memory.objects[&id.format_key()];
        decode_header(id, object).unwrap().summary.generation < generation
    });
    simulation.store.read_objects = Some(Default::default());
    simulation.restart_nodes();
    simulation.wait_for_rebuild();
    let read_ids = simulation.store.read_objects.take().unwrap();
    assert!(old_ids.iter().any(|id| read_ids.contains(id)));
    assert!(
        old_ids.iter().any(|id| !read_ids.contains(id)),
        "the replay has begun again"
    );
    assert_eq!(simulation.get_generation(), generation);
    simulation.store.max_delay_ms = 2;
    simulation.finish_exact_run();
}

#[test]
fn rebuild_marks_the_epoch_if_the_log_lacks_an_acknowledged_report() {
    let faults: [fn(&mut Simulation); 5] = [
        |simulation| {
            let key = simulation.list_report_objects()[3].format_key();
            simulation.store.memory.objects.remove(&key);
        },
        |simulation| {
            let key = simulation.list_report_objects()[3].format_key();
            let object = simulation.store.memory.objects.get_mut(&key).unwrap();
            object.truncate(object.len() - 1);
        },
        |simulation| {
            let key = simulation.list_report_objects()[3].format_key();
            simulation
                .store
                .memory
                .objects
                .get_mut(&key)
                .unwrap()
                .truncate(5);
        },
        |simulation| {
            for id in simulation.list_report_objects() {
                simulation.store.memory.objects.remove(&id.format_key());
            }
        },
        Simulation::roll_back_store,
    ];
    faults
        .into_par_iter()
        .enumerate()
        .for_each(|(index, inject_fault)| {
            let mut simulation = start_loaded_cluster(0, 3);
            inject_fault(&mut simulation);
            simulation.stop_faults();
            simulation.lose_shard_majorities();
            simulation.recover_exactly(&[]);
            simulation.wait_for_final_results();
            assert!(simulation.is_incomplete(EPOCH), "index={index}");
        });
}

#[test]
fn rebuilt_epoch_is_marked_while_the_log_has_a_gap() {
    let mut simulation = start_loaded_cluster(0, 3);
    simulation.roll_back_store();
    simulation.stop_faults();
    simulation.lose_shard_majorities();
    simulation.damage_logs(SURVIVOR, "epochs");
    simulation.recover_exactly(&[]);
    simulation.wait_for_rebuild();
    assert!(simulation.get_generation() > 0 && simulation.is_incomplete(EPOCH));
}

#[test]
fn recovery_keeps_a_survivor_that_has_the_reports_of_a_gap() {
    let mut simulation = start_loaded_cluster(0, 3);
    simulation.roll_back_store();
    simulation.stop_faults();
    simulation.run_for(16_000);
    simulation.inject_empty_disk(NodeId(4), 100);
    VICTIMS
        .into_iter()
        .for_each(|id| simulation.inject_empty_disk(id, 100));
    simulation.recover_exactly(&[]);
    simulation.run_for(10_000);
    let (expected_count, _) =
        (simulation.model).compute_rows(EPOCH, |own| own.acknowledged_ms.is_some());
    let process = simulation.select_ready_process().unwrap();
    assert!(simulation.read_results(process, EPOCH).0.accepted >= expected_count);
    assert!(simulation.is_incomplete(EPOCH));
    simulation.wait_for_final_results();
}

/// The metadata group has five voters, and keeps its majority.
#[test]
fn lost_store_starts_no_rebuild_that_would_delete_the_last_replica() {
    let mut simulation = start_loaded_cluster(0, 5);
    simulation.stop_faults();
    simulation.run_for(16_000);
    simulation.store.memory.objects.clear();
    let status = simulation.fetch_status().unwrap();
    for &id in &status.epochs[0].shards[0].replicas[1..] {
        simulation.inject_empty_disk(id, 100);
    }
    simulation.run_for(30_000);
    simulation.recover_exactly(&[]);
    simulation.run_for(10_000);
    assert_eq!(simulation.get_generation(), 0);
    let (expected_count, _) =
        (simulation.model).compute_rows(EPOCH, |own| own.acknowledged_ms.is_some());
    let process = simulation.select_ready_process().unwrap();
    assert!(simulation.read_results(process, EPOCH).0.accepted >= expected_count);
}

#[test]
fn emptied_store_marks_no_epoch_whose_shards_are_intact() {
    let mut simulation = start_loaded_cluster(0, 3);
    simulation.stop_faults();
    simulation.run_for(20_000);
    for id in simulation.list_report_objects() {
        simulation.store.memory.objects.remove(&id.format_key());
    }
    simulation.finish_exact_run();
}

#[test]
fn rebuilt_shards_have_the_revealed_secrets_without_their_shares() {
    let mut simulation = start_loaded_cluster(0, 3);
    simulation.stop_faults();
    simulation.run_for(20_000);
    let process = simulation.select_ready_process().unwrap();
    let expected_count = simulation.read_results(process, EPOCH).0.row_count;
    for id in simulation.list_report_objects() {
        simulation.store.memory.objects.remove(&id.format_key());
    }
    simulation.lose_shard_majorities();
    simulation.damage_logs(SURVIVOR, "epochs");
    simulation.recover_exactly(&[]);
    simulation.wait_for_rebuild();
    simulation.run_for(2000);
    let process = simulation.select_ready_process().unwrap();
    let (counters, rows) = simulation.read_results(process, EPOCH);
    assert!(expected_count > 0 && rows.is_empty());
    assert_eq!((counters.row_count, counters.accepted), (expected_count, 0));
}

/// No node has evidence of the loss, and the shards agree with each other.
#[test]
fn close_finds_commits_that_every_node_has_lost() {
    let mut simulation = start_loaded_cluster(0, 3);
    simulation.stop_faults();
    simulation.run_for(20_000);
    let ids = Vec::from_iter(simulation.hosts.keys().copied());
    let disks = ids
        .iter()
        .map(|&id| simulation.copy_disk(id, RestoreMethod::MountedSnapshot));
    let disks = Vec::from_iter(disks);
    simulation.faults.has_stopped = false;
    simulation.send_new_reports();
    simulation.run_for(5000);
    for (id, disk) in ids.into_iter().zip(disks) {
        simulation.replace_disk(id, disk, 100);
    }
    simulation.wait_for_final_results();
    assert!(simulation.get_generation() > 0);
    simulation.finish_exact_run();
}

/// The store has the rebuild's marker, and the leader's write of it gets no response.
#[test]
fn reports_and_the_rebuild_resume_after_an_outage_that_hides_the_write_of_a_marker() {
    let mut simulation = start_loaded_cluster(0, 3);
    // The collectors find the marker before the metadata has its generation.
    let marker_key = asterism_report_log::format_generation_key(1);
    (simulation.store.memory.objects).insert(marker_key, Default::default());
    simulation.run_for(1000);
    simulation.lose_shard_majorities();
    simulation.store.outage = Some(StoreOutage::ResponsesLost);
    simulation.run_for(30_000);
    simulation.store.outage = None;
    super::rollbacks::wait_for_acknowledgement(&mut simulation, 20_000);
    simulation.finish_exact_run();
}

#[test]
fn close_waits_for_the_store() {
    let mut simulation = start_loaded_cluster(0, 3);
    simulation.stop_faults();
    let close_ms = simulation.scenario.schedule.close_ms(EPOCH);
    simulation.run_for(close_ms - 1000 - simulation.now_ms);
    simulation.store.outage = Some(StoreOutage::Refused);
    simulation.run_for(20_000);
    assert_eq!(
        simulation.fetch_status().unwrap().epochs[0].state,
        EpochState::Closing
    );
    simulation.store.outage = None;
    simulation.finish_exact_run();
}

/// Returns whether the lost nodes have acknowledged a report, and whether the epoch is marked.
fn return_lost_majority(is_store_reachable: bool) -> (bool, bool) {
    // No timeout may let the majority go on without the node that is down.
    const WAIT_MS: u64 = 490_000;
    let mut simulation = start_loaded_epoch(0, 3, 640);
    simulation.stop_faults();
    simulation.run_for(16_000);
    let lost_hosts = VICTIMS.map(|id| {
        simulation.inject_crash(id, 1000);
        (id, simulation.hosts.remove(&id).unwrap())
    });
    simulation.recover_exactly(&VICTIMS);
    simulation.wait_for_rebuild();
    for id in [SURVIVOR, NodeId(4)] {
        simulation.inject_crash(id, WAIT_MS + 20_000);
    }
    simulation.store.outage = (!is_store_reachable).then_some(StoreOutage::Refused);
    simulation.hosts.extend(lost_hosts);
    VICTIMS.into_iter().for_each(|id| simulation.start_node(id));
    let start_ms = simulation.now_ms;
    simulation.run_for(WAIT_MS);
    simulation.faults.has_stopped = false;
    simulation.send_new_reports();
    simulation.run_for(19_000);
    let mut reports = simulation.model.reports.iter();
    let has_acknowledged = reports.any(|tracked| tracked.acknowledged_ms > Some(start_ms));
    simulation.stop_faults();
    simulation.run_for(15_000);
    simulation.hosts.retain(|id, _| !VICTIMS.contains(id));
    simulation.store.outage = None;
    // The check of a close expects the result files on two of three nodes.
    simulation.model.closed_epochs.insert(EPOCH);
    simulation.wait_for_final_results();
    (has_acknowledged, simulation.is_incomplete(EPOCH))
}

#[test]
fn lost_majority_that_hears_no_recovered_node_acknowledges_nothing() {
    assert_eq!(return_lost_majority(true), (false, false));
}

#[test]
fn lost_majority_that_reaches_no_store_either_acknowledges_nothing() {
    assert_eq!(return_lost_majority(false), (false, false));
}

/// The epoch is rebuilt after its grace period, while its collectors still repeat their writes.
#[test]
fn epoch_that_is_rebuilt_after_an_outage_across_its_close_has_every_report() {
    let mut simulation = start_loaded_epoch(0, 3, 30);
    simulation.store.outage = Some(StoreOutage::Refused);
    simulation.run_for(15_000);
    simulation.stop_faults();
    simulation.run_for(3000);
    simulation.lose_shard_majorities();
    simulation.damage_logs(SURVIVOR, "epochs");
    simulation.schedule_event(OUTAGE_MS, |own| {
        (own.store.outage, own.store.next_object_delay_ms) = (None, Some(9000));
    });
    simulation.recover_exactly(&[]);
    simulation.wait_for_final_results();
    let (expected_count, _) =
        (simulation.model).compute_rows(EPOCH, |own| own.acknowledged_ms.is_some());
    let process = simulation.select_ready_process().unwrap();
    let actual_count = simulation.read_results(process, EPOCH).0.accepted;
    assert!(
        actual_count >= expected_count,
        "{actual_count} of {expected_count}"
    );
    assert!(!simulation.is_incomplete(EPOCH));
}

#[test]
fn node_that_is_removed_during_an_outage_leaves_no_gap() {
    let mut simulation = start_loaded_cluster(0, 3);
    simulation.store.outage = Some(StoreOutage::Refused);
    simulation.run_for(5000);
    simulation.replace_node(NodeId(2));
    simulation.run_for(10_000);
    simulation.store.outage = None;
    simulation.run_until("node 2 is removed", 20_000, |own| {
        !own.hosts.contains_key(&NodeId(2))
    });
    simulation.wait_for_status("the log has no gap", 20_000, |status| {
        status.health.find_cause(CauseCode::ReportLogGap).is_none()
    });
}

/// The storage nodes restart during an outage, and the last write of node 4 ends after the close marker.
#[test]
fn object_that_finds_the_close_marker_is_not_acknowledged_and_marks_nothing() {
    let mut simulation = super::report_log::start_idle_cluster(30);
    let (collector, close_ms) = (NodeId(4), simulation.scenario.schedule.close_ms(EPOCH));
    assert_eq!(simulation.submit_report(collector), IntakeOutcome::Accepted);
    simulation.store.outage = Some(StoreOutage::Refused);
    (1..=3).for_each(|id| simulation.inject_crash(NodeId(id), 100));
    simulation.run_for(10_000);
    simulation.store.outage = None;
    simulation.run_for(close_ms - 20 - simulation.now_ms);
    simulation.store.next_object_delay_ms = Some(10);
    simulation.schedule_event(5, move |own| own.inject_pause(collector, 900));
    assert_ne!(simulation.submit_report(collector), IntakeOutcome::Accepted);
    simulation.wait_for_final_results();
    assert!(!simulation.is_incomplete(EPOCH));
}

/// Node 4 sends its pings, but receives no assignment.
#[test]
fn rebuild_does_not_wait_for_a_node_that_receives_nothing() {
    let mut simulation = start_loaded_cluster(0, 3);
    simulation.lose_shard_majorities();
    simulation.store.max_delay_ms = 150;
    simulation.recover_exactly(&[]);
    simulation.block_links(NodeId(4), 600_000, [0.0, 1.0]);
    simulation.run_for(10_000);
    assert!(simulation.get_generation() > 0);
    simulation.wait_for_rebuild();
}
