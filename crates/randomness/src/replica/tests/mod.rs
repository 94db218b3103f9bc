//! Replicas on virtual clocks and in-memory disks.

use std::collections::BTreeMap;
use std::path::Path;

use asterism_http::ListenerConfig;
use asterism_protocol::{EpochSchedule, PublicKeyBytes};
use asterism_storage::MemoryDisk;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;

mod clocks;
mod reseeds;
mod services;

const HOUR_MS: i64 = 3_600_000;
const DAY_MS: i64 = 24 * HOUR_MS;
const WEEK_MS: i64 = 7 * DAY_MS;

struct Machine {
    disk: Arc<MemoryDisk>,
    clock_error_ms: i64,
    /// What a time daemon has added to both the wall clock and the monotonic clock.
    slew_ms: i64,
    replica: Option<Replica>,
}

/// Starts one day into epoch 100.
struct Simulation {
    config: RandomnessConfig,
    true_ms: u64,
    machines: Vec<Machine>,
}

impl Simulation {
    fn new(replica_count: usize, seed: u64) -> Self {
        let listener = ListenerConfig::new("127.0.0.1:0");
        let mut config =
            RandomnessConfig::new(listener.clone(), listener, EpochSchedule::default());
        config.peer_urls = vec![String::new(); replica_count - 1];
        let true_ms = config.epochs.start_ms(Epoch::new(100)) + DAY_MS as u64;
        let state = StoredState::generate(config.epochs, true_ms);
        let mut simulation = Self {
            config,
            true_ms,
            machines: Vec::new(),
        };
        for index in 0..replica_count {
            let disk = Arc::new(MemoryDisk::new(seed));
            state.save(&*disk).unwrap();
            simulation.machines.push(Machine {
                disk,
                clock_error_ms: 0,
                slew_ms: 0,
                replica: None,
            });
            simulation.restart_replica(index).unwrap();
        }
        simulation
    }

    fn read_clock(&self, index: usize) -> ClockReading {
        let machine = &self.machines[index];
        let monotonic_ms = self.true_ms.saturating_add_signed(machine.slew_ms);
        ClockReading {
            wall_ms: monotonic_ms.saturating_add_signed(machine.clock_error_ms),
            monotonic_ms,
        }
    }

    fn stop_replica(&mut self, index: usize) {
        self.machines[index].replica = None;
        self.machines[index].disk.lose_power();
    }

    fn restart_replica(&mut self, index: usize) -> Result<()> {
        self.stop_replica(index);
        let disk = self.machines[index].disk.clone();
        self.machines[index].replica = Some(Replica::open(
            &self.config,
            self.config.epochs.into(),
            disk,
            self.read_clock(index),
        )?);
        Ok(())
    }

    fn get_replica(&mut self, index: usize) -> &mut Replica {
        let reading = self.read_clock(index);
        let replica = self.machines[index].replica.as_mut().unwrap();
        replica.handle_time(reading);
        replica
    }

    fn list_running(&self) -> Vec<usize> {
        (0..self.machines.len())
            .filter(|&index| self.machines[index].replica.is_some())
            .collect()
    }

    /// Advances the time, then lets each running replica poll the others.
    fn advance_time(&mut self, duration_ms: i64) {
        self.true_ms += duration_ms as u64;
        for index in self.list_running() {
            let peers = (0..self.machines.len()).filter(|&peer| peer != index);
            let updates = peers.map(|peer| {
                self.machines[peer].replica.as_ref()?;
                let known_ids = self.get_replica(index).list_chain_ids();
                let update = self.get_replica(peer).build_update(&known_ids);
                self.get_replica(index).observe_peer_time(peer, &update);
                Some(update)
            });
            let updates = updates.collect();
            self.get_replica(index).merge_updates(updates);
            Replica::save_state_if_due(self.get_replica(index));
        }
    }

    fn set_clock_errors(&mut self, error_ms: i64) {
        (self.machines.iter_mut()).for_each(|machine| machine.clock_error_ms = error_ms);
    }

    fn restart_after_outage(&mut self, downtime_ms: i64) {
        (0..self.machines.len()).for_each(|index| self.stop_replica(index));
        self.advance_time(downtime_ms);
        (0..self.machines.len()).for_each(|index| self.restart_replica(index).unwrap());
        self.advance_time(1);
    }

    fn get_key(&mut self, index: usize, epoch: u32) -> Result<PublicKeyBytes, KeyError> {
        let key = self.get_replica(index).get_key(Epoch::new(epoch))?;
        Ok(PublicKeyBytes(*key.public_key().as_bytes()))
    }

    fn get_published_key(&mut self, index: usize, epoch: u32) -> PublicKeyBytes {
        self.get_replica(index).get_status().public_keys[&Epoch::new(epoch)]
    }

