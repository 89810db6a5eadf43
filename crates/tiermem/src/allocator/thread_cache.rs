//! A stack of freed blocks for each size class and thread, in front of mimalloc.
//!
//! mimalloc reuses a freed block only after the other free blocks of its page, so most allocations of a
//! request miss the CPU cache. Here the block that was freed last is allocated next. See
//! `journal/design/turn-cpu-time.md`.
//!
//! Invariant: a block of a class has the size of that class, and the alignment [`ALIGNMENT`].

use std::cell::Cell;
use std::ptr::null_mut;

use libmimalloc_sys::{mi_free, mi_malloc_aligned};

/// The size of the largest class.
pub const MAX_BYTES: usize = 32 << 10;
pub const ALIGNMENT: usize = 16;
/// Up to this size, each multiple of `ALIGNMENT` is a class. Above it, four classes double the size, as
/// in mimalloc, so the rounding takes no further memory.
const MAX_LINEAR_BYTES: usize = 128;
const CLASS_COUNT: usize = select_class(MAX_BYTES) + 1;
/// The limit of one stack. All stacks of a thread hold at most 2.5 MiB.
const MAX_STACK_BYTES: usize = 64 << 10;
const MAX_STACK_LENGTH: usize = 127;

/// The class for `size`, which is in `1..=MAX_BYTES`.
#[inline]
pub const fn select_class(size: usize) -> usize {
    if size <= MAX_LINEAR_BYTES {
        return (size - 1) / ALIGNMENT;
    }
    let step_exponent = (size - 1).ilog2() as usize - 2;
    4 * (step_exponent - 4) + ((size - 1) >> step_exponent)
}

#[inline]
const fn get_class_bytes(class: usize) -> usize {
    if class < 4 { (class + 1) * ALIGNMENT } else { (class % 4 + 5) << (class / 4 + 3) }
}

/// The addresses are in an array. In a linked list, each allocation would wait for a read of its block.
struct BlockStack {
    length: Cell<usize>,
    /// The stack owns the first `length` of them.
    blocks: [Cell<*mut u8>; MAX_STACK_LENGTH],
}

impl BlockStack {
    const fn new() -> Self {
        Self { length: Cell::new(0), blocks: [const { Cell::new(null_mut()) }; _] }
    }

    #[inline]
    fn pop_block(&self) -> Option<*mut u8> {
        self.length.set(self.length.get().checked_sub(1)?);
        Some(self.blocks[self.length.get()].get())
    }

    /// Takes the ownership of `block`, unless the stack is full.
    #[inline]
    unsafe fn push_block(&self, block: *mut u8, block_bytes: usize) -> bool {
        let length = self.length.get();
        if length >= MAX_STACK_LENGTH || (length + 1) * block_bytes > MAX_STACK_BYTES {
            return false;
        }
        self.blocks[length].set(block);
        self.length.set(length + 1);
        true
    }
}

struct ThreadCache([BlockStack; CLASS_COUNT]);

impl Drop for ThreadCache {
    fn drop(&mut self) {
        for stack in &self.0 {
            while let Some(block) = stack.pop_block() {
                // SAFETY: mimalloc has allocated `block`, and nothing else refers to it.
                unsafe { mi_free(block.cast()) };
            }
        }
    }
}

thread_local! {
    static CACHE: ThreadCache = const { ThreadCache([const { BlockStack::new() }; CLASS_COUNT]) };
}

/// Returns a block of `class`, or null.
#[inline]
pub fn allocate_block(class: usize) -> *mut u8 {
    match CACHE.try_with(|cache| cache.0[class].pop_block()) {
        Ok(Some(block)) => block,
        // SAFETY: `ALIGNMENT` is a power of two.
        _ => unsafe { mi_malloc_aligned(get_class_bytes(class), ALIGNMENT).cast() },
    }
}

/// # Safety
///
/// `block` is a result of [`allocate_block`] for `class` on any thread, and is not used afterward.
#[inline]
pub unsafe fn free_block(block: *mut u8, class: usize) {
    // SAFETY: the caller passes the ownership of `block`.
    let push_block =
        |cache: &ThreadCache| unsafe { cache.0[class].push_block(block, get_class_bytes(class)) };
    if CACHE.try_with(push_block) != Ok(true) {
        // SAFETY: mimalloc has allocated `block`.
        unsafe { mi_free(block.cast()) };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_size_gets_the_smallest_class_that_holds_it() {
        for size in 1..=MAX_BYTES {
            let expected = (0..CLASS_COUNT).find(|class| get_class_bytes(*class) >= size);
            assert_eq!(Some(select_class(size)), expected, "size={size}");
        }
    }

    #[test]
    fn freed_blocks_are_reused_in_reverse_order_up_to_the_limit() {
        let (class, cached_count) = (select_class(16 << 10), MAX_STACK_BYTES / (16 << 10));
        let blocks = [(); 10].map(|()| allocate_block(class));
        // SAFETY: the blocks are only compared afterward.
        blocks.into_iter().for_each(|block| unsafe { free_block(block, class) });
        assert_eq!(CACHE.with(|cache| cache.0[class].length.get()), cached_count);
        for expected in blocks[..cached_count].iter().rev() {
            assert_eq!(allocate_block(class), *expected);
        }
        assert_eq!(CACHE.with(|cache| cache.0[class].length.get()), 0);
    }
}
