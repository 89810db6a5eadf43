//! A confirmed backup has every byte, whatever the archive or the disks have lost before.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use object_store::ObjectStoreExt;
use tiermem_proto::{BackupObjectKind, Tier};
use tiermem_storage::pack::{PackStore, format_pack_path};
use tiermem_verify::simulation::ObjectFaults;

use super::*;
use crate::fixture::{run_script_once, run_script_with_options, sleep_seconds, wait_until};

/// Damages all three copies of the only payload of `group`.
async fn damage_local_copies(scenario: &Scenario, group: usize) -> Result<()> {
    let has_copies = async || scenario.list_locations(group).len() == 3;
    wait_until("the payload is in segments", 30, has_copies).await?;
    scenario.cluster.accept_payload_loss();
    for location in scenario.list_locations(group) {
        let holder = location.holder().and_then(|node| scenario.cluster.find_machine(node));
        scenario.cluster.flip_bit(holder.context("the copy has no holder")?.index, location);
    }
    Ok(())
}

async fn expect_incomplete_backup(scenario: &Scenario) -> Result<()> {
    let result = scenario.cluster.create_backup().await;
    ensure!(format!("{result:?}").contains("is incomplete"), "result={result:?}");
    scenario.wait_for_condition("backup_incomplete").await.map(drop)
}

/// Polls a restore until it is complete, without a wait for health. Returns the shards that it has rolled back.
async fn finish_restore(target: &Cluster, mut request: api::RestoreRequest) -> Result<Vec<u32>> {
    let mut rolled_back_ids = Vec::new();
    let is_complete = async || {
        let Ok(response) = target.poll_restore(&request).await else { return false };
        rolled_back_ids.extend(response.rolled_back_shard_ids);
        request.restore_id = response.restore_id;
        response.is_complete
    };
    wait_until("the restore is complete", 60, is_complete).await?;
    Ok(rolled_back_ids)
}

/// Polls a restore through the first node until it has a second plan. Returns the first response with that plan,
/// and leaves the ID of the first plan in `request`.
async fn wait_for_second_plan(
    target: &Cluster,
    request: &mut api::RestoreRequest,
) -> Result<api::RestoreResponse> {
    let mut responses: Vec<api::RestoreResponse> = Vec::new();
    let has_second_plan = async || {
        responses.extend(target.poll_restore(request).await);
        let [first, .., last] = &responses[..] else {
            request.restore_id = responses.first().map_or(0, |response| response.restore_id);
            return false;
        };
        first.restore_id != last.restore_id
    };
    wait_until("the restore has a second plan", 60, has_second_plan).await?;
    responses.pop().context("no response")
}

fn create_skip_request() -> api::RestoreRequest {
    let incomplete_backups = api::IncompleteBackupPolicy::Skip.into();
    api::RestoreRequest { accept_data_loss: true, incomplete_backups, ..CLONE }
}

/// Starts empty nodes on a copy of the archive that lacks a pack of the newest backup, but none of the one before.
async fn create_nodes_without_newest_pack(scenario: &Scenario) -> Result<Arc<Cluster>> {
    scenario.cluster.create_backup().await?;
    scenario.write_turn(WRITTEN_GROUP_COUNT).await?;
    scenario.move_group(WRITTEN_GROUP_COUNT, Tier::Archive).await?;
    scenario.write_turns().await?;
    scenario.cluster.create_backup().await?;
    let (target, packs) = (create_isolated_nodes(scenario), scenario.list_referenced_packs());
    target.accept_payload_loss();
    target.skip_deletion_audits();
    delete_objects(&target, |path| packs.contains(path)).await?;
    Ok(target)
}

async fn copy_packs(source: &Cluster, target: &Cluster, packs: &BTreeSet<String>) -> Result<()> {
    for path in packs.iter().map(|path| path.as_str().into()) {
        let content = source.archive.objects().get(&path).await?.bytes().await?;
        target.archive.objects().put(&path, content.into()).await?;
    }
    Ok(())
}

async fn delete_objects(cluster: &Cluster, is_selected: impl Fn(&str) -> bool) -> Result<()> {
    for object in cluster.archive.list_objects() {
        if is_selected(object.location.as_ref()) {
            cluster.archive.objects().delete(&object.location).await?;
        }
    }
    Ok(())
}

