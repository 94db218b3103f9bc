//! The write path of the report log: what it has at each acknowledgement, and after an outage.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use asterism_cluster::{Event, JobQueue, LogId};
use asterism_cluster_api::{CauseCode, Deletion, IntakeOutcome, NodeId, Unavailable};
use asterism_protocol::{Epoch, parse_batch};
use asterism_report_log::{
    ObjectHeader, ObjectId, StreamId, format_close_marker_key, format_generation_key, open_object,
};
use asterism_storage::Disk;

use super::create_scenario;
use crate::simulation::{Simulation, StoreOutage};
use crate::{Profile, Scenario, start_simulation};

const EPOCH: Epoch = Epoch::new(0);
const STORAGE_NODES: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];
const COLLECTOR_NODE: NodeId = NodeId(4);
const TIMEOUT_MS: u64 = 60_000;
const UNKNOWN_OUTCOME: IntakeOutcome = IntakeOutcome::Unavailable(Unavailable::Timeout);

/// Returns a cluster without clients, whose first epoch takes reports.
pub(super) fn start_idle_cluster(length_s: u64) -> Simulation {
    let mut simulation = Simulation::new(create_scenario(length_s, 1));
    simulation.run_for(3000);
    assert!(simulation.are_all_ready());
    simulation
}

