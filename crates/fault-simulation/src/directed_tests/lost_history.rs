//! A recovery from a survivor that has missed the start or the close of epochs. Only a cluster
//! without a report log needs a backup of its results. `logged_facts` has further faults with one.

use std::path::{Path, PathBuf};

use asterism_cluster_api::{AdminCommand, CauseCode, EpochState, NodeId, Refusal};
use asterism_protocol::{Epoch, Metric};
use asterism_storage::Disk;

use super::recovery::{
    SURVIVOR, VICTIMS, run_with_and_without_log, start_cluster, start_without_log,
};
use super::{create_scenario, create_scenario_without_log};
use crate::Scenario;
use crate::model::Rows;
use crate::simulation::Simulation;

const COLLECTOR: NodeId = NodeId(4);

impl Simulation {
    fn run_to(&mut self, time_ms: u64) {
        self.run_for(time_ms - self.now_ms);
    }

    /// Stops every node with a copy of the metadata but the victims, until `time_ms`.
    fn stop_survivors_until(&mut self, time_ms: u64) {
        for id in [SURVIVOR, COLLECTOR] {
            self.inject_crash(id, time_ms - self.now_ms + 100);
        }
        self.run_to(time_ms);
    }

    fn lose_victims(&mut self) {
        for id in VICTIMS {
            self.inject_crash(id, 1000);
            self.hosts.remove(&id);
        }
        // The checks of these span the lost history.
        self.model.closed_epochs.extend((0..100).map(Epoch::new));
        self.run_outage();
        self.run_recovery(SURVIVOR, &VICTIMS);
    }

    fn read_epoch_rows(&mut self, epoch: Epoch) -> Rows {
        let process = self.select_ready_process().unwrap();
        self.read_results(process, epoch).1
    }

    fn back_up_results(&self, id: NodeId) -> Vec<(PathBuf, Vec<u8>)> {
        let disk = &self.hosts[&id].disk;
        let paths = disk.list_files(Path::new("results")).unwrap().into_iter();
        let files = paths.map(|path| {
            let file = disk.open_file(&path).unwrap();
            let mut content = vec![0; file.get_size().unwrap() as usize];
            file.read_at(0, &mut content).unwrap();
            (path, content)
        });
        files.collect()
    }

    fn restore_results(&mut self, id: NodeId, files: &[(PathBuf, Vec<u8>)]) {
        self.inject_crash(id, 100);
        let disk = &self.hosts[&id].disk;
        for (path, content) in files {
            disk.create_directory(path.parent().unwrap()).unwrap();
            disk.create_file(path)
                .unwrap()
                .write_at(0, content)
                .unwrap();
        }
    }

    fn wait_for_closed_state(&mut self, epoch: Epoch) {
        self.wait_for_status("the epoch is closed", 120_000, |status| {
            (status.epochs.iter()).any(|own| own.epoch == epoch && own.state == EpochState::Closed)
        });
    }
}

/// The survivor has shards of epoch 0, gets empty ones of epoch 10, and none of epoch 2.
#[test]
fn missed_epochs_are_marked_and_get_their_results_from_a_backup() {
    let mut simulation = start_without_log(1, 3, 12);
    let (schedule, epochs) = (simulation.scenario.schedule, [0, 2, 10].map(Epoch::new));
    for id in [SURVIVOR, COLLECTOR] {
        simulation.inject_crash(
            id,
            schedule.start_ms(Epoch::new(13)) + 100 - simulation.now_ms,
        );
    }
    simulation.wait_for_closed_state(Epoch::new(5));
    simulation.wait_for_closed_state(Epoch::new(10));
    simulation.run_for(1000);
    let expected = epochs.map(|epoch| simulation.read_epoch_rows(epoch));
    let backup = simulation.back_up_results(VICTIMS[0]);
    simulation.run_to(schedule.start_ms(Epoch::new(13)));
    simulation.lose_victims();
    for (epoch, expected) in epochs.into_iter().zip(&expected) {
        simulation.wait_for_closed_state(epoch);
        assert!(simulation.is_incomplete(epoch), "epoch {epoch}");
        assert_ne!(&simulation.read_epoch_rows(epoch), expected);
    }
    let status = simulation.fetch_status().unwrap();
    assert_eq!(status.epochs[10].pending_deletions, VICTIMS);
    // The second start finds the files that the backup has replaced.
    for _ in 0..2 {
        simulation.restore_results(SURVIVOR, &backup);
        simulation.run_for(15_000);
        assert!(epochs.map(|epoch| simulation.read_epoch_rows(epoch)) == expected);
        let health = simulation.fetch_status().unwrap().health;
        assert_eq!(health.find_cause(CauseCode::ResultDiverged), None);
        assert!(health.find_cause(CauseCode::RedundancyReduced).is_some());
    }
}

