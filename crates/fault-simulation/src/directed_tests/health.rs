//! The health verdict while the cluster refuses reports, and after incidents.

use asterism_cluster::Event;
use asterism_cluster_api::{
    Acknowledgement, AdminCommand, Availability, Cause, CauseCode, ClusterStatus, Deletion, Health,
    HealthState, IntakeOutcome, NodeId, ScarceResource, Submission, Unavailable,
};
use asterism_protocol::{Epoch, Slot};
use asterism_shard::{IntakeBuilder, ReportIdHasher};
use bytes::Bytes;

use super::create_scenario;
use crate::simulation::{ProcessId, Simulation};
use crate::{Profile, Scenario, start_simulation};

const TIMEOUT_MS: u64 = 30_000;
const STORAGE_NODES: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];
const COLLECTOR_NODE: NodeId = NodeId(4);
const FOREVER_MS: u64 = 1 << 40;
const UNDECODABLE_INTAKE: &[u8] = &[0xff; 32];

fn start_cluster(scenario: Scenario) -> Simulation {
    let mut simulation = start_simulation(Scenario {
        profile: Profile::Overlapping,
        ..scenario
    });
    simulation.wait_until_healthy();
    simulation
}

impl Simulation {
    fn get_process_id(&self, id: NodeId) -> ProcessId {
        self.hosts[&id].process.as_ref().unwrap().id
    }

    pub(super) fn fetch_status_from(&mut self, id: NodeId) -> Result<ClusterStatus, Health> {
        let process = self.get_process_id(id);
        let reply = self.wait_for_reply(|simulation, reply| {
            simulation.schedule_input(process, 0, Event::FetchStatus(reply))
        });
        reply.unwrap()
    }

    fn wait_until_healthy(&mut self) {
        self.wait_for_status("the cluster is healthy", TIMEOUT_MS, |status| {
            status.health.state == HealthState::Healthy
        });
    }

    pub(super) fn wait_for_cause(&mut self, code: CauseCode, timeout_ms: u64) -> Cause {
        let mut cause = None;
        self.run_until(code.as_str(), timeout_ms, |simulation| {
            let status = simulation.fetch_status();
            cause = status.and_then(|status| status.health.find_cause(code).cloned());
            cause.is_some()
        });
        cause.unwrap()
    }

    fn wait_for_close(&mut self, epoch: Epoch) {
        self.run_until("the epoch is closed", 4 * TIMEOUT_MS, |simulation| {
            simulation.model.closed_epochs.contains(&epoch)
        });
    }

    fn submit_raw_intake(&mut self, id: NodeId, intake: &[u8]) -> IntakeOutcome {
        let (process, intake) = (self.get_process_id(id), Bytes::copy_from_slice(intake));
        let outcome = self.wait_for_reply(|simulation, reply| {
            simulation.schedule_input(
                process,
                0,
                Event::SubmitIntake(
                    Submission {
                        epoch: Epoch::new(0),
                        timeout: asterism_cluster_api::REQUEST_TIMEOUT,
                        metric_count: 0,
                        intake,
                        ..Submission::default()
                    },
                    reply,
                ),
            )
        });
        outcome.unwrap()
    }

    /// Returns an intake with one report that a collector found invalid.
    fn create_invalid_report_intake(&self) -> Bytes {
        let id = ReportIdHasher::new(&[0; 32]).hash_report(b"report");
        let mut builder = IntakeBuilder::new();
        builder.begin_report(id, Slot(0)).finish_invalid(0);
        builder.take_payload()
    }

    /// Checks that the incident outlives a restart of all nodes, and ends by its acknowledgement.
    fn acknowledge_after_restart(&mut self, code: CauseCode) {
        self.restart_nodes();
        self.wait_for_cause(code, TIMEOUT_MS);
        let selection = Acknowledgement {
            code: code.as_str().to_owned(),
            node: None,
        };
        self.execute_command(AdminCommand::Acknowledge(selection), |_| {});
        self.wait_for_status("the incident is gone", TIMEOUT_MS, |status| {
            status.health.find_cause(code).is_none()
        });
    }
}

#[test]
fn cluster_stays_healthy_while_epochs_are_prepared_closed_and_deleted() {
    let mut simulation = start_cluster(create_scenario(10, 1));
    let (mut has_prepared, mut has_deleted) = (false, false);
    for _ in 0..1000 {
        simulation.run_for(30);
        let status = simulation.fetch_status().unwrap();
        assert_eq!(status.health.causes, []);
        assert!(status.age_ms < 1500);
        has_prepared |= status.epochs.iter().any(|entry| {
            entry.availability == Availability::Preparing && entry.tolerated_failure_count < 0
        });
        has_deleted |= status.epochs[0].deletion == Deletion::Confirmed;
    }
    assert!(has_prepared && has_deleted);
}

