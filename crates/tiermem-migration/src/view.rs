//! What a leader knows about its shard and its holders at one moment.

use std::collections::BTreeSet;
use std::hash::Hash;

use tiermem_control::{ClusterMap, NodeState, ReplicaMove, ShardAssignment};
use tiermem_placement::holder_space::find_overfilled_holders;
use tiermem_placement::planner::Topology;
use tiermem_placement::reconciler::{TaskReport, compute_fingerprint};
use tiermem_placement::space::{
    MAX_REPAIR_UTILIZATION, Pressure, combine_utilizations, count_local_bytes,
};
use tiermem_placement::{Context, Policy};
use tiermem_proto::{AgingTime, FileId, NodeId, Result};
use tiermem_shard::{ShardRecord, query};
use tiermem_storage::index::Keyspace;

use crate::engine::Engine;

/// One snapshot, with everything that decisions about it need.
pub(crate) struct View {
    pub rows: Keyspace,
    /// `rows` may be newer.
    pub applied_index: u64,
    pub policy: Policy,
    pub topology: Topology,
    pub utilization: f64,
    /// The bytes of all local copies of the shard.
    pub local_bytes: u64,
    pub now: AgingTime,
}

impl View {
    pub fn get_context(&self) -> Context<'_> {
        let pressure = self.get_pressure();
        Context { policy: &self.policy, topology: &self.topology, pressure, now: self.now }
    }

    pub fn get_pressure(&self) -> Pressure {
        Pressure::classify(self.utilization)
    }
}

impl Engine {
    pub(crate) fn take_view(&self) -> Result<View> {
        let snapshot = self.shard.take_snapshot();
        let shard = self.member.check_index(query::get_shard(&snapshot.rows))?;
        let (migrator, map) = (&self.migrator, self.member.get_map());
        let (holders, lost_nodes) =
            (migrator.store.list_holders(&self.shard), migrator.member.cluster.get_lost_nodes());
        let members = &snapshot.applied.membership.members;
        let nodes = Nodes {
            map: &map,
            members: members.keys().copied().collect(),
            lost: lost_nodes.keys().copied().collect(),
        };
        let damaged = self.get_damaged_files(&snapshot.rows, &shard)?;
        let warm_holder = migrator.store.find_warm_holder(&self.shard);
        let running = self.member.cluster.get_running_nodes();
        let mut topology = Topology { warm_holder, damaged, running, ..Topology::default() };
        let policy = self.policy.lock().clone();
        topology.zones = migrator.store.get_holder_zones(&self.shard);
        topology.erased = self.erased_segments.list_items();
        topology.extra_warm_copy_count = policy.warm_copy_count().saturating_sub(1);
        let local_bytes = count_local_bytes(shard.usage, policy.warm_copy_count());
        let spaces = migrator.store.measure_spaces(&holders);
        topology.avoided = find_overfilled_holders(&spaces);
        topology
            .avoided
            .extend(holders.iter().filter(|id| self.member.get_peer_health(**id).is_slow));
        let mut utilizations = Vec::new();
        for id in nodes.members.difference(&nodes.lost) {
            if let Some(space) = spaces.get(id).filter(|_| !shard.excluded_holders.contains(id)) {
                let utilization = space.compute_utilization();
                utilizations.push(utilization);
                topology.eligible.insert(*id);
                if Pressure::classify(utilization) >= Pressure::High {
                    topology.full.insert(*id);
                }
                if utilization >= MAX_REPAIR_UTILIZATION {
                    topology.exhausted.insert(*id);
                }
                if space.available_bytes == 0 {
                    topology.reserve_only.insert(*id);
                }
            }
        }
        topology.refusing = &self.refusing_holders.list_items() & &topology.full;
        nodes.classify_holders(&mut topology, &holders, map.shards.get(&self.shard.id));
        self.classify_unresponsive_holders(&mut topology, &nodes);
        Ok(View {
            applied_index: snapshot.applied.index,
            rows: snapshot.rows,
            policy,
            topology,
            utilization: combine_utilizations(utilizations),
            local_bytes,
            now: migrator.member.get_aging_time(),
        })
    }

    /// Sets `unresponsive` and `unreachable` of `topology`, whose `retained` must be complete.
    fn classify_unresponsive_holders(&self, topology: &mut Topology, nodes: &Nodes<'_>) {
        let get_health = |id: &NodeId| self.member.get_peer_health(*id);
        // A leader hears only from the members of its shard.
        let members = topology.retained.intersection(&nodes.members).copied();
        let suspects =
            members.filter(|id| !get_health(id).is_fast() && !nodes.map.has_planned_stop(*id));
        let failure_timeout = self.member.policy.get_config().cluster.failure_timeout;
        topology.unresponsive =
            self.inactivity_times.update_nodes(suspects.collect(), failure_timeout);
        for id in &topology.retained {
            if (topology.unresponsive.contains(id) || nodes.map.is_down(*id))
                && !get_health(id).is_responsive
            {
                topology.unreachable.insert(*id);
                if !nodes.map.has_planned_stop(*id) {
                    topology.unresponsive.insert(*id);
                }
            }
        }
        let failed = self.former_holders.list_failed_nodes();
        topology.unreachable.extend(failed.difference(&nodes.members));
    }

