//! Selects nodes for replicas: spread over zones first, then balanced by count.

use std::collections::BTreeMap;

use asterism_cluster_api::NodeId;

use super::Metadata;

/// Up to this many nodes, each leads two shards. Above it, one: channels grow with the square of
/// the shard count. Three would balance better, but cost more (`journal/elasticity.md`).
const MAX_NODE_COUNT_WITH_TWO_SHARDS: usize = 24;

pub(super) struct Planner<'a> {
    metadata: &'a Metadata,
    /// The candidate nodes, with the number of replicas that each was given.
    loads: BTreeMap<NodeId, usize>,
}

impl<'a> Planner<'a> {
    pub fn new(metadata: &'a Metadata, is_available: impl Fn(NodeId) -> bool) -> Self {
        let candidates = metadata
            .iterate_storage_nodes()
            .filter(|record| record.disk_id.is_some());
        let nodes = candidates
            .map(|record| record.member.id)
            .filter(|&node| is_available(node));
        Self {
            metadata,
            loads: nodes.map(|node| (node, 0)).collect(),
        }
    }

    /// Returns the replicas of each shard of a new epoch, with the leaders in rotation.
    pub fn plan_epoch(&mut self, replica_count: usize) -> Vec<Vec<NodeId>> {
        let nodes: Vec<_> = self.loads.keys().copied().collect();
        let shards_per_node = if nodes.len() <= MAX_NODE_COUNT_WITH_TWO_SHARDS {
            2
        } else {
            1
        };
        let shard_count = self
            .metadata
            .settings
            .shard_count
            .map_or(nodes.len() * shards_per_node, usize::from);
        let leaders: Vec<_> = nodes.into_iter().cycle().take(shard_count).collect();
        self.add_load(&leaders);
        leaders
            .into_iter()
            .map(|leader| self.select_replicas(&[leader], replica_count))
            .collect()
    }

    pub fn add_load(&mut self, nodes: &[NodeId]) {
        for node in nodes {
            self.loads.entry(*node).and_modify(|load| *load += 1);
        }
    }

    /// Returns `current` with as few changes as give `replica_count` available nodes.
    pub fn select_replicas(&mut self, current: &[NodeId], replica_count: usize) -> Vec<NodeId> {
        let (mut selected, mut unavailable): (Vec<_>, Vec<_>) = current
            .iter()
            .partition(|node| self.loads.contains_key(node));
        while selected.len() < replica_count
            && let Some(node) = self.find_candidate(&selected)
        {
            self.add_load(&[node]);
            selected.push(node);
        }
        // A shrinking group drops the last replica of its fullest zone, which is never the leader.
        while selected.len() > replica_count
            && let Some(index) = (0..selected.len())
                .max_by_key(|&index| count_in_zone(self.metadata, &selected, selected[index]))
        {
            selected.remove(index);
        }
        // A lost node without a replacement keeps its replica, since it may return. So does a
        // draining node whose only possible replacements are lost.
        unavailable.sort_by_key(|node| self.metadata.members[node].is_draining);
        selected.extend(unavailable);
        let node_count = (self.metadata.iterate_storage_nodes())
            .filter(|record| record.disk_id.is_some() || current.contains(&record.member.id))
            .count();
        selected.truncate(replica_count.min(node_count));
        selected.sort_by_key(|node| {
            current
                .iter()
                .position(|other| other == node)
                .unwrap_or(usize::MAX)
        });
        selected
    }

    /// Moves one replica to a zone that has at least two fewer, such as one that was down.
    pub fn spread_over_zones(
        &mut self,
        replicas: &mut Vec<NodeId>,
        is_healthy: impl Fn(NodeId) -> bool,
    ) {
        // The preferred leader stays, because a zone with a surplus has another replica.
        let surplus = replicas.iter().skip(1).map(|&node| {
            (
                count_in_zone(self.metadata, replicas, node),
                self.loads.get(&node),
                node,
            )
        });
        if let Some((zone_count @ 2.., _, source)) = surplus.max()
            && let Some(target) = self.find_candidate(replicas)
            && count_in_zone(self.metadata, replicas, target) + 2 <= zone_count
            && is_healthy(target)
        {
            self.loads
                .entry(source)
                .and_modify(|load| *load = load.saturating_sub(1));
            self.add_load(&[target]);
            replicas.retain(|&node| node != source);
            replicas.push(target);
        }
    }

    fn find_candidate(&self, selected: &[NodeId]) -> Option<NodeId> {
        let origin = selected.first().map_or(0, |node| node.0);
        let candidates = self
            .loads
            .iter()
            .filter(|(node, _)| !selected.contains(node));
        let best = candidates.min_by_key(|&(&node, load)| {
            (
                count_in_zone(self.metadata, selected, node),
                load,
                node.0.wrapping_sub(origin),
            )
        });
        best.map(|(&node, _)| node)
    }
}

/// Returns how many of `nodes` are in the zone of `node`.
pub(super) fn count_in_zone(metadata: &Metadata, nodes: &[NodeId], node: NodeId) -> usize {
    let get_zone = |node: &NodeId| &metadata.members[node].member.zone;
    nodes
        .iter()
        .filter(|other| get_zone(other) == get_zone(&node))
        .count()
}
