//! The fixed seeds. `run_seeds SEED`, an example of this crate, shows one run in detail.

use std::collections::BTreeSet;

use asterism_fault_simulation::{Profile, Scenario, Summary, run_scenario};
use asterism_protocol::EpochSchedule;
use rayon::prelude::*;

fn run_seeds(seed_count: u64, create_scenario: fn(u64) -> Scenario) -> Vec<Summary> {
    let run_seed = |seed| {
        std::panic::catch_unwind(|| run_scenario(&create_scenario(seed)))
            .unwrap_or_else(|_| panic!("seed={seed}"))
    };
    (0..seed_count).into_par_iter().map(run_seed).collect()
}

#[test]
fn promises_hold_under_every_kind_of_fault() {
    let summaries = run_seeds(100, Scenario::from_seed);
    let fault_names: BTreeSet<_> = summaries
        .iter()
        .flat_map(|summary| summary.fault_counts.keys())
        .collect();
    assert_eq!(fault_names.len(), 20, "{fault_names:?}");
    assert!(
        summaries
            .iter()
            .map(|summary| summary.row_count)
            .sum::<usize>()
            > 10_000
    );
}

#[test]
fn promises_hold_from_the_receipt_of_a_relay() {
    // Seeds 7, 17 and 27 may destroy the disks of several relays. Whether one of them loses an
    // upload depends on its timing.
    const SEEDS: [u64; 12] = [0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 17, 27];
    let summaries = run_seeds(SEEDS.len() as u64, |index| {
        Scenario::from_seed_with_relays(SEEDS[index as usize])
    });
    let receipt_counts = summaries[..10].iter().map(|summary| summary.receipt_count);
    assert!(receipt_counts.sum::<usize>() > 2000);
    assert!((summaries.iter()).any(|summary| summary.incomplete_epoch_count > 0));
}

#[test]
fn promises_hold_although_whole_zones_of_relays_lose_their_disks() {
    let summaries = run_seeds(7, Scenario::from_seed_with_relay_zones);
    assert!(
        (summaries.iter()).any(|summary| summary.fault_counts.contains_key("relay: lost zone"))
    );
}

#[test]
fn promises_hold_for_each_of_three_schedules() {
    // One seed of each kind of faults: none, overlapping ones, lost relays, and a lost majority.
    let summaries = run_seeds(4, |index| {
        Scenario::from_seed_with_relays([0, 5, 7, 8][index as usize]).with_named_schedules()
    });
    assert!(
        summaries
            .iter()
            .all(|summary| summary.receipt_count > 50 && summary.epoch_count > 8)
    );
}

#[test]
fn promises_hold_during_outages_of_the_store() {
    let summaries = run_seeds(3, |seed| Scenario {
        has_store_outages: true,
        ..Scenario::from_seed(seed)
    });
    assert!((summaries.iter()).any(|summary| summary.fault_counts.contains_key("store outage")));
}

#[test]
fn promises_hold_although_most_or_all_disks_are_lost_or_old() {
    let summaries = run_seeds(8, |seed| Scenario::from_seed(seed).with_cluster_fault());
    assert!(summaries.iter().all(|summary| summary.row_count > 0));
}

fn create_scenario_without_a_log(seed: u64) -> Scenario {
    Scenario {
        has_report_log: false,
        ..Scenario::from_seed(seed)
    }
}

#[test]
fn promises_hold_without_a_report_log() {
    let summaries = run_seeds(3, create_scenario_without_a_log);
    assert!(summaries.iter().all(|summary| summary.row_count > 0));
}

/// The seed that found `known_issue_clock_ahead_in_a_joint_restart_marks_later_epochs_without_a_log`.
#[test]
#[should_panic(expected = "expected that no cause remains")]
fn known_issue_seed_3_without_a_report_log_marks_later_epochs() {
    run_scenario(&create_scenario_without_a_log(3));
}

#[test]
fn key_is_erased_after_a_metadata_replica_was_added_and_removed_on_a_full_disk() {
    assert!(run_scenario(&Scenario::from_seed(71077)).epoch_count > 8);
}

#[test]
fn seed_reproduces_every_frame() {
    let scenarios = (0..3).map(Scenario::from_seed);
    for scenario in scenarios.chain([Scenario::from_seed_with_relays(4)]) {
        let seed = scenario.seed;
        assert_eq!(
            run_scenario(&scenario),
            run_scenario(&scenario),
            "seed={seed}"
        );
    }
}

#[test]
fn three_hundred_epochs_leak_no_file_or_replica() {
    let schedule = EpochSchedule {
        origin_s: 0,
        length_s: 2,
        grace_period_s: 1,
    };
    let scenario = Scenario {
        profile: Profile::Healthy,
        schedule,
        duration_ms: 600_000,
        ..Scenario::from_seed(0)
    };
    assert!(run_scenario(&scenario).epoch_count >= 300);
}

/// The seed that found `journal/relay-unknown-after-a-recovery.md`.
#[test]
fn promises_hold_in_relay_seed_20039() {
    run_scenario(&Scenario::from_seed_with_relays(20039));
}

/// See `journal/copy-during-replacements.md`.
#[test]
fn promises_hold_in_seed_42734() {
    run_scenario(&Scenario::from_seed(42734));
}

/// An old disk votes during a close, whose results two other nodes have computed already.
#[test]
fn promises_hold_in_store_outage_seed_47000330() {
    run_scenario(&Scenario {
        has_store_outages: true,
        ..Scenario::from_seed(47_000_330)
    });
}
