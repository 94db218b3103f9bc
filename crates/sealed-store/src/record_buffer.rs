//! The output of a group read.

use std::fmt;

/// A reusable sequence of records in one allocation.
#[derive(Default)]
pub struct RecordBuffer {
    content: Vec<u8>,
    record_sizes: Vec<usize>,
}

impl RecordBuffer {
    /// The number of records.
    pub fn len(&self) -> usize {
        self.record_sizes.len()
    }

    /// Returns whether there is no record.
    pub fn is_empty(&self) -> bool {
        self.record_sizes.is_empty()
    }

    /// Iterates over the records in insertion order.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = &[u8]> + Clone {
        let mut rest = self.content.as_slice();
        self.record_sizes.iter().map(move |&size| {
            rest.split_off(..size)
                .expect("the sizes sum to the content size")
        })
    }

    /// Returns the size of the allocations.
    pub fn get_memory_bytes(&self) -> usize {
        self.content.capacity() + self.record_sizes.capacity() * size_of::<usize>()
    }

    /// Removes all records and keeps the allocation.
    pub fn clear(&mut self) {
        self.content.clear();
        self.record_sizes.clear();
    }

    /// Appends `record` if it is the first one or the total stays within `max_bytes`.
    pub(crate) fn try_push(&mut self, record: &[u8], max_bytes: usize) -> bool {
        let is_accepted = self.is_empty() || self.content.len() + record.len() <= max_bytes;
        if is_accepted {
            self.content.extend_from_slice(record);
            self.record_sizes.push(record.len());
        }
        is_accepted
    }
}

impl fmt::Debug for RecordBuffer {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        // Both the records and their number are secret while the group is sealed.
        formatter
            .debug_struct("RecordBuffer")
            .finish_non_exhaustive()
    }
}
