//! The `Admin` service.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use rustix::time::{ClockId, clock_gettime};
use tiermem_client::ClientCredentials;
use tiermem_control::NodeState;
use tiermem_node::NodeService;
use tiermem_proto::Error;
use tiermem_proto::api::admin_server::Admin;
use tiermem_proto::api::{self, ClusterStatus, GetStatusRequest, NodeStatus};
use tiermem_security::Resolver;
use tokio::sync::Semaphore;
use tonic::{Request, Response};

use crate::gateway::{Effect, Gateway, confirm_token, run_change, run_until_stopped};
use crate::grpc::{Reply, extract_request_id, get_principal};
use crate::monitoring::add_counters;
use crate::options::derive_peer_address;
use tiermem_node::cluster_status::{describe_cluster, merge_node_status, summarize_cluster};

/// A node that takes longer to report its status counts as unreachable.
const NODE_STATUS_TIMEOUT: Duration = Duration::from_secs(1);
/// Extends that timeout unless the node is down. The slowest of many nodes takes longer.
const EXTRA_STATUS_TIMEOUT_PER_NODE: Duration = Duration::from_millis(25);
const MAX_NODE_STATUS_TIMEOUT: Duration = Duration::from_secs(5);
/// More handshakes at once could use up that timeout on this node's own CPU.
const MAX_CONCURRENT_STATUS_CALLS: usize = 48;

fn derive_peer_addresses(endpoints: &[String]) -> Result<Vec<String>, Error> {
    endpoints
        .iter()
        .map(|endpoint| derive_peer_address(endpoint).map_err(Error::invalid_argument))
        .collect()
}

#[tonic::async_trait]
impl Admin for Gateway {
    async fn init(&self, request: Request<api::InitRequest>) -> Reply<api::InitResponse> {
        let token = request.metadata().get(tiermem_proto::INIT_TOKEN_METADATA_KEY);
        let token = token.and_then(|value| value.to_str().ok()?.parse().ok());
        let (service, request) = (self.authorize_admin(&request)?, request.into_inner());
        let addresses = derive_peer_addresses(&request.endpoints)?;
        let init = async {
            service.check_founder_files(&addresses).await?;
            service.init_with_token(&addresses, request.shard_count, token).await
        };
        let cluster_id = run_until_stopped(&service, Effect::Possible, init).await?;
        Ok(Response::new(api::InitResponse { cluster_id }))
    }

    async fn create_backup(
        &self,
        request: Request<api::CreateBackupRequest>,
    ) -> Reply<api::CreateBackupResponse> {
        let (service, cursor) = (self.authorize_admin(&request)?, &request.get_ref().cursor);
        let refresh = confirm_token(&service, get_principal(&request)?).await?;
        let poll = async {
            match refresh {
                Ok(()) => service.create_backup(cursor).await,
                Err(error) => service.create_shard_backups(cursor, error).await,
            }
        };
        Ok(Response::new(run_until_stopped(&service, Effect::None, poll).await?))
    }

    async fn restore(&self, request: Request<api::RestoreRequest>) -> Reply<api::RestoreResponse> {
        let (service, request) = (self.authorize_admin(&request)?, request.into_inner());
        let addresses = derive_peer_addresses(&request.endpoints)?;
        let poll = async {
            service.check_founder_files(&addresses).await?;
            service.restore(&addresses, &request).await
        };
        Ok(Response::new(run_until_stopped(&service, Effect::Possible, poll).await?))
    }

    async fn get_status(&self, request: Request<GetStatusRequest>) -> Reply<ClusterStatus> {
        Ok(Response::new(
            collect_cluster_status(
                self.authorize_admin(&request)?,
                &self.client_credentials,
                &self.resolver,
            )
            .await?,
        ))
    }

    async fn get_node_status(&self, request: Request<GetStatusRequest>) -> Reply<NodeStatus> {
        let service = self.authorize_admin(&request)?;
        let mut status = describe_process(service.clone()).await?;
        if request.get_ref().includes_counters {
            add_counters(&mut status, self, &service).await?;
        }
        Ok(Response::new(status))
    }

    async fn set_time_scale(
        &self,
        request: Request<api::SetTimeScaleRequest>,
    ) -> Reply<api::SetTimeScaleResponse> {
        let service = self.confirm_admin(&request).await?;
        let call = service
            .set_time_scale_once(request.get_ref().time_scale, extract_request_id(&request)?);
        run_change(&service, call).await?;
        Ok(Response::new(api::SetTimeScaleResponse {}))
    }

