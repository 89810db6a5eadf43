//! Moves leaderships away from a node that is slow, or whose client port is unreachable, and spreads those
//! of such a node or a failed one by load. [`plan_transfers`] makes the decisions.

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

use super::all_replicas::AllReplicas;
use crate::hosted::HostedReplica;

/// The weight of the latest window in the moving average of a request rate.
const RATE_WEIGHT: f32 = 0.5;
/// A slow leader forces a transfer that has not completed within this time, which is one round.
const FORCED_TRANSFER_DELAY: Duration = SLOWNESS_WINDOW;
/// A substitute passes a shard on for the balance only this soon after its election. Later, it has the
/// groups of the shard in DRAM, and a transfer would cost more than it gains.
const BALANCING_PERIOD: Duration = Duration::from_secs(2);

/// The measurements of the shards that this node leads.
pub(super) struct LeaderTransfer {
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
    /// Whether a window has passed since the last round, or a tick since a change of the slowness.
    pub fn is_round_due(&self, member: &Member) -> bool {
        let has_changed = self.was_slow != member.slowness.is_slow();
        let interval = if has_changed { TICK_INTERVAL } else { SLOWNESS_WINDOW };
        Instant::now() >= self.round_time + interval
    }

    /// Publishes the load of `replicas`, and starts the planned transfers.
    pub fn run_round(&mut self, member: &Member, map: &ClusterMap, replicas: &mut AllReplicas<'_>) {
        let (now, is_slow) = (Instant::now(), member.slowness.is_slow());
        self.was_slow = is_slow;
        let must_resign = is_slow || member.client_port.is_unreachable();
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
            // A transfer costs CPU time, and that of a shard without requests saves none.
            let is_affordable = rate > 0.0 || member.activity.get_timeout_factor() == 1;
            let may_balance =
                is_substitute && is_affordable && now < led.election_time + BALANCING_PERIOD;
            led.eviction_time = is_slow.then(|| led.eviction_time.unwrap_or(now));
            if led.eviction_time.is_some_and(|time| now >= time + FORCED_TRANSFER_DELAY) {
                // Behind a saturated link, no peer appears responsive.
                let is_candidate = |node: &NodeId| !member.get_peer_health(*node).is_slow;
                let candidates = voters.iter().copied().filter(is_candidate);
                replicas[&id].replica.force_transfer(candidates);
            } else if must_resign || may_balance {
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
        for (id, successor) in plan_transfers(shards, totals.leader_load, must_resign) {
            tracing::info!(shard = %id, %successor, is_slow, "transferring a leadership");
            replicas[&id].replica.transfer_leadership(successor);
        }
    }

    fn measure_rates(&mut self, replicas: &AllReplicas<'_>, now: Instant) {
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
