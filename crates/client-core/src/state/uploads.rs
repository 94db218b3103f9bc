//! What a session leaves for the next: its time, and an upload that a relay may have stored without
//! the client learning of it.

use asterism_protocol::{Epoch, Metric};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::session_budget::SessionBudget;
use super::{Entry, Partition, State};

/// It is saved before each attempt, because the application may exit before the answer.
#[derive(Serialize, Deserialize)]
pub(crate) struct UnansweredUpload {
    pub relay_url: String,
    /// Identifies the reports.
    pub content_digest: [u8; 32],
    pub envelopes: Bytes,
    /// `None` if a report may have been sent in other envelopes. It is stored at the end of the state,
    /// where release 0.3.1 ignores it.
    #[serde(skip)]
    pub first_attempt_ms: Option<u64>,
}

impl State {
    /// The budget does not apply to sealed reports, because they cannot move to a later epoch.
    pub fn find_applicable_budget(&self, metrics: &[Metric]) -> Option<&SessionBudget> {
        (self.active.session_budget.as_ref()).filter(|_| !self.has_sealed_report(metrics))
    }

    pub fn has_sealed_report(&self, metrics: &[Metric]) -> bool {
        self.iterate_partitions()
            .any(|partition| partition.has_sealed_report(metrics))
    }
}

impl Partition {
    pub fn has_sealed_report(&self, metrics: &[Metric]) -> bool {
        let queues = metrics
            .iter()
            .filter_map(|metric| self.queues.get(&metric.id()));
        queues.flatten().any(Entry::is_sealed)
    }

    pub fn get_session_budget(&mut self) -> &mut SessionBudget {
        self.session_budget.get_or_insert_default()
    }

    pub fn set_unanswered_upload(&mut self, epoch: Epoch, upload: Option<UnansweredUpload>) {
        if let Some(state) = self.epochs.get_mut(&epoch) {
            (state.unanswered_upload, state.refused_count) = (upload, None);
        }
    }

    pub fn set_refused_count(&mut self, epoch: Epoch, report_count: usize) {
        if let Some(state) = self.epochs.get_mut(&epoch) {
            state.refused_count = Some(report_count);
        }
    }

    /// Iterates over the sealed reports of `epoch`.
    pub(super) fn iterate_sealed(&self, epoch: Epoch) -> impl Iterator<Item = &Entry> {
        let entries = self.queues.values().flatten();
        entries.filter(move |entry| entry.epoch == Some(epoch) && entry.is_sealed())
    }

    /// Iterates over each [`UnansweredUpload::first_attempt_ms`], with the digest of its upload.
    pub(super) fn iterate_first_attempts(&self) -> impl Iterator<Item = ([u8; 32], u64)> {
        let uploads = self
            .epochs
            .values()
            .flat_map(|state| &state.unanswered_upload);
        uploads.filter_map(|upload| Some((upload.content_digest, upload.first_attempt_ms?)))
    }

    pub(super) fn restore_first_attempts(&mut self, attempts: &[([u8; 32], u64)]) {
        for upload in (self.epochs.values_mut()).flat_map(|state| &mut state.unanswered_upload) {
            let attempt = attempts
                .iter()
                .find(|attempt| attempt.0 == upload.content_digest);
            upload.first_attempt_ms = attempt.map(|attempt| attempt.1);
        }
    }

    /// Returns the relay of the oldest unanswered upload.
    pub fn find_unanswered_relay_url(&self) -> Option<&String> {
        (self.epochs.values()).find_map(|state| Some(&state.unanswered_upload.as_ref()?.relay_url))
    }

    /// Only one upload per epoch is resumed, because equal envelopes let the relay link two sessions.
    pub fn can_resume_upload(&self, epoch: Epoch) -> bool {
        (self.epochs.get(&epoch))
            .is_some_and(|state| state.unanswered_upload.is_some() && !state.has_resumed_upload)
    }

    /// Returns the unanswered upload of an earlier session, if it has `content_digest`.
    pub fn resume_upload(
        &mut self,
        epoch: Epoch,
        content_digest: [u8; 32],
    ) -> Option<UnansweredUpload> {
        let can_resume = self.can_resume_upload(epoch);
        let state = self.epochs.get_mut(&epoch)?;
        (state.unanswered_upload.take())
            .filter(|upload| can_resume && upload.content_digest == content_digest)
            .inspect(|_| state.has_resumed_upload = true)
    }
}
