//! A local copy is dropped only after the right archive has returned the same bytes.

use anyhow::{Context, Result, ensure};
use futures::TryStreamExt;
use object_store::{ObjectStore, ObjectStoreExt};
use tiermem_proto::Tier;
use tiermem_verify::simulation::{ArchiveFaults, ObjectFaults};

use crate::fixture::{Scenario, run_script, run_script_with_options, sleep_seconds, wait_until};
use crate::placement::create_options;

/// Makes the archive have exactly the objects of `volume`.
async fn replace_volume(scenario: &Scenario, volume: &dyn ObjectStore) -> Result<()> {
    let objects = scenario.cluster.archive.objects();
    for object in objects.list(None).try_collect::<Vec<_>>().await? {
        objects.delete(&object.location).await?;
    }
    for object in volume.list(None).try_collect::<Vec<_>>().await? {
        let data = volume.get(&object.location).await?.bytes().await?;
        objects.put(&object.location, data.into()).await?;
    }
    Ok(())
}

/// Requests a move of `group` to the archive, which must leave its three local copies.
async fn check_refused_move(scenario: &Scenario, group: usize) -> Result<()> {
    scenario.spawn_move(group, Tier::Archive);
    sleep_seconds(20).await;
    let holders = scenario.list_holders(group);
    ensure!(holders.len() >= 3, "holders={holders:?}");
    scenario.wait_for_condition("archive_write_failing").await.map(drop)
}

async fn write_warm_group(scenario: &Scenario, group: usize) -> Result<usize> {
    scenario.write_turn(group).await?;
    wait_until("the group is warm", 30, async || scenario.list_holders(group).len() == 1).await?;
    scenario.list_holders(group).pop_first().context("no holder")
}

#[test]
fn archive_without_its_volume_takes_no_pack() -> Result<()> {
    run_script(async |scenario| {
        scenario.write_turns().await?;
        sleep_seconds(5).await;
        let volume = scenario.cluster.archive.objects().fork();
        replace_volume(scenario, &object_store::memory::InMemory::new()).await?;
        check_refused_move(scenario, 1).await?;
        let objects: Vec<_> = scenario.cluster.archive.objects().list(None).try_collect().await?;
        ensure!(objects.is_empty(), "objects={objects:?}");
        replace_volume(scenario, &volume).await?;
        scenario.move_group(1, Tier::Archive).await
    })
}

#[test]
fn outdated_copy_of_the_archive_takes_no_pack_until_it_is_adopted() -> Result<()> {
    run_script(async |scenario| {
        sleep_seconds(10).await;
        let outdated_volume = scenario.cluster.archive.objects().fork();
        // The claim is replaced after 300 s.
        sleep_seconds(360).await;
        scenario.write_turns().await?;
        replace_volume(scenario, &outdated_volume).await?;
        check_refused_move(scenario, 0).await?;
        scenario.get_service(0)?.take_archive_ownership().await?;
        scenario.move_group(1, Tier::Archive).await
    })
}

#[test]
fn operator_can_adopt_an_empty_archive() -> Result<()> {
    run_script(async |scenario| {
        scenario.write_turns().await?;
        sleep_seconds(5).await;
        replace_volume(scenario, &object_store::memory::InMemory::new()).await?;
        check_refused_move(scenario, 0).await?;
        scenario.get_service(0)?.take_archive_ownership().await?;
        scenario.move_group(1, Tier::Archive).await
    })
}

#[test]
fn pack_that_is_damaged_in_transit_replaces_no_local_copy() -> Result<()> {
    run_script(async |scenario| {
        scenario.write_turns().await?;
        let archive = &scenario.cluster.archive;
        archive.set_object_faults(ObjectFaults { damages_uploads: true, ..Default::default() });
        check_refused_move(scenario, 0).await?;
        archive.set_object_faults(ObjectFaults::default());
        scenario.move_group(0, Tier::Archive).await?;
        scenario.wait_for_pack_collection(120).await
    })
}

#[test]
fn repair_keeps_the_warm_copy_of_a_failed_node_while_the_archive_is_down() -> Result<()> {
    run_script_with_options(create_options(3600), async |scenario| {
        let holder = write_warm_group(scenario, 0).await?;
        scenario
            .cluster
            .archive
            .set_faults(ArchiveFaults { error_rate: 1.0, ..Default::default() });
        scenario.cluster.power_off(holder);
        sleep_seconds(scenario.cluster.options.config.cluster.failure_timeout.as_secs() + 60).await;
        let holders = scenario.list_holders(0);
        ensure!(holders == [holder].into(), "holders={holders:?}, expected {holder}");

        scenario.cluster.archive.set_faults(ArchiveFaults::default());
        let is_replaced =
            async || scenario.list_holders(0).first().is_some_and(|new| *new != holder);
        wait_until("the warm copy is replaced", 120, is_replaced).await
    })
}

#[test]
fn scrub_replaces_a_pack_whose_reads_keep_failing() -> Result<()> {
    let mut options = create_options(3600);
    options.config.scrub.pack_interval = std::time::Duration::from_secs(10);
    run_script_with_options(options, async |scenario| {
        write_warm_group(scenario, 0).await?;
        let path = scenario.list_referenced_packs().pop_first().context("no pack")?;
        let faults = ObjectFaults { unreadable_path: Some(path.clone()), ..Default::default() };
        scenario.cluster.archive.set_object_faults(faults);
        let is_replaced = async || !scenario.list_referenced_packs().contains(&path);
        wait_until("the pack is replaced", 180, is_replaced).await
    })
}

#[test]
fn status_names_a_group_without_a_usable_copy_until_its_holder_returns() -> Result<()> {
    let mut options = create_options(3600);
    options.config.scrub.pack_interval = std::time::Duration::from_secs(10);
    run_script_with_options(options, async |scenario| {
        let holder = write_warm_group(scenario, 0).await?;
        let unreadable_path = scenario.list_referenced_packs().pop_first();
        scenario
            .cluster
            .archive
            .set_object_faults(ObjectFaults { unreadable_path, ..Default::default() });
        scenario.cluster.power_off(holder);
        let is_reported = async || {
            let scrubs = scenario.cluster.collect_statuses().into_iter().filter_map(|s| s.scrub);
            scrubs
                .flat_map(|scrub| scrub.problems)
                .any(|p| p.contains(&scenario.workload.name_group(0).1))
        };
        wait_until("the group is reported", 180, is_reported).await?;
        scenario.wait_until_healthy().await?;
        wait_until("the report has ended", 60, async || !is_reported().await).await
    })
}
