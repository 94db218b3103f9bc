//! The C interface of [`ClientCore`]. `include/asterism.h` is generated from this crate.
//!
//! No function starts a thread or does I/O. Each holds the client's lock while it computes, but
//! the recording functions do not wait for it.

mod action;
mod call_counter;
mod fork_guard;
mod stored_state;

use std::collections::HashMap;
use std::error::Error;
use std::ffi::{CString, c_char};
use std::io;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{self, ThreadId};
use std::time::Duration;

use asterism_client_core::{
    Action, ClientConfig, ClientCore, ClientError, Event, HttpResponse, ListedMeasurement, Metric,
    Operation, Recording, RequestId, parse_metrics, parse_retry_after,
};
use parking_lot::Mutex;
use rand::rand_core::UnwrapErr;
use rand::rngs::SysRng;

use crate::action::ActionBuffers;
pub use crate::action::{AsterismAction, AsterismActionKind};
use crate::call_counter::{Call, CallCounter};
use crate::fork_guard::ForkGuard;
use crate::stored_state::classify_state;

/// The client of one user profile.
pub struct AsterismClient {
    core: Mutex<ClientCore>,
    /// A copy of the core's, to validate a call without its lock.
    metrics: Vec<Metric>,
    /// The calls that found the core locked or saving, with their Unix time and uptime.
    deferred: Mutex<Vec<(Recording, u64, u64)>>,
    /// A flush was requested after some of `deferred`, so it must cover them.
    is_flush_deferred: AtomicBool,
    /// True from a save until the next request or wait. The core sends only what it has saved, so a
    /// call during each save would otherwise block it forever.
    is_saving: AtomicBool,
    /// True from a save until its result. An event loop may poll meanwhile.
    awaits_save_result: AtomicBool,
    /// By thread, so that a poll frees nothing that another thread is reading.
    buffers: Mutex<HashMap<ThreadId, ActionBuffers>>,
    calls: CallCounter,
    fork_guard: Mutex<ForkGuard>,
    has_reported_fork: AtomicBool,
    open_time: boot_time::Instant,
}

impl AsterismClient {
    fn allocate(core: ClientCore) -> io::Result<*mut Self> {
        Ok(Box::into_raw(Box::new(Self {
            metrics: core.config().metrics.clone(),
            core: Mutex::new(core),
            deferred: Mutex::default(),
            is_flush_deferred: false.into(),
            is_saving: false.into(),
            awaits_save_result: false.into(),
            buffers: Mutex::default(),
            calls: CallCounter::default(),
            fork_guard: Mutex::new(ForkGuard::new()?),
            has_reported_fork: false.into(),
            open_time: boot_time::Instant::now(),
        })))
    }

    /// Returns `None` after a `fork` during another call. During a save, the calls stay deferred.
    fn use_core<T>(&self, operation: impl FnOnce(&mut ClientCore) -> T) -> Option<T> {
        let _call = self.calls.begin_call().ok()?;
        let mut core = self.core.lock();
        if !self.is_saving.load(Relaxed) {
            self.apply_deferred(&mut core);
        }
        Some(operation(&mut core))
    }

    fn update_core(&self, now_ms: u64, operation: impl FnOnce(&mut ClientCore)) {
        self.use_core(|core| operation(self.observe_uptime(self.apply_deferred(core), now_ms)));
    }

