//! The operator's recovery after a majority of replicas is lost.
//!
//! These clusters have no report log. `log_replay` and `logged_facts` test the recovery with one.

use std::path::Path;

use asterism_cluster::Event;
use asterism_cluster_api::{AdminCommand, AdminError, CauseCode, EpochState, NodeId};
use asterism_protocol::Epoch;
use asterism_storage::Disk;
use rand::RngExt;
use rayon::prelude::*;

use super::create_scenario;
use crate::faults::recovery::OUTAGE_MS;
use crate::faults::recovery::create_recover_command;
use crate::model::assert_at_least;
use crate::simulation::{Host, Simulation, create_member};
use crate::{Profile, Scenario, start_simulation};

pub(super) const SURVIVOR: NodeId = NodeId(1);
pub(super) const VICTIMS: [NodeId; 2] = [NodeId(2), NodeId(3)];
const EPOCH: Epoch = Epoch::new(0);
/// A replica that keeps up has every report that was acknowledged this long ago.
const REPLICATION_DELAY_MS: u64 = 500;

/// The state of the surviving node when the others lose their data.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Survivor {
    Current,
    Restarted,
    Down,
    Partitioned,
    CatchingUp,
}

pub(super) fn start_without_log(seed: u64, storage_node_count: u16, length_s: u64) -> Simulation {
    start_cluster(false, seed, storage_node_count, length_s)
}

pub(super) fn run_with_and_without_log(run_test: impl Fn(bool) + Sync + Send) {
    [false, true].into_par_iter().for_each(run_test);
}

pub(super) fn start_cluster(
    has_report_log: bool,
    seed: u64,
    storage_node_count: u16,
    length_s: u64,
) -> Simulation {
    let Scenario {
        tuning,
        shard_count,
        ..
    } = Scenario::from_seed(seed);
    let mut scenario = Scenario {
        seed,
        profile: Profile::Overlapping,
        storage_node_count,
        replication_factor: (storage_node_count > 3).then_some(3),
        tuning,
        shard_count,
        has_report_log,
        ..create_scenario(length_s, 1)
    };
    scenario.schedule.origin_s = Simulation::new(scenario.clone()).now_ms / 1000;
    let mut simulation = start_simulation(scenario);
    simulation.model.is_log_complete = has_report_log;
    (0..3).for_each(|_| simulation.send_new_reports());
    let duration_ms = simulation.rng.random_range(3000..6000);
    simulation.run_for(duration_ms);
    simulation
}

impl Simulation {
    fn expect_rejection(&mut self, command: AdminCommand, expected: &str) {
        let outcome = self.send_command(SURVIVOR, command);
        assert!(
            matches!(&outcome, Some(Err(AdminError::Rejected(reason))) if reason.contains(expected)),
            "{outcome:?}"
        );
    }

    fn damage_epoch_logs(&mut self, id: NodeId) {
        self.damage_logs(id, "epochs");
    }

    /// Restarts `id` with damage at the start of each log below `directory`.
    pub(super) fn damage_logs(&mut self, id: NodeId, directory: &str) {
        self.inject_crash(id, 100);
        self.faults.damaged_nodes.push(id);
        let disk = &self.hosts[&id].disk;
        let paths = disk.list_files(Path::new(directory)).unwrap();
        for path in paths
            .iter()
            .filter(|path| path.parent().unwrap().ends_with("log"))
        {
            if !path.ends_with("synced") && disk.open_file(path).unwrap().get_size().unwrap() > 0 {
                disk.flip_bit(path, 0).unwrap();
            }
        }
    }

    pub(super) fn is_incomplete(&mut self, epoch: Epoch) -> bool {
        let status = self.fetch_status().unwrap();
        let mut epochs = status.epochs.iter();
        epochs.any(|entry| entry.epoch == epoch && entry.is_incomplete)
    }

