//! Detects the header line, which may follow title lines, in the first rows of a file.

use super::{create_reader, fold_name, is_blank};

const SAMPLE_ROW_COUNT: usize = 100;

/// The most plausible header under one delimiter.
pub struct Header {
    pub delimiter: u8,
    pub row_index: usize,
    pub cells: Vec<String>,
    /// The expected columns found, how early it is, the rows that split like it, and its width.
    pub score: [usize; 4],
}

impl Header {
    pub fn find(sample: &[u8], delimiter: u8, expected_columns: &[&str]) -> Option<Self> {
        let rows = read_sample_rows(sample, delimiter);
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
        let (row_index, cells) = (rows.iter().enumerate().rev())
            .max_by_key(|(_, row)| (count_expected(row), row.len() >= usual_width))?;
        let split_row_count = if cells.len() > 1 {
            count_rows(cells.len())
        } else {
            0
        };
        // Under another delimiter, a line inside a later quoted value can look like a header too.
        let expected_count = count_expected(cells);
        let position_score = if expected_count > 1 {
            SAMPLE_ROW_COUNT - row_index
        } else {
            0
        };
        Some(Self {
            delimiter,
            row_index,
            cells: cells.clone(),
            score: [expected_count, position_score, split_row_count, cells.len()],
        })
    }
}

/// Returns the first rows of `sample` without their trailing blank cells.
fn read_sample_rows(sample: &[u8], delimiter: u8) -> Vec<Vec<String>> {
    let records = create_reader(sample, delimiter)
        .into_byte_records()
        .map_while(Result::ok);
    let rows = records.take(SAMPLE_ROW_COUNT).map(|record| {
        let mut cells: Vec<String> = record
            .iter()
            .map(|cell| String::from_utf8_lossy(cell).into())
            .collect();
        while cells.pop_if(|cell| is_blank(cell)).is_some() {}
        cells
    });
    rows.collect()
}
