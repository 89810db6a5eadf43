//! The operator calls.

use tonic::{Response, Status};

use crate::api::admin_client::AdminClient;
use crate::api::{
    DeclareLostRequest, DeclareLostResponse, DrainRequest, DrainResponse, GetPolicyRequest,
    InitRequest, InitResponse, Policy, SetTimeScaleRequest, SetTimeScaleResponse,
    SplitShardRequest, SplitShardResponse, UpdatePolicyRequest,
};
use crate::channel::Channel;
use crate::retry::{RetryState, Semantics};
use crate::shard_map::Target;
use crate::{Client, Result};

impl Client {
    /// Runs the unary method `call` of the `Admin` service, with a copy of `request` in each attempt.
    pub(crate) async fn call_admin<Message: Clone, T, F>(
        &self,
        target: Target<'_>,
        semantics: Semantics,
        request: Message,
        call: impl Fn(AdminClient<Channel>, Message) -> F,
    ) -> Result<T>
    where
        F: Future<Output = Result<Response<T>, Status>>,
    {
        let state = RetryState::new(semantics, None);
        self.call_unary(target, state, |attempt| call(attempt.create_admin_stub(), request.clone()))
            .await
    }

    /// Creates a cluster from running nodes. One of this client's endpoints coordinates.
    pub async fn init(&self, request: InitRequest) -> Result<InitResponse> {
        let token = rand::random::<u64>();
        self.call_admin(
            Target::Seed,
            Semantics::Idempotent,
            request,
            |mut stub, request| async move {
                let mut request = tonic::Request::new(request);
                request.metadata_mut().insert(tiermem_proto::INIT_TOKEN_METADATA_KEY, token.into());
                stub.init(request).await
            },
        )
        .await
    }

    /// Changes the speed of the aging clock, for demos and benchmarks.
    pub async fn set_time_scale(
        &self,
        request: SetTimeScaleRequest,
    ) -> Result<SetTimeScaleResponse> {
        self.call_admin(
            Target::AnyNode,
            Semantics::Idempotent,
            request,
            |mut stub, request| async move { stub.set_time_scale(request).await },
        )
        .await
    }

    /// Returns the configuration values that all nodes follow.
    pub async fn get_policy(&self) -> Result<Policy> {
        self.call_admin(
            Target::AnyNode,
            Semantics::Read,
            GetPolicyRequest {},
            |mut stub, request| async move { stub.get_policy(request).await },
        )
        .await
    }

    /// Changes the cluster policy without a restart, and returns the result.
    pub async fn update_policy(&self, request: UpdatePolicyRequest) -> Result<Policy> {
        self.call_admin(
            Target::AnyNode,
            Semantics::Idempotent,
            request,
            |mut stub, request| async move { stub.update_policy(request).await },
        )
        .await
    }

    /// Declares that nodes never return.
    pub async fn declare_lost(&self, request: DeclareLostRequest) -> Result<DeclareLostResponse> {
        self.call_admin(
            Target::AnyNode,
            Semantics::Idempotent,
            request,
            |mut stub, request| async move { stub.declare_lost(request).await },
        )
        .await
    }

    /// Splits a shard in two. A retry by `shard_id` after a lost reply may split it again.
    pub async fn split_shard(&self, request: SplitShardRequest) -> Result<SplitShardResponse> {
        self.call_admin(
            Target::AnyNode,
            Semantics::Idempotent,
            request,
            |mut stub, request| async move { stub.split_shard(request).await },
        )
        .await
    }

    /// Starts to move all replicas and payloads off a node.
    pub async fn drain(&self, request: DrainRequest) -> Result<DrainResponse> {
        self.call_admin(
            Target::AnyNode,
            Semantics::Idempotent,
            request,
            |mut stub, request| async move { stub.drain(request).await },
        )
        .await
    }
}
