//! Which draining nodes `upgrade finalize` may ignore, and which cannot finish their drain.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tiermem_verify::simulation::ClusterOptions;

use super::declarations::list_voters;
use crate::fixture::{DATA_SHARD, Scenario, run_script_with_options, sleep_seconds};

/// Drains a voter of the data shard while another is down, so that the move does not finish in the
/// map. `script` gets the source and the target of that move.
fn run_with_open_move(script: impl AsyncFn(&Scenario, usize, usize) -> Result<()>) -> Result<()> {
    let mut options = ClusterOptions { node_count: 12, ..ClusterOptions::new(0) };
    options.config.cluster.max_moves_per_node = 0;
    options.config.cluster.failure_timeout = Duration::from_secs(600);
    run_script_with_options(options, async |scenario| {
        let (cluster, voters) = (&scenario.cluster, list_voters(scenario, DATA_SHARD)?);
        cluster.power_off(voters[0]);
        scenario.get_service(voters[1])?.drain(&cluster.get_machine(voters[1]).name()).await?;
        sleep_seconds(15).await;
        let mut current_voters = list_voters(scenario, DATA_SHARD)?.into_iter();
        let target =
            current_voters.find(|voter| !voters.contains(voter)).context("no new voter")?;
        script(scenario, voters[1], target).await
    })
}

async fn is_required(scenario: &Scenario, machine: usize) -> Result<bool> {
    let versions = scenario.get_service(scenario.find_leader()?)?.get_versions().await?;
    Ok(versions.nodes.iter().any(|node| node.name == scenario.cluster.get_machine(machine).name()))
}

#[test]
fn upgrade_ignores_a_drained_node_before_its_move_has_finished() -> Result<()> {
    run_with_open_move(async |scenario, source, _| {
        ensure!(scenario.get_service(source)?.get_node_status().state == "drained");
        scenario.cluster.power_off(source);
        ensure!(!is_required(scenario, source).await?, "the upgrade waits for a drained node");
        Ok(())
    })
}

#[test]
fn upgrade_waits_for_a_draining_node_that_is_still_a_voter() -> Result<()> {
    run_with_open_move(async |scenario, source, target| {
        let cluster = &scenario.cluster;
        let voters = list_voters(scenario, DATA_SHARD)?;
        scenario.get_service(source)?.drain(&cluster.get_machine(target).name()).await?;
        // Without a learner that catches up, `target` stays a voter.
        (0..12).filter(|m| !voters.contains(m) || *m == target).for_each(|m| cluster.power_off(m));
        sleep_seconds(5).await;
        ensure!(list_voters(scenario, DATA_SHARD)?.contains(&target), "the voter was replaced");
        ensure!(is_required(scenario, target).await?, "the upgrade ignores a voter");
        Ok(())
    })
}

#[test]
fn node_is_disconnected_only_while_no_control_leader_answers_it() -> Result<()> {
    run_script_with_options(ClusterOptions::new(0), async |scenario| {
        let list_flags = || {
            Vec::from_iter(
                scenario.cluster.collect_statuses().iter().map(|node| node.is_disconnected),
            )
        };
        scenario.cluster.partition(&[0]);
        sleep_seconds(40).await;
        ensure!(list_flags() == [true, false, false, false, false], "{:?}", list_flags());
        scenario.cluster.heal();
        scenario.cluster.partition(&[0, 1]);
        sleep_seconds(40).await;
        ensure!(list_flags() == [true, true, false, false, false], "{:?}", list_flags());
        scenario.cluster.heal();
        sleep_seconds(5).await;
        ensure!(list_flags() == [false; 5], "{:?}", list_flags());
        Ok(())
    })
}
