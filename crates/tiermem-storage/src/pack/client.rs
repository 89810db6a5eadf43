//! Object store requests with retries, latency samples and traffic counters.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::TryStreamExt;
use object_store::{
    GetOptions, GetRange, GetResult, ObjectMeta, ObjectStore, ObjectStoreExt, PutOptions,
    PutPayload, path::Path,
};
use parking_lot::Mutex;
use tiermem_admission::{Admission, FlowId, Permit, Resource};
use tiermem_proto::api::ArchiveTraffic;
use tokio::time::{Instant, sleep};

use super::checksum_proof::MatchingChecksum;
use super::health::{ArchiveHealth, ArchiveOperation};
use super::latency::LatencyTracker;
use super::overload::UploadLimiter;
use super::retry::{
    AttemptError, Overlap, PROGRESS_TIMEOUT, Progress, is_empty_object_error, run_attempts,
};
use super::striped::ServiceSelection;
use crate::{Result, StorageError};

const MIN_STALL_DELAY: Duration = Duration::from_secs(1);
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// During this part of a PUT, the completion of another upload replaces a probe.
const SHARED_PROGRESS_DURATION: Duration = Duration::from_secs(4);
/// The timeout of the first PUT attempt is this plus the transfer time at the rate below. It
/// doubles with each attempt.
const BASE_PUT_TIMEOUT: Duration = Duration::from_secs(5);
const MIN_PUT_BYTES_PER_SECOND: u64 = 512 << 10;
const LIST_PAGE_LENGTH: usize = 1000;

/// The result of a GET.
#[derive(Clone)]
pub(super) struct FetchedRange {
    /// The position of `data` in the object.
    pub offset: u64,
    /// Owns a buffer of exactly its length.
    pub data: Bytes,
}

pub(super) struct ArchiveClient {
    pub store: Arc<dyn ObjectStore>,
    pub latency: Arc<Mutex<LatencyTracker>>,
    pub traffic: Arc<Mutex<ArchiveTraffic>>,
    pub upload_limiter: Arc<UploadLimiter>,
    pub health: Arc<ArchiveHealth>,
    pub admission: Admission,
    /// Records each completed upload of a pack.
    completed_uploads: Progress,
}

impl ArchiveClient {
    pub fn new(store: Arc<dyn ObjectStore>, admission: Admission) -> Self {
        let (latency, traffic, upload_limiter, health, completed_uploads) = Default::default();
        Self { store, latency, traffic, upload_limiter, health, admission, completed_uploads }
    }

    /// A client for the one service behind `store`. It shares the counters of the node with this one.
    pub fn for_service(&self, store: Arc<dyn ObjectStore>) -> Self {
        Self {
            store,
            latency: self.latency.clone(),
            traffic: self.traffic.clone(),
            upload_limiter: self.upload_limiter.clone(),
            health: self.health.clone(),
            admission: self.admission.clone(),
            completed_uploads: Progress::default(),
        }
    }

    /// Waits until a request may start. Its own timeouts begin afterwards.
    async fn admit_request(&self, is_urgent: bool) -> Result<Permit> {
        let resource =
            if is_urgent { Resource::ArchiveRequests } else { Resource::BackgroundArchiveRequests };
        let permit = self.admission.admit_step(resource, FlowId::NODE, 1);
        tokio::time::timeout(PROGRESS_TIMEOUT, permit).await.map_err(|_| {
            StorageError::Unavailable(format!(
                "the archive tier is unavailable: a request has waited {PROGRESS_TIMEOUT:?} for \
                 earlier ones to end"
            ))
        })
    }

