//! Which copies of one payload to add and to drop. Demotion, promotion, repair, drain and
//! compaction differ only in their [`Goal`] and [`Topology`].
//!
//! Invariant: [`plan_removals`] looks only at the copies that exist, and leaves three local copies
//! or an intact archive copy. It is therefore safe whichever additions have failed.

use std::collections::{BTreeMap, BTreeSet};

use tiermem_proto::{AgingTime, FileId, GroupKey, Location, NodeId, PayloadId};
use tiermem_shard::{DurableTier, LOCAL_COPY_COUNT, PayloadRecord};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::zones::HolderZones;

/// The holders and files of a shard, as its leader sees them.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Topology {
    /// Nodes that accept new copies.
    pub eligible: BTreeSet<NodeId>,
    /// Nodes whose copies stay, even if they are restarting. It includes `eligible`.
    pub retained: BTreeSet<NodeId>,
    /// Retained nodes that have been slow or unresponsive for so long that their warm copies are
    /// rebuilt.
    pub unresponsive: BTreeSet<NodeId>,
    /// The holders that are not lost, and whose copies have not been readable for a while.
    pub unreachable: BTreeSet<NodeId>,
    /// Nodes that have reached [`MAX_REPAIR_UTILIZATION`](crate::space::MAX_REPAIR_UTILIZATION).
    pub exhausted: BTreeSet<NodeId>,
    /// The part of `exhausted` that has only its reserve left, which commits cannot use.
    pub reserve_only: BTreeSet<NodeId>,
    /// The part of `full` that has recently refused a copy that cannot be deferred.
    pub refusing: BTreeSet<NodeId>,
    /// All nodes of the cluster that are up or draining. Unless such a node is retained, its copies are
    /// readable and must move. Copies on all other nodes are lost.
    pub running: std::sync::Arc<BTreeSet<NodeId>>,
    /// The node that replaces each node that has left the shard. It takes over its copies, or else
    /// the other members would get two thirds of them.
    pub successors: BTreeMap<NodeId, NodeId>,
    /// Nodes that are short of space, and get a copy only if no other node can.
    pub full: BTreeSet<NodeId>,
    /// Nodes that are slow, or have more than their share by capacity. They rank before `full` ones.
    pub avoided: BTreeSet<NodeId>,
    /// The result of [`select_warm_holder`](crate::holder_space::select_warm_holder).
    pub warm_holder: Option<NodeId>,
    /// The local copies of a warm payload beyond the first.
    pub extra_warm_copy_count: u8,
    /// The zones of the holders. With several warm copies, all copies of a payload prefer distinct zones.
    pub zones: HolderZones,
    /// Files that are missing or corrupt.
    pub damaged: BTreeSet<FileId>,
    /// Segments with dead payloads. If no member has space, a former member rewrites them on its own disk.
    pub erased: BTreeSet<FileId>,
}

impl Topology {
    /// Whether the copies in `file` must be replaced.
    pub fn needs_repair(&self, file: FileId) -> bool {
        self.damaged.contains(&file)
            || matches!(file, FileId::Segment(segment) if !self.retained.contains(&segment.node))
    }

    /// Whether the copies on `node` cannot be read any more.
    pub fn is_lost(&self, node: NodeId) -> bool {
        !self.retained.contains(&node) && !self.running.contains(&node)
    }

    /// Whether a copy of `payload` is damaged or on a failed node. A draining node has not failed.
    pub fn has_lost_copy(&self, payload: &PayloadRecord) -> bool {
        payload.locations.iter().any(|copy| {
            let is_running = copy.holder().is_some_and(|node| self.running.contains(&node));
            self.damaged.contains(&copy.file) || (self.needs_repair(copy.file) && !is_running)
        })
    }

    /// Whether the copies on `node` can be read now.
    pub fn is_readable(&self, node: NodeId) -> bool {
        !self.is_lost(node) && !self.unreachable.contains(&node)
    }

    /// Whether `payload` has no archive copy, and at most one readable local copy.
    pub fn is_endangered(&self, payload: &PayloadRecord) -> bool {
        let intact = payload.locations.iter().filter(|copy| !self.damaged.contains(&copy.file));
        let readable = intact.filter_map(Location::holder).filter(|node| self.is_readable(*node));
        !payload.is_unlocated() && !self.is_backed(payload) && readable.count() <= 1
    }

    /// Whether a new copy of `payload` replaces one on another node, and can wait for space.
    pub fn can_defer_copy(&self, payload: &PayloadRecord) -> bool {
        let mut holders = payload.locations.iter().filter_map(Location::holder);
        (holders.any(|node| !self.retained.contains(&node)) || self.needs_rebuild(payload))
            && !self.is_endangered(payload)
    }

