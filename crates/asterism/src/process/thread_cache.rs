//! mimalloc behind a stack of free blocks per thread and size class.
//!
//! mimalloc hands out every free block of a page before it reuses one that was just freed. A server
//! that sleeps between short requests then gets memory that has left the processor's caches. A stack
//! returns the block that was used last (`journal/relay-floor.md`).

#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr::{copy_nonoverlapping, null_mut};

use libmimalloc_sys::{mi_free, mi_malloc};
use mimalloc::MiMalloc;

/// The alignment of each cached block, and the distance between the smallest size classes.
const ALIGNMENT_BYTES: usize = 16;
/// It covers a TLS record.
const MAX_BLOCK_BYTES: usize = 20 << 10;
const CLASS_COUNT: usize = SizeClass::for_size(MAX_BLOCK_BYTES).index + 1;
/// Limit on the blocks of one stack, so that a thread keeps about 2 MiB at most.
const MAX_STACK_BYTES: usize = 64 << 10;

thread_local! {
    static STACKS: [Stack; CLASS_COUNT] = const { [const { Stack::new() }; CLASS_COUNT] };
    static IS_STARTED: Cell<bool> = const { Cell::new(false) };
    static GUARD: StackGuard = const { StackGuard };
}

pub struct ThreadCache;

// SAFETY: A block has the size and alignment of its class, which suffice for each layout of that
// class. It belongs to the caller, to one stack or to mimalloc, which takes it from any thread.
unsafe impl GlobalAlloc for ThreadCache {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        match SizeClass::for_layout(layout) {
            Some(class) => STACKS.with(|stacks| stacks[class.index].pop_block(class)),
            // SAFETY: The caller's guarantees are those that mimalloc requires.
            None => unsafe { MiMalloc.alloc(layout) },
        }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: As in `alloc`. A block that is not null has `layout.size()` bytes.
        unsafe {
            if SizeClass::for_layout(layout).is_none() {
                return MiMalloc.alloc_zeroed(layout);
            }
            let block = self.alloc(layout);
            if !block.is_null() {
                block.write_bytes(0, layout.size());
            }
            block
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size_bytes: usize) -> *mut u8 {
        // SAFETY: The caller guarantees that `block` has `layout`, and that the new layout is valid.
        unsafe {
            let new_layout = Layout::from_size_align_unchecked(size_bytes, layout.align());
            match [layout, new_layout].map(SizeClass::for_layout) {
                [None, None] => MiMalloc.realloc(block, layout, size_bytes),
                [class, new_class] if class == new_class => block,
                _ => {
                    let new_block = self.alloc(new_layout);
                    if !new_block.is_null() {
                        copy_nonoverlapping(block, new_block, layout.size().min(size_bytes));
                        self.dealloc(block, layout);
                    }
                    new_block
                }
            }
        }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: `alloc` has returned `block` for a layout of the same class.
        unsafe {
            match SizeClass::for_layout(layout) {
                Some(class) => STACKS.with(|stacks| stacks[class.index].push_block(block, class)),
                None => MiMalloc.dealloc(block, layout),
            }
        }
    }
}

/// The classes are those of mimalloc: multiples of 16 up to 128, and then four per power of two.
#[derive(Clone, Copy, PartialEq, Eq)]
struct SizeClass {
    index: usize,
    size_bytes: usize,
}

impl SizeClass {
    /// Returns `None` for a layout that is not cached.
    #[inline]
    fn for_layout(layout: Layout) -> Option<Self> {
        ((1..=MAX_BLOCK_BYTES).contains(&layout.size()) && layout.align() <= ALIGNMENT_BYTES)
            .then(|| Self::for_size(layout.size()))
    }

    #[inline]
    const fn for_size(size_bytes: usize) -> Self {
        let shift = ((size_bytes - 1) | (4 * ALIGNMENT_BYTES)).ilog2() - 2;
        let step_index = (size_bytes - 1) >> shift;
        Self {
            index: 4 * (shift - ALIGNMENT_BYTES.ilog2()) as usize + step_index,
            size_bytes: (step_index + 1) << shift,
        }
    }
}

/// The first word of each block points to the next block.
struct Stack {
    top: Cell<*mut u8>,
    /// The size of the blocks that it can still take. It is 0 unless the [`StackGuard`] is alive.
    free_bytes: Cell<usize>,
}

