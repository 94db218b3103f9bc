//! Saves a new version of the disk at a fixed interval, and tracks which writes the witnesses have.
//!
//! A version *covers* every write that was durable when its save started. Neither its number nor the time
//! of its report depends on those writes, so a witness learns nothing about the uploads.

use std::collections::{BTreeMap, VecDeque};
use std::io;

use super::checkpoint::Checkpoint;
use super::context::Context;
use super::witnesses;
use crate::data::version::{SavedVersion, VersionSlot};
use crate::data::{FileId, FilePrefix, Output};
use crate::message::encode_message;
use crate::replication::COMMIT_TIMEOUT_MS;
use crate::{Action, Refusal};

/// A receipt waits for half of this on average, besides the report.
const VERSION_INTERVAL_MS: i64 = 100;
/// A version is reported this long after the start of its save, even if that ends sooner. The duration of
/// an fsync would show whether an upload is written at the same time.
const REPORT_DELAY_MS: i64 = 25;
/// Uploads are refused once the witnesses have taken no version for this long.
const WITNESS_TIMEOUT_MS: i64 = 2000;

#[derive(Default)]
pub(crate) struct Versions {
    /// The version of the last save that has started.
    pub started_version: u64,
    /// The last version that this process has made durable under the present disk ID, or 0.
    pub saved_version: u64,
    /// The last version that a quorum of witnesses has stored, or 0.
    pub witnessed_version: u64,
    slot: VersionSlot,
    success_count: u64,
    is_saving: bool,
    next_save_ms: i64,
    /// When the next report is due.
    report_ms: Option<i64>,
    /// The versions above `witnessed_version`, the oldest first.
    pending_versions: VecDeque<PendingVersion>,
    /// When the save of `witnessed_version` started, and when the quorum was complete.
    witness_times_ms: Option<(i64, i64)>,
    /// The journals that have grown recently.
    journals: BTreeMap<FileId, RecentJournal>,
    waiters: Vec<Waiter>,
}

struct PendingVersion {
    version: u64,
    start_ms: i64,
    journals: Vec<FilePrefix>,
}

#[derive(Default)]
struct RecentJournal {
    envelope_count: u32,
    witnessed_count: u32,
    written_ms: i64,
}

/// A peer's [`Operation::AwaitWitnesses`](crate::message::Operation::AwaitWitnesses).
struct Waiter {
    request_id: u64,
    prefix: FilePrefix,
    received_ms: i64,
}

impl Versions {
    /// No later version may be at most `last_version`.
    pub fn new(last_version: u64, slot: VersionSlot) -> Self {
        Self {
            started_version: last_version,
            slot,
            ..Self::default()
        }
    }

    /// Records that `prefix` of a journal has become durable.
    pub fn record_write(&mut self, prefix: FilePrefix, now_ms: i64) {
        let journal = self.journals.entry(prefix.id).or_default();
        (journal.envelope_count, journal.written_ms) = (prefix.envelope_count, now_ms);
    }

    /// Returns whether the loss of `prefix`, which this process has written recently, would show.
    pub fn covers_prefix(&self, prefix: FilePrefix) -> bool {
        (self.journals.get(&prefix.id))
            .is_some_and(|journal| journal.witnessed_count >= prefix.envelope_count)
    }

    /// Returns whether a rollback to before the monotonic time `time_ms` would show.
    pub fn covers_time(&self, time_ms: i64) -> bool {
        (self.witness_times_ms).is_some_and(|(start_ms, _)| time_ms < start_ms)
    }

    /// Returns whether the witnesses take this relay's versions.
    pub fn is_witnessed(&self, now_ms: i64) -> bool {
        (self.witness_times_ms).is_some_and(|(_, end_ms)| now_ms - end_ms < WITNESS_TIMEOUT_MS)
    }

    /// Returns the time since the start of the last witnessed version, while [`Self::is_witnessed`].
    pub fn measure_lag_ms(&self, now_ms: i64) -> Option<u32> {
        let (start_ms, _) = (self.witness_times_ms).filter(|_| self.is_witnessed(now_ms))?;
        u32::try_from(now_ms - start_ms).ok()
    }

    /// Returns the time at which [`advance_versions`] has work.
    pub fn find_timeout_ms(&self) -> Option<i64> {
        (!self.is_saving).then(|| self.report_ms.unwrap_or(self.next_save_ms))
    }

    /// Forgets the versions of a disk ID that is replaced.
    pub fn discard_versions(&mut self) {
        (self.saved_version, self.witnessed_version) = (0, 0);
        self.witness_times_ms = None;
        self.pending_versions.clear();
        self.journals.clear();
    }
}

