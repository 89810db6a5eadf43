//! Reads the clocks of the peers of a node.
//!
//! A node asks the members of its own Raft groups. It has connections to them anyway, their number
//! does not grow with the cluster, and a node that can lead a shard reaches a quorum of them.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::TryFutureExt;
use futures::stream::{FuturesUnordered, StreamExt};
use serde::{Deserialize, Serialize};
use tiermem_proto::{MonotonicTime, NodeId, ShardId, VOTER_COUNT};
use tiermem_transport::{CALL_TIMEOUT, PeerCall};
use tokio::time::{Instant, timeout};

use super::estimate::QUORUM_SIZE;
use super::{ClockReading, MAX_ROUND_AGE};
use crate::member::Member;

/// A monotonic clock with an error of 100 ppm drifts by 1 ms in this time.
const CONFIRMED_INTERVAL: Duration = Duration::from_secs(10);
/// Applies while a node with a confirmed time reaches no quorum, or the clocks disagree.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
const UNCONFIRMED_INTERVAL: Duration = Duration::from_millis(250);
/// Rounds overlap, so that an unresponsive peer does not delay the next one.
const MAX_CONCURRENT_ROUNDS: usize = 16;

/// Reads the clocks of a peer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadClocks;

impl PeerCall for ReadClocks {
    const NAME: &str = "ReadClocks";
    type Reply = ClockReading;
}

/// Asks a peer for the Unix times of monotonic times that it has reported in a dispute. It needs cluster version 7.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ConvertMonotonicTimes(pub Vec<MonotonicTime>);

impl PeerCall for ConvertMonotonicTimes {
    const NAME: &str = "ConvertMonotonicTimes";
    type Reply = Vec<Option<u64>>;
}

/// Serves the clocks of `member`, and samples those of the nodes that `list_members` returns: the
/// members of its Raft groups.
pub fn start_clock_sampling(
    member: &Arc<Member>,
    list_members: impl Fn() -> BTreeSet<NodeId> + Send + Sync + 'static,
) {
    member
        .calls
        .register(member, |member, ReadClocks| async move { Ok(member.clock.read_clocks()) });
    member.calls.register(member, |member, ConvertMonotonicTimes(times)| async move {
        member.clock.convert_monotonic_times(&times).await
    });
    member.tasks.spawn(run_sampling(member.clone(), list_members));
}

async fn run_sampling(member: Arc<Member>, list_members: impl Fn() -> BTreeSet<NodeId>) {
    let delays = futures::stream::repeat(()).then(|()| {
        let state = *member.clock.state.read();
        let interval = match member.clock.measure_age(state.round.start_time) {
            _ if !state.has_valid_round() || !member.clock.is_confirmed() => UNCONFIRMED_INTERVAL,
            age if age > MAX_ROUND_AGE || !state.is_undisputed() => RETRY_INTERVAL,
            _ => CONFIRMED_INTERVAL,
        };
        timeout(interval, member.clock.sampling_request.notified())
    });
    let starts = futures::stream::iter([false]).chain(delays.map(|delay| delay.is_ok()));
    let mut complete_round_time = Instant::now();
    starts
        .for_each_concurrent(MAX_CONCURRENT_ROUNDS, |is_requested| {
            // Requests can be frequent, so few of their rounds may wait for an unresponsive peer.
            let may_end_early = is_requested && complete_round_time.elapsed() < RETRY_INTERVAL;
            if !may_end_early {
                complete_round_time = Instant::now();
            }
            run_round(&member, list_peers(&member, list_members()), may_end_early)
        })
        .await;
}

fn list_peers(member: &Member, mut peers: BTreeSet<NodeId>) -> BTreeSet<NodeId> {
    if peers.len() < VOTER_COUNT {
        peers.extend(&member.get_map().shards[&ShardId::CONTROL].replicas);
    }
    let lost_nodes = member.cluster.get_lost_nodes();
    peers.retain(|peer| *peer != member.id && !lost_nodes.contains_key(peer));
    peers
}

/// With `may_end_early`, the round ends once its callers have their result.
async fn run_round(member: &Member, peers: BTreeSet<NodeId>, may_end_early: bool) {
    let (clock, round) = (&member.clock, member.clock.start_round());
    let call_time = round.start_time;
    // Fewer nodes than a quorum remain only after `declare-lost --accept-data-loss`.
    let quorum_size = QUORUM_SIZE.min(peers.len() + 1);
    let mut samples = vec![clock.create_sample(member.id, clock.read_clocks(), call_time)];
    let call_peer =
        |peer| member.call(peer, ReadClocks, CALL_TIMEOUT).map_ok(move |reading| (peer, reading));
    let mut calls: FuturesUnordered<_> = peers.into_iter().map(call_peer).collect();
    while let Some(result) = calls.next().await {
        samples.extend(result.map(|(peer, reading)| clock.create_sample(peer, reading, call_time)));
        if clock.record_samples(&samples, quorum_size, round, false) && may_end_early {
            break;
        }
    }
    clock.record_samples(&samples, quorum_size, round, calls.is_empty());
    super::skew::update_warnings(clock, &member.warnings);
}
