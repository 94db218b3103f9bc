//! A repeated upload is stored once if a relay has it, and on time if none can have it.

use asterism_envelope::{RelayRole, RetryQuery};
use asterism_spool::{JournalObserver, Refusal, SpoolSettings, UploadFailure};
use asterism_storage::MemoryDisk;

use crate::harness::*;

/// Relays 0 and 4 are no neighbors. All have run for longer than the age of a retry and its margin.
fn start_world(configured_peer_count: usize) -> World {
    let settings = SpoolSettings {
        configured_peer_count,
        ..create_settings()
    };
    let mut world = World::start_with(1, 8, settings);
    world.run_for(5 * TAKEOVER_MS);
    world.retry_query = Some(RetryQuery { age_s: 4 });
    world
}

/// Sends upload 0 as a repeat, and returns how many of its envelopes arrive within the normal delay.
fn count_timely_envelopes(world: &mut World, index: usize) -> usize {
    world.submit_envelopes(index, 0, EPOCH, true, 200);
    world.await_answer(0).unwrap();
    world.run_for(DELAY_MS + 600);
    world.deliveries.len()
}

#[test]
fn retry_at_another_relay_is_confirmed_and_not_stored_again() {
    // A client of release 0.3 states no age, and a relay that is down does not matter.
    for (retry_query, is_relay_down) in [(None, false), (Some(RetryQuery { age_s: 1 }), true)] {
        let mut world = start_world(7);
        world.send_uploads(0, 0..1);
        world.retry_query = retry_query;
        if is_relay_down {
            world.kill_relay(7);
        }
        world.submit_upload(4, 0, EPOCH, true);
        world.await_answer(0).unwrap();
        world.run_for(21 * DELAY_MS);
        assert_eq!(world.count_duplicates(), 0);
    }
}

#[test]
fn repeated_upload_that_no_relay_has_stored_is_delivered_in_time() {
    assert_eq!(count_timely_envelopes(&mut start_world(7), 4), 200);
}

type InjectFault = fn(&mut World, usize);

/// The faults after which the relay at an index cannot deny an upload.
const FAULTS: [(&str, InjectFault); 5] = [
    ("down", World::kill_relay),
    ("empty disk", |world, index| {
        world.replace_disk(index, MemoryDisk::new(0))
    }),
    ("pause", |world, index| {
        world.relays[index].paused_until_ms = u64::MAX / 2
    }),
    ("leaving", |world, index| {
        world.relays[index].role = RelayRole::Leaving
    }),
    ("removal", |world, index| {
        world.relays[index].role = RelayRole::Removed
    }),
];

#[test]
fn repeated_upload_is_delivered_in_time_although_one_relay_cannot_deny_it() {
    let hang_disk: InjectFault = |world, index| world.relays[index].job_duration_ms = HANG_MS;
    for (name, inject_fault) in FAULTS.into_iter().chain([("hung disk", hang_disk)]) {
        // Relay 3 is a neighbor of relay 4.
        for index in [0, 3] {
            let mut world = start_world(7);
            inject_fault(&mut world, index);
            world.run_for(2000);
            assert_eq!(count_timely_envelopes(&mut world, 4), 200, "{name} {index}");
        }
    }
    // A collector hides one relay.
    assert_eq!(count_timely_envelopes(&mut start_world(8), 4), 200);
}

#[test]
fn repeated_upload_keeps_its_long_delay_if_two_relays_cannot_deny_it() {
    for (index, (name, inject_fault)) in FAULTS.into_iter().enumerate() {
        for (other_name, inject_other_fault) in &FAULTS[index..] {
            let mut world = start_world(5);
            inject_fault(&mut world, 0);
            inject_other_fault(&mut world, 1);
            world.run_for(2000);
            let count = count_timely_envelopes(&mut world, 4);
            assert!(count < 30, "{name} and {other_name}: {count}");
        }
        let mut world = start_world(8);
        inject_fault(&mut world, 0);
        world.run_for(2000);
        let count = count_timely_envelopes(&mut world, 4);
        assert!(count < 30, "{name} and a hidden relay: {count}");
    }
}

