//! The row layout. Every key starts with a [`Table`] byte.
//!
//! | Table | Key after the table byte | Value |
//! |---|---|---|
//! | `Shard` | | format version, `ShardRecord`, `Collector` |
//! | `Groups` | group | `GroupRecord` |
//! | `Objects` | group, `created_version`, name | `ObjectRow` |
//! | `Chunks` | group, trace ID, offset after the last record | `ChunkRow` |
//! | `Payloads` | group, version, ordinal | `PayloadRecord` |
//! | `DueTimes` | due time, group | `created_version` |
//! | `Files` | file ID | `FileRecord` |
//! | `Fences` | node, boot | `SegmentFence` |
//! | `Requests` | bucket of issue times | see `request_results` |
//! | `Requests` | bucket, issue time, nonce | `Result<Receipt, Error>` |
//! | `Namespaces` | tenant, namespace | `NamespaceRow` |
//! | `Garbage` | sequence number | `Garbage` |
//! | `ExpiryTimes` | expiry time, group | `created_version` |
//! | `DramGroups` | group that needs DRAM at every idle time | `created_version` |
//! | `PayloadDueTimes` | group, due time, version, ordinal | `true` |
//! | `PayloadTargets` | group, latency target in microseconds, version, ordinal | `true` |
//! | `UnstampedTtls` | counter of the TTL mark | group |
//! | `UnstampedTtls` | counter and index of the TTL mark | key in `Objects` |
//! | `ObjectExpiryTimes` | expiry time, counter and index of the TTL mark | key in `Objects` |
//! | `SearchPages` | group, slot after the last document of the page | `StoredPage` |
//! | `Erasure` | | `ErasureRecord` |
//! | `Deletions` | sequence number | hash of a deleted group or namespace |
//! | `Uploads` | | the packs of the open uploads |
//! | `Uploads` | key in `Files` | nothing; the upload is fenced |
//! | `Tags` | namespace, tag, group name, `created_version` | `true` |
//! | `TagMarkerCounts` | namespace | the number of groups with the empty tag |
//! | `Backups` | | `BackupRecord` |
//! | `TenantFences` | hash of a deleted tenant | `TenantFence` |
//! | `DeletionFilter` | cell index in 2 bytes | the version of the latest deletion that hashes to the cell |
//! | `UnlocatedPayloads` | version, ordinal | the group of a payload without a location, and its inline bytes |
//!
//! The rows of a group carry its full key, so they are neighbors in each
//! table. They also carry a version, so the rows of a deleted group never mix with those of its
//! successor. An integer is its byte count followed by its significant big-endian bytes, which
//! keeps numeric order.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tiermem_proto::{BootId, Epoch, FileId, GroupKey, NodeId, PackId, SegmentId, ShardId};
use tiermem_storage::index::{Direction, IndexRead, Rows, compute_prefix_end};
use tiermem_storage::{Result, StorageError};

use crate::rows::TraceId;
use crate::{RequestKey, Slot};

/// Well above three names of `MAX_NAME_BYTES`, and well below the key limit of the index.
const MAX_GROUP_KEY_BYTES: usize = 16 << 10;
/// The span of issue times whose results share a row. At most 2^16.
pub(crate) const REQUEST_BUCKET_US: u64 = 1 << 14;
/// The table byte and the integer 1, with which [`encode_file`] starts the key of a pack.
pub(crate) const PACK_ROW_PREFIX: &[u8] = &[Table::Files as u8, 1, 1];

#[derive(Clone, Copy, Debug)]
pub(crate) enum Table {
    Shard = 1,
    Groups = 2,
    Objects = 3,
    Chunks = 4,
    Payloads = 5,
    DueTimes = 6,
    Files = 7,
    Fences = 8,
    Requests = 9,
    Namespaces = 10,
    Garbage = 11,
    ExpiryTimes = 12,
    DramGroups = 13,
    PayloadDueTimes = 14,
    PayloadTargets = 15,
    UnstampedTtls = 16,
    ObjectExpiryTimes = 17,
    Erasure = 20,
    Deletions = 21,
    Uploads = 22,
    TenantFences = 30,
    DeletionFilter = 31,
    Tags = 40,
    TagMarkerCounts = 41,
    UnlocatedPayloads = 70,
    Backups = 80,
    SearchPages = 90,
}

