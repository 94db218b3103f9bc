//! Metric definitions, their limits and their digests.

mod encoding;

use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::attribute::intern_labels;
use crate::report::{copy_prefix, encode_length};
use crate::{
    Aggregate, Attribute, BucketsError, HEADER_SIZE_BYTES, LabelsError, LayerFormat, Layout,
    MAX_VALUE_SIZE_BYTES, MIN_PRIVATE_THRESHOLD, Mode,
};

/// Threshold of a definition that omits it, and the default minimum of clients and clusters.
pub const DEFAULT_THRESHOLD: u16 = 50;
/// Lowest threshold that the protocol allows.
pub const MIN_THRESHOLD: u16 = 2;
/// Highest threshold that the protocol allows.
pub const MAX_THRESHOLD: u16 = 1024;
/// Maximum number of attributes of a metric, and so of layers of a report.
pub const MAX_ATTRIBUTE_COUNT: usize = 16;
/// Maximum size of a report.
pub const MAX_REPORT_SIZE_BYTES: usize = 32_768;

/// The OPRF input has at most 65,535 bytes: a digest, an epoch, and each value with a 2-byte length.
/// The report's size does not bound it, because a label travels as an index.
const MAX_MEASUREMENT_SIZE_BYTES: usize = u16::MAX as usize - 36;
const MAX_NAME_SIZE_BYTES: usize = 128;
const V1_MAX_NAME_SIZE_BYTES: usize = 64;
const V1_MAX_VALUE_SIZE_BYTES: u16 = 4096;

/// The first 8 bytes of a metric's digest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct MetricId(pub [u8; 8]);

impl fmt::Display for MetricId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&hex::encode(self.0))
    }
}

/// A validated, immutable metric definition. Cloning does not allocate.
#[derive(Clone, Debug)]
pub struct Metric {
    digest: [u8; 32],
    report_size_bytes: usize,
    definition: Arc<Definition>,
    /// One per attribute.
    layer_formats: Arc<[LayerFormat]>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields, expecting = "a metric definition")]
struct Definition {
    name: String,
    #[serde(default = "get_default_threshold")]
    threshold: u16,
    /// An `aggregate` without leading attributes, and `last`, imply one value per epoch.
    #[serde(default, skip_serializing_if = "is_default")]
    mode: Mode,
    #[serde(default, skip_serializing_if = "is_default")]
    schedule: Option<String>,
    #[serde(default, skip_serializing_if = "is_default")]
    aggregate: Option<Aggregate>,
    /// An attribute with `values` or `boundaries` implies it.
    #[serde(default, skip_serializing_if = "is_default")]
    compact: bool,
    attributes: Vec<Attribute>,
}

impl Metric {
    /// Validates a definition and computes its digest.
    pub fn new(
        name: impl Into<String>,
        threshold: u16,
        attributes: Vec<Attribute>,
    ) -> Result<Self, MetricError> {
        Self::from_definition(Definition {
            name: name.into(),
            threshold,
            mode: Mode::default(),
            schedule: None,
            aggregate: None,
            compact: false,
            attributes,
        })
    }

    /// Returns the definition with `mode`, which is another metric with another digest.
    pub fn with_mode(self, mode: Mode) -> Result<Self, MetricError> {
        Self::from_definition(Definition {
            mode,
            ..Arc::unwrap_or_clone(self.definition)
        })
    }

    /// Returns the definition on the schedule `name`, which is another metric with another digest.
    pub fn with_schedule(self, name: impl Into<String>) -> Result<Self, MetricError> {
        Self::from_definition(Definition {
            schedule: Some(name.into()),
            ..Arc::unwrap_or_clone(self.definition)
        })
    }

    /// Returns the definition with `aggregate`, which is another metric with another digest.
    pub fn with_aggregate(self, aggregate: Aggregate) -> Result<Self, MetricError> {
        Self::from_definition(Definition {
            aggregate: Some(aggregate),
            ..Arc::unwrap_or_clone(self.definition)
        })
    }

