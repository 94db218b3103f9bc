//! Recording from a thread that must not wait, such as that of a user interface.
//!
//! A call only enters a queue. Whoever locks the core next applies the queue first, so the calls keep
//! their order with those of the [`Client`](crate::Client), an opt-out included.

use std::io;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};

use crate::{ClientError, Clock, Metric, Operation, Recording, Result};

/// Lets a burst of calls share one write.
const BURST_DURATION: Duration = Duration::from_millis(100);
/// Each write replaces the whole state, and an application may call `add` many times a second.
const TOTAL_SAVE_DELAY: Duration = Duration::from_secs(5);
/// The first and the longest wait before a failed save is repeated.
const MIN_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(32);
/// This many calls end the wait for the rest of a burst.
const BURST_CALL_COUNT: usize = 1024;
/// Bounds the memory while the disk hangs.
const MAX_CALL_COUNT: usize = 1 << 18;

/// Has the recording methods of a [`Client`](crate::Client), and never waits for the disk or for
/// cryptography. They return the errors of their arguments. Any later one goes to the error handler.
///
/// A thread saves a `record` after 0.1 s, and an `add` or `set` after 5 s.
/// [`Client::save`](crate::Client::save) and dropping the client save at once.
#[derive(Clone)]
pub struct Recorder {
    pub(crate) queue: Arc<CallQueue>,
    pub(crate) metrics: Arc<[Metric]>,
    pub(crate) clock: Arc<dyn Clock>,
}

#[derive(Default)]
pub(crate) struct CallQueue {
    state: Mutex<QueueState>,
    changed: Condvar,
}

#[derive(Default)]
struct QueueState {
    calls: Vec<Call>,
    /// When the calls since the writer's latest save must be durable.
    save_time: Option<Instant>,
    is_closed: bool,
}

pub(crate) struct Call {
    pub recording: Recording,
    pub unix_ms: u64,
    pub uptime_ms: Option<u64>,
}

/// The thread that applies and saves the calls. Dropping it waits for its last save.
pub(crate) struct Writer {
    queue: Arc<CallQueue>,
    thread: Option<JoinHandle<()>>,
}

impl Recorder {
    /// See [`Client::record`](crate::Client::record).
    pub fn record(&self, metric_name: &str, values: &[impl AsRef<str>]) -> Result<()> {
        self.apply(Recording::new(metric_name, values, Operation::Record))
    }

    /// See [`Client::add`](crate::Client::add).
    pub fn add(&self, metric_name: &str, leading_values: &[&str], amount: i64) -> Result<()> {
        self.apply(Recording::new(
            metric_name,
            leading_values,
            Operation::Add(amount),
        ))
    }

    /// See [`Client::set`](crate::Client::set).
    pub fn set(&self, metric_name: &str, values: &[impl AsRef<str>]) -> Result<()> {
        self.apply(Recording::new(metric_name, values, Operation::Set))
    }

    /// Performs [`Self::record`], [`Self::add`] or [`Self::set`].
    pub fn apply(&self, recording: Recording) -> Result<()> {
        recording.validate(&self.metrics)?;
        self.queue.push_call(Call {
            recording,
            unix_ms: self.clock.read_unix_ms(),
            uptime_ms: self.clock.read_uptime_ms(),
        })
    }
}

impl CallQueue {
    pub fn take_calls(&self) -> Vec<Call> {
        std::mem::take(&mut self.state.lock().calls)
    }

    pub fn is_empty(&self) -> bool {
        self.state.lock().calls.is_empty()
    }

    /// Has the writer repeat a save that has failed, after a delay that grows with `failure_count`.
    pub fn schedule_retry(&self, failure_count: u32) {
        let delay = MIN_RETRY_DELAY.saturating_mul(2_u32.saturating_pow(failure_count));
        let retry_time = Instant::now() + delay.min(MAX_RETRY_DELAY);
        let save_time = &mut self.state.lock().save_time;
        *save_time = Some(save_time.map_or(retry_time, |time| time.min(retry_time)));
        self.changed.notify_one();
    }

    fn push_call(&self, call: Call) -> Result<()> {
        let save_time = Instant::now()
            + match call.recording.operation {
                Operation::Record => BURST_DURATION,
                Operation::Add(_) | Operation::Set => TOTAL_SAVE_DELAY,
            };
        let mut state = self.state.lock();
        if state.is_closed {
            let error = io::Error::other("the client of this recorder was dropped");
            return Err(ClientError::Store(error));
        }
        if state.calls.len() >= MAX_CALL_COUNT {
            let message = format!("{MAX_CALL_COUNT} calls already wait for a write");
            return Err(ClientError::Store(io::Error::other(message)));
        }
        state.calls.push(call);
        let is_earlier = state.save_time.is_none_or(|time| save_time < time);
        if is_earlier {
            state.save_time = Some(save_time);
        }
        if is_earlier || state.calls.len() == BURST_CALL_COUNT {
            self.changed.notify_one();
        }
        Ok(())
    }

    /// Waits until the calls must be applied. Returns whether to save them too, and whether to stop then.
    fn wait_for_calls(&self) -> (bool, bool) {
        let mut state = self.state.lock();
        loop {
            let is_due = (state.save_time)
                .take_if(|time| *time <= Instant::now())
                .is_some();
            if is_due || state.is_closed || state.calls.len() >= BURST_CALL_COUNT {
                return (is_due || state.is_closed, state.is_closed);
            }
            match state.save_time {
                Some(time) => _ = self.changed.wait_until(&mut state, time),
                None => self.changed.wait(&mut state),
            }
        }
    }
}

impl Writer {
    /// `apply_calls` applies the queue, and saves the state if its argument is true.
    pub fn spawn(
        queue: Arc<CallQueue>,
        mut apply_calls: impl FnMut(bool) + Send + 'static,
    ) -> Self {
        let own_queue = queue.clone();
        let thread = std::thread::spawn(move || {
            loop {
                let (should_save, should_stop) = own_queue.wait_for_calls();
                apply_calls(should_save);
                if should_stop {
                    return;
                }
            }
        });
        Self {
            queue,
            thread: Some(thread),
        }
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        self.queue.state.lock().is_closed = true;
        self.queue.changed.notify_one();
        // A panic of the thread has already been printed.
        _ = self.thread.take().map(JoinHandle::join);
    }
}
