//! Interruptions of `declare-lost --accept-data-loss`.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::TryStreamExt;
use object_store::{ObjectStore, ObjectStoreExt};
use tiermem_proto::ErrorKind;

use super::outdated_survivors::{add_drained_machine, run_without_failure_detection};
use super::{declare_lost, ensure_unavailable};
use crate::fixture::{Scenario, sleep_seconds};

/// Cuts `isolated_machines` off while machine 5 accepts a loss, and cancels that command.
async fn interrupt_acceptance(scenario: &Scenario, isolated_machines: &[usize]) -> Result<()> {
    let cluster = &scenario.cluster;
    add_drained_machine(scenario).await?;
    cluster.partition(&[0, 1, 5]);
    sleep_seconds(5).await;
    let breakpoint = scenario.breakpoints.set("Declaration.after_reports");
    let isolate_coordinator = async {
        let hit = breakpoint.wait_for_hit().await?;
        cluster.partition(isolated_machines);
        drop(hit);
        tokio::time::sleep(Duration::from_millis(500)).await;
        anyhow::Ok(())
    };
    let declaration = async {
        let _ = declare_lost(scenario, 5, &[2, 3, 4], true).await;
        std::future::pending().await
    };
    tokio::select! { biased; result = isolate_coordinator => result?, () = declaration => {} }
    for &machine in isolated_machines {
        let lost = scenario.get_service(machine)?.get_node()?.member.cluster.get_lost_nodes();
        ensure!(lost.is_empty(), "only isolated nodes have stored the accepted loss");
    }
    cluster.heal();
    scenario.wait_until_healthy().await
}

#[test]
fn isolated_coordinator_stores_no_accepted_loss() -> Result<()> {
    run_without_failure_detection(async |scenario| interrupt_acceptance(scenario, &[5]).await)
}

#[test]
fn survivor_that_is_isolated_with_the_coordinator_stores_no_accepted_loss() -> Result<()> {
    run_without_failure_detection(async |scenario| interrupt_acceptance(scenario, &[1, 5]).await)
}

/// Accepts the loss of the partitioned machines 2 to 4 through machine 5, runs `inject_fault` at
/// `failpoint`, and cancels the command. With `is_continued`, the command first runs for 500 ms more.
async fn interrupt_at(
    scenario: &Scenario,
    failpoint: &'static str,
    is_continued: bool,
    inject_fault: impl FnOnce(),
) -> Result<()> {
    add_drained_machine(scenario).await?;
    scenario.write_turn(0).await?;
    scenario.move_group(0, tiermem_proto::Tier::Archive).await?;
    sleep_seconds(6).await;
    scenario.cluster.partition(&[0, 1, 5]);
    sleep_seconds(5).await;
    let breakpoint = scenario.breakpoints.set(failpoint);
    let interruption = async {
        let hit = breakpoint.wait_for_hit().await?;
        inject_fault();
        drop(hit);
        if is_continued {
            tokio::time::sleep(Duration::from_millis(500)).await;
        }
        Ok(())
    };
    let declaration = async {
        let _ = declare_lost(scenario, 5, &[2, 3, 4], true).await;
        std::future::pending().await
    };
    tokio::select! { biased; result = interruption => result, result = declaration => result }
}

async fn ensure_aborted(scenario: &Scenario) -> Result<()> {
    scenario.wait_until_healthy().await?;
    let lost = scenario.get_service(0)?.get_node()?.member.cluster.get_lost_nodes();
    ensure!(lost.keys().all(|id| id.0 > 5), "lost={lost:?}");
    scenario.write_turn(0).await
}

#[test]
fn named_nodes_do_not_serve_while_only_isolated_nodes_know_the_commit() -> Result<()> {
    run_without_failure_detection(async |scenario| {
        let cluster = &scenario.cluster;
        interrupt_at(scenario, "Declaration.before_commit", true, || {
            cluster.power_off(0);
            cluster.partition(&[1, 5]);
        })
        .await?;
        cluster.power_on(0);
        sleep_seconds(10).await;
        ensure_unavailable(scenario, &[0, 2, 3, 4], 3).await?;
        scenario.wait_for_condition("loss_undecided").await?;
        (2..5).for_each(|machine| cluster.destroy(machine));
        cluster.heal();
        sleep_seconds(10).await;
        declare_lost(scenario, 0, &[2, 3, 4], true).await?;
        (0..3).for_each(|_| drop(cluster.add_machine()));
        Ok(())
    })
}

#[test]
fn restart_of_the_coordinator_aborts_a_prepared_loss() -> Result<()> {
    run_without_failure_detection(async |scenario| {
        let stop_coordinator = || scenario.cluster.power_off(5);
        interrupt_at(scenario, "Declaration.before_commit", false, stop_coordinator).await?;
        scenario.cluster.partition(&[]);
        sleep_seconds(20).await;
        ensure_aborted(scenario).await
    })
}

