//! Decides what a declaration of lost nodes means for each Raft group.
//!
//! The map has only the desired replicas, and a group without a quorum cannot follow it. The
//! decision therefore rests on what the reachable nodes report about their replicas.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tiermem_proto::codec::version::Feature;
use tiermem_proto::{
    AcceptedLoss, CommitFloor, CommitFloors, Error, KeyRange, LogPosition, Membership, NodeId,
    ShardId, VOTER_COUNT,
};

use crate::{ClusterMap, NodeState, ShardAssignment};

const MAX_MISSING_COUNT: usize = VOTER_COUNT / 2;
/// After an accepted loss, terms and map versions continue this far above all known ones, and so
/// above those of the lost and unreachable nodes.
pub const RESUME_STEP: u64 = 1 << 20;

/// What a node has of one Raft group.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ReplicaSummary {
    /// The last applied entry; the default for an empty or removed replica.
    pub applied: LogPosition,
    /// The last entry of the log.
    pub last_entry: LogPosition,
    /// The entry that removed an earlier replica.
    pub tombstone: LogPosition,
    /// The current term, or the `resume_term` of the rows if that is higher.
    pub term: u64,
    /// The members as of `applied`.
    pub membership: Arc<Membership>,
    /// The keys of a data shard as of `applied`.
    pub range: Option<KeyRange>,
    /// The nodes with copies of live payloads, and whether any of their copies is damaged.
    pub holders: BTreeMap<NodeId, bool>,
    /// The encoding of this type is released, so a report sends this field in its extension.
    #[serde(skip)]
    pub unapplied_splits: Vec<UnappliedSplit>,
    /// The nodes that the unapplied entries add. A report sends this field in its extension too.
    #[serde(skip)]
    pub unapplied_members: BTreeSet<NodeId>,
}

/// A split that a replica has in its log, and has not applied. A later leader may commit it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnappliedSplit {
    /// The ID of the new shard.
    pub child: ShardId,
    /// The first key of the new shard.
    pub key: Bytes,
    /// The term of the entry.
    pub term: u64,
}

/// The replicas of each node that has answered.
pub type ReplicaReports = BTreeMap<NodeId, BTreeMap<ShardId, ReplicaSummary>>;

/// A request to declare nodes lost, with all that the reachable nodes know.
pub struct Declaration<'a> {
    /// The newest map and floors from before `reports` were requested.
    pub map: &'a ClusterMap,
    /// The nodes that the request names.
    pub named: &'a BTreeSet<NodeId>,
    /// The names in the request that `map` lacks.
    pub unknown_names: &'a [&'a String],
    /// The nodes of earlier and of concurrent requests.
    pub lost: &'a BTreeSet<NodeId>,
    /// Whether acknowledged writes may be dropped.
    pub accept_data_loss: bool,
    /// They show which entries are committed.
    pub first_reports: &'a ReplicaReports,
    /// They were requested after `first_reports`, so they show who has those entries.
    pub reports: &'a ReplicaReports,
}

/// The state of one group after the declaration.
struct Assessment<'a> {
    /// The newest entry that is known to be committed.
    committed: LogPosition,
    /// The reachable voter that has applied the most.
    newest: Option<&'a ReplicaSummary>,
    /// Whether a reachable voter has `committed`.
    is_current: bool,
    /// Whether the request names a node that is or may be a voter, or empties a voter.
    is_affected: bool,
    missing_count: usize,
    /// The nodes that do not answer and may have a newer configuration than `newest`.
    unreachable: BTreeSet<NodeId>,
}

