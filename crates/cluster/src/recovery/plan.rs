//! Selects the next step of a recovery from the surveys of the nodes.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use asterism_cluster_api::{AdminCommand, EpochState, NodeId, RecoveryKey};
use asterism_protocol::Epoch;
use asterism_shard::{ShardAudit, ShardId};
use asterism_storage::FormatVersion;

use super::{Generation, NodeSurvey, Promotion, ReplicaSurvey};
use crate::facts::{LoggedFacts, objects::Snapshot};
use crate::ids::RaftGroupId;
use crate::metadata::{
    EpochRecord, Loss, MergeError, Metadata, RebuildChange, RecoveryChanges, ResultId,
};

/// What the operator asked for.
#[derive(Clone, Default)]
pub(crate) struct Scope {
    /// The nodes that the operator has declared lost.
    pub lost_nodes: BTreeSet<NodeId>,
    /// Limits the recovery to the epoch of a forced close.
    pub forced_epoch: Option<Epoch>,
    /// True once an earlier round has changed something.
    pub has_acted: bool,
    /// True once an earlier round has promoted a replica of the metadata group.
    pub has_promoted: bool,
    /// True if no operator has asked. The run then only restores the metadata group's majority, and
    /// only if the report log has everything.
    pub is_automatic: bool,
    pub recovery_key: Option<RecoveryKey>,
    /// What the report log had at the start of the command.
    pub facts: LoggedFacts,
}

impl Scope {
    /// Returns `None` for a command that the metadata leader executes.
    pub fn from_command(command: &AdminCommand) -> Option<Self> {
        let mut scope = Self::default();
        match command {
            AdminCommand::Recover {
                lost_nodes,
                recovery_key,
            } => {
                scope.lost_nodes.extend(lost_nodes);
                scope.recovery_key.clone_from(recovery_key);
            }
            AdminCommand::ForceClose(epoch) => scope.forced_epoch = Some(*epoch),
            _ => return None,
        }
        Some(scope)
    }
}

pub(crate) enum Step {
    Finish,
    /// The surveys show a state in transition.
    Wait,
    /// No node has a replica of the metadata group, so this one gets an empty one.
    CreateMetadataReplica(NodeId),
    RecoverMetadata(ReplicaSurvey),
    Commit(RecoveryChanges),
    /// A logged epoch has lost a shard's majority.
    Rebuild(RebuildChange),
    /// Has the survivor of each lost shard.
    RecoverEpoch(Epoch, BTreeMap<ShardId, ReplicaSurvey>),
}

/// The surveys of the nodes that are up.
pub(crate) struct Surveys(pub BTreeMap<NodeId, NodeSurvey>);

/// Why the operator's command changes nothing more.
#[derive(Debug, thiserror::Error)]
pub(crate) enum RecoveryError {
    #[error("node {0} is up, so it is not lost; stop it, or omit --lost-node {0}")]
    LostNodeIsUp(NodeId),
    #[error("node {0} was never a member, or only the lost nodes knew of it; omit --lost-node {0}")]
    UnknownNode(NodeId),
    #[error(
        "a node that is down may hold reports that the others lack; start it, or if it will never \
         return, run `asterism recover{} --yes`",
        format_lost_nodes(.0)
    )]
    NodesDown(BTreeSet<NodeId>),
    #[error(
        "an earlier release runs on {}, and cannot record what the cluster has lost; upgrade each, \
         even if its disk is empty, and repeat the command",
        format_nodes(.0)
    )]
    NodesOutdated(BTreeSet<NodeId>),
    #[error(
        "no node has a replica of the metadata group, and no report log has its snapshot; correct \
         [report_log], or create a new cluster"
    )]
    NoMetadata,
    #[error(
        "{0}; restore the recovery-key.json that matches cluster.recovery_public_key to the cluster directory"
    )]
    KeyMissing(MergeError),
    #[error(
        "the store of the report log is empty only for {}; give every node the same [report_log], \
         restart each in turn, and repeat the command after 10 s",
        format_nodes(.0)
    )]
    StoresDiffer(BTreeSet<NodeId>),
    #[error("the store of the report log is empty; upgrade every node, and repeat the command")]
    UpgradePending,
    #[error("the report log shows that node {0} was removed; stop it, and repeat the command")]
    SurvivorRemoved(NodeId),
    #[error("the metadata group has lost its majority; run `asterism recover`")]
    MetadataLost,
    #[error("every group has a majority without node {0}; run `asterism node remove {0}`")]
    NothingLost(NodeId),
    #[error(
        "the collector of node {0} has cached keys that the surviving replicas may lack; restart \
         node {0}, and repeat the command"
    )]
    StaleKeys(NodeId),
    #[error("epoch {0} does not exist")]
    UnknownEpoch(Epoch),
    #[error("the grace period of epoch {0} has not ended")]
    EpochOpen(Epoch),
    #[error("every shard of epoch {0} has a majority, so it closes by itself")]
    EpochClosing(Epoch),
    #[error(
        "the report log may have the result files of epoch {0}, and the nodes are restoring them; wait, \
         or repair its store. Only a file that is missing or damaged there can be given up"
    )]
    ResultsLogged(Epoch),
}

