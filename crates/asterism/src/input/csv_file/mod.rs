//! CSV files as spreadsheets and people save them.
//!
//! The delimiter and the header line are detected, column names are normalized, and empty rows and
//! repeated headers are skipped. Values are exact, unless the header itself is padded with spaces.
//! A line that could be either data or something to skip is refused.

mod header;
#[cfg(test)]
mod tests;
mod validator;

use std::io::{Cursor, Read};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};
use asterism_deployment::escape_control_characters;
use csv::{ByteRecord, ErrorKind, Reader, ReaderBuilder, StringRecord};

use self::header::{Header, list_filled_indexes};
pub use self::header::{has_digit, is_identifier};
use self::validator::{LineCounter, RowValidator};
use crate::terminal::format_list;

const DELIMITERS: [u8; 4] = *b",;\t|";
const SAMPLE_SIZE_BYTES: u64 = 1 << 20;

/// A CSV file whose header has been read.
pub struct CsvFile {
    path: PathBuf,
    reader: Reader<Box<dyn Read + Send>>,
    columns: Vec<String>,
    /// `columns` without case and punctuation.
    folded_columns: Vec<String>,
    /// The column that identifies a row, if the header has it.
    key_index: Option<usize>,
    /// The fields of the header, with those after its last name.
    header_width: usize,
    /// Most rows fill a field after the header's last name.
    has_unnamed_column: bool,
    delimiter: u8,
    is_padded: bool,
    /// The filled cells of the last title line above the header.
    title_indexes: Option<Vec<usize>>,
    record: StringRecord,
}

