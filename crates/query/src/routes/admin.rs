//! One route per [`AdminCommand`]. Each answers 204 once the command is committed.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use asterism_cluster_api::{
    Acknowledgement, AdminCommand, AdminError, Member, NodeCommand, NodeId, Unavailable,
};
use asterism_http::{Problem, StatusCode};
use asterism_protocol::{Epoch, Metric, NamedSchedule};
use axum::Extension;
use axum::extract::State;

use super::audit::AuditDetails;
use super::parameters::{JsonBody, Parameters, Segments};
use super::{ServiceState, Services};
use crate::documents::{
    ConfirmTimeRequest, ExpireRequest, MetricList, ReplicationFactorRequest, ShardCountRequest,
    validate_definitions_size, validate_registered_size,
};
use crate::error::QueryError;
use crate::health::fetch_status;
use crate::retention::{ExpiryError, RequiredArchives};
use crate::source::get_ready_view;

/// A running relay reports every second, and the status shows that within 2 s more.
const RELAY_REPORT_TIMEOUT: Duration = Duration::from_secs(10);
const RELAY_CHECK_INTERVAL: Duration = Duration::from_millis(250);

type AdminResponse = Result<StatusCode, Problem>;

pub async fn apply_metrics(
    State(services): ServiceState,
    Extension(audit): Extension<Arc<AuditDetails>>,
    JsonBody(body): JsonBody<MetricList>,
) -> AdminResponse {
    let names = body
        .metrics
        .iter()
        .map(Metric::name)
        .chain(body.annotations.keys().map(String::as_str));
    audit
        .subject
        .get_or_init(|| Vec::from_iter(BTreeSet::from_iter(names)).join(","));
    let _guard = services.registration_lock.lock().await;
    let view = get_ready_view(services.cluster.as_ref())?;
    let mut ids = BTreeSet::from_iter(view.metrics.iter().map(Metric::id));
    let new_metrics = Vec::from_iter(body.metrics.iter().filter(|metric| ids.insert(metric.id())));
    if !new_metrics.is_empty() {
        validate_definitions_size(view.iterate_active_metrics().chain(new_metrics.clone()))
            .and_then(|()| validate_registered_size(view.metrics.iter().chain(new_metrics)))
            .map_err(|cause| build_problem(AdminError::Rejected(cause)))?;
    }
    if body.annotations.is_empty() {
        return execute_command(&services, AdminCommand::ApplyMetrics(body.metrics)).await;
    }
    for (name, annotations) in &body.annotations {
        let metric = view.metrics.iter().find(|metric| metric.name() == name);
        let record = metric.and_then(|metric| view.metric_records.get(&metric.id()));
        if annotations.expires_ms != record.and_then(|record| record.annotations.expires_ms) {
            (annotations.validate_new_expiry(name))
                .map_err(|cause| build_problem(AdminError::Rejected(cause)))?;
        }
    }
    let command = AdminCommand::ApplyAnnotatedMetrics(body.metrics, body.annotations);
    execute_command(&services, command).await
}

pub async fn retire_metric(
    State(services): ServiceState,
    Segments(name): Segments<String>,
) -> AdminResponse {
    execute_command(&services, AdminCommand::RetireMetric(name)).await
}

pub async fn add_node(
    State(services): ServiceState,
    JsonBody(member): JsonBody<Member>,
) -> AdminResponse {
    change_placement(&services, AdminCommand::AddNode(member)).await
}

pub async fn remove_node(
    State(services): ServiceState,
    Segments(id): Segments<u16>,
) -> AdminResponse {
    change_placement(&services, AdminCommand::RemoveNode(NodeId(id))).await
}

pub async fn announce_stop(
    State(services): ServiceState,
    Segments((id, stop_id)): Segments<(u16, u64)>,
) -> AdminResponse {
    let command = NodeCommand::AnnounceStop(stop_id);
    execute_command(&services, AdminCommand::Node(NodeId(id), command)).await
}

pub async fn withdraw_stop(
    State(services): ServiceState,
    Segments((id, stop_id)): Segments<(u16, u64)>,
) -> AdminResponse {
    let command = NodeCommand::WithdrawStop(stop_id);
    execute_command(&services, AdminCommand::Node(NodeId(id), command)).await
}

pub async fn request_scrub(
    State(services): ServiceState,
    Segments((id, scrub_id)): Segments<(u16, u64)>,
) -> AdminResponse {
    let command = NodeCommand::Scrub(scrub_id);
    execute_command(&services, AdminCommand::Node(NodeId(id), command)).await
}

pub async fn add_relay(
    State(services): ServiceState,
    Segments(name): Segments<String>,
) -> AdminResponse {
    execute_command(&services, AdminCommand::AddRelay(name)).await
}

pub async fn remove_relay(
    State(services): ServiceState,
    Segments(name): Segments<String>,
    mut parameters: Parameters,
) -> AdminResponse {
    let is_forced = parameters.take_value("force")?.unwrap_or(false);
    let allows_single_relay = parameters
        .take_value("allow_single_relay")?
        .unwrap_or(false);
    parameters.refuse_remaining()?;
    let _guard = services.relay_removal_lock.lock().await;
    if is_forced || allows_single_relay {
        return execute_command(&services, AdminCommand::RemoveRelay { name, is_forced }).await;
    }
    remove_checked_relay(&services, &name).await
}

