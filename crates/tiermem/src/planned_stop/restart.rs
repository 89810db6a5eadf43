//! `node restart`, which restarts one zone at a time with a command of the operator.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::File;
use std::io;
use std::os::fd::AsFd;
use std::os::unix::fs::FileTypeExt;
use std::pin::{Pin, pin};
use std::process::Stdio;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use futures::future::join_all;
use tiermem_client::Client;
use tiermem_client::api::{ClusterStatus, NodeStatus};

use super::{defer_repairs, join_names, list_obstacles, wait_for_approval, wait_for_status};
use crate::connection::Connection;
use crate::output::{has_reader, print_diagnostic, print_line};
use crate::signal::{Interrupted, listen_for_fatal_signals};

/// The arguments of `node restart`.
#[derive(Args)]
pub struct RestartArguments {
    /// Restart only this zone; may be repeated
    #[arg(long = "zone", value_name = "ZONE")]
    zones: Vec<String>,
    /// The limit for the restart of one zone, and for each wait for health. Repairs wait as long
    #[arg(long, value_name = "DURATION", default_value = "15m", value_parser = humantime::parse_duration)]
    zone_timeout: Duration,
    /// Restarts one node. It runs concurrently for all nodes of a zone, with the environment
    /// variables NODE_NAME, NODE_HOST and NODE_ZONE
    #[arg(last = true, required = true)]
    command: Vec<OsString>,
    #[command(flatten)]
    connection: Connection,
}

impl RestartArguments {
    /// Restarts the running nodes. After a failure, it stops no further node.
    pub async fn run(self) -> Result<()> {
        let client = self.connection.create_client()?;
        let status = client.get_status().await?;
        for zone in &self.zones {
            let is_known = status.nodes.iter().any(|node| node.zone == *zone);
            ensure!(is_known, "the cluster has no zone {zone:?}");
        }
        if !status.healthy {
            print_diagnostic(format!("waiting for health: {}", status.problems.join("; ")));
        }
        let list_problems = |status: &ClusterStatus| status.problems.clone();
        let status =
            wait_for_approval(&client, self.zone_timeout, None, |_| Ok(Vec::new()), list_problems);
        let status = status.await.context("the cluster is not healthy")?;
        let mut interrupted = pin!(listen_for_fatal_signals()?);
        for nodes in self.plan_batches(&status) {
            let (names, start_time) = (join_names(&nodes), Instant::now());
            print_diagnostic(format!("restarting {names}"));
            let result = self.restart_batch(&client, &nodes, interrupted.as_mut()).await;
            result.with_context(|| format!("cannot restart {names}"))?;
            print_line(format_args!("restarted {names} in {:.1?}", start_time.elapsed()))?;
        }
        Ok(())
    }

