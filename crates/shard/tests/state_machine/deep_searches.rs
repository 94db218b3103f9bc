//! Values with exactly the threshold of valid shares and 3 to 5 invalid ones. Time is counted in
//! exchanges of 50 ms. The first share of such a value is invalid, so that its invalid shares are not
//! consecutive, and only a search excludes them.

use asterism_protocol::{Share, Tag};
use asterism_shard::{Command, row_key};
use asterism_storage::FormatVersion;
use rand::prelude::*;

use crate::fixture::{Fixture, build_metric};
use crate::sealing::build_layers;

const EXCHANGES_PER_S: u64 = 20;

#[test]
fn three_invalid_shares_keep_no_value_at_the_threshold_sealed() {
    for (version, expected) in [(FormatVersion::V5, false), (FormatVersion::V6, true)] {
        let mut fixture = Fixture::new(1, 1).with_version(version);
        submit_invalid_shares(&mut fixture, 1);
        fixture.submit_clients(3..28, &["value"]);
        fixture.shards.run_until_idle();
        submit_invalid_shares(&mut fixture, 2);
        fixture.submit_clients(28..53, &["value"]);
        fixture.close_epoch();
        assert_eq!(is_published(&mut fixture), expected, "{version:?}");
    }
}

/// The subsets that exclude the last shares come last.
#[test]
fn five_invalid_shares_delay_a_value_by_less_than_a_minute() {
    let mut fixture = Fixture::new(1, 1);
    submit_invalid_shares(&mut fixture, 1);
    fixture.submit_clients(5..54, &["value"]);
    fixture.shards.run_until_idle();
    submit_invalid_shares(&mut fixture, 4);
    fixture.shards.run_until_idle();
    assert!(!is_published(&mut fixture));
    fixture.submit_clients(54..55, &["value"]);
    let exchange_count = count_exchanges_until_idle(&mut fixture);
    assert!(is_published(&mut fixture));
    assert!(exchange_count < 60 * EXCHANGES_PER_S, "{exchange_count}");
}

#[test]
fn value_is_revealed_exactly_if_its_valid_shares_reach_the_threshold() {
    for seed in 0..300 {
        let mut rng = StdRng::seed_from_u64(seed);
        let threshold = rng.random_range(2..12);
        let valid_count = threshold + rng.random_range(0..5_u16).saturating_sub(2)
            - u16::from(rng.random_bool(0.4));
        let invalid_count = rng.random_range(3..=5);
        let mut fixture = Fixture::with_metrics(2, vec![build_metric("first", threshold, 2)]);
        let mut clients = Vec::from_iter(0..u64::from(valid_count + invalid_count));
        clients.shuffle(&mut rng);
        for client in clients {
            let mut layers = build_layers(&fixture.metrics[0], client, &["value", "inner"]);
            if client >= valid_count.into() {
                // Some invalid shares have the `x` of another share, valid or not.
                let other = rng.random_range(0..2 * u64::from(threshold));
                layers[0].share =
                    build_layers(&fixture.metrics[0], other, &["value", "inner"])[0].share;
                layers[0].share.0[20..].copy_from_slice(&rng.random::<[u8; 12]>());
            }
            for _ in 0..rng.random_range(1..3) {
                fixture.append_layers(0, &layers);
            }
            if rng.random_bool(0.5) {
                fixture.flush_intake();
                fixture.shards.run_exchange_round();
            }
        }
        fixture.flush_intake();
        fixture.close_epoch();
        assert_eq!(
            is_published(&mut fixture),
            valid_count >= threshold,
            "seed={seed}"
        );
    }
}

#[test]
fn restart_changes_no_decision_of_a_search() {
    let [expected, restarted] = [false, true].map(|has_restarts| {
        let mut fixture = Fixture::new(1, 1);
        add_random_groups(&mut fixture, 3, 53);
        submit_invalid_shares(&mut fixture, 1);
        fixture.submit_clients(4..24, &["value"]);
        submit_invalid_shares(&mut fixture, 3);
        fixture.submit_clients(24..54, &["value"]);
        let mut history = Vec::new();
        while fixture.shards.run_exchange_round() {
            let replica = &mut fixture.shards.replicas[0];
            if has_restarts {
                replica.commit_checkpoint();
                replica.reopen_checkpoint();
            }
            history.push(replica.shard.get_progress());
        }
        assert!(is_published(&mut fixture) && history.len() > 10);
        history
    });
    assert_eq!(restarted, expected);
}

