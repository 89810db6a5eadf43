//! The operator calls.

use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use tonic::{Response, Status};

use crate::api::admin_client::AdminClient;
use crate::api::{
    ClusterStatus, DeclareLostRequest, DeclareLostResponse, DrainRequest, DrainResponse,
    GetPolicyRequest, GetStatusRequest, InitRequest, InitResponse, NodeStatus, Policy,
    SetTimeScaleRequest, SetTimeScaleResponse, SplitShardRequest, SplitShardResponse,
    UpdatePolicyRequest,
};
use crate::channel::{Channel, ChannelFactory};
use crate::retry::{RetryState, Semantics};
use crate::shard_map::Target;
use crate::{Client, ClientCredentials, Result};

/// The limit for one endpoint to report whether it belongs to a cluster.
const MEMBER_PROBE_TIMEOUT: Duration = Duration::from_secs(2);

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
        self.call_admin(
            Target::Seed,
            Semantics::Idempotent,
            request,
            |mut stub, request| async move { stub.init(request).await },
        )
        .await
    }

    /// Collects the status of all nodes. The answer of a node that belongs to no cluster is
    /// returned only if none of this client's endpoints is a responsive cluster member.
    pub async fn get_status(&self) -> Result<ClusterStatus> {
        let status = self.fetch_status_from_any_node().await?;
        if status.cluster_id.is_empty()
            && let Some(member) = self.find_member().await
        {
            return member.fetch_status_from_any_node().await;
        }
        Ok(status)
    }

    /// Returns a client for the first endpoint that reports a cluster ID.
    async fn find_member(&self) -> Option<Client> {
        let check_endpoint = |endpoint: String| async move {
            let router = self.router.fork(&endpoint).ok()?.into();
            let client = Client { router, ..self.clone() };
            let timeout = MEMBER_PROBE_TIMEOUT.min(self.options.timeout);
            let status = client.with_timeout(timeout).get_node_status().await.ok()?;
            (!status.cluster_id.is_empty()).then_some(client)
        };
        let endpoints = self.router.list_seeds().into_iter();
        let mut checks: FuturesUnordered<_> = endpoints.map(check_endpoint).collect();
        while let Some(result) = checks.next().await {
            if result.is_some() {
                return result;
            }
        }
        None
    }

    async fn fetch_status_from_any_node(&self) -> Result<ClusterStatus> {
        self.call_admin(
            Target::AnyNode,
            Semantics::Read,
            GetStatusRequest {},
            |mut stub, request| async move { stub.get_status(request).await },
        )
        .await
    }

    /// Returns the status of one of this client's endpoints. It also works before [`Self::init`].
    pub async fn get_node_status(&self) -> Result<NodeStatus> {
        self.call_admin(
            Target::Seed,
            Semantics::Read,
            GetStatusRequest {},
            |mut stub, request| async move { stub.get_node_status(request).await },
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

/// Asks one node for its status, in one attempt on a new connection and without a timeout.
pub async fn probe_node_status(
    endpoint: &str,
    credentials: &ClientCredentials,
) -> Option<NodeStatus> {
    let channels = ChannelFactory::new(credentials);
    let channel = channels.connect_lazily(&channels.create_endpoint(endpoint).ok()?);
    Some(AdminClient::new(channel).get_node_status(GetStatusRequest {}).await.ok()?.into_inner())
}