    /// Returns the definition with [`Layout::Compact`]. An attribute with `values` or `boundaries`
    /// implies that layout. Otherwise the result is another metric with another digest.
    pub fn with_compact_layout(self) -> Result<Self, MetricError> {
        Self::from_definition(Definition {
            compact: true,
            ..Arc::unwrap_or_clone(self.definition)
        })
    }

    fn from_definition(mut definition: Definition) -> Result<Self, MetricError> {
        definition.validate_fields()?;
        for attribute in &mut definition.attributes {
            attribute.values = attribute.values.take().map(intern_labels);
        }
        definition.compact |= (definition.attributes.iter())
            .any(|attribute| attribute.values.is_some() || attribute.boundaries.is_some());
        let has_one_total = (definition.aggregate)
            .is_some_and(|own| own == Aggregate::Last || definition.attributes.len() == 1);
        if has_one_total && definition.mode == Mode::AllValues {
            definition.mode = Mode::SingleValue;
        }
        let layout = match definition.compact {
            true => Layout::Compact,
            false => Layout::Standard,
        };
        let layer_formats: Arc<[_]> = (definition.attributes.iter())
            .map(|attribute| LayerFormat::new(layout, attribute))
            .collect();
        let report_size_bytes = HEADER_SIZE_BYTES + sum_layer_sizes(&layer_formats);
        if report_size_bytes > MAX_REPORT_SIZE_BYTES {
            return Err(MetricError::ReportSize(report_size_bytes));
        }
        Ok(Self {
            digest: definition.compute_digest(),
            report_size_bytes,
            definition: Arc::new(definition),
            layer_formats,
        })
    }

    /// Returns the name.
    pub fn name(&self) -> &str {
        &self.definition.name
    }

    /// Returns the number of distinct clients that reveals a value.
    pub fn threshold(&self) -> u16 {
        self.definition.threshold
    }

    /// Returns which measurements a client reports.
    pub fn mode(&self) -> Mode {
        self.definition.mode
    }

    /// Returns the name of the metric's schedule, or `None` for the cluster's default schedule.
    pub fn schedule(&self) -> Option<&str> {
        self.definition.schedule.as_deref()
    }

    /// Returns what clients aggregate. The reports of such a metric describe the epoch before theirs.
    pub fn aggregate(&self) -> Option<Aggregate> {
        self.definition.aggregate
    }

    /// Returns how the metric's layers are encoded.
    #[inline]
    pub fn layout(&self) -> Layout {
        self.layer_formats[0].layout()
    }

    /// Returns the encoding of each attribute's layers, outermost first.
    #[inline]
    pub fn layer_formats(&self) -> &[LayerFormat] {
        &self.layer_formats
    }

    /// Returns the attributes, outermost layer first.
    pub fn attributes(&self) -> &[Attribute] {
        &self.definition.attributes
    }

    /// Returns the identifier that reports carry.
    pub fn id(&self) -> MetricId {
        MetricId(copy_prefix(&self.digest))
    }

    /// Returns the SHA-256 digest of the definition.
    pub fn digest(&self) -> &[u8; 32] {
        &self.digest
    }

    /// Returns whether release 0.1 accepts the definition. Its nodes and clients fail to decode any
    /// message that contains another one.
    pub fn is_in_v1(&self) -> bool {
        let is_v1_name = |name: &str| {
            name.len() <= V1_MAX_NAME_SIZE_BYTES
                && !name.contains(|symbol: char| symbol.is_ascii_uppercase() || symbol == '-')
        };
        is_v1_name(self.name())
            && self.is_in_v4()
            && self.mode() == Mode::AllValues
            && !self.has_buckets()
            && self.attributes().iter().all(|attribute| {
                is_v1_name(&attribute.name) && attribute.max_bytes <= V1_MAX_VALUE_SIZE_BYTES
            })
    }