enum GroupCondition<'a> {
    HasMajority,
    InTransition,
    /// Has the most advanced replica, if there is any.
    Lost(Option<&'a ReplicaSurvey>),
}

impl Surveys {
    pub fn plan_step(&self, scope: &Scope) -> Result<Step, RecoveryError> {
        if let Some(&node) = scope.lost_nodes.iter().find(|id| self.0.contains_key(id)) {
            return Err(RecoveryError::LostNodeIsUp(node));
        }
        let logged = scope.facts.snapshot.as_deref();
        match self.assess_group(RaftGroupId::Metadata) {
            GroupCondition::HasMajority if scope.is_automatic => return Ok(Step::Finish),
            GroupCondition::HasMajority => {
                // After a restart of all nodes, none reads the metadata before the leader has merged the log.
                let copies = self
                    .0
                    .values()
                    .filter_map(|node| node.stored_metadata.as_deref());
                if let Some(copy) = copies.max_by_key(|copy| copy.version)
                    && self.find_newest_metadata().is_none()
                    && !scope.has_promoted
                    && (self.is_store_lost(copy, scope)? || !copy.supports_v5() && logged.is_some())
                    && let Some(survivor) = self.find_survivor(RaftGroupId::Metadata)
                {
                    return match scope.forced_epoch {
                        Some(_) => Err(RecoveryError::MetadataLost),
                        None => Ok(Step::RecoverMetadata(survivor.clone())),
                    };
                }
                if let Some(survivor) =
                    logged.and_then(|logged| self.find_outdated_survivor(logged))
                {
                    return Ok(Step::RecoverMetadata(survivor.clone()));
                }
            }
            GroupCondition::InTransition => return Ok(Step::Wait),
            GroupCondition::Lost(_) if scope.forced_epoch.is_some() => {
                return Err(RecoveryError::MetadataLost);
            }
            GroupCondition::Lost(survivor) => {
                let members = self.0.values().map(|node| &node.stored_members).max();
                self.check_members(scope, members.into_iter().flat_map(|(_, nodes)| nodes))?;
                return match survivor {
                    Some(survivor) if survivor.last_entry > (0, 0) || logged.is_some() => {
                        Ok(Step::RecoverMetadata(survivor.clone()))
                    }
                    _ => self.plan_empty_replica(scope, logged.ok_or(RecoveryError::NoMetadata)?),
                };
            }
        }
        // A node creates its replicas and ignores removed nodes only by the metadata that it has.
        let Some(metadata) = self.find_common_metadata() else {
            return Ok(Step::Wait);
        };
        check_lost_nodes(metadata, scope)?;
        match scope.forced_epoch {
            Some(epoch) => self.plan_forced_close(metadata, scope, epoch),
            None => self.plan_store_step(metadata, scope),
        }
    }

