//! What `declare-lost` refuses, and which replicas may form a quorum without the missing voters.

use anyhow::{Context, Result, ensure};
use tiermem_proto::api;
use tiermem_verify::simulation::ClusterOptions;

use super::outdated_survivors::OUTAGE;
use super::{declare_lost, ensure_unavailable, wait_for_replacement};
use crate::fixture::{DATA_SHARD, Scenario, run_script_with_options, sleep_seconds, wait_until};

/// Runs `script` on `node_count` nodes without the balancer. It gets the voters of the data shard.
pub(super) fn run_with_spares(
    node_count: usize,
    script: impl AsyncFn(&Scenario, Vec<usize>) -> Result<()>,
) -> Result<()> {
    let mut options = ClusterOptions { node_count, ..ClusterOptions::new(0) };
    options.config.cluster.max_moves_per_node = 0;
    run_script_with_options(options, async |scenario| {
        script(scenario, list_voters(scenario, DATA_SHARD)?).await
    })
}

/// The voters of `shard_id`. The founders of the control group come last.
pub(super) fn list_voters(scenario: &Scenario, shard_id: u32) -> Result<Vec<usize>> {
    let leader = scenario.cluster.find_leader(shard_id).context("the shard has no leader")?;
    let status = scenario.get_replica_status(leader, shard_id).context("the leader has stopped")?;
    Ok(status.voter_ids.iter().rev().map(|id| *id as usize - 1).collect())
}

async fn ensure_refused(scenario: &Scenario, via: usize, machines: &[usize]) -> Result<()> {
    let result = declare_lost(scenario, via, machines, false).await;
    let error =
        result.err().with_context(|| format!("machines {machines:?} were declared lost"))?;
    ensure!(error.to_string().contains("--accept-data-loss"), "error: {error}");
    Ok(())
}

#[test]
fn former_voters_and_a_rolled_back_disk_form_no_quorum() -> Result<()> {
    for is_declared in [true, false] {
        run_with_spares(12, async |scenario, voters| {
            let cluster = &scenario.cluster;
            scenario.write_turn(0).await?;
            sleep_seconds(6).await;
            let image = cluster.capture_image(voters[4]);
            cluster.power_off(voters[1]);
            for machine in &voters {
                cluster.power_off(*machine);
                wait_for_replacement(scenario, *machine).await?;
            }
            for machine in &voters[2..4] {
                match is_declared {
                    true => cluster.destroy(*machine),
                    false => cluster.wipe(*machine),
                }
                cluster.power_on(*machine);
            }
            if is_declared {
                declare_lost(scenario, scenario.find_leader()?, &voters[2..4], false).await?;
            }
            sleep_seconds(20).await;
            scenario.write_turn(0).await?;
            cluster.restore_image(voters[4], &image);
            // As after the rollback of a block device, the directory is not recognized as a copy.
            cluster.get_machine(voters[4]).reset_directory_identity();
            cluster.partition(&list_voters(scenario, DATA_SHARD)?);
            let stale = [voters[0], voters[1], voters[4]];
            stale.iter().for_each(|machine| cluster.power_on(*machine));
            ensure_unavailable(scenario, &stale, 20).await
        })
        .with_context(|| format!("is_declared={is_declared}"))?;
    }
    Ok(())
}

#[test]
fn accepted_loss_does_not_apply_to_former_voters() -> Result<()> {
    run_with_spares(12, async |scenario, voters| {
        let (cluster, (former, lost)) = (&scenario.cluster, voters.split_at(2));
        cluster.partition(former);
        for machine in former {
            wait_for_replacement(scenario, *machine).await?;
        }
        lost.iter().for_each(|machine| cluster.destroy(*machine));
        let via = (0..12).find(|index| !voters.contains(index)).context("all nodes are voters")?;
        declare_lost(scenario, via, lost, true).await?;
        for machine in lost {
            wait_for_replacement(scenario, *machine).await?;
        }
        scenario.write_turn(0).await?;
        cluster.partition(&list_voters(scenario, DATA_SHARD)?);
        ensure_unavailable(scenario, former, 30).await
    })
}

#[test]
fn third_voter_is_not_declared_lost_after_the_map_has_replaced_it() -> Result<()> {
    run_with_spares(10, async |scenario, voters| {
        scenario.write_turn(0).await?;
        voters[..2].iter().for_each(|machine| scenario.cluster.destroy(*machine));
        scenario.cluster.power_off(voters[2]);
        sleep_seconds(15).await;
        ensure_refused(scenario, voters[4], &voters[..3]).await?;
        declare_lost(scenario, voters[4], &voters[..1], false).await?;
        declare_lost(scenario, voters[3], &voters[1..2], false).await?;
        ensure_refused(scenario, voters[4], &voters[2..3]).await
    })
}

