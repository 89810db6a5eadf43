//! Nodes that return with the state of a split after the control group has dropped that split.

use anyhow::{Context, Result, ensure};
use tiermem_proto::{DEFAULT_TENANT, GroupKey, ShardId, Tier, api};
use tiermem_verify::simulation::ClusterOptions;

use super::declarations::list_voters;
use super::{CONTROL_SHARD, declare_lost};
use crate::fixture::{DATA_SHARD, Scenario, run_script_with_options, sleep_seconds};

pub(super) async fn split_before(scenario: &Scenario, machine: usize, group: usize) -> Result<u32> {
    let (namespace, _) = scenario.workload.name_group(group);
    let request = api::SplitShardRequest { namespace, ..Default::default() };
    Ok(scenario.get_service(machine)?.split_shard(&request).await?.shard_id)
}

#[test]
fn survivor_that_is_down_brings_no_dropped_split_into_its_parent() -> Result<()> {
    let mut options = ClusterOptions { node_count: 6, ..ClusterOptions::new(0) };
    options.config.cluster.max_moves_per_node = 0;
    run_script_with_options(options, async |scenario| {
        let cluster = &scenario.cluster;
        scenario.write_turn(0).await?;
        scenario.move_group(0, Tier::Archive).await?;
        let control_voters = list_voters(scenario, CONTROL_SHARD)?;
        let (shared, data_only): (Vec<_>, Vec<_>) = list_voters(scenario, DATA_SHARD)?
            .into_iter()
            .partition(|id| control_voters.contains(id));
        let (survivor, late) = (shared[0], data_only[0]);
        let absent = (0..6).filter(|machine| !shared.contains(machine));
        absent.for_each(|machine| cluster.power_off(machine));
        sleep_seconds(60).await;
        cluster.power_off(survivor);
        cluster.power_on(late);
        sleep_seconds(60).await;
        let child_id = split_before(scenario, shared[1], 0).await?;
        sleep_seconds(10).await;
        scenario.get_replica_status(late, child_id).context("the late node lacks the child")?;
        cluster.power_off(late);
        let lost = Vec::from_iter((0..6).filter(|machine| ![survivor, late].contains(machine)));
        lost.iter().for_each(|machine| cluster.destroy(*machine));
        cluster.power_on(survivor);
        sleep_seconds(5).await;

        let error = declare_lost(scenario, survivor, &lost, true).await.err();
        let error = error.context("the loss was accepted without a report of the late node")?;
        ensure!(error.to_string().contains(&cluster.get_machine(late).name()), "error: {error}");
        cluster.power_on(late);
        sleep_seconds(10).await;
        declare_lost(scenario, survivor, &lost, true).await?;
        (0..3).for_each(|_| drop(cluster.add_machine()));
        sleep_seconds(60).await;
        scenario.read(0).await.map(drop)
    })
}

#[test]
fn control_survivor_that_is_down_brings_its_split_into_the_map() -> Result<()> {
    run_script_with_options(ClusterOptions::new(0), async |scenario| {
        let cluster = &scenario.cluster;
        scenario.write_turn(0).await?;
        scenario.move_group(0, Tier::Archive).await?;
        cluster.power_off(1);
        sleep_seconds(60).await;
        cluster.power_off(0);
        cluster.power_on(1);
        sleep_seconds(60).await;
        split_before(scenario, 2, 0).await?;
        sleep_seconds(10).await;
        cluster.power_off(1);
        (2..5).for_each(|machine| cluster.destroy(machine));
        cluster.power_on(0);
        sleep_seconds(5).await;
        let error = declare_lost(scenario, 0, &[2, 3, 4], true).await.err();
        let error = error.context("the loss was accepted without a report of machine 1")?;
        ensure!(error.to_string().contains(&cluster.get_machine(1).name()), "error: {error}");
        cluster.power_on(1);
        sleep_seconds(30).await;
        declare_lost(scenario, 0, &[2, 3, 4], true).await?;
        (0..3).for_each(|_| drop(cluster.add_machine()));
        sleep_seconds(60).await;
        scenario.read(0).await.map(drop)
    })
}

#[test]
fn floor_of_a_dropped_child_does_not_stop_a_new_shard_with_its_id() -> Result<()> {
    let mut options = ClusterOptions { node_count: 10, shard_count: 2, ..ClusterOptions::new(0) };
    options.config.cluster.max_moves_per_node = 0;
    run_script_with_options(options, async |scenario| {
        let (cluster, map) = (&scenario.cluster, scenario.get_service(0)?.get_map()?);
        let find_shard = |group| {
            let (namespace, name) = scenario.workload.name_group(group);
            map.find_shard(GroupKey::new(DEFAULT_TENANT, &namespace, &name).as_bytes())
        };
        let voters = list_voters(scenario, CONTROL_SHARD)?;
        let find_group = |shard_id| (0..8).find(|group| find_shard(*group) == ShardId(shard_id));
        let (intact_group, resumed_group) =
            find_group(2).zip(find_group(1)).context("all groups are in one shard")?;
        let (intact_voters, resumed_voters) =
            (list_voters(scenario, 2)?, list_voters(scenario, 1)?);
        let lost =
            Vec::from_iter(voters.iter().copied().filter(|id| resumed_voters.contains(id)).take(3));
        let coordinators =
            Vec::from_iter(intact_voters.into_iter().filter(|id| !lost.contains(id)));
        ensure!(lost.len() == 3 && coordinators.len() >= 3, "shards={:?}", map.shards);
        let others = || (0..10).filter(|machine| !lost.contains(machine));
        for group in [intact_group, resumed_group] {
            scenario.write_turn(group).await?;
            scenario.move_group(group, Tier::Archive).await?;
        }
        let late = cluster.add_machine().index;
        sleep_seconds(30).await;
        cluster.power_off(late);
        sleep_seconds(60).await;
        others().for_each(|machine| cluster.power_off(machine));
        sleep_seconds(30).await;
        let dropped_id = split_before(scenario, lost[0], resumed_group).await?;
        // The move of the child to the late node gives it a floor.
        cluster.power_on(late);
        sleep_seconds(60).await;
        let floors = scenario.get_service(late)?.get_map()?.extension.commit_floors.clone();
        ensure!(floors.0.contains_key(&ShardId(dropped_id)), "floors={floors:?}");
        cluster.power_off(late);
        lost.iter().for_each(|machine| cluster.destroy(*machine));
        others().for_each(|machine| cluster.power_on(machine));
        sleep_seconds(5).await;
        declare_lost(scenario, coordinators[0], &lost, true).await?;
        sleep_seconds(60).await;
        scenario.wait_until_healthy().await?;
        sleep_seconds(10).await;
        // A declaration spreads the floors of its coordinator.
        declare_lost(scenario, late, &lost, true).await?;
        sleep_seconds(10).await;
        let floors = scenario.get_service(late)?.get_map()?.extension.commit_floors.clone();

        let new_id = split_before(scenario, coordinators[0], intact_group).await?;
        ensure!(new_id == dropped_id, "the ID is not reused");
        scenario.write_turn(intact_group).await?;
        ensure!(!floors.0.contains_key(&ShardId(dropped_id)), "floors={floors:?}");
        Ok(())
    })
}
