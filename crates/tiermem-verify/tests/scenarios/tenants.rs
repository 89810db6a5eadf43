//! A deleted tenant leaves nothing to the next tenant of its name.

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use tiermem_control::{AccessCommand, Quota, Revocation, TokenRecord, compute_tenant_key};
use tiermem_node::{Caller, NodeService};
use tiermem_proto::tags::TAG_PREFIX;
use tiermem_proto::{ErrorKind, Grant, TokenId, api};
use tiermem_verify::simulation::ClusterOptions;

use crate::fixture::{
    DATA_SHARD, Scenario, run_script, run_script_with_options, sleep_seconds, wait_until,
};

pub const TENANT: &str = "a";

pub async fn create_tenant(service: &NodeService) -> tiermem_proto::Result<Caller<'static>> {
    let (name, change) = (TENANT.into(), Default::default());
    let command = AccessCommand::PutTenant { name, change, may_create: true };
    Ok(Caller { map_version: service.change_access(command).await?.version, ..TENANT.into() })
}

pub fn build_commit(namespace: &str) -> api::CommitRequest {
    let puts = vec![api::Put { name: "state".into(), data: "value".into(), ..Default::default() }];
    api::CommitRequest {
        namespace: namespace.into(),
        group: "g".into(),
        puts,
        ..Default::default()
    }
}

fn count_payloads(scenario: &Scenario) -> usize {
    let payloads = scenario.cluster.list_live_payloads();
    payloads.iter().filter(|(group, _)| group.decode_names()[0] == TENANT).count()
}

#[test]
fn writes_in_flight_do_not_reach_the_next_tenant() -> Result<()> {
    run_script(async |scenario| {
        let service = scenario.get_service(scenario.find_leader()?)?;
        let old = create_tenant(&service).await?;
        let upload = service.begin_commit(TENANT, &build_commit("late")).await?;
        service.delete_tenant(TENANT, Some(0)).await?;
        let new = create_tenant(&service).await?;
        service.commit(new, &build_commit("n")).await?;

        let change = api::SetOverridesRequest {
            namespace: "n".into(),
            ttl_us: Some(1),
            ..Default::default()
        };
        for result in [
            upload.finish().await.map(drop),
            service.set_overrides(old, &change).await.map(drop),
            service.delete_namespace(old, &"n".into()).await.map(drop),
        ] {
            let kind = result.map_err(|error| error.kind());
            ensure!(kind == Err(ErrorKind::PermissionDenied), "a late write yielded {kind:?}");
        }
        // This is a delayed repetition of the first deletion.
        service.delete_tenant(TENANT, Some(0)).await?;
        let page = service.list_namespaces(TENANT, DATA_SHARD, &Default::default()).await?;
        ensure!(page.names == ["n"], "namespaces: {:?}", page.names);
        Ok(())
    })
}

#[test]
fn writes_in_flight_are_refused_after_the_revocation_of_their_token() -> Result<()> {
    run_script(async |scenario| {
        let service = scenario.get_service(scenario.find_leader()?)?;
        let caller = Caller { token_id: Some(1.into()), ..create_tenant(&service).await? };
        let token = TokenRecord {
            limits: Default::default(),
            tenant: Some(TENANT.into()),
            secret_hash: [0; 32],
            label: String::new(),
            creation_time_us: 0,
        };
        service.change_access(AccessCommand::CreateToken(token)).await?;
        service.commit(caller, &build_commit("n")).await?;
        let upload = service.begin_commit(caller, &build_commit("late")).await?;
        scenario.get_service(scenario.list_followers()?[0])?.revoke_token(1).await?;

        let change = api::SetOverridesRequest {
            namespace: "n".into(),
            ttl_us: Some(1),
            ..Default::default()
        };
        for result in [
            upload.finish().await.map(drop),
            service.set_overrides(caller, &change).await.map(drop),
            service.delete_namespace(caller, &"n".into()).await.map(drop),
        ] {
            let kind = result.map_err(|error| error.kind());
            ensure!(kind == Err(ErrorKind::PermissionDenied), "a late write yielded {kind:?}");
        }
        let page = service.list_namespaces(TENANT, DATA_SHARD, &Default::default()).await?;
        ensure!(page.names == ["n"], "namespaces: {:?}", page.names);
        Ok(())
    })
}

