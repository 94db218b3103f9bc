//! Both sides of the limit for relays that return from snapshots. See `journal/relay-limits.md`.

use asterism_protocol::Epoch;
use rayon::prelude::*;

use super::receipts::{FLEET, start_fleet};
use crate::relays::RelayId;
use crate::{DataLoss, RelayScenario};

/// Restores the first `restored_count` of three relays from snapshots that lack their uploads of
/// `age_ms`, between two saves if that is short. Returns whether the epoch is marked, and the
/// number of uploads that are lost without a witness.
fn roll_back_relays(restored_count: u8, age_ms: u64) -> (bool, usize) {
    let data_loss = Some(DataLoss::RelayDisks);
    let mut simulation = start_fleet(30, 10, RelayScenario { data_loss, ..FLEET });
    let process = simulation.relays.hosts[&RelayId(10)].process.as_ref();
    simulation.run_for(1300 - (simulation.now_ms - process.unwrap().start_ms) % 1000);
    for index in 1..=restored_count {
        simulation.restore_relay_copy(RelayId(10 * index), age_ms, false);
    }
    assert_eq!(simulation.run_sessions(30, 5), 30);
    simulation.stop_faults();
    simulation.verify_final_state();
    assert!(simulation.count_waiting_reports() + simulation.summary.unwitnessed_loss_count > 0);
    (
        simulation.model.stopped_epochs.contains(&Epoch::new(0)),
        simulation.summary.unwitnessed_loss_count,
    )
}

/// A stated limit of `docs/fault-model.md`.
#[test]
fn rollback_of_all_three_relays_between_two_saves_is_not_marked() {
    assert_eq!(roll_back_relays(3, 400), (false, 30));
}

#[test]
fn rollback_of_two_holders_is_marked_if_a_third_relay_or_a_collector_has_seen_more() {
    [(2, 400), (3, 2000)].into_par_iter().for_each(|case| {
        assert_eq!(roll_back_relays(case.0, case.1), (true, 0), "{case:?}");
    });
}
