//! An archive in memory that is slow, and may be unreachable, full, or late.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use futures::future::{FutureExt, ready};
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{
    CopyOptions, Error, GetOptions, GetRange, GetResult, ListResult, MultipartUpload, ObjectMeta,
    ObjectStore, ObjectStoreExt, PutMode, PutMultipartOptions, PutOptions, PutPayload, PutResult,
    Result,
};
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tiermem_storage::StorageError;
use tiermem_storage::pack::{ArchiveServices, DamagedBody, MatchingChecksum};

use super::archive_load::{Method, RequestCounts, ServiceCapacity, ServiceLoad, Stall};

/// The current faults of the archive.
#[derive(Clone, Copy, Debug, Default)]
pub struct ArchiveFaults {
    /// The share of requests that fail, before or after their effect.
    pub error_rate: f64,
    /// The share of requests that take effect after 5 to 15 s, even if the caller has given up.
    pub hang_rate: f64,
    /// Uploads are refused.
    pub is_full: bool,
}

/// The faults that depend on the object.
#[derive(Clone, Debug, Default)]
pub struct ObjectFaults {
    /// The first byte of each pack changes in transit.
    pub damages_uploads: bool,
    /// The object whose reads fail.
    pub unreadable_path: Option<String>,
    /// [`ArchiveFaults::is_full`] does not apply to empty objects.
    pub accepts_empty_objects: bool,
    /// Larger uploads are refused as full.
    pub max_upload_bytes: Option<usize>,
    /// The first byte of each pack changes after its checksum has been verified.
    pub damages_stored_packs: bool,
    /// A PUT replaces an object in spite of `If-None-Match`.
    pub ignores_preconditions: bool,
}

/// What the archive does with the checksum of a PUT.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ChecksumSupport {
    /// It neither verifies nor returns it.
    Ignored,
    /// It returns it without verifying it.
    Echoed,
    /// It refuses a damaged body, as S3 does.
    Verified,
}

struct Shared {
    checksum_support: Mutex<ChecksumSupport>,
    objects: InMemory,
    faults: Mutex<ArchiveFaults>,
    latency_ms: Mutex<Range<u64>>,
    random: Mutex<SmallRng>,
    deletion_count: AtomicU64,
    object_faults: Mutex<ObjectFaults>,
    disconnected_machine: Mutex<Option<usize>>,
    slow_machine: Mutex<Option<(usize, Duration)>>,
    load: ServiceLoad,
    /// The other services of the archive, if this is its first.
    further_services: Vec<SimulatedArchive>,
    /// The addresses and the indexes of the services that a starting node lists.
    addresses: Mutex<Vec<(String, usize)>>,
}

/// An archive service that all simulated nodes share, and the index of the machine that uses this handle.
/// The first service also stands for the whole archive. Each fault affects one service.
#[derive(Clone)]
pub struct SimulatedArchive(Arc<Shared>, Option<usize>);

impl SimulatedArchive {
    /// Creates an empty archive whose latencies and faults derive from `seed`.
    pub fn new(seed: u64) -> Self {
        Self::with_service_count(1, seed)
    }

    pub(super) fn with_service_count(count: usize, seed: u64) -> Self {
        Self::with_services((0..count).map(|_| InMemory::new()).collect(), seed)
    }

    /// Returns an independent archive with the present objects, and without faults.
    pub fn fork(&self, seed: u64) -> Self {
        let services = self.list_services().map(|service| service.0.objects.fork());
        let fork = Self::with_services(services.collect(), seed);
        fork.0.addresses.lock().clone_from(&self.0.addresses.lock());
        fork
    }

    /// This service, and the further ones of its archive.
    pub fn list_services(&self) -> impl Iterator<Item = &Self> {
        std::iter::once(self).chain(&self.0.further_services)
    }

    /// The service with `index` in [`Self::list_services`].
    pub fn get_service(&self, index: usize) -> &Self {
        self.list_services().nth(index).expect("index is below the number of services")
    }

    /// The stored objects of the first service that has `path`, or else those of this one.
    pub fn find_objects(&self, path: &Path) -> &InMemory {
        let has_path = |service: &&Self| {
            let result = service.objects().head(path).now_or_never();
            result.is_some_and(|result| result.is_ok_and(|object| object.size > 0))
        };
        self.0.further_services.iter().find(has_path).unwrap_or(self).objects()
    }

    fn with_services(mut services: Vec<InMemory>, seed: u64) -> Self {
        let further_services = (1..).zip(services.split_off(1)).map(|(index, objects)| {
            Self::with_objects(index, objects, Vec::new(), seed.wrapping_add(4 * index as u64))
        });
        Self::with_objects(0, services.remove(0), further_services.collect(), seed)
    }

