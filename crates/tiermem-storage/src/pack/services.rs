//! The services of an archive, and which of them can have a pack.
//!
//! The ID of a listed service is a hash of its configured name, so all nodes know it without a request.
//! An operator may copy the objects of a service to another name. The empty object `service-ids/ID`
//! precedes the first pack with that ID, and is copied with it. It also precedes the first marker of the ID
//! on a volume, because the uploading node does not know whether the volume has changed. Invariants:
//! - A pack with an ID is on the listed service with that ID, or on one with its ID object.
//! - A pack without an ID, or with one that no service has, can be on any service.
//! - A result that implies absence needs the ID objects of every service to have been listed in this boot,
//!   and again after those of any service have changed.
//!
//! An ID only routes requests. The sequence markers prove that a service has the packs of the cluster.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use object_store::{ObjectStore, PutMode, path::Path};
use parking_lot::Mutex;
use tiermem_proto::{PackId, ServiceId};
use tokio::time::{Instant, timeout};
use xxhash_rust::xxh3::xxh3_64;

use super::client::ArchiveClient;
use super::service_markers::MarkerState;
use super::service_selection::UploadHistory;
use super::single_flight::SingleFlight;
use super::striped::{rank_services, stripe_stores};
use super::{PackStore, format_pack_path};
use crate::Result;

/// A node that deletes packs notices a copy into another service after this long. The checks of removed
/// packs last longer, so they find the duplicates that its deletions have missed until then.
pub(super) const MAX_LISTING_AGE: Duration = Duration::from_secs(600);
/// The same after a sign that objects have moved: an unknown ID, or a referenced pack that is missing.
pub(super) const MAX_SUSPECT_LISTING_AGE: Duration = Duration::from_secs(10);
/// The callers share the failure of the first listing of a service for this long.
const LISTING_RETRY_DELAY: Duration = Duration::from_secs(1);
/// A service that takes longer to repeat its listing keeps its known IDs, so it blocks no other service.
const REFRESH_TIMEOUT: Duration = Duration::from_secs(2);

/// The configured services of an archive, of which there is at least one.
#[derive(Clone)]
pub struct ArchiveServices(Vec<(ServiceId, Arc<dyn ObjectStore>)>);

impl ArchiveServices {
    /// `services` are pairs of an address, as the operator has written it, and its store.
    pub fn new(services: impl IntoIterator<Item = (String, Arc<dyn ObjectStore>)>) -> Self {
        let services = services.into_iter().map(|(name, store)| (Self::derive_id(&name), store));
        let services = Vec::from_iter(services);
        assert!(!services.is_empty(), "services is empty");
        Self(services)
    }

    /// The ID of the service with the address `name`.
    pub fn derive_id(name: &str) -> ServiceId {
        ServiceId(xxh3_64(name.as_bytes()) as u32)
    }

    /// Presents all services as one store.
    pub fn create_striped_store(&self) -> Arc<dyn ObjectStore> {
        stripe_stores(self.0.iter().map(|(_, store)| store.clone()).collect())
    }

    pub(super) fn create_services(self, client: &ArchiveClient) -> Vec<Service> {
        let create_service = |(index, (id, store))| Service {
            index,
            id,
            client: Arc::new(client.for_service(store)),
            single_flight: Default::default(),
            load: Default::default(),
            markers: Default::default(),
            held_ids: Default::default(),
            last_listing: Default::default(),
            registration_time: Default::default(),
        };
        self.0.into_iter().enumerate().map(create_service).collect()
    }
}

impl From<Arc<dyn ObjectStore>> for ArchiveServices {
    fn from(store: Arc<dyn ObjectStore>) -> Self {
        Self::new([(String::new(), store)])
    }
}

impl<T: ObjectStore> From<Arc<T>> for ArchiveServices {
    fn from(store: Arc<T>) -> Self {
        Self::from(store as Arc<dyn ObjectStore>)
    }
}

