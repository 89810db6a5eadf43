//! Kills one of three zones under load, restarts it, and kills a second one as soon as `status` is
//! healthy. No commit and no read may fail.

mod users;

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use tiermem_config::Config;
use tiermem_launcher::{ClusterOptions, NodeOptions};
use tiermem_proto::api::ClusterStatus;
use tokio::time::sleep;

use self::users::Users;
use super::monitor::Monitor;
use super::testbed::Testbed;
use super::traffic::Traffic;

const ZONE_COUNT: usize = 3;
const POLL_INTERVAL: Duration = Duration::from_millis(250);
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(120);

/// The options of [`run_zone_outages`].
#[derive(Clone, Debug, clap::Args)]
pub struct ZoneOutageOptions {
    /// The nodes in each of the three zones.
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(3..))]
    pub nodes_per_zone: u16,
    /// The number of shards; 0 selects the default of `tiermem init`.
    #[arg(long, default_value_t = 0)]
    pub shards: u32,
    /// The number of users, each with 512 KiB of files. The default fills 63% of the NVMe tier.
    #[arg(long, default_value_t = 1900)]
    pub users: usize,
    /// `nvme.capacity`
    #[arg(long, default_value = "512 MiB")]
    pub capacity: ByteSize,
    /// With 1 or 2, the archive is durable, and the files are a month old and have this many warm copies.
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u8).range(..=2))]
    pub warm_copies: u8,
    /// `archive.emulator.bandwidth`
    #[arg(long, default_value = "100 MB")]
    pub archive_bandwidth: ByteSize,
    /// `cluster.failure_timeout`. The first outage lasts three times as long, and the second as long.
    #[arg(long, default_value = "12s", value_parser = humantime::parse_duration)]
    pub failure_timeout: Duration,
    /// Selects the calls of the clients.
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
}

fn create_cluster_options(binary: &Path, options: &ZoneOutageOptions) -> ClusterOptions {
    let mut config = Config::default();
    config.dram.capacity = ByteSize::mib(8);
    config.nvme.capacity = options.capacity;
    config.archive.durable = Some(options.warm_copies > 0);
    config.archive.emulator.bandwidth = options.archive_bandwidth;
    config.policy.warm_copy_count = options.warm_copies.max(1);
    config.cluster.failure_timeout = options.failure_timeout;
    let node_count = ZONE_COUNT * usize::from(options.nodes_per_zone);
    let describe_node = |index| {
        let arguments = vec!["--zone".into(), format!("zone-{}", index % ZONE_COUNT)];
        (index, NodeOptions { arguments, ..NodeOptions::default() })
    };
    ClusterOptions {
        node_count: Some(node_count),
        shard_count: options.shards,
        config: Some(config),
        omits_default_settings: true,
        nodes: (0..node_count).map(describe_node).collect(),
        ..ClusterOptions::new(binary)
    }
}

/// Runs both outages with the server executable `binary`, and prints the measurements.
pub async fn run_zone_outages(binary: &Path, options: &ZoneOutageOptions) -> Result<()> {
    let mut testbed = Testbed::start(create_cluster_options(binary, options)).await?;
    let users = Users::new(testbed.cluster.create_client(), options.users);
    users.write_files(options.warm_copies > 0).await?;
    let start_time = Instant::now();
    while options.warm_copies > 0 && testbed.cluster.get_status().await?.fresh_bytes > 0 {
        ensure!(start_time.elapsed() < UPLOAD_TIMEOUT, "files are fresh after {UPLOAD_TIMEOUT:?}");
        sleep(POLL_INTERVAL).await;
    }
    let status = testbed.cluster.wait_until_healthy().await?;
    println!("fullest node before the outage: {}%", find_max_utilization_percent(&status));
    let store = Arc::new(Monitor::new(testbed.cluster.create_client()));
    let mut traffic = Traffic::start(&store, "zones", options.seed, false);

    kill_zone(&mut testbed, 0);
    let duration = 3 * options.failure_timeout;
    tokio::try_join!(measure_repair(&testbed, duration), users.measure_reads(duration))?;
    let return_time = Instant::now();
    testbed.heal().await?;
    testbed.cluster.wait_until_healthy().await?;
    println!("healthy after the return: {:.1?}", return_time.elapsed());

    kill_zone(&mut testbed, 1);
    sleep(options.failure_timeout).await;
    let status = testbed.cluster.get_status().await?;
    ensure!(
        status.health != "unavailable",
        "the second outage stops shards: {:?}",
        status.problems
    );
    testbed.heal().await?;
    testbed.cluster.wait_until_healthy().await?;
    traffic.finish().await?;
    users.verify_files().await?;
    let statistics = store.get_statistics();
    print!("{statistics}");
    let error_count = statistics.commits.count_errors() + statistics.reads.count_errors();
    ensure!(error_count == 0, "{error_count} commits and reads have failed");
    let panics = testbed.collect_panics()?;
    ensure!(panics.is_empty(), "nodes have panicked: {panics:?}");
    Ok(())
}

fn kill_zone(testbed: &mut Testbed, zone_index: usize) {
    for index in testbed.list_nodes().into_iter().skip(zone_index).step_by(ZONE_COUNT) {
        testbed.cluster.node_mut(index).kill();
    }
}

fn find_max_utilization_percent(status: &ClusterStatus) -> u64 {
    let nodes = status.nodes.iter();
    nodes.filter_map(|n| (100 * n.nvme_bytes).checked_div(n.nvme_capacity_bytes)).max().unwrap_or(0)
}

/// Samples `status` for the `duration` of an outage that has just begun.
async fn measure_repair(testbed: &Testbed, duration: Duration) -> Result<()> {
    let (start_time, mut max_percent) = (Instant::now(), 0);
    let (mut single_copy_time, mut three_voter_time) = (None, None);
    while start_time.elapsed() < duration {
        let status = testbed.cluster.get_status().await?;
        max_percent = max_percent.max(find_max_utilization_percent(&status));
        if status.tolerance.as_ref().is_some_and(|t| t.single_copy_shard_count > 0) {
            single_copy_time = Some(start_time.elapsed());
        }
        if status.tolerance.is_some_and(|tolerance| tolerance.node_count == 0) {
            three_voter_time = Some(start_time.elapsed());
        }
        sleep(POLL_INTERVAL).await;
    }
    println!("fullest node in the outage: {max_percent}%");
    for (state, time) in
        [("single copies", single_copy_time), ("no tolerated failure", three_voter_time)]
    {
        let time = time.map_or("not reported".into(), |time| format!("until {time:.1?}"));
        println!("{state}: {time}");
    }
    Ok(())
}
