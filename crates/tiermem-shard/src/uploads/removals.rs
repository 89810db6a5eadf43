//! The packs that a shard has lately deleted or fenced.
//!
//! A service or a proxy may apply a PUT again after it has answered it, or let a running PUT replace a
//! tombstone. These rows name every pack that can reappear in that way, so the leader finds such a
//! pack with HEAD requests and without a listing.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use tiermem_proto::{FileId, PackId, codec};
use tiermem_storage::Result;
use tiermem_storage::index::IndexRead;

use super::REMOVAL_TAG;
use crate::keys::{self, Key, Table};
use crate::writer::Writer;

/// The most rows that one `ExpireRemovals` deletes.
pub const MAX_EXPIRED_REMOVAL_COUNT: usize = 128;

/// Packs that were removed from the archive together.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PackRemoval {
    /// The cluster time of the removal.
    pub time_us: u64,
    /// The removed packs.
    pub packs: Vec<PackId>,
}

fn encode_removal_time(time_us: u64) -> Key {
    Key::new(Table::Uploads).with_bytes(&[REMOVAL_TAG]).with_integer(time_us)
}

impl PackRemoval {
    /// `None` if the removal has no pack.
    fn encode_key(&self) -> Option<Key> {
        let first_pack = keys::encode_file(FileId::Pack(*self.packs.first()?));
        Some(encode_removal_time(self.time_us).with_bytes(&first_pack))
    }
}

/// Reads up to `limit` removals within `times_us`, the oldest first.
pub fn list_removals(
    index: &dyn IndexRead,
    times_us: RangeInclusive<u64>,
    limit: usize,
) -> Result<Vec<PackRemoval>> {
    if times_us.is_empty() {
        return Ok(Vec::new());
    }
    let mut range = encode_removal_time(*times_us.end()).into_prefix_range();
    range.start = encode_removal_time(*times_us.start());
    range.scan(index).take(limit).map(|row| Ok(codec::decode(&row?.1)?)).collect()
}

impl Writer<'_> {
    pub(super) fn record_removal(&mut self, removal: &PackRemoval) {
        if let Some(key) = removal.encode_key() {
            self.put(&key, removal);
        }
    }

    pub(super) fn expire_removals(&mut self, last_time_us: u64) -> Result<()> {
        let expired = list_removals(&self.rows, 0..=last_time_us, MAX_EXPIRED_REMOVAL_COUNT)?;
        expired.iter().filter_map(PackRemoval::encode_key).for_each(|key| self.delete(&key));
        Ok(())
    }
}
