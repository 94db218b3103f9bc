//! The Parquet encoding of rows: a nullable string column per attribute, then the others.
//! The file's metadata always has the labels.

use std::io::Write;
use std::sync::Arc;

use asterism_shard::row_key::RowKeyParts;
use bytes::Bytes;
use parquet::basic::{Compression, LogicalType, Repetition, TimeUnit, Type as PhysicalType};
use parquet::column::writer::ColumnWriter;
use parquet::data_type::{ByteArray, ByteArrayType};
use parquet::errors::ParquetError;
use parquet::file::metadata::KeyValue;
use parquet::file::properties::WriterProperties;
use parquet::file::writer::{
    SerializedColumnWriter, SerializedFileWriter, SerializedRowGroupWriter,
};
use parquet::schema::types::{PrimitiveTypeBuilder, Type};

use super::columns::{Cell, Row};
use super::{Layout, RowEncoder};
use crate::documents::Figures;
use crate::error::QueryError;

const MAX_GROUP_ROW_COUNT: usize = 128 << 10;
const MAX_GROUP_VALUE_BYTES: usize = 16 << 20;
/// A column of mostly distinct values falls back to plain encoding after this much hashing.
const MAX_DICTIONARY_BYTES: usize = 64 << 10;

/// Buffers one row group at a time.
pub(super) struct ParquetEncoder<'a, W: Write + Send> {
    writer: SerializedFileWriter<W>,
    layout: &'a Layout,
    string_columns: Vec<StringColumn>,
    rows: Vec<Row>,
    value_bytes: usize,
}

#[derive(Clone, Default)]
struct StringColumn {
    text: Vec<u8>,
    lengths: Vec<usize>,
    /// Per row, 1 if it has a value and 0 for null.
    definition_levels: Vec<i16>,
}

impl<'a, W: Write + Send> ParquetEncoder<'a, W> {
    pub fn new(output: W, layout: &'a Layout) -> Result<Self, ParquetError> {
        let labels = &layout.labels;
        let attributes = (layout.attribute_names.iter())
            .map(|name| define_field(name, Cell::Text("")).with_repetition(Repetition::OPTIONAL));
        let columns = (layout.columns.iter())
            .map(|column| define_field(column.name, (column.read_cell)(&Row::default(), labels)));
        let fields = attributes
            .chain(columns)
            .map(|field| field.build().map(Arc::new));
        let schema = Type::group_type_builder("row")
            .with_fields(fields.collect::<Result<_, _>>()?)
            .build()?;
        let metadata = (labels.list_entries("asterism.").into_iter())
            .map(|(key, value)| KeyValue::new(key, value));
        let properties = WriterProperties::builder()
            .set_key_value_metadata(Some(metadata.collect()))
            .set_compression(Compression::SNAPPY)
            .set_dictionary_page_size_limit(MAX_DICTIONARY_BYTES)
            .build();
        Ok(Self {
            writer: SerializedFileWriter::new(output, schema.into(), properties.into())?,
            layout,
            string_columns: vec![StringColumn::default(); layout.attribute_names.len()],
            rows: Vec::new(),
            value_bytes: 0,
        })
    }

    fn write_row_group(&mut self) -> Result<(), ParquetError> {
        let mut group = self.writer.next_row_group()?;
        for column in self.string_columns.iter_mut().map(std::mem::take) {
            let mut text = Bytes::from(column.text);
            let values: Vec<ByteArray> = column
                .lengths
                .iter()
                .map(|&length| text.split_to(length).into())
                .collect();
            let mut writer = open_column(&mut group)?;
            let levels = Some(&column.definition_levels[..]);
            writer
                .typed::<ByteArrayType>()
                .write_batch(&values, levels, None)?;
            writer.close()?;
        }
        for column in &self.layout.columns {
            let cells = (self.rows.iter()).map(|row| (column.read_cell)(row, &self.layout.labels));
            write_cells(open_column(&mut group)?, cells)?;
        }
        self.rows.clear();
        self.value_bytes = 0;
        group.close().map(drop)
    }
}

