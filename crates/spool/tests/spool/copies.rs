//! Where the two copies are, and how a lost one is restored.

use asterism_envelope::RelayRole;
use asterism_storage::{Disk, MemoryDisk};

use crate::harness::*;

#[test]
fn relay_talks_only_to_its_neighbors_and_copies_only_to_its_successors() {
    let mut world = World::start_with(1, 8, create_settings());
    for (number, holder_index) in [(0, 1), (1, 2)] {
        world.send_uploads(0, number..number + 1);
        let holders = (holder_index..8).filter(|&index| !world.list_files(index).is_empty());
        assert_eq!(Vec::from_iter(holders), [holder_index]);
        world.kill_relay(holder_index);
    }
    assert!(world.send_upload(0, 2).is_err());
    let mut distances = world
        .used_links
        .iter()
        .map(|(from, to)| (8 + to - from) % 8);
    assert!(distances.all(|distance| [1, 2, 6, 7].contains(&distance)));
}

#[test]
fn confirmed_upload_survives_a_power_loss_and_the_loss_of_either_disk_at_any_stage() {
    for lost_index in 0..2 {
        for delay_ms in [0, 1000, 20_000].into_iter().chain(1985..2015) {
            let mut world = World::start_with(delay_ms, 3, create_settings());
            world.send_uploads(0, 0..1);
            world.run_for(delay_ms);
            world.relays[lost_index].disk = MemoryDisk::new(0);
            for index in 0..3 {
                world.relays[index].disk.lose_power();
                world.restart_relay(index);
            }
            world.run_for(DELAY_MS + 2000);
            world.count_duplicates();
            assert_eq!(world.count_files(), 0, "delay_ms={delay_ms}");
        }
    }
}

#[test]
fn disks_can_be_replaced_or_damaged_in_turn_once_each_relay_has_caught_up() {
    for seed in 0..12 {
        let mut world = World::start_with(seed, 3, create_settings());
        for (step, index) in (0..).zip([0, 1, 2, 1, 0, 2]) {
            (50 * step..50 * (step + 1))
                .for_each(|number| world.submit_upload(index, number, EPOCH, true));
            // The relay stops before, while or after its journal is replaced.
            world.run_for(1995 + 2 * seed);
            let mut disk = MemoryDisk::new(0);
            if seed % 2 == 0 {
                disk = world.relays[index].disk.clone();
                (world.list_files(index).iter()).for_each(|path| _ = disk.flip_random_bit(path));
            }
            world.replace_disk(index, disk);
            world.wait_until(10_000, |world| world.get_state(index).is_caught_up());
        }
        world.kill_relay(0);
        world.run_for(20 * DELAY_MS);
        world.count_duplicates();
        assert!(!world.has_double_loss, "seed={seed}");
    }
}

#[test]
fn copies_return_to_a_replaced_disk() {
    let mut world = World::start();
    (0..300).for_each(|number| world.submit_upload(number as usize % 3, number, EPOCH, true));
    world.run_for(5000);
    world.kill_relay(1);
    world.run_for(3 * TAKEOVER_MS);
    assert_eq!([0, 2].map(|index| world.list_files(index).len()), [3, 3]);
    world.replace_disk(1, MemoryDisk::new(0));
    world.run_for(3 * TAKEOVER_MS);
    assert_eq!(
        [0, 1, 2].map(|index| world.list_files(index).len()),
        [2, 2, 2]
    );
    assert!(world.get_status(1).pending_envelope_count > 700);
    world.run_for(20 * DELAY_MS);
    assert!(world.count_duplicates() < 8);
}

#[test]
fn empty_relay_is_not_synchronized_until_a_peer_that_was_down_has_restored_its_copies() {
    let mut world = World::start();
    (0..30).for_each(|number| world.submit_upload(0, number, EPOCH, true));
    world.run_for(3000);
    world.kill_relay(0);
    world.replace_disk(1, MemoryDisk::new(0));
    world.run_for(DELAY_MS);
    assert!(!world.get_state(1).is_caught_up() && !world.get_report(1).is_synchronized);
    world.relays[0].job_duration_ms = 1500;
    world.restart_relay(0);
    world.wait_until(DELAY_MS, |world| world.get_report(1).is_synchronized);
    world.kill_relay(0);
    world.run_for(20 * DELAY_MS);
    world.count_duplicates();
}

