//! Wrong clocks on all nodes, and long interruptions. Every view is checked for an early close.

use asterism_cluster::Event;
use asterism_cluster_api::{AdminCommand, AdminError, CauseCode, EpochState, NodeId};
use asterism_protocol::Epoch;

use super::create_scenario;
use crate::simulation::Simulation;
use crate::{Profile, Scenario, start_simulation};

const HOUR_MS: u64 = 3_600_000;

fn start_cluster() -> Simulation {
    start_with_epoch_length(60)
}

fn start_with_epoch_length(length_s: u64) -> Simulation {
    let mut simulation = start_simulation(Scenario {
        profile: Profile::Overlapping,
        ..create_scenario(length_s, 5)
    });
    simulation.run_for(5000);
    simulation
}

impl Simulation {
    pub(super) fn set_clock_offsets(&mut self, offset_ms: i64) {
        self.hosts
            .values_mut()
            .for_each(|host| host.clock_offset_ms = offset_ms);
    }

    pub(super) fn inject_everywhere(
        &mut self,
        inject_fault: fn(&mut Self, NodeId, u64),
        duration_ms: u64,
    ) {
        for id in self.hosts.keys().copied().collect::<Vec<_>>() {
            inject_fault(self, id, duration_ms);
        }
        self.run_for(duration_ms);
    }

    fn wait_for_first_epoch(&mut self, expected: EpochState, timeout_ms: u64) {
        self.wait_for_status(&format!("epoch 0 is {expected:?}"), timeout_ms, |status| {
            status.epochs[0].state == expected
        });
    }
}

#[test]
fn step_of_all_clocks_closes_no_epoch_and_skips_none_even_after_a_restart() {
    let mut simulation = start_cluster();
    simulation.set_clock_offsets(200_000);
    simulation.wait_for_first_epoch(EpochState::Grace, 2000);
    simulation.run_for(2000);
    simulation.inject_everywhere(Simulation::inject_crash, 1000);
    simulation.run_for(10_000);
    simulation.set_clock_offsets(10_000 * HOUR_MS as i64);
    simulation.run_for(10_000);
    simulation.set_clock_offsets(0);
    simulation.wait_for_first_epoch(EpochState::Open, 2000);
    simulation.run_for(1000);
    for process in simulation.hosts.values().flat_map(|host| &host.process) {
        assert_eq!(process.view.current_epoch.get_default(), Epoch::new(0));
    }

    // Epoch 3 was created during the step, before epochs 1 and 2.
    simulation.run_for(220_000);
    for epoch in (0..=4).map(Epoch::new) {
        let model = &simulation.model;
        assert!(
            model
                .compute_rows(epoch, |tracked| tracked.acknowledged_ms.is_some())
                .0
                > 0
        );
    }
    simulation.finish_run();
}

#[test]
fn restart_of_all_nodes_with_clocks_ahead_closes_no_epoch_early() {
    // 200 s is within the downtime that a node trusts at once.
    for (offset_ms, is_service_down) in [(1_000_000, false), (200_000, false), (200_000, true)] {
        let mut simulation = start_cluster();
        for replica in &mut simulation.randomness.replicas {
            replica.is_down = is_service_down;
        }
        for id in simulation.hosts.keys().copied().collect::<Vec<_>>() {
            simulation.inject_crash(id, 1000);
        }
        simulation.set_clock_offsets(offset_ms);
        simulation.run_for(30_000);
        if !is_service_down {
            simulation.wait_for_cause(CauseCode::RandomnessClockOffset, 5000);
        }
        simulation.set_clock_offsets(0);
        simulation.wait_for_first_epoch(EpochState::Open, 2000);
        simulation.randomness.replicas = Default::default();
        simulation.finish_run();
    }
}

#[test]
fn randomness_clocks_alone_neither_close_an_epoch_early_nor_keep_it_open() {
    for offset_ms in [HOUR_MS as i64, -(HOUR_MS as i64)] {
        let mut simulation = start_cluster();
        for replica in &mut simulation.randomness.replicas {
            replica.clock_offset_ms = offset_ms;
        }
        simulation.inject_everywhere(Simulation::inject_crash, 10_000);
        // The close is due at 65 s. The downtime and the unsaved time delay it by 20 s at most.
        simulation.wait_for_first_epoch(EpochState::Closed, 75_000);
    }
}

