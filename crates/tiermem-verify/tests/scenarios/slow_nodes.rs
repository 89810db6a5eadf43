//! Machines that are slow or lost under open-loop turns.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use futures::future::try_join_all;
use tiermem_proto::Tier;
use tiermem_verify::history::{Commit, CommitOutcome};
use tiermem_verify::simulation::{ClusterOptions, SimulatedClient, Slowdown};
use tokio::time::Instant;

use crate::fixture::{GROUP_COUNT, Scenario, run_script_with_options, sleep_seconds, wait_until};
use crate::open_loop::{OpenLoop, TURN_GROUP_COUNT, TurnLatency};

const DELAY: Slowdown = Slowdown::Delay(Duration::from_millis(50));
const SLOW_DISK: Slowdown = Slowdown::Disk(Duration::from_millis(40));
/// Less than the copies of the commits that the machine leads.
const SLOW_LINK: Slowdown = Slowdown::Bandwidth(80_000);

/// Runs `script` with the undisturbed p99 of a cluster with two shards for each node.
fn run_with_turns(
    node_count: usize,
    script: impl AsyncFn(&Scenario, &OpenLoop, TurnLatency) -> Result<()>,
) -> Result<()> {
    let mut options = ClusterOptions::new(0);
    (options.node_count, options.shard_count) = (node_count, 2 * node_count as u32);
    options.config = Default::default();
    run_script_with_options(options, async |scenario| {
        let turns = OpenLoop::start(scenario)?;
        sleep_seconds(3).await;
        let baseline = turns.measure_p99(3).await?;
        script(scenario, &turns, baseline).await?;
        turns.stop().await
    })
}

/// The machines whose status has the condition `node_slow`.
fn list_slow_machines(scenario: &Scenario) -> BTreeSet<usize> {
    let mut statuses = scenario.cluster.collect_statuses();
    statuses.retain(|status| status.conditions.iter().any(|c| c.code == "node_slow"));
    statuses.iter().map(|status| status.node_id as usize - 1).collect()
}

/// The leading machine of each shard, the control group first.
fn list_leaders(scenario: &Scenario) -> Vec<Option<usize>> {
    (0..=scenario.cluster.options.shard_count).map(|id| scenario.cluster.find_leader(id)).collect()
}

/// Sums the highest term of each shard, because a slow replica learns of an election later.
fn sum_terms(scenario: &Scenario) -> u64 {
    let mut terms = BTreeMap::<u32, u64>::new();
    for replica in scenario.cluster.collect_statuses().into_iter().flat_map(|node| node.replicas) {
        let term = terms.entry(replica.shard_id).or_default();
        *term = replica.term.max(*term);
    }
    terms.values().sum()
}

fn check_eviction_and_return(slowdown: Slowdown) -> Result<()> {
    run_with_turns(5, async |scenario, turns, baseline| {
        let leaders = list_leaders(scenario);
        scenario.cluster.slow_down_machine(0, slowdown);
        sleep_seconds(5).await;
        let term_sum = sum_terms(scenario);
        turns.measure_p99(5).await?.check_ratio(baseline, 1.5)?;
        // The recovery delay passes, after which a node that only seemed fast would lead again.
        sleep_seconds(15).await;
        ensure!(list_slow_machines(scenario) == [0].into(), "{:?}", scenario.list_conditions());
        ensure!(!list_leaders(scenario).contains(&Some(0)), "the slow machine still leads");
        ensure!(sum_terms(scenario) == term_sum, "a leader has changed after the eviction");

        scenario.cluster.heal();
        let have_returned = async || list_leaders(scenario) == leaders;
        wait_until("the leaderships have returned", 20, have_returned).await?;
        ensure!(scenario.list_conditions().is_empty(), "{:?}", scenario.list_conditions());
        Ok(())
    })
}

#[test]
fn delayed_node_is_evicted_and_returns() -> Result<()> {
    check_eviction_and_return(DELAY)
}

#[test]
fn node_with_a_slow_disk_is_evicted_and_returns() -> Result<()> {
    check_eviction_and_return(SLOW_DISK)
}

