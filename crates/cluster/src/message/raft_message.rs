//! The wire form of a raft-rs message, so that the whole frame has one encoding.

use bytes::Bytes;
use protobuf::ProtobufEnum;
use raft::eraftpb::{Message, MessageType};
use serde::{Deserialize, Serialize};

use crate::history::Timelines;
use crate::ids::ReplicaId;
use crate::log::{LogEntry, LogTail};

#[derive(Serialize, Deserialize)]
pub(crate) struct RaftMessage {
    message_type: i32,
    to: u64,
    from: u64,
    term: u64,
    log_term: u64,
    index: u64,
    commit: u64,
    commit_term: u64,
    reject: bool,
    reject_hint: u64,
    snapshot_index: u64,
    context: Bytes,
    /// The entries after `index`.
    pub entries: Vec<LogEntry>,
    /// Those of the sender's log, if the receiver must compare them with its own.
    #[serde(default, with = "asterism_storage::since_v5")]
    pub timelines: Timelines,
    /// In the order of their positions. See [`crate::peers::EchoFilter`].
    #[serde(default, with = "asterism_storage::since_v5")]
    pub omitted_payloads: Vec<OmittedPayload>,
}

/// A part of an entry that the receiver has sent itself.
#[derive(Serialize, Deserialize)]
pub(crate) struct OmittedPayload {
    /// The index in [`RaftMessage::entries`].
    pub entry_index: usize,
    /// The offset in the transmitted data of that entry.
    pub offset: usize,
    pub payload_id: u64,
}

impl RaftMessage {
    pub fn receiver(&self) -> ReplicaId {
        ReplicaId(self.to)
    }

    pub fn is_append(&self) -> bool {
        self.message_type == MessageType::MsgAppend.value()
    }

    pub fn is_election(&self) -> bool {
        use MessageType::*;
        matches!(
            MessageType::from_i32(self.message_type),
            Some(MsgRequestPreVote | MsgRequestVote | MsgTimeoutNow)
        )
    }

    pub fn is_from_leader(&self) -> bool {
        self.is_append() || self.message_type == MessageType::MsgSnapshot.value()
    }

    /// Returns whether this is an append whose entries are all committed already.
    pub fn is_catch_up(&self) -> bool {
        let committed_count = self.commit.saturating_sub(self.index);
        self.is_append() && (1..=committed_count).contains(&(self.entries.len() as u64))
    }

    /// Returns false if processing the message could give power to a leader whose log ends before
    /// `required_tail`, as the receiver's does.
    pub fn preserves_log(&self, required_tail: LogTail) -> bool {
        use MessageType::*;
        let (term, index) = (self.log_term, self.index);
        match MessageType::from_i32(self.message_type) {
            Some(MsgRequestPreVote | MsgRequestVote) => LogTail { term, index } >= required_tail,
            Some(MsgAppend | MsgHeartbeat | MsgSnapshot) => self.term >= required_tail.term,
            _ => false,
        }
    }

    pub fn iterate_payloads(&mut self) -> impl Iterator<Item = &mut Bytes> {
        self.entries.iter_mut().map(|entry| &mut entry.data)
    }

    pub fn from_raft(message: Message) -> Self {
        Self {
            message_type: message.msg_type.value(),
            to: message.to,
            from: message.from,
            term: message.term,
            log_term: message.log_term,
            index: message.index,
            commit: message.commit,
            commit_term: message.commit_term,
            reject: message.reject,
            reject_hint: message.reject_hint,
            snapshot_index: message.get_snapshot().get_metadata().index,
            context: message.context,
            entries: message
                .entries
                .into_iter()
                .map(LogEntry::from_raft)
                .collect(),
            timelines: Timelines::default(),
            omitted_payloads: Vec::new(),
        }
    }

    pub fn into_raft(self) -> Option<Message> {
        let indexes = self.index.checked_add(1)?..u64::MAX;
        let entries = self.entries.into_iter().zip(indexes);
        let mut message = Message {
            msg_type: MessageType::from_i32(self.message_type)?,
            to: self.to,
            from: self.from,
            term: self.term,
            log_term: self.log_term,
            index: self.index,
            commit: self.commit,
            commit_term: self.commit_term,
            reject: self.reject,
            reject_hint: self.reject_hint,
            context: self.context,
            entries: entries
                .map(|(entry, index)| entry.into_raft(index))
                .collect(),
            ..Message::default()
        };
        if self.snapshot_index > 0 {
            message.mut_snapshot().mut_metadata().index = self.snapshot_index;
        }
        Some(message)
    }
}
