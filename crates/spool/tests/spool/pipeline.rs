//! Commits, segments and repairs on links that are long, slow or faulty.

use std::collections::BTreeMap;

use asterism_spool::{Refusal, SpoolSettings, UploadFailure};
use asterism_storage::{Disk, MemoryDisk};

use crate::harness::*;

/// The size of an envelope of the harness, with its length prefix.
const ENVELOPE_BYTES: usize = 130;

/// Starts relays with `round_trip_ms` between each pair, plus the harness's 2 to 8 ms.
fn start_distant_relays(seed: u64, relay_count: usize, round_trip_ms: u64) -> World {
    let mut world = World::start_with(seed, relay_count, create_settings());
    for link in (0..relay_count).flat_map(|from| (0..relay_count).map(move |to| (from, to))) {
        world.link_delays_ms.insert(link, round_trip_ms / 2);
    }
    // The relays forget the round trips from before.
    (0..relay_count).for_each(|index| world.restart_relay(index));
    world.run_for(3000);
    world
}

/// Uploads at a fixed rate to each of the first `relay_count` relays.
struct Load {
    relay_count: usize,
    interval_ms: u64,
    envelope_count: u32,
}

#[derive(Default)]
struct Outcome {
    /// Of the confirmed uploads, in ascending order.
    waits_ms: Vec<u64>,
    /// By relay index.
    refusal_counts: BTreeMap<usize, usize>,
    unknown_count: usize,
}

impl Load {
    /// Returns once every upload has its answer.
    fn run_for(&self, world: &mut World, duration_ms: u64) -> Outcome {
        let (mut outcome, mut pending) = (Outcome::default(), BTreeMap::new());
        let mut number = world.answers.keys().next_back().map_or(0, |last| last + 1);
        let end_ms = world.now_ms + duration_ms;
        while world.now_ms < end_ms || !pending.is_empty() {
            assert!(world.now_ms < end_ms + 10_000, "an upload has no answer");
            for index in (0..self.relay_count)
                .filter(|_| world.now_ms < end_ms)
                .collect::<Vec<_>>()
            {
                world.submit_envelopes(index, number, EPOCH, false, self.envelope_count);
                pending.insert(number, (index, world.now_ms));
                number += 1;
            }
            world.run_for(self.interval_ms);
            pending.retain(|number, &mut (index, start_ms)| {
                match world.answers.get(number) {
                    None => return true,
                    Some(Ok(())) => outcome.waits_ms.push(world.now_ms - start_ms),
                    Some(Err(UploadFailure::Unknown)) => outcome.unknown_count += 1,
                    Some(Err(UploadFailure::Refused(refusal))) => {
                        assert!(
                            [Refusal::Overloaded, Refusal::SlowerThanNeighbors].contains(refusal)
                        );
                        *outcome.refusal_counts.entry(index).or_default() += 1
                    }
                }
                false
            });
        }
        outcome.waits_ms.sort();
        outcome
    }
}

impl Outcome {
    fn get_percentile_ms(&self, percent: usize) -> u64 {
        self.waits_ms[(self.waits_ms.len() - 1) * percent / 100]
    }

    #[track_caller]
    fn check_all_confirmed(&self) {
        assert_eq!((&self.refusal_counts, self.unknown_count), (&[].into(), 0));
    }
}

const ONE_RELAY_LOAD: Load = Load {
    relay_count: 1,
    interval_ms: 5,
    envelope_count: 32,
};

#[test]
fn upload_waits_for_one_round_trip_and_crosses_the_link_once() {
    for round_trip_ms in [0, 150, 300] {
        let mut world = start_distant_relays(1, 3, round_trip_ms);
        world.network.request_bytes.clear();
        world.batch_permit_count = 0;
        let load = Load {
            envelope_count: 128,
            ..ONE_RELAY_LOAD
        };
        let outcome = load.run_for(&mut world, 3000);
        outcome.check_all_confirmed();
        assert!(outcome.get_percentile_ms(100) <= round_trip_ms + 70 + WITNESS_MS);
        world.run_for(3000);
        let upload_bytes = outcome.waits_ms.len() * 128 * ENVELOPE_BYTES;
        assert!(world.network.count_request_bytes() < upload_bytes * 105 / 100);
        world.kill_relay(0);
        world.batch_permit_count = u64::MAX;
        world.run_for(2 * DELAY_MS);
        assert_eq!(world.count_duplicates(), 0);
        assert_eq!(world.deliveries.len(), outcome.waits_ms.len() * 128);
    }
}

