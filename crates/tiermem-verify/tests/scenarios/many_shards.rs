//! Nodes with many replicas, of which most are idle at any time.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, ensure};
use tiermem_node::observe_node;
use tiermem_verify::simulation::ClusterOptions;

use crate::fixture::{Scenario, run_script_once, sleep_seconds, wait_until};

const NODE_COUNT: usize = 9;
const SHARD_COUNT: u32 = 45;
const FIRST_ZONE: [usize; 3] = [0, 3, 6];

/// Runs `script` once all groups are idle. No failed node is replaced.
fn run_on_idle_shards(
    shard_count: u32,
    script: impl AsyncFnOnce(&Scenario) -> Result<()>,
) -> Result<()> {
    let mut options = ClusterOptions::new(0);
    (options.node_count, options.zone_count, options.shard_count) = (NODE_COUNT, 3, shard_count);
    options.config.cluster.failure_timeout = Duration::from_secs(600);
    run_script_once(options, async |scenario| {
        scenario.cluster.skip_deletion_audits();
        sleep_seconds(12).await;
        script(scenario).await
    })
}

/// The groups without a leader that has three active voters. It wakes no replica.
fn count_stopped_groups(scenario: &Scenario) -> usize {
    let mut shard_ids = BTreeSet::from_iter(0..=scenario.cluster.options.shard_count);
    for service in scenario.cluster.list_machines().iter().filter_map(|m| m.get_service()) {
        for replica in observe_node(&service).replicas.iter().filter(|r| r.active_voter_count >= 3)
        {
            shard_ids.remove(&replica.shard_id);
        }
    }
    shard_ids.len()
}

/// Counts the Raft messages of four seconds. With `polls_status`, every node gets ten demands a second.
async fn count_messages(scenario: &Scenario, polls_status: bool) -> usize {
    let initial_count = scenario.cluster.network.lock().raft_message_count;
    for _ in 0..40 {
        if polls_status {
            scenario.cluster.collect_statuses();
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    scenario.cluster.network.lock().raft_message_count - initial_count
}

/// Awake groups would send twenty times as many messages as idle ones. Each of up to four event loops of a
/// node has its own sentinels.
#[test]
fn status_calls_and_a_zone_outage_leave_most_groups_idle() -> Result<()> {
    run_on_idle_shards(4 * SHARD_COUNT, async |scenario| {
        let idle_count = count_messages(scenario, false).await;
        let count = count_messages(scenario, true).await;
        ensure!(
            count < 7 * idle_count,
            "{count} messages with status calls, idle_count={idle_count}"
        );
        FIRST_ZONE.into_iter().for_each(|index| scenario.cluster.power_off(index));
        sleep_seconds(10).await;
        let count = count_messages(scenario, true).await;
        ensure!(count < 7 * idle_count, "{count} messages in the outage, idle_count={idle_count}");
        Ok(())
    })
}

/// Without a demand, a follower misses its leader after three seconds.
#[test]
fn sentinels_make_all_idle_groups_fail_over() -> Result<()> {
    run_on_idle_shards(SHARD_COUNT, async |scenario| {
        FIRST_ZONE.into_iter().for_each(|index| scenario.cluster.power_off(index));
        let initial_count = count_stopped_groups(scenario);
        scenario.cluster.collect_statuses();
        tokio::time::sleep(Duration::from_millis(700)).await;
        // Simulated nodes tick together, so many elections have two candidates.
        let count = count_stopped_groups(scenario);
        ensure!(2 * count < initial_count, "{count} of {initial_count} groups have no leader");
        Ok(())
    })
}

/// QUORUM-77. No call wakes a group.
#[test]
fn idle_groups_survive_a_restart_eight_seconds_after_a_zone_outage() -> Result<()> {
    run_on_idle_shards(SHARD_COUNT, async |scenario| {
        FIRST_ZONE.into_iter().for_each(|index| scenario.cluster.power_off(index + 1));
        sleep_seconds(8).await;
        scenario.cluster.power_off(2);
        scenario.cluster.power_on(2);
        sleep_seconds(10).await;
        let count = count_stopped_groups(scenario);
        ensure!(count == 0, "{count} groups have stopped");
        Ok(())
    })
}

#[test]
fn calls_continue_through_pauses_partitions_and_restarts() -> Result<()> {
    run_on_idle_shards(SHARD_COUNT, async |scenario| {
        let cluster = &scenario.cluster;
        scenario.spawn_load();
        let faults: [&dyn Fn(); 4] = [
            &|| cluster.get_machine(1).set_paused(true),
            &|| cluster.partition(&FIRST_ZONE),
            &|| cluster.network.lock().cuts = [(2, 3), (3, 2), (5, 4)].into(),
            &|| cluster.wipe(4),
        ];
        for inject_fault in faults {
            inject_fault();
            sleep_seconds(5).await;
            scenario.wait_until_healthy().await?;
        }
        Ok(())
    })
}

#[test]
fn most_groups_resume_within_a_second_of_a_restart_of_all_nodes() -> Result<()> {
    run_on_idle_shards(SHARD_COUNT, async |scenario| {
        scenario.cluster.power_off_all();
        scenario.cluster.heal();
        let have_most_resumed = async || 2 * count_stopped_groups(scenario) < SHARD_COUNT as usize;
        wait_until("most groups have a leader", 1, have_most_resumed).await?;
        wait_until("all groups have a leader", 2, async || count_stopped_groups(scenario) == 0)
            .await
    })
}
