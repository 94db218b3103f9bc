//! Decides whether shards can continue together after some have lost the end of their logs.
//!
//! They can if no remaining state depends on a lost entry. Then their states are those of a run in
//! which the lost entries never existed, and every report still counts at most once. Otherwise a
//! shard would reuse batch sequences and row numbers for other content, and accept report IDs that
//! are counted already. See `journal/survivor-recovery.md`.

use asterism_protocol::Metric;
use serde::{Deserialize, Serialize};

use crate::codec::Reader;
use crate::combiner::Increment;
use crate::intake::IntakeReport;
use crate::message::RowCounts;
use crate::routing::Router;
use crate::shard::ShardState;
use crate::{RowNumber, ShardId};

/// What a shard has exchanged with the other shards of its epoch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardAudit {
    /// The defined metrics.
    pub metrics: Vec<Metric>,
    /// The number of rows that are known to come from committed entries.
    pub committed_row_count: u64,
    /// By shard, one more than the highest of its row indexes in this shard's undelivered messages
    /// and applied deltas.
    referenced_row_counts: Vec<u64>,
    /// By shard.
    channels: Vec<ChannelAudit>,
}

/// Both directions between one shard and a peer.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ChannelAudit {
    pub trimmed_sequence: u64,
    /// The last outgoing batch that is known to come from committed entries.
    pub committed_sequence: u64,
    /// Of the batches after `trimmed_sequence`.
    pub outbox_checksums: Vec<u32>,
    pub received_sequence: u64,
    /// Of some batches through `received_sequence`.
    pub received_checksums: Vec<u32>,
}

/// Why a shard cannot continue from its audited state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AuditError {
    /// The receiver has lost batches that the sender no longer has.
    #[error("shard {receiver} lacks batches that shard {sender} has discarded")]
    MissingInput {
        /// The channel's source.
        sender: ShardId,
        /// The channel's destination.
        receiver: ShardId,
    },
    /// The receiver has applied batches that are not known to be in the sender's history.
    #[error("shard {receiver} has applied batches that shard {sender} has lost")]
    UnknownOutput {
        /// The channel's source.
        sender: ShardId,
        /// The channel's destination.
        receiver: ShardId,
    },
    /// A message counts reports for a row that is not known to be in its owner's history.
    #[error("shard {holder} has counts for rows that shard {owner} has lost")]
    UnknownRow {
        /// The shard with the message.
        holder: ShardId,
        /// The shard of the row.
        owner: ShardId,
    },
}

impl ShardAudit {
    pub(crate) fn new(state: &ShardState, router: Router, applied_row_count: usize) -> Self {
        let channels = state.channels.audit_peers();
        let mut referenced_row_counts = vec![0; channels.len()];
        // A deposed leader may have applied a delta to its own row of that index, with another value.
        referenced_row_counts[usize::from(router.local_shard.0)] = applied_row_count as u64;
        let mut add_reference = |(shard, row_index): (ShardId, usize)| {
            let count = &mut referenced_row_counts[usize::from(shard.0)];
            *count = (row_index as u64 + 1).max(*count);
        };
        let mut rows: Vec<RowNumber> = Vec::<Increment>::from(state.combiner.clone())
            .iter()
            .map(|increment| increment.row)
            .collect();
        for (destination, sections) in state.channels.iterate_undelivered() {
            for report in Reader(sections.reports).read_entries(IntakeReport::read) {
                report.visit_layers(|row, _| rows.push(row));
            }
            for delta in Reader(sections.deltas).read_entries(RowCounts::read) {
                add_reference((destination, delta.row_index));
            }
        }
        rows.into_iter()
            .for_each(|row| add_reference(router.locate_row(row)));
        Self {
            metrics: state.metrics.to_vec(),
            committed_row_count: state.counters.row_count,
            referenced_row_counts,
            channels,
        }
    }

    /// Records that the entries after the state of `committed` may never have been committed.
    pub fn limit_to_committed(&mut self, committed: &Self) {
        self.committed_row_count = committed.committed_row_count;
        for (channel, committed) in self.channels.iter_mut().zip(&committed.channels) {
            channel.committed_sequence = committed.committed_sequence;
        }
    }

