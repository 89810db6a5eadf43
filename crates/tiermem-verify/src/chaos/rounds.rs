//! A chaos run: rounds of traffic and faults on one cluster, each followed by all checks.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tiermem_config::Config;
use tiermem_launcher::ClusterOptions;
use tiermem_proto::api::SetTimeScaleRequest;

use super::files::measure_disk_usage;
use super::monitor::Monitor;
use super::nemesis::{Fault, Nemesis};
use super::testbed::Testbed;
use super::traffic::{FinalState, Traffic, verify_final_states};

const MAX_DISK_USAGE: ByteSize = ByteSize::mb(1500);
/// The number of earlier groups that each round reads again.
const SAMPLE_COUNT: usize = 48;
/// Older groups are deleted, which bounds the disk usage of a run of any length.
const MAX_RETAINED_GROUP_COUNT: usize = 3000;

/// The options of [`run_chaos`].
#[derive(Clone, Debug)]
pub struct ChaosOptions {
    /// The `tiermem` executable.
    pub binary: PathBuf,
    /// Selects the faults and the requests. The timing of the processes still varies.
    pub seed: u64,
    /// No round begins after this time.
    pub duration: Duration,
    /// The time in each round during which faults begin.
    pub round_duration: Duration,
    /// The number of nodes that exist at any time.
    pub node_count: usize,
    /// The kinds of fault to inject.
    pub faults: Vec<Fault>,
    /// `archive.url`. Without it, the run starts the bundled archive service.
    pub archive_url: Option<String>,
    /// `archive.endpoint`.
    pub archive_endpoint: Option<String>,
}

/// The result of [`run_chaos`].
#[derive(Debug)]
pub struct ChaosReport {
    /// The number of rounds that passed.
    pub passed_count: u64,
    /// The error that ended the run. It names the directory with the logs and the history.
    pub failure: Option<anyhow::Error>,
    /// How often each fault took effect.
    pub fault_counts: BTreeMap<Fault, u64>,
}

/// Small tiers and short intervals make the background work of days happen in a round.
fn create_config(random: &mut SmallRng) -> Config {
    let mut config = Config::default();
    config.dram.capacity = ByteSize::kib([256, 8192][random.random_range(0..2)]);
    config.nvme.capacity = ByteSize::mib(64);
    config.nvme.scrub_interval = Duration::from_secs(3);
    config.scrub.metadata_interval = Duration::from_secs(10);
    config.scrub.pack_interval = Duration::from_secs(20);
    config.scrub.archive_requests_per_day =
        std::num::NonZero::new(1_000_000).expect("it is positive");
    config.erasure.deadline = Duration::from_secs(120);
    config.archive.emulator.latency_min = Duration::from_millis(20);
    config.archive.emulator.latency_p99 = Duration::from_millis(80);
    config.cluster.failure_timeout = Duration::from_secs(5);
    config.cluster.log_retention = ByteSize::kib([16, 1024][random.random_range(0..2)]);
    config
}

struct Run {
    nemesis: Nemesis,
    store: Arc<Monitor>,
    random: SmallRng,
    /// Oldest first.
    final_states: Vec<FinalState>,
    deleted_count: usize,
}

