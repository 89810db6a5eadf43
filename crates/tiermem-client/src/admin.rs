//! The operator calls.

use crate::api::{
    ClusterStatus, DeclareLostRequest, DeclareLostResponse, DrainRequest, DrainResponse,
    GetStatusRequest, InitRequest, InitResponse, NodeStatus, SetTimeScaleRequest,
    SetTimeScaleResponse,
};
use crate::retry::{RetryState, Semantics};
use crate::shard_map::Target;
use crate::{Client, Result};

impl Client {
    /// Creates a cluster from running nodes. One of this client's endpoints coordinates.
    pub async fn init(&self, request: InitRequest) -> Result<InitResponse> {
        let (request, state) = (&request, RetryState::new(Semantics::Idempotent, None));
        self.call_unary(Target::Seed, state, |attempt| async move {
            attempt.create_admin_stub().init(request.clone()).await
        })
        .await
    }

    /// Collects the status of all nodes.
    pub async fn get_status(&self) -> Result<ClusterStatus> {
        let state = RetryState::new(Semantics::Read, None);
        self.call_unary(Target::AnyNode, state, |attempt| async move {
            attempt.create_admin_stub().get_status(GetStatusRequest {}).await
        })
        .await
    }

    /// Returns the status of one of this client's endpoints. It also works before [`Self::init`].
    pub async fn get_node_status(&self) -> Result<NodeStatus> {
        let state = RetryState::new(Semantics::Read, None);
        self.call_unary(Target::Seed, state, |attempt| async move {
            attempt.create_admin_stub().get_node_status(GetStatusRequest {}).await
        })
        .await
    }

    /// Changes the speed of the aging clock, for demos and benchmarks.
    pub async fn set_time_scale(
        &self,
        request: SetTimeScaleRequest,
    ) -> Result<SetTimeScaleResponse> {
        let state = RetryState::new(Semantics::Idempotent, None);
        self.call_unary(Target::AnyNode, state, |attempt| async move {
            attempt.create_admin_stub().set_time_scale(request).await
        })
        .await
    }

    /// Declares that nodes never return.
    pub async fn declare_lost(&self, request: DeclareLostRequest) -> Result<DeclareLostResponse> {
        let (request, state) = (&request, RetryState::new(Semantics::Idempotent, None));
        self.call_unary(Target::AnyNode, state, |attempt| async move {
            attempt.create_admin_stub().declare_lost(request.clone()).await
        })
        .await
    }

    /// Starts to move all replicas and payloads off a node.
    pub async fn drain(&self, request: DrainRequest) -> Result<DrainResponse> {
        let (request, state) = (&request, RetryState::new(Semantics::Idempotent, None));
        self.call_unary(Target::AnyNode, state, |attempt| async move {
            attempt.create_admin_stub().drain(request.clone()).await
        })
        .await
    }
}
