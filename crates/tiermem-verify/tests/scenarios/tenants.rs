//! A deleted tenant leaves nothing to the next tenant of its name.

use anyhow::{Result, ensure};
use tiermem_control::AccessCommand;
use tiermem_node::{Caller, NodeService};
use tiermem_proto::{ErrorKind, api};

use crate::fixture::{DATA_SHARD, Scenario, run_script, wait_until};

const TENANT: &str = "a";

async fn create_tenant(service: &NodeService) -> tiermem_proto::Result<Caller<'static>> {
    let (name, change) = (TENANT.into(), Default::default());
    let command = AccessCommand::PutTenant { name, change, may_create: true };
    Ok(Caller { tenant: TENANT, map_version: service.change_access(command).await?.version })
}

fn build_commit(namespace: &str) -> api::CommitRequest {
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
        let upload = service.begin_commit(TENANT, &build_commit("late"))?;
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
