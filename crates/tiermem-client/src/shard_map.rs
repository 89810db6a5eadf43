//! The cached shard map and the presumed leader of each shard. There is no I/O here.
//!
//! A wrong leader costs time but never correctness, because nodes check their own leadership.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use tiermem_proto::ANY_MAP_VERSION;
use tiermem_proto::api::{Routing, routing};
use tiermem_proto::boundary::compare_with_key;
use tiermem_proto::codec::version::ClusterVersion;
use tokio::time::Instant;

/// How long the report of a node about a leader counts.
const REPORT_LIFETIME: Duration = Duration::from_millis(300);
/// A map that no node has confirmed for this long yields to one of a lower version, so that a
/// client outlives a cluster that is created again at the same endpoints.
const MAP_LIFETIME: Duration = Duration::from_secs(2);
/// The least time between two requests for the whole map, for each of its shards. During a repair, the
/// version of a large map changes several times a second, and every probe would transfer all of it.
const DOWNLOAD_INTERVAL_PER_SHARD: Duration = Duration::from_micros(100);
/// A smaller map costs little more than a partial answer.
const MIN_LIMITED_SHARD_COUNT: usize = 256;

/// Where a call must be served.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Target<'a> {
    /// The leader of the shard that owns an encoded key.
    Key(&'a [u8]),
    /// The leader of a shard.
    Shard(u32),
    /// Any node.
    AnyNode,
    /// A node that the user named.
    Seed,
}

#[derive(Clone)]
pub(crate) struct LeaderReport {
    /// The address of the peer.
    pub reporter: Arc<str>,
    /// 0 if it knows no leader.
    pub leader_id: u32,
    time: Instant,
}

pub(crate) struct Shard {
    /// Its `leader_id` is the presumed leader, or 0.
    pub route: routing::Shard,
    reports: Vec<LeaderReport>,
}

impl Shard {
    /// Replacing a known leader takes two reports, so that one lagging node cannot interrupt calls.
    fn record_report(&mut self, report: LeaderReport) {
        self.reports.retain(|earlier| {
            earlier.reporter != report.reporter && report.time - earlier.time < REPORT_LIFETIME
        });
        self.reports.push(report);
        let count_reports = |id| self.reports.iter().filter(|r| r.leader_id == id).count();
        let current = self.route.leader_id;
        let required_count = if current == 0 { 1 } else { 2.max(count_reports(current) + 1) };
        let candidates = self.reports.iter().map(|report| report.leader_id);
        let candidates = candidates.filter(|id| count_reports(*id) >= required_count);
        self.route.leader_id =
            candidates.max_by_key(|id| (*id != 0, count_reports(*id))).unwrap_or(current);
    }
}

fn find_node_id(address: &str, routing: &Routing) -> Option<u32> {
    routing.nodes.iter().find(|node| node.endpoint == address).map(|node| node.node_id)
}

#[derive(Default)]
pub(crate) struct ShardMap {
    version: u64,
    confirmation_time: Option<Instant>,
    /// A partial answer has not matched `shards`.
    is_contradicted: bool,
    /// As in `Routing`.
    pub deduplication_window_us: u64,
    /// The highest version that a node has reported. The version of a cluster never decreases.
    pub cluster_version: ClusterVersion,
    /// In key order.
    pub shards: Vec<Shard>,
    /// The index in `shards` of each shard ID.
    indexes: HashMap<u32, usize>,
    /// When a request was last allowed to get the whole map.
    download_time: Option<Instant>,
}

impl ShardMap {
    /// The version for which a probe may get a partial answer, whose size does not depend on the
    /// size of the cluster. It is 0 while the whole map has to be confirmed.
    fn get_known_version(&self, now: Instant) -> u64 {
        let is_recent = self.confirmation_time.is_some_and(|time| now - time < MAP_LIFETIME / 2);
        if is_recent && !self.is_contradicted { self.version } else { 0 }
    }

    /// The `known_map_version` of a request that is sent at `now`. A request without a connection may
    /// never be answered, so it leaves a due download to the others for one more interval.
    pub fn select_request_version(&mut self, now: Instant, is_connected: bool) -> u64 {
        let interval = DOWNLOAD_INTERVAL_PER_SHARD * self.shards.len() as u32;
        let interval = if is_connected { interval } else { 2 * interval };
        if self.shards.len() >= MIN_LIMITED_SHARD_COUNT
            && self.download_time.is_some_and(|time| now < time + interval)
        {
            return ANY_MAP_VERSION;
        }
        self.download_time = Some(now);
        self.get_known_version(now)
    }

    /// The `base_map_version` of a request.
    pub fn get_base_version(&self) -> u64 {
        let accepts_changes = self.shards.len() >= MIN_LIMITED_SHARD_COUNT && !self.is_contradicted;
        if accepts_changes { self.version } else { 0 }
    }

