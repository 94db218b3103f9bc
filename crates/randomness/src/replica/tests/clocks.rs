//! Wrong clocks and outages.

use super::*;

#[test]
fn clock_a_week_ahead_destroys_no_key_even_across_a_restart() {
    for replica_count in 1..=3 {
        let mut simulation = Simulation::new(replica_count, 0);
        let key = simulation.get_published_key(0, 100);
        simulation.machines[0].clock_error_ms = WEEK_MS;
        simulation.advance_time(1000);
        assert!(is_unconfirmed(simulation.get_key(0, 100)));
        simulation.restart_replica(0).unwrap();
        simulation.advance_time(DAY_MS);
        assert!(is_unconfirmed(simulation.get_key(0, 101)));
        simulation.machines[0].clock_error_ms = 0;
        for index in 0..replica_count {
            assert_eq!(simulation.get_key(index, 100), Ok(key));
        }
    }
}

#[test]
fn clock_ahead_within_the_epoch_does_not_end_it_early_after_a_restart() {
    let mut simulation = Simulation::new(1, 0);
    simulation.machines[0].clock_error_ms = 5 * DAY_MS;
    simulation.restart_replica(0).unwrap();
    simulation.advance_time(2 * DAY_MS);
    simulation.machines[0].clock_error_ms = 0;
    assert!(simulation.get_key(0, 100).is_ok());
}

#[test]
fn clock_ahead_does_not_serve_the_next_epoch_over_three_seconds_early() {
    let mut simulation = Simulation::new(2, 0);
    simulation.advance_time(6 * DAY_MS - 60_000);
    simulation.machines[0].clock_error_ms = 58_000;
    simulation.advance_time(1000);
    assert_eq!(
        simulation.get_key(0, 101),
        Err(KeyError::NotStarted(Epoch::new(101)))
    );
    simulation.machines[0].clock_error_ms = 0;
    simulation.advance_time(56_500);
    assert!(simulation.get_key(0, 101).is_ok());
}

#[test]
fn clock_a_week_behind_does_not_extend_a_key() {
    for replica_count in 1..=2 {
        let mut simulation = Simulation::new(replica_count, 0);
        simulation.machines[0].clock_error_ms = -WEEK_MS;
        simulation.restart_replica(0).unwrap();
        simulation.advance_time(6 * DAY_MS);
        assert_eq!(
            simulation.get_key(0, 100),
            Err(KeyError::Destroyed(Epoch::new(100)))
        );
        assert!(simulation.get_key(0, 101).is_ok());
    }
}

#[test]
fn replicas_confirm_each_other_after_an_outage_across_two_boundaries() {
    let mut simulation = Simulation::new(2, 0);
    let key = simulation.get_published_key(0, 102);
    simulation.stop_replica(0);
    simulation.stop_replica(1);
    simulation.advance_time(2 * WEEK_MS);
    simulation.restart_replica(0).unwrap();
    assert!(is_unconfirmed(simulation.get_key(0, 102)));
    simulation.restart_replica(1).unwrap();
    simulation.advance_time(1);
    assert_eq!(
        [0, 1].map(|index| simulation.get_key(index, 102)),
        [Ok(key); 2]
    );
}

#[test]
fn single_replica_needs_the_operator_only_beyond_max_restart_gap() {
    for (downtime_ms, needs_operator) in [(300_000, false), (300_001, true)] {
        let mut simulation = Simulation::new(1, 0);
        simulation.advance_time(6 * DAY_MS - 1000);
        simulation.stop_replica(0);
        simulation.advance_time(downtime_ms);
        simulation.restart_replica(0).unwrap();
        let true_ms = simulation.true_ms;
        let replica = simulation.get_replica(0);
        assert!(replica.confirm_epoch(Epoch::new(102), true_ms).is_err());
        assert_eq!(
            replica.confirm_epoch(Epoch::new(101), true_ms - 60_001),
            Err(CommandError::ClockMismatch)
        );
        assert_eq!(is_unconfirmed(simulation.get_key(0, 101)), needs_operator);
        simulation
            .get_replica(0)
            .confirm_epoch(Epoch::new(101), true_ms)
            .unwrap();
        assert!(simulation.get_key(0, 101).is_ok());
    }
}

