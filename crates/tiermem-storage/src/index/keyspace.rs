//! The private part of the index that one replica owns.

use std::sync::Arc;

use bytes::Bytes;

use super::{Direction, IndexRead, Rows, RowsWithTombstones, remove_tombstones};
use crate::Result;

/// The rows of a snapshot that have one key prefix, with the prefix removed.
#[derive(Clone)]
pub struct Keyspace {
    snapshot: Arc<dyn IndexRead>,
    prefix: Bytes,
}

impl Keyspace {
    /// Restricts `snapshot` to `prefix`.
    pub fn new(snapshot: Arc<dyn IndexRead>, prefix: Bytes) -> Self {
        Self { snapshot, prefix }
    }

    /// Converts `key` to its key in the whole index.
    pub fn qualify(&self, key: &[u8]) -> Vec<u8> {
        [&self.prefix, key].concat()
    }
}

impl IndexRead for Keyspace {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>> {
        let mut buffer = [0; 128];
        let Some(qualified) = buffer.get_mut(..self.prefix.len() + key.len()) else {
            return self.snapshot.get(&self.qualify(key));
        };
        let (prefix, remainder) = qualified.split_at_mut(self.prefix.len());
        prefix.copy_from_slice(&self.prefix);
        remainder.copy_from_slice(key);
        self.snapshot.get(qualified)
    }

    fn prefetch(&self, prefix: &[u8], suffixes: &[&[u8]]) {
        self.snapshot.prefetch(&self.qualify(prefix), suffixes);
    }

    fn scan(&self, start: &[u8], end: &[u8], direction: Direction) -> Rows<'_> {
        remove_tombstones(self.scan_with_tombstones(start, end, direction))
    }

    fn scan_with_tombstones(
        &self,
        start: &[u8],
        end: &[u8],
        direction: Direction,
    ) -> RowsWithTombstones<'_> {
        let rows =
            self.snapshot.scan_with_tombstones(&self.qualify(start), &self.qualify(end), direction);
        Box::new(rows.map(|row| row.map(|(key, value)| (key.slice(self.prefix.len()..), value))))
    }
}
