//! Decides whether the disk counts as old when the only neighbor that could show it has lost its own.
//!
//! Any start may be from a snapshot. If only one neighbor was running, it has the only copies of the
//! later uploads. It stays in `Record::unwitnessed_versions` until it answers with the same disk, or
//! until it or a collector knows the version of that start.
//!
//! A third server misses the uploads of a time without contact, so its version is no proof. The relay
//! therefore does not drain the epochs of a start while a neighbor that may have such uploads is only down.

use std::collections::{BTreeMap, BTreeSet};

use asterism_envelope::DiskVersion;
use asterism_protocol::Epoch;

use super::context::Context;
use super::peers::Peer;
use crate::data::record::Record;
use crate::message::PollResponse;

const WITNESS_TIMEOUT_MS: i64 = 3000;
/// A disk gets one version per second. A collector that knows only an earlier one had lost contact.
const MAX_COLLECTOR_VERSION_LAG: u64 = 3;

/// A start that the first directive has yet to classify.
pub(crate) struct UncheckedStart {
    version: u64,
    /// The known peers that have not answered with the same disk, or as witnesses.
    pending_names: BTreeSet<String>,
    peer_disks: BTreeMap<String, DiskVersion>,
    /// The neighbors that ran until this start.
    running_names: BTreeSet<String>,
    /// The outage IDs that the disk had at the start, or has created since.
    pub known_outage_ids: BTreeSet<u32>,
}

/// Lists the outage IDs in `record` and in its last directive.
pub(crate) fn list_outage_ids(record: &Record) -> BTreeSet<u32> {
    let memberships = record.membership.iter();
    let committed_ids = memberships.flat_map(|membership| membership.outage_ids.values());
    BTreeSet::from_iter(committed_ids.chain(record.outage_ids.values()).copied())
}

pub(crate) fn record_start(context: &mut Context, known_outage_ids: BTreeSet<u32>) {
    let Context { record, peers, .. } = context;
    let names = peers.iterate_neighbors().map(|peer| peer.name.clone());
    let running_names =
        BTreeSet::from_iter(names.filter(|name| !record.outage_ids.contains_key(name)));
    for name in &running_names {
        record.unrestored_peers.entry(name.clone()).or_default();
    }
    context.unchecked_start = Some(UncheckedStart {
        running_names,
        version: record.disk.version,
        pending_names: record.peer_disks.keys().cloned().collect(),
        peer_disks: record.peer_disks.clone(),
        known_outage_ids,
    });
    require_witness(context, &context.record.outage_ids.clone());
}

/// Returns whether a neighbor may have the only copy of uploads that a rollback has removed here.
/// `is_selected` selects their epochs.
pub(crate) fn may_lack_copies(context: &Context, is_selected: impl Fn(Epoch) -> bool) -> bool {
    let mut epochs = context.record.unrestored_peers.values().flatten();
    context.unchecked_start.is_some() || epochs.any(|&epoch| is_selected(epoch))
}

/// The uploads that a rollback has removed precede the start, so its first directive has their epochs.
fn record_unrestored_epochs(context: &mut Context) {
    let (record, Some(start)) = (&mut context.record, &context.unchecked_start) else {
        return;
    };
    let unwitnessed =
        (record.unwitnessed_versions.iter()).filter(|&(_, &version)| version == start.version);
    let unwitnessed_names = BTreeSet::from_iter(unwitnessed.map(|(name, _)| name));
    for &name in &unwitnessed_names {
        record.unrestored_peers.entry(name.clone()).or_default();
    }
    for (name, epochs) in &mut record.unrestored_peers {
        // An earlier process may have stopped before its first directive.
        if epochs.is_empty()
            || start.running_names.contains(name)
            || unwitnessed_names.contains(name)
        {
            epochs.extend(record.epochs.keys());
        }
    }
}

/// Requires a witness of the start if exactly one neighbor is not in `outage_ids`.
fn require_witness(context: &mut Context, outage_ids: &BTreeMap<String, u32>) {
    let Context { record, peers, .. } = context;
    let names = peers.iterate_neighbors().map(|peer| &peer.name);
    let mut names = names.filter(|&name| !outage_ids.contains_key(name));
    if let (Some(start), Some(name), None) = (&context.unchecked_start, names.next(), names.next())
    {
        // Among several neighbors, an unknown one may only have joined recently.
        let is_only_neighbor_unknown = !record.is_synchronized
            && peers.neighbors().len() == 1
            && !record.peer_disks.contains_key(name);
        if start.pending_names.contains(name) || is_only_neighbor_unknown {
            (record.unwitnessed_versions.entry(name.clone())).or_insert(start.version);
        }
    }
}

/// Applies a directive whose membership is in the record, and whose collector has seen `known_disk`
/// and saved `checked_version`.
pub(crate) fn handle_directive(
    context: &mut Context,
    known_disk: Option<DiskVersion>,
    checked_version: u64,
) {
    let Some(membership) = context.record.membership.clone() else {
        return;
    };
    // An unknown ID can be later than a snapshot, which an outdated `checked_version` does not show.
    let has_unknown_outage = context.unchecked_start.as_ref().is_some_and(|start| {
        (membership.outage_ids.values()).any(|id| !start.known_outage_ids.contains(id))
    });
    if has_unknown_outage || checked_version == 0 {
        require_witness(context, &membership.outage_ids);
    }
    if !context.record.is_synchronized {
        let mut outage_ids = context.record.outage_ids.clone();
        outage_ids.retain(|_, _| membership.peers.len() > 1);
        require_witness(context, &outage_ids);
    }
    record_unrestored_epochs(context);
    context.unchecked_start = None;
    (context.record.unrestored_peers).retain(|name, _| membership.peers.contains(name));
    let disk_id = context.record.disk.disk_id;
    let directive = context.directive.as_ref();
    (context.record.unwitnessed_versions).retain(|name, &mut version| {
        let disk = DiskVersion { disk_id, version };
        // A neighbor that has left without force has delivered its files, or handed them over.
        (membership.peers.contains(name)
            || directive.is_none_or(|each| each.removed_peers.contains(name)))
            && !is_witness(known_disk, disk, MAX_COLLECTOR_VERSION_LAG)
    });
}

