//! Nodes whose joins an accepted loss has dropped, and the later nodes that reuse their IDs.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tiermem_proto::api;
use tiermem_verify::simulation::{Cluster, ClusterOptions};

use super::declarations::list_voters;
use super::outdated_survivors::{
    accept_loss, accept_loss_of, add_drained_machine, ensure_exit, get_exit_error,
    replace_majority, run_without_failure_detection, start_twin,
};
use super::{CONTROL_SHARD, declare_lost};
use crate::fixture::{DATA_SHARD, Scenario, run_script, run_script_with_options, sleep_seconds};

#[test]
fn lost_nodes_that_only_the_archive_lists_exit_again_behind_a_partition() -> Result<()> {
    run_without_failure_detection(async |scenario| {
        let twin = start_twin(scenario).await;
        replace_majority(&twin).await?;
        accept_loss_of(&twin, 2..8).await?;
        twin.partition(&[]);
        sleep_seconds(30).await;
        ensure_exit(&twin, &[5, 6, 7], "was declared lost").await?;
        twin.partition(&[0, 1]);
        (5..8).for_each(|machine| twin.power_off(machine));
        (5..8).for_each(|machine| twin.power_on(machine));
        tokio::time::sleep(Duration::from_millis(300)).await;
        ensure_exit(&twin, &[5, 6, 7], "was declared lost").await?;
        twin.power_off_all();
        Ok(())
    })
}

#[test]
fn late_survivor_does_not_wait_for_nodes_that_were_lost_by_name() -> Result<()> {
    let mut options = ClusterOptions { node_count: 6, ..ClusterOptions::new(0) };
    options.config.cluster.max_moves_per_node = 0;
    run_script_with_options(options, async |scenario| {
        let cluster = &scenario.cluster;
        // A member of a data shard would have to answer the command.
        ensure!(!list_voters(scenario, DATA_SHARD)?.contains(&0), "machine 0 has a data shard");
        ensure!(
            list_voters(scenario, CONTROL_SHARD)?.contains(&0),
            "machine 0 is no control voter"
        );
        [0, 5].into_iter().for_each(|machine| cluster.power_off(machine));
        sleep_seconds(60).await;
        cluster.power_off(1);
        cluster.power_on(0);
        (0..3).for_each(|_| drop(cluster.add_machine()));
        sleep_seconds(60).await;
        cluster.power_off(0);
        (2..9).for_each(|machine| cluster.destroy(machine));
        cluster.power_on(1);
        sleep_seconds(5).await;
        declare_lost(scenario, 1, &Vec::from_iter(2..9), true).await?;
        cluster.power_on(0);
        (0..3).for_each(|_| drop(cluster.add_machine()));
        scenario.wait_until_healthy().await
    })
}

/// Joins a machine, destroys it, and declares it lost through machine 2.
async fn join_and_lose_machine(cluster: &std::sync::Arc<Cluster>) -> Result<()> {
    let machine = cluster.add_machine();
    sleep_seconds(5).await;
    cluster.destroy(machine.index);
    let service = cluster.get_machine(2).get_service().context("machine 2 is not running")?;
    let request = api::DeclareLostRequest { names: vec![machine.name()], ..Default::default() };
    Ok(service.declare_lost(&request).await?)
}

#[test]
fn dropped_declarations_do_not_apply_to_nodes_that_reuse_their_ids() -> Result<()> {
    [false, true].into_iter().try_for_each(|returns_before_joins| {
        run_without_failure_detection(async |scenario| {
            add_drained_machine(scenario).await?;
            let twin = start_twin(scenario).await;
            (0..2).for_each(|machine| twin.power_off(machine));
            join_and_lose_machine(&twin).await?;
            sleep_seconds(10).await;
            twin.power_off(5);
            (2..5).for_each(|machine| twin.destroy(machine));
            (0..2).for_each(|machine| twin.power_on(machine));
            sleep_seconds(5).await;
            accept_loss(&twin).await?;
            sleep_seconds(30).await;
            if returns_before_joins {
                twin.power_on(5);
                sleep_seconds(30).await;
            }
            (0..3).for_each(|_| drop(twin.add_machine()));
            sleep_seconds(60).await;
            twin.power_on(5);
            sleep_seconds(30).await;
            for machine in [0, 1, 5, 7, 8, 9] {
                let error = get_exit_error(&twin, machine).await?;
                ensure!(error.is_none(), "machine {machine} has exited: {error:?}");
                let service = twin.get_machine(machine).get_service().context("no service")?;
                let lost = service.get_node()?.member.cluster.get_lost_nodes();
                ensure!(lost.len() == 3, "machine {machine} has lost={lost:?}");
            }
            twin.power_off_all();
            Ok(())
        })
    })
}

