//! Operator calls to one specific node.

use std::time::Duration;

use tiermem_proto::api::admin_client::AdminClient;
use tiermem_proto::api::{ClusterStatus, GetStatusRequest, InitRequest, NodeStatus};
use tiermem_proto::{Error, Result};
use tonic::transport::{Channel, Endpoint};

const CALL_TIMEOUT: Duration = Duration::from_secs(15);

fn connect(endpoint: &str) -> Result<AdminClient<Channel>> {
    let target = Endpoint::from_shared(format!("http://{endpoint}")).map_err(|error| {
        Error::invalid_argument(format!("the endpoint {endpoint:?} is not HOST:PORT: {error}"))
    })?;
    Ok(AdminClient::new(target.timeout(CALL_TIMEOUT).connect_timeout(CALL_TIMEOUT).connect_lazy()))
}

fn unpack<T>(endpoint: &str, result: Result<tonic::Response<T>, tonic::Status>) -> Result<T> {
    result.map(tonic::Response::into_inner).map_err(|status| {
        Error::from_status(&status).unwrap_or_else(|| {
            Error::unavailable(format!("cannot reach {endpoint}: {}", status.message()))
        })
    })
}

pub(crate) async fn get_status(endpoint: &str) -> Result<ClusterStatus> {
    unpack(endpoint, connect(endpoint)?.get_status(GetStatusRequest {}).await)
}

pub(crate) async fn get_node_status(endpoint: &str) -> Result<NodeStatus> {
    unpack(endpoint, connect(endpoint)?.get_node_status(GetStatusRequest {}).await)
}

/// Makes one attempt to create a cluster from the nodes at `endpoints`, and returns its ID.
pub async fn initialize_cluster(endpoints: &[String], shard_count: u32) -> Result<String> {
    let coordinator = endpoints.first().ok_or_else(|| Error::invalid_argument("no endpoints"))?;
    let request = InitRequest { endpoints: endpoints.to_vec(), shard_count };
    Ok(unpack(coordinator, connect(coordinator)?.init(request).await)?.cluster_id)
}