#[test]
fn relay_with_an_old_disk_does_not_release_what_it_lacks() {
    let mut world = World::start();
    world.send_uploads(0, 0..3);
    let old_disk = world.relays[0].disk.create_deep_copy();
    world.send_uploads(0, 3..6);
    // The old disk delivers and releases its prefix of the journal before the peer hears of it.
    world.kill_relay(1);
    world.replace_disk(0, old_disk);
    world.run_for(2 * DELAY_MS);
    assert_eq!(world.deliveries.len(), 24);
    world.restart_relay(1);
    world.run_for(DELAY_MS);
    assert_eq!(world.count_duplicates(), 0);
}

#[test]
fn damage_is_a_loss_only_if_every_copy_is_damaged() {
    for damaged_count in [1, 2] {
        let mut world = World::start();
        world.send_uploads(0, 0..100);
        world.run_for(3000);
        for index in 0..damaged_count {
            world.relays[index]
                .disk
                .flip_bit(&world.list_files(index)[0], 8 * 90_000)
                .unwrap();
        }
        // The only good copy may be on a relay that is down.
        world.kill_relay(1);
        world.run_for(DELAY_MS);
        assert_eq!(
            (
                world.get_status(0).damaged_file_total,
                world.has_double_loss
            ),
            (1, false)
        );
        world.restart_relay(1);
        world.run_for(DELAY_MS);
        (0..2).for_each(|index| world.restart_relay(index));
        let ids = std::collections::BTreeSet::from_iter(
            world.deliveries.iter().map(|delivery| delivery.id),
        );
        // One block has 127 envelopes.
        let expected = if damaged_count == 2 {
            (true, 673)
        } else {
            (false, 800)
        };
        assert_eq!(
            ((world.has_double_loss, ids.len()), world.count_files()),
            (expected, 0)
        );
    }
}

#[test]
fn booted_relay_needs_no_dead_peer_unless_its_disk_is_old() {
    for is_snapshot in [false, true] {
        let mut world = World::start();
        let snapshot = world.relays[1].disk.create_deep_copy();
        world.send_uploads(0, 0..1);
        world.kill_relay(0);
        if is_snapshot {
            world.relays[1].disk = snapshot;
        }
        world.relays[1].disk.remount();
        world.restart_relay(1);
        world.run_for(TAKEOVER_MS);
        assert_eq!(world.get_report(1).is_synchronized, !is_snapshot);
    }
}

#[test]
fn journal_damage_is_a_loss_only_if_every_copy_is_damaged() {
    for (damaged_count, commit_index) in [(1, 0), (1, 1), (1, 2), (2, 0), (2, 1), (2, 2)] {
        let mut world = World::start();
        (0..3).for_each(|number| world.send_uploads(0, number..number + 1));
        (0..2).for_each(|index| world.kill_relay(index));
        for index in 0..damaged_count {
            // Each commit takes one page.
            world.relays[index]
                .disk
                .flip_bit(&world.list_files(index)[0], 8 * (4096 * commit_index + 500))
                .unwrap();
        }
        (0..2).for_each(|index| world.restart_relay(index));
        world.run_for(2 * DELAY_MS);
        let ids = std::collections::BTreeSet::from_iter(
            world.deliveries.iter().map(|delivery| delivery.id),
        );
        let expected = match damaged_count {
            1 => (false, 24),
            _ => (true, 8 * commit_index as usize),
        };
        assert_eq!(
            ((world.has_double_loss, ids.len()), world.count_files()),
            (expected, 0)
        );
    }
}

#[test]
fn journal_is_read_past_a_block_that_leaves_no_space_for_the_end_marker() {
    // The second block ends from 2 bytes after the end of a page to 8 bytes before it.
    let counts = (567..=882).step_by(63);
    for (envelope_count, is_takeover) in counts.flat_map(|count| [(count, true), (count, false)]) {
        let mut world = World::start();
        world.send_uploads(0, 0..1);
        world.submit_envelopes(0, 1, EPOCH, false, envelope_count);
        world.await_answer(1).unwrap();
        world.send_uploads(0, 2..3);
        match is_takeover {
            true => world.kill_relay(0),
            false => (0..2).for_each(|index| world.restart_relay(index)),
        }
        world.run_for(2 * DELAY_MS);
        assert_eq!(
            (world.has_double_loss, world.deliveries.len() as u32),
            (false, envelope_count + 16),
            "envelope_count={envelope_count}"
        );
    }
}

