//! The life cycle of a local cluster.

use std::net::UdpSocket;
use std::num::NonZeroU32;
use std::path::Path;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use serde_json::json;
use tiermem_client::api::{ClusterStatus, InitRequest, NodeStatus};
use tiermem_client::{Client, ClientCredentials, ClientOptions, ErrorKind};
use tiermem_config::Config;
use tiermem_security::Credentials;
use tokio::time::{Instant, sleep};

use crate::command::CommandBuilder;
use crate::directory::{CONFIG_FILE, Directory, Layout, MANIFEST_FILE, Phase, resolve_path};
use crate::error::{LaunchError, Result};
use crate::{ClusterOptions, MIN_NODE_COUNT, NodeOptions, Process, ports};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
const QUORUM_SIZE: usize = MIN_NODE_COUNT / 2 + 1;

/// The archive service and the nodes, as child processes on loopback. Nodes are addressed by
/// their index: `node-1` has index 0. Dropping the cluster kills all processes.
#[derive(Debug)]
pub struct LocalCluster {
    // Fields drop in this order, so the processes exit before their directory is released.
    nodes: Vec<Process>,
    archive: Option<Process>,
    reservations: Vec<UdpSocket>,
    directory: Directory,
    layout: Layout,
    options: ClusterOptions,
    config: Config,
    credentials: ClientCredentials,
    /// The layout and the text of the configuration before `prepare`, if the cluster existed.
    previous_options: Option<(Layout, String)>,
    /// The nodes that the latest healthy status has shown as lost.
    lost_names: Vec<String>,
}

impl LocalCluster {
    /// Starts or reopens a cluster, waits until it is healthy, and writes `cluster.json`.
    pub async fn start(options: ClusterOptions) -> Result<Self> {
        let mut cluster = Self::prepare(options)?;
        cluster.launch().await?;
        cluster.wait_until_healthy().await?;
        cluster.write_manifest()?;
        Ok(cluster)
    }

    /// The first step of `start`: locks the data directory, removes a stale `cluster.json` and
    /// assigns the ports. No process runs yet, so the caller can set up proxies.
    pub fn prepare(mut options: ClusterOptions) -> Result<Self> {
        if let Some(count @ ..MIN_NODE_COUNT) = options.node_count {
            return Err(LaunchError::InvalidOptions(format!(
                "the node count is {count}, but a cluster needs at least {MIN_NODE_COUNT} nodes"
            )));
        }
        options.config.iter().try_for_each(Config::validate)?;
        options.binary = resolve_path("find the tiermem executable", &options.binary)?;
        options.credentials_directory.as_deref().map(Credentials::load).transpose()?;
        let directory = Directory::open(options.data_directory.as_deref())?;
        let mut layout = directory.read_layout()?;
        directory.remove_manifest()?;
        let previous_config = std::fs::read_to_string(directory.path().join(CONFIG_FILE)).ok();
        let previous_options = Some(layout.clone())
            .filter(|layout| layout.phase != Phase::Created)
            .zip(previous_config);
        let mut config = match options.config.take() {
            Some(config) => config,
            None if layout.phase == Phase::Created => Config::default(),
            None => Config::load(directory.path().join(CONFIG_FILE))?,
        };
        if layout.phase == Phase::Created {
            layout = Layout {
                base_port: options.base_port.or(options.default_base_port),
                archive_url: config.archive.url.clone(),
                ..Layout::default()
            };
        }
        check_compatibility(&layout, &options, &config)?;
        options.credentials_directory =
            options.credentials_directory.or(layout.credentials_directory);
        let mut credentials = ClientCredentials::default();
        if let Some(directory) = &mut options.credentials_directory {
            credentials = Credentials::load(directory)?.derive_admin_client_credentials();
            *directory = resolve_path("find the credentials", directory)?;
        }
        layout.credentials_directory = options.credentials_directory.clone();
        let node_count = options.node_count.unwrap_or(layout.node_ports.len().max(MIN_NODE_COUNT));
        let shared_count = NonZeroU32::new(node_count as u32);
        config.scheduler.nodes_per_disk = config.scheduler.nodes_per_disk.or(shared_count);
        let reservations = layout.node_ports.iter().filter_map(|port| ports::reserve_block(*port));
        let (nodes, reservations) = (Vec::new(), reservations.collect());
        let mut cluster = Self {
            nodes,
            archive: None,
            reservations,
            directory,
            layout,
            options,
            config,
            credentials,
            previous_options,
            lost_names: Vec::new(),
        };
        cluster.assign_ports(node_count)?;
        let config_text = match cluster.options.omits_default_settings {
            true => cluster.config.to_toml_without_defaults(),
            false => cluster.config.to_toml(),
        };
        cluster.directory.write_file(CONFIG_FILE, &config_text)?;
        let builder = cluster.create_builder();
        let nodes = (0..node_count).map(|index| builder.build_node(index)).collect();
        (cluster.archive, cluster.nodes) = (builder.build_archive(), nodes);
        Ok(cluster)
    }

