//! A shard of an epoch that a release created may share its log with replicas of that release.

use asterism_protocol::Share;
use asterism_shard::ShardQuery;
use asterism_storage::FormatVersion;
use rand::RngExt;
use sha2::{Digest, Sha256};

use crate::fixture::{Fixture, read_file};
use crate::sealing::build_layers;

/// Recorded with the reveal rules of releases 0.1 and 0.2. It must never change.
const EXPECTED_DIGEST: &str = "79a6e78ea9ef8e0180d65e8c5136b3a2";

/// Recorded with those of release 0.3. It must never change.
const EXPECTED_V3_DIGEST: &str = "a31a800c80da0ccceabb29e0f423ebb0";

#[test]
fn invalid_shares_cause_the_same_decisions_as_in_the_releases() {
    assert_eq!(digest_decisions(FormatVersion::V2, 1), EXPECTED_DIGEST);
}

#[test]
fn invalid_shares_of_two_metrics_cause_the_same_decisions_as_in_release_0_3() {
    assert_eq!(digest_decisions(FormatVersion::V3, 2), EXPECTED_V3_DIGEST);
}

fn digest_decisions(version: FormatVersion, metric_count: u64) -> String {
    let mut fixture = Fixture::new(2, 2).with_version(version);
    let mut digest = Sha256::new();
    for step in 0..400 {
        for group in (0..300).filter(|_| step % 10 == 0) {
            let (share_count, invalid_count) = match group % 30 {
                0 => (20, 800),
                1 => (20, 600),
                2 => (15, 200),
                _ => (2, group % 5),
            };
            let metric_index = (group / 30 % metric_count) as usize;
            for index in (0..share_count).map(|index| step / 10 * share_count + index) {
                // Every seventh group has repeated shares.
                let client = index - index % (1 + u64::from(group % 7 == 6));
                let values = [group.to_string(), "inner".into()];
                let mut layers = build_layers(&fixture.metrics[metric_index], client, &values);
                if index < invalid_count {
                    layers[0].share = Share(fixture.rng.random());
                }
                fixture.append_layers(metric_index, &layers);
            }
        }
        fixture.flush_intake();
        fixture.shards.run_exchange_round();
        for replica in &mut fixture.shards.replicas {
            digest.update(postcard::to_stdvec(&replica.shard.get_progress().counters).unwrap());
            digest.update(replica.log_bytes.to_le_bytes());
        }
    }
    assert!(fixture.close_epoch().failed_recoveries > 500);
    for replica in &mut fixture.shards.replicas {
        let key_feed = replica.shard.execute_query(&ShardQuery::KeyFeed {
            cursor: 0,
            max_bytes: u32::MAX,
        });
        digest.update(postcard::to_stdvec(&key_feed.unwrap()).unwrap());
        digest.update(read_file(&replica.write_results()));
    }
    let digest = u128::from_be_bytes(*digest.finalize().first_chunk().unwrap());
    format!("{digest:032x}")
}