#[test]
fn peer_builds_the_same_segment_from_memory_or_its_disk_and_otherwise_takes_a_copy() {
    for (is_restarted, is_damaged) in [(false, false), (true, false), (true, true)] {
        let mut world = World::start();
        world.send_uploads(0, 0..100);
        world.send_uploads(0, 100..200);
        if is_restarted {
            world.restart_relay(1);
        }
        if is_damaged {
            let path = &world.list_files(1)[0];
            world.relays[1].disk.flip_bit(path, 8 * 50_000).unwrap();
        }
        world.network.request_bytes.clear();
        world.run_for(3900);
        assert_eq!(world.network.count_request_bytes() > 200_000, is_damaged);
        let [first, second] = [0, 1].map(|index| {
            let [path] = world.list_files(index).try_into().unwrap();
            crate::files::read_file(&world.relays[index].disk, &path)
        });
        assert!(first == second);
    }
}

#[test]
fn peer_takes_a_copy_if_its_envelopes_yield_another_digest() {
    let mut world = World::start();
    world.send_uploads(0, 0..200);
    world.network.corrupts_recipes = true;
    world.network.request_bytes.clear();
    world.run_for(3900);
    assert!(world.network.count_request_bytes() > 200_000);
    world.kill_relay(0);
    world.run_for(2 * DELAY_MS);
    assert_eq!(world.count_duplicates(), 0);
}

#[test]
fn confirmed_uploads_survive_reordered_lost_and_repeated_commits_and_the_loss_of_a_disk() {
    let (mut fault_count, mut confirmed_count) = (0, 0);
    for seed in 0..40 {
        let mut world = start_distant_relays(seed, 2 + seed as usize % 2, 150);
        (world.network.jitter_ms, world.network.fault_probability) = (200, 0.02);
        let load = Load {
            envelope_count: 8,
            ..ONE_RELAY_LOAD
        };
        for number in 0..200 + 13 * seed as u32 {
            world.submit_envelopes(0, number, EPOCH, false, load.envelope_count);
            world.run_for(load.interval_ms);
        }
        // Commits are in flight. One disk is lost, and the others lose their unsynced writes.
        let lost_index = seed as usize / 2 % 2;
        for index in 0..world.relays.len() {
            world.relays[index].disk.lose_power();
            world.restart_relay(index);
        }
        world.replace_disk(lost_index, MemoryDisk::new(seed));
        world.run_for(2 * DELAY_MS);
        world.count_duplicates();
        assert_eq!(world.count_files(), 0, "seed={seed}");
        fault_count += world.network.fault_count;
        confirmed_count += world
            .answers
            .values()
            .filter(|answer| answer.is_ok())
            .count();
    }
    assert!(
        fault_count > 100 && confirmed_count > 10_000,
        "{fault_count} {confirmed_count}"
    );
}

#[test]
fn failed_request_to_the_only_successor_fails_no_upload() {
    let mut fault_count = 0;
    for seed in 0..10 {
        let mut world = start_distant_relays(seed, 2, 150);
        (world.network.jitter_ms, world.network.fault_probability) = (100, 0.005);
        ONE_RELAY_LOAD
            .run_for(&mut world, 3000)
            .check_all_confirmed();
        world.run_for(2 * DELAY_MS);
        assert_eq!(world.count_duplicates(), 0, "seed={seed}");
        fault_count += world.network.fault_count;
    }
    assert!(fault_count >= 5);
}

#[test]
fn torn_write_of_several_commits_is_no_damage() {
    let mut world = World::start();
    (0..3).for_each(|number| world.send_uploads(0, number..number + 1));
    // Relay 2 receives all four commits in one request.
    world.kill_relay(1);
    world.send_uploads(0, 3..4);
    world.kill_relay(0);
    let file = world.relays[2].disk.open_file(&world.list_files(2)[0]);
    file.unwrap().write_at(4096 + 512, &[0; 512]).unwrap();
    world.restart_relay(2);
    assert_eq!(world.get_status(2).damaged_file_total, 0);
}