    fn reseed(
        &mut self,
        index: usize,
        first_epoch: u32,
        generation: u32,
    ) -> Result<(), CommandError> {
        self.get_replica(index).reseed(
            Epoch::new(first_epoch),
            ChainId {
                generation,
                nonce: index as u64,
            },
        )
    }

    /// Tries each 32-byte window of each file as the seed of `epoch`.
    fn can_recover_key(&self, index: usize, epoch: u32, key: PublicKeyBytes) -> bool {
        let disk = &self.machines[index].disk;
        let info = [b"asterism-v1 epoch key".as_slice(), &epoch.to_be_bytes()].concat();
        disk.list_files(Path::new("")).unwrap().iter().any(|path| {
            let file = disk.open_file(path).unwrap();
            let mut content = vec![0; file.get_size().unwrap() as usize];
            file.read_at(0, &mut content).unwrap();
            let mut seeds = content.array_windows().filter(|seed| **seed != [0; 32]);
            seeds.any(|seed| *ServerKey::derive(seed, &info).public_key().as_bytes() == key.0)
        })
    }
}

fn is_unconfirmed(result: Result<PublicKeyBytes, KeyError>) -> bool {
    matches!(result, Err(KeyError::Unconfirmed { .. }))
}

#[test]
fn key_is_destroyed_in_memory_and_on_disk_exactly_when_its_epoch_ends() {
    let mut simulation = Simulation::new(1, 0);
    let [key, next_key] = [100, 101].map(|epoch| simulation.get_published_key(0, epoch));
    simulation.advance_time(6 * DAY_MS - 3001);
    assert_eq!(
        simulation.get_key(0, 101),
        Err(KeyError::NotStarted(Epoch::new(101)))
    );
    simulation.advance_time(1);
    assert_eq!(simulation.get_key(0, 101), Ok(next_key));
    simulation.advance_time(2999);
    assert_eq!(simulation.get_key(0, 100), Ok(key));
    assert!(simulation.can_recover_key(0, 100, key));
    simulation.advance_time(1);
    assert_eq!(
        simulation.get_key(0, 100),
        Err(KeyError::Destroyed(Epoch::new(100)))
    );
    assert_eq!(simulation.get_key(0, 101), Ok(next_key));
    simulation.stop_replica(0);
    assert!(!simulation.can_recover_key(0, 100, key));
}

#[test]
fn key_is_not_reported_destroyed_until_the_file_is_overwritten() {
    let mut simulation = Simulation::new(1, 0);
    let key = simulation.get_published_key(0, 100);
    simulation.machines[0].disk.set_sync_failure(true);
    simulation.advance_time(WEEK_MS);
    assert_eq!(simulation.get_key(0, 100), Err(KeyError::Unsaved));
    simulation.machines[0].disk.set_sync_failure(false);
    // The retry runs in another thread.
    let deadline = Instant::now() + Duration::from_secs(120);
    let result = loop {
        simulation.advance_time(1);
        match simulation.get_key(0, 100) {
            Err(KeyError::Unsaved) => assert!(Instant::now() < deadline, "the key is not saved"),
            result => break result,
        }
        std::thread::sleep(Duration::from_millis(1));
    };
    assert_eq!(result, Err(KeyError::Destroyed(Epoch::new(100))));
    simulation.stop_replica(0);
    assert!(!simulation.can_recover_key(0, 100, key));
}

#[test]
fn power_loss_at_each_step_of_the_overwrite_preserves_the_next_key() {
    for seed in 0..48 {
        let mut simulation = Simulation::new(1, seed);
        let [key, next_key] = [100, 101].map(|epoch| simulation.get_published_key(0, epoch));
        simulation.advance_time(6 * DAY_MS - 1);
        simulation.machines[0]
            .disk
            .set_operation_limit(Some(seed % 6));
        simulation.advance_time(1);
        simulation.machines[0].disk.set_operation_limit(None);
        simulation.restart_replica(0).unwrap();
        assert_eq!(simulation.get_key(0, 101), Ok(next_key), "seed={seed}");
        assert!(!simulation.can_recover_key(0, 100, key), "seed={seed}");
    }
}

#[test]
fn first_seed_survives_power_loss_once_served_and_is_never_generated_again() {
    for seed in 0..48 {
        let mut simulation = Simulation::new(1, seed);
        let disk = Arc::new(MemoryDisk::new(seed));
        create_seed_marker(&*disk).unwrap();
        simulation.machines[0].disk = disk.clone();
        let [first_result, second_result] = [Some(seed % 16), None].map(|operation_limit| {
            simulation.restart_replica(0).unwrap();
            disk.set_operation_limit(operation_limit);
            simulation.get_replica(0).merge_updates(Vec::new());
            disk.set_operation_limit(None);
            simulation.get_key(0, 100)
        });
        assert!(second_result.is_ok(), "seed={seed}");
        assert!(
            [second_result, Err(KeyError::Unsaved)].contains(&first_result),
            "seed={seed}"
        );

        disk.remove_file(STATE_FILE_NAME.as_ref()).unwrap();
        disk.sync_directory(Path::new("")).unwrap();
        let result = simulation.restart_replica(0);
        assert!(
            matches!(result, Err(RandomnessError::MissingState)),
            "seed={seed}"
        );
    }
}

