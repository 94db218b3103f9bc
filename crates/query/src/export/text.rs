//! The JSONL and CSV encodings of rows.

use std::borrow::Cow;
use std::io::{self, Write};

use asterism_shard::row_key::RowKeyParts;

use super::columns::Cell;
use super::{ExportOptions, Layout, RowEncoder};
use crate::documents::Figures;
use crate::error::QueryError;
use crate::scan::decode_value;

pub(super) struct JsonlEncoder<'a, W> {
    output: W,
    layout: &'a Layout,
}

impl<'a, W> JsonlEncoder<'a, W> {
    pub fn new(output: W, layout: &'a Layout) -> Self {
        Self { output, layout }
    }
}

impl<W: Write> RowEncoder for JsonlEncoder<'_, W> {
    fn write_row(&mut self, key: RowKeyParts<'_>, figures: Figures) -> Result<(), QueryError> {
        let (output, row) = (&mut self.output, self.layout.build_row(&key, figures));
        output.write_all(br#"{"values":["#)?;
        for (index, value) in key.values.enumerate() {
            if index > 0 {
                output.write_all(b",")?;
            }
            serde_json::to_writer(&mut *output, decode_value(value)?).map_err(io::Error::from)?;
        }
        output.write_all(b"]")?;
        // The first column is the depth, which is the length of `values`.
        for column in &self.layout.columns[1..] {
            output.write_all(b",\"")?;
            output.write_all(column.name.as_bytes())?;
            output.write_all(b"\":")?;
            write_cell(
                output,
                (column.read_cell)(&row, &self.layout.labels),
                "null",
            )?;
        }
        Ok(output.write_all(b"}\n")?)
    }
}

/// Quotes every value and leaves an absent one unquoted, so that `""` is the empty value. The `csv`
/// crate cannot select quoting per field.
pub(super) struct CsvEncoder<'a, W> {
    output: W,
    layout: &'a Layout,
    escapes_formulas: bool,
}

impl<'a, W: Write> CsvEncoder<'a, W> {
    pub fn new(mut output: W, layout: &'a Layout, options: &ExportOptions) -> io::Result<Self> {
        if options.has_byte_order_mark {
            output.write_all("\u{feff}".as_bytes())?;
        }
        // The syntax of attribute names has no character that needs quoting.
        output.write_all(layout.attribute_names.join(",").as_bytes())?;
        for column in &layout.columns {
            write!(output, ",{}", column.name)?;
        }
        output.write_all(b"\r\n")?;
        Ok(Self {
            output,
            layout,
            escapes_formulas: options.escapes_formulas,
        })
    }

    fn write_value(&mut self, value: &str) -> io::Result<()> {
        let value = if self.escapes_formulas {
            escape_formulas(value)
        } else {
            value.into()
        };
        self.output.write_all(b"\"")?;
        for (index, part) in value.as_bytes().split(|&byte| byte == b'"').enumerate() {
            if index > 0 {
                self.output.write_all(b"\"\"")?;
            }
            self.output.write_all(part)?;
        }
        self.output.write_all(b"\"")
    }
}

impl<W: Write> RowEncoder for CsvEncoder<'_, W> {
    fn write_row(&mut self, mut key: RowKeyParts<'_>, figures: Figures) -> Result<(), QueryError> {
        let (layout, row) = (self.layout, self.layout.build_row(&key, figures));
        for index in 0..layout.attribute_names.len() {
            if index > 0 {
                self.output.write_all(b",")?;
            }
            if let Some(value) = key.values.next() {
                self.write_value(decode_value(value)?)?;
            }
        }
        for column in &layout.columns {
            self.output.write_all(b",")?;
            write_cell(
                &mut self.output,
                (column.read_cell)(&row, &layout.labels),
                "",
            )?;
        }
        Ok(self.output.write_all(b"\r\n")?)
    }
}

