//! The TTLs of single objects. They start like those of groups; see `ttl_stamps`.
//!
//! Invariants:
//! - An object row with an unstamped TTL has one entry in `Table::UnstampedTtls`, and one with a stamped
//!   TTL has one in `Table::ObjectExpiryTimes`. The entry exists exactly as long as that state of the row,
//!   even if a deletion or a split hides the object.
//! - Only the values of those entries have names. Their keys and the cursors have none to erase.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tiermem_proto::codec::version::Feature;
use tiermem_proto::{GroupKey, TtlTime, codec};
use tiermem_storage::{Result, StorageError};

use crate::GroupRecord;
use crate::keys::{self, Key, KeyReader, RowRange, Table};
use crate::rows::{Garbage, GarbageKind, ObjectRow, get_row};
use crate::writer::Writer;

/// Identifies one restart of the TTL of an object: the counter of the shard, and an index among the
/// restarts at that counter.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct ObjectMark(pub u64, pub u32);

/// The key of an entry of `Table::ObjectExpiryTimes`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct ExpiryPosition(pub TtlTime, pub ObjectMark);

impl ExpiryPosition {
    pub fn encode_key(self) -> Key {
        let Self(time, ObjectMark(counter, index)) = self;
        let key = Key::new(Table::ObjectExpiryTimes).with_integer(time.0);
        key.with_integer(counter).with_integer(index.into())
    }

    pub fn decode_key(key: &Bytes) -> Result<Self> {
        let mut reader = KeyReader::new(key);
        let time = TtlTime(reader.read_integer()?);
        Ok(Self(time, ObjectMark(reader.read_integer()?, reader.read_integer()?)))
    }
}

/// Whether the TTL of an object has started.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum TtlState {
    /// It gets a mark after the next commit of its group without `Commit::defers_ttls`.
    #[serde(rename = "d")]
    Deferred,
    /// It starts at the next stamp.
    #[serde(rename = "u")]
    Unstamped(ObjectMark),
    /// It ends at the time of this position.
    #[serde(rename = "s")]
    Stamped(ExpiryPosition),
}

/// The TTL in the row of an object.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ObjectTtl {
    #[serde(rename = "d")]
    pub duration_us: u64,
    #[serde(rename = "s")]
    pub state: TtlState,
}

impl ObjectTtl {
    pub fn get_duration(self) -> Duration {
        Duration::from_micros(self.duration_us)
    }

    /// When it ends; `None` if it has not started.
    pub fn get_expiry_time(self) -> Option<TtlTime> {
        let TtlState::Stamped(ExpiryPosition(time, _)) = self.state else { return None };
        Some(time)
    }

    pub fn get_mark(self) -> Option<ObjectMark> {
        match self.state {
            TtlState::Deferred => None,
            TtlState::Unstamped(mark) | TtlState::Stamped(ExpiryPosition(_, mark)) => Some(mark),
        }
    }

    /// The key of its entry in one of the two indexes. The value of that entry is the key of the object.
    pub fn encode_index_key(self) -> Option<Key> {
        match self.state {
            TtlState::Deferred => None,
            TtlState::Unstamped(ObjectMark(counter, index)) => {
                Some(keys::encode_unstamped(counter).with_integer(index.into()))
            }
            TtlState::Stamped(position) => Some(position.encode_key()),
        }
    }
}

