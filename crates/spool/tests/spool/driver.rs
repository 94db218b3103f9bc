//! Two spools on a real runtime and clock.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant, UNIX_EPOCH};

use asterism_envelope::{
    BatchQuery, DeliveryResult, EnvelopeKey, EpochConfiguration, RelayDirective, RelayEpochState,
    RelayRole, Upload, WitnessDirective,
};
use asterism_protocol::{Epoch, EpochSchedule, PublicKeyBytes, Slot};
use asterism_spool::{Environment, Spool, SpoolSettings, WitnessId};
use asterism_storage::{DIRECT_IO_ALIGNMENT_BYTES, MemoryDisk};
use asterism_witness::{Verdict, VersionReport};
use bytes::Bytes;
use futures::future::try_join_all;
use tokio::sync::oneshot;
use tokio_util::sync::CancellationToken;

#[derive(Default)]
struct Network {
    spools: OnceLock<[Spool; 2]>,
    /// The requests with at least one page of a file.
    write_count: AtomicUsize,
}

#[async_trait::async_trait]
impl Environment for Network {
    async fn call_peer(&self, peer: &str, request: Vec<Bytes>) -> Option<Bytes> {
        let (peer, request) = (peer.parse::<usize>().unwrap(), request.concat());
        (self.write_count).fetch_add((request.len() > DIRECT_IO_ALIGNMENT_BYTES).into(), Relaxed);
        let response = self.spools.get()?[peer].handle_peer_request(request.into());
        response.await.ok()
    }

    async fn deliver_envelopes(&self, _: BatchQuery, _: Bytes) -> Option<DeliveryResult> {
        None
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

fn start_spool(index: usize, epoch: Epoch, network: Arc<Network>) -> Spool {
    let settings = SpoolSettings {
        name: index.to_string(),
        configured_peer_count: 1,
        max_delay: Duration::from_secs(16),
        min_source_count: 1,
        max_size_bytes: u64::MAX,
        disk_reserve_bytes: 0,
        segment_size_bytes: SpoolSettings::MAX_SEGMENT_SIZE_BYTES,
    };
    let disk = Arc::new(MemoryDisk::new(0));
    let spool = Spool::start(settings, disk, network, CancellationToken::new()).unwrap();
    let (envelope_key, peer) = (EnvelopeKey([1; 32]), (1 - index).to_string());
    spool.handle_configuration(EpochConfiguration {
        schedule: EpochSchedule::default().into(),
        epoch,
        slot: Slot(0),
        revision: 0,
        randomness_key: PublicKeyBytes([0; 32]),
        envelope_key,
        metric_ids: [].into(),
        retired_metric_ids: [].into(),
    });
    let directive = RelayDirective {
        role: RelayRole::Member,
        successors: vec![peer.clone()],
        peers: [peer].into(),
        epochs: [(epoch, RelayEpochState::Open(envelope_key))].into(),
        witnesses: Some(WitnessDirective {
            node_ids: vec![0],
            ..WitnessDirective::default()
        }),
        ..RelayDirective::default()
    };
    spool.handle_directive(directive, Instant::now());
    spool
}

#[test]
fn uploads_that_one_task_submits_together_share_a_commit() {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    let runtime = builder.max_blocking_threads(1).enable_time().build();
    assert_eq!(
        runtime.unwrap().block_on(count_writes_of_three_uploads()),
        1
    );
}

/// Occupies the runtime's only blocking thread until the returned sender is dropped.
async fn pause_disk_jobs() -> oneshot::Sender<()> {
    let (start_sender, start_receiver) = oneshot::channel();
    let (resume_sender, resume_receiver) = oneshot::channel();
    tokio::task::spawn_blocking(move || {
        start_sender.send(()).unwrap();
        _ = resume_receiver.blocking_recv();
    });
    start_receiver.await.unwrap();
    resume_sender
}

async fn count_writes_of_three_uploads() -> usize {
    let unix_ms = UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    let epoch = EpochSchedule::default().epoch_at(unix_ms);
    let network = Arc::<Network>::default();
    let [spool, _] = (network.spools)
        .get_or_init(|| [0, 1].map(|index| start_spool(index, epoch, network.clone())));
    let wait_for_peer = async {
        while spool.check_admission(epoch).is_err() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    (tokio::time::timeout(Duration::from_secs(30), wait_for_peer).await).unwrap();

    let bodies = [1, 2, 3].map(|byte| [&[0, 128], &[byte; 128][..]].concat().repeat(8));
    let uploads = bodies.iter().map(|envelopes| {
        let upload = Upload {
            epoch,
            is_repeat: false,
            envelopes,
        };
        spool.store_upload(upload, None, 0)
    });
    // A disk job that completes between two uploads starts a commit from its own thread.
    let resume_sender = pause_disk_jobs().await;
    let (result, ()) = tokio::join!(biased; try_join_all(uploads), async { drop(resume_sender) });
    result.unwrap();
    network.write_count.load(Relaxed)
}
