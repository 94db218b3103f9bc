//! Downloads snapshots and result files, chunk by chunk, at a limited rate.
//!
//! If the source is this node itself, a result file comes from the report log.

use std::collections::BTreeMap;
use std::path::PathBuf;

use asterism_cluster_api::{NodeId, Unavailable};
use asterism_storage::Result;
use rand::RngExt;

use super::ResultStore;
use crate::calls::Continuation;
use crate::checkpoint::Checkpoint;
use crate::context::{Context, Signal};
use crate::facts::objects::{decode_result_part, format_result_part_key};
use crate::ids::RaftGroupId;
use crate::job::{DownloadFiles, Task};
use crate::layout;
use crate::message::{Request, Response, TransferOffer};
use crate::metadata::ResultId;
use crate::replica::{Replica, ReplicaSet, SnapshotState};
use crate::store_calls::StoreContinuation;
use crate::tuning::{MIB, TICK_INTERVAL_MS};
use asterism_report_log::{StoreRequest, StoreResponse};

const RETRY_DELAY_MS: u64 = 500;
/// A chunk is requested again after this many timeouts at most. Then the download starts over.
const MAX_TIMEOUT_COUNT: u32 = 20;
/// At a low rate the chunks shrink, so that each of many concurrent downloads progresses often.
const MIN_CHUNK_COUNT_PER_S: u64 = 20;
/// A timeout divides the chunk size by this, because the retry queues behind the late chunk.
const CHUNK_BACKOFF_DIVISOR: u64 = 4;
const MIN_CHUNK_BYTES: u64 = 16 << 10;
/// A chunk that arrives within this time doubles the size again.
const FAST_CHUNK_MS: u64 = 1000;

#[derive(Default)]
pub(crate) struct Downloader {
    /// By ID. Each waits for exactly one response, job or timer.
    downloads: BTreeMap<u64, Download>,
    /// The time at which the download rate permits the next chunk.
    next_chunk_us: u64,
    /// The size of each newly offered snapshot whose group has a majority without this node.
    redundant_offers: Vec<(RaftGroupId, u64)>,
}

/// The components that take the downloaded files.
pub(crate) struct DownloadTargets<'a> {
    pub replicas: &'a mut ReplicaSet,
    pub results: &'a mut ResultStore,
}

struct Download {
    id: u64,
    purpose: Purpose,
    source: NodeId,
    /// The source's ID of the transfer, once it has made its offer.
    transfer_id: Option<u64>,
    checkpoint: Option<Checkpoint>,
    /// `None` before the offer, and while a job has the files.
    files: Option<Box<DownloadFiles>>,
    /// The timeouts since the last chunk.
    timeout_count: u32,
    /// The size to request next, and the time of the last request.
    chunk_bytes: u64,
    request_ms: u64,
    timer: Option<(u64, Step)>,
}

#[derive(Clone, Copy)]
enum Purpose {
    Snapshot { group: RaftGroupId, file_set: u64 },
    Result(ResultId),
}

/// What follows a delay.
enum Step {
    Continue,
    RequestChunk,
    Abort,
    /// Ends a failed download, which permits another attempt.
    Release,
}

impl Downloader {
    pub fn download_snapshot(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
        source: NodeId,
    ) {
        let (group, file_set) = (replica.group, context.rng.random());
        tracing::info!(%group, %source, "downloading a snapshot");
        replica.snapshot = SnapshotState::Downloading(file_set);
        let purpose = Purpose::Snapshot { group, file_set };
        self.start_download(context, purpose, source, Request::OpenSnapshot(group));
    }

    /// Result files share one temporary path, so none may be in progress.
    pub fn download_result(&mut self, context: &mut Context, result: ResultId, source: NodeId) {
        assert!(
            !self.is_downloading_result(),
            "a result file is being downloaded"
        );
        self.start_download(
            context,
            Purpose::Result(result),
            source,
            Request::OpenResult(result),
        );
    }

    pub fn take_redundant_offers(&mut self) -> Vec<(RaftGroupId, u64)> {
        std::mem::take(&mut self.redundant_offers)
    }

