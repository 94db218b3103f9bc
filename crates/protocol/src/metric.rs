//! Metric definitions, their limits and their digests.

use std::fmt;
use std::sync::Arc;

use serde::de::{SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use sha2::{Digest, Sha256};

use crate::buckets::{Boundaries, Buckets, BucketsError};
use crate::report::{copy_prefix, encode_length};
use crate::{HEADER_SIZE_BYTES, LAYER_OVERHEAD_BYTES, MIN_PRIVATE_THRESHOLD, Mode};

/// Threshold of a definition that omits it, and the default minimum of clients and clusters.
pub const DEFAULT_THRESHOLD: u16 = 50;
/// Lowest threshold that the protocol allows.
pub const MIN_THRESHOLD: u16 = 2;
/// Highest threshold that the protocol allows.
pub const MAX_THRESHOLD: u16 = 1024;
/// `max_bytes` of an attribute that omits it.
pub const DEFAULT_MAX_BYTES: u16 = 30;
/// Highest `max_bytes` of an attribute.
pub const MAX_VALUE_SIZE_BYTES: u16 = 8192;
/// Maximum number of attributes of a metric, and so of layers of a report.
pub const MAX_ATTRIBUTE_COUNT: usize = 16;
/// Maximum size of a report.
pub const MAX_REPORT_SIZE_BYTES: usize = 32_768;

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

/// One attribute of a metric, which is one layer of its reports.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Attribute {
    /// Name that matches `[A-Za-z][A-Za-z0-9_.-]{0,127}`.
    pub name: String,
    /// Maximum size of a value in UTF-8. Every value is padded to this size.
    #[serde(default = "get_default::<DEFAULT_MAX_BYTES>")]
    pub max_bytes: u16,
    /// Makes the attribute numeric: a client reports the label of a number's bucket.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub buckets: Option<Buckets>,
}

impl Attribute {
    /// Creates an attribute. [`Metric::new`] validates it.
    pub fn new(name: impl Into<String>, max_bytes: u16) -> Self {
        Self {
            name: name.into(),
            max_bytes,
            buckets: None,
        }
    }

    /// Returns the boundaries of a numeric attribute.
    pub fn compute_boundaries(&self) -> Option<Boundaries> {
        self.buckets?.compute_boundaries().ok()
    }

    fn encode_value(&self, value: &str) -> Result<String, ValueError> {
        let Some(boundaries) = self.compute_boundaries() else {
            return Ok(value.to_owned());
        };
        let index = boundaries.find_bucket(value);
        let index = index.ok_or_else(|| ValueError::NotNumeric(self.name.clone()))?;
        Ok(boundaries.format_label(index))
    }

    fn validate_buckets(&self) -> Result<(), BucketsError> {
        let Some(buckets) = self.buckets else {
            return Ok(());
        };
        let boundaries = buckets.compute_boundaries()?;
        let mut labels = (0..boundaries.bucket_count()).map(|index| boundaries.format_label(index));
        match labels.find(|label| label.len() > usize::from(self.max_bytes)) {
            Some(label) => Err(BucketsError::LabelSize(label, self.max_bytes)),
            None => Ok(()),
        }
    }
}

/// A validated, immutable metric definition. Cloning does not allocate.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Metric {
    digest: [u8; 32],
    report_size_bytes: usize,
    definition: Arc<Definition>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields, expecting = "a metric definition")]
struct Definition {
    name: String,
    #[serde(default = "get_default::<DEFAULT_THRESHOLD>")]
    threshold: u16,
    #[serde(default, skip_serializing_if = "is_default")]
    mode: Mode,
    attributes: Vec<Attribute>,
}

/// Reads a format that is not self-describing: the name, the threshold with the mode and
/// [`BUCKETS_FLAG`] in its upper bits, each attribute's name and size, and with that flag each
/// attribute's buckets. So a definition of an earlier release keeps its bytes.
struct PackedDefinitionVisitor;

