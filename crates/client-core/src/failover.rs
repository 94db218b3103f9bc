//! Which server gets a session's next attempt, and when. The load generator uses these rules too.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use asterism_protocol::{Epoch, ProblemType};
use rand::RngExt;
use rand::seq::SliceRandom;

use crate::services::{draw_backoff, parse_problem_type};
use crate::{Generator, HttpResponse};

/// A request for the configuration also goes to a second relay after this time. It is far above a
/// busy relay's queueing delay, because each hedge costs a handshake.
pub const CONFIGURATION_HEDGE_MS: u64 = 3000;
/// An evaluation also goes to a randomness replica, or to a second one, after this time.
pub const EVALUATION_HEDGE_MS: u64 = 1000;
/// The upper bound of the first overload backoff. It doubles with each further one.
pub const OVERLOAD_BACKOFF: Duration = Duration::from_secs(150);
/// No single wait takes more than this fraction of the grace period.
pub const GRACE_PERIOD_DIVISOR: u32 = 8;
/// After this many consecutive refusals, a larger pool counts as overloaded too.
const MAX_REFUSAL_COUNT: usize = 3;
/// Status 503 with at most this `Retry-After` may be a short refusal, such as during a failover.
const MAX_SHORT_RETRY_AFTER: Duration = Duration::from_secs(1);
/// The wait for the one further attempt that a short refusal gets before the first overload backoff.
const SHORT_BACKOFF: RangeInclusive<Duration> = Duration::from_secs(2)..=Duration::from_secs(5);

/// The interchangeable servers of one service, by index. Each has a backoff of its own, so another
/// one is tried at once after a failure. Once all have refused, the pool has a long overload backoff.
pub struct ServerPool {
    /// By descending preference.
    indexes: Vec<usize>,
    /// The servers from this index on are the fallbacks, which are in another region than the others.
    first_fallback_index: usize,
    /// A backoff with an epoch delays only the uploads of that epoch.
    backoffs: BTreeMap<(usize, Option<Epoch>), Backoff>,
    /// The backoff of the evaluations that a relay forwards.
    forwarding_backoff: Backoff,
    /// The refusals since the last success or overload backoff.
    refusal_count: usize,
    overload_backoff: Backoff,
    /// The application waits for the delivery, so `overload_backoff` does not apply.
    pub(crate) is_flushing: bool,
    max_backoff: Duration,
}

/// One request to one server.
#[derive(Clone, Copy)]
pub struct Attempt {
    /// The index of the server.
    pub index: usize,
    /// When the attempt started, or may start.
    pub start_ms: u64,
}

/// What a failed attempt's response says.
#[derive(Clone, Copy, Default)]
pub struct Failure {
    /// `None` without a response.
    pub(crate) status: Option<u16>,
    retry_after: Duration,
    problem_type: Option<ProblemType>,
    /// No byte of the request can have reached the server.
    is_unsent: bool,
}

/// The attempts to deliver one upload.
pub struct UploadAttempts {
    epoch: Epoch,
    /// The attempts that a relay may have stored. All those of earlier sessions count as one.
    unrefused_count: u32,
    /// The relay that gets the retry, because it alone can recognize the upload.
    retry_index: Option<usize>,
}

impl ServerPool {
    /// Returns a pool in random order. `server_count` must not be 0 if the pool is used.
    pub fn new(server_count: usize, max_backoff: Duration, generator: &mut Generator) -> Self {
        Self::with_fallbacks(server_count, 0, max_backoff, generator)
    }

    /// Like [`Self::new`]. The last `fallback_count` servers, which must not be all, are never the first
    /// choice, and one of them is the second.
    pub fn with_fallbacks(
        server_count: usize,
        fallback_count: usize,
        max_backoff: Duration,
        generator: &mut Generator,
    ) -> Self {
        let mut pool = Self {
            indexes: Vec::from_iter(0..server_count),
            first_fallback_index: server_count - fallback_count,
            backoffs: BTreeMap::new(),
            forwarding_backoff: Backoff::default(),
            refusal_count: 0,
            overload_backoff: Backoff::default(),
            is_flushing: false,
            max_backoff,
        };
        pool.shuffle_servers(generator);
        pool
    }