    pub fn is_downloading_result(&self) -> bool {
        let mut downloads = self.downloads.values();
        downloads.any(|download| matches!(download.purpose, Purpose::Result(_)))
    }

    fn start_download(
        &mut self,
        context: &mut Context,
        purpose: Purpose,
        source: NodeId,
        request: Request,
    ) {
        let download_id = context.calls.allocate_id();
        let download = Download {
            id: download_id,
            purpose,
            source,
            transfer_id: None,
            checkpoint: None,
            files: None,
            timeout_count: 0,
            chunk_bytes: u64::MAX,
            request_ms: 0,
            timer: None,
        };
        download.send_request(context, request, 0);
        self.keep_download(download);
    }

    pub fn handle_tick(&mut self, context: &mut Context, targets: &mut DownloadTargets) {
        let now_ms = context.now_ms();
        let is_due =
            |download: &Download| matches!(download.timer, Some((due_ms, _)) if now_ms >= due_ms);
        let due: Vec<_> = self
            .downloads
            .extract_if(.., |_, download| is_due(download))
            .collect();
        for (_, mut download) in due {
            match download.timer.take().expect("the timer is due").1 {
                Step::Continue => self.continue_download(context, targets, download),
                Step::RequestChunk => self.request_chunk(context, download),
                Step::Abort => self.abort_download(context, download),
                Step::Release => {
                    if let Some(replica) = targets.find_replica(download.purpose) {
                        replica.snapshot = SnapshotState::Unneeded;
                    }
                }
            }
        }
    }

    pub fn handle_response(
        &mut self,
        context: &mut Context,
        targets: &mut DownloadTargets,
        download_id: u64,
        response: Response,
    ) {
        let mut download = self.take_download(download_id);
        let has_offer = download.transfer_id.is_some();
        match (response, download.purpose) {
            (Response::Transfer(offer), purpose) if !has_offer => {
                if let Some(replica) = targets.find_replica(purpose)
                    && offer.is_receiver_redundant
                {
                    let size_bytes = offer
                        .file_sizes
                        .iter()
                        .copied()
                        .fold(0, u64::saturating_add);
                    self.redundant_offers.push((replica.group, size_bytes));
                }
                download.accept_offer(targets, offer);
                self.continue_download(context, targets, download);
            }
            (Response::Chunk(chunk), purpose) if has_offer && targets.is_needed(purpose) => {
                download.timeout_count = 0;
                if context.now_ms() < download.request_ms + FAST_CHUNK_MS {
                    download.chunk_bytes *= 2;
                }
                if let Some(checkpoint) = &download.checkpoint
                    && let Some(replica) = targets.find_replica(purpose)
                {
                    replica.record_download(checkpoint.index, chunk.len() as u64);
                }
                let start_us = self.next_chunk_us.max(context.now_ms() * 1000);
                self.next_chunk_us =
                    start_us + chunk.len() as u64 * 1_000_000 / get_rate_bytes_per_s(context);
                context.start_job(Task::WriteChunk(download_id, download.take_files(), chunk));
                self.keep_download(download);
            }
            (Response::Failed(Unavailable::Timeout), _) => {
                if has_offer && download.timeout_count < MAX_TIMEOUT_COUNT {
                    download.timeout_count += 1;
                    download.chunk_bytes =
                        MIN_CHUNK_BYTES.max(download.chunk_bytes / CHUNK_BACKOFF_DIVISOR);
                    self.delay_step(download, context.now_ms() + RETRY_DELAY_MS, Step::Continue);
                } else {
                    self.abort_download(context, download);
                }
            }
            // Only a repeated refusal delays the next attempt.
            (_, Purpose::Result(result))
                if !has_offer && targets.results.record_refusal(result, download.source) => {}
            _ => self.abort_download(context, download),
        }
    }

