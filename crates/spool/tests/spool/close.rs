//! The cutoff, the drained report and the deletion of an epoch.

use asterism_envelope::{RelayEpochState, RelayRole};
use asterism_spool::{Refusal, SpoolSettings, UploadFailure};
use asterism_storage::{Disk, MemoryDisk};

use crate::harness::*;

/// The middle of the grace period.
const CUTOFF_MS: u64 = CLOSE_MS - 100_000;

fn announce_draining(world: &mut World) {
    world.epochs.insert(EPOCH, RelayEpochState::Draining(KEY));
    world.run_for(2000);
}

fn is_drained(world: &World, index: usize) -> bool {
    world.get_report(index).drained_epochs.contains(&EPOCH)
}

#[test]
fn cutoff_leaves_time_for_the_longest_wait_or_shrinks_it() {
    // With a `max_delay` of 2 s, the longest wait is 40 s, and the margin is two takeover delays.
    for (max_delay_ms, cutoff_ms) in [(2000, CLOSE_MS - 46_000), (480_000, CUTOFF_MS)] {
        let max_delay = std::time::Duration::from_millis(max_delay_ms);
        let mut world = World::start_with(
            1,
            2,
            SpoolSettings {
                max_delay,
                min_source_count: 100,
                ..create_settings()
            },
        );
        world.run_until(cutoff_ms - 100);
        (0..40).for_each(|number| world.submit_upload(0, number, EPOCH, number < 20));
        world.run_until(cutoff_ms);
        assert_eq!(
            world.send_upload(0, 40),
            Err(Refusal::EpochClosing(EPOCH).into())
        );
        world.run_until((3 * cutoff_ms + CLOSE_MS) / 4);
        assert!(world.deliveries.len() < 200, "{}", world.deliveries.len());
        world.run_until(CLOSE_MS);
        assert_eq!((world.count_duplicates(), world.deliveries.len()), (0, 320));
        assert!(!is_drained(&world, 0));
        announce_draining(&mut world);
        assert!(is_drained(&world, 0) && is_drained(&world, 1));
    }
}

#[test]
fn early_announcement_neither_ends_admission_nor_shortens_a_wait() {
    let mut world = World::start();
    announce_draining(&mut world);
    assert!(!is_drained(&world, 0));
    world.send_uploads(0, 0..50);
    world.run_for(DELAY_MS / 2);
    assert!(world.deliveries.len() < 220);
}

#[test]
fn epoch_is_not_drained_while_an_envelope_or_a_copy_remains() {
    let mut world = World::start();
    world.run_until(CUTOFF_MS - 100);
    (0..20).for_each(|number| world.submit_upload(0, number, EPOCH, true));
    announce_draining(&mut world);
    while world.deliveries.len() < 160 {
        assert_eq!(
            [0, 1, 2].map(|index| is_drained(&world, index)),
            [false, false, true]
        );
        world.run_for(100);
    }
    world.wait_until(2000, |world| is_drained(world, 0) && is_drained(world, 1));
    assert_eq!(world.count_duplicates(), 0);
}

#[test]
fn restarted_relay_drains_nothing_until_its_witnesses_or_all_neighbors_have_answered() {
    let repairs: [fn(&mut World); 2] = [
        |world| world.relays[0].reaches_replica = true,
        |world| world.broken_links.clear(),
    ];
    for repair in repairs {
        let mut world = World::start();
        world.isolate_relay(2);
        world.run_until(CLOSE_MS);
        world.relays[0].reaches_replica = false;
        world.restart_relay(0);
        announce_draining(&mut world);
        world.run_for(DELAY_MS * 4);
        assert!(!is_drained(&world, 0));
        repair(&mut world);
        world.wait_until(2 * TAKEOVER_MS, |world| is_drained(world, 0));
    }
}

#[test]
fn refusal_is_durable_before_it_is_reported_and_stops_a_relay_with_a_slow_clock() {
    let mut world = World::start_with(1, 2, create_settings());
    world.relays[0].clock_offset_ms = -500_000;
    world.run_until(CLOSE_MS);
    world.relays[1].disk.set_sync_failure(true);
    announce_draining(&mut world);
    assert!(!is_drained(&world, 1));
    world.relays[1].disk.set_sync_failure(false);
    world.wait_until(3000, |world| is_drained(world, 1));
    world.relays[1].clock_offset_ms = -500_000;
    world.restart_relay(1);
    world.run_for(TAKEOVER_MS);
    assert_eq!(
        world.send_upload(1, 0),
        Err(Refusal::EpochClosing(EPOCH).into())
    );
    assert_eq!(world.send_upload(0, 0), Err(Refusal::NoPeer.into()));
}

#[test]
fn copy_that_was_sent_before_the_refusal_is_not_stored_after_it() {
    let mut world = World::start_with(1, 2, create_settings());
    world.relays[1].clock_offset_ms = CLOSE_MS as i64;
    world.link_delays_ms.insert((0, 1), 2500);
    world.submit_upload(0, 0, EPOCH, false);
    announce_draining(&mut world);
    assert!(is_drained(&world, 1));
    assert_eq!(world.await_answer(0), Err(UploadFailure::Unknown));
}

