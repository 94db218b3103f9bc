//! Stores the journals and segments that peers send.

use std::io;

use bytes::Bytes;

use crate::data::directory::create_file;
use crate::data::journal::append_journal;
use crate::data::segment::read_trim_mark;
use crate::data::{FileDecoder, FileId, FilePrefix, Layout, ReadError, ReplicationOutput};
use crate::message::encode_message;
use crate::state::context::Context;
use crate::state::files::FileState;
use crate::state::lease::Ownership;
use crate::{PeerError, Refusal};

/// The response to a request, or `None` if [`finish_write`] provides it.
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

/// Starts to write `pages` at `offset` of a journal, which then holds `prefix`.
pub(super) fn receive_journal(
    context: &mut Context,
    request_id: u64,
    prefix: FilePrefix,
    offset: u64,
    pages: Bytes,
) -> Answer {
    if offset == 0 && context.files.get(prefix.id).is_none() {
        context.add_file(
            prefix.id,
            FileDecoder::open(&*pages)?.header,
            FileState::Open,
        );
    }
    let file = context.files.get_mut(prefix.id);
    let file = file
        .filter(|file| {
            file.state == FileState::Open && !file.is_locked && offset <= file.size_bytes
        })
        .ok_or_else(create_conflict)?;
    // After a lost response, the sender repeats pages that are stored.
    let (stored_bytes, size_bytes) = (file.size_bytes, offset + pages.len() as u64);
    if size_bytes <= stored_bytes {
        return Ok(Some(encode_message(&())));
    }
    file.is_locked = true;
    context.run_timed_job(move |disk| {
        let new_pages = &pages[(stored_bytes - offset) as usize..];
        let result = append_journal(disk, prefix.id, stored_bytes, new_pages);
        ReplicationOutput::CopyWritten {
            request_id,
            prefix,
            size_bytes,
            result,
        }
    });
    Ok(None)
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
            FileState::Creating => context.files.discard_file(prefix.id),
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
    file.envelope_count = prefix.envelope_count;
    if file.is_segment {
        context.files.complete_segment(prefix.id, now_ms);
    }
    context.files.set_size(prefix.id, size_bytes);
    Ok(encode_message(&()))
}

fn create_conflict() -> PeerError {
    PeerError::Write(
        "the file is in use, taken over or released, or its preceding bytes are missing".into(),
    )
}

impl From<ReadError> for PeerError {
    fn from(error: ReadError) -> Self {
        Self::Write(error.into())
    }
}
