//! Drills, clones and restored clusters at addresses that another cluster knows.

use super::mixed_nodes::add_sixth_node;
use super::*;

/// Restores the latest state of `source` on five nodes. Those in `reused_indexes` get the address of
/// the same machine of `source`.
async fn restore_at_addresses(
    source: &Arc<Cluster>,
    reused_indexes: std::ops::Range<usize>,
    is_clone: bool,
) -> Result<Arc<Cluster>> {
    source.create_backup().await?;
    let archive = if is_clone { source.archive.clone() } else { source.archive.fork(1) };
    if !is_clone {
        source.power_off_all();
    }
    let target = source.create_empty_nodes(5, archive);
    reused_indexes.for_each(|index| target.set_address(index, &format!("node-{index}")));
    target.heal();
    target.restore(api::RestoreRequest { is_clone, ..Default::default() }).await?;
    Ok(target)
}

fn get_map(cluster: &Cluster, index: usize) -> Result<tiermem_control::ClusterMap> {
    Ok(cluster.get_machine(index).get_service().context("the node has stopped")?.get_map()?)
}

/// Replaces the machine 0, which all nodes keep as their first seed.
async fn retire_first_seed(scenario: &Scenario) -> Result<()> {
    add_sixth_node(scenario).await?;
    scenario.cluster.destroy(0);
    let request = api::DeclareLostRequest { names: vec!["node-0".into()], ..Default::default() };
    scenario.get_service(1)?.declare_lost(&request).await?;
    sleep_seconds(10).await;
    scenario.wait_until_healthy().await
}

async fn start_clone_at_retired_seed(scenario: &Scenario) -> Result<Arc<Cluster>> {
    retire_first_seed(scenario).await?;
    let clone = restore_at_addresses(&scenario.cluster, 0..1, true).await?;
    scenario.cluster.add_routes_to(&clone);
    Ok(clone)
}

#[test]
fn node_without_a_control_leader_does_not_follow_a_clone_at_its_seed() -> Result<()> {
    run_script(async |scenario| {
        let clone = start_clone_at_retired_seed(scenario).await?;
        clone.power_off(4);
        scenario.cluster.partition(&[4]);
        sleep_seconds(15).await;
        ensure!(!get_map(&scenario.cluster, 4)?.is_clone(), "the node has the map of the clone");
        let nodes = get_map(&clone, 0)?.nodes;
        ensure!(nodes.values().all(|node| node.info.peer_address != "node-4"), "{nodes:?}");
        clone.power_off_all();
        Ok(())
    })
}

#[test]
fn node_that_a_drill_lacks_does_not_follow_it_through_one_seed() -> Result<()> {
    run_script(async |scenario| {
        let cluster = &scenario.cluster;
        retire_first_seed(scenario).await?;
        cluster.add_machine();
        sleep_seconds(10).await;
        cluster.power_off(6);
        sleep_seconds(20).await;
        cluster.power_off_all();
        let copy = cluster.create_copy(CopyKind::Readdressed);
        copy.set_address(1, "node-0");
        cluster.add_routes_to(&copy);
        copy.add_routes_to(&copy);
        (1..6).for_each(|index| copy.power_on(index));
        cluster.power_on(6);
        sleep_seconds(20).await;
        ensure!(copy.get_ownership().is_some_and(|ownership| ownership.is_copy));
        let ownership = get_map(cluster, 6)?.extension.ownership.clone();
        ensure!(ownership.is_some_and(|own| !own.is_copy), "the node has the map of the drill");
        copy.power_off_all();
        Ok(())
    })
}

#[test]
fn wiped_node_does_not_join_a_clone_at_one_of_its_seeds() -> Result<()> {
    run_script(async |scenario| {
        let clone = start_clone_at_retired_seed(scenario).await?;
        scenario.cluster.power_off_all();
        scenario.cluster.wipe(5);
        scenario.cluster.power_on(5);
        sleep_seconds(10).await;
        ensure!(get_map(&scenario.cluster, 5).is_err(), "the node has joined the clone");
        start_cluster(&scenario.cluster).await?;
        clone.power_off_all();
        Ok(())
    })
}

