//! The start and the end of the hold on deletions that follows an accepted loss.

use tiermem_proto::{BackupObjectKind, PackId, Tier};
use tiermem_verify::simulation::{ArchiveFaults, ObjectFaults};

use super::discarded_histories::{archive_unrecorded_group, drop_backed_up_group};
use super::erasure::{force_erasure, is_in_archive};
use super::*;
use crate::fixture::{run_script_once, sleep_seconds, wait_until};

const RETENTION_SECONDS: u64 = 150;

fn create_hold_options() -> ClusterOptions {
    let mut options = create_options(30, RETENTION_SECONDS);
    options.config.erasure.restart_hold = Duration::ZERO;
    options.config.scrub.metadata_interval = Duration::from_secs(30);
    options
}

async fn wait_until_dropped_group_is_deleted(
    scenario: &Scenario,
    cluster: &Cluster,
    timeout_seconds: u64,
) -> Result<()> {
    let is_deleted = async || {
        sleep_seconds(5).await;
        is_in_archive(scenario, cluster, 1).await.is_ok_and(|is_present| !is_present)
    };
    wait_until("the archive lacks the dropped group", timeout_seconds, is_deleted).await
}

#[test]
fn restore_keeps_the_backups_of_a_dropped_shard_for_their_retention() -> Result<()> {
    check_hold_after_restore(0)
}

#[test]
fn slow_restore_does_not_shorten_its_hold() -> Result<()> {
    check_hold_after_restore(RETENTION_SECONDS - 30)
}

fn check_hold_after_restore(load_seconds: u64) -> Result<()> {
    run_script_once(create_hold_options(), async |scenario| {
        let (max_time_us, expected) = drop_backed_up_group(scenario, true).await?;
        scenario.cluster.create_backup().await?;
        let breakpoint = scenario.breakpoints.set("Restore.before_admission");
        let delay_load = async {
            let _hit = breakpoint.wait_for_hit().await?;
            sleep_seconds(load_seconds).await;
            Ok(())
        };
        let (target, ()) =
            futures::try_join!(replace_cluster(scenario, &scenario.cluster, 0), delay_load)?;
        sleep_seconds(RETENTION_SECONDS - 60).await;
        let clone = scenario.cluster.create_empty_nodes(5, target.archive.fork(0));
        clone.restore(api::RestoreRequest { max_time_us, ..CLONE }).await?;
        check_groups(scenario, &clone, &expected).await?;
        clone.power_off_all();
        wait_until_dropped_group_is_deleted(scenario, &target, RETENTION_SECONDS).await?;
        target.power_off_all();
        Ok(())
    })
}

/// Makes the archive refuse a move, and all uploads for `seconds` after it.
async fn fill_archive(scenario: &Scenario, seconds: u64) -> Result<()> {
    scenario.cluster.archive.set_faults(ArchiveFaults { is_full: true, ..Default::default() });
    scenario.write_turn(2).await?;
    ensure!(scenario.move_group(2, Tier::Archive).await.is_err(), "the archive is not full");
    sleep_seconds(seconds).await;
    scenario.cluster.heal();
    Ok(())
}

fn is_hold_released(scenario: &Scenario) -> Result<bool> {
    let map = get_leader_service(&scenario.cluster, 0)?.get_map()?;
    Ok(map.extension.loss_hold.released_term_sum > 0)
}

/// As [`drop_backed_up_group`], and then sets the default `backup.max_age` and `backup.retention`.
async fn start_hold_with_default_policy(scenario: &Scenario) -> Result<(u64, Vec<Snapshot>)> {
    let dropped_state = drop_backed_up_group(scenario, false).await?;
    let values = [("backup.max_age", "15m"), ("backup.retention", "1h")];
    let values = values.map(|(key, value)| (key.into(), value.into())).into();
    let request = api::UpdatePolicyRequest { values, ..Default::default() };
    scenario.get_service(0)?.update_policy(&request).await?;
    sleep_seconds(30).await;
    Ok(dropped_state)
}

#[test]
fn brief_refusals_without_uploads_between_them_keep_the_hold() -> Result<()> {
    run_script_once(create_hold_options(), async |scenario| {
        let (max_time_us, expected) = start_hold_with_default_policy(scenario).await?;
        for _ in 0..3 {
            fill_archive(scenario, 0).await?;
            sleep_seconds(50).await;
        }
        ensure!(!is_hold_released(scenario)?, "brief refusals have ended the hold");
        check_backup_at(scenario, max_time_us, &expected).await?;
        force_erasure(&scenario.cluster).await
    })
}

#[test]
fn refused_backups_name_the_hold_and_erasure_ends_it() -> Result<()> {
    run_script_once(create_hold_options(), async |scenario| {
        let (max_time_us, expected) = start_hold_with_default_policy(scenario).await?;
        let faults = ObjectFaults { max_upload_bytes: Some(100_000), ..Default::default() };
        scenario.cluster.archive.set_object_faults(faults);
        scenario.commit(2, scenario.build_puts(&[(0, 200_000)])).await?;
        request_backup_of_first_shard(scenario).await?;
        sleep_seconds(150).await;
        ensure!(!is_hold_released(scenario)?, "the refused backups have ended the hold");
        check_backup_at(scenario, max_time_us, &expected).await?;
        let condition = scenario.wait_for_condition("archive_space_held").await?;
        ensure!(
            condition.cause.contains("backup.retention")
                && condition.remedy.contains("tiermem erase"),
            "condition={condition:?}"
        );
        scenario.get_service(0)?.erase(1).await?;
        let is_released = async || is_hold_released(scenario).unwrap_or(false);
        wait_until("the erasure has ended the hold", 10, is_released).await?;
        scenario.cluster.archive.set_object_faults(ObjectFaults::default());
        force_erasure(&scenario.cluster).await
    })
}