/// The IDs whose packs a service may have, besides its own. `registered` and `observed` only grow.
#[derive(Default)]
struct HeldIds {
    /// Those of its ID objects.
    registered: BTreeSet<ServiceId>,
    /// Those of its listed packs. An interrupted copy leaves packs without their ID object.
    observed: BTreeSet<ServiceId>,
    /// The result of the latest successful listing of its ID objects.
    last_listed: Option<BTreeSet<ServiceId>>,
    /// When such a result last differed from the previous one, which indicates that objects have moved.
    change_time: Option<Instant>,
}

/// One listed service.
pub(super) struct Service {
    /// Its index in `PackStore::services`.
    pub index: usize,
    /// The ID of its new packs.
    pub id: ServiceId,
    /// Sends requests to this service only.
    pub client: Arc<ArchiveClient>,
    pub single_flight: SingleFlight,
    pub load: UploadHistory,
    pub markers: MarkerState,
    held_ids: Mutex<HeldIds>,
    /// The end of the latest listing of its ID objects, and an error unless any has succeeded.
    last_listing: tokio::sync::Mutex<Option<(Instant, Result<()>)>>,
    /// When this node last wrote the ID object.
    registration_time: Mutex<Option<Instant>>,
}

impl Service {
    fn has_registered(&self, id: ServiceId) -> bool {
        self.id == id || self.held_ids.lock().registered.contains(&id)
    }

    /// Records that the service has listed `pack`.
    pub fn record_listed_pack(&self, pack: PackId) {
        self.held_ids.lock().observed.extend(pack.get_service());
    }

    /// Lists the ID objects below `prefix` unless a listing has ended within `max_age`. It fails only
    /// if none has succeeded. A listing that has ended before `min_time` does not count.
    async fn refresh_ids(
        &self,
        prefix: &Path,
        max_age: Duration,
        min_time: Option<Instant>,
    ) -> Result<()> {
        let list = async {
            let objects = self.client.list(prefix).await?;
            let ids = objects.iter().filter_map(|object| object.location.filename()?.parse().ok());
            let (ids, mut held_ids) = (BTreeSet::from_iter(ids), self.held_ids.lock());
            if held_ids.last_listed.as_ref().is_some_and(|previous| *previous != ids) {
                held_ids.change_time = Some(Instant::now());
            }
            held_ids.registered.extend(&ids);
            held_ids.last_listed = Some(ids);
            Ok(())
        };
        let mut last_listing = self.last_listing.lock().await;
        let result = match &*last_listing {
            Some((time, Ok(()))) if Some(*time) < min_time => list.await,
            Some((time, Ok(()))) if time.elapsed() < max_age => return Ok(()),
            Some((time, Err(error))) if time.elapsed() < LISTING_RETRY_DELAY => {
                return Err(error.clone());
            }
            Some((_, Ok(()))) => {
                let _ = timeout(REFRESH_TIMEOUT, list).await;
                Ok(())
            }
            _ => list.await,
        };
        *last_listing = Some((Instant::now(), result.clone()));
        result
    }
}

impl PackStore {
    /// The IDs of the listed services, in the order of the configuration.
    pub fn list_service_ids(&self) -> Vec<ServiceId> {
        self.services.iter().map(|service| service.id).collect()
    }

    pub(super) fn find_listed_service(&self, id: ServiceId) -> Option<&Service> {
        self.services.iter().find(|service| service.id == id)
    }

    /// The service that receives the PUT of `pack`.
    pub(super) fn get_upload_service(&self, pack: PackId) -> &Service {
        let listed = pack.get_service().and_then(|id| self.find_listed_service(id));
        listed.unwrap_or_else(|| self.rank_known_services(pack)[0])
    }

    /// The services that can have packs with `id`, according to the listings so far.
    fn list_known_services(&self, id: Option<ServiceId>) -> Vec<&Service> {
        let id = id.filter(|id| self.services.iter().any(|service| service.has_registered(*id)));
        let can_have_pack = |service: &&Service| {
            id.is_none_or(|id| {
                service.has_registered(id) || service.held_ids.lock().observed.contains(&id)
            })
        };
        self.services.iter().filter(can_have_pack).collect()
    }

