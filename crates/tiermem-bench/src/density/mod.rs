//! `tiermem-bench density`: nodes with many index entries, against the same nodes with few.
//!
//! The cluster has five nodes, so each holds every entry and leads a fifth of them. Everything is
//! written through the API. The aging clock stands still, except for one step that starts the wave.

pub(crate) mod dataset;
mod report;

use std::io::Write;
use std::num::{NonZeroU32, NonZeroUsize};
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use tiermem_client::Client;
use tiermem_config::PolicyConfig;
use tiermem_launcher::LocalCluster;
use tiermem_proto::api::ClusterStatus;

use crate::aging::{advance_clock, set_time_scale};
use crate::cluster::{Cluster, ClusterArguments, parse_positive_duration, run_until_signal};
use crate::host;
use crate::run_arguments::RunArguments;
use dataset::{Dataset, GROUP_LENGTH, OBJECT_BYTES, is_in_wave};
use report::{DensityReport, Restart, Stage, Wave};

const REPLICA_COUNT: usize = 5;
const RESTART_TIMEOUT: Duration = Duration::from_secs(300);
/// The most windows for which a stage waits for the end of compaction and placement work.
const MAX_SETTLING_WINDOW_COUNT: usize = 20;

/// The options of `density`.
#[derive(Debug, clap::Args)]
#[command(mut_arg("timeout", |timeout| timeout.default_value("5m")))]
pub struct DensityArguments {
    /// The index entries of each node. The five nodes need about 600 B of disk for each
    #[arg(long, value_name = "COUNT", default_value = "50000000")]
    entries: u64,
    /// The index entries of each node in the first measurement
    #[arg(long, value_name = "COUNT", default_value = "1000000")]
    baseline_entries: u64,
    /// Recalls a second
    #[arg(long, value_name = "COUNT", default_value = "500")]
    rate: NonZeroU32,
    /// The length of one measurement of recalls or of idle CPU time
    #[arg(long, value_name = "DURATION", default_value = "10s", value_parser = parse_positive_duration)]
    window: Duration,
    /// The measurements of recalls at each size
    #[arg(long, value_name = "COUNT", default_value = "3")]
    repetitions: NonZeroUsize,
    /// The time after which the measurement of an unfinished wave ends
    #[arg(long, value_name = "DURATION", default_value = "1h", value_parser = parse_positive_duration)]
    wave_duration: Duration,
    #[command(flatten)]
    run: RunArguments,
    #[command(flatten)]
    cluster: ClusterArguments,
}

/// Runs the benchmark. A wrong answer or an error ends it without a report.
pub fn run_benchmark(arguments: &DensityArguments, output: &mut dyn Write) -> Result<()> {
    let DensityArguments { entries, baseline_entries, .. } = *arguments;
    ensure!(
        baseline_entries >= GROUP_LENGTH
            && entries / GROUP_LENGTH > baseline_entries / GROUP_LENGTH,
        "--baseline-entries is {baseline_entries} and --entries is {entries}, but each must add at \
         least {GROUP_LENGTH} entries"
    );
    let report = arguments.cluster.run_with_cluster(arguments.run.timeout, async |cluster| {
        run_until_signal(measure_density(arguments, cluster)).await
    })?;
    crate::write_report(output, &report, arguments.run.json)
}

async fn measure_density(
    arguments: &DensityArguments,
    cluster: &mut Cluster,
) -> Result<DensityReport> {
    let client = cluster.client.clone();
    let status = client.get_status().await?;
    let (node_count, group_count) = (status.nodes.len(), status.group_count);
    ensure!(
        node_count == REPLICA_COUNT && group_count == 0,
        "the cluster has {node_count} nodes and {group_count} groups, expected {REPLICA_COUNT} and 0"
    );
    set_time_scale(&client, 0.0).await?;
    // One step of the clock makes the groups of the wave due for their upload, and no others.
    let step = PolicyConfig::default().upload_delay / 3;
    let seed = arguments.run.resolve_seed();
    let dataset = Dataset { client, seed, idle_times: [step * 5 / 2, step / 2] };

    let baseline_count = arguments.baseline_entries / GROUP_LENGTH;
    let group_count = arguments.entries / GROUP_LENGTH;
    let baseline = measure_stage(arguments, cluster, &dataset, 0..baseline_count).await?;
    let dense = measure_stage(arguments, cluster, &dataset, baseline_count..group_count).await?;
    let restart = match &mut cluster.local {
        Some(local) => Some(measure_restart(local).await?),
        None => None,
    };
    Ok(DensityReport {
        seed,
        recall_p99_ratio: dense.compute_median_p99_ms() / baseline.compute_median_p99_ms(),
        baseline,
        dense,
        restart,
        wave: measure_wave(arguments, &dataset, group_count, step).await?,
        hardware: cluster.hardware.clone(),
    })
}

