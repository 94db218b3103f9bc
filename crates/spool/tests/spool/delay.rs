//! When, and in which order, envelopes leave.

use std::collections::BTreeSet;
use std::time::Duration;

use asterism_envelope::RelayEpochState;
use asterism_spool::{Refusal, SpoolSettings};
use asterism_storage::Disk;

use crate::harness::*;

#[test]
fn envelopes_leave_shuffled_and_evenly_within_max_delay_at_any_relay_count() {
    for relay_count in [2, 3, 12] {
        let mut world = World::start_with(1, relay_count, create_settings());
        let start_ms = world.now_ms;
        world.send_uploads(0, 0..175);
        world.run_for(DELAY_MS + 600);
        assert_eq!(world.count_duplicates(), 0);
        assert!(measure_adjacency(world.deliveries.iter().map(|delivery| delivery.id)) < 0.02);
        for part_index in 1..8 {
            let deliveries = (world.deliveries.iter())
                .filter(|delivery| (delivery.time_ms - start_ms) * 8 / DELAY_MS == part_index);
            let numbers = Vec::from_iter(deliveries.map(|delivery| delivery.id.0 as usize));
            assert!((130..260).contains(&numbers.len()), "{}", numbers.len());
            let mean_number = numbers.iter().sum::<usize>() / numbers.len();
            assert!((72..102).contains(&mean_number), "{mean_number}");
        }
        world.wait_until(1000, |world| world.count_files() == 0);
    }
}

#[test]
fn default_delay_holds_through_a_kill_or_a_restart_at_any_stage() {
    let settings = SpoolSettings {
        max_delay: Duration::from_secs(480),
        ..create_settings()
    };
    for fault_ms in [0, 5000, 240_000, 475_000] {
        for is_restart in [false, true] {
            let mut world = World::start_with(1, 3, settings.clone());
            world.send_uploads(0, 0..100);
            let deadline_ms = world.now_ms + 510_000;
            world.run_for(fault_ms);
            match is_restart {
                true => (0..3).for_each(|index| world.restart_relay(index)),
                false => world.kill_relay(0),
            }
            world.run_until(deadline_ms);
            assert!(world.count_duplicates() < 8, "fault_ms={fault_ms}");
        }
    }
}

#[test]
fn clock_that_is_behind_does_not_delay_a_takeover() {
    let mut world = World::start();
    (1..3).for_each(|index| world.relays[index].clock_offset_ms = -WEEK_MS);
    world.send_uploads(0, 0..10);
    world.kill_relay(0);
    world.run_for(DELAY_MS + 600);
    assert_eq!(world.count_duplicates(), 0);
}

#[test]
fn repeated_uploads_are_spread_over_their_longer_delay() {
    let mut world = World::start();
    (0..50).for_each(|number| world.submit_upload(0, number, EPOCH, true));
    let factor = u64::from(SpoolSettings::MIN_REPEAT_DELAY_FACTOR);
    world.run_for(factor * DELAY_MS + 600);
    assert_eq!(world.count_duplicates(), 0);
    let periods = (world.deliveries.iter()).map(|delivery| delivery.time_ms / DELAY_MS);
    assert!(BTreeSet::from_iter(periods).len() as u64 >= factor);
}

fn start_below_min_sources() -> World {
    let mut world = World::start_with(
        1,
        3,
        SpoolSettings {
            min_source_count: 5,
            ..create_settings()
        },
    );
    world.send_uploads(0, 0..4);
    world
}

#[test]
fn restart_continues_the_delay_of_a_large_segment_that_has_waited_for_sources() {
    let settings = SpoolSettings {
        min_source_count: 5,
        segment_size_bytes: 16 << 10,
        ..create_settings()
    };
    let mut world = World::start_with(1, 3, settings);
    world.submit_envelopes(0, 0, EPOCH, false, 256);
    world.run_for(DELAY_MS / 4);
    let start_ms = world.now_ms;
    for step in 0..36 {
        if step == 24 {
            world.restart_relay(0);
        }
        world.run_until(start_ms + step * 1000 + 500);
        let first_number = 1 + 5 * step as u32;
        (first_number..first_number + 5)
            .for_each(|number| world.submit_upload(0, number, EPOCH, false));
    }
    let deliveries = world
        .deliveries
        .iter()
        .filter(|delivery| delivery.id.0 == 0);
    let ids = std::collections::BTreeSet::from_iter(deliveries.clone().map(|delivery| delivery.id));
    assert_eq!(ids.len(), 256);
    let late_deliveries = deliveries.filter(|delivery| delivery.time_ms > start_ms + 26_000);
    assert!(late_deliveries.count() > 15, "the rest has left at once");
}