impl Stack {
    const fn new() -> Self {
        Self {
            top: Cell::new(null_mut()),
            free_bytes: Cell::new(0),
        }
    }

    #[inline]
    fn pop_block(&self, class: SizeClass) -> *mut u8 {
        let block = self.top.get();
        if block.is_null() {
            return allocate_block(class);
        }
        // SAFETY: `push_block` has written the pointer, and the stack has owned the block since.
        self.top.set(unsafe { block.cast::<*mut u8>().read() });
        self.free_bytes.update(|bytes| bytes + class.size_bytes);
        block
    }

    /// # Safety
    ///
    /// `block` must be an unused block of `class`, which must be that of this stack.
    #[inline]
    unsafe fn push_block(&self, block: *mut u8, class: SizeClass) {
        // SAFETY: The block is from mimalloc, and is large and aligned enough for a pointer.
        unsafe {
            let Some(free_bytes) = self.free_bytes.get().checked_sub(class.size_bytes) else {
                return mi_free(block.cast());
            };
            block.cast::<*mut u8>().write(self.top.replace(block));
            self.free_bytes.set(free_bytes);
        }
    }
}

/// The first call on a thread also enables its stacks.
#[inline(never)]
fn allocate_block(class: SizeClass) -> *mut u8 {
    if !IS_STARTED.replace(true) && GUARD.try_with(|_| ()).is_ok() {
        STACKS
            .with(|stacks| (stacks.iter()).for_each(|stack| stack.free_bytes.set(MAX_STACK_BYTES)));
    }
    // SAFETY: It has no precondition. Like `malloc`, it aligns a block of 16 bytes or more to 16.
    unsafe { mi_malloc(class.size_bytes) }.cast()
}

/// Empties and disables the stacks when its thread ends.
struct StackGuard;

impl Drop for StackGuard {
    fn drop(&mut self) {
        let mut class = SizeClass::for_size(1);
        STACKS.with(|stacks| {
            for stack in stacks {
                while !stack.top.get().is_null() {
                    // SAFETY: The stack has owned the block, which mimalloc allocated for `class`.
                    unsafe { mi_free(stack.pop_block(class).cast()) };
                }
                stack.free_bytes.set(0);
                class = SizeClass::for_size(class.size_bytes + 1);
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn each_size_has_the_smallest_class_that_holds_it() {
        let mut previous = SizeClass::for_size(1);
        assert_eq!((previous.index, previous.size_bytes), (0, ALIGNMENT_BYTES));
        for size_bytes in 2..=MAX_BLOCK_BYTES {
            let class = SizeClass::for_size(size_bytes);
            let expected_index = previous.index + usize::from(size_bytes > previous.size_bytes);
            assert_eq!(class.index, expected_index, "size_bytes={size_bytes}");
            assert!(class == previous || class.index != previous.index);
            assert!(
                class.size_bytes >= size_bytes && class.size_bytes.is_multiple_of(ALIGNMENT_BYTES)
            );
            previous = class;
        }
    }

    /// `ThreadCache` is the global allocator of the tests too.
    #[test]
    fn last_freed_block_is_reused_first() {
        let blocks = [(); 3].map(|()| vec![1_u8; 3000]);
        let expected_address = blocks[2].as_ptr();
        drop(blocks);
        let block = std::hint::black_box(vec![0_u8; 2900]);
        assert_eq!(block.as_ptr(), expected_address);
        assert!(block.iter().all(|&byte| byte == 0));
    }

    #[test]
    fn blocks_keep_their_content_across_resizes_and_threads() {
        let mut blocks = vec![Vec::<u128>::new(); 200];
        for seed in 0..8 {
            let resize_blocks = move || {
                let mut rng = StdRng::seed_from_u64(seed);
                for _ in 0..2000 {
                    let index = rng.random_range(..blocks.len());
                    let length = rng.random_range(..3000_usize) >> rng.random_range(0..10);
                    let block = &mut blocks[index];
                    assert!(
                        block.iter().all(|&word| word == index as u128),
                        "seed={seed}"
                    );
                    block.resize(length, index as u128);
                    block.shrink_to_fit();
                    assert!(block.as_ptr().is_aligned());
                }
                blocks
            };
            blocks = std::thread::spawn(resize_blocks).join().unwrap();
        }
    }
}
