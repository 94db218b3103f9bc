//! What one sender thread has observed.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::summary::{LatencyHistogram, SecondSummary, get_second_mut, merge_seconds};

#[derive(Clone, Default)]
pub(crate) struct CollectorStatistics {
    pub acknowledged_count: u64,
    pub refused_count: u64,
    pub unanswered_count: u64,
    pub latency: LatencyHistogram,
    pub last_error: Option<String>,
}

#[derive(Default)]
pub(crate) struct Statistics {
    pub collectors: Vec<CollectorStatistics>,
    pub dropped_count: u64,
    pub sealed_late_count: u64,
    pub latency: LatencyHistogram,
    pub latency_by_10_s: BTreeMap<u64, LatencyHistogram>,
    pub send_delay: LatencyHistogram,
    pub seconds: Vec<SecondSummary>,
}

impl Statistics {
    pub fn new(collector_count: usize) -> Self {
        Self {
            collectors: vec![CollectorStatistics::default(); collector_count],
            ..Self::default()
        }
    }

    pub fn get_second_mut(&mut self, elapsed: Duration) -> &mut SecondSummary {
        get_second_mut(&mut self.seconds, elapsed)
    }

    pub fn merge(&mut self, other: Self) {
        self.collectors
            .resize_with(other.collectors.len(), CollectorStatistics::default);
        self.dropped_count += other.dropped_count;
        self.sealed_late_count += other.sealed_late_count;
        self.latency.merge(&other.latency);
        for (index, latency) in other.latency_by_10_s {
            self.latency_by_10_s
                .entry(index)
                .or_default()
                .merge(&latency);
        }
        self.send_delay.merge(&other.send_delay);
        for (total, collector) in self.collectors.iter_mut().zip(other.collectors) {
            total.acknowledged_count += collector.acknowledged_count;
            total.refused_count += collector.refused_count;
            total.unanswered_count += collector.unanswered_count;
            total.latency.merge(&collector.latency);
            total.last_error = collector.last_error.or(total.last_error.take());
        }
        merge_seconds(&mut self.seconds, other.seconds);
    }
}
