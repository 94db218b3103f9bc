//! The sizes and counts of an upload's envelopes.
//!
//! The sizes follow from the metrics that the application ships, and the counts from one padded
//! number, so an upload's shape does not list the metrics that it holds.

use asterism_protocol::{Epoch, Metric};
use rand_core::CryptoRng;

use crate::envelope::LENGTH_PREFIX_BYTES;
use crate::upload::{MAX_ENVELOPE_BYTES, MIN_ENVELOPE_COUNT};
use crate::{EnvelopeKey, EnvelopeSize, MAX_ENVELOPE_COUNT, UploadError};

/// Up to this size, larger envelopes cost less than those of another class would.
const MAX_NARROW_SIZE_BYTES: usize = 1024;
/// Each wide class has one envelope for this many of the first class.
const WIDE_CLASS_DIVISOR: usize = 8;

/// The size classes of one application's uploads.
#[derive(Clone, Debug)]
pub struct UploadLayout {
    /// Ascending. All but the first are wide.
    class_sizes: Vec<EnvelopeSize>,
}

impl UploadLayout {
    /// Returns the layout for an application that ships `metrics`.
    pub fn for_metrics(metrics: &[Metric]) -> Self {
        let get_size =
            |metric: &Metric| EnvelopeSize::for_layout(metric.report_size_bytes(), metric.layout());
        Self::from_sizes(metrics.iter().map(get_size))
    }

    /// Like [`Self::for_metrics`], for metrics in the standard layout with these report sizes.
    pub fn new(report_sizes_bytes: impl IntoIterator<Item = usize>) -> Self {
        Self::from_sizes((report_sizes_bytes.into_iter()).map(EnvelopeSize::for_report_size))
    }

    fn from_sizes(sizes: impl Iterator<Item = EnvelopeSize>) -> Self {
        let mut sizes = Vec::from_iter(sizes);
        sizes.sort();
        let median_bytes =
            (sizes.get(sizes.len().saturating_sub(1) / 2)).map_or(0, |size| size.as_bytes());
        let mut class_sizes = vec![sizes.pop().unwrap_or(EnvelopeSize::for_report_size(0))];
        for size in sizes.into_iter().rev() {
            let limit_bytes = (2 * size.as_bytes().max(median_bytes)).max(MAX_NARROW_SIZE_BYTES);
            if class_sizes[0].as_bytes() > limit_bytes {
                class_sizes.insert(0, size);
            }
        }
        Self { class_sizes }
    }

    /// Returns how many of the leading reports fit into one upload.
    pub fn count_fitting_reports(&self, report_sizes_bytes: impl Iterator<Item = usize>) -> usize {
        self.list_padded_counts(report_sizes_bytes).count()
    }

    /// Returns the envelopes of one upload: one for each of `reports`, and padding envelopes.
    pub fn seal_envelopes(
        &self,
        key: &EnvelopeKey,
        epoch: Epoch,
        reports: &[impl AsRef<[u8]>],
        rng: &mut impl CryptoRng,
    ) -> Result<Vec<u8>, UploadError> {
        let sizes_bytes = reports.iter().map(|report| report.as_ref().len());
        self.seal_padded_envelopes(key, epoch, reports, sizes_bytes, rng)
    }

    /// Like [`Self::seal_envelopes`], but pads for reports of `report_sizes_bytes`. An empty report
    /// can then replace any of them without a change of the upload's size.
    pub fn seal_padded_envelopes(
        &self,
        key: &EnvelopeKey,
        epoch: Epoch,
        reports: &[impl AsRef<[u8]>],
        report_sizes_bytes: impl Iterator<Item = usize>,
        rng: &mut impl CryptoRng,
    ) -> Result<Vec<u8>, UploadError> {
        let reports = reports.iter().map(AsRef::as_ref);
        let padded_counts = Vec::from_iter(self.list_padded_counts(report_sizes_bytes));
        if padded_counts.len() < reports.len() {
            return Err(UploadError::ReportCount {
                count: reports.len(),
                max_count: padded_counts.len(),
            });
        }
        let padded_count = *padded_counts.last().unwrap_or(&MIN_ENVELOPE_COUNT);
        let mut envelopes = Vec::with_capacity(self.measure_upload(padded_count).1);
        for (class_index, (size, count)) in self.list_classes(padded_count).enumerate() {
            let is_member = |report: &&[u8]| self.find_class(report.len()) == Some(class_index);
            let mut members = reports.clone().filter(is_member);
            for _ in 0..count {
                envelopes.extend((size.as_bytes() as u16).to_be_bytes());
                let report = members.next().unwrap_or_default();
                key.seal_envelope(epoch, report, size, rng, &mut envelopes)?;
            }
        }
        Ok(envelopes)
    }

    /// Returns the padded count after each report, until one does not fit.
    fn list_padded_counts(
        &self,
        report_sizes_bytes: impl Iterator<Item = usize>,
    ) -> impl Iterator<Item = usize> {
        // Index 0 counts the reports of all classes.
        let mut required_counts = vec![0; self.class_sizes.len()];
        report_sizes_bytes.map_while(move |size_bytes| {
            required_counts[0] += 1;
            if let class_index @ 1.. = self.find_class(size_bytes)? {
                required_counts[class_index] += WIDE_CLASS_DIVISOR;
            }
            let padded_count = pad_count(*required_counts.iter().max()?);
            let (count, size_bytes) = self.measure_upload(padded_count);
            (count <= MAX_ENVELOPE_COUNT && size_bytes <= MAX_ENVELOPE_BYTES)
                .then_some(padded_count)
        })
    }

    fn find_class(&self, report_size_bytes: usize) -> Option<usize> {
        (self.class_sizes.iter()).position(|size| size.holds_report(report_size_bytes))
    }

    /// Returns the size and the envelope count of each class.
    fn list_classes(&self, padded_count: usize) -> impl Iterator<Item = (EnvelopeSize, usize)> {
        let wide_counts = std::iter::repeat(padded_count / WIDE_CLASS_DIVISOR);
        (self.class_sizes.iter().copied()).zip([padded_count].into_iter().chain(wide_counts))
    }

    /// Returns the envelope count of an upload, and its size in bytes without the header.
    fn measure_upload(&self, padded_count: usize) -> (usize, usize) {
        (self.list_classes(padded_count)).fold((0, 0), |total, (size, count)| {
            (
                total.0 + count,
                total.1 + count * (LENGTH_PREFIX_BYTES + size.as_bytes()),
            )
        })
    }
}

fn pad_count(count: usize) -> usize {
    if count <= 16 {
        return count.next_power_of_two().max(MIN_ENVELOPE_COUNT);
    }
    count.next_multiple_of(1 << (count.ilog2() - 3))
}