/// A row key or a prefix of one.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Key(Vec<u8>);

impl std::ops::Deref for Key {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.0
    }
}

impl From<&Bytes> for Key {
    fn from(key: &Bytes) -> Self {
        Self(key.to_vec())
    }
}

impl Key {
    pub fn new(table: Table) -> Self {
        let mut key = Vec::with_capacity(96);
        key.push(table as u8);
        Self(key)
    }

    pub fn with_bytes(mut self, bytes: &[u8]) -> Self {
        self.0.extend_from_slice(bytes);
        self
    }

    pub fn with_integer(mut self, value: u64) -> Self {
        let zero_count = value.leading_zeros() as usize / 8;
        self.0.push(8 - zero_count as u8);
        self.with_bytes(&value.to_be_bytes()[zero_count..])
    }

    /// The smallest key above this one.
    pub fn into_successor(self) -> Self {
        self.with_bytes(&[0])
    }

    /// All keys that start with this one.
    pub fn into_prefix_range(self) -> RowRange {
        RowRange { end: Self(compute_prefix_end(&self)), start: self }
    }
}

/// The keys in `[start, end)`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RowRange {
    pub start: Key,
    pub end: Key,
}

impl RowRange {
    pub fn of_table(table: Table) -> Self {
        Key::new(table).into_prefix_range()
    }

    /// Excludes the keys below `start`.
    pub fn starting_at(self, start: Key) -> Self {
        Self { start: self.start.max(start), end: self.end }
    }

    /// Excludes `key` and the keys below it.
    pub fn starting_after(self, key: Option<Key>) -> Self {
        match key {
            Some(key) => self.starting_at(key.into_successor()),
            None => self,
        }
    }

    /// Excludes `end` and the keys above it.
    pub fn ending_before(self, end: Key) -> Self {
        Self { start: self.start, end: self.end.min(end) }
    }

    pub fn contains(&self, key: &[u8]) -> bool {
        (&*self.start..&*self.end).contains(&key)
    }

    /// The non-empty parts below and above `other`, which must not be empty.
    pub fn subtract(self, other: &Self) -> impl Iterator<Item = Self> + use<> {
        let lower = self.clone().ending_before(other.start.clone());
        [lower, self.starting_at(other.end.clone())].into_iter().filter(|r| r.start < r.end)
    }

    pub fn scan<'a>(&self, index: &'a dyn IndexRead) -> Rows<'a> {
        index.scan(&self.start, &self.end, Direction::Forward)
    }

    pub fn scan_reverse<'a>(&self, index: &'a dyn IndexRead) -> Rows<'a> {
        index.scan(&self.start, &self.end, Direction::Reverse)
    }
}

/// Whether `group` is an encoding of three names. A decoded command may hold any bytes.
pub(crate) fn is_well_formed(group: &GroupKey) -> bool {
    let names = group.as_bytes().get(GroupKey::HASH_LENGTH..).unwrap_or_default();
    names.len() <= MAX_GROUP_KEY_BYTES
        && names.last() == Some(&0)
        && names.iter().filter(|byte| **byte == 0).count() == 3
}

/// The prefix of all rows of `group` in `table`; in `Table::Groups`, the whole key.
pub(crate) fn encode_group(table: Table, group: &GroupKey) -> Key {
    Key::new(table).with_bytes(group.as_bytes())
}

/// The rows of `group` in `table` whose key continues with a version in `first..=last`.
pub(crate) fn select_versions(table: Table, group: &GroupKey, first: u64, last: u64) -> RowRange {
    let prefix = encode_group(table, group);
    let end = prefix.clone().with_integer(last).into_prefix_range().end;
    RowRange { start: prefix.with_integer(first), end }
}

pub(crate) fn encode_object(group: &GroupKey, created_version: u64, name: &str) -> Key {
    encode_group(Table::Objects, group).with_integer(created_version).with_bytes(name.as_bytes())
}