#[test]
fn envelopes_of_few_sources_wait_until_their_limit_also_after_a_restart() {
    let mut world = start_below_min_sources();
    world.run_for(DELAY_MS);
    world.restart_relay(0);
    world.run_for(4 * DELAY_MS);
    assert!(world.deliveries.is_empty() && world.get_report(0).is_below_min_sources);
    world.run_for(DELAY_MS + 600);
    assert_eq!(world.count_duplicates(), 0);
}

#[test]
fn wait_for_sources_ends_when_they_arrive_also_for_the_copy() {
    let mut world = start_below_min_sources();
    world.run_for(DELAY_MS - 2000);
    world.send_uploads(0, 4..5);
    world.run_for(3000);
    assert!(!world.get_report(0).is_below_min_sources);
    world.kill_relay(0);
    world.run_for(DELAY_MS - 2000);
    assert_eq!(world.count_duplicates(), 0);
}

#[test]
fn sources_older_than_max_delay_do_not_count() {
    let mut world = start_below_min_sources();
    world.run_for(DELAY_MS + 1000);
    world.send_uploads(0, 4..5);
    world.run_for(2 * DELAY_MS);
    assert!(world.deliveries.is_empty());
}

#[test]
fn backlog_leaves_oldest_first_and_as_mixed_as_without_the_outage() {
    let mut world = World::start_with(
        1,
        3,
        SpoolSettings {
            segment_size_bytes: 8 << 10,
            ..create_settings()
        },
    );
    world.is_cluster_up = false;
    // 100 uploads per `max_delay`.
    for number in 0..1000 {
        world.submit_upload(0, number, EPOCH, false);
        world.run_for(DELAY_MS / 100);
    }
    world.run_for(DELAY_MS);
    world.is_cluster_up = true;
    world.run_for(8000);
    assert_eq!(world.count_duplicates(), 0);
    for (index, deliveries) in world.deliveries.chunks(80).enumerate().take(85).skip(15) {
        let numbers = BTreeSet::from_iter(deliveries.iter().map(|delivery| delivery.id.0));
        assert!(numbers.len() > 45, "{numbers:?}");
        assert!(
            numbers
                .iter()
                .all(|number| number.abs_diff(10 * index as u32) < 100),
            "{index}: {numbers:?}"
        );
    }
}

#[test]
fn full_spool_refuses_evicts_nothing_and_frees_space_as_envelopes_leave() {
    let mut world = World::start_with(
        1,
        2,
        SpoolSettings {
            max_size_bytes: 400_000,
            ..create_settings()
        },
    );
    world.send_uploads(0, 0..500);
    world.run_for(3000);
    assert_eq!(world.send_upload(0, 500), Err(Refusal::Full.into()));
    world.wait_until(DELAY_MS, |world| world.deliveries.len() > 2600);
    for relay in &world.relays {
        // The two files of the version have 512 bytes each.
        assert!(relay.disk.get_used_bytes() < 280_000 + 2 * 512);
    }
    world.send_uploads(0, 500..501);
    // A truncated file is not a damaged one.
    (0..2).for_each(|index| world.restart_relay(index));
    world.run_for(DELAY_MS + 600);
    world.count_duplicates();
    assert_eq!(world.get_status(0).damaged_file_total, 0);
}

#[test]
fn waiting_envelopes_are_reported_late_and_rounded() {
    let mut world = World::start();
    world.is_cluster_up = false;
    world.send_uploads(0, 0..200);
    world.run_for(DELAY_MS / 8);
    assert_eq!(world.get_report(0).waiting_envelope_count, 0);
    world.run_for(DELAY_MS / 8 + 1000);
    assert_eq!(world.get_report(0).waiting_envelope_count, 2048);
    world.run_for(2 * DELAY_MS);
    assert_eq!(world.get_status(0).overdue_envelope_count, 1600);
    assert_eq!(world.get_status(1).copied_envelope_count, 1600);
}

