//! The cluster time: an interval of Unix time that follows from the clocks of a quorum.
//!
//! A round of samples yields the interval from the third highest to the third lowest clock. While at
//! most two machines have wrong wall clocks or monotonic clocks, it contains the correct time. Data is
//! hidden or deleted by the start of the interval, and a lifetime starts at its end.
//!
//! Between rounds, the interval advances with the local monotonic clock. That clock can stop or jump
//! without any local sign, so each use of the time has its own method:
//!
//! | Use | Method |
//! |---|---|
//! | Start a lifetime, or lower a stored time | [`ClusterClock::sample_bounds`] |
//! | End a lifetime on time | [`ClusterClock::fetch_recent_bounds`] |
//! | End a lifetime some seconds late, without a request | [`ClusterClock::get_last_bounds`] |
//! | Store the time of a document | [`ClusterClock::fetch_write_time`] |
//! | Schedule work, or decide what can be undone | [`ClusterClock::estimate_bounds`] |

mod estimate;
mod monotonic_epoch;
mod sampling;
mod skew;
mod state;

use std::sync::Arc;
use std::time::Duration;

use estimate::{OffsetRange, Sample, TOLERANCE_US};
use monotonic_epoch::MonotonicEpoch;
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};
use state::{Round, State};
use tiermem_proto::codec::Extension;
use tiermem_proto::{BootId, DisputedTime, Error, MonotonicTime, NodeId, Result, TimeBounds};
use tiermem_transport::CALL_TIMEOUT;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

use crate::environment::Clock;

pub use sampling::{ConvertMonotonicTimes, ReadClocks, start_clock_sampling};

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
/// A caller that waits for samples requests another round after this time, in case the first has failed.
const ROUND_RETRY_INTERVAL: Duration = Duration::from_millis(250);
/// Keeps the sums and differences of offsets from overflowing.
const MAX_TIME_US: u64 = 1 << 62;

/// The clocks of a node, as it reports them to a peer.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ClockReading {
    wall_time_us: u64,
    confirmed_time_us: Option<u64>,
    extension: Extension<ReadingExtension>,
}

/// What resolves a dispute. A node of cluster version 6 reports the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
struct ReadingExtension {
    monotonic_time: Option<MonotonicTime>,
    /// As in [`State`].
    last_undisputed_time_us: u64,
}

/// The time for a document.
pub enum WriteTime {
    /// The machines agree on this Unix time.
    Agreed(u64),
    /// The time must be corrected after the dispute.
    Disputed {
        /// The times of the machines.
        time: DisputedTime,
        /// Whether more machines have `time.time_us` than any other time.
        has_plurality: bool,
    },
}

impl WriteTime {
    /// The time for a document that cannot be corrected later. Fails with `Unavailable` if no time has
    /// more machines than every other.
    pub fn require_plurality(&self) -> Result<u64> {
        match self {
            Self::Agreed(time_us)
            | Self::Disputed { time: DisputedTime { time_us, .. }, has_plurality: true } => {
                Ok(*time_us)
            }
            Self::Disputed { .. } => Err(Error::unavailable(
                "the clocks of the reachable nodes disagree about the time; synchronize them, or \
                 start the nodes that are down",
            )),
        }
    }
}

/// The cluster time as one node knows it.
pub struct ClusterClock {
    wall_clock: Arc<dyn Clock>,
    /// The zero of the monotonic clock to which all offsets refer.
    origin: Instant,
    state: RwLock<State>,
    /// The samples of `State::round`, if they are disputed. This lock is taken after `state`.
    disputed_samples: Mutex<Vec<Sample>>,
    monotonic_epoch: Mutex<MonotonicEpoch>,
    /// A `watch` channel wakes its receivers in a random order, with which a seed of the simulation
    /// would not replay.
    state_change: Notify,
    sampling_request: Notify,
}

impl ClusterClock {
    pub(crate) fn new(wall_clock: Arc<dyn Clock>, boot: BootId) -> Self {
        let origin = wall_clock.get_monotonic_time();
        let wall_offset_us = wall_clock.get_unix_time_us().min(MAX_TIME_US) as i64;
        let state = RwLock::new(State::new(origin, wall_offset_us));
        Self {
            wall_clock,
            origin,
            state,
            disputed_samples: Mutex::default(),
            monotonic_epoch: Mutex::new(MonotonicEpoch::new(boot)),
            state_change: Notify::new(),
            sampling_request: Notify::new(),
        }
    }

