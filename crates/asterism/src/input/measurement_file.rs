//! CSV files of measurements. `plan` and `submit` both read their input through this module, so a
//! file has the same rows and the same errors in both.

use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use asterism_protocol::{MAX_ATTRIBUTE_COUNT, Metric};
use csv::StringRecord;

use super::client_id::{is_summary_label, validate_client_id};
use super::csv_file::{CsvFile, is_blank};
use super::numeric_ids::NumericIds;
use crate::terminal::create_spinner;

const CLIENT_ID_COLUMN: &str = "client_id";

/// A file with one report per row, whose header has been read.
pub struct MeasurementFile {
    csv: CsvFile,
    client_index: Option<usize>,
    attribute_names: Vec<String>,
    attribute_indexes: Vec<usize>,
    numeric_indexes: Vec<usize>,
}

impl MeasurementFile {
    /// Opens `path`. An empty `attribute_names` selects every named column except `client_id`.
    pub fn open(path: &Path, attribute_names: &[&str], delimiter: Option<u8>) -> Result<Self> {
        let expected_columns = [&[CLIENT_ID_COLUMN], attribute_names].concat();
        let csv = CsvFile::open(path, &expected_columns, delimiter)?;
        let client_index = (csv.has_column(CLIENT_ID_COLUMN))
            .then(|| csv.find_column(CLIENT_ID_COLUMN))
            .transpose()?;
        let attribute_names: Vec<String> = if attribute_names.is_empty() {
            // An unnamed column is an empty one, or the row index of a saved data frame.
            (csv.columns().iter().enumerate())
                .filter(|&(index, name)| Some(index) != client_index && !name.is_empty())
                .map(|(_, name)| name.clone())
                .collect()
        } else {
            attribute_names.iter().map(|&name| name.into()).collect()
        };
        ensure!(
            (1..=MAX_ATTRIBUTE_COUNT).contains(&attribute_names.len()),
            "{} has {} attribute columns, expected 1 to {MAX_ATTRIBUTE_COUNT}; --attributes selects them",
            path.display(),
            attribute_names.len()
        );
        let mut names = Vec::from_iter(attribute_names.iter().map(String::as_str));
        names.extend(client_index.map(|_| CLIENT_ID_COLUMN));
        let mut attribute_indexes = csv.find_columns(&names)?;
        attribute_indexes.truncate(attribute_names.len());
        if csv.title_count() > 0 {
            let (location, title_count) = (csv.format_location(), csv.title_count());
            eprintln!(
                "warning: {location}: title lines above this header are skipped: {title_count}"
            );
        }
        Ok(Self {
            csv,
            client_index,
            attribute_names,
            attribute_indexes,
            numeric_indexes: Vec::new(),
        })
    }

    /// Opens `path` for the attributes of `metric`.
    pub fn open_for_metric(path: &Path, metric: &Metric, delimiter: Option<u8>) -> Result<Self> {
        let names = Vec::from_iter(metric.attributes().iter().map(|attribute| &*attribute.name));
        let mut file = Self::open(path, &names, delimiter)?;
        file.numeric_indexes = (metric.attributes().iter().zip(&file.attribute_indexes))
            .filter_map(|(attribute, &index)| attribute.is_numeric().then_some(index))
            .collect();
        Ok(file)
    }

    pub fn attribute_names(&self) -> &[String] {
        &self.attribute_names
    }

    /// Fails unless the file has a `client_id` column.
    pub fn require_client_ids(&self) -> Result<()> {
        self.csv.find_column(CLIENT_ID_COLUMN).map(drop)
    }