    /// Checks that `shard` can continue. `audits` has every shard of the epoch, in order.
    pub fn check_shard(audits: &[Self], shard: ShardId) -> Result<(), AuditError> {
        let index = usize::from(shard.0);
        for (other, audit) in (0..).map(ShardId).zip(audits) {
            if audit.referenced_row_counts[index] > audits[index].committed_row_count {
                return Err(AuditError::UnknownRow {
                    holder: other,
                    owner: shard,
                });
            }
            check_channel(audits, shard, other)?;
            check_channel(audits, other, shard)?;
        }
        Ok(())
    }
}

fn check_channel(
    audits: &[ShardAudit],
    sender: ShardId,
    receiver: ShardId,
) -> Result<(), AuditError> {
    let output = &audits[usize::from(sender.0)].channels[usize::from(receiver.0)];
    let input = &audits[usize::from(receiver.0)].channels[usize::from(sender.0)];
    if input.received_sequence < output.trimmed_sequence {
        return Err(AuditError::MissingInput { sender, receiver });
    }
    // Another leader may have replaced an uncommitted entry, and cut other batches with the same
    // sequences. A leader trims only batches of committed entries.
    let verified_sequence = output.committed_sequence.max(output.trimmed_sequence);
    let is_equal = |sequence: u64| {
        let outbox_index = (sequence - output.trimmed_sequence - 1) as usize;
        let age = (input.received_sequence - sequence) as usize;
        let sent = output.outbox_checksums.get(outbox_index);
        sent.is_some() && sent == input.received_checksums.iter().nth_back(age)
    };
    (verified_sequence + 1..=input.received_sequence)
        .all(is_equal)
        .then_some(())
        .ok_or(AuditError::UnknownOutput { sender, receiver })
}

#[cfg(test)]
mod tests {
    use super::*;

    const SENDER: ShardId = ShardId(0);
    const RECEIVER: ShardId = ShardId(1);

    /// The sender has trimmed batch 1, and cut batch 2 in a committed and 3 in an uncommitted entry.
    fn create_audits(received_sequence: u64, received_checksums: &[u32]) -> [ShardAudit; 2] {
        let mut audits = [(); 2].map(|()| ShardAudit {
            metrics: Vec::new(),
            committed_row_count: 5,
            referenced_row_counts: vec![0; 2],
            channels: vec![ChannelAudit::default(); 2],
        });
        audits[0].channels[1] = ChannelAudit {
            trimmed_sequence: 1,
            committed_sequence: 2,
            outbox_checksums: vec![20, 30],
            ..ChannelAudit::default()
        };
        audits[1].channels[0].received_sequence = received_sequence;
        audits[1].channels[0].received_checksums = received_checksums.to_vec();
        audits
    }

    #[test]
    fn receiver_must_have_a_prefix_of_the_batches_that_includes_the_trimmed_ones() {
        let (sender, receiver) = (SENDER, RECEIVER);
        let unknown_output = Err(AuditError::UnknownOutput { sender, receiver });
        for (sequence, checksums, expected) in [
            (
                0,
                &[][..],
                Err(AuditError::MissingInput { sender, receiver }),
            ),
            (1, &[], Ok(())),
            (2, &[], Ok(())),
            (3, &[20, 30], Ok(())),
            (3, &[20, 31], unknown_output),
            (3, &[], unknown_output),
            (4, &[20, 30, 40], unknown_output),
        ] {
            for shard in [SENDER, RECEIVER] {
                let actual = ShardAudit::check_shard(&create_audits(sequence, checksums), shard);
                assert_eq!(actual, expected, "{sequence} {checksums:?}");
            }
        }
    }

    #[test]
    fn messages_may_name_only_committed_rows() {
        let (holder, owner) = (SENDER, RECEIVER);
        for (row_count, expected) in [
            (5, Ok(())),
            (6, Err(AuditError::UnknownRow { holder, owner })),
        ] {
            let mut audits = create_audits(1, &[]);
            audits[0].referenced_row_counts[1] = row_count;
            assert_eq!(ShardAudit::check_shard(&audits, owner), expected);
        }
    }
}