#[test]
fn outage_delays_the_close_by_its_length_if_the_randomness_service_stays_down() {
    let mut simulation = start_with_epoch_length(7200);
    simulation.stop_faults();
    for replica in &mut simulation.randomness.replicas {
        replica.is_down = true;
    }
    simulation.inject_everywhere(Simulation::inject_crash, 2 * HOUR_MS);
    simulation.run_for(100_000);
    simulation.wait_for_first_epoch(EpochState::Grace, 0);
    simulation.wait_for_cause(CauseCode::CloseAwaitsTime, 10_000);
    simulation.inject_everywhere(Simulation::inject_pause, 2 * HOUR_MS - 100_000);
    simulation.wait_for_first_epoch(EpochState::Closed, 80_000);
}

#[test]
fn restart_with_clocks_ahead_closes_no_epoch_however_long_the_randomness_service_is_down() {
    let mut simulation = start_with_epoch_length(24 * 3600);
    simulation.stop_faults();
    for replica in &mut simulation.randomness.replicas {
        replica.is_down = true;
    }
    for id in simulation.hosts.keys().copied().collect::<Vec<_>>() {
        simulation.inject_crash(id, 1000);
    }
    simulation.set_clock_offsets(30 * HOUR_MS as i64);
    for _ in 0..3 {
        simulation.run_for(10_000);
        simulation.inject_everywhere(Simulation::inject_pause, HOUR_MS);
    }
    simulation.wait_for_first_epoch(EpochState::Grace, 10_000);
}

/// Erases the disks of all nodes but the first, one after the other.
fn replace_disks(simulation: &mut Simulation, clock_offset_ms: i64) {
    for id in simulation.hosts.keys().copied().skip(1).collect::<Vec<_>>() {
        simulation.inject_empty_disk(id, 1000);
        simulation.get_host_mut(id).clock_offset_ms = clock_offset_ms;
        simulation.run_for(15_000);
    }
}

#[test]
fn new_disks_with_clocks_ahead_close_no_epoch() {
    // 200 s is within the downtime that a node trusts at once.
    for offset_ms in [200_000, 216 * HOUR_MS as i64] {
        let mut simulation = start_simulation(create_scenario(180, 5));
        simulation.run_for(5000);
        simulation.stop_faults();
        replace_disks(&mut simulation, offset_ms);
        simulation.wait_for_first_epoch(EpochState::Grace, 10_000);
        simulation.set_clock_offsets(0);
        simulation.wait_for_first_epoch(EpochState::Open, 2000);
    }
}

#[test]
fn new_disks_close_an_epoch_on_time_without_the_randomness_service() {
    let mut simulation = start_with_epoch_length(180);
    simulation.stop_faults();
    for replica in &mut simulation.randomness.replicas {
        replica.is_down = true;
    }
    simulation.run_for(60_000);
    replace_disks(&mut simulation, 0);
    let close_ms = simulation.scenario.schedule.close_ms(Epoch::new(0));
    simulation.wait_for_first_epoch(EpochState::Closed, close_ms + 5000 - simulation.now_ms);
}

#[test]
fn new_disk_outside_the_metadata_group_takes_the_confirmed_time_at_once() {
    let mut simulation = start_with_epoch_length(24 * 3600);
    simulation.stop_faults();
    simulation.inject_everywhere(Simulation::inject_pause, HOUR_MS);
    simulation.run_for(10_000);
    let collector = *simulation.hosts.keys().next_back().unwrap();
    simulation.inject_empty_disk(collector, 1000);
    simulation.run_for(15_000);
    let process = simulation.hosts[&collector].process.as_ref().unwrap().id;
    let time = simulation.wait_for_reply(|simulation, reply| {
        simulation.schedule_input(process, 0, Event::FetchTime(reply))
    });
    let lag_ms = simulation.now_ms.abs_diff(time.unwrap().confirmed_ms);
    assert!(lag_ms < 5000, "{lag_ms}");
}

