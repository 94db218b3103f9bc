//! Reused, page-aligned memory for commits, segments, batches and the requests of peers.
//!
//! These buffers vary in size and move between threads. The allocator would keep memory for each size
//! in each thread, which triples a relay's memory and its page faults.

use std::collections::BTreeMap;

use asterism_storage::DIRECT_IO_ALIGNMENT_BYTES;
use bytes::Bytes;
use parking_lot::Mutex;

/// Limit on the capacity of all unused buffers.
const MAX_IDLE_BYTES: usize = 128 << 20;

static POOL: Mutex<BufferPool> = Mutex::new(BufferPool::new());

/// A buffer whose memory returns to the pool when its last reference is dropped.
pub struct PooledBuffer {
    /// The content follows `start_index` bytes of padding.
    pub(super) memory: Vec<u8>,
    start_index: usize,
}

/// The unused buffers.
struct BufferPool {
    /// By capacity.
    classes: BTreeMap<usize, SizeClass>,
    idle_bytes: usize,
}

#[derive(Default)]
struct SizeClass {
    buffers: Vec<Vec<u8>>,
    /// How many of the first `buffers` were unused since [`BufferPool::free_stale_memory`].
    stale_count: usize,
}

/// Frees the buffers that were unused since the last call, so that a burst does not keep its memory.
pub(crate) fn free_stale_buffers() {
    POOL.lock().free_stale_memory();
}

impl PooledBuffer {
    /// Returns a buffer for a peer's request of `size_bytes`. A request ends with whole pages, which
    /// are then aligned, so that the disk takes them without a copy.
    pub fn for_peer_request(size_bytes: usize) -> Self {
        Self::new(size_bytes, size_bytes)
    }

    /// The byte at `aligned_index` of the content will start a page.
    pub(super) fn new(capacity_bytes: usize, aligned_index: usize) -> Self {
        Self::with_content(0, capacity_bytes, aligned_index)
    }

    /// Returns aligned content of `size_bytes`, all of which the caller must overwrite.
    pub(super) fn with_stale_content(size_bytes: usize) -> Self {
        Self::with_content(size_bytes, size_bytes, 0)
    }

    fn with_content(size_bytes: usize, capacity_bytes: usize, aligned_index: usize) -> Self {
        let mut memory = POOL
            .lock()
            .take_memory(capacity_bytes + DIRECT_IO_ALIGNMENT_BYTES);
        let address = memory.as_ptr().addr() + aligned_index;
        let start_index = address.next_multiple_of(DIRECT_IO_ALIGNMENT_BYTES) - address;
        memory.resize(start_index + size_bytes, 0);
        Self {
            memory,
            start_index,
        }
    }

    /// Appends `bytes` to the content.
    pub fn extend_from_slice(&mut self, bytes: &[u8]) {
        self.memory.extend_from_slice(bytes);
    }

    pub(super) fn append_zeros(&mut self, size_bytes: usize) -> &mut [u8] {
        let index = self.memory.len();
        self.memory.resize(index + size_bytes, 0);
        &mut self.memory[index..]
    }
}

impl AsRef<[u8]> for PooledBuffer {
    fn as_ref(&self) -> &[u8] {
        &self.memory[self.start_index..]
    }
}

impl AsMut<[u8]> for PooledBuffer {
    fn as_mut(&mut self) -> &mut [u8] {
        &mut self.memory[self.start_index..]
    }
}

impl From<PooledBuffer> for Bytes {
    fn from(buffer: PooledBuffer) -> Self {
        Self::from_owner(buffer)
    }
}

impl Drop for PooledBuffer {
    fn drop(&mut self) {
        POOL.lock().return_memory(std::mem::take(&mut self.memory));
    }
}

impl BufferPool {
    const fn new() -> Self {
        Self {
            classes: BTreeMap::new(),
            idle_bytes: 0,
        }
    }

    /// There are four classes per power of two. With one, a segment of just over 8 MiB would count as 16.
    fn take_memory(&mut self, min_capacity_bytes: usize) -> Vec<u8> {
        let capacity_bytes =
            min_capacity_bytes.next_multiple_of(min_capacity_bytes.next_power_of_two() / 8);
        let mut classes = self.classes.range_mut(capacity_bytes..2 * capacity_bytes);
        let memory = classes.find_map(|(_, class)| {
            let memory = class.buffers.pop()?;
            class.stale_count = class.stale_count.min(class.buffers.len());
            Some(memory)
        });
        self.idle_bytes -= memory.as_ref().map_or(0, Vec::capacity);
        memory.unwrap_or_else(|| Vec::with_capacity(capacity_bytes))
    }

    fn free_stale_memory(&mut self) {
        self.classes.retain(|capacity_bytes, class| {
            self.idle_bytes -= capacity_bytes * class.buffers.drain(..class.stale_count).len();
            class.stale_count = class.buffers.len();
            class.stale_count > 0
        });
    }

    fn return_memory(&mut self, memory: Vec<u8>) {
        if self.idle_bytes + memory.capacity() <= MAX_IDLE_BYTES {
            self.idle_bytes += memory.capacity();
            (self.classes.entry(memory.capacity()).or_default().buffers).push(memory);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn peer_request_ends_at_a_page_boundary() {
        for size_bytes in [0, 37, 4096, 4096 + 37, 1 << 20] {
            let (mut buffer, content) = (
                PooledBuffer::for_peer_request(size_bytes),
                vec![7; size_bytes],
            );
            buffer.extend_from_slice(&content);
            let bytes = Bytes::from(buffer);
            assert_eq!(
                bytes.as_ptr_range().end.addr() % DIRECT_IO_ALIGNMENT_BYTES,
                0
            );
            assert!(bytes == content);
        }
    }

    #[test]
    fn reused_buffer_starts_empty() {
        for _ in 0..2 {
            let mut buffer = PooledBuffer::new(50_000, 0);
            assert_eq!(buffer.as_ref(), []);
            buffer.extend_from_slice(&[1; 50_000]);
        }
    }

    #[test]
    fn only_memory_that_was_unused_for_a_whole_interval_is_freed() {
        let mut pool = BufferPool::new();
        let idle_counts = [5, 2, 2, 0].map(|used_count| {
            let buffers = Vec::from_iter((0..used_count).map(|_| pool.take_memory(4096)));
            buffers
                .into_iter()
                .for_each(|memory| pool.return_memory(memory));
            pool.free_stale_memory();
            pool.idle_bytes / 4096
        });
        assert_eq!(idle_counts, [5, 2, 2, 0]);
    }

    #[test]
    fn memory_is_reused_and_idle_memory_is_bounded() {
        let mut pool = BufferPool::new();
        let memory = pool.take_memory(600_000);
        let address = memory.as_ptr();
        pool.return_memory(memory);
        let memory = pool.take_memory(400_000);
        assert_eq!(memory.as_ptr(), address);
        for _ in 0..300 {
            pool.return_memory(Vec::with_capacity(1 << 20));
            assert!(
                pool.classes
                    .values()
                    .flat_map(|class| &class.buffers)
                    .map(Vec::capacity)
                    .sum::<usize>()
                    <= MAX_IDLE_BYTES
            );
        }
    }
}