    /// Records the leaders that a replica reports. A node may know of a split before the map does.
    fn merge_partial_routing(&mut self, address: &Arc<str>, routing: &Routing, now: Instant) {
        let node_id = find_node_id(address, routing);
        for route in &routing.shards {
            let mut shard = self.indexes.get(&route.shard_id).map(|index| &mut self.shards[*index]);
            if let Some(shard) = shard.as_mut().filter(|_| routing.map_version > self.version) {
                shard.route.replica_ids.clone_from(&route.replica_ids);
            }
            let is_from_replica = routing.base_map_version == 0
                || node_id.is_some_and(|id| route.replica_ids.contains(&id));
            match shard.filter(|shard| shard.route.replica_ids == route.replica_ids) {
                Some(shard) if is_from_replica || route.leader_id != 0 => {
                    let (reporter, leader_id) = (address.clone(), route.leader_id);
                    shard.record_report(LeaderReport { reporter, leader_id, time: now });
                }
                Some(shard) if route.replica_ids.contains(&shard.route.leader_id) => {}
                Some(shard) => shard.route.leader_id = 0,
                None => self.is_contradicted = true,
            }
        }
    }

    /// Merges the reply of the peer at `address`. Returns false if the reply is outdated.
    pub fn merge_routing(&mut self, address: &Arc<str>, routing: &Routing, now: Instant) -> bool {
        self.cluster_version = self.cluster_version.max(ClusterVersion(routing.cluster_version));
        if routing.is_partial {
            let has_all_changes = routing.base_map_version > 0;
            if has_all_changes
                && !(routing.base_map_version..=routing.map_version).contains(&self.version)
            {
                return false;
            }
            self.merge_partial_routing(address, routing, now);
            if has_all_changes && self.is_contradicted {
                // A split needs the whole map, and the changes have not used up the limit of downloads.
                self.download_time = None;
            } else if has_all_changes {
                self.confirm_version(routing, now);
            }
            return true;
        }
        let is_confirmed = self.confirmation_time.is_some_and(|time| now - time < MAP_LIFETIME);
        if routing.shards.is_empty() || (routing.map_version < self.version && is_confirmed) {
            return false;
        }
        self.confirm_version(routing, now);
        let node_id = find_node_id(address, routing);
        let mut previous: BTreeMap<u32, Shard> =
            self.shards.drain(..).map(|shard| (shard.route.shard_id, shard)).collect();
        for route in &routing.shards {
            let (leader_id, reports) = previous
                .remove(&route.shard_id)
                .filter(|shard| route.replica_ids.contains(&shard.route.leader_id))
                .map(|shard| (shard.route.leader_id, shard.reports))
                .unwrap_or_default();
            let mut shard = Shard { route: routing::Shard { leader_id, ..route.clone() }, reports };
            // "No leader" is news only from a replica of the shard.
            if route.leader_id != 0 || node_id.is_some_and(|id| route.replica_ids.contains(&id)) {
                let (reporter, leader_id) = (address.clone(), route.leader_id);
                shard.record_report(LeaderReport { reporter, leader_id, time: now });
            }
            self.shards.push(shard);
        }
        self.indexes = routing.shards.iter().map(|route| route.shard_id).zip(0..).collect();
        true
    }

    fn confirm_version(&mut self, routing: &Routing, now: Instant) {
        (self.version, self.confirmation_time) = (routing.map_version, Some(now));
        self.is_contradicted = false;
        self.deduplication_window_us = routing.deduplication_window_us;
    }

    /// Applies a `NotLeader` reply, which is newer than all reports.
    pub fn record_hint(&mut self, target: Target<'_>, leader_id: u32) {
        if let Some(index) = self.find_index(target) {
            self.shards[index].route.leader_id = leader_id;
            self.shards[index].reports.clear();
        }
    }

    pub fn find_shard(&self, target: Target<'_>) -> Option<&routing::Shard> {
        self.find_index(target).map(|index| &self.shards[index].route)
    }

    /// The latest report of each peer about the leader of `target`.
    pub fn list_reports(&self, target: Target<'_>) -> &[LeaderReport] {
        self.find_index(target).map_or(&[], |index| &self.shards[index].reports)
    }

