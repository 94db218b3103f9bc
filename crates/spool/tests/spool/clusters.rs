//! A spool follows only the cluster that it belongs to.

use asterism_envelope::{EnvelopeKey, RelayEpochState};
use asterism_storage::MemoryDisk;

use crate::harness::*;

#[test]
fn other_cluster_deletes_nothing_by_a_directive_or_a_verdict() {
    for (cluster_id, has_restart) in [(Some(2), false), (Some(2), true), (None, true)] {
        let mut world = World::start();
        world.send_uploads(0, 0..10);
        let (epochs, other_key) = (world.epochs.clone(), EnvelopeKey([2; 32]));
        // Batches are then due while the relays still have their leases.
        world.wait_until(DELAY_MS, |world| !world.deliveries.is_empty());
        world.epochs.insert(EPOCH, RelayEpochState::Closed);
        world
            .epochs
            .insert(NEXT_EPOCH, RelayEpochState::Open(other_key));
        for index in 0..3 {
            world.relays[index].cluster_id = cluster_id;
            if has_restart {
                world.restart_relay(index);
            }
        }
        world.run_for(2 * DELAY_MS);
        assert_eq!(world.count_files(), 2);
        world.epochs = epochs;
        (0..3).for_each(|index| world.relays[index].cluster_id = Some(1));
        world.run_for(DELAY_MS);
        // A restart repeats the batch whose answer it has missed.
        assert!(world.count_duplicates() <= 8 * usize::from(has_restart));
        assert_eq!(world.count_files(), 0);
    }
}

#[test]
fn collector_of_release_0_4_0_dev_is_followed_if_it_has_a_known_key() {
    let mut world = World::start();
    world.send_uploads(0, 0..10);
    (0..3).for_each(|index| world.relays[index].cluster_id = None);
    world.epochs.insert(EPOCH, RelayEpochState::Closed);
    world.wait_until(3000, |world| world.count_files() == 0);
    assert_eq!(world.get_sync(0).cluster.id, Some(1));
}

#[test]
fn peer_whose_new_disk_has_joined_another_cluster_gets_no_copy() {
    let mut world = World::start_with(1, 2, create_settings());
    world.relays[1].cluster_id = Some(2);
    world.replace_disk(1, MemoryDisk::new(0));
    world.run_for(2 * TAKEOVER_MS);
    for index in [0, 1] {
        assert!(world.send_upload(index, index as u32).is_err());
    }
    assert_eq!(world.count_files(), 0);
}

/// An old copy of the relay or of the nodes may share nothing else with the other side. But a neighbor
/// may have joined another cluster, which must not take a spool with an ID for its own.
#[test]
fn relay_names_the_disk_id_of_each_loss_and_without_a_cluster_id_those_of_its_neighbors() {
    for has_cluster_id in [false, true] {
        let mut world = World::start();
        for index in (0..3).filter(|_| !has_cluster_id) {
            world.relays[index].cluster_id = None;
            world.replace_disk(index, MemoryDisk::new(0));
            world.run_for(2 * TAKEOVER_MS);
        }
        let neighbors = (1..3).filter(|_| !has_cluster_id);
        let mut expected = Vec::from_iter(neighbors.map(|index| world.get_report(index).disk_id));
        for _ in 0..2 {
            expected.push(world.get_report(0).disk_id);
            expected.sort();
            // Without its list of files, a copy counts as a lost disk at once.
            world.relays[0].disk.renew_inodes();
            asterism_storage::Disk::remove_file(&world.relays[0].disk, "spool-listed".as_ref())
                .unwrap();
            world.restart_relay(0);
            for duration_ms in [0, 2 * TAKEOVER_MS] {
                world.run_for(duration_ms);
                let mut disk_ids = world.get_sync(0).cluster.disk_ids;
                disk_ids.sort();
                assert_eq!(disk_ids, expected, "has_cluster_id={has_cluster_id}");
            }
        }
    }
}
