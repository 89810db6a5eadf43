//! `tiermem-bench wave`: the recall latency of turns while a large share of the data is demoted.
//!
//! The servers run the default policy on a stopped aging clock. One step of the clock takes the
//! cohort past the upload delay, so that it is uploaded and loses two of its three local copies.
//! With `--endpoints`, they must be empty and use the configuration from `--print-config`.

pub(crate) mod churn;
pub(crate) mod dataset;
mod io;
mod monitor;
mod plan;
pub(crate) mod probes;
pub(crate) mod report;
pub(crate) mod traffic;

use std::io::Write;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use rustix::process::{Pid, Signal, kill_process};
use tiermem_config::{Config, SchedulerMode};
use tokio_util::sync::CancellationToken;

use crate::aging;
use crate::cluster::{Cluster, ClusterArguments, run_until_signal};
use crate::cluster::{parse_duration, parse_positive_duration};
use crate::run_arguments::RunArguments;
use crate::tasks::run_concurrently;
use crate::turn::{self, Load, TiermemStore, Workload};
use dataset::{count_bytes, count_files, import_groups};
use monitor::{Monitor, Sample};
use plan::Plan;
use probes::Probes;
use report::{History, WaveReport};
use traffic::Traffic;

const GATE_BYTES_PER_SECOND: f64 = 139e6;
const GATE_OBJECTS_PER_SECOND: f64 = 833.0;
const GATE_COST_RATIO: f64 = 1.15;
const MIN_TURN_RATE: f64 = 2000.0;
const SATURATION_CONCURRENCY: usize = 128;
const SATURATION_DURATION: Duration = Duration::from_secs(4);
const SETUP_TIMEOUT: Duration = Duration::from_secs(900);
/// The time for which the run continues after a kill, at least.
const RECOVERY_DURATION: Duration = Duration::from_secs(80);
/// The wall-clock time that the step of the aging clock takes.
const CLOCK_STEP_DURATION: Duration = Duration::from_millis(500);
/// The final check reads one file in this many groups of the cohort.
const VERIFICATION_STRIDE: usize = 4;

/// The options of `wave`.
#[derive(Debug, clap::Args)]
pub struct WaveArguments {
    /// The I/O scheduler of the servers: feedback, fixed or off [default: as configured]
    #[arg(long, value_name = "MODE")]
    scheduler: Option<SchedulerMode>,
    /// The payload bytes that become due; the default takes 60 s at the rate of the gate
    #[arg(long, value_name = "SIZE", default_value = "8.34GB", value_parser = parse_wave_size)]
    wave_size: ByteSize,
    /// The percentage of the stored bytes and objects that becomes due
    #[arg(long, default_value = "30", value_parser = clap::value_parser!(u64).range(1..=100))]
    wave_percent: u64,
    /// Turns each second [default: a quarter of the measured saturation rate, at least 2000]
    #[arg(long, value_parser = turn::parse_rate)]
    rate: Option<f64>,
    /// The number of groups that run turns
    #[arg(long, value_name = "COUNT", default_value = "20000")]
    groups: NonZeroUsize,
    /// The time under load before the quiet period
    #[arg(long, value_name = "DURATION", default_value = "20s", value_parser = parse_duration)]
    warmup: Duration,
    /// The length of the quiet periods before and after the wave
    #[arg(long, value_name = "DURATION", default_value = "30s", value_parser = parse_positive_duration)]
    quiet: Duration,
    /// Read this many month-old files of each of 16 KiB, 256 KiB and 1 MiB, and through new clients
    #[arg(long, value_name = "COUNT", default_value = "0")]
    probes: usize,
    /// The addresses of `tiermem-bench tcp-reference` on the machines behind --endpoints
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',')]
    tcp_reference: Vec<String>,
    /// The limit for reaching the cost gate after the last upload
    #[arg(long, value_name = "DURATION", default_value = "60s", value_parser = parse_duration)]
    reclamation_timeout: Duration,
    /// Kill one node when half of the wave has been uploaded; with --endpoints, ask for it then
    #[arg(long)]
    kill_node: bool,
    /// Overrides `cluster.failure_timeout`
    #[arg(long, value_name = "DURATION", value_parser = parse_positive_duration)]
    failure_timeout: Option<Duration>,
    /// Print the configuration that the servers behind --endpoints need, and exit
    #[arg(long)]
    print_config: bool,
    #[command(flatten)]
    run: RunArguments,
    #[command(flatten)]
    cluster: ClusterArguments,
}

