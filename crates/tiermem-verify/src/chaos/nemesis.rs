//! Injects random faults into real processes, within the [`Budget`].
//!
//! The faults come from a shuffled list, so each kind occurs once before any occurs again. They
//! overlap: a fault lasts until the next heal.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::fs::{self, File};
use std::io::Write;
use std::path::PathBuf;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use clap::ValueEnum;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use tiermem_archive::Faults;
use tiermem_client::api::DrainRequest;
use tiermem_client::{Client, ErrorKind};
use tiermem_launcher::get_node_name;

use super::budget::Budget;
use super::files::{TargetFile, copy_directory};
use super::pack_damage::damage_pack;
use super::proxy::Cuts;
use super::split::request_random_split;
use super::testbed::{Testbed, ensure_running};

pub(super) const FILLER_NAMESPACE: &str = "filler";
const FILLER_BYTES: usize = 1 << 20;
const FILL_TIMEOUT: Duration = Duration::from_secs(30);
/// The timeout of the calls that must succeed because the cluster is healthy.
const CALL_TIMEOUT: Duration = Duration::from_secs(30);
/// Joins and drains stop at this many processes.
const MAX_NODE_COUNT: usize = 10;
const HEAL_PROBABILITY: f64 = 0.45;
const RECOVER_PROBABILITY: f64 = 0.1;

/// A kind of fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum)]
pub enum Fault {
    /// SIGKILL to one node.
    KillOne,
    /// SIGKILL to two nodes.
    KillTwo,
    /// SIGKILL to all nodes and the archive service, which then restart.
    KillAll,
    /// SIGSTOP to one node.
    Pause,
    /// One or two nodes are cut off from the others.
    Partition,
    /// One node can only send, or only receive.
    OneWayCut,
    /// Random nodes cannot connect to others, which can connect to them.
    ConnectionCuts,
    /// A node restarts with an empty directory.
    Wipe,
    /// A node restarts with an image of its directory from an earlier boot.
    Rollback,
    /// A node restarts with an image from its latest boot, on the minority side of a partition.
    RollbackWithinBoot,
    /// A node is erased for good, and a new one joins.
    Destroy,
    /// A node joins, and the balancer moves replicas to it.
    Join,
    /// A node joins, and another one is drained. It keeps running.
    Drain,
    /// SIGTERM to one node, which then restarts.
    PlannedRestart,
    /// SIGKILL to the control leader and up to two other control replicas.
    KillControl,
    /// A bit flips in a segment.
    SegmentBitFlip,
    /// A segment loses its end.
    SegmentTruncation,
    /// A bit flips in a Raft log file.
    LogBitFlip,
    /// A Raft log file loses its end.
    LogTruncation,
    /// A bit flips in an index file.
    IndexBitFlip,
    /// An index file loses its end.
    IndexTruncation,
    /// A bit flips in the archive copy of a payload that has an NVMe copy.
    PackBitFlip,
    /// A pack whose payload has an NVMe copy loses its end.
    PackTruncation,
    /// Filler data is written until a commit is refused, and deleted at the next recovery.
    FullNvme,
    /// The archive fails, stalls, cuts responses short, applies writes late, or is full.
    ArchiveErrors,
    /// SIGKILL to the archive service.
    KillArchive,
    /// A shard splits after a random group.
    Split,
}

impl Fault {
    /// Whether the fault uses the process, the files or the fault API of the bundled service.
    pub fn needs_bundled_archive(self) -> bool {
        use Fault::{ArchiveErrors, FullNvme, KillArchive, PackBitFlip, PackTruncation};
        matches!(self, PackBitFlip | PackTruncation | FullNvme | ArchiveErrors | KillArchive)
    }
}

