//! `up`: a local cluster in the foreground.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::{Args, ValueEnum};
use tiermem_config::Config;
use tiermem_launcher::{ClusterOptions, LaunchError, LocalCluster, MIN_NODE_COUNT};
use tokio::signal::unix::{SignalKind, signal};

use crate::logging::{FORMAT_VARIABLE, LogFormat};
use crate::output::print_diagnostic;
use crate::signal::listen_for_signals;

const DEFAULT_BASE_PORT: u16 = 7400;
/// How often `up` reports why the cluster is not yet healthy.
const REPORT_INTERVAL: Duration = Duration::from_secs(10);

/// The arguments of `up`.
#[derive(Args)]
pub struct UpArguments {
    /// Number of nodes [default: 5, or that of the reopened cluster]
    #[arg(long, value_name = "COUNT", value_parser = parse_node_count)]
    nodes: Option<usize>,
    /// Directory for all data and logs
    #[arg(long, value_name = "DIR", default_value = "tiermem-data")]
    data_dir: PathBuf,
    /// First port; each node uses four [default: 7400, or that of the reopened cluster]
    #[arg(long, value_name = "PORT")]
    base_port: Option<u16>,
    /// Configuration file [default: the configuration of the previous run]
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// Credentials from `tiermem init`, to require TLS and tokens also on loopback
    #[arg(long, value_name = "DIR", env = tiermem_security::DIRECTORY_VARIABLE, hide_env_values = true)]
    credentials: Option<PathBuf>,
    /// Worker threads of each node [default: its share of the CPUs, from 2 to 4]
    #[arg(long, value_name = "COUNT")]
    worker_threads: Option<std::num::NonZero<usize>>,
    /// Format of the logs of the servers
    #[arg(long, value_name = "FORMAT", env = FORMAT_VARIABLE, default_value = "text")]
    log_format: LogFormat,
}

fn parse_node_count(text: &str) -> Result<usize> {
    let count = text.parse()?;
    ensure!(count >= MIN_NODE_COUNT, "a cluster needs at least {MIN_NODE_COUNT} nodes");
    Ok(count)
}

/// Returns the options of a temporary cluster that runs this executable.
pub fn create_cluster_options() -> Result<ClusterOptions> {
    Ok(ClusterOptions::new(std::env::current_exe().context("cannot find this executable")?))
}

impl UpArguments {
    /// Runs the cluster until a signal stops it.
    pub async fn run(self) -> Result<()> {
        let interrupted = listen_for_signals()?;
        let log_format = self.log_format.to_possible_value().expect("no variant is skipped");
        let mut cluster = LocalCluster::prepare(ClusterOptions {
            node_count: self.nodes,
            data_directory: Some(self.data_dir),
            base_port: self.base_port,
            default_base_port: Some(DEFAULT_BASE_PORT),
            config: self.config.map(Config::load).transpose()?,
            credentials_directory: self.credentials,
            worker_threads: self.worker_threads.map(usize::from),
            environment: vec![(FORMAT_VARIABLE.into(), log_format.get_name().into())],
            ..create_cluster_options()?
        })?;
        let result = tokio::select! {
            result = supervise_cluster(&mut cluster) => result,
            _ = interrupted => Ok(()),
        };
        cluster.stop().await;
        result
    }
}

async fn is_declared_lost(cluster: &LocalCluster, name: &str) -> bool {
    let nodes = cluster.get_status().await.unwrap_or_default().nodes;
    nodes.iter().any(|node| node.name == name && node.state == "lost")
}

/// Returns only if the cluster fails to start.
async fn supervise_cluster(cluster: &mut LocalCluster) -> Result<()> {
    let mut child_exits = signal(SignalKind::child()).context("cannot handle SIGCHLD")?;
    if let Err(error) = cluster.launch().await {
        cluster.restore_previous_options().await?;
        return Err(error.into());
    }
    while let Err(error) = cluster.wait_until_healthy_within(REPORT_INTERVAL).await {
        match error {
            LaunchError::Timeout { detail, .. } => {
                print_diagnostic(format_args!("waiting for a healthy cluster: {detail}"));
            }
            LaunchError::Exited { name, .. } if is_declared_lost(cluster, &name).await => {
                print_diagnostic(format_args!("{name} was declared lost, and stays stopped"));
            }
            error => return Err(error.into()),
        }
    }
    cluster.write_manifest()?;
    let members = cluster.list_members();
    print_diagnostic(format_args!(
        "{} nodes are healthy; data and logs are in {}\n\
         Dashboard: {}\n\
         export TIERMEM_ENDPOINTS={}\n\
         Press Ctrl-C to stop.",
        members.len(),
        cluster.data_directory().display(),
        cluster.get_dashboard_url(members[0]),
        Vec::from_iter(members.iter().map(|node| node.endpoint())).join(","),
    ));
    while child_exits.recv().await.is_some() {
        while let Err(error) = cluster.check_alive() {
            print_diagnostic(format_args!("{error}\nIts command in cluster.json restarts it."));
        }
    }
    Ok(())
}
