//! `tiermem-bench replay`: replays an operation trace open loop and verifies every read.
//!
//! The trace is read twice as a stream: once to validate it before anything is written, and once
//! to replay it. Memory grows with the objects and trace records of the model and with the
//! operations in flight, not with the number of operations or with payload sizes.

mod dispatch;
mod final_read;
#[cfg(test)]
mod fuzzing;
mod groups;
mod messages;
mod model;
mod preload;
mod recorder;
mod report;
mod samples;
mod session;
mod trace;
mod validation;

use std::fs::{self, File};
use std::io::{BufReader, Write};
use std::iter::Peekable;
use std::path::PathBuf;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use tokio_util::sync::CancellationToken;

use crate::aging::set_time_scale;
use crate::cluster::{self, Cluster, ClusterArguments, run_until_signal};
use crate::schedule::run_dispatcher;
use crate::tasks::run_concurrently;
use dispatch::Dispatcher;
use groups::Groups;
use preload::Preloader;
use recorder::PhaseReport;
use report::{MoveCounts, ReplayReport};
use session::Session;
use trace::{Header, Record, TraceReader};

/// The requests in flight during the steps that are not timed.
const UNTIMED_CONCURRENCY: usize = 128;
/// The payload bytes of those requests.
const MAX_IN_FLIGHT_BYTES: usize = 128 << 20;
const REPORT_FILE: &str = "report.json";

type Records = Peekable<TraceReader<BufReader<File>>>;

/// The options of `replay`.
#[derive(Debug, clap::Args)]
pub struct ReplayArguments {
    /// The trace, in JSON Lines
    file: PathBuf,
    /// Receives operations.csv, samples.jsonl and report.json
    #[arg(long, value_name = "DIR")]
    output_dir: PathBuf,
    /// Prepended to every namespace, to keep the trace apart from existing data
    #[arg(long, value_name = "PREFIX", default_value = "", hide_default_value = true)]
    namespace_prefix: String,
    /// The seed of the payloads [default: payload_seed of the trace]
    #[arg(long)]
    seed: Option<u64>,
    /// The limit for one operation, retries included
    #[arg(long, value_name = "DURATION", default_value = "5m", value_parser = cluster::parse_positive_duration)]
    timeout: Duration,
    /// Start the replay if pending migrations make no progress for this long after the preload
    #[arg(long, value_name = "DURATION", default_value = "1m", value_parser = cluster::parse_positive_duration)]
    placement_timeout: Duration,
    /// Print the report as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    cluster: ClusterArguments,
}

impl ReplayArguments {
    fn create_output_file(&self, name: &str) -> Result<File> {
        let path = self.output_dir.join(name);
        fs::create_dir_all(&self.output_dir)
            .and_then(|()| File::create(&path))
            .with_context(|| format!("cannot create {}", path.display()))
    }
}

/// Runs the replay. Fails after the report if an answer was wrong or could not be verified.
pub fn run_replay(arguments: &ReplayArguments, output: &mut dyn Write) -> Result<()> {
    let open_trace = || TraceReader::open(&arguments.file, &arguments.namespace_prefix);
    let group_names = open_trace().and_then(validation::validate_trace);
    let group_names = group_names.with_context(|| arguments.file.display().to_string())?;
    let (reader, groups) = (open_trace()?, Arc::new(Groups::new(group_names)));
    let seed = arguments.seed.unwrap_or(reader.header.payload_seed);
    fs::create_dir_all(&arguments.output_dir)
        .with_context(|| format!("cannot create {}", arguments.output_dir.display()))?;

    arguments.cluster.run_with_cluster(arguments.timeout, async |cluster| {
        let client = &cluster.client;
        if cluster.local.is_none() {
            run_until_signal(groups.check_absent(client)).await?;
        }
        let time_scale =
            run_until_signal(async { Ok(client.get_status().await?.time_scale) }).await?;
        let session = Session::new(client.clone(), seed);
        let replay = Replay { arguments, cluster, header: reader.header, session, groups };
        let result = run_until_signal(replay.run_steps(reader.peekable(), output)).await;
        if cluster.local.is_some() {
            return result;
        }
        let restoration = run_until_signal(set_time_scale(client, time_scale)).await;
        if let (Err(_), Err(error)) = (&result, &restoration) {
            eprintln!("error: {error:#}");
        }
        result.and(restoration)
    })
}

struct Replay<'a> {
    arguments: &'a ReplayArguments,
    cluster: &'a Cluster,
    header: Header,
    session: Arc<Session>,
    groups: Arc<Groups>,
}

