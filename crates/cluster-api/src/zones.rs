//! How many replicas fit into a set of zones without depending on one of them, and the commands that
//! would end that.

use std::collections::BTreeMap;

use crate::{AdminCommand, ClusterStatus, NodeId};

/// Without a replication factor, groups shrink to this size in order to survive a zone.
const MIN_REPLICA_COUNT: usize = 3;

/// Returns the highest replica count, up to `max_count`, at which a group that is spread evenly
/// keeps its majority without any one zone. `zones` has one entry per node. Returns `None` for
/// fewer than three distinct zones.
pub fn find_zone_tolerant_count<'a>(
    zones: impl IntoIterator<Item = &'a str>,
    max_count: usize,
) -> Option<usize> {
    let mut node_counts = BTreeMap::<_, usize>::new();
    for zone in zones {
        *node_counts.entry(zone).or_default() += 1;
    }
    (1..=max_count).rfind(|&replica_count| {
        let minority_count = (replica_count - 1) / 2;
        let usable_counts = node_counts.values().map(|&count| count.min(minority_count));
        usable_counts.sum::<usize>() >= replica_count
    })
}

impl ClusterStatus {
    /// Fails if the cluster survives the loss of any zone, but might not after `command`. The cluster
    /// itself refuses too few nodes.
    pub fn check_zone_tolerance(&self, command: &AdminCommand) -> Result<(), String> {
        let old_count = (self.settings.replication_factor).map_or(MIN_REPLICA_COUNT, usize::from);
        // A node that has never started holds no replica, but will once it starts.
        let (started_zones, all_zones) =
            (self.list_zones(true, None), self.list_zones(false, None));
        match *command {
            AdminCommand::AddNode(ref member)
                if member.is_storage
                    && member.zone.is_empty()
                    && !all_zones.is_empty()
                    && !all_zones.contains(&"") =>
            {
                Err(
                    "zone is empty, but the other storage nodes have zones, so --zone is required"
                        .into(),
                )
            }
            AdminCommand::RemoveNode(node) => {
                let zones = self.list_zones(true, Some(node));
                compare_placements((&started_zones, old_count), (&zones, old_count))
            }
            AdminCommand::SetReplicationFactor(factor)
                if usize::from(factor) <= all_zones.len() =>
            {
                [started_zones, all_zones].iter().try_for_each(|zones| {
                    let new_count = zones.len().min(factor.into());
                    compare_placements((zones, old_count), (zones, new_count))
                })
            }
            _ => Ok(()),
        }
    }

    /// Returns the zone of each storage node that stays, without `removed_node`.
    fn list_zones(&self, is_started_only: bool, removed_node: Option<NodeId>) -> Vec<&str> {
        let nodes = self.nodes.iter().filter(|node| {
            node.member.is_storage
                && !node.is_draining
                && Some(node.member.id) != removed_node
                && !(is_started_only && node.has_never_started)
        });
        nodes.map(|node| node.member.zone.as_str()).collect()
    }
}

/// Each placement is the nodes' zones and a replica count. Fails if only `old` survives any zone.
fn compare_placements(old: (&[&str], usize), new: (&[&str], usize)) -> Result<(), String> {
    let is_tolerant = |(zones, count): (&[&str], usize)| {
        find_zone_tolerant_count(zones.iter().copied(), count) == Some(count)
    };
    let (zones, count) = new;
    if zones.len() < count || is_tolerant(new) || !is_tolerant(old) {
        return Ok(());
    }
    Err(format!(
        "{count} replicas on nodes in the zones {zones:?} would lose their majority with one zone; \
         add and start a node in another zone first"
    ))
}
