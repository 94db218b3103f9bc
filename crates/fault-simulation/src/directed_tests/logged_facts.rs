//! The metadata and the results outlive all nodes, because the report log has them.

use asterism_cluster_api::{
    AdminCommand, AdminError, CauseCode, EpochState, NodeId, RecoveryKey, Unavailable,
};
use asterism_protocol::{Epoch, Metric};
use rayon::prelude::*;

use super::receipts::FLEET;
use super::rollbacks::{create_outage_scenario, start_without_readers};
use crate::faults::RestoreMethod::{BlockSnapshot, FileCopy, MountedSnapshot};
use crate::faults::recovery::{OUTAGE_MS, create_recover_command};
use crate::relays::Address;
use crate::simulation::{Simulation, StoreOutage};
use crate::{DataLoss, Profile, RelayScenario, Scenario, start_simulation};

const NODES: [NodeId; 4] = [NodeId(1), NodeId(2), NodeId(3), NodeId(4)];
const EPOCH_LENGTH_S: u64 = 30;

fn create_cluster_scenario(has_relays: bool) -> Scenario {
    Scenario {
        relays: has_relays.then_some(RelayScenario {
            profile: Profile::Healthy,
            max_delay_ms: 4000,
            ..FLEET
        }),
        ..create_outage_scenario(EPOCH_LENGTH_S)
    }
}

/// Returns a cluster with clients and readers, which fail the test if a count falls.
fn start_cluster(has_relays: bool) -> Simulation {
    let mut simulation = start_simulation(create_cluster_scenario(has_relays));
    if has_relays {
        simulation.start_relays();
        simulation.start_browsers();
    }
    simulation
}

impl Simulation {
    fn run_into_epoch(&mut self, epoch: u32, offset_ms: u64) {
        self.run_for(self.scenario.schedule.start_ms(Epoch::new(epoch)) + offset_ms - self.now_ms);
    }

    fn erase_all_nodes(&mut self) {
        NODES
            .into_iter()
            .for_each(|id| self.inject_empty_disk(id, 100));
        self.run_for(3000);
    }

    fn recover_from_log(&mut self, lost_nodes: &[NodeId]) {
        let command = create_recover_command(lost_nodes.to_vec());
        assert_eq!(self.send_command(NODES[0], command), Some(Ok(())));
    }

    pub(super) fn register_metric(&mut self, name: &str) -> Option<Result<(), AdminError>> {
        let attributes = self.workload.metrics[0].attributes().to_vec();
        let metric = Metric::new(name, 50, attributes).unwrap();
        self.send_command(NODES[1], AdminCommand::ApplyMetrics(vec![metric]))
    }

    fn list_logged_keys(&self, prefix: &str) -> Vec<String> {
        let keys = self.store.memory.objects.keys();
        keys.filter(|key| key.starts_with(prefix))
            .cloned()
            .collect()
    }

    /// Asks node `id`, which need not be ready.
    fn has_cause(&mut self, id: NodeId, code: CauseCode) -> bool {
        let Some(process) = self.hosts[&id].process.as_ref().map(|own| own.id) else {
            return false;
        };
        let status = self.wait_for_reply(|simulation, reply| {
            simulation.schedule_input(process, 0, asterism_cluster::Event::FetchStatus(reply))
        });
        matches!(status, Some(Ok(status)) if status.health.find_cause(code).is_some())
    }

    /// Fails unless a new report of the current epoch commits.
    fn wait_for_new_commit(&mut self) {
        let (start_ms, epoch) = (
            self.now_ms + 1,
            self.scenario.schedule.epoch_at(self.now_ms),
        );
        self.run_until("a new report is committed", 20_000, |simulation| {
            let mut reports = simulation
                .model
                .reports
                .iter()
                .filter(|own| own.report.epoch == epoch);
            reports.any(|own| own.first_attempt_ms > Some(start_ms) && own.committed_ms.is_some())
        });
    }

    fn count_acknowledged_reports(&self, epoch: Epoch) -> usize {
        let reports = self.model.reports.iter();
        (reports.filter(|own| own.report.epoch == epoch && own.acknowledged_ms.is_some())).count()
    }

    fn assert_no_mark(&mut self) {
        for entry in self.fetch_status().unwrap().epochs {
            assert!(!entry.is_incomplete, "epoch {} is marked", entry.epoch);
        }
    }

