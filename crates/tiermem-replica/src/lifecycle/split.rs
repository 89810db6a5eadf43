//! Turns one replica into two when its log reaches a split.
//!
//! The child starts with the position and the members of the split entry, and installs that state
//! like a snapshot. Hence:
//! - It is active only if the split follows the `Rejoin` of this boot.
//! - It keeps a vote that it cast while it was empty, and a tombstone or a newer state overrules it.
//! - It acknowledges nothing until its rows are durable.

use bytes::Bytes;
use tiermem_consensus::{AppliedState, Tombstone};
use tiermem_proto::ShardId;
use tiermem_shard::{Command, Half};
use tiermem_storage::index::{Transaction, WriteBatch};
use tiermem_storage::{Result, catch_violation};

use super::Lifecycle;
use crate::hosted::CommittedSplit;
use crate::layers::Layers;
use crate::layout::ReplicaRow;

impl Lifecycle<'_> {
    pub(super) fn split_replica(&mut self, id: ShardId, split: CommittedSplit) -> Result<()> {
        self.create_child(id, split, true)
    }

    /// Gives `child` the keys from `key` on as the replica `id` has them, which keeps them too.
    pub(super) fn copy_to_child(&mut self, id: ShardId, child: ShardId, key: Bytes) -> Result<()> {
        let applied = self.replicas[&id].row.applied.clone();
        self.create_child(id, CommittedSplit { child, key, applied }, false)
    }

    fn create_child(
        &mut self,
        id: ShardId,
        split: CommittedSplit,
        narrows_parent: bool,
    ) -> Result<()> {
        let CommittedSplit { child, key, applied } = split;
        let host = self.host.clone();
        let frozen = self.replicas[&id].row.layers.clone();
        let state = frozen.open(host.member.environment.index.snapshot());
        // An outdated parent applies no further entry, so a copy cannot wait for the end of a trim or
        // of a joint configuration. The child finishes both.
        let is_possible = match narrows_parent {
            true => {
                catch_violation(|| tiermem_shard::can_split(&state, &applied.membership, &key))?
            }
            false => self.replicas[&id].shard.get_range().can_split_at(&key),
        };
        if !is_possible {
            return Ok(());
        }
        tracing::info!(shard = %id, %child, index = applied.index, "splitting");
        let compute_writes = |half| {
            let (mut transaction, key) = (Transaction::new(&state), key.clone());
            let command = Command::KeepHalf { half, key };
            tiermem_shard::apply(&mut transaction, &applied.membership, command)?;
            Ok(transaction.into_batch())
        };
        // A violated invariant must halt the parent before the child has changed.
        let lower_writes = match narrows_parent {
            true => catch_violation(|| compute_writes(Half::Lower))?,
            false => WriteBatch::new(),
        };
        let upper_writes = catch_violation(|| compute_writes(Half::Upper))?;
        let mut batch = WriteBatch::new();
        let mut create_half = |lifecycle: &mut Self, id, writes| {
            let layers = frozen.fork(lifecycle.allocate_keyspace());
            let tombstone = lifecycle.replicas[&id].row.tombstone;
            let row = ReplicaRow { layers, applied: applied.clone(), tombstone };
            batch.extend(row.layers.qualify(writes));
            batch.push(row.to_row(id));
            row
        };
        let mut rows = vec![(id, create_half(self, id, lower_writes))];
        if self.install_child(child, &applied) {
            rows.push((child, create_half(self, child, upper_writes)));
        }
        // One write, so that no crash separates the halves. A reader that still has the frozen
        // layers sees the state before the split.
        host.member.environment.index.write(batch);
        host.member.cluster.learn_shard(child, &key);
        let is_leader = self.replicas[&id].replica.is_leader();
        for (half_id, row) in rows {
            let hosted = self.get_replica(half_id).expect("both halves are hosted");
            hosted.adopt_row(&host, row)?;
            match half_id == child {
                true => hosted.inherits_leadership = is_leader,
                // The heartbeats of a read tell the followers of the commit at once.
                false => hosted.replica.broadcast_commit_index(),
            }
        }
        Ok(())
    }

    /// Gives the replica of `child` its first state, unless it has had a newer one.
    fn install_child(&mut self, child: ShardId, applied: &AppliedState) -> bool {
        if self.was_removed(child) || !applied.membership.members.contains_key(&self.host.member.id)
        {
            return false;
        }
        if !self.replicas.contains_key(&child) {
            self.create_empty_replica(child);
        }
        let resume_term = self.host.member.cluster.get_quorum_inputs(child).1.get_resume_term();
        let Some(hosted) = self.get_replica(child) else { return false };
        // After an accepted loss, its vote may have elected a leader with another first state.
        let has_voted = resume_term > 0 && hosted.replica.term() > resume_term;
        hosted.row.applied.index == 0
            && !has_voted
            && hosted.replica.install_snapshot(applied.clone())
    }

    pub(super) fn was_removed(&self, id: ShardId) -> bool {
        let (_, floor) = self.host.member.cluster.get_quorum_inputs(id);
        self.replicas.get_set(id).tombstones.get(&id).is_some_and(|tombstone| {
            *tombstone != Tombstone::default()
                && floor.find_loss(tombstone.get_position()).is_none()
        })
    }

    /// Deletes the keyspaces of `layers` that no replica uses.
    pub(super) fn discard_layers(&self, layers: &Layers) {
        for keyspace in layers.list_keyspaces() {
            let mut used =
                self.replicas.values().flat_map(|hosted| hosted.row.layers.list_keyspaces());
            if !used.any(|used| used == keyspace) {
                self.discard_keyspace(keyspace);
            }
        }
    }
}
