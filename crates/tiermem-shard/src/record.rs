//! The rows that other crates read. Every key of the keyspace starts with a byte below 0xFF.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tiermem_proto::{
    AgingTime, BootId, Epoch, KeyRange, Kind, Location, NodeId, PayloadId, TtlTime,
};

use crate::{DramEntries, GroupOverrides, KindTargets, RangeDeletion, Requirement};

/// The position of a payload in the version log of its group.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Slot {
    /// The version of the commit that wrote it.
    pub version: u64,
    /// Its index among the payloads of that commit.
    pub ordinal: u32,
}

/// The kind of the object that owns a payload.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum ObjectKind {
    State,
    Vector,
    Blob,
    Trace,
}

impl From<ObjectKind> for Kind {
    fn from(kind: ObjectKind) -> Self {
        match kind {
            ObjectKind::State => Self::State,
            ObjectKind::Vector => Self::Vector,
            ObjectKind::Blob => Self::Blob,
            ObjectKind::Trace => Self::Trace,
        }
    }
}

impl From<Kind> for ObjectKind {
    fn from(kind: Kind) -> Self {
        match kind {
            Kind::State => Self::State,
            Kind::Vector => Self::Vector,
            Kind::Blob => Self::Blob,
            Kind::Trace => Self::Trace,
        }
    }
}

impl std::fmt::Display for ObjectKind {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(match self {
            Self::State => "state",
            Self::Vector => "vector",
            Self::Blob => "blob",
            Self::Trace => "trace",
        })
    }
}

/// A live payload.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PayloadRecord {
    /// Its immutable ID.
    pub id: PayloadId,
    /// Its stored size, between 1 and `MAX_PAYLOAD_BYTES`.
    pub size: u32,
    /// The CRC-32C of its stored bytes.
    pub checksum: u32,
    /// The kind of its object.
    pub kind: ObjectKind,
    /// The time of its commit, or the imported time.
    pub write_time: AgingTime,
    /// At most one copy on each node, and at most one in the archive. An inline payload has none.
    pub locations: Vec<Location>,
    /// The fields that were added after format 3.
    pub extension: tiermem_proto::codec::Extension<crate::parts::PayloadExtension>,
}

/// Live payload bytes by durable home.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    /// Only local copies.
    pub fresh_bytes: u64,
    /// Local and archive copies.
    pub warm_bytes: u64,
    /// Only an archive copy.
    pub cold_bytes: u64,
}

/// A replicated serving tier. DRAM residency is local to the leader.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum DurableTier {
    #[default]
    Nvme,
    Archive,
}

/// The placement state of a group.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    /// The tier that the latest cutover set.
    pub tier: DurableTier,
    /// The latest migration attempt. It fences all earlier ones.
    pub epoch: Epoch,
    /// The latest persisted touch.
    pub last_access_time: AgingTime,
    /// The time of the explicit move that holds `tier`. A later touch clears it.
    pub hold_time: Option<AgingTime>,
    /// The hold, if there is one, is that of a move to DRAM.
    pub has_dram_hold: bool,
    /// The spent part of the DRAM move budget.
    pub dram_entries: DramEntries,
    /// When the placement loop evaluates the group next; its key in the due-time index.
    pub due_time: AgingTime,
    /// The number of cutovers that changed `tier`.
    pub move_count: u32,
    /// What the overrides of the group demand.
    pub requirement: Requirement,
    /// State of the placement loop, which the shard stores without interpreting it.
    pub history: Bytes,
}

/// A sibling group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupRecord {
    /// The version of the commit that created it. Rows with lower versions are garbage.
    pub created_version: u64,
    /// The version of its latest commit or expiry of objects.
    pub version: u64,
    /// The number of objects, traces included.
    pub object_count: u64,
    /// The total size of its values and records.
    pub logical_bytes: u64,
    /// The stored bytes of its payloads. Those of a deleted trace count until they are collected.
    pub usage: Usage,
    /// Where it is.
    pub placement: Placement,
    /// A TTL counts from this time, which a stamp sets. Without a stamp, it is the time in the latest
    /// commit, or in the removal of the own TTL of the group.
    pub ttl_start_time: TtlTime,
    /// The inputs of `placement.requirement`, and the TTL.
    pub overrides: GroupOverrides,
    /// Their objects count in the totals above until they are collected. The oldest is first.
    pub range_deletions: Vec<RangeDeletion>,
    /// The fields that were added after format 3.
    pub extension: tiermem_proto::codec::Extension<crate::accounting::GroupExtension>,
}

/// The references of this shard to one file. The row of a segment is removed with its last
/// reference. The row of a pack stays until [`crate::Command::ForgetPacks`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileRecord {
    /// The total size of the referenced payloads; 0 if there are none.
    pub live_bytes: u64,
    /// For a segment, the highest end offset ever referenced. For a pack, its size.
    pub length: u64,
    /// The lowest version of a payload that ever referred to the file.
    pub min_version: u64,
    /// The highest version of a payload that ever referred to the file. In a shard with backups, it
    /// rises to the counter when a pack loses its last reference.
    pub max_version: u64,
    /// The file is missing or corrupt, so its copies must be replaced.
    pub is_damaged: bool,
}

/// The segments of one boot to which a shard accepts no new reference.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SegmentFence {
    /// The boot that wrote the segments.
    pub boot: BootId,
    /// The fence covers lower sequence numbers.
    pub below_sequence: u64,
    /// Sequence numbers that are still in use and not covered.
    pub exceptions: BTreeSet<u64>,
}

/// The state of the whole shard.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardRecord {
    /// The group keys that the shard owns.
    pub range: KeyRange,
    /// Present once the shard has split, or if a split created it.
    pub lineage: Option<crate::Lineage>,
    /// The latest version or epoch.
    pub counter: u64,
    /// Request IDs with a lower issue time are refused.
    pub request_floor_us: u64,
    /// The number of groups.
    pub group_count: u64,
    /// The stored bytes of all groups, uncollected garbage included.
    pub usage: Usage,
    /// The total size of the packs that have a [`FileRecord`].
    pub pack_bytes: u64,
    /// The number of referenced files that are marked as damaged.
    pub damaged_file_count: u64,
    /// The migration attempts that may still add references.
    pub open_attempts: BTreeSet<Epoch>,
    /// For each node, the boot that has checked its segments against this shard.
    pub checked_boots: BTreeMap<NodeId, BootId>,
    /// Nodes that may receive no new copies. Only a build of cluster version 4 adds any.
    pub excluded_holders: BTreeSet<NodeId>,
    /// Identifies the policy with which all due times were computed.
    pub policy_fingerprint: u64,
    /// The targets of the object kinds.
    pub kind_targets: KindTargets,
}
