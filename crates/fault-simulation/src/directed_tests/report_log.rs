//! The write path of the report log: what it has at each acknowledgement, and what an outage refuses.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use asterism_cluster::{Event, JobQueue};
use asterism_cluster_api::{
    AdminError, CauseCode, Deletion, EpochState, IntakeOutcome, NodeId, Severity, Submission,
    Unavailable,
};
use asterism_protocol::{Epoch, parse_batch};
use asterism_report_log::{
    ObjectHeader, ObjectId, StreamId, format_close_marker_key, format_generation_key, open_object,
};
use asterism_storage::{Disk, write_atomic};
use rayon::prelude::*;

use super::create_scenario;
use crate::faults::recovery::create_recover_command;
use crate::simulation::{ProcessId, Simulation, StoreOutage};
use crate::start_simulation;

const EPOCH: Epoch = Epoch::new(0);
const COLLECTOR_NODE: NodeId = NodeId(4);
const TIMEOUT_MS: u64 = 60_000;
const UNKNOWN_OUTCOME: IntakeOutcome = IntakeOutcome::Unavailable(Unavailable::Timeout);
const LOG_REFUSAL: IntakeOutcome = IntakeOutcome::Unavailable(Unavailable::ReportLog);

/// Returns a cluster without clients, whose first epoch takes reports.
pub(super) fn start_idle_cluster(length_s: u64) -> Simulation {
    let mut simulation = Simulation::new(create_scenario(length_s, 1));
    simulation.run_for(3000);
    assert!(simulation.are_all_ready());
    simulation
}

impl Simulation {
    pub(super) fn submit_report(&mut self, id: NodeId) -> IntakeOutcome {
        let (process, index, submission) = self.prepare_report(id);
        let outcome = self.wait_for_reply(|simulation, reply| {
            simulation.schedule_input(process, 0, Event::SubmitIntake(submission, reply))
        });
        self.record_outcome(index..index + 1, outcome.unwrap());
        outcome.unwrap()
    }

    /// Like [`Self::submit_report`], without waiting for the outcome.
    pub(super) fn send_report(&mut self, id: NodeId) {
        let (process, index, submission) = self.prepare_report(id);
        let reply =
            self.create_reply(move |own, outcome| own.record_outcome(index..index + 1, outcome));
        self.schedule_input(process, 0, Event::SubmitIntake(submission, Box::new(reply)));
    }

    fn prepare_report(&mut self, id: NodeId) -> (ProcessId, usize, Submission) {
        let process = self.hosts[&id].process.as_ref().unwrap().id;
        let report = self.workload.generate_report(EPOCH, &mut self.rng);
        let index = self.model.add_report(report);
        self.model.record_attempt(index, self.now_ms);
        (
            process,
            index,
            self.build_submission(process, EPOCH, [index]),
        )
    }

    /// Gives the log a gap: the store loses all reports and all snapshots but the first, as if it were an old copy.
    pub(super) fn roll_back_store(&mut self) {
        let objects = &mut self.store.memory.objects;
        let mut keys = objects.keys().filter(|key| key.starts_with("facts/"));
        let first_key = keys.next().unwrap().clone();
        objects.retain(|key, _| {
            *key == first_key || !key.starts_with("facts/") && ObjectId::parse_key(key).is_none()
        });
        self.wait_for_cause(CauseCode::ReportLogGap, 10_000);
    }

    /// Returns the last header of each stream and all reports, and checks that no object is missing.
    fn read_log(&self) -> (BTreeMap<StreamId, ObjectHeader>, BTreeSet<Vec<u8>>) {
        let view = &self.hosts[&NodeId(1)].process.as_ref().unwrap().view;
        let (mut headers, mut reports) = (BTreeMap::new(), BTreeSet::new());
        for (key, object) in &self.store.memory.objects {
            let Some(id) = ObjectId::parse_key(key).filter(|id| id.epoch == EPOCH) else {
                continue;
            };
            let (header, batch) =
                open_object(id, &view.epochs[&EPOCH].hash_key, object.clone()).unwrap();
            reports.extend(parse_batch(&batch).unwrap().map(Vec::from));
            let previous = headers.insert(id.stream, header);
            assert_eq!(
                id.sequence,
                previous.map_or(0, |header| header.id.sequence + 1)
            );
        }
        (headers, reports)
    }

