//! `tiermem-bench scale`: open-loop turns and a demotion wave, from any number of generators.
//!
//! Each generator owns a slice of the groups, so it can verify every answer alone, and samples a slice of
//! the nodes. All follow one schedule from a common start time, and `scale-merge` adds up their results.
//!
//! Invariant: once the turns have started, a generator reports, whatever fails.

mod comparison;
mod final_read;
mod generator;
mod popularity;
mod rendezvous;
mod repair;
mod report;
mod results;
mod setup;
mod timeline;

use std::io::Write;
use std::num::{NonZeroU32, NonZeroUsize};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;

use crate::archive_rate::{ArchiveRate, ArchiveRateReport};
use crate::cluster::{ClusterArguments, parse_duration, parse_positive_duration};
use crate::run_arguments::RunArguments;
use crate::turn;
use crate::wave::WaveKind;
use generator::run_generator;
use popularity::Slice;
use report::Report;
use results::Results;

/// The options of `scale`. All generators of a run take the same ones, except for `--slice`.
#[derive(Debug, clap::Args)]
pub struct ScaleArguments {
    /// The part of the groups, the rate and the wave that this generator runs
    #[arg(long, value_name = "INDEX/COUNT", default_value = "0/1")]
    slice: Slice,
    /// The groups of all generators; each is preloaded with 150 KiB
    #[arg(long, value_name = "COUNT", default_value = "10000")]
    groups: NonZeroUsize,
    /// Turns a second of all generators; several rates run one after the other
    #[arg(long, value_name = "RATE,...", default_value = "667", value_delimiter = ',')]
    #[arg(value_parser = turn::parse_rate)]
    rate: Vec<f64>,
    /// The time at each rate, rounded up to whole windows
    #[arg(long, default_value = "60s", value_parser = parse_positive_duration)]
    duration: Duration,
    /// The resolution of the timeline
    #[arg(long, value_name = "DURATION", default_value = "10s", value_parser = parse_window)]
    window: Duration,
    /// The start of the turns, in seconds since the Unix epoch; it must leave time for the preload
    /// [default: the end of the preload]
    #[arg(long, value_name = "SECONDS")]
    start_at: Option<u64>,
    /// Start the turns once all generators with this new name have finished their preload
    #[arg(long, value_name = "NAME", conflicts_with = "start_at")]
    run_name: Option<String>,
    /// The payload bytes of all generators that become due for demotion together
    #[arg(long, value_name = "SIZE", default_value = "0B")]
    wave_size: ByteSize,
    /// What becomes due
    #[arg(long, value_enum, default_value = "cooling")]
    kind: WaveKind,
    /// The percentage of the imported files that cools; the others stay warm
    #[arg(long, default_value = "30", value_parser = clap::value_parser!(u64).range(1..=100))]
    wave_percent: u64,
    /// The time from the start of the turns to the wave [default: three times --upload-delay for a cooling
    /// wave, otherwise 30s]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    wave_after: Option<Duration>,
    /// Sets `policy.upload_delay` of the cluster [default: 30s for a cooling wave, 6h for an upload wave,
    /// otherwise unchanged]
    #[arg(long, value_name = "DURATION", value_parser = parse_positive_duration)]
    upload_delay: Option<Duration>,
    /// The nodes that share the gate of one disk [default: all nodes of a cluster that it starts, otherwise 1]
    #[arg(long, value_name = "COUNT")]
    nodes_per_disk: Option<NonZeroU32>,
    /// The commits that this generator has in flight during the import
    #[arg(long, value_name = "COUNT", default_value = "128")]
    import_concurrency: NonZeroUsize,
    /// Before a wave, the nodes must have had no pending migration and no change of their space for this long
    #[arg(long, value_name = "DURATION", default_value = "12s", value_parser = parse_duration)]
    settle_time: Duration,
    /// The turns start after this time even if the nodes have not settled
    #[arg(long, value_name = "DURATION", default_value = "10m", value_parser = parse_duration)]
    settle_timeout: Duration,
    /// The percentage of the imported files that the final read verifies; it verifies all groups of the turns
    #[arg(long, default_value = "100", value_parser = clap::value_parser!(u64).range(0..=100))]
    verify_percent: u64,
    /// Receives the results for `scale-merge` when the turns have ended, and again after the final read
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
    /// Read this many month-old files of each of 16 KiB, 256 KiB and 1 MiB, and through new clients
    #[arg(long, value_name = "COUNT", default_value = "0")]
    probes: usize,
    /// The addresses of `tiermem-bench tcp-reference` on the machines behind --endpoints
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',')]
    tcp_reference: Vec<String>,
    #[command(flatten)]
    run: RunArguments,
    #[command(flatten)]
    cluster: ClusterArguments,
}

