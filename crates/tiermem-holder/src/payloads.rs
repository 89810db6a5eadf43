//! Classifies and batches payloads, for the data path and for migrations.

use tiermem_shard::{ObjectKind, PayloadRecord};

/// Commits and reads leave larger blobs out of DRAM.
const MAX_CACHED_BLOB_BYTES: u32 = 64 << 10;

/// Whether a commit writes a payload through to DRAM.
pub fn is_cacheable(kind: ObjectKind, size: u32) -> bool {
    kind != ObjectKind::Blob || size <= MAX_CACHED_BLOB_BYTES
}

/// Whether a touching read keeps a fetched payload in DRAM, for later reads or its promotion.
pub fn is_cached_on_read(payload: &PayloadRecord) -> bool {
    is_cacheable(payload.kind, payload.size) || is_only_in_archive(payload)
}

/// Whether `payload` has no local copy.
pub fn is_only_in_archive(payload: &PayloadRecord) -> bool {
    !payload.is_unlocated() && payload.locations.iter().all(|location| location.pack().is_some())
}
