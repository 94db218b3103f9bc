//! Reports that no conforming client sends. The counts of the other reports must stay exact.

use asterism_protocol::{Share, Tag};
use asterism_shard::{Command, row_key};
use asterism_storage::FormatVersion;
use rand::RngExt;
use rand::rngs::StdRng;
use sha2::{Digest, Sha256};

use crate::fixture::{Fixture, MAX_BYTES, Rows, VALUES, build_path_rows};
use crate::sealing::{EPOCH, PlainLayer, build_layers, pad_value};

#[test]
fn invalid_layer_has_the_same_effect_whoever_opens_it() {
    let corruptions: [fn(&mut PlainLayer); 5] = [
        |layer| layer.has_corrupt_ciphertext = true,
        |layer| layer.key[0] ^= 1,
        |layer| layer.padded_value = pad_value("forged", MAX_BYTES),
        |layer| layer.padded_value[1] += 1,
        |layer| *layer.padded_value.last_mut().unwrap() = 1,
    ];
    for (layer_index, corrupt_layer) in
        (0..3).flat_map(|index| corruptions.map(|corruption| (index, corruption)))
    {
        // Position 0 is opened by the reveal, 1 by the shard on arrival, and 2 by the collector.
        for position in 0..3 {
            let mut fixture = Fixture::new(3, 3);
            for step in 0..3 {
                if step == position {
                    fixture.submit_edited(100..102, &VALUES, |layers, _| {
                        corrupt_layer(&mut layers[layer_index])
                    });
                }
                fixture.shards.run_until_idle();
                match step {
                    0 => fixture.submit_clients(0..50, &VALUES),
                    _ => fixture.poll_keys(),
                }
                fixture.shards.run_until_idle();
            }
            let counters = fixture.close_epoch();
            let counts = (0..3).map(|index| {
                if index < layer_index {
                    (52, 52)
                } else {
                    (50, 50)
                }
            });
            assert_eq!(
                fixture.shards.read_rows(),
                build_path_rows(&VALUES, counts),
                "position={position}"
            );
            assert_eq!(
                (counters.invalid_layers, counters.invalid),
                (2, if layer_index == 0 { 2 } else { 0 })
            );
        }
    }
}

#[test]
fn correct_share_in_an_invalid_layer_does_not_count_toward_the_threshold() {
    let mut fixture = Fixture::new(3, 3);
    fixture.submit_edited(100..101, &VALUES, |layers, _| {
        layers[0].has_corrupt_ciphertext = true
    });
    fixture.submit_clients(0..49, &VALUES);
    assert_eq!(fixture.close_epoch().row_count, 0);
}

#[test]
fn corrupt_shares_do_not_block_a_reveal_at_any_depth() {
    for layer_index in 0..3 {
        for (corrupt_count, valid_count) in [(1, 50), (2, 50), (3, 53), (40, 90), (256, 306)] {
            let mut fixture = Fixture::new(3, 3);
            fixture.submit_edited(1000..1000 + corrupt_count, &VALUES, |layers, rng| {
                layers[layer_index].share = Share(rng.random())
            });
            fixture.submit_clients(0..49, &VALUES);
            assert_eq!(fixture.read_idle_rows().len(), layer_index);
            assert!(fixture.shards.sum_counters().failed_recoveries > 0);

            // A layer that authenticates is valid even if its share is not on the polynomial.
            fixture.submit_clients(49..valid_count, &VALUES);
            let total = corrupt_count + valid_count;
            assert_eq!(
                fixture.read_idle_rows(),
                build_path_rows(&VALUES, [(total, total); 3])
            );
        }
    }
}

#[test]
fn close_retries_a_group_that_is_in_backoff() {
    let mut fixture = Fixture::new(1, 3).with_version(FormatVersion::V2);
    fixture.submit_edited(1000..1200, &VALUES, |layers, rng| {
        layers[0].share = Share(rng.random())
    });
    fixture.shards.run_until_idle();
    fixture.submit_clients(0..250, &VALUES);
    fixture.shards.run_exchange_round();
    assert_eq!(fixture.shards.read_rows(), Rows::new());
    fixture.close_epoch();
    assert_eq!(
        fixture.shards.read_rows(),
        build_path_rows(&VALUES, [(450, 450); 3])
    );
}

