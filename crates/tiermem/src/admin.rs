//! `init`, `node drain` and `node declare-lost`.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use futures::future::join_all;
use tiermem_client::api::{DeclareLostRequest, DrainRequest, InitRequest, NodeStatus};
use tiermem_client::{ClientCredentials, ErrorKind, probe_node_status};
use tiermem_launcher::MIN_NODE_COUNT;
use tiermem_security::{Credentials, DIRECTORY_VARIABLE};

use crate::connection::Connection;
use crate::output::{format_bytes, print_diagnostic, print_line};

/// `node drain` fails once its node has been unable to finish for this long.
const DRAIN_CONTACT_TIMEOUT: Duration = Duration::from_secs(20);
const DRAIN_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// The arguments of `init`.
#[derive(Args)]
pub struct InitArguments {
    /// Number of shards [default: two for each node]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u32).range(1..))]
    shards: Option<u32>,
    #[command(flatten)]
    connection: Connection,
}

impl InitArguments {
    /// Generates the credentials if their directory has none. Otherwise it creates the cluster,
    /// unless all endpoints already belong to one, and prints its ID.
    pub async fn run(self) -> Result<()> {
        let endpoints = self.connection.list_endpoints();
        let variable = std::env::var_os(DIRECTORY_VARIABLE).filter(|value| !value.is_empty());
        let directory = self.connection.access.credentials.clone().or(variable.map(Into::into));
        if let Some(directory) = directory.filter(|directory| !Credentials::exist_in(directory)) {
            Credentials::generate(&directory)?;
            let message = format!(
                "generated credentials in {}; copy the directory to each machine, start the \
                 servers with --credentials, and run `tiermem init` again with their --endpoints",
                directory.display()
            );
            // No running node can have these credentials, so no cluster is created.
            ensure!(
                endpoints.len() < MIN_NODE_COUNT,
                "no cluster was created at --endpoints, because there were no credentials: {message}"
            );
            print_diagnostic(message);
            return Ok(());
        }
        let client = self.connection.create_client()?;
        ensure!(
            endpoints.len() >= MIN_NODE_COUNT,
            "--endpoints lists {} nodes, but a cluster needs at least {MIN_NODE_COUNT}",
            endpoints.len()
        );
        let request =
            InitRequest { endpoints: endpoints.clone(), shard_count: self.shards.unwrap_or(0) };
        let error = match client.init(request).await {
            Err(error) if error.kind() == ErrorKind::InvalidArgument => error,
            result => return print_line(result?.cluster_id),
        };
        let credentials = self.connection.access.resolve()?;
        let search = find_common_cluster(&endpoints, &credentials);
        let cluster_id = tokio::time::timeout(self.connection.timeout, search).await;
        let cluster_id = cluster_id.ok().flatten().ok_or(error)?;
        print_diagnostic("the cluster already exists, so nothing was changed");
        print_line(cluster_id)
    }
}

/// Returns the ID of the cluster to which the nodes at all `endpoints` belong.
async fn find_common_cluster(
    endpoints: &[String],
    credentials: &ClientCredentials,
) -> Option<String> {
    let probes = endpoints.iter().map(|endpoint| probe_node_status(endpoint, credentials));
    let mut ids = join_all(probes).await.into_iter().map(|status| Some(status?.cluster_id));
    let first_id = ids.next()?.filter(|id| !id.is_empty());
    ids.all(|id| id == first_id).then_some(first_id)?
}

/// The arguments of `node drain`.
#[derive(Args)]
pub struct DrainArguments {
    /// Name of the node
    name: String,
    /// Return once the drain has started
    #[arg(long)]
    no_wait: bool,
    #[command(flatten)]
    connection: Connection,
}

