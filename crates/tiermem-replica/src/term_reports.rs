//! Lets any task use the [`TermState`] of a replica, without a message to its event loop.

use std::sync::atomic::Ordering;

use tiermem_consensus::TermState;
use tiermem_proto::fault::{Bug, is_planted};
use tiermem_proto::{Error, Result, ShardId};
use tiermem_shard::query;

use crate::host::ReplicaHost;
use crate::layout::ShardSnapshot;
use crate::shard::Shard;

impl Shard {
    /// The event loop calls it before any output of the replica leaves the node.
    pub(crate) fn publish_term_state(&self, state: Option<TermState>) {
        let mut published = self.term_state.lock();
        if !is_planted(Bug::StaleTermState) || published.is_none_or(|s| s.leader_state.is_some()) {
            *published = state;
        }
    }
}

impl ReplicaHost {
    /// The term of the data shard `shard`, if it counts in the confirmation of a read. A replica whose
    /// messages [`Self::receive_raft`] drops has none.
    pub fn get_term_state(&self, shard: &Shard) -> Option<TermState> {
        let state = (*shard.term_state.lock())?;
        let (cluster, name) = (&self.member.cluster, &self.member.info.name);
        let is_running = shard.id != ShardId::CONTROL
            && cluster.history.may_run_data_shards()
            && !cluster.list_prepared_losses().iter().any(|l| l.suspends_replica(name, shard.id));
        is_running.then_some(state)
    }

    /// The applied state of the led `shard`. It is linearizable once the returned term, which has a
    /// `leader_state`, is confirmed. With `None`, the caller needs [`Shard::take_linearizable_snapshot`].
    pub fn take_unconfirmed_snapshot(&self, shard: &Shard) -> Option<(ShardSnapshot, TermState)> {
        let state = self.get_term_state(shard)?;
        let read_index = state.leader_state?.read_index;
        let snapshot = shard.take_snapshot();
        // A deposed leader thus reveals nothing that a later one has committed.
        let is_in_term = shard.is_leading() && snapshot.applied.term == state.term;
        if !(is_in_term || is_planted(Bug::TermStateBeforeFirstCommit))
            || snapshot.applied.index < read_index && !is_planted(Bug::UnappliedReadIndex)
        {
            return None;
        }
        self.check_tenant_fence(&snapshot).ok()?;
        shard.request_count.fetch_add(1, Ordering::Relaxed);
        Some((snapshot, state))
    }

    /// A node whose map lacks the deletion of a tenant would accept its tokens for the data of the
    /// next tenant of that name, so it serves no read of `snapshot`.
    pub(crate) fn check_tenant_fence(&self, snapshot: &ShardSnapshot) -> Result<()> {
        let extension = self.member.check_index(query::get_shard_extension(&snapshot.rows))?;
        let (version, fence_version) =
            (self.member.get_map().version, extension.tenant_fence_version);
        if version < fence_version {
            return Err(Error::unavailable(format!(
                "the leader has map version {version}, but its shard requires {fence_version}"
            )));
        }
        Ok(())
    }
}
