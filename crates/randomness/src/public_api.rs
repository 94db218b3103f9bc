//! The routes that clients, collectors and relays use.

use std::fmt::Display;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Instant;

use asterism_credentials::BearerToken;
use asterism_http::{
    AddressResolver, BodyError, ClientAddress, Method, OCTET_STREAM, Problem, RateLimiter, Request,
    Response, StatusCode, build_json_response, build_response, cors,
};
use asterism_oprf::{
    ELEMENT_SIZE_BYTES, MAX_BATCH_SIZE, NO_PROOF_QUERY, count_elements, parse_evaluation_path,
    reject_invalid_elements,
};
use asterism_protocol::Epoch;
use asterism_witness::{VersionReport, WITNESS_PATH, Witness, WitnessError};
use bytes::Bytes;
use reqwest::header::{AUTHORIZATION, HeaderValue, WWW_AUTHENTICATE};

use crate::RandomnessConfig;
use crate::admin::WatchedSecret;
use crate::evaluator::{Evaluation, EvaluationError, Evaluator};
use crate::metrics::RequestMetrics;
use crate::replica::KeyError;
use crate::server::SharedReplica;

const RETRY_AFTER_S: u64 = 1;

pub(crate) struct PublicApi {
    replica: Arc<SharedReplica>,
    rate_limiter: RateLimiter,
    address_resolver: AddressResolver,
    secret: WatchedSecret,
    pub evaluator: Evaluator,
    start_time: Instant,
    metrics: RequestMetrics,
    witness: Witness,
}

impl PublicApi {
    pub fn new(
        replica: Arc<SharedReplica>,
        config: &RandomnessConfig,
        secret: WatchedSecret,
        metrics: RequestMetrics,
        witness: Witness,
    ) -> crate::Result<Self> {
        let limit = &config.rate_limit;
        Ok(Self {
            rate_limiter: RateLimiter::new(limit.evaluations_per_s, limit.burst_evaluations),
            address_resolver: limit.to_address_resolver()?,
            secret,
            evaluator: Evaluator::start(&replica),
            replica,
            start_time: Instant::now(),
            metrics,
            witness,
        })
    }

    pub async fn handle_request(&self, request: Request, socket_address: SocketAddr) -> Response {
        let result = self.route_request(request, socket_address).await;
        let mut response = result.unwrap_or_else(|problem| problem.to_response());
        cors::allow_any_origin(response.headers_mut());
        self.metrics.count_response(response.status());
        response
    }

    async fn route_request(
        &self,
        request: Request,
        socket_address: SocketAddr,
    ) -> Result<Response, Problem> {
        let (path, is_merged) = match (request.method(), request.uri().path()) {
            (_, "/healthz") => return check_health(&self.replica),
            (&Method::OPTIONS, _) => return Ok(cors::build_preflight_response()),
            (&Method::GET, "/v1/keys") => {
                let document = self.replica.get_keys_document()?;
                return Ok(build_json_response(&document));
            }
            (_, "/v1/keys") => return Err(Problem::method_not_allowed("GET")),
            (&Method::POST, WITNESS_PATH) => {
                return self.serve_relay_version(request, socket_address).await;
            }
            (_, path) => (path.strip_suffix("-merged")).map_or((path, false), |path| (path, true)),
        };
        let epoch = parse_evaluation_path(path).ok_or_else(Problem::not_found)?;
        let epoch = Epoch::new(epoch.map_err(build_bad_request)?);
        if request.method() != Method::POST {
            return Err(Problem::method_not_allowed("POST"));
        }
        if is_merged {
            self.authenticate_relay(&request)?;
        }
        let client_address =
            (self.address_resolver).resolve_address(request.headers(), socket_address);
        let evaluation = Evaluation {
            epoch,
            has_proof: !is_merged && request.uri().query() != Some(NO_PROOF_QUERY),
            is_merged,
            elements: read_elements(request).await?,
        };
        let element_count = count_elements(&evaluation.elements).map_err(build_bad_request)?;
        // A 429 or 503 would make the client of an ended epoch retry.
        self.replica.get_key(epoch)?;
        let body = match is_merged {
            true => self.evaluator.evaluate_request(evaluation).await?,
            false => self.serve_client(evaluation, client_address).await?,
        };
        self.metrics.evaluations.inc_by(element_count as u64);
        Ok(build_response(OCTET_STREAM, body))
    }

