//! The repair of a lost node uses the links of many peers, and restores redundancy first.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use bytesize::ByteSize;
use futures::{StreamExt, TryStreamExt, stream};
use tiermem_proto::{Location, NodeId, api};
use tiermem_verify::simulation::ClusterOptions;
use tiermem_verify::workload::Store;
use tokio::time::Instant;

use crate::fixture::{Scenario, run_script_with_options, sleep_seconds, wait_until};

const FILE_BYTES: usize = 256 << 10;
/// Low enough to limit a repair, and high enough that a transfer delays no heartbeat by much.
const LINK_BYTES_PER_SECOND: u64 = 8_000_000;
const DAY: Duration = Duration::from_secs(86_400);

/// Stores one file in each of `count` groups. After the `idle_time` of a day, they become warm.
async fn write_files(scenario: &Scenario, count: usize, idle_time: Duration) -> Result<()> {
    let data = Bytes::from(vec![7; FILE_BYTES]);
    let commits = (0..count).map(|index| {
        scenario.client.commit(api::CommitRequest {
            namespace: format!("files-{}-{index}", idle_time.as_secs()),
            group: "group".into(),
            puts: vec![api::Put { name: "file".into(), data: data.clone(), ..Default::default() }],
            imported: Some(api::commit_request::Imported::IdleTimeUs(idle_time.as_micros() as u64)),
            ..Default::default()
        })
    });
    stream::iter(commits).buffer_unordered(16).try_for_each(async |_| Ok(())).await?;
    sleep_seconds(5).await;
    Ok(())
}

/// Counts the fresh and the warm payloads that have a copy on `node`, or no local copy.
fn count_affected_payloads(scenario: &Scenario, node: NodeId) -> [usize; 2] {
    let mut counts = [0; 2];
    for (_, payload) in scenario.cluster.list_live_payloads() {
        let holders = Vec::from_iter(payload.locations.iter().filter_map(Location::holder));
        let is_warm = holders.len() < payload.locations.len();
        counts[usize::from(is_warm)] += usize::from(holders.is_empty() || holders.contains(&node));
    }
    counts
}

fn create_options(node_count: usize, shard_count: u32) -> ClusterOptions {
    let mut options = ClusterOptions { node_count, shard_count, ..ClusterOptions::new(0) };
    options.config.nvme.capacity = ByteSize::gib(1);
    options.config.nvme.scrub_interval = DAY;
    options.config.dram.capacity = ByteSize(0);
    options
}

/// Returns the rate at which the copies of a lost node are replaced, in links.
fn measure_repair_rate(
    node_count: usize,
    files_per_node: usize,
    idle_time: Duration,
) -> Result<f64> {
    let mut link_count = 0.0;
    let mut options = create_options(node_count, 2 * node_count as u32);
    // The first backup would share the links with the measured repair.
    options.config.backup.enabled = false;
    run_script_with_options(options, async |scenario| {
        let (cluster, node) = (&scenario.cluster, NodeId(node_count as u32));
        cluster.skip_deletion_audits();
        write_files(scenario, files_per_node * node_count, idle_time).await?;
        let count_remaining = || count_affected_payloads(scenario, node).iter().sum::<usize>();
        let initial_count = count_remaining();
        (0..node_count).for_each(|index| cluster.limit_bandwidth(index, LINK_BYTES_PER_SECOND));
        let first_attempts = ["Repair", "Promotion"].map(|name| {
            Box::pin(scenario.breakpoints.set(&format!("{name}.before_begin")).wait_for_hit())
        });
        cluster.destroy(node_count - 1);
        futures::future::select_ok(first_attempts).await?;
        let start_time = Instant::now();
        wait_until("all copies are replaced", 60, async || count_remaining() == 0).await?;
        let bytes_per_second =
            (initial_count * FILE_BYTES) as f64 / start_time.elapsed().as_secs_f64();
        link_count = bytes_per_second / LINK_BYTES_PER_SECOND as f64;
        Ok(())
    })?;
    Ok(link_count)
}

#[test]
#[ignore = "prints the table in journal/design/parallel-repair.md, and takes minutes"]
fn measure_repair_rates() -> Result<()> {
    for node_count in [6, 12, 25, 50] {
        let fresh = measure_repair_rate(node_count, 64, Duration::ZERO)?;
        println!("{node_count} nodes: fresh copies at the rate of {fresh:.1} links");
    }
    println!(
        "12 nodes: warm copies at the rate of {:.1} links",
        measure_repair_rate(12, 128, DAY)?
    );
    Ok(())
}

#[test]
fn fresh_copies_are_replaced_before_warm_ones() -> Result<()> {
    let mut options = create_options(6, 1);
    options.config.cluster.failure_timeout = Duration::from_secs(600);
    run_script_with_options(options, async |scenario| {
        write_files(scenario, 24, DAY).await?;
        write_files(scenario, 24, Duration::ZERO).await?;
        let (leader, follower) = (scenario.find_leader()?, scenario.list_followers()?[0]);
        let (service, name) =
            (scenario.get_service(follower)?, scenario.cluster.get_machine(leader).name());
        let node = service.get_map()?.find_node(&name).context("the leader is not in the map")?;
        ensure!(count_affected_payloads(scenario, node) == [24, 24]);
        let rebuild = scenario.breakpoints.set("Promotion.before_begin");
        scenario.cluster.destroy(leader);
        sleep_seconds(2).await;
        service
            .declare_lost(&api::DeclareLostRequest { names: vec![name], ..Default::default() })
            .await?;
        let hit = rebuild.wait_for_hit().await?;
        let counts = count_affected_payloads(scenario, node);
        ensure!(counts == [0, 24], "{counts:?} fresh and warm copies remain at the first rebuild");
        drop(hit);
        let is_repaired = async || count_affected_payloads(scenario, node) == [0, 0];
        wait_until("the warm copies are rebuilt", 10, is_repaired).await?;
        let traffic =
            scenario.cluster.collect_statuses().into_iter().filter_map(|s| s.archive_traffic);
        let reader_count = traffic.filter(|t| t.downloaded_bytes >= FILE_BYTES as u64).count();
        ensure!(reader_count >= 4, "only {reader_count} nodes have read from the archive");
        Ok(())
    })
}
