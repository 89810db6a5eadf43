//! Decides which requests to one service may start. It reads no clock and does no I/O.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;

use super::RequestClass;
use super::budget::{ExtraAttempt, RetryBudget};
use super::delay::{Baseline, DelaySignal, QueueDetector};
use super::window::{REQUEST_COST, Window};
use crate::pack::retry::{MIN_STALL_DELAY, PROGRESS_TIMEOUT};

/// A request passes those of the next higher class that arrive this much later, so no class starves.
const CLASS_PENALTY: Duration = Duration::from_secs(2);
/// This many requests of [`RequestClass::Promotion`] run whatever the window is.
const MIN_PROMOTION_COUNT: usize = 4;
/// A lane whose requests have had no answer for this long is stalled.
const STALL_DURATION: Duration = Duration::from_secs(2);
/// The connections of a stalled lane. Further ones would only add to the work at the end of the stall.
const MAX_STALLED_COUNT: usize = 16;
/// One slow read ends the hedges until a fast one, or for this long. With many nodes and services, a limiter
/// sees too few reads to wait for a proof of congestion.
const SLOW_READ_TTL: Duration = Duration::from_secs(30);
/// The first interval between the duplicates that test a service without timely answers. It doubles.
const INITIAL_PROBE_INTERVAL: Duration = Duration::from_secs(1);

/// The requests that share a queue and a limit of connections. A stall of one lane blocks no other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::pack) enum Lane {
    ClientRead,
    Control,
    BackgroundRead,
    BackgroundWrite,
}

impl Lane {
    const ALL: [Self; 4] =
        [Self::ClientRead, Self::Control, Self::BackgroundRead, Self::BackgroundWrite];

    pub const fn get_max_connections(self) -> usize {
        match self {
            // Scattered files of 167 kB need up to 833 GETs a second for 139 MB/s, and each takes over 100 ms.
            Self::ClientRead | Self::BackgroundRead => 128,
            Self::Control => 64,
            Self::BackgroundWrite => 32,
        }
    }

    pub fn is_background(self) -> bool {
        matches!(self, Self::BackgroundRead | Self::BackgroundWrite)
    }
}

/// One attempt of a request.
#[derive(Clone, Copy, Debug)]
pub(in crate::pack) struct Attempt {
    pub lane: Lane,
    pub class: RequestClass,
    /// The length of the body of the request or of its response.
    pub bytes: u64,
    /// From 0.5 to 1.5. It keeps the pauses of different nodes from ending together.
    pub jitter: f64,
}

impl Attempt {
    fn get_cost(&self) -> u64 {
        self.bytes + REQUEST_COST
    }
}

/// How an attempt has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::pack) enum Outcome {
    /// It has transferred its bytes, and has spent `local_wait` on the node.
    Completed {
        local_wait: Duration,
    },
    /// The service has answered without the bytes, for example that the object is absent.
    Answered,
    /// The service has asked for a lower rate.
    Throttled,
    Failed,
    Cancelled,
}

/// The position of a waiting attempt.
pub(super) type Ticket = (Instant, u64);

/// What a request needs to know about the others in its lane.
#[derive(Clone, Copy, Default)]
pub(in crate::pack) struct LaneActivity {
    pub answer_time: Option<Instant>,
    /// An attempt has failed since then.
    pub is_failing: bool,
}

struct LaneState<W> {
    queue: BTreeMap<Ticket, (Attempt, W)>,
    running_count: usize,
    activity: LaneActivity,
    /// The latest answer, or the later start of an attempt while none was running.
    wait_start_time: Option<Instant>,
    /// The latest start of an attempt that has been answered.
    answered_start_time: Option<Instant>,
    /// The time of the latest duplicate since an answer within [`MIN_STALL_DELAY`], and the interval until
    /// the next.
    probe: Option<(Instant, Duration)>,
    detector: QueueDetector,
    /// `None` unless the lane is for background requests.
    window: Option<Window>,
}

impl<W> LaneState<W> {
    fn new(lane: Lane) -> Self {
        Self {
            queue: BTreeMap::new(),
            running_count: 0,
            activity: LaneActivity::default(),
            wait_start_time: None,
            answered_start_time: None,
            probe: None,
            detector: QueueDetector::default(),
            window: lane.is_background().then(Window::default),
        }
    }

    /// The time for which the running attempts have had no answer.
    fn get_stall_duration(&self, now: Instant) -> Duration {
        let start_time = self.wait_start_time.filter(|_| self.running_count > 0);
        start_time.map_or(Duration::ZERO, |time| now - time)
    }