    /// Returns whether release 0.3.1, whose cluster format has version 4, accepts the definition.
    pub fn is_in_v4(&self) -> bool {
        self.definition.is_in_v4()
    }

    /// Returns whether [`Self::encode_values`] may replace a value.
    pub fn replaces_values(&self) -> bool {
        (self.attributes().iter())
            .any(|attribute| attribute.is_numeric() || attribute.fallback.is_some())
    }

    /// Returns whether an attribute has `buckets`, which release 0.2 cannot decode.
    pub fn has_buckets(&self) -> bool {
        (self.attributes().iter()).any(|attribute| attribute.buckets.is_some())
    }

    /// Returns the size of every report of this metric.
    pub fn report_size_bytes(&self) -> usize {
        self.report_size_bytes
    }

    /// Returns the size of the layer at `layer_index` (from 0) including its inner layers, or 0 if
    /// the metric has no such layer.
    pub fn layer_size_bytes(&self, layer_index: usize) -> usize {
        self.layer_formats
            .get(layer_index..)
            .map_or(0, sum_layer_sizes)
    }

    /// Validates a measurement. Replaces each number with the label of its bucket, and each value
    /// outside an enumeration with its fallback.
    pub fn encode_values(&self, values: &[impl AsRef<str>]) -> Result<Vec<String>, ValueError> {
        if values.len() != self.attributes().len() {
            return Err(self.build_count_error(values.len()));
        }
        let encoded: Vec<_> = (self.attributes().iter().zip(values))
            .map(|(attribute, value)| attribute.encode_value(value.as_ref()))
            .collect::<Result<_, _>>()?;
        self.validate_values(&encoded)?;
        Ok(encoded)
    }

    /// Like [`Self::encode_values`], for the attribute at `index`.
    pub fn encode_value(&self, index: usize, value: &str) -> Result<String, ValueError> {
        let attribute = self.attributes().get(index);
        let attribute = attribute.ok_or_else(|| self.build_count_error(index.saturating_add(1)))?;
        let encoded = attribute.encode_value(value)?;
        self.validate_value(index, &encoded).map(|()| encoded)
    }

    /// Checks that `values` has one value per attribute and that a report can carry each.
    pub fn validate_values(&self, values: &[impl AsRef<str>]) -> Result<(), ValueError> {
        if values.len() != self.attributes().len() {
            return Err(self.build_count_error(values.len()));
        }
        let mut size_bytes = 0;
        for (layer_index, value) in values.iter().map(AsRef::as_ref).enumerate() {
            self.validate_value(layer_index, value)?;
            size_bytes += size_of::<u16>() + value.len();
        }
        match size_bytes {
            ..=MAX_MEASUREMENT_SIZE_BYTES => Ok(()),
            _ => Err(ValueError::MeasurementSize(size_bytes)),
        }
    }

    pub(crate) fn validate_value(&self, layer_index: usize, value: &str) -> Result<(), ValueError> {
        let Some(attribute) = self.attributes().get(layer_index) else {
            return Err(self.build_count_error(layer_index.saturating_add(1)));
        };
        if self.layer_formats[layer_index]
            .find_encoding(value)
            .is_some()
        {
            return Ok(());
        }
        if self.layout() == Layout::Compact && attribute.list_labels().is_some() {
            return Err(ValueError::NotListed(attribute.name.clone()));
        }
        Err(ValueError::TooLong {
            attribute: attribute.name.clone(),
            size_bytes: value.len(),
            max_bytes: attribute.max_bytes,
        })
    }

    fn build_count_error(&self, value_count: usize) -> ValueError {
        ValueError::Count {
            value_count,
            attribute_count: self.attributes().len(),
        }
    }
}

/// The digest covers every field of the definition.
impl PartialEq for Metric {
    fn eq(&self, other: &Self) -> bool {
        self.digest == other.digest
    }
}