#[test]
fn last_holder_of_a_payload_is_not_declared_lost_after_its_replacement_as_a_voter() -> Result<()> {
    run_with_spares(10, async |scenario, _| {
        let cluster = &scenario.cluster;
        scenario.write_turn(0).await?;
        scenario.wait_for_locations().await?;
        let holders = Vec::from_iter(scenario.list_holders(0));
        cluster.list_machines().iter().for_each(|m| m.get_storage().disk.set_out_of_space(true));
        for holder in &holders {
            cluster.power_off(*holder);
            let is_replaced =
                async || list_voters(scenario, DATA_SHARD).is_ok_and(|v| !v.contains(holder));
            wait_until("the voter is replaced", 60, is_replaced).await?;
        }
        ensure_refused(scenario, scenario.find_leader()?, &holders).await
    })
}

#[test]
fn target_of_a_redirected_move_counts_as_a_voter() -> Result<()> {
    let mut options = ClusterOptions { node_count: 12, ..ClusterOptions::new(0) };
    options.config.cluster.max_moves_per_node = 0;
    options.config.cluster.failure_timeout = std::time::Duration::from_secs(600);
    run_script_with_options(options, async |scenario| {
        let (cluster, voters) = (&scenario.cluster, list_voters(scenario, DATA_SHARD)?);
        let service = scenario.get_service(voters[2])?;
        // While two voters are down, no move finishes.
        voters[..2].iter().for_each(|machine| cluster.power_off(*machine));
        service.drain(&cluster.get_machine(voters[2]).name()).await?;
        sleep_seconds(15).await;
        let mut current_voters = list_voters(scenario, DATA_SHARD)?.into_iter();
        let target =
            current_voters.find(|voter| !voters.contains(voter)).context("no new voter")?;
        cluster.power_off(target);
        let name = cluster.get_machine(target).name();
        wait_until("the drain starts", 10, async || service.drain(&name).await.is_ok()).await?;
        voters[3..].iter().for_each(|machine| cluster.power_off(*machine));
        voters[..2].iter().for_each(|machine| cluster.power_on(*machine));
        sleep_seconds(5).await;
        let result = declare_lost(scenario, voters[2], &voters[3..], true).await;
        let error = result.err().context("the shard has resumed without an intact voter")?;
        ensure!(error.to_string().contains("do not answer"), "error: {error}");
        cluster.power_off(voters[2]);
        ensure_refused(scenario, voters[0], &[voters[3], voters[4], target]).await
    })
}

#[test]
fn concurrent_declarations_count_each_other() -> Result<()> {
    run_with_spares(10, async |scenario, voters| {
        voters[..3].iter().for_each(|machine| scenario.cluster.power_off(*machine));
        let declare = async |via, machines: &[usize]| {
            let is_declared = declare_lost(scenario, via, machines, false).await.is_ok();
            machines.iter().filter(|_| is_declared).for_each(|m| scenario.cluster.destroy(*m));
            is_declared
        };
        let results =
            tokio::join!(declare(voters[3], &voters[..2]), declare(voters[4], &voters[2..3]));
        ensure!(results != (true, true), "three voters were declared lost");
        Ok(())
    })
}

#[test]
fn voter_is_not_declared_lost_beside_two_empty_ones() -> Result<()> {
    run_with_spares(5, async |scenario, _| {
        scenario.write_turn(0).await?;
        (0..2).for_each(|machine| scenario.cluster.wipe(machine));
        scenario.cluster.power_off(4);
        (0..2).for_each(|machine| scenario.cluster.power_on(machine));
        sleep_seconds(5).await;
        ensure_refused(scenario, 3, &[4]).await
    })
}

#[test]
fn accepted_loss_overrules_the_tombstone_of_a_lost_entry() -> Result<()> {
    run_with_spares(10, async |scenario, voters| {
        let (cluster, drained, survivors) = (&scenario.cluster, voters[0], &voters[3..]);
        survivors.iter().for_each(|machine| cluster.power_off(*machine));
        let service = scenario.get_service(drained)?;
        service.drain(&cluster.get_machine(drained).name()).await?;
        wait_until("the replica is removed", 10, async || service.count_replicas() == 0).await?;
        let mut lost = list_voters(scenario, DATA_SHARD)?;
        lost.retain(|machine| !survivors.contains(machine));
        ensure!(lost.len() == 3, "lost={lost:?}");
        lost.iter().for_each(|machine| cluster.destroy(*machine));
        cluster.heal();
        sleep_seconds(3).await;
        ensure_refused(scenario, drained, &lost).await?;
        declare_lost(scenario, drained, &lost, true).await
    })
}

