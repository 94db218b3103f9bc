//! Opens the data directory that each release wrote. A fixture is never changed after its release.
//!
//! A fixture holds the result file of epoch 1, and a checkpoint and log of the open epoch 2.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::fs;
use std::ops::Range;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::sync::Arc;

use asterism_cluster::{Action, Event, Node, Reply, TICK_INTERVAL_MS, Timestamp, execute_job};
use asterism_cluster_api::{EpochState, IntakeOutcome, Submission};
use asterism_protocol::{
    Attribute, ClientSecret, Epoch, Header, LayerSecrets, Layout, Metric, Slot, Tag, seal_report,
    split_report,
};
use asterism_shard::{IntakeBuilder, ReportIdHasher, ShardId, ShardQuery, ShardResponse, row_key};
use asterism_storage::{Disk, MemoryDisk, OsDisk};

use crate::{SCHEDULE, create_options, initialize_node, open_node};

#[test]
fn data_directory_of_every_release_opens() {
    let releases = fs::read_dir(get_fixtures_directory())
        .unwrap()
        .map(|entry| entry.unwrap().path());
    assert_ne!(
        releases
            .inspect(|path| check_fixture(Arc::new(load_fixture(path))))
            .count(),
        0
    );
}

#[test]
#[ignore = "writes the fixture of a new release"]
fn write_fixture() {
    let disk =
        Arc::new(OsDisk::new(get_fixtures_directory().join(env!("CARGO_PKG_VERSION"))).unwrap());
    initialize_node(disk.clone(), vec![create_metric()]);
    let mut driver = Driver::start(disk, Epoch::new(1));
    driver.send_reports(Epoch::new(1), "common", 0..51);
    driver.run_for(101_000);
    driver.send_reports(Epoch::new(2), "common", 0..60);
    driver.send_reports(Epoch::new(2), "rare", 0..45);
    // Too few for another checkpoint, so these are in the log only.
    driver.send_reports(Epoch::new(2), "rare", 45..49);
}

#[test]
fn later_version_of_any_file_is_refused_and_destroys_nothing() {
    let original = load_fixture(&get_fixtures_directory().join("0.1.0"));
    let mut refusal_count = 0;
    for path in original.list_files(Path::new("")).unwrap() {
        let content = read_file(&original, &path);
        if let Some(later_content) = create_later_version(&content) {
            let disk = Arc::new(original.create_deep_copy());
            write_file(&*disk, &path, &later_content);
            let is_result = path.starts_with("results");
            let error = match Node::open(create_options(disk.clone(), 6000)) {
                Err(error) => Some(error.to_string()),
                Ok(node) => {
                    let mut driver = Driver::from_node(node, disk.clone(), Epoch::new(2));
                    driver.run_for(30_000);
                    assert_eq!(driver.node.collect_gauges().repair_count, 0, "{path:?}");
                    driver.fatal_error
                }
            };
            let is_refused = error
                .as_ref()
                .is_some_and(|error| error.contains("has format version 99"));
            assert_eq!(is_refused, !is_result, "{path:?}: {error:?}");
            assert_eq!(read_file(&*disk, &path), later_content, "{path:?}");
            refusal_count += 1;
        }
    }
    // Two log segments, two manifests, four checkpoint files, the result file and the node state.
    assert_eq!(refusal_count, 10);
}

