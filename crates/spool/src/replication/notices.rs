//! Makes a third relay the witness of the commits that are later than the disk versions that it knows.
//!
//! After a commit, its writer sends a [`CommitNotice`] to the successor without a copy, and to the other
//! neighbors while that one misses polls. A relay keeps the last one in memory, and adds it to its
//! answers to polls. A holder that neither has the commit nor has erased its journal is an old copy.

use super::ReplicationCall;
use crate::data::FileId;
use crate::data::record::{ErasedJournal, Record};
use crate::message::{CommitNotice, Operation};
use crate::state::context::Context;
use crate::state::files::{File, FileState};

/// A disk compares a notice, and remembers an erased journal, for this many versions.
const NOTICE_VERSION_COUNT: u64 = 16;

/// Keeps at most one request per neighbor in progress. A later notice replaces one that waits.
pub(super) fn send_notices(context: &mut Context) {
    for position in 0..context.peers.neighbors().len() {
        let index = context.peers.neighbors()[position];
        let peer = &mut context.peers[index];
        if let Some(notice) = peer.unsent_notice.take_if(|_| !peer.is_notice_in_flight) {
            peer.is_notice_in_flight = true;
            context.call_peer(
                index,
                ReplicationCall::Notice,
                Operation::RecordCommit(notice),
                &[],
            );
        }
    }
}

/// Counts the disk as old if it lacks the commit of a notice that names it.
pub(crate) fn check_notices(context: &mut Context, notices: &[CommitNotice]) {
    let Context { record, files, .. } = &*context;
    let is_lost = |CommitNotice { prefix, disks }: &CommitNotice| {
        let is_comparable = disks.iter().any(|disk| {
            disk.disk_id == record.disk.disk_id
                && (record.first_erasure_version).is_some_and(|version| version <= disk.version)
                && record.disk.version <= disk.version.saturating_add(NOTICE_VERSION_COUNT)
        });
        let held_count = files.get(prefix.id).map_or(0, |file| file.envelope_count);
        is_comparable && held_count.max(count_erased(record, prefix.id)) < prefix.envelope_count
    };
    if notices.iter().any(is_lost) {
        context.handle_old_copy();
    }
}

/// Adds the journals that wait for their erasure to the record, and removes the expired ones.
pub(crate) fn record_erasures(context: &mut Context) {
    let Context { record, files, .. } = context;
    let version = record.disk.version;
    (record.erased_journals).retain(|_, journal| version <= journal.version + NOTICE_VERSION_COUNT);
    for (id, file) in files.iter() {
        if file.state == FileState::Obsolete && !may_erase(record, id, file) {
            let envelope_count = file.envelope_count;
            let journal = ErasedJournal {
                envelope_count,
                version,
            };
            record.erased_journals.insert(id, journal);
        }
    }
}

/// Returns whether `record` would tell the erasure of `file` from a rollback.
pub(crate) fn may_erase(record: &Record, id: FileId, file: &File) -> bool {
    file.is_segment || file.envelope_count <= count_erased(record, id)
}

fn count_erased(record: &Record, id: FileId) -> u32 {
    (record.erased_journals.get(&id)).map_or(0, |journal| journal.envelope_count)
}
