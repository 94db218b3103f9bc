//! Streams the rows of a metric as a file, in bounded memory.

mod breakdown;
mod columns;
mod file_name;
mod labels;
mod parquet;
mod text;
mod tree;

use std::collections::HashMap;
use std::io::{self, Write};
use std::str::FromStr;

use asterism_protocol::Attribute;
use asterism_shard::row_key::RowKeyParts;
use bytes::Bytes;
use futures::stream::{self, BoxStream, StreamExt};
use serde::de::IntoDeserializer;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;

pub use self::breakdown::Breakdown;
use self::columns::{BucketRange, Column, Row, list_columns};
pub use self::file_name::format_file_name;
pub use self::labels::Labels;
use self::parquet::ParquetEncoder;
use self::text::{CsvEncoder, JsonlEncoder};
use self::tree::encode_tree;
use crate::documents::Figures;
use crate::error::QueryError;
use crate::scan::ScanPool;
use crate::source::MetricSource;

const CHUNK_SIZE_BYTES: usize = 256 << 10;
const QUEUED_CHUNK_COUNT: usize = 4;

/// The file format of an export.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, schemars::JsonSchema)]
#[serde(rename_all = "lowercase")]
pub enum ExportFormat {
    /// One JSON object per line.
    Jsonl,
    /// RFC 4180, with a header line.
    Csv,
    /// Apache Parquet, compressed with Snappy.
    Parquet,
}

impl ExportFormat {
    /// The file extension, which is also the value of the `format` parameter.
    pub fn extension(self) -> &'static str {
        match self {
            Self::Jsonl => "jsonl",
            Self::Csv => "csv",
            Self::Parquet => "parquet",
        }
    }

    /// The media type.
    pub fn content_type(self) -> &'static str {
        match self {
            Self::Jsonl => "application/x-ndjson",
            Self::Csv => "text/csv; charset=utf-8",
            Self::Parquet => "application/vnd.apache.parquet",
        }
    }
}

impl FromStr for ExportFormat {
    type Err = serde::de::value::Error;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        Self::deserialize(name.to_ascii_lowercase().into_deserializer())
    }
}

pub struct ExportOptions {
    pub format: ExportFormat,
    /// Selects the row of this prefix and its descendants.
    pub prefix: Vec<String>,
    /// Selects one depth instead of all.
    pub depth: Option<usize>,
    /// Replaces the rows that `prefix` and `depth` select.
    pub breakdown: Option<Breakdown>,
    /// Whether each row ends with the [`Labels`] and its share.
    pub has_label_columns: bool,
    /// Whether each row ends with the numeric bounds of its last value.
    pub has_bucket_columns: bool,
    /// CSV only: whether text that a spreadsheet would evaluate gets a leading apostrophe.
    pub escapes_formulas: bool,
    /// CSV only: whether the file starts with the byte order mark that Excel needs.
    pub has_byte_order_mark: bool,
}

impl ExportOptions {
    /// Returns the options that select every row.
    pub fn new(format: ExportFormat) -> Self {
        Self {
            format,
            prefix: Vec::new(),
            depth: None,
            breakdown: None,
            has_label_columns: false,
            has_bucket_columns: false,
            escapes_formulas: true,
            has_byte_order_mark: false,
        }
    }
}

/// Returns the chunks of the file. The stream ends without an error only if the file is complete.
/// Dropping it stops the scan.
pub async fn start_export(
    pool: &ScanPool,
    source: MetricSource,
    options: ExportOptions,
) -> Result<BoxStream<'static, Result<Bytes, QueryError>>, QueryError> {
    let (sender, receiver) = mpsc::channel(QUEUED_CHUNK_COUNT);
    let output = ChunkWriter {
        buffer: Vec::new(),
        sender,
        pool: pool.clone(),
    };
    let task = pool
        .spawn_scan(move || write_file(&source, &options, output))
        .await?;
    let chunks = stream::try_unfold((receiver, task), |(mut receiver, task)| async move {
        match receiver.recv().await {
            Some(chunk) => Ok(Some((chunk, (receiver, task)))),
            None => task.await?.map(|()| None),
        }
    });
    Ok(chunks.boxed())
}

/// What all rows of a file share.
struct Layout {
    attribute_names: Vec<String>,
    columns: Vec<Column>,
    labels: Labels,
    /// The bounds of each bucket by its label, for each attribute. Empty without the bucket columns.
    bucket_ranges: Vec<HashMap<Vec<u8>, BucketRange>>,
}

impl Layout {
    #[inline]
    fn build_row(&self, key: &RowKeyParts<'_>, figures: Figures) -> Row {
        let ranges = self.bucket_ranges.get(usize::from(key.depth) - 1);
        let range = ranges.and_then(|ranges| ranges.get(key.values.clone().last()?));
        Row {
            depth: key.depth,
            figures,
            bucket_range: range.copied().unwrap_or_default(),
        }
    }
}