    /// Checks that the reports from before `time_ms` count, or with a log all. Then every client sends
    /// its reports again, so the final counts must be exact. Returns false if the epoch refuses them.
    fn check_recovered_epoch(&mut self, time_ms: u64) -> bool {
        self.run_until("every node is ready", 30_000, |simulation| {
            simulation.are_all_ready()
        });
        assert_eq!(self.is_incomplete(EPOCH), !self.scenario.has_report_log);
        let time_ms = match self.scenario.has_report_log {
            true => self.now_ms,
            false => time_ms,
        };
        self.wait_for_status("no rebuild runs", 30_000, |status| {
            status.epochs[0].rebuild_percent.is_none()
        });
        let replay_ms = self.now_ms + 8000;
        self.run_for(8000);
        let process = self.select_ready_process().unwrap();
        let (_, rows) = self.read_results(process, EPOCH);
        let (_, expected) = self.model.compute_rows(EPOCH, |tracked| {
            tracked
                .acknowledged_ms
                .is_some_and(|acknowledged_ms| acknowledged_ms < time_ms)
        });
        let mut reports = self.model.reports.iter();
        let takes_reports = reports.any(|tracked| tracked.acknowledged_ms > Some(replay_ms - 1000));
        let causes = self.fetch_status().unwrap().health.causes;
        let is_stopped = causes
            .iter()
            .any(|cause| cause.has_code(CauseCode::EpochStopped));
        assert_eq!(is_stopped, !takes_reports);
        if takes_reports {
            assert_at_least(&rows, &expected, "a report of the survivor is not counted");
        } else {
            self.model.stopped_epochs.insert(EPOCH);
        }
        for index in 0..self.model.reports.len() {
            self.schedule_attempt(index as u64 % 5000, index..index + 1);
        }
        takes_reports
    }

    /// Ends the run after the next epoch has taken reports.
    fn finish_after_next_epoch(mut self) {
        let next_epoch = Epoch::new(self.scenario.schedule.epoch_at(self.now_ms).number() + 1);
        self.run_for(self.scenario.schedule.start_ms(next_epoch) + 2000 - self.now_ms);
        let last_acknowledged = self
            .model
            .reports
            .iter()
            .rfind(|tracked| tracked.acknowledged_ms.is_some());
        assert_eq!(last_acknowledged.unwrap().report.epoch, next_epoch);
        assert!(!self.is_incomplete(next_epoch));
        self.finish_run();
    }
}

/// Returns whether the epoch continues after the recovery.
fn lose_majority(
    has_report_log: bool,
    seed: u64,
    storage_node_count: u16,
    survivor: Survivor,
) -> bool {
    let mut simulation = start_cluster(has_report_log, seed, storage_node_count, 70);
    let mut victims = simulation.fetch_status().unwrap().epochs[0].shards[0]
        .replicas
        .clone();
    victims.retain(|&id| id != SURVIVOR);
    assert_eq!(victims.len(), 2);
    let time_ms = simulation.now_ms - REPLICATION_DELAY_MS;
    let lag_ms = simulation.rng.random_range(100..5000);
    match survivor {
        Survivor::Current => {}
        Survivor::Restarted => simulation.inject_crash(SURVIVOR, 100),
        Survivor::Down => {
            simulation.inject_crash(SURVIVOR, lag_ms + 100);
            simulation.run_for(lag_ms);
        }
        Survivor::Partitioned => {
            simulation.block_links(SURVIVOR, lag_ms + 100, [1.0, 1.0]);
            simulation.run_for(lag_ms);
        }
        Survivor::CatchingUp => {
            simulation.network.bytes_per_ms.insert(SURVIVOR, 100);
            simulation.block_links(SURVIVOR, 3000, [1.0, 1.0]);
            simulation.run_for(3000 + lag_ms / 2);
        }
    }
    for id in victims {
        match simulation.rng.random() {
            true => simulation.inject_empty_disk(id, 100),
            false => simulation.damage_epoch_logs(id),
        }
    }
    simulation.network.bytes_per_ms.clear();
    simulation.run_outage();
    let id = NodeId(simulation.rng.random_range(1..=storage_node_count + 1));
    if simulation.rng.random_ratio(1, 3) {
        // A power loss of the survivor interrupts the first command.
        let delay_ms = simulation.rng.random_range(0..3000);
        simulation.schedule_event(delay_ms, |simulation| {
            simulation.inject_crash(SURVIVOR, 100);
            simulation.hosts[&SURVIVOR].disk.lose_power();
        });
        simulation.workload.revealed_keys.clear();
        let process = simulation.hosts[&SURVIVOR].process.as_ref().unwrap().id;
        let command = create_recover_command(Vec::new());
        simulation.schedule_input(process, 0, Event::ExecuteCommand(command, Box::new(drop)));
        simulation.run_for(delay_ms + 1000);
    }
    simulation.run_recovery(id, &[]);
    let takes_reports = simulation.check_recovered_epoch(time_ms);
    simulation.finish_after_next_epoch();
    takes_reports
}

