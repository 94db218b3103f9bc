//! Reseeds, and replicas that miss one.

use super::*;

#[test]
fn reseed_changes_only_future_keys_and_reaches_a_replica_that_was_down() {
    let mut simulation = Simulation::new(2, 0);
    let old_keys = [101, 102].map(|epoch| simulation.get_published_key(0, epoch));
    simulation.stop_replica(1);
    assert!(simulation.reseed(0, 100, 1).is_err());
    assert!(simulation.reseed(0, 105, 1).is_err());
    simulation.reseed(0, 102, 1).unwrap();
    let new_key = simulation.get_published_key(0, 102);
    assert_eq!(simulation.get_published_key(0, 101), old_keys[0]);
    assert_ne!(new_key, old_keys[1]);

    // The same request again, as in a replay.
    simulation.reseed(0, 102, 1).unwrap();
    simulation.advance_time(2 * WEEK_MS);
    simulation.restart_replica(1).unwrap();
    simulation.advance_time(1);
    assert_eq!(
        [0, 1].map(|index| simulation.get_key(index, 102)),
        [Ok(new_key); 2]
    );
}

#[test]
fn replica_restored_from_before_a_reseed_serves_no_later_epoch_until_a_peer_answers() {
    let mut simulation = Simulation::new(2, 0);
    let backup = Arc::new(simulation.machines[0].disk.create_deep_copy());
    simulation.reseed(0, 101, 1).unwrap();
    simulation.advance_time(DAY_MS);
    let [key, reseeded_key] = [100, 101].map(|epoch| simulation.get_published_key(1, epoch));
    simulation.stop_replica(1);
    simulation.machines[0].disk = backup;
    simulation.restart_replica(0).unwrap();
    assert_eq!(simulation.get_key(0, 100), Ok(key));

    let refusal = Err(KeyError::Unverified(Epoch::new(100)));
    simulation.advance_time(5 * DAY_MS - 1);
    assert_eq!(simulation.get_key(0, 101), refusal);
    simulation.advance_time(2 * DAY_MS + 1);
    assert_eq!(simulation.get_key(0, 101), refusal);
    simulation.restart_replica(0).unwrap();
    assert_eq!(simulation.get_key(0, 101), refusal);
    simulation.restart_replica(1).unwrap();
    simulation.advance_time(1);
    assert_eq!(simulation.get_key(0, 101), Ok(reseeded_key));
}

#[test]
fn reseed_is_refused_in_the_last_minute_before_its_epoch() {
    let mut simulation = Simulation::new(1, 0);
    simulation.advance_time(6 * DAY_MS - 60_001);
    assert_eq!(simulation.reseed(0, 101, 1), Ok(()));
    simulation.advance_time(1);
    assert!(simulation.reseed(0, 101, 2).is_err());
}

#[test]
fn concurrent_reseeds_converge() {
    for first_epochs in [[101, 101], [101, 103], [103, 101]] {
        let mut simulation = Simulation::new(2, 0);
        for (index, first_epoch) in first_epochs.into_iter().enumerate() {
            simulation.reseed(index, first_epoch, 1).unwrap();
        }
        simulation.advance_time(1);
        let [first, second] = [0, 1].map(|index| simulation.get_replica(index).get_status());
        assert_eq!(first, second);
    }
}

#[test]
fn replica_that_restarts_alone_serves_no_later_epoch_until_the_operator_confirms() {
    for (downtime_ms, clock_error_ms) in [(1000, 0), (300_001, 0), (DAY_MS, -WEEK_MS)] {
        let mut simulation = Simulation::new(2, 0);
        (0..2).for_each(|index| simulation.stop_replica(index));
        simulation.advance_time(downtime_ms);
        simulation.set_clock_errors(clock_error_ms);
        simulation.restart_replica(0).unwrap();
        assert!(simulation.get_key(0, 100).is_ok());
        let document = simulation.get_replica(0).get_keys_document().unwrap();
        assert_eq!(
            Vec::from_iter(document.public_keys.into_keys()),
            [Epoch::new(100)]
        );

        simulation.set_clock_errors(0);
        simulation.advance_time(WEEK_MS);
        let refusal = Err(KeyError::Unverified(Epoch::new(100)));
        assert_eq!(simulation.get_key(0, 101), refusal);
        let true_ms = simulation.true_ms;
        let replica = simulation.get_replica(0);
        replica.confirm_epoch(Epoch::new(101), true_ms).unwrap();
        assert!(simulation.get_key(0, 101).is_ok());
    }
}

#[test]
fn replica_that_missed_a_reseed_never_announces_the_replaced_key() {
    let get_announced_key = |simulation: &mut Simulation| {
        let document = simulation.get_replica(1).get_keys_document().unwrap();
        document.public_keys.get(&Epoch::new(101)).copied()
    };
    let mut simulation = Simulation::new(2, 0);
    simulation.advance_time(1000);
    let replaced_key = get_announced_key(&mut simulation).unwrap();
    simulation.stop_replica(1);
    simulation.reseed(0, 101, 1).unwrap();
    let new_key = simulation.get_replica(0).get_status().public_keys[&Epoch::new(101)];
    assert_ne!(new_key, replaced_key);

    simulation.stop_replica(0);
    simulation.restart_replica(1).unwrap();
    simulation.advance_time(1000);
    assert_eq!(get_announced_key(&mut simulation), None);

    simulation.restart_replica(0).unwrap();
    simulation.advance_time(1000);
    assert_eq!(get_announced_key(&mut simulation), Some(new_key));
}

#[test]
fn empty_replica_verifies_its_peer_only_if_no_other_state_exists() {
    for replica_count in 2..=3 {
        let mut simulation = Simulation::new(replica_count, 0);
        (0..replica_count).for_each(|index| simulation.stop_replica(index));
        simulation.machines[1].disk = Arc::new(MemoryDisk::new(0));
        simulation.advance_time(WEEK_MS);
        (0..2).for_each(|index| simulation.restart_replica(index).unwrap());
        (0..3).for_each(|_| simulation.advance_time(1000));
        for index in 0..2 {
            assert_eq!(simulation.get_key(index, 101).is_ok(), replica_count == 2);
        }
    }
}

#[test]
fn two_of_three_replicas_resume_with_a_reseed_that_one_of_them_missed() {
    let mut simulation = Simulation::new(3, 0);
    simulation.stop_replica(0);
    simulation.reseed(2, 101, 1).unwrap();
    simulation.advance_time(1000);
    let key = simulation.get_published_key(2, 101);
    (1..3).for_each(|index| simulation.stop_replica(index));
    simulation.advance_time(WEEK_MS);
    (0..2).for_each(|index| simulation.restart_replica(index).unwrap());
    simulation.advance_time(1);
    assert_eq!(
        [0, 1].map(|index| simulation.get_key(index, 101)),
        [Ok(key); 2]
    );
}

#[test]
fn status_lists_no_key_whose_seed_is_not_stored() {
    let mut simulation = Simulation::new(2, 0);
    simulation.machines[1].disk.set_sync_failure(true);
    simulation.reseed(0, 101, 1).unwrap();
    simulation.advance_time(1);
    assert!(
        simulation
            .get_replica(1)
            .get_status()
            .public_keys
            .is_empty()
    );
}

#[test]
fn reseed_is_refused_in_the_last_minute_while_the_confirmed_time_lags() {
    let mut simulation = Simulation::new(1, 0);
    simulation.restart_after_outage(6 * DAY_MS - 5000);
    assert!(simulation.reseed(0, 101, 1).is_err());
}
