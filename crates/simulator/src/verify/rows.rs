//! Compares the published rows of one metric with the model.

use std::fmt;
use std::ops::RangeInclusive;

use foldhash::HashSet;

use crate::model::{Counts, PrefixCounts};
use crate::result_reader::Row;
use crate::workload::{Prefix, Schema};

const MAX_EXAMPLE_COUNT: usize = 20;

/// Differences between the cluster and the model.
#[derive(Debug, Default)]
pub(super) struct Differences {
    pub count: u64,
    pub examples: Vec<String>,
    /// True if a difference cannot be explained by reports that are still in the pipeline.
    pub is_permanent: bool,
}

impl Differences {
    pub fn add(&mut self, is_permanent: bool, describe: impl FnOnce() -> String) {
        self.count += 1;
        self.is_permanent |= is_permanent;
        if self.examples.len() < MAX_EXAMPLE_COUNT {
            self.examples.push(describe());
        }
    }

    pub fn merge(&mut self, other: Self, context: &str) {
        self.count += other.count;
        self.is_permanent |= other.is_permanent;
        self.examples.extend(
            other
                .examples
                .iter()
                .map(|example| format!("{context}: {example}")),
        );
        self.examples.truncate(MAX_EXAMPLE_COUNT);
    }
}

/// Everything that determines the rows of one metric.
pub(super) struct ExpectedRows<'a> {
    pub schema: &'a Schema,
    pub metric_index: usize,
    /// What the run added.
    pub model: &'a PrefixCounts,
    /// The rows that were published before the run.
    pub earlier_rows: &'a PrefixCounts,
    /// True if other prefixes may have had earlier clients, which nobody can count.
    pub has_earlier_sealed_layers: bool,
}

#[derive(Debug, Default)]
pub(super) struct Comparison {
    pub row_count: u64,
    /// Rows that could only be checked against bounds.
    pub bounded_row_count: u64,
    pub sealed_tag_count: u64,
    /// The sum of `reports` over the rows at depth 1.
    pub outer_report_count: u64,
    pub differences: Differences,
}

struct Bounds {
    clients: RangeInclusive<u64>,
    reports: RangeInclusive<u64>,
}

impl ExpectedRows<'_> {
    pub fn compare_rows(&self, rows: &[Row]) -> Comparison {
        let mut comparison = Comparison {
            row_count: rows.len() as u64,
            sealed_tag_count: self.count_sealed_tags(),
            ..Comparison::default()
        };
        let differences = &mut comparison.differences;
        let mut published_prefixes = HashSet::default();
        for Row {
            values,
            clients,
            reports,
        } in rows
        {
            let describe = |problem: &dyn fmt::Display| {
                format!("{values:?} has {clients} clients and {reports} reports, {problem}")
            };
            if values.len() == 1 {
                comparison.outer_report_count += reports;
            }
            let Some(prefix) = self.schema.parse_prefix(self.metric_index, values) else {
                if !self.has_earlier_sealed_layers {
                    differences.add(true, || describe(&"but no client reported it"));
                }
                comparison.bounded_row_count += u64::from(self.has_earlier_sealed_layers);
                continue;
            };
            let bounds = self.get_bounds(prefix);
            comparison.bounded_row_count += u64::from(!bounds.is_exact());
            if !published_prefixes.insert(prefix) {
                differences.add(true, || describe(&"in a second row with the same values"));
            } else if *clients < self.threshold() {
                differences.add(true, || describe(&"which is below the threshold"));
            } else if !bounds.clients.contains(clients) || !bounds.reports.contains(reports) {
                let is_too_high = clients > bounds.clients.end() || reports > bounds.reports.end();
                differences.add(is_too_high, || describe(&bounds));
            }
        }
        let new_prefixes = self.model.iter().filter_map(|(prefix, counts)| {
            (counts.clients >= self.threshold() && !self.earlier_rows.contains_key(prefix))
                .then_some(prefix)
        });
        for &prefix in new_prefixes.chain(self.earlier_rows.keys()) {
            if !published_prefixes.contains(&prefix) {
                differences.add(false, || {
                    format!(
                        "{:?} is missing, {}",
                        self.schema.format_prefix(prefix),
                        self.get_bounds(prefix)
                    )
                });
            }
        }
        comparison
    }

    fn count_sealed_tags(&self) -> u64 {
        let is_revealed = |prefix| self.model[&prefix].clients >= self.threshold();
        let sealed = self.model.iter().filter(|(prefix, counts)| {
            counts.clients < self.threshold()
                && self.schema.get_parent(**prefix).is_none_or(is_revealed)
        });
        sealed.count() as u64
    }

    fn threshold(&self) -> u64 {
        self.schema.metrics[self.metric_index].threshold().into()
    }

    fn get_bounds(&self, prefix: Prefix) -> Bounds {
        let Counts {
            mut clients,
            mut reports,
        } = self.model.get(&prefix).copied().unwrap_or_default();
        if let Some(earlier) = self.earlier_rows.get(&prefix) {
            clients += earlier.clients;
            reports += earlier.reports;
        } else if self.has_earlier_sealed_layers {
            return Bounds {
                clients: clients..=clients + self.threshold() - 1,
                reports: reports..=u64::MAX,
            };
        }
        Bounds {
            clients: clients..=clients,
            reports: reports..=reports,
        }
    }
}