    /// Returns the bounds of a round that starts after this call, or `Unavailable` if no quorum answers.
    /// `latest_us` is not before the time of the call, even if this machine has just been paused.
    pub async fn sample_bounds(&self) -> Result<TimeBounds> {
        let round_number = self.state.read().next_round_number;
        self.compute_bounds(&self.wait_for_round(round_number).await?)
    }

    /// As [`Self::sample_bounds`], but it reuses a round that is under 1 s old. `latest_us` is then in
    /// the past if this machine has been paused since the latest messages of a quorum.
    pub async fn fetch_recent_bounds(&self) -> Result<TimeBounds> {
        self.detect_wall_clock_step();
        let state = *self.state.read();
        if state.has_valid_round() && self.measure_age(state.round.start_time) < RECENT_ROUND_AGE {
            return self.compute_bounds(&state);
        }
        self.sample_bounds().await
    }

    /// Returns the time of the machines of a round under 1 s old, or `Unavailable` if no quorum answers.
    /// Fewer machines can all have the same wrong time, and cannot complete a commit either.
    pub async fn fetch_write_time(&self) -> Result<WriteTime> {
        self.fetch_recent_bounds().await?;
        let state = self.state.read();
        if let Some(offset_us) = state.agreed_offset_us.filter(|_| !state.has_dispute()) {
            return Ok(WriteTime::Agreed(self.convert_to_time(offset_us)));
        }
        let samples = self.disputed_samples.lock();
        let local_offset_us = samples.first().map(Sample::get_offset_us);
        let offset_us =
            state.agreed_offset_us.or(local_offset_us).ok_or_else(create_unconfirmed_error)?;
        let corrections_us =
            samples.iter().map(|sample| (sample.node, sample.get_offset_us() - offset_us));
        let now_us = self.convert_to_time(0);
        let monotonic_times = samples.iter().filter_map(|sample| {
            let (epoch, offset_us) = sample.monotonic_offset_us?;
            Some((sample.node, MonotonicTime { epoch, time_us: now_us as i64 + offset_us }))
        });
        let time = DisputedTime::new(
            now_us.saturating_add_signed(offset_us),
            corrections_us,
            monotonic_times.collect(),
            samples.iter().map(|sample| sample.last_undisputed_time_us).fold(0, u64::max),
        );
        Ok(WriteTime::Disputed { time, has_plurality: state.agreed_offset_us.is_some() })
    }

    /// Converts monotonic times that this node has reported to Unix times. A result is `None` for a time
    /// of an earlier epoch. Fails with `Unavailable` while the clocks disagree.
    async fn convert_monotonic_times(&self, times: &[MonotonicTime]) -> Result<Vec<Option<u64>>> {
        self.fetch_recent_bounds().await?;
        let offset_us = self.state.read().get_confirmed_offset_us();
        let offset_us =
            offset_us.filter(|_| self.is_undisputed()).ok_or_else(create_unconfirmed_error)?;
        let epoch = self.read_monotonic_time().epoch;
        let convert_time = |time: &MonotonicTime| {
            let time_us = time.time_us.checked_add(offset_us).filter(|_| time.epoch == epoch)?;
            u64::try_from(time_us).ok()
        };
        Ok(times.iter().map(convert_time).collect())
    }

    /// Returns the bounds of the latest round, or `Unavailable` before the first one. `earliest_us` stops
    /// 1 s after the start of that round, so it is up to 10 s behind on an idle node.
    pub fn get_last_bounds(&self) -> Result<TimeBounds> {
        self.compute_bounds(&self.state.read())
    }

    /// Returns the bounds that hold if the local monotonic clock is correct, or `Unavailable` before the
    /// first round. They are a single time while the clocks agree. The message of a peer that is ahead
    /// raises `latest_us`, so it includes each pause that precedes the latest messages of a quorum.
    pub fn estimate_bounds(&self) -> Result<TimeBounds> {
        let range = self.state.read().estimate_range();
        Ok(self.convert_to_bounds(range.ok_or_else(create_unconfirmed_error)?))
    }

    /// Whether a quorum of clocks has agreed since the start of this process.
    pub fn is_confirmed(&self) -> bool {
        self.state.read().get_confirmed_offset_us().is_some()
    }

    /// Whether the time is confirmed, and a quorum has answered within `MAX_ROUND_AGE`, after the latest
    /// sign of a pause.
    pub fn is_current(&self) -> bool {
        let state = self.state.read();
        state.get_confirmed_offset_us().is_some()
            && state.has_valid_round()
            && self.measure_age(state.round.start_time) <= MAX_ROUND_AGE
    }

    /// Whether the time is current, and the clocks of a quorum agree on it.
    pub fn is_undisputed(&self) -> bool {
        self.is_current() && self.state.read().is_undisputed()
    }

