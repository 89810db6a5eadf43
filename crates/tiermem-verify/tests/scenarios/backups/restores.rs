//! What a restored cluster has, and what it may do to its source.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use object_store::ObjectStoreExt;
use tiermem_proto::{DEFAULT_TENANT, ErrorKind, Tier, api};
use tiermem_verify::history::{Commit, check_history};
use tiermem_verify::simulation::{
    ArchiveFaults, Cluster, CopyKind, Disaster, SimulatedClient, run_scenario,
};
use tiermem_verify::workload::{Workload, WorkloadOptions};

use super::*;
use crate::fixture::{run_script_with_options, sleep_seconds, wait_until};

async fn wait_for_claims(cluster: &Cluster, foreign_count: usize) -> Result<()> {
    let has_claims = async || {
        cluster.get_ownership().is_some_and(|state| state.foreign_claims.len() == foreign_count)
    };
    wait_until("the cluster has listed the claims", 60, has_claims).await
}

#[test]
fn loss_of_all_nodes_under_load_loses_less_than_max_age() -> Result<()> {
    const MAX_AGE_SECONDS: u64 = 9;
    for (seed, node_count, restored_node_count) in [(0, 5, 8), (1, 7, 5)] {
        let mut options = create_options(MAX_AGE_SECONDS, 0);
        (options.seed, options.node_count, options.shard_count) = (seed, node_count, 2);
        options.config.policy.upload_delay = Duration::from_secs(8);
        options.config.split.group_count = 6;
        run_scenario(options, async |cluster| {
            let workload = Arc::new(Workload::new(WorkloadOptions {
                prefix: "loss".into(),
                group_count: 16,
                small_bytes: 600,
                large_bytes: 40_000,
                max_pause: Duration::from_millis(400),
            }));
            let (client, mover) =
                (SimulatedClient::new(cluster.clone()), SimulatedClient::new(cluster.clone()));
            let inject_faults = async {
                sleep_seconds(8).await;
                cluster.archive.set_faults(ArchiveFaults {
                    error_rate: 0.3,
                    hang_rate: 0.1,
                    is_full: false,
                });
                for shard in [1, 0, 2] {
                    let leader = cluster.find_leader(shard).unwrap_or(0);
                    cluster.power_off(leader);
                    sleep_seconds(2).await;
                    cluster.power_on(leader);
                    sleep_seconds(2).await;
                }
                cluster.heal();
                sleep_seconds(10).await;
                let backup_time = workload.recorder.advance_time();
                sleep_seconds(MAX_AGE_SECONDS).await;
                workload.stop();
                Disaster::capture(&cluster, &workload, backup_time)
            };
            let (disaster, (), ()) = futures::join!(
                inject_faults,
                workload.run_client(&client, seed),
                workload.run_mover(&mover, seed)
            );
            workload.read_all_groups(&client).await?;
            ensure!(cluster.list_shard_ids().len() > 3, "no shard has split");
            let mut events = workload.recorder.take_events();
            disaster
                .restore_and_record(&cluster, restored_node_count, &workload, &mut events)
                .await?;
            Ok(check_history(&events)?)
        })
        .with_context(|| format!("seed={seed}"))?;
    }
    Ok(())
}

#[test]
fn default_configuration_backs_up_within_15_minutes() -> Result<()> {
    run_script_with_options(ClusterOptions::new(0), async |scenario| {
        scenario.write_turns().await?;
        expect_refusal(&create_isolated_nodes(scenario), CLONE, "no backup").await?;
        let has_backup = async || {
            let mut statuses = scenario.cluster.collect_statuses().into_iter();
            sleep_seconds(30).await;
            statuses.all(|status| {
                status.backups.is_some_and(|backups| backups.enabled && backups.age_us == 0)
            })
        };
        wait_until("the backup is current", 900, has_backup).await?;
        check_backup(scenario, &read_groups(scenario, &scenario.cluster).await?).await
    })
}