/// Returns the number of seeds whose epoch continues.
fn run_seeds(seed_count: u64, storage_node_count: u16, survivor: Survivor) -> u64 {
    let seed_count =
        std::env::var("RECOVERY_SEED_COUNT").map_or(seed_count, |count| count.parse().unwrap());
    let run_seed = |seed| {
        std::panic::catch_unwind(|| {
            u64::from(lose_majority(false, seed, storage_node_count, survivor))
        })
        .unwrap_or_else(|_| panic!("seed={seed} {survivor:?}"))
    };
    let continued_count = (0..seed_count).into_par_iter().map(run_seed).sum();
    println!(
        "{storage_node_count} nodes, {survivor:?}: {continued_count} of {seed_count} epochs continue"
    );
    continued_count
}

#[test]
fn epoch_continues_with_exact_counts_from_a_survivor_that_stopped_at_one_moment() {
    for survivor in [Survivor::Current, Survivor::Restarted, Survivor::Down] {
        assert!(run_seeds(3, 3, survivor) >= 3, "{survivor:?}");
    }
}

#[test]
fn survivor_that_contradicts_other_shards_never_doubles_a_count() {
    run_seeds(3, 3, Survivor::CatchingUp);
    run_seeds(3, 4, Survivor::Down);
    // All collectors share one key cache here, so this one logs row numbers that its node lacks.
    run_seeds(3, 3, Survivor::Partitioned);
}

#[test]
fn lost_shards_continue_beside_shards_that_kept_their_majority() {
    assert!(run_seeds(3, 6, Survivor::Current) >= 3);
}

#[test]
fn epoch_with_a_log_continues_unmarked_from_any_survivor() {
    use Survivor::{CatchingUp, Current, Down, Partitioned, Restarted};
    let cases = [
        (3, Current),
        (3, Restarted),
        (3, Down),
        (3, CatchingUp),
        (3, Partitioned),
        (4, Down),
        (6, Current),
    ];
    (cases.into_par_iter().enumerate()).for_each(|(seed, (node_count, survivor))| {
        assert!(
            lose_majority(true, seed as u64, node_count, survivor),
            "{survivor:?}"
        );
    });
}

