//! The backups and packs of the writes that an accepted loss, a restore or an older copy discards.

use anyhow::{Context, Result, ensure};
use tiermem_proto::{KeyRange, PackId, Tier};
use tiermem_storage::Payload;
use tiermem_storage::pack::{PackBuilder, PackStore};
use tiermem_storage::scheduler::Priority;
use tiermem_verify::simulation::CopyKind;

use super::erasure::{create_erasure_options, force_erasure, is_in_archive};
use super::*;
use crate::fixture::{run_script_with_options, sleep_seconds, wait_until};

/// Commits to `group` and moves it to the archive, outside the history of `scenario`.
pub(super) async fn archive_unrecorded_group(scenario: &Scenario, group: usize) -> Result<()> {
    let writer = Workload::new(scenario.workload.options.clone());
    writer.commit(&*scenario.client, group, scenario.build_turn()).await;
    Ok(writer.move_group(&*scenario.client, group, Tier::Archive).await?)
}

/// Backs up group 1, and drops it by an accepted loss. With `splits`, it is in a shard that is dropped too.
/// Returns a time between the backup and the loss, and the groups at that time.
pub(super) async fn drop_backed_up_group(
    scenario: &Scenario,
    splits: bool,
) -> Result<(u64, Vec<Snapshot>)> {
    let cluster = &scenario.cluster;
    scenario.write_turn(0).await?;
    scenario.move_group(0, Tier::Archive).await?;
    cluster.create_backup().await?;
    sleep_seconds(1).await;
    cluster.partition(&[0, 1]);
    sleep_seconds(3).await;
    if splits {
        let (namespace, group) = scenario.workload.name_group(0);
        let request = api::SplitShardRequest { namespace, group, ..Default::default() };
        scenario.read(0).await?;
        wait_until("the shard is split", 30, async || {
            scenario.get_service(2).unwrap().split_shard(&request).await.is_ok()
        })
        .await?;
    }
    archive_unrecorded_group(scenario, 1).await?;
    sleep_seconds(40).await;
    let expected = read_groups(scenario, cluster).await?;
    let max_time_us = cluster.get_unix_time_us();
    check_backup_at(scenario, max_time_us, &expected).await.context("before the loss")?;

    cluster.accept_payload_loss();
    cluster.skip_deletion_audits();
    (2..5).for_each(|machine| cluster.destroy(machine));
    let names = (2..5).map(|machine| cluster.get_machine(machine).name()).collect();
    let request =
        api::DeclareLostRequest { names, accept_data_loss: true, assume_no_other_quorum: false };
    scenario.get_service(0)?.declare_lost(&request).await?;
    (0..3).for_each(|_| drop(cluster.add_machine()));
    scenario.wait_until_healthy().await?;
    Ok((max_time_us, expected))
}

#[test]
fn accepted_loss_keeps_the_dropped_backups_for_their_retention() -> Result<()> {
    const RETENTION_SECONDS: u64 = 150;
    for (splits, is_forced) in [(false, false), (true, false), (true, true)] {
        let mut options = create_options(30, RETENTION_SECONDS);
        options.config.erasure.restart_hold = Duration::ZERO;
        options.config.scrub.metadata_interval = Duration::from_secs(30);
        run_script_with_options(options, async |scenario| {
            let cluster = &scenario.cluster;
            let (max_time_us, expected) = drop_backed_up_group(scenario, splits).await?;
            sleep_seconds(RETENTION_SECONDS - 60).await;
            check_backup_at(scenario, max_time_us, &expected).await.context("after the loss")?;
            check_current_backup(scenario).await?;

            match is_forced {
                true => force_erasure(cluster).await?,
                false => sleep_seconds(RETENTION_SECONDS).await,
            }
            ensure!(!is_in_archive(scenario, cluster, 1).await?, "the archive has the group");
            check_current_backup(scenario).await
        })
        .with_context(|| format!("splits={splits}, is_forced={is_forced}"))?;
    }
    Ok(())
}

