//! Obtaining session tokens from the issuer, as in `docs/enrollment.md`.
//!
//! The issuer knows who asks, and when. So the client asks an epoch ahead and at a random time, and
//! keeps each issuance a random delay apart from the use of any token. Its requests are beside those
//! of the sessions, so that an issuer that hangs delays none.

use std::collections::VecDeque;
use std::time::Duration;

use asterism_protocol::{Epoch, SLOTS_PER_EPOCH};
use asterism_token::{
    ISSUANCE_PATH, ISSUER_CONFIGURATION_PATH, IssuanceRequest, IssuerAnnouncement, IssuerKey,
    MAX_CREDENTIAL_BYTES, PendingBatch, SPENT_STATUS, TokenError, get_key_index,
};
use rand::RngExt;
use zeroize::Zeroizing;

use super::{ClientCore, Event, PlannedRequest, Step};
use crate::failover::Backoff;
use crate::services::{Destination, Endpoints, OK_STATUS, RequestResult};
use crate::state::Batch;
use crate::{ClientConfig, ClientError, Generator, HttpRequest, Result, Service};

const INVALID_CREDENTIAL_STATUS: u16 = 403;

pub(super) struct Issuance {
    issuer: Endpoints,
    credential: Option<Zeroizing<String>>,
    backoff: Backoff,
    /// The epochs whose batch this issuance has yet to request.
    remaining_epochs: VecDeque<Epoch>,
    /// When to prefetch again, if they all succeed.
    next_prefetch_ms: u64,
    /// A session has stopped for lack of a token.
    pub is_awaited: bool,
}

pub(super) enum IssuanceStep {
    Configuration,
    Tokens(Epoch),
}

impl Issuance {
    pub fn new(config: &ClientConfig, generator: &mut Generator) -> Option<Self> {
        let urls = std::slice::from_ref(config.issuer_url.as_ref()?);
        Some(Self {
            issuer: Endpoints::new(Service::Issuer, urls, generator),
            credential: None,
            backoff: Backoff::default(),
            remaining_epochs: VecDeque::new(),
            next_prefetch_ms: 0,
            is_awaited: false,
        })
    }

    pub fn has_credential(&self) -> bool {
        self.credential.is_some()
    }

    pub fn reset_progress(&mut self) {
        (self.backoff, self.remaining_epochs) = Default::default();
    }
}

impl ClientCore {
    /// Supplies the JWT with which the client gets its session tokens from the issuer. It is not stored,
    /// so call this at each start, and again before the JWT expires. Without `issuer_url` it is ignored.
    pub fn set_enrollment_credential(&mut self, credential: &str) -> Result<()> {
        if credential.len() > MAX_CREDENTIAL_BYTES {
            return Err(ClientError::CredentialLength(credential.len()));
        }
        if let Some(issuance) = &mut self.issuance {
            issuance.credential = Some(credential.trim().to_owned().into());
        }
        Ok(())
    }

    pub(super) fn plan_issuance(&mut self, now_ms: u64) -> Option<PlannedRequest> {
        if let Some(epoch) = self.get_token_epoch() {
            self.state.tokens.expire_tokens(epoch);
        }
        let issuance = self.issuance.as_ref()?;
        let step = match issuance.remaining_epochs.front() {
            Some(&epoch) if self.find_pending_batch(epoch).is_some() => IssuanceStep::Tokens(epoch),
            _ => IssuanceStep::Configuration,
        };
        self.limit_token_times(now_ms);
        (self.get_issuance_due_ms()? <= now_ms).then_some(PlannedRequest::Issuance(step))
    }

    /// Returns `None` while no issuance can start.
    pub(super) fn get_issuance_due_ms(&self) -> Option<u64> {
        let issuance = self.issuance.as_ref().filter(|own| own.has_credential())?;
        if self.queues.issuance().is_some()
            || !self.queues.list_ids().is_empty() && issuance.remaining_epochs.is_empty()
        {
            return None;
        }
        let tokens = &self.state.tokens;
        let due_ms = tokens.issuance_due_ms.max(issuance.backoff.due_ms);
        // A prefetch delays a session, which a client that starts once per epoch could not make up for.
        let [spend_epoch, local_epoch] =
            [tokens.spend_ms, self.timers.latest_ms].map(|ms| self.config.schedule.epoch_at(ms));
        let can_prefetch = spend_epoch == local_epoch && !self.mixing.is_flushing();
        match self.lacks_current_batch() || !issuance.remaining_epochs.is_empty() {
            true => Some(due_ms),
            false => can_prefetch.then_some(due_ms.max(tokens.prefetch_ms)),
        }
    }

