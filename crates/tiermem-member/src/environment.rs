//! The devices and settings with which a node starts.

use std::sync::Arc;

use tiermem_config::Config;
use tiermem_control::NodeInfo;
use tiermem_identity::DirectoryIdentity;
use tiermem_proto::BootId;
use tiermem_proto::codec::version::ClusterVersion;
use tiermem_storage::Tasks;
use tiermem_storage::disk::Disk;
use tiermem_storage::index::Index;
use tiermem_storage::log::LogStore;
use tiermem_storage::pack::ArchiveServices;
use tiermem_transport::Network;
use tokio::time::Instant;

/// The clocks of this machine, which may be wrong. They are one input of the cluster time.
pub trait Clock: Send + Sync {
    /// Microseconds since the Unix epoch.
    fn get_unix_time_us(&self) -> u64;

    /// The monotonic clock, which stops while the machine is suspended.
    fn get_monotonic_time(&self) -> Instant {
        Instant::now()
    }
}

/// Everything through which a node reaches the outside.
#[derive(Clone)]
#[allow(missing_docs)]
pub struct Environment {
    pub clock: Arc<dyn Clock>,
    pub network: Arc<dyn Network>,
    /// The directory of segments.
    pub disk: Arc<dyn Disk>,
    pub index: Arc<dyn Index>,
    pub log: Arc<dyn LogStore>,
    pub archive: ArchiveServices,
    /// The number of bundled services that `--archive` names.
    pub archive_service_count: usize,
    /// The directory with the index and the log that an earlier boot has set aside.
    pub quarantine_path: Option<std::path::PathBuf>,
    /// Whether the node started with segments, or with metadata that it set aside as a member.
    pub has_earlier_files: bool,
    pub directory_identity: DirectoryIdentity,
    /// An upper bound of the cluster version at which `init` creates a cluster.
    pub max_initial_version: ClusterVersion,
    /// The number of tasks among which the replicas are divided.
    pub event_loop_count: std::num::NonZero<usize>,
    /// Runs all tasks of the node. A failure stops them: after `Corrupt`, the node can start again
    /// with an empty index and log.
    pub tasks: Tasks,
}

/// The identity and settings of one boot.
#[derive(Clone, Debug)]
pub struct NodeOptions {
    /// The name and the advertised addresses.
    pub info: NodeInfo,
    /// Random, and never used for a second start.
    pub boot: BootId,
    /// The peer addresses through which a node without state finds its cluster.
    pub seed_addresses: Vec<String>,
    /// The peer addresses that an earlier boot has stored. In a copied directory, they may be those
    /// of the original cluster.
    pub stored_addresses: Vec<String>,
    /// The configuration file.
    pub config: Config,
    /// The memory for calls and streams in progress; `None` if it is not limited.
    pub memory_budget_bytes: Option<u64>,
}
