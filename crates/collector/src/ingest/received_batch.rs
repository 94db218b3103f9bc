//! Frames valid reports as a batch for the report log.

use asterism_protocol::append_to_batch;
use bytes::Bytes;

use crate::ingest::catalog::ValidReport;

const LENGTH_PREFIX_BYTES: usize = size_of::<u16>();

impl AsRef<[u8]> for ValidReport<'_> {
    fn as_ref(&self) -> &[u8] {
        self.bytes
    }
}

pub(super) fn copy_reports(reports: &[impl AsRef<[u8]>]) -> Bytes {
    let mut batch = Vec::with_capacity(compute_batch_bytes(reports));
    for report in reports {
        append_to_batch(&mut batch, report.as_ref());
    }
    batch.into()
}

/// Like [`copy_reports`] for frames of the batch `body`, in their order. Consecutive frames are not
/// copied if they are at least half of `body`, which their slice keeps allocated.
pub(super) fn share_reports(reports: &[impl AsRef<[u8]>], body: Option<&Bytes>) -> Bytes {
    let find_slice = || {
        let (body, first, last) = (body?, reports.first()?, reports.last()?);
        let get_offset = |pointer: *const u8| pointer.addr() - body.as_ptr().addr();
        let range = get_offset(first.as_ref().as_ptr()) - LENGTH_PREFIX_BYTES
            ..get_offset(last.as_ref().as_ptr_range().end);
        (range.len() == compute_batch_bytes(reports) && 2 * range.len() >= body.len())
            .then(|| body.slice(range))
    };
    find_slice().unwrap_or_else(|| copy_reports(reports))
}

fn compute_batch_bytes(reports: &[impl AsRef<[u8]>]) -> usize {
    let sizes = reports.iter().map(|report| report.as_ref().len());
    sizes.map(|size| LENGTH_PREFIX_BYTES + size).sum()
}

#[cfg(test)]
mod tests {
    use asterism_protocol::parse_batch;

    use super::*;

    #[test]
    fn batch_has_exactly_the_selected_reports_and_shares_only_a_long_range() {
        let body = copy_reports(&[[0; 5], [1; 5], [2; 5], [3; 5]]);
        let frames = Vec::from_iter(parse_batch(&body).unwrap());
        let shared_masks = [0b0011, 0b0110, 0b1100, 0b0111, 0b1110, 0b1111];
        for mask in 1..16 {
            let indexes = (0..4).filter(|index| mask >> index & 1 == 1);
            let reports = Vec::from_iter(indexes.map(|index| frames[index]));
            let batch = share_reports(&reports, Some(&body));
            assert!(parse_batch(&batch).unwrap().eq(reports), "{mask:04b}");
            let is_shared = body.as_ptr_range().contains(&batch.as_ptr());
            assert_eq!(is_shared, shared_masks.contains(&mask), "{mask:04b}");
        }
    }
}