#[test]
fn flood_of_searches_delays_no_retry_and_the_close_only_briefly() {
    let mut fixture = Fixture::new(1, 1);
    add_random_groups(&mut fixture, 100, 55);
    for _ in 0..10 * EXCHANGES_PER_S {
        assert!(fixture.shards.run_exchange_round());
        assert_eq!(
            fixture.shards.replicas[0]
                .shard
                .get_progress()
                .backlog_bytes,
            0
        );
    }
    submit_invalid_shares(&mut fixture, 2);
    fixture.submit_clients(2..52, &["value"]);
    for _ in 0..EXCHANGES_PER_S / 2 {
        fixture.shards.run_exchange_round();
    }
    assert!(is_published(&mut fixture));
    fixture.shards.replicas[0].apply_command(Command::CloseIntake.encode());
    let exchange_count = count_exchanges_until_idle(&mut fixture);
    assert!(exchange_count < 30 * EXCHANGES_PER_S, "{exchange_count}");
    assert!(fixture.shards.replicas[0].shard.get_progress().is_final);
}

/// The searches of the flood take longer than the close gives the expensive ones.
#[test]
fn flood_of_searches_keeps_no_value_with_three_invalid_shares_sealed() {
    let values = Vec::from_iter((0..20).map(|index| index.to_string()));
    let mut fixture = Fixture::new(1, 1);
    add_random_groups(&mut fixture, 1300, 53);
    for value in &values {
        for clients in [0..20, 20..40, 40..50] {
            fixture.submit_edited(0..1, &[value], |layers, rng| {
                layers[0].share = Share(rng.random())
            });
            fixture.submit_clients(clients, &[value]);
        }
    }
    assert_eq!(fixture.close_epoch().row_count, values.len() as u64);
}

#[test]
fn one_burst_of_invalid_shares_keeps_no_value_at_the_threshold_sealed() {
    for (threshold, invalid_count) in [(2, 7), (50, 6), (50, 256), (300, 3)] {
        for earlier_count in [1, threshold / 2, threshold - 1] {
            let metrics = vec![build_metric("first", threshold as u16, 1)];
            let mut fixture = Fixture::with_metrics(1, metrics);
            fixture.submit_clients(0..earlier_count, &["value"]);
            submit_invalid_shares(&mut fixture, invalid_count);
            fixture.submit_clients(earlier_count..threshold - 1, &["value"]);
            fixture.shards.run_until_idle();
            assert_eq!(fixture.shards.sum_counters().row_count, 0);
            fixture.submit_clients(threshold - 1..threshold, &["value"]);
            fixture.shards.run_until_idle();
            assert!(
                is_published(&mut fixture),
                "{threshold}, {invalid_count}, {earlier_count}"
            );
        }
    }
}

fn submit_invalid_shares(fixture: &mut Fixture, count: u64) {
    fixture.submit_edited(0..count, &["value"], |layers, rng| {
        layers[0].share = Share(rng.random())
    });
}

fn add_random_groups(fixture: &mut Fixture, group_count: u128, share_count: usize) {
    let mut layers = build_layers(&fixture.metrics[0], 0, &[""]);
    for group in 1..=group_count {
        layers[0].tag = Tag(group.to_le_bytes());
        for _ in 0..share_count {
            layers[0].share = Share(fixture.rng.random());
            fixture.append_layers(0, &layers);
        }
    }
    fixture.flush_intake();
}

fn is_published(fixture: &mut Fixture) -> bool {
    (fixture.shards.read_rows()).contains_key(&row_key::build_key(0, &["value"]))
}

fn count_exchanges_until_idle(fixture: &mut Fixture) -> u64 {
    (0..)
        .take_while(|_| fixture.shards.run_exchange_round())
        .count() as u64
}