#[test]
fn stray_entries_stop_nothing_and_are_deleted_only_with_their_epoch_and_a_warning() {
    let parent = tempfile::tempdir().unwrap();
    let [root, link_target, log_path] =
        ["data", "target", "log"].map(|name| parent.path().join(name));
    let disk = Arc::new(OsDisk::new(&root).unwrap());
    let fixture = load_fixture(&get_fixtures_directory().join("0.2.0"));
    let mut directories = BTreeSet::new();
    for path in fixture.list_files(Path::new("")).unwrap() {
        write_file(&*disk, &path, &read_file(&fixture, &path));
        directories.extend(path.ancestors().skip(1).map(|path| root.join(path)));
    }
    let mut strays = Vec::new();
    for directory in &directories {
        std::os::unix::fs::symlink(&link_target, directory.join("link")).unwrap();
        // The numbers parse as an epoch, a log position or a file ID.
        let names: [&[u8]; _] = [
            b".DS_Store",
            b"007",
            b"face",
            b"1.block",
            b"\xff",
            b"old/notes",
        ];
        strays.extend(names.map(|name| directory.join(OsStr::from_bytes(name))));
    }
    // The node needs each of these names for the other type of entry.
    let conflicts = ["epochs/3", "results/2", "node-state.tmp/notes"].map(|name| root.join(name));
    for path in strays.iter().chain(&conflicts).chain([&link_target]) {
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, "stray").unwrap();
    }

    let subscriber = tracing_subscriber::fmt().with_writer(fs::File::create(&log_path).unwrap());
    tracing::subscriber::with_default(subscriber.finish(), || check_fixture(disk));

    let log = fs::read_to_string(log_path).unwrap();
    let renamed = [
        "epochs/3.stray",
        "results/2.stray",
        "node-state.tmp.stray/notes",
    ];
    strays.extend(renamed.map(|name| root.join(name)));
    for path in strays.iter().chain([&link_target]) {
        if path.starts_with(root.join("epochs/2")) {
            let name = path.strip_prefix(&root).unwrap().to_string_lossy();
            let mut warnings = log.lines().filter(|line| line.contains("deleting"));
            assert!(
                warnings.any(|line| line.contains(name.trim_end_matches("/notes"))),
                "{name}"
            );
            assert!(!path.exists(), "{name}");
        } else {
            assert_eq!(fs::read(path).ok(), Some(b"stray".into()), "{path:?}");
        }
    }
}

/// Returns `content` with version 99 and a valid checksum, unless its format has no version.
fn create_later_version(content: &[u8]) -> Option<Vec<u8>> {
    let mut content = content.to_vec();
    let checksum_offset = content.len() - 4;
    let (version_offset, checked_offset) = match content.first_chunk()? {
        b"ASLG" => (4, None),
        b"ASTA" => (4, Some(0)),
        _ if content[..checksum_offset - 4].ends_with(b"ASTB") => {
            (checksum_offset - 4, Some(checksum_offset - 16))
        }
        _ => return None,
    };
    content[version_offset] = 99;
    if let Some(offset) = checked_offset {
        let checksum = crc32fast::hash(&content[offset..checksum_offset]);
        content[checksum_offset..].copy_from_slice(&checksum.to_le_bytes());
    }
    Some(content)
}

fn read_file(disk: &dyn Disk, path: &Path) -> Vec<u8> {
    let file = disk.open_file(path).unwrap();
    let mut content = vec![0; file.get_size().unwrap() as usize];
    file.read_at(0, &mut content).unwrap();
    content
}

fn write_file(disk: &dyn Disk, path: &Path, content: &[u8]) {
    disk.create_directory(path.parent().unwrap()).unwrap();
    disk.create_file(path)
        .unwrap()
        .write_at(0, content)
        .unwrap();
}

fn load_fixture(directory: &Path) -> MemoryDisk {
    let disk = MemoryDisk::new(0);
    for path in OsDisk::new(directory)
        .unwrap()
        .list_files(Path::new(""))
        .unwrap()
    {
        write_file(&disk, &path, &fs::read(directory.join(&path)).unwrap());
    }
    disk
}

fn check_fixture(disk: Arc<dyn Disk>) {
    let mut driver = Driver::start(disk.clone(), Epoch::new(2));
    // The release has left the key of the closed epoch 1 in this file.
    let first_segment = Path::new("metadata/0000000000000000/log/0000000000000000");
    assert!(disk.open_file(first_segment).is_err());
    let hash_key = driver.node.create_view().epochs[&Epoch::new(2)].hash_key;
    let count_key_files = || {
        let paths = disk.list_files(Path::new("")).unwrap();
        let contents = paths.iter().map(|path| read_file(&*disk, path));
        (contents.filter(|content| content.windows(32).any(|bytes| bytes == hash_key))).count()
    };
    assert_ne!(count_key_files(), 0);
    assert_eq!(driver.read_rows(Epoch::new(1)), [create_row("common", 51)]);
    assert_eq!(driver.read_rows(Epoch::new(2)), [create_row("common", 60)]);

    // Replays exercise the stored IDs, and the 50th client the stored shares.
    driver.send_reports(Epoch::new(2), "common", 0..61);
    driver.send_reports(Epoch::new(2), "rare", 49..50);
    driver.run_for(101_000);
    assert_eq!(
        driver.node.create_view().epochs[&Epoch::new(2)].state,
        EpochState::Closed
    );
    assert_eq!(
        driver.read_rows(Epoch::new(2)),
        [create_row("rare", 50), create_row("common", 61)]
    );
    assert!(!driver.node.may_store_epoch(Epoch::new(2)));
    assert_eq!(count_key_files(), 0);
    let gauges = driver.node.collect_gauges();
    assert_eq!((gauges.repair_count, gauges.io_error_count), (0, 0));
}