#[test]
fn payload_without_a_readable_copy_is_reported_and_stops_no_backup() -> Result<()> {
    run_script_with_options(create_options(900, 0), async |scenario| {
        let (cluster, lost_group) = (&scenario.cluster, WRITTEN_GROUP_COUNT);
        scenario.commit(lost_group, scenario.build_puts(&[(0, 500)])).await?;
        scenario.write_turns().await?;
        damage_local_copies(scenario, lost_group).await?;
        expect_incomplete_backup(scenario).await?;
        let target = create_isolated_nodes(scenario);
        target.accept_payload_loss();
        target.excuse_absent_packs();
        expect_refusal(&target, CLONE, "lacks payloads").await?;
        finish_restore(&target, api::RestoreRequest { accept_data_loss: true, ..CLONE }).await?;
        check_groups(scenario, &target, &read_groups(scenario, cluster).await?).await?;
        let reader = Workload::new(scenario.workload.options.clone());
        let result =
            reader.read(&SimulatedClient::new(target.clone()), lost_group, None, false).await;
        ensure!(result.is_err(), "result={result:?}");
        target.power_off_all();
        scenario.delete_group(lost_group).await?;
        cluster.create_backup().await?;
        scenario.wait_for_no_conditions().await
    })
}

/// DISK-19
#[test]
fn bad_sectors_in_all_copies_of_a_payload_stop_no_backup() -> Result<()> {
    run_script_once(create_options(900, 0).without_inline_commits(), async |scenario| {
        let (cluster, lost_group) = (&scenario.cluster, WRITTEN_GROUP_COUNT);
        scenario.commit(lost_group, scenario.build_puts(&[(0, 20_000)])).await?;
        for location in scenario.list_locations(lost_group) {
            scenario.add_bad_sector(location)?;
        }
        scenario.write_turns().await?;
        expect_incomplete_backup(scenario).await?;
        let target = create_isolated_nodes(scenario);
        target.accept_payload_loss();
        target.excuse_absent_packs();
        finish_restore(&target, api::RestoreRequest { accept_data_loss: true, ..CLONE }).await?;
        check_groups(scenario, &target, &read_groups(scenario, cluster).await?).await?;
        target.power_off_all();
        scenario.delete_group(lost_group).await
    })
}

/// DISK-19
#[test]
fn backup_has_all_payloads_after_the_end_of_read_errors() -> Result<()> {
    run_script_once(create_options(900, 0).without_inline_commits(), async |scenario| {
        scenario.write_turns().await?;
        scenario.cluster.fail_segment_reads(Duration::from_secs(60));
        expect_incomplete_backup(scenario).await?;
        sleep_seconds(90).await;
        scenario.cluster.create_backup().await?;
        check_current_backup(scenario).await
    })
}

#[test]
fn lost_payload_is_copied_from_an_earlier_backup() -> Result<()> {
    for is_inline in [true, false] {
        let options = create_options(900, 0);
        let options = if is_inline { options } else { options.without_inline_commits() };
        run_script_once(options, async |scenario| {
            let cluster = &scenario.cluster;
            cluster.create_backup().await?;
            scenario.commit(0, scenario.build_puts(&[(0, 500)])).await?;
            cluster.create_backup().await?;
            let expected = read_groups(scenario, cluster).await?;
            damage_local_copies(scenario, 0).await?;
            // The restart empties DRAM, and a missing manifest keeps a backup from sharing packs.
            cluster.power_off_all();
            if !is_inline {
                let (manifest, _) = list_backup_objects(cluster).remove(0);
                delete_objects(cluster, |path| path == manifest).await?;
            }
            cluster.heal();
            scenario.write_turn(WRITTEN_GROUP_COUNT).await?;
            cluster.create_backup().await?;
            check_backup(scenario, &expected).await?;
            scenario.delete_group(0).await
        })
        .with_context(|| format!("is_inline={is_inline}"))?;
    }
    Ok(())
}

