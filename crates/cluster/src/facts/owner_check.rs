//! Keeps a node whose `[report_log]` names another cluster's log from using it.
//!
//! Its objects would be missing from the right log and unreadable in the other, and a replay would
//! find none of its own. So requests wait until the last snapshot has shown the owner, and fail if
//! that is another cluster. The node then refuses reports too, which would only open a gap.

use asterism_report_log::{StoreError, StoreRequest};

use super::FactLoader;
use crate::store_calls::{StoreCall, StoreResult};

#[derive(Default)]
pub(crate) struct OwnerCheck {
    has_passed: bool,
    /// The result of the last check that the store has answered.
    is_foreign: bool,
    /// Present while a request runs.
    loader: Option<FactLoader>,
    waiting_calls: Vec<StoreCall>,
}

/// What follows a response of the store.
pub(crate) enum OwnerStep {
    Continue(StoreRequest),
    Release(Vec<StoreCall>),
    Fail(Vec<StoreCall>, StoreError),
}

impl OwnerCheck {
    pub fn has_passed(&self) -> bool {
        self.has_passed
    }

    pub fn is_foreign(&self) -> bool {
        self.is_foreign
    }

    /// Returns the request that starts the check, unless one runs.
    pub fn hold_call(&mut self, call: StoreCall) -> Option<StoreRequest> {
        self.waiting_calls.push(call);
        self.loader.is_none().then(|| {
            // A damaged snapshot names no owner.
            let (loader, request) = FactLoader::start(Default::default(), u64::MAX, None);
            self.loader = Some(loader);
            request
        })
    }

    pub fn handle_result(
        &mut self,
        result: StoreResult,
        is_foreign: impl FnOnce(&super::objects::Snapshot) -> bool,
    ) -> OwnerStep {
        let mut loader = self.loader.take().expect("a running request has a loader");
        let error = match result
            .and_then(|response| loader.handle_response(response).map_err(StoreError))
        {
            Ok(Some(request)) => {
                self.loader = Some(loader);
                return OwnerStep::Continue(request);
            }
            Ok(None) => {
                self.is_foreign = loader.facts.snapshot.as_deref().is_some_and(is_foreign);
                (self.is_foreign)
                    .then(|| StoreError("the report log belongs to another cluster".into()))
            }
            Err(error) => Some(error),
        };
        self.has_passed = error.is_none();
        let calls = std::mem::take(&mut self.waiting_calls);
        match error {
            Some(error) => OwnerStep::Fail(calls, error),
            None => OwnerStep::Release(calls),
        }
    }
}