/// The options of `scale-merge`.
#[derive(Debug, clap::Args)]
pub struct MergeArguments {
    /// The --output or the JSON report of each generator, and the JSON reports of `archive-rate`
    #[arg(required = true, value_name = "FILE")]
    files: Vec<PathBuf>,
    /// Print the report as JSON
    #[arg(long)]
    json: bool,
}

fn parse_window(text: &str) -> Result<Duration> {
    let window = parse_duration(text)?;
    ensure!(window >= Duration::from_millis(100), "the window must be at least 100 ms");
    Ok(window)
}

impl ScaleArguments {
    /// `None` without a wave.
    fn get_wave_kind(&self) -> Option<WaveKind> {
        (self.wave_size.as_u64() > 0).then_some(self.kind)
    }

    /// `None` leaves the policy of the cluster unchanged.
    fn get_upload_delay(&self) -> Option<Duration> {
        self.upload_delay.or(self.get_wave_kind().map(WaveKind::get_default_upload_delay))
    }

    /// The upload delay, if the data of the turns is uploaded during the run.
    fn get_steady_upload_delay(&self) -> Option<Duration> {
        let is_steady = self.get_wave_kind() != Some(WaveKind::Upload);
        self.get_upload_delay().filter(|delay| is_steady && *delay < self.compute_total_duration())
    }

    fn get_wave_delay(&self) -> Duration {
        self.wave_after.unwrap_or(match self.kind {
            WaveKind::Cooling => 3 * self.get_upload_delay().unwrap_or_default(),
            WaveKind::Upload => Duration::from_secs(30),
        })
    }

    fn count_stage_windows(&self) -> usize {
        self.duration.div_duration_f64(self.window).ceil() as usize
    }

    fn compute_total_duration(&self) -> Duration {
        self.window.mul_f64((self.count_stage_windows() * self.rate.len()) as f64)
    }
}

/// Runs one generator. Fails after the report if an answer was wrong or the final read failed.
pub fn run_benchmark(arguments: &ScaleArguments, output: &mut dyn Write) -> Result<()> {
    let ScaleArguments { slice, groups, start_at, .. } = *arguments;
    ensure!(
        slice.count == 1 || start_at.is_some() || arguments.run_name.is_some(),
        "--slice has several parts; pass --start-at or --run-name"
    );
    ensure!(slice.count <= groups.get(), "--groups is {groups}, below the count of --slice");
    let (wave_delay, duration) = (arguments.get_wave_delay(), arguments.compute_total_duration());
    ensure!(
        arguments.get_wave_kind().is_none() || wave_delay < duration,
        "--wave-after is {wave_delay:?}, but the turns end after {duration:?}; raise --duration"
    );
    let compute_rates = |rate: &f64| slice.compute_group_rates(groups.get(), *rate);
    let stages = arguments.rate.iter().map(compute_rates).collect::<Result<Vec<_>>>()?;
    let results = arguments.cluster.run_with_cluster(arguments.run.timeout, async |cluster| {
        run_generator(arguments, stages, cluster).await
    })?;
    let report = Report::new(results, None, slice.count == 1);
    crate::write_report(output, &report, arguments.run.json)?;
    report.check_results()
}

/// Prints the report of several generators. Fails after it if one of them has failed or is missing.
pub fn merge_results(arguments: &MergeArguments, output: &mut dyn Write) -> Result<()> {
    #[derive(serde::Deserialize)]
    struct StoredReport {
        results: Option<Results>,
        archive_rate: Option<ArchiveRate>,
    }
    let (mut merged, mut merged_rate) = (None::<Results>, None::<ArchiveRate>);
    for path in &arguments.files {
        let mut add_file = || {
            match serde_json::from_slice(&std::fs::read(path)?)? {
                StoredReport { results: Some(results), .. } => {
                    let plan = &results.plan;
                    let window_count = plan.windows_per_stage * plan.rates.len();
                    ensure!(
                        window_count > 0 && results.windows.len() == window_count,
                        "its windows do not match its plan"
                    );
                    match &mut merged {
                        Some(merged) => merged.add_results(results)?,
                        None => merged = Some(results),
                    }
                }
                StoredReport { archive_rate: Some(rate), .. } => match &mut merged_rate {
                    Some(merged_rate) => merged_rate.add_rate(&rate)?,
                    None => merged_rate = Some(rate),
                },
                _ => bail!("it is not a result of `scale` or `archive-rate`"),
            }
            Ok(())
        };
        add_file().with_context(|| format!("cannot read {}", path.display()))?;
    }
    let Some(results) = merged else {
        let archive_rate = merged_rate.context("no file was given")?;
        return crate::write_report(output, &ArchiveRateReport { archive_rate }, arguments.json);
    };
    let (merged_count, slice_count) = (results.seeds.len(), results.plan.slice_count);
    let report = Report::new(results, merged_rate, true);
    crate::write_report(output, &report, arguments.json)?;
    ensure!(merged_count == slice_count, "the files hold {merged_count} of {slice_count} slices");
    report.check_results()
}
