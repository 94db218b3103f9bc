//! Keeps a leader from sending a payload back to the follower from which it came.
//!
//! An intake or a channel batch travels to a shard's leader, and then in a log entry to each
//! follower. If its sender is one of them, that *echo* is replaced by the sender's ID of the payload,
//! once. A follower that no longer has the payload treats the entry as lost, and Raft repeats it in
//! full. A collector without a replica sends a relay's batch through a follower in its own zone, so
//! that it enters each other zone once. See `journal/node-traffic.md`.

use std::collections::{BTreeMap, VecDeque};

use asterism_cluster_api::NodeId;
use asterism_shard::Command;
use bytes::Bytes;

use super::PeerTable;
use crate::context::Context;
use crate::ids::RaftGroupId;
use crate::log::{EntryKind, LogEntry};
use crate::message::{Frame, Message, OmittedPayload, Request};
use crate::metadata::Metadata;
use crate::rebuild::ReplayInput;
use crate::tuning::DEFERRAL_INTERVAL_MS;

/// A smaller payload saves too little beside the record that replaces it.
const MIN_PAYLOAD_BYTES: usize = 64;
/// A receiver proposes a payload within one deferral, unless it lacks credit.
const RECEIVED_LIFETIME_MS: u64 = 2 * DEFERRAL_INTERVAL_MS;
/// An append may wait in the queue of a slow link, where its repetition would cost the most.
const SENT_LIFETIME_MS: u64 = 60_000;
/// The queues of one direction together may have the size of this many full ones.
const FULL_QUEUE_COUNT: usize = 2;

/// The payloads whose echoes are still to come, by peer.
pub(crate) struct EchoFilter {
    /// The limit of the payloads of one peer and direction.
    max_queue_bytes: usize,
    sent: BTreeMap<NodeId, PayloadQueue>,
    received: BTreeMap<NodeId, PayloadQueue>,
}

#[derive(Default)]
struct PayloadQueue {
    /// Oldest first.
    payloads: VecDeque<Payload>,
    size_bytes: usize,
}

struct Payload {
    /// A call ID of its origin. Those of each process start at a random value.
    id: u64,
    content: Bytes,
    expiry_ms: u64,
}

impl EchoFilter {
    pub fn new(max_queue_bytes: u64) -> Self {
        Self {
            max_queue_bytes: max_queue_bytes as usize,
            sent: BTreeMap::new(),
            received: BTreeMap::new(),
        }
    }

    /// Remembers the payload of `message`, or omits the echoes in it. `peer` must have version 5.
    /// `is_member` tells whether this node has a replica of a group.
    pub fn filter_outgoing(
        &mut self,
        peer: NodeId,
        message: &mut Message,
        is_member: impl Fn(RaftGroupId) -> bool,
        now_ms: u64,
    ) {
        let forwarded = match message {
            Message::Forward { frame, .. } => Frame::decode(frame).ok(),
            _ => None,
        };
        for message in (forwarded.iter().flat_map(|frame| &frame.messages)).chain([&*message]) {
            if let Some(payload) = find_payload(message, &is_member, now_ms + SENT_LIFETIME_MS) {
                self.sent
                    .entry(peer)
                    .or_default()
                    .push_payload(payload, self.max_queue_bytes);
            }
        }
        if let Message::Raft(RaftGroupId::Shard(..), message) = message
            && let Some(queue) = self.received.get_mut(&peer)
        {
            for (entry_index, entry) in message.entries.iter_mut().enumerate() {
                omit_echoes(queue, entry_index, entry, &mut message.omitted_payloads);
            }
        }
    }

    /// Remembers the payload of `message`, or restores the echoes in it. `last_hop` is `peer` or
    /// its forwarder, and `is_member` tells whether that node has a replica of a group.
    pub fn filter_incoming(
        &mut self,
        (peer, last_hop): (NodeId, NodeId),
        message: &mut Message,
        is_member: impl Fn(RaftGroupId) -> bool,
        now_ms: u64,
    ) {
        if let Some(payload) = find_payload(message, is_member, now_ms + RECEIVED_LIFETIME_MS) {
            self.received
                .entry(last_hop)
                .or_default()
                .push_payload(payload, self.max_queue_bytes);
        } else if let Message::Raft(_, message) = message {
            let omitted = std::mem::take(&mut message.omitted_payloads);
            for omitted in omitted.chunk_by(|left, right| left.entry_index == right.entry_index) {
                let (queue, index) = (self.sent.entry(peer).or_default(), omitted[0].entry_index);
                let entry = message.entries.get_mut(index);
                if (entry.and_then(|entry| restore_echoes(queue, entry, omitted))).is_none() {
                    message.entries.truncate(index);
                }
            }
        }
    }

