//! Buffered writes on top of a snapshot.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::ops::Bound;

use bytes::Bytes;

use super::{Direction, IndexRead, Rows, WriteBatch};
use crate::Result;

/// Collects a [`WriteBatch`]. Reads see the buffered writes.
pub struct Transaction<'a> {
    base: &'a dyn IndexRead,
    writes: BTreeMap<Bytes, Option<Bytes>>,
}

impl<'a> Transaction<'a> {
    /// Starts without writes.
    pub fn new(base: &'a dyn IndexRead) -> Self {
        Self { base, writes: BTreeMap::new() }
    }

    /// Sets `key` to `value`.
    pub fn put(&mut self, key: impl Into<Bytes>, value: impl Into<Bytes>) {
        self.writes.insert(key.into(), Some(value.into()));
    }

    /// Removes `key`.
    pub fn delete(&mut self, key: impl Into<Bytes>) {
        self.writes.insert(key.into(), None);
    }

    /// Returns the writes in key order.
    pub fn into_batch(self) -> WriteBatch {
        self.writes.into_iter().collect()
    }
}

impl IndexRead for Transaction<'_> {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>> {
        match self.writes.get(key) {
            Some(value) => Ok(value.clone()),
            None => self.base.get(key),
        }
    }

    fn scan(&self, start: &[u8], end: &[u8], direction: Direction) -> Rows<'_> {
        if start >= end {
            return Box::new(std::iter::empty());
        }
        let mut range =
            self.writes.range::<[u8], _>((Bound::Included(start), Bound::Excluded(end)));
        let mut writes = std::iter::from_fn(move || match direction {
            Direction::Forward => range.next(),
            Direction::Reverse => range.next_back(),
        })
        .peekable();
        let mut base = self.base.scan(start, end, direction).peekable();
        Box::new(std::iter::from_fn(move || {
            loop {
                let order = match (base.peek(), writes.peek(), direction) {
                    (Some(Ok((key, _))), Some((written, _)), Direction::Forward) => {
                        key.cmp(written)
                    }
                    (Some(Ok((key, _))), Some((written, _)), Direction::Reverse) => {
                        (*written).cmp(key)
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
                    return Some(Ok((key.clone(), value.clone())));
                }
            }
        }))
    }
}
