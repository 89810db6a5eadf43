//! The rows that only this crate reads, and the lookups that commands and queries share.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tiermem_proto::codec::version::check_readable;
use tiermem_proto::fault::{Bug, is_planted};
use tiermem_proto::{AgingTime, GroupKey, TtlTime, codec};
use tiermem_storage::{Result, StorageError, index::IndexRead};

use crate::keys::{self, Key, RowRange, Table};
use crate::object_ttls::ObjectTtl;
use crate::{GroupRecord, ObjectKind, Overrides, PayloadRecord, ShardRecord, Slot, Target};

/// The version of the layout and encoding of all rows. It is the first byte of the shard row.
pub const FORMAT_VERSION: u8 = 4;
/// The rows of this version differ only in that they have no extensions.
const OLDEST_FORMAT_VERSION: u8 = 3;

/// The value of the shard row.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct ShardRow {
    pub format_version: u8,
    pub record: ShardRecord,
    pub collector: Collector,
    pub extension: codec::Extension<crate::ShardExtension>,
}

/// The progress of garbage collection. Scans start here, above the tombstones of removed rows.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Collector {
    /// The sequence number of the oldest entry of the garbage queue.
    pub queue_head: u64,
    /// The sequence number of the next entry.
    pub queue_tail: u64,
    /// The number of queued namespaces. While it is 0, every group row is live.
    pub deleted_namespace_count: u64,
    /// The range of the shard, while it has rows of groups that it lost in a split.
    pub trimmed_range: Option<tiermem_proto::KeyRange>,
    /// No request result has a lower issue time.
    pub request_cursor_us: u64,
    /// No entry of the due-time index is lower.
    pub due_cursor: TimeCursor,
    /// No entry of the expiry index is lower.
    pub expiry_cursor: TimeCursor,
}

/// A position in an index by time. It includes the group, because many groups may share a time,
/// and each scan would otherwise step over the tombstones of all that have left it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct TimeCursor {
    /// On the clock of the index.
    pub time_us: u64,
    /// A group key, or empty.
    pub group: Bytes,
}

impl TimeCursor {
    /// Moves back, if that is necessary to include the entry of `group` at `time_us`.
    pub fn include_entry(&mut self, time_us: u64, group: &GroupKey) {
        if (time_us, group.as_bytes()) < (self.time_us, &self.group[..]) {
            *self = Self { time_us, group: Bytes::copy_from_slice(group.as_bytes()) };
        }
    }

    fn select_entries(&self, table: Table) -> RowRange {
        let start = Key::new(table).with_integer(self.time_us).with_bytes(&self.group);
        RowRange::of_table(table).starting_at(start)
    }
}

/// A namespace with at least one live group in this shard, or with overrides.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct NamespaceRow {
    /// Groups that were created earlier belong to a deleted predecessor.
    pub created_version: u64,
    pub group_count: u64,
    pub overrides: Overrides,
    pub extension: codec::Extension<NamespaceExtension>,
}

/// The fields that a namespace row has gained since format 4.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct NamespaceExtension {
    /// The ID of the latest restore after which a client has set the TTL.
    #[serde(rename = "r")]
    pub ttl_restore_id: Option<u64>,
    /// The counter at the latest change of the TTL, from cluster version 6 on. A group whose mark is
    /// older restarts its TTL when it inherits the change.
    #[serde(rename = "t", skip_serializing_if = "codec::is_default")]
    pub ttl_change_counter: u64,
}

impl NamespaceRow {
    pub fn new(created_version: u64) -> Self {
        let (group_count, overrides, extension) = Default::default();
        Self { created_version, group_count, overrides, extension }
    }
}

/// The entries of a group in the secondary indexes. The time `NEVER` has no entry.
#[derive(Clone, Copy, Debug)]
pub(crate) struct IndexEntries {
    pub due_time: AgingTime,
    pub expiry_time: TtlTime,
    pub needs_dram: bool,
    pub unstamped_counter: Option<u64>,
}

