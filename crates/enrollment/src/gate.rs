//! Redeems the tokens of requests. One token pays for one upload, and for the evaluations before it.
//!
//! The upload claims the token with its receipt, so the same upload can be repeated at any relay. The
//! evaluations have new bytes in each attempt. So the first server that sees them claims the token with
//! a random *lease*, and counts them in memory. No later lease matches that claim, also after a restart.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::{Duration, Instant};

use asterism_envelope::Receipt;
use asterism_http::{Problem, StatusCode, initialize_counters, register_metric};
use asterism_oprf::{ELEMENT_SIZE_BYTES, MAX_BATCH_SIZE};
use asterism_protocol::Epoch;
use asterism_token::{Token, get_key_index};
use parking_lot::Mutex;
use prometheus_client::metrics::{counter::Counter, family::Family};
use prometheus_client::registry::Registry;
use serde::{Deserialize, Serialize};
use tokio::sync::OnceCell;

use crate::keys::{Purpose, has_authenticator};
use crate::ledger::{Claim, Ledger};
use crate::{EnrollmentError, Homes, PeerTransport, TokenKeys, read_unix_ms};

/// A lease lasts between one and two of these. A client's session lasts at most one.
const LEASE_GENERATION: Duration = Duration::from_secs(600);

/// The `enrollment` section of a relay or a replica.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct EnrollmentConfig {
    /// Tokens bound what one enrollment can send and evaluate, whatever its addresses. They are off by
    /// default, because they need the vendor's identity service. Turn them on once the application
    /// has a credential from it. See `journal/enrollment.md`.
    pub mode: EnrollmentMode,
    /// The [`TokenKeyFile`](crate::TokenKeyFile).
    pub key_path: PathBuf,
    /// The blinded elements that one token pays for: on all relays together, and on each replica.
    pub evaluations_per_token: u32,
}

/// How a server treats tokens.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum EnrollmentMode {
    /// It ignores them.
    #[default]
    Off,
    /// A request that no token pays for is counted, and charged to its address.
    Counted,
    /// Such a request is refused.
    Required,
}

impl EnrollmentConfig {
    /// Returns whether the section can be left out of a file.
    pub fn is_default(&self) -> bool {
        *self == Self::default()
    }
}

impl Default for EnrollmentConfig {
    fn default() -> Self {
        Self {
            mode: EnrollmentMode::Off,
            key_path: "token-key.json".into(),
            // The largest request, and one retry of it.
            evaluations_per_token: 2 * MAX_BATCH_SIZE as u32,
        }
    }
}

/// Decides which requests a token pays for. Each method fails only if tokens are required, and
/// otherwise leaves the request to its address's quota.
pub struct TokenGate {
    config: EnrollmentConfig,
    keys: Arc<TokenKeys>,
    ledger: Arc<Ledger>,
    /// `None` in a replica, whose claims hold only for itself.
    homes: Option<Homes>,
    leases: Mutex<Leases>,
    outcomes: Family<[(&'static str, &'static str); 1], Counter>,
}

/// A token that the issuer has issued for the current epoch. It may be spent.
#[derive(Clone, Copy)]
pub struct ValidToken {
    epoch: Epoch,
    token: Token,
}

/// The part of a token's evaluations that one request uses.
pub struct EvaluationCharge {
    lease: Arc<Lease>,
    element_count: u32,
}

struct Lease {
    /// Saves the session's later requests the verification.
    authenticator: [u8; 16],
    id: [u8; 16],
    is_granted: OnceCell<bool>,
    remaining_count: AtomicU32,
}

/// The epoch and the nonce of a token.
type LeaseKey = (Epoch, [u8; 16]);

struct Leases {
    /// The newer one first.
    generations: [HashMap<LeaseKey, Arc<Lease>>; 2],
    rotation_time: Instant,
}

/// Why no token pays for a request.
#[derive(Clone, Copy)]
enum Refusal {
    Missing,
    Invalid,
    Spent,
    Unavailable,
}