impl Simulation {
    pub(super) fn submit_report(&mut self, id: NodeId) -> IntakeOutcome {
        let process = self.hosts[&id].process.as_ref().unwrap().id;
        let report = self.workload.generate_report(EPOCH, &mut self.rng);
        let index = self.model.add_report(report);
        self.model.record_attempt(index, self.now_ms);
        let submission = self.build_submission(process, EPOCH, [index]);
        let outcome = self.wait_for_reply(|simulation, reply| {
            simulation.schedule_input(process, 0, Event::SubmitIntake(submission, reply))
        });
        self.record_outcome(index..index + 1, outcome.unwrap());
        outcome.unwrap()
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

    fn count_backlog_files(&self) -> usize {
        let disks = self.hosts.values().map(|host| &host.disk);
        disks
            .map(|disk| disk.list_files(Path::new("backlog")).unwrap().len())
            .sum()
    }

    fn list_log_causes(&mut self) -> Vec<String> {
        let causes = self.fetch_status().unwrap().health.causes.into_iter();
        let codes = causes.map(|cause| cause.code);
        codes
            .filter(|code| code.starts_with("report_log"))
            .collect()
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
    let collector_headers = headers.values().filter(|header| header.id.sequence > 10);
    assert_eq!(collector_headers.clone().count(), simulation.hosts.len());
    for ObjectHeader { id, summary, .. } in collector_headers {
        let uncommitted = Vec::from_iter(summary.uncommitted.iter().cloned().flatten());
        assert_eq!(uncommitted.last(), Some(&id.sequence));
        assert!(uncommitted.len() <= 3, "{uncommitted:?}");
        assert!(summary.iterate_positions().count() > 0);
    }
    simulation.finish_run();
}

/// The clients and readers assert that acknowledgements and reveals stay on time.
#[test]
fn log_catches_up_after_an_outage_that_stops_neither_acknowledgements_nor_reveals() {
    for (outage, duration_s) in [
        (StoreOutage::Hung, 600),
        (StoreOutage::Refused, 20),
        (StoreOutage::ResponsesLost, 20),
    ] {
        let mut simulation = start_simulation(create_scenario(duration_s + 60, 1));
        simulation.run_for(5000);
        let first_index = simulation.model.reports.len();
        simulation.store.outage = Some(outage);
        simulation.run_for(duration_s * 1000);
        assert_eq!(
            simulation.list_log_causes(),
            ["report_log_failing", "report_log_gap"]
        );
        let reports = simulation.model.reports[first_index..].iter();
        let delays_ms = reports
            .filter_map(|tracked| Some(tracked.acknowledged_ms? - tracked.first_attempt_ms?));
        assert!(delays_ms.max().unwrap() < 1700, "{outage:?}");
        assert!(
            simulation.count_unlogged_reports() as u64 > 10 * duration_s,
            "{outage:?}"
        );

        simulation.store.outage = None;
        simulation.wait_for_log_causes(&[]);
        assert_eq!(simulation.count_unlogged_reports(), 0, "{outage:?}");
        assert_eq!(simulation.count_backlog_files(), 0, "{outage:?}");
        simulation.finish_run();
    }
}

#[test]
fn unlogged_report_is_acknowledged_only_after_its_gap_has_committed() {
    let mut simulation = start_idle_cluster(600);
    simulation.store.outage = Some(StoreOutage::Refused);
    for id in STORAGE_NODES {
        simulation.get_host_mut(id).get_job_delay_ms =
            |queue| 3000 * u64::from(queue == JobQueue::Log(LogId::Metadata));
    }
    assert_eq!(simulation.submit_report(COLLECTOR_NODE), UNKNOWN_OUTCOME);
    for id in STORAGE_NODES {
        simulation.get_host_mut(id).get_job_delay_ms = |_| 0;
    }
    simulation.run_for(10_000);
    assert_eq!(
        simulation.submit_report(COLLECTOR_NODE),
        IntakeOutcome::Accepted
    );
    simulation.inject_empty_disk(COLLECTOR_NODE, 100);
    simulation.store.outage = None;
    simulation.run_for(30_000);
    assert_eq!(simulation.count_unlogged_reports(), 1);
    assert_eq!(simulation.list_log_causes(), ["report_log_gap"]);
}

#[test]
fn unlogged_report_is_acknowledged_only_after_a_replica_has_stored_its_gap() {
    for is_permanent in [false, true] {
        let mut simulation = start_idle_cluster(600);
        simulation.get_host_mut(COLLECTOR_NODE).has_report_log = !is_permanent;
        simulation.inject_crash(COLLECTOR_NODE, 100);
        simulation.run_for(3000);
        simulation.store.outage = Some(StoreOutage::Refused);
        (simulation.randomness.replicas.iter_mut()).for_each(|replica| replica.is_down = true);
        assert_eq!(simulation.submit_report(COLLECTOR_NODE), UNKNOWN_OUTCOME);
        simulation.randomness.replicas[1].is_down = false;
        simulation.run_for(2000);
        assert_eq!(
            simulation.submit_report(COLLECTOR_NODE),
            IntakeOutcome::Accepted
        );
    }
}

/// Elections and pauses use up the time of the waiting intakes.
#[test]
fn no_gap_opens_while_the_store_answers() {
    let mut simulation = start_simulation(Scenario {
        profile: Profile::Overlapping,
        ..create_scenario(600, 1)
    });
    simulation.store.max_delay_ms = 50;
    for id in STORAGE_NODES {
        for inject_fault in [Simulation::inject_pause, Simulation::inject_crash] {
            inject_fault(&mut simulation, id, 1200);
            inject_fault(&mut simulation, NodeId(id.0 % 3 + 1), 1200);
            for _ in 0..100 {
                simulation.run_for(50);
                for (id, host) in &simulation.hosts {
                    let directories = host.disk.list_directory(Path::new("backlog")).unwrap();
                    assert!(directories.is_empty(), "node {id} has a backlog");
                }
            }
        }
    }
}

#[test]
fn stream_returns_to_the_store_if_its_gap_cannot_commit() {
    let mut simulation = start_idle_cluster(600);
    for id in STORAGE_NODES {
        simulation.get_host_mut(id).get_job_delay_ms =
            |queue| TIMEOUT_MS * u64::from(queue == JobQueue::Log(LogId::Metadata));
    }
    simulation.store.outage = Some(StoreOutage::Refused);
    assert_eq!(simulation.submit_report(COLLECTOR_NODE), UNKNOWN_OUTCOME);
    simulation.store.outage = None;
    simulation.run_for(3000);
    assert_eq!(
        simulation.submit_report(COLLECTOR_NODE),
        IntakeOutcome::Accepted
    );
}

/// The restarted node cannot prove that its disk has the whole backlog.
#[test]
fn backlog_survives_a_power_loss_and_its_gap_stays() {
    let mut simulation = start_idle_cluster(600);
    simulation.store.outage = Some(StoreOutage::Refused);
    for _ in 0..3 {
        assert_eq!(
            simulation.submit_report(COLLECTOR_NODE),
            IntakeOutcome::Accepted
        );
    }
    simulation.inject_power_loss(COLLECTOR_NODE, 100);
    simulation.store.outage = None;
    simulation.run_for(30_000);
    assert_eq!(simulation.count_unlogged_reports(), 0);
    assert_eq!(simulation.count_backlog_files(), 0);
    assert_eq!(simulation.list_log_causes(), ["report_log_gap"]);
}

#[test]
fn backlog_that_the_disk_does_not_take_waits_in_memory_and_its_gap_closes() {
    for inject_fault in [
        Simulation::inject_failed_fsync,
        Simulation::inject_full_disk,
    ] {
        let mut simulation = start_idle_cluster(600);
        simulation.restart_with_budget(4);
        simulation.run_for(3000);
        inject_fault(&mut simulation, COLLECTOR_NODE, 20_000);
        simulation.store.outage = Some(StoreOutage::Refused);
        for _ in 0..5 {
            assert_eq!(
                simulation.submit_report(COLLECTOR_NODE),
                IntakeOutcome::Accepted
            );
            simulation.run_for(1000);
        }
        assert_eq!(simulation.count_unlogged_reports(), 5);
        simulation.store.outage = None;
        simulation.wait_for_log_causes(&[]);
        assert_eq!(simulation.count_unlogged_reports(), 0);
    }
}

#[test]
fn gap_is_permanent_without_space_for_the_backlog_and_the_stream_continues() {
    let mut simulation = start_idle_cluster(600);
    simulation.restart_with_budget(0);
    let disk = &simulation.hosts[&COLLECTOR_NODE].disk;
    disk.set_capacity(Some(disk.get_used_bytes() + (12 << 20)));
    simulation.run_for(3000);
    simulation.store.outage = Some(StoreOutage::Hung);
    for _ in 0..5 {
        assert_eq!(
            simulation.submit_report(COLLECTOR_NODE),
            IntakeOutcome::Accepted
        );
    }
    assert_eq!(simulation.count_backlog_files(), 0);
    simulation.store.outage = None;
    simulation.run_for(30_000);
    assert_eq!(
        simulation.submit_report(COLLECTOR_NODE),
        IntakeOutcome::Accepted
    );
    // The first report's object has waited in memory.
    assert_eq!(simulation.count_unlogged_reports(), 4);
    assert_eq!(simulation.list_log_causes(), ["report_log_gap"]);
}

#[test]
fn node_without_a_log_raises_a_cause_and_records_a_gap() {
    let mut simulation = start_idle_cluster(600);
    simulation.get_host_mut(COLLECTOR_NODE).has_report_log = false;
    simulation.inject_crash(COLLECTOR_NODE, 100);
    simulation.run_for(3000);
    let cause = simulation.wait_for_cause(CauseCode::ReportLogMissing, TIMEOUT_MS);
    assert_eq!(cause.nodes, [COLLECTOR_NODE]);
    assert_eq!(simulation.list_log_causes(), ["report_log_missing"]);
    assert_eq!(
        simulation.submit_report(COLLECTOR_NODE),
        IntakeOutcome::Accepted
    );
    simulation.get_host_mut(COLLECTOR_NODE).has_report_log = true;
    simulation.inject_crash(COLLECTOR_NODE, 100);
    simulation.run_for(3000);
    simulation.wait_for_log_causes(&["report_log_gap"]);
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
    simulation.store.outage = Some(StoreOutage::Refused);
    assert_eq!(simulation.submit_report(NodeId(2)), IntakeOutcome::Accepted);
    simulation.inject_crash(NodeId(2), 15_000);
    simulation.store.outage = None;
    simulation.run_for(2000);
    // The writer gives this request up, and uploads the object from its backlog.
    simulation.store.next_object_delay_ms = Some(25_000);
    let late_write_ms = simulation.now_ms + 25_000;
    assert_eq!(simulation.submit_report(NodeId(1)), IntakeOutcome::Accepted);
    simulation.run_for(1000);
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
