//! A simulated cluster with several archive services, its groups, and the requests that it sends.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use bytesize::ByteSize;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tiermem_proto::api::commit_request::Imported;
use tiermem_proto::{DEFAULT_TENANT, GroupKey, Location, ShardId, api};
use tiermem_verify::simulation::{
    Cluster, ClusterOptions, Method, RequestCounts, ServiceCapacity, SimulatedClient, Subject,
    run_scenario,
};
use tiermem_verify::workload::Store;
use tokio::time::{Instant, sleep, sleep_until};
use tracing_subscriber::EnvFilter;

pub const GROUP_BYTES: usize = 8 << 10;
/// The groups of one batch, for each shard.
const BATCH_LENGTH_PER_SHARD: usize = 4;
const BATCH_INTERVAL: Duration = Duration::from_secs(5);
/// A group with this idle time is uploaded at once, and keeps one local copy.
pub const WARM_IDLE_TIME: Duration = Duration::from_secs(12 * 3600);
/// One with this idle time keeps none.
pub const COLD_IDLE_TIME: Duration = Duration::from_secs(1000 * 86_400);
/// With 16 services and 51 nodes, a node gets as many requests as with 64 at 180 a second and 300 nodes.
const CAPACITY: ServiceCapacity =
    ServiceCapacity { requests_per_second: 125, bytes_per_second: 1 << 20 };
const START_DURATION: Duration = Duration::from_secs(10);
const READ_INTERVAL: Duration = Duration::from_millis(50);
const POLL_INTERVAL: Duration = Duration::from_millis(500);
const GROUP_NAME: &str = "files";

/// The requests of one phase.
pub struct Traffic {
    pub duration: Duration,
    pub by_service: Vec<RequestCounts>,
    pub total: RequestCounts,
    /// The peer calls that the control leader has received, by their name.
    pub control_calls: BTreeMap<String, u64>,
}

impl Traffic {
    /// The calls to the control leader, except those that every cluster sends without any work.
    pub fn count_control_calls(&self) -> u64 {
        let is_periodic = |name: &str| ["Heartbeat", "Probe", "ReadClocks"].contains(&name);
        self.control_calls.iter().filter(|(name, _)| !is_periodic(name)).map(|(_, n)| n).sum()
    }

    pub fn count_pack_requests(&self, method: Method) -> u64 {
        self.total.count_requests(Subject::Pack, Some(method))
    }
}

/// Each group has its own namespace, and one value that derives from its index.
pub struct Fleet {
    pub cluster: Arc<Cluster>,
    /// A simulated client remembers one leader, so each shard has its own.
    clients: Mutex<BTreeMap<ShardId, Arc<SimulatedClient>>>,
    /// The indexes of the groups that exist.
    pub groups: Mutex<Range<usize>>,
    phase_start_time: Mutex<Instant>,
}

/// The options of a cluster with one shard for each node, and without DRAM or backups.
pub fn create_options(node_count: usize, service_count: usize) -> ClusterOptions {
    let mut options = ClusterOptions::new(0);
    (options.node_count, options.shard_count) = (node_count, node_count as u32);
    options.archive_service_count = service_count;
    let config = &mut options.config;
    config.policy.time_scale = 1.0;
    config.dram.capacity = ByteSize(0);
    config.backup.enabled = false;
    config.nvme.scrub_interval = Duration::from_secs(3600);
    // Warm copies are rebuilt after a sixth of it.
    config.cluster.failure_timeout = Duration::from_secs(90);
    options
}

