//! The secrets of one set of shards reveal the same groups in another.

use asterism_protocol::Share;
use asterism_shard::{Command, ShardId, ShardIdentity, ShardQuery, ShardResponse, split_secrets};
use asterism_storage::FormatVersion;
use rand::RngExt;

use crate::collector::HASH_KEY;
use crate::fixture::{Fixture, Rows, VALUES, build_path_rows};
use crate::sealing::EPOCH;

fn read_secrets(fixture: &mut Fixture) -> Vec<u8> {
    let mut secrets = Vec::new();
    for shard in (0..fixture.shards.replicas.len() as u16).map(ShardId) {
        let mut cursor = 0;
        while let query = (ShardQuery::Secrets {
            cursor,
            max_bytes: 1,
        }) && let ShardResponse::Secrets(page) = fixture.shards.execute_query(shard, &query)
            && page.next_cursor > cursor
        {
            secrets.extend_from_slice(&page.secrets);
            cursor = page.next_cursor;
        }
    }
    secrets
}

fn apply_secrets(fixture: &mut Fixture, secrets: &[u8]) {
    let identity = ShardIdentity {
        epoch: EPOCH,
        shard: ShardId(0),
        shard_count: fixture.shards.replicas.len() as u16,
        hash_key: HASH_KEY,
        version: FormatVersion::CURRENT,
    };
    for (shard, part) in split_secrets(secrets, &identity, &fixture.metrics).unwrap() {
        let replica = &mut fixture.shards.replicas[usize::from(shard.0)];
        assert_eq!(replica.apply_command(Command::Secrets(part).encode()), []);
    }
}

/// No search excludes 10 invalid shares, so only the secrets can open the group.
#[test]
fn group_that_opened_before_invalid_shares_opens_again_in_any_order() {
    let mut original = Fixture::new(3, 3);
    original.submit_clients(10..60, &VALUES);
    original.shards.run_until_idle();
    let secrets = read_secrets(&mut original);

    // The secrets come before, between or after the reports, and with or without queued work.
    for (seed_step, is_idle) in (0..5).flat_map(|step| [(step, false), (step, true)]) {
        let mut fixture = Fixture::new(1 + seed_step % 2 * 4, 3);
        for step in 0..4 {
            if step == seed_step {
                apply_secrets(&mut fixture, &secrets);
                apply_secrets(&mut fixture, &secrets);
            }
            match step {
                0 => fixture.submit_clients(10..35, &VALUES),
                1 => fixture.submit_edited(0..10, &VALUES, |layers, rng| {
                    layers[0].share = Share(rng.random())
                }),
                2 => fixture.submit_clients(35..60, &VALUES),
                _ => {}
            }
            while fixture.shards.run_exchange_round() && is_idle {}
        }
        fixture.close_epoch();
        let expected = match seed_step {
            4 => Rows::new(),
            _ => build_path_rows(&VALUES, [(60, 60); 3]),
        };
        assert_eq!(
            fixture.shards.read_rows(),
            expected,
            "seed_step={seed_step}"
        );
    }
}

#[test]
fn secret_publishes_no_row_below_the_threshold() {
    let mut original = Fixture::new(3, 3);
    original.submit_clients(0..50, &VALUES);
    original.shards.run_until_idle();
    let mut fixture = Fixture::new(3, 3);
    apply_secrets(&mut fixture, &read_secrets(&mut original));
    fixture.submit_clients(0..49, &VALUES);
    assert_eq!(fixture.read_idle_rows(), Rows::new());
}
