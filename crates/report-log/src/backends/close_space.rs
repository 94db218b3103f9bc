//! Keeps a part of a directory's volume free of reports.
//!
//! Only a close deletes reports, and it must first write snapshots, a marker, secrets and results.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use crate::object::decode_header;
use crate::stream::{ObjectId, format_log_prefix};

/// The reserve is the volume's size divided by this. At the default threshold, an epoch's results are
/// far smaller than that part of its reports.
const RESERVE_DIVISOR: u64 = 16;
const MAX_RESERVE_BYTES: u64 = 1 << 30;

/// The size and the free space of a volume.
pub(super) struct VolumeSpace {
    total_bytes: u64,
    free_bytes: u64,
}

impl VolumeSpace {
    /// Measures the volume of `file`. Returns `None` if the file system does not tell, or if the node's
    /// data is on it too. `disk_reserve_mib` then keeps the space, and a drain may use part of that.
    pub fn measure_volume(file: &File, data_device: Option<u64>) -> Option<Self> {
        if Some(file.metadata().ok()?.dev()) == data_device {
            return None;
        }
        let statistics = rustix::fs::fstatvfs(file).ok()?;
        Some(Self {
            total_bytes: statistics.f_blocks.saturating_mul(statistics.f_frsize),
            free_bytes: statistics.f_bavail.saturating_mul(statistics.f_frsize),
        })
    }

    /// Fails if `content`, which is already written, has reports and has taken a part of the reserve.
    /// A check before the write would let concurrent writers pass together.
    pub fn check_object(&self, root: &Path, key: &str, content: &[u8]) -> io::Result<()> {
        let reserve_bytes = (self.total_bytes / RESERVE_DIVISOR).min(MAX_RESERVE_BYTES);
        let id = ObjectId::parse_key(key).filter(|_| self.free_bytes < reserve_bytes);
        let has_reports =
            |&id: &ObjectId| decode_header(id, content).is_ok_and(|own| own.intake_size.is_some());
        let Some(id) = id.filter(has_reports) else {
            return Ok(());
        };
        // The close of an epoch that has ended waits for the relays' last reports.
        let has_ended = root.join(format_log_prefix(id.epoch.next())).exists();
        if has_ended && self.free_bytes >= reserve_bytes / 2 || root.join(key).exists() {
            return Ok(());
        }
        let message = format!(
            "the volume is full: {} bytes are free, and reports must leave {reserve_bytes} for the close",
            self.free_bytes
        );
        Err(io::Error::new(ErrorKind::StorageFull, message))
    }
}

#[cfg(test)]
mod tests {
    use asterism_protocol::Epoch;

    use super::*;
    use crate::{MaskedSize, ObjectHeader, StreamId, StreamSummary, UnsealedObject};

    #[test]
    fn volume_of_the_data_directory_has_no_second_reserve() {
        let file = tempfile::tempfile().unwrap();
        let device = file.metadata().unwrap().dev();
        assert!(VolumeSpace::measure_volume(&file, Some(device)).is_none());
        assert!(VolumeSpace::measure_volume(&file, Some(!device)).is_some());
    }

    #[test]
    fn reports_leave_the_reserve_to_the_close_and_half_of_it_to_an_ended_epoch() {
        let root = tempfile::tempdir().unwrap();
        std::fs::create_dir_all(root.path().join("epochs/8/log")).unwrap();
        let is_admitted = |epoch, has_reports: bool, free_mib: u64| {
            let id = ObjectId {
                epoch: Epoch::new(epoch),
                stream: StreamId(1),
                sequence: 0,
            };
            let header = ObjectHeader {
                id,
                metric_count: has_reports.into(),
                summary: StreamSummary::new(0),
                intake_size: has_reports.then(|| MaskedSize::new(id, &[0; 32], 1)),
            };
            let object = UnsealedObject {
                header,
                epoch_key: [0; 32],
                batches: Vec::new(),
            };
            let space = VolumeSpace {
                total_bytes: 160 << 20,
                free_bytes: free_mib << 20,
            };
            assert!(
                space
                    .check_object(root.path(), "closes/0000000007", b"")
                    .is_ok()
            );
            (space.check_object(root.path(), &id.format_key(), &object.seal())).is_ok()
        };
        assert_eq!(
            [10, 9].map(|free_mib| is_admitted(8, true, free_mib)),
            [true, false]
        );
        assert_eq!(
            [5, 4].map(|free_mib| is_admitted(7, true, free_mib)),
            [true, false]
        );
        assert!(is_admitted(8, false, 0), "secrets are refused");
    }
}