    /// Checks every promise without an exemption, and that the log has nothing of a closed epoch.
    fn finish_exactly(&mut self) {
        self.stop_faults();
        self.verify_final_state();
        assert!(self.summary.row_count > 0);
        for entry in self.fetch_status().unwrap().epochs {
            assert!(!entry.is_incomplete, "epoch {} is marked", entry.epoch);
            if entry.state == EpochState::Closed && entry.pending_deletions.is_empty() {
                let keys = self.list_logged_keys(&format!("epochs/{}/", entry.epoch));
                assert_eq!(keys, [""; 0], "P4: the log keeps a closed epoch");
            }
        }
    }
}

/// The nodes are lost between the reservation of the key of epoch 2 and its write. Relays that had
/// that key would confirm uploads of epoch 2 which nobody can open.
#[test]
fn relays_get_no_key_of_a_future_epoch_that_the_log_lacks() {
    let mut simulation = Simulation::new(create_cluster_scenario(true));
    simulation.run_for(3000);
    simulation.start_relays();
    simulation.start_browsers();
    simulation.run_into_epoch(0, 29_500);
    simulation.store.max_delay_ms = 1000;
    simulation.run_into_epoch(1, 2500);
    simulation.erase_all_nodes();
    simulation.store.max_delay_ms = 2;
    simulation.run_into_epoch(2, 10_000);
    simulation.recover_from_log(&[]);
    simulation.wait_for_new_commit();
    simulation.run_into_epoch(3, 10_000);
    let lost_reports = (simulation.model.reports.iter()).filter(|own| {
        own.report.epoch == Epoch::new(2)
            && own.acknowledged_ms.is_some()
            && own.committed_ms.is_none()
    });
    assert_eq!(lost_reports.count(), 0);
    assert!(!simulation.is_incomplete(Epoch::new(2)));
}

/// The store is down from before the reservation of the key of epoch 2 until the nodes are lost, after
/// that epoch was due.
#[test]
fn relays_confirm_no_upload_under_a_key_that_only_the_lost_nodes_had() {
    // The recovery is in epoch 2, after its grace period, or so late that it gets no shards.
    [2, 4, 13].into_par_iter().for_each(|recovery_epoch| {
        let mut simulation = Simulation::new(create_cluster_scenario(true));
        simulation.run_for(3000);
        simulation.start_relays();
        simulation.run_into_epoch(0, 29_500);
        simulation.store.outage = Some(StoreOutage::Refused);
        simulation.run_into_epoch(1, 25_000);
        simulation.erase_all_nodes();
        simulation.store.outage = None;
        simulation.run_into_epoch(2, 1000);
        simulation.run_sessions(10, 50);
        assert_eq!(simulation.count_acknowledged_reports(Epoch::new(2)), 0);
        simulation.run_into_epoch(recovery_epoch, 20_000);
        // Those close without result files.
        (simulation.model.closed_epochs)
            .extend((2..recovery_epoch.saturating_sub(8)).map(Epoch::new));
        simulation.recover_from_log(&[]);
        simulation.run_for(5000);
        simulation.assert_no_mark();
    });
}

/// The nodes are lost in epoch 0 during an outage, and recovered in epoch 1.
#[test]
fn loss_of_all_nodes_during_an_outage_marks_no_epoch_of_a_later_recovery() {
    let mut simulation = Simulation::new(create_cluster_scenario(true));
    simulation.run_for(3000);
    simulation.start_relays();
    simulation.start_browsers();
    simulation.run_into_epoch(0, 15_000);
    simulation.store.outage = Some(StoreOutage::Refused);
    simulation.run_into_epoch(0, 25_000);
    simulation.erase_all_nodes();
    simulation.store.outage = None;
    simulation.run_into_epoch(1, 10_000);
    simulation.recover_from_log(&[]);
    simulation.run_into_epoch(2, 10_000);
    simulation.wait_for_new_commit();
    simulation.finish_exactly();
}