impl Declaration<'_> {
    /// Returns the floors that accompany the declaration, or why it is refused.
    pub fn plan_floors(&self) -> Result<CommitFloors, Error> {
        let shards = self.map.shards.iter().map(|(id, shard)| (*id, &shard.range.start, shard));
        let children = (self.map.split_requests.iter())
            .map(|(parent, request)| (request.child, &request.key, &self.map.shards[parent]));
        let mut floors = CommitFloors::default();
        let mut resumed_ranges = Vec::<&KeyRange>::new();
        // A parent has a lower ID than its children.
        for (id, start_key, assignment) in shards.chain(children) {
            let is_split_dropped = resumed_ranges.iter().any(|range| range.can_split_at(start_key));
            let assessment = self.assess_group(id, start_key, assignment, is_split_dropped);
            let floor = self.plan_floor(id, &assessment)?;
            let control_floor = floors.get_floor(ShardId::CONTROL);
            if self.accept_data_loss && self.map.precedes_control_loss(&floors) {
                // Any member may have a split in its log that the control group must not resume without.
                self.require_answers(id, &self.list_possible_members(id, &assessment))?;
            } else if self.accept_data_loss && floor.is_resuming {
                // A repeated request resumes the group too, if its survivors have restarted.
                self.require_answers(id, &list_required_survivors(&floor, &control_floor))?;
            }
            let resumed = assessment.newest.filter(|_| floor.is_resuming);
            resumed_ranges.extend(resumed.and_then(|replica| replica.range.as_ref()));
            if !floors.0.contains_key(&id) {
                floors.0.insert(id, floor);
            }
            self.check_holders(id, &assessment)?;
        }
        Ok(floors)
    }

    /// The nodes that may have a replica of the group `id`, also through entries that no voter has applied.
    fn list_possible_members(&self, id: ShardId, assessment: &Assessment<'_>) -> BTreeSet<NodeId> {
        let mut members = assessment.unreachable.clone();
        let Some(newest) = assessment.newest else { return members };
        members.extend(newest.membership.members.keys());
        for replica in self.reports.values().filter_map(|replicas| replicas.get(&id)) {
            if replica.last_entry > newest.applied {
                members.extend(
                    replica.membership.members.keys().filter(|_| replica.applied > newest.applied),
                );
                members.extend(&replica.unapplied_members);
            }
        }
        members
    }

    fn is_lost(&self, node: &NodeId) -> bool {
        self.named.contains(node) || self.lost.contains(node)
    }

    fn assess_group(
        &self,
        id: ShardId,
        start_key: &[u8],
        assignment: &ShardAssignment,
        is_split_dropped: bool,
    ) -> Assessment<'_> {
        let floor = self.map.extension.commit_floors.get_floor(id);
        let committed = (self.first_reports.values().filter_map(|replicas| replicas.get(&id)))
            .flat_map(|replica| [replica.applied, replica.tombstone])
            .filter(|position| floor.find_loss(*position).is_none())
            .fold(floor.position, LogPosition::max);
        // A parent that repeats a dropped split leaves these nodes without a replica of the child.
        let (mut replicas, mut emptied) = (BTreeMap::new(), BTreeSet::new());
        for (node, summaries) in self.reports {
            let own = summaries.get(&id).filter(|replica| replica.applied.index > 0);
            // A parent that has not applied the split has the state of its child.
            let parent = summaries.values().find(|replica| {
                id != ShardId::CONTROL
                    && replica.range.as_ref().is_some_and(|range| range.contains(start_key))
            });
            let is_kept = |replica: &&ReplicaSummary| {
                floor.find_loss(replica.applied).is_none_or(|loss| loss.survivors.contains(node))
            };
            emptied.extend((is_split_dropped && own.is_none()).then_some(*node));
            replicas.extend(own.or(parent).filter(is_kept).map(|replica| (*node, replica)));
        }
        let voters = || replicas.iter().filter(|(node, r)| r.membership.is_voter(**node));
        let newest = voters().map(|(_, replica)| *replica).max_by_key(|replica| replica.applied);
        let current = newest.filter(|_| voters().any(|(_, r)| r.last_entry >= committed));
        let is_empty = |node: &NodeId| {
            self.reports.contains_key(node) && !replicas.contains_key(node)
                || emptied.contains(node)
        };
        let (is_affected, missing_count, unreachable);
        if let Some(ReplicaSummary { membership, .. }) = current {
            let count_missing = |half: &BTreeSet<NodeId>| {
                half.iter().filter(|node| self.is_lost(node) || is_empty(node)).count()
            };
            is_affected =
                is_split_dropped || self.named.iter().any(|node| membership.is_voter(*node));
            missing_count =
                count_missing(&membership.voters).max(count_missing(&membership.outgoing_voters));
            unreachable = BTreeSet::new();
        } else {
            let mut candidates = assignment.get_copyset();
            candidates.extend(assignment.moves.iter().map(|change| change.source));
            let is_target = |node| assignment.moves.iter().any(|change| change.target == node);
            // The map may have forgotten the target of a redirected move, so any node may be a voter.
            let is_missing = |node: &&NodeId| {
                self.is_lost(node)
                    || candidates.contains(node) && is_empty(node) && !is_target(**node)
            };
            is_affected = true;
            missing_count = self.map.nodes.keys().filter(is_missing).count();
            let is_unresponsive =
                |node: &NodeId| !self.is_lost(node) && !self.reports.contains_key(node);
            unreachable = self.map.nodes.keys().copied().filter(is_unresponsive).collect();
        }
        let is_current = current.is_some();
        Assessment { committed, newest, is_current, is_affected, missing_count, unreachable }
    }

    fn plan_floor(&self, id: ShardId, assessment: &Assessment<'_>) -> Result<CommitFloor, Error> {
        let &Assessment { committed, newest, is_current, is_affected, missing_count, .. } =
            assessment;
        let mut floor = self.map.extension.commit_floors.get_floor(id);
        floor.position = committed;
        let is_repeated = floor.is_resuming
            && is_current
            && self.named.is_subset(self.lost)
            && self.unknown_names.is_empty();
        let cause = match () {
            () if !is_affected || is_repeated => return Ok(floor),
            () if is_current && missing_count > MAX_MISSING_COUNT => {
                format!("{missing_count} voters of shard {id} would be lost or empty")
            }
            () if !is_current
                && (missing_count > MAX_MISSING_COUNT || assessment.unreachable.is_empty()) =>
            {
                format!("no reachable voter of shard {id} has its newest state")
            }
            () => return Ok(floor),
        };
        self.require_no_progress(id)?;
        self.require_acceptance(&cause)?;
        self.require_answers(id, &assessment.unreachable)?;
        if let Some(ReplicaSummary { applied, membership, .. }) = newest {
            let is_ahead = |node: &NodeId| {
                let replica = self.reports.get(node).and_then(|replicas| replicas.get(&id));
                replica.is_some_and(|replica| replica.applied > *applied)
            };
            let voters = membership.voters.union(&membership.outgoing_voters).copied();
            let survivors = voters.filter(|node| !self.is_lost(node) && !is_ahead(node)).collect();
            let term = self.compute_resume_term();
            let lost_names = self.unknown_names.iter().copied().cloned().collect();
            floor.losses.push(AcceptedLoss {
                position: *applied,
                term,
                survivors,
                lost_names,
                claim_ids: BTreeSet::new(),
            });
            (floor.position, floor.is_resuming, floor.configuration_index) = (*applied, true, 0);
        }
        Ok(floor)
    }

    fn compute_resume_term(&self) -> u64 {
        let terms = self.reports.values().flat_map(BTreeMap::values).map(|replica| replica.term);
        let floors = self.map.extension.commit_floors.0.values();
        let floor_terms = floors.map(|floor| floor.position.term.max(floor.get_resume_term()));
        terms.chain(floor_terms).max().unwrap_or(0) + RESUME_STEP
    }

    /// A node may have been replaced as a voter long before its copies are.
    fn check_holders(&self, id: ShardId, assessment: &Assessment<'_>) -> Result<(), Error> {
        let holders = assessment.newest.iter().flat_map(|replica| &replica.holders);
        let missing = holders.filter(|(node, is_damaged)| **is_damaged || self.is_lost(node));
        let missing: BTreeSet<NodeId> = missing.map(|(node, _)| *node).collect();
        if missing.len() <= MAX_MISSING_COUNT || missing.is_disjoint(self.named) {
            return Ok(());
        }
        self.require_acceptance(&format!(
            "shard {id} has not repaired its copies on {} lost or damaged nodes",
            missing.len()
        ))
    }

    /// The nodes answer at different times, so a group that changes its voters can seem to lack them.
    /// Two equal rounds of reports show one moment, and a group without a quorum yields those.
    fn require_no_progress(&self, id: ShardId) -> Result<(), Error> {
        let get_positions = |reports: &ReplicaReports, node| {
            let replica = reports.get(node).and_then(|replicas| replicas.get(&id));
            replica.map(|replica| (replica.applied, replica.tombstone)).unwrap_or_default()
        };
        let is_unchanged =
            |node| get_positions(self.first_reports, node) == get_positions(self.reports, node);
        if self.reports.keys().all(is_unchanged) {
            return Ok(());
        }
        Err(Error::unavailable(format!(
            "the replicas of shard {id} have changed during the command"
        )))
    }

    fn require_acceptance(&self, cause: &str) -> Result<(), Error> {
        if self.accept_data_loss {
            return Ok(());
        }
        Err(Error::invalid_argument(format!(
            "{cause}, so acknowledged writes may be lost; start one of the nodes, or repeat with \
             --accept-data-loss to continue. Name no more nodes with intact segments than necessary, \
             because each payload that has all its copies on lost nodes is lost for good"
        )))
    }

    /// The group `id` may have moved to nodes behind a partition, and would then get two quorums.
    /// The map may be outdated, so nodes that are `Down` count too if they could be a quorum.
    fn require_answers(&self, id: ShardId, unreachable: &BTreeSet<NodeId>) -> Result<(), Error> {
        let unresponsive = (self.map.nodes.iter())
            .filter(|(node, _)| !self.is_lost(node) && !self.reports.contains_key(node));
        let may_be_quorum = unresponsive.clone().count() > MAX_MISSING_COUNT;
        let required = unresponsive.filter(|(node, record)| {
            may_be_quorum || record.state == NodeState::Up || unreachable.contains(node)
        });
        let names = Vec::from_iter(required.map(|(_, record)| &record.info.name));
        if names.is_empty() {
            return Ok(());
        }
        Err(Error::invalid_argument(format!(
            "the nodes {names:?} do not answer, and may have a newer state of shard {id}; start \
             them, or declare them lost in the same command"
        )))
    }
}