    /// Accepts an empty store before the shards are judged, because its gap changes that judgement.
    fn plan_store_step(&self, metadata: &Metadata, scope: &Scope) -> Result<Step, RecoveryError> {
        // An earlier round has judged the store, and some nodes may have yet to see its new snapshot.
        if scope.has_promoted || scope.has_acted || !self.is_store_lost(metadata, scope)? {
            return self.plan_shard_step(metadata, scope);
        }
        // A node with a new disk reads the store only once it has the metadata.
        if self.0.values().any(|node| node.is_store_empty.is_none()) {
            return Ok(Step::Wait);
        }
        if !metadata.supports_v6() {
            return Err(RecoveryError::UpgradePending);
        }
        Ok(Step::Commit(RecoveryChanges {
            is_store_replaced: true,
            ..RecoveryChanges::default()
        }))
    }

    /// Returns whether the store is empty, although `metadata` has had a snapshot in it.
    fn is_store_lost(&self, metadata: &Metadata, scope: &Scope) -> Result<bool, RecoveryError> {
        let select_nodes = |is_empty| {
            let surveys = (self.0.iter()).filter(|(_, node)| node.is_store_empty == Some(is_empty));
            BTreeSet::from_iter(surveys.map(|(&node, _)| node))
        };
        let empty_nodes = select_nodes(true);
        // A node's last look at the store may be older than the log's first snapshot.
        if empty_nodes.is_empty() || !metadata.expects_snapshot() || scope.facts.sequence > 0 {
            return Ok(false);
        }
        match select_nodes(false).is_empty() {
            true => Ok(true),
            false => Err(RecoveryError::StoresDiffer(empty_nodes)),
        }
    }

    fn plan_empty_replica(&self, scope: &Scope, logged: &Snapshot) -> Result<Step, RecoveryError> {
        self.check_members(scope, logged.metadata.members.keys())?;
        self.check_versions(&logged.metadata)?;
        let mut nodes = (logged.metadata.iterate_storage_nodes()).map(|record| record.member.id);
        let node = nodes.find(|node| self.0.contains_key(node));
        Ok(Step::CreateMetadataReplica(
            node.ok_or(RecoveryError::NoMetadata)?,
        ))
    }

    /// Returns the replica to promote if the metadata group has a majority, but cannot merge `logged`.
    /// Each round selects the same one.
    fn find_outdated_survivor(&self, logged: &Snapshot) -> Option<&ReplicaSurvey> {
        let metadata = self.find_newest_metadata()?;
        let unix_ms = self.0.values().map(|node| node.unix_ms).max()?;
        metadata.check_merge(&logged.metadata, unix_ms).err()?;
        let replicas = (self.0.values())
            .filter_map(|node| node.replicas.get(&RaftGroupId::Metadata)?.as_ref());
        let generation = Generation::from_counter(metadata.version);
        let is_promoted =
            |replica: &ReplicaSurvey| Generation::from_counter(replica.last_entry.0) > generation;
        (replicas
            .clone()
            .find(|replica| logged.metadata.members.contains_key(&replica.id.node())))
        .filter(|_| !replicas.clone().any(is_promoted))
    }

    fn plan_shard_step(&self, metadata: &Metadata, scope: &Scope) -> Result<Step, RecoveryError> {
        // The latest epoch comes first, because it takes the new reports.
        let epochs: Vec<_> = metadata.iterate_live_epochs().collect();
        let mut steps = epochs.into_iter().rev();
        let step = steps.find_map(|(epoch, record)| self.plan_epoch_step(epoch, record));
        let mut lost_members = scope.lost_nodes.iter().copied();
        let lost_member = lost_members.find(|node| metadata.members.contains_key(node));
        if let Some(node) = lost_member {
            // `node remove` would wait forever for a copy of a lost result file.
            let mut epochs = metadata.epochs.keys();
            if step.is_none()
                && epochs.all(|&epoch| self.list_lost_results(metadata, epoch).is_empty())
            {
                return Err(RecoveryError::NothingLost(node));
            }
        }
        // The removal makes every node ignore them, so no audit can become outdated.
        let removal = lost_member.map(|_| {
            Step::Commit(RecoveryChanges {
                lost_nodes: scope.lost_nodes.clone(),
                ..RecoveryChanges::default()
            })
        });
        let Some(step) = removal.or(step) else {
            return Ok(Step::Finish);
        };
        self.check_members(scope, metadata.members.keys())?;
        Ok(step)
    }