/// Inserts an apostrophe before a formula at the start of `value`, or after a separator inside it: a
/// spreadsheet that splits at semicolons does not recognize our quotes after a comma. That includes
/// the last separator, because the next value of the row can end the cell.
fn escape_formulas(value: &str) -> Cow<'_, str> {
    let mut escaped = Cow::Borrowed(value);
    let mut cell_end = value.len();
    for (index, byte) in value.bytes().enumerate().rev() {
        if matches!(byte, b';' | b'\r' | b'\n')
            && is_formula(&value[index + 1..std::mem::replace(&mut cell_end, index)])
        {
            escaped.to_mut().insert(index + 1, '\'');
        }
    }
    if is_formula(value) {
        escaped.to_mut().insert(0, '\'');
    }
    escaped
}

/// Returns whether a spreadsheet could evaluate `value`. Leading apostrophes are skipped, so that
/// `=1` and `'=1` remain distinct after escaping. So are quotes, which a CSV parser may remove.
/// A plain negative number is not a formula.
fn is_formula(value: &str) -> bool {
    let is_negative_number = value.strip_prefix('-').is_some_and(|digits| {
        digits
            .bytes()
            .all(|byte| byte.is_ascii_digit() || byte == b'.')
            && digits.parse::<f64>().is_ok()
    });
    let is_skipped = |character: char| {
        matches!(character, '\'' | '"') || character.is_whitespace() || character.is_control()
    };
    let operators = ['=', '+', '-', '@', '＝', '＋', '－', '＠'];
    !is_negative_number
        && (value.trim_start_matches('\'').starts_with(['\t', '\r'])
            || value.trim_start_matches(is_skipped).starts_with(operators))
}

/// A cell has the same text in JSON and in CSV, unless it is null.
#[inline]
fn write_cell(output: &mut impl Write, cell: Cell<'_>, null_text: &str) -> io::Result<()> {
    match cell {
        Cell::Integer(integer) | Cell::OptionalInteger(Some(integer)) => {
            output.write_all(itoa::Buffer::new().format(integer).as_bytes())
        }
        // `Debug` writes 1 as 1.0, so that a reader does not infer an integer column.
        Cell::OptionalFraction(Some(fraction)) => write!(output, "{fraction:?}"),
        Cell::OptionalInteger(None) | Cell::OptionalFraction(None) => {
            output.write_all(null_text.as_bytes())
        }
        Cell::Boolean(flag) => write!(output, "{flag}"),
        Cell::Text(text) => write!(output, "\"{text}\""),
        Cell::Timestamp(time) => write!(output, "\"{}\"", time.rfc_3339),
    }
}

#[cfg(test)]
mod tests {
    use super::{escape_formulas, is_formula};

    #[test]
    fn formula_between_separators_is_escaped() {
        assert_eq!(escape_formulas("=1;=2;-3;é\n@A1\n"), "'=1;'=2;-3;é\n'@A1\n");
    }

    #[test]
    fn formula_that_the_next_value_can_complete_is_escaped() {
        // With the next value `;`, a split at semicolons yields the cell `=1+1&","`.
        assert_eq!(escape_formulas("a;=1+1&"), "a;'=1+1&");
        assert_eq!(escape_formulas("a;-3"), "a;-3");
    }

    #[test]
    fn formula_after_a_quote_is_escaped() {
        // The quote is doubled, and a split at semicolons reads `""=1+1` as the cell `=1+1`.
        assert_eq!(escape_formulas("a;\"=1+1;"), "a;'\"=1+1;");
    }

    #[test]
    fn distinct_values_remain_distinct() {
        let mut originals = std::collections::HashMap::new();
        let mut values = vec![String::new()];
        for _ in 0..4 {
            let append_characters = |value| {
                "'\"\t\r\n;=-1x"
                    .chars()
                    .map(move |last| format!("{value}{last}"))
            };
            values = values.iter().flat_map(append_characters).collect();
            for value in &values {
                let other = originals.insert(escape_formulas(value).into_owned(), value.clone());
                assert_eq!(other, None, "{value:?}");
            }
        }
    }

    #[test]
    fn formulas_are_distinguished_from_plain_values() {
        for value in [
            "=1", "+1", "-1+2", "-", "-inf", "@A1", " =1", "\0=1", "\tx", "'=1", "＝1",
        ] {
            assert!(is_formula(value), "{value:?}");
        }
        for value in ["", "1", "-1", "-0.5", "a=1", "'quoted'", "8-30d"] {
            assert!(!is_formula(value), "{value:?}");
        }
    }
}
