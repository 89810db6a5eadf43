//! Reads the pack rows of all shards that descend from one ancestor.
//!
//! A shard removes its row of a shared pack once it has no reference to it, although the pack may
//! still hold its dead payloads. The last row is removed only after the deletion of the pack.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tiermem_holder::limit_holds;
use tiermem_proto::{Error, FileId, KeyRange, PackId, Result};
use tiermem_replica::{SCAN_TIMEOUT, Shard};
use tiermem_shard::query;
use tiermem_shard::uploads::inventory::{
    InventoryPage, InventoryQuery, PackContents, read_inventory,
};
use tiermem_shard::uploads::is_inventory_complete;
use tiermem_transport::PeerCall;

use crate::migrator::Migrator;

/// Reads one page of the pack rows of a shard.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct ReadInventory(InventoryQuery);

impl PeerCall for ReadInventory {
    const NAME: &str = "ReadInventory";
    type Reply = InventoryPage;
}

/// Finds the live bytes of each pack that has a row in a shard. An erasure waits for these packs.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct FindPackRows(Vec<PackId>);

impl PeerCall for FindPackRows {
    const NAME: &str = "FindPackRows";
    type Reply = Vec<Option<u64>>;
}

pub(super) fn register_calls(migrator: &Arc<Migrator>) {
    let replicas = &migrator.replicas;
    replicas.register_owner_call(migrator, |migrator, shard, ReadInventory(query)| async move {
        migrator.serve_inventory(&shard, query).await
    });
    replicas.register_owner_call(migrator, |migrator, shard, FindPackRows(packs)| async move {
        migrator.find_pack_rows(&shard, packs).await
    });
}

/// The first key of the next shard in `range`, after a shard that ends at `end`.
fn find_next_key(range: &KeyRange, end: Bytes) -> Option<Bytes> {
    Some(end).filter(|end| !end.is_empty() && range.contains(end))
}

impl Migrator {
    async fn serve_inventory(&self, shard: &Shard, query: InventoryQuery) -> Result<InventoryPage> {
        if !self.member.check_index(is_inventory_complete(&shard.take_snapshot().rows))? {
            let message =
                format!("shard {} has not completed its first listing of packs", shard.id);
            return Err(Error::unavailable(message));
        }
        if query.after.is_none() && shard.id <= query.shard {
            self.get_leadership(shard)?.check_removed_packs(query).await?;
        }
        self.member
            .check_index(read_inventory(&shard.take_linearizable_snapshot().await?.rows, query))
    }

    async fn find_pack_rows(&self, shard: &Shard, packs: Vec<PackId>) -> Result<Vec<Option<u64>>> {
        let rows = shard.take_linearizable_snapshot().await?.rows;
        let find_row = |pack| {
            if self.store.pack_pins.is_pinned(pack) {
                limit_holds(&self.store, FileId::Pack(pack));
            }
            let file = self.member.check_index(query::get_file(&rows, FileId::Pack(pack)))?;
            Ok(file.map(|file| file.live_bytes))
        };
        packs.into_iter().map(find_row).collect()
    }

    /// Calls `visit` for each pack that `query` selects in each shard of `range`. It reads the shards
    /// concurrently, because each may first send requests to the archive.
    pub(crate) async fn scan_inventories(
        &self,
        range: &KeyRange,
        query: InventoryQuery,
        visit: impl FnMut((PackId, Option<PackContents>)),
    ) -> Result<()> {
        let map = self.member.get_map();
        let mut parts = Vec::from_iter(map.data_shards().map(|(_, shard)| shard.range.clone()));
        parts.retain(|part| part.overlaps(range));
        let visit = &Mutex::new(visit);
        // The map may lack a split, so a part can have several shards.
        let scan_part = |part: KeyRange| async move {
            let (mut key, mut page_query) = (Some(part.start.clone()), query);
            while let Some(start) = &key {
                let call = ReadInventory(page_query);
                let reply = self.replicas.call_owner(start, call, SCAN_TIMEOUT).await?;
                let page = reply.result;
                page.packs.into_iter().for_each(&mut *visit.lock());
                page_query.after = page.cursor.or(query.after);
                if page.cursor.is_none() {
                    key = find_next_key(&part, reply.end);
                }
            }
            Ok(())
        };
        try_join_all(Vec::from_iter(parts.into_iter().map(scan_part))).await.map(drop)
    }

    /// Sums the live bytes of each of `packs` over the shards of `range`; `None` if it has no row.
    pub(crate) async fn sum_pack_rows(
        &self,
        range: &KeyRange,
        packs: &[PackId],
    ) -> Result<Vec<Option<u64>>> {
        let (mut sums, mut key) = (vec![None; packs.len()], Some(range.start.clone()));
        while let Some(start) = key {
            let reply =
                self.replicas.call_owner(&start, FindPackRows(packs.into()), SCAN_TIMEOUT).await?;
            let live_bytes = reply.result;
            for (sum, bytes) in sums.iter_mut().zip(live_bytes) {
                *sum = bytes.map(|bytes| bytes + sum.unwrap_or(0)).or(*sum);
            }
            key = find_next_key(range, reply.end);
        }
        Ok(sums)
    }
}
