//! Selects the service of a new pack, so that a slow, full or unreachable one delays only its own packs.
//!
//! A node avoids a service after a failed or slow upload, and otherwise takes the one with the fewest of
//! its running uploads. The selection sends no request, and has no effect on safety.

use std::collections::VecDeque;
use std::time::Duration;

use itertools::Itertools;
use parking_lot::Mutex;
use tiermem_proto::codec::version::{ClusterVersion, Feature};
use tiermem_proto::{PackId, ServiceId};
use tokio::time::Instant;

use super::services::Service;
use super::striped::rank_services;
use super::{PackStore, format_pack_path};
use crate::Result;

/// A service is avoided for this long after its first failure, and twice as long after each further one.
const MIN_BACKOFF: Duration = Duration::from_secs(10);
const MAX_BACKOFF: Duration = Duration::from_secs(80);
/// An upload is slow if it takes this many times as long for a byte as the median of the recent ones.
const SLOW_UPLOAD_FACTOR: u32 = 4;
/// A shorter upload is never slow, because it delays nothing.
const MIN_SLOW_DURATION: Duration = Duration::from_secs(1);
/// The latency of a request is worth about this many bytes.
const REQUEST_BYTES: u64 = 4 << 20;
const SAMPLE_COUNT: usize = 16;

#[derive(Default)]
struct LoadState {
    upload_count: u32,
    /// The start and the length of the latest backoff, unless an upload has succeeded since its end.
    backoff: Option<(Instant, Duration)>,
}

impl LoadState {
    fn is_avoided(&self) -> bool {
        self.backoff.is_some_and(|(start_time, duration)| start_time.elapsed() < duration)
    }
}

/// What a node has seen of its uploads to one service.
#[derive(Default)]
pub(super) struct UploadHistory(Mutex<LoadState>);

impl UploadHistory {
    /// Starts a backoff, unless one is running.
    pub fn record_failure(&self) {
        let mut state = self.0.lock();
        if !state.is_avoided() {
            let duration = state.backoff.map_or(MIN_BACKOFF, |(_, previous)| 2 * previous);
            state.backoff = Some((Instant::now(), duration.min(MAX_BACKOFF)));
        }
    }

    fn record_success(&self) {
        let mut state = self.0.lock();
        if !state.is_avoided() {
            state.backoff = None;
        }
    }

    /// Whether the service is in a backoff.
    pub fn is_avoided(&self) -> bool {
        self.0.lock().is_avoided()
    }
}

/// Counts an upload until it ends or is cancelled.
struct RunningUpload<'a>(&'a UploadHistory);

impl Drop for RunningUpload<'_> {
    fn drop(&mut self) {
        self.0.0.lock().upload_count -= 1;
    }
}

/// The durations of the latest uploads to all services, for [`REQUEST_BYTES`] each.
#[derive(Default)]
pub(super) struct UploadDurations(Mutex<VecDeque<Duration>>);

impl UploadDurations {
    /// Adds an upload of `size` bytes, and returns whether it was slow.
    fn record_upload(&self, duration: Duration, size: u64) -> bool {
        let sample = duration.mul_f64(REQUEST_BYTES as f64 / (REQUEST_BYTES + size) as f64);
        let mut samples = self.0.lock();
        if samples.len() == SAMPLE_COUNT {
            samples.pop_front();
        }
        samples.push_back(sample);
        let median = samples.iter().sorted().nth((samples.len() - 1) / 2).unwrap_or(&sample);
        duration >= MIN_SLOW_DURATION && sample > *median * SLOW_UPLOAD_FACTOR
    }
}

impl PackStore {
    /// Returns the ID under which the new `pack` is uploaded. It names the selected service, if the
    /// archive has several and the cluster has `version` 8 or later.
    pub fn assign_service(&self, pack: PackId, version: ClusterVersion) -> PackId {
        if self.services.len() == 1 || !version.supports(Feature::PACK_SERVICES) {
            return pack;
        }
        let mut services = Vec::from_iter(&self.services);
        rank_services(&mut services, &format_pack_path(self.cluster_id, pack), |s| s.index);
        let selected = services.into_iter().min_by_key(|service| {
            let state = service.load.0.lock();
            (state.is_avoided(), service.client.limiter.has_stalled_writes(), state.upload_count)
        });
        pack.with_service(selected.expect("services is not empty").id)
    }

    /// Whether `id` is that of a listed service, and new packs do not avoid it.
    pub fn is_service_selectable(&self, id: ServiceId) -> bool {
        self.services.len() > 1
            && self.find_listed_service(id).is_some_and(|service| !service.load.is_avoided())
    }

    /// Whether `pack` names a service that has recently failed or been slow.
    pub fn is_on_avoided_service(&self, pack: PackId) -> bool {
        pack.get_service().is_some() && self.get_upload_service(pack).load.is_avoided()
    }

    /// Makes new packs avoid the service `id` for a while.
    pub fn record_service_failure(&self, id: ServiceId) {
        if let Some(service) = self.find_listed_service(id) {
            service.load.record_failure();
        }
    }

    /// Runs `upload`, which sends `size` bytes to `service`, and records its effect on the selection.
    pub(super) async fn track_upload<T>(
        &self,
        service: &Service,
        size: u64,
        upload: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        service.load.0.lock().upload_count += 1;
        let (_running, start_time) = (RunningUpload(&service.load), Instant::now());
        let result = upload.await;
        if result.is_err() || self.upload_durations.record_upload(start_time.elapsed(), size) {
            service.load.record_failure();
        } else {
            service.load.record_success();
        }
        result
    }
}