    async fn get_policy(&self, request: Request<api::GetPolicyRequest>) -> Reply<api::Policy> {
        Ok(Response::new(self.confirm_admin(&request).await?.get_policy()?))
    }

    async fn update_policy(
        &self,
        request: Request<api::UpdatePolicyRequest>,
    ) -> Reply<api::Policy> {
        let service = self.confirm_admin(&request).await?;
        let call = service.update_policy_once(request.get_ref(), extract_request_id(&request)?);
        Ok(Response::new(run_change(&service, call).await?))
    }

    async fn declare_lost(
        &self,
        request: Request<api::DeclareLostRequest>,
    ) -> Reply<api::DeclareLostResponse> {
        let service = self.confirm_admin_token(&request).await?;
        run_until_stopped(&service, Effect::Possible, service.declare_lost(request.get_ref()))
            .await?;
        Ok(Response::new(api::DeclareLostResponse {}))
    }

    async fn split_shard(
        &self,
        request: Request<api::SplitShardRequest>,
    ) -> Reply<api::SplitShardResponse> {
        let service = self.confirm_admin(&request).await?;
        let call = service.split_shard(request.get_ref());
        Ok(Response::new(run_change(&service, call).await?))
    }

    async fn repair_shard(
        &self,
        request: Request<api::RepairShardRequest>,
    ) -> Reply<api::RepairShardResponse> {
        let service = self.confirm_admin_token(&request).await?;
        let call = service.repair_shard(request.into_inner());
        Ok(Response::new(run_change(&service, call).await?))
    }

    async fn erase(&self, request: Request<api::EraseRequest>) -> Reply<api::EraseResponse> {
        let service = self.confirm_admin(&request).await?;
        let poll = service.erase(request.get_ref().token);
        Ok(Response::new(run_until_stopped(&service, Effect::None, poll).await?))
    }

    async fn get_versions(
        &self,
        request: Request<api::GetVersionsRequest>,
    ) -> Reply<api::ClusterVersions> {
        let service = self.confirm_admin_token(&request).await?;
        Ok(Response::new(run_until_stopped(&service, Effect::None, service.get_versions()).await?))
    }

    async fn finalize_upgrade(
        &self,
        request: Request<api::FinalizeUpgradeRequest>,
    ) -> Reply<api::FinalizeUpgradeResponse> {
        let service = self.confirm_admin(&request).await?;
        let call = service.finalize_upgrade();
        Ok(Response::new(run_change(&service, call).await?))
    }

    async fn list_archive_claims(
        &self,
        request: Request<api::ListArchiveClaimsRequest>,
    ) -> Reply<api::ListArchiveClaimsResponse> {
        let service = self.confirm_admin(&request).await?;
        let call = service.list_archive_claims();
        let claims = run_until_stopped(&service, Effect::None, call).await?;
        Ok(Response::new(api::ListArchiveClaimsResponse { claims }))
    }

    async fn create_archive_hold(
        &self,
        request: Request<api::CreateArchiveHoldRequest>,
    ) -> Reply<api::CreateArchiveHoldResponse> {
        let service = self.confirm_admin(&request).await?;
        let call = service.create_archive_hold(&request.get_ref().id);
        run_change(&service, call).await?;
        Ok(Response::new(api::CreateArchiveHoldResponse {}))
    }

    async fn forget_archive_claim(
        &self,
        request: Request<api::ForgetArchiveClaimRequest>,
    ) -> Reply<api::ForgetArchiveClaimResponse> {
        let service = self.confirm_admin(&request).await?;
        let call = service.forget_archive_claim(&request.get_ref().id);
        run_change(&service, call).await?;
        Ok(Response::new(api::ForgetArchiveClaimResponse {}))
    }

    async fn take_archive_ownership(
        &self,
        request: Request<api::TakeArchiveOwnershipRequest>,
    ) -> Reply<api::TakeArchiveOwnershipResponse> {
        let service = self.confirm_admin(&request).await?;
        let call = service.take_archive_ownership();
        run_change(&service, call).await?;
        Ok(Response::new(api::TakeArchiveOwnershipResponse {}))
    }

