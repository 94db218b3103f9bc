//! The routes that clients use.

use std::fmt::Display;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Instant;

use asterism_envelope::{
    CONFIGURATION_PATH, MAX_UPLOAD_SIZE_BYTES, Receipt, RelayFeatures, RetryQuery, ServedDocuments,
    UPLOAD_PATH, Upload,
};
use asterism_http::{
    AddressResolver, ClientAddress, Method, OCTET_STREAM, Problem, Request, Response, StatusCode,
    build_response, cors, register_metric,
};
use asterism_oprf::{ELEMENT_SIZE_BYTES, MAX_BATCH_SIZE, NO_PROOF_QUERY, parse_evaluation_path};
use asterism_protocol::{Epoch, ProblemType};
use asterism_spool::{SpoolSettings, UploadFailure};
use bytes::Bytes;
use parking_lot::Mutex;
use prometheus_client::metrics::{counter::Counter, family::Family};
use prometheus_client::registry::Registry;
use reqwest::header::{CACHE_CONTROL, HeaderValue};

use crate::evaluations::ForwarderWatch;
use crate::gateways::Gateways;
use crate::mixing::Mixing;
use crate::oblivious::{forward_request, read_request};
use crate::quota::{Cost, Quota};
use crate::{RateLimitConfig, RelayError};

const RETRY_AFTER_S: u64 = 1;

