//! The values of `client_id` that may not name a client. Each would add a client to a threshold.

use anyhow::{Result, ensure};

use super::csv_file::fold_name;

/// How databases, data frames and programming languages write a missing value, without case and
/// punctuation.
const MISSING_VALUE_MARKERS: [&str; 7] = ["null", "na", "nan", "nat", "none", "nil", "undefined"];
/// The words with which spreadsheets label a summary row.
const SUMMARY_WORDS: [&str; 10] = [
    "total",
    "totals",
    "subtotal",
    "grandtotal",
    "totale",
    "totaal",
    "summe",
    "gesamt",
    "ergebnis",
    "gesamtergebnis",
];

/// Fails if the row with the trimmed `client_id` and the attribute `values` may be no report.
pub fn validate_client_id(client_id: &str, values: &[&str]) -> Result<()> {
    ensure!(!client_id.is_empty(), "client_id is empty");
    let is_spreadsheet_error = client_id.starts_with('#') && client_id.ends_with(['!', '?']);
    ensure!(
        client_id != r"\N"
            && !is_spreadsheet_error
            && !client_id.bytes().all(|byte| byte.is_ascii_punctuation())
            && !MISSING_VALUE_MARKERS.contains(&fold_name(client_id).as_str()),
        "client_id is {client_id:?}, which marks a missing value; delete the row, or give it its \
         client's ID"
    );
    ensure!(
        !is_summary_label(client_id),
        "client_id is {client_id:?}; delete this summary row, or rename the client"
    );
    ensure!(
        !client_id.contains(' ') || values.iter().any(|value| !value.is_empty()),
        "client_id is {client_id:?} and every attribute is empty; delete this note, or remove the \
         spaces from the ID"
    );
    Ok(())
}

/// `Sum` counts only alone, because it is also a surname.
pub fn is_summary_label(field: &str) -> bool {
    let is_summary_word = |word| SUMMARY_WORDS.contains(&fold_name(word).as_str());
    fold_name(field) == "sum" || field.split_whitespace().any(is_summary_word)
}
