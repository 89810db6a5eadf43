//! `tiermem-bench scale`: open-loop turns and a demotion wave, from any number of generators.
//!
//! Each generator owns a slice of the groups, so it can verify every
//! answer alone, and all follow one schedule from a common start time. `scale-merge` adds up their
//! results. The files of the wave are imported just short of the upload delay, and slice 0 advances the
//! aging clock past it.

mod comparison;
mod popularity;
mod rendezvous;
mod repair;
mod report;
mod results;

use std::io::Write;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use parking_lot::Mutex;
use rand::distr::weighted::WeightedIndex;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use rand_distr::Exp;
use rustix::time::{ClockId, clock_gettime};
use tiermem_client::Client;
use tokio::sync::Semaphore;
use tokio_util::sync::CancellationToken;

use crate::aging::{advance_clock, compute_clock_step};
use crate::cluster::{
    Cluster, ClusterArguments, parse_duration, parse_positive_duration, run_until_signal,
};
use crate::run_arguments::RunArguments;
use crate::schedule::run_dispatcher;
use crate::tasks::run_concurrently;
use crate::turn::{self, TiermemStore, Turn, Workload};
use crate::wave::dataset::{FileGroup, MEAN_FILE_BYTES, draw_sizes, import_groups};
use crate::wave::probes::{self, Probes};
use popularity::Slice;
use report::Report;
use results::{Plan, Results, Sample, Sampler, Window};

/// Bounds the memory of an overloaded generator. Further turns count as unsent.
const MAX_IN_FLIGHT_COUNT: u32 = 8192;
/// The wall-clock time that the step of the aging clock takes.
const CLOCK_STEP_DURATION: Duration = Duration::from_secs(3);
const FILES_PER_GROUP: usize = 6;
const FILE_CONCURRENCY: usize = 32;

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
    /// The resolution of the timeline; slice 0 reads the cluster status once in each window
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
    /// The time from the start of the turns to the wave
    #[arg(long, value_name = "DURATION", default_value = "30s", value_parser = parse_duration)]
    wave_after: Duration,
    /// The `policy.upload_delay` of the cluster, whose `policy.time_scale` must be 1
    #[arg(long, value_name = "DURATION", default_value = "6h", value_parser = parse_duration)]
    upload_delay: Duration,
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
    /// The output of `scale --json` of each generator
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

/// Runs one generator. Fails after the report if an answer was wrong or the final read failed.
pub fn run_benchmark(arguments: &ScaleArguments, output: &mut dyn Write) -> Result<()> {
    let ScaleArguments { slice, groups, start_at, .. } = *arguments;
    ensure!(
        slice.count == 1 || start_at.is_some() || arguments.run_name.is_some(),
        "--slice has several parts; pass --start-at or --run-name"
    );
    ensure!(slice.count <= groups.get(), "--groups is {groups}, below the count of --slice");
    let compute_rates = |rate: &f64| slice.compute_group_rates(groups.get(), *rate);
    let stages = arguments.rate.iter().map(compute_rates).collect::<Result<Vec<_>>>()?;
    let results = arguments.cluster.run_with_cluster(arguments.run.timeout, async |cluster| {
        run_until_signal(run_generator(arguments, stages, cluster)).await
    })?;
    let report = Report::new(results);
    crate::write_report(output, &report, arguments.run.json)?;
    report.check_results()
}

/// Prints the report of several generators. Fails after it if one of them has failed or is missing.
pub fn merge_results(arguments: &MergeArguments, output: &mut dyn Write) -> Result<()> {
    #[derive(serde::Deserialize)]
    struct StoredReport {
        results: Results,
    }
    let mut merged: Option<Results> = None;
    for path in &arguments.files {
        let read_report = || anyhow::Ok(serde_json::from_slice(&std::fs::read(path)?)?);
        let StoredReport { results } =
            read_report().with_context(|| format!("cannot read {}", path.display()))?;
        let plan = &results.plan;
        ensure!(
            plan.windows_per_stage > 0
                && results.windows.len() == plan.windows_per_stage * plan.rates.len(),
            "the windows in {} do not match its plan",
            path.display()
        );
        match &mut merged {
            Some(merged) => merged.add_results(results)?,
            None => merged = Some(results),
        }
    }
    let results = merged.context("no file was given")?;
    let (merged_count, slice_count) = (results.seeds.len(), results.plan.slice_count);
    let report = Report::new(results);
    crate::write_report(output, &report, arguments.json)?;
    ensure!(merged_count == slice_count, "the files hold {merged_count} of {slice_count} slices");
    report.check_results()
}

fn read_cpu_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default()
}

