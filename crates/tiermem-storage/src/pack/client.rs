//! Object store requests with retries, latency samples and traffic counters.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::TryStreamExt;
use object_store::{
    GetOptions, GetRange, GetResult, ObjectMeta, ObjectStore, ObjectStoreExt, PutOptions,
    PutPayload, path::Path,
};
use parking_lot::Mutex;
use tiermem_admission::{Admission, Stage, begin_stage};
use tiermem_proto::api::ArchiveTraffic;
use tokio::time::{Instant, sleep};

use super::attempt_error::{AttemptError, is_empty_object_error};
use super::checksum_proof::{MatchingChecksum, ProbeResult};
use super::health::{ArchiveHealth, ArchiveOperation};
use super::latency::LatencyTracker;
use super::limiter::{Limiter, RequestClass};
use super::precondition_probe::PreconditionProbe;
use super::retry::{MIN_STALL_DELAY, PROGRESS_TIMEOUT, Progress, run_attempts};
use super::upload_permits::UploadPermits;
use crate::{Result, StorageError};

const LIST_PAGE_LENGTH: usize = 1000;

/// The result of a GET.
#[derive(Clone)]
pub(super) struct FetchedRange {
    /// The position of `data` in the object.
    pub offset: u64,
    /// Owns a buffer of exactly its length.
    pub data: Bytes,
}

/// Receives the body of one attempt of a GET.
pub(super) trait BodySink {
    fn write_chunk(&mut self, chunk: &[u8]);
}

/// Keeps the body.
struct BufferSink {
    offset: u64,
    data: Vec<u8>,
}

impl BufferSink {
    fn new(range: Range<u64>) -> Self {
        Self { offset: range.start, data: Vec::with_capacity((range.end - range.start) as usize) }
    }
}

impl BodySink for BufferSink {
    fn write_chunk(&mut self, chunk: &[u8]) {
        self.data.extend_from_slice(chunk);
    }
}

pub(super) struct ArchiveClient {
    pub store: Arc<dyn ObjectStore>,
    pub latency: Arc<Mutex<LatencyTracker>>,
    pub traffic: Arc<Mutex<ArchiveTraffic>>,
    pub upload_permits: Arc<UploadPermits>,
    pub health: Arc<ArchiveHealth>,
    pub admission: Admission,
    pub limiter: Limiter,
    pub precondition_probe: PreconditionProbe,
    pub last_checksum_probe: tokio::sync::Mutex<Option<ProbeResult>>,
    /// It is locked during a HEAD of [`Self::probe_liveness`].
    liveness_probe: tokio::sync::Mutex<()>,
}

impl ArchiveClient {
    pub fn new(store: Arc<dyn ObjectStore>, admission: Admission) -> Self {
        Self {
            store,
            latency: Arc::default(),
            traffic: Arc::default(),
            upload_permits: Arc::default(),
            health: Arc::default(),
            admission,
            limiter: Limiter::default(),
            precondition_probe: PreconditionProbe::default(),
            last_checksum_probe: Default::default(),
            liveness_probe: Default::default(),
        }
    }

    /// A client for the one service behind `store`. It shares the counters of the node with this one.
    pub fn for_service(&self, store: Arc<dyn ObjectStore>) -> Self {
        Self {
            latency: self.latency.clone(),
            traffic: self.traffic.clone(),
            upload_permits: self.upload_permits.clone(),
            health: self.health.clone(),
            ..Self::new(store, self.admission.clone())
        }
    }

    /// Downloads `range` of `path`, and reports to `progress`.
    pub async fn get_range(
        &self,
        path: &Path,
        range: GetRange,
        class: RequestClass,
        progress: &Progress,
    ) -> Result<FetchedRange> {
        let sink = self.stream_range(path, range, class, progress, &BufferSink::new).await?;
        Ok(FetchedRange { offset: sink.offset, data: sink.data.into() })
    }

    /// As [`Self::get_range`]. Each attempt passes the range of its response to `create_sink`. Returns the
    /// sink that has received that whole range.
    pub async fn stream_range<S: BodySink>(
        &self,
        path: &Path,
        range: GetRange,
        class: RequestClass,
        progress: &Progress,
        create_sink: &impl Fn(Range<u64>) -> S,
    ) -> Result<S> {
        self.traffic.lock().urgent_get_requests += u64::from(class.is_urgent());
        let bytes = match &range {
            GetRange::Bounded(range) => range.end - range.start,
            GetRange::Suffix(length) => *length,
            GetRange::Offset(_) => super::GET_LIMITS.max_range_bytes,
        };
        let options = self.create_read_options(self.upload_permits.apply_urgency(class), bytes);
        let description = || format!("GET {path}");
        let fetched = run_attempts(&description, options, progress, |attempt_index| {
            self.traffic.lock().hedge_requests += u64::from(attempt_index > 0);
            self.attempt_overlapping_get(path, range.clone(), progress, create_sink)
        });
        let fetched = self.health.record(ArchiveOperation::Read, fetched.await)?;
        if let Some((start_time, time)) = progress.get_start_time().zip(progress.get_first_time()) {
            self.latency.lock().record_sample(Instant::now(), time - start_time);
        }
        Ok(fetched)
    }

