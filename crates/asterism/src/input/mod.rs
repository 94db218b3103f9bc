//! Readers of the files that users write.

mod csv_file;
mod measurement_file;
mod metrics_file;
mod numeric_ids;
mod toml_file;

use std::fs::File;
use std::io::Read;
use std::path::Path;

use anyhow::{Context, Result};
pub use csv_file::parse_delimiter;
use encoding_rs_io::DecodeReaderBytesBuilder;
pub use measurement_file::MeasurementFile;
pub use metrics_file::read_metrics;
pub use toml_file::{parse_toml, read_toml};

/// Opens a file in UTF-8, or in the encoding that its byte order mark declares.
fn open_text(path: &Path) -> Result<impl Read + Send + use<>> {
    let file = File::open(path).with_context(|| format!("cannot read {}", path.display()))?;
    Ok(DecodeReaderBytesBuilder::new()
        .utf8_passthru(true)
        .strip_bom(true)
        .build(file))
}
