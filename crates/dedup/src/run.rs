//! An immutable file of sorted keys that is addressed like a hash table.
//!
//! Each key has a *home page*, proportional to its value. It is stored there or, if that page is
//! full, in the first later page with room. Unused cells repeat the next key, so the whole file is
//! sorted and needs neither an index nor an empty marker.

use asterism_storage::{
    BlockReader, BlockWriter, FileId, FileSet, PAGE_PAYLOAD_BYTES, Result, StorageError,
};

use crate::key::{Key, Lookup};

const KEYS_PER_PAGE: usize = PAGE_PAYLOAD_BYTES / size_of::<Key>();
const _: () = assert!(PAGE_PAYLOAD_BYTES.is_multiple_of(size_of::<Key>()));

/// Mean number of keys per home page. With 1.5% of the cells spare, about 90% of the keys are in
/// their home page.
const MEAN_KEYS_PER_PAGE: usize = KEYS_PER_PAGE - 5;
const PAGES_PER_SCAN: usize = 8;

#[derive(Clone)]
pub(crate) struct Run {
    pub(crate) file_id: FileId,
    pub(crate) key_count: usize,
    reader: BlockReader,
}

impl Run {
    pub(crate) fn open(files: &FileSet, file_id: FileId, key_count: usize) -> Result<Self> {
        let run = Self {
            file_id,
            key_count,
            reader: files.open_file(file_id)?,
        };
        if !(1..=run.cell_count()).contains(&key_count) {
            let reason = format!(
                "key_count is {key_count}, expected 1 to {}",
                run.cell_count()
            );
            return Err(StorageError::corrupt(run.reader.path(), reason));
        }
        Ok(run)
    }

    /// Removes the keys of this run from the sorted `candidates` and clears their `is_new` flags.
    /// It reads no page twice.
    pub(crate) fn remove_matches(
        &self,
        candidates: &mut Vec<Lookup>,
        is_new: &mut [bool],
    ) -> Result<()> {
        let page_count = self.key_count.div_ceil(MEAN_KEYS_PER_PAGE);
        let mut page = Vec::new();
        let mut next_page_index = 0;
        'candidates: for &Lookup { key, entry_index } in &*candidates {
            while page.last().is_none_or(|&last_key| last_key < key) {
                let page_index = next_page_index.max(key.select_bucket(page_count));
                self.read_pages(page_index, 1, &mut page)?;
                if page.is_empty() {
                    break 'candidates;
                }
                next_page_index = page_index + 1;
            }
            is_new[entry_index as usize] &= page.binary_search(&key).is_err();
        }
        candidates.retain(|lookup| is_new[lookup.entry_index as usize]);
        Ok(())
    }

    /// Replaces `cells` by those of the given pages that exist.
    fn read_pages(
        &self,
        first_page_index: usize,
        page_count: usize,
        cells: &mut Vec<Key>,
    ) -> Result<()> {
        let start = (first_page_index * KEYS_PER_PAGE).min(self.cell_count());
        cells.resize(
            (page_count * KEYS_PER_PAGE).min(self.cell_count() - start),
            Key::MAX,
        );
        self.reader.read_at(
            (start * size_of::<Key>()) as u64,
            bytemuck::cast_slice_mut(cells),
        )
    }

    fn cell_count(&self) -> usize {
        self.reader.size_bytes() as usize / size_of::<Key>()
    }
}

/// Reads a run's keys in ascending order.
pub(crate) struct RunScanner {
    pub(crate) run: Run,
    next_page_index: usize,
    keys: Vec<Key>,
    consumed_count: usize,
}

impl RunScanner {
    pub(crate) fn new(run: Run) -> Self {
        Self {
            run,
            next_page_index: 0,
            keys: Vec::new(),
            consumed_count: 0,
        }
    }

    /// Returns some unconsumed keys, or none at the end of the run.
    pub(crate) fn fill_buffer(&mut self) -> Result<&[Key]> {
        while self.consumed_count == self.keys.len()
            && self.next_page_index * KEYS_PER_PAGE < self.run.cell_count()
        {
            let previous_key = self.keys.last().copied();
            self.run
                .read_pages(self.next_page_index, PAGES_PER_SCAN, &mut self.keys)?;
            self.next_page_index += PAGES_PER_SCAN;
            self.keys.dedup();
            self.consumed_count = usize::from(previous_key == Some(self.keys[0]));
        }
        Ok(&self.keys[self.consumed_count..])
    }

    /// Consumes and returns the buffered keys up to and including `last_key`.
    pub(crate) fn consume_through(&mut self, last_key: Key) -> &[Key] {
        let keys = &self.keys[self.consumed_count..];
        let key_count = keys.partition_point(|&key| key <= last_key);
        self.consumed_count += key_count;
        &keys[..key_count]
    }
}

/// Writes a run whose number of keys is known in advance.
pub(crate) struct RunWriter {
    file_id: FileId,
    writer: BlockWriter,
    key_count: usize,
    cell_count: usize,
    synced_bytes: u64,
}

impl RunWriter {
    /// Bounds the duration of each fsync of a large run.
    const SYNC_INTERVAL_BYTES: u64 = 32 << 20;

    pub(crate) fn create(files: &FileSet, key_count: usize) -> Result<Self> {
        let (file_id, writer) = files.create_file()?;
        Ok(Self {
            file_id,
            writer,
            key_count,
            cell_count: 0,
            synced_bytes: 0,
        })
    }

    /// Appends ascending `keys`, which are greater than all earlier ones.
    pub(crate) fn append_keys(&mut self, mut keys: &[Key]) -> Result<()> {
        let page_count = self.key_count.div_ceil(MEAN_KEYS_PER_PAGE);
        while let Some(first_key) = keys.first() {
            let page_index = first_key.select_bucket(page_count);
            while self.cell_count < page_index * KEYS_PER_PAGE {
                self.append_cells(&keys[..1])?;
            }
            let key_count = keys[..keys.len().min(KEYS_PER_PAGE)]
                .partition_point(|key| key.select_bucket(page_count) <= page_index);
            self.append_cells(&keys[..key_count])?;
            keys = &keys[key_count..];
        }
        if self.writer.size_bytes() - self.synced_bytes >= Self::SYNC_INTERVAL_BYTES {
            self.sync()?;
        }
        Ok(())
    }

    /// Fsyncs the file, and releases its descriptor until the next write.
    pub(crate) fn sync(&mut self) -> Result<()> {
        self.synced_bytes = self.writer.size_bytes();
        self.writer.sync()
    }

    /// Completes and fsyncs the file.
    pub(crate) fn finish(self) -> Result<Run> {
        Ok(Run {
            file_id: self.file_id,
            key_count: self.key_count,
            reader: self.writer.finish()?,
        })
    }

    fn append_cells(&mut self, cells: &[Key]) -> Result<()> {
        self.cell_count += cells.len();
        self.writer.append(bytemuck::cast_slice(cells))
    }
}