#[test]
fn backups_of_ancestors_restore_the_children_of_later_splits() -> Result<()> {
    run_script_with_options(create_options(90, 0), async |scenario| {
        scenario.write_turns().await?;
        for group in 0..WRITTEN_GROUP_COUNT {
            scenario.move_group(group, Tier::Archive).await?;
        }
        scenario.write_turns().await?;
        scenario.cluster.create_backup().await?;
        let (expected, first_objects) = (
            read_groups(scenario, &scenario.cluster).await?,
            list_backup_objects(&scenario.cluster),
        );
        split_after_group(scenario, 0).await?;
        split_after_group(scenario, 2).await?;
        // The three shards take their own backups at different times within these 80 s.
        for _ in 0..8 {
            sleep_seconds(10).await;
            check_backup(scenario, &expected).await?;
        }
        let manifest = first_objects.last().context("the first backup has no object")?;
        ensure!(
            !list_backup_objects(&scenario.cluster).contains(manifest),
            "{manifest:?} has not expired"
        );
        Ok(())
    })
}

#[test]
fn child_without_a_backup_is_restored_after_its_parent_has_a_newer_one() -> Result<()> {
    run_script_with_options(create_options(900, 3600), async |scenario| {
        scenario.write_turns().await?;
        scenario.cluster.create_backup().await?;
        let expected = read_groups(scenario, &scenario.cluster).await?;
        split_after_group(scenario, 0).await?;
        scenario.cluster.create_backup().await?;

        let target = create_isolated_nodes(scenario);
        let mut objects = target.archive.list_objects();
        objects.retain(|object| object.location.as_ref().contains("/backups/shard-2/"));
        ensure!(!objects.is_empty(), "the child has no backup to remove");
        for object in objects {
            target.archive.objects().delete(&object.location).await?;
        }
        target.restore(CLONE).await?;
        check_groups(scenario, &target, &expected).await
    })
}

#[test]
fn split_during_a_backup_loses_no_group() -> Result<()> {
    for step in ["Backup.after_begin", "Backup.after_snapshot", "Backup.before_complete"] {
        run_script_with_options(create_options(900, 0), async |scenario| {
            scenario.write_turns().await?;
            scenario.cluster.create_backup().await?;
            scenario.write_turns().await?;
            let expected = read_groups(scenario, &scenario.cluster).await?;
            let breakpoint = scenario.breakpoints.set(step);
            let split = async {
                let _hit = breakpoint.wait_for_hit().await?;
                split_after_group(scenario, 0).await
            };
            futures::try_join!(split, scenario.cluster.create_backup())?;
            check_backup(scenario, &expected).await?;
            sleep_seconds(30).await;
            check_backup(scenario, &expected).await
        })
        .with_context(|| format!("step={step}"))?;
    }
    Ok(())
}

#[test]
fn interrupted_restore_resumes() -> Result<()> {
    let options = ClusterOptions { shard_count: 6, ..create_options(900, 0) };
    run_script_with_options(options, async |scenario| {
        scenario.write_turns().await?;
        scenario.cluster.create_backup().await?;
        let expected = read_groups(scenario, &scenario.cluster).await?;
        let target = create_isolated_nodes(scenario);
        let has_progress = async || {
            target
                .poll_restore(&CLONE)
                .await
                .is_ok_and(|response| response.loaded_replica_count > 5)
        };
        wait_until("a data replica is loaded", 60, has_progress).await?;
        let names = Vec::from_iter((0..5).map(|index| format!("copy-{index}")));
        let service = target.get_machine(0).get_service().context("the node does not run")?;
        let result = service.init(&names, 1).await;
        ensure!(
            result.as_ref().is_err_and(|error| error.message.contains("unfinished restore")),
            "result={result:?}"
        );
        target.power_off_all();
        target.wipe(1);
        target.heal();
        target.archive.set_faults(ArchiveFaults { error_rate: 0.5, ..ArchiveFaults::default() });

        // One node loses its power while the others become members.
        let breakpoint = scenario.breakpoints.set("Restore.before_admission");
        let interrupt_start = async {
            let hit = breakpoint.wait_for_hit().await?;
            sleep_seconds(1).await;
            target.power_off(hit.machine);
            target.heal();
            Ok(())
        };
        futures::try_join!(interrupt_start, target.restore(CLONE))?;
        check_groups(scenario, &target, &expected).await
    })
}

