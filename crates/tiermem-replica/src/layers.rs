//! Copy-on-write keyspaces, with which a split takes constant time.
//!
//! A split freezes the rows of the parent, and gives each half an empty keyspace on top of them.
//! Each node then copies the rows that a half still has into its keyspace, in small steps. This is
//! local: it never changes what a replica reads, and a snapshot carries only that.
//!
//! Invariant: below the cursor, the top keyspace has every row and no tombstone. From the cursor on,
//! its rows and tombstones override those of the base.

use std::cmp::Ordering;
use std::sync::Arc;

use bytes::Bytes;
use itertools::{EitherOrBoth, Itertools};
use serde::{Deserialize, Serialize};
use tiermem_storage::Result;
use tiermem_storage::index::{
    Changes, Direction, Index, IndexRead, Keyspace, Rows, RowsWithTombstones, WriteBatch,
    remove_tombstones,
};

use crate::keyspace::{KEYSPACE_END, KeyspaceId};

/// The value of a deleted row. No encoded row is equal to it, since no integer has that many bytes.
const TOMBSTONE: &[u8] = &[0xFF; 20];

/// The keyspaces that hold the rows of one replica.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Layers {
    /// Receives the writes.
    top: KeyspaceId,
    base: Option<Arc<Base>>,
}

/// Frozen rows, of which those below `cursor` have been merged into the layer above.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Base {
    layers: Layers,
    cursor: Bytes,
}

impl From<KeyspaceId> for Layers {
    fn from(top: KeyspaceId) -> Self {
        Self { top, base: None }
    }
}

impl Layers {
    /// Returns the same rows, with the empty keyspace `top` for writes. `self` must not be written
    /// to any more.
    pub fn fork(&self, top: KeyspaceId) -> Self {
        Self { top, base: Some(Arc::new(Base { layers: self.clone(), cursor: Bytes::new() })) }
    }

    pub fn has_base(&self) -> bool {
        self.base.is_some()
    }

    pub fn list_keyspaces(&self) -> impl Iterator<Item = KeyspaceId> + '_ {
        std::iter::successors(Some(self), |layers| Some(&layers.base.as_ref()?.layers))
            .map(|layers| layers.top)
    }

    pub fn open(&self, snapshot: Arc<dyn IndexRead>) -> Keyspace {
        let Some(base) = &self.base else { return self.top.open(snapshot) };
        let (top, cursor) = (self.top.open(snapshot.clone()), base.cursor.clone());
        let overlay = Overlay { top, base: base.layers.open(snapshot), cursor };
        Keyspace::new(Arc::new(overlay), Bytes::new())
    }

    /// Converts writes of rows to writes of the whole index.
    pub fn qualify(&self, mut batch: WriteBatch) -> WriteBatch {
        if let Some(base) = &self.base {
            for (_, value) in batch.iter_mut().filter(|(key, _)| *key >= base.cursor) {
                value.get_or_insert(Bytes::from_static(TOMBSTONE));
            }
        }
        self.top.qualify(batch)
    }

    /// Writes `changes` of the rows, together with `replica_row`.
    pub fn write_changes(
        &self,
        index: &dyn Index,
        changes: &Changes,
        replica_row: (Bytes, Option<Bytes>),
    ) {
        if self.base.is_none() {
            return index.write_changes(&self.top.encode_prefix(), changes, vec![replica_row]);
        }
        let mut batch = self.qualify(changes.to_batch(&[]));
        batch.push(replica_row);
        index.write(batch);
    }

    /// Merges the next `row_count` keys of the base into the top. Returns the writes of the whole
    /// index, and the layers that are valid with them.
    pub fn merge_rows(
        &self,
        snapshot: Arc<dyn IndexRead>,
        row_count: usize,
    ) -> Result<(WriteBatch, Self)> {
        let Some(base) = &self.base else { return Ok((WriteBatch::new(), self.clone())) };
        let (top_rows, base_rows) = (self.top.open(snapshot.clone()), base.layers.open(snapshot));
        let [top_rows, base_rows] = [&top_rows, &base_rows]
            .map(|rows| rows.scan(&base.cursor, KEYSPACE_END, Direction::Forward));
        let mut rows = join_rows(top_rows, base_rows, Direction::Forward);
        let mut batch = WriteBatch::new();
        for row in rows.by_ref().take(row_count) {
            // Copies, because a slice would keep a whole index block in memory.
            match row? {
                Row { key, value, is_in_top: false } => {
                    batch.push((key, Some(Bytes::copy_from_slice(&value))));
                }
                Row { key, value, .. } if value == TOMBSTONE => batch.push((key, None)),
                Row { .. } => {}
            }
        }
        let base = rows.next().transpose()?.map(|row| {
            Arc::new(Base { layers: base.layers.clone(), cursor: Bytes::copy_from_slice(&row.key) })
        });
        Ok((self.top.qualify(batch), Self { top: self.top, base }))
    }
}

