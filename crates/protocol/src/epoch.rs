//! Epochs, slots and their mapping to Unix time.

use std::fmt;

use serde::{Deserialize, Serialize};

/// Number of slots between the start and the end of an epoch.
pub const SLOTS_PER_EPOCH: u16 = 168;

/// Index of a collection period. Keys, tags and counts are scoped to one epoch.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(transparent)]
pub struct Epoch(pub u32);

impl fmt::Display for Epoch {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// Coarse sealing time of a report. It partitions the deduplication index and affects no count.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(transparent)]
pub struct Slot(pub u16);

/// Epoch parameters. All arithmetic saturates, so no clock reading or parameter causes a panic.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EpochSchedule {
    /// Unix time at which epoch 0 starts.
    pub origin_s: u64,
    /// Length of each epoch.
    pub length_s: u64,
    /// Time after the end of an epoch during which its reports are still accepted.
    pub grace_period_s: u64,
}

impl Default for EpochSchedule {
    /// Weeks that start on Monday 00:00 UTC, with a grace period of 24 hours.
    fn default() -> Self {
        const DAY_S: u64 = 86_400;
        Self {
            origin_s: 4 * DAY_S,
            length_s: 7 * DAY_S,
            grace_period_s: DAY_S,
        }
    }
}

impl EpochSchedule {
    /// Returns the epoch that contains `unix_ms`, or epoch 0 before the origin.
    pub fn epoch_at(&self, unix_ms: u64) -> Epoch {
        let elapsed_ms = unix_ms.saturating_sub(self.start_ms(Epoch(0)));
        Epoch(u32::try_from(elapsed_ms / self.length_ms()).unwrap_or(u32::MAX))
    }

    /// Returns the slot of a report of `epoch` that is sealed at `unix_ms`.
    pub fn slot_at(&self, epoch: Epoch, unix_ms: u64) -> Slot {
        let elapsed_ms = u128::from(unix_ms.saturating_sub(self.start_ms(epoch)));
        let slot = elapsed_ms * u128::from(SLOTS_PER_EPOCH) / u128::from(self.length_ms());
        Slot(u16::try_from(slot).unwrap_or(u16::MAX))
    }

    /// Returns the first Unix millisecond of `epoch`.
    pub fn start_ms(&self, epoch: Epoch) -> u64 {
        let offset_ms = self.length_ms().saturating_mul(epoch.0.into());
        self.origin_s.saturating_mul(1000).saturating_add(offset_ms)
    }

    /// Returns the first Unix millisecond after `epoch`.
    pub fn end_ms(&self, epoch: Epoch) -> u64 {
        self.start_ms(epoch).saturating_add(self.length_ms())
    }

    /// Returns the first Unix millisecond after the grace period of `epoch`.
    pub fn close_ms(&self, epoch: Epoch) -> u64 {
        self.end_ms(epoch)
            .saturating_add(self.grace_period_s.saturating_mul(1000))
    }

    /// Returns how long before an epoch's start relays announce it, so that the sessions of the
    /// previous epoch are evaluated before its key is destroyed.
    pub fn get_lead_ms(&self) -> u64 {
        (self.length_ms() / 1000).min(2000)
    }

    /// Returns the epoch that relays announce at `unix_ms`.
    pub fn get_announced_epoch(&self, unix_ms: u64) -> Epoch {
        self.epoch_at(unix_ms.saturating_add(self.get_lead_ms()))
    }

    fn length_ms(&self) -> u64 {
        self.length_s.saturating_mul(1000).max(1)
    }
}
