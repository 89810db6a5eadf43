//! Restarts and moves that the checks for copies must not disturb.

use tiermem_proto::{NodeId, ShardId};
use tiermem_transport::RaftBatch;
use tiermem_verify::simulation::Slowdown;

use super::mixed_nodes::restart_cluster;
use super::*;
use crate::fixture::DATA_SHARD;

#[test]
fn messages_from_before_a_start_stop_no_node() -> Result<()> {
    run_script(async |scenario| {
        let cluster = &scenario.cluster;
        let mut delayed_batches = Vec::new();
        for index in 0..3 {
            let member = scenario.get_service(index)?.get_node()?.member.clone();
            let (route, sender_state) = (member.get_route(NodeId(5)), member.get_own_state());
            let (messages, extension) = (Vec::new(), member.get_sender_extension());
            delayed_batches.push(RaftBatch { route, sender_state, messages, extension });
        }
        restart_cluster(cluster).await?;
        cluster.power_off(4);
        cluster.partition(&[4]);
        cluster.power_on(4);
        sleep_seconds(1).await;
        for batch in delayed_batches {
            scenario.get_service(4)?.receive_raft(batch);
        }
        start_cluster(cluster).await?;
        sleep_seconds(10).await;
        Ok(())
    })
}

#[test]
fn cluster_resumes_after_three_or_four_nodes_have_changed_their_addresses() -> Result<()> {
    for (seed, moved_count) in (0..10).zip([3, 4].into_iter().cycle()) {
        run_script_with_options(ClusterOptions::new(seed), async |scenario| {
            let cluster = &scenario.cluster;
            for round in 0..6 {
                sleep_seconds(5).await;
                for index in 0..moved_count {
                    cluster.move_machine(index, &format!("moved{round}-{index}"));
                    // The control leader records the copy before these replicas have rejoined.
                    let latency = Duration::from_millis(20 * round * index.min(2) as u64);
                    cluster.slow_down_machine(index, Slowdown::Disk(latency));
                }
                (0..moved_count).for_each(|index| cluster.power_on(index));
                cluster.wait_until_healthy(Duration::from_secs(30)).await?;
                let service = scenario.get_service(4)?;
                let is_owner = async || service.take_archive_ownership().await.is_ok();
                wait_until("the cluster owns the archive", 30, is_owner).await?;
            }
            Ok(())
        })
        .with_context(|| format!("seed={seed}, moved_count={moved_count}"))?;
    }
    Ok(())
}

/// Runs `script` on ten nodes, with the machines of the control group and of a data shard that has
/// two of them.
pub(super) fn run_with_overlapping_shard(
    script: impl AsyncFn(&Scenario, &[usize], (u32, &[usize])) -> Result<()>,
) -> Result<()> {
    let mut options = ClusterOptions { node_count: 10, shard_count: 10, ..ClusterOptions::new(0) };
    options.config.cluster.failure_timeout = Duration::from_secs(60);
    run_script_with_options(options, async |scenario| {
        sleep_seconds(5).await;
        let map = scenario.get_service(0)?.get_map()?;
        let list_machines = |shard_id| {
            Vec::from_iter(
                map.shards[&ShardId(shard_id)].replicas.iter().map(|id| id.0 as usize - 1),
            )
        };
        let control = list_machines(0);
        let shard_id = (DATA_SHARD..=10)
            .find(|id| {
                list_machines(*id).iter().filter(|index| control.contains(index)).count() == 2
            })
            .context("no shard has two control replicas")?;
        scenario.cluster.power_off_all();
        script(scenario, &control, (shard_id, &list_machines(shard_id))).await
    })
}

async fn wait_for_shard(scenario: &Scenario, shard_id: u32, members: &[usize]) -> Result<()> {
    let is_active = |index: &usize| {
        scenario.get_replica_status(*index, shard_id).is_some_and(|replica| replica.active)
    };
    wait_until("the shard is active", 10, async || members.iter().all(is_active)).await
}

fn count_start_holds(cluster: &Cluster) -> usize {
    let conditions = cluster.collect_statuses().into_iter().flat_map(|status| status.conditions);
    conditions.filter(|condition| condition.code == "start_unconfirmed").count()
}

pub(super) async fn declare_machines_lost(
    cluster: &Cluster,
    caller_index: usize,
    indexes: &[usize],
) -> Result<()> {
    let request = api::DeclareLostRequest {
        names: indexes.iter().map(|index| cluster.get_machine(*index).name()).collect(),
        accept_data_loss: indexes.len() > 2,
        ..Default::default()
    };
    let service = cluster.get_machine(caller_index).get_service().context("the node is stopped")?;
    service.declare_lost(&request).await?;
    Ok(())
}

