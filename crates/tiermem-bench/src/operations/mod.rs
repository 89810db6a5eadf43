//! `tiermem-bench operations`: the latency of single calls by interface, by the size of the value
//! and by the size of the group or trace. Interfaces alternate, so they see the same conditions.

mod cases;
mod interface;
mod step;
mod streaming;

use std::collections::BTreeMap;
use std::fmt;
use std::io::Write;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use serde::Serialize;

use crate::cluster::{Cluster, ClusterArguments, run_until_signal};
use crate::host::Hardware;
use crate::run_arguments::RunArguments;
use cases::{Case, Dataset, Repetition, SMALL_COUNT};
use interface::{Clients, Interface};
use step::Operation;
use streaming::{Direction, LargeObject, StreamRow};

const REDUCED_REPEAT_COUNT: u64 = 3;

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
enum Part {
    Streams,
    Values,
    Pages,
    Traces,
    Groups,
}

/// The options of `operations`.
#[derive(Debug, clap::Args)]
pub struct OperationsArguments {
    /// A Python interpreter that has the tiermem package [default: leave Python out]
    #[arg(long, value_name = "FILE")]
    python: Option<PathBuf>,
    /// The parts to run, in order
    #[arg(long, value_delimiter = ',', default_value = "streams,values,pages,traces,groups")]
    parts: Vec<Part>,
    /// The sizes of the values
    #[arg(
        long,
        value_name = "SIZE,...",
        value_delimiter = ',',
        default_value = "100B,100KB,100MB"
    )]
    sizes: Vec<ByteSize>,
    /// The objects of the large group and the records of the long trace; a multiple of 10
    #[arg(long, value_name = "COUNT", default_value_t = 1_000_000)]
    large_count: u64,
    /// The size of the streamed object in MiB
    #[arg(long, value_name = "MIB", default_value_t = 1024, value_parser = clap::value_parser!(u64).range(1..=1024))]
    stream_mib: u64,
    /// The calls for each median; at most 3 for a call that moves much data
    #[arg(long, value_name = "COUNT", default_value_t = 21, value_parser = clap::value_parser!(u64).range(1..))]
    repeats: u64,
    #[command(flatten)]
    run: RunArguments,
    #[command(flatten)]
    cluster: ClusterArguments,
}

#[derive(Serialize)]
struct LatencyRow {
    dataset: String,
    operation: &'static str,
    median_ms: BTreeMap<Interface, f64>,
}

#[derive(Serialize)]
struct Report {
    seed: u64,
    hardware: Hardware,
    latencies: Vec<LatencyRow>,
    stream_mib: u64,
    streams: Vec<StreamRow>,
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        writeln!(formatter, "{}, seed {}", self.hardware, self.seed)?;
        let mut dataset = "";
        for row in &self.latencies {
            if std::mem::replace(&mut dataset, &row.dataset) != row.dataset {
                writeln!(formatter, "\n{:30}  Rust ms Python ms    CLI ms", row.dataset)?;
            }
            write!(formatter, "  {:27}", row.operation)?;
            for interface in [Interface::Rust, Interface::Python, Interface::Cli] {
                let median = row.median_ms.get(&interface);
                write!(formatter, "{:>10}", median.map_or("-".into(), |ms| format!("{ms:.2}")))?;
            }
            writeln!(formatter)?;
        }
        if !self.streams.is_empty() {
            writeln!(formatter, "\nStream of {} MiB", self.stream_mib)?;
        }
        self.streams.iter().try_for_each(|row| {
            let StreamRow { interface, direction, seconds, .. } = row;
            let (client, node) = (ByteSize(row.client_peak_bytes), ByteSize(row.node_peak_bytes));
            let peaks = format!("peak memory {client} in the client, {node} in a node");
            writeln!(formatter, "  {interface:?} {direction:?}: {seconds:.2} s, {peaks}")
        })
    }
}

/// Runs the benchmark and writes its report to `output`.
pub fn run_benchmark(arguments: &OperationsArguments, output: &mut dyn Write) -> Result<()> {
    let OperationsArguments { large_count, sizes, run, cluster, .. } = arguments;
    ensure!(
        *large_count > 0 && large_count.is_multiple_of(SMALL_COUNT),
        "--large-count {large_count} is not a positive multiple of {SMALL_COUNT}"
    );
    for size in sizes {
        ensure!((100..=1 << 30).contains(&size.0), "--sizes {size} is not from 100 B to 1 GiB");
    }
    let config = cluster.load_local_config()?;
    let report = cluster.run_with_config(Some(config), run.timeout, async |cluster| {
        run_until_signal(measure_parts(arguments, cluster)).await
    })?;
    crate::write_report(output, &report, run.json)
}

struct Measurement {
    clients: Clients,
    repeat_count: u64,
    trial_count: u64,
    report: Report,
}

