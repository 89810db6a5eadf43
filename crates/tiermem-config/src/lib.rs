//! The configuration file of tiermem. Every key is optional, and an unknown key is an error.

mod backup;
mod cluster_policy;
mod compression;
mod damping;
mod dependent_values;
mod erasure;
mod file;
#[cfg(test)]
mod fuzzing;
mod monitoring;
mod scheduler;
mod scrub;
mod split;
mod target;
mod validation;

use std::time::Duration;

use bytesize::ByteSize;
use serde::{Deserialize, Serialize};

pub use backup::BackupConfig;
pub use cluster_policy::{PolicyValues, UNSET_VALUE};
pub use compression::CompressionConfig;
pub use damping::DampingConfig;
pub use dependent_values::LimitedValue;
pub use erasure::ErasureConfig;
pub use file::ConfigError;
pub use monitoring::MonitoringConfig;
pub use scheduler::{SchedulerConfig, SchedulerMode};
pub use scrub::ScrubConfig;
pub use split::SplitConfig;
pub use target::{KindTargets, PlacementTarget};

/// The whole file.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Config {
    /// The DRAM tier.
    pub dram: DramConfig,
    /// The NVMe tier.
    pub nvme: NvmeConfig,
    /// The archive tier.
    pub archive: ArchiveConfig,
    /// The compression of payloads. A generated file omits the default, so that the previous release
    /// still reads that file after a rollback.
    #[serde(skip_serializing_if = "CompressionConfig::is_default")]
    pub compression: CompressionConfig,
    /// Placement.
    pub policy: PolicyConfig,
    /// The mechanisms against oscillation.
    pub damping: DampingConfig,
    /// The pacing of background work.
    pub scheduler: SchedulerConfig,
    /// The search for damage in index files, log files and packs.
    pub scrub: ScrubConfig,
    /// The removal of deleted data from all files.
    pub erasure: ErasureConfig,
    /// The copies of the cluster in its archive.
    pub backup: BackupConfig,
    /// Prices in US dollars.
    pub prices: Prices,
    /// Replication and failure handling.
    pub cluster: ClusterConfig,
    /// The limits at which a shard splits.
    pub split: SplitConfig,
    /// The slow-request log. Generated files omit its defaults, so that a rollback can read them.
    #[serde(skip_serializing_if = "MonitoringConfig::is_default")]
    pub monitoring: MonitoringConfig,
}

/// `[dram]`
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct DramConfig {
    /// Payload bytes on each node.
    #[serde(serialize_with = "file::serialize_size")]
    pub capacity: ByteSize,
}

impl Default for DramConfig {
    fn default() -> Self {
        Self { capacity: ByteSize::mib(256) }
    }
}

/// `[nvme]`
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct NvmeConfig {
    /// Segment bytes on each node. The index and the Raft log need additional space.
    #[serde(serialize_with = "file::serialize_size")]
    pub capacity: ByteSize,
    /// Time in which the scrub reads every segment once. Shorter finds damage sooner and uses
    /// more disk bandwidth.
    #[serde(with = "humantime_serde")]
    pub scrub_interval: Duration,
    /// A commit with at most this much data attaches it to its Raft entry, and takes one round
    /// instead of two. Later commits of its shard wait for that data.
    #[serde(serialize_with = "file::serialize_size")]
    pub max_inline_commit_size: ByteSize,
}

impl Default for NvmeConfig {
    fn default() -> Self {
        Self {
            capacity: ByteSize::gib(20),
            scrub_interval: 7 * DAY,
            max_inline_commit_size: ByteSize::kib(256),
        }
    }
}

/// `[archive]`
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ArchiveConfig {
    /// `s3://bucket/prefix`. Without it, the cluster uses the bundled service.
    pub url: Option<String>,
    /// The HTTP endpoint of an S3-compatible service other than AWS.
    pub endpoint: Option<String>,
    /// Whether the archive survives the loss of machines. If not, every payload keeps three local
    /// copies. A node that uses the bundled service beyond loopback replaces `None` with `false`.
    pub durable: Option<bool>,
    /// The value of `durable` if the node has chosen it, because the file does not set it.
    #[serde(skip)]
    pub inferred_durable: Option<bool>,
    /// The bundled service.
    pub emulator: EmulatorConfig,
}

impl ArchiveConfig {
    /// `durable`, or its default for a bucket.
    pub fn is_durable(&self) -> bool {
        self.durable.unwrap_or(true)
    }

    /// `url` without a trailing slash, or the empty string.
    pub fn get_normalized_url(&self) -> &str {
        self.url.as_deref().unwrap_or_default().trim_end_matches('/')
    }
}

