//! Buffers at block-aligned addresses, which `O_DIRECT` requires.

use std::ops::{Deref, DerefMut};

use bytes::Bytes;

use super::BLOCK_BYTES;

const BLOCK_LENGTH: usize = BLOCK_BYTES as usize;

/// Whole blocks on the heap. Their address does not change when the value moves.
#[derive(Default)]
pub(super) struct AlignedBuffer {
    storage: Vec<u8>,
    start: usize,
}

impl AlignedBuffer {
    /// Allocates `length` zeros, rounded up to whole blocks.
    pub fn allocate_zeroed(length: usize) -> Self {
        let mut buffer = Self::default();
        buffer.replace_content(&[], length);
        buffer
    }

    /// Replaces the content by the concatenation of `buffers`, padded with zeros to whole blocks.
    pub fn copy_buffers(&mut self, buffers: &[Bytes]) {
        self.replace_content(buffers, buffers.iter().map(Bytes::len).sum());
    }

    fn replace_content(&mut self, prefix: &[Bytes], length: usize) {
        let length = length.next_multiple_of(BLOCK_LENGTH);
        if self.storage.capacity() < length + BLOCK_LENGTH {
            self.storage = Vec::with_capacity(length + BLOCK_LENGTH);
        }
        self.start = self.storage.as_ptr().addr().wrapping_neg() % BLOCK_LENGTH;
        self.storage.resize(self.start, 0);
        prefix.iter().for_each(|buffer| self.storage.extend_from_slice(buffer));
        self.storage.resize(self.start + length, 0);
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
