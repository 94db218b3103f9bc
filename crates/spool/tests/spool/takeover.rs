//! A change of a file's owner repeats few envelopes, and never a whole upload.

use std::time::Duration;

use asterism_spool::SpoolSettings;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::harness::*;

/// Times after a receipt: while the journal is open, at each step of its replacement, and later.
fn list_fault_times_ms() -> impl Iterator<Item = u64> {
    [0, 1000, 3000, 10_000].into_iter().chain(1985..2015)
}

#[test]
fn relay_that_pauses_or_stops_after_one_upload_does_not_repeat_it() {
    for fault_ms in list_fault_times_ms() {
        for (relay_count, duration_ms) in [(2, 8000), (3, 4600), (3, 8000), (3, 5 * DELAY_MS)] {
            for is_pause in [true, false] {
                let mut world = World::start_with(fault_ms, relay_count, create_settings());
                world.send_uploads(0, 0..1);
                world.run_for(fault_ms);
                world.relays[0].paused_until_ms = world.now_ms + duration_ms;
                world.run_for(duration_ms - 1);
                if !is_pause {
                    world.restart_relay(0);
                }
                world.run_for(DELAY_MS);
                let counts = (world.count_duplicates(), world.count_files());
                assert!(
                    counts <= (1, 0),
                    "{counts:?}: {fault_ms} {relay_count} {duration_ms} {is_pause}"
                );
            }
        }
    }
}

#[test]
fn peer_remembers_its_deliveries_across_a_restart_until_the_relay_returns() {
    let mut world = World::start_with(1, 2, create_settings());
    world.send_uploads(0, 0..10);
    world.kill_relay(0);
    for index in [1, 0] {
        world.run_for(5 * DELAY_MS);
        world.restart_relay(index);
    }
    world.run_for(DELAY_MS);
    assert_eq!((world.count_duplicates(), world.count_files()), (0, 0));
}

#[test]
fn peer_remembers_its_deliveries_until_the_returning_relay_asks() {
    let mut world = World::start();
    world.send_uploads(0, 0..10);
    world.kill_relay(0);
    world.run_for(5 * DELAY_MS);
    // After a boot it answers polls at once, but sends none before its first directive.
    world.relays[0].disk.remount();
    world.relays[0].reaches_cluster = false;
    world.restart_relay(0);
    world.run_for(5000);
    world.relays[0].reaches_cluster = true;
    world.run_for(DELAY_MS);
    assert_eq!((world.count_duplicates(), world.count_files()), (0, 0));
}

#[test]
fn peer_continues_where_a_relay_without_collectors_stopped() {
    let mut world = World::start();
    world.send_uploads(0, 0..50);
    world.run_for(DELAY_MS / 2);
    world.relays[0].reaches_cluster = false;
    world.run_for(DELAY_MS / 2 + 2000);
    assert_eq!((world.count_duplicates(), world.count_files()), (0, 0));
}

#[test]
fn copies_of_a_removed_relay_are_taken_over() {
    let mut world = World::start();
    world.send_uploads(0, 0..10);
    world.run_for(1000);
    world.kill_relay(0);
    world.relays[0].role = asterism_envelope::RelayRole::Removed;
    world.run_for(DELAY_MS + 1000);
    assert_eq!(
        (world.count_duplicates(), world.get_status(1).size_bytes),
        (0, 0)
    );
}

#[test]
fn partition_between_relays_causes_no_takeover_and_no_delay() {
    let mut world = World::start();
    world.send_uploads(0, 0..50);
    world.run_for(3000);
    world.isolate_relay(0);
    world.run_for(DELAY_MS);
    assert_eq!(world.count_duplicates(), 0);
}

#[test]
fn file_without_an_owner_is_delivered_in_a_lasting_partition() {
    let mut world = World::start();
    world.send_uploads(0, 0..10);
    world.isolate_relay(0);
    world.restart_relay(0);
    world.run_for(35 * TAKEOVER_MS);
    world.count_duplicates();
}

#[test]
fn holder_does_not_wait_for_a_preferred_one_that_a_partition_blocks() {
    let mut world = World::start();
    world.send_uploads(0, 0..10);
    // Relay 1 gets the segment, but never learns whether its writer has it.
    world.run_for(1900);
    world.broken_links.insert((1, 0));
    world.run_for(TAKEOVER_MS);
    world.replace_disk(0, asterism_storage::MemoryDisk::new(0));
    world.run_for(DELAY_MS);
    world.count_duplicates();
}