    fn has_connection(&self, now: Instant, lane: Lane) -> bool {
        let is_stalled = self.get_stall_duration(now) >= STALL_DURATION;
        self.running_count < if is_stalled { MAX_STALLED_COUNT } else { lane.get_max_connections() }
    }

    fn start_attempt(&mut self, now: Instant, attempt: Attempt) {
        if self.running_count == 0 {
            self.wait_start_time = Some(now);
        }
        self.running_count += 1;
        self.window.iter_mut().for_each(|window| window.start_request(now, attempt.get_cost()));
    }
}

/// The state of the limiter of one service. `W` identifies the caller of a waiting attempt.
pub(super) struct LimiterState<W> {
    lanes: [LaneState<W>; Lane::ALL.len()],
    read_baseline: Baseline,
    write_baseline: Baseline,
    budget: RetryBudget,
    ticket_count: u64,
    /// The time and the signal of the latest read of a client or latency probe.
    client_signal: Option<(Instant, DelaySignal)>,
}

impl<W> Default for LimiterState<W> {
    fn default() -> Self {
        Self {
            lanes: Lane::ALL.map(LaneState::new),
            read_baseline: Baseline::default(),
            write_baseline: Baseline::default(),
            budget: RetryBudget::default(),
            ticket_count: 0,
            client_signal: None,
        }
    }
}

impl<W> LimiterState<W> {
    pub fn enqueue_attempt(&mut self, now: Instant, attempt: Attempt, waiter: W) -> Ticket {
        self.ticket_count += 1;
        let ticket = (now + CLASS_PENALTY * attempt.class as u32, self.ticket_count);
        self.lanes[attempt.lane as usize].queue.insert(ticket, (attempt, waiter));
        ticket
    }

    /// Has no effect if the attempt has started.
    pub fn remove_attempt(&mut self, lane: Lane, ticket: Ticket) {
        self.lanes[lane as usize].queue.remove(&ticket);
    }

    /// Starts and returns the next waiting attempt that may run. Call it after each event, and
    /// periodically while attempts wait.
    pub fn start_next_attempt(&mut self, now: Instant) -> Option<(Attempt, W)> {
        let has_waiting_client = !self.lanes[Lane::ClientRead as usize].queue.is_empty();
        Lane::ALL.into_iter().find_map(|lane| {
            let state = &mut self.lanes[lane as usize];
            if !state.has_connection(now, lane) {
                return None;
            }
            let is_open = state.window.as_ref().is_none_or(|window| {
                window.is_open(now) && !(has_waiting_client && state.running_count > 0)
            });
            if !is_open && state.running_count >= MIN_PROMOTION_COUNT {
                return None;
            }
            let (ticket, _) = (state.queue.iter())
                .find(|(_, (attempt, _))| is_open || attempt.class == RequestClass::Promotion)?;
            let (attempt, waiter) = state.queue.remove(&{ *ticket })?;
            state.start_attempt(now, attempt);
            Some((attempt, waiter))
        })
    }

    /// Takes one retry after a failure from the budget, if it has one.
    pub fn try_spend_retry(&mut self, now: Instant) -> bool {
        self.budget.try_spend(now, ExtraAttempt::Retry)
    }

    /// Starts `attempt` beside a late one of `start_time`, unless it would add to a queue at the service.
    /// It does not wait for the window, which the late attempt may fill.
    pub fn try_start_duplicate(
        &mut self,
        now: Instant,
        attempt: Attempt,
        start_time: Instant,
        kind: ExtraAttempt,
    ) -> bool {
        let is_hedge_useful = self.accepts_hedge(now);
        let state = &mut self.lanes[attempt.lane as usize];
        // The answer to a later attempt shows that only the connection of this one is at fault.
        let is_overtaken = state.answered_start_time.is_some_and(|time| time > start_time);
        let is_useful = match kind {
            ExtraAttempt::Hedge => is_hedge_useful,
            ExtraAttempt::Retry => {
                is_overtaken || state.probe.is_none_or(|(time, interval)| now >= time + interval)
            }
        };
        if !is_useful
            || state.running_count >= attempt.lane.get_max_connections()
            || !self.budget.try_spend(now, kind)
        {
            return false;
        }
        if kind == ExtraAttempt::Retry && !is_overtaken {
            let interval = state.probe.map_or(INITIAL_PROBE_INTERVAL, |(_, interval)| 2 * interval);
            state.probe = Some((now, interval.min(2 * PROGRESS_TIMEOUT)));
        }
        state.start_attempt(now, attempt);
        true
    }