#[test]
fn one_full_disk_degrades_the_cluster_and_a_majority_is_critical() {
    let mut simulation = start_cluster(create_scenario(600, 1));
    simulation.inject_full_disk(NodeId(1), 20_000);
    let cause = simulation.wait_for_cause(CauseCode::DiskLow, 2000);
    assert_eq!(cause.nodes, [NodeId(1)]);
    simulation.inject_full_disk(NodeId(2), 15_000);
    simulation.inject_full_disk(NodeId(3), 15_000);
    simulation.run_for(2000);
    let health = simulation.fetch_status_from(COLLECTOR_NODE).unwrap().health;
    assert_eq!(health.state, HealthState::Critical);
    assert_eq!(
        health.find_cause(CauseCode::DiskFull).unwrap().nodes,
        STORAGE_NODES
    );
    simulation.wait_until_healthy();
}

#[test]
fn intake_that_cannot_commit_is_answered_within_two_seconds() {
    let mut simulation = start_cluster(create_scenario(600, 1));
    for id in STORAGE_NODES {
        simulation.get_host_mut(id).get_job_delay_ms = |_| 10_000;
    }
    let (process, start_ms) = (simulation.get_process_id(COLLECTOR_NODE), simulation.now_ms);
    let (sender, receiver) = std::sync::mpsc::channel();
    let event = Event::SubmitIntake(
        Submission {
            epoch: simulation.scenario.schedule.epoch_at(start_ms),
            timeout: asterism_cluster_api::REQUEST_TIMEOUT,
            metric_count: 0,
            intake: Bytes::new(),
            ..Submission::default()
        },
        Box::new(move |outcome| sender.send(outcome).unwrap()),
    );
    simulation.schedule_input(process, 0, event);
    simulation.run_for(2000);
    let expected = IntakeOutcome::Unavailable(Unavailable::Timeout);
    assert_eq!(receiver.try_recv(), Ok(expected));
}

#[test]
fn relay_batch_is_accepted_although_its_commit_takes_over_five_seconds() {
    let mut scenario = create_scenario(600, 1);
    scenario.tuning.intake_part_bytes = 1 << 20;
    let mut simulation = Simulation::new(scenario);
    simulation.wait_until_healthy();
    simulation.network.bytes_per_ms = STORAGE_NODES.map(|id| (id, 20)).into();
    let (process, start_ms) = (simulation.get_process_id(NodeId(1)), simulation.now_ms);
    let intake = simulation.create_invalid_report_intake();
    let outcome = simulation.wait_for_reply(|simulation, reply| {
        let event = Event::SubmitIntake(
            Submission {
                epoch: Epoch::new(0),
                timeout: asterism_cluster_api::RELAY_COMMIT_TIMEOUT,
                metric_count: 1,
                intake: intake.repeat(150_000 / intake.len()).into(),
                ..Submission::default()
            },
            reply,
        );
        simulation.schedule_input(process, 0, event)
    });
    assert_eq!(outcome, Some(IntakeOutcome::Accepted));
    assert!(simulation.now_ms - start_ms > 5000);
}

#[test]
fn disk_space_is_scarce_once_a_majority_has_less_than_twice_the_reserve() {
    let mut simulation = start_cluster(create_scenario(600, 1));
    use ScarceResource::{CriticalDiskSpace, DiskSpace};
    for (id, free_mib, expected) in [
        (1, 10, None),
        (2, 14, Some(DiskSpace)),
        (3, 10, Some(CriticalDiskSpace)),
    ] {
        // The reserve is 8 MiB.
        let disk = &simulation.hosts[&NodeId(id)].disk;
        disk.set_capacity(Some(disk.get_used_bytes() + (free_mib << 20)));
        simulation.run_for(1000);
        let process = simulation.hosts[&COLLECTOR_NODE].process.as_ref().unwrap();
        assert_eq!(process.node.get_scarce_resource(), expected);
        let outcome = simulation.submit_raw_intake(COLLECTOR_NODE, &[]);
        assert_eq!(outcome, IntakeOutcome::Accepted);
    }
}

#[test]
fn cluster_without_a_collector_is_critical() {
    let mut simulation = start_cluster(create_scenario(600, 1));
    simulation.inject_crash(COLLECTOR_NODE, 10_000);
    simulation.wait_for_cause(CauseCode::NoCollector, 3000);
    simulation.wait_until_healthy();
}

