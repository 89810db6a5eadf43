//! Confirms that requests reach the archive of this cluster, and all of it.
//!
//! A service on an unmounted volume, a wrong endpoint and an incomplete list of services all answer
//! correctly. But their uploads are lost later, their deletions erase nothing, and their `NotFound`
//! proves no loss. So such a result counts only between two successful checks of these invariants:
//! - Once a cluster has published a claim, the archive has a claim of it or of a copy.
//! - If `services/count` says N, then N services have `services/one-of-N`. A node with more
//!   services writes the latter to all of them, and then raises the former.

use std::time::Duration;

use futures::{TryFutureExt, TryStreamExt};
use object_store::{ObjectStoreExt, PutOptions, PutPayload, path::Path};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::striped::AllServices;
use super::{ArchiveOperation, Claim, PackStore};
use crate::{Result, StorageError};

/// A request needs no check before it if one has succeeded this recently.
const MAX_CHECK_AGE: Duration = Duration::from_secs(1);

/// What a node expects of its archive.
pub(super) struct ArchiveIdentity {
    get_published_claim: Box<dyn Fn() -> Option<u64> + Send + Sync>,
    service_count: usize,
    /// The end and the success of the latest check.
    last_check: Mutex<Option<(Instant, bool)>>,
}

impl PackStore {
    /// Enables the checks. `service_count` is the length of `--archive`, or 0 without that option.
    pub fn with_identity(
        mut self,
        service_count: usize,
        get_published_claim: impl Fn() -> Option<u64> + Send + Sync + 'static,
    ) -> Self {
        let (get_published_claim, last_check) = (Box::new(get_published_claim), Default::default());
        self.identity = Some(ArchiveIdentity { get_published_claim, service_count, last_check });
        self
    }

    /// Runs `request`, which is part of `operation`, between two checks.
    pub(super) async fn run_confirmed<T>(
        &self,
        operation: ArchiveOperation,
        request: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        if !matches!(self.get_last_check(), Some((time, true)) if time.elapsed() < MAX_CHECK_AGE) {
            self.check_identity(operation).await?;
        }
        let output = request.await?;
        self.check_identity(operation).await?;
        Ok(output)
    }

    /// Passes on the `result` of a read, unless another archive has reported the object as absent.
    pub(super) async fn confirm_absence<T>(&self, result: Result<T>) -> Result<T> {
        if matches!(result, Err(StorageError::NotFound(_))) {
            Box::pin(self.check_identity(ArchiveOperation::Read)).await?;
        }
        result
    }

    /// Runs the `upload` of a pack. The first check runs beside it, unless the previous one has failed.
    pub(super) async fn start_confirmed_upload(
        &self,
        path: &Path,
        upload: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let check = self.check_identity(ArchiveOperation::Write);
        if matches!(self.get_last_check(), Some((_, false))) {
            return check.and_then(|()| upload).await;
        }
        match futures::join!(upload, check) {
            // No erasure would find the pack in another archive.
            (Ok(()), Err(error)) => self.client.delete(path).await.and(Err(error)),
            (result, _) => result,
        }
    }

    fn get_last_check(&self) -> Option<(Instant, bool)> {
        *self.identity.as_ref()?.last_check.lock()
    }

    /// Fails, and reports `operation` as failing, unless the archive is that of this cluster.
    pub async fn check_identity(&self, operation: ArchiveOperation) -> Result<()> {
        let Some(identity) = &self.identity else { return Ok(()) };
        let check = async {
            let claim = self.check_claim((identity.get_published_claim)());
            match futures::try_join!(claim, self.check_services(identity.service_count))? {
                ((), recorded_count) if recorded_count >= identity.service_count => Ok(()),
                _ => match self.register_services(identity.service_count).await {
                    // Only deletions make space in a full archive.
                    Err(StorageError::Full(_)) if operation != ArchiveOperation::Write => Ok(()),
                    result => result,
                },
            }
        };
        let result = check.await;
        *identity.last_check.lock() = Some((Instant::now(), result.is_ok()));
        result.or_else(|error| self.record_blocked_request(operation, error))
    }

    /// The error for an archive without any claim, after this cluster has published one.
    pub fn create_missing_claim_error(&self) -> StorageError {
        StorageError::Unavailable(format!(
            "the archive has no claim of cluster {}, so it is not the archive with its packs; mount \
             the volume of the archive service, or correct archive.endpoint or --archive. If the \
             packs are lost for good, run `tiermem archive take-ownership`",
            self.cluster_id
        ))
    }

