//! Thresholds, deduplication and the close, with conforming clients.

use asterism_protocol::{MAX_ATTRIBUTE_COUNT, Share};
use asterism_shard::{Command, ShardId, ShardIdentity, compute_exchange_interval_ms, split_intake};

use crate::collector::HASH_KEY;
use crate::fixture::{Fixture, Rows, VALUES, build_path_rows};
use crate::sealing::{EPOCH, build_layers};

#[test]
fn groups_of_50_and_51_clients_are_published_at_each_depth_and_49_are_not() {
    for (layer_index, client_count) in
        (0..3).flat_map(|index| [49, 50, 51].map(|count| (index, count)))
    {
        let mut fixture = Fixture::new(3, 3);
        let mut values = VALUES;
        values[layer_index] = "";
        fixture.submit_clients(100..160, &VALUES);
        fixture.submit_clients(0..client_count, &values);

        let mut expected = build_path_rows(&VALUES, [(60, 60); 3]);
        if client_count >= 50 {
            expected.extend(build_path_rows(&values, [(client_count, client_count); 3]));
        }
        expected.extend(build_path_rows(
            &values,
            vec![(60 + client_count, 60 + client_count); layer_index],
        ));
        assert_eq!(
            fixture.read_idle_rows(),
            expected,
            "layer_index={layer_index}"
        );
    }
}

#[test]
fn reports_without_a_share_count_as_reports_and_not_toward_the_threshold() {
    let mut fixture = Fixture::new(3, 3);
    for (clients, expected) in [
        (0..49, Rows::new()),
        (49..50, build_path_rows(&VALUES, [(50, 350); 3])),
    ] {
        fixture.submit_clients(clients.clone(), &VALUES);
        for _ in 0..6 {
            fixture.submit_edited(clients.clone(), &VALUES, |layers, _| {
                layers
                    .iter_mut()
                    .for_each(|layer| layer.share = Share::ABSENT);
            });
        }
        assert_eq!(fixture.read_idle_rows(), expected);
    }
}

#[test]
fn repeated_share_counts_in_clients_and_not_toward_the_threshold() {
    let mut fixture = Fixture::new(3, 3);
    fixture.submit_clients(0..49, &VALUES);
    fixture.submit_clients(0..49, &VALUES);
    assert_eq!(fixture.read_idle_rows(), Rows::new());
    fixture.submit_clients(49..50, &VALUES);
    assert_eq!(
        fixture.read_idle_rows(),
        build_path_rows(&VALUES, [(99, 99); 3])
    );
}

#[test]
fn replay_counts_once_whether_or_not_the_collector_opens_it() {
    let mut fixture = Fixture::new(3, 3);
    let metric = fixture.metrics[0].clone();
    let reports: Vec<_> = (0..50)
        .map(|client| fixture.append_layers(0, &build_layers(&metric, client, &VALUES)))
        .collect();
    for _ in 0..2 {
        reports
            .iter()
            .for_each(|report| fixture.collector.append_report(report));
        fixture.flush_intake();
        fixture.poll_keys();
    }
    let counters = fixture.close_epoch();
    assert_eq!((counters.accepted, counters.duplicate), (50, 100));
    assert_eq!(
        fixture.shards.read_rows(),
        build_path_rows(&VALUES, [(50, 50); 3])
    );
}

#[test]
fn last_share_just_before_the_close_is_in_the_final_result() {
    let values = ["value"; MAX_ATTRIBUTE_COUNT];
    for (shard_count, layer_index) in [1, 2, 40]
        .into_iter()
        .flat_map(|count| [(count, 0), (count, values.len() - 1)])
    {
        let mut fixture = Fixture::new(shard_count, values.len());
        fixture.submit_clients(0..49, &values);
        fixture.submit_edited(49..50, &values, |layers, _| {
            layers[layer_index].share = Share::ABSENT
        });
        assert_eq!(fixture.read_idle_rows().len(), layer_index);

        fixture.submit_clients(50..51, &values);
        assert_eq!(fixture.close_epoch().sealed_layers, 0);
        let mut counts = [(51, 51); MAX_ATTRIBUTE_COUNT];
        counts[layer_index] = (50, 51);
        assert_eq!(fixture.shards.read_rows(), build_path_rows(&values, counts));
    }
}

#[test]
fn intake_after_the_close_is_ignored() {
    let mut fixture = Fixture::new(1, 3);
    fixture.submit_clients(0..49, &VALUES);
    fixture.shards.replicas[0].apply_command(Command::CloseIntake.encode());
    fixture.submit_clients(49..52, &VALUES);
    let counters = fixture.close_epoch();
    assert_eq!(
        (counters.accepted, counters.sealed, counters.late_reports),
        (49, 49, 3)
    );

    fixture.submit_clients(52..55, &VALUES);
    assert_eq!(fixture.read_idle_rows(), Rows::new());
    assert_eq!(fixture.shards.sum_counters(), counters);
}