#[test]
fn cluster_of_storage_nodes_without_a_collector_is_critical() {
    let mut simulation = start_cluster(create_scenario(600, 1));
    simulation.execute_command(AdminCommand::RemoveNode(COLLECTOR_NODE), |_| {});
    simulation.wait_for_status("the node is removed", TIMEOUT_MS, |status| {
        status.find_node(COLLECTOR_NODE).is_none()
    });
    simulation.wait_for_cause(CauseCode::NoCollector, 3000);
}

#[test]
fn lone_node_names_the_missing_majority_and_no_clock_offset() {
    let mut simulation = start_cluster(create_scenario(600, 1));
    for id in [NodeId(2), NodeId(3), COLLECTOR_NODE] {
        simulation.inject_crash(id, FOREVER_MS);
    }
    simulation.run_for(10_000);
    let status = simulation.fetch_status_from(NodeId(1)).unwrap();
    assert!(status.health.causes[0].has_code(CauseCode::NoQuorum));
    assert!(!status.is_time_known);
    assert!(status.cluster_time_ms.abs_diff(simulation.now_ms) < 100);
    assert!(
        status
            .nodes
            .iter()
            .all(|node| node.clock_offset_ms.is_none())
    );
    assert!(status.nodes[1].last_seen_age_ms >= Some(9000));

    simulation.inject_crash(NodeId(1), 100);
    simulation.run_for(5000);
    let health = simulation.fetch_status_from(NodeId(1)).unwrap_err();
    assert_eq!(health.state, HealthState::Critical);
    let cause = health.find_cause(CauseCode::NoQuorum).unwrap();
    assert!(cause.message.contains("1 of 4 nodes"), "{cause:?}");
}

#[test]
fn epoch_that_waits_for_the_time_degrades_the_cluster_until_it_is_confirmed() {
    let mut simulation = start_cluster(create_scenario(60, 5));
    simulation.stop_faults();
    for id in simulation.hosts.keys().copied().collect::<Vec<_>>() {
        simulation.inject_crash(id, 7_200_000);
    }
    simulation.run_for(7_200_000);
    let cause = simulation.wait_for_cause(CauseCode::CloseAwaitsTime, TIMEOUT_MS);
    assert!(cause.epochs.contains(&Epoch::new(0)) && cause.remedy.contains("confirm-time"));
    simulation.execute_command(AdminCommand::ConfirmTime(simulation.now_ms - 1000), |_| {});
    simulation.wait_until_healthy();
}

#[test]
fn undecodable_intake_is_an_incident_that_outlives_its_epoch() {
    let mut simulation = start_cluster(create_scenario(20, 1));
    let outcome = simulation.submit_raw_intake(NodeId(1), UNDECODABLE_INTAKE);
    assert_eq!(outcome, IntakeOutcome::Accepted);
    simulation.wait_for_close(Epoch::new(1));
    let cause = simulation.wait_for_cause(CauseCode::UndecodableData, 0);
    assert_eq!(cause.epochs, [Epoch::new(0)]);
    simulation.acknowledge_after_restart(CauseCode::UndecodableData);
    simulation.wait_until_healthy();
}

/// An intake changes in the memory of one follower, and so escapes every checksum.
#[test]
fn diverged_replica_first_disputes_the_close_and_then_is_an_incident() {
    let mut simulation = start_cluster(Scenario {
        shard_count: 1,
        ..create_scenario(20, 1)
    });
    let status = simulation.fetch_status().unwrap();
    let leader = status.epochs[0].shards[0].leader.unwrap();
    let mut followers = STORAGE_NODES.into_iter().filter(|&id| id != leader);
    let (diverged, absent) = (followers.next().unwrap(), followers.next().unwrap());
    let intake = simulation.create_invalid_report_intake();
    simulation.network.corrupted_payload = Some((diverged, intake.clone()));
    let outcome = simulation.submit_raw_intake(leader, &intake);
    assert_eq!(outcome, IntakeOutcome::Accepted);
    simulation.inject_crash(absent, 40_000);

    let cause = simulation.wait_for_cause(CauseCode::ResultsDisputed, TIMEOUT_MS);
    assert_eq!(cause.epochs, [Epoch::new(0)]);
    let cause = simulation.wait_for_cause(CauseCode::ResultDiverged, 2 * TIMEOUT_MS);
    assert_eq!(
        (cause.nodes, cause.epochs),
        (vec![diverged], vec![Epoch::new(0)])
    );
    simulation.acknowledge_after_restart(CauseCode::ResultDiverged);
    simulation.acknowledge_after_restart(CauseCode::UndecodableData);
    simulation.wait_until_healthy();
}

