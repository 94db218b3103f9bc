//! Reads and prepares a data directory. This blocks, and ends before the node takes any event.
//!
//! The replicas of a damaged log lose their identities here, and rejoin as learners. A file that stays
//! unreadable counts as damaged.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use asterism_cluster_api::{ClusterConfig, Genesis, NodeId};
use asterism_protocol::Epoch;
use asterism_storage::{Disk, StorageError};
use rand::RngExt;

use crate::checkpoint::Checkpoint;
use crate::context::Context;
use crate::ids::{DiskId, LogId, RaftGroupId, ReplicaId};
use crate::inventory::{Inventory, list_children};
use crate::job::{BacklogFiles, write_initial_metadata};
use crate::layout;
use crate::log::{
    LogSummary, RecoveredLogs, SYNC_MARKER_FILE, SharedLog, recover_log, replace_damaged_log,
};
use crate::message::RollbackRisk;
use crate::metadata::{Metadata, ResultId};
use crate::metadata_copy::MetadataCopy;
use crate::node_state::{NodeState, ReplicaRecord, has_stop_record, update_origin};
use crate::stored::WithPath;
use crate::tuning::{READ_RETRY_COUNT, READ_RETRY_DELAY_MS, Tuning};

/// The environment of a [`crate::Node`].
pub struct NodeOptions {
    /// The node's number.
    pub node_id: NodeId,
    /// The operator's settings.
    pub config: ClusterConfig,
    /// Internal limits.
    pub tuning: Tuning,
    /// The data directory. The driver passes the same one to [`crate::execute_job`].
    pub disk: Arc<dyn Disk>,
    /// Whether the driver has a store for [`crate::Action::CallStore`].
    pub has_report_log: bool,
    /// Seeds every random choice. It must be secret and differ at each start.
    pub seed: [u8; 32],
    /// Blocks between the attempts to read a file at the start.
    pub sleep: fn(Duration),
}

