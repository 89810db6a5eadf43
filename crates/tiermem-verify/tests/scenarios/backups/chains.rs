//! Sequences of backups, splits and restores, and backups of discarded histories.

use anyhow::{Context, Result};
use tiermem_proto::DEFAULT_TENANT;
use tiermem_storage::pack::{Claim, PackStore};
use tiermem_verify::history::Commit;

use super::*;
use crate::fixture::{run_script_with_options, sleep_seconds};

/// Appends to each written group in `cluster`, outside the history of the scenario.
async fn append_records(writer: &Workload, cluster: &Arc<Cluster>) {
    let client = SimulatedClient::new(cluster.clone());
    for group in 0..WRITTEN_GROUP_COUNT {
        let commit = Commit { records: vec![writer.allocate_write(100)], ..Commit::default() };
        writer.commit(&client, group, commit).await;
    }
}

/// Adds so many payloads next to `group` that their removal after a split outlasts the start of a backup.
async fn write_large_neighbor(scenario: &Scenario, cluster: &Cluster, group: usize) -> Result<()> {
    let (namespace, group) = scenario.workload.name_group(group);
    let create_put = |index: u32| api::Put {
        name: index.to_string(),
        data: "value".into(),
        ..Default::default()
    };
    let (group, puts) = (format!("{group}-neighbor"), (0..9000).map(create_put).collect());
    let request = api::CommitRequest { namespace, group, puts, ..Default::default() };
    Ok(get_leader_service(cluster, 1)?.commit(DEFAULT_TENANT, &request).await.map(drop)?)
}

#[test]
fn backup_directly_after_each_split_is_restorable() -> Result<()> {
    run_script_with_options(create_options(900, 0), async |scenario| {
        scenario.write_turns().await?;
        let expected = read_groups(scenario, &scenario.cluster).await?;
        let mut cluster = scenario.cluster.clone();
        for group in [2, 1] {
            write_large_neighbor(scenario, &cluster, group).await?;
            let breakpoint = scenario.breakpoints.set("Backup.after_begin");
            let split = async {
                let hit = breakpoint.wait_for_hit().await?;
                let service = get_leader_service(&cluster, 1)?;
                let replica_count = service.count_replicas();
                let resume_backup = async {
                    while service.count_replicas() == replica_count {
                        tokio::time::sleep(Duration::from_micros(100)).await;
                    }
                    drop(hit);
                };
                futures::join!(split_cluster_after_group(scenario, &cluster, group), resume_backup)
                    .0
            };
            futures::try_join!(split, cluster.create_backup())?;
            cluster = replace_cluster(scenario, &cluster, 0).await?;
            check_groups(scenario, &cluster, &expected).await?;
        }
        cluster.power_off_all();
        Ok(())
    })
}

#[test]
fn each_restore_of_a_chain_has_the_selected_state() -> Result<()> {
    // b: write and back up; s: split; r: restore; a digit: restore at the time of the backup with that index.
    for steps in ["bb0r", "bsbr0r", "bbsb1sbr3r", "bsbrsbrb2sr"] {
        run_script_with_options(create_options(900, 3600), async |scenario| {
            let writer = Workload::new(scenario.workload.options.clone());
            let (mut cluster, mut split_group) = (scenario.cluster.clone(), 0);
            let (mut backups, mut expected) = (Vec::<(u64, Vec<Snapshot>)>::new(), Vec::new());
            for step in steps.chars() {
                if step == 'b' {
                    match Arc::ptr_eq(&cluster, &scenario.cluster) {
                        true => scenario.write_turns().await?,
                        false => append_records(&writer, &cluster).await,
                    }
                    cluster.create_backup().await?;
                    expected = read_groups(scenario, &cluster).await?;
                    backups.push((cluster.get_unix_time_us(), expected.clone()));
                } else if step == 's' {
                    split_cluster_after_group(scenario, &cluster, split_group).await?;
                    split_group += 1;
                } else {
                    let mut max_time_us = 0;
                    if let Some(index) = step.to_digit(10) {
                        (max_time_us, expected) = backups[index as usize].clone();
                    }
                    cluster = replace_cluster(scenario, &cluster, max_time_us).await?;
                    check_groups(scenario, &cluster, &expected).await?;
                }
            }
            cluster.power_off_all();
            Ok(())
        })
        .with_context(|| format!("steps={steps}"))?;
    }
    Ok(())
}

#[test]
fn backup_supersedes_those_of_a_discarded_history() -> Result<()> {
    run_script_with_options(create_options(900, 3600), async |scenario| {
        let source = &scenario.cluster;
        scenario.write_turns().await?;
        source.create_backup().await?;
        split_after_group(scenario, 1).await?;
        scenario.write_turns().await?;
        source.power_off_all();
        let discarded = source.create_empty_nodes(5, source.archive.clone());
        discarded.restore(api::RestoreRequest::default()).await?;
        discarded.create_backup().await?;
        discarded.power_off_all();

        scenario.wait_until_healthy().await?;
        sleep_seconds(2).await;
        get_leader_service(source, 0)?.take_archive_ownership().await?;
        source.create_backup().await?;
        check_current_backup(scenario).await
    })
}

#[test]
fn backup_of_a_parent_is_retained_from_the_first_backup_of_its_child() -> Result<()> {
    run_script_with_options(create_options(900, 60), async |scenario| {
        let cluster = &scenario.cluster;
        scenario.write_turns().await?;
        cluster.create_backup().await?;
        split_after_group(scenario, 0).await?;
        request_backup_of_first_shard(scenario).await?;
        sleep_seconds(50).await;
        let time_us = cluster.get_unix_time_us();
        sleep_seconds(50).await;
        check_backup_at(scenario, time_us, &read_groups(scenario, cluster).await?).await
    })
}

#[test]
fn shards_that_the_claim_of_a_discarded_history_does_not_name_are_deleted() -> Result<()> {
    run_script_with_options(create_options(900, 3600), async |scenario| {
        let source = &scenario.cluster;
        scenario.write_turns().await?;
        source.create_backup().await?;
        source.power_off_all();
        let discarded = source.create_empty_nodes(5, source.archive.clone());
        discarded.restore(api::RestoreRequest::default()).await?;
        split_cluster_after_group(scenario, &discarded, 1).await?;
        append_records(&Workload::new(scenario.workload.options.clone()), &discarded).await;
        discarded.create_backup().await?;
        discarded.power_off_all();
        // A claim names a new shard only some seconds after the split.
        let packs = PackStore::new(Arc::new(source.archive.clone()), source.get_cluster_id());
        for id in packs.list_claims().await? {
            let claim = packs.read_claim(id).await?.context("the claim has vanished")?;
            packs.write_claim(id, Claim { last_shard_id: 1, ..claim }).await?;
        }

        scenario.wait_until_healthy().await?;
        sleep_seconds(2).await;
        get_leader_service(source, 0)?.take_archive_ownership().await?;
        sleep_seconds(40).await;
        split_after_group(scenario, 1).await?;
        sleep_seconds(15).await;
        check_current_backup(scenario).await
    })
}

/// BACKUP-56
#[test]
fn changes_of_the_time_scale_and_restarts_do_not_postpone_the_first_backup() -> Result<()> {
    crate::fixture::run_script_once(create_options(300, 3600), async |scenario| {
        scenario.write_turns().await?;
        for time_scale in 2..8 {
            crate::fixture::sleep_seconds(50).await;
            scenario.get_service(0)?.set_time_scale(time_scale.into()).await?;
            scenario.cluster.power_off_all();
            scenario.wait_until_healthy().await?;
        }
        check_current_backup(scenario).await
    })
}