fn list_bucket_ranges(attribute: &Attribute) -> HashMap<Vec<u8>, BucketRange> {
    let Some(boundaries) = attribute.compute_boundaries() else {
        return HashMap::new();
    };
    let indexes = 0..boundaries.bucket_count();
    indexes
        .map(|index| {
            (
                boundaries.format_label(index).into(),
                boundaries.get_range(index),
            )
        })
        .collect()
}

trait RowEncoder {
    fn write_row(&mut self, key: RowKeyParts<'_>, figures: Figures) -> Result<(), QueryError>;

    fn finish_file(self) -> Result<(), QueryError>
    where
        Self: Sized,
    {
        Ok(())
    }
}

fn write_file(
    source: &MetricSource,
    options: &ExportOptions,
    mut output: ChunkWriter,
) -> Result<(), QueryError> {
    let columns = list_columns(source, options);
    let mut attribute_names = name_attribute_columns(source, &columns);
    if let Some(breakdown) = &options.breakdown {
        breakdown.remove_unused_columns(&mut attribute_names);
    }
    let mut labels = Labels::new(source);
    if let Some(breakdown) = &options.breakdown {
        labels.filters = breakdown.format_filters(source);
    }
    if options.has_label_columns {
        let reports = futures::executor::block_on(source.read_reports())?;
        labels.metric_reports = reports.map(|reports| reports.accepted);
    }
    let layout = &Layout {
        attribute_names,
        columns,
        labels,
        bucket_ranges: (source.metric().attributes().iter())
            .filter(|_| options.has_bucket_columns)
            .map(list_bucket_ranges)
            .collect(),
    };
    match options.format {
        ExportFormat::Jsonl => {
            let encoder = JsonlEncoder::new(&mut output, layout);
            encode_rows(source, options, encoder)
        }
        ExportFormat::Csv => {
            let encoder = CsvEncoder::new(&mut output, layout, options)?;
            encode_rows(source, options, encoder)
        }
        ExportFormat::Parquet => {
            let encoder = ParquetEncoder::new(&mut output, layout)?;
            encode_rows(source, options, encoder)
        }
    }?;
    Ok(output.flush()?)
}

fn encode_rows(
    source: &MetricSource,
    options: &ExportOptions,
    mut encoder: impl RowEncoder,
) -> Result<(), QueryError> {
    match &options.breakdown {
        Some(breakdown) => breakdown.encode_rows(&mut encoder)?,
        None => encode_tree(source, options, &mut encoder)?,
    }
    encoder.finish_file()
}

/// An attribute with the name of another column is prefixed with `attribute_` until it is unique.
fn name_attribute_columns(source: &MetricSource, columns: &[Column]) -> Vec<String> {
    let reserved_names = Vec::from_iter(columns.iter().map(|column| column.name));
    let names: Vec<&str> = source
        .metric()
        .attributes()
        .iter()
        .map(|attribute| &*attribute.name)
        .collect();
    // SQL engines ignore the letter case of column names.
    let contains_name =
        |names: &[&str], name: &str| names.iter().any(|other| other.eq_ignore_ascii_case(name));
    let name_column = |name: &&str| {
        let mut column = name.to_string();
        while contains_name(&reserved_names, name) && contains_name(&names, &column) {
            column.insert_str(0, "attribute_");
        }
        column
    };
    names.iter().map(name_column).collect()
}

/// Unlike `BufWriter`, this discards its buffer when dropped, so that a scan that fails within the
/// first chunk sends nothing and the response can have an error status.
struct ChunkWriter {
    buffer: Vec<u8>,
    sender: mpsc::Sender<Bytes>,
    pool: ScanPool,
}

impl Write for ChunkWriter {
    fn write(&mut self, data: &[u8]) -> io::Result<usize> {
        self.write_all(data).map(|()| data.len())
    }

    #[inline]
    fn write_all(&mut self, data: &[u8]) -> io::Result<()> {
        if self.buffer.len() + data.len() > CHUNK_SIZE_BYTES {
            self.flush()?;
            self.buffer.reserve(CHUNK_SIZE_BYTES);
        }
        self.buffer.extend_from_slice(data);
        Ok(())
    }

    fn flush(&mut self) -> io::Result<()> {
        let chunk = std::mem::take(&mut self.buffer).into();
        tokio::runtime::Handle::current().block_on(async {
            tokio::select! {
                biased;
                result = self.sender.send(chunk) => result.map_err(|_| io::ErrorKind::BrokenPipe.into()),
                () = self.pool.wait_for_eviction() => {
                    Err(io::Error::other("its reader has stalled, and another export waits"))
                }
            }
        })
    }
}
