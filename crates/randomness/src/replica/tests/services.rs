//! A replica that starts on the data directory of another service.

use super::*;

/// Returns a disk of another service, whose seed of `generation` would supersede any other.
fn create_foreign_disk(generation: u32) -> Arc<MemoryDisk> {
    let (id, schedule) = (
        ChainId {
            generation,
            nonce: u64::MAX,
        },
        EpochSchedule::default(),
    );
    let chain = Chain::generate(id, Epoch::new(100));
    let mut state = StoredState::new(&schedule.into(), schedule.start_ms(Epoch::new(100)), chain);
    state.service_id = (generation > 0).then_some(ChainId {
        generation: 0,
        nonce: 7,
    });
    let disk = Arc::new(MemoryDisk::new(0));
    state.save(&*disk).unwrap();
    disk
}

impl Simulation {
    fn replace_disk(&mut self, index: usize, disk: Arc<MemoryDisk>) {
        self.machines[index].disk = disk;
        self.restart_replica(index).unwrap();
        (0..3).for_each(|_| self.advance_time(1000));
    }
}

#[test]
fn foreign_state_is_neither_served_nor_merged() {
    for (replica_count, generation) in [(2, 0), (3, 0), (3, 5)] {
        let mut simulation = Simulation::new(replica_count, 0);
        simulation.advance_time(1000);
        let expected = simulation.get_key(0, 100);
        simulation.replace_disk(1, create_foreign_disk(generation));
        assert_eq!(simulation.get_key(0, 100), expected);
        assert_eq!(simulation.get_key(1, 100), Err(KeyError::ForeignState));
        simulation.replace_disk(1, Arc::new(MemoryDisk::new(0)));
        assert_eq!(simulation.get_key(1, 100), expected);
    }
}

#[test]
fn empty_replica_beside_a_foreign_one_copies_only_a_verified_state() {
    for has_restart in [false, true] {
        let mut simulation = Simulation::new(3, 0);
        simulation.advance_time(1000);
        let expected = simulation.get_key(0, 100);
        simulation.stop_replica(2);
        simulation.replace_disk(1, create_foreign_disk(0));
        if has_restart {
            simulation.restart_replica(0).unwrap();
        }
        simulation.replace_disk(2, Arc::new(MemoryDisk::new(0)));
        if has_restart {
            assert_eq!(simulation.get_key(2, 100), Err(KeyError::MissingState));
            simulation.replace_disk(1, Arc::new(MemoryDisk::new(0)));
        }
        assert_eq!(
            [0, 2].map(|index| simulation.get_key(index, 100)),
            [expected; 2]
        );
    }
}

#[test]
fn service_that_an_earlier_release_has_reseeded_refuses_a_foreign_state_but_not_its_old_copy() {
    let mut simulation = Simulation::new(3, 0);
    simulation.advance_time(1000);
    let old_disk = Arc::new(simulation.machines[1].disk.create_deep_copy());
    simulation.reseed(0, 101, 1).unwrap();
    simulation.advance_time(1000);
    simulation.advance_time(WEEK_MS);
    for index in 0..3 {
        simulation
            .get_replica(index)
            .keys
            .as_mut()
            .unwrap()
            .state
            .service_id = None;
    }
    simulation.advance_time(1000);
    let expected = simulation.get_key(0, 101);
    simulation.replace_disk(1, create_foreign_disk(5));
    assert_eq!(simulation.get_key(0, 101), expected);
    assert_eq!(simulation.get_key(1, 101), Err(KeyError::ForeignState));
    simulation.replace_disk(1, old_disk);
    assert_eq!(simulation.get_key(1, 101), expected);
}
