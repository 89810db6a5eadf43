//! The steps of one run of `wave`.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use rustix::process::{Pid, Signal, kill_process};
use tiermem_config::Config;
use tokio_util::sync::CancellationToken;

use super::dataset::{count_bytes, count_files, import_groups};
use super::files::step_clock;
use super::monitor::{Monitor, Sample};
use super::plan::Plan;
use super::probes::{self, Probes};
use super::report::{History, WaveReport};
use super::traffic::{Operation, OperationKind, Traffic};
use super::{SATURATION_CONCURRENCY, SETUP_TIMEOUT, WaveArguments, WaveKind, disk_probe};
use crate::aging;
use crate::cluster::Cluster;
use crate::convergence::wait_for_stable_segments;
use crate::profile::{
    GATE_BYTES_PER_SECOND, Progress, Sampler, WaveContents, WaveSchedule, WaveSummary,
};
use crate::tasks::run_concurrently;
use crate::turn::{self, Load, TiermemStore, Workload, ZIPF_EXPONENT};

const GATE_OBJECTS_PER_SECOND: f64 = 833.0;
const GATE_COST_RATIO: f64 = 1.15;
const MIN_TURN_RATE: f64 = 2000.0;
const MAX_MONTH_OLD_RATE: f64 = 100.0;
const SATURATION_DURATION: Duration = Duration::from_secs(4);
/// The time for which the run continues after a kill, at least.
const RECOVERY_DURATION: Duration = Duration::from_secs(80);
const NODE_SAMPLE_INTERVAL: Duration = Duration::from_millis(500);
/// The import of a cooling wave pauses after this many groups, about 1 GB, until the previous ones are
/// uploaded. Otherwise, the disk would need three copies of everything.
const IMPORT_BATCH_LENGTH: usize = 6000;
/// The final check reads one file in this many groups of the wave, and of those that stay.
const VERIFICATION_STRIDE: usize = 4;

/// The samples at the boundaries of the periods.
struct Milestones {
    quiet_start: Sample,
    wave_start: Sample,
    kill_time: Option<Instant>,
    migration_end: Sample,
    /// When each node had freed its space in a cooling wave, and `migration_end` in an upload wave.
    wave_end: Sample,
    reclamation_end: Sample,
    quiet_end: Sample,
    returning_reads: Vec<Operation>,
}

/// What the import has measured.
struct Setup {
    /// The state with only the year of history.
    history_sample: Option<Sample>,
    saturation_rate: Option<f64>,
}

/// The samples of the nodes, and what their analysis needs.
struct Profile {
    origin: Instant,
    sampler: Sampler,
    schedule: WaveSchedule,
    contents: WaveContents,
}

impl Profile {
    /// Calls `inspect` with the progress so far.
    fn inspect_progress<T>(&self, inspect: impl FnOnce(&Progress) -> T) -> T {
        inspect(&Progress::new(&self.schedule, &self.contents, &self.sampler.get_series()))
    }

    fn convert_time(&self, time: Instant) -> f64 {
        (time - self.origin).as_secs_f64()
    }
}

