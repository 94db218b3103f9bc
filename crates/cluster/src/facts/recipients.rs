//! The recovery keys to which the leader wraps each epoch's key.
//!
//! While the operator replaces the recovery key, the nodes have different ones, and nothing shows which
//! is the newer. So the leader wraps to that of every member, and raises a cause until they agree.

use std::collections::BTreeMap;

use asterism_cluster_api::{Cause, CauseCode, NodeId};
use asterism_envelope::EnvelopeKey;

use super::objects::Snapshot;
use crate::context::Context;
use crate::metadata::Metadata;
use crate::peers::PeerTable;

/// The members whose recovery key is not the leader's, with theirs.
pub(super) type OtherKeys = BTreeMap<NodeId, EnvelopeKey>;

/// A member that is down keeps the key that it had in `snapshot`.
pub(super) fn collect_other_keys(
    context: &Context,
    peers: &PeerTable,
    metadata: &Metadata,
    snapshot: Option<&Snapshot>,
) -> OtherKeys {
    let find_key = |node: NodeId| {
        let ping = peers.get_ping(node, context.now_ms());
        match ping.and_then(|(ping, _)| ping.report.as_ref()) {
            Some(report) => report.health.recovery_public_key,
            None => (snapshot?.other_keys.get(&node).copied()).or(snapshot?.recovery_public_key),
        }
    };
    (metadata.members.keys().copied())
        .filter(|&node| metadata.supports_v6() && node != context.node_id)
        .filter_map(|node| Some((node, find_key(node)?)))
        .filter(|&(_, key)| Some(key) != context.config.recovery_public_key)
        .collect()
}

pub(super) fn find_key_cause(other_keys: &OtherKeys) -> Option<Cause> {
    let nodes = Vec::from_iter(other_keys.keys().map(|node| node.0));
    (!nodes.is_empty()).then(|| {
        let message = format!(
            "The nodes {nodes:?} have another cluster.recovery_public_key than the metadata's \
             leader, so each of those keys opens the report log"
        );
        Cause::new(CauseCode::RecoveryKeysDiffer, message)
    })
}