/// The CPU time of each node between two samples.
fn list_cpu_times(start: &ClusterStatus, end: &ClusterStatus) -> Vec<Duration> {
    let nodes = start.nodes.iter().zip(&end.nodes);
    let times = nodes.map(|(start, end)| end.cpu_time_us.saturating_sub(start.cpu_time_us));
    times.map(Duration::from_micros).collect()
}

/// Waits until the CPU use of the busiest node is low and has stopped falling, and returns it.
async fn measure_idle_cpu(client: &Client, window: Duration) -> Result<f64> {
    let mut previous_share = f64::INFINITY;
    for _ in 0..MAX_SETTLING_WINDOW_COUNT {
        let (start, start_time) = (client.get_status().await?, Instant::now());
        tokio::time::sleep(window).await;
        let cpu_time = list_cpu_times(&start, &client.get_status().await?).into_iter().max();
        let share = cpu_time.unwrap_or_default().div_duration_f64(start_time.elapsed());
        if share < 0.1 && share >= previous_share * 0.7 {
            return Ok(share);
        }
        previous_share = share;
    }
    Ok(previous_share)
}

async fn measure_stage(
    arguments: &DensityArguments,
    cluster: &Cluster,
    dataset: &Dataset,
    groups: Range<u64>,
) -> Result<Stage> {
    let (entry_count, start_time) = (groups.end * GROUP_LENGTH, Instant::now());
    eprintln!("importing up to {entry_count} objects");
    dataset.import_groups(groups.clone()).await?;
    let imported_count = entry_count - groups.start * GROUP_LENGTH;
    let imported_objects_per_second = imported_count as f64 / start_time.elapsed().as_secs_f64();
    eprintln!("waiting for the end of background work");
    let idle_cpu_share = measure_idle_cpu(&cluster.client, arguments.window).await?;
    let mut recalls = Vec::new();
    for _ in 0..arguments.repetitions.get() {
        let rate = arguments.rate.get();
        recalls.push(dataset.measure_recalls(groups.end, rate, arguments.window).await?);
    }
    let nodes = cluster.client.get_status().await?.nodes;
    let index_bytes = nodes.iter().map(|node| node.index_bytes).max().unwrap_or(0);
    let processes = cluster.local.iter().flat_map(LocalCluster::nodes);
    let stage = Stage {
        entry_count,
        imported_objects_per_second,
        index_bytes_per_entry: index_bytes as f64 / entry_count as f64,
        idle_cpu_share,
        recalls,
        peak_memory_bytes: processes.filter_map(|node| host::read_peak_memory(node.pid()?)).max(),
    };
    eprintln!("{stage:.2?}");
    Ok(stage)
}

async fn measure_restart(local: &mut LocalCluster) -> Result<Restart> {
    eprintln!("killing and restarting a node");
    let replica_count = local.get_node_status(0).await?.replicas.len();
    let start_time = Instant::now();
    local.node_mut(0).restart().await?;
    let wait_until_serving = async {
        while !local.get_node_status(0).await.is_ok_and(|status| {
            status.replicas.iter().filter(|replica| replica.active).count() >= replica_count
        }) {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(RESTART_TIMEOUT, wait_until_serving)
        .await
        .context("the node has not rejoined")?;
    let serving_seconds = start_time.elapsed().as_secs_f64();
    local.wait_until_healthy_within(RESTART_TIMEOUT).await?;
    Ok(Restart { serving_seconds, healthy_seconds: start_time.elapsed().as_secs_f64() })
}

/// Advances the aging clock by about `step`, and measures the upload of 30% of the objects.
async fn measure_wave(
    arguments: &DensityArguments,
    dataset: &Dataset,
    group_count: u64,
    step: Duration,
) -> Result<Wave> {
    const STEP_DURATION: Duration = Duration::from_secs(4);
    eprintln!("starting the wave");
    let client = &dataset.client;
    let object_count =
        (0..group_count).filter(|index| is_in_wave(*index)).count() as u64 * GROUP_LENGTH;
    let (start, start_time) = (client.get_status().await?, Instant::now());
    advance_clock(client, step, STEP_DURATION, 0.0).await?;
    let mut recalls = Vec::new();
    loop {
        let rate = arguments.rate.get();
        recalls.push(dataset.measure_recalls(group_count, rate, arguments.window).await?);
        let (status, elapsed) = (client.get_status().await?, start_time.elapsed());
        let moved_object_count = (status.warm_bytes + status.cold_bytes) / OBJECT_BYTES;
        eprintln!("{moved_object_count} of {object_count} objects moved after {elapsed:.0?}");
        if moved_object_count >= object_count || elapsed >= arguments.wave_duration {
            let cpu_time: Duration = list_cpu_times(&start, &status).into_iter().sum();
            let (moved, seconds) = (moved_object_count as f64, elapsed.as_secs_f64());
            return Ok(Wave {
                object_count,
                moved_object_count,
                seconds,
                objects_per_second_per_node: moved / seconds / REPLICA_COUNT as f64,
                cpu_us_per_object: cpu_time.as_secs_f64() * 1e6 / moved.max(1.0),
                recalls,
            });
        }
    }
}
