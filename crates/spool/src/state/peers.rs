//! What a relay knows of the other relays, apart from their files.

use asterism_envelope::RelayRole;
use asterism_protocol::Epoch;

use crate::SpoolSettings;
use crate::data::record::Membership;
use crate::message::{FingerprintStatus, PeerStatus, PollExtension, PollResponse, WitnessStatus};

/// The index of this relay's own name.
pub(crate) const OWN_INDEX: usize = 0;

pub(crate) struct Peers {
    /// Every name that a directive or a file has mentioned. An index is valid for the whole process.
    relays: Vec<Peer>,
    /// The indexes of the relays with which this one may share files.
    neighbors: Vec<usize>,
    successors: Vec<usize>,
    /// When the last directive arrived in which this relay was not leaving.
    pub member_ms: i64,
}

#[derive(Default)]
pub(crate) struct Peer {
    pub name: String,
    /// From its last answer.
    pub status: PeerStatus,
    /// From its last answer. `None` for release 0.3, which knows no later operation.
    pub extension: Option<PollExtension>,
    /// Whether it answered its last poll. `None` until the first has ended.
    pub is_responsive: Option<bool>,
    /// When its last answered poll was sent, or else when it became a neighbor.
    pub answered_ms: i64,
    /// When its last request arrived.
    pub requested_ms: i64,
    /// When it last told this relay or a collector that it forwards its files.
    pub active_ms: i64,
    /// Since when it has done so without a gap in which it would have lost its lease.
    pub active_since_ms: i64,
    /// `None` while a poll is in progress.
    pub next_poll_ms: Option<i64>,
    /// When its current process first answered with `is_ready`.
    pub ready_ms: Option<i64>,
    /// The last value of [`PollResponse::replicated_instance_id`] that was present.
    pub replicated_instance_id: Option<u64>,
    /// The same, from an answer in which its own disk was verified and synchronized.
    pub intact_instance_id: Option<u64>,
    /// From its last answer. `None` for a release without witnesses.
    pub witness_status: Option<WitnessStatus>,
    /// A rollback of its disk to before this time would show.
    pub witnessed_ms: i64,
}

impl Peer {
    pub fn is_reachable(&self) -> bool {
        self.is_responsive == Some(true)
    }

    /// Returns `None` unless its last answer shows that it sends and takes the fingerprints of commits.
    pub fn get_fingerprint_status(&self) -> Option<&FingerprintStatus> {
        self.extension.as_ref()?.fingerprints.as_ref()
    }

    /// Returns whether a receipt can follow a copy on it soon.
    pub fn is_witnessed(&self) -> bool {
        (self.witness_status).is_none_or(|status| status.lag_ms.is_some())
    }

    pub fn accepts_epoch(&self, epoch: Epoch) -> bool {
        self.is_reachable() && self.status.accepted_epochs.contains(&epoch)
    }

    pub fn accepts_new_files(&self, epoch: Epoch) -> bool {
        self.accepts_epoch(epoch) && self.status.has_space
    }

    pub fn record_answer(&mut self, response: PollResponse, sent_ms: i64, now_ms: i64) {
        let is_same_process = self.status.instance_id == response.status.instance_id;
        self.ready_ms = (self.ready_ms.filter(|_| is_same_process))
            .or(response.status.is_ready.then_some(now_ms));
        self.replicated_instance_id = response
            .replicated_instance_id
            .or(self.replicated_instance_id);
        self.witness_status = self.extension.as_ref().and_then(|each| each.witness_status);
        if (self.witness_status).is_some_and(|each| each.is_verified && each.is_synchronized) {
            self.intact_instance_id = response.replicated_instance_id.or(self.intact_instance_id);
        }
        if let Some(lag_ms) = self.witness_status.map_or(Some(0), |status| status.lag_ms) {
            self.witnessed_ms = sent_ms - i64::from(lag_ms);
        }
        (self.status, self.answered_ms) = (response.status, sent_ms);
    }
}

impl Peers {
    pub fn new(own_name: &str) -> Self {
        let mut peers = Self {
            relays: Vec::new(),
            neighbors: Vec::new(),
            successors: Vec::new(),
            member_ms: 0,
        };
        peers.intern_name(own_name);
        peers
    }

    pub fn intern_name(&mut self, name: &str) -> usize {
        let index = self.relays.iter().position(|peer| peer.name == name);
        index.unwrap_or_else(|| {
            self.relays.push(Peer {
                name: name.into(),
                next_poll_ms: Some(0),
                ..Peer::default()
            });
            self.relays.len() - 1
        })
    }

    pub fn apply_membership(&mut self, membership: &Membership, now_ms: i64) {
        self[OWN_INDEX].status.is_leaving = membership.role == RelayRole::Leaving;
        if membership.role != RelayRole::Leaving {
            self.member_ms = now_ms;
        }
        let previous_neighbors = std::mem::take(&mut self.neighbors);
        for name in &membership.peers {
            let index = self.intern_name(name);
            if !previous_neighbors.contains(&index) {
                (self[index].answered_ms, self[index].is_responsive) = (now_ms, None);
            }
            self.neighbors.extend((index != OWN_INDEX).then_some(index));
        }
        let successors = membership.successors.iter();
        self.successors = successors
            .filter_map(|name| self.find_neighbor(name))
            .collect();
    }

    pub fn record_activity(&mut self, settings: &SpoolSettings, name: &str, time_ms: i64) {
        if let Some(index) = self.find_neighbor(name) {
            let peer = &mut self[index];
            if time_ms - peer.active_ms >= settings.get_lease_duration_ms() {
                peer.active_since_ms = time_ms;
            }
            peer.active_ms = peer.active_ms.max(time_ms);
        }
    }

    pub fn find_neighbor(&self, name: &str) -> Option<usize> {
        (self.neighbors.iter().copied()).find(|&index| self[index].name == name)
    }

    pub fn neighbors(&self) -> &[usize] {
        &self.neighbors
    }

    pub fn successors(&self) -> &[usize] {
        &self.successors
    }

    pub fn iterate_neighbors(&self) -> impl Iterator<Item = &Peer> {
        self.neighbors.iter().map(|&index| &self[index])
    }

    /// Returns the names of the relays that may hold a file that this one writes now.
    pub fn list_replicas(&self) -> Vec<String> {
        let indexes = [OWN_INDEX].iter().chain(&self.successors);
        indexes.map(|&index| self[index].name.clone()).collect()
    }
}

impl std::ops::Index<usize> for Peers {
    type Output = Peer;

    fn index(&self, index: usize) -> &Peer {
        &self.relays[index]
    }
}

impl std::ops::IndexMut<usize> for Peers {
    fn index_mut(&mut self, index: usize) -> &mut Peer {
        &mut self.relays[index]
    }
}
