//! A vector whose first elements are in memory, and whose others are in a scratch file.
//!
//! The file is derived state: no checkpoint lists it, so [`FileSet::open`] removes it. It is never
//! fsynced. The checksums of its pages stay in memory, so they also detect a lost write.

use std::cell::RefCell;
use std::io;
use std::sync::Arc;

use bytemuck::Pod;

use crate::descriptor_budget::DescriptorPermit;
use crate::disk::File;
use crate::error::{Result, StorageError};
use crate::file_set::{FileId, FileSet};

/// The elements of a page, which is the unit of file access.
const PAGE_LENGTH: usize = 128;
const CACHED_PAGE_COUNT: usize = 16;
/// This much stays in memory under any limit.
const MIN_RESIDENT_BYTES: usize = 2 << 20;
/// One call of [`SpillVec::limit_memory`] loads at most this much.
const LOAD_STEP_BYTES: usize = 2 << 20;

/// An access to a resident element costs the same as in a `Vec`. After an error, drop the vector.
pub struct SpillVec<T> {
    /// Whole pages, unless these are all elements.
    resident: Vec<T>,
    length: usize,
    pages: RefCell<PageFile<T>>,
}

/// Page `i` has the elements from `i * PAGE_LENGTH`. One that was never written is zero.
struct PageFile<T> {
    files: FileSet,
    id: Option<FileId>,
    retained: Option<(Arc<dyn File>, DescriptorPermit)>,
    /// By page index.
    checksums: Vec<Option<u32>>,
    /// A direct-mapped write-back cache.
    cache: [Option<Page<T>>; CACHED_PAGE_COUNT],
}

struct Page<T> {
    index: usize,
    is_dirty: bool,
    elements: Vec<T>,
}

impl<T: Pod> SpillVec<T> {
    const PAGE_BYTES: usize = PAGE_LENGTH * size_of::<T>();

    /// Creates `length` zeroed elements, of which those that exceed `limit_bytes` are spilled.
    pub fn new_zeroed(files: &FileSet, length: usize, limit_bytes: usize) -> Self {
        let resident_length = Self::select_resident_length(files, length, limit_bytes);
        Self {
            resident: vec![T::zeroed(); resident_length],
            length,
            pages: RefCell::new(PageFile {
                files: files.clone(),
                id: None,
                retained: None,
                checksums: Vec::new(),
                cache: Default::default(),
            }),
        }
    }

    /// The number of elements.
    #[inline]
    pub fn len(&self) -> usize {
        self.length
    }

    /// Returns whether there is no element.
    pub fn is_empty(&self) -> bool {
        self.length == 0
    }

    /// The first elements, which need no I/O.
    #[inline]
    pub fn resident(&self) -> &[T] {
        &self.resident
    }

    /// Returns the memory of the resident elements and of the checksums.
    pub fn get_memory_bytes(&self) -> usize {
        size_of_val(&*self.resident) + size_of_val(&*self.pages.borrow().checksums)
    }

    /// Returns the element at `index`, which must be below [`Self::len`].
    #[inline(always)]
    pub fn read_element(&self, index: usize) -> Result<T> {
        match self.resident.get(index) {
            Some(&element) => Ok(element),
            None => self.read_spilled(index),
        }
    }

    /// Changes the element at `index`, which must be below [`Self::len`].
    #[inline(always)]
    pub fn update_element(&mut self, index: usize, update: impl FnOnce(&mut T)) -> Result<()> {
        update(match index < self.resident.len() {
            true => &mut self.resident[index],
            false => self.load_spilled_mut(index)?,
        });
        Ok(())
    }

    /// Appends `element`. It is resident if all others are, until the next [`Self::limit_memory`].
    pub fn push_element(&mut self, element: T) -> Result<()> {
        if self.resident.len() == self.length {
            self.resident.push(element);
        }
        self.length += 1;
        self.update_element(self.length - 1, |last| *last = element)
    }

    /// Spills the elements that exceed `limit_bytes`, or loads one step of them and then returns true.
    pub fn limit_memory(&mut self, limit_bytes: usize) -> Result<bool> {
        let (resident, pages) = (&mut self.resident, self.pages.get_mut());
        // The margin keeps a small change of the limit from moving the same pages again.
        let margin_limit_bytes = limit_bytes / 8 * 7;
        if size_of_val(&**resident) > limit_bytes {
            let length =
                Self::select_resident_length(&pages.files, resident.len(), margin_limit_bytes);
            let spilled = resident[length..].chunks(PAGE_LENGTH);
            for (index, elements) in (length / PAGE_LENGTH..).zip(spilled) {
                pages.replace_page(index, elements)?;
            }
            if length < resident.len() {
                resident.truncate(length);
                resident.shrink_to_fit();
            }
            return Ok(false);
        }
        let initial_length = resident.len();
        let end_bytes = margin_limit_bytes.min(size_of_val(&**resident) + LOAD_STEP_BYTES);
        while resident.len() < self.length
            && size_of_val(&**resident) + Self::PAGE_BYTES <= end_bytes
        {
            let page = pages.load_page(resident.len() / PAGE_LENGTH)?;
            resident.extend(page.elements.iter().take(self.length - resident.len()));
        }
        Ok(resident.len() > initial_length)
    }