#[test]
fn share_outside_the_field_is_no_share() {
    for (range, byte) in [(0..16, 0), (0..16, 0xff), (16..32, 0xff)] {
        let mut fixture = Fixture::new(3, 3);
        for clients in [0..50, 50..51] {
            fixture.submit_edited(100..105, &VALUES, |layers, _| {
                layers[1].share.0[range.clone()].fill(byte)
            });
            fixture.submit_clients(clients, &VALUES);
            fixture.poll_keys();
        }
        assert_eq!(fixture.close_epoch().failed_recoveries, 0);
        assert_eq!(
            fixture.shards.read_rows(),
            build_path_rows(&VALUES, [(61, 61), (51, 61), (61, 61)])
        );
    }
}

#[test]
fn real_tag_under_another_parent_metric_or_depth_is_a_separate_group_that_stays_sealed() {
    for is_key_cached in [false, true] {
        let mut fixture = Fixture::new(3, 2);
        let (values, other_values) = (&VALUES[..2], ["other", "es-MX"]);
        fixture.submit_clients(0..50, values);
        if is_key_cached {
            fixture.poll_keys();
        }
        for client in 100..160 {
            let real = build_layers(&fixture.metrics[0], client, values);
            let other = build_layers(&fixture.metrics[0], client, &other_values);
            fixture.append_layers(0, &[other[0].clone(), real[1].clone()]);
            fixture.append_layers(0, &[other[0].clone(), real[0].clone()]);
            fixture.append_layers(0, &[real[1].clone(), real[1].clone()]);
            fixture.append_layers(1, &real);
        }
        fixture.flush_intake();

        let counters = fixture.close_epoch();
        let mut expected = build_path_rows(values, [(50, 50); 2]);
        expected.extend(build_path_rows(&other_values, [(120, 120)]));
        assert_eq!(fixture.shards.read_rows(), expected);
        assert_eq!((counters.sealed, counters.sealed_layers), (120, 240));
        assert!(counters.failed_recoveries >= 4);
    }
}

#[test]
fn constant_polynomial_still_needs_threshold_shares_and_adds_to_the_row_of_its_value() {
    for shard_count in [1, 5] {
        let mut fixture = Fixture::new(shard_count, 1);
        fixture.submit_clients(0..60, &["value"]);
        for (share_count, expected_count) in [(49, 60), (1, 110)] {
            submit_constant_polynomial(&mut fixture, b"value", share_count);
            assert_eq!(
                fixture.read_idle_rows(),
                build_path_rows(&["value"], [(expected_count, expected_count)])
            );
        }
    }
}

#[test]
fn value_that_is_not_utf8_is_never_revealed() {
    let mut fixture = Fixture::new(1, 1);
    submit_constant_polynomial(&mut fixture, b"\xff\xfe", 60);
    let counters = fixture.close_epoch();
    assert_eq!((counters.row_count, counters.sealed), (0, 60));
}

#[test]
fn constant_polynomial_under_a_real_tag_does_not_replace_its_value() {
    let mut fixture = Fixture::new(3, 1);
    let metric = fixture.metrics[0].clone();
    fixture.submit_edited(1000..1060, &["value"], |layers, rng| {
        layers[0] = PlainLayer {
            tag: layers[0].tag,
            ..build_constant_layer(metric.digest(), b"forged", rng)
        };
    });
    assert_eq!(fixture.read_idle_rows(), Rows::new());
    fixture.submit_clients(0..110, &["value"]);
    assert_eq!(
        fixture.read_idle_rows(),
        build_path_rows(&["value"], [(110, 110)])
    );
    assert_eq!(fixture.close_epoch().invalid, 60);
}