#[test]
fn backup_replaces_each_lost_object_of_its_chain() -> Result<()> {
    run_script_with_options(create_options(900, 0), async |scenario| {
        let cluster = &scenario.cluster;
        for index in 0..4 {
            for _ in 0..2 {
                scenario.write_turns().await?;
                cluster.create_backup().await?;
            }
            sleep_seconds(20).await;
            let (lost_path, _) = list_backup_objects(cluster).remove(index);
            delete_objects(cluster, |path| path == lost_path || path.contains("/shard-0/")).await?;
            cluster.create_backup().await?;
            check_current_backup(scenario).await.context(lost_path)?;
        }
        Ok(())
    })
}

#[test]
fn idle_cluster_replaces_the_backups_of_an_emptied_archive() -> Result<()> {
    run_script_with_options(create_options(900, 0), async |scenario| {
        scenario.write_turns().await?;
        scenario.cluster.create_backup().await?;
        sleep_seconds(30).await;
        delete_objects(&scenario.cluster, |_| true).await?;
        let service = scenario.get_service(0)?;
        let packs = &service.get_node()?.store.packs;
        for id in packs.list_claims().await? {
            packs.delete_claim(id).await?;
        }
        // Only an operator can tell it from an archive whose volume is not mounted.
        scenario.wait_for_condition("archive_read_failing").await?;
        service.take_archive_ownership().await?;
        sleep_seconds(30).await;
        check_current_backup(scenario).await
    })
}

#[test]
fn backup_with_a_lost_pack_is_not_confirmed() -> Result<()> {
    run_script_with_options(create_options(900, 0), async |scenario| {
        scenario.write_turns().await?;
        scenario.move_group(0, Tier::Archive).await?;
        scenario.cluster.create_backup().await?;
        scenario.cluster.accept_payload_loss();
        scenario.cluster.skip_deletion_audits();
        let packs = scenario.list_referenced_packs();
        delete_objects(&scenario.cluster, |path| packs.contains(path)).await?;
        expect_incomplete_backup(scenario).await?;
        scenario.delete_group(0).await?;
        scenario.cluster.create_backup().await?;
        check_current_backup(scenario).await
    })
}

#[test]
fn damaged_manifest_stops_only_a_restore_that_needs_it() -> Result<()> {
    run_script_with_options(create_options(900, 3600), async |scenario| {
        let (cluster, mut manifests) = (&scenario.cluster, Vec::new());
        for group in [2, 1] {
            scenario.write_turns().await?;
            split_after_group(scenario, group).await?;
            cluster.create_backup().await?;
            let objects = list_backup_objects(cluster).into_iter();
            manifests
                .extend(objects.map(|(path, _)| path).rfind(|path| path.contains("/shard-1/")));
        }
        cluster.archive.objects().put(&manifests[0].as_str().into(), "damaged".into()).await?;
        check_current_backup(scenario).await?;
        scenario.write_turns().await?;
        cluster.create_backup().await?;
        let objects = list_backup_objects(cluster).into_iter();
        let newest = objects.map(|(path, _)| path).rfind(|path| path.contains("/shard-1/"));
        cluster
            .archive
            .objects()
            .put(&newest.context("no backup")?.into(), "damaged".into())
            .await?;
        expect_refusal(&create_isolated_nodes(scenario), CLONE, "newest backup of shard 1").await
    })
}

#[test]
fn accept_data_loss_skips_the_backups_with_damaged_rows() -> Result<()> {
    run_script_with_options(create_options(900, 3600), async |scenario| {
        let (cluster, mut backups) = (&scenario.cluster, Vec::new());
        let packs = PackStore::new(Arc::new(cluster.archive.clone()), cluster.get_cluster_id());
        for _ in 0..3 {
            scenario.write_turns().await?;
            cluster.create_backup().await?;
            let objects = packs.list_backup_objects(ShardId(1)).await?.into_iter();
            let manifest = objects
                .map(|(object, _)| object)
                .rfind(|object| object.get_backup_kind() == Some(BackupObjectKind::Manifest));
            backups.push((manifest.context("no backup")?, read_groups(scenario, cluster).await?));
        }
        for damaged_index in [1, 2] {
            let target = create_isolated_nodes(scenario);
            let path = format_pack_path(cluster.get_cluster_id(), backups[damaged_index].0);
            let mut data = target.archive.objects().get(&path).await?.bytes().await?.to_vec();
            // The first block has rows, so the manifest stays readable.
            data[0] ^= 1;
            target.archive.objects().put(&path, data.into()).await?;
            expect_refusal(&target, CLONE, "checksum").await?;
            target.restore(api::RestoreRequest { accept_data_loss: true, ..CLONE }).await?;
            check_groups(scenario, &target, &backups[damaged_index - 1].1).await?;
            target.power_off_all();
        }
        Ok(())
    })
}