/// The objects that an `api::NameRange` with the fields `[prefix, start, end]` selects.
pub(crate) fn select_objects(
    group: &GroupKey,
    created_version: u64,
    [prefix, start, end]: [&str; 3],
) -> RowRange {
    let encode = |name| encode_object(group, created_version, name);
    let range = encode(prefix).into_prefix_range().starting_at(encode(start));
    if end.is_empty() { range } else { range.ending_before(encode(end)) }
}

/// The prefix of the chunks of one trace.
pub(crate) fn encode_trace(group: &GroupKey, trace: TraceId) -> Key {
    encode_group(Table::Chunks, group).with_integer(trace.version).with_integer(trace.append_index)
}

pub(crate) fn encode_payload(group: &GroupKey, slot: Slot) -> Key {
    encode_group(Table::Payloads, group)
        .with_integer(slot.version)
        .with_integer(slot.ordinal.into())
}

/// The key in `Table::DueTimes` or `Table::ExpiryTimes`.
pub(crate) fn encode_time(table: Table, time_us: u64, group: &GroupKey) -> Key {
    Key::new(table).with_integer(time_us).with_bytes(group.as_bytes())
}

pub(crate) fn encode_unstamped(counter: u64) -> Key {
    Key::new(Table::UnstampedTtls).with_integer(counter)
}

/// Keeps the order of [`FileId`].
pub(crate) fn encode_file(file: FileId) -> Key {
    let key = Key::new(Table::Files);
    match file {
        FileId::Segment(segment) => key
            .with_integer(0)
            .with_integer(segment.node.0.into())
            .with_bytes(&segment.boot.0)
            .with_integer(segment.sequence),
        FileId::Pack(pack) => key
            .with_integer(1)
            .with_integer(pack.shard.0.into())
            .with_integer(pack.epoch.0)
            .with_bytes(&pack.boot.0)
            .with_integer(pack.ordinal.into()),
    }
}

/// The file rows of the segments on `node`.
pub(crate) fn select_segments(node: NodeId) -> RowRange {
    Key::new(Table::Files).with_integer(0).with_integer(node.0.into()).into_prefix_range()
}

/// The file rows of all packs.
pub(crate) fn select_packs() -> RowRange {
    Key(PACK_ROW_PREFIX.into()).into_prefix_range()
}

pub(crate) fn encode_fence(node: NodeId, boot: BootId) -> Key {
    Key::new(Table::Fences).with_integer(node.0.into()).with_bytes(&boot.0)
}

/// The first issue time of the bucket of `issue_time_us`.
pub(crate) fn compute_bucket_start(issue_time_us: u64) -> u64 {
    issue_time_us - issue_time_us % REQUEST_BUCKET_US
}

pub(crate) fn encode_request_bucket(issue_time_us: u64) -> Key {
    Key::new(Table::Requests).with_integer(compute_bucket_start(issue_time_us))
}

pub(crate) fn encode_request(request: RequestKey) -> Key {
    encode_request_bucket(request.issue_time_us)
        .with_integer(request.issue_time_us)
        .with_bytes(&request.nonce)
}

/// The namespace row of a group key, or of a result of `GroupKey::encode_prefix`.
pub(crate) fn encode_namespace(group_key: &[u8]) -> Key {
    let names = group_key.get(GroupKey::HASH_LENGTH..).unwrap_or_default();
    let names = names.split_inclusive(|byte| *byte == 0).take(2);
    names.fold(Key::new(Table::Namespaces), Key::with_bytes)
}

/// Decodes the tenant and the name in the key of a namespace row.
pub(crate) fn decode_namespace(key: &[u8]) -> Option<[String; 2]> {
    let group = Bytes::from([&[0; GroupKey::HASH_LENGTH], key.get(1..)?, &[0]].concat());
    let [tenant, namespace, _] = GroupKey::split_from(&group)?.0.decode_names();
    Some([tenant, namespace])
}