#[test]
fn burst_is_sent_in_requests_of_about_one_mebibyte() {
    let mut world = World::start();
    world.max_request_bytes = 1100 << 10;
    world.send_uploads(0, 0..5000);
    world.relays[0].disk.lose_power();
    world.restart_relay(0);
    world.replace_disk(1, MemoryDisk::new(1));
    world.run_for(2 * DELAY_MS);
    assert_eq!(world.count_duplicates(), 0);
}

#[test]
fn segment_follows_its_journal_across_a_slow_link_and_later_files_avoid_that_link() {
    let mut world = World::start();
    world.send_uploads(0, 0..200);
    world.link_delays_ms.insert((0, 1), 100);
    world.submit_upload(0, 200, EPOCH, false);
    world.run_for(50);
    world.link_delays_ms.insert((0, 1), 190);
    world.send_uploads(0, 201..202);
    world.network.request_bytes.clear();
    world.run_for(5000);
    assert!(world.network.count_request_bytes() < 50_000);
    assert_eq!(world.list_files(1), world.list_files(0));
    world.send_uploads(0, 202..400);
    world.run_for(10_000);
    assert!(world.network.request_bytes[&(0, 1)] < 50_000);
    assert_eq!(world.list_files(2).len(), 1);
}

#[test]
fn silent_successor_leaves_only_the_uploads_of_the_first_moment_unknown() {
    let mut world = World::start_with(1, 2, create_settings());
    world.isolate_relay(1);
    for number in 0..100 {
        world.submit_upload(0, number, EPOCH, false);
        world.run_for(20);
    }
    world.run_for(6000);
    let unknown_answers = world
        .answers
        .values()
        .filter(|&&answer| answer == Err(UploadFailure::Unknown));
    assert_eq!(world.answers.len(), 100);
    assert!(unknown_answers.count() <= 10);
}

/// Each relay gets 416 bytes per millisecond.
const FLEET_LOAD: Load = Load {
    relay_count: 6,
    interval_ms: 10,
    envelope_count: 32,
};

#[test]
fn relay_on_a_slow_link_refuses_uploads_and_its_neighbors_avoid_it_until_it_recovers() {
    let mut world = start_distant_relays(1, 6, 0);
    let normal_ms = FLEET_LOAD.run_for(&mut world, 3000).get_percentile_ms(99);
    world.network.bytes_per_ms.insert(3, 200);
    let outcome = FLEET_LOAD.run_for(&mut world, 1500);
    assert!(outcome.refusal_counts.contains_key(&3));
    let outcome = FLEET_LOAD.run_for(&mut world, 10_000);
    assert_eq!(Vec::from_iter(outcome.refusal_counts.keys()), [&3]);
    assert!(outcome.get_percentile_ms(99) <= normal_ms * 3 / 2);
    assert_eq!(outcome.unknown_count, 0);
    world.network.bytes_per_ms.clear();
    world.run_for(8500);
    FLEET_LOAD.run_for(&mut world, 1000).check_all_confirmed();
}

#[test]
fn no_relay_refuses_if_all_are_slow_or_stall_together_or_one_is_distant() {
    type Fault = fn(&mut World);
    let faults: [Fault; 4] = [
        |world| (world.relays.iter_mut()).for_each(|relay| relay.job_duration_ms = 900),
        |world| (world.relays.iter_mut()).for_each(|relay| relay.job_duration_ms = 140),
        |world| {
            let end_ms = world.now_ms + 1500;
            (world.relays.iter_mut()).for_each(|relay| relay.paused_until_ms = end_ms);
        },
        |world| {
            (world.link_delays_ms)
                .extend((0..6).flat_map(|index| [((0, index), 75), ((index, 0), 75)]));
            world.run_for(61_000);
        },
    ];
    for inject_fault in faults {
        let mut world = start_distant_relays(1, 6, 0);
        FLEET_LOAD.run_for(&mut world, 1000);
        inject_fault(&mut world);
        FLEET_LOAD.run_for(&mut world, 6000).check_all_confirmed();
    }
}

