//! Chooses for each read whether the client confirms the term of the leader, and with which voters.
//!
//! No guarantee depends on this choice. It asks only voters whose streams are open and have no overdue
//! query. Unless those are all four, the leader runs its round at the same time, so that no absent voter
//! makes the read slower than that round. See `journal/design/one-round-trip-reads.md`.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tiermem_proto::VOTER_COUNT;
use tiermem_proto::codec::version::Feature;
use tokio::time::Instant;

use super::{Route, Router};
use crate::peer::{Connection, Peer};
use crate::query_log::QueryState;
use crate::shard_map::Target;

/// The CPU time that the client spends on the queries of one read. They must save a longer round trip.
const QUERY_COST: Duration = Duration::from_micros(250);
/// At most 500 reads/s ask voters, which takes an eighth of a core.
const READ_INTERVAL: Duration = Duration::from_millis(2);
const MAX_BURST_COUNT: u32 = 32;
/// A connection or a stream costs about as much as the queries of this many reads. It is opened once they
/// have lacked it, so a short-lived client opens none.
const MISS_COUNT_TO_CONNECT: u32 = 8;
/// The least time between two attempts to reach a voter that does not answer.
const RETRY_INTERVAL: Duration = Duration::from_secs(5);

/// The voters that one attempt asks beside the leader.
pub(crate) struct VoterSelection {
    pub shard_id: u32,
    /// Three or four, with the IDs of their nodes.
    pub connections: Vec<(u32, Connection)>,
    /// The highest of their round-trip times.
    pub round_trip_time: Duration,
}

impl VoterSelection {
    pub fn needs_quorum_query(&self) -> bool {
        self.connections.len() < VOTER_COUNT - 1
    }
}

/// Limits the rate of the reads that ask voters.
pub(super) struct QueryBudget {
    /// When the budget is full again.
    refill_time: Instant,
}

impl QueryBudget {
    pub fn new(now: Instant) -> Self {
        Self { refill_time: now }
    }

    fn admit_read(&mut self, now: Instant) -> bool {
        let refill_time = self.refill_time.max(now) + READ_INTERVAL;
        let is_admitted = refill_time <= now + MAX_BURST_COUNT * READ_INTERVAL;
        if is_admitted {
            self.refill_time = refill_time;
        }
        is_admitted
    }
}

impl crate::Client {
    /// For tests on one machine: this client and its clones ask the voters, however short the round trip is.
    #[doc(hidden)]
    pub fn ignore_term_query_cost(&self) {
        self.router.ignores_query_cost.store(true, Ordering::Relaxed);
    }
}

impl Router {
    /// Returns `None` if the leader at `route` should confirm the read of `target` itself.
    pub fn select_voters(
        self: &Arc<Self>,
        target: Target<'_>,
        route: &Route,
    ) -> Option<VoterSelection> {
        let (leader_id, now) = (route.leader_id?, Instant::now());
        if route.connection.pipeline.is_node_busy.load(Ordering::Relaxed)
            || !self.query_budget.lock().admit_read(now)
        {
            return None;
        }
        let state = self.state.read();
        if !state.map.cluster_version.supports(Feature::TERM_QUERIES) {
            return None;
        }
        let mut selection = VoterSelection {
            shard_id: state.map.find_shard(target)?.shard_id,
            connections: Vec::with_capacity(VOTER_COUNT),
            round_trip_time: Duration::ZERO,
        };
        for (id, peer) in state.iterate_replicas(target).filter(|(id, _)| *id != leader_id) {
            if let Some((connection, time)) = self.find_responsive_stream(peer, now) {
                selection.connections.push((id, connection));
                selection.round_trip_time = selection.round_trip_time.max(time);
            }
        }
        // With two absent voters, the shard soon has a core, whose leader confirms each read itself.
        let has_spare_voter = selection.connections.len() > VOTER_COUNT / 2;
        let saves_time = selection.round_trip_time >= QUERY_COST
            || self.ignores_query_cost.load(Ordering::Relaxed);
        (has_spare_voter && saves_time).then_some(selection)
    }

    /// Returns the connection to `peer` with its round-trip time, or else works toward one.
    fn find_responsive_stream(
        self: &Arc<Self>,
        peer: &Arc<Peer>,
        now: Instant,
    ) -> Option<(Connection, Duration)> {
        let connection = peer.get_connection();
        let state = connection.as_ref().map(|connection| connection.get_query_state(now));
        if let Some(QueryState::Responsive { round_trip_time }) = state {
            return Some((connection?, round_trip_time));
        }
        let miss_count = peer.voter_miss_count.fetch_add(1, Ordering::Relaxed).wrapping_add(1);
        if miss_count.is_multiple_of(MISS_COUNT_TO_CONNECT) {
            match state {
                Some(QueryState::Closed { last_open_time })
                    if last_open_time.is_none_or(|time| now - time >= RETRY_INTERVAL) =>
                {
                    connection?.open_pipeline();
                }
                // A probe replaces a connection that is dead.
                Some(QueryState::Overdue { delay }) if delay >= RETRY_INTERVAL => {
                    self.start_probe(peer, RETRY_INTERVAL);
                }
                Some(_) => {}
                None => self.start_probe(peer, RETRY_INTERVAL),
            }
        }
        None
    }

    /// Notes that the voters have not reported the term of the leader at `route`. The shard may have
    /// split or moved.
    pub fn record_refused_queries(self: &Arc<Self>, route: &Route) {
        self.start_probe(&route.connection.peer, super::FORWARDED_PROBE_INTERVAL);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn budget_admits_a_burst_and_then_its_rate() {
        for (interval_us, expected) in [(0, 32), (500, 32 + 249), (2000, 1000)] {
            let start_time = Instant::now();
            let mut budget = QueryBudget::new(start_time);
            let times = (0..1000).map(|i| start_time + Duration::from_micros(i * interval_us));
            let admitted_count = times.filter(|time| budget.admit_read(*time)).count();
            assert_eq!(admitted_count, expected, "interval_us={interval_us}");
        }
    }
}