impl IndexEntries {
    pub const NONE: Self = Self {
        due_time: AgingTime::NEVER,
        expiry_time: TtlTime::NEVER,
        needs_dram: false,
        unstamped_counter: None,
    };
}

impl GroupRecord {
    pub(crate) fn get_index_entries(&self) -> IndexEntries {
        IndexEntries {
            due_time: self.placement.due_time,
            expiry_time: self.get_expiry_time(),
            needs_dram: self.placement.needs_dram(),
            unstamped_counter: self.get_unstamped_counter(),
        }
    }
}

/// Identifies a trace within its group, also against a deleted trace of the same name.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct TraceId {
    /// The version of the commit that created the trace.
    pub version: u64,
    /// The index of the creating append within that commit.
    pub append_index: u64,
}

/// Payloads in consecutive slots of one commit.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct PayloadRun {
    pub first_slot: Slot,
    /// With the sizes here, a byte range is resolved without reading other payload rows.
    pub sizes: Vec<u32>,
}

impl PayloadRun {
    /// The slot and size of each payload.
    pub fn iter(&self) -> impl Iterator<Item = (Slot, u32)> + '_ {
        let Slot { version, ordinal } = self.first_slot;
        self.sizes
            .iter()
            .zip(ordinal..)
            .map(move |(size, ordinal)| (Slot { version, ordinal }, *size))
    }

    pub fn size(&self) -> u64 {
        sum_sizes(&self.sizes)
    }
}

pub(crate) fn sum_sizes(sizes: &[u32]) -> u64 {
    sizes.iter().copied().map(u64::from).sum()
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum ObjectRow {
    /// Its version is that of `payloads.first_slot`, also if the value is empty.
    Value {
        kind: ObjectKind,
        metadata: BTreeMap<String, String>,
        payloads: PayloadRun,
        target: Option<Target>,
        extensions: ValueExtensions,
    },
    Trace(TraceRow),
}

/// The end of the row of a value. The row omits each field that only defaults follow, so a value without
/// a TTL has the row of format 7.
#[derive(Clone, Debug, PartialEq, Deserialize)]
pub(crate) struct ValueExtensions {
    pub document: codec::Extension<crate::search::DocumentShape>,
    pub lifetime: codec::Extension<ValueLifetime>,
}

impl Serialize for ValueExtensions {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match (codec::is_default(&self.document), codec::is_default(&self.lifetime)) {
            (true, true) => ().serialize(serializer),
            (false, true) => self.document.serialize(serializer),
            (_, false) => (&self.document, &self.lifetime).serialize(serializer),
        }
    }
}

/// The fields that the row of a value has gained since format 7.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct ValueLifetime {
    #[serde(rename = "t")]
    pub ttl: Option<ObjectTtl>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct TraceRow {
    pub id: TraceId,
    pub version: u64,
    /// The offset of the next record.
    pub length: u64,
    /// The total size of the records. Trimmed ones count until they are collected.
    pub size: u64,
    pub target: Option<Target>,
    /// The newest records, which have no chunk row yet. It is not full, and may be empty.
    pub tail: ChunkRow,
    pub extension: codec::Extension<crate::trace_trimming::TraceExtension>,
}

impl ObjectRow {
    pub fn target(&self) -> Option<Target> {
        let (Self::Value { target, .. } | Self::Trace(TraceRow { target, .. })) = self;
        *target
    }

    pub fn set_target(&mut self, new_target: Option<Target>) {
        let (Self::Value { target, .. } | Self::Trace(TraceRow { target, .. })) = self;
        *target = new_target;
    }

    pub fn get_ttl(&self) -> Option<ObjectTtl> {
        match self {
            Self::Value { extensions, .. } => extensions.lifetime.ttl,
            Self::Trace(trace) => trace.extension.ttl,
        }
    }