    /// Begins one of the calls that decide which process keeps the client.
    fn claim_client(&self) -> io::Result<Call<'_>> {
        let call = self.calls.begin_call()?;
        self.fork_guard.lock().claim_client().map(|()| call)
    }

    fn poll_action(&self, now_ms: u64) -> io::Result<Action> {
        let _call = self.claim_client()?;
        let mut core = self.core.lock();
        // The time must not pass that of a deferred call.
        let deferred_ms = self.deferred.lock().first().map(|call| call.1);
        if self.awaits_save_result.load(Relaxed) {
            return Ok(core.poll_action(deferred_ms.map_or(now_ms, |time_ms| time_ms.min(now_ms))));
        }
        let early_action = (deferred_ms.filter(|_| self.is_saving.load(Relaxed)))
            .map(|deferred_ms| core.poll_action(deferred_ms.min(now_ms)))
            .filter(|action| !matches!(action, Action::Wait(_)));
        let action = early_action.unwrap_or_else(|| {
            (self.observe_uptime(self.apply_deferred(&mut core), now_ms)).poll_action(now_ms)
        });
        if !matches!(action, Action::Notify(_)) {
            let is_save = matches!(action, Action::SaveState(_));
            self.is_saving.store(is_save, Relaxed);
            self.awaits_save_result.store(is_save, Relaxed);
        }
        Ok(action)
    }

    /// Another thread may hold the lock for its cryptography, so this does not wait for it.
    fn apply_recording(&self, recording: Recording, now_ms: u64) -> Result<(), Box<dyn Error>> {
        let _call = self.claim_client()?;
        if let Some(mut core) = self
            .core
            .try_lock()
            .filter(|_| !self.is_saving.load(Relaxed))
        {
            let core = self.observe_uptime(self.apply_deferred(&mut core), now_ms);
            return Ok(core.apply(&recording, now_ms)?);
        }
        recording.validate(&self.metrics)?;
        (self.deferred.lock()).push((recording, now_ms, self.read_uptime_ms()));
        Ok(())
    }

    fn apply_deferred<'a>(&self, core: &'a mut ClientCore) -> &'a mut ClientCore {
        let calls = std::mem::take(&mut *self.deferred.lock());
        for (recording, now_ms, uptime_ms) in calls {
            core.observe_uptime(uptime_ms, now_ms);
            core.apply_deferred(&recording, now_ms);
        }
        if self.is_flush_deferred.swap(false, Relaxed) {
            core.request_flush();
        }
        core
    }

    fn observe_uptime<'a>(&self, core: &'a mut ClientCore, now_ms: u64) -> &'a mut ClientCore {
        core.observe_uptime(self.read_uptime_ms(), now_ms);
        core
    }

    fn read_uptime_ms(&self) -> u64 {
        self.open_time.elapsed().as_millis() as u64
    }
}

/// Borrowed bytes. `data` may be null if `size` is 0.
#[repr(C)]
#[derive(Clone, Copy)]
pub struct AsterismBytes {
    /// The first byte.
    pub data: *const u8,
    /// The number of bytes.
    pub size: usize,
}

impl AsterismBytes {
    fn new(bytes: &[u8]) -> Self {
        Self {
            data: bytes.as_ptr(),
            size: bytes.len(),
        }
    }

    /// # Safety
    ///
    /// The bytes are readable and unchanged while the result is used.
    unsafe fn as_slice<'a>(self) -> &'a [u8] {
        // SAFETY: The caller guarantees the range.
        unsafe { borrow_slice(self.data, self.size) }
    }
}

/// Loads a client into `*client`. Returns null, or an error for `asterism_free_error`.
///
/// `settings_json` is the output of `asterism client-config`.
/// `state` is the last saved state, or empty. `has_saved_before` must come from a marker that is kept
/// apart from the state, so that a lost state does not count as a new client.
///
/// # Safety
///
/// The byte ranges are readable during the call.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn asterism_open(
    settings_json: AsterismBytes,
    state: AsterismBytes,
    has_saved_before: bool,
    client: &mut *mut AsterismClient,
) -> *mut c_char {
    // SAFETY: The caller guarantees both ranges.
    let (settings_json, state) = unsafe { (settings_json.as_slice(), state.as_slice()) };
    *client = std::ptr::null_mut();
    capture_error(|| {
        let config = ClientConfig::from_json(settings_json)?;
        // A generator with state in the process would repeat its output in each forked child.
        let generator = Box::new(UnwrapErr(SysRng));
        let core = ClientCore::open(config, classify_state(state, has_saved_before), generator)?;
        *client = AsterismClient::allocate(core)?;
        Ok(())
    })
}

