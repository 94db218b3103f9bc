//! The result files on this node: queries, repair and removal.
//!
//! A file's name holds the SHA-256 of its content, and the metadata holds the digest that a
//! majority wrote. So a node serves only a file that matches the committed close.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use asterism_cluster_api::{Cause, CauseCode, NodeId, Unavailable};
use asterism_protocol::Epoch;
use asterism_shard::{ResultFile, ShardQuery};
use asterism_storage::StorageError;
use rand::seq::IteratorRandom;

use crate::context::{Context, Signal};
use crate::ids::RaftGroupId;
use crate::job::Task;
use crate::layout;
use crate::message::Caller;
use crate::metadata::{Metadata, Placement, ResultId};
use crate::metadata_sync::MetadataSync;
use crate::peers::PeerTable;
use crate::state_file::StateFile;

const MAX_OPEN_FILE_COUNT: usize = 64;

#[derive(Default)]
pub(crate) struct ResultStore {
    stored: BTreeSet<ResultId>,
    new_results: BTreeSet<ResultId>,
    missing_results: BTreeSet<ResultId>,
    /// The files that were on the disk at the start, and that no replica has written since.
    found_results: BTreeSet<ResultId>,
    /// Those of them that the scrub has not read whole yet.
    unverified_results: BTreeSet<ResultId>,
    /// The files of replicas that were discarded before the close, unless a new one has written them too.
    discarded_results: BTreeSet<ResultId>,
    /// The stored files that belong on other nodes. An operator may have restored the last copy here.
    unassigned_results: BTreeSet<ResultId>,
    /// The files that were forgotten after a read error, which may be transient.
    unreadable_results: BTreeSet<ResultId>,
    /// The stored files whose digest is not the committed one. They are never served.
    diverged_results: BTreeSet<ResultId>,
    /// The peers whose last answer was that they have no copy of a missing file.
    refusals: BTreeSet<(ResultId, NodeId)>,
    /// The missing files of which the report log has proved to lack a part, or to have a damaged one.
    /// An unreadable part counts too, and has its error.
    unlogged_results: BTreeMap<ResultId, Option<String>>,
    open_files: VecDeque<(ResultId, Arc<ResultFile>)>,
}

/// Where a missing result file can come from.
pub(crate) enum ResultSource {
    /// A holder that is up has not refused.
    Reachable,
    /// Only holders that are down may have it.
    Unreachable,
    /// Every other holder has refused.
    Lost,
}

impl ResultStore {
    pub fn new(stored: BTreeSet<ResultId>) -> Self {
        Self {
            found_results: stored.clone(),
            unverified_results: stored.clone(),
            stored,
            ..Self::default()
        }
    }

    pub fn contains(&self, result: &ResultId) -> bool {
        self.stored.contains(result)
    }

    pub fn iterate_stored(&self) -> impl Iterator<Item = ResultId> {
        self.stored.iter().copied()
    }

    /// The files that [`Self::record_verification`] restores once the scrub has read them whole.
    pub fn unreadable_results(&self) -> &BTreeSet<ResultId> {
        &self.unreadable_results
    }

    /// The stored files of epochs that are not closed yet, and those restored from a lost close.
    pub fn new_results(&self) -> &BTreeSet<ResultId> {
        &self.new_results
    }

    /// The files that this node is assigned but lacks.
    pub fn missing_results(&self) -> &BTreeSet<ResultId> {
        &self.missing_results
    }

    pub fn add_result(
        &mut self,
        context: &mut Context,
        state: &mut StateFile,
        sync: &MetadataSync,
        result: ResultId,
    ) {
        if let Some(metadata) = sync.metadata() {
            let computed_results = &mut state.current.computed_results;
            computed_results.retain(|own| self.stored.contains(own));
            computed_results.insert(result);
            // This excludes each download, which has the committed digest.
            computed_results.retain(|&own| metadata.get_result(get_group(own)) != Some(own));
            state.request_save();
        }
        self.unreadable_results.remove(&result);
        self.stored.insert(result);
        self.found_results.remove(&result);
        self.discarded_results.remove(&result);
        self.reconcile_results(context, state, sync);
    }

