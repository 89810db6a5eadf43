//! Copies of a whole cluster that run before, after and beside their original.

mod archive_requests;
mod identities;
mod limits;
mod mixed_nodes;
mod restarts;
mod unnoticed;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tiermem_node::NodeService;
use tiermem_proto::{ErrorKind, Tier, api};
use tiermem_verify::history::{Commit, CommitOutcome};
use tiermem_verify::simulation::{
    ArchiveFaults, Cluster, ClusterOptions, CopyKind, SimulatedClient,
};
use tiermem_verify::workload::Workload;

use crate::fixture::{
    Scenario, list_commit_paths, run_script, run_script_once, run_script_with_options,
    sleep_seconds, wait_until,
};

/// Longer than every delay of a pack deletion and of the first sweep for orphans.
const COLLECTION_SECONDS: u64 = 35;

fn verify_restored_node_stopped(result: Result<()>) -> Result<()> {
    let error = format!("{:#}", result.err().context("the restored node kept running")?);
    let expected = ["machine 0 stopped", "has run in a copy"];
    ensure!(expected.iter().all(|part| error.contains(part)), "{error}");
    Ok(())
}

async fn archive_groups(scenario: &Scenario, groups: std::ops::Range<usize>) -> Result<()> {
    for group in groups {
        scenario.write_turn(group).await?;
        scenario.move_group(group, Tier::Archive).await?;
    }
    Ok(())
}

/// The causes for which the nodes of `cluster` report it as unhealthy.
pub(crate) fn list_problems(cluster: &Cluster) -> Vec<String> {
    let mut problems = Vec::new();
    for node in cluster.collect_statuses() {
        let conditions = node.conditions.into_iter().filter(|condition| condition.is_problem);
        problems.extend(conditions.map(|condition| condition.cause));
        problems.extend(node.scrub.unwrap_or_default().problems);
    }
    problems
}

async fn start_cluster(cluster: &Arc<Cluster>) -> Result<()> {
    cluster.heal();
    cluster.wait_until_healthy(Duration::from_secs(60)).await
}

fn get_control_service(cluster: &Cluster) -> Result<Arc<NodeService>> {
    cluster.get_control_service().context("the control group has no leader")
}

/// Deletes group 0 of `copy`, and archives a new group.
async fn change_copy(scenario: &Scenario, copy: &Arc<Cluster>) -> Result<()> {
    let workload = Workload::new(scenario.workload.options.clone());
    let client = SimulatedClient::new(copy.clone());
    let deletion = Commit { deletes_group: true, ..Commit::default() };
    for (group, commit) in [(0, deletion), (9, scenario.build_turn())] {
        let outcome = workload.commit(&client, group, commit).await;
        ensure!(matches!(outcome, CommitOutcome::Applied { .. }), "outcome: {outcome:?}");
    }
    Ok(workload.move_group(&client, 9, Tier::Archive).await?)
}

/// Checks that the original keeps the packs of `copy` until an operator forgets the copy.
async fn finish_drill(scenario: &Scenario, copy: &Arc<Cluster>) -> Result<()> {
    scenario.delete_group(1).await?;
    sleep_seconds(COLLECTION_SECONDS).await;
    copy.power_off_all();
    copy.audit_copy()?;
    scenario.cluster.forget_copies(1).await?;
    scenario.wait_for_pack_collection(COLLECTION_SECONDS).await
}

fn run_copy_while_original_is_stopped(kind: CopyKind, has_original_run: bool) -> Result<()> {
    run_script(async |scenario| {
        archive_groups(scenario, 0..3).await?;
        scenario.cluster.power_off_all();
        let copy = scenario.cluster.create_copy(kind);
        if has_original_run {
            start_cluster(&scenario.cluster).await?;
            archive_groups(scenario, 3..4).await?;
            scenario.cluster.power_off_all();
        }
        start_cluster(&copy).await?;
        change_copy(scenario, &copy).await?;
        sleep_seconds(COLLECTION_SECONDS).await;
        ensure!(copy.get_ownership().is_some_and(|ownership| ownership.is_copy));
        copy.power_off_all();
        start_cluster(&scenario.cluster).await?;
        finish_drill(scenario, &copy).await
    })
    .with_context(|| format!("kind: {kind:?}"))
}

