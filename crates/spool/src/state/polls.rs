//! Asks each neighbor what it knows of this relay's files, and answers the same question.

use asterism_envelope::RelayRole;

use super::context::{Context, Purpose};
use super::files::FileState;
use super::peers::{OWN_INDEX, Peer};
use super::witnesses;
use crate::data::{FileId, FilePrefix};
use crate::message::{FileStatus, Operation, PeerStatus, PollResponse};

pub(super) fn send_polls(context: &mut Context) {
    let now_ms = context.now_ms();
    for index in context.peers.neighbors().to_vec() {
        if context.peers[index]
            .next_poll_ms
            .take_if(|time_ms| *time_ms <= now_ms)
            .is_some()
        {
            let files = context
                .files
                .iter()
                .filter(|(_, file)| file.state != FileState::Obsolete);
            let ids = Vec::from_iter(files.map(|(id, _)| id));
            context.call_peer(index, Purpose::Poll(ids.clone()), Operation::Poll(ids), &[]);
        }
    }
}

pub(super) fn answer_poll(
    context: &Context,
    sender_index: Option<usize>,
    ids: &[FileId],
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
                is_ready
                    && is_disk_checked(context)
                    && !witnesses::delays_restoration(context, peer)
                    && peer.ready_ms.is_some_and(has_copies)
            })
            .map(|peer| peer.status.instance_id),
        sender_disk: sender.and_then(|peer| record.peer_disks.get(&peer.name).copied()),
        files: ids.iter().map(|&id| describe_file(context, id)).collect(),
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

/// Applies the `response` to the poll about `ids` that was sent at `sent_ms`.
pub(super) fn handle_response(
    context: &mut Context,
    peer_index: usize,
    sent_ms: i64,
    ids: &[FileId],
    response: Option<PollResponse>,
) {
    let now_ms = context.now_ms();
    let peer = &mut context.peers[peer_index];
    peer.next_poll_ms = Some(sent_ms + context.settings.get_poll_interval_ms());
    peer.is_responsive = Some(response.is_some());
    let Some(response) = response else {
        return;
    };
    for (&id, &status) in ids.iter().zip(&response.files) {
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
    witnesses::handle_response(context, peer_index, &response);
    let own_disk = response.sender_disk;
    context.peers[peer_index].record_answer(response, sent_ms, now_ms);
    context.check_disk_version(own_disk);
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
    (context.record.is_synchronized || has_answers) && !witnesses::lacks_witness(context)
}