    /// Also removes the oldest payloads beyond a peer's part of the memory.
    pub fn remove_expired(&mut self, now_ms: u64) {
        for queues in [&mut self.sent, &mut self.received] {
            let max_bytes = FULL_QUEUE_COUNT * self.max_queue_bytes / queues.len().max(1);
            queues.retain(|_, queue| {
                while queue.size_bytes > max_bytes
                    || (queue.payloads.front()).is_some_and(|payload| now_ms >= payload.expiry_ms)
                {
                    queue.remove_payload(0);
                }
                !queue.payloads.is_empty()
            });
        }
    }
}

impl PayloadQueue {
    fn push_payload(&mut self, payload: Payload, max_bytes: usize) {
        self.size_bytes += payload.content.len();
        self.payloads.push_back(payload);
        while self.size_bytes > max_bytes {
            self.remove_payload(0);
        }
    }

    fn take_payload(&mut self, is_match: impl Fn(&Payload) -> bool) -> Option<Payload> {
        self.remove_payload(self.payloads.iter().position(is_match)?)
    }

    fn remove_payload(&mut self, index: usize) -> Option<Payload> {
        let payload = self.payloads.remove(index)?;
        self.size_bytes -= payload.content.len();
        Some(payload)
    }
}

/// Returns the follower in this node's zone through which `message` should go to `leader`. A channel's
/// batches must arrive in order and a client may wait for other intakes, so those go directly.
pub(super) fn find_zone_follower(
    context: &Context,
    peers: &PeerTable,
    metadata: &Metadata,
    leader: NodeId,
    message: &Message,
) -> Option<NodeId> {
    let Message::Request(
        _,
        Request::Intake {
            group,
            is_deferrable: true,
            ..
        },
    ) = message
    else {
        return None;
    };
    let get_zone = |node| Some(&metadata.members.get(&node)?.member.zone);
    let zone = get_zone(context.node_id).filter(|zone| !zone.is_empty())?;
    let replicas = &metadata.get_placement(*group)?.replicas;
    if replicas.contains(&context.node_id) || get_zone(leader) == Some(zone) {
        return None;
    }
    let hears = |receiver, sender| {
        (peers.get_ping(receiver, context.now_ms())).is_some_and(|(ping, _)| {
            ping.link_penalty == 0 && !ping.unreachable_peers.contains(&sender)
        })
    };
    replicas.iter().copied().find(|&node| {
        get_zone(node) == Some(zone) && hears(node, context.node_id) && hears(leader, node)
    })
}

/// Returns the payload of `message`, if it will be in the log of a group that passes `is_member`.
fn find_payload(
    message: &Message,
    is_member: impl Fn(RaftGroupId) -> bool,
    expiry_ms: u64,
) -> Option<Payload> {
    let (id, group, content) = match message {
        Message::Request(id, Request::Intake { group, intake, .. }) => (*id, *group, intake),
        Message::Request(id, Request::ReplayInput(ReplayInput { group, payload, .. })) => {
            (*id, *group, payload)
        }
        Message::Batch {
            epoch,
            batch,
            payload_id,
            ..
        } => {
            let group = RaftGroupId::Shard(*epoch, batch.destination);
            ((*payload_id)?, group, &batch.payload)
        }
        _ => return None,
    };
    (content.len() >= MIN_PAYLOAD_BYTES && is_member(group)).then(|| Payload {
        id,
        content: content.clone(),
        expiry_ms,
    })
}

/// Cuts the payloads that are in `queue` out of `entry`, and appends their records to `omitted`.
fn omit_echoes(
    queue: &mut PayloadQueue,
    entry_index: usize,
    entry: &mut LogEntry,
    omitted: &mut Vec<OmittedPayload>,
) {
    if !matches!(entry.kind, EntryKind::Intake | EntryKind::Command) {
        return;
    }
    let contents = match Command::decode(entry.data.clone()) {
        Ok(Command::Intake(content) | Command::Secrets(content)) => vec![content],
        Ok(Command::Exchange { deliveries, .. }) => {
            Vec::from_iter(deliveries.into_iter().map(|batch| batch.payload))
        }
        _ => return,
    };
    let (mut remainder, mut end_offset) = (Vec::new(), 0);
    for content in contents {
        if let Some(payload) = queue.take_payload(|payload| payload.content == content) {
            // `Command::decode` returns slices of its input, in order.
            let start_offset = content.as_ptr().addr() - entry.data.as_ptr().addr();
            remainder.extend_from_slice(&entry.data[end_offset..start_offset]);
            end_offset = start_offset + content.len();
            omitted.push(OmittedPayload {
                entry_index,
                offset: remainder.len(),
                payload_id: payload.id,
            });
        }
    }
    if end_offset > 0 {
        remainder.extend_from_slice(&entry.data[end_offset..]);
        entry.data = remainder.into();
    }
}

