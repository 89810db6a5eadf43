//! The rows in memory: one hash table that is both the write buffer and the row cache.
//!
//! A row stays here after its flush until it is the least recently used, so a busy row costs one
//! probe to read, and one to overwrite in place. Invariants:
//! - If a live snapshot reads a version of a key that its tables lack, that version is here.
//! - Otherwise the newest version here below the sequence of the snapshot, if there is one, equals
//!   what its tables hold.

use std::hash::BuildHasher;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use foldhash::fast::RandomState;
use hashbrown::{HashTable, hash_table};
use lsm_tree::{InternalValue, SeqNo, ValueType};
use parking_lot::{Mutex, MutexGuard};

use super::changes::Change;
use crate::Result;

/// Bounds the time for which a rehash or an eviction holds a lock.
const PARTITION_COUNT: usize = 512;
/// Eviction starts above this size. Unflushed rows count, but are not evicted.
const CAPACITY_BYTES: usize = if cfg!(test) { 32 << 10 } else { 160 << 20 };
const PARTITION_BYTES: usize = CAPACITY_BYTES / PARTITION_COUNT;
/// The memory of a version beside its key and value, with the empty slots of the hash table.
const OVERHEAD_BYTES: usize = if cfg!(test) { 1 } else { 96 };

/// The number of rows whose cache misses overlap.
const PREFETCH_WIDTH: usize = 16;

/// What a snapshot reads.
#[derive(Clone, Copy, Debug)]
pub(super) struct ReadPoint {
    /// It reads the batches below this number.
    pub sequence: SeqNo,
    /// Its tables hold the batches below this number.
    pub flushed_sequence: SeqNo,
}

/// The batch to which a write belongs.
pub(super) struct WriteContext<'a> {
    pub sequence: SeqNo,
    /// The first batch that no flush has selected.
    pub active_sequence: SeqNo,
    /// All live snapshots, in ascending order.
    pub readers: &'a [ReadPoint],
}

pub(super) struct WriteEffect {
    /// The key may be missing from the active keys.
    pub is_first_write: bool,
    /// The growth of the rows that await the next flush.
    pub dirty_bytes: isize,
}

/// One version of a row.
struct Version {
    /// The key, followed by the value.
    bytes: Box<[u8]>,
    sequence: SeqNo,
    older: Option<Box<Version>>,
    /// The part of the hash of the key that selects a slot.
    hash: u32,
    /// The clock of the partition at the latest read or write.
    use_time: u32,
    key_length: u16,
    is_deleted: bool,
    /// The key was absent before the first batch of the flush that this version belongs to.
    is_new: bool,
}

impl Version {
    fn new(Change { key, value, is_new }: Change<'_>, sequence: SeqNo, hash: u32) -> Self {
        let bytes = [key, value.unwrap_or_default()].concat().into_boxed_slice();
        let key_length = key.len().try_into().expect("an index key is shorter than 64 KiB");
        let is_deleted = value.is_none();
        Self { bytes, sequence, older: None, hash, use_time: 0, key_length, is_deleted, is_new }
    }

    fn get_key(&self) -> &[u8] {
        &self.bytes[..self.key_length.into()]
    }

    fn get_value(&self) -> Option<&[u8]> {
        (!self.is_deleted).then(|| &self.bytes[self.key_length.into()..])
    }

    fn iterate_versions(&self) -> impl Iterator<Item = &Self> {
        std::iter::successors(Some(self), |version| version.older.as_deref())
    }

    /// The newest version below `sequence`.
    fn find_visible(&self, sequence: SeqNo) -> Option<&Self> {
        self.iterate_versions().find(|version| version.sequence < sequence)
    }

    fn get_own_size(&self) -> usize {
        self.bytes.len() + OVERHEAD_BYTES
    }

    fn compute_total_size(&self) -> usize {
        self.iterate_versions().map(Self::get_own_size).sum()
    }

    /// Drops the older versions that none of `readers` reads.
    fn prune_versions(&mut self, readers: &[ReadPoint]) {
        let mut newer = self;
        while let Some(mut older) = newer.older.take() {
            let first = readers.partition_point(|reader| reader.sequence <= older.sequence);
            if readers.get(first).is_some_and(|reader| reader.sequence <= newer.sequence) {
                newer = newer.older.insert(older);
            } else {
                newer.older = older.older.take();
            }
        }
    }

