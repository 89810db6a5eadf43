//! Advances the Raft clocks of the replicas of one event loop.
//!
//! The cost of a tick follows the peers of the node and its groups with work, but not its idle groups. Of
//! the groups that it shares with a peer, the first is a *sentinel*: only that one wakes for a demand, and
//! stays awake while the peer is absent. See `journal/design/sentinel-groups.md`.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;

use tiermem_consensus::{Replica, TICK_INTERVAL};
use tiermem_control::ClusterMap;
use tiermem_proto::{NodeId, ShardId};
use tiermem_storage::log::StoredLog;
use tokio::time::Instant;

use super::ReplicaSet;
use crate::input::LifecycleRequest;

/// A change keeps the node from being idle for this many ticks, so that all its loops see it.
const CHANGE_TICKS: u64 = 40;

#[derive(Default)]
pub(super) struct TickClock {
    tick_count: u64,
    /// The result of `Activity::count_idle_periods` at the last slow tick.
    idle_period: u128,
    map_version: u64,
    /// The last tick in which `map_version` changed, or a led group other than a sentinel was awake.
    change_tick: u64,
    first_tick_time: Option<Instant>,
}

/// The peers for which one tick has found a sentinel so far.
#[derive(Default)]
struct MonitoredPeers {
    leaders: BTreeSet<NodeId>,
    followers: BTreeSet<NodeId>,
}

impl MonitoredPeers {
    /// Whether sentinels exchange heartbeats with all nodes with which `replica` does.
    fn covers_replica(&self, replica: &Replica) -> bool {
        match replica.is_leader() {
            true => replica
                .applied()
                .membership
                .members
                .keys()
                .all(|node| self.followers.contains(node)),
            false => replica.leader().is_some_and(|leader| self.leaders.contains(&leader)),
        }
    }

    fn add_sentinel(&mut self, replica: &Replica) {
        match replica.is_leader() {
            true => self.followers.extend(replica.applied().membership.members.keys()),
            false => self.leaders.extend(replica.leader()),
        }
    }
}

impl ReplicaSet {
    pub fn is_idle(&self) -> bool {
        self.clock.tick_count >= self.clock.change_tick + CHANGE_TICKS
            && self.replicas.values().all(|hosted| hosted.replica.is_idle() || hosted.is_halted())
    }

    /// Performs one of `count` ticks, because only idle replicas get several, and they skip the others.
    pub(super) fn run_ticks(&mut self, count: u32) {
        if count > 0 {
            self.clock.tick_count += u64::from(count);
            // `tick_count` gains or loses up to a second whenever the node becomes idle or wakes. Slow
            // ticks by that count would make idle followers miss the heartbeats of running leaders.
            let period = self.host.member.activity.count_idle_periods();
            let is_slow_tick = std::mem::replace(&mut self.clock.idle_period, period) != period;
            self.tick(is_slow_tick);
        }
    }

    /// An idle replica is ticked only if `is_slow_tick`, or if it may have to wake.
    fn tick(&mut self, is_slow_tick: bool) {
        let (member, map) = (self.host.member.clone(), self.host.member.get_map());
        let is_new_map = map.version != self.clock.map_version;
        if is_new_map {
            (self.clock.map_version, self.clock.change_tick) = (map.version, self.clock.tick_count);
        }
        if is_slow_tick || is_new_map {
            self.close_orphaned_replicas(&map);
        }
        self.share_suspects();
        let has_demand = member.activity.has_demand();
        let avoids_leading = member.slowness.is_slow() || member.client_port.is_unreachable();
        let ticks_leaders = is_new_map || member.is_stopping.load(Ordering::Relaxed);
        let may_be_dropped =
            (is_slow_tick || is_new_map || has_demand) && map.extension.resume_term > 0;
        let elapsed = self.clock.first_tick_time.get_or_insert_with(Instant::now).elapsed();
        let interval_index = elapsed.div_duration_f64(TICK_INTERVAL).round() as u64;
        let mut monitored_peers = MonitoredPeers::default();
        for (id, hosted) in &mut self.replicas {
            if may_be_dropped && hosted.is_dropped(&map) {
                self.lifecycle_requests.push((*id, LifecycleRequest::RemoveDropped));
                self.changed.remove(id);
                continue;
            }
            let was_idle = hosted.replica.is_idle();
            let is_due = !was_idle || is_slow_tick || ticks_leaders && hosted.replica.is_leader();
            if !is_due && !has_demand {
                continue;
            }
            let is_monitored = monitored_peers.covers_replica(&hosted.replica);
            if !is_due && is_monitored || hosted.is_halted() {
                continue;
            }
            if is_monitored {
                hosted.replica.record_sentinels();
            } else if has_demand {
                hosted.replica.wake_group();
            }
            if is_slow_tick {
                hosted.replica.skip_idle_ticks();
            }
            if avoids_leading {
                hosted.replica.delay_campaign();
            }
            hosted.replica.set_timeout_factor(member.activity.get_timeout_factor(), interval_index);
            hosted.tick(&self.host, &map);
            let is_awake = !hosted.replica.is_idle();
            // The start hold drops the messages of the data shards, but not those of the control group.
            if is_awake && !is_monitored && *id != ShardId::CONTROL {
                monitored_peers.add_sentinel(&hosted.replica);
            } else if is_awake && is_monitored && hosted.replica.is_leader() {
                self.clock.change_tick = self.clock.tick_count;
            }
            if !was_idle || is_awake || hosted.replica.has_output() {
                self.changed.insert(*id);
            }
        }
    }

    /// Tells the idle replicas of the peers that the awake ones have missed.
    fn share_suspects(&mut self) {
        let awake = self
            .replicas
            .values()
            .filter(|hosted| !hosted.replica.is_idle() && !hosted.is_halted());
        for node in BTreeSet::from_iter(awake.flat_map(|hosted| hosted.replica.list_new_suspects()))
        {
            for (id, hosted) in self.replicas.iter_mut().filter(|(_, hosted)| !hosted.is_halted()) {
                hosted.replica.suspect_peer(node);
                self.changed.extend(hosted.replica.has_output().then_some(*id));
            }
        }
    }

    fn close_orphaned_replicas(&mut self, map: &ClusterMap) {
        let orphans = self.replicas.extract_if(.., |_, hosted| hosted.is_orphaned(&self.host, map));
        for (id, hosted) in orphans {
            self.host.shards.write().remove(&id);
            let log = StoredLog { hard_state: hosted.replica.hard_state(), entries: Vec::new() };
            self.closed_logs.insert(id, log);
        }
    }
}
