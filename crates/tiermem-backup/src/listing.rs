//! Compares backups with listings of the archive.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use tiermem_proto::{PackId, ShardId};
use tiermem_shard::{FileRecord, query, search};
use tiermem_storage::Result;
use tiermem_storage::index::Keyspace;
use tiermem_storage::pack::PackStore;

const PACK_PAGE_LENGTH: usize = 1024;

/// Lists the objects of the backups that `shard` wrote. They are ordered by their numbers.
pub(crate) async fn list_objects(packs: &PackStore, shard: ShardId) -> Result<BTreeSet<PackId>> {
    Ok(packs.list_backup_objects(shard).await?.into_iter().map(|(object, _)| object).collect())
}

/// As [`list_objects`], with their sizes. Of the duplicates on several services, the largest counts.
pub(crate) async fn list_object_sizes(
    packs: &PackStore,
    shard: ShardId,
) -> Result<BTreeMap<PackId, u64>> {
    Ok(packs.list_backup_objects(shard).await?.into_iter().collect())
}

/// Reads the packs in which `rows` have live payloads.
pub(crate) async fn read_live_packs(rows: &Keyspace) -> Result<BTreeMap<PackId, FileRecord>> {
    let (mut packs, mut after) = (BTreeMap::new(), None);
    loop {
        let page = query::list_packs(rows, after, PACK_PAGE_LENGTH)?;
        let Some((last_pack, _)) = page.last() else { return Ok(packs) };
        after = Some(*last_pack);
        packs.extend(page.into_iter().filter(|(_, file)| file.live_bytes > 0));
        tokio::task::yield_now().await;
    }
}

/// As [`read_live_packs`], without the packs that have only index pages, whose loss loses no data.
pub(crate) async fn read_required_packs(rows: &Keyspace) -> Result<BTreeMap<PackId, FileRecord>> {
    let (mut packs, mut page_bytes, mut cursor) =
        (read_live_packs(rows).await?, BTreeMap::new(), None);
    loop {
        search::count_archived_page_bytes(rows, &mut cursor, PACK_PAGE_LENGTH, &mut page_bytes)?;
        if cursor.is_none() {
            packs.retain(|pack, file| page_bytes.get(pack) != Some(&file.live_bytes));
            return Ok(packs);
        }
        tokio::task::yield_now().await;
    }
}

/// The sizes of the packs in the archive. Each prefix is listed at its first use.
struct PackListing<'a> {
    packs: &'a PackStore,
    prefixes: BTreeMap<(ShardId, bool), BTreeMap<PackId, u64>>,
}

impl<'a> PackListing<'a> {
    fn new(packs: &'a PackStore) -> Self {
        Self { packs, prefixes: BTreeMap::new() }
    }

    /// Whether the archive lists `pack` with at least `min_size` bytes.
    async fn has_pack(&mut self, pack: PackId, min_size: u64) -> Result<bool> {
        let is_backup = pack.get_backup_kind().is_some();
        let sizes = match self.prefixes.entry((pack.shard, is_backup)) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry.insert(match is_backup {
                true => list_object_sizes(self.packs, pack.shard).await?,
                false => self.packs.list_packs(pack.shard).await?.into_iter().collect(),
            }),
        };
        Ok(sizes.get(&pack).is_some_and(|size| *size >= min_size))
    }
}

/// Selects those of `expected` that the archive does not list, or lists as shorter than their rows.
pub(crate) async fn select_missing_packs(
    packs: &PackStore,
    expected: &BTreeMap<PackId, FileRecord>,
) -> Result<BTreeSet<PackId>> {
    let (mut listing, mut missing) = (PackListing::new(packs), BTreeSet::new());
    for (pack, file) in expected {
        if !listing.has_pack(*pack, file.length).await? {
            missing.insert(*pack);
        }
    }
    Ok(missing)
}