#[test]
fn unprepared_participant_aborts_a_loss_without_the_coordinator() -> Result<()> {
    run_without_failure_detection(async |scenario| {
        let cluster = &scenario.cluster;
        let isolate_survivor = || cluster.partition(&[1, 5]);
        interrupt_at(scenario, "Declaration.after_reports", true, isolate_survivor).await?;
        cluster.destroy(5);
        scenario.write_turn(0).await?;
        ensure_aborted(scenario).await
    })
}

#[test]
fn declaration_of_the_coordinator_aborts_no_prepared_loss() -> Result<()> {
    run_without_failure_detection(async |scenario| {
        let destroy_coordinator = || scenario.cluster.destroy(5);
        interrupt_at(scenario, "Declaration.before_commit", false, destroy_coordinator).await?;
        scenario.cluster.heal();
        sleep_seconds(20).await;
        declare_lost(scenario, 0, &[5], false).await?;
        ensure_unavailable(scenario, &[0, 2], 10).await?;
        (2..5).for_each(|machine| scenario.cluster.destroy(machine));
        declare_lost(scenario, 0, &[2, 3, 4], true).await?;
        (0..3).for_each(|_| drop(scenario.cluster.add_machine()));
        Ok(())
    })
}

#[test]
fn repeated_command_replaces_the_prepared_loss_of_a_destroyed_coordinator() -> Result<()> {
    run_without_failure_detection(async |scenario| {
        let destroy_machines = || (2..6).for_each(|machine| scenario.cluster.destroy(machine));
        interrupt_at(scenario, "Declaration.before_commit", false, destroy_machines).await?;
        scenario.cluster.heal();
        declare_lost(scenario, 0, &[2, 3, 4], true).await?;
        scenario.read(0).await?;
        (0..3).for_each(|_| drop(scenario.cluster.add_machine()));
        Ok(())
    })
}

#[test]
fn wiped_participant_aborts_no_prepared_loss() -> Result<()> {
    run_without_failure_detection(async |scenario| {
        let cluster = &scenario.cluster;
        interrupt_at(scenario, "Declaration.before_commit", false, || cluster.power_off(5)).await?;
        cluster.wipe(1);
        cluster.power_on(1);
        cluster.partition(&[]);
        sleep_seconds(20).await;
        ensure_unavailable(scenario, &[0, 2], 3).await?;
        ensure_aborted(scenario).await
    })
}

#[test]
fn wiped_coordinator_aborts_no_prepared_loss() -> Result<()> {
    run_without_failure_detection(async |scenario| {
        let cluster = &scenario.cluster;
        interrupt_at(scenario, "Declaration.before_commit", false, || cluster.power_off(5)).await?;
        cluster.wipe(5);
        cluster.power_on(5);
        cluster.partition(&[]);
        sleep_seconds(20).await;
        ensure_unavailable(scenario, &[0, 2], 3).await?;
        (2..5).for_each(|machine| cluster.destroy(machine));
        declare_lost(scenario, 0, &[2, 3, 4], true).await?;
        (0..3).for_each(|_| drop(cluster.add_machine()));
        Ok(())
    })
}

fn get_error_kind(error: &anyhow::Error) -> Option<ErrorKind> {
    error.downcast_ref().map(tiermem_proto::Error::kind)
}

/// Leaves the coordinator as the only source of the outcome.
async fn delete_abort_markers(scenario: &Scenario) -> Result<()> {
    let objects = scenario.cluster.archive.objects();
    for object in objects.list(None).try_collect::<Vec<_>>().await? {
        if object.location.as_ref().contains("/aborts/") {
            objects.delete(&object.location).await?;
        }
    }
    Ok(())
}

/// Makes machine 5 abort a loss that machine 1 has prepared. The machines 0 and 1 stay off.
async fn abort_prepared_loss(scenario: &Scenario) -> Result<()> {
    let cluster = &scenario.cluster;
    add_drained_machine(scenario).await?;
    cluster.partition(&[0, 1, 5]);
    sleep_seconds(5).await;
    let breakpoint = scenario.breakpoints.set("Declaration.after_reports");
    let isolate_participant = async {
        let _hit = breakpoint.wait_for_hit().await;
        cluster.partition(&[1, 5]);
        cluster.power_off(0);
    };
    let stop_participant = async {
        isolate_participant.await;
        sleep_seconds(1).await;
        cluster.power_off(1);
    };
    let start_time = tokio::time::Instant::now();
    let (result, ()) = tokio::join!(declare_lost(scenario, 5, &[2, 3, 4], true), stop_participant);
    let (error, duration) = (result.err().context("the loss was accepted")?, start_time.elapsed());
    ensure!(error.to_string().contains("node-0"), "error: {error}");
    ensure!(get_error_kind(&error) == Some(ErrorKind::OutcomeUnknown), "error: {error:?}");
    ensure!(duration < Duration::from_secs(10), "duration={duration:?}");
    Ok(())
}