#[test]
fn copy_that_starts_before_its_original_deletes_no_pack() -> Result<()> {
    run_copy_while_original_is_stopped(CopyKind::Files, false)?;
    run_copy_while_original_is_stopped(CopyKind::Readdressed, false)
}

#[test]
fn copy_that_starts_after_its_original_deletes_no_pack() -> Result<()> {
    run_copy_while_original_is_stopped(CopyKind::Files, true)?;
    run_copy_while_original_is_stopped(CopyKind::Identical, true)
}

#[test]
fn copy_beside_its_original_disturbs_no_node_and_deletes_no_pack() -> Result<()> {
    for kind in [CopyKind::Readdressed, CopyKind::SeededWithOriginal] {
        run_script(async |scenario| {
            archive_groups(scenario, 0..3).await?;
            sleep_seconds(5).await;
            let list_terms = || {
                let statuses = scenario.cluster.collect_statuses().into_iter();
                statuses.flat_map(|node| node.replicas).map(|r| r.term).collect::<Vec<_>>()
            };
            let (terms, copy) = (list_terms(), scenario.cluster.create_copy(kind));
            copy.heal();
            for _ in 0..150 {
                tokio::time::sleep(Duration::from_millis(100)).await;
                for (cluster, prefix) in [(&scenario.cluster, "node-"), (&copy, "copy-")] {
                    for service in cluster.list_machines().iter().filter_map(|m| m.get_service()) {
                        let nodes = service.get_routing()?.nodes;
                        ensure!(nodes.iter().all(|n| n.endpoint.starts_with(prefix)), "{nodes:?}");
                    }
                }
            }
            change_copy(scenario, &copy).await?;
            finish_drill(scenario, &copy).await?;
            ensure!(list_terms() == terms, "the original has had an election");
            Ok(())
        })
        .with_context(|| format!("kind: {kind:?}"))?;
    }
    Ok(())
}

#[test]
fn identical_snapshot_beside_its_running_original_deletes_no_pack() -> Result<()> {
    run_script(async |scenario| {
        archive_groups(scenario, 0..3).await?;
        let copy = scenario.cluster.create_copy(CopyKind::Identical);
        start_cluster(&copy).await?;
        change_copy(scenario, &copy).await?;
        scenario.delete_group(1).await?;
        sleep_seconds(COLLECTION_SECONDS).await;
        copy.power_off_all();
        copy.audit_copy()?;
        get_control_service(&scenario.cluster)?.take_archive_ownership().await?;
        scenario.wait_for_pack_collection(COLLECTION_SECONDS).await
    })
}

#[test]
fn restored_cluster_deletes_packs_only_after_it_has_taken_ownership() -> Result<()> {
    run_script(async |scenario| {
        let cluster = &scenario.cluster;
        archive_groups(scenario, 0..3).await?;
        cluster.power_off_all();
        (0..5).for_each(|index| cluster.restore_image(index, &cluster.capture_image(index)));
        start_cluster(cluster).await?;
        let packs = scenario.list_stored_packs();
        scenario.delete_group(0).await?;
        // The decision outlasts a restart, at which the directories are unchanged.
        cluster.power_off_all();
        start_cluster(cluster).await?;
        sleep_seconds(COLLECTION_SECONDS).await;
        ensure!(scenario.list_stored_packs() == packs, "a pack was deleted");

        let service = get_control_service(cluster)?;
        let claims = service.list_archive_claims().await?;
        let roles: Vec<_> = claims.iter().map(|claim| (claim.is_own, claim.is_copy)).collect();
        ensure!(roles == [(true, true), (false, false)], "{claims:?}");
        let error = service.forget_archive_claim(&claims[1].id).await.unwrap_err();
        ensure!(error.message.contains("this cluster is a copy"), "{error}");
        service.take_archive_ownership().await?;
        for id in [claims[0].id.as_str(), "", "../shard-1"] {
            let error = service.forget_archive_claim(id).await.unwrap_err();
            ensure!(error.kind() == ErrorKind::InvalidArgument, "{error}");
        }
        scenario.wait_for_pack_collection(COLLECTION_SECONDS).await
    })
}

