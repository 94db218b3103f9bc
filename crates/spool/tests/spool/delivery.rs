//! A backlog leaves at the speed of the link, and its size slows neither a start nor a poll.

use asterism_envelope::{DeliveryResult, RelayEpochState};
use asterism_spool::SpoolSettings;

use crate::harness::*;

const ENVELOPES_PER_UPLOAD: usize = 8;

/// Returns a world in which relay 0 has `upload_count` overdue uploads of 1 KiB, and the cluster is down.
fn create_backlog(seed: u64, upload_count: u32, segment_size_bytes: usize) -> World {
    let settings = SpoolSettings {
        segment_size_bytes,
        ..create_settings()
    };
    let mut world = World::start_with(seed, 3, settings);
    world.batch_permit_count = 0;
    world.is_cluster_up = false;
    for number in (0..upload_count).step_by(20) {
        world.send_uploads(0, number..number + 20);
    }
    world.run_for(DELAY_MS + 1000);
    world.batch_permit_count = u64::MAX;
    world
}

#[test]
fn backlog_takes_few_round_trips_of_a_distant_collector() {
    // At least 125 steps, which would take 75 s in turn.
    let mut world = create_backlog(1, 4000, 32 << 10);
    (world.commit_ms, world.is_cluster_up) = (600..601, true);
    world.run_for(12_000);
    assert_eq!(world.count_duplicates(), 0);
}

#[test]
fn envelope_does_not_wait_for_the_commit_of_an_earlier_step() {
    let mut world = World::start();
    world.commit_ms = 1200..1201;
    world.send_uploads(0, 0..200);
    world.run_for(DELAY_MS + 600);
    assert_eq!(world.count_duplicates(), 0);
    let deliveries = world.deliveries.windows(2);
    assert!(
        deliveries
            .map(|pair| pair[1].time_ms - pair[0].time_ms)
            .max()
            < Some(600)
    );
}

#[test]
fn steps_that_end_in_any_order_release_only_what_is_committed() {
    for seed in 0..12 {
        let mut world = create_backlog(seed, 1000, 16 << 10);
        (world.commit_ms, world.refusal_probability) = (10..900, 0.1);
        world.is_cluster_up = true;
        // After an outage, each refusal of the first batch delays the next attempt by 2 s.
        world.wait_until(10_000, |world| !world.deliveries.is_empty());
        world.run_for(1600 + 300 * seed);
        assert!((1..1000 * ENVELOPES_PER_UPLOAD).contains(&world.deliveries.len()));
        match seed % 3 {
            0 => world.kill_relay(0),
            1 => world.restart_relay(0),
            _ => {}
        }
        world.run_for(DELAY_MS);
        // A takeover repeats at most the 16 steps in flight, of 126 envelopes on average.
        let max_count = if seed % 3 == 2 { 0 } else { 16 * 140 };
        let count = world.count_duplicates();
        assert!(count <= max_count, "seed={seed}, count={count}");
    }
}

#[test]
fn backlog_that_shrinks_stays_with_its_relay() {
    // The uploads have arrived far faster than they leave, so the lag grows while the backlog shrinks.
    let mut world = create_backlog(1, 8000, 4 << 10);
    (world.commit_ms, world.is_cluster_up) = (800..801, true);
    world.run_for(10 * TAKEOVER_MS);
    assert!(world.deliveries.len() < 8000 * ENVELOPES_PER_UPLOAD);
    let totals = [0, 1].map(|index| world.get_status(index).delivered_envelope_total);
    assert!(totals[0] > 8000 && totals[1] == 0, "{totals:?}");
}

#[test]
fn backlog_stays_with_its_relay_after_an_outage_in_which_batches_timed_out() {
    let mut world = create_backlog(1, 8000, 4 << 10);
    world.relays[0].uplink_bytes_per_s = Some(0);
    world.run_for(20_000);
    world.relays[0].uplink_bytes_per_s = Some(1 << 30);
    world.run_for(200);
    world.relays[0].uplink_bytes_per_s = None;
    (world.commit_ms, world.is_cluster_up) = (1200..1201, true);
    world.run_for(10 * TAKEOVER_MS);
    let totals = [0, 1].map(|index| world.get_status(index).delivered_envelope_total);
    assert!(totals[0] > 4000 && totals[1] == 0, "{totals:?}");
}