    async fn check_claim(&self, published_claim: Option<u64>) -> Result<()> {
        let Some(id) = published_claim else { return Ok(()) };
        // A proxy may answer every GET with one page. A listing can miss a claim that is being replaced.
        if self.read_claim(id).await?.is_some_and(|claim| claim != Claim::default())
            || !self.list_claims().await?.is_empty()
            || !self.list_claims().await?.is_empty()
        {
            return Ok(());
        }
        Err(self.create_missing_claim_error())
    }

    fn format_service_path(&self, name: &str) -> Path {
        format!("{}/services/{name}", self.cluster_id).into()
    }

    /// The number of services over which the packs may be spread, or 0 if there has only been one.
    pub async fn read_service_count(&self) -> Result<usize> {
        let path = self.format_service_path("count");
        let get = || self.client.store.get(&path).and_then(|response| response.bytes());
        match self.run_claim_request(ArchiveOperation::Read, &path, get).await {
            Err(StorageError::NotFound(_)) => Ok(0),
            body => String::from_utf8_lossy(&body?).parse().map_err(|error| {
                StorageError::Unavailable(format!("archive object {path} is not a number: {error}"))
            }),
        }
    }

    /// Returns the recorded number of services, if this node reaches all of them.
    async fn check_services(&self, service_count: usize) -> Result<usize> {
        let expected_count = if service_count == 0 { 0 } else { self.read_service_count().await? };
        if expected_count == 0 {
            return Ok(0);
        }
        let [prefix, marker] =
            ["", &format!("one-of-{expected_count}")].map(|name| self.format_service_path(name));
        let list = || self.client.store.list(Some(&prefix)).try_collect::<Vec<_>>();
        let objects = self.run_claim_request(ArchiveOperation::List, &prefix, list).await?;
        let found_count = objects.iter().filter(|object| object.location == marker).count();
        if found_count >= expected_count {
            return Ok(expected_count);
        }
        Err(StorageError::Unavailable(format!(
            "the packs are spread over {expected_count} archive services, but --archive leads to \
             {found_count} of them; list all, and mount their volumes. If one is lost for good, list \
             an empty service in its place, and run `tiermem archive take-ownership`"
        )))
    }

    /// Records the `service_count` services of this node as those of the cluster.
    pub async fn register_services(&self, service_count: usize) -> Result<()> {
        if service_count < 2 {
            return Ok(());
        }
        let mut options = PutOptions::default();
        options.extensions.insert(AllServices);
        for (name, body) in [
            (format!("one-of-{service_count}"), PutPayload::new()),
            ("count".to_owned(), service_count.to_string().into()),
        ] {
            let path = self.format_service_path(&name);
            let put = || self.client.store.put_opts(&path, body.clone(), options.clone());
            self.run_claim_request(ArchiveOperation::Write, &path, put).await?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use object_store::{ObjectStore, memory::InMemory};
    use tiermem_proto::{BootId, Epoch, PackId, ShardId};

    use super::super::{PackBuilder, stripe_stores};
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn node_needs_every_service_that_another_has_used() {
        let stores = [(); 4].map(|()| Arc::new(InMemory::new()) as Arc<dyn ObjectStore>);
        let cases: [(&[usize], bool); 7] = [
            (&[0], true),
            (&[0, 1], true),
            (&[0], false),
            (&[1, 0], true),
            (&[0, 3], false),
            (&[2, 1, 0], true),
            (&[0, 1], false),
        ];
        for (ordinal, (indexes, expected)) in (0..).zip(cases) {
            let store = stripe_stores(indexes.iter().map(|index| stores[*index].clone()).collect());
            let packs =
                PackStore::new(store, BootId::default()).with_identity(indexes.len(), || None);
            let pack =
                PackId { shard: ShardId(1), epoch: Epoch(1), boot: BootId::default(), ordinal };
            let results = [
                packs.upload(pack, PackBuilder::default()).await.is_ok(),
                packs.list_packs(pack.shard).await.is_ok(),
                packs.replace_with_tombstone(pack).await.is_ok(),
                packs.delete(pack).await.is_ok(),
                packs.fetch_size(pack).await.is_ok(),
                matches!(packs.read_directory(pack).await, Err(StorageError::NotFound(_))),
            ];
            assert_eq!(results, [expected; 6], "indexes={indexes:?}");
        }
    }
}