#[test]
fn nodes_that_are_down_must_be_declared_lost_and_stay_fenced() {
    run_with_and_without_log(|has_report_log| {
        let mut simulation = start_cluster(has_report_log, 0, 3, 90);
        simulation.inject_crash(SURVIVOR, 2000);
        let time_ms = simulation.now_ms - REPLICATION_DELAY_MS;
        simulation.run_for(1900);
        VICTIMS
            .into_iter()
            .for_each(|id| simulation.inject_crash(id, 1_000));
        let lost_hosts = VICTIMS.map(|id| (id, simulation.hosts.remove(&id).unwrap()));
        simulation.run_outage();
        for (lost_nodes, expected) in [
            (vec![], "recover --lost-node 2 --lost-node 3 --yes"),
            (vec![NodeId(2)], "recover --lost-node 2 --lost-node 3 --yes"),
            (vec![NodeId(2), NodeId(3), NodeId(4)], "node 4 is up"),
            (
                vec![NodeId(2), NodeId(3), NodeId(9)],
                "node 9 was never a member",
            ),
        ] {
            simulation.expect_rejection(create_recover_command(lost_nodes), expected);
        }
        simulation.run_recovery(SURVIVOR, &VICTIMS);
        for id in [NodeId(5), NodeId(6)] {
            let command = AdminCommand::AddNode(create_member(id, true));
            assert_eq!(simulation.send_command(SURVIVOR, command), Some(Ok(())));
            simulation
                .hosts
                .insert(id, Host::new(true, &mut simulation.rng));
            simulation.start_node(id);
        }
        assert!(simulation.check_recovered_epoch(time_ms));

        // Together they are a majority of the old configuration, with longer logs than the survivor had.
        simulation.hosts.extend(lost_hosts);
        VICTIMS.into_iter().for_each(|id| simulation.start_node(id));
        simulation.run_for(15_000);
        for id in VICTIMS {
            let host = simulation.hosts.remove(&id).unwrap();
            assert!(!host.is_ready());
            assert_eq!(host.disk.list_files(Path::new("epochs")).unwrap().len(), 0);
        }
        simulation.finish_after_next_epoch();
    });
}

#[test]
fn recovery_continues_beside_a_copy_that_waits_for_the_lost_node() {
    let mut simulation = start_without_log(0, 3, 90);
    simulation.inject_crash(VICTIMS[1], 600_000);
    simulation.hosts.remove(&VICTIMS[1]);
    let time_ms = simulation.now_ms - REPLICATION_DELAY_MS;
    simulation.inject_moved_directory(VICTIMS[0], 100);
    simulation.run_outage();
    simulation.run_recovery(SURVIVOR, &VICTIMS[1..]);
    assert!(simulation.check_recovered_epoch(time_ms));
}

#[test]
fn forced_close_counts_the_reports_of_the_survivor() {
    let mut simulation = start_without_log(2, 3, 20);
    simulation.stop_faults();
    simulation.run_for(1000);
    // The clients' late and repeated attempts are still due.
    VICTIMS
        .into_iter()
        .for_each(|id| simulation.damage_epoch_logs(id));
    simulation.run_for(3000);
    simulation.expect_rejection(AdminCommand::ForceClose(EPOCH), "has not ended");
    simulation.run_for(20_000);
    simulation.inject_crash(VICTIMS[0], 4000);
    simulation.run_for(2000);
    simulation.expect_rejection(AdminCommand::ForceClose(EPOCH), "--lost-node 2");
    simulation.run_for(5000);
    assert_eq!(
        simulation.send_command(SURVIVOR, AdminCommand::ForceClose(EPOCH)),
        Some(Ok(()))
    );
    simulation.run_recovery(SURVIVOR, &[]);
    simulation.finish_run();
}

#[test]
fn result_files_with_one_copy_and_a_missed_epoch_are_recovered() {
    run_with_and_without_log(|has_report_log| {
        let mut simulation = start_cluster(has_report_log, 3, 3, 15);
        simulation.wait_for_status("epoch 0 is closed", 20_000, |status| {
            status.epochs[0].state == EpochState::Closed
                && status.epochs[0].tolerated_failure_count == 2
        });
        // The survivor misses the creation of epoch 2, which starts 30 s after the origin.
        let loss_ms = simulation.scenario.schedule.start_ms(Epoch::new(2)) + 1000;
        simulation.inject_crash(SURVIVOR, loss_ms + 100 - simulation.now_ms);
        simulation.run_for(loss_ms - simulation.now_ms);
        simulation.inject_crash(NodeId(4), 100);
        VICTIMS
            .into_iter()
            .for_each(|id| simulation.inject_empty_disk(id, 100));
        simulation.run_outage();
        simulation.model.stopped_epochs.extend(
            [1, 2]
                .map(Epoch::new)
                .into_iter()
                .filter(|_| !has_report_log),
        );
        simulation.run_recovery(SURVIVOR, &[]);
        simulation.run_until("every node is ready", 30_000, |simulation| {
            simulation.are_all_ready()
        });
        assert_eq!(
            [0, 1, 2].map(|epoch| simulation.is_incomplete(Epoch::new(epoch))),
            [false, !has_report_log, !has_report_log]
        );
        simulation.finish_after_next_epoch();
    });
}

