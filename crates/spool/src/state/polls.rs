//! Asks each neighbor what it knows of this relay's files, and answers the same question.

use asterism_envelope::{DiskVersion, RelayRole};

use super::context::{Context, Purpose};
use super::files::FileState;
use super::peers::{OWN_INDEX, Peer};
use crate::data::{FileId, FilePrefix};
use crate::message::{FileStatus, Operation, PeerStatus, PollResponse};

const WITNESS_TIMEOUT_MS: i64 = 3000;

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
    // No peer takes a copy of an epoch that is stopped or whose key is lost, and that epoch is already marked.
    let has_copies = |time_ms| {
        !files
            .iter()
            .filter(|(id, _)| !record.get_epoch(id.epoch).is_undeliverable())
            .any(|(_, file)| file.stored_ms <= time_ms && file.lacks_copy(peers))
    };
    let epochs = record.epochs.keys().copied();
    PollResponse {
        status: PeerStatus {
            instance_id: context.instance_id,
            disk: DiskVersion {
                disk_id: record.disk.disk_id,
                version: context.saved_disk_version,
            },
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
                is_ready && is_disk_checked(context) && peer.ready_ms.is_some_and(has_copies)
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
    // A further start must still see that this neighbor has another disk.
    let keeps_disk_id = context.restart_witness_index == Some(peer_index)
        || (context.peers.neighbors().len() > 1 && find_only_witness(context) == Some(peer_index));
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
    let known_disk = context
        .record
        .peer_disks
        .entry(peer.name.clone())
        .or_insert(response.status.disk);
    let is_same_disk = known_disk.disk_id == response.status.disk.disk_id;
    if (is_same_disk || !keeps_disk_id) && !known_disk.is_after(response.status.disk) {
        *known_disk = response.status.disk;
    }
    (context.restart_witness_index).take_if(|index| *index == peer_index && is_same_disk);
    let own_disk = response.sender_disk;
    peer.record_answer(response, sent_ms, now_ms);
    let max_lag = match can_witness(context, &context.peers[peer_index]) {
        true => u64::MAX,
        false => 0,
    };
    context.check_disk_version(own_disk, max_lag);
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
    (context.record.is_synchronized || has_answers) && !lacks_witness(context)
}

/// Returns false while a new version would replace the one by which a collector can be a witness. A
/// neighbor that has returned takes copies, so it needs new versions.
pub(super) fn may_advance_version(context: &Context) -> bool {
    let awaits_collector = context.restart_witness_index.is_some_and(|witness_index| {
        let mut indexes = context.peers.neighbors().iter();
        !have_collectors_answered(context)
            && indexes.all(|&index| index == witness_index || !context.peers[index].is_reachable())
    });
    is_disk_checked(context) && !awaits_collector
}

fn have_collectors_answered(context: &Context) -> bool {
    (context.lease).is_some_and(|lease| lease.renewed_ms - lease.start_ms >= WITNESS_TIMEOUT_MS)
}

/// Returns false if `peer` was down at the disk's last save. Later uploads with another neighbor then
/// left no trace on it.
fn can_witness(context: &Context, peer: &Peer) -> bool {
    if let Some(index) = context.restart_witness_index {
        return context.peers[index].name == peer.name;
    }
    context.peers.neighbors().len() == 1 || !context.record.outage_ids.contains_key(&peer.name)
}

/// If the disk may be old and only one neighbor can witness it, returns the index of that neighbor.
fn find_only_witness(context: &Context) -> Option<usize> {
    let is_unwitnessed = context.unwitnessed_version.is_some() && !context.record.is_synchronized;
    let mut indexes = (context.peers.neighbors().iter().copied())
        .filter(|&index| is_unwitnessed && can_witness(context, &context.peers[index]));
    let index = indexes.next().filter(|_| indexes.next().is_none());
    index.or(context.restart_witness_index)
}

/// Returns whether that neighbor has lost its record of the disk.
pub(super) fn lacks_witness(context: &Context) -> bool {
    find_only_witness(context).is_some_and(|index| {
        let Peer { name, status, .. } = &context.peers[index];
        // Among several neighbors, one without a record may only have joined recently.
        let has_other_disk = (context.record.peer_disks.get(name))
            .is_some_and(|disk| disk.disk_id != status.disk.disk_id);
        status.is_ready && (has_other_disk || context.peers.neighbors().len() == 1)
    })
}

/// Counts such a disk as old once every running collector has had the time to answer.
pub(super) fn check_witnesses(context: &mut Context) {
    if lacks_witness(context) && have_collectors_answered(context) {
        tracing::error!("no peer or collector can show that the spool is not an old copy");
        context.replace_disk_id();
    }
}
