use std::collections::BTreeSet;

use tiermem_proto::BootId;

use super::*;
use crate::{Founder, NodeInfo};

const MARGIN: Duration = Duration::from_millis(5);
const CROSS_ZONE_ROUND_TRIP: Duration = Duration::from_millis(20);
const PROBES_PER_WINDOW: usize = 10;

/// The state of one machine during one window.
#[derive(Clone, Copy, Default)]
struct Condition {
    delay_ms: u64,
    sync_ms: u64,
    /// The fsync has not ended after `sync_ms`.
    is_sync_running: bool,
    /// Every packet with a multiple of this number takes a retransmission timeout.
    loss_period: Option<u64>,
    load: f32,
    is_substitute: bool,
    lacks_cpu_time: bool,
}

const DELAY: Condition = Condition {
    delay_ms: 50,
    sync_ms: 0,
    is_sync_running: false,
    loss_period: None,
    load: 0.0,
    is_substitute: false,
    lacks_cpu_time: false,
};
const SLOW_DISK: Condition = Condition { delay_ms: 0, sync_ms: 80, ..DELAY };
const LOSS: Condition = Condition { delay_ms: 0, loss_period: Some(19), ..DELAY };

struct Model {
    map: ClusterMap,
    peers: BTreeMap<NodeId, Vec<NodeId>>,
    detectors: BTreeMap<NodeId, SlownessDetector>,
    packet_counts: BTreeMap<NodeId, u64>,
    now: Duration,
    cross_zone_round_trip: Duration,
    /// Zones between which `cross_zone_round_trip` does not apply.
    adjacent_zones: &'static [&'static str],
    /// What a lack of bandwidth adds to an append across zones, but not to a probe.
    cross_zone_queue_delay: Duration,
    slow_nodes: BTreeSet<u32>,
    /// The times at which `slow_nodes` has changed.
    change_times: Vec<Duration>,
}

fn create_map(node_count: u32) -> ClusterMap {
    let create_founder = |number: u32| Founder {
        info: NodeInfo { name: number.to_string(), ..NodeInfo::default() },
        boot: BootId::default(),
    };
    let founders: Vec<_> = (1..=node_count).map(create_founder).collect();
    ClusterMap::create(BootId::default(), &founders, 1, 0, 1.0).unwrap()
}

impl Model {
    /// Starts with 10 s without a fault.
    fn new(node_count: u32) -> Self {
        Self::with_map(create_map(node_count), Duration::ZERO)
    }

    /// Each zone has as many nodes with adjacent IDs as its entry in `node_counts`.
    fn with_zones(node_counts: &[u32]) -> Self {
        Self::with_zone_distance(node_counts, CROSS_ZONE_ROUND_TRIP)
    }

    fn with_zone_distance(node_counts: &[u32], cross_zone_round_trip: Duration) -> Self {
        let mut map = create_map(node_counts.iter().sum());
        let zones = (node_counts.iter().enumerate())
            .flat_map(|(zone, count)| std::iter::repeat_n(zone.to_string(), *count as usize));
        map.nodes.values_mut().zip(zones).for_each(|(node, zone)| node.info.zone = zone);
        Self::with_map(map, cross_zone_round_trip)
    }

    fn with_map(map: ClusterMap, cross_zone_round_trip: Duration) -> Self {
        let mut model = Self {
            peers: map.list_up_nodes().map(|node| (node, map.list_latency_peers(node))).collect(),
            map,
            detectors: BTreeMap::new(),
            packet_counts: BTreeMap::new(),
            now: Duration::ZERO,
            cross_zone_round_trip,
            adjacent_zones: &[],
            cross_zone_queue_delay: Duration::ZERO,
            slow_nodes: BTreeSet::new(),
            change_times: Vec::new(),
        };
        model.run_windows(20, &[]);
        model
    }

    fn run_windows(&mut self, window_count: usize, conditions: &[(u32, Condition)]) {
        let conditions = BTreeMap::from_iter(conditions.iter().copied());
        for _ in 0..window_count {
            self.run_window(|node| conditions.get(&node.0).copied().unwrap_or_default());
        }
    }

