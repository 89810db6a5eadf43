//! Cases in which no node can tell a copy from its original. `docs/reference/guarantees.md` states
//! them as limits of the fault model, and the tests with `should_panic` show what each limit costs.

use super::*;

#[test]
#[should_panic(expected = "the original has deleted a pack of the copy")]
fn copy_that_has_not_run_keeps_its_packs_after_the_restart_hold() {
    let result = run_script_with_options(ClusterOptions::new(0), async |scenario| {
        archive_groups(scenario, 0..2).await?;
        scenario.cluster.power_off_all();
        let _copy = scenario.cluster.create_copy(CopyKind::Files);
        let packs = scenario.list_stored_packs();
        start_cluster(&scenario.cluster).await?;
        scenario.delete_group(1).await?;
        sleep_seconds(COLLECTION_SECONDS).await;
        let has_packs = scenario.list_stored_packs().is_superset(&packs);
        ensure!(has_packs, "the original has deleted a pack of the copy");
        Ok(())
    });
    result.unwrap();
}

/// Restarts a twin of the original with one disk of a drill. Only a twin tolerates the exit of a node.
async fn restart_with_drilled_node(scenario: &Scenario) -> Result<Arc<Cluster>> {
    let copy = run_drill(scenario, CopyKind::Files, false).await?;
    let twin = scenario.cluster.create_copy(CopyKind::Identical);
    twin.set_foreign_machine(Some(0));
    twin.take_disk(0, &copy);
    twin.heal();
    sleep_seconds(20).await;
    Ok(twin)
}

#[test]
#[should_panic(expected = "the data shard has no leader")]
fn four_nodes_resume_beside_a_drilled_node() {
    let result = run_script_with_options(ClusterOptions::new(0), async |scenario| {
        let twin = restart_with_drilled_node(scenario).await?;
        let conditions = twin.collect_statuses().into_iter().skip(1).flat_map(|s| s.conditions);
        let is_reported =
            { conditions }.any(|c| c.code == "foreign_node" && c.cause.contains("node-0"));
        ensure!(is_reported, "no node reports the drilled directory");
        twin.find_leader(1).context("the data shard has no leader").map(drop)
    });
    result.unwrap();
}

#[test]
fn four_nodes_resume_once_the_drilled_directory_is_emptied() -> Result<()> {
    run_script(async |scenario| {
        let twin = restart_with_drilled_node(scenario).await?;
        twin.wipe(0);
        twin.set_foreign_machine(None);
        start_cluster(&twin).await?;
        twin.power_off_all();
        Ok(())
    })
}

/// Four nodes contradict the fifth, as after a drill, but it has the only copy of acknowledged writes.
#[test]
fn four_rolled_back_nodes_do_not_resume_without_the_fifth() -> Result<()> {
    run_script(async |scenario| {
        let cluster = &scenario.cluster;
        cluster.power_off_all();
        let twin = cluster.create_copy(CopyKind::Identical);
        start_cluster(cluster).await?;
        scenario.write_turns().await?;
        sleep_seconds(10).await;
        cluster.power_off_all();
        twin.set_foreign_machine(Some(0));
        twin.take_disk(0, &cluster.create_copy(CopyKind::Identical));
        twin.heal();
        sleep_seconds(20).await;
        let leader = twin.find_leader(1);
        twin.power_off_all();
        ensure!(leader.is_none(), "the shard has resumed without its acknowledged writes");
        start_cluster(cluster).await
    })
}