pub(super) struct Nemesis {
    pub testbed: Testbed,
    pub client: Client,
    pub budget: Budget,
    pub has_filler: bool,
    pub fault_counts: BTreeMap<Fault, u64>,
    pub declare_lost_count: u64,
    pub longest_recovery: Duration,
    random: SmallRng,
    enabled: Vec<Fault>,
    upcoming: Vec<Fault>,
    /// The node whose directory was copied for the next [`Fault::Rollback`].
    imaged_node: Option<usize>,
    /// The nodes whose storage engines may panic while they open damaged files.
    damaged_metadata: BTreeSet<String>,
    event_log: File,
}

impl Nemesis {
    pub fn new(testbed: Testbed, enabled: &[Fault], seed: u64) -> Result<Self> {
        let event_log = File::create(testbed.cluster.data_directory().join("logs/faults.log"))?;
        Ok(Self {
            client: testbed.cluster.create_client().with_timeout(CALL_TIMEOUT),
            testbed,
            budget: Budget::default(),
            has_filler: false,
            fault_counts: enabled.iter().map(|fault| (*fault, 0)).collect(),
            declare_lost_count: 0,
            longest_recovery: Duration::ZERO,
            random: SmallRng::seed_from_u64(seed),
            enabled: enabled.to_vec(),
            upcoming: Vec::new(),
            imaged_node: None,
            damaged_metadata: BTreeSet::new(),
            event_log,
        })
    }

    /// Appends to `faults.log`, with a timestamp in the format of the servers.
    pub fn log_event(&self, event: fmt::Arguments<'_>) {
        let time = humantime::format_rfc3339_micros(SystemTime::now());
        // A missing line only hinders diagnosis.
        let _ = (&self.event_log).write_all(format!("{time} {event}\n").as_bytes());
    }

    /// Injects faults for `duration`. Some of them are still in effect when it returns.
    pub async fn run(&mut self, duration: Duration) -> Result<()> {
        let deadline = Instant::now() + duration;
        // Damage that went unnoticed in the previous round would occupy the budget forever.
        for index in self.budget.list_latent_damage() {
            self.log_event(format_args!(
                "wiping {}, which has unread damage",
                get_node_name(index)
            ));
            self.wipe_node(index).await?;
        }
        while Instant::now() < deadline {
            self.sleep(1500).await;
            if self.upcoming.is_empty() {
                self.upcoming.clone_from(&self.enabled);
                self.upcoming.shuffle(&mut self.random);
            }
            let fault = self.upcoming.pop().context("no fault is enabled")?;
            if self.inject(fault).await.with_context(|| format!("during {fault:?}"))? {
                *self.fault_counts.entry(fault).or_default() += 1;
            }
            self.sleep(2000).await;
            self.check_processes()?;
            if self.random.random_bool(RECOVER_PROBABILITY) {
                self.recover().await?;
            } else if self.random.random_bool(HEAL_PROBABILITY) {
                self.log_event(format_args!("heal"));
                self.testbed.heal().await?;
            }
        }
        Ok(())
    }

    /// Fails if a process has exited by itself, or has panicked without damaged metadata.
    pub fn check_processes(&mut self) -> Result<()> {
        self.testbed.cluster.check_alive()?;
        for (name, message) in self.testbed.collect_panics()? {
            // Any panic other than one while the files are opened also ends the process.
            ensure!(self.damaged_metadata.contains(&name), "{name} {message}");
            self.log_event(format_args!("with damaged metadata, {name} {message}"));
        }
        Ok(())
    }

    async fn sleep(&mut self, max_ms: u64) {
        tokio::time::sleep(Duration::from_millis(self.random.random_range(0..=max_ms))).await;
    }