#[test]
fn restoring_two_nodes_at_a_time_needs_no_operator() -> Result<()> {
    run_script(async |scenario| {
        let cluster = &scenario.cluster;
        for (group, machines) in [[0, 1], [2, 3], [4, 0]].into_iter().enumerate() {
            let images = machines.map(|index| (index, cluster.capture_image(index)));
            archive_groups(scenario, group..group + 1).await?;
            cluster.power_off_all();
            images.iter().for_each(|(index, image)| cluster.restore_image(*index, image));
            start_cluster(cluster).await?;
            scenario.delete_group(group).await?;
        }
        scenario.wait_for_pack_collection(COLLECTION_SECONDS).await?;
        cluster.forget_copies(0).await
    })
}

#[test]
fn forgetting_a_copy_deletes_the_packs_of_shards_that_only_it_had() -> Result<()> {
    run_script(async |scenario| {
        archive_groups(scenario, 0..6).await?;
        let copy = scenario.cluster.create_copy(CopyKind::Files);
        start_cluster(&copy).await?;
        let (namespace, _) = scenario.workload.name_group(9);
        let request = api::SplitShardRequest { namespace, ..Default::default() };
        get_control_service(&copy)?.split_shard(&request).await?;
        change_copy(scenario, &copy).await?;
        ensure!(scenario.list_stored_packs().iter().any(|path| path.contains("/shard-2/")));
        finish_drill(scenario, &copy).await
    })
}

#[test]
fn restarted_cluster_frees_space_in_a_full_archive() -> Result<()> {
    run_script(async |scenario| {
        let cluster = &scenario.cluster;
        archive_groups(scenario, 0..1).await?;
        cluster.power_off_all();
        cluster.heal();
        cluster.archive.set_faults(ArchiveFaults { is_full: true, ..Default::default() });
        scenario.delete_group(0).await?;
        let is_empty = async || scenario.list_stored_packs() == BTreeSet::new();
        wait_until("the archive has no pack", COLLECTION_SECONDS, is_empty).await
    })
}

#[test]
fn idle_cluster_sends_few_requests_for_its_claim() -> Result<()> {
    run_script(async |scenario| {
        sleep_seconds(360).await;
        let statuses = scenario.cluster.collect_statuses().into_iter();
        let traffic = statuses.filter_map(|node| node.archive_traffic);
        let request_count: u64 = traffic.map(|traffic| traffic.claim_requests).sum();
        ensure!((1..=100).contains(&request_count), "request_count={request_count}");
        scenario.cluster.forget_copies(0).await
    })
}

#[test]
fn node_that_has_run_in_a_copy_stops_in_the_original() -> Result<()> {
    for kind in [CopyKind::Files, CopyKind::Readdressed] {
        for options in list_commit_paths(ClusterOptions::new(0)) {
            let result = run_script_once(options, async |scenario| {
                let cluster = &scenario.cluster;
                archive_groups(scenario, 0..3).await?;
                cluster.power_off_all();
                let copy = cluster.create_copy(kind);
                start_cluster(cluster).await?;
                start_cluster(&copy).await?;
                change_copy(scenario, &copy).await?;
                sleep_seconds(COLLECTION_SECONDS).await;
                copy.power_off_all();
                cluster.set_foreign_machine(Some(0));
                cluster.restore_image(0, &copy.capture_image(0));
                cluster.power_on(0);
                sleep_seconds(10).await;
                Ok(())
            });
            verify_restored_node_stopped(result).with_context(|| format!("{kind:?}"))?;
        }
    }
    Ok(())
}

#[test]
fn node_of_a_copy_without_metadata_does_not_join_the_original() -> Result<()> {
    run_script(async |scenario| {
        let copy = scenario.cluster.create_copy(CopyKind::Readdressed);
        scenario.cluster.power_off(4);
        copy.wipe_metadata(4);
        copy.power_on(4);
        sleep_seconds(10).await;
        let service = copy.get_machine(4).get_service().context("the node has stopped")?;
        ensure!(service.get_map().is_err(), "the node has joined through a stored address");
        copy.power_off_all();
        Ok(())
    })
}