    /// The report of a task that has left `work` undone. Unless the archive fails, a retry is expected
    /// to succeed only after a change of that work or of the holders in `view`.
    pub(crate) fn report_remaining_work(&self, view: &View, work: impl Hash) -> TaskReport {
        if self.store.packs.get_health().has_failure() {
            return TaskReport::FAILED;
        }
        let Topology {
            eligible,
            retained,
            unresponsive,
            running,
            full,
            exhausted,
            reserve_only,
            damaged,
            ..
        } = &view.topology;
        let holders = (
            [eligible, retained, unresponsive, &**running, full, exhausted, reserve_only],
            view.get_pressure() as u8,
        );
        TaskReport::blocked(compute_fingerprint((work, holders, damaged)))
    }

    /// Scans the file table only when the damaged files have changed.
    fn get_damaged_files(&self, rows: &Keyspace, shard: &ShardRecord) -> Result<BTreeSet<FileId>> {
        if shard.damaged_file_count == 0 {
            return Ok(BTreeSet::new());
        }
        let mut cache = self.damaged_files.lock();
        let is_current = |file: &FileId| {
            let record = query::get_file(rows, *file);
            record.is_ok_and(|record| record.is_some_and(|r| r.is_damaged && r.live_bytes > 0))
        };
        cache.retain(is_current);
        if cache.len() as u64 != shard.damaged_file_count {
            let files = self.list_files_while(rows, None, |_| true)?.into_iter();
            let damaged = files.filter(|(_, record)| record.is_damaged && record.live_bytes > 0);
            *cache = damaged.map(|(file, _)| file).collect();
        }
        Ok(cache.clone())
    }
}

/// The nodes of the cluster, in relation to one shard.
struct Nodes<'a> {
    map: &'a ClusterMap,
    members: BTreeSet<NodeId>,
    lost: BTreeSet<NodeId>,
}

impl Nodes<'_> {
    /// Decides whose copies stay and whose must move. `topology.eligible` must be complete.
    /// `holders` are the members that may take copies, and `shard` is the assignment in the map.
    fn classify_holders(
        &self,
        topology: &mut Topology,
        holders: &[NodeId],
        shard: Option<&ShardAssignment>,
    ) {
        let Self { map, members, lost } = self;
        for id in members.difference(lost) {
            let state = map.nodes.get(id).map(|node| node.state);
            if state != Some(NodeState::Draining)
                && (holders.contains(id)
                    || map.is_awaited(*id)
                    || matches!(state, Some(NodeState::Up) | None))
            {
                topology.retained.insert(*id);
            }
        }
        // A former member keeps its copies if it is going to be a member again.
        let returning = shard.into_iter().flat_map(|shard| {
            let desired = shard.replicas.iter().copied().filter(|id| map.is_up(*id));
            desired.chain(map.list_reversible_moves(shard).map(|change| change.source))
        });
        topology.retained.extend(returning.filter(|id| !lost.contains(id)));
        for &ReplicaMove { source, target } in shard.iter().flat_map(|shard| &shard.moves) {
            topology.successors.insert(source, target);
            // The copies of a draining member are safe, so they can wait for its successor.
            let is_waiting = members.contains(&source)
                && map.is_up(target)
                && !topology.eligible.contains(&target);
            if is_waiting && topology.running.contains(&source) {
                topology.retained.insert(source);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tiermem_control::{Founder, NodeInfo};
    use tiermem_proto::BootId;

    use super::*;

    #[test]
    fn classify_holders_decides_about_the_copies_on_a_node() {
        use NodeState::{Down, Draining, Up};
        let (source, target) = (NodeId(1), NodeId(6));
        let (retained, draining, lost) = ((true, false), (false, true), (false, false));
        // (name, state, is a member, is declared lost, has a successor that is not eligible, expected)
        let cases = [
            ("member", Up, true, false, false, retained),
            ("down", Down, true, false, false, lost),
            ("declared lost", Up, true, true, false, lost),
            ("draining", Draining, true, false, false, draining),
            ("draining, successor not ready", Draining, true, false, true, retained),
            ("former member", Up, false, false, true, draining),
            ("former member that is down", Down, false, false, false, lost),
        ];
        let create_founder = |number: u32| Founder {
            info: NodeInfo { name: number.to_string(), ..NodeInfo::default() },
            boot: BootId::default(),
        };
        let founders: Vec<_> = (1..=6).map(create_founder).collect();
        let mut map = ClusterMap::create(BootId::default(), &founders, 1, 0, 1.0).unwrap();
        for (case_name, state, is_member, is_lost, has_successor, expected) in cases {
            map.nodes.get_mut(&source).unwrap().state = state;
            let nodes = Nodes {
                map: &map,
                members: is_member.then_some(source).into_iter().collect(),
                lost: is_lost.then_some(source).into_iter().collect(),
            };
            let running = BTreeSet::from_iter((state != Down && !is_lost).then_some(source)).into();
            let mut topology = Topology { running, ..Topology::default() };
            let change = has_successor.then_some(ReplicaMove { source, target });
            let (range, replicas) = Default::default();
            let shard = ShardAssignment { range, replicas, moves: Vec::from_iter(change) };
            nodes.classify_holders(&mut topology, &[], Some(&shard));
            let is_retained = topology.retained.contains(&source);
            let actual = (is_retained, !is_retained && !topology.is_lost(source));
            assert_eq!(actual, expected, "case: {case_name}");
        }
    }
}