    /// Drops the vector and removes its file.
    pub fn remove_file(self) -> Result<()> {
        let PageFile { files, id, .. } = self.pages.into_inner();
        id.map_or(Ok(()), |id| files.retire_file(id))
    }

    /// Spills nothing on a short disk, whose space the close of the epoch may need.
    fn select_resident_length(files: &FileSet, length: usize, limit_bytes: usize) -> usize {
        let max_length = limit_bytes.max(MIN_RESIDENT_BYTES) / Self::PAGE_BYTES * PAGE_LENGTH;
        let is_spilled =
            length > max_length && !files.is_disk_short((length * size_of::<T>()) as u64);
        if is_spilled { max_length } else { length }
    }

    #[cold]
    fn read_spilled(&self, index: usize) -> Result<T> {
        assert!(index < self.length, "index {index} exceeds the vector");
        let mut pages = self.pages.borrow_mut();
        Ok(pages.load_page(index / PAGE_LENGTH)?.elements[index % PAGE_LENGTH])
    }

    #[cold]
    fn load_spilled_mut(&mut self, index: usize) -> Result<&mut T> {
        assert!(index < self.length, "index {index} exceeds the vector");
        let page = self.pages.get_mut().load_page(index / PAGE_LENGTH)?;
        page.is_dirty = true;
        Ok(&mut page.elements[index % PAGE_LENGTH])
    }
}

impl<T: Pod> PageFile<T> {
    fn load_page(&mut self, index: usize) -> Result<&mut Page<T>> {
        let page = match self.cache[index % CACHED_PAGE_COUNT].take() {
            Some(page) if page.index == index => page,
            evicted => {
                if let Some(page) = evicted.filter(|page| page.is_dirty) {
                    self.write_page(page.index, &page.elements)?;
                }
                self.read_page(index)?
            }
        };
        Ok(self.cache[index % CACHED_PAGE_COUNT].insert(page))
    }

    /// Sets the first elements of a page, and zeroes the others.
    fn replace_page(&mut self, index: usize, elements: &[T]) -> Result<()> {
        self.cache[index % CACHED_PAGE_COUNT].take_if(|page| page.index == index);
        let mut elements = elements.to_vec();
        elements.resize(PAGE_LENGTH, T::zeroed());
        self.write_page(index, &elements)
    }

    fn read_page(&mut self, index: usize) -> Result<Page<T>> {
        let mut elements = vec![T::zeroed(); PAGE_LENGTH];
        if let Some(&Some(checksum)) = self.checksums.get(index) {
            let bytes = bytemuck::cast_slice_mut(&mut elements);
            // A mismatch is no damage of the replica, which reopens from its checkpoint.
            self.access_file(|file| {
                file.read_at((index * bytes.len()) as u64, bytes)?;
                match crc32fast::hash(bytes) == checksum {
                    true => Ok(()),
                    false => Err(io::Error::other(format!(
                        "checksum mismatch in scratch page {index}"
                    ))),
                }
            })?;
        }
        Ok(Page {
            index,
            is_dirty: false,
            elements,
        })
    }

    fn write_page(&mut self, index: usize, elements: &[T]) -> Result<()> {
        let bytes = bytemuck::cast_slice(elements);
        self.checksums
            .resize(self.checksums.len().max(index + 1), None);
        self.checksums[index] = Some(crc32fast::hash(bytes));
        self.access_file(|file| file.write_at((index * bytes.len()) as u64, bytes))
    }

    /// Creates or opens the file, and keeps it open if the disk has a permit.
    fn access_file(&mut self, access: impl FnOnce(&dyn File) -> io::Result<()>) -> Result<()> {
        let id = match self.id {
            Some(id) => id,
            None => *self.id.insert(self.files.create_file()?.0),
        };
        let get_path = || FileSet::get_path(self.files.directory(), id);
        let result = match &self.retained {
            Some((file, _)) => access(&**file),
            None => self.files.disk().open_file(&get_path()).and_then(|file| {
                let permit = self.files.disk().acquire_descriptor_permit();
                self.retained = permit.map(|permit| (file.clone(), permit));
                access(&*file)
            }),
        };
        result.map_err(|error| StorageError::io(get_path(), error))
    }
}