/// Runs after every event.
pub(super) fn advance_versions(context: &mut Context, checkpoint: &Checkpoint) {
    let (now_ms, versions) = (context.now_ms(), &mut context.versions);
    if (versions.find_timeout_ms()).is_none_or(|time_ms| now_ms < time_ms) {
        return;
    }
    if versions.report_ms.take().is_some() {
        witnesses::send_reports(context);
    }
    let versions = &mut context.versions;
    if now_ms >= versions.next_save_ms {
        versions.next_save_ms = (now_ms / VERSION_INTERVAL_MS + 1) * VERSION_INTERVAL_MS;
        // Without a new version, the report still asks whether the disk is an old copy.
        versions.report_ms = Some(now_ms + REPORT_DELAY_MS);
        if checkpoint.has_saved_history(&context.record) && !context.disk.is_failing() {
            start_save(context, checkpoint);
        }
    }
}

fn start_save(context: &mut Context, checkpoint: &Checkpoint) {
    let (start_ms, versions) = (context.now_ms(), &mut context.versions);
    (versions.is_saving, versions.started_version) = (true, versions.started_version + 1);
    let journals = Vec::from_iter(versions.journals.iter().map(|(&id, journal)| FilePrefix {
        id,
        envelope_count: journal.envelope_count,
    }));
    let listed_journals = (journals.iter().copied()).filter(|prefix| {
        (context.files.get_mut(prefix.id)).is_some_and(|file| checkpoint.list_in_version(file))
    });
    let saved = SavedVersion {
        version: versions.started_version,
        record_version: checkpoint.saved_version,
        journals: listed_journals.collect(),
    };
    versions.pending_versions.push_back(PendingVersion {
        version: saved.version,
        start_ms,
        journals,
    });
    let (slot, is_linked) = (versions.slot, versions.success_count >= 2);
    witnesses::record_version_start(context, &checkpoint.saved_record, saved.version);
    context.run_timed_job(move |disk| Output::VersionSaved(saved.save(disk, slot, is_linked)));
}

pub(super) fn finish_save(context: &mut Context, result: io::Result<()>) {
    let (now_ms, versions) = (context.now_ms(), &mut context.versions);
    versions.is_saving = false;
    if let Err(error) = result {
        versions.pending_versions.pop_back();
        return context.disk.record_error(&error, now_ms);
    }
    (versions.slot, versions.success_count) =
        (versions.slot.get_other(), versions.success_count + 1);
    // There is none if the disk ID was replaced meanwhile.
    if let Some(pending) = versions.pending_versions.back() {
        versions.saved_version = pending.version;
    }
}

/// Records that a quorum of witnesses has stored `version`.
pub(super) fn record_quorum(context: &mut Context, version: u64) {
    let (now_ms, versions) = (context.now_ms(), &mut context.versions);
    versions.witnessed_version = version;
    while let Some(pending) =
        (versions.pending_versions).pop_front_if(|each| each.version <= version)
    {
        versions.witness_times_ms = Some((pending.start_ms, now_ms));
        for prefix in pending.journals {
            (versions.journals.entry(prefix.id))
                .and_modify(|journal| journal.witnessed_count = prefix.envelope_count);
        }
    }
    answer_waiters(context);
}

/// Answers the peer's request `request_id` once the witnesses have a version that covers `prefix`,
/// which may still be on its way.
pub(super) fn add_waiter(context: &mut Context, request_id: u64, prefix: FilePrefix) {
    let received_ms = context.now_ms();
    context.versions.waiters.push(Waiter {
        request_id,
        prefix,
        received_ms,
    });
    answer_waiters(context);
}

/// Drops what no commit waits for. A journal stays in the versions until a record has it.
pub(super) fn expire_entries(context: &mut Context, checkpoint: &Checkpoint) {
    let oldest_ms = context.now_ms() - COMMIT_TIMEOUT_MS;
    let versions = &mut context.versions;
    (versions.journals)
        .retain(|_, journal| journal.written_ms >= oldest_ms.min(checkpoint.saved_start_ms));
    let pending = &mut versions.pending_versions;
    while pending.len() > 1 && pending[0].start_ms < oldest_ms {
        pending.pop_front();
    }
    answer_waiters(context);
}

fn answer_waiters(context: &mut Context) {
    let (now_ms, versions) = (context.now_ms(), &mut context.versions);
    for waiter in std::mem::take(&mut versions.waiters) {
        let result = if versions.covers_prefix(waiter.prefix) {
            Ok(encode_message(&()))
        } else if now_ms - waiter.received_ms < COMMIT_TIMEOUT_MS {
            versions.waiters.push(waiter);
            continue;
        } else {
            Err(Refusal::NoWitness.into())
        };
        let id = waiter.request_id;
        context.actions.push_back(Action::AnswerPeer { id, result });
    }
}