/// Stops the original, and runs a drill on a copy, which it stops too.
async fn run_drill(
    scenario: &Scenario,
    kind: CopyKind,
    takes_ownership: bool,
) -> Result<Arc<Cluster>> {
    archive_groups(scenario, 0..3).await?;
    sleep_seconds(5).await;
    scenario.cluster.power_off_all();
    let copy = scenario.cluster.create_copy(kind);
    start_cluster(&copy).await?;
    change_copy(scenario, &copy).await?;
    if takes_ownership {
        // The leadership of the control group may be returning to its preferred node.
        let service = get_control_service(&copy)?;
        let is_owner = async || service.take_archive_ownership().await.is_ok();
        wait_until("the copy takes the ownership", 5, is_owner).await?;
    }
    sleep_seconds(3).await;
    copy.power_off_all();
    Ok(copy)
}

fn check_drilled_nodes_stop(takes_ownership: bool) -> Result<()> {
    for (kind, restored_count) in [(CopyKind::Files, 1), (CopyKind::Readdressed, 2)] {
        for options in list_commit_paths(ClusterOptions::new(0)) {
            let result = run_script_once(options, async |scenario| {
                let copy = run_drill(scenario, kind, takes_ownership).await?;
                for index in 0..restored_count {
                    scenario.cluster.restore_image(index, &copy.capture_image(index));
                }
                scenario.cluster.heal();
                sleep_seconds(10).await;
                Ok(())
            });
            let error = format!("{:#}", result.err().context("the restored nodes kept running")?);
            let has_stopped = |index| error.contains(&format!("machine {index} stopped"));
            ensure!((0..restored_count).any(has_stopped), "{kind:?}: {error}");
            ensure!(error.contains("has run in a copy"), "{kind:?}: {error}");
        }
    }
    Ok(())
}

#[test]
fn drilled_node_stops_in_an_original_that_has_not_run_since_the_copy() -> Result<()> {
    check_drilled_nodes_stop(false)
}

#[test]
fn drilled_node_stops_in_the_original_after_the_drill_took_ownership() -> Result<()> {
    check_drilled_nodes_stop(true)
}

#[test]
fn unchanged_nodes_and_older_backups_follow_three_restored_nodes() -> Result<()> {
    run_script(async |scenario| {
        let cluster = &scenario.cluster;
        archive_groups(scenario, 0..3).await?;
        sleep_seconds(5).await;
        cluster.power_off_all();
        let backup = cluster.capture_image(4);
        (0..3).for_each(|index| cluster.restore_image(index, &cluster.capture_image(index)));
        start_cluster(cluster).await?;
        archive_groups(scenario, 3..4).await?;
        ensure!(cluster.get_ownership().is_some_and(|ownership| ownership.is_copy));
        get_control_service(cluster)?.take_archive_ownership().await?;
        sleep_seconds(5).await;
        for (index, image) in [(4, backup), (0, cluster.capture_image(0))] {
            cluster.restore_image(index, &image);
            start_cluster(cluster).await?;
        }
        cluster.wipe(1);
        start_cluster(cluster).await
    })
}

#[test]
fn drilled_node_stops_in_an_original_that_counts_as_a_copy() -> Result<()> {
    for has_moved_before_drill in [true, false] {
        for options in list_commit_paths(ClusterOptions::new(0)) {
            let result = run_script_once(options, async |scenario| {
                let cluster = &scenario.cluster;
                let copy_directories = || {
                    cluster.power_off_all();
                    for index in 0..5 {
                        cluster.restore_image(index, &cluster.capture_image(index));
                    }
                };
                if has_moved_before_drill {
                    sleep_seconds(5).await;
                    copy_directories();
                    start_cluster(cluster).await?;
                }
                let copy = run_drill(scenario, CopyKind::Files, false).await?;
                if !has_moved_before_drill {
                    copy_directories();
                }
                start_cluster(cluster).await?;
                sleep_seconds(5).await;
                cluster.restore_image(0, &copy.capture_image(0));
                cluster.power_on(0);
                sleep_seconds(10).await;
                Ok(())
            });
            verify_restored_node_stopped(result)?;
        }
    }
    Ok(())
}