#[test]
fn reveal_through_8_layers_takes_at_most_11_exchanges() {
    let values = ["value"; 8];
    let mut fixture = Fixture::new(200, values.len());
    fixture.submit_clients(0..49, &values);
    fixture.shards.run_until_idle();
    fixture.submit_clients(49..50, &values);
    // Intake, deduplication, dedup result, and one exchange per layer.
    for _ in 0..11 {
        fixture.shards.run_exchange_round();
    }
    assert_eq!(
        fixture.shards.read_rows(),
        build_path_rows(&values, [(50, 50); 8])
    );
    assert!(11 * compute_exchange_interval_ms(u16::MAX) < 3000);
}

#[test]
fn large_reveal_spans_exchanges_and_checkpoints_and_delays_the_barrier() {
    const REPORT_COUNT: u64 = 300_000;
    let values = &VALUES[..1];
    let mut fixture = Fixture::new(1, 1);
    let mut layers = build_layers(&fixture.metrics[0], 0, values);
    layers[0].share = Share::ABSENT;
    for _ in 50..REPORT_COUNT {
        fixture.append_layers(0, &layers);
    }
    fixture.flush_intake();
    fixture.submit_clients(0..50, values);
    fixture.shards.replicas[0].apply_command(Command::CloseIntake.encode());

    let mut partial_step_count = 0;
    while fixture.shards.run_exchange_round() {
        if (1..=REPORT_COUNT - 50).contains(&fixture.shards.sum_counters().counted) {
            partial_step_count += 1;
            assert_eq!(fixture.shards.read_rows(), Rows::new());
        }
        let progress = fixture.shards.replicas[0].shard.get_progress();
        assert_eq!(progress.is_final, progress.counters.counted == REPORT_COUNT);
        fixture.shards.replicas[0].commit_checkpoint();
        fixture.shards.replicas[0].reopen_checkpoint();
    }
    assert!(
        partial_step_count >= 2,
        "partial_step_count={partial_step_count}"
    );
    assert_eq!(fixture.close_epoch().counted, REPORT_COUNT);
    assert_eq!(
        fixture.shards.read_rows(),
        build_path_rows(values, [(50, REPORT_COUNT)])
    );
}

#[test]
fn large_intake_is_cut_into_batches_of_at_most_1_mib() {
    let mut fixture = Fixture::new(2, 3);
    let layers = build_layers(&fixture.metrics[0], 0, &VALUES);
    for _ in 0..20_000 {
        fixture.append_layers(0, &layers);
    }
    let command = Command::Intake(fixture.collector.intake.as_bytes().repeat(15).into());
    let batches = fixture.shards.replicas[0].apply_command(command.encode());
    assert!(batches.len() >= 2);
    assert!(
        batches
            .iter()
            .zip(1..)
            .all(|(batch, sequence)| batch.sequence == sequence && batch.payload.len() <= 1 << 20)
    );
}

#[test]
fn split_intake_keeps_every_report_and_logs_each_sealed_layer_once() {
    let identity = ShardIdentity {
        epoch: EPOCH,
        shard: ShardId(0),
        shard_count: 4,
        hash_key: HASH_KEY,
        version: asterism_storage::FormatVersion::CURRENT,
        has_report_log: false,
    };
    let mut fixture = Fixture::new(identity.shard_count, 8);
    for client in 0..200 {
        let layers = build_layers(&fixture.metrics[0], client, &vec![client.to_string(); 8]);
        fixture.append_layers(0, &layers);
    }
    let intake = fixture.collector.intake.take_payload();
    assert!(
        split_intake(
            &intake,
            &identity,
            &fixture.metrics,
            intake.len().div_ceil(4)
        )
        .is_none()
    );
    assert!(split_intake(&intake[..intake.len() - 1], &identity, &fixture.metrics, 0).is_none());
    for (shard, part) in
        split_intake(&intake, &identity, &fixture.metrics, intake.len() / 4 - 1).unwrap()
    {
        fixture.shards.apply_intake(shard, part);
    }
    fixture.shards.run_until_idle();
    let log_bytes: u64 = fixture
        .shards
        .replicas
        .iter()
        .map(|replica| replica.log_bytes)
        .sum();
    assert!(log_bytes < intake.len() as u64 * 11 / 10);

    fixture.shards.apply_intake(ShardId(1), intake);
    let counters = fixture.close_epoch();
    assert_eq!((counters.sealed, counters.duplicate), (200, 200));
}

#[test]
fn metric_definitions_may_overlap_and_may_not_leave_a_gap() {
    let metrics = Fixture::new(1, 1).metrics;
    let mut fixture = Fixture::with_metrics(1, metrics[..1].to_vec());
    let replica = &mut fixture.shards.replicas[0];
    for (first_index, expected_count) in [(2, 1), (0, 2), (0, 2)] {
        replica.apply_command(
            Command::DefineMetrics {
                first_index,
                metrics: metrics.clone(),
            }
            .encode(),
        );
        let progress = replica.shard.get_progress();
        assert_eq!(
            (progress.metric_count, progress.counters.malformed_messages),
            (expected_count, 1)
        );
    }
}
