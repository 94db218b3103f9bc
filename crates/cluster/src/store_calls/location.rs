//! Whether this node's store is the one that the other nodes use.
//!
//! After a move of the log, the former location has a valid copy of it, which passes the check of the
//! owner. So each process creates a *marker* with a random name, announces it in its pings, and looks for
//! those of its peers. Two nodes *disagree* if one lacks the other's marker. A node that disagrees with
//! any peer uses its store only if most members agree with it. See `journal/former-log-location.md`.

use std::collections::{BTreeMap, BTreeSet};

use asterism_cluster_api::NodeId;
use asterism_report_log::{StoreRequest, StoreResponse};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::StoreFailure;

const MARKERS_PREFIX: &str = "nodes";
/// Each member has one marker, and so has each node that was removed.
const PAGE_SIZE: usize = 1000;
/// The interval between listings while two nodes disagree, since the store may only have lost a marker.
const RETRY_INTERVAL_MS: u64 = 1000;
/// Without a majority, a node waits this long for a peer's result. That peer may not reach any store.
const COMPARISON_TIMEOUT_MS: u64 = 3000;

/// What a node tells one peer.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct LocationPing {
    marker_id: u64,
    /// True if the marker exists, in a store that has this cluster's current log.
    has_marker: bool,
    /// The ID of the receiver's marker, and whether the sender has found it.
    search_result: Option<(u64, bool)>,
}

#[derive(Clone, Copy)]
pub(crate) enum LocationCall {
    Create,
    List,
    Delete,
}

#[derive(Default)]
pub(crate) struct LocationCheck {
    /// The node and the ID of its marker, once the check has started.
    own_marker: Option<(NodeId, u64)>,
    has_marker: bool,
    is_creating: bool,
    is_owner_proven: bool,
    listing: Option<Listing>,
    /// When the store first answered a listing.
    first_listing_ms: Option<u64>,
    next_listing_ms: u64,
    /// The markers of this node's earlier processes.
    obsolete_keys: Vec<String>,
    peers: BTreeMap<NodeId, PeerMarker>,
    /// True once most members have agreed. A peer that restarts then delays no request.
    has_had_majority: bool,
    is_waiting: bool,
    failure: Option<StoreFailure>,
}

/// A running listing. It decides only about the markers that existed at its start.
struct Listing {
    expected_markers: Vec<(NodeId, u64)>,
    keys: BTreeSet<String>,
}

struct PeerMarker {
    ping: LocationPing,
    first_ping_ms: u64,
    is_up: bool,
    is_found: Option<bool>,
    /// The last result of the comparison, which outlasts the peer's process.
    has_agreed: bool,
}

fn format_marker_key((node, marker_id): (NodeId, u64)) -> String {
    format!("{MARKERS_PREFIX}/{node}-{marker_id:016x}")
}

fn create_list_request(start_after: Option<String>) -> StoreRequest {
    StoreRequest::List {
        prefix: MARKERS_PREFIX.into(),
        start_after,
        max_count: PAGE_SIZE,
    }
}

impl LocationCheck {
    /// Returns whether this node may write to its store, and act on what that lacks.
    pub fn has_passed(&self) -> bool {
        !self.is_waiting && self.failure.is_none()
    }

    pub fn get_failure(&self) -> Option<&StoreFailure> {
        self.failure.as_ref()
    }

    pub fn create_ping(&self, receiver: NodeId) -> Option<LocationPing> {
        let peer = self.peers.get(&receiver);
        Some(LocationPing {
            marker_id: self.own_marker?.1,
            has_marker: self.has_marker && self.is_owner_proven,
            search_result: peer.and_then(|peer| Some((peer.ping.marker_id, peer.is_found?))),
        })
    }

    /// Takes the ping of each other member, or `None` if that is down or has no report log.
    /// `own_marker` must be the same in each call.
    pub fn observe_peers(
        &mut self,
        own_marker: (NodeId, u64),
        is_owner_proven: bool,
        pings: &BTreeMap<NodeId, Option<LocationPing>>,
        now_ms: u64,
    ) {
        (self.own_marker, self.is_owner_proven) = (Some(own_marker), is_owner_proven);
        self.peers.retain(|node, peer| {
            peer.is_up = false;
            pings.contains_key(node)
        });
        for (&node, &ping) in pings {
            let Some(ping) = ping else { continue };
            let peer = self.peers.entry(node).or_insert(PeerMarker {
                ping,
                first_ping_ms: now_ms,
                is_up: true,
                is_found: None,
                has_agreed: false,
            });
            if peer.ping.marker_id != ping.marker_id {
                (peer.first_ping_ms, peer.is_found) = (now_ms, None);
            }
            peer.is_found.take_if(|_| !ping.has_marker);
            (peer.ping, peer.is_up) = (ping, true);
        }
        self.update_result(own_marker.1, pings.len() + 1, now_ms);
    }

