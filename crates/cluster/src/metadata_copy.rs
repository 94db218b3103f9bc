//! The durable copy of the last metadata that this node has adopted.
//!
//! Shards and result files are usable only with their epoch's record and the list of metrics. So the
//! copy is saved before the node state that records a replica, and a recovery continues from it if
//! every remaining replica of the metadata group is older. Nothing else reads it.
//! See `journal/epoch-unknown-to-the-survivor.md`.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;

use asterism_protocol::Epoch;
use asterism_storage::{Disk, Result, StorageError, read_atomic, write_atomic};

use crate::inventory::list_children;
use crate::layout::{METADATA_COPY_DIRECTORY, parse_hex_name};
use crate::metadata::Metadata;
use crate::stored::{WithPath, decode_replicated, encode_replicated};

const FILE_VERSION: u32 = 1;

/// The copy, and the epochs whose keys its current and removed files may contain.
#[derive(Default)]
pub(crate) struct MetadataCopy {
    metadata: Option<Arc<Metadata>>,
    /// The number of changes of `metadata` since the start.
    change_count: u64,
    /// `change_count` at the start of the last save, and of the last successful one.
    saving_change_count: u64,
    saved_change_count: u64,
    /// The epochs whose keys `metadata` has.
    current_epochs: BTreeSet<Epoch>,
    /// Those, and the epochs whose keys an earlier file of this start may have.
    keyed_epochs: BTreeSet<Epoch>,
    /// The part of `keyed_epochs` that only the files of the overwrite in progress have.
    overwritten_epochs: Option<BTreeSet<Epoch>>,
    /// False while files of an earlier start, which may have any key, are not overwritten.
    are_all_keys_known: bool,
}

/// Replaces the files of the copy, or only removes them for `None`.
pub(crate) struct CopyWrite(Option<Arc<Metadata>>);

impl MetadataCopy {
    /// Reads the latest intact file. The first adopted metadata replaces a damaged one.
    pub fn read_files(disk: &dyn Disk, is_damage: &dyn Fn(&StorageError) -> bool) -> Result<Self> {
        let (directory, mut copy) = (Path::new(METADATA_COPY_DIRECTORY), Self::default());
        let paths = list_children(disk, directory).with_path(directory)?;
        for path in paths.iter().filter(|path| parse_sequence(path).is_some()) {
            let result = read_atomic(disk, path, FILE_VERSION)
                .and_then(|bytes| decode_replicated(path, &bytes.unwrap_or_default()));
            match result {
                Err(error) if is_damage(&error) => {
                    tracing::error!(%error, "ignoring a damaged copy of the metadata");
                }
                result => copy.metadata = Some(result?),
            }
        }
        Ok(copy)
    }

    pub fn metadata(&self) -> Option<&Arc<Metadata>> {
        self.metadata.as_ref()
    }

    pub fn set_metadata(&mut self, metadata: Option<Arc<Metadata>>) {
        let epochs = BTreeSet::from_iter(metadata.iter().flat_map(|metadata| {
            let live_epochs = metadata.iterate_live_epochs().map(|(epoch, _)| epoch);
            live_epochs.chain(metadata.reserved_keys.keys().copied())
        }));
        self.overwritten_epochs = (self.overwritten_epochs.as_ref()).map(|old| old - &epochs);
        self.keyed_epochs.extend(&epochs);
        (self.metadata, self.current_epochs) = (metadata, epochs);
        self.change_count += 1;
    }

    /// Returns `None` if the files are current.
    pub fn start_save(&mut self) -> Option<CopyWrite> {
        self.saving_change_count = self.change_count;
        (!self.is_saved()).then(|| CopyWrite(self.metadata.clone()))
    }

    /// Must follow each successful save.
    pub fn finish_save(&mut self) {
        self.saved_change_count = self.saving_change_count;
    }

    pub fn is_saved(&self) -> bool {
        self.saved_change_count == self.change_count
    }

    pub fn may_store_key(&self, epoch: Epoch) -> bool {
        !self.are_all_keys_known || self.keyed_epochs.contains(&epoch)
    }

    /// Returns whether an overwrite of the removed files would change [`Self::may_store_key`].
    pub fn needs_overwrite(&self) -> bool {
        (self.list_obsolete_epochs())
            .is_some_and(|epochs| !epochs.is_empty() || !self.are_all_keys_known)
    }

    pub fn start_overwrite(&mut self) {
        self.overwritten_epochs = self.list_obsolete_epochs();
    }

    /// Must follow each successful overwrite.
    pub fn finish_overwrite(&mut self) {
        if let Some(epochs) = self.overwritten_epochs.take() {
            self.keyed_epochs = &self.keyed_epochs - &epochs;
            self.are_all_keys_known = true;
        }
    }

    /// Returns `None` until a save has removed the files of all earlier copies.
    fn list_obsolete_epochs(&self) -> Option<BTreeSet<Epoch>> {
        (self.change_count > 0 && self.is_saved())
            .then(|| &self.keyed_epochs - &self.current_epochs)
    }
}

impl CopyWrite {
    /// The new file has a new name, because a rename would free the old blocks without overwriting them.
    pub fn write_files(&self, disk: &dyn Disk) -> Result<()> {
        let directory = Path::new(METADATA_COPY_DIRECTORY);
        let old_paths = list_children(disk, directory).with_path(directory)?;
        if old_paths.is_empty() {
            disk.create_directory(directory).with_path(directory)?;
        }
        if let Some(metadata) = &self.0 {
            let sequences = old_paths.iter().filter_map(|path| parse_sequence(path));
            let sequence = sequences.max().map_or(0, |last| last + 1);
            let path = directory.join(format!("{sequence:016x}"));
            let bytes = encode_replicated(metadata.cluster_version, metadata);
            write_atomic(disk, &path, FILE_VERSION, &bytes)?;
        }
        for path in &old_paths {
            disk.remove_file(path).with_path(path)?;
        }
        disk.sync_directory(directory).with_path(directory)
    }
}

fn parse_sequence(path: &Path) -> Option<u64> {
    parse_hex_name(path.file_name()?.to_str()?)
}