pub(crate) struct Relay {
    pub gateways: Arc<Gateways>,
    pub mixing: Option<Arc<Mixing>>,
    forwarder: ForwarderWatch,
    /// The latest signed documents, and the responses that follow from them.
    served_documents: Mutex<Option<(Vec<Bytes>, ServedDocuments)>>,
    quota: Quota,
    address_resolver: AddressResolver,
    start_time: Instant,
    responses: Family<[(&'static str, u16); 1], Counter>,
}

impl Relay {
    pub fn new(
        gateways: Arc<Gateways>,
        mixing: Option<Arc<Mixing>>,
        forwarder: ForwarderWatch,
        limit: &RateLimitConfig,
        registry: &mut Registry,
    ) -> Result<Self, RelayError> {
        let responses = register_metric(registry, "responses", "Responses to clients, by status");
        asterism_http::initialize_counters(
            &responses,
            "status",
            [200, 400, 404, 410, 413, 425, 429, 503],
        );
        Ok(Self {
            gateways,
            mixing,
            forwarder,
            served_documents: Mutex::default(),
            quota: Quota::new(limit),
            address_resolver: limit.to_address_resolver()?,
            start_time: Instant::now(),
            responses,
        })
    }

    pub async fn handle_request(&self, request: Request, socket_address: SocketAddr) -> Response {
        let result = self.route_request(request, socket_address).await;
        let mut response = result.unwrap_or_else(|problem| problem.to_response());
        self.responses
            .get_or_create(&[("status", response.status().as_u16())])
            .inc();
        cors::allow_any_origin(response.headers_mut());
        response
    }

    /// A mixing relay stays healthy without a collector, because it keeps what it confirms.
    pub fn check_health(&self) -> Result<Response, Problem> {
        match &self.mixing {
            Some(mixing) => return mixing.serve_health(),
            None if self.gateways.count_healthy_gateways() > 0 => {}
            None => {
                let cause = self
                    .gateways
                    .health
                    .append_failure("no collector is healthy");
                return Err(build_unavailable(cause));
            }
        }
        Ok(build_response("text/plain", "ok\n"))
    }

    /// Returns `None` unless forwarding is enabled.
    pub fn count_healthy_replicas(&self) -> Option<usize> {
        Some(
            self.forwarder
                .borrow()
                .as_ref()?
                .replicas
                .count_healthy_replicas(),
        )
    }

    async fn route_request(
        &self,
        request: Request,
        socket_address: SocketAddr,
    ) -> Result<Response, Problem> {
        let resolve_address =
            || (self.address_resolver).resolve_address(request.headers(), socket_address);
        match (request.method(), request.uri().path(), &self.mixing) {
            (_, "/healthz", _) => self.check_health(),
            (&Method::OPTIONS, ..) => Ok(cors::build_preflight_response()),
            (&Method::POST, "/", _) => {
                let address = resolve_address();
                Box::pin(self.forward_oblivious_request(request, address)).await
            }
            (&Method::GET | &Method::HEAD, CONFIGURATION_PATH, Some(mixing)) => {
                let body = self.encode_configuration(mixing, request.uri().query())?;
                let mut response = build_response(OCTET_STREAM, body);
                response
                    .headers_mut()
                    .insert(CACHE_CONTROL, HeaderValue::from_static("no-store"));
                Ok(response)
            }
            (&Method::POST, UPLOAD_PATH, Some(mixing)) => {
                let address = resolve_address();
                let receipt = self.store_upload(mixing, request, address).await?;
                Ok(build_response(OCTET_STREAM, receipt.0.to_vec()))
            }
            (_, "/", _) | (_, UPLOAD_PATH, Some(_)) => Err(Problem::method_not_allowed("POST")),
            (_, CONFIGURATION_PATH, Some(_)) => Err(Problem::method_not_allowed("GET, HEAD")),
            (&Method::POST, _, Some(mixing)) if request.uri().query() == Some(NO_PROOF_QUERY) => {
                let address = resolve_address();
                self.forward_evaluation(mixing, request, address).await
            }
            _ => Err(Problem::not_found()),
        }
    }

    fn encode_configuration(
        &self,
        mixing: &Mixing,
        query: Option<&str>,
    ) -> Result<Vec<u8>, Problem> {
        let current = mixing.serve_configuration().map_err(build_unavailable)?;
        let features = RelayFeatures {
            forwards_evaluations: self.count_healthy_replicas() > Some(0),
        };
        let mut cache = self.served_documents.lock();
        // The cache keeps its buffer alive, so the same address is the same document.
        let get_address = |document: &Bytes| document.as_ptr();
        cache.take_if(|(cached, _)| {
            cached
                .iter()
                .map(get_address)
                .ne(current.iter().map(get_address))
        });
        let (_, documents) = match &mut *cache {
            Some(entry) => entry,
            empty => {
                let documents = ServedDocuments::new(&current).map_err(build_unavailable)?;
                empty.insert((current, documents))
            }
        };
        Ok(documents.encode_response(query, features))
    }

    async fn forward_evaluation(
        &self,
        mixing: &Mixing,
        request: Request,
        address: ClientAddress,
    ) -> Result<Response, Problem> {
        let epoch = parse_evaluation_path(request.uri().path()).and_then(Result::ok);
        let body = (request.into_body()).read_to_end(MAX_BATCH_SIZE * ELEMENT_SIZE_BYTES);
        let elements = body.await?;
        // Each distinct epoch costs a request to a replica.
        let epoch = (epoch.map(Epoch::new))
            .filter(|&epoch| mixing.configurations.cache.lock().has_document(epoch));
        let forwarder = self.forwarder.borrow().clone();
        let (forwarder, epoch) = forwarder.zip(epoch).ok_or_else(Problem::not_found)?;
        let response = forwarder
            .evaluate_elements(epoch, elements, address)
            .await?;
        Ok(build_response(OCTET_STREAM, response))
    }

    async fn forward_oblivious_request(
        &self,
        request: Request,
        address: ClientAddress,
    ) -> Result<Response, Problem> {
        let memory = request.body().get_memory_account();
        let body = read_request(request).await?;
        let cost = Cost {
            envelope_count: 1,
            size_bytes: body.len(),
            delay_factor: 1,
        };
        (self.quota).charge_cost(address, cost, self.start_time.elapsed())?;
        let result = forward_request(&self.gateways, body, memory).await;
        // A gateway's 4xx spends quota, which so bounds the invalid requests that reach it.
        if (result.as_ref()).map_or(true, |response| response.status().is_server_error()) {
            self.quota.refund_cost(address, cost);
        }
        result
    }

    async fn store_upload(
        &self,
        mixing: &Mixing,
        request: Request,
        address: ClientAddress,
    ) -> Result<Receipt, Problem> {
        let retry = request.uri().query().and_then(RetryQuery::parse);
        let body = request.into_body().read_to_end(MAX_UPLOAD_SIZE_BYTES).await;
        let body = body.map_err(mark_as_refusal)?;
        let upload = Upload::parse(&body)
            .map_err(|error| Problem::new(StatusCode::BAD_REQUEST, error.to_string()))
            .map_err(mark_as_refusal)?;
        let cost = Cost {
            envelope_count: upload.split_envelopes().count(),
            size_bytes: body.len(),
            delay_factor: match upload.is_repeat {
                true => SpoolSettings::MIN_REPEAT_DELAY_FACTOR as usize,
                false => 1,
            },
        };
        let admission = (mixing.check_admission(upload.epoch)).and_then(|()| {
            let result = (self.quota).charge_cost(address, cost, self.start_time.elapsed());
            result.map_err(mark_as_refusal)
        });
        if let Err(refusal) = admission {
            // After a refusal, the client would give a confirmed upload to a second relay.
            let receipt = upload.compute_receipt();
            return (mixing.spool.has_receipt(receipt).then_some(receipt)).ok_or(refusal);
        }
        let result = (mixing.spool).store_upload(upload, retry, self.quota.hash_network(address));
        result.await.map_err(|failure| match failure {
            UploadFailure::Refused(refusal) => {
                self.quota.refund_cost(address, cost);
                mixing.build_refusal(refusal)
            }
            // Unlike after a refusal, the upload may be stored.
            UploadFailure::Unknown => {
                Problem::new(StatusCode::INTERNAL_SERVER_ERROR, failure.to_string())
            }
        })
    }
}

/// Tells the client that nothing of its upload was written.
pub(crate) fn mark_as_refusal(problem: impl Into<Problem>) -> Problem {
    (problem.into()).with_type(ProblemType::UploadRefused.as_uri())
}

pub(crate) fn build_unavailable(cause: impl Display) -> Problem {
    Problem::new(StatusCode::SERVICE_UNAVAILABLE, cause.to_string()).with_retry_after(RETRY_AFTER_S)
}
