//! Keeps each segment on the first two of its replicas that are available.
//!
//! This one rule restores a lost or damaged copy, moves copies away from a relay that is down or
//! leaving, and returns them when it is back.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::ReplicationCall;
use super::flight_window::FlightWindow;
use super::links::Links;
use crate::data::segment::read_segment;
use crate::data::{FileId, ReadError, ReplicationOutput};
use crate::message::Operation;
use crate::state::context::Context;
use crate::state::files::{DISCARD_DELAY_MS, DiscardReason, File, FileState};
use crate::state::lease::Ownership;
use crate::state::peers::{OWN_INDEX, Peers};

/// The transfers to one peer that its window always allows.
const MIN_TRANSFER_COUNT: usize = 2;
/// Limit on the transfers to one peer, each of which has a connection.
const MAX_TRANSFER_COUNT: usize = 32;
const MAX_FLIGHT_BYTES: usize = 192 << 20;
/// A connection needs up to this many round trips for a segment. A longer transfer shows a queue.
const TARGET_ROUND_TRIP_COUNT: i64 = 10;
/// Small enough that polls on the same slow link do not time out.
const PART_SIZE_BYTES: usize = 128 << 10;
/// A transfer that ends sooner, by success or refusal, shows no slow link.
const SLOW_TRANSFER_MS: i64 = 1000;

#[derive(Default)]
pub(super) struct Repair {
    /// By peer index.
    receivers: BTreeMap<usize, Receiver>,
    /// The running transfers whose segment has been read.
    outgoing_segments: BTreeMap<FileId, OutgoingSegment>,
}

struct Receiver {
    /// The segments that it lacks, the most urgent last.
    missing_ids: Vec<FileId>,
    /// The size of each running transfer.
    transfers: BTreeMap<FileId, usize>,
    window: FlightWindow,
    /// Whether it gets segments in parts, each with its own timeout.
    needs_parts: bool,
}

struct OutgoingSegment {
    peer_index: usize,
    pages: Bytes,
    /// The offset of the part in flight. `None` if the request has the whole segment.
    part_offset: Option<usize>,
    start_ms: i64,
    /// The size of the transfers to the peer at `start_ms`.
    flight_bytes: usize,
}

enum Change {
    CopyTo(usize),
    Discard,
}

impl Repair {
    pub fn plan_repairs(&mut self, context: &mut Context) {
        let segments = context
            .files
            .iter()
            .filter(|(_, file)| file.is_segment && !file.is_locked);
        let changes = Vec::from_iter(
            segments.filter_map(|(id, file)| Some((id, find_change(context, id, file)?))),
        );
        (self.receivers.values_mut()).for_each(|receiver| receiver.missing_ids.clear());
        for (id, change) in changes {
            match change {
                Change::CopyTo(index) => self
                    .receivers
                    .entry(index)
                    .or_default()
                    .missing_ids
                    .push(id),
                Change::Discard => context.files.discard_file(id, DiscardReason::Surplus),
            }
        }
        for (&peer_index, receiver) in &mut self.receivers {
            (receiver.missing_ids)
                .sort_by_cached_key(|&id| context.files[id].lacks_copy(&context.peers));
            receiver.start_transfers(context, peer_index);
        }
    }

    pub fn handle_copy_read(
        &mut self,
        context: &mut Context,
        id: FileId,
        peer_index: usize,
        result: Result<Bytes, ReadError>,
    ) {
        match result {
            Ok(pages) => {
                let receiver = &self.receivers[&peer_index];
                let segment = OutgoingSegment {
                    flight_bytes: receiver.count_flight_bytes(),
                    peer_index,
                    pages,
                    part_offset: receiver.needs_parts.then_some(0),
                    start_ms: context.now_ms(),
                };
                self.send_request(context, id, segment);
            }
            Err(error) => {
                context.handle_read_error(id, &error);
                self.finish_transfer(context, id, peer_index);
            }
        }
    }

