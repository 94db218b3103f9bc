//! Seeded truncation and mutation of every encoded format. No input may cause a panic.

use std::path::Path;
use std::sync::Arc;

use asterism_protocol::Share;
use asterism_shard::{
    Command, CommandError, ResultFile, Shard, ShardId, ShardIdentity, ShardQuery, ShardResponse,
    row_key,
};
use asterism_storage::{BlockReader, BlockWriter, FileSet, MemoryBudget, MemoryDisk, StorageError};
use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::collector::HASH_KEY;
use crate::fixture::{Fixture, VALUES, build_metric, read_file};
use crate::sealing::{EPOCH, build_layers};

const IDENTITY: ShardIdentity = ShardIdentity {
    epoch: EPOCH,
    shard: ShardId(0),
    shard_count: 2,
    hash_key: HASH_KEY,
    version: asterism_storage::FormatVersion::CURRENT,
    has_report_log: false,
};
const EMPTY_EXCHANGE: Command = Command::Exchange {
    elapsed_ms: None,
    deliveries: Vec::new(),
    acknowledgements: Vec::new(),
};

#[test]
fn commands_round_trip() {
    for encoded in record_log()
        .into_iter()
        .chain([Command::CloseIntake.encode()])
    {
        let command = Command::decode(encoded.clone()).unwrap();
        assert_eq!(command.encode(), encoded);
    }
}

#[test]
fn exchange_has_the_released_encoding_unless_it_carries_a_time() {
    let timed = Command::Exchange {
        elapsed_ms: Some(100),
        deliveries: Vec::new(),
        acknowledgements: Vec::new(),
    };
    assert_eq!(EMPTY_EXCHANGE.encode()[..], [1, 2, 0]);
    assert_eq!(timed.encode()[..], [2, 2, 33, 3, 0]);
}

#[test]
fn command_of_another_version_stops_the_replica() {
    let encoded = Bytes::from_static(&[3, 1]);
    assert_eq!(
        Command::decode(encoded.clone()),
        Err(CommandError::UnsupportedVersion(3))
    );
    let result = create_shard(IDENTITY, Arc::new(MemoryDisk::new(0)))
        .0
        .apply_command(encoded);
    assert!(matches!(
        result,
        Err(StorageError::UnsupportedVersion { version: 3, .. })
    ));
}

#[test]
fn mutated_commands_are_applied_or_counted_as_malformed() {
    let log = record_log();
    let mut malformed_count = 0;
    for (index, encoded) in log.iter().enumerate() {
        for mutant in generate_mutants(encoded, encoded.len().min(300)) {
            let mut mutated_log = log.clone();
            mutated_log[index] = mutant.into();
            let (mut shard, _) = create_shard(IDENTITY, Arc::new(MemoryDisk::new(0)));
            if mutated_log
                .into_iter()
                .try_for_each(|encoded| shard.apply_command(encoded))
                .is_ok()
            {
                malformed_count += shard.get_progress().counters.malformed_messages;
                list_queries()
                    .iter()
                    .for_each(|query| consume_response(shard.execute_query(query).unwrap()));
            }
        }
    }
    assert!(malformed_count > 0);
}

#[test]
fn mutated_checkpoint_opens_or_returns_an_error() {
    let disk = Arc::new(MemoryDisk::new(0));
    let (mut shard, files) = create_shard(IDENTITY, disk.clone());
    record_log()
        .into_iter()
        .for_each(|encoded| shard.apply_command(encoded).unwrap());
    let (root, _) = shard.write_checkpoint().unwrap();
    let open_root = |identity| {
        Shard::open(
            identity,
            files.clone(),
            &MemoryBudget::new(1 << 20),
            Some(root),
        )
    };
    assert_eq!(
        open_root(IDENTITY).unwrap().get_progress(),
        shard.get_progress()
    );
    assert!(
        open_root(ShardIdentity {
            shard: ShardId(1),
            ..IDENTITY
        })
        .unwrap_err()
        .is_corrupt()
    );

    let mut error_count = 0;
    for mutant in generate_mutants(&read_file(&files.open_file(root).unwrap()), 5000) {
        write_file(&disk, &FileSet::get_path(files.directory(), root), &mutant);
        match open_root(IDENTITY) {
            Ok(mut shard) => list_queries()
                .iter()
                .for_each(|query| consume_response(shard.execute_query(query).unwrap())),
            Err(_) => error_count += 1,
        }
    }
    assert!((1..5000).contains(&error_count));
}

#[test]
fn mutated_result_file_is_read_or_returns_an_error() {
    let disk = MemoryDisk::new(0);
    let content = read_file(&create_revealed_fixture().shards.replicas[0].write_results());
    let read_mutant = |mutant: Vec<u8>| {
        let file = ResultFile::open(write_file(&disk, Path::new("results"), &mutant))?;
        list_queries()
            .iter()
            .try_for_each(|query| file.execute_query(query).map(consume_response))
    };
    let error_count = generate_mutants(&content, 5000)
        .map(read_mutant)
        .filter(Result::is_err)
        .count();
    assert!((1..5000).contains(&error_count));
}