    /// Whether `payload` has an intact archive copy.
    pub fn is_backed(&self, payload: &PayloadRecord) -> bool {
        let is_intact = |copy: &Location| !self.damaged.contains(&copy.file);
        payload.locations.iter().any(|copy| copy.pack().is_some() && is_intact(copy))
    }

    /// The local copies that a payload with an archive copy keeps while it is on NVMe.
    pub fn get_warm_copy_count(&self) -> usize {
        1 + usize::from(self.extra_warm_copy_count)
    }

    /// Whether `payload` has an archive copy, and some but not all of its warm copies.
    pub fn lacks_warm_copy(&self, payload: &PayloadRecord) -> bool {
        (2..=self.get_warm_copy_count()).contains(&payload.locations.len())
            && self.is_backed(payload)
    }

    /// The warm holder, if it accepts copies from the other nodes.
    pub fn get_relocation_target(&self) -> Option<NodeId> {
        self.warm_holder.filter(|node| self.eligible.contains(node) && !self.full.contains(node))
    }

    /// Whether the warm copy of `payload` can move from another node to the warm holder.
    pub fn needs_relocation(&self, payload: &PayloadRecord) -> bool {
        let Some(target) = self.get_relocation_target() else { return false };
        let mut holders = payload.locations.iter().filter_map(Location::holder).peekable();
        holders.peek().is_some()
            && holders.all(|node| node != target && self.eligible.contains(&node))
            && self.is_backed(payload)
    }

    /// Whether reads of `payload` go to the archive, because its only local copies are on
    /// unresponsive or lost nodes.
    pub fn needs_rebuild(&self, payload: &PayloadRecord) -> bool {
        let mut holders = payload.locations.iter().filter_map(Location::holder).peekable();
        holders.peek().is_some()
            && holders.all(|node| self.unresponsive.contains(&node) || self.is_lost(node))
            && self.is_backed(payload)
    }
}

/// The desired state of a payload.
#[derive(Clone, Copy, Debug)]
pub struct Goal<'a> {
    /// With an archive copy, it keeps one local copy on `Nvme` and none on `Archive`.
    pub tier: DurableTier,
    /// It is uploaded if it has no archive copy and was written at or before this time.
    pub upload_until: Option<AgingTime>,
    /// Its archive copy is written again.
    pub repack: bool,
    /// A missing local copy is rebuilt from the archive.
    pub restore: bool,
    /// A warm copy moves to the warm holder.
    pub relocate: bool,
    /// An archive copy may replace local copies. Otherwise it is dropped once there are three.
    pub is_archive_durable: bool,
    /// Files that must lose their references.
    pub compacted: &'a BTreeSet<FileId>,
}

impl Goal<'_> {
    /// Without a durable archive, a payload keeps its `current_count` of local copies until a
    /// restoration, which first checks the free space, raises that.
    fn count_required_copies(
        &self,
        is_backed: bool,
        current_count: usize,
        topology: &Topology,
    ) -> usize {
        match (is_backed, self.tier) {
            (false, _) => LOCAL_COPY_COUNT,
            (true, _) if !self.is_archive_durable && self.restore => LOCAL_COPY_COUNT,
            (true, _) if !self.is_archive_durable => current_count.clamp(1, LOCAL_COPY_COUNT),
            (true, DurableTier::Nvme) => topology.get_warm_copy_count(),
            (true, DurableTier::Archive) => 0,
        }
    }
}

/// The copies to make.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Additions {
    /// An archive copy.
    pub upload: bool,
    /// A local copy on each of these nodes.
    pub holders: Vec<NodeId>,
    /// There are too few eligible nodes to reach the goal.
    pub lacks_holders: bool,
}

impl Additions {
    /// Whether there is no copy to make.
    pub fn is_empty(&self) -> bool {
        !self.upload && self.holders.is_empty()
    }
}

/// The state of a local copy, from the best to the worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Condition {
    Intact,
    Leaving,
    Lost,
}

