//! CSV files as spreadsheets and people save them.
//!
//! `docs/commands.md` states the contract: which line is the header, which lines are skipped, and
//! which are refused as ambiguous. Every other well-formed line is a row with exact values.

mod header;
#[cfg(test)]
mod tests;
mod validator;

use std::collections::HashSet;
use std::io::{Cursor, Read};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};
use asterism_deployment::escape_control_characters;
use csv::{ByteRecord, ErrorKind, Reader, ReaderBuilder, StringRecord};

use self::header::{Header, find_header};
use self::validator::{LineCounter, RowValidator};
use crate::terminal::format_list;

const DELIMITERS: [u8; 4] = *b",;\t|";
const SAMPLE_SIZE_BYTES: u64 = 1 << 20;
const MAX_TITLE_COUNT: usize = 10;

/// A CSV file whose header has been read.
pub struct CsvFile {
    path: PathBuf,
    reader: Reader<Box<dyn Read + Send>>,
    /// Up to the header's last name.
    columns: Vec<String>,
    /// `columns` without case and punctuation.
    folded_columns: HashSet<String>,
    /// The column that identifies a row, if the header has it.
    key_index: Option<usize>,
    /// The fields of the header, with the empty ones after its last name.
    header_width: usize,
    delimiter: u8,
    /// The header has one name, and the caller gave no delimiter.
    is_delimiter_unknown: bool,
    is_padded: bool,
    title_count: usize,
    record: StringRecord,
}

impl CsvFile {
    /// Opens `path`. The first of `expected_columns` identifies a row, and each may be absent.
    pub fn open(path: &Path, expected_columns: &[&str], delimiter: Option<u8>) -> Result<Self> {
        let mut text = super::open_text(path)?;
        let mut sample = Vec::new();
        (text
            .by_ref()
            .take(SAMPLE_SIZE_BYTES)
            .read_to_end(&mut sample))
        .with_context(|| format!("cannot read {}", path.display()))?;
        let delimiters = delimiter.map_or(DELIMITERS.to_vec(), |delimiter| vec![delimiter]);
        let header = find_header(&sample, &delimiters, expected_columns);
        let mut text = RowValidator::new(
            Cursor::new(sample).chain(text),
            (header.as_ref()).map_or(delimiters[0], |header| header.delimiter),
        );
        let Some(header) = header else {
            // The size of the first row may be the cause.
            std::io::copy(&mut text, &mut std::io::sink())
                .with_context(|| format!("cannot read {}", path.display()))?;
            bail!("{} is empty, expected a header line", path.display());
        };
        let mut columns = Vec::from_iter(header.fields.iter().map(|field| normalize_name(field)));
        while columns.pop_if(|name| name.is_empty()).is_some() {}
        let folded_columns = columns.iter().map(|name| fold_name(name));
        let mut file = Self {
            path: path.to_owned(),
            reader: create_reader(Box::new(text), header.delimiter),
            folded_columns: folded_columns.filter(|name| !name.is_empty()).collect(),
            key_index: None,
            header_width: header.fields.len(),
            delimiter: header.delimiter,
            is_delimiter_unknown: delimiter.is_none() && columns.len() == 1,
            is_padded: (header.fields[..columns.len()].iter()).any(|field| field.trim() != field),
            title_count: 0,
            record: StringRecord::new(),
            columns,
        };
        file.key_index = (expected_columns.first()).and_then(|name| file.find_column(name).ok());
        file.skip_header(&header)?;
        Ok(file)
    }

    /// Skips the header and the lines above it, which may have any encoding.
    fn skip_header(&mut self, header: &Header) -> Result<()> {
        let mut record = ByteRecord::new();
        for row_index in 0..=header.row_index {
            (self.reader.read_byte_record(&mut record))
                .with_context(|| format!("cannot read {}", self.path.display()))?;
            self.record.set_position(record.position().cloned());
            let filled_fields = record.iter().filter(|field| !field.trim_ascii().is_empty());
            let filled_count = filled_fields.count();
            let is_comment = [&b"# "[..], b"sep="]
                .iter()
                .any(|prefix| record.as_slice().starts_with(prefix));
            if row_index == header.row_index || filled_count == 0 || is_comment {
                continue;
            }
            self.title_count += 1;
            ensure!(
                (filled_count == 1 || record.len() < self.columns.len())
                    && self.title_count <= MAX_TITLE_COUNT,
                "{}: the line looks like a row, but precedes the header {:?}; move that header \
                 to the top, or delete the line if it is a title",
                self.format_location(),
                self.format_columns()
            );
        }
        ensure!(
            !record.as_slice().contains(&0),
            "{}: the header has NUL bytes, like UTF-16 without a byte order mark; save the file as \
             \"CSV UTF-8\"",
            self.format_location()
        );
        Ok(())
    }

