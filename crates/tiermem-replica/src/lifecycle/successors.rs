//! Gives a node the children of the splits that its replica of the parent does not apply.
//!
//! Invariant: a replica gives up keys only once the node has the state, or a tombstone, of each
//! shard that has taken them. An empty voter of a child has therefore lost data.
//!
//! A node that still has those keys in the parent may download the child from any replica, also
//! without a quorum, which is equivalent to applying the split late.

use bytes::Bytes;
use tiermem_consensus::{AppliedState, Tombstone};
use tiermem_proto::{NodeId, ShardId};
use tiermem_shard::query;
use tiermem_storage::Result;

use super::Lifecycle;
use crate::hosted::HostedReplica;
use crate::keyspace::KeyspaceId;

/// An empty replica waits for this many ticks for its parent to apply the split.
const PARENT_WAIT_TICKS: u64 = 20;

/// A downloaded snapshot that has not been installed.
pub(super) struct PendingSnapshot {
    pub keyspace: KeyspaceId,
    pub state: AppliedState,
    pub source: NodeId,
}

impl Lifecycle<'_> {
    /// Whether the hosted replica `id` is empty, while another local replica has its first key.
    fn has_local_parent(&self, id: ShardId) -> bool {
        let map = self.host.member.get_map();
        let mut requests = map.split_requests.values();
        let start_key = (requests.find(|request| request.child == id).map(|request| &request.key))
            .or(map.shards.get(&id).map(|shard| &shard.range.start));
        self.replicas[&id].row.applied.index == 0
            && id != ShardId::CONTROL
            && start_key.is_some_and(|key| {
                let mut others = self.replicas.values().filter(|other| other.has_data());
                others.any(|other| other.shard.owns(key))
            })
    }

    /// Whether a download for `id` would be wasted, because a local parent is about to create it.
    pub(super) fn is_awaiting_parent(&self, id: ShardId) -> bool {
        self.replicas[&id].tick_count < PARENT_WAIT_TICKS && self.has_local_parent(id)
    }

    /// Downloads the child `id` from `sender` if its local parent is late, as it is without a leader.
    pub(super) fn download_skipped_child(&mut self, id: ShardId, sender: NodeId) {
        let hosted = self.replicas.get(&id).filter(|hosted| !hosted.is_halted());
        if hosted.is_some_and(|hosted| hosted.tick_count >= PARENT_WAIT_TICKS)
            && self.has_local_parent(id)
            && !self.was_removed(id)
        {
            self.start_download(id, sender);
        }
    }

    /// Installs `snapshot` of the replica `id`, or keeps it until the node has the successors.
    pub(super) fn install_snapshot(
        &mut self,
        id: ShardId,
        snapshot: PendingSnapshot,
    ) -> Result<()> {
        // Output that was produced before the snapshot refers to the old rows.
        self.process_replica(id)?;
        let (host, mut unused) = (self.host.clone(), snapshot.keyspace.into());
        let membership = &snapshot.state.membership;
        let is_member = membership.members.contains_key(&host.member.id);
        if is_member && self.get_replica(id).is_some_and(|hosted| hosted.has_data()) {
            let rows = snapshot.keyspace.open(host.member.environment.index.snapshot());
            // The snapshot would clear the log, which may have the only local copy of an attachment.
            let needs_log = self.replicas[&id].attachments.needs_log_after(&snapshot.state, &rows);
            let result = query::get_shard(&rows).and_then(|record| Ok((record, needs_log?)));
            if let Some((record, needs_log)) = self.halt_on_violation(id, result)?
                && (needs_log
                    || !self.fetch_successors(id, record.range.end, Some(snapshot.source))?)
            {
                if let Some(replaced) = self.catalog.pending_snapshots.insert(id, snapshot) {
                    self.discard_keyspace(replaced.keyspace);
                }
                return Ok(());
            }
        }
        if let Some(hosted) = self.get_replica(id) {
            hosted.is_downloading = false;
            if is_member {
                let was_empty = !hosted.has_data();
                let result = hosted.install_snapshot(&host, unused, snapshot.state);
                unused = self.halt_on_violation(id, result)?.unwrap_or_default();
                if was_empty {
                    self.inherit_attachments(id);
                }
            } else if self.has_local_parent(id) {
                self.remove_replica(id, Tombstone::from_membership(membership));
            }
        }
        self.discard_layers(&unused);
        self.process_replica(id)
    }

    /// Gives `child`, which was empty, the attached copies of the local replica that still has its keys.
    /// After an accepted loss, its first state may come from an outdated parent, with unlocated payloads.
    fn inherit_attachments(&mut self, child: ShardId) {
        let resume_term = self.host.member.cluster.get_quorum_inputs(child).1.get_resume_term();
        let hosted = self.get_replica(child).filter(|hosted| hosted.has_data() && resume_term > 0);
        let Some(key) = hosted.map(|hosted| hosted.shard.get_range().start) else { return };
        let parent = (self.replicas.values())
            .find(|other| other.shard.id != child && other.has_data() && other.shard.owns(&key));
        if let Some(copies) = parent.map(|parent| parent.attachments.share_copies(&parent.shard))
            && let Some(HostedReplica { attachments, shard, row, .. }) = self.get_replica(child)
        {
            attachments.inherit_copies(shard, &row.applied, resume_term, copies);
        }
    }

    pub(super) fn retry_pending_snapshots(&mut self) -> Result<()> {
        let mut pending = std::mem::take(&mut self.catalog.pending_snapshots).into_iter();
        pending.try_for_each(|(id, snapshot)| self.install_snapshot(id, snapshot))
    }

    /// Whether the replica `id` may be removed now. Otherwise it probes its peers again.
    pub(super) fn prepare_removal(&mut self, id: ShardId, tombstone: Tombstone) -> Result<bool> {
        let (map, members) =
            (self.host.member.get_map(), &self.replicas[&id].row.applied.membership.members);
        match map.shards.get(&id) {
            // A replica that has applied its own removal has also applied all earlier splits.
            Some(shard) if members.contains_key(&self.host.member.id) => {
                // A map with the floor of `tombstone` has each earlier split, or its request.
                let floor = map.extension.commit_floors.get_floor(id);
                let may_lack_child = id != ShardId::CONTROL
                    && tombstone.index > 0
                    && (floor.position < tombstone.get_position()
                        || map.split_requests.contains_key(&id));
                Ok(!may_lack_child && self.fetch_successors(id, shard.range.end.clone(), None)?)
            }
            _ => Ok(true),
        }
    }

    /// Returns whether the replica `id` may give up its keys from `key` on. Otherwise it starts the
    /// download of the first missing shard. The attempts begin with `source`.
    fn fetch_successors(
        &mut self,
        id: ShardId,
        mut key: Bytes,
        source: Option<NodeId>,
    ) -> Result<bool> {
        let (member, parent) = (self.host.member.clone(), self.replicas[&id].shard.clone());
        while !key.is_empty() && parent.owns(&key) {
            if let Some(request) = member.get_map().split_requests.values().find(|r| r.key == key) {
                member.cluster.learn_shard(request.child, &key);
            }
            let map = member.get_map();
            let child = map.find_shard(&key);
            let assignment = &map.shards[&child];
            let (_, floor) = member.cluster.get_quorum_inputs(child);
            if floor.is_resuming
                && floor.losses.last().is_some_and(|loss| loss.survivors.contains(&member.id))
                && assignment.range.start == key
                && !self.was_removed(child)
                && self.replicas.get(&child).is_none_or(|hosted| {
                    !hosted.has_data() && hosted.replica.term() <= floor.get_resume_term()
                })
            {
                // No replica of the child may be left. An election selects the newest of these states.
                let result = self.copy_to_child(id, child, key.clone());
                if self.halt_on_violation(id, result)?.is_none() {
                    return Ok(false);
                }
                self.inherit_attachments(child);
            }
            key = match self.replicas.get(&child) {
                // A heartbeat will bring the map with the child.
                _ if assignment.range.start != key => return Ok(false),
                Some(hosted) if hosted.has_data() => hosted.shard.get_range().end,
                _ if self.was_removed(child) => assignment.range.end.clone(),
                hosted => {
                    let mut sources = Vec::from_iter(source);
                    sources.extend(&assignment.replicas);
                    sources.extend(parent.get_membership().members.keys());
                    sources.retain(|node| *node != member.id);
                    let source = sources[hosted.map_or(0, |h| h.download_count) % sources.len()];
                    if hosted.is_none() {
                        self.create_empty_replica(child);
                    }
                    self.start_download(child, source);
                    return Ok(false);
                }
            };
        }
        Ok(true)
    }
}
