//! The keys of the rows that a leader has written since its last backup.
//!
//! Recording is on the path of every commit, so it only appends bytes. The backup removes the
//! duplicates in the background.

use bytes::{Buf, Bytes};

const CHUNK_BYTES: usize = 32 << 10;
/// About 30,000 commits. A shard with more has changed so many rows that it is copied whole.
const MAX_CHUNK_COUNT: usize = (32 << 20) / CHUNK_BYTES;

/// Keys in the order of their writes.
#[derive(Default)]
pub struct KeyLog {
    chunks: Vec<Vec<u8>>,
}

impl KeyLog {
    /// Appends `keys`. Returns false if the log is too large, and must be discarded.
    pub(crate) fn record_keys<'a>(&mut self, keys: impl Iterator<Item = &'a [u8]>) -> bool {
        for key in keys {
            let length = u32::try_from(key.len()).expect("a key is shorter than 4 GiB");
            let entry_bytes = size_of_val(&length) + key.len();
            if self.chunks.last().is_none_or(|chunk| chunk.len() + entry_bytes > CHUNK_BYTES) {
                self.chunks.push(Vec::with_capacity(CHUNK_BYTES));
            }
            let chunk = self.chunks.last_mut().expect("the log has a chunk");
            chunk.extend_from_slice(&length.to_le_bytes());
            chunk.extend_from_slice(key);
        }
        self.chunks.len() <= MAX_CHUNK_COUNT
    }

    /// Returns the keys in pages of a few hundred.
    pub fn into_pages(self) -> impl Iterator<Item = Vec<Bytes>> {
        self.chunks.into_iter().map(|chunk| {
            let (mut chunk, mut keys) = (Bytes::from(chunk), Vec::new());
            while let Ok(length) = chunk.try_get_u32_le() {
                keys.push(chunk.split_to(length as usize));
            }
            keys
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn log_returns_all_keys_until_it_overflows() {
        let keys = Vec::from_iter((1..200).map(|index| vec![index as u8; index * 200]));
        let mut log = KeyLog::default();
        assert!(log.record_keys(keys.iter().map(Vec::as_slice)));
        assert_eq!(Vec::from_iter(log.into_pages().flatten()), keys);

        let keys = std::iter::repeat_n(&[0; CHUNK_BYTES / 2][..], MAX_CHUNK_COUNT + 1);
        assert!(!KeyLog::default().record_keys(keys));
    }
}
