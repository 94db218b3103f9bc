//! A store that loses objects of the report log, above all the newest of a stream.

use std::collections::BTreeMap;

use asterism_cluster_api::{CauseCode, IntakeOutcome, NodeId};
use asterism_protocol::Epoch;
use asterism_report_log::ObjectId;
use rand::RngExt;
use rand::seq::IteratorRandom;
use rayon::prelude::*;

use super::log_replay::start_loaded_cluster;
use super::recovery::{SURVIVOR, VICTIMS};
use super::report_log::start_idle_cluster;
use crate::simulation::Simulation;

const EPOCH: Epoch = Epoch::new(0);
const COLLECTOR_NODE: NodeId = NodeId(4);
const REPORT_COUNT: u64 = 3;

/// Returns a cluster whose only stream has grown since its length was recorded.
fn start_cluster_with_unrecorded_object() -> Simulation {
    let mut simulation = start_idle_cluster(600);
    for _ in 0..REPORT_COUNT {
        let outcome = simulation.submit_report(COLLECTOR_NODE);
        assert_eq!(outcome, IntakeOutcome::Accepted);
        simulation.run_for(1000);
    }
    simulation
}

impl Simulation {
    fn remove_newest_object(&mut self) {
        let id = self.list_report_objects().pop().unwrap();
        self.store.memory.objects.remove(&id.format_key());
    }

    fn read_accepted_count(&mut self) -> u64 {
        self.wait_for_rebuild();
        self.run_for(5000);
        let process = self.select_ready_process().unwrap();
        self.read_results(process, EPOCH).0.accepted
    }
}

/// The writer has restarted, so only the survivor's entries name the object.
#[test]
fn survivor_stays_if_the_store_has_lost_the_newest_object() {
    for is_metadata_lost in [false, true] {
        let mut simulation = start_cluster_with_unrecorded_object();
        simulation.inject_crash(COLLECTOR_NODE, 100);
        simulation.remove_newest_object();
        for id in VICTIMS {
            match is_metadata_lost {
                true => simulation.inject_empty_disk(id, 100),
                false => simulation.damage_logs(id, "epochs"),
            }
        }
        if !is_metadata_lost {
            simulation.wait_for_cause(CauseCode::ReportLogGap, 40_000);
        }
        simulation.recover_exactly(&[]);
        assert_eq!(simulation.read_accepted_count(), REPORT_COUNT);
        assert_eq!(simulation.get_generation(), 0);
    }
}

#[test]
fn writer_shows_the_loss_of_the_newest_object_if_no_replica_survives() {
    let mut simulation = start_cluster_with_unrecorded_object();
    simulation.remove_newest_object();
    simulation.lose_shard_majorities();
    simulation.damage_logs(SURVIVOR, "epochs");
    simulation.recover_exactly(&[]);
    assert_eq!(simulation.read_accepted_count(), REPORT_COUNT - 1);
    assert!(simulation.is_incomplete(EPOCH));
}

#[test]
fn end_of_a_stream_outlives_its_writer_and_all_disks() {
    let mut simulation = start_cluster_with_unrecorded_object();
    simulation.inject_crash(COLLECTOR_NODE, 100);
    simulation.run_for(61_000);
    simulation.remove_newest_object();
    for id in Vec::from_iter(simulation.hosts.keys().copied()) {
        simulation.inject_empty_disk(id, 100);
    }
    simulation.recover_exactly(&[]);
    assert_eq!(simulation.read_accepted_count(), REPORT_COUNT - 1);
    assert!(simulation.is_incomplete(EPOCH));
}

/// Draws the lost objects and the lost disks. The epoch must have every report, or a mark.
#[test]
fn loss_of_random_objects_and_replicas_is_never_silent() {
    (0..16).into_par_iter().for_each(|seed| {
        let mut simulation = start_loaded_cluster(seed, 3);
        simulation.stop_faults();
        simulation.run_for(1000);
        let ids = simulation.list_report_objects();
        let ends = BTreeMap::from_iter(ids.iter().map(|id| (id.stream, *id)));
        let rng = &mut simulation.rng;
        let last = ends.into_values().choose(rng).unwrap();
        let lost_ids = match rng.random_range(0..3) {
            0 => Vec::from_iter(ids.into_iter().choose(rng)),
            _ => Vec::from_iter(
                (last.sequence.saturating_sub(rng.random_range(0..4))..=last.sequence)
                    .map(|sequence| ObjectId { sequence, ..last }),
            ),
        };
        for id in lost_ids {
            simulation.store.memory.objects.remove(&id.format_key());
        }
        for id in [SURVIVOR, COLLECTOR_NODE] {
            if simulation.rng.random() {
                simulation.inject_crash(id, 100);
            }
        }
        for id in VICTIMS {
            match simulation.rng.random() {
                true => simulation.inject_empty_disk(id, 100),
                false => simulation.damage_logs(id, "epochs"),
            }
        }
        simulation.model.is_log_complete = false;
        simulation.recover_exactly(&[]);
        simulation.wait_for_final_results();
        let (expected_count, _) =
            (simulation.model).compute_rows(EPOCH, |own| own.acknowledged_ms.is_some());
        let actual_count = simulation.read_accepted_count();
        assert!(
            actual_count >= expected_count || simulation.is_incomplete(EPOCH),
            "{actual_count} of {expected_count} reports without a mark, seed={seed}"
        );
    });
}

/// Nothing that remains has ever named the object.
#[test]
#[should_panic(expected = "a report is lost without a mark")]
fn known_issue_loss_of_the_newest_object_together_with_all_disks_is_not_marked() {
    let mut simulation = start_cluster_with_unrecorded_object();
    simulation.remove_newest_object();
    for id in Vec::from_iter(simulation.hosts.keys().copied()) {
        simulation.inject_empty_disk(id, 100);
    }
    simulation.recover_exactly(&[]);
    assert!(
        simulation.read_accepted_count() == REPORT_COUNT || simulation.is_incomplete(EPOCH),
        "a report is lost without a mark"
    );
}
