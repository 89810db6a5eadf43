//! Failures of nodes and zones at cluster version 6.

use tiermem_proto::codec::version::ClusterVersion;

use super::*;
use crate::{OutageCommand, OutageDetector, ShardAssignment};

const FAILURE_TIMEOUT: Duration = Duration::from_secs(60);

/// A [`Model`] with stopped nodes, whose shards report what real leaders would.
struct OutageModel {
    model: Model,
    detector: OutageDetector,
    stop_times: BTreeMap<NodeId, Duration>,
    /// The report of a shard with unfinished moves; `None` finishes them within a round.
    move_progress: Option<RepairProgress>,
}

impl OutageModel {
    fn new(node_count: usize, shard_count: u32) -> Self {
        let mut model = Model::new(node_count, shard_count, 3);
        model.map.apply(Command::ActivateVersion(ClusterVersion::V6)).unwrap();
        let (detector, stop_times, move_progress) = Default::default();
        Self { model, detector, stop_times, move_progress }
    }

    fn list_zone_nodes(&self) -> BTreeSet<NodeId> {
        self.model.map.nodes.keys().copied().filter(|node| node.0 % 3 == 0).collect()
    }

    fn stop_nodes(&mut self, nodes: impl IntoIterator<Item = NodeId>) {
        self.stop_times.extend(nodes.into_iter().map(|node| (node, self.model.now)));
    }

    fn start_nodes(&mut self, nodes: impl IntoIterator<Item = NodeId>) {
        for node in nodes {
            self.stop_times.remove(&node);
            self.model.map.apply(Command::Register(describe_node(node.0 as usize, 3))).unwrap();
        }
    }

    fn run_for(&mut self, duration: Duration) {
        let Self { model: Model { map, balancer, now, .. }, detector, stop_times, .. } = self;
        let end = *now + duration;
        while *now < end {
            *now += ROUND_INTERVAL;
            let measure_inactivity = |node| *now - *stop_times.get(&node).unwrap_or(now);
            for command in detector.plan_commands(map, measure_inactivity, FAILURE_TIMEOUT, *now) {
                map.apply(command).unwrap();
            }
            for (&shard, assignment) in map.shards.iter() {
                // A shard without copies on a former member converges without it.
                let has_copies = shard.0 % 2 == 1;
                let is_waiting =
                    assignment.replicas.iter().any(|node| stop_times.contains_key(node))
                        || has_copies && map.list_reversible_moves(assignment).next().is_some();
                let progress = (self.move_progress.filter(|_| !assignment.moves.is_empty()))
                    .or(is_waiting.then_some(RepairProgress::Waiting));
                let report = ShardReport {
                    shard,
                    map_version: map.version,
                    is_converged: progress.is_none(),
                    local_bytes: 0,
                    requests_per_second: 0.0,
                    progress: progress.unwrap_or_default(),
                };
                balancer.record_report(report, *now);
            }
            let nodes = map.list_up_nodes().filter(|node| !stop_times.contains_key(node)).collect();
            if let Some(command) = balancer.plan_command(map, &nodes, *now) {
                map.apply(command).unwrap();
            }
        }
    }

    fn list_running_voter_counts(&self) -> BTreeSet<usize> {
        let is_running = |node: &&NodeId| !self.stop_times.contains_key(node);
        self.model
            .map
            .shards
            .values()
            .map(|s| s.replicas.iter().filter(is_running).count())
            .collect()
    }

    fn list_layout(&self) -> Vec<(NodeId, BTreeSet<NodeId>)> {
        let describe_shard = |shard: &ShardAssignment| (shard.replicas[0], shard.get_copyset());
        self.model.map.shards.values().map(describe_shard).collect()
    }

    /// The unfinished moves of data shards to each node.
    fn count_moves(&self) -> BTreeMap<NodeId, usize> {
        let mut counts = BTreeMap::new();
        for change in self.model.map.data_shards().flat_map(|(_, shard)| &shard.moves) {
            *counts.entry(change.target).or_default() += 1;
        }
        counts
    }
}

