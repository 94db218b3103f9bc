//! The CPU time of three spools on the real disk, without HTTP or TLS, with a week of `girasol`
//! uploads at the peak rate.
//!
//! `MIMALLOC_PURGE_DELAY=10000 cargo run --release -p asterism-spool --example spool_benchmark -- [SECONDS] [REPORTS_PER_S] [MAX_DELAY_S]`

use std::sync::{Arc, OnceLock};
use std::time::{Duration, UNIX_EPOCH};

use asterism_envelope::{
    BatchQuery, DeliveryResult, EnvelopeKey, EnvelopeSize, EpochConfiguration, RelayDirective,
    RelayEpochState, RelayRole, Upload, WitnessDirective,
};
use asterism_protocol::{EpochSchedule, PublicKeyBytes, Slot};
use asterism_spool::{Environment, PooledBuffer, Spool, SpoolSettings, WitnessId};
use asterism_storage::OsDisk;
use asterism_witness::{Verdict, VersionReport};
use bytes::Bytes;
use cpu_time::ProcessTime;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::sync::CancellationToken;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const RELAY_COUNT: usize = 3;
const REPORTS_PER_UPLOAD: f64 = 25.0;
const ENVELOPES_PER_UPLOAD: usize = 26;
const ENVELOPE_SIZE: EnvelopeSize = EnvelopeSize::for_report_size(315);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

static SPOOLS: OnceLock<Vec<Spool>> = OnceLock::new();

struct LocalEnvironment;

#[tokio::main(worker_threads = 4)]
async fn main() {
    let parse_argument = |index, default| {
        std::env::args()
            .nth(index)
            .map_or(default, |text| text.parse().unwrap())
    };
    let (duration_s, rate): (f64, f64) = (parse_argument(1, 10.0), parse_argument(2, 90_000.0));
    let max_delay = Duration::from_secs_f64(parse_argument(3, 8.0));
    let directory = tempfile::tempdir().unwrap();
    let spools = SPOOLS.get_or_init(|| {
        Vec::from_iter(
            (0..RELAY_COUNT).map(|index| start_spool(directory.path(), index, max_delay)),
        )
    });
    while spools.iter().any(|spool| spool.check_capacity().is_err()) {
        sleep(POLL_INTERVAL).await;
    }

    let (start_time, start_cpu_time) = (Instant::now(), ProcessTime::now());
    let mut uploads = JoinSet::new();
    let upload_count = (duration_s * rate / REPORTS_PER_UPLOAD) as usize;
    for index in 0..upload_count {
        sleep_until(start_time + Duration::from_secs_f64(index as f64 * REPORTS_PER_UPLOAD / rate))
            .await;
        uploads.spawn(store_upload(&spools[index % RELAY_COUNT], index as u64));
    }
    let mut latencies = uploads.join_all().await;
    while spools.iter().any(|spool| spool.get_status().size_bytes > 0) {
        sleep(POLL_INTERVAL).await;
    }
    let cost_us = start_cpu_time.elapsed().as_secs_f64() * 1e6 / (duration_s * rate);

    let delivered_count: u64 = spools
        .iter()
        .map(|spool| spool.get_status().delivered_envelope_total)
        .sum();
    assert!(delivered_count >= (upload_count * ENVELOPES_PER_UPLOAD) as u64);
    latencies.sort();
    let [p50, p99] = [50, 99].map(|percent| latencies[upload_count * percent / 100]);
    println!("{cost_us:.2} µs per report; confirmation p50 {p50:.1?}, p99 {p99:.1?}");
}

fn start_spool(directory: &std::path::Path, relay_index: usize, max_delay: Duration) -> Spool {
    let settings = SpoolSettings {
        configured_peer_count: RELAY_COUNT - 1,
        name: relay_index.to_string(),
        max_delay,
        min_source_count: 100,
        max_size_bytes: u64::MAX,
        disk_reserve_bytes: 0,
        segment_size_bytes: SpoolSettings::MAX_SEGMENT_SIZE_BYTES,
    };
    let disk = Arc::new(OsDisk::new(directory.join(relay_index.to_string())).unwrap());
    let environment = Arc::new(LocalEnvironment);
    let spool = Spool::start(settings, disk, environment, CancellationToken::new()).unwrap();
    let (schedule, envelope_key) = (EpochSchedule::default(), EnvelopeKey([1; 32]));
    let epoch = schedule.epoch_at(read_unix_ms());
    spool.handle_configuration(EpochConfiguration {
        schedule: schedule.into(),
        epoch,
        slot: Slot(0),
        revision: 0,
        randomness_key: PublicKeyBytes([0; 32]),
        envelope_key,
        metric_ids: [].into(),
        retired_metric_ids: [].into(),
    });
    let peers = [1, 2].map(|distance| ((relay_index + distance) % RELAY_COUNT).to_string());
    let directive = RelayDirective {
        role: RelayRole::Member,
        successors: peers.to_vec(),
        peers: peers.into(),
        epochs: [(epoch, RelayEpochState::Open(envelope_key))].into(),
        witnesses: Some(WitnessDirective {
            node_ids: vec![0],
            ..WitnessDirective::default()
        }),
        ..RelayDirective::default()
    };
    spool.handle_directive(directive, Instant::now().into_std());
    spool
}

/// Returns the time until the confirmation.
async fn store_upload(spool: &Spool, index: u64) -> Duration {
    let mut envelope = vec![0; 2 + ENVELOPE_SIZE.as_bytes()];
    envelope[..2].copy_from_slice(&(ENVELOPE_SIZE.as_bytes() as u16).to_be_bytes());
    envelope[2..10].copy_from_slice(&index.to_le_bytes());
    let envelopes = envelope.repeat(ENVELOPES_PER_UPLOAD);
    let upload = Upload {
        epoch: EpochSchedule::default().epoch_at(read_unix_ms()),
        is_repeat: false,
        envelopes: &envelopes,
    };
    let start_time = Instant::now();
    spool.store_upload(upload, None, index).await.unwrap();
    start_time.elapsed()
}

fn read_unix_ms() -> u64 {
    UNIX_EPOCH.elapsed().unwrap().as_millis() as u64
}

#[async_trait::async_trait]
impl Environment for LocalEnvironment {
    async fn call_peer(&self, peer: &str, request: Vec<Bytes>) -> Option<Bytes> {
        let peer = &SPOOLS.get()?[peer.parse::<usize>().unwrap()];
        let mut buffer = PooledBuffer::for_peer_request(request.iter().map(Bytes::len).sum());
        request
            .iter()
            .for_each(|part| buffer.extend_from_slice(part));
        peer.handle_peer_request(buffer.into()).await.ok()
    }

    async fn deliver_envelopes(&self, _query: BatchQuery, _batch: Bytes) -> Option<DeliveryResult> {
        Some(DeliveryResult::Committed)
    }

    async fn call_witness(
        &self,
        _: WitnessId,
        _: Option<String>,
        _: VersionReport,
    ) -> Option<Verdict> {
        Some(Verdict::Accepted {
            first_version: None,
        })
    }
}
