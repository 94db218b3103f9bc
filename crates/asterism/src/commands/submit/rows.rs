//! The measurements in the CSV file of `submit`.

use std::cell::OnceCell;
use std::collections::HashSet;
use std::path::Path;

use anyhow::Result;
use asterism_client::Measurement;
use asterism_protocol::{Metric, Mode};
use csv::StringRecord;

use super::notations::IdNotations;
use crate::input::MeasurementFile;

/// Validated rows in one buffer. Each row is a client ID followed by one value per attribute.
pub struct Rows {
    fields: StringRecord,
    column_count: usize,
    /// The rows that follow their client's first one, if the metric takes one value per client.
    pub omitted_count: usize,
}

impl Rows {
    /// Also returns the first error of a plausibility check, which must not block a resumption.
    pub fn read_file(
        path: &Path,
        delimiter: Option<u8>,
        metric: &Metric,
        notations: &mut IdNotations,
    ) -> Result<(Self, Option<anyhow::Error>)> {
        let file = MeasurementFile::open_for_metric(path, metric, delimiter)?;
        file.require_client_ids()?;
        let mut fields = StringRecord::new();
        let first_error = OnceCell::new();
        let defer_error = |result: Result<()>| {
            if let Err(error) = result {
                first_error.get_or_init(|| error);
            }
            Ok(())
        };
        let check_id = |client_id: &str| notations.check_id(client_id);
        let result = file.read_rows_with_handler(defer_error, check_id, |client_id, values| {
            metric.encode_values(values)?;
            let client_id = client_id.expect("the file has a client_id column");
            fields.push_field(client_id);
            fields.extend(values);
            Ok(())
        });
        if let Err(error) = result {
            return Err(first_error.into_inner().unwrap_or(error));
        }
        let rows = Self {
            fields,
            column_count: 1 + metric.attributes().len(),
            omitted_count: 0,
        };
        Ok((rows, first_error.into_inner()))
    }

    /// Keeps only each client's first row if `metric` takes one value per client. Returns the
    /// original rows if that has removed any.
    pub fn omit_later_rows(&mut self, metric: &Metric) -> Option<Self> {
        if metric.mode() == Mode::AllValues {
            return None;
        }
        let mut client_ids = HashSet::new();
        let first_indexes = Vec::from_iter(
            (0..self.len())
                .filter(|index| client_ids.insert(&self.fields[index * self.column_count])),
        );
        let omitted_count = self.len() - first_indexes.len();
        let first_rows = (omitted_count > 0).then(|| Self {
            fields: first_indexes
                .iter()
                .flat_map(|&index| self.get_fields(index))
                .collect(),
            column_count: self.column_count,
            omitted_count,
        })?;
        Some(std::mem::replace(self, first_rows))
    }

    pub fn len(&self) -> usize {
        self.fields.len() / self.column_count
    }

    /// Returns the fields of all rows.
    pub fn iterate_fields(&self) -> impl Iterator<Item = &str> {
        self.fields.iter()
    }

    fn get_fields(&self, row_index: usize) -> impl Iterator<Item = &str> {
        (0..self.column_count).map(move |index| &self.fields[row_index * self.column_count + index])
    }

    pub fn get_measurement(&self, row_index: usize) -> Measurement {
        let mut fields = self.get_fields(row_index).map(str::to_owned);
        Measurement {
            client_id: fields.next().expect("a row starts with its client ID"),
            values: fields.collect(),
        }
    }
}
