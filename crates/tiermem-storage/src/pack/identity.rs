//! Confirms that requests reach the archive of this cluster, and all of it.
//!
//! A service on an unmounted volume, a wrong endpoint and an incomplete list of services all answer
//! correctly. But their uploads are lost later, their deletions erase nothing, and their `NotFound`
//! proves no loss. So such a result counts only between two successful checks of these invariants:
//! - Once a cluster has published a claim, the archive has that one, a later one, or one of a copy.
//! - The archive has had the sequence markers that the node knows; see `sequence`.
//! - If `services/count` says `N-ID`, then the N markers `services/N-ID/INDEX` exist. A node with a
//!   new service writes one marker to each service, and then replaces `services/count` on all. A
//!   marker is copied together with the packs of its service, so services can be merged.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::{TryFutureExt, TryStreamExt};
use object_store::{ObjectStoreExt, PutOptions, PutPayload, path::Path};
use parking_lot::Mutex;
use tiermem_proto::BootId;
use tokio::time::Instant;

use super::striped::{AllServices, ServiceIndex};
use super::{ArchiveOperation, Claim, PackStore};
use crate::{Result, StorageError};

/// A request needs no check before it if one has succeeded this recently.
pub(super) const MAX_CHECK_AGE: Duration = Duration::from_secs(1);
/// The same for a batched upload, whose pack is deleted again if the check after it fails.
const MAX_BATCHED_CHECK_AGE: Duration = Duration::from_secs(60);

/// What the cluster map has recorded about the archive.
#[derive(Default)]
pub struct ExpectedArchive {
    /// The ID of the published claim.
    pub claim: Option<u64>,
    /// The IDs of its predecessors.
    pub outdated_claims: Vec<u64>,
    /// Orders the values of `markers`.
    pub sequence: u64,
    /// The markers that the archive has had.
    pub markers: super::SequenceMarkers,
}

/// What a node finds of the latest registration of the services. All 0 if there has only been one.
#[derive(Default)]
struct ServiceCounts {
    /// The services over which the packs may be spread.
    expected_count: usize,
    /// Those of them whose marker is reachable.
    found_count: usize,
    /// The services of this node that have `services/count`.
    registered_count: usize,
}

/// What a node expects of its archive.
pub(super) struct ArchiveIdentity {
    get_expected: Box<dyn Fn() -> ExpectedArchive + Send + Sync>,
    /// Separates the markers of nodes that list the services in different orders.
    boot_id: BootId,
    service_count: usize,
    /// The end and the success of the latest check.
    last_check: Mutex<Option<(Instant, bool)>>,
}

impl PackStore {
    /// Enables the checks. `service_count` is the length of `--archive`, or 0 without that option.
    pub fn with_identity(
        mut self,
        service_count: usize,
        boot_id: BootId,
        get_expected: impl Fn() -> ExpectedArchive + Send + Sync + 'static,
    ) -> Self {
        let (get_expected, last_check) = (Box::new(get_expected), Default::default());
        self.identity = Some(ArchiveIdentity { get_expected, boot_id, service_count, last_check });
        self
    }

    pub(super) fn get_expected_archive(&self) -> ExpectedArchive {
        self.identity.as_ref().map(|identity| (identity.get_expected)()).unwrap_or_default()
    }

