//! The request rate of a shard, and a sample of the groups that the requests name.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tiermem_proto::{GroupKey, KeyRange};
use tokio::time::Instant;

/// A prime, so that the sample does not follow the period of a client's requests.
const SAMPLING_PERIOD: u64 = 13;
const SAMPLE_LENGTH: usize = 512;
/// A smaller sample cannot tell where the middle is.
const MIN_SAMPLE_LENGTH: usize = 32;

/// The load of one shard, from which its leader decides on a split.
#[derive(Default)]
pub struct LoadSampler {
    request_count: AtomicU64,
    state: Mutex<LoadState>,
}

#[derive(Default)]
struct LoadState {
    /// The newest last.
    sample: VecDeque<GroupKey>,
    /// The time and the request count of the latest measurement.
    measurement: Option<(Instant, u64)>,
    busy_duration: Duration,
}

impl LoadSampler {
    /// Counts a client request. It is on the path of every turn.
    pub fn record_request(&self, group: &GroupKey) {
        if self.request_count.fetch_add(1, Ordering::Relaxed).is_multiple_of(SAMPLING_PERIOD) {
            let sample = &mut self.state.lock().sample;
            sample.drain(..sample.len().saturating_sub(SAMPLE_LENGTH - 1));
            sample.push_back(group.clone());
        }
    }

    /// Returns for how long every measurement has found more than `max_rate` requests a second.
    pub fn measure_busy_duration(&self, max_rate: f64) -> Duration {
        let (now, count) = (Instant::now(), self.request_count.load(Ordering::Relaxed));
        let mut state = self.state.lock();
        if let Some((previous_time, previous_count)) = state.measurement.replace((now, count)) {
            let elapsed = now - previous_time;
            let is_busy = (count - previous_count) as f64 > max_rate * elapsed.as_secs_f64();
            state.busy_duration =
                if is_busy { state.busy_duration + elapsed } else { Duration::ZERO };
        }
        state.busy_duration
    }

    /// Returns the group of a recent request for `range`.
    pub fn find_recent_group(&self, range: &KeyRange) -> Option<GroupKey> {
        self.state.lock().sample.iter().rfind(|group| range.contains(group.as_bytes())).cloned()
    }

    /// Returns the groups of recent requests for `range` in key order, and starts a new observation.
    pub fn take_sample(&self, range: &KeyRange) -> Option<Vec<GroupKey>> {
        let mut state = self.state.lock();
        state.sample.retain(|group| range.contains(group.as_bytes()));
        if state.sample.len() < MIN_SAMPLE_LENGTH {
            return None;
        }
        let mut sample = Vec::from(std::mem::take(&mut *state).sample);
        drop(state);
        sample.sort_unstable();
        Some(sample)
    }
}