pub struct Run<'a> {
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
    pub fn new(
        arguments: &'a WaveArguments,
        cluster: &'a Cluster,
        config: &'a Config,
        seed: u64,
    ) -> Result<Self> {
        let (client, group_count) = (&cluster.client, arguments.groups.get());
        let mut store = TiermemStore::new(client, group_count);
        if arguments.kind == WaveKind::Cooling {
            store = store.with_uploaded_preload(config.policy.upload_delay);
        }
        Ok(Self {
            arguments,
            cluster,
            config,
            seed,
            plan: Plan::new(arguments, config, client, seed, &mut SmallRng::seed_from_u64(!seed)),
            workload: Workload::new(store, seed, group_count)?,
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

    pub async fn measure_wave(&self) -> Result<WaveReport> {
        let Self { arguments, plan, workload, seed, .. } = self;
        let mut rng = SmallRng::seed_from_u64(*seed);
        let stored_bytes = self.create_monitor().take_sample().await?.count_payload_bytes();
        ensure!(stored_bytes == 0, "the cluster holds {stored_bytes} bytes, but must be empty");
        let references = probes::connect_references(self.cluster, &arguments.tcp_reference).await?;
        let setup = match arguments.kind {
            WaveKind::Cooling => self.load_cooling_wave(&mut rng).await?,
            WaveKind::Upload => self.load_upload_wave(&mut rng).await?,
        };
        let default_rate = setup.saturation_rate.map_or(0.0, |rate| rate / 4.0).max(MIN_TURN_RATE);
        let turn_rate = arguments.rate.unwrap_or(default_rate);
        let month_old_files = plan.list_month_old_files(&mut rng);
        let expected_duration = arguments.get_warmup()
            + 2 * arguments.quiet
            + arguments.compute_gate_duration()
            + RECOVERY_DURATION * u32::from(arguments.kill_node);
        let month_old_rate = (month_old_files.len() as f64 / expected_duration.as_secs_f64())
            .min(MAX_MONTH_OLD_RATE);
        let quiet_file_count = (month_old_rate * arguments.quiet.as_secs_f64()) as usize;
        self.reserved_file_count.store(quiet_file_count, Ordering::Relaxed);
        let traffic = Traffic {
            workload: workload.clone(),
            turn_rate,
            cohort_files: plan.list_cohort_files(arguments.kind),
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
            references,
        };
        let profile = self.start_profile(turn_rate).await?;
        let probes = probes.generate_requests(SmallRng::from_rng(&mut rng), cancellation.clone());
        let requests = traffic.generate_requests(rng, cancellation.clone());
        let disk_reads =
            disk_probe::measure_disk_reads(monitor.data_directory, cancellation.clone());
        let (operations, probes, disk_reads, milestones) =
            tokio::try_join!(requests, probes, disk_reads, async {
                let _guard = cancellation.drop_guard_ref();
                tokio::select! {
                    milestones = self.run_periods(&mut monitor, &profile) => milestones,
                    () = profile.sampler.record_samples(profile.origin, NODE_SAMPLE_INTERVAL) => {
                        unreachable!("the sampler never returns")
                    }
                }
            })?;
        self.verify_data().await?;
        let history = History::new(
            [&operations[..], &probes, &disk_reads, &milestones.returning_reads].concat(),
        );
        Ok(self.build_report(&history, &monitor.samples, &milestones, &profile, &setup, turn_rate))
    }

    async fn load_cooling_wave(&self, rng: &mut SmallRng) -> Result<Setup> {
        let (client, mut monitor) = (&self.cluster.client, self.create_monitor());
        self.print_progress(format_args!("importing the groups of the turns; seed {}", self.seed));
        self.workload.preload_groups().await?;
        let saturation_rate = self.measure_saturation(rng.random()).await?;
        if saturation_rate.is_some() {
            step_clock(client, self.config.policy.upload_delay, 0.0).await?;
        }
        self.print_progress("importing the files that cool among those that stay");
        import_groups(&self.plan.probe_files).await?;
        for batch in self.plan.files.list_in_import_order(rng).chunks(IMPORT_BATCH_LENGTH) {
            import_groups(batch).await?;
            let batch_bytes = count_bytes(batch);
            let is_uploaded = |sample: &Sample| sample.fresh_bytes <= batch_bytes;
            monitor.wait_until("the upload of the import", SETUP_TIMEOUT, is_uploaded).await?;
        }
        self.print_progress("waiting for their upload and compaction");
        let is_uploaded = |sample: &Sample| sample.fresh_bytes == 0;
        let sample =
            monitor.wait_until("the upload of the import", SETUP_TIMEOUT, is_uploaded).await?;
        ensure!(sample.cold_bytes == 0, "data has become cold before the wave: {sample:?}");
        if !self.arguments.get_reclamation_timeout().is_zero() {
            wait_for_stable_segments(client, |_| false).await?;
        }
        Ok(Setup { history_sample: None, saturation_rate })
    }

    async fn load_upload_wave(&self, rng: &mut SmallRng) -> Result<Setup> {
        let (ideal, prices) = (self.plan.history_placement, &self.config.prices);
        let mut monitor = self.create_monitor();
        self.print_progress(format_args!("importing a year of history; seed {}", self.seed));
        import_groups(&self.plan.history).await?;
        import_groups(&self.plan.probe_files).await?;
        self.print_progress("waiting for the placement of the history");
        let is_placed = |sample: &Sample| sample.has_placement(ideal);
        monitor.wait_until("the upload of the history", SETUP_TIMEOUT, is_placed).await?;
        let is_reclaimed = |s: &Sample| s.compute_cost_ratio(ideal, prices) <= GATE_COST_RATIO;
        let deadline = Instant::now() + self.arguments.get_reclamation_timeout();
        let history_sample = Some(monitor.sample_until(deadline, is_reclaimed).await?);
        self.print_progress("importing the files of the wave and the groups of the turns");
        import_groups(&self.plan.files.due).await?;
        self.workload.preload_groups().await?;
        Ok(Setup { history_sample, saturation_rate: self.measure_saturation(rng.random()).await? })
    }

    /// Returns `None` with `--rate`.
    async fn measure_saturation(&self, seed: u64) -> Result<Option<f64>> {
        if self.arguments.rate.is_some() {
            return Ok(None);
        }
        self.print_progress("measuring the saturation rate");
        let start_time = Instant::now() + SATURATION_DURATION / 4;
        let load = Load::ClosedLoop { concurrency: SATURATION_CONCURRENCY };
        let window = start_time..start_time + SATURATION_DURATION;
        let measurements = turn::generate_load(self.workload.clone(), load, seed, window).await?;
        Ok(Some(measurements.completed_turn_count as f64 / SATURATION_DURATION.as_secs_f64()))
    }

    /// For a cooling wave, it starts the aging clock. The turns must start at once.
    async fn start_profile(&self, turn_rate: f64) -> Result<Profile> {
        let (arguments, client) = (self.arguments, &self.cluster.client);
        let config = self.cluster.local.as_ref().map_or(self.config, |local| local.config());
        let warmup_s = arguments.get_warmup().as_secs_f64();
        let schedule = WaveSchedule {
            kind: arguments.kind,
            quiet_period_s: warmup_s..warmup_s + arguments.quiet.as_secs_f64(),
            sample_interval_s: NODE_SAMPLE_INTERVAL.as_secs_f64(),
            nodes_per_disk: config.scheduler.nodes_per_disk.map_or(1, Into::into),
            warm_copy_count: config.policy.warm_copy_count,
        };
        let weights = (1..=arguments.groups.get()).map(|rank| (rank as f64).powf(-ZIPF_EXPONENT));
        let total_weight: f64 = weights.clone().sum();
        let group_rates = weights.map(|weight| turn_rate * weight / total_weight);
        let contents = WaveContents {
            shard_bytes: self.plan.files.count_shard_bytes(client).await?,
            steady_fresh_bytes: (arguments.kind == WaveKind::Cooling)
                .then(|| turn::estimate_recent_bytes(group_rates, config.policy.upload_delay)),
        };
        let sampler = Sampler::new(self.cluster, 0, 1).await?;
        let origin = Instant::now();
        if arguments.kind == WaveKind::Cooling {
            aging::set_time_scale(client, 1.0).await?;
        }
        Ok(Profile { origin, sampler, schedule, contents })
    }

    async fn run_periods(
        &self,
        monitor: &mut Monitor<'_>,
        profile: &Profile,
    ) -> Result<Milestones> {
        let arguments = self.arguments;
        self.print_progress("warming up, then measuring the quiet period");
        let quiet_start_time = profile.origin + arguments.get_warmup();
        let quiet_start = monitor.sample_until(quiet_start_time, |_| false).await?;
        let wave_start =
            monitor.sample_until(quiet_start_time + arguments.quiet, |_| false).await?;

        self.print_progress("starting the wave");
        let returning_reads = self.plan.files.read_returning_groups(
            &self.workload,
            wave_start.time,
            arguments.compute_gate_duration(),
        );
        let wave = async {
            let (kill_time, migration_end) = self.wait_for_migration(monitor, profile).await?;
            self.print_progress("waiting for the reclamation of segments");
            let (wave_end, reclamation_end) =
                self.wait_for_reclamation(monitor, profile, migration_end, kill_time).await?;
            self.print_progress("measuring the quiet period after the wave");
            self.reserved_file_count.store(0, Ordering::Relaxed);
            let quiet_end =
                monitor.sample_until(reclamation_end.time + arguments.quiet, |_| false).await?;
            anyhow::Ok((kill_time, migration_end, wave_end, reclamation_end, quiet_end))
        };
        let (samples, returning_reads) = tokio::join!(wave, returning_reads);
        let (kill_time, migration_end, wave_end, reclamation_end, quiet_end) = samples?;
        Ok(Milestones {
            quiet_start,
            wave_start,
            kill_time,
            migration_end,
            wave_end,
            reclamation_end,
            quiet_end,
            returning_reads,
        })
    }

    /// Returns the time of the kill, and the first sample after the migration.
    async fn wait_for_migration(
        &self,
        monitor: &mut Monitor<'_>,
        profile: &Profile,
    ) -> Result<(Option<Instant>, Sample)> {
        let (arguments, wave_bytes) = (self.arguments, count_bytes(&self.plan.files.due));
        let placement = self.plan.history_placement;
        let count_migrated_bytes = |sample: &Sample| match arguments.kind {
            WaveKind::Cooling => sample.cold_bytes,
            WaveKind::Upload => sample
                .count_uploaded_bytes()
                .saturating_sub(placement.warm_bytes + placement.cold_bytes),
        };
        if arguments.kind == WaveKind::Upload {
            let sample = monitor.take_sample().await?;
            ensure!(
                count_migrated_bytes(&sample) == 0,
                "uploads have started before the wave: {sample:?}"
            );
            let step = aging::compute_clock_step(self.config.policy.upload_delay);
            step_clock(&self.cluster.client, step, 0.0).await?;
        }
        let timeout = SETUP_TIMEOUT + 4 * arguments.compute_gate_duration();
        let mut kill_time = None;
        if arguments.kill_node {
            let is_at_peak = |sample: &Sample| count_migrated_bytes(sample) >= wave_bytes / 2;
            monitor.wait_until("half of the wave", timeout, is_at_peak).await?;
            kill_time = Some(self.kill_node(monitor).await?);
        }
        let is_migrated = |sample: &Sample| {
            count_migrated_bytes(sample) >= wave_bytes
                && profile.inspect_progress(|progress| {
                    progress.select_cluster().find_migration_time().is_some()
                })
        };
        Ok((kill_time, monitor.wait_until("the end of the wave", timeout, is_migrated).await?))
    }

    /// Returns the first sample after the wave, and the first one that meets the cost gate.
    async fn wait_for_reclamation(
        &self,
        monitor: &mut Monitor<'_>,
        profile: &Profile,
        migration_end: Sample,
        kill_time: Option<Instant>,
    ) -> Result<(Sample, Sample)> {
        let (deadline, prices) =
            (migration_end.time + self.arguments.get_reclamation_timeout(), &self.config.prices);
        let mut wave_end = migration_end;
        if let Some(kill_time) = kill_time {
            monitor.sample_until(kill_time + RECOVERY_DURATION, |_| false).await?;
        } else if self.arguments.kind == WaveKind::Cooling {
            let is_freed = |progress: &Progress| {
                let mut nodes = progress.series.0.values();
                nodes.all(|node| progress.select_nodes(vec![node]).find_freeing_time().is_some())
            };
            wave_end =
                monitor.sample_until(deadline, |_| profile.inspect_progress(is_freed)).await?;
        }
        let is_reclaimed = |sample: &Sample| {
            let time_s = profile.convert_time(sample.time);
            profile.inspect_progress(|progress| progress.compute_cost_ratio(time_s, prices))
                <= GATE_COST_RATIO
        };
        Ok((wave_end, monitor.sample_until(deadline, is_reclaimed).await?))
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
        self.print_progress("verifying the groups of the turns and a sample of the files");
        self.workload.verify_groups().await?;
        let groups = self.plan.files.due.iter().chain(&self.plan.files.retained);
        let reads = groups.step_by(VERIFICATION_STRIDE).map(|group| {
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
        profile: &Profile,
        setup: &Setup,
        turns_per_second: f64,
    ) -> WaveReport {
        let Milestones {
            quiet_start,
            wave_start,
            kill_time,
            migration_end,
            wave_end,
            reclamation_end,
            quiet_end,
            ..
        } = milestones;
        let (plan, config) = (&self.plan, self.config);
        let cost_time_s = profile.convert_time(reclamation_end.time);
        let summary = profile.inspect_progress(|progress| {
            WaveSummary::new(progress, None, &config.prices, cost_time_s)
        });
        let quiet = history.describe_period(quiet_start, wave_start);
        let wave = history.describe_period(wave_start, wave_end);
        let quiet_after = history.describe_period(reclamation_end, quiet_end);
        // A stall in one quiet period must not make the wave look harmless.
        let quiet_p99_ms = quiet.recall.p99_ms.min(quiet_after.recall.p99_ms);
        let window_p99s = history.list_window_p99s(wave_start.time..reclamation_end.time);
        let window_p99_ratios: Vec<_> =
            window_p99s.iter().map(|p99_ms| p99_ms / quiet_p99_ms).collect();
        let (wave_bytes, wave_file_count) =
            (count_bytes(&plan.files.due), count_files(&plan.files.due));
        let migration_s = (migration_end.time - wave_start.time).as_secs_f64();
        let demotion_bytes_per_second = wave_bytes as f64 / migration_s;
        let demotion_objects_per_second = wave_file_count as f64 / migration_s;
        let disk_count = wave_start.node_count as f64 / f64::from(profile.schedule.nodes_per_disk);
        let returning_reads = wave_start.time..quiet_end.time;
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
            cost_ratio: summary.cost_ratio,
            three_copy_cost_ratio: reclamation_end.compute_three_copy_ratio(&config.prices),
            history_three_copy_cost_ratio: setup
                .history_sample
                .map(|sample| sample.compute_three_copy_ratio(&config.prices)),
            gates_passed: demotion_bytes_per_second >= GATE_BYTES_PER_SECOND * disk_count
                && demotion_objects_per_second >= GATE_OBJECTS_PER_SECOND * disk_count
                && summary.is_node_gate_passed
                && summary.cost_ratio <= GATE_COST_RATIO,
            errors: self.workload.errors.get_count(),
            wrong_answers: self.workload.wrong_answers.get_count(),
            saturation_turns_per_second: setup.saturation_rate,
            turns_per_second,
            wave_bytes,
            wave_byte_share: wave_bytes as f64 / wave_start.count_payload_bytes() as f64,
            wave_object_share: wave_file_count as f64 / plan.object_count as f64,
            reclamation_s: (reclamation_end.time - migration_end.time).as_secs_f64(),
            quiet,
            wave,
            quiet_after,
            window_p99_ratios,
            returning_reads: (!plan.files.returning.is_empty())
                .then(|| history.summarize_latency(OperationKind::ReturningRead, returning_reads)),
            summary,
            node_failure: kill_time
                .map(|time| history.describe_failure(time..reclamation_end.time)),
            final_bytes: *reclamation_end,
            hardware: self.cluster.hardware.clone(),
            timeline: history.build_timeline(samples, wave_start.time),
        }
    }
}