#[test]
fn repeated_upload_keeps_its_long_delay_if_no_relay_can_know_its_first_attempt() {
    type Cause = fn(&mut World);
    let causes: [(&str, Cause); 4] = [
        ("no age", |world| world.retry_query = None),
        ("older than the receipts", |world| {
            world.retry_query = Some(RetryQuery { age_s: 1 << 18 })
        }),
        ("two neighbors restart at once", |world| {
            (0..2).for_each(|index| world.restart_relay(index));
            world.run_for(2000);
        }),
        ("two hidden relays", |world| *world = start_world(9)),
    ];
    for (name, apply_cause) in causes {
        let mut world = start_world(6);
        apply_cause(&mut world);
        let count = count_timely_envelopes(&mut world, 4);
        assert!(count < 30, "{name}: {count}");
    }
}

#[test]
fn confirmed_upload_is_recognized_after_any_fault_of_its_relay() {
    for (name, inject_fault) in FAULTS {
        let mut world = start_world(7);
        world.submit_envelopes(0, 0, EPOCH, false, 200);
        world.await_answer(0).unwrap();
        world.run_for(1000);
        inject_fault(&mut world, 0);
        world.run_for(TAKEOVER_MS);
        count_timely_envelopes(&mut world, 4);
        world.run_for(21 * DELAY_MS);
        assert_eq!(world.count_duplicates(), 0, "{name}");
    }
}

#[test]
fn upload_whose_writer_dies_before_its_receipt_is_confirmed_and_not_stored_again() {
    // The retry arrives before the takeover, or after the delivery.
    for (lead_ms, wait_ms) in (2..40)
        .step_by(6)
        .flat_map(|ms| [(ms, 100), (ms, 2 * DELAY_MS)])
    {
        let mut world = start_world(7);
        world.retry_query = Some(RetryQuery { age_s: 128 });
        world.submit_envelopes(0, 0, EPOCH, false, 200);
        world.run_for(lead_ms);
        world.kill_relay(0);
        world.run_for(wait_ms);
        assert_eq!(
            count_timely_envelopes(&mut world, 4),
            200,
            "{lead_ms} {wait_ms}"
        );
        world.run_for(21 * DELAY_MS);
        assert_eq!(world.count_duplicates(), 0, "{lead_ms} {wait_ms}");
    }
}

#[test]
fn receipt_for_the_copy_of_a_dead_writer_survives_the_loss_of_that_copy() {
    let mut world = start_world(7);
    world.broken_links.insert((1, 0));
    world.submit_envelopes(0, 0, EPOCH, false, 200);
    world.run_for(50);
    world.kill_relay(0);
    world.submit_envelopes(4, 0, EPOCH, true, 200);
    world.await_answer(0).unwrap();
    world.kill_relay(1);
    world.run_for(21 * DELAY_MS);
    assert_eq!(world.deliveries.len(), 200);
    assert!(world.deliveries[199].time_ms < world.now_ms - 19 * DELAY_MS);
}

#[test]
fn retry_of_a_failed_commit_is_on_time_although_the_successor_fails_later() {
    let mut world = start_world(7);
    world.retry_query = Some(RetryQuery { age_s: 16 });
    world.isolate_relay(0);
    world.submit_envelopes(0, 0, EPOCH, false, 200);
    assert_eq!(world.await_answer(0), Err(UploadFailure::Unknown));
    world.broken_links.clear();
    world.run_for(5000);
    world.kill_relay(1);
    assert_eq!(count_timely_envelopes(&mut world, 4), 200);
}

#[test]
fn retry_that_has_waited_in_a_paused_relay_is_older_than_its_age() {
    let mut world = start_world(7);
    world.journal_observer = Some(JournalObserver::default());
    world.submit_envelopes(0, 0, EPOCH, false, 200);
    world.await_answer(0).unwrap();
    world.relays[4].paused_until_ms = world.now_ms + 20_000;
    world.submit_envelopes(4, 0, EPOCH, true, 200);
    // Both holders forget the upload.
    (0..2).for_each(|index| world.restart_relay(index));
    world.run_for(30_000);
    assert_eq!(world.answers[&0], Ok(()));
    assert_eq!(world.journal_observer.unwrap().duplicate_count(), 0);
}

