//! The listings with which a restore finds the backups in an archive.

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

    /// Lists the IDs of all clusters with an object in the archive.
    pub async fn list_cluster_ids(&self) -> Result<Vec<BootId>> {
        let client = &self.client;
        let start_attempt = |_| async {
            client.traffic.lock().list_requests += 1;
            Ok(client.store.list_with_delimiter(None).await?.common_prefixes)
        };
        let (overlap, progress) = (client.overlap_on_stall(), Progress::default());
        let prefixes = run_attempts(&|| "LIST /".into(), overlap, &progress, start_attempt).await?;
        Ok(prefixes.iter().filter_map(|prefix| prefix.filename()?.parse().ok()).collect())
    }
}
