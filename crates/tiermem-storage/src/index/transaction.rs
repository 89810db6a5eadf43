//! Buffered writes on top of a snapshot.

use std::cmp::Ordering;
use std::ops::Bound;

use bytes::Bytes;

use super::{Changes, Direction, IndexRead, Rows, WriteBatch};
use crate::Result;

/// Collects [`Changes`]. Reads see the buffered writes.
pub struct Transaction<'a> {
    base: &'a dyn IndexRead,
    changes: Changes,
}

/// A state of a transaction to which it can return.
#[derive(Clone, Copy, Debug)]
pub struct Savepoint(usize);

impl<'a> Transaction<'a> {
    /// Starts without writes.
    pub fn new(base: &'a dyn IndexRead) -> Self {
        Self { base, changes: Changes::new() }
    }

    /// Sets `key` to `value`.
    pub fn put(&mut self, key: impl AsRef<[u8]>, value: impl AsRef<[u8]>) {
        self.put_with(key.as_ref(), |buffer| buffer.extend_from_slice(value.as_ref()));
    }

    /// Sets `key` to the bytes that `append_value` appends to its argument.
    pub fn put_with(&mut self, key: &[u8], append_value: impl FnOnce(&mut Vec<u8>)) {
        self.write_value(key, false, append_value);
    }

    /// As [`Self::put_with`], for a `key` that must be absent. If it is deleted before the next
    /// flush, neither the row nor a tombstone reaches the disk.
    pub fn create_with(&mut self, key: &[u8], append_value: impl FnOnce(&mut Vec<u8>)) {
        debug_assert!(!matches!(self.get(key), Ok(Some(_))), "the created key {key:?} exists");
        self.write_value(key, true, append_value);
    }

    fn write_value(&mut self, key: &[u8], is_new: bool, append_value: impl FnOnce(&mut Vec<u8>)) {
        self.changes.write(key, is_new, |buffer| {
            append_value(buffer);
            true
        });
    }

    /// Removes `key`.
    pub fn delete(&mut self, key: impl AsRef<[u8]>) {
        self.changes.write(key.as_ref(), false, |_| false);
    }

    /// Marks the current state.
    pub fn create_savepoint(&self) -> Savepoint {
        Savepoint(self.changes.get_write_count())
    }

    /// Discards the writes that were made after `savepoint`.
    pub fn roll_back(&mut self, savepoint: Savepoint) {
        self.changes.truncate(savepoint.0);
    }

    /// Moves the writes to a transaction with the same base, until [`Self::restore_changes`].
    pub fn lend_changes(&mut self) -> Self {
        Self { base: self.base, changes: std::mem::take(&mut self.changes) }
    }

    /// Takes back the writes of a result of [`Self::lend_changes`].
    pub fn restore_changes(&mut self, changes: Changes) {
        self.changes = changes;
    }

    /// Returns the writes in key order.
    pub fn into_batch(self) -> WriteBatch {
        self.changes.to_batch(&[])
    }

    /// Returns the writes for [`super::Index::write_changes`].
    pub fn into_changes(self) -> Changes {
        self.changes
    }

    /// Lazily reads the writes in the non-empty range `[start, end)`.
    fn scan_writes(
        &self,
        start: &[u8],
        end: &[u8],
        direction: Direction,
    ) -> impl Iterator<Item = (Bytes, Option<&[u8]>)> + use<'_> {
        let mut start = Bound::Included(Bytes::copy_from_slice(start));
        let mut end = Bytes::copy_from_slice(end);
        let keys = std::iter::from_fn(move || {
            let keys = self.changes.sort_keys();
            let mut range = keys.range::<Bytes, _>((start.as_ref(), Bound::Excluded(&end)));
            match direction {
                Direction::Forward => {
                    range.next().cloned().inspect(|key| start = Bound::Excluded(key.clone()))
                }
                Direction::Reverse => range.next_back().cloned().inspect(|key| end = key.clone()),
            }
        });
        keys.filter_map(|key| self.changes.get(&key).map(|change| (key, change.value)))
    }
}

impl IndexRead for Transaction<'_> {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>> {
        match self.changes.get(key) {
            Some(change) => Ok(change.value.map(Bytes::copy_from_slice)),
            None => self.base.get(key),
        }
    }

    fn prefetch(&self, prefix: &[u8], suffixes: &[&[u8]]) {
        self.base.prefetch(prefix, suffixes);
    }

    fn scan(&self, start: &[u8], end: &[u8], direction: Direction) -> Rows<'_> {
        if start >= end {
            return Box::new(std::iter::empty());
        }
        let mut writes = self.scan_writes(start, end, direction).peekable();
        let mut base = self.base.scan(start, end, direction).peekable();
        Box::new(std::iter::from_fn(move || {
            loop {
                let order = match (base.peek(), writes.peek(), direction) {
                    (Some(Ok((key, _))), Some((written, _)), Direction::Forward) => {
                        key.cmp(written)
                    }
                    (Some(Ok((key, _))), Some((written, _)), Direction::Reverse) => {
                        written.cmp(key)
                    }
                    (None, Some(_), _) => Ordering::Greater,
                    _ => Ordering::Less,
                };
                match order {
                    Ordering::Less => return base.next(),
                    Ordering::Equal => drop(base.next()),
                    Ordering::Greater => {}
                }
                if let (key, Some(value)) = writes.next()? {
                    return Some(Ok((key, Bytes::copy_from_slice(value))));
                }
            }
        }))
    }
}