    pub(super) fn start_issuance(&self, step: IssuanceStep) -> (Step, (HttpRequest, Destination)) {
        let issuance = self.issuance.as_ref().expect("the issuance was planned");
        let request = match step {
            IssuanceStep::Configuration => issuance
                .issuer
                .build_request(ISSUER_CONFIGURATION_PATH, None),
            IssuanceStep::Tokens(epoch) => {
                let (batch, credential) = (self
                    .find_pending_batch(epoch)
                    .zip(issuance.credential.as_ref()))
                .expect("the request was planned");
                let body = IssuanceRequest {
                    epoch,
                    credential: credential.as_bytes(),
                    token_request: &batch.encode_request(),
                };
                issuance
                    .issuer
                    .build_request(ISSUANCE_PATH, Some(body.encode()))
            }
        };
        (Step::Issuance(step), request)
    }

    pub(super) fn finish_issuance(
        &mut self,
        step: IssuanceStep,
        destination: Destination,
        result: RequestResult,
        now_ms: u64,
    ) {
        let issuer = &self
            .issuance
            .as_ref()
            .expect("the client has an issuer")
            .issuer;
        let body = issuer.decode_response(destination, result, OK_STATUS, Ok);
        let result = match step {
            IssuanceStep::Configuration => {
                body.and_then(|body| self.apply_issuer_announcement(&body, now_ms))
            }
            IssuanceStep::Tokens(epoch) => self.apply_batch_response(epoch, body),
        };
        let is_lacking = self.lacks_current_batch();
        let issuance = self.issuance.as_mut().expect("the client has an issuer");
        if result.is_ok() && !issuance.remaining_epochs.is_empty() {
            return;
        }
        if result.is_ok() && !is_lacking {
            issuance.backoff = Backoff::default();
        }
        // It also follows a success, after which an issuer with a wrong clock would be asked again at once.
        let (max_delay, generator) = (self.timers.max_interval, &mut *self.generator);
        (issuance.backoff).extend_delay(Duration::ZERO, max_delay, now_ms, generator);
        issuance.remaining_epochs.clear();
        if std::mem::take(&mut issuance.is_awaited) {
            self.mixing.resume_session(now_ms);
        }
        if let Err(error) = result {
            (issuance.credential).take_if(|_| error.has_status(INVALID_CREDENTIAL_STATUS));
            self.events.push_back(Event::Failed(error));
        }
    }

    /// Returns the epoch of the tokens that a session can use.
    pub(super) fn get_token_epoch(&self) -> Option<Epoch> {
        self.state.active.get_pinned_key().map(|key| key.epoch)
    }

    /// Returns a time that is a random part of `max_token_delay` after `now_ms`.
    pub(super) fn draw_token_time_ms(&mut self, now_ms: u64) -> u64 {
        let max_delay_ms = self.get_max_token_delay_ms();
        now_ms.saturating_add(self.generator.random_range(0..=max_delay_ms))
    }

    pub(super) fn get_epoch_length_ms(&self) -> u64 {
        self.config.schedule.length_s.saturating_mul(1000)
    }

    fn get_max_token_delay_ms(&self) -> u64 {
        let slot = Duration::from_millis(self.get_epoch_length_ms() / u64::from(SLOTS_PER_EPOCH));
        self.config.max_token_delay.min(slot).as_millis() as u64
    }

    /// A clock that was set back would otherwise stop the client until it has caught up.
    fn limit_token_times(&mut self, now_ms: u64) {
        let delay_end_ms = now_ms.saturating_add(self.get_max_token_delay_ms());
        let (length_ms, tokens) = (self.get_epoch_length_ms(), &mut self.state.tokens);
        let usable_times = tokens
            .batches
            .values_mut()
            .map(|batch| (&mut batch.usable_ms, delay_end_ms));
        for (time_ms, max_ms) in usable_times.chain([
            (&mut tokens.issuance_due_ms, delay_end_ms),
            (
                &mut tokens.spend_due_ms,
                now_ms.saturating_add(length_ms / 8),
            ),
            (
                &mut tokens.prefetch_ms,
                now_ms.saturating_add(length_ms.saturating_mul(2)),
            ),
        ]) {
            *time_ms = max_ms.min(*time_ms);
        }
    }

    fn lacks_current_batch(&self) -> bool {
        let epoch = self.get_token_epoch().unwrap_or(Epoch::new(0));
        (self.state.tokens.batches.range(epoch..)).all(|(_, batch)| batch.request.is_some())
    }