    fn run_window(&mut self, get_condition: impl Fn(NodeId) -> Condition) {
        let is_same_zone =
            |node, peer| self.map.nodes[&node].info.zone == self.map.nodes[&peer].info.zone;
        let is_adjacent = |node| self.adjacent_zones.contains(&&*self.map.nodes[&node].info.zone);
        let get_distance = |node, peer| {
            let is_near = is_same_zone(node, peer) || is_adjacent(node) && is_adjacent(peer);
            self.cross_zone_round_trip * u32::from(!is_near)
        };
        let mut send_packet = |node| {
            let Condition { delay_ms, loss_period, .. } = get_condition(node);
            let count = self.packet_counts.entry(node).or_default();
            *count += 1;
            let is_lost = loss_period.is_some_and(|period| count.is_multiple_of(period));
            Duration::from_millis(1 + delay_ms + if is_lost { 200 } else { 0 })
        };
        for (&node, peers) in &self.peers {
            let needs_more_samples = self.detectors.entry(node).or_default().needs_more_samples();
            let probe_count = PROBES_PER_WINDOW * if needs_more_samples { peers.len() } else { 1 };
            for &peer in peers.iter().cycle().take(probe_count) {
                let latency = send_packet(node) + send_packet(peer) + get_distance(node, peer);
                for (from, to) in [(node, peer), (peer, node)] {
                    let report = self.detectors.entry(from).or_default().get_report().clone();
                    let detector = self.detectors.entry(to).or_default();
                    detector.record_latency(LatencySignal::RoundTrip, Some(from), latency);
                    detector.record_report(from, report);
                }
            }
        }
        self.now += SLOWNESS_WINDOW;
        let mut slow_nodes = BTreeSet::new();
        for (node, detector) in &mut self.detectors {
            let Condition { sync_ms, load, is_substitute, lacks_cpu_time, .. } =
                get_condition(*node);
            let latency = Duration::from_millis(1 + sync_ms);
            match get_condition(*node).is_sync_running {
                true => detector.record_running_sync(latency),
                false => detector.record_latency(LatencySignal::LogSync, None, latency),
            }
            for &peer in &self.peers[node] {
                let latency = Duration::from_millis(3 + get_condition(peer).sync_ms)
                    + get_distance(*node, peer)
                    + self.cross_zone_queue_delay * u32::from(!is_same_zone(*node, peer));
                detector.record_latency(LatencySignal::Append, Some(peer), latency);
            }
            let (now, is_peer_slow) = (self.now, &|_| false);
            let other_majority_zone = self.map.find_other_majority_zone(*node);
            let context = WindowContext {
                now,
                margin: MARGIN,
                load,
                is_substitute,
                lacks_cpu_time,
                is_peer_slow,
                is_in_same_zone: &|peer| is_same_zone(*node, peer),
                other_majority_zone,
                is_in_majority_zone: &|peer| {
                    Some(&*self.map.nodes[&peer].info.zone) == other_majority_zone
                },
            };
            slow_nodes.extend(detector.close_window(&context).map(|_| node.0));
        }
        if slow_nodes != self.slow_nodes {
            self.change_times.push(self.now);
            self.slow_nodes = slow_nodes;
        }
    }
}

#[test]
fn only_relatively_slow_nodes_are_detected_within_four_seconds() {
    let hot_spot = Condition { load: 5000.0, ..DELAY };
    let light_load = Condition { load: 100.0, ..DELAY };
    let substitute = Condition { is_substitute: true, ..light_load };
    let apply_to = |nodes: &[u32], condition| nodes.iter().map(|node| (*node, condition)).collect();
    let all_nodes = [1, 2, 3, 4, 5];
    let rack = Vec::from_iter(100..120);
    let cases: [(_, _, Vec<_>, &[u32]); 14] = [
        ("delay", 5, vec![(2, DELAY)], &[2]),
        ("slow disk", 5, vec![(2, SLOW_DISK)], &[2]),
        ("packet loss", 5, vec![(2, LOSS)], &[2]),
        ("below the margin", 5, vec![(2, Condition { delay_ms: 8, ..DELAY })], &[]),
        ("two of five", 5, apply_to(&[2, 3], DELAY), &[2, 3]),
        ("three faults", 6, vec![(1, DELAY), (2, SLOW_DISK), (3, DELAY)], &[1, 2, 3]),
        ("slow network everywhere", 5, apply_to(&all_nodes, DELAY), &[]),
        ("packet loss everywhere", 5, apply_to(&all_nodes, LOSS), &[]),
        ("slow disks in the majority", 5, apply_to(&[1, 2, 3], SLOW_DISK), &[]),
        ("hot spot", 5, vec![(2, hot_spot)], &[]),
        ("the only node with a light load", 5, vec![(2, light_load)], &[2]),
        ("load of a slow node", 5, vec![(2, substitute)], &[]),
        ("one of 300", 300, vec![(7, DELAY)], &[7]),
        ("one rack of 300", 300, apply_to(&rack, DELAY), &rack),
    ];
    for (case_name, node_count, conditions, expected) in cases {
        let mut model = Model::new(node_count);
        model.run_windows(8, &conditions);
        assert_eq!(Vec::from_iter(model.slow_nodes.clone()), expected, "case: {case_name}");
        model.change_times.clear();
        model.run_windows(40, &conditions);
        assert_eq!(model.change_times, [], "case: {case_name}");
        model.run_windows(28, &[]);
        assert_eq!(model.slow_nodes, [].into(), "case: {case_name}");
    }
}

