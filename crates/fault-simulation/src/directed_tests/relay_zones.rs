//! The loss of a zone of relays, and the pairs that remain from earlier rings.

use asterism_cluster_api::{CauseCode, EpochState};
use asterism_protocol::Epoch;

use super::NO_EPOCHS;
use super::receipts::{FLEET, start_fleet};
use crate::relays::RelayId;
use crate::simulation::Simulation;
use crate::{DataLoss, RelayScenario};

const CLOSE_MARGIN_MS: u64 = 10_000;

fn create_fleet(zones: &'static str, max_delay_ms: u64) -> RelayScenario {
    RelayScenario {
        relay_count: zones.len() as u8,
        zones,
        max_delay_ms,
        ..FLEET
    }
}

impl Simulation {
    fn wait_for_zone_tolerance(&mut self, timeout_ms: u64) {
        self.wait_for_status("no zone is a dependency", timeout_ms, |status| {
            (status.health.find_cause(CauseCode::RelayZoneDependency)).is_none()
        });
    }

    /// Destroys the relays of `zone` while they hold confirmed uploads. They return empty after the
    /// close of epoch 0, which must be punctual and complete.
    fn check_zone_loss(mut self, zone: &str) {
        assert_eq!(self.run_sessions(100, 20), 100);
        assert!(self.count_waiting_reports() > 50);
        let deadline_ms = self.scenario.schedule.close_ms(Epoch::new(0)) + CLOSE_MARGIN_MS;
        let (lost_ids, other_ids): (Vec<_>, Vec<_>) =
            (self.list_relays().into_iter()).partition(|id| self.relays.hosts[id].zone == zone);
        for id in lost_ids {
            self.erase_relay_disk(id, deadline_ms + 1000 - self.now_ms);
        }
        self.run_for(3000);
        assert!(other_ids.into_iter().all(|id| self.is_relay_healthy(id)));
        let timeout_ms = deadline_ms - self.now_ms;
        self.wait_for_status("the epoch is closed", timeout_ms, |status| {
            status.epochs[0].state == EpochState::Closed
        });
        assert_eq!(self.count_waiting_reports(), 0);
        assert_eq!(self.finish_relay_run(), NO_EPOCHS);
    }
}

#[test]
fn lost_zone_loses_no_upload_and_delays_no_close() {
    for (zones, lost_zone) in [("aabbcc", "a"), ("aaaabc", "a"), ("aaabbc", "c")] {
        let mut simulation = start_fleet(30, 28, create_fleet(zones, FLEET.max_delay_ms));
        simulation.wait_for_zone_tolerance(5000);
        simulation.check_zone_loss(lost_zone);
    }
}

#[test]
fn fleet_that_gets_zones_survives_their_loss_once_its_earlier_files_are_delivered() {
    let relays = RelayScenario {
        zones: "",
        ..create_fleet("aabbcc", 30_000)
    };
    let mut simulation = start_fleet(70, 20, relays);
    assert_eq!(simulation.run_sessions(100, 20), 100);
    for (id, zone) in simulation.list_relays().into_iter().zip("aabbcc".chars()) {
        simulation.get_relay_host(id).zone = zone.into();
        simulation.kill_relay(id, 100);
        simulation.wait_for_healthy_relays();
    }
    simulation.run_for(5000);
    let health = simulation.fetch_status().unwrap().health;
    assert!(health.find_cause(CauseCode::RelayZoneDependency).is_some());
    simulation.wait_for_zone_tolerance(30_000);
    simulation.check_zone_loss("a");
}

/// Relays 10 and 20 are the only ones at first, and are no neighbors among six.
#[test]
fn pair_of_an_earlier_ring_counts_only_while_it_shares_a_file() {
    for session_count in [0, 30] {
        let relays = RelayScenario {
            relay_count: 2,
            data_loss: Some(DataLoss::RelayDisks),
            ..FLEET
        };
        let mut simulation = start_fleet(50, 10, relays);
        assert_eq!(simulation.run_sessions(session_count, 50), session_count);
        for id in [11, 12, 21, 22].map(RelayId) {
            simulation.add_relay(id, String::new());
        }
        simulation.wait_for_healthy_relays();
        simulation.run_for(5000);
        for id in [10, 20].map(RelayId) {
            simulation.erase_relay_disk(id, 1000);
        }
        simulation.wait_for_healthy_relays();
        let is_marked = simulation.fetch_status().unwrap().epochs[0].is_incomplete;
        assert_eq!(is_marked, session_count > 0);
    }
}

/// The removal leaves two zones, so the ring pairs the two lost relays, which have never shared a file.
#[test]
#[should_panic(expected = "a complete epoch is marked")]
fn known_issue_removal_during_the_loss_of_a_zone_marks_the_epoch() {
    let relays = RelayScenario {
        data_loss: Some(DataLoss::RelayDisks),
        ..create_fleet("aabc", FLEET.max_delay_ms)
    };
    let mut simulation = start_fleet(40, 10, relays);
    simulation.wait_for_zone_tolerance(5000);
    assert_eq!(simulation.run_sessions(30, 20), 30);
    for id in [RelayId(10), RelayId(20)] {
        simulation.erase_relay_disk(id, 10_000);
    }
    simulation.replace_relay(RelayId(30), false);
    simulation.wait_for_first_close();
    assert_eq!(simulation.count_waiting_reports(), 0);
    assert!(
        !simulation.is_incomplete(Epoch::new(0)),
        "a complete epoch is marked"
    );
}