#[test]
fn restarts_do_not_postpone_the_first_backup() -> Result<()> {
    run_script_with_options(create_options(90, 0), async |scenario| {
        scenario.write_turns().await?;
        while scenario.cluster.get_elapsed_time() < Duration::from_secs(75) {
            scenario.cluster.power_off_all();
            scenario.wait_until_healthy().await?;
            sleep_seconds(12).await;
        }
        check_current_backup(scenario).await
    })
}

/// Removes the last byte of the object at `path`, or half of its bytes.
async fn truncate_object(cluster: &Cluster, path: &str, keeps_half: bool) -> Result<()> {
    let (objects, path) = (cluster.archive.objects(), path.into());
    let data = objects.get(&path).await?.bytes().await?;
    let length = if keeps_half { data.len() / 2 } else { data.len() - 1 };
    Ok(objects.put(&path, data.slice(..length).into()).await.map(drop)?)
}

/// BACKUP-55
#[test]
fn backup_replaces_each_truncated_object_of_its_chain() -> Result<()> {
    run_script_once(create_options(900, 0).without_inline_commits(), async |scenario| {
        let cluster = &scenario.cluster;
        for (index, restarts_nodes) in [(0, false), (1, false), (0, true)] {
            scenario.write_turns().await?;
            cluster.create_backup().await?;
            sleep_seconds(20).await;
            let (path, _) = list_backup_objects(cluster).remove(index);
            truncate_object(cluster, &path, index == 0).await?;
            if restarts_nodes {
                cluster.power_off_all();
                scenario.wait_until_healthy().await?;
            }
            cluster.create_backup().await?;
            check_current_backup(scenario).await.context(path)?;
        }
        Ok(())
    })
}

/// BACKUP-55
#[test]
fn backup_and_restore_with_a_truncated_pack_are_not_confirmed() -> Result<()> {
    run_script_once(create_options(900, 0), async |scenario| {
        scenario.write_turns().await?;
        scenario.move_group(0, Tier::Archive).await?;
        scenario.cluster.create_backup().await?;
        scenario.cluster.accept_payload_loss();
        scenario.cluster.skip_deletion_audits();
        let path = scenario.list_referenced_packs().pop_first().context("no pack")?;
        truncate_object(&scenario.cluster, &path, true).await?;
        let target = create_isolated_nodes(scenario);
        expect_refusal(&target, CLONE, "the archive lacks 1 packs").await?;
        target.power_off_all();
        expect_incomplete_backup(scenario).await?;
        scenario.delete_group(0).await?;
        scenario.cluster.create_backup().await
    })
}

/// BACKUP-60. The pack of one group is lost, and the only change of an intact group adds no payload.
#[test]
fn accepted_loss_of_a_pack_rolls_no_intact_group_back() -> Result<()> {
    run_script_once(create_options(900, 3600), async |scenario| {
        let (cluster, lost_group) = (&scenario.cluster, WRITTEN_GROUP_COUNT);
        scenario.write_turns().await?;
        cluster.create_backup().await?;
        scenario.delete_group(0).await?;
        scenario.write_turn(lost_group).await?;
        scenario.move_group(lost_group, Tier::Archive).await?;
        cluster.create_backup().await?;
        let expected = read_groups(scenario, cluster).await?;

        let (target, packs) = (create_isolated_nodes(scenario), scenario.list_referenced_packs());
        target.accept_payload_loss();
        target.skip_deletion_audits();
        delete_objects(&target, |path| packs.contains(path)).await?;
        target.restore(api::RestoreRequest { accept_data_loss: true, ..CLONE }).await?;
        ensure!(read_groups(scenario, &target).await? == expected, "the groups differ");
        let reader = Workload::new(scenario.workload.options.clone());
        let client = SimulatedClient::new(target.clone());
        let result = reader.read(&client, lost_group, None, false).await;
        ensure!(result.is_err(), "result={result:?}");
        target.power_off_all();
        Ok(())
    })
}