    /// The second step of `start`: starts every stopped process, and creates the cluster if the
    /// data directory has never had one. It also restarts a cluster after `kill_all` or `stop`.
    pub async fn launch(&mut self) -> Result<()> {
        if self.layout.phase == Phase::Initializing {
            self.discard_partial_cluster().await?;
        }
        if let Some(archive) = self.archive.as_mut().filter(|archive| archive.pid().is_none()) {
            archive.restart().await?;
        }
        let stopped_nodes = self.nodes.iter_mut().filter(|node| node.pid().is_none());
        try_join_all(stopped_nodes.map(Process::restart)).await?;
        if self.layout.phase != Phase::Initialized {
            self.set_phase(Phase::Initializing)?;
            self.initialize().await?;
            self.set_phase(Phase::Initialized)?;
        }
        Ok(())
    }

    /// Stops all processes after a failure of `launch`, and undoes the changes that `prepare` has stored.
    /// An added node stays if it has files, because it may have joined.
    pub async fn restore_previous_options(&mut self) -> Result<()> {
        self.stop().await;
        let Some((mut layout, config_text)) = self.previous_options.take() else { return Ok(()) };
        let has_files = |node: &Process| {
            node.data_directory().read_dir().is_ok_and(|mut entries| entries.next().is_some())
        };
        let used_count = self.nodes.iter().rposition(has_files).map_or(0, |index| index + 1);
        layout.node_ports =
            self.layout.node_ports[..used_count.max(layout.node_ports.len())].into();
        layout.phase = self.layout.phase;
        self.directory.write_file(CONFIG_FILE, &config_text)?;
        self.directory.write_layout(&layout)
    }

    /// Waits until the cluster reports that it is healthy and every running node has rejoined.
    /// Fails at once if a process has exited unexpectedly.
    pub async fn wait_until_healthy(&mut self) -> Result<ClusterStatus> {
        self.wait_until_healthy_within(self.options.timeout).await
    }