#[test]
fn upload_with_a_signed_token_follows_a_split_unless_the_token_is_revoked() -> Result<()> {
    run_script(async |scenario| {
        let service = scenario.get_service(scenario.find_leader()?)?;
        let (tenant, tenant_key) = (create_tenant(&service).await?, compute_tenant_key(TENANT));
        let mut uploads = Vec::new();
        for (namespace_key, group) in [(1, "revoked"), (2, "valid")] {
            let namespace_keys = [namespace_key, 0];
            let grant = Some(Grant { generation: tenant.map_version, tenant_key, namespace_keys });
            let caller = Caller { token_id: Some(TokenId { stored_id: 0, grant }), ..tenant };
            let request = api::CommitRequest { group: group.into(), ..build_commit("n") };
            uploads.push(service.begin_commit(caller, &request).await?);
        }
        let (tenant, namespace, group) = (TENANT.into(), "n".into(), "a".into());
        service
            .split_shard(&api::SplitShardRequest { tenant, namespace, group, ..Default::default() })
            .await?;
        let revocation = Revocation { tenant_key, namespace_key: 1, earliest_us: 0, latest_us: 0 };
        scenario
            .get_service(scenario.list_followers()?[0])?
            .revoke_signed_tokens(revocation, ())
            .await?;
        let results = join_all(uploads.into_iter().map(|upload| upload.finish())).await;
        let kinds =
            Vec::from_iter(results.iter().map(|result| result.as_ref().err().map(|e| e.kind())));
        ensure!(kinds == [Some(ErrorKind::PermissionDenied), None], "results={results:?}");
        Ok(())
    })
}

#[test]
fn interrupted_deletion_ends_without_an_operator_despite_a_split() -> Result<()> {
    run_script(async |scenario| {
        let service = scenario.get_service(scenario.find_leader()?)?;
        create_tenant(&service).await?;
        for index in 0..20 {
            service.commit(TENANT, &build_commit(&index.to_string())).await?;
        }
        let breakpoint = scenario.breakpoints.set("TenantDeletion.after_begin");
        let follower = scenario.get_service(scenario.list_followers()?[3])?;
        let machine = tokio::select! {
            biased;
            hit = breakpoint.wait_for_hit() => hit?.machine,
            result = follower.delete_tenant(TENANT, Some(0)) => anyhow::bail!("ended: {result:?}"),
        };
        scenario.cluster.power_off(machine);
        let kind = create_tenant(&service).await.map(drop).map_err(|error| error.kind());
        ensure!(
            kind == Err(ErrorKind::Conflict),
            "a creation during the deletion yielded {kind:?}"
        );
        service
            .split_shard(&api::SplitShardRequest { shard_id: DATA_SHARD, ..Default::default() })
            .await?;
        ensure!(count_payloads(scenario) > 0, "the deletion ended before the split");

        wait_until("the name is free", 30, async || create_tenant(&service).await.is_ok()).await?;
        scenario.wait_until_healthy().await?;
        wait_until("no payload is live", 10, async || count_payloads(scenario) == 0).await
    })
}

