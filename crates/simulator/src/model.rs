//! The plaintext model: what a cluster must publish for a workload.
//!
//! It counts client identities directly. It uses no code of the server, and it ignores which
//! layers the generator gave a share, so it checks the generator too.

use std::ops::Range;

use foldhash::HashMap;

use crate::workload::{Prefix, Workload};

/// The counts of one prefix.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Counts {
    pub clients: u64,
    pub reports: u64,
}

pub(crate) type PrefixCounts = HashMap<Prefix, Counts>;

/// Counts every prefix of one metric in `report_indexes`, including those below the threshold.
pub(crate) fn count_prefixes(
    workload: &Workload,
    metric_index: usize,
    report_indexes: &Range<u64>,
) -> PrefixCounts {
    let mut prefix_counts = PrefixCounts::default();
    let (mut reports, mut prefixes) = (Vec::new(), Vec::new());
    for client in 0..workload.client_count {
        workload.list_reports(client, metric_index, &mut reports);
        reports.retain(|(report_index, _)| report_indexes.contains(report_index));
        for depth in 1..=workload.schema.get_depth(metric_index) {
            prefixes.clear();
            prefixes.extend(
                reports
                    .iter()
                    .map(|&(_, values)| workload.schema.get_prefix(metric_index, values, depth)),
            );
            prefixes.sort_unstable();
            for repetitions in prefixes.chunk_by(Prefix::eq) {
                let counts = prefix_counts.entry(repetitions[0]).or_default();
                counts.clients += 1;
                counts.reports += repetitions.len() as u64;
            }
        }
    }
    prefix_counts
}
