//! Buffers at block-aligned addresses, which `O_DIRECT` requires.

use std::ops::{Deref, DerefMut};

use bytes::Bytes;

use super::BLOCK_BYTES;

const BLOCK_LENGTH: usize = BLOCK_BYTES as usize;

/// Whole blocks on the heap. Their address does not change when the value moves.
pub(super) struct AlignedBuffer {
    storage: Vec<u8>,
    start: usize,
}

impl AlignedBuffer {
    /// Allocates `length` zeros, rounded up to whole blocks.
    pub fn allocate_zeroed(length: usize) -> Self {
        Self::allocate_with_prefix(length, &[])
    }

    /// Concatenates `buffers`, and pads them with zeros to whole blocks.
    pub fn concatenate_buffers(buffers: &[Bytes]) -> Self {
        Self::allocate_with_prefix(buffers.iter().map(Bytes::len).sum(), buffers)
    }

    fn allocate_with_prefix(length: usize, prefix: &[Bytes]) -> Self {
        let length = length.next_multiple_of(BLOCK_LENGTH);
        let mut storage = Vec::<u8>::with_capacity(length + BLOCK_LENGTH);
        let start = storage.as_ptr().addr().wrapping_neg() % BLOCK_LENGTH;
        storage.resize(start, 0);
        prefix.iter().for_each(|buffer| storage.extend_from_slice(buffer));
        storage.resize(start + length, 0);
        Self { storage, start }
    }

    pub fn into_bytes(self) -> Bytes {
        Bytes::from(self.storage).slice(self.start..)
    }
}

impl Deref for AlignedBuffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.storage[self.start..]
    }
}

impl DerefMut for AlignedBuffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.storage[self.start..]
    }
}