#[test]
fn archive_that_stays_full_keeps_the_hold() -> Result<()> {
    for accepts_small_uploads in [false, true] {
        let mut options = create_hold_options();
        options.config.backup.retention = Duration::from_secs(600);
        run_script_once(options, async |scenario| {
            let (max_time_us, expected) = drop_backed_up_group(scenario, false).await?;
            for pause_seconds in [120, 70] {
                fill_archive(scenario, 10).await?;
                sleep_seconds(pause_seconds).await;
                ensure!(!is_hold_released(scenario)?, "brief refusals have ended the hold");
                check_backup_at(scenario, max_time_us, &expected).await?;
            }
            if accepts_small_uploads {
                let faults = ObjectFaults { max_upload_bytes: Some(100_000), ..Default::default() };
                scenario.cluster.archive.set_object_faults(faults);
                scenario.commit(2, scenario.build_puts(&[(0, 200_000)])).await?;
                let start_time = tokio::time::Instant::now();
                while start_time.elapsed() < Duration::from_secs(150) {
                    ensure!(
                        scenario.move_group(2, Tier::Archive).await.is_err(),
                        "the large upload was accepted"
                    );
                    scenario.write_turn(3).await?;
                    scenario.move_group(3, Tier::Archive).await?;
                    sleep_seconds(20).await;
                }
                scenario.cluster.archive.set_object_faults(ObjectFaults::default());
            } else {
                fill_archive(scenario, 150).await?;
            }
            ensure!(!is_hold_released(scenario)?, "150 s of refusals have ended the hold");
            check_backup_at(scenario, max_time_us, &expected).await?;
            force_erasure(&scenario.cluster).await
        })
        .with_context(|| format!("accepts_small_uploads={accepts_small_uploads}"))?;
    }
    Ok(())
}

#[test]
fn shard_without_members_delays_no_erasure_of_other_shards_beyond_the_deadline() -> Result<()> {
    const DEADLINE_SECONDS: u64 = 240;
    for takes_ownership in [false, true] {
        let mut options =
            ClusterOptions { node_count: 10, shard_count: 8, ..ClusterOptions::new(0) };
        options.config.erasure.deadline = Duration::from_secs(DEADLINE_SECONDS);
        // The final checks of a scenario need all shards, so an error skips them.
        let result = run_script_once(options, async |scenario| {
            let cluster = &scenario.cluster;
            cluster.create_backup().await?;
            let map = scenario.get_service(0)?.get_map()?;
            let lost_ids = &map.shards[&ShardId(1)].replicas;
            let count_lost = |id: &ShardId| {
                map.shards[id].replicas.iter().filter(|node| lost_ids.contains(node)).count()
            };
            ensure!(
                map.shards.keys().any(|id| matches!(count_lost(id), 3 | 4)),
                "no shard resumes"
            );
            let is_available = |group: &usize| {
                let (namespace, name) = scenario.workload.name_group(*group);
                let key =
                    tiermem_proto::GroupKey::new(tiermem_proto::DEFAULT_TENANT, &namespace, &name);
                count_lost(&map.find_shard(key.as_bytes())) < 5
            };
            let group = (0..crate::fixture::GROUP_COUNT)
                .find(is_available)
                .context("no group is available")?;
            let machines = Vec::from_iter((0..10).filter(|index| {
                lost_ids
                    .iter()
                    .any(|id| map.nodes[id].info.name == cluster.get_machine(*index).name())
            }));
            // They stand for a split of the lost shard that the survivors have missed.
            let packs = tiermem_storage::pack::PackStore::new(
                Arc::new(cluster.archive.clone()),
                cluster.get_cluster_id(),
            );
            let dropped_objects = [0, 9].map(|shard| {
                PackId::for_backup(
                    ShardId(shard),
                    0,
                    Default::default(),
                    BackupObjectKind::Manifest,
                    0,
                )
            });
            cluster.accept_payload_loss();
            cluster.skip_deletion_audits();
            machines.iter().for_each(|index| cluster.destroy(*index));
            sleep_seconds(10).await;
            let names = machines.iter().map(|index| cluster.get_machine(*index).name()).collect();
            let service = (0..10)
                .find_map(|index| scenario.get_service(index).ok())
                .context("no node runs")?;
            service
                .declare_lost(&api::DeclareLostRequest {
                    names,
                    accept_data_loss: true,
                    ..Default::default()
                })
                .await?;
            for object in dropped_objects {
                packs.upload(object, Default::default()).await?;
            }
            sleep_seconds(30).await;
            if takes_ownership {
                service.take_archive_ownership().await?;
            }
            let (namespace, _) = scenario.workload.name_group(group);
            let request = api::SplitShardRequest { namespace, ..Default::default() };
            let error = service.split_shard(&request).await.err().context("ID 9 was reused")?;
            ensure!(error.message.contains("dropped shard"), "error: {error}");
            archive_unrecorded_group(scenario, group).await?;
            ensure!(is_in_archive(scenario, cluster, group).await?, "the archive lacks the group");
            scenario.delete_group(group).await?;
            sleep_seconds(DEADLINE_SECONDS).await;
            ensure!(!is_in_archive(scenario, cluster, group).await?, "the archive has the group");
            for object in dropped_objects {
                ensure!(packs.fetch_size(object).await? > 0, "{object:?} was deleted");
            }
            anyhow::bail!("the script has passed")
        });
        let message = format!("{:#}", result.unwrap_err());
        ensure!(
            message.contains("the script has passed"),
            "takes_ownership={takes_ownership}: {message}"
        );
    }
    Ok(())
}
