mod outages;

use tiermem_proto::BootId;

use super::*;
use crate::{COPYSETS_PER_NODE, Founder, NodeInfo};

const OPTIONS: BalancerOptions =
    BalancerOptions { max_moves_per_node: 4, balance_interval: Duration::from_secs(300) };
const ROUND_INTERVAL: Duration = Duration::from_secs(5);

/// A map whose shard leaders finish each move within one round.
struct Model {
    map: ClusterMap,
    balancer: Balancer,
    zone_count: usize,
    now: Duration,
    /// The bytes and the request rate of the shards that have any.
    measurements: BTreeMap<ShardId, (u64, f32)>,
    moved_replica_count: usize,
    leader_change_count: usize,
}

fn describe_node(index: usize, zone_count: usize) -> NodeInfo {
    let (name, zone) = (format!("n{index}"), format!("z{}", index % zone_count));
    NodeInfo { name, zone, ..NodeInfo::default() }
}

impl Model {
    fn new(node_count: usize, shard_count: u32, zone_count: usize) -> Self {
        let founders: Vec<Founder> = (1..=node_count)
            .map(|index| Founder {
                info: describe_node(index, zone_count),
                boot: BootId::default(),
            })
            .collect();
        Self {
            map: ClusterMap::create(BootId::default(), &founders, shard_count, 0, 1.0).unwrap(),
            balancer: Balancer::new(OPTIONS),
            zone_count,
            now: Duration::ZERO,
            measurements: BTreeMap::new(),
            moved_replica_count: 0,
            leader_change_count: 0,
        }
    }

    fn add_nodes(&mut self, count: usize) {
        for _ in 0..count {
            let info = describe_node(self.map.nodes.len() + 1, self.zone_count);
            self.map.apply(Command::Register(info)).unwrap();
        }
    }

    /// Returns whether the balancer has changed the map.
    fn run_round(&mut self, is_converged: bool) -> bool {
        self.now += ROUND_INTERVAL;
        for &shard in self.map.shards.keys() {
            let (local_bytes, requests_per_second) =
                self.measurements.get(&shard).copied().unwrap_or_default();
            let map_version = self.map.version;
            let report = ShardReport {
                shard,
                map_version,
                is_converged,
                local_bytes,
                requests_per_second,
                progress: RepairProgress::Running,
            };
            self.balancer.record_report(report, self.now);
        }
        let nodes = self.map.list_up_nodes().collect();
        let Some(command) = self.balancer.plan_command(&self.map, &nodes, self.now) else {
            return false;
        };
        if let Command::ChangeShards { changes, .. } = &command {
            for (_, change) in changes {
                self.moved_replica_count +=
                    usize::from(matches!(change, ShardChange::StartMove(_)));
                self.leader_change_count +=
                    usize::from(matches!(change, ShardChange::SetLeader(_)));
            }
        }
        let previous = self.map.clone();
        self.map.apply(command).unwrap();
        let delta = self.map.extract_delta(previous.version).unwrap();
        assert_eq!(previous.apply_delta(delta).as_ref(), Some(&self.map));
        assert!(self.count_copysets() <= COPYSETS_PER_NODE * self.map.nodes.len());
        true
    }

    fn run_until_stable(&mut self) {
        let is_stable = (0..2000).any(|_| !self.run_round(true));
        assert!(is_stable, "the balancer still changes the map after 2000 rounds");
    }

    fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.now < end {
            self.run_round(true);
        }
    }

    fn count_copysets(&self) -> usize {
        self.map.data_shards().map(|(_, shard)| shard.get_copyset()).collect::<BTreeSet<_>>().len()
    }

    /// The lowest and highest sum of `weigh` over the first `member_count` replicas on a node.
    fn measure_range(&self, member_count: usize, weigh: impl Fn(ShardId) -> u64) -> (u64, u64) {
        let totals: BTreeSet<u64> = (self.map.list_up_nodes())
            .map(|node| {
                let shards = self.map.data_shards();
                let shards = shards.filter(|(_, s)| s.replicas[..member_count].contains(&node));
                shards.map(|(id, _)| weigh(id)).sum()
            })
            .collect();
        (*totals.first().unwrap(), *totals.last().unwrap())
    }

    fn count_zone_excess(&self) -> usize {
        let shards = self.map.shards.values();
        shards.map(|shard| self.map.count_zone_excess(shard.replicas.iter().copied())).sum()
    }
}

