//! Which uploads are confirmed, refused or left unknown.

use asterism_envelope::{EnvelopeKey, RelayEpochState, RelayRole};
use asterism_spool::{Refusal, UploadFailure};
use asterism_storage::Disk;

use crate::harness::*;

#[test]
fn failure_after_a_write_is_unknown_and_only_an_unwritten_upload_is_refused() {
    type Fault = fn(&mut World);
    let faults: [(Fault, _, _); 2] = [
        (|world| world.isolate_relay(0), Refusal::NoPeer, 0),
        // The successor takes over, and cannot tell that its last commit was not confirmed.
        (
            |world| world.relays[0].disk.set_sync_failure(true),
            Refusal::Disk(std::io::ErrorKind::Other),
            8,
        ),
    ];
    for (inject_fault, refusal, duplicate_count) in faults {
        let mut world = World::start();
        world.send_uploads(0, 0..1);
        inject_fault(&mut world);
        assert_eq!(world.send_upload(0, 1), Err(UploadFailure::Unknown));
        assert_eq!(world.send_upload(0, 2), Err(refusal.into()));
        world.broken_links.clear();
        world.relays[0].disk.set_sync_failure(false);
        world.run_for(TAKEOVER_MS);
        world.send_uploads(0, 1..2);
        world.run_for(DELAY_MS + 2000);
        assert_eq!(
            (world.count_duplicates(), world.count_files()),
            (duplicate_count, 0)
        );
    }
}

#[test]
fn upload_that_is_sent_again_gets_its_receipt_and_is_dropped() {
    let mut world = World::start();
    world.submit_upload(0, 1, EPOCH, false);
    world.send_uploads(0, 1..2);
    world.run_until(CLOSE_MS);
    world.submit_upload(0, 1, EPOCH, true);
    assert_eq!(world.await_answer(1), Ok(()));
    world.run_for(DELAY_MS);
    assert_eq!(world.count_duplicates(), 0);
}

/// Returns the size of the files of relay 0, which each commit increases.
fn measure_spool_bytes(world: &World) -> u64 {
    world.get_status(0).size_bytes
}

#[test]
fn first_upload_after_a_pause_waits_for_others_only_on_a_busy_relay() {
    for (previous_count, is_committed) in [(1, true), (10, false)] {
        let mut world = World::start();
        for numbers in [0..1, 1..1 + previous_count] {
            let size_bytes = measure_spool_bytes(&world);
            numbers.for_each(|number| world.submit_upload(0, number, EPOCH, false));
            world.wait_until(100, |world| measure_spool_bytes(world) > size_bytes);
        }
        world.run_for(20);
        let size_bytes = measure_spool_bytes(&world);
        world.submit_upload(0, 100, EPOCH, false);
        world.run_for(12);
        assert_eq!(measure_spool_bytes(&world) > size_bytes, is_committed);
        assert_eq!(world.await_answer(100), Ok(()));
    }
}

#[test]
fn receipt_survives_restarts_for_two_days_and_is_then_erased() {
    let mut world = World::start();
    world.send_uploads(0, 0..1);
    for (age_hours, is_remembered) in [(0, true), (48, true), (49, false)] {
        world.run_for(1000);
        world.relays[0].clock_offset_ms = age_hours * 3_600_000;
        world.relays[0].disk.lose_power();
        world.restart_relay(0);
        // A new upload would be refused, because the relay has not reached a collector.
        world.relays[0].reaches_cluster = false;
        assert_eq!(world.send_upload(0, 0).is_ok(), is_remembered);
    }
    world.run_for(1000);
    let paths = world.relays[0].disk.list_files("receipts-v1".as_ref());
    assert_eq!(paths.unwrap().len(), 0);
}

