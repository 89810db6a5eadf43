//! The unflushed rows of the LSM index.
//!
//! The skip list of a memtable keeps every version of a key, and a search of it misses the CPU
//! cache at most levels. Most point reads need the newest version, or a key that is not buffered
//! at all, so a hash table answers them. See `journal/turn-throughput.md`.

use bytes::Bytes;
use foldhash::HashMap;
use lsm_tree::{InternalValue, Memtable, SeqNo, ValueType};
use parking_lot::RwLock;

use super::WriteBatch;

pub(super) struct WriteBuffer {
    /// All versions, in key order.
    pub memtable: Memtable,
    newest: RwLock<HashMap<Bytes, (SeqNo, Option<Bytes>)>>,
}

impl Default for WriteBuffer {
    fn default() -> Self {
        Self { memtable: Memtable::new(0), newest: RwLock::default() }
    }
}

impl WriteBuffer {
    /// Adds `batch`. `sequence` is higher than that of every earlier batch.
    pub fn insert(&self, batch: WriteBatch, sequence: SeqNo) {
        for (key, value) in &batch {
            self.memtable.insert(match value {
                Some(value) => InternalValue::from_components(
                    key.clone(),
                    value.clone(),
                    sequence,
                    ValueType::Value,
                ),
                None => InternalValue::new_tombstone(key.clone(), sequence),
            });
        }
        self.newest.write().extend(batch.into_iter().map(|(key, value)| (key, (sequence, value))));
    }

    /// Reads the newest version of `key` below `sequence`. `Some(None)` is a deletion.
    pub fn get(&self, key: &[u8], sequence: SeqNo) -> Option<Option<Bytes>> {
        if let (written, value) = self.newest.read().get(key)?
            && *written < sequence
        {
            return Some(value.clone());
        }
        let item = self.memtable.get(key, sequence)?;
        Some((!item.is_tombstone()).then(|| item.value.into()))
    }
}
