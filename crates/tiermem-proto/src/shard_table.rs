//! An ordered map by shard ID whose clones share their unchanged parts.
//!
//! Shard IDs are dense, so the table is a list of reference-counted chunks. A clone, a change and the
//! comparison with an earlier clone cost one step for each chunk, instead of one for each shard.
//!
//! Invariant: no chunk is empty.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Index;
use std::sync::Arc;

use serde::ser::SerializeMap;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::ShardId;

/// The consecutive IDs that share a chunk.
const CHUNK_LENGTH: u32 = 64;

/// Its methods and its encoding are those of a `BTreeMap<ShardId, V>`.
#[derive(Clone)]
pub struct ShardTable<V> {
    chunks: BTreeMap<u32, Arc<BTreeMap<ShardId, V>>>,
    length: usize,
}

#[allow(missing_docs)]
impl<V> ShardTable<V> {
    pub fn len(&self) -> usize {
        self.length
    }

    pub fn is_empty(&self) -> bool {
        self.length == 0
    }

    pub fn get(&self, id: &ShardId) -> Option<&V> {
        self.chunks.get(&(id.0 / CHUNK_LENGTH))?.get(id)
    }

    pub fn contains_key(&self, id: &ShardId) -> bool {
        self.get(id).is_some()
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (&ShardId, &V)> + Clone {
        self.chunks.values().flat_map(|chunk| chunk.iter())
    }

    pub fn keys(&self) -> impl DoubleEndedIterator<Item = &ShardId> + Clone {
        self.iter().map(|(id, _)| id)
    }

    pub fn values(&self) -> impl DoubleEndedIterator<Item = &V> + Clone {
        self.iter().map(|(_, value)| value)
    }

    /// The entries that `other` lacks, or has with another value.
    pub fn iterate_changes<'a>(&'a self, other: &Self) -> impl Iterator<Item = (&'a ShardId, &'a V)>
    where
        V: PartialEq,
    {
        let is_shared =
            |index, chunk| other.chunks.get(index).is_some_and(|c| Arc::ptr_eq(c, chunk));
        let chunks = self.chunks.iter().filter(move |(index, chunk)| !is_shared(*index, *chunk));
        let entries = chunks.flat_map(|(_, chunk)| chunk.iter());
        entries.filter(|(id, value)| other.get(id) != Some(value))
    }

    /// The entries whose ID `other` lacks.
    pub fn iterate_missing<'a, W>(
        &'a self,
        other: &ShardTable<W>,
    ) -> impl Iterator<Item = (&'a ShardId, &'a V)> {
        let is_full =
            |index| other.chunks.get(index).is_some_and(|c| c.len() == CHUNK_LENGTH as usize);
        let chunks = self.chunks.iter().filter(move |(index, _)| !is_full(*index));
        chunks.flat_map(|(_, chunk)| chunk.iter()).filter(|(id, _)| !other.contains_key(id))
    }
}

#[allow(missing_docs)]
impl<V: Clone> ShardTable<V> {
    pub fn get_mut(&mut self, id: &ShardId) -> Option<&mut V> {
        Arc::make_mut(self.chunks.get_mut(&(id.0 / CHUNK_LENGTH))?).get_mut(id)
    }

    pub fn insert(&mut self, id: ShardId, value: V) {
        let chunk = Arc::make_mut(self.chunks.entry(id.0 / CHUNK_LENGTH).or_default());
        self.length += usize::from(chunk.insert(id, value).is_none());
    }

    pub fn insert_all(&mut self, other: &Self) {
        self.extend(other.iter().map(|(id, value)| (*id, value.clone())));
    }

    /// It copies all shared chunks.
    pub fn iter_mut(&mut self) -> impl Iterator<Item = (&ShardId, &mut V)> {
        self.chunks.values_mut().flat_map(Arc::make_mut)
    }

    /// It copies all shared chunks.
    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut V> {
        self.iter_mut().map(|(_, value)| value)
    }

    /// It copies all chunks.
    pub fn retain(&mut self, is_kept: impl Fn(&ShardId, &V) -> bool) {
        let entries = self.iter().filter(|(id, value)| is_kept(id, value));
        *self = entries.map(|(id, value)| (*id, value.clone())).collect();
    }
}

impl<V> Default for ShardTable<V> {
    fn default() -> Self {
        Self { chunks: BTreeMap::new(), length: 0 }
    }
}

impl<V: PartialEq> PartialEq for ShardTable<V> {
    fn eq(&self, other: &Self) -> bool {
        self.length == other.length && self.iterate_changes(other).next().is_none()
    }
}

impl<V: Eq> Eq for ShardTable<V> {}

impl<V: fmt::Debug> fmt::Debug for ShardTable<V> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_map().entries(self.iter()).finish()
    }
}

impl<V> Index<&ShardId> for ShardTable<V> {
    type Output = V;

    fn index(&self, id: &ShardId) -> &V {
        self.get(id).unwrap_or_else(|| panic!("the table has no shard {id}"))
    }
}

impl<V: Clone> Extend<(ShardId, V)> for ShardTable<V> {
    fn extend<I: IntoIterator<Item = (ShardId, V)>>(&mut self, entries: I) {
        entries.into_iter().for_each(|(id, value)| self.insert(id, value));
    }
}

impl<V: Clone> FromIterator<(ShardId, V)> for ShardTable<V> {
    fn from_iter<I: IntoIterator<Item = (ShardId, V)>>(entries: I) -> Self {
        let mut table = Self::default();
        table.extend(entries);
        table
    }
}

impl<V: Serialize> Serialize for ShardTable<V> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut map = serializer.serialize_map(Some(self.length))?;
        self.iter().try_for_each(|(id, value)| map.serialize_entry(id, value))?;
        map.end()
    }
}

impl<'de, V: Clone + Deserialize<'de>> Deserialize<'de> for ShardTable<V> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        BTreeMap::deserialize(deserializer).map(Self::from_iter)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec::{self, Extension};

    fn create_entries() -> BTreeMap<ShardId, u32> {
        (0..200).chain([1000, u32::MAX]).map(|id| (ShardId(id), id)).collect()
    }

    #[test]
    fn encoding_equals_that_of_a_btree_map() {
        let (entries, table) = (create_entries(), ShardTable::from_iter(create_entries()));
        let encoding = codec::encode(&(&entries, Extension(entries.clone())));
        assert_eq!(codec::encode(&(&table, Extension(table.clone()))), encoding);
        assert_eq!(codec::decode(&encoding).ok(), Some((table.clone(), Extension(table))));
    }

    #[test]
    fn change_of_a_clone_copies_only_its_chunk() {
        let original = ShardTable::from_iter(create_entries());
        let mut table = original.clone();
        table.extend([(ShardId(3), 3), (ShardId(70), 0), (ShardId(200), 0)]);
        assert_eq!(original, ShardTable::from_iter(create_entries()));
        assert_eq!(table.len(), original.len() + 1);
        assert!(table.iterate_changes(&original).map(|(id, _)| id.0).eq([70, 200]));
        assert!(table.iterate_missing(&original).map(|(id, _)| id.0).eq([200]));
        let is_shared = |chunk: &&Arc<_>| Arc::strong_count(chunk) == 2;
        assert_eq!(table.chunks.values().filter(is_shared).count(), original.chunks.len() - 3);
    }
}