    /// Calls `visit_row` with the client ID and the attribute values of each row, and adds the
    /// line to its error. The client ID is `None` if the file has no such column.
    pub fn read_rows(
        mut self,
        mut visit_row: impl FnMut(Option<&str>, &[&str]) -> Result<()>,
    ) -> Result<()> {
        let spinner = create_spinner("{human_pos} rows read");
        let mut has_warned = false;
        let mut row_count = 0;
        // The index and location of the first row that has the form of a summary row.
        let mut summary_row = None;
        let mut numeric_ids = NumericIds::default();
        let mut period_uses = vec![PeriodUse::default(); self.numeric_indexes.len()];
        while self.csv.advance_record()? {
            let (csv, record) = (&self.csv, self.csv.record());
            for (&index, period_use) in self.numeric_indexes.iter().zip(&mut period_uses) {
                period_use.record_number(&record[index], csv);
            }
            let client_id = self.client_index.map(|index| record[index].trim());
            let values: Vec<_> = (self.attribute_indexes.iter())
                .map(|&index| &record[index])
                .collect();
            let mut handle_row = || {
                self.check_byte_order_mark()?;
                if let Some(client_id) = client_id {
                    validate_client_id(client_id, &values)?;
                    numeric_ids.check_id(client_id)?;
                }
                visit_row(client_id, &values)
            };
            handle_row().with_context(|| csv.format_location())?;
            if summary_row.is_none() && has_summary_form(record) {
                summary_row = Some((row_count, csv.format_location()));
            }
            let is_padded_text = |&index: &usize| {
                record[index].trim() != &record[index] && !self.numeric_indexes.contains(&index)
            };
            if !has_warned && self.attribute_indexes.iter().any(is_padded_text) {
                has_warned = true;
                let location = csv.format_location();
                spinner.suspend(|| {
                    eprintln!(
                        "warning: {location}: spaces around a value count as part of the value"
                    )
                });
            }
            row_count += 1;
            spinner.inc(1);
        }
        // Spreadsheets avoid the comma as a delimiter in the locales where a period groups thousands.
        if self.csv.delimiter() != b',' {
            period_uses
                .iter()
                .try_for_each(PeriodUse::check_unambiguous)?;
        }
        // Outside the client_id column a label can be a real value, as it is in any earlier row.
        if let Some((_, location)) = summary_row.filter(|&(index, _)| index + 1 == row_count) {
            bail!("{location}: delete this summary row, or move it up if it is a report");
        }
        ensure!(
            row_count > 0,
            "{} has no row below its header",
            self.csv.path().display()
        );
        Ok(())
    }

    /// Checks the client ID of the current record, and its first field if that is an attribute.
    fn check_byte_order_mark(&self) -> Result<()> {
        let first_index = self.attribute_indexes.contains(&0).then_some(0);
        for index in self.client_index.into_iter().chain(first_index) {
            ensure!(
                !(self.csv.record()[index].trim_start()).starts_with('\u{feff}'),
                "{} starts with a byte order mark, as after concatenating files; remove it",
                self.csv.columns()[index]
            );
        }
        Ok(())
    }
}

/// What the numbers of one column show about the meaning of a period.
#[derive(Clone, Default)]
struct PeriodUse {
    /// The first number whose period may group thousands, and its location.
    ambiguous_number: Option<(String, String)>,
    has_decimal_point: bool,
}

impl PeriodUse {
    fn record_number(&mut self, number: &str, csv: &CsvFile) {
        if !may_group_thousands(number) {
            // Semicolons show a locale with a decimal comma, where such a cell is text.
            self.has_decimal_point |= number.contains('.') && csv.delimiter() != b';';
        } else if self.ambiguous_number.is_none() {
            self.ambiguous_number = Some((number.to_owned(), csv.format_location()));
        }
    }

    fn check_unambiguous(&self) -> Result<()> {
        match &self.ambiguous_number {
            Some((number, location)) if !self.has_decimal_point => bail!(
                "{location}: {number:?} is ambiguous, because its period may group thousands; \
                 remove thousands separators, or use commas as delimiters"
            ),
            _ => Ok(()),
        }
    }
}

