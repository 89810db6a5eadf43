//! `tiermem-bench lifetime`: the storage cost of agents that are active every day.
//!
//! The ideal placement gives each value and each trace record the cheapest state that meets the
//! latency target for its own idle time.

mod agent;
mod report;

use std::io::Write;
use std::num::{NonZeroU32, NonZeroUsize};
use std::time::{Duration, Instant};

use agent::{Agent, RunClock};
use anyhow::{Result, ensure};
use futures::future::try_join_all;
use report::{LifetimeReport, Placement};
use tiermem_client::{Client, Kind, Put};
use tiermem_config::{Config, PolicyConfig};

use crate::aging::{DAY, set_time_scale};
use crate::cluster::{Cluster, ClusterArguments, parse_positive_duration, run_until_signal};
use crate::convergence::{count_gets, wait_for_quiet_archive, wait_for_stable_segments};
use crate::payload::{PayloadCodec, WriteId};
use crate::run_arguments::RunArguments;

/// The size of each object of the large cold group.
const OBJECT_BYTES: usize = 1_000_000;

/// The options of `lifetime`.
#[derive(Debug, clap::Args)]
pub struct LifetimeArguments {
    /// The number of agents; each stores about 55 MB a year
    #[arg(long, value_name = "COUNT", default_value = "40")]
    agents: NonZeroUsize,
    /// The number of simulated days
    #[arg(long, value_name = "COUNT", default_value = "365")]
    days: NonZeroU32,
    /// The wall-clock time of each day
    #[arg(long, value_name = "DURATION", default_value = "500ms", value_parser = parse_positive_duration)]
    day: Duration,
    /// The number of 1 MB objects in the cold group of which one object is read
    #[arg(long, value_name = "COUNT", default_value = "120", value_parser = clap::value_parser!(u64).range(1..=1000))]
    cold_objects: u64,
    #[command(flatten)]
    run: RunArguments,
    #[command(flatten)]
    cluster: ClusterArguments,
}

/// Runs the benchmark. A wrong answer or an error ends it without a report.
pub fn run_benchmark(arguments: &LifetimeArguments, output: &mut dyn Write) -> Result<()> {
    let mut config = arguments.cluster.load_local_config()?;
    config.policy.time_scale = 0.0;
    // These durations are wall-clock time, which would be years on this aging clock.
    let (backup, time_scale) = (&mut config.backup, DAY.div_duration_f64(arguments.day));
    backup.max_age = backup.max_age.div_f64(time_scale).max(Duration::from_secs(1));
    backup.retention = backup.retention.div_f64(time_scale);
    let report = arguments.cluster.run_with_config(
        Some(config.clone()),
        arguments.run.timeout,
        async |cluster| run_until_signal(measure_lifetime(arguments, &config, cluster)).await,
    )?;
    crate::write_report(output, &report, arguments.run.json)
}