/// Lists the survivors of the data shard with `floor` that must answer, whatever their state is. Such a
/// node may have applied a split that an accepted loss of the control group drops. The parent would then
/// resume from its log without the keys of the child, and no shard would own them.
fn list_required_survivors(floor: &CommitFloor, control_floor: &CommitFloor) -> BTreeSet<NodeId> {
    match (floor.losses.last(), control_floor.losses.last()) {
        (Some(loss), Some(_)) => loss.survivors.clone(),
        _ => BTreeSet::new(),
    }
}

impl ClusterMap {
    /// Whether the control group has yet to resume after an accepted loss in `floors`.
    pub fn precedes_control_loss(&self, floors: &CommitFloors) -> bool {
        self.extension.resume_term < floors.get_floor(ShardId::CONTROL).get_resume_term()
    }

    /// Adds the children of those `splits` whose requests this map lacks. A parent
    /// either commits such an entry, or repeats the split because the map has its child.
    pub fn insert_unapplied_splits(&mut self, splits: &[UnappliedSplit]) {
        for split in splits {
            if self.split_requests.values().all(|request| request.child != split.child)
                && !self.is_split_dropped(split.child, &split.key, split.term)
            {
                self.insert_shard(split.child, &split.key);
            }
        }
    }

    /// Continues from `newest` after an accepted loss in the control group. The other nodes have
    /// acted on that map, so its shard IDs, node IDs and revocations must remain.
    pub(crate) fn resume_from(&mut self, mut newest: Self) {
        let term = newest.extension.commit_floors.get_floor(ShardId::CONTROL).get_resume_term();
        if term <= self.extension.resume_term {
            return;
        }
        if newest.version >= self.version {
            std::mem::swap(self, &mut newest);
        }
        self.merge_shards(&newest);
        self.extension.commit_floors.merge_floors(&newest.extension.commit_floors);
        // A node that has missed the declaration may have brought a newer map with these names.
        for node in self.nodes.values_mut() {
            if self.extension.commit_floors.has_lost_name(&node.info.name) {
                node.state = NodeState::Lost { accept_data_loss: true };
            }
        }
        self.extension.resume_term = term;
        self.version += RESUME_STEP;
        if self.extension.cluster_version.supports(Feature::SIGNED_TOKENS) {
            self.extension.min_token_generation = self.version;
        }
        self.record_first_version();
    }
}