    fn count_unlogged_reports(&self) -> usize {
        let (_, logged) = self.read_log();
        let reports = self.model.reports.iter();
        let acknowledged = reports.filter(|tracked| tracked.acknowledged_ms.is_some());
        (acknowledged.filter(|tracked| tracked.report.epoch == EPOCH))
            .filter(|tracked| !logged.contains(&tracked.report.bytes))
            .count()
    }

    fn count_accepted_reports(&mut self) -> u64 {
        let process = self.select_ready_process().unwrap();
        self.read_results(process, EPOCH).0.accepted
    }

    /// Moves the reports in the store to the disk of node `id`, as release 0.4.0-dev kept them in an outage.
    fn create_backlog(&mut self, id: NodeId) {
        let disk = &self.hosts[&id].disk;
        disk.create_directory(Path::new("backlog/0")).unwrap();
        self.store.memory.objects.retain(|key, object| {
            let Some(id) = ObjectId::parse_key(key) else {
                return true;
            };
            let path = format!("backlog/0/{}-{:016x}", id.stream, id.sequence);
            write_atomic(disk, Path::new(&path), 1, object).unwrap();
            false
        });
    }

    fn count_backlog_files(&self) -> usize {
        let disks = self.hosts.values().map(|host| &host.disk);
        disks
            .map(|disk| disk.list_files(Path::new("backlog")).unwrap().len())
            .sum()
    }

    fn list_log_causes(&mut self) -> Vec<String> {
        let causes = self.fetch_status().unwrap().health.causes.into_iter();
        let codes = causes.map(|cause| cause.code);
        Vec::from_iter(BTreeSet::from_iter(
            codes.filter(|code| code.starts_with("report_log")),
        ))
    }

    fn wait_for_log_causes(&mut self, expected: &[&str]) {
        self.run_until(
            &format!("the causes are {expected:?}"),
            TIMEOUT_MS,
            |simulation| simulation.list_log_causes() == expected,
        );
    }
}

#[test]
fn each_acknowledged_report_is_logged_and_later_objects_have_its_position() {
    let mut simulation = start_simulation(create_scenario(20, 1));
    simulation.store.max_delay_ms = 100;
    for _ in 0..100 {
        simulation.run_for(150);
        assert_eq!(simulation.count_unlogged_reports(), 0);
    }
    let (headers, _) = simulation.read_log();
    let last_headers = headers.values().filter(|header| header.id.sequence > 10);
    let collector_headers = last_headers.clone().filter(|own| own.metric_count > 0);
    assert_eq!(collector_headers.count(), simulation.hosts.len());
    for ObjectHeader { id, summary, .. } in last_headers {
        let uncommitted = Vec::from_iter(summary.uncommitted.iter().cloned().flatten());
        assert_eq!(uncommitted.last(), Some(&id.sequence));
        assert!(uncommitted.len() <= 3, "{uncommitted:?}");
        assert!(summary.iterate_positions().count() > 0);
    }
    simulation.finish_run();
}

/// The readers assert that reads go on, and that each earlier report is revealed on time.
#[test]
fn outage_refuses_reports_and_raises_a_critical_cause_until_the_store_returns() {
    let outages = [
        (StoreOutage::Hung, 600),
        (StoreOutage::Refused, 20),
        (StoreOutage::ResponsesLost, 30),
    ];
    outages.into_par_iter().for_each(|(outage, duration_s)| {
        let mut simulation = start_simulation(create_scenario(duration_s + 60, 1));
        simulation.run_for(5000);
        simulation.store.outage = Some(outage);
        let start_ms = simulation.now_ms + 200;
        simulation.run_for(duration_s * 1000);
        let mut reports = simulation.model.reports.iter();
        assert!(reports.all(|tracked| tracked.acknowledged_ms < Some(start_ms)));
        assert_eq!(simulation.count_unlogged_reports(), 0, "{outage:?}");
        assert_eq!(simulation.list_log_causes(), ["report_log_failing"]);
        let cause = simulation.wait_for_cause(CauseCode::ReportLogFailing, 0);
        assert_eq!(cause.severity, Severity::Critical);

        simulation.store.outage = None;
        simulation.wait_for_log_causes(&[]);
        assert_eq!(
            simulation.submit_report(COLLECTOR_NODE),
            IntakeOutcome::Accepted
        );
        assert_eq!(simulation.count_unlogged_reports(), 0, "{outage:?}");
        simulation.finish_run();
    });
}

