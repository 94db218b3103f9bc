//! CSV files as spreadsheets and people save them.
//!
//! The delimiter and the header line are detected, column names are normalized, and empty rows and
//! repeated headers are skipped. Values are exact, unless the header itself is padded with spaces.

mod header;
mod validator;

use std::io::{Cursor, Read};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use asterism_deployment::escape_control_characters;
use csv::{ErrorKind, Reader, ReaderBuilder, StringRecord};

use self::header::Header;
use self::validator::RowValidator;
use crate::terminal::format_list;

const DELIMITERS: [u8; 4] = *b",;\t|";
const SAMPLE_SIZE_BYTES: u64 = 1 << 20;

/// A CSV file whose header has been read.
pub struct CsvFile {
    path: PathBuf,
    reader: Reader<Box<dyn Read + Send>>,
    columns: Vec<String>,
    delimiter: u8,
    is_padded: bool,
    record: StringRecord,
}

impl CsvFile {
    /// Opens `path`. The header is the first row with the most `expected_columns`, preferably one
    /// with at least the usual number of cells.
    pub fn open(path: &Path, expected_columns: &[&str], delimiter: Option<u8>) -> Result<Self> {
        let mut text = super::open_text(path)?;
        let mut sample = Vec::new();
        (text
            .by_ref()
            .take(SAMPLE_SIZE_BYTES)
            .read_to_end(&mut sample))
        .with_context(|| format!("cannot read {}", path.display()))?;
        let delimiters = if delimiter.is_some() {
            delimiter.as_slice()
        } else {
            &DELIMITERS
        };
        // `max_by_key` returns the last maximum, so the order is reversed to prefer the comma.
        let header = (delimiters.iter().rev())
            .filter_map(|&delimiter| Header::find(&sample, delimiter, expected_columns))
            .max_by_key(|header| header.score);
        let delimiter = (header.as_ref()).map_or(delimiters[0], |header| header.delimiter);
        let text = RowValidator::new(Cursor::new(sample).chain(text), delimiter);
        let text: Box<dyn Read + Send> = Box::new(text);
        let mut reader = create_reader(text, delimiter);
        // Without a header the first row is still read, because its size may be the cause.
        let header_index = header.as_ref().map_or(0, |header| header.row_index);
        let header_record = reader.byte_records().nth(header_index).transpose();
        header_record.with_context(|| format!("cannot read {}", path.display()))?;
        let header = header
            .with_context(|| format!("{} is empty, expected a header line", path.display()))?;
        Ok(Self {
            path: path.to_owned(),
            reader,
            delimiter,
            columns: header
                .cells
                .iter()
                .map(|cell| normalize_name(cell))
                .collect(),
            is_padded: header.cells.iter().any(|cell| cell.trim() != cell),
            record: StringRecord::new(),
        })
    }