    fn update_result(&mut self, marker_id: u64, member_count: usize, now_ms: u64) {
        let (mut other_nodes, mut is_waiting) = (Vec::new(), false);
        for (&node, peer) in self.peers.iter_mut().filter(|(_, peer)| peer.is_up) {
            let peer_result = peer.ping.search_result.filter(|own| own.0 == marker_id);
            match (peer.is_found, peer_result.map(|(_, is_found)| is_found)) {
                (Some(true), Some(true)) => peer.has_agreed = true,
                (Some(false), _) | (Some(true), Some(false)) => {
                    peer.has_agreed = false;
                    other_nodes.push(node.0);
                }
                _ => {
                    let start_ms = self.first_listing_ms.unwrap_or(now_ms);
                    is_waiting |= now_ms < start_ms.max(peer.first_ping_ms) + COMPARISON_TIMEOUT_MS;
                }
            }
        }
        let agreeing_count = 1 + self.peers.values().filter(|own| own.has_agreed).count();
        let has_majority = 2 * agreeing_count > member_count;
        self.has_had_majority |= has_majority;
        self.is_waiting = is_waiting && !self.has_had_majority;
        if has_majority || other_nodes.is_empty() {
            self.failure = None;
        } else {
            let message = format!(
                "the nodes {other_nodes:?} use another store, and only {agreeing_count} of \
                 {member_count} members are known to use this one; give every node the same \
                 [report_log]"
            );
            StoreFailure::record_error(&mut self.failure, message, now_ms);
        }
    }

    /// Returns a request that is due. Pass its response to [`Self::handle_response`].
    pub fn poll_request(&mut self, now_ms: u64) -> Option<(LocationCall, StoreRequest)> {
        let own_marker = self.own_marker?;
        if !self.has_marker && !std::mem::replace(&mut self.is_creating, true) {
            let (key, content) = (format_marker_key(own_marker), Bytes::new());
            return Some((LocationCall::Create, StoreRequest::Create { key, content }));
        }
        if self.has_marker && !self.obsolete_keys.is_empty() {
            let keys = std::mem::take(&mut self.obsolete_keys);
            return Some((LocationCall::Delete, StoreRequest::Delete { keys }));
        }
        let peers = (self.peers.iter()).filter(|(_, peer)| peer.is_up && peer.ping.has_marker);
        let is_due = self.first_listing_ms.is_none()
            || peers.clone().any(|(_, peer)| {
                let has_missing_marker = peer.is_found == Some(false)
                    || peer.ping.search_result == Some((own_marker.1, false));
                peer.is_found.is_none() || has_missing_marker && now_ms >= self.next_listing_ms
            });
        if !is_due || self.listing.is_some() {
            return None;
        }
        let markers = peers.map(|(&node, peer)| (node, peer.ping.marker_id));
        self.listing = Some(Listing {
            expected_markers: (markers.chain(self.has_marker.then_some(own_marker))).collect(),
            keys: BTreeSet::new(),
        });
        Some((LocationCall::List, create_list_request(None)))
    }

    /// Returns the next request of `call`, if it has one.
    pub fn handle_response(
        &mut self,
        call: LocationCall,
        response: StoreResponse,
        now_ms: u64,
    ) -> Option<StoreRequest> {
        match (call, response) {
            (LocationCall::Create, _) => (self.has_marker, self.is_creating) = (true, false),
            (LocationCall::List, StoreResponse::Entries(entries)) => {
                let last_key = entries.get(PAGE_SIZE - 1).map(|entry| entry.key.clone());
                let keys = entries.into_iter().map(|entry| entry.key);
                self.listing.as_mut()?.keys.extend(keys);
                if last_key.is_some() {
                    return Some(create_list_request(last_key));
                }
                let listing = self.listing.take()?;
                self.finish_listing(listing, self.own_marker?, now_ms);
            }
            _ => {}
        }
        None
    }

    fn finish_listing(&mut self, listing: Listing, own_marker: (NodeId, u64), now_ms: u64) {
        self.next_listing_ms = now_ms + RETRY_INTERVAL_MS;
        for &marker @ (node, marker_id) in &listing.expected_markers {
            let is_found = listing.keys.contains(&format_marker_key(marker));
            let peer = (self.peers.get_mut(&node)).filter(|own| own.ping.marker_id == marker_id);
            match peer {
                Some(peer) => peer.is_found = Some(is_found),
                None => self.has_marker &= is_found || marker != own_marker,
            }
        }
        if self.first_listing_ms.is_none() {
            self.first_listing_ms = Some(now_ms);
            let (prefix, own_key) = (
                format!("{MARKERS_PREFIX}/{}-", own_marker.0),
                format_marker_key(own_marker),
            );
            let is_obsolete = |key: &String| {
                key.starts_with(&prefix) && key.len() == own_key.len() && *key != own_key
            };
            self.obsolete_keys = listing.keys.into_iter().filter(is_obsolete).collect();
        }
    }
}
