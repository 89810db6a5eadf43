//! Deduplication of writes by request ID.
//!
//! A result is removed only below the floor, and the floor never decreases, so an ID is either
//! new, recorded or refused. No write is applied twice.

use tiermem_proto::fault::{Bug, is_planted};
use tiermem_proto::{Error, ErrorKind, SegmentId};
use tiermem_storage::Result;

use crate::request_results::RequestBucket;
use crate::writer::Writer;
use crate::{Receipt, RequestKey, WriteGuard, WriteOutcome};

/// The first execution of a write. Unless it is applied, its changes are discarded.
pub(crate) enum Execution {
    Applied {
        receipt: Receipt,
        is_new_group: bool,
    },
    /// The state of the shard refuses the write. The error is recorded.
    Refused(Error),
    /// The command is invalid or came too early or late. Another attempt may succeed.
    Malformed(Error),
    StaleLocations(Vec<SegmentId>),
}

impl Writer<'_> {
    /// Stores a refusal as the result of the key `call`. The result of its request ID is unchanged.
    pub fn cancel_call(&mut self, call: RequestKey) -> Result<()> {
        let bucket = RequestBucket::load(&self.rows, call, None)?;
        if call.issue_time_us >= self.shard.request_floor_us
            && bucket.find_result(&self.rows)?.is_none()
        {
            let error = Error::new(ErrorKind::Conflict, "the call was cancelled");
            bucket.record_result(self, Err(&error));
        }
        Ok(())
    }

    /// Runs `execute` and records its result, unless `request` has a result or has expired, its call
    /// has been cancelled, or the tenant of the encoded key `target` has been deleted.
    pub fn execute_once(
        &mut self,
        request: RequestKey,
        guard: WriteGuard,
        target: &[u8],
        execute: impl FnOnce(&mut Self) -> Result<Execution>,
    ) -> Result<WriteOutcome> {
        if self.is_tenant_deleted(target, guard.map_version)? {
            let message = "a deletion of the tenant began while the write was in flight";
            return Ok(WriteOutcome::Refused(Error::new(ErrorKind::PermissionDenied, message)));
        }
        let floor_us = self.shard.request_floor_us;
        if request.issue_time_us < floor_us {
            return Ok(WriteOutcome::Refused(Error::request_expired(
                request.issue_time_us,
                floor_us,
            )));
        }
        let bucket = RequestBucket::load(&self.rows, request, guard.digest)?;
        if let Some(outcome) = bucket.find_result(&self.rows)?
            && !is_planted(Bug::NoDeduplication)
        {
            return Ok(outcome);
        }
        if guard.call_id != 0 {
            let call =
                RequestBucket::load(&self.rows, request.derive_call_key(guard.call_id), None)?;
            if let Some(refusal) = call.find_result(&self.rows)? {
                return Ok(refusal);
            }
        }
        let checkpoint = self.create_checkpoint();
        let execution = execute(self)?;
        if !matches!(execution, Execution::Applied { .. }) {
            self.roll_back(checkpoint);
        }
        Ok(match execution {
            Execution::Applied { receipt, is_new_group } => {
                bucket.record_result(self, Ok(&receipt));
                let dropped_payloads = std::mem::take(&mut self.dropped_payloads);
                WriteOutcome::Applied { receipt, is_new_group, dropped_payloads }
            }
            Execution::Refused(mut error) => {
                error.detail.recorded = true;
                bucket.record_result(self, Err(&error));
                WriteOutcome::Refused(error)
            }
            Execution::Malformed(error) => WriteOutcome::Refused(error),
            Execution::StaleLocations(segments) => WriteOutcome::StaleLocations(segments),
        })
    }
}