impl TokenGate {
    /// Returns `None` if the mode is off. A relay passes its name and its network as `relay`.
    pub fn open(
        config: &EnrollmentConfig,
        data_directory: &Path,
        relay: Option<(String, Arc<dyn PeerTransport>)>,
        registry: &mut Registry,
    ) -> Result<Option<Self>, EnrollmentError> {
        if config.mode == EnrollmentMode::Off {
            return Ok(None);
        }
        let count = config.evaluations_per_token;
        if (count as usize) < MAX_BATCH_SIZE {
            return Err(EnrollmentError::Config(format!(
                "enrollment.evaluations_per_token is {count}, expected at least {MAX_BATCH_SIZE}"
            )));
        }
        let keys = Arc::new(TokenKeys::load(&config.key_path)?);
        let ledger = Ledger::open(data_directory, {
            let keys = keys.clone();
            // A peer whose clock is behind still accepts the tokens of the previous epoch.
            let margin_ms = (keys.epochs().length_s.saturating_mul(1000)).min(3_600_000);
            move || {
                *keys
                    .get_valid_epochs(read_unix_ms().saturating_sub(margin_ms))
                    .start()
            }
        })?;
        let outcomes = register_metric(
            registry,
            "token_checks",
            "Uploads and evaluations, by the outcome of their token",
        );
        initialize_counters(
            &outcomes,
            "outcome",
            ["accepted", "missing", "invalid", "spent", "unavailable"],
        );
        Ok(Some(Self {
            config: config.clone(),
            homes: relay.map(|(name, transport)| Homes::start(name, ledger.clone(), transport)),
            keys,
            ledger,
            leases: Mutex::new(Leases {
                generations: Default::default(),
                rotation_time: Instant::now(),
            }),
            outcomes,
        }))
    }

    /// Returns whether a request without a token is refused.
    pub fn is_required(&self) -> bool {
        self.config.mode == EnrollmentMode::Required
    }

    /// The other relays, if this is one.
    pub fn homes(&self) -> Option<&Homes> {
        self.homes.as_ref()
    }

    /// Verifies the token that [`split_token_query`](crate::split_token_query) has found.
    pub fn verify_token(&self, text: Option<&str>) -> Result<Option<ValidToken>, Problem> {
        let result = text.ok_or(Refusal::Missing);
        self.apply_mode(result.and_then(|text| self.parse_token(text).ok_or(Refusal::Invalid)))
    }

    /// Returns whether `token` pays for the upload with `receipt`.
    pub async fn pay_for_upload(
        &self,
        token: ValidToken,
        receipt: Receipt,
    ) -> Result<bool, Problem> {
        let claim =
            (self.keys).build_claim(Purpose::Upload, token.epoch, &token.token.nonce, &receipt.0);
        let result = self.submit_claim(claim).await;
        let result = result.and_then(|is_accepted| is_accepted.then_some(()).ok_or(Refusal::Spent));
        Ok(self
            .apply_mode(result.inspect(|()| self.count_outcome("accepted")))?
            .is_some())
    }

    /// Returns the charge, if `token` pays for the evaluation of the blinded `elements`.
    pub async fn pay_for_evaluation(
        &self,
        token: ValidToken,
        elements: &[u8],
    ) -> Result<Option<EvaluationCharge>, Problem> {
        let element_count = elements.len().div_ceil(ELEMENT_SIZE_BYTES) as u32;
        let result = self.charge_lease(token, element_count).await;
        self.apply_mode(result.inspect(|_| self.count_outcome("accepted")))
    }

