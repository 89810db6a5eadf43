//! Lists packs, on all services or only on those that can have certain packs.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::try_join_all;
use object_store::path::Path;
use tiermem_proto::{PackId, ShardId};

use super::format::{format_backup_prefix, format_shard_prefix, parse_pack_path};
use super::services::Service;
use super::{ArchiveOperation, PackStore};
use crate::Result;

/// The services that a listing covers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ListingScope {
    /// Those that can have the given packs according to their IDs.
    ServicesOfPacks,
    /// All, so it also finds the duplicates that an unfinished copy has left.
    AllServices,
}

impl PackStore {
    /// Lists the packs that `shard` wrote, with their sizes, in the order of their IDs. Tombstones
    /// and objects with other names are ignored.
    pub async fn list_packs(&self, shard: ShardId) -> Result<Vec<(PackId, u64)>> {
        self.list_packs_below(&format_shard_prefix(self.cluster_id, shard), shard).await
    }

    /// As [`Self::list_packs`], for the prefixes of `packs`. The result has each of `packs` that exists,
    /// and others.
    pub async fn list_prefixes_of(
        &self,
        packs: &BTreeSet<PackId>,
        scope: ListingScope,
    ) -> Result<Vec<(PackId, u64)>> {
        let mut prefixes = BTreeMap::<_, BTreeSet<_>>::new();
        for pack in packs {
            let id = pack.get_service().filter(|_| scope == ListingScope::ServicesOfPacks);
            prefixes.entry((pack.shard, pack.get_backup_kind().is_some())).or_default().insert(id);
        }
        let list_prefix = |((shard, is_backup), ids): (_, BTreeSet<_>)| async move {
            let mut services = Vec::new();
            for id in ids {
                services.extend(self.find_services(id).await?);
            }
            services.sort_by_key(|service| service.index);
            services.dedup_by_key(|service| service.index);
            let format_prefix = if is_backup { format_backup_prefix } else { format_shard_prefix };
            self.list_services_below(&services, &format_prefix(self.cluster_id, shard), shard).await
        };
        let listings = Vec::from_iter(prefixes.into_iter().map(list_prefix));
        let mut listed = try_join_all(listings).await?.concat();
        listed.sort_unstable();
        Ok(listed)
    }

    pub(super) async fn list_packs_below(
        &self,
        prefix: &Path,
        shard: ShardId,
    ) -> Result<Vec<(PackId, u64)>> {
        self.list_services_below(&Vec::from_iter(&self.services), prefix, shard).await
    }

    async fn list_services_below(
        &self,
        services: &[&Service],
        prefix: &Path,
        shard: ShardId,
    ) -> Result<Vec<(PackId, u64)>> {
        let list_service = async |service: &Service| {
            let mut objects = service.client.list(prefix).await?;
            objects.retain(|object| object.size > 0);
            let packs = objects.iter().filter_map(|object| {
                Some((parse_pack_path(self.cluster_id, shard, &object.location)?, object.size))
            });
            let packs = packs.inspect(|(pack, _)| service.record_listed_pack(*pack));
            Ok(Vec::from_iter(packs))
        };
        let listings = try_join_all(Vec::from_iter(services.iter().copied().map(list_service)));
        let mut packs =
            self.run_confirmed(services, ArchiveOperation::List, listings).await?.concat();
        packs.sort_unstable();
        Ok(packs)
    }
}