#[test]
fn damaged_copies_are_repaired_from_each_other_or_from_a_peer() {
    for replica_count in 1..=2 {
        let mut simulation = Simulation::new(replica_count, 0);
        let key = simulation.get_published_key(0, 100);
        for byte_offsets in [&[40][..], &[4136], &[40, 4136]] {
            for offset in byte_offsets {
                simulation.machines[0]
                    .disk
                    .flip_bit(STATE_FILE_NAME.as_ref(), offset * 8)
                    .unwrap();
            }
            let is_repairable = byte_offsets.len() == 1 || replica_count > 1;
            assert_eq!(simulation.restart_replica(0).is_ok(), is_repairable);
            if is_repairable {
                simulation.advance_time(1);
                assert_eq!(simulation.get_key(0, 100), Ok(key));
            }
        }
    }
}

#[test]
fn changed_schedule_and_missing_state_are_refused_at_start() {
    let mut simulation = Simulation::new(1, 0);
    simulation.config.epochs.length_s = 60;
    assert!(matches!(
        simulation.restart_replica(0),
        Err(RandomnessError::Config(_))
    ));
    simulation.machines[0].disk = Arc::new(MemoryDisk::new(0));
    assert!(matches!(
        simulation.restart_replica(0),
        Err(RandomnessError::MissingState)
    ));
}

/// Machine 0 has an arbitrary clock. Machines 0 and 1 lose their disks or revert to old copies.
#[test]
fn random_faults_never_split_a_key_or_destroy_it_early() {
    for seed in 0..40 {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut simulation = Simulation::new(3, seed);
        let old_disk = simulation.machines[0].disk.create_deep_copy();
        let mut served_keys = BTreeMap::new();
        for step in 0..=60 {
            let index = rng.random_range(0..3);
            match rng.random_range(0..6) {
                _ if step == 60 => {
                    simulation.machines[0].clock_error_ms = 0;
                    (0..3).for_each(|index| simulation.restart_replica(index).unwrap());
                }
                0 => simulation.stop_replica(index),
                1 => {
                    simulation.machines[0].clock_error_ms =
                        rng.random_range(-2 * WEEK_MS..2 * WEEK_MS)
                }
                2 if index < 2 => {
                    let disk = if rng.random() {
                        old_disk.create_deep_copy()
                    } else {
                        MemoryDisk::new(seed)
                    };
                    simulation.machines[index].disk = Arc::new(disk);
                    simulation.restart_replica(index).unwrap();
                }
                _ => simulation.restart_replica(index).unwrap(),
            }
            simulation.advance_time(rng.random_range(1..4 * DAY_MS));
            let epoch = simulation.config.epochs.epoch_at(simulation.true_ms);
            for index in simulation.list_running() {
                match simulation.get_key(index, epoch.number()) {
                    Ok(key) => {
                        assert_eq!(*served_keys.entry(epoch).or_insert(key), key, "seed={seed}")
                    }
                    Err(error) => assert!(
                        step < 60 && error != KeyError::Destroyed(epoch),
                        "seed={seed}: {error}"
                    ),
                }
            }
        }
    }
}

#[test]
fn periodic_write_holds_the_disk_but_not_the_replica() {
    struct Guard<'a>(&'a mut Replica, &'a dyn Fn(&Replica));

    impl std::ops::Deref for Guard<'_> {
        type Target = Replica;

        fn deref(&self) -> &Replica {
            self.0
        }
    }

    impl DerefMut for Guard<'_> {
        fn deref_mut(&mut self) -> &mut Replica {
            self.0
        }
    }

    impl Drop for Guard<'_> {
        fn drop(&mut self) {
            self.1(self.0);
        }
    }

    let mut simulation = Simulation::new(1, 0);
    let (start_ms, disk) = (simulation.true_ms, simulation.machines[0].disk.clone());
    let read_saved_ms = || StoredState::load(&*disk).unwrap().unwrap().confirmed_ms;
    simulation.true_ms += MAX_SAVE_INTERVAL_MS;
    Replica::save_state_if_due(Guard(simulation.get_replica(0), &|replica| {
        assert!(replica.disk.is_locked());
        assert_eq!(read_saved_ms(), start_ms);
    }));
    assert_eq!(read_saved_ms(), start_ms + MAX_SAVE_INTERVAL_MS);
}

