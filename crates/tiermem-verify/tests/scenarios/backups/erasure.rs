//! Deleted data leaves the backups too.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use object_store::ObjectStoreExt;
use tiermem_proto::{BackupObjectKind, DEFAULT_TENANT, GroupKey, ShardId, Tier};
use tiermem_storage::pack::PackStore;
use tiermem_storage::scheduler::Priority;

use super::*;
use crate::fixture::{run_script_with_options, sleep_seconds, wait_until};

/// Whether an object in the archive of `cluster` has the key of `group`, also in a compressed block.
pub(super) async fn is_in_archive(
    scenario: &Scenario,
    cluster: &Cluster,
    group: usize,
) -> Result<bool> {
    let (objects, mut contents) = (Arc::new(cluster.archive.objects().fork()), Vec::new());
    for object in cluster.archive.list_objects() {
        contents.push(objects.get(&object.location).await?.bytes().await?);
    }
    let packs = PackStore::new(objects, cluster.get_cluster_id());
    for shard in cluster.list_shard_ids() {
        for (object, _) in packs.list_backup_objects(ShardId(shard)).await? {
            if object.get_backup_kind() != Some(BackupObjectKind::Payloads) {
                let extents = Vec::from_iter(
                    packs.read_directory(object).await?.iter().map(|entry| entry.extent),
                );
                for block in packs.read(object, &extents, Priority::Foreground).await? {
                    contents.push(lz4_flex::decompress_size_prepended(&block[1..])?.into());
                }
            }
        }
    }
    let (namespace, name) = scenario.workload.name_group(group);
    let key = GroupKey::new(DEFAULT_TENANT, &namespace, &name);
    Ok(contents
        .iter()
        .any(|content| content.windows(key.as_bytes().len()).any(|part| part == key.as_bytes())))
}

pub(super) async fn force_erasure(cluster: &Cluster) -> Result<()> {
    let service = cluster
        .list_machines()
        .iter()
        .find_map(|machine| machine.get_service())
        .context("no node runs")?;
    let is_erased =
        async || service.erase(1).await.is_ok_and(|response| response.pending.is_empty());
    let (result, pending) =
        (wait_until("it is erased", 180, is_erased).await, service.erase(1).await);
    result.with_context(|| format!("pending={pending:?}"))
}

/// Writes four groups that share their packs, and have further payloads that are only in a backup.
async fn write_backed_up_groups(scenario: &Scenario) -> Result<()> {
    scenario.write_turns().await?;
    sleep_seconds(30).await;
    scenario.write_turns().await?;
    sleep_seconds(4).await;
    scenario.cluster.create_backup().await
}

pub(super) fn create_erasure_options() -> ClusterOptions {
    let mut options = ClusterOptions::new(0);
    options.config.policy.upload_delay = Duration::from_secs(20);
    options
}

#[test]
fn erasure_reaches_the_backups_of_a_shard_and_its_relatives() -> Result<()> {
    const DEADLINE_SECONDS: u64 = 240;
    for (group, splits, is_forced) in
        [(0, false, true), (0, true, true), (1, true, true), (1, true, false)]
    {
        let mut options = create_erasure_options();
        if !is_forced {
            options.config.erasure.deadline = Duration::from_secs(DEADLINE_SECONDS);
        }
        run_script_with_options(options, async |scenario| {
            let cluster = &scenario.cluster;
            write_backed_up_groups(scenario).await?;
            if splits {
                split_after_group(scenario, 0).await?;
            }
            scenario.delete_group(group).await?;
            ensure!(is_in_archive(scenario, cluster, group).await?, "the archive lacks the group");
            match is_forced {
                true => force_erasure(cluster).await?,
                false => sleep_seconds(DEADLINE_SECONDS).await,
            }
            ensure!(!is_in_archive(scenario, cluster, group).await?, "the archive has the group");
            check_backup(scenario, &read_groups(scenario, cluster).await?).await
        })
        .with_context(|| format!("group={group}, splits={splits}, is_forced={is_forced}"))?;
    }
    Ok(())
}

#[test]
fn late_upload_of_a_backup_restores_no_erased_data() -> Result<()> {
    run_script_with_options(create_options(6, 0), async |scenario| {
        let cluster = &scenario.cluster;
        cluster.create_backup().await?;
        let breakpoint = scenario.breakpoints.set("Backup.before_put");
        scenario.write_turns().await?;
        let hit = breakpoint.wait_for_hit().await?;
        let leader = hit.machine;
        cluster.archive.set_latency(200_000..200_001);
        drop(hit);
        tokio::time::sleep(Duration::from_millis(50)).await;
        cluster.archive.set_latency(100..200);
        cluster.power_off(leader);
        scenario.delete_group(0).await?;
        scenario.wait_until_healthy().await?;
        force_erasure(cluster).await?;
        sleep_seconds(200).await;
        ensure!(!is_in_archive(scenario, cluster, 0).await?, "the archive has the group");
        Ok(())
    })
}