#[test]
fn leader_with_an_old_map_serves_no_read_of_the_next_tenant() -> Result<()> {
    let options = ClusterOptions { node_count: 7, shard_count: 7, ..ClusterOptions::new(0) };
    run_script_with_options(options, async |scenario| {
        let has_replica =
            |machine, shard_id| scenario.get_replica_status(machine, shard_id).is_some();
        // A node outside the control group learns of new maps only through calls.
        let find_leader = |shard_id| scenario.cluster.find_leader(shard_id);
        sleep_seconds(5).await;
        let mut leaders = (1..=7).filter_map(|shard_id| Some((shard_id, find_leader(shard_id)?)));
        let (shard_id, machine) = leaders
            .find(|(_, machine)| !has_replica(*machine, 0))
            .context("every leader is in the control group")?;
        let other = (0..7).find(|index| has_replica(*index, 0)).context("no control replica")?;
        scenario.cluster.power_off(machine);
        wait_until("another node leads", 10, async || (1..=7).all(|id| find_leader(id).is_some()))
            .await?;
        let service = scenario.get_service(other)?;
        create_tenant(&service).await?;
        service.delete_tenant(TENANT, Some(0)).await?;
        let new = create_tenant(&service).await?;
        let interim_leader = scenario.get_service(find_leader(shard_id).context("no leader")?)?;
        let mut names = Vec::new();
        for name in (10..50).map(|index| index.to_string()) {
            if interim_leader.commit(new, &build_commit(&name)).await.is_ok() {
                names.push(name);
            }
        }

        scenario.cluster.network.lock().call_cuts.insert(machine);
        scenario.cluster.power_on(machine);
        wait_until("the node leads again", 10, async || find_leader(shard_id) == Some(machine))
            .await?;
        let leader = scenario.get_service(machine)?;
        let list_namespaces =
            async || leader.list_namespaces(TENANT, shard_id, &Default::default()).await;
        let result = list_namespaces().await;
        ensure!(
            result.as_ref().is_err_and(|error| error.to_string().contains("has map version")),
            "a read under the old map yielded {result:?}"
        );
        scenario.cluster.network.lock().call_cuts.clear();
        let is_served = async || {
            list_namespaces()
                .await
                .is_ok_and(|page| page.names.iter().any(|name| names.contains(name)))
        };
        wait_until("the leader serves reads", 10, is_served).await
    })
}

#[test]
fn deletion_of_an_empty_tenant_deletes_no_concurrent_write() -> Result<()> {
    run_script(async |scenario| {
        let service = scenario.get_service(scenario.find_leader()?)?;
        create_tenant(&service).await?;
        let upload = service.begin_commit(TENANT, &build_commit("n")).await?;
        let breakpoint = scenario.breakpoints.set("TenantDeletion.after_seal");
        let write = async {
            let _hit = breakpoint.wait_for_hit().await?;
            let result = service.commit(TENANT, &build_commit("sealed")).await;
            ensure!(result.is_err_and(|error| error.kind() == ErrorKind::Unavailable));
            Ok(upload.finish().await?)
        };
        let (is_deleted, write) =
            tokio::join!(biased; service.delete_empty_tenant(TENANT, 0), write);
        write?;
        ensure!(!is_deleted?, "the tenant was deleted with an acknowledged write");

        service.delete_namespace(TENANT, &"n".into()).await?;
        let upload = service.begin_commit(TENANT, &build_commit("n")).await?;
        ensure!(service.delete_empty_tenant(TENANT, 0).await?);
        ensure!(upload.finish().await.is_err());
        Ok(create_tenant(&service).await.map(drop)?)
    })
}

#[test]
fn interrupted_seal_ends_without_an_operator() -> Result<()> {
    run_script(async |scenario| {
        let service = scenario.get_service(scenario.find_leader()?)?;
        create_tenant(&service).await?;
        service.commit(TENANT, &build_commit("n")).await?;
        let breakpoint = scenario.breakpoints.set("TenantDeletion.after_seal");
        tokio::select! {
            biased;
            hit = breakpoint.wait_for_hit() => drop(hit?),
            result = service.delete_empty_tenant(TENANT, 0) => anyhow::bail!("ended: {result:?}"),
        }
        let is_writable = async || service.commit(TENANT, &build_commit("m")).await.is_ok();
        wait_until("the tenant accepts writes", 30, is_writable).await?;
        wait_until("both values are live", 5, async || count_payloads(scenario) == 2).await
    })
}

