//! The core of a group whose other two voters are absent.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tiermem_verify::simulation::ClusterOptions;

use super::{declare_lost, ensure_unavailable, wait_for_replacement};
use crate::fixture::{DATA_SHARD, Scenario, run_script, run_script_once, sleep_seconds};

const CORE: [usize; 3] = [0, 1, 2];
const ABSENT: [usize; 2] = [3, 4];

/// Cuts off the `ABSENT` machines, which stay active, until the others have had time to form a core.
async fn form_core(scenario: &Scenario) -> Result<()> {
    scenario.write_turns().await?;
    scenario.cluster.partition(&ABSENT);
    scenario.write_turn(0).await?;
    sleep_seconds(4).await;
    Ok(())
}

#[test]
fn each_voter_of_a_core_restarts_without_the_absent_ones() -> Result<()> {
    run_script(async |scenario| {
        form_core(scenario).await?;
        scenario.spawn_load();
        for machine in CORE {
            scenario.cluster.power_off(machine);
            sleep_seconds(3).await;
            scenario.cluster.power_on(machine);
            scenario.write_turn(0).await.with_context(|| format!("machine={machine}"))?;
            sleep_seconds(2).await;
        }
        Ok(())
    })
}

#[test]
fn voter_of_a_core_rejoins_with_an_empty_disk() -> Result<()> {
    run_script(async |scenario| {
        form_core(scenario).await?;
        scenario.cluster.wipe(2);
        scenario.cluster.power_on(2);
        scenario.write_turn(0).await
    })
}

/// With a quorum on the other side, the rollback would hide its entries from the core.
#[test]
fn one_voter_of_a_core_and_the_two_absent_ones_are_no_quorum() -> Result<()> {
    run_script(async |scenario| {
        let cluster = &scenario.cluster;
        form_core(scenario).await?;
        let image = cluster.capture_image(2);
        scenario.write_turn(0).await?;
        cluster.partition(&CORE[..2]);
        ensure_unavailable(scenario, &[0, 2, 3], 3).await?;
        cluster.power_off(2);
        cluster.restore_image(2, &image);
        cluster.get_machine(2).reset_directory_identity();
        cluster.partition(&ABSENT);
        cluster.power_on(2);
        scenario.read(0).await?;
        scenario.write_turn(0).await
    })
}

#[test]
fn core_with_two_restarted_voters_waits_for_all_voters() -> Result<()> {
    run_script(async |scenario| {
        form_core(scenario).await?;
        CORE[1..].iter().for_each(|machine| scenario.cluster.power_off(*machine));
        CORE[1..].iter().for_each(|machine| scenario.cluster.power_on(*machine));
        ensure_unavailable(scenario, &CORE, 5).await
    })
}

#[test]
fn core_ends_when_the_absent_voters_return_or_are_replaced() -> Result<()> {
    for are_replaced in [false, true] {
        run_script(async |scenario| {
            let cluster = &scenario.cluster;
            form_core(scenario).await?;
            if are_replaced {
                ABSENT.iter().for_each(|machine| cluster.destroy(*machine));
                ABSENT.iter().for_each(|_| drop(cluster.add_machine()));
                wait_for_replacement(scenario, ABSENT[0]).await?;
            }
            scenario.wait_until_healthy().await?;
            CORE[..2].iter().for_each(|machine| cluster.power_off(*machine));
            scenario.write_turn(0).await
        })
        .with_context(|| format!("are_replaced={are_replaced}"))?;
    }
    Ok(())
}

/// Pauses a pair of machines for `pause_duration` under load, and then commits without another pair. Its pause
/// starts `catch_up_duration` after the first commit that follows the resumption, whatever the replicas report.
async fn pause_pairs(
    scenario: &Scenario,
    pause_duration: Duration,
    catch_up_duration: Duration,
) -> Result<()> {
    let set_paused = |pair: [usize; 2], is_paused| {
        pair.iter().for_each(|index| scenario.cluster.get_machine(*index).set_paused(is_paused))
    };
    scenario.write_turns().await?;
    scenario.spawn_load();
    for (previous_pair, pair) in [([0, 1], [2, 3]), ([2, 3], [4, 0]), ([4, 0], [1, 2])] {
        set_paused(previous_pair, true);
        tokio::time::sleep(pause_duration).await;
        set_paused(previous_pair, false);
        scenario.write_turn(0).await?;
        tokio::time::sleep(catch_up_duration).await;
        set_paused(pair, true);
        scenario.write_turn(0).await.with_context(|| format!("pair={pair:?}"))?;
        set_paused(pair, false);
        scenario.wait_until_healthy().await?;
    }
    Ok(())
}

