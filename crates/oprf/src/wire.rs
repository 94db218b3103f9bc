//! The paths and the framing of evaluation requests.

use crate::group::IDENTITY_ENCODING;
use crate::{ELEMENT_SIZE_BYTES, MAX_BATCH_SIZE, OprfError};

/// The query that omits the proof from a response.
pub const NO_PROOF_QUERY: &str = "proof=none";

/// Returns the path and query to which a client sends a [`BlindedBatch`](crate::BlindedBatch).
pub fn format_evaluation_path(epoch: u32) -> String {
    format!("/v1/epochs/{epoch}/evaluate?{NO_PROOF_QUERY}")
}

/// Returns the path to which a relay sends the concatenated requests of its clients.
pub fn format_merged_evaluation_path(epoch: u32) -> String {
    format!("/v1/epochs/{epoch}/evaluate-merged")
}

/// Returns the epoch in a client's `path`, which has no query, or `None` for any other path.
pub fn parse_evaluation_path(path: &str) -> Option<Result<u32, OprfError>> {
    let epoch = path
        .strip_prefix("/v1/epochs/")?
        .strip_suffix("/evaluate")?;
    Some(epoch.parse().map_err(|_| OprfError::InvalidEpoch))
}

/// Validates the length of `request` and returns its number of elements.
pub fn count_elements(request: &[u8]) -> Result<usize, OprfError> {
    if !request.len().is_multiple_of(ELEMENT_SIZE_BYTES) {
        return Err(OprfError::RequestLength(request.len()));
    }
    match request.len() / ELEMENT_SIZE_BYTES {
        element_count @ 1..=MAX_BATCH_SIZE => Ok(element_count),
        element_count => Err(OprfError::BatchSize(element_count)),
    }
}

/// Fails if `response`, one client's part of a merged response, marks an element as invalid.
pub fn reject_invalid_elements(response: &[u8]) -> Result<(), OprfError> {
    let mut elements = response.as_chunks().0.iter();
    match elements.position(|element| *element == IDENTITY_ENCODING) {
        Some(index) => Err(OprfError::InvalidElement(index)),
        None => Ok(()),
    }
}