    /// Takes a file that the scrub has read whole.
    pub fn record_verification(
        &mut self,
        context: &mut Context,
        state: &StateFile,
        sync: &MetadataSync,
        result: ResultId,
    ) {
        if self.unreadable_results.remove(&result) {
            // No replica has written it, so it stays a found or a discarded file.
            self.stored.insert(result);
            self.reconcile_results(context, state, sync);
        } else if self.unverified_results.remove(&result)
            && (sync.metadata()).is_some_and(|metadata| metadata.has_lost_close(result.epoch))
        {
            self.reconcile_results(context, state, sync);
        }
    }

    /// Must follow each removal of a replica.
    pub fn record_replica_removal(
        &mut self,
        state: &mut StateFile,
        sync: &MetadataSync,
        group: RaftGroupId,
    ) {
        if sync
            .metadata()
            .is_none_or(|metadata| metadata.is_live(group))
        {
            let results = self.stored.iter().filter(|&&own| get_group(own) == group);
            self.discarded_results.extend(results);
            (state.current.computed_results).retain(|&own| get_group(own) != group);
        }
    }

    /// Compares the stored files with the metadata, and removes those that nobody needs.
    pub fn reconcile_results(
        &mut self,
        context: &mut Context,
        state: &StateFile,
        sync: &MetadataSync,
    ) {
        let Some(metadata) = sync.metadata() else {
            return;
        };
        let node_id = context.node_id;
        self.unreadable_results
            .retain(|&result| metadata.get_placement(get_group(result)).is_some());
        let obsolete = self
            .iterate_stored()
            .filter(|&result| self.is_obsolete(state, metadata, result));
        let obsolete: Vec<_> = obsolete.collect();
        for &result in &obsolete {
            self.remove_result(context, state, result);
        }
        let is_unassigned = |&result: &ResultId| {
            let group = get_group(result);
            metadata.get_result(group) == Some(result)
                && (metadata.get_placement(group)).is_some_and(|holders| !holders.contains(node_id))
        };
        self.unassigned_results = self.iterate_stored().filter(is_unassigned).collect();
        let placements = metadata.iterate_placements();
        self.missing_results = placements
            .filter(|(_, placement)| placement.replicas.contains(&node_id))
            .filter_map(|(group, _)| metadata.get_result(group))
            .filter(|result| !self.stored.contains(result))
            .collect();
        assert!(
            obsolete
                .iter()
                .all(|result| !self.missing_results.contains(result)),
            "a result file is to be removed, but is assigned to this node"
        );
        let diverged = self.iterate_stored().filter(|&result| {
            let expected = metadata.get_result(get_group(result));
            expected.is_some_and(|expected| expected != result)
                && !self.is_restored(metadata, result)
                && !metadata.is_result_replaced(&result)
                && !self.is_from_lost_log(state, metadata, result)
        });
        let diverged: BTreeSet<_> = diverged.collect();
        for result in diverged.difference(&self.diverged_results) {
            tracing::error!(
                path = %layout::get_result_path(result).display(),
                "this replica's result differs from the one that a majority wrote"
            );
        }
        self.diverged_results = diverged;
        self.refusals
            .retain(|(result, _)| self.missing_results.contains(result));
        (self.unlogged_results).retain(|result, _| self.missing_results.contains(result));
        // A backup may be damaged, and the intact files of an epoch take effect together.
        let unverified_epochs =
            BTreeSet::from_iter(self.unverified_results.iter().map(|result| result.epoch));
        let is_new = |&result: &ResultId| match self.is_restored(metadata, result) {
            true => {
                metadata.may_restore_result(&result) && !unverified_epochs.contains(&result.epoch)
            }
            // Any other file of a rebuilt epoch may be from an earlier generation.
            false => {
                metadata.is_live(get_group(result))
                    && (metadata.epochs[&result.epoch].generation == 0
                        || state.current.computed_results.contains(&result))
            }
        };
        self.new_results = self.iterate_stored().filter(is_new).collect();
    }

    /// Returns whether `result` may be from a close that a recovery has lost.
    fn is_restored(&self, metadata: &Metadata, result: ResultId) -> bool {
        self.found_results.contains(&result) && metadata.has_lost_close(result.epoch)
    }

