//! Accepted losses in the control group, whose survivors have missed joins and claims.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tiermem_proto::api;
use tiermem_verify::simulation::{ArchiveFaults, Cluster, ClusterOptions, CopyKind};

use super::declare_lost;
use crate::fixture::{
    DATA_SHARD, Scenario, run_script, run_script_with_options, sleep_seconds, wait_until,
};

const OUTAGE: ArchiveFaults = ArchiveFaults { error_rate: 1.0, hang_rate: 0.0, is_full: false };
const FULL_ARCHIVE: ArchiveFaults = ArchiveFaults { error_rate: 0.0, is_full: true, ..OUTAGE };

fn run_without_failure_detection(script: impl AsyncFn(&Scenario) -> Result<()>) -> Result<()> {
    let mut options = ClusterOptions::new(0);
    options.config.cluster.failure_timeout = Duration::from_secs(600);
    run_script_with_options(options, script)
}

/// Isolates the machines 0 and 1, replaces 2 to 4 with the new machines 5 to 7, and destroys 2 to 4.
async fn replace_majority(cluster: &Arc<Cluster>) -> Result<()> {
    (0..3).for_each(|_| drop(cluster.add_machine()));
    cluster.partition(&[0, 1]);
    sleep_seconds(15).await;
    let service = cluster.get_machine(5).get_service().context("machine 5 is not running")?;
    for machine in 2..5 {
        service.drain(&cluster.get_machine(machine).name()).await?;
        sleep_seconds(15).await;
    }
    (2..5).for_each(|machine| cluster.destroy(machine));
    Ok(())
}

/// Declares the machines 2 to 4 lost through machine 0.
async fn accept_loss(cluster: &Cluster) -> Result<()> {
    let names = (2..5).map(|machine| cluster.get_machine(machine).name()).collect();
    let service = cluster.get_machine(0).get_service().context("machine 0 is not running")?;
    Ok(service.declare_lost(&api::DeclareLostRequest { names, accept_data_loss: true }).await?)
}

async fn ensure_refusal(cluster: &Cluster, expected: &str) -> Result<()> {
    let error = accept_loss(cluster).await.err().context("the loss was accepted")?;
    ensure!(error.to_string().contains(expected), "error: {error}");
    Ok(())
}

#[test]
fn accepted_loss_needs_answers_from_nodes_that_only_the_archive_lists() -> Result<()> {
    run_without_failure_detection(async |scenario| {
        replace_majority(&scenario.cluster).await?;
        scenario.write_turn(0).await?;
        ensure_refusal(&scenario.cluster, "node-7").await?;
        scenario.cluster.archive.set_faults(OUTAGE);
        ensure_refusal(&scenario.cluster, "archive").await
    })
}

#[test]
fn nodes_that_only_the_archive_lists_can_be_named() -> Result<()> {
    run_without_failure_detection(async |scenario| {
        replace_majority(&scenario.cluster).await?;
        (5..8).for_each(|machine| scenario.cluster.destroy(machine));
        declare_lost(scenario, 0, &[2, 3, 4, 5, 6, 7], true).await?;
        (0..3).for_each(|_| drop(scenario.cluster.add_machine()));
        Ok(())
    })
}

#[test]
fn nodes_without_a_running_seed_follow_the_heartbeats_of_unknown_peers() -> Result<()> {
    run_without_failure_detection(async |scenario| {
        replace_majority(&scenario.cluster).await?;
        scenario.wait_until_healthy().await
    })
}

/// Returns a twin of the cluster with two quorums. Only a twin tolerates the exit of a node.
async fn create_second_quorum(scenario: &Scenario) -> Result<Arc<Cluster>> {
    sleep_seconds(10).await;
    scenario.cluster.power_off_all();
    let twin = scenario.cluster.create_copy(CopyKind::Identical);
    twin.heal();
    sleep_seconds(20).await;
    twin.archive.set_faults(FULL_ARCHIVE);
    replace_majority(&twin).await?;
    accept_loss(&twin).await?;
    sleep_seconds(10).await;
    Ok(twin)
}

