//! Tells the key states of one service from another service's, such as that of a wrong volume.
//!
//! Merging is a union of chains, so a foreign chain could otherwise replace the current key everywhere.

use serde::{Deserialize, Serialize};

use super::keyring::ChainId;
use super::{PeerUpdate, StoredState};

/// Where a key state comes from. It is empty without a state, and from releases up to 0.4.0-dev.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Lineage {
    /// See [`StoredState::service_id`].
    service_id: Option<ChainId>,
    chain_ids: Vec<ChainId>,
}

impl Lineage {
    pub fn new(state: &StoredState) -> Self {
        Self {
            service_id: state.service_id,
            chain_ids: state.keyring.chains().map(|chain| chain.id).collect(),
        }
    }

    /// A replica that has missed a reseed may share no chain with its peers, so that proves nothing.
    fn is_foreign(&self, other: &Self) -> bool {
        (self.service_id.zip(other.service_id)).is_some_and(|(id, other_id)| id != other_id)
            && !self.shares_chain(other)
            && !self.may_precede(other)
            && !other.may_precede(self)
    }

    /// Returns whether this may be an old copy from before the earliest chain that `other` knows.
    fn may_precede(&self, other: &Self) -> bool {
        let generation = other.service_id.map_or(0, |id| id.generation);
        self.chain_ids.iter().all(|id| id.generation < generation)
    }

    fn shares_chain(&self, other: &Self) -> bool {
        self.chain_ids.iter().any(|id| other.chain_ids.contains(id))
    }
}

/// Removes the updates of another service than that of `state`, and returns whether there were any.
///
/// A replica without a state follows a verified peer. If there is none and the peers differ, it removes all.
pub(super) fn remove_foreign_updates(
    state: Option<&StoredState>,
    updates: &mut Vec<PeerUpdate>,
) -> bool {
    let verified_updates = updates.iter().filter(|update| !update.is_unverified);
    let mut references = match state {
        Some(state) => vec![Lineage::new(state)],
        None => Vec::from_iter(verified_updates.map(|update| update.lineage.clone())),
    };
    if references.is_empty() {
        references.extend(updates.iter().map(|update| update.lineage.clone()));
    }
    let update_count = updates.len();
    updates.retain(|update| {
        !references
            .iter()
            .any(|each| each.is_foreign(&update.lineage))
    });
    updates.len() < update_count
}

/// Lets `state` agree on the service's ID with `peers`, whose chains it has merged. `is_complete` tells
/// whether these are all peers.
pub(super) fn adopt_service_id(state: &mut StoredState, peers: &[Lineage], is_complete: bool) {
    let own = Lineage::new(state);
    let related_peers = peers.iter().filter(|peer| own.shares_chain(peer));
    let known_ids = related_peers.filter_map(|peer| peer.service_id);
    // A service that an earlier release has reseeded has lost its first chain.
    let is_agreed = is_complete && peers.iter().all(|peer| peer.chain_ids == own.chain_ids);
    let new_id = own.chain_ids.last().copied().filter(|_| is_agreed);
    state.service_id = known_ids.chain(own.service_id).min().or(new_id);
}