    fn find_index(&self, target: Target<'_>) -> Option<usize> {
        match target {
            Target::Key(key) => {
                let is_start_below = |start_key: &[u8]| compare_with_key(start_key, key).is_le();
                self.shards.partition_point(|s| is_start_below(&s.route.start_key)).checked_sub(1)
            }
            Target::Shard(id) => self.indexes.get(&id).copied(),
            Target::AnyNode | Target::Seed => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_routing(map_version: u64, leader_id: u32) -> Routing {
        let replica_ids = vec![1, 2, 3, 4, 5];
        let shards =
            vec![routing::Shard { shard_id: 1, replica_ids, leader_id, ..Default::default() }];
        let nodes = (1..=7).map(|node_id| routing::Node {
            node_id,
            endpoint: node_id.to_string(),
            name: String::new(),
        });
        Routing { map_version, shards, nodes: nodes.collect(), ..Routing::default() }
    }

    #[test]
    fn reports_select_expected_leader() {
        // Each report is (time in ms, reporter, leader).
        let cases = [
            ("first report", vec![(0, 1, 1)], 1),
            ("no leader known", vec![(0, 1, 0)], 0),
            ("one lagging node", vec![(0, 1, 1), (900, 2, 3), (950, 2, 3)], 1),
            ("election in progress", vec![(0, 1, 1), (900, 2, 0), (900, 3, 0)], 0),
            ("nodes without a replica", vec![(0, 1, 1), (900, 6, 0), (900, 7, 0)], 1),
            ("election result", vec![(0, 2, 0), (0, 3, 0), (9, 4, 4)], 4),
            ("two reports", vec![(0, 1, 1), (900, 2, 3), (900, 3, 3)], 3),
            ("isolated former leader", vec![(0, 1, 1), (0, 2, 3), (0, 3, 3), (9, 1, 1)], 3),
            ("tie", vec![(0, 1, 1), (0, 2, 1), (0, 3, 3), (0, 4, 3)], 1),
        ];
        let start = Instant::now();
        for (case_name, reports, expected) in cases {
            let mut map = ShardMap::default();
            for (time_ms, reporter, leader_id) in reports {
                let time = start + Duration::from_millis(time_ms);
                assert!(map.merge_routing(
                    &reporter.to_string().into(),
                    &create_routing(1, leader_id),
                    time
                ));
            }
            let leader_id = map.find_shard(Target::Key(b"key")).unwrap().leader_id;
            assert_eq!(leader_id, expected, "case: {case_name}");
        }
    }

    #[test]
    fn partial_answers_update_leaders_until_one_has_an_unknown_shard() {
        let (mut map, now) = (ShardMap::default(), Instant::now());
        assert_eq!(map.get_known_version(now), 0);
        map.merge_routing(&"1".into(), &create_routing(9, 1), now);
        let mut partial = Routing { is_partial: true, nodes: Vec::new(), ..create_routing(9, 3) };
        for reporter in ["2", "3"] {
            map.merge_routing(&reporter.into(), &partial, now);
        }
        assert_eq!(map.find_shard(Target::Shard(1)).unwrap().leader_id, 3);
        assert_eq!([now, now + MAP_LIFETIME].map(|time| map.get_known_version(time)), [9, 0]);
        partial.shards[0].shard_id = 2;
        map.merge_routing(&"2".into(), &partial, now);
        assert_eq!(map.get_known_version(now), 0);
    }

    #[test]
    fn large_map_is_requested_once_in_an_interval_and_follows_partial_answers() {
        let (mut map, start) = (ShardMap::default(), Instant::now());
        let mut whole = create_routing(9, 1);
        whole.shards = (1..=10_000)
            .map(|shard_id| routing::Shard { shard_id, ..whole.shards[0].clone() })
            .collect();
        map.merge_routing(&"1".into(), &whole, start);
        // (time in ms, is connected, expected version)
        let any = ANY_MAP_VERSION;
        for (time_ms, is_connected, expected) in
            [(0, true, 9), (900, true, any), (1100, false, any), (1100, true, 0), (3200, false, 0)]
        {
            let time = start + Duration::from_millis(time_ms);
            assert_eq!(map.select_request_version(time, is_connected), expected, "at {time_ms} ms");
        }
        let mut partial = Routing { is_partial: true, ..create_routing(10, 1) };
        partial.shards[0].replica_ids[4] = 6;
        map.merge_routing(&"2".into(), &partial, start);
        assert_eq!(map.find_shard(Target::Shard(1)).unwrap().replica_ids, [1, 2, 3, 4, 6]);
    }

    #[test]
    fn changes_confirm_a_large_map_unless_they_have_a_new_shard() {
        let (mut map, now) = (ShardMap::default(), Instant::now());
        let mut whole = create_routing(9, 5);
        whole.shards = (1..=300)
            .map(|shard_id| routing::Shard { shard_id, ..whole.shards[0].clone() })
            .collect();
        map.merge_routing(&"1".into(), &whole, now);
        let mut changes =
            Routing { is_partial: true, base_map_version: 9, ..create_routing(12, 0) };
        changes.shards[0].replica_ids[4] = 6;
        assert!(map.merge_routing(&"7".into(), &changes, now));
        assert_eq!(map.find_shard(Target::Shard(1)), Some(&changes.shards[0]));
        assert_eq!(map.find_shard(Target::Shard(2)), Some(&whole.shards[1]));
        assert_eq!(map.get_base_version(), 12);
        for (base_map_version, map_version) in [(9, 11), (13, 14)] {
            let routing = Routing { base_map_version, map_version, ..changes.clone() };
            assert!(!map.merge_routing(&"7".into(), &routing, now), "map_version={map_version}");
        }
        (changes.map_version, changes.shards[0].shard_id) = (13, 301);
        map.merge_routing(&"7".into(), &changes, now);
        assert_eq!((map.get_base_version(), map.select_request_version(now, true)), (0, 0));
    }

    #[test]
    fn lower_version_replaces_only_an_unconfirmed_map() {
        let (mut map, start) = (ShardMap::default(), Instant::now());
        assert!(map.merge_routing(&"1".into(), &create_routing(9, 1), start));
        assert!(!map.merge_routing(&"1".into(), &create_routing(1, 1), start));
        assert!(map.merge_routing(&"1".into(), &create_routing(1, 1), start + MAP_LIFETIME));
    }
}
