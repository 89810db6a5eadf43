//! Sends the first read of a client to a seed, without waiting for the shard map.
//!
//! The seed forwards the read if it does not lead. This attempt can only succeed: after a failure or
//! a stall, the regular call runs, and all errors come from it.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::FusedFuture;
use tokio::time::{Instant, sleep_until, timeout_at};

use super::{Route, Router};
use crate::api::{ReadRequest, ReadResponse};
use crate::call::{Attempt, STALL_THRESHOLD};
use crate::retry::{RetryState, Semantics};
use crate::shard_map::Target;
use crate::{Client, ErrorKind, Result};

impl Router {
    /// Starts to connect to one seed, and returns a route over that connection. Returns `None` once
    /// any node has answered. The seed is random, so that no node forwards for all new clients.
    pub fn open_first_route(self: &Arc<Self>) -> Option<Route> {
        let state = self.state.read();
        if state.clock.is_some() {
            return None;
        }
        let seed = state.peers[self.seed_offset].clone();
        drop(state);
        let connection = seed.open_unconfirmed_connection()?;
        self.start_probe(&seed, Duration::ZERO);
        Some(Route { connection, leader_id: None })
    }
}

impl Client {
    /// Sends `request` over `route`, which [`Router::open_first_route`] has returned.
    pub(crate) async fn read_through_seed(
        &self,
        route: Route,
        target: Target<'_>,
        request: &ReadRequest,
    ) -> Result<ReadResponse> {
        let start = Instant::now();
        let attempt = self.create_attempt(route, None, start + self.options.timeout);
        let mut seed_read = pin!(self.read_whole(attempt.clone(), target, request).fuse());
        tokio::select! {
            biased;
            result = &mut seed_read => if let Ok(response) = result {
                // One poll starts the connection to the leader, which the next call will need.
                let _ = self.router.wait_for_route(target, 0).now_or_never();
                return Ok(response);
            },
            () = self.wait_for_seed_stall(target, &attempt, start) => {}
        }
        let get_deadline =
            || attempt.progress.lock().last_time.unwrap_or(start) + self.options.timeout;
        let deadline = get_deadline();
        let state = RetryState::new(Semantics::Read, None);
        let call = self.call_until(target, state, deadline, |attempt| {
            self.read_whole(attempt, target, request)
        });
        let error = tokio::select! {
            biased;
            Ok(response) = &mut seed_read => return Ok(response),
            result = call => match result {
                Err(error) if error.kind() == ErrorKind::Unavailable => error,
                result => return result,
            },
        };
        // On a slow link, the regular call times out behind the response of the seed.
        while !seed_read.is_terminated() && Instant::now() < get_deadline() {
            if let Ok(Ok(response)) = timeout_at(get_deadline(), &mut seed_read).await {
                return Ok(response);
            }
        }
        Err(error)
    }

    /// Returns once another node can take the read while the seed has not answered its probe, or
    /// once the seed has answered and `attempt` makes no progress.
    async fn wait_for_seed_stall(&self, target: Target<'_>, attempt: &Attempt, start: Instant) {
        let (seed, timeout) = (&attempt.route.connection.peer, self.options.timeout);
        if seed.get_connection().is_none() {
            let _ = timeout_at(start + timeout, self.router.wait_for_route(target, 0)).await;
            if seed.get_connection().is_none() {
                return;
            }
        }
        let (answer_time, threshold) = (Instant::now(), STALL_THRESHOLD.min(timeout / 2));
        let get_deadline = || attempt.progress.lock().last_time.unwrap_or(answer_time) + threshold;
        while Instant::now() < get_deadline() {
            sleep_until(get_deadline()).await;
        }
    }
}