impl CsvFile {
    /// Opens `path`. The header is the first row with the most `expected_columns`, preferably one
    /// with at least the usual number of cells. The first expected column identifies a row.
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
        if let Some(header) = header.as_ref().filter(|_| delimiters.len() > 1) {
            ensure!(
                !header.may_be_single_column_value(&sample),
                "{} has either one column, or a title and the delimiter {:?}; pass --delimiter \
                 with ',' or that character",
                path.display(),
                char::from(delimiter)
            );
        }
        let text = RowValidator::new(Cursor::new(sample).chain(text), delimiter);
        let text: Box<dyn Read + Send> = Box::new(text);
        let mut file = Self {
            path: path.to_owned(),
            reader: create_reader(text, delimiter),
            delimiter,
            columns: Vec::new(),
            folded_columns: Vec::new(),
            key_index: None,
            header_width: 0,
            has_unnamed_column: false,
            is_padded: false,
            title_indexes: None,
            record: StringRecord::new(),
        };
        let Some(header) = header else {
            // The size of the first row may be the cause.
            file.skip_record()?;
            bail!("{} is empty, expected a header line", path.display());
        };
        file.columns = Vec::from_iter(header.cells.iter().map(|cell| normalize_name(cell)));
        file.folded_columns = Vec::from_iter(header.cells.iter().map(|cell| fold_name(cell)));
        file.key_index = (expected_columns.first()).and_then(|name| file.find_column(name).ok());
        // Unless most rows fill the unnamed columns, a cell there comes from a stray delimiter.
        let wide_rows = (header.data_rows.iter()).filter(|row| row.len() > header.cells.len());
        file.has_unnamed_column = 2 * wide_rows.count() > header.data_rows.len();
        file.header_width = header.field_count;
        file.is_padded = header.cells.iter().any(|cell| cell.trim() != cell);
        file.skip_header(&header)?;
        file.validate_header(&header)?;
        Ok(file)
    }

    /// Names match despite these characters, which would then stay in the values.
    fn validate_header(&self, header: &Header) -> Result<()> {
        ensure!(
            !header.cells.concat().contains('\0'),
            "{}: the header has NUL bytes, like UTF-16 without a byte order mark; save the file as \
             \"CSV UTF-8\"",
            self.format_location()
        );
        for delimiter in DELIMITERS.map(char::from) {
            let has_outer_delimiter = |cells: &Vec<String>| {
                // A cell such as `|a|` has these characters as part of its text.
                let text = String::from_iter(cells.iter().map(|cell| {
                    let inner = cell.trim().strip_prefix(delimiter);
                    let inner = inner.and_then(|inner| inner.strip_suffix(delimiter));
                    inner.filter(|inner| !is_blank(inner)).unwrap_or(cell)
                }));
                text.trim().trim_matches(delimiter) != text.trim()
            };
            ensure!(
                !(has_outer_delimiter(&header.cells)
                    && header.data_rows.iter().any(has_outer_delimiter)),
                "{}: the header starts or ends with {delimiter:?}, but the delimiter is {:?}; \
                 remove that character from the ends of all lines",
                self.format_location(),
                char::from(self.delimiter)
            );
        }
        Ok(())
    }

    fn skip_header(&mut self, header: &Header) -> Result<()> {
        let mut title_rows = header.title_rows.iter().peekable();
        for row_index in 0..=header.row_index {
            self.skip_record()?;
            if let Some((_, title)) = title_rows.next_if(|(index, _)| *index == row_index) {
                let cells = || title.iter().map(String::as_str);
                ensure!(
                    !header.resembles_data(title, self.key_index)
                        && !self.resembles_header(cells()),
                    "{}: the line looks like a row or a header, but precedes the header {:?}; \
                     move that header to the top, or delete the line if it is a title",
                    self.format_location(),
                    self.format_columns()
                );
                self.title_indexes = Some(list_filled_indexes(cells()));
            }
        }
        Ok(())
    }

    /// Skips a row in any encoding, and keeps only its position.
    fn skip_record(&mut self) -> Result<()> {
        let mut record = ByteRecord::new();
        (self.reader.read_byte_record(&mut record))
            .with_context(|| format!("cannot read {}", self.path.display()))?;
        self.record.set_position(record.position().cloned());
        Ok(())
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
        let mut is_after_title = (self.title_indexes.as_ref())
            .is_some_and(|indexes| *indexes == list_filled_indexes(&self.record));
        while self.read_raw_record()? {
            if self.is_repeated_header() {
                ensure!(
                    !std::mem::take(&mut is_after_title),
                    "{}: the header repeats after a line that looks like a title; delete both",
                    self.format_location()
                );
            } else if !self.is_empty_row() {
                ensure!(
                    !self.resembles_header(self.record.iter()),
                    "{}: the line is a header that differs from the first, {:?}; give each header \
                     its own file",
                    self.format_location(),
                    self.format_columns()
                );
                self.normalize_record()?;
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The parser skips empty lines, so a row of one empty field was `""`, which is a value.
    fn is_empty_row(&self) -> bool {
        let is_empty_value = self.header_width == 1 && self.record.iter().eq([""]);
        self.record.iter().all(is_blank) && !is_empty_value
    }

    /// A concatenation leaves a byte order mark in the first cell, which is punctuation here.
    fn is_repeated_header(&self) -> bool {
        let column_count = self.columns.len();
        let is_name = |(index, column): (usize, &String)| {
            let cell = &self.record[index];
            match_name(cell, &self.folded_columns[index])
                && normalize_name(cell.trim_start_matches('\u{feff}').trim_matches('"')) == *column
        };
        column_count > 1
            && self.record.len() >= column_count
            && self.columns.iter().enumerate().all(is_name)
            && self.record.iter().skip(column_count).all(is_blank)
    }

    /// Returns whether `cells` name the key column and another, or the other columns beside a key
    /// without a digit, or without a key column most columns.
    fn resembles_header<'a>(&self, cells: impl Iterator<Item = &'a str> + Clone) -> bool {
        let has_name =
            |name: &&String| !name.is_empty() && cells.clone().any(|cell| match_name(cell, name));
        let count_names = || self.folded_columns.iter().filter(has_name).count();
        let Some(key_index) = self.key_index else {
            return count_names() > (self.columns.len() / 2).max(1);
        };
        let key = &self.folded_columns[key_index];
        let key_cell = cells.clone().nth(key_index);
        if has_name(&key) {
            return count_names() > 1 || key_cell.is_some_and(|cell| match_name(cell, key));
        }
        !key_cell.is_some_and(has_digit) && count_names() >= (self.columns.len() - 1).clamp(1, 2)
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
        // Even an empty surplus field may come from a delimiter inside an earlier value.
        let has_surplus = field_count > self.header_width
            || !(self.has_unnamed_column || self.record.iter().skip(column_count).all(is_blank));
        ensure!(
            field_count >= column_count && !has_surplus,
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
    iterate_folded(name).collect()
}

/// Returns whether [`fold_name`] converts `cell` to `folded_name`, without an allocation.
fn match_name(cell: &str, folded_name: &str) -> bool {
    iterate_folded(cell).eq(folded_name.chars())
}

fn iterate_folded(name: &str) -> impl Iterator<Item = char> {
    let characters = name.chars().flat_map(char::to_lowercase);
    characters.filter(|character| character.is_alphanumeric())
}
