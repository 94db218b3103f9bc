//! Runs the rounds of a recovery. [`crate::recovery`] has their messages and decisions.

use std::collections::BTreeMap;

use asterism_cluster_api::{AdminError, NodeId, UNREAD_LOG_REJECTION, Unavailable};
use asterism_protocol::Epoch;
use asterism_report_log::StoreResponse;
use asterism_shard::{ShardId, ShardResponse};

use super::finish_command;
use crate::calls::Continuation;
use crate::context::Context;
use crate::event::Reply;
use crate::facts::FactLoader;
use crate::ids::RaftGroupId;
use crate::message::{Request, Response};
use crate::metadata::{RebuildChange, RecoveryChanges};
use crate::metadata_sync::MetadataSync;
use crate::peers::PeerTable;
use crate::recovery::{
    Promotion, RecoveryRequest, RecoveryResponse, ReplicaSurvey, Scope, Step, Surveys,
};
use crate::state_file::StateFile;
use crate::store_calls::StoreContinuation;

/// The command fails after this time, which is below the timeout of the operator's client.
const RECOVERY_TIMEOUT_MS: u64 = 100_000;
/// For this long, a running writer may close its gap in the report log, so that a rebuild is exact.
const GAP_WAIT_MS: u64 = 8000;
const ROUND_DELAY_MS: u64 = 100;
/// The time in which a node that is up answers the first ping.
const CONNECTION_DELAY_MS: u64 = 3000;
/// A node that has found a fork starts a run after each such time without a leader of the metadata.
const LEADERLESS_INTERVAL_MS: u64 = 20_000;

#[derive(Default)]
pub(crate) struct RecoveryCoordinator {
    /// The runs that wait for responses, by ID.
    calls: BTreeMap<u64, PendingStage>,
    /// The runs that read the report log, by ID.
    loads: BTreeMap<u64, (Run, FactLoader)>,
    /// The runs that wait for their next round, each with its time.
    delayed: Vec<(u64, Run)>,
    key_counts: BTreeMap<(Epoch, ShardId), u64>,
    /// The last time at which no automatic run was needed, or one was running.
    last_settled_ms: u64,
}

/// What decides whether a round can start, and with which nodes.
pub(crate) struct RecoveryInputs<'a> {
    pub sync: &'a MetadataSync,
    pub peers: &'a PeerTable,
    /// False on a node that has just started, and has not heard every peer that is up.
    pub is_verified: bool,
    /// True if this node has found a fork that the metadata does not record yet.
    pub has_found_fork: bool,
}

/// One command of the operator.
struct Run {
    scope: Scope,
    deadline_ms: u64,
    reply: Reply<Result<(), AdminError>>,
}

struct PendingStage {
    run: Run,
    stage: Stage,
    /// In the order of the requests.
    responses: Vec<Option<Response>>,
}

enum Stage {
    Surveying(Vec<NodeId>),
    InspectingMetadata(Surveys, ReplicaSurvey),
    Auditing(Surveys, Epoch, BTreeMap<ShardId, ReplicaSurvey>),
    Committing(Vec<(RaftGroupId, Promotion)>),
}

impl Run {
    fn reject_command(self, reason: impl ToString) {
        (self.reply)(Err(AdminError::Rejected(reason.to_string())));
    }
}

impl RecoveryCoordinator {
    /// By shard, how many keys this node's collector has read.
    pub fn key_counts(&self) -> &BTreeMap<(Epoch, ShardId), u64> {
        &self.key_counts
    }

    /// Takes the response to each read of this node's HTTP services.
    pub fn observe_read(
        &mut self,
        state: &StateFile,
        epoch: Epoch,
        shard: ShardId,
        response: &Response,
    ) {
        let Response::Shard(ShardResponse::KeyFeed(page)) = response else {
            return;
        };
        if !self.key_counts.contains_key(&(epoch, shard)) {
            let tombstone = &state.current.tombstone;
            self.key_counts
                .retain(|(epoch, _), _| !tombstone.contains(*epoch));
        }
        let known_count = self.key_counts.entry((epoch, shard)).or_default();
        *known_count = page.next_cursor.max(*known_count);
    }

