//! A local cluster whose peer traffic passes through proxies.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{Read, Seek, SeekFrom};
use std::time::Duration;

use anyhow::{Context, Result};
use tiermem_archive::{FAULTS_PATH, Faults};
use tiermem_launcher::{
    ClusterOptions, LocalCluster, MIN_NODE_COUNT, NodeOptions, Process, get_node_name,
};

use super::proxy::{Cuts, Links, Network, Proxy};

const ARCHIVE_REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
const STOP_POLL_INTERVAL: Duration = Duration::from_millis(2);

pub(super) struct Testbed {
    pub cluster: LocalCluster,
    pub network: Network,
    /// The nodes that never start again.
    pub destroyed: BTreeSet<usize>,
    http_client: reqwest::Client,
    /// The length of each log that has been searched for panics.
    log_offsets: BTreeMap<String, u64>,
}

fn create_node_options(proxy: &Proxy) -> NodeOptions {
    NodeOptions { advertise_peer_address: Some(proxy.address.clone()), ..NodeOptions::default() }
}

impl Testbed {
    /// Creates a cluster and waits until it is healthy.
    pub async fn start(mut options: ClusterOptions) -> Result<Self> {
        let (mut network, mut proxies) = (Network::default(), Vec::new());
        for index in 0..options.node_count.unwrap_or(MIN_NODE_COUNT) {
            proxies.push(network.add_proxy(get_node_name(index)).await?);
            let arguments = options.nodes.remove(&index).unwrap_or_default().arguments;
            options
                .nodes
                .insert(index, NodeOptions { arguments, ..create_node_options(&proxies[index]) });
        }
        let mut cluster = LocalCluster::prepare(options)?;
        for (proxy, node) in proxies.iter().zip(cluster.nodes()) {
            proxy.target.get_or_init(|| node.peer_address());
        }
        cluster.launch().await?;
        cluster.wait_until_healthy().await?;
        cluster.write_manifest()?;
        // It fails only if a provider is installed already.
        #[allow(deprecated, reason = "the alternative, aws-lc-rs, adds a native build dependency")]
        let _ = rustls::crypto::ring::default_provider().install_default();
        let http_client = reqwest::Client::builder()
            .no_proxy()
            .pool_max_idle_per_host(0)
            .timeout(ARCHIVE_REQUEST_TIMEOUT)
            .build()?;
        let (destroyed, log_offsets) = Default::default();
        Ok(Self { cluster, network, destroyed, http_client, log_offsets })
    }

    /// The indexes of the nodes that are not destroyed.
    pub fn list_nodes(&self) -> Vec<usize> {
        (0..self.cluster.nodes().len()).filter(|index| !self.destroyed.contains(index)).collect()
    }

    /// Erases a node for good, and starts a new one.
    pub async fn replace_node(&mut self, index: usize) -> Result<()> {
        self.cluster.node_mut(index).erase()?;
        self.destroyed.insert(index);
        self.add_node().await
    }

    /// Starts a new node, which joins the cluster.
    pub async fn add_node(&mut self) -> Result<()> {
        let proxy = self.network.add_proxy(get_node_name(self.cluster.nodes().len())).await?;
        let new_index = self.cluster.add_node(create_node_options(&proxy)).await?;
        proxy.target.get_or_init(|| self.cluster.node(new_index).peer_address());
        Ok(())
    }

    /// Stops the threads of a node, if it runs, and waits until none of them is in a system call.
    pub async fn freeze_node(&mut self, index: usize) -> Result<()> {
        let Some(pid) = self.cluster.node(index).pid() else { return Ok(()) };
        self.cluster.node_mut(index).pause()?;
        let is_active = |thread: fs::DirEntry| {
            let status = fs::read_to_string(thread.path().join("stat")).unwrap_or_default();
            status.rsplit_once(") ").is_some_and(|(_, fields)| fields.starts_with(['R', 'S', 'D']))
        };
        while fs::read_dir(format!("/proc/{pid}/task"))?.flatten().any(is_active) {
            tokio::time::sleep(STOP_POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// The links from `side` to all other nodes, and those from all other nodes to `side`.
    pub fn list_crossing_links(&self, side: &[usize]) -> (Links, Links) {
        let others = self.list_nodes().into_iter().filter(|index| !side.contains(index));
        others
            .flat_map(|other| {
                side.iter().map(move |index| (get_node_name(*index), get_node_name(other)))
            })
            .map(|(inside, outside)| ((inside.clone(), outside.clone()), (outside, inside)))
            .unzip()
    }

    /// Cuts `side` off from all other nodes. Clients still reach every node.
    pub fn partition(&self, side: &[usize], closes_connections: bool) {
        let (outbound, inbound) = self.list_crossing_links(side);
        let data = &outbound | &inbound;
        self.network.set_cuts(Cuts { data, closes_connections, ..Cuts::default() });
    }

    pub fn get_archive(&mut self) -> &mut Process {
        self.cluster.archive_mut().expect("the testbed uses the bundled archive service")
    }

    /// Starts the archive service if it is stopped, and replaces its faults.
    pub async fn set_archive_faults(&mut self, faults: &Faults) -> Result<()> {
        ensure_running(self.get_archive()).await?;
        let url = format!("http://{}{FAULTS_PATH}", self.get_archive().endpoint());
        let response = self.http_client.put(url).body(serde_json::to_vec(faults)?).send().await;
        response.and_then(reqwest::Response::error_for_status).context("set the archive faults")?;
        Ok(())
    }

    /// Ends all cuts and archive faults, and runs every process that is not destroyed.
    pub async fn heal(&mut self) -> Result<()> {
        self.network.set_cuts(Cuts::default());
        for index in self.list_nodes() {
            ensure_running(self.cluster.node_mut(index)).await?;
        }
        if self.cluster.archive().is_some() {
            self.set_archive_faults(&Faults::default()).await?;
        }
        Ok(())
    }

    /// Returns the process name and the message of each panic since the previous call.
    pub fn collect_panics(&mut self) -> Result<Vec<(String, String)>> {
        let mut panics = Vec::new();
        for process in self.cluster.nodes().iter().chain(self.cluster.archive()) {
            let offset = self.log_offsets.entry(process.name().to_owned()).or_default();
            let (mut log, mut bytes) = (File::open(process.log_path())?, Vec::new());
            log.seek(SeekFrom::Start(*offset))?;
            log.read_to_end(&mut bytes)?;
            *offset += bytes.iter().rposition(|byte| *byte == b'\n').map_or(0, |i| i as u64 + 1);
            let text = String::from_utf8_lossy(&bytes);
            for (start, _) in text.match_indices("panicked at") {
                let message: Vec<_> = text[start..].lines().take(2).collect();
                panics.push((process.name().to_owned(), message.join(" ")));
            }
        }
        Ok(panics)
    }
}

/// Starts a stopped process, or resumes a paused one.
pub(super) async fn ensure_running(process: &mut Process) -> Result<()> {
    process.check_alive()?;
    match process.pid() {
        None => Ok(process.restart().await?),
        Some(_) => Ok(process.resume()?),
    }
}
