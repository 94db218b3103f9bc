//! The workload `catalog`: which of 300 metrics a client reports on each day, and with which values.
//!
//! A day has one round for each of the 10 daily metrics, and 15 for others. Those 105 rounds of the
//! week each belong to a *group* of weekly or monthly metrics, of which a client uses one. So no
//! client uses every feature, and some metrics have many more clients than others.

use super::random::{Seed, Zipf};
use super::{REPORTS_PER_CLIENT, REPORTS_PER_SESSION};

pub(super) const METRIC_COUNT: usize = 300;
/// The values of `init --schedule`.
pub(super) const SCHEDULE_ARGUMENTS: [&str; 2] = ["daily=1d", "monthly=month"];

const DAILY_COUNT: u64 = 10;
const FIRST_MONTHLY_INDEX: u64 = 260;
const WEEKLY_GROUP_COUNT: u64 = 100;
const MONTHLY_GROUP_COUNT: u64 = 5;
const GROUP_COUNT: u64 = WEEKLY_GROUP_COUNT + MONTHLY_GROUP_COUNT;
const GROUPS_PER_DAY: u64 = REPORTS_PER_SESSION - DAILY_COUNT;
/// The attribute counts of ten consecutive metrics.
const DEPTHS: [usize; 10] = [8, 6, 8, 4, 8, 5, 8, 3, 8, 2];
/// The probability that an attribute follows the one that it depends on.
const CORRELATION: f64 = 0.7;
/// Each attribute that depends on another, and that other one: `version` on `channel`, and
/// `platform` and `locale` on `country`.
const DEPENDENCIES: [(usize, usize); 3] = [(1, 3), (4, 5), (7, 5)];

/// Returns `None` for a weekly metric, which is on the default schedule.
pub(super) fn get_schedule_name(metric_index: usize) -> Option<&'static str> {
    match metric_index as u64 {
        ..DAILY_COUNT => Some("daily"),
        FIRST_MONTHLY_INDEX.. => Some("monthly"),
        _ => None,
    }
}

pub(super) fn get_depth(metric_index: usize) -> usize {
    DEPTHS[metric_index % DEPTHS.len()]
}

/// Returns the number of rounds between two of a client's reports of the metric.
pub(super) fn get_period_round_count(metric_index: usize) -> u64 {
    match (metric_index as u64) < DAILY_COUNT {
        true => REPORTS_PER_SESSION,
        false => REPORTS_PER_CLIENT,
    }
}

/// One client, whose choices and shared attributes follow from `seed`.
pub(super) struct CatalogClient {
    pub client: u64,
    pub seed: Seed,
}

impl CatalogClient {
    pub fn find_metric(&self, round: u64) -> usize {
        let position = (round + self.client) % REPORTS_PER_SESSION;
        let Some(offset) = position.checked_sub(DAILY_COUNT) else {
            return position as usize;
        };
        let day = round / REPORTS_PER_SESSION;
        self.select_metric((day * GROUPS_PER_DAY + offset + self.client) % GROUP_COUNT)
    }

    /// Inverts [`Self::find_metric`]. Returns `None` if the client does not use the metric.
    pub fn find_first_round(&self, metric_index: usize) -> Option<u64> {
        let subtract_client =
            |number, modulus| (number + modulus - self.client % modulus) % modulus;
        let group = match metric_index as u64 {
            index @ ..DAILY_COUNT => return Some(subtract_client(index, REPORTS_PER_SESSION)),
            index @ ..FIRST_MONTHLY_INDEX => (index - DAILY_COUNT) % WEEKLY_GROUP_COUNT,
            index => WEEKLY_GROUP_COUNT + (index - FIRST_MONTHLY_INDEX) % MONTHLY_GROUP_COUNT,
        };
        let number = subtract_client(group, GROUP_COUNT);
        let position = DAILY_COUNT + number % GROUPS_PER_DAY;
        let day_start = number / GROUPS_PER_DAY * REPORTS_PER_SESSION;
        (self.select_metric(group) == metric_index)
            .then(|| day_start + subtract_client(position, REPORTS_PER_SESSION))
    }

    /// Returns a value index for each of `distributions`. The first is the metric's answer, which
    /// `answer_seed` varies around the client's usual one. The others are the same in every report.
    pub fn draw_indexes(&self, distributions: &[Zipf], answer_seed: Seed) -> Vec<u64> {
        let get_seed = |index: usize| self.seed.derive_child(GROUP_COUNT + index as u64);
        let mut indexes = Vec::from_iter(
            (distributions.iter().enumerate())
                .map(|(index, distribution)| distribution.sample_index(get_seed(index))),
        );
        for (dependent, source) in DEPENDENCIES {
            if get_seed(dependent).derive_child(0).to_fraction() < CORRELATION {
                let seed = Seed(dependent as u64).derive_child(indexes[source]);
                indexes[dependent] = distributions[dependent].sample_index(seed);
            }
        }
        if answer_seed.derive_child(0).to_fraction() >= CORRELATION {
            indexes[0] = distributions[0].sample_index(answer_seed.derive_child(1));
        }
        indexes
    }

    /// The first metric of a group has the most clients.
    fn select_metric(&self, group: u64) -> usize {
        let (first_index, end_index, stride) = match group.checked_sub(WEEKLY_GROUP_COUNT) {
            None => (DAILY_COUNT + group, FIRST_MONTHLY_INDEX, WEEKLY_GROUP_COUNT),
            Some(offset) => (
                FIRST_MONTHLY_INDEX + offset,
                METRIC_COUNT as u64,
                MONTHLY_GROUP_COUNT,
            ),
        };
        let member_count = (end_index - first_index).div_ceil(stride);
        let fraction = self.seed.derive_child(group).to_fraction();
        (first_index + stride * (fraction * fraction * member_count as f64) as u64) as usize
    }
}