#[test]
fn zone_outage_leaves_four_voters_and_its_end_restores_the_layout() {
    let mut outage = OutageModel::new(45, 1080);
    let expected = outage.list_layout();
    outage.stop_nodes(outage.list_zone_nodes());
    outage.run_for(5 * FAILURE_TIMEOUT);
    assert_eq!(outage.list_running_voter_counts(), [4].into());
    assert_eq!(outage.model.count_zone_excess(), 0);
    assert!(outage.model.count_copysets() <= COPYSETS_PER_NODE * 45);
    for node in outage.list_zone_nodes() {
        outage.start_nodes([node]);
        outage.run_for(ROUND_INTERVAL);
    }
    outage.run_for(3 * FAILURE_TIMEOUT);
    assert!(outage.list_layout() == expected);
    assert!(outage.count_moves().is_empty());
    assert_eq!(outage.model.map.extension.outages, Default::default());
}

#[test]
fn zone_is_replaced_after_its_timeout_and_separated_after_its_return() {
    let mut outage = OutageModel::new(30, 0);
    outage.stop_nodes(outage.list_zone_nodes());
    outage.run_for(30 * FAILURE_TIMEOUT);
    assert_eq!(outage.list_running_voter_counts(), [4].into());
    outage.run_for(3 * FAILURE_TIMEOUT);
    assert_eq!(outage.list_running_voter_counts(), [5].into());
    assert!(!can_separate_zones(&outage.model.map, &BTreeMap::new()));
    outage.start_nodes(outage.list_zone_nodes());
    assert!(can_separate_zones(&outage.model.map, &BTreeMap::new()));
    outage.run_for(3 * FAILURE_TIMEOUT);
    assert_eq!(outage.model.count_zone_excess(), 0);
}

#[test]
fn node_that_does_not_return_with_its_zone_is_replaced() {
    let mut outage = OutageModel::new(30, 0);
    outage.stop_nodes(outage.list_zone_nodes());
    outage.run_for(3 * FAILURE_TIMEOUT);
    outage.start_nodes(outage.list_zone_nodes().into_iter().skip(1));
    outage.run_for(2 * FAILURE_TIMEOUT);
    assert_eq!(outage.list_running_voter_counts(), [5].into());
    assert_eq!(outage.model.count_zone_excess(), 0);
}

#[test]
fn planned_stop_keeps_all_replicas_until_it_expires() {
    let mut outage = OutageModel::new(30, 0);
    let (expected, nodes) = (outage.list_layout(), outage.list_zone_nodes());
    let stop = OutageCommand::PlanStop { nodes: nodes.clone(), end_time_us: 10 };
    outage.model.map.apply(Command::Outage(stop)).unwrap();
    outage.stop_nodes(nodes);
    outage.run_for(5 * FAILURE_TIMEOUT);
    assert!(outage.list_layout() == expected);
    outage.model.map.apply(Command::Outage(OutageCommand::ExpireStops { time_us: 10 })).unwrap();
    outage.run_for(FAILURE_TIMEOUT);
    assert_eq!(outage.list_running_voter_counts(), [4].into());
}

/// Returns a model of eight nodes, those with a planned stop, and a move to one of them that was planned before it.
/// They have two voters of each group.
fn plan_stop_after_joins() -> (Model, BTreeSet<NodeId>, Command) {
    plan_stop_at_version(ClusterVersion::V7)
}

fn plan_stop_at_version(version: ClusterVersion) -> (Model, BTreeSet<NodeId>, Command) {
    let mut model = Model::new(5, 8, 1);
    model.map.apply(Command::ActivateVersion(version)).unwrap();
    model.add_nodes(3);
    let nodes = BTreeSet::from_iter((4..=8).map(NodeId));
    let change =
        ShardChange::StartMove(crate::ReplicaMove { source: NodeId(1), target: NodeId(6) });
    let earlier_plan = Command::ChangeShards {
        map_version: model.map.version,
        changes: vec![(ShardId(1), change)],
    };
    let stop = OutageCommand::PlanStop { nodes: nodes.clone(), end_time_us: 10 };
    model.map.apply(Command::Outage(stop)).unwrap();
    (model, nodes, earlier_plan)
}