    /// The lines above the header that are neither empty nor a comment.
    pub fn title_count(&self) -> usize {
        self.title_count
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
        self.folded_columns.contains(&fold_name(name))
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
                // The name matches despite another delimiter, which would stay in the values.
                let column = &self.columns[index];
                ensure!(
                    column == name || column.trim_matches(DELIMITERS.map(char::from)) == column,
                    "{}: the column {column:?} starts or ends with a delimiter other than {:?}; \
                     remove that character from the ends of all lines",
                    self.path.display(),
                    char::from(self.delimiter)
                );
                return Ok(index);
            }
        }
        Err(self.describe_missing_column(name))
    }

    /// Like [`Self::find_column`] for each of `names`, of which no two may match one column.
    pub fn find_columns(&self, names: &[&str]) -> Result<Vec<usize>> {
        let indexes: Vec<_> =
            (names.iter().map(|name| self.find_column(name))).collect::<Result<_>>()?;
        for (name, &index) in names.iter().zip(&indexes) {
            let mut matches = names.iter().zip(&indexes);
            let Some((other, _)) =
                matches.find(|&(other, &other_index)| other != name && other_index == index)
            else {
                continue;
            };
            let is_exact = normalize_name(name) == self.columns[index];
            return Err(self.describe_missing_column(if is_exact { other } else { name }));
        }
        Ok(indexes)
    }

    fn describe_missing_column(&self, name: &str) -> anyhow::Error {
        anyhow!(
            "{} has no column {name:?}; its columns are: {}",
            self.path.display(),
            self.format_columns()
        )
    }

    fn format_columns(&self) -> String {
        let columns: String = format_list(self.columns()).chars().take(400).collect();
        escape_control_characters(&columns)
    }

    /// Reads the next data row. Returns false at the end of the file.
    pub fn advance_record(&mut self) -> Result<bool> {
        while self.read_raw_record()? {
            if self.is_empty_row() {
                continue;
            }
            if !self.is_header() {
                return self.normalize_record().map(|()| true);
            }
            // A concatenation leaves a byte order mark before the first field and its quotes.
            let fields = self.record.iter().filter(|field| !is_blank(field));
            let names = fields.map(|field| {
                normalize_name(field.trim_start_matches('\u{feff}').trim_matches('"'))
            });
            ensure!(
                names.eq(self.columns.iter().filter(|name| !name.is_empty()).cloned()),
                "{}: the line is a header that differs from the first, {:?}; give each header \
                 its own file",
                self.format_location(),
                self.format_columns()
            );
            ensure!(
                self.title_count == 0,
                "{}: the header repeats in a file with a title, so the preceding line may be a \
                 title too; delete the titles",
                self.format_location()
            );
        }
        Ok(false)
    }

    /// The parser skips empty lines, so a row of one empty field was `""`, which is a value.
    fn is_empty_row(&self) -> bool {
        let is_empty_value = self.header_width == 1 && self.record.iter().eq([""]);
        self.record.iter().all(is_blank) && !is_empty_value
    }

    /// Returns whether the current record has a column name as its key, or in most of its fields.
    fn is_header(&self) -> bool {
        let is_name = |field: &str| self.folded_columns.contains(&fold_name(field));
        let key = self.key_index.and_then(|index| self.record.get(index));
        let name_count = self.record.iter().filter(|field| is_name(field)).count();
        key.is_some_and(is_name) || name_count > (self.folded_columns.len() / 2).max(1)
    }

    /// Returns the file name and the line of the last record, for an error message.
    pub fn format_location(&self) -> String {
        format!("{}, line {}", self.path.display(), self.find_line_number())
    }

    /// The parser counts only LF, and a record's position precedes the line breaks that it skipped.
    /// An exact count needs a second read, so it is done lazily.
    fn find_line_number(&self) -> u64 {
        let position = self.record.position().unwrap_or(self.reader.position());
        let text = (self.path.is_file()).then(|| super::open_text(&self.path));
        let Some(Ok(text)) = text else {
            return position.line();
        };
        let bytes = std::io::BufReader::new(text).bytes().map_while(Result::ok);
        let mut counter = LineCounter::default();
        (bytes.zip(0..))
            .take_while(|(byte, offset)| *offset < position.byte() || b"\r\n".contains(byte))
            .for_each(|(byte, _)| counter.handle_byte(byte));
        counter.get_line_number()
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
            !self.is_delimiter_unknown
                || (self.record.iter().skip(1).all(is_blank)
                    && !self.record[0].contains([';', '\t', '|'])),
            "{}: the row has a delimiter, but the header {:?} has one column; delete the first \
             line if it is a title, and otherwise pass --delimiter",
            self.format_location(),
            self.format_columns()
        );
        // Even an empty surplus field may come from a delimiter inside an earlier value.
        ensure!(
            (column_count..=self.header_width).contains(&field_count)
                && self.record.iter().skip(column_count).all(is_blank),
            "{}: the row has {field_count} fields, expected {column_count} as the header has names",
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
    let characters = name.chars().flat_map(char::to_lowercase);
    characters
        .filter(|character| character.is_alphanumeric())
        .collect()
}