/// Like `asterism_open`, for an application's tests. The client never asks for a save or a request, and
/// `asterism_list_pending` returns what a real one would report. `metrics_json` is an array of metric
/// definitions, or the output of `asterism client-config`.
///
/// # Safety
///
/// `metrics_json` is readable during the call.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn asterism_open_for_test(
    metrics_json: AsterismBytes,
    client: &mut *mut AsterismClient,
) -> *mut c_char {
    // SAFETY: The caller guarantees the range.
    let metrics_json = unsafe { metrics_json.as_slice() };
    *client = std::ptr::null_mut();
    capture_error(|| {
        let generator = Box::new(UnwrapErr(SysRng));
        let core = ClientCore::open_for_test(parse_metrics(metrics_json)?, generator)?;
        *client = AsterismClient::allocate(core)?;
        Ok(())
    })
}

/// Frees a client, which may be null. Changes that were not saved are lost.
#[unsafe(no_mangle)]
pub extern "C" fn asterism_close(client: Option<Box<AsterismClient>>) {
    // After a `fork` during another call, its collections may be inconsistent.
    if (client.as_ref()).is_some_and(|client| client.calls.begin_call().is_err()) {
        std::mem::forget(client);
    }
}

/// Frees an error message, which may be null.
///
/// # Safety
///
/// `error` comes from this library, and is not used again.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn asterism_free_error(error: *mut c_char) {
    if !error.is_null() {
        // SAFETY: `capture_error` made the pointer with `into_raw`.
        drop(unsafe { CString::from_raw(error) });
    }
}

/// Queues a measurement with one UTF-8 value per attribute. It is durable after the next save.
/// Returns null, or an error for `asterism_free_error`. It does not wait for another thread's call. An
/// error other than one of its arguments, such as a full queue, then yields `FAILED` instead.
///
/// # Safety
///
/// `values` has `value_count` entries, and all byte ranges are readable during the call.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn asterism_record(
    client: &AsterismClient,
    metric_name: AsterismBytes,
    values: *const AsterismBytes,
    value_count: usize,
    now_ms: u64,
) -> *mut c_char {
    // SAFETY: The caller guarantees the array and each range.
    unsafe {
        apply_call(
            client,
            metric_name,
            values,
            value_count,
            Operation::Record,
            now_ms,
        )
    }
}

/// Adds `amount` to this epoch's `count` or `sum`, which is reported in the next epoch. `leading_values`
/// has one value for each attribute but the last. Otherwise it is like `asterism_record`.
///
/// # Safety
///
/// `leading_values` has `value_count` entries, and all byte ranges are readable during the call.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn asterism_add(
    client: &AsterismClient,
    metric_name: AsterismBytes,
    leading_values: *const AsterismBytes,
    value_count: usize,
    amount: i64,
    now_ms: u64,
) -> *mut c_char {
    let operation = Operation::Add(amount);
    // SAFETY: The caller guarantees the array and each range.
    unsafe {
        apply_call(
            client,
            metric_name,
            leading_values,
            value_count,
            operation,
            now_ms,
        )
    }
}

/// Like `asterism_record`, for this epoch's `max` or `last`, which is reported in the next epoch.
///
/// # Safety
///
/// `values` has `value_count` entries, and all byte ranges are readable during the call.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn asterism_set(
    client: &AsterismClient,
    metric_name: AsterismBytes,
    values: *const AsterismBytes,
    value_count: usize,
    now_ms: u64,
) -> *mut c_char {
    // SAFETY: The caller guarantees the array and each range.
    unsafe {
        apply_call(
            client,
            metric_name,
            values,
            value_count,
            Operation::Set,
            now_ms,
        )
    }
}

/// # Safety
///
/// `values` has `value_count` entries, and all byte ranges are readable during the call.
unsafe fn apply_call(
    client: &AsterismClient,
    metric_name: AsterismBytes,
    values: *const AsterismBytes,
    value_count: usize,
    operation: Operation,
    now_ms: u64,
) -> *mut c_char {
    // SAFETY: The caller guarantees the array and each range.
    let (metric_name, values) = unsafe {
        let values = borrow_slice(values, value_count).iter();
        (
            metric_name.as_slice(),
            Vec::from_iter(values.map(|value| value.as_slice())),
        )
    };
    capture_error(|| {
        let decode_value = |(index, value)| {
            str::from_utf8(value).map_err(|_| format!("values[{index}] is not UTF-8"))
        };
        let values = values
            .into_iter()
            .enumerate()
            .map(decode_value)
            .collect::<Result<Vec<_>, _>>()?;
        let metric_name = String::from_utf8_lossy(metric_name);
        client.apply_recording(Recording::new(&metric_name, &values, operation), now_ms)
    })
}

