//! The epochs whose reports relays hold under the epoch of another schedule.

use super::*;

/// Adds a schedule of 50 s. Returns its two epochs within [`EPOCH`], the second of which is current.
fn add_short_schedule(fixture: &mut Fixture) -> [Epoch; 2] {
    let schedule = asterism_protocol::NamedSchedule {
        name: "short".into(),
        id: 1.try_into().unwrap(),
        origin_s: 0,
        length_s: 50,
        grace_period_s: 10,
    };
    let epochs = [2, 3].map(|index| schedule.id.get_epoch(index));
    let change = Change::Admin(AdminCommand::AddSchedule(schedule));
    fixture.metadata = fixture.metadata.apply_changes(vec![change]).unwrap();
    fixture.run_at(101, "abc");
    fixture.run_at(150, "abc");
    epochs
}

fn confirm_drain(fixture: &mut Fixture, epoch: Epoch) {
    for name in "abc".chars() {
        fixture.get_relay(name).spool.drained_epochs.insert(epoch);
    }
    fixture.run_at(fixture.time_s + 1, "abc");
}

#[test]
fn epoch_closes_only_after_each_of_its_carriers_has_drained() {
    for order in [[0, 1], [1, 0]] {
        let mut fixture = Fixture::new("abc");
        let carriers = add_short_schedule(&mut fixture);
        fixture.run_at(CLOSE_S, "abc");
        for index in order {
            assert!(fixture.metadata.is_draining(EPOCH));
            assert_eq!(fixture.metadata.list_pending_relays(EPOCH), ["a", "b", "c"]);
            confirm_drain(&mut fixture, carriers[index]);
        }
        let record = &fixture.metadata.epochs[&EPOCH];
        assert!(record.state == EpochState::Closing && !record.has_lost_reports);
    }
}

#[test]
fn forced_close_of_a_carrier_marks_only_the_epochs_that_it_can_carry() {
    let mut fixture = Fixture::new("abc");
    let [carrier, _] = add_short_schedule(&mut fixture);
    fixture.run_at(200, "abc");
    let change = Change::Recover(RecoveryChanges {
        undrained_epoch: Some(carrier),
        ..RecoveryChanges::default()
    });
    let metadata = fixture.metadata.apply_changes(vec![change]).unwrap();
    let marked = metadata
        .epochs
        .iter()
        .filter(|(_, record)| record.has_lost_reports);
    assert_eq!(
        Vec::from_iter(marked.map(|(&epoch, _)| epoch)),
        [EPOCH, carrier]
    );
}