/// `[archive.emulator]`
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct EmulatorConfig {
    /// The shortest time to the first byte of a response.
    #[serde(with = "humantime_serde")]
    pub latency_min: Duration,
    /// The 99th percentile of that time.
    #[serde(with = "humantime_serde")]
    pub latency_p99: Duration,
    /// Bytes each second, shared by all clients.
    #[serde(serialize_with = "file::serialize_size")]
    pub bandwidth: ByteSize,
    /// Stored bytes above which uploads are refused.
    #[serde(serialize_with = "file::serialize_size")]
    pub capacity: ByteSize,
    /// PUT and DELETE requests for one prefix above which the reply is 503. S3 permits 3,500.
    pub prefix_writes_per_second: Option<std::num::NonZeroU32>,
    /// The same for all other requests. S3 permits 5,500.
    pub prefix_reads_per_second: Option<std::num::NonZeroU32>,
}

impl Default for EmulatorConfig {
    fn default() -> Self {
        Self {
            latency_min: Duration::from_millis(100),
            latency_p99: Duration::from_millis(200),
            bandwidth: ByteSize::mb(200),
            capacity: ByteSize::gib(100),
            prefix_writes_per_second: None,
            prefix_reads_per_second: None,
        }
    }
}

const MINUTE: Duration = Duration::from_secs(60);
const DAY: Duration = Duration::from_secs(86_400);

/// `[policy]`. Its durations are aging time.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PolicyConfig {
    /// Idle time up to which a group needs DRAM latency.
    #[serde(with = "humantime_serde")]
    pub hot_window: Duration,
    /// Idle time up to which the 50 ms target holds.
    #[serde(with = "humantime_serde")]
    pub recall_window: Duration,
    /// Time after which an unchanged payload is uploaded. Shorter saves NVMe space and uploads
    /// more bytes that are overwritten soon.
    #[serde(with = "humantime_serde")]
    pub upload_delay: Duration,
    /// Local copies of an uploaded payload: 1, or 2 in distinct zones. With 2, its reads stay on
    /// NVMe while one node is down, and its rent rises by 78%. See
    /// `journal/design/warm-copy-count.md`.
    pub warm_copy_count: u8,
    /// Aging seconds for each wall-clock second, for demos and benchmarks.
    pub time_scale: f64,
    /// Replaces the default by idle time for all objects of a kind.
    pub targets: KindTargets,
}

impl PolicyConfig {
    /// `hot_window`, limited so that a group never needs DRAM after it may have left NVMe.
    pub fn compute_hot_window(&self) -> Duration {
        self.hot_window.min(self.recall_window)
    }
}

impl Default for PolicyConfig {
    fn default() -> Self {
        Self {
            hot_window: 15 * MINUTE,
            recall_window: 62 * DAY,
            upload_delay: 6 * 60 * MINUTE,
            warm_copy_count: 1,
            time_scale: 1.0,
            targets: KindTargets::default(),
        }
    }
}

/// `[prices]`
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Prices {
    /// For one GB-month.
    pub dram: f64,
    /// For one GB-month of one copy.
    pub nvme: f64,
    /// For one GB-month.
    pub archive: f64,
    /// For a million GET requests.
    pub archive_get: f64,
    /// For a million PUT requests.
    pub archive_put: f64,
}

impl Default for Prices {
    fn default() -> Self {
        Self { dram: 2.5, nvme: 0.08, archive: 0.023, archive_get: 0.4, archive_put: 5.0 }
    }
}

/// `[cluster]`
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ClusterConfig {
    /// Time without a heartbeat after which the replicas and payload copies of a node are
    /// replaced. Shorter restores redundancy sooner and copies more data after a slow restart.
    #[serde(with = "humantime_serde")]
    pub failure_timeout: Duration,
    /// Time for which a retry with the same request ID returns the first result.
    #[serde(with = "humantime_serde")]
    pub deduplication_window: Duration,
    /// Applied Raft log that each replica keeps in memory and on disk for a lagging follower.
    /// A follower that lags further receives a snapshot.
    #[serde(serialize_with = "file::serialize_size")]
    pub log_retention: ByteSize,
    /// Replica moves in which the balancer involves one node at a time; 0 stops them. More balances
    /// the cluster sooner and takes more bandwidth. Repairs and drains do not wait for this limit.
    pub max_moves_per_node: usize,
    /// Time after a change of a shard in which measured bytes and load cause no further one.
    /// Shorter follows the load more closely and moves more data.
    #[serde(with = "humantime_serde")]
    pub balance_interval: Duration,
    /// This node is slow while a latency exceeds three times that of its peers by this margin. Lower
    /// reacts to smaller faults, and to more noise. A margin of an hour never evicts the node.
    #[serde(with = "humantime_serde")]
    pub slow_node_margin: Duration,
}

impl Default for ClusterConfig {
    fn default() -> Self {
        Self {
            failure_timeout: MINUTE,
            deduplication_window: 15 * MINUTE,
            log_retention: ByteSize::mib(8),
            max_moves_per_node: 4,
            balance_interval: 10 * MINUTE,
            slow_node_margin: Duration::from_millis(5),
        }
    }
}