#[test]
fn new_cluster_is_stable() {
    let mut model = Model::new(50, 0, 3);
    model.run_for(3 * OPTIONS.balance_interval);
    assert_eq!(model.map.version, 1);
}

#[test]
fn growth_moves_only_the_necessary_replicas() {
    // Each case is (founders, shards, zones, added nodes).
    let cases =
        [(5, 12, 1, 1), (10, 22, 1, 1), (48, 120, 3, 12), (5, 600, 1, 295), (6, 600, 3, 294)];
    for case @ (node_count, shard_count, zone_count, added_count) in cases {
        let mut model = Model::new(node_count, shard_count, zone_count);
        model.run_until_stable();
        model.moved_replica_count = 0;
        model.add_nodes(added_count);
        model.run_until_stable();
        let (moved_count, necessary_count) = (model.moved_replica_count, 10 * added_count);
        let (replicas, leaders) = (model.measure_range(5, |_| 1), model.measure_range(1, |_| 1));
        let result = format!("{case:?}: {moved_count} moves, {replicas:?}, {leaders:?}");
        println!("{result}, {} copysets, {:?}", model.count_copysets(), model.now);
        assert!(moved_count * 10 <= necessary_count * 11, "{result}");
        assert!(replicas.0 >= 9 && replicas.1 <= 11, "{result}");
        assert!(leaders.0 >= 1 && leaders.1 <= 3, "{result}");
        assert!(zone_count == 1 || model.count_zone_excess() == 0, "{result}");
    }
}

#[test]
fn five_nodes_grow_by_splits_and_then_by_moves() {
    let mut model = Model::new(5, 0, 1);
    model.add_nodes(45);
    while let commands = model.map.plan_growth_splits(2.0)
        && !commands.is_empty()
    {
        commands.into_iter().for_each(|command| model.map.apply(command).unwrap());
        assert!(!model.run_round(true));
        for (shard, request) in model.map.split_requests.clone() {
            let mut local = model.map.clone();
            local.insert_shard(request.child, &request.key);
            model.map.apply(Command::FinishSplit { shard, child: request.child }).unwrap();
            let delta = model.map.extract_delta(local.version).unwrap();
            assert_eq!(local.apply_delta(delta).as_ref(), Some(&model.map));
        }
    }
    model.run_until_stable();
    let measure_width = |id| model.map.shards[&id].range.count_hashes() * 1000 / (1 << 32);
    let (replicas, leaders) =
        (model.measure_range(5, measure_width), model.measure_range(1, measure_width));
    let result = format!("{} moves, {replicas:?}, {leaders:?}", model.moved_replica_count);
    println!("{result}");
    assert!(model.moved_replica_count <= 500 && replicas.1 <= 115 && leaders.1 <= 25, "{result}");
}

#[test]
fn many_shards_share_a_bounded_number_of_copysets() {
    let mut model = Model::new(10, 1000, 1);
    model.add_nodes(10);
    model.run_until_stable();
    model.map.apply(Command::MarkDown(NodeId(3))).unwrap();
    model.run_until_stable();
    let (lowest, highest) = model.measure_range(5, |_| 1);
    assert!(lowest >= 225 && highest <= 300, "replicas on a node: {lowest} to {highest}");
}

#[test]
fn moves_wait_for_health_and_respect_the_limit() {
    let mut model = Model::new(10, 100, 1);
    model.add_nodes(1);
    assert!(!model.run_round(false));
    assert!(model.run_round(true));
    let moving: BTreeSet<_> = (model.map.shards.values())
        .filter(|shard| !shard.moves.is_empty())
        .map(|shard| shard.get_copyset())
        .collect();
    assert!((1..=OPTIONS.max_moves_per_node).contains(&moving.len()), "{moving:?}");
    assert!(!model.run_round(false));
}

#[test]
fn new_zones_take_replicas_until_no_zone_has_a_majority() {
    let mut model = Model::new(5, 30, 1);
    model.zone_count = 3;
    model.add_nodes(16);
    model.run_until_stable();
    assert_eq!(model.count_zone_excess(), 0);
}