/// Returns the next action. Call it after every other call, until it returns `WAIT`. Every `now_ms`
/// is the Unix time in milliseconds, which may be wrong or jump.
#[unsafe(no_mangle)]
pub extern "C" fn asterism_poll_action(client: &AsterismClient, now_ms: u64) -> AsterismAction {
    let mut buffers = ActionBuffers::default();
    let result = client.poll_action(now_ms);
    let action = buffers.convert_action(match result {
        Ok(action) => action,
        Err(_) if client.has_reported_fork.swap(true, Relaxed) => {
            Action::Wait(Duration::from_hours(1))
        }
        Err(error) => Action::Notify(Event::Failed(ClientError::Store(error))),
    });
    let Ok(_call) = client.calls.begin_call() else {
        // The map may be locked for good. Only one action has bytes, so this leaks once.
        std::mem::forget(buffers);
        return action;
    };
    let thread_id = thread::current().id();
    match action.kind {
        AsterismActionKind::Wait => client.buffers.lock().remove(&thread_id),
        _ => client.buffers.lock().insert(thread_id, buffers),
    };
    action
}

/// Completes a `SAVE_STATE`. A failure yields `FAILED`, and the client sends nothing until a later
/// save succeeds.
#[unsafe(no_mangle)]
pub extern "C" fn asterism_handle_save_result(
    client: &AsterismClient,
    is_saved: bool,
    now_ms: u64,
) {
    if let Ok(_call) = client.calls.begin_call() {
        let mut core = client.core.lock();
        core.handle_save_result(is_saved, now_ms);
        client.awaits_save_result.store(false, Relaxed);
    }
}

/// Completes a request with its response, whatever its status. `retry_after` is that header, or empty.
///
/// # Safety
///
/// The byte ranges are readable during the call.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn asterism_handle_response(
    client: &AsterismClient,
    request_id: u64,
    status: u16,
    retry_after: AsterismBytes,
    body: AsterismBytes,
    now_ms: u64,
) {
    // SAFETY: The caller guarantees both ranges.
    let (retry_after, body) = unsafe { (retry_after.as_slice(), body.as_slice()) };
    let response = HttpResponse {
        status,
        retry_after: parse_retry_after(retry_after, now_ms),
        body: body.to_vec(),
    };
    client.update_core(now_ms, |core| {
        core.handle_response(RequestId(request_id), Ok(response), now_ms)
    });
}

/// Completes a request that got no response, for example after a timeout.
///
/// # Safety
///
/// `reason` is readable during the call.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn asterism_handle_request_failure(
    client: &AsterismClient,
    request_id: u64,
    reason: AsterismBytes,
    now_ms: u64,
) {
    // SAFETY: The caller guarantees the range.
    let reason = String::from_utf8_lossy(unsafe { reason.as_slice() }).into_owned();
    client.update_core(now_ms, |core| {
        core.handle_response(RequestId(request_id), Err(reason), now_ms)
    });
}

/// Completes a request of which no byte can have reached the server, because the name resolution, the
/// connect or the TLS handshake failed. Its retry is then not delayed as a possible duplicate.
///
/// # Safety
///
/// `reason` is readable during the call.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn asterism_handle_connect_failure(
    client: &AsterismClient,
    request_id: u64,
    reason: AsterismBytes,
    now_ms: u64,
) {
    // SAFETY: The caller guarantees the range.
    let reason = String::from_utf8_lossy(unsafe { reason.as_slice() }).into_owned();
    client.update_core(now_ms, |core| {
        core.handle_connect_failure(RequestId(request_id), reason, now_ms)
    });
}

/// Returns whether the client still waits for this request. The application may abort any other.
#[unsafe(no_mangle)]
pub extern "C" fn asterism_is_request_needed(client: &AsterismClient, request_id: u64) -> bool {
    client.use_core(|core| core.list_requests().contains(&RequestId(request_id))) == Some(true)
}