#[test]
fn late_node_with_a_dropped_split_makes_the_parent_discard_no_keys() -> Result<()> {
    [false, true].into_iter().try_for_each(|returns_before_resumption| {
        run_without_failure_detection(async |scenario| {
            let cluster = &scenario.cluster;
            add_drained_machine(scenario).await?;
            scenario.write_turn(0).await?;
            scenario.move_group(0, tiermem_proto::Tier::Archive).await?;
            sleep_seconds(6).await;
            (0..2).for_each(|machine| cluster.power_off(machine));
            sleep_seconds(15).await;
            let (namespace, _) = scenario.workload.name_group(0);
            let request = api::SplitShardRequest { namespace, ..Default::default() };
            scenario.get_service(2)?.split_shard(&request).await?;
            join_and_lose_machine(cluster).await?;
            sleep_seconds(10).await;
            cluster.power_off(5);
            (2..5).for_each(|machine| cluster.destroy(machine));
            (0..2).for_each(|machine| cluster.power_on(machine));
            sleep_seconds(5).await;
            accept_loss(cluster).await?;
            if returns_before_resumption {
                cluster.partition(&[1]);
                cluster.power_on(5);
                sleep_seconds(20).await;
                cluster.partition(&[]);
            }
            (0..3).for_each(|_| drop(cluster.add_machine()));
            sleep_seconds(60).await;
            cluster.power_on(5);
            sleep_seconds(30).await;
            let shard_counts = [0, 5].map(|machine| {
                Some(scenario.get_service(machine).ok()?.get_map().ok()?.shards.len())
            });
            ensure!(shard_counts[0] == shard_counts[1], "shard_counts={shard_counts:?}");
            scenario.write_turn(0).await
        })
        .with_context(|| format!("returns_before_resumption={returns_before_resumption}"))
    })
}

async fn has_child_replica(scenario: &Scenario) -> Result<bool> {
    let node = scenario.get_service(5)?.get_node()?.clone();
    let replicas = node.replicas.summarize_replicas().await?;
    let child = replicas.get(&tiermem_proto::ShardId(2));
    Ok(child.is_some_and(|replica| replica.applied.index > 0))
}

/// Accepts a loss that drops a split. Only machine 5, which stays off, has a replica of the child.
async fn drop_split(scenario: &Scenario) -> Result<()> {
    let cluster = &scenario.cluster;
    cluster.add_machine();
    sleep_seconds(30).await;
    cluster.power_off(5);
    sleep_seconds(60).await;
    (0..2).for_each(|machine| cluster.power_off(machine));
    cluster.power_on(5);
    sleep_seconds(60).await;
    let (namespace, _) = scenario.workload.name_group(0);
    let request = api::SplitShardRequest { namespace, ..Default::default() };
    scenario.get_service(2)?.split_shard(&request).await?;
    sleep_seconds(10).await;
    ensure!(has_child_replica(scenario).await?, "machine 5 lacks the child");
    cluster.power_off(5);
    (2..5).for_each(|machine| cluster.destroy(machine));
    (0..2).for_each(|machine| cluster.power_on(machine));
    sleep_seconds(5).await;
    accept_loss(cluster).await
}

async fn check_split_is_dropped(scenario: &Scenario) -> Result<()> {
    let shard_count = scenario.get_service(0)?.get_map()?.data_shards().count();
    ensure!(shard_count == 1, "shard_count={shard_count}");
    ensure!(!has_child_replica(scenario).await?, "machine 5 has the dropped child");
    scenario.write_turn(0).await
}

#[test]
fn late_replica_of_a_dropped_child_is_removed() -> Result<()> {
    run_script(async |scenario| {
        let cluster = &scenario.cluster;
        drop_split(scenario).await?;
        (0..3).for_each(|_| drop(cluster.add_machine()));
        sleep_seconds(60).await;
        scenario.write_turn(0).await?;

        cluster.power_on(5);
        sleep_seconds(30).await;
        cluster.destroy(6);
        declare_lost(scenario, 0, &[6], false).await?;
        sleep_seconds(30).await;
        check_split_is_dropped(scenario).await
    })
}

#[test]
fn replica_that_returns_before_the_control_group_resumes_adds_no_dropped_child() -> Result<()> {
    run_script(async |scenario| {
        let cluster = &scenario.cluster;
        drop_split(scenario).await?;
        cluster.partition(&[1]);
        cluster.power_on(5);
        sleep_seconds(20).await;
        let resume_term = scenario.get_service(0)?.get_map()?.extension.resume_term;
        ensure!(resume_term == 0, "the control group has resumed: resume_term={resume_term}");
        cluster.partition(&[]);
        (0..3).for_each(|_| drop(cluster.add_machine()));
        sleep_seconds(60).await;
        check_split_is_dropped(scenario).await
    })
}
