//! The listings with which a restore finds the backups in an archive.

use std::cmp::Reverse;

use futures::{StreamExt, TryStreamExt, stream};
use object_store::{GetRange, path::Path};
use tiermem_proto::{BootId, PackId, ShardId};

use super::PackStore;
use super::format::format_backup_prefix;
use super::retry::{Progress, run_attempts};
use super::striped::ServiceSelection;
use crate::{Result, StorageError};

/// A service that gets its share of the new objects has none of this many, for each service, with a
/// probability below e^-32.
const SAMPLE_COUNT_PER_SERVICE: usize = 32;
const SAMPLE_CONCURRENCY: usize = 16;

impl PackStore {
    /// As [`Self::list_packs`], for the objects of the backups that `shard` wrote.
    pub async fn list_backup_objects(&self, shard: ShardId) -> Result<Vec<(PackId, u64)>> {
        self.list_packs_below(&format_backup_prefix(self.cluster_id, shard), shard).await
    }

    /// Counts how many of the `service_count` archive services have an object of a sample of the backups.
    pub async fn count_services_with_backups(&self, service_count: usize) -> Result<usize> {
        let mut objects = self.client.list(&format!("{}/backups", self.cluster_id).into()).await?;
        // Each service gets the empty objects.
        objects.retain(|object| object.size > 0);
        objects.sort_by_key(|object| Reverse(object.last_modified));
        // A recently added service has only new objects, and the times in a copy of the archive are arbitrary.
        let sample_count = SAMPLE_COUNT_PER_SERVICE * service_count;
        let older = objects.iter().skip(sample_count).step_by(1 + objects.len() / sample_count);
        let objects = Vec::from_iter(objects.iter().take(sample_count).chain(older));
        let has_object = async |index, path: &Path| {
            let (range, selection) = (GetRange::Bounded(0..1), ServiceSelection::Only(index));
            match self.client.get_from_services(path, range, false, selection).await {
                Err(StorageError::NotFound(_) | StorageError::Corrupt(_)) => Ok(false),
                result => result.map(|_| true),
            }
        };
        let mut count = 0;
        for index in 0..service_count {
            let reads =
                Vec::from_iter(objects.iter().map(|object| has_object(index, &object.location)));
            let results = stream::iter(reads).buffer_unordered(SAMPLE_CONCURRENCY);
            count += usize::from(results.try_any(std::future::ready).await?);
        }
        Ok(count)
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
        let (overlap, progress) = (client.overlap_on_stall(), Progress::default());
        let describe = || format!("LIST /{}", parent.map_or("", Path::as_ref));
        run_attempts(&describe, overlap, &progress, start_attempt).await
    }
}