#[test]
fn mutated_responses_are_read_or_rejected() {
    let mut fixture = create_revealed_fixture();
    for query in list_queries() {
        let response = fixture.shards.execute_query(ShardId(0), &query);
        let encoded = postcard::to_stdvec(&response).unwrap();
        assert_eq!(postcard::from_bytes(&encoded), Ok(response));
        let results = generate_mutants(&encoded, 5000)
            .map(|mutant| postcard::from_bytes(&mutant).map(consume_response));
        assert!((1..5000).contains(&results.filter(Result::is_err).count()));
    }
}

/// Returns a log of shard 0 with every kind of message. It ends with pending output and a backoff.
fn record_log() -> Vec<Bytes> {
    let mut fixture = Fixture::with_metrics(1, vec![build_metric("first", 2, 3)]);
    let mut shards = [0, 1].map(|shard| {
        create_shard(
            ShardIdentity {
                shard: ShardId(shard),
                ..IDENTITY
            },
            Arc::new(MemoryDisk::new(0)),
        )
        .0
    });
    let mut log = Vec::new();
    for step in 0..9 {
        for client in 4 * step..4 * step + 4 {
            let mut layers = build_layers(
                &fixture.metrics[0],
                client,
                &[["a", "b", "c", "d"][client as usize % 4], "e", ""],
            );
            if client % 4 > 1 {
                layers[1].share = Share(fixture.rng.random());
            }
            fixture.append_layers(0, &layers);
        }
        let index = step as usize % 2;
        let commands = [
            Command::DefineMetrics {
                first_index: 0,
                metrics: fixture.metrics.clone(),
            },
            Command::Exchange {
                elapsed_ms: (step > 3).then_some(300),
                deliveries: shards[1 - index].take_new_batches(),
                acknowledgements: vec![(ShardId(1), step / 3)],
            },
            Command::Intake(fixture.collector.intake.take_payload()),
        ];
        for encoded in commands.iter().map(Command::encode) {
            log.extend((index == 0).then(|| encoded.clone()));
            shards[index].apply_command(encoded).unwrap();
        }
        shards[1].apply_command(EMPTY_EXCHANGE.encode()).unwrap();
        fixture
            .collector
            .poll_keys(index, &mut shards[index], u32::MAX);
    }
    log
}

fn create_shard(identity: ShardIdentity, disk: Arc<MemoryDisk>) -> (Shard, FileSet) {
    let files = FileSet::open(disk, "shard".into(), &[]).unwrap();
    (
        Shard::open(identity, files.clone(), &MemoryBudget::new(1 << 20), None).unwrap(),
        files,
    )
}

fn create_revealed_fixture() -> Fixture {
    let mut fixture = Fixture::new(1, 3);
    fixture.submit_clients(0..50, &VALUES);
    fixture.close_epoch();
    fixture
}

fn generate_mutants(original: &[u8], mutant_count: usize) -> impl Iterator<Item = Vec<u8>> {
    let mut rng = StdRng::seed_from_u64(original.len() as u64);
    (0..mutant_count).map(move |_| {
        let mut mutant = original.to_vec();
        let offset = rng.random_range(0..mutant.len());
        match rng.random_range(0..5) {
            0 => mutant.truncate(offset),
            1 => mutant[offset] ^= 1 << rng.random_range(0..8),
            2 => mutant[offset..]
                .iter_mut()
                .take(9)
                .for_each(|byte| *byte = 0xff),
            3 => mutant.insert(offset, rng.random()),
            _ => mutant[offset] = rng.random(),
        }
        mutant
    })
}

/// Writes `content` with valid checksums, so that a mutation reaches this crate's decoders.
fn write_file(disk: &MemoryDisk, path: &Path, content: &[u8]) -> BlockReader {
    let mut writer = BlockWriter::create(disk, path).unwrap();
    writer.append(content).unwrap();
    writer.finish().unwrap()
}

fn list_queries() -> [ShardQuery; 4] {
    [
        ShardQuery::MetricCounters(0),
        ShardQuery::Counters,
        ShardQuery::Rows {
            start_key: Vec::new(),
            end_key: vec![0xff; 8],
            omitted_key_bytes: 0,
            max_bytes: u32::MAX,
        },
        ShardQuery::KeyFeed {
            cursor: 0,
            max_bytes: u32::MAX,
        },
    ]
}

fn consume_response(response: ShardResponse) {
    match response {
        ShardResponse::Secrets(_) | ShardResponse::BarrierProgress { .. } => {}
        ShardResponse::Counters(_)
        | ShardResponse::MetricCounters(_)
        | ShardResponse::SealedSizes(_)
        | ShardResponse::DeltaProgress(_) => {}
        ShardResponse::Rows(page) => {
            for parts in page.iter().filter_map(|(key, ..)| row_key::split_key(key)) {
                assert_eq!(parts.values.count(), usize::from(parts.depth));
            }
        }
        ShardResponse::KeyFeed(page) => assert_eq!(page.iter().count() == 0, page.is_empty()),
    }
}