/// The lost nodes have reserved a key of epoch 2 during an outage. The relays hear of the recovery only
/// after that epoch has started.
#[test]
fn relays_that_miss_a_recovery_lose_no_upload_of_the_next_epoch() {
    let mut simulation = start_simulation(create_cluster_scenario(true));
    simulation.start_relays();
    simulation.run_into_epoch(0, 29_500);
    simulation.store.outage = Some(StoreOutage::Refused);
    simulation.run_into_epoch(1, 18_000);
    for id in simulation.list_relays() {
        simulation.block_relay_links(id, 18_000, |address| {
            [f64::from(matches!(address, Address::Node(_))); 2]
        });
    }
    simulation.erase_all_nodes();
    simulation.store.outage = None;
    simulation.workload.revealed_keys.clear();
    simulation.recover_from_log(&[]);
    simulation.run_into_epoch(2, 1000);
    simulation.run_sessions(10, 50);
    simulation.run_into_epoch(2, 15_000);
    assert!(simulation.run_sessions(10, 50) >= 10);
    simulation.finish_exactly();
}

/// All nodes and the store return from copies of epoch 0 in epoch 4. The relays have uploads of epoch 2, under a key
/// that the log lacks, and one of them is down.
#[test]
fn deletion_of_a_skipped_epoch_waits_for_every_relay() {
    let mut scenario = create_cluster_scenario(true);
    (scenario.relays.iter_mut()).for_each(|own| own.data_loss = Some(DataLoss::NodeMajority));
    let mut simulation = Simulation::new(scenario);
    simulation.run_for(3000);
    simulation.start_relays();
    simulation.run_into_epoch(0, 29_000);
    let old_disks = NODES.map(|id| (id, simulation.copy_disk(id, FileCopy)));
    let old_objects = simulation.store.memory.objects.clone();
    simulation.run_into_epoch(1, 25_000);
    for (id, disk) in old_disks {
        simulation.replace_disk(id, disk, 80_000);
    }
    simulation.store.memory.objects = old_objects;
    simulation.run_into_epoch(2, 1000);
    assert_eq!(simulation.run_sessions(10, 50), 10);
    simulation.run_into_epoch(4, 10_000);
    let relay = simulation.list_relays()[0];
    simulation.kill_relay(relay, 25_000);
    let epoch = Epoch::new(2);
    // The skipped epochs close without result files.
    (simulation.model.closed_epochs).extend([1, 2, 3].map(Epoch::new));
    assert!(
        simulation.relays.hosts[&relay]
            .list_stored_epochs()
            .contains(&epoch)
    );
    for (timeout_ms, expected) in [(20_000, vec![relay.to_string()]), (30_000, Vec::new())] {
        simulation.wait_for_status(
            "only a relay that is down is pending",
            timeout_ms,
            |status| {
                (status.epochs.iter())
                    .any(|own| own.epoch == epoch && own.pending_relays == expected)
            },
        );
    }
}

/// The offsets are in the grace period of epoch 1, during its close, in the middle of epoch 2, and
/// so late that the recovery follows the rollover.
#[test]
fn loss_of_all_nodes_loses_no_report_result_or_metric() {
    let offsets_ms = [1000, 2300, 2600, 12_000, 28_500];
    let cases = [false, true].map(|has_relays| offsets_ms.map(|offset_ms| (has_relays, offset_ms)));
    cases
        .concat()
        .into_par_iter()
        .for_each(|(has_relays, offset_ms)| {
            let mut simulation = start_cluster(has_relays);
            simulation.run_into_epoch(1, 0);
            assert_eq!(simulation.register_metric("later"), Some(Ok(())));
            let command = AdminCommand::RetireMetric("later".into());
            assert_eq!(simulation.send_command(NODES[0], command), Some(Ok(())));
            simulation.run_into_epoch(2, offset_ms);
            let expected = simulation.hosts[&NODES[0]]
                .process
                .as_ref()
                .unwrap()
                .view
                .clone();
            simulation.erase_all_nodes();
            simulation.recover_from_log(&[]);
            simulation.wait_for_new_commit();
            let view = &simulation.hosts[&NODES[0]].process.as_ref().unwrap().view;
            assert_eq!(view.metrics, expected.metrics);
            assert_eq!(view.retired_metrics, expected.retired_metrics);
            assert_eq!(view.epochs[&Epoch::new(0)], expected.epochs[&Epoch::new(0)]);
            assert_eq!(
                view.public_keys[&Epoch::new(2)],
                expected.public_keys[&Epoch::new(2)]
            );
            simulation.finish_exactly();
        });
}