    /// Returns the next attempt of a request that stores nothing. It is a hedge if one attempt is
    /// `in_flight`, and there is none while two are.
    pub fn plan_attempt(
        &self,
        hedge_delay_ms: Option<u64>,
        in_flight: &[Attempt],
        now_ms: u64,
    ) -> Option<Attempt> {
        match in_flight {
            [] => self.select_server(None, now_ms, |_| true),
            [first] => {
                let hedge_ms = first.start_ms.saturating_add(hedge_delay_ms?).max(now_ms);
                self.select_server(None, hedge_ms, |index| index != first.index)
            }
            _ => None,
        }
    }

    /// Returns the next attempt of an upload that has none in flight. An upload is never hedged: two
    /// relays would deliver it, and its duplicates would link its reports.
    pub fn plan_upload(&self, upload: &UploadAttempts, now_ms: u64) -> Attempt {
        let is_eligible = |index| upload.retry_index.is_none_or(|retry| retry == index);
        self.select_server(Some(upload.epoch), now_ms, is_eligible)
            .expect("the pool has a relay, and contains retry_index")
    }

    /// Tries this server first, as after its answer, when a connection to it is open.
    pub fn prefer_server(&mut self, index: usize) {
        self.indexes.sort_by_key(|&other| other != index);
    }

    /// Tries this server last.
    pub fn demote_server(&mut self, index: usize) {
        self.indexes.sort_by_key(|&other| other == index);
    }

    /// Extends the backoff of the server.
    pub fn handle_failure(
        &mut self,
        index: usize,
        failure: Failure,
        now_ms: u64,
        generator: &mut Generator,
    ) {
        self.extend_backoff((index, None), failure, now_ms, generator);
        self.count_refusal(index, failure, now_ms, generator);
    }

    /// The equivalent of [`Self::handle_failure`] for an attempt of `upload`.
    pub fn handle_upload_failure(
        &mut self,
        upload: &mut UploadAttempts,
        index: usize,
        failure: Failure,
        now_ms: u64,
        generator: &mut Generator,
    ) {
        let epoch = failure.is_epoch_refusal().then_some(upload.epoch);
        self.extend_backoff((index, epoch), failure, now_ms, generator);
        if failure.is_refusal() {
            upload.unrefused_count = upload.unrefused_count.saturating_sub(1);
            upload.retry_index = None;
            self.count_refusal(index, failure, now_ms, generator);
        }
        if upload.may_be_stored() {
            self.prefer_successor(index);
        }
    }

    /// The collector sees which two relays delivered a duplicate. A random second relay would split
    /// the duplicates into small sets, in which they are easier to link.
    pub(crate) fn prefer_successor(&mut self, index: usize) {
        let group = match index < self.first_fallback_index {
            true => 0..self.first_fallback_index,
            false => self.first_fallback_index..self.indexes.len(),
        };
        self.prefer_server(group.start + (index + 1 - group.start) % group.len());
    }

    /// Returns whether to repeat a forwarded evaluation at the relay, after a backoff. Status 503
    /// means that the replicas are overloaded, and a direct request would cost them more. But the
    /// relay's own link to them may be at fault, so it gets only one retry.
    pub fn handle_forwarding_failure(
        &mut self,
        failure: Failure,
        now_ms: u64,
        generator: &mut Generator,
    ) -> bool {
        let previous_backoff = std::mem::take(&mut self.forwarding_backoff);
        let is_overloaded = failure.status == Some(503) && previous_backoff.failure_count == 0;
        if is_overloaded {
            (self.forwarding_backoff).extend_delay(
                failure.retry_after,
                self.max_backoff,
                now_ms,
                generator,
            );
        }
        is_overloaded
    }

    /// Returns when a relay may next be asked to forward an evaluation.
    pub fn get_forwarding_due_ms(&self) -> u64 {
        self.forwarding_backoff.due_ms
    }

