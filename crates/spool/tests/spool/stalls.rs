//! A relay that runs but makes no progress does not keep envelopes from the cluster.

use asterism_spool::SpoolSettings;
use asterism_storage::Disk;

use crate::harness::*;

/// The time after which the spool treats any job as hung.
const JOB_TIMEOUT_MS: u64 = 20_000;

#[test]
fn peer_delivers_the_open_journal_of_a_relay_whose_disk_hangs() {
    let mut world = World::start();
    world.send_uploads(0, 0..10);
    world.relays[0].job_duration_ms = HANG_MS;
    world.submit_upload(0, 10, EPOCH, false);
    world.run_for(DELAY_MS + 1000);
    assert_eq!(world.count_duplicates(), 0);
    world.relays[0].job_duration_ms = 2;
    world.run_for(HANG_MS);
    assert_eq!((world.count_duplicates(), world.count_files()), (0, 0));
    world.send_uploads(0, 11..12);
}

/// The jobs save the record, and mix, write, read and truncate the segment.
#[test]
fn peer_delivers_whichever_single_job_hangs() {
    for job_count in 0..150 {
        let mut world = World::start_with(job_count.into(), 3, create_settings());
        world.send_uploads(0, 0..100);
        world.relays[0].job_count_before_hang = Some(job_count);
        world.run_for(DELAY_MS + JOB_TIMEOUT_MS + TAKEOVER_MS);
        assert_eq!(world.count_duplicates(), 0, "job_count={job_count}");
        assert!(!world.get_report(0).accepts_uploads);
        world.run_for(HANG_MS);
        let counts = (world.count_duplicates(), world.count_files());
        assert_eq!(counts, (0, 0), "job_count={job_count}");
    }
}

#[test]
fn peer_delivers_a_journal_whose_segment_is_only_on_a_hung_disk() {
    // The disk hangs before, while or after it stores the segment.
    for hang_ms in (1900..17_000).step_by(250) {
        let mut world = World::start_with(hang_ms, 2, create_settings());
        world.send_uploads(0, 0..100);
        (world.max_request_bytes, world.network.drops_recipes) = (4096, true);
        world.run_for(hang_ms);
        world.relays[0].job_duration_ms = HANG_MS;
        world.run_for(DELAY_MS + JOB_TIMEOUT_MS);
        world.count_duplicates();
    }
}

#[test]
fn peer_delivers_in_time_for_a_relay_whose_batches_all_fail() {
    for seed in 0..5 {
        let mut world = World::start_with(seed, 3, create_settings());
        world.relays[0].is_refused = true;
        let receipt_times_ms = Vec::from_iter((0..40).map(|number| {
            world.run_for(TAKEOVER_MS + 70 * seed);
            world.send_uploads(0, number..number + 1);
            world.now_ms
        }));
        world.run_for(DELAY_MS + 2 * TAKEOVER_MS);
        assert_eq!(world.count_duplicates(), 0);
        for delivery in &world.deliveries {
            let delay_ms = delivery.time_ms - receipt_times_ms[delivery.id.0 as usize];
            assert!(delay_ms <= DELAY_MS + 2 * TAKEOVER_MS, "{delay_ms} ms");
        }
        world.relays[0].is_refused = false;
        world.wait_until(3 * TAKEOVER_MS, |world| world.get_status(0).can_deliver);
    }
}

#[test]
fn backlog_is_delivered_over_a_link_on_which_concurrent_or_full_batches_time_out() {
    // Each upload has 1 KiB. At the lower rate, a single batch of 1 MiB times out too.
    for (bytes_per_s, upload_count) in [(500_000, 20_000), (20_000, 3000)] {
        let settings = SpoolSettings {
            segment_size_bytes: SpoolSettings::MAX_SEGMENT_SIZE_BYTES,
            ..create_settings()
        };
        let mut world = World::start_with(1, 2, settings);
        world.is_cluster_up = false;
        for number in (0..upload_count).step_by(1000) {
            world.send_uploads(0, number..number + 1000);
        }
        world.run_for(DELAY_MS);
        (world.relays.iter_mut()).for_each(|relay| relay.uplink_bytes_per_s = Some(bytes_per_s));
        world.is_cluster_up = true;
        let transfer_ms = u64::from(upload_count) * 1040 * 1000 / bytes_per_s as u64;
        world.run_for(2 * transfer_ms + 30_000);
        assert!(world.count_duplicates() < upload_count as usize);
    }
}

/// Replaces the disk of a relay whose link carries `max_request_bytes` within a copy's timeout.
fn replace_disk_behind_link(max_request_bytes: usize) -> World {
    let mut world = World::start_with(1, 2, create_settings());
    world.batch_permit_count = 0;
    world.send_uploads(0, 0..900);
    world.run_for(DELAY_MS);
    world.max_request_bytes = max_request_bytes;
    world.replace_disk(1, asterism_storage::MemoryDisk::new(1));
    world
}