impl<W: Write + Send> RowEncoder for ParquetEncoder<'_, W> {
    fn write_row(&mut self, mut key: RowKeyParts<'_>, figures: Figures) -> Result<(), QueryError> {
        self.rows.push(self.layout.build_row(&key, figures));
        for column in &mut self.string_columns {
            let value = key.values.next();
            column.definition_levels.push(value.is_some().into());
            if let Some(value) = value {
                column.text.extend_from_slice(value);
                column.lengths.push(value.len());
                self.value_bytes += value.len();
            }
        }
        if self.rows.len() >= MAX_GROUP_ROW_COUNT || self.value_bytes >= MAX_GROUP_VALUE_BYTES {
            self.write_row_group()?;
        }
        Ok(())
    }

    fn finish_file(mut self) -> Result<(), QueryError> {
        if !self.rows.is_empty() {
            self.write_row_group()?;
        }
        self.writer.close()?;
        Ok(())
    }
}

/// Returns the field that holds cells of the variant of `cell`.
fn define_field<'a>(name: &'a str, cell: Cell<'_>) -> PrimitiveTypeBuilder<'a> {
    let (required, optional) = (Repetition::REQUIRED, Repetition::OPTIONAL);
    let timestamp_type = LogicalType::timestamp(true, TimeUnit::MILLIS);
    let (physical_type, logical_type, repetition) = match cell {
        Cell::Integer(_) => (PhysicalType::INT64, None, required),
        Cell::OptionalInteger(_) => (PhysicalType::INT64, None, optional),
        Cell::OptionalFraction(_) => (PhysicalType::DOUBLE, None, optional),
        Cell::Boolean(_) => (PhysicalType::BOOLEAN, None, required),
        Cell::Text(_) => (
            PhysicalType::BYTE_ARRAY,
            Some(LogicalType::String),
            required,
        ),
        Cell::Timestamp(_) => (PhysicalType::INT64, Some(timestamp_type), required),
    };
    Type::primitive_type_builder(name, physical_type)
        .with_logical_type(logical_type)
        .with_repetition(repetition)
}

fn open_column<'a>(
    group: &'a mut SerializedRowGroupWriter<'_, impl Write + Send>,
) -> Result<SerializedColumnWriter<'a>, ParquetError> {
    let column = group.next_column()?;
    Ok(column.expect("the schema has one field per buffered column"))
}

fn write_cells<'a>(
    mut column: SerializedColumnWriter<'_>,
    cells: impl Iterator<Item = Cell<'a>>,
) -> Result<(), ParquetError> {
    // Only the buffer of the column's type is filled.
    let (mut integers, mut fractions, mut flags, mut texts) = (vec![], vec![], vec![], vec![]);
    let mut definition_levels = Vec::new();
    for cell in cells {
        let is_null = matches!(
            cell,
            Cell::OptionalInteger(None) | Cell::OptionalFraction(None)
        );
        definition_levels.push(i16::from(!is_null));
        match cell {
            Cell::Integer(integer) => integers.push(integer as i64),
            Cell::OptionalInteger(integer) => {
                integers.extend(integer.map(|integer| integer as i64))
            }
            Cell::OptionalFraction(fraction) => fractions.extend(fraction),
            Cell::Boolean(flag) => flags.push(flag),
            Cell::Text(text) => texts.push(ByteArray::from(text)),
            Cell::Timestamp(time) => integers.push(time.unix_ms as i64),
        }
    }
    // A required field ignores the levels.
    let levels = Some(&definition_levels[..]);
    match column.untyped() {
        ColumnWriter::Int64ColumnWriter(writer) => writer.write_batch(&integers, levels, None),
        ColumnWriter::DoubleColumnWriter(writer) => writer.write_batch(&fractions, levels, None),
        ColumnWriter::BoolColumnWriter(writer) => writer.write_batch(&flags, levels, None),
        ColumnWriter::ByteArrayColumnWriter(writer) => writer.write_batch(&texts, levels, None),
        _ => unreachable!("define_field uses no other physical type"),
    }?;
    column.close()
}
