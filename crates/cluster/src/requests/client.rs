//! Sends a read or a command to the node that can serve it, and converts the response.

use asterism_cluster_api::{
    AdminCommand, AdminError, ClusterStatus, Health, NodeId, ReadError, Unavailable,
};
use asterism_protocol::Epoch;
use asterism_shard::{ShardId, ShardQuery, ShardResponse};

use crate::calls::Continuation;
use crate::context::Context;
use crate::event::Reply;
use crate::files::ResultStore;
use crate::ids::RaftGroupId;
use crate::message::{Request, Response};
use crate::metadata_sync::MetadataSync;
use crate::peers::PeerTable;
use crate::replica::ReplicaSet;
use crate::version::Versioned;

pub(crate) fn start_read(
    context: &mut Context,
    sync: &MetadataSync,
    epoch: Epoch,
    shard: ShardId,
    query: ShardQuery,
    reply: Reply<Result<ShardResponse, ReadError>>,
) {
    let request = Request::ReadShard(epoch, shard, query.clone());
    // Retries cannot outlast an upgrade, so a query that needs its end fails at once.
    let metadata =
        (sync.metadata()).filter(|metadata| request.is_supported_by(metadata.cluster_version));
    let metadata = metadata.filter(|metadata| !metadata.facts.is_suspended);
    // A node that was cut off may have missed the creation of an epoch that has started.
    let metadata = metadata.filter(|metadata| {
        let current_epochs = metadata.settings.get_epochs_at(context.now.unix_ms);
        metadata.epochs.contains_key(&epoch)
            || epoch < metadata.next_epoch
            || epoch > current_epochs
    });
    let Some(metadata) = metadata else {
        let cause = Unavailable::NotReady;
        return reply(Err(ReadError::Unavailable {
            epoch,
            shard,
            cause,
        }));
    };
    let group = RaftGroupId::Shard(epoch, shard);
    if metadata.get_shard(epoch, shard).is_none() {
        return reply(Err(ReadError::UnknownEpoch(epoch)));
    }
    if !metadata.is_live(group) && metadata.get_result(group).is_none() {
        return reply(Ok(create_empty_response(&query)));
    }
    // Retries cannot outlast a rebuild either.
    let record = &metadata.epochs[&epoch];
    if record.is_rebuilding()
        && let Err(cause) = record.check_read(&query)
    {
        return reply(Err(ReadError::Unavailable {
            epoch,
            shard,
            cause,
        }));
    }
    context.call_with_retries(request, Continuation::ReadShard(epoch, shard, reply));
}

pub(crate) fn finish_read(
    sync: &MetadataSync,
    epoch: Epoch,
    shard: ShardId,
    response: Response,
) -> Result<ShardResponse, ReadError> {
    let group = RaftGroupId::Shard(epoch, shard);
    let result = sync
        .metadata()
        .and_then(|metadata| metadata.get_result(group));
    let cause = match response {
        Response::Shard(response) => return Ok(response),
        // A result file needs no majority, so none of its holders is up.
        Response::Failed(Unavailable::NoQuorum) if result.is_some() => Unavailable::ResultMissing,
        other => other.get_failure(),
    };
    Err(ReadError::Unavailable {
        epoch,
        shard,
        cause,
    })
}

pub(crate) fn start_command(
    context: &mut Context,
    command: AdminCommand,
    reply: Reply<Result<(), AdminError>>,
) {
    let continuation = match command {
        AdminCommand::Node(..) => Continuation::NodeCommand(reply),
        _ => Continuation::Command(reply),
    };
    context.call_with_retries(Request::Execute(command), continuation);
}

/// Takes the read of the metadata that has followed a command's commit. The command succeeds only
/// once the report log has that version.
pub(crate) fn await_snapshot(
    context: &mut Context,
    response: Response,
    reply: Reply<Result<(), AdminError>>,
) {
    match response {
        Response::Metadata(metadata) if metadata.facts.is_enabled && metadata.supports_v6() => {
            let request = Request::AwaitSnapshot(metadata.version);
            context.call_with_retries(request, Continuation::CommandSnapshot(reply));
        }
        Response::Metadata(_) => reply(Ok(())),
        other => reply(Err(other.get_failure().into())),
    }
}

