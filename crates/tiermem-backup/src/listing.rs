//! Compares backups with listings of the archive.

use std::collections::{BTreeMap, BTreeSet};

use tiermem_proto::{PackId, ShardId};
use tiermem_shard::{FileRecord, query};
use tiermem_storage::Result;
use tiermem_storage::index::Keyspace;
use tiermem_storage::pack::PackStore;

const PACK_PAGE_LENGTH: usize = 1024;

/// Lists the objects of the backups that `shard` wrote. They are ordered by their numbers.
pub(crate) async fn list_objects(packs: &PackStore, shard: ShardId) -> Result<BTreeSet<PackId>> {
    Ok(packs.list_backup_objects(shard).await?.into_iter().map(|(object, _)| object).collect())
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

/// Selects those of `expected` that the archive does not list.
pub(crate) async fn select_missing_packs(
    packs: &PackStore,
    mut expected: BTreeSet<PackId>,
) -> Result<BTreeSet<PackId>> {
    let prefixes = expected.iter().map(|pack| (pack.shard, pack.get_backup_kind().is_some()));
    for (writer, is_backup) in BTreeSet::from_iter(prefixes) {
        let listed = match is_backup {
            true => packs.list_backup_objects(writer).await?,
            false => packs.list_packs(writer).await?,
        };
        for (pack, _) in listed {
            expected.remove(&pack);
        }
    }
    Ok(expected)
}
