//! Exactly-once FIFO channels to and from every other shard, and the barrier rounds that they carry.
//!
//! A shard's round `r` follows all its messages of stage `r`. Stage 1 is the reports, stage 2 the
//! dedup results and count deltas, and stage `d + 2` the layers at depth `d`. Processing a message only
//! emits messages of later stages. So a shard that has round `r` from every shard and has no work left
//! will send no further message of stage `r + 1`.

use std::collections::VecDeque;

use asterism_protocol::MAX_ATTRIBUTE_COUNT;
use serde::{Deserialize, Serialize};

use crate::audit::ChannelAudit;
use crate::message::{Sections, decode_payload};
use crate::{ChannelBatch, ShardId, ShardIdentity};

/// A batch is cut at this size, so that it stays below 1 MiB with one more message.
const BATCH_CUT_BYTES: usize = 896 << 10;
/// The allocation that one section keeps between batches, summed over all channels.
const RETAINED_BYTES: usize = 2 << 20;
/// Covers the batches that the uncommitted entries of a leader cut for one peer.
const MAX_CHECKSUM_COUNT: usize = 64;
/// Shards may know different metrics, so the count follows the protocol's depth limit.
const LAST_BARRIER_ROUND: u8 = MAX_ATTRIBUTE_COUNT as u8 + 2;

#[derive(Serialize, Deserialize)]
pub(crate) struct Channels {
    local_shard: ShardId,
    /// By shard. The local shard's entry uses only `pending`.
    peers: Vec<Peer>,
    /// The last barrier round that this shard has completed.
    barrier_round: u8,
    #[serde(skip)]
    new_batches: Vec<ChannelBatch>,
}

#[derive(Default, Serialize, Deserialize)]
struct Peer {
    /// Messages to the peer that are not yet in a batch.
    pending: Sections<Vec<u8>>,
    /// The batches after `trimmed_sequence`.
    outbox: VecDeque<ChannelBatch>,
    #[serde(skip)]
    outbox_bytes: usize,
    trimmed_sequence: u64,
    sent_round: u8,
    received_sequence: u64,
    received_round: u8,
    /// Of the last batches through `received_sequence`, for a [`crate::ShardAudit`].
    #[serde(skip)]
    received_checksums: VecDeque<u32>,
}

/// Reason why a delivery is not applied.
pub(crate) enum DeliveryError {
    OutOfSequence,
    Malformed,
}

impl Channels {
    pub fn new(identity: &ShardIdentity) -> Self {
        Self {
            local_shard: identity.shard,
            peers: (0..identity.shard_count).map(|_| Peer::default()).collect(),
            barrier_round: 0,
            new_batches: Vec::new(),
        }
    }

    pub fn matches_identity(&self, identity: &ShardIdentity) -> bool {
        self.local_shard == identity.shard && self.peers.len() == usize::from(identity.shard_count)
    }

    /// Rebuilds the fields that a checkpoint omits. Every unacknowledged batch is new again.
    pub fn restore_outboxes(&mut self) {
        for peer in &mut self.peers {
            peer.outbox_bytes = peer.outbox.iter().map(|batch| batch.payload.len()).sum();
            self.new_batches.extend(peer.outbox.iter().cloned());
        }
    }

    /// Returns the buffers for one more message to `destination`.
    #[inline]
    pub fn get_output(&mut self, destination: ShardId) -> &mut Sections<Vec<u8>> {
        let peer_index = usize::from(destination.0);
        if self.peers[peer_index].pending.size_bytes() >= BATCH_CUT_BYTES
            && destination != self.local_shard
        {
            self.cut_batch(destination);
        }
        &mut self.peers[peer_index].pending
    }

    /// Returns the size of the unprocessed messages from this shard to itself.
    pub fn get_local_bytes(&self) -> usize {
        self.peers[usize::from(self.local_shard.0)]
            .pending
            .size_bytes()
    }

    /// Replaces `messages` with the unprocessed messages from this shard to itself.
    pub fn take_local_messages(&mut self, messages: &mut Sections<Vec<u8>>) {
        messages.clear(RETAINED_BYTES / self.peers.len());
        std::mem::swap(messages, self.get_output(self.local_shard));
    }

    /// Cuts a batch for each peer that has pending messages or lacks the current barrier round.
    pub fn flush_output(&mut self) {
        for destination in (0..self.peers.len() as u16).map(ShardId) {
            let peer = &self.peers[usize::from(destination.0)];
            let has_output = peer.pending.size_bytes() > 0 || peer.sent_round < self.barrier_round;
            if has_output && destination != self.local_shard {
                self.cut_batch(destination);
            }
        }
    }

    pub fn take_new_batches(&mut self) -> Vec<ChannelBatch> {
        std::mem::take(&mut self.new_batches)
    }

