//! Runs a range of seeds on all cores, or one seed with its log.

use std::collections::BTreeMap;
use std::process::ExitCode;

use asterism_fault_simulation::{Scenario, Summary, run_scenario};
use clap::Parser;
use rayon::prelude::*;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Arguments {
    /// The first seed.
    first_seed: u64,
    /// The number of seeds. A single seed prints the faults and the nodes' logs.
    #[arg(default_value_t = 1)]
    seed_count: u64,
    /// Adds relays and production clients to each scenario.
    #[arg(long)]
    relays: bool,
    /// Like --relays, with zones whose relays lose their disks together.
    #[arg(long, conflicts_with = "relays")]
    relay_zones: bool,
    /// Adds an outage of the report log's store to a third of the nodes' faults.
    #[arg(long)]
    store_outages: bool,
    /// Adds a shorter and a longer schedule.
    #[arg(long)]
    schedules: bool,
    /// Starts with the loss or the rollback of most or all disks.
    #[arg(long)]
    cluster_faults: bool,
    /// Runs a cluster without a report log.
    #[arg(long, conflicts_with_all = ["relays", "relay_zones", "store_outages", "cluster_faults"])]
    without_log: bool,
}

fn main() -> ExitCode {
    let Arguments {
        first_seed,
        seed_count,
        relays,
        relay_zones,
        store_outages,
        schedules,
        cluster_faults,
        without_log,
    } = Arguments::parse();
    let draw_scenario = match relays {
        true => Scenario::from_seed_with_relays,
        false if relay_zones => Scenario::from_seed_with_relay_zones,
        false => Scenario::from_seed,
    };
    let draw_scenario = |seed| match cluster_faults {
        true => draw_scenario(seed).with_cluster_fault(),
        false => draw_scenario(seed),
    };
    let create_scenario = |seed| Scenario {
        has_report_log: !without_log,
        has_store_outages: store_outages,
        ..match schedules {
            true => draw_scenario(seed).with_named_schedules(),
            false => draw_scenario(seed),
        }
    };
    if seed_count == 1 {
        tracing_subscriber::fmt()
            .with_max_level(tracing::Level::DEBUG)
            .with_ansi(false)
            .with_target(false)
            .without_time()
            .init();
        println!("{:?}", create_scenario(first_seed));
    } else {
        std::panic::set_hook(Box::new(|_| {}));
    }
    let summaries: Vec<Summary> = (first_seed..first_seed + seed_count)
        .into_par_iter()
        .filter_map(|seed| catch_failure(&create_scenario(seed)))
        .collect();
    let mut totals = BTreeMap::<&str, usize>::new();
    for summary in &summaries {
        let counts = [
            ("acknowledged reports", summary.acknowledged_count),
            ("checked reads", summary.read_count),
            ("closed epochs", summary.epoch_count),
            ("incomplete epochs", summary.incomplete_epoch_count),
            ("receipts", summary.receipt_count),
            ("envelopes", summary.envelope_count),
            ("redeliveries", summary.redelivery_count),
        ];
        for (name, count) in summary.fault_counts.clone().into_iter().chain(counts) {
            *totals.entry(name).or_default() += count;
        }
    }
    let failure_count = seed_count - summaries.len() as u64;
    println!(
        "{totals:?}\n{} passed, {failure_count} failed",
        summaries.len()
    );
    ExitCode::from(u8::from(failure_count > 0))
}

fn catch_failure(scenario: &Scenario) -> Option<Summary> {
    let result = std::panic::catch_unwind(|| run_scenario(scenario));
    let print_failure = |panic: &Box<dyn std::any::Any + Send>| {
        let message = panic
            .downcast_ref::<String>()
            .map(String::as_str)
            .or(panic.downcast_ref::<&str>().copied());
        println!("seed {}: {}", scenario.seed, message.unwrap_or("panic"));
    };
    result.inspect_err(print_failure).ok()
}
