//! The life of one generator: its setup, its turns and its final read.

use std::io::{BufWriter, Write};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, anyhow};
use parking_lot::Mutex;
use rand::{SeedableRng, rngs::SmallRng};
use rustix::time::{ClockId, clock_gettime};
use tempfile::NamedTempFile;
use tiermem_client::Client;
use tokio_util::sync::CancellationToken;

use super::ScaleArguments;
use super::final_read::verify_data;
use super::results::{Plan, Results, Window};
use super::setup::{NODE_SAMPLE_INTERVAL, Setup, hash_run_name, prepare_run};
use super::timeline::Timeline;
use crate::aging::{compute_clock_step, set_time_scale};
use crate::cluster::{Cluster, run_until_signal};
use crate::profile::GATE_BYTES_PER_SECOND;
use crate::retries::Retries;
use crate::wave::WaveKind;
use crate::wave::dataset::count_bytes;
use crate::wave::files::step_clock;

fn read_cpu_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default()
}

fn create_temporary_file(path: &Path) -> Result<NamedTempFile> {
    let directory = std::path::absolute(path)?.with_file_name("");
    NamedTempFile::new_in(directory)
        .with_context(|| format!("cannot write --output {}", path.display()))
}

/// Replaces the file atomically. After a failure, the report on standard output still has the results.
fn write_results(path: Option<&Path>, results: &Results) {
    #[derive(serde::Serialize)]
    struct StoredResults<'a> {
        results: &'a Results,
    }
    let write_file = |path: &Path| {
        let mut writer = BufWriter::new(create_temporary_file(path)?);
        serde_json::to_writer(&mut writer, &StoredResults { results })?;
        writer.flush()?;
        anyhow::Ok(writer.into_inner()?.persist(path)?)
    };
    if let Some(Err(error)) = path.map(write_file) {
        eprintln!("warning: cannot store the results: {error:#}");
    }
}

/// Starts the aging clock, after which the wave becomes due at `--wave-after`.
async fn start_wave(
    arguments: &ScaleArguments,
    client: &Client,
    start_time: Instant,
) -> Result<()> {
    match arguments.get_wave_kind().zip(arguments.get_upload_delay()) {
        None => Ok(()),
        Some((WaveKind::Cooling, _)) => {
            Retries::new("retry of the time scale")
                .run_attempts(|| set_time_scale(client, 1.0))
                .await
        }
        Some((WaveKind::Upload, upload_delay)) => {
            tokio::time::sleep_until((start_time + arguments.get_wave_delay()).into()).await;
            step_clock(client, compute_clock_step(upload_delay), 1.0).await
        }
    }
}

/// `stages` has the rate of each group in each stage. SIGINT or SIGTERM ends the current step, and skips the
/// later ones.
pub async fn run_generator(
    arguments: &ScaleArguments,
    stages: Vec<Vec<f64>>,
    cluster: &Cluster,
) -> Result<Results> {
    let interruption = CancellationToken::new();
    let wait_for_signal = async {
        let _ = run_until_signal(std::future::pending::<Result<()>>()).await;
        interruption.cancel();
        std::future::pending().await
    };
    tokio::select! {
        biased;
        results = wait_for_signal => results,
        results = run_steps(arguments, stages, cluster, &interruption) => results,
    }
}

async fn run_steps(
    arguments: &ScaleArguments,
    stages: Vec<Vec<f64>>,
    cluster: &Cluster,
    interruption: &CancellationToken,
) -> Result<Results> {
    let (slice_index, output) = (arguments.slice.index, arguments.output.as_deref());
    output.map(create_temporary_file).transpose()?;
    let seed = arguments.run.seed.or(arguments.run_name.as_deref().map(hash_run_name));
    let seed =
        seed.unwrap_or_else(|| arguments.run.resolve_seed()).wrapping_add(slice_index as u64);
    let mut rng = SmallRng::seed_from_u64(seed);
    let setup =
        interruption.run_until_cancelled(prepare_run(arguments, &stages, cluster, seed, &mut rng));
    let setup = setup.await.context("interrupted before the turns")??;
    let (workload, files) = (setup.workload.clone(), setup.files.list_in_import_order(&mut rng));

    let mut results =
        measure_turns(arguments, stages, &cluster.client, setup, &mut rng, interruption).await?;
    results.seeds.insert(slice_index, seed);
    results.file_verification.imported_bytes = count_bytes(&files);
    let count_failures = |results: &mut Results| {
        results.errors = workload.errors.get_count();
        results.wrong_answers = workload.wrong_answers.get_count();
    };
    count_failures(&mut results);
    write_results(output, &results);

    eprintln!("reading everything that was acknowledged");
    let verified_bytes = Arc::new(AtomicU64::new(0));
    let verification =
        verify_data(&workload, files, arguments.verify_percent, &verified_bytes, &mut rng);
    match interruption
        .run_until_cancelled(verification)
        .await
        .context("it was interrupted")
        .flatten()
    {
        Ok(()) => results.verified_slices = [slice_index].into(),
        Err(error) => {
            results.failures.push(format!("the final read of slice {slice_index}: {error:#}"))
        }
    }
    results.file_verification.verified_bytes = verified_bytes.load(Ordering::Relaxed);
    count_failures(&mut results);
    write_results(output, &results);
    Ok(results)
}

