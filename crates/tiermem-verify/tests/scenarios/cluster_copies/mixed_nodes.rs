//! Directories and messages of a copy that reach its original, and moves that resemble them.

use super::restarts::run_with_overlapping_shard;
use super::*;

/// Runs `script`, which returns a stopped copy, and then starts the original with the disk that the
/// first machine had in that copy. That node must exit.
fn check_leftover_node_exits(
    seed: u64,
    script: impl AsyncFn(&Scenario) -> Result<Arc<Cluster>>,
) -> Result<()> {
    for options in list_commit_paths(ClusterOptions::new(seed)) {
        let result = run_script_once(options, async |scenario| {
            let copy = script(scenario).await?;
            scenario.cluster.set_foreign_machine(Some(0));
            scenario.cluster.take_disk(0, &copy);
            scenario.cluster.heal();
            sleep_seconds(15).await;
            Ok(())
        });
        let error = format!("{:#}", result.err().context("the leftover node kept running")?);
        let expected = ["machine 0 stopped", "has run in a copy"];
        ensure!(expected.iter().all(|part| error.contains(part)), "{error}");
    }
    Ok(())
}

pub(super) async fn restart_cluster(cluster: &Arc<Cluster>) -> Result<()> {
    cluster.power_off_all();
    start_cluster(cluster).await?;
    sleep_seconds(5).await;
    Ok(())
}

/// Stops all machines, and copies the directories of the first five to new disks.
fn move_directories(cluster: &Cluster) {
    cluster.power_off_all();
    (0..5).for_each(|index| cluster.restore_image(index, &cluster.capture_image(index)));
}

pub(super) async fn add_sixth_node(scenario: &Scenario) -> Result<()> {
    scenario.cluster.add_machine();
    sleep_seconds(10).await;
    scenario.wait_until_healthy().await
}

#[test]
fn leftover_node_of_an_identical_snapshot_exits() -> Result<()> {
    for restart_count in 0..3 {
        check_leftover_node_exits(0, async |scenario| {
            let copy = run_drill(scenario, CopyKind::Identical, false).await?;
            for _ in 0..restart_count {
                restart_cluster(&scenario.cluster).await?;
            }
            Ok(copy)
        })
        .with_context(|| format!("restart_count={restart_count}"))?;
    }
    Ok(())
}

#[test]
fn leftover_node_does_not_spread_to_a_node_outside_the_control_group() -> Result<()> {
    run_script(async |scenario| {
        let cluster = &scenario.cluster;
        add_sixth_node(scenario).await?;
        let copy = run_drill(scenario, CopyKind::Files, false).await?;
        cluster.set_foreign_machine(Some(0));
        cluster.take_disk(0, &copy);
        [0, 5].into_iter().for_each(|index| cluster.power_on(index));
        sleep_seconds(10).await;
        let ownership = scenario.get_service(5)?.get_map()?.extension.ownership.clone();
        ensure!(ownership.is_some_and(|own| !own.is_copy), "the node has the map of the drill");
        cluster.wipe(0);
        cluster.set_foreign_machine(None);
        Ok(())
    })
}

async fn kill_copy_after_first_write(scenario: &Scenario, kind: CopyKind) -> Result<Arc<Cluster>> {
    archive_groups(scenario, 0..3).await?;
    sleep_seconds(5).await;
    scenario.cluster.power_off_all();
    let copy = scenario.cluster.create_copy(kind);
    copy.heal();
    let workload = Workload::new(scenario.workload.options.clone());
    let deletion = Commit { deletes_group: true, ..Commit::default() };
    let outcome = workload.commit(&SimulatedClient::new(copy.clone()), 0, deletion).await;
    ensure!(matches!(outcome, CommitOutcome::Applied { .. }), "outcome: {outcome:?}");
    copy.power_off_all();
    Ok(copy)
}

#[test]
fn copy_accepts_no_write_before_its_disks_identify_it() -> Result<()> {
    check_leftover_node_exits(0, async |scenario| {
        kill_copy_after_first_write(scenario, CopyKind::Files).await
    })
}

