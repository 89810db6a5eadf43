//! The backups of the cluster map, and the tenants of a restored cluster.

use anyhow::{Context, Result, ensure};
use object_store::ObjectStoreExt;
use tiermem_control::{AccessCommand, TokenRecord};
use tiermem_proto::ErrorKind;

use super::*;
use crate::fixture::{DATA_SHARD, run_script_with_options, sleep_seconds, wait_until};
use crate::tenants::{TENANT, build_commit, create_tenant};

/// Creates the tenant `name`, and waits for the automatic backup of the map.
async fn back_up_new_tenant(cluster: &Cluster, name: &str, timeout_seconds: u64) -> Result<()> {
    let service = get_leader_service(cluster, 0)?;
    let get_newest = || service.get_map().ok()?.extension.backups.last().copied();
    let (previous, name, change) = (get_newest(), name.into(), Default::default());
    service.change_access(AccessCommand::PutTenant { name, change, may_create: true }).await?;
    wait_until("the map is backed up", timeout_seconds, async || get_newest() != previous).await
}

async fn check_namespaces(cluster: &Cluster, expected: &[&str]) -> Result<()> {
    let service = get_leader_service(cluster, DATA_SHARD)?;
    let actual = service.list_namespaces(TENANT, DATA_SHARD, &Default::default()).await?.names;
    ensure!(actual == expected, "actual={actual:?}, expected={expected:?}");
    Ok(())
}

#[test]
fn second_restore_keeps_the_data_of_a_recreated_tenant() -> Result<()> {
    run_script_with_options(create_options(900, 3600), async |scenario| {
        let service = scenario.get_service(scenario.find_leader()?)?;
        create_tenant(&service).await?;
        scenario.cluster.create_backup().await?;
        service.delete_tenant(TENANT, Some(0)).await?;
        sleep_seconds(15).await;

        let first = replace_cluster(scenario, &scenario.cluster, 0).await?;
        let service = get_leader_service(&first, DATA_SHARD)?;
        service.commit(create_tenant(&service).await?, &build_commit("new")).await?;
        first.create_backup().await?;
        let second = replace_cluster(scenario, &first, 0).await?;
        check_namespaces(&second, &["new"]).await?;

        let service = get_leader_service(&second, DATA_SHARD)?;
        service.delete_tenant(TENANT, service.get_map()?.get_incarnation(TENANT)).await?;
        create_tenant(&service).await?;
        sleep_seconds(15).await;
        let third = replace_cluster(scenario, &second, 0).await?;
        check_namespaces(&third, &[]).await?;
        third.power_off_all();
        Ok(())
    })
}

#[test]
fn restore_at_a_time_has_the_map_of_that_time_or_is_refused() -> Result<()> {
    run_script_with_options(create_options(900, 120), async |scenario| {
        let (cluster, service) =
            (&scenario.cluster, scenario.get_service(scenario.find_leader()?)?);
        cluster.create_backup().await?;
        service.commit(create_tenant(&service).await?, &build_commit("old")).await?;
        cluster.create_backup().await?;
        back_up_new_tenant(cluster, "earlier", 15).await?;
        let request = api::RestoreRequest { max_time_us: cluster.get_unix_time_us(), ..CLONE };
        let expected = get_leader_service(cluster, 0)?.get_map()?.access;
        back_up_new_tenant(cluster, "later", 15).await?;
        service.delete_tenant(TENANT, Some(0)).await?;
        sleep_seconds(40).await;

        let target = create_isolated_nodes(scenario);
        target.restore(request.clone()).await?;
        let actual = get_leader_service(&target, 0)?.get_map()?.access;
        ensure!(actual == expected, "actual={actual:?}, expected={expected:?}");
        check_namespaces(&target, &["old"]).await?;
        target.power_off_all();
        sleep_seconds(120).await;
        expect_refusal(&create_isolated_nodes(scenario), request, "no backup from before").await
    })
}

