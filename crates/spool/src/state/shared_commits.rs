//! Keeps the fingerprints of each commit known to both of its holders, also across their restarts.
//!
//! Fingerprints reach the disk some seconds after their commit, because a further fsync would delay each
//! receipt. Until the other holder has saved them, a relay keeps them in a log in memory. A new process
//! recovers the logs of all its neighbors, together with its own last [`Coverage`].
//!
//! A process can deny only the uploads after its own start if a neighbor has restarted at the same time or
//! does not answer, or if its disk or its neighbors have changed.

use std::collections::{BTreeMap, VecDeque};

use asterism_envelope::RelayRole;
use asterism_protocol::Epoch;
use bytes::Bytes;

use super::context::{Context, Purpose};
use super::receipts::{LIFETIME_MS, MAX_CLOCK_ERROR_MS};
use crate::data::receipts::{Fingerprint, ReceiptKind};
use crate::data::record::Record;
use crate::data::{FileId, FilePrefix};
use crate::message::{
    AppendedUploads, CommitUploads, Coverage, FingerprintStatus, Operation, RecoveredCommits,
    SharedCommit, decode_message, encode_message,
};
use crate::replication::Answer;
use crate::{Now, Refusal};

/// A copy whose writer has told of no receipt by this age is saved as [`ReceiptKind::Copied`].
const CONFIRMATION_TIMEOUT_MS: i64 = 3000;
/// A relay whose last save began earlier tells its neighbors to keep their logs.
const MAX_SAVE_AGE_MS: i64 = 3000;
/// A commit leaves the log once the neighbor has answered polls for this long, each with its saves on
/// time. It exceeds the sum of the two times above and the timeout of a commit.
const RETENTION_MS: i64 = 15_000;
/// A writer names a confirmed commit in its answers for this long.
const ANNOUNCEMENT_MS: i64 = 8000;
/// Limit on the fingerprints of one log, which is 4.5 MiB.
const MAX_FINGERPRINT_COUNT: usize = 1 << 19;
/// A time before every upload that a relay remembers.
const DISTANT_PAST_MS: i64 = -2 * LIFETIME_MS;

pub(crate) struct SharedCommits {
    process_id: u64,
    start_ms: i64,
    /// By peer index.
    logs: BTreeMap<usize, CommitLog>,
    /// Whether this is the relay's first process, so that no earlier upload can be missing.
    is_first_process: bool,
    /// The disk ID with which it has recovered the logs of all neighbors.
    recovered_disk_id: Option<u64>,
    /// The [`Coverage::start_ms`] of the earlier processes, which is `start_ms` until the recovery.
    recovered_start_ms: i64,
    /// When this process last lost its knowledge of earlier uploads.
    gap_ms: i64,
    /// When it last stored a copy without fingerprints.
    unnamed_copy_ms: i64,
    removal_ms: i64,
    /// The Unix time minus the monotonic time at the last tick.
    clock_offset_ms: i64,
}

#[derive(Default)]
struct CommitLog {
    entries: VecDeque<LogEntry>,
    fingerprint_count: usize,
    /// The entries from here on still wait for their confirmation. No other structure has them.
    first_unrecorded_index: usize,
    /// The number of the neighbor's answers with [`FingerprintStatus::is_saved`].
    answer_count: i64,
    /// The value of `answer_count` in the last entry that was dropped for lack of space.
    dropped_answer_count: Option<i64>,
    /// The neighbor's last one, by this relay's clock.
    peer_coverage: Option<Coverage>,
    /// That of the neighbor's last recovery.
    peer_process_id: Option<u64>,
    recovery: Recovery,
}

struct LogEntry {
    commit: SharedCommit,
    added_ms: i64,
    /// The value of [`CommitLog::answer_count`] at `added_ms`.
    answer_count: i64,
}

