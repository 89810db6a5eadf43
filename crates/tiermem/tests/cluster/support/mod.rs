//! Clusters, data and waits for the tests.

pub mod command;
pub mod decoded_files;
pub mod files;
pub mod workload;

use std::fmt::Debug;
use std::net::{TcpListener, UdpSocket};
use std::ops::{Deref, DerefMut};
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};
use tiermem_client::{Bytes, Client};
use tiermem_config::Config;
use tiermem_launcher::{ClusterOptions, LocalCluster};
use tokio::sync::{Semaphore, SemaphorePermit};

use self::command::CommandLine;

/// The binary under test.
pub const BINARY: &str = env!("CARGO_BIN_EXE_tiermem");
/// Turns a hang into a failure. No test depends on being faster than this.
pub const TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

static CLUSTER_PERMITS: LazyLock<Semaphore> = LazyLock::new(|| {
    let cpu_count = std::thread::available_parallelism().map_or(1, usize::from);
    Semaphore::new((cpu_count / 4).clamp(2, 6))
});

/// Waits until another cluster may run.
pub async fn acquire_cluster_permit() -> SemaphorePermit<'static> {
    CLUSTER_PERMITS.acquire().await.unwrap()
}

/// A healthy cluster that prints its logs if the test fails.
pub struct TestCluster {
    cluster: LocalCluster,
    pub client: Client,
    _permit: SemaphorePermit<'static>,
}

impl TestCluster {
    pub async fn start() -> Self {
        Self::start_with(|_| {}).await
    }

    /// Without a DRAM tier, every verified byte comes from a durable copy.
    pub async fn start_uncached() -> Self {
        Self::start_with(|config| config.dram.capacity = bytesize::ByteSize(0)).await
    }

    /// Starts five nodes and a low-latency archive, with the changes of `configure`.
    pub async fn start_with(configure: impl FnOnce(&mut Config)) -> Self {
        Self::start_with_options(|options| configure(options.config.as_mut().unwrap())).await
    }

    /// As [`Self::start_with`], with changes of any option of the launcher.
    pub async fn start_with_options(configure: impl FnOnce(&mut ClusterOptions)) -> Self {
        let mut config = Config::default();
        config.archive.emulator.latency_min = Duration::from_millis(2);
        config.archive.emulator.latency_p99 = Duration::from_millis(10);
        let mut options = ClusterOptions { config: Some(config), ..ClusterOptions::new(BINARY) };
        configure(&mut options);
        let cluster = LocalCluster::prepare(options).unwrap();
        // The ports of a reopened cluster must be reserved during this wait.
        let permit = acquire_cluster_permit().await;
        let client = cluster.create_client().with_timeout(TIMEOUT);
        let mut cluster = Self { cluster, client, _permit: permit };
        cluster.launch_healthy().await;
        cluster
    }

    pub fn create_command_line(&self) -> CommandLine {
        CommandLine { endpoints: self.endpoints().join(",") }
    }

    /// Starts every stopped process and waits until the cluster is healthy.
    pub async fn launch_healthy(&mut self) {
        self.launch().await.unwrap();
        self.wait_until_healthy().await.unwrap();
    }
}

impl Deref for TestCluster {
    type Target = LocalCluster;

    fn deref(&self) -> &LocalCluster {
        &self.cluster
    }
}

impl DerefMut for TestCluster {
    fn deref_mut(&mut self) -> &mut LocalCluster {
        &mut self.cluster
    }
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        if !std::thread::panicking() {
            return self.check_alive().expect("no server crashes during a test");
        }
        for process in self.nodes().iter().chain(self.archive()) {
            println!("--- {}\n{}", process.name(), process.read_log_tail().unwrap_or_default());
        }
    }
}

/// Polls `get_value` until `is_done` accepts the value, and returns it.
pub async fn wait_until<T: Debug>(
    condition: &str,
    mut get_value: impl AsyncFnMut() -> T,
    is_done: impl Fn(&T) -> bool,
) -> T {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        let value = get_value().await;
        if is_done(&value) {
            return value;
        }
        assert!(Instant::now() < deadline, "timeout while waiting until {condition}: {value:?}");
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Returns `size` incompressible bytes that depend on `seed`.
pub fn generate_data(seed: u64, size: usize) -> Bytes {
    let mut data = vec![0; size];
    SmallRng::seed_from_u64(seed).fill_bytes(&mut data);
    data.into()
}

/// Asserts that `text` includes each of `expected_parts`.
#[track_caller]
pub fn assert_contains(text: &str, expected_parts: &[&str]) {
    for part in expected_parts {
        assert!(text.contains(part), "{part:?} is missing from:\n{text}");
    }
}

/// Consecutive free ports, which no launcher selects at random while this value lives.
pub struct PortRange {
    pub base_port: u16,
    _reservations: Vec<UdpSocket>,
}

impl PortRange {
    /// Finds the ports for `node_count` nodes. UDP sockets reserve them, as in the launcher.
    pub fn reserve(node_count: u16) -> Self {
        loop {
            let base_port = rand::random_range(2500..7400) * 4;
            let ports = base_port..base_port + 4 * node_count;
            let sockets = ports.clone().step_by(4).map(|port| UdpSocket::bind(("127.0.0.1", port)));
            if let Ok(reservations) = sockets.collect()
                && ports.into_iter().all(|port| TcpListener::bind(("127.0.0.1", port)).is_ok())
            {
                return Self { base_port, _reservations: reservations };
            }
        }
    }

    pub fn format_address(&self, offset: u16) -> String {
        format!("127.0.0.1:{}", self.base_port + offset)
    }
}
