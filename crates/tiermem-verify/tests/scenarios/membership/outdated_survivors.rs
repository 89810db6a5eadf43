//! Accepted losses in the control group, whose survivors have missed joins and claims.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use object_store::ObjectStoreExt;
use object_store::path::Path;
use tiermem_control::Command;
use tiermem_proto::{ShardId, Tier, api};
use tiermem_storage::pack::{Claim, PackStore};
use tiermem_verify::simulation::{ArchiveFaults, Cluster, ClusterOptions, CopyKind, ObjectFaults};

use super::declarations::run_with_spares;
use super::{declare_lost, force_accepted_loss, force_declaration};
use crate::archive_verification::{list_claims, replace_volume};
use crate::fixture::{
    DATA_SHARD, Scenario, run_script, run_script_once, run_script_with_options, sleep_seconds,
    wait_until,
};

pub(super) const OUTAGE: ArchiveFaults =
    ArchiveFaults { error_rate: 1.0, hang_rate: 0.0, is_full: false };
const FULL_ARCHIVE: ArchiveFaults = ArchiveFaults { error_rate: 0.0, is_full: true, ..OUTAGE };

/// Makes the archive refuse all uploads except empty ones, as the bundled service does at its capacity.
fn fill_archive_capacity(cluster: &Cluster) {
    cluster.archive.set_faults(FULL_ARCHIVE);
    cluster
        .archive
        .set_object_faults(ObjectFaults { accepts_empty_objects: true, ..Default::default() });
}

pub(super) fn run_without_failure_detection(
    script: impl AsyncFn(&Scenario) -> Result<()>,
) -> Result<()> {
    let mut options = ClusterOptions::new(0);
    options.config.cluster.failure_timeout = Duration::from_secs(600);
    run_script_with_options(options, script)
}