/// BACKUP-54. The archive loses a pack that the two newest backups need, or that all three need.
#[test]
fn operator_chooses_between_an_incomplete_backup_and_an_earlier_one() -> Result<()> {
    use api::IncompleteBackupPolicy::{Keep, Skip};
    for (policy, has_complete_backup) in [(Keep, true), (Skip, true), (Skip, false)] {
        run_script_once(create_options(900, 3600), async |scenario| {
            let (source, lost_group) = (&scenario.cluster, WRITTEN_GROUP_COUNT);
            scenario.write_turns().await?;
            let mut expected = read_groups(scenario, source).await?;
            if has_complete_backup {
                source.create_backup().await?;
            }
            scenario.write_turn(lost_group).await?;
            scenario.move_group(lost_group, Tier::Archive).await?;
            for _ in 0..2 {
                scenario.write_turns().await?;
                source.create_backup().await?;
            }
            let is_rolled_back = policy == Skip && has_complete_backup;
            if !is_rolled_back {
                expected = read_groups(scenario, source).await?;
            }
            let packs = scenario.list_referenced_packs();
            source.power_off_all();

            let target = create_isolated_nodes(scenario);
            target.accept_payload_loss();
            target.skip_deletion_audits();
            delete_objects(&target, |path| packs.contains(path)).await?;
            let mut request = api::RestoreRequest { accept_data_loss: true, ..Default::default() };
            expect_refusal(&target, request.clone(), "--incomplete-backups").await?;
            request.set_incomplete_backups(policy);
            let mut shard_counts = (0, 0);
            for poll_count in 0.. {
                ensure!(poll_count < 120, "the restore is not complete");
                sleep_seconds(1).await;
                let Ok(response) = target.poll_restore(&request).await else { continue };
                shard_counts.0 += response.rolled_back_shard_ids.len();
                shard_counts.1 += response.incomplete_shard_ids.len();
                request.restore_id = response.restore_id;
                if response.is_complete {
                    break;
                }
            }
            let expected_counts = if is_rolled_back { (1, 0) } else { (0, 1) };
            ensure!(shard_counts == expected_counts, "shard_counts={shard_counts:?}");
            ensure!(read_groups(scenario, &target).await? == expected, "the groups differ");
            target.power_off_all();
            scenario.wait_until_healthy().await
        })?;
    }
    Ok(())
}

/// BACKUP-61
#[test]
fn restore_completes_on_a_service_that_ignores_preconditions() -> Result<()> {
    run_script_once(create_options(900, 3600), async |scenario| {
        let source = &scenario.cluster;
        scenario.write_turns().await?;
        source.create_backup().await?;
        let expected = read_groups(scenario, source).await?;
        source.power_off_all();

        let target = create_isolated_nodes(scenario);
        let faults = ObjectFaults { ignores_preconditions: true, ..Default::default() };
        target.archive.set_object_faults(faults);
        target.restore(api::RestoreRequest::default()).await?;
        ensure!(read_groups(scenario, &target).await? == expected, "the groups differ");
        target.power_off_all();
        scenario.wait_until_healthy().await
    })
}

/// BACKUP-63. Only the newest backup marks the pack as damaged, but both need it.
#[test]
fn skip_selects_no_earlier_backup_with_the_same_damaged_pack() -> Result<()> {
    check_skip_with_shared_damaged_pack(false)
}

/// BACKUP-63
#[test]
fn skip_remembers_a_damaged_pack_across_a_restart_of_all_nodes() -> Result<()> {
    check_skip_with_shared_damaged_pack(true)
}