#[test]
fn repeated_partitions_and_pauses_repeat_under_one_percent() {
    let mut world = World::start();
    let mut numbers = 0..;
    let mut run_load = |world: &mut World, duration_ms: u64| {
        for number in numbers.by_ref().take(duration_ms as usize / 47) {
            world.submit_upload(number as usize % 3, number, EPOCH, false);
            world.run_for(47);
        }
    };
    for step in 0..60 {
        let (index, duration_ms) = (step % 3, 2000 + step as u64 % 7 * 1300);
        match step % 5 {
            0 => world.relays[index].paused_until_ms = world.now_ms + duration_ms,
            1 => _ = world.broken_links.insert((index, (index + 1) % 3)),
            2 | 3 => world.isolate_relay(index),
            _ => {}
        }
        world.relays[index].reaches_cluster = step % 5 < 3;
        run_load(&mut world, duration_ms);
        world.broken_links.clear();
        world.relays[index].reaches_cluster = true;
        run_load(&mut world, 1000 + step as u64 % 4 * 1000);
    }
    world.run_for(DELAY_MS + 2000);
    let (duplicate_count, total_count) = (world.count_duplicates(), world.deliveries.len());
    println!("{duplicate_count} duplicates in {total_count} deliveries");
    assert!(duplicate_count * 100 < total_count && total_count > 50_000);
    assert_eq!(world.count_files(), 0);
}

/// Each relay is paused, or cut off from its peers, the collectors or both, for a fifth of the time.
#[test]
fn overlapping_partitions_and_pauses_repeat_under_one_percent() {
    let (mut duplicate_count, mut total_count) = (0, 0);
    for seed in 0..15 {
        let (mut settings, mut rng) = (create_settings(), StdRng::seed_from_u64(seed));
        settings.max_delay = std::time::Duration::from_secs([1, 8, 32][seed as usize % 3]);
        let relay_count = 2 + seed as usize % 5;
        let mut world = World::start_with(seed, relay_count, settings);
        // The kind of each relay's last fault, and its end.
        let mut faults = vec![(0, 0); relay_count];
        for number in 0..2000 {
            world.broken_links.clear();
            for (index, (kind, end_ms)) in faults.iter_mut().enumerate() {
                if world.now_ms >= *end_ms && number < 1850 && rng.random_ratio(1, 240) {
                    (*kind, *end_ms) = (
                        rng.random_range(0..4),
                        world.now_ms + rng.random_range(2000..10_000),
                    );
                    world.relays[index].paused_until_ms = if *kind == 0 { *end_ms } else { 0 };
                }
                let is_active = world.now_ms < *end_ms;
                world.relays[index].reaches_cluster = !is_active || *kind & 1 == 0;
                if is_active && *kind & 2 != 0 {
                    world.isolate_relay(index);
                }
            }
            world.submit_upload(number as usize % relay_count, number, EPOCH, false);
            world.run_for(100);
        }
        world.run_for(DELAY_MS + 2000);
        duplicate_count += world.count_duplicates();
        total_count += world.deliveries.len();
    }
    println!("{duplicate_count} duplicates in {total_count} deliveries");
    assert!(duplicate_count * 100 < total_count);
}

#[test]
fn segment_that_arrives_after_the_takeover_of_its_journal_is_refused() {
    let mut world = World::start();
    world.send_uploads(0, 0..1);
    world.run_for(1900);
    world.link_delays_ms.insert((0, 1), 4 * TAKEOVER_MS);
    world.run_for(200);
    world.kill_relay(0);
    world.run_for(2 * DELAY_MS);
    assert_eq!(world.count_duplicates(), 0);
}

#[test]
fn relay_that_pauses_during_a_batch_does_not_continue_before_its_peer_answers() {
    let mut world = World::start();
    world.send_uploads(0, 0..50);
    world.wait_until(DELAY_MS, |world| !world.deliveries.is_empty());
    let batch_length = world.deliveries.len();
    world.relays[0].paused_until_ms = world.now_ms + 4 * TAKEOVER_MS;
    world.isolate_relay(0);
    world.run_for(2 * DELAY_MS);
    assert_eq!(world.count_duplicates(), batch_length);
}

