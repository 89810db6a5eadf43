//! The values that segments and packs exchange with their callers.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tiermem_proto::{GroupKey, PayloadId};

/// A payload to write.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Payload {
    /// Its immutable ID.
    pub id: PayloadId,
    /// The CRC-32C that the index records. A writer refuses `data` that does not match it.
    pub checksum: u32,
    /// Between 1 and `MAX_PAYLOAD_BYTES` bytes.
    pub data: Bytes,
}

/// The bytes of one payload within a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    /// The position of the first byte.
    pub offset: u64,
    /// The number of bytes.
    pub size: u32,
    /// The expected CRC-32C.
    pub checksum: u32,
}

/// One payload in the self-description of a file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DirectoryEntry {
    /// The group for which it was written.
    pub group: GroupKey,
    /// Its immutable ID.
    pub id: PayloadId,
    /// Its bytes.
    pub extent: Extent,
}