#[test]
fn holder_with_older_metadata_serves_no_replaced_result_file() {
    let mut simulation = start_without_log(1, 3, 12);
    for id in [SURVIVOR, COLLECTOR] {
        simulation.inject_crash(id, 15_100);
    }
    simulation.run_for(14_000);
    let process = simulation.select_ready_process().unwrap();
    let expected = simulation.read_results(process, Epoch::new(0));
    let backup = simulation.back_up_results(VICTIMS[0]);
    for id in VICTIMS {
        simulation.inject_empty_disk(id, 1000);
    }
    simulation.run_outage();
    simulation.run_recovery(SURVIVOR, &[]);
    simulation.run_for(15_000);
    simulation.restore_results(VICTIMS[0], &backup);
    let is_restored = |simulation: &Simulation, id| {
        let process = simulation.hosts[&id].process.as_ref();
        let view = process.and_then(|process| process.view.epochs.get(&Epoch::new(0)));
        view.is_some_and(|view| view.restored_shard_count > Some(0))
    };
    // The holder gets each version of the metadata later than the leader and the collector.
    let leader = simulation
        .fetch_status_from(COLLECTOR)
        .unwrap()
        .metadata
        .leader;
    let mut holders = [VICTIMS[1], SURVIVOR].into_iter();
    let holder = holders.find(|&id| Some(id) != leader).unwrap();
    simulation.network.bytes_per_ms.insert(holder, 100);
    let deadline_ms = simulation.now_ms + 30_000;
    while !(simulation.hosts.keys()).any(|&id| is_restored(&simulation, id)) {
        assert!(simulation.now_ms < deadline_ms, "no file is restored");
        simulation.run_for(1);
    }
    assert!(!is_restored(&simulation, holder));
    simulation.inject_pause(holder, 1000);
    simulation.network.bytes_per_ms.clear();
    simulation.run_for(300);
    assert!(is_restored(&simulation, COLLECTOR));
    let process = simulation.hosts[&COLLECTOR].process.as_ref().unwrap().id;
    assert!(simulation.read_results(process, Epoch::new(0)) == expected);
}

#[test]
fn truncated_backup_replaces_no_result_file() {
    let mut simulation = start_without_log(1, 3, 12);
    simulation.stop_survivors_until(simulation.now_ms + 14_000);
    let mut backup = simulation.back_up_results(VICTIMS[0]);
    assert!(!backup.is_empty());
    for (_, content) in &mut backup {
        content.truncate(content.len() / 2);
    }
    simulation.lose_victims();
    simulation.wait_for_closed_state(Epoch::new(0));
    simulation.run_for(3000);
    let expected = simulation.read_epoch_rows(Epoch::new(0));
    assert!(!expected.is_empty());
    let own_files = simulation.back_up_results(SURVIVOR);
    backup.retain(|(path, _)| own_files.iter().all(|(own_path, _)| own_path != path));
    simulation.restore_results(SURVIVOR, &backup);
    simulation.run_for(15_000);
    assert_eq!(simulation.read_epoch_rows(Epoch::new(0)), expected);
}