    fn send_request(&mut self, context: &mut Context, id: FileId, segment: OutgoingSegment) {
        let size_bytes = segment.pages.len();
        let (operation, range) = match segment.part_offset {
            Some(offset) => (
                Operation::WriteSegmentPart {
                    id,
                    offset,
                    size_bytes,
                },
                offset..size_bytes.min(offset + PART_SIZE_BYTES),
            ),
            None => (Operation::WriteSegment { id, is_new: false }, 0..size_bytes),
        };
        let payload = [segment.pages.slice(range)];
        context.call_peer(
            segment.peer_index,
            ReplicationCall::Repair(id),
            operation,
            &payload,
        );
        self.outgoing_segments.insert(id, segment);
    }

    pub fn handle_peer_write(
        &mut self,
        context: &mut Context,
        links: &Links,
        id: FileId,
        is_stored: bool,
    ) {
        let segment = self.outgoing_segments.remove(&id);
        let mut segment = segment.expect("a transfer outlives its call");
        let (now_ms, peer_index) = (context.now_ms(), segment.peer_index);
        let (duration_ms, size_bytes) = (now_ms - segment.start_ms, segment.pages.len());
        if let Some(offset) = segment.part_offset
            && is_stored
            && offset + PART_SIZE_BYTES < size_bytes
        {
            if context.files[id].count_pending() > 0 {
                segment.part_offset = Some(offset + PART_SIZE_BYTES);
                return self.send_request(context, id, segment);
            }
            return self.finish_transfer(context, id, peer_index);
        }
        let receiver = (self.receivers.get_mut(&peer_index)).expect("a receiver is never removed");
        let timeout_ms = context.settings.get_copy_timeout_ms();
        // At this rate, concurrent segments of the full size take at most half of their timeout.
        let max_duration_ms = timeout_ms * size_bytes as i64
            / (2 * MIN_TRANSFER_COUNT * context.settings.segment_size_bytes) as i64;
        match (segment.part_offset, is_stored) {
            (None, false) if duration_ms >= SLOW_TRANSFER_MS => receiver.needs_parts = true,
            (_, true)
                if duration_ms < max_duration_ms.max(SLOW_TRANSFER_MS)
                    && !context.settings.is_small_segment(size_bytes as u64) =>
            {
                receiver.needs_parts = false
            }
            // Parts cannot distinguish latency from low bandwidth, so the next repair tests the link again.
            (_, true) if receiver.missing_ids.is_empty() && receiver.transfers.len() == 1 => {
                receiver.needs_parts = false
            }
            _ => {}
        }
        let target_ms =
            (TARGET_ROUND_TRIP_COUNT * links.get_round_trip_ms(peer_index)).min(timeout_ms / 3);
        if is_stored {
            (receiver.window).record_request(segment.flight_bytes, duration_ms, target_ms);
        } else {
            receiver.window = create_window();
            receiver.missing_ids.clear();
        }
        (context.files).record_transfer(id, peer_index, is_stored, now_ms);
        self.finish_transfer(context, id, peer_index);
    }

    fn finish_transfer(&mut self, context: &mut Context, id: FileId, peer_index: usize) {
        let file = &mut context.files[id];
        (file.is_locked, file.is_transferring) = (false, false);
        let receiver = (self.receivers.get_mut(&peer_index)).expect("a receiver is never removed");
        receiver.transfers.remove(&id);
        receiver.start_transfers(context, peer_index);
    }
}

impl Default for Receiver {
    fn default() -> Self {
        Self {
            missing_ids: Vec::new(),
            transfers: BTreeMap::new(),
            window: create_window(),
            needs_parts: false,
        }
    }
}

