//! Which token pays for a session's request.
//!
//! A session's evaluations and its first upload share one token, and each further upload takes another.
//! A token leaves the stored state before a server sees it, so no later session shows it again. The
//! exception is the repeat of an upload, whose equal envelopes link the two sessions anyway.

use asterism_envelope::RelayFeatures;
use asterism_protocol::{Epoch, SLOTS_PER_EPOCH};
use asterism_token::{SPENT_STATUS, Token};

use super::Mixing;
use crate::ClientError;
use crate::client::preparation::{Plan, PreparationStep};
use crate::client::{ClientCore, Event, PlannedRequest, Step};
use crate::failover::Failure;
use crate::state::Batch;

/// A session waits this long for an issuance that is in flight.
const MAX_ISSUANCE_WAIT_MS: u64 = 3000;
/// After this many tokens without a receipt, each further one waits twice as long as the previous.
/// Otherwise the sessions of one outage would use up the epoch's tokens.
const MAX_UNDELAYED_COUNT: u8 = 2;

#[derive(Default)]
pub(super) struct SessionTokens {
    features: RelayFeatures,
    /// The token of the evaluations.
    current: Option<SessionToken>,
    has_reported_lack: bool,
}

#[derive(Clone, Copy)]
struct SessionToken {
    epoch: Epoch,
    token: Token,
    has_upload: bool,
}

impl SessionTokens {
    pub fn new(features: RelayFeatures) -> Self {
        Self {
            features,
            ..Self::default()
        }
    }

    /// Keeps the token of the `previous` configuration of the same session.
    pub fn continue_session(&mut self, previous: Self) {
        self.current = previous.current;
    }
}

impl Mixing {
    pub(in crate::client) fn resume_session(&mut self, now_ms: u64) {
        self.schedule.suspend_until(Some(now_ms));
    }
}

impl ClientCore {
    /// Returns when to try again, if the session must wait for a token. Unless the relay requires
    /// one, it goes without.
    pub(super) fn check_tokens(&mut self, now_ms: u64) -> Result<(), u64> {
        let (Some(session), Some(epoch)) = (&self.mixing.session, self.get_token_epoch()) else {
            return Ok(());
        };
        let (own, stored) = (&session.tokens, &self.state.tokens);
        if !own.features.accepts_tokens
            || self.count_pending() == 0
            || own
                .current
                .is_some_and(|current| current.epoch == epoch && !current.has_upload)
            || (session.uploads.iter()).any(|(&epoch, upload)| {
                stored
                    .find_upload_token(upload.compute_receipt(epoch).0)
                    .is_some()
            })
        {
            return Ok(());
        }
        let issuance_end_ms = (self.queues.issuance())
            .map(|request| request.start_ms.saturating_add(MAX_ISSUANCE_WAIT_MS));
        let batch = stored.batches.get(&epoch);
        let due_ms = match batch.filter(|batch| !batch.tokens.is_empty()) {
            _ if !own.features.requires_tokens => 0,
            Some(batch) => self.get_usable_ms(batch),
            None if self.state.can_resume_paid_upload() => 0,
            None => {
                let cause = match (&self.issuance, batch) {
                    (None, _) => "its configuration has no issuer_url",
                    (_, Some(batch)) if batch.request.is_none() => {
                        "it has used them all, or an earlier installation has them"
                    }
                    (Some(own), _) if !own.has_credential() => {
                        "it has no valid enrollment credential"
                    }
                    _ => "the issuer has not answered yet",
                };
                let own = &mut self
                    .mixing
                    .session
                    .as_mut()
                    .expect("the session exists")
                    .tokens;
                if issuance_end_ms < Some(now_ms)
                    && !std::mem::replace(&mut own.has_reported_lack, true)
                {
                    self.events
                        .push_back(Event::Failed(ClientError::NoToken { epoch, cause }));
                }
                self.timers.get_recheck_ms(now_ms)
            }
        };
        let due_ms = due_ms.max(issuance_end_ms.unwrap_or(0));
        if let Some(issuance) = &mut self.issuance {
            issuance.is_awaited = now_ms < due_ms;
        }
        (due_ms <= now_ms).then_some(()).ok_or(due_ms)
    }

