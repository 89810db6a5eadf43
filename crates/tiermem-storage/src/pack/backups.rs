//! The listings with which a restore finds the backups in an archive.

use futures::future::try_join_all;
use object_store::{ObjectMeta, path::Path};
use tiermem_proto::{BootId, PackId, ShardId};

use super::PackStore;
use super::format::format_backup_prefix;
use super::retry::{Progress, run_attempts};
use crate::Result;

impl PackStore {
    /// As [`Self::list_packs`], for the objects of the backups that `shard` wrote.
    pub async fn list_backup_objects(&self, shard: ShardId) -> Result<Vec<(PackId, u64)>> {
        self.list_packs_below(&format_backup_prefix(self.cluster_id, shard), shard).await
    }

    /// Counts the archive services that have an object of a backup.
    pub async fn count_services_with_backups(&self) -> Result<usize> {
        let prefix = format!("{}/backups", self.cluster_id).into();
        let listings = Vec::from_iter(self.services.iter().map(|s| s.client.list(&prefix)));
        // Each service gets the empty objects.
        let has_backup = |objects: &&Vec<ObjectMeta>| objects.iter().any(|object| object.size > 0);
        Ok(try_join_all(listings).await?.iter().filter(has_backup).count())
    }

    /// Lists the IDs of all clusters with an object in the archive.
    pub async fn list_cluster_ids(&self) -> Result<Vec<BootId>> {
        let prefixes = self.list_prefixes(None).await?;
        Ok(prefixes.iter().filter_map(|prefix| prefix.filename()?.parse().ok()).collect())
    }

    /// Finds the highest ID of a shard with a pack or a backup in the archive, or 0.
    pub async fn find_last_shard_id(&self) -> Result<u32> {
        let mut prefixes = Vec::new();
        for parent in [self.cluster_id.to_string(), format!("{}/backups", self.cluster_id)] {
            prefixes.extend(self.list_prefixes(Some(&parent.into())).await?);
        }
        let parse_id = |prefix: &Path| prefix.filename()?.strip_prefix("shard-")?.parse().ok();
        Ok(prefixes.iter().filter_map(parse_id).max().unwrap_or(0))
    }

    async fn list_prefixes(&self, parent: Option<&Path>) -> Result<Vec<Path>> {
        let client = &self.client;
        let start_attempt = |_| async {
            client.traffic.lock().list_requests += 1;
            Ok(client.store.list_with_delimiter(parent).await?.common_prefixes)
        };
        let (request_options, progress) = (client.create_control_options(), Progress::default());
        let describe = || format!("LIST /{}", parent.map_or("", Path::as_ref));
        run_attempts(&describe, request_options, &progress, start_attempt).await
    }
}
