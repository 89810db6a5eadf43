//! What `survives` and `can-stop` permit, checked by stopping those nodes.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use futures::future::{join_all, try_join_all};
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use tiermem_proto::api;
use tiermem_proto::stop_obstacles::list_obstacles;
use tiermem_verify::simulation::{ArchiveFaults, ClusterOptions};

use crate::breakpoint::Breakpoint;
use crate::fixture::{DATA_SHARD, Scenario, run_script_once, sleep_seconds, wait_until};
use crate::zone_outages::get_status;

const GROUP_COUNT: usize = 24;
const OUTAGE: ArchiveFaults = ArchiveFaults { error_rate: 1.0, hang_rate: 0.0, is_full: false };

fn create_options(seed: u64, node_count: usize) -> ClusterOptions {
    let mut options = ClusterOptions { node_count, ..ClusterOptions::new(seed) };
    options.config.dram.capacity = ByteSize(0);
    options.config.cluster.failure_timeout = Duration::from_secs(30);
    options.config.cluster.max_moves_per_node = 0;
    options.config.policy.time_scale = 1.0;
    options.config.policy.upload_delay = Duration::from_secs(3600);
    options.without_inline_commits()
}

async fn write_groups(scenario: &Scenario, groups: impl Iterator<Item = usize>) -> Result<()> {
    for group in groups {
        scenario.write_turn(group).await?;
        // The preferred holders rotate.
        tokio::time::sleep(Duration::from_millis(130)).await;
    }
    Ok(())
}

/// Suspends the ordinary repairs until the result is dropped, as a large amount of data would.
fn suspend_repairs(scenario: &Scenario) -> Vec<Breakpoint> {
    Vec::from_iter((0..64).map(|_| scenario.breakpoints.set("Repair.before_scan")))
}

/// Returns once the data shard has replaced `machine`, which keeps its copies.
async fn drain_replica(scenario: &Scenario, machine: usize) -> Result<()> {
    scenario.get_service(0)?.drain(&scenario.cluster.get_machine(machine).name()).await?;
    let is_replaced = async || {
        let leader = scenario.find_leader().ok();
        let status = leader.and_then(|leader| scenario.get_replica_status(leader, DATA_SHARD));
        status.is_some_and(|status| !status.voter_ids.contains(&(machine as u32 + 1)))
    };
    wait_until("the replica has moved", 30, is_replaced).await?;
    sleep_seconds(5).await;
    Ok(())
}

