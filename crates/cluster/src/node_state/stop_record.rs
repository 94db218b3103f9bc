//! Shows that a disk has everything that its last run has acknowledged.
//!
//! The record follows the run's last message, and names its start. The node state names the latest
//! start before any replica runs, so a later run invalidates the record without removing it.

use std::path::Path;

use asterism_storage::{Disk, Result};

use super::NodeState;
use crate::layout::STOP_RECORD_FILE;
use crate::stored::{read_value, write_value};

const FILE_VERSION: u32 = 1;

pub(crate) fn write_stop_record(disk: &dyn Disk, boot_id: u64) -> Result<()> {
    write_value(disk, Path::new(STOP_RECORD_FILE), FILE_VERSION, &boot_id)
}

/// Returns whether the run that has saved `state` has ended in order. A damaged record shows nothing.
pub(crate) fn has_stop_record(disk: &dyn Disk, state: &NodeState) -> bool {
    let record = read_value::<u64>(disk, Path::new(STOP_RECORD_FILE), FILE_VERSION);
    let mut own_disks = state.peer_disks.get(&state.node_id).into_iter().flatten();
    matches!(record, Ok(Some(boot_id)) if own_disks.any(|own| own.boot_id == boot_id))
}
