//! The application's calls as data, so that it can validate one on any thread and apply it later.

use asterism_protocol::{Aggregate, Metric, ValueError};
use serde::Deserialize;

use crate::{ClientError, Result};

/// The largest magnitude of a count or a sum. Every client language can represent it exactly.
pub(crate) const MAX_TOTAL: f64 = ((1u64 << 53) - 1) as f64;

/// One call of `record`, `add` or `set`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Recording {
    /// The name of the metric.
    pub metric_name: String,
    /// One value per attribute. [`Operation::Add`] omits the last attribute.
    pub values: Vec<String>,
    /// The method.
    pub operation: Operation,
}

/// The method of a [`Recording`]. A metric's `aggregate` decides which one it takes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operation {
    /// For a metric without `aggregate`.
    Record,
    /// For `count` and `sum`, with the amount.
    Add(i64),
    /// For `max` and `last`.
    Set,
}

/// A valid [`Recording`].
pub(crate) struct EncodedRecording<'a> {
    pub metric: &'a Metric,
    /// As a report would have them. For [`Operation::Add`], the last one encodes the amount.
    pub values: Vec<String>,
    /// The amount, or the number of a maximum. Otherwise it is 0.
    pub number: f64,
}

/// A measurement in the list of those that are pending or sent.
#[derive(Clone, Debug, PartialEq, serde::Serialize)]
#[non_exhaustive]
pub struct ListedMeasurement {
    /// The name of its metric.
    pub metric_name: String,
    /// As they are reported, so a number is the label of its bucket. They are empty for a report
    /// that a release before 0.4 has sealed.
    pub values: Vec<String>,
    /// The number of equal measurements.
    pub count: u32,
    /// The exact count, sum or maximum, until its period has ended. It never leaves the device.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub aggregate_value: Option<f64>,
}

impl Recording {
    /// Copies the arguments of a call.
    pub fn new(metric_name: &str, values: &[impl AsRef<str>], operation: Operation) -> Self {
        Self {
            metric_name: metric_name.into(),
            values: values.iter().map(|value| value.as_ref().into()).collect(),
            operation,
        }
    }

    /// Returns a call of `record` for each metric name and its values.
    pub fn from_measurements<V: AsRef<str>>(
        measurements: &[(impl AsRef<str>, impl AsRef<[V]>)],
    ) -> Vec<Self> {
        (measurements.iter())
            .map(|(name, values)| Self::new(name.as_ref(), values.as_ref(), Operation::Record))
            .collect()
    }

    /// Returns an error unless one of `metrics` takes this call.
    pub fn validate(&self, metrics: &[Metric]) -> Result<()> {
        self.encode(metrics).map(drop)
    }

    pub(crate) fn encode<'a>(&self, metrics: &'a [Metric]) -> Result<EncodedRecording<'a>> {
        let name = &self.metric_name;
        let metric = metrics.iter().find(|metric| metric.name() == name);
        let metric = metric.ok_or_else(|| ClientError::UnknownMetric(name.clone()))?;
        let (values, number) = match (self.operation, metric.aggregate()) {
            (Operation::Record, None) | (Operation::Set, Some(Aggregate::Last)) => {
                (metric.encode_values(&self.values)?, 0.0)
            }
            (Operation::Add(..0), Some(Aggregate::Count)) => {
                return Err(ClientError::NegativeAmount(name.clone()));
            }
            (Operation::Add(amount), Some(Aggregate::Count | Aggregate::Sum)) => {
                let attribute_count = metric.attributes().len() - 1;
                if self.values.len() != attribute_count {
                    return Err(ClientError::Value(ValueError::Count {
                        value_count: self.values.len(),
                        attribute_count,
                    }));
                }
                let number = (amount as f64).clamp(-MAX_TOTAL, MAX_TOTAL);
                let values = [&self.values[..], &[format_total(number)]].concat();
                (metric.encode_values(&values)?, number)
            }
            (Operation::Set, Some(Aggregate::Max)) => encode_maximum(metric, self.values.clone())?,
            (_, aggregate) => {
                return Err(ClientError::WrongMethod {
                    metric_name: name.clone(),
                    expected_method: match aggregate {
                        None => "record",
                        Some(Aggregate::Count | Aggregate::Sum) => "add",
                        Some(Aggregate::Max | Aggregate::Last) => "set",
                    },
                });
            }
        };
        Ok(EncodedRecording {
            metric,
            values,
            number,
        })
    }
}

/// Returns the encoded values and the number. Equal numbers get one text, whatever the caller's notation.
fn encode_maximum(metric: &Metric, mut values: Vec<String>) -> Result<(Vec<String>, f64)> {
    let index = metric.attributes().len() - 1;
    let attribute = &metric.attributes()[index];
    let Some(number) = values.get(index).and_then(|text| parse_number(text)) else {
        metric.encode_values(&values)?;
        return Err(ValueError::NotNumeric(attribute.name.clone()).into());
    };
    let mut labels = attribute.values.iter().flat_map(|labels| labels.iter());
    let label = labels.find(|label| parse_number(label) == Some(number));
    values[index] = label.map_or_else(|| format_number(number), String::clone);
    Ok((metric.encode_values(&values)?, number))
}

fn parse_number(text: &str) -> Option<f64> {
    let number = text.trim_matches(' ').parse().ok();
    number.filter(|number: &f64| number.is_finite())
}

/// Returns the text of ECMAScript's `String(number)`, which the TypeScript client reports.
fn format_number(number: f64) -> String {
    ryu_js::Buffer::new().format(number).into()
}

/// Returns the decimal text of a count or a sum.
pub(crate) fn format_total(total: f64) -> String {
    (total as i64).to_string()
}

/// Parses a JSON array of metric definitions, or an object whose `metrics` is one, such as the output
/// of `asterism client-config`.
pub fn parse_metrics(json: impl AsRef<[u8]>) -> Result<Vec<Metric>> {
    #[derive(Deserialize)]
    struct Document {
        metrics: Vec<Metric>,
    }
    let json = json.as_ref();
    let json = json.strip_prefix("\u{feff}".as_bytes()).unwrap_or(json);
    let result = match json.trim_ascii_start().first() {
        Some(b'[') => serde_json::from_slice(json),
        _ => serde_json::from_slice(json).map(|document: Document| document.metrics),
    };
    result.map_err(|error| ClientError::Config(error.to_string()))
}

#[cfg(test)]
mod tests {
    #[test]
    fn number_between_two_shortest_texts_takes_the_even_one_like_ecmascript() {
        assert_eq!(super::format_number(128.1_f32.into()), "128.10000610351562");
    }
}