#[test]
fn epoch_closes_although_a_shard_has_no_survivor() {
    run_with_and_without_log(|has_report_log| {
        let mut simulation = start_cluster(has_report_log, 4, 7, 40);
        let holders = simulation.fetch_status().unwrap().epochs[0].shards[0]
            .replicas
            .clone();
        for &id in &holders {
            simulation.inject_crash(id, 100);
            simulation.hosts.remove(&id);
        }
        simulation.run_outage();
        simulation.run_recovery(NodeId(8), &holders);
        assert_eq!(simulation.check_recovered_epoch(0), has_report_log);
        simulation.finish_after_next_epoch();
    });
}

#[test]
fn result_file_without_a_copy_is_given_up_only_by_a_forced_close() {
    let mut simulation = start_without_log(5, 3, 15);
    simulation.run_for(20_000);
    assert_eq!(
        simulation.send_command(SURVIVOR, AdminCommand::ForceClose(EPOCH)),
        Some(Ok(()))
    );
    for id in [SURVIVOR].into_iter().chain(VICTIMS) {
        simulation.inject_crash(id, 100);
        let disk = &simulation.hosts[&id].disk;
        disk.remove_file(&disk.list_files(Path::new("results/0")).unwrap()[0])
            .unwrap();
    }
    simulation.run_outage();
    simulation.run_recovery(SURVIVOR, &[]);
    assert!(!simulation.is_incomplete(EPOCH));
    assert_eq!(
        simulation.send_command(SURVIVOR, AdminCommand::ForceClose(EPOCH)),
        Some(Ok(()))
    );
    assert!(simulation.is_incomplete(EPOCH));
    let process = simulation.select_ready_process().unwrap();
    assert_ne!(simulation.read_results(process, EPOCH).1.len(), 0);
}

#[test]
fn node_with_the_last_copy_of_a_result_file_can_be_declared_lost() {
    let mut simulation = start_without_log(5, 3, 15);
    simulation.run_for(20_000);
    simulation.inject_crash(VICTIMS[1], 100);
    simulation.hosts.remove(&VICTIMS[1]);
    let lost_nodes = vec![VICTIMS[1]];
    simulation.run_for(3000);
    simulation.expect_rejection(create_recover_command(lost_nodes), "node remove 3");
    for id in [SURVIVOR, VICTIMS[0]] {
        simulation.inject_crash(id, 100);
        let disk = &simulation.hosts[&id].disk;
        disk.remove_file(&disk.list_files(Path::new("results/0")).unwrap()[0])
            .unwrap();
    }
    simulation.run_outage();
    simulation.expect_rejection(AdminCommand::ForceClose(EPOCH), "recover --lost-node 3");
    simulation.run_recovery(SURVIVOR, &[VICTIMS[1]]);
    let outcome = simulation.send_command(SURVIVOR, AdminCommand::ForceClose(EPOCH));
    assert_eq!(outcome, Some(Ok(())));
    assert!(simulation.is_incomplete(EPOCH));
    simulation.run_for(5000);
    let health = simulation.fetch_status().unwrap().health;
    assert_eq!(health.find_cause(CauseCode::ResultsUnavailable), None);
    assert!(health.find_cause(CauseCode::RedundancyReduced).is_some());
}