/// Uploads the pending measurements without waiting for more, as before a shutdown.
#[unsafe(no_mangle)]
pub extern "C" fn asterism_request_flush(client: &AsterismClient) {
    client.use_core(|core| {
        core.request_flush();
        let has_deferred = !client.deferred.lock().is_empty();
        client.is_flush_deferred.fetch_or(has_deferred, Relaxed);
    });
}

/// Returns the number of measurements that are neither acknowledged nor dropped.
#[unsafe(no_mangle)]
pub extern "C" fn asterism_count_pending(client: &AsterismClient) -> usize {
    let count_pending = |core: &mut ClientCore| {
        let deferred = client.deferred.lock();
        let records = (deferred.iter()).filter(|call| call.0.operation == Operation::Record);
        core.count_pending() + records.count() * usize::from(core.is_enabled())
    };
    client.use_core(count_pending).unwrap_or(0)
}

/// Returns the measurements that are not acknowledged yet, and the totals so far, for `asterism_free_list`.
/// The list is a JSON array of objects with `metric_name`, `values` and `count`. A running count, sum
/// or maximum also has its exact `aggregate_value`. A call during a save appears after the next poll.
#[unsafe(no_mangle)]
pub extern "C" fn asterism_list_pending(client: &AsterismClient) -> *mut c_char {
    encode_list(client.use_core(|core| core.list_pending()))
}

/// Like `asterism_list_pending`, for the measurements that were acknowledged in the current epoch.
#[unsafe(no_mangle)]
pub extern "C" fn asterism_list_sent(client: &AsterismClient, now_ms: u64) -> *mut c_char {
    encode_list(client.use_core(|core| core.list_sent(now_ms)))
}

/// Frees a list, which may be null.
///
/// # Safety
///
/// `list` comes from this library, and is not used again.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn asterism_free_list(list: *mut c_char) {
    // SAFETY: A list is allocated like an error message.
    unsafe { asterism_free_error(list) }
}

/// Stops or resumes collection. Stopping erases both lists and every secret with the next save. Use it for
/// an opt-out: deleting the state instead would make the user a second client.
#[unsafe(no_mangle)]
pub extern "C" fn asterism_set_enabled(client: &AsterismClient, is_enabled: bool) {
    client.use_core(|core| {
        if core.is_enabled() != is_enabled {
            client.apply_deferred(core);
        }
        match is_enabled {
            true => core.enable(),
            false => core.disable(),
        }
    });
}

/// Returns whether collection is enabled, as it is for a new client.
#[unsafe(no_mangle)]
pub extern "C" fn asterism_is_enabled(client: &AsterismClient) -> bool {
    client.use_core(|core| core.is_enabled()) == Some(true)
}

/// Returns the PEM `root_certificates` of the settings, which are valid until `asterism_close`. If they
/// are not empty, the application's HTTP client must trust them.
#[unsafe(no_mangle)]
pub extern "C" fn asterism_get_root_certificates(client: &AsterismClient) -> AsterismBytes {
    let borrow_pem = |core: &mut ClientCore| {
        let pem = core.config().root_certificates.as_deref();
        AsterismBytes::new(pem.unwrap_or_default().as_bytes())
    };
    (client.use_core(borrow_pem)).unwrap_or(AsterismBytes::new(&[]))
}

fn encode_list(list: Option<Vec<ListedMeasurement>>) -> *mut c_char {
    let json = serde_json::to_vec(&list.unwrap_or_default()).expect("a list has a JSON form");
    CString::new(json)
        .expect("JSON escapes a zero byte")
        .into_raw()
}

fn capture_error(operation: impl FnOnce() -> Result<(), Box<dyn Error>>) -> *mut c_char {
    operation().err().map_or(std::ptr::null_mut(), |error| {
        let message = CString::new(error.to_string().replace('\0', "\\0"));
        message.expect("no zero byte remains").into_raw()
    })
}

/// # Safety
///
/// Unless `length` is 0, `data` has that many elements, which are unchanged while the result is used.
unsafe fn borrow_slice<'a, T>(data: *const T, length: usize) -> &'a [T] {
    if length == 0 {
        return &[];
    }
    // SAFETY: The caller guarantees the range.
    unsafe { std::slice::from_raw_parts(data, length) }
}