    /// Returns whether `result` may count reports that its shard has lost since, so that another
    /// digest is expected.
    fn is_from_lost_log(&self, state: &StateFile, metadata: &Metadata, result: ResultId) -> bool {
        (self.found_results.contains(&result) || self.discarded_results.contains(&result))
            && !state.current.computed_results.contains(&result)
            && (metadata.epochs.get(&result.epoch)).is_some_and(|record| {
                let mut incidents = metadata.iterate_open_incidents();
                record.has_lost_reports
                    || record.is_incomplete
                    || record.generation > 0
                    // A fork can replace a shard's close without losing an acknowledged report.
                    || incidents.any(|cause| cause.has_code(CauseCode::OldDiskVoted))
            })
            && !metadata.has_undecodable_data(result.epoch)
    }

    fn is_obsolete(&self, state: &StateFile, metadata: &Metadata, result: ResultId) -> bool {
        let (node_id, group) = (state.current.node_id, get_group(result));
        match (metadata.get_placement(group), metadata.get_result(group)) {
            (None, _) => result.epoch < metadata.expired_below,
            _ if self.is_restored(metadata, result) || metadata.is_result_replaced(&result) => {
                false
            }
            (Some(placement), Some(expected)) if expected != result => {
                // The file is the only evidence until the incident is committed.
                (metadata.has_incident(&create_divergence_cause(node_id, result.epoch))
                    || self.is_from_lost_log(state, metadata, result))
                    && (self.contains(&expected) || !placement.contains(node_id))
            }
            (Some(_), _) => false,
        }
    }

    /// Returns the metadata version whose assigned files this node has, or 0 if it lacks one.
    pub fn get_complete_version(&self, sync: &MetadataSync) -> u64 {
        u64::from(self.missing_results.is_empty()) * sync.get_version()
    }

    /// Removes each unassigned file that all of its assigned nodes have.
    pub fn remove_unassigned_results(
        &mut self,
        context: &mut Context,
        state: &StateFile,
        sync: &MetadataSync,
        peers: &PeerTable,
    ) {
        let now_ms = context.now_ms();
        let is_replicated = |&result: &ResultId| {
            let metadata = sync.metadata();
            let placement = metadata.and_then(|metadata| metadata.get_placement(get_group(result)));
            placement.is_some_and(|placement| {
                placement.replicas.iter().all(|&node| {
                    (peers.get_ping(node, now_ms))
                        .is_some_and(|(ping, _)| ping.complete_results_version >= placement.version)
                })
            })
        };
        for result in Vec::from_iter(self.unassigned_results.extract_if(.., is_replicated)) {
            self.remove_result(context, state, result);
        }
    }

    fn remove_result(&mut self, context: &mut Context, state: &StateFile, result: ResultId) {
        self.forget_result(result);
        self.discarded_results.remove(&result);
        let is_closed = state.current.tombstone.contains(result.epoch);
        context.start_job(Task::RemoveResult { result, is_closed });
    }

    pub fn list_divergence_causes(&self, node_id: NodeId) -> impl Iterator<Item = Cause> {
        let results = self.diverged_results.iter();
        results.map(move |result| create_divergence_cause(node_id, result.epoch))
    }

    /// Returns whether the file was stored.
    fn forget_result(&mut self, result: ResultId) -> bool {
        self.open_files.retain(|(other, _)| *other != result);
        self.unverified_results.remove(&result);
        self.stored.remove(&result)
    }

    /// Forgets a damaged file, so that it is downloaded or written again, and returns true then.
    /// The file stays until its replacement overwrites it, since it may be the last copy.
    pub fn handle_error(
        &mut self,
        context: &mut Context,
        state: &StateFile,
        sync: &MetadataSync,
        result: ResultId,
        error: StorageError,
    ) -> bool {
        let is_unreadable = error.get_unreadable_range().is_some();
        if !error.is_corrupt() && !is_unreadable {
            context.send_signal(Signal::IoFailed(error));
            return false;
        }
        let was_stored = self.forget_result(result);
        if was_stored {
            tracing::error!(%error, "a result file is damaged; copying it from a peer");
            context.counters.repair_count += 1;
            self.unreadable_results
                .extend(is_unreadable.then_some(result));
            self.reconcile_results(context, state, sync);
        }
        was_stored
    }