#[test]
fn restored_result_files_take_effect_after_a_transient_read_error() {
    let mut simulation = start_without_log(1, 3, 100);
    simulation.run_for(90_000);
    simulation.stop_survivors_until(simulation.now_ms + 14_000);
    let backup = simulation.back_up_results(VICTIMS[0]);
    simulation.lose_victims();
    simulation.wait_for_closed_state(Epoch::new(0));
    simulation.run_for(3000);
    let incomplete_rows = simulation.read_epoch_rows(Epoch::new(0));
    simulation.restore_results(SURVIVOR, &backup);
    let disk = simulation.hosts[&SURVIVOR].disk.clone();
    (backup.iter()).for_each(|(path, _)| disk.fail_reads(path).unwrap());
    simulation.run_for(15_000);
    (backup.iter()).for_each(|(path, _)| disk.restore_reads(path).unwrap());
    simulation.run_for(30_000);
    let health = simulation.fetch_status().unwrap().health;
    assert_eq!(health.find_cause(CauseCode::ResultDiverged), None);
    assert!(backup.iter().all(|(path, _)| disk.open_file(path).is_ok()));
    assert_ne!(simulation.read_epoch_rows(Epoch::new(0)), incomplete_rows);
}

#[test]
fn epoch_whose_close_is_lost_takes_no_late_report() {
    run_with_and_without_log(|has_log| {
        let mut simulation = start_cluster(has_log, 1, 3, 600);
        simulation.stop_faults();
        // The survivor confirms this downtime only after 36 s, so the epoch returns to its grace period.
        simulation.stop_survivors_until(simulation.now_ms + 3_900_000);
        simulation.lose_victims();
        simulation.run_until("the survivor is ready", 15_000, |own| own.are_all_ready());
        let view = &simulation.hosts[&SURVIVOR].process.as_ref().unwrap().view;
        let expected = if has_log {
            Refusal::EpochClosed
        } else {
            Refusal::EpochStopped
        };
        assert_eq!(
            view.check_direct_report(Epoch::new(0)),
            Err(expected(Epoch::new(0)))
        );
    });
}

#[test]
fn epoch_that_the_slow_clock_of_the_survivor_hides_is_marked_unless_it_is_logged() {
    run_with_and_without_log(|has_log| {
        let mut simulation = start_cluster(has_log, 2, 3, 100);
        let schedule = simulation.scenario.schedule;
        simulation.stop_survivors_until(schedule.start_ms(Epoch::new(1)) + 3000);
        for id in [SURVIVOR, COLLECTOR] {
            simulation.get_host_mut(id).clock_offset_ms = -90_000;
        }
        simulation.lose_victims();
        for id in [SURVIVOR, COLLECTOR] {
            simulation.get_host_mut(id).clock_offset_ms = 0;
        }
        simulation.run_to(schedule.start_ms(Epoch::new(2)) + 3000);
        let marks = [0, 1, 2].map(|epoch| simulation.is_incomplete(Epoch::new(epoch)));
        assert_eq!(marks, [!has_log, !has_log, false]);
    });
}

#[test]
fn fast_clock_during_a_recovery_does_not_cost_the_grace_period() {
    run_with_and_without_log(|has_log| {
        let mut simulation = start_cluster(has_log, 2, 3, 100);
        let schedule = simulation.scenario.schedule;
        simulation.stop_faults();
        simulation.stop_survivors_until(simulation.now_ms + 3000);
        simulation.get_host_mut(COLLECTOR).clock_offset_ms = 200_000;
        simulation.lose_victims();
        simulation.get_host_mut(COLLECTOR).clock_offset_ms = 0;
        simulation.run_to(schedule.start_ms(Epoch::new(1)) + 1000);
        let view = &simulation.hosts[&SURVIVOR].process.as_ref().unwrap().view;
        assert_eq!(view.check_direct_report(Epoch::new(0)), Ok(()));
    });
}

#[test]
fn fast_clock_during_a_recovery_in_the_grace_period_does_not_cost_its_rest() {
    run_with_and_without_log(|has_log| {
        let mut simulation = Simulation::new(Scenario {
            has_report_log: has_log,
            ..create_scenario(400, 100)
        });
        let schedule = simulation.scenario.schedule;
        simulation.run_to(schedule.start_ms(Epoch::new(1)) + 3000);
        simulation.get_host_mut(COLLECTOR).clock_offset_ms = 200_000;
        simulation.lose_victims();
        simulation.get_host_mut(COLLECTOR).clock_offset_ms = 0;
        simulation.run_to(schedule.close_ms(Epoch::new(0)) - 30_000);
        let view = &simulation.hosts[&SURVIVOR].process.as_ref().unwrap().view;
        assert_eq!(view.check_direct_report(Epoch::new(0)), Ok(()));
    });
}