#[test]
fn incomplete_last_commit_is_a_loss_from_its_receipt_on() {
    type Damage = fn(&dyn asterism_storage::File) -> std::io::Result<()>;
    let damages: [Damage; 3] = [
        |file| file.set_size(4096),
        |file| file.set_size(4096 + 512),
        |file| file.write_at(4096 + 512, &[0; 512]),
    ];
    for (damage_file, (age_ms, has_third_relay)) in damages.into_iter().flat_map(|damage| {
        [(0, false), (0, true), (1500, false), (1500, true)].map(|case| (damage, case))
    }) {
        let mut world = World::start();
        (0..2).for_each(|number| world.send_uploads(0, number..number + 1));
        world.run_for(age_ms);
        if !has_third_relay {
            world.kill_relay(2);
        }
        for index in 0..2 {
            let file = world.relays[index]
                .disk
                .open_file(&world.list_files(index)[0]);
            damage_file(&*file.unwrap()).unwrap();
            world.restart_relay(index);
        }
        world.run_for(TAKEOVER_MS);
        assert!(world.has_double_loss, "age_ms={age_ms}");
    }
}

#[test]
fn relay_with_an_unreadable_file_starts_and_gets_a_new_copy() {
    for is_state_file in [false, true] {
        let mut world = World::start_with(1, 2, create_settings());
        world.send_uploads(0, 0..50);
        world.run_for(3000);
        let path = if is_state_file {
            "spool-state".into()
        } else {
            world.list_files(1).remove(0)
        };
        world.relays[1].disk.fail_reads(&path).unwrap();
        world.restart_relay(1);
        world.wait_until(5000, |world| {
            world.get_report(1).is_synchronized && world.get_state(1).is_caught_up()
        });
        world.kill_relay(0);
        world.run_for(DELAY_MS);
        world.count_duplicates();
    }
}

#[test]
fn damaged_file_that_the_peers_have_delivered_and_forgotten_is_no_loss() {
    let mut world = World::start();
    world.send_uploads(0, 0..100);
    world.run_for(3000);
    let old_disk = world.relays[0].disk.create_deep_copy();
    old_disk
        .flip_bit(&world.list_files(0)[0], 8 * 90_000)
        .unwrap();
    world.run_for(5 * DELAY_MS);
    world.replace_disk(0, old_disk);
    world.run_for(DELAY_MS);
    assert!(!world.has_double_loss && world.get_report(0).lost_epochs.is_empty());
    assert_eq!((world.count_duplicates(), world.count_files()), (0, 0));
}

#[test]
fn relay_with_a_damaged_journal_counts_as_missing() {
    // The first bit is in the header, and the second in the first block.
    for bit_index in [8 * 30, 8 * 500] {
        let mut world = World::start();
        let disk_id = world.get_report(1).disk_id;
        world.send_uploads(0, 0..1);
        world.kill_relay(0);
        world.relays[1]
            .disk
            .flip_bit(&world.list_files(1)[0], bit_index)
            .unwrap();
        world.restart_relay(1);
        world.run_for(DELAY_MS);
        let report = world.get_report(1);
        assert_eq!(
            (report.is_synchronized, report.disk_id == disk_id),
            (false, false)
        );
    }
}

#[test]
fn third_copy_stays_while_the_other_holders_are_partitioned() {
    let mut world = World::start();
    world.send_uploads(0, 0..50);
    world.run_for(3000);
    world.broken_links.insert((0, 1));
    world.run_for(2 * TAKEOVER_MS);
    for _ in 0..50 {
        assert_eq!(world.list_files(2).len(), 1);
        world.run_for(100);
    }
}

#[test]
fn damaged_segment_without_a_copy_is_no_loss_while_a_peer_has_its_journal() {
    let mut world = World::start();
    world.send_uploads(0, 0..100);
    (1..3).for_each(|index| world.relays[index].disk.set_sync_failure(true));
    world.run_for(2500);
    world.relays[0]
        .disk
        .flip_bit(&world.list_files(0)[0], 8 * 90_000)
        .unwrap();
    world.restart_relay(0);
    (1..3).for_each(|index| world.relays[index].disk.set_sync_failure(false));
    world.run_for(DELAY_MS);
    assert!(!world.has_double_loss);
    assert_eq!((world.count_duplicates(), world.count_files()), (0, 0));
}

