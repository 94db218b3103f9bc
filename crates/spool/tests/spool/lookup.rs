//! A repeated upload is stored once if a relay has it, and on time if none can have it.

use asterism_envelope::{RelayRole, RetryQuery};
use asterism_spool::{SpoolSettings, UploadFailure};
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
    ("restart", World::restart_relay),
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
    for (name, inject_fault) in FAULTS {
        // Relay 3 is a neighbor of relay 4.
        for index in [0, 3] {
            let mut world = start_world(7);
            inject_fault(&mut world, index);
            world.run_for(2000);
            assert_eq!(count_timely_envelopes(&mut world, 4), 200, "{name} {index}");
        }
    }
    let mut world = start_world(7);
    world.restart_relay(4);
    world.run_for(2000);
    assert_eq!(count_timely_envelopes(&mut world, 4), 200);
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
    }
}

#[test]
fn repeated_upload_keeps_its_long_delay_if_it_is_too_old_or_a_collector_hides_relays() {
    for (configured_peer_count, age_s) in [(7, None), (7, Some(16)), (9, Some(4))] {
        let mut world = start_world(configured_peer_count);
        world.retry_query = age_s.map(|age_s| RetryQuery { age_s });
        let count = count_timely_envelopes(&mut world, 4);
        assert!(count < 30, "{configured_peer_count} {age_s:?}: {count}");
    }
}

#[test]
fn missing_relay_leaves_out_the_first_attempt_of_a_claimed_upload() {
    // The first attempt arrives at once, or after the claim's upload is delivered.
    for delay_ms in [0, 2 * DELAY_MS] {
        let mut world = start_world(7);
        world.broken_links.insert((4, 0));
        world.submit_envelopes(4, 0, EPOCH, true, 200);
        world.await_answer(0).unwrap();
        world.run_for(delay_ms);
        world.submit_upload(0, 1, EPOCH, false);
        world.submit_envelopes(0, 0, EPOCH, false, 200);
        world.submit_upload(0, 2, EPOCH, false);
        world.run_for(DELAY_MS + 600);
        let answers = [0, 1, 2].map(|number| world.answers[&number]);
        assert_eq!(answers, [Err(UploadFailure::Unknown), Ok(()), Ok(())]);
        assert_eq!(world.deliveries.len(), 216);
        world.run_for(2000);
        assert_eq!((world.count_duplicates(), world.count_files()), (0, 0));
    }
}

#[test]
fn commit_that_reached_no_successor_before_a_crash_leaves_like_a_repeat() {
    // The writer returns before or after the takeover. Its journal may start with a confirmed upload.
    for (downtime_ms, confirmed_count) in [(0, 0), (0, 1), (DELAY_MS / 2, 0), (DELAY_MS / 2, 1)] {
        let mut world = start_world(7);
        world.send_uploads(0, 1..1 + confirmed_count);
        world.isolate_relay(0);
        world.submit_envelopes(0, 0, EPOCH, false, 200);
        world.run_for(100);
        world.kill_relay(0);
        world.broken_links.clear();
        world.submit_envelopes(4, 0, EPOCH, true, 200);
        world.await_answer(0).unwrap();
        world.run_for(downtime_ms);
        world.restart_relay(0);
        world.run_for(DELAY_MS + 600 - downtime_ms);
        let (duplicate_count, case) = (world.count_duplicates(), (downtime_ms, confirmed_count));
        assert!(duplicate_count < 30, "{case:?}: {duplicate_count}");
        assert_eq!(
            world.deliveries.len() - duplicate_count,
            200 + 8 * confirmed_count as usize
        );
        world.run_for(21 * DELAY_MS);
        assert_eq!((world.count_duplicates(), world.count_files()), (200, 0));
    }
}

#[test]
fn confirmed_journal_is_on_time_although_its_copy_is_lost_in_the_crash() {
    for is_damaged in [false, true] {
        let mut world = start_world(7);
        world.send_uploads(0, 0..10);
        world.kill_relay(0);
        if is_damaged {
            let path = &world.list_files(1)[0];
            world.relays[1].disk.flip_bit(path, 8 * 500).unwrap();
            world.restart_relay(1);
        } else {
            world.replace_disk(1, MemoryDisk::new(0));
        }
        world.restart_relay(0);
        world.run_for(DELAY_MS + 600);
        assert_eq!(world.count_duplicates(), 0);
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
#[should_panic(expected = "a confirmed retry is late")]
fn known_issue_retry_is_late_after_two_relays_have_restarted_in_turn() {
    let mut world = start_world(7);
    for index in [0, 1] {
        world.restart_relay(index);
        world.run_for(2000);
    }
    let count = count_timely_envelopes(&mut world, 4);
    assert_eq!(count, 200, "a confirmed retry is late");
}

/// The successors have the first copy, and then its writer releases it, because its commit has failed.
#[test]
#[should_panic(expected = "a confirmed retry is late")]
fn known_issue_retry_is_late_if_the_answers_to_its_first_commit_were_lost() {
    let mut world = start_world(7);
    world.broken_links.extend([(1, 0), (2, 0)]);
    world.submit_envelopes(0, 0, EPOCH, false, 200);
    assert_eq!(world.await_answer(0), Err(UploadFailure::Unknown));
    world.broken_links.clear();
    world.run_for(1000);
    assert!(
        count_timely_envelopes(&mut world, 4) >= 200,
        "a confirmed retry is late"
    );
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
