//! The cluster time: the Unix time according to the wall clocks of a quorum.
//!
//! Invariants, while at most two wall clocks are wrong:
//! - A confirmed time is correct. It advances with the monotonic clock, and stays confirmed when
//!   peers become unreachable.
//! - The upper bound of a provisional time is not behind the correct time.
//!
//! The monotonic clock can stop or jump too, without any local sign. A confirmed time is then wrong
//! until a fourth node answers. The time of one node may therefore only delay a deletion:
//! - A lifetime starts at the highest time of any peer that no quorum has refuted. Each message carries
//!   the time of its sender.
//! - A lifetime ends at a time that all nodes of a quorum have reached.

mod estimate;
mod sampling;
mod skew;
mod state;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use estimate::{Estimate, QUORUM_SIZE, Sample, TOLERANCE_US};
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};
use state::{Agreement, Round, State};
use tiermem_proto::{Error, NodeId, Result};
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
/// An older round has no successor because no quorum answers, or the monotonic clock has jumped.
const MAX_ROUND_AGE: Duration = Duration::from_secs(15);
/// A jump of the monotonic clock by more than `TOLERANCE_US` makes every round older than this.
const RECENT_ROUND_AGE: Duration = Duration::from_micros(TOLERANCE_US as u64);
/// How long a caller waits for the samples of a quorum.
const ROUND_TIMEOUT: Duration = CALL_TIMEOUT.saturating_mul(2);
/// How long commits wait for samples that end a disagreement about the time.
const AGREEMENT_TIMEOUT: Duration = Duration::from_secs(1);
/// After a forward step of the time, the commits in flight have this long to raise their TTL starts.
const EXPIRY_DELAY_AFTER_STEP: Duration = Duration::from_secs(3);
/// Keeps the sums and differences of offsets from overflowing.
const MAX_TIME_US: u64 = 1 << 62;

/// The clocks of a node, as it reports them to a peer.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct ClockReading {
    wall_time_us: u64,
    confirmed_time_us: Option<u64>,
}

/// The cluster time as one node knows it. All times are microseconds since the Unix epoch.
pub struct ClusterClock {
    wall_clock: Arc<dyn Clock>,
    /// The zero of the monotonic clock to which all offsets refer.
    origin: Instant,
    state: RwLock<State>,
    /// The time in the latest message of each peer. It does not depend on a local clock.
    message_times_us: Mutex<BTreeMap<NodeId, u64>>,
    /// A `watch` channel wakes its receivers in a random order, with which a seed of the simulation
    /// would not replay.
    state_change: Notify,
    sampling_request: Notify,
}

