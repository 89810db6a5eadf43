//! `node can-stop` and `node restart`. They decide from `ClusterStatus`, so they also work while the
//! nodes run the previous release.

mod restart;

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use tiermem_client::Client;
use tiermem_client::api::{ClusterStatus, NodeStatus, PlanStopRequest};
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
        let status = client.get_status().await?;
        let nodes = self.select_nodes(&status)?;
        if self.defer_repairs == Some(Duration::ZERO) {
            // Repairs are needed most while the nodes cannot stop.
            defer_repairs(&client, &nodes, Duration::ZERO).await?;
        }
        let result = wait_for_status(&client, self.wait, |status| list_obstacles(status, &nodes));
        result.await.with_context(|| format!("{} cannot stop", join_names(&nodes)))?;
        if let Some(duration) = self.defer_repairs.filter(|duration| !duration.is_zero()) {
            defer_repairs(&client, &nodes, duration).await?;
        }
        print_line(format_args!("{} can stop", join_names(&nodes)))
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

async fn defer_repairs(client: &Client, nodes: &[&NodeStatus], duration: Duration) -> Result<()> {
    let names = nodes.iter().map(|node| node.name.clone()).collect();
    let request = PlanStopRequest { names, duration_us: round_up_to_microseconds(duration) };
    client.plan_stop(request).await.context("cannot change the planned stop")?;
    Ok(())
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
