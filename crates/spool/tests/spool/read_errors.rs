//! `EIO` may be a bad sector or an outage of the storage, so it destroys nothing.

use asterism_envelope::RelayEpochState;

use crate::harness::*;

/// The time after which an unreadable file counts as lost, if its epoch drains.
const UNREADABLE_TIMEOUT_MS: u64 = 20 * TAKEOVER_MS;

/// Makes the present files of all relays unreadable, or readable again.
fn set_read_failure(world: &World, is_failing: bool) {
    for (index, relay) in world.relays.iter().enumerate() {
        for path in world.list_files(index) {
            match is_failing {
                true => relay.disk.fail_reads(&path).unwrap(),
                false => relay.disk.restore_reads(&path).unwrap(),
            }
        }
    }
}

fn start_with_unreadable_files(age_ms: u64) -> World {
    let mut world = World::start();
    world.send_uploads(0, 0..50);
    world.run_for(age_ms);
    set_read_failure(&world, true);
    world
}

#[test]
fn short_outage_of_both_copies_loses_nothing_and_marks_nothing() {
    // The copies are a journal whose writer has stopped, or a segment.
    for (age_ms, is_killed) in [(0, true), (3000, false)] {
        let mut world = start_with_unreadable_files(age_ms);
        if is_killed {
            world.kill_relay(0);
        }
        world.run_for(UNREADABLE_TIMEOUT_MS - 1000);
        let is_caught_up = world.get_state(1).is_caught_up();
        set_read_failure(&world, false);
        world.run_for(DELAY_MS);
        assert_eq!(world.count_duplicates(), 0, "age_ms={age_ms}");
        assert!(!world.has_double_loss && world.get_state(1).is_caught_up());
        assert!(!is_caught_up, "age_ms={age_ms}");
    }
}

#[test]
fn short_outage_of_both_copies_at_a_start_loses_nothing_and_marks_nothing() {
    // The copies are a journal or a segment.
    for age_ms in [1500, 5000] {
        let [expected_count, duplicate_count] = [false, true].map(|is_failing| {
            let mut world = start_with_unreadable_files(age_ms);
            set_read_failure(&world, is_failing);
            (0..3).for_each(|index| world.restart_relay(index));
            world.run_for(1500);
            set_read_failure(&world, false);
            world.run_for(2 * DELAY_MS);
            assert!(!world.has_double_loss, "age_ms={age_ms}");
            assert_eq!(world.count_files(), 0);
            world.count_duplicates()
        });
        // Any restart of both holders repeats the deliveries since the last save.
        assert_eq!(duplicate_count, expected_count, "age_ms={age_ms}");
    }
}

/// Checks that every envelope is delivered, and returns whether the epoch is marked.
fn run_long_outage((age_ms, has_restart): (u64, bool)) -> bool {
    let mut world = start_with_unreadable_files(age_ms);
    if has_restart {
        (0..3).for_each(|index| world.restart_relay(index));
    }
    world.run_for(3 * UNREADABLE_TIMEOUT_MS);
    set_read_failure(&world, false);
    world.run_for(2 * DELAY_MS);
    world.count_duplicates();
    assert_eq!(world.count_files(), 0);
    world.has_double_loss
}

#[test]
fn long_outage_or_a_restart_in_it_loses_nothing_and_marks_nothing() {
    for case in [(3000, false), (0, true), (3000, true)] {
        assert!(
            !run_long_outage(case),
            "a complete epoch is marked: {case:?}"
        );
    }
}

#[test]
fn peer_replaces_an_unreadable_copy_and_the_disk_keeps_its_id() {
    let mut world = World::start_with(1, 2, create_settings());
    let disk_id = world.get_report(0).disk_id;
    world.send_uploads(0, 0..50);
    world.run_for(3000);
    let path = world.list_files(0).remove(0);
    world.relays[0].disk.fail_reads(&path).unwrap();
    world.run_for(3 * TAKEOVER_MS);
    world.kill_relay(1);
    world.run_for(DELAY_MS);
    world.count_duplicates();
    assert_eq!(world.get_report(0).disk_id, disk_id);
}

#[test]
fn files_that_stay_unreadable_do_not_block_the_close_of_their_marked_epoch() {
    let mut world = start_with_unreadable_files(3000);
    world.run_until(CLOSE_MS);
    world.epochs.insert(EPOCH, RelayEpochState::Draining(KEY));
    world.wait_until(DELAY_MS, |world| {
        (0..3).all(|index| world.get_report(index).drained_epochs.contains(&EPOCH))
    });
    assert!(world.has_double_loss);
}
