//! The simulated machines, and what an operator or a fault can do to them.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Once, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use bytesize::ByteSize;
use futures::FutureExt;
use object_store::ObjectStoreExt;
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tiermem_config::Config;
use tiermem_control::NodeInfo;
use tiermem_member::{Environment, NodeOptions};
use tiermem_node::NodeService;
use tiermem_proto::codec::version::{ClusterVersion, get_supported_versions};
use tiermem_proto::redundancy::count_required_repairs;
use tiermem_proto::{BootId, Location, NodeId, api};
use tiermem_storage::pack::{ArchiveServices, format_pack_path};
use tiermem_storage::{StorageError, Tasks};
use tokio::time::Instant;

use super::auditor::Auditor;
use super::machine::{Boot, START_TIME_US};
use super::network::SimulatedNetwork;
use super::{DiskImage, Machine, NetworkFaults, SimulatedArchive};

const POLL_INTERVAL: Duration = Duration::from_millis(100);

thread_local! {
    /// Tokio catches the panic of a task, so a hook keeps it for the scenario on this thread.
    static PANIC: RefCell<Option<String>> = const { RefCell::new(None) };
}

pub(super) fn observe_panics() {
    static INSTALL: Once = Once::new();
    INSTALL.call_once(|| {
        let default_hook = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            PANIC.set(PANIC.take().or_else(|| Some(panic.to_string())));
            default_hook(panic);
        }));
    });
    PANIC.set(None);
}

/// The shape of a simulated cluster.
#[derive(Clone, Debug)]
pub struct ClusterOptions {
    /// Determines everything that is random.
    pub seed: u64,
    /// The number of founders.
    pub node_count: usize,
    /// Machine `index` is in the zone `zone-{index % zone_count}`. With 0, no machine has a zone.
    pub zone_count: usize,
    /// A message between two zones takes this much longer, times the difference of their indexes.
    pub zone_delay: Duration,
    /// The number of data shards.
    pub shard_count: u32,
    /// The number of archive services.
    pub archive_service_count: usize,
    /// The configuration of every node.
    pub config: Config,
    /// Replaces `config` on the first machines.
    pub initial_configs: Vec<Config>,
    /// The errors with which the wall clocks of the first machines start.
    pub initial_clock_skews_us: Vec<i64>,
    /// The cluster version until `upgrade finalize`.
    pub initial_version: ClusterVersion,
}

impl ClusterOptions {
    /// Five nodes and one shard, with small tiers, short logs and quick failure detection.
    pub fn new(seed: u64) -> Self {
        let mut config = Config::default();
        config.nvme.capacity = ByteSize::mib(16);
        config.nvme.scrub_interval = Duration::from_secs(20);
        config.cluster.failure_timeout = Duration::from_secs(4);
        config.erasure.restart_hold = Duration::from_secs(5);
        config.cluster.log_retention = ByteSize::kib(8);
        // Scripts fill tiers and links with constant bytes.
        config.compression.enabled = false;
        Self {
            seed,
            node_count: 5,
            zone_count: 0,
            zone_delay: Duration::ZERO,
            shard_count: 1,
            archive_service_count: 1,
            initial_configs: Vec::new(),
            config,
            initial_clock_skews_us: Vec::new(),
            initial_version: get_supported_versions().max,
        }
    }

    /// Enables compression, as the default configuration does.
    pub fn with_compression(mut self) -> Self {
        self.config.compression.enabled = true;
        self
    }

    /// Makes each commit write its payloads to the holders first, for a script that aims at that step.
    pub fn without_inline_commits(mut self) -> Self {
        self.config.nvme.max_inline_commit_size = ByteSize(0);
        self
    }
}

