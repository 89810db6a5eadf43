//! Records in the archive over how many services the packs may be spread.
//!
//! Invariant: if `services/count` says `N-ID`, then the N objects `services/N-ID/INDEX` exist. A node with
//! a new service writes one of them to each service, and then replaces `services/count` on all. Such an
//! object is copied together with the packs of its service, so services can be merged.
//!
//! Only a write needs the registration, and the control leader makes it before it confirms the claim to
//! any node. So the nodes of a new cluster do not race for it.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::try_join_all;
use futures::{TryFutureExt, TryStreamExt};
use object_store::{ObjectStoreExt, PutPayload, path::Path};

use super::client::ArchiveClient;
use super::shared_check::{CheckError, CheckResult, NEW_CHECK};
use super::{ArchiveOperation, PackStore};
use crate::{Result, StorageError};

/// A node that writes without a marker of the service repeats its check of the registration this often.
const MAX_REGISTRATION_AGE: Duration = Duration::from_secs(300);

/// The content of `services/count`.
struct Registration {
    name: String,
    service_count: usize,
}

impl PackStore {
    fn format_service_path(&self, name: &str) -> Path {
        format!("{}/services/{name}", self.cluster_id).into()
    }

    /// `None` if there has only been one service.
    async fn read_registration(&self, client: &ArchiveClient) -> Result<Option<Registration>> {
        let path = self.format_service_path("count");
        let get = || client.store.get(&path).and_then(|response| response.bytes());
        let result = self.send_request_to(client, ArchiveOperation::Read, &path, get).await;
        let name = match client.health.record(ArchiveOperation::Read, result) {
            Err(StorageError::NotFound(_)) => return Ok(None),
            body => String::from_utf8_lossy(&body?).into_owned(),
        };
        let count = name.split_once('-').and_then(|(count, _)| count.parse().ok());
        let service_count = count.ok_or_else(|| {
            StorageError::Unavailable(format!("archive object {path} does not contain COUNT-ID"))
        })?;
        Ok(Some(Registration { name, service_count }))
    }

    /// Counts the services of `registration` whose objects this node reaches.
    async fn count_reachable_services(&self, registration: &Registration) -> Result<usize> {
        let prefix = self.format_service_path(&registration.name);
        let list = || self.client.store.list(Some(&prefix)).try_collect::<Vec<_>>();
        let objects = self.run_claim_request(ArchiveOperation::List, &prefix, list).await?;
        Ok(BTreeSet::from_iter(objects.iter().map(|object| &object.location)).len())
    }

    /// The recorded number of services, unless this node reaches the objects of all of them.
    pub async fn find_unmet_service_count(&self) -> Result<Option<usize>> {
        let Some(registration) = self.read_registration(&self.client).await? else {
            return Ok(None);
        };
        let found_count = self.count_reachable_services(&registration).await?;
        Ok((found_count < registration.service_count).then_some(registration.service_count))
    }

    /// Fails, and reports reads as failing, unless this node reaches the objects of all services.
    pub async fn require_all_services(&self) -> Result<()> {
        Ok(self.report_check(ArchiveOperation::Read, self.check_services(false).await)?)
    }

    /// Fails if a registered service is missing. With `has_markers`, the caller checks a marker of each
    /// listed service, so the count suffices.
    pub(super) async fn check_services(&self, has_markers: bool) -> CheckResult {
        let listed_count @ 1.. = self.get_service_count() else { return Ok(()) };
        let Some(registration) = self.read_registration(&self.client).await? else { return Ok(()) };
        let expected_count = registration.service_count;
        if has_markers && expected_count == listed_count {
            return Ok(());
        }
        let found_count = self.count_reachable_services(&registration).await?;
        if found_count >= expected_count {
            return Ok(());
        }
        Err(CheckError::Failed(StorageError::Unavailable(format!(
            "the packs are spread over {expected_count} archive services, but --archive leads to \
             {found_count} of them; list all, and mount their volumes. If one is lost for good, list \
             an empty service in its place, and run `tiermem archive take-ownership`"
        ))))
    }

    /// Whether this node has lately found its services registered.
    pub fn is_registered(&self) -> bool {
        self.get_service_count() <= 1
            || self.checks.registration.has_succeeded_within(MAX_REGISTRATION_AGE)
    }

    /// Registers the services of this node unless each has their count. The archive must have been checked.
    pub(super) async fn ensure_registration(&self) -> CheckResult {
        let listed_count @ 2.. = self.get_service_count() else { return Ok(()) };
        let register = || async {
            let reads = self.services.iter().map(|service| self.read_registration(&service.client));
            let registrations = try_join_all(Vec::from_iter(reads)).await?;
            let mut counts =
                registrations.iter().map(|stored| Some(stored.as_ref()?.service_count));
            if !counts.all(|count| count == Some(listed_count)) {
                // The earlier check may be from before another node has added a service.
                self.check_whole_archive(NEW_CHECK).await?;
                self.register_services().await?;
            }
            Ok(())
        };
        self.checks.registration.run(MAX_REGISTRATION_AGE, register).await
    }

    /// Checks the whole archive, and registers its services unless one is full.
    pub async fn check_and_register_services(&self) -> Result<()> {
        self.check_whole_archive(NEW_CHECK).await?;
        match self.ensure_registration().await.map_err(StorageError::from) {
            Err(StorageError::Full(_)) => Ok(()),
            result => result,
        }
    }

    /// Records the services of this node as those of the cluster.
    pub async fn register_services(&self) -> Result<()> {
        let Some(identity) = self.identity.as_ref().filter(|_| self.get_service_count() > 1) else {
            return Ok(());
        };
        let name = format!("{}-{}", self.services.len(), identity.boot_id);
        let write_object = async |client: &ArchiveClient, name: String, body: PutPayload| {
            let path = self.format_service_path(&name);
            let put = || client.store.put(&path, body.clone());
            let result = self.send_request_to(client, ArchiveOperation::Write, &path, put).await;
            client.health.record(ArchiveOperation::Write, result)
        };
        let (mut index_puts, mut count_puts) = (Vec::new(), Vec::new());
        for service in &self.services {
            let index_name = format!("{name}/{}", service.index);
            index_puts.push(write_object(&service.client, index_name, PutPayload::new()));
            count_puts.push(write_object(&service.client, "count".into(), name.clone().into()));
        }
        try_join_all(index_puts).await?;
        try_join_all(count_puts).await.map(drop)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use object_store::{ObjectStore, memory::InMemory};
    use tiermem_proto::{BootId, Epoch, PackId, ShardId};

    use super::super::ExpectedArchive;
    use super::super::{ArchiveServices, PackBuilder};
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
            let store =
                ArchiveServices::new(indexes.iter().map(|i| (i.to_string(), stores[*i].clone())));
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
