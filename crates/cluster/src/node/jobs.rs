//! Routes the result of each job to the component that started it, and each error to its repair.

use asterism_cluster_api::Unavailable;
use asterism_storage::{Result, StorageError};

use super::{Node, borrow_download_targets};
use crate::event::Action;
use crate::ids::{LogId, RaftGroupId, ReplicaId};
use crate::job::{FileOwner, Outcome, ScrubTarget, Task, Worker, WorkerOutput};
use crate::message::{Caller, Response};
use crate::metadata::ResultId;

impl Node {
    pub(super) fn handle_outcome(&mut self, outcome: Outcome) {
        let (context, current_disk_id) = (&mut self.context, self.state.current.disk_id);
        match outcome {
            Outcome::LogWritten(log, disk_id, write, result) => {
                if disk_id == current_disk_id
                    && let Err(error) = self.replicas.finish_write(log, *write, result)
                {
                    self.disk.record_error(context, &error);
                    if log == LogId::Metadata {
                        self.disk.shrink_reserve(context);
                    }
                }
            }
            Outcome::StateSaved(result) => match self.state.finish_save(result) {
                Ok(has_ping_changed) => {
                    if has_ping_changed {
                        self.peers.request_pings();
                    }
                    self.start_replicas();
                }
                Err(error) => {
                    self.disk.record_error(context, &error);
                    self.disk.shrink_reserve(context);
                }
            },
            Outcome::Backlog(outcome) => self.log_writer.handle_backlog_outcome(context, outcome),
            Outcome::SpaceMeasured {
                available_bytes,
                free_inode_count,
            } => {
                self.disk
                    .finish_measurement(available_bytes, free_inode_count);
                self.replicas.request_early_checkpoint(&self.disk);
            }
            Outcome::ReserveResized(result) => self.disk.finish_resize(result),
            Outcome::SpareInodesResized(result) => self.disk.finish_inode_resize(result),
            Outcome::ManifestRead(group, disk_id, id, manifest) => {
                self.replicas.finish_manifest_read(group);
                if disk_id == current_disk_id && self.state.current.has_replica(group, id) {
                    let result = manifest.and_then(|manifest| {
                        self.deleter.record_group(group);
                        self.replicas.open_replica(
                            context,
                            &self.state,
                            &self.sync,
                            group,
                            manifest,
                        )
                    });
                    result.unwrap_or_else(|error| self.handle_replica_error(group, id, error));
                }
            }
            Outcome::WorkerRan(group, id, result) => self.finish_worker_job(group, id, result),
            Outcome::EntriesFetched(fetch, payloads) => {
                let (group, id) = (fetch.group, fetch.id);
                if let Ok(replica) = self.replicas.wake_replica(group)
                    && replica.id == id
                    && let Err(error) = replica.consensus.finish_fetch(fetch, payloads)
                {
                    self.handle_replica_error(group, id, error);
                }
            }
            Outcome::ResultQueried(caller, result, answer) => {
                let response = answer.map(|(response, file)| {
                    self.results.cache_file(result, file);
                    Response::Shard(response)
                });
                self.send_file_response(caller, FileOwner::Result(result), response);
            }
            Outcome::FilesOpened(caller, owner, opened) => {
                let is_redundant = matches!(owner, FileOwner::Replica(group, _)
                    if self.replicas.is_follower_redundant(context, &self.peers, group, caller.node));
                let offer = opened.map(|opened| {
                    self.uploader
                        .create_offer(context, owner, opened, is_redundant)
                });
                self.send_file_response(caller, owner, offer.map(Response::Transfer));
            }
            // The file may be overwritten since its removal. The scrub finds real damage.
            Outcome::ChunkRead(caller, FileOwner::Replica(RaftGroupId::Metadata, _), Err(_)) => {
                context.send_response(caller, Response::Failed(Unavailable::UnknownTransfer));
            }
            Outcome::ChunkRead(caller, owner, chunk) => {
                let unknown = Response::Failed(Unavailable::UnknownTransfer);
                let response = chunk.map(|chunk| chunk.map_or(unknown, Response::Chunk));
                self.send_file_response(caller, owner, response);
            }
            Outcome::ChunkWritten(id, files, result) => {
                let targets = borrow_download_targets!(self);
                self.downloader
                    .finish_write(context, targets, id, files, result);
            }
            Outcome::DownloadPublished(id, result) => {
                if let Some(result) = self.downloader.finish_publication(context, id, result) {
                    self.add_result(result);
                }
            }
            Outcome::DownloadRemoved(id, remaining) => {
                self.downloader.finish_removal(context, id, remaining)
            }
            Outcome::DirectoriesListed(listed) => {
                self.deleter.finish_sweep(
                    context,
                    &self.state,
                    &self.sync,
                    &self.peers,
                    &self.replicas,
                    listed,
                );
            }
            Outcome::PartDeleted(result) => self.deleter.finish_step(context, result),
            Outcome::ObsoleteFilesErased(result) => {
                self.deleter
                    .finish_overwrite(context, &mut self.state, result)
            }
            Outcome::PartVerified(step, result) => {
                if let (ScrubTarget::File(FileOwner::Result(id)), Ok(None)) = (step.target, &result)
                {
                    self.results
                        .record_verification(context, &self.state, &self.sync, id);
                }
                if let Some((owner, error)) =
                    self.scrubber
                        .finish_step(context, &mut self.replicas, step, result)
                {
                    self.handle_file_error(owner, error);
                }
            }
            Outcome::CheckpointAwaited(step, error) => {
                if let Some(owner) =
                    self.scrubber
                        .confirm_error(&self.replicas, &step, context.now_ms())
                {
                    self.handle_file_error(owner, error);
                }
            }
            Outcome::ReadProbed {
                replica,
                is_unreadable,
            } => (self.read_prober).finish_read(context, &mut self.disk, replica, is_unreadable),
            Outcome::None => {}
        }
    }