/// A simulated cluster. Machines are named by their index.
pub struct Cluster {
    /// Its shape.
    pub options: ClusterOptions,
    /// The shared archive.
    pub archive: SimulatedArchive,
    /// A further archive service for the boots from now on. The audit does not see its packs.
    pub appended_archive: Mutex<Option<Arc<dyn object_store::ObjectStore>>>,
    /// The faults of the network.
    pub network: Mutex<NetworkFaults>,
    /// The source of all randomness.
    pub random: Mutex<SmallRng>,
    pub(super) auditor: Mutex<Auditor>,
    /// The machines whose configuration is not `options.config`.
    configs: Mutex<BTreeMap<usize, Config>>,
    /// The cluster of which this one is a copy.
    pub(super) source: Option<(std::sync::Weak<Cluster>, super::CopyKind)>,
    pub(super) address_overrides: Mutex<super::copies::AddressOverrides>,
    pub(super) machines: Mutex<Vec<Arc<Machine>>>,
    pub(super) start_time: OnceLock<Instant>,
    /// The time since which all nodes have applied the version that [`Self::run_upgrade`] activates.
    pub(super) upgrade_time: OnceLock<Instant>,
    /// Notified shortly before the nemesis injects a fault.
    pub(super) fault_signal: tokio::sync::Notify,
    pub(super) coverage: Mutex<super::Coverage>,
    /// The end of the latest [`Self::fail_segment_reads`].
    pub(super) read_error_end: Mutex<Option<Instant>>,
    failure: OnceLock<String>,
}

impl Cluster {
    pub(super) fn new(options: ClusterOptions) -> Arc<Self> {
        let mut random = SmallRng::seed_from_u64(options.seed);
        Arc::new(Self {
            archive: SimulatedArchive::with_service_count(
                options.archive_service_count,
                random.random(),
            ),
            appended_archive: Mutex::default(),
            network: Mutex::default(),
            random: Mutex::new(random),
            auditor: Mutex::default(),
            configs: Mutex::new(options.initial_configs.iter().cloned().enumerate().collect()),
            options,
            source: None,
            address_overrides: Mutex::default(),
            machines: Mutex::default(),
            start_time: OnceLock::new(),
            upgrade_time: OnceLock::new(),
            fault_signal: Default::default(),
            coverage: Mutex::default(),
            read_error_end: Mutex::default(),
            failure: OnceLock::new(),
        })
    }

    pub(super) async fn start(self: &Arc<Self>) -> Result<()> {
        let names: Vec<String> =
            (0..self.options.node_count).map(|_| self.add_machine().name()).collect();
        tokio::time::sleep(Duration::from_millis(10)).await;
        let service = self.get_machine(0).get_service().context("the first node is not running")?;
        service.init(&names, self.options.shard_count).await?;
        self.wait_until_healthy(Duration::from_secs(10)).await
    }

    pub(super) fn shut_down(&self) {
        for boot in self.list_machines().iter().filter_map(|machine| machine.boot.lock().take()) {
            boot.tasks.stop();
        }
    }

    /// Ends the scenario with an error. The first one is kept.
    pub fn fail(&self, message: String) {
        let _ = self.failure.set(format!("at {:?}: {message}", self.get_elapsed_time()));
    }

    pub(super) fn get_failure(&self) -> Option<String> {
        PANIC.with_borrow(Clone::clone).or_else(|| self.failure.get().cloned())
    }