    fn with_objects(
        index: usize,
        objects: InMemory,
        further_services: Vec<Self>,
        seed: u64,
    ) -> Self {
        use ChecksumSupport::{Ignored, Verified};
        let shared = Shared {
            checksum_support: Mutex::new(if seed % 4 == 3 { Ignored } else { Verified }),
            objects,
            faults: Mutex::default(),
            object_faults: Mutex::default(),
            latency_ms: Mutex::new(100..200),
            random: Mutex::new(SmallRng::seed_from_u64(seed)),
            deletion_count: AtomicU64::new(0),
            disconnected_machine: Mutex::default(),
            slow_machine: Mutex::default(),
            load: ServiceLoad::new(ArchiveServices::derive_id(&format_service_name(index))),
            addresses: Mutex::new(
                (0..=further_services.len()).map(|i| (format_service_name(i), i)).collect(),
            ),
            further_services,
        };
        Self(Arc::new(shared), None)
    }

    fn connect_machine(&self, index: usize) -> Self {
        Self(self.0.clone(), Some(index))
    }

    /// Replaces `--archive` for the boots from now on, with pairs of an address and the index of a service.
    /// [`Subject::PackOfOtherService`](super::Subject) assumes the first list.
    pub fn set_addresses(&self, addresses: &[(&str, usize)]) {
        *self.0.addresses.lock() = addresses.iter().map(|(a, i)| (a.to_string(), *i)).collect();
    }

    /// The services that the machine `index` lists, with their addresses.
    pub(super) fn connect_services(&self, index: usize) -> Vec<(String, Arc<dyn ObjectStore>)> {
        let connect = |(address, service_index)| {
            (address, Arc::new(self.get_service(service_index).connect_machine(index)) as _)
        };
        self.0.addresses.lock().clone().into_iter().map(connect).collect()
    }

    /// Makes all requests of the machine `index` fail without an effect.
    pub fn set_disconnected_machine(&self, index: Option<usize>) {
        *self.0.disconnected_machine.lock() = index;
    }

    /// Adds a latency to all requests of the machine with the given index.
    pub fn set_slow_machine(&self, index_and_latency: Option<(usize, Duration)>) {
        *self.0.slow_machine.lock() = index_and_latency;
    }

    /// Limits the rate of this service, which is unlimited at first.
    pub fn set_capacity(&self, capacity: ServiceCapacity) {
        *self.0.load.capacity.lock() = Some(capacity);
    }

    /// Replaces the stall. The waiting requests proceed unless their callers have given up.
    pub fn set_stall(&self, stall: Stall) {
        self.0.load.stall.send_replace(stall);
    }

    /// The requests that each service has received since the previous call.
    pub fn take_request_counts(&self) -> Vec<RequestCounts> {
        self.list_services().map(|s| std::mem::take(&mut *s.0.load.counts.lock())).collect()
    }

    /// Replaces the faults.
    pub fn set_faults(&self, faults: ArchiveFaults) {
        *self.0.faults.lock() = faults;
    }

    /// Replaces the faults that depend on the object.
    pub fn set_object_faults(&self, faults: ObjectFaults) {
        *self.0.object_faults.lock() = faults;
    }

    /// Replaces the support for checksums, which derives from the seed.
    pub fn set_checksum_support(&self, support: ChecksumSupport) {
        *self.0.checksum_support.lock() = support;
    }

    /// Replaces the latency of the requests that do not hang.
    pub fn set_latency(&self, latency_ms: Range<u64>) {
        *self.0.latency_ms.lock() = latency_ms;
    }

    /// The stored objects, without latency or faults. Its futures are always ready.
    pub fn objects(&self) -> &InMemory {
        &self.0.objects
    }

    /// Lists the objects of all services, except claims, markers, probes and the empty tombstones of fenced uploads.
    pub fn list_objects(&self) -> Vec<ObjectMeta> {
        let is_pack = |object: &ObjectMeta| {
            let path = object.location.as_ref();
            let other_names = ["/claims/", "/sequence/", "/checksum-probe"];
            ready(object.size > 0 && !other_names.iter().any(|name| path.contains(name)))
        };
        let listings = Vec::from_iter(self.list_services().map(|s| s.0.objects.list(None)));
        let objects = stream::iter(listings).flatten().try_filter(is_pack);
        let listing = objects.try_collect().now_or_never();
        listing.and_then(Result::ok).expect("listing memory neither waits nor fails")
    }

    pub(super) fn count_deletions(&self) -> u64 {
        self.list_services().map(|s| s.0.deletion_count.load(Ordering::Relaxed)).sum()
    }

    /// Runs `effect` after the latency, independently of the caller.
    async fn perform<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
        &self,
        effect: impl FnOnce(Arc<Shared>) -> F,
    ) -> Result<T> {
        if self.1.is_some() && self.1 == *self.0.disconnected_machine.lock() {
            return Err(create_error(StorageError::Unavailable("connection refused".into())));
        }
        let (delay, is_error, has_effect) = {
            let (faults, mut random) = (*self.0.faults.lock(), self.0.random.lock());
            let latency_ms = self.0.latency_ms.lock().clone();
            let range =
                if random.random_bool(faults.hang_rate) { 5000..15_000 } else { latency_ms };
            let is_error = random.random_bool(faults.error_rate);
            (random.random_range(range), is_error, !is_error || random.random_bool(0.3))
        };
        let slow_machine = self.0.slow_machine.lock().filter(|(index, _)| self.1 == Some(*index));
        let added_latency = slow_machine.map_or(Duration::ZERO, |(_, latency)| latency);
        let effect = effect(self.0.clone());
        let request = tokio::spawn(async move {
            tokio::time::sleep(Duration::from_millis(delay) + added_latency).await;
            let result = if has_effect { Some(effect.await) } else { None };
            let unavailable = || create_error(StorageError::Unavailable("503".into()));
            result.filter(|_| !is_error).unwrap_or_else(|| Err(unavailable()))
        });
        request.await?
    }
}

