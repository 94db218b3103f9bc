//! The checks of CSV text that the `csv` crate lacks. It reports no syntax error, so after a stray
//! quote it would read all rows up to the next quote as one field, and it buffers a row of any size.

use std::io::{self, Read};

/// Far above the size of a report, which leaves room for columns that are not attributes.
pub const MAX_ROW_BYTES: usize = 1 << 20;

/// Passes text through. Fails if a row exceeds [`MAX_ROW_BYTES`], if the text ends in a quoted field,
/// or if a quoted field does not end at its closing quote.
pub struct RowValidator<R> {
    text: R,
    delimiter: u8,
    state: FieldState,
    lines: LineCounter,
    row_size_bytes: usize,
    /// The line of the opening quote, once the current field contains a line break.
    multiline_start: Option<u64>,
}

/// Counts lines that end with LF, CRLF or CR.
#[derive(Default)]
pub struct LineCounter {
    break_count: u64,
    is_after_cr: bool,
}

impl LineCounter {
    pub fn handle_byte(&mut self, byte: u8) {
        self.break_count += u64::from(byte == b'\r' || byte == b'\n' && !self.is_after_cr);
        self.is_after_cr = byte == b'\r';
    }

    pub fn get_line_number(&self) -> u64 {
        self.break_count + 1
    }
}

#[derive(Clone, Copy, PartialEq)]
enum FieldState {
    Start,
    Unquoted,
    Quoted,
    /// After a quote that either closes the field or is the first of a pair.
    AfterQuote,
    /// In the spaces after a closing quote.
    Padding,
}

impl<R> RowValidator<R> {
    pub fn new(text: R, delimiter: u8) -> Self {
        Self {
            text,
            delimiter,
            state: FieldState::Start,
            lines: LineCounter::default(),
            row_size_bytes: 0,
            multiline_start: None,
        }
    }

    fn handle_byte(&mut self, byte: u8) -> io::Result<()> {
        let is_line_break = matches!(byte, b'\r' | b'\n');
        self.state = match (self.state, byte) {
            (FieldState::Start | FieldState::AfterQuote, b'"') => FieldState::Quoted,
            (FieldState::Quoted, b'"') => FieldState::AfterQuote,
            (FieldState::Quoted, _) => {
                if is_line_break {
                    self.multiline_start
                        .get_or_insert(self.lines.get_line_number());
                }
                FieldState::Quoted
            }
            _ if is_line_break || byte == self.delimiter => {
                self.multiline_start = None;
                FieldState::Start
            }
            (FieldState::AfterQuote | FieldState::Padding, _) => {
                self.refuse_multiline_field()?;
                if !byte.is_ascii_whitespace() {
                    return Err(io::Error::other(format!(
                        "line {}: text follows a field's closing quote; quote the whole field, \
                         and double the quotes inside it",
                        self.lines.get_line_number()
                    )));
                }
                FieldState::Padding
            }
            _ => FieldState::Unquoted,
        };
        let is_row_end = is_line_break && self.state == FieldState::Start;
        self.row_size_bytes = if is_row_end {
            0
        } else {
            self.row_size_bytes + 1
        };
        if self.row_size_bytes > MAX_ROW_BYTES {
            self.refuse_multiline_field()?;
            return Err(io::Error::other(format!(
                "line {}: the row exceeds {MAX_ROW_BYTES} bytes",
                self.lines.get_line_number()
            )));
        }
        self.lines.handle_byte(byte);
        Ok(())
    }

    fn refuse_multiline_field(&self) -> io::Result<()> {
        self.multiline_start.map_or(Ok(()), |line_number| {
            Err(io::Error::other(format!(
                "line {line_number}: a field's opening quote has no closing quote"
            )))
        })
    }
}

impl<R: Read> Read for RowValidator<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let size_bytes = self.text.read(buffer)?;
        if size_bytes == 0 && !buffer.is_empty() && self.state == FieldState::Quoted {
            self.multiline_start
                .get_or_insert(self.lines.get_line_number());
            self.refuse_multiline_field()?;
        }
        for &byte in &buffer[..size_bytes] {
            self.handle_byte(byte)?;
        }
        Ok(size_bytes)
    }
}
