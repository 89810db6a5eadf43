//! The frame of every scenario, and the steps that several share.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use async_trait::async_trait;
use bytes::Bytes;
use futures::future::LocalBoxFuture;
use tiermem_node::NodeService;
use tiermem_proto::{DEFAULT_TENANT, GroupKey, Location, PackId, Tier, api};
use tiermem_storage::pack::format_pack_path;
use tiermem_verify::history::{Commit, CommitOutcome, Snapshot, check_history};
use tiermem_verify::simulation::{Cluster, ClusterOptions, SimulatedClient, run_scenario};
use tiermem_verify::workload::{Store, Workload, WorkloadOptions};
use tokio::task::JoinHandle;
use tracing_subscriber::EnvFilter;

use crate::breakpoint::Breakpoints;

pub const DATA_SHARD: u32 = 1;
pub const GROUP_COUNT: usize = 64;
pub const VALUE_BYTES: usize = 500;
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// More payloads than one entry relocates, so that a migration stages and releases them.
const FILLER_COUNT: usize = 1100;
/// Sorts after the names that the history covers.
const FILLER_PREFIX: &str = "value-";

type BoxedScript<'a> = Box<dyn FnOnce(Rc<Scenario>) -> LocalBoxFuture<'a, Result<()>> + 'a>;

/// A cluster with one data shard, and the history of its clients.
pub struct Scenario {
    pub cluster: Arc<Cluster>,
    pub workload: Arc<Workload>,
    pub client: Arc<SimulatedClient>,
    pub breakpoints: Breakpoints,
    tasks: RefCell<Vec<JoinHandle<()>>>,
}

/// Runs `script` on five nodes, once on each commit path.
pub fn run_script(script: impl AsyncFnMut(&Scenario) -> Result<()>) -> Result<()> {
    run_script_with_options(ClusterOptions::new(0), script)
}

/// Returns `options` with inline commits and without. A fault right after a commit hits the replicas
/// of its payloads in the first case, and their holders in the second.
pub fn list_commit_paths(options: ClusterOptions) -> [ClusterOptions; 2] {
    [options.clone(), options.without_inline_commits()]
}

/// Runs `script` once on each commit path. The first error is returned, so a test that expects an
/// error calls [`run_script_once`] for each path.
pub fn run_script_with_options(
    options: ClusterOptions,
    mut script: impl AsyncFnMut(&Scenario) -> Result<()>,
) -> Result<()> {
    list_commit_paths(options).into_iter().try_for_each(|path| run_script_once(path, &mut script))
}

/// Runs `script` on five nodes without inline commits, because it aims at the holders during a commit.
pub fn run_payloads_first_script(script: impl AsyncFnOnce(&Scenario) -> Result<()>) -> Result<()> {
    run_script_once(ClusterOptions::new(0).without_inline_commits(), script)
}

/// Runs `script`, then ends all faults and checks the redundancy, a new commit, the history and the archive.
pub fn run_script_once(
    options: ClusterOptions,
    script: impl AsyncFnOnce(&Scenario) -> Result<()>,
) -> Result<()> {
    run_boxed_script(options, Box::new(|scenario| Box::pin(async move { script(&scenario).await })))
}

/// It is not generic, because each of the hundreds of scripts would compile the checks again.
fn run_boxed_script(mut options: ClusterOptions, script: BoxedScript<'_>) -> Result<()> {
    let subscriber = tracing_subscriber::fmt().with_env_filter(EnvFilter::from_default_env());
    let _ = subscriber.without_time().with_test_writer().try_init();
    if let Ok(offset) = std::env::var("TIERMEM_SEED_OFFSET") {
        options.seed += offset.parse::<u64>().context("TIERMEM_SEED_OFFSET is not a number")?;
    }
    println!("nvme.max_inline_commit_size={}", options.config.nvme.max_inline_commit_size);
    run_scenario(options, async |cluster| {
        let scenario = Rc::new(Scenario {
            workload: Arc::new(Workload::new(WorkloadOptions {
                prefix: "scenario".into(),
                group_count: GROUP_COUNT,
                small_bytes: VALUE_BYTES,
                large_bytes: VALUE_BYTES,
                max_pause: Duration::from_millis(100),
            })),
            client: Arc::new(SimulatedClient::new(cluster.clone())),
            breakpoints: Breakpoints::install(cluster.clone()),
            cluster,
            tasks: RefCell::default(),
        });
        scenario.wait_for_preferred_leader().await?;
        script(scenario.clone()).await?;
        scenario.wait_until_healthy().await?;
        scenario.cluster.wait_until_rejoined(Duration::from_secs(60)).await?;
        scenario.write_turn(GROUP_COUNT - 1).await?;
        scenario.workload.stop();
        scenario.join_tasks().await?;
        scenario.workload.read_all_groups(&*scenario.client).await?;
        check_history(&scenario.workload.recorder.take_events())?;
        scenario.cluster.audit_replicas()?;
        scenario.wait_for_no_leaked_objects().await
    })
}

