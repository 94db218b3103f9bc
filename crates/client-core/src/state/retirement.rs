//! The measurements of metrics that the cluster no longer collects.

use std::collections::BTreeSet;

use asterism_protocol::MetricId;

use super::{Drops, Partition};
use crate::DropReason;

impl Partition {
    /// Drops sealed reports too. No later report of the metric needs their shares.
    pub fn drop_retired_metrics(&mut self, ids: &BTreeSet<MetricId>, drops: &mut Drops) {
        for (id, queue) in self.queues.extract_if(.., |id, _| ids.contains(id)) {
            drops.extend(queue.iter().map(|_| (id, DropReason::MetricRetired)));
        }
        self.drop_totals(DropReason::MetricRetired, drops, |id| ids.contains(&id));
        self.erase_unused_state();
    }
}