/// `stages` has the rate of each group in each stage.
async fn run_generator(
    arguments: &ScaleArguments,
    stages: Vec<Vec<f64>>,
    cluster: &Cluster,
) -> Result<Results> {
    let (client, seed) = (&cluster.client, arguments.run.resolve_seed());
    let (seed, group_count) = (seed.wrapping_add(arguments.slice.index as u64), stages[0].len());
    let mut rng = SmallRng::seed_from_u64(seed);
    let workload = Workload::new(TiermemStore::new(client, group_count), seed, group_count)?;
    eprintln!("preloading {group_count} groups with seed {seed}");
    let preload_start = Instant::now();
    workload.preload_groups().await?;
    let probe_count = arguments.probes.div_ceil(arguments.slice.count);
    let probes = Probes {
        client: client.clone(),
        client_factory: cluster.client_factory.clone(),
        workload: workload.clone(),
        files: probes::create_files(client, rng.random(), probe_count),
        file_rate: probe_count as f64 / arguments.duration.as_secs_f64() / stages.len() as f64,
        references: probes::connect_references(cluster, &arguments.tcp_reference).await?,
    };
    import_groups(&probes.files).await?;
    let get_start = |start_at: Option<u64>| match start_at {
        Some(seconds) => SystemTime::UNIX_EPOCH + Duration::from_secs(seconds.min(u32::MAX.into())),
        None => SystemTime::now(),
    };
    let wave_time = get_start(arguments.start_at) + arguments.wave_after;
    let cohort = import_cohort(arguments, client, wave_time, &mut rng).await?;
    let preload_s = preload_start.elapsed().as_secs_f64();

    let start_at = match &arguments.run_name {
        Some(name) => Some(rendezvous::agree_on_start(client, name, arguments.slice.count).await?),
        None => arguments.start_at,
    };
    let (start, now) = (get_start(start_at), Instant::now());
    let start_time = match start.duration_since(SystemTime::now()) {
        Ok(remaining) => now + remaining,
        Err(late) => now.checked_sub(late.duration()).context("--start-at is long past")?,
    };
    eprintln!("preloaded in {preload_s:.0} s; the turns start in {:.0?}", start_time - now);
    let windows_per_stage = arguments.duration.div_duration_f64(arguments.window).ceil() as usize;
    let timeline = Arc::new(Timeline {
        start_time,
        window: arguments.window,
        windows: Mutex::new(vec![Window::default(); windows_per_stage * stages.len()]),
    });
    tokio::time::sleep_until(start_time.into()).await;
    let cpu_start = read_cpu_time();
    let admin = Some(client).filter(|_| arguments.slice.index == 0);
    let (probe_rng, end_of_turns) = (SmallRng::from_rng(&mut rng), CancellationToken::new());
    let (turns, probe_operations, wave, samples) = tokio::join!(
        async {
            let _guard = end_of_turns.clone().drop_guard();
            timeline.clone().generate_turns(workload.clone(), stages, rng).await
        },
        probes.generate_requests(probe_rng, end_of_turns.clone()),
        start_wave(arguments, admin, start_time),
        timeline.sample_status(admin)
    );
    turns?;
    for operation in probe_operations? {
        timeline.update_window(operation.start_time, |window| window.record_probe(&operation));
    }
    wave.context("cannot advance the aging clock; check `time_scale` in the status")?;
    let generator_cpu_s = (read_cpu_time() - cpu_start).as_secs_f64();

    eprintln!("reading everything that was acknowledged");
    let verification = verify_data(&workload, cohort).await;
    let verification = verification.inspect_err(|error| eprintln!("error: {error:#}"));
    Ok(Results {
        plan: Plan {
            start_unix_s: start.duration_since(SystemTime::UNIX_EPOCH)?.as_secs(),
            slice_count: arguments.slice.count,
            group_count: arguments.groups.get(),
            rates: arguments.rate.clone(),
            windows_per_stage,
            window_s: arguments.window.as_secs_f64(),
            wave_bytes: arguments.wave_size.as_u64(),
            wave_start_s: arguments.wave_after.as_secs_f64(),
        },
        seeds: [(arguments.slice.index, seed)].into(),
        verified_slices: verification.iter().map(|()| arguments.slice.index).collect(),
        errors: workload.errors.get_count(),
        wrong_answers: workload.wrong_answers.get_count(),
        preload_s,
        generator_cpu_s,
        windows: std::mem::take(&mut timeline.windows.lock()),
        samples,
    })
}

/// Stores the files of this slice so that they are one clock step short of due at `wave_time`.
async fn import_cohort(
    arguments: &ScaleArguments,
    client: &Client,
    wave_time: SystemTime,
    rng: &mut SmallRng,
) -> Result<Vec<Arc<FileGroup>>> {
    let bytes = arguments.wave_size.as_u64() / arguments.slice.count as u64;
    let (sizes, seed) = (draw_sizes(bytes, MEAN_FILE_BYTES, rng), rng.random());
    let (run_id, mut cohort) = (rand::random::<u64>(), Vec::new());
    let step = compute_clock_step(arguments.upload_delay);
    let imports = sizes.chunks(FILES_PER_GROUP).map(|sizes| {
        let remaining = wave_time.duration_since(SystemTime::now()).unwrap_or_default();
        let namespace = format!("bench-{run_id:016x}-files-{}", cohort.len());
        let idle_time = arguments.upload_delay.saturating_sub(step + remaining);
        let group = FileGroup::new(client, seed, namespace, sizes.to_vec(), idle_time);
        cohort.push(group.clone());
        async move { import_groups(&[group]).await }
    });
    run_concurrently(FILE_CONCURRENCY, imports).await?;
    Ok(cohort)
}