#[test]
fn new_disk_inherits_the_refusal_whatever_its_clock() {
    let mut world = World::start();
    announce_draining(&mut world);
    world.replace_disk(0, MemoryDisk::new(0));
    world.add_relay(RelayRole::Member);
    world.run_for(2 * TAKEOVER_MS);
    for index in [0, 3] {
        assert!(world.get_report(index).is_synchronized);
        assert_eq!(
            world.send_upload(index, 0),
            Err(Refusal::EpochClosing(EPOCH).into())
        );
    }
}

#[test]
fn neither_a_clock_nor_another_epoch_nor_a_missing_entry_deletes_envelopes() {
    let mut world = World::start();
    world.send_uploads(0, 0..10);
    world.epochs = [(NEXT_EPOCH, RelayEpochState::Closed)].into();
    for clock_offset_ms in [3 * WEEK_MS, 0] {
        (0..3).for_each(|index| world.relays[index].clock_offset_ms = clock_offset_ms);
        world.restart_relay(1);
        world.run_for(DELAY_MS);
    }
    world.epochs.insert(EPOCH, RelayEpochState::Open(KEY));
    world.run_for(2000);
    world.send_uploads(0, 10..11);
    world.is_cluster_up = false;
    world.run_until(CLOSE_MS + 100_000);
    world.is_cluster_up = true;
    world.run_for(2 * TAKEOVER_MS);
    assert_eq!(world.count_duplicates(), 0);
}

#[test]
fn closed_verdict_ends_admission_and_deletion_is_confirmed_only_when_done() {
    let mut world = World::start();
    world.send_uploads(0, 0..10);
    world.relays[1].disk.set_operation_limit(Some(0));
    world.epochs.insert(EPOCH, RelayEpochState::Closed);
    world.run_for(3000);
    assert_eq!(
        world.send_upload(0, 10),
        Err(Refusal::EpochClosing(EPOCH).into())
    );
    assert!(world.get_report(1).stored_epochs.contains(&EPOCH));
    world.relays[1].disk.set_operation_limit(None);
    world.run_for(1000);
    assert_eq!(world.count_files(), 0);
    for report in [0, 1].map(|index| world.get_report(index)) {
        assert_eq!(
            (report.stored_epochs, report.lost_epochs),
            ([NEXT_EPOCH].into(), [].into())
        );
    }
}

#[test]
fn leaving_relay_has_handed_over_only_when_it_holds_nothing() {
    let mut world = World::start();
    world.send_uploads(0, 0..20);
    world.send_uploads(1, 20..40);
    world.relays[1].role = RelayRole::Leaving;
    world.run_for(2000);
    assert_eq!(world.send_upload(1, 40), Err(Refusal::NotMember.into()));
    world.wait_until(DELAY_MS, |world| world.get_report(1).has_handed_over);
    let receipt_paths = world.relays[1].disk.list_files("receipts-v1".as_ref());
    assert_eq!(receipt_paths.unwrap().len(), 0);
    assert_eq!([0, 2].map(|index| world.list_files(index).len()), [2, 2]);
    world.kill_relay(1);
    world.run_for(DELAY_MS);
    assert_eq!(
        (world.count_duplicates(), world.list_files(1).len()),
        (0, 0)
    );
}

#[test]
fn handover_waits_only_while_the_receipts_cannot_be_erased() {
    let mut world = World::start();
    world.send_uploads(1, 0..20);
    world.run_for(2 * DELAY_MS);
    world.relays[1].disk.set_capacity(Some(0));
    world.relays[1].disk.set_sync_failure(true);
    world.relays[1].role = RelayRole::Leaving;
    world.run_for(DELAY_MS);
    assert!(!world.get_report(1).has_handed_over);
    // The disk is still full.
    world.relays[1].disk.set_sync_failure(false);
    world.wait_until(5000, |world| world.get_report(1).has_handed_over);
}

#[test]
fn closed_verdict_on_a_batch_deletes_only_once_a_directive_says_so() {
    let mut world = World::start();
    world.send_uploads(0, 0..10);
    world.version = 0;
    world.epochs.insert(EPOCH, RelayEpochState::Closed);
    world.run_for(DELAY_MS / 2);
    assert_eq!(world.count_files(), 2);
    world.version = 1;
    world.wait_until(2000, |world| world.count_files() == 0);
}

#[test]
fn relays_that_leave_in_turn_do_not_wait_for_repeated_uploads() {
    for (relay_count, indexes) in [
        (5, [0, 1, 2]),
        (8, [0, 1, 2]),
        (8, [1, 2, 0]),
        (8, [2, 1, 3]),
    ] {
        let mut world = World::start_with(1, relay_count, create_settings());
        (0..50).for_each(|number| world.submit_upload(0, number, EPOCH, true));
        world.run_for(100);
        for index in indexes {
            world.relays[index].role = RelayRole::Leaving;
            world.wait_until(DELAY_MS, |world| world.get_report(index).has_handed_over);
            assert_eq!(world.count_files(), 2);
            world.relays[index].role = RelayRole::Removed;
            world.kill_relay(index);
        }
        world.run_for(20 * DELAY_MS);
        assert_eq!((world.count_duplicates(), world.count_files()), (0, 0));
    }
}