/// An epoch that waits for its key cannot be read, so this test has no readers.
#[test]
fn outage_of_forty_epochs_reserves_few_keys_and_ends_in_a_working_cluster() {
    let mut simulation = super::rollbacks::start_without_readers(create_scenario(3, 1));
    simulation.run_for(5000);
    simulation.store.outage = Some(StoreOutage::Refused);
    simulation.run_for(120_000);
    simulation.store.outage = None;
    super::rollbacks::wait_for_acknowledgement(&mut simulation, 5000);
    let epochs = simulation.fetch_status().unwrap().epochs;
    assert!(epochs.len() < 12, "{} epochs exist", epochs.len());
    super::rollbacks::finish_without_loss(simulation);
}

#[test]
fn write_that_hangs_delays_no_later_report() {
    let mut simulation = start_idle_cluster(600);
    assert_eq!(
        simulation.submit_report(COLLECTOR_NODE),
        IntakeOutcome::Accepted
    );
    simulation.store.next_object_delay_ms = Some(9000);
    assert_eq!(simulation.submit_report(COLLECTOR_NODE), UNKNOWN_OUTCOME);
    for _ in 0..5 {
        let start_ms = simulation.now_ms;
        assert_eq!(
            simulation.submit_report(COLLECTOR_NODE),
            IntakeOutcome::Accepted
        );
        assert!(simulation.now_ms < start_ms + 200);
    }
}

/// The object keeps its stream and sequence, so `read_log` finds no hole.
#[test]
fn logged_report_is_committed_after_its_caller_has_timed_out() {
    type Fault = fn(&mut Simulation);
    let faults: [Fault; 3] = [
        |simulation| simulation.store.next_object_delay_ms = Some(3000),
        // The object is logged just before the deadline, which leaves no time for the commit.
        |simulation| {
            simulation.store.next_object_delay_ms = Some(1500);
            for id in 1..=3 {
                simulation.get_host_mut(NodeId(id)).get_job_delay_ms =
                    |queue| 400 * u64::from(matches!(queue, JobQueue::Log(_)));
            }
        },
        |simulation| simulation.store.outage = Some(StoreOutage::Refused),
    ];
    for (index, inject_fault) in faults.into_iter().enumerate() {
        let mut simulation = start_idle_cluster(600);
        assert_eq!(
            simulation.submit_report(COLLECTOR_NODE),
            IntakeOutcome::Accepted
        );
        inject_fault(&mut simulation);
        assert_eq!(
            simulation.submit_report(COLLECTOR_NODE),
            UNKNOWN_OUTCOME,
            "index={index}"
        );
        simulation.store.outage = None;
        simulation.run_for(10_000);
        assert_eq!(simulation.read_log().1.len(), 2, "index={index}");
        assert_eq!(simulation.count_accepted_reports(), 2, "index={index}");
    }
}

#[test]
fn outage_keeps_at_most_eight_objects_of_an_epoch_in_memory() {
    let mut simulation = start_idle_cluster(600);
    assert_eq!(
        simulation.submit_report(COLLECTOR_NODE),
        IntakeOutcome::Accepted
    );
    simulation.store.outage = Some(StoreOutage::Refused);
    for index in 0..12 {
        let expected = if index < 8 {
            UNKNOWN_OUTCOME
        } else {
            LOG_REFUSAL
        };
        assert_eq!(
            simulation.submit_report(COLLECTOR_NODE),
            expected,
            "index={index}"
        );
    }
    simulation.store.outage = None;
    simulation.run_for(10_000);
    assert_eq!(simulation.count_accepted_reports(), 9);
}

