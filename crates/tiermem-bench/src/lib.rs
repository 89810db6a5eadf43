//! The implementation of the `tiermem-bench` command; see `docs/reference/benchmark-program.md`.
//!
//! It is a library so that tests in the `tiermem` package, for which Cargo builds the server
//! binary, can run it. Every command verifies every answer and fails on a wrong one.

mod affinity;
mod aging;
mod archive_rate;
mod cluster;
mod compression;
mod control_plane;
mod convergence;
mod counters;
mod delay;
mod density;
mod failures;
mod host;
mod interference;
mod kernel_events;
mod latency;
mod lifetime;
mod methods;
mod operations;
mod oscillation;
mod payload;
mod profile;
mod recall;
mod replay;
mod restore;
mod retries;
mod run_arguments;
mod scale;
mod schedule;
mod search;
mod tasks;
mod tcp_reference;
mod turn;
mod wave;

use std::io::Write;

use anyhow::Result;
use clap::Parser;
use serde::Serialize;

/// Benchmarks and trace replay for tiermem.
#[derive(Debug, Parser)]
#[command(name = "tiermem-bench", version)]
pub enum Command {
    /// Measure the throughput and latency of agent turns
    Turn(turn::TurnArguments),
    /// Measure the latency of recalls during a demotion wave
    Wave(wave::WaveArguments),
    /// Measure one tenant while a node is slow or lost, or another tenant overloads the cluster
    Interference(interference::InterferenceArguments),
    /// Run one load generator of a test of a large cluster
    Scale(scale::ScaleArguments),
    /// Measure the idle cost, a zone outage and a restart of many local nodes with many shards
    ControlPlane(control_plane::ControlPlaneArguments),
    /// Add up the results of the generators of one `scale` run
    ScaleMerge(scale::MergeArguments),
    /// Measure the rates that the archive sustains, which bound the duration of a wave
    ArchiveRate(archive_rate::ArchiveRateArguments),
    /// Measure the storage cost while groups of all ages are overwritten and deleted
    Churn(wave::churn::ChurnArguments),
    /// Measure first reads by tier and size, and the archive requests of cold groups
    Recall(recall::RecallArguments),
    /// Measure vector, keyword and filtered searches, and compare them with pgvector
    Search(search::SearchArguments),
    /// Measure the storage cost of agents that are active every day for a year
    Lifetime(lifetime::LifetimeArguments),
    /// Count the moves of groups whose access periods straddle the placement thresholds
    Oscillation(oscillation::OscillationArguments),
    /// Measure nodes with 50 million index entries against nodes with 1 million
    Density(density::DensityArguments),
    /// Measure backups under load, and a restore after the loss of all nodes
    Restore(restore::RestoreArguments),
    /// Compare log catch-up with copy-on-write and dual writes, on a group that is being written
    Methods(methods::MethodsArguments),
    /// Time single calls through Rust, Python and the CLI, by the size of value, group and trace
    Operations(operations::OperationsArguments),
    /// Measure the stored size and the latency of real data, with and without compression
    Compression(compression::CompressionArguments),
    /// Replay and verify an operation trace
    Replay(replay::ReplayArguments),
    /// Run a program beside a cluster and a PostgreSQL primary with two synchronous standbys
    Exec(turn::ExecArguments),
    /// Run a program on a loopback network that has the round trip of a real one
    Delay(delay::DelayArguments),
    /// Answer the plain TCP exchanges with which `wave` compares its latencies
    TcpReference(tcp_reference::ServerArguments),
}

impl Command {
    /// Runs the command, and writes its report to `output` and its progress to stderr.
    /// It may change the CPU affinity of the calling thread.
    pub fn run(self, output: &mut dyn Write) -> Result<()> {
        match self {
            Self::Turn(arguments) => turn::run_benchmark(&arguments, output),
            Self::Wave(arguments) => wave::run_benchmark(&arguments, output),
            Self::Interference(arguments) => interference::run_benchmark(&arguments, output),
            Self::Scale(arguments) => scale::run_benchmark(&arguments, output),
            Self::ControlPlane(arguments) => control_plane::run_benchmark(&arguments, output),
            Self::ScaleMerge(arguments) => scale::merge_results(&arguments, output),
            Self::ArchiveRate(arguments) => archive_rate::run_benchmark(&arguments, output),
            Self::Churn(arguments) => wave::churn::run_benchmark(&arguments, output),
            Self::Recall(arguments) => recall::run_benchmark(&arguments, output),
            Self::Search(arguments) => search::run_benchmark(&arguments, output),
            Self::Lifetime(arguments) => lifetime::run_benchmark(&arguments, output),
            Self::Oscillation(arguments) => oscillation::run_benchmark(&arguments, output),
            Self::Exec(arguments) => turn::run_program(&arguments),
            Self::Delay(arguments) => delay::run_program(&arguments),
            Self::TcpReference(arguments) => tcp_reference::run_server(&arguments),
            Self::Density(arguments) => density::run_benchmark(&arguments, output),
            Self::Restore(arguments) => restore::run_benchmark(&arguments, output),
            Self::Methods(arguments) => methods::run_benchmark(&arguments, output),
            Self::Operations(arguments) => operations::run_benchmark(&arguments, output),
            Self::Compression(arguments) => compression::run_benchmark(&arguments, output),
            Self::Replay(arguments) => replay::run_replay(&arguments, output),
        }
    }
}

fn write_report(
    output: &mut dyn Write,
    report: &(impl Serialize + std::fmt::Display),
    is_json: bool,
) -> Result<()> {
    if is_json {
        writeln!(output, "{}", serde_json::to_string_pretty(report)?)?;
    } else {
        write!(output, "{report}")?;
    }
    Ok(())
}
