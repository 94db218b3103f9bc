//! Receipts that wait for the witnesses, and the files of a disk's version.

use asterism_spool::{Refusal, UploadFailure};
use asterism_storage::{Disk, MemoryDisk};

use crate::harness::*;

const VERSION_PATHS: [&str; 2] = ["spool-version-0", "spool-version-1"];

fn set_witness_contact(world: &mut World, index: usize, is_reachable: bool) {
    let relay = &mut world.relays[index];
    (relay.reaches_cluster, relay.reaches_replica) = (is_reachable, is_reachable);
}

#[test]
fn receipt_needs_the_witnesses_of_both_holders() {
    for (index, refusal) in [(0, Refusal::NoWitness), (1, Refusal::NoPeer)] {
        let mut world = World::start_with(1, 2, create_settings());
        set_witness_contact(&mut world, index, false);
        assert_eq!(world.send_upload(0, 0), Err(UploadFailure::Unknown));
        assert_eq!(world.send_upload(0, 1), Err(refusal.into()));
        set_witness_contact(&mut world, index, true);
        world.run_for(2000);
        assert_eq!(world.send_upload(0, 1), Ok(()));
    }
}

#[test]
fn other_successor_takes_the_copy_of_one_that_loses_its_witnesses() {
    let mut world = World::start();
    world.send_uploads(0, 0..1);
    set_witness_contact(&mut world, 1, false);
    for number in 1..40 {
        let start_ms = world.now_ms;
        world.send_uploads(0, number..number + 1);
        assert!(world.now_ms - start_ms < 700, "upload {number}");
    }
}

/// Relay 1 gets the segment of a journal that relay 2 holds, and loses it in a power failure.
#[test]
fn journal_stays_while_no_witness_covers_the_copy_of_its_segment() {
    let mut world = World::start();
    world.isolate_relay(1);
    world.run_for(TAKEOVER_MS);
    world.batch_permit_count = 0;
    world.send_uploads(0, 0..1);
    world.broken_links.clear();
    let mut snapshot = world.relays[1].disk.create_deep_copy();
    while world.list_files(1).is_empty() {
        assert!(world.now_ms < DELAY_MS, "relay 1 has no segment");
        snapshot = world.relays[1].disk.create_deep_copy();
        world.run_for(1);
    }
    world.run_for(10);
    world.kill_relay(1);
    // No further copy of the segment arrives.
    world.max_request_bytes = 1000;
    world.run_for(3 * TAKEOVER_MS);
    world.max_request_bytes = usize::MAX;
    world.replace_disk(0, MemoryDisk::new(0));
    world.replace_disk(1, snapshot);
    world.batch_permit_count = u64::MAX;
    world.run_for(2 * DELAY_MS);
    assert!(!world.has_double_loss);
    world.count_duplicates();
}

#[test]
fn disk_gets_a_new_id_only_if_its_latest_version_is_damaged() {
    let damages: [fn(&MemoryDisk, &str); 3] = [
        |disk, path| disk.flip_bit(path.as_ref(), 8 * 9).unwrap(),
        |disk, path| disk.fail_reads(path.as_ref()).unwrap(),
        |disk, path| disk.remove_file(path.as_ref()).unwrap(),
    ];
    for damage_file in damages {
        let mut have_changed = VERSION_PATHS.map(|path| {
            let mut world = World::start();
            world.run_for(50);
            let disk_id = world.get_report(0).disk_id;
            damage_file(&world.relays[0].disk, path);
            world.restart_relay(0);
            world.run_for(TAKEOVER_MS);
            let report = world.get_report(0);
            // The next start finds both files intact.
            world.restart_relay(0);
            world.run_for(TAKEOVER_MS);
            assert_eq!(world.get_report(0).disk_id, report.disk_id);
            report.disk_id != disk_id
        });
        have_changed.sort();
        assert_eq!(have_changed, [false, true]);
    }
}

#[test]
fn power_loss_at_any_write_keeps_the_disk_id() {
    for seed in 0..150 {
        let mut world = World::start_with(seed, 2, create_settings());
        let disk_id = world.get_report(0).disk_id;
        world.relays[0].disk.set_operation_limit(Some(seed));
        for number in 0..25 {
            world.submit_upload(number as usize % 2, number, EPOCH, false);
            world.run_for(130);
        }
        world.relays[0].disk.lose_power();
        world.restart_relay(0);
        world.run_for(TAKEOVER_MS);
        assert_eq!(world.get_report(0).disk_id, disk_id, "seed={seed}");
    }
}

#[test]
fn record_that_is_older_than_the_version_is_a_loss() {
    let mut world = World::start();
    let (disk_id, path) = (world.get_report(0).disk_id, "spool-state".as_ref());
    let old_record = crate::files::read_file(&world.relays[0].disk, path);
    world.run_for(1200);
    let file = world.relays[0].disk.create_file(path).unwrap();
    file.write_at(0, &old_record).unwrap();
    world.restart_relay(0);
    assert_ne!(world.get_report(0).disk_id, disk_id);
}

#[test]
fn restarts_without_a_witness_hide_no_rollback() {
    for (start_count, is_snapshot) in [(20, true), (20, false), (200, true)] {
        let mut world = World::start_with(1, 2, create_settings());
        let disk_id = world.get_report(0).disk_id;
        let snapshot = world.relays[0].disk.create_deep_copy();
        world.send_uploads(0, 0..1);
        world.kill_relay(1);
        set_witness_contact(&mut world, 0, false);
        if is_snapshot {
            world.relays[0].disk = snapshot;
        }
        for _ in 0..start_count {
            world.restart_relay(0);
            world.run_for(300);
        }
        set_witness_contact(&mut world, 0, true);
        world.run_for(TAKEOVER_MS);
        assert_eq!(world.get_report(0).disk_id != disk_id, is_snapshot);
        assert!(world.get_status(0).is_verified);
    }
}

#[test]
fn any_number_of_verified_starts_keeps_the_disk_id() {
    let mut world = World::start_with(1, 2, create_settings());
    let disk_id = world.get_report(0).disk_id;
    for _ in 0..200 {
        world.restart_relay(0);
        world.run_for(700);
    }
    assert_eq!(world.get_report(0).disk_id, disk_id);
}
