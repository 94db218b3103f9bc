//! Reports the disk's versions to the witnesses, and decides from their verdicts whether it is current.
//!
//! Any start may be from a snapshot. So a relay vouches for nothing until its disk is *verified*: the
//! witnesses have no version that it lacks, or intact neighbors have restored whatever it may have lost.
//!
//! The record names the witnesses that a start must ask. A snapshot may name an earlier set, so a change
//! needs the quorums of both sets, until both have a version from after it.

use std::collections::{BTreeMap, BTreeSet};

use asterism_envelope::WitnessDirective;
use asterism_witness::{Verdict, VersionReport};

use super::context::Context;
use super::quorums::{Evidence, MAX_GROUP_SIZE, is_listed, iterate_groups};
use super::versions;
use crate::data::record::Record;
use crate::{Action, WitnessId};

const CALL_TIMEOUT_MS: i64 = 2000;
const MAX_CALLS_PER_WITNESS: usize = 4;
/// The interval of the reports to a witness that fails, or is not in the set.
const PROBE_INTERVAL_MS: i64 = 500;
/// A silent replica leaves the set after this time, so that a start does not wait for it.
const REPLICA_TIMEOUT_MS: i64 = 30_000;
/// The same for a collector, while another one answers. It may have left `gateway_urls`.
const NODE_TIMEOUT_MS: i64 = 600_000;

#[derive(Default)]
pub(crate) struct Witnesses {
    /// Whether the disk has every confirmed upload that it has held under its ID, or the neighbors have.
    pub is_verified: bool,
    /// The version that the start has loaded.
    loaded_version: u64,
    start_ms: i64,
    /// The latest directive, with the replicas and the CAs of all nodes. Their configurations can differ.
    directive: Option<WitnessDirective>,
    /// The last directive of each node.
    node_directives: BTreeMap<u16, WitnessDirective>,
    /// The collectors that have sent this process a directive, and the replicas.
    contacts: BTreeMap<WitnessId, Contact>,
    calls: BTreeMap<u64, Call>,
    /// The first version whose durable record has the old and the new set.
    change_version: Option<u64>,
}

#[derive(Default)]
struct Contact {
    stored_version: u64,
    /// Whether it has known the disk since before the start. `None` until it has answered.
    has_earlier_version: Option<bool>,
    answered_ms: Option<i64>,
    is_failing: bool,
    next_probe_ms: i64,
}

struct Call {
    witness: WitnessId,
    version: u64,
    sent_ms: i64,
}

impl Witnesses {
    pub fn new(record: &Record, loaded_version: u64, start_ms: i64) -> Self {
        let replicas = (record.witnesses.sets.iter().flatten())
            .filter(|id| matches!(id, WitnessId::Replica(_)));
        Self {
            loaded_version,
            start_ms,
            contacts: (replicas.map(|id| (id.clone(), Contact::default()))).collect(),
            ..Self::default()
        }
    }

    /// A new disk ID declares that anything may be lost, so it needs no verification.
    pub fn discard_verdicts(&mut self) {
        (self.is_verified, self.change_version) = (true, None);
        self.calls.clear();
        (self.contacts.values_mut()).for_each(|contact| contact.stored_version = 0);
    }
}

/// Applies the part of a directive of the spool's own cluster. An outdated one only shows its sender.
pub(super) fn handle_directive(
    context: &mut Context,
    directive: WitnessDirective,
    is_latest: bool,
) {
    let witnesses = &mut context.witnesses;
    let sender = WitnessId::Node(directive.node_id);
    witnesses.contacts.entry(sender).or_default();
    let node_ids = match &witnesses.directive {
        _ if is_latest => directive.node_ids.clone(),
        Some(latest) => latest.node_ids.clone(),
        None => return,
    };
    witnesses
        .node_directives
        .insert(directive.node_id, directive);
    (witnesses.node_directives).retain(|id, _| node_ids.contains(id));
    let directives = witnesses.node_directives.values();
    let urls = directives.clone().flat_map(|each| &each.replica_urls);
    let certificates = directives.filter_map(|each| each.replica_ca_certificate.as_deref());
    let certificates = String::from_iter(BTreeSet::from_iter(certificates));
    let directive = WitnessDirective {
        node_id: 0,
        node_ids,
        replica_urls: BTreeSet::from_iter(urls).into_iter().cloned().collect(),
        replica_ca_certificate: Some(certificates).filter(|text| !text.is_empty()),
    };
    (witnesses.contacts).retain(|id, _| is_listed(&directive, id));
    for url in directive.replica_urls.iter().take(2 * MAX_GROUP_SIZE) {
        (witnesses.contacts.entry(WitnessId::Replica(url.clone()))).or_default();
    }
    if !directive.replica_urls.is_empty() {
        (context.record.witnesses.replica_ca_certificate)
            .clone_from(&directive.replica_ca_certificate);
    }
    witnesses.directive = Some(directive);
}

