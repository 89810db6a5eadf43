//! Limits the requests of one node to one archive service. See `journal/design/archive-limiter.md`.
//!
//! Invariants:
//! - The read of a client waits for no background request, and its delay slows those down.
//! - The background requests follow the measured delay and the refusals of the service. Nodes do not
//!   coordinate, so the least load on a service is one request of each node, with pauses.
//! - The connections are bounded, and all retries and hedges draw on one budget.
//!
//! [`state`] decides, and this file connects it to the clock and the callers.

mod budget;
mod delay;
mod state;
#[cfg(test)]
mod tests;
mod window;

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};

pub(super) use self::budget::ExtraAttempt;
pub(super) use self::state::{Attempt, Lane, LaneActivity, Outcome};
use self::state::{LimiterState, Ticket};
use crate::scheduler::Priority;

/// How often a waiting request checks the conditions that change with time alone.
pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(50);

tokio::task_local! {
    static SCOPE_CLASS: RequestClass;
}

/// Who waits for an archive request, from the most to the least urgent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum RequestClass {
    /// A read of a client.
    ClientRead,
    /// A small request on which others depend: a claim, a marker, a HEAD or a listing.
    Control,
    /// A promotion, or other work for which a client or a deadline waits.
    Promotion,
    /// It replaces a copy, or frees space on a full tier.
    Repair,
    /// The scan that replaces all warm copies of a node.
    Rebuild,
    /// An upload that saves cost, and its read-back.
    Upload,
    /// A check of stored packs.
    Scrub,
}

impl From<Priority> for RequestClass {
    fn from(priority: Priority) -> Self {
        match priority {
            Priority::Foreground => Self::ClientRead,
            Priority::Promotion => Self::Promotion,
            Priority::Repair | Priority::Eviction | Priority::Rebalance => Self::Repair,
            Priority::Demotion | Priority::Compaction => Self::Upload,
            Priority::Scrub => Self::Scrub,
        }
    }
}

impl RequestClass {
    /// Whether readers of this class share their GETs.
    pub(super) fn is_urgent(self) -> bool {
        self <= Self::Promotion
    }

    /// Lowers the GETs and PUTs of packs within `work` to this class.
    pub async fn run_requests<T>(self, work: impl Future<Output = T>) -> T {
        SCOPE_CLASS.scope(self, work).await
    }

    /// This class, or that of an enclosing [`Self::run_requests`] if it is less urgent.
    pub fn apply_scope(self) -> Self {
        self.max(SCOPE_CLASS.try_get().unwrap_or(self))
    }
}

type State = LimiterState<oneshot::Sender<AttemptPermit>>;

/// Clones share the state.
#[derive(Clone, Default)]
pub(super) struct Limiter(Arc<SharedState>);

#[derive(Default)]
struct SharedState {
    state: Mutex<State>,
    /// The waiter that holds it polls for all.
    polling_turn: tokio::sync::Mutex<()>,
}

/// Counts as a running attempt until it is dropped.
pub(super) struct AttemptPermit {
    limiter: Limiter,
    attempt: Attempt,
    pub start_time: Instant,
    pub outcome: Outcome,
}

impl Drop for AttemptPermit {
    fn drop(&mut self) {
        let Self { ref limiter, attempt, start_time, outcome } = *self;
        limiter.0.state.lock().end_attempt(Instant::now(), attempt, start_time, outcome);
        limiter.start_waiting_attempts();
    }
}

/// Leaves the queue when it is dropped.
struct QueueGuard<'a>(&'a Limiter, Lane, Ticket);

impl Drop for QueueGuard<'_> {
    fn drop(&mut self) {
        self.0.0.state.lock().remove_attempt(self.1, self.2);
    }
}

impl Limiter {
    fn create_permit(&self, attempt: Attempt) -> AttemptPermit {
        let (limiter, start_time) = (self.clone(), Instant::now());
        AttemptPermit { limiter, attempt, start_time, outcome: Outcome::Cancelled }
    }

    fn start_waiting_attempts(&self) {
        // A permit without a receiver is dropped, which takes the lock.
        while let Some((attempt, sender)) = self.start_next_attempt() {
            let _ = sender.send(self.create_permit(attempt));
        }
    }

    fn start_next_attempt(&self) -> Option<(Attempt, oneshot::Sender<AttemptPermit>)> {
        self.0.state.lock().start_next_attempt(Instant::now())
    }

    /// Waits until `attempt` may start. It may be cancelled.
    pub async fn admit_attempt(&self, attempt: Attempt) -> AttemptPermit {
        let (sender, receiver) = oneshot::channel();
        let ticket = self.0.state.lock().enqueue_attempt(Instant::now(), attempt, sender);
        let _guard = QueueGuard(self, attempt.lane, ticket);
        self.start_waiting_attempts();
        let poll = async {
            let _turn = self.0.polling_turn.lock().await;
            loop {
                sleep(POLL_INTERVAL).await;
                self.start_waiting_attempts();
            }
        };
        tokio::select! {
            biased;
            permit = receiver => permit.expect("only the guard drops a sender"),
            never = poll => never,
        }
    }

    pub fn try_spend_retry(&self) -> bool {
        self.0.state.lock().try_spend_retry(Instant::now())
    }

    /// See [`LimiterState::try_start_duplicate`].
    pub fn try_start_duplicate(
        &self,
        attempt: Attempt,
        start_time: Instant,
        kind: ExtraAttempt,
    ) -> Option<AttemptPermit> {
        let is_started =
            self.0.state.lock().try_start_duplicate(Instant::now(), attempt, start_time, kind);
        is_started.then(|| self.create_permit(attempt))
    }

    /// Records a completed GET of one byte, which stands for the reads of the clients of other nodes.
    pub fn record_probe(&self, start_time: Instant) {
        let (lane, class) = (Lane::ClientRead, RequestClass::ClientRead);
        let attempt = Attempt { lane, class, bytes: 1, jitter: 1.0 };
        self.0.state.lock().record_latency(Instant::now(), attempt, start_time, Duration::ZERO);
    }

    pub fn record_timeout(&self, lane: Lane) {
        self.0.state.lock().record_timeout(lane);
    }

    pub fn get_activity(&self, lane: Lane) -> LaneActivity {
        self.0.state.lock().get_activity(lane)
    }

    /// The latest answer of the service to any request.
    pub fn get_answer_time(&self) -> Option<Instant> {
        self.0.state.lock().get_answer_time()
    }

    pub fn accepts_hedge(&self) -> bool {
        self.0.state.lock().accepts_hedge(Instant::now())
    }

    pub fn has_stalled_writes(&self) -> bool {
        self.0.state.lock().has_stalled_writes(Instant::now())
    }

    pub fn has_waiting_upload(&self) -> bool {
        self.0.state.lock().has_waiting_upload()
    }
}
