//! What the cluster stores about a metric besides its definition. None of it is in the digest.

use std::collections::BTreeSet;
use std::time::UNIX_EPOCH;

use asterism_protocol::{Epoch, Metric, Mode};
use asterism_storage::{FormatVersion, since_v5};
use serde::ser::SerializeStruct;
use serde::{Deserialize, Serialize, Serializer};

const MAX_DESCRIPTION_BYTES: usize = 1024;
const MAX_OWNER_BYTES: usize = 256;
/// The end of the year 9999.
const MAX_EXPIRES_MS: u64 = 253_402_300_799_999;

/// The cluster's data about one registered metric.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MetricRecord {
    /// The epoch of the registration. 0 if it is unknown, as for a registration before release 0.3.
    pub first_epoch: Epoch,
    /// The fields that an operator can update.
    pub annotations: MetricAnnotations,
    /// The values of each row that no query or export shows, with its descendants, in any epoch.
    #[serde(default, with = "since_v5")]
    pub hidden_rows: BTreeSet<Vec<String>>,
}

/// The fields of a metric that can change after its registration.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct MetricAnnotations {
    /// What the metric measures, as plain text.
    pub description: String,
    /// Who is responsible for the metric, as plain text.
    pub owner: String,
    /// The Unix time at which the cluster retires the metric.
    pub expires_ms: Option<u64>,
    /// The attributes of which each client reports only one value in an epoch.
    #[serde(with = "since_v5")]
    pub constant_attributes: BTreeSet<String>,
    /// The numeric attributes of which clients record only integers.
    #[serde(with = "since_v5")]
    pub integer_attributes: BTreeSet<String>,
    /// The earlier metric whose trend this one continues.
    #[serde(with = "since_v5")]
    pub supersedes: Option<String>,
    /// For a metric with an `aggregate`, the metric that counts its clients during the measured period.
    #[serde(with = "since_v5")]
    pub population: Option<String>,
}

/// JSON and TOML omit an empty declaration, because release 0.3 refuses unknown fields. A derived
/// `skip_serializing_if` would also omit it from the binary formats, which have no field names.
impl Serialize for MetricAnnotations {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let is_text = serializer.is_human_readable();
        let has_field = |is_set: bool| match is_text {
            true => is_set,
            false => FormatVersion::get_active() >= FormatVersion::V5,
        };
        let mut declarations = Vec::from(self.list_declarations());
        declarations.retain(|(_, names)| has_field(!names.is_empty()));
        let mut references = vec![
            ("supersedes", &self.supersedes),
            ("population", &self.population),
        ];
        references.retain(|(_, name)| has_field(name.is_some()));
        let field_count = 3 + declarations.len() + references.len();
        let mut fields = serializer.serialize_struct("MetricAnnotations", field_count)?;
        fields.serialize_field("description", &self.description)?;
        fields.serialize_field("owner", &self.owner)?;
        fields.serialize_field("expires_ms", &self.expires_ms)?;
        for (field, names) in declarations {
            fields.serialize_field(field, names)?;
        }
        for (field, name) in references {
            fields.serialize_field(field, name)?;
        }
        fields.end()
    }
}

impl MetricAnnotations {
    /// Returns whether no field is set.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// Returns whether `expires_ms` is at or before `unix_ms`.
    pub fn is_expired_at(&self, unix_ms: u64) -> bool {
        self.expires_ms
            .is_some_and(|expires_ms| expires_ms <= unix_ms)
    }

    /// Returns whether a field is set that release 0.3 lacks.
    pub fn has_declarations(&self) -> bool {
        self.supersedes.is_some()
            || self.population.is_some()
            || (self.list_declarations().iter()).any(|(_, names)| !names.is_empty())
    }