impl Eq for Metric {}

impl Hash for Metric {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.digest.hash(hasher);
    }
}

impl Definition {
    fn validate_fields(&self) -> Result<(), MetricError> {
        validate_name(&self.name)?;
        self.schedule.as_deref().map_or(Ok(()), validate_name)?;
        if !(MIN_THRESHOLD..=MAX_THRESHOLD).contains(&self.threshold) {
            return Err(MetricError::Threshold(self.threshold));
        }
        if self.mode == Mode::DifferentiallyPrivate && self.threshold < MIN_PRIVATE_THRESHOLD {
            return Err(MetricError::PrivateThreshold(self.threshold));
        }
        if !(1..=MAX_ATTRIBUTE_COUNT).contains(&self.attributes.len()) {
            return Err(MetricError::AttributeCount(self.attributes.len()));
        }
        for (index, attribute) in self.attributes.iter().enumerate() {
            let name = &attribute.name;
            validate_name(name)?;
            attribute.validate_fields()?;
            // Attribute names become column names, which SQL engines and CSV input match in any case.
            if self.attributes[..index]
                .iter()
                .any(|other| other.name.eq_ignore_ascii_case(name))
            {
                return Err(MetricError::DuplicateAttribute(name.clone()));
            }
        }
        Ok(())
    }

    fn is_in_v4(&self) -> bool {
        self.schedule.is_none() && self.aggregate.is_none() && !self.compact
    }

    fn compute_digest(&self) -> [u8; 32] {
        let base_digest = self.compute_base_digest();
        if self.is_in_v4() {
            return base_digest;
        }
        let mut hasher = Sha256::new_with_prefix(b"asterism-v2 metric");
        hasher.update(base_digest);
        hash_text(&mut hasher, self.schedule.as_deref().unwrap_or_default());
        hasher.update([u8::from(self.compact)]);
        for attribute in &self.attributes {
            let labels = attribute.values.as_deref().unwrap_or_default();
            hasher.update((labels.len() as u16).to_be_bytes());
            (labels.iter()).for_each(|label| hash_text(&mut hasher, label));
            let is_fallback = |label| Some(label) == attribute.fallback.as_ref();
            let fallback_number =
                (labels.iter().position(is_fallback)).map_or(0, |index| index + 1);
            hasher.update((fallback_number as u16).to_be_bytes());
            let boundaries = attribute.boundaries.as_deref().unwrap_or_default();
            hasher.update((boundaries.len() as u16).to_be_bytes());
            (boundaries.iter()).for_each(|boundary| hasher.update(boundary.to_be_bytes()));
        }
        if let Some(aggregate) = self.aggregate {
            hasher.update([aggregate as u8]);
        }
        hasher.finalize().into()
    }

    fn compute_base_digest(&self) -> [u8; 32] {
        let mut hasher = Sha256::new_with_prefix(b"asterism-v1 metric");
        hash_text(&mut hasher, &self.name);
        hasher.update(self.threshold.to_be_bytes());
        hasher.update([self.attributes.len() as u8]);
        for attribute in &self.attributes {
            hash_text(&mut hasher, &attribute.name);
            hasher.update(attribute.max_bytes.to_be_bytes());
        }
        if self.mode != Mode::AllValues {
            hasher.update([self.mode as u8]);
        }
        for (index, attribute) in self.attributes.iter().enumerate() {
            if let Some(buckets) = attribute.buckets {
                hasher.update([index as u8, buckets.scale as u8]);
                hasher.update(buckets.min.to_be_bytes());
                hasher.update(buckets.max.to_be_bytes());
                hasher.update(buckets.step.to_be_bytes());
            }
        }
        hasher.finalize().into()
    }
}