    /// Replaces the value. The previous one stays as an older version if a snapshot reads it.
    fn overwrite(&mut self, change: Change<'_>, context: &WriteContext<'_>) {
        let is_new =
            if self.sequence < context.active_sequence { self.is_deleted } else { self.is_new };
        let is_read = context.readers.last().is_some_and(|newest| newest.sequence > self.sequence);
        match change.value {
            Some(value) if !is_read && self.get_value().map(<[u8]>::len) == Some(value.len()) => {
                self.bytes[self.key_length.into()..].copy_from_slice(value);
                (self.sequence, self.is_new) = (context.sequence, is_new);
            }
            _ => {
                let newest = Self::new(Change { is_new, ..change }, context.sequence, self.hash);
                let previous = std::mem::replace(self, newest);
                self.older = if is_read { Some(Box::new(previous)) } else { previous.older };
            }
        }
        self.prune_versions(context.readers);
    }

    /// Whether all `readers` find the row in their tables. The last one is the current state.
    fn is_in_tables(&self, readers: &[ReadPoint]) -> bool {
        let is_flushed = |reader: &ReadPoint| {
            let visible = self.find_visible(reader.sequence);
            visible.is_none_or(|version| version.sequence < reader.flushed_sequence)
        };
        readers.last().is_some_and(|current| self.sequence < current.flushed_sequence)
            && readers.iter().all(is_flushed)
    }

    /// Whether the row was created and deleted without reaching a table.
    fn is_cancelled(&self) -> bool {
        self.is_new && self.is_deleted
    }

    fn to_item(&self, key: Bytes, sequence: SeqNo) -> InternalValue {
        match self.get_value().map(Bytes::copy_from_slice) {
            Some(value) => InternalValue::from_components(key, value, sequence, ValueType::Value),
            None => InternalValue::new_tombstone(key, sequence),
        }
    }
}

/// The hash table uses the lowest and the highest bits of a hash.
fn widen_hash(hash: u32) -> u64 {
    u64::from(hash) << 32 | u64::from(hash)
}

#[derive(Default)]
struct Partition {
    rows: HashTable<Version>,
    bytes: usize,
    /// Counts reads and writes, and wraps.
    clock: u32,
}

impl Partition {
    fn find_row(&mut self, hash: u32, key: &[u8]) -> Option<&mut Version> {
        self.rows.find_mut(widen_hash(hash), |row| row.hash == hash && row.get_key() == key)
    }

    fn advance_clock(&mut self) -> u32 {
        self.clock = self.clock.wrapping_add(1);
        self.clock
    }

    fn insert_row(&mut self, mut row: Version) {
        row.use_time = self.advance_clock();
        self.bytes += row.get_own_size();
        self.rows.insert_unique(widen_hash(row.hash), row, |row| widen_hash(row.hash));
    }

    /// Drops unread versions and cancelled rows, and then the least recently used of the rows that
    /// all `readers` find in their tables. The last reader is the state of the index at the call.
    fn evict_rows(&mut self, readers: &[ReadPoint]) {
        let Some(current) = readers.last() else { return };
        let is_evictable = |row: &Version| row.is_in_tables(readers);
        let Self { rows, bytes, clock } = self;
        let mut candidates = Vec::with_capacity(rows.len());
        *bytes = 0;
        for row in rows.iter_mut() {
            if row.sequence < current.sequence {
                row.prune_versions(readers);
            }
            *bytes += row.compute_total_size();
            if is_evictable(row) {
                if row.is_cancelled() {
                    row.use_time = clock.wrapping_sub(u32::MAX / 2);
                }
                candidates.push((clock.wrapping_sub(row.use_time), row.compute_total_size()));
            }
        }
        candidates.sort_unstable();
        let (mut remaining_bytes, mut min_age) = (*bytes, u32::MAX);
        while remaining_bytes > PARTITION_BYTES / 4 * 3
            && let Some((age, size)) = candidates.pop()
        {
            (remaining_bytes, min_age) = (remaining_bytes - size, age);
        }
        let is_evicted =
            |row: &mut Version| clock.wrapping_sub(row.use_time) >= min_age && is_evictable(row);
        *bytes -= rows.extract_if(is_evicted).map(|row| row.compute_total_size()).sum::<usize>();
        // The slots of evicted rows count as used, which makes the table double without more rows.
        rows.shrink_to(rows.len() / 3 * 4, |row| widen_hash(row.hash));
    }

