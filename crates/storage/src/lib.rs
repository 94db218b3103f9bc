//! The storage primitives under every persistent component.
//!
//! Everything here is synchronous and uses no thread, clock or operating-system randomness, so the
//! production code runs unchanged on a `MemoryDisk` in a deterministic simulation.
//!
//! There are two file formats. Small files that are replaced as a whole use [`write_atomic`].
//! Immutable files use [`BlockWriter`], and a [`FileSet`] ties their lifetime to checkpoints.

mod atomic_file;
mod block_file;
mod descriptor_budget;
mod disk;
mod erasure;
mod error;
mod file_lock;
mod file_set;
mod format_version;
mod hash_index;
mod memory_budget;
#[cfg(feature = "testing")]
mod memory_disk;
#[cfg(target_os = "linux")]
mod mount_identity;
mod os_disk;
#[cfg(target_os = "linux")]
mod overwrite_in_place;
mod prefetch;
mod spill_vec;

pub use atomic_file::{read_atomic, write_atomic};
pub use block_file::{BlockReader, BlockWriter, PAGE_PAYLOAD_BYTES};
pub use descriptor_budget::DescriptorPermit;
pub use disk::{DIRECT_IO_ALIGNMENT_BYTES, Disk, File, FileStatus};
pub use erasure::{check_erasure, erase_file};
pub use error::{Result, StorageError};
pub use file_lock::FileLock;
pub use file_set::{FileId, FileSet};
pub use format_version::{FormatVersion, since_v2, since_v3, since_v4, since_v5, since_v6};
pub use hash_index::HashIndex;
pub use memory_budget::{MemoryAccount, MemoryBudget};
#[cfg(feature = "testing")]
pub use memory_disk::MemoryDisk;
pub use os_disk::OsDisk;
pub use prefetch::{prefetch_cache_line, prefetch_value};
pub use spill_vec::SpillVec;
