//! Identifiers. Counters roll back with a disk, so every name of stored data includes a boot ID.

use std::fmt;

use serde::{Deserialize, Serialize};

macro_rules! define_id {
    ($(#[$attribute:meta])* $name:ident($inner:ty)) => {
        $(#[$attribute])*
        #[derive(
            Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
        )]
        pub struct $name(pub $inner);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }
    };
}

define_id! {
    /// A node, numbered from 1 by the control group. It is also the Raft ID of its replicas.
    NodeId(u32)
}

define_id! {
    /// A Raft group.
    ShardId(u32)
}

define_id! {
    /// A migration attempt. It comes from the shard counter, so it is never reused.
    Epoch(u64)
}

impl ShardId {
    /// The control group. Data shards are numbered from 1.
    pub const CONTROL: Self = Self(0);
}

/// One run of a node process: 128 random bits.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BootId(pub [u8; 16]);

impl fmt::Display for BootId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:032x}", u128::from_be_bytes(self.0))
    }
}

impl fmt::Debug for BootId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl std::str::FromStr for BootId {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        u128::from_str_radix(text, 16).map(|value| Self(value.to_be_bytes()))
    }
}

/// An immutable byte string. All copies, on all tiers, have the same ID.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PayloadId {
    /// The boot of the node that received the bytes from the client.
    pub boot: BootId,
    /// Unique within `boot`.
    pub sequence: u64,
}

/// An append-only file of the NVMe tier. It holds payloads of any shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SegmentId {
    /// The holder.
    pub node: NodeId,
    /// The boot of the holder that wrote the file.
    pub boot: BootId,
    /// Increases within `boot`.
    pub sequence: u64,
}

/// An immutable object of the archive tier. It holds payloads of one shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PackId {
    /// The shard that wrote the pack.
    pub shard: ShardId,
    /// The migration attempt that wrote the pack. Only that attempt may add references to it.
    pub epoch: Epoch,
    /// The boot of the writer, in which [`Self::with_service`] replaces the last bytes.
    pub boot: BootId,
    /// Unique within the attempt.
    pub ordinal: u32,
}

impl PackId {
    /// A copy of a cluster uses the ordinals from this one on. Format 3 ignores the names of such packs,
    /// so an original of that format, which knows no claims, does not delete them as orphans.
    pub const FIRST_COPY_ORDINAL: u32 = 1 << 31;
}

/// A file that holds durable copies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum FileId {
    /// On the NVMe tier.
    Segment(SegmentId),
    /// On the archive tier.
    Pack(PackId),
}

impl FileId {
    /// The ID of a segment.
    pub fn segment(self) -> Option<SegmentId> {
        match self {
            Self::Segment(segment) => Some(segment),
            Self::Pack(_) => None,
        }
    }

    /// The ID of a pack.
    pub fn pack(self) -> Option<PackId> {
        match self {
            Self::Segment(_) => None,
            Self::Pack(pack) => Some(pack),
        }
    }
}

/// One durable copy of a payload.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Location {
    /// The file that holds the copy.
    pub file: FileId,
    /// The position of the first payload byte in `file`.
    pub offset: u64,
}

impl Location {
    /// The segment of a local copy.
    pub fn segment(&self) -> Option<SegmentId> {
        self.file.segment()
    }

    /// The pack of an archive copy.
    pub fn pack(&self) -> Option<PackId> {
        self.file.pack()
    }

    /// The node of a local copy.
    pub fn holder(&self) -> Option<NodeId> {
        self.segment().map(|segment| segment.node)
    }
}