/// Starts the lost nodes again, and returns 10 s into epoch 1. That ends any partition.
fn start_lost_majority(is_partitioned: bool) -> Simulation {
    // It has no readers, which would compare the counts of the two histories.
    let mut simulation = Simulation::new(create_scenario_without_log(600, 30));
    simulation.run_for(8000);
    let lost_hosts = VICTIMS.map(|id| {
        simulation.inject_crash(id, 1000);
        (id, simulation.hosts.remove(&id).unwrap())
    });
    simulation.run_outage();
    simulation.run_recovery(SURVIVOR, &VICTIMS);
    simulation.run_for(3000);
    simulation.hosts.remove(&COLLECTOR);
    let end_ms = simulation.scenario.schedule.start_ms(Epoch::new(1)) + 10_000;
    if !is_partitioned {
        simulation.run_to(end_ms);
    }
    simulation.hosts.extend(lost_hosts);
    simulation.block_links(SURVIVOR, end_ms - simulation.now_ms, [1.0, 1.0]);
    VICTIMS.into_iter().for_each(|id| simulation.start_node(id));
    simulation.run_to(end_ms);
    simulation
}

#[test]
fn restarted_lost_majority_without_a_log_serves_nothing_and_marks_nothing() {
    for is_partitioned in [true, false] {
        let mut simulation = start_lost_majority(is_partitioned);
        assert!(VICTIMS.iter().all(|id| !simulation.hosts[id].is_ready()));
        simulation.run_for(10_000);
        simulation.hosts.retain(|&id, _| id == SURVIVOR);
        assert!(!simulation.is_incomplete(Epoch::new(1)));
    }
}

/// The operator has declared nodes lost without stopping them.
#[test]
fn epoch_is_marked_if_the_lost_majority_has_served_it_behind_a_partition() {
    let mut simulation = Simulation::new(create_scenario_without_log(60, 30));
    simulation.run_for(8000);
    simulation.hosts.remove(&COLLECTOR);
    let end_ms = simulation.scenario.schedule.start_ms(Epoch::new(1)) + 10_000;
    simulation.block_links(SURVIVOR, end_ms - simulation.now_ms, [1.0, 1.0]);
    simulation.run_outage();
    simulation.run_recovery(SURVIVOR, &[VICTIMS[0], VICTIMS[1], COLLECTOR]);
    simulation.run_to(end_ms);
    assert!(simulation.hosts[&VICTIMS[0]].is_ready());
    simulation.run_for(10_000);
    simulation.hosts.retain(|&id, _| id == SURVIVOR);
    assert!(simulation.is_incomplete(Epoch::new(1)));
}

/// Registers a metric while the survivor is down, and damages the other metadata logs at `loss_ms`.
/// Returns the metric after the recovery.
fn lose_metadata_logs(simulation: &mut Simulation, loss_ms: u64) -> Metric {
    for id in [SURVIVOR, COLLECTOR] {
        simulation.inject_crash(id, loss_ms + 1000 - simulation.now_ms);
    }
    simulation.run_for(5000);
    let attributes = simulation.workload.metrics[0].attributes().to_vec();
    let metric = Metric::new("lost", 50, attributes).unwrap();
    let command = AdminCommand::ApplyMetrics(vec![metric.clone()]);
    assert_eq!(simulation.send_command(VICTIMS[0], command), Some(Ok(())));
    simulation.run_to(loss_ms);
    for id in VICTIMS {
        simulation.damage_logs(id, "metadata");
    }
    simulation
        .model
        .closed_epochs
        .extend((0..100).map(Epoch::new));
    simulation.run_outage();
    simulation.run_recovery(SURVIVOR, &[]);
    metric
}

