//! The order of the keys that were written between two flushes.
//!
//! The rows are in a hash table, so scans and the flush take their order from here. A write only
//! appends its key. Keys are sorted in small runs, which a background thread merges. Each run is
//! one contiguous buffer, so sorting and merging miss the CPU cache far less than a search tree.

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
    pub fn open_cursors(&self, start: &[u8], end: &[u8]) -> impl Iterator<Item = Cursor> {
        let runs = self.list_runs(|key| start <= key && key < end);
        runs.into_iter().filter_map(move |keys| {
            let first = keys.count_below(start);
            let is_in_range = first < keys.ends.len() && keys.get(first) < end;
            is_in_range.then(|| Cursor { positions: first..keys.count_below(end), keys })
        })
    }
}

/// The unread keys of one run; at least one.
pub(super) struct Cursor {
    keys: Arc<KeyList>,
    positions: Range<usize>,
}

/// Lazily merges the keys of `cursors`, without duplicates.
pub(super) fn merge_keys(
    mut cursors: Vec<Cursor>,
    direction: Direction,
) -> impl Iterator<Item = Bytes> {
    std::iter::from_fn(move || {
        let key = Bytes::copy_from_slice(match direction {
            Direction::Forward => cursors.iter().map(|c| c.keys.get(c.positions.start)).min()?,
            Direction::Reverse => cursors.iter().map(|c| c.keys.get(c.positions.end - 1)).max()?,
        });
        cursors.retain_mut(|Cursor { keys, positions }| {
            match direction {
                Direction::Forward => {
                    positions.start += usize::from(keys.get(positions.start) == key)
                }
                Direction::Reverse => {
                    positions.end -= usize::from(keys.get(positions.end - 1) == key)
                }
            }
            positions.start < positions.end
        });
        Some(key)
    })
}
