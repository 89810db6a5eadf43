//! Lists the packs of a shard from its rows, so that erasure needs no listing of the archive.

use serde::{Deserialize, Serialize};
use tiermem_proto::{GroupKey, PackId, ShardId};
use tiermem_storage::Result;
use tiermem_storage::index::IndexRead;

use crate::erasure::hash_group_scopes;
use crate::query;
use crate::uploads::get_pack_contents;

const MAX_PAGE_ROW_COUNT: usize = 1024;
const MAX_PAGE_HASH_COUNT: usize = 64 << 10;

/// The low 32 bits of the hashes of the groups and the namespaces in a pack, in ascending order. A
/// collision only makes erasure read the directory of that pack.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PackContents(pub Vec<u32>);

impl PackContents {
    /// Describes a pack with payloads of `groups`.
    pub fn from_groups<'a>(groups: impl Iterator<Item = &'a GroupKey>) -> Self {
        let mut hashes = Vec::from_iter(groups.flat_map(hash_group_scopes).map(|hash| hash as u32));
        hashes.sort_unstable();
        hashes.dedup();
        Self(hashes)
    }
}

/// Selects the packs that may have groups of `shard`: its own, and those of its ancestors.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InventoryQuery {
    /// The shard that asks. Its ancestors have lower IDs.
    pub shard: ShardId,
    /// The last selected epoch of the packs of `shard`.
    pub last_epoch: u64,
    /// The last selected epoch of the packs of other shards.
    pub split_counter: u64,
    /// The cursor of the previous page.
    pub after: Option<PackId>,
}

impl InventoryQuery {
    /// Whether `pack` is selected on any page.
    pub fn selects_pack(&self, pack: PackId) -> bool {
        let last_epoch =
            if pack.shard == self.shard { self.last_epoch } else { self.split_counter };
        pack.shard <= self.shard && pack.epoch.0 <= last_epoch
    }
}

/// One page of the result of an [`InventoryQuery`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct InventoryPage {
    /// The contents are unknown for a pack of format 3, and after an unanswered PUT.
    pub packs: Vec<(PackId, Option<PackContents>)>,
    /// `None` on the last page.
    pub cursor: Option<PackId>,
}

/// Reads the next page of the packs that `selection` selects, and that have a row in `index`.
pub fn read_inventory(index: &dyn IndexRead, selection: InventoryQuery) -> Result<InventoryPage> {
    let (mut page, mut hash_count) = (InventoryPage::default(), 0);
    for ((pack, _), row_count) in
        query::list_packs(index, selection.after, MAX_PAGE_ROW_COUNT)?.into_iter().zip(1..)
    {
        if selection.selects_pack(pack) {
            let contents = get_pack_contents(index, pack)?;
            hash_count += contents.as_ref().map_or(0, |contents| contents.0.len());
            page.packs.push((pack, contents));
        }
        if row_count == MAX_PAGE_ROW_COUNT || hash_count >= MAX_PAGE_HASH_COUNT {
            page.cursor = Some(pack);
            break;
        }
    }
    Ok(page)
}
