//! What the metadata knows of an epoch's report log: how long each stream is, and whether it has a gap.
//!
//! A log has a *gap* if it may lack an acknowledged report. A store that loses its content causes a
//! permanent one. The gaps of single streams are from release 0.4.0-dev, which acknowledged reports during
//! an outage of the store.

use std::collections::BTreeMap;

use asterism_cluster_api::EpochState;
use asterism_protocol::Epoch;
use asterism_report_log::StreamId;
use serde::{Deserialize, Serialize};

use super::Metadata;
use crate::history::StreamLength;

/// It is empty once the epoch is closed.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LogRecord {
    streams: BTreeMap<StreamId, StreamRecord>,
    /// The first generation that may have acknowledged reports which the log will never get.
    permanent_gap: Option<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StreamRecord {
    /// A writer of release 0.4.0-dev raises it with each change, so a delayed request undoes no later one.
    pub revision: u64,
    pub generation: u32,
    /// The store has had at least this many objects of the stream.
    pub object_count: u64,
    /// True if a writer of release 0.4.0-dev has acknowledged objects that may be only on its disk. Only that
    /// process clears it: a later one cannot prove that this disk is not an old copy.
    pub has_gap: bool,
}

/// These are planned from any version of the metadata, so each applies to any state.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum LogChange {
    /// Only release 0.4.0-dev proposes it.
    UpdateStream(StreamId, StreamRecord),
    RecordPermanentGap {
        generation: u32,
    },
    RaiseLength(StreamLength),
}

impl LogRecord {
    /// Adds what another history knows of the same epoch.
    pub(super) fn merge_record(&mut self, other: &Self) {
        let updates = (other.streams.iter())
            .map(|(&stream, &record)| LogChange::UpdateStream(stream, record));
        let gap =
            (other.permanent_gap).map(|generation| LogChange::RecordPermanentGap { generation });
        updates
            .chain(gap)
            .for_each(|change| self.apply_change(change));
    }

    pub(super) fn apply_change(&mut self, change: LogChange) {
        match change {
            LogChange::UpdateStream(stream, update) => {
                let record = self.streams.entry(stream).or_insert(update);
                let object_count = record.object_count.max(update.object_count);
                if record.revision < update.revision {
                    *record = update;
                }
                record.object_count = object_count;
            }
            LogChange::RaiseLength(length) => {
                let update = StreamRecord {
                    revision: 0,
                    generation: length.generation,
                    object_count: length.object_count,
                    has_gap: false,
                };
                self.apply_change(LogChange::UpdateStream(length.stream, update));
            }
            LogChange::RecordPermanentGap { generation } => {
                self.permanent_gap = Some(generation.min(self.permanent_gap.unwrap_or(generation)));
            }
        }
    }

    pub fn get_stream(&self, stream: StreamId) -> Option<StreamRecord> {
        self.streams.get(&stream).copied()
    }

    /// Returns whether the recorded length of the stream is at least `length`.
    pub fn contains(&self, length: &StreamLength) -> bool {
        (self.get_stream(length.stream)).is_some_and(|own| own.object_count >= length.object_count)
    }

    /// Iterates over the number of objects that the store must have of each stream.
    pub fn iterate_recorded_counts(&self) -> impl Iterator<Item = (StreamId, u64)> {
        (self.streams.iter()).map(|(&stream, record)| (stream, record.object_count))
    }

    pub fn has_permanent_gap(&self) -> bool {
        self.permanent_gap.is_some()
    }

    pub fn has_permanent_gap_before(&self, generation: u32) -> bool {
        self.permanent_gap.is_some_and(|other| other < generation)
    }

    /// Returns whether each gap of `earlier` is in this record too, or has been closed since.
    pub fn has_gaps_of(&self, earlier: &Self) -> bool {
        let mut gaps = earlier.streams.iter().filter(|(_, record)| record.has_gap);
        (self.has_permanent_gap() || !earlier.has_permanent_gap())
            && gaps.all(|(&stream, gap)| {
                self.get_stream(stream)
                    .is_some_and(|own| own.revision >= gap.revision)
            })
    }

    /// Returns whether both records have a permanent gap, or a gap of the same stream.
    pub fn shares_gap_with(&self, other: &Self) -> bool {
        let mut gaps = self.streams.iter().filter(|(_, record)| record.has_gap);
        self.has_permanent_gap() && other.has_permanent_gap()
            || gaps.any(|(&stream, _)| other.get_stream(stream).is_some_and(|own| own.has_gap))
    }

    /// Returns whether the log may lack an acknowledged report.
    pub fn has_gap(&self) -> bool {
        self.has_gap_before(u32::MAX)
    }

    /// Returns whether the log may lack a report that was acknowledged before `generation`, which
    /// the shards of `generation` then lack too.
    pub fn has_gap_before(&self, generation: u32) -> bool {
        let gaps = self.streams.values().filter(|record| record.has_gap);
        (gaps
            .map(|record| record.generation)
            .chain(self.permanent_gap))
        .any(|other| other < generation)
    }
}

impl Metadata {
    pub fn is_closed(&self, epoch: Epoch) -> bool {
        (self.epochs.get(&epoch)).map_or(epoch < self.next_epoch, |record| {
            record.state == EpochState::Closed
        })
    }

    /// Returns whether nothing needs the objects of `epoch` any more.
    pub fn is_log_deleted(&self, epoch: Epoch) -> bool {
        self.is_closed(epoch) && !self.facts.pending_deletions.contains(&epoch)
    }

    pub(super) fn apply_log_change(&mut self, epoch: Epoch, change: LogChange) {
        let record = self.epochs.get_mut(&epoch);
        let Some(record) = record.filter(|record| record.state != EpochState::Closed) else {
            return;
        };
        let had_gap = record.log.has_gap();
        // The shards may lack the objects of such a gap, which arrive after the replay's scan.
        let closes_earlier_gap = matches!(change, LogChange::UpdateStream(stream, update)
            if !update.has_gap && update.generation < record.generation
                && record.log.get_stream(stream).is_some_and(|former| former.has_gap));
        // A node that was down during a rebuild can know of objects that its replay has not found.
        let has_unreplayed_object = matches!(&change, LogChange::RaiseLength(length)
            if length.generation < record.generation && !record.log.contains(length)
                && length.object_count > record.get_replayed_count(length.stream));
        record.has_lost_reports |= has_unreplayed_object && !record.awaits_final_replay();
        record.log.apply_change(change);
        let has_gap = record.log.has_gap();
        // Any open gap marks an unverified epoch, so only the last one needs a replay. A slow store
        // opens and closes gaps faster than a scan ends, and each request restarts the scan.
        let closes_last_gap = record.is_unverified() && had_gap && !has_gap;
        let is_restart_cancelled = has_gap && record.cancel_restart();
        if has_gap && !had_gap {
            self.record_outage();
        }
        if closes_earlier_gap || closes_last_gap || has_unreplayed_object || is_restart_cancelled {
            self.request_replay(epoch);
        }
    }
}
