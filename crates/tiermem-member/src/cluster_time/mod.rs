//! The cluster time: the Unix time according to the wall clocks of a quorum.
//!
//! Invariants, while at most two wall clocks are wrong:
//! - A confirmed time is correct. It advances with the monotonic clock, and stays confirmed when
//!   peers become unreachable.
//! - The upper bound of a provisional time is not behind the correct time.
//!
//! An irreversible step needs a confirmed time. The monotonic clock stops while the machine is
//! suspended, so a TTL starts only from samples that follow the latest sign of a suspension.

mod estimate;
mod sampling;
mod skew;

use std::sync::Arc;
use std::time::Duration;

use estimate::{Estimate, Sample, TOLERANCE_US, update_estimate};
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};
use tiermem_proto::{Error, Result};
use tiermem_transport::CALL_TIMEOUT;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

use crate::environment::Clock;

pub use sampling::start_clock_sampling;

/// After a power cut, all machines may start with a clock in the past until NTP sets it. Stored
/// times are therefore lowered only to a cluster time that has had no step for this long.
const STABILITY_PERIOD: Duration = Duration::from_secs(600);
/// A stored time that is further ahead of the cluster time stems from a wrong clock.
pub const MAX_STORED_TIME_LEAD: Duration = Duration::from_secs(10);
/// Keeps the sums and differences of offsets from overflowing.
const MAX_TIME_US: u64 = 1 << 62;

/// The clocks of a node, as it reports them to a peer.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct ClockReading {
    wall_time_us: u64,
    confirmed_time_us: Option<u64>,
}

#[derive(Clone, Copy)]
struct State {
    estimate: Option<Estimate>,
    /// When the estimate was last unconfirmed, or moved by more than `TOLERANCE_US`.
    step_time: Instant,
    /// The offset of the local wall clock at the latest check for a suspension.
    wall_offset_us: i64,
    /// Counts the signs of a suspension.
    generation: u64,
    /// The `generation` at the start of the round that `estimate` stems from.
    sampled_generation: u64,
    /// In that round, the highest offset that both the wall clock and the confirmed time of one
    /// node had reached.
    peer_offset_us: Option<i64>,
}

/// The cluster time as one node knows it. All times are microseconds since the Unix epoch.
pub struct ClusterClock {
    wall_clock: Arc<dyn Clock>,
    /// The zero of the monotonic clock to which all offsets refer.
    origin: Instant,
    state: RwLock<State>,
    /// A `watch` channel wakes its receivers in a random order, with which a seed of the simulation
    /// would not replay.
    state_change: Notify,
    sampling_request: Notify,
}

impl ClusterClock {
    pub(crate) fn new(wall_clock: Arc<dyn Clock>) -> Self {
        let origin = Instant::now();
        let state = RwLock::new(State {
            estimate: None,
            step_time: origin,
            wall_offset_us: wall_clock.get_unix_time_us().min(MAX_TIME_US) as i64,
            generation: 0,
            sampled_generation: 0,
            peer_offset_us: None,
        });
        Self {
            wall_clock,
            origin,
            state,
            state_change: Notify::new(),
            sampling_request: Notify::new(),
        }
    }

    /// The best available time, for decisions that can be undone. It is the local wall clock
    /// until a quorum has answered.
    pub fn get_time_us(&self) -> u64 {
        match self.get_estimate() {
            Some(estimate) => self.convert_to_time(estimate.get_offset_us()),
            None => self.wall_clock.get_unix_time_us(),
        }
    }

    /// The time for irreversible steps, such as an expiry. They wait while there is none.
    pub fn get_confirmed_time_us(&self) -> Option<u64> {
        Some(self.convert_to_time(self.get_estimate()?.get_confirmed_offset_us()?))
    }

    /// The confirmed time, if it has had no step for `STABILITY_PERIOD`.
    pub fn get_stable_time_us(&self) -> Option<u64> {
        let time_us = self.get_confirmed_time_us()?;
        (self.state.read().step_time.elapsed() >= STABILITY_PERIOD).then_some(time_us)
    }

    /// A time that is not behind the correct one, unless the machine has just resumed. It fails with
    /// `Unavailable` until a quorum has answered.
    pub fn get_upper_bound_us(&self) -> Result<u64> {
        let estimate = self.get_estimate().ok_or_else(create_unconfirmed_error)?;
        Ok(self.convert_to_time(estimate.get_max_offset_us()))
    }

    /// A time that is not ahead of the correct one, at which a group can safely count as idle. It
    /// fails with `Unavailable` until a quorum has answered.
    pub fn get_lower_bound_us(&self) -> Result<u64> {
        let estimate = self.get_estimate().ok_or_else(create_unconfirmed_error)?;
        Ok(self.convert_to_time(estimate.get_min_offset_us()))
    }