    /// Converts a part of a result file into the response that a peer would send. `response` is
    /// `None` during an outage of the store.
    pub fn handle_store_response(
        &mut self,
        context: &mut Context,
        targets: &mut DownloadTargets,
        download_id: u64,
        response: Option<StoreResponse>,
    ) {
        let part = match &response {
            Some(StoreResponse::Object(Some(object))) => decode_result_part(object),
            _ => None,
        };
        if let (Some(_), None, Purpose::Result(result)) =
            (&response, &part, self.downloads[&download_id].purpose)
        {
            let read_error = match &response {
                Some(StoreResponse::Unreadable(error)) => Some(error.clone()),
                _ => None,
            };
            targets.results.record_unlogged_result(result, read_error);
        }
        let response = match part {
            None => Response::Failed(Unavailable::ResultMissing),
            Some((_, part)) if self.downloads[&download_id].transfer_id.is_some() => {
                Response::Chunk(part)
            }
            Some((size_bytes, _)) => Response::Transfer(TransferOffer {
                transfer_id: 0,
                file_sizes: vec![size_bytes],
                checkpoint: None,
                is_receiver_redundant: false,
            }),
        };
        self.handle_response(context, targets, download_id, response);
    }

    pub fn finish_write(
        &mut self,
        context: &mut Context,
        targets: &mut DownloadTargets,
        download_id: u64,
        files: Box<DownloadFiles>,
        result: Result<()>,
    ) {
        let mut download = self.take_download(download_id);
        download.files = Some(files);
        match result {
            Ok(()) => self.continue_download(context, targets, download),
            Err(error) => {
                context.send_signal(Signal::IoFailed(error));
                self.abort_download(context, download);
            }
        }
    }

    /// Returns the result file that is now stored, if any.
    pub fn finish_publication(
        &mut self,
        context: &mut Context,
        download_id: u64,
        result: Result<ResultId>,
    ) -> Option<ResultId> {
        let download = self.take_download(download_id);
        let handle_error = |error| {
            context.send_signal(Signal::IoFailed(error));
            self.abort_download(context, download);
        };
        result.map_err(handle_error).ok()
    }

    /// Retries for the `remaining` files, because a snapshot of the metadata contains secrets.
    pub fn finish_removal(
        &mut self,
        context: &Context,
        download_id: u64,
        remaining: Option<Box<DownloadFiles>>,
    ) {
        let mut download = self.take_download(download_id);
        let step = remaining.as_ref().map_or(Step::Release, |_| Step::Abort);
        download.files = remaining;
        self.delay_step(download, context.now_ms() + RETRY_DELAY_MS, step);
    }

    fn continue_download(
        &mut self,
        context: &mut Context,
        targets: &mut DownloadTargets,
        download: Download,
    ) {
        let Some(files) = download
            .files
            .as_ref()
            .filter(|_| targets.is_needed(download.purpose))
        else {
            return self.abort_download(context, download);
        };
        let due_ms = (self.next_chunk_us / 1000).saturating_sub(2 * TICK_INTERVAL_MS);
        if files.get_next_position().is_none() {
            self.finish_download(context, targets, download);
        } else if due_ms > context.now_ms() {
            self.delay_step(download, due_ms, Step::RequestChunk);
        } else {
            self.request_chunk(context, download);
        }
    }

    fn request_chunk(&mut self, context: &mut Context, mut download: Download) {
        let position = download
            .files
            .as_ref()
            .and_then(|files| files.get_next_position());
        let (transfer_id, (file_index, offset)) =
            (download.transfer_id.zip(position)).expect("the download has an incomplete file");
        download.chunk_bytes =
            (download.chunk_bytes).min(get_rate_bytes_per_s(context) / MIN_CHUNK_COUNT_PER_S);
        download.request_ms = context.now_ms();
        let request = Request::ReadChunk {
            transfer_id,
            file_index,
            offset,
            max_bytes: download.chunk_bytes,
        };
        download.send_request(context, request, offset);
        self.keep_download(download);
    }

