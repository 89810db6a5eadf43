//! The operator calls.

use tonic::{Request, Response, Status};

use crate::api::admin_client::AdminClient;
use crate::api::{
    DeclareLostRequest, DeclareLostResponse, DrainRequest, DrainResponse, GetPolicyRequest,
    InitRequest, InitResponse, PlanStopRequest, PlanStopResponse, Policy, SetTimeScaleRequest,
    SetTimeScaleResponse, SplitShardRequest, SplitShardResponse, UpdatePolicyRequest,
};
use crate::call::Attempt;
use crate::channel::Channel;
use crate::request_id::generate_request_id;
use crate::retry::{RetryState, Semantics};
use crate::shard_map::Target;
use crate::{Client, Result, format_request_id};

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

    /// Runs `call` with one request ID in all attempts, so that an abandoned one has no effect once
    /// another has succeeded.
    pub(crate) async fn call_once<Message: Clone, T, F>(
        &self,
        message: Message,
        call: impl Fn(Attempt, Request<Message>) -> F,
    ) -> Result<T>
    where
        F: Future<Output = Result<Response<T>, Status>>,
    {
        self.call_unary(Target::AnyNode, self.begin_write(None), |attempt| {
            let mut request = attempt.wrap_message(message.clone());
            // The cluster remembers only its latest changes, so the ID of a refused attempt would soon expire.
            let time_us =
                self.router.get_cluster_time_us().filter(|_| attempt.may_replace_request_id);
            let new_id = time_us.map(generate_request_id);
            attempt.progress.lock().new_request_id = new_id;
            if let Some(id) = new_id.or(attempt.request_id) {
                let id = format_request_id(id).parse().expect("digits are valid metadata");
                request.metadata_mut().insert(tiermem_proto::REQUEST_ID_METADATA_KEY, id);
            }
            call(attempt, request)
        })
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
        self.call_once(request, |attempt, request| async move {
            attempt.create_admin_stub().set_time_scale(request).await
        })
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
        self.call_once(request, |attempt, request| async move {
            attempt.create_admin_stub().update_policy(request).await
        })
        .await
    }

    /// Declares that nodes never return.
    pub async fn declare_lost(&self, request: DeclareLostRequest) -> Result<DeclareLostResponse> {
        self.call_admin(
            Target::AnyNode,
            if request.accept_data_loss { Semantics::TwoPhase } else { Semantics::Idempotent },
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

    /// Announces a stop of nodes, so that their replicas and copies are not replaced meanwhile.
    pub async fn plan_stop(&self, request: PlanStopRequest) -> Result<PlanStopResponse> {
        self.call_admin(
            Target::AnyNode,
            Semantics::Idempotent,
            request,
            |mut stub, request| async move { stub.plan_stop(request).await },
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