#[test]
fn restored_parent_erases_its_unrestored_writes_in_a_pack_of_its_child() -> Result<()> {
    run_script_with_options(create_erasure_options(), async |scenario| {
        let source = &scenario.cluster;
        source.create_backup().await?;
        scenario.write_turns().await?;
        sleep_seconds(30).await;
        split_after_group(scenario, 0).await?;
        sleep_seconds(10).await;
        let service = get_leader_service(source, 0)?;
        let range = service.get_map()?.shards[&ShardId(2)].range.clone();
        service.create_backup(&codec::encode(&vec![(range, u64::MAX)])).await?;
        sleep_seconds(5).await;

        let target = replace_cluster(scenario, source, 0).await?;
        let expected = read_groups(scenario, &target).await?;
        ensure!(expected[0].version == 0 && expected[1].version > 0, "expected={expected:?}");
        force_erasure(&target).await?;
        ensure!(!is_in_archive(scenario, &target, 0).await?, "the archive has the group");
        check_groups(scenario, &target, &expected).await?;
        target.power_off_all();
        Ok(())
    })
}

#[test]
fn older_copy_erases_the_later_writes_of_its_original() -> Result<()> {
    run_script_with_options(create_erasure_options(), async |scenario| {
        let original = &scenario.cluster;
        original.create_backup().await?;
        original.power_off_all();
        let copy = original.create_copy(CopyKind::Files);
        scenario.wait_until_healthy().await?;
        scenario.write_turn(1).await?;
        scenario.move_group(1, Tier::Archive).await?;
        original.create_backup().await?;
        // The final checks of the scenario run on the original, which must not need that pack.
        scenario.delete_group(1).await?;
        original.skip_deletion_audits();
        original.power_off_all();

        copy.heal();
        copy.wait_until_healthy(Duration::from_secs(60)).await?;
        sleep_seconds(30).await;
        ensure!(is_in_archive(scenario, &copy, 1).await?, "the archive lacks the group");
        get_leader_service(&copy, 0)?.take_archive_ownership().await?;
        force_erasure(&copy).await?;
        ensure!(!is_in_archive(scenario, &copy, 1).await?, "the archive has the group");
        copy.audit_copy()?;
        copy.power_off_all();
        Ok(())
    })
}

#[test]
fn restore_adopts_a_split_that_the_newest_map_lacks() -> Result<()> {
    check_restore_of_dropped_split(10)
}

#[test]
fn restore_prefers_the_backups_after_a_dropped_split() -> Result<()> {
    check_restore_of_dropped_split(3600)
}

/// Copies the newest backup of the map, under an ID that follows those of all later backups.
pub(super) async fn copy_map_backup(source: &Cluster) -> Result<(PackId, PackBuilder)> {
    let packs = PackStore::new(Arc::new(source.archive.clone()), source.get_cluster_id());
    let newest = packs.list_backup_objects(ShardId::CONTROL).await?.pop();
    let (mut object, _) = newest.context("the map has no backup")?;
    let mut builder = PackBuilder::default();
    for entry in packs.read_directory(object).await? {
        let data = packs.read(object, &[entry.extent], Priority::Foreground).await?.remove(0);
        builder
            .add(&entry.group, Payload { id: entry.id, checksum: entry.extent.checksum, data })?;
    }
    object.epoch.0 += 1 << 20;
    Ok((object, builder))
}

#[test]
fn restore_adopts_a_dropped_split_beside_one_without_later_backups() -> Result<()> {
    check_restore_of_two_dropped_splits(false)
}

#[test]
fn restore_adopts_a_dropped_split_beside_one_with_a_backup_of_its_child() -> Result<()> {
    check_restore_of_two_dropped_splits(true)
}

