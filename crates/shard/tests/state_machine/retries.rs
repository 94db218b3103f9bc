//! Many groups of random shares. Time is counted in exchanges of 50 ms.

use std::ops::Range;

use asterism_protocol::{Share, Tag};
use asterism_shard::{Command, row_key};
use rand::RngExt;

use crate::fixture::{Fixture, build_metric};
use crate::sealing::build_layers;

const GROUP_COUNT: u64 = 200;
const EXCHANGES_PER_S: u64 = 20;

#[test]
fn random_shares_cause_no_backlog_and_do_not_delay_reveals() {
    let mut fixture = create_flooded_fixture();
    for invalid_count in [0, 1, 2, 3, 20, 100] {
        let value = invalid_count.to_string();
        submit_value(&mut fixture, &value, invalid_count);
        for _ in 0..3 * EXCHANGES_PER_S {
            add_random_shares(&mut fixture, 0..10, 1);
            fixture.shards.run_exchange_round();
            assert_eq!(
                fixture.shards.replicas[0]
                    .shard
                    .get_progress()
                    .backlog_bytes,
                0
            );
        }
        assert!(
            is_published(&mut fixture, &value),
            "invalid_count={invalid_count}"
        );
    }
    assert!(
        fixture.shards.run_exchange_round(),
        "the flood was already processed"
    );
}

#[test]
fn further_share_takes_a_fraction_of_the_time_of_the_first_retry() {
    let mut fixture = create_flooded_fixture();
    let first_exchange_count = count_exchanges_until_idle(&mut fixture);
    assert!(first_exchange_count > 20 * EXCHANGES_PER_S);
    add_random_shares(&mut fixture, 0..GROUP_COUNT, 1);
    assert!(count_exchanges_until_idle(&mut fixture) < first_exchange_count / 20);
    assert_eq!(fixture.close_epoch().failed_recoveries, 3 * GROUP_COUNT);
}

#[test]
fn close_and_long_wait_lift_the_rate_limit() {
    let exchange = Command::Exchange {
        elapsed_ms: Some(360_000),
        deliveries: Vec::new(),
        acknowledgements: Vec::new(),
    };
    for command in [Command::CloseIntake, exchange] {
        let mut fixture = create_flooded_fixture();
        submit_value(&mut fixture, "value", 256);
        fixture.shards.run_exchange_round();
        assert!(!is_published(&mut fixture, "value"));
        fixture.shards.replicas[0].apply_command(command.encode());
        assert!(count_exchanges_until_idle(&mut fixture) < 4 * EXCHANGES_PER_S);
        assert!(is_published(&mut fixture, "value"));
    }
}

#[test]
fn retry_does_not_wait_for_the_backlog_of_first_attempts() {
    // At this threshold, a first attempt costs more than its layers add to the budget.
    let mut fixture = Fixture::with_metrics(1, vec![build_metric("first", 1024, 1)]);
    submit_value(&mut fixture, "value", 1);
    fixture.submit_clients(50..1023, &["value"]);
    fixture.shards.run_until_idle();
    add_random_shares(&mut fixture, 0..100, 1024);
    fixture.submit_clients(1023..1024, &["value"]);
    while !is_published(&mut fixture, "value") {
        assert!(fixture.shards.run_exchange_round());
        let progress = fixture.shards.replicas[0].shard.get_progress();
        assert_ne!(progress.backlog_bytes, 0);
    }
}

#[test]
fn invalid_shares_at_a_high_threshold_do_not_delay_another_metric() {
    let metrics = vec![
        build_metric("first", 50, 1),
        build_metric("second", 1024, 1),
    ];
    let mut fixture = Fixture::with_metrics(1, metrics);
    let mut layers = build_layers(&fixture.metrics[1], 0, &[""]);
    for group in 1..=40_u128 {
        layers[0].tag = Tag(group.to_le_bytes());
        for _ in 0..1026 {
            layers[0].share = Share(fixture.rng.random());
            fixture.append_layers(1, &layers);
        }
    }
    fixture.flush_intake();
    for _ in 0..EXCHANGES_PER_S {
        fixture.shards.run_exchange_round();
    }
    submit_value(&mut fixture, "value", 2);
    let mut exchange_count = 0;
    while !is_published(&mut fixture, "value") {
        assert!(fixture.shards.run_exchange_round());
        exchange_count += 1;
    }
    assert!(exchange_count < 20 * EXCHANGES_PER_S, "{exchange_count}");
}