/// The relays have the key of epoch 2, and reach no collector until they have confirmed uploads
/// under it.
#[test]
fn restore_of_all_nodes_keeps_the_key_that_relays_have_for_the_next_epoch() {
    let mut simulation = start_cluster(true);
    simulation.run_into_epoch(0, 8000);
    let old_disks = NODES.map(|id| (id, simulation.copy_disk(id, FileCopy)));
    simulation.run_into_epoch(1, 15_000);
    for id in simulation.list_relays() {
        simulation.block_relay_links(id, 25_000, |address| match address {
            Address::Node(_) => [1.0; 2],
            _ => [0.0; 2],
        });
    }
    for (id, disk) in old_disks {
        simulation.replace_disk(id, disk, 100);
    }
    simulation.run_for(100);
    simulation.workload.revealed_keys.clear();
    simulation.run_for(6000);
    if simulation.has_cause(NODES[0], CauseCode::RecoveryNeeded) {
        simulation.recover_from_log(&[]);
    }
    simulation.run_into_epoch(2, 15_000);
    simulation.finish_exactly();
}

/// A copy from epoch 0 has the key of epoch 1, but not that of epoch 2, which relays get in epoch 1.
#[test]
fn restore_of_all_nodes_loses_nothing() {
    let cases = [
        (FileCopy, 0, false),
        (MountedSnapshot, 0, true),
        (BlockSnapshot, 1, false),
        (FileCopy, 1, true),
        (MountedSnapshot, 2, false),
        (FileCopy, 3, true),
    ];
    cases
        .into_par_iter()
        .for_each(|(method, epoch, has_relays)| {
            let mut simulation = start_cluster(has_relays);
            simulation.run_into_epoch(0, 8000);
            let old_disks = NODES.map(|id| (id, simulation.copy_disk(id, method)));
            if epoch > 0 {
                assert_eq!(simulation.register_metric("later"), Some(Ok(())));
            }
            simulation.run_into_epoch(epoch, 15_000);
            let expected = simulation.hosts[&NODES[0]]
                .process
                .as_ref()
                .unwrap()
                .view
                .clone();
            for (id, disk) in old_disks {
                simulation.replace_disk(id, disk, 100);
            }
            // All collectors share one cache here, which would outlive their restart.
            simulation.run_for(100);
            simulation.workload.revealed_keys.clear();
            simulation.run_for(6000);
            let is_key_in_use = epoch + u32::from(has_relays) > 1;
            assert_eq!(
                simulation.has_cause(NODES[0], CauseCode::RecoveryNeeded),
                is_key_in_use
            );
            if is_key_in_use {
                simulation.recover_from_log(&[]);
            }
            simulation.finish_exactly();
            let view = &simulation.hosts[&NODES[0]].process.as_ref().unwrap().view;
            assert_eq!(view.metrics, expected.metrics);
            if epoch > 0 {
                assert_eq!(
                    view.epochs[&Epoch::new(0)],
                    expected.epochs[&Epoch::new(0)],
                    "epoch 0 has closed again"
                );
            }
        });
}

#[test]
fn clients_go_on_in_an_epoch_whose_creation_the_survivor_has_missed() {
    [false, true].into_par_iter().for_each(|has_relays| {
        let mut simulation = start_cluster(has_relays);
        simulation.run_into_epoch(0, 10_000);
        let downtime_ms =
            simulation.scenario.schedule.start_ms(Epoch::new(2)) + 5000 - simulation.now_ms;
        for id in [NODES[0], NODES[3]] {
            simulation.inject_crash(id, downtime_ms + 100);
        }
        simulation.run_for(downtime_ms);
        for id in [NODES[1], NODES[2]] {
            simulation.inject_empty_disk(id, 100);
        }
        simulation.run_for(3000);
        simulation.recover_from_log(&[]);
        simulation.wait_for_new_commit();
        simulation.finish_exactly();
    });
}

