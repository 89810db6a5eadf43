//! Counts the messages that one client stream holds in memory against the share of its tenant.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use tiermem_admission::{Admission, BULK_STEP_BYTES, FlowId, Permit, Resource};
use tiermem_node::NodeService;
use tiermem_proto::{Error, Result};
use tiermem_security::ConnectionHandle;

/// A message of up to this size takes no more memory than the state of its stream. It is never refused.
pub(crate) const UNCOUNTED_MESSAGE_BYTES: usize = 4 << 10;
/// Smaller messages have a share of their own, so that the large ones of a tenant do not keep them out.
pub(crate) const LARGE_MESSAGE_BYTES: usize = 2 * BULK_STEP_BYTES as usize;
/// The memory of a decoded map entry beside its text, in the two copies that a commit holds.
const METADATA_KEY_BYTES: u64 = 160;
const UNCOUNTED_METADATA_KEY_COUNT: u64 = 400;
/// The resources that a stream can hold while it waits for its client.
const CLIENT_RESOURCES: [Resource; 5] = [
    Resource::CallStreams,
    Resource::RequestMemory,
    Resource::MetadataMemory,
    Resource::CallMemory,
    Resource::ResponseMemory,
];

/// The account of one stream. It lives until the response has been sent.
pub(crate) struct StreamAccount {
    /// It fails until the node has joined a cluster, which can happen while the stream is open.
    get_admission: Box<dyn Fn() -> Result<Admission> + Send + Sync>,
    flow: FlowId,
    connection: ConnectionHandle,
    charged_bytes: Arc<AtomicU64>,
    /// The charge for the latest request message.
    pub request_charge: Mutex<Option<Charge>>,
    /// The charge for its decoded metadata.
    pub metadata_charge: Mutex<Option<Charge>>,
}

/// Memory of a stream, which is released when this is dropped.
pub(crate) struct Charge {
    permit: Permit,
    charged_bytes: Arc<AtomicU64>,
}

/// Whether `resource` is used up to its capacity.
pub(crate) fn is_saturated(admission: &Admission, resource: Resource) -> bool {
    let status = admission.get_status(resource);
    status.used_cost >= status.capacity
}

impl StreamAccount {
    pub fn new(
        get_admission: impl Fn() -> Result<Admission> + Send + Sync + 'static,
        tenant: &str,
        connection: ConnectionHandle,
    ) -> Self {
        let (charged_bytes, request_charge, metadata_charge) = Default::default();
        Self {
            get_admission: Box::new(get_admission),
            flow: FlowId::of_tenant(tenant),
            connection,
            charged_bytes,
            request_charge,
            metadata_charge,
        }
    }

    /// Creates the account of a stream of `tenant` on the boot `service`.
    pub fn open(
        service: &Arc<NodeService>,
        tenant: &str,
        connection: ConnectionHandle,
    ) -> Arc<Self> {
        // A stream must not keep the files of a stopped boot open.
        let service = Arc::downgrade(service);
        let get_admission = move || match service.upgrade() {
            Some(service) => service.get_admission().cloned(),
            None => Err(Error::unavailable("the node is stopping or restarting")),
        };
        Arc::new(Self::new(get_admission, tenant, connection))
    }

    /// Charges `bytes`, unless the tenant has used up its share. It never waits: a waiting request
    /// would fill the flow-control window of its connection, and a response already takes its memory.
    pub fn try_charge(&self, resource: Resource, bytes: usize) -> Result<Charge> {
        let admission = (self.get_admission)()?;
        Ok(self.create_charge(admission.admit_now(
            resource,
            self.select_flow(bytes),
            bytes as u64,
        )?))
    }

    /// Admits the decoding of a request with `key_count` metadata keys.
    pub fn admit_metadata(&self, key_count: u64) -> Result<()> {
        if key_count > UNCOUNTED_METADATA_KEY_COUNT {
            let (admission, resource) = ((self.get_admission)()?, Resource::MetadataMemory);
            // A higher charge would leave no room for other tenants.
            let bytes = admission.get_status(resource).capacity.min(key_count * METADATA_KEY_BYTES);
            *self.metadata_charge.lock() = Some(self.try_charge(resource, bytes as usize)?);
        }
        Ok(())
    }

    /// Charges the `bytes` of a response that cannot be refused any more.
    pub fn charge_response(&self, bytes: usize) -> Option<Charge> {
        let (admission, flow) = ((self.get_admission)().ok()?, self.flow.to_stream_flow());
        Some(self.create_charge(admission.force_admit(
            Resource::ResponseMemory,
            flow,
            bytes as u64,
        )))
    }

    /// Admits the stream as a further pipeline of its connection.
    pub fn admit_pipeline(&self) -> Result<Permit> {
        Ok((self.get_admission)()?.admit_now(Resource::PipelineStreams, self.flow, 1)?)
    }

    /// Admits the stream as one that waits for its client.
    pub fn try_admit_stall(&self) -> Option<Permit> {
        // An upload holds two parts that are not charged here.
        let bytes = self.charged_bytes.load(Relaxed).max(2 * BULK_STEP_BYTES);
        let (admission, flow) = ((self.get_admission)().ok()?, self.flow.to_stream_flow());
        admission.admit_now(Resource::StalledMemory, flow, bytes).ok()
    }

    /// Whether the node refuses or delays calls for lack of something that streams hold.
    pub fn is_node_saturated(&self) -> bool {
        let lacks_memory =
            |admission| CLIENT_RESOURCES.iter().any(|r| is_saturated(&admission, *r));
        self.connection.is_at_active_limit() || (self.get_admission)().is_ok_and(lacks_memory)
    }

    fn select_flow(&self, bytes: usize) -> FlowId {
        if bytes < LARGE_MESSAGE_BYTES { self.flow } else { self.flow.to_stream_flow() }
    }

    fn create_charge(&self, permit: Permit) -> Charge {
        self.charged_bytes.fetch_add(permit.get_cost(), Relaxed);
        Charge { permit, charged_bytes: self.charged_bytes.clone() }
    }
}

impl Charge {
    pub fn get_bytes(&self) -> usize {
        self.permit.get_cost() as usize
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.charged_bytes.fetch_sub(self.permit.get_cost(), Relaxed);
    }
}
