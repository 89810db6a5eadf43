//! `tiermem-bench oscillation`: the moves of groups whose access periods straddle every threshold.
//!
//! The thresholds are cut to minutes, both local tiers are too small for the groups, and a backfill
//! and scans run beside them.

mod plan;
mod report;
mod traffic;

use std::io::Write;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use tiermem_client::Client;
use tiermem_config::DampingConfig;
use tokio::time::Instant;

use crate::aging::{DAY, set_time_scale};
use crate::cluster::{Cluster, ClusterArguments, parse_positive_duration, run_until_signal};
use crate::run_arguments::RunArguments;
use plan::{MINUTE, Role};
use report::{OscillationReport, Sample};
use traffic::{Agent, Clock};

const SAMPLE_INTERVAL: Duration = MINUTE.saturating_mul(15);
const SCAN_INTERVAL: Duration = MINUTE.saturating_mul(12 * 60);
const CONCURRENCY: usize = 16;

/// A value of `--damping`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
#[value(rename_all = "snake_case")]
enum Mechanism {
    On,
    Off,
    NvmeResidency,
    NvmeAdmission,
    DramResidency,
    DramMoveBudget,
    DramProbation,
}

/// The options of `oscillation`.
#[derive(Debug, clap::Args)]
pub struct OscillationArguments {
    /// on, off, or the only mechanisms to enable [default: as configured]
    #[arg(long, value_name = "MECHANISM,...", value_delimiter = ',')]
    damping: Vec<Mechanism>,
    /// The length of the run on the aging clock
    #[arg(long, value_name = "DURATION", default_value = "3d", value_parser = parse_positive_duration)]
    duration: Duration,
    /// Aging seconds for each wall-clock second; a higher one leaves a move too little time
    #[arg(long, default_value = "600", value_parser = clap::value_parser!(u32).range(1..=10_000))]
    time_scale: u32,
    #[command(flatten)]
    run: RunArguments,
    #[command(flatten)]
    cluster: ClusterArguments,
}

fn select_mechanisms(mechanisms: &[Mechanism]) -> DampingConfig {
    let has = |mechanism| mechanisms.contains(&mechanism) || mechanisms.contains(&Mechanism::On);
    DampingConfig {
        nvme_residency: has(Mechanism::NvmeResidency),
        nvme_admission: has(Mechanism::NvmeAdmission),
        dram_residency: has(Mechanism::DramResidency),
        dram_move_budget: has(Mechanism::DramMoveBudget),
        dram_probation: has(Mechanism::DramProbation),
    }
}

/// Runs the benchmark. A wrong answer, or an error other than a full tier, ends it without a report.
pub fn run_benchmark(arguments: &OscillationArguments, output: &mut dyn Write) -> Result<()> {
    ensure!(
        (DAY / 24..=DAY * 30).contains(&arguments.duration),
        "--duration is {}, but it must be between 1h and 30d",
        humantime::format_duration(arguments.duration)
    );
    let mut config = arguments.cluster.load_local_config()?;
    plan::adjust_config(&mut config);
    if !arguments.damping.is_empty() {
        config.damping = select_mechanisms(&arguments.damping);
    }
    let damping = config.damping;
    let report = arguments.cluster.run_with_config(
        Some(config),
        arguments.run.timeout,
        async |cluster| run_until_signal(measure_oscillation(arguments, cluster, damping)).await,
    )?;
    crate::write_report(output, &report, arguments.run.json)
}

async fn measure_oscillation(
    arguments: &OscillationArguments,
    cluster: &Cluster,
    damping: DampingConfig,
) -> Result<OscillationReport> {
    let seed = arguments.run.resolve_seed();
    let (client, duration, mut rng) =
        (&cluster.client, arguments.duration, SmallRng::seed_from_u64(seed));
    let patterns = plan::create_patterns(duration).into_iter().enumerate();
    let agents: Vec<_> = patterns
        .map(|(index, pattern)| Arc::new(Agent::new(client, seed, index, pattern)))
        .collect();
    let initial_agents = agents.iter().filter(|agent| agent.pattern.role != Role::Backfill);
    try_join_all(initial_agents.map(|agent| agent.create_group())).await?;

    let wall_duration = duration / arguments.time_scale;
    eprintln!("running {} groups for {} s; seed {seed}", agents.len(), wall_duration.as_secs());
    set_time_scale(client, arguments.time_scale.into()).await?;
    let clock = Clock { start_time: Instant::now(), time_scale: arguments.time_scale };
    let accesses = agents.iter().map(|agent| agent.run_accesses(clock, rng.random()));
    let (_, (), samples) = tokio::try_join!(
        try_join_all(accesses),
        run_scans(&agents, clock, duration),
        collect_samples(client, &agents, clock, duration),
    )?;
    let status = client.get_status().await?;
    let reads = stream::iter(&agents).map(|agent| agent.read_group(false));
    reads.buffer_unordered(CONCURRENCY).try_collect::<()>().await?;
    Ok(OscillationReport::new(seed, damping, &agents, &samples, &status, &cluster.hardware))
}

/// Touches every backfilled group once in each `SCAN_INTERVAL`.
async fn run_scans(agents: &[Arc<Agent>], clock: Clock, duration: Duration) -> Result<()> {
    let mut scan_time = SCAN_INTERVAL.min(duration) / 2;
    while scan_time < duration {
        clock.sleep_until(scan_time).await;
        let scanned = agents.iter().filter(|agent| agent.pattern.role == Role::Backfill);
        let reads = stream::iter(scanned).map(|agent| agent.read_group(true));
        reads.buffer_unordered(CONCURRENCY).try_collect::<()>().await?;
        scan_time += SCAN_INTERVAL;
    }
    Ok(())
}

async fn collect_samples(
    client: &Client,
    agents: &[Arc<Agent>],
    clock: Clock,
    duration: Duration,
) -> Result<Vec<Sample>> {
    let mut samples = Vec::new();
    loop {
        let start_time = clock.get_time();
        let stats = stream::iter(agents).map(|agent| agent.stat_group());
        let groups = stats.buffered(CONCURRENCY).try_collect().await?;
        let times = start_time..clock.get_time();
        samples.push(Sample::new(times, groups, &client.get_status().await?));
        if start_time >= duration {
            return Ok(samples);
        }
        clock.sleep_until(duration.min(start_time + SAMPLE_INTERVAL)).await;
    }
}