    /// Gives `request` a token, if it needs one and the client has one.
    pub(in crate::client) fn assign_token(
        &mut self,
        request: &PlannedRequest,
        now_ms: u64,
    ) -> Option<()> {
        let epoch = self.issuance.as_ref().and(self.get_token_epoch())?;
        let session =
            (self.mixing.session.as_ref()).filter(|own| own.tokens.features.accepts_tokens)?;
        let mut current = session
            .tokens
            .current
            .filter(|current| current.epoch == epoch);
        let receipt = match request {
            PlannedRequest::Preparation(Plan::Evaluation(..)) | PlannedRequest::EpochProbe(..) => {
                None
            }
            PlannedRequest::Upload(_, carrier) => Some(
                session
                    .uploads
                    .get(&carrier.epoch)?
                    .compute_receipt(carrier.epoch)
                    .0,
            ),
            _ => return None,
        };
        if receipt.is_some_and(|receipt| self.state.tokens.find_upload_token(receipt).is_some()) {
            return Some(());
        }
        if current.is_none_or(|current| current.has_upload && receipt.is_some()) {
            current = self
                .take_token(epoch, now_ms)
                .or(current.filter(|_| receipt.is_some()));
        }
        if let Some((current, receipt)) = current
            .as_mut()
            .filter(|current| !current.has_upload)
            .zip(receipt)
        {
            self.state
                .tokens
                .insert_upload(receipt, epoch, current.token);
            current.has_upload = true;
        }
        self.mixing.session.as_mut()?.tokens.current = current;
        Some(())
    }

    /// Returns the token that [`Self::assign_token`] has given to the request of `step`.
    pub(in crate::client) fn find_token(&self, step: &Step) -> Option<Token> {
        let own = &self.mixing.session.as_ref()?.tokens;
        match step {
            _ if !own.features.accepts_tokens => None,
            Step::Upload(step) => self.state.tokens.find_upload_token(step.receipt.0),
            step if is_evaluation(step) => Some(own.current?.token),
            _ => None,
        }
    }

    /// Discards the token of a request whose response says that it is spent.
    pub(in crate::client) fn discard_spent_token(&mut self, step: &Step, failure: Failure) {
        match (step, &mut self.mixing.session) {
            _ if failure.status != Some(SPENT_STATUS) => {}
            (Step::Upload(step), _) => self.state.tokens.remove_upload(step.receipt.0),
            (step, Some(session)) if is_evaluation(step) => session.tokens.current = None,
            _ => {}
        }
    }

    pub(super) fn confirm_token(&mut self, receipt: [u8; 32]) {
        let tokens = &mut self.state.tokens;
        if tokens.find_upload_token(receipt).is_some() {
            tokens.remove_upload(receipt);
            if std::mem::take(&mut tokens.unconfirmed_count) > MAX_UNDELAYED_COUNT {
                tokens.spend_due_ms = 0;
            }
        }
    }

    fn get_usable_ms(&self, batch: &Batch) -> u64 {
        match self.mixing.is_flushing() {
            true => batch.usable_ms,
            false => batch.usable_ms.max(self.state.tokens.spend_due_ms),
        }
    }

    fn take_token(&mut self, epoch: Epoch, now_ms: u64) -> Option<SessionToken> {
        let (batch, session) = (
            self.state.tokens.batches.get(&epoch)?,
            self.mixing.session.as_ref()?,
        );
        // A session that needs tokens has already waited in `check_tokens`.
        let usable_ms = match session.tokens.features.requires_tokens {
            true => batch.usable_ms,
            false => self.get_usable_ms(batch),
        };
        let batch = (self.state.tokens.batches.get_mut(&epoch)).filter(|_| usable_ms <= now_ms)?;
        let token = batch.tokens.pop()?;
        let (issuance_due_ms, length_ms) =
            (self.draw_token_time_ms(now_ms), self.get_epoch_length_ms());
        let tokens = &mut self.state.tokens;
        (tokens.spend_ms, tokens.issuance_due_ms) = (now_ms, issuance_due_ms);
        if let Some(exponent) = tokens.unconfirmed_count.checked_sub(MAX_UNDELAYED_COUNT) {
            let delay_ms = (length_ms / u64::from(SLOTS_PER_EPOCH)) << exponent.min(5);
            tokens.spend_due_ms = now_ms.saturating_add(delay_ms.min(length_ms / 8));
        }
        tokens.unconfirmed_count = tokens.unconfirmed_count.saturating_add(1);
        Some(SessionToken {
            epoch,
            token,
            has_upload: false,
        })
    }
}

fn is_evaluation(step: &Step) -> bool {
    matches!(
        step,
        Step::Preparation(PreparationStep::Evaluation(..)) | Step::EpochProbe(_)
    )
}
