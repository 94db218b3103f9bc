//! Restores the state of an earlier process, and decides how far it can be trusted.

use std::collections::BTreeMap;

use asterism_storage::{Disk, StorageError};
use rand::RngExt;

use super::checkpoint::Checkpoint;
use super::context::Context;
use super::files::{FileState, UNKNOWN_ENVELOPE_COUNT};
use super::receipts::Receipts;
use super::versions::Versions;
use super::witnesses::Witnesses;
use crate::data::directory::{FailedFiles, erase_path, load_files, overwrite_key, parse_file_id};
use crate::data::journal::{Tail, read_envelope_count};
use crate::data::record::{Origin, Progress, Record};
use crate::data::version::SavedVersion;
use crate::data::{FileId, FilePrefix, Layout, Pool};
use crate::window::Window;
use crate::{Now, SpoolSettings};

/// A process owns its files after about three poll intervals. It counts as stable after this many.
const STABLE_POLL_COUNT: i64 = 10;
const RESTART_LOOP_START_COUNT: u8 = 3;

/// Loads every file as a backup. The peers then tell which are released, and who owns the rest.
pub(super) fn load_context(
    settings: SpoolSettings,
    disk: &dyn Disk,
    seed: [u8; 32],
    now: Now,
) -> Result<(Context, Checkpoint), StorageError> {
    let (mut record, mut progress) = Record::load(disk)?;
    let is_new_disk = record == Record::default();
    if is_new_disk {
        record.import_losses(disk)?;
    }
    let (version, slot) = SavedVersion::load(disk)?;
    let mut context = Context::new(settings, record, seed, now);
    let (now_ms, mut has_torn_tail) = (context.now_ms(), false);
    context.versions = Versions::new(version.version.max(progress.version), slot);
    context.witnesses = Witnesses::new(&context.record, version.version, now_ms);
    context.receipts = Receipts::load(disk, now);
    for &epoch in &context.receipts.stored_epochs {
        context.record.epochs.entry(epoch).or_default();
    }
    let saved_files = progress.stored.iter().zip(&progress.details);
    let saved_files = BTreeMap::from_iter(saved_files.map(|saved| (saved.0.id, saved)));
    // Only this number can show that a peer has all envelopes of a damaged file.
    let find_envelope_count = |id, size_bytes| {
        (saved_files.get(&id))
            .filter(|(_, details)| (details.journal_bytes).is_none_or(|bytes| bytes == size_bytes))
            .map(|(prefix, _)| prefix.envelope_count)
            .or_else(|| read_envelope_count(disk, id))
    };
    let mut whole_segments = Vec::new();
    let FailedFiles {
        mut damaged_paths,
        mut unreadable_ids,
    } = load_files(disk, |loaded| {
        let state = match loaded.header.layout {
            Layout::Segment { .. } => FileState::Unverified,
            _ => FileState::Complete,
        };
        whole_segments.extend(loaded.is_whole_segment.then_some(loaded.id));
        let file = context.add_file(loaded.id, loaded.header, state);
        (file.envelope_count, file.trimmed_count) = (loaded.envelope_count, loaded.trimmed_count);
        if let Some((_, details)) = saved_files.get(&loaded.id) {
            file.previous_age_ms = details.age_ms;
            file.load_window(now.get_offset_ms());
        }
        let is_damaged = loaded.tail == Tail::Damaged;
        file.is_fully_counted = loaded.tail == Tail::Intact;
        has_torn_tail |= loaded.tail == Tail::Torn;
        if is_damaged {
            file.state = FileState::Unreadable { since_ms: now_ms };
            file.envelope_count =
                find_envelope_count(loaded.id, loaded.size_bytes).unwrap_or(UNKNOWN_ENVELOPE_COUNT);
        }
        context.files.set_size(loaded.id, loaded.size_bytes);
        progress.released.push(FilePrefix {
            id: loaded.id,
            envelope_count: loaded.trimmed_count,
        });
        if is_damaged {
            tracing::error!(file = %loaded.id, "a spool file is damaged; a peer's copy replaces it");
            context.files.damaged_file_total += 1;
        }
    })?;
    let mut add_replaceable_file = |id: FileId, default_count: Option<u32>| {
        let size_bytes = disk.open_file(&id.to_path()).ok()?.get_size().ok()?;
        let count = find_envelope_count(id, size_bytes).or(default_count)?;
        let state = FileState::Unreadable { since_ms: now_ms };
        add_unreadable_file(&mut context, id, state, count);
        context.files.set_size(id, size_bytes);
        Some(())
    };
    damaged_paths.retain(|path| {
        parse_file_id(path)
            .and_then(|id| add_replaceable_file(id, Some(UNKNOWN_ENVELOPE_COUNT)))
            .is_none()
    });
    // No receipt is for a later envelope than the last version lists.
    let find_listed_count = |id| {
        Some(
            version
                .journals
                .iter()
                .find(|each| each.id == id)?
                .envelope_count,
        )
    };
    unreadable_ids.retain(|&id| add_replaceable_file(id, find_listed_count(id)).is_none());
    for &id in &unreadable_ids {
        add_unreadable_file(&mut context, id, FileState::Damaged, UNKNOWN_ENVELOPE_COUNT);
    }
    for prefix in progress.released {
        context.files.record_release(prefix, now_ms, now_ms);
    }
    // A segment is read before it replaces a file that is still here. The others can wait for the scrub.
    whole_segments.retain(|&id| {
        (context.files[id].inputs.iter()).all(|input| context.files.get(input.id).is_none())
    });
    for id in whole_segments {
        context.files.complete_segment(id, now_ms);
    }

    let record = &mut context.record;
    record.recent_start_count = record.recent_start_count.saturating_add(1);
    // An unknown origin is no loss, but the peers must confirm the disk, as after a boot.
    let origin = Origin::read(disk)
        .inspect_err(|error| tracing::warn!(%error, "cannot read the origin of the spool"))
        .ok();
    let origins = record.origin.as_ref().zip(origin.as_ref());
    let is_same_origin = origins.is_some_and(|(old, new)| new.is_same_as(old, disk));
    let is_other_directory = origins.is_some_and(|(old, new)| old.anchor_inode != new.anchor_inode);
    record.origin = origin.or(record.origin.take());
    let is_version_later = progress.is_listed && version.version > progress.version;
    let recent_journals = version.journals.iter().filter(|_| is_version_later);
    let is_missing_files = progress.stored.iter().chain(recent_journals).any(|saved| {
        let saved_bytes = (saved_files.get(&saved.id)).and_then(|(_, own)| own.journal_bytes);
        (context.files.get(saved.id)).is_none_or(|file| {
            file.envelope_count < saved.envelope_count
                || file.lacks_count() && Some(file.size_bytes) < saved_bytes
        })
    });
    if is_missing_files {
        tracing::error!("spool files are missing or truncated; the peers' copies replace them");
    }
    // The witnesses show whether a copy is current, and the lists whether it is whole.
    let is_copy = is_other_directory || Record::is_copied(disk);
    let has_lost_files = is_new_disk
        || (is_copy && (record.witnesses.sets.is_empty() || !progress.is_listed))
        || version.record_version > progress.version
        || is_missing_files
        || !damaged_paths.is_empty()
        || !unreadable_ids.is_empty();
    if is_copy {
        record.witnesses.copied_version = Some(version.version);
    }
    if record.witnesses.sets.is_empty() {
        record.witnesses.replica_key = context.rng.random();
    }
    (record.witnesses.history).record_start(version.version, context.rng.random());
    // A snapshot may have an outdated ring, and may admit an epoch that has closed since.
    if has_torn_tail || !is_same_origin {
        record.membership = None;
    }
    if let Some(membership) = record.membership.as_ref().filter(|_| !has_lost_files) {
        context.peers.apply_membership(membership, now_ms);
    }
    // After that many starts without a verification, the witnesses can no longer give one.
    if has_lost_files || context.record.witnesses.history.is_too_long() {
        context.replace_disk_id();
        context.record.witnesses.history.drop_old_starts();
    }

    // A full disk must not stop the deliveries that free it. The damaged files stay until the new
    // `disk_id` is saved, so that no crash hides them. Their keys must not outlast their epochs.
    let progress = Progress {
        version: context.versions.started_version,
        ..context.files.create_progress(0, now_ms)
    };
    let is_saved = context.record.save(disk, &progress).is_ok();
    let destroy_key = if is_saved { erase_path } else { overwrite_key };
    for path in damaged_paths {
        tracing::error!(path = %path.display(), "a spool file is damaged; a peer's copy replaces it");
        context.files.damaged_file_total += 1;
        if let Err(error) = destroy_key(disk, &path) {
            tracing::warn!(path = %path.display(), %error, "cannot erase a damaged spool file");
        }
    }
    context.disk.available_bytes = disk.get_available_bytes().unwrap_or(0);
    let checkpoint = Checkpoint::new(&context, is_saved);
    Ok((context, checkpoint))
}

/// Returns whether the last processes have ended so early that this one may deliver nothing either.
/// Its peers must then own the files, although it always returns before their takeover delay ends.
pub(super) fn detect_restart_loop(context: &mut Context, start_ms: i64) -> bool {
    if context.now_ms() - start_ms >= STABLE_POLL_COUNT * context.settings.get_poll_interval_ms() {
        context.record.recent_start_count = 0;
    }
    context.record.recent_start_count >= RESTART_LOOP_START_COUNT
}

/// Keeps a file without a known header until it is replaced.
fn add_unreadable_file(context: &mut Context, id: FileId, state: FileState, envelope_count: u32) {
    tracing::error!(file = %id, "a spool file is damaged or unreadable; a peer's copy replaces it");
    let pool = Pool {
        epoch: id.epoch,
        is_repeat: false,
    };
    let window = Window::new(&context.settings, context.now_ms(), false, false);
    let (_, header) = context.create_header(pool, window);
    let file = context.add_file(id, header, state);
    (file.lacks_header, file.envelope_count) = (true, envelope_count);
    context.files.damaged_file_total += 1;
}