    /// Returns whether the fault took effect.
    async fn inject(&mut self, fault: Fault) -> Result<bool> {
        let mut nodes = self.testbed.list_nodes();
        nodes.shuffle(&mut self.random);
        let names: Vec<_> = nodes.iter().map(|index| get_node_name(*index)).collect();
        self.log_event(format_args!("{fault:?}, with nodes in the order {names:?}"));
        let cluster = &mut self.testbed.cluster;
        match fault {
            Fault::KillOne => cluster.node_mut(nodes[0]).kill(),
            Fault::KillTwo => nodes[..2].iter().for_each(|index| cluster.node_mut(*index).kill()),
            Fault::KillAll => {
                cluster.kill_all();
                for index in nodes {
                    self.sleep(300).await;
                    ensure_running(self.testbed.cluster.node_mut(index)).await?;
                }
                if let Some(archive) = self.testbed.cluster.archive_mut() {
                    ensure_running(archive).await?;
                }
            }
            Fault::Pause => {
                let running = nodes.iter().find(|index| cluster.node(**index).is_running());
                let Some(index) = running else { return Ok(false) };
                cluster.node_mut(*index).pause()?;
            }
            Fault::Partition => {
                let side = &nodes[..self.random.random_range(1..=2)];
                self.testbed.partition(side, self.random.random_bool(0.25));
            }
            Fault::OneWayCut => {
                let (outbound, inbound) = self.testbed.list_crossing_links(&nodes[..1]);
                let data = if self.random.random() { outbound } else { inbound };
                self.testbed.network.set_cuts(Cuts { data, ..Cuts::default() });
            }
            Fault::ConnectionCuts => {
                let links = nodes.iter().flat_map(|i| self.testbed.list_crossing_links(&[*i]).0);
                let connections = links.filter(|_| self.random.random_bool(0.3)).collect();
                self.testbed.network.set_cuts(Cuts { connections, ..Cuts::default() });
            }
            Fault::Wipe => {
                let index = self.claim_machine(&nodes).await?;
                self.wipe_node(index).await?;
            }
            Fault::Rollback => self.roll_back_to_earlier_boot(&nodes).await?,
            Fault::RollbackWithinBoot => self.roll_back_within_boot(&nodes).await?,
            Fault::Destroy => {
                let index = self.claim_machine(&nodes).await?;
                self.imaged_node.take_if(|imaged| *imaged == index);
                self.testbed.replace_node(index).await?;
                // Unlike the clients of the traffic, it makes too few calls to learn of new nodes.
                self.client = self.testbed.cluster.create_client().with_timeout(CALL_TIMEOUT);
            }
            Fault::Join | Fault::Drain if nodes.len() >= MAX_NODE_COUNT => return Ok(false),
            Fault::Join => self.testbed.add_node().await?,
            Fault::Drain => {
                // The new node must have joined, or a destroyed one could leave fewer than five.
                self.recover().await?;
                self.testbed.add_node().await?;
                self.recover().await?;
                let request = DrainRequest { name: get_node_name(nodes[0]) };
                return Ok(self.client.drain(request).await.is_ok());
            }
            Fault::PlannedRestart => {
                ensure_running(cluster.node_mut(nodes[0])).await?;
                cluster.node_mut(nodes[0]).terminate().await;
                cluster.node_mut(nodes[0]).restart().await?;
            }
            Fault::KillControl => return self.kill_control_replicas(&nodes).await,
            Fault::SegmentBitFlip => return self.damage_file(&nodes, "segments", false).await,
            Fault::SegmentTruncation => return self.damage_file(&nodes, "segments", true).await,
            Fault::LogBitFlip => return self.damage_file(&nodes, "log", false).await,
            Fault::LogTruncation => return self.damage_file(&nodes, "log", true).await,
            Fault::IndexBitFlip => return self.damage_file(&nodes, "index", false).await,
            Fault::IndexTruncation => return self.damage_file(&nodes, "index", true).await,
            Fault::PackBitFlip | Fault::PackTruncation => {
                self.recover().await?;
                let group =
                    self.client.group("pack-damage", self.random.random::<u64>().to_string());
                let directory = self.testbed.get_archive().data_directory();
                let truncates = fault == Fault::PackTruncation;
                return damage_pack(&group, directory, truncates, &mut self.random).await;
            }
            Fault::FullNvme => return self.fill_nvme().await,
            Fault::ArchiveErrors => {
                let mut draw = || [0.0, 0.0, 0.3, 1.0][self.random.random_range(0..4)];
                let faults = Faults {
                    unavailable_probability: draw(),
                    hang_probability: draw() / 2.0,
                    short_body_probability: draw(),
                    late_write_probability: draw(),
                    full: self.random.random_bool(0.25),
                    ..Faults::default()
                };
                self.testbed.set_archive_faults(&faults).await?;
            }
            Fault::KillArchive => self.testbed.get_archive().kill(),
            Fault::Split => {
                return Ok(request_random_split(&self.client, &mut self.random).await == Ok(true));
            }
        }
        Ok(true)
    }