#[cfg(test)]
mod tests {
    use tiermem_proto::BootId;
    use tiermem_proto::codec::version::ClusterVersion;

    use super::*;
    use crate::{Founder, NodeInfo};

    fn create_map() -> ClusterMap {
        let founders = [1, 2, 3, 4, 5, 6, 7, 8].map(|index| {
            let name = format!("node-{index}");
            let (endpoint, peer_address) = (name.clone(), name.clone());
            let info = NodeInfo { name, endpoint, peer_address, zone: String::new() };
            Founder { info, boot: BootId([index; 16]) }
        });
        ClusterMap::create(BootId::default(), &founders, 1, 0, 1.0).unwrap()
    }

    #[test]
    fn accepted_loss_needs_answers_from_three_nodes_that_are_marked_down() {
        let mut map = create_map();
        map.extension.cluster_version = ClusterVersion::V5;
        map.nodes.values_mut().skip(5).for_each(|node| node.state = NodeState::Down);
        let mut membership = Membership::default();
        membership.voters.extend((1..=5).map(NodeId));
        let applied = LogPosition { term: 2, index: 9 };
        let membership = Arc::new(membership);
        let replica =
            ReplicaSummary { applied, last_entry: applied, membership, ..Default::default() };
        let replicas = BTreeMap::from_iter(map.shards.keys().map(|id| (*id, replica.clone())));
        let reports = &[1, 2].map(|id| (NodeId(id), replicas.clone())).into();
        let declaration = Declaration {
            map: &map,
            unknown_names: &[],
            named: &[3, 4, 5].map(NodeId).into(),
            lost: &BTreeSet::new(),
            accept_data_loss: true,
            first_reports: reports,
            reports,
        };
        assert!(declaration.plan_floors().unwrap_err().message.contains("node-6"));
    }