#[test]
fn outage_of_the_store_delays_a_close_a_new_metric_and_an_epoch_without_a_logged_key() {
    let outages = [
        StoreOutage::Refused,
        StoreOutage::Hung,
        StoreOutage::ResponsesLost,
    ];
    outages.into_par_iter().for_each(|outage| {
        let mut simulation = start_cluster(false);
        simulation.run_into_epoch(0, 5000);
        simulation.store.outage = Some(outage);
        // The key of epoch 2 is not logged.
        simulation.run_into_epoch(2, 1000);
        // A node that starts now serves the reads of the earlier epochs.
        simulation.inject_crash(NODES[2], 100);
        simulation.run_until("every node is ready", 15_000, |own| own.are_all_ready());
        let epochs = simulation.fetch_status().unwrap().epochs;
        assert_eq!((epochs.len(), epochs[0].state), (2, EpochState::Closing));
        assert!(simulation.has_cause(NODES[0], CauseCode::FactsNotLogged));
        let result = simulation.register_metric("later");
        assert_eq!(result, Some(Err(Unavailable::UnloggedCommand.into())));
        simulation.store.outage = None;
        simulation.wait_for_new_commit();
        // The log catches up, and then suffices for a recovery.
        simulation.run_into_epoch(3, 15_000);
        simulation.erase_all_nodes();
        simulation.recover_from_log(&[]);
        simulation.finish_exactly();
    });
}

/// The relays keep the uploads of the outage.
#[test]
fn loss_of_all_nodes_during_an_outage_of_the_store_loses_no_upload() {
    [false, true].into_par_iter().for_each(|is_restored| {
        let mut simulation = Simulation::new(Scenario {
            relays: Some(RelayScenario {
                max_delay_ms: 1000,
                ..FLEET
            }),
            ..create_outage_scenario(150)
        });
        simulation.start_relays();
        simulation.run_sessions(10, 50);
        let old_disks = NODES.map(|id| (id, simulation.copy_disk(id, FileCopy)));
        simulation.store.outage = Some(StoreOutage::Refused);
        assert_eq!(simulation.run_sessions(60, 50), 60);
        simulation.run_for(60_000);
        assert!(simulation.count_waiting_reports() >= 60);
        for (id, disk) in old_disks {
            match is_restored {
                true => simulation.replace_disk(id, disk, 100),
                false => simulation.inject_empty_disk(id, 100),
            }
        }
        simulation.store.outage = None;
        simulation.run_for(3000);
        simulation.recover_from_log(&[]);
        simulation.run_until("the relays have delivered", 60_000, |own| {
            own.count_waiting_reports() == 0
        });
        simulation.finish_exactly();
    });
}

#[test]
fn lost_majority_that_returns_acknowledges_and_closes_nothing() {
    let lost_nodes = [NODES[1], NODES[2]];
    let mut simulation = start_without_readers(create_outage_scenario(60));
    simulation.run_for(8000);
    let lost_hosts = lost_nodes.map(|id| {
        simulation.inject_crash(id, 1000);
        (id, simulation.hosts.remove(&id).unwrap())
    });
    simulation.run_for(OUTAGE_MS);
    simulation.recover_from_log(&lost_nodes);
    simulation.wait_for_new_commit();
    assert!(!simulation.list_logged_keys("generations/").is_empty());

    // Only the lost majority runs, until after the grace period.
    let downtime_ms =
        simulation.scenario.schedule.close_ms(Epoch::new(0)) + 10_000 - simulation.now_ms;
    for id in [NODES[0], NODES[3]] {
        simulation.inject_crash(id, downtime_ms);
    }
    let (start_ms, snapshots) = (
        simulation.now_ms + 100,
        simulation.list_logged_keys("facts/"),
    );
    simulation.hosts.extend(lost_hosts);
    lost_nodes
        .into_iter()
        .for_each(|id| simulation.start_node(id));
    simulation.run_for(downtime_ms - 1000);
    assert_eq!(
        simulation.select_ready_process().map(|process| process.0),
        None
    );
    assert!((simulation.model.reports.iter()).all(|own| own.acknowledged_ms < Some(start_ms)));
    assert_eq!(simulation.list_logged_keys("facts/"), snapshots);
    assert!(simulation.model.closed_epochs.is_empty());

    // They learn of their removal, and mark nothing. The check of a close expects three nodes.
    simulation.model.closed_epochs.insert(Epoch::new(0));
    simulation.run_for(15_000);
    simulation.hosts.retain(|id, _| !lost_nodes.contains(id));
    simulation.wait_for_first_close();
    assert!(!simulation.is_incomplete(Epoch::new(0)));
    let process = simulation.select_ready_process().unwrap();
    let (_, rows) = simulation.read_results(process, Epoch::new(0));
    let (_, expected) =
        (simulation.model).compute_rows(Epoch::new(0), |own| own.acknowledged_ms.is_some());
    assert!(!expected.is_empty());
    crate::model::assert_at_least(
        &rows,
        &expected,
        "P1: an acknowledged report is not counted",
    );
}

