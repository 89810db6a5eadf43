//! The permits of one read. It begins as a small call, and only its plan shows whether it is one.

use tiermem_admission::{Admission, CallKind, FlowId, Permit, Resource, compute_call_cost};
use tiermem_proto::Result;

pub(super) struct ReadPermits<'a> {
    admission: &'a Admission,
    flow: FlowId,
    call: Option<Permit>,
    memory: Option<Permit>,
    memory_resource: Resource,
}

impl<'a> ReadPermits<'a> {
    pub async fn admit(admission: &'a Admission, flow: FlowId) -> Result<Self> {
        let call = Some(admission.admit(Resource::Calls, flow, 1).await?);
        Ok(Self { admission, flow, call, memory: None, memory_resource: Resource::CallMemory })
    }

    /// Records that a small read moves `bytes`.
    pub fn charge_call(&mut self, bytes: u64) {
        self.call.iter_mut().for_each(|permit| permit.grow(compute_call_cost(bytes)));
    }

    /// Returns the slot of a read that takes long, so that it keeps no small call waiting.
    pub fn release_call(&mut self) {
        self.call = None;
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