#[test]
fn provisional_envelopes_are_sent_again_only_if_the_revision_has_changed() {
    for (verdict, is_repeated) in [
        (DeliveryResult::CommittedAt(7), false),
        (DeliveryResult::CommittedAt(8), true),
        // A collector of release 0.3 does not name the revision.
        (DeliveryResult::Committed, true),
    ] {
        // The outage ends while envelopes are due, or after the last.
        for start_ms in [DELAY_MS / 2, DELAY_MS - 1500] {
            let mut world = World::start();
            world.send_uploads(0, 0..100);
            world.run_for(start_ms);
            let final_count = world.deliveries.len();
            world.verdict = DeliveryResult::Provisional(7);
            world.run_for(2500);
            let provisional_count = world.deliveries.len() - final_count;
            let released_count = world.get_status(0).delivered_envelope_total as usize;
            assert!(provisional_count > 25 && released_count == final_count);
            world.verdict = verdict;
            world.run_for(DELAY_MS);
            let duplicate_count = world.count_duplicates();
            assert_eq!(duplicate_count >= provisional_count, is_repeated);
            assert_eq!((duplicate_count > 0, world.count_files()), (is_repeated, 0));
        }
    }
}

#[test]
fn relays_keep_delivering_and_release_nothing_while_all_verdicts_are_provisional() {
    let mut world = World::start();
    world.verdict = DeliveryResult::Provisional(7);
    (0..3).for_each(|index| world.send_uploads(index as usize, 30 * index..30 * (index + 1)));
    world.run_for(DELAY_MS + 2 * TAKEOVER_MS);
    world.count_duplicates();
    assert_eq!(world.count_files(), 6);
    world.verdict = DeliveryResult::CommittedAt(7);
    world.wait_until(DELAY_MS, |world| world.count_files() == 0);
}

#[test]
fn close_after_provisional_verdicts_leaves_no_relay_lagging() {
    let mut world = World::start();
    world.verdict = DeliveryResult::Provisional(7);
    world.send_uploads(0, 0..30);
    world.run_for(DELAY_MS + 2 * TAKEOVER_MS);
    world.epochs.insert(EPOCH, RelayEpochState::Closed);
    world.run_for(10 * TAKEOVER_MS);
    assert_eq!(world.count_files(), 0);
    assert!((0..3).all(|index| world.get_status(index).can_deliver));
}

#[test]
fn polls_of_an_unchanged_backlog_name_no_file() {
    let mut world = create_backlog(1, 4000, 16 << 10);
    assert!(world.list_files(0).len() > 150);
    // A restart costs one whole list.
    world.restart_relay(1);
    world.run_for(TAKEOVER_MS);
    let start_bytes = world.network.count_request_bytes();
    world.run_for(5000);
    // Six links, and two polls per second.
    let poll_bytes = (world.network.count_request_bytes() - start_bytes) / 60;
    assert!((5..30).contains(&poll_bytes), "{poll_bytes}");
}

#[test]
fn relay_is_caught_up_after_a_boot_before_it_has_read_its_segments() {
    let mut world = create_backlog(1, 4000, 16 << 10);
    // Reading the files in turn takes over 15 s.
    world.relays[1].job_duration_ms = 100;
    world.relays[1].disk.remount();
    (world.is_cluster_up, world.batch_permit_count) = (true, 0);
    world.restart_relay(1);
    assert!(!world.get_state(1).is_caught_up());
    world.wait_until(TAKEOVER_MS, |world| world.get_state(1).is_caught_up());
}

#[test]
fn scrub_finds_damage_in_a_copy_that_nothing_else_reads() {
    let mut world = create_backlog(1, 4000, 16 << 10);
    let path = world.list_files(1).pop().unwrap();
    world.relays[1].disk.flip_bit(&path, 8 * 10_000).unwrap();
    world.restart_relay(1);
    assert_eq!(world.get_status(1).damaged_file_total, 0);
    world.wait_until(TAKEOVER_MS, |world| {
        world.get_status(1).damaged_file_total == 1
    });
}