#[test]
fn skewed_bytes_and_load_are_balanced_after_the_interval() {
    let mut model = Model::new(20, 80, 1);
    let heavy = model.map.data_shards().filter(|(_, shard)| shard.replicas[0].0 <= 4);
    let heavy: BTreeSet<ShardId> = heavy.map(|(id, _)| id).collect();
    let weigh = |id| if heavy.contains(&id) { 5 } else { 1 };
    let measure = |id| (id, (weigh(id) << 30, weigh(id) as f32 * 100.0));
    model.measurements = model.map.data_shards().map(|(id, _)| measure(id)).collect();
    model.run_for(OPTIONS.balance_interval - ROUND_INTERVAL);
    assert_eq!(model.map.version, 1);
    assert_eq!((model.measure_range(5, weigh), model.measure_range(1, weigh)), ((20, 68), (4, 20)));
    model.run_for(10 * OPTIONS.balance_interval);
    let (replicas, leaders) = (model.measure_range(5, weigh), model.measure_range(1, weigh));
    assert!(replicas.1 <= 41 && leaders.1 <= 11, "{replicas:?} of 36, {leaders:?} of 7.2");
    let version = model.map.version;
    model.run_for(10 * OPTIONS.balance_interval);
    assert_eq!(model.map.version, version);
}

#[test]
fn fluctuating_load_changes_nothing() {
    let mut model = Model::new(20, 0, 1);
    for step in 0..360 {
        let measure = |id: ShardId| (id, (1 << 30, [100.0, 1000.0][(id.0 as usize + step) % 2]));
        model.measurements = model.map.data_shards().map(|(id, _)| measure(id)).collect();
        model.run_for(2 * ROUND_INTERVAL);
    }
    assert_eq!((model.moved_replica_count, model.leader_change_count), (0, 0));
}

#[test]
fn replacement_keeps_the_zones_apart() {
    let mut model = Model::new(12, 0, 3);
    model.map.apply(Command::MarkDown(NodeId(4))).unwrap();
    assert!(model.map.shards.values().all(|shard| !shard.replicas.contains(&NodeId(4))));
    assert_eq!(model.count_zone_excess(), 0);
}

#[test]
fn down_node_is_replaced_once_another_joins() {
    let mut model = Model::new(5, 0, 3);
    model.map.apply(Command::MarkDown(NodeId(2))).unwrap();
    assert!(model.map.shards.values().all(|shard| shard.replicas[1..].contains(&NodeId(2))));
    model.add_nodes(1);
    let expected = [crate::ReplicaMove { source: NodeId(2), target: NodeId(6) }];
    for shard in model.map.shards.values() {
        assert_eq!(shard.get_copyset(), [1, 3, 4, 5, 6].map(NodeId).into());
        assert_eq!(shard.moves, expected);
    }
}

#[test]
fn outdated_plan_and_repeated_registration_keep_the_version() {
    let mut model = Model::new(6, 0, 3);
    model.map.apply(Command::MarkDown(NodeId(2))).unwrap();
    let expected = model.map.clone();
    let changes = vec![(ShardId(1), ShardChange::FinishMoves)];
    model.map.apply(Command::ChangeShards { map_version: 1, changes }).unwrap();
    model.map.apply(Command::Register(describe_node(1, 3))).unwrap();
    assert_eq!(model.map, expected);
}

#[test]
fn refused_commands_leave_the_map_unchanged() {
    let mut map = Model::new(5, 0, 3).map;
    map.apply(Command::DeclareLost { node: NodeId(1), accept_data_loss: false }).unwrap();
    let expected = map.clone();
    assert!(map.apply(Command::Register(describe_node(1, 3))).is_err());
    assert!(map.apply(Command::Drain(NodeId(2))).is_err());
    assert_eq!(map, expected);
}

#[test]
fn delta_holds_only_the_changed_entries() {
    let mut model = Model::new(300, 0, 3);
    let first = model.map.clone();
    model.map.apply(Command::MarkDown(NodeId(7))).unwrap();
    let second = model.map.clone();
    model.add_nodes(1);
    let delta = model.map.extract_delta(first.version).unwrap();
    let sizes = [tiermem_proto::codec::encode(&delta), tiermem_proto::codec::encode(&first)];
    assert!(sizes[0].len() * 20 < sizes[1].len(), "{:?}", sizes.map(|bytes| bytes.len()));
    assert_eq!(second.apply_delta(delta.clone()).as_ref(), Some(&model.map));
    assert_eq!(model.map.apply_delta(delta), None);
    assert_eq!(first.apply_delta(model.map.extract_delta(second.version).unwrap()), None);
}