    /// Drops unread versions, and the deleted rows that all `readers` find in their tables.
    fn purge_rows(&mut self, readers: &[ReadPoint]) {
        let Some(current) = readers.last() else { return };
        self.rows.retain(|row| {
            if row.sequence < current.sequence {
                row.prune_versions(readers);
            }
            !(row.is_deleted && row.is_in_tables(readers))
        });
        self.bytes = self.rows.iter().map(Version::compute_total_size).sum();
    }
}

pub(super) struct RowTable {
    partitions: Box<[Mutex<Partition>]>,
    hasher: RandomState,
    /// That of the newest view; 0 before the first flush.
    flushed_sequence: AtomicU64,
}

impl Default for RowTable {
    fn default() -> Self {
        let partitions = (0..PARTITION_COUNT).map(|_| Mutex::default()).collect();
        Self { partitions, hasher: RandomState::default(), flushed_sequence: AtomicU64::new(0) }
    }
}

impl RowTable {
    fn lock_partition(&self, key: &[u8]) -> (MutexGuard<'_, Partition>, u32) {
        let (partition, hash) = self.find_partition(key);
        (partition.lock(), hash)
    }

    fn find_partition(&self, key: &[u8]) -> (&Mutex<Partition>, u32) {
        let hash = self.hasher.hash_one(key);
        (&self.partitions[(hash >> 32) as usize % PARTITION_COUNT], hash as u32)
    }

    /// Loads rows into the CPU cache. A lookup misses it three times in sequence, and its lock keeps
    /// the next lookup from starting. Here all locks are taken first, so that the misses overlap.
    pub fn prefetch(&self, prefix: &[u8], suffixes: &[&[u8]]) {
        let mut key = Vec::with_capacity(128);
        for suffixes in suffixes.chunks(PREFETCH_WIDTH) {
            let mut locked = [const { None }; PREFETCH_WIDTH];
            for (suffix, locked) in suffixes.iter().zip(&mut locked) {
                key.clear();
                key.extend_from_slice(prefix);
                key.extend_from_slice(suffix);
                let (partition, hash) = self.find_partition(&key);
                *locked = partition.try_lock().map(|partition| (partition, hash));
            }
            for (partition, hash) in locked.iter().flatten() {
                if let Some(row) = partition.rows.find(widen_hash(*hash), |row| row.hash == *hash) {
                    let length = row.bytes.len();
                    std::hint::black_box([0, length / 2, length - 1].map(|at| row.bytes[at]));
                }
            }
        }
    }

    /// Reads `key` for `reader`. `load` reads it from the tables of `reader`.
    pub fn get_or_load(
        &self,
        key: &[u8],
        reader: ReadPoint,
        load: impl FnOnce() -> Result<Option<Bytes>>,
    ) -> Result<Option<Bytes>> {
        let (mut partition, hash) = self.lock_partition(key);
        let use_time = partition.advance_clock();
        if let Some(row) = partition.find_row(hash, key) {
            row.use_time = use_time;
            if let Some(version) = row.find_visible(reader.sequence) {
                return Ok(version.get_value().map(Bytes::copy_from_slice));
            }
        }
        let value = MutexGuard::unlocked(&mut partition, load)?;
        // If the reader has the newest tables, any later write of the key would still be here.
        if reader.flushed_sequence >= self.flushed_sequence.load(Ordering::SeqCst)
            && partition.bytes < PARTITION_BYTES / 4 * 5
            && key.len() <= u16::MAX.into()
            && partition.find_row(hash, key).is_none()
        {
            let row = Change { key, value: value.as_deref(), is_new: false };
            partition.insert_row(Version::new(row, reader.flushed_sequence - 1, hash));
        }
        Ok(value)
    }