    pub fn start_run(
        &mut self,
        context: &mut Context,
        inputs: &RecoveryInputs,
        scope: Scope,
        reply: Reply<Result<(), AdminError>>,
    ) {
        let deadline_ms = context.now_ms() + RECOVERY_TIMEOUT_MS;
        let run = Run {
            scope,
            deadline_ms,
            reply,
        };
        if !context.has_report_log || run.scope.forced_epoch.is_some() {
            return self.start_round(context, inputs, run);
        }
        let run_id = context.calls.allocate_id();
        let (loader, request) =
            FactLoader::start(Default::default(), 0, run.scope.recovery_key.clone());
        self.loads.insert(run_id, (run, loader));
        context.call_store(request, StoreContinuation::Recovery { run_id });
    }

    /// Adds the log's members to `addresses`, because an empty disk knows only its `seed_peers`.
    pub fn handle_store_response(
        &mut self,
        context: &mut Context,
        addresses: &mut BTreeMap<NodeId, String>,
        run_id: u64,
        result: Result<StoreResponse, String>,
    ) {
        let (mut run, mut loader) =
            (self.loads.remove(&run_id)).expect("a load is kept until its response");
        match result.and_then(|response| loader.handle_response(response)) {
            Ok(Some(request)) => {
                self.loads.insert(run_id, (run, loader));
                context.call_store(request, StoreContinuation::Recovery { run_id });
            }
            Ok(None) => match &loader.facts.snapshot {
                // After a replacement of the key, the nodes may have one that the log lacks.
                Some(logged)
                    if !logged.has_recipient(context.config.recovery_public_key)
                        && !(run.scope.recovery_key.as_ref()).is_some_and(|key| {
                            logged.has_recipient(Some(key.derive_public_key()))
                        }) =>
                {
                    run.reject_command("the report log has another key than cluster.recovery_public_key, so it belongs to another cluster");
                }
                _ => {
                    let known_count = addresses.len();
                    let logged = loader.facts.snapshot.iter();
                    for (node, address) in logged.flat_map(|own| own.metadata.get_addresses()) {
                        addresses.entry(node).or_insert(address);
                    }
                    let delay_ms = u64::from(addresses.len() > known_count) * CONNECTION_DELAY_MS;
                    run.scope.facts = loader.facts;
                    self.delayed.push((context.now_ms() + delay_ms, run));
                }
            },
            Err(error) => run.reject_command(format!("{UNREAD_LOG_REJECTION}: {error}")),
        }
    }

    pub fn handle_tick(&mut self, context: &mut Context, inputs: &RecoveryInputs) {
        let due = self
            .delayed
            .extract_if(.., |(due_ms, _)| context.now_ms() >= *due_ms);
        for (_, run) in due.collect::<Vec<_>>() {
            self.start_round(context, inputs, run);
        }
        self.poll_automatic_run(context, inputs);
    }

    /// A witness leaves its branch of a fork, so one more lost disk takes the metadata group's
    /// majority. The run changes nothing unless every member is up and confirms that.
    fn poll_automatic_run(&mut self, context: &mut Context, inputs: &RecoveryInputs) {
        let now_ms = context.now_ms();
        let is_needed = inputs.has_found_fork
            && context.has_report_log
            && (inputs.peers.find_leader(RaftGroupId::Metadata, now_ms)).is_none()
            && self.calls.len() + self.loads.len() + self.delayed.len() == 0;
        if !is_needed {
            self.last_settled_ms = now_ms;
        } else if now_ms >= self.last_settled_ms + LEADERLESS_INTERVAL_MS {
            let scope = Scope {
                is_automatic: true,
                ..Scope::default()
            };
            let log_result = |result| tracing::info!(?result, "an automatic recovery has ended");
            self.start_run(context, inputs, scope, Box::new(log_result));
        }
    }

