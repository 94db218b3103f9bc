//! What an application can show its user: the pending measurements, and those sent in this epoch.
//!
//! A measurement outside a private metric's sample is listed like any other, because the sample is secret.

use asterism_protocol::{Aggregate, Metric, MetricId};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::{Entry, Partition};
use crate::ListedMeasurement;

/// Equal measurements whose reports were acknowledged since the current epoch was pinned.
#[derive(Serialize, Deserialize)]
pub(crate) struct SentMeasurement {
    metric_id: MetricId,
    values: Zeroizing<Vec<String>>,
    count: u32,
}

impl Partition {
    /// Appends the measurements of `metric` that are not acknowledged, and then its totals.
    pub fn list_pending(&self, metric: &Metric, list: &mut Vec<ListedMeasurement>) {
        let start_index = list.len();
        let entries = self.queues.get(&metric.id()).into_iter().flatten();
        for entry in entries.filter(|entry| !entry.is_redundant || entry.epoch.is_some()) {
            let values = match entry.is_sealed() {
                true => &entry.sealed_values,
                false => &entry.values,
            };
            match (list[start_index..].iter_mut()).find(|listed| listed.values == **values) {
                Some(listed) => listed.count += 1,
                None => list.push(build_listed(metric, values, 1, None)),
            }
        }
        for total in self.list_totals(metric) {
            let number = Some(total.number).filter(|_| metric.aggregate() != Some(Aggregate::Last));
            list.push(build_listed(metric, &total.values, 1, number));
        }
    }

    /// Appends the acknowledged measurements of `metric`, unless the pinned epoch appears to have ended.
    pub fn list_sent(&self, metric: &Metric, now_ms: u64, list: &mut Vec<ListedMeasurement>) {
        if (self.epochs.values().next_back()).is_some_and(|state| {
            let grace_period_ms = self.schedule.grace_period_s.saturating_mul(1000);
            now_ms < state.local_close_ms.saturating_sub(grace_period_ms)
        }) {
            for sent in self
                .sent
                .iter()
                .filter(|sent| sent.metric_id == metric.id())
            {
                list.push(build_listed(metric, &sent.values, sent.count, None));
            }
        }
    }
}

/// Adds the acknowledged `entry` to `sent`.
pub(super) fn count_sent(sent: &mut Vec<SentMeasurement>, metric_id: MetricId, entry: &mut Entry) {
    let values = std::mem::take(&mut entry.sealed_values);
    match (sent.iter_mut()).find(|sent| sent.metric_id == metric_id && sent.values == values) {
        Some(sent) => sent.count = sent.count.saturating_add(1),
        None => sent.push(SentMeasurement {
            metric_id,
            values,
            count: 1,
        }),
    }
}

fn build_listed(
    metric: &Metric,
    values: &[String],
    count: u32,
    aggregate_value: Option<f64>,
) -> ListedMeasurement {
    ListedMeasurement {
        metric_name: metric.name().into(),
        values: values.to_vec(),
        count,
        aggregate_value,
    }
}
