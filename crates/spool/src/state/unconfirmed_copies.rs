//! Confirms the copies for which their writer has told of no receipt, usually because it has failed.
//!
//! Such a copy is delivered, so its retry must not be stored again. But a receipt needs two copies whose loss
//! would show. That holds once the journal is released. A retry need not wait for the takeover, because its
//! lookup makes this relay send the journal to the writer's other successor.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::context::{Context, Purpose};
use super::files::{DISCARD_DELAY_MS, FileState};
use super::peers::OWN_INDEX;
use super::shared_commits;
use crate::data::journal::read_commits;
use crate::data::receipts::Fingerprint;
use crate::data::{FileId, FilePrefix, Output};
use crate::message::{Operation, SharedCommit, encode_message};
use crate::replication::COMMIT_TIMEOUT_MS;

#[derive(Default)]
pub(crate) struct UnconfirmedCopies {
    /// The commits that are saved as copied, and since when each has been released.
    commits: Vec<(SharedCommit, Option<i64>)>,
    /// The transfers of the last [`COMMIT_TIMEOUT_MS`].
    transfers: BTreeMap<FileId, Transfer>,
}

struct Transfer {
    envelope_count: u32,
    /// This relay's copy was durable by then.
    start_ms: i64,
    /// Whether the receiver's witnesses cover its copy.
    is_witnessed: bool,
}

impl UnconfirmedCopies {
    pub fn add_commit(&mut self, commit: SharedCommit) {
        self.commits.push((commit, None));
    }

    /// Removes and returns the commits up to `prefix`.
    pub fn take_commits(&mut self, prefix: FilePrefix) -> Vec<SharedCommit> {
        let commits = (self.commits).extract_if(.., |(commit, _)| commit.is_within(prefix));
        commits.map(|(commit, _)| commit).collect()
    }
}

/// Starts to read the journal that has the upload, unless it is on its way to another relay already.
pub(crate) fn start_transfer(context: &mut Context, fingerprint: Fingerprint) -> Option<()> {
    let saved_commits = (context.unconfirmed_copies.commits.iter()).map(|(commit, _)| commit);
    let commit = shared_commits::iterate_recent_commits(context)
        .filter(|commit| !commit.is_writer)
        .chain(saved_commits)
        .find(|commit| commit.fingerprints.contains(&fingerprint));
    let FilePrefix { id, envelope_count } = commit?.prefix;
    let (file, transfers) = (
        context.files.get(id)?,
        &context.unconfirmed_copies.transfers,
    );
    if !matches!(file.state, FileState::Open | FileState::Complete)
        || !file.is_fully_counted
        || file.envelope_count < envelope_count
        || (transfers.get(&id)).is_some_and(|each| each.envelope_count >= envelope_count)
    {
        return None;
    }
    let (envelope_count, size_bytes) = (file.envelope_count, file.size_bytes);
    let transfer = Transfer {
        envelope_count,
        start_ms: context.now_ms(),
        is_witnessed: false,
    };
    context.unconfirmed_copies.transfers.insert(id, transfer);
    context.run_job(move |disk| Output::JournalRead {
        prefix: FilePrefix { id, envelope_count },
        pages: read_commits(disk, id, size_bytes),
    });
    Some(())
}

pub(super) fn send_journal(
    context: &mut Context,
    prefix: FilePrefix,
    pages: Option<Bytes>,
) -> Option<()> {
    // The first replica is the writer.
    let mut indexes = context
        .files
        .get(prefix.id)?
        .replicas
        .iter()
        .copied()
        .skip(1);
    let index = indexes.find(|&index| {
        index != OWN_INDEX
            && context.peers.neighbors().contains(&index)
            && context.peers[index].accepts_new_files(prefix.id.epoch)
    })?;
    // This relay and the writer know the fingerprints, and no denial applies to a stored commit.
    let uploads = shared_commits::name_uploads(context, index, Vec::new())?;
    let operation = Operation::AppendCommits {
        prefix,
        offset: 0,
        uploads,
    };
    context.call_peer(index, Purpose::Transfer(None), operation, &[pages?]);
    let operation = Operation::AwaitWitnesses(prefix);
    context.call_peer(index, Purpose::Transfer(Some(prefix)), operation, &[]);
    Some(())
}

/// Applies the answer to the request for the witnesses of `prefix`.
pub(super) fn finish_call(context: &mut Context, prefix: FilePrefix, response: Option<Bytes>) {
    if let Some(transfer) = context.unconfirmed_copies.transfers.get_mut(&prefix.id)
        && transfer.envelope_count == prefix.envelope_count
    {
        transfer.is_witnessed = response == Some(encode_message(&()));
    }
    confirm_transfers(context);
}

/// Confirms the copies that are on two relays by now, and forgets those of closed epochs.
pub(super) fn advance_copies(context: &mut Context) {
    let (now_ms, mut prefixes) = (context.now_ms(), Vec::new());
    let mut commits = std::mem::take(&mut context.unconfirmed_copies.commits);
    commits.retain_mut(|(SharedCommit { prefix, .. }, released_ms)| {
        if context.files.describe_file(prefix.id).released_count >= prefix.envelope_count {
            released_ms.get_or_insert(now_ms);
        }
        prefixes.extend(
            released_ms
                .filter(|&time_ms| are_holders_witnessed(context, time_ms))
                .map(|_| *prefix),
        );
        shared_commits::is_open(&context.record, prefix.id.epoch)
    });
    context.unconfirmed_copies.commits = commits;
    for prefix in prefixes {
        shared_commits::confirm_copies(context, prefix);
    }
    confirm_transfers(context);
    (context.unconfirmed_copies.transfers)
        .retain(|_, transfer| now_ms - transfer.start_ms < COMMIT_TIMEOUT_MS);
}

fn confirm_transfers(context: &mut Context) {
    let transfers = context
        .unconfirmed_copies
        .transfers
        .extract_if(.., |_, transfer| {
            transfer.is_witnessed && context.versions.covers_time(transfer.start_ms)
        });
    for (id, Transfer { envelope_count, .. }) in Vec::from_iter(transfers) {
        shared_commits::confirm_copies(context, FilePrefix { id, envelope_count });
    }
}

/// Returns whether a rollback would show at each relay that may hold a segment of the time `released_ms`.
fn are_holders_witnessed(context: &Context, released_ms: i64) -> bool {
    context.versions.covers_time(released_ms)
        && context.peers.iterate_neighbors().all(|peer| {
            let lag_ms = peer.witness_status.and_then(|status| status.lag_ms);
            peer.answered_ms < released_ms - 2 * DISCARD_DELAY_MS
                || lag_ms.is_some_and(|lag_ms| peer.answered_ms - i64::from(lag_ms) > released_ms)
        })
}
