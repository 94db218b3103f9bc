//! The TOML file of metric definitions and their annotations.

use std::collections::{BTreeSet, HashMap};
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use asterism_cluster_api::MetricAnnotations;
use asterism_protocol::{Aggregate, Attribute, DEFAULT_THRESHOLD, Metric, Mode};
use asterism_query::documents::MetricList;
use chrono::DateTime;
use serde::{Deserialize, Deserializer};
use toml::{Spanned, Table, Value};

use super::attribute_sets::{AttributeEntry, AttributeSets};
use super::toml_file::{parse_toml, read_text};

/// Reads the `[[metric]]` tables of `path`. Each metric gets an entry in `annotations`.
pub fn read_metrics(path: &Path) -> Result<MetricList> {
    let text = read_text(path)?;
    let path = path.display();
    let MetricsFile {
        tables,
        attribute_sets,
    } = parse_toml(&text).with_context(|| format!("{path} is invalid"))?;
    ensure!(!tables.is_empty(), "{path} has no [[metric]] table");
    let find_line = |offset: usize| text[..offset].matches('\n').count() + 1;
    let (mut list, mut offsets) = (MetricList::default(), HashMap::new());
    for table in tables {
        let (offset, name) = (table.span().start, table.get_ref().name.clone());
        if let Some(first_offset) = offsets.insert(name.to_ascii_lowercase(), offset) {
            let [first_line, line] = [first_offset, offset].map(find_line);
            bail!(
                "{path} defines metric {name:?} more than once, at line {first_line} and at line {line}"
            );
        }
        let (metric, annotations) = table
            .into_inner()
            .into_metric(&attribute_sets)
            .with_context(|| {
                format!(
                    "{path} is invalid at line {}, in metric {name:?}",
                    find_line(offset)
                )
            })?;
        list.metrics.push(metric);
        list.annotations.insert(name, annotations);
    }
    Ok(list)
}

/// Returns a file with one line for each of `metrics`, and one for each distinct attribute.
pub fn format_metrics(metrics: &[Metric]) -> Result<String> {
    let (mut text, mut attributes) = (String::from("metric = [\n"), Vec::new());
    for metric in metrics {
        let set_names = metric.attributes().iter().map(|attribute| {
            if !attributes.contains(&attribute) {
                attributes.push(attribute);
            }
            format_set_name(&attributes, attribute)
        });
        let mut table = Table::try_from(metric)?;
        table["attributes"] = Vec::from_iter(set_names).into();
        text += &format!("  {},\n", Value::Table(table));
    }
    text += "]\n\n[attribute_sets]\n";
    for attribute in &attributes {
        let name = Value::from(format_set_name(&attributes, attribute));
        text += &format!("{name} = [{}]\n", Value::try_from(attribute)?);
    }
    Ok(text)
}