struct Row {
    key: Bytes,
    value: Bytes,
    is_in_top: bool,
}

type RowResult<Value> = Result<(Bytes, Value)>;

/// Pairs the rows with equal keys.
pub(crate) fn pair_rows<Value>(
    top: impl Iterator<Item = RowResult<Value>>,
    base: impl Iterator<Item = RowResult<Value>>,
    direction: Direction,
) -> impl Iterator<Item = EitherOrBoth<RowResult<Value>>> {
    top.merge_join_by(base, move |top, base| match (top, base, direction) {
        (Ok((top, _)), Ok((base, _)), Direction::Forward) => top.cmp(base),
        (Ok((top, _)), Ok((base, _)), Direction::Reverse) => base.cmp(top),
        (Err(_), ..) => Ordering::Less,
        (_, Err(_), _) => Ordering::Greater,
    })
}

/// Yields each key once, from `top` if both have it. Tombstones are included.
fn join_rows<'a>(
    top: Rows<'a>,
    base: Rows<'a>,
    direction: Direction,
) -> impl Iterator<Item = Result<Row>> + 'a {
    pair_rows(top, base, direction).map(|row| {
        let is_in_top = row.has_left();
        row.into_left().map(|(key, value)| Row { key, value, is_in_top })
    })
}

struct Overlay {
    top: Keyspace,
    base: Keyspace,
    cursor: Bytes,
}

impl IndexRead for Overlay {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>> {
        match self.top.get(key)? {
            None if key >= &self.cursor[..] => self.base.get(key),
            value => Ok(value.filter(|value| *value != TOMBSTONE)),
        }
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
        let base = self.base.scan_with_tombstones(start.max(&self.cursor), end, direction);
        let pairs =
            pair_rows(self.top.scan_with_tombstones(start, end, direction), base, direction);
        let rows = pairs.map(|pair| match pair {
            // Only `TOMBSTONE` hides a row of the base.
            EitherOrBoth::Both(Ok((_, None)), base) => base,
            pair => pair.into_left(),
        });
        Box::new(rows.map_ok(|(key, value)| (key, value.filter(|value| *value != TOMBSTONE))))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};
    use tiermem_storage::index::MemoryIndex;

    use super::*;

    #[test]
    fn forks_read_like_independent_maps() {
        for seed in 0..40 {
            let (mut random, index) = (SmallRng::seed_from_u64(seed), MemoryIndex::default());
            let mut replicas = vec![(Layers::from(KeyspaceId(1)), BTreeMap::<Bytes, Bytes>::new())];
            for step in 1..400u32 {
                let position = random.random_range(0..replicas.len());
                let key = Bytes::from(vec![random.random_range(1..30)]);
                let (layers, expected) = &mut replicas[position];
                match random.random_range(0..100) {
                    0..2 => {
                        let child = (layers.fork(KeyspaceId(2 * step)), expected.clone());
                        *layers = layers.fork(KeyspaceId(2 * step + 1));
                        replicas.push(child);
                    }
                    2..20 => {
                        let (batch, merged) = layers.merge_rows(index.snapshot(), 4).unwrap();
                        index.write(batch);
                        *layers = merged;
                    }
                    20..50 => {
                        expected.remove(&key);
                        index.write(layers.qualify(vec![(key.clone(), None)]));
                    }
                    _ => {
                        let value = Bytes::from(step.to_string());
                        expected.insert(key.clone(), value.clone());
                        index.write(layers.qualify(vec![(key.clone(), Some(value))]));
                    }
                }
                for (layers, expected) in &replicas {
                    let rows = layers.open(index.snapshot());
                    let scan = |direction| rows.scan(&key, KEYSPACE_END, direction).flatten();
                    let expected_rows = expected.clone().split_off(&key);
                    assert!(scan(Direction::Forward).eq(expected_rows.clone()), "seed {seed}");
                    assert!(scan(Direction::Reverse).eq(expected_rows.into_iter().rev()));
                    assert_eq!(rows.get(&key).unwrap().as_ref(), expected.get(&key));
                }
            }
        }
    }
}
