//! The files of one relay, what its peers hold of them, and which envelopes are released.

use std::collections::{BTreeMap, BTreeSet};

use asterism_protocol::Epoch;

use super::lease::Ownership;
use super::peers::Peers;
use super::versions::Versions;
use crate::data::record::{EpochRecord, FileDetails, Progress};
use crate::data::{FileId, FilePrefix, FileRange};
use crate::message::FileStatus;
use crate::window::Window;

/// The files of about 250 GB. A peer that returns with more delivers the others again.
const MAX_TOMBSTONE_COUNT: usize = 1 << 16;
/// Bounds the time for which a copy may be on its way to a peer.
const TOMBSTONE_MARGIN_MS: i64 = 60_000;
/// A copy stays for at least this long after its replacement's transfer, so that the peers know a later
/// version of the receiver's disk too.
pub(crate) const DISCARD_DELAY_MS: i64 = 3000;
/// More than any file has. The mixer reads a damaged file up to its end.
pub(super) const UNKNOWN_ENVELOPE_COUNT: u32 = 1 << 20;

#[derive(Default)]
pub(crate) struct Files {
    entries: BTreeMap<FileId, File>,
    /// Files that this relay no longer holds, but a peer may.
    tombstones: BTreeMap<FileId, Tombstone>,
    /// The union of the `inputs` of the segments on the disk.
    replaced: BTreeSet<FileId>,
    /// For each former input, its segment and since when it has been released. Another holder of the input
    /// keeps its copy until a rollback of the segment's holders would show.
    recent_inputs: BTreeMap<FileId, (FileId, i64)>,
    size_bytes: u64,
    pub damaged_file_total: u64,
}

pub(crate) struct File {
    pub is_segment: bool,
    pub is_repeat: bool,
    /// Whether the start could not read its header, so that its layout, window and replicas are unknown.
    pub lacks_header: bool,
    pub state: FileState,
    pub ownership: Ownership,
    /// Whether a job writes, replaces or copies the file. No other may start.
    pub is_locked: bool,
    /// Whether a transfer to a peer holds the lock. It only reads, so delivery and takeovers continue.
    pub is_transferring: bool,
    /// The number of the last save that has listed it in [`Progress::stored`].
    pub save_number: Option<u64>,
    /// After a failed read, it is not read again before this time.
    pub retry_ms: i64,
    pub window: Window,
    /// The window in its header, in Unix time.
    pub stored_window: Option<Window>,
    /// Whether a takeover has moved the end of `window`.
    pub is_extended: bool,
    pub departure_seed: [u8; 32],
    /// When its oldest envelopes reached this process.
    pub stored_ms: i64,
    /// For how long earlier processes have held it.
    pub previous_age_ms: i64,
    /// The number of envelopes that are, or were, durable here.
    pub envelope_count: u32,
    /// The number of leading envelopes that need no delivery from this file.
    pub released_count: u32,
    /// The value of `released_count` when the file was last truncated.
    pub trimmed_count: u32,
    /// Only [`Files::set_size`] changes it.
    pub size_bytes: u64,
    /// Whether `envelope_count` covers all of `size_bytes`. A torn or failed commit adds only to the size.
    pub is_fully_counted: bool,
    /// The files that stay unreleased until this segment is on two relays, or is delivered.
    pub inputs: Vec<FileRange>,
    /// The peer indexes of the relays that may hold it, in order of preference. Empty if any may.
    pub replicas: Vec<usize>,
    pub views: Vec<View>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum FileState {
    /// A journal that takes appends.
    Open,
    /// A segment that is not durable yet.
    Creating,
    /// A segment of an earlier process that must be read before the peers can rely on this relay.
    Unverified,
    Complete,
    /// Its reads have failed since this time. It counts as no copy until one succeeds.
    Unreadable {
        since_ms: i64,
    },
    /// Some envelopes are lost. It counts as no copy, and releases nothing.
    Damaged,
    /// It waits for its erasure.
    Obsolete,
}

/// Why the erasure of a file loses no confirmed envelope, or only those of a reported loss.
#[derive(Clone, Copy)]
pub(crate) enum DiscardReason {
    /// All its envelopes are released.
    Released,
    /// A segment on this disk has its envelopes up to `end_index`.
    Replaced { end_index: u32 },
    /// Two peers hold it.
    Surplus,
    /// It never became durable here, so nothing relies on it.
    Unwritten,
    /// The relay has reported a new disk because of its damage.
    Damaged,
    /// The spool's own cluster has closed its epoch, and so has the envelopes or has marked the epoch.
    Closed(EpochRecord),
}

/// What one peer holds of a file.
#[derive(Clone, Copy)]
pub(crate) struct View {
    pub peer_index: usize,
    /// `None` if it may hold anything.
    pub status: Option<FileStatus>,
    /// The status is at least as recent as this time.
    pub time_ms: i64,
    /// The `time_ms` of the first consecutive view with this `held_count`.
    pub held_since_ms: i64,
}

struct Tombstone {
    released_count: u32,
    stored_ms: i64,
    removed_ms: i64,
    /// `None` unless this process has erased the file.
    extent: Option<Extent>,
}

#[derive(Clone, Copy)]
struct Extent {
    envelope_count: u32,
    /// `None` for a segment, whose count never changes.
    journal_bytes: Option<u64>,
}

impl File {
    pub fn count_pending(&self) -> u32 {
        match self.state {
            FileState::Creating | FileState::Obsolete => 0,
            _ => self.envelope_count.saturating_sub(self.released_count),
        }
    }

