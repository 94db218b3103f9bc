//! One attribute of a metric: text, an enumeration, or a number in buckets.

use std::collections::HashSet;
use std::sync::{Arc, LazyLock, Mutex, PoisonError};

use serde::{Deserialize, Serialize};

use crate::buckets::{Boundaries, Buckets, BucketsError};
use crate::{MetricError, ValueError};

/// `max_bytes` of an attribute that omits it.
pub const DEFAULT_MAX_BYTES: u16 = 30;
/// Highest `max_bytes` of an attribute.
pub const MAX_VALUE_SIZE_BYTES: u16 = 8192;
/// Maximum number of `values` of an enumeration.
pub const MAX_LABEL_COUNT: usize = 4096;

/// One attribute of a metric, which is one layer of its reports.
///
/// At most one of `buckets`, `boundaries` and `values` is set. Without any, the attribute is text.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Attribute {
    /// Name that matches `[A-Za-z][A-Za-z0-9_.-]{0,127}`.
    pub name: String,
    /// Maximum size of a value or a label in UTF-8. Text is padded to this size.
    #[serde(default = "get_default_max_bytes")]
    pub max_bytes: u16,
    /// Makes the attribute numeric: a client reports the label of a number's bucket.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub buckets: Option<Buckets>,
    /// Like `buckets`, with each boundary listed in ascending order.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub boundaries: Option<Vec<i32>>,
    /// Makes the attribute an enumeration of these labels. A report carries the label's index.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub values: Option<Arc<[String]>>,
    /// The one of `values` that replaces any other value. Without it, such a value is an error.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub fallback: Option<String>,
}

impl Attribute {
    /// Creates a text attribute. [`Metric::new`](crate::Metric::new) validates it.
    pub fn new(name: impl Into<String>, max_bytes: u16) -> Self {
        Self {
            name: name.into(),
            max_bytes,
            buckets: None,
            boundaries: None,
            values: None,
            fallback: None,
        }
    }

    /// Creates an enumeration with the default `max_bytes` and without a fallback.
    pub fn from_values(
        name: impl Into<String>,
        values: impl IntoIterator<Item: Into<String>>,
    ) -> Self {
        Self {
            values: Some(values.into_iter().map(Into::into).collect()),
            ..Self::new(name, DEFAULT_MAX_BYTES)
        }
    }

    /// Returns whether the attribute has `buckets` or `boundaries`.
    pub fn is_numeric(&self) -> bool {
        self.buckets.is_some() || self.boundaries.is_some()
    }

    /// Returns the boundaries of a numeric attribute.
    pub fn compute_boundaries(&self) -> Option<Boundaries> {
        self.parse_boundaries()?.ok()
    }

    /// Returns every value that a client can report, in index order, or `None` for text.
    pub fn list_labels(&self) -> Option<Arc<[String]>> {
        let list_buckets = |boundaries: Boundaries| {
            (0..boundaries.bucket_count())
                .map(|index| boundaries.format_label(index))
                .collect()
        };
        (self.values.clone()).or_else(|| self.compute_boundaries().map(list_buckets))
    }

    /// Returns what a client reports for `value`. The caller validates the result.
    pub(crate) fn encode_value(&self, value: &str) -> Result<String, ValueError> {
        if let (Some(labels), Some(fallback)) = (&self.values, &self.fallback)
            && !labels.iter().any(|label| label == value)
        {
            return Ok(fallback.clone());
        }
        let Some(boundaries) = self.compute_boundaries() else {
            return Ok(value.to_owned());
        };
        let index = boundaries.find_bucket(value);
        let index = index.ok_or_else(|| ValueError::NotNumeric(self.name.clone()))?;
        Ok(boundaries.format_label(index))
    }

    /// Checks every field but the name.
    pub(crate) fn validate_fields(&self) -> Result<(), MetricError> {
        if !(1..=MAX_VALUE_SIZE_BYTES).contains(&self.max_bytes) {
            return Err(MetricError::MaxBytes {
                attribute: self.name.clone(),
                max_bytes: self.max_bytes,
            });
        }
        if let Some(Err(error)) = self.parse_boundaries() {
            return Err(MetricError::Buckets(self.name.clone(), error));
        }
        (self.validate_labels()).map_err(|error| MetricError::Labels(self.name.clone(), error))
    }

    fn parse_boundaries(&self) -> Option<Result<Boundaries, BucketsError>> {
        (self.buckets.map(|buckets| buckets.compute_boundaries()))
            .or_else(|| self.boundaries.as_deref().map(Boundaries::from_list))
    }

    fn validate_labels(&self) -> Result<(), LabelsError> {
        if self.is_numeric() && self.values.is_some()
            || self.buckets.is_some() && self.boundaries.is_some()
        {
            return Err(LabelsError::Conflict);
        }
        if let Some(fallback) = &self.fallback
            && !(self.values.as_ref()).is_some_and(|labels| labels.contains(fallback))
        {
            return Err(LabelsError::Fallback(fallback.clone()));
        }
        let Some(labels) = self.list_labels() else {
            return Ok(());
        };
        if !(1..=MAX_LABEL_COUNT).contains(&labels.len()) {
            return Err(LabelsError::Count(labels.len()));
        }
        let mut distinct_labels = HashSet::with_capacity(labels.len());
        for label in labels.iter() {
            if label.len() > usize::from(self.max_bytes) {
                return Err(LabelsError::Size(label.clone(), self.max_bytes));
            }
            if !distinct_labels.insert(label) {
                return Err(LabelsError::Duplicate(label.clone()));
            }
        }
        Ok(())
    }
}

/// Returns the process's only copy of `labels`. Many metrics have the same enumerations, and each shard
/// of each open epoch decodes all definitions, so separate copies would multiply.
pub(crate) fn intern_labels(labels: Arc<[String]>) -> Arc<[String]> {
    static LISTS: LazyLock<Mutex<HashSet<Arc<[String]>>>> = LazyLock::new(Mutex::default);
    let mut lists = LISTS.lock().unwrap_or_else(PoisonError::into_inner);
    if let Some(known) = lists.get(&labels) {
        return known.clone();
    }
    if lists.len() == lists.capacity() {
        lists.retain(|list| Arc::strong_count(list) > 1);
        let used_count = lists.len();
        lists.reserve(used_count);
    }
    lists.insert(labels.clone());
    labels
}

fn get_default_max_bytes() -> u16 {
    DEFAULT_MAX_BYTES
}

/// Reason why the labels of an [`Attribute`] are invalid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LabelsError {
    /// The attribute has more than one kind of label.
    #[error("expected at most one of buckets, boundaries and values")]
    Conflict,
    /// The fallback is not in the enumeration.
    #[error("fallback is {0:?}, expected one of values")]
    Fallback(String),
    /// The enumeration is empty or too long.
    #[error("values has {0} labels, expected 1 to {MAX_LABEL_COUNT}")]
    Count(usize),
    /// A label does not fit in its attribute.
    #[error("label {0:?} exceeds max_bytes {1}")]
    Size(String, u16),
    /// The enumeration repeats a label.
    #[error("label {0:?} occurs more than once")]
    Duplicate(String),
}
