//! Whether this node can use the store at all, as opposed to one object that fails for every node.
//!
//! A probe reads a key that never exists, which takes a read and a listing. While any node's writes
//! fail, each node's probe writes instead. So a node with a read-only mount does not count as
//! repaired because it has stopped writing, and an idle node does not hide that the store is full.
//!
//! The pings carry each node's last success. A node is *isolated* if a peer's probe has succeeded
//! between two of its own failures, which an outage of the whole store does not cause. It then fails
//! `/healthz` and leads no group that needs the store.

use asterism_report_log::{CREATE_CHECK_KEY, StoreRequest};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::StoreFailure;

/// A node without reports reads this often, so that it notices an outage too.
const PROBE_INTERVAL_MS: u64 = 5000;
/// The interval while a request fails.
const FAILURE_PROBE_INTERVAL_MS: u64 = 1000;
/// Shorter failures isolate no node. A probe that runs this long counts as another failure.
const ISOLATION_DELAY_MS: u64 = 3000;
/// It exceeds a jumbo packet, so that a link that passes only small packets fails it too.
static PROBE_CONTENT: [u8; 16 << 10] = [0; _];
const ABSENT_KEY: &str = "read-check";

/// What a node tells its peers of its access. Each age counts from the start of the probe.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct StorePing {
    /// The age of the last successful probe, unless requests fail now.
    success_age_ms: Option<u64>,
    /// Whether that probe was a write.
    is_write_proven: bool,
    has_write_failure: bool,
}

impl StorePing {
    pub fn has_access(self) -> bool {
        self.success_age_ms.is_some()
    }
}

#[derive(Default)]
pub(crate) struct StoreAccess {
    probe: Probe,
    is_write_probe: bool,
    probe_failure: Option<StoreFailure>,
    write_failure: Option<StoreFailure>,
    /// Only a write of at least this size ends `write_failure`.
    min_write_bytes: usize,
    /// The start of the last probe that has succeeded.
    proven_ms: Option<u64>,
    is_write_proven: bool,
    /// The starts of the first and the last probe that have failed since then.
    failed_probes_ms: Option<(u64, u64)>,
    /// The start of a peer's successful probe that has followed the first of those.
    peer_success_ms: Option<u64>,
    /// When the probe last succeeded after it had failed for [`ISOLATION_DELAY_MS`].
    recovery_ms: u64,
    has_peer_access: bool,
    has_peer_write_failure: bool,
    is_isolated: bool,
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
    pub fn is_proven_since(&self, time_ms: u64) -> bool {
        self.get_failure().is_none() && self.proven_ms >= Some(time_ms)
    }

    /// Returns the end of the last outage, or 0.
    pub fn recovery_ms(&self) -> u64 {
        self.recovery_ms
    }

    pub fn create_ping(&self, now_ms: u64) -> StorePing {
        let proven_ms = self.proven_ms.filter(|_| self.get_failure().is_none());
        StorePing {
            success_age_ms: proven_ms.map(|time_ms| now_ms - time_ms),
            is_write_proven: self.is_write_proven,
            has_write_failure: self.needs_write_probe(),
        }
    }

    /// Returns whether this node cannot use the store although a peer can.
    pub fn is_isolated(&self) -> bool {
        self.is_isolated
    }

    /// Returns whether a peer should execute the requests of a leader on this node.
    pub fn needs_proxy(&self, now_ms: u64) -> bool {
        let is_probe_hung = matches!(self.probe, Probe::Running { start_ms }
            if now_ms >= start_ms + ISOLATION_DELAY_MS);
        self.is_isolated || is_probe_hung && self.proven_ms.is_none()
    }

    /// Returns false if a peer has proven its access, and this node has not.
    pub fn may_request_leadership(&self) -> bool {
        !self.has_peer_access || self.is_proven_since(0)
    }