impl ClusterClock {
    pub(crate) fn new(wall_clock: Arc<dyn Clock>) -> Self {
        let origin = wall_clock.get_monotonic_time();
        let wall_offset_us = wall_clock.get_unix_time_us().min(MAX_TIME_US) as i64;
        let state = RwLock::new(State::new(origin, wall_offset_us));
        Self {
            wall_clock,
            origin,
            state,
            message_times_us: Mutex::default(),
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

    /// The time that no wrong wall clock has affected. A wrong monotonic clock may have.
    pub fn get_confirmed_time_us(&self) -> Option<u64> {
        Some(self.convert_to_time(self.get_estimate()?.get_confirmed_offset_us()?))
    }

    /// The confirmed time, if most nodes have agreed with it lately, after the latest sign of a
    /// suspension.
    pub fn get_verified_time_us(&self) -> Option<u64> {
        self.get_agreed_time_us(Agreement::Sufficient)
    }

    /// As [`Self::get_verified_time_us`], or a time that the clock of one more machine would verify.
    pub fn get_verifiable_time_us(&self) -> Option<u64> {
        self.get_agreed_time_us(Agreement::Partial)
    }

    fn get_agreed_time_us(&self, min_agreement: Agreement) -> Option<u64> {
        let state = *self.state.read();
        let time_us = self.convert_to_time(state.get_confirmed_offset_us()?);
        let is_verified = state.is_current()
            && state.round.peer_report_count == state.peer_report_count
            && state.agreement >= min_agreement
            && self.measure_age(state.round.start_time) <= MAX_ROUND_AGE;
        is_verified.then_some(time_us)
    }

    /// The time to which stored times may be lowered: the verified time, if it has had no step for
    /// `STABILITY_PERIOD` and no peer disagrees.
    pub fn get_stable_time_us(&self) -> Option<u64> {
        let state = *self.state.read();
        let time_us = self.get_verified_time_us()?;
        (state.is_unanimous() && self.measure_age(state.step_time) >= STABILITY_PERIOD)
            .then_some(time_us)
    }

    /// The time to store for an event, such as a backup. Unless the time of this node is verified, that
    /// of a peer which is ahead takes precedence.
    pub fn get_event_time_us(&self) -> u64 {
        self.get_verified_time_us().unwrap_or_else(|| {
            let offset_us = self.convert_to_offset(self.get_time_us());
            self.convert_to_time(self.state.read().raise_to_peers(offset_us))
        })
    }

    /// The time at which a retention ends, which all nodes of a recent round have reached. Deletions
    /// wait while there is none.
    pub fn get_deletion_time_us(&self) -> Option<u64> {
        self.compute_deletion_time_us(&self.state.read(), MAX_ROUND_AGE)
    }

    /// As [`Self::get_deletion_time_us`], with the precision that the end of a TTL needs. Unless the
    /// messages of a quorum prove the confirmed time, it waits for new samples, and fails with
    /// `Unavailable` without them.
    pub async fn wait_for_expiry_time_us(&self) -> Result<u64> {
        let mut time_us = self.get_confirmed_time_us().filter(|us| self.has_quorum_reached(*us));
        if time_us.is_none() {
            self.wait_for_round(RECENT_ROUND_AGE).await?;
            time_us = self.compute_deletion_time_us(&self.state.read(), ROUND_TIMEOUT);
        }
        time_us.ok_or_else(create_unconfirmed_error)
    }

    /// Whether the time has stepped forward so recently that commits in flight may still have to raise
    /// their TTL starts.
    pub fn has_recent_forward_step(&self) -> bool {
        let step_time = self.state.read().forward_step_time;
        step_time.is_some_and(|time| self.measure_age(time) < EXPIRY_DELAY_AFTER_STEP)
    }

    fn has_quorum_reached(&self, time_us: u64) -> bool {
        let min_time_us = time_us.saturating_sub(TOLERANCE_US as u64);
        let times_us = self.message_times_us.lock();
        1 + times_us.values().filter(|us| **us >= min_time_us).count() >= QUORUM_SIZE
    }

    fn compute_deletion_time_us(&self, state: &State, max_round_age: Duration) -> Option<u64> {
        let time_us = self.convert_to_time(state.lower_to_peers(state.get_confirmed_offset_us()?));
        (self.measure_age(state.round.start_time) <= max_round_age).then_some(time_us)
    }

    /// A time that is not behind the correct one, unless the machine has resumed since the latest
    /// messages of a quorum. It fails with `Unavailable` until a quorum has answered.
    pub fn get_upper_bound_us(&self) -> Result<u64> {
        let offset_us = self.state.read().get_upper_offset_us();
        Ok(self.convert_to_time(offset_us.ok_or_else(create_unconfirmed_error)?))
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

    /// As [`Self::resolve_upper_bound_us`], but after a local sign of a suspension it waits for new
    /// samples of a quorum, and fails with `Unavailable` without them.
    pub async fn wait_for_upper_bound_us(&self) -> Result<u64> {
        self.detect_wall_clock_step();
        self.check_estimate()?;
        let generation = self.state.read().generation;
        self.wait_until(|round| round.generation >= generation).await?;
        self.resolve_upper_bound_us().await
    }

    /// As [`Self::get_upper_bound_us`], but if the clocks of this node or a peer may have jumped, samples get
    /// `AGREEMENT_TIMEOUT` to refute that time. All calls during one disagreement share the deadline.
    pub async fn resolve_upper_bound_us(&self) -> Result<u64> {
        loop {
            let state_change = self.state_change.notified();
            let state = *self.state.read();
            let offset_us = state.get_upper_offset_us().ok_or_else(create_unconfirmed_error)?;
            let time_us = self.convert_to_time(offset_us);
            if state.get_confirmed_offset_us().is_none()
                || state.is_unanimous() && self.measure_age(state.round.start_time) <= MAX_ROUND_AGE
                || state.agreement_deadline.is_some_and(|deadline| deadline <= Instant::now())
            {
                return Ok(time_us);
            }
            let deadline = *self.state.write().agreement_deadline.get_or_insert_with(|| {
                self.sampling_request.notify_one();
                Instant::now() + AGREEMENT_TIMEOUT
            });
            if timeout_at(deadline, state_change).await.is_err() {
                return self.get_upper_bound_us();
            }
        }
    }

    /// Waits for the samples of a round that has started at most `max_age` before this call, and fails
    /// with `Unavailable` without them.
    pub async fn wait_for_round(&self, max_age: Duration) -> Result<()> {
        let call_time = self.wall_clock.get_monotonic_time();
        self.request_round(max_age);
        self.wait_until(|round| round.start_time + max_age >= call_time).await
    }

    async fn wait_until(&self, condition: impl Fn(Round) -> bool) -> Result<()> {
        let deadline = Instant::now() + ROUND_TIMEOUT;
        loop {
            let state_change = self.state_change.notified();
            if condition(self.state.read().round) {
                return Ok(());
            }
            timeout_at(deadline, state_change).await.map_err(|_| create_unconfirmed_error())?;
        }
    }

    /// Starts a round of samples if the latest one is older than `max_age`.
    fn request_round(&self, max_age: Duration) {
        if self.measure_age(self.state.read().round.start_time) > max_age {
            self.sampling_request.notify_one();
        }
    }

    /// The time for the messages of this node, which both its wall clock and its confirmed time have
    /// reached.
    pub(crate) fn get_message_time_us(&self) -> Option<u64> {
        Some(self.get_confirmed_time_us()?.min(self.wall_clock.get_unix_time_us()))
    }

    /// Raises the upper bound to the `time_us` of a message from `sender`.
    pub(crate) fn record_message_time(&self, sender: NodeId, time_us: u64) {
        self.message_times_us.lock().insert(sender, time_us);
        let offset_us = self.convert_to_offset(time_us);
        let upper_offset_us = self.state.read().get_upper_offset_us();
        if upper_offset_us.is_some_and(|upper_us| offset_us > upper_us + TOLERANCE_US) {
            let mut state = self.state.write();
            state.max_peer_offset_us = state.max_peer_offset_us.max(Some(offset_us));
            state.peer_report_count += 1;
            drop(state);
            self.sampling_request.notify_one();
        }
    }

    /// Records that the machine may have been suspended, and starts a round of samples.
    pub fn invalidate_samples(&self) {
        self.state.write().generation += 1;
        self.sampling_request.notify_one();
    }

    /// Invalidates the samples if the wall clock has stepped against the monotonic clock. It was then set,
    /// or has counted a suspension.
    pub fn detect_wall_clock_step(&self) {
        let (mut state, offset_us) = (self.state.write(), self.measure_wall_offset_us());
        if (offset_us - state.wall_offset_us).abs() > TOLERANCE_US {
            (state.wall_offset_us, state.generation) = (offset_us, state.generation + 1);
            self.sampling_request.notify_one();
        }
    }

    pub(crate) fn read_clocks(&self) -> ClockReading {
        let wall_time_us = self.wall_clock.get_unix_time_us();
        ClockReading { wall_time_us, confirmed_time_us: self.get_confirmed_time_us() }
    }

    fn get_estimate(&self) -> Option<Estimate> {
        self.state.read().estimate
    }

    fn convert_to_time(&self, offset_us: i64) -> u64 {
        (self.measure_age(self.origin).as_micros() as u64).saturating_add_signed(offset_us)
    }

    fn convert_to_offset(&self, time_us: u64) -> i64 {
        time_us.min(MAX_TIME_US) as i64 - self.measure_age(self.origin).as_micros() as i64
    }

    fn measure_age(&self, time: Instant) -> Duration {
        self.wall_clock.get_monotonic_time() - time
    }

    fn measure_wall_offset_us(&self) -> i64 {
        self.convert_to_offset(self.wall_clock.get_unix_time_us())
    }

    /// Converts a `reading` that was taken between `call_time` and now.
    fn create_sample(&self, reading: ClockReading, call_time: Instant) -> Sample {
        Sample {
            wall_offset_us: self.convert_to_offset(reading.wall_time_us),
            confirmed_offset_us: reading.confirmed_time_us.map(|time| self.convert_to_offset(time)),
            round_trip_us: self.measure_age(call_time).as_micros() as i64,
        }
    }

    fn start_round(&self) -> Round {
        let State { generation, peer_report_count, .. } = *self.state.read();
        Round { generation, peer_report_count, start_time: self.wall_clock.get_monotonic_time() }
    }

    fn record_samples(
        &self,
        samples: &[Sample],
        quorum_size: usize,
        round: Round,
        is_round_complete: bool,
    ) {
        let now = self.wall_clock.get_monotonic_time();
        if self.state.write().record_samples(samples, quorum_size, round, is_round_complete, now) {
            self.state_change.notify_waiters();
        }
    }
}

/// The error of a call that needs a time which this node does not have yet.
pub fn create_unconfirmed_error() -> Error {
    Error::unavailable("the clocks of three nodes have not confirmed the cluster time yet")
}