async fn measure_lifetime(
    arguments: &LifetimeArguments,
    config: &Config,
    cluster: &Cluster,
) -> Result<LifetimeReport> {
    let (seed, client) = (arguments.run.resolve_seed(), &cluster.client);
    eprintln!("running {} agents for {} days; seed {seed}", arguments.agents, arguments.days);
    let mut agents: Vec<_> =
        (0..arguments.agents.get()).map(|index| Agent::new(client, seed, index)).collect();
    let time_scale = DAY.div_duration_f64(arguments.day);
    set_time_scale(client, time_scale).await?;
    let clock = RunClock { start_time: Instant::now(), time_scale };
    let runs =
        agents.iter_mut().map(|agent| agent.run_days(arguments.days.get(), arguments.day, clock));
    try_join_all(runs).await?;
    set_time_scale(client, 0.0).await?;
    let end_time = clock.get_time();

    eprintln!("waiting for the last migrations and for the reclamation of segments");
    wait_for_quiet_archive(client).await?;
    let status = wait_for_stable_segments(client, |_| false).await?;
    let cost: f64 =
        [status.nvme, status.archive].iter().flatten().map(|tier| tier.monthly_cost).sum();
    let placement = Placement {
        fresh_bytes: status.fresh_bytes,
        warm_bytes: status.warm_bytes,
        cold_bytes: status.cold_bytes,
    };
    let ideal_placement = compute_ideal_placement(&agents, end_time, &config.policy);

    eprintln!("reading the recently used objects, and then all objects");
    let uploaded_bytes = wait_for_quiet_archive(client).await?.uploaded_bytes;
    let min_access_time = end_time.saturating_sub(config.policy.recall_window);
    let recent_read_gets = count_read_gets(client, &agents, min_access_time).await?;
    for agents in agents.chunks(4) {
        try_join_all(agents.iter().map(|agent| agent.verify_items(Duration::ZERO))).await?;
    }

    eprintln!("reading one object of a large cold group");
    let extra_download_bytes =
        measure_extra_download(client, seed, arguments.cold_objects, &config.policy).await?;
    let live_bytes: usize = agents.iter().flat_map(Agent::list_items).map(|item| item.size).sum();
    let ideal_cost = ideal_placement.compute_rent(config);
    Ok(LifetimeReport {
        seed,
        elapsed_days: end_time.div_duration_f64(DAY),
        cost_ratio: cost / ideal_cost,
        live_cost_ratio: placement.compute_rent(config) / ideal_cost,
        three_copy_cost_ratio: status.three_copy_monthly_cost / cost,
        cold_share: placement.compute_cold_share(),
        ideal_cold_share: ideal_placement.compute_cold_share(),
        placement,
        ideal_placement,
        upload_ratio: uploaded_bytes as f64 / live_bytes as f64,
        recent_read_gets,
        extra_download_bytes,
        hardware: cluster.hardware.clone(),
    })
}

/// Counts the GETs for reading all objects that were used at or after `min_access_time`.
async fn count_read_gets(
    client: &Client,
    agents: &[Agent],
    min_access_time: Duration,
) -> Result<u64> {
    let start = wait_for_quiet_archive(client).await?;
    for agent in agents {
        agent.verify_items(min_access_time).await?;
    }
    Ok(count_gets(start, wait_for_quiet_archive(client).await?))
}

fn compute_ideal_placement(agents: &[Agent], now: Duration, policy: &PolicyConfig) -> Placement {
    let mut placement = Placement::default();
    for item in agents.iter().flat_map(Agent::list_items) {
        let state_bytes = match () {
            () if now - item.write_time < policy.upload_delay => &mut placement.fresh_bytes,
            () if now - item.access_time < policy.recall_window => &mut placement.warm_bytes,
            () => &mut placement.cold_bytes,
        };
        *state_bytes += item.size as u64;
    }
    placement
}

/// Imports a cold group in one commit, so that all its objects are siblings, and reads one of them.
/// Returns the bytes that the read and its promotion download in addition to that object.
async fn measure_extra_download(
    client: &Client,
    seed: u64,
    object_count: u64,
    policy: &PolicyConfig,
) -> Result<u64> {
    let (group, codec) = (client.group("large", "files"), PayloadCodec::new(seed, "large"));
    let generate_object = |index| codec.generate(WriteId { commit: 0, index }, OBJECT_BYTES);
    let mut commit = group.commit().idle_time(2 * policy.recall_window);
    for index in 0..object_count {
        commit =
            commit.put_with(index.to_string(), Put::new(generate_object(index)).kind(Kind::Blob));
    }
    commit.await?;
    let start = wait_for_quiet_archive(client).await?;
    let stat = group.stat().await?;
    ensure!(stat.cold_bytes == stat.logical_bytes, "the large group is not cold: {stat:?}");
    let index = object_count / 2;
    let is_intact = group.get(&index.to_string()).await? == Some(generate_object(index));
    ensure!(is_intact, "wrong answer: object {index} of the large group differs");
    let end = wait_for_quiet_archive(client).await?;
    Ok((end.downloaded_bytes - start.downloaded_bytes).saturating_sub(OBJECT_BYTES as u64))
}