/// Waits until enough other relays have reported since the request, because a relay counts as up for
/// seconds after it has stopped. Repeats the check after a concurrent removal.
async fn remove_checked_relay(services: &Services, name: &str) -> AdminResponse {
    let build_rejection = |cause| {
        let message = format!("{cause}; to stop the uploads, set allow_single_relay=true");
        build_problem(AdminError::Rejected(message))
    };
    let (start_time, mut rejected_command) = (Instant::now(), None);
    loop {
        let elapsed = start_time.elapsed();
        let may_retry = elapsed < RELAY_REPORT_TIMEOUT;
        let status = fetch_status(services.cluster.as_ref()).await;
        let status = status.map_err(|_| build_problem(Unavailable::Timeout.into()))?;
        status.check_relay_removal(name).map_err(build_rejection)?;
        match status.plan_relay_removal(name, elapsed.as_millis() as u64) {
            Ok(command) => match services.cluster.execute_command(command.clone()).await {
                Ok(()) => return Ok(StatusCode::NO_CONTENT),
                Err(AdminError::Rejected(_))
                    if may_retry && rejected_command.as_ref() != Some(&command) =>
                {
                    rejected_command = Some(command)
                }
                Err(error) => return Err(build_problem(error)),
            },
            Err(_) if may_retry => {}
            Err(cause) => return Err(build_rejection(cause)),
        }
        tokio::time::sleep(RELAY_CHECK_INTERVAL).await;
    }
}

#[derive(serde::Deserialize, schemars::JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct DrainTimeoutRequest {
    drain_timeout_s: u64,
}

pub async fn set_drain_timeout(
    State(services): ServiceState,
    JsonBody(body): JsonBody<DrainTimeoutRequest>,
) -> AdminResponse {
    execute_command(
        &services,
        AdminCommand::SetDrainTimeout(body.drain_timeout_s),
    )
    .await
}

pub async fn set_replication_factor(
    State(services): ServiceState,
    JsonBody(body): JsonBody<ReplicationFactorRequest>,
) -> AdminResponse {
    change_placement(
        &services,
        AdminCommand::SetReplicationFactor(body.replication_factor),
    )
    .await
}

pub async fn set_shard_count(
    State(services): ServiceState,
    JsonBody(body): JsonBody<ShardCountRequest>,
) -> AdminResponse {
    execute_command(&services, AdminCommand::SetShardCount(body.shard_count)).await
}

pub async fn add_schedule(
    State(services): ServiceState,
    JsonBody(schedule): JsonBody<NamedSchedule>,
) -> AdminResponse {
    let status = fetch_status(services.cluster.as_ref()).await;
    let status = status.map_err(|_| build_problem(Unavailable::Timeout.into()))?;
    if !status.settings.named_schedules.contains(&schedule) {
        (status.check_schedule_support())
            .map_err(|cause| build_problem(AdminError::Rejected(cause)))?;
    }
    execute_command(&services, AdminCommand::AddSchedule(schedule)).await
}

pub async fn confirm_time(
    State(services): ServiceState,
    JsonBody(body): JsonBody<ConfirmTimeRequest>,
) -> AdminResponse {
    execute_command(&services, AdminCommand::ConfirmTime(body.unix_ms)).await
}

pub async fn force_close(
    State(services): ServiceState,
    Segments(epoch): Segments<u32>,
) -> AdminResponse {
    execute_command(&services, AdminCommand::ForceClose(Epoch::new(epoch))).await
}

pub async fn acknowledge_incidents(
    State(services): ServiceState,
    JsonBody(selection): JsonBody<Acknowledgement>,
) -> AdminResponse {
    execute_command(&services, AdminCommand::Acknowledge(selection)).await
}

#[derive(serde::Deserialize, schemars::JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct RecoverRequest {
    #[serde(default)]
    #[schemars(with = "Vec<u16>")]
    lost_nodes: Vec<NodeId>,
    #[schemars(with = "Option<String>")]
    recovery_key: Option<asterism_cluster_api::RecoveryKey>,
}

pub async fn recover_groups(
    State(services): ServiceState,
    JsonBody(request): JsonBody<RecoverRequest>,
) -> AdminResponse {
    let command = AdminCommand::Recover {
        lost_nodes: request.lost_nodes,
        recovery_key: request.recovery_key,
    };
    execute_command(&services, command).await
}

pub async fn expire_results(
    State(services): ServiceState,
    JsonBody(body): JsonBody<ExpireRequest>,
) -> AdminResponse {
    let required = match body.allow_unarchived {
        true => RequiredArchives::None,
        false => RequiredArchives::All,
    };
    let expiry = services
        .retention
        .expire_results(body.through_epoch, required);
    match expiry.await {
        Ok(()) => Ok(StatusCode::NO_CONTENT),
        Err(ExpiryError::Command(error)) => Err(build_problem(error)),
        Err(error) => Err(Problem::new(StatusCode::CONFLICT, error.to_string())),
    }
}

/// Executes `command` unless one zone could stop the cluster afterwards.
async fn change_placement(services: &Services, command: AdminCommand) -> AdminResponse {
    let status = fetch_status(services.cluster.as_ref()).await;
    let status = status.map_err(|_| build_problem(Unavailable::Timeout.into()))?;
    (status.check_zone_tolerance(&command))
        .map_err(|cause| build_problem(AdminError::Rejected(cause)))?;
    execute_command(services, command).await
}

pub async fn execute_command(services: &Services, command: AdminCommand) -> AdminResponse {
    services
        .cluster
        .execute_command(command)
        .await
        .map_err(build_problem)?;
    Ok(StatusCode::NO_CONTENT)
}

fn build_problem(error: AdminError) -> Problem {
    match error {
        AdminError::Rejected(cause) => Problem::new(StatusCode::UNPROCESSABLE_ENTITY, cause),
        AdminError::Unavailable(cause) => QueryError::from(cause).into(),
    }
}
