//! Disks that fail, fill up, or lose data.

use std::path::Path;

use asterism_cluster_api::NodeId;
use asterism_storage::MemoryDisk;
use rand::RngExt;
use rand::seq::SliceRandom;

use crate::simulation::{Host, Simulation};

impl Simulation {
    /// Loses power in the middle of a job.
    pub(super) fn inject_torn_write(&mut self, id: NodeId, duration_ms: u64) {
        self.hosts[&id]
            .disk
            .set_operation_limit(Some(self.rng.random_range(0..40)));
        self.schedule_step(id, 300, move |simulation| {
            simulation.inject_power_loss(id, duration_ms)
        });
    }

    /// Fails writes briefly and repeatedly, each time from the middle of a job.
    pub(super) fn inject_failed_writes(&mut self, id: NodeId, duration_ms: u64) {
        self.hosts[&id]
            .disk
            .set_operation_limit(Some(self.rng.random_range(0..60)));
        self.schedule_step(id, 200, move |simulation| {
            simulation.hosts[&id].disk.set_operation_limit(None)
        });
        if let Some(remaining_ms) = duration_ms.checked_sub(1500) {
            self.schedule_step(id, 1500, move |simulation| {
                simulation.inject_failed_writes(id, remaining_ms)
            });
        }
    }

    pub fn inject_failed_fsync(&mut self, id: NodeId, duration_ms: u64) {
        self.hosts[&id].disk.set_sync_failure(true);
        self.schedule_step(id, duration_ms, move |simulation| {
            simulation.hosts[&id].disk.set_sync_failure(false)
        });
    }

    pub(super) fn inject_slow_disk(&mut self, id: NodeId, duration_ms: u64) {
        self.get_host_mut(id).job_duration_ms = 600;
        self.schedule_step(id, duration_ms, move |simulation| {
            simulation.get_host_mut(id).job_duration_ms = Host::JOB_DURATION_MS
        });
    }

    pub fn inject_full_disk(&mut self, id: NodeId, duration_ms: u64) {
        let disk = &self.hosts[&id].disk;
        disk.set_capacity(Some(disk.get_used_bytes()));
        self.schedule_step(id, duration_ms, move |simulation| {
            simulation.hosts[&id].disk.set_capacity(None)
        });
    }

    pub fn inject_empty_disk(&mut self, id: NodeId, duration_ms: u64) {
        let disk = MemoryDisk::new(self.rng.random());
        self.replace_disk(id, disk, duration_ms);
    }

    /// Restores a copy in the worst position: the nodes that have the later entries are down, and
    /// the restored node would complete a majority of nodes that lack them.
    pub(super) fn inject_old_disk(&mut self, id: NodeId, duration_ms: u64) {
        let age_ms = duration_ms.min(6000);
        let others = self
            .hosts
            .iter()
            .filter(|&(&other, host)| other != id && host.is_storage);
        let mut current: Vec<_> = others.map(|(&other, _)| other).collect();
        current.shuffle(&mut self.rng);
        current.truncate(2 * self.scenario.get_minority_size());
        for lagging in current.split_off(current.len() / 2) {
            self.network
                .lagging_until_ms
                .insert(lagging, self.now_ms + age_ms);
        }
        let disk = self.hosts[&id].disk.create_deep_copy();
        // A lagging node learns the log positions from pings, and can miss those of a younger copy. If
        // that lacks only the report log's last objects, it votes, and the current nodes rebuild.
        if age_ms < 1000 {
            disk.remount();
            self.permit_fork_without_logged_position(id, current.clone(), age_ms);
        }
        self.schedule_step(id, age_ms, move |simulation| {
            current
                .into_iter()
                .for_each(|other| simulation.inject_crash(other, 8000));
            simulation.replace_disk(id, disk, 100);
        });
    }

    pub(super) fn inject_flipped_bits(&mut self, id: NodeId, duration_ms: u64) {
        self.faults.has_hidden_damage = true;
        self.record_damage(id);
        for _ in 0..self.rng.random_range(1..4) {
            let path = self.hosts[&id].disk.flip_random_bit(Path::new(""));
            tracing::warn!(?path, "flipped a bit");
        }
        if self.rng.random() {
            self.inject_crash(id, duration_ms);
        }
    }

    pub fn replace_disk(&mut self, id: NodeId, disk: MemoryDisk, duration_ms: u64) {
        self.inject_crash(id, duration_ms);
        self.record_damage(id);
        let now_ms = self.now_ms;
        let host = self.get_host_mut(id);
        (host.disk, host.disk_replaced_ms) = (disk, Some(now_ms));
        host.deleted_epochs.clear();
        host.observed_epochs.clear();
    }
}
