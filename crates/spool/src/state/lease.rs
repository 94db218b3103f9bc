//! Decides which holder of a file forwards its envelopes. Two owners would only cause duplicates.
//!
//! Holders that reach each other agree directly: one announces a claim, and becomes the owner when a
//! later poll shows no other claim. That answer also carries the last owner's progress.
//!
//! Two relays alone cannot tell a failure from a partition. The collectors can, because a relay that
//! delivers also reports to them. So a relay takes over only from a peer that has not told them that
//! it forwards, and continues without its peer only while they have heard it without a gap.

use std::cmp::Reverse;

use super::files::{File, FileState};
use super::peers::{OWN_INDEX, Peers};
use crate::SpoolSettings;

/// A partition that lasts this many takeover delays counts as a failure. Otherwise a file that
/// neither side owns would stay until the epoch closes.
const PARTITION_TIMEOUT_FACTOR: i64 = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Ownership {
    Backup,
    Claimed { since_ms: i64 },
    Owner,
}

/// The period in which collectors have answered this relay's reports without a gap.
#[derive(Clone, Copy)]
pub(crate) struct ClusterLease {
    pub start_ms: i64,
    /// When the last answered report was sent.
    pub renewed_ms: i64,
}

impl ClusterLease {
    pub fn renew(
        lease: Option<Self>,
        settings: &SpoolSettings,
        requested_ms: i64,
        now_ms: i64,
    ) -> Self {
        match lease.filter(|lease| lease.is_valid(settings, now_ms)) {
            Some(lease) => Self {
                renewed_ms: lease.renewed_ms.max(requested_ms),
                ..lease
            },
            None => Self {
                start_ms: now_ms,
                renewed_ms: requested_ms,
            },
        }
    }

    pub fn is_valid(&self, settings: &SpoolSettings, now_ms: i64) -> bool {
        now_ms - self.renewed_ms < settings.get_lease_duration_ms()
    }
}

#[derive(Clone, Copy)]
enum Contact {
    /// It has answered so recently that it cannot have taken over.
    Current,
    /// It does not answer, and the collectors keep it from taking over.
    Partitioned,
    /// It does not answer, and may have taken over.
    Unknown,
    /// It has delivered nothing for the takeover delay.
    Failed,
}

/// The inputs of an ownership decision that are equal for all files at one time.
pub(crate) struct Arbiter<'a> {
    peers: &'a Peers,
    contacts: Vec<(usize, Contact)>,
    can_deliver: bool,
    takeover_delay_ms: i64,
    poll_interval_ms: i64,
    merge_period_ms: i64,
    now_ms: i64,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum UnseenDelivery {
    Partial,
    Complete,
}

impl<'a> Arbiter<'a> {
    pub fn new(
        settings: &SpoolSettings,
        peers: &'a Peers,
        lease: Option<ClusterLease>,
        can_deliver: bool,
        now_ms: i64,
    ) -> Self {
        let lease = lease.filter(|lease| lease.is_valid(settings, now_ms));
        let takeover_delay_ms = settings.get_takeover_delay_ms();
        let classify_peer = |index: usize| {
            let peer = &peers[index];
            let expiry_ms = peer.answered_ms + settings.get_lease_duration_ms();
            if now_ms < expiry_ms {
                return Contact::Current;
            }
            let Some(lease) = lease else {
                return Contact::Unknown;
            };
            let unanswered_ms = lease.renewed_ms - peer.answered_ms.max(lease.start_ms);
            if unanswered_ms.min(lease.renewed_ms - peer.active_ms) >= takeover_delay_ms
                || unanswered_ms >= PARTITION_TIMEOUT_FACTOR * takeover_delay_ms
            {
                Contact::Failed
            } else if lease.start_ms <= expiry_ms {
                Contact::Partitioned
            } else {
                Contact::Unknown
            }
        };
        let contacts = (peers.neighbors().iter()).map(|&index| (index, classify_peer(index)));
        Self {
            peers,
            contacts: contacts.collect(),
            can_deliver,
            takeover_delay_ms,
            poll_interval_ms: settings.get_poll_interval_ms(),
            merge_period_ms: settings.get_merge_period_ms(),
            now_ms,
        }
    }

    /// Returns false if an unreachable peer must take over, because this relay delivers none of their
    /// shared files.
    pub fn is_forwarding(&self) -> bool {
        let mut contacts = self.contacts.iter();
        self.can_deliver && !contacts.any(|(_, contact)| matches!(contact, Contact::Unknown))
    }

    /// Returns whether this relay may start to mix or deliver envelopes of `file` now.
    pub fn may_forward(&self, file: &File) -> bool {
        file.ownership == Ownership::Owner && self.decide_ownership(file, false) == Ownership::Owner
    }

    /// Returns whether this relay may send envelopes of `file` that it has already read.
    pub fn may_finish_step(&self, file: &File) -> bool {
        file.ownership == Ownership::Owner && self.decide_ownership(file, true) == Ownership::Owner
    }