#[test]
fn resumed_machine_does_not_backdate_its_backup() -> Result<()> {
    run_script_with_options(create_options(900, 600), async |scenario| {
        scenario.write_turns().await?;
        scenario.cluster.create_backup().await?;
        let expected = read_groups(scenario, &scenario.cluster).await?;
        scenario.list_followers()?[2..].iter().for_each(|index| scenario.cluster.power_off(*index));
        scenario.pause_virtual_machine(scenario.find_leader()?, 35).await;
        sleep_seconds(12).await;
        let request =
            api::RestoreRequest { max_time_us: scenario.cluster.get_unix_time_us(), ..CLONE };
        sleep_seconds(2).await;
        scenario.delete_group(0).await?;
        scenario.cluster.create_backup().await?;
        let target = create_isolated_nodes(scenario);
        target.restore(request).await?;
        check_groups(scenario, &target, &expected).await
    })
}

#[test]
fn restore_goes_back_within_the_retention_only() -> Result<()> {
    run_script_with_options(create_options(900, 60), async |scenario| {
        scenario.write_turns().await?;
        scenario.move_group(0, Tier::Archive).await?;
        scenario.cluster.create_backup().await?;
        let expected = read_groups(scenario, &scenario.cluster).await?;
        let request =
            api::RestoreRequest { max_time_us: scenario.cluster.get_unix_time_us(), ..CLONE };
        scenario.delete_group(0).await?;
        sleep_seconds(100).await;
        scenario.cluster.create_backup().await?;
        sleep_seconds(40).await;
        let target = create_isolated_nodes(scenario);
        target.restore(request.clone()).await?;
        check_groups(scenario, &target, &expected).await?;
        target.power_off_all();

        scenario.wait_for_pack_collection(60).await?;
        let target = create_isolated_nodes(scenario);
        expect_refusal(&target, request, "lacks 1 packs").await?;
        target.restore(CLONE).await?;
        check_groups(scenario, &target, &read_groups(scenario, &scenario.cluster).await?).await
    })
}

#[test]
fn shard_without_a_backup_needs_accept_data_loss() -> Result<()> {
    run_script_with_options(create_options(900, 0), async |scenario| {
        scenario.write_turns().await?;
        split_after_group(scenario, 0).await?;
        scenario.cluster.create_backup().await?;
        let target = create_isolated_nodes(scenario);
        for (path, _) in
            list_backup_objects(&target).into_iter().filter(|(path, _)| path.contains("/shard-2/"))
        {
            target.archive.objects().delete(&path.into()).await?;
        }
        expect_refusal(&target, CLONE, "the shards [2] have no backup").await?;
        target.restore(api::RestoreRequest { accept_data_loss: true, ..CLONE }).await?;
        let (actual, source) = (read_groups(scenario, &target).await?, scenario.read(0).await?);
        ensure!(actual[0] == source && actual[1].version == 0, "actual={actual:?}");
        Ok(())
    })
}

#[test]
fn clone_and_source_keep_the_packs_of_each_other() -> Result<()> {
    run_script_with_options(create_options(6, 0), async |scenario| {
        let source = &scenario.cluster;
        scenario.write_turns().await?;
        for group in [0, 1] {
            scenario.move_group(group, Tier::Archive).await?;
        }
        source.create_backup().await?;
        let mut expected = read_groups(scenario, source).await?;
        let clone = source.create_empty_nodes(5, source.archive.clone());
        expect_refusal(&clone, api::RestoreRequest::default(), "of the source cluster runs")
            .await?;
        source.forget_copies(0).await?;
        clone.restore(CLONE).await?;
        let service = clone.get_control_service().context("the clone has no control leader")?;
        ensure!(
            service
                .take_archive_ownership()
                .await
                .is_err_and(|error| error.message.contains("clone"))
        );
        ensure!(
            service
                .create_backup(&[])
                .await
                .is_err_and(|error| error.kind() == ErrorKind::Conflict)
        );

        let (writer, client) =
            (Workload::new(scenario.workload.options.clone()), SimulatedClient::new(clone.clone()));
        writer.commit(&client, 1, Commit { deletes_group: true, ..Commit::default() }).await;
        expected[1] = Default::default();
        for group in [0, 2, 3] {
            scenario.delete_group(group).await?;
        }
        sleep_seconds(90).await;
        check_groups(scenario, &clone, &expected).await?;
        check_backup(scenario, &read_groups(scenario, source).await?).await?;

        let commit = Commit { records: vec![writer.allocate_write(100)], ..Commit::default() };
        writer.commit(&client, 5, commit).await;
        writer.move_group(&client, 5, Tier::Archive).await?;
        clone.power_off_all();
        wait_for_claims(source, 1).await?;
        source.forget_copies(1).await?;
        scenario.wait_for_pack_collection(120).await
    })
}

