//! Rows that exceed the memory budget.

use std::sync::Arc;

use asterism_protocol::{Attribute, Metric};
use asterism_shard::{
    Command, LocalReplica, MetricCounters, ResultFile, ShardId, ShardIdentity, ShardQuery,
    ShardResponse, row_key,
};
use asterism_storage::{Disk, FormatVersion, MemoryBudget, MemoryDisk};
use rand::RngExt;

use crate::collector::HASH_KEY;
use crate::fixture::{Fixture, Rows, read_file};
use crate::sealing::{EPOCH, build_layers};

const BUDGET_BYTES: usize = 8 << 20;
const IDENTITY: ShardIdentity = ShardIdentity {
    epoch: EPOCH,
    shard: ShardId(0),
    shard_count: 1,
    hash_key: HASH_KEY,
    version: FormatVersion::CURRENT,
    has_report_log: false,
};

#[test]
fn replica_with_spilled_rows_answers_like_one_without() {
    let attributes = (0..16).map(|index| Attribute::new(format!("attribute_{index}"), 1980));
    let metric = Metric::new("wide", 2, attributes.collect()).unwrap();
    let mut fixture = Fixture::with_metrics(1, vec![metric.clone()]);
    let (disk, budget) = (
        Arc::new(MemoryDisk::new(0)),
        MemoryBudget::new(BUDGET_BYTES),
    );
    let mut spilled = LocalReplica::new(IDENTITY, disk.clone(), budget.clone());
    let definition = Command::DefineMetrics {
        first_index: 0,
        metrics: vec![metric.clone()],
    };
    spilled.apply_command(definition.encode());
    let (mut log, mut model) = (vec![definition.encode()], Rows::new());

    for step in 0..20 {
        for _ in 0..60 {
            // Values differ at their start, at their end or in their length.
            let values = Vec::from_iter((0..16).map(|index| {
                let number = fixture.rng.random_range(0..[1, 1, 1, 6][index % 4]);
                match index {
                    3 => format!("{number:-<1980}"),
                    7 => "-".repeat(1980 - number),
                    _ => format!("{number:->1980}"),
                }
            }));
            for _ in 0..2 {
                let layers = build_layers(&metric, fixture.rng.random(), &values);
                fixture.append_layers(0, &layers);
            }
            for depth in 1..=16 {
                let counts = model
                    .entry(row_key::build_key(0, &values[..depth]))
                    .or_default();
                *counts = (counts.0 + 2, counts.1 + 2);
            }
        }
        let resident = &mut fixture.shards.replicas[0];
        let exchange = Command::Exchange {
            elapsed_ms: None,
            deliveries: Vec::new(),
            acknowledgements: Vec::new(),
        };
        for command in [
            Command::Intake(fixture.collector.intake.take_payload()),
            exchange,
        ] {
            log.push(command.encode());
            resident.apply_command(command.encode());
            spilled.apply_command(command.encode());
        }
        match step % 5 {
            1 => {
                spilled.commit_checkpoint();
                log.clear();
            }
            3 => {
                disk.lose_power();
                spilled.reopen_checkpoint();
                log.iter()
                    .for_each(|entry| drop(spilled.apply_command(entry.clone())));
            }
            _ => drop(spilled.shard.run_maintenance().unwrap()),
        }
        assert!(
            budget.get_used_bytes() <= BUDGET_BYTES * 5 / 4,
            "step={step}"
        );
        let key = model.keys().nth(fixture.rng.random_range(0..model.len()));
        let query = build_row_query(key.unwrap(), 200_000);
        let expected = resident.shard.execute_query(&query).unwrap();
        assert!(
            spilled.shard.execute_query(&query).unwrap() == expected,
            "step={step}"
        );
    }
    assert!(model.keys().map(Vec::len).sum::<usize>() > 4 * BUDGET_BYTES);

    let (mut rows, resident) = (Rows::new(), &mut fixture.shards.replicas[0]);
    spilled.add_rows_to(&mut rows);
    assert!(rows == model);
    let key_feed = ShardQuery::KeyFeed {
        cursor: 0,
        max_bytes: u32::MAX,
    };
    let expected = resident.shard.execute_query(&key_feed).unwrap();
    assert_eq!(spilled.shard.execute_query(&key_feed).unwrap(), expected);
    let results = spilled.write_results();
    assert!(read_file(&results) == read_file(&resident.write_results()));
    let results = ResultFile::open(results).unwrap();
    for query in model
        .keys()
        .step_by(7)
        .map(|key| build_row_query(key, 100_000))
    {
        assert!(
            results.execute_query(&query).unwrap() == resident.shard.execute_query(&query).unwrap()
        );
    }

    // A damaged spill file is an error, not a shorter list.
    spilled.commit_checkpoint();
    spilled.reopen_checkpoint();
    for path in disk.list_files("shard-0".as_ref()).unwrap() {
        disk.open_file(&path)
            .unwrap()
            .write_at(1 << 20, b"damage")
            .unwrap();
    }
    let result = spilled.shard.execute_query(&build_row_query(&[], 1));
    assert!(result.is_err_and(|error| error.is_corrupt()));
}

#[test]
fn metric_totals_read_no_spilled_row() {
    let metric = Metric::new("wide", 2, vec![Attribute::new("page", 8192)]).unwrap();
    let mut fixture = Fixture::with_metrics(1, vec![metric.clone()]);
    let disk = Arc::new(MemoryDisk::new(0));
    fixture.shards.replicas[0] = LocalReplica::new(IDENTITY, disk.clone(), MemoryBudget::new(0));
    fixture.shards.define_metrics(&[metric]);
    for index in 0..1000 {
        fixture.submit_clients(0..2, &[&format!("{index:8192}")]);
    }
    fixture.shards.run_until_idle();
    let replica = &mut fixture.shards.replicas[0];
    replica.commit_checkpoint();
    replica.reopen_checkpoint();
    for path in disk.list_files("shard-0".as_ref()).unwrap() {
        disk.fail_reads(&path).unwrap();
    }
    let expected = MetricCounters {
        counted: 2000,
        ..MetricCounters::default()
    };
    assert_eq!(
        (replica.shard.execute_query(&ShardQuery::MetricCounters(0))).unwrap(),
        ShardResponse::MetricCounters(Some(expected))
    );
    assert!((replica.shard.execute_query(&build_row_query(&[], 1))).is_err());
}

fn build_row_query(start_key: &[u8], max_bytes: u32) -> ShardQuery {
    ShardQuery::Rows {
        start_key: start_key.to_vec(),
        end_key: vec![u8::MAX],
        omitted_key_bytes: 0,
        max_bytes,
    }
}