#[test]
fn epoch_closes_on_time_after_all_clocks_were_behind_for_hours() {
    let mut simulation = start_with_epoch_length(4 * 3600);
    simulation.stop_faults();
    simulation.set_clock_offsets(-24 * (HOUR_MS as i64));
    simulation.inject_everywhere(Simulation::inject_pause, 2 * HOUR_MS);
    simulation.run_for(10_000);
    simulation.set_clock_offsets(0);
    simulation.run_for(10_000);
    simulation.inject_everywhere(Simulation::inject_pause, 2 * HOUR_MS);
    simulation.wait_for_first_epoch(EpochState::Closed, 10_000);
}

#[test]
fn epoch_closes_on_time_while_all_clocks_are_ahead() {
    let mut simulation = start_cluster();
    simulation.set_clock_offsets(HOUR_MS as i64);
    simulation.wait_for_first_epoch(EpochState::Closed, 65_000);
}

#[test]
fn epoch_closes_at_once_after_a_suspend() {
    let mut simulation = start_cluster();
    simulation.stop_faults();
    simulation.inject_everywhere(Simulation::inject_pause, HOUR_MS / 2);
    simulation.wait_for_first_epoch(EpochState::Closed, 10_000);
}

#[test]
fn epoch_closes_after_a_hundredth_of_a_long_outage() {
    let mut simulation = start_cluster();
    simulation.stop_faults();
    simulation.inject_everywhere(Simulation::inject_crash, HOUR_MS);
    simulation.run_for(30_000);
    simulation.wait_for_first_epoch(EpochState::Grace, 0);
    simulation.wait_for_first_epoch(EpochState::Closed, 10_000);
}

#[test]
fn operator_confirms_only_a_time_that_the_clocks_have_reached() {
    let mut simulation = start_cluster();
    simulation.stop_faults();
    simulation.inject_everywhere(Simulation::inject_crash, 2 * HOUR_MS);
    simulation.wait_for_first_epoch(EpochState::Grace, 10_000);
    for is_future in [true, false] {
        let command =
            AdminCommand::ConfirmTime(simulation.now_ms - 1000 + u64::from(is_future) * HOUR_MS);
        let process = simulation.select_ready_process().unwrap();
        let result = simulation.wait_for_reply(|simulation, reply| {
            simulation.schedule_input(process, 0, Event::ExecuteCommand(command, reply))
        });
        assert_eq!(
            matches!(result, Some(Err(AdminError::Rejected(_)))),
            is_future
        );
    }
    simulation.wait_for_first_epoch(EpochState::Closed, 10_000);
}

#[test]
fn one_wrong_clock_beside_a_node_that_is_down_moves_no_close() {
    for offset_ms in [-(HOUR_MS as i64), HOUR_MS as i64] {
        let mut simulation = start_cluster();
        simulation.inject_crash(NodeId(3), 100_000);
        simulation
            .hosts
            .get_mut(&NodeId(2))
            .unwrap()
            .clock_offset_ms = offset_ms;
        simulation.run_for(40_000);
        simulation.wait_for_first_epoch(EpochState::Open, 2000);
        simulation.wait_for_first_epoch(EpochState::Closed, 40_000);
        simulation.set_clock_offsets(0);
        simulation.finish_run();
    }
}

/// The witness never starts the shards of the epochs that the wrong clocks have created.
#[test]
fn epochs_of_a_wrong_clock_do_not_block_a_moved_node_beside_an_empty_disk() {
    let mut simulation = start_cluster();
    simulation.set_clock_offsets(100 * HOUR_MS as i64);
    simulation.run_for(5000);
    simulation.set_clock_offsets(0);
    simulation.run_for(5000);
    simulation.inject_moved_directory(NodeId(2), 5000);
    simulation.inject_empty_disk(NodeId(3), 2000);
    simulation.run_for(20_000);
    simulation.wait_for_status("every shard has all its replicas", 30_000, |status| {
        assert!(status.epochs.last().unwrap().epoch >= Epoch::new(6000));
        status
            .health
            .find_cause(CauseCode::WitnessMissing)
            .is_none()
            && status
                .epochs
                .iter()
                .all(|entry| entry.tolerated_failure_count >= 1)
    });
}