    async fn kill_control_replicas(&mut self, nodes: &[usize]) -> Result<bool> {
        let Ok(status) = self.testbed.cluster.get_status().await else { return Ok(false) };
        let find_member = |index: &usize| {
            let node = status.nodes.iter().find(|node| node.name == get_node_name(*index))?;
            let replica = node.replicas.iter().find(|replica| replica.shard_id == 0)?;
            Some((replica.leader_id != node.node_id, *index))
        };
        let mut members: Vec<_> = nodes.iter().filter_map(find_member).collect();
        members.sort_by_key(|(is_follower, _)| *is_follower);
        members.truncate(self.random.random_range(1..=3));
        members.iter().for_each(|(_, index)| self.testbed.cluster.node_mut(*index).kill());
        Ok(!members.is_empty())
    }

    /// Returns one of `candidates` that may lose data. It waits for health if the budget is spent.
    async fn claim_machine(&mut self, candidates: &[usize]) -> Result<usize> {
        loop {
            if let Some(index) = self.budget.claim_machine(candidates) {
                self.log_event(format_args!("{} may lose data", get_node_name(index)));
                return Ok(index);
            }
            for index in self.budget.list_latent_damage() {
                self.log_event(format_args!("wiping {} to renew the budget", get_node_name(index)));
                self.wipe_node(index).await?;
            }
            self.recover().await?;
        }
    }

    async fn wipe_node(&mut self, index: usize) -> Result<()> {
        self.check_processes()?;
        self.damaged_metadata.remove(&get_node_name(index));
        let node = self.testbed.cluster.node_mut(index);
        node.erase()?;
        Ok(node.restart().await?)
    }

    fn get_image_path(&self, name: &str) -> PathBuf {
        self.testbed.cluster.data_directory().join("images").join(name)
    }

    /// Copies the directory of a node that has no damaged file, and returns the index of the node.
    async fn capture_image(&mut self, candidates: &[usize], name: &str) -> Result<usize> {
        let latent = self.budget.list_latent_damage();
        let index = candidates.iter().find(|index| !latent.contains(index));
        let index = *index.expect("at most two nodes have damaged files");
        self.testbed.freeze_node(index).await?;
        let source = self.testbed.cluster.node(index).data_directory();
        copy_directory(source, &self.get_image_path(name)).context("copy the data directory")?;
        self.log_event(format_args!("captured the image {name:?} of {}", get_node_name(index)));
        ensure_running(self.testbed.cluster.node_mut(index)).await?;
        Ok(index)
    }

    /// Leaves the node stopped.
    fn restore_image(&mut self, index: usize, name: &str) -> Result<()> {
        self.check_processes()?;
        self.log_event(format_args!("restoring the image {name:?} of {}", get_node_name(index)));
        let image_path = self.get_image_path(name);
        let node = self.testbed.cluster.node_mut(index);
        node.erase()?;
        Ok(fs::rename(image_path, node.data_directory())?)
    }

