//! `tiermem-bench control-plane`: the costs and outages that must not grow with nodes and shards.

use std::cell::Cell;
use std::fmt;
use std::io::Write;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use rustix::process::{Pid, Signal, kill_process};
use serde::Serialize;
use tiermem_client::Client;
use tiermem_launcher::{ClusterOptions, LocalCluster, NodeOptions};
use tokio::time::sleep;

use crate::cluster::{Cluster, ClusterArguments, parse_positive_duration, run_until_signal};
use crate::host::{Hardware, read_cpu_time_us};
use crate::run_arguments::RunArguments;

const ZONE_COUNT: usize = 3;
/// The groups, each in its own namespace, that run one turn in each `TURN_INTERVAL`.
const GROUP_COUNT: u32 = 100;
const TURN_INTERVAL: Duration = Duration::from_secs(1);
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(300);

/// The options of `control-plane`.
#[derive(Debug, clap::Args)]
pub struct ControlPlaneArguments {
    /// The number of nodes, in three zones
    #[arg(long, value_name = "COUNT", default_value_t = 45, value_parser = clap::value_parser!(u16).range(9..))]
    nodes: u16,
    /// The number of shards
    #[arg(long, value_name = "COUNT", default_value_t = 1024)]
    shards: u32,
    /// The length of the idle phase and of the zone outage
    #[arg(long, value_name = "DURATION", default_value = "15s", value_parser = parse_positive_duration)]
    window: Duration,
    #[command(flatten)]
    run: RunArguments,
    #[command(flatten)]
    cluster: ClusterArguments,
}

#[derive(Debug, Serialize)]
struct Phase {
    name: &'static str,
    seconds: f64,
    /// Of one core, among the nodes that run at the end of the phase.
    median_cpu_percent: f64,
    max_cpu_percent: f64,
    /// Absent in a phase without turns.
    longest_turn_seconds: Option<f64>,
}

#[derive(Debug, Serialize)]
struct ControlPlaneReport {
    hardware: Hardware,
    phases: Vec<Phase>,
}

impl fmt::Display for ControlPlaneReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "{}", self.hardware)?;
        for Phase { name, seconds, median_cpu_percent, max_cpu_percent, longest_turn_seconds } in
            &self.phases
        {
            let turns =
                longest_turn_seconds.map(|seconds| format!("; longest turn {seconds:.2} s"));
            writeln!(
                formatter,
                "{name}: {seconds:.3} s; CPU of a node: median {median_cpu_percent:.1}%, maximum \
                 {max_cpu_percent:.1}%{}",
                turns.unwrap_or_default()
            )?;
        }
        Ok(())
    }
}

/// Runs the benchmark. A wrong answer or an error ends it without a report.
pub fn run_benchmark(arguments: &ControlPlaneArguments, output: &mut dyn Write) -> Result<()> {
    let configure = |options: &mut ClusterOptions| {
        let describe_node = |index| {
            let arguments = vec!["--zone".into(), format!("zone-{}", index % ZONE_COUNT)];
            (index, NodeOptions { arguments, ..NodeOptions::default() })
        };
        options.nodes = (0..arguments.nodes.into()).map(describe_node).collect();
        (options.node_count, options.shard_count) =
            (Some(arguments.nodes.into()), arguments.shards);
        (options.worker_threads, options.timeout) = (Some(2), RECOVERY_TIMEOUT);
    };
    let config = Some(arguments.cluster.load_local_config()?);
    let report = arguments.cluster.run_with_options(
        configure,
        config,
        arguments.run.timeout,
        async |cluster| run_until_signal(measure_phases(cluster, arguments.window)).await,
    )?;
    crate::write_report(output, &report, arguments.run.json)
}