#[test]
fn backlog_of_the_previous_release_is_uploaded_after_an_outage_and_a_power_loss() {
    let mut simulation = start_idle_cluster(600);
    for _ in 0..3 {
        assert_eq!(
            simulation.submit_report(COLLECTOR_NODE),
            IntakeOutcome::Accepted
        );
    }
    simulation.store.outage = Some(StoreOutage::Refused);
    simulation.inject_crash(COLLECTOR_NODE, 100);
    simulation.create_backlog(COLLECTOR_NODE);
    simulation.run_for(10_000);
    simulation.inject_power_loss(COLLECTOR_NODE, 100);
    assert_eq!(simulation.count_unlogged_reports(), 3);
    simulation.store.outage = None;
    simulation.run_for(10_000);
    assert_eq!(simulation.count_unlogged_reports(), 0);
    assert_eq!(simulation.count_backlog_files(), 0);
}

#[test]
fn node_without_a_log_raises_a_cause_and_acknowledges_nothing() {
    let mut simulation = start_idle_cluster(600);
    simulation.get_host_mut(COLLECTOR_NODE).has_report_log = false;
    simulation.inject_crash(COLLECTOR_NODE, 100);
    simulation.run_for(3000);
    let cause = simulation.wait_for_cause(CauseCode::ReportLogFailing, TIMEOUT_MS);
    assert_eq!(cause.nodes, [COLLECTOR_NODE]);
    assert_eq!(simulation.submit_report(COLLECTOR_NODE), LOG_REFUSAL);
    simulation.get_host_mut(COLLECTOR_NODE).has_report_log = true;
    simulation.inject_crash(COLLECTOR_NODE, 100);
    simulation.run_for(3000);
    simulation.wait_for_log_causes(&[]);
    assert_eq!(
        simulation.submit_report(COLLECTOR_NODE),
        IntakeOutcome::Accepted
    );
}

/// A mount can change under a running node, which has found the key before.
#[test]
fn node_whose_store_lacks_the_key_acknowledges_nothing() {
    for has_found_key in [false, true] {
        let mut simulation = start_idle_cluster(600);
        if has_found_key {
            assert_eq!(
                simulation.submit_report(COLLECTOR_NODE),
                IntakeOutcome::Accepted
            );
        }
        simulation.store.misconfigured_nodes.insert(COLLECTOR_NODE);
        for _ in 0..3 {
            assert_ne!(
                simulation.submit_report(COLLECTOR_NODE),
                IntakeOutcome::Accepted
            );
        }
        let cause = simulation.wait_for_cause(CauseCode::ReportLogUnreachable, TIMEOUT_MS);
        assert_eq!(cause.nodes, [COLLECTOR_NODE]);
        simulation.store.misconfigured_nodes.clear();
        simulation.wait_for_log_causes(&[]);
        assert_eq!(
            simulation.submit_report(COLLECTOR_NODE),
            IntakeOutcome::Accepted
        );
        // The object that went to the wrong store is written again before its report counts.
        let logged_count = simulation.read_log().1.len() as u64;
        simulation.run_for(3000);
        assert_eq!(simulation.count_accepted_reports(), logged_count);
    }
}

/// Node 1 leads the metadata group, so it would write the keys and a snapshot to that store.
#[test]
fn node_with_an_empty_store_writes_nothing_there_and_opens_no_gap() {
    let mut simulation = start_idle_cluster(600);
    simulation.inject_crash(NodeId(1), 100);
    simulation.store.misconfigured_nodes.insert(NodeId(1));
    simulation.run_for(40_000);
    assert_eq!(simulation.submit_report(NodeId(1)), LOG_REFUSAL);
    assert_eq!(simulation.submit_report(NodeId(2)), IntakeOutcome::Accepted);
    let result = simulation.send_command(NodeId(1), create_recover_command(Vec::new()));
    assert!(
        matches!(&result, Some(Err(AdminError::Rejected(reason))) if reason.contains("only for node 1")),
        "{result:?}"
    );
    assert!(simulation.store.foreign_memory.objects.is_empty());
    assert!(!(simulation.list_log_causes()).contains(&"report_log_gap".to_owned()));
}

/// The operator has copied the log to another store, and the new configuration has missed one node.
#[test]
fn node_whose_store_is_a_former_copy_of_the_log_acknowledges_nothing() {
    let mut simulation = start_idle_cluster(600);
    assert_eq!(
        simulation.submit_report(COLLECTOR_NODE),
        IntakeOutcome::Accepted
    );
    simulation.run_for(3000);
    simulation.store.foreign_memory.objects = simulation.store.memory.objects.clone();
    simulation.store.misconfigured_nodes.insert(COLLECTOR_NODE);
    simulation.restart_nodes();
    for _ in 0..3 {
        assert_ne!(
            simulation.submit_report(COLLECTOR_NODE),
            IntakeOutcome::Accepted
        );
    }
    let cause = simulation.wait_for_cause(CauseCode::ReportLogUnreachable, TIMEOUT_MS);
    assert!(cause.message.contains("former copy"), "{}", cause.message);
    assert_eq!(simulation.submit_report(NodeId(1)), IntakeOutcome::Accepted);
}

