//! `tiermem-bench churn`: the storage cost while groups of all ages are overwritten and deleted.
//!
//! Each group is replaced by one of the same size and idle time, on a stopped aging clock. The ideal
//! placement is therefore constant, and all cost above it is garbage or an unfinished migration.

use std::fmt;
use std::io::Write;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use serde::Serialize;
use tiermem_config::Config;

use super::dataset::{FileGroup, MEAN_FILE_BYTES, count_bytes, draw_sizes, import_groups};
use super::files::GROUP_FILE_COUNT;
use super::monitor::{IdealPlacement, Monitor, Sample};
use super::plan::{compute_idle_time, size_tiers};
use super::{SATURATION_CONCURRENCY, SETUP_TIMEOUT, parse_wave_size};
use crate::cluster::{Cluster, ClusterArguments, parse_positive_duration, run_until_signal};
use crate::failures::FailureLog;
use crate::host::Hardware;
use crate::run_arguments::RunArguments;
use crate::tasks::run_concurrently;
use crate::turn::TiermemStore;

/// The options of `churn`.
#[derive(Debug, clap::Args)]
pub struct ChurnArguments {
    /// The live payload bytes, evenly aged over a year
    #[arg(long, value_name = "SIZE", default_value = "10GB", value_parser = parse_wave_size)]
    size: ByteSize,
    /// The time in which as many bytes are replaced as are stored
    #[arg(long, value_name = "DURATION", default_value = "30m", value_parser = parse_positive_duration)]
    turnover_time: Duration,
    /// The length of the churn; its second half is measured
    #[arg(long, value_name = "DURATION", default_value = "20m", value_parser = parse_positive_duration)]
    duration: Duration,
    #[command(flatten)]
    run: RunArguments,
    #[command(flatten)]
    cluster: ClusterArguments,
}

/// The output of `churn`; `docs/reference/benchmark-program.md` defines the keys.
#[derive(Debug, Serialize)]
struct ChurnReport {
    seed: u64,
    cost_ratio: f64,
    max_cost_ratio: f64,
    three_copy_cost_ratio: f64,
    replaced_bytes: u64,
    wrong_answers: u64,
    final_bytes: Sample,
    hardware: Hardware,
}

impl fmt::Display for ChurnReport {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let Self { seed, cost_ratio, max_cost_ratio, three_copy_cost_ratio, .. } = self;
        let replaced_size = ByteSize(self.replaced_bytes).display().si();
        writeln!(formatter, "churn: {replaced_size} replaced; seed {seed}")?;
        writeln!(formatter, "cost ratio: mean {cost_ratio:.3}, maximum {max_cost_ratio:.3}")?;
        writeln!(formatter, "three NVMe copies cost {three_copy_cost_ratio:.1}x as much")?;
        writeln!(formatter, "wrong answers: {}\nhardware: {}", self.wrong_answers, self.hardware)
    }
}

/// Runs the benchmark. Fails after the report if an answer was wrong.
pub fn run_benchmark(arguments: &ChurnArguments, output: &mut dyn Write) -> Result<()> {
    let mut config = arguments.cluster.load_local_config()?;
    size_tiers(arguments.size.as_u64(), &mut config)?;
    let report = arguments.cluster.run_with_config(
        Some(config.clone()),
        arguments.run.timeout,
        async |cluster| run_until_signal(measure_churn(arguments, cluster, &config)).await,
    )?;
    crate::write_report(output, &report, arguments.run.json)?;
    ensure!(report.wrong_answers == 0, "{} answers were wrong", report.wrong_answers);
    Ok(())
}

async fn measure_churn(
    arguments: &ChurnArguments,
    cluster: &Cluster,
    config: &Config,
) -> Result<ChurnReport> {
    let seed = arguments.run.resolve_seed();
    let (client, rng) = (&cluster.client, &mut SmallRng::seed_from_u64(seed));
    let sizes = draw_sizes(arguments.size.as_u64(), MEAN_FILE_BYTES, rng);
    let group_count = sizes.len().div_ceil(GROUP_FILE_COUNT);
    let create_group = |index: usize, content_seed: u64| {
        let group_sizes = sizes.chunks(GROUP_FILE_COUNT).nth(index).unwrap_or_default().to_vec();
        let idle_time = compute_idle_time(group_count - 1 - index, group_count);
        FileGroup::new(client, content_seed, format!("churn-{index}"), group_sizes, idle_time)
    };
    let mut groups: Vec<_> = (0..group_count).map(|index| create_group(index, seed)).collect();
    let ideal = IdealPlacement::for_aged_groups(&groups, &config.policy);
    let store = TiermemStore::new(client, 0);
    let mut monitor = Monitor::new(client, &store);
    eprintln!("importing a year of history; seed {seed}");
    import_groups(&groups).await?;
    let is_placed = |sample: &Sample| sample.has_placement(ideal);
    monitor.wait_until("the upload of the history", SETUP_TIMEOUT, is_placed).await?;

    eprintln!("replacing groups");
    let (start_time, mut replaced_bytes) = (Instant::now(), 0);
    let end_time = start_time + arguments.duration;
    let replace_groups = async {
        while Instant::now() < end_time {
            let index = rng.random_range(0..group_count);
            if rng.random() {
                groups[index].delete_group().await?;
            }
            groups[index] = create_group(index, rng.random());
            import_groups(&groups[index..=index]).await?;
            replaced_bytes += count_bytes(&groups[index..=index]);
            let turnover_count = replaced_bytes as f64 / arguments.size.as_u64() as f64;
            let next_time = start_time + arguments.turnover_time.mul_f64(turnover_count);
            tokio::time::sleep_until(next_time.min(end_time).into()).await;
        }
        Ok(())
    };
    let ((), final_bytes) =
        tokio::try_join!(replace_groups, monitor.sample_until(end_time, |_| false))?;

    eprintln!("verifying one file of each group");
    let wrong_answers = Arc::new(FailureLog::new("wrong answer"));
    let reads = groups.iter().map(|group| {
        let (group, wrong_answers) = (group.clone(), wrong_answers.clone());
        async move { group.read_file(0, &wrong_answers).await.map(drop) }
    });
    run_concurrently(SATURATION_CONCURRENCY, reads).await?;

    let mut samples = monitor.samples;
    samples.retain(|sample| sample.time >= start_time + arguments.duration / 2);
    let cost_ratios = samples.iter().map(|s| s.compute_cost_ratio(ideal, &config.prices));
    let three_copy_ratios = samples.iter().map(|s| s.compute_three_copy_ratio(&config.prices));
    Ok(ChurnReport {
        seed,
        cost_ratio: cost_ratios.clone().sum::<f64>() / samples.len() as f64,
        max_cost_ratio: cost_ratios.fold(0.0, f64::max),
        three_copy_cost_ratio: three_copy_ratios.sum::<f64>() / samples.len() as f64,
        replaced_bytes,
        wrong_answers: wrong_answers.get_count(),
        final_bytes,
        hardware: cluster.hardware.clone(),
    })
}
