//! Detects the header line, which may follow title lines, in the first rows of a file.

use super::{create_reader, fold_name, is_blank};

const SAMPLE_ROW_COUNT: usize = 100;
/// More lines above the header that fill the same cells are data.
const MAX_SIMILAR_TITLE_COUNT: usize = 10;

/// The most plausible header under one delimiter.
pub struct Header {
    pub delimiter: u8,
    pub row_index: usize,
    /// Without the trailing blank ones.
    pub cells: Vec<String>,
    pub field_count: usize,
    /// It is the first row, and every row of the sample has `field_count` fields, as in RFC 4180.
    is_regular: bool,
    /// The rows above the header that are not blank, by their index.
    pub title_rows: Vec<(usize, Vec<String>)>,
    /// The rows of the sample below the header.
    pub data_rows: Vec<Vec<String>>,
    /// The expected columns found, how early it is, the rows that split like it, and its width.
    pub score: [usize; 4],
}

impl Header {
    pub fn find(sample: &[u8], delimiter: u8, expected_columns: &[&str]) -> Option<Self> {
        let (rows, field_counts): (Vec<_>, Vec<_>) = read_sample_rows(sample, delimiter).unzip();
        let count_rows = |width| rows.iter().filter(|row| row.len() == width).count();
        let widths = rows.iter().map(Vec::len).filter(|&width| width > 0);
        let usual_width = widths.max_by_key(|&width| (count_rows(width), width))?;
        let count_expected = |row: &[String]| {
            let names: Vec<_> = row.iter().map(|cell| fold_name(cell)).collect();
            expected_columns
                .iter()
                .filter(|name| names.contains(&fold_name(name)))
                .count()
        };
        // The width only separates a header from titles. A wider second header must not win.
        let (row_index, cells) = (rows.iter().enumerate().rev()).max_by_key(|&(index, row)| {
            let expected_count = count_expected(row);
            // The last column may have no name, but a spreadsheet pads a title in the same way.
            let has_unnamed_column =
                row.len() > 1 && row.len() + 1 == usual_width && field_counts[index] == usual_width;
            (
                expected_count,
                expected_count > 1 || row.len() >= usual_width || has_unnamed_column,
            )
        })?;
        let split_row_count = if cells.len() > 1 {
            count_rows(cells.len())
        } else {
            0
        };
        let is_regular =
            row_index == 0 && field_counts.iter().all(|&count| count == field_counts[0]);
        // Under another delimiter, a later value or a line inside it can look like a header too.
        let expected_count = count_expected(cells);
        let position_score = if expected_count > 1 || (is_regular && cells.len() > 1) {
            SAMPLE_ROW_COUNT - row_index
        } else {
            0
        };
        Some(Self {
            delimiter,
            row_index,
            cells: cells.clone(),
            field_count: field_counts[row_index],
            is_regular,
            title_rows: (rows[..row_index].iter().cloned().enumerate())
                .filter(|(_, row)| !row.is_empty())
                .collect(),
            data_rows: rows[row_index + 1..].to_vec(),
            score: [expected_count, position_score, split_row_count, cells.len()],
        })
    }

    /// Returns whether this header has no expected column, and `sample` is also a valid file of one
    /// column, whose name is the first title.
    pub fn may_be_single_column_value(&self, sample: &[u8]) -> bool {
        let [expected_count, ..] = self.score;
        expected_count == 0
            && (self.title_rows.first()).is_some_and(|(_, title)| !title[0].starts_with("sep="))
            && Self::find(sample, b',', &[])
                .is_some_and(|header| header.is_regular && header.field_count == 1)
    }

    /// Returns whether `title` could be a data row: it has an identifier in the key column, it shares
    /// a value with a row, many titles fill the same cells, or it fills the same cells as the header
    /// or a row and another title does too or one of its cells is like those below it.
    pub fn resembles_data(&self, title: &[String], key_index: Option<usize>) -> bool {
        let list_filled = |row: &[String]| list_filled_indexes(row.iter().map(String::as_str));
        let filled_indexes = list_filled(title);
        let has_same_cells = |row: &Vec<String>| list_filled(row) == filled_indexes;
        // A single cell is the usual title, which a later export of a concatenation repeats.
        let data_rows = self.data_rows.iter().filter(|_| filled_indexes.len() > 1);
        let is_like_column = |&index: &usize| {
            let mut cells = self.data_rows.iter().filter_map(|row| row.get(index));
            cells.any(|cell| *cell == title[index] || has_digit(cell) && has_digit(&title[index]))
        };
        let similar_titles = (self.title_rows.iter()).filter(|(_, row)| has_same_cells(row));
        let similar_count = similar_titles.count();
        let has_identifier = |row: &[String]| {
            let key = key_index.and_then(|index| row.get(index));
            key.is_some_and(|key| is_identifier(key))
        };
        let is_keyed = has_identifier(title)
            && (filled_indexes.len() > 1 || similar_count > 1)
            && self.data_rows.iter().any(|row| has_identifier(row));
        let has_row_value = |&index: &usize| {
            (self.data_rows.iter()).any(|row| row.get(index) == Some(&title[index]))
        };
        let is_comment =
            title[0].starts_with("# ") || (title[0].starts_with('#') && filled_indexes.len() == 1);
        is_keyed
            || (filled_indexes.len() > 1 && filled_indexes.iter().any(has_row_value))
            || (similar_count > MAX_SIMILAR_TITLE_COUNT && !is_comment)
            || (data_rows.chain([&self.cells]).any(has_same_cells)
                && (similar_count > 1 || filled_indexes.iter().any(is_like_column)))
    }
}

/// Returns whether `cell` is one word with a digit, unlike a label or a sentence.
pub fn is_identifier(cell: &str) -> bool {
    has_digit(cell) && !cell.trim().contains(' ')
}

pub fn has_digit(cell: &str) -> bool {
    cell.contains(|character: char| character.is_ascii_digit())
}

/// Returns the indexes of the cells that are not blank.
pub fn list_filled_indexes<'a>(cells: impl IntoIterator<Item = &'a str>) -> Vec<usize> {
    let filled = cells.into_iter().enumerate();
    (filled.filter_map(|(index, cell)| (!is_blank(cell)).then_some(index))).collect()
}

/// Returns the first rows of `sample` without their trailing blank cells, and their full widths.
fn read_sample_rows(sample: &[u8], delimiter: u8) -> impl Iterator<Item = (Vec<String>, usize)> {
    let records = create_reader(sample, delimiter)
        .into_byte_records()
        .map_while(Result::ok);
    records.take(SAMPLE_ROW_COUNT).map(|record| {
        let mut cells: Vec<String> = record
            .iter()
            .map(|cell| String::from_utf8_lossy(cell).into())
            .collect();
        while cells.pop_if(|cell| is_blank(cell)).is_some() {}
        (cells, record.len())
    })
}