#[test]
fn recovery_names_what_it_lacks_and_changes_nothing() {
    let mut simulation = start_cluster(false);
    simulation.run_into_epoch(0, 8000);
    simulation.erase_all_nodes();
    let expect_rejection = |simulation: &mut Simulation, command, expected: &str| {
        let result = simulation.send_command(NODES[0], command);
        let is_expected =
            matches!(&result, Some(Err(AdminError::Rejected(text))) if text.contains(expected));
        assert!(is_expected, "{result:?}, expected {expected:?}");
    };
    for recovery_key in [None, Some(RecoveryKey([8; 32]))] {
        let command = AdminCommand::Recover {
            lost_nodes: Vec::new(),
            recovery_key,
        };
        expect_rejection(&mut simulation, command, "recovery-key.json");
    }
    let command = create_recover_command(Vec::new());
    simulation.store.outage = Some(StoreOutage::Refused);
    expect_rejection(&mut simulation, command.clone(), "must read the report log");
    simulation.store.outage = None;

    let objects = std::mem::take(&mut simulation.store.memory.objects);
    expect_rejection(
        &mut simulation,
        command.clone(),
        "no report log has its snapshot",
    );
    simulation.store.memory.objects = objects.clone();
    let last_key = simulation.list_logged_keys("facts/").pop().unwrap();
    (simulation.store.memory.objects.get_mut(&last_key).unwrap()).truncate(40);
    expect_rejection(
        &mut simulation,
        command.clone(),
        &format!("{last_key} is damaged"),
    );
    simulation.store.memory.objects = objects;

    simulation.inject_crash(NODES[2], 8000);
    simulation.run_for(5000);
    expect_rejection(&mut simulation, command, "--lost-node 3");
    simulation.run_for(6000);
    simulation.recover_from_log(&[]);
    simulation.finish_exactly();
}

#[test]
fn log_has_no_key_in_plaintext_and_an_expiry_survives_old_copies() {
    let mut simulation = start_without_readers(create_outage_scenario(EPOCH_LENGTH_S));
    simulation.run_into_epoch(1, 10_000);
    let view = simulation.hosts[&NODES[0]]
        .process
        .as_ref()
        .unwrap()
        .view
        .clone();
    for key in [
        view.epochs[&Epoch::new(1)].hash_key,
        view.reserved_epochs[&Epoch::new(2)].hash_key,
    ] {
        let mut objects = simulation.store.memory.objects.values();
        assert!(objects.all(|object| memchr::memmem::find(object, &key).is_none()));
    }
    assert_eq!(simulation.list_logged_keys("epochs/2/keys/").len(), 1);
    assert_eq!(simulation.list_logged_keys("results/0/").len(), 3);

    let old_disks = NODES.map(|id| (id, simulation.copy_disk(id, MountedSnapshot)));
    let command = AdminCommand::ExpireResults(Epoch::new(0));
    assert_eq!(simulation.send_command(NODES[0], command), Some(Ok(())));
    simulation.run_for(2000);
    assert_eq!(simulation.list_logged_keys("results/0/"), [""; 0]);
    for (id, disk) in old_disks {
        simulation.replace_disk(id, disk, 100);
    }
    simulation.wait_for_status("epoch 0 has expired again", 15_000, |status| {
        status.epochs[0].epoch == Epoch::new(1)
    });
}

#[test]
fn recovery_marks_only_the_epoch_whose_key_or_stream_the_store_has_lost() {
    ["epochs/1/keys/", "epochs/1/log/"]
        .into_par_iter()
        .for_each(|prefix| {
            let mut simulation = start_without_readers(create_outage_scenario(120));
            simulation.run_into_epoch(1, 70_000);
            simulation.erase_all_nodes();
            (simulation.store.memory.objects).retain(|key, _| !key.starts_with(prefix));
            simulation.recover_from_log(&[]);
            simulation.wait_for_new_commit();
            simulation.wait_for_status("epoch 1 is marked", 15_000, |status| {
                status.epochs[1].is_incomplete
            });
            assert!(!simulation.is_incomplete(Epoch::new(0)));
        });
}

