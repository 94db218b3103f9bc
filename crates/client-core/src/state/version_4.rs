//! The totals of state versions 3 and 4, which have no bins.

use asterism_protocol::Epoch;
use serde::{Deserialize, Serialize};

use super::aggregates::{self, Bin};
use super::dating::CallTimes;
use super::totals::Totals;

/// A later version stores the default value in its place.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Aggregates {
    /// In the order of their creation.
    periods: Vec<Period>,
    /// It may stem from an outdated slot, so the migration discards it.
    clock_offset_ms: i64,
}

#[derive(Serialize, Deserialize)]
struct Period {
    epoch: Epoch,
    /// The local time of its first call, unless `epoch` is the pinned one.
    unconfirmed_ms: Option<u64>,
    totals: Totals,
}

impl Aggregates {
    /// `pinned_epoch` was pinned before each unconfirmed period began.
    pub fn migrate(self, pinned_epoch: Option<Epoch>) -> aggregates::Aggregates {
        let mut migrated = aggregates::Aggregates::default();
        for period in self.periods {
            let Some(start_ms) = period.unconfirmed_ms else {
                migrated.period = Some((period.epoch, period.totals));
                continue;
            };
            let times = CallTimes {
                first_ms: start_ms,
                last_ms: start_ms,
                min_epoch: pinned_epoch,
                origin_ms: None,
            };
            let totals = period.totals;
            migrated.bins.push(Bin { times, totals });
        }
        migrated
    }
}
