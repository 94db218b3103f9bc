//! The versions of the relays' disks, which show a rollback even after all collectors have restarted.
//!
//! They prove only that a disk is old, never that it is current: the relays also confirm uploads
//! while this node is down.

use std::collections::VecDeque;
use std::path::Path;

use asterism_envelope::{DiskVersion, RelaySync};
use asterism_storage::{Disk, Result};

use crate::context::Context;
use crate::job::Task;
use crate::layout::RELAY_VERSIONS_FILE;
use crate::stored::{read_value, write_value};
use crate::time::Interval;

const FILE_VERSION: u32 = 1;
const SAVE_INTERVAL_MS: u64 = 1000;
const MAX_DISK_COUNT: usize = 256;

#[derive(Default)]
pub(crate) struct RelayVersions {
    /// Ordered by the time of their last change.
    disks: VecDeque<DiskVersion>,
    has_changed: bool,
    is_saving: bool,
    has_save_failed: bool,
    save_interval: Interval,
}

impl RelayVersions {
    /// A damaged file counts as empty, because the other collectors have the same versions.
    pub fn read_file(disk: &dyn Disk) -> Self {
        let disks = read_value(disk, Path::new(RELAY_VERSIONS_FILE), FILE_VERSION)
            .inspect_err(|error| tracing::warn!(%error, "cannot read the relays' disk versions"));
        Self {
            disks: disks.ok().flatten().unwrap_or_default(),
            ..Self::default()
        }
    }

    pub fn write_file(disk: &dyn Disk, disks: &VecDeque<DiskVersion>) -> Result<()> {
        write_value(disk, Path::new(RELAY_VERSIONS_FILE), FILE_VERSION, disks)
    }

    /// Returns 0 for an unknown `disk_id`.
    pub fn get_version(&self, disk_id: u64) -> u64 {
        let disk = self.disks.iter().find(|disk| disk.disk_id == disk_id);
        disk.map_or(0, |disk| disk.version)
    }

    pub fn record_sync(&mut self, sync: &RelaySync) {
        let (disk_id, version) = (sync.spool.disk_id, sync.checked_disk_version);
        if version > self.get_version(disk_id) {
            self.disks.retain(|disk| disk.disk_id != disk_id);
            self.disks.push_back(DiskVersion { disk_id, version });
            if self.disks.len() > MAX_DISK_COUNT {
                self.disks.pop_front();
            }
            self.has_changed = true;
        }
    }

    pub fn handle_tick(&mut self, context: &mut Context) {
        if self.has_changed
            && !self.is_saving
            && (self.save_interval).poll_due(context.now_ms(), SAVE_INTERVAL_MS)
        {
            (self.has_changed, self.is_saving) = (false, true);
            context.start_job(Task::SaveRelayVersions(self.disks.clone()));
        }
    }

    pub fn finish_save(&mut self, result: Result<()>) {
        if let (Err(error), false) = (&result, self.has_save_failed) {
            tracing::warn!(%error, "cannot save the relays' disk versions; the write is retried");
        }
        (self.is_saving, self.has_save_failed) = (false, result.is_err());
        self.has_changed |= self.has_save_failed;
    }
}