    /// Takes a latency sample from the first byte of `path`, unless there is a recent one.
    pub async fn probe_latency(&self, path: &Path) {
        let start_time = Instant::now();
        let is_uploading = self.upload_permits.has_uploads();
        if !self.latency.lock().try_start_probe(start_time, is_uploading) {
            return;
        }
        if let Ok(response) = self.send_probe(path).await {
            self.latency.lock().record_sample(Instant::now(), start_time.elapsed());
            self.limiter.record_probe(start_time);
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
    async fn attempt_overlapping_get<S: BodySink>(
        &self,
        path: &Path,
        range: GetRange,
        progress: &Progress,
        create_sink: &impl Fn(Range<u64>) -> S,
    ) -> Result<S, AttemptError> {
        let start_time = Instant::now();
        let response = self.send_get(path, range.clone()).await?;
        let is_recent = |time: Instant| time > start_time && time.elapsed() < MIN_STALL_DELAY / 2;
        if progress.get_last_time().is_some_and(is_recent) {
            drop(response);
            return std::future::pending().await;
        }
        self.receive_body(path, range, response, progress, create_sink).await
    }

    async fn attempt_get(
        &self,
        path: &Path,
        range: GetRange,
        progress: &Progress,
    ) -> Result<BufferSink, AttemptError> {
        let response = self.send_get(path, range.clone()).await?;
        self.receive_body(path, range, response, progress, &BufferSink::new).await
    }

    async fn send_get(&self, path: &Path, range: GetRange) -> Result<GetResult, AttemptError> {
        self.traffic.lock().get_requests += 1;
        let is_suffix = matches!(range, GetRange::Suffix(_));
        let options = GetOptions { range: Some(range), ..GetOptions::default() };
        let result = self.store.get_opts(path, options).await;
        if is_suffix
            && result.as_ref().is_err_and(is_empty_object_error)
            && self.send_head(path).await?.size == 0
        {
            return Err(StorageError::NotFound(format!("pack {path} has a tombstone")).into());
        }
        Ok(result?)
    }

    async fn receive_body<S: BodySink>(
        &self,
        path: &Path,
        range: GetRange,
        response: GetResult,
        progress: &Progress,
        create_sink: &impl Fn(Range<u64>) -> S,
    ) -> Result<S, AttemptError> {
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
        let (length, mut received_bytes) = (end - start, 0);
        let (mut body, mut sink) = (response.into_stream(), create_sink(start..end));
        while let Some(chunk) = body.try_next().await? {
            progress.record();
            self.traffic.lock().downloaded_bytes += chunk.len() as u64;
            received_bytes += chunk.len() as u64;
            sink.write_chunk(&chunk);
        }
        if received_bytes != length {
            let reason = format!("the response body has {received_bytes} bytes, expected {length}");
            return Err(AttemptError::Transient(reason));
        }
        Ok(sink)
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
        let class = self.upload_permits.apply_urgency(RequestClass::Promotion.apply_scope());
        let (progress, mut options) = (&Progress::default(), options.clone());
        options.extensions.insert(progress.clone());
        let (description, bytes) = (|| format!("PUT {path}"), body.content_length() as u64);
        let start_attempt = |_| self.attempt_create(path, body.clone(), &options, footer, progress);
        let request_options = self.create_upload_options(class, bytes);
        let result = tokio::select! {
            biased;
            result = run_attempts(&description, request_options, progress, start_attempt) => result,
            never = self.probe_liveness(path, progress), if class < RequestClass::Upload => match never {},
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
        let (size, _timer) = (body.content_length() as u64, begin_stage(Stage::ArchiveWrite));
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
        Ok(reply.is_some_and(|reply| reply.extensions.get::<MatchingChecksum>().is_some()))
    }

    /// A PUT shows no progress after its body. If it is urgent and the service answers nothing else, one
    /// HEAD for all such PUTs tells a slow service from an unreachable one.
    async fn probe_liveness(&self, path: &Path, progress: &Progress) -> std::convert::Infallible {
        // MinIO answers no request for a key during its conditional PUT.
        let path = &Path::from(format!("{path}.probe"));
        loop {
            sleep(MIN_STALL_DELAY).await;
            let Some(start_time) = progress.get_start_time() else { continue };
            let activity_time = progress.get_last_time().max(self.limiter.get_answer_time());
            if start_time.max(activity_time.unwrap_or(start_time)).elapsed() >= MIN_STALL_DELAY
                && let Ok(_guard) = self.liveness_probe.try_lock()
            {
                let probe = |_| async { Ok(self.send_head(path).await?) };
                let (options, progress) = (self.create_control_options(), Progress::default());
                let _ = run_attempts(&|| format!("HEAD {path}"), options, &progress, probe).await;
            }
        }
    }

    pub async fn delete(&self, path: &Path) -> Result<()> {
        let start_attempt = |_| async {
            self.traffic.lock().delete_requests += 1;
            Ok(self.count_version_requests(self.store.delete(path)).await?)
        };
        let (options, progress) = (self.create_deletion_options(), Progress::default());
        let result =
            run_attempts(&|| format!("DELETE {path}"), options, &progress, start_attempt).await;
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
        let request_options = self.create_control_options();
        let result =
            run_attempts(&|| format!("LIST {prefix}"), request_options, &progress, start_attempt)
                .await;
        self.health.record(ArchiveOperation::List, result)
    }
}