#[test]
fn next_epoch_is_refused_until_max_delay_before_its_start() {
    let mut world = World::start();
    world.run_until(1_000_000 - DELAY_MS - 1);
    for expected in [Err(Refusal::EpochNotStarted(NEXT_EPOCH).into()), Ok(())] {
        world.submit_upload(0, 0, NEXT_EPOCH, false);
        assert_eq!(world.await_answer(0), expected);
    }
}

#[test]
fn restart_in_an_outage_keeps_confirming_unless_the_disk_may_be_restored() {
    let mut world = World::start();
    let disk_id = world.get_report(0).disk_id;
    world.is_cluster_up = false;
    world.restart_relay(0);
    world.run_for(100);
    assert_eq!(world.send_upload(0, 0), Ok(()));
    assert!(world.get_report(0).is_synchronized);
    world.relays[0].disk.remount();
    // A second start must not forget the risk.
    (0..2).for_each(|_| world.restart_relay(0));
    world.run_for(TAKEOVER_MS);
    assert_eq!(world.send_upload(0, 1), Err(Refusal::NoClusterState.into()));
    world.is_cluster_up = true;
    world.run_for(2000);
    assert_eq!(world.send_upload(0, 1), Ok(()));
    assert_eq!(world.get_report(0).disk_id, disk_id);
    // A copy of the files confirms nothing and vouches for nothing while no witness answers.
    (world.is_cluster_up, world.is_replica_up) = (false, false);
    world.relays[0].disk.renew_inodes();
    world.restart_relay(0);
    world.run_for(TAKEOVER_MS);
    assert_eq!(world.send_upload(0, 2), Err(Refusal::NoClusterState.into()));
    assert!(!world.get_status(0).is_verified);
    // Nor does it keep its ID if they have lost their versions, and a neighbor cannot restore it.
    world.kill_relay(1);
    world.witness_tables.clear();
    (world.is_cluster_up, world.is_replica_up) = (true, true);
    world.run_for(TAKEOVER_MS);
    assert_ne!(world.get_report(0).disk_id, disk_id);
}

#[test]
fn joining_relay_takes_no_upload_and_no_copy() {
    let mut world = World::start_with(1, 2, create_settings());
    // Relay 0 keeps the directive in which relay 1 is its successor.
    world.relays[0].reaches_cluster = false;
    world.relays[1].role = RelayRole::Joining;
    world.run_for(2000);
    assert_eq!(world.send_upload(1, 0), Err(Refusal::NotMember.into()));
    assert_eq!(world.send_upload(0, 0), Err(Refusal::NoPeer.into()));
}

#[test]
fn relay_that_the_cluster_no_longer_lists_gets_no_copy_stored() {
    let mut world = World::start();
    world.relays[0].reaches_cluster = false;
    world.relays[0].role = RelayRole::Joining;
    world.run_for(2000);
    assert_eq!(world.send_upload(0, 0), Err(Refusal::NoPeer.into()));
}

#[test]
fn directive_of_a_lagging_collector_is_ignored() {
    let mut world = World::start();
    (world.version, world.relays[0].role) = (0, RelayRole::Joining);
    world.run_for(2000);
    assert_eq!(world.send_upload(0, 0), Ok(()));
}

#[test]
fn replaced_key_refuses_its_epoch_and_is_a_loss_wherever_it_was_served() {
    let mut world = World::start();
    world.send_uploads(0, 0..1);
    world
        .epochs
        .insert(EPOCH, RelayEpochState::Open(EnvelopeKey([2; 32])));
    world.run_for(2 * DELAY_MS);
    assert_eq!(
        world.send_upload(2, 1),
        Err(Refusal::UnknownKey(EPOCH).into())
    );
    assert_eq!(world.get_report(0).lost_epochs, [EPOCH].into());
    // Its refused client sends the same bytes to another relay, which may have the new key.
    assert_eq!(world.get_report(2).lost_epochs, [EPOCH].into());
    assert!(world.deliveries.is_empty());
}