/// A report's ID changes in the memory of one follower, which therefore counts its retry too. That
/// node writes its result file, and is down while the majority commits another digest.
fn restart_diverged_replica(has_lost_reports: bool) {
    let mut simulation = start_cluster(Scenario {
        shard_count: 1,
        // With a report log, the move below marks nothing.
        has_report_log: !has_lost_reports,
        ..create_scenario(60, 1)
    });
    if has_lost_reports {
        simulation.inject_moved_directory(NodeId(2), 5000);
        simulation.run_for(2000);
        simulation.inject_empty_disk(NodeId(1), 100);
    }
    simulation.run_for(30_000);
    let entry = simulation.fetch_status().unwrap().epochs.remove(0);
    assert_eq!(entry.is_incomplete, has_lost_reports);
    let leader = entry.shards[0].leader.unwrap();
    let mut followers = STORAGE_NODES.into_iter().filter(|&id| id != leader);
    let (diverged, absent) = (followers.next().unwrap(), followers.next().unwrap());
    let intake = simulation.create_invalid_report_intake();
    let id = ReportIdHasher::new(&[0; 32]).hash_report(b"report");
    for payload in [Some((diverged, Bytes::copy_from_slice(&id.0))), None] {
        simulation.network.corrupted_payload = payload;
        let outcome = simulation.submit_raw_intake(leader, &intake);
        assert_eq!(outcome, IntakeOutcome::Accepted);
        simulation.run_for(1000);
    }
    simulation.inject_crash(absent, 60_000);
    simulation.wait_for_cause(CauseCode::ResultsDisputed, 2 * TIMEOUT_MS);
    simulation.inject_crash(diverged, 60_000);
    simulation.wait_for_cause(CauseCode::ResultDiverged, 3 * TIMEOUT_MS);
}

#[test]
fn divergence_is_reported_after_a_restart() {
    restart_diverged_replica(false);
}

#[test]
fn divergence_in_a_marked_epoch_is_reported_after_a_restart() {
    restart_diverged_replica(true);
}

#[test]
fn deletion_stays_pending_on_a_node_that_was_removed_while_it_was_down() {
    let mut simulation = start_cluster(Scenario {
        storage_node_count: 4,
        ..create_scenario(20, 1)
    });
    // One epoch closes before the removal, and the next after it.
    let schedule = simulation.scenario.schedule;
    let first = Epoch::new(schedule.epoch_at(simulation.now_ms).number() + 1);
    let epochs = [first, first.next()];
    simulation.run_for(schedule.start_ms(first) + 12_000 - simulation.now_ms);
    simulation.hosts.remove(&NodeId(2));
    simulation.wait_for_close(epochs[0]);
    simulation.execute_command(AdminCommand::RemoveNode(NodeId(2)), |_| {});
    simulation.wait_for_close(epochs[1]);
    let have_deletion = |status: &ClusterStatus, expected_nodes: &[NodeId], expected| {
        let mut entries = status
            .epochs
            .iter()
            .filter(|entry| epochs.contains(&entry.epoch));
        status.nodes.len() == 4
            && entries.all(|entry| {
                entry.pending_deletions == expected_nodes && entry.deletion == expected
            })
    };
    simulation.wait_for_status("only node 2 is pending", TIMEOUT_MS, |status| {
        have_deletion(status, &[NodeId(2)], Deletion::Pending)
    });
    simulation.acknowledge_after_restart(CauseCode::RemovedNodeNotErased);
    simulation.wait_for_status("the deletion is confirmed", 0, |status| {
        have_deletion(status, &[], Deletion::Confirmed)
    });
    // Nodes 1 and 4 share a zone.
    simulation.wait_for_status("only zone_dependency remains", TIMEOUT_MS, |status| {
        let causes = status.health.causes.iter();
        let causes = causes.filter(|cause| cause.severity > asterism_cluster_api::Severity::Info);
        causes
            .map(|cause| &cause.code)
            .eq([CauseCode::ZoneDependency.as_str()])
    });
}

#[test]
fn elections_after_the_crash_and_return_of_any_one_node_are_never_critical() {
    let mut simulation = start_cluster(create_scenario(20, 1));
    simulation.wait_for_close(Epoch::new(0));
    for id in STORAGE_NODES {
        simulation.inject_crash(id, 6000);
        let end_ms = simulation.now_ms + 15_000;
        while simulation.now_ms < end_ms {
            simulation.run_for(20);
            let other = NodeId(id.0 % 3 + 1);
            for observer in [other, COLLECTOR_NODE] {
                let health = simulation.fetch_status_from(observer).unwrap().health;
                assert!(health.state < HealthState::Critical, "{health:?}");
            }
        }
        simulation.wait_until_healthy();
    }
}
