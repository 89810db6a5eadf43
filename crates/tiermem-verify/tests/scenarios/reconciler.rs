//! The background work of a node follows changes, and its cost follows the data.

mod archive_bill;
mod parallel_repair;

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tiermem_proto::{Tier, api};
use tiermem_verify::simulation::ClusterOptions;

use crate::fixture::{Scenario, run_script, run_script_with_options, sleep_seconds, wait_until};

fn sum_counters(scenario: &Scenario, select: fn(api::MigrationStatus) -> u64) -> u64 {
    let statuses = scenario.cluster.collect_statuses().into_iter();
    statuses.filter_map(|node| node.migrations).map(select).sum()
}

fn create_idle_options(node_count: usize) -> ClusterOptions {
    let mut options = ClusterOptions { node_count, shard_count: 10, ..ClusterOptions::new(0) };
    options.config.cluster.failure_timeout = Duration::from_secs(20);
    options
}

#[test]
fn idle_shards_run_no_task_until_a_group_is_due() -> Result<()> {
    let mut options = create_idle_options(5);
    options.config.policy.upload_delay = Duration::from_secs(128);
    run_script_with_options(options, async |scenario| {
        scenario.write_turn(0).await?;
        sleep_seconds(65).await;
        let expected_count = sum_counters(scenario, |status| status.task_runs);
        sleep_seconds(50).await;
        let count = sum_counters(scenario, |status| status.task_runs);
        ensure!(count == expected_count, "{} tasks have run", count - expected_count);
        ensure!(scenario.list_stored_packs().is_empty(), "the upload was early");
        sleep_seconds(14).await;
        ensure!(scenario.list_stored_packs().len() == 1, "the upload is late");
        Ok(())
    })
}

/// No call wakes the cluster: the script reads only the map of a node.
#[test]
fn idle_cluster_replaces_its_control_leader_after_the_failure_timeout() -> Result<()> {
    run_script_with_options(create_idle_options(6), async |scenario| {
        let leader = scenario.cluster.find_leader(0).context("no control leader")?;
        let observer = scenario.get_service((leader + 1) % 6)?;
        let count_up_nodes = || anyhow::Ok(observer.get_map()?.list_up_nodes().count());
        sleep_seconds(40).await;
        scenario.cluster.get_machine(leader).set_paused(true);
        sleep_seconds(18).await;
        ensure!(count_up_nodes()? == 6, "a node was marked as down early");
        sleep_seconds(7).await;
        ensure!(count_up_nodes()? == 5, "the paused node is still up");
        Ok(())
    })
}

#[test]
fn unrepairable_pack_is_retried_rarely_and_delays_no_other_repair() -> Result<()> {
    run_script(async |scenario| {
        scenario.cluster.accept_payload_loss();
        scenario.write_turn(1).await?;
        scenario.write_turn(0).await?;
        scenario.move_group(0, Tier::Archive).await?;
        scenario.cluster.flip_pack_bit(scenario.list_locations(0)[0])?;
        let read = tokio::time::timeout(Duration::from_secs(5), scenario.read(0)).await;
        ensure!(!matches!(read, Ok(Ok(_))), "a corrupt payload was read");
        sleep_seconds(70).await;
        let scan = scenario.breakpoints.set("Repair.before_scan");
        let initial_count = sum_counters(scenario, |status| status.abandoned);
        ensure!(initial_count > 0, "no repair was attempted");
        ensure!(scan.wait_for_hit().await.is_err(), "the groups were scanned again");
        let attempt_count = sum_counters(scenario, |status| status.abandoned) - initial_count;
        ensure!(attempt_count <= 1, "{attempt_count} attempts in a minute");

        let damaged = scenario.list_locations(1)[0];
        let holder = damaged.holder().and_then(|node| scenario.cluster.find_machine(node));
        scenario.cluster.wipe(holder.context("no holder")?.index);
        scenario.cluster.heal();
        let is_replaced = async || !scenario.list_locations(1).contains(&damaged);
        wait_until("the copy on the wiped node is replaced", 10, is_replaced).await?;
        scenario.delete_group(0).await
    })
}