async fn measure_parts(arguments: &OperationsArguments, cluster: &Cluster) -> Result<Report> {
    let local = cluster.local.as_ref().context("the cluster is not local")?;
    let (client, seed) = (&cluster.client, arguments.run.resolve_seed());
    let clients = Clients {
        client: client.clone(),
        endpoints: local.endpoints().join(","),
        timeout: arguments.run.timeout,
        cli_path: arguments.cluster.find_binary()?,
        python_path: arguments.python.clone(),
        python_process: None,
    };
    let (hardware, stream_mib) = (cluster.hardware.clone(), arguments.stream_mib);
    let report = Report { seed, hardware, latencies: Vec::new(), stream_mib, streams: Vec::new() };
    let mut measurement =
        Measurement { clients, repeat_count: arguments.repeats, trial_count: 0, report };
    let counts = [SMALL_COUNT, arguments.large_count];
    let dataset = Dataset::new(seed, "data");
    for part in &arguments.parts {
        match part {
            Part::Streams => {
                let node_pids: Vec<_> = local.nodes().iter().filter_map(|n| n.pid()).collect();
                measurement.measure_streams(&node_pids).await?;
            }
            Part::Values => {
                for size in &arguments.sizes {
                    let cases = dataset.prepare_value_cases(client, size.0 as usize).await?;
                    let title = format!("Value of {}", size.display().si());
                    measurement.measure_cases(dataset, title, cases).await?;
                }
            }
            Part::Pages => {
                for (layout, gap_bytes) in [("adjacent", 0), ("scattered", 32 << 10)] {
                    let cases = dataset.prepare_page_cases(client, gap_bytes).await?;
                    let title = format!("1000 x 16 KiB, {layout}");
                    measurement.measure_cases(dataset, title, cases).await?;
                }
            }
            Part::Traces => {
                for count in counts {
                    let cases = dataset.prepare_trace_cases(client, count).await?;
                    let title = format!("Trace of {count} records");
                    measurement.measure_cases(dataset, title, cases).await?;
                }
            }
            Part::Groups => {
                for count in counts {
                    let cases = dataset.prepare_group_cases(client, count).await?;
                    let title = format!("Group of {count} objects");
                    measurement.measure_cases(dataset, title.clone(), cases).await?;
                    let cases = dataset.prepare_deletion_cases(client, count).await?;
                    measurement.measure_cases(dataset, title, cases).await?;
                }
            }
        }
    }
    Ok(measurement.report)
}

impl Measurement {
    /// Measures `cases` in order, and deletes their dataset.
    async fn measure_cases(
        &mut self,
        dataset: Dataset,
        title: String,
        cases: Vec<Case>,
    ) -> Result<()> {
        for case in cases {
            let median_ms = self.measure_case(&case).await?;
            eprintln!("{title}, {}: {median_ms:.2?} ms", case.name);
            let row = LatencyRow { dataset: title.clone(), operation: case.name, median_ms };
            self.report.latencies.push(row);
        }
        self.delete_dataset(dataset).await
    }

    async fn measure_case(&mut self, case: &Case) -> Result<BTreeMap<Interface, f64>> {
        let (repeat_count, interfaces) = match case.repetition {
            Repetition::Full => (self.repeat_count, self.clients.list_interfaces()),
            Repetition::Reduced => {
                (self.repeat_count.min(REDUCED_REPEAT_COUNT), self.clients.list_interfaces())
            }
            Repetition::Once => (1, vec![Interface::Rust]),
        };
        let mut latencies: BTreeMap<Interface, Vec<Duration>> = BTreeMap::new();
        for interface in (0..repeat_count).flat_map(|_| interfaces.iter().copied()) {
            self.trial_count += 1;
            let trial = (case.create_trial)(self.trial_count);
            if !interface.supports_step(&trial.timed) {
                continue;
            }
            for step in &trial.setup {
                self.clients.run_step(Interface::Rust, step).await?;
            }
            let latency = self.clients.run_step(interface, &trial.timed).await?;
            latencies.entry(interface).or_default().push(latency);
            for step in &trial.checks {
                self.clients.run_step(Interface::Rust, step).await?;
            }
        }
        let compute_median = |(interface, mut values): (Interface, Vec<Duration>)| {
            values.sort();
            (interface, values[values.len() / 2].as_secs_f64() * 1000.0)
        };
        Ok(latencies.into_iter().map(compute_median).collect())
    }

    async fn measure_streams(&mut self, node_pids: &[u32]) -> Result<()> {
        let dataset = Dataset::new(self.report.seed, streaming::GROUP);
        let object = LargeObject { dataset, chunk_count: self.report.stream_mib };
        for interface in self.clients.list_interfaces() {
            for direction in [Direction::Put, Direction::Get] {
                let row = object.measure_transfer(&self.clients, node_pids, interface, direction);
                self.report.streams.push(row.await?);
            }
            self.delete_dataset(dataset).await?;
            // Frees the disk space before the next upload.
            self.clients.client.erase_within(self.clients.timeout, |_| ()).await?;
        }
        Ok(())
    }

    async fn delete_dataset(&mut self, dataset: Dataset) -> Result<()> {
        let step = dataset.create_step(Operation::DeleteGroup);
        self.clients.run_step(Interface::Rust, &step).await.map(drop)
    }
}
