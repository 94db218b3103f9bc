//! Copies each measurement to the further attribute orders of its metric.
//!
//! That happens when a session first considers the measurement, and not when it is recorded. A total is
//! then final and a single value is decided, so all orders report the same values, also if an update of
//! the application has added an order during the epoch.

use asterism_protocol::{AttributeOrder, Metric};

use super::{Entry, Partition};

impl Partition {
    /// Queues a copy of each unassigned measurement of `metric` in each of `orders`, at most once.
    pub(super) fn copy_to_orders<'a>(
        &mut self,
        metric: &Metric,
        orders: impl Iterator<Item = AttributeOrder<'a>>,
    ) {
        let entries = self.queues.get_mut(&metric.id()).into_iter().flatten();
        let mut entries =
            Vec::from_iter(entries.filter(|own| own.epoch.is_none() && !own.is_copied));
        if entries.is_empty() {
            return;
        }
        let mut copies = Vec::new();
        for order in orders {
            for entry in &mut entries {
                entry.is_copied = true;
                let copy = Entry {
                    values: order.select_values(&entry.values).into(),
                    sealed_values: Default::default(),
                    is_copied: false,
                    report: None,
                    due_ms: None,
                    ..**entry
                };
                copies.push((order.metric.id(), copy));
            }
        }
        for (id, copy) in copies {
            self.queues.entry(id).or_default().push_back(copy);
        }
    }
}