impl Writer<'_> {
    pub fn has_object_ttls(&self) -> bool {
        self.extension.cluster_version.supports(Feature::OBJECT_TTLS)
    }

    /// Replaces the index entry of the `old` TTL of the object row `key` with that of the `new` one.
    pub fn update_ttl_indexes(
        &mut self,
        key: &[u8],
        old: Option<ObjectTtl>,
        new: Option<ObjectTtl>,
    ) {
        if old == new {
            return;
        }
        if let Some(entry_key) = old.and_then(ObjectTtl::encode_index_key) {
            self.delete(&entry_key);
        }
        if let Some(entry_key) = new.and_then(ObjectTtl::encode_index_key) {
            self.put(&entry_key, &key);
        }
        match new.map(|ttl| ttl.state) {
            Some(TtlState::Unstamped(ObjectMark(counter, _))) => self.lower_stamp_cursor(counter),
            Some(TtlState::Stamped(position)) => {
                let cursor = self.extension.object_expiry_cursor.get_or_insert(position);
                *cursor = position.min(*cursor);
            }
            Some(TtlState::Deferred) | None => {}
        }
    }

    /// Stores `object` under `key` with `ttl` in place of its present one.
    pub fn replace_object_ttl(&mut self, key: &Key, mut object: ObjectRow, ttl: Option<ObjectTtl>) {
        self.update_ttl_indexes(key, object.get_ttl(), ttl);
        object.set_ttl(ttl);
        self.put(key, &object);
    }

    /// Reads the object to which the index entry with `entry_key` and `value` refers.
    pub fn get_indexed_object(
        &self,
        entry_key: &[u8],
        value: &[u8],
    ) -> Result<(Key, ObjectRow, ObjectTtl)> {
        let key: Key = codec::decode(value)?;
        let object = get_row::<ObjectRow>(&self.rows, &key)?;
        let ttl = object.as_ref().and_then(ObjectRow::get_ttl);
        match object.zip(ttl) {
            Some((object, ttl)) if ttl.encode_index_key().as_deref() == Some(entry_key) => {
                Ok((key, object, ttl))
            }
            _ => Err(StorageError::Invariant(format!(
                "the object {key:?} lacks the TTL of the index entry {entry_key:?}"
            ))),
        }
    }

    /// Starts the TTL of the object of an entry of `Table::UnstampedTtls` at `time`.
    pub fn stamp_object(&mut self, entry_key: &[u8], value: &[u8], time: TtlTime) -> Result<()> {
        let (key, object, ttl) = self.get_indexed_object(entry_key, value)?;
        let mark = ttl.get_mark().expect("an indexed TTL has a mark");
        let state = TtlState::Stamped(ExpiryPosition(time + ttl.get_duration(), mark));
        self.replace_object_ttl(&key, object, Some(ObjectTtl { state, ..ttl }));
        Ok(())
    }

    /// Restarts `ttl`, which is that of `object`, at the next stamp.
    fn mark_object(&mut self, key: &Key, object: ObjectRow, ttl: ObjectTtl) {
        let state = TtlState::Unstamped(ObjectMark(self.advance_counter(), 0));
        self.replace_object_ttl(key, object, Some(ObjectTtl { state, ..ttl }));
    }

    /// Queues the deferred TTLs of a group for their marks.
    pub fn release_deferred_ttls(&mut self, group: &GroupKey, record: &mut GroupRecord) {
        if std::mem::take(&mut record.extension.has_deferred_ttls) {
            let rows = keys::select_objects(group, record.created_version, [""; 3]);
            self.queue_garbage(&Garbage { kind: GarbageKind::DeferredTtls, rows });
        }
    }

    /// Marks the TTL of `object`, which is stored under `key`, if it is deferred.
    pub fn mark_deferred_ttl(&mut self, key: &Key, object: ObjectRow) {
        if let Some(ttl) = object.get_ttl().filter(|ttl| ttl.state == TtlState::Deferred) {
            self.mark_object(key, object, ttl);
        }
    }

    /// Restarts the TTL of the object of an entry of `Table::ObjectExpiryTimes` if it starts after `limit`.
    pub fn clamp_object_ttl(
        &mut self,
        entry_key: &[u8],
        value: &[u8],
        limit: TtlTime,
    ) -> Result<()> {
        let (key, object, ttl) = self.get_indexed_object(entry_key, value)?;
        if ttl.get_expiry_time() > Some(limit + ttl.get_duration()) {
            self.mark_object(&key, object, ttl);
        }
        Ok(())
    }

    /// Removes the index entry of the row with `key` and `value`, which belongs to a deleted group.
    pub fn remove_collected_ttl(&mut self, key: &[u8], value: &[u8]) {
        let has_entries =
            self.extension.stamp_cursor.is_some() || self.extension.object_expiry_cursor.is_some();
        // A row that does not decode must stay collectable. A repair removes its entry.
        if has_entries
            && key[0] == Table::Objects as u8
            && let Ok(object) = codec::decode::<ObjectRow>(value)
        {
            self.update_ttl_indexes(key, object.get_ttl(), None);
        }
    }

    /// Adds the index entries of all objects, which must be absent.
    pub fn index_all_object_ttls(&mut self) -> Result<()> {
        if !self.has_object_ttls() {
            return Ok(());
        }
        let mut ttls = Vec::new();
        for row in RowRange::of_table(Table::Objects).scan(&self.rows) {
            let (key, value) = row?;
            let ttl = codec::decode::<ObjectRow>(&value).ok().and_then(|object| object.get_ttl());
            ttls.extend(ttl.map(|ttl| (key, ttl)));
        }
        for (key, ttl) in ttls {
            self.update_ttl_indexes(&key, None, Some(ttl));
            let counter = ttl.get_mark().map_or(0, |ObjectMark(counter, _)| counter);
            self.shard.counter = self.shard.counter.max(counter);
        }
        Ok(())
    }
}