fn parse_wave_size(text: &str) -> Result<ByteSize> {
    let size = text.parse().map_err(anyhow::Error::msg)?;
    let range = ByteSize::mb(1)..=ByteSize::tb(10);
    ensure!(range.contains(&size), "the size must be between 1 MB and 10 TB");
    Ok(size)
}

impl WaveArguments {
    fn compute_stored_bytes(&self) -> u64 {
        self.wave_size.as_u64() * 100 / self.wave_percent
    }

    /// The duration of the wave at the rate of the gate.
    fn compute_gate_duration(&self) -> Duration {
        Duration::from_secs_f64(self.wave_size.as_u64() as f64 / GATE_BYTES_PER_SECOND)
    }
}

/// Runs the benchmark. Fails after the report if an answer was wrong.
pub fn run_benchmark(arguments: &WaveArguments, output: &mut dyn Write) -> Result<()> {
    let seed = arguments.run.resolve_seed();
    let mut config = match arguments.cluster.has_endpoints() {
        true => Config::default(),
        false => arguments.cluster.load_local_config()?,
    };
    plan::adjust_config(arguments, &mut config)?;
    if arguments.print_config {
        return Ok(output.write_all(config.to_toml().as_bytes())?);
    }
    let report = arguments.cluster.run_with_config(
        Some(config.clone()),
        arguments.run.timeout,
        async |cluster| {
            run_until_signal(Run::new(arguments, cluster, &config, seed)?.measure_wave()).await
        },
    )?;
    crate::write_report(output, &report, arguments.run.json)?;
    ensure!(report.wrong_answers == 0, "{} answers were wrong", report.wrong_answers);
    Ok(())
}

/// The samples at the boundaries of the periods.
struct Milestones {
    quiet_start: Sample,
    wave_start: Sample,
    kill_time: Option<Instant>,
    wave_end: Sample,
    reclamation_end: Sample,
    quiet_end: Sample,
}

struct Run<'a> {
    arguments: &'a WaveArguments,
    cluster: &'a Cluster,
    config: &'a Config,
    seed: u64,
    plan: Plan,
    workload: Arc<Workload<TiermemStore>>,
    /// The month-old files for the last period, which a long wave must not use up.
    reserved_file_count: Arc<AtomicUsize>,
    creation_time: Instant,
}

impl<'a> Run<'a> {
    fn new(
        arguments: &'a WaveArguments,
        cluster: &'a Cluster,
        config: &'a Config,
        seed: u64,
    ) -> Result<Self> {
        let (client, group_count) = (&cluster.client, arguments.groups.get());
        Ok(Self {
            arguments,
            cluster,
            config,
            seed,
            plan: Plan::new(arguments, client, seed, &mut SmallRng::seed_from_u64(!seed)),
            workload: Workload::new(TiermemStore::new(client, group_count), seed, group_count)?,
            reserved_file_count: Arc::default(),
            creation_time: Instant::now(),
        })
    }

    fn print_progress(&self, message: impl std::fmt::Display) {
        eprintln!("{:4} s: {message}", self.creation_time.elapsed().as_secs());
    }