/// The state of this process's request for the neighbor's log.
#[derive(Clone, Copy, Default)]
enum Recovery {
    #[default]
    Pending,
    Running,
    /// With what the neighbor has kept of this relay, by this relay's clock.
    Finished(Option<Coverage>),
}

impl SharedCommits {
    pub fn new(process_id: u64, record: &Record, now: Now) -> Self {
        Self {
            process_id,
            start_ms: now.monotonic_ms as i64,
            logs: BTreeMap::new(),
            is_first_process: record.disk.version == 0,
            recovered_disk_id: None,
            recovered_start_ms: now.monotonic_ms as i64,
            gap_ms: DISTANT_PAST_MS,
            unnamed_copy_ms: DISTANT_PAST_MS,
            removal_ms: DISTANT_PAST_MS,
            clock_offset_ms: now.get_offset_ms(),
        }
    }

    /// Records that this relay has given the receipts of its journal up to `prefix`.
    pub fn confirm_prefix(&mut self, prefix: FilePrefix) {
        for log in self.logs.values_mut() {
            let commits = log.entries.iter_mut().rev().map(|entry| &mut entry.commit);
            let commits = commits.filter(|commit| commit.is_within(prefix));
            for commit in commits.take_while(|commit| !commit.is_confirmed) {
                commit.is_confirmed = true;
            }
        }
    }

    /// Returns whether an append with `process_ids` may be from a process that has ended, whose successor
    /// has already recovered the log without it.
    pub fn is_fenced(&self, sender_index: usize, process_ids: [u64; 2]) -> bool {
        let log = self.logs.get(&sender_index);
        (log.and_then(|log| log.peer_process_id)).is_some_and(|id| !process_ids.contains(&id))
    }

    /// A removed relay counts as the one that a lookup may miss, so the lookup cannot tolerate a second.
    pub fn record_removal(&mut self, time_ms: i64) {
        self.gap_ms = self.gap_ms.max(self.removal_ms.min(time_ms));
        self.removal_ms = self.removal_ms.max(time_ms);
        // It may have had this relay's last commits.
        if self.recovered_disk_id.is_none() && !self.is_first_process {
            self.gap_ms = self.gap_ms.max(self.start_ms);
        }
    }

    pub fn has_removal_since(&self, time_ms: i64) -> bool {
        self.removal_ms >= time_ms
    }
}

impl CommitLog {
    fn push_commit(&mut self, commit: SharedCommit, now_ms: i64) {
        self.fingerprint_count += commit.fingerprints.len();
        self.entries.push_back(LogEntry {
            commit,
            added_ms: now_ms,
            answer_count: self.answer_count,
        });
    }

    /// Drops the entries up to `max_answer_count`, and those beyond the limit of the size.
    fn drop_entries(&mut self, max_answer_count: i64) {
        while self.first_unrecorded_index > 0
            && let Some(entry) = self.entries.pop_front_if(|entry| {
                entry.answer_count <= max_answer_count
                    || self.fingerprint_count > MAX_FINGERPRINT_COUNT
            })
        {
            self.first_unrecorded_index -= 1;
            self.fingerprint_count -= entry.commit.fingerprints.len();
            self.dropped_answer_count = Some(entry.answer_count);
        }
        (self.dropped_answer_count).take_if(|count| *count <= max_answer_count);
    }
}

impl SharedCommit {
    pub fn is_within(&self, prefix: FilePrefix) -> bool {
        self.prefix.id == prefix.id && self.prefix.envelope_count <= prefix.envelope_count
    }

    fn is_unconfirmed_copy(&self) -> bool {
        !self.is_writer && !self.is_confirmed
    }
}

impl Coverage {
    fn shift_by(self, offset_ms: i64) -> Self {
        let shift_time = |time_ms: i64| time_ms.saturating_add(offset_ms).max(DISTANT_PAST_MS);
        Self {
            start_ms: shift_time(self.start_ms),
            removal_ms: shift_time(self.removal_ms),
            ..self
        }
    }
}