    /// Advances the channel of `batch` and returns its messages, which the caller must process.
    pub fn accept_batch<'a>(
        &mut self,
        batch: &'a ChannelBatch,
    ) -> Result<Sections<&'a [u8]>, DeliveryError> {
        let peer = self
            .peers
            .get_mut(usize::from(batch.source.0))
            .filter(|_| batch.destination == self.local_shard && batch.source != self.local_shard)
            .ok_or(DeliveryError::Malformed)?;
        if batch.sequence.checked_sub(1) != Some(peer.received_sequence) {
            return Err(DeliveryError::OutOfSequence);
        }
        let (barrier_round, sections) =
            decode_payload(&batch.payload).ok_or(DeliveryError::Malformed)?;
        peer.received_sequence = batch.sequence;
        peer.received_round = barrier_round;
        if peer.received_checksums.len() == MAX_CHECKSUM_COUNT {
            peer.received_checksums.pop_front();
        }
        peer.received_checksums.push_back(compute_checksum(batch));
        Ok(sections)
    }

    /// Drops the batches to `destination` through `sequence`.
    pub fn trim_outbox(&mut self, destination: ShardId, sequence: u64) {
        let Some(peer) = self.peers.get_mut(usize::from(destination.0)) else {
            return;
        };
        while let Some(batch) = peer.outbox.pop_front_if(|batch| batch.sequence <= sequence) {
            peer.outbox_bytes -= batch.payload.len();
            peer.trimmed_sequence = batch.sequence;
        }
    }

    /// Returns whether every other shard's messages of the current barrier round have arrived.
    pub fn has_received_round(&self) -> bool {
        let local_index = usize::from(self.local_shard.0);
        let mut peers = self.peers.iter().enumerate();
        peers.all(|(index, peer)| index == local_index || peer.received_round >= self.barrier_round)
    }

    /// Enters the next barrier round. Returns false if the current one is the last.
    pub fn advance_round(&mut self) -> bool {
        let has_next_round = self.barrier_round < LAST_BARRIER_ROUND;
        self.barrier_round += u8::from(has_next_round);
        has_next_round
    }

    pub fn get_received_sequences(&self) -> Vec<u64> {
        self.peers
            .iter()
            .map(|peer| peer.received_sequence)
            .collect()
    }

    pub fn get_sent_sequences(&self) -> Vec<u64> {
        (self.peers.iter())
            .map(|peer| peer.trimmed_sequence + peer.outbox.len() as u64)
            .collect()
    }

    pub fn get_trimmed_sequences(&self) -> Vec<u64> {
        self.peers
            .iter()
            .map(|peer| peer.trimmed_sequence)
            .collect()
    }

    pub fn get_pending_bytes(&self) -> usize {
        self.peers
            .iter()
            .map(|peer| peer.pending.size_bytes())
            .sum()
    }

    pub fn get_spare_bytes(&self) -> usize {
        (self.peers.iter().map(|peer| peer.pending.get_spare_bytes())).sum()
    }

    pub fn free_spare_capacity(&mut self) {
        (self.peers.iter_mut()).for_each(|peer| peer.pending.free_spare_capacity());
    }

    pub fn get_outbox_bytes(&self) -> usize {
        self.peers.iter().map(|peer| peer.outbox_bytes).sum()
    }

    pub fn audit_peers(&self) -> Vec<ChannelAudit> {
        let audit_peer = |peer: &Peer| ChannelAudit {
            trimmed_sequence: peer.trimmed_sequence,
            committed_sequence: peer.trimmed_sequence + peer.outbox.len() as u64,
            outbox_checksums: peer.outbox.iter().map(compute_checksum).collect(),
            received_sequence: peer.received_sequence,
            received_checksums: peer.received_checksums.iter().copied().collect(),
        };
        self.peers.iter().map(audit_peer).collect()
    }

    /// Iterates over the pending and the unacknowledged messages, with their destinations.
    pub fn iterate_undelivered(&self) -> impl Iterator<Item = (ShardId, Sections<&[u8]>)> {
        let peers = (0..).map(ShardId).zip(&self.peers);
        peers.flat_map(|(destination, peer)| {
            let payloads = peer.outbox.iter().map(|batch| &batch.payload);
            payloads
                .filter_map(|payload| Some(decode_payload(payload)?.1))
                .chain([peer.pending.as_slices()])
                .map(move |sections| (destination, sections))
        })
    }

    fn cut_batch(&mut self, destination: ShardId) {
        let retained_bytes = RETAINED_BYTES / self.peers.len();
        let peer = &mut self.peers[usize::from(destination.0)];
        let batch = ChannelBatch {
            source: self.local_shard,
            destination,
            sequence: peer.trimmed_sequence + peer.outbox.len() as u64 + 1,
            payload: peer.pending.encode_payload(self.barrier_round),
        };
        peer.pending.clear(retained_bytes);
        peer.sent_round = self.barrier_round;
        peer.outbox_bytes += batch.payload.len();
        peer.outbox.push_back(batch.clone());
        self.new_batches.push(batch);
    }
}

fn compute_checksum(batch: &ChannelBatch) -> u32 {
    crc32fast::hash(&batch.payload)
}
