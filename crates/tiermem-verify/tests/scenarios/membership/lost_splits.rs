//! Accepted losses whose survivors have missed a split.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use tiermem_proto::fault::Bug;
use tiermem_proto::{DEFAULT_TENANT, GroupKey, Tier, api};
use tiermem_verify::simulation::ClusterOptions;

use super::declarations::list_voters;
use super::declare_lost;
use crate::fixture::{
    DATA_SHARD, Scenario, run_script_once, run_script_with_options, sleep_seconds,
};
use crate::planted_bugs::check_run;

fn create_options() -> ClusterOptions {
    let mut options = ClusterOptions { node_count: 12, ..ClusterOptions::new(0) };
    options.config.scrub.metadata_interval = Duration::from_secs(20);
    let config = &mut options.config.cluster;
    (config.log_retention, config.failure_timeout) = (ByteSize(0), Duration::from_secs(600));
    config.max_moves_per_node = 0;
    options
}

/// `script` gets three groups of different namespaces, in key order. The first two are cold.
fn run_with_groups(script: impl AsyncFn(&Scenario, [usize; 3]) -> Result<()>) -> Result<()> {
    run_script_with_options(create_options(), async |scenario| {
        let mut groups = [0, 2, 4];
        groups.sort_by_key(|group| {
            let (namespace, name) = scenario.workload.name_group(*group);
            GroupKey::new(DEFAULT_TENANT, &namespace, &name)
        });
        for group in &groups[..2] {
            scenario.write_turn(*group).await?;
            scenario.move_group(*group, Tier::Archive).await?;
        }
        sleep_seconds(6).await;
        script(scenario, groups).await
    })
}

async fn split_before(scenario: &Scenario, group: usize) -> Result<u32> {
    let (namespace, _) = scenario.workload.name_group(group);
    let request = api::SplitShardRequest { namespace, ..Default::default() };
    Ok(scenario.get_service(scenario.find_leader()?)?.split_shard(&request).await?.shard_id)
}

fn list_other_voters(
    scenario: &Scenario,
    shard_id: u32,
    survivors: &[usize],
) -> Result<Vec<usize>> {
    let voters = list_voters(scenario, shard_id)?.into_iter();
    Ok(voters.filter(|machine| !survivors.contains(machine)).collect())
}

/// Splits before `group`, and drains a voter, so that each half has one voter of its own. Then it
/// destroys all voters of one half except the isolated `survivors`, and returns them.
async fn destroy_half(
    scenario: &Scenario,
    survivors: &[usize],
    group: usize,
    destroys_child: bool,
) -> Result<Vec<usize>> {
    sleep_seconds(15).await;
    let child_id = split_before(scenario, group).await?;
    let drained = list_other_voters(scenario, DATA_SHARD, survivors)?[0];
    scenario.get_service(drained)?.drain(&scenario.cluster.get_machine(drained).name()).await?;
    sleep_seconds(30).await;
    let parent_voters = list_other_voters(scenario, DATA_SHARD, survivors)?;
    let child_voters = list_other_voters(scenario, child_id, survivors)?;
    ensure!(parent_voters != child_voters, "both halves have the voters {child_voters:?}");
    let lost = if destroys_child { child_voters } else { parent_voters };
    lost.iter().for_each(|machine| scenario.cluster.destroy(*machine));
    Ok(lost)
}