    /// Lists the committed result files of `epoch` that no surveyed node has.
    fn list_lost_results(&self, metadata: &Metadata, epoch: Epoch) -> Vec<ResultId> {
        (metadata.epochs[&epoch].iterate_shards())
            .filter_map(|(shard, _)| metadata.get_result(RaftGroupId::Shard(epoch, shard)))
            .filter(|result| self.0.values().all(|node| !node.results.contains(result)))
            .collect()
    }

    fn plan_forced_close(
        &self,
        metadata: &Metadata,
        scope: &Scope,
        epoch: Epoch,
    ) -> Result<Step, RecoveryError> {
        let record = metadata.epochs.get(&epoch);
        let record = record.ok_or(RecoveryError::UnknownEpoch(epoch))?;
        let mut surveys = self.0.values();
        let is_unreadable = surveys.any(|node| node.unreadable_epochs.contains(&epoch));
        let step = match record.state {
            // The replay goes on with the other objects, so nothing else is given up.
            _ if is_unreadable && !record.may_skip_unreadable_objects() => {
                return Ok(Step::Commit(RecoveryChanges {
                    unreadable_epoch: Some(epoch),
                    ..RecoveryChanges::default()
                }));
            }
            _ if is_unreadable => return Ok(Step::Finish),
            // This gives up nothing that a node holds, so it needs no survey of every member.
            _ if metadata.is_draining(epoch) => {
                return Ok(Step::Commit(RecoveryChanges {
                    undrained_epoch: Some(epoch),
                    ..RecoveryChanges::default()
                }));
            }
            EpochState::Open | EpochState::Grace if scope.has_acted => return Ok(Step::Finish),
            EpochState::Open | EpochState::Grace => return Err(RecoveryError::EpochOpen(epoch)),
            EpochState::Closing => match self.plan_epoch_step(epoch, record) {
                Some(step) => step,
                None if scope.has_acted || record.is_incomplete => return Ok(Step::Finish),
                // A shard that has lost entries may wait forever for a batch.
                None if record.has_lost_reports => Step::Commit(RecoveryChanges {
                    stopped_epoch: Some(epoch),
                    ..RecoveryChanges::default()
                }),
                None => return Err(RecoveryError::EpochClosing(epoch)),
            },
            EpochState::Closed => {
                let mut lost_results = self.list_lost_results(metadata, epoch);
                if lost_results.is_empty() || scope.has_acted {
                    return Ok(Step::Finish);
                }
                lost_results.retain(|result| {
                    let mut nodes = self.0.values();
                    !metadata.facts.is_enabled
                        || nodes.any(|node| node.unlogged_results.contains(result))
                });
                if lost_results.is_empty() {
                    return Err(RecoveryError::ResultsLogged(epoch));
                }
                Step::Commit(RecoveryChanges {
                    lost_results,
                    ..RecoveryChanges::default()
                })
            }
        };
        self.check_members(scope, metadata.members.keys())?;
        Ok(step)
    }

    /// Returns `None` if every shard has its majority.
    fn plan_epoch_step(&self, epoch: Epoch, record: &EpochRecord) -> Option<Step> {
        if record.is_restart_due() {
            return Some(Step::Wait);
        }
        let mut survivors = BTreeMap::new();
        for (shard, _) in record.iterate_shards() {
            match self.assess_group(RaftGroupId::Shard(epoch, shard)) {
                GroupCondition::HasMajority => {}
                // A rebuild would delete the reports of the gap, which the survivor may have.
                GroupCondition::Lost(survivor)
                    if !(record.log.has_gap()
                        && survivor.is_some_and(|own| own.last_entry > (0, 0)))
                        && record.is_rebuildable() =>
                {
                    let (metadata, loss) =
                        (self.find_newest_metadata()?, self.plan_rebuild(epoch)?);
                    return Some(Step::Rebuild(metadata.plan_lost_majority(loss)));
                }
                GroupCondition::Lost(Some(survivor)) => {
                    drop(survivors.insert(shard, survivor.clone()))
                }
                // The removal of the lost nodes assigns the shard to others, which start empty.
                GroupCondition::Lost(None) | GroupCondition::InTransition => {
                    return Some(Step::Wait);
                }
            }
        }
        (!survivors.is_empty()).then_some(Step::RecoverEpoch(epoch, survivors))
    }

