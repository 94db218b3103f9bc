//! Tells a bad sector in a replica's file from an outage of the volume, by repeating the failed read.
//!
//! An outage may affect every node at once. So a replica is given up only while its group has a
//! majority on disks that report no failure.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::PathBuf;

use asterism_cluster_api::{ClusterStatus, NodeId};
use asterism_storage::StorageError;

use crate::calls::Continuation;
use crate::context::Context;
use crate::disk_monitor::DiskMonitor;
use crate::ids::{RaftGroupId, ReplicaId};
use crate::job::Task;
use crate::message::Request;
use crate::state_file::StateFile;
use crate::tuning::{READ_RETRY_COUNT, READ_RETRY_DELAY_MS};

#[derive(Default)]
pub(crate) struct ReadProber {
    probes: BTreeMap<(RaftGroupId, ReplicaId), Probe>,
}

struct Probe {
    path: PathBuf,
    range: Range<u64>,
    failure_count: u32,
    /// `None` while a read is in progress.
    due_ms: Option<u64>,
}

impl ReadProber {
    /// Starts to repeat the read of `error`, if that has failed with `EIO`.
    pub fn record_error(&mut self, group: RaftGroupId, id: ReplicaId, error: &StorageError) {
        if let Some((path, range)) = error.get_unreadable_range() {
            self.probes.entry((group, id)).or_insert_with(|| Probe {
                path: path.into(),
                range,
                failure_count: 0,
                due_ms: Some(0),
            });
        }
    }

    pub fn handle_tick(&mut self, context: &mut Context, state: &StateFile) {
        self.probes
            .retain(|&(group, id), _| state.current.has_replica(group, id));
        let now_ms = context.now_ms();
        for (&(group, id), probe) in &mut self.probes {
            if probe.due_ms.take_if(|due_ms| now_ms >= *due_ms).is_some() {
                let (path, range) = (probe.path.clone(), probe.range.clone());
                context.start_job(Task::ProbeRead(group, id, path, range));
            }
        }
    }

    /// Requests a status for [`Self::confirm_damage`] once the reads have failed for long enough.
    pub fn finish_read(
        &mut self,
        context: &mut Context,
        disk: &mut DiskMonitor,
        (group, id): (RaftGroupId, ReplicaId),
        is_unreadable: bool,
    ) {
        let Some(probe) = self.probes.get_mut(&(group, id)).filter(|_| is_unreadable) else {
            self.probes.remove(&(group, id));
            return;
        };
        disk.record_failure(context.now_ms());
        probe.failure_count += 1;
        probe.due_ms = Some(context.now_ms() + READ_RETRY_DELAY_MS);
        if probe.failure_count > READ_RETRY_COUNT {
            let continuation = Continuation::UnreadableReplica(group, id);
            context.call_with_retries(Request::ReadStatus, continuation);
        }
    }

    /// Returns the damage of the replica, if it is still unreadable and `status` permits its rebuild.
    pub fn confirm_damage(
        &self,
        node_id: NodeId,
        (group, id): (RaftGroupId, ReplicaId),
        status: &ClusterStatus,
    ) -> Option<StorageError> {
        let probe = self.probes.get(&(group, id))?;
        let group_status = match group {
            RaftGroupId::Metadata => &status.metadata,
            RaftGroupId::Shard(epoch, shard) => {
                let entry = status.epochs.iter().find(|entry| entry.epoch == epoch)?;
                entry.shards.get(usize::from(shard.0))?
            }
        };
        let own_count = i32::from(group_status.healthy_replicas.contains(&node_id));
        (probe.failure_count > READ_RETRY_COUNT
            && group_status.tolerated_failure_count >= own_count)
            .then(|| StorageError::corrupt(&probe.path, "every read fails with EIO"))
    }
}
