//! A restore whose source returns, or whose command is repeated.

use anyhow::{Context, Result, ensure};
use tiermem_proto::{DEFAULT_TENANT, ErrorKind};
use tiermem_verify::simulation::ArchiveFaults;

use super::*;
use crate::fixture::{run_script_with_options, sleep_seconds, wait_until};

#[test]
fn restore_notices_a_source_that_has_returned() -> Result<()> {
    for is_interrupted in [true, false] {
        run_script_with_options(create_options(900, 3600), async |scenario| {
            let (source, mut request) = (&scenario.cluster, api::RestoreRequest::default());
            scenario.write_turns().await?;
            source.create_backup().await?;
            source.power_off_all();
            let target = source.create_empty_nodes(5, source.archive.clone());
            sleep_seconds(1).await;
            let restore_id = target.poll_restore(&request).await?.restore_id;
            request.restore_id = if is_interrupted { 0 } else { restore_id };

            scenario.wait_until_healthy().await?;
            scenario.write_turns().await?;
            source.create_backup().await?;
            let expected = read_groups(scenario, source).await?;
            expect_refusal(&target, request.clone(), "of the source cluster runs").await?;
            source.power_off_all();
            if !is_interrupted {
                expect_refusal(&target, request, "has written a claim").await?;
            }
            target.restore(api::RestoreRequest::default()).await?;
            check_groups(scenario, &target, &expected).await?;
            target.power_off_all();
            Ok(())
        })
        .with_context(|| format!("is_interrupted={is_interrupted}"))?;
    }
    Ok(())
}

#[test]
fn complete_restore_can_be_repeated_only_with_the_same_options() -> Result<()> {
    run_script_with_options(create_options(900, 3600), async |scenario| {
        scenario.cluster.create_backup().await?;
        let max_time_us = scenario.cluster.get_unix_time_us();
        let target = replace_cluster(scenario, &scenario.cluster, 0).await?;
        let response = target.poll_restore(&api::RestoreRequest::default()).await?;
        ensure!(response.is_complete, "response={response:?}");
        for request in [CLONE, api::RestoreRequest { max_time_us, ..Default::default() }] {
            expect_refusal(&target, request, "already belongs").await?;
        }
        target.power_off_all();
        Ok(())
    })
}

#[test]
fn restore_reports_an_archive_without_space_for_its_first_backup() -> Result<()> {
    run_script_with_options(create_options(900, 3600), async |scenario| {
        scenario.cluster.create_backup().await?;
        scenario.cluster.power_off_all();
        let (target, request) = (create_isolated_nodes(scenario), api::RestoreRequest::default());
        let poll = async || target.poll_restore(&request).await;
        wait_until("the restore has begun", 10, async || poll().await.is_ok()).await?;
        target.archive.set_faults(ArchiveFaults { is_full: true, ..ArchiveFaults::default() });
        let is_reported =
            async || poll().await.is_err_and(|error| error.kind() == ErrorKind::TierFull);
        wait_until("the restore has failed", 60, is_reported).await?;
        target.heal();
        target.restore(request.clone()).await?;
        target.power_off_all();
        Ok(())
    })
}

#[test]
fn accept_data_loss_restores_from_a_full_archive_without_reusing_versions() -> Result<()> {
    run_script_with_options(create_options(900, 3600), async |scenario| {
        scenario.write_turns().await?;
        scenario.cluster.create_backup().await?;
        let (expected, mut previous_version) = (read_groups(scenario, &scenario.cluster).await?, 0);
        scenario.cluster.power_off_all();
        for _ in 0..2 {
            let target = create_isolated_nodes(scenario);
            target.archive.set_faults(ArchiveFaults { is_full: true, ..ArchiveFaults::default() });
            expect_refusal(&target, api::RestoreRequest::default(), "--accept-data-loss").await?;
            target
                .restore(api::RestoreRequest { accept_data_loss: true, ..Default::default() })
                .await?;
            check_groups(scenario, &target, &expected).await?;
            let commit = crate::tenants::build_commit("new");
            let version =
                get_leader_service(&target, 1)?.commit(DEFAULT_TENANT, &commit).await?.version;
            ensure!(version > previous_version + 100_000, "version={version}");
            previous_version = version;
            target.power_off_all();
        }
        Ok(())
    })
}

/// BACKUP-62
#[test]
fn slow_or_failed_lookups_do_not_hide_a_running_source() -> Result<()> {
    crate::fixture::run_script_once(create_options(900, 3600), async |scenario| {
        scenario.write_turns().await?;
        scenario.cluster.create_backup().await?;
        let (target, request) = (create_isolated_nodes(scenario), api::RestoreRequest::default);
        target.network.lock().lookup_delay = Duration::from_secs(10);
        expect_refusal(&target, request(), "of the source cluster runs").await?;
        target.network.lock().fails_lookups = true;
        expect_refusal(&target, request(), "cannot check that the source").await?;
        scenario.cluster.power_off_all();
        sleep_seconds(601).await;
        target.restore(request()).await?;
        target.power_off_all();
        scenario.wait_until_healthy().await
    })
}