    /// Whether stored times may be lowered: the time is undisputed, and has had no step for
    /// `STABILITY_PERIOD`.
    pub fn is_stable(&self) -> bool {
        self.is_undisputed() && self.measure_age(self.state.read().step_time) >= STABILITY_PERIOD
    }

    /// Fails with `Unavailable` until a quorum has answered.
    pub fn check_estimate(&self) -> Result<()> {
        self.state.read().estimate.map(drop).ok_or_else(create_unconfirmed_error)
    }

    /// Waits until a quorum has answered.
    pub async fn wait_for_estimate(&self) {
        loop {
            let state_change = self.state_change.notified();
            if self.check_estimate().is_ok() {
                return;
            }
            state_change.await;
        }
    }

    async fn wait_for_round(&self, min_round_number: u64) -> Result<State> {
        let deadline = Instant::now() + ROUND_TIMEOUT;
        loop {
            let state_change = self.state_change.notified();
            let state = *self.state.read();
            if state.round.number >= min_round_number {
                return Ok(state);
            } else if Instant::now() >= deadline {
                return Err(create_unconfirmed_error());
            }
            // All callers that arrive during one round share the next one.
            if state.round.number + 1 == state.next_round_number {
                self.sampling_request.notify_one();
            }
            if timeout(ROUND_RETRY_INTERVAL, state_change).await.is_err() {
                self.sampling_request.notify_one();
            }
        }
    }

    fn compute_bounds(&self, state: &State) -> Result<TimeBounds> {
        let estimate = state.estimate.ok_or_else(create_unconfirmed_error)?;
        let mut bounds = self.convert_to_bounds(estimate.bounds);
        // A jump of the monotonic clock looks like the age of the round.
        let excess_age = self.measure_age(state.round.start_time).saturating_sub(RECENT_ROUND_AGE);
        bounds.earliest_us = bounds.earliest_us.saturating_sub(excess_age.as_micros() as u64);
        Ok(bounds)
    }

    /// The time of this node, which is within the bounds. It is the local wall clock until a quorum has answered.
    pub(crate) fn estimate_time_us(&self) -> u64 {
        let offset_us = self.state.read().get_confirmed_offset_us();
        offset_us.map_or_else(|| self.get_median_time_us(), |us| self.convert_to_time(us))
    }

    /// The time that most nodes of the latest round have.
    pub(crate) fn get_median_time_us(&self) -> u64 {
        match self.state.read().estimate {
            Some(estimate) => self.convert_to_time(estimate.median_offset_us),
            None => self.wall_clock.get_unix_time_us(),
        }
    }

    /// The time for the messages of this node, which both its wall clock and its confirmed time have
    /// reached.
    pub(crate) fn get_message_time_us(&self) -> Option<u64> {
        let offset_us = self.state.read().get_confirmed_offset_us()?;
        Some(self.convert_to_time(offset_us).min(self.wall_clock.get_unix_time_us()))
    }

    /// Starts a round if the `time_us` of a message is ahead, because this machine may have been paused.
    pub(crate) fn record_message_time(&self, time_us: u64) {
        let offset_us = self.convert_to_offset(time_us);
        let range = self.state.read().estimate_range();
        if range.is_some_and(|range| offset_us > range.max_us + TOLERANCE_US) {
            let mut state = self.state.write();
            state.message_offset_us = state.message_offset_us.max(Some(offset_us));
            state.invalidate_rounds();
            self.sampling_request.notify_one();
        }
    }

    /// Records that the machine may have been suspended, and starts a round of samples.
    pub fn invalidate_samples(&self) {
        self.state.write().invalidate_rounds();
        self.sampling_request.notify_one();
    }

    /// Invalidates the samples if the wall clock has stepped against the monotonic clock. It was then set,
    /// or has counted a suspension.
    pub fn detect_wall_clock_step(&self) {
        let (mut state, offset_us) = (self.state.write(), self.measure_wall_offset_us());
        if (offset_us - state.wall_offset_us).abs() > TOLERANCE_US {
            state.wall_offset_us = offset_us;
            state.invalidate_rounds();
            self.sampling_request.notify_one();
        }
    }

    fn read_clocks(&self) -> ClockReading {
        let state = *self.state.read();
        ClockReading {
            wall_time_us: self.wall_clock.get_unix_time_us(),
            confirmed_time_us: state.get_confirmed_offset_us().map(|us| self.convert_to_time(us)),
            extension: Extension(ReadingExtension {
                monotonic_time: Some(self.read_monotonic_time()),
                last_undisputed_time_us: state.last_undisputed_time_us,
            }),
        }
    }

