//! Reveals of groups that take many steps.

use asterism_protocol::{Attribute, Metric, Share};
use asterism_shard::{MetricCounters, ShardId, ShardQuery, ShardResponse};
use asterism_storage::FormatVersion;

use crate::fixture::{Fixture, build_path_rows};
use crate::sealing::build_layers;

#[test]
fn metric_total_is_constant_during_a_reveal() {
    const REPEAT_COUNT: u64 = 120_000;
    for version in [FormatVersion::V2, FormatVersion::CURRENT] {
        let mut fixture = Fixture::new(1, 1).with_version(version);
        fixture.submit_clients(0..49, &["rare"]);
        submit_repeats(&mut fixture, &["rare"], REPEAT_COUNT);
        fixture.submit_clients(49..50, &["rare"]);
        let mut unpublished_round_count = 0;
        while fixture.shards.run_exchange_round() {
            let replica = &mut fixture.shards.replicas[0];
            replica.commit_checkpoint();
            replica.reopen_checkpoint();
            let counted: u64 = fixture.shards.read_rows().values().map(|row| row.1).sum();
            let expected = MetricCounters {
                counted,
                sealed: REPEAT_COUNT + 50 - counted,
                invalid: 0,
            };
            assert_eq!(
                (fixture.shards).execute_query(ShardId(0), &ShardQuery::MetricCounters(0)),
                ShardResponse::MetricCounters(Some(expected))
            );
            let has_row = fixture.shards.sum_counters().row_count == 1;
            unpublished_round_count += usize::from(has_row && counted == 0);
        }
        assert_ne!(unpublished_round_count, 0, "the reveal took one exchange");
    }
}

/// Submits and stores `report_count` reports of `values` without a share.
fn submit_repeats(fixture: &mut Fixture, values: &[&str], report_count: u64) {
    let mut layers = build_layers(&fixture.metrics[0], 0, values);
    for layer in &mut layers {
        layer.share = Share::ABSENT;
    }
    for _ in 0..report_count {
        fixture.append_layers(0, &layers);
    }
    fixture.flush_intake();
    fixture.shards.run_until_idle();
}

#[test]
fn reveal_waits_for_the_delivery_of_its_output() {
    const REPEAT_COUNT: u64 = 12_000;
    let attributes = vec![Attribute::new("outer", 8), Attribute::new("inner", 8192)];
    let metric = Metric::new("wide", 50, attributes).unwrap();
    let mut fixture = Fixture::with_metrics(6, vec![metric]);
    let sum_backlog_bytes = |fixture: &Fixture| -> u64 {
        let replicas = fixture.shards.replicas.iter();
        replicas
            .map(|replica| replica.shard.get_progress().backlog_bytes)
            .sum()
    };
    let values = ["a", "b"];
    fixture.submit_clients(0..49, &values);
    // Most of these inner groups belong to other shards.
    for index in 0..20 {
        submit_repeats(&mut fixture, &["a", &index.to_string()], REPEAT_COUNT / 20);
    }
    fixture.submit_clients(49..50, &values);
    let mut max_backlog_bytes = 0;
    while fixture.shards.run_exchange_round() {
        max_backlog_bytes = max_backlog_bytes.max(sum_backlog_bytes(&fixture));
    }
    assert!(
        (16 << 20..42 << 20).contains(&max_backlog_bytes),
        "{max_backlog_bytes}"
    );
    let expected = build_path_rows(&values, [(50, REPEAT_COUNT + 50), (50, 50)]);
    assert_eq!(fixture.shards.read_rows(), expected);
    assert_eq!(fixture.close_epoch().sealed_layers, REPEAT_COUNT);
}
