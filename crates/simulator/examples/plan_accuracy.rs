//! Compares the planner's estimate at the last depth with the plaintext model of the whole fleet.
//!
//! `cargo run --release -p asterism-simulator --example plan_accuracy`

use asterism_protocol::DEFAULT_THRESHOLD;
use asterism_simulator::WorkloadKind;
use asterism_simulator::plan::Planner;
use asterism_simulator::plan::reference::ReferenceFleet;

const TRIAL_COUNT: u64 = 10;

fn main() -> anyhow::Result<()> {
    println!(
        "| Workload | Fleet | Sample | True share | Sample alone | Mean estimate | Largest error | In range |"
    );
    println!("|---|---|---|---|---|---|---|---|");
    for kind in [
        WorkloadKind::Girasol,
        WorkloadKind::Deep,
        WorkloadKind::Singletons,
    ] {
        for fleet_size in [1_000_000, 40_000_000] {
            let fleet = ReferenceFleet::new(kind, fleet_size, 1);
            let true_shares = fleet.compute_revealed_shares();
            let order: Vec<_> = (0..true_shares.len()).collect();
            let last_index = order.len() - 1;
            let true_share = true_shares[last_index];
            for sample_size in [1_000, 10_000, 100_000] {
                let estimate_share = |trial: u64, fleet_size| {
                    let sample =
                        fleet.create_sample(trial * sample_size..(trial + 1) * sample_size);
                    let planner = Planner::new(&sample, fleet_size, DEFAULT_THRESHOLD)?;
                    anyhow::Ok(planner.estimate_order(&order)[last_index])
                };
                let (mut share_sum, mut max_error, mut covered_count) = (0.0, 0.0f64, 0);
                for trial in 0..TRIAL_COUNT {
                    let estimate = estimate_share(trial, fleet_size)?;
                    share_sum += estimate.revealed_share;
                    max_error = max_error.max((estimate.revealed_share - true_share).abs());
                    covered_count +=
                        u64::from((estimate.low..=estimate.high).contains(&true_share));
                }
                println!(
                    "| `{kind}` | {fleet_size} | {sample_size} | {:.1}% | {:.1}% | {:.1}% | {:.1} | {covered_count}/{TRIAL_COUNT} |",
                    100.0 * true_share,
                    100.0 * estimate_share(0, sample_size)?.revealed_share,
                    100.0 * share_sum / TRIAL_COUNT as f64,
                    100.0 * max_error,
                );
            }
        }
    }
    Ok(())
}
