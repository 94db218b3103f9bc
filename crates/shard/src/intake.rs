//! The compact form in which a collector passes reports to the shards.
//!
//! ```text
//! intake = (report || layer message, if its ending is sealed)*
//! report = u8(size) || ID || u8(min(slot, 191)) || u8(ending << 5 | opened layer count)
//!          || varint(row << 1 | has_share) per opened layer
//!          || varint(metric index), if its ending is invalid; release 0.1 omits and ignores it
//! ```

use asterism_protocol::{LayerContext, Layout, MAX_ATTRIBUTE_COUNT, Slot};
use bytes::Bytes;

use crate::codec::{Reader, write_varint};
use crate::layer_message::{LayerMessage, UnopenedLayer};
use crate::{ReportId, RowNumber, row_key};

/// Later slots share one partition of the deduplication index.
const MAX_SLOT: u8 = 191;
const ID_OFFSET: usize = 1;
const SLOT_OFFSET: usize = 13;
const FLAGS_OFFSET: usize = 14;
const REPORT_HEADER_BYTES: usize = 15;
const ENDING_SHIFT: u32 = 5;
const ENDING_OPENED: u8 = 0;
const ENDING_INVALID: u8 = 1;
const ENDING_SEALED: u8 = 2;

/// Encodes the payload of [`Command::Intake`](crate::Command::Intake). The concatenation of two
/// payloads is a valid payload.
#[derive(Default)]
pub struct IntakeBuilder {
    encoded: Vec<u8>,
    /// The opened values of the current report.
    prefix: Vec<u8>,
}

impl IntakeBuilder {
    /// Creates a builder without reports.
    pub fn new() -> Self {
        Self::default()
    }

    /// Starts a report. It is discarded unless a `finish_*` method of the result is called.
    #[inline]
    pub fn begin_report(&mut self, id: ReportId, slot: Slot) -> ReportEncoder<'_> {
        let committed_bytes = self.encoded.len();
        let mut header = [0; REPORT_HEADER_BYTES];
        header[ID_OFFSET..SLOT_OFFSET].copy_from_slice(&id.0);
        header[SLOT_OFFSET] = slot.0.min(MAX_SLOT.into()) as u8;
        self.encoded.extend_from_slice(&header);
        self.prefix.clear();
        ReportEncoder {
            builder: self,
            committed_bytes,
            opened_count: 0,
        }
    }

    /// The encoded reports.
    pub fn as_bytes(&self) -> &[u8] {
        &self.encoded
    }

    /// The size of the encoded reports.
    pub fn size_bytes(&self) -> usize {
        self.encoded.len()
    }

    /// Returns whether the builder has no report.
    pub fn is_empty(&self) -> bool {
        self.encoded.is_empty()
    }

    /// Removes all reports and keeps the allocation.
    pub fn clear(&mut self) {
        self.encoded.clear();
    }

    /// Returns a copy of the encoded reports and clears the builder.
    pub fn take_payload(&mut self) -> Bytes {
        let payload = Bytes::copy_from_slice(&self.encoded);
        self.clear();
        payload
    }
}

/// Encodes one report: its opened layers, outermost first, and then its ending.
#[must_use = "the report is discarded unless it is finished"]
pub struct ReportEncoder<'a> {
    builder: &'a mut IntakeBuilder,
    /// The size of the builder's finished reports.
    committed_bytes: usize,
    opened_count: u8,
}