    fn find_pending_batch(&self, epoch: Epoch) -> Option<&PendingBatch> {
        self.state.tokens.batches.get(&epoch)?.request.as_ref()
    }

    /// Prepares the requests that follow. They are saved before they leave, with the delays after them.
    fn apply_issuer_announcement(&mut self, body: &[u8], now_ms: u64) -> Result<()> {
        let announcement = IssuerAnnouncement::parse(body)?;
        let epochs = [announcement.epoch, announcement.epoch.next()];
        let keys = [0, 1]
            .map(|index| self.verify_issuer_key(announcement.documents[index], epochs[index]));
        let keys = [keys[0]?, keys[1]?];
        if now_ms < self.state.tokens.issuance_due_ms {
            // A session has not waited for this answer.
            return Ok(());
        }
        let (usable_ms, length_ms) = (self.draw_token_time_ms(now_ms), self.get_epoch_length_ms());
        let (tokens, generator) = (&mut self.state.tokens, &mut *self.generator);
        let issuance = self.issuance.as_mut().expect("the client has an issuer");
        issuance.remaining_epochs.clear();
        (tokens.batches)
            .retain(|epoch, _| (epochs[0].saturating_sub(1)..=epochs[1]).contains(epoch));
        for (epoch, key) in epochs.into_iter().zip(keys) {
            let batch = tokens.batches.get(&epoch);
            let is_outdated = |batch: &Batch| match &batch.request {
                Some(request) => request.key() != key,
                None => batch.public_key != key.public_key,
            };
            if batch.is_none_or(is_outdated) {
                let (public_key, request) = (
                    key.public_key,
                    Some(PendingBatch::new(epoch, key, generator)),
                );
                tokens.batches.insert(
                    epoch,
                    Batch {
                        public_key,
                        request,
                        ..Batch::default()
                    },
                );
            }
            if let Some(batch) = tokens
                .batches
                .get_mut(&epoch)
                .filter(|batch| batch.request.is_some())
            {
                (batch.usable_ms, tokens.spend_due_ms) =
                    (usable_ms, usable_ms.max(tokens.spend_due_ms));
                issuance.remaining_epochs.push_back(epoch);
            }
        }
        let end_ms =
            now_ms.saturating_add(length_ms.min(u64::from(announcement.remaining_s) * 1000));
        issuance.next_prefetch_ms =
            end_ms.saturating_add(generator.random_range(0..=length_ms / 2));
        // Each attempt delays a session, so a prefetch that fails leaves time for some.
        tokens.prefetch_ms = match issuance.remaining_epochs.is_empty() {
            true => issuance.next_prefetch_ms,
            false => now_ms.saturating_add(generator.random_range(length_ms / 8..=length_ms / 4)),
        };
        Ok(())
    }

    fn apply_batch_response(&mut self, epoch: Epoch, body: Result<Vec<u8>>) -> Result<()> {
        let (tokens, issuance) = (&mut self.state.tokens, &mut self.issuance);
        let issuance = issuance.as_mut().expect("the client has an issuer");
        if let Some(batch) = tokens.batches.get_mut(&epoch)
            && let Some(request) = &batch.request
        {
            match body {
                // An earlier installation has the batch, or the client has erased it.
                Err(error) if error.has_status(SPENT_STATUS) => {
                    self.events.push_back(Event::Failed(error))
                }
                body => batch.tokens = request.finalize(&body?)?.into(),
            }
            batch.request = None;
        }
        issuance.remaining_epochs.retain(|&other| other != epoch);
        if issuance.remaining_epochs.is_empty() {
            tokens.prefetch_ms = issuance.next_prefetch_ms;
        }
        Ok(())
    }

    /// Accepts the keys that may sign a configuration: the active one and the standby keys after it.
    fn verify_issuer_key(&self, document: &[u8], epoch: Epoch) -> Result<IssuerKey, TokenError> {
        let active_key = self.state.active_standby_key;
        let keys = self
            .config
            .verification_key
            .iter()
            .chain(&self.config.standby_verification_keys);
        let active_index = keys.clone().position(|&key| Some(key) == active_key);
        let mut results = keys
            .skip(active_index.unwrap_or(0))
            .map(|key| IssuerKey::verify(document, key));
        (results
            .find_map(Result::ok)
            .filter(|key| key.index == get_key_index(epoch)))
        .ok_or(TokenError::Signature)
    }
}