/// The namespace rows of `tenant` whose name starts with `prefix`.
pub(crate) fn select_namespaces(tenant: &str, prefix: &str) -> RowRange {
    let mut key = encode_namespace(&GroupKey::encode_prefix(tenant, prefix, ""));
    key.0.pop();
    key.into_prefix_range()
}

pub(crate) fn encode_garbage(sequence: u64) -> Key {
    Key::new(Table::Garbage).with_integer(sequence)
}

/// Reads the fields of a stored key from left to right.
pub(crate) struct KeyReader<'a> {
    key: &'a Bytes,
    position: usize,
}

impl<'a> KeyReader<'a> {
    /// Starts after the table byte.
    pub fn new(key: &'a Bytes) -> Self {
        Self { key, position: 1 }
    }

    fn create_error(&self) -> StorageError {
        let Self { key, position } = self;
        StorageError::undecodable(format!(
            "the shard key {key:?} is invalid at position {position}"
        ))
    }

    fn read_bytes(&mut self, length: usize) -> Result<&'a [u8]> {
        let bytes = self.key.get(self.position..self.position + length);
        let bytes = bytes.ok_or_else(|| self.create_error())?;
        self.position += length;
        Ok(bytes)
    }

    fn get_remainder(&self) -> Bytes {
        self.key.slice(self.position.min(self.key.len())..)
    }

    pub fn read_integer<T: TryFrom<u64>>(&mut self) -> Result<T> {
        let length = self.read_bytes(1)?[0];
        let bytes = self.read_bytes(length.into())?;
        let value = bytes.iter().fold(0, |value, byte| value << 8 | u64::from(*byte));
        T::try_from(value).map_err(|_| self.create_error())
    }

    fn read_boot(&mut self) -> Result<BootId> {
        self.read_bytes(16)?.try_into().map(BootId).map_err(|_| self.create_error())
    }

    pub fn read_group(&mut self) -> Result<GroupKey> {
        // A copy, because a slice would keep a whole index block in memory.
        let remainder = Bytes::copy_from_slice(&self.get_remainder());
        let (group, _) = GroupKey::split_from(&remainder).ok_or_else(|| self.create_error())?;
        self.position += group.as_bytes().len();
        Ok(group)
    }

    pub fn skip_group(&mut self) -> Result<()> {
        let (group, _) =
            GroupKey::split_from(&self.get_remainder()).ok_or_else(|| self.create_error())?;
        self.position += group.as_bytes().len();
        Ok(())
    }

    pub fn read_slot(&mut self) -> Result<Slot> {
        Ok(Slot { version: self.read_integer()?, ordinal: self.read_integer()? })
    }

    pub fn read_file(&mut self) -> Result<FileId> {
        match self.read_integer::<u8>()? {
            0 => Ok(FileId::Segment(SegmentId {
                node: NodeId(self.read_integer()?),
                boot: self.read_boot()?,
                sequence: self.read_integer()?,
            })),
            1 => Ok(FileId::Pack(PackId {
                shard: ShardId(self.read_integer()?),
                epoch: Epoch(self.read_integer()?),
                boot: self.read_boot()?,
                ordinal: self.read_integer()?,
            })),
            _ => Err(self.create_error()),
        }
    }
}

/// Decodes the name in the key of an object, after the `prefix_length` bytes of its group.
pub(crate) fn decode_object_name(key: &Bytes, prefix_length: usize) -> Result<String> {
    let reader = KeyReader { key, position: prefix_length };
    String::from_utf8(reader.get_remainder().to_vec()).map_err(|_| reader.create_error())
}

/// Decodes the offset in the key of a chunk, after the `prefix_length` bytes of its trace.
pub(crate) fn decode_chunk_end(key: &Bytes, prefix_length: usize) -> Result<u64> {
    KeyReader { key, position: prefix_length }.read_integer()
}

/// Decodes the last name in the key of a group or a namespace.
pub(crate) fn decode_last_name(key: &[u8]) -> String {
    let name = key.rsplit(|byte| *byte == 0).nth(1).unwrap_or_default();
    String::from_utf8_lossy(&name.iter().map(|byte| byte - 1).collect::<Vec<_>>()).into_owned()
}
