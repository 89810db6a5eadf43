//! The status of a cluster, from a node that can see it.

use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use tiermem_security::Resolver;
use tonic::transport::Endpoint;

use crate::api::admin_client::AdminClient;
use crate::api::{ClusterStatus, GetPolicyRequest, GetStatusRequest, NodeStatus};
use crate::channel::{Channel, ChannelFactory};
use crate::retry::Semantics;
use crate::shard_map::Target;
use crate::{Client, ClientCredentials, Result, limits};

/// Exceeds the time for which a node waits for the status of the others.
const SECOND_STATUS_TIMEOUT: Duration = Duration::from_secs(6);
/// The limit for an endpoint to show that its node runs.
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

impl Client {
    /// Collects the status of all nodes. If the answering node finds the cluster unavailable, it may
    /// be cut off or belong to no cluster. Then a cluster member that it does not reach is asked too,
    /// and the answer that covers more nodes is returned.
    ///
    /// If only a copy of its cluster answers at the endpoints of this client, the result is the
    /// status of that copy, as for a new client. The other calls do not follow it.
    pub async fn get_status(&self) -> Result<ClusterStatus> {
        let replacement_status = async {
            let router = self.router.wait_for_replacement().await?.into();
            Box::pin(Self { router, ..self.clone() }.fetch_selected_status()).await
        };
        tokio::select! {
            biased;
            result = self.fetch_selected_status() => result,
            Ok(status) = replacement_status => Ok(status),
        }
    }

    /// Collects the status of all nodes of a cluster map that has every committed change. The map behind
    /// [`Self::get_status`] can lack a node that has just joined. This call needs a majority of the control group.
    pub async fn get_confirmed_status(&self) -> Result<ClusterStatus> {
        let call = |mut stub: AdminClient<_>, request| async move {
            // A node of any release refreshes its map before it answers `GetPolicy`.
            stub.get_policy(GetPolicyRequest {}).await?;
            stub.get_status(request).await
        };
        self.call_admin(Target::AnyNode, Semantics::Read, GetStatusRequest::default(), call).await
    }

    async fn fetch_selected_status(&self) -> Result<ClusterStatus> {
        let call =
            |mut stub: AdminClient<_>, request| async move { stub.get_status(request).await };
        let status = self
            .call_admin(Target::AnyNode, Semantics::Read, GetStatusRequest::default(), call)
            .await?;
        if status.health == "unavailable"
            && let Some(other) = self.fetch_status_from_unreached_member(&status).await
            && count_reached_members(&other) > count_reached_members(&status)
        {
            return Ok(other);
        }
        Ok(status)
    }

    /// Returns the status of one of this client's endpoints. It also works before [`Self::init`].
    pub async fn get_node_status(&self) -> Result<NodeStatus> {
        self.get_node_status_with(GetStatusRequest::default()).await
    }

    /// As [`Self::get_node_status`], with the options of `request`.
    pub async fn get_node_status_with(&self, request: GetStatusRequest) -> Result<NodeStatus> {
        let call =
            |mut stub: AdminClient<_>, request| async move { stub.get_node_status(request).await };
        self.call_admin(Target::Seed, Semantics::Read, request, call).await
    }

    async fn fetch_status_from_unreached_member(
        &self,
        first: &ClusterStatus,
    ) -> Option<ClusterStatus> {
        let mut endpoints = std::collections::BTreeSet::from_iter(self.router.list_seeds());
        let members = || first.nodes.iter().filter(|node| node.state != "lost");
        endpoints.extend(members().map(|node| node.endpoint.clone()));
        for node in members().filter(|node| node.reachable) {
            endpoints.remove(&node.endpoint);
        }
        let probe_endpoint = |endpoint: String| async move {
            let mut stub = create_admin_stub(&self.router.channels, &endpoint)?;
            let id = stub
                .get_node_status(GetStatusRequest::default())
                .await
                .ok()?
                .into_inner()
                .cluster_id;
            (!id.is_empty() && ["", &id].contains(&&*first.cluster_id)).then_some(stub)
        };
        let probes: FuturesUnordered<_> = endpoints.into_iter().map(probe_endpoint).collect();
        let mut stubs = probes.filter_map(std::future::ready);
        let timeout = PROBE_TIMEOUT.min(self.options.timeout);
        let mut stub = tokio::time::timeout(timeout, stubs.next()).await.ok()??;
        let timeout = SECOND_STATUS_TIMEOUT.min(self.options.timeout);
        let response =
            tokio::time::timeout(timeout, stub.get_status(GetStatusRequest::default())).await;
        Some(response.ok()?.ok()?.into_inner())
    }
}

fn count_reached_members(status: &ClusterStatus) -> usize {
    status.nodes.iter().filter(|node| node.reachable && !status.cluster_id.is_empty()).count()
}

/// A stub with its own connection, whose calls make one attempt.
fn create_admin_stub(channels: &ChannelFactory, endpoint: &str) -> Option<AdminClient<Channel>> {
    Some(connect_admin_stub(channels, &channels.create_endpoint(endpoint).ok()?))
}

fn connect_admin_stub(channels: &ChannelFactory, endpoint: &Endpoint) -> AdminClient<Channel> {
    let channel = channels.connect_lazily(endpoint, Default::default());
    AdminClient::new(channel).max_decoding_message_size(limits::MAX_MESSAGE_BYTES)
}

/// Asks one node for its status, in one attempt on a new connection and without a timeout.
pub async fn probe_node_status(
    endpoint: &str,
    credentials: &ClientCredentials,
) -> Option<NodeStatus> {
    let mut stub = create_admin_stub(&ChannelFactory::new(credentials), endpoint)?;
    Some(stub.get_node_status(GetStatusRequest::default()).await.ok()?.into_inner())
}

/// As [`probe_node_status`], within `timeout`, and with the addresses that `resolver` yields.
pub async fn probe_node_status_within(
    endpoint: &str,
    credentials: &ClientCredentials,
    resolver: Resolver,
    timeout: Duration,
) -> Option<NodeStatus> {
    let mut channels = ChannelFactory::new(credentials);
    channels.resolver = resolver;
    // The addresses of a host share this timeout, so one that drops packets leaves time for the next.
    let endpoint = channels.create_endpoint(endpoint).ok()?.connect_timeout(timeout);
    let mut stub = connect_admin_stub(&channels, &endpoint);
    let response =
        tokio::time::timeout(timeout, stub.get_node_status(GetStatusRequest::default())).await;
    Some(response.ok()?.ok()?.into_inner())
}