/// QUORUM-98
#[test]
fn distance_between_zones_makes_no_node_slow() {
    // In these, the smaller zone has over a third of the nodes.
    let mut layouts =
        Vec::from_iter((3..=12).flat_map(|larger| {
            (larger / 2 + 1..=larger).map(move |smaller| vec![larger, smaller])
        }));
    layouts.extend([vec![6, 3], vec![4, 4, 4], vec![5, 2, 1], vec![6, 2, 1]]);
    layouts.retain(|node_counts| !Model::with_zones(node_counts).change_times.is_empty());
    assert_eq!(layouts, Vec::<Vec<u32>>::new());
}

/// QUORUM-98. Some nodes of the smaller zone are the only probe peer in that zone of all their probe peers.
#[test]
fn distance_to_a_small_zone_makes_no_node_slow() {
    let mut layouts = Vec::from_iter(
        (3..=20).flat_map(|larger| (2..=larger / 2).map(move |smaller| vec![larger, smaller])),
    );
    layouts.extend([vec![10, 2, 2], vec![12, 4, 3], vec![5, 5, 2], vec![40, 7]]);
    layouts.retain(|node_counts| !Model::with_zones(node_counts).change_times.is_empty());
    assert_eq!(layouts, Vec::<Vec<u32>>::new());
}

/// The remainder of QUORUM-98. No other node reports the round trip between the two zones.
#[test]
#[should_panic(expected = "the distant zone is slow: slow_nodes={5}")]
fn distance_to_a_zone_of_one_node_makes_no_node_slow() {
    let Model { slow_nodes, .. } = Model::with_zones(&[4, 1]);
    assert!(slow_nodes.is_empty(), "the distant zone is slow: slow_nodes={slow_nodes:?}");
}

/// The remainder of QUORUM-98. The lowest score across zones is that between the two adjacent zones.
#[test]
#[should_panic(expected = "the distant zone is slow: slow_nodes={9, 10, 11, 12}")]
fn distance_to_two_adjacent_zones_makes_no_node_slow() {
    let mut model = Model::with_zones(&[4, 4, 4]);
    model.adjacent_zones = &["0", "1"];
    model.detectors.clear();
    model.run_windows(40, &[]);
    let Model { slow_nodes, .. } = model;
    assert!(slow_nodes.is_empty(), "the distant zone is slow: slow_nodes={slow_nodes:?}");
}

/// The remainder of QUORUM-99. A restarted node takes the congested round trip for the distance of its zone.
#[test]
#[should_panic(expected = "the restart hides the congestion")]
fn smaller_zone_stays_slow_if_it_restarts_behind_a_congested_link() {
    let mut model = Model::with_zones(&[3, 2]);
    model.cross_zone_round_trip = Duration::from_millis(300);
    model.run_windows(40, &[]);
    assert_eq!(model.slow_nodes, [4, 5].into());
    model.detectors.retain(|node, _| node.0 <= 3);
    model.run_windows(40, &[]);
    assert_eq!(model.slow_nodes, [4, 5].into(), "the restart hides the congestion");
}

/// The remainder of QUORUM-99. The reference latency of appends rises with their latency across zones.
#[test]
#[should_panic(expected = "the lack of bandwidth is not detected")]
fn link_that_delays_only_appends_makes_a_smaller_zone_slow() {
    let mut model = Model::with_zone_distance(&[3, 2], Duration::ZERO);
    model.cross_zone_queue_delay = Duration::from_millis(300);
    model.run_windows(40, &[]);
    assert_eq!(model.slow_nodes, [4, 5].into(), "the lack of bandwidth is not detected");
}