impl Replay<'_> {
    async fn run_steps(&self, mut records: Records, output: &mut dyn Write) -> Result<()> {
        let (client, arguments) = (&self.cluster.client, self.arguments);
        // Truncating the report first keeps that of an earlier run from outliving a failure.
        let mut report_file = arguments.create_output_file(REPORT_FILE)?;
        eprintln!("preloading");
        set_time_scale(client, 0.0).await?;
        self.preload_groups(&mut records).await?;
        eprintln!("waiting for placement to converge");
        let placement_converged =
            preload::wait_for_placement(client, arguments.placement_timeout).await?;
        let initial_moves = self.groups.read_move_counts(client).await?;

        eprintln!("replaying for {:?}", Duration::from_micros(self.header.duration_us));
        let cancellation = CancellationToken::new();
        let phases = self.replay_operations(records, &cancellation).await?;
        let mut report = ReplayReport {
            payload_seed: self.session.seed,
            time_compression: self.header.time_compression,
            group_count: self.groups.list_groups().len(),
            placement_converged,
            phases,
            max_group_moves: None,
            final_read: None,
            hardware: self.cluster.hardware.clone(),
        };
        let result = async {
            if cancellation.is_cancelled() {
                bail!("the replay was aborted, because the outcome of a commit stayed unknown");
            }
            self.verify_final_state(&initial_moves, &mut report).await
        };
        let result = result.await;
        crate::write_report(&mut report_file, &report, true)?;
        crate::write_report(output, &report, arguments.json)?;
        let failure_count = report.count_verification_failures();
        ensure!(failure_count == 0, "{failure_count} operations failed verification");
        result
    }

    /// Consumes the preload records, one group at a time.
    async fn preload_groups(&self, records: &mut Records) -> Result<()> {
        let preloader = Preloader::new(self.session.clone(), self.arguments.timeout);
        let tasks = std::iter::from_fn(|| {
            let mut lines: Vec<preload::PreloadLine> = Vec::new();
            while let Some(Ok((line, Record::Preload(preload)))) = records.next_if(|entry| {
                matches!(entry, Ok((_, Record::Preload(preload)))
                    if lines.first().is_none_or(|(_, first)| first.group == preload.group))
            }) {
                lines.push((line, preload));
            }
            let (group, preloader) =
                (self.groups.get_group(&lines.first()?.1.group), preloader.clone());
            Some(async move { preloader.preload_group(&*group?, lines).await })
        });
        run_concurrently(UNTIMED_CONCURRENCY, tasks).await
    }

    /// Returns when `duration_us` has elapsed and every sent operation has completed.
    async fn replay_operations(
        &self,
        records: Records,
        cancellation: &CancellationToken,
    ) -> Result<Vec<PhaseReport>> {
        let client = &self.cluster.client;
        let operations_file = self.arguments.create_output_file("operations.csv")?;
        let samples_file = self.arguments.create_output_file("samples.jsonl")?;
        let (results, receiver) = mpsc::channel();
        let recorder =
            tokio::task::spawn_blocking(|| recorder::record_operations(receiver, operations_file));
        let initial_status = client.get_status().await?;
        set_time_scale(client, self.header.time_compression as f64).await?;

        let start_time = Instant::now();
        let end_time = start_time + Duration::from_micros(self.header.duration_us);
        let (session, groups) = (self.session.clone(), self.groups.clone());
        let dispatcher =
            Dispatcher { session, groups, start_time, results, cancellation: cancellation.clone() };
        let stop_sampling = CancellationToken::new();
        let operations = async {
            let _guard = stop_sampling.drop_guard_ref();
            run_dispatcher(cancellation.clone(), move |timer| {
                let result = dispatcher.dispatch_operations(records, &timer);
                result.inspect(|()| _ = timer.sleep_until(end_time))
            })
            .await??;
            recorder.await?.context("cannot write operations.csv")
        };
        let samples = async {
            samples::record_samples(
                client,
                initial_status,
                start_time,
                &stop_sampling,
                samples_file,
            )
            .await
            .context("cannot write samples.jsonl")
        };
        Ok(tokio::try_join!(operations, samples)?.0)
    }

    async fn verify_final_state(
        &self,
        initial_moves: &[MoveCounts],
        report: &mut ReplayReport,
    ) -> Result<()> {
        eprintln!("verifying all objects");
        set_time_scale(&self.cluster.client, 0.0).await?;
        let final_moves = self.groups.read_move_counts(&self.cluster.client).await?;
        let moves = final_moves.iter().zip(initial_moves);
        let moves = moves.map(|(end, start)| end.combine_with(*start, u32::saturating_sub));
        report.max_group_moves = Some(
            moves.fold(MoveCounts::default(), |max, counts| max.combine_with(counts, u32::max)),
        );
        let tally = final_read::read_all_objects(&self.session, &self.groups).await?;
        report.final_read = Some(tally);
        ensure!(tally.errors == 0, "{} final reads failed, so data is unverified", tally.errors);
        Ok(())
    }
}
