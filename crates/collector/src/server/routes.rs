//! The HTTP interface, which `docs/collector-api.md` describes.

use std::collections::BTreeMap;
use std::sync::Arc;

use asterism_cluster_api::{NodeFault, Unavailable};
use asterism_envelope::{BatchQuery, CONFIGURATION_PATH, ENVELOPES_PATH, RELAY_SYNC_PATH};
use asterism_http::{
    ContentCoding, FastPathRequest, Method, OCTET_STREAM, Problem, Request, Response,
    SharedResponse, StatusCode, build_empty_response, build_response, cors, ohttp,
};
use asterism_protocol::{
    MAX_BATCH_SIZE_BYTES, MAX_REPORT_SIZE_BYTES, ReportStatus, encode_statuses,
};
use asterism_witness::WITNESS_PATH;
use bytes::Bytes;
use futures::FutureExt;
use hyper::body::Body;
use hyper::header::{self, HeaderValue};
use tokio::time::{Instant, sleep_until};

use crate::Collector;
use crate::ingest::admission::AdmittedBody;
use crate::ingest::catalog::ReportSource;
use crate::rejection::{RETRY_AFTER_S, Rejection};
use crate::server::gateway::Gateway;
use crate::server::mixing::ConfigurationRequest;
use crate::server::senders::Sender;

pub(crate) const REPORT_PATH: &str = "/v1/reports";