#[test]
fn epoch_and_metric_that_only_a_node_without_metadata_knows_are_kept() {
    run_with_and_without_log(|has_log| {
        let mut simulation = start_cluster(has_log, 4, 3, 30);
        let loss_ms = simulation.scenario.schedule.close_ms(Epoch::new(1)) + 5000;
        let metric = lose_metadata_logs(&mut simulation, loss_ms);
        simulation.run_for(15_000);
        let view = &simulation.hosts[&SURVIVOR].process.as_ref().unwrap().view;
        assert_eq!(view.metrics.last(), Some(&metric));
        assert!(!simulation.read_epoch_rows(Epoch::new(1)).is_empty());
    });
}

#[test]
fn intact_shards_of_an_epoch_that_the_surviving_metadata_lacks_are_kept() {
    run_with_and_without_log(|has_log| {
        let mut simulation = start_cluster(has_log, 4, 3, 60);
        let start_ms = simulation.scenario.schedule.start_ms(Epoch::new(1));
        simulation.schedule_event(start_ms + 3000 - simulation.now_ms, |simulation| {
            simulation.stop_faults()
        });
        let loss_ms = start_ms + 25_000;
        lose_metadata_logs(&mut simulation, loss_ms);
        simulation.run_for(5000);
        let process = simulation.select_ready_process().unwrap();
        let (counters, _) = simulation.read_results(process, Epoch::new(1));
        let reports = simulation.model.reports.iter();
        let acknowledged_count = reports
            .filter(|tracked| tracked.report.epoch == Epoch::new(1))
            .filter(|tracked| {
                tracked
                    .acknowledged_ms
                    .is_some_and(|time_ms| time_ms <= loss_ms)
            })
            .count() as u64;
        assert!(acknowledged_count > 0);
        assert!(
            counters.accepted >= acknowledged_count,
            "the intact shards are discarded"
        );
        // All nodes have restarted together.
        assert_eq!(simulation.is_incomplete(Epoch::new(1)), !has_log);
    });
}

#[test]
fn retirement_that_the_survivor_missed_is_kept() {
    run_with_and_without_log(|has_log| {
        for has_storage_copy in [true, false] {
            let mut simulation = start_cluster(has_log, 4, 3, 600);
            simulation.inject_crash(SURVIVOR, 8000);
            simulation.run_for(5000);
            let metric = simulation.workload.metrics[0].clone();
            let command = AdminCommand::RetireMetric(metric.name().into());
            assert_eq!(simulation.send_command(VICTIMS[0], command), Some(Ok(())));
            simulation.run_for(2000);
            simulation.inject_crash(COLLECTOR, 100);
            for id in VICTIMS {
                match has_storage_copy {
                    true => simulation.damage_logs(id, "metadata"),
                    false => simulation.inject_empty_disk(id, 100),
                }
            }
            simulation.run_outage();
            simulation.run_recovery(SURVIVOR, &[]);
            let view = &simulation.hosts[&SURVIVOR].process.as_ref().unwrap().view;
            assert!(
                view.retired_metrics.contains_key(&metric.id()),
                "the metric is active, has_storage_copy={has_storage_copy}"
            );
        }
    });
}

/// The faults of `missed_epochs_are_marked_and_get_their_results_from_a_backup`.
#[test]
fn missed_epochs_get_their_results_from_the_report_log() {
    let mut simulation = start_cluster(true, 1, 3, 12);
    let (schedule, epochs) = (simulation.scenario.schedule, [0, 2, 10].map(Epoch::new));
    let loss_ms = schedule.start_ms(Epoch::new(13));
    for id in [SURVIVOR, COLLECTOR] {
        simulation.inject_crash(id, loss_ms + 100 - simulation.now_ms);
    }
    simulation.run_to(schedule.start_ms(Epoch::new(12)));
    let expected = epochs.map(|epoch| simulation.read_epoch_rows(epoch));
    simulation.run_to(loss_ms);
    simulation.lose_victims();
    simulation.run_for(15_000);
    assert!(epochs.map(|epoch| simulation.read_epoch_rows(epoch)) == expected);
    let status = simulation.fetch_status().unwrap();
    assert!(status.epochs.iter().all(|epoch| !epoch.is_incomplete));
}