/// Records a commit of the journal `id` that this relay sends to a peer, or starts to store for it.
pub(crate) fn record_commit(
    context: &mut Context,
    peer_index: usize,
    id: FileId,
    uploads: &CommitUploads,
    is_writer: bool,
) {
    let (now_ms, envelope_count) = (context.now_ms(), uploads.envelope_count);
    let commit = SharedCommit {
        prefix: FilePrefix { id, envelope_count },
        fingerprints: uploads.uploads.iter().map(|upload| upload.0).collect(),
        is_writer,
        is_confirmed: false,
    };
    (context.shared_commits.logs.entry(peer_index).or_default()).push_commit(commit, now_ms);
}

/// Adds `fingerprints` to the receipts, unless their files would outlast the deletion of `epoch`.
pub(crate) fn record_fingerprints(
    context: &mut Context,
    kind: ReceiptKind,
    epoch: Epoch,
    fingerprints: &[Fingerprint],
) {
    if is_open(&context.record, epoch) && !context.has_handed_over_files() {
        for &fingerprint in fingerprints {
            context
                .receipts
                .insert_fingerprint(kind, epoch, fingerprint);
        }
    }
}

/// Returns the part of an append that names `commits`, unless the peer is of an earlier release.
pub(crate) fn name_uploads(
    context: &Context,
    peer_index: usize,
    commits: Vec<CommitUploads>,
) -> Option<AppendedUploads> {
    let status = context.peers[peer_index].get_fingerprint_status()?;
    Some(AppendedUploads {
        process_ids: [context.shared_commits.process_id, status.sender_process_id],
        commits,
    })
}

/// Records that the uploads of a peer's journal up to `prefix` have a receipt, or may get one.
pub(super) fn confirm_copies(context: &mut Context, prefix: FilePrefix) {
    let mut commits = context.unconfirmed_copies.take_commits(prefix);
    for log in context.shared_commits.logs.values_mut() {
        for (index, LogEntry { commit, .. }) in log.entries.iter_mut().enumerate() {
            if commit.is_unconfirmed_copy() && commit.is_within(prefix) {
                commit.is_confirmed = true;
                commits.extend((index >= log.first_unrecorded_index).then(|| commit.clone()));
            }
        }
    }
    for commit in commits {
        record_fingerprints(
            context,
            ReceiptKind::Confirmed,
            prefix.id.epoch,
            &commit.fingerprints,
        );
    }
}

/// Iterates over the commits of the last seconds that have no confirmation yet.
pub(super) fn iterate_recent_commits(context: &Context) -> impl Iterator<Item = &SharedCommit> {
    let logs = context.shared_commits.logs.values();
    let entries = logs.flat_map(|log| log.entries.range(log.first_unrecorded_index..));
    (entries.map(|entry| &entry.commit)).filter(|commit| !commit.is_confirmed)
}

/// Returns whether this relay has stored a copy of the upload before it knew of a receipt.
pub(crate) fn has_copy(context: &Context, fingerprint: Fingerprint) -> bool {
    (context.receipts).has_fingerprint(ReceiptKind::Copied, fingerprint)
        || iterate_recent_commits(context)
            .any(|commit| !commit.is_writer && commit.fingerprints.contains(&fingerprint))
}

/// Returns whether a successor may have stored the upload for this relay, which has given no receipt.
pub(crate) fn has_offer(context: &Context, fingerprint: Fingerprint) -> bool {
    (context.receipts).has_fingerprint(ReceiptKind::Offered, fingerprint)
        || context.failed_offers.has_upload(fingerprint)
        || iterate_recent_commits(context)
            .any(|commit| commit.is_writer && commit.fingerprints.contains(&fingerprint))
}

/// Returns whether this relay knows all uploads that it has sent to a successor since `time_ms`.
pub(crate) fn knows_writes_since(context: &Context, time_ms: i64) -> bool {
    let shared = &context.shared_commits;
    time_ms > get_coverage_start_ms(context)
        && (shared.recovered_disk_id).is_none_or(|id| id == context.record.disk.disk_id)
}

