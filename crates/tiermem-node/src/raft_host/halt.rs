//! Confines a violated invariant to one replica or one query.
//!
//! All replicas of a shard run the same code on the same entries, so a violation is likely to occur
//! on all of them, and none may discard anything. A halted replica acts like one behind a network
//! partition: it sends and accepts no message, and keeps its log and its last applied state. The
//! next start applies the remaining entries again.

use tiermem_proto::{Error, ShardId, fault};
use tiermem_storage::{Result, StorageError};

use super::event_loop::EventLoop;
use crate::{Warning, Warnings};

const REMEDY: &str = "no file was discarded; report this error and restart the node with a fixed \
    build, or, if no other node reports it, rebuild the node's replicas as described under \"Violated \
    invariants\" in docs/operations.md";

impl EventLoop {
    /// Halts the replica `id` and returns `None` if `result` is a violated invariant. Any other error
    /// concerns the whole node, and is passed on.
    pub(super) fn halt_on_violation<T>(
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
        let warning = Warning::new("replica_halted", &cause, REMEDY);
        self.node.warnings.set(warning.with_subject(id).mark_unhealthy());
        hosted.halt(&self.node, cause);
        Ok(None)
    }
}

/// Reports a `violation` that a query has found, and returns the error for its caller. The replica
/// keeps running: a query changes nothing, and its retries would halt one leader after another.
pub(crate) fn report_failed_query(warnings: &Warnings, violation: &str) -> Error {
    let cause = format!("a query of the index has failed: {violation}");
    fault::record_violation(&cause);
    warnings.set(Warning::new("query_failed", &cause, REMEDY));
    Error::internal(cause)
}