#[test]
fn segment_that_waits_for_sources_stays_within_its_size() {
    let settings = SpoolSettings {
        min_source_count: 1000,
        segment_size_bytes: 64 << 10,
        ..create_settings()
    };
    let mut world = World::start_with(1, 3, settings);
    for step in 0..20 {
        world.send_uploads(0, 20 * step..20 * (step + 1));
        world.run_for(3000);
    }
    for path in world.list_files(0) {
        let file = world.relays[0].disk.open_file(&path).unwrap();
        assert!(file.get_size().unwrap() <= 64 << 10);
    }
    world.run_for(6 * DELAY_MS);
    assert_eq!(world.count_duplicates(), 0);
}

/// The upload states no age, so its client may have sent the same reports in other bytes.
#[test]
fn repeated_uploads_are_spread_over_17_hours_by_default() {
    let settings = SpoolSettings {
        max_delay: Duration::from_secs(480),
        ..create_settings()
    };
    let mut world = World::start_with(1, 2, settings);
    world.submit_upload(0, 0, EPOCH, true);
    world.await_answer(0).unwrap();
    // The close would shorten the wait.
    (0..2).for_each(|index| world.relays[index].clock_offset_ms = -WEEK_MS);
    world.run_for(20 * 480_000);
    assert!(world.deliveries.len() < 4);
    world.run_for(108 * 480_000 + 600);
    assert_eq!(world.count_duplicates(), 0);
}

#[test]
fn lost_copy_of_a_segment_delays_it_by_at_most_three_takeover_delays() {
    let mut settings = create_settings();
    settings.max_delay = Duration::from_secs(2);
    let mut world = World::start_with(1, 3, settings);
    world.send_uploads(0, 0..1);
    // Only the request that follows the end of the journal is lost.
    world.run_until(2249);
    world.broken_links.insert((0, 1));
    world.run_for(5);
    world.broken_links.clear();
    world.run_for(3 * TAKEOVER_MS);
    assert_eq!(world.count_duplicates(), 0);
}

#[test]
fn step_of_the_clock_past_the_close_shortens_no_wait() {
    let mut world = start_below_min_sources();
    world.run_for(3000);
    world.relays[0].clock_offset_ms = 2 * WEEK_MS;
    world.run_for(4 * DELAY_MS);
    assert_eq!(world.deliveries.len(), 0);
    world.run_for(2 * DELAY_MS);
    assert_eq!(world.count_duplicates(), 0);
}

#[test]
fn step_of_the_clock_that_the_cluster_confirms_leaves_max_delay() {
    let mut world = World::start();
    (0..50).for_each(|number| world.submit_upload(0, number, EPOCH, true));
    world.run_for(3000);
    world.relays[0].clock_offset_ms = CLOSE_MS as i64;
    world.epochs.insert(EPOCH, RelayEpochState::Draining(KEY));
    world.run_for(DELAY_MS / 2);
    assert!((120..280).contains(&world.deliveries.len()));
    world.run_for(DELAY_MS / 2 + 2000);
    assert_eq!(world.count_duplicates(), 0);
}

#[test]
#[should_panic(expected = "confirmed envelopes are late")]
fn known_issue_upload_at_a_relay_with_few_sources_is_delivered_late() {
    let mut world = start_below_min_sources();
    world.run_for(DELAY_MS * 10 / 8);
    assert_eq!(world.deliveries.len(), 32, "confirmed envelopes are late");
}

/// The sources count for each epoch separately, because a collector sees the epoch of an envelope.
#[test]
#[should_panic(expected = "confirmed envelopes are late")]
fn known_issue_upload_of_the_previous_epoch_waits_beside_enough_sources() {
    let settings = SpoolSettings {
        min_source_count: 5,
        max_delay: Duration::from_secs(4),
        ..create_settings()
    };
    let mut world = World::start_with(1, 3, settings);
    world.run_until(1_000_000);
    world.send_uploads(0, 0..1);
    (1..10).for_each(|number| world.submit_upload(0, number, NEXT_EPOCH, false));
    world.run_for(5000);
    assert!(world.deliveries.len() >= 72);
    assert_eq!(world.deliveries.len(), 80, "confirmed envelopes are late");
}