#[test]
fn revocation_fails_while_unreached_nodes_can_serve_a_shard() -> Result<()> {
    let options = ClusterOptions { node_count: 7, shard_count: 7, ..ClusterOptions::new(0) };
    run_script_with_options(options, async |scenario| {
        let has_replica = |machine, shard| scenario.get_replica_status(machine, shard).is_some();
        let (control, mut minority): (Vec<_>, Vec<_>) =
            (0..7).partition(|index| has_replica(*index, 0));
        let shard = (1..=7).find(|shard| minority.iter().all(|index| has_replica(*index, *shard)));
        let shard = shard.context("no shard has both nodes outside the control group")?;
        minority.extend(control.iter().find(|index| has_replica(**index, shard)));
        let machine = control.into_iter().find(|index| !minority.contains(index));
        let service = scenario.get_service(machine.context("no node is in the majority")?)?;
        let token = TokenRecord {
            limits: Default::default(),
            tenant: None,
            secret_hash: [0; 32],
            label: String::new(),
            creation_time_us: 0,
        };
        service.change_access(AccessCommand::CreateToken(token)).await?;

        scenario.cluster.partition(&minority[..1]);
        let name = scenario.cluster.get_machine(minority[0]).name();
        ensure!(service.revoke_token(1).await? == [name.as_str()]);
        scenario.wait_until_healthy().await?;
        scenario.cluster.partition(&minority);
        let has_failed = async || {
            service.revoke_token(1).await.is_err_and(|error| {
                error.message.contains("is revoked, but") && error.message.contains(&name)
            })
        };
        wait_until("the revocation names the minority", 60, has_failed).await
    })
}

#[test]
fn cursor_names_no_tag_of_a_deleted_group() -> Result<()> {
    run_script(async |scenario| {
        let service = scenario.get_service(scenario.find_leader()?)?;
        create_tenant(&service).await?;
        for batch in 0..2 {
            let name_tag = |index| format!("{TAG_PREFIX}{batch}-{index}");
            let puts =
                (0..7000).map(|index| api::Put { name: name_tag(index), ..Default::default() });
            service
                .commit(TENANT, &api::CommitRequest { puts: puts.collect(), ..build_commit("n") })
                .await?;
        }
        service.delete_namespace(TENANT, &"n".into()).await?;
        let (namespace, tags) = ("n".into(), Some(Default::default()));
        let request = api::ListGroupsRequest { namespace, tags, ..Default::default() };
        let page = service.list_groups(TENANT, &request).await?;
        ensure!(page.names.is_empty() && page.next_cursor.is_empty(), "page: {page:?}");
        Ok(())
    })
}

async fn create_tenant_with_quota(service: &NodeService, max_bytes: u64) -> Result<()> {
    let change = Quota { stored_bytes: Some(max_bytes), ..Quota::default() };
    let command = AccessCommand::PutTenant { name: TENANT.into(), change, may_create: true };
    Ok(service.change_access(command).await.map(drop)?)
}

/// Appends 10,001 bytes to a new trace.
fn build_append(index: usize) -> api::CommitRequest {
    let records = vec![vec![0; 10_000].into(), "x".into()];
    let appends = vec![api::Append { name: "trace".into(), records }];
    api::CommitRequest { appends, ..build_commit(&index.to_string()) }
}

#[test]
fn concurrent_commits_share_the_quota() -> Result<()> {
    run_script_with_options(ClusterOptions::new(0).with_compression(), async |scenario| {
        let service = scenario.get_service(scenario.find_leader()?)?;
        create_tenant_with_quota(&service, 35_000).await?;
        let commit = async |index| service.commit(TENANT, &build_append(index)).await;
        let applied_count = join_all((0..10).map(commit)).await.iter().flatten().count();
        ensure!(applied_count == 3, "applied_count={applied_count}");
        Ok(())
    })
}

#[test]
fn trimmed_records_count_while_they_are_stored() -> Result<()> {
    run_script_with_options(ClusterOptions::new(0).with_compression(), async |scenario| {
        let service = scenario.get_service(scenario.find_leader()?)?;
        create_tenant_with_quota(&service, 35_000).await?;
        let trim = api::Trim { name: "trace".into(), bound: Some(api::trim::Bound::KeepLast(1)) };
        for index in 0..4 {
            let request = api::CommitRequest { trims: vec![trim.clone()], ..build_append(index) };
            let kind = service.commit(TENANT, &request).await.err().map(|error| error.kind());
            ensure!(kind == (index == 3).then_some(ErrorKind::QuotaExceeded), "{index}: {kind:?}");
            sleep_seconds(3).await;
        }
        Ok(())
    })
}