#[test]
fn late_participant_learns_of_an_abort_without_the_coordinator() -> Result<()> {
    run_without_failure_detection(async |scenario| {
        let cluster = &scenario.cluster;
        abort_prepared_loss(scenario).await?;
        delete_abort_markers(scenario).await?;
        cluster.partition(&[]);
        sleep_seconds(10).await;
        cluster.power_off(5);
        cluster.power_on(1);
        sleep_seconds(15).await;
        scenario.write_turn(0).await
    })
}

/// The named nodes resume without the coordinator, and a prepared participant returns.
fn check_late_participant(has_marker: bool) -> Result<()> {
    run_without_failure_detection(async |scenario| {
        let cluster = &scenario.cluster;
        abort_prepared_loss(scenario).await?;
        if !has_marker {
            delete_abort_markers(scenario).await?;
        }
        cluster.power_off(5);
        cluster.partition(&[]);
        scenario.write_turn(0).await?;
        cluster.power_on(1);
        sleep_seconds(15).await;
        scenario.write_turn(0).await.context("the shard is suspended")
    })
}

#[test]
fn late_participant_learns_of_an_abort_from_the_archive() -> Result<()> {
    check_late_participant(true)
}

/// QUORUM-68. The participant has the same inputs as after a commit.
#[test]
#[should_panic(expected = "the shard is suspended")]
fn abort_that_only_its_coordinator_knows_suspends_no_shard() {
    check_late_participant(false).unwrap();
}

#[test]
fn repeated_command_resolves_an_abort_that_only_its_coordinator_knows() -> Result<()> {
    run_without_failure_detection(async |scenario| {
        let cluster = &scenario.cluster;
        abort_prepared_loss(scenario).await?;
        delete_abort_markers(scenario).await?;
        (2..6).for_each(|machine| cluster.destroy(machine));
        cluster.heal();
        scenario.wait_for_condition("loss_undecided").await?;
        declare_lost(scenario, 0, &[2, 3, 4, 5], true).await?;
        (0..3).for_each(|_| drop(cluster.add_machine()));
        scenario.wait_until_healthy().await?;
        scenario.write_turn(0).await
    })
}

#[test]
fn returning_coordinator_resolves_an_abort_that_only_it_knows() -> Result<()> {
    run_without_failure_detection(async |scenario| {
        let cluster = &scenario.cluster;
        abort_prepared_loss(scenario).await?;
        delete_abort_markers(scenario).await?;
        cluster.power_off(5);
        cluster.partition(&[]);
        scenario.write_turn(0).await?;
        cluster.power_on(1);
        scenario.wait_for_condition("loss_undecided").await?;
        ensure_aborted(scenario).await
    })
}

#[test]
fn definitely_refused_loss_suspends_no_shard_without_its_coordinator() -> Result<()> {
    run_without_failure_detection(async |scenario| {
        let cluster = &scenario.cluster;
        add_drained_machine(scenario).await?;
        cluster.partition(&[0, 1, 5]);
        sleep_seconds(5).await;
        let breakpoint = scenario.breakpoints.set("Declaration.after_reports");
        let restart_participant = async {
            let _hit = breakpoint.wait_for_hit().await;
            cluster.power_off(0);
            cluster.power_on(0);
            sleep_seconds(2).await;
        };
        let (result, ()) =
            tokio::join!(declare_lost(scenario, 5, &[2, 3, 4], true), restart_participant);
        let error = result.err().context("the loss was accepted")?;
        ensure!(get_error_kind(&error) == Some(ErrorKind::InvalidArgument), "error: {error:?}");
        [1, 5].into_iter().for_each(|machine| cluster.power_off(machine));
        cluster.partition(&[]);
        cluster.power_on(1);
        sleep_seconds(15).await;
        scenario.write_turn(0).await
    })
}

#[test]
fn rolled_back_coordinator_aborts_no_loss_that_a_participant_has_committed() -> Result<()> {
    run_without_failure_detection(async |scenario| {
        let (cluster, mut image) = (&scenario.cluster, None);
        interrupt_at(scenario, "Declaration.before_commit", true, || {
            image = Some(cluster.capture_image(5));
            cluster.partition(&[1, 5]);
        })
        .await?;
        let lost = scenario.get_service(1)?.get_node()?.member.cluster.get_lost_nodes();
        ensure!(lost.len() == 3, "machine 1 has not committed the loss: lost={lost:?}");
        cluster.power_off(5);
        cluster.restore_image(5, &image.context("the failpoint was not reached")?);
        cluster.get_machine(5).reset_directory_identity();
        cluster.partition(&[1]);
        cluster.power_on(5);
        sleep_seconds(10).await;
        ensure_unavailable(scenario, &[0, 2, 3, 4], 10).await?;
        (2..5).for_each(|machine| cluster.destroy(machine));
        cluster.heal();
        sleep_seconds(10).await;
        declare_lost(scenario, 0, &[2, 3, 4], true).await?;
        (0..3).for_each(|_| drop(cluster.add_machine()));
        Ok(())
    })
}