#[test]
fn sources_that_suffice_only_between_two_ticks_cause_no_burst() {
    for lead_ms in [10, 100, 300] {
        let settings = SpoolSettings {
            min_source_count: 3,
            ..create_settings()
        };
        let mut world = World::start_with(1, 3, settings);
        // Source 0 starts the segment, and source 1 expires at the tick after the upload of source 3.
        for (number, time_ms) in [(0, 2000), (1, 20_400), (2, 40_000)] {
            world.run_until(time_ms);
            world.send_uploads(0, number..number + 1);
        }
        world.run_until(20_400 + DELAY_MS - lead_ms);
        world.submit_envelopes(0, 3, EPOCH, false, 200);
        world.run_for(DELAY_MS + 600);
        assert_eq!((world.count_duplicates(), world.deliveries.len()), (0, 224));
        assert!(world.measure_burst_share(500) < 0.1, "lead_ms={lead_ms}");
    }
}

#[test]
fn restarts_with_a_clock_behind_neither_repeat_nor_shorten_the_delay() {
    let mut world = World::start();
    world.send_uploads(0, 0..50);
    let deadline_ms = world.now_ms + DELAY_MS;
    for _ in 0..2 {
        world.run_for(DELAY_MS / 4);
        world.relays[0].clock_offset_ms = -WEEK_MS;
        world.restart_relay(0);
    }
    world.run_for(DELAY_MS / 4);
    assert!((220..320).contains(&world.deliveries.len()));
    world.run_until(deadline_ms + 3000);
    world.count_duplicates();
}

#[test]
fn age_by_a_clock_that_was_ahead_does_not_outlast_a_restart() {
    let mut world = World::start_with(1, 2, create_settings());
    world.relays[1].clock_offset_ms = WEEK_MS;
    world.send_uploads(0, 0..50);
    world.run_for(4000);
    world.kill_relay(0);
    world.relays[1].clock_offset_ms = 0;
    world.restart_relay(1);
    world.run_for(DELAY_MS / 2);
    assert!((160..280).contains(&world.deliveries.len()));
}

#[test]
fn restart_with_a_clock_behind_counts_the_downtime_as_waiting() {
    let mut world = World::start();
    world.send_uploads(0, 0..50);
    let deadline_ms = world.now_ms + DELAY_MS * 10 / 8;
    world.run_for(DELAY_MS / 4);
    world.kill_relay(0);
    world.run_for(DELAY_MS / 2);
    world.relays[0].clock_offset_ms = -WEEK_MS;
    world.restart_relay(0);
    world.run_until(deadline_ms);
    world.count_duplicates();
}

fn assert_deliveries_are_spread(world: &World) {
    world.count_duplicates();
    let count = world.deliveries.len() / 4;
    assert!(
        (world.deliveries.windows(count + 1))
            .all(|burst| burst[count].time_ms - burst[0].time_ms > 100),
        "a quarter of the envelopes arrive within 100 ms"
    );
}

#[test]
fn partly_delivered_file_that_waits_for_sources_again_is_spread() {
    let mut world = World::start_with(
        1,
        3,
        SpoolSettings {
            min_source_count: 5,
            ..create_settings()
        },
    );
    world.send_uploads(0, 0..4);
    world.run_for(4000);
    for numbers in [10..15, 20..25] {
        world.restart_relay(0);
        world.run_for(2000);
        world.send_uploads(0, numbers);
        world.run_for(DELAY_MS / 4);
    }
    world.run_for(6 * DELAY_MS);
    let deliveries = world.deliveries.iter().filter(|delivery| delivery.id.0 < 4);
    let times_ms = Vec::from_iter(deliveries.map(|delivery| delivery.time_ms));
    assert!(times_ms.len() >= 32 && times_ms.windows(12).all(|burst| burst[11] - burst[0] > 100));
}