#[test]
fn million_invalid_shares_on_one_tag_do_not_delay_other_groups() {
    let mut fixture = Fixture::new(1, 1);
    let mut layers = build_layers(&fixture.metrics[0], 0, &["target"]);
    layers[0].key = [0; 16];
    for step in 0..100 {
        for _ in 0..10_000 {
            layers[0].share = Share(fixture.rng.random());
            fixture.append_layers(0, &layers);
        }
        let value = step.to_string();
        fixture.submit_clients(0..50, &[&value]);
        fixture.shards.run_exchange_round();
        assert_eq!(fixture.shards.read_rows().len(), step + 1);
    }
    fixture.submit_clients(0..400, &["target"]);
    let counters = fixture.close_epoch();
    assert_eq!(
        fixture.shards.read_rows()[&row_key::build_key(0, &["target"])],
        (400, 400)
    );
    assert_eq!(counters.invalid, 1_000_000);
    assert!(counters.failed_recoveries < 20, "{counters:?}");
}

#[test]
fn queued_retry_in_an_epoch_of_0_2_counts_as_one_kib_of_backlog() {
    const GROUP_COUNT: u64 = 500;
    let mut fixture = Fixture::new(1, 1).with_version(FormatVersion::V2);
    let add_shares = |fixture: &mut Fixture, share_count| {
        for value in 0..GROUP_COUNT {
            let mut layers = build_layers(&fixture.metrics[0], 0, &[&value.to_string()]);
            for _ in 0..share_count {
                layers[0].share = Share(fixture.rng.random());
                fixture.append_layers(0, &layers);
            }
        }
        fixture.flush_intake();
    };
    add_shares(&mut fixture, 200);
    fixture.shards.run_until_idle();
    // The first round of shares may meet a backoff, and the second comes after it.
    for idle_round_count in [0, 1] {
        let failure_count = fixture.shards.sum_counters().failed_recoveries;
        for _ in 0..idle_round_count {
            let exchange = Command::Exchange {
                elapsed_ms: Some(60_000),
                deliveries: Vec::new(),
                acknowledgements: Vec::new(),
            };
            fixture.shards.replicas[0].apply_command(exchange.encode());
        }
        add_shares(&mut fixture, 1);
        let mut max_backlog_bytes = 0;
        while fixture.shards.run_exchange_round() {
            let replica = &mut fixture.shards.replicas[0];
            let progress = replica.shard.get_progress();
            if progress.backlog_bytes > max_backlog_bytes {
                max_backlog_bytes = progress.backlog_bytes;
                replica.commit_checkpoint();
                replica.reopen_checkpoint();
                assert_eq!(replica.shard.get_progress(), progress);
            }
        }
        assert!(
            (1..=GROUP_COUNT << 10).contains(&max_backlog_bytes),
            "max_backlog_bytes is {max_backlog_bytes}"
        );
        assert_eq!(
            fixture.shards.sum_counters().failed_recoveries,
            failure_count + GROUP_COUNT
        );
    }
}

fn submit_constant_polynomial(fixture: &mut Fixture, value: &[u8], share_count: usize) {
    for _ in 0..share_count {
        let layer = build_constant_layer(fixture.metrics[0].digest(), value, &mut fixture.rng);
        fixture.append_layers(0, &[layer]);
    }
    fixture.flush_intake();
}

/// Returns a consistent layer at depth 1 whose share is a random point of a polynomial of degree 0.
fn build_constant_layer(metric_digest: &[u8], value: &[u8], rng: &mut StdRng) -> PlainLayer {
    let hash_parts = |parts: &[&[u8]]| *Sha256::digest(parts.concat()).first_chunk().unwrap();
    let secret = [5; 16];
    let mut share = Share(rng.random());
    share.0[16..].copy_from_slice(&secret);
    let padded_value = pad_value(value, MAX_BYTES);
    let prefixed_value = &padded_value[..2 + value.len()];
    PlainLayer {
        tag: Tag(hash_parts(&[
            b"asterism-v1 tag",
            metric_digest,
            &EPOCH.number().to_be_bytes(),
            &Tag::ROOT.0,
            &secret,
            prefixed_value,
        ])),
        key: hash_parts(&[b"asterism-v1 key", &secret]),
        share,
        padded_value,
        has_corrupt_ciphertext: false,
    }
}