    async fn roll_back_to_earlier_boot(&mut self, nodes: &[usize]) -> Result<()> {
        let index = match self.imaged_node {
            Some(index) => index,
            None => self.capture_image(nodes, "earlier").await?,
        };
        self.claim_machine(&[index]).await?;
        self.testbed.cluster.node_mut(index).restart().await?;
        self.sleep(1500).await;
        self.restore_image(index, "earlier")?;
        self.testbed.cluster.node_mut(index).restart().await?;
        let others: Vec<usize> = nodes.iter().copied().filter(|other| *other != index).collect();
        self.imaged_node = Some(self.capture_image(&others, "earlier").await?);
        Ok(())
    }

    /// The node acknowledges entries that the minority lacks, forgets them, and joins the minority.
    async fn roll_back_within_boot(&mut self, nodes: &[usize]) -> Result<()> {
        self.recover().await?;
        let index = self.capture_image(nodes, "latest").await?;
        self.claim_machine(&[index]).await?;
        let mut side: Vec<usize> = nodes.iter().copied().filter(|i| *i != index).take(2).collect();
        self.testbed.partition(&side, false);
        tokio::time::sleep(Duration::from_secs(1)).await;
        self.sleep(1500).await;
        self.restore_image(index, "latest")?;
        side.push(index);
        self.testbed.partition(&side, false);
        self.testbed.cluster.node_mut(index).restart().await?;
        tokio::time::sleep(Duration::from_secs(1)).await;
        Ok(())
    }

    async fn damage_file(&mut self, nodes: &[usize], area: &str, truncates: bool) -> Result<bool> {
        let index = self.claim_machine(nodes).await?;
        let is_metadata = area != "segments";
        let node = self.testbed.cluster.node_mut(index);
        node.check_alive()?;
        // Metadata files are mostly read at a start.
        let restarts = self.random.random_bool(if is_metadata { 0.7 } else { 0.4 });
        if restarts {
            node.kill();
        }
        let directory = node.data_directory().join(area);
        let target = TargetFile::choose_byte(&directory, &mut self.random);
        let is_damaged = target.is_some();
        if let Some((file, offset)) = target {
            if truncates {
                file.truncate(offset)?;
            } else {
                file.flip_bit(offset, self.random.random_range(0..8))?;
            }
            self.log_event(format_args!(
                "damaged {:?} at {offset}, restarts={restarts}",
                file.path
            ));
            self.budget.add_damaged_file(index, file);
            self.damaged_metadata.extend(is_metadata.then(|| get_node_name(index)));
        }
        if restarts {
            self.testbed.cluster.node_mut(index).restart().await?;
        }
        Ok(is_damaged)
    }

    /// The archive is full too, or else the filler would move there.
    async fn fill_nvme(&mut self) -> Result<bool> {
        self.recover().await?;
        self.testbed.set_archive_faults(&Faults { full: true, ..Faults::default() }).await?;
        self.has_filler = true;
        let data: Bytes = (&mut self.random).random_iter().take(FILLER_BYTES).collect();
        let (deadline, mut group_count) = (Instant::now() + FILL_TIMEOUT, 0);
        while Instant::now() < deadline {
            group_count += 1;
            // With more than five nodes, the one shard of a namespace fills only its replicas.
            let group = self.client.group(FILLER_NAMESPACE, group_count.to_string());
            match group.commit().put("filler", data.clone()).await {
                Ok(_) => {}
                Err(error) if error.kind() == ErrorKind::TierFull => {
                    self.log_event(format_args!("filler group {group_count}: {error}"));
                    let version = group.stat().await?.version;
                    ensure!(
                        version == 0,
                        "violation of P5: a refused commit made version {version}"
                    );
                    return Ok(true);
                }
                Err(error) => return Err(error).context("write filler data"),
            }
        }
        Ok(false)
    }

    /// Draws the speed of the aging clock: from uploads after ten seconds to cold after three.
    pub fn choose_time_scale(&mut self) -> f64 {
        *[2e3, 2e4, 5e5, 2e6].choose(&mut self.random).expect("the list is not empty")
    }
}