#[test]
fn node_with_a_slow_link_is_evicted_and_returns() -> Result<()> {
    check_eviction_and_return(SLOW_LINK)
}

#[test]
fn mostly_paused_node_is_evicted_and_returns() -> Result<()> {
    check_eviction_and_return(Slowdown::Pauses)
}

#[test]
fn node_with_packet_loss_is_evicted_and_returns() -> Result<()> {
    check_eviction_and_return(Slowdown::PacketLoss(0.05))
}

/// Half of the shards have all three slow machines, so their quorums need one of them.
#[test]
fn three_slow_nodes_of_six_cost_only_the_latency_of_one() -> Result<()> {
    run_with_turns(6, async |scenario, turns, _| {
        for (machine, slowdown) in [SLOW_LINK, SLOW_DISK, DELAY].into_iter().enumerate() {
            scenario.cluster.slow_down_machine(machine, slowdown);
        }
        sleep_seconds(8).await;
        // A recall takes one round trip to the delayed machine, and a commit two.
        let [recall, commit] = [60, 120].map(Duration::from_millis);
        turns.measure_p99(8).await?.check_ratio(TurnLatency { recall, commit }, 2.0)?;
        let conditions = scenario.list_conditions();
        ensure!(list_slow_machines(scenario) == [0, 1, 2].into(), "{conditions:?}");
        Ok(())
    })
}

#[test]
fn cluster_that_is_slow_everywhere_evicts_no_node() -> Result<()> {
    run_with_turns(5, async |scenario, _, _| {
        let term_sum = sum_terms(scenario);
        for slowdown in [DELAY, SLOW_DISK] {
            (0..5).for_each(|machine| scenario.cluster.slow_down_machine(machine, slowdown));
            sleep_seconds(6).await;
            scenario.cluster.heal();
            sleep_seconds(6).await;
            ensure!(sum_terms(scenario) == term_sum, "{slowdown:?} has changed a leader");
        }
        Ok(())
    })
}

#[test]
fn idle_node_is_evicted_without_the_control_group() -> Result<()> {
    let options = ClusterOptions { node_count: 9, shard_count: 8, ..ClusterOptions::new(0) };
    run_script_with_options(options, async |scenario| {
        [0, 2, 4].into_iter().for_each(|machine| scenario.cluster.power_off(machine));
        scenario.cluster.slow_down_machine(6, DELAY);
        sleep_seconds(15).await;
        let leaders = list_leaders(scenario);
        ensure!(leaders[0].is_none() && leaders[6].is_some(), "leaders={leaders:?}");
        ensure!(!leaders.contains(&Some(6)), "leaders={leaders:?}");
        ensure!(list_slow_machines(scenario) == [6].into(), "{:?}", scenario.list_conditions());
        Ok(())
    })
}

#[test]
fn leaderships_of_a_lost_node_spread_evenly_and_return() -> Result<()> {
    let mut options = ClusterOptions { shard_count: 20, ..ClusterOptions::new(0) };
    options.config = Default::default();
    run_script_with_options(options, async |scenario| {
        sleep_seconds(3).await;
        let preferred_leaders = list_leaders(scenario);
        for machine in 0..3 {
            scenario.cluster.power_off(machine);
            // Each poll of the status wakes the idle shards, as requests would.
            let is_even = async || {
                let leaders = list_leaders(scenario).split_off(1);
                let count_shards = |other| leaders.iter().filter(|l| **l == Some(other)).count();
                (0..5).all(|other| other == machine || count_shards(other) == 5)
            };
            wait_until("each machine leads five shards", 3, is_even).await?;
            scenario.cluster.power_on(machine);
            let have_returned = async || list_leaders(scenario) == preferred_leaders;
            wait_until("the leaderships have returned", 10, have_returned).await?;
            sleep_seconds(1).await;
        }
        Ok(())
    })
}

