//! The measurements in the CSV file of `submit`.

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
    pub fn read_file(
        path: &Path,
        delimiter: Option<u8>,
        metric: &Metric,
        notations: &mut IdNotations,
    ) -> Result<Self> {
        let file = MeasurementFile::open_for_metric(path, metric, delimiter)?;
        file.require_client_ids()?;
        let mut fields = StringRecord::new();
        let (mut client_ids, mut omitted_count) = (HashSet::new(), 0);
        file.read_rows(|client_id, values| {
            let client_id = client_id.expect("the file has a client_id column");
            notations.check_id(client_id)?;
            metric.encode_values(values)?;
            if metric.mode() == Mode::AllValues || client_ids.insert(client_id.to_owned()) {
                fields.push_field(client_id);
                fields.extend(values);
            } else {
                omitted_count += 1;
            }
            Ok(())
        })?;
        Ok(Self {
            fields,
            column_count: 1 + metric.attributes().len(),
            omitted_count,
        })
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