#[test]
fn distant_relay_avoids_a_slow_successor_and_refuses_only_if_another_region_is_faster() {
    let mut world = start_distant_relays(1, 6, 150);
    FLEET_LOAD.run_for(&mut world, 2000);
    world.link_delays_ms.insert((0, 1), 800);
    FLEET_LOAD.run_for(&mut world, 4000).check_all_confirmed();
    let outcome = FLEET_LOAD.run_for(&mut world, 3000);
    assert!(outcome.get_percentile_ms(100) < 300 + WITNESS_MS);
    world.link_delays_ms.insert((0, 2), 800);
    FLEET_LOAD.run_for(&mut world, 6000).check_all_confirmed();
}

#[test]
fn loss_of_a_distant_successor_refuses_no_upload_and_delays_only_those_in_flight() {
    for was_other_slow in [false, true] {
        let mut world = start_distant_relays(1, 6, 150);
        // The other relays report short waits, and only relay 0 sends its copies to relay 1.
        let load = Load {
            relay_count: 6,
            interval_ms: 20,
            envelope_count: 8,
        };
        if was_other_slow {
            for (delays_ms, duration_ms) in [([800, 75], 1000), ([75, 800], 1000), ([75, 75], 0)] {
                (world.link_delays_ms).extend([(0, 1), (0, 2)].into_iter().zip(delays_ms));
                load.run_for(&mut world, duration_ms);
            }
        }
        load.run_for(&mut world, 3000);
        world.broken_links.insert((0, 1));
        let outcome = load.run_for(&mut world, 5000);
        outcome.check_all_confirmed();
        assert!(outcome.get_percentile_ms(100) < 1100);
        // The uploads that wait for the lost successor's witnesses are in flight too.
        assert!(outcome.get_percentile_ms(96) < 300 + WITNESS_MS);
    }
}

#[test]
fn sole_successor_that_is_slow_but_answers_gets_further_commits() {
    let mut world = start_distant_relays(1, 2, 40);
    ONE_RELAY_LOAD.run_for(&mut world, 1000);
    let mut waits_ms = Vec::new();
    // The delay grows in steps, as a queue on the link does.
    for delay_ms in [300, 600, 900] {
        world.link_delays_ms.insert((0, 1), delay_ms);
        let outcome = ONE_RELAY_LOAD.run_for(&mut world, 3000);
        outcome.check_all_confirmed();
        waits_ms = outcome.waits_ms;
    }
    assert!(waits_ms[waits_ms.len() / 2] < 1000 + WITNESS_MS);
}

#[test]
fn overloaded_links_stay_busy_and_no_commit_times_out() {
    let mut world = start_distant_relays(1, 2, 0);
    world.network.bytes_per_ms.insert(0, 150);
    let load = Load {
        relay_count: 2,
        ..FLEET_LOAD
    };
    let start_ms = world.now_ms;
    let outcome = load.run_for(&mut world, 30_000);
    assert_eq!(outcome.unknown_count, 0);
    let capacity_bytes = 2 * 150 * (world.now_ms - start_ms) as usize;
    assert!(outcome.waits_ms.len() * 32 * ENVELOPE_BYTES > capacity_bytes * 8 / 10);
}

#[test]
fn restoration_of_a_distant_relay_takes_few_round_trips() {
    let settings = SpoolSettings {
        segment_size_bytes: 16 << 10,
        ..create_settings()
    };
    let mut world = World::start_with(1, 2, settings);
    world.batch_permit_count = 0;
    let load = Load {
        interval_ms: 20,
        envelope_count: 128,
        ..ONE_RELAY_LOAD
    };
    load.run_for(&mut world, 6000).check_all_confirmed();
    world.link_delays_ms.extend([((0, 1), 75), ((1, 0), 75)]);
    world.run_for(61_000);
    let file_count = world.list_files(0).len();
    assert!(file_count > 200);
    world.replace_disk(1, MemoryDisk::new(1));
    world.wait_until(10_000, |world| !world.list_files(1).is_empty());
    world.run_for(2500);
    assert_eq!(world.list_files(1).len(), file_count);
}