#[test]
fn warm_copies_on_a_slow_node_are_hedged_to_the_archive_and_then_rebuilt() -> Result<()> {
    run_with_turns(5, async |scenario, _, _| {
        let groups = TURN_GROUP_COUNT..GROUP_COUNT;
        let make_warm = async |group| {
            scenario.commit(group, scenario.build_puts(&[(2, 167_000)])).await?;
            scenario.move_group(group, Tier::Archive).await?;
            scenario.move_group(group, Tier::Nvme).await
        };
        try_join_all(groups.clone().map(make_warm)).await?;
        let holders = Vec::from_iter(scenario.list_holders(TURN_GROUP_COUNT));
        ensure!(holders.len() == 1, "holders={holders:?}");
        scenario.cluster.slow_down_machine(holders[0], SLOW_LINK);
        let create_client = |group| (group, SimulatedClient::new(scenario.cluster.clone()));
        let clients: Vec<_> = groups.map(create_client).collect();
        for (seconds, max_latency_ms) in [(5, 400), (15, 50)] {
            sleep_seconds(seconds).await;
            let start_time = Instant::now();
            try_join_all(
                clients
                    .iter()
                    .map(|(group, client)| scenario.workload.read(client, *group, None, false)),
            )
            .await?;
            let latency = start_time.elapsed();
            println!("latency={latency:?}");
            ensure!(latency.as_millis() < max_latency_ms, "latency={latency:?}");
        }
        Ok(())
    })
}

#[test]
fn queue_on_all_disks_does_not_multiply_the_copies() -> Result<()> {
    const COMMIT_COUNT: usize = 500;
    const COMMIT_BYTES: usize = 100 << 10;
    let mut options = ClusterOptions::new(0);
    options.config.nvme.capacity = ByteSize::gib(1);
    run_script_with_options(options, async |scenario| {
        scenario.cluster.skip_deletion_audits();
        let slowdown = Slowdown::Disk(Duration::from_millis(150));
        (0..5).for_each(|machine| scenario.cluster.slow_down_machine(machine, slowdown));
        let client = scenario.connect_directly(scenario.find_leader()?)?;
        let commit_value = async |index: usize| {
            tokio::time::sleep(Duration::from_millis(10 * index as u64)).await;
            let records = vec![scenario.workload.allocate_write(COMMIT_BYTES)];
            let commit = Commit { records, ..Commit::default() };
            let outcome = scenario.workload.commit(&client, index % GROUP_COUNT, commit).await;
            ensure!(matches!(outcome, CommitOutcome::Applied { .. }), "outcome={outcome:?}");
            Ok(())
        };
        try_join_all((0..COMMIT_COUNT).map(commit_value)).await?;
        let statuses = scenario.cluster.collect_statuses();
        let written_bytes: u64 = statuses.iter().map(|status| status.nvme_bytes).sum();
        let copy_count = written_bytes as f64 / (COMMIT_COUNT * COMMIT_BYTES) as f64;
        println!("copy_count={copy_count}");
        ensure!((3.0..3.6).contains(&copy_count), "copy_count={copy_count}");
        Ok(())
    })
}

#[test]
fn all_nodes_of_a_slow_zone_are_detected() -> Result<()> {
    let cases = [(9, 0, vec![0, 1, 2]), (9, 3, vec![0, 3, 6]), (15, 3, vec![0, 3, 6, 9, 12])];
    for (node_count, zone_count, expected) in cases {
        let mut options = ClusterOptions { node_count, zone_count, ..ClusterOptions::new(0) };
        (options.shard_count, options.config) = (node_count as u32, Default::default());
        crate::fixture::run_script_once(options, async |scenario| {
            let turns = OpenLoop::start(scenario)?;
            sleep_seconds(5).await;
            for machine in &expected {
                let slowdown = Slowdown::Disk(Duration::from_millis(200));
                scenario.cluster.slow_down_machine(*machine, slowdown);
            }
            sleep_seconds(15).await;
            let actual = Vec::from_iter(list_slow_machines(scenario));
            ensure!(actual == expected, "slow_machines={actual:?}, expected {expected:?}");
            turns.stop().await
        })?;
    }
    Ok(())
}