#[test]
fn takeover_with_a_clock_ahead_spreads_a_file_and_keeps_the_deadline() {
    for offset_ms in [DELAY_MS / 2, 2 * DELAY_MS, 10 * DELAY_MS] {
        // The holder has the journal, or the segment.
        for failure_ms in [0, 3000, DELAY_MS / 2] {
            let mut world = World::start();
            world.relays[1].clock_offset_ms = offset_ms as i64;
            world.send_uploads(0, 0..30);
            let deadline_ms = world.now_ms + DELAY_MS + 600;
            world.run_for(failure_ms);
            world.kill_relay(0);
            world.run_until(deadline_ms);
            assert_deliveries_are_spread(&world);
        }
    }
}

/// Restarts the writer after each `uptime_ms`, with downtimes below the takeover delay.
fn assert_restart_loop_keeps_the_deadline(uptime_ms: u64) {
    let mut world = World::start();
    world.send_uploads(0, 0..30);
    let deadline_ms = world.now_ms + DELAY_MS + 2 * TAKEOVER_MS;
    while world.now_ms < deadline_ms {
        world.run_for(uptime_ms);
        world.kill_relay(0);
        world.run_for(TAKEOVER_MS / 2);
        world.restart_relay(0);
    }
    assert_deliveries_are_spread(&world);
}

#[test]
fn restart_loop_does_not_extend_the_delay() {
    assert_restart_loop_keeps_the_deadline(2500);
}

#[test]
fn peers_deliver_for_a_relay_that_dies_right_after_each_start() {
    for uptime_ms in [1500, 1000, 600] {
        assert_restart_loop_keeps_the_deadline(uptime_ms);
    }
}

#[test]
fn restart_with_a_clock_ahead_spreads_a_file() {
    // The file is a journal or a segment, and may wait for sources.
    for (restart_ms, min_source_count) in [(0, 1), (6000, 1), (0, 100), (6000, 100)] {
        let settings = SpoolSettings {
            min_source_count,
            ..create_settings()
        };
        let mut world = World::start_with(1, 3, settings);
        world.send_uploads(0, 0..30);
        world.run_for(restart_ms);
        world.relays[0].clock_offset_ms = 10 * DELAY_MS as i64;
        world.restart_relay(0);
        world.run_for(6 * DELAY_MS + 600);
        assert_deliveries_are_spread(&world);
    }
}

#[test]
fn takeover_of_a_file_that_waits_for_sources_spreads_it() {
    let mut world = start_below_min_sources();
    world.run_for(4000);
    world.send_uploads(1, 10..20);
    world.send_uploads(2, 20..30);
    world.run_for(2 * DELAY_MS);
    assert!(world.deliveries.iter().all(|delivery| delivery.id.0 >= 4));
    world.kill_relay(0);
    world.run_for(6 * DELAY_MS);
    let deliveries = world.deliveries.iter().filter(|delivery| delivery.id.0 < 4);
    let times_ms = Vec::from_iter(deliveries.map(|delivery| delivery.time_ms));
    assert!(times_ms.len() >= 32);
    assert!(
        times_ms.windows(12).all(|burst| burst[11] - burst[0] > 100),
        "the deferred envelopes arrive in one burst"
    );
    assert!(times_ms[times_ms.len() - 1] - times_ms[0] > DELAY_MS / 2);
}

#[test]
fn takeover_keeps_the_deadline_of_a_file_whose_wait_for_sources_has_ended() {
    let mut world = start_below_min_sources();
    world.run_for(4000);
    // After a restart, no rewrite stores the new window in the segment's header.
    world.restart_relay(0);
    world.run_for(2000);
    world.send_uploads(0, 10..15);
    world.send_uploads(1, 20..25);
    let deadline_ms = world.now_ms + DELAY_MS * 10 / 8;
    world.run_for(DELAY_MS * 3 / 4);
    world.kill_relay(0);
    world.run_until(deadline_ms);
    let deliveries = world.deliveries.iter().filter(|delivery| delivery.id.0 < 4);
    let ids = BTreeSet::from_iter(deliveries.map(|delivery| delivery.id));
    assert_eq!(ids.len(), 32);
}
