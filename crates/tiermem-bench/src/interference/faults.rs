//! Injects the faults and the membership changes of nodes into a local cluster.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use tiermem_client::Client;
use tiermem_launcher::{LocalCluster, NodeOptions};
use tiermem_proto::api::{ClusterStatus, DrainRequest, NodeStatus, UpdatePolicyRequest};
use tokio::time::{sleep, sleep_until};

use super::disk_fault::DiskCap;
use super::monitor::{SETUP_TIMEOUT, wait_until};
use super::{Case, InterferenceArguments, Unsupported, network_fault};

const STOPPED_DURATION: Duration = Duration::from_millis(200);
const RUNNING_DURATION: Duration = Duration::from_millis(50);
/// The balancer moves replicas in rounds, so a join is complete after this time without a move.
const BALANCED_DURATION: Duration = Duration::from_secs(5);
const WARM_COPY_COUNT_KEY: &str = "policy.warm_copy_count";

/// What the fault of a case needs from the machine.
pub struct Injector {
    case: Case,
    disk_cap: Option<DiskCap>,
}

impl Injector {
    /// Fails with [`Unsupported`] before any server starts if the machine cannot inject the fault.
    pub fn prepare(arguments: &InterferenceArguments, case: Case) -> Result<Self> {
        let (is_local, mut disk_cap) = (!arguments.cluster.has_endpoints(), None);
        if is_local && case == Case::SlowDisk {
            let create_error = || {
                Unsupported("the case needs --cgroup, with the io or blkio controller".to_owned())
            };
            let parent = arguments.cgroup.as_ref().ok_or_else(create_error)?;
            let cap = DiskCap::create(parent, &arguments.cluster.get_storage_directory());
            disk_cap = Some(cap.with_context(create_error)?);
        }
        if is_local && case.has_network_fault() {
            let error = Unsupported("the case needs `ip` and /dev/net/tun".to_owned());
            network_fault::prepare_device(case).context(error)?;
        }
        Ok(Self { case, disk_cap })
    }

    /// Disturbs the node `node_name`, and returns the time at which the disturbance has ended.
    pub async fn inject_fault(
        &self,
        cluster: &mut LocalCluster,
        node_name: &str,
        duration: Duration,
    ) -> Result<Instant> {
        let index = cluster.nodes().iter().position(|node| node.name() == node_name);
        let node = cluster.node_mut(index.expect("the status has named a node of this cluster"));
        let pid = node.pid().with_context(|| format!("{node_name} is not running"))?;
        let end_time = Instant::now() + duration;
        match self.case {
            Case::SlowProcess => {
                while Instant::now() < end_time {
                    node.pause()?;
                    sleep(STOPPED_DURATION).await;
                    node.resume()?;
                    sleep(RUNNING_DURATION).await;
                }
            }
            Case::SlowDisk => {
                let cap = self.disk_cap.as_ref().expect("`prepare` has created the cgroup");
                cap.add_process(pid)?;
                sleep_until(end_time.into()).await;
                cap.lift_limit()?;
            }
            Case::SlowNetwork | Case::PacketLoss => {
                let impair = move || network_fault::impair_process(pid, end_time);
                tokio::task::spawn_blocking(impair).await??;
            }
            Case::NodeLoss => {
                node.kill();
                sleep_until(end_time.into()).await;
                node.restart().await?;
                return Ok(end_time);
            }
            Case::Join => return join_node(cluster).await,
            Case::Drain => return drain_node(&cluster.create_client(), node_name).await,
            Case::RollingRestart => restart_nodes(cluster, duration).await?,
            case => unreachable!("{case:?} disturbs no node"),
        }
        Ok(Instant::now())
    }
}

async fn join_node(cluster: &mut LocalCluster) -> Result<Instant> {
    let index = cluster.add_node(NodeOptions::default()).await?;
    let name = cluster.node(index).name();
    let has_joined = |node: &NodeStatus| node.name == name && !node.replicas.is_empty();
    let is_balanced = |status: &ClusterStatus| {
        let is_moving = status.migrations.as_ref().is_some_and(|counts| counts.replica_moves > 0);
        status.healthy && !is_moving && status.nodes.iter().any(has_joined)
    };
    wait_until(&cluster.create_client(), "the join", BALANCED_DURATION, is_balanced).await
}

async fn drain_node(client: &Client, name: &str) -> Result<Instant> {
    client.drain(DrainRequest { name: name.to_owned() }).await?;
    let is_drained = |node: &NodeStatus| node.name == name && node.state == "drained";
    wait_until(client, "the drain", Duration::ZERO, |status| status.nodes.iter().any(is_drained))
        .await
}

/// The downtimes of all nodes add up to `total_downtime`.
async fn restart_nodes(cluster: &mut LocalCluster, total_downtime: Duration) -> Result<()> {
    let node_count = cluster.nodes().len();
    for index in 0..node_count {
        cluster.node_mut(index).terminate().await;
        sleep(total_downtime / node_count as u32).await;
        cluster.node_mut(index).restart().await?;
        cluster.wait_until_healthy_within(SETUP_TIMEOUT).await?;
    }
    Ok(())
}

/// Selects two warm copies, unless the servers are of a build without that setting.
pub async fn request_two_warm_copies(client: &Client) -> Result<()> {
    if client.get_policy().await?.values.contains_key(WARM_COPY_COUNT_KEY) {
        let values = [(WARM_COPY_COUNT_KEY.to_owned(), "2".to_owned())].into();
        client.update_policy(UpdatePolicyRequest { values, ..<_>::default() }).await?;
    }
    Ok(())
}

/// Returns `policy.warm_copy_count`. A build without that setting keeps one copy.
pub async fn get_warm_copy_count(client: &Client) -> Result<u32> {
    let policy = client.get_policy().await?;
    Ok(policy.values.get(WARM_COPY_COUNT_KEY).map_or(Ok(1), |count| count.parse())?)
}