#[test]
fn relay_that_loses_its_network_after_one_upload_does_not_repeat_it() {
    for fault_ms in list_fault_times_ms() {
        for duration_ms in [1000, 25_000, 38_000, 120_000] {
            let mut settings = create_settings();
            settings.max_delay = std::time::Duration::from_secs(480);
            let mut world = World::start_with(fault_ms, 3, settings);
            world.send_uploads(0, 0..1);
            world.run_for(fault_ms);
            world.isolate_relay(0);
            world.relays[0].reaches_cluster = false;
            world.run_for(duration_ms);
            world.broken_links.clear();
            world.relays[0].reaches_cluster = true;
            world.run_until(490_000);
            let counts = (world.count_duplicates(), world.count_files());
            assert_eq!(counts, (0, 0), "{fault_ms} {duration_ms}");
        }
    }
}

#[test]
fn collectors_that_refuse_most_batches_get_none_twice() {
    let mut settings = create_settings();
    settings.segment_size_bytes = 2 << 20;
    let mut world = World::start_with(1, 3, settings);
    world.is_cluster_up = false;
    (0..4).for_each(|step| world.send_uploads(0, 2000 * step..2000 * (step + 1)));
    world.run_for(DELAY_MS);
    world.is_cluster_up = true;
    for _ in 0..20 {
        world.batch_permit_count = 1;
        world.run_for(2 * TAKEOVER_MS);
    }
    assert_eq!((world.count_duplicates(), world.count_files()), (0, 0));
}

#[test]
fn relay_does_not_reclaim_files_between_two_failures_of_its_disk() {
    let mut world = World::start();
    world.send_uploads(0, 0..10);
    world.relays[0].disk.set_sync_failure(true);
    world.run_for(TAKEOVER_MS);
    for _ in 0..DELAY_MS / 100 {
        assert!(!world.get_status(0).can_deliver);
        world.run_for(100);
    }
    assert_eq!(world.count_duplicates(), 0);
    world.relays[0].disk.set_sync_failure(false);
    world.wait_until(2 * TAKEOVER_MS, |world| world.get_status(0).can_deliver);
}

#[test]
fn file_that_a_partitioned_relay_has_delivered_is_taken_over_as_a_repeat() {
    // The holders have the journal, or the segment.
    for partition_ms in [0, 6000] {
        let mut world = World::start();
        world.send_uploads(0, 0..10);
        world.run_for(partition_ms + 500);
        world.isolate_relay(0);
        world.run_for(DELAY_MS + 2000 - partition_ms);
        assert_eq!((world.deliveries.len(), world.count_duplicates()), (80, 0));
        world.kill_relay(0);
        world.run_for(DELAY_MS);
        assert!(world.count_duplicates() < 12, "partition_ms={partition_ms}");
        world.run_for(21 * DELAY_MS);
        assert_eq!([1, 2].map(|index| world.list_files(index).len()), [0, 0]);
    }
}

#[test]
fn takeover_in_a_partition_spreads_the_delivered_part_and_keeps_the_deadline() {
    // The holders have the journal or the segment, and take over within the window or after it.
    for partition_ms in [500, 6000] {
        for failure_ms in [DELAY_MS / 2 + 6000, DELAY_MS - 1500] {
            let mut world = World::start();
            world.send_uploads(0, 0..10);
            let start_ms = world.now_ms;
            world.run_for(partition_ms);
            world.isolate_relay(0);
            world.run_until(start_ms + failure_ms);
            world.kill_relay(0);
            let delivered = world.deliveries.clone();
            world.run_until(start_ms + DELAY_MS * 10 / 8);
            assert!(world.count_duplicates() >= 20);
            let duplicates = (world.deliveries[delivered.len()..].iter())
                .filter(|delivery| delivered.iter().any(|first| first.id == delivery.id));
            let times_ms = Vec::from_iter(duplicates.map(|delivery| delivery.time_ms));
            assert!(
                times_ms.windows(20).all(|burst| burst[19] - burst[0] > 100),
                "20 duplicates within 100 ms: partition_ms={partition_ms}, failure_ms={failure_ms}"
            );
        }
    }
}

/// Returns a world in which relay 0 has delivered without its peers for `partition_ms`.
fn deliver_in_partition(partition_ms: u64) -> World {
    let mut world = World::start();
    world.send_uploads(0, 0..30);
    world.run_for(6000);
    world.isolate_relay(0);
    world.run_for(partition_ms);
    world
}

