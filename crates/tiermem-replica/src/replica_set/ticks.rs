//! Advances the Raft clocks of the replicas of one event loop.

use tiermem_consensus::IDLE_TICK_DIVISOR;
use tiermem_control::ClusterMap;
use tiermem_storage::log::StoredLog;

use super::ReplicaSet;
use crate::input::LifecycleRequest;

/// A new cluster map keeps the node from being idle for this many ticks, so that all its loops see it.
const MAP_CHANGE_TICKS: u64 = 40;

#[derive(Default)]
pub(super) struct TickClock {
    tick_count: u64,
    map_version: u64,
    /// The tick in which `map_version` last changed.
    map_change_tick: u64,
}

impl ReplicaSet {
    pub fn is_idle(&self) -> bool {
        self.clock.tick_count >= self.clock.map_change_tick + MAP_CHANGE_TICKS
            && self.replicas.values().all(|hosted| hosted.replica.is_idle() || hosted.is_halted())
    }

    /// Drops the remaining ticks once a replica has woken, because it would count them in full.
    pub(super) fn run_ticks(&mut self, count: u32) {
        for _ in 0..count {
            self.clock.tick_count += 1;
            let is_slow_tick = self.clock.tick_count.is_multiple_of(IDLE_TICK_DIVISOR.into());
            if count == 1 || is_slow_tick {
                self.tick(is_slow_tick);
                if !self.is_idle() {
                    break;
                }
            }
        }
    }

    /// An idle replica is ticked only if `is_slow_tick`, or if it may have to wake.
    fn tick(&mut self, is_slow_tick: bool) {
        let map = self.host.member.get_map();
        let is_new_map = map.version != self.clock.map_version;
        if is_new_map {
            (self.clock.map_version, self.clock.map_change_tick) =
                (map.version, self.clock.tick_count);
        }
        if self.host.member.slowness.is_slow() {
            self.replicas.values_mut().for_each(|hosted| hosted.replica.delay_campaign());
        }
        let ticks_all = is_slow_tick || is_new_map || self.host.member.activity.has_demand();
        self.close_orphaned_replicas(&map);
        for (id, hosted) in &mut self.replicas {
            if ticks_all && map.extension.resume_term > 0 && hosted.is_dropped(&map) {
                self.lifecycle_requests.push((*id, LifecycleRequest::RemoveDropped));
                self.changed.remove(id);
                continue;
            }
            let was_idle = hosted.replica.is_idle();
            if was_idle && !ticks_all || hosted.is_halted() {
                continue;
            }
            if is_slow_tick {
                hosted.replica.skip_idle_ticks();
            }
            hosted.tick(&self.host, &map);
            if !was_idle || !hosted.replica.is_idle() || hosted.replica.has_output() {
                self.changed.insert(*id);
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
