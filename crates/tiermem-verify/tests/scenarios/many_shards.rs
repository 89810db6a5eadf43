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

/// Each group exchanges four heartbeats and four responses in two seconds.
#[test]
fn nodes_that_tick_at_different_times_return_to_the_idle_message_count() -> Result<()> {
    run_on_idle_shards(SHARD_COUNT, async |scenario| {
        scenario.cluster.power_off_all();
        for index in 0..NODE_COUNT {
            scenario.cluster.power_on(index);
            tokio::time::sleep(Duration::from_millis(117)).await;
        }
        scenario.wait_until_healthy().await?;
        // Each node wakes at another offset from its slow tick.
        for index in 0..NODE_COUNT {
            tokio::time::sleep(Duration::from_millis(1370)).await;
            let service = scenario.get_service(index)?;
            service.get_node().iter().for_each(|node| node.member.activity.record_demand());
        }
        sleep_seconds(10).await;
        let expected_count = 16 * (SHARD_COUNT as usize + 1);
        for _ in 0..5 {
            let count = count_messages(scenario, false).await;
            ensure!(count <= expected_count * 5 / 4, "{count} messages, expected {expected_count}");
        }
        Ok(())
    })
}

/// The sum over all replicas, which each election raises.
fn sum_terms(scenario: &Scenario) -> u64 {
    let services = scenario.cluster.list_machines().into_iter().filter_map(|m| m.get_service());
    services.flat_map(|service| observe_node(&service).replicas).map(|replica| replica.term).sum()
}

/// Lets each node run for 10 ms after each `pause_ms`, except for `stalled_index`, which does not run.
async fn run_with_cpu_shortage(
    scenario: &Scenario,
    pause_ms: u64,
    period_count: u32,
    stalled_index: Option<usize>,
) {
    for _ in 0..period_count {
        for (is_paused, duration_ms) in [(true, pause_ms), (false, 10)] {
            for (index, machine) in scenario.cluster.list_machines().iter().enumerate() {
                machine.set_paused(is_paused || stalled_index == Some(index));
            }
            scenario.cluster.collect_statuses();
            tokio::time::sleep(Duration::from_millis(duration_ms)).await;
        }
    }
}

/// QUORUM-81.
#[test]
fn nodes_that_lack_cpu_time_replace_only_failed_leaders() -> Result<()> {
    run_on_idle_shards(SHARD_COUNT, async |scenario| {
        let initial_sum = sum_terms(scenario);
        for index in 0..3 {
            run_with_cpu_shortage(scenario, 120, 10, None).await;
            run_with_cpu_shortage(scenario, 120, 10, Some(index)).await;
        }
        let sum = sum_terms(scenario);
        ensure!(sum == initial_sum, "the sum of the terms rose from {initial_sum} to {sum}");
        FIRST_ZONE.into_iter().for_each(|index| scenario.cluster.power_off(index));
        run_with_cpu_shortage(scenario, 120, 100, None).await;
        let count = count_stopped_groups(scenario);
        ensure!(count <= SHARD_COUNT as usize / 6, "{count} groups have no leader");
        wait_until("all groups have a leader", 10, async || count_stopped_groups(scenario) == 0)
            .await
    })
}

/// Each node misses eleven of twelve ticks, and has the highest timeout factor.
#[test]
fn failover_time_of_nodes_that_lack_cpu_time_is_bounded() -> Result<()> {
    const PAUSE_MS: u64 = 590;
    const TIMEOUT: Duration = Duration::from_secs(40);
    run_on_idle_shards(SHARD_COUNT, async |scenario| {
        let initial_sum = sum_terms(scenario);
        run_with_cpu_shortage(scenario, PAUSE_MS, 20, None).await;
        let sum = sum_terms(scenario);
        ensure!(sum == initial_sum, "the sum of the terms rose from {initial_sum} to {sum}");
        FIRST_ZONE.into_iter().for_each(|index| scenario.cluster.power_off(index));
        let start_time = tokio::time::Instant::now();
        while let count @ 1.. = count_stopped_groups(scenario) {
            ensure!(
                start_time.elapsed() < TIMEOUT,
                "{count} groups have no leader after {TIMEOUT:?}"
            );
            run_with_cpu_shortage(scenario, PAUSE_MS, 1, None).await;
        }
        Ok(())
    })
}
