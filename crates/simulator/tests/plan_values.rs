//! The planner's coverage of single values, against a fleet whose true coverage is known.

use std::collections::HashMap;

use asterism_simulator::plan::{Planner, Sample};
use rand::prelude::*;

const FLEET_SIZE: usize = 400_000;
const SAMPLE_SIZE: usize = 40_000;

#[test]
fn rare_values_have_the_lower_coverage_that_the_whole_fleet_shows() {
    let (mut contained_count, mut max_error) = (0, 0f64);
    for seed in 0..4 {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut draw_zipf = |count: f64| count.powf(rng.random()) as usize;
        let fleet = Vec::from_iter((0..FLEET_SIZE).map(|_| [draw_zipf(200.0), draw_zipf(300.0)]));
        let (mut sample, mut counts) = (Sample::new(2), HashMap::<_, usize>::new());
        for (client, values) in fleet.iter().enumerate() {
            *counts.entry(values).or_default() += 1;
            if client < SAMPLE_SIZE {
                sample.add_report(client, values.iter().map(usize::to_string));
            }
        }
        let planner = Planner::new(&sample, FLEET_SIZE as u64, 50).unwrap();
        let true_shares = [1, 5, 10, 20, 50, 100].map(|country| {
            let reports = Vec::from_iter(fleet.iter().filter(|values| values[0] == country));
            let revealed_count = reports
                .iter()
                .filter(|&values| counts[values] >= 50)
                .count();
            let truth = revealed_count as f64 / reports.len() as f64;
            let estimate = planner
                .estimate_value_share(&[0, 1], 0, &country.to_string())
                .unwrap();
            contained_count += usize::from((estimate.low..=estimate.high).contains(&truth));
            max_error = max_error.max((estimate.revealed_share - truth).abs());
            truth
        });
        assert!(
            true_shares[0] > true_shares[5] + 0.5,
            "seed={seed} {true_shares:?}"
        );
        assert_eq!(planner.estimate_value_share(&[0, 1], 0, "absent"), None);
    }
    println!("contained_count={contained_count} max_error={max_error}");
    assert!(
        contained_count >= 21,
        "contained_count={contained_count} of 24"
    );
    assert!(max_error < 0.15, "max_error={max_error}");
}