/// Two voters stop, and miss the drains of `drain_count` others. Then all other voters of the shard
/// with group 0 are destroyed.
fn resume_from_outdated_voters(has_split: bool, drain_count: usize) -> Result<()> {
    let mut options = ClusterOptions { node_count: 12, ..ClusterOptions::new(0) };
    options.config.cluster.max_moves_per_node = 0;
    options.config.cluster.failure_timeout = std::time::Duration::from_secs(600);
    run_script_with_options(options, async |scenario| {
        let (cluster, voters) = (&scenario.cluster, list_voters(scenario, DATA_SHARD)?);
        let (survivors, others) = voters.split_at(2);
        scenario.write_turn(0).await?;
        scenario.move_group(0, tiermem_proto::Tier::Archive).await?;
        sleep_seconds(6).await;
        survivors.iter().for_each(|machine| cluster.power_off(*machine));
        let (service, mut shard_id) = (scenario.get_service(others[0])?, DATA_SHARD);
        if has_split {
            let (namespace, _) = scenario.workload.name_group(0);
            let request = api::SplitShardRequest { namespace, ..Default::default() };
            shard_id = service.split_shard(&request).await?.shard_id;
        }
        for machine in &others[..drain_count] {
            service.drain(&cluster.get_machine(*machine).name()).await?;
            sleep_seconds(15).await;
        }
        let mut lost = list_voters(scenario, shard_id)?;
        lost.retain(|machine| !survivors.contains(machine));
        lost.iter().for_each(|machine| cluster.destroy(*machine));
        cluster.heal();
        sleep_seconds(5).await;
        declare_lost(scenario, others[0], &lost, true).await
    })
}

#[test]
fn child_without_a_replica_resumes_from_outdated_replicas_of_its_parent() -> Result<()> {
    resume_from_outdated_voters(true, 1)
}

#[test]
fn shard_resumes_in_a_configuration_without_a_lost_voter() -> Result<()> {
    resume_from_outdated_voters(false, 3)
}

#[test]
fn control_group_keeps_the_newest_map_after_an_accepted_loss() -> Result<()> {
    run_with_spares(10, async |scenario, voters| {
        let (cluster, service) = (&scenario.cluster, scenario.get_service(voters[0])?);
        let split_before = async |namespace: &str| {
            let request =
                api::SplitShardRequest { namespace: namespace.into(), ..Default::default() };
            anyhow::Ok(service.split_shard(&request).await?.shard_id)
        };
        let mut control_voters = Vec::from_iter(0..5);
        control_voters.sort_by_key(|machine| voters.contains(machine));
        let (lost, survivors) = control_voters.split_at(3);
        survivors.iter().for_each(|machine| cluster.power_off(*machine));
        let first_id = split_before("first").await?;
        lost.iter().for_each(|machine| cluster.destroy(*machine));
        cluster.heal();
        sleep_seconds(3).await;
        declare_lost(scenario, survivors[0], lost, true).await?;
        scenario.wait_until_healthy().await?;
        scenario.write_turns().await?;
        let second_id = split_before("second").await?;
        ensure!((first_id, second_id) == (2, 3), "the IDs are {first_id} and {second_id}");
        Ok(())
    })
}

#[test]
fn accepted_loss_spares_a_shard_that_moves_during_the_command() -> Result<()> {
    run_with_spares(12, async |scenario, voters| {
        let cluster = &scenario.cluster;
        scenario.write_turn(0).await?;
        cluster.destroy(11);
        let breakpoint = scenario.breakpoints.set("Declaration.after_reports");
        let move_shard = async {
            let _hit = breakpoint.wait_for_hit().await?;
            for machine in &voters {
                scenario.get_service(10)?.drain(&cluster.get_machine(*machine).name()).await?;
                wait_for_replacement(scenario, *machine).await?;
            }
            Ok(())
        };
        tokio::try_join!(declare_lost(scenario, 10, &[11], true), move_shard)?;
        let version = scenario.commit(0, scenario.build_turn()).await?;
        ensure!(version < 1 << 32, "the shard has resumed at version {version}");
        Ok(())
    })
}

