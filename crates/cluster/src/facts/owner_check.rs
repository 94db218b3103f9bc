//! Keeps a node whose `[report_log]` names another cluster's log from using it.
//!
//! Its objects would be missing from the right log and unreadable in the other, and a replay would
//! find none of its own. So `store_calls` holds the requests until the last snapshot has shown that
//! this cluster is the owner. Otherwise the node refuses reports too.

use asterism_report_log::{StoreRequest, StoreResponse};

use super::FactLoader;
use crate::store_calls::StoreFailure;

/// The interval between the checks while the log is foreign.
const CHECK_INTERVAL_MS: u64 = 1000;

#[derive(Default)]
pub(crate) struct OwnerCheck {
    has_passed: bool,
    /// The result of the last check that the store has answered.
    is_foreign: bool,
    /// Present while a request runs.
    loader: Option<FactLoader>,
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

    pub fn get_failure(&self) -> Option<&StoreFailure> {
        self.failure.as_ref()
    }

    /// Returns the request that starts a check, if one is due.
    pub fn poll_request(&mut self, now_ms: u64) -> Option<StoreRequest> {
        (self.loader.is_none() && now_ms >= self.next_check_ms).then(|| {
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
        let mut loader = self.loader.take().expect("a running request has a loader");
        let error = match loader.handle_response(response) {
            Ok(Some(request)) => {
                self.loader = Some(loader);
                return Some(request);
            }
            Ok(None) => {
                self.is_foreign = loader.facts.snapshot.as_deref().is_some_and(is_foreign);
                (self.is_foreign).then(|| "the report log belongs to another cluster".into())
            }
            Err(error) => Some(error),
        };
        self.has_passed = error.is_none();
        self.next_check_ms = now_ms + CHECK_INTERVAL_MS;
        match error {
            Some(error) => StoreFailure::record_error(&mut self.failure, error, now_ms),
            None => self.failure = None,
        }
        None
    }
}
