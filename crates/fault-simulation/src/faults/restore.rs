//! Data directories that are copied, and put back later or at once.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::path::Path;

use asterism_cluster_api::NodeId;
use asterism_report_log::{ObjectHeader, ObjectId, decode_header};
use asterism_storage::{Disk, MemoryDisk};
use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};

use crate::simulation::Simulation;

/// Exceeds the age of a status, so that `check-stop` sees the effect of the previous operation.
const OPERATION_INTERVAL_MS: u64 = 1000;

/// What the file system shows of a restore.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum RestoreMethod {
    /// New inodes.
    FileCopy,
    /// A new mount.
    BlockSnapshot,
    /// Nothing.
    MountedSnapshot,
}

/// The restore of an old copy, after which no node that is up has seen the disk's later state.
#[derive(Clone, Debug)]
pub(crate) struct Restore {
    pub node: NodeId,
    pub method: RestoreMethod,
    /// The nodes that are down from before the copy until the restore.
    pub lagging_nodes: Vec<NodeId>,
    /// The time from the copy to the restore.
    pub age_ms: u64,
    /// How long after the restore all other nodes start.
    pub witness_delay_ms: u64,
}

/// What an operator does to the disk of one node.
#[derive(Clone, Copy, Debug)]
pub(crate) enum DiskOperation {
    Copy(RestoreMethod),
    Erase,
    /// Puts back the node's last copy, or an empty disk if it has none.
    Restore,
}

impl Simulation {
    pub fn inject_restore(&mut self, restore: Restore) {
        for &id in &restore.lagging_nodes {
            self.inject_crash(id, restore.age_ms + 100);
        }
        let disk = self.copy_disk(restore.node, restore.method);
        self.schedule_step(restore.node, restore.age_ms, move |simulation| {
            let mut witnesses: Vec<_> = simulation.hosts.keys().copied().collect();
            witnesses.retain(|id| *id != restore.node && !restore.lagging_nodes.contains(id));
            for id in witnesses {
                simulation.inject_crash(id, 100 + restore.witness_delay_ms);
            }
            simulation.replace_disk(restore.node, disk, 100);
            // Every collector has stopped, so their common cache must not keep the rows of a lost branch.
            simulation.workload.revealed_keys.clear();
        });
    }

    pub(super) fn inject_unwitnessed_restore(&mut self, id: NodeId, duration_ms: u64) {
        let others = self.hosts.iter();
        let others = others.filter(|&(&other, host)| other != id && host.is_storage);
        let lagging_count = self.scenario.get_minority_size();
        let restore = Restore {
            node: id,
            method: *[
                RestoreMethod::FileCopy,
                RestoreMethod::BlockSnapshot,
                RestoreMethod::MountedSnapshot,
            ]
            .choose(&mut self.rng)
            .expect("the list is not empty"),
            lagging_nodes: (others.map(|(&other, _)| other)).sample(&mut self.rng, lagging_count),
            age_ms: *[100, 500, 2000, 6000]
                .choose(&mut self.rng)
                .expect("the list is not empty"),
            witness_delay_ms: duration_ms.min(12_000),
        };
        let mut witnesses = Vec::from_iter(self.hosts.keys().copied());
        witnesses.retain(|other| !restore.lagging_nodes.contains(other));
        self.permit_fork_without_logged_position(id, witnesses, restore.age_ms);
        self.inject_restore(restore);
    }