/// Checks that the new disk gets a copy, from which every envelope can be delivered.
fn check_restored_copy(mut world: World) {
    world.run_for(300_000);
    assert!(
        !world.list_files(1).is_empty() && world.get_status(0).single_copy_count == 0,
        "the segment has one copy"
    );
    world.kill_relay(0);
    world.batch_permit_count = u64::MAX;
    world.run_for(2 * DELAY_MS);
    assert_eq!(world.count_duplicates(), 0);
}

#[test]
fn copy_is_restored_over_a_link_that_carries_a_segment_in_time() {
    check_restored_copy(replace_disk_behind_link(2 << 20));
}

#[test]
fn copy_is_restored_over_a_link_on_which_a_segment_times_out() {
    check_restored_copy(replace_disk_behind_link(512 << 10));
}

/// Returns a world in which the second relay has received some parts of a segment.
fn start_transfer_in_parts() -> World {
    let mut world = replace_disk_behind_link(512 << 10);
    world.link_delays_ms.insert((0, 1), 1000);
    world.wait_until(30_000, |world| world.segment_part_count == 2);
    assert!(world.list_files(1).is_empty() && !world.get_report(1).is_synchronized);
    assert_eq!(world.get_status(0).single_copy_count, 1);
    world
}

#[test]
fn transfer_in_parts_starts_again_after_a_restart_of_either_relay() {
    for index in [0, 1] {
        let mut world = start_transfer_in_parts();
        world.restart_relay(index);
        check_restored_copy(world);
    }
}

#[test]
fn transfer_in_parts_ends_when_the_epoch_closes() {
    let mut world = start_transfer_in_parts();
    world
        .epochs
        .insert(EPOCH, asterism_envelope::RelayEpochState::Closed);
    world.wait_until(4000, |world| world.count_files() == 0);
    world.run_for(DELAY_MS);
    assert_eq!(world.count_files(), 0);
}

#[test]
fn relay_without_its_spool_directory_refuses_uploads_until_it_can_write() {
    let mut world = World::start();
    let disk = world.relays[0].disk.clone();
    disk.remove_directory("spool".as_ref()).unwrap();
    assert!(world.send_upload(0, 0).is_err());
    for _ in 0..100 {
        assert!(!world.get_report(0).accepts_uploads);
        world.run_for(100);
    }
    disk.create_directory("spool".as_ref()).unwrap();
    world.run_for(2000);
    world.send_uploads(0, 1..2);
}

#[test]
fn disk_that_hangs_in_the_first_write_of_a_journal_keeps_no_peer_from_draining() {
    let mut world = World::start();
    world.send_uploads(0, 0..1);
    world.run_for(DELAY_MS + 1000);
    world.relays[0].job_duration_ms = HANG_MS;
    assert!(world.send_upload(0, 1).is_err());
    assert_eq!(world.list_files(1).len(), 1);
    world.run_for(DELAY_MS);
    assert_eq!([1, 2].map(|index| world.list_files(index).len()), [0, 0]);
    world.relays[0].job_duration_ms = 2;
    world.run_for(HANG_MS);
    assert_eq!((world.count_duplicates(), world.count_files()), (0, 0));
}

#[test]
fn relay_takes_its_files_back_as_soon_as_it_reaches_the_collectors_again() {
    let mut world = World::start();
    world.send_uploads(0, 0..100);
    world.run_for(DELAY_MS / 4);
    // Its batch times out only after the lease has ended.
    world.relays[0].uplink_bytes_per_s = Some(0);
    world.relays[0].reaches_cluster = false;
    world.run_for(16_000);
    world.relays[0].uplink_bytes_per_s = None;
    world.relays[0].reaches_cluster = true;
    world.wait_until(2000, |world| world.get_status(0).can_deliver);
}

#[test]
fn peer_delivers_in_time_for_a_relay_whose_link_is_too_slow() {
    let settings = SpoolSettings {
        max_delay: std::time::Duration::from_secs(480),
        ..create_settings()
    };
    let mut world = World::start_with(1, 3, settings);
    world.relays[0].uplink_bytes_per_s = Some(3000);
    for number in (0..3000).step_by(500) {
        world.send_uploads(0, number..number + 500);
    }
    world.run_until(570_000);
    assert!(world.count_duplicates() < 3000 * 8 / 100);
}

#[test]
fn repair_after_a_transfer_in_parts_starts_with_a_whole_segment() {
    let mut world = start_transfer_in_parts();
    world.wait_until(30_000, |world| world.get_status(0).single_copy_count == 0);
    world.run_for(2000);
    world.link_delays_ms.clear();
    (world.max_request_bytes, world.segment_part_count) = (usize::MAX, 0);
    world.replace_disk(1, asterism_storage::MemoryDisk::new(2));
    world.wait_until(30_000, |world| !world.list_files(1).is_empty());
    assert_eq!(world.segment_part_count, 0);
}