    /// Returns the loss that rebuilds `epoch`, if it has a report log.
    pub fn plan_rebuild(&self, epoch: Epoch) -> Option<Loss> {
        let record = self.find_newest_metadata()?.epochs.get(&epoch)?;
        record.is_rebuildable().then_some(Loss {
            epoch,
            generation: record.generation,
            is_inconsistent: true,
        })
    }

    fn assess_group(&self, group: RaftGroupId) -> GroupCondition<'_> {
        let entries = self.0.values().filter_map(|node| node.replicas.get(&group));
        let Some(replicas) = entries.map(Option::as_ref).collect::<Option<Vec<_>>>() else {
            return GroupCondition::InTransition;
        };
        let Some(survivor) = self.find_survivor(group) else {
            return GroupCondition::Lost(None);
        };
        // A replica that waits for a witness which is down never votes by itself.
        let is_waiting = |replica: &ReplicaSurvey| {
            self.0.get(&replica.id.node()).is_some_and(|node| {
                node.waiting_groups.contains(&group)
                    && node.awaited_nodes.iter().any(|id| !self.0.contains_key(id))
            })
        };
        let is_voter =
            |own: &&&ReplicaSurvey| survivor.voters.contains(&own.id) && !is_waiting(own);
        if replicas.iter().filter(is_voter).count() >= raft::majority(survivor.voters.len()) {
            GroupCondition::HasMajority
        } else if replicas.iter().any(|replica| replica.is_leader) {
            GroupCondition::InTransition
        } else {
            GroupCondition::Lost(Some(survivor))
        }
    }

    /// Returns the most advanced replica of `group`.
    fn find_survivor(&self, group: RaftGroupId) -> Option<&ReplicaSurvey> {
        let replicas = (self.0.values()).filter_map(|node| node.replicas.get(&group)?.as_ref());
        replicas.max_by_key(|replica| (replica.last_entry, Reverse(replica.id)))
    }

    fn find_common_metadata(&self) -> Option<&Metadata> {
        let newest = self.find_newest_metadata()?;
        let mut members = self
            .0
            .iter()
            .filter(|(id, _)| newest.members.contains_key(id));
        let is_current = |node: &NodeSurvey| {
            (node.metadata.as_ref()).is_some_and(|own| own.version == newest.version)
        };
        let leader = self.find_leader(RaftGroupId::Metadata)?;
        // A node may still hold the metadata from before the recovery of its group.
        (Generation::from_counter(leader.last_entry.0) <= Generation::from_counter(newest.version)
            && members.all(|(_, node)| is_current(node)))
        .then_some(newest)
    }

    fn find_newest_metadata(&self) -> Option<&Metadata> {
        let copies = self.0.values().filter_map(|node| node.metadata.as_deref());
        copies.max_by_key(|metadata| metadata.version)
    }

    pub fn find_leader(&self, group: RaftGroupId) -> Option<&ReplicaSurvey> {
        let nodes = self.0.values();
        nodes
            .filter_map(|node| node.replicas.get(&group)?.as_ref())
            .filter(|replica| replica.is_leader)
            .max_by_key(|replica| replica.last_entry)
    }

    /// Fails unless each of `members` was surveyed or is declared lost.
    fn check_members<'a>(
        &self,
        scope: &Scope,
        members: impl Iterator<Item = &'a NodeId>,
    ) -> Result<(), RecoveryError> {
        let down_nodes = members.filter(|node| !self.0.contains_key(node));
        let down_nodes: BTreeSet<_> = down_nodes.copied().collect();
        if down_nodes.is_subset(&scope.lost_nodes) {
            return Ok(());
        }
        Err(RecoveryError::NodesDown(down_nodes))
    }

    /// Fails if a surveyed member of `metadata` cannot store the lost history.
    fn check_versions(&self, metadata: &Metadata) -> Result<(), RecoveryError> {
        let is_outdated = |node: &NodeId| {
            (self.0.get(node)).is_some_and(|survey| survey.version < Some(FormatVersion::CURRENT))
        };
        let nodes = BTreeSet::from_iter(metadata.members.keys().copied().filter(is_outdated));
        if nodes.is_empty() {
            return Ok(());
        }
        Err(RecoveryError::NodesOutdated(nodes))
    }

    /// Gives up an epoch only if the right recovery key finds its key missing or damaged in the log.
    fn combine_histories(
        &self,
        scope: &Scope,
        own: Option<&Metadata>,
        logged: &Snapshot,
        rng: &mut rand::rngs::StdRng,
    ) -> Result<Metadata, RecoveryError> {
        let (sequence, keys) = (logged.sequence, &scope.facts.keys);
        let mut combined = Metadata::combine_histories(own, (sequence, &logged.metadata), keys);
        let unix_ms = self.0.values().map(|node| node.unix_ms).fold(0, u64::max);
        let has_recovery_key = (scope.recovery_key.as_ref())
            .is_some_and(|key| logged.has_recipient(Some(key.derive_public_key())));
        loop {
            match combined.check_merge(&logged.metadata, unix_ms) {
                Ok(()) => return Ok(combined),
                Err(MergeError::KeyMissing(epoch)) if has_recovery_key => {
                    combined.replace_lost_key(&logged.metadata, epoch, rand::RngExt::random(rng));
                }
                Err(error) => return Err(RecoveryError::KeyMissing(error)),
            }
        }
    }

    /// Returns the promotion of `survivor`, whose whole log yields `inspected` unless it is empty.
    pub fn plan_metadata_promotion(
        &self,
        scope: &Scope,
        survivor: &ReplicaSurvey,
        inspected: Option<&Metadata>,
        rng: &mut rand::rngs::StdRng,
    ) -> Result<Promotion, RecoveryError> {
        // A node's copy is committed, and may be ahead of every remaining log.
        let stored_copies = self.0.iter().filter_map(|(&node, survey)| {
            // The members would ignore a survivor that the copy has removed.
            survey.stored_metadata.as_deref().filter(|copy| {
                copy.may_store_keys(node) && copy.members.contains_key(&survivor.id.node())
            })
        });
        let own = (inspected.into_iter().chain(stored_copies))
            .chain(self.find_newest_metadata())
            .max_by_key(|copy| copy.version);
        let logged = scope.facts.snapshot.as_deref();
        let combined = logged.map(|logged| self.combine_histories(scope, own, logged, rng));
        let combined = combined.transpose()?;
        let base = combined.as_ref().or(own).ok_or(RecoveryError::NoMetadata)?;
        if logged.is_some() && !base.members.contains_key(&survivor.id.node()) {
            return Err(RecoveryError::SurvivorRemoved(survivor.id.node()));
        }
        check_lost_nodes(base, scope)?;
        self.check_members(scope, base.members.keys())?;
        self.check_versions(base)?;
        let mut records = base.iterate_live_epochs();
        if scope.is_automatic
            && !(logged.is_some()
                && base.supports_v6()
                && records.all(|(_, record)| record.is_fully_logged()))
        {
            return Err(RecoveryError::MetadataLost);
        }
        let versions = self.0.values().map(|node| node.stored_members.0);
        let highest_counter = versions.fold(base.version.max(survivor.last_entry.0), u64::max);
        let generation = Generation::from_counter(highest_counter).get_next();
        let mut metadata = base.create_recovered(
            generation,
            survivor.id.node(),
            &scope.lost_nodes,
            &self.0,
            logged.map(|logged| logged.metadata.version),
            rng,
        );
        let clocks_ms = self.0.values().map(|node| node.unix_ms);
        let unix_ms = clocks_ms.fold(base.time_ms, u64::max);
        // Release 0.4.0-dev acknowledged reports while the store was down. Only metadata from after
        // the upgrade is known to have each such gap.
        if logged.is_some() && !base.supports_v6() {
            metadata.mark_started_epochs(unix_ms, |_| true);
        }
        if self.is_store_lost(base, scope)? {
            metadata.replace_store();
            // Only the lost snapshots could show that the disks lack a later run.
            metadata.mark_started_epochs(unix_ms, |record| !record.is_logged());
        }
        Ok(Promotion {
            generation,
            metadata: Some(Arc::new(metadata)),
            ..Promotion::new(survivor)
        })
    }

    /// Returns what to commit before the promotion of `survivors`. `audits` has every shard.
    pub fn plan_epoch_changes(
        &self,
        epoch: Epoch,
        survivors: &BTreeMap<ShardId, ReplicaSurvey>,
        audits: &[ShardAudit],
    ) -> Result<RecoveryChanges, RecoveryError> {
        let metadata = self
            .find_newest_metadata()
            .ok_or(RecoveryError::NoMetadata)?;
        let record = metadata.epochs.get(&epoch);
        let record = record.ok_or(RecoveryError::UnknownEpoch(epoch))?;
        let mut shards = survivors.keys();
        let audit_result = shards.try_for_each(|&shard| ShardAudit::check_shard(audits, shard));
        if let Err(error) = audit_result {
            tracing::error!(%epoch, %error, "the epoch ends with the counts that it has");
        }
        // A recovered metadata group may lack the last metrics that the shards have defined.
        let lists = audits
            .iter()
            .map(|audit| &audit.metrics)
            .chain([&metadata.metrics]);
        let metrics = lists
            .clone()
            .max_by_key(|list| list.len())
            .unwrap_or(&metadata.metrics);
        let do_metrics_agree = lists.clone().all(|list| metrics.starts_with(list));
        let is_stopped = record.is_incomplete || audit_result.is_err() || !do_metrics_agree;
        for (&node, survey) in self.0.iter().filter(|_| !is_stopped) {
            let is_ahead = |shard: &ShardId| {
                survey.key_counts.get(&(epoch, *shard))
                    > Some(&audits[usize::from(shard.0)].committed_row_count)
            };
            if survivors.keys().any(is_ahead) {
                return Err(RecoveryError::StaleKeys(node));
            }
        }

        let clocks = self.0.values().map(|node| node.unix_ms);
        let has_started = record.public_key.is_some()
            || epoch
                <= metadata
                    .settings
                    .get_epochs_at(clocks.fold(metadata.time_ms, u64::max));
        let may_lack_reports =
            has_started && survivors.values().any(|replica| !replica.is_intake_closed);
        Ok(RecoveryChanges {
            new_metrics: match do_metrics_agree {
                true => metrics[metadata.metrics.len()..].to_vec(),
                false => Vec::new(),
            },
            lossy_epoch: may_lack_reports.then_some(epoch),
            stopped_epoch: is_stopped.then_some(epoch),
            ..RecoveryChanges::default()
        })
    }

    pub fn count_shards(&self, epoch: Epoch) -> usize {
        let record = self
            .find_newest_metadata()
            .and_then(|metadata| metadata.epochs.get(&epoch));
        record.map_or(0, |record| record.shards.len())
    }
}

fn check_lost_nodes(metadata: &Metadata, scope: &Scope) -> Result<(), RecoveryError> {
    let mut nodes = scope.lost_nodes.iter();
    let unknown = nodes.find(|&&node| node.0 == 0 || node >= metadata.next_node_id);
    unknown.map_or(Ok(()), |&node| Err(RecoveryError::UnknownNode(node)))
}

fn format_nodes(nodes: &BTreeSet<NodeId>) -> String {
    Vec::from_iter(nodes.iter().map(|node| format!("node {node}"))).join(", ")
}

fn format_lost_nodes(nodes: &BTreeSet<NodeId>) -> String {
    let options = nodes.iter().map(|node| format!(" --lost-node {node}"));
    options.collect()
}
