//! The check for forgotten gaps of the report log, which follows each start of disks that may be old.
//!
//! Reads and the close wait until a read quorum of the randomness replicas has answered. Without one,
//! the open epochs show as incomplete after a timeout. See `journal/forgotten-gaps.md`.

use serde::{Deserialize, Serialize};

use super::Metadata;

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
    pub fn get_pending_version(self) -> Option<u64> {
        (self.state != GapCheckState::Passed).then_some(self.version)
    }
}

impl Metadata {
    pub(super) fn request_gap_check(&mut self) {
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