    fn create_monitor(&self) -> Monitor<'_> {
        let mut monitor = Monitor::new(&self.cluster.client, self.workload.get_store());
        monitor.data_directory = self.cluster.local.as_ref().map(|local| local.data_directory());
        monitor
    }

    async fn measure_wave(&self) -> Result<WaveReport> {
        let Self { arguments, plan, workload, seed, .. } = self;
        let mut rng = SmallRng::seed_from_u64(*seed);
        let history_sample = self.load_data().await?;
        let saturation_rate = match arguments.rate {
            Some(_) => None,
            None => Some(self.measure_saturation(rng.random()).await?),
        };
        let default_rate = saturation_rate.map_or(0.0, |rate| rate / 4.0).max(MIN_TURN_RATE);
        let turn_rate = arguments.rate.unwrap_or(default_rate);
        let month_old_files = plan.list_month_old_files(&mut rng);
        let expected_duration = arguments.warmup
            + 2 * arguments.quiet
            + arguments.compute_gate_duration()
            + RECOVERY_DURATION * u32::from(arguments.kill_node);
        let month_old_rate = month_old_files.len() as f64 / expected_duration.as_secs_f64();
        let quiet_file_count = (month_old_rate * arguments.quiet.as_secs_f64()) as usize;
        self.reserved_file_count.store(quiet_file_count, Ordering::Relaxed);
        let traffic = Traffic {
            workload: workload.clone(),
            turn_rate,
            cohort_files: plan.list_cohort_files(),
            month_old_rate,
            reserved_file_count: self.reserved_file_count.clone(),
            month_old_files,
        };

        let (mut monitor, cancellation) = (self.create_monitor(), CancellationToken::new());
        let probes = Probes {
            client: self.cluster.client.clone(),
            client_factory: self.cluster.client_factory.clone(),
            workload: workload.clone(),
            files: plan.probe_files.clone(),
            file_rate: arguments.probes as f64 / expected_duration.as_secs_f64(),
            references: probes::connect_references(self.cluster, &arguments.tcp_reference).await?,
        };
        let probes = probes.generate_requests(SmallRng::from_rng(&mut rng), cancellation.clone());
        let requests = traffic.generate_requests(rng, cancellation.clone());
        let (operations, probes, milestones) = tokio::try_join!(requests, probes, async {
            let _guard = cancellation.drop_guard_ref();
            self.run_periods(&mut monitor).await
        })?;
        self.verify_data().await?;
        if let Ok(path) = std::env::var("OPERATIONS") {
            let (now, unix) = (Instant::now(), std::time::UNIX_EPOCH.elapsed()?);
            let lines = operations.iter().map(|o| format!("{:?} {} {}\n", o.kind, (unix - (now - o.start_time)).as_millis(), o.latency.as_micros()));
            std::fs::write(path, lines.collect::<String>())?;
        }
        let rates = (saturation_rate, turn_rate);
        let history = History::new([operations, probes].concat());
        Ok(self.build_report(&history, &monitor.samples, &milestones, &history_sample, rates))
    }

    /// Returns the state of the cluster with only the history, after its placement has converged.
    async fn load_data(&self) -> Result<Sample> {
        let (ideal, prices) = (self.plan.ideal_before_wave, &self.config.prices);
        let mut monitor = self.create_monitor();
        let stored_bytes = monitor.take_sample().await?.count_payload_bytes();
        ensure!(stored_bytes == 0, "the cluster holds {stored_bytes} bytes, but must be empty");
        self.print_progress(format_args!("importing a year of history; seed {}", self.seed));
        import_groups(&self.plan.history).await?;
        import_groups(&self.plan.probe_files).await?;
        self.print_progress("waiting for the placement of the history");
        let is_placed = |sample: &Sample| sample.has_placement(ideal);
        monitor.wait_until("the upload of the history", SETUP_TIMEOUT, is_placed).await?;
        let is_reclaimed = |s: &Sample| s.compute_cost_ratio(ideal, prices) <= GATE_COST_RATIO;
        let deadline = Instant::now() + self.arguments.reclamation_timeout;
        let sample = monitor.sample_until(deadline, is_reclaimed).await?;
        self.print_progress("importing the cohort and the groups of the turns");
        import_groups(&self.plan.cohort).await?;
        self.workload.preload_groups().await?;
        Ok(sample)
    }

    async fn measure_saturation(&self, seed: u64) -> Result<f64> {
        self.print_progress("measuring the saturation rate");
        let start_time = Instant::now() + SATURATION_DURATION / 4;
        let load = Load::ClosedLoop { concurrency: SATURATION_CONCURRENCY };
        let window = start_time..start_time + SATURATION_DURATION;
        let measurements = turn::generate_load(self.workload.clone(), load, seed, window).await?;
        Ok(measurements.completed_turn_count as f64 / SATURATION_DURATION.as_secs_f64())
    }

    async fn run_periods(&self, monitor: &mut Monitor<'_>) -> Result<Milestones> {
        let (arguments, ideal) = (self.arguments, self.plan.ideal_after_wave);
        self.print_progress("warming up, then measuring the quiet period");
        let quiet_start =
            monitor.sample_until(Instant::now() + arguments.warmup, |_| false).await?;
        let wave_start =
            monitor.sample_until(quiet_start.time + arguments.quiet, |_| false).await?;
        let cohort_bytes = count_bytes(&self.plan.cohort);
        let final_bytes = ideal.warm_bytes + ideal.cold_bytes;
        ensure!(
            wave_start.count_uploaded_bytes() + cohort_bytes == final_bytes,
            "uploads have started before the wave: {wave_start:?}"
        );

        self.print_progress("starting the wave");
        self.advance_clock().await?;
        let timeout = SETUP_TIMEOUT + 4 * arguments.compute_gate_duration();
        let mut kill_time = None;
        if arguments.kill_node {
            let is_at_peak =
                |s: &Sample| s.count_uploaded_bytes() + cohort_bytes / 2 >= final_bytes;
            monitor.wait_until("half of the wave", timeout, is_at_peak).await?;
            kill_time = Some(self.kill_node(monitor).await?);
        }
        let is_uploaded = |sample: &Sample| sample.count_uploaded_bytes() >= final_bytes;
        let wave_end = monitor.wait_until("the end of the wave", timeout, is_uploaded).await?;

        self.print_progress("waiting for the reclamation of segments");
        if let Some(kill_time) = kill_time {
            monitor.sample_until(kill_time + RECOVERY_DURATION, |_| false).await?;
        }
        let prices = &self.config.prices;
        let is_reclaimed = |s: &Sample| s.compute_cost_ratio(ideal, prices) <= GATE_COST_RATIO;
        let deadline = wave_end.time + arguments.reclamation_timeout;
        let reclamation_end = monitor.sample_until(deadline, is_reclaimed).await?;
        self.print_progress("measuring the quiet period after the wave");
        self.reserved_file_count.store(0, Ordering::Relaxed);
        let quiet_end =
            monitor.sample_until(reclamation_end.time + arguments.quiet, |_| false).await?;
        Ok(Milestones { quiet_start, wave_start, kill_time, wave_end, reclamation_end, quiet_end })
    }

    async fn advance_clock(&self) -> Result<()> {
        let step = aging::compute_clock_step(self.config.policy.upload_delay).mul_f64(1.05);
        aging::advance_clock(&self.cluster.client, step, CLOCK_STEP_DURATION, 0.0).await
    }

    /// Returns the time of the kill, or for a running cluster that of the last sample before it.
    async fn kill_node(&self, monitor: &mut Monitor<'_>) -> Result<Instant> {
        let Some(local) = &self.cluster.local else {
            self.print_progress("kill one node now");
            let is_killed = |sample: &Sample| sample.reachable_count < sample.node_count;
            monitor.wait_until("an unreachable node", SETUP_TIMEOUT, is_killed).await?;
            let sample = monitor.samples.iter().rfind(|sample| !is_killed(sample));
            return Ok(sample.context("a node was unreachable from the start")?.time);
        };
        let node = local.node(self.seed as usize % local.nodes().len());
        self.print_progress(format_args!("killing {}", node.name()));
        let pid = node.pid().and_then(|pid| Pid::from_raw(pid.cast_signed()));
        kill_process(
            pid.with_context(|| format!("{} is not running", node.name()))?,
            Signal::KILL,
        )?;
        Ok(Instant::now())
    }

    async fn verify_data(&self) -> Result<()> {
        self.print_progress("verifying the groups of the turns and a sample of the cohort");
        self.workload.verify_groups().await?;
        let reads = self.plan.cohort.iter().step_by(VERIFICATION_STRIDE).map(|group| {
            let (group, workload) = (group.clone(), self.workload.clone());
            async move { group.read_file(0, &workload.wrong_answers).await.map(drop) }
        });
        run_concurrently(SATURATION_CONCURRENCY, reads).await
    }

    fn build_report(
        &self,
        history: &History,
        samples: &[Sample],
        milestones: &Milestones,
        history_sample: &Sample,
        (saturation_turns_per_second, turns_per_second): (Option<f64>, f64),
    ) -> WaveReport {
        let Milestones { quiet_start, wave_start, kill_time, wave_end, reclamation_end, quiet_end } =
            milestones;
        let (plan, config) = (&self.plan, self.config);
        let quiet = history.describe_period(quiet_start, wave_start);
        let wave = history.describe_period(wave_start, wave_end);
        let quiet_after = history.describe_period(reclamation_end, quiet_end);
        // A stall in one quiet period must not make the wave look harmless.
        let quiet_p99_ms = quiet.recall.p99_ms.min(quiet_after.recall.p99_ms);
        let window_p99s = history.list_window_p99s(wave_start.time..reclamation_end.time);
        let window_p99_ratios: Vec<_> =
            window_p99s.iter().map(|p99_ms| p99_ms / quiet_p99_ms).collect();
        let (wave_bytes, wave_file_count) = (count_bytes(&plan.cohort), count_files(&plan.cohort));
        let demotion_bytes_per_second = wave_bytes as f64 / wave.duration_s;
        let demotion_objects_per_second = wave_file_count as f64 / wave.duration_s;
        let cost_ratio = reclamation_end.compute_cost_ratio(plan.ideal_after_wave, &config.prices);
        let disk_count = if self.cluster.local.is_some() { 1 } else { wave_start.node_count };
        WaveReport {
            seed: self.seed,
            scheduler: config.scheduler.mode,
            wave_p99_ratio: wave.recall.p99_ms / quiet_p99_ms,
            max_window_p99_ratio: window_p99_ratios.iter().copied().fold(0.0, f64::max),
            wave_commit_p99_ratio: wave.commit.p99_ms
                / quiet.commit.p99_ms.min(quiet_after.commit.p99_ms),
            month_old_p99_ms: wave.month_old.p99_ms,
            demotion_bytes_per_second,
            demotion_objects_per_second,
            cost_ratio,
            three_copy_cost_ratio: reclamation_end.compute_three_copy_ratio(&config.prices),
            history_three_copy_cost_ratio: history_sample.compute_three_copy_ratio(&config.prices),
            gates_passed: demotion_bytes_per_second >= GATE_BYTES_PER_SECOND * disk_count as f64
                && demotion_objects_per_second >= GATE_OBJECTS_PER_SECOND * disk_count as f64
                && cost_ratio <= GATE_COST_RATIO,
            errors: self.workload.errors.get_count(),
            wrong_answers: self.workload.wrong_answers.get_count(),
            saturation_turns_per_second,
            turns_per_second,
            wave_bytes,
            wave_byte_share: wave_bytes as f64 / wave_start.count_payload_bytes() as f64,
            wave_object_share: wave_file_count as f64 / plan.object_count as f64,
            reclamation_s: (reclamation_end.time - wave_end.time).as_secs_f64(),
            quiet,
            wave,
            quiet_after,
            window_p99_ratios,
            node_failure: kill_time
                .map(|time| history.describe_failure(time..reclamation_end.time)),
            final_bytes: *reclamation_end,
            hardware: self.cluster.hardware.clone(),
            timeline: history.build_timeline(samples, wave_start.time),
        }
    }
}