#[test]
fn delta_holds_only_the_changed_floors_from_cluster_version_6() {
    use tiermem_proto::codec::{encode, version::ClusterVersion};
    use tiermem_proto::{CommitFloor, CommitFloors};

    let raise_floors = |ids: std::ops::Range<u32>, index| {
        let floor = CommitFloor { position: (1, index).into(), ..CommitFloor::default() };
        Command::RaiseFloors(
            CommitFloors(ids.map(|id| (ShardId(id), floor.clone())).collect()).into(),
        )
    };
    let mut maps = vec![Model::new(300, 10_000, 3).map];
    // The last floor is that of a shard which the map lacks.
    for command in [
        raise_floors(0..10_000, 2),
        Command::ActivateVersion(ClusterVersion::V6),
        raise_floors(7..9, 3),
        raise_floors(10_000..10_002, 3),
    ] {
        let mut map = maps[maps.len() - 1].clone();
        map.apply(command).unwrap();
        for base in &maps {
            assert!(
                base.apply_delta(map.extract_delta(base.version).unwrap()).as_ref() == Some(&map)
            );
        }
        maps.push(map);
    }
    let sizes = [
        encode(&maps[4].extract_delta(maps[2].version)).len(),
        encode(&maps[4]).len(),
        encode(&maps[4].extension).len(),
    ];
    println!("bytes of the delta, the map and its extension: {sizes:?}");
    assert!(sizes[0] < 500, "{sizes:?}");
}

#[test]
fn change_of_one_shard_affects_no_other() {
    let previous = Model::new(30, 1000, 3).map;
    let (mut map, id) = (previous.clone(), ShardId(700));
    let changes = vec![(id, ShardChange::SetLeader(map.shards[&id].replicas[1]))];
    map.apply(Command::ChangeShards { map_version: map.version, changes }).unwrap();
    assert_eq!(map.list_affected_shards(&previous), Some(vec![id]));
    assert_eq!(map.list_shards_changed_after(previous.version), Some(vec![id]));
    map.apply(Command::MarkDown(NodeId(7))).unwrap();
    assert_eq!(map.list_affected_shards(&previous), None);
    assert_eq!(map.list_shards_changed_after(previous.version), None);
}

#[test]
fn nodes_get_replicas_and_leaderships_in_proportion_to_their_capacity() {
    // Each case is (nodes, small nodes, shards, replicas of a small node, its leaderships).
    for case @ (node_count, small_count, shard_count, replicas, leaderships) in
        [(20, 10, 200, 20, 4), (5, 2, 28, 28, 2)]
    {
        let mut model = Model::new(node_count, shard_count, 1);
        for node in model.map.list_up_nodes() {
            model.balancer.record_capacity(node, if node.0 <= small_count { 100 } else { 400 });
        }
        model.run_until_stable();
        for (member_count, expected) in [(5, replicas), (1, leaderships)] {
            let tolerance = (shard_count as usize * member_count / node_count * 15).div_ceil(100);
            for node in (1..=small_count).map(NodeId) {
                let shards = model.map.data_shards();
                let count =
                    shards.filter(|(_, s)| s.replicas[..member_count].contains(&node)).count();
                assert!(count.abs_diff(expected) <= tolerance, "{case:?}: node {node} has {count}");
            }
        }
    }
}

#[test]
fn joining_node_receives_at_most_its_limit_of_replicas() {
    check_move_limit(72);
}

fn check_move_limit(shard_count: u32) {
    let mut model = Model::new(6, shard_count, 1);
    model.add_nodes(1);
    while model.run_round(true) {
        let move_count: usize = model.map.data_shards().map(|(_, shard)| shard.moves.len()).sum();
        assert!(move_count <= OPTIONS.max_moves_per_node, "move_count={move_count}");
    }
    assert!(model.moved_replica_count > 40, "moved={}", model.moved_replica_count);
}

/// ZONE-6. With over 16 shards for each node, one move unit exceeds the limit.
#[test]
#[should_panic(expected = "move_count=")]
fn joining_node_receives_at_most_its_limit_of_very_many_replicas() {
    check_move_limit(240);
}