/// ZONE-8
#[test]
fn no_move_gives_the_nodes_of_a_planned_stop_a_majority() {
    for cause in ["balance", "drain", "earlier plan"] {
        let (mut model, nodes, earlier_plan) = plan_stop_after_joins();
        match cause {
            "drain" => model.map.apply(Command::Drain(NodeId(1))).unwrap(),
            "earlier plan" => model.map.apply(earlier_plan).unwrap(),
            _ => {}
        }
        model.run_until_stable();
        assert_eq!(model.map.find_dependent_shard(&nodes), None, "cause: {cause}");
        model.map.apply(Command::Outage(OutageCommand::ExpireStops { time_us: 10 })).unwrap();
        model.run_until_stable();
        assert!(model.map.find_dependent_shard(&nodes).is_some(), "cause: {cause}");
    }
}

#[test]
fn second_planned_stop_of_one_node_keeps_the_guard_of_its_zone() {
    let (mut model, nodes, _) = plan_stop_after_joins();
    for (id, node) in &mut model.map.nodes {
        node.info.zone = nodes.contains(id).to_string();
    }
    let stop = OutageCommand::PlanStop { nodes: [NodeId(6)].into(), end_time_us: 20 };
    model.map.apply(Command::Outage(stop)).unwrap();
    model.run_until_stable();
    assert_eq!(model.map.find_dependent_shard(&nodes), None);
}

/// The remainder of ZONE-8. The map has one end time for each node, so the second stop separates it from the others.
#[test]
#[should_panic(expected = "a shard has no quorum during the planned stop")]
fn second_planned_stop_of_one_node_keeps_the_guard_without_zones() {
    let (mut model, nodes, _) = plan_stop_after_joins();
    model.map.nodes.values_mut().for_each(|node| node.info.zone.clear());
    let stop = OutageCommand::PlanStop { nodes: [NodeId(6)].into(), end_time_us: 20 };
    model.map.apply(Command::Outage(stop)).unwrap();
    model.run_until_stable();
    let shard = model.map.find_dependent_shard(&nodes);
    assert_eq!(shard, None, "a shard has no quorum during the planned stop");
}

/// The remainder of ZONE-8. At cluster version 6, the control group applies a plan that precedes the stop.
#[test]
#[should_panic(expected = "a shard has no quorum during the planned stop")]
fn planned_stop_cancels_an_earlier_plan_at_cluster_version_6() {
    let (mut model, nodes, earlier_plan) = plan_stop_at_version(ClusterVersion::V6);
    assert_eq!(model.map.find_dependent_shard(&nodes), None);
    model.map.apply(earlier_plan).unwrap();
    let shard = model.map.find_dependent_shard(&nodes);
    assert_eq!(shard, None, "a shard has no quorum during the planned stop");
}

/// The remainder of ZONE-8. The map does not record the failure of a draining node, so it counts as a voter.
#[test]
#[should_panic(expected = "the drain waits for the planned stop")]
fn planned_stop_delays_no_drain_of_a_crashed_node() {
    for has_planned_stop in [false, true] {
        let (Model { mut map, .. }, ..) = plan_stop_after_joins();
        if !has_planned_stop {
            map.apply(Command::Outage(OutageCommand::ExpireStops { time_us: 10 })).unwrap();
        }
        map.apply(Command::Drain(NodeId(1))).unwrap();
        let responsive_nodes = map.list_up_nodes().collect();
        let command = Balancer::new(OPTIONS).plan_command(&map, &responsive_nodes, ROUND_INTERVAL);
        command.into_iter().for_each(|command| map.apply(command).unwrap());
        let has_moves = map.shards.values().any(|shard| !shard.replicas.contains(&NodeId(1)));
        assert!(has_moves || has_planned_stop, "the drain does not start");
        assert!(has_moves, "the drain waits for the planned stop");
    }
}

#[test]
fn crashed_draining_node_counts_as_absent_during_a_planned_stop() {
    let mut model = Model::new(5, 1, 1);
    model.map.apply(Command::ActivateVersion(ClusterVersion::V7)).unwrap();
    model.add_nodes(2);
    let nodes = BTreeSet::from_iter((5..=7).map(NodeId));
    let stop = OutageCommand::PlanStop { nodes: nodes.clone(), end_time_us: 10 };
    model.map.apply(Command::Outage(stop)).unwrap();
    (1..=2).for_each(|id| model.map.apply(Command::Drain(NodeId(id))).unwrap());
    for crashed_node in [1, 2].map(NodeId) {
        let (mut map, mut balancer) = (model.map.clone(), Balancer::new(OPTIONS));
        let responsive_nodes = map.nodes.keys().copied().filter(|id| *id != crashed_node).collect();
        if let Some(command) = balancer.plan_command(&map, &responsive_nodes, ROUND_INTERVAL) {
            map.apply(command).unwrap();
        }
        let absent_nodes = nodes.iter().copied().chain([crashed_node]).collect();
        assert_eq!(map.find_dependent_shard(&absent_nodes), None, "crashed_node={crashed_node}");
    }
}