    pub(super) fn get_service_count(&self) -> usize {
        self.identity.as_ref().map_or(0, |identity| identity.service_count)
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
    pub(super) async fn start_confirmed_upload<T>(
        &self,
        path: &Path,
        upload: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let check = self.check_identity(ArchiveOperation::Write);
        if matches!(self.get_last_check(), Some((_, false))) {
            return check.and_then(|()| upload).await;
        }
        match futures::join!(upload, check) {
            // No erasure would find the pack in another archive. No cluster refers to it yet, so this
            // deletion needs no validation.
            (Ok(_), Err(error)) => self.client.delete(path).await.and(Err(error)),
            (result, _) => result,
        }
    }

    /// Whether a batched upload needs no check beside its PUT.
    pub(super) fn has_recent_check(&self) -> bool {
        matches!(self.get_last_check(), Some((time, true)) if time.elapsed() < MAX_BATCHED_CHECK_AGE)
    }

    /// The check after a batch of uploads, which have followed a whole check. The recorded markers
    /// alone tell whether any service has been replaced since then.
    pub(super) async fn recheck_identity(&self) -> Result<()> {
        let has_markers = !self.get_recorded_markers().1.is_empty();
        match has_markers && self.has_recent_check() && self.check_sequence().await.is_ok() {
            true => Ok(()),
            false => self.check_identity(ArchiveOperation::Write).await,
        }
    }

    fn get_last_check(&self) -> Option<(Instant, bool)> {
        *self.identity.as_ref()?.last_check.lock()
    }

    /// Fails, and reports `operation` as failing, unless the archive is that of this cluster.
    pub async fn check_identity(&self, operation: ArchiveOperation) -> Result<()> {
        let Some(identity) = &self.identity else { return Ok(()) };
        let check = async {
            let (claim, services, sequence) =
                futures::join!(self.check_claim(), self.check_services(), self.check_sequence());
            match (services?, claim?, sequence?) {
                (true, (), ()) => Ok(()),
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
        self.create_wrong_archive_error("has no claim, or only an outdated claim,")
    }

    pub(super) fn create_wrong_archive_error(&self, cause: &str) -> StorageError {
        StorageError::Unavailable(format!(
            "the archive {cause} of cluster {}, so it is not the archive with its packs; mount the \
             volume of the archive service, correct archive.endpoint or --archive, or copy all \
             objects of the archive that the cluster used last into this one. If the packs are \
             lost for good, run `tiermem archive take-ownership`",
            self.cluster_id
        ))
    }

    async fn check_claim(&self) -> Result<()> {
        let ExpectedArchive { claim: Some(id), outdated_claims, .. } = self.get_expected_archive()
        else {
            return Ok(());
        };
        let is_current = |id: &u64| !outdated_claims.contains(id);
        // A proxy may answer every GET with one page. A listing can miss a claim that is being replaced.
        if self.read_claim(id).await?.is_some_and(|claim| claim != Claim::default())
            || self.list_claims().await?.iter().any(is_current)
            || self.list_claims().await?.iter().any(is_current)
        {
            return Ok(());
        }
        Err(self.create_missing_claim_error())
    }

    fn format_service_path(&self, name: &str) -> Path {
        format!("{}/services/{name}", self.cluster_id).into()
    }

    async fn count_services(&self) -> Result<ServiceCounts> {
        let path = self.format_service_path("count");
        let get = || self.client.store.get(&path).and_then(|response| response.bytes());
        let body = match self.run_claim_request(ArchiveOperation::Read, &path, get).await {
            Err(StorageError::NotFound(_)) => return Ok(ServiceCounts::default()),
            body => body?,
        };
        let registration = String::from_utf8_lossy(&body);
        let count = registration.split_once('-').and_then(|(count, _)| count.parse().ok());
        let expected_count = count.ok_or_else(|| {
            StorageError::Unavailable(format!("archive object {path} does not contain COUNT-ID"))
        })?;
        let [prefix, markers] = ["", &registration].map(|name| self.format_service_path(name));
        let list = || self.client.store.list(Some(&prefix)).try_collect::<Vec<_>>();
        let objects = self.run_claim_request(ArchiveOperation::List, &prefix, list).await?;
        let paths = objects.iter().map(|object| &object.location);
        let found_markers = paths.clone().filter(|listed| listed.prefix_matches(&markers));
        Ok(ServiceCounts {
            expected_count,
            found_count: BTreeSet::from_iter(found_markers).len(),
            registered_count: paths.filter(|listed| **listed == path).count(),
        })
    }

    /// The recorded number of services, unless this node reaches the objects of all of them.
    pub async fn find_unmet_service_count(&self) -> Result<Option<usize>> {
        let ServiceCounts { expected_count, found_count, .. } = self.count_services().await?;
        Ok((found_count < expected_count).then_some(expected_count))
    }

    /// Fails, and reports reads as failing, unless this node reaches the objects of all services.
    pub async fn require_all_services(&self) -> Result<()> {
        let result = self.check_services().await.map(drop);
        result.or_else(|error| self.record_blocked_request(ArchiveOperation::Read, error))
    }

    /// Fails if a marker is missing. Returns `false` if this node has to register its services.
    async fn check_services(&self) -> Result<bool> {
        let Some(ArchiveIdentity { service_count: service_count @ 1.., .. }) = self.identity else {
            return Ok(true);
        };
        let ServiceCounts { expected_count, found_count, registered_count } =
            self.count_services().await?;
        if found_count >= expected_count {
            return Ok([expected_count, registered_count] == [service_count; 2]);
        }
        Err(StorageError::Unavailable(format!(
            "the packs are spread over {expected_count} archive services, but --archive leads to \
             {found_count} of them; list all, and mount their volumes. If one is lost for good, list \
             an empty service in its place, and run `tiermem archive take-ownership`"
        )))
    }

    /// Records the `service_count` services of this node as those of the cluster.
    pub async fn register_services(&self, service_count: usize) -> Result<()> {
        let Some(identity) = self.identity.as_ref().filter(|_| service_count > 1) else {
            return Ok(());
        };
        let registration = format!("{service_count}-{}", identity.boot_id);
        let mut objects = Vec::new();
        for index in 0..service_count {
            let mut options = PutOptions::default();
            options.extensions.insert(ServiceIndex(index));
            objects.push((format!("{registration}/{index}"), PutPayload::new(), options));
        }
        let mut options = PutOptions::default();
        options.extensions.insert(AllServices);
        objects.push(("count".to_owned(), registration.into(), options));
        for (name, body, options) in objects {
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
    use tiermem_proto::{Epoch, PackId, ShardId};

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
        check_service_lists(&stores, 0, &cases).await;
    }

    #[tokio::test(start_paused = true)]
    async fn merged_services_are_accepted_and_can_be_extended() {
        let stores = [(); 4].map(|()| Arc::new(InMemory::new()) as Arc<dyn ObjectStore>);
        check_service_lists(&stores, 0, &[(&[0, 1], true)]).await;
        for (index, source) in stores[..2].iter().enumerate() {
            for object in source.list(None).try_collect::<Vec<_>>().await.unwrap() {
                let body = source.get(&object.location).await.unwrap().bytes().await.unwrap();
                stores[2].put(&object.location, body.into()).await.unwrap();
            }
            check_service_lists(&stores, 1, &[(&[2], index == 1)]).await;
        }
        check_service_lists(&stores, 2, &[(&[2, 3], true), (&[2], false)]).await;
    }

    /// Starts a node for each case, which has indexes of `stores` and the expected success.
    async fn check_service_lists(
        stores: &[Arc<dyn ObjectStore>],
        first_ordinal: u8,
        cases: &[(&[usize], bool)],
    ) {
        for (ordinal, &(indexes, expected)) in (first_ordinal..).zip(cases) {
            let store = stripe_stores(indexes.iter().map(|index| stores[*index].clone()).collect());
            let packs = PackStore::new(store, BootId::default()).with_identity(
                indexes.len(),
                BootId([ordinal; 16]),
                ExpectedArchive::default,
            );
            packs.set_deletion_validator(|| Box::pin(async { Ok(()) }));
            let pack = PackId {
                shard: ShardId(1),
                epoch: Epoch(1),
                boot: BootId::default(),
                ordinal: ordinal.into(),
            };
            let results = [
                packs.upload(pack, PackBuilder::default()).await.is_ok(),
                packs.list_packs(pack.shard).await.is_ok(),
                packs.replace_with_tombstone(pack).await.is_ok(),
                packs.delete(pack).await.is_ok(),
                packs.fetch_size(pack).await.is_ok(),
                packs.require_all_services().await.is_ok(),
                matches!(packs.read_directory(pack).await, Err(StorageError::NotFound(_))),
            ];
            assert_eq!(results, [expected; 7], "indexes={indexes:?}");
        }
    }
}
