//! The exchange of the report log's gaps between a node and the randomness replicas.
//!
//! A gap is stored at half of the replicas before a report of it is acknowledged, and a check reads
//! more than half. So every check finds every such gap.

use asterism_protocol::{Gap, GapsDocument};

/// What a node asks its collector to send to every randomness replica.
#[derive(Clone, Debug)]
pub struct GapRequest {
    /// The open gaps.
    pub document: GapsDocument,
    /// The version of the check that waits for an answer, if any.
    pub check_version: Option<u64>,
    /// The node's monotonic time. Each replica answers after it.
    pub start_ms: u64,
}

impl GapRequest {
    /// Returns false if this request must be sent at once, although `earlier` has just been sent.
    pub fn is_repetition_of(&self, earlier: &Self) -> bool {
        (&self.document, self.check_version) == (&earlier.document, earlier.check_version)
    }
}

/// The answers to one [`GapRequest`] so far.
#[derive(Clone, Debug)]
pub struct GapAnswers {
    /// What the replicas that have answered have stored.
    pub request: GapRequest,
    /// The gaps of all answers.
    pub gaps: Vec<Gap>,
    answer_count: usize,
    replica_count: usize,
}

impl GapAnswers {
    /// Returns the state before the first answer.
    pub fn new(request: GapRequest, replica_count: usize) -> Self {
        Self {
            request,
            gaps: Vec::new(),
            answer_count: 0,
            replica_count,
        }
    }

    /// Adds the answer of another replica.
    pub fn add_answer(&mut self, gaps: &[Gap]) {
        self.gaps.extend(gaps);
        self.answer_count += 1;
    }

    /// Returns whether every later read quorum has the gaps of the request.
    pub fn has_write_quorum(&self) -> bool {
        2 * self.answer_count >= self.replica_count
    }

    /// Returns whether `gaps` has each gap that a write quorum had stored before the request.
    pub fn has_read_quorum(&self) -> bool {
        2 * self.answer_count > self.replica_count || self.replica_count == 0
    }
}