#[test]
fn disk_counts_as_new_only_if_files_were_removed_by_someone_else() {
    for stop_ms in (600..DELAY_MS + 2000).step_by(170) {
        let mut world = World::start();
        let disk_id = world.get_report(0).disk_id;
        world.send_uploads(0, 0..1);
        world.run_for(stop_ms);
        world.restart_relay(0);
        assert_eq!(world.get_report(0).disk_id, disk_id, "stop_ms={stop_ms}");
        let disk_id = world.get_report(1).disk_id;
        world.relays[1]
            .disk
            .remove_directory("spool".as_ref())
            .unwrap();
        world.restart_relay(1);
        assert!(
            world.get_report(1).disk_id != disk_id || world.deliveries.len() == 8,
            "stop_ms={stop_ms}"
        );
    }
}

#[test]
fn disk_without_space_for_the_state_erases_its_delivered_files() {
    for has_restart in [false, true] {
        let mut world = World::start();
        let disk_id = world.get_report(0).disk_id;
        world.send_uploads(0, 0..10);
        world.run_for(3000);
        world.relays[0].disk.set_capacity(Some(0));
        if has_restart {
            world.restart_relay(0);
        }
        world.run_for(2 * DELAY_MS);
        world.count_duplicates();
        assert_eq!(world.count_files(), 0);
        world.restart_relay(0);
        assert_eq!(world.get_report(0).disk_id, disk_id);
        world.run_for(100);
        let refusal = asterism_spool::Refusal::Disk(std::io::ErrorKind::StorageFull);
        assert_eq!(world.send_upload(0, 10), Err(refusal.into()));
    }
}

#[test]
fn failed_erasures_are_not_taken_for_lost_files() {
    for seed in 0..10 {
        let mut world = World::start_with(seed, 3, create_settings());
        let disk_id = world.get_report(0).disk_id;
        for number in 0..6 {
            world.run_for(3000);
            world.send_uploads(0, number..number + 1);
            world.run_for(1900);
        }
        world.run_for(100 * seed);
        world.relays[0].disk.set_sync_failure(true);
        world.run_for(DELAY_MS);
        world.relays[0].disk.set_sync_failure(false);
        world.restart_relay(0);
        assert_eq!(world.get_report(0).disk_id, disk_id, "seed={seed}");
    }
}

/// The cluster would otherwise take the disk for an old copy.
#[test]
fn first_report_after_a_restart_has_the_saved_state() {
    let mut world = World::start();
    world.kill_relay(0);
    world.run_for(2 * TAKEOVER_MS);
    let disk_id = world.get_report(1).disk_id;
    world.restart_relay(1);
    let report = world.get_report(1);
    assert_eq!((report.is_synchronized, report.disk_id), (true, disk_id));
}

#[test]
fn unanswered_copy_request_does_not_delay_delivery() {
    let mut world = World::start();
    world.send_uploads(0, 0..10);
    let deadline_ms = world.now_ms + DELAY_MS;
    world.run_until(deadline_ms - TAKEOVER_MS - 2000);
    // Relay 2 answers polls, but never receives the segment.
    world.max_request_bytes = 4096;
    world.kill_relay(1);
    world.run_until(deadline_ms + 1000);
    assert!(world.list_files(2).is_empty());
    assert_eq!((world.deliveries.len(), world.count_duplicates()), (80, 0));
}

#[test]
fn damage_that_a_peer_repairs_beside_a_dead_relay_is_no_lost_disk() {
    check_repair_beside_a_dead_relay(90_000);
}

#[test]
fn damaged_header_beside_a_dead_relay_is_no_lost_disk() {
    check_repair_beside_a_dead_relay(20);
}

#[test]
fn damaged_file_that_a_peer_delivers_beside_a_dead_relay_is_no_lost_disk() {
    // The file is a journal or a segment, and the peer delivers it after or before the start.
    for (age_ms, downtime_ms) in [(1500, 0), (1500, 2 * DELAY_MS), (3500, 2 * DELAY_MS)] {
        for (index, offset_bytes) in [(0, 20), (0, 500), (1, 20), (1, 500)] {
            let mut world = World::start();
            (0..2).for_each(|number| world.send_uploads(0, number..number + 1));
            world.run_for(age_ms);
            check_delivery_beside_a_dead_relay(world, index, offset_bytes, downtime_ms);
        }
    }
}

