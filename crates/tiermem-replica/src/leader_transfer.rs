//! Moves leaderships away from a slow node, and spreads those of a slow or failed node by load.
//! [`plan_transfers`] makes the decisions.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tiermem_consensus::{RecoveryState, TICK_INTERVAL};
use tiermem_control::{
    BASE_SHARD_LOAD, ClusterMap, SLOWNESS_WINDOW, TransferableShard, plan_transfers,
};
use tiermem_member::{Member, ReplicaLoad};
use tiermem_proto::{NodeId, ShardId};
use tokio::time::Instant;

use crate::hosted::HostedReplica;

/// The weight of the latest window in the moving average of a request rate.
const RATE_WEIGHT: f32 = 0.5;
/// A slow leader forces a transfer that has not completed within this time, which is one round.
const FORCED_TRANSFER_DELAY: Duration = SLOWNESS_WINDOW;
/// A substitute passes a shard on for the balance only this soon after its election. Later, it has the
/// groups of the shard in DRAM, and a transfer would cost more than it gains.
const BALANCING_PERIOD: Duration = Duration::from_secs(2);

/// The measurements of the shards that this node leads.
pub(crate) struct LeaderTransfer {
    round_time: Instant,
    led_shards: BTreeMap<ShardId, LedShard>,
    has_caught_up: bool,
    was_slow: bool,
}

struct LedShard {
    request_count: u64,
    /// Absent until the shard has been led for a whole window.
    requests_per_second: Option<f32>,
    election_time: Instant,
    /// The first round of this term in which the node was slow.
    eviction_time: Option<Instant>,
}

impl Default for LeaderTransfer {
    fn default() -> Self {
        Self {
            round_time: Instant::now(),
            led_shards: BTreeMap::new(),
            has_caught_up: false,
            was_slow: false,
        }
    }
}

impl LeaderTransfer {
    /// Once in each window, publishes the load of `replicas` and starts the planned transfers.
    pub fn run_round(
        &mut self,
        member: &Member,
        map: &ClusterMap,
        replicas: &mut BTreeMap<ShardId, HostedReplica>,
    ) {
        let (now, is_slow) = (Instant::now(), member.slowness.is_slow());
        if is_slow {
            replicas.values_mut().for_each(|hosted| hosted.replica.delay_campaign());
        }
        let has_changed = std::mem::replace(&mut self.was_slow, is_slow) != is_slow;
        let interval = if has_changed { TICK_INTERVAL } else { SLOWNESS_WINDOW };
        if now < self.round_time + interval {
            return;
        }
        self.measure_rates(replicas, now);
        self.has_caught_up = self.has_caught_up || !replicas.values().any(is_catching_up);
        let mut totals = ReplicaLoad { has_caught_up: self.has_caught_up, ..Default::default() };
        let mut shards = Vec::new();
        for (&id, led) in &mut self.led_shards {
            let Some(voters) = map.shards.get(&id).map(|shard| &shard.replicas) else { continue };
            let (has_data, preferred) = (id != ShardId::CONTROL, member.get_peer_health(voters[0]));
            let rate = led.requests_per_second.unwrap_or(0.0);
            let load = if has_data { BASE_SHARD_LOAD + rate } else { 0.0 };
            totals.leader_load += load;
            // A node that has failed while it was idle still counts as responsive for some seconds.
            let targets = replicas[&id].replica.list_transfer_targets();
            let can_return = preferred.can_lead() && targets.contains(&voters[0]);
            let is_substitute = has_data && voters[0] != member.id && !can_return;
            totals.is_substitute |= is_substitute;
            let may_balance = is_substitute && now < led.election_time + BALANCING_PERIOD;
            led.eviction_time = is_slow.then(|| led.eviction_time.unwrap_or(now));
            if led.eviction_time.is_some_and(|time| now >= time + FORCED_TRANSFER_DELAY) {
                // Behind a saturated link, no peer appears responsive.
                let is_candidate = |node: &NodeId| !member.get_peer_health(*node).is_slow;
                let candidates = voters.iter().copied().filter(is_candidate);
                replicas.entry(id).and_modify(|hosted| hosted.replica.force_transfer(candidates));
            } else if is_slow || may_balance {
                let describe_candidate = |node| {
                    let health = member.get_peer_health(node);
                    (health.can_lead() && voters.contains(&node))
                        .then_some((node, health.leader_load))
                };
                let candidates = targets.into_iter().filter_map(describe_candidate).collect();
                shards.push(TransferableShard { id, load, candidates });
            }
        }
        *member.slowness.replica_load.lock() = totals;
        for (id, successor) in plan_transfers(shards, totals.leader_load, is_slow) {
            tracing::info!(shard = %id, %successor, is_slow, "transferring a leadership");
            replicas.entry(id).and_modify(|hosted| hosted.replica.transfer_leadership(successor));
        }
    }

    fn measure_rates(&mut self, replicas: &BTreeMap<ShardId, HostedReplica>, now: Instant) {
        let seconds = (now - std::mem::replace(&mut self.round_time, now)).as_secs_f32();
        let mut previous = std::mem::take(&mut self.led_shards);
        for (id, hosted) in replicas.iter().filter(|(_, h)| h.replica.is_leader() && !h.is_halted())
        {
            let request_count = hosted.shard.request_count.load(Ordering::Relaxed);
            let led = match previous.remove(id) {
                Some(led) => {
                    let rate = request_count.saturating_sub(led.request_count) as f32 / seconds;
                    let average = led.requests_per_second.unwrap_or(rate);
                    let requests_per_second = Some(average + RATE_WEIGHT * (rate - average));
                    LedShard { request_count, requests_per_second, ..led }
                }
                None => LedShard {
                    request_count,
                    requests_per_second: None,
                    election_time: now,
                    eviction_time: None,
                },
            };
            self.led_shards.insert(*id, led);
        }
    }
}

fn is_catching_up(hosted: &HostedReplica) -> bool {
    !hosted.is_halted()
        && hosted.replica.leader().is_some()
        && hosted.replica.recovery_state() != RecoveryState::Active
}

/// Returns `voters` in the order in which the local leader of their group passes them to its
/// replica. It keeps its role while the preferred leader, the first of them, should not lead.
pub(crate) fn order_desired_voters<'a>(member: &Member, voters: &'a [NodeId]) -> Cow<'a, [NodeId]> {
    let mut voters = Cow::Borrowed(voters);
    let is_suitable =
        |node: &NodeId| *node == member.id || member.get_peer_health(*node).can_lead();
    if voters.first().is_some_and(|preferred| !is_suitable(preferred)) {
        let own_index = voters.iter().position(|node| *node == member.id);
        if let Some(index) = own_index.or_else(|| voters.iter().position(is_suitable)) {
            voters.to_mut().swap(0, index);
        }
    }
    voters
}