#[test]
fn write_that_hangs_counts_as_failed_and_its_end_confirms_no_later_keys() {
    let mut simulation = Simulation::new(1, 0);
    let disk = simulation.get_replica(0).disk.clone();
    let hung_write = disk.lock();
    let (sender, receiver) = std::sync::mpsc::channel();
    std::thread::spawn(move || {
        (0..2).for_each(|_| simulation.advance_time(WEEK_MS));
        _ = sender.send(simulation);
    });
    let result = receiver.recv_timeout(std::time::Duration::from_secs(60));
    let mut simulation = result.expect("the replica waits for the hung write");
    let replica = simulation.get_replica(0);
    assert_eq!(
        replica.get_key(Epoch::new(100)).err(),
        Some(KeyError::Unsaved)
    );
    drop(hung_write);
    while replica.get_key(Epoch::new(102)).err() == Some(KeyError::Unsaved) {
        Replica::save_state_if_due(&mut *replica);
    }
    let state = StoredState::load(&**disk.lock()).unwrap().unwrap();
    assert_eq!(state.keyring.epoch(), Epoch::new(102));
}

#[test]
fn hung_write_of_the_confirmed_time_does_not_block_the_task_of_the_timers() {
    struct FixedClock(ClockReading, mpsc::Sender<()>);
    impl crate::Clock for FixedClock {
        fn read_time(&self) -> ClockReading {
            _ = self.1.send(());
            self.0
        }
    }

    let mut simulation = Simulation::new(1, 0);
    let replica = simulation.machines[0].replica.take().unwrap();
    let disk = replica.disk.clone();
    let hung_write = disk.lock();
    simulation.true_ms += DAY_MS as u64;
    let (read_sender, clock_reads) = mpsc::channel();
    let clock = Arc::new(FixedClock(simulation.read_clock(0), read_sender));
    let replica = crate::server::SharedReplica::new([replica], clock);
    let (sender, receiver) = mpsc::channel();
    // Stands for the admin listener and the polls of the peers, which share the task.
    let wait_for_tick = async move {
        while clock_reads.try_recv().is_err() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        _ = sender.send(());
    };
    let runtime = tokio::runtime::Runtime::new().unwrap();
    runtime.spawn(async move {
        futures::future::join(crate::server::tick_periodically(&replica), wait_for_tick).await
    });
    let result = receiver.recv_timeout(Duration::from_secs(60));
    drop(hung_write);
    // Waits for the write.
    drop(runtime);
    assert_eq!(result, Ok(()));
    let state = StoredState::load(&*simulation.machines[0].disk)
        .unwrap()
        .unwrap();
    assert_eq!(state.confirmed_ms, simulation.true_ms);
}

#[test]
fn retry_of_a_write_that_has_failed_in_time_blocks_no_request() {
    let mut simulation = Simulation::new(1, 0);
    let disk = simulation.get_replica(0).disk.clone();
    simulation.machines[0].disk.set_sync_failure(true);
    simulation.get_replica(0).save_timeout = Some(Duration::MAX);
    simulation.advance_time(WEEK_MS);
    let replica = simulation.get_replica(0);
    replica.save_timeout = None;
    replica.save_state().unwrap_err();

    replica.save_timeout = Some(Duration::MAX);
    let _hung_retry = disk.lock();
    let (sender, receiver) = mpsc::channel();
    std::thread::spawn(move || {
        simulation.advance_time(1);
        _ = sender.send(simulation.get_key(0, 100));
    });
    let result = receiver.recv_timeout(Duration::from_secs(60));
    assert_eq!(result, Ok(Err(KeyError::Unsaved)));
}

#[test]
fn retry_of_a_write_that_has_timed_out_and_failed_blocks_no_request() {
    let mut simulation = Simulation::new(1, 0);
    let disk = simulation.get_replica(0).disk.clone();
    simulation.machines[0].disk.set_sync_failure(true);
    simulation.get_replica(0).save_timeout = Some(Duration::ZERO);
    let hung_write = disk.lock();
    simulation.advance_time(WEEK_MS);
    drop(hung_write);
    let replica = simulation.get_replica(0);
    replica.save_timeout = None;
    replica.save_state().unwrap_err();

    replica.save_timeout = Some(Duration::MAX);
    let _hung_retry = disk.lock();
    let (sender, receiver) = mpsc::channel();
    std::thread::spawn(move || {
        simulation.advance_time(1);
        _ = sender.send(simulation.get_key(0, 100));
    });
    let result = receiver.recv_timeout(Duration::from_secs(60));
    assert_eq!(result, Ok(Err(KeyError::Unsaved)));
}