impl ReportEncoder<'_> {
    /// Adds a valid layer. `row` and `value` are those of its [`RevealedKey`](crate::RevealedKey).
    #[inline]
    pub fn push_opened_layer(&mut self, row: RowNumber, has_share: bool, value: &[u8]) {
        assert!(
            usize::from(self.opened_count) < MAX_ATTRIBUTE_COUNT,
            "report has more than {MAX_ATTRIBUTE_COUNT} layers"
        );
        self.opened_count += 1;
        write_varint(&mut self.builder.encoded, row.0 << 1 | u64::from(has_share));
        row_key::append_value(&mut self.builder.prefix, value);
    }

    /// Ends a report whose layers were all opened.
    #[inline]
    pub fn finish_opened(mut self) {
        self.finish(ENDING_OPENED);
    }

    /// Ends a report whose next layer is invalid under its group's revealed key.
    #[inline]
    pub fn finish_invalid(mut self, metric_index: u32) {
        write_varint(&mut self.builder.encoded, metric_index.into());
        self.finish(ENDING_INVALID);
    }

    /// Ends a report with the unopened `layer`, whose key the collector does not have.
    #[inline]
    pub fn finish_sealed(
        mut self,
        metric_index: u32,
        layout: Layout,
        context: &LayerContext,
        layer: &[u8],
    ) {
        self.finish(ENDING_SEALED);
        let IntakeBuilder { encoded, prefix } = &mut *self.builder;
        UnopenedLayer {
            metric_index,
            layout,
            layer_index: self.opened_count,
            prefix,
            context,
            layer,
        }
        .write_message(encoded);
        self.committed_bytes = encoded.len();
    }

    #[inline]
    fn finish(&mut self, ending: u8) {
        let report = &mut self.builder.encoded[self.committed_bytes..];
        report[0] = u8::try_from(report.len()).expect("the layer count is limited");
        report[FLAGS_OFFSET] = ending << ENDING_SHIFT | self.opened_count;
        self.committed_bytes += report.len();
    }
}

impl Drop for ReportEncoder<'_> {
    #[inline]
    fn drop(&mut self) {
        self.builder.encoded.truncate(self.committed_bytes);
    }
}

/// One encoded report, of at least the header's size.
#[derive(Clone, Copy)]
pub(crate) struct IntakeReport<'a>(&'a [u8]);

/// What follows the opened layers of a report.
pub(crate) enum ReportEnding {
    Opened,
    Invalid { metric_index: Option<u32> },
    Sealed,
}

impl<'a> IntakeReport<'a> {
    #[inline]
    pub fn read(reader: &mut Reader<'a>) -> Option<Self> {
        let size_bytes = *reader.0.first()?;
        let encoded = reader.read_bytes(size_bytes.into())?;
        (encoded.len() >= REPORT_HEADER_BYTES).then_some(Self(encoded))
    }

    /// Reads one entry of an intake. In a channel, no layer follows a report.
    #[inline]
    pub fn read_with_layer(reader: &mut Reader<'a>) -> Option<(Self, Option<LayerMessage<'a>>)> {
        let report = Self::read(reader)?;
        if !report.is_sealed() {
            return Some((report, None));
        }
        Some((report, Some(LayerMessage::read(reader)?)))
    }

    #[inline]
    pub fn is_sealed(&self) -> bool {
        self.0[FLAGS_OFFSET] >> ENDING_SHIFT == ENDING_SEALED
    }

    #[inline]
    pub fn as_bytes(&self) -> &'a [u8] {
        self.0
    }

    #[inline]
    pub fn id(&self) -> [u8; 12] {
        *self.0[ID_OFFSET..]
            .first_chunk()
            .expect("the header contains the ID")
    }

    #[inline]
    pub fn slot(&self) -> u8 {
        self.0[SLOT_OFFSET].min(MAX_SLOT)
    }

    #[inline]
    pub fn opened_count(&self) -> u8 {
        self.0[FLAGS_OFFSET] % (1 << ENDING_SHIFT)
    }

    /// Calls `visit(row, has_share)` for each opened layer. Returns `None` if the report is malformed.
    #[inline]
    pub fn visit_layers(&self, mut visit: impl FnMut(RowNumber, bool)) -> Option<ReportEnding> {
        let mut reader = Reader(&self.0[REPORT_HEADER_BYTES..]);
        for _ in 0..self.opened_count() {
            let layer: u64 = reader.read_varint()?;
            visit(RowNumber(layer >> 1), layer & 1 == 1);
        }
        match self.0[FLAGS_OFFSET] >> ENDING_SHIFT {
            ENDING_OPENED => Some(ReportEnding::Opened),
            ENDING_INVALID => Some(ReportEnding::Invalid {
                metric_index: reader.read_varint(),
            }),
            ENDING_SEALED => Some(ReportEnding::Sealed),
            _ => None,
        }
    }
}
