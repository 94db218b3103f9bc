//! The passes of the scrub that `node check-stop` has requested, and which of them are complete.

use std::collections::BTreeMap;

use asterism_cluster_api::{NodeCommand, ScrubStatus};

/// Within this time after an error, the status shows the replica, the file or the disk as failed.
const ERROR_REPORT_DELAY_MS: u64 = 8000;

#[derive(Clone, Copy, PartialEq)]
enum RequestState {
    Queued,
    /// The current pass has started after the request.
    Running,
    /// That pass has ended, but the status may not show its errors yet.
    Finished,
    Complete,
}

struct Request {
    state: RequestState,
    expiry_ms: u64,
}

#[derive(Default)]
pub(crate) struct ScrubRequests {
    requests: BTreeMap<u64, Request>,
    step_count: u64,
    /// The errors that may only mean that a checkpoint has removed the file.
    unconfirmed_error_count: usize,
    errors_reported_ms: u64,
}

impl ScrubRequests {
    /// See [`NodeCommand::Scrub`]. Returns false for a repeat.
    pub fn add_request(&mut self, id: u64, now_ms: u64) -> bool {
        let state = (self.requests.get(&id)).map_or(RequestState::Queued, |request| request.state);
        let expiry_ms = now_ms + NodeCommand::SCRUB_REQUEST_DURATION_S * 1000;
        self.requests
            .insert(id, Request { state, expiry_ms })
            .is_none()
    }

    pub fn get_status(&self) -> ScrubStatus {
        let requests = self.requests.iter();
        let complete = requests.filter(|(_, request)| request.state == RequestState::Complete);
        ScrubStatus {
            step_count: self.step_count,
            completed_ids: complete.map(|(&id, _)| id).collect(),
        }
    }

    pub(super) fn handle_tick(&mut self, now_ms: u64, is_state_rewritten: bool) {
        (self.requests).retain(|_, request| now_ms < request.expiry_ms);
        if is_state_rewritten
            && self.unconfirmed_error_count == 0
            && now_ms >= self.errors_reported_ms
        {
            self.change_states(RequestState::Finished, RequestState::Complete);
        }
    }

    pub(super) fn is_pass_running(&self) -> bool {
        (self.requests.values()).any(|request| request.state == RequestState::Running)
    }

    /// Returns true if a requested pass must start now.
    pub(super) fn poll_pass(&mut self) -> bool {
        !self.is_pass_running() && self.change_states(RequestState::Queued, RequestState::Running)
    }

    pub(super) fn record_step(&mut self) {
        self.step_count += u64::from(self.is_pass_running());
    }

    pub(super) fn finish_pass(&mut self) {
        self.change_states(RequestState::Running, RequestState::Finished);
    }

    pub(super) fn start_confirmation(&mut self) {
        self.unconfirmed_error_count += 1;
    }

    pub(super) fn finish_confirmation(&mut self) {
        self.unconfirmed_error_count -= 1;
    }

    pub(super) fn record_error(&mut self, now_ms: u64) {
        self.errors_reported_ms = now_ms + ERROR_REPORT_DELAY_MS;
    }

    /// Returns whether any request had `old_state`.
    fn change_states(&mut self, old_state: RequestState, new_state: RequestState) -> bool {
        let mut has_changed = false;
        for request in self.requests.values_mut() {
            if request.state == old_state {
                (request.state, has_changed) = (new_state, true);
            }
        }
        has_changed
    }
}
