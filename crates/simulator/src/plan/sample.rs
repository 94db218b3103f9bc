//! A plaintext sample, reduced to hashes.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};

use crate::workload::Seed;

/// Reports of one metric from some of the fleet's clients. It takes 8 bytes per cell.
#[derive(Clone, Debug)]
pub struct Sample {
    client_hashes: Vec<u64>,
    /// One column of value hashes per attribute.
    columns: Vec<Vec<u64>>,
}

/// The prefixes that have one number of distinct clients in the sample.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct FrequencyClass {
    pub prefix_count: u64,
    pub report_count: u64,
}

/// Frequency classes by their number of distinct clients, from 1.
pub(super) type Spectrum = BTreeMap<usize, FrequencyClass>;

impl Sample {
    /// Creates an empty sample.
    pub fn new(attribute_count: usize) -> Self {
        Self {
            client_hashes: Vec::new(),
            columns: vec![Vec::new(); attribute_count],
        }
    }

    /// Adds a report.
    ///
    /// # Panics
    ///
    /// If `values` does not have one value per attribute.
    pub fn add_report(
        &mut self,
        client_id: impl Hash,
        values: impl ExactSizeIterator<Item = impl AsRef<str>>,
    ) {
        assert_eq!(
            values.len(),
            self.columns.len(),
            "expected one value per attribute"
        );
        self.client_hashes.push(compute_hash(client_id));
        for (column, value) in self.columns.iter_mut().zip(values) {
            column.push(compute_hash(value.as_ref()));
        }
    }

    /// Returns the number of reports.
    pub fn report_count(&self) -> usize {
        self.client_hashes.len()
    }

    pub(super) fn attribute_count(&self) -> usize {
        self.columns.len()
    }

    /// Returns the number of distinct clients.
    pub fn count_clients(&self) -> u64 {
        self.compute_spectrum(&[]).into_keys().sum::<usize>() as u64
    }

    /// Returns the reports in which `attribute` has `value`.
    pub(super) fn select_reports(&self, attribute: usize, value: &str) -> Self {
        let (value_hash, selector) = (compute_hash(value), &self.columns[attribute]);
        let indexes =
            Vec::from_iter((0..selector.len()).filter(|&index| selector[index] == value_hash));
        let select_cells = |column: &Vec<u64>| indexes.iter().map(|&index| column[index]).collect();
        Self {
            client_hashes: select_cells(&self.client_hashes),
            columns: self.columns.iter().map(select_cells).collect(),
        }
    }

    /// Groups the reports by the values of `attributes`, in any order.
    pub(super) fn compute_spectrum(&self, attributes: &[usize]) -> Spectrum {
        let mut reports: Vec<_> = self
            .client_hashes
            .iter()
            .map(|&client| (0, client))
            .collect();
        for &attribute in attributes {
            for ((prefix_hash, _), &value_hash) in reports.iter_mut().zip(&self.columns[attribute])
            {
                *prefix_hash = Seed(*prefix_hash).derive_child(value_hash).0;
            }
        }
        reports.sort_unstable();
        let mut spectrum = Spectrum::new();
        for group in reports.chunk_by(|left, right| left.0 == right.0) {
            let class = spectrum
                .entry(group.chunk_by(PartialEq::eq).count())
                .or_default();
            class.prefix_count += 1;
            class.report_count += group.len() as u64;
        }
        spectrum
    }
}

fn compute_hash(value: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}