    pub(crate) fn shuffle_servers(&mut self, generator: &mut Generator) {
        self.indexes.shuffle(generator);
        if self.first_fallback_index < self.indexes.len() {
            // If the first choice fails, its whole region may have failed.
            for is_fallback in [true, false] {
                let mut indexes = self.indexes.iter().copied();
                let index =
                    indexes.find(|&index| (index >= self.first_fallback_index) == is_fallback);
                self.prefer_server(index.expect("the pool has servers of both kinds"));
            }
        }
    }

    pub(crate) fn reset_backoff(&mut self, index: usize) {
        (self.refusal_count, self.overload_backoff) = Default::default();
        self.backoffs.remove(&(index, None));
    }

    pub(crate) fn reset_forwarding_backoff(&mut self) {
        self.forwarding_backoff = Backoff::default();
    }

    pub(crate) fn clear_backoffs(&mut self) {
        self.backoffs.clear();
    }

    pub(crate) fn delay_epoch(&mut self, epoch: Epoch, now_ms: u64, generator: &mut Generator) {
        for index in 0..self.indexes.len() {
            self.extend_backoff((index, Some(epoch)), Failure::default(), now_ms, generator);
        }
    }

    /// Ignores a `failure` that neither an overload nor an outage explains.
    fn count_refusal(
        &mut self,
        index: usize,
        failure: Failure,
        now_ms: u64,
        generator: &mut Generator,
    ) {
        if !matches!(failure.status, None | Some(429 | 500..)) {
            return;
        }
        self.refusal_count += 1;
        let max_count = self.indexes.len().min(MAX_REFUSAL_COUNT);
        if self.refusal_count < max_count {
            return;
        }
        let backoff = &mut self.overload_backoff;
        if self.refusal_count == max_count && backoff.failure_count == 0 && failure.is_short() {
            let delay = generator.random_range(SHORT_BACKOFF).min(self.max_backoff);
            backoff.due_ms = now_ms.saturating_add(delay.as_millis() as u64);
            // The connection to this server is open, so the attempt costs it no handshake.
            return self.prefer_server(index);
        }
        let max_delay = OVERLOAD_BACKOFF * 2_u32.saturating_pow(backoff.failure_count);
        let max_delay = max_delay.min(self.max_backoff);
        // The wide range spreads the clients of a short overload over several times its duration.
        backoff.start_delay(generator.random_range(max_delay / 5..=max_delay), now_ms);
        self.refusal_count = 0;
    }

    fn select_server(
        &self,
        epoch: Option<Epoch>,
        earliest_ms: u64,
        is_eligible: impl Fn(usize) -> bool,
    ) -> Option<Attempt> {
        let earliest_ms = match self.is_flushing {
            true => earliest_ms,
            false => earliest_ms.max(self.overload_backoff.due_ms),
        };
        let get_due_ms = |key| self.backoffs.get(&key).map_or(0, |backoff| backoff.due_ms);
        let indexes = self.indexes.iter().filter(|&&index| is_eligible(index));
        let attempts = indexes.map(|&index| {
            let due_ms = get_due_ms((index, None)).max(get_due_ms((index, epoch)));
            let start_ms = due_ms.max(earliest_ms);
            Attempt { index, start_ms }
        });
        attempts.min_by_key(|attempt| attempt.start_ms)
    }

    fn extend_backoff(
        &mut self,
        (index, epoch): (usize, Option<Epoch>),
        failure: Failure,
        now_ms: u64,
        generator: &mut Generator,
    ) {
        self.demote_server(index);
        let backoff = self.backoffs.entry((index, epoch)).or_default();
        backoff.extend_delay(failure.retry_after, self.max_backoff, now_ms, generator);
    }
}

impl Failure {
    /// `response` is `None` if there was none.
    pub fn new(response: Option<&HttpResponse>) -> Self {
        response.map_or_else(Self::default, |response| Self {
            status: Some(response.status),
            retry_after: response.retry_after.unwrap_or_default(),
            problem_type: parse_problem_type(&response.body),
            is_unsent: false,
        })
    }

    /// Returns the failure of a name resolution, a connect or a TLS handshake.
    pub fn new_unsent() -> Self {
        Self {
            is_unsent: true,
            ..Self::default()
        }
    }