#[test]
fn damaged_journal_of_the_last_second_is_no_lost_disk() {
    for (index, offset_bytes) in [0, 1]
        .into_iter()
        .flat_map(|index| [20, 500, 4096 + 500].map(|offset| (index, offset)))
    {
        let mut world = World::start();
        (0..2).for_each(|number| world.send_uploads(0, number..number + 1));
        check_delivery_beside_a_dead_relay(world, index, offset_bytes, 0);
    }
}

#[test]
fn damaged_file_of_the_last_second_without_a_footer_is_no_lost_disk() {
    for (index, offset_bytes) in [(0, 20), (0, 500), (1, 20), (1, 500)] {
        // The peer delivers it after or before the start.
        for downtime_ms in [0, 2 * DELAY_MS] {
            let mut world = World::start();
            world.send_uploads(0, 0..1);
            world.damage_footer(index);
            check_delivery_beside_a_dead_relay(world, index, offset_bytes, downtime_ms);
        }
    }
}

#[test]
fn damaged_footer_does_not_hide_a_commit_that_only_a_dead_relay_has() {
    let mut world = World::start();
    let disk_id = world.get_report(0).disk_id;
    world.send_uploads(0, 0..1);
    world.relays[1].disk.set_sync_failure(true);
    world.send_uploads(0, 1..2);
    world.kill_relay(2);
    world.relays[1].disk.set_sync_failure(false);
    world.damage_footer(0);
    let (disk, path) = (&world.relays[0].disk, &world.list_files(0)[0]);
    disk.flip_bit(path, 8 * (4096 + 500)).unwrap();
    world.restart_relay(0);
    // Until it has asked its peers, it is unhealthy, and confirms no handover.
    world.wait_until(4 * TAKEOVER_MS, |world| {
        let report = world.get_report(0);
        let is_lost = report.disk_id != disk_id;
        assert!(is_lost || !world.get_state(0).is_caught_up() && report.copy_holders.is_none());
        is_lost
    });
}

fn check_delivery_beside_a_dead_relay(
    mut world: World,
    index: usize,
    damage_offset_bytes: u64,
    downtime_ms: u64,
) {
    let disk_id = world.get_report(index).disk_id;
    world.kill_relay(2);
    world.kill_relay(index);
    let (disk, path) = (&world.relays[index].disk, &world.list_files(index)[0]);
    disk.flip_bit(path, 8 * damage_offset_bytes).unwrap();
    world.run_for(downtime_ms);
    world.restart_relay(index);
    world.run_for(2 * DELAY_MS);
    assert_eq!(world.get_status(index).damaged_file_total, 1);
    assert_eq!((world.count_duplicates(), world.count_files()), (0, 0));
    let report = world.get_report(index);
    assert_eq!(report.disk_id, disk_id, "the disk counts as lost");
}

#[test]
fn damage_at_a_start_is_a_loss_if_the_other_copy_is_damaged_or_erased() {
    for (age_ms, offset_bytes) in [(0, 20), (0, 500), (1500, 20), (1500, 500), (3500, 20)] {
        for is_erased in [false, true] {
            let mut world = World::start();
            world.send_uploads(0, 0..1);
            world.run_for(age_ms);
            for index in 0..2 {
                let (disk, path) = (&world.relays[index].disk, &world.list_files(index)[0]);
                disk.flip_bit(path, 8 * offset_bytes).unwrap();
                // A second start must not forget the damage.
                (0..2).for_each(|_| world.restart_relay(index));
            }
            if is_erased {
                world.replace_disk(1, MemoryDisk::new(0));
            }
            world.run_for(DELAY_MS);
            assert_eq!((world.has_double_loss, world.count_files()), (true, 0));
        }
    }
}

#[test]
fn copy_of_the_saved_part_does_not_replace_a_damaged_journal_that_has_grown() {
    for offset_bytes in [20, 500, 4096 + 500] {
        let mut world = World::start();
        let disk_id = world.get_report(0).disk_id;
        world.send_uploads(0, 0..1);
        // Only relay 2 gets the second commit.
        world.relays[1].disk.set_sync_failure(true);
        world.run_for(1200);
        world.send_uploads(0, 1..2);
        world.kill_relay(2);
        world.relays[1].disk.set_sync_failure(false);
        let (disk, path) = (&world.relays[0].disk, &world.list_files(0)[0]);
        disk.flip_bit(path, 8 * offset_bytes).unwrap();
        world.restart_relay(0);
        world.run_for(DELAY_MS);
        assert_ne!(world.get_report(0).disk_id, disk_id);
    }
}

