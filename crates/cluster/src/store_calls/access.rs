//! Whether this node can use the store at all, as opposed to one object that fails for every node.
//!
//! A probe reads a key that never exists, which takes a read and a listing. After a failed write it
//! also writes, until a write succeeds. So a node with a read-only mount does not count as repaired
//! merely because it has stopped writing.

use asterism_report_log::{CREATE_CHECK_KEY, StoreRequest};
use bytes::Bytes;

use super::StoreFailure;

/// A node without reports reads this often, so that it notices an outage too.
const PROBE_INTERVAL_MS: u64 = 5000;
/// The interval while a request fails.
const FAILURE_PROBE_INTERVAL_MS: u64 = 1000;
const ABSENT_KEY: &str = "read-check";

#[derive(Default)]
pub(crate) struct StoreAccess {
    probe: Probe,
    is_write_probe: bool,
    probe_failure: Option<StoreFailure>,
    write_failure: Option<StoreFailure>,
    /// The start of the last probe that has succeeded.
    proven_ms: Option<u64>,
}

#[derive(Clone, Copy)]
enum Probe {
    Due { start_ms: u64 },
    Running { start_ms: u64 },
}

impl Default for Probe {
    fn default() -> Self {
        Self::Due { start_ms: 0 }
    }
}

impl StoreAccess {
    /// Returns since when, and why, this node's requests fail.
    pub fn get_failure(&self) -> Option<&StoreFailure> {
        let failures = self.probe_failure.iter().chain(&self.write_failure);
        failures.min_by_key(|failure| failure.since_ms)
    }

    /// Returns whether the store has answered a probe that started at `time_ms` or later, and
    /// nothing has shown an outage since.
    #[expect(dead_code)]
    pub fn is_proven_since(&self, time_ms: u64) -> bool {
        self.get_failure().is_none() && self.proven_ms >= Some(time_ms)
    }

    /// Returns the probe's request, if one is due. Pass its outcome to [`Self::finish_probe`].
    pub fn poll_probe(&mut self, now_ms: u64) -> Option<StoreRequest> {
        if !matches!(self.probe, Probe::Due { start_ms } if now_ms >= start_ms) {
            return None;
        }
        self.probe = Probe::Running { start_ms: now_ms };
        self.is_write_probe = self.write_failure.is_some() && self.probe_failure.is_none();
        Some(match self.is_write_probe {
            true => StoreRequest::Create {
                key: CREATE_CHECK_KEY.into(),
                content: Bytes::new(),
            },
            false => StoreRequest::Read {
                key: ABSENT_KEY.into(),
            },
        })
    }

    pub fn finish_probe(&mut self, result: Result<(), String>, now_ms: u64) {
        let had_failure = self.get_failure().is_some();
        match (result, self.probe) {
            (Ok(()), Probe::Running { start_ms }) => {
                (self.probe_failure, self.proven_ms) = (None, Some(start_ms));
            }
            (Err(message), _) if !self.is_write_probe => {
                StoreFailure::record_error(&mut self.probe_failure, message, now_ms);
            }
            _ => {}
        }
        self.log_change(had_failure);
        let interval_ms = match (&self.probe_failure, &self.write_failure) {
            (None, None) => PROBE_INTERVAL_MS,
            (None, Some(_)) if !self.is_write_probe => 0,
            _ => FAILURE_PROBE_INTERVAL_MS,
        };
        self.probe = Probe::Due {
            start_ms: now_ms + interval_ms,
        };
    }

    pub(super) fn record_write_success(&mut self) {
        let had_failure = self.get_failure().is_some();
        self.write_failure = None;
        self.log_change(had_failure);
    }

    /// Any failure advances the next probe, which shows whether it concerns only that request.
    pub(super) fn record_failure(&mut self, is_write: bool, message: &str, now_ms: u64) {
        if let Probe::Due { start_ms } = &mut self.probe {
            *start_ms = (*start_ms).min(now_ms + FAILURE_PROBE_INTERVAL_MS);
        }
        if is_write {
            let had_failure = self.get_failure().is_some();
            StoreFailure::record_error(&mut self.write_failure, message.into(), now_ms);
            self.log_change(had_failure);
        }
    }

    fn log_change(&self, had_failure: bool) {
        match (had_failure, self.get_failure()) {
            (true, None) => tracing::info!("the store of the report log answers again"),
            (false, Some(failure)) => {
                tracing::warn!(error = failure.message, "a request fails, and is repeated");
            }
            _ => {}
        }
    }
}