#[test]
fn pause_of_under_two_seconds_lets_another_pair_pause_at_once() -> Result<()> {
    run_script(async |scenario| {
        pause_pairs(scenario, Duration::from_millis(1900), Duration::ZERO).await
    })
}

#[test]
fn core_ends_within_a_second_of_the_resumption_of_its_absent_voters() -> Result<()> {
    run_script(async |scenario| {
        pause_pairs(scenario, Duration::from_secs(5), Duration::from_secs(1)).await
    })
}

/// Restarts `machine` as soon as the data shard has a joint configuration, and then commits.
async fn restart_during_replacement(scenario: &Scenario, machine: usize) -> Result<()> {
    wait_until_joint(scenario).await?;
    scenario.cluster.power_off(machine);
    sleep_seconds(1).await;
    scenario.cluster.power_on(machine);
    scenario.write_turn(0).await
}

/// Returns within a millisecond after a replica of the data shard has applied a joint configuration.
async fn wait_until_joint(scenario: &Scenario) -> Result<()> {
    let is_joint = |machine| {
        let status = scenario.get_replica_status(machine, DATA_SHARD);
        status.is_some_and(|status| status.voter_ids.len() > 5)
    };
    let poll = async {
        while !(0..5).any(is_joint) {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), poll).await.context("no voter was replaced")
}

/// Only a drain changes the voters.
fn create_drain_options() -> ClusterOptions {
    let mut options = ClusterOptions::new(0);
    options.config.cluster.failure_timeout = Duration::from_secs(600);
    options.config.cluster.balance_interval = Duration::from_secs(600);
    options
}

#[test]
fn voter_of_a_core_restarts_while_an_absent_one_is_replaced() -> Result<()> {
    CORE.into_iter().try_for_each(|machine| {
        run_script_once(ClusterOptions::new(0), async |scenario| {
            form_core(scenario).await?;
            scenario.cluster.add_machine();
            scenario.cluster.partition(&ABSENT);
            restart_during_replacement(scenario, machine).await
        })
        .with_context(|| format!("machine={machine}"))
    })
}

#[test]
fn voter_of_a_core_restarts_while_another_one_is_replaced() -> Result<()> {
    run_script_once(create_drain_options(), async |scenario| {
        let cluster = &scenario.cluster;
        form_core(scenario).await?;
        cluster.add_machine();
        cluster.partition(&ABSENT);
        sleep_seconds(5).await;
        scenario.get_service(0)?.drain(&cluster.get_machine(2).name()).await?;
        restart_during_replacement(scenario, 1).await?;
        // The new voter has taken the place of the drained one in the core.
        sleep_seconds(10).await;
        let status = scenario.get_replica_status(0, DATA_SHARD).unwrap_or_default();
        ensure!(status.voter_ids == [1, 2, 4, 5, 6], "status={status:?}");
        cluster.power_off(0);
        cluster.power_on(0);
        scenario.write_turn(0).await
    })
}

#[test]
fn voter_restarts_after_two_others_have_failed_in_a_joint_configuration() -> Result<()> {
    run_script_once(create_drain_options(), async |scenario| {
        let cluster = &scenario.cluster;
        cluster.add_machine();
        (0..3).for_each(|_| scenario.spawn_load());
        sleep_seconds(5).await;
        scenario.get_service(0)?.drain(&cluster.get_machine(2).name()).await?;
        wait_until_joint(scenario).await?;
        // Without calls, no payload gets its locations, so the joint configuration lasts.
        cluster.partition(&ABSENT);
        cluster.network.lock().call_cuts.extend(0..6);
        sleep_seconds(5).await;
        wait_until_joint(scenario).await?;
        cluster.power_off(1);
        cluster.network.lock().call_cuts.clear();
        cluster.power_on(1);
        scenario.write_turn(0).await
    })
}

#[test]
fn declaration_resumes_a_group_that_has_lost_two_voters_of_its_core() -> Result<()> {
    run_script(async |scenario| {
        form_core(scenario).await?;
        scenario.write_turn(0).await?;
        CORE[..2].iter().for_each(|machine| scenario.cluster.destroy(*machine));
        scenario.cluster.heal();
        declare_lost(scenario, 2, &CORE[..2], false).await?;
        scenario.read(0).await?;
        CORE[..2].iter().for_each(|_| drop(scenario.cluster.add_machine()));
        Ok(())
    })
}
