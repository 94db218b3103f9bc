//! What a disk shows, and which disks open.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use asterism_protocol::parse_batch;
use asterism_spool::{Now, SpoolState};
use asterism_storage::{Disk, File, FileStatus, MemoryDisk, OsDisk};
use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};

use crate::harness::*;

/// Reads a segment as someone who has seized the disk would.
fn decrypt_segment(bytes: &[u8]) -> Vec<EnvelopeId> {
    let read_length =
        |offset: usize| u32::from_le_bytes(*bytes[offset..].first_chunk().unwrap()) as usize;
    let key = LessSafeKey::new(UnboundKey::new(&AES_128_GCM, &bytes[8..24]).unwrap());
    let (mut offset, mut ids) = (40 + read_length(24), Vec::new());
    while read_length(offset) > 0 {
        let mut block = bytes[offset + 4..][..read_length(offset)].to_vec();
        let nonce = Nonce::try_assume_unique_for_key(&(offset as u128).to_le_bytes()[..12]);
        let batch = key.open_in_place(nonce.unwrap(), Aad::empty(), &mut block);
        ids.extend(parse_batch(batch.unwrap()).unwrap().map(parse_envelope_id));
        offset += 4 + block.len();
    }
    ids
}

pub fn read_file(disk: &dyn Disk, path: &Path) -> Vec<u8> {
    let file = disk.open_file(path).unwrap();
    let mut bytes = vec![0; file.get_size().unwrap() as usize];
    file.read_at(0, &mut bytes).unwrap();
    bytes
}

#[test]
fn seized_disks_show_no_upload_boundary() {
    let max_delay = std::time::Duration::from_secs(480);
    let mut world = World::start_with(
        1,
        3,
        asterism_spool::SpoolSettings {
            max_delay,
            ..create_settings()
        },
    );
    for number in 0..15 {
        world.send_uploads(0, number..number + 1);
        world.run_for(3500);
    }
    for index in 0..2 {
        let [path] = world.list_files(index).try_into().unwrap();
        let ids = decrypt_segment(&read_file(&world.relays[index].disk, &path));
        assert_eq!(ids.len(), 120);
        assert!(measure_adjacency(ids) < 0.15);
    }
}

/// The pages of the failed fsync stay readable, and no later fsync writes them.
#[test]
fn journal_that_a_start_has_read_after_a_failed_fsync_survives_a_power_loss() {
    for seed in 0..10 {
        let mut world = World::start_with(seed, 3, create_settings());
        world.send_uploads(0, 0..1);
        let disk = world.relays[0].disk.clone();
        let path = world.list_files(0).remove(0);
        let synced_bytes = read_file(&disk, &path).len();
        disk.set_sync_failure(true);
        world.submit_upload(0, 1, EPOCH, false);
        for _ in 0..1000 {
            if read_file(&disk, &path).len() == synced_bytes {
                world.run_for(1);
            }
        }
        world.kill_relay(0);
        disk.set_sync_failure(false);
        let content = read_file(&disk, &path);
        assert!(content.len() > synced_bytes);
        world.restart_relay(0);
        disk.lose_power();
        assert!(read_file(&disk, &path) == content, "seed={seed}");
    }
}

#[test]
fn key_is_destroyed_with_its_file_also_after_a_restart() {
    let mut world = World::start();
    world.send_uploads(0, 0..5);
    world.run_for(3000);
    // An open handle shows what the freed blocks contain.
    let file = world.relays[0]
        .disk
        .open_file(&world.list_files(0)[0])
        .unwrap();
    let read_key = || {
        let mut key = [0; 16];
        file.read_at(8, &mut key).map(|()| key).unwrap()
    };
    assert_ne!(read_key(), [0; 16]);
    world.restart_relay(0);
    world.run_for(DELAY_MS);
    assert_eq!((world.count_duplicates(), read_key()), (0, [0; 16]));
}

