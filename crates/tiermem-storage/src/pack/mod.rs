//! The archive tier: immutable, self-describing packs in an object store. Invariants:
//! - An upload never replaces an object, and a name is derived from a [`PackId`], which is never
//!   reused. So a late PUT or DELETE cannot affect another pack.
//! - An upload succeeds only after the archive has returned the whole pack. For a pack that is not
//!   the only copy of a payload, a proof that the archive has verified its checksum suffices.
//! - Every returned payload has passed its checksum.
//! - Every request ends: an archive that sends nothing for five seconds is `Unavailable`. Only an upload
//!   for which nobody waits has a longer timeout.

mod abort_markers;
mod attempt_error;
mod availability;
mod backups;
mod checksum_proof;
mod claims;
mod client;
mod connect;
mod deletion_queue;
mod format;
#[cfg(test)]
mod fuzzing;
mod health;
mod identity;
mod join_markers;
mod latency;
mod limiter;
mod listing;
mod precondition_probe;
mod prefix_listing;
mod read_back;
mod registration;
mod reply_check;
mod retry;
mod routing;
#[cfg(test)]
mod routing_tests;
mod sequence;
mod service_markers;
mod service_selection;
mod service_survey;
mod services;
mod settings;
mod shared_check;
mod signing_time;
mod single_flight;
mod striped;
#[cfg(test)]
mod tests;
mod tombstone;
mod upload_body;
mod upload_permits;
mod verification;
mod versions;

use std::future::ready;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use object_store::{Attribute, GetRange, PutMode, PutOptions};
use tiermem_admission::{Admission, FlowId, Permit, Resource, record_archive_wait};
use tiermem_proto::codec::compute_checksum;
use tiermem_proto::{BootId, PACK_CONTENT_TYPE, PackId, api::ArchiveTraffic};

pub use self::checksum_proof::{DamagedBody, MatchingChecksum};
pub use self::claims::{Claim, ClaimExtension, format_claim_id, parse_claim_id};
use self::client::{ArchiveClient, FetchedRange};
pub use self::connect::{
    PrivateService, ServiceHost, connect, connect_plain_service, connect_private,
    connect_with_variables, select_service_address,
};
use self::deletion_queue::DeletionQueue;
pub use self::deletion_queue::PackDeletion;
pub use self::format::PackBuilder;
pub use self::format::format_pack_path;
use self::format::{FOOTER_BYTES, Footer};
pub use self::health::{ArchiveHealth, ArchiveOperation};
pub use self::identity::ExpectedArchive;
pub use self::latency::PROBE_INTERVAL;
pub use self::limiter::RequestClass;
pub use self::listing::ListingScope;
use self::retry::Progress;
pub use self::sequence::{SequenceAdvance, SequenceMarkers, SequenceWriter};
pub use self::service_markers::MarkerUpdate;
pub use self::services::ArchiveServices;
use self::services::{MAX_SUSPECT_LISTING_AGE, Service};
pub use self::shared_check::{CheckError, SharedCheck};
pub use self::tombstone::OpenRequests;
use self::upload_body::UploadPacing;
pub use self::upload_permits::UploadPermit;
pub use self::verification::{Confirmation, SentPack};
pub use self::versions::run_sweep_deletions;
use crate::coalesce::{PlannedRange, RangeLimits, plan_ranges};
use crate::scheduler::{Priority, Scheduler};
use crate::{DirectoryEntry, Extent, Result, StorageError};
pub use striped::stripe_stores;

pub(crate) const GET_LIMITS: RangeLimits = RangeLimits {
    // At 100 MB/s the gap takes 10 ms, a tenth of a GET's latency.
    max_gap_bytes: 1 << 20,
    // It covers a pack of small objects, so that a cold group takes one request.
    max_range_bytes: 16 << 20,
    // One connection limits throughput, so large values are read in parallel ranges.
    max_chunk_count: 4,
};
/// The most concurrent GETs of one read.
const MAX_PARALLEL_RANGES: usize = 16;
/// The least cost of a background GET, which bounds the number of those that wait for a connection.
const MIN_BACKGROUND_GET_BYTES: u64 = 128 << 10;
/// The first GET of `read_directory`. It holds the directory of about 8,000 payloads.
const DIRECTORY_PREFETCH_BYTES: u64 = 256 << 10;

fn select_class(priority: Priority) -> RequestClass {
    RequestClass::from(priority).apply_scope()
}

