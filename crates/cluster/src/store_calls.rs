//! The one place that repeats requests to the report log's store.
//!
//! A caller gets a proven response, or keeps waiting. Each failed request is repeated alone, with
//! the same content and a backoff, so no caller has a retry loop. Meanwhile
//! [`StoreCallTable::find_failure`] tells it why it waits. See `journal/store-errors.md`.
//!
//! A leader's requests go through a peer while only that reaches the store, because a group may have
//! no other member that could lead it.

mod access;
mod location;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Arc, LazyLock};

use asterism_cluster_api::NodeId;
use asterism_report_log::{StoreError, StoreRequest, StoreResponse};

pub(crate) use self::access::{StoreAccess, StorePing};
pub(crate) use self::location::{LocationCall, LocationCheck, LocationPing};
use crate::event::Action;
use crate::facts::OwnerCheck;
use crate::message::Caller;
use crate::rebuild::RebuildCall;
use crate::report_log::LogCall;

/// The limit on this node's running requests. Those of [`Priority::Bulk`] get at most half of it,
/// so a replay that hangs delays no write.
const MAX_RUNNING_COUNT: usize = 64;
const MAX_BULK_COUNT: usize = MAX_RUNNING_COUNT / 2;
/// Writes of this size are repeated one at a time. Together, they could saturate a slow link so that
/// each times out again, for good.
const LARGE_WRITE_BYTES: usize = 64 << 10;
const MIN_BACKOFF_MS: u64 = 50;
const MAX_BACKOFF_MS: u64 = 1000;
/// See [`StoreContinuation::get_retry_duration_ms`].
const BOUNDED_RETRY_DURATION_MS: u64 = 5000;

/// An object is unreadable once its read has failed for this long while the probe succeeds.
const UNREADABLE_DELAY_MS: u64 = 10_000;

/// What the driver answers to a [`StoreCall`].
pub type StoreResult = Result<StoreResponse, StoreError>;

type CreateRequest = Box<dyn FnOnce() -> StoreRequest + Send>;

/// A request that the driver executes, in any order with others. It must answer each with one
/// [`crate::Event::StoreResult`], after a timeout with an error.
pub struct StoreCall {
    /// The ID of the result.
    pub call_id: u64,
    /// Returns the request. It may encrypt megabytes, so call it outside the node's thread.
    pub create_request: CreateRequest,
}

/// The component that gets the response, and what it needs to continue.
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
    /// The request of a peer that does not reach the store.
    Forwarded(Caller),
    Location(LocationCall),
    Log(LogCall),
    OwnerCheck,
    Probe,
    Rebuild(RebuildCall),
}

/// The order in which waiting requests start.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Priority {
    /// An acknowledgement waits for it.
    Live,
    Control,
    Bulk,
}

impl StoreContinuation {
    /// Returns whether the component reads the last snapshot first, and so finds a foreign log itself.
    fn checks_owner(&self) -> bool {
        matches!(
            self,
            Self::Facts(_)
                | Self::Recovery { .. }
                | Self::OwnerCheck
                | Self::Location(LocationCall::List)
        )
    }

    /// Returns whether the component must use the same store as the other nodes.
    fn needs_common_store(&self) -> bool {
        !matches!(
            self,
            Self::DiskCheck { .. } | Self::Recovery { .. } | Self::OwnerCheck | Self::Location(_)
        )
    }

    /// Returns whether only the leader of a group can make the request.
    fn is_forwardable(&self) -> bool {
        match self {
            Self::Rebuild(call) => !matches!(call, RebuildCall::Read { .. }),
            _ => matches!(self, Self::Facts(_)),
        }
    }

    fn get_priority(&self) -> Priority {
        match self {
            Self::Log(_) => Priority::Live,
            Self::Download { .. } | Self::Rebuild(RebuildCall::Read { .. }) => Priority::Bulk,
            _ => Priority::Control,
        }
    }

    /// Returns false if the component reports a failure itself, or can continue without the object.
    pub fn needs_cause(&self) -> bool {
        !self.accepts_unreadable()
            && !matches!(
                self,
                Self::Facts(_) | Self::Recovery { .. } | Self::Forwarded(_) | Self::Location(_)
            )
    }

    /// Returns whether the component can continue without an object, and so may get
    /// [`StoreResponse::Unreadable`].
    fn accepts_unreadable(&self) -> bool {
        matches!(
            self,
            Self::DiskCheck { .. }
                | Self::Download { .. }
                | Self::Rebuild(RebuildCall::Scan { .. } | RebuildCall::Read { .. })
        )
    }

