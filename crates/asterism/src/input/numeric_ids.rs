//! Client IDs that a spreadsheet or a data frame has read as numbers and written in another notation.
//! IDs are compared as text, so two notations would split a client, and rounding would merge several.

use std::collections::HashMap;

use anyhow::{Result, ensure};

/// Excel writes numbers from here on with an exponent and 6 significant digits.
const MIN_ROUNDED_BY_EXCEL: f64 = 1e11;
/// From here on, several integers convert to one `f64`.
const MIN_ROUNDED_BY_FLOAT: f64 = (1u64 << f64::MANTISSA_DIGITS) as f64;

/// The integer client IDs of one file.
#[derive(Default)]
pub struct NumericIds {
    /// The length of each integer's text, and its decimal separator or exponent letter.
    notations: HashMap<i64, (u8, Option<u8>)>,
}

impl NumericIds {
    /// Fails if `client_id` may be rounded, or is an earlier ID in another notation.
    pub fn check_id(&mut self, client_id: &str) -> Result<()> {
        let integer = if let Ok(integer) = client_id.parse() {
            integer
        } else if let Some(number) = parse_integral_float(client_id) {
            ensure!(
                !may_be_rounded(client_id, number),
                "client_id {client_id:?} is a floating-point number that may have lost digits, which \
                 merges clients; export the column again from its source, as text"
            );
            number as i64
        } else {
            return Ok(());
        };
        let separator = client_id.bytes().find(|byte| b".,eE".contains(byte));
        let notation = (client_id.len() as u8, separator);
        ensure!(
            *self.notations.entry(integer).or_insert(notation) == notation,
            "client_id {client_id:?} is the number {integer}, which an earlier row has in another \
             notation; write each client's ID in one notation"
        );
        Ok(())
    }
}

/// Parses `1000.0`, `1e+05` or `1,23457E+15`, but not the hexadecimal `12e4` or `0012.3e45`.
fn parse_integral_float(text: &str) -> Option<f64> {
    let digits = text.strip_prefix('-').unwrap_or(text);
    let (integer, suffix) = digits.split_at(digits.find(['.', ',', 'e', 'E'])?);
    let is_float = if suffix.contains(['e', 'E']) {
        integer.len() == 1 && suffix.contains(['.', ',', '+'])
    } else {
        // The separator of `1.000` may group thousands.
        let fraction = &suffix[1..];
        fraction.parse() == Ok(0u8) && (fraction.len() != 3 || integer.len() > 3)
    };
    let number: f64 = is_float.then(|| text.replace(',', "."))?.parse().ok()?;
    (number.fract() == 0.0).then_some(number)
}

fn may_be_rounded(text: &str, number: f64) -> bool {
    // R writes an exact number with an exponent if that is shorter, as in `1e+05`.
    let is_abbreviation =
        || number.abs() < MIN_ROUNDED_BY_EXCEL && text.len() < number.to_string().len();
    number.abs() >= MIN_ROUNDED_BY_FLOAT || (text[1..].contains('+') && !is_abbreviation())
}