#[test]
fn planned_stop_delays_no_repair_of_a_lost_node() {
    let (mut model, ..) = plan_stop_after_joins();
    model.map.apply(Command::DeclareLost { node: NodeId(1), accept_data_loss: false }).unwrap();
    model.run_until_stable();
    assert!(model.map.shards.values().all(|shard| !shard.replicas.contains(&NodeId(1))));
}

/// SPACE-25
#[test]
fn replaced_target_of_a_move_becomes_a_source_from_cluster_version_7() {
    // (name, version, started moves, expected moves)
    type Moves = &'static [(u32, u32)];
    let cases: [(&str, _, Moves, Moves); 5] = [
        ("stored entries", ClusterVersion::V6, &[(1, 6), (6, 7)], &[(1, 7)]),
        ("stored entries, back to the source", ClusterVersion::V6, &[(1, 6), (6, 1)], &[(1, 1)]),
        ("to a third node", ClusterVersion::V7, &[(1, 6), (6, 7)], &[(1, 7), (6, 7)]),
        ("back to the source", ClusterVersion::V7, &[(1, 6), (6, 1)], &[(6, 1)]),
        ("same source", ClusterVersion::V7, &[(1, 6), (2, 1), (1, 7)], &[(2, 7), (1, 7)]),
    ];
    let create_move = |&(source, target): &(u32, u32)| crate::ReplicaMove {
        source: NodeId(source),
        target: NodeId(target),
    };
    for (case_name, version, started, expected) in cases {
        let replicas = (1..=5).map(NodeId).collect();
        let mut shard = ShardAssignment { range: Default::default(), replicas, moves: Vec::new() };
        for change in started.iter().map(create_move) {
            shard.apply_change(ShardChange::StartMove(change), version);
        }
        let expected = Vec::from_iter(expected.iter().map(create_move));
        assert_eq!(shard.moves, expected, "case: {case_name}");
    }
}

/// Returns a model in which a zone has just been declared lost.
fn lose_zone(node_count: usize, shard_count: u32, progress: RepairProgress) -> OutageModel {
    let mut outage = OutageModel::new(node_count, shard_count);
    outage.move_progress = Some(progress);
    outage.stop_nodes(outage.list_zone_nodes());
    for node in outage.list_zone_nodes() {
        outage.model.map.apply(Command::DeclareLost { node, accept_data_loss: false }).unwrap();
    }
    outage
}

#[test]
fn repairs_respect_the_limits_and_start_with_the_fewest_voters() {
    let mut outage = lose_zone(45, 120, RepairProgress::Running);
    let initial = outage.model.map.clone();
    outage.run_for(FAILURE_TIMEOUT);
    let counts = outage.count_moves();
    assert!(counts.values().all(|count| *count <= OPTIONS.max_moves_per_node), "{counts:?}");
    assert!((60..=61).contains(&counts.values().sum::<usize>()), "{counts:?}");
    for (id, _) in outage.model.map.data_shards().filter(|(_, shard)| !shard.moves.is_empty()) {
        let voters = initial.shards[&id].replicas.iter().filter(|node| initial.is_up(**node));
        assert_eq!(voters.count(), 3, "shard {id}");
    }
}

#[test]
fn shards_that_lack_space_move_to_new_nodes() {
    let mut outage = lose_zone(30, 0, RepairProgress::LacksSpace);
    outage.run_for(FAILURE_TIMEOUT);
    assert_eq!(outage.list_running_voter_counts(), [5].into());
    outage.model.add_nodes(12);
    outage.run_for(3 * FAILURE_TIMEOUT);
    let (lowest, highest) = outage.model.measure_range(5, |_| 1);
    assert!(lowest >= 7, "replicas on a node: {lowest} to {highest}");
}
