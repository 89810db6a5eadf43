//! The shares of one leader that a greedy tenant and a quiet one get.

use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::Bytes;
use futures::future::try_join_all;
use tiermem_admission::Resource;
use tiermem_control::AccessCommand;
use tiermem_node::NodeService;
use tiermem_proto::{DEFAULT_TENANT, api};
use tokio::time::sleep;

use crate::fixture::run_script;

const GREEDY_TENANT: &str = "greedy";
const NAMESPACE: &str = "isolation";

fn build_commit(group: usize, size: usize) -> api::CommitRequest {
    let data = Bytes::from_iter((0..size).map(|index| (index % 251) as u8));
    let puts = vec![api::Put { name: "value".into(), data, ..Default::default() }];
    let (namespace, group) = (NAMESPACE.into(), group.to_string());
    api::CommitRequest { namespace, group, puts, ..Default::default() }
}

async fn create_greedy_tenant(service: &NodeService) -> Result<()> {
    let (name, change) = (GREEDY_TENANT.into(), Default::default());
    service.change_access(AccessCommand::PutTenant { name, change, may_create: true }).await?;
    Ok(())
}

#[test]
fn backlogged_tenant_has_all_slots_only_while_it_is_alone() -> Result<()> {
    const CLIENT_COUNT: usize = 200;
    run_script(async |scenario| {
        let service = scenario.get_service(scenario.find_leader()?)?;
        create_greedy_tenant(&service).await?;
        let admission = service.get_admission()?;
        // Returns the slots that a burst of the greedy tenant gets at once.
        let run_burst = async || {
            let commits: Vec<_> = (0..CLIENT_COUNT).map(|group| build_commit(group, 10)).collect();
            let mut calls = Vec::new();
            for commit in &commits {
                let mut call = Box::pin(service.commit(GREEDY_TENANT, commit));
                ensure!(futures::poll!(&mut call).is_pending());
                calls.push(call);
            }
            let slot_count = admission.get_status(Resource::Calls).used_cost;
            try_join_all(calls).await?;
            Ok(slot_count)
        };
        ensure!(run_burst().await? == CLIENT_COUNT as u64, "the only tenant was throttled");
        service.commit(DEFAULT_TENANT, &build_commit(0, 10)).await?;
        let slot_count = run_burst().await?;
        ensure!(slot_count <= CLIENT_COUNT as u64 / 2, "slot_count={slot_count}");
        sleep(Duration::from_secs(2)).await;
        ensure!(
            run_burst().await? == CLIENT_COUNT as u64,
            "the throttle outlasted the other tenant"
        );
        Ok(())
    })
}
