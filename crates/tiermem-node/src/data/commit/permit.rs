//! The admission of one commit. A small commit takes slots. A large one takes memory, and its copies
//! are written in steps of bulk work.
//!
//! The latency of small commits throttles bulk work. That of an import does not, because it would throttle
//! the large commits of the same import.

use prost::Message;
use tiermem_admission::{
    Admission, BULK_STEP_BYTES, CallKind, FlowId, Permit, Resource, SMALL_CALL_BYTES,
    compute_call_cost,
};
use tiermem_proto::{Result, api};

/// Applying one operation on five replicas takes about as long as writing this many bytes.
const OPERATION_BYTES: u64 = 4 << 10;
/// A stream holds the part that it receives and the one that it writes.
const STREAM_BYTES: u64 = 2 * BULK_STEP_BYTES;

pub(super) struct CommitPermit {
    pub flow: FlowId,
    /// The size of the request, or of the header of a stream.
    request_bytes: u64,
    is_import: bool,
    call: Option<Permit>,
    memory: Option<Permit>,
}

impl CommitPermit {
    /// Creates a permit that holds nothing yet.
    pub fn new(tenant: &str, request: &api::CommitRequest) -> Self {
        let (flow, request_bytes) = (FlowId::of_tenant(tenant), request.encoded_len() as u64);
        Self {
            flow,
            request_bytes,
            is_import: request.imported.is_some(),
            call: None,
            memory: None,
        }
    }

    /// Admits a commit whose whole request has arrived.
    pub async fn admit_call(&mut self, admission: &Admission, operation_count: u64) -> Result<()> {
        if self.request_bytes > SMALL_CALL_BYTES {
            let memory_bytes = self.request_bytes.max(BULK_STEP_BYTES);
            return self.admit_bulk_work(admission, self.flow.to_commit_flow(), memory_bytes);
        }
        let cost = compute_call_cost(self.request_bytes + operation_count * OPERATION_BYTES);
        self.call = Some(admission.admit(Resource::Calls, self.flow, cost).await?);
        Ok(())
    }

    /// Admits a commit whose data follows in a stream.
    pub fn admit_stream(&mut self, admission: &Admission) -> Result<()> {
        self.flow = self.flow.to_stream_flow();
        self.admit_bulk_work(admission, self.flow, self.request_bytes + STREAM_BYTES)
    }

    /// It never waits. The request already takes its memory, and a waiting stream would fill the
    /// flow-control window of its connection, which the admitted streams need.
    fn admit_bulk_work(
        &mut self,
        admission: &Admission,
        memory_flow: FlowId,
        memory_bytes: u64,
    ) -> Result<()> {
        admission.check_delay(Resource::Bulk, self.flow)?;
        self.memory = Some(admission.admit_now(Resource::CallMemory, memory_flow, memory_bytes)?);
        Ok(())
    }

    /// Returns the slots of a commit that waits for space, so that reads and deletions get them.
    pub fn release_call(&mut self) {
        self.call = None;
    }

    pub fn is_bulk_work(&self) -> bool {
        self.memory.is_some()
    }

    /// Ends a commit that has succeeded.
    pub fn finish_call(self) {
        self.call
            .into_iter()
            .filter(|_| !self.is_import)
            .for_each(|permit| permit.finish_call(CallKind::Commit));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn small_commit_throttles_bulk_work_unless_it_is_an_import() {
        for imported in [None, Some(api::commit_request::Imported::IdleTimeUs(1))] {
            let request = api::CommitRequest { imported, ..Default::default() };
            let (admission, mut permit) = (Admission::default(), CommitPermit::new("", &request));
            let full_capacity = admission.get_status(Resource::Bulk).capacity;
            permit.admit_call(&admission, 1).await.unwrap();
            permit.finish_call();
            let is_throttled = admission.get_status(Resource::Bulk).capacity < full_capacity;
            assert_eq!(is_throttled, imported.is_none(), "imported: {imported:?}");
        }
    }
}