/// BACKUP-72.
#[test]
fn restore_to_an_earlier_time_revives_no_revoked_token() -> Result<()> {
    run_script_with_options(create_options(900, 3600), async |scenario| {
        let (cluster, service) = (&scenario.cluster, get_leader_service(&scenario.cluster, 0)?);
        let create_token = |hash_byte| {
            let (tenant, label, creation_time_us, limits) = Default::default();
            let secret_hash = [hash_byte; 32];
            let token = TokenRecord { tenant, secret_hash, label, creation_time_us, limits };
            service.change_access(AccessCommand::CreateToken(token))
        };
        create_token(1).await?;
        create_token(2).await?;
        cluster.create_backup().await?;
        sleep_seconds(5).await;
        let request = api::RestoreRequest { max_time_us: cluster.get_unix_time_us(), ..CLONE };
        sleep_seconds(5).await;
        service.change_access(AccessCommand::RevokeToken(1)).await?;
        create_token(3).await?;
        back_up_new_tenant(cluster, "later", 15).await?;
        cluster.create_backup().await?;

        let target = create_isolated_nodes(scenario);
        target.restore(request.clone()).await?;
        let access = get_leader_service(&target, 0)?.get_map()?.access;
        ensure!(access.tokens.keys().eq([&2]) && access.last_token_id == 3, "access={access:?}");
        target.power_off_all();

        back_up_new_tenant(cluster, "last", 15).await?;
        let target = create_isolated_nodes(scenario);
        let mut paths = target.archive.list_objects().into_iter().map(|object| object.location);
        let newest = paths.rfind(|path| path.as_ref().contains("/shard-0/")).context("no map")?;
        target.archive.objects().put(&newest, "damaged".into()).await?;
        expect_refusal(&target, request.clone(), "may revoke tokens").await?;
        target.restore(api::RestoreRequest { accept_data_loss: true, ..request }).await?;
        let access = get_leader_service(&target, 0)?.get_map()?.access;
        ensure!(access.tokens.keys().eq([&2]), "access={access:?}");
        target.power_off_all();
        Ok(())
    })
}

#[test]
fn deletion_of_many_map_backups_delays_no_new_one() -> Result<()> {
    let mut options = create_options(12, 0);
    options.config.erasure.restart_hold = Duration::from_secs(3600);
    run_script_with_options(options, async |scenario| {
        let cluster = &scenario.cluster;
        cluster.create_backup().await?;
        cluster.power_off_all();
        scenario.wait_until_healthy().await?;
        cluster.create_backup().await?;
        for index in 0..20 {
            back_up_new_tenant(cluster, &format!("tenant-{index}"), 15).await?;
        }
        let values = [("erasure.restart_hold".into(), "0s".into())].into();
        let request = api::UpdatePolicyRequest { values, ..Default::default() };
        scenario.get_service(0)?.update_policy(&request).await?;
        cluster.archive.set_latency(300..301);
        let count_maps = || {
            let objects = cluster.archive.list_objects().into_iter();
            objects.filter(|object| object.location.as_ref().contains("/shard-0/")).count()
        };
        wait_until("the deletions have begun", 120, async || count_maps() < 20).await?;
        back_up_new_tenant(cluster, "last", 4).await?;
        wait_until("one backup of the map remains", 60, async || count_maps() == 1).await
    })
}

#[test]
fn accept_data_loss_skips_a_damaged_map() -> Result<()> {
    run_script_with_options(create_options(900, 3600), async |scenario| {
        scenario.write_turns().await?;
        scenario.cluster.create_backup().await?;
        back_up_new_tenant(&scenario.cluster, "later", 15).await?;
        let target = create_isolated_nodes(scenario);
        let mut paths = target.archive.list_objects().into_iter().map(|object| object.location);
        let newest = paths.rfind(|path| path.as_ref().contains("/shard-0/")).context("no map")?;
        target.archive.objects().put(&newest, "damaged".into()).await?;
        expect_refusal(&target, CLONE, "--accept-data-loss").await?;
        target.restore(api::RestoreRequest { accept_data_loss: true, ..CLONE }).await?;
        check_groups(scenario, &target, &read_groups(scenario, &scenario.cluster).await?).await
    })
}

#[test]
fn accept_data_loss_skips_the_backups_that_need_a_missing_map() -> Result<()> {
    run_script_with_options(create_options(900, 3600), async |scenario| {
        scenario.write_turns().await?;
        scenario.cluster.create_backup().await?;
        let expected = read_groups(scenario, &scenario.cluster).await?;
        back_up_new_tenant(&scenario.cluster, "later", 15).await?;
        scenario.write_turns().await?;
        scenario.cluster.create_backup().await?;
        let target = create_isolated_nodes(scenario);
        let mut paths = target.archive.list_objects().into_iter().map(|object| object.location);
        let newest = paths.rfind(|path| path.as_ref().contains("/shard-0/")).context("no map")?;
        target.archive.objects().delete(&newest).await?;
        target.restore(api::RestoreRequest { accept_data_loss: true, ..CLONE }).await?;
        check_groups(scenario, &target, &expected).await
    })
}

#[test]
fn backup_is_not_refused_by_a_replaced_policy() -> Result<()> {
    let mut options = create_options(900, 3600);
    options.config.backup.enabled = false;
    run_script_with_options(options, async |scenario| {
        let service = get_leader_service(&scenario.cluster, 0)?;
        let values = [("backup.enabled".into(), "true".into())].into();
        service.update_policy(&api::UpdatePolicyRequest { values, ..Default::default() }).await?;
        let kind = service.create_backup(&[]).await.err().map(|error| error.kind());
        ensure!(kind.is_none_or(|kind| kind == ErrorKind::Unavailable), "kind={kind:?}");
        scenario.cluster.create_backup().await
    })
}