    pub fn is_unreadable(&self) -> bool {
        matches!(self.state, FileState::Unreadable { .. })
    }

    /// Returns whether only a peer can tell how many envelopes it has.
    pub fn lacks_count(&self) -> bool {
        self.is_unreadable() && self.envelope_count == UNKNOWN_ENVELOPE_COUNT
    }

    fn get_extent(&self) -> Option<Extent> {
        (self.is_segment || self.is_fully_counted).then_some(Extent {
            envelope_count: self.envelope_count,
            journal_bytes: (!self.is_segment).then_some(self.size_bytes),
        })
    }

    /// Returns for how long this relay has held it, by its monotonic clock and without downtime.
    fn measure_age_ms(&self, now_ms: i64) -> i64 {
        (self.previous_age_ms + now_ms - self.stored_ms)
            .min(now_ms.saturating_sub(self.window.received_ms))
    }

    /// Takes the window of its header, by a clock whose Unix time is `offset_ms` after the monotonic one.
    pub fn load_window(&mut self, offset_ms: i64) {
        let window = (self.stored_window).map_or(self.window, |window| window.shift_by(-offset_ms));
        self.window = window.limit_receipt_time(self.stored_ms - self.previous_age_ms);
    }

    pub fn get_view(&self, peer_index: usize) -> View {
        let view = self.views.iter().find(|view| view.peer_index == peer_index);
        view.copied().unwrap_or_else(|| {
            let is_replica = self.replicas.is_empty() || self.replicas.contains(&peer_index);
            View {
                peer_index,
                status: (!is_replica).then(FileStatus::default),
                time_ms: i64::MIN,
                held_since_ms: i64::MIN,
            }
        })
    }

    pub fn set_view(&mut self, peer_index: usize, status: Option<FileStatus>, time_ms: i64) {
        let get_held_count = |status: Option<FileStatus>| status.map(|status| status.held_count);
        let previous = self.get_view(peer_index);
        let held_since_ms = match get_held_count(previous.status) == get_held_count(status) {
            true => previous.held_since_ms,
            false => time_ms,
        };
        self.views.retain(|view| view.peer_index != peer_index);
        self.views.push(View {
            peer_index,
            status,
            time_ms,
            held_since_ms,
        });
    }

    /// Records that a peer has confirmed a write that ends with envelope `held_count`.
    pub fn record_copy(&mut self, peer_index: usize, held_count: u32, now_ms: i64) {
        let status = FileStatus {
            held_count,
            ..self.get_view(peer_index).status.unwrap_or_default()
        };
        self.set_view(peer_index, Some(status), now_ms);
    }

    /// Records a peer's answer to a poll that was sent at `sent_ms`.
    pub fn record_answer(&mut self, peer_index: usize, status: FileStatus, sent_ms: i64) {
        let view = self.get_view(peer_index);
        if view.time_ms < sent_ms {
            return self.set_view(peer_index, Some(status), sent_ms);
        }
        // A write has ended since, so only the claim is news.
        let merged_status = view.status.map(|later| FileStatus {
            held_count: later.held_count,
            ..status
        });
        self.set_view(peer_index, merged_status, view.time_ms);
    }

    /// Returns whether the peer had all of the file at its last answer, if that is known.
    pub fn is_held_by(&self, peer_index: usize) -> Option<bool> {
        Some(self.get_view(peer_index).status?.held_count >= self.envelope_count)
    }

    /// Returns whether the peer may hold a part of the file, now or after a repair.
    pub fn may_be_on(&self, peer_index: usize) -> bool {
        let is_held = (self.get_view(peer_index).status).is_none_or(|status| status.held_count > 0);
        self.state != FileState::Obsolete
            && (is_held || self.lacks_header || self.replicas.contains(&peer_index))
    }