/// A committed recovery is answered once this node's view shows its effect.
pub(crate) fn finish_command(
    context: &mut Context,
    response: Response,
    reply: Reply<Result<(), AdminError>>,
) {
    match convert_command_response(response) {
        Ok(()) => {
            context.call_with_retries(Request::ReadMetadata, Continuation::CommandResult(reply))
        }
        Err(error) => reply(Err(error)),
    }
}

pub(crate) fn convert_command_response(response: Response) -> Result<(), AdminError> {
    match response {
        Response::Committed => Ok(()),
        Response::Rejected(reason) => Err(AdminError::Rejected(reason)),
        other => Err(other.get_failure().into()),
    }
}

pub(crate) fn start_status_read(
    context: &mut Context,
    sync: &MetadataSync,
    peers: &PeerTable,
    reply: Reply<Result<ClusterStatus, Health>>,
) {
    match select_observer(context, sync, peers) {
        Some(observer) => {
            context.call_node(observer, Request::ReadStatus, Continuation::Status(reply))
        }
        None => reply(Err(Health::default())),
    }
}

/// Returns a node that gets every report and computes a health status: the metadata leader, or if
/// that is down another member of its group. Without a leader, every node gets the reports.
fn select_observer(context: &Context, sync: &MetadataSync, peers: &PeerTable) -> Option<NodeId> {
    let leader = peers.find_leader(RaftGroupId::Metadata, context.now_ms());
    let Some(leader) = leader.filter(|_| !sync.is_removed(context.node_id)) else {
        return Some(context.node_id);
    };
    let metadata = sync.metadata().into_iter();
    let members = metadata.flat_map(|metadata| metadata.placement.replicas.iter().copied());
    ([leader].into_iter().chain(members)).find(|&node| peers.is_up(node, context.now_ms()))
}

/// Returns the node that can serve `request` now.
pub(crate) fn select_target(
    context: &mut Context,
    sync: &MetadataSync,
    peers: &PeerTable,
    replicas: &ReplicaSet,
    results: &ResultStore,
    request: &Request,
) -> Option<NodeId> {
    let now_ms = context.now_ms();
    if let Request::Execute(AdminCommand::Node(node, _)) = *request {
        return peers.is_up(node, now_ms).then_some(node);
    }
    if let Request::CheckHistory(check) = request {
        return peers.find_leader(RaftGroupId::Shard(check.epoch, check.shard), now_ms);
    }
    let Request::ReadShard(epoch, shard, query) = request else {
        return peers.find_leader(RaftGroupId::Metadata, now_ms);
    };
    let (group, metadata) = (RaftGroupId::Shard(*epoch, *shard), sync.metadata()?);
    let has_current_replica = || {
        replicas.get(&group).is_some_and(|replica| {
            replica.is_active() && replica.is_caught_up() && !replica.is_apply_lagging(context)
        })
    };
    match metadata.get_result(group) {
        Some(result) if results.contains(&result) => Some(context.node_id),
        Some(_) => peers.select_holder(metadata.get_placement(group)?, now_ms, &mut context.rng),
        None if query.permits_stale_read() && has_current_replica() => Some(context.node_id),
        None => peers.find_leader(group, now_ms),
    }
}

/// Returns the answer of a shard that was lost before a forced close.
fn create_empty_response(query: &ShardQuery) -> ShardResponse {
    match query {
        ShardQuery::Counters => ShardResponse::Counters(Default::default()),
        ShardQuery::Rows { .. } => ShardResponse::Rows(Default::default()),
        ShardQuery::KeyFeed { .. } => ShardResponse::KeyFeed(Default::default()),
        ShardQuery::DeltaProgress => ShardResponse::DeltaProgress(Default::default()),
        ShardQuery::Secrets { .. } | ShardQuery::PendingSecrets { .. } => {
            ShardResponse::Secrets(Default::default())
        }
        ShardQuery::SealedSizes => ShardResponse::SealedSizes(Vec::new()),
        ShardQuery::BarrierProgress => ShardResponse::BarrierProgress {
            channels: Default::default(),
            has_reveals: false,
            pending_secrets: 0..0,
        },
        ShardQuery::MetricCounters(_) => ShardResponse::MetricCounters(Some(Default::default())),
    }
}
