//! The options of a local cluster.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use tiermem_config::Config;

/// Describes a local cluster. When a data directory is reopened, `node_count`, `base_port` and
/// `config` default to their previous values.
#[derive(Clone, Debug)]
pub struct ClusterOptions {
    /// The path of the `tiermem` executable.
    pub binary: PathBuf,
    /// Five by default. A reopened cluster can grow, but not shrink.
    pub node_count: Option<usize>,
    /// `None` selects a temporary directory, which is deleted with the cluster.
    pub data_directory: Option<PathBuf>,
    /// The node with index `i` listens on `base_port + 4 * i` and the next two ports, and the
    /// archive on `base_port + 3`. `None` selects `default_base_port` for a new cluster.
    pub base_port: Option<u16>,
    /// The base port of a new cluster without `base_port`. `None` selects random free ports.
    pub default_base_port: Option<u16>,
    /// The bundled archive service runs unless `archive.url` is set.
    pub config: Option<Config>,
    /// Leaves the settings with default values out of the configuration file of the servers, so
    /// that `binary` may be of a build that does not know all of them.
    pub omits_default_settings: bool,
    /// The CPUs to which `taskset` restricts all servers. Empty means no restriction.
    pub cpus: Vec<usize>,
    /// Tokio worker threads of each node. By default, the nodes divide the CPUs among them.
    pub worker_threads: Option<usize>,
    /// The shard count of a new cluster; 0 selects the default of the nodes.
    pub shard_count: u32,
    /// The credentials directory of all servers. Without one they use no TLS and need no token.
    pub credentials_directory: Option<PathBuf>,
    /// Additional environment variables of all servers.
    pub environment: Vec<(String, String)>,
    /// Settings of single nodes, by index.
    pub nodes: BTreeMap<usize, NodeOptions>,
    /// The limit of each wait for a process or for the health of the cluster.
    pub timeout: Duration,
}

/// The settings of one node.
#[derive(Clone, Debug, Default)]
pub struct NodeOptions {
    /// Additional arguments of `tiermem node run`.
    pub arguments: Vec<String>,
    /// Additional environment variables.
    pub environment: Vec<(String, String)>,
    /// The address at which the other nodes reach this one, such as that of a proxy.
    pub advertise_peer_address: Option<String>,
}

impl ClusterOptions {
    /// Five nodes with the default configuration, on free ports and in a temporary directory.
    pub fn new(binary: impl Into<PathBuf>) -> Self {
        Self {
            binary: binary.into(),
            node_count: None,
            data_directory: None,
            base_port: None,
            default_base_port: None,
            config: None,
            omits_default_settings: false,
            cpus: Vec::new(),
            worker_threads: None,
            shard_count: 0,
            credentials_directory: None,
            environment: Vec::new(),
            nodes: BTreeMap::new(),
            timeout: Duration::from_secs(120),
        }
    }
}