fn may_group_thousands(number: &str) -> bool {
    let parts = number.trim().trim_start_matches(['-', '+']).split_once('.');
    parts.is_some_and(|(integer, fraction)| {
        matches!(integer.parse(), Ok(1..=999u16))
            && fraction.len() == 3
            && fraction.parse::<u16>().is_ok()
    })
}

/// Returns whether `record` is a summary label followed by numbers only.
fn has_summary_form(record: &StringRecord) -> bool {
    let mut cells = record.iter().filter(|cell| !is_blank(cell));
    cells.next().is_some_and(is_summary_label)
        && cells.all(|cell| !cell.contains(char::is_alphabetic))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count_rows(attributes: &str, contents: &str) -> Result<usize> {
        let directory = tempfile::tempdir()?;
        let [metrics_path, path] = ["m.toml", "rows.csv"].map(|name| directory.path().join(name));
        std::fs::write(
            &metrics_path,
            format!("[[metric]]\nname = 'm'\nattributes = [{attributes}]"),
        )?;
        std::fs::write(&path, contents)?;
        let metrics = crate::input::read_metrics(&metrics_path)?.metrics;
        let mut row_count = 0;
        MeasurementFile::open_for_metric(&path, &metrics[0], None)?.read_rows(|_, _| {
            row_count += 1;
            Ok(())
        })?;
        Ok(row_count)
    }

    #[test]
    fn period_that_may_group_thousands_is_refused_unless_its_column_has_a_decimal_point() {
        let attribute =
            "{ name = 'ms', buckets = { scale = 'exponential', min = 0, max = 100, step = 50 } }";
        for delimiter in ['\t', '|'] {
            let contents = format!("client_id{delimiter}ms\n1{delimiter}870\n2{delimiter}12.500\n");
            let message = count_rows(attribute, &contents).unwrap_err().to_string();
            assert!(
                message.contains("line 3: \"12.500\" is ambiguous"),
                "{message}"
            );
            let contents = format!("{contents}3{delimiter}0.125\n");
            assert_eq!(count_rows(attribute, &contents).unwrap(), 3);
        }
    }

    #[test]
    fn summary_rows_and_notes_are_refused() {
        for (body, line_number) in [
            ("ann,5\nbob,5\nGesamtergebnis,10\n", 4),
            ("1,5\nExported in 2026,\n", 3),
            ("1,5\n1 Ergebnis,5\n2,5\n", 3),
            ("1,5\nTotal 1,5\n2,5\n", 3),
            ("ann,5\nann Total,5\nbob,5\n", 3),
            ("ann,5\nSum:,5\nbob,5\n", 3),
            ("-----,----\n1,5\n", 2),
            ("Source: warehouse,\n1,5\n", 2),
        ] {
            let result = count_rows("{ name = 'tabs' }", &format!("client_id,tabs\n{body}"));
            let expected = format!("line {line_number}: client_id");
            assert!(
                (result.as_ref()).is_err_and(|error| format!("{error:#}").contains(&expected)),
                "{body:?}: {result:?}"
            );
        }
    }

    #[test]
    fn marker_of_a_missing_value_is_no_client() {
        let markers = r"\N NULL null (null) NA N/A #N/A <NA> nan None <nil> undefined #REF! - ?";
        for marker in markers.split(' ') {
            let message = format!(
                "{:#}",
                count_rows_of_ids(&["u1", marker, "u2"]).unwrap_err()
            );
            assert!(message.contains("line 3: client_id"), "{message}");
            assert!(message.contains("marks a missing value"), "{message}");
        }
    }

    #[test]
    fn every_other_well_formed_row_is_a_report_at_any_position() {
        let rows = String::from_iter((1..=10).map(|index| format!("{index},5\n")));
        for row in [
            "Ann,",
            "Ann Lee,5",
            "Wai Sum,5",
            "N,5",
            "nancy,NULL",
            "#7,5",
            "Everyone,50",
        ] {
            for body in [format!("{row}\n{rows}"), format!("{rows}{row}\n")] {
                let result = count_rows("{ name = 'tabs' }", &format!("client_id,tabs\n{body}"));
                assert_eq!(result.unwrap(), 11, "{row}");
            }
        }
    }

    #[test]
    fn client_id_with_a_byte_order_mark_is_refused() {
        for client_id in ["\u{feff}a1", "\u{feff}\"a1\""] {
            let error = count_rows_of_ids(&["a1", client_id]).unwrap_err();
            assert!(
                format!("{error:#}").contains("line 3: client_id starts with a byte order mark")
            );
        }
    }

    #[test]
    fn first_value_with_a_byte_order_mark_is_refused() {
        let error =
            count_rows("{ name = 'tabs' }", "tabs,client_id\n5,1\n\u{feff}5,2\n").unwrap_err();
        assert!(format!("{error:#}").contains("line 3: tabs starts with a byte order mark"));
    }

    fn count_rows_of_ids(client_ids: &[&str]) -> Result<usize> {
        let rows = String::from_iter(client_ids.iter().map(|id| format!("{id};5\n")));
        count_rows("{ name = 'tabs' }", &format!("client_id;tabs\n{rows}"))
    }

    #[test]
    fn client_ids_that_were_rewritten_as_numbers_are_refused() {
        for (client_ids, cause) in [
            (["1000", "1000.0"], "another notation"),
            (["-7,00", "-7"], "another notation"),
            (["1000.0", "1000.000"], "another notation"),
            (["1000.0", "1000,0"], "another notation"),
            (["007", "7"], "another notation"),
            (["100000", "1e+05"], "another notation"),
            (["12345678", "1.2345678E7"], "another notation"),
            (["1", "1.23457E+15"], "lost digits"),
            (["1", "1,23457E+11"], "lost digits"),
            (["1", "1E+15"], "lost digits"),
            (["1", "1.00001e+06"], "lost digits"),
            (["1", "-1.2345678901234568e+18"], "lost digits"),
            (["1", "9007199254740992.0"], "lost digits"),
        ] {
            let result = count_rows_of_ids(&client_ids).map_err(|error| format!("{error:#}"));
            assert!(
                (result.as_ref()).is_err_and(|message| {
                    message.contains("line 3: client_id") && message.contains(cause)
                }),
                "{client_ids:?}: {result:?}"
            );
        }
    }

    #[test]
    fn unambiguous_client_ids_may_resemble_numbers() {
        for client_ids in [
            ["12e4", "120000", "1e15", "1E99"],
            ["1000.0", "1001.0", "1000.0", "1002"],
            ["1.0", "1.1", "1.10", "10.0.0.1"],
            ["99999", "1e+05", "100001", "1.2e+07"],
            ["1", "1.000", "007", "007"],
            ["0012.3e45", "x1E+15", "1E+15x", "é+1.0"],
            ["9007199254740992", "9007199254740993", "0", "0e00"],
            [
                "12345678901234567890.1",
                "12345678901234567890.2",
                "1.",
                "1",
            ],
        ] {
            assert_eq!(count_rows_of_ids(&client_ids).unwrap(), 4);
        }
    }

    #[test]
    fn one_column_does_not_fill_two_attributes() {
        let attributes = "{ name = 'v1_1' }, { name = 'v11' }";
        assert_eq!(
            count_rows(attributes, "client_id,v11,v1_1\n1,a,b\n").unwrap(),
            1
        );
        for (header, missing_name) in [("v1_1", "v11"), ("v11", "v1_1")] {
            let error = count_rows(attributes, &format!("client_id,{header}\n1,a\n")).unwrap_err();
            assert!(
                error
                    .to_string()
                    .contains(&format!("no column {missing_name:?}")),
                "{error}"
            );
        }
        let contents = "client_id,v1_1,v11\n1,a,b\nclient_id,v11,v1_1\n2,b,a\n";
        let error = count_rows(attributes, contents).unwrap_err();
        assert!(error.to_string().contains("line 3"), "{error}");
    }
}