    async fn plan_stop(
        &self,
        request: Request<api::PlanStopRequest>,
    ) -> Reply<api::PlanStopResponse> {
        let service = self.confirm_admin(&request).await?;
        run_change(&service, service.plan_stop(request.get_ref())).await?;
        Ok(Response::new(api::PlanStopResponse {}))
    }

    async fn drain(&self, request: Request<api::DrainRequest>) -> Reply<api::DrainResponse> {
        let service = self.confirm_admin(&request).await?;
        run_change(&service, service.drain(&request.get_ref().name)).await?;
        Ok(Response::new(api::DrainResponse {}))
    }
}

/// Counting the migration backlog reads the index, so it stays off the threads of requests.
async fn describe_process(service: Arc<NodeService>) -> Result<NodeStatus, Error> {
    let status =
        tokio::task::spawn_blocking(move || add_cpu_time(tiermem_node::observe_node(&service)));
    status.await.map_err(|error| Error::unavailable(format!("cannot describe the node: {error}")))
}

pub(crate) fn add_cpu_time(status: NodeStatus) -> NodeStatus {
    let cpu_time = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default();
    NodeStatus { cpu_time_us: cpu_time.as_micros() as u64, ..status }
}

pub(crate) async fn collect_cluster_status(
    service: Arc<NodeService>,
    credentials: &ClientCredentials,
    resolver: &Resolver,
) -> Result<ClusterStatus, Error> {
    // The other nodes stay idle. They detect the failures that this one cannot see within four seconds.
    service.get_node().iter().for_each(|node| node.member.activity.record_demand());
    let (local, config) =
        (describe_process(service.clone()).await?, service.get_effective_config());
    let Ok(map) = service.fetch_client_map().await else {
        return Ok(summarize_cluster(vec![local], &BTreeMap::new(), &config.prices));
    };
    let (local, map) = (&local, &map);
    let permits = &Semaphore::new(MAX_CONCURRENT_STATUS_CALLS);
    let node_count = map.nodes.len();
    let timeout_factor =
        service.get_node().map_or(1, |node| node.member.activity.get_timeout_factor());
    let nodes = map.nodes.iter().map(|(id, record)| async move {
        let reported = match record.state {
            _ if id.0 == local.node_id => Some(local.clone()),
            NodeState::Lost { .. } => None,
            state => {
                let timeout = compute_status_timeout(state, node_count, timeout_factor);
                fetch_node_status(&record.info.endpoint, credentials, resolver, permits, timeout)
                    .await
            }
        };
        merge_node_status(*id, record, map, reported)
    });
    Ok(describe_cluster(map, join_all(nodes).await, &config))
}

/// `timeout_factor` is that of this node, whose own waits for a CPU count toward the timeout.
fn compute_status_timeout(state: NodeState, node_count: usize, timeout_factor: u32) -> Duration {
    if state == NodeState::Down {
        return NODE_STATUS_TIMEOUT;
    }
    let timeout = NODE_STATUS_TIMEOUT + EXTRA_STATUS_TIMEOUT_PER_NODE * node_count as u32;
    (timeout * timeout_factor).min(MAX_NODE_STATUS_TIMEOUT)
}

/// Makes one attempt on a new connection, so a stopped node costs no timeout.
async fn fetch_node_status(
    endpoint: &str,
    credentials: &ClientCredentials,
    resolver: &Resolver,
    permits: &Semaphore,
    timeout: Duration,
) -> Option<NodeStatus> {
    let resolver = resolver.resolve_in_advance(endpoint).await.ok()?;
    let _permit = permits.acquire().await;
    tiermem_client::probe_node_status_within(endpoint, credentials, resolver, timeout).await
}

#[cfg(test)]
mod tests {
    use super::*;

    /// QUORUM-82.
    #[test]
    fn status_timeout_follows_the_timeout_factor_unless_the_node_is_down() {
        let cases = [
            (NodeState::Up, 1, 1125),
            (NodeState::Up, 3, 3375),
            (NodeState::Up, 20, 5000),
            (NodeState::Down, 20, 1000),
        ];
        for (state, timeout_factor, expected_ms) in cases {
            let timeout = compute_status_timeout(state, 5, timeout_factor);
            assert_eq!(timeout.as_millis(), expected_ms, "timeout_factor={timeout_factor}");
        }
    }
}