/// Returns whether this relay has seen the fingerprints of all copies since `time_ms`, and will see them.
pub(crate) fn knows_copies_since(context: &Context, time_ms: i64) -> bool {
    knows_writes_since(context, time_ms)
        && time_ms > context.shared_commits.unnamed_copy_ms
        && (context.peers.neighbors().iter()).all(|&index| sends_fingerprints(context, index))
}

/// Returns false for a copy without fingerprints from a peer that this relay's denials rely on.
pub(crate) fn try_accept_unnamed_uploads(context: &mut Context, sender_index: usize) -> bool {
    let is_accepted = !sends_fingerprints(context, sender_index);
    if is_accepted {
        context.shared_commits.unnamed_copy_ms = context.now_ms();
    }
    is_accepted
}

/// Records the copies that have waited for their confirmation, and the events that end the coverage.
pub(super) fn advance_logs(context: &mut Context) {
    let (now_ms, disk_id) = (context.now_ms(), context.record.disk.disk_id);
    let retained_count = RETENTION_MS / context.settings.get_poll_interval_ms();
    let mut logs = std::mem::take(&mut context.shared_commits.logs);
    logs.retain(|index, log| {
        while let Some(LogEntry {
            commit, added_ms, ..
        }) = log.entries.get(log.first_unrecorded_index)
            && now_ms - added_ms >= CONFIRMATION_TIMEOUT_MS
        {
            if commit.is_unconfirmed_copy() {
                let epoch = commit.prefix.id.epoch;
                record_fingerprints(context, ReceiptKind::Copied, epoch, &commit.fingerprints);
                context.unconfirmed_copies.add_commit(commit.clone());
            } else if !commit.is_confirmed {
                (context.failed_offers).add_offer(*index, commit.clone(), *added_ms);
            }
            log.first_unrecorded_index += 1;
        }
        log.drop_entries(log.answer_count - retained_count);
        context.peers.neighbors().contains(index) || log.first_unrecorded_index < log.entries.len()
    });
    context.shared_commits.logs = logs;
    complete_recovery(context);
    // A clock that is corrected before the first vote shows only by its step.
    let offset_ms = context.now.get_offset_ms();
    let other_offsets_ms = [
        context.clock.get_median_offset_ms(context.now),
        std::mem::replace(&mut context.shared_commits.clock_offset_ms, offset_ms),
    ];
    let is_clock_wrong = (other_offsets_ms.iter())
        .any(|other_ms| other_ms.abs_diff(offset_ms) > MAX_CLOCK_ERROR_MS as u64);
    let shared = &mut context.shared_commits;
    let previous_id = (shared.recovered_disk_id.as_mut()).map(|id| std::mem::replace(id, disk_id));
    if previous_id.is_some_and(|id| id != disk_id) || is_clock_wrong {
        shared.gap_ms = now_ms;
    }
}

pub(super) fn create_status(context: &Context, sender_index: Option<usize>) -> FingerprintStatus {
    let (shared, now_ms) = (&context.shared_commits, context.now_ms());
    let log = sender_index.and_then(|index| shared.logs.get(&index));
    let recent_entries = (log.iter().flat_map(|log| log.entries.iter().rev()))
        .take_while(|entry| now_ms - entry.added_ms < ANNOUNCEMENT_MS);
    let mut prefixes = BTreeMap::new();
    for LogEntry { commit, .. } in recent_entries {
        if commit.is_writer && commit.is_confirmed {
            prefixes.entry(commit.prefix.id).or_insert(commit.prefix);
        }
    }
    let coverage = Coverage {
        start_ms: get_coverage_start_ms(context).max(shared.unnamed_copy_ms),
        removal_ms: shared.removal_ms,
        context_hash: hash_context(context),
    };
    FingerprintStatus {
        sender_process_id: log.and_then(|log| log.peer_process_id).unwrap_or(0),
        is_saved: now_ms - context.receipts.saved_ms <= MAX_SAVE_AGE_MS
            && log.is_some_and(|log| matches!(log.recovery, Recovery::Finished(_)))
            && sender_index.is_some_and(|index| !context.failed_offers.has_offers_to(index)),
        coverage: (shared.recovered_disk_id == Some(context.record.disk.disk_id))
            .then(|| coverage.shift_by(-now_ms)),
        confirmed_prefixes: prefixes.into_values().collect(),
    }
}