impl Receiver {
    /// A transfer keeps its segment locked until [`Repair::finish_transfer`].
    fn start_transfers(&mut self, context: &mut Context, peer_index: usize) {
        while self.has_capacity()
            && let Some(id) = self.missing_ids.pop()
        {
            if (context.files).try_lock_file(id, |file| file.state == FileState::Complete) {
                let file = &mut context.files[id];
                file.is_transferring = true;
                self.transfers.insert(id, file.size_bytes as usize);
                context.run_job(move |disk| ReplicationOutput::CopyRead {
                    id,
                    peer_index,
                    result: read_segment(disk, id),
                });
            }
        }
    }

    fn has_capacity(&self) -> bool {
        match self.transfers.len() {
            ..MIN_TRANSFER_COUNT => true,
            MAX_TRANSFER_COUNT.. => false,
            _ => !self.needs_parts && self.count_flight_bytes() < self.window.limit_bytes(),
        }
    }

    fn count_flight_bytes(&self) -> usize {
        self.transfers.values().sum()
    }
}

fn create_window() -> FlightWindow {
    FlightWindow::new(0, 0..=MAX_FLIGHT_BYTES)
}

fn find_change(context: &Context, id: FileId, file: &File) -> Option<Change> {
    if file.state != FileState::Complete || file.count_pending() == 0 {
        return None;
    }
    let peers = &context.peers;
    // A holder that is down still counts for the takeover delay, so that a restart moves no data.
    let oldest_answer_ms = context.now_ms() - context.settings.get_takeover_delay_ms();
    let is_holder = |index: usize| {
        index == OWN_INDEX
            || (file.is_held_by(index) != Some(false)
                && peers[index].answered_ms > oldest_answer_ms)
    };
    let mut replicas = list_replicas(peers, file);
    replicas.retain(|&index| {
        index == OWN_INDEX
            || (peers.neighbors().contains(&index)
                && (is_holder(index) || peers[index].accepts_new_files(id.epoch)))
    });
    let sender_index = replicas.iter().copied().find(|&index| is_holder(index))?;
    replicas.sort_by_key(|&index| {
        let status = &peers[index].status;
        (status.is_leaving, !is_holder(index) && status.is_disk_slow)
    });
    replicas.truncate(2);
    if let Some(&index) = replicas.iter().find(|&&index| !is_holder(index)) {
        return (sender_index == OWN_INDEX).then_some(Change::CopyTo(index));
    }
    // Two holders that do not reach each other would send this copy again.
    let is_surplus = replicas.iter().all(|&index| {
        file.is_held_by(index) == Some(true)
            && file.get_view(index).held_since_ms
                <= peers[index].witnessed_ms.saturating_sub(DISCARD_DELAY_MS)
            && peers[index].is_reachable()
            && peers[index].status.reaches_all_peers
    });
    // A holder that does not know yet that this relay leaves might discard its copy too.
    (is_surplus
        && (!peers[OWN_INDEX].status.is_leaving || peers.member_ms < oldest_answer_ms)
        && !replicas.contains(&OWN_INDEX)
        && replicas.len() == 2
        && file.ownership == Ownership::Backup)
        .then_some(Change::Discard)
}

/// Returns the relays that may hold `file`, in order of preference. If fewer than two of those in its
/// header remain members, its other holders and this relay's successors follow.
fn list_replicas(peers: &Peers, file: &File) -> Vec<usize> {
    let is_member = |&&index: &&usize| {
        (index == OWN_INDEX || peers.neighbors().contains(&index))
            && !peers[index].status.is_leaving
    };
    let mut replicas = file.replicas.clone();
    if replicas.iter().filter(is_member).count() < 2 {
        let holders =
            (peers.neighbors().iter()).filter(|&&index| file.is_held_by(index) == Some(true));
        let mut holders = Vec::from_iter(holders.chain([&OWN_INDEX]));
        holders.sort_by_key(|&&index| &peers[index].name);
        for index in holders.into_iter().chain(peers.successors()) {
            replicas.extend((!replicas.contains(index)).then_some(index));
        }
    }
    replicas.sort_by_key(|&index| peers[index].status.is_leaving);
    replicas
}