async fn measure_phases(cluster: &mut Cluster, window: Duration) -> Result<ControlPlaneReport> {
    let Cluster { client, client_factory, local, hardware } = cluster;
    let local = local.as_mut().context("this command starts its own cluster")?;
    sleep(window).await;
    let wait = async |_: &mut LocalCluster| {
        sleep(window).await;
        Ok(())
    };
    let get_status = async |_: &mut LocalCluster| Ok(client.get_status().await.map(drop)?);
    let read_with_new_client = async |_: &mut LocalCluster| {
        let group = client_factory.create_client()?.group("user", "counter");
        Ok(group.read().object("value").await.map(drop)?)
    };
    let stop_zone = async |local: &mut LocalCluster| {
        // `Process::kill` blocks the turns until the exit, which takes up to a second on busy CPUs.
        for pid in local.nodes().iter().step_by(ZONE_COUNT).filter_map(|node| node.pid()) {
            kill_process(Pid::from_raw(pid as i32).context("a node has the PID 0")?, Signal::KILL)?;
        }
        sleep(window).await;
        (0..local.nodes().len()).step_by(ZONE_COUNT).for_each(|index| local.node_mut(index).kill());
        Ok(())
    };
    let start_nodes = async |local: &mut LocalCluster| {
        local.launch().await?;
        Ok(local.wait_until_healthy().await.map(drop)?)
    };
    let restart_nodes = async |local: &mut LocalCluster| {
        local.kill_all();
        start_nodes(local).await
    };
    let mut turns = Turns { client, values: vec![0; GROUP_COUNT as usize] };
    let phases = vec![
        measure_phase("idle", local, wait).await?,
        measure_phase("first read of a new client", local, read_with_new_client).await?,
        measure_phase("status", local, get_status).await?,
        turns.run_during(measure_phase("turns", local, wait)).await?,
        turns.run_during(measure_phase("zone outage", local, stop_zone)).await?,
        turns.run_during(measure_phase("return of the zone", local, start_nodes)).await?,
        turns.run_during(measure_phase("restart of all nodes", local, restart_nodes)).await?,
    ];
    Ok(ControlPlaneReport { hardware: hardware.clone(), phases })
}

/// The ID and the CPU time in microseconds of each running node process.
fn read_cpu_times(local: &LocalCluster) -> std::collections::BTreeMap<u32, u64> {
    local
        .nodes()
        .iter()
        .filter_map(|node| Some((node.pid()?, read_cpu_time_us(node.pid()?)?)))
        .collect()
}

async fn measure_phase(
    name: &'static str,
    local: &mut LocalCluster,
    action: impl AsyncFnOnce(&mut LocalCluster) -> Result<()>,
) -> Result<Phase> {
    eprintln!("measuring: {name}");
    let (initial_times_us, start_time) = (read_cpu_times(local), Instant::now());
    action(local).await.context(name)?;
    let seconds = start_time.elapsed().as_secs_f64();
    let mut percentages =
        Vec::from_iter(read_cpu_times(local).into_iter().map(|(pid, time_us)| {
            time_us.saturating_sub(*initial_times_us.get(&pid).unwrap_or(&0)) as f64 / 1e4 / seconds
        }));
    percentages.sort_by(f64::total_cmp);
    let max_cpu_percent = *percentages.last().context("no node is running")?;
    let median_cpu_percent = percentages[percentages.len() / 2];
    Ok(Phase { name, seconds, median_cpu_percent, max_cpu_percent, longest_turn_seconds: None })
}

/// A counter in each group, which a turn reads, verifies and increments.
struct Turns<'a> {
    client: &'a Client,
    values: Vec<u64>,
}

impl Turns<'_> {
    async fn run_during(&mut self, phase: impl Future<Output = Result<Phase>>) -> Result<Phase> {
        let (client, is_finished) = (self.client, &Cell::new(false));
        let groups =
            self.values.iter_mut().zip(0..).map(async |(value, index): (&mut u64, u32)| {
                let group = client.group(format!("user-{index}"), "counter");
                let mut longest_duration = Duration::ZERO;
                sleep(TURN_INTERVAL * index / GROUP_COUNT).await;
                while !is_finished.get() {
                    let (start_time, snapshot) =
                        (Instant::now(), group.read().object("value").await?);
                    let actual = snapshot.data("value").map_or(&b"0"[..], |data| data);
                    ensure!(
                        actual == value.to_string().as_bytes(),
                        "user-{index} has {actual:?}, expected {value}"
                    );
                    *value += 1;
                    group.commit().put("value", value.to_string()).await?;
                    longest_duration = longest_duration.max(start_time.elapsed());
                    sleep(TURN_INTERVAL.saturating_sub(start_time.elapsed())).await;
                }
                Ok(longest_duration)
            });
        let phase = futures::FutureExt::inspect(phase, |_| is_finished.set(true));
        let (durations, phase) = tokio::try_join!(try_join_all(groups), phase)?;
        Ok(Phase {
            longest_turn_seconds: durations.iter().max().map(Duration::as_secs_f64),
            ..phase
        })
    }
}
