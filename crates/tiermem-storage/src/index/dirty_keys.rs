//! The order of the keys that were written between two flushes.
//!
//! The rows are in a hash table, so scans and the flush take their order from here. A write only
//! appends its key. Keys are sorted in small runs, which a background thread merges. Each run is
//! one contiguous buffer, so sorting and merging miss the CPU cache far less than a search tree.

use std::cmp::Ordering;
use std::collections::binary_heap::{BinaryHeap, PeekMut};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use itertools::Itertools;
use parking_lot::{Mutex, MutexGuard};

use super::Direction;

/// The number of keys that a write sorts at once, and that a scan may have to filter.
const UNSORTED_KEY_COUNT: usize = 256;
/// This many runs of one tier become one run of the next.
const MERGE_WIDTH: usize = 8;

/// A list of keys in one buffer.
#[derive(Default)]
pub(super) struct KeyList {
    bytes: Vec<u8>,
    ends: Vec<usize>,
}

impl KeyList {
    fn push(&mut self, key: &[u8]) {
        self.bytes.extend_from_slice(key);
        self.ends.push(self.bytes.len());
    }

    fn get(&self, position: usize) -> &[u8] {
        let start = position.checked_sub(1).map_or(0, |previous| self.ends[previous]);
        &self.bytes[start..self.ends[position]]
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = &[u8]> {
        (0..self.ends.len()).map(|position| self.get(position))
    }

    /// Sorts `keys` and removes duplicates.
    fn sort<'a>(keys: impl Iterator<Item = &'a [u8]>) -> Self {
        let mut keys: Vec<_> = keys.collect();
        keys.sort_unstable();
        let mut sorted = Self::with_capacity(keys.iter().map(|key| key.len()).sum(), keys.len());
        keys.into_iter().dedup().for_each(|key| sorted.push(key));
        sorted
    }

    fn with_capacity(byte_count: usize, key_count: usize) -> Self {
        Self { bytes: Vec::with_capacity(byte_count), ends: Vec::with_capacity(key_count) }
    }

    /// Lazily merges sorted `lists`, without duplicates.
    pub fn merge<'a>(lists: impl Iterator<Item = &'a Arc<Self>>) -> impl Iterator<Item = &'a [u8]> {
        lists.map(|list| list.iter()).kmerge().dedup()
    }

    /// The number of keys of a sorted list that are below `bound`.
    fn count_below(&self, bound: &[u8]) -> usize {
        let (mut low, mut high) = (0, self.ends.len());
        while low < high {
            let middle = low.midpoint(high);
            (low, high) = if self.get(middle) < bound { (middle + 1, high) } else { (low, middle) };
        }
        low
    }
}

#[derive(Clone)]
struct Run {
    /// The number of merges that its keys have been through.
    tier: u32,
    keys: Arc<KeyList>,
}

/// The contents of [`DirtyKeys`].
#[derive(Default)]
pub(super) struct KeyRuns {
    unsorted: KeyList,
    /// In descending order of tier.
    runs: Vec<Run>,
}

impl KeyRuns {
    /// Adds `key`, and returns whether runs have become ready for a merge.
    pub fn add_key(&mut self, key: &[u8]) -> bool {
        self.unsorted.push(key);
        if self.unsorted.ends.len() < UNSORTED_KEY_COUNT {
            return false;
        }
        self.runs.push(Run { tier: 0, keys: Arc::new(KeyList::sort(self.unsorted.iter())) });
        self.unsorted.bytes.clear();
        self.unsorted.ends.clear();
        self.runs.iter().rev().take_while(|run| run.tier == 0).count() % MERGE_WIDTH == 0
    }

    /// The position and the runs of the oldest complete merge.
    fn select_merge(&self) -> Option<(usize, Vec<Run>)> {
        let mut windows = self.runs.windows(MERGE_WIDTH).enumerate();
        let (position, runs) =
            windows.find(|(_, runs)| runs[0].tier == runs[MERGE_WIDTH - 1].tier)?;
        Some((position, runs.to_vec()))
    }
}

/// A growing set of keys.
#[derive(Default)]
pub(super) struct DirtyKeys(Mutex<KeyRuns>);