    /// Continues once every request of the stage has its response. After any failure, the next
    /// round starts instead.
    pub fn handle_response(
        &mut self,
        context: &mut Context,
        run_id: u64,
        index: usize,
        response: Response,
    ) {
        let mut pending =
            (self.calls.remove(&run_id)).expect("a stage is kept until its last response");
        pending.responses[index] = Some(response);
        if pending.responses.iter().any(Option::is_none) {
            self.calls.insert(run_id, pending);
            return;
        }
        let (mut run, mut responses) = (pending.run, pending.responses.into_iter().flatten());
        match pending.stage {
            Stage::Surveying(nodes) => {
                let surveys = nodes.into_iter().zip(responses).map(|(node, response)| {
                    match into_recovery_response(response)? {
                        RecoveryResponse::Survey(survey) => Some((node, *survey)),
                        _ => None,
                    }
                });
                match surveys.collect() {
                    Some(surveys) => self.execute_step(context, run, Surveys(surveys)),
                    None => self.schedule_round(context, run),
                }
            }
            Stage::InspectingMetadata(surveys, survivor) => {
                let inspected = match responses.next().and_then(into_recovery_response) {
                    Some(RecoveryResponse::Metadata(inspected)) => Some(inspected),
                    // An empty replica has no state to show. It refuses a promotion until it has withdrawn.
                    _ if survivor.last_entry == (0, 0) => None,
                    _ => return self.schedule_round(context, run),
                };
                match surveys.plan_metadata_promotion(
                    &run.scope,
                    &survivor,
                    inspected.as_deref(),
                    &mut context.rng,
                ) {
                    Ok(promotion) => {
                        run.scope.has_promoted = true;
                        let promotions = vec![(RaftGroupId::Metadata, promotion)];
                        self.promote_survivors(context, run, promotions)
                    }
                    Err(error) => run.reject_command(error),
                }
            }
            Stage::Auditing(surveys, epoch, survivors) => {
                let audits = responses.map(|response| match into_recovery_response(response)? {
                    RecoveryResponse::Audit(audit) => Some(audit),
                    _ => None,
                });
                let Some(audits) = audits.collect::<Option<Vec<_>>>() else {
                    return self.schedule_round(context, run);
                };
                match surveys.plan_epoch_changes(epoch, &survivors, &audits) {
                    Ok(changes) => {
                        // Survivors that contradict each other could only freeze.
                        if let Some(loss) = changes.stopped_epoch.and(surveys.plan_rebuild(epoch)) {
                            return self.commit_loss(context, run, RebuildChange::RecordLoss(loss));
                        }
                        let promotions = plan_promotions(epoch, &survivors, &changes);
                        self.commit_changes(context, run, changes, promotions);
                    }
                    Err(error) => run.reject_command(error),
                }
            }
            Stage::Committing(promotions) => match responses.next() {
                Some(Response::Committed) => {
                    run.scope.has_acted = true;
                    self.promote_survivors(context, run, promotions);
                }
                Some(Response::Rejected(reason)) => run.reject_command(reason),
                _ => self.schedule_round(context, run),
            },
        }
    }

    fn start_round(&mut self, context: &mut Context, inputs: &RecoveryInputs, run: Run) {
        let RecoveryInputs { sync, peers, .. } = inputs;
        if !inputs.is_verified {
            return self.schedule_round(context, run);
        }
        if sync.is_removed(context.node_id) {
            return (run.reply)(Err(Unavailable::NotReady.into()));
        }
        let nodes = peers.addresses().keys().copied().chain([context.node_id]);
        let nodes: Vec<_> = nodes
            .filter(|&node| peers.is_up(node, context.now_ms()) && !sync.is_removed(node))
            .collect();
        let requests = nodes
            .iter()
            .map(|&node| (node, RecoveryRequest::Survey))
            .collect();
        self.call_nodes(context, run, Stage::Surveying(nodes), requests);
    }

    fn schedule_round(&mut self, context: &Context, run: Run) {
        if context.now_ms() >= run.deadline_ms {
            return (run.reply)(Err(Unavailable::Timeout.into()));
        }
        self.delayed.push((context.now_ms() + ROUND_DELAY_MS, run));
    }

    fn execute_step(&mut self, context: &mut Context, run: Run, surveys: Surveys) {
        match surveys.plan_step(&run.scope) {
            Err(error) => run.reject_command(error),
            Ok(Step::Finish) => finish_command(context, Response::Committed, run.reply),
            Ok(Step::Wait) => self.schedule_round(context, run),
            Ok(Step::Commit(changes)) => self.commit_changes(context, run, changes, Vec::new()),
            Ok(Step::CreateMetadataReplica(node)) => {
                let request = Request::Recovery(Box::new(RecoveryRequest::CreateMetadataReplica));
                context.call_node(node, request, Continuation::None);
                self.schedule_round(context, run);
            }
            Ok(Step::Rebuild(change)) => self.commit_loss(context, run, change),
            Ok(Step::RecoverEpoch(epoch, _))
                if surveys.plan_rebuild(epoch).is_some()
                    && context.now_ms() + RECOVERY_TIMEOUT_MS < run.deadline_ms + GAP_WAIT_MS =>
            {
                self.schedule_round(context, run)
            }
            Ok(Step::RecoverMetadata(survivor)) => {
                let request = (
                    survivor.id.node(),
                    RecoveryRequest::Inspect(RaftGroupId::Metadata),
                );
                self.call_nodes(
                    context,
                    run,
                    Stage::InspectingMetadata(surveys, survivor),
                    vec![request],
                );
            }
            Ok(Step::RecoverEpoch(epoch, survivors)) => {
                match plan_audits(&surveys, epoch, &survivors) {
                    Some(requests) => self.call_nodes(
                        context,
                        run,
                        Stage::Auditing(surveys, epoch, survivors),
                        requests,
                    ),
                    None => self.schedule_round(context, run),
                }
            }
        }
    }

