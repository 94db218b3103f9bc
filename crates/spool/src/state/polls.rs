//! Asks each neighbor what it knows of this relay's files, and answers the same question.

use asterism_envelope::RelayRole;
use bytes::Bytes;
use rand::RngExt;

use super::context::{Context, Purpose};
use super::files::FileState;
use super::peers::{OWN_INDEX, Peer};
use super::poll_lists::{FileStatuses, PollLists, add_statuses};
use super::{shared_commits, witnesses};
use crate::data::{FileId, FilePrefix};
use crate::message::{
    FileChanges, FileStatus, ListChanges, NEEDS_LIST, Operation, PeerStatus, PollExtension,
    PollResponse, WitnessStatus, decode_poll_response, encode_poll_response,
};

#[derive(Default)]
pub(super) struct Polls {
    lists: PollLists,
}

impl Polls {
    pub fn send_polls(&mut self, context: &mut Context) {
        let now_ms = context.now_ms();
        self.lists.retain_neighbors(context.peers.neighbors());
        for index in context.peers.neighbors().to_vec() {
            let next_poll_ms = &mut context.peers[index].next_poll_ms;
            if next_poll_ms.take_if(|time_ms| *time_ms <= now_ms).is_some() {
                self.send_poll(context, index);
            }
        }
    }

    pub fn send_poll(&mut self, context: &mut Context, peer_index: usize) {
        let files = (context.files.iter()).filter(|(_, file)| file.state != FileState::Obsolete);
        let ids = files.map(|(id, _)| id).collect();
        let (operation, files) = self.lists.create_request(peer_index, ids);
        context.call_peer(peer_index, Purpose::Poll(files), operation, &[]);
        let has_operation = context.peers[peer_index].extension.is_some();
        let files = (context.files.iter()).filter(|(_, file)| has_operation && file.lacks_count());
        for (id, size_bytes) in Vec::from_iter(files.map(|(id, file)| (id, file.size_bytes))) {
            let operation = Operation::CountEnvelopes { id, size_bytes };
            context.call_peer(peer_index, Purpose::EnvelopeCount(id), operation, &[]);
        }
    }

    pub fn answer_poll(
        &mut self,
        context: &mut Context,
        sender_index: Option<usize>,
        ids: Vec<FileId>,
        confirmation_ms: Option<u32>,
    ) -> Bytes {
        let mut files = add_statuses(ids);
        update_statuses(context, &mut files);
        let statuses = files.iter().map(|&(_, status)| status).collect();
        let response = create_response(context, sender_index, statuses);
        let list_changes = self.keep_list(context, sender_index, files, Vec::new());
        encode_answer(
            context,
            sender_index,
            &response,
            list_changes,
            confirmation_ms,
        )
    }

    pub fn answer_changes(
        &mut self,
        context: &mut Context,
        sender_index: Option<usize>,
        changes: FileChanges,
        confirmation_ms: Option<u32>,
    ) -> Bytes {
        let files = sender_index.and_then(|index| self.lists.resolve_request(index, changes));
        let Some(mut files) = files else {
            return NEEDS_LIST;
        };
        let statuses = update_statuses(context, &mut files);
        let response = create_response(context, sender_index, Vec::new());
        let list_changes = self.keep_list(context, sender_index, files, statuses);
        encode_answer(
            context,
            sender_index,
            &response,
            list_changes,
            confirmation_ms,
        )
    }

    fn keep_list(
        &mut self,
        context: &mut Context,
        sender_index: Option<usize>,
        files: FileStatuses,
        statuses: Vec<(usize, FileStatus)>,
    ) -> Option<ListChanges> {
        let (index, list_id) = (sender_index?, context.rng.random());
        self.lists.record_answer(index, list_id, files);
        Some(ListChanges { list_id, statuses })
    }

    /// Applies the `answer` to the poll about `files` that was sent at `sent_ms`.
    pub fn handle_response(
        &mut self,
        context: &mut Context,
        peer_index: usize,
        sent_ms: i64,
        mut files: FileStatuses,
        answer: Option<Bytes>,
    ) {
        // A relay of another cluster would deliver the copies there, and release them here.
        let answer = (answer.as_ref().and_then(decode_poll_response)).filter(|(.., extension)| {
            let peer_id = extension.as_ref().and_then(|each| each.cluster_id);
            (peer_id.zip(context.record.cluster_id)).is_none_or(|(id, own_id)| id == own_id)
        });
        let peer = &mut context.peers[peer_index];
        peer.next_poll_ms = Some(sent_ms + context.settings.get_poll_interval_ms());
        peer.is_responsive = Some(answer.is_some());
        let Some((response, mut extension)) = answer else {
            return;
        };
        for (file, &status) in files.iter_mut().zip(&response.files) {
            file.1 = status;
        }
        if let Some(extension) = &mut extension {
            (context.clock).record_peer_time(peer_index, extension.unix_ms, context.now);
            if let Some(changes) = extension.list_changes.take() {
                self.lists.apply_changes(peer_index, &mut files, &changes);
            }
        }
        context.peers[peer_index].extension = extension;
        apply_response(context, peer_index, sent_ms, files, response);
        shared_commits::handle_poll_answer(context, peer_index);
    }
}

