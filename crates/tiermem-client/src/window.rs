//! Limits the small calls that one client has in flight at one node. Further calls wait in the
//! client, where they cost the node nothing.
//!
//! A refusal costs the node the transfer of the request, so each one lowers the limit by one. It
//! rises by one after as many answers as it allows, which moves the limits of all clients toward
//! an equal share. See journal/design/overload.md.
//!
//! Invariant: a call waits only while the limit is reached.

use std::collections::VecDeque;
use std::sync::Arc;

use tokio::sync::oneshot;

use crate::locks::Mutex;

/// Half of what a node admits, and enough to saturate it.
pub(crate) const MAX_LIMIT: usize = 256;
/// The order in which the queues get free permits. A commit usually completes work that a read has
/// begun, so commits get most. Neither queue starves.
const SCHEDULE: [CallKind; 3] = [CallKind::Commit, CallKind::Commit, CallKind::Read];

/// Each kind has its own queue.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum CallKind {
    Commit,
    Read,
}

#[derive(Clone)]
pub(crate) struct Window(Arc<Mutex<WindowState>>);

struct WindowState {
    limit: usize,
    in_flight_count: usize,
    /// The answers since the limit last rose.
    answer_count: usize,
    /// By [`CallKind`].
    queues: [VecDeque<oneshot::Sender<WindowPermit>>; 2],
    schedule_index: usize,
}

/// The right to have one call in flight, until it is dropped.
pub(crate) struct WindowPermit(Window);

impl Default for Window {
    fn default() -> Self {
        Self(Arc::new(Mutex::new(WindowState {
            limit: MAX_LIMIT,
            in_flight_count: 0,
            answer_count: 0,
            queues: Default::default(),
            schedule_index: 0,
        })))
    }
}

impl Window {
    /// Returns a permit, or else the receiver of one. Dropping the receiver cancels the request.
    pub fn request_permit(
        &self,
        kind: CallKind,
    ) -> Result<WindowPermit, oneshot::Receiver<WindowPermit>> {
        let mut state = self.0.lock();
        if state.in_flight_count < state.limit {
            state.in_flight_count += 1;
            return Ok(WindowPermit(self.clone()));
        }
        let (sender, receiver) = oneshot::channel();
        state.queues[kind as usize].push_back(sender);
        Err(receiver)
    }

    pub fn get_limit(&self) -> usize {
        self.0.lock().limit
    }
}

impl WindowState {
    /// Removes the next waiting call and counts it as in flight, if the limit allows that.
    fn admit_waiter(&mut self) -> Option<oneshot::Sender<WindowPermit>> {
        while self.in_flight_count < self.limit && self.queues.iter().any(|q| !q.is_empty()) {
            let queue = &mut self.queues[SCHEDULE[self.schedule_index] as usize];
            self.schedule_index = (self.schedule_index + 1) % SCHEDULE.len();
            let waiter = std::iter::from_fn(|| queue.pop_front()).find(|call| !call.is_closed());
            if waiter.is_some() {
                self.in_flight_count += 1;
                return waiter;
            }
        }
        None
    }
}

impl WindowPermit {
    /// Ends a call that the node has shed.
    pub fn record_refusal(self) {
        let mut state = self.0.0.lock();
        state.limit = (state.limit - 1).max(1);
    }

    /// Ends a call that the node has served.
    pub fn record_answer(self) {
        let mut state = self.0.0.lock();
        state.answer_count += 1;
        if state.answer_count >= state.limit {
            state.answer_count = 0;
            state.limit = (state.limit + 1).min(MAX_LIMIT);
        }
    }
}

impl Drop for WindowPermit {
    fn drop(&mut self) {
        let waiters: Vec<_> = {
            let mut state = self.0.0.lock();
            state.in_flight_count -= 1;
            std::iter::from_fn(|| state.admit_waiter()).collect()
        };
        // Outside the lock, because a permit whose receiver has just been dropped is dropped here.
        for waiter in waiters {
            let _ = waiter.send(Self(self.0.clone()));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::CallKind::{Commit, Read};
    use super::*;

    fn acquire_all(window: &Window) -> Vec<WindowPermit> {
        std::iter::from_fn(|| window.request_permit(Read).ok()).collect()
    }

    fn create_window_of_one() -> Window {
        let window = Window::default();
        acquire_all(&window).into_iter().for_each(WindowPermit::record_refusal);
        window
    }

    #[test]
    fn refusals_lower_the_limit_and_answers_restore_it() {
        let window = create_window_of_one();
        for expected in (1..=MAX_LIMIT).chain([MAX_LIMIT]) {
            let permits = acquire_all(&window);
            assert_eq!(permits.len(), expected);
            permits.into_iter().for_each(WindowPermit::record_answer);
        }
    }

    #[test]
    fn commits_precede_earlier_reads_without_starving_them() {
        let window = create_window_of_one();
        let mut permit = window.request_permit(Read).ok().unwrap();
        let mut waiters = Vec::from(
            [Read, Read, Read, Commit, Commit, Commit]
                .map(|kind| (kind, window.request_permit(kind).err().unwrap())),
        );
        let mut order = Vec::new();
        while !waiters.is_empty() {
            drop(permit);
            let index = waiters.iter().position(|(_, receiver)| !receiver.is_empty()).unwrap();
            let (kind, mut receiver) = waiters.remove(index);
            permit = receiver.try_recv().unwrap();
            order.push(kind);
        }
        assert_eq!(order, [Commit, Commit, Read, Commit, Read, Read]);
    }

    #[test]
    fn cancelled_waiters_lose_no_permit() {
        let window = Window::default();
        let permits = acquire_all(&window);
        (0..100_000).for_each(|_| drop(window.request_permit(Commit)));
        let unread_receiver = window.request_permit(Commit).err().unwrap();
        drop(permits);
        drop(unread_receiver);
        assert_eq!(acquire_all(&window).len(), MAX_LIMIT);
    }
}