    /// A copy of node `id` that is taken now and restored after `age_ms` votes if the report log has no
    /// position that it lacks. Only then may `witnesses` discard their replicas, as they do in
    /// `known_issue_disk_that_lacks_only_the_last_objects_votes`.
    pub(super) fn permit_fork_without_logged_position(
        &mut self,
        id: NodeId,
        witnesses: Vec<NodeId>,
        age_ms: u64,
    ) {
        let earlier_ids =
            BTreeSet::from_iter(self.iterate_report_headers().map(|header| header.id));
        let paths = self.hosts[&id].disk.list_files(Path::new("epochs"));
        let paths = paths.expect("listing never fails");
        self.schedule_event(age_ms, move |simulation| {
            let headers = simulation.iterate_report_headers();
            let headers = BTreeMap::from_iter(headers.map(|header| (header.id, header)));
            let has_replica = |epoch, shard| {
                let (directory, name) = (format!("epochs/{epoch}"), format!("/shard-{shard}-"));
                let mut paths = paths.iter().filter(|path| path.starts_with(&directory));
                simulation.scenario.replication_factor.is_none()
                    || paths.any(|path| path.to_string_lossy().contains(&name))
            };
            let has_later_position = headers.values().any(|header| {
                let ids = (0..header.id.sequence).rev().map(|sequence| ObjectId {
                    sequence,
                    ..header.id
                });
                let later_ids = ids.take_while(|id| !earlier_ids.contains(id));
                let is_committed = |header: &ObjectHeader, sequence| {
                    !(header.summary.uncommitted.iter()).any(|range| range.contains(&sequence))
                };
                // A position is later than the copy if it has advanced together with later objects only.
                let previous = later_ids.clone().next().and_then(|id| headers.get(&id));
                previous.is_some_and(|previous| {
                    let mut new_commits = (0..header.id.sequence)
                        .filter(|&own| is_committed(header, own) && !is_committed(previous, own));
                    let earlier_positions = Vec::from_iter(previous.summary.iterate_positions());
                    new_commits.all(|own| later_ids.clone().any(|id| id.sequence == own))
                        && header.summary.iterate_positions().any(|entry| {
                            !earlier_positions.contains(&entry)
                                && has_replica(header.id.epoch, entry.0)
                        })
                })
            });
            if simulation.scenario.has_report_log && !has_later_position {
                simulation.faults.damaged_nodes.extend(witnesses);
                simulation.faults.may_have_forked = true;
            }
        });
    }

    /// Omits the objects of revealed secrets, which have no metrics.
    fn iterate_report_headers(&self) -> impl Iterator<Item = ObjectHeader> {
        (self.store.memory.objects.iter())
            .filter_map(|(key, object)| decode_header(ObjectId::parse_key(key)?, object).ok())
            .filter(|header| header.metric_count > 0)
    }

    /// Copies the directory of a stopped node to another volume, which loses nothing.
    pub fn inject_moved_directory(&mut self, id: NodeId, duration_ms: u64) {
        self.inject_crash(id, duration_ms);
        self.hosts[&id].disk.renew_inodes();
    }

    /// Copies, erases and restores the disks of four nodes. Each phase has its own random order.
    pub fn inject_disk_sequence(&mut self, _: NodeId, _: u64) {
        let mut nodes = self.hosts.keys().copied().sample(&mut self.rng, 4);
        let mut operations = VecDeque::new();
        for (operation, probability) in [
            (DiskOperation::Copy(RestoreMethod::FileCopy), 1.0),
            (DiskOperation::Erase, 0.2),
            (DiskOperation::Copy(RestoreMethod::BlockSnapshot), 0.3),
            (DiskOperation::Erase, 0.95),
            (DiskOperation::Restore, 0.8),
            (DiskOperation::Restore, 0.2),
        ] {
            nodes.shuffle(&mut self.rng);
            let selected = nodes.iter().filter(|_| self.rng.random_bool(probability));
            operations.extend(selected.map(|&id| (id, operation)));
        }
        self.run_disk_operations(operations, BTreeMap::new());
    }

    /// Runs each of `operations` in turn, as soon as `check-stop` approves its node.
    pub fn run_disk_operations(
        &mut self,
        mut operations: VecDeque<(NodeId, DiskOperation)>,
        mut copies: BTreeMap<NodeId, MemoryDisk>,
    ) {
        self.faults.is_replacing = !operations.is_empty();
        let Some((id, operation)) = operations.pop_front() else {
            return;
        };
        self.check_stop(id, move |simulation| {
            tracing::warn!(%id, ?operation, "operating on a disk");
            match (operation, copies.get(&id)) {
                (DiskOperation::Copy(method), _) => {
                    copies.insert(id, simulation.copy_disk(id, method));
                }
                (DiskOperation::Restore, Some(copy)) => {
                    simulation.replace_disk(id, copy.create_deep_copy(), 100)
                }
                _ => simulation.inject_empty_disk(id, 100),
            }
            simulation.schedule_event(OPERATION_INTERVAL_MS, |simulation| {
                simulation.run_disk_operations(operations, copies)
            });
        });
    }

    pub fn copy_disk(&self, id: NodeId, method: RestoreMethod) -> MemoryDisk {
        let disk = self.hosts[&id].disk.create_deep_copy();
        match method {
            RestoreMethod::FileCopy => disk.renew_inodes(),
            RestoreMethod::BlockSnapshot => disk.remount(),
            RestoreMethod::MountedSnapshot => {}
        }
        disk
    }
}