/// The packs of one cluster.
pub struct PackStore {
    /// Sends the requests that concern all services.
    client: Arc<ArchiveClient>,
    /// In the order of the configuration. It is not empty.
    services: Vec<Service>,
    locations: routing::Locations,
    upload_durations: service_selection::UploadDurations,
    cluster_id: BootId,
    deletion_queue: DeletionQueue,
    put_options: PutOptions,
    identity: Option<identity::ArchiveIdentity>,
    /// The latest markers from the control leader, after their sequence number.
    received_markers: parking_lot::Mutex<(u64, SequenceMarkers)>,
    checks: identity::ArchiveChecks,
}

impl PackStore {
    /// Uses the keys of `services` that belong to `cluster_id`.
    ///
    /// A service reports that it is full with HTTP status 507, or with an error whose source is
    /// [`StorageError::Full`].
    pub fn new(services: impl Into<ArchiveServices>, cluster_id: BootId) -> Self {
        Self::with_admission(services, cluster_id, Admission::default())
    }

    /// As [`Self::new`], with the admission control of a node.
    pub fn with_admission(
        services: impl Into<ArchiveServices>,
        cluster_id: BootId,
        admission: Admission,
    ) -> Self {
        let services = services.into();
        let client = Arc::new(ArchiveClient::new(services.create_striped_store(), admission));
        Self {
            services: services.create_services(&client),
            client,
            locations: Default::default(),
            upload_durations: Default::default(),
            cluster_id,
            deletion_queue: DeletionQueue::default(),
            identity: None,
            received_markers: Default::default(),
            checks: Default::default(),
            put_options: PutOptions {
                mode: PutMode::Create,
                attributes: [(Attribute::ContentType, PACK_CONTENT_TYPE)].into_iter().collect(),
                ..PutOptions::default()
            },
        }
    }

    /// Sends uploads at the rate of `scheduler`, if the object store is from [`connect`].
    pub fn with_scheduler(mut self, scheduler: Arc<Scheduler>) -> Self {
        self.put_options.extensions.insert(UploadPacing(scheduler));
        self
    }

    /// Whether a client's read of `pack` would probably be answered without a delay.
    pub fn accepts_hedge(&self, pack: PackId) -> bool {
        self.get_read_service(pack).client.limiter.accepts_hedge()
    }

    /// Uploads a pack and returns its size. After an error the pack may exist, now or later.
    pub async fn upload(&self, pack: PackId, builder: PackBuilder) -> Result<u64> {
        self.upload_counted(pack, builder, &OpenRequests::default()).await
    }

    /// As [`Self::upload`], for a pack without payloads. A late PUT of it restores no erased data, so
    /// the service need not evaluate preconditions.
    pub async fn upload_empty_pack(&self, pack: PackId) -> Result<()> {
        let (builder, open_requests) = (PackBuilder::default(), OpenRequests::default());
        let mut sent =
            self.send_pack(pack, builder, Confirmation::Immediate, &open_requests).await?;
        sent.requires_preconditions = false;
        self.verify_upload(sent, &open_requests).await.map(drop)
    }

    /// As [`Self::upload`]. `open_requests` then tells whether a PUT may still take effect, or has
    /// left an unverified pack.
    pub async fn upload_counted(
        &self,
        pack: PackId,
        builder: PackBuilder,
        open_requests: &OpenRequests,
    ) -> Result<u64> {
        let sent = self.send_pack(pack, builder, Confirmation::Immediate, open_requests).await?;
        self.verify_upload(sent, open_requests).await
    }

    /// The first half of an upload. Nothing may refer to the pack before [`Self::verify_upload`].
    pub async fn send_pack(
        &self,
        pack: PackId,
        builder: PackBuilder,
        confirmation: Confirmation,
        open_requests: &OpenRequests,
    ) -> Result<SentPack> {
        self.check_earlier_precondition_probe(pack).await?;
        let mut options = self.put_options.clone();
        options.extensions.insert(open_requests.clone());
        let (body, footer) = builder.finish(pack);
        let size = body.content_length() as u64;
        let path = format_pack_path(self.cluster_id, pack);
        let footer = footer.encode();
        let service = self.get_upload_service(pack);
        let put = self.track_upload(service, size, async {
            self.register_service_id(pack).await?;
            service.client.create(&path, body, &options, &footer).await
        });
        let put = put.inspect_ok(|_| open_requests.start_verification());
        let (has_matching_checksum, is_on_checked_service) =
            self.run_checked_put(pack, confirmation, put).await?;
        Ok(SentPack {
            pack,
            size,
            footer,
            confirmation,
            has_matching_checksum,
            requires_preconditions: true,
            is_on_checked_service,
            has_unmarked_check: false,
            inconclusive_count: 0,
            is_only_copy: false,
        })
    }

