//! What the entries of release 0.4.0-dev need in order to apply as they did in that release.
//!
//! It stored the gaps of the report log at the randomness replicas. After each start of disks that may
//! be old, it checked those for a forgotten gap, and reads and the close waited for that. No gap opens
//! without a record in the store now, so the leader ends a pending check at once, and none starts
//! after the upgrade.

use asterism_cluster_api::EpochState;
use asterism_protocol::Epoch;
use asterism_report_log::StreamId;
use serde::{Deserialize, Serialize};

use super::{Change, LogChange, Metadata, RebuildChange, StreamRecord};

/// A gap as the randomness replicas kept it.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Gap {
    epoch: Epoch,
    /// `None` for a permanent gap.
    stream: Option<u64>,
    /// A revision of the stream's record in which the gap was open.
    revision: u64,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct GapCheck {
    /// The metadata version of the last request.
    pub version: u64,
    pub state: GapCheckState,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum GapCheckState {
    #[default]
    Passed,
    Due,
    /// It can still pass, but reads and the close no longer wait for it.
    Overdue,
}

impl GapCheck {
    fn get_pending_version(self) -> Option<u64> {
        (self.state != GapCheckState::Passed).then_some(self.version)
    }
}

impl Metadata {
    pub(super) fn plan_gap_check_end(&self) -> Option<Change> {
        let update = GapCheck {
            version: self.gap_check.get_pending_version()?,
            state: GapCheckState::Passed,
        };
        Some(Change::Rebuild(RebuildChange::UpdateGapCheck(update)))
    }

    /// Opens `gap` again if this history has forgotten it.
    pub(super) fn restore_gap(&mut self, gap: &Gap) {
        let record = self.epochs.get_mut(&gap.epoch);
        let Some(record) = record.filter(|record| record.state != EpochState::Closed) else {
            return;
        };
        // Each later generation has started without the reports too.
        let generation = 0;
        let change = match gap.stream.map(StreamId) {
            None if record.log.has_permanent_gap() => return,
            None => LogChange::RecordPermanentGap { generation },
            Some(stream) => {
                let former = record.log.get_stream(stream);
                if former.is_some_and(|former| former.revision >= gap.revision) {
                    return;
                }
                let update = StreamRecord {
                    revision: gap.revision,
                    generation,
                    object_count: former.map_or(0, |former| former.object_count),
                    has_gap: true,
                };
                LogChange::UpdateStream(stream, update)
            }
        };
        record.record_unverified();
        self.apply_log_change(gap.epoch, change);
    }

    pub(super) fn request_gap_check(&mut self) {
        if self.supports_v6() {
            return;
        }
        self.gap_check = GapCheck {
            version: self.version,
            state: GapCheckState::Due,
        };
        self.propagate_gap_check();
    }

    /// The result of an earlier request has no effect.
    pub(super) fn update_gap_check(&mut self, update: GapCheck) {
        if self.gap_check.get_pending_version() == Some(update.version) {
            self.gap_check = update;
        }
    }

    /// Must follow each change. Old disks may create an epoch again that has had a gap, so a check
    /// also covers the epochs that are created while it is due.
    pub(super) fn propagate_gap_check(&mut self) {
        use GapCheckState::{Due, Overdue, Passed};
        for record in self.epochs.values_mut() {
            let state = match (self.gap_check.state, record.rebuild.gap_check) {
                _ if !record.awaits_final_replay() => Passed,
                (Passed, _) | (Overdue, Passed) => Passed,
                (Overdue, _) | (Due, Overdue) => Overdue,
                (Due, _) => Due,
            };
            record.rebuild.gap_check = state;
        }
    }
}