    pub fn start_query(
        &self,
        context: &mut Context,
        caller: Caller,
        result: ResultId,
        query: ShardQuery,
    ) -> Result<(), Unavailable> {
        if !self.contains(&result) {
            return Err(Unavailable::ResultMissing);
        }
        assert!(
            !self.diverged_results.contains(&result),
            "a result file of {} is to be served, but lacks the committed digest",
            get_group(result)
        );
        let open_file = self.open_files.iter().find(|(other, _)| *other == result);
        let file = open_file.map(|(_, file)| file.clone());
        context.start_job(Task::QueryResult(caller, result, file, query));
        Ok(())
    }

    /// Keeps the file of a finished query open for the next one.
    pub fn cache_file(&mut self, result: ResultId, file: Arc<ResultFile>) {
        self.open_files.retain(|(other, _)| *other != result);
        if self.contains(&result) {
            self.open_files.push_front((result, file));
            self.open_files.truncate(MAX_OPEN_FILE_COUNT);
        }
    }
}

/// The sources of missing files.
impl ResultStore {
    /// Returns false if `source` had refused before.
    pub fn record_refusal(&mut self, result: ResultId, source: NodeId) -> bool {
        self.refusals.insert((result, source))
    }

    pub fn record_unlogged_result(&mut self, result: ResultId, read_error: Option<String>) {
        self.unlogged_results.insert(result, read_error);
    }

    pub fn list_unlogged_results(&self) -> BTreeSet<ResultId> {
        self.unlogged_results.keys().copied().collect()
    }

    pub fn list_unreadable_causes(&self) -> impl Iterator<Item = Cause> {
        self.unlogged_results.iter().filter_map(|(result, error)| {
            let message = format!(
                "The store fails to return a part of a result file that the nodes lack, while it \
                 answers other requests. The error is {}",
                error.as_ref()?
            );
            Some(Cause::new(CauseCode::ReportLogUnreadable, message).with_epochs([result.epoch]))
        })
    }

    pub fn forget_refusal(&mut self, result: ResultId, source: NodeId) {
        self.refusals.remove(&(result, source));
    }

    pub fn find_source(
        &self,
        context: &Context,
        peers: &PeerTable,
        result: ResultId,
        placement: &Placement,
    ) -> ResultSource {
        let holders = placement.replicas.iter().chain(&placement.retiring);
        let log = context.has_report_log.then_some(&context.node_id);
        let mut candidates = (holders.filter(|&&node| node != context.node_id).chain(log))
            .filter(|&&node| !self.refusals.contains(&(result, node)));
        if candidates.clone().next().is_none() {
            ResultSource::Lost
        } else if candidates.any(|&node| peers.is_up(node, context.now_ms())) {
            ResultSource::Reachable
        } else {
            ResultSource::Unreachable
        }
    }

    /// Selects at random, so that no file or holder that keeps failing blocks the others. Holders
    /// that have refused are asked again only when nothing else is left, and so are the other
    /// nodes, on which an operator may have restored the file. This node stands for the report log.
    pub fn select_download(
        &self,
        context: &mut Context,
        sync: &MetadataSync,
        peers: &PeerTable,
    ) -> Option<(ResultId, NodeId)> {
        let (metadata, now_ms) = (sync.metadata()?, context.now_ms());
        let downloads = self.missing_results.iter().flat_map(|&result| {
            let members = metadata.members.keys();
            members.map(move |&node| (result, node))
        });
        let is_likely = |&(result, node): &(ResultId, NodeId)| {
            let placement = metadata.get_placement(get_group(result));
            placement.is_some_and(|placement| placement.contains(node))
                && !self.refusals.contains(&(result, node))
        };
        let (likely, unlikely): (Vec<_>, Vec<_>) = downloads
            .filter(|&(_, node)| {
                peers.get_ping(node, now_ms).is_some()
                    || node == context.node_id && context.has_report_log
            })
            .partition(is_likely);
        let candidates = if likely.is_empty() { unlikely } else { likely };
        candidates.into_iter().choose(&mut context.rng)
    }
}

fn get_group(result: ResultId) -> RaftGroupId {
    RaftGroupId::Shard(result.epoch, result.shard)
}

fn create_divergence_cause(node_id: NodeId, epoch: Epoch) -> Cause {
    let message = "A replica computed other results than the majority, so counts that it \
        served before the close may have been wrong";
    Cause::new(CauseCode::ResultDiverged, message)
        .with_nodes([node_id])
        .with_epochs([epoch])
}