fn check_skip_with_shared_damaged_pack(restarts_nodes: bool) -> Result<()> {
    run_script_once(create_options(900, 3600), async |scenario| {
        let (source, lost_group) = (&scenario.cluster, WRITTEN_GROUP_COUNT);
        scenario.write_turn(lost_group).await?;
        scenario.move_group(lost_group, Tier::Archive).await?;
        source.create_backup().await?;
        source.accept_payload_loss();
        source.skip_deletion_audits();
        let path = scenario.list_referenced_packs().pop_first().context("no pack")?.into();
        let objects = source.archive.objects();
        let mut content = objects.get(&path).await?.bytes().await?.to_vec();
        content.iter_mut().for_each(|byte| *byte ^= 1);
        objects.put(&path, content.into()).await?;
        let (reader, client) = (
            Workload::new(scenario.workload.options.clone()),
            SimulatedClient::new(source.clone()),
        );
        ensure!(reader.read(&client, lost_group, None, false).await.is_err(), "the pack is intact");
        scenario.write_turns().await?;
        expect_incomplete_backup(scenario).await?;

        let target = create_isolated_nodes(scenario);
        target.accept_payload_loss();
        target.skip_deletion_audits();
        let mut request = create_skip_request();
        if restarts_nodes {
            request.restore_id = wait_for_second_plan(&target, &mut request).await?.restore_id;
            target.power_off_all();
            target.heal();
        }
        let rolled_back_ids = finish_restore(&target, request).await?;
        ensure!(rolled_back_ids.is_empty(), "rolled_back_ids={rolled_back_ids:?}");
        ensure!(read_groups(scenario, &target).await? == read_groups(scenario, source).await?);
        target.power_off_all();
        scenario.delete_group(lost_group).await?;
        source.create_backup().await
    })
}

/// BACKUP-64 and BACKUP-66 (the first command is refused), and BACKUP-67 (it is interrupted).
#[test]
fn repeated_restore_keeps_no_result_of_the_earlier_command() -> Result<()> {
    use api::IncompleteBackupPolicy::{Keep, Skip};
    for is_refused in [true, false] {
        run_script_once(create_options(900, 3600), async |scenario| {
            let source = &scenario.cluster;
            let target = create_nodes_without_newest_pack(scenario).await?;
            let (expected, packs) =
                (read_groups(scenario, source).await?, scenario.list_referenced_packs());
            source.power_off_all();

            let mut request =
                api::RestoreRequest { accept_data_loss: true, is_clone: !is_refused, ..CLONE };
            if is_refused {
                let store =
                    PackStore::new(Arc::new(target.archive.clone()), source.get_cluster_id());
                let claims = store.list_claims().await?;
                expect_refusal(&target, request.clone(), "--incomplete-backups").await?;
                ensure!(store.list_claims().await? == claims, "the refusal has left a claim");
                copy_packs(source, &target, &packs).await?;
            } else {
                let response = wait_for_second_plan(&target, &mut create_skip_request()).await?;
                ensure!(response.planned_rollback_shard_ids == [1], "response={response:?}");
            }
            request.set_incomplete_backups(if is_refused { Skip } else { Keep });
            finish_restore(&target, request).await?;
            ensure!(read_groups(scenario, &target).await? == expected, "the groups differ");
            target.power_off_all();
            scenario.wait_until_healthy().await
        })?;
    }
    Ok(())
}

/// BACKUP-67. The first node has coordinated the interrupted command, and misses the first call of the next one.
#[test]
fn repeated_skip_takes_a_repaired_backup_through_any_coordinator() -> Result<()> {
    run_script_once(create_options(900, 3600), async |scenario| {
        let (source, target) =
            (&scenario.cluster, create_nodes_without_newest_pack(scenario).await?);
        wait_for_second_plan(&target, &mut create_skip_request()).await?;
        copy_packs(source, &target, &scenario.list_referenced_packs()).await?;
        let mut request = create_skip_request();
        request.restore_id = target.poll_restore_from(1, &request).await?.restore_id;
        let rolled_back_ids = finish_restore(&target, request).await?;
        ensure!(rolled_back_ids.is_empty(), "rolled_back_ids={rolled_back_ids:?}");
        ensure!(read_groups(scenario, &target).await? == read_groups(scenario, source).await?);
        target.power_off_all();
        Ok(())
    })
}

/// BACKUP-69. The client has also missed the response with the second plan.
#[test]
fn restarted_coordinator_reports_the_rolled_back_shards() -> Result<()> {
    run_script_once(create_options(900, 3600), async |scenario| {
        let (target, mut request) =
            (create_nodes_without_newest_pack(scenario).await?, create_skip_request());
        wait_for_second_plan(&target, &mut request).await?;
        target.power_off_all();
        target.heal();
        let mut response = None;
        let has_response = async || {
            response = target.poll_restore(&request).await.ok();
            response.is_some()
        };
        wait_until("the coordinator answers", 60, has_response).await?;
        let response = response.context("no response")?;
        request.restore_id = response.restore_id;
        let rolled_back_ids = finish_restore(&target, request).await?;
        ensure!(rolled_back_ids == [1], "rolled_back_ids={rolled_back_ids:?}");
        ensure!(response.planned_rollback_shard_ids == [1], "response={response:?}");
        target.power_off_all();
        Ok(())
    })
}

