//! Keeps a node whose `[report_log]` names another cluster's log, or an empty store, from using it.
//!
//! Its objects would be missing from the right log and unreadable in the other, and a replay would
//! find none of its own. So `store_calls` holds the requests until the last snapshot has shown that
//! this cluster is the owner. Otherwise the node refuses reports too.

use asterism_report_log::{StoreRequest, StoreResponse};

use super::FactLoader;
use super::objects::SNAPSHOTS_PREFIX;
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
    /// See [`crate::metadata::Metadata::expects_snapshot`].
    expects_snapshot: bool,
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

    /// Call it in each tick. A check of an empty store no longer counts once a snapshot is expected.
    pub fn expect_snapshot(&mut self, expects_snapshot: bool) {
        if expects_snapshot && self.has_passed && self.is_empty == Some(true) {
            (self.has_passed, self.next_check_ms) = (false, 0);
        }
        self.expects_snapshot = expects_snapshot;
    }

    pub fn get_failure(&self) -> Option<&StoreFailure> {
        self.failure.as_ref()
    }

    /// Returns the request that starts a check, if one is due.
    pub fn poll_request(&mut self, now_ms: u64) -> Option<StoreRequest> {
        let is_needed = !self.has_passed || self.expects_snapshot;
        (is_needed && self.loader.is_none() && !self.is_listing && now_ms >= self.next_check_ms)
            .then(|| {
                if self.has_passed {
                    self.is_listing = true;
                    return StoreRequest::List {
                        prefix: SNAPSHOTS_PREFIX.into(),
                        start_after: None,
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
            self.is_empty = Some(response == StoreResponse::Entries(Vec::new()));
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
                } else {
                    (self.expects_snapshot && loader.facts.sequence == 0)
                        .then(|| EMPTY_STORE_ERROR.into())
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
