//! The writes of one transaction, in one buffer.

use std::collections::BTreeSet;
use std::hash::BuildHasher;
use std::ops::Range;

use bytes::Bytes;
use foldhash::fast::RandomState;
use hashbrown::HashTable;
use hashbrown::hash_table::Entry;
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};

use super::WriteBatch;

/// The newest write of one key.
#[derive(Clone, Copy)]
pub(super) struct Change<'a> {
    pub key: &'a [u8],
    /// `None` deletes the key.
    pub value: Option<&'a [u8]>,
    /// The key was absent before the first write.
    pub is_new: bool,
}

struct Write {
    hash: u64,
    key: Range<usize>,
    /// The value follows the key. `None` deletes the key.
    value_end: Option<usize>,
    /// The position of the previous write of this key.
    previous: Option<usize>,
    is_new: bool,
    is_replaced: bool,
}

/// The distinct keys of the first `write_count` writes, and possibly of discarded ones.
#[derive(Default)]
struct KeyOrder {
    keys: BTreeSet<Bytes>,
    write_count: usize,
}

/// Writes that become visible together. A write allocates nothing, and keys are ordered only if
/// a scan needs that.
#[derive(Default)]
pub struct Changes {
    bytes: Vec<u8>,
    writes: Vec<Write>,
    /// The position in `writes` of the newest write of each key.
    newest: HashTable<usize>,
    hasher: RandomState,
    order: Mutex<KeyOrder>,
}

impl Changes {
    pub(super) fn new() -> Self {
        Self {
            bytes: Vec::with_capacity(8 << 10),
            writes: Vec::with_capacity(64),
            newest: HashTable::with_capacity(64),
            hasher: RandomState::default(),
            order: Mutex::default(),
        }
    }

    /// Writes `key`. `write_value` appends the value, or returns false for a deletion.
    pub(super) fn write(
        &mut self,
        key: &[u8],
        mut is_new: bool,
        write_value: impl FnOnce(&mut Vec<u8>) -> bool,
    ) {
        let Self { bytes, writes, newest, hasher, .. } = self;
        let (hash, position) = (hasher.hash_one(key), writes.len());
        let has_key = |other: &usize| bytes[writes[*other].key.clone()] == *key;
        let previous = match newest.entry(hash, has_key, |other| writes[*other].hash) {
            Entry::Occupied(mut entry) => Some(std::mem::replace(entry.get_mut(), position)),
            Entry::Vacant(entry) => {
                entry.insert(position);
                None
            }
        };
        if let Some(previous) = previous {
            writes[previous].is_replaced = true;
            is_new = writes[previous].is_new;
        }
        bytes.extend_from_slice(key);
        let key = bytes.len() - key.len()..bytes.len();
        let value_end = write_value(bytes).then_some(bytes.len());
        writes.push(Write { hash, key, value_end, previous, is_new, is_replaced: false });
    }

    pub(super) fn get_write_count(&self) -> usize {
        self.writes.len()
    }

    /// Discards all writes after the first `write_count`.
    pub(super) fn truncate(&mut self, write_count: usize) {
        while self.writes.len() > write_count
            && let Some(write) = self.writes.pop()
        {
            let entry = self.newest.find_entry(write.hash, |other| *other == self.writes.len());
            let mut entry = entry.expect("the last write is the newest of its key");
            match write.previous {
                Some(previous) => {
                    *entry.get_mut() = previous;
                    self.writes[previous].is_replaced = false;
                }
                None => drop(entry.remove()),
            }
            self.bytes.truncate(write.key.start);
        }
        let order = self.order.get_mut();
        order.write_count = order.write_count.min(write_count);
    }

    fn resolve(&self, write: &Write) -> Change<'_> {
        let value = write.value_end.map(|end| &self.bytes[write.key.end..end]);
        Change { key: &self.bytes[write.key.clone()], value, is_new: write.is_new }
    }

    pub(super) fn get(&self, key: &[u8]) -> Option<Change<'_>> {
        let has_key = |position: &usize| self.bytes[self.writes[*position].key.clone()] == *key;
        let position = self.newest.find(self.hasher.hash_one(key), has_key)?;
        Some(self.resolve(&self.writes[*position]))
    }

    /// The written keys in order. Those of discarded writes may be among them.
    pub(super) fn sort_keys(&self) -> MappedMutexGuard<'_, BTreeSet<Bytes>> {
        MutexGuard::map(self.order.lock(), |order| {
            let writes = self.writes[order.write_count..].iter();
            let first_writes = writes.filter(|write| write.previous.is_none());
            order.keys.extend(first_writes.map(|w| Bytes::copy_from_slice(self.resolve(w).key)));
            order.write_count = self.writes.len();
            &mut order.keys
        })
    }

    /// The newest write of each key, except for keys that were created and deleted again.
    pub(super) fn iter(&self) -> impl Iterator<Item = Change<'_>> {
        let writes = self.writes.iter().filter(|write| !write.is_replaced);
        let changes = writes.map(|write| self.resolve(write));
        changes.filter(|change| change.value.is_some() || !change.is_new)
    }

    /// The keys whose rows change, in no order.
    pub fn list_keys(&self) -> impl Iterator<Item = &[u8]> {
        self.iter().map(|change| change.key)
    }

    /// As [`Self::list_keys`], with the new value of each row, or `None` if it is deleted.
    pub fn list_rows(&self) -> impl Iterator<Item = (&[u8], Option<&[u8]>)> {
        self.iter().map(|change| (change.key, change.value))
    }

    /// Returns the writes in key order, with `prefix` before each key.
    pub fn to_batch(&self, prefix: &[u8]) -> WriteBatch {
        let convert = |Change { key, value, .. }| {
            (Bytes::from([prefix, key].concat()), value.map(Bytes::copy_from_slice))
        };
        let mut batch: WriteBatch = self.iter().map(convert).collect();
        batch.sort_unstable();
        batch
    }
}
