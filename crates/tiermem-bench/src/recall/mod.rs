//! `tiermem-bench recall`: the latency of first reads, and the archive requests of cold groups.
//!
//! The servers run the default policy. The same files are read when they are a month old, after a
//! move to DRAM, and after they have aged into the archive.

mod cold_groups;
mod first_reads;
mod report;

use std::io::Write;
use std::num::NonZeroUsize;
use std::time::Duration;

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use tiermem_client::{Client, Tier};
use tiermem_config::PolicyConfig;
use tiermem_proto::api::ClusterStatus;

use crate::aging::{DAY, set_time_scale};
use crate::cluster::{Cluster, ClusterArguments, parse_positive_duration, run_until_signal};
use crate::convergence::{wait_for_stable_segments, wait_until};
use crate::latency::LatencyHistogram;
use crate::run_arguments::RunArguments;
use cold_groups::ColdGroups;
use first_reads::SizeClass;
use report::RecallReport;

const SIZES: [usize; 6] = [1 << 10, 16 << 10, 128 << 10, 1 << 20, 8 << 20, 64 << 20];
const MAX_MONTH_OLD_BYTES: usize = 1 << 20;

/// The options of `recall`.
#[derive(Debug, clap::Args)]
pub struct RecallArguments {
    /// The most files of each size
    #[arg(long, value_name = "COUNT", default_value = "500")]
    samples: NonZeroUsize,
    /// The most bytes of the files of each size; larger sizes are left out
    #[arg(long, value_name = "SIZE", default_value = "256MiB")]
    bytes_per_size: ByteSize,
    /// The wall-clock time of each of the 30 days over which the cold groups are written
    #[arg(long, value_name = "DURATION", default_value = "1s", value_parser = parse_positive_duration)]
    day: Duration,
    #[command(flatten)]
    run: RunArguments,
    #[command(flatten)]
    cluster: ClusterArguments,
}

/// Runs the benchmark. A wrong answer or an error ends it without a report.
pub fn run_benchmark(arguments: &RecallArguments, output: &mut dyn Write) -> Result<()> {
    let bytes_per_size = arguments.bytes_per_size;
    ensure!(
        (ByteSize::kib(1)..=ByteSize::tib(1)).contains(&bytes_per_size),
        "--bytes-per-size is {bytes_per_size}, but it must be between 1 KiB and 1 TiB"
    );
    let mut config = arguments.cluster.load_local_config()?;
    let recall_window = config.policy.recall_window;
    ensure!(
        recall_window == PolicyConfig::default().recall_window,
        "policy.recall_window is {recall_window:?}, but `recall` requires its default"
    );
    config.policy.time_scale = 0.0;
    // A move to DRAM loads at most a fifth of the capacity, and all files may be on one leader.
    let required_bytes = ByteSize::mib(512).max(bytes_per_size * SIZES.len() as u64);
    config.dram.capacity = config.dram.capacity.max(required_bytes);
    let report = arguments.cluster.run_with_config(
        Some(config),
        arguments.run.timeout,
        async |cluster| run_until_signal(measure_recall(arguments, cluster)).await,
    )?;
    crate::write_report(output, &report, arguments.run.json)
}

async fn measure_recall(arguments: &RecallArguments, cluster: &Cluster) -> Result<RecallReport> {
    let seed = arguments.run.resolve_seed();
    let client = &cluster.client;
    eprintln!("writing the cold groups over 30 days; seed {seed}");
    let cold_groups = ColdGroups::new(client, seed);
    set_day_duration(client, Some(arguments.day)).await?;
    cold_groups.write_groups(arguments.day).await?;
    wait_until(client, "the upload of the cold groups", |status| status.fresh_bytes == 0).await?;
    set_day_duration(client, None).await?;

    eprintln!("importing month-old files");
    let mut classes = Vec::new();
    for size in SIZES {
        let count = arguments.samples.get().min(arguments.bytes_per_size.as_u64() as usize / size);
        classes.extend((count > 0).then(|| SizeClass::new(client, seed, size, count)));
    }
    for class in &classes {
        class.import_files(30 * DAY).await?;
    }
    wait_until(client, "the upload of the files", |status| status.fresh_bytes == 0).await?;

    let (mut first_reads, mut month_old) = (Vec::new(), LatencyHistogram::default());
    for tier in [Tier::Nvme, Tier::Dram, Tier::Archive] {
        if tier == Tier::Archive {
            set_day_duration(client, Some(arguments.day / 50)).await?;
            let is_cold = |status: &ClusterStatus| status.fresh_bytes + status.warm_bytes == 0;
            wait_until(client, "the demotion of all groups", is_cold).await?;
            set_day_duration(client, None).await?;
        }
        eprintln!("reading files from {tier:?}");
        wait_for_reclamation(client).await?;
        for class in &classes {
            let (row, latencies) = class.measure_reads(client, tier).await?;
            if tier == Tier::Nvme && row.size_bytes <= MAX_MONTH_OLD_BYTES {
                latencies.into_iter().for_each(|latency| month_old.record_latency(latency));
            }
            first_reads.push(row);
        }
    }
    eprintln!("reading the cold groups");
    let cold_groups = cold_groups.measure_reads(client).await?;
    Ok(RecallReport {
        seed,
        month_old_p99_ms: month_old.compute_summary().map_or(0.0, |summary| summary.p99_ms),
        max_cold_group_gets: cold_groups.iter().map(|row| row.gets).max().unwrap_or(0),
        next_read_gets: cold_groups.iter().map(|row| row.next_read_gets).sum(),
        first_reads,
        cold_groups,
        hardware: cluster.hardware.clone(),
    })
}

/// `None` stops the aging clock.
async fn set_day_duration(client: &Client, duration: Option<Duration>) -> Result<()> {
    let time_scale = duration.map_or(0.0, |duration| DAY.div_duration_f64(duration));
    set_time_scale(client, time_scale).await
}

/// Waits for the compaction that follows an upload, which would disturb the reads.
async fn wait_for_reclamation(client: &Client) -> Result<()> {
    let is_reclaimed = |status: &ClusterStatus| {
        status.nvme.map_or(0, |tier| tier.physical_bytes) <= status.warm_bytes / 4 * 5
    };
    wait_for_stable_segments(client, is_reclaimed).await.map(drop)
}