/// Isolates the machines 0 and 1, replaces 2 to 4 with the new machines 5 to 7, and destroys 2 to 4.
pub(super) async fn replace_majority(cluster: &Arc<Cluster>) -> Result<()> {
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
pub(super) async fn accept_loss(cluster: &Cluster) -> Result<()> {
    accept_loss_of(cluster, 2..5).await
}

pub(super) async fn accept_loss_of(cluster: &Cluster, machines: Range<usize>) -> Result<()> {
    let names = machines.map(|machine| cluster.get_machine(machine).name()).collect();
    let service = cluster.get_machine(0).get_service().context("machine 0 is not running")?;
    Ok(service
        .declare_lost(&api::DeclareLostRequest {
            names,
            accept_data_loss: true,
            ..Default::default()
        })
        .await?)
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
fn accepted_loss_needs_an_explicit_option_if_the_archive_may_lack_joins() -> Result<()> {
    let options = ClusterOptions::new(0);
    let mut not_durable = options.clone();
    not_durable.config.archive.durable = Some(false);
    let cases = [("is not durable", not_durable), ("has no claim", options)];
    for (expected, options) in cases {
        run_script_once(options, async |scenario| {
            let cluster = &scenario.cluster;
            sleep_seconds(10).await;
            (2..5).for_each(|machine| cluster.destroy(machine));
            sleep_seconds(5).await;
            let (objects, mut deleted_claims) = (cluster.archive.objects(), Vec::new());
            if expected == "has no claim" {
                for path in list_claims(objects).await?.into_iter().map(Path::from) {
                    deleted_claims.push((objects.get(&path).await?.bytes().await?, path.clone()));
                    objects.delete(&path).await?;
                }
            }
            ensure_refusal(cluster, expected).await?;
            ensure_refusal(cluster, "--assume-no-other-quorum").await?;
            // No node could join without the claims.
            for (data, path) in deleted_claims {
                objects.put(&path, data.into()).await?;
            }
            force_accepted_loss(scenario, 0, &[2, 3, 4]).await?;
            (0..3).for_each(|_| drop(cluster.add_machine()));
            Ok(())
        })
        .with_context(|| format!("expected={expected:?}"))?;
    }
    Ok(())
}

#[test]
fn declaration_needs_an_explicit_option_if_the_archive_may_lack_joins() -> Result<()> {
    let options = ClusterOptions::new(0);
    let mut not_durable = options.clone();
    not_durable.config.archive.durable = Some(false);
    let cases = [("is an outdated copy", options), ("is not durable", not_durable)];
    for (expected, options) in cases {
        run_script_once(options, async |scenario| {
            let cluster = &scenario.cluster;
            sleep_seconds(10).await;
            let outdated_volume = cluster.archive.objects().fork();
            scenario.write_turn(0).await?;
            if expected == "is an outdated copy" {
                scenario.move_group(0, Tier::Archive).await?;
            }
            sleep_seconds(10).await;
            cluster.power_off_all();
            let volume = cluster.archive.objects().fork();
            (3..5).for_each(|machine| cluster.destroy(machine));
            if expected == "is an outdated copy" {
                cluster.excuse_packs_of(cluster);
                replace_volume(scenario, &outdated_volume).await?;
            }
            cluster.heal();
            sleep_seconds(5).await;
            for accept_data_loss in [false, true] {
                let result = declare_lost(scenario, 0, &[3, 4], accept_data_loss).await;
                ensure!(format!("{result:?}").contains(expected), "result={result:?}");
            }
            replace_volume(scenario, &volume).await?;
            force_declaration(scenario, 0, &[3, 4]).await?;
            (0..2).for_each(|_| drop(cluster.add_machine()));
            Ok(())
        })
        .with_context(|| format!("expected={expected:?}"))?;
    }
    Ok(())
}

/// QUORUM-36. The copy has all that the survivors know, so their inputs are those of a real loss.
#[test]
#[should_panic(expected = "the loss was accepted")]
fn accepted_loss_is_refused_if_the_archive_is_rolled_back_to_before_the_joins() {
    run_without_failure_detection(async |scenario| {
        sleep_seconds(10).await;
        let outdated_volume = scenario.cluster.archive.objects().fork();
        replace_majority(&scenario.cluster).await?;
        // The new nodes would write another claim.
        (5..8).for_each(|machine| scenario.cluster.get_machine(machine).set_paused(true));
        replace_volume(scenario, &outdated_volume).await?;
        ensure_refusal(&scenario.cluster, "--assume-no-other-quorum").await
    })
    .unwrap();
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

/// Replaces the cluster with an identical copy. Only such a twin tolerates the exit of a node.
pub(super) async fn start_twin(scenario: &Scenario) -> Arc<Cluster> {
    sleep_seconds(10).await;
    scenario.cluster.power_off_all();
    let twin = scenario.cluster.create_copy(CopyKind::Identical);
    twin.heal();
    sleep_seconds(20).await;
    twin
}

/// Returns the error with which `machine` has exited, or `None` if it is running.
pub(super) async fn get_exit_error(cluster: &Cluster, machine: usize) -> Result<Option<String>> {
    let service = cluster.get_machine(machine).get_service().context("it has not started")?;
    let stop = service.environment.tasks.wait_until_stopped();
    Ok(tokio::time::timeout(Duration::ZERO, stop).await.ok().map(|error| format!("{error:?}")))
}

pub(super) async fn ensure_exit(
    cluster: &Cluster,
    machines: &[usize],
    expected: &str,
) -> Result<()> {
    for &machine in machines {
        let error = get_exit_error(cluster, machine).await?;
        let error = error.with_context(|| format!("machine {machine} is running"))?;
        ensure!(error.contains(expected), "error: {error}");
    }
    Ok(())
}

/// Returns a twin of the cluster with two quorums. That needs an archive that has lost the join markers.
async fn create_second_quorum(scenario: &Scenario) -> Result<Arc<Cluster>> {
    let twin = start_twin(scenario).await;
    fill_archive_capacity(&twin);
    replace_majority(&twin).await?;
    let packs = PackStore::new(Arc::new(twin.archive.clone()), twin.get_cluster_id());
    let service = twin.get_machine(0).get_service().context("machine 0 is not running")?;
    for machine in 5..8 {
        let name = twin.get_machine(machine).name();
        packs.delete_join_marker(service.get_map()?.compute_identity(), &name).await?;
    }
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
        ensure_exit(&twin, &[0, 1], "two histories").await?;
        twin.power_off_all();
        Ok(())
    })
}

#[test]
fn lost_nodes_that_only_the_archive_lists_exit_when_they_return() -> Result<()> {
    run_without_failure_detection(async |scenario| {
        let twin = start_twin(scenario).await;
        replace_majority(&twin).await?;
        accept_loss_of(&twin, 2..8).await?;
        sleep_seconds(10).await;
        twin.partition(&[]);
        sleep_seconds(30).await;
        for machine in [0, 1] {
            let error = get_exit_error(&twin, machine).await?;
            ensure!(error.is_none(), "machine {machine} has exited: {error:?}");
        }
        ensure_exit(&twin, &[5, 6, 7], "was declared lost").await?;
        twin.power_off_all();
        Ok(())
    })
}

#[test]
fn lost_node_does_not_replace_a_stopped_node_that_has_reused_its_id() -> Result<()> {
    run_without_failure_detection(async |scenario| {
        let twin = start_twin(scenario).await;
        replace_majority(&twin).await?;
        (5..8).for_each(|machine| twin.power_off(machine));
        twin.partition(&[]);
        accept_loss_of(&twin, 2..8).await?;
        (0..3).for_each(|_| drop(twin.add_machine()));
        sleep_seconds(60).await;
        (8..11).for_each(|machine| twin.power_off(machine));
        twin.partition(&[5]);
        twin.power_on(5);
        sleep_seconds(10).await;
        twin.partition(&[]);
        sleep_seconds(3).await;
        let service = twin.get_machine(0).get_service().context("machine 0 is not running")?;
        let view = &service.get_node()?.member.cluster;
        let announcements = view.addresses.list_announcements(&view.get_map());
        ensure!(announcements.is_empty(), "announcements={announcements:?}");
        sleep_seconds(30).await;
        ensure_exit(&twin, &[5], "was declared lost").await?;
        twin.power_off_all();
        Ok(())
    })
}

#[test]
fn names_that_only_the_archive_lists_stay_lost() -> Result<()> {
    run_without_failure_detection(async |scenario| {
        let cluster = &scenario.cluster;
        replace_majority(cluster).await?;
        let map = scenario.get_service(7)?.get_map()?;
        let info = map.nodes[&map.resolve_node(&cluster.get_machine(7).name())?].info.clone();
        (5..8).for_each(|machine| cluster.destroy(machine));
        for _ in 0..2 {
            accept_loss_of(cluster, 2..8).await?;
            sleep_seconds(30).await;
        }
        let result = scenario.get_service(0)?.get_map()?.apply(Command::Register(info));
        ensure!(format!("{result:?}").contains("was declared lost"), "result: {result:?}");
        (0..3).for_each(|_| drop(cluster.add_machine()));
        Ok(())
    })
}

#[test]
fn accepted_loss_forms_no_second_quorum_if_the_claim_has_missed_the_joins() -> Result<()> {
    run_without_failure_detection(async |scenario| {
        sleep_seconds(10).await;
        fill_archive_capacity(&scenario.cluster);
        replace_majority(&scenario.cluster).await?;
        scenario.write_turn(0).await?;
        ensure_refusal(&scenario.cluster, "node-7").await
    })
}

/// Whether the machine with `index` is a member, or in the map of machine 0.
fn has_joined(scenario: &Scenario, index: usize) -> Result<bool> {
    let name = scenario.cluster.get_machine(index).name();
    Ok(scenario.get_service(0)?.get_map()?.find_node(&name).is_some()
        || scenario.get_service(index)?.get_map().is_ok())
}

#[test]
fn node_joins_only_after_a_durable_archive_has_recorded_it() -> Result<()> {
    [FULL_ARCHIVE, OUTAGE].into_iter().try_for_each(|faults| {
        run_script(async |scenario| {
            sleep_seconds(10).await;
            scenario.cluster.archive.set_faults(faults);
            scenario.cluster.add_machine();
            sleep_seconds(60).await;
            ensure!(!has_joined(scenario, 5)?, "the node has joined");
            scenario.wait_for_condition("join_blocked").await?;
            scenario.cluster.heal();
            sleep_seconds(30).await;
            ensure!(has_joined(scenario, 5)?, "the node has not joined");
            Ok(())
        })
    })
}

#[test]
fn wiped_node_rejoins_during_an_archive_outage() -> Result<()> {
    run_script(async |scenario| {
        scenario.cluster.archive.set_faults(OUTAGE);
        scenario.cluster.wipe(4);
        scenario.cluster.power_on(4);
        sleep_seconds(2).await;
        scenario.cluster.wait_until_rejoined(Duration::from_secs(30)).await
    })
}

#[test]
fn cluster_grows_during_the_outage_of_an_archive_that_is_not_durable() -> Result<()> {
    let mut options = ClusterOptions::new(0);
    options.config.archive.durable = Some(false);
    run_script_with_options(options, async |scenario| {
        scenario.cluster.archive.set_faults(OUTAGE);
        scenario.cluster.add_machine();
        scenario.cluster.destroy(4);
        let is_voter = async || {
            scenario
                .get_replica_status(5, DATA_SHARD)
                .is_some_and(|status| status.voter_ids.contains(&6))
        };
        wait_until("the new node is a voter", 60, is_voter).await
    })
}

#[test]
fn nodes_that_wait_for_a_control_quorum_delay_no_accepted_loss() -> Result<()> {
    run_script(async |scenario| {
        sleep_seconds(10).await;
        (2..5).for_each(|machine| scenario.cluster.destroy(machine));
        (0..3).for_each(|_| drop(scenario.cluster.add_machine()));
        sleep_seconds(30).await;
        accept_loss(&scenario.cluster).await
    })
}

/// Waits until the archive has a claim that the stopped machines do not know.
async fn wait_for_new_claim(cluster: &Cluster) -> Result<()> {
    sleep_seconds(10).await;
    let get_claim = || cluster.get_ownership().and_then(|ownership| ownership.published_claim);
    let previous = get_claim();
    wait_until("the claim is replaced", 400, async || get_claim() != previous).await
}

/// Leaves only the machines 0 and 1, which do not know the current claim.
async fn lose_current_claim(cluster: &Arc<Cluster>) -> Result<()> {
    sleep_seconds(10).await;
    (0..2).for_each(|machine| cluster.power_off(machine));
    wait_for_new_claim(cluster).await?;
    (2..5).for_each(|machine| cluster.destroy(machine));
    cluster.heal();
    sleep_seconds(2).await;
    Ok(())
}

/// Accepts the loss of the machines 2 to 4, and replaces them.
async fn replace_lost_machines(cluster: &Arc<Cluster>) -> Result<()> {
    accept_loss(cluster).await?;
    (0..3).for_each(|_| drop(cluster.add_machine()));
    sleep_seconds(40).await;
    Ok(())
}

#[test]
fn cluster_keeps_the_ownership_after_an_accepted_loss_of_its_claim() -> Result<()> {
    run_script(async |scenario| {
        lose_current_claim(&scenario.cluster).await?;
        replace_lost_machines(&scenario.cluster).await?;
        let claims = scenario.get_service(0)?.list_archive_claims().await?;
        ensure!(matches!(&claims[..], [claim] if claim.is_own && !claim.is_copy), "{claims:?}");
        Ok(())
    })
}

#[test]
fn cluster_keeps_the_ownership_after_an_accepted_loss_beside_a_copy() -> Result<()> {
    const COPY_CLAIM_ID: u64 = 7;
    [false, true].into_iter().try_for_each(|is_copy_known| {
        run_script(async |scenario| {
            let write_copy_claim = async || {
                let (service, claim) =
                    (scenario.get_service(0)?, Claim { is_copy: true, ..Claim::default() });
                anyhow::Ok(service.get_node()?.store.packs.write_claim(COPY_CLAIM_ID, claim).await?)
            };
            if is_copy_known {
                sleep_seconds(10).await;
                write_copy_claim().await?;
                scenario.get_service(0)?.list_archive_claims().await?;
            }
            lose_current_claim(&scenario.cluster).await?;
            write_copy_claim().await?;
            replace_lost_machines(&scenario.cluster).await?;
            let claims = scenario.get_service(0)?.list_archive_claims().await?;
            let roles = Vec::from_iter(claims.iter().map(|claim| (claim.is_own, claim.is_copy)));
            ensure!(roles == [(true, false), (false, true)], "{claims:?}");
            Ok(scenario.get_service(0)?.forget_archive_claim(&claims[1].id).await?)
        })
    })
}

#[test]
fn take_ownership_adopts_a_dropped_claim_in_a_full_archive() -> Result<()> {
    run_script(async |scenario| {
        lose_current_claim(&scenario.cluster).await?;
        fill_archive_capacity(&scenario.cluster);
        replace_lost_machines(&scenario.cluster).await?;
        let service = scenario.get_service(0)?;
        let error = service.list_archive_claims().await.err().context("the claim was adopted")?;
        service.take_archive_ownership().await?;
        ensure!(error.message.contains("take-ownership"), "error: {error}");
        let claims = service.list_archive_claims().await?;
        ensure!(matches!(&claims[..], [claim] if claim.is_own && !claim.is_copy), "{claims:?}");
        Ok(())
    })
}

#[test]
fn earlier_accepted_loss_does_not_reverse_take_ownership() -> Result<()> {
    run_script(async |scenario| {
        let cluster = &scenario.cluster;
        sleep_seconds(10).await;
        cluster.power_off_all();
        let snapshot = cluster.create_copy(CopyKind::Identical);
        (2..5).for_each(|machine| snapshot.destroy(machine));
        snapshot.heal();
        sleep_seconds(2).await;
        replace_lost_machines(&snapshot).await?;
        ensure_original_keeps_ownership(scenario, &snapshot).await
    })
}

#[test]
fn interrupted_challenge_does_not_reverse_take_ownership() -> Result<()> {
    run_script(async |scenario| {
        let cluster = &scenario.cluster;
        sleep_seconds(10).await;
        let snapshot = cluster.create_copy(CopyKind::Identical);
        wait_for_new_claim(cluster).await?;
        cluster.power_off_all();
        (2..5).for_each(|machine| snapshot.destroy(machine));
        snapshot.heal();
        sleep_seconds(2).await;
        // The challenge cannot end while the archive refuses writes.
        fill_archive_capacity(&snapshot);
        replace_lost_machines(&snapshot).await?;
        snapshot.archive.set_faults(ArchiveFaults { is_full: false, ..FULL_ARCHIVE });
        ensure_original_keeps_ownership(scenario, &snapshot).await
    })
}

#[test]
fn interrupted_challenge_does_not_reverse_take_ownership_in_a_full_archive() -> Result<()> {
    run_script(async |scenario| {
        let cluster = &scenario.cluster;
        sleep_seconds(10).await;
        let snapshot = cluster.create_copy(CopyKind::Identical);
        wait_for_new_claim(cluster).await?;
        scenario.write_turn(0).await?;
        scenario.move_group(0, tiermem_proto::Tier::Archive).await?;
        (2..5).for_each(|machine| snapshot.destroy(machine));
        snapshot.heal();
        fill_archive_capacity(cluster);
        sleep_seconds(2).await;
        replace_lost_machines(&snapshot).await?;
        snapshot.power_off_all();
        scenario.get_service(0)?.take_archive_ownership().await?;
        sleep_seconds(20).await;
        cluster.power_off_all();
        snapshot.heal();
        sleep_seconds(60).await;
        let is_copy = snapshot.get_ownership().map(|ownership| ownership.is_copy);
        snapshot.power_off_all();
        ensure!(is_copy == Some(true), "is_copy={is_copy:?}");
        Ok(())
    })
}

/// Stops `snapshot`, runs `take-ownership` on the original, and expects `snapshot` to restart as a copy.
async fn ensure_original_keeps_ownership(
    scenario: &Scenario,
    snapshot: &Arc<Cluster>,
) -> Result<()> {
    snapshot.power_off_all();
    scenario.cluster.heal();
    sleep_seconds(20).await;
    scenario.get_service(0)?.take_archive_ownership().await?;
    sleep_seconds(20).await;
    scenario.cluster.power_off_all();
    snapshot.heal();
    sleep_seconds(60).await;
    let is_copy = snapshot.get_ownership().map(|ownership| ownership.is_copy);
    snapshot.power_off_all();
    ensure!(is_copy == Some(true), "is_copy={is_copy:?}");
    Ok(())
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

/// Isolates the machines 0 and 1 with their disks from just after an accepted loss, together with
/// `outdated_machines`, which have been isolated since that time.
async fn roll_back_survivors(scenario: &Scenario, outdated_machines: &[usize]) -> Result<()> {
    let cluster = &scenario.cluster;
    (2..5).for_each(|machine| cluster.destroy(machine));
    accept_loss(cluster).await?;
    sleep_seconds(10).await;
    let images = [0, 1].map(|machine| cluster.capture_image(machine));
    (0..3).for_each(|_| drop(cluster.add_machine()));
    if outdated_machines.is_empty() {
        scenario.wait_until_healthy().await?;
    } else {
        cluster.partition(outdated_machines);
        sleep_seconds(60).await;
    }
    scenario.write_turn(0).await?;
    cluster.partition(&[&[0, 1], outdated_machines].concat());
    for (machine, image) in images.iter().enumerate() {
        cluster.restore_image(machine, image);
        cluster.get_machine(machine).reset_directory_identity();
        cluster.power_on(machine);
    }
    Ok(())
}

#[test]
fn rolled_back_survivors_do_not_use_an_accepted_loss_again() -> Result<()> {
    run_script(async |scenario| {
        roll_back_survivors(scenario, &[]).await?;
        super::ensure_unavailable(scenario, &[0, 1], 20).await
    })
}

#[test]
fn outdated_non_voter_confirms_no_accepted_loss() -> Result<()> {
    run_script(async |scenario| {
        add_drained_machine(scenario).await?;
        roll_back_survivors(scenario, &[5]).await?;
        super::ensure_unavailable(scenario, &[0, 1], 20).await
    })
}

#[test]
fn repeated_command_needs_answers_from_nodes_that_only_the_archive_lists() -> Result<()> {
    run_script(async |scenario| {
        roll_back_survivors(scenario, &[]).await?;
        sleep_seconds(5).await;
        ensure_refusal(&scenario.cluster, "node-7").await?;
        super::ensure_unavailable(scenario, &[0, 1], 20).await
    })
}

#[test]
fn repeated_command_can_name_nodes_that_only_the_archive_lists() -> Result<()> {
    run_without_failure_detection(async |scenario| {
        let cluster = &scenario.cluster;
        (2..5).for_each(|machine| cluster.destroy(machine));
        accept_loss(cluster).await?;
        sleep_seconds(10).await;
        let images = [0, 1].map(|machine| cluster.capture_image(machine));
        (0..3).for_each(|_| drop(cluster.add_machine()));
        scenario.wait_until_healthy().await?;
        (5..8).for_each(|machine| cluster.destroy(machine));
        for (machine, image) in images.iter().enumerate() {
            cluster.restore_image(machine, image);
            cluster.get_machine(machine).reset_directory_identity();
        }
        cluster.heal();
        sleep_seconds(5).await;
        accept_loss_of(cluster, 2..8).await?;
        (0..3).for_each(|_| drop(cluster.add_machine()));
        Ok(())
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

#[test]
fn restarted_survivor_with_the_longest_log_resumes_the_control_group() -> Result<()> {
    run_script(async |scenario| {
        let cluster = &scenario.cluster;
        (2..5).for_each(|machine| cluster.destroy(machine));
        accept_loss(cluster).await?;
        sleep_seconds(10).await;
        let is_leader = |machine: &usize| {
            let service = scenario.get_service(*machine);
            service.is_ok_and(|service| {
                service.get_node().is_ok_and(|node| node.replicas.is_control_leader())
            })
        };
        let leader = (0..2).find(is_leader).context("the control group has not resumed")?;
        cluster.partition(&[leader]);
        let control =
            scenario.get_service(leader)?.get_node()?.replicas.get_led_shard(ShardId::CONTROL)?;
        let command = Command::RaiseFloors(Default::default());
        let _ =
            tokio::time::timeout(Duration::from_secs(1), control.propose_control(&command)).await;
        drop(control);
        cluster.power_off(leader);
        sleep_seconds(5).await;
        cluster.heal();
        wait_until("the control group has a leader", 30, async || {
            (0..2).any(|machine| is_leader(&machine))
        })
        .await?;
        (0..3).for_each(|_| drop(cluster.add_machine()));
        Ok(())
    })
}

/// Adds machine 5 without replicas.
pub(super) async fn add_drained_machine(scenario: &Scenario) -> Result<()> {
    scenario.cluster.add_machine();
    sleep_seconds(5).await;
    scenario.get_service(0)?.drain(&scenario.cluster.get_machine(5).name()).await?;
    sleep_seconds(20).await;
    Ok(())
}

#[test]
fn outdated_control_survivor_confirms_no_accepted_loss_of_a_data_shard() -> Result<()> {
    run_with_spares(14, async |scenario, voters| {
        let (cluster, survivors) = (&scenario.cluster, [voters[0], voters[1]]);
        let outdated = (0..5).find(|machine| !voters.contains(machine)).context("no machine")?;
        ensure!(survivors.iter().all(|machine| *machine >= 5), "voters={voters:?}");
        let mut lost = Vec::from_iter((0..14).filter(|m| *m < 5 || voters[2..].contains(m)));
        lost.retain(|machine| *machine != outdated);
        lost.iter().for_each(|machine| cluster.destroy(*machine));
        declare_lost(scenario, outdated, &lost, true).await?;
        survivors.iter().for_each(|machine| cluster.power_off(*machine));
        let images = survivors.map(|machine| cluster.capture_image(machine));
        sleep_seconds(20).await;
        cluster.partition(&[outdated]);
        survivors.iter().for_each(|machine| cluster.power_on(*machine));
        sleep_seconds(90).await;
        scenario.write_turn(0).await?;
        cluster.partition(&[survivors[0], survivors[1], outdated]);
        for (machine, image) in survivors.into_iter().zip(&images) {
            cluster.restore_image(machine, image);
            cluster.get_machine(machine).reset_directory_identity();
            cluster.power_on(machine);
        }
        super::ensure_unavailable(scenario, &survivors, 20).await
    })
}