pub async fn sleep_seconds(seconds: u64) {
    tokio::time::sleep(Duration::from_secs(seconds)).await;
}

/// Polls `condition` for up to `timeout_seconds` of simulated time.
pub async fn wait_until(
    description: &str,
    timeout_seconds: u64,
    mut condition: impl AsyncFnMut() -> bool,
) -> Result<()> {
    let poll = async {
        while !condition().await {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    };
    let result = tokio::time::timeout(Duration::from_secs(timeout_seconds), poll).await;
    result.with_context(|| format!("expected within {timeout_seconds} s that {description}"))
}

impl Scenario {
    /// Ends all faults, and waits for full redundancy without any operator command.
    pub async fn wait_until_healthy(&self) -> Result<()> {
        self.cluster.heal();
        self.cluster.wait_until_healthy(Duration::from_secs(60)).await
    }

    /// Afterwards, only a fault changes the leader of the data shard.
    pub async fn wait_for_preferred_leader(&self) -> Result<()> {
        let is_preferred = async || {
            let service = self.find_leader().and_then(|leader| self.get_service(leader));
            let routing = service.and_then(|service| Ok(service.get_routing()?));
            routing.is_ok_and(|routing| {
                routing.shards[0].leader_id == routing.shards[0].replica_ids[0]
            })
        };
        wait_until("the preferred node leads", 10, is_preferred).await
    }

    pub fn find_leader(&self) -> Result<usize> {
        self.cluster.find_leader(DATA_SHARD).context("the data shard has no leader")
    }

    /// The founders other than the leader of the data shard.
    pub fn list_followers(&self) -> Result<Vec<usize>> {
        let leader = self.find_leader()?;
        Ok((0..self.cluster.options.node_count).filter(|index| *index != leader).collect())
    }

    pub fn get_service(&self, machine: usize) -> Result<Arc<NodeService>> {
        let service = self.cluster.get_machine(machine).get_service();
        service.with_context(|| format!("machine {machine} is not running"))
    }

    /// The status of the replica of `shard_id` on a running `machine`.
    pub fn get_replica_status(&self, machine: usize, shard_id: u32) -> Option<api::ReplicaStatus> {
        let replicas = self.get_service(machine).ok()?.get_node_status().replicas;
        replicas.into_iter().find(|replica| replica.shard_id == shard_id)
    }

    /// Pauses `machine` like a virtual machine, whose wall clock and monotonic clock both stop.
    pub async fn pause_virtual_machine(&self, machine: usize, seconds: u64) {
        let (machine, skew_us) = (self.cluster.get_machine(machine), seconds as i64 * -1_000_000);
        machine.set_paused(true);
        sleep_seconds(seconds).await;
        machine.set_clock_skew(skew_us);
        machine.set_monotonic_skew(skew_us);
        machine.set_paused(false);
    }

    /// The conditions that the running nodes report.
    pub fn list_conditions(&self) -> Vec<api::HealthCondition> {
        self.cluster.collect_statuses().into_iter().flat_map(|status| status.conditions).collect()
    }

    pub async fn wait_for_condition(&self, code: &str) -> Result<api::HealthCondition> {
        let find_condition = || self.list_conditions().into_iter().find(|c| c.code == code);
        let description = format!("a node reports {code}");
        wait_until(&description, 120, async || find_condition().is_some()).await?;
        find_condition().context(description)
    }

    pub async fn wait_for_no_conditions(&self) -> Result<()> {
        let is_clear = async || self.list_conditions().is_empty();
        let result = wait_until("no node reports a condition", 120, is_clear).await;
        result.with_context(|| format!("conditions={:?}", self.list_conditions()))
    }

    pub fn connect_directly(&self, machine: usize) -> Result<DirectClient> {
        Ok(DirectClient(self.get_service(machine)?))
    }

    /// Builds a commit that overwrites objects with new bytes of the given sizes.
    pub fn build_puts(&self, sizes: &[(u8, usize)]) -> Commit {
        let puts = sizes.iter().map(|(name, size)| (*name, self.workload.allocate_write(*size)));
        Commit { puts: BTreeMap::from_iter(puts), ..Commit::default() }
    }

    pub fn build_append(&self) -> Commit {
        Commit { records: vec![self.workload.allocate_write(VALUE_BYTES)], ..Commit::default() }
    }

    /// Builds a commit that overwrites two objects and appends a record.
    pub fn build_turn(&self) -> Commit {
        let puts = self.build_puts(&[(0, VALUE_BYTES), (1, VALUE_BYTES)]).puts;
        Commit { puts, ..self.build_append() }
    }

    /// Fails unless `commit` is applied, and returns the new version.
    pub async fn commit(&self, group: usize, commit: Commit) -> Result<u64> {
        let outcome = self.workload.commit(&*self.client, group, commit);
        match tokio::time::timeout(Duration::from_secs(30), outcome).await {
            Ok(CommitOutcome::Applied { version, .. }) => Ok(version),
            outcome => anyhow::bail!("a commit to group {group} had the outcome {outcome:?}"),
        }
    }

    pub async fn write_turn(&self, group: usize) -> Result<()> {
        self.commit(group, self.build_turn()).await.map(drop)
    }

    /// Writes ten turns to four groups, so that every founder is likely to hold copies.
    pub async fn write_turns(&self) -> Result<()> {
        for index in 0..10 {
            self.write_turn(index % 4).await?;
        }
        Ok(())
    }

    pub async fn delete_group(&self, group: usize) -> Result<()> {
        self.commit(group, Commit { deletes_group: true, ..Commit::default() }).await.map(drop)
    }

    /// Reads a whole group without a touch.
    pub async fn read(&self, group: usize) -> Result<Snapshot> {
        Ok(self.workload.read(&*self.client, group, None, false).await?)
    }

    /// Reads a whole group, which promotes it.
    pub async fn touch(&self, group: usize) -> Result<Snapshot> {
        Ok(self.workload.read(&*self.client, group, None, true).await?)
    }

    pub async fn move_group(&self, group: usize, tier: Tier) -> Result<()> {
        Ok(self.workload.move_group(&*self.client, group, tier).await?)
    }

    pub async fn stat_group(&self, group: usize) -> Result<api::StatResponse> {
        let (namespace, group) = self.workload.name_group(group);
        let request = api::StatRequest { namespace, group };
        Ok(self.get_service(self.find_leader()?)?.stat(DEFAULT_TENANT, &request).await?)
    }

    /// Runs a client concurrently with the script.
    pub fn spawn_client<F: Future<Output = ()> + Send + 'static>(
        &self,
        run_client: impl FnOnce(Arc<Workload>, SimulatedClient) -> F,
    ) {
        let future = run_client(self.workload.clone(), SimulatedClient::new(self.cluster.clone()));
        self.tasks.borrow_mut().push(tokio::spawn(future));
    }

    /// Starts a commit that is retried until its outcome is known.
    pub fn spawn_commit(&self, group: usize, commit: Commit) {
        self.spawn_client(|workload, client| async move {
            let outcome = workload.commit(&client, group, commit).await;
            assert!(matches!(outcome, CommitOutcome::Applied { .. }), "outcome: {outcome:?}");
        });
    }

    /// Starts a move, which may fail.
    pub fn spawn_move(&self, group: usize, tier: Tier) {
        self.spawn_client(|workload, client| async move {
            let _ = workload.move_group(&client, group, tier).await;
        });
    }

    /// Starts random commits and reads, which continue until the end of the scenario.
    pub fn spawn_load(&self) {
        let seed = self.cluster.draw_seed();
        self.spawn_client(
            |workload, client| async move { workload.run_client(&client, seed).await },
        );
    }

    pub async fn join_tasks(&self) -> Result<()> {
        for task in self.tasks.take() {
            task.await?;
        }
        Ok(())
    }

    /// The copies of all live payloads of `group`. An inline payload has none until its write-back.
    pub fn list_locations(&self, group: usize) -> Vec<Location> {
        let (namespace, name) = self.workload.name_group(group);
        let key = GroupKey::new(DEFAULT_TENANT, &namespace, &name);
        let payloads = self.cluster.list_live_payloads().into_iter();
        payloads.filter(|(owner, _)| *owner == key).flat_map(|(_, p)| p.locations).collect()
    }

    /// The machines with a copy of a payload of `group`.
    pub fn list_holders(&self, group: usize) -> BTreeSet<usize> {
        let locations = self.list_locations(group);
        let holders = locations.iter().filter_map(Location::holder);
        holders.filter_map(|node| Some(self.cluster.find_machine(node)?.index)).collect()
    }

    /// The paths of all objects in the archive, except those of backups.
    pub fn list_stored_packs(&self) -> BTreeSet<String> {
        let objects = self.cluster.archive.list_objects();
        let paths = objects.iter().map(|object| object.location.to_string());
        paths.filter(|path| !path.contains("/backups/")).collect()
    }

    /// The paths of the packs with a live payload.
    pub fn list_referenced_packs(&self) -> BTreeSet<String> {
        let payloads = self.cluster.list_live_payloads();
        let locations = payloads.iter().flat_map(|(_, payload)| &payload.locations);
        let format_path = |pack: PackId| format_pack_path(self.cluster.get_cluster_id(), pack);
        locations.filter_map(Location::pack).map(|pack| format_path(pack).to_string()).collect()
    }

    pub async fn wait_for_pack_collection(&self, timeout_seconds: u64) -> Result<()> {
        let is_collected = async || self.list_stored_packs() == self.list_referenced_packs();
        let result =
            wait_until("the archive has only referenced packs", timeout_seconds, is_collected)
                .await;
        result.with_context(|| {
            let (stored, referenced) = (self.list_stored_packs(), self.list_referenced_packs());
            format!("stored={stored:?}, referenced={referenced:?}")
        })
    }

    async fn wait_for_no_leaked_objects(&self) -> Result<()> {
        let mut leaked = Ok(Vec::new());
        let is_clean = async || {
            leaked = self.cluster.list_leaked_objects().await;
            if leaked.as_ref().is_ok_and(|objects| !objects.is_empty()) {
                self.shorten_loss_hold().await;
            }
            leaked.as_ref().is_ok_and(Vec::is_empty)
        };
        let result = wait_until("the archive has no leaked object", 90, is_clean).await;
        result.with_context(|| format!("leaked={leaked:?}"))
    }

    /// Lowers `backup.retention` if an accepted loss holds the deletions in the archive, because a scenario
    /// cannot last for the default retention. The caller retries after an error.
    async fn shorten_loss_hold(&self) {
        let Some(service) = self.cluster.get_control_service() else { return };
        let hold = service.get_map().map(|map| map.extension.loss_hold).unwrap_or_default();
        if hold.replaced_term_sum > hold.released_term_sum
            && service.get_effective_config().backup.retention > Duration::from_secs(10)
        {
            let values = [("backup.retention".into(), "10s".into())].into();
            let request = api::UpdatePolicyRequest { values, ..Default::default() };
            let _ = service.update_policy(&request).await;
        }
    }

    /// Creates `group` with many small objects that the history does not cover.
    pub async fn write_fillers(&self, group: usize) -> Result<()> {
        let (namespace, group) = self.workload.name_group(group);
        let puts = list_fillers().map(|(name, data)| api::Put { name, data, ..Default::default() });
        let request =
            api::CommitRequest { namespace, group, puts: puts.collect(), ..Default::default() };
        self.client.commit(request).await?;
        Ok(())
    }

    /// Checks the objects that [`Scenario::write_fillers`] wrote.
    pub async fn check_fillers(&self, group: usize) -> Result<()> {
        let (namespace, group) = self.workload.name_group(group);
        let range = Some(api::NameRange { prefix: FILLER_PREFIX.into(), ..Default::default() });
        let ranges = vec![api::RangeRead { range, limit: 10_000, ..Default::default() }];
        let request =
            api::ReadRequest { namespace, group, ranges, no_touch: true, ..Default::default() };
        let objects = self.client.read(request).await?.ranges.remove(0).objects;
        let objects = objects.into_iter().map(|object| (object.name, object.data));
        ensure!(objects.eq(list_fillers()), "the filler objects have changed");
        Ok(())
    }
}

fn list_fillers() -> impl Iterator<Item = (String, Bytes)> {
    (0..FILLER_COUNT).map(|index| (format!("{FILLER_PREFIX}{index:04}"), index.to_string().into()))
}

/// Calls one node once, without a network, a timeout or a retry.
pub struct DirectClient(Arc<NodeService>);

#[async_trait]
impl Store for DirectClient {
    async fn commit(
        &self,
        request: api::CommitRequest,
    ) -> tiermem_proto::Result<api::CommitResponse> {
        self.0.commit(DEFAULT_TENANT, &request).await
    }

    async fn read(&self, request: api::ReadRequest) -> tiermem_proto::Result<api::ReadResponse> {
        self.0.read(DEFAULT_TENANT, &request).await
    }

    async fn search(
        &self,
        request: api::SearchRequest,
    ) -> tiermem_proto::Result<api::SearchResponse> {
        self.0.search(DEFAULT_TENANT, &request).await
    }

    async fn move_group(&self, request: api::MoveRequest) -> tiermem_proto::Result<()> {
        self.0.move_group(DEFAULT_TENANT, &request).await.map(drop)
    }
}
