//! Reads the clocks of the peers of a node.
//!
//! A node asks the members of its own Raft groups. It has connections to them anyway, their number
//! does not grow with the cluster, and a node that can lead a shard reaches a quorum of them.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use tiermem_proto::{NodeId, ShardId, VOTER_COUNT};
use tokio::time::{Instant, timeout};

use super::estimate::{Estimate, QUORUM_SIZE};
use crate::node::{CALL_TIMEOUT, Node};
use crate::peer::MemberRequest;

/// A monotonic clock with an error of 100 ppm drifts by 1 ms in this time.
const CONFIRMED_INTERVAL: Duration = Duration::from_secs(10);
const UNCONFIRMED_INTERVAL: Duration = Duration::from_millis(250);
/// Rounds overlap, so that an unresponsive peer does not delay the next one.
const MAX_CONCURRENT_ROUNDS: usize = 16;

pub(crate) async fn run_sampling(node: Arc<Node>) {
    let delays = futures::stream::repeat(()).then(|()| {
        let interval = match node.clock.get_estimate() {
            Some(Estimate::Confirmed { .. }) => CONFIRMED_INTERVAL,
            _ => UNCONFIRMED_INTERVAL,
        };
        timeout(interval, node.clock.sampling_request.notified())
    });
    let starts = futures::stream::iter([Ok(())]).chain(delays);
    starts.for_each_concurrent(MAX_CONCURRENT_ROUNDS, |_| run_round(&node)).await;
}

fn list_peers(node: &Node) -> BTreeSet<NodeId> {
    let mut peers = BTreeSet::new();
    for shard in node.list_shards() {
        peers.extend(shard.get_membership().members.keys());
    }
    if peers.len() < VOTER_COUNT {
        peers.extend(&node.get_map().shards[&ShardId::CONTROL].replicas);
    }
    let lost_nodes = node.cluster.get_lost_nodes();
    peers.retain(|peer| *peer != node.id && !lost_nodes.contains_key(peer));
    peers
}

async fn run_round(node: &Arc<Node>) {
    let (clock, peers, call_time) = (&node.clock, list_peers(node), Instant::now());
    // Fewer nodes than a quorum remain only after `declare-lost --accept-data-loss`.
    let quorum_size = QUORUM_SIZE.min(peers.len() + 1);
    let mut samples = vec![clock.create_sample(clock.read_clocks(), call_time)];
    let call_peer = |peer| node.call(peer, MemberRequest::ReadClocks, CALL_TIMEOUT);
    let mut calls: FuturesUnordered<_> = peers.into_iter().map(call_peer).collect();
    while let Some(result) = calls.next().await {
        samples.extend(result.map(|reading| clock.create_sample(reading, call_time)));
        clock.record_samples(&samples, quorum_size, false);
    }
    clock.record_samples(&samples, quorum_size, true);
    super::skew::update_warnings(clock, &node.warnings);
}
