//! The scrub of the index and the Raft log, and what all scrubs of a node share.
//!
//! A node repairs its metadata by discarding it and catching up from its peers. That counts as a
//! lost disk, so it waits until each of its shards has all its voters active.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tiermem_config::ScrubConfig;
use tiermem_proto::api::{ScrubCounters, ScrubStatus};
use tiermem_storage::{Result, StorageError};
use tokio::time::Instant;

use crate::erasure::describe_overdue_erasures;
use crate::store::PayloadStore;

/// The longest time from a start to the first pass, so that frequent restarts starve no scrub.
pub const MAX_START_DELAY: Duration = Duration::from_secs(3600);
const REPAIR_RETRY_INTERVAL: Duration = Duration::from_secs(2);
const SECONDS_PER_DAY: f64 = 86_400.0;

/// The counters and the archive budget of the scrubs of one node.
#[derive(Default)]
pub struct ScrubState {
    status: Mutex<ScrubStatus>,
    /// When the budget has paid for all admitted archive requests.
    budget_time: Mutex<Option<Instant>>,
}

/// Selects the counters of one kind of file.
pub(crate) type SelectCounters = fn(&mut ScrubStatus) -> &mut Option<ScrubCounters>;

impl ScrubState {
    /// Applies `update` to the counters that `select` returns.
    pub fn update_counters(&self, select: SelectCounters, update: impl FnOnce(&mut ScrubCounters)) {
        update(select(&mut self.status.lock()).get_or_insert_default());
    }

    /// Waits until the daily limits admit `request_count` requests that download `bytes`.
    pub async fn acquire_archive_budget(
        &self,
        config: &ScrubConfig,
        request_count: u64,
        bytes: u64,
    ) {
        let byte_share = bytes as f64 / config.archive_bytes_per_day.as_u64() as f64;
        let request_share = request_count as f64 / config.archive_requests_per_day.get() as f64;
        let cost = Duration::from_secs_f64(byte_share.max(request_share) * SECONDS_PER_DAY);
        let start_time = {
            let (mut budget_time, now) = (self.budget_time.lock(), Instant::now());
            let start_time = budget_time.map_or(now, |time| time.max(now));
            *budget_time = Some(start_time + cost);
            start_time
        };
        tokio::time::sleep_until(start_time).await;
        self.status.lock().archive_request_count += request_count;
    }
}

/// The counters of `store`, the damage that it has not repaired, and its overdue erasures.
pub fn get_scrub_status(store: &PayloadStore) -> ScrubStatus {
    let mut status = store.scrub.status.lock().clone();
    status.problems.extend(describe_overdue_erasures(store));
    status
}

/// Reads the index and the Raft log once in each `metadata_interval`.
pub(crate) async fn run_metadata_scrub(store: Arc<PayloadStore>) {
    let interval = store.member.config.scrub.metadata_interval;
    // Nodes that start together scrub at different times.
    let fraction = (store.member.draw_random() % 1000) as f64 / 1000.0;
    tokio::time::sleep(interval.min(MAX_START_DELAY).mul_f64(fraction)).await;
    let cause = loop {
        let start_time = Instant::now();
        let (environment, scheduler) = (&store.member.environment, store.segments.scheduler());
        let result = environment.index.scrub(scheduler).await;
        if let Some(cause) = record_pass(&store, |status| &mut status.index, result) {
            break cause;
        }
        let result = environment.log.scrub(scheduler).await;
        if let Some(cause) = record_pass(&store, |status| &mut status.log, result) {
            break cause;
        }
        tokio::time::sleep_until(start_time + interval).await;
    };
    tracing::error!(cause, "the scrub found corrupt metadata");
    store.scrub.status.lock().problems.push(format!(
        "node {} has corrupt metadata, which it replaces once all voters of its shards are \
         active: {cause}",
        store.member.info.name
    ));
    while !store.replicas.acquire_discard_permit().await {
        let jitter = Duration::from_millis(store.member.draw_random() % 1000);
        tokio::time::sleep(REPAIR_RETRY_INTERVAL + jitter).await;
    }
    store.member.tasks.fail(StorageError::Corrupt(cause));
}

/// Counts the `result` of a pass, and returns the description of the damage that it has found.
fn record_pass(
    store: &PayloadStore,
    select: SelectCounters,
    result: Result<u64>,
) -> Option<String> {
    let scrub = &store.scrub;
    match result {
        Ok(bytes) => scrub.update_counters(select, |counters| {
            counters.pass_count += 1;
            counters.verified_bytes += bytes;
        }),
        Err(StorageError::Corrupt(cause)) => {
            scrub.update_counters(select, |counters| counters.damaged_file_count += 1);
            return Some(cause);
        }
        Err(error) => tracing::warn!(%error, "cannot scrub the metadata"),
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn archive_budget_obeys_the_tighter_limit() {
        let config = ScrubConfig::default();
        let daily_bytes = config.archive_bytes_per_day.as_u64();
        let daily_requests = config.archive_requests_per_day.get();
        for (request_count, bytes) in [(1, daily_bytes / 10), (daily_requests / 10, 1)] {
            let (state, start_time) = (ScrubState::default(), Instant::now());
            for _ in 0..=10 {
                state.acquire_archive_budget(&config, request_count, bytes).await;
            }
            let seconds = start_time.elapsed().as_secs_f64();
            assert!((seconds - SECONDS_PER_DAY).abs() < 1.0, "bytes={bytes}: {seconds} s");
        }
    }
}
