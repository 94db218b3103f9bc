//! Lets tests check the lookup's invariant on the bytes of the journals, independently of any fingerprint.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use asterism_storage::Disk;

use super::journal::read_journal;
use super::{Batches, FileDecoder, FileId, JobOutput, Output, ReplicationOutput};

/// Reads what all relays append to their journals with the normal delay.
#[derive(Default)]
pub struct JournalObserver {
    /// The end of what it has read of any copy of each journal.
    end_offsets: BTreeMap<FileId, u64>,
    envelope_counts: BTreeMap<u64, u32>,
    duplicate_count: usize,
}

impl JournalObserver {
    /// Returns how many envelopes were stored with the normal delay although an earlier commit had them.
    pub fn duplicate_count(&self) -> usize {
        self.duplicate_count
    }

    /// Reads the commits that the job with `output` has just written to `disk`, if they are readable.
    pub fn observe_job(&mut self, output: &JobOutput, disk: &dyn Disk) -> Option<()> {
        let Output::Replication(
            ReplicationOutput::JournalAppended { prefix, .. }
            | ReplicationOutput::JournalCopied { prefix, .. },
        ) = &output.output
        else {
            return None;
        };
        let file = disk.open_file(&prefix.id.to_path()).ok()?;
        let decoder = FileDecoder::open(&*file).ok()?;
        if decoder.header.pool.is_repeat {
            return None;
        }
        let offset = (self.end_offsets.entry(prefix.id)).or_insert(decoder.body_offset);
        let mut batches = Batches::default();
        *offset = read_journal(&decoder, &*file, *offset, &mut batches).ok()?;
        for envelope in batches.iterate_envelopes() {
            let hash = BuildHasherDefault::<DefaultHasher>::default().hash_one(envelope);
            let count = self.envelope_counts.entry(hash).or_default();
            self.duplicate_count += usize::from(*count > 0);
            *count += 1;
        }
        Some(())
    }
}