    pub(super) async fn wait_for_failure(&self) -> String {
        loop {
            if let Some(failure) = self.get_failure() {
                return failure;
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// The simulated time since the start.
    pub fn get_elapsed_time(&self) -> Duration {
        self.start_time.get_or_init(Instant::now).elapsed()
    }

    /// The time of a correct wall clock.
    pub fn get_unix_time_us(&self) -> u64 {
        START_TIME_US + self.get_elapsed_time().as_micros() as u64
    }

    /// The ID that `init` gave the cluster: the lowest founding boot ID.
    pub fn get_cluster_id(&self) -> BootId {
        let founders = self.list_machines().into_iter().take(self.options.node_count);
        founders.map(|machine| machine.boot_ids.lock()[0]).min().unwrap_or_default()
    }

    /// Draws a seed.
    pub fn draw_seed(&self) -> u64 {
        self.random.lock().random()
    }

    /// All machines, destroyed ones included.
    pub fn list_machines(&self) -> Vec<Arc<Machine>> {
        self.machines.lock().clone()
    }

    /// The machine with `index`.
    pub fn get_machine(&self, index: usize) -> Arc<Machine> {
        self.machines.lock()[index].clone()
    }

    /// The machine of `node`, if a running node knows it.
    pub fn find_machine(&self, node: NodeId) -> Option<Arc<Machine>> {
        let machines = self.list_machines();
        if node.0 as usize <= self.options.node_count {
            return Some(machines[node.0 as usize - 1].clone());
        }
        let maps = machines.iter().filter_map(|machine| machine.get_service()?.get_map().ok());
        let name = { maps }.find_map(|map| Some(map.nodes.get(&node)?.info.name.clone()))?;
        machines.into_iter().find(|machine| machine.name() == name)
    }

    /// Starts a new machine, which joins the cluster if there is one.
    pub fn add_machine(self: &Arc<Self>) -> Arc<Machine> {
        let (seed, start) = (self.draw_seed(), *self.start_time.get_or_init(Instant::now));
        let mut machines = self.machines.lock();
        let machine = Arc::new(Machine::new(machines.len(), DiskImage::create_empty(seed), start));
        if let Some(skew_us) = self.options.initial_clock_skews_us.get(machine.index) {
            machine.set_clock_skew(*skew_us);
        }
        machines.push(machine.clone());
        drop(machines);
        self.power_on(machine.index);
        machine
    }

    /// Replaces the configuration file that a machine reads at its next start.
    pub fn set_config(&self, index: usize, config: Config) {
        self.configs.lock().insert(index, config);
    }

    /// Starts the node of a machine that is off and not destroyed.
    pub fn power_on(self: &Arc<Self>, index: usize) {
        let machine = self.get_machine(index);
        if machine.get_boot().is_some() || machine.is_destroyed() {
            return;
        }
        tracing::info!(index, "power on");
        let boot = Arc::new(Boot {
            id: BootId(self.random.lock().random()),
            tasks: Tasks::default(),
            service: OnceLock::new(),
            is_powered: AtomicBool::new(true),
        });
        *machine.boot.lock() = Some(boot.clone());
        machine.boot_ids.lock().push(boot.id);
        let (name, storage) = (machine.name(), machine.get_storage());
        if let Some(end_time) = *self.read_error_end.lock() {
            storage.disk.fail_reads_until(end_time);
        }
        let options = NodeOptions {
            info: NodeInfo {
                endpoint: self.format_address(index),
                peer_address: self.format_address(index),
                name,
                zone: (index.checked_rem(self.options.zone_count))
                    .map_or_else(String::new, |zone_index| format!("zone-{zone_index}")),
            },
            boot: boot.id,
            stored_addresses: self.list_stored_addresses(),
            seed_addresses: self.list_seed_addresses(),
            memory_budget_bytes: None,
            config: self.configs.lock().get(&index).unwrap_or(&self.options.config).clone(),
        };
        let (cluster, weak_boot) = (Arc::downgrade(self), Arc::downgrade(&boot));
        let mut services = self.archive.connect_services(index);
        services
            .extend(self.appended_archive.lock().clone().map(|store| ("appended".into(), store)));
        let archive_service_count = if services.len() > 1 { services.len() } else { 0 };
        let environment = Environment {
            clock: machine.clock.clone(),
            network: Arc::new(SimulatedNetwork { cluster, boot: weak_boot, index }),
            disk: storage.disk,
            index: storage.index,
            log: storage.log,
            archive: ArchiveServices::new(services),
            directory_identity: machine.get_directory_identity(
                self.address_overrides.lock().moved_from.get(&index).cloned(),
            ),
            archive_service_count,
            max_initial_version: self.options.initial_version,
            quarantine_path: None,
            has_earlier_files: false,
            event_loop_count: std::num::NonZero::<usize>::MIN
                .saturating_add(usize::from(boot.id.0[0] % 4)),
            tasks: boot.tasks.clone(),
        };
        let cluster = self.clone();
        tokio::spawn(async move {
            match boot.tasks.bind(NodeService::start(options, environment)).await {
                Some(Ok(service)) => drop(boot.service.set(service)),
                Some(Err(error)) => boot.tasks.fail(error),
                None => {}
            }
            match boot.tasks.wait_until_stopped().await {
                _ if !boot.is_powered.load(Ordering::Relaxed) => {}
                Some(StorageError::Fatal(message) | StorageError::Unreadable(message))
                    if message.contains("injected") =>
                {
                    cluster.power_off(index)
                }
                Some(StorageError::Corrupt(message)) if message.contains("injected") => {
                    cluster.wipe_metadata(index);
                    cluster.power_on(index);
                }
                Some(error) => cluster.fail(format!("machine {index} stopped: {error}")),
                None => {}
            }
        });
    }

    /// Cuts the power: unsynced writes are lost or torn.
    pub fn power_off(&self, index: usize) {
        let machine = self.get_machine(index);
        self.auditor.lock().attachments.observe_machine(&machine);
        let Some(boot) = machine.boot.lock().take() else { return };
        tracing::info!(index, "power off");
        self.audit_step();
        boot.is_powered.store(false, Ordering::Relaxed);
        boot.tasks.stop();
        *machine.storage.lock() = self.capture_image(index);
        self.auditor.lock().invalidate();
    }

    /// Copies what the disk of a machine durably holds.
    pub fn capture_image(&self, index: usize) -> DiskImage {
        self.get_machine(index).get_storage().copy_durable_state(self.draw_seed())
    }

    /// Cuts the power, and replaces the disk with an older image.
    pub fn restore_image(&self, index: usize, image: &DiskImage) {
        tracing::info!(index, "replacing the disk");
        self.power_off(index);
        let machine = self.get_machine(index);
        machine.directory_id.fetch_add(1, Ordering::Relaxed);
        self.auditor.lock().excuse_boots(&machine.boot_ids.lock());
        *machine.storage.lock() = image.copy_durable_state(self.draw_seed());
    }

    /// Cuts the power, and empties the disk.
    pub fn wipe(&self, index: usize) {
        self.restore_image(index, &DiskImage::create_empty(0));
    }

    /// Cuts the power, and discards the index and the log, as a node does that finds them corrupt.
    pub fn wipe_metadata(&self, index: usize) {
        tracing::info!(index, "discarding the metadata");
        self.power_off(index);
        let machine = self.get_machine(index);
        let disk = machine.get_storage().disk;
        *machine.storage.lock() = DiskImage { disk, ..DiskImage::create_empty(self.draw_seed()) };
    }

    /// Removes a machine and its disk for good.
    pub fn destroy(&self, index: usize) {
        self.wipe(index);
        self.get_machine(index).is_destroyed.store(true, Ordering::Relaxed);
    }

    /// Inverts one stored bit of the local copy at `location`.
    pub fn flip_bit(&self, index: usize, location: Location) {
        tracing::info!(index, ?location, "flipping a bit");
        self.auditor.lock().excuse_file(location.file);
        self.get_machine(index).get_storage().disk.flip_bit(location);
    }

    /// Inverts one stored bit of the archive copy at `location`.
    pub fn flip_pack_bit(&self, location: Location) -> Result<()> {
        let pack = location.pack().context("the location is not in the archive")?;
        let path = format_pack_path(self.get_cluster_id(), pack);
        let objects = self.archive.find_objects(&path);
        self.auditor.lock().excuse_file(location.file);
        let rewrite = async {
            let mut data = objects.get(&path).await?.bytes().await?.to_vec();
            data[location.offset as usize] ^= 1;
            objects.put(&path, data.into()).await
        };
        rewrite.now_or_never().context("the archive in memory never waits")??;
        Ok(())
    }

    /// Lets the audit pass when faults have destroyed every copy of a payload.
    pub fn accept_payload_loss(&self) {
        self.auditor.lock().is_loss_accepted = true;
    }

    /// Lets the audit pass when a loss at cluster version 4 drops entries that have been applied so far.
    pub fn accept_entry_loss(&self) {
        self.auditor.lock().forget_positions();
    }

    /// Lets the audit check each copy only once, which makes a large data set affordable.
    pub fn skip_deletion_audits(&self) {
        self.auditor.lock().ignores_deletions = true;
    }

    /// Loses all messages between `side` and the other machines, in both directions.
    pub fn partition(&self, side: &[usize]) {
        let others = (0..self.list_machines().len()).filter(|index| !side.contains(index));
        let pairs = others
            .flat_map(|other| side.iter().flat_map(move |own| [(*own, other), (other, *own)]));
        self.network.lock().cuts = pairs.collect();
    }

    /// Ends all faults that can end, and starts all machines that still exist.
    pub fn heal(self: &Arc<Self>) {
        *self.network.lock() = NetworkFaults::default();
        for service in self.archive.list_services() {
            service.set_faults(Default::default());
            service.set_stall(Default::default());
        }
        for machine in self.list_machines() {
            machine.set_paused(false);
            machine.set_clock_skew(0);
            machine.get_storage().set_full(false);
            machine.get_storage().set_added_latency(Duration::ZERO);
            machine.get_storage().disk.cancel_sync_failure();
            self.power_on(machine.index);
        }
    }

    /// The status of each running node.
    pub fn collect_statuses(&self) -> Vec<api::NodeStatus> {
        let services = self.list_machines().into_iter().filter_map(|machine| machine.get_service());
        services.map(|service| service.get_node_status()).collect()
    }

    fn find_leader_status(&self, shard_id: u32) -> Option<(NodeId, api::ReplicaStatus)> {
        let replicas = self.collect_statuses().into_iter().flat_map(|node| {
            node.replicas.into_iter().map(move |replica| (NodeId(node.node_id), replica))
        });
        replicas
            .filter(|(node, replica)| replica.shard_id == shard_id && replica.leader_id == node.0)
            .max_by_key(|(_, replica)| replica.term)
    }

    /// The index of the machine that leads `shard_id` in the highest term.
    pub fn find_leader(&self, shard_id: u32) -> Option<usize> {
        Some(self.find_machine(self.find_leader_status(shard_id)?.0)?.index)
    }

    /// Whether every group has five active voters and every payload all its copies, each on a member.
    pub fn is_healthy(&self) -> bool {
        self.has_full_redundancy(|leader| leader.pending_repair_count)
    }

    /// As [`Cluster::is_healthy`], but verified copies may wait for space on a former member.
    pub fn is_healthy_with_deferred_moves(&self) -> bool {
        self.has_full_redundancy(count_required_repairs)
    }

    fn has_full_redundancy(&self, count_repairs: fn(&api::ReplicaStatus) -> u64) -> bool {
        let is_shard_healthy = |shard_id| {
            self.find_leader_status(shard_id).is_some_and(|(_, leader)| {
                (leader.active_voter_count, count_repairs(&leader)) == (5, 0)
                    && leader.learner_ids.is_empty()
            })
        };
        self.audit_step();
        let missing_count = self.auditor.lock().count_missing_copies();
        missing_count == 0 && self.list_shard_ids().into_iter().all(is_shard_healthy)
    }

    /// Waits until [`Cluster::is_healthy`] has held for longer than a leader takes to miss a voter.
    pub async fn wait_until_healthy(&self, timeout: Duration) -> Result<()> {
        self.wait_for_health(timeout, Self::is_healthy).await
    }

    /// As [`Cluster::wait_until_healthy`], for [`Cluster::is_healthy_with_deferred_moves`].
    pub async fn wait_until_healthy_with_deferred_moves(&self, timeout: Duration) -> Result<()> {
        self.wait_for_health(timeout, Self::is_healthy_with_deferred_moves).await
    }

    async fn wait_for_health(
        &self,
        timeout: Duration,
        is_healthy: fn(&Self) -> bool,
    ) -> Result<()> {
        let (start, mut healthy_count) = (Instant::now(), 0);
        while healthy_count < 6 {
            if start.elapsed() > timeout {
                let missing_count = self.auditor.lock().count_missing_copies();
                let lines = self.describe_replicas();
                bail!("not healthy after {timeout:?}; {missing_count} copies are missing\n{lines}");
            }
            tokio::time::sleep(POLL_INTERVAL).await;
            healthy_count = if is_healthy(self) { healthy_count + 1 } else { 0 };
        }
        Ok(())
    }

    /// Waits until each node that is not lost has only active replicas, as `tiermem up` does.
    pub async fn wait_until_rejoined(&self, timeout: Duration) -> Result<()> {
        let has_rejoined = |node: &api::NodeStatus| {
            node.state == "lost" || node.replicas.iter().all(|replica| replica.active)
        };
        let start = Instant::now();
        while !self.collect_statuses().iter().all(has_rejoined) {
            if start.elapsed() > timeout {
                bail!("a replica is inactive after {timeout:?}\n{}", self.describe_replicas());
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    fn describe_replicas(&self) -> String {
        let lines = self.collect_statuses().into_iter().flat_map(|node| {
            node.replicas
                .into_iter()
                .map(move |r| format!("{} {}: {r:?}", node.node_id, node.state))
        });
        lines.collect::<Vec<_>>().join("\n")
    }
}
