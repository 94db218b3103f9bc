//! The planner's estimates, against fleets whose true shares are known.

use asterism_simulator::WorkloadKind;
use asterism_simulator::plan::reference::ReferenceFleet;
use asterism_simulator::plan::{Planner, Sample};

fn create_sample(reports: impl Iterator<Item = (u32, u32)>) -> Sample {
    let mut sample = Sample::new(1);
    reports.for_each(|(client, value)| sample.add_report(client, [value.to_string()].iter()));
    sample
}

fn estimate_share(sample: &Sample, fleet_size: u64, threshold: u16) -> f64 {
    Planner::new(sample, fleet_size, threshold)
        .unwrap()
        .estimate_order(&[0])[0]
        .revealed_share
}

#[test]
fn estimates_from_two_percent_of_a_fleet_match_the_model_at_every_depth() {
    for kind in [
        WorkloadKind::Girasol,
        WorkloadKind::Deep,
        WorkloadKind::Singletons,
    ] {
        let fleet = ReferenceFleet::new(kind, 400_000, 1);
        let expected_shares = fleet.compute_revealed_shares();
        let sample = fleet.create_sample(0..8_000);
        let order: Vec<_> = (0..expected_shares.len()).collect();
        let estimates = Planner::new(&sample, 400_000, 50)
            .unwrap()
            .estimate_order(&order);
        for (estimate, expected) in estimates.iter().zip(expected_shares) {
            assert!(
                (estimate.revealed_share - expected).abs() < 0.025,
                "{kind}: {estimate:?}, expected {expected}"
            );
        }
    }
}

#[test]
fn sample_of_the_whole_fleet_is_exact_and_counts_distinct_clients() {
    let revealed = (0..50).map(|client| (client, 0));
    let sealed = (0..150).map(|index| (50 + index % 49, 1));
    let share = estimate_share(&create_sample(revealed.chain(sealed)), 99, 50);
    assert!((share - 0.25).abs() < 1e-9, "{share}");
}

#[test]
fn identifiers_stay_sealed() {
    let sample = create_sample((0..10_000).map(|client| (client, client)));
    assert!(estimate_share(&sample, 10_000_000, 50) < 0.01);
}

#[test]
fn range_holds_the_share_if_half_of_the_reports_have_values_that_never_repeat() {
    const FLEET_SIZE: u64 = 40_000_000;
    let fleet = ReferenceFleet::new(WorkloadKind::Girasol, FLEET_SIZE, 1);
    let estimate_last_depth = |sample: &Sample| {
        Planner::new(sample, FLEET_SIZE, 50)
            .unwrap()
            .estimate_order(&[0, 1, 2])[2]
    };
    for first_client in [0, 10_000, 20_000] {
        let mut sample = fleet.create_sample(first_client..first_client + 10_000);
        // The added reports stay sealed, and change no other value.
        let expected = estimate_last_depth(&sample).revealed_share / 2.0;
        for index in 0..sample.report_count() as u64 {
            let values = [(); 3].map(|()| format!("unique {index}"));
            sample.add_report(first_client + index % 10_000, values.iter());
        }
        let estimate = estimate_last_depth(&sample);
        assert!(
            (estimate.low..=estimate.high).contains(&expected),
            "{estimate:?}, expected {expected}"
        );
    }
}

#[test]
fn extreme_parameters_give_a_share() {
    let sample = create_sample([(0, 0)].into_iter());
    for (fleet_size, threshold) in [(1, 2), (u64::MAX, 2), (3, 300)] {
        assert!((0.0..=1.0).contains(&estimate_share(&sample, fleet_size, threshold)));
    }
    assert!(Planner::new(&sample, 0, 50).is_err());
    assert!(Planner::new(&sample, 1, 1).is_err());
    assert!(Planner::new(&Sample::new(1), 1, 50).is_err());
}

#[test]
fn best_order_puts_the_identifier_last_and_keeps_ties() {
    let mut sample = Sample::new(4);
    for client in 0..2100 {
        sample.add_report(
            client,
            [client, client % 35, client % 3, client % 2]
                .iter()
                .map(u32::to_string),
        );
    }
    assert_eq!(
        Planner::new(&sample, 2100, 10).unwrap().find_best_order(),
        [1, 2, 3, 0]
    );
    // Each attribute but the identifier is revealed alone, and only the last two are together.
    assert_eq!(
        Planner::new(&sample, 2100, 50).unwrap().find_best_order(),
        [2, 3, 0, 1]
    );
}