/// Sends the last saved version to each witness that is due.
pub(super) fn send_reports(context: &mut Context) {
    let (now_ms, version) = (context.now_ms(), context.versions.saved_version);
    let Witnesses {
        contacts, calls, ..
    } = &mut context.witnesses;
    for (_, call) in calls.extract_if(.., |_, call| now_ms - call.sent_ms >= CALL_TIMEOUT_MS) {
        (contacts.entry(call.witness)).and_modify(|contact| contact.is_failing = true);
    }
    let mut due_ids = Vec::new();
    for (id, contact) in contacts {
        let call_count = calls.values().filter(|call| call.witness == *id).count();
        let is_in_set = (context.record.witnesses.sets.iter()).any(|set| set.contains(id));
        let has_news = is_in_set && !contact.is_failing && version > contact.stored_version;
        if call_count < MAX_CALLS_PER_WITNESS && (has_news || now_ms >= contact.next_probe_ms) {
            contact.next_probe_ms = now_ms + PROBE_INTERVAL_MS;
            due_ids.push(id.clone());
        }
    }
    for witness in due_ids {
        send_report(context, witness, version);
    }
}

fn send_report(context: &mut Context, witness: WitnessId, version: u64) {
    let (id, record) = (context.allocate_action_id(), &context.record);
    // A collector authenticates the relay, and must find the disk even if a snapshot predates its key.
    let (key, ca_certificate) = match witness {
        WitnessId::Node(_) => (u128::from(record.disk.disk_id).to_le_bytes(), None),
        WitnessId::Replica(_) => (
            record.witnesses.replica_key,
            record.witnesses.replica_ca_certificate.clone(),
        ),
    };
    let report = VersionReport {
        key,
        version,
        history: record.witnesses.history.clone(),
    };
    let call = Call {
        witness: witness.clone(),
        version,
        sent_ms: context.now_ms(),
    };
    context.witnesses.calls.insert(id, call);
    context.actions.push_back(Action::CallWitness {
        id,
        witness,
        ca_certificate,
        report,
    });
}

/// Applies the end of the call `id`. `saved_record` is the last durable one.
pub(super) fn handle_verdict(
    context: &mut Context,
    saved_record: &Record,
    id: u64,
    verdict: Option<Verdict>,
) {
    let (now_ms, witnesses) = (context.now_ms(), &mut context.witnesses);
    let Some(call) = witnesses.calls.remove(&id) else {
        return;
    };
    let Some(contact) = witnesses.contacts.get_mut(&call.witness) else {
        return;
    };
    contact.is_failing = verdict.is_none();
    match verdict {
        None => {}
        Some(Verdict::Conflict) => context.handle_old_copy(),
        Some(Verdict::Accepted { first_version }) => {
            let last_version = context.record.witnesses.copied_version;
            let last_version = last_version.unwrap_or(witnesses.loaded_version);
            contact.has_earlier_version =
                Some(first_version.is_some_and(|version| version <= last_version));
            contact.stored_version = contact.stored_version.max(call.version);
            contact.answered_ms = Some(now_ms);
            update_quorum(context, saved_record);
            verify_disk(context);
        }
    }
}

fn update_quorum(context: &mut Context, saved_record: &Record) {
    let (witnesses, sets) = (&context.witnesses, &context.record.witnesses.sets);
    let get_version = |id: &_| (witnesses.contacts.get(id)).map_or(0, |each| each.stored_version);
    let saved_sets = &saved_record.witnesses.sets;
    // A set whose witnesses are all removed can only be replaced.
    let versions = sets.iter().chain(saved_sets).filter_map(|set| {
        let groups = iterate_groups(set, witnesses.directive.as_ref());
        (groups.map(|group| group.find_majority_version(get_version))).max()
    });
    let version = versions.min().filter(|_| !saved_sets.is_empty());
    if let Some(version) = version.filter(|&each| each > context.versions.witnessed_version) {
        versions::record_quorum(context, version);
    }
}

/// Verifies the disk if the answers of the witnesses or of the neighbors suffice.
pub(super) fn verify_disk(context: &mut Context) {
    if context.witnesses.is_verified {
        return;
    }
    let evidence = weigh_verdicts(context);
    if is_restored_by_neighbors(context) || evidence == Evidence::Complete {
        (
            context.witnesses.is_verified,
            context.record.witnesses.copied_version,
        ) = (true, None);
    } else if evidence == Evidence::Lost && context.record.witnesses.copied_version.is_some() {
        tracing::error!("the spool is a copy, and too few witnesses can show that it is current");
        context.replace_disk_id();
    } else {
        // Nothing suggests a rollback, and no further answer will come.
        context.witnesses.is_verified = evidence == Evidence::Lost;
    }
}