async fn measure_turns(
    arguments: &ScaleArguments,
    stages: Vec<Vec<f64>>,
    client: &Client,
    setup: Setup,
    rng: &mut SmallRng,
    interruption: &CancellationToken,
) -> Result<Results> {
    let Setup { workload, probes, files, sampler, schedule, contents, import, start } = setup;
    let (slice_index, now) = (arguments.slice.index, Instant::now());
    let start_time = match start.duration_since(SystemTime::now()) {
        Ok(remaining) => now + remaining,
        Err(late) => now.checked_sub(late.duration()).context("--start-at is long past")?,
    };
    let start_unix_s = start.duration_since(SystemTime::UNIX_EPOCH)?.as_secs();
    eprintln!("the turns start in {:.0?}, at the Unix time {start_unix_s}", start_time - now);
    let windows_per_stage = arguments.count_stage_windows();
    let timeline = Arc::new(Timeline {
        start_time,
        window: arguments.window,
        windows: Mutex::new(vec![Window::default(); windows_per_stage * stages.len()]),
    });
    interruption.run_until_cancelled(tokio::time::sleep_until(start_time.into())).await;

    let (cpu_start, end_of_turns) = (read_cpu_time(), CancellationToken::new());
    let (turn_rng, probe_rng) = (SmallRng::from_rng(rng), SmallRng::from_rng(rng));
    let turns = async {
        let _guard = end_of_turns.drop_guard_ref();
        timeline
            .clone()
            .generate_turns(workload.clone(), stages, turn_rng, interruption.clone())
            .await
    };
    let (wave_time, end_time) =
        (start_time + arguments.get_wave_delay(), start_time + arguments.compute_total_duration());
    let nodes_per_disk = schedule.as_ref().map_or(1, |schedule| schedule.nodes_per_disk);
    let gate_rate =
        GATE_BYTES_PER_SECOND * sampler.cluster_node_count as f64 / f64::from(nodes_per_disk);
    let gate_duration = Duration::from_secs_f64(arguments.wave_size.as_u64() as f64 / gate_rate);
    let returning_reads =
        files.read_returning_groups(&workload, wave_time, gate_duration.min(end_time - wave_time));
    let mut samples = Vec::new();
    let control_cluster = async {
        if slice_index > 0 {
            return Ok(());
        }
        let status = timeline.sample_status(client, sampler.cluster_node_count, &mut samples);
        tokio::join!(start_wave(arguments, client, start_time), status).0
    };
    let sampling_end_time = end_time + NODE_SAMPLE_INTERVAL / 2;
    let sample_nodes = tokio::time::timeout_at(
        sampling_end_time.into(),
        sampler.record_samples(start_time, NODE_SAMPLE_INTERVAL),
    );
    let (turns, probes, returning_reads, wave, _) = tokio::join!(
        turns,
        probes.generate_requests(probe_rng, end_of_turns.clone()),
        interruption.run_until_cancelled(returning_reads),
        interruption.run_until_cancelled(control_cluster),
        interruption.run_until_cancelled(sample_nodes),
    );
    for operation in probes.iter().chain(&returning_reads).flatten() {
        timeline.update_window(operation.start_time, |window| window.record_probe(operation));
    }
    let steps = [
        (
            "the turns",
            if interruption.is_cancelled() { Err(anyhow!("they were interrupted")) } else { turns },
        ),
        ("the probes", probes.map(drop)),
        ("the start of the wave", wave.unwrap_or(Ok(()))),
    ];
    let describe_failure = |(step, result): (&str, Result<()>)| {
        Some(format!("{step} of slice {slice_index}: {:#}", result.err()?))
    };
    Ok(Results {
        plan: Plan {
            start_unix_s,
            slice_count: arguments.slice.count,
            group_count: arguments.groups.get(),
            rates: arguments.rate.clone(),
            windows_per_stage,
            window_s: arguments.window.as_secs_f64(),
            wave: schedule,
        },
        failures: steps.into_iter().filter_map(describe_failure).collect(),
        imports: [(slice_index, import)].into(),
        wave_contents: contents,
        node_count: sampler.cluster_node_count,
        nodes: sampler.get_series(),
        generator_cpu_s: (read_cpu_time() - cpu_start).as_secs_f64(),
        windows: std::mem::take(&mut timeline.windows.lock()),
        samples,
        ..Results::default()
    })
}
