//! Readers of the files that users write.

mod attribute_sets;
mod client_id;
mod csv_file;
mod duration;
mod measurement_file;
mod metrics_file;
mod numeric_ids;
mod toml_file;

use std::fs::File;
use std::io::{Cursor, Read};
use std::path::Path;

use anyhow::{Context, Result, bail};
pub use csv_file::parse_delimiter;
pub use duration::parse_duration;
use encoding_rs_io::DecodeReaderBytesBuilder;
pub use measurement_file::MeasurementFile;
pub use metrics_file::{format_metrics, read_metrics};
pub use toml_file::{parse_toml, read_toml};

/// The first bytes of files that are easily passed in place of a CSV or TOML file.
const FILE_SIGNATURES: [(&[u8], &str); 8] = [
    (
        b"PK\x03\x04",
        "a ZIP archive, such as an Excel or OpenDocument workbook",
    ),
    (
        b"\xd0\xcf\x11\xe0",
        "an Excel 97 workbook or another Office document",
    ),
    (b"\x1f\x8b", "compressed with gzip"),
    (b"\x28\xb5\x2f\xfd", "compressed with Zstandard"),
    (b"PAR1\x15", "a Parquet file"),
    (b"SQLite format 3\0", "an SQLite database"),
    (b"%PDF-", "a PDF document"),
    (b"{\\rtf", "an RTF document"),
];
const TEXT_SIGNATURES: [(&[u8], &str); 5] = [
    (b"{\"", "JSON"),
    (b"[{\"", "JSON"),
    (b"<?xml", "XML"),
    (b"<!doctype", "HTML"),
    (b"<html", "HTML"),
];
const PREFIX_SIZE_BYTES: u64 = 64;

/// Opens a file in UTF-8, or in the encoding that its byte order mark declares.
fn decode_file(path: &Path) -> Result<impl Read + Send + use<>> {
    let file = File::open(path).with_context(|| format!("cannot read {}", path.display()))?;
    Ok(DecodeReaderBytesBuilder::new()
        .utf8_passthru(true)
        .strip_bom(true)
        .build(file))
}

/// Opens a CSV or TOML file like [`decode_file`]. An error names the type of any other file.
fn open_text(path: &Path) -> Result<impl Read + Send + use<>> {
    let (mut text, mut prefix) = (decode_file(path)?, Vec::new());
    (text
        .by_ref()
        .take(PREFIX_SIZE_BYTES)
        .read_to_end(&mut prefix))
    .with_context(|| format!("cannot read {}", path.display()))?;
    let mut folded = prefix.to_ascii_lowercase();
    folded.retain(|byte| !byte.is_ascii_whitespace());
    let binary_type = FILE_SIGNATURES
        .iter()
        .find(|(start, _)| prefix.starts_with(start));
    let text_type = TEXT_SIGNATURES
        .iter()
        .find(|(start, _)| folded.starts_with(start));
    if let Some((_, file_type)) = binary_type.or(text_type) {
        bail!(
            "{} is {file_type}; measurements must be plain CSV, and settings and metrics TOML",
            path.display()
        );
    }
    Ok(Cursor::new(prefix).chain(text))
}

/// Reads a text file of any type.
pub fn read_file(path: &Path) -> Result<String> {
    std::io::read_to_string(decode_file(path)?)
        .with_context(|| format!("cannot read {}", path.display()))
}