#[test]
fn cluster_neither_merges_nor_changes_the_log_of_another() {
    start_on_foreign_log(10, 60_000);
}

/// The other log has streams of the same epoch, which the replay must not take for damaged ones.
#[test]
fn foreign_log_with_the_same_open_epoch_marks_no_epoch() {
    [4000, 20_000]
        .into_par_iter()
        .for_each(|age_ms| start_on_foreign_log(EPOCH_LENGTH_S, age_ms));
}

/// Restarts one node at a time on the log of another cluster, and then on its own.
#[test]
fn rolling_restart_on_a_foreign_log_marks_nothing_and_writes_nothing_there() {
    let mut other = start_without_readers(Scenario {
        seed: 1,
        recovery_key: RecoveryKey([8; 32]),
        ..create_outage_scenario(120)
    });
    other.run_for(4000);
    let mut simulation = start_without_readers(create_outage_scenario(120));
    let other_objects = other.store.memory.objects.clone();
    simulation.store.foreign_memory = other.store.memory;
    simulation.run_into_epoch(0, 8000);
    for is_misconfigured in [true, false] {
        for id in NODES {
            simulation.inject_crash(id, 100);
            match is_misconfigured {
                true => simulation.store.misconfigured_nodes.insert(id),
                false => simulation.store.misconfigured_nodes.remove(&id),
            };
            simulation.run_for(7000);
        }
    }
    assert!(simulation.store.foreign_memory.objects == other_objects);
    simulation.finish_exactly();
}

/// Restarts all nodes on the log of a cluster that has run for `other_age_ms`, and then on their own.
fn start_on_foreign_log(other_epoch_length_s: u64, other_age_ms: u64) {
    let mut other = start_without_readers(Scenario {
        seed: 1,
        recovery_key: RecoveryKey([8; 32]),
        ..create_outage_scenario(other_epoch_length_s)
    });
    other.run_for(other_age_ms);
    let other_objects = other.store.memory.objects;
    let mut simulation = start_cluster(false);
    simulation.run_into_epoch(0, 8000);
    let swap_store = |simulation: &mut Simulation, objects| {
        NODES
            .into_iter()
            .for_each(|id| simulation.inject_crash(id, 500));
        simulation.run_for(100);
        std::mem::replace(&mut simulation.store.memory.objects, objects)
    };
    let own_objects = swap_store(&mut simulation, other_objects.clone());
    simulation.run_for(8000);
    assert!(simulation.has_cause(NODES[0], CauseCode::ReportLogForeign));
    let objects = swap_store(&mut simulation, own_objects);
    assert_eq!(
        Vec::from_iter(
            objects
                .keys()
                .filter(|key| !other_objects.contains_key(*key))
        ),
        [""; 0]
    );
    assert!(objects == other_objects);
    simulation.finish_exactly();
}

#[test]
fn copies_from_before_a_recovery_serve_nothing_until_another_one() {
    let mut simulation = start_cluster(false);
    simulation.run_into_epoch(0, 8000);
    let old_disks = NODES.map(|id| (id, simulation.copy_disk(id, MountedSnapshot)));
    simulation.erase_all_nodes();
    simulation.recover_from_log(&[]);
    simulation.wait_for_new_commit();
    for (id, disk) in old_disks {
        simulation.replace_disk(id, disk, 100);
    }
    simulation.run_for(6000);
    assert!(simulation.has_cause(NODES[0], CauseCode::RecoveryNeeded));
    assert!(simulation.select_ready_process().is_none());
    simulation.recover_from_log(&[]);
    simulation.finish_exactly();
}

#[test]
fn files_of_init_create_no_epoch_before_they_have_read_the_log() {
    let mut simulation = start_cluster(false);
    simulation.run_into_epoch(0, 8000);
    let initial_hosts = Simulation::new(simulation.scenario.clone()).hosts;
    for (id, host) in initial_hosts {
        simulation.replace_disk(id, host.disk.create_deep_copy(), 100);
    }
    simulation.store.outage = Some(StoreOutage::Refused);
    simulation.run_for(12_000);
    let verdicts = NODES.map(|id| simulation.fetch_status_from(id).unwrap_err());
    for code in [CauseCode::WitnessMissing, CauseCode::FactsNotLogged] {
        assert!(verdicts.iter().any(|own| own.find_cause(code).is_some()));
    }
    simulation.store.outage = None;
    simulation.run_for(2000);
    assert!(simulation.has_cause(NODES[0], CauseCode::RecoveryNeeded));
    simulation.recover_from_log(&[]);
    simulation.finish_exactly();
}