    /// Returns the nodes that restart together: a zone if it can stop, and otherwise single nodes.
    fn plan_batches<'a>(&self, status: &'a ClusterStatus) -> Vec<Vec<&'a NodeStatus>> {
        let mut zones = BTreeMap::<&str, Vec<_>>::new();
        let is_selected =
            |node: &&NodeStatus| self.zones.is_empty() || self.zones.contains(&node.zone);
        for node in status.nodes.iter().filter(is_selected).filter(|node| node.state != "lost") {
            match node.reachable {
                true => zones.entry(&node.zone).or_default().push(node),
                false => {
                    print_diagnostic(format!("skipping {:?}, which is unreachable", node.name))
                }
            }
        }
        let mut batches = Vec::new();
        for (zone, nodes) in zones {
            match !zone.is_empty() && list_obstacles(status, &nodes).is_empty() {
                true => batches.push(nodes),
                false => batches.extend(nodes.into_iter().map(|node| vec![node])),
            }
        }
        batches
    }

    async fn restart_batch(
        &self,
        client: &Client,
        nodes: &[&NodeStatus],
        mut interrupted: Pin<&mut impl Future<Output = Interrupted>>,
    ) -> Result<()> {
        let list_causes = |status: &ClusterStatus| {
            [status.problems.clone(), list_obstacles(status, nodes)].concat()
        };
        let previous = tokio::select! {
            biased;
            signal = interrupted.as_mut() => return Err(signal.into()),
            status = wait_for_status(client, self.zone_timeout, list_causes) => status?,
        };
        defer_repairs(client, nodes, self.zone_timeout).await?;
        let restart = async {
            let results = join_all(nodes.iter().map(|node| self.run_command(node))).await;
            results.into_iter().collect::<Result<()>>()?;
            let list_causes = |status: &ClusterStatus| {
                let pending = nodes.iter().filter(|node| !has_restarted(node, &previous, status));
                let causes = pending.map(|node| format!("node {:?} has not restarted", node.name));
                causes.chain(status.problems.clone()).collect()
            };
            wait_for_status(client, self.zone_timeout, list_causes).await.map(drop)
        };
        let result = tokio::select! {
            biased;
            signal = interrupted => Err(signal.into()),
            result = restart => result,
        };
        // A node that has failed to return needs its repair.
        result.and(defer_repairs(client, nodes, Duration::ZERO).await)
    }

    async fn run_command(&self, node: &NodeStatus) -> Result<()> {
        let (name, program) = (&node.name, &self.command[0]);
        let host = node.endpoint.rsplit_once(':').map_or("", |(host, _)| host);
        let mut command = tokio::process::Command::new(program);
        command.args(&self.command[1..]).stdin(Stdio::null());
        command.stdout(create_command_output(io::stdout()));
        command.stderr(create_command_output(io::stderr()));
        command.env("NODE_NAME", name).env("NODE_ZONE", &node.zone);
        command.env("NODE_HOST", host.trim_matches(['[', ']']));
        // It continues after a signal to this process, for the same reason.
        let mut child = command.spawn().with_context(|| format!("cannot run {program:?}"))?;
        let Ok(status) = tokio::time::timeout(self.zone_timeout, child.wait()).await else {
            child.start_kill()?;
            bail!("the command for node {name:?} has exceeded --zone-timeout");
        };
        let status = status?;
        ensure!(status.success(), "the command for node {name:?} has failed with {status}");
        Ok(())
    }
}

/// An output that leads to `stream`, and accepts writes after the reader of `stream` has exited. A broken
/// pipe could end the command after it has stopped its node.
fn create_command_output(stream: impl AsFd) -> Stdio {
    if !has_reader(&stream) {
        return Stdio::null();
    }
    spawn_output_relay(stream).ok().flatten().unwrap_or_else(Stdio::inherit)
}

/// Returns the input of a process that copies it to `stream` while that has a reader, and then discards
/// it. Like the command, that process outlives this one. A terminal or a file needs none.
fn spawn_output_relay(stream: impl AsFd) -> io::Result<Option<Stdio>> {
    let output = File::from(stream.as_fd().try_clone_to_owned()?);
    let file_type = output.metadata()?.file_type();
    if !file_type.is_fifo() && !file_type.is_socket() {
        return Ok(None);
    }
    let mut relay = tokio::process::Command::new("/bin/sh");
    relay.args(["-c", "command -p cat || command -p cat >/dev/null"]).process_group(0);
    let (reader, writer) = io::pipe()?;
    relay.stdin(reader).stdout(output).stderr(Stdio::null()).spawn()?;
    Ok(Some(writer.into()))
}

fn has_restarted(node: &NodeStatus, previous: &ClusterStatus, current: &ClusterStatus) -> bool {
    let [previous_boot, boot] = [previous, current].map(|status| {
        let own = status.nodes.iter().find(|own| own.node_id == node.node_id && own.reachable);
        own.map(|own| &own.boot_id)
    });
    boot.is_some() && boot != previous_boot
}