/// Inserts the payloads of `omitted` into `entry`. Returns `None` if `queue` lacks one.
fn restore_echoes(
    queue: &mut PayloadQueue,
    entry: &mut LogEntry,
    omitted: &[OmittedPayload],
) -> Option<()> {
    let (mut parts, mut offset) = (Vec::new(), 0);
    for record in omitted {
        let payload = queue.take_payload(|payload| payload.id == record.payload_id)?;
        let preceding = entry.data.get(offset..record.offset)?;
        parts.extend([entry.data.slice_ref(preceding), payload.content]);
        offset = record.offset;
    }
    parts.push(entry.data.slice(offset..));
    entry.data = parts.concat().into();
    Some(())
}

#[cfg(test)]
mod tests {
    use asterism_protocol::Epoch;
    use asterism_shard::{ChannelBatch, ShardId};

    use super::*;
    use crate::message::RaftMessage;

    const LEADER: NodeId = NodeId(1);
    const FOLLOWER: NodeId = NodeId(2);
    const GROUP: RaftGroupId = RaftGroupId::Shard(Epoch::new(0), ShardId(0));

    /// The filters of both nodes, after the follower has sent batches 1 and 3 and then an intake.
    struct Link {
        leader: EchoFilter,
        follower: EchoFilter,
        entries: Vec<LogEntry>,
    }

    impl Link {
        fn new() -> Self {
            let batches = [1, 2, 3].map(|sequence| ChannelBatch {
                source: ShardId(1),
                destination: ShardId(0),
                sequence,
                payload: vec![sequence as u8; 1000].into(),
            });
            let intake = Bytes::from(vec![4; 1000]);
            let request = Request::Intake {
                group: GROUP,
                metric_count: 0,
                intake: intake.clone(),
                is_deferrable: true,
                key_positions: Default::default(),
                source: None,
            };
            let messages = [&batches[0], &batches[2]].map(|batch| Message::Batch {
                epoch: Epoch::new(0),
                metric_count: 0,
                batch: batch.clone(),
                position: None,
                payload_id: Some(batch.sequence),
            });
            let [mut leader, mut follower] = [1 << 20; 2].map(EchoFilter::new);
            for mut message in messages.into_iter().chain([Message::Request(4, request)]) {
                follower.filter_outgoing(LEADER, &mut message, |_| true, 0);
                leader.filter_incoming((FOLLOWER, FOLLOWER), &mut message, |_| true, 0);
            }
            let exchange = Command::Exchange {
                elapsed_ms: Some(1),
                deliveries: batches.into(),
                acknowledgements: Vec::new(),
            };
            let entries = [
                (EntryKind::Empty, Bytes::new()),
                (EntryKind::Command, exchange.encode()),
                (EntryKind::Intake, Command::Intake(intake).encode()),
            ];
            let create_entry = |(kind, data)| LogEntry {
                term: 1,
                kind,
                data,
            };
            Self {
                leader,
                follower,
                entries: entries.map(create_entry).into(),
            }
        }

        /// Returns the number of payloads that are transmitted, and the entries that arrive.
        fn send_append(&mut self, receiver: NodeId) -> (usize, Vec<LogEntry>) {
            let mut append = RaftMessage::from_raft(Default::default());
            append.entries = self.entries.clone();
            let mut message = Message::Raft(GROUP, append);
            (self.leader).filter_outgoing(receiver, &mut message, |_| true, 0);
            let payload_count = message.compute_size_bytes() / 1000;
            (self.follower).filter_incoming((LEADER, LEADER), &mut message, |_| true, 0);
            let Message::Raft(_, append) = message else {
                unreachable!("a filter keeps the variant");
            };
            (payload_count, append.entries)
        }
    }

    #[test]
    fn only_the_first_append_to_the_sender_omits_its_payloads() {
        let mut link = Link::new();
        let entries = link.entries.clone();
        assert_eq!(link.send_append(NodeId(3)), (4, entries.clone()));
        assert_eq!(link.send_append(FOLLOWER), (1, entries.clone()));
        assert_eq!(link.send_append(FOLLOWER), (4, entries));
    }

    #[test]
    fn append_ends_before_an_entry_whose_payload_has_expired() {
        let mut link = Link::new();
        let entries = link.entries.clone();
        link.follower.remove_expired(SENT_LIFETIME_MS);
        assert_eq!(link.send_append(FOLLOWER), (1, entries[..1].to_vec()));
        assert_eq!(link.send_append(FOLLOWER), (4, entries));
    }
}
