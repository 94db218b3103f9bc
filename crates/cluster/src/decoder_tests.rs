//! Mutation and truncation tests of the formats on disk and between nodes.
//!
//! The inputs are the frames and files of a real three-node run. Checksums are recomputed after a
//! mutation, so that the decoder behind them is reached.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock};

use asterism_cluster_api::{
    AdminCommand, ClusterConfig, ClusterSettings, Genesis, Member, NodeId, Submission,
};
use asterism_protocol::{Attribute, Epoch, EpochSchedule, Metric};
use asterism_shard::{IntakeBuilder, ReportId, ShardId, ShardQuery};
use asterism_storage::{Disk, MemoryDisk, write_atomic};
use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::checkpoint::Checkpoint;
use crate::message::Frame;
use crate::metadata::{Change, Metadata};
use crate::metadata_copy::MetadataCopy;
use crate::stored::{decode_value, encode_value};
use crate::{
    Action, Event, Node, NodeError, NodeOptions, TICK_INTERVAL_MS, Timestamp, execute_job, layout,
};

const NODES: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];
const EPOCH: Epoch = Epoch::new(1);
const SCHEDULE: EpochSchedule = EpochSchedule {
    origin_s: 0,
    length_s: 8,
    grace_period_s: 0,
};

static RECORDING: LazyLock<Recording> = LazyLock::new(record_cluster_run);

struct Recording {
    /// One frame of each size.
    frames: BTreeMap<usize, Bytes>,
    /// The last metadata of the first node.
    metadata: Arc<Metadata>,
    /// The disk of the first node, after `EPOCH` has closed.
    disk: MemoryDisk,
}

#[test]
fn truncated_frames_are_refused_and_mutated_frames_stay_bounded() {
    let mut kinds = std::collections::HashSet::new();
    for original in RECORDING.frames.values() {
        let frame = Frame::decode(original).unwrap();
        kinds.extend(frame.messages.iter().map(std::mem::discriminant));
        assert_eq!(frame.encode().concat(), original[..]);
        for size_bytes in 0..original.len() {
            assert!(Frame::decode(&original.slice(..size_bytes)).is_err());
        }
        for mutated in generate_mutations(original, 500).map(Bytes::from) {
            if let Ok(frame) = Frame::decode(&mutated) {
                // `encode` appends the sender's version to an older frame; `decode` does not need it.
                let trailer_bytes =
                    usize::from(frame.version < asterism_storage::FormatVersion::CURRENT);
                assert!(
                    frame.encode().concat().len() <= mutated.len() + trailer_bytes,
                    "{mutated:?}"
                );
            }
        }
    }
    assert!(
        kinds.len() >= 6,
        "the run has {} kinds of message",
        kinds.len()
    );
}

#[test]
fn mutated_metadata_and_changes_are_decoded_or_corrupt() {
    let metadata = RECORDING.metadata.clone();
    let changes = vec![
        Change::CreateEpoch(EPOCH, metadata.epochs[&EPOCH].clone()),
        Change::CloseEpoch(EPOCH, vec![Some([1; 32]), None]),
        Change::Admin(AdminCommand::ApplyMetrics(metadata.metrics.clone())),
    ];
    for mutated in generate_mutations(&encode_value(&(metadata, changes)), 10_000) {
        match decode_value::<(Metadata, Vec<Change>)>(Path::new(""), &mutated) {
            Ok(value) => assert!(encode_value(&value).len() <= mutated.len()),
            Err(error) => assert!(error.is_corrupt(), "{error}"),
        }
    }
}

#[test]
fn mutated_manifest_names_only_files_of_its_replica() {
    let disk = RECORDING.disk.create_deep_copy();
    for path in find_files(|path| path.ends_with("manifest")) {
        let directory = path.parent().unwrap();
        mutate_atomic_file(&disk, &path, || {
            match Checkpoint::read_manifest(&disk, directory) {
                Ok(checkpoint) => {
                    let paths = checkpoint.unwrap().get_file_paths(directory);
                    assert!(paths.iter().all(|path| path.starts_with(directory)));
                }
                Err(error) => assert!(error.is_corrupt(), "{error}"),
            }
        });
    }
}

