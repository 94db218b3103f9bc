//! Reveals of groups that take many steps.

use asterism_protocol::Share;
use asterism_shard::{MetricCounters, ShardId, ShardQuery, ShardResponse};
use asterism_storage::FormatVersion;

use crate::fixture::Fixture;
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