    pub fn overlap_on_stall(&self) -> Overlap<'static> {
        let stall_delay = MIN_STALL_DELAY.max(2 * self.latency.lock().get_hedge_delay());
        Overlap { stall_delay: Some(stall_delay), hedge: None }
    }

    /// Downloads `range` of `path` from the service that `selection` names.
    pub async fn get_from_services(
        &self,
        path: &Path,
        range: GetRange,
        is_urgent: bool,
        selection: ServiceSelection,
    ) -> Result<FetchedRange> {
        let _permit = self.admit_request(is_urgent).await?;
        let try_acquire_hedge = || self.latency.lock().try_acquire_hedge();
        let mut overlap = self.overlap_on_stall();
        if is_urgent {
            self.traffic.lock().urgent_get_requests += 1;
            overlap.hedge = Some((self.latency.lock().get_hedge_delay(), &try_acquire_hedge));
        }
        let progress = Progress::default();
        let start_time = Instant::now();
        let fetched =
            run_attempts(&|| format!("GET {path}"), overlap, &progress, |attempt_index| {
                self.traffic.lock().hedge_requests += u64::from(attempt_index > 0);
                self.attempt_overlapping_get(path, range.clone(), selection, &progress)
            })
            .await;
        let fetched = self.health.record(ArchiveOperation::Read, fetched)?;
        if let Some(first_byte_time) = progress.get_first_time() {
            self.latency.lock().record_sample(Instant::now(), first_byte_time - start_time);
        }
        // It includes the attempts that the archive has refused.
        self.upload_limiter.record_read(start_time.elapsed(), fetched.data.len() as u64);
        Ok(fetched)
    }

    /// Takes a latency sample from the first byte of `path`, unless there is a recent one.
    pub async fn probe_latency(&self, path: &Path) {
        let start_time = Instant::now();
        let is_uploading = self.upload_limiter.has_uploads();
        if !self.latency.lock().try_start_probe(start_time, is_uploading) {
            return;
        }
        if let Ok(response) = self.send_probe(path).await {
            self.latency.lock().record_sample(Instant::now(), start_time.elapsed());
            self.upload_limiter.record_read(start_time.elapsed(), 0);
            // Reading the body keeps the connection reusable.
            let _ = tokio::time::timeout(PROGRESS_TIMEOUT, response.bytes()).await;
        }
    }

    /// Requests the first byte of `path` in one attempt.
    pub async fn send_probe(&self, path: &Path) -> Result<GetResult> {
        self.traffic.lock().probe_requests += 1;
        let options = GetOptions { range: Some(GetRange::Bounded(0..1)), ..GetOptions::default() };
        let request = tokio::time::timeout(PROGRESS_TIMEOUT, self.store.get_opts(path, options));
        let result = match request.await {
            Ok(result) => result.map_err(AttemptError::from),
            Err(_) => Err(AttemptError::Transient(format!("no response for {PROGRESS_TIMEOUT:?}"))),
        };
        self.health.record_probe(result.map_err(|error| match error {
            AttemptError::Transient(reason) => StorageError::Unavailable(reason),
            AttemptError::Final(error) => error,
        }))
    }

    /// One of several concurrent attempts. If another one is receiving its body when the response
    /// arrives, this one closes its connection and never ends, so that the bytes are transferred once.
    async fn attempt_overlapping_get(
        &self,
        path: &Path,
        range: GetRange,
        selection: ServiceSelection,
        progress: &Progress,
    ) -> Result<FetchedRange, AttemptError> {
        let start_time = Instant::now();
        let response = self.send_get(path, range.clone(), selection).await?;
        let is_recent = |time: Instant| time > start_time && time.elapsed() < MIN_STALL_DELAY / 2;
        if progress.get_last_time().is_some_and(is_recent) {
            drop(response);
            return std::future::pending().await;
        }
        self.receive_body(path, range, response, progress).await
    }

    async fn attempt_get(
        &self,
        path: &Path,
        range: GetRange,
        progress: &Progress,
    ) -> Result<FetchedRange, AttemptError> {
        let response = self.send_get(path, range.clone(), ServiceSelection::Preferred).await?;
        self.receive_body(path, range, response, progress).await
    }

    async fn send_get(
        &self,
        path: &Path,
        range: GetRange,
        selection: ServiceSelection,
    ) -> Result<GetResult, AttemptError> {
        self.traffic.lock().get_requests += 1;
        let is_suffix = matches!(range, GetRange::Suffix(_));
        let mut options = GetOptions { range: Some(range), ..GetOptions::default() };
        if selection != ServiceSelection::Preferred {
            options.extensions.insert(selection);
        }
        let result = self.store.get_opts(path, options).await;
        if is_suffix
            && result.as_ref().is_err_and(is_empty_object_error)
            && self.send_head(path).await?.size == 0
        {
            return Err(StorageError::NotFound(format!("pack {path} has a tombstone")).into());
        }
        Ok(result?)
    }

    async fn receive_body(
        &self,
        path: &Path,
        range: GetRange,
        response: GetResult,
        progress: &Progress,
    ) -> Result<FetchedRange, AttemptError> {
        progress.record();
        let size = response.meta.size;
        let Range { start, end } = match range {
            GetRange::Bounded(range) => range,
            GetRange::Offset(start) => start.min(size)..size,
            GetRange::Suffix(length) => size.saturating_sub(length)..size,
        };
        if end > size {
            let message = format!("pack {path} has {size} bytes, expected at least {end}");
            return Err(StorageError::Corrupt(message).into());
        }
        let length = (end - start) as usize;
        let mut data = Vec::with_capacity(length);
        let mut body = response.into_stream();
        while let Some(chunk) = body.try_next().await? {
            progress.record();
            self.traffic.lock().downloaded_bytes += chunk.len() as u64;
            data.extend_from_slice(&chunk);
        }
        if data.len() != length {
            let reason = format!("the response body has {} bytes, expected {length}", data.len());
            return Err(AttemptError::Transient(reason));
        }
        Ok(FetchedRange { offset: start, data: data.into() })
    }

    /// Creates an object that ends with `footer`, and never replaces one. An existing object with
    /// the same footer counts as success: an earlier attempt may complete without a response.
    /// Returns whether the reply has the checksum of `body`.
    pub async fn create(
        &self,
        path: &Path,
        body: PutPayload,
        options: &PutOptions,
        footer: &[u8],
    ) -> Result<bool> {
        let transfer_time = body.content_length() as u64 / MIN_PUT_BYTES_PER_SECOND;
        let first_timeout = BASE_PUT_TIMEOUT + Duration::from_secs(transfer_time);
        let (body, progress) = (&body, &Progress::default());
        let start_attempt = |attempt_index: u32| async move {
            let timeout = first_timeout * (1 << attempt_index);
            let result = tokio::select! {
                biased;
                result = self.attempt_create(path, body.clone(), options, footer, progress) => result,
                () = sleep(timeout) => {
                    Err(AttemptError::Transient(format!("no response for {timeout:?}")))
                }
            };
            if matches!(result, Err(AttemptError::Transient(_))) {
                self.upload_limiter.record_overload();
            }
            result
        };
        let description = || format!("PUT {path}");
        let result = tokio::select! {
            biased;
            result = run_attempts(&description, Overlap::default(), progress, start_attempt) => result,
            never = self.probe_liveness(path, progress) => match never {},
        };
        let result = self.health.record(ArchiveOperation::Write, result);
        // An automatic upload has no client that would see the error.
        result.inspect_err(|error| tracing::warn!(%path, %error, "cannot upload a pack"))
    }

    async fn attempt_create(
        &self,
        path: &Path,
        body: PutPayload,
        options: &PutOptions,
        footer: &[u8],
        progress: &Progress,
    ) -> Result<bool, AttemptError> {
        let size = body.content_length() as u64;
        let reply = self.send_put(path, body, options).await?;
        if reply.is_none() {
            match self.attempt_get(path, GetRange::Suffix(footer.len() as u64), progress).await {
                Ok(existing) if existing.data == footer => {}
                Ok(_) => {
                    let message = format!("pack {path} already exists with other contents");
                    return Err(StorageError::Corrupt(message).into());
                }
                // S3 also reports a conflict while an earlier attempt is still running.
                Err(AttemptError::Final(StorageError::NotFound(reason))) => {
                    return Err(AttemptError::Transient(reason));
                }
                Err(error) => return Err(error),
            }
        }
        self.traffic.lock().uploaded_bytes += size;
        self.completed_uploads.record();
        Ok(reply.is_some_and(|reply| reply.extensions.get::<MatchingChecksum>().is_some()))
    }

    /// A PUT reports no progress, so HEAD requests tell a slow transfer from an unreachable archive.
    async fn probe_liveness(&self, path: &Path, progress: &Progress) -> std::convert::Infallible {
        // MinIO answers no request for a key during its conditional PUT.
        let path = &Path::from(format!("{path}.probe"));
        let put_start_time = Instant::now();
        loop {
            sleep(PROBE_INTERVAL).await;
            let completion_time = self.completed_uploads.get_last_time();
            if put_start_time.elapsed() < SHARED_PROGRESS_DURATION
                && completion_time.is_some_and(|time| time.elapsed() < 2 * PROBE_INTERVAL)
            {
                progress.record();
                continue;
            }
            let probe = |_| async { Ok(self.send_head(path).await?) };
            let (overlap, probe_progress) = (self.overlap_on_stall(), Progress::default());
            let start_time = Instant::now();
            let result = run_attempts(&String::new, overlap, &probe_progress, probe).await;
            if matches!(result, Ok(_) | Err(StorageError::NotFound(_))) {
                progress.record();
                self.upload_limiter.record_read(start_time.elapsed(), 0);
            }
        }
    }

    pub async fn delete(&self, path: &Path) -> Result<()> {
        let _permit = self.admit_request(false).await?;
        let start_attempt = |_| async {
            self.traffic.lock().delete_requests += 1;
            Ok(self.count_version_requests(self.store.delete(path)).await?)
        };
        let (overlap, progress) = (self.overlap_on_stall(), Progress::default());
        let result =
            run_attempts(&|| format!("DELETE {path}"), overlap, &progress, start_attempt).await;
        match self.health.record(ArchiveOperation::Delete, result) {
            Err(StorageError::NotFound(_)) => Ok(()),
            result => result,
        }
    }

    pub async fn list(&self, prefix: &Path) -> Result<Vec<ObjectMeta>> {
        let progress = Progress::default();
        let start_attempt = |_| async {
            self.traffic.lock().list_requests += 1;
            let mut objects = Vec::new();
            let mut listing = self.store.list(Some(prefix));
            while let Some(object) = listing.try_next().await? {
                progress.record();
                if !objects.is_empty() && objects.len() % LIST_PAGE_LENGTH == 0 {
                    self.traffic.lock().list_requests += 1;
                }
                objects.push(object);
            }
            Ok(objects)
        };
        let overlap = self.overlap_on_stall();
        let result =
            run_attempts(&|| format!("LIST {prefix}"), overlap, &progress, start_attempt).await;
        self.health.record(ArchiveOperation::List, result)
    }
}