    pub fn delimiter(&self) -> u8 {
        self.delimiter
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// The current data row, which has one field per column.
    pub fn record(&self) -> &StringRecord {
        &self.record
    }

    /// The column names in lower case, with underscores between words.
    pub fn columns(&self) -> &[String] {
        &self.columns
    }

    /// Returns whether any column matches `name`, ignoring case and punctuation.
    pub fn has_column(&self, name: &str) -> bool {
        self.columns
            .iter()
            .any(|column| fold_name(column) == fold_name(name))
    }

    /// Returns the index of the one column that matches `name`, ignoring case and punctuation.
    pub fn find_column(&self, name: &str) -> Result<usize> {
        for convert_name in [normalize_name, fold_name] {
            let mut indexes = (0..self.columns.len())
                .filter(|&index| convert_name(&self.columns[index]) == convert_name(name));
            if let Some(index) = indexes.next() {
                ensure!(
                    indexes.next().is_none(),
                    "{} has more than one column {name:?}",
                    self.path.display()
                );
                return Ok(index);
            }
        }
        let columns: String = format_list(self.columns()).chars().take(400).collect();
        bail!(
            "{} has no column {name:?}; its columns are: {}",
            self.path.display(),
            escape_control_characters(&columns)
        )
    }

    /// Reads the next data row. Returns false at the end of the file.
    pub fn advance_record(&mut self) -> Result<bool> {
        while self.read_raw_record()? {
            let is_header = self.record.len() >= self.columns.len()
                && self.columns.len() > 1
                && (self.record.iter().zip(&self.columns))
                    .all(|(cell, column)| normalize_name(cell) == *column);
            if !is_header && !self.record.iter().all(is_blank) {
                self.normalize_record()?;
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns the file name and the line of the last record, for an error message.
    pub fn format_location(&self) -> String {
        format!("{}, line {}", self.path.display(), self.find_line_number())
    }

    /// A record's position precedes the line breaks that the parser skipped before it, which are
    /// empty lines and the LF of a CRLF. Counting those needs a second read, so it is done lazily.
    fn find_line_number(&self) -> u64 {
        let position = self.record.position().unwrap_or(self.reader.position());
        let count_skipped_lines = || {
            let mut text = self
                .path
                .is_file()
                .then(|| super::open_text(&self.path))?
                .ok()?;
            std::io::copy(
                &mut text.by_ref().take(position.byte()),
                &mut std::io::sink(),
            )
            .ok()?;
            let bytes = std::io::BufReader::new(text).bytes().map_while(Result::ok);
            let line_breaks = bytes.take_while(|byte| b"\r\n".contains(byte));
            Some(line_breaks.filter(|&byte| byte == b'\n').count() as u64)
        };
        position.line() + count_skipped_lines().unwrap_or(0)
    }

    fn read_raw_record(&mut self) -> Result<bool> {
        match self.reader.read_record(&mut self.record) {
            Err(error) if matches!(error.kind(), ErrorKind::Utf8 { .. }) => {
                bail!(
                    "{}: the text is not UTF-8; save the file as \"CSV UTF-8\"",
                    self.format_location()
                )
            }
            result => result.with_context(|| format!("cannot read {}", self.path.display())),
        }
    }

    fn normalize_record(&mut self) -> Result<()> {
        let (field_count, column_count) = (self.record.len(), self.columns.len());
        ensure!(
            field_count >= column_count && self.record.iter().skip(column_count).all(is_blank),
            "{}: the row has {field_count} fields, expected {column_count} as in the header",
            self.format_location()
        );
        self.record.truncate(column_count);
        if self.is_padded {
            let position = self.record.position().cloned();
            self.record = self.record.iter().map(remove_padding).collect();
            self.record.set_position(position);
        }
        Ok(())
    }
}

/// Parses the value of a `--delimiter` option.
pub fn parse_delimiter(text: &str) -> Result<u8> {
    match text.as_bytes() {
        b"tab" | br"\t" => Ok(b'\t'),
        &[delimiter] if !b"\"\r\n".contains(&delimiter) => Ok(delimiter),
        _ => bail!("expected one ASCII character other than a quote, or \"tab\""),
    }
}

fn create_reader<R: Read>(text: R, delimiter: u8) -> Reader<R> {
    ReaderBuilder::new()
        .delimiter(delimiter)
        .has_headers(false)
        .flexible(true)
        .from_reader(text)
}

pub fn is_blank(cell: &str) -> bool {
    cell.trim().is_empty()
}

/// Trims `cell`. The parser treats quotes that follow padding as text, so they are removed here.
fn remove_padding(cell: &str) -> String {
    let trimmed = cell.trim();
    match trimmed
        .strip_prefix('"')
        .and_then(|text| text.strip_suffix('"'))
    {
        Some(unquoted) if !cell.starts_with('"') => unquoted.replace("\"\"", "\""),
        _ => trimmed.to_owned(),
    }
}

/// Converts `Install Age` to `install_age`.
fn normalize_name(cell: &str) -> String {
    remove_padding(cell).to_lowercase().replace(
        |character: char| character.is_whitespace() || character == '-',
        "_",
    )
}

/// Converts both `clientID` and `client_id` to `clientid`.
pub fn fold_name(name: &str) -> String {
    name.to_lowercase()
        .replace(|character: char| !character.is_alphanumeric(), "")
}

#[cfg(test)]
mod tests {
    use super::*;

    const COLUMNS: [&str; 2] = ["client_id", "locale"];

    fn read_rows(contents: &[u8], expected_columns: &[&str]) -> Result<Vec<[String; 2]>> {
        let file = tempfile::NamedTempFile::new()?;
        std::fs::write(&file, contents)?;
        let mut csv = CsvFile::open(file.path(), expected_columns, None)?;
        let indexes = [csv.find_column(COLUMNS[0])?, csv.find_column(COLUMNS[1])?];
        let mut rows = Vec::new();
        while csv.advance_record()? {
            rows.push(indexes.map(|index| csv.record()[index].to_owned()));
        }
        Ok(rows)
    }

    #[test]
    fn saved_variants_give_the_same_rows() {
        let utf16: Vec<u8> = "\u{feff}client_id\tlocale\r\n1\té\r\n2\tb\r\n"
            .encode_utf16()
            .flat_map(u16::to_le_bytes)
            .collect();
        let variants = [
            "client_id,locale\n1,é\n2,b",
            "\u{feff}Client ID;LOCALE\r\n1;é\r\n;\r\n\r\n2;b\r\n",
            "sep=;\nclientId;locale\n1;é\n2;b\n",
            "Weekly export,,\n,,\nlocale,note,client-id,\né,x,1,\nb,y,2,\n",
            "client_id, \"locale\"\n1, é \n2, \"b\"\n",
            "client_id|locale\r1|é\rclient_id|locale\r2|b\r",
        ];
        for contents in variants.map(str::as_bytes).into_iter().chain([&utf16[..]]) {
            for expected_columns in [&COLUMNS[..], &[]] {
                let rows = read_rows(contents, expected_columns).unwrap();
                assert_eq!(
                    rows,
                    [["1", "é"], ["2", "b"]],
                    "{}",
                    contents.escape_ascii()
                );
            }
        }
    }

    #[test]
    fn values_are_exact() {
        let rows = read_rows(
            b"client_id,locale\n1, a \n2,\n3,\"x,\"\"y\n\"\n4,007\n",
            &COLUMNS,
        )
        .unwrap();
        let values: Vec<_> = rows.iter().map(|[_, value]| value).collect();
        assert_eq!(values, [" a ", "", "x,\"y\n", "007"]);
    }

    #[test]
    fn quoted_value_cannot_replace_the_header() {
        let value = "a\nclient_id;locale\n2;b\n3;c";
        let contents = format!("client_id,locale\n1,\"{value}\"\n");
        let rows = read_rows(contents.as_bytes(), &COLUMNS).unwrap();
        assert_eq!(rows, [["1", value]]);
    }

    #[test]
    fn errors_name_the_cause_and_the_line() {
        let cases: [(&[u8], &str); 6] = [
            (b"\n\n", "is empty"),
            (
                b"client_id,language\n1,a\n",
                "no column \"locale\"; its columns are: client_id, language",
            ),
            (
                b"client_id,locale,Locale\n1,a,b\n",
                "more than one column \"locale\"",
            ),
            (
                b"client_id,locale\r\n1,a\r\n\r\n2\r\n",
                "line 4: the row has 1 fields, expected 2",
            ),
            (
                b"client_id,locale\n1,a,b\n",
                "line 2: the row has 3 fields, expected 2",
            ),
            (
                b"client_id,locale\n1,a\n2,\xe9\n",
                "line 3: the text is not UTF-8",
            ),
        ];
        for (contents, expected) in cases {
            let message = read_rows(contents, &COLUMNS).unwrap_err().to_string();
            assert!(message.contains(expected), "{message}");
        }
    }

    #[test]
    fn unclosed_quote_is_refused_instead_of_absorbing_rows() {
        for later_rows in ["2,b,\n3,c,\n", "2,b,\n3,c,\"y\"\n", "2,b,6\" wide\n3,c,\n"] {
            let contents =
                format!("client_id,locale,note\n0,a,\"x\r\n\"\"\"\r\n1,a,\"x\n{later_rows}");
            let error = read_rows(contents.as_bytes(), &COLUMNS).unwrap_err();
            let message = format!("{error:#}");
            assert!(
                message.contains("line 4: a field's opening quote"),
                "{message}"
            );
        }
    }

    #[test]
    fn row_size_is_limited() {
        let build_file = |size_bytes: usize| {
            format!(
                "client_id,locale\r\n1,{}\r\n2,b\r\n",
                "a".repeat(size_bytes - 2)
            )
        };
        let limit_bytes = validator::MAX_ROW_BYTES;
        let rows = read_rows(build_file(limit_bytes).as_bytes(), &COLUMNS).unwrap();
        assert_eq!(rows.len(), 2);
        let error = read_rows(build_file(limit_bytes + 1).as_bytes(), &COLUMNS).unwrap_err();
        let message = format!("{error:#}");
        assert!(
            message.contains("line 2: the row exceeds 1048576 bytes"),
            "{message}"
        );
    }

    #[test]
    fn mutated_files_give_rows_or_an_error() {
        use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
        for seed in 0..1000 {
            let mut rng = StdRng::seed_from_u64(seed);
            let mut contents = b"Title\nclient_id, locale\n1, \"a\"\n\n2,b\n".to_vec();
            for _ in 0..3 {
                let index = rng.random_range(..contents.len());
                contents[index] = *b",;\"\r\n \xff\xfe\0".choose(&mut rng).unwrap();
            }
            contents.truncate(rng.random_range(..=contents.len()));
            let row_count = read_rows(&contents, &COLUMNS).map_or(0, |rows| rows.len());
            assert!(row_count <= 3, "seed={seed}");
        }
    }
}