#[test]
fn survivors_exit_when_an_overlooked_quorum_calls_them() -> Result<()> {
    run_without_failure_detection(async |scenario| {
        let twin = create_second_quorum(scenario).await?;
        twin.partition(&[]);
        sleep_seconds(30).await;
        for machine in [0, 1] {
            let service = twin.get_machine(machine).get_service().context("it has not started")?;
            let stop = service.environment.tasks.wait_until_stopped();
            let error = tokio::time::timeout(Duration::ZERO, stop).await;
            let error = error.with_context(|| format!("machine {machine} is running"))?;
            ensure!(format!("{error:?}").contains("two histories"), "error: {error:?}");
        }
        twin.power_off_all();
        Ok(())
    })
}

#[test]
#[should_panic(expected = "the data shard has 2 leaders")]
fn accepted_loss_forms_no_second_quorum_if_the_archive_has_missed_the_joins() {
    let result = run_without_failure_detection(async |scenario| {
        let statuses = create_second_quorum(scenario).await?.collect_statuses();
        let leaders = statuses.iter().filter(|node| {
            node.replicas.iter().any(|r| (r.shard_id, r.leader_id) == (DATA_SHARD, node.node_id))
        });
        let leader_count = leaders.count();
        ensure!(leader_count == 1, "the data shard has {leader_count} leaders");
        Ok(())
    });
    result.unwrap();
}

/// Waits until the archive has a claim that the stopped machines do not know.
async fn wait_for_new_claim(cluster: &Cluster) -> Result<()> {
    sleep_seconds(10).await;
    let get_claim = || cluster.get_ownership().and_then(|ownership| ownership.published_claim);
    let previous = get_claim();
    wait_until("the claim is replaced", 400, async || get_claim() != previous).await
}

#[test]
fn cluster_keeps_the_ownership_after_an_accepted_loss_of_its_claim() -> Result<()> {
    run_script(async |scenario| {
        let cluster = &scenario.cluster;
        sleep_seconds(10).await;
        (0..2).for_each(|machine| cluster.power_off(machine));
        wait_for_new_claim(cluster).await?;
        (2..5).for_each(|machine| cluster.destroy(machine));
        cluster.heal();
        sleep_seconds(2).await;
        accept_loss(cluster).await?;
        (0..3).for_each(|_| drop(cluster.add_machine()));
        sleep_seconds(40).await;
        let claims = scenario.get_service(0)?.list_archive_claims().await?;
        ensure!(matches!(&claims[..], [claim] if claim.is_own && !claim.is_copy), "{claims:?}");
        Ok(())
    })
}

#[test]
fn accepted_loss_in_a_snapshot_leaves_the_ownership_with_the_running_original() -> Result<()> {
    run_script(async |scenario| {
        sleep_seconds(10).await;
        let copy = scenario.cluster.create_copy(CopyKind::Identical);
        wait_for_new_claim(&scenario.cluster).await?;
        (2..5).for_each(|machine| copy.destroy(machine));
        copy.heal();
        sleep_seconds(2).await;
        accept_loss(&copy).await?;
        sleep_seconds(60).await;
        let are_copies = [&scenario.cluster, &copy].map(|c| c.get_ownership().map(|o| o.is_copy));
        copy.power_off_all();
        ensure!(are_copies == [Some(false), Some(true)], "are_copies={are_copies:?}");
        Ok(())
    })
}

#[test]
fn rolled_back_survivors_do_not_use_an_accepted_loss_again() -> Result<()> {
    run_script(async |scenario| {
        let cluster = &scenario.cluster;
        (2..5).for_each(|machine| cluster.destroy(machine));
        accept_loss(cluster).await?;
        sleep_seconds(10).await;
        let images = [0, 1].map(|machine| cluster.capture_image(machine));
        (0..3).for_each(|_| drop(cluster.add_machine()));
        scenario.wait_until_healthy().await?;
        scenario.write_turn(0).await?;
        cluster.partition(&[0, 1]);
        for (machine, image) in images.iter().enumerate() {
            cluster.restore_image(machine, image);
            cluster.get_machine(machine).reset_directory_identity();
            cluster.power_on(machine);
        }
        super::ensure_unavailable(scenario, &[0, 1], 20).await
    })
}

#[test]
fn restarted_survivors_resume_after_a_repetition_of_the_command() -> Result<()> {
    run_script(async |scenario| {
        let cluster = &scenario.cluster;
        (2..5).for_each(|machine| cluster.destroy(machine));
        for _ in 0..2 {
            cluster.power_off_all();
            cluster.heal();
            sleep_seconds(5).await;
            accept_loss(cluster).await?;
            scenario.read(0).await?;
        }
        (0..3).for_each(|_| drop(cluster.add_machine()));
        Ok(())
    })
}
