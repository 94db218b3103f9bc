//! Requests to the report log's store that await a response.

use std::collections::BTreeMap;

use asterism_report_log::{StoreError, StoreRequest, StoreResponse};

use crate::facts::OwnerCheck;
use crate::rebuild::RebuildCall;
use crate::report_log::LogCall;

/// What the driver answers to a [`StoreCall`].
pub type StoreResult = Result<StoreResponse, StoreError>;

/// A request that the driver executes, in any order with others. It must answer each with one
/// [`crate::Event::StoreResult`], after a timeout with an error.
pub struct StoreCall {
    /// The ID of the result.
    pub call_id: u64,
    /// Returns the request. It may encrypt megabytes, so call it outside the node's thread.
    pub create_request: Box<dyn FnOnce() -> StoreRequest + Send>,
}

/// The component that gets a [`StoreResult`], and what it needs to continue.
pub(crate) enum StoreContinuation {
    /// The scan of the start with this ID, which shows whether the node's disk is old.
    DiskCheck {
        boot_id: u64,
    },
    /// Has the ID of an operation of the metadata leader.
    Facts(u64),
    Recovery {
        run_id: u64,
    },
    Download {
        download_id: u64,
    },
    Log(LogCall),
    OwnerCheck,
    Rebuild(RebuildCall),
}

impl StoreContinuation {
    /// Returns whether the component reads the last snapshot first, and so finds a foreign log itself.
    pub fn checks_owner(&self) -> bool {
        matches!(
            self,
            Self::Facts(_) | Self::Recovery { .. } | Self::OwnerCheck
        )
    }
}

#[derive(Default)]
pub(crate) struct StoreCallTable {
    pub owner_check: OwnerCheck,
    next_id: u64,
    continuations: BTreeMap<u64, StoreContinuation>,
}

impl StoreCallTable {
    /// Returns the ID that the result must have.
    pub fn insert_call(&mut self, continuation: StoreContinuation) -> u64 {
        self.next_id += 1;
        self.continuations.insert(self.next_id, continuation);
        self.next_id
    }

    pub fn take_call(&mut self, call_id: u64) -> StoreContinuation {
        (self.continuations.remove(&call_id)).expect("the driver answers each call once")
    }
}