#[test]
fn deletion_is_confirmed_if_the_spool_directory_is_gone() {
    let mut world = World::start();
    world.send_uploads(0, 0..10);
    world.run_for(3000);
    let disk = &world.relays[0].disk;
    disk.remove_directory("spool".as_ref()).unwrap();
    world.epochs.insert(EPOCH, RelayEpochState::Closed);
    world.wait_until(5000, |world| {
        !world.get_report(0).stored_epochs.contains(&EPOCH)
    });
}

#[test]
fn receipts_of_an_epoch_are_erased_before_its_deletion_is_confirmed() {
    for has_restart in [false, true] {
        let mut world = World::start();
        world.run_until(1_000_000);
        world.send_uploads(0, 0..10);
        world.submit_upload(0, 10, NEXT_EPOCH, false);
        world.run_for(2 * DELAY_MS);
        world.epochs.insert(EPOCH, RelayEpochState::Closed);
        if has_restart {
            world.restart_relay(0);
        }
        world.wait_until(5000, |world| {
            !world.get_report(0).stored_epochs.contains(&EPOCH)
        });
        let disk = &world.relays[0].disk;
        disk.lose_power();
        let paths = disk.list_files("receipts-v1".as_ref()).unwrap();
        let sizes = (paths.iter()).map(|path| disk.open_file(path).unwrap().get_size().unwrap());
        assert_eq!(sizes.sum::<u64>(), 9, "{paths:?}");
        assert!(world.send_upload(0, 0).is_err());
        world.restart_relay(0);
        world.submit_upload(0, 10, NEXT_EPOCH, true);
        assert_eq!(world.await_answer(10), Ok(()));
        assert_eq!(world.get_status(0).stored_envelope_total, 0);
    }
}

#[test]
fn epoch_that_a_recovery_has_stopped_is_refused_and_kept_until_its_close() {
    let mut world = World::start();
    world.batch_permit_count = 0;
    world.send_uploads(0, 0..10);
    world.epochs.remove(&EPOCH);
    world.has_double_loss = true;
    world.run_for(2 * DELAY_MS);
    for index in 0..3 {
        assert_eq!(
            world.send_upload(index, 10 + index as u32),
            Err(Refusal::EpochStopped(EPOCH).into())
        );
    }
    assert!(world.count_files() > 0);
    world.epochs.insert(EPOCH, RelayEpochState::Closed);
    world.wait_until(10_000, |world| world.count_files() == 0);
}

#[test]
fn named_epoch_fails_the_health_check_if_it_is_unknown_but_not_if_it_is_stopped() {
    let mut world = World::start();
    world.run_until(990_000);
    world.epochs.remove(&NEXT_EPOCH);
    world.epochs.remove(&EPOCH);
    world.has_double_loss = true;
    world.run_for(2000);
    let check_epoch =
        |epoch| (world.get_state(0)).check_named_admission(epoch, world.read_clocks(0));
    assert_eq!(check_epoch(EPOCH), Ok(()));
    assert_eq!(
        check_epoch(NEXT_EPOCH),
        Err(Refusal::UnknownEpoch(NEXT_EPOCH))
    );
}

#[test]
fn file_whose_key_is_lost_needs_no_second_copy() {
    let mut world = World::start();
    world.send_uploads(0, 0..10);
    world.send_uploads(2, 10..20);
    world.run_for(3000);
    world.epochs.insert(
        EPOCH,
        RelayEpochState::Open(asterism_envelope::EnvelopeKey([2; 32])),
    );
    world.run_for(3000);
    world.kill_relay(1);
    world.run_for(DELAY_MS);
    assert!(!world.list_files(0).is_empty());
    assert_eq!(world.get_status(0).single_copy_count, 0);
    assert!(world.get_report(0).copy_holders.is_some());
}

#[test]
fn restart_with_a_clock_that_is_behind_saves_no_receipt_of_a_deleted_epoch() {
    let mut world = World::start();
    world.run_until(CUTOFF_MS - 1000);
    world.send_uploads(0, 0..1);
    world.epochs.insert(EPOCH, RelayEpochState::Closed);
    world.relays[0].clock_offset_ms = 3 * CLOSE_MS as i64;
    world.run_for(4000);
    world.epochs.remove(&EPOCH);
    world.run_for(3000);
    // The successor still has the commit in memory, and the cached configuration names its epoch.
    world.relays[0].clock_offset_ms = -(CLOSE_MS as i64) / 2;
    world.restart_relay(0);
    world.serve_configuration(0);
    for _ in 0..30 {
        world.run_for(100);
        assert!(!world.get_report(0).stored_epochs.contains(&EPOCH));
    }
}