fn encode_answer(
    context: &Context,
    sender_index: Option<usize>,
    response: &PollResponse,
    list_changes: Option<ListChanges>,
    confirmation_ms: Option<u32>,
) -> Bytes {
    let extension = PollExtension {
        confirmation_ms,
        unix_ms: context.now.unix_ms,
        list_changes,
        cluster_id: context.record.cluster_id,
        fingerprints: Some(shared_commits::create_status(context, sender_index)),
        witness_status: Some(WitnessStatus {
            is_verified: context.witnesses.is_verified,
            is_synchronized: context.record.is_synchronized,
            lag_ms: context.versions.measure_lag_ms(context.now_ms()),
        }),
    };
    encode_poll_response(response, &extension)
}

/// Gives `files` their current statuses, and returns those that have changed, with their indexes.
fn update_statuses(context: &Context, files: &mut FileStatuses) -> Vec<(usize, FileStatus)> {
    let changes = files
        .iter_mut()
        .enumerate()
        .filter_map(|(index, (id, status))| {
            let previous_status = std::mem::replace(status, describe_file(context, *id));
            (*status != previous_status).then_some((index, *status))
        });
    changes.collect()
}

fn create_response(
    context: &Context,
    sender_index: Option<usize>,
    statuses: Vec<FileStatus>,
) -> PollResponse {
    let Context {
        record,
        files,
        peers,
        ..
    } = context;
    let is_ready = is_ready(context);
    let sender = sender_index.map(|index| &peers[index]);
    let has_copies = |time_ms| {
        !files
            .iter()
            .any(|(id, file)| file.stored_ms <= time_ms && context.needs_copy(id, file))
    };
    let epochs = record.epochs.keys().copied();
    PollResponse {
        status: PeerStatus {
            instance_id: context.instance_id,
            disk: context.get_published_disk(),
            is_ready,
            is_leaving: peers[OWN_INDEX].status.is_leaving,
            can_deliver: peers[OWN_INDEX].status.can_deliver,
            has_space: !context.is_full() && context.disk.find_failure(context.now_ms()).is_none(),
            is_disk_slow: context.disk.is_slow(),
            reaches_all_peers: peers.iterate_neighbors().all(Peer::is_reachable),
            accepted_epochs: epochs
                .filter(|&epoch| sender.is_some() && record.check_copy(epoch).is_ok())
                .collect(),
        },
        replicated_instance_id: sender
            .filter(|peer| {
                // If a peer that has lost data counted as restored, the cluster would see this relay's
                // rollback as a separate, harmless loss.
                let has_no_loss = peer.witness_status.is_some_and(|each| each.is_synchronized);
                is_ready
                    && is_disk_checked(context)
                    && (context.witnesses.is_verified || has_no_loss)
                    && peer.ready_ms.is_some_and(has_copies)
            })
            .map(|peer| peer.status.instance_id),
        sender_disk: sender.and_then(|peer| record.peer_disks.get(&peer.name).copied()),
        files: statuses,
    }
}

/// Once the cluster has committed the loss of an epoch's key, its files count as absent. Otherwise a
/// peer that never knew that key would wait for this relay to deliver them, and delay the close.
fn describe_file(context: &Context, id: FileId) -> FileStatus {
    let record = context.record.get_epoch(id.epoch);
    let mut status = context.files.describe_file(id);
    // The segment that replaces the file has no other copy, and a hung disk may never yield it.
    if context.files.is_replaced(id) && context.is_disk_hung() {
        (status.held_count, status.is_claimed) = (0, false);
    }
    if record.is_undeliverable() && record.is_incomplete {
        (status.held_count, status.is_claimed) = (0, false);
    }
    status
}

fn apply_response(
    context: &mut Context,
    peer_index: usize,
    sent_ms: i64,
    files: FileStatuses,
    response: PollResponse,
) {
    let now_ms = context.now_ms();
    for (id, status) in files {
        if let Some(file) = context.files.get_mut(id) {
            file.record_answer(peer_index, status, sent_ms);
        }
        context.files.release_prefix(
            FilePrefix {
                id,
                envelope_count: status.released_count,
            },
            now_ms,
        );
        context.files.release_inputs(id, now_ms);
    }
    let (name, peer_disk) = (&context.peers[peer_index].name, response.status.disk);
    if !(context.record.peer_disks.get(name)).is_some_and(|disk| disk.is_after(peer_disk)) {
        context.record.peer_disks.insert(name.clone(), peer_disk);
    }
    let own_disk = response.sender_disk;
    context.peers[peer_index].record_answer(response, sent_ms, now_ms);
    context.check_disk_version(own_disk);
    witnesses::verify_disk(context);
}

/// Returns whether the peers can rely on this relay's answers about its files.
pub(super) fn is_ready(context: &Context) -> bool {
    context.record.get_role() != RelayRole::Joining
        && context
            .files
            .iter()
            .all(|(_, file)| file.state != FileState::Unverified)
}

/// Returns whether a collector and every reachable peer could have shown that the disk is old.
pub(super) fn is_disk_checked(context: &Context) -> bool {
    let mut neighbors = context.peers.iterate_neighbors();
    let has_answers =
        context.record.membership.is_some() && neighbors.all(|peer| peer.is_responsive.is_some());
    has_answers || (context.record.is_synchronized && context.witnesses.is_verified)
}