#[test]
fn successful_corrections_do_not_delay_another_class() {
    let mut fixture = Fixture::new(1, 1);
    for index in 0..1000 {
        submit_value(&mut fixture, &index.to_string(), 2);
    }
    submit_value(&mut fixture, "value", 20);
    while !is_published(&mut fixture, "value") {
        assert!(fixture.shards.run_exchange_round());
    }
    let row_count = fixture.shards.sum_counters().row_count;
    assert!(row_count < 500, "{row_count}");
}

/// A search excludes at most 5 shares. With more invalid ones that are not consecutive, a reveal needs
/// as many valid ones above the threshold.
#[test]
#[should_panic(expected = "a value of 50 clients is sealed")]
fn known_issue_six_invalid_shares_keep_a_value_at_the_threshold_sealed() {
    let mut fixture = Fixture::new(1, 1);
    for clients in [6..31, 31..56] {
        fixture.submit_edited(0..3, &["value"], |layers, rng| {
            layers[0].share = Share(rng.random())
        });
        fixture.submit_clients(clients, &["value"]);
        fixture.shards.run_until_idle();
    }
    fixture.close_epoch();
    assert!(
        is_published(&mut fixture, "value"),
        "a value of 50 clients is sealed"
    );
}

/// Without the repeated share, the first attempt reads the same records without a rate limit.
#[test]
fn repeated_share_does_not_slow_the_reveal_of_a_large_group() {
    let [expected_count, exchange_count] = [0, 1].map(|repeat_count| {
        let mut fixture = Fixture::new(1, 1);
        fixture.submit_clients(0..49, &["value"]);
        fixture.submit_clients(0..repeat_count, &["value"]);
        for _ in 0..30 {
            fixture.submit_edited(0..10_000, &["value"], |layers, _| {
                layers[0].share = Share::ABSENT
            });
            fixture.shards.run_until_idle();
        }
        fixture.submit_clients(49..50, &["value"]);
        let exchange_count = count_exchanges_until_idle(&mut fixture);
        assert!(is_published(&mut fixture, "value"));
        exchange_count
    });
    assert!(
        exchange_count <= 2 * expected_count,
        "{exchange_count} exchanges, expected about {expected_count}"
    );
}

#[test]
fn restart_changes_no_decision() {
    let [expected, restarted] = [false, true].map(|has_restarts| {
        let mut fixture = Fixture::new(1, 1);
        let mut history = Vec::new();
        // The retry of this group takes several steps.
        fixture.submit_edited(0..8000, &["value"], |layers, _| {
            layers[0].share = Share::ABSENT
        });
        submit_value(&mut fixture, "value", 5);
        for (groups, share_count) in [(0..20, 60), (0..5, 400), (0..1, 9000), (0..20, 1)] {
            add_random_shares(&mut fixture, groups, share_count);
            while fixture.shards.run_exchange_round() {
                let replica = &mut fixture.shards.replicas[0];
                if has_restarts {
                    replica.commit_checkpoint();
                    replica.reopen_checkpoint();
                }
                history.push(replica.shard.get_progress());
            }
        }
        assert!(is_published(&mut fixture, "value"));
        history
    });
    assert_eq!(restarted, expected);
}

fn create_flooded_fixture() -> Fixture {
    let mut fixture = Fixture::new(1, 1);
    add_random_shares(&mut fixture, 0..GROUP_COUNT, 540);
    fixture.shards.run_exchange_round();
    fixture
}

fn add_random_shares(fixture: &mut Fixture, groups: Range<u64>, share_count: usize) {
    let mut layers = build_layers(&fixture.metrics[0], 0, &[""]);
    for group in groups {
        layers[0].tag = Tag(u128::from(group + 1).to_le_bytes());
        for _ in 0..share_count {
            layers[0].share = Share(fixture.rng.random());
            fixture.append_layers(0, &layers);
        }
    }
    fixture.flush_intake();
}

/// Submits `invalid_count` invalid shares, then the fewest valid ones that guarantee the reveal.
fn submit_value(fixture: &mut Fixture, value: &str, invalid_count: u64) {
    fixture.submit_edited(0..invalid_count, &[value], |layers, rng| {
        layers[0].share = Share(rng.random())
    });
    let surplus_count = if invalid_count > 2 { invalid_count } else { 0 };
    fixture.submit_clients(0..50 + surplus_count, &[value]);
}

fn is_published(fixture: &mut Fixture, value: &str) -> bool {
    let key = row_key::build_key(0, &[value]);
    fixture.shards.read_rows().contains_key(&key)
}

fn count_exchanges_until_idle(fixture: &mut Fixture) -> u64 {
    (0..)
        .take_while(|_| fixture.shards.run_exchange_round())
        .count() as u64
}