    /// `wait_until_healthy` with another `timeout` than that of the options.
    pub async fn wait_until_healthy_within(&mut self, timeout: Duration) -> Result<ClusterStatus> {
        let deadline = Instant::now() + timeout;
        loop {
            self.check_alive()?;
            let detail = match self.get_status().await {
                Ok(status) if !status.healthy => status.problems.join("; "),
                Ok(status) => match self.find_recovering_node(&status) {
                    Some(node) => format!("{} has not rejoined", node.name()),
                    None => {
                        let lost_nodes = status.nodes.iter().filter(|node| node.state == "lost");
                        self.lost_names = lost_nodes.map(|node| node.name.clone()).collect();
                        return Ok(status);
                    }
                },
                Err(error) => error.to_string(),
            };
            if Instant::now() >= deadline {
                let condition = "a healthy cluster".into();
                return Err(LaunchError::Timeout { condition, timeout, detail });
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Atomically writes `cluster.json` with the current process IDs.
    pub fn write_manifest(&self) -> Result<()> {
        let describe = |process: &Process| {
            json!({
                "name": process.name(),
                "pid": process.pid(),
                "endpoint": process.endpoint(),
                "data_dir": process.data_directory(),
                "log": process.log_path(),
                "command": process.command(),
            })
        };
        let describe_node = |node: &Process| {
            let mut description = describe(node);
            description["dashboard_url"] = self.get_dashboard_url(node).into();
            description
        };
        let members = self.list_members();
        let manifest = json!({
            "dashboard_url": self.get_dashboard_url(members[0]),
            "endpoints": Vec::from_iter(members.iter().map(|node| node.endpoint())),
            "http_endpoints": Vec::from_iter(members.iter().map(|node| self.get_http_url(node))),
            "nodes": self.nodes.iter().map(describe_node).collect::<Vec<_>>(),
            "archive": self.archive.as_ref().map(describe),
        });
        self.directory.write_json(MANIFEST_FILE, manifest)
    }

    /// Starts one more node, which joins the cluster, and returns its index once it listens.
    pub async fn add_node(&mut self, options: NodeOptions) -> Result<usize> {
        let index = self.nodes.len();
        self.assign_ports(index + 1)?;
        self.options.nodes.insert(index, options);
        self.nodes.push(self.create_builder().build_node(index));
        self.nodes[index].restart().await?;
        self.write_manifest()?;
        Ok(index)
    }

    /// Creates a client for all nodes, with the default timeout and the admin role.
    pub fn create_client(&self) -> Client {
        self.create_client_for(&self.nodes)
    }

    /// The credentials of an admin client.
    pub fn get_credentials(&self) -> &ClientCredentials {
        &self.credentials
    }

    /// Returns the status of the cluster from a running node.
    pub async fn get_status(&self) -> Result<ClusterStatus> {
        let running_nodes: Vec<_> = self.nodes.iter().filter(|node| node.is_running()).collect();
        if running_nodes.is_empty() {
            return Err(LaunchError::NotRunning("every node".into()));
        }
        Ok(self.create_client_for(running_nodes).get_status().await?)
    }

    /// Returns the status that the node with `index` reports of itself.
    pub async fn get_node_status(&self, index: usize) -> Result<NodeStatus> {
        Ok(self.create_client_for([&self.nodes[index]]).get_node_status().await?)
    }

    /// Fails, once for each exit, if a process has exited unexpectedly.
    pub fn check_alive(&mut self) -> Result<()> {
        self.archive.iter_mut().chain(&mut self.nodes).try_for_each(Process::check_alive)
    }

    /// Sends SIGKILL to all nodes at once, and then to the archive service.
    pub fn kill_all(&mut self) {
        for node in &mut self.nodes {
            // A kill waits for the exit, during which the other nodes would still make progress.
            let _ = node.pause();
        }
        self.nodes.iter_mut().chain(&mut self.archive).for_each(Process::kill);
    }

    /// Terminates the nodes and then the archive service. `cluster.json` remains.
    pub async fn stop(&mut self) {
        join_all(self.nodes.iter_mut().map(Process::terminate)).await;
        join_all(self.archive.iter_mut().map(Process::terminate)).await;
    }

    /// The gRPC endpoints of all nodes, as `HOST:PORT`.
    pub fn endpoints(&self) -> Vec<String> {
        self.nodes.iter().map(Process::endpoint).collect()
    }

    /// The URL at which `node` serves the dashboard, and below it the metrics and health checks.
    pub fn get_dashboard_url(&self, node: &Process) -> String {
        self.get_http_url(node) + "/"
    }

    /// The URL of the HTTP port of `node`, without a path. The data API is below `/v1/`.
    pub fn get_http_url(&self, node: &Process) -> String {
        let scheme = if self.options.credentials_directory.is_some() { "https" } else { "http" };
        format!("{scheme}://{}", node.http_address())
    }

    /// All nodes, by index.
    pub fn nodes(&self) -> &[Process] {
        &self.nodes
    }

    /// The nodes that had not been declared lost when the cluster was last found healthy. If other
    /// processes have replaced all of them, it returns all.
    pub fn list_members(&self) -> Vec<&Process> {
        let is_lost = |node: &Process| self.lost_names.iter().any(|name| name == node.name());
        let has_member = !self.nodes.iter().all(is_lost);
        self.nodes.iter().filter(|node| !has_member || !is_lost(node)).collect()
    }

    /// The node with `index`. Panics if there is none.
    pub fn node(&self, index: usize) -> &Process {
        &self.nodes[index]
    }

    /// The node with `index`, to kill, pause or restart. Panics if there is none.
    pub fn node_mut(&mut self, index: usize) -> &mut Process {
        &mut self.nodes[index]
    }

    /// The bundled archive service, unless the configuration sets `archive.url`.
    pub fn archive(&self) -> Option<&Process> {
        self.archive.as_ref()
    }

    /// The bundled archive service, to kill, pause or restart.
    pub fn archive_mut(&mut self) -> Option<&mut Process> {
        self.archive.as_mut()
    }

    /// The absolute path of the data directory.
    pub fn data_directory(&self) -> &Path {
        self.directory.path()
    }

    /// The configuration of the servers.
    pub fn config(&self) -> &Config {
        &self.config
    }

    fn create_client_for<'a>(&self, nodes: impl IntoIterator<Item = &'a Process>) -> Client {
        let endpoints: Vec<_> = nodes.into_iter().map(Process::endpoint).collect();
        let credentials = Some(self.credentials.clone());
        let options = ClientOptions { credentials, ..ClientOptions::default() };
        Client::new(&endpoints.join(","), options).expect("the endpoints are valid")
    }

    fn create_builder(&self) -> CommandBuilder<'_> {
        let directory = self.directory.path();
        CommandBuilder { options: &self.options, layout: &self.layout, directory }
    }

    fn assign_ports(&mut self, node_count: usize) -> Result<()> {
        for index in self.layout.node_ports.len()..node_count {
            let port = match self.layout.base_port {
                // An existing cluster would keep a node that has never started.
                Some(base_port) if self.layout.phase != Phase::Created => {
                    ports::require_free_block(ports::get_block(base_port, index)?)?
                }
                Some(base_port) => ports::get_block(base_port, index)?,
                None => {
                    let (port, reservation) = ports::reserve_random_block()?;
                    self.reservations.push(reservation);
                    port
                }
            };
            self.layout.node_ports.push(port);
        }
        self.directory.write_layout(&self.layout)
    }

    fn set_phase(&mut self, phase: Phase) -> Result<()> {
        self.layout.phase = phase;
        self.directory.write_layout(&self.layout)
    }

    /// An interrupted `Init` that reached fewer nodes than a quorum left a cluster that has never
    /// accepted a write and cannot elect a leader. Its nodes are emptied, so that `Init` can run
    /// again.
    async fn discard_partial_cluster(&mut self) -> Result<()> {
        self.kill_all();
        let mut member_indexes = Vec::new();
        // Each node runs alone, so that it cannot join through a seed before it is counted.
        for index in 0..self.nodes.len() {
            self.nodes[index].restart().await?;
            if !self.get_node_status(index).await?.cluster_id.is_empty() {
                member_indexes.push(index);
            }
            self.nodes[index].kill();
        }
        if member_indexes.len() < QUORUM_SIZE {
            member_indexes.into_iter().try_for_each(|index| self.nodes[index].erase())?;
        }
        Ok(())
    }

    async fn initialize(&mut self) -> Result<()> {
        let timeout = self.options.timeout;
        let deadline = Instant::now() + timeout;
        loop {
            self.check_alive()?;
            match self.try_initialize().await {
                Err(LaunchError::Admin(error))
                    if matches!(
                        error.kind(),
                        ErrorKind::Unavailable | ErrorKind::OutcomeUnknown
                    ) =>
                {
                    if Instant::now() >= deadline {
                        let condition = "the creation of the cluster".into();
                        let detail = error.message;
                        return Err(LaunchError::Timeout { condition, timeout, detail });
                    }
                    sleep(POLL_INTERVAL).await;
                }
                result => return result,
            }
        }
    }

    /// If an interrupted `Init` has reached a quorum, the others join it through their seeds.
    async fn try_initialize(&self) -> Result<()> {
        let requests = (0..self.nodes.len()).map(|index| self.get_node_status(index));
        if try_join_all(requests).await?.iter().all(|status| status.cluster_id.is_empty()) {
            let (endpoints, shard_count) = (self.endpoints(), self.options.shard_count);
            self.create_client().init(InitRequest { endpoints, shard_count }).await?;
        }
        Ok(())
    }

    /// A leader may count a node as active for a moment after that node has restarted.
    fn find_recovering_node(&self, status: &ClusterStatus) -> Option<&Process> {
        let has_rejoined = |node: &NodeStatus| {
            let is_retired = matches!(node.state.as_str(), "drained" | "lost");
            // A node reports a cluster ID only once it is reachable and has stored its membership.
            is_retired
                || !node.cluster_id.is_empty() && node.replicas.iter().all(|replica| replica.active)
        };
        self.nodes.iter().filter(|process| process.is_running()).find(|process| {
            !status.nodes.iter().any(|node| node.name == process.name() && has_rejoined(node))
        })
    }
}

/// Rejects the options that would cut a reopened cluster off from its data.
fn check_compatibility(layout: &Layout, options: &ClusterOptions, config: &Config) -> Result<()> {
    let reject = |message| Err(LaunchError::InvalidOptions(message));
    let stored_count = layout.node_ports.len();
    if let Some(count) = options.node_count.filter(|&count| count < stored_count) {
        return reject(format!(
            "the node count is {count}, but the data directory holds {stored_count} nodes"
        ));
    }
    if let (Some(port), Some(&stored_port)) = (options.base_port, layout.node_ports.first())
        && port != stored_port
    {
        return reject(format!(
            "the base port is {port}, but the cluster in the data directory was created with \
             base port {stored_port} and must keep it"
        ));
    }
    if config.archive.url != layout.archive_url {
        let describe = |url: &Option<String>| url.clone().unwrap_or_else(|| "unset".into());
        return reject(format!(
            "archive.url is {}, but it was {} when the cluster in the data directory was created",
            describe(&config.archive.url),
            describe(&layout.archive_url)
        ));
    }
    if let (None, Some(endpoint)) = (&config.archive.url, &config.archive.endpoint) {
        return reject(format!("archive.endpoint is {endpoint:?}, but archive.url is not set"));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reopened_cluster_reserves_its_ports() {
        let directory = Directory::open(None).unwrap();
        let mut options = ClusterOptions::new(std::env::current_exe().unwrap());
        options.data_directory = Some(directory.path().join("cluster"));
        let mut cluster = LocalCluster::prepare(options.clone()).unwrap();
        cluster.set_phase(Phase::Initializing).unwrap();
        let node_ports = cluster.layout.node_ports.clone();
        drop(cluster);
        let cluster = LocalCluster::prepare(options).unwrap();
        assert_eq!(cluster.layout.node_ports, node_ports);
        assert!(node_ports.iter().all(|port| ports::reserve_block(*port).is_none()));
    }
}