#[derive(Clone, Copy)]
pub(crate) enum Route {
    Report,
    Batch,
    Config(ContentCoding),
    Health,
    Preflight,
    WrongMethod { allowed_methods: &'static str },
    NotFound,
}

impl Route {
    pub fn parse(method: &Method, path: &str, accept_encoding: Option<&[u8]>) -> Self {
        let is_read = matches!(*method, Method::GET | Method::HEAD);
        match path {
            // A load balancer may check with any method.
            "/healthz" => Self::Health,
            _ if method == Method::OPTIONS => Self::Preflight,
            REPORT_PATH if method == Method::POST => Self::Report,
            "/v1/reports/batch" if method == Method::POST => Self::Batch,
            REPORT_PATH | "/v1/reports/batch" => Self::WrongMethod {
                allowed_methods: "POST",
            },
            "/v1/config" if is_read => Self::Config(ContentCoding::negotiate(accept_encoding)),
            "/v1/config" => Self::WrongMethod {
                allowed_methods: "GET, HEAD",
            },
            _ => Self::NotFound,
        }
    }
}

/// The target of a request from the network. An encapsulated request can name only a [`Route`].
enum Target<'a> {
    Collector(Route),
    GatewayKeys(&'a Gateway),
    GatewayRequest(&'a Gateway),
    GatewayWrongMediaType,
    SignedConfiguration(ConfigurationRequest),
    RelaySync,
    RelayVersion,
    Envelopes(Option<BatchQuery>),
}

impl Collector {
    pub fn handle_request(&self, request: Request) -> impl Future<Output = Response> {
        let target = self.select_target(&request);
        let sender = self.senders.authenticate_request(request.headers());
        // The head refers to the connection's read buffer, so it must not live until the commit.
        let body = request.into_body();
        async move {
            let mut response =
                self.finish_request(match target {
                    Target::Collector(route) => self.serve_route(route, body, sender).await,
                    Target::GatewayKeys(gateway) => Ok(gateway.serve_keys()),
                    Target::GatewayRequest(gateway) => {
                        Box::pin(gateway.serve_request(self, body, sender)).await
                    }
                    Target::RelaySync => Box::pin(self.serve_relay_sync(body, sender)).await,
                    Target::RelayVersion => Box::pin(self.serve_relay_version(body, sender)).await,
                    Target::SignedConfiguration(request) => {
                        Box::pin(self.serve_configuration(request, sender)).await
                    }
                    Target::Envelopes(Some(query)) => {
                        Box::pin(self.serve_envelopes(query, body, sender)).await
                    }
                    Target::Envelopes(None) => {
                        let detail =
                            "the query is invalid, expected epoch=NUMBER&revision=NUMBER&key=HEX";
                        Ok(self.reject_request(
                            "query",
                            &Problem::new(StatusCode::BAD_REQUEST, detail),
                        ))
                    }
                    Target::GatewayWrongMediaType => {
                        Ok(self.reject_request("media_type", &ohttp::build_media_type_problem()))
                    }
                });
            cors::allow_any_origin(response.headers_mut());
            response
        }
    }

    pub async fn serve_route(
        &self,
        route: Route,
        body: impl Body<Data = Bytes>,
        sender: Sender,
    ) -> Result<Response, Rejection> {
        match route {
            Route::Report => {
                let body = self.admit_body(body, MAX_REPORT_SIZE_BYTES, sender).await?;
                self.ingest_report(body, sender.get_opening()).await?;
                Ok(build_empty_response(StatusCode::NO_CONTENT))
            }
            // Boxing the other routes keeps the future of a single report small.
            Route::Batch => Box::pin(self.serve_batch(body, sender)).await,
            Route::Config(coding) => Box::pin(self.serve_config(coding)).await,
            Route::Health => Ok(self.serve_health()),
            Route::Preflight => Ok(cors::build_preflight_response()),
            Route::WrongMethod { allowed_methods } => {
                Ok(self.reject_request("method", &Problem::method_not_allowed(allowed_methods)))
            }
            Route::NotFound => Ok(self.reject_request("path", &Problem::not_found())),
        }
    }

    /// Serves [`Route::Report`] for requests that the fast path has read together.
    pub fn serve_reports(
        self: &Arc<Self>,
        requests: &[FastPathRequest<'_>],
    ) -> Vec<SharedResponse> {
        let mut bodies_by_sender = BTreeMap::<_, Vec<_>>::new();
        for (index, request) in requests.iter().enumerate() {
            bodies_by_sender
                .entry(self.senders.authenticate_header(request.authorization))
                .or_insert_with(|| Vec::with_capacity(requests.len() - index))
                .push((index, request.body));
        }
        bodies_by_sender
            .into_iter()
            .flat_map(|(sender, bodies)| self.serve_bodies(&bodies, sender))
            .collect()
    }

    /// Each of `bodies` has the index of its request.
    fn serve_bodies(
        self: &Arc<Self>,
        bodies: &[(usize, &[u8])],
        sender: Sender,
    ) -> Vec<SharedResponse> {
        let admission = self
            .check_sender(sender)
            .and_then(|()| self.context.check_admission(MAX_REPORT_SIZE_BYTES));
        if let Err(rejection) = admission {
            let size_bytes = bodies.iter().map(|(_, body)| body.len()).sum();
            let time = self
                .context
                .admission
                .schedule_refusal(size_bytes, Instant::now());
            let result = move |_| sleep_until(time).map(move |()| Err(rejection));
            let indexes = bodies.iter().map(|&(index, _)| index).collect();
            return vec![self.share_response(indexes, result)];
        }
        let parts = self
            .enqueue_bodies(bodies, sender.get_opening())
            .into_iter();
        parts
            .map(|(pending, indexes)| {
                let report_count = indexes.len();
                self.share_response(indexes, move |collector| async move {
                    collector.wait_for_outcome(pending, report_count).await
                })
            })
            .collect()
    }

    pub fn finish_request(&self, result: Result<Response, Rejection>) -> Response {
        result.unwrap_or_else(|rejection| {
            self.reject_request(rejection.reason(), &rejection.to_problem())
        })
    }

    pub fn reject_request(&self, reason: &'static str, problem: &Problem) -> Response {
        self.context.metrics.count_rejected_requests(reason, 1);
        problem.to_response()
    }

    pub fn admit_body(
        &self,
        body: impl Body<Data = Bytes>,
        max_bytes: usize,
        sender: Sender,
    ) -> impl Future<Output = Result<AdmittedBody, Rejection>> {
        self.context.admit_body(
            body,
            max_bytes,
            ReportSource::Direct,
            self.check_sender(sender),
        )
    }

    /// Checks what does not depend on the body or the load.
    fn check_sender(&self, sender: Sender) -> Result<(), Rejection> {
        self.senders.check_access(sender)?;
        self.check_ready()
    }

    fn share_response<F: Future<Output = Result<(), Rejection>> + Send + 'static>(
        self: &Arc<Self>,
        request_indexes: Vec<usize>,
        wait_for_result: impl FnOnce(Arc<Self>) -> F,
    ) -> SharedResponse {
        let (collector, request_count) = (self.clone(), request_indexes.len());
        let response = wait_for_result(self.clone()).map(move |result| {
            let mut response = match result {
                Ok(()) => build_empty_response(StatusCode::NO_CONTENT),
                Err(rejection) => {
                    let metrics = &collector.context.metrics;
                    metrics.count_rejected_requests(rejection.reason(), request_count);
                    rejection.to_problem().to_response()
                }
            };
            cors::allow_any_origin(response.headers_mut());
            response
        });
        SharedResponse {
            request_indexes,
            response: response.boxed(),
        }
    }

    fn select_target(&self, request: &Request) -> Target<'_> {
        let path = request.uri().path();
        match (request.method(), path) {
            (&Method::GET, CONFIGURATION_PATH) => {
                return Target::SignedConfiguration(ConfigurationRequest::parse(request));
            }
            (&Method::POST, RELAY_SYNC_PATH) => return Target::RelaySync,
            (&Method::POST, WITNESS_PATH) => return Target::RelayVersion,
            (&Method::POST, ENVELOPES_PATH) => {
                return Target::Envelopes(request.uri().query().and_then(BatchQuery::parse));
            }
            _ => {}
        }
        let Some(gateway) = self
            .gateway
            .as_ref()
            .filter(|_| path == ohttp::GATEWAY_PATH)
        else {
            let accept_encoding = request.headers().get(header::ACCEPT_ENCODING);
            let accept_encoding = accept_encoding.map(HeaderValue::as_bytes);
            return Target::Collector(Route::parse(request.method(), path, accept_encoding));
        };
        match *request.method() {
            Method::POST if ohttp::has_request_media_type(request.headers()) => {
                Target::GatewayRequest(gateway)
            }
            Method::POST => Target::GatewayWrongMediaType,
            Method::GET | Method::HEAD => Target::GatewayKeys(gateway),
            Method::OPTIONS => Target::Collector(Route::Preflight),
            _ => Target::Collector(Route::WrongMethod {
                allowed_methods: "GET, HEAD, POST",
            }),
        }
    }

    async fn serve_batch(
        &self,
        body: impl Body<Data = Bytes>,
        sender: Sender,
    ) -> Result<Response, Rejection> {
        let body = self.admit_body(body, MAX_BATCH_SIZE_BYTES, sender).await?;
        let statuses = self
            .ingest_batch(body, sender.get_opening(), ReportSource::Direct, 0)
            .await?;
        let mut response = build_response(OCTET_STREAM, encode_statuses(&statuses));
        if statuses.contains(&ReportStatus::Unavailable) {
            response
                .headers_mut()
                .insert(header::RETRY_AFTER, RETRY_AFTER_S.into());
        }
        Ok(response)
    }

    async fn serve_config(&self, coding: ContentCoding) -> Result<Response, Rejection> {
        self.check_ready()?;
        self.catalog.wait_for_public_key().await;
        let mut response = self
            .catalog
            .get_snapshot()
            .get_config_json()
            .to_response(coding);
        response
            .headers_mut()
            .insert(header::CACHE_CONTROL, HeaderValue::from_static("no-cache"));
        Ok(response)
    }

    fn serve_health(&self) -> Response {
        let fault = match self.check_ready() {
            Ok(()) => self.context.cluster.get_view().health.collector_fault,
            Err(_) => Some(NodeFault::NotReady),
        };
        match fault {
            None => build_response("text/plain", "ok\n"),
            Some(fault) => Problem::new(StatusCode::SERVICE_UNAVAILABLE, fault.to_string())
                .with_retry_after(RETRY_AFTER_S)
                .to_response(),
        }
    }

    pub fn check_ready(&self) -> Result<(), Rejection> {
        self.catalog
            .get_snapshot()
            .is_ready()
            .then_some(())
            .ok_or(Unavailable::NotReady.into())
    }
}