#[test]
fn restored_cluster_refuses_a_directory_of_its_source() -> Result<()> {
    run_script(async |scenario| {
        scenario.write_turn(0).await?;
        let restored = restore_at_addresses(&scenario.cluster, 0..5, false).await?;
        restored.set_foreign_machine(Some(4));
        restored.take_disk(4, &scenario.cluster);
        restored.power_on(4);
        sleep_seconds(15).await;
        ensure!(get_map(&restored, 4)?.get_restore_id().is_none(), "the node has the new map");
        let status = restored.collect_statuses().remove(4);
        ensure!(status.replicas.iter().all(|r| !r.active && r.leader_id == 0), "{status:?}");
        ensure!(status.conditions.iter().any(|c| c.code == "foreign_node"), "{status:?}");
        restored.wipe(4);
        restored.set_foreign_machine(None);
        start_cluster(&restored).await?;
        restored.power_off_all();
        restored.audit_copy()
    })
}

#[test]
fn wiped_node_does_not_join_a_drill_that_calls_it() -> Result<()> {
    // With four nodes, the drill has no quorum, and never recognizes itself as a copy.
    for drill_node_count in [5, 4] {
        run_script(async |scenario| {
            let cluster = &scenario.cluster;
            add_sixth_node(scenario).await?;
            cluster.wipe(5);
            sleep_seconds(20).await;
            cluster.power_off_all();
            let copy = cluster.create_copy(CopyKind::Readdressed);
            cluster.add_routes_to(&copy);
            (5 - drill_node_count..5).for_each(|index| copy.power_on(index));
            cluster.power_on(5);
            sleep_seconds(20).await;
            ensure!(get_map(cluster, 5).is_err(), "the node has joined the drill");
            copy.power_off_all();
            Ok(())
        })
        .with_context(|| format!("drill_node_count={drill_node_count}"))?;
    }
    Ok(())
}

#[test]
fn copy_with_an_empty_directory_starts_beside_its_original() -> Result<()> {
    run_script(async |scenario| {
        sleep_seconds(10).await;
        let copy = scenario.cluster.create_copy(CopyKind::Readdressed);
        copy.wipe(4);
        start_cluster(&copy).await?;
        copy.power_off_all();
        copy.audit_copy()
    })
}

#[test]
fn seed_that_the_original_lacks_stops_no_wiped_node_of_a_copy() -> Result<()> {
    run_script(async |scenario| {
        add_sixth_node(scenario).await?;
        sleep_seconds(10).await;
        let copy = scenario.cluster.create_copy(CopyKind::Readdressed);
        copy.wipe(5);
        (0..5).for_each(|index| copy.power_on(index));
        sleep_seconds(10).await;
        copy.add_machine();
        sleep_seconds(10).await;
        copy.partition(&[5, 6]);
        copy.power_on(5);
        sleep_seconds(20).await;
        copy.audit_copy()?;
        copy.heal();
        wait_until("the node has joined", 10, async || get_map(&copy, 5).is_ok()).await?;
        copy.power_off_all();
        Ok(())
    })
}

#[test]
fn drill_has_another_source_id_than_its_restarted_original() -> Result<()> {
    run_script(async |scenario| {
        let fetch_source_id = async |cluster: &Cluster| {
            let leader = cluster.get_machine(cluster.find_leader(1).context("no leader")?);
            let request = api::ListGroupsRequest { namespace: "n".into(), ..Default::default() };
            let service = leader.get_service().context("the leader has stopped")?;
            anyhow::Ok(
                service.list_groups(tiermem_proto::DEFAULT_TENANT, &request).await?.source_id,
            )
        };
        let source_id = fetch_source_id(&scenario.cluster).await?;
        archive_groups(scenario, 0..1).await?;
        scenario.cluster.power_off_all();
        let copy = scenario.cluster.create_copy(CopyKind::Readdressed);
        start_cluster(&copy).await?;
        ensure!(fetch_source_id(&copy).await? != source_id, "the drill has {source_id}");
        copy.power_off_all();
        start_cluster(&scenario.cluster).await?;
        ensure!(fetch_source_id(&scenario.cluster).await? == source_id);
        Ok(())
    })
}