/// Isolates the first two of `candidates` for which `condition` holds, and returns them.
async fn isolate_two(
    scenario: &Scenario,
    candidates: &[usize],
    condition: impl Fn(usize) -> bool,
) -> Result<Vec<usize>> {
    let mut isolated = Vec::new();
    let poll = async {
        while isolated.len() < 2 {
            isolated.extend(candidates.iter().find(|m| !isolated.contains(*m) && condition(**m)));
            scenario.cluster.partition(&isolated);
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(30), poll).await.context("no two candidates match")?;
    Ok(isolated)
}

async fn resume_lost_child(scenario: &Scenario, survivors: &[usize], group: usize) -> Result<()> {
    let lost = destroy_half(scenario, survivors, group, true).await?;
    scenario.cluster.heal();
    sleep_seconds(5).await;
    declare_lost(scenario, survivors[0], &lost, true).await?;
    scenario.wait_until_healthy().await
}

#[test]
fn lost_child_resumes_from_a_parent_in_a_joint_configuration() -> Result<()> {
    run_with_groups(async |scenario, groups| {
        let voters = list_voters(scenario, DATA_SHARD)?;
        let name = scenario.cluster.get_machine(voters[0]).name();
        scenario.get_service(voters[0])?.drain(&name).await?;
        let is_joint = |machine| {
            scenario.get_replica_status(machine, DATA_SHARD).is_some_and(|s| s.voter_ids.len() > 5)
        };
        let survivors = isolate_two(scenario, &voters[1..], is_joint).await?;
        resume_lost_child(scenario, &survivors, groups[1]).await
    })
}

#[test]
fn lost_child_finds_the_attached_copies_of_its_outdated_parent() -> Result<()> {
    check_run(Bug::UninheritedAttachments, "no copy of the data", || {
        run_script_once(create_options(), async |scenario| {
            let (mut survivors, leader) =
                (scenario.write_unhedged_turn().await?, scenario.find_leader()?);
            survivors.retain(|machine| *machine != leader);
            scenario.cluster.partition(&survivors);
            scenario.cluster.accept_payload_loss();
            let lost = destroy_half(scenario, &survivors, 0, true).await?;
            scenario.cluster.heal();
            sleep_seconds(5).await;
            declare_lost(scenario, survivors[0], &lost, true).await?;
            sleep_seconds(30).await;
            let leader = scenario.cluster.find_leader(2).context("the child has no leader")?;
            let snapshot =
                scenario.workload.read(&scenario.connect_directly(leader)?, 0, None, false).await?;
            ensure!(!snapshot.records.is_empty(), "the records are missing");
            Ok(())
        })
    })
}

#[test]
fn lost_child_resumes_from_a_parent_that_is_being_trimmed() -> Result<()> {
    run_with_groups(async |scenario, groups| {
        scenario.write_fillers(groups[2]).await?;
        scenario.move_group(groups[2], Tier::Archive).await?;
        let voters = list_other_voters(scenario, DATA_SHARD, &[scenario.find_leader()?])?;
        let has_split =
            |machine| scenario.get_replica_status(machine, 2).is_some_and(|s| s.applied_index > 0);
        let (_, survivors) = tokio::try_join!(
            split_before(scenario, groups[2]),
            isolate_two(scenario, &voters, has_split)
        )?;
        resume_lost_child(scenario, &survivors, groups[1]).await?;
        sleep_seconds(10).await;
        for shard_id in 1..=3 {
            let leader = scenario.cluster.find_leader(shard_id).context("no leader")?;
            let group_count = scenario.get_replica_status(leader, shard_id).map(|s| s.group_count);
            ensure!(group_count == Some(1), "shard {shard_id} has group_count={group_count:?}");
        }
        scenario.check_fillers(groups[2]).await?;
        scenario.delete_group(groups[2]).await
    })
}

#[test]
fn child_resumes_if_its_outdated_voters_repeat_the_split() -> Result<()> {
    run_with_groups(async |scenario, groups| {
        let (cluster, survivors) = (&scenario.cluster, &list_voters(scenario, DATA_SHARD)?[..2]);
        survivors.iter().for_each(|machine| cluster.power_off(*machine));
        let lost = destroy_half(scenario, survivors, groups[1], false).await?;
        cluster.heal();
        tokio::time::sleep(Duration::from_millis(100)).await;
        declare_lost(scenario, survivors[0], &lost, true).await?;
        // The parent resumes before its survivors download the child.
        let drained =
            cluster.collect_statuses().into_iter().filter(|n| n.state.starts_with("drain"));
        let drained = drained.map(|node| node.node_id as usize - 1);
        cluster.partition(&Vec::from_iter(drained.chain(survivors.iter().copied())));
        sleep_seconds(15).await;
        scenario.wait_until_healthy().await
    })
}

#[test]
fn parent_serves_no_call_and_deletes_no_pack_until_it_repeats_the_split() -> Result<()> {
    run_with_groups(async |scenario, groups| {
        let (cluster, survivors) = (&scenario.cluster, &list_voters(scenario, DATA_SHARD)?[..2]);
        survivors.iter().for_each(|machine| cluster.power_off(*machine));
        // For the survivors, the pack of this group is an orphan.
        scenario.write_turn(groups[2]).await?;
        scenario.move_group(groups[2], Tier::Archive).await?;
        let lost = destroy_half(scenario, survivors, groups[1], false).await?;
        let packs = scenario.list_stored_packs();
        cluster.heal();
        sleep_seconds(15).await;
        let breakpoint = scenario.breakpoints.set("Split.before_repetition");
        declare_lost(scenario, survivors[0], &lost, true).await?;
        let mut hits = vec![breakpoint.wait_for_hit().await?];
        while let Ok(hit) = scenario.breakpoints.set("Split.before_repetition").wait_for_hit().await
        {
            hits.push(hit);
        }
        sleep_seconds(120).await;
        ensure!(scenario.list_stored_packs().is_superset(&packs), "the parent has deleted a pack");
        let client = scenario.connect_directly(scenario.find_leader()?)?;
        let result = scenario.workload.read(&client, groups[0], None, false).await;
        ensure!(result.is_err(), "the parent serves calls while it has the keys of its child");
        Ok(())
    })
}
