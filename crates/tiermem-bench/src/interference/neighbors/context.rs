//! What all loads of the neighbor share: its clients, its groups and its closed loop.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::Result;
use tiermem_client::Client;
use tiermem_config::Config;
use tiermem_launcher::Process;
use tokio::task::JoinSet;

use crate::aging::DAY;
use crate::cluster::{ClientFactory, Cluster};
use crate::failures::FailureLog;
use crate::interference::InterferenceArguments;
use crate::wave::dataset::FileGroup;

/// The clients of the neighbor share this many sets of connections.
const MAX_CONNECTION_SET_COUNT: usize = 32;
/// The idle time of groups that belong in the archive alone.
pub const COLD_IDLE_TIME: Duration = DAY.saturating_mul(365);

pub struct NeighborContext {
    /// For the status, and without the timeout of the measured calls.
    pub admin_client: Client,
    pub client_factory: ClientFactory,
    pub tenant: String,
    pub client_count: usize,
    pub seed: u64,
    /// The length of a measurement of the load without the victim.
    pub solo_duration: Duration,
    /// Empty for an external cluster.
    pub node_pids: Vec<u32>,
    /// For an external cluster, this is the default bandwidth of the bundled archive.
    pub archive_bytes_per_second: u64,
    pub wrong_answers: FailureLog,
    clients: Vec<Client>,
}

/// The results of the calls of a closed loop.
#[derive(Default)]
struct CallCounts {
    completed: AtomicU64,
    failed: AtomicU64,
}

impl NeighborContext {
    pub async fn new(
        arguments: &InterferenceArguments,
        cluster: &Cluster,
        tenant: &str,
        client_count: usize,
        seed: u64,
    ) -> Result<Self> {
        // An admin that selects a tenant cannot use the pipeline, so it is not a typical client.
        let client_factory = cluster.client_factory.create_tenant_factory(tenant).await?;
        let create_client = |_| {
            let client = client_factory.create_client()?;
            Ok(client.with_timeout(arguments.run.timeout))
        };
        let clients = (0..client_count.min(MAX_CONNECTION_SET_COUNT)).map(create_client);
        let nodes = cluster.local.iter().flat_map(|local| local.nodes());
        let config =
            cluster.local.as_ref().map_or_else(Config::default, |local| local.config().clone());
        Ok(Self {
            admin_client: cluster.client.with_tenant(tenant)?,
            client_factory: client_factory.clone(),
            tenant: tenant.to_owned(),
            client_count,
            seed,
            solo_duration: arguments.duration / 3,
            node_pids: nodes.filter_map(Process::pid).collect(),
            archive_bytes_per_second: config.archive.emulator.bandwidth.as_u64(),
            wrong_answers: FailureLog::new("wrong answer to the neighbor"),
            clients: clients.collect::<Result<_>>()?,
        })
    }

    pub fn get_client(&self, client_index: usize) -> &Client {
        &self.clients[client_index % self.clients.len()]
    }

    /// Describes `count` groups, each with files of `sizes`. Their own client is `admin_client`.
    pub fn create_groups(
        &self,
        count: usize,
        sizes: &[usize],
        idle_time: Duration,
    ) -> Vec<Arc<FileGroup>> {
        let create_group = |index| {
            let namespace = format!("files-{index}");
            FileGroup::new(&self.admin_client, self.seed, namespace, sizes.to_vec(), idle_time)
        };
        (0..count).map(create_group).collect()
    }
}

/// Runs each of `clients` as a task from the start of `window`. Returns when all have ended, or at
/// the end of `window`, where it aborts the others.
pub async fn run_clients(
    clients: Vec<impl Future<Output = ()> + Send + 'static>,
    window: Range<Instant>,
) -> Instant {
    tokio::time::sleep_until(window.start.into()).await;
    let tasks: JoinSet<()> = clients.into_iter().collect();
    let result = tokio::time::timeout_at(window.end.into(), tasks.join_all()).await;
    result.map_or(window.end, |_| Instant::now())
}

/// Has `client_count` clients repeat `call`, which takes the index of the client, during `window`.
/// Returns the numbers of completed and of failed calls.
pub async fn run_closed_loop<F: Future<Output = Result<()>> + Send>(
    client_count: usize,
    window: Range<Instant>,
    call: impl Fn(usize) -> F + Clone + Send + 'static,
) -> (f64, f64) {
    let counts = Arc::new(CallCounts::default());
    let run_client = |client_index| {
        let (call, counts) = (call.clone(), counts.clone());
        async move {
            loop {
                let is_completed = call(client_index).await.is_ok();
                if is_completed { &counts.completed } else { &counts.failed }.fetch_add(1, Relaxed);
                // A call that fails without I/O would otherwise never let the task be aborted.
                tokio::task::yield_now().await;
            }
        }
    };
    let clients = (0..client_count).map(run_client).collect();
    run_clients(clients, window).await;
    (counts.completed.load(Relaxed) as f64, counts.failed.load(Relaxed) as f64)
}

/// Returns the length of `window` in seconds.
pub fn count_seconds(window: &Range<Instant>) -> f64 {
    (window.end - window.start).as_secs_f64()
}