impl Bounds {
    fn is_exact(&self) -> bool {
        self.clients.start() == self.clients.end()
    }
}

impl fmt::Display for Bounds {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (clients, reports) = (self.clients.start(), self.reports.start());
        if self.is_exact() {
            return write!(
                formatter,
                "expected {clients} clients and {reports} reports"
            );
        }
        write!(
            formatter,
            "expected {clients} to {} clients and at least {reports} reports",
            self.clients.end()
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::WorkloadKind;

    /// Values separated by slashes, clients and reports.
    type Table<'a> = &'a [(&'a str, u64, u64)];

    const MODEL: Table = &[("1", 99, 120), ("1/v140", 50, 70), ("1/v139", 49, 50)];

    fn compare_tables(earlier: Table, published: Table) -> Comparison {
        let schema = WorkloadKind::Deep.get_schema(false);
        let create_rows = |table: Table| -> Vec<Row> {
            let split_values = |values: &str| values.split('/').map(str::to_owned).collect();
            table
                .iter()
                .map(|&(values, clients, reports)| Row {
                    values: split_values(values),
                    clients,
                    reports,
                })
                .collect()
        };
        let create_counts =
            |table| super::super::baseline::index_rows(schema, 0, &create_rows(table));
        let expected = ExpectedRows {
            schema,
            metric_index: 0,
            model: &create_counts(MODEL),
            earlier_rows: &create_counts(earlier),
            has_earlier_sealed_layers: !earlier.is_empty(),
        };
        expected.compare_rows(&create_rows(published))
    }

    #[test]
    fn rows_at_or_above_the_threshold_match() {
        let comparison = compare_tables(&[], &MODEL[..2]);
        assert_eq!(comparison.differences.count, 0);
        assert_eq!(comparison.sealed_tag_count, 1);
        assert_eq!(
            (comparison.bounded_row_count, comparison.outer_report_count),
            (0, 120)
        );
    }

    #[test]
    fn each_kind_of_difference_is_found() {
        let cases: [(Table, bool); 9] = [
            (&[MODEL[0]], false),
            (&[("1", 98, 120), MODEL[1]], false),
            (&[("1", 99, 119), MODEL[1]], false),
            (&[("1", 100, 120), MODEL[1]], true),
            (&[("1", 99, 121), MODEL[1]], true),
            (MODEL, true),
            (&[MODEL[0], MODEL[1], MODEL[1]], true),
            (&[MODEL[0], MODEL[1], ("2", 50, 50)], true),
            (&[MODEL[0], MODEL[1], ("unknown", 50, 50)], true),
        ];
        for (published, is_permanent) in cases {
            let differences = compare_tables(&[], published).differences;
            assert_eq!(
                (differences.count, differences.is_permanent),
                (1, is_permanent),
                "{published:?}"
            );
        }
    }

    #[test]
    fn earlier_rows_are_exact_and_earlier_sealed_prefixes_are_bounded() {
        let earlier = [("1", 60, 60)];
        let comparison = compare_tables(
            &earlier,
            &[("1", 159, 180), ("1/v140", 99, 119), ("1/v139", 50, 51)],
        );
        assert_eq!(
            (comparison.differences.count, comparison.bounded_row_count),
            (0, 2)
        );
        let comparison = compare_tables(&earlier, &[("1", 160, 180), ("1/v140", 100, 120)]);
        assert_eq!(comparison.differences.count, 2);
    }
}