/// Such a loss has no commit floors, so no shard may resume from it.
#[test]
fn unfinished_loss_of_version_4_resumes_once_its_command_is_repeated() -> Result<()> {
    run_script_with_options(ClusterOptions::new(0), async |scenario| {
        scenario.write_turn(0).await?;
        scenario.move_group(0, tiermem_proto::Tier::Archive).await?;
        sleep_seconds(10).await;
        (2..5).for_each(|machine| scenario.cluster.destroy(machine));
        for machine in 0..2 {
            let service = scenario.get_service(machine)?;
            let map = service.get_map()?;
            let resolve_id = |index| map.resolve_node(&scenario.cluster.get_machine(index).name());
            let lost = (2..5).map(|index| Ok((resolve_id(index)?, true))).collect::<Result<_>>()?;
            service.get_node()?.member.cluster.add_lost_nodes(lost).await?;
        }
        scenario.cluster.power_off_all();
        scenario.cluster.heal();
        ensure_unavailable(scenario, &[0, 1], 10).await?;
        declare_lost(scenario, 0, &[2, 3, 4], true).await?;
        scenario.read(0).await?;
        (0..3).for_each(|_| drop(scenario.cluster.add_machine()));
        scenario.wait_until_healthy().await?;
        scenario.write_turn(0).await
    })
}

/// Cuts the power of all machines, and starts all but the `destroyed` ones.
async fn cut_power(scenario: &Scenario, destroyed: &[usize]) -> Result<()> {
    scenario.write_turns().await?;
    scenario.cluster.power_off_all();
    destroyed.iter().for_each(|machine| scenario.cluster.destroy(*machine));
    scenario.cluster.heal();
    ensure_unavailable(scenario, &[0], 5).await
}

#[test]
fn power_cut_during_an_archive_outage_needs_an_explicit_option() -> Result<()> {
    run_with_spares(7, async |scenario, _| {
        cut_power(scenario, &[3, 4]).await?;
        scenario.cluster.archive.set_faults(OUTAGE);
        let result = declare_lost(scenario, 0, &[3, 4], false).await;
        ensure!(format!("{result:?}").contains("--assume-no-other-quorum"), "{result:?}");
        ensure_unavailable(scenario, &[0], 5).await?;
        let request = api::DeclareLostRequest {
            names: [3, 4].map(|machine| scenario.cluster.get_machine(machine).name()).into(),
            accept_data_loss: false,
            assume_no_other_quorum: true,
        };
        scenario.get_service(0)?.declare_lost(&request).await?;
        scenario.write_turns().await
    })
}

#[test]
fn power_cut_needs_the_names_of_all_but_two_unreachable_nodes() -> Result<()> {
    run_with_spares(13, async |scenario, voters| {
        let spares = (5..13).filter(|machine| !voters.contains(machine));
        let destroyed = Vec::from_iter([4].into_iter().chain(spares.take(3)));
        cut_power(scenario, &destroyed).await?;
        let result = declare_lost(scenario, 0, &destroyed[..1], false).await;
        let name = scenario.cluster.get_machine(destroyed[3]).name();
        ensure!(format!("{result:?}").contains(&name), "{result:?}");
        declare_lost(scenario, 0, &destroyed[..2], false).await?;
        scenario.write_turns().await
    })
}

/// QUORUM-91. It follows the runbook "The index or log is damaged".
#[test]
fn three_holders_without_their_metadata_keep_their_payloads_if_only_one_is_declared_lost()
-> Result<()> {
    crate::fixture::run_payloads_first_script(async |scenario| {
        let cluster = &scenario.cluster;
        scenario.write_turn(0).await?;
        sleep_seconds(10).await;
        let holders = Vec::from_iter(scenario.list_holders(0).into_iter().take(3));
        let survivor = (0..5).find(|machine| !holders.contains(machine)).expect("five nodes");
        holders.iter().for_each(|holder| cluster.wipe_metadata(*holder));
        holders[1..].iter().for_each(|holder| cluster.power_on(*holder));
        cluster.destroy(holders[0]);
        sleep_seconds(10).await;
        let result = declare_lost(scenario, survivor, &holders[..1], false).await;
        ensure!(
            format!("{result:?}").contains("all its copies on lost nodes"),
            "result={result:?}"
        );
        declare_lost(scenario, survivor, &holders[..1], true).await?;
        cluster.add_machine();
        scenario.wait_until_healthy().await?;
        scenario.read(0).await.map(drop)
    })
}