#[test]
fn all_clocks_ahead_for_hours_destroy_no_key_with_or_without_a_restart() {
    for (replica_count, has_restart) in [(2, false), (2, true), (3, false), (3, true)] {
        let mut simulation = Simulation::new(replica_count, 0);
        let key = simulation.get_published_key(0, 100);
        simulation.advance_time(1000);
        simulation.set_clock_errors(8 * DAY_MS);
        match has_restart {
            true => simulation.restart_after_outage(1000),
            false => simulation.advance_time(1000),
        }
        simulation.advance_time(5 * HOUR_MS);
        // A second step does not inherit the time that the first has lasted.
        simulation.set_clock_errors(16 * DAY_MS);
        simulation.advance_time(1000);
        simulation.advance_time(4 * HOUR_MS);
        simulation.set_clock_errors(0);
        simulation.advance_time(1000);
        for index in 0..replica_count {
            assert_eq!(simulation.get_key(index, 100), Ok(key));
        }
    }
}

#[test]
fn step_of_all_clocks_within_max_restart_gap_destroys_no_key() {
    let mut simulation = Simulation::new(2, 0);
    simulation.advance_time(6 * DAY_MS - 100_000);
    simulation.set_clock_errors(200_000);
    (0..2).for_each(|_| simulation.advance_time(5000));
    simulation.set_clock_errors(0);
    assert!(simulation.get_key(0, 100).is_ok());
}

#[test]
fn corrected_clock_is_not_overruled_by_a_peer_that_stopped_while_ahead() {
    let mut simulation = Simulation::new(2, 0);
    simulation.set_clock_errors(8 * DAY_MS);
    simulation.advance_time(1000);
    simulation.stop_replica(1);
    simulation.set_clock_errors(0);
    for _ in 0..24 {
        simulation.advance_time(HOUR_MS);
        assert!(simulation.get_key(0, 100).is_ok());
    }
}

#[test]
fn ended_key_is_not_served_after_a_long_outage_and_is_destroyed_within_six_hours() {
    for is_peer_lost in [false, true] {
        let mut simulation = Simulation::new(2, 0);
        let key = simulation.get_published_key(0, 100);
        simulation.restart_after_outage(WEEK_MS);
        if is_peer_lost {
            simulation.stop_replica(1);
        }
        for (wait_ms, expected_error, expected_oldest_epoch) in [
            (
                6 * HOUR_MS - 1,
                KeyError::Ended(Epoch::new(100)),
                Epoch::new(100),
            ),
            (1, KeyError::Destroyed(Epoch::new(100)), Epoch::new(101)),
        ] {
            simulation.advance_time(wait_ms);
            assert_eq!(simulation.get_key(0, 100), Err(expected_error));
            let document = simulation.get_replica(0).get_keys_document().unwrap();
            assert_eq!(document.current_epoch, Epoch::new(101));
            assert_eq!(document.oldest_key_epoch, Some(expected_oldest_epoch));
        }
        assert!(!simulation.can_recover_key(0, 100, key));
    }
}

#[test]
fn clock_a_week_behind_serves_no_ended_key_after_an_outage_of_all_replicas() {
    for (downtime_ms, expected) in [
        (120_000, KeyError::Destroyed(Epoch::new(100))),
        (DAY_MS, KeyError::Ended(Epoch::new(100))),
    ] {
        let mut simulation = Simulation::new(2, 0);
        simulation.advance_time(6 * DAY_MS - 60_000);
        simulation.machines[0].clock_error_ms = -WEEK_MS;
        simulation.restart_after_outage(downtime_ms);
        for index in 0..2 {
            assert_eq!(simulation.get_key(index, 100), Err(expected));
            assert!(simulation.get_key(index, 101).is_ok());
        }
    }
}

#[test]
fn clock_ahead_is_not_confirmed_by_a_running_peer_whose_clock_is_behind() {
    let mut simulation = Simulation::new(2, 0);
    simulation.advance_time(1000);
    simulation.machines[0].clock_error_ms = -WEEK_MS;
    simulation.machines[1].clock_error_ms = WEEK_MS;
    simulation.restart_replica(1).unwrap();
    (0..24).for_each(|_| simulation.advance_time(HOUR_MS));
    assert!(simulation.get_key(0, 100).is_ok());
}