fn check_repair_beside_a_dead_relay(damage_offset_bytes: u64) {
    let mut world = World::start();
    let disk_id = world.get_report(0).disk_id;
    (0..100).for_each(|number| world.submit_upload(0, number, EPOCH, true));
    world.run_for(3000);
    world.kill_relay(2);
    let (disk, path) = (&world.relays[0].disk, &world.list_files(0)[0]);
    disk.flip_bit(path, 8 * damage_offset_bytes).unwrap();
    world.restart_relay(0);
    world.run_for(4 * TAKEOVER_MS);
    let report = world.get_report(0);
    assert_eq!(world.get_status(0).damaged_file_total, 1);
    assert_eq!(
        (report.disk_id, report.is_synchronized),
        (disk_id, true),
        "the disk counts as lost"
    );
    world.kill_relay(1);
    world.run_for(21 * DELAY_MS);
    world.count_duplicates();
}

/// Relay 0 confirms an upload with a copy on relay 1. After `delay_ms`, relay `old_index` returns to
/// a snapshot from just before that upload, and the other does too or loses its disk. Returns whether
/// the upload is lost without a mark.
fn roll_back_last_upload(
    world: &mut World,
    old_index: usize,
    is_other_empty: bool,
    delay_ms: u64,
) -> bool {
    let disks = [0, 1].map(|index| match index != old_index && is_other_empty {
        true => MemoryDisk::new(0),
        false => world.relays[index].disk.create_deep_copy(),
    });
    world.send_uploads(0, 0..1);
    world.run_for(delay_ms);
    for (index, disk) in disks.into_iter().enumerate() {
        disk.remount();
        world.replace_disk(index, disk);
    }
    world.run_for(2 * DELAY_MS);
    let is_delivered = |index| (world.deliveries.iter()).any(|delivery| delivery.id == (0, index));
    if !world.has_double_loss && !(0..8).all(is_delivered) {
        return true;
    }
    if !world.has_double_loss {
        world.count_duplicates();
    }
    false
}

#[test]
fn witnesses_show_the_loss_of_the_last_writes() {
    for (old_index, is_other_empty) in [(0, true), (1, true), (0, false)] {
        for delay_ms in (0..3000).step_by(300) {
            // The snapshot lacks the journal, or only its last commit.
            for first_index in [2, 0] {
                let mut world = World::start();
                world.run_for(20_000);
                world.send_uploads(first_index, 1..2);
                assert!(!roll_back_last_upload(
                    &mut world,
                    old_index,
                    is_other_empty,
                    delay_ms
                ));
            }
        }
    }
}

#[test]
fn witnesses_show_the_loss_of_the_last_writes_while_the_third_relay_is_cut_off() {
    for partition_ms in [1600, 5000] {
        for delay_ms in [50, 300, 600] {
            let mut world = World::start_with(1, 4, create_settings());
            world.send_uploads(3, 1..2);
            world.run_for(20_000);
            world.broken_links.extend([(0, 2), (2, 0)]);
            world.run_for(partition_ms);
            assert!(!roll_back_last_upload(&mut world, 0, false, delay_ms));
        }
    }
}

#[test]
fn loss_of_the_last_writes_beside_an_empty_disk_is_marked() {
    let mut world = World::start();
    world.send_uploads(2, 1..2);
    world.kill_relay(2);
    let is_lost = roll_back_last_upload(&mut world, 1, true, 0);
    assert!(!is_lost, "an upload is lost without a mark");
}

#[test]
fn witnesses_show_the_loss_of_the_first_writes_after_a_restart() {
    for old_index in 0..2 {
        for uptime_ms in (100..2500).step_by(200) {
            let mut world = World::start();
            world.send_uploads(2, 1..2);
            world.run_for(DELAY_MS);
            world.relays[old_index].reaches_cluster = false;
            world.restart_relay(old_index);
            world.run_for(uptime_ms);
            world.relays[old_index].reaches_cluster = true;
            assert!(!roll_back_last_upload(&mut world, old_index, true, 100));
        }
    }
}

