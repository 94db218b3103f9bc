//! Finds the header line and the delimiter in the first rows of a file.

use std::cmp::Reverse;

use super::{create_reader, fold_name};

const MAX_ROW_COUNT: usize = 100;

pub struct Header {
    pub delimiter: u8,
    pub row_index: usize,
    pub fields: Vec<String>,
}

/// Returns the first row that names the first of `expected_columns`, or else the most of them.
/// Among the `delimiters` that give that row, the first with the most fields wins.
pub fn find_header(sample: &[u8], delimiters: &[u8], expected_columns: &[&str]) -> Option<Header> {
    let expected = Vec::from_iter(expected_columns.iter().map(|name| fold_name(name)));
    let list_candidates = |&delimiter: &u8| {
        let (records, expected) = (
            create_reader(sample, delimiter).into_byte_records(),
            &expected,
        );
        let records = records.map_while(Result::ok).take(MAX_ROW_COUNT);
        records.enumerate().filter_map(move |(row_index, record)| {
            let fields = record
                .iter()
                .map(|field| String::from_utf8_lossy(field).into_owned());
            let fields = Vec::from_iter(fields);
            let names = Vec::from_iter(fields.iter().map(|field| fold_name(field)));
            if names.iter().all(String::is_empty) || fields[0].starts_with("sep=") {
                return None;
            }
            let score = match expected.first().is_some_and(|key| names.contains(key)) {
                true => usize::MAX,
                false => expected.iter().filter(|name| names.contains(name)).count(),
            };
            let rank = (
                Reverse(score),
                record.position()?.byte(),
                Reverse(fields.len()),
            );
            Some((
                rank,
                Header {
                    delimiter,
                    row_index,
                    fields,
                },
            ))
        })
    };
    let candidates = delimiters.iter().flat_map(list_candidates);
    candidates
        .min_by_key(|(rank, _)| *rank)
        .map(|(_, header)| header)
}