impl DirtyKeys {
    pub fn lock(&self) -> MutexGuard<'_, KeyRuns> {
        self.0.lock()
    }

    /// Merges runs without blocking writes. Only one thread may call it.
    pub fn merge_runs(&self) {
        loop {
            let Some((position, runs)) = self.lock().select_merge() else { return };
            let lists = || runs.iter().map(|run| &run.keys);
            let mut keys = KeyList::with_capacity(
                lists().map(|list| list.bytes.len()).sum(),
                lists().map(|list| list.ends.len()).sum(),
            );
            KeyList::merge(lists()).for_each(|key| keys.push(key));
            let merged = Run { tier: runs[0].tier + 1, keys: Arc::new(keys) };
            self.lock().runs.splice(position..position + MERGE_WIDTH, [merged]);
        }
    }

    /// Returns sorted runs that hold at least all keys for which `is_selected` holds.
    pub fn list_runs(&self, is_selected: impl Fn(&[u8]) -> bool) -> Vec<Arc<KeyList>> {
        let contents = self.lock();
        let newest = KeyList::sort(contents.unsorted.iter().filter(|key| is_selected(key)));
        contents.runs.iter().map(|run| run.keys.clone()).chain([Arc::new(newest)]).collect()
    }

    /// Selects the keys in `[start, end)`.
    pub fn open_cursors(
        &self,
        start: &[u8],
        end: &[u8],
        direction: Direction,
    ) -> impl Iterator<Item = Cursor> {
        let runs = self.list_runs(|key| start <= key && key < end);
        runs.into_iter().filter_map(move |keys| {
            let first = keys.count_below(start);
            let is_in_range = first < keys.ends.len() && keys.get(first) < end;
            is_in_range.then(|| Cursor { positions: first..keys.count_below(end), keys, direction })
        })
    }
}

/// The unread keys of one run; at least one. The greatest cursor has the next key of the scan.
pub(super) struct Cursor {
    keys: Arc<KeyList>,
    positions: Range<usize>,
    direction: Direction,
}

impl Cursor {
    fn peek_key(&self) -> &[u8] {
        #[cfg(test)]
        tests::PEEK_COUNT.set(tests::PEEK_COUNT.get() + 1);
        self.keys.get(match self.direction {
            Direction::Forward => self.positions.start,
            Direction::Reverse => self.positions.end - 1,
        })
    }

    fn skip_key(&mut self) {
        match self.direction {
            Direction::Forward => self.positions.start += 1,
            Direction::Reverse => self.positions.end -= 1,
        }
    }
}

impl Ord for Cursor {
    fn cmp(&self, other: &Self) -> Ordering {
        let order = self.peek_key().cmp(other.peek_key());
        if self.direction == Direction::Forward { order.reverse() } else { order }
    }
}

impl PartialOrd for Cursor {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Cursor {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Cursor {}

/// Lazily merges the keys of `cursors`, without duplicates. There are thousands of cursors if the
/// thread that merges runs is starved, so a key must not cost a comparison with each.
pub(super) fn merge_keys(mut cursors: BinaryHeap<Cursor>) -> impl Iterator<Item = Bytes> {
    std::iter::from_fn(move || {
        let key = Bytes::copy_from_slice(cursors.peek()?.peek_key());
        while let Some(mut cursor) = cursors.peek_mut().filter(|cursor| cursor.peek_key() == key) {
            cursor.skip_key();
            if cursor.positions.is_empty() {
                PeekMut::pop(cursor);
            }
        }
        Some(key)
    })
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    thread_local! {
        pub static PEEK_COUNT: Cell<usize> = const { Cell::new(0) };
    }

    #[test]
    fn merge_of_many_runs_takes_logarithmic_comparisons_for_each_key() {
        const KEY_COUNT: u32 = 50_000;
        let keys = DirtyKeys::default();
        // Each key is added twice, and each run spans the whole range.
        for index in 0..2 * KEY_COUNT {
            keys.lock().add_key(&(index * 7919 % KEY_COUNT).to_be_bytes());
        }
        let mut expected: Vec<_> = (0..KEY_COUNT).map(|key| key.to_be_bytes().to_vec()).collect();
        for direction in [Direction::Forward, Direction::Reverse] {
            let cursors: BinaryHeap<_> = keys.open_cursors(&[0], &[1], direction).collect();
            assert_eq!(cursors.len(), 391);
            PEEK_COUNT.set(0);
            assert!(merge_keys(cursors).eq(expected.iter()), "{direction:?}");
            let peeks_per_key = PEEK_COUNT.get() / KEY_COUNT as usize;
            assert!(peeks_per_key < 100, "{direction:?}: peeks_per_key={peeks_per_key}");
            expected.reverse();
        }
    }
}