/// Why a node cannot be initialized, started or kept running.
#[derive(Debug, thiserror::Error)]
pub enum NodeError {
    /// The initial state of the cluster is invalid.
    #[error("{0}")]
    InvalidGenesis(String),
    /// `init` found data.
    #[error("the data directory is not empty")]
    DirectoryNotEmpty,
    /// The data directory was moved between nodes.
    #[error("the data directory belongs to node {actual}, expected node {expected}")]
    WrongNode {
        /// The node in the data directory.
        actual: NodeId,
        /// The node in the configuration.
        expected: NodeId,
    },
    /// The data directory is from another run of `init`.
    #[error(
        "the data directory belongs to the cluster with the ID {actual}, but cluster.id is {expected}; \
         give the node its own data directory, or an empty one if the cluster is running"
    )]
    WrongCluster {
        /// The ID in the data directory.
        actual: String,
        /// The ID in the configuration.
        expected: String,
    },
    /// The data directory is unusable.
    #[error(transparent)]
    Storage(#[from] StorageError),
    /// The peer listener cannot start.
    #[error(transparent)]
    Transport(#[from] asterism_transport::TransportError),
    /// The operating system refused a thread.
    #[error("cannot start the node's thread: {0}")]
    Thread(#[source] std::io::Error),
    /// The node's thread panicked.
    #[error("the node stopped unexpectedly")]
    Stopped,
}

/// Prepares the empty disk of an initial node. Nothing else creates a voter on an empty disk.
pub fn initialize_disk(
    disk: Arc<dyn Disk>,
    node_id: NodeId,
    genesis: &Genesis,
) -> Result<(), NodeError> {
    let metadata = Metadata::from_genesis(genesis).map_err(NodeError::InvalidGenesis)?;
    let root = Path::new("");
    if !disk.list_files(root).with_path(root)?.is_empty() {
        return Err(NodeError::DirectoryNotEmpty);
    }
    let mut state = NodeState::new(genesis.id.clone(), node_id, DiskId::INITIAL);
    state.addresses = metadata.get_addresses();
    state.cluster_version = metadata.cluster_version;
    if metadata.placement.contains(node_id) {
        let id = ReplicaId::new_initial(node_id);
        let directory = layout::get_replica_directory(RaftGroupId::Metadata, state.disk_id, id);
        write_initial_metadata(disk.clone(), directory, metadata)?;
        state.replicas.insert(
            RaftGroupId::Metadata,
            ReplicaRecord {
                id,
                initial_voters: Vec::new(),
            },
        );
    }
    update_origin(&*disk, &mut state.rollback.origin, &[]);
    Ok(state.write_file(&*disk)?)
}

/// What a start has found in the data directory.
pub(crate) struct StoredNode {
    /// Random for each start.
    pub boot_id: u64,
    pub state: NodeState,
    /// True if the last run on these files has ended in order.
    pub has_stop_record: bool,
    pub metadata_copy: MetadataCopy,
    /// The epochs that have a directory.
    pub epochs: BTreeSet<Epoch>,
    pub results: BTreeSet<ResultId>,
    pub backlog: BacklogFiles,
    pub logs: BTreeMap<LogId, SharedLog>,
    pub recovered_logs: RecoveredLogs,
    /// The lengths of the report log's streams that the replicas name.
    pub stream_lengths: crate::rebuild::EpochLengths,
    pub log_summaries: BTreeMap<RaftGroupId, LogSummary>,
    pub available_bytes: u64,
    pub reserve_file_bytes: u64,
}

impl StoredNode {
    pub fn read_directory(
        disk: &dyn Disk,
        context: &mut Context,
        sleep: fn(Duration),
    ) -> Result<Self, NodeError> {
        for _ in 0..READ_RETRY_COUNT {
            match Self::read_files(disk, context, false) {
                Err(NodeError::Storage(error)) if error.get_unreadable_range().is_some() => {
                    tracing::error!(%error, "a file is unreadable; reading it again");
                    sleep(Duration::from_millis(READ_RETRY_DELAY_MS));
                }
                result => return result,
            }
        }
        Self::read_files(disk, context, true)
    }

    fn read_files(
        disk: &dyn Disk,
        context: &mut Context,
        is_last_attempt: bool,
    ) -> Result<Self, NodeError> {
        let inventory = Inventory::read_disk(disk)?;
        let is_readable = |path: &PathBuf| {
            let result = disk.open_file(path);
            result.is_ok_and(|file| file.read_at(0, &mut [0]).is_ok())
        };
        // An outage of the whole volume may end, and may affect the peers too.
        let is_damage = |error: &StorageError| {
            error.is_corrupt()
                || is_last_attempt
                    && error.get_unreadable_range().is_some()
                    && inventory.files.iter().any(is_readable)
        };
        inventory.isolate_strays(disk)?;
        let reserve_file = disk.open_file(Path::new(layout::RESERVE_FILE));
        let boot_id = context.rng.random();
        let state = read_state(disk, context, &is_damage)?;
        let mut stored = Self {
            boot_id,
            has_stop_record: has_stop_record(disk, &state),
            state,
            metadata_copy: MetadataCopy::read_files(disk, &is_damage)?,
            epochs: list_epochs(disk)?,
            results: list_results(disk, &inventory.files)?,
            backlog: BacklogFiles::read_directory(disk)?,
            logs: BTreeMap::new(),
            recovered_logs: RecoveredLogs::default(),
            log_summaries: BTreeMap::new(),
            stream_lengths: BTreeMap::new(),
            available_bytes: disk.get_available_bytes().unwrap_or(0),
            reserve_file_bytes: reserve_file.and_then(|file| file.get_size()).unwrap_or(0),
        };
        stored.recover_logs(disk, context, &is_damage)?;
        stored.inspect_disk(disk, context.has_report_log);
        Ok(stored)
    }

    fn recover_logs(
        &mut self,
        disk: &dyn Disk,
        context: &mut Context,
        is_damage: &dyn Fn(&StorageError) -> bool,
    ) -> Result<(), StorageError> {
        let (state, mut logs) = (&mut self.state, Vec::new());
        let epochs = state.replicas.keys().filter_map(|group| group.epoch());
        (self.epochs)
            .extend(epochs.filter(|&epoch| state.get_own_position(LogId::Epoch(epoch)) > 0));
        for &epoch in &self.epochs {
            if disk
                .open_file(&layout::get_closed_marker_path(epoch))
                .is_ok()
            {
                state.tombstone.insert(epoch);
            } else if !state.tombstone.contains(epoch) {
                logs.push(LogId::Epoch(epoch));
            }
        }
        // A copy of a running node may have a later state than logs. It waits for its witnesses.
        let risk = update_origin(
            disk,
            &mut state.rollback.origin.clone(),
            &list_changing_files(state),
        );
        let is_copy = risk.max(state.rollback.risk) == RollbackRisk::Copied;
        for log_id in logs.into_iter().chain([LogId::Metadata]) {
            let directory = layout::get_log_directory(log_id, state.disk_id);
            let segment_bytes = context.tuning.get_segment_bytes(log_id);
            let saved_position = state.get_own_position(log_id);
            let result = recover_log(
                disk,
                directory.clone(),
                segment_bytes,
                if is_copy { 0 } else { saved_position },
                &mut self.recovered_logs,
            );
            // Even in a copy, an empty log is destroyed. The peers would take that for a rollback
            // of the whole disk.
            let result = result.and_then(|log| {
                let mut replicas = self.recovered_logs.keys();
                if log.end_position() < saved_position
                    && replicas.all(|(group, _)| group.log_id() != log_id)
                {
                    let reason = format!("the log is empty, expected position {saved_position}");
                    return Err(StorageError::corrupt(&directory, reason));
                }
                Ok(log)
            });
            let log = match result {
                Err(error) if is_damage(&error) => {
                    tracing::error!(%error, "a log is damaged; rebuilding its replicas from peers");
                    context.counters.repair_count += 1;
                    // The identities must be gone before the evidence is.
                    state.replicas.retain(|group, _| group.log_id() != log_id);
                    (state.computed_results).retain(|result| LogId::Epoch(result.epoch) != log_id);
                    state.write_file(disk)?;
                    replace_damaged_log(
                        disk,
                        directory,
                        segment_bytes,
                        saved_position,
                        self.boot_id,
                    )?
                }
                result => result?,
            };
            self.logs.insert(log_id, log);
        }
        self.recovered_logs
            .retain(|&(group, id), _| state.has_replica(group, id));
        let mut has_lost_marker = false;
        for (&log_id, log) in &mut self.logs {
            let mut replicas = self.recovered_logs.keys();
            if !log.was_marker_invalid() || replicas.all(|(group, _)| group.log_id() != log_id) {
                continue;
            }
            // Without its marker, a log may lack the records since the last save of the node state.
            // One that has no saved position may never have had a marker, and needs one before its
            // position is saved. Otherwise the next start waits for the witnesses.
            if state.get_own_position(log_id) > 0 {
                has_lost_marker = true;
            } else if let Err(error) = log.create_marker(disk) {
                tracing::warn!(%error, "cannot create the sync marker of a new log");
            }
        }
        if has_lost_marker {
            tracing::warn!(
                "a log has no valid sync marker; the replicas catch up before they vote"
            );
            state.rollback.risk = state.rollback.risk.max(RollbackRisk::LostMarker);
        }
        // The replicas may acknowledge recovered records that no sync marker covers.
        let positions = self.logs.iter().map(|(&id, log)| (id, log.end_position()));
        state.record_own_positions(self.boot_id, positions.collect());
        Ok(())
    }

    /// Compares the data directory with its recorded origin. The logs must be recovered, and not
    /// written yet.
    fn inspect_disk(&mut self, disk: &dyn Disk, has_report_log: bool) {
        let state = &mut self.state;
        let changing_files = list_changing_files(state);
        for (&group, record) in &state.replicas {
            let log = self.recovered_logs.get(&(group, record.id));
            let mut summary = log.map(|log| log.summarize()).unwrap_or_default();
            // The start of the replica reports an unreadable manifest.
            let directory = layout::get_replica_directory(group, state.disk_id, record.id);
            let mut checkpoint = Checkpoint::new_initial(&record.initial_voters);
            if let Ok(Some(manifest)) = Checkpoint::read_manifest(disk, &directory) {
                checkpoint = manifest;
                summary.tail = summary.tail.max(checkpoint.get_tail());
                summary.commit_index = summary.commit_index.max(checkpoint.index);
            }
            if let Some(log) = log {
                let tail = checkpoint.get_tail();
                log.extend_history(&mut checkpoint.history, tail);
            }
            if let Some(epoch) = group.epoch() {
                let lengths = checkpoint.history.stream_lengths.iter();
                self.stream_lengths
                    .entry(epoch)
                    .or_default()
                    .extend(lengths);
            }
            summary.timelines = checkpoint.history.timelines;
            self.log_summaries.insert(group, summary);
        }

        let record = &mut state.rollback;
        let is_new_disk = record.origin.is_none() && state.disk_id != DiskId::INITIAL;
        let mut risk = update_origin(disk, &mut record.origin, &changing_files);
        // A rollback need not leave a trace. Without a report log, a first start that took that
        // into account would need every node.
        if state.clock.is_some() || has_report_log {
            risk = risk.max(RollbackRisk::Restarted);
        }
        if state.clock.is_none() {
            // No node has run on these files. A new disk has promised nothing. The files of `init`
            // may have replaced a later state, but a first start must not need every node.
            risk = match is_new_disk {
                true => RollbackRisk::None,
                false => risk.min(RollbackRisk::Restarted),
            };
        }
        record.risk = record.risk.max(risk);
        if record.risk == RollbackRisk::Copied {
            tracing::warn!("the data directory is a copy; its replicas catch up before they vote");
        }
    }
}

/// Lists the files that the node rewrites in every run.
fn list_changing_files(state: &NodeState) -> Vec<PathBuf> {
    let groups = state.replicas.keys();
    groups
        .map(|group| layout::get_log_directory(group.log_id(), state.disk_id))
        .map(|directory| directory.join(SYNC_MARKER_FILE))
        .chain([layout::NODE_STATE_FILE.into()])
        .collect()
}

fn read_state(
    disk: &dyn Disk,
    context: &mut Context,
    is_damage: &dyn Fn(&StorageError) -> bool,
) -> Result<NodeState, NodeError> {
    let node_id = context.node_id;
    match NodeState::read_file(disk) {
        Ok(Some(state)) if state.cluster_id != context.config.id => {
            let format_id = |id: Option<String>| id.unwrap_or_else(|| "none".into());
            Err(NodeError::WrongCluster {
                actual: format_id(state.cluster_id),
                expected: format_id(context.config.id.clone()),
            })
        }
        Ok(Some(state)) if state.node_id == node_id => Ok(state),
        Ok(Some(state)) => Err(NodeError::WrongNode {
            actual: state.node_id,
            expected: node_id,
        }),
        Err(error) if !is_damage(&error) => Err(error.into()),
        Ok(None) | Err(_) => {
            tracing::warn!(
                "the data directory is new, or its node state is damaged; joining with new replicas"
            );
            Ok(NodeState::new(
                context.config.id.clone(),
                node_id,
                DiskId::new_random(&mut context.rng),
            ))
        }
    }
}

fn list_epochs(disk: &dyn Disk) -> Result<BTreeSet<Epoch>, StorageError> {
    let directory = Path::new(layout::EPOCHS_DIRECTORY);
    let paths = list_children(disk, directory).with_path(directory)?;
    Ok(paths
        .iter()
        .filter_map(|path| path.file_name()?.to_str()?.parse().ok())
        .map(Epoch::new)
        .collect())
}

fn list_results(disk: &dyn Disk, paths: &[PathBuf]) -> Result<BTreeSet<ResultId>, StorageError> {
    let directory = Path::new(layout::RESULTS_DIRECTORY);
    let results = paths
        .iter()
        .filter_map(|path| layout::parse_result_path(path));
    let results: BTreeSet<_> = results.collect();
    // A crash may have come between a rename and the fsync of its directory.
    for epoch in BTreeSet::from_iter(results.iter().map(|result| result.epoch)) {
        disk.sync_directory(&layout::get_results_directory(epoch))
            .with_path(directory)?;
    }
    Ok(results)
}

#[cfg(test)]
mod tests {
    use asterism_storage::MemoryDisk;
    use raft::eraftpb::HardState;
    use rand::SeedableRng;
    use rand::rngs::StdRng;

    use super::*;
    use crate::log::{EntryKind, LogEntry, RaftLog};

    const NODE_ID: NodeId = NodeId(1);

    /// Reads `disk` and saves the node state, as a start does before its replicas run.
    fn start_node(disk: &MemoryDisk) -> StoredNode {
        let (config, rng) = (ClusterConfig::default(), StdRng::seed_from_u64(0));
        let mut context = Context::new(NODE_ID, config, Tuning::default(), rng);
        let stored = StoredNode::read_directory(disk, &mut context, |_| {}).unwrap();
        stored.state.write_file(disk).unwrap();
        stored
    }

    /// Returns the disk of a node that has crashed after the fsync of its first two records, before
    /// the creation of the marker, and the position of the second record.
    fn create_disk_without_marker() -> (MemoryDisk, u64) {
        let (disk, group) = (MemoryDisk::new(0), RaftGroupId::Metadata);
        let (id, initial_voters) = (ReplicaId::new_initial(NODE_ID), Vec::new());
        let mut state = NodeState::new(None, NODE_ID, DiskId::INITIAL);
        (state.replicas).insert(group, ReplicaRecord { id, initial_voters });
        update_origin(&disk, &mut state.rollback.origin, &[]);
        state.write_file(&disk).unwrap();

        let directory = layout::get_log_directory(LogId::Metadata, DiskId::INITIAL);
        let mut log = SharedLog::new(directory.clone(), u64::MAX);
        let mut entries = RaftLog::new(group, id);
        for index in [1, 2] {
            let entry = LogEntry {
                term: 1,
                kind: EntryKind::Command,
                data: "command".into(),
            };
            entries.append_entries(&mut log, &HardState::default(), &[entry.into_raft(index)]);
        }
        log.poll_write(0).unwrap().execute(&disk).unwrap();
        disk.remove_file(&directory.join(SYNC_MARKER_FILE)).unwrap();
        (disk, entries.get_entry(2).unwrap().position())
    }

    #[test]
    fn log_that_never_had_a_marker_is_no_risk_at_any_start() {
        let (disk, _) = create_disk_without_marker();
        for _ in 0..2 {
            assert_eq!(start_node(&disk).state.rollback.risk, RollbackRisk::None);
        }
    }

    #[test]
    fn damage_of_a_record_that_a_start_has_recovered_without_a_marker_is_detected() {
        let (disk, offset) = create_disk_without_marker();
        let (group, id) = (RaftGroupId::Metadata, ReplicaId::new_initial(NODE_ID));
        let state = start_node(&disk).state;
        assert!(state.has_replica(group, id));
        assert_eq!(state.rollback.risk, RollbackRisk::None);

        // The saved position must suffice, because the creation of the marker can fail.
        let directory = layout::get_log_directory(LogId::Metadata, DiskId::INITIAL);
        _ = disk.remove_file(&directory.join(SYNC_MARKER_FILE));
        let segment_path = &disk.list_files(&directory).unwrap()[0];
        disk.flip_bit(segment_path, 8 * offset).unwrap();
        assert!(!start_node(&disk).state.has_replica(group, id));
    }
}
