//! Accepted losses of the control group after which a split exists only as an unapplied log entry.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use tiermem_proto::{DEFAULT_TENANT, GroupKey, Tier};
use tiermem_verify::simulation::ClusterOptions;

use super::declarations::list_voters;
use super::dropped_splits::split_before;
use super::{CONTROL_SHARD, declare_lost};
use crate::fixture::{Scenario, run_script_with_options, sleep_seconds};

const NODE_COUNT: usize = 10;

/// A shard of which at most the leader is among the lost voters of the control group.
struct Parent {
    /// A group that the split gives to the child.
    group: usize,
    leader: usize,
    followers: Vec<usize>,
    /// `leader`, the control leader and two other voters of the control group.
    lost: BTreeSet<usize>,
}

fn find_parent(scenario: &Scenario) -> Result<Parent> {
    let (cluster, map) = (&scenario.cluster, scenario.get_service(0)?.get_map()?);
    let control_leader = cluster.find_leader(CONTROL_SHARD).context("no control leader")?;
    for group in 0..8 {
        let (namespace, name) = scenario.workload.name_group(group);
        let id = map.find_shard(GroupKey::new(DEFAULT_TENANT, &namespace, &name).as_bytes()).0;
        let leader = cluster.find_leader(id).context("a data shard has no leader")?;
        let mut followers = list_voters(scenario, id)?;
        followers.retain(|machine| *machine != leader);
        let mut voters = list_voters(scenario, CONTROL_SHARD)?;
        voters.sort_by_key(|machine| (*machine != control_leader, followers.contains(machine)));
        let lost = BTreeSet::from_iter(voters.into_iter().take(3).chain([leader]));
        if followers.iter().all(|machine| !lost.contains(machine)) {
            return Ok(Parent { group, leader, followers, lost });
        }
    }
    bail!("each shard shares too many voters with the control group: {:?}", map.shards)
}

/// Runs `script`, and then requires that the split has happened, and that its group is intact.
fn run_with_parent(script: impl AsyncFn(&Scenario, Parent) -> Result<()>) -> Result<()> {
    let mut options =
        ClusterOptions { node_count: NODE_COUNT, shard_count: 2, ..ClusterOptions::new(0) };
    options.config.cluster.max_moves_per_node = 0;
    run_script_with_options(options, async |scenario| {
        sleep_seconds(10).await;
        let parent = find_parent(scenario)?;
        let group = parent.group;
        scenario.write_turn(group).await?;
        scenario.move_group(group, Tier::Archive).await?;
        sleep_seconds(10).await;
        script(scenario, parent).await?;
        sleep_seconds(120).await;
        scenario.read(group).await?;
        for machine in scenario.cluster.list_machines() {
            if let Some(service) = machine.get_service() {
                let shard_count = service.get_map()?.data_shards().count();
                ensure!(shard_count == 3, "{} has shard_count={shard_count}", machine.name());
            }
        }
        scenario.write_turn(group).await
    })
}

/// Destroys `parent.lost` once `receivers` have the uncommitted entry of a split. No surviving map has
/// its request. The links stay cut.
async fn interrupt_split(scenario: &Scenario, parent: &Parent, receivers: &[usize]) -> Result<()> {
    let cluster = &scenario.cluster;
    let survivors = || (0..NODE_COUNT).filter(|machine| !parent.lost.contains(machine));
    let links =
        survivors().flat_map(|own| (0..NODE_COUNT).flat_map(move |to| [(own, to), (to, own)]));
    cluster.network.lock().cuts.extend(links);
    let breakpoint = scenario.breakpoints.set("Split.before_proposal");
    let hit = tokio::select! {
        biased;
        hit = breakpoint.wait_for_hit() => hit?,
        result = split_before(scenario, parent.leader, parent.group) => bail!("result={result:?}"),
    };
    // A map travels only in the reply to a heartbeat, so a link in one direction carries only entries.
    cluster
        .network
        .lock()
        .cuts
        .retain(|(from, to)| *from != parent.leader || !receivers.contains(to));
    cluster.network.lock().cuts.extend(parent.followers.iter().map(|from| (*from, parent.leader)));
    drop(hit);
    tokio::time::sleep(Duration::from_millis(200)).await;
    parent.lost.iter().for_each(|machine| cluster.destroy(*machine));
    for machine in survivors() {
        let next_id = scenario.get_service(machine)?.get_map()?.get_next_shard_id();
        ensure!(next_id.0 == 3, "the map of machine {machine} has the split");
    }
    Ok(())
}

/// Accepts the loss through a machine that has no replica of the parent.
async fn accept_loss(scenario: &Scenario, parent: &Parent) -> Result<()> {
    sleep_seconds(5).await;
    let coordinator = (0..NODE_COUNT)
        .find(|machine| !parent.lost.contains(machine) && !parent.followers.contains(machine))
        .context("all survivors have a replica of the parent")?;
    declare_lost(scenario, coordinator, &Vec::from_iter(parent.lost.clone()), true).await
}

#[test]
fn map_has_the_split_that_a_resumed_parent_commits() -> Result<()> {
    // (surviving voters, voters with the entry)
    [(1, 1), (2, 1), (2, 2)].into_iter().try_for_each(|(survivor_count, receiver_count)| {
        run_with_parent(async |scenario, mut parent| {
            // The lost machines must be a quorum of the control group, but not all its voters.
            let control_voters = list_voters(scenario, CONTROL_SHARD)?;
            let leaders = [Some(parent.leader), scenario.cluster.find_leader(CONTROL_SHARD)];
            parent.followers.sort_by_key(|machine| control_voters.contains(machine));
            parent.lost.retain(|machine| leaders.contains(&Some(*machine)));
            parent.lost.extend(&parent.followers[survivor_count..]);
            interrupt_split(scenario, &parent, &parent.followers[..receiver_count]).await?;
            scenario.cluster.heal();
            accept_loss(scenario, &parent).await?;
            (0..3).for_each(|_| drop(scenario.cluster.add_machine()));
            Ok(())
        })
        .with_context(|| {
            format!("survivor_count={survivor_count}, receiver_count={receiver_count}")
        })
    })
}

#[test]
fn map_has_the_split_that_a_restarted_parent_without_a_loss_commits() -> Result<()> {
    run_with_parent(async |scenario, parent| {
        interrupt_split(scenario, &parent, &parent.followers).await?;
        // Restarted voters elect no leader before the declaration.
        parent.followers.iter().for_each(|machine| scenario.cluster.power_off(*machine));
        scenario.cluster.heal();
        accept_loss(scenario, &parent).await
    })
}

#[test]
fn parent_without_a_loss_repeats_a_split_whose_entry_it_has_overwritten() -> Result<()> {
    run_with_parent(async |scenario, parent| {
        let (cluster, receiver) = (&scenario.cluster, parent.followers[0]);
        interrupt_split(scenario, &parent, &[receiver]).await?;
        let others = parent.followers[1..].iter();
        cluster.network.lock().cuts =
            others.flat_map(|other| [(receiver, *other), (*other, receiver)]).collect();
        accept_loss(scenario, &parent).await?;
        cluster.heal();
        Ok(())
    })
}