impl DrainArguments {
    /// Starts the drain and reports its progress until the node holds nothing.
    pub async fn run(self) -> Result<()> {
        let (client, name) = (self.connection.create_client()?, &self.name);
        client.drain(DrainRequest { name: name.clone() }).await?;
        if self.no_wait {
            return Ok(());
        }
        let (mut previous_progress, mut contact_time) = (String::new(), Instant::now());
        loop {
            let status = client.get_status().await;
            let status = status.context("cannot follow the drain, which continues")?;
            let node = status.nodes.iter().find(|node| &node.name == name);
            let node = node.with_context(|| format!("the cluster has no node {name:?}"))?;
            match node.state.as_str() {
                "drained" => return print_line(format_args!("{name:?} is drained")),
                "lost" => bail!("node {name:?} was declared lost during the drain"),
                _ => {}
            }
            let (replica_count, size) = (node.replicas.len(), format_bytes(node.nvme_bytes));
            let progress = match find_drain_failure(node) {
                None => {
                    contact_time = Instant::now();
                    format!("{name:?} holds {replica_count} replicas and {size}")
                }
                Some((cause, _)) if contact_time.elapsed() < DRAIN_CONTACT_TIMEOUT => {
                    format!("{name:?} is {cause}")
                }
                Some((cause, remedy)) => bail!(
                    "node {name:?} has been {cause} for {DRAIN_CONTACT_TIMEOUT:?}; other nodes \
                     still take over its replicas; {remedy} and repeat this command, or if it \
                     will never return, stop it and run `tiermem node declare-lost {name}`"
                ),
            };
            if progress != previous_progress {
                print_diagnostic(&progress);
                previous_progress = progress;
            }
            tokio::time::sleep(DRAIN_POLL_INTERVAL).await;
        }
    }
}

/// Returns why `node` cannot report the end of its drain, and the remedy.
fn find_drain_failure(node: &NodeStatus) -> Option<(&'static str, &'static str)> {
    let is_stalled = node.conditions.iter().any(|condition| condition.code == "log_stalled");
    match () {
        () if !node.reachable => Some(("unreachable", "restart it")),
        () if is_stalled => Some(("unable to write its Raft log", "repair its disk")),
        () if node.is_disconnected => {
            Some(("disconnected from the control leader", "reconnect its peer port"))
        }
        () => None,
    }
}

/// The arguments of `node declare-lost`.
#[derive(Args)]
pub struct DeclareLostArguments {
    /// Names of the nodes
    #[arg(required = true, value_name = "NAME")]
    names: Vec<String>,
    /// Continue even if more than two members of a shard are then lost or empty. Payloads with all their
    /// copies on lost nodes are lost for good
    #[arg(long)]
    accept_data_loss: bool,
    /// Continue without a control leader even if unreachable nodes may have replaced the reachable ones
    #[arg(long)]
    assume_no_other_quorum: bool,
    #[command(flatten)]
    connection: Connection,
}

impl DeclareLostArguments {
    /// Declares the nodes lost.
    pub async fn run(self) -> Result<()> {
        let Self { names, accept_data_loss, assume_no_other_quorum, connection } = self;
        let request = DeclareLostRequest { names, accept_data_loss, assume_no_other_quorum };
        connection.create_client()?.declare_lost(request).await?;
        if accept_data_loss {
            eprintln!(
                "warning: acknowledged writes may be missing, and each payload that has all its copies on \
                 lost nodes is unreadable; do not run `tiermem erase` while a backup may have such data"
            );
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use tiermem_client::api::HealthCondition;

    use super::*;

    #[test]
    fn drain_fails_for_a_node_that_cannot_finish_it() {
        for (reachable, is_disconnected, code, expected) in [
            (true, false, "node_slow", None),
            (false, false, "node_slow", Some("restart it")),
            (true, true, "node_slow", Some("reconnect its peer port")),
            (true, false, "log_stalled", Some("repair its disk")),
        ] {
            let conditions = vec![HealthCondition { code: code.into(), ..Default::default() }];
            let node = NodeStatus { reachable, is_disconnected, conditions, ..Default::default() };
            assert_eq!(find_drain_failure(&node).map(|(_, remedy)| remedy), expected);
        }
    }
}