    /// Returns how long the request may fail until the component gets the error. With `None` it
    /// never gets one. An operator waits for a recovery, and a download has other sources.
    fn get_retry_duration_ms(&self) -> Option<u64> {
        match self {
            Self::Recovery { .. } | Self::Download { .. } => Some(BOUNDED_RETRY_DURATION_MS),
            Self::Probe | Self::Forwarded(_) => Some(0),
            _ => None,
        }
    }
}

/// Why a request has not succeeded yet.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct StoreFailure {
    /// The time of the first failure.
    pub since_ms: u64,
    /// The last error, with the key or the prefix of the request.
    pub message: String,
}

impl StoreFailure {
    /// Sets the message of `failure`, and keeps its `since_ms` if it has one.
    pub fn record_error(failure: &mut Option<Self>, message: String, now_ms: u64) {
        let since_ms = failure.as_ref().map_or(now_ms, |own| own.since_ms);
        *failure = Some(Self { since_ms, message });
    }
}

pub(crate) struct StoreCallTable {
    pub owner_check: OwnerCheck,
    pub location_check: LocationCheck,
    pub access: StoreAccess,
    /// True if this node has no `[report_log]`, so that it can only forward requests.
    pub is_unconfigured: bool,
    /// The peer that executes the forwardable requests, while this node cannot.
    pub proxy: Option<NodeId>,
    /// The attempts that have failed since the start of the process.
    pub error_count: u64,
    next_id: u64,
    calls: BTreeMap<u64, PendingCall>,
    /// The attempts that the driver has yet to answer. They include those of cancelled calls.
    running: BTreeMap<u64, Priority>,
    /// Those of `running` that a peer executes. They say nothing of this node's access.
    forwarded_ids: BTreeSet<u64>,
    /// The attempts that have yet to be sent to `proxy`.
    unsent_attempts: Vec<(NodeId, u64, StoreRequest)>,
    /// Halved by a failure and raised by a success, so that a replay adapts to a throttled store.
    bulk_limit: usize,
}

struct PendingCall {
    continuation: StoreContinuation,
    /// The first attempt evaluates it.
    request: Arc<LazyLock<StoreRequest, CreateRequest>>,
    /// The next attempt starts no earlier.
    due_ms: u64,
    /// True if the next or the running attempt is the listing that follows a 404.
    is_confirming_absence: bool,
    failure: Option<StoreFailure>,
    failure_count: u32,
}

impl Default for StoreCallTable {
    fn default() -> Self {
        Self {
            owner_check: OwnerCheck::default(),
            location_check: LocationCheck::default(),
            access: StoreAccess::default(),
            is_unconfigured: false,
            proxy: None,
            forwarded_ids: BTreeSet::new(),
            unsent_attempts: Vec::new(),
            error_count: 0,
            next_id: 0,
            calls: BTreeMap::new(),
            running: BTreeMap::new(),
            bulk_limit: MAX_BULK_COUNT,
        }
    }
}

impl StoreCallTable {
    /// Call [`Self::start_due_calls`] afterwards.
    pub fn insert_call(&mut self, create_request: CreateRequest, continuation: StoreContinuation) {
        self.next_id += 1;
        let call = PendingCall {
            continuation,
            request: Arc::new(LazyLock::new(create_request)),
            due_ms: 0,
            is_confirming_absence: false,
            failure: None,
            failure_count: 0,
        };
        self.calls.insert(self.next_id, call);
    }

    /// Forgets the matching calls, which then get no response. A running write may still take effect.
    pub fn cancel_calls(&mut self, is_cancelled: impl Fn(&StoreContinuation) -> bool) {
        (self.calls).retain(|_, call| !is_cancelled(&call.continuation));
    }

    /// Returns whether a matching call awaits its response.
    #[cfg(test)]
    pub fn has_calls(&self, is_match: impl Fn(&StoreContinuation) -> bool) -> bool {
        self.calls.values().any(|call| is_match(&call.continuation))
    }

    /// Returns the oldest failure among the matching calls.
    pub fn find_failure(
        &self,
        is_match: impl Fn(&StoreContinuation) -> bool,
    ) -> Option<&StoreFailure> {
        let calls = (self.calls.values()).filter(|call| is_match(&call.continuation));
        (calls.filter_map(|call| self.get_failure(call))).min_by_key(|failure| failure.since_ms)
    }