    /// Ends an `attempt` that has run since `start_time`.
    pub fn end_attempt(
        &mut self,
        now: Instant,
        attempt: Attempt,
        start_time: Instant,
        outcome: Outcome,
    ) {
        let state = &mut self.lanes[attempt.lane as usize];
        match outcome {
            Outcome::Completed { .. } | Outcome::Answered => {
                state.activity = LaneActivity { answer_time: Some(now), is_failing: false };
                state.wait_start_time = Some(now);
                // A late answer shows a queue at the service, which duplicates would lengthen.
                state.probe.take_if(|_| now - start_time < MIN_STALL_DELAY);
                state.answered_start_time = state.answered_start_time.max(Some(start_time));
                state.window.iter_mut().for_each(|window| window.record_answer(now));
                self.budget.record_answer();
            }
            Outcome::Throttled | Outcome::Failed => state.activity.is_failing = true,
            Outcome::Cancelled => {}
        }
        match (outcome, attempt.lane) {
            (_, Lane::Control) => {}
            (Outcome::Completed { local_wait }, _) => {
                self.record_latency(now, attempt, start_time, local_wait);
            }
            (Outcome::Throttled, lane) => {
                let lane = if lane == Lane::ClientRead { Lane::BackgroundRead } else { lane };
                let window = &mut self.lanes[lane as usize].window;
                window.iter_mut().for_each(|window| window.record_refusal(now, start_time));
            }
            _ => {}
        }
        let state = &mut self.lanes[attempt.lane as usize];
        state.running_count -= 1;
        if let Some(window) = &mut state.window {
            window.end_request(now, attempt.get_cost(), attempt.jitter);
        }
    }

    /// Records the latency of a completed `attempt`. That of a client's read steers both windows.
    pub fn record_latency(
        &mut self,
        now: Instant,
        attempt: Attempt,
        start_time: Instant,
        local_wait: Duration,
    ) {
        let baseline = match attempt.lane {
            Lane::BackgroundWrite => &mut self.write_baseline,
            _ => &mut self.read_baseline,
        };
        // The socket also sends during a local wait, so the difference is only a lower bound.
        baseline.record_latency(now, now - start_time, attempt.bytes);
        let latency = (now - start_time).saturating_sub(local_wait);
        let delay = baseline.compute_relative_delay(latency, attempt.bytes);
        let state = &mut self.lanes[attempt.lane as usize];
        let signal = state.detector.classify_delay(now, start_time, delay);
        let Some(window) = &mut state.window else {
            self.client_signal = Some((now, signal));
            let windows = self.lanes.iter_mut().filter_map(|state| state.window.as_mut());
            return windows.for_each(|window| window.record_delay(now, start_time, signal));
        };
        window.record_delay(now, start_time, signal);
        let are_clients_delayed = self.client_signal.is_some_and(|(time, signal)| {
            matches!(signal, DelaySignal::Congested(_)) && now - time < PROGRESS_TIMEOUT
        });
        if let DelaySignal::Tolerable(delay) = signal
            && !are_clients_delayed
        {
            window.increase_size(now, attempt.get_cost(), delay);
        }
    }

    /// Records that a request of `lane` has given up its running attempts.
    pub fn record_timeout(&mut self, lane: Lane) {
        self.lanes[lane as usize].activity.is_failing = true;
    }

    pub fn get_activity(&self, lane: Lane) -> LaneActivity {
        self.lanes[lane as usize].activity
    }

    pub fn get_answer_time(&self) -> Option<Instant> {
        self.lanes.iter().filter_map(|state| state.activity.answer_time).max()
    }

    /// Whether a further read of a client would probably be answered without a delay.
    pub fn accepts_hedge(&self, now: Instant) -> bool {
        let state = &self.lanes[Lane::ClientRead as usize];
        state.queue.is_empty()
            && state.get_stall_duration(now) < STALL_DURATION
            && self.client_signal.is_none_or(|(time, signal)| {
                matches!(signal, DelaySignal::Tolerable(_)) || now - time >= SLOW_READ_TTL
            })
    }

    /// Whether the service has stopped answering the running writes, or refuses them.
    pub fn has_stalled_writes(&self, now: Instant) -> bool {
        let state = &self.lanes[Lane::BackgroundWrite as usize];
        let is_refusing = state.window.as_ref().is_some_and(|window| window.is_refusing(now));
        is_refusing || state.get_stall_duration(now) >= STALL_DURATION
    }

    pub fn has_waiting_upload(&self) -> bool {
        let mut attempts = self.lanes[Lane::BackgroundWrite as usize].queue.values();
        attempts.any(|(attempt, _)| attempt.class >= RequestClass::Upload)
    }
}