    /// As [`Self::list_known_services`], with the most likely service of `pack` first.
    pub(super) fn rank_known_services(&self, pack: PackId) -> Vec<&Service> {
        let mut services = self.list_known_services(pack.get_service());
        if services.len() > 1 {
            rank_services(&mut services, &format_pack_path(self.cluster_id, pack), |s| s.index);
        }
        if let Some(id) = pack.get_service() {
            services.sort_by_key(|service| (service.id != id, !service.has_registered(id)));
        }
        services
    }

    /// Lists every service that can have packs with `id`. That is one, except during a merge.
    pub(super) async fn find_services(&self, id: Option<ServiceId>) -> Result<Vec<&Service>> {
        let is_known = |id| self.services.iter().any(|service| service.has_registered(id));
        let max_age =
            if id.is_none_or(is_known) { MAX_LISTING_AGE } else { MAX_SUSPECT_LISTING_AGE };
        self.refresh_all_ids(id, max_age).await?;
        Ok(self.list_known_services(id))
    }

    /// Completes the knowledge of the services of `id`, with listings of at most `max_age`.
    pub(super) async fn refresh_all_ids(
        &self,
        id: Option<ServiceId>,
        max_age: Duration,
    ) -> Result<()> {
        if id.is_some() && self.services.len() > 1 {
            let prefix = self.format_id_prefix();
            let min_time = self.services.iter().filter_map(|s| s.held_ids.lock().change_time).max();
            let listings = self.services.iter().map(|s| s.refresh_ids(&prefix, max_age, min_time));
            try_join_all(Vec::from_iter(listings)).await?;
        }
        Ok(())
    }

    /// Lists the ID objects of the known services of `id` now, so that [`Self::refresh_all_ids`] uses no
    /// listing from before a change of their volumes.
    pub(super) async fn detect_moved_ids(&self, id: Option<ServiceId>) -> Result<()> {
        let services = self.list_known_services(id);
        if services.len() < self.services.len() {
            let (prefix, min_time) = (self.format_id_prefix(), Some(Instant::now()));
            let listings = services.iter().map(|s| s.refresh_ids(&prefix, Duration::MAX, min_time));
            try_join_all(Vec::from_iter(listings)).await?;
        }
        Ok(())
    }

    /// Unless a service is known to have `id`, lists the ID objects until one has it.
    pub(super) async fn discover_service(&self, id: ServiceId) {
        let is_known = || self.services.iter().any(|service| service.has_registered(id));
        if self.services.len() == 1 || is_known() {
            return;
        }
        let prefix = self.format_id_prefix();
        let mut listings = FuturesUnordered::new();
        for service in &self.services {
            listings.push(service.refresh_ids(&prefix, MAX_SUSPECT_LISTING_AGE, None));
        }
        while listings.next().await.is_some() && !is_known() {}
    }

    /// Ensures that the upload service of `pack` has the ID object that the name of `pack` needs.
    pub(super) async fn register_service_id(&self, pack: PackId) -> Result<()> {
        let Some(id) = pack.get_service() else { return Ok(()) };
        let service = self.get_upload_service(pack);
        // An operator may have replaced the volume of the service since the last time.
        let is_recent = |time: Instant| time.elapsed() < MAX_LISTING_AGE;
        if !service.registration_time.lock().is_some_and(is_recent) {
            self.write_id_object(service, id).await?;
            *service.registration_time.lock() = Some(Instant::now());
        }
        Ok(())
    }

    pub(super) async fn write_id_object(&self, service: &Service, id: ServiceId) -> Result<()> {
        let path = format!("{}/{id}", self.format_id_prefix()).into();
        service.client.write_tombstone(&path, PutMode::Overwrite).await
    }

    fn format_id_prefix(&self) -> Path {
        format!("{}/service-ids", self.cluster_id).into()
    }
}