    fn finish_download(
        &mut self,
        context: &mut Context,
        targets: &mut DownloadTargets,
        mut download: Download,
    ) {
        if let Purpose::Result(result) = download.purpose {
            context.start_job(Task::PublishDownload(
                download.id,
                result,
                download.take_files(),
            ));
            return self.keep_download(download);
        }
        match (
            targets.find_replica(download.purpose),
            download.checkpoint.take(),
        ) {
            // Another leader may have sent the missing entries meanwhile.
            (Some(replica), Some(checkpoint)) if checkpoint.index > replica.commit_index() => {
                replica.snapshot = SnapshotState::Downloaded(checkpoint);
                replica.suspend_activity();
            }
            _ => self.abort_download(context, download),
        }
    }

    /// Removes the files, if there are any, and then permits another attempt after a delay.
    fn abort_download(&mut self, context: &mut Context, mut download: Download) {
        match download.files.take() {
            Some(files) => {
                context.start_job(Task::RemoveDownload(download.id, files));
                self.keep_download(download);
            }
            None => self.delay_step(download, context.now_ms() + RETRY_DELAY_MS, Step::Release),
        }
    }

    fn delay_step(&mut self, mut download: Download, due_ms: u64, step: Step) {
        download.timer = Some((due_ms, step));
        self.keep_download(download);
    }

    fn keep_download(&mut self, download: Download) {
        self.downloads.insert(download.id, download);
    }

    fn take_download(&mut self, download_id: u64) -> Download {
        let download = self.downloads.remove(&download_id);
        download.expect("a download is kept until its call or job has ended")
    }
}

impl Download {
    fn send_request(&self, context: &mut Context, request: Request, offset: u64) {
        let download_id = self.id;
        match self.purpose {
            Purpose::Result(result) if self.source == context.node_id => {
                let key = format_result_part_key(&result, offset);
                context.call_store(
                    StoreRequest::Read { key },
                    StoreContinuation::Download { download_id },
                );
            }
            _ => context.call_node(self.source, request, Continuation::Download { download_id }),
        }
    }

    /// Leaves `files` empty if the offer is inconsistent or no longer needed.
    fn accept_offer(&mut self, targets: &mut DownloadTargets, offer: TransferOffer) {
        (self.transfer_id, self.checkpoint) = (Some(offer.transfer_id), offer.checkpoint);
        let (directory, paths) = match self.purpose {
            Purpose::Result(result) => {
                targets.results.forget_refusal(result, self.source);
                let directory = PathBuf::from(layout::DOWNLOADS_DIRECTORY);
                let path = directory.join(layout::DOWNLOAD_FILE);
                (directory, vec![path])
            }
            Purpose::Snapshot { file_set, .. } => {
                let replica = targets.find_replica(self.purpose);
                let Some((replica, checkpoint)) = replica.zip(self.checkpoint.as_mut()) else {
                    return;
                };
                checkpoint.file_set = file_set;
                let directory = layout::get_file_set_directory(&replica.directory, file_set);
                (directory, checkpoint.get_file_paths(&replica.directory))
            }
        };
        self.files = DownloadFiles::new(directory, paths, offer.file_sizes).map(Box::new);
    }

    fn take_files(&mut self) -> Box<DownloadFiles> {
        self.files
            .take()
            .expect("the offer was accepted, and no job has the files")
    }
}

impl DownloadTargets<'_> {
    /// Returns false once the replica is gone, so that nothing is written into a deleted epoch.
    fn is_needed(&mut self, purpose: Purpose) -> bool {
        match purpose {
            Purpose::Snapshot { .. } => self.find_replica(purpose).is_some(),
            Purpose::Result(result) => self.results.missing_results().contains(&result),
        }
    }

    /// Returns the replica that waits for the snapshot of `purpose`.
    fn find_replica(&mut self, purpose: Purpose) -> Option<&mut Replica> {
        let Purpose::Snapshot { group, file_set } = purpose else {
            return None;
        };
        self.replicas.get_mut(&group).filter(|replica| {
            matches!(replica.snapshot, SnapshotState::Downloading(current) if current == file_set)
        })
    }
}

fn get_rate_bytes_per_s(context: &Context) -> u64 {
    let rate_mib_per_s = context.config.transfer_rate_mib_per_s.max(1);
    rate_mib_per_s.saturating_mul(MIB)
}