fn list_local_copies(
    payload: &PayloadRecord,
    goal: &Goal<'_>,
    topology: &Topology,
) -> Vec<(Condition, NodeId, Location)> {
    let is_replaced = goal.restore && topology.needs_rebuild(payload)
        || goal.relocate && topology.needs_relocation(payload);
    let describe_copy = |copy: &Location| {
        let node = copy.holder()?;
        let is_retained = topology.retained.contains(&node);
        let condition = match () {
            () if topology.damaged.contains(&copy.file) => Condition::Lost,
            () if is_retained && !is_replaced && !goal.compacted.contains(&copy.file) => {
                Condition::Intact
            }
            () if is_retained || topology.running.contains(&node) => Condition::Leaving,
            () => Condition::Lost,
        };
        Some((condition, node, *copy))
    };
    let mut copies = Vec::from_iter(payload.locations.iter().filter_map(describe_copy));
    // One replacement ends the danger. The other unreachable copy stays, because its node may return.
    let is_unreachable = |copy: &(Condition, NodeId, Location)| {
        copy.0 == Condition::Intact && topology.unreachable.contains(&copy.1)
    };
    // The replacement of a readable copy that is leaving does not end it.
    if !topology.unreachable.is_empty()
        && (copies.iter().all(|copy| copy.0 == Condition::Intact)
            || copies.iter().filter(|copy| is_unreachable(copy)).count() > 1)
        && topology.is_endangered(payload)
        && let Some(copy) = copies.iter_mut().find(|copy| is_unreachable(copy))
    {
        copy.0 = Condition::Leaving;
    }
    copies
}

/// Ranks `warm_holder` first, and the other nodes by rendezvous hashing. The small payloads of a group
/// prefer the same node, so a recall asks one holder. The chunks of large values spread over all nodes.
///
/// After the upload, the copy on the node with the lowest rank remains.
pub fn rank_holder(
    group: &GroupKey,
    id: PayloadId,
    size: u32,
    node: NodeId,
    warm_holder: Option<NodeId>,
) -> u64 {
    if warm_holder == Some(node) {
        return 0;
    }
    let is_chunk = size as usize == tiermem_proto::limits::MAX_PAYLOAD_BYTES;
    let stripe = if is_chunk { 1 + id.sequence / 8 } else { 0 };
    xxh3_64_with_seed(group.as_bytes(), stripe << 32 | u64::from(node.0))
}

/// Selects the copies that `payload` lacks.
pub fn plan_additions(
    group: &GroupKey,
    payload: &PayloadRecord,
    goal: &Goal<'_>,
    topology: &Topology,
) -> Additions {
    let is_backed = topology.is_backed(payload);
    let upload = if is_backed {
        let is_compacted = |copy: &Location| goal.compacted.contains(&copy.file);
        goal.repack || payload.locations.iter().any(|c| c.pack().is_some() && is_compacted(c))
    } else {
        goal.is_archive_durable && goal.upload_until.is_some_and(|time| payload.write_time <= time)
    };
    let copies = list_local_copies(payload, goal, topology);
    let get_condition = |node: NodeId| copies.iter().find(|c| c.1 == node).map(|copy| copy.0);
    let needs_restore = is_backed && copies.iter().all(|copy| copy.0 == Condition::Lost);
    let intact_count = copies.iter().filter(|copy| copy.0 == Condition::Intact).count();
    let required_count = goal.count_required_copies(is_backed || upload, copies.len(), topology);
    let mut holders =
        Vec::from_iter(copies.iter().filter(|c| c.0 == Condition::Intact).map(|c| c.1));
    // The fresh copies may all be in one zone, so that no two of them can remain.
    let lacks_zone = upload
        && !is_backed
        && required_count > 1
        && holders.first().is_some_and(|first| {
            let is_elsewhere = |node: &NodeId| !topology.zones.is_same_zone(*node, *first);
            !holders.iter().any(is_elsewhere)
                && topology.eligible.difference(&topology.full).any(is_elsewhere)
        });
    let is_relocated = goal.relocate && topology.needs_relocation(payload);
    let missing_count = match required_count.saturating_sub(intact_count) {
        missing_count if is_relocated => missing_count.min(1),
        // A compaction may use the reserve of a node, so it leaves the other copies to the repair.
        missing_count if !goal.compacted.is_empty() && topology.can_defer_copy(payload) => {
            missing_count.min(copies.iter().filter(|c| goal.compacted.contains(&c.2.file)).count())
        }
        missing_count => missing_count.max(usize::from(lacks_zone)),
    };
    // The write-back makes the local copies of an inline payload.
    if missing_count == 0 || payload.is_unlocated() || (needs_restore && !goal.restore) {
        return Additions { upload, ..Additions::default() };
    }
    let can_defer = !topology.exhausted.is_empty() && topology.can_defer_copy(payload);
    // A node that replaces its own copy needs no further space.
    let lacks_space = |node: &NodeId| {
        can_defer && topology.exhausted.contains(node) && get_condition(*node).is_none()
    };
    let mut erasing_former_members = copies.iter().filter_map(|(_, node, copy)| {
        let is_erased = goal.compacted.contains(&copy.file) && topology.erased.contains(&copy.file);
        (is_erased && topology.running.contains(node) && !topology.retained.contains(node))
            .then_some(*node)
    });
    for _ in 0..missing_count {
        let add_holder = |node: &NodeId| holders.iter().copied().chain([*node]);
        let candidates = topology.eligible.iter().copied().filter(|node| {
            !holders.contains(node)
                && !lacks_space(node)
                && !topology.zones.is_forbidden(add_holder(node))
                && (!is_relocated || topology.warm_holder == Some(*node))
        });
        // All members share the rebuild of a lost node's warm copies. They move to the warm holder later.
        let is_spread = needs_restore && copies.iter().any(|copy| topology.is_lost(copy.1));
        let warm_holder = topology.warm_holder.filter(|_| !is_spread);
        // Compaction rewrites a copy on its own node, which keeps the distribution and the network
        // idle.
        let best = candidates.min_by_key(|node| {
            let is_compacted = get_condition(*node) == Some(Condition::Leaving)
                && !topology.unresponsive.contains(node);
            let is_successor =
                copies.iter().any(|copy| topology.successors.get(&copy.1) == Some(node));
            (
                !is_compacted,
                topology.refusing.contains(node),
                topology.reserve_only.contains(node),
                topology.full.contains(node),
                topology.zones.is_single_zone(add_holder(node)),
                topology.extra_warm_copy_count > 0
                    && holders.iter().any(|holder| topology.zones.is_same_zone(*node, *holder)),
                topology.exhausted.contains(node),
                // A node that replaces its damaged copy has had the space for it.
                topology.full.contains(node) && get_condition(*node).is_none(),
                !is_successor || is_spread,
                topology.avoided.contains(node),
                rank_holder(group, payload.id, payload.size, *node, warm_holder),
            )
        });
        holders.extend(best.or_else(|| erasing_former_members.next()));
    }
    let holders = holders.split_off(intact_count);
    Additions { upload, lacks_holders: holders.len() < missing_count, holders }
}