    fn read_monotonic_time(&self) -> MonotonicTime {
        // The clock is read under the lock, because a reordered reading would start a new epoch.
        let mut epoch = self.monotonic_epoch.lock();
        epoch.record_reading(self.convert_to_time(0) as i64)
    }

    fn convert_to_bounds(&self, range: OffsetRange) -> TimeBounds {
        let monotonic_time_us = self.convert_to_time(0);
        TimeBounds {
            earliest_us: monotonic_time_us.saturating_add_signed(range.min_us),
            latest_us: monotonic_time_us.saturating_add_signed(range.max_us),
        }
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
    fn create_sample(&self, node: NodeId, reading: ClockReading, call_time: Instant) -> Sample {
        Sample {
            node,
            wall_offset_us: self.convert_to_offset(reading.wall_time_us),
            confirmed_offset_us: reading.confirmed_time_us.map(|time| self.convert_to_offset(time)),
            monotonic_offset_us: (reading.extension.monotonic_time)
                .map(|time| (time.epoch, self.convert_to_offset(time.time_us as u64))),
            last_undisputed_time_us: reading.extension.last_undisputed_time_us.min(MAX_TIME_US),
            round_trip_us: self.measure_age(call_time).as_micros() as i64,
        }
    }

    fn start_round(&self) -> Round {
        let mut state = self.state.write();
        let number = state.next_round_number;
        state.next_round_number += 1;
        Round { number, start_time: self.wall_clock.get_monotonic_time() }
    }

    /// Returns whether callers need no further samples of `round`.
    fn record_samples(
        &self,
        samples: &[Sample],
        quorum_size: usize,
        round: Round,
        is_round_complete: bool,
    ) -> bool {
        let now = self.wall_clock.get_monotonic_time();
        let mut state = self.state.write();
        let is_sufficient =
            state.record_samples(samples, quorum_size, round, is_round_complete, now);
        if is_sufficient && state.round.number == round.number && state.has_dispute() {
            samples.clone_into(&mut self.disputed_samples.lock());
        }
        if state.round.number == round.number
            && let Some(estimate) = state.estimate.filter(|_| state.is_undisputed())
        {
            // The earlier reading is not after those of the samples, even if the clock has jumped.
            let start_us = (round.start_time.min(now) - self.origin).as_micros() as u64;
            state.last_undisputed_time_us = start_us.saturating_add_signed(estimate.bounds.min_us);
        }
        drop(state);
        if is_sufficient {
            self.state_change.notify_waiters();
        }
        is_sufficient
    }
}

/// The error of a call that needs a time which this node does not have yet.
pub fn create_unconfirmed_error() -> Error {
    Error::unavailable("the clocks of three nodes have not confirmed the cluster time yet")
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    const START_US: u64 = 1_800_000_000_000_000;

    struct ManualClock {
        origin: Instant,
        elapsed_time: Mutex<Duration>,
    }

    impl Clock for ManualClock {
        fn get_unix_time_us(&self) -> u64 {
            START_US + self.elapsed_time.lock().as_micros() as u64
        }

        fn get_monotonic_time(&self) -> Instant {
            self.origin + *self.elapsed_time.lock()
        }
    }

    /// Completes a round with a quorum of one node, and converts `times`.
    fn convert_times(clock: &ClusterClock, times: &[MonotonicTime]) -> Vec<Option<u64>> {
        let round = clock.start_round();
        let sample = clock.create_sample(NodeId(1), clock.read_clocks(), round.start_time);
        assert!(clock.record_samples(&[sample], 1, round, true));
        clock.convert_monotonic_times(times).now_or_never().unwrap().unwrap()
    }

    #[test]
    fn conversion_rejects_a_time_of_another_epoch() {
        let machine =
            Arc::new(ManualClock { origin: Instant::now(), elapsed_time: Mutex::default() });
        let clock = ClusterClock::new(machine.clone(), BootId([1; 16]));
        let first_time = clock.read_monotonic_time();
        *machine.elapsed_time.lock() = Duration::from_secs(10);
        assert_eq!(convert_times(&clock, &[first_time]), [Some(START_US)], "without a jump");

        *machine.elapsed_time.lock() = Duration::from_secs(900);
        let times = [first_time, clock.read_monotonic_time()];
        let expected = [None, Some(START_US + 900_000_000)];
        assert_eq!(convert_times(&clock, &times), expected, "after a jump");

        let restarted_clock = ClusterClock::new(machine, BootId([2; 16]));
        assert_eq!(convert_times(&restarted_clock, &times), [None, None], "after a restart");
    }
}