    /// Appends the attempts that are due and within the limits to `actions`.
    pub fn start_due_calls(&mut self, now_ms: u64, actions: &mut VecDeque<Action>) {
        if !self.is_unconfigured
            && (self.owner_check.has_passed() || self.calls.values().any(|call| self.is_held(call)))
            && let Some(request) = self.owner_check.poll_request(now_ms)
        {
            self.insert_call(Box::new(move || request), StoreContinuation::OwnerCheck);
        }
        let due_calls = self.calls.iter().filter(|&(call_id, call)| {
            !self.running.contains_key(call_id) && now_ms >= call.due_ms && !self.is_held(call)
        });
        // They take turns, so that one that always fails blocks no other.
        let (large_retries, mut due_calls): (Vec<_>, Vec<_>) =
            due_calls.partition(|(_, call)| call.is_large_retry());
        let mut running_calls = (self.running.keys()).filter_map(|id| self.calls.get(id));
        if !running_calls.any(PendingCall::is_large_retry) {
            due_calls.extend(
                large_retries
                    .into_iter()
                    .min_by_key(|(_, call)| call.due_ms),
            );
        }
        let due_calls = due_calls.into_iter();
        let mut due_calls =
            Vec::from_iter(due_calls.map(|(&id, call)| (call.continuation.get_priority(), id)));
        due_calls.sort_unstable();
        for (priority, call_id) in due_calls {
            let bulk_calls = self.running.values().filter(|&&own| own == Priority::Bulk);
            if self.running.len() >= MAX_RUNNING_COUNT
                || priority == Priority::Bulk && bulk_calls.count() >= self.bulk_limit
            {
                break;
            }
            self.running.insert(call_id, priority);
            let call = &self.calls[&call_id];
            let create_request = call.create_attempt();
            match self.get_proxy(call) {
                Some(proxy) => {
                    self.forwarded_ids.insert(call_id);
                    (self.unsent_attempts).push((proxy, call_id, create_request()));
                }
                None => actions.push_back(Action::CallStore(StoreCall {
                    call_id,
                    create_request,
                })),
            }
        }
    }

    /// Returns the attempts that peers must execute, each with the ID for [`Self::finish_attempt`].
    pub fn take_forwarded_attempts(&mut self) -> Vec<(NodeId, u64, StoreRequest)> {
        std::mem::take(&mut self.unsent_attempts)
    }

    /// Takes the result of an attempt. Returns the response of its call, if that is now proven.
    pub fn finish_attempt(
        &mut self,
        call_id: u64,
        result: StoreResult,
        now_ms: u64,
    ) -> Option<(StoreContinuation, StoreResponse)> {
        let priority = (self.running.remove(&call_id)).expect("the driver answers each call once");
        let is_local = !self.forwarded_ids.remove(&call_id);
        let call = self.calls.get_mut(&call_id)?;
        let result = match (std::mem::take(&mut call.is_confirming_absence), result) {
            (false, Ok(StoreResponse::NotFound)) => {
                call.is_confirming_absence = true;
                return None;
            }
            (true, Ok(StoreResponse::Entries(entries))) if entries.is_empty() => {
                Ok(StoreResponse::Object(None))
            }
            (true, Ok(_)) => Err(StoreError(
                "it answers 404 for an object that it lists".into(),
            )),
            (_, result) => result,
        };
        let write_bytes = call.get_write_bytes();
        match result {
            Ok(response) => {
                if priority == Priority::Bulk {
                    self.bulk_limit = MAX_BULK_COUNT.min(self.bulk_limit + 1);
                }
                if let Some(size_bytes) = write_bytes.filter(|_| is_local) {
                    self.access.record_write_success(size_bytes);
                }
                let call = self.calls.remove(&call_id)?;
                Some((call.continuation, response))
            }
            Err(error) => {
                // A request that keeps failing says nothing new about the store's capacity.
                if priority == Priority::Bulk && call.failure_count == 0 {
                    self.bulk_limit = self.bulk_limit.div_ceil(2);
                }
                let message = format!("{}: {error}", call.request.describe_operation());
                if is_local {
                    self.access.record_failure(write_bytes, &message, now_ms);
                }
                self.error_count += 1;
                call.due_ms = now_ms + compute_backoff_ms(call_id, call.failure_count);
                call.failure_count += 1;
                StoreFailure::record_error(&mut call.failure, message, now_ms);
                None
            }
        }
    }

