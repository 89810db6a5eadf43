//! Replicas that miss the `Split` entry of their shard.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use tiermem_control::{Command, ReplicaMove, ShardChange};
use tiermem_proto::{NodeId, ShardId, api};
use tiermem_verify::simulation::ClusterOptions;

use super::declarations::list_voters;
use super::{CONTROL_SHARD, declare_lost, ensure_unavailable};
use crate::fixture::{DATA_SHARD, Scenario, run_script_with_options, sleep_seconds};

const CHILD_SHARD: u32 = 2;

/// Moves group 0 to `CHILD_SHARD`.
async fn split_shard(scenario: &Scenario) -> Result<()> {
    let (namespace, _) = scenario.workload.name_group(0);
    let request = api::SplitShardRequest { namespace, ..Default::default() };
    scenario.get_service(scenario.find_leader()?)?.split_shard(&request).await?;
    Ok(())
}

fn run_without_log(script: impl AsyncFn(&Scenario) -> Result<()>) -> Result<()> {
    let mut options = ClusterOptions::new(0);
    let config = &mut options.config.cluster;
    (config.log_retention, config.failure_timeout) = (ByteSize(0), Duration::from_secs(600));
    run_script_with_options(options, script)
}

#[test]
fn parent_installs_a_snapshot_only_after_the_node_has_the_child() -> Result<()> {
    run_without_log(async |scenario| {
        let get_index = |shard_id| {
            scenario.get_replica_status(4, shard_id).map_or(0, |status| status.applied_index)
        };
        scenario.write_turns().await?;
        // The node applies all entries of its log, so that only a snapshot can advance it later.
        sleep_seconds(5).await;
        scenario.cluster.partition(&[4]);
        split_shard(scenario).await?;
        for group in 0..30 {
            scenario.write_turn(group).await?;
            sleep_seconds(1).await;
        }
        let stale_index = get_index(DATA_SHARD);
        scenario.cluster.heal();
        while get_index(DATA_SHARD) == stale_index {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        ensure!(get_index(CHILD_SHARD) > 0, "the node has discarded the upper half");
        Ok(())
    })
}

#[test]
fn accepted_loss_of_a_split_entry_repeats_the_split() -> Result<()> {
    run_without_log(async |scenario| {
        let cluster = &scenario.cluster;
        scenario.write_turn(0).await?;
        scenario.move_group(0, tiermem_proto::Tier::Archive).await?;
        sleep_seconds(1).await;
        (3..5).for_each(|machine| cluster.power_off(machine));
        split_shard(scenario).await?;
        let spare = cluster.add_machine();
        sleep_seconds(2).await;
        (0..3).for_each(|machine| cluster.destroy(machine));
        cluster.heal();
        sleep_seconds(5).await;
        declare_lost(scenario, spare.index, &[0, 1, 2], true).await?;
        (0..2).for_each(|_| drop(cluster.add_machine()));
        let previous_version = scenario.read(0).await?.version;
        let version = scenario.commit(0, scenario.build_turn()).await?;
        ensure!(version > previous_version + 1_000_000, "version {version} may have been used");
        Ok(())
    })
}

#[test]
fn wiped_nodes_that_join_with_an_old_map_do_not_revive_a_child() -> Result<()> {
    run_without_log(async |scenario| {
        let cluster = &scenario.cluster;
        cluster.power_off(0);
        split_shard(scenario).await?;
        sleep_seconds(2).await;
        cluster.power_off(1);
        (2..5).for_each(|machine| cluster.wipe(machine));
        for machine in [0, 2, 3, 4, 1] {
            cluster.power_on(machine);
            sleep_seconds(1).await;
        }
        ensure_unavailable(scenario, &[0, 1, 2, 3, 4], 10).await?;
        cluster.destroy(4);
        declare_lost(scenario, 0, &[4], true).await?;
        cluster.add_machine();
        Ok(())
    })
}

#[test]
fn removal_that_precedes_the_map_keeps_the_keys_of_the_child() -> Result<()> {
    let mut options = ClusterOptions { node_count: 12, ..ClusterOptions::new(0) };
    options.config.cluster.max_moves_per_node = 0;
    options.config.cluster.failure_timeout = Duration::from_secs(600);
    run_script_with_options(options, async |scenario| {
        let (cluster, voters) = (&scenario.cluster, list_voters(scenario, DATA_SHARD)?);
        let mut followers = voters.clone();
        followers.retain(|machine| Some(*machine) != cluster.find_leader(DATA_SHARD));
        let (peer, removed) = (followers[0], followers[1]);
        scenario.write_turns().await?;
        cluster.partition(&[removed]);
        split_shard(scenario).await?;
        let spare = (0..12).find(|machine| !voters.contains(machine)).context("no spare")?;
        let [source, target] = [removed, spare].map(|machine| NodeId(machine as u32 + 1));
        let service =
            scenario.get_service(cluster.find_leader(CONTROL_SHARD).context("no leader")?)?;
        let change = ShardChange::StartMove(ReplicaMove { source, target });
        let command = Command::ChangeShards {
            map_version: service.get_map()?.version,
            changes: vec![(ShardId(DATA_SHARD), change)],
        };
        let control = service.get_node()?.replicas.get_led_shard(ShardId::CONTROL)?;
        control.propose_control(&command).await?;
        sleep_seconds(15).await;
        // The Raft messages of `removed` reach `peer` before one of its heartbeats does.
        cluster.partition(&[removed, peer]);
        let get_index = |shard_id| {
            scenario.get_replica_status(removed, shard_id).map_or(0, |status| status.applied_index)
        };
        while get_index(DATA_SHARD) > 0 {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        ensure!(get_index(CHILD_SHARD) > 0, "the node has discarded the upper half");
        Ok(())
    })
}