#[test]
fn old_copy_of_the_store_raises_a_gap_and_loses_its_closed_epochs_again() {
    let mut simulation = start_cluster(false);
    simulation.run_into_epoch(0, 20_000);
    let old_objects = simulation.store.memory.objects.clone();
    simulation.run_into_epoch(1, 10_000);
    assert!(!simulation.has_cause(NODES[0], CauseCode::ReportLogGap));
    simulation.store.memory.objects = old_objects;
    simulation.run_for(8000);
    assert!(simulation.has_cause(NODES[0], CauseCode::ReportLogGap));
    assert_eq!(simulation.list_logged_keys("epochs/0/"), [""; 0]);
    assert_eq!(simulation.list_logged_keys("results/0/").len(), 3);
    simulation.finish_exactly();
}

/// Two nodes restart together, and a full disk keeps one in its quarantine until the next epoch has a
/// gap. That epoch is younger than the start, so the disk cannot have forgotten any of it.
#[test]
fn gap_of_an_epoch_that_is_created_after_a_restart_marks_nothing() {
    (0..8).into_par_iter().for_each(|step| {
        let mut simulation = start_cluster(false);
        simulation.run_into_epoch(0, 12_000);
        for id in [NODES[0], NODES[2]] {
            simulation.inject_crash(id, 1000);
        }
        simulation.run_for(1000 + 200 * step);
        simulation.inject_full_disk(NODES[2], 25_000);
        simulation.run_into_epoch(1, 2000);
        simulation.roll_back_store();
        simulation.run_into_epoch(1, 15_000);
        assert!(!simulation.is_incomplete(Epoch::new(1)), "step={step}");
    });
}

/// Two of five nodes restart beside a gap, and a new node becomes a voter before they have caught up.
/// It has no replica at its first answer, but has lost none.
#[test]
fn node_that_joins_during_the_restart_of_a_minority_marks_nothing() {
    (0..4).into_par_iter().for_each(|step| {
        let mut scenario = Scenario {
            storage_node_count: 5,
            replication_factor: Some(5),
            ..create_cluster_scenario(false)
        };
        scenario.schedule.origin_s = Simulation::new(scenario.clone()).now_ms / 1000;
        let mut simulation = start_simulation(scenario);
        simulation.run_into_epoch(0, 5000);
        simulation.roll_back_store();
        for id in [NODES[1], NODES[3]] {
            simulation.inject_crash(id, 3000);
        }
        simulation.run_for(3000 + 10 * step);
        // This loses their first read of the metadata.
        for id in [NODES[1], NODES[3]] {
            simulation.block_links(id, 200, [1.0; 2]);
        }
        simulation.replace_node(NODES[0]);
        simulation.run_into_epoch(0, 25_000);
        assert!(!simulation.is_incomplete(Epoch::new(0)), "step={step}");
    });
}

/// All nodes restart before epoch 1 is created, and one reads no metadata until that epoch has a gap.
#[test]
fn peers_that_have_created_an_epoch_since_their_restart_mark_nothing() {
    (0..4).into_par_iter().for_each(|step| {
        let mut simulation = start_cluster(false);
        simulation.run_into_epoch(0, 10_000);
        for id in NODES {
            simulation.inject_crash(id, 1000);
        }
        simulation.run_for(1000 + 50 * step);
        simulation.block_links(NODES[1], 25_000, [1.0; 2]);
        simulation.run_into_epoch(1, 2000);
        simulation.roll_back_store();
        simulation.run_into_epoch(1, 20_000);
        assert!(!simulation.is_incomplete(Epoch::new(1)), "step={step}");
    });
}

/// The log shows that no epoch of the downtime has taken a report.
#[test]
fn recovery_long_after_the_loss_marks_no_epoch_of_the_downtime() {
    let mut simulation = start_cluster(false);
    simulation.run_into_epoch(0, 10_000);
    simulation.erase_all_nodes();
    simulation.run_into_epoch(5, 10_000);
    simulation.recover_from_log(&[]);
    simulation.wait_for_new_commit();
    simulation.finish_exactly();
}