#[test]
fn key_of_a_damaged_file_is_destroyed_on_a_full_disk() {
    let mut world = World::start();
    world.send_uploads(0, 0..1);
    let (disk, path) = (world.relays[0].disk.clone(), world.list_files(0).remove(0));
    let (key, disk_id) = (
        read_file(&disk, &path)[8..24].to_vec(),
        world.get_report(0).disk_id,
    );
    disk.flip_bit(&path, 8 * 30).unwrap();
    // A name of format version 1 has no epoch, so no peer can be asked for the file.
    let old_path = path;
    let path = old_path.with_file_name("0".repeat(32));
    disk.rename(&old_path, &path).unwrap();
    disk.set_capacity(Some(disk.get_used_bytes()));
    world.restart_relay(0);
    assert_ne!(read_file(&disk, &path)[8..24], key);

    // The next start must still detect the damage.
    disk.set_capacity(None);
    world.restart_relay(0);
    assert_ne!(world.get_report(0).disk_id, disk_id);
    assert!(!world.list_files(0).contains(&path));
}

#[test]
fn key_of_a_file_with_a_damaged_header_is_destroyed_on_a_full_disk() {
    let mut world = World::start();
    world.send_uploads(0, 0..1);
    let (disk, path) = (world.relays[0].disk.clone(), world.list_files(0).remove(0));
    let file = disk.open_file(&path).unwrap();
    let read_key = || {
        let mut key = [0; 16];
        file.read_at(8, &mut key).map(|()| key).unwrap()
    };
    assert_ne!(read_key(), [0; 16]);
    disk.flip_bit(&path, 8 * 30).unwrap();
    disk.set_capacity(Some(disk.get_used_bytes()));
    world.restart_relay(0);
    // The footer has the envelope count, so the file stays until the peer has delivered its copy.
    world.run_for(DELAY_MS);
    assert_eq!((world.count_duplicates(), read_key()), (0, [0; 16]));
}

/// Each fixture has a segment with uploads 0 to 19, one with the repeated uploads 20 and 21, and a
/// journal with 22 to 24.
fn open_fixture(release: &str) -> OsDisk {
    OsDisk::new(format!(
        "{}/tests/fixtures/{release}",
        env!("CARGO_MANIFEST_DIR")
    ))
    .unwrap()
}

fn copy_files(source: &dyn Disk, destination: &dyn Disk) {
    for path in source.list_files("".as_ref()).unwrap() {
        destination
            .create_directory(path.parent().unwrap())
            .unwrap();
        let file = destination.create_file(&path).unwrap();
        file.write_at(0, &read_file(source, &path)).unwrap();
    }
}

fn load_release_disk(release: &str) -> MemoryDisk {
    let disk = MemoryDisk::new(0);
    copy_files(&open_fixture(release), &disk);
    disk
}

#[test]
#[ignore = "writes the fixture of this release"]
fn write_fixture() {
    let mut world = World::start();
    world.batch_permit_count = 0;
    world.send_uploads(0, 0..20);
    (20..22).for_each(|number| world.submit_upload(0, number, EPOCH, true));
    world.run_for(2 * DELAY_MS);
    world.send_uploads(0, 22..25);
    copy_files(
        &world.relays[0].disk,
        &open_fixture(env!("CARGO_PKG_VERSION")),
    );
}

#[test]
fn spool_since_release_0_3_is_delivered_whole_and_remembers_its_receipts() {
    // Before 0.4, the uploads of the fixtures had no length prefixes.
    for (release, length_prefix) in [
        ("0.3.0", &[][..]),
        ("0.3.1", &[]),
        ("0.4.0-dev", &[0, 128]),
        ("0.4.0", &[0, 128]),
    ] {
        let frame_envelope =
            |index| [length_prefix, &crate::harness::build_envelope((0, index))].concat();
        let upload = asterism_envelope::Upload {
            epoch: EPOCH,
            is_repeat: false,
            envelopes: &Vec::from_iter((0..8).flat_map(frame_envelope)),
        };
        let mut world = World::start_with(2, 3, create_settings());
        world.run_for(3 * DELAY_MS);
        world.replace_disk(0, load_release_disk(release));
        world.answers.extend((0..25).map(|number| (number, Ok(()))));
        world.run_for(DELAY_MS);
        assert!(
            world.get_state(0).has_receipt(upload.compute_receipt()),
            "{release}"
        );
        world.run_for(CLOSE_MS - world.now_ms);
        assert_eq!(
            (world.count_duplicates(), world.deliveries.len()),
            (0, 200),
            "{release}"
        );
    }
}