/// The readers assert that no count falls.
#[test]
fn lost_store_is_replaced_by_a_recovery_and_marks_nothing() {
    let mut simulation = start_simulation(create_scenario(90, 1));
    simulation.run_for(10_000);
    simulation.store.outage = Some(StoreOutage::Refused);
    simulation.store.memory.objects.clear();
    for id in 1..=4 {
        simulation.inject_crash(NodeId(id), 100);
        simulation.run_for(5000);
    }
    simulation.store.outage = None;
    simulation.run_for(10_000);
    assert_eq!(simulation.submit_report(COLLECTOR_NODE), LOG_REFUSAL);
    assert!(!(simulation.store.memory.objects.keys()).any(|key| key.contains('/')));
    let command = create_recover_command(Vec::new());
    assert_eq!(simulation.send_command(NodeId(2), command), Some(Ok(())));
    simulation.wait_for_log_causes(&["report_log_gap"]);
    assert_eq!(
        simulation.submit_report(COLLECTOR_NODE),
        IntakeOutcome::Accepted
    );
    simulation.finish_run();
}

#[test]
fn key_that_the_store_has_lost_is_logged_again() {
    let mut simulation = start_idle_cluster(600);
    (simulation.store.memory.objects).retain(|key, _| !key.starts_with("epochs/0/keys/"));
    simulation.run_until("a report is acknowledged", 10_000, |simulation| {
        simulation.submit_report(COLLECTOR_NODE) == IntakeOutcome::Accepted
    });
    let mut keys = simulation.store.memory.objects.keys();
    assert!(keys.any(|key| key.starts_with("epochs/0/keys/")));
}

/// A key or a snapshot in that store would make it pass for the cluster's own.
#[test]
fn running_leader_writes_no_key_or_snapshot_to_a_store_that_has_become_empty() {
    for is_metric_first in [false, true] {
        let mut simulation = start_idle_cluster(600);
        assert_eq!(simulation.submit_report(NodeId(1)), IntakeOutcome::Accepted);
        simulation.run_for(3000);
        let objects = std::mem::take(&mut simulation.store.memory.objects);
        if is_metric_first {
            assert_ne!(simulation.register_metric("later"), Some(Ok(())));
        }
        for _ in 0..5 {
            assert_ne!(simulation.submit_report(NodeId(1)), IntakeOutcome::Accepted);
        }
        let mut keys = simulation.store.memory.objects.keys();
        assert_eq!(
            keys.find(|key| key.contains("facts/") || key.contains("keys/")),
            None
        );
        simulation.store.memory.objects = objects;
        simulation.wait_for_log_causes(&[]);
        assert_eq!(simulation.submit_report(NodeId(1)), IntakeOutcome::Accepted);
    }
}

#[test]
fn store_that_is_slower_than_the_timeout_raises_a_cause_until_it_is_fast_again() {
    let mut simulation = start_idle_cluster(600);
    for _ in 0..10 {
        simulation.store.next_object_delay_ms = Some(1800);
        assert_eq!(simulation.submit_report(COLLECTOR_NODE), UNKNOWN_OUTCOME);
    }
    let cause = simulation.wait_for_cause(CauseCode::ReportLogFailing, 3000);
    assert_eq!(cause.nodes, [COLLECTOR_NODE]);
    assert_eq!(
        simulation.submit_report(COLLECTOR_NODE),
        IntakeOutcome::Accepted
    );
    simulation.wait_for_log_causes(&[]);
}

