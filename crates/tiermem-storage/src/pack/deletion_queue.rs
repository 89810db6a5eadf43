//! The only way to delete a stored pack or backup object, or to replace it with a tombstone.
//!
//! A caller decides that its own cluster no longer needs a pack. Whether a copy of the cluster or a hold
//! does is decided here, by the validator of the node. Invariants:
//! - Each request follows a successful validation that began after its pack was queued.
//! - A store without a validator, such as that of a restore, deletes nothing.

use std::sync::OnceLock;

use futures::future::{BoxFuture, join_all, try_join_all};
use object_store::PutMode;
use tiermem_proto::{BackupObjectKind, PackId, ShardId};
use tokio::sync::Semaphore;

use super::services::Service;
use super::{ArchiveOperation, PackStore, format_pack_path};
use crate::{Result, StorageError};

/// The concurrent requests of one round.
const ROUND_LENGTH: usize = 8;
/// The consecutive rounds that one validation covers, so that its result is recent.
const BATCH_ROUND_COUNT: usize = 8;
/// The batches of a node that are being validated or deleted. Later ones wait before their validation.
const MAX_ACTIVE_BATCH_COUNT: usize = 32;

/// A request to remove the contents of a released pack.
#[derive(Clone, Copy, Debug)]
pub struct PackDeletion {
    /// The pack. If it is absent, that is not an error.
    pub pack: PackId,
    /// A PUT of the pack may still arrive, so a tombstone must occupy its name.
    pub keeps_name: bool,
}

impl From<PackId> for PackDeletion {
    fn from(pack: PackId) -> Self {
        Self { pack, keeps_name: false }
    }
}

impl PackDeletion {
    fn is_manifest(&self) -> bool {
        self.pack.get_backup_kind() == Some(BackupObjectKind::Manifest)
    }

    /// A restore relies on the objects that a manifest names, and takes the latest map backup before a
    /// time. So manifests go before other objects, and the backups of the map in their order.
    fn may_run_beside(&self, next: &Self) -> bool {
        self.is_manifest() == next.is_manifest() && self.pack.shard != ShardId::CONTROL
    }
}

type Validator = Box<dyn Fn() -> BoxFuture<'static, Result<()>> + Send + Sync>;

/// Admits batches in the order of their arrival. Each caller runs its own, so cancelling it cancels them.
pub(super) struct DeletionQueue {
    validator: OnceLock<Validator>,
    active_batches: Semaphore,
}

impl Default for DeletionQueue {
    fn default() -> Self {
        Self { validator: OnceLock::new(), active_batches: Semaphore::new(MAX_ACTIVE_BATCH_COUNT) }
    }
}

impl PackStore {
    /// Permits each batch of deletions for which `validate` succeeds. It panics if the store has a
    /// validator, so no caller can substitute its own.
    pub fn set_deletion_validator(
        &self,
        validate: impl Fn() -> BoxFuture<'static, Result<()>> + Send + Sync + 'static,
    ) {
        let is_first = self.deletion_queue.validator.set(Box::new(validate)).is_ok();
        assert!(is_first, "the store of cluster {} has a deletion validator", self.cluster_id);
    }

    /// Queues `deletions`, and waits for them. After an error, some may have taken effect.
    pub async fn delete_packs(&self, mut deletions: Vec<PackDeletion>) -> Result<()> {
        let DeletionQueue { validator, active_batches } = &self.deletion_queue;
        deletions.sort_by_key(|deletion| !deletion.is_manifest());
        let stages = deletions.chunk_by(PackDeletion::may_run_beside);
        let rounds = Vec::from_iter(stages.flat_map(|stage| stage.chunks(ROUND_LENGTH)));
        for batch in rounds.chunks(BATCH_ROUND_COUNT) {
            let validate = validator.get().ok_or_else(|| {
                StorageError::Unavailable("only a running cluster member deletes packs".to_owned())
            })?;
            let _permit = active_batches.acquire().await;
            validate().await?;
            for round in batch {
                let requests = Vec::from_iter(round.iter().map(|item| self.send_deletion(*item)));
                join_all(requests).await.into_iter().collect::<Result<()>>()?;
            }
        }
        Ok(())
    }

    /// As [`Self::delete_packs`], for one pack whose name may become free.
    pub async fn delete(&self, pack: PackId) -> Result<()> {
        self.delete_packs(vec![pack.into()]).await
    }

    /// As [`Self::delete_packs`], for one pack whose name stays occupied.
    pub async fn replace_with_tombstone(&self, pack: PackId) -> Result<()> {
        self.delete_packs(vec![PackDeletion { pack, keeps_name: true }]).await
    }

    async fn send_deletion(&self, PackDeletion { pack, keeps_name }: PackDeletion) -> Result<()> {
        let path = format_pack_path(self.cluster_id, pack);
        let send_request = async |service: &Service| {
            let result = match keeps_name {
                true => service.client.write_tombstone(&path, PutMode::Overwrite).await,
                false => service.client.delete(&path).await,
            };
            result.inspect_err(|_| service.load.record_failure())
        };
        let services = self.find_services(pack.get_service()).await?;
        let requests = try_join_all(Vec::from_iter(services.iter().copied().map(send_request)));
        self.run_confirmed(&services, ArchiveOperation::Delete, requests).await.map(drop)
    }
}

#[cfg(test)]
mod tests {
    use std::future::ready;
    use std::sync::Arc;
    use std::sync::atomic::{AtomicUsize, Ordering};

    use futures::FutureExt;
    use object_store::memory::InMemory;
    use tiermem_proto::BootId;

    use super::*;

    /// Uploads 130 objects of a backup, and then its manifest.
    async fn upload_backup(keeps_name: bool) -> (PackStore, Vec<PackDeletion>) {
        let packs = PackStore::new(Arc::new(InMemory::new()), BootId::default());
        let objects = (0..130).map(|index| (BackupObjectKind::Payloads, index));
        let mut deletions = Vec::new();
        for (kind, index) in objects.chain([(BackupObjectKind::Manifest, 0)]) {
            let pack = PackId::for_backup(ShardId(1), 1, BootId::default(), kind, index);
            packs.upload(pack, Default::default()).await.unwrap();
            deletions.push(PackDeletion { pack, keeps_name });
        }
        (packs, deletions)
    }

    #[tokio::test(start_paused = true)]
    async fn each_batch_needs_its_own_validation() {
        // (successful validations, deleted objects). The manifest takes the whole first round.
        let cases = [(None, 0), (Some(0), 0), (Some(1), 57), (Some(2), 121), (Some(3), 131)];
        for (success_count, expected_count) in cases {
            for keeps_name in [false, true] {
                let (packs, deletions) = upload_backup(keeps_name).await;
                if let Some(success_count) = success_count {
                    let call_count = AtomicUsize::new(0);
                    packs.set_deletion_validator(move || {
                        let is_valid = call_count.fetch_add(1, Ordering::Relaxed) < success_count;
                        let refusal = StorageError::Unavailable("deletions are held".to_owned());
                        ready(is_valid.then_some(()).ok_or(refusal)).boxed()
                    });
                }
                let result = packs.delete_packs(deletions.clone()).await;
                let remaining = packs.list_backup_objects(ShardId(1)).await.unwrap();
                let has_manifest = packs.fetch_size(deletions[130].pack).await.unwrap() > 0;
                assert_eq!(
                    (result.is_ok(), 131 - remaining.len(), has_manifest),
                    (expected_count == 131, expected_count, expected_count == 0),
                    "success_count={success_count:?}, keeps_name={keeps_name}"
                );
            }
        }
    }
}
