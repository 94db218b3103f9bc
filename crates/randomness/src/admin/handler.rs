//! The routes of the admin listener.

use std::sync::Arc;

use asterism_http::{
    Method, OCTET_STREAM, Problem, Request, Response, StatusCode, build_metrics_response,
    build_response, read_body,
};
use asterism_protocol::Schedule;
use prometheus_client::registry::Registry;

use super::channel::{ADMIN_PATH, MAX_MESSAGE_BYTES};
use super::{AdminRequest, AdminResponse, Peers};
use crate::metrics::StatusMetrics;
use crate::public_api::{build_internal_error, check_health};
use crate::replica::CommandError;
use crate::server::SharedReplica;

pub(crate) struct AdminApi {
    replica: Arc<SharedReplica>,
    peers: Arc<Peers>,
    metrics: StatusMetrics,
    registry: Registry,
}

impl AdminApi {
    pub fn new(
        replica: Arc<SharedReplica>,
        peers: Arc<Peers>,
        metrics: StatusMetrics,
        registry: Registry,
    ) -> Self {
        Self {
            replica,
            peers,
            metrics,
            registry,
        }
    }

    pub async fn handle_request(&self, request: Request) -> Response {
        let result = match (request.method(), request.uri().path()) {
            (_, "/healthz") => check_health(&self.replica),
            (&Method::GET, "/metrics") => Ok(self.encode_metrics()),
            (&Method::POST, ADMIN_PATH) => self.handle_message(request).await,
            _ => Err(Problem::not_found()),
        };
        result.unwrap_or_else(|problem| problem.to_response())
    }

    fn encode_metrics(&self) -> Response {
        let mut status = self.replica.lock().get_status();
        status.unavailable_reason =
            (self.replica.check_health().err()).map(|error| error.to_string());
        self.metrics
            .record_status(&status, self.peers.count_reachable());
        build_metrics_response(&self.registry)
    }

    async fn handle_message(&self, request: Request) -> Result<Response, Problem> {
        let message = read_body(request.into_body(), MAX_MESSAGE_BYTES).await?;
        let (request, mut handshake) =
            self.peers.channel.accept_request(&message).map_err(|_| {
                Problem::new(
                    StatusCode::FORBIDDEN,
                    "the request does not authenticate under the replica secret",
                )
            })?;
        let response = self.execute_request(request).await;
        let response = response.unwrap_or_else(|error| AdminResponse::Refusal(error.to_string()));
        let message = handshake
            .encrypt_message(&response)
            .map_err(build_internal_error)?;
        Ok(build_response(OCTET_STREAM, message))
    }

    async fn execute_request(&self, request: AdminRequest) -> Result<AdminResponse, CommandError> {
        let (schedule, request) = match request {
            AdminRequest::Named(schedule, request) => (schedule, *request),
            request => (self.replica.lock().schedule(), request),
        };
        let lock_replica = || {
            let is_same = |own: Schedule| {
                (own.origin_s, own.length_s) == (schedule.origin_s, schedule.length_s)
            };
            (self.replica.lock_schedule(schedule.id))
                .filter(|replica| is_same(replica.schedule()))
                .ok_or(CommandError::UnknownSchedule(schedule.id))
        };
        match request {
            AdminRequest::Named(other, _) => return Err(CommandError::UnknownSchedule(other.id)),
            AdminRequest::GetUpdate { instance_id, .. }
                if instance_id == self.peers.instance_id =>
            {
                return Ok(AdminResponse::Refusal(
                    "peer_urls must not list the replica itself".into(),
                ));
            }
            AdminRequest::GetUpdate { known_ids, .. } => {
                return Ok(AdminResponse::Update(
                    lock_replica()?.build_update(&known_ids),
                ));
            }
            AdminRequest::GetStatus => {}
            AdminRequest::PollPeers => self.peers.poll_all_schedules().await,
            AdminRequest::ConfirmEpoch { epoch, operator_ms } => {
                lock_replica()?.confirm_epoch(epoch, operator_ms)?
            }
            AdminRequest::Reseed { first_epoch, id } => lock_replica()?.reseed(first_epoch, id)?,
        }
        Ok(AdminResponse::Status(lock_replica()?.get_status()))
    }
}