async fn list_readable_groups(scenario: &Scenario) -> BTreeSet<usize> {
    let read_group = async |group| {
        let read = async {
            while scenario.read(group).await.is_err() {
                sleep_seconds(1).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(15), read).await.ok().map(|()| group)
    };
    join_all((0..GROUP_COUNT).map(read_group)).await.into_iter().flatten().collect()
}

fn get_tolerated_count(scenario: &Scenario) -> Result<u32> {
    Ok(get_status(scenario)?.tolerance.context("the status has no tolerance")?.node_count)
}

/// The members of the data shard other than its leader.
fn list_followers(scenario: &Scenario) -> Result<Vec<usize>> {
    let leader = scenario.find_leader()?;
    let status = scenario.get_replica_status(leader, DATA_SHARD).context("no leader")?;
    Ok(status.voter_ids.iter().map(|id| *id as usize - 1).filter(|m| *m != leader).collect())
}

#[test]
fn copies_on_a_wiped_former_member_do_not_count() -> Result<()> {
    run_script_once(create_options(0, 6), async |scenario| {
        write_groups(scenario, 0..GROUP_COUNT).await?;
        let (_breakpoints, former) = (suspend_repairs(scenario), list_followers(scenario)?[0]);
        drain_replica(scenario, former).await?;
        ensure!(get_tolerated_count(scenario)? == 2, "status={:?}", get_status(scenario)?.problems);
        scenario.cluster.wipe(former);
        scenario.cluster.power_on(former);
        sleep_seconds(10).await;
        ensure!(get_status(scenario)?.nodes[former].reachable, "the node has not restarted");
        let count = get_tolerated_count(scenario)?;
        ensure!(count == 1, "the status tolerates {count} failures");
        Ok(())
    })
}

#[test]
fn single_copies_that_a_failed_former_member_leaves_get_an_urgent_repair() -> Result<()> {
    let mut options = create_options(0, 6);
    options.config.cluster.failure_timeout = Duration::from_secs(60);
    run_script_once(options, async |scenario| {
        write_groups(scenario, 0..GROUP_COUNT).await?;
        let leader = scenario.find_leader()?;
        let failed = Vec::from_iter(scenario.list_holders(0).into_iter().filter(|m| *m != leader));
        let (_breakpoints, failed) = (suspend_repairs(scenario), &failed[..2]);
        drain_replica(scenario, failed[0]).await?;
        failed.iter().for_each(|machine| scenario.cluster.power_off(*machine));
        let has_two_copies = |group| {
            scenario.list_holders(group).iter().filter(|m| !failed.contains(m)).count() >= 2
        };
        ensure!(!has_two_copies(0), "holders={:?}", scenario.list_holders(0));
        let is_repaired = async || (0..GROUP_COUNT).all(has_two_copies);
        wait_until("each payload has two readable copies", 25, is_repaired).await
    })
}

#[test]
fn former_member_with_warm_copies_cannot_stop_while_the_archive_fails() -> Result<()> {
    let mut options = create_options(0, 6);
    options.config.policy.upload_delay = Duration::from_secs(2);
    run_script_once(options, async |scenario| {
        scenario.write_turn(0).await?;
        wait_until("the group is warm", 30, async || scenario.list_holders(0).len() == 1).await?;
        let holder = scenario.list_holders(0).pop_first().context("no holder")?;
        let _breakpoints = suspend_repairs(scenario);
        drain_replica(scenario, holder).await?;
        scenario.cluster.archive.set_faults(OUTAGE);
        scenario.wait_for_condition("archive_read_failing").await?;
        ensure!(scenario.list_holders(0) == [holder].into(), "the copy has moved");
        let status = get_status(scenario)?;
        let obstacles = list_obstacles(&status, &[&status.nodes[holder]]);
        ensure!(obstacles.concat().contains("failing archive"), "obstacles={obstacles:?}");
        Ok(())
    })
}

/// Causes up to two drains, and faults of up to two nodes and the archive. Returns their descriptions.
async fn inject_faults(scenario: &Scenario, random: &mut SmallRng) -> Result<Vec<String>> {
    let (cluster, mut faults) = (&scenario.cluster, Vec::new());
    let mut machines = Vec::from_iter(0..cluster.options.node_count);
    machines.shuffle(random);
    for machine in &machines[..random.random_range(0..=2)] {
        scenario.get_service(0)?.drain(&cluster.get_machine(*machine).name()).await?;
        faults.push(format!("drain {machine}"));
        sleep_seconds(5).await;
    }
    // A drained node is a likely target.
    machines[..4].shuffle(random);
    for &machine in &machines[..random.random_range(0..=2)] {
        let name = *["stop", "wipe", "fill", "cut", "restart"].choose(random).expect("five names");
        match name {
            "stop" | "restart" => cluster.power_off(machine),
            "wipe" => cluster.wipe(machine),
            "fill" => cluster.get_machine(machine).get_storage().set_full(true),
            _ => cluster.partition(&[machine]),
        }
        if ["wipe", "restart"].contains(&name) {
            cluster.power_on(machine);
        }
        faults.push(format!("{name} {machine}"));
        sleep_seconds(random.random_range(0..8)).await;
    }
    if random.random_bool(0.3) {
        cluster.archive.set_faults(OUTAGE);
        scenario.wait_for_condition("archive_read_failing").await?;
        faults.push("archive outage".into());
    }
    // The longest time in which a node detects a stalled log or a disconnection is 15 s.
    sleep_seconds(random.random_range(16..40)).await;
    Ok(faults)
}

/// The sets of machines that `survives` names, or else the largest that `can-stop` permits.
fn list_permitted_stops(status: &api::ClusterStatus, uses_can_stop: bool) -> Vec<Vec<usize>> {
    let running = Vec::from_iter(status.nodes.iter().filter(|node| node.reachable));
    let tolerance = status.tolerance.clone().unwrap_or_default();
    let select_nodes = |mask: usize| {
        let selected = running.iter().enumerate().filter(|(index, _)| mask >> index & 1 == 1);
        Vec::from_iter(selected.map(|(_, node)| *node))
    };
    let mut sets = Vec::from_iter((1..1 << running.len()).map(select_nodes));
    sets.retain(|nodes| match uses_can_stop {
        true => list_obstacles(status, nodes).is_empty(),
        false => {
            nodes.len() <= tolerance.node_count as usize
                || tolerance.zones.iter().any(|zone| nodes.iter().all(|node| node.zone == *zone))
        }
    });
    let list_machines = |nodes: Vec<&api::NodeStatus>| {
        BTreeSet::from_iter(nodes.iter().map(|node| node.node_id as usize - 1))
    };
    let sets = Vec::from_iter(sets.into_iter().map(list_machines));
    let maximal = sets.iter().filter(|set| !sets.iter().any(|o| o != *set && o.is_superset(set)));
    maximal.map(|set| set.iter().copied().collect()).collect()
}

/// Counts the copies that remain of the group with the fewest, without the `stopped` machines.
fn count_remaining_holders(scenario: &Scenario, stopped: &[usize], faults: &[String]) -> usize {
    let is_intact = |machine: &usize| {
        !stopped.contains(machine)
            && ["stop", "wipe", "cut"].iter().all(|f| !faults.contains(&format!("{f} {machine}")))
    };
    let holder_sets = (0..GROUP_COUNT).map(|group| scenario.list_holders(group));
    holder_sets.map(|holders| holders.into_iter().filter(is_intact).count()).min().unwrap_or(0)
}

/// Returns whether the status has permitted a stop.
fn check_permitted_stop(seed: u64) -> Result<bool> {
    let mut random = SmallRng::seed_from_u64(seed);
    let mut options = create_options(seed, *[7, 9].choose(&mut random).expect("two counts"));
    (options.zone_count, options.shard_count) = (3, 3);
    if random.random_bool(0.4) {
        options.config.policy.upload_delay = Duration::from_secs(2);
    }
    let has_stopped = Cell::new(false);
    run_script_once(options, async |scenario| {
        let cluster = &scenario.cluster;
        write_groups(scenario, 0..GROUP_COUNT).await?;
        sleep_seconds(10).await;
        let _breakpoints = random.random_bool(0.8).then(|| suspend_repairs(scenario));
        let faults = inject_faults(scenario, &mut random).await?;
        let expected = list_readable_groups(scenario).await;
        let status = get_status(scenario)?;
        let mut sets = list_permitted_stops(&status, seed.is_multiple_of(2));
        sets.shuffle(&mut random);
        let Some(stopped) =
            sets.iter().min_by_key(|s| count_remaining_holders(scenario, s, &faults))
        else {
            return Ok(());
        };
        has_stopped.set(true);
        stopped.iter().for_each(|machine| cluster.power_off(*machine));
        let context = || format!("faults={faults:?}, stopped={stopped:?}");
        let unreadable = &expected - &list_readable_groups(scenario).await;
        let holders = Vec::from_iter(unreadable.iter().map(|g| (g, scenario.list_holders(*g))));
        let replicas = status.nodes.iter().flat_map(|node| &node.replicas);
        let leaders = Vec::from_iter(replicas.filter(|replica| replica.active_voter_count > 0));
        ensure!(holders.is_empty(), "unreadable={holders:?}, {}, leaders={leaders:?}", context());
        let commits = (0..GROUP_COUNT).map(|group| scenario.write_turn(group));
        try_join_all(commits).await.with_context(context)?;
        let has_leader = async || cluster.find_leader(0).is_some();
        wait_until("the control group has a leader", 15, has_leader).await.with_context(context)
    })?;
    Ok(has_stopped.get())
}

#[test]
fn cluster_serves_after_each_stop_that_its_status_permits() -> Result<()> {
    let parse_variable = |name, default| std::env::var(name).map_or(Ok(default), |v| v.parse());
    let first_seed: u64 = parse_variable("TIERMEM_FIRST_SEED", 0)?;
    let (seed_count, mut stop_count) = (parse_variable("TIERMEM_SEED_COUNT", 24)?, 0);
    for seed in first_seed..first_seed + seed_count {
        stop_count +=
            u64::from(check_permitted_stop(seed).with_context(|| format!("seed={seed}"))?);
    }
    ensure!(3 * stop_count >= seed_count, "only {stop_count} of {seed_count} runs stopped a node");
    Ok(())
}