/// Runs `script` on an idle cluster, then ends all faults and checks every group and every copy.
pub fn run_fleet(
    mut options: ClusterOptions,
    script: impl AsyncFnOnce(&Fleet) -> Result<()>,
) -> Result<()> {
    let subscriber = tracing_subscriber::fmt().with_env_filter(EnvFilter::from_default_env());
    let _ = subscriber.without_time().with_test_writer().try_init();
    if let Ok(offset) = std::env::var("TIERMEM_SEED_OFFSET") {
        options.seed += offset.parse::<u64>().context("TIERMEM_SEED_OFFSET is not a number")?;
    }
    run_scenario(options, async |cluster| {
        cluster.skip_deletion_audits();
        cluster.archive.list_services().for_each(|service| service.set_capacity(CAPACITY));
        let fleet = Fleet::new(cluster, 0..0);
        sleep(START_DURATION).await;
        script(&fleet).await?;
        fleet.cluster.heal();
        fleet.cluster.wait_until_healthy(Duration::from_secs(60)).await?;
        fleet.check_groups().await?;
        fleet.cluster.audit_replicas()
    })
}

fn format_namespace(index: usize) -> String {
    format!("user-{index}")
}

pub fn generate_value(index: usize) -> Bytes {
    format!("<{index:06}>").into_bytes().repeat(GROUP_BYTES / 8).into()
}

impl Fleet {
    pub fn new(cluster: Arc<Cluster>, groups: Range<usize>) -> Self {
        let phase_start_time = Instant::now().into();
        Self { cluster, clients: Mutex::default(), groups: groups.into(), phase_start_time }
    }

    pub fn get_batch_length(&self) -> usize {
        BATCH_LENGTH_PER_SHARD * self.cluster.options.shard_count as usize
    }

    fn get_client(&self, index: usize) -> Result<Arc<SimulatedClient>> {
        let service = self.cluster.get_machine(1).get_service().context("machine 1 is off")?;
        let key = GroupKey::new(DEFAULT_TENANT, &format_namespace(index), GROUP_NAME);
        let shard = service.get_map()?.find_shard(key.as_bytes());
        let create_client = || Arc::new(SimulatedClient::new(self.cluster.clone()));
        Ok(self.clients.lock().entry(shard).or_insert_with(create_client).clone())
    }

    async fn run_for_groups<F: Future<Output = Result<()>>>(
        &self,
        indexes: Range<usize>,
        run: impl Fn(usize) -> F,
    ) -> Result<()> {
        stream::iter(indexes).map(run).buffer_unordered(self.get_batch_length()).try_collect().await
    }

    async fn commit(&self, index: usize, request: api::CommitRequest) -> Result<()> {
        let (namespace, group) = (format_namespace(index), GROUP_NAME.into());
        let request = api::CommitRequest { namespace, group, ..request };
        Ok(self.get_client(index)?.commit(request).await.map(drop)?)
    }

    /// Imports `count` batches, of which each gives most shards one pack to upload.
    pub async fn import_batches(&self, count: usize, idle_time: Duration) -> Result<()> {
        let import_group = |index| {
            let put =
                api::Put { name: "file".into(), data: generate_value(index), ..Default::default() };
            let imported = Some(Imported::IdleTimeUs(idle_time.as_micros() as u64));
            self.commit(
                index,
                api::CommitRequest { puts: vec![put], imported, ..Default::default() },
            )
        };
        let start_time = Instant::now();
        for batch_index in 0..count {
            sleep_until(start_time + BATCH_INTERVAL * batch_index as u32).await;
            let start = self.groups.lock().end;
            let end = start + self.get_batch_length();
            self.groups.lock().end = end;
            self.run_for_groups(start..end, import_group).await?;
        }
        Ok(())
    }

    /// Deletes the `count` oldest groups, and returns their indexes.
    pub async fn delete_groups(&self, count: usize) -> Result<Range<usize>> {
        let request = || api::CommitRequest { delete_group: true, ..Default::default() };
        let start = self.groups.lock().start;
        self.groups.lock().start += count;
        self.run_for_groups(start..start + count, |index| self.commit(index, request())).await?;
        Ok(start..start + count)
    }

    pub async fn check_groups(&self) -> Result<()> {
        let indexes = self.groups.lock().clone();
        self.run_for_groups(indexes, |index| self.read_group(index)).await
    }

