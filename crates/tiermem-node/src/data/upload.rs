//! A commit whose data arrives in a stream. The parts only stage payloads.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use tiermem_proto::{Error, Result, api, limits};

use super::caller::Caller;
use super::commit::PendingCommit;
use crate::node::Node;

/// A commit that is receiving its data. Dropping it before `finish` has no effect.
pub struct CommitUpload {
    commit: PendingCommit,
    operation_count: u64,
    /// The failure of a write, which ends the commit unless an earlier attempt has a result.
    staging_error: Option<Error>,
}

impl CommitUpload {
    pub(crate) async fn begin(
        node: Arc<Node>,
        caller: Caller<'_>,
        header: &api::CommitRequest,
    ) -> Result<Self> {
        let mut commit = PendingCommit::begin(node, caller, header, true).await?;
        commit.admit_stream()?;
        Ok(Self { commit, operation_count: limits::count_operations(header), staging_error: None })
    }

    /// Handles a `CommitPart.PutData`.
    pub fn add_put_data(&mut self, put_index: u32, data: Bytes) -> BoxFuture<'_, Result<()>> {
        Box::pin(async move {
            let (PendingCommit { header, values, .. }, index) =
                (&mut self.commit, put_index as usize);
            let put = get_operation(&header.puts, "put_index", index)?;
            let size = values.measure_with_write_time(index) + data.len() as u64;
            limits::validate_object_size(&put.name, size)?;
            values.add_part(index, data);
            self.stage_received_data().await
        })
    }

    /// Handles a `CommitPart.AppendRecords`.
    pub fn add_records(
        &mut self,
        append_index: u32,
        records: Vec<Bytes>,
    ) -> BoxFuture<'_, Result<()>> {
        Box::pin(async move {
            let PendingCommit { header, values, .. } = &mut self.commit;
            let append = get_operation(&header.appends, "append_index", append_index as usize)?;
            for record in &records {
                limits::validate_record_size(&append.name, record.len() as u64)?;
            }
            let index = header.puts.len() + append_index as usize;
            // An append without records has already been counted once.
            let counted = usize::from(values.as_slice()[index].record_sizes.is_empty());
            self.operation_count += records.len().saturating_sub(counted) as u64;
            limits::validate_operation_count(self.operation_count)?;
            values.add_records(index, records);
            self.stage_received_data().await
        })
    }

    /// Handles a `CommitPart.new_request_id`.
    pub fn replace_request_id(&mut self, request_id: api::RequestId) -> Result<()> {
        self.commit.replace_request_id(request_id)
    }

    /// Commits the received data.
    pub fn finish(self) -> BoxFuture<'static, Result<api::CommitResponse>> {
        Box::pin(self.commit.finish(self.staging_error))
    }

    /// A failure ends the stream, unless its request ID has a result. Only the digest of the whole
    /// stream tells whether that result is the answer, so the remaining data is then only hashed.
    async fn stage_received_data(&mut self) -> Result<()> {
        if self.staging_error.is_some() {
            self.commit.values.discard_received_bytes();
            return Ok(());
        }
        let Err(error) = self.commit.stage_received_data().await else { return Ok(()) };
        self.staging_error = Some(error.clone());
        self.commit.has_recorded_result()?.then_some(()).ok_or(error)
    }
}

fn get_operation<'a, T>(operations: &'a [T], field: &str, index: usize) -> Result<&'a T> {
    operations.get(index).ok_or_else(|| {
        let count = operations.len();
        Error::invalid_argument(format!("{field} is {index}, but the header has {count} of them"))
    })
}