fn get_fixtures_directory() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures")
}

fn create_metric() -> Metric {
    Metric::new("usage", 50, vec![Attribute::new("value", 30)]).unwrap()
}

fn create_row(value: &str, count: u64) -> (Vec<u8>, u64, u64) {
    (row_key::build_key(0, &[value]), count, count)
}

struct Driver {
    node: Node,
    disk: Arc<dyn Disk>,
    now: Timestamp,
    fatal_error: Option<String>,
}

impl Driver {
    fn start(disk: Arc<dyn Disk>, epoch: Epoch) -> Self {
        Self::from_node(open_node(disk.clone(), 6000), disk, epoch)
    }

    fn from_node(node: Node, disk: Arc<dyn Disk>, epoch: Epoch) -> Self {
        let now = Timestamp {
            monotonic_ms: 0,
            unix_ms: SCHEDULE.start_ms(epoch) + 20_000,
        };
        let mut driver = Self {
            node,
            disk,
            now,
            fatal_error: None,
        };
        driver.run_for(5000);
        driver
    }

    fn run_for(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms / TICK_INTERVAL_MS {
            self.now.monotonic_ms += TICK_INTERVAL_MS;
            self.now.unix_ms += TICK_INTERVAL_MS;
            self.node.handle_event(Event::Tick, self.now);
            while let Some(action) = self.node.poll_action() {
                match action {
                    Action::RunJob(job) => {
                        let result = execute_job(job, &self.disk);
                        self.node.handle_event(Event::JobResult(result), self.now);
                    }
                    Action::Stop(error) => self.fatal_error = Some(error.to_string()),
                    _ => {}
                }
            }
        }
    }

    fn send_reports(&mut self, epoch: Epoch, value: &str, clients: Range<u8>) {
        let metric = create_metric();
        let secrets = LayerSecrets::derive(
            &metric,
            epoch,
            0,
            Tag::ROOT,
            value,
            &[value.len() as u8; 64],
        )
        .unwrap();
        let hasher = ReportIdHasher::new(&self.node.create_view().epochs[&epoch].hash_key);
        let mut builder = IntakeBuilder::new();
        for client in clients {
            let header = Header {
                metric_id: metric.id(),
                epoch,
                slot: Slot(0),
                nonce: [client; 12],
            };
            let mut report = Vec::new();
            seal_report(
                &header,
                [(
                    &secrets,
                    secrets.compute_share(&ClientSecret::new(&[client; 32])),
                )],
                &mut report,
            );
            let encoder = builder.begin_report(hasher.hash_report(&report), header.slot);
            let (context, layer) = split_report(&mut report).unwrap();
            encoder.finish_sealed(0, Layout::Standard, &context, layer);
        }
        let outcome = self.wait_for_reply(|reply| {
            Event::SubmitIntake(
                Submission {
                    epoch,
                    timeout: asterism_cluster_api::REQUEST_TIMEOUT,
                    metric_count: 1,
                    intake: builder.take_payload(),
                    ..Submission::default()
                },
                reply,
            )
        });
        assert_eq!(outcome, IntakeOutcome::Accepted);
    }

    fn read_rows(&mut self, epoch: Epoch) -> Vec<(Vec<u8>, u64, u64)> {
        let Range {
            start: start_key,
            end: end_key,
        } = row_key::build_metric_range(0);
        let query = ShardQuery::Rows {
            start_key,
            end_key,
            omitted_key_bytes: 0,
            max_bytes: u32::MAX,
        };
        match self.wait_for_reply(|reply| Event::ReadShard {
            epoch,
            shard: ShardId(0),
            query,
            reply,
        }) {
            Ok(ShardResponse::Rows(page)) => page
                .iter()
                .map(|(key, clients, reports)| (key.to_vec(), clients, reports))
                .collect(),
            other => panic!("unexpected response {other:?}"),
        }
    }

    fn wait_for_reply<T: 'static>(&mut self, create_event: impl FnOnce(Reply<T>) -> Event) -> T {
        let reply = Rc::new(Cell::new(None));
        let sender = reply.clone();
        let event = create_event(Box::new(move |value| sender.set(Some(value))));
        self.node.handle_event(event, self.now);
        self.run_for(500);
        reply.take().unwrap()
    }
}