const BUCKETS_FLAG: u16 = 1 << 15;
const MODE_SHIFT: u32 = 12;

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

    fn from_definition(definition: Definition) -> Result<Self, MetricError> {
        definition.validate_fields()?;
        let report_size_bytes = HEADER_SIZE_BYTES + sum_layer_sizes(&definition.attributes);
        if report_size_bytes > MAX_REPORT_SIZE_BYTES {
            return Err(MetricError::ReportSize(report_size_bytes));
        }
        Ok(Self {
            digest: definition.compute_digest(),
            report_size_bytes,
            definition: Arc::new(definition),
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
            && self.mode() == Mode::AllValues
            && !self.has_buckets()
            && self.attributes().iter().all(|attribute| {
                is_v1_name(&attribute.name) && attribute.max_bytes <= V1_MAX_VALUE_SIZE_BYTES
            })
    }

    /// Returns whether an attribute is numeric, which release 0.2 cannot decode.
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
        self.attributes()
            .get(layer_index..)
            .map_or(0, sum_layer_sizes)
    }

    /// Validates a measurement, and replaces each number with the label of its bucket.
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

    /// Checks that `values` has one value per attribute and that each fits in its `max_bytes`.
    pub fn validate_values(&self, values: &[impl AsRef<str>]) -> Result<(), ValueError> {
        if values.len() != self.attributes().len() {
            return Err(self.build_count_error(values.len()));
        }
        values
            .iter()
            .enumerate()
            .try_for_each(|(layer_index, value)| self.validate_value(layer_index, value.as_ref()))
    }

    pub(crate) fn validate_value(&self, layer_index: usize, value: &str) -> Result<(), ValueError> {
        let Some(attribute) = self.attributes().get(layer_index) else {
            return Err(self.build_count_error(layer_index.saturating_add(1)));
        };
        if value.len() > usize::from(attribute.max_bytes) {
            return Err(ValueError::TooLong {
                attribute: attribute.name.clone(),
                size_bytes: value.len(),
                max_bytes: attribute.max_bytes,
            });
        }
        Ok(())
    }

    fn build_count_error(&self, value_count: usize) -> ValueError {
        ValueError::Count {
            value_count,
            attribute_count: self.attributes().len(),
        }
    }
}

impl Serialize for Metric {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            return self.definition.serialize(serializer);
        }
        let bits = (self.mode() as u16) << MODE_SHIFT | self.threshold();
        let (sizes, buckets): (Vec<_>, Vec<_>) = (self.attributes().iter())
            .map(|attribute| ((&attribute.name, attribute.max_bytes), attribute.buckets))
            .unzip();
        match self.has_buckets() {
            true => (self.name(), bits | BUCKETS_FLAG, sizes, buckets).serialize(serializer),
            false => (self.name(), bits, sizes).serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for Metric {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let definition = if deserializer.is_human_readable() {
            Definition::deserialize(deserializer)?
        } else {
            deserializer.deserialize_tuple(4, PackedDefinitionVisitor)?
        };
        let name = definition.name.clone();
        Self::from_definition(definition)
            .map_err(|error| serde::de::Error::custom(format_args!("metric {name:?}: {error}")))
    }
}

impl<'de> Visitor<'de> for PackedDefinitionVisitor {
    type Value = Definition;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a metric definition")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Definition, A::Error> {
        let build_error =
            || serde::de::Error::custom("the metric is truncated or has an unknown mode");
        let (name, bits, sizes): (_, u16, Vec<(String, u16)>) =
            fields.next_element()?.ok_or_else(build_error)?;
        let buckets: Vec<Option<Buckets>> = match bits & BUCKETS_FLAG {
            0 => Vec::new(),
            _ => fields.next_element()?.ok_or_else(build_error)?,
        };
        let mut buckets = buckets.into_iter();
        let attributes = sizes.into_iter().map(|(name, max_bytes)| Attribute {
            name,
            max_bytes,
            buckets: buckets.next().flatten(),
        });
        let mode = Mode::ALL.get(usize::from((bits & !BUCKETS_FLAG) >> MODE_SHIFT));
        Ok(Definition {
            name,
            threshold: bits % (1 << MODE_SHIFT),
            mode: *mode.ok_or_else(build_error)?,
            attributes: attributes.collect(),
        })
    }
}

impl Definition {
    fn validate_fields(&self) -> Result<(), MetricError> {
        validate_name(&self.name)?;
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
            let Attribute {
                name, max_bytes, ..
            } = attribute;
            validate_name(name)?;
            if !(1..=MAX_VALUE_SIZE_BYTES).contains(max_bytes) {
                return Err(MetricError::MaxBytes {
                    attribute: name.clone(),
                    max_bytes: *max_bytes,
                });
            }
            (attribute.validate_buckets())
                .map_err(|error| MetricError::Buckets(name.clone(), error))?;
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

    fn compute_digest(&self) -> [u8; 32] {
        let mut hasher = Sha256::new_with_prefix(b"asterism-v1 metric");
        hasher.update(encode_length(self.name.as_bytes()));
        hasher.update(&self.name);
        hasher.update(self.threshold.to_be_bytes());
        hasher.update([self.attributes.len() as u8]);
        for attribute in &self.attributes {
            hasher.update(encode_length(attribute.name.as_bytes()));
            hasher.update(&attribute.name);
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

fn sum_layer_sizes(attributes: &[Attribute]) -> usize {
    attributes
        .iter()
        .map(|attribute| LAYER_OVERHEAD_BYTES + usize::from(attribute.max_bytes))
        .sum()
}

fn is_default(mode: &Mode) -> bool {
    *mode == Mode::default()
}

fn get_default<const VALUE: u16>() -> u16 {
    VALUE
}

/// Reason why a metric definition is invalid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MetricError {
    /// A metric name or attribute name has the wrong syntax.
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
    /// An attribute's `buckets` are invalid.
    #[error("buckets of attribute {0:?}: {1}")]
    Buckets(String, BucketsError),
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
}
