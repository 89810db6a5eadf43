//! Confines a violated invariant to one replica or one query.
//!
//! All replicas of a shard run the same code on the same entries, so a violation is likely to occur
//! on all of them, and none may discard anything. A halted replica acts like one behind a network
//! partition: it accepts no message, sends only its commit index, and keeps its log and its rows. The
//! next start applies the remaining entries again, and so does a repair of its rows.

use tiermem_member::{VIOLATION_REMEDY, Warning};
use tiermem_proto::{ShardId, fault};
use tiermem_storage::index::Changes;
use tiermem_storage::{Result, StorageError};

use super::ReplicaSet;

impl ReplicaSet {
    /// Halts the replica `id` and returns `None` if `result` is a violated invariant. Any other error
    /// concerns the whole node, and is passed on.
    pub(crate) fn halt_on_violation<T>(
        &mut self,
        id: ShardId,
        result: Result<T>,
    ) -> Result<Option<T>> {
        let (Err(StorageError::Invariant(violation)), Some(hosted)) =
            (&result, self.replicas.get_mut(&id))
        else {
            return result.map(Some);
        };
        let index = hosted.row.applied.index;
        let cause =
            format!("the replica of shard {id} has halted after log index {index}: {violation}");
        fault::record_violation(&cause);
        let warning = Warning::new("replica_halted", &cause, VIOLATION_REMEDY);
        self.host.member.warnings.set(warning.with_subject(id).mark_unhealthy());
        hosted.halt(&self.host, cause);
        self.announce_halt(id);
        Ok(None)
    }

    /// Tells the peers of the replica `id`, if it has halted, which entries are committed. Without a
    /// quorum, they would otherwise never reach the failed entry, which a repair requires.
    pub(crate) fn announce_halt(&mut self, id: ShardId) {
        let halted = self.replicas.get(&id).filter(|hosted| hosted.is_halted());
        for (to, envelope) in halted.iter().flat_map(|h| h.replica.create_commit_notices()) {
            self.outgoing.entry(to).or_default().push((id, envelope));
        }
    }

    /// Resumes the halted replica `id` with the `changes` of a repair before the log entry `index`.
    pub(crate) fn resume_replica(&mut self, id: ShardId, index: u64, changes: &Changes) {
        if let Some(hosted) = self.replicas.get_mut(&id) {
            tracing::warn!(shard = %id, index, "resuming the replica with repaired rows");
            hosted.resume(&self.host, index, changes);
            self.host.member.warnings.clear_subject("replica_halted", id);
        }
    }
}