/// The new metric makes the leader write a snapshot before its periodic listing.
#[test]
fn snapshot_that_follows_a_rollback_of_the_store_does_not_hide_it() {
    let mut simulation = start_idle_cluster(600);
    simulation.run_for(3000);
    (simulation.store.memory.objects)
        .retain(|key, _| !key.starts_with("facts/") || key.ends_with("001"));
    assert_eq!(simulation.register_metric("later"), Some(Ok(())));
    simulation.wait_for_log_causes(&["report_log_gap"]);
    assert_eq!(
        simulation.submit_report(COLLECTOR_NODE),
        IntakeOutcome::Accepted
    );
}

#[test]
fn leader_without_a_log_registers_no_metric() {
    let mut simulation = start_idle_cluster(600);
    for id in 1..=3 {
        simulation.get_host_mut(NodeId(id)).has_report_log = false;
    }
    simulation.restart_nodes();
    let result = simulation.register_metric("later");
    assert!(
        matches!(&result, Some(Err(AdminError::Rejected(reason))) if reason.contains("[report_log]")),
        "{result:?}"
    );
}

/// An object under another key looks the same, and its reports are in no shard.
#[test]
fn object_that_the_final_replay_cannot_open_marks_the_epoch() {
    let mut simulation = start_idle_cluster(20);
    simulation.model.is_log_complete = false;
    assert_eq!(
        simulation.submit_report(COLLECTOR_NODE),
        IntakeOutcome::Accepted
    );
    let id = simulation.read_log().0.into_values().next().unwrap().id;
    let object = simulation
        .store
        .memory
        .objects
        .get_mut(&id.format_key())
        .unwrap();
    let mut content = object.to_vec();
    *content.last_mut().unwrap() ^= 1;
    *object = content.into();
    simulation.wait_for_status("epoch 0 is closed", TIMEOUT_MS, |status| {
        status.epochs[0].state == EpochState::Closed
    });
    assert!(simulation.is_incomplete(EPOCH));
}

/// The other side of a fork has created the marker, so this side's metadata does not show it.
#[test]
fn writer_that_sees_a_marker_acknowledges_nothing_even_during_an_outage() {
    for key in [format_generation_key(1), format_close_marker_key(EPOCH)] {
        let mut simulation = start_idle_cluster(600);
        assert_eq!(
            simulation.submit_report(COLLECTOR_NODE),
            IntakeOutcome::Accepted
        );
        simulation
            .store
            .memory
            .objects
            .insert(key.clone(), Default::default());
        assert_eq!(
            simulation.submit_report(COLLECTOR_NODE),
            UNKNOWN_OUTCOME,
            "{key}"
        );
        simulation.store.outage = Some(StoreOutage::Refused);
        let expected = IntakeOutcome::Unavailable(Unavailable::NotReady);
        assert_eq!(simulation.submit_report(COLLECTOR_NODE), expected, "{key}");
    }
}

#[test]
fn refused_report_is_not_logged() {
    let mut simulation = start_idle_cluster(600);
    simulation.inject_crash(NodeId(2), 60_000);
    simulation.inject_crash(NodeId(3), 60_000);
    simulation.run_for(10_000);
    let expected = IntakeOutcome::Unavailable(Unavailable::NoQuorum);
    assert_eq!(simulation.submit_report(COLLECTOR_NODE), expected);
    assert!(simulation.read_log().1.is_empty());
}

#[test]
fn deletion_is_confirmed_only_after_a_late_write_and_the_backlog_are_deleted() {
    let mut simulation = start_idle_cluster(10);
    assert_eq!(simulation.submit_report(NodeId(2)), IntakeOutcome::Accepted);
    simulation.inject_crash(NodeId(2), 15_000);
    simulation.create_backlog(NodeId(2));
    simulation.run_for(2000);
    simulation.store.next_object_delay_ms = Some(25_000);
    let late_write_ms = simulation.now_ms + 25_000;
    assert_eq!(simulation.submit_report(NodeId(1)), UNKNOWN_OUTCOME);
    assert_eq!(simulation.count_backlog_files(), 1);
    simulation.wait_for_status("the deletion is confirmed", TIMEOUT_MS, |status| {
        status.epochs[0].deletion == Deletion::Confirmed
    });
    assert!(simulation.now_ms > late_write_ms);
    for _ in 0..30 {
        let mut keys = simulation.store.memory.objects.keys();
        assert_eq!(keys.find(|key| key.starts_with("epochs/0/")), None);
        assert_eq!(simulation.count_backlog_files(), 0);
        simulation.run_for(1000);
    }
}
