//! The plaintext model: what was sent, what was answered, and which counts follow from that.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use asterism_protocol::Epoch;
use asterism_shard::ShardId;

use crate::workload::{Report, RowKey, get_threshold};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Counts {
    pub clients: u64,
    pub reports: u64,
}

impl Counts {
    pub fn is_at_least(self, other: Self) -> bool {
        self.clients >= other.clients && self.reports >= other.reports
    }
}

pub(crate) type Rows = BTreeMap<RowKey, Counts>;

#[derive(Default)]
pub(crate) struct Model {
    /// True if the store keeps its objects, and is up when a majority is lost. No fault of the
    /// nodes then excuses a missing report or a lower count.
    pub is_log_complete: bool,
    pub reports: Vec<TrackedReport>,
    /// The counts of all reports that were sent at least once, revealed or not.
    sent_counts: BTreeMap<Epoch, Rows>,
    pub epoch_keys: crate::epoch_keys::EpochKeys,
    /// The epochs that some node has shown as closed.
    pub closed_epochs: BTreeSet<Epoch>,
    /// The epochs that an unverified disk has marked, although no node has ever stored them.
    pub skipped_epochs: BTreeSet<Epoch>,
    /// The incomplete epochs, whose counts are lower bounds.
    pub stopped_epochs: BTreeSet<Epoch>,
    /// The last time at which the faults may have left a group without a majority.
    pub last_outage_ms: u64,
    /// The last time at which the store of the report log was down.
    pub last_store_outage_ms: u64,
    /// When the store went down, with no other outage in the 30 s before.
    pub first_store_outage_ms: u64,
    /// The last time at which a reader had every row that was due.
    pub last_timely_read_ms: u64,
    /// When the commits were made that only the lost nodes of a recovery may have had.
    pub node_loss_ms: Option<Range<u64>>,
    /// The highest counts that a finished read of each shard has returned.
    pub observed_rows: BTreeMap<(Epoch, ShardId), Rows>,
}

pub(crate) struct TrackedReport {
    pub report: Report,
    pub first_attempt_ms: Option<u64>,
    /// Attempts that were not refused with the guarantee that they saved nothing.
    pub unrefused_attempt_count: u32,
    /// The time of a collector's acknowledgement, or of a relay's receipt.
    pub acknowledged_ms: Option<u64>,
    /// When a collector first learned that the report is durable in the cluster.
    pub committed_ms: Option<u64>,
}

impl Model {
    /// Returns the report's index.
    pub fn add_report(&mut self, report: Report) -> usize {
        self.reports.push(TrackedReport {
            report,
            first_attempt_ms: None,
            unrefused_attempt_count: 0,
            acknowledged_ms: None,
            committed_ms: None,
        });
        self.reports.len() - 1
    }

    pub fn record_attempt(&mut self, index: usize, now_ms: u64) {
        let tracked = &mut self.reports[index];
        tracked.unrefused_attempt_count += 1;
        if tracked.first_attempt_ms.is_none() {
            tracked.first_attempt_ms = Some(now_ms);
            count_report(
                self.sent_counts.entry(tracked.report.epoch).or_default(),
                &tracked.report,
            );
        }
    }

    /// Returns whether faults beyond the tolerance may have destroyed every copy of a report: it
    /// never left the relays, or only the lost nodes had it.
    pub fn may_be_lost(&self, tracked: &TrackedReport) -> bool {
        let loss_ms = self.node_loss_ms.as_ref().filter(|_| !self.is_log_complete);
        (tracked.committed_ms).is_none_or(|time_ms| loss_ms.is_some_and(|ms| ms.contains(&time_ms)))
    }

    /// Returns the number of reports that satisfy `is_included`, and the rows that they reveal.
    pub fn compute_rows(
        &self,
        epoch: Epoch,
        is_included: impl Fn(&TrackedReport) -> bool,
    ) -> (u64, Rows) {
        let mut counts = Rows::new();
        let reports = self
            .reports
            .iter()
            .filter(|tracked| tracked.report.epoch == epoch && is_included(tracked));
        let report_count = reports
            .inspect(|tracked| count_report(&mut counts, &tracked.report))
            .count();
        let mut rows = Rows::new();
        // A parent sorts before its children.
        for ((metric_index, values), count) in counts {
            let parent = (metric_index, values[..values.len() - 1].to_vec());
            if count.clients >= get_threshold(metric_index)
                && (values.len() == 1 || rows.contains_key(&parent))
            {
                rows.insert((metric_index, values), count);
            }
        }
        (report_count as u64, rows)
    }

    /// Checks rows of a read against the threshold and against what was sent.
    pub fn check_upper_bound(&self, epoch: Epoch, rows: &Rows) {
        for (key, count) in rows {
            assert!(
                count.clients >= get_threshold(key.0),
                "P2: row {key:?} is published with {count:?}"
            );
        }
        assert_at_least(
            self.sent_counts.get(&epoch).unwrap_or(&Rows::new()),
            rows,
            "P1: more was counted than sent",
        );
    }
}

fn count_report(rows: &mut Rows, report: &Report) {
    for (index, &has_share) in report.has_shares.iter().enumerate() {
        let count = rows
            .entry((report.metric_index, report.values[..=index].to_vec()))
            .or_default();
        count.clients += u64::from(has_share);
        count.reports += 1;
    }
}

/// Asserts that `upper` has every row of `lower`, with at least its counts.
pub(crate) fn assert_at_least(upper: &Rows, lower: &Rows, violation: &str) {
    for (key, &low) in lower {
        let high = upper.get(key).copied().unwrap_or_default();
        assert!(
            high.is_at_least(low),
            "{violation}: row {key:?} has {high:?} against {low:?}"
        );
    }
}