/// Relay 0 confirms an upload while relay 1 is isolated for a further `isolation_ms`, and then sends
/// it the segment. Once relay 2 has erased its copy, relay 0 loses its disk, and relay 1 returns to a
/// snapshot from just before that transfer. `phase_ms` shifts the saves of relay 1.
fn roll_back_moved_copy(phase_ms: u64, isolation_ms: u64) {
    let mut world = World::start_with(phase_ms, 3, create_settings());
    world.send_uploads(2, 1..2);
    world.run_for(phase_ms);
    world.restart_relay(1);
    world.run_for(DELAY_MS);
    world.batch_permit_count = 0;
    world.isolate_relay(1);
    world.run_for(TAKEOVER_MS);
    world.send_uploads(0, 0..1);
    world.run_for(isolation_ms);
    world.broken_links.clear();
    let mut snapshot = world.relays[1].disk.create_deep_copy();
    let deadline_ms = world.now_ms + DELAY_MS;
    while world.list_files(1).is_empty() {
        assert!(world.now_ms < deadline_ms, "relay 1 has no segment");
        snapshot = world.relays[1].disk.create_deep_copy();
        world.run_for(1);
    }
    world.wait_until(3 * TAKEOVER_MS, |world| world.list_files(2).is_empty());
    snapshot.remount();
    world.replace_disk(0, MemoryDisk::new(0));
    world.replace_disk(1, snapshot);
    world.batch_permit_count = u64::MAX;
    world.run_for(2 * DELAY_MS);
    if !world.has_double_loss {
        world.count_duplicates();
    }
}

#[test]
fn surplus_copy_stays_until_a_rollback_of_the_new_copy_would_show() {
    for phase_ms in (0..1000).step_by(100) {
        for isolation_ms in [2000, 2500, 3000] {
            roll_back_moved_copy(phase_ms, isolation_ms);
        }
    }
}

#[test]
fn journal_stays_until_a_rollback_of_its_segment_on_another_holder_would_show() {
    for phase_ms in (0..1000).step_by(100) {
        roll_back_moved_copy(phase_ms, 0);
    }
}

#[test]
fn upload_that_was_confirmed_just_before_the_other_holder_died_is_a_single_copy() {
    for (dead_index, lone_index) in [(1, 0), (0, 1)] {
        let mut world = World::start_with(1, 2, create_settings());
        world.batch_permit_count = 0;
        world.send_uploads(0, 0..1);
        world.kill_relay(dead_index);
        world.run_for(2500);
        for _ in 0..100 {
            assert!(
                world.get_status(lone_index).single_copy_count > 0,
                "at {} ms",
                world.now_ms
            );
            world.run_for(200);
        }
    }
}

#[test]
fn steady_uploads_beside_a_dead_third_relay_are_no_single_copy() {
    let mut world = World::start();
    world.kill_relay(2);
    world.run_for(3000);
    for number in 0..400 {
        world.send_uploads(0, number..number + 1);
        world.run_for(20);
        let counts = [0, 1].map(|index| world.get_status(index).single_copy_count);
        assert_eq!(counts, [0, 0], "after upload {number}");
    }
}

#[test]
fn former_peer_is_unused_once_no_file_may_be_on_it() {
    let mut world = World::start();
    world.send_uploads(0, 0..10);
    world.former_peers.insert("2".into());
    world.run_for(DELAY_MS / 2);
    // Relay 2 holds nothing, but would get the file if relay 0 failed.
    assert!(world.get_sync(1).unused_peers.is_empty());
    world.run_for(DELAY_MS);
    assert_eq!(world.get_sync(1).unused_peers, world.former_peers);
    world.kill_relay(2);
    world.run_for(3000);
    assert!(world.get_sync(1).unused_peers.is_empty());
}