#[test]
fn spools_of_release_0_2_are_delivered_whole_by_any_number_of_upgraded_relays() {
    for upgraded_count in 1..=3 {
        let mut world = World::start_with(1, upgraded_count, create_settings());
        (0..upgraded_count.min(2))
            .for_each(|index| world.replace_disk(index, load_release_disk("0.2.0")));
        world.answers.extend((0..25).map(|number| (number, Ok(()))));
        world.run_for(21 * DELAY_MS);
        assert_eq!(
            (
                world.count_duplicates(),
                world.deliveries.len(),
                world.count_files()
            ),
            (0, 200, 0)
        );
    }
}

#[test]
fn envelopes_of_release_0_2_that_the_close_did_not_await_are_a_loss() {
    let mut world = World::start();
    world
        .epochs
        .insert(EPOCH, asterism_envelope::RelayEpochState::Closed);
    world.replace_disk(0, load_release_disk("0.2.0"));
    world.run_for(DELAY_MS);
    assert_eq!(
        (world.get_report(0).lost_epochs, world.count_files()),
        ([EPOCH].into(), 0)
    );
    // Over 255 directives arrive meanwhile.
    world.run_for(10 * DELAY_MS);
    assert_eq!(world.get_report(0).lost_epochs, [EPOCH].into());
    world.acknowledged_losses.insert(EPOCH);
    world.wait_until(2000, |world| world.get_report(0).lost_epochs.is_empty());
}

#[test]
fn loss_that_release_0_2_has_recorded_is_reported_after_the_upgrade() {
    let (mut world, disk) = (World::start(), load_release_disk("0.2.0"));
    let epoch = asterism_protocol::Epoch::new(7);
    // The total, the number of epochs, and each epoch with its count.
    asterism_storage::write_atomic(&disk, Path::new("losses"), 1, &[8, 1, 7, 8]).unwrap();
    world.replace_disk(0, disk);
    for (is_acknowledged, expected) in [(false, vec![epoch]), (true, vec![])] {
        (world.acknowledged_losses).extend(is_acknowledged.then_some(epoch));
        world.run_for(10 * DELAY_MS);
        world.restart_relay(0);
        assert_eq!(Vec::from_iter(world.get_report(0).lost_epochs), expected);
    }
}

/// Fails to read the attributes of the anchor file.
#[derive(Debug)]
struct FailingStatusDisk<'a>(&'a MemoryDisk);

impl Disk for FailingStatusDisk<'_> {
    fn get_file_status(&self, path: &Path) -> io::Result<FileStatus> {
        match path == "spool-anchor" {
            true => Err(io::ErrorKind::OutOfMemory.into()),
            false => self.0.get_file_status(path),
        }
    }

    fn create_file(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        self.0.create_file(path)
    }

    fn open_file(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        self.0.open_file(path)
    }

    fn create_directory(&self, path: &Path) -> io::Result<()> {
        self.0.create_directory(path)
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>> {
        self.0.list_directory(path)
    }

    fn list_files(&self, path: &Path) -> io::Result<Vec<PathBuf>> {
        self.0.list_files(path)
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.0.rename(from, to)
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        self.0.remove_file(path)
    }

    fn remove_directory(&self, path: &Path) -> io::Result<()> {
        self.0.remove_directory(path)
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        self.0.sync_directory(path)
    }

    fn get_available_bytes(&self) -> io::Result<u64> {
        self.0.get_available_bytes()
    }

    fn get_mount_id(&self) -> String {
        self.0.get_mount_id()
    }
}

#[test]
fn unreadable_origin_requires_a_directive_but_is_no_loss() {
    let mut world = World::start();
    let disk_id = world.get_report(0).disk_id;
    let now = Now {
        monotonic_ms: 0,
        unix_ms: SCHEDULE.start_ms(EPOCH),
    };
    let disk = FailingStatusDisk(&world.relays[0].disk);
    let state = SpoolState::open(create_settings(), &disk, [0; 32], now).unwrap();
    let report = state.create_report(now);
    assert_eq!(report.disk_id, disk_id);
    let refusal = asterism_spool::Refusal::NoClusterState;
    assert_eq!(state.check_capacity(now), Err(refusal));
    world.restart_relay(0);
    assert_eq!(world.get_report(0).disk_id, disk_id);
}
