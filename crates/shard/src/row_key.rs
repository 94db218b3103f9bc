//! Row keys: `u32be(metric index) || u8(depth) || lp(value_1) || .. || lp(value_depth)`, where
//! `lp(value)` is `u16be(length) || value`.
//!
//! Keys are ordered as bytes. So the rows of a metric, of one of its depths, and of the descendants
//! of a prefix at one depth are each a contiguous range.
//!
//! The builders accept any input. A depth or length that its field cannot hold saturates, which
//! gives a key that matches no row, because the protocol's limits are lower.

use std::ops::Range;

use asterism_storage::Result;

use crate::codec::Reader;

/// The fields of a row key.
#[derive(Clone)]
pub struct RowKeyParts<'a> {
    /// Index of the row's metric in the cluster's metric list.
    pub metric_index: u32,
    /// The number of values.
    pub depth: u8,
    /// The values, outermost first.
    pub values: RowValues<'a>,
}

/// Iterator over the UTF-8 values of a row key.
#[derive(Clone)]
pub struct RowValues<'a>(Reader<'a>);

impl<'a> Iterator for RowValues<'a> {
    type Item = &'a [u8];

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        let size_bytes = u16::from_be_bytes(*self.0.read_array()?);
        self.0.read_bytes(size_bytes.into())
    }
}

/// Returns the key of the row with `values`.
pub fn build_key(metric_index: u32, values: &[impl AsRef<[u8]>]) -> Vec<u8> {
    build_key_prefix(metric_index, values.len(), values)
}

/// Returns the range of all rows of a metric, at every depth.
pub fn build_metric_range(metric_index: u32) -> Range<Vec<u8>> {
    build_prefix_range(metric_index.to_be_bytes().to_vec())
}

/// Returns the range of the rows at `depth` whose values start with `prefix`.
pub fn build_descendant_range(
    metric_index: u32,
    depth: usize,
    prefix: &[impl AsRef<[u8]>],
) -> Range<Vec<u8>> {
    build_prefix_range(build_key_prefix(metric_index, depth, prefix))
}

/// Splits `key` into its fields. Returns `None` unless it has exactly `depth` values.
#[inline]
pub fn split_key(key: &[u8]) -> Option<RowKeyParts<'_>> {
    let parts = split_prefix(key)?;
    let mut values = parts.values.clone();
    for _ in 0..parts.depth {
        values.next()?;
    }
    values.0.is_empty().then_some(parts)
}

/// Splits the start of a range of [`build_descendant_range`], which may have fewer than `depth` values.
#[inline]
pub fn split_prefix(key: &[u8]) -> Option<RowKeyParts<'_>> {
    let mut reader = Reader(key);
    Some(RowKeyParts {
        metric_index: u32::from_be_bytes(*reader.read_array()?),
        depth: reader.read_u8()?,
        values: RowValues(reader),
    })
}

/// Returns the encoding of the first `value_count` of `encoded_values`.
#[inline]
pub(crate) fn truncate_values(encoded_values: &[u8], value_count: u8) -> &[u8] {
    let mut values = RowValues(Reader(encoded_values));
    values.by_ref().take(value_count.into()).for_each(drop);
    &encoded_values[..encoded_values.len() - values.0.0.len()]
}

/// Appends `lp(value)`.
#[inline]
pub(crate) fn append_value(output: &mut Vec<u8>, value: &[u8]) {
    output.extend_from_slice(&u16::try_from(value.len()).unwrap_or(u16::MAX).to_be_bytes());
    output.extend_from_slice(value);
}

/// Returns the part of a key that precedes its values.
#[inline]
pub(crate) fn encode_header(metric_index: u32, depth: u8) -> [u8; 5] {
    let mut header = [depth; 5];
    header[..4].copy_from_slice(&metric_index.to_be_bytes());
    header
}

/// Returns the length of the longest common prefix.
#[inline]
pub(crate) fn count_shared_bytes(left: &[u8], right: &[u8]) -> usize {
    fn count_equal<T: PartialEq>(left: &[T], right: &[T]) -> usize {
        let pairs = left.iter().zip(right);
        pairs.take_while(|(left, right)| left == right).count()
    }
    let offset = 16 * count_equal(left.as_chunks::<16>().0, right.as_chunks().0);
    offset + count_equal(&left[offset..], &right[offset..])
}

/// Like [`slice::partition_point`], for a predicate that reads keys from a file.
pub(crate) fn find_partition_point<T>(
    items: &[T],
    mut is_below: impl FnMut(&T) -> Result<bool>,
) -> Result<usize> {
    let mut result = Ok(());
    let index = items
        .partition_point(|item| is_below(item).map_err(|error| result = Err(error)) == Ok(true));
    result.map(|()| index)
}

fn build_key_prefix(metric_index: u32, depth: usize, values: &[impl AsRef<[u8]>]) -> Vec<u8> {
    let mut key = encode_header(metric_index, u8::try_from(depth).unwrap_or(u8::MAX)).to_vec();
    for value in values {
        append_value(&mut key, value.as_ref());
    }
    key
}

fn build_prefix_range(start: Vec<u8>) -> Range<Vec<u8>> {
    // The next byte of a real key is a depth or the high byte of a length, both at most 32.
    let end = [&start[..], &[u8::MAX]].concat();
    start..end
}