fn assert_duplicates_are_spread(mut world: World) {
    world.run_for(DELAY_MS);
    let duplicate_count = world.count_duplicates();
    assert!(duplicate_count >= 20, "duplicate_count={duplicate_count}");
    let mut ids = std::collections::BTreeSet::new();
    let duplicates = (world.deliveries.iter()).filter(|delivery| !ids.insert(delivery.id));
    let times_ms = Vec::from_iter(duplicates.map(|delivery| delivery.time_ms));
    let half_count = duplicate_count / 2;
    assert!(
        (times_ms.windows(half_count + 1)).all(|burst| burst[half_count] - burst[0] > 100),
        "half of the duplicates arrive within 100 ms"
    );
}

#[test]
fn takeover_after_a_short_partition_spreads_the_delivered_part() {
    let mut world = deliver_in_partition(2 * TAKEOVER_MS - 1000);
    world.kill_relay(0);
    assert_duplicates_are_spread(world);
}

#[test]
fn holder_that_restarted_in_the_partition_spreads_the_delivered_part() {
    let mut world = deliver_in_partition(10_000);
    world.restart_relay(1);
    world.run_for(3000);
    world.kill_relay(0);
    assert_duplicates_are_spread(world);
}

#[test]
fn takeover_after_the_window_spreads_the_delivered_part() {
    let mut world = World::start();
    world.send_uploads(0, 0..30);
    world.run_for(DELAY_MS - 2 * TAKEOVER_MS);
    world.isolate_relay(0);
    world.run_for(2 * TAKEOVER_MS - 1000);
    world.kill_relay(0);
    assert_duplicates_are_spread(world);
}

#[test]
fn restart_after_a_takeover_spreads_the_delivered_part() {
    let mut world = deliver_in_partition(13_000);
    world.kill_relay(0);
    world.run_for(TAKEOVER_MS + 1500);
    world.restart_relay(1);
    assert_duplicates_are_spread(world);
}

#[test]
fn takeover_as_a_repeat_counts_the_wait_from_the_receipt() {
    for partition_ms in [0, 6000] {
        let mut world = World::start();
        world.send_uploads(0, 0..10);
        let deadline_ms = world.now_ms + 20 * DELAY_MS + TAKEOVER_MS;
        world.run_for(partition_ms + 500);
        world.isolate_relay(0);
        world.run_until(deadline_ms);
        assert_eq!(world.count_files(), 0, "partition_ms={partition_ms}");
    }
}

#[test]
fn broken_link_between_two_other_relays_delays_no_takeover() {
    const MAX_DELAY_MS: u64 = 128_000;
    let faults: [fn(&mut World); 3] = [
        |world| world.kill_relay(0),
        |world| world.relays[0].reaches_cluster = false,
        |world| world.relays[0].disk.set_sync_failure(true),
    ];
    for (fault_index, inject_fault) in faults.into_iter().enumerate() {
        for (holder_index, fault_ms) in [(1, 100), (1, 3000), (2, 100), (2, 3000)] {
            let settings = SpoolSettings {
                max_delay: Duration::from_millis(MAX_DELAY_MS),
                ..create_settings()
            };
            let mut world = World::start_with(1, 3, settings);
            world.broken_links.extend([(1, 2), (2, 1)]);
            if holder_index == 2 {
                world.broken_links.insert((0, 1));
            }
            world.run_for(TAKEOVER_MS);
            world.send_uploads(0, 0..25);
            let deadline_ms = world.now_ms + MAX_DELAY_MS + 1000;
            world.run_for(fault_ms);
            assert!(!world.list_files(holder_index).is_empty());
            inject_fault(&mut world);
            world.run_until(deadline_ms);
            let case = (fault_index, holder_index, fault_ms);
            assert!(world.deliveries.len() >= 200, "{case:?}");
            assert!(world.count_duplicates() <= 8, "{case:?}");
            assert!(world.measure_burst_share(500) < 0.25, "{case:?}");
        }
    }
}

#[test]
fn restart_beside_a_broken_link_spreads_a_file_within_its_window() {
    for relay_count in [2, 3] {
        let mut world = World::start_with(1, relay_count, create_settings());
        world.submit_envelopes(0, 0, EPOCH, false, 200);
        world.run_for(3000);
        world.broken_links.extend([(0, 1), (1, 0)]);
        world.restart_relay(0);
        world.run_for(DELAY_MS - 2000);
        assert_eq!((world.count_duplicates(), world.deliveries.len()), (0, 200));
        assert!(world.measure_burst_share(500) < 0.25);
    }
}