    async fn charge_lease(
        &self,
        ValidToken { epoch, token }: ValidToken,
        element_count: u32,
    ) -> Result<EvaluationCharge, Refusal> {
        let lease = self
            .leases
            .lock()
            .get_or_insert((epoch, token.nonce), || Lease {
                authenticator: token.authenticator,
                id: rand::random(),
                is_granted: OnceCell::new(),
                remaining_count: self.config.evaluations_per_token.into(),
            });
        let request_grant = || {
            self.submit_claim((self.keys).build_claim(
                Purpose::Evaluation,
                epoch,
                &token.nonce,
                &lease.id,
            ))
        };
        let subtract_elements = |count: u32| count.checked_sub(element_count);
        let is_paid = *lease.is_granted.get_or_try_init(request_grant).await?
            && (lease
                .remaining_count
                .try_update(Relaxed, Relaxed, subtract_elements))
            .is_ok();
        (is_paid.then_some(EvaluationCharge {
            lease,
            element_count,
        }))
        .ok_or(Refusal::Spent)
    }

    async fn submit_claim(&self, claim: Claim) -> Result<bool, Refusal> {
        match &self.homes {
            Some(homes) => homes.submit_claim(claim).await.ok_or(Refusal::Unavailable),
            None => Ok(self.ledger.record_claim(claim).await),
        }
    }

    fn parse_token(&self, text: &str) -> Option<ValidToken> {
        let (token, epochs) = (
            Token::parse(text)?,
            self.keys.get_valid_epochs(read_unix_ms()),
        );
        let mut epochs = epochs.start().iterate_through(*epochs.end());
        let epoch = epochs.find(|&epoch| get_key_index(epoch) == token.key_index)?;
        let known =
            (self.leases.lock().find_lease(&(epoch, token.nonce))).map(|lease| lease.authenticator);
        let expected = known.or_else(|| self.keys.compute_authenticator(epoch, &token))?;
        has_authenticator(&token, &expected).then_some(ValidToken { epoch, token })
    }

    fn apply_mode<T>(&self, result: Result<T, Refusal>) -> Result<Option<T>, Problem> {
        let (outcome, status, detail) = match result {
            Ok(value) => return Ok(Some(value)),
            Err(Refusal::Missing) => (
                "missing",
                StatusCode::FORBIDDEN,
                "the request has no token, which this server requires of every client",
            ),
            Err(Refusal::Invalid) => (
                "invalid",
                StatusCode::FORBIDDEN,
                "the token is invalid, expected one of this deployment's issuer and the current epoch",
            ),
            Err(Refusal::Spent) => ("spent", StatusCode::CONFLICT, "the token is spent"),
            Err(Refusal::Unavailable) => (
                "unavailable",
                StatusCode::SERVICE_UNAVAILABLE,
                "no other relay answers, expected one to record the token",
            ),
        };
        self.count_outcome(outcome);
        match self.is_required() {
            true => Err(Problem::new(status, detail)),
            false => Ok(None),
        }
    }

    fn count_outcome(&self, outcome: &'static str) {
        self.outcomes.get_or_create(&[("outcome", outcome)]).inc();
    }
}

impl EvaluationCharge {
    /// Reverts the charge of a request that has failed with `problem`. An invalid element costs the
    /// replica as much as a valid one, so a bad request stays charged.
    pub fn refund(&self, problem: &Problem) {
        if problem.to_response().status() != StatusCode::BAD_REQUEST {
            self.lease
                .remaining_count
                .fetch_add(self.element_count, Relaxed);
        }
    }
}

impl Leases {
    fn find_lease(&self, key: &LeaseKey) -> Option<&Arc<Lease>> {
        self.generations.iter().find_map(|leases| leases.get(key))
    }

    fn get_or_insert(&mut self, key: LeaseKey, create_lease: impl FnOnce() -> Lease) -> Arc<Lease> {
        if self.rotation_time.elapsed() >= LEASE_GENERATION {
            self.generations.swap(0, 1);
            self.generations[0].clear();
            self.rotation_time = Instant::now();
        }
        let known = self.find_lease(&key).cloned();
        known.unwrap_or_else(|| {
            self.generations[0]
                .entry(key)
                .or_insert(create_lease().into())
                .clone()
        })
    }
}