    pub fn write(&self, change: Change<'_>, context: &WriteContext<'_>) -> WriteEffect {
        let (mut partition, hash) = self.lock_partition(change.key);
        let use_time = partition.advance_clock();
        let Partition { rows, bytes, .. } = &mut *partition;
        let has_key = |row: &Version| row.hash == hash && row.get_key() == change.key;
        let mut entry = match rows.entry(widen_hash(hash), has_key, |row| widen_hash(row.hash)) {
            hash_table::Entry::Occupied(entry) => entry,
            hash_table::Entry::Vacant(entry) => {
                let row = Version { use_time, ..Version::new(change, context.sequence, hash) };
                let size = entry.insert(row).get().get_own_size();
                *bytes += size;
                return WriteEffect { is_first_write: true, dirty_bytes: size as isize };
            }
        };
        let row = entry.get_mut();
        let is_first_write = row.sequence < context.active_sequence;
        let mut dirty_bytes = if is_first_write { 0 } else { -(row.get_own_size() as isize) };
        *bytes -= row.compute_total_size();
        row.overwrite(change, context);
        row.use_time = use_time;
        if row.is_cancelled() && row.older.is_none() {
            entry.remove();
        } else {
            *bytes += row.compute_total_size();
            dirty_bytes += row.get_own_size() as isize;
        }
        WriteEffect { is_first_write, dirty_bytes }
    }

    /// Reads the version of `key` below `sequence`, without counting that as a use. `None` means
    /// that the tables decide.
    pub fn export_row(&self, key: Bytes, sequence: SeqNo) -> Option<InternalValue> {
        let (mut partition, hash) = self.lock_partition(&key);
        let version = partition.find_row(hash, &key)?.find_visible(sequence)?;
        Some(version.to_item(key, sequence - 1))
    }

    /// Reads what a flush of the batches below `sequence` writes for `keys`.
    pub fn export_rows<'a>(
        &'a self,
        mut keys: impl Iterator<Item = &'a [u8]>,
        sequence: SeqNo,
    ) -> impl Iterator<Item = InternalValue> {
        let chunks = std::iter::from_fn(move || {
            let chunk: Vec<_> = keys.by_ref().take(PREFETCH_WIDTH).collect();
            self.prefetch(&[], &chunk);
            (!chunk.is_empty()).then_some(chunk)
        });
        chunks.flatten().filter_map(move |key| {
            let (mut partition, hash) = self.lock_partition(key);
            let version = partition.find_row(hash, key)?.find_visible(sequence)?;
            let to_item = || version.to_item(Bytes::copy_from_slice(key), sequence - 1);
            (!version.is_cancelled()).then(to_item)
        })
    }

    /// Records that the newest tables hold the batches below `sequence`.
    pub fn set_flushed_sequence(&self, sequence: SeqNo) {
        self.flushed_sequence.store(sequence, Ordering::SeqCst);
    }

    /// Shrinks the partitions that exceed their capacity. `list_readers` returns the live
    /// snapshots in ascending order, and lastly the current state.
    pub fn evict_rows(&self, list_readers: impl Fn() -> Vec<ReadPoint>) {
        for partition in &self.partitions {
            if partition.lock().bytes > PARTITION_BYTES {
                let readers = list_readers();
                partition.lock().evict_rows(&readers);
            }
        }
    }

    /// Frees the keys of deleted rows and the overwritten values, which stay in a partition until
    /// it is full. `list_readers` is as for [`Self::evict_rows`].
    pub fn purge_rows(&self, list_readers: impl Fn() -> Vec<ReadPoint>) {
        for partition in &self.partitions {
            let readers = list_readers();
            partition.lock().purge_rows(&readers);
        }
    }

    /// Whether the key or the value of any version includes `marker`.
    #[cfg(test)]
    pub fn contains_bytes(&self, marker: &[u8]) -> bool {
        self.partitions.iter().any(|partition| {
            let partition = partition.lock();
            let mut versions = partition.rows.iter().flat_map(Version::iterate_versions);
            versions.any(|version| version.bytes.windows(marker.len()).any(|part| part == marker))
        })
    }
}