/// A required witness that this disk has never met counts as unchanged if it answers with its entry
/// in `intact_disk_ids`, because that disk has every copy that they have shared.
pub(crate) fn adopt_unknown_disks(context: &mut Context, intact_disk_ids: BTreeMap<String, u64>) {
    let record = &mut context.record;
    for (name, disk_id) in intact_disk_ids {
        if record.unwitnessed_versions.contains_key(&name) {
            (record.peer_disks.entry(name)).or_insert(DiskVersion {
                disk_id,
                version: 0,
            });
        }
    }
}

/// Applies what the neighbor at `peer_index` has answered about its own disk and this relay's.
pub(crate) fn handle_response(context: &mut Context, peer_index: usize, response: &PollResponse) {
    let (record, name) = (&mut context.record, &context.peers[peer_index].name);
    let (disk_id, peer_disk) = (record.disk.disk_id, response.status.disk);
    let known_disk = record.peer_disks.get(name).copied();
    // By now this disk may have passed the version that the neighbor knows, so only its files can tell.
    if response.replicated_instance_id == Some(context.instance_id) {
        record.unrestored_peers.remove(name);
    }
    let is_confirmed = |version| {
        known_disk.is_some_and(|disk| disk.disk_id == peer_disk.disk_id)
            || is_witness(
                response.sender_disk,
                DiskVersion { disk_id, version },
                u64::MAX,
            )
    };
    (record.unwitnessed_versions).retain(|other, version| other != name || !is_confirmed(*version));
    let mut is_pending = record.unwitnessed_versions.contains_key(name);
    if let Some(start) = &mut context.unchecked_start {
        if is_confirmed(start.version) {
            start.pending_names.remove(name);
        }
        is_pending |= start.pending_names.contains(name);
    }
    // A further start must still see that a pending neighbor has another disk.
    if !is_pending && !known_disk.is_some_and(|disk| disk.is_after(peer_disk)) {
        record.peer_disks.insert(name.clone(), peer_disk);
    }
}

/// Whoever knows a version at most `max_lag` before `disk` would have seen a later one too.
fn is_witness(known_disk: Option<DiskVersion>, disk: DiskVersion, max_lag: u64) -> bool {
    let versions = disk.version.saturating_sub(max_lag).max(1)..=disk.version;
    known_disk
        .is_some_and(|known| known.disk_id == disk.disk_id && versions.contains(&known.version))
}

/// Returns false if a peer or a collector that learned `version` would then count as a witness.
pub(crate) fn may_publish_version(context: &Context, version: u64) -> bool {
    let start_versions = context.unchecked_start.iter().map(|start| &start.version);
    (start_versions.chain(context.record.unwitnessed_versions.values()))
        .all(|&unwitnessed_version| unwitnessed_version < version)
}

/// Returns true while a new version would replace the one by which a collector can be a witness. Any
/// other neighbor that is reachable takes copies, so it needs new versions.
pub(crate) fn awaits_collectors(context: &Context) -> bool {
    let is_pending = |name| {
        context.record.unwitnessed_versions.contains_key(name)
            || (context.unchecked_start.iter()).any(|start| start.pending_names.contains(name))
    };
    let peers = &context.peers;
    !have_collectors_answered(context)
        && peers.iterate_neighbors().any(|peer| is_pending(&peer.name))
        && (peers.iterate_neighbors()).all(|peer| is_pending(&peer.name) || !peer.is_reachable())
}

/// Returns whether `peer` has lost its disk, and no collector has checked this one since the start.
/// If `peer` counted as restored by then, the cluster would see two separate losses.
pub(crate) fn delays_restoration(context: &Context, peer: &Peer) -> bool {
    let start = context.unchecked_start.as_ref();
    (start.and_then(|start| start.peer_disks.get(&peer.name)))
        .is_some_and(|disk| disk.disk_id != peer.status.disk.disk_id)
}

fn have_collectors_answered(context: &Context) -> bool {
    (context.lease).is_some_and(|lease| lease.renewed_ms - lease.start_ms >= WITNESS_TIMEOUT_MS)
}

/// Returns whether the only neighbor that could witness a start has returned with another disk, or
/// was removed by force.
pub(crate) fn lacks_witness(context: &Context) -> bool {
    let Context { record, peers, .. } = context;
    let mut removed_names = context
        .directive
        .iter()
        .flat_map(|each| &each.removed_peers);
    removed_names.any(|name| record.unwitnessed_versions.contains_key(name))
        || peers.iterate_neighbors().any(|peer| {
            let known_id = record.peer_disks.get(&peer.name).map(|disk| disk.disk_id);
            record.unwitnessed_versions.contains_key(&peer.name)
                && peer.status.is_ready
                && known_id != Some(peer.status.disk.disk_id)
        })
}

/// Counts such a disk as old once every running collector has had the time to answer.
pub(crate) fn check_witnesses(context: &mut Context) {
    if lacks_witness(context) && have_collectors_answered(context) {
        tracing::error!("no peer or collector can show that the spool is not an old copy");
        context.replace_disk_id();
    }
}