    fn commit_loss(&mut self, context: &mut Context, run: Run, change: RebuildChange) {
        let run_id = self.insert_stage(context, run, Stage::Committing(Vec::new()), 1);
        context.call_with_retries(
            Request::CommitRebuild(change),
            Continuation::Recovery { run_id, index: 0 },
        );
    }

    /// The epoch is marked before any survivor serves it, so an interruption cannot hide a loss.
    fn commit_changes(
        &mut self,
        context: &mut Context,
        run: Run,
        changes: RecoveryChanges,
        promotions: Vec<(RaftGroupId, Promotion)>,
    ) {
        let run_id = self.insert_stage(context, run, Stage::Committing(promotions), 1);
        let request = Request::Recovery(Box::new(RecoveryRequest::Commit(changes)));
        context.call_with_retries(request, Continuation::Recovery { run_id, index: 0 });
    }

    /// The next round finds the promotions that failed.
    fn promote_survivors(
        &mut self,
        context: &mut Context,
        run: Run,
        promotions: Vec<(RaftGroupId, Promotion)>,
    ) {
        for (group, promotion) in promotions {
            let target = promotion.replica.node();
            let request = Box::new(RecoveryRequest::Promote(group, promotion));
            context.call_node(target, Request::Recovery(request), Continuation::None);
        }
        self.schedule_round(context, run);
    }

    fn call_nodes(
        &mut self,
        context: &mut Context,
        run: Run,
        stage: Stage,
        requests: Vec<(NodeId, RecoveryRequest)>,
    ) {
        let run_id = self.insert_stage(context, run, stage, requests.len());
        for (index, (target, request)) in requests.into_iter().enumerate() {
            let request = Request::Recovery(Box::new(request));
            context.call_node(target, request, Continuation::Recovery { run_id, index });
        }
    }

    fn insert_stage(
        &mut self,
        context: &mut Context,
        run: Run,
        stage: Stage,
        request_count: usize,
    ) -> u64 {
        assert!(
            request_count > 0,
            "a stage without requests would never end"
        );
        let responses = (0..request_count).map(|_| None).collect();
        let run_id = context.calls.allocate_id();
        self.calls.insert(
            run_id,
            PendingStage {
                run,
                stage,
                responses,
            },
        );
        run_id
    }
}

fn into_recovery_response(response: Response) -> Option<RecoveryResponse> {
    match response {
        Response::Recovery(response) => Some(*response),
        _ => None,
    }
}

/// Returns one request per shard of `epoch`, unless a shard with a majority has no leader now.
fn plan_audits(
    surveys: &Surveys,
    epoch: Epoch,
    survivors: &BTreeMap<ShardId, ReplicaSurvey>,
) -> Option<Vec<(NodeId, RecoveryRequest)>> {
    let shards = (0..).map(ShardId).take(surveys.count_shards(epoch));
    let requests = shards.map(|shard| {
        let group = RaftGroupId::Shard(epoch, shard);
        Some(match survivors.get(&shard) {
            Some(survivor) => (survivor.id.node(), RecoveryRequest::Inspect(group)),
            None => (
                surveys.find_leader(group)?.id.node(),
                RecoveryRequest::Audit(group, survivors.keys().copied().collect()),
            ),
        })
    });
    requests.collect()
}

fn plan_promotions(
    epoch: Epoch,
    survivors: &BTreeMap<ShardId, ReplicaSurvey>,
    changes: &RecoveryChanges,
) -> Vec<(RaftGroupId, Promotion)> {
    let promotions = survivors.iter().map(|(&shard, survivor)| {
        let promotion = Promotion {
            is_frozen: changes.stopped_epoch.is_some(),
            ..Promotion::new(survivor)
        };
        (RaftGroupId::Shard(epoch, shard), promotion)
    });
    promotions.collect()
}