#[test]
fn complete_shard_whose_members_have_missed_a_start_resumes_with_the_control_group() -> Result<()> {
    run_with_overlapping_shard(async |scenario, control, (shard_id, members)| {
        let cluster = &scenario.cluster;
        control.iter().for_each(|index| cluster.power_on(*index));
        sleep_seconds(10).await;
        ensure!(cluster.get_ownership().is_some_and(|own| own.starts.confirmed_count == 1));
        for _ in 0..2 {
            cluster.power_off_all();
            members.iter().for_each(|index| cluster.power_on(*index));
            sleep_seconds(60).await;
            ensure!(cluster.find_leader(shard_id).is_none(), "the shard has a leader");
            ensure!(count_start_holds(cluster) == members.len(), "a member reports no hold");
            control.iter().for_each(|index| cluster.power_on(*index));
            wait_for_shard(scenario, shard_id, members).await?;
            sleep_seconds(5).await;
            ensure!(count_start_holds(cluster) == 0, "a node still reports the hold");
        }
        Ok(())
    })
}

#[test]
fn complete_shard_resumes_once_a_missing_control_replica_is_declared_lost() -> Result<()> {
    run_with_overlapping_shard(async |scenario, control, (shard_id, members)| {
        let cluster = &scenario.cluster;
        let missing_index = *control.iter().find(|index| !members.contains(index)).unwrap();
        cluster.destroy(missing_index);
        cluster.heal();
        sleep_seconds(120).await;
        ensure!(cluster.find_leader(shard_id).is_none(), "the shard has a leader");
        declare_machines_lost(cluster, members[0], &[missing_index]).await?;
        wait_for_shard(scenario, shard_id, members).await
    })
}

#[test]
fn shard_resumes_once_all_control_replicas_are_declared_lost() -> Result<()> {
    run_with_overlapping_shard(async |scenario, control, (shard_id, members)| {
        // Only a twin may end without a control group.
        let twin = scenario.cluster.create_copy(CopyKind::Identical);
        control.iter().for_each(|index| twin.destroy(*index));
        twin.heal();
        sleep_seconds(15).await;
        let caller_index = *members.iter().find(|index| !control.contains(index)).unwrap();
        declare_machines_lost(&twin, caller_index, control).await?;
        let has_leader = async || twin.find_leader(shard_id).is_some();
        wait_until("the shard has a leader", 15, has_leader).await?;
        twin.power_off_all();
        Ok(())
    })
}

#[test]
fn shard_without_the_control_group_does_not_resume_with_two_leftover_nodes() -> Result<()> {
    for kind in [CopyKind::Identical, CopyKind::Files] {
        run_with_overlapping_shard(async |scenario, control, (shard_id, members)| {
            let (cluster, copy) = (&scenario.cluster, scenario.cluster.create_copy(kind));
            restart_cluster(&copy).await?;
            copy.power_off_all();
            // The audit of `cluster` tolerates only one foreign disk.
            let mixed = cluster.create_copy(CopyKind::Identical);
            for index in members.iter().filter(|index| control.contains(index)) {
                mixed.take_disk(*index, &copy);
            }
            members.iter().for_each(|index| mixed.power_on(*index));
            sleep_seconds(15).await;
            ensure!(mixed.find_leader(shard_id).is_none(), "the shard has a leader");
            mixed.power_off_all();
            Ok(())
        })
        .with_context(|| format!("kind: {kind:?}"))?;
    }
    Ok(())
}

#[test]
fn restarted_nodes_upload_once_the_control_quorum_returns() -> Result<()> {
    run_with_overlapping_shard(async |scenario, control, (shard_id, members)| {
        let cluster = &scenario.cluster;
        restart_cluster(cluster).await?;
        sleep_seconds(5).await;
        let count_groups =
            || scenario.get_replica_status(members[0], shard_id).map(|r| r.group_count);
        let mut group = 0;
        while count_groups() == Some(0) {
            group += 1;
            scenario.write_turn(group).await?;
            sleep_seconds(2).await;
        }
        control.iter().filter(|index| !members.contains(index)).for_each(|i| cluster.power_off(*i));
        for index in members {
            cluster.power_off(*index);
            cluster.power_on(*index);
            sleep_seconds(10).await;
        }
        ensure!(cluster.find_leader(0).is_none(), "the control group has a leader");
        ensure!(scenario.move_group(group, Tier::Archive).await.is_err(), "the move has succeeded");
        ensure!(scenario.list_stored_packs().is_empty(), "a pack was uploaded without a claim");
        let cause = scenario.wait_for_condition("archive_write_failing").await?.cause;
        ensure!(cause.contains("shard 0 has no reachable leader"), "cause={cause}");
        scenario.wait_until_healthy().await?;
        scenario.move_group(group, Tier::Archive).await
    })
}
