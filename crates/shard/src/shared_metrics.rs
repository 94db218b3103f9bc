//! One copy of the metric definitions for all shards of a process.
//!
//! Each replica of each open epoch decodes all definitions, so separate copies would multiply.

use std::ops::Deref;
use std::sync::{Arc, Mutex, PoisonError, Weak};

use asterism_protocol::Metric;
use serde::{Deserialize, Serialize};

/// The lists that a shard still uses.
static LISTS: Mutex<Vec<Weak<Vec<Metric>>>> = Mutex::new(Vec::new());

/// A shard's definitions, by metric index.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(from = "Vec<Metric>", into = "Vec<Metric>")]
pub(crate) struct SharedMetrics(Arc<Vec<Metric>>);

impl SharedMetrics {
    pub fn append_metrics(&mut self, metrics: impl Iterator<Item = Metric>) {
        *self = Vec::from_iter(self.iter().cloned().chain(metrics)).into();
    }
}

impl Deref for SharedMetrics {
    type Target = [Metric];

    #[inline]
    fn deref(&self) -> &[Metric] {
        &self.0
    }
}

impl From<Vec<Metric>> for SharedMetrics {
    /// Returns an equal list if one exists. A new one shares the definitions of its common prefixes.
    fn from(mut metrics: Vec<Metric>) -> Self {
        let mut lists = LISTS.lock().unwrap_or_else(PoisonError::into_inner);
        lists.retain(|list| list.strong_count() > 0);
        let mut shared_count = 0;
        for known in lists.iter().filter_map(Weak::upgrade) {
            let pairs = known.iter().zip(&metrics);
            let count = pairs.take_while(|(known, new)| known == new).count();
            if count == metrics.len() && count == known.len() {
                return Self(known);
            } else if count > shared_count {
                metrics[shared_count..count].clone_from_slice(&known[shared_count..count]);
                shared_count = count;
            }
        }
        let list = Arc::new(metrics);
        lists.push(Arc::downgrade(&list));
        Self(list)
    }
}

impl From<SharedMetrics> for Vec<Metric> {
    fn from(metrics: SharedMetrics) -> Self {
        metrics.to_vec()
    }
}

#[cfg(test)]
mod tests {
    use asterism_protocol::Attribute;

    use super::*;

    fn create_metrics(names: &[&str]) -> Vec<Metric> {
        let create_metric =
            |&name| Metric::new(name, 50, vec![Attribute::new("value", 8)]).unwrap();
        names.iter().map(create_metric).collect()
    }

    #[test]
    fn shards_share_equal_lists_and_common_prefixes() {
        let first = SharedMetrics::from(create_metrics(&["shared_a", "shared_b"]));
        let mut second = SharedMetrics::from(create_metrics(&["shared_a"]));
        assert!(std::ptr::eq(first[0].name(), second[0].name()));
        let other = SharedMetrics::from(create_metrics(&["shared_a", "shared_c"]));
        assert_eq!(*other, *create_metrics(&["shared_a", "shared_c"]));
        second.append_metrics(create_metrics(&["shared_b"]).into_iter());
        assert!(Arc::ptr_eq(&first.0, &second.0));
    }
}