    fn list_declarations(&self) -> [(&'static str, &BTreeSet<String>); 2] {
        [
            ("constant_attributes", &self.constant_attributes),
            ("integer_attributes", &self.integer_attributes),
        ]
    }

    /// Checks the limit of each field, and that `metric` has the declared attributes.
    pub fn validate_fields(&self, metric: &Metric) -> Result<(), String> {
        let find_attribute =
            |name: &str| (metric.attributes().iter()).find(|entry| entry.name == name);
        for name in &self.constant_attributes {
            if find_attribute(name).is_none() {
                return Err(format!(
                    "constant_attributes has {name:?}, expected an attribute of the metric"
                ));
            }
        }
        for name in &self.integer_attributes {
            if find_attribute(name).is_none_or(|attribute| !attribute.is_numeric()) {
                return Err(format!(
                    "integer_attributes has {name:?}, expected an attribute with buckets"
                ));
            }
        }
        for (field, text, max_bytes) in [
            ("description", &self.description, MAX_DESCRIPTION_BYTES),
            ("owner", &self.owner, MAX_OWNER_BYTES),
        ] {
            let size_bytes = text.len();
            if size_bytes > max_bytes {
                return Err(format!(
                    "{field} has {size_bytes} bytes, expected at most {max_bytes}"
                ));
            }
        }
        match self.expires_ms {
            Some(expires_ms) if expires_ms > MAX_EXPIRES_MS => Err(format!(
                "expires_ms is {expires_ms}, expected at most {MAX_EXPIRES_MS}"
            )),
            _ => Ok(()),
        }
    }

    /// Checks the earlier metrics that `metric` names: `supersedes` and `population`. `metrics` are in the
    /// order of their registration.
    pub fn validate_references(&self, metric: &Metric, metrics: &[Metric]) -> Result<(), String> {
        let has_aggregate = |metric: &Metric| metric.aggregate().is_some();
        validate_reference("supersedes", &self.supersedes, metric, metrics, |other| {
            (has_aggregate(other) != has_aggregate(metric)).then_some(
                "both metrics or neither to have an aggregate, because they describe different periods",
            )
        })?;
        validate_reference("population", &self.population, metric, metrics, |other| {
            if !has_aggregate(metric) {
                return Some("this metric to have an aggregate");
            }
            (has_aggregate(other) || other.mode() != Mode::SingleValue)
                .then_some("a metric with the mode single_value and without an aggregate")
        })
    }

    /// Refuses a new expiry that has passed, because a mistyped date would retire the metric for good.
    pub fn validate_new_expiry(&self, metric_name: &str) -> Result<(), String> {
        let now_ms = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        if self.is_expired_at(now_ms) {
            return Err(format!(
                "metric {metric_name:?}: expires is in the past; correct it, or remove it and run \
                 `asterism metrics retire`"
            ));
        }
        Ok(())
    }
}

/// `find_violation` returns what the `field` expects of the metric that it names, unless that holds.
fn validate_reference(
    field: &str,
    name: &Option<String>,
    metric: &Metric,
    metrics: &[Metric],
    find_violation: impl Fn(&Metric) -> Option<&'static str>,
) -> Result<(), String> {
    let Some(name) = name else {
        return Ok(());
    };
    let mut earlier_metrics = metrics.iter().take_while(|&other| other != metric);
    let expected = match earlier_metrics.find(|other| other.name() == name) {
        None => Some("a metric that is registered before this one"),
        Some(other) if other.schedule() != metric.schedule() => {
            Some("a metric on the same schedule")
        }
        Some(other) if [other.mode(), metric.mode()].contains(&Mode::DifferentiallyPrivate) => {
            Some("neither metric to be differentially_private")
        }
        Some(other) => find_violation(other),
    };
    expected.map_or(Ok(()), |expected| {
        Err(format!("{field} is {name:?}, expected {expected}"))
    })
}

#[cfg(test)]
mod tests {
    use asterism_protocol::{Aggregate, Attribute};

    use super::*;

    #[test]
    fn references_keep_measured_periods_apart() {
        let create_metric = |name| Metric::new(name, 50, vec![Attribute::new("value", 8)]).unwrap();
        let metrics = [
            create_metric("event"),
            create_metric("active")
                .with_mode(Mode::SingleValue)
                .unwrap(),
            create_metric("count")
                .with_aggregate(Aggregate::Count)
                .unwrap(),
            create_metric("sum").with_aggregate(Aggregate::Sum).unwrap(),
            create_metric("later"),
        ];
        for (index, supersedes, population, is_valid) in [
            (3, Some("count"), Some("active"), true),
            (3, Some("active"), None, false),
            (4, Some("count"), None, false),
            (3, None, Some("event"), false),
            (3, None, Some("count"), false),
            (4, None, Some("active"), false),
        ] {
            let annotations = MetricAnnotations {
                supersedes: supersedes.map(Into::into),
                population: population.map(Into::into),
                ..MetricAnnotations::default()
            };
            let result = annotations.validate_references(&metrics[index], &metrics);
            assert_eq!(result.is_ok(), is_valid, "{annotations:?}: {result:?}");
        }
    }
}