#[test]
fn drill_on_a_newer_backup_stops_no_node_of_a_restored_cluster() -> Result<()> {
    run_script(async |scenario| {
        let cluster = &scenario.cluster;
        archive_groups(scenario, 0..3).await?;
        sleep_seconds(5).await;
        cluster.power_off_all();
        // The auditor of a cluster forbids its rollback, so the later run uses other machines.
        let later_run = cluster.create_copy(CopyKind::Identical);
        restart_cluster(&later_run).await?;
        later_run.power_off_all();
        let copy = cluster.create_copy(CopyKind::Readdressed);
        (0..5).for_each(|index| copy.take_disk(index, &later_run));
        move_directories(cluster);
        restart_cluster(cluster).await?;
        restart_cluster(cluster).await?;
        ensure!(cluster.get_ownership().is_some_and(|ownership| ownership.is_copy));

        start_cluster(&copy).await?;
        change_copy(scenario, &copy).await?;
        sleep_seconds(15).await;
        copy.power_off_all();
        copy.audit_copy()
    })
}

#[test]
fn node_that_was_down_during_two_moves_stops_no_other_node() -> Result<()> {
    run_script(async |scenario| {
        let cluster = &scenario.cluster;
        add_sixth_node(scenario).await?;
        archive_groups(scenario, 0..3).await?;
        cluster.power_off(5);
        sleep_seconds(20).await;
        move_directories(cluster);
        (0..5).for_each(|index| cluster.power_on(index));
        sleep_seconds(15).await;
        get_control_service(cluster)?.take_archive_ownership().await?;
        scenario.write_turn(3).await?;
        move_directories(cluster);
        start_cluster(cluster).await?;
        let has_returned = async || {
            let map = scenario.get_service(0).and_then(|service| Ok(service.get_map()?));
            map.is_ok_and(|map| map.list_up_nodes().count() == 6)
        };
        wait_until("the sixth node is up", 30, has_returned).await
    })
}

#[test]
fn leftover_node_of_an_identical_snapshot_that_was_killed_early_exits() -> Result<()> {
    for seed in 0..8 {
        check_leftover_node_exits(seed, async |scenario| {
            kill_copy_after_first_write(scenario, CopyKind::Identical).await
        })
        .with_context(|| format!("seed={seed}"))?;
    }
    Ok(())
}

/// Without a confirmed start, nothing would show the original that such a node has run elsewhere.
#[test]
fn identical_snapshot_without_a_control_quorum_changes_no_shard() -> Result<()> {
    run_with_overlapping_shard(async |scenario, control, (shard_id, members)| {
        let (control_members, other_members): (Vec<usize>, Vec<usize>) =
            members.iter().partition(|index| control.contains(index));
        for (running, lost) in [(members, &[][..]), (&other_members[..], &control_members[..])] {
            let copy = scenario.cluster.create_copy(CopyKind::Identical);
            running.iter().for_each(|index| copy.power_on(*index));
            let list_positions = || {
                let replicas = copy.collect_statuses().into_iter().flat_map(|node| node.replicas);
                let replicas = replicas.filter(|replica| replica.shard_id > 0);
                Vec::from_iter(replicas.map(|replica| (replica.term, replica.applied_index)))
            };
            sleep_seconds(1).await;
            let initial_positions = list_positions();
            if !lost.is_empty() {
                let request = api::DeclareLostRequest {
                    names: lost.iter().map(|index| copy.get_machine(*index).name()).collect(),
                    accept_data_loss: lost.len() > 2,
                    assume_no_other_quorum: true,
                };
                let service = copy.get_machine(running[0]).get_service();
                service.context("the node is stopped")?.declare_lost(&request).await?;
            }
            sleep_seconds(60).await;
            let (leader, positions) = (copy.find_leader(shard_id), list_positions());
            copy.power_off_all();
            ensure!(leader.is_none(), "the shard has a leader with the machines {running:?}");
            ensure!(positions == initial_positions, "a shard has changed: {positions:?}");
        }
        Ok(())
    })
}

#[test]
fn identical_disk_at_a_new_address_is_admitted_only_with_moved_from() -> Result<()> {
    run_script(async |scenario| {
        let cluster = &scenario.cluster;
        let is_admitted = async || {
            let routing = scenario.get_service(0).and_then(|service| Ok(service.get_routing()?));
            routing.is_ok_and(|routing| routing.nodes.iter().any(|node| node.endpoint == "new-4"))
        };
        sleep_seconds(5).await;
        cluster.set_address(4, "new-4");
        cluster.power_on(4);
        sleep_seconds(15).await;
        ensure!(!is_admitted().await, "the node was admitted without moved_from");
        cluster.set_address(4, "node-4");
        cluster.move_machine(4, "new-4");
        cluster.power_on(4);
        wait_until("the node is admitted", 10, is_admitted).await
    })
}
