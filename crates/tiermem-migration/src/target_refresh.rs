//! Brings the targets in a group row up to date for a call that depends on them.
//!
//! The row copies the target of its namespace, and counts the targets of its objects. A change for a
//! large namespace and a large range deletion both reach it through the garbage queue.

use std::time::Duration;

use tiermem_proto::{Error, ErrorKind, GroupKey, Result};
use tiermem_shard::erasure::get_garbage_queue;
use tiermem_shard::{Command, query};

use crate::engine::{Engine, PAGE_LENGTH};
use crate::leadership::Leadership;

const COLLECTION_POLL_INTERVAL: Duration = Duration::from_millis(10);

impl Engine {
    /// Returns once the row of `group` reflects the changes that precede the call.
    pub async fn refresh_targets(&self, group: &GroupKey) -> Result<()> {
        let rows = self.shard.take_snapshot().rows;
        let Some(mut record) = self.get_group(&rows, group)? else { return Ok(()) };
        let is_outdated = query::inherit_namespace_target(&rows, group, &mut record);
        drop(rows);
        if self.member.check_index(is_outdated)? {
            let command = Command::for_group_refresh(group, self.member.get_aging_time());
            // The entry is idempotent, so the client may retry even after an unknown outcome.
            self.shard.propose(&command).await.map_err(|error| match error.kind() {
                ErrorKind::OutcomeUnknown => Error::unavailable(error.message),
                _ => error,
            })?;
        }
        while self
            .get_group(&self.shard.take_snapshot().rows, group)?
            .is_some_and(|current| current.may_count_deleted_targets(record.version))
        {
            tokio::time::sleep(COLLECTION_POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// Returns once the payloads of `group` have the targets that were set on objects before the call.
    /// A later copy of such a target would end the hold of a move.
    pub async fn wait_for_payload_targets(&self, group: &GroupKey) -> Result<()> {
        let get_queue =
            || self.member.check_index(get_garbage_queue(&self.shard.take_snapshot().rows));
        // The entry of the objects queues those of their traces, which queue no further ones.
        let mut scan_start = 0;
        for _ in 0..2 {
            let (queue, mut last_sequence) = (get_queue()?, None);
            for start in (queue.start.max(scan_start)..queue.end).step_by(PAGE_LENGTH) {
                let sequences = start..queue.end.min(start + PAGE_LENGTH as u64);
                let found =
                    query::find_target_copy(&self.shard.take_snapshot().rows, group, sequences);
                last_sequence = self.member.check_index(found)?.or(last_sequence);
                tokio::task::yield_now().await;
            }
            while last_sequence >= Some(get_queue()?.start) {
                tokio::time::sleep(COLLECTION_POLL_INTERVAL).await;
            }
            scan_start = queue.end;
        }
        Ok(())
    }
}

impl Leadership {
    /// As [`Engine::refresh_targets`]. It fails with `NotLeader` when the engine stops.
    pub async fn refresh_targets(&self, group: &GroupKey) -> Result<()> {
        let result = self.tasks.bind(self.engine.refresh_targets(group)).await;
        result.unwrap_or_else(|| Err(Error::not_leader(None)))
    }
}
