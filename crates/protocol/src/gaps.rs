//! The document in which a cluster deposits the gaps of its report log at the randomness replicas.

use serde::{Deserialize, Serialize};

use crate::Epoch;

/// The path of the request, which is a `POST`.
pub const GAPS_PATH: &str = "/v1/gaps";
/// A [`GapsDocument`] has at most this many gaps.
pub const MAX_GAP_COUNT: usize = 256;
/// No valid [`GapsDocument`] is longer as JSON.
pub const MAX_GAPS_DOCUMENT_BYTES: usize = 32 << 10;

/// Request and response of [`GAPS_PATH`]. The response is the union of all requests with its `log_id`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GapsDocument {
    /// Random, and known only to the cluster, so that nobody else can add a gap.
    pub log_id: u64,
    /// In the order of their addition.
    pub gaps: Vec<Gap>,
}

/// A time in which a cluster may have acknowledged reports that its report log lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gap {
    /// The epoch of the reports.
    pub epoch: Epoch,
    /// The stream of the log, or `None` for a permanent gap.
    pub stream: Option<u64>,
    /// A revision of the stream's record in which the gap was open.
    pub revision: u64,
}

impl GapsDocument {
    /// Adds `gaps`, and drops the oldest ones above [`MAX_GAP_COUNT`]. Returns whether any was new.
    pub fn merge_gaps(&mut self, gaps: &[Gap]) -> bool {
        let mut has_changed = false;
        for &gap in gaps {
            let is_same_stream = |own: &Gap| (own.epoch, own.stream) == (gap.epoch, gap.stream);
            if !(self.gaps.iter()).any(|own| is_same_stream(own) && own.revision >= gap.revision) {
                self.gaps.retain(|own| !is_same_stream(own));
                self.gaps.push(gap);
                has_changed = true;
            }
        }
        (self.gaps).drain(..self.gaps.len().saturating_sub(MAX_GAP_COUNT));
        has_changed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn merge_keeps_the_highest_revision_of_the_latest_streams() {
        let create_gap = |index: usize, revision| Gap {
            epoch: Epoch::new(u32::MAX),
            stream: Some(u64::MAX - index as u64),
            revision,
        };
        let mut document = GapsDocument::default();
        assert!(document.merge_gaps(&[create_gap(0, 1), create_gap(0, 3)]));
        assert!(!document.merge_gaps(&[create_gap(0, 2), create_gap(0, 3)]));
        assert_eq!(document.gaps, [create_gap(0, 3)]);
        let gaps = Vec::from_iter((1..=MAX_GAP_COUNT).map(|index| create_gap(index, u64::MAX)));
        document.merge_gaps(&gaps);
        assert_eq!(document.gaps, gaps);
        assert!(serde_json::to_vec(&document).unwrap().len() < MAX_GAPS_DOCUMENT_BYTES);
    }
}