    /// Fails with `Unavailable` until a quorum has answered.
    pub fn check_estimate(&self) -> Result<()> {
        self.get_estimate().map(drop).ok_or_else(create_unconfirmed_error)
    }

    /// Waits until a quorum has answered.
    pub async fn wait_for_estimate(&self) {
        loop {
            let state_change = self.state_change.notified();
            if self.get_estimate().is_some() {
                return;
            }
            state_change.await;
        }
    }

    /// A time from which a TTL can safely count. After a sign of a suspension it waits for new samples
    /// of a quorum, and fails with `Unavailable` without them.
    pub async fn wait_for_upper_bound_us(&self) -> Result<u64> {
        self.detect_wall_clock_step();
        let generation = self.state.read().generation;
        let deadline = Instant::now() + 2 * CALL_TIMEOUT;
        loop {
            let state_change = self.state_change.notified();
            let state = *self.state.read();
            let offset_us =
                state.estimate.ok_or_else(create_unconfirmed_error)?.get_max_offset_us();
            if state.sampled_generation >= generation {
                // Three samples cannot correct the estimate if the local wall clock has stopped too.
                let later_us = state.peer_offset_us.filter(|us| *us > offset_us + TOLERANCE_US);
                return Ok(self.convert_to_time(later_us.unwrap_or(offset_us)));
            }
            timeout_at(deadline, state_change).await.map_err(|_| create_unconfirmed_error())?;
        }
    }

    /// Records that the machine may have been suspended, and starts a round of samples.
    pub fn invalidate_samples(&self) {
        self.state.write().generation += 1;
        self.sampling_request.notify_one();
    }

    /// A wall clock that gains on the monotonic clock was set, or has counted a suspension.
    fn detect_wall_clock_step(&self) {
        let (mut state, offset_us) = (self.state.write(), self.measure_wall_offset_us());
        if (offset_us - state.wall_offset_us).abs() > TOLERANCE_US {
            (state.wall_offset_us, state.generation) = (offset_us, state.generation + 1);
            self.sampling_request.notify_one();
        }
    }

    /// Whether the time is confirmed, by samples that follow the latest sign of a suspension.
    fn is_current(&self) -> bool {
        let state = *self.state.read();
        matches!(state.estimate, Some(Estimate::Confirmed { .. }))
            && state.sampled_generation == state.generation
    }

    pub(crate) fn read_clocks(&self) -> ClockReading {
        let wall_time_us = self.wall_clock.get_unix_time_us();
        ClockReading { wall_time_us, confirmed_time_us: self.get_confirmed_time_us() }
    }

    fn get_estimate(&self) -> Option<Estimate> {
        self.state.read().estimate
    }

    fn convert_to_time(&self, offset_us: i64) -> u64 {
        (self.origin.elapsed().as_micros() as u64).saturating_add_signed(offset_us)
    }

    fn convert_to_offset(&self, time_us: u64) -> i64 {
        time_us.min(MAX_TIME_US) as i64 - self.origin.elapsed().as_micros() as i64
    }

    fn measure_wall_offset_us(&self) -> i64 {
        self.convert_to_offset(self.wall_clock.get_unix_time_us())
    }

    /// Converts a `reading` that was taken between `call_time` and now.
    fn create_sample(&self, reading: ClockReading, call_time: Instant) -> Sample {
        Sample {
            wall_offset_us: self.convert_to_offset(reading.wall_time_us),
            confirmed_offset_us: reading.confirmed_time_us.map(|time| self.convert_to_offset(time)),
            round_trip_us: call_time.elapsed().as_micros() as i64,
        }
    }

    /// Updates the estimate from a round that started in `generation`. An incomplete round counts only
    /// if it yields a confirmed time, so that no commit waits for a peer that is down.
    fn record_samples(
        &self,
        samples: &[Sample],
        quorum_size: usize,
        generation: u64,
        is_round_complete: bool,
    ) {
        let mut state = self.state.write();
        if samples.len() < quorum_size || generation < state.sampled_generation {
            return;
        }
        let estimate = update_estimate(state.estimate, samples, quorum_size);
        let [old, new] =
            [state.estimate, estimate].map(|estimate| estimate?.get_confirmed_offset_us());
        if is_round_complete || new.is_some() {
            if old.zip(new).is_none_or(|(old, new)| (new - old).abs() > TOLERANCE_US) {
                state.step_time = Instant::now();
            }
            let get_offset_us = |s: &Sample| Some(s.confirmed_offset_us?.min(s.wall_offset_us));
            state.peer_offset_us = samples.iter().filter_map(get_offset_us).max();
            (state.estimate, state.sampled_generation) = (estimate, generation);
            drop(state);
            self.state_change.notify_waiters();
        }
    }
}

/// The error of a call that needs a time which this node does not have yet.
pub fn create_unconfirmed_error() -> Error {
    Error::unavailable("the clocks of three nodes have not confirmed the cluster time yet")
}