    /// Returns how much of `file` its owner may have delivered after its last answer, while it still
    /// told the collectors that it forwards.
    pub fn find_unseen_delivery(&self, file: &File) -> Option<UnseenDelivery> {
        let deliveries = self.contacts.iter().filter_map(|&(index, _)| {
            let (peer, is_writer) = (&self.peers[index], file.replicas.first() == Some(&index));
            let unseen_ms = peer.active_ms - peer.answered_ms;
            // A relay that only cannot receive reports for a while too.
            let is_certain =
                peer.active_since_ms <= peer.answered_ms && unseen_ms >= 2 * self.takeover_delay_ms;
            let is_possible = unseen_ms >= 3 * self.poll_interval_ms;
            ((file.get_view(index).status).map_or(is_writer, |status| status.is_claimed)
                && (is_certain || is_possible)
                && peer.answered_ms <= file.window.end_ms)
                .then_some(match is_certain && peer.active_ms >= file.window.end_ms {
                    true => UnseenDelivery::Complete,
                    false => UnseenDelivery::Partial,
                })
        });
        deliveries.max()
    }

    /// `is_in_step` tells whether this relay has read envelopes of `file` that are not released yet.
    pub fn decide_ownership(&self, file: &File, is_in_step: bool) -> Ownership {
        if file.is_unreadable() {
            return Ownership::Backup;
        }
        let (is_owner, since_ms) = match file.ownership {
            Ownership::Claimed { since_ms } => (false, since_ms),
            ownership => (ownership == Ownership::Owner, self.now_ms),
        };
        // The last part of the window is long enough to spread all envelopes, so a claim at its start
        // causes neither a burst nor a delay. An extension must not undo the claim that has caused it.
        let is_urgent = self.can_deliver
            && (file.is_extended || self.now_ms >= file.window.end_ms - self.merge_period_ms);
        let mut is_confirmed = true;
        for &(index, contact) in &self.contacts {
            let view = file.get_view(index);
            let must_yield = match (view.status, contact) {
                (Some(status), _)
                    if !status.is_claimed && status.held_count <= file.released_count =>
                {
                    false
                }
                // Forwarding it would give up envelopes of which the peer may have a good copy.
                _ if file.state == FileState::Damaged => true,
                (_, Contact::Failed) => false,
                (_, Contact::Unknown) => true,
                // Neither side may own it, so one of them ends the wait.
                (_, Contact::Partitioned) if is_urgent && !is_left_to_peer(file, index) => false,
                // A relay in a restart loop may answer only once between two gaps, so the claim outlasts them.
                (_, Contact::Partitioned)
                    if !self.peers[index].status.can_deliver
                        && matches!(file.ownership, Ownership::Claimed { .. }) =>
                {
                    is_confirmed = false;
                    false
                }
                (_, Contact::Partitioned) | (None, Contact::Current) => !is_owner,
                // The peer is creating the file, or has replaced it with a segment that it copies next.
                (Some(status), Contact::Current) if status.held_count <= file.released_count => {
                    true
                }
                // The peer still appends to it, so its count is out of date.
                (Some(status), Contact::Current)
                    if status.is_claimed
                        && file.state == FileState::Open
                        && file.ownership == Ownership::Backup =>
                {
                    true
                }
                // A preferred peer waits for the end of the step.
                (_, Contact::Current) if is_owner && is_in_step && self.can_deliver => false,
                (Some(status), Contact::Current) => {
                    is_confirmed &= (is_owner || view.time_ms > since_ms) && !status.is_claimed;
                    // A peer without a claim may be waiting for a relay that only it cannot reach.
                    (status.is_claimed || !is_urgent)
                        && self.has_higher_priority(file, index, status.held_count)
                }
            };
            if must_yield {
                return Ownership::Backup;
            }
        }
        if is_confirmed {
            Ownership::Owner
        } else {
            Ownership::Claimed { since_ms }
        }
    }

    fn has_higher_priority(&self, file: &File, peer_index: usize, held_count: u32) -> bool {
        let get_preference = |index: usize| {
            let position = file.replicas.iter().position(|&replica| replica == index);
            let peer = &self.peers[index];
            Reverse((
                peer.status.is_leaving,
                position.unwrap_or(usize::MAX),
                &peer.name,
            ))
        };
        let can_deliver = self.peers[peer_index].status.can_deliver;
        (can_deliver, held_count, get_preference(peer_index))
            > (
                self.peers[OWN_INDEX].status.can_deliver,
                file.envelope_count,
                get_preference(OWN_INDEX),
            )
    }
}

/// Returns whether this relay can rely on an unreachable peer to deliver `file`. The writer relies on no
/// peer. Another holder relies on the writer, on the last claimant, and on a known holder that precedes
/// it in the header, but not on a relay that has never answered about the file.
fn is_left_to_peer(file: &File, peer_index: usize) -> bool {
    let find_position = |index| {
        let position = file.replicas.iter().position(|&replica| replica == index);
        position.unwrap_or(usize::MAX)
    };
    let (own_position, peer_position) = (find_position(OWN_INDEX), find_position(peer_index));
    let status = file.get_view(peer_index).status;
    // A file of release 0.2 names no relay, so any peer may own it.
    file.replicas.is_empty()
        || peer_position == 0
        || (own_position > 0
            && status.is_some_and(|status| status.is_claimed || peer_position < own_position))
}
