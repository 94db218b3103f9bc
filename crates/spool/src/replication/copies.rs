//! Stores the segments that peers send.

use std::io;

use bytes::Bytes;

use super::incoming::IncomingJournals;
use crate::data::directory::create_file;
use crate::data::mix::{InputLocation, MixInput, Recipe, rebuild_segment};
use crate::data::segment::{SkipPolicy, read_trim_mark};
use crate::data::{FileDecoder, FileId, FilePrefix, Layout, ReadError, ReplicationOutput};
use crate::message::{NEEDS_PAGES, encode_message};
use crate::state::context::Context;
use crate::state::files::{DiscardReason, FileState};
use crate::state::lease::Ownership;
use crate::{MAX_PEER_REQUEST_BYTES, PeerError, Refusal};

/// The response to a request, or `None` if it follows the end of a job.
pub(crate) type Answer = Result<Option<Bytes>, PeerError>;

/// Returns the index of the sender, if this relay takes its copy of the file `id`.
pub(super) fn check_sender(
    context: &Context,
    sender_index: Option<usize>,
    id: FileId,
) -> Result<usize, PeerError> {
    context.record.check_copy(id.epoch)?;
    let message = "the cluster does not list the sender as a peer of this relay";
    sender_index.ok_or_else(|| PeerError::Write(message.into()))
}

/// Starts to build the segment of `recipe`. The result is then treated like pages from the peer.
pub(super) fn build_copy(
    context: &mut Context,
    journals: &IncomingJournals,
    request_id: u64,
    id: FileId,
    recipe: Recipe,
    header_bytes: Bytes,
) -> Answer {
    let sources = recipe.sources.iter();
    let sizes_bytes = sources
        .clone()
        .map(|range| Some(context.files.get(range.id)?.size_bytes));
    if (sizes_bytes.sum::<Option<u64>>()).is_none_or(|bytes| bytes > MAX_PEER_REQUEST_BYTES as u64)
    {
        return Ok(Some(NEEDS_PAGES));
    }
    // The inputs need no lock, because the digest shows any change.
    let inputs = Vec::from_iter(sources.map(|range| MixInput {
        range: range.clone(),
        location:
            (journals.get_batches(range.id)).map_or(InputLocation::Disk, InputLocation::Memory),
        skip_policy: SkipPolicy::Never,
    }));
    context.run_job(move |disk| ReplicationOutput::CopyBuilt {
        request_id,
        id,
        result: rebuild_segment(disk, &header_bytes, &inputs, &recipe),
    });
    Ok(None)
}

pub(super) fn finish_build(
    context: &mut Context,
    request_id: u64,
    id: FileId,
    result: Result<Bytes, ReadError>,
) -> Answer {
    match result {
        Ok(pages) => {
            context.record.check_copy(id.epoch)?;
            receive_segment(context, request_id, id, true, pages)
        }
        Err(error) => {
            tracing::info!(file = %id, %error, "cannot build a peer's segment; the peer sends all of it");
            Ok(Some(NEEDS_PAGES))
        }
    }
}

/// Starts to write the segment `pages`, unless an intact copy is here.
pub(super) fn receive_segment(
    context: &mut Context,
    request_id: u64,
    id: FileId,
    is_new: bool,
    pages: Bytes,
) -> Answer {
    let decoder = FileDecoder::open(&*pages)?;
    let trimmed_count = read_trim_mark(&decoder, &*pages)?;
    let Layout::Segment { inputs, .. } = &decoder.header.layout else {
        return Err(ReadError::Damaged.into());
    };
    let mut statuses = inputs
        .iter()
        .map(|input| (input, context.files.describe_file(input.id)));
    // This relay took the inputs over while the request was delayed.
    if is_new
        && (statuses.clone())
            .any(|(input, status)| status.is_claimed || status.released_count > input.indexes.start)
    {
        return Err(create_conflict());
    }
    let replaces_file = statuses.any(|(_, status)| status.held_count > 0);
    if let Some(file) = (context.files.get(id)).filter(|file| file.lacks_header && !file.is_locked)
    {
        let (state, save_number) = (file.state, file.save_number);
        context.files.remove_file(id, context.now_ms());
        let file = context.add_file(id, decoder.header.clone(), state);
        file.save_number = save_number;
    }
    match context
        .files
        .get(id)
        .map(|file| (file.state, file.is_locked))
    {
        Some((FileState::Complete, _)) => return Ok(Some(encode_message(&()))),
        Some((FileState::Damaged | FileState::Unreadable { .. }, false)) => {}
        Some(_) => return Err(create_conflict()),
        None if context.is_full() && !replaces_file => return Err(Refusal::Full.into()),
        None => _ = context.add_file(id, decoder.header, FileState::Creating),
    }
    let file = &mut context.files[id];
    (file.is_locked, file.ownership, file.trimmed_count) = (true, Ownership::Backup, trimmed_count);
    let prefix = FilePrefix {
        id,
        envelope_count: file.envelope_count,
    };
    context.files.release_prefix(
        FilePrefix {
            id,
            envelope_count: trimmed_count,
        },
        context.now_ms(),
    );
    context.run_job(move |disk| {
        let (size_bytes, result) = (pages.len() as u64, create_file(disk, id, &pages));
        ReplicationOutput::CopyWritten {
            request_id,
            prefix,
            size_bytes,
            result,
        }
    });
    Ok(None)
}

/// Records that a file holds `prefix` in `size_bytes`, and returns the response to the peer.
pub(super) fn finish_write(
    context: &mut Context,
    prefix: FilePrefix,
    size_bytes: u64,
    result: io::Result<()>,
) -> Result<Bytes, PeerError> {
    let now_ms = context.now_ms();
    let file = &mut context.files[prefix.id];
    file.is_locked = false;
    if let Err(error) = result {
        match file.state {
            FileState::Creating => context
                .files
                .discard_file(prefix.id, DiscardReason::Unwritten),
            // After a failed fsync, a later one proves nothing.
            FileState::Open => file.state = FileState::Complete,
            _ => {}
        }
        context.disk.record_error(&error, now_ms);
        return Err(PeerError::Write(error.into()));
    }
    if file.state == FileState::Obsolete {
        return Err(create_conflict());
    }
    (file.envelope_count, file.is_fully_counted) = (prefix.envelope_count, true);
    if file.is_segment {
        context.files.complete_segment(prefix.id, now_ms);
    } else {
        context.versions.record_write(prefix, now_ms);
    }
    context.files.set_size(prefix.id, size_bytes);
    Ok(encode_message(&()))
}

pub(super) fn create_conflict() -> PeerError {
    PeerError::Write(
        "the file is in use, taken over or released, or its preceding bytes are missing".into(),
    )
}

impl From<ReadError> for PeerError {
    fn from(error: ReadError) -> Self {
        Self::Write(error.into())
    }
}