#[test]
fn published_time_is_right_while_one_clock_is_wrong() {
    for error_ms in [-WEEK_MS, -600_000, HOUR_MS] {
        for (replica_count, has_outage) in [(1, false), (2, false), (2, true), (3, true)] {
            let mut simulation = Simulation::new(replica_count, 0);
            simulation.advance_time(1000);
            simulation.machines[0].clock_error_ms = error_ms;
            match has_outage {
                true => simulation.restart_after_outage(100),
                false => simulation.advance_time(1000),
            }
            for index in 0..replica_count {
                let document = simulation.get_replica(index).get_keys_document().unwrap();
                let error_s = document
                    .unix_time_s
                    .unwrap()
                    .abs_diff(simulation.true_ms / 1000);
                assert!(
                    error_s <= 1,
                    "{error_ms} ms, {replica_count} replicas: {error_s} s"
                );
            }
        }
    }
}

#[test]
fn peer_whose_clocks_both_run_fast_destroys_only_its_own_key() {
    let mut simulation = Simulation::new(2, 0);
    for hour in 1..6 * 24 {
        simulation.machines[1].slew_ms += 300_000;
        simulation.advance_time(HOUR_MS);
        if hour % 50 == 0 {
            simulation.stop_replica(0);
            simulation.machines[1].slew_ms += 5000;
            simulation.advance_time(60_000);
            simulation.restart_replica(0).unwrap();
            simulation.advance_time(1);
        }
        assert!(simulation.get_key(0, 100).is_ok(), "hour {hour}");
        let document = simulation.get_replica(0).get_keys_document().unwrap();
        assert_eq!(document.unix_time_s, Some(simulation.true_ms / 1000));
    }
    assert_eq!(
        simulation.get_key(1, 100),
        Err(KeyError::Destroyed(Epoch::new(100)))
    );
}

/// The replicas cannot tell this from an outage of 8 days, after which the key must be destroyed.
#[test]
#[should_panic(expected = "Destroyed(Epoch(100))")]
fn known_issue_all_clocks_ahead_for_over_six_hours_destroy_the_key() {
    let mut simulation = Simulation::new(2, 0);
    simulation.set_clock_errors(8 * DAY_MS);
    simulation.restart_after_outage(1000);
    simulation.advance_time(7 * HOUR_MS);
    simulation.set_clock_errors(0);
    simulation.advance_time(1000);
    simulation.get_key(0, 100).unwrap();
}

#[test]
fn replica_whose_clocks_stood_still_follows_its_peer() {
    for is_restart in [true, false] {
        let mut simulation = Simulation::new(2, 0);
        simulation.advance_time(1000);
        simulation.true_ms += WEEK_MS as u64;
        simulation.machines[0].slew_ms = -WEEK_MS;
        if is_restart {
            simulation.restart_replica(0).unwrap();
        }
        simulation.advance_time(1000);
        assert!(simulation.get_key(0, 101).is_ok());
        assert!(simulation.get_replica(0).get_status().clock_offset_ms <= -WEEK_MS);
        if !is_restart {
            assert_eq!(
                simulation.get_key(0, 100),
                Err(KeyError::Ended(Epoch::new(100)))
            );
            (0..6).for_each(|_| simulation.advance_time(HOUR_MS));
        }
        assert_eq!(
            simulation.get_key(0, 100),
            Err(KeyError::Destroyed(Epoch::new(100)))
        );
    }
}

#[test]
fn rolling_restart_beside_a_clock_that_is_behind_loses_no_time() {
    let mut simulation = Simulation::new(2, 0);
    simulation.machines[1].clock_error_ms = -WEEK_MS;
    simulation.advance_time(1000);
    for index in 0..2 {
        simulation.stop_replica(index);
        simulation.advance_time(20_000);
        simulation.restart_replica(index).unwrap();
        simulation.advance_time(1000);
    }
    simulation.advance_time(6 * DAY_MS - 43_000);
    for index in 0..2 {
        assert_eq!(
            simulation.get_key(index, 100),
            Err(KeyError::Destroyed(Epoch::new(100)))
        );
    }
}