/// Selects the surplus copies of `payload`, whose locations include the finished additions.
pub fn plan_removals(
    group: &GroupKey,
    payload: &PayloadRecord,
    goal: &Goal<'_>,
    topology: &Topology,
) -> Vec<Location> {
    let is_backed = topology.is_backed(payload);
    let mut copies = list_local_copies(payload, goal, topology);
    copies.sort_by_key(|(condition, node, _)| {
        let (is_eligible, is_full) =
            (topology.eligible.contains(node), topology.full.contains(node));
        (
            *condition,
            !is_eligible,
            is_full,
            topology.avoided.contains(node),
            rank_holder(group, payload.id, payload.size, *node, topology.warm_holder),
        )
    });
    // The second copy that stays is the best intact one in another zone than the first.
    if let [(_, first, _), others @ ..] = &mut copies[..]
        && let Some(index) = others
            .iter()
            .position(|c| c.0 == Condition::Intact && !topology.zones.is_same_zone(c.1, *first))
    {
        others[..=index].rotate_right(1);
    }
    // After a failed addition, the leaving copy that stays may be the only one in another zone.
    let leaving = copies.iter().position(|copy| copy.0 == Condition::Leaving);
    if !is_backed && leaving.is_some_and(|index| index < LOCAL_COPY_COUNT) {
        let kept = Vec::from_iter(copies.iter().take(LOCAL_COPY_COUNT).map(|copy| copy.1));
        let is_needed = |copy: &(Condition, NodeId, Location)| {
            copy.0 == Condition::Leaving && topology.zones.needs_copy_on(&kept, copy.1, true)
        };
        if let Some(index) = copies.iter().position(is_needed) {
            copies.swap(LOCAL_COPY_COUNT - 1, index);
        }
    }
    let readable_count = copies.iter().filter(|copy| copy.0 != Condition::Lost).count();
    let intact_count = copies.iter().filter(|copy| copy.0 == Condition::Intact).count();
    let required_count = goal.count_required_copies(is_backed, intact_count, topology);
    let kept_count = if is_backed { required_count.min(readable_count) } else { required_count };
    let mut removed: Vec<Location> = copies.iter().skip(kept_count).map(|copy| copy.2).collect();
    if !(is_backed && goal.is_archive_durable) && readable_count >= LOCAL_COPY_COUNT {
        removed.extend(payload.locations.iter().filter(|copy| copy.pack().is_some()));
    }
    removed
}