/// Advances the aging clock by one step at `--wave-after`, if this generator is the `admin`.
async fn start_wave(
    arguments: &ScaleArguments,
    admin: Option<&Client>,
    start_time: Instant,
) -> Result<()> {
    let Some(client) = admin.filter(|_| arguments.wave_size.as_u64() > 0) else { return Ok(()) };
    tokio::time::sleep_until((start_time + arguments.wave_after).into()).await;
    let step = compute_clock_step(arguments.upload_delay);
    advance_clock(client, step, CLOCK_STEP_DURATION, 1.0).await
}

async fn verify_data(
    workload: &Arc<Workload<TiermemStore>>,
    cohort: Vec<Arc<FileGroup>>,
) -> Result<()> {
    workload.verify_histories().await?;
    let reads = cohort.into_iter().map(|group| {
        let workload = workload.clone();
        async move {
            for file_index in 0..group.sizes.len() {
                group.read_file(file_index, &workload.wrong_answers).await?;
            }
            Ok(())
        }
    });
    run_concurrently(FILE_CONCURRENCY, reads).await
}

/// The schedule of the turns, and their measurements.
struct Timeline {
    start_time: Instant,
    window: Duration,
    windows: Mutex<Vec<Window>>,
}

impl Timeline {
    fn update_window(&self, time: Instant, update: impl FnOnce(&mut Window)) {
        let index = (time - self.start_time).div_duration_f64(self.window) as usize;
        if let Some(window) = self.windows.lock().get_mut(index) {
            update(window);
        }
    }

    /// Runs all stages, and waits for the turns in flight. A late generator skips what has passed.
    async fn generate_turns(
        self: Arc<Self>,
        workload: Arc<Workload<TiermemStore>>,
        stages: Vec<Vec<f64>>,
        mut rng: SmallRng,
    ) -> Result<()> {
        let slots = Arc::new(Semaphore::new(MAX_IN_FLIGHT_COUNT as usize));
        let stage_duration = self.window * (self.windows.lock().len() / stages.len()) as u32;
        let dispatcher_slots = slots.clone();
        run_dispatcher(CancellationToken::new(), move |timer| {
            let mut time = Instant::now();
            for (number, rates) in (1..).zip(stages) {
                let (intervals, groups) =
                    (Exp::new(rates.iter().sum())?, WeightedIndex::new(rates)?);
                let end_time = self.start_time + stage_duration * number;
                while time < end_time && timer.sleep_until(time) {
                    let turn = Turn::draw(rng.sample(&groups), &mut rng);
                    if let Ok(slot) = dispatcher_slots.clone().try_acquire_owned() {
                        let (timeline, workload) = (self.clone(), workload.clone());
                        tokio::spawn(async move {
                            timeline.measure_turn(&workload, turn, time).await;
                            drop(slot);
                        });
                    } else {
                        self.update_window(time, |window| window.unsent_count += 1);
                    }
                    time += Duration::from_secs_f64(rng.sample(intervals));
                }
            }
            anyhow::Ok(())
        })
        .await??;
        drop(slots.acquire_many(MAX_IN_FLIGHT_COUNT).await?);
        Ok(())
    }

    async fn measure_turn(&self, workload: &Workload<TiermemStore>, turn: Turn, time: Instant) {
        let Some(times) = workload.execute_turn(turn).await else {
            return self.update_window(time, |window| window.failed_count += 1);
        };
        self.update_window(times.commit_end, |window| window.completed_count += 1);
        self.update_window(time, |window| {
            window.recall.record_latency(times.recall_end - time);
            window.commit.record_latency(times.commit_end - times.commit_start);
        });
    }

    /// Reads the status at the start and after each window. A failed read leaves a gap.
    async fn sample_status(&self, client: Option<&Client>) -> Vec<Sample> {
        let Some(client) = client else { return Vec::new() };
        let (mut sampler, mut samples) = (Sampler::default(), Vec::new());
        let window_count = self.windows.lock().len() as u32;
        for index in 0..=window_count {
            tokio::time::sleep_until((self.start_time + self.window * index).into()).await;
            let time_s = self.start_time.elapsed().as_secs_f64();
            match client.get_status().await {
                Ok(status) => samples.push(sampler.take_sample(status, time_s)),
                Err(error) => eprintln!("warning: cannot read the status: {error}"),
            }
        }
        samples
    }
}