    #[test]
    fn accepted_loss_needs_an_answer_from_a_down_node_that_an_unapplied_entry_adds() {
        let mut map = create_map();
        map.extension.cluster_version = ClusterVersion::V5;
        map.nodes.get_mut(&NodeId(8)).unwrap().state = NodeState::Down;
        let applied = LogPosition { term: 2, index: 9 };
        let create_replica = |voters: [u32; 5], added: &[u32]| ReplicaSummary {
            applied,
            last_entry: LogPosition { index: 10, ..applied },
            unapplied_members: added.iter().copied().map(NodeId).collect(),
            membership: Arc::new(Membership {
                voters: voters.map(NodeId).into(),
                ..Default::default()
            }),
            ..Default::default()
        };
        for (added, is_refused) in [(&[][..], false), (&[8], true)] {
            let replicas = BTreeMap::from([
                (ShardId::CONTROL, create_replica([1, 2, 3, 4, 5], &[])),
                (ShardId(1), create_replica([1, 2, 3, 6, 7], added)),
            ]);
            let reports = &[1, 2, 6, 7].map(|id| (NodeId(id), replicas.clone())).into();
            let declaration = Declaration {
                map: &map,
                unknown_names: &[],
                named: &[3, 4, 5].map(NodeId).into(),
                lost: &BTreeSet::new(),
                accept_data_loss: true,
                first_reports: reports,
                reports,
            };
            let error = declaration.plan_floors().err();
            let names_node = error.as_ref().map(|error| error.message.contains("node-8"));
            assert_eq!(names_node, is_refused.then_some(true), "error: {error:?}");
        }
    }

    #[test]
    fn no_loss_is_accepted_for_voters_that_are_replaced_between_the_reports() {
        let map = create_map();
        let create_reports = |old_voter: ReplicaSummary| {
            let replicas =
                BTreeMap::from_iter(map.shards.keys().map(|id| (*id, old_voter.clone())));
            let select_replicas = |id| if id <= 5 { replicas.clone() } else { BTreeMap::new() };
            ReplicaReports::from_iter((1..=7).map(|id| (NodeId(id), select_replicas(id))))
        };
        let voters = (1..=5).map(NodeId).collect();
        let membership = Arc::new(Membership { voters, ..Default::default() });
        let applied = LogPosition { term: 2, index: 9 };
        let replica =
            ReplicaSummary { applied, last_entry: applied, membership, ..Default::default() };
        let first_reports = &create_reports(replica);
        let mut reports =
            create_reports(ReplicaSummary { tombstone: (2, 20).into(), ..Default::default() });
        reports.insert(NodeId(1), first_reports[&NodeId(1)].clone());
        let declaration = Declaration {
            map: &map,
            unknown_names: &[],
            named: &[5, 8].map(NodeId).into(),
            lost: &BTreeSet::new(),
            accept_data_loss: true,
            first_reports,
            reports: &reports,
        };
        assert!(declaration.plan_floors().unwrap_err().message.contains("have changed"));
    }
}