#[test]
fn restored_cluster_refuses_old_requests_and_survives_a_second_loss() -> Result<()> {
    run_script_with_options(create_options(60, 0), async |scenario| {
        let source = &scenario.cluster;
        let (namespace, group) = ("requests".to_owned(), "trace".to_owned());
        let request_id = Some(api::RequestId {
            issue_time_us: source.get_unix_time_us(),
            nonce_high: 1,
            nonce_low: 2,
        });
        let appends = vec![api::Append { name: "trace".into(), records: vec!["record".into()] }];
        let request =
            api::CommitRequest { namespace, group, request_id, appends, ..Default::default() };
        scenario.get_service(scenario.find_leader()?)?.commit(DEFAULT_TENANT, &request).await?;
        scenario.write_turns().await?;
        scenario.move_group(0, Tier::Archive).await?;
        source.create_backup().await?;
        let expected = read_groups(scenario, source).await?;
        let archive = source.archive.fork(0);
        source.power_off_all();

        let mut previous_version = 0;
        for waits_for_backup in [false, true, false] {
            let target = source.create_empty_nodes(5, archive.clone());
            target.restore(api::RestoreRequest::default()).await?;
            check_groups(scenario, &target, &expected).await?;
            let leader =
                target.find_leader(1).and_then(|leader| target.get_machine(leader).get_service());
            let leader = leader.context("shard 1 has no leader")?;
            let result = leader.commit(DEFAULT_TENANT, &request).await;
            ensure!(
                result.as_ref().is_err_and(|error| error.kind() == ErrorKind::RequestExpired),
                "result={result:?}"
            );
            let request = api::CommitRequest { request_id: None, ..request.clone() };
            let version = leader.commit(DEFAULT_TENANT, &request).await?.version;
            ensure!(
                version > previous_version + (1 << 32),
                "version={version}, previous_version={previous_version}"
            );
            previous_version = version;
            if waits_for_backup {
                sleep_seconds(90).await;
                let conditions = Vec::from_iter(
                    target.collect_statuses().into_iter().flat_map(|status| status.conditions),
                );
                ensure!(conditions.is_empty(), "conditions={conditions:?}");
                let payloads = target.list_live_payloads();
                let cold = payloads.iter().filter(|(_, payload)| payload.usage().cold_bytes > 0);
                let cold = std::collections::BTreeSet::from_iter(
                    cold.map(|(group, _)| group.decode_names()[2].clone()),
                );
                ensure!(cold.iter().eq([&scenario.workload.name_group(0).1]), "cold={cold:?}");
            }
            target.power_off_all();
        }
        Ok(())
    })
}

#[test]
fn copy_of_the_directories_writes_backups_only_as_the_owner() -> Result<()> {
    run_script_with_options(create_options(6, 0), async |scenario| {
        let source = &scenario.cluster;
        scenario.write_turns().await?;
        source.create_backup().await?;
        let copy = source.create_copy(CopyKind::Files);
        for _ in 0..3 {
            scenario.write_turns().await?;
            source.create_backup().await?;
        }
        copy.heal();
        copy.wait_until_healthy(Duration::from_secs(60)).await?;
        let writer = Workload::new(scenario.workload.options.clone());
        let commit = Commit { deletes_group: true, ..Commit::default() };
        writer.commit(&SimulatedClient::new(copy.clone()), 1, commit).await;
        let objects = list_backup_objects(source);
        sleep_seconds(20).await;
        let actual = list_backup_objects(source);
        ensure!(objects.iter().all(|object| actual.contains(object)), "an object has changed");
        // The source may still back up a repair. Each name has the boot ID of its writer.
        let services =
            source.list_machines().into_iter().filter_map(|machine| machine.get_service());
        let boots: Vec<_> = services.map(|service| service.options.boot.to_string()).collect();
        for (path, _) in actual.iter().filter(|object| !objects.contains(object)) {
            ensure!(boots.iter().any(|boot| path.contains(boot)), "{path} is not from the source");
        }
        check_backup(scenario, &read_groups(scenario, source).await?).await?;

        source.power_off_all();
        let service = copy.get_control_service().context("the copy has no control leader")?;
        service.take_archive_ownership().await?;
        sleep_seconds(60).await;
        check_backup(scenario, &read_groups(scenario, &copy).await?).await?;
        copy.power_off_all();
        Ok(())
    })
}