/// Runs rounds until the time is up or one fails, and prints the progress.
pub async fn run_chaos(options: &ChaosOptions) -> Result<ChaosReport> {
    if let Some(url) = &options.archive_url
        && let Some(fault) = options.faults.iter().find(|fault| fault.needs_bundled_archive())
    {
        bail!("the fault {fault:?} needs the bundled archive service, but archive_url is {url:?}");
    }
    let mut random = SmallRng::seed_from_u64(options.seed);
    let mut config = create_config(&mut random);
    config.archive.url.clone_from(&options.archive_url);
    config.archive.endpoint.clone_from(&options.archive_endpoint);
    let mut directory = tempfile::TempDir::with_prefix(format!("tiermem-chaos-{}-", options.seed))?;
    let testbed = Testbed::start(ClusterOptions {
        node_count: Some(options.node_count),
        data_directory: Some(directory.path().to_owned()),
        config: Some(config),
        ..ClusterOptions::new(&options.binary)
    })
    .await?;
    println!("seed {}: the cluster runs in {}", options.seed, directory.path().display());
    let store = Arc::new(Monitor::new(testbed.cluster.create_client()));
    let nemesis = Nemesis::new(testbed, &options.faults, random.random())?;
    let mut run = Run { nemesis, store, random, final_states: Vec::new(), deleted_count: 0 };

    let (deadline, mut passed_count) = (Instant::now() + options.duration, 0);
    let failure = loop {
        let round = passed_count + 1;
        let mut traffic =
            Traffic::start(&run.store, &format!("r{round}"), run.random.random(), true);
        if round % 2 == 1 {
            traffic.enable_object_ttls();
        }
        let duration = options.round_duration.min(options.duration);
        match run.run_round(round, &mut traffic, duration, deadline).await {
            Ok(is_last) => {
                passed_count = round;
                if is_last {
                    break None;
                }
            }
            Err(error) => {
                directory.disable_cleanup(true);
                let path = directory.path();
                if let Err(error) = run.save_evidence(&mut traffic, path).await {
                    eprintln!("cannot save the history and the status: {error:#}");
                }
                let location = format!("logs, status and history are in {}", path.display());
                break Some(error.context(format!("round {round} failed ({location})")));
            }
        }
    };
    let Nemesis { fault_counts, declare_lost_count, longest_recovery, .. } = &run.nemesis;
    print!("{}", run.store.get_statistics());
    println!("longest recovery: {longest_recovery:.1?}; declare-lost: {declare_lost_count} times");
    Ok(ChaosReport { passed_count, failure, fault_counts: fault_counts.clone() })
}

impl Run {
    /// Returns whether the round was the last.
    async fn run_round(
        &mut self,
        round: u64,
        traffic: &mut Traffic,
        duration: Duration,
        deadline: Instant,
    ) -> Result<bool> {
        let (start, before) = (Instant::now(), self.store.get_statistics());
        let time_scale = self.nemesis.choose_time_scale();
        self.nemesis.log_event(format_args!("round {round} begins with time_scale={time_scale}"));
        let request = SetTimeScaleRequest { time_scale };
        self.nemesis.client.set_time_scale(request).await.context("set the time scale")?;
        self.nemesis.run(duration).await?;
        let disk_usage = self.check_disk_usage()?;
        self.nemesis.recover().await?;

        let states = traffic.finish().await?;
        let is_last = Instant::now() >= deadline;
        let sample_count = if is_last { self.final_states.len() } else { SAMPLE_COUNT };
        let sample = self.final_states.choose_multiple(&mut self.random, sample_count);
        let sample_count = sample.len();
        verify_final_states(&self.store, sample).await?;
        self.final_states.extend(states);
        while self.final_states.len() - self.deleted_count > MAX_RETAINED_GROUP_COUNT {
            self.final_states[self.deleted_count].delete_group(&self.store).await?;
            self.deleted_count += 1;
        }
        self.nemesis.check_processes()?;

        let after = self.store.get_statistics();
        let move_count = after.moves.success_count - before.moves.success_count;
        ensure!(move_count > 0, "no move completed in the round");
        let nodes = self.nemesis.testbed.cluster.get_status().await.unwrap_or_default().nodes;
        let punched_bytes = ByteSize(nodes.iter().map(|node| node.nvme_punched_bytes).sum());
        let merged_count: u64 =
            nodes.iter().flat_map(|node| &node.migrations).map(|m| m.merged_payloads).sum();
        println!(
            "round {round} passed in {:.0?}: {} commits, {} reads, {move_count} moves, \
             {sample_count} earlier groups, {disk_usage} on disk, {punched_bytes} punched and \
             {merged_count} payloads merged by the running nodes",
            start.elapsed(),
            after.commits.success_count - before.commits.success_count,
            after.reads.success_count - before.reads.success_count,
        );
        Ok(is_last)
    }

    fn check_disk_usage(&self) -> Result<ByteSize> {
        let usage = ByteSize(measure_disk_usage(self.nemesis.testbed.cluster.data_directory()));
        ensure!(usage <= MAX_DISK_USAGE, "the run uses {usage} of disk, above {MAX_DISK_USAGE}");
        Ok(usage)
    }

    async fn save_evidence(&self, traffic: &mut Traffic, directory: &Path) -> Result<()> {
        traffic.write_history(&directory.join("history.jsonl"))?;
        let status = self.nemesis.testbed.cluster.get_status().await?;
        Ok(fs::write(directory.join("status.txt"), format!("{status:#?}\n"))?)
    }
}