    fn finish_worker_job(
        &mut self,
        group: RaftGroupId,
        id: ReplicaId,
        result: Result<(Box<Worker>, Box<WorkerOutput>)>,
    ) {
        let replica = self.replicas.wake_replica(group).ok();
        let Some(replica) = replica.filter(|replica| replica.id == id) else {
            if let Ok((worker, _)) = result {
                self.context.start_job(Task::DropWorker(group, worker));
            }
            return;
        };
        match replica.finish_job(&mut self.context, result) {
            Ok(result_file) => {
                // A replica's state may be old, so it never replaces the first linearizable read.
                if let Some(metadata) = self.sync.metadata().and(replica.metadata.clone()) {
                    self.adopt_metadata(&metadata);
                }
                if let Some(result) = result_file {
                    self.add_result(result);
                }
            }
            Err(error) => self.handle_replica_error(group, id, error),
        }
    }

    fn add_result(&mut self, result: ResultId) {
        self.results
            .add_result(&mut self.context, &mut self.state, &self.sync, result);
        if let Some(leader) = self
            .peers
            .find_leader(RaftGroupId::Metadata, self.context.now_ms())
        {
            self.peers.request_ping(leader);
        }
    }

    fn send_file_response(&mut self, caller: Caller, owner: FileOwner, response: Result<Response>) {
        let response = response.unwrap_or_else(|error| {
            self.handle_file_error(owner, error);
            Response::Failed(match owner {
                FileOwner::Result(result) if !self.results.contains(&result) => {
                    Unavailable::ResultMissing
                }
                _ => Unavailable::DiskError,
            })
        });
        self.context.send_response(caller, response);
    }

    fn handle_file_error(&mut self, owner: FileOwner, error: StorageError) {
        match owner {
            FileOwner::Replica(group, id) => self.handle_replica_error(group, id, error),
            FileOwner::Result(result) => {
                let group = RaftGroupId::Shard(result.epoch, result.shard);
                if self.results.handle_error(
                    &mut self.context,
                    &self.state,
                    &self.sync,
                    result,
                    error,
                ) && let Some(replica) = self.replicas.get_mut(&group)
                {
                    replica.request_reopen();
                }
            }
        }
    }

    /// Rebuilds the replica if `error` is damage, and stops the node for a later format. After an
    /// I/O error the replica retries by itself, and a read that keeps failing becomes damage.
    pub(super) fn handle_replica_error(
        &mut self,
        group: RaftGroupId,
        id: ReplicaId,
        error: StorageError,
    ) {
        let context = &mut self.context;
        match error {
            _ if !self.state.current.has_replica(group, id) => {}
            StorageError::Corrupt { .. } => {
                self.replicas
                    .rebuild_replica(context, &mut self.state, &self.sync, group, &error);
            }
            StorageError::Io { .. } => {
                self.read_prober.record_error(group, id, &error);
                self.disk.record_error(context, &error);
            }
            StorageError::UnsupportedVersion { .. } => {
                context.actions.push_front(Action::Stop(error))
            }
        }
    }
}