#[test]
fn late_first_attempt_is_refused_by_a_successor_that_has_missed_the_lookup() {
    let changes: [fn(&mut World); 2] = [
        |world| world.replace_disk(0, MemoryDisk::new(0)),
        |world| world.add_relay(RelayRole::Member),
    ];
    for change_successor in changes {
        let mut world = start_world(7);
        world.journal_observer = Some(JournalObserver::default());
        world.isolate_relay(7);
        world.submit_envelopes(4, 0, EPOCH, true, 200);
        world.await_answer(0).unwrap();
        world.broken_links.clear();
        change_successor(&mut world);
        world.run_for(10_000);
        world.submit_envelopes(7, 0, EPOCH, false, 200);
        world.run_for(21 * DELAY_MS);
        assert_eq!(world.journal_observer.unwrap().duplicate_count(), 0);
    }
}

#[test]
fn holder_that_has_started_with_a_wrong_clock_does_not_deny_its_copy() {
    for offset_ms in [-3_600_000, -WEEK_MS, WEEK_MS] {
        let mut world = start_world(7);
        world.journal_observer = Some(JournalObserver::default());
        world.retry_query = Some(RetryQuery { age_s: 128 });
        world.submit_envelopes(0, 0, EPOCH, false, 200);
        // The writer's log no longer has the commit.
        world.run_for(60_000);
        world.relays[1].clock_offset_ms = offset_ms;
        world.restart_relay(1);
        world.relays[1].clock_offset_ms = 0;
        world.run_for(5000);
        world.kill_relay(0);
        count_timely_envelopes(&mut world, 4);
        let observer = world.journal_observer.unwrap();
        assert_eq!(observer.duplicate_count(), 0, "offset_ms={offset_ms}");
    }
}

#[test]
fn relay_that_has_started_without_the_cluster_stores_no_second_copy() {
    // Relay 3 is a neighbor of relay 4, and the holders 0 and 1 are not.
    for index in [0, 3] {
        let mut world = start_world(1);
        world.journal_observer = Some(JournalObserver::default());
        world.submit_envelopes(index, 0, EPOCH, false, 200);
        world.await_answer(0).unwrap();
        world.is_cluster_up = false;
        world.restart_relay(4);
        world.run_for(2 * TAKEOVER_MS);
        count_timely_envelopes(&mut world, 4);
        assert_eq!(world.journal_observer.unwrap().duplicate_count(), 0);
    }
}

#[test]
fn only_relay_without_the_cluster_leaves_a_retry_to_the_others() {
    let mut world = start_world(7);
    world.relays[4].reaches_cluster = false;
    world.restart_relay(4);
    world.run_for(2000);
    world.submit_envelopes(4, 0, EPOCH, true, 200);
    assert_eq!(world.await_answer(0), Err(Refusal::NoClusterState.into()));
    assert_eq!(count_timely_envelopes(&mut world, 5), 200);
}

#[test]
fn first_attempt_in_a_paused_relay_is_refused_after_its_retry() {
    // The denial outlasts its ballot, and a power loss of each relay that has given it.
    for (pause_ms, has_restarts) in [(5000, false), (700_000, false), (60_000, true)] {
        let mut world = start_world(7);
        world.journal_observer = Some(JournalObserver::default());
        let end_ms = world.now_ms + pause_ms;
        world.relays[0].paused_until_ms = end_ms;
        world.submit_envelopes(0, 0, EPOCH, false, 200);
        world.submit_envelopes(4, 0, EPOCH, true, 200);
        world.await_answer(0).unwrap();
        for index in (1..8).filter(|_| has_restarts) {
            world.relays[index].disk.lose_power();
            world.restart_relay(index);
            world.run_for(2000);
        }
        world.run_until(end_ms + 21 * DELAY_MS);
        assert_eq!(world.journal_observer.unwrap().duplicate_count(), 0);
        assert_eq!(world.deliveries.len(), 200, "pause_ms={pause_ms}");
    }
}