    /// Takes the ping of each peer with its age. `is_unconfigured` says that this node has no
    /// `[report_log]`.
    pub fn observe_peers(
        &mut self,
        pings: &[(StorePing, u64)],
        is_unconfigured: bool,
        now_ms: u64,
    ) {
        self.has_peer_access = pings.iter().any(|(ping, _)| ping.has_access());
        self.has_peer_write_failure = pings.iter().any(|(ping, _)| ping.has_write_failure);
        // A peer's read says nothing of a write that fails here.
        let comparable_pings =
            (pings.iter()).filter(|(ping, _)| ping.is_write_proven || !self.needs_write_probe());
        let ages_ms = comparable_pings
            .filter_map(|(ping, age_ms)| Some(age_ms.saturating_add(ping.success_age_ms?)));
        let success_ms = ages_ms.min().map(|age_ms| now_ms.saturating_sub(age_ms));
        self.peer_success_ms = (self.failed_probes_ms.zip(success_ms))
            .filter(|&((first_ms, _), success_ms)| success_ms > first_ms)
            .map(|(_, success_ms)| self.peer_success_ms.unwrap_or(success_ms));
        let last_failed_ms = match self.probe {
            Probe::Running { start_ms } if now_ms >= start_ms + ISOLATION_DELAY_MS => {
                Some(start_ms)
            }
            _ => self.failed_probes_ms.map(|(_, last_ms)| last_ms),
        };
        let has_failed_again = self.peer_success_ms.is_some()
            && last_failed_ms >= self.peer_success_ms
            && (self.get_failure()).is_some_and(|own| now_ms >= own.since_ms + ISOLATION_DELAY_MS);
        self.is_isolated = has_failed_again || is_unconfigured && self.has_peer_access;
    }

    /// Returns the probe's request, if one is due. Pass its outcome to [`Self::finish_probe`].
    pub fn poll_probe(&mut self, now_ms: u64) -> Option<StoreRequest> {
        if !matches!(self.probe, Probe::Due { start_ms } if now_ms >= start_ms) {
            return None;
        }
        self.probe = Probe::Running { start_ms: now_ms };
        self.is_write_probe =
            self.needs_write_probe() || self.has_peer_write_failure && self.probe_failure.is_none();
        Some(match self.is_write_probe {
            true => StoreRequest::Create {
                key: CREATE_CHECK_KEY.into(),
                content: Bytes::from_static(&PROBE_CONTENT),
            },
            false => StoreRequest::Read {
                key: ABSENT_KEY.into(),
            },
        })
    }

    pub fn finish_probe(&mut self, result: Result<(), String>, now_ms: u64) {
        let had_failure = self.get_failure().is_some();
        let Probe::Running { start_ms } = self.probe else {
            unreachable!("only a running probe has an outcome");
        };
        let first_failed_ms = self
            .failed_probes_ms
            .map_or(start_ms, |(first_ms, _)| first_ms);
        if result.is_ok() && start_ms >= first_failed_ms + ISOLATION_DELAY_MS {
            self.recovery_ms = now_ms;
        }
        self.failed_probes_ms = result.is_err().then_some((first_failed_ms, start_ms));
        match result {
            Ok(()) => {
                (self.probe_failure, self.proven_ms) = (None, Some(start_ms));
                self.is_write_proven = self.is_write_probe;
            }
            // `record_failure` has it.
            Err(_) if self.is_write_probe => {}
            Err(message) => StoreFailure::record_error(&mut self.probe_failure, message, now_ms),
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

    pub(super) fn record_write_success(&mut self, size_bytes: usize) {
        if size_bytes >= self.min_write_bytes {
            let had_failure = self.get_failure().is_some();
            (self.write_failure, self.min_write_bytes) = (None, 0);
            self.log_change(had_failure);
        }
    }

    /// Any failure advances the next probe, which shows whether it concerns only that request.
    pub(super) fn record_failure(
        &mut self,
        write_bytes: Option<usize>,
        message: &str,
        now_ms: u64,
    ) {
        if let Probe::Due { start_ms } = &mut self.probe {
            *start_ms = (*start_ms).min(now_ms + FAILURE_PROBE_INTERVAL_MS);
        }
        if let Some(size_bytes) = write_bytes {
            self.min_write_bytes = (size_bytes.min(PROBE_CONTENT.len())).max(self.min_write_bytes);
            let had_failure = self.get_failure().is_some();
            StoreFailure::record_error(&mut self.write_failure, message.into(), now_ms);
            self.log_change(had_failure);
        }
    }

    /// Returns whether writes fail, and reads are not known to.
    fn needs_write_probe(&self) -> bool {
        self.write_failure.is_some() && self.probe_failure.is_none()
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