    /// The caller must update the indexes; see `Writer::update_ttl_indexes`.
    pub fn set_ttl(&mut self, ttl: Option<ObjectTtl>) {
        match self {
            Self::Value { extensions, .. } => extensions.lifetime.ttl = ttl,
            Self::Trace(trace) => trace.extension.ttl = ttl,
        }
    }

    pub fn kind(&self) -> ObjectKind {
        match self {
            Self::Value { kind, .. } => *kind,
            Self::Trace(_) => ObjectKind::Trace,
        }
    }

    pub fn version(&self) -> u64 {
        match self {
            Self::Value { payloads, .. } => payloads.first_slot.version,
            Self::Trace(trace) => trace.version,
        }
    }

    /// The size of a value includes its search fields.
    pub fn size(&self) -> u64 {
        match self {
            Self::Value { payloads, .. } => payloads.size(),
            Self::Trace(trace) => trace.size,
        }
    }
}

/// The records of consecutive appends. A stored chunk has at least one.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct ChunkRow {
    pub record_sizes: Vec<u32>,
    /// The slot and size of each payload.
    pub payloads: Vec<(Slot, u32)>,
}

impl ChunkRow {
    /// Whether the tail of a trace becomes a chunk row. Each append rewrites the tail, so it stays
    /// short; the last 16 records are usually in the tail and one chunk.
    pub fn is_full(&self) -> bool {
        self.record_sizes.len().max(self.payloads.len()) >= 16
    }
}

/// Rows that await removal or a refresh. The start of `rows` advances with each collected row.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Garbage {
    pub kind: GarbageKind,
    pub rows: RowRange,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum GarbageKind {
    /// The objects or chunks of a deleted group. Its payloads have their own entry.
    GroupRows,
    /// The payloads of a deleted group.
    GroupPayloads,
    /// The chunks of a deleted trace, with their payloads.
    Trace { group: GroupKey, created_version: u64 },
    /// The group rows of a deleted namespace, mixed with those of its successor.
    Namespace,
    /// The objects in a range that the commit `version` deleted at `time`, mixed with newer ones.
    Objects { group: GroupKey, version: u64, time: AgingTime },
    /// The group rows of the other half of a split.
    ForeignGroups,
    /// The namespace rows after a split. It follows `ForeignGroups`, and ends the trimming.
    ForeignNamespaces,
    /// Live group rows that must adopt changed overrides, and then become due at `time`.
    StaleOverrides { time: AgingTime },
    /// Live namespace rows whose TTL may start in the future.
    FutureNamespaceTimes,
    /// Live group rows whose TTL may start in the future, or whose access time may follow `aging_time`.
    FutureGroupTimes { aging_time: AgingTime },
    /// Payload rows of `group` whose write time may follow `aging_time`.
    FuturePayloadTimes { group: GroupKey, aging_time: AgingTime },
    /// Live object rows whose payloads must adopt their target, and then become due at `time`.
    StaleObjectTargets { group: GroupKey, time: AgingTime },
    /// As `StaleObjectTargets`, for the chunks of the trace in the row `object`.
    StaleChunkTargets { group: GroupKey, object: Key, time: AgingTime },
    /// The chunks below the start offset of the trace in the row `object`, with their payloads.
    TrimmedChunks { group: GroupKey, object: Key },
    /// Object rows whose deferred TTLs must start.
    DeferredTtls,
    /// Entries of the expiry index of objects whose TTL may start in the future.
    FutureObjectTtls,
}

pub(crate) fn get_row<T: DeserializeOwned>(index: &dyn IndexRead, key: &Key) -> Result<Option<T>> {
    Ok(index.get(key)?.map(|value| codec::decode(&value)).transpose()?)
}

