//! The totals of a sequence of calls of `add` and `set`, and how two sequences combine.

use std::collections::BTreeMap;

use asterism_protocol::{Aggregate, Metric, MetricId, Mode};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::Result;
use crate::recording::{MAX_TOTAL, format_total};

/// No list is empty.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Totals(pub BTreeMap<MetricId, Vec<Total>>);

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Total {
    /// The values of the report. The last one of a count or a sum is valid only after
    /// [`Total::encode_number`].
    pub values: Zeroizing<Vec<String>>,
    /// The count, the sum or the maximum.
    pub number: f64,
}

impl Totals {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn list_totals(&self, metric: &Metric) -> &[Total] {
        self.0.get(&metric.id()).map_or(&[], Vec::as_slice)
    }

    /// Returns the total with which `other` combines.
    pub fn find_total(&self, metric: &Metric, other: &Total) -> Option<&Total> {
        (self.list_totals(metric).iter()).find(|own| own.get_key(metric) == other.get_key(metric))
    }

    /// Adds `later`, whose calls followed those of these totals.
    pub fn merge_total(&mut self, metric: &Metric, later: Total) {
        let totals = self.0.entry(metric.id()).or_default();
        match (totals.iter_mut()).find(|own| own.get_key(metric) == later.get_key(metric)) {
            Some(total) => *total = total.combine(metric, &later),
            None => totals.push(later),
        }
    }

    /// Like [`Self::merge_total`] for each total of `later`. `metrics` has all their metrics.
    pub fn merge_totals(&mut self, metrics: &[Metric], mut later: Self) {
        for metric in metrics {
            for total in later.0.remove(&metric.id()).into_iter().flatten() {
                self.merge_total(metric, total);
            }
        }
    }
}

impl Total {
    /// Returns the leading values that keep the totals of `metric` apart. A metric with one value per
    /// epoch has one total, which takes the leading values of the call that decides it.
    pub fn get_key(&self, metric: &Metric) -> &[String] {
        match metric.mode() {
            Mode::AllValues => self.get_leading_values(),
            _ => &[],
        }
    }

    pub fn get_leading_values(&self) -> &[String] {
        self.values.split_last().map_or(&[], |(_, values)| values)
    }

    /// Returns the total of these calls and then those of `later`.
    pub fn combine(&self, metric: &Metric, later: &Self) -> Self {
        match metric.aggregate() {
            Some(Aggregate::Count | Aggregate::Sum) => Self {
                values: later.values.clone(),
                number: (self.number + later.number).clamp(-MAX_TOTAL, MAX_TOTAL),
            },
            Some(Aggregate::Max) if later.number <= self.number => self.clone(),
            _ => later.clone(),
        }
    }

    /// Sets the last value of a count or a sum. It fails if the number does not fit in the attribute.
    pub fn encode_number(&mut self, metric: &Metric) -> Result<()> {
        if matches!(metric.aggregate(), Some(Aggregate::Count | Aggregate::Sum)) {
            let index = self.values.len() - 1;
            self.values[index] = metric.encode_value(index, &format_total(self.number))?;
        }
        Ok(())
    }

    /// Whether `later` would leave this total as it is.
    pub fn absorbs(&self, metric: &Metric, later: &Self) -> bool {
        let combined = self.combine(metric, later);
        match metric.aggregate() {
            Some(Aggregate::Count | Aggregate::Sum) => {
                combined.number == self.number
                    && combined.get_leading_values() == self.get_leading_values()
            }
            _ => combined == *self,
        }
    }
}