    /// Removes a call that has failed for its [`StoreContinuation::get_retry_duration_ms`].
    pub fn take_expired_call(&mut self, now_ms: u64) -> Option<(StoreContinuation, String)> {
        let (call_id, message) = self.calls.iter().find_map(|(&call_id, call)| {
            let duration_ms = call.continuation.get_retry_duration_ms()?;
            let failure = self.get_failure(call)?;
            // While the store answers, the read goes on until it counts as unreadable.
            if call.continuation.accepts_unreadable() && self.access.get_failure().is_none() {
                return None;
            }
            (now_ms >= failure.since_ms + duration_ms && !self.running.contains_key(&call_id))
                .then(|| (call_id, failure.message.clone()))
        })?;
        Some((self.calls.remove(&call_id)?.continuation, message))
    }

    /// Removes a read that keeps failing while the store answers others, and returns its response.
    pub fn take_unreadable_call(
        &mut self,
        now_ms: u64,
    ) -> Option<(StoreContinuation, StoreResponse)> {
        let is_unreadable = |call_id: &u64, call: &mut PendingCall| {
            call.failure.as_ref().is_some_and(|failure| {
                // Failures during an outage say nothing about the object.
                let since_ms = failure.since_ms.max(self.access.recovery_ms());
                now_ms >= since_ms + UNREADABLE_DELAY_MS
                    && (self.access).is_proven_since(since_ms + UNREADABLE_DELAY_MS / 2)
            }) && call.continuation.accepts_unreadable()
                && matches!(**call.request, StoreRequest::Read { .. })
                && !self.running.contains_key(call_id)
        };
        let (_, call) = self.calls.extract_if(.., is_unreadable).next()?;
        let response = StoreResponse::Unreadable(call.failure?.message);
        Some((call.continuation, response))
    }

    fn get_proxy(&self, call: &PendingCall) -> Option<NodeId> {
        self.proxy.filter(|_| call.continuation.is_forwardable())
    }

    /// Returns whether `call` waits for the proof that the store has this cluster's current log.
    fn is_held(&self, call: &PendingCall) -> bool {
        self.get_proxy(call).is_none()
            && (self.awaits_owner_check(call)
                || self.is_unconfigured && call.continuation.is_forwardable()
                || !self.location_check.has_passed() && call.continuation.needs_common_store())
    }

    fn awaits_owner_check(&self, call: &PendingCall) -> bool {
        !self.owner_check.has_passed() && !call.continuation.checks_owner()
    }

    fn get_failure<'a>(&'a self, call: &'a PendingCall) -> Option<&'a StoreFailure> {
        if !self.is_held(call) {
            return call.failure.as_ref();
        }
        let is_listing =
            |other: &_| matches!(other, StoreContinuation::Location(LocationCall::List));
        (self.find_failure(|other| matches!(other, StoreContinuation::OwnerCheck)))
            .or(self.owner_check.get_failure())
            .filter(|_| self.awaits_owner_check(call))
            .or(self.location_check.get_failure())
            .or_else(|| self.find_failure(is_listing))
    }
}

impl PendingCall {
    /// Call it only after the first attempt, which builds the request outside the node's thread.
    fn get_write_bytes(&self) -> Option<usize> {
        match &**self.request {
            StoreRequest::Create { content, .. } => Some(content.len()),
            _ => None,
        }
    }

    fn is_large_retry(&self) -> bool {
        self.failure_count > 0 && self.get_write_bytes() >= Some(LARGE_WRITE_BYTES)
    }

    fn create_attempt(&self) -> CreateRequest {
        let (request, is_confirming_absence) = (self.request.clone(), self.is_confirming_absence);
        Box::new(move || match &**request {
            StoreRequest::Read { key } if is_confirming_absence => {
                StoreRequest::Find { key: key.clone() }
            }
            request => request.clone(),
        })
    }
}

/// Doubles with each failure. `call_id` spreads the calls that have failed together over the upper
/// half of that range.
fn compute_backoff_ms(call_id: u64, failure_count: u32) -> u64 {
    let max_ms = MAX_BACKOFF_MS.min(MIN_BACKOFF_MS << failure_count.min(16));
    max_ms - max_ms * (call_id % 8) / 16
}