/// QUORUM-99
#[test]
fn congested_link_between_zones_makes_only_a_smaller_zone_slow() {
    let cases: [(&[u32], &[u32]); 6] = [
        (&[3, 2], &[4, 5]),
        (&[2, 3], &[1, 2]),
        (&[6, 3], &[7, 8, 9]),
        (&[10, 5], &[11, 12, 13, 14, 15]),
        (&[4, 4], &[]),
        (&[4, 4, 4], &[]),
    ];
    for (node_counts, expected) in cases {
        for distance in [Duration::ZERO, CROSS_ZONE_ROUND_TRIP] {
            let case = format!("node_counts={node_counts:?}, distance={distance:?}");
            let mut model = Model::with_zone_distance(node_counts, distance);
            model.cross_zone_round_trip = Duration::from_millis(300);
            model.run_windows(12, &[]);
            assert_eq!(Vec::from_iter(model.slow_nodes.clone()), expected, "{case}");
            model.change_times.clear();
            model.run_windows(200, &[]);
            assert_eq!(model.change_times, [], "{case}");
            model.cross_zone_round_trip = distance;
            model.run_windows(32, &[]);
            assert_eq!(model.slow_nodes, [].into(), "{case}");
        }
    }
}

#[test]
fn node_of_a_smaller_zone_is_slow_if_its_fault_precedes_its_start() {
    for node_counts in [[3, 2], [6, 3], [10, 5], [8, 2], [8, 1]] {
        let (mut model, node) = (Model::with_zones(&node_counts), node_counts.iter().sum());
        model.detectors.remove(&NodeId(node));
        model.run_windows(20, &[(node, Condition { delay_ms: 100, ..DELAY })]);
        assert_eq!(model.slow_nodes, [node].into(), "{node_counts:?}");
    }
}

#[test]
fn slow_network_everywhere_makes_no_node_of_a_smaller_zone_slow() {
    for node_counts in [[3, 2], [6, 3], [10, 5], [8, 2]] {
        let mut model = Model::with_zones(&node_counts);
        (0..40).for_each(|_| model.run_window(|_| DELAY));
        model.run_windows(40, &[]);
        assert_eq!(model.change_times, [], "{node_counts:?}");
    }
}

#[test]
fn slow_nodes_are_detected_and_recover_despite_the_distance_between_zones() {
    let delay = Condition { delay_ms: 100, ..DELAY };
    for node_counts in [&[4, 4][..], &[3, 2], &[6, 3], &[4, 4, 4], &[5, 2, 1], &[10, 5], &[8, 2]] {
        let single_nodes = (1..=node_counts.iter().sum()).map(|node| vec![node]);
        let smaller_zone = (node_counts == [3, 2]).then_some(vec![4, 5]);
        for expected in single_nodes.chain(smaller_zone) {
            let mut model = Model::with_zones(node_counts);
            model.run_windows(12, &Vec::from_iter(expected.iter().map(|node| (*node, delay))));
            assert_eq!(Vec::from_iter(model.slow_nodes.clone()), expected, "{node_counts:?}");
            model.run_windows(32, &[]);
            assert_eq!(model.slow_nodes, [].into(), "{node_counts:?}, {expected:?}");
        }
    }
}

/// QUORUM-82. The fsyncs of node 2 wait for a CPU or for its disk, and those of its peers do not.
#[test]
fn waits_for_a_cpu_make_a_node_slow_only_if_its_peers_have_none() {
    let starved = Condition { delay_ms: 15, lacks_cpu_time: true, ..DELAY };
    let cases: [(_, _, _, &[u32]); 3] = [
        ("all nodes lack CPU time", starved, Condition { sync_ms: 150, ..starved }, &[]),
        ("a slow disk besides", starved, Condition { sync_ms: 400, ..starved }, &[2]),
        (
            "one node lacks CPU time",
            Condition::default(),
            Condition { delay_ms: 30, ..starved },
            &[2],
        ),
    ];
    for (case_name, peer_condition, condition, expected) in cases {
        let mut model = Model::new(5);
        let conditions =
            [1, 2, 3, 4, 5].map(|node| (node, if node == 2 { condition } else { peer_condition }));
        model.run_windows(20, &conditions);
        assert_eq!(Vec::from_iter(model.slow_nodes), expected, "case: {case_name}");
    }
}

#[test]
fn single_stalls_make_no_node_slow_even_beside_a_slow_one() {
    let stall = Condition { delay_ms: 900, sync_ms: 900, ..DELAY };
    let mut model = Model::new(5);
    for _ in 0..10 {
        model.run_windows(2, &[(1, DELAY), (2, stall)]);
        model.run_windows(10, &[(1, DELAY)]);
    }
    assert_eq!((model.slow_nodes, model.change_times.len()), ([1].into(), 1));
}