/// The address under which the nodes list the archive service with `index`.
fn format_service_name(index: usize) -> String {
    format!("archive-{index}")
}

fn create_error(source: StorageError) -> Error {
    Error::Generic { store: "simulation", source: source.into() }
}

fn refuse_unused<T>(operation: &str) -> Result<T> {
    Err(Error::NotSupported { source: format!("nodes do not use {operation}").into() })
}

impl fmt::Debug for SimulatedArchive {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("SimulatedArchive")
    }
}

impl fmt::Display for SimulatedArchive {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(self, formatter)
    }
}

#[async_trait]
impl ObjectStore for SimulatedArchive {
    async fn put_opts(
        &self,
        path: &Path,
        data: PutPayload,
        options: PutOptions,
    ) -> Result<PutResult> {
        self.0.load.admit_request(Method::Put, path, data.content_length() as u64).await;
        let path = path.clone();
        self.perform(|shared| async move {
            let (mut data, mut options) = (data, options);
            if shared.object_faults.lock().ignores_preconditions {
                options.mode = PutMode::Overwrite;
            }
            let is_pack = data.content_length() > 0 && path.extension() == Some("pack");
            let checksum_support = *shared.checksum_support.lock();
            let is_damaged_in_transit = is_pack && shared.object_faults.lock().damages_uploads
                || options.extensions.get::<DamagedBody>().is_some();
            if is_damaged_in_transit || is_pack && shared.object_faults.lock().damages_stored_packs
            {
                if is_damaged_in_transit && checksum_support == ChecksumSupport::Verified {
                    let reply = "status code: 400: <Code>BadDigest</Code>".into();
                    return Err(create_error(StorageError::Unavailable(reply)));
                }
                let mut bytes = bytes::Bytes::from(data).to_vec();
                bytes[0] ^= 1;
                data = bytes.into();
            }
            let is_exempt =
                data.content_length() == 0 && shared.object_faults.lock().accepts_empty_objects;
            let max_bytes = shared.object_faults.lock().max_upload_bytes.unwrap_or(usize::MAX);
            if shared.faults.lock().is_full && !is_exempt || data.content_length() > max_bytes {
                return Err(create_error(StorageError::Full("507".into())));
            }
            let mut result = shared.objects.put_opts(&path, data, options).await?;
            if checksum_support != ChecksumSupport::Ignored {
                result.extensions.insert(MatchingChecksum);
            }
            Ok(result)
        })
        .await
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        if self.0.object_faults.lock().unreadable_path.as_deref() == Some(path.as_ref()) {
            return Err(create_error(StorageError::Unavailable("500".into())));
        }
        let size = match &options.range {
            Some(GetRange::Bounded(range)) => range.end - range.start,
            _ => 0,
        };
        self.0.load.admit_request(Method::Get, path, size).await;
        let path = path.clone();
        self.perform(|shared| async move { shared.objects.get_opts(&path, options).await }).await
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        let archive = self.clone();
        let delete = move |path: Path| {
            let (archive, counted_path) = (archive.clone(), path.clone());
            let effect = |shared: Arc<Shared>| async move {
                shared.deletion_count.fetch_add(1, Ordering::Relaxed);
                shared.objects.delete(&path).await.map(|()| path)
            };
            async move {
                archive.0.load.admit_request(Method::Delete, &counted_path, 0).await;
                archive.perform(effect).await
            }
        };
        paths.and_then(delete).boxed()
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        let (archive, prefix) = (self.clone(), prefix.cloned());
        let request = async move {
            archive
                .0
                .load
                .admit_request(Method::List, &prefix.clone().unwrap_or_default(), 0)
                .await;
            archive.perform(|shared| async move { Ok(shared.objects.list(prefix.as_ref())) }).await
        };
        stream::once(request).try_flatten().boxed()
    }

    async fn put_multipart_opts(
        &self,
        _: &Path,
        _: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        refuse_unused("multipart uploads")
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        let prefix = prefix.cloned();
        self.0.load.admit_request(Method::List, &prefix.clone().unwrap_or_default(), 0).await;
        self.perform(
            |shared| async move { shared.objects.list_with_delimiter(prefix.as_ref()).await },
        )
        .await
    }

    async fn copy_opts(&self, _: &Path, _: &Path, _: CopyOptions) -> Result<()> {
        refuse_unused("copies")
    }
}