#[test]
fn restored_cluster_erases_what_its_source_has_left() -> Result<()> {
    run_script_with_options(create_erasure_options(), async |scenario| {
        let source = &scenario.cluster;
        write_backed_up_groups(scenario).await?;
        let mut expected = read_groups(scenario, source).await?;
        split_after_group(scenario, 0).await?;
        // The backup does not know the pack of this move.
        scenario.write_turn(1).await?;
        scenario.move_group(1, Tier::Archive).await?;
        sleep_seconds(15).await;
        let target = create_isolated_nodes(scenario);
        source.power_off_all();
        target.restore(api::RestoreRequest::default()).await?;
        let (writer, client) = (
            Workload::new(scenario.workload.options.clone()),
            SimulatedClient::new(target.clone()),
        );
        writer
            .commit(
                &client,
                1,
                tiermem_verify::history::Commit { deletes_group: true, ..Default::default() },
            )
            .await;
        expected[1] = Snapshot::default();
        force_erasure(&target).await?;
        ensure!(!is_in_archive(scenario, &target, 1).await?, "the archive has the group");
        target.power_off_all();
        let successor = source.create_empty_nodes(5, target.archive.clone());
        successor.restore(api::RestoreRequest::default()).await?;
        check_groups(scenario, &successor, &expected).await
    })
}

#[test]
fn restored_cluster_erases_the_writes_that_it_has_not_restored() -> Result<()> {
    for (has_later_backup, splits) in [(false, false), (true, false), (false, true)] {
        run_script_with_options(create_erasure_options(), async |scenario| {
            let source = &scenario.cluster;
            source.create_backup().await?;
            let max_time_us = if has_later_backup { source.get_unix_time_us() } else { 0 };
            scenario.write_turns().await?;
            sleep_seconds(30).await;
            if splits {
                // The parent keeps a pack alive that the restored child does not know.
                split_after_group(scenario, 0).await?;
                request_backup_of_first_shard(scenario).await?;
                sleep_seconds(5).await;
            }
            if has_later_backup {
                source.create_backup().await?;
            }
            let target = replace_cluster(scenario, source, max_time_us).await?;
            let expected = read_groups(scenario, &target).await?;
            ensure!(expected[1].version == 0, "the restored cluster has the group");
            ensure!(is_in_archive(scenario, &target, 1).await?, "the archive lacks the group");
            force_erasure(&target).await?;
            ensure!(!is_in_archive(scenario, &target, 1).await?, "the archive has the group");
            check_groups(scenario, &target, &expected).await?;
            target.power_off_all();
            Ok(())
        })
        .with_context(|| format!("has_later_backup={has_later_backup}, splits={splits}"))?;
    }
    Ok(())
}

#[test]
fn erasure_removes_the_writes_that_an_accepted_loss_has_dropped() -> Result<()> {
    for (has_earlier_backup, has_pack) in [(true, false), (false, false), (true, true)] {
        run_script_with_options(create_erasure_options(), async |scenario| {
            let cluster = &scenario.cluster;
            scenario.write_turn(0).await?;
            scenario.move_group(0, Tier::Archive).await?;
            if has_earlier_backup {
                cluster.create_backup().await?;
            }
            sleep_seconds(1).await;
            cluster.partition(&[0, 1]);
            // A survivor that still led would have the commit in its log.
            sleep_seconds(3).await;
            let writer = Workload::new(scenario.workload.options.clone());
            writer.commit(&*scenario.client, 1, scenario.build_turn()).await;
            if has_pack {
                writer.move_group(&*scenario.client, 1, Tier::Archive).await?;
            }
            request_backup_of_first_shard(scenario).await?;
            sleep_seconds(5).await;
            cluster.accept_payload_loss();
            cluster.skip_deletion_audits();
            (2..5).for_each(|machine| cluster.destroy(machine));
            let names = (2..5).map(|machine| cluster.get_machine(machine).name()).collect();
            let request =
                api::DeclareLostRequest { names, accept_data_loss: true, ..Default::default() };
            scenario.get_service(0)?.declare_lost(&request).await?;
            (0..3).for_each(|_| drop(cluster.add_machine()));
            scenario.wait_until_healthy().await?;
            ensure!(scenario.read(1).await?.version == 0, "the group was not dropped");
            ensure!(is_in_archive(scenario, cluster, 1).await?, "the archive lacks the group");
            force_erasure(cluster).await?;
            ensure!(!is_in_archive(scenario, cluster, 1).await?, "the archive has the group");
            check_current_backup(scenario).await
        })
        .with_context(|| format!("has_earlier_backup={has_earlier_backup}, has_pack={has_pack}"))?;
    }
    Ok(())
}
