//! Simulated fleets whose true revealed shares are known, to check the planner against.

use super::Sample;
use crate::WorkloadKind;
use crate::model::count_prefixes;
use crate::workload::{REPORTS_PER_CLIENT, Workload};

/// One week of the first metric of a workload.
pub struct ReferenceFleet {
    workload: Workload,
}

impl ReferenceFleet {
    /// Creates a fleet of `client_count` clients.
    pub fn new(kind: WorkloadKind, client_count: u64, seed: u64) -> Self {
        Self {
            workload: Workload::new(kind, client_count * REPORTS_PER_CLIENT, seed),
        }
    }

    /// Returns every report of `clients`. Clients are independent, so any range is a random sample.
    pub fn create_sample(&self, clients: std::ops::Range<u64>) -> Sample {
        let schema = self.workload.schema;
        let (mut sample, mut reports) = (Sample::new(schema.max_depth()), Vec::new());
        for client in clients {
            self.workload.list_reports(client, 0, &mut reports);
            for &(_, values) in &reports {
                let prefix = schema.get_prefix(0, values, schema.max_depth());
                sample.add_report(client, schema.format_prefix(prefix).iter());
            }
        }
        sample
    }

    /// Returns the share of reports that the plaintext model reveals at each depth.
    pub fn compute_revealed_shares(&self) -> Vec<f64> {
        let schema = self.workload.schema;
        let (mut revealed_counts, mut report_count) = (vec![0; schema.max_depth()], 0);
        for (prefix, counts) in count_prefixes(&self.workload, 0, &(0..self.workload.report_count))
        {
            if prefix.depth() == 1 {
                report_count += counts.reports;
            }
            if counts.clients >= schema.metrics[0].threshold().into() {
                revealed_counts[prefix.depth() - 1] += counts.reports;
            }
        }
        revealed_counts
            .into_iter()
            .map(|count| count as f64 / report_count as f64)
            .collect()
    }
}