pub(crate) fn get_shard_row(index: &dyn IndexRead) -> Result<ShardRow> {
    let value = index.get(&Key::new(Table::Shard))?.unwrap_or_default();
    match value.first() {
        Some(OLDEST_FORMAT_VERSION..=FORMAT_VERSION) => {
            let row: ShardRow = codec::decode(&value)?;
            check_readable(row.extension.cluster_version).map_err(StorageError::Fatal)?;
            Ok(row)
        }
        Some(version) => Err(StorageError::Fatal(format!(
            "the shard has format version {version}, but this build supports \
             {OLDEST_FORMAT_VERSION} to {FORMAT_VERSION}"
        ))),
        None => Err(StorageError::Invariant("the keyspace has no shard row".to_owned())),
    }
}

/// Announces reads of the objects `names` of the group with `record`.
pub(crate) fn prefetch_objects<'a>(
    index: &dyn IndexRead,
    group: &GroupKey,
    record: &GroupRecord,
    names: impl Iterator<Item = &'a String>,
) {
    let names: Vec<_> = names.map(String::as_bytes).collect();
    if names.len() > 1 {
        index.prefetch(&keys::encode_object(group, record.created_version, ""), &names);
    }
}

/// Reads the object `name` of the group with `record`, unless it was deleted.
pub(crate) fn get_object(
    index: &dyn IndexRead,
    group: &GroupKey,
    record: &GroupRecord,
    name: &str,
) -> Result<Option<ObjectRow>> {
    let key = keys::encode_object(group, record.created_version, name);
    Ok(get_row(index, &key)?.filter(|object| !record.is_object_hidden(&key, object)))
}

/// Reads a payload to which a live object refers.
pub(crate) fn get_referenced_payload(index: &dyn IndexRead, key: &Key) -> Result<PayloadRecord> {
    get_row(index, key)?.filter(|_| !is_planted(Bug::MissedPayloadRow)).ok_or_else(|| {
        StorageError::Invariant(format!("an object refers to the absent payload row {key:?}"))
    })
}

impl Collector {
    /// Whether the stored group with `created_version` belongs to a deleted namespace, or to the
    /// other half of a split.
    pub fn is_hidden(
        &self,
        index: &dyn IndexRead,
        group: &GroupKey,
        created_version: u64,
    ) -> Result<bool> {
        if self.trimmed_range.as_ref().is_some_and(|range| !range.contains(group.as_bytes())) {
            return Ok(true);
        }
        if self.deleted_namespace_count == 0 {
            return Ok(false);
        }
        is_namespace_deleted(index, group, created_version)
    }

    /// The entries of the due-time index.
    pub fn select_due_times(&self) -> RowRange {
        self.due_cursor.select_entries(Table::DueTimes)
    }

    /// The entries of the expiry index.
    pub fn select_expiry_times(&self) -> RowRange {
        self.expiry_cursor.select_entries(Table::ExpiryTimes)
    }

    /// The stored buckets of request results that lie wholly below `floor_us`.
    pub fn select_expired_requests(&self, floor_us: u64) -> RowRange {
        let encode = keys::encode_request_bucket;
        RowRange { start: encode(self.request_cursor_us), end: encode(floor_us) }
    }
}

/// Whether the namespace of `group` was deleted after the version `created_version`.
pub(crate) fn is_namespace_deleted(
    index: &dyn IndexRead,
    group: &GroupKey,
    created_version: u64,
) -> Result<bool> {
    let namespace: Option<NamespaceRow> =
        get_row(index, &keys::encode_namespace(group.as_bytes()))?;
    Ok(namespace.is_none_or(|namespace| created_version < namespace.created_version))
}

/// Reads the row of `group`, even if it belongs to a deleted namespace.
pub(crate) fn get_group_row(
    index: &dyn IndexRead,
    group: &GroupKey,
) -> Result<Option<GroupRecord>> {
    if !keys::is_well_formed(group) {
        return Ok(None);
    }
    get_row(index, &keys::encode_group(Table::Groups, group))
}
