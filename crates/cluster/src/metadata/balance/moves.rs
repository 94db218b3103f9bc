//! Selects the replicas and leaderships to move, from the weights and the placements of an epoch.

use std::collections::{BTreeMap, BTreeSet};

use asterism_cluster_api::NodeId;
use asterism_protocol::Epoch;

use crate::ids::RaftGroupId;
use crate::metadata::placement::count_in_zone;
use crate::metadata::{Change, EpochRecord, Metadata};

/// The load per unit of a shard's weight.
const FOLLOWER_COST: i64 = 100;
/// A leader also takes the intakes, sends the log and exchanges with the other shards.
const LEADER_COST: i64 = 140;
/// After a move, its target must be below the former load of its source by this part of the mean load.
const MARGIN_PERCENT: i64 = 2;

/// Plans one round, in which each node takes part in one step at most.
pub(super) struct MovePlanner<'a> {
    metadata: &'a Metadata,
    nodes: BTreeSet<NodeId>,
    busy_nodes: BTreeSet<NodeId>,
}

/// Two nodes swap their roles in a shard. If `target` had none, it copies the shard's data.
#[derive(Clone, Copy)]
struct Move<'a> {
    group: RaftGroupId,
    replicas: &'a [NodeId],
    source: NodeId,
    target: NodeId,
    load: i64,
}

impl<'a> MovePlanner<'a> {
    /// Only `nodes` give or take anything.
    pub fn new(metadata: &'a Metadata, nodes: BTreeSet<NodeId>) -> Self {
        Self {
            metadata,
            nodes,
            busy_nodes: BTreeSet::new(),
        }
    }

    /// `has_space` tells whether a replica of a group fits on the disk of a node.
    pub fn plan_moves(
        &mut self,
        epoch: Epoch,
        record: &EpochRecord,
        has_space: impl Fn(RaftGroupId, NodeId) -> bool,
    ) -> Vec<Change> {
        let mut loads = compute_loads(record);
        loads.retain(|node, _| self.nodes.contains(node));
        (self.nodes.iter()).for_each(|&node| _ = loads.entry(node).or_default());
        let (mut candidates, mut changes) = (self.list_moves(epoch, record), Vec::new());
        while let Some(step) = self.find_best_step(&candidates, &loads, &has_space) {
            let nodes = BTreeSet::from_iter(step.iter().flat_map(|own| [own.source, own.target]));
            // The round ends before a step that has to wait, so a worse one never replaces it.
            if !nodes.is_disjoint(&self.busy_nodes) {
                break;
            }
            self.busy_nodes.extend(nodes);
            for selected in step {
                let Move {
                    group,
                    source,
                    target,
                    load,
                    ..
                } = selected;
                tracing::info!(%group, %source, %target, copies_data = selected.copies_data(), "moving load");
                loads.entry(source).and_modify(|own| *own -= load);
                loads.entry(target).and_modify(|own| *own += load);
                candidates.retain(|other| other.group != group);
                changes.push(Change::SetReplicas(group, selected.list_new_replicas()));
            }
        }
        changes
    }

    fn list_moves<'b>(&self, epoch: Epoch, record: &'b EpochRecord) -> Vec<Move<'b>> {
        let mut moves = Vec::new();
        for (shard, shard_record) in record.iterate_shards() {
            let replicas = &shard_record.placement.replicas;
            let weight = i64::from(record.get_shard_weight(shard.0.into()));
            for &source in replicas.iter().filter(|node| self.nodes.contains(node)) {
                let own_moves = self.nodes.iter().map(|&target| Move {
                    group: RaftGroupId::Shard(epoch, shard),
                    replicas,
                    source,
                    target,
                    load: weight * (get_cost(replicas, source) - get_cost(replicas, target)),
                });
                moves.extend(own_moves.filter(|own| own.load > 0));
            }
        }
        moves
    }

    /// Returns the move that lowers the sum of the squared loads most. If none does, a node may still
    /// pass a leadership on through a third node, which takes two moves.
    fn find_best_step<'b>(
        &self,
        candidates: &[Move<'b>],
        loads: &BTreeMap<NodeId, i64>,
        has_space: impl Fn(RaftGroupId, NodeId) -> bool,
    ) -> Option<Vec<Move<'b>>> {
        let margin = loads.values().sum::<i64>() / loads.len() as i64 * MARGIN_PERCENT / 100;
        let get_difference = |own: &Move| loads[&own.source] - loads[&own.target] - own.load;
        let compute_gain = |own: &Move| own.load * get_difference(own);
        let single_moves = candidates.iter().filter(|own| {
            get_difference(own) > margin
                && (!own.copies_data()
                    || self.keeps_zone_spread(own.replicas, own.source, own.target)
                        && has_space(own.group, own.target))
        });
        if let Some(&best) = single_moves.max_by_key(|own| compute_gain(own)) {
            return Some(vec![best]);
        }
        let transfers = Vec::from_iter(candidates.iter().filter(|own| !own.copies_data()));
        let pairs = transfers.iter().flat_map(|&first| {
            let source_load = loads[&first.source];
            let successors = transfers.iter().filter(move |second| {
                second.source == first.target
                    && second.target != first.source
                    && loads[&second.target] + second.load + margin < source_load
                    && loads[&first.target] + first.load - second.load <= source_load
            });
            successors.map(move |&second| {
                let gain = compute_gain(first) + compute_gain(second) + first.load * second.load;
                (gain, [*first, *second])
            })
        });
        let (gain, pair) = pairs.max_by_key(|&(gain, _)| gain)?;
        (gain > 0).then(|| pair.into())
    }

    /// Returns whether the zone of `target` gets no more replicas than that of `source` had.
    fn keeps_zone_spread(&self, replicas: &[NodeId], source: NodeId, target: NodeId) -> bool {
        let others = Vec::from_iter(replicas.iter().copied().filter(|&node| node != source));
        count_in_zone(self.metadata, &others, target)
            <= count_in_zone(self.metadata, &others, source)
    }
}

impl Move<'_> {
    fn copies_data(&self) -> bool {
        !self.replicas.contains(&self.target)
    }

    fn list_new_replicas(&self) -> Vec<NodeId> {
        Vec::from_iter(self.replicas.iter().map(|&node| match node {
            _ if node == self.source => self.target,
            _ if node == self.target => self.source,
            _ => node,
        }))
    }
}

/// Returns the load of each node that has a replica of the epoch.
pub(super) fn compute_loads(record: &EpochRecord) -> BTreeMap<NodeId, i64> {
    let mut loads = BTreeMap::new();
    for (index, shard) in record.shards.iter().enumerate() {
        let (replicas, weight) = (&shard.placement.replicas, record.get_shard_weight(index));
        for &node in replicas {
            *loads.entry(node).or_default() += i64::from(weight) * get_cost(replicas, node);
        }
    }
    loads
}

fn get_cost(replicas: &[NodeId], node: NodeId) -> i64 {
    match replicas.iter().position(|&other| other == node) {
        Some(0) => LEADER_COST,
        Some(_) => FOLLOWER_COST,
        None => 0,
    }
}
