//! Serves snapshots and result files to the peers that download them.
//!
//! The files of a transfer stay pinned or open, so later checkpoints may replace them meanwhile.
//! Each chunk is verified as it is read, so damage is never copied.

use std::collections::BTreeMap;

use asterism_cluster_api::Unavailable;

use super::ResultStore;
use crate::context::Context;
use crate::ids::RaftGroupId;
use crate::job::{FileOwner, FileRange, OpenedFiles, Task, UploadFiles};
use crate::message::{Caller, TransferOffer};
use crate::metadata::ResultId;
use crate::replica::ReplicaSet;

const IDLE_TIMEOUT_MS: u64 = 30_000;

#[derive(Default)]
pub(crate) struct Uploader {
    transfers: BTreeMap<u64, Transfer>,
}

struct Transfer {
    owner: FileOwner,
    files: UploadFiles,
    file_sizes: Vec<u64>,
    last_used_ms: u64,
}

impl Uploader {
    pub fn open_snapshot(
        context: &mut Context,
        replicas: &mut ReplicaSet,
        caller: Caller,
        group: RaftGroupId,
    ) -> Result<(), Unavailable> {
        let replica = (replicas.get_mut(&group))
            .filter(|replica| replica.is_active() && replica.has_member(caller.node))
            .ok_or(Unavailable::NotReady)?;
        if !replica.poll_snapshot() {
            return Err(Unavailable::NotReady);
        }
        let (directory, files) = (replica.directory.clone(), replica.shard_files.clone());
        context.start_job(Task::OpenSnapshot(
            caller, group, replica.id, directory, files,
        ));
        Ok(())
    }

    pub fn open_result(
        context: &mut Context,
        results: &ResultStore,
        caller: Caller,
        result: ResultId,
    ) -> Result<(), Unavailable> {
        if !results.contains(&result) {
            return Err(Unavailable::ResultMissing);
        }
        context.start_job(Task::OpenResult(caller, result));
        Ok(())
    }

    pub fn create_offer(
        &mut self,
        context: &mut Context,
        owner: FileOwner,
        opened: OpenedFiles,
        is_receiver_redundant: bool,
    ) -> TransferOffer {
        let offer = TransferOffer {
            transfer_id: context.calls.allocate_id(),
            file_sizes: opened.file_sizes.clone(),
            checkpoint: opened.checkpoint,
            is_receiver_redundant,
        };
        let transfer = Transfer {
            owner,
            files: opened.files,
            file_sizes: opened.file_sizes,
            last_used_ms: context.now_ms(),
        };
        self.transfers.insert(offer.transfer_id, transfer);
        offer
    }

    /// Returns `None` if the transfer, the file or the offset does not exist.
    pub fn read_chunk(
        &mut self,
        context: &mut Context,
        caller: Caller,
        transfer_id: u64,
        file_index: usize,
        offset: u64,
        max_bytes: u64,
    ) -> Option<()> {
        let transfer = self.transfers.get_mut(&transfer_id)?;
        transfer.last_used_ms = context.now_ms();
        let size_bytes = (transfer.file_sizes.get(file_index)?.checked_sub(offset)?)
            .min(max_bytes)
            .min(context.tuning.transfer_chunk_bytes);
        let range = FileRange {
            files: transfer.files.clone(),
            file_index,
            offset,
            size_bytes,
        };
        context.start_job(Task::ReadChunk(caller, transfer.owner, range));
        Some(())
    }

    pub fn handle_tick(&mut self, context: &mut Context, replicas: &ReplicaSet) {
        // An open handle would keep the data of a removed replica on disk.
        let is_expired = |transfer: &Transfer| {
            context.now_ms() >= transfer.last_used_ms + IDLE_TIMEOUT_MS
                || matches!(transfer.owner, FileOwner::Replica(group, _) if !replicas.contains_key(&group))
        };
        let expired = self
            .transfers
            .extract_if(.., |_, transfer| is_expired(transfer));
        for (_, transfer) in Vec::from_iter(expired) {
            context.start_job(Task::CloseFiles(transfer.files));
        }
    }
}
