//! The permits of one read. It begins as a small call, and only its plan shows whether it is one.

use std::pin::Pin;

use tiermem_admission::{
    Admission, CallKind, FlowId, Permit, Resource, compute_call_cost, run_until_archive_wait,
};
use tiermem_proto::Result;

use super::archive_fetch::MIN_FETCH_COST;

pub(super) struct ReadPermits<'a> {
    admission: &'a Admission,
    flow: FlowId,
    call: Option<Permit>,
    memory: Option<Permit>,
    memory_resource: Resource,
    has_read_archive: bool,
}

impl<'a> ReadPermits<'a> {
    pub async fn admit(admission: &'a Admission, flow: FlowId) -> Result<Self> {
        let call = Some(admission.admit(Resource::Calls, flow, 1).await?);
        let (memory, memory_resource) = (None, Resource::CallMemory);
        Ok(Self { admission, flow, call, memory, memory_resource, has_read_archive: false })
    }

    /// Records that a small read moves `bytes`.
    pub fn charge_call(&mut self, bytes: u64) {
        self.call.iter_mut().for_each(|permit| permit.grow(compute_call_cost(bytes)));
    }

    /// Returns the slot of a read that takes long, so that it keeps no small call waiting.
    pub fn release_call(&mut self) {
        self.call = None;
    }

    /// Runs a `fetch` of `bytes` that have local copies. If it goes to the archive instead, it continues under
    /// the admission of archive reads, so that it keeps no read of local data waiting.
    pub async fn run_local_fetch<T, F: Future<Output = Result<T>>>(
        &mut self,
        bytes: u64,
        mut fetch: Pin<&mut F>,
    ) -> Result<T> {
        if let Some(result) = run_until_archive_wait(fetch.as_mut()).await {
            return result;
        }
        self.release_call();
        self.has_read_archive = true;
        let admission =
            self.admission.admit(Resource::ArchiveReads, self.flow, bytes.max(MIN_FETCH_COST));
        let _permit = tokio::select! {
            biased;
            result = &mut fetch => return result,
            permit = Box::pin(admission) => permit?,
        };
        // A greater reservation also covers a large plan.
        self.memory.take_if(|permit| permit.get_cost() <= bytes);
        fetch.await
    }

    /// Whether a fetch of [`Self::run_local_fetch`] has gone to the archive.
    pub fn has_read_archive(&self) -> bool {
        self.has_read_archive
    }

    /// Makes the read bulk work that holds `bytes` in memory. Only its first reservation waits.
    pub async fn reserve_memory(&mut self, bytes: u64) -> Result<()> {
        self.release_call();
        if let Some(permit) = &mut self.memory {
            return Ok(permit.try_grow(bytes)?);
        }
        self.admission.check_delay(Resource::Bulk, self.flow)?;
        self.memory = Some(self.admission.admit(self.memory_resource, self.flow, bytes).await?);
        Ok(())
    }

    /// Ends the reservation, and takes all later ones from `resource`.
    pub fn select_memory_resource(&mut self, resource: Resource) {
        (self.memory, self.memory_resource) = (None, resource);
    }

    /// Ends the reservation, so that the next one waits again.
    pub fn release_memory(&mut self) {
        self.memory = None;
    }

    /// The bytes that [`Self::reserve_memory`] has reserved.
    pub fn get_reserved_bytes(&self) -> u64 {
        self.memory.as_ref().map_or(0, Permit::get_cost)
    }

    /// Returns the reservation of the plan, which a stream holds until it ends.
    pub fn into_memory_permit(self) -> Option<Permit> {
        self.memory
    }

    /// Ends a read that has succeeded.
    pub fn finish_call(self) {
        self.call.into_iter().for_each(|permit| permit.finish_call(CallKind::Read));
    }
}
