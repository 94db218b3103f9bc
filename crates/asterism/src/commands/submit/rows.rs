//! The measurements in the CSV file of `submit`.

use std::path::Path;

use anyhow::Result;
use asterism_client::Measurement;
use asterism_protocol::Metric;
use csv::StringRecord;

use crate::input::MeasurementFile;

/// Validated rows in one buffer. Each row is a client ID followed by one value per attribute.
pub struct Rows {
    fields: StringRecord,
    column_count: usize,
}

impl Rows {
    pub fn read_file(path: &Path, delimiter: Option<u8>, metric: &Metric) -> Result<Self> {
        let file = MeasurementFile::open_for_metric(path, metric, delimiter)?;
        file.require_client_ids()?;
        let mut fields = StringRecord::new();
        file.read_rows(|client_id, values| {
            metric.encode_values(values)?;
            fields.push_field(client_id.expect("the file has a client_id column"));
            fields.extend(values);
            Ok(())
        })?;
        Ok(Self {
            fields,
            column_count: 1 + metric.attributes().len(),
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
