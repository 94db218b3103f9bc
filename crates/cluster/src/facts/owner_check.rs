//! Keeps a node whose `[report_log]` names the wrong store from using it. That may have another
//! cluster's log, nothing, or a former copy of this cluster's log.
//!
//! Its objects would be missing from the right log and unreadable in the other, and a replay would
//! find none of its own. So `store_calls` holds the requests until the last snapshot has shown that
//! this cluster is the owner, and while the store lacks a snapshot that the metadata names.
//! Otherwise the node refuses reports too.

use asterism_report_log::{StoreRequest, StoreResponse};

use super::FactLoader;
use super::objects::{SNAPSHOTS_PREFIX, format_snapshot_key};
use crate::store_calls::StoreFailure;

/// The interval between the checks until one passes.
const CHECK_INTERVAL_MS: u64 = 1000;
/// The interval between the listings that show whether the store has lost its content since.
const LISTING_INTERVAL_MS: u64 = 5000;
pub(super) const EMPTY_STORE_ERROR: &str =
    "the store is empty, expected this cluster's report log in it";

#[derive(Default)]
pub(crate) struct OwnerCheck {
    has_passed: bool,
    /// The result of the last check that the store has answered.
    is_foreign: bool,
    /// Whether the store had no snapshot at its last answer.
    is_empty: Option<bool>,
    /// See [`crate::metadata::Metadata::get_expected_sequence`].
    expected_sequence: u64,
    /// Its value at the start of the last check or listing.
    checked_sequence: u64,
    /// Present while the request of a check runs.
    loader: Option<FactLoader>,
    is_listing: bool,
    /// Why the last check has not passed.
    failure: Option<StoreFailure>,
    next_check_ms: u64,
}

impl OwnerCheck {
    pub fn has_passed(&self) -> bool {
        self.has_passed
    }

    pub fn is_foreign(&self) -> bool {
        self.is_foreign
    }

    /// Returns whether the store has no snapshot, or `None` before its first answer.
    pub fn is_empty(&self) -> Option<bool> {
        self.is_empty
    }

    /// Call it in each tick.
    pub fn set_expected_sequence(&mut self, sequence: u64) {
        self.expected_sequence = sequence;
        // A check of an empty store no longer counts once a snapshot is expected.
        if sequence > 0 && self.has_passed && self.is_empty == Some(true) {
            (self.has_passed, self.next_check_ms) = (false, 0);
        }
    }

    pub fn get_failure(&self) -> Option<&StoreFailure> {
        self.failure.as_ref()
    }

    /// Returns the request that starts a check, if one is due.
    pub fn poll_request(&mut self, now_ms: u64) -> Option<StoreRequest> {
        let is_due = match self.has_passed {
            true if self.expected_sequence == 0 => false,
            true if self.expected_sequence > self.checked_sequence => true,
            _ => now_ms >= self.next_check_ms,
        };
        (is_due && self.loader.is_none() && !self.is_listing).then(|| {
            self.checked_sequence = self.expected_sequence;
            if self.has_passed {
                self.is_listing = true;
                return StoreRequest::List {
                    prefix: SNAPSHOTS_PREFIX.into(),
                    start_after: Some(format_snapshot_key(self.checked_sequence - 1)),
                    max_count: 1,
                };
            }
            // A damaged snapshot names no owner.
            let (loader, request) = FactLoader::start(Default::default(), u64::MAX, None);
            self.loader = Some(loader);
            request
        })
    }

    /// Returns the next request of the check, if it has one.
    pub fn handle_response(
        &mut self,
        response: StoreResponse,
        now_ms: u64,
        is_foreign: impl FnOnce(&super::objects::Snapshot) -> bool,
    ) -> Option<StoreRequest> {
        if std::mem::take(&mut self.is_listing) {
            self.has_passed &= response != StoreResponse::Entries(Vec::new());
            self.next_check_ms = now_ms + u64::from(self.has_passed) * LISTING_INTERVAL_MS;
            return None;
        }
        let mut loader = self.loader.take().expect("a running request has a loader");
        let error = match loader.handle_response(response) {
            Ok(Some(request)) => {
                self.loader = Some(loader);
                return Some(request);
            }
            Ok(None) => {
                self.is_foreign = loader.facts.snapshot.as_deref().is_some_and(is_foreign);
                self.is_empty = Some(loader.facts.sequence == 0);
                if self.is_foreign {
                    Some("the report log belongs to another cluster".into())
                } else if loader.facts.sequence >= self.checked_sequence {
                    None
                } else if loader.facts.sequence == 0 {
                    Some(EMPTY_STORE_ERROR.into())
                } else {
                    Some(format!(
                        "the store lacks {}, so it is a former copy of the report log",
                        format_snapshot_key(self.checked_sequence)
                    ))
                }
            }
            Err(error) => Some(error),
        };
        self.has_passed = error.is_none();
        self.next_check_ms = match self.has_passed {
            true => now_ms + LISTING_INTERVAL_MS,
            false => now_ms + CHECK_INTERVAL_MS,
        };
        match error {
            Some(error) => StoreFailure::record_error(&mut self.failure, error, now_ms),
            None => self.failure = None,
        }
        None
    }
}
