//! `node can-stop` and `node restart`. They decide from `ClusterStatus`, so they also work while the
//! nodes run the previous release.

mod restart;
#[cfg(test)]
mod tests;

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use tiermem_client::api::{ClusterStatus, NodeStatus, PlanStopRequest};
use tiermem_client::{Client, ErrorKind};
use tiermem_proto::round_up_to_microseconds;
use tiermem_proto::stop_obstacles::list_obstacles;

pub use self::restart::RestartArguments;
use crate::connection::Connection;
use crate::output::print_line;

const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// The arguments of `node can-stop`.
#[derive(Args)]
pub struct CanStopArguments {
    /// Names of the nodes
    #[arg(required_unless_present = "zone", value_name = "NAME")]
    names: Vec<String>,
    /// Include all nodes of this zone
    #[arg(long)]
    zone: Option<String>,
    /// Wait this long for the answer to become yes
    #[arg(long, value_name = "DURATION", default_value = "0s", value_parser = humantime::parse_duration)]
    wait: Duration,
    /// If they can stop, do not replace their replicas and copies for this long; 0s cancels that
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    defer_repairs: Option<Duration>,
    #[command(flatten)]
    connection: Connection,
}

impl CanStopArguments {
    /// Fails with the reasons unless the nodes can stop together.
    pub async fn run(self) -> Result<()> {
        let client = self.connection.create_client()?;
        print_line(format_args!("{} can stop", self.approve_nodes(&client).await?))
    }

    /// Returns the names of the approved nodes.
    async fn approve_nodes(&self, client: &impl StopClient) -> Result<String> {
        let mut status = client.get_status().await?;
        if self.select_nodes(&status).is_err() && status.health != "unavailable" {
            status = client.get_confirmed_status().await?;
        }
        let nodes = self.select_nodes(&status)?;
        if self.defer_repairs == Some(Duration::ZERO) {
            // Repairs are needed most while the nodes cannot stop.
            defer_repairs(client, &nodes, Duration::ZERO).await?;
        }
        let duration = self.defer_repairs.filter(|duration| !duration.is_zero());
        let result = wait_for_approval(
            client,
            self.wait,
            duration,
            |s| self.select_nodes(s),
            |_| Vec::new(),
        );
        let status = result.await.with_context(|| format!("{} cannot stop", join_names(&nodes)))?;
        Ok(join_names(&self.select_nodes(&status)?))
    }

    fn select_nodes<'a>(&self, status: &'a ClusterStatus) -> Result<Vec<&'a NodeStatus>> {
        for name in &self.names {
            let is_known = status.nodes.iter().any(|node| node.name == *name);
            ensure!(is_known, "the cluster has no node {name:?}");
        }
        let is_in_zone = |node: &NodeStatus| self.zone.as_ref() == Some(&node.zone);
        if let Some(zone) = &self.zone {
            ensure!(status.nodes.iter().any(is_in_zone), "the cluster has no zone {zone:?}");
        }
        Ok(status.nodes.iter().filter(|n| is_in_zone(n) || self.names.contains(&n.name)).collect())
    }
}

fn join_names(nodes: &[&NodeStatus]) -> String {
    Vec::from_iter(nodes.iter().map(|node| format!("{:?}", node.name))).join(", ")
}

/// The calls that the approval of a stop needs. Tests replace [`Client`].
trait StopClient {
    async fn get_status(&self) -> tiermem_client::Result<ClusterStatus>;
    async fn get_confirmed_status(&self) -> tiermem_client::Result<ClusterStatus>;
    async fn plan_stop(&self, request: PlanStopRequest) -> tiermem_client::Result<()>;
}

impl StopClient for Client {
    async fn get_status(&self) -> tiermem_client::Result<ClusterStatus> {
        Client::get_status(self).await
    }

    async fn get_confirmed_status(&self) -> tiermem_client::Result<ClusterStatus> {
        Client::get_confirmed_status(self).await
    }

    async fn plan_stop(&self, request: PlanStopRequest) -> tiermem_client::Result<()> {
        Client::plan_stop(self, request).await.map(drop)
    }
}

async fn defer_repairs(
    client: &impl StopClient,
    nodes: &[&NodeStatus],
    duration: Duration,
) -> Result<()> {
    let names = nodes.iter().map(|node| node.name.clone()).collect();
    let request = PlanStopRequest { names, duration_us: round_up_to_microseconds(duration) };
    client.plan_stop(request).await.context("cannot change the planned stop")
}

/// Returns the first confirmed status in which the nodes from `select_nodes` can stop and `list_problems` is
/// empty, after it has planned their stop for `stop_duration`. After `timeout`, it fails with the causes.
async fn wait_for_approval(
    client: &impl StopClient,
    timeout: Duration,
    stop_duration: Option<Duration>,
    select_nodes: impl Fn(&ClusterStatus) -> Result<Vec<&NodeStatus>>,
    list_problems: impl Fn(&ClusterStatus) -> Vec<String>,
) -> Result<ClusterStatus> {
    let list_causes = |status: &ClusterStatus| match select_nodes(status) {
        Ok(nodes) => [list_problems(status), list_obstacles(status, &nodes)].concat(),
        Err(error) => vec![error.to_string()],
    };
    let start_time = Instant::now();
    loop {
        // Only an unconfirmed status shows the obstacles of a cluster without a control majority.
        let mut result = client.get_status().await;
        let is_conclusive = |status: &ClusterStatus| {
            select_nodes(status).is_ok() && !list_causes(status).is_empty()
        };
        if result.as_ref().is_ok_and(|status| !is_conclusive(status)) {
            result = client.get_confirmed_status().await;
        }
        let causes = match result.map(|status| (list_causes(&status), status)) {
            Ok((causes, status)) if causes.is_empty() => {
                let Some(duration) = stop_duration else { return Ok(status) };
                let result = defer_repairs(client, &select_nodes(&status)?, duration).await;
                match result {
                    Ok(()) => return Ok(status),
                    // The map has a move to these nodes that the status does not show yet.
                    Err(error) if is_conflict(&error) => vec![error.root_cause().to_string()],
                    Err(error) => return Err(error),
                }
            }
            Ok((causes, _)) => causes,
            // All endpoints may belong to the nodes that are restarting.
            Err(error) => vec![error.to_string()],
        };
        if start_time.elapsed() >= timeout {
            bail!("{}", causes.join("; "));
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

fn is_conflict(error: &anyhow::Error) -> bool {
    error.downcast_ref::<tiermem_client::Error>().is_some_and(|e| e.kind() == ErrorKind::Conflict)
}

/// Returns the first status for which `list_causes` is empty. After `timeout`, it fails with the causes.
async fn wait_for_status(
    client: &Client,
    timeout: Duration,
    list_causes: impl Fn(&ClusterStatus) -> Vec<String>,
) -> Result<ClusterStatus> {
    let start_time = Instant::now();
    loop {
        let causes = match client.get_status().await {
            Ok(status) => match list_causes(&status) {
                causes if causes.is_empty() => return Ok(status),
                causes => causes,
            },
            // All endpoints may belong to the nodes that are restarting.
            Err(error) => vec![error.to_string()],
        };
        if start_time.elapsed() >= timeout {
            bail!("{}", causes.join("; "));
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