/// Numbers the attributes that have the name of an earlier one. No attribute name contains `#`.
fn format_set_name(attributes: &[&Attribute], attribute: &Attribute) -> String {
    let earlier = attributes.iter().take_while(|&&other| other != attribute);
    match earlier.filter(|other| other.name == attribute.name).count() {
        0 => attribute.name.clone(),
        count => format!("{}#{}", attribute.name, count + 1),
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct MetricsFile {
    #[serde(default, rename = "metric", alias = "metrics")]
    tables: Vec<Spanned<MetricTable>>,
    #[serde(default)]
    attribute_sets: AttributeSets,
}

/// Repeats the fields of [`Metric`], because `#[serde(flatten)]` loses the line of an error.
#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "a metric definition")]
struct MetricTable {
    name: String,
    threshold: Option<u16>,
    #[serde(default)]
    mode: Mode,
    schedule: Option<String>,
    aggregate: Option<Aggregate>,
    #[serde(default)]
    compact: bool,
    attributes: Vec<AttributeEntry>,
    #[serde(default)]
    description: String,
    #[serde(default)]
    owner: String,
    #[serde(default, deserialize_with = "parse_expiry_ms")]
    expires: Option<u64>,
    #[serde(default)]
    constant_attributes: BTreeSet<String>,
    #[serde(default)]
    integer_attributes: BTreeSet<String>,
    supersedes: Option<String>,
    population: Option<String>,
}

impl MetricTable {
    fn into_metric(self, sets: &AttributeSets) -> Result<(Metric, MetricAnnotations)> {
        let threshold = self.threshold.unwrap_or(DEFAULT_THRESHOLD);
        let attributes = sets.expand_entries(&self.attributes)?;
        let mut metric = Metric::new(self.name, threshold, attributes)?.with_mode(self.mode)?;
        if let Some(schedule) = self.schedule {
            metric = metric.with_schedule(schedule)?;
        }
        if let Some(aggregate) = self.aggregate {
            metric = metric.with_aggregate(aggregate)?;
            validate_total_attribute(&metric, aggregate)?;
        }
        if self.compact {
            metric = metric.with_compact_layout()?;
        }
        let annotations = MetricAnnotations {
            description: self.description.trim().replace("\r\n", "\n"),
            owner: self.owner,
            expires_ms: self.expires,
            constant_attributes: self.constant_attributes,
            integer_attributes: self.integer_attributes,
            supersedes: self.supersedes,
            population: self.population,
        };
        annotations
            .validate_fields(&metric)
            .map_err(anyhow::Error::msg)?;
        Ok((metric, annotations))
    }
}

/// Refuses an enumeration that can hold no total. Clients would refuse each call, or silently report
/// each total as the `fallback`.
fn validate_total_attribute(metric: &Metric, aggregate: Aggregate) -> Result<()> {
    let attribute = metric.attributes().last().expect("a metric has attributes");
    let is_number = |label: &String| label.parse().is_ok_and(f64::is_finite);
    let can_hold_total =
        (attribute.values.as_ref()).is_none_or(|labels| labels.iter().any(is_number));
    ensure!(
        aggregate == Aggregate::Last || can_hold_total,
        "the last attribute holds the total of aggregate {:?}, but none of the values of {:?} is a \
         number; end attributes with one such as {{ name = \"total\", boundaries = [1, 5, 20] }}",
        aggregate.as_str(),
        attribute.name
    );
    Ok(())
}

/// Reads an RFC 3339 time, or a date as its start in UTC. Either may be quoted.
fn parse_expiry_ms<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<u64>, D::Error> {
    let text = match Value::deserialize(deserializer)? {
        Value::String(text) => text,
        Value::Datetime(time) => time.to_string(),
        other => other.to_string(),
    };
    let time = DateTime::parse_from_rfc3339(&text)
        .or_else(|_| DateTime::parse_from_rfc3339(&format!("{text}T00:00:00Z")))
        .map_err(|_| {
            serde::de::Error::custom(format!(
                "expires is {text:?}, expected a date such as 2030-06-30 or a time such as \
                 2030-06-30T12:00:00Z"
            ))
        })?;
    Ok(Some(time.timestamp_millis().max(0) as u64))
}

#[cfg(test)]
mod tests {
    use asterism_simulator::WorkloadKind;

    use super::*;

    fn parse_metrics(text: &str) -> Result<Vec<Metric>, String> {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, text).unwrap();
        (read_metrics(file.path()).map(|list| list.metrics)).map_err(|error| format!("{error:#}"))
    }

    #[test]
    fn attribute_set_gives_the_digest_of_its_expansion() {
        let (channel, locale) = (
            "{ name = 'channel', values = ['beta'] }",
            "{ name = 'locale' }",
        );
        let shared = format!(
            "metric = [{{ name = 'm', attributes = [{{ name = 'a' }}, 'common'] }}]\n\
             [attribute_sets]\ncommon = ['build', {locale}]\nbuild = [{channel}]"
        );
        let expanded =
            format!("[[metric]]\nname = 'm'\nattributes = [{{ name = 'a' }}, {channel}, {locale}]");
        assert_eq!(
            parse_metrics(&shared).unwrap(),
            parse_metrics(&expanded).unwrap()
        );
    }

    #[test]
    fn catalog_takes_under_400_lines_and_keeps_its_definitions() {
        let mut metrics = WorkloadKind::Catalog.get_metrics();
        // Its attributes have the names of those of the catalog, and other definitions.
        metrics.push(WorkloadKind::Deep.get_metrics().remove(0));
        let text = format_metrics(&metrics).unwrap();
        assert!(text.lines().count() < 400);
        assert_eq!(parse_metrics(&text).unwrap(), metrics);
    }

    #[test]
    fn invalid_attribute_set_is_refused_with_its_cause() {
        for (sets, expected) in [
            ("", "no entry \"a\""),
            ("a = ['b']\nb = ['a']", "\"a\" contains itself"),
            ("a = []", "has 0 attributes"),
            ("a = [{ name = 'x', valeus = [] }]", "line 3,"),
            ("a = [7]", "expected an attribute, or the name"),
        ] {
            let text = format!(
                "metric = [{{ name = 'm', attributes = ['a'] }}]\n[attribute_sets]\n{sets}"
            );
            let message = parse_metrics(&text).unwrap_err();
            assert!(message.contains(expected), "{message}");
        }
    }

    #[test]
    fn aggregate_is_refused_if_its_last_attribute_can_hold_no_total() {
        let parse_aggregate = |aggregate: &str, labels: &str| {
            parse_metrics(&format!(
                "[[metric]]\nname = 'm'\naggregate = '{aggregate}'\nattributes = [\n\
                 {{ name = 'count', boundaries = [1, 5] }},\n\
                 {{ name = 'engine', values = [{labels}, 'other'], fallback = 'other' }}]"
            ))
        };
        for aggregate in ["count", "sum", "max"] {
            let message = parse_aggregate(aggregate, "'maps', 'inf'").unwrap_err();
            let expected = "none of the values of \"engine\" is a number";
            assert!(message.contains(expected), "{message}");
            parse_aggregate(aggregate, "'0', '1'").unwrap();
        }
        parse_aggregate("last", "'maps'").unwrap();
    }

    #[test]
    fn error_in_third_table_cites_its_line() {
        let build_table = |name: &str, line: &str| {
            format!("[[metric]]\nname = '{name}'\nattributes = [{{ name = 'a' }}]\n{line}\n")
        };
        for (name, line, expected) in [
            ("c", "threshold = 1", "line 9,"),
            ("c d", "", "line 9,"),
            ("c", "treshold = 50", "line 12,"),
            ("c", "threshold = '50'", "line 12,"),
            ("c", "expires = '01/02/2030'", "line 12,"),
            ("c", "expires = 2030-01-02T03:04:05", "line 12,"),
            ("c", &format!("owner = '{:257}'", ""), "owner has 257 bytes"),
            (
                "c",
                "constant_attributes = ['b']",
                "constant_attributes has \"b\"",
            ),
            (
                "c",
                "integer_attributes = ['a']",
                "expected an attribute with buckets",
            ),
            ("B", "", "at line 5 and at line 9"),
        ] {
            let text = build_table("a", "") + &build_table("b", "") + &build_table(name, line);
            let message = parse_metrics(&text).unwrap_err();
            assert!(message.contains(expected), "{message}");
        }
    }
}