#[test]
fn erased_journal_is_no_sign_of_an_old_copy() {
    // A short delay ends a journal before any save has listed it, and a full disk prevents the saves.
    for (max_delay_ms, is_full) in [
        (200, false),
        (200, true),
        (DELAY_MS, false),
        (DELAY_MS, true),
    ] {
        let stop_times_ms = (0..3000).step_by(30).chain([20_000, 3 * DELAY_MS]);
        for (stop_ms, is_restarted) in stop_times_ms.flat_map(|ms| [(ms, false), (ms, true)]) {
            let mut settings = create_settings();
            settings.max_delay = std::time::Duration::from_millis(max_delay_ms);
            let mut world = World::start_with(stop_ms, 3, settings);
            world.run_for(3000);
            let list_disk_ids = |world: &World| [0, 1].map(|index| world.get_report(index).disk_id);
            let expected_ids = list_disk_ids(&world);
            if is_restarted {
                for index in 0..2 {
                    world.relays[index].reaches_cluster = false;
                    world.restart_relay(index);
                }
                world.run_for(500);
                (0..2).for_each(|index| world.relays[index].reaches_cluster = true);
            }
            world.send_uploads(0, 0..1);
            (0..2).for_each(|index| world.relays[index].disk.set_capacity(is_full.then_some(0)));
            world.run_for(stop_ms);
            for index in 0..2 {
                world.relays[index].disk.lose_power();
                world.relays[index].disk.set_capacity(None);
                world.restart_relay(index);
            }
            world.run_for(TAKEOVER_MS);
            assert_eq!(
                list_disk_ids(&world),
                expected_ids,
                "max_delay_ms={max_delay_ms} is_full={is_full} stop_ms={stop_ms} is_restarted={is_restarted}"
            );
        }
    }
}

#[test]
fn neighbor_of_a_removed_relay_is_caught_up_only_once_its_files_have_other_copies() {
    let mut world = World::start();
    world.batch_permit_count = 0;
    world.send_uploads(0, 0..10);
    world.run_for(5000);
    world.max_request_bytes = 4096;
    world.kill_relay(0);
    world.relays[0].role = RelayRole::Removed;
    world.removed_peers.insert("0".into());
    world.run_for(5000);
    assert!(!world.get_state(1).is_caught_up() && world.get_state(2).is_caught_up());
    world.max_request_bytes = usize::MAX;
    world.wait_until(20_000, |world| world.get_state(1).is_caught_up());
    assert_eq!(world.list_files(2), world.list_files(1));
}

#[test]
fn restarted_relay_confirms_no_handover_before_its_first_directive() {
    let mut world = World::start();
    world.relays[0].role = RelayRole::Leaving;
    world.run_for(5000);
    for is_cluster_up in [false, true] {
        world.is_cluster_up = is_cluster_up;
        world.restart_relay(0);
        world.run_for(5000);
        let report = world.get_report(0);
        assert_eq!(
            [report.has_handed_over, report.copy_holders.is_some()],
            [is_cluster_up; 2]
        );
    }
}

/// The torn copy has the size of the whole journal, but only its first commit.
#[test]
fn torn_copy_does_not_hide_a_commit_that_only_a_dead_relay_has() {
    let mut world = World::start();
    world.send_uploads(0, 0..1);
    world.relays[1].disk.set_sync_failure(true);
    world.send_uploads(0, 1..2);
    world.run_for(50);
    world.kill_relay(2);
    world.relays[1].disk.set_sync_failure(false);
    let file = (world.relays[1].disk.open_file(&world.list_files(1)[0])).unwrap();
    file.write_at(4096, &[0; 4096]).unwrap();
    world.restart_relay(1);
    world.damage_footer(0);
    (world.relays[0]
        .disk
        .flip_bit(&world.list_files(0)[0], 8 * (4096 + 500)))
    .unwrap();
    world.restart_relay(0);
    world.run_for(2000);
    world.replace_disk(2, MemoryDisk::new(0));
    world.run_for(DELAY_MS + 4 * TAKEOVER_MS);
    assert!(
        world.has_double_loss,
        "{} of 16 envelopes are delivered",
        world.deliveries.len()
    );
}

/// A peer has the first commit only, so it could confirm the count of the truncated file.
#[test]
fn damaged_journal_that_is_shorter_than_its_saved_size_is_a_loss() {
    let mut world = World::start();
    let disk_id = world.get_report(0).disk_id;
    world.send_uploads(0, 0..1);
    world.relays[1].disk.set_sync_failure(true);
    world.send_uploads(0, 1..2);
    world.run_for(1100);
    world.kill_relay(2);
    world.relays[1].disk.set_sync_failure(false);
    let (disk, path) = (&world.relays[0].disk, &world.list_files(0)[0]);
    disk.open_file(path).unwrap().set_size(4096).unwrap();
    disk.flip_bit(path, 8 * 500).unwrap();
    world.damage_footer(0);
    world.restart_relay(0);
    assert_ne!(world.get_report(0).disk_id, disk_id);
}