    /// Reads and verifies `extents`, in order. Neighboring extents share one ranged GET,
    /// concurrent readers of the same bytes share one fetch, and slow GETs are hedged.
    ///
    /// The results of an urgent read share a buffer if they fill half of it. Other urgent reads of
    /// these bytes send no GET until the results are dropped. Any other read sends its own GETs, so
    /// it shows what the archive stores now.
    pub async fn read(
        &self,
        pack: PackId,
        extents: &[Extent],
        priority: Priority,
    ) -> Result<Vec<Bytes>> {
        record_archive_wait();
        let mut payloads = vec![Bytes::new(); extents.len()];
        let mut reads = stream::iter(plan_ranges(extents, GET_LIMITS))
            .map(|planned| self.read_range(pack, planned, extents, priority))
            .buffer_unordered(MAX_PARALLEL_RANGES);
        while let Some(range_payloads) = reads.try_next().await? {
            for (index, payload) in range_payloads {
                payloads[index] = payload;
            }
        }
        Ok(payloads)
    }

    /// As [`Self::read`], for a damaged or truncated pack. Only the corrupt extents fail, and they cause at most
    /// one further GET for each range, and one read of the duplicates on other services.
    pub async fn salvage_extents(
        &self,
        pack: PackId,
        extents: &[Extent],
        priority: Priority,
    ) -> Result<Vec<Result<Bytes>>> {
        let size = self.fetch_size(pack).await?;
        let path = format_pack_path(self.cluster_id, pack);
        let truncation = StorageError::Corrupt(format!("pack {path} has only {size} bytes"));
        let mut results = vec![Err(truncation); extents.len()];
        let (indexes, stored): (Vec<usize>, Vec<Extent>) = (extents.iter().copied().enumerate())
            .filter(|(_, extent)| extent.offset + u64::from(extent.size) <= size)
            .unzip();
        for mut planned in plan_ranges(&stored, GET_LIMITS) {
            // The second GET rules out damage in transit.
            for _ in 0..2 {
                let fetched = self.fetch_range(pack, planned.range.clone(), priority).await?;
                planned.extent_indexes.retain(|index| {
                    let result = self.extract_payload(pack, &fetched, stored[*index]);
                    results[indexes[*index]] = result.map(|data| Bytes::copy_from_slice(&data));
                    results[indexes[*index]].is_err()
                });
                if planned.extent_indexes.is_empty() {
                    break;
                }
            }
        }
        if self.services.len() > 1 {
            let (failed_results, failed_extents): (Vec<_>, Vec<Extent>) =
                results.iter_mut().zip(extents).filter(|(result, _)| result.is_err()).unzip();
            match self.read(pack, &failed_extents, priority).await {
                Ok(payloads) => {
                    for (result, data) in failed_results.into_iter().zip(payloads) {
                        *result = Ok(data);
                    }
                }
                Err(StorageError::Corrupt(_) | StorageError::NotFound(_)) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(results)
    }

    async fn read_range(
        &self,
        pack: PackId,
        planned: PlannedRange,
        extents: &[Extent],
        priority: Priority,
    ) -> Result<Vec<(usize, Bytes)>> {
        let sizes = planned.extent_indexes.iter().map(|index| u64::from(extents[*index].size));
        let payload_bytes: u64 = sizes.sum();
        let extract_payloads = |fetched: FetchedRange| -> Result<Vec<_>> {
            let min_shared_bytes =
                fetched.data.len() as u64 / if select_class(priority).is_urgent() { 2 } else { 1 };
            let extract = |index| {
                let data = self.extract_payload(pack, &fetched, extents[index])?;
                Ok((
                    index,
                    if payload_bytes >= min_shared_bytes {
                        data
                    } else {
                        Bytes::copy_from_slice(&data)
                    },
                ))
            };
            planned.extent_indexes.iter().copied().map(extract).collect()
        };
        let read_from = |service, may_reuse| {
            let range = planned.range.clone();
            let fetch = self.fetch_from_service(service, pack, range, priority, may_reuse);
            fetch.and_then(|fetched| ready(extract_payloads(fetched)))
        };
        let read = |service| async move {
            match read_from(service, true).await {
                // Damage in transit must not be reported as damage to the only durable copy.
                Err(StorageError::Corrupt(_)) => Box::pin(read_from(service, false)).await,
                result => result,
            }
        };
        self.route_read(pack, MAX_SUSPECT_LISTING_AGE, read).await
    }

    /// Downloads `range` of `pack`. The result is never that of a completed GET.
    async fn fetch_range(
        &self,
        pack: PackId,
        range: Range<u64>,
        priority: Priority,
    ) -> Result<FetchedRange> {
        let read = |service| self.fetch_from_service(service, pack, range.clone(), priority, false);
        self.route_read(pack, MAX_SUSPECT_LISTING_AGE, read).await
    }

    /// With `may_reuse`, the result of an urgent read may be that of a completed GET.
    async fn fetch_from_service(
        &self,
        service: &Service,
        pack: PackId,
        range: Range<u64>,
        priority: Priority,
        may_reuse: bool,
    ) -> Result<FetchedRange> {
        let class = select_class(priority);
        let _permit = match class.is_urgent() {
            true => None,
            false => Some(self.admit_background_get(&range).await),
        };
        let (client, cluster_id) = (service.client.clone(), self.cluster_id);
        let get_range = GetRange::Bounded(range.clone());
        let fetch = move |progress| async move {
            client.get_range(&format_pack_path(cluster_id, pack), get_range, class, &progress).await
        };
        // A background read may be a check of the stored bytes.
        if !class.is_urgent() {
            return Box::pin(fetch(Progress::default())).await;
        }
        service.single_flight.join_or_start(pack, range, may_reuse, class, fetch).await
    }

    async fn admit_background_get(&self, range: &Range<u64>) -> Permit {
        let cost =
            (range.end - range.start).clamp(MIN_BACKGROUND_GET_BYTES, GET_LIMITS.max_range_bytes);
        self.client.admission.admit_step(Resource::BackgroundArchiveReads, FlowId::NODE, cost).await
    }

    fn create_checksum_error(&self, pack: PackId, extent: Extent, actual: u32) -> StorageError {
        let Extent { offset, size, checksum } = extent;
        StorageError::Corrupt(format!(
            "the {size} bytes at offset {offset} of pack {} have checksum {actual:#010x}, \
             expected {checksum:#010x}",
            format_pack_path(self.cluster_id, pack)
        ))
    }

    fn extract_payload(
        &self,
        pack: PackId,
        fetched: &FetchedRange,
        extent: Extent,
    ) -> Result<Bytes> {
        let Extent { offset, size, checksum } = extent;
        let data = &fetched.data[(offset - fetched.offset) as usize..][..size as usize];
        let actual = compute_checksum(data);
        if actual != checksum {
            return Err(self.create_checksum_error(pack, extent, actual));
        }
        Ok(fetched.data.slice_ref(data))
    }

    /// Lists the payloads of a pack.
    pub async fn read_directory(&self, pack: PackId) -> Result<Vec<DirectoryEntry>> {
        let read = |service| self.fetch_directory(service, pack);
        self.route_read(pack, MAX_SUSPECT_LISTING_AGE, read).await
    }

    async fn fetch_directory(
        &self,
        service: &Service,
        pack: PackId,
    ) -> Result<Vec<DirectoryEntry>> {
        let (path, class) = (&format_pack_path(self.cluster_id, pack), RequestClass::Repair);
        let get_range = |range| async move {
            service.client.get_range(path, range, class.apply_scope(), &Progress::default()).await
        };
        let mut suffix = get_range(GetRange::Suffix(DIRECTORY_PREFETCH_BYTES)).await?;
        let footer = Footer::decode(path, &suffix.data)?;
        if footer.directory_offset < suffix.offset {
            suffix = get_range(GetRange::Offset(footer.directory_offset)).await?;
        }
        let start = footer.directory_offset.saturating_sub(suffix.offset) as usize;
        let end = suffix.data.len().saturating_sub(FOOTER_BYTES);
        // An offset outside the object selects no bytes, which fail the checksum.
        footer.decode_directory(path, pack, suffix.data.get(start..end).unwrap_or_default())
    }

    /// Measures the latency of the archive on `pack`, at most once in each [`PROBE_INTERVAL`]
    /// without another GET.
    pub async fn probe_latency(&self, pack: PackId) {
        let path = format_pack_path(self.cluster_id, pack);
        self.get_read_service(pack).client.probe_latency(&path).await;
    }

    /// The admission control through which all requests pass.
    pub fn get_admission(&self) -> &Admission {
        &self.client.admission
    }

    /// Which kinds of requests fail.
    pub fn get_health(&self) -> &ArchiveHealth {
        &self.client.health
    }

    /// The smoothed p99 of the time to the first byte of a GET; `None` without enough samples.
    pub fn get_latency_p99(&self) -> Option<Duration> {
        self.client.latency.lock().get_p99()
    }

    /// The requests and bytes since the node started.
    pub fn get_traffic(&self) -> ArchiveTraffic {
        *self.client.traffic.lock()
    }
}