#[test]
fn fsync_that_spans_windows_makes_a_node_slow_only_if_it_hangs_or_recurs() {
    for (window_count, stall_count, expected) in [(5, 1, false), (8, 1, true), (3, 3, true)] {
        let mut model = Model::new(5);
        for index in (0..stall_count).flat_map(|_| 0..=window_count) {
            let (sync_ms, is_sync_running) = (250 + 500 * index, index < window_count);
            model.run_windows(1, &[(2, Condition { sync_ms, is_sync_running, ..SLOW_DISK })]);
        }
        model.run_windows(6, &[]);
        assert_eq!(model.slow_nodes.contains(&2), expected, "window_count={window_count}");
    }
}

#[test]
fn concurrent_fsyncs_that_end_together_are_one_stall() {
    let mut model = Model::new(5);
    for index in 0..5 {
        let condition =
            Condition { sync_ms: 250 + 500 * index, is_sync_running: true, ..SLOW_DISK };
        model.run_windows(1, &[(2, condition)]);
    }
    // The second pair ends in the next window.
    for latencies_ms in [[2700, 2500], [2400, 1200]] {
        let detector = model.detectors.get_mut(&NodeId(2)).unwrap();
        for latency in latencies_ms.map(Duration::from_millis) {
            detector.record_latency(LatencySignal::LogSync, None, latency);
        }
        model.run_windows(1, &[]);
    }
    model.run_windows(6, &[]);
    assert_eq!(model.change_times, []);
}

#[test]
fn node_that_is_slow_only_under_load_returns_ever_more_rarely() {
    let mut model = Model::new(5);
    while model.change_times.len() < 12 {
        let condition = if model.slow_nodes.is_empty() { SLOW_DISK } else { Condition::default() };
        model.run_windows(1, &[(1, condition)]);
    }
    model.run_windows(4000, &[]);
    model.run_windows(6, &[(1, SLOW_DISK)]);
    model.run_windows(40, &[]);
    let durations = model.change_times.chunks(2).map(|times| (times[1] - times[0]).as_secs());
    assert_eq!(Vec::from_iter(durations), [13, 33, 93, 273, 603, 603, 13]);
}

#[test]
fn probe_peers_are_symmetric_and_at_most_four() {
    for node_count in [5, 6, 9, 11, 299, 300] {
        let map = create_map(node_count);
        for node in map.list_up_nodes() {
            let peers = map.list_probe_peers(node);
            assert_eq!(peers.len(), PROBE_PEER_COUNT, "node_count={node_count}");
            assert!(peers.iter().all(|peer| map.list_probe_peers(*peer).contains(&node)));
        }
    }
}

#[test]
fn at_most_one_probe_peer_is_in_the_same_of_three_zones() {
    for node_count in (5..=45).chain([300]) {
        let mut map = create_map(node_count);
        map.nodes.iter_mut().for_each(|(id, node)| node.info.zone = (id.0 % 3).to_string());
        for node in map.list_up_nodes() {
            let peers = map.list_probe_peers(node);
            let count = peers.iter().filter(|peer| peer.0 % 3 == node.0 % 3).count();
            assert!(peers.len() == PROBE_PEER_COUNT && count <= 1, "{node_count}: {peers:?}");
        }
    }
}

#[test]
fn queueing_causes_no_further_eviction_in_a_cluster_without_spare_capacity() {
    let queueing = Condition { sync_ms: 12, ..SLOW_DISK };
    let busy = Condition { load: 2000.0, ..Condition::default() };
    // (name, the earlier conditions of nodes 1, 3 and 4, the condition of node 2, it is evicted)
    let cases = [
        ("spare capacity", vec![], queueing, true),
        ("beside a slow node", vec![DELAY], queueing, false),
        ("substitute", vec![], Condition { is_substitute: true, ..queueing }, false),
        ("high load", vec![busy; 3], Condition { load: 2000.0, ..queueing }, false),
        ("fault beside a slow node", vec![DELAY], SLOW_DISK, true),
    ];
    for (case_name, earlier, condition, expected) in cases {
        let mut conditions: Vec<_> = [1, 3, 4].into_iter().zip(earlier).collect();
        let mut model = Model::new(5);
        model.run_windows(10, &conditions);
        conditions.push((2, condition));
        model.run_windows(10, &conditions);
        assert_eq!(model.slow_nodes.contains(&2), expected, "case: {case_name}");
    }
}