fn weigh_verdicts(context: &Context) -> Evidence {
    let (witnesses, sets) = (&context.witnesses, &context.record.witnesses.sets);
    // A disk without a set has confirmed nothing since its upgrade, unless it is a snapshot from before.
    let mut contacts = witnesses.contacts.iter();
    if sets.is_empty()
        && !contacts
            .any(|(id, each)| matches!(id, WitnessId::Node(_)) && each.answered_ms.is_some())
    {
        return Evidence::Pending;
    }
    let groups = (sets.iter()).flat_map(|set| iterate_groups(set, witnesses.directive.as_ref()));
    let evidence = groups
        .map(|group| group.weigh_answers(|id| witnesses.contacts.get(id)?.has_earlier_version));
    evidence.min().unwrap_or(Evidence::Lost)
}

/// Each upload has a second copy on a neighbor. Only a directive shows who those are.
fn is_restored_by_neighbors(context: &Context) -> bool {
    let mut neighbors = context.peers.iterate_neighbors();
    (context.directive.as_ref()).is_some_and(|directive| directive.removed_peers.is_empty())
        && !context.peers.neighbors().is_empty()
        && neighbors.all(|peer| peer.intact_instance_id == Some(context.instance_id))
}

/// Notes whether `version`, whose save starts now, is the first that has a change of the set.
pub(super) fn record_version_start(context: &mut Context, saved_record: &Record, version: u64) {
    let sets = &context.record.witnesses.sets;
    if sets.len() > 1 && *sets == saved_record.witnesses.sets {
        context.witnesses.change_version.get_or_insert(version);
    }
}

/// Ends or starts a change of the set. Returns whether the sets have changed.
pub(super) fn update_sets(context: &mut Context) -> bool {
    // A witness that leaves the set is not asked again, so it must have nothing more to show.
    if !context.witnesses.is_verified {
        return false;
    }
    context.record.witnesses.history.drop_old_starts();
    let (set, sets) = (
        select_witnesses(context),
        &mut context.record.witnesses.sets,
    );
    let witnessed_version = context.versions.witnessed_version;
    let witnesses = &mut context.witnesses;
    let is_removed = |set| {
        iterate_groups(set, witnesses.directive.as_ref())
            .next()
            .is_none()
    };
    if set.is_empty() {
        return false;
    } else if sets.iter().all(is_removed) {
        (*sets, witnesses.change_version) = (vec![set], None);
    } else if (witnesses
        .change_version
        .take_if(|each| *each <= witnessed_version))
    .is_some()
    {
        sets.remove(0);
    } else if sets.len() == 1 && sets[0] != set {
        sets.push(set);
    } else {
        return false;
    }
    true
}

/// Returns the set that the relay should have, or an empty one before a directive.
fn select_witnesses(context: &Context) -> BTreeSet<WitnessId> {
    let (witnesses, sets) = (&context.witnesses, &context.record.witnesses.sets);
    let Some(directive) = &witnesses.directive else {
        return BTreeSet::new();
    };
    let has_answered = |id: &WitnessId, timeout_ms| {
        let answered_ms = witnesses.contacts.get(id).and_then(|each| each.answered_ms);
        let is_in_set = sets.iter().any(|set| set.contains(id));
        (answered_ms.or(is_in_set.then_some(witnesses.start_ms)))
            .is_some_and(|time_ms| context.now_ms() - time_ms < timeout_ms)
    };
    let nodes = directive.node_ids.iter().copied().map(WitnessId::Node);
    let node_timeout_ms = match nodes.clone().any(|id| has_answered(&id, CALL_TIMEOUT_MS)) {
        true => NODE_TIMEOUT_MS,
        false => i64::MAX,
    };
    let nodes = nodes.filter(|id| has_answered(id, node_timeout_ms));
    let replicas = (directive.replica_urls.iter().cloned()).map(WitnessId::Replica);
    let replicas = replicas.filter(|id| has_answered(id, REPLICA_TIMEOUT_MS));
    let mut set = BTreeSet::from_iter(nodes.take(MAX_GROUP_SIZE));
    // The first set has a collector, because a snapshot from before it cannot find the replicas' versions.
    if !set.is_empty() {
        set.extend(replicas.take(MAX_GROUP_SIZE));
    }
    set
}
