//! Which witnesses must store a version, and which must answer before a disk counts as current.
//!
//! The witnesses of a relay form two groups: collectors and randomness replicas. A majority of *either*
//! group witnesses a version, so the relays confirm uploads while the cluster or the randomness service is
//! down. A start must therefore hear enough of *each* group to meet every such majority.

use std::collections::BTreeSet;

use asterism_envelope::WitnessDirective;

use crate::WitnessId;

/// The largest number of witnesses in each group.
pub(super) const MAX_GROUP_SIZE: usize = 5;

/// The collectors or the replicas of a set.
pub(super) struct Group<'a> {
    /// Those that the cluster has not removed. A removed one never answers again.
    members: Vec<&'a WitnessId>,
    /// It includes the removed ones.
    size: usize,
}

/// What the answers of a group prove about a start.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Evidence {
    /// A witness that has not answered may have a version that the disk has lost.
    Pending,
    /// All have answered, but too many have lost their own versions.
    Lost,
    /// The disk has every version that a majority has stored.
    Complete,
}

/// Returns the groups of `set` that have a member.
pub(super) fn iterate_groups<'a>(
    set: &'a BTreeSet<WitnessId>,
    directive: Option<&'a WitnessDirective>,
) -> impl Iterator<Item = Group<'a>> {
    let groups = [false, true].into_iter().map(move |is_replica| {
        let ids = (set.iter()).filter(|id| matches!(id, WitnessId::Replica(_)) == is_replica);
        let is_listed = |id: &&WitnessId| directive.is_none_or(|each| is_listed(each, id));
        Group {
            members: ids.clone().filter(is_listed).collect(),
            size: ids.count(),
        }
    });
    groups.filter(|group| !group.members.is_empty())
}

pub(super) fn is_listed(directive: &WitnessDirective, id: &WitnessId) -> bool {
    match id {
        WitnessId::Node(node_id) => directive.node_ids.contains(node_id),
        // A collector need not have `randomness_urls`.
        WitnessId::Replica(url) => {
            directive.replica_urls.is_empty() || directive.replica_urls.contains(url)
        }
    }
}

impl Group<'_> {
    /// Returns the highest version that a majority has stored.
    pub fn find_majority_version(&self, get_version: impl Fn(&WitnessId) -> u64) -> u64 {
        let mut versions = Vec::from_iter(self.members.iter().map(|id| get_version(id)));
        versions.sort_unstable();
        versions[versions.len().saturating_sub(self.size / 2 + 1)]
    }

    /// `has_earlier_version` returns `None` for a witness that has not answered.
    pub fn weigh_answers(
        &self,
        has_earlier_version: impl Fn(&WitnessId) -> Option<bool>,
    ) -> Evidence {
        let mut answers = self.members.iter().map(|id| has_earlier_version(id));
        if answers.clone().filter(|&each| each == Some(true)).count() >= self.size.div_ceil(2) {
            Evidence::Complete
        } else if answers.all(|answer| answer.is_some()) {
            Evidence::Lost
        } else {
            Evidence::Pending
        }
    }
}