#[test]
fn relay_that_forgot_a_replaced_key_drains_once_the_loss_is_committed() {
    let mut world = World::start();
    world.send_uploads(0, 0..1);
    (world.epochs).insert(EPOCH, RelayEpochState::Open(EnvelopeKey([2; 32])));
    world.batch_permit_count = 0;
    world.run_for(5000);
    asterism_storage::Disk::remove_file(&world.relays[1].disk, "spool-state".as_ref()).unwrap();
    world.restart_relay(1);
    world.batch_permit_count = u64::MAX;
    world.run_for(2 * DELAY_MS);
    assert_eq!(world.get_report(0).lost_epochs, [EPOCH].into());

    world.has_double_loss = true;
    world.run_for(4 * DELAY_MS);
    assert_eq!(world.list_files(1).len(), 0);
}

fn measure_confirmation_ms(world: &mut World, index: usize, number: u32) -> u64 {
    let start_ms = world.now_ms;
    world.send_uploads(index, number..number + 1);
    world.now_ms - start_ms
}

#[test]
fn frozen_successor_delays_one_commit_briefly() {
    let mut world = World::start();
    world.send_uploads(0, 0..1);
    world.isolate_relay(1);
    assert!(measure_confirmation_ms(&mut world, 0, 1) < 200 + WITNESS_MS);
    assert!(measure_confirmation_ms(&mut world, 0, 2) < 30 + WITNESS_MS);
}

#[test]
fn copies_and_uploads_move_away_from_a_slow_disk_and_return() {
    let mut world = World::start();
    world.relays[1].job_duration_ms = 400;
    for number in 0..40 {
        let duration_ms = measure_confirmation_ms(&mut world, 0, number);
        assert!(
            number == 0 || duration_ms < 30 + WITNESS_MS,
            "upload {number}: {duration_ms} ms"
        );
        world.run_for(200);
    }
    assert_eq!(world.get_status(1).copied_envelope_count, 0);
    assert_eq!(world.send_upload(1, 40), Err(Refusal::SlowDisk.into()));
    // Without it, the last other relay could not confirm anything either.
    world.kill_relay(2);
    world.run_for(TAKEOVER_MS);
    assert_eq!(world.send_upload(1, 40), Ok(()));
    world.restart_relay(2);
    world.relays[1].job_duration_ms = 2;
    world.run_for(TAKEOVER_MS);
    assert_eq!(world.send_upload(1, 41), Ok(()));
}

#[test]
fn uploads_beyond_the_queue_limit_are_refused_at_once() {
    let mut world = World::start();
    world.relays[0].job_duration_ms = 400;
    (0..34_000).for_each(|number| world.submit_upload(0, number, EPOCH, false));
    world.run_for(0);
    // The first upload is being written, and 32 MiB are 32,263 further ones.
    assert_eq!(world.answers.len(), 34_000 - 32_264);
    assert_eq!(world.answers[&32_264], Err(Refusal::Overloaded.into()));
    // A write takes 8 MiB. The first one starts after the successor's answer.
    world.run_for(800 + 10);
    assert!((8 << 20..9 << 20).contains(&measure_spool_bytes(&world)));
    assert!(!world.answers.contains_key(&8066));
    // The version that covers a write may wait for the previous one, and each takes 400 ms.
    world.run_for(800);
    assert!((0..8066).all(|number| world.answers[&number].is_ok()));
    world.run_for(1700);
    assert!((0..32_264).all(|number| world.answers[&number].is_ok()));
}

#[test]
fn uploads_share_commits_at_a_moderate_rate() {
    let (mut world, mut commit_count) = (World::start(), 0);
    for number in 0..800 {
        let answer_count = world.answers.len();
        assert!(number as usize - answer_count < 11 + WITNESS_MS as usize / 6);
        let size_bytes = measure_spool_bytes(&world);
        world.submit_upload(0, number, EPOCH, false);
        world.run_for(6);
        commit_count += usize::from(measure_spool_bytes(&world) > size_bytes);
    }
    assert!(commit_count < 100, "{commit_count}");
}
