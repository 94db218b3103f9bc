//! The secrets of one set of shards reveal the same groups in another.

use asterism_protocol::Share;
use asterism_shard::{
    Command, LocalShards, ShardId, ShardIdentity, ShardQuery, ShardResponse, split_secrets,
};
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
        has_report_log: false,
    };
    for (shard, part) in split_secrets(secrets, &identity, &fixture.metrics).unwrap() {
        let replica = &mut fixture.shards.replicas[usize::from(shard.0)];
        assert_eq!(replica.apply_command(Command::Secrets(part).encode()), []);
    }
}

fn submit_invalid_shares(fixture: &mut Fixture, clients: std::ops::Range<u64>) {
    fixture.submit_edited(clients, &VALUES, |layers, rng| {
        layers[0].share = Share(rng.random())
    });
}

/// No search excludes 10 invalid shares in two bursts, so only the secrets can open the group.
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
                0 => {
                    submit_invalid_shares(&mut fixture, 0..5);
                    fixture.submit_clients(10..35, &VALUES)
                }
                1 => submit_invalid_shares(&mut fixture, 5..10),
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

/// Returns shards of an epoch with a report log.
fn create_logged_fixture() -> Fixture {
    let mut fixture = Fixture::new(3, 3);
    fixture.shards = LocalShards::with_identity(ShardIdentity {
        epoch: EPOCH,
        shard: ShardId(0),
        shard_count: 3,
        hash_key: HASH_KEY,
        version: FormatVersion::CURRENT,
        has_report_log: true,
    });
    fixture.shards.define_metrics(&fixture.metrics);
    fixture
}

/// Runs the shards until they are idle, and reopens each from a checkpoint.
fn read_pending_secrets(fixture: &mut Fixture) -> Vec<u8> {
    fixture.shards.run_until_idle();
    let query = ShardQuery::PendingSecrets { max_bytes: 1 << 20 };
    let pages = fixture.shards.replicas.iter_mut().map(|replica| {
        replica.commit_checkpoint();
        replica.reopen_checkpoint();
        replica.shard.take_new_batches();
        match replica.shard.execute_query(&query) {
            Ok(ShardResponse::Secrets(page)) => page.secrets,
            other => panic!("{other:?}"),
        }
    });
    Vec::from_iter(pages).concat()
}

#[test]
fn group_of_a_logged_epoch_stays_sealed_until_its_secret_is_committed() {
    let mut fixture = create_logged_fixture();
    fixture.submit_clients(0..50, &VALUES);
    for depth in 0..3 {
        let secrets = read_pending_secrets(&mut fixture);
        // The group takes further shares meanwhile, valid or not.
        let first_client = 100 * (depth as u64 + 1);
        submit_invalid_shares(&mut fixture, first_client..first_client + 10);
        assert_eq!(read_pending_secrets(&mut fixture), secrets);
        assert_eq!(fixture.shards.read_rows().len(), depth);
        assert_eq!(fixture.shards.sum_counters().row_count, depth as u64);
        apply_secrets(&mut fixture, &secrets);
    }
    assert_eq!(read_pending_secrets(&mut fixture), []);
    fixture.close_epoch();
    let expected = build_path_rows(&VALUES, [(80, 80); 3]);
    assert_eq!(fixture.shards.read_rows(), expected);
}

#[test]
fn close_waits_without_exchanges_for_the_secret_of_each_layer() {
    let mut fixture = create_logged_fixture();
    fixture.submit_clients(0..50, &VALUES);
    for replica in &mut fixture.shards.replicas {
        replica.apply_command(Command::CloseIntake.encode());
    }
    for _ in 0..3 {
        let secrets = read_pending_secrets(&mut fixture);
        let mut replicas = fixture.shards.replicas.iter();
        assert!(!replicas.all(|replica| replica.shard.get_progress().is_final));
        apply_secrets(&mut fixture, &secrets);
    }
    fixture.close_epoch();
    let expected = build_path_rows(&VALUES, [(50, 50); 3]);
    assert_eq!(fixture.shards.read_rows(), expected);
}

/// The numbers of invalid shares need a retry, a deep search and the exclusion of a burst.
#[test]
fn secret_that_a_retry_or_a_search_recovers_is_pending_too() {
    for invalid_counts in [[1, 1], [1, 2], [0, 10]] {
        let mut fixture = create_logged_fixture();
        for (invalid_count, clients) in invalid_counts.into_iter().zip([0..25, 25..50]) {
            submit_invalid_shares(
                &mut fixture,
                100 + clients.start..100 + clients.start + invalid_count,
            );
            fixture.submit_clients(clients, &VALUES);
            fixture.shards.run_until_idle();
        }
        for depth in 0..3 {
            let secrets = read_pending_secrets(&mut fixture);
            assert_eq!(
                fixture.shards.read_rows().len(),
                depth,
                "{invalid_counts:?}"
            );
            apply_secrets(&mut fixture, &secrets);
        }
        assert_eq!(fixture.close_epoch().row_count, 3, "{invalid_counts:?}");
    }
}