    /// Returns whether any peer had all of the file at its last answer.
    pub fn has_copy(&self) -> bool {
        (self.views.iter()).any(|view| self.is_held_by(view.peer_index) == Some(true))
    }

    pub fn lacks_copy(&self, peers: &Peers) -> bool {
        let has_copy =
            |&index: &usize| peers[index].is_reachable() && self.is_held_by(index) == Some(true);
        self.count_pending() > 0 && !peers.neighbors().iter().any(has_copy)
    }
}

impl Files {
    pub fn get(&self, id: FileId) -> Option<&File> {
        self.entries.get(&id)
    }

    pub fn get_mut(&mut self, id: FileId) -> Option<&mut File> {
        self.entries.get_mut(&id)
    }

    pub fn iter(&self) -> impl Iterator<Item = (FileId, &File)> {
        self.entries.iter().map(|(&id, file)| (id, file))
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (FileId, &mut File)> {
        self.entries.iter_mut().map(|(&id, file)| (id, file))
    }

    pub fn iterate_epoch(&self, epoch: Epoch) -> impl Iterator<Item = (FileId, &File)> {
        let [first, last] = [[0; 16], [0xff; 16]].map(|suffix| FileId { epoch, suffix });
        self.entries
            .range(first..=last)
            .map(|(&id, file)| (id, file))
    }

    pub fn has_files(&self, epoch: Epoch) -> bool {
        self.iterate_epoch(epoch).next().is_some()
    }

    /// Returns whether `epoch` has an unreleased envelope, or a write that may add one.
    pub fn has_envelopes(&self, epoch: Epoch) -> bool {
        self.iterate_epoch(epoch)
            .any(|(_, file)| file.state != FileState::Obsolete)
    }

    pub fn size_bytes(&self) -> u64 {
        self.size_bytes
    }

    pub fn is_replaced(&self, id: FileId) -> bool {
        self.replaced.contains(&id)
    }

    pub fn describe_file(&self, id: FileId) -> FileStatus {
        if self.recent_inputs.contains_key(&id) {
            return FileStatus {
                is_claimed: true,
                ..FileStatus::default()
            };
        }
        let file = self.get(id);
        let tombstone_count = || {
            self.tombstones
                .get(&id)
                .map_or(0, |tombstone| tombstone.released_count)
        };
        let is_intact = |file: &&File| {
            matches!(
                file.state,
                FileState::Open | FileState::Unverified | FileState::Complete
            )
        };
        // A damaged file claims nothing, so that any peer with readable envelopes delivers them.
        let is_claimed =
            |file: &File| file.ownership != Ownership::Backup && file.state != FileState::Damaged;
        FileStatus {
            held_count: file.filter(is_intact).map_or(0, |file| file.envelope_count),
            released_count: file.map_or_else(tombstone_count, |file| file.released_count),
            is_claimed: file.is_some_and(is_claimed) || self.is_replaced(id),
        }
    }

    /// Returns whether this relay may have stored all of `prefix`, if it still has any tombstone of the file.
    pub fn may_have_stored(&self, FilePrefix { id, envelope_count }: FilePrefix) -> bool {
        let tombstone = self.tombstones.get(&id);
        self.get(id)
            .is_some_and(|file| file.envelope_count >= envelope_count || !file.is_fully_counted)
            || tombstone.is_some_and(|tombstone| tombstone.released_count >= envelope_count)
            || self.is_replaced(id)
            // Of two segments with parts of one journal, the first that is released ends its replacement.
            || (self.entries.values().flat_map(|file| &file.inputs))
                .any(|input| input.id == id && input.indexes.end >= envelope_count)
    }

    pub fn insert_file(&mut self, id: FileId, mut file: File) {
        let tombstone = self.tombstones.remove(&id);
        file.released_count = tombstone.map_or(0, |tombstone| tombstone.released_count);
        if file.state == FileState::Unverified {
            self.replaced
                .extend(file.inputs.iter().map(|input| input.id));
        }
        self.size_bytes += file.size_bytes;
        let previous = self.entries.insert(id, file);
        assert!(previous.is_none(), "spool file {id} was added twice");
    }

    /// Locks the file `id`, unless it is missing, locked or not eligible.
    pub fn try_lock_file(&mut self, id: FileId, is_eligible: fn(&File) -> bool) -> bool {
        let file = self.get_mut(id).filter(|file| is_eligible(file));
        file.is_some_and(|file| !std::mem::replace(&mut file.is_locked, true))
    }

    pub fn set_size(&mut self, id: FileId, size_bytes: u64) {
        let previous_bytes = std::mem::replace(&mut self[id].size_bytes, size_bytes);
        self.size_bytes = self.size_bytes - previous_bytes + size_bytes;
    }

    /// Records that a segment is durable and readable, which makes its local inputs obsolete.
    pub fn complete_segment(&mut self, id: FileId, now_ms: i64) {
        if self[id].state == FileState::Obsolete {
            return;
        }
        self[id].state = FileState::Complete;
        for input in self[id].inputs.clone() {
            self.replaced.insert(input.id);
            let Some(file) = self.get(input.id) else {
                continue;
            };
            let (stored_ms, is_growing) = (
                file.stored_ms,
                file.state == FileState::Open && file.is_locked,
            );
            if file.envelope_count <= input.indexes.end && !is_growing {
                let end_index = input.indexes.end;
                self.discard_file(input.id, DiscardReason::Replaced { end_index });
                self[id].stored_ms = self[id].stored_ms.min(stored_ms);
            }
        }
        self.release_inputs(id, now_ms);
    }

    /// Records the end of a request that sent a segment. A failed one may still have stored it.
    pub fn record_transfer(&mut self, id: FileId, peer_index: usize, is_stored: bool, now_ms: i64) {
        let file = &mut self[id];
        match is_stored {
            true => file.record_copy(peer_index, file.envelope_count, now_ms),
            false => file.set_view(peer_index, None, now_ms),
        }
        self.release_inputs(id, now_ms);
    }

    /// Releases the inputs of a segment if it is on two relays, or is released itself.
    pub fn release_inputs(&mut self, id: FileId, now_ms: i64) {
        let Some(file) = self.get_mut(id).filter(|file| !file.inputs.is_empty()) else {
            return;
        };
        let is_delivered = file.released_count >= file.envelope_count;
        if is_delivered || (file.has_copy() && file.state == FileState::Complete) {
            let stored_ms = file.stored_ms;
            for input in self.take_inputs(id) {
                self.record_release(input.to_prefix(), stored_ms, now_ms);
                (self.recent_inputs).extend((!is_delivered).then_some((input.id, (id, now_ms))));
            }
        }
    }

    /// Like [`Self::release_prefix`], but adds a tombstone for a file that has existed since
    /// `stored_ms`, and that this relay does not hold.
    pub fn record_release(&mut self, prefix: FilePrefix, stored_ms: i64, now_ms: i64) {
        if self.entries.contains_key(&prefix.id) {
            return self.release_prefix(prefix, now_ms);
        }
        let tombstone = self.tombstones.entry(prefix.id).or_insert(Tombstone {
            released_count: 0,
            stored_ms,
            removed_ms: now_ms,
            extent: None,
        });
        tombstone.released_count = tombstone.released_count.max(prefix.envelope_count);
        tombstone.removed_ms = now_ms;
        if self.tombstones.len() > MAX_TOMBSTONE_COUNT {
            self.tombstones.pop_first();
        }
    }

    /// Does nothing for a file that this relay does not hold.
    pub fn release_prefix(&mut self, prefix: FilePrefix, now_ms: i64) {
        if let Some(file) = self.entries.get_mut(&prefix.id)
            && prefix.envelope_count > file.released_count
        {
            file.released_count = prefix.envelope_count;
            self.release_inputs(prefix.id, now_ms);
        }
    }

    /// Returns since when the file is unreadable, unless it is damaged or not needed.
    pub fn mark_unreadable(&mut self, id: FileId, now_ms: i64, retry_ms: i64) -> Option<i64> {
        let file = self.get_mut(id)?;
        file.retry_ms = retry_ms;
        match file.state {
            FileState::Unverified | FileState::Complete => {
                file.state = FileState::Unreadable { since_ms: now_ms };
                file.ownership = Ownership::Backup;
                tracing::error!(file = %id, "a spool file is damaged or unreadable; a peer's copy replaces it");
                self.damaged_file_total += 1;
                self.take_inputs(id);
                Some(now_ms)
            }
            FileState::Unreadable { since_ms } => Some(since_ms),
            _ => None,
        }
    }

    /// Schedules the erasure of a file, without releasing anything. No other function does.
    ///
    /// # Panics
    ///
    /// If `reason` does not hold.
    pub fn discard_file(&mut self, id: FileId, reason: DiscardReason) {
        let file = &self[id];
        let is_copy = |view: &&View| file.is_held_by(view.peer_index) == Some(true);
        let is_justified = match reason {
            DiscardReason::Released => file.count_pending() == 0,
            DiscardReason::Replaced { end_index } => file.envelope_count <= end_index,
            DiscardReason::Surplus => file.views.iter().filter(is_copy).count() >= 2,
            DiscardReason::Unwritten => file.state == FileState::Creating,
            DiscardReason::Damaged => file.state == FileState::Damaged,
            DiscardReason::Closed(epoch) => epoch.is_closed,
        };
        assert!(
            is_justified || file.state == FileState::Obsolete,
            "spool file {id} in state {:?} still has {} envelopes to deliver",
            file.state,
            file.count_pending()
        );
        (self[id].state, self[id].ownership) = (FileState::Obsolete, Ownership::Backup);
        self.take_inputs(id);
    }

    /// Forgets a file that is erased.
    pub fn remove_file(&mut self, id: FileId, now_ms: i64) {
        let file = self
            .entries
            .remove(&id)
            .expect("a locked file stays in the table");
        self.size_bytes -= file.size_bytes;
        let envelope_count = file.released_count;
        self.record_release(FilePrefix { id, envelope_count }, file.stored_ms, now_ms);
        (self.tombstones.entry(id)).and_modify(|tombstone| tombstone.extent = file.get_extent());
    }

    /// Returns the number of envelopes in a peer's file `id`. Two copies of a journal with the same
    /// `size_bytes` have the same commits.
    pub fn find_envelope_count(&self, id: FileId, size_bytes: u64) -> Option<u32> {
        let extent = match self.get(id) {
            Some(file) => file.get_extent().filter(|_| !file.is_locked),
            None => self.tombstones.get(&id)?.extent,
        }?;
        (extent.journal_bytes.is_none_or(|own| own == size_bytes)).then_some(extent.envelope_count)
    }

    /// Lets the other holders of an input erase it, once the witnesses cover two copies of its segment.
    pub fn expire_inputs(&mut self, peers: &Peers, versions: &Versions, now_ms: i64) {
        self.recent_inputs.retain(|_, &mut (id, released_ms)| {
            let segment = self.entries.get(&id);
            let is_witnessed = segment.is_none_or(|file| {
                let mut indexes = file.views.iter().map(|view| view.peer_index);
                let has_witnessed_copy = indexes.any(|index| {
                    file.is_held_by(index) == Some(true) && peers[index].witnessed_ms > released_ms
                });
                file.count_pending() == 0
                    || (has_witnessed_copy && versions.covers_time(released_ms))
            });
            now_ms - released_ms < DISCARD_DELAY_MS || !is_witnessed
        });
    }

    /// Keeps the tombstones of the files that existed when some peer last answered, or last sent a
    /// request. A peer that returns may answer before it asks about its own files.
    pub fn expire_tombstones(&mut self, peers: &Peers) {
        self.tombstones.retain(|_, tombstone| {
            let period_ms = tombstone.stored_ms - TOMBSTONE_MARGIN_MS
                ..tombstone.removed_ms + TOMBSTONE_MARGIN_MS;
            peers.iterate_neighbors().any(|peer| {
                period_ms.contains(&peer.answered_ms) || period_ms.contains(&peer.requested_ms)
            })
        });
    }

    pub fn create_progress(&mut self, save_number: u64, now_ms: i64) -> Progress {
        let to_prefix =
            |id, envelope_count| (envelope_count > 0).then_some(FilePrefix { id, envelope_count });
        let mut progress = Progress::default();
        for (id, file) in self.iter_mut() {
            progress.released.extend(to_prefix(id, file.released_count));
            if file.count_pending() > 0 {
                progress.stored.extend(to_prefix(id, file.envelope_count));
                progress.details.push(FileDetails {
                    age_ms: file.measure_age_ms(now_ms),
                    journal_bytes: (!file.is_segment).then_some(file.size_bytes),
                });
                file.save_number = Some(save_number);
            }
        }
        for (&id, tombstone) in &self.tombstones {
            (progress.released).extend(to_prefix(id, tombstone.released_count));
        }
        progress
    }

    fn take_inputs(&mut self, id: FileId) -> Vec<FileRange> {
        let inputs = std::mem::take(&mut self[id].inputs);
        for input in &inputs {
            self.replaced.remove(&input.id);
        }
        inputs
    }
}

/// Panics for an unknown ID. Only an erasure removes a file, and it waits for the lock.
impl std::ops::Index<FileId> for Files {
    type Output = File;

    fn index(&self, id: FileId) -> &File {
        &self.entries[&id]
    }
}

impl std::ops::IndexMut<FileId> for Files {
    fn index_mut(&mut self, id: FileId) -> &mut File {
        self.get_mut(id)
            .expect("the caller has found or locked the file")
    }
}