/// BACKUP-68
#[test]
fn later_of_two_overlapping_restores_finishes_and_the_earlier_one_fails() -> Result<()> {
    for is_earlier_loss_accepted in [true, false] {
        run_script_once(create_options(900, 3600), async |scenario| {
            scenario.write_turns().await?;
            scenario.cluster.create_backup().await?;
            let target = create_isolated_nodes(scenario);
            let mut earlier =
                api::RestoreRequest { accept_data_loss: is_earlier_loss_accepted, ..CLONE };
            sleep_seconds(1).await;
            earlier.restore_id = target.poll_restore(&earlier).await?.restore_id;
            let mut later = api::RestoreRequest { accept_data_loss: true, ..CLONE };
            later.restore_id = target.poll_restore(&later).await?.restore_id;
            let (earlier_result, later_result) = tokio::join!(
                expect_refusal(&target, earlier, "has replaced the plan"),
                finish_restore(&target, later)
            );
            later_result.and(earlier_result)?;
            check_groups(scenario, &target, &read_groups(scenario, &scenario.cluster).await?)
                .await?;
            target.power_off_all();
            Ok(())
        })?;
    }
    Ok(())
}

/// BACKUP-70. Groups 0 and 1 share a pack, but not a shard, and only a payload of group 0 is damaged.
#[test]
fn skip_keeps_a_shard_whose_payloads_in_a_damaged_pack_are_intact() -> Result<()> {
    let mut options = create_options(900, 3600);
    options.config.policy.upload_delay = Duration::from_secs(60);
    run_script_once(options, async |scenario| {
        let source = &scenario.cluster;
        scenario.write_turns().await?;
        source.create_backup().await?;
        let old_groups = read_groups(scenario, source).await?;
        let find_shared_location = || {
            let files = Vec::from_iter(scenario.list_locations(1).iter().map(|copy| copy.file));
            let mut locations = scenario.list_locations(0).into_iter();
            locations.find(|copy| copy.pack().is_some() && files.contains(&copy.file))
        };
        let has_shared_pack = async || find_shared_location().is_some();
        wait_until("the groups share a pack", 300, has_shared_pack).await?;
        scenario.move_group(0, Tier::Archive).await?;
        split_after_group(scenario, 0).await?;
        scenario.wait_until_healthy().await?;
        source.accept_payload_loss();
        source.skip_deletion_audits();
        source.flip_pack_bit(find_shared_location().context("no shared pack")?)?;
        let reader = Workload::new(scenario.workload.options.clone());
        let client = SimulatedClient::new(source.clone());
        ensure!(reader.read(&client, 0, None, false).await.is_err(), "the pack is intact");
        scenario.commit(1, scenario.build_append()).await?;
        expect_incomplete_backup(scenario).await?;

        let target = create_isolated_nodes(scenario);
        target.accept_payload_loss();
        target.skip_deletion_audits();
        let rolled_back_ids = finish_restore(&target, create_skip_request()).await?;
        ensure!(rolled_back_ids == [1], "rolled_back_ids={rolled_back_ids:?}");
        let expected = [old_groups[0].clone(), reader.read(&client, 1, None, false).await?];
        ensure!(read_groups(scenario, &target).await?[..2] == expected, "the groups differ");
        target.power_off_all();
        scenario.delete_group(0).await?;
        source.create_backup().await
    })
}

/// BACKUP-71
#[test]
fn restore_accepts_a_cluster_id_in_upper_case() -> Result<()> {
    run_script_once(create_options(900, 3600), async |scenario| {
        scenario.write_turns().await?;
        scenario.cluster.create_backup().await?;
        let target = create_isolated_nodes(scenario);
        let cluster_id = scenario.cluster.get_cluster_id().to_string().to_uppercase();
        target.restore(api::RestoreRequest { cluster_id, ..CLONE }).await?;
        check_groups(scenario, &target, &read_groups(scenario, &scenario.cluster).await?).await?;
        target.power_off_all();
        Ok(())
    })
}