#[test]
fn node_opens_with_mutated_state_unless_it_names_another_node() {
    let disk = RECORDING.disk.create_deep_copy();
    mutate_atomic_file(
        &disk,
        Path::new(layout::NODE_STATE_FILE),
        || match open_node(NODES[0], &disk.create_deep_copy()) {
            Ok(mut node) => {
                node.handle_event(Event::Tick, Timestamp::default());
                while node.poll_action().is_some() {}
                assert!(!node.create_view().is_ready);
            }
            Err(error) => assert!(
                matches!(
                    error,
                    NodeError::WrongNode { .. } | NodeError::WrongCluster { .. }
                ),
                "{error}"
            ),
        },
    );
}

#[test]
fn node_opens_with_mutated_log_record_header() {
    // The segment header, then the first record's header size and checksum.
    const SIZE_OFFSET: usize = 8;
    const HEADER_OFFSET: usize = 16;

    let mut repair_counts = BTreeSet::new();
    for path in find_files(|path| path.ends_with("log/0000000000000000")) {
        let content = read_file(&RECORDING.disk, &path);
        let size_bytes = u32::from_le_bytes(*content[SIZE_OFFSET..].first_chunk().unwrap());
        let (header, remainder) = content[HEADER_OFFSET..].split_at(size_bytes as usize);
        for header in generate_mutations(header, 200) {
            let size = (header.len() as u32).to_le_bytes();
            let checksum = crc32fast::hash(&header).to_le_bytes();
            let parts = [
                &content[..SIZE_OFFSET],
                &size,
                &checksum,
                &header,
                remainder,
            ];
            let disk = RECORDING.disk.create_deep_copy();
            disk.create_file(&path)
                .unwrap()
                .write_at(0, &parts.concat())
                .unwrap();
            let node = open_node(NODES[0], &disk).unwrap();
            repair_counts.insert(node.collect_gauges().repair_count);
        }
    }
    assert!(
        repair_counts.len() > 1,
        "expected both decodable and damaged records"
    );
}

#[test]
fn mutated_result_path_is_parsed_only_in_canonical_form() {
    for path in find_files(|path| layout::parse_result_path(path).is_some()) {
        for mutated in generate_mutations(path.to_str().unwrap().as_bytes(), 1000) {
            let mutated = PathBuf::from(String::from_utf8_lossy(&mutated).into_owned());
            if let Some(result) = layout::parse_result_path(&mutated) {
                assert_eq!(layout::get_result_path(&result), mutated);
            }
        }
    }
}

/// Returns `count` seeded variants of `original`, each with 1 to 3 edits.
fn generate_mutations(original: &[u8], count: u64) -> impl Iterator<Item = Vec<u8>> {
    (0..count).map(|seed| {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut bytes = original.to_vec();
        for _ in 0..rng.random_range(1..=3) {
            let index = rng.random_range(0..bytes.len());
            match rng.random_range(0..8) {
                0 => bytes.truncate(index + 1),
                1 => bytes.insert(index, rng.random()),
                // A decoder that trusts this value as a length fails to allocate it.
                2 => drop(bytes.splice(index..=index, encode_value(&(1_u64 << 60)))),
                3 | 4 => bytes[index] = rng.random(),
                _ => bytes[index] ^= 1 << rng.random_range(0..8),
            }
        }
        bytes
    })
}

/// Calls `check_file` after each mutation of the payload of the file at `path`.
fn mutate_atomic_file(disk: &MemoryDisk, path: &Path, check_file: impl Fn()) {
    // The magic number, the version and the trailing checksum have 4 bytes each.
    let content = read_file(disk, path);
    let (version, payload) = content[4..content.len() - 4].split_first_chunk().unwrap();
    for mutated in generate_mutations(payload, 1000) {
        write_atomic(disk, path, u32::from_le_bytes(*version), &mutated).unwrap();
        check_file();
    }
}

fn find_files(is_selected: impl Fn(&PathBuf) -> bool) -> Vec<PathBuf> {
    let mut paths = RECORDING.disk.list_files(Path::new("")).unwrap();
    paths.retain(is_selected);
    assert!(!paths.is_empty(), "the run has no matching file");
    paths
}

fn read_file(disk: &MemoryDisk, path: &Path) -> Vec<u8> {
    let file = disk.open_file(path).unwrap();
    let mut content = vec![0; file.get_size().unwrap() as usize];
    file.read_at(0, &mut content).unwrap();
    content
}