#[test]
fn repeated_upload_keeps_its_long_delay_if_its_first_copy_is_on_a_relay_that_cannot_answer() {
    // Relay 3 is a neighbor of relay 4. A restart loses the receipts of the last second.
    let cases = [(0, false), (3, false), (0, true)];
    // After `relay add`, the configuration has fewer peers than the cluster.
    for (peer_count, (index, has_restart)) in [6, 7]
        .into_iter()
        .flat_map(|count| cases.map(|case| (count, case)))
    {
        let mut world = start_world(peer_count);
        world.submit_envelopes(index, 0, EPOCH, false, 200);
        world.await_answer(0).unwrap();
        match has_restart {
            true => world.restart_relay(index),
            false => world.kill_relay(index),
        }
        world.run_for(TAKEOVER_MS);
        let count = count_timely_envelopes(&mut world, 4);
        assert!(
            (200..230).contains(&count),
            "{peer_count}, {index}, {has_restart}: {count}"
        );
    }
}

#[test]
fn retry_is_on_time_after_all_relays_have_restarted_in_turn_and_one_is_down() {
    let mut world = start_world(7);
    world.retry_query = Some(RetryQuery { age_s: 32 });
    for index in 0..8 {
        world.restart_relay(index);
        world.run_for(2000);
    }
    world.kill_relay(0);
    assert_eq!(count_timely_envelopes(&mut world, 4), 200);
}

#[test]
fn retry_is_on_time_after_a_restart_of_all_relays_from_which_one_has_not_returned() {
    let mut world = start_world(7);
    world.kill_relay(0);
    (1..8).for_each(|index| world.restart_relay(index));
    world.run_for(5 * TAKEOVER_MS);
    assert_eq!(count_timely_envelopes(&mut world, 4), 200);
}

#[test]
fn upload_with_an_unknown_outcome_is_not_denied() {
    let mut world = start_world(7);
    world.broken_links.extend([(1, 0), (2, 0)]);
    world.submit_envelopes(0, 0, EPOCH, false, 200);
    assert_eq!(world.await_answer(0), Err(UploadFailure::Unknown));
    world.broken_links.clear();
    world.run_for(1000);
    // The first attempt accounts for up to 200.
    assert!(count_timely_envelopes(&mut world, 4) < 230);
}

#[test]
fn attempts_that_race_give_at_most_one_copy_the_normal_delay() {
    // The other attempt is a delayed first one, or another repeat.
    for is_repeat in [false, true] {
        for lead_ms in [0, 2, 4, 6, 10, 20, 1000] {
            let mut world = start_world(7);
            world.submit_envelopes(4, 0, EPOCH, true, 200);
            world.run_for(lead_ms);
            world.submit_envelopes(0, 0, EPOCH, is_repeat, 200);
            world.run_for(DELAY_MS + 1000);
            let count = world.deliveries.len();
            assert!(
                count < 230,
                "is_repeat={is_repeat}, lead_ms={lead_ms}: {count}"
            );
        }
    }
}

#[test]
fn retry_is_on_time_once_a_removed_relay_has_left_the_configuration() {
    let mut world = start_world(7);
    world.relays[7].role = RelayRole::Removed;
    world.kill_relay(7);
    world.set_configured_peer_count(4, 6);
    world.run_for(5 * TAKEOVER_MS);
    // The lookup tolerates one missing answer, which must not be that of the removed relay.
    world.kill_relay(0);
    assert_eq!(count_timely_envelopes(&mut world, 4), 200);
}

#[test]
#[should_panic(expected = "a confirmed retry is late")]
fn known_issue_retry_is_late_while_two_relays_are_down() {
    let mut world = start_world(7);
    (0..2).for_each(|index| world.kill_relay(index));
    let count = count_timely_envelopes(&mut world, 4);
    assert_eq!(count, 200, "a confirmed retry is late");
}

#[test]
#[should_panic(expected = "a confirmed retry is late")]
fn known_issue_upload_that_was_encrypted_again_is_late() {
    let mut world = start_world(7);
    world.retry_query = None;
    let count = count_timely_envelopes(&mut world, 4);
    assert_eq!(count, 200, "a confirmed retry is late");
}

#[test]
#[should_panic(expected = "an upload is delivered twice")]
fn known_issue_upload_is_stored_twice_after_both_holders_have_crashed() {
    let mut world = start_world(7);
    world.submit_envelopes(0, 0, EPOCH, false, 200);
    world.await_answer(0).unwrap();
    (0..2).for_each(|index| world.restart_relay(index));
    world.run_for(2000);
    count_timely_envelopes(&mut world, 4);
    world.run_for(21 * DELAY_MS);
    assert_eq!(world.count_duplicates(), 0, "an upload is delivered twice");
}