    async fn read_group(&self, index: usize) -> Result<()> {
        let range = Some(api::NameRange::default());
        let request = api::ReadRequest {
            namespace: format_namespace(index),
            group: GROUP_NAME.into(),
            ranges: vec![api::RangeRead { range, limit: 2, ..Default::default() }],
            no_touch: true,
            ..Default::default()
        };
        let objects = self.get_client(index)?.read(request).await?.ranges.remove(0).objects;
        let values = objects.into_iter().map(|object| object.data);
        ensure!(values.eq([generate_value(index)]), "group {index} has another value");
        Ok(())
    }

    /// Starts reads at a fixed rate for `duration`, and returns their latencies in ascending order.
    pub async fn read_groups_for(&self, duration: Duration) -> Result<Vec<Duration>> {
        let groups = &self.groups.lock().clone();
        let reads = (0..duration.div_duration_f64(READ_INTERVAL) as usize).map(async |index| {
            sleep(READ_INTERVAL * index as u32).await;
            let start_time = Instant::now();
            self.read_group(groups.start + index % groups.len())
                .await
                .map(|()| start_time.elapsed())
        });
        let mut latencies = futures::future::try_join_all(reads).await?;
        latencies.sort();
        Ok(latencies)
    }

    fn count_groups_with(&self, is_selected: impl Fn(&[Location]) -> bool) -> usize {
        let payloads = self.cluster.list_live_payloads();
        payloads.iter().filter(|(_, payload)| is_selected(&payload.locations)).count()
    }

    /// The number of groups without an archive copy.
    pub fn count_pending_groups(&self) -> usize {
        self.count_groups_with(|copies| copies.iter().all(|copy| copy.pack().is_none()))
    }

    /// The number of groups with a copy on one of the machines with `indexes`.
    pub fn count_groups_on(&self, indexes: &[usize]) -> usize {
        let is_selected = |copy: &Location| {
            copy.holder().is_some_and(|node| indexes.contains(&(node.0 as usize - 1)))
        };
        self.count_groups_with(|copies| copies.iter().any(is_selected))
    }

    pub fn count_packs(&self) -> u64 {
        let objects = self.cluster.archive.list_objects();
        objects.iter().filter(|object| object.location.extension() == Some("pack")).count() as u64
    }

    /// Waits until each group has an archive copy, and returns how long that took.
    pub async fn wait_for_uploads(&self, timeout: Duration) -> Result<Duration> {
        wait_for_zero("groups without an archive copy", timeout, || {
            self.count_pending_groups() as u64
        })
        .await
    }

    pub async fn wait_for_deletions(&self, timeout: Duration) -> Result<Duration> {
        wait_for_zero("packs", timeout, || self.count_packs()).await
    }

    /// Prints and returns the requests since the previous call.
    pub fn take_traffic(&self, phase: &str) -> Traffic {
        let by_service = self.cluster.archive.take_request_counts();
        let total: RequestCounts = by_service.iter().sum();
        let leader = self.cluster.find_leader(ShardId::CONTROL.0);
        let calls = std::mem::take(&mut self.cluster.network.lock().call_counts).into_iter();
        let calls = calls.filter(|((index, _), _)| Some(*index) == leader);
        let control_calls = BTreeMap::from_iter(calls.map(|((_, name), count)| (name, count)));
        println!(
            "{phase} until {:.0?}: {} requests, {} stored packs\n  {total:?}\n  {control_calls:?}",
            self.cluster.get_elapsed_time(),
            total.count_all(),
            self.count_packs()
        );
        let duration =
            std::mem::replace(&mut *self.phase_start_time.lock(), Instant::now()).elapsed();
        Traffic { duration, by_service, total, control_calls }
    }
}

async fn wait_for_zero(name: &str, timeout: Duration, count: impl Fn() -> u64) -> Result<Duration> {
    let start_time = Instant::now();
    while let count @ 1.. = count() {
        ensure!(start_time.elapsed() < timeout, "{count} {name} remain after {timeout:?}");
        sleep(POLL_INTERVAL).await;
    }
    Ok(start_time.elapsed())
}