    /// Whether the relay has certainly stored nothing. Any other failure is an unknown outcome.
    pub(crate) fn is_refusal(self) -> bool {
        self.is_unsent
            || self.is_epoch_refusal()
            || self.problem_type == Some(ProblemType::UploadRefused)
    }

    fn is_short(self) -> bool {
        self.status == Some(503)
            && !self.retry_after.is_zero()
            && self.retry_after <= MAX_SHORT_RETRY_AFTER
    }

    fn is_epoch_refusal(self) -> bool {
        use ProblemType::{EpochClosed, EpochNotStarted};
        matches!(self.problem_type, Some(EpochClosed | EpochNotStarted))
    }
}

impl UploadAttempts {
    /// Starts an upload of reports that were never sent.
    pub fn new(epoch: Epoch) -> Self {
        Self {
            epoch,
            unrefused_count: 0,
            retry_index: None,
        }
    }

    /// Starts an upload with reports of an earlier session.
    pub(crate) fn resume(epoch: Epoch, retry_index: Option<usize>) -> Self {
        Self {
            epoch,
            unrefused_count: 1,
            retry_index,
        }
    }

    pub(crate) fn may_be_stored(&self) -> bool {
        self.unrefused_count > 0
    }

    /// Returns the `repeat` flag of the attempt at the relay `index`. Its outcome counts as unknown
    /// until it is refused, so that relay gets one retry before another is tried.
    pub fn start_attempt(&mut self, index: usize) -> bool {
        self.retry_index = self.retry_index.xor(Some(index));
        self.unrefused_count = self.unrefused_count.saturating_add(1);
        self.unrefused_count > 1
    }
}

#[derive(Clone, Default)]
pub(crate) struct Backoff {
    pub due_ms: u64,
    failure_count: u32,
}

impl Backoff {
    /// Waits for `retry_after`, and then longer than before. `max_delay` limits each of the two.
    pub fn extend_delay(
        &mut self,
        retry_after: Duration,
        max_delay: Duration,
        now_ms: u64,
        generator: &mut Generator,
    ) {
        let backoff = draw_backoff(self.failure_count, max_delay, generator);
        self.start_delay(retry_after.min(max_delay) + backoff, now_ms);
    }

    fn start_delay(&mut self, delay: Duration, now_ms: u64) {
        self.due_ms = now_ms.saturating_add(delay.as_millis() as u64);
        self.failure_count = self.failure_count.saturating_add(1);
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::StdRng;

    use super::*;

    /// Returns the first five attempts of a request that always ends in `failure`.
    fn list_attempts(failure: Failure, seed: u64) -> Vec<Attempt> {
        let (mut generator, mut now_ms) = (StdRng::seed_from_u64(seed), 0);
        let mut pool = ServerPool::new(30, Duration::from_secs(3600), &mut generator);
        Vec::from_iter((0..5).map(|_| {
            let attempt = pool.plan_attempt(None, &[], now_ms).unwrap();
            now_ms = attempt.start_ms;
            pool.handle_failure(attempt.index, failure, now_ms, &mut generator);
            attempt
        }))
    }

    #[test]
    fn only_a_short_refusal_gets_one_more_attempt_before_the_overload_backoff() {
        let create_failure = |status, retry_after_s| Failure {
            status: Some(status),
            retry_after: Duration::from_secs(retry_after_s),
            ..Failure::default()
        };
        for seed in 0..20 {
            let attempts = list_attempts(create_failure(503, 1), seed);
            assert_eq!(attempts[2].start_ms, 0);
            assert_eq!(attempts[3].index, attempts[2].index);
            assert!((2000..=5000).contains(&attempts[3].start_ms));
            assert!((30_000..=150_000).contains(&(attempts[4].start_ms - attempts[3].start_ms)));
            for (status, retry_after_s) in [(503, 0), (503, 2), (429, 1)] {
                let attempts = list_attempts(create_failure(status, retry_after_s), seed);
                assert!(attempts[3].start_ms >= 30_000);
            }
            assert!(list_attempts(Failure::new_unsent(), seed)[3].start_ms >= 30_000);
        }
    }
}