/// Runs after the answer of the neighbor at `peer_index` has been applied to `context`.
pub(super) fn handle_poll_answer(context: &mut Context, peer_index: usize) {
    let Some(status) = context.peers[peer_index].get_fingerprint_status().cloned() else {
        context
            .shared_commits
            .logs
            .entry(peer_index)
            .or_default()
            .answer_count += 1;
        return;
    };
    context.receipts.are_peers_upgraded |= !context.peers.neighbors().is_empty()
        && (context.peers.iterate_neighbors()).all(|peer| peer.get_fingerprint_status().is_some());
    let mut log = (context.shared_commits.logs.remove(&peer_index)).unwrap_or_default();
    if status.is_saved {
        log.answer_count += 1;
        let coverage = status.coverage.map(|own| own.shift_by(context.now_ms()));
        // Until then the log lacks the neighbor's commits from before this process, and the recovery may
        // reach only a later process of the neighbor.
        if let Recovery::Finished(_) = log.recovery {
            log.peer_coverage = coverage.or(log.peer_coverage);
        }
    }
    if let Recovery::Pending = log.recovery {
        log.recovery = Recovery::Running;
        let process_id = context.shared_commits.process_id;
        let operation = Operation::RecoverCommits { process_id };
        context.call_peer(peer_index, Purpose::Recovery, operation, &[]);
    }
    context.shared_commits.logs.insert(peer_index, log);
    for prefix in status.confirmed_prefixes {
        confirm_copies(context, prefix);
    }
}

pub(super) fn answer_recovery(
    context: &mut Context,
    sender_index: Option<usize>,
    process_id: u64,
) -> Answer {
    let (index, now_ms) = (sender_index.ok_or(Refusal::NotMember)?, context.now_ms());
    let log = context.shared_commits.logs.entry(index).or_default();
    log.peer_process_id = Some(process_id);
    let is_complete =
        matches!(log.recovery, Recovery::Finished(_)) && log.dropped_answer_count.is_none();
    Ok(Some(encode_message(&RecoveredCommits {
        denials: context.denials.list_ballots(),
        commits: log
            .entries
            .iter()
            .map(|entry| entry.commit.clone())
            .collect(),
        coverage: (log.peer_coverage.filter(|_| is_complete)).map(|own| own.shift_by(-now_ms)),
    })))
}

pub(super) fn finish_recovery(context: &mut Context, peer_index: usize, response: Option<Bytes>) {
    let (answer, now_ms) = (
        response.and_then(|bytes| decode_message::<RecoveredCommits>(&bytes).ok()),
        context.now_ms(),
    );
    let mut log = (context.shared_commits.logs.remove(&peer_index)).unwrap_or_default();
    log.recovery = Recovery::Pending;
    if let Some((
        RecoveredCommits {
            commits,
            coverage,
            denials,
        },
        _,
    )) = answer
    {
        for (fingerprint, ballot) in denials {
            context
                .denials
                .try_raise_ballot(fingerprint, ballot, now_ms);
        }
        log.recovery = Recovery::Finished(coverage.map(|own| own.shift_by(now_ms)));
        for mut commit in commits {
            commit.is_writer = !commit.is_writer;
            if recover_commit(context, &commit) {
                log.push_commit(commit, now_ms);
            }
        }
    }
    context.shared_commits.logs.insert(peer_index, log);
    complete_recovery(context);
}