    /// A relay may have no token of this service. The secret key in its report protects its entry.
    async fn serve_relay_version(
        &self,
        request: Request,
        socket_address: SocketAddr,
    ) -> Result<Response, Problem> {
        let address = (self.address_resolver).resolve_address(request.headers(), socket_address);
        let source = Some(self.rate_limiter.hash_address(address));
        let body = (request.into_body()).read_to_end(VersionReport::MAX_SIZE_BYTES);
        match self.witness.handle_request(&body.await?, source).await {
            Ok(verdict) => Ok(build_response(OCTET_STREAM, verdict)),
            Err(error @ WitnessError::Malformed) => Err(build_bad_request(error)),
            Err(error) => Err(build_unavailable(error)),
        }
    }

    fn has_forwarding_token(&self, request: &Request) -> bool {
        let header = request.headers().get(AUTHORIZATION);
        let token = header.and_then(|value| BearerToken::parse(value.as_bytes()));
        let expected = (self.secret.borrow().as_ref())
            .map(|secret| BearerToken::new(secret.derive_forwarding_token().as_bytes()));
        expected.is_some() && token == expected
    }

    fn authenticate_relay(&self, request: &Request) -> Result<(), Problem> {
        if self.has_forwarding_token(request) {
            return Ok(());
        }
        let detail = "expected Authorization: Bearer <token> with this service's forwarding token";
        let problem = Problem::new(StatusCode::UNAUTHORIZED, detail);
        Err(problem.with_header(WWW_AUTHENTICATE, HeaderValue::from_static("Bearer")))
    }

    async fn serve_client(
        &self,
        evaluation: Evaluation,
        address: ClientAddress,
    ) -> Result<Bytes, Problem> {
        let size_bytes = evaluation.elements.len();
        let (element_count, now) = (size_bytes / ELEMENT_SIZE_BYTES, self.start_time.elapsed());
        if let Err(delay) = self
            .rate_limiter
            .acquire_tokens(address, element_count, now)
        {
            let problem = Problem::new(
                StatusCode::TOO_MANY_REQUESTS,
                "the client exceeded its evaluation rate limit",
            );
            return Err(problem.with_retry_after(delay.as_secs() + 1));
        }
        let result = self.evaluator.evaluate_request(evaluation).await;
        let body =
            result.inspect_err(|_| self.rate_limiter.release_tokens(address, element_count))?;
        // These elements have been multiplied, so they spend their quota.
        reject_invalid_elements(&body[..size_bytes]).map_err(build_bad_request)?;
        Ok(body)
    }
}

async fn read_elements(request: Request) -> Result<Bytes, Problem> {
    let body = (request.into_body()).read_to_end(MAX_BATCH_SIZE * ELEMENT_SIZE_BYTES);
    body.await.map_err(|error| match error {
        BodyError::MemoryExhausted => error.into(),
        _ => build_bad_request(error),
    })
}

pub(crate) fn check_health(replica: &SharedReplica) -> Result<Response, Problem> {
    replica.check_health()?;
    Ok(build_response("text/plain", "ok\n"))
}

pub(crate) fn build_internal_error(cause: impl Display) -> Problem {
    Problem::new(StatusCode::INTERNAL_SERVER_ERROR, cause.to_string())
}

fn build_bad_request(cause: impl Display) -> Problem {
    Problem::new(StatusCode::BAD_REQUEST, cause.to_string())
}

fn build_unavailable(cause: impl Display) -> Problem {
    Problem::new(StatusCode::SERVICE_UNAVAILABLE, cause.to_string()).with_retry_after(RETRY_AFTER_S)
}

impl From<EvaluationError> for Problem {
    fn from(error: EvaluationError) -> Self {
        match error {
            EvaluationError::Overloaded => build_unavailable(error),
            EvaluationError::Key(error) => error.into(),
            EvaluationError::Request(error) => build_bad_request(error),
        }
    }
}

impl From<KeyError> for Problem {
    fn from(error: KeyError) -> Self {
        match error {
            KeyError::Destroyed(_) => Self::new(StatusCode::GONE, error.to_string()),
            KeyError::NotStarted(_) => Self::new(StatusCode::TOO_EARLY, error.to_string()),
            KeyError::Ended(_)
            | KeyError::MissingState
            | KeyError::Unseeded
            | KeyError::Unsaved
            | KeyError::ForeignState
            | KeyError::Unverified(_)
            | KeyError::Unconfirmed { .. } => build_unavailable(error),
        }
    }
}