#[test]
fn original_disks_that_return_after_the_recovery_are_rebuilt() {
    run_with_and_without_log(|has_report_log| {
        let mut simulation = start_cluster(has_report_log, 1, 3, 80);
        simulation.inject_crash(SURVIVOR, 2000);
        let time_ms = simulation.now_ms - REPLICATION_DELAY_MS;
        simulation.run_for(1900);
        let disks = VICTIMS.map(|id| (id, simulation.hosts[&id].disk.clone()));
        VICTIMS
            .into_iter()
            .for_each(|id| simulation.inject_empty_disk(id, 100));
        simulation.run_outage();
        simulation.run_recovery(SURVIVOR, &[]);
        assert!(simulation.check_recovered_epoch(time_ms));
        simulation.run_for(8000);
        for (id, disk) in disks {
            simulation.replace_disk(id, disk, 100);
        }
        simulation.run_outage();
        // The swap has erased the replicas that were rebuilt.
        simulation.run_recovery(SURVIVOR, &[]);
        assert!(simulation.check_recovered_epoch(simulation.now_ms - 2 * OUTAGE_MS));
        simulation.finish_after_next_epoch();
    });
}

#[test]
fn result_file_of_a_replica_that_the_recovery_replaced_is_no_divergence() {
    let mut simulation = start_without_log(3, 3, 15);
    let close_ms = simulation.scenario.schedule.close_ms(EPOCH);
    simulation.run_for(close_ms - 5000 - simulation.now_ms);
    simulation.inject_crash(SURVIVOR, 100);
    let survivor_host = simulation.hosts.remove(&SURVIVOR).unwrap();
    let disk = simulation.hosts[&VICTIMS[0]].disk.clone();
    let list_results = || disk.list_files(Path::new("results/0")).unwrap();
    while list_results().is_empty() {
        assert!(
            simulation.now_ms < close_ms + 10_000,
            "no result is written"
        );
        simulation.run_for(1);
    }
    let old_path = list_results().remove(0);
    VICTIMS
        .into_iter()
        .for_each(|id| simulation.damage_epoch_logs(id));
    simulation.hosts.insert(SURVIVOR, survivor_host);
    simulation.start_node(SURVIVOR);
    simulation.run_outage();
    assert!(list_results().contains(&old_path));
    simulation.run_recovery(SURVIVOR, &[]);
    simulation.run_until("the old result file is removed", 30_000, |_| {
        !list_results().contains(&old_path)
    });
    simulation.run_for(3000);
    assert!(simulation.is_incomplete(EPOCH));
    let health = simulation.fetch_status().unwrap().health;
    assert_eq!(health.find_cause(CauseCode::ResultDiverged), None);
}

#[test]
fn destroyed_metadata_directory_on_a_majority_costs_no_shard() {
    run_with_and_without_log(|has_report_log| {
        fn overwrite_files(disk: &dyn Disk, byte: u8) {
            for path in disk.list_files(Path::new("metadata")).unwrap() {
                let file = disk.open_file(&path).unwrap();
                let content = vec![byte; file.get_size().unwrap() as usize];
                file.write_at(0, &content).unwrap();
            }
        }
        let faults: [fn(&dyn Disk); 3] = [
            |disk| overwrite_files(disk, 0xa5),
            |disk| overwrite_files(disk, 0),
            |disk| disk.remove_directory(Path::new("metadata")).unwrap(),
        ];
        faults.into_par_iter().for_each(|destroy_directory| {
            let mut simulation = start_cluster(has_report_log, 0, 3, 60);
            for id in VICTIMS {
                simulation.inject_crash(id, 100);
                simulation.faults.damaged_nodes.push(id);
                destroy_directory(&simulation.hosts[&id].disk);
            }
            simulation.run_for(OUTAGE_MS);
            simulation.run_recovery(SURVIVOR, &[]);
            simulation.run_for(5000);
            // The victims have restarted together.
            assert_eq!(simulation.is_incomplete(EPOCH), !has_report_log);
            if !has_report_log {
                super::rollbacks::acknowledge_unverified_disks(&mut simulation);
            }
            simulation.finish_after_next_epoch();
        });
    });
}