/// Adds the uploads of `commit` to the receipts, and returns true, unless it has never arrived here.
fn recover_commit(context: &mut Context, commit: &SharedCommit) -> bool {
    // A start keeps each tombstone for a minute.
    let has_tombstones = context.now_ms() - context.shared_commits.start_ms < RETENTION_MS;
    let kind = match (commit.is_confirmed, commit.is_writer) {
        (true, _) => ReceiptKind::Confirmed,
        (false, true) => ReceiptKind::Offered,
        _ if has_tombstones && !context.files.may_have_stored(commit.prefix) => return false,
        // The log records a copy after its wait for a confirmation.
        (false, false) => return true,
    };
    let mut fingerprints = commit.fingerprints.clone();
    fingerprints.retain(|&fingerprint| {
        [kind, ReceiptKind::Confirmed]
            .iter()
            .all(|&kind| !context.receipts.has_fingerprint(kind, fingerprint))
    });
    record_fingerprints(context, kind, commit.prefix.id.epoch, &fingerprints);
    true
}

/// Adopts the coverage of the earlier processes, once every neighbor has sent its log.
fn complete_recovery(context: &mut Context) {
    let context_hash = hash_context(context);
    let (shared, neighbors) = (&mut context.shared_commits, context.peers.neighbors());
    // The cluster knows whether an empty disk replaces one that had uploads.
    shared.is_first_process &= (context.directive.iter()).all(|each| !each.has_unrestored_epochs);
    let coverages = neighbors
        .iter()
        .map(|index| match shared.logs.get(index)?.recovery {
            Recovery::Finished(coverage) => Some(coverage),
            _ => None,
        });
    let Some(coverages) = coverages.collect::<Option<Vec<_>>>().filter(|coverages| {
        !coverages.is_empty()
            && shared.recovered_disk_id.is_none()
            && context.record.get_role() != RelayRole::Joining
    }) else {
        return;
    };
    shared.recovered_disk_id = Some(context.record.disk.disk_id);
    if shared.is_first_process && coverages.iter().all(Option::is_none) {
        shared.recovered_start_ms = DISTANT_PAST_MS;
    } else if (coverages.iter())
        .all(|each| each.is_some_and(|own| own.context_hash == context_hash))
    {
        let (mut start_ms, mut removal_ms) = (DISTANT_PAST_MS, DISTANT_PAST_MS);
        for coverage in coverages.into_iter().flatten() {
            start_ms = start_ms.max(coverage.start_ms);
            removal_ms = removal_ms.max(coverage.removal_ms);
        }
        shared.recovered_start_ms = start_ms.min(shared.start_ms);
        shared.record_removal(removal_ms);
    }
}

fn get_coverage_start_ms(context: &Context) -> i64 {
    let shared = &context.shared_commits;
    let lost_ms = context.receipts.lost_ms.unwrap_or(DISTANT_PAST_MS);
    shared.recovered_start_ms.max(shared.gap_ms).max(lost_ms)
}

/// A neighbor that has not answered this process runs the same release as when the others last did.
fn sends_fingerprints(context: &Context, peer_index: usize) -> bool {
    let peer = &context.peers[peer_index];
    let has_answered = peer.status.instance_id != 0;
    peer.get_fingerprint_status().is_some()
        || (context.receipts.are_peers_upgraded && !has_answered)
}

/// A cached configuration and a clock that is behind can give a deleted epoch a new record.
pub(super) fn is_open(record: &Record, epoch: Epoch) -> bool {
    record
        .epochs
        .get(&epoch)
        .is_some_and(|epoch| !epoch.is_closed && epoch.cluster_state.is_some())
}

fn hash_context(context: &Context) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&context.record.disk.disk_id.to_le_bytes());
    for peer in context.peers.iterate_neighbors() {
        hasher.update(peer.name.as_bytes());
        hasher.update(b" ");
    }
    hasher.finalize()
}
