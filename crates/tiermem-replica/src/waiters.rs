//! The callers that wait for a quorum of one replica, and the time at which they are hedged.

use std::collections::VecDeque;
use std::time::Duration;

use tiermem_consensus::MAX_WAIT_TICKS;
use tiermem_proto::Error;
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::hedge_delay::HedgeDelay;

/// Dropping it tells the caller that the outcome is unknown.
pub(crate) type Reply<T> = oneshot::Sender<Result<T, Error>>;

struct Waiter<T> {
    /// The log index of a proposal, or the ID of a read.
    position: u64,
    start_tick: u64,
    start_time: Instant,
    reply: Reply<T>,
}

/// The waiters of one kind of request, in the order of their positions.
pub(crate) struct Waiters<T> {
    queue: VecDeque<Waiter<T>>,
    hedge_delay: HedgeDelay,
    /// The latest hedge has covered the waiters up to this position.
    hedged_position: u64,
}

impl<T> Default for Waiters<T> {
    fn default() -> Self {
        Self { queue: VecDeque::new(), hedge_delay: HedgeDelay::default(), hedged_position: 0 }
    }
}

impl<T> Waiters<T> {
    pub fn add_waiter(&mut self, position: u64, start_tick: u64, reply: Reply<T>) {
        self.queue.push_back(Waiter { position, start_tick, start_time: Instant::now(), reply });
    }

    /// Removes the waiter at `position`, whose request has completed.
    pub fn take_reply(&mut self, position: u64) -> Option<Reply<T>> {
        let index = self.queue.binary_search_by_key(&position, |waiter| waiter.position).ok()?;
        let waiter = self.queue.remove(index)?;
        self.hedge_delay.record_latency(waiter.start_time.elapsed());
        Some(waiter.reply)
    }

    pub fn remove_expired(&mut self, tick: u64) {
        while self.queue.pop_front_if(|w| tick - w.start_tick > MAX_WAIT_TICKS).is_some() {}
    }

    /// Removes all waiters. Later ones may have lower positions, as after a truncation of the log.
    pub fn clear(&mut self) {
        self.queue.clear();
        self.hedged_position = 0;
    }

    pub fn get_hedge_delay(&self) -> Duration {
        self.hedge_delay.get_delay()
    }

    /// When the oldest waiter that no hedge has covered is late.
    pub fn get_hedge_time(&self) -> Option<Instant> {
        let index = self.queue.partition_point(|waiter| waiter.position <= self.hedged_position);
        Some(self.queue.get(index)?.start_time + self.get_hedge_delay())
    }

    /// Returns whether a hedge is due. If so, it counts for all current waiters.
    pub fn take_due_hedge(&mut self, now: Instant) -> bool {
        let is_due = self.get_hedge_time().is_some_and(|time| time <= now);
        if let Some(newest) = self.queue.back().filter(|_| is_due) {
            self.hedged_position = newest.position;
        }
        is_due
    }
}
