//! The rows of early commands, which a leader reads on top of the index and never writes to it.
//!
//! Invariant: for each key that a command after the stored state has changed, they have its latest value.
//! They have no value that is older than the stored state.

use std::sync::Arc;

use bytes::Bytes;
use imbl::OrdMap;
use tiermem_storage::Result;
use tiermem_storage::index::{
    Direction, IndexRead, Keyspace, Rows, RowsWithTombstones, WriteBatch, remove_tombstones,
};

use crate::layers::pair_rows;

/// The value of each key, with the last log index of the batch that has written it. A clone takes
/// constant time.
#[derive(Clone, Default)]
pub(crate) struct EarlyRows(OrdMap<Bytes, (u64, Option<Bytes>)>);

impl EarlyRows {
    /// Adds the `writes` of the commands through `last_index`.
    pub fn add_batch(&mut self, last_index: u64, writes: WriteBatch) {
        self.0.extend(writes.into_iter().map(|(key, value)| (key, (last_index, value))));
    }

    /// Removes those of `keys` that no batch after `last_index` has written.
    pub fn remove_batch(&mut self, last_index: u64, keys: &[Bytes]) {
        for key in keys {
            if self.0.get(key).is_some_and(|(index, _)| *index <= last_index) {
                self.0.remove(key);
            }
        }
    }

    /// Returns `stored_rows` with the effects of the early commands.
    pub fn open(&self, stored_rows: Keyspace) -> Keyspace {
        Keyspace::new(Arc::new(Overlay { early_rows: self.clone(), stored_rows }), Bytes::new())
    }
}

struct Overlay {
    early_rows: EarlyRows,
    stored_rows: Keyspace,
}

impl IndexRead for Overlay {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>> {
        match self.early_rows.0.get(key) {
            Some((_, value)) => Ok(value.clone()),
            None => self.stored_rows.get(key),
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
        if start >= end {
            return Box::new(std::iter::empty());
        }
        let range = Bytes::copy_from_slice(start)..Bytes::copy_from_slice(end);
        let rows = self.early_rows.0.range(range);
        let rows = rows.map(|(key, (_, value))| Ok((key.clone(), value.clone())));
        let rows: RowsWithTombstones<'_> = match direction {
            Direction::Forward => Box::new(rows),
            Direction::Reverse => Box::new(rows.rev()),
        };
        let stored_rows = self.stored_rows.scan_with_tombstones(start, end, direction);
        Box::new(pair_rows(rows, stored_rows, direction).map(|pair| pair.into_left()))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};
    use tiermem_storage::index::{Index, MemoryIndex};

    use super::*;

    #[test]
    fn rows_equal_the_latest_state_whatever_prefix_the_index_has() {
        let mut random = SmallRng::seed_from_u64(0);
        let (index, mut early_rows) = (MemoryIndex::default(), EarlyRows::default());
        let (mut expected, mut batches) = (BTreeMap::new(), std::collections::VecDeque::new());
        for last_index in 0..2000u64 {
            let value = Bytes::from(last_index.to_string());
            let keys = (0..200u8).filter_map(|key| {
                let write =
                    (Bytes::from(vec![key]), random.random_bool(0.7).then(|| value.clone()));
                random.random_bool(0.02).then_some(write)
            });
            let writes = WriteBatch::from_iter(keys);
            expected.extend(writes.clone());
            early_rows.add_batch(last_index, writes.clone());
            batches.push_back((last_index, writes));
            while random.random_bool(0.5)
                && let Some((stored_index, writes)) = batches.pop_front()
            {
                let keys = Vec::from_iter(writes.iter().map(|(key, _)| key.clone()));
                index.write(writes);
                early_rows.remove_batch(stored_index, &keys);
            }
            assert!(!batches.is_empty() || early_rows.0.is_empty());

            let rows = early_rows.open(Keyspace::new(index.snapshot(), Bytes::new()));
            let [start, end] = [0; 2].map(|_| [random.random_range(0..200u8)]);
            let selected = expected.iter().filter(|(key, _)| (start[0]..end[0]).contains(&key[0]));
            let mut expected_rows =
                Vec::from_iter(selected.filter_map(|(key, v)| Some((key.clone(), v.clone()?))));
            for direction in [Direction::Forward, Direction::Reverse] {
                let actual = Vec::from_iter(rows.scan(&start, &end, direction).map(Result::unwrap));
                assert_eq!(actual, expected_rows);
                expected_rows.reverse();
            }
            assert_eq!(rows.get(&start).unwrap(), expected.get(&start[..]).cloned().flatten());
        }
    }
}