fn validate_name(name: &str) -> Result<(), MetricError> {
    let is_valid = name.len() <= MAX_NAME_SIZE_BYTES
        && name.starts_with(|first: char| first.is_ascii_alphabetic())
        && name
            .bytes()
            .all(|byte| byte.is_ascii_alphanumeric() || matches!(byte, b'_' | b'.' | b'-'));
    if is_valid {
        Ok(())
    } else {
        Err(MetricError::Name(name.to_owned()))
    }
}

fn hash_text(hasher: &mut Sha256, text: &str) {
    hasher.update(encode_length(text.as_bytes()));
    hasher.update(text);
}

fn sum_layer_sizes(formats: &[LayerFormat]) -> usize {
    formats.iter().map(LayerFormat::own_size_bytes).sum()
}

fn is_default<T: Default + PartialEq>(field: &T) -> bool {
    *field == T::default()
}

fn get_default_threshold() -> u16 {
    DEFAULT_THRESHOLD
}

/// Reason why a metric definition is invalid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MetricError {
    /// The name of a metric, an attribute or a schedule has the wrong syntax.
    #[error("name {0:?} does not match [A-Za-z][A-Za-z0-9_.-]{{0,127}}")]
    Name(String),
    /// The threshold is out of range.
    #[error("threshold is {0}, expected {MIN_THRESHOLD} to {MAX_THRESHOLD}")]
    Threshold(u16),
    /// The threshold is too low for the guarantee of differential privacy.
    #[error(
        "threshold is {0}, expected at least {MIN_PRIVATE_THRESHOLD} for the mode differentially_private"
    )]
    PrivateThreshold(u16),
    /// The number of attributes is out of range.
    #[error("attribute count is {0}, expected 1 to {MAX_ATTRIBUTE_COUNT}")]
    AttributeCount(usize),
    /// Two attributes have the same name, ignoring letter case.
    #[error("attribute name {0:?} occurs more than once, ignoring letter case")]
    DuplicateAttribute(String),
    /// An attribute's `max_bytes` is out of range.
    #[error(
        "max_bytes of attribute {attribute:?} is {max_bytes}, expected 1 to {MAX_VALUE_SIZE_BYTES}"
    )]
    MaxBytes {
        /// Name of the attribute.
        attribute: String,
        /// The rejected limit.
        max_bytes: u16,
    },
    /// An attribute's `buckets` or `boundaries` are invalid.
    #[error("buckets of attribute {0:?}: {1}")]
    Buckets(String, BucketsError),
    /// An attribute's labels are invalid.
    #[error("attribute {0:?}: {1}")]
    Labels(String, LabelsError),
    /// The reports would be too large.
    #[error("report size is {0} bytes, expected at most {MAX_REPORT_SIZE_BYTES}")]
    ReportSize(usize),
}

/// Reason why a measurement does not fit its metric. It never contains a value.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ValueError {
    /// The number of values differs from the number of attributes.
    #[error("measurement has {value_count} values, expected {attribute_count}")]
    Count {
        /// Number of values in the measurement.
        value_count: usize,
        /// Number of attributes of the metric.
        attribute_count: usize,
    },
    /// The value of a numeric attribute is not a number.
    #[error("value of attribute {0:?} is not a decimal number such as 12 or -0.5")]
    NotNumeric(String),
    /// A value is not a label of its attribute, which has no fallback.
    #[error("value of attribute {0:?} is not one of its declared values")]
    NotListed(String),
    /// A value exceeds its attribute's `max_bytes`.
    #[error("value of attribute {attribute:?} has {size_bytes} bytes, max_bytes is {max_bytes}")]
    TooLong {
        /// Name of the attribute.
        attribute: String,
        /// Size of the value in UTF-8.
        size_bytes: usize,
        /// The attribute's limit.
        max_bytes: u16,
    },
    /// The values are too long together. Only long labels can cause that.
    #[error(
        "the values have {0} bytes with their lengths, expected at most {MAX_MEASUREMENT_SIZE_BYTES}"
    )]
    MeasurementSize(usize),
}