fn open_node(node_id: NodeId, disk: &MemoryDisk) -> Result<Node, NodeError> {
    Node::open(NodeOptions {
        node_id,
        config: ClusterConfig {
            disk_reserve_mib: 0,
            ..ClusterConfig::default()
        },
        tuning: crate::Tuning::default(),
        disk: Arc::new(disk.clone()),
        seed: [node_id.0 as u8; 32],
        has_report_log: false,
        sleep: drop,
    })
}

fn create_disk(node_id: NodeId) -> MemoryDisk {
    let create_member = |id| Member {
        id,
        peer_address: format!("node-{id}"),
        zone: String::new(),
        is_storage: true,
    };
    let genesis = Genesis {
        id: None,
        annotations: Default::default(),
        settings: ClusterSettings {
            schedule: SCHEDULE,
            minimum_threshold: 50,
            replication_factor: None,
            shard_count: Some(3),
            drain_timeout_s: None,
            named_schedules: Vec::new(),
        },
        members: NODES.map(create_member).into(),
        metrics: vec![Metric::new("metric", 50, vec![Attribute::new("attribute", 8)]).unwrap()],
    };
    let disk = MemoryDisk::new(0);
    crate::initialize_disk(Arc::new(disk.clone()), node_id, &genesis).unwrap();
    disk
}

/// Runs three nodes on a lossless network, from the start of `EPOCH` until after its close.
fn record_cluster_run() -> Recording {
    let disks = NODES.map(create_disk);
    let mut nodes = [0, 1, 2].map(|index| open_node(NODES[index], &disks[index]).unwrap());
    let mut frames = BTreeMap::new();
    for monotonic_ms in (0..12_000).step_by(TICK_INTERVAL_MS as usize) {
        let unix_ms = SCHEDULE.start_ms(EPOCH) + monotonic_ms;
        let now = Timestamp {
            monotonic_ms,
            unix_ms,
        };
        for node in &mut nodes {
            node.handle_event(Event::Tick, now);
        }
        if monotonic_ms == 6000 {
            nodes.iter_mut().for_each(|node| send_requests(node, now));
        }
        for index in (0..NODES.len()).cycle().take(10 * NODES.len()) {
            let disk: Arc<dyn Disk> = Arc::new(disks[index].clone());
            for action in Vec::from_iter(std::iter::from_fn(|| nodes[index].poll_action())) {
                match action {
                    Action::SendFrame { peer, frame, .. } => {
                        let frame = Bytes::from(frame.concat());
                        let event = Event::Frame(NODES[index], frame.clone());
                        nodes[usize::from(peer.0) - 1].handle_event(event, now);
                        frames.insert(frame.len(), frame);
                    }
                    Action::RunJob(job) => {
                        nodes[index].handle_event(Event::JobResult(execute_job(job, &disk)), now)
                    }
                    _ => {}
                }
            }
        }
    }
    let [disk, ..] = disks;
    let copy = MetadataCopy::read_files(&disk, &|_| false).unwrap();
    Recording {
        frames,
        metadata: copy.metadata().unwrap().clone(),
        disk,
    }
}

fn send_requests(node: &mut Node, now: Timestamp) {
    let mut builder = IntakeBuilder::new();
    for byte in (0..=u8::MAX).step_by(32) {
        builder
            .begin_report(ReportId([byte; 12]), Default::default())
            .finish_invalid(0);
    }
    let events = [
        Event::SubmitIntake(
            Submission {
                epoch: EPOCH,
                timeout: asterism_cluster_api::REQUEST_TIMEOUT,
                metric_count: 1,
                intake: builder.take_payload(),
                ..Submission::default()
            },
            Box::new(drop),
        ),
        Event::ExecuteCommand(AdminCommand::SetShardCount(None), Box::new(drop)),
        Event::FetchStatus(Box::new(drop)),
    ];
    let reads = (0..3).map(|shard| Event::ReadShard {
        epoch: EPOCH,
        shard: ShardId(shard),
        query: ShardQuery::Counters,
        reply: Box::new(drop),
    });
    for event in events.into_iter().chain(reads) {
        node.handle_event(event, now);
    }
}