/// Backs up the shards with the keys in `ranges`, and no others.
pub(super) async fn back_up_ranges(service: &NodeService, ranges: Vec<KeyRange>) -> Result<()> {
    let ranges = Vec::from_iter(ranges.into_iter().map(|range| (range, u64::MAX)));
    let mut cursor = bytes::Bytes::from(codec::encode(&ranges));
    wait_until("the ranges of the cursor are backed up", 60, async || {
        let Ok(response) = service.create_backup(&cursor).await else { return false };
        cursor = response.cursor;
        response.pending_shard_count == 0
    })
    .await
}

#[test]
fn restore_adopts_a_dropped_split_if_only_its_child_has_a_later_backup() -> Result<()> {
    run_script_with_options(create_options(900, 3600), async |scenario| {
        let source = &scenario.cluster;
        scenario.write_turns().await?;
        source.create_backup().await?;
        let (map_object, builder) = copy_map_backup(source).await?;
        let (namespace, _) = scenario.workload.name_group(0);
        let service = get_leader_service(source, 0)?;
        service.split_shard(&api::SplitShardRequest { namespace, ..Default::default() }).await?;
        scenario.write_turn(0).await?;
        back_up_ranges(&service, vec![service.get_map()?.shards[&ShardId(2)].range.clone()])
            .await?;

        let clone = create_isolated_nodes(scenario);
        PackStore::new(Arc::new(clone.archive.clone()), source.get_cluster_id())
            .upload(map_object, builder)
            .await?;
        clone.restore(CLONE).await?;
        check_groups(scenario, &clone, &read_groups(scenario, source).await?).await?;
        clone.power_off_all();
        Ok(())
    })
}

fn check_restore_of_two_dropped_splits(backs_up_child: bool) -> Result<()> {
    run_script_with_options(create_options(900, 3600), async |scenario| {
        let source = &scenario.cluster;
        scenario.write_turns().await?;
        split_after_group(scenario, 1).await?;
        source.create_backup().await?;
        let (map_object, builder) = copy_map_backup(source).await?;
        let service = get_leader_service(source, 0)?;
        let first_range = service.get_map()?.shards[&ShardId(1)].range.clone();
        // Shard 2 splits first, and gets no further backup.
        let (namespace, group) = (scenario.workload.name_group(1).0, "~".into());
        let request = api::SplitShardRequest { namespace, group, ..Default::default() };
        service.split_shard(&request).await?;
        split_after_group(scenario, 0).await?;
        for group in [0, 1] {
            scenario.write_turn(group).await?;
        }
        let mut ranges = vec![first_range];
        if backs_up_child {
            ranges.push(service.get_map()?.shards[&ShardId(3)].range.clone());
        }
        back_up_ranges(&service, ranges).await?;

        let clone = create_isolated_nodes(scenario);
        PackStore::new(Arc::new(clone.archive.clone()), source.get_cluster_id())
            .upload(map_object, builder)
            .await?;
        clone.restore(CLONE).await?;
        ensure!(clone.list_shard_ids() == source.list_shard_ids(), "the clone lacks a split");
        check_groups(scenario, &clone, &read_groups(scenario, source).await?).await?;
        clone.power_off_all();
        Ok(())
    })
}

fn check_restore_of_dropped_split(retention_seconds: u64) -> Result<()> {
    run_script_with_options(create_options(30, retention_seconds), async |scenario| {
        let source = &scenario.cluster;
        scenario.write_turns().await?;
        source.create_backup().await?;
        let (map_object, builder) = copy_map_backup(source).await?;
        split_after_group(scenario, 0).await?;
        sleep_seconds(10).await;
        scenario.write_turns().await?;
        source.create_backup().await?;
        sleep_seconds(40).await;
        let expected = read_groups(scenario, source).await?;

        let clone = create_isolated_nodes(scenario);
        PackStore::new(Arc::new(clone.archive.clone()), source.get_cluster_id())
            .upload(map_object, builder)
            .await?;
        clone.restore(CLONE).await?;
        ensure!(clone.list_shard_ids() == source.list_shard_ids(), "the clone lacks the split");
        check_groups(scenario, &clone, &expected).await?;
        clone.power_off_all();
        Ok(())
    })
}
