//! The shares of one leader that a greedy tenant and a quiet one get.

use std::cell::Cell;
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

/// Repeats `call` in `client_count` closed loops until `is_done`. Returns the number of calls.
async fn run_clients(
    client_count: usize,
    is_done: &Cell<bool>,
    call: impl AsyncFn(usize) -> Result<()>,
) -> Result<usize> {
    let run_client = async |client_index| {
        let mut call_count = 0;
        while !is_done.get() {
            call(client_index).await?;
            call_count += 1;
        }
        anyhow::Ok(call_count)
    };
    Ok(try_join_all((0..client_count).map(run_client)).await?.into_iter().sum())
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

#[test]
fn tenants_share_bulk_steps_equally_whatever_their_client_counts() -> Result<()> {
    const QUIET_READ_COUNT: usize = 20;
    const GREEDY_CLIENT_COUNT: usize = 30;
    run_script(async |scenario| {
        let service = scenario.get_service(scenario.find_leader()?)?;
        create_greedy_tenant(&service).await?;
        let commit = build_commit(0, 2 << 20);
        for tenant in [DEFAULT_TENANT, GREEDY_TENANT] {
            service.commit(tenant, &commit).await?;
        }
        let (namespace, group) = (commit.namespace.clone(), commit.group.clone());
        let ranges = vec![api::RangeRead::default()];
        let request = api::ReadRequest { namespace, group, ranges, ..Default::default() };
        let read_value = async |tenant| {
            let response = service.read(tenant, &request).await?;
            ensure!(response.ranges[0].objects[0].data == commit.puts[0].data);
            Ok(())
        };
        let (is_done, small_commit) = (Cell::new(false), build_commit(1, 10));
        // Small calls lower the capacity for bulk work, so that its steps queue.
        service.commit(DEFAULT_TENANT, &small_commit).await?;
        let turns = run_clients(1, &is_done, async |_| {
            Ok(service.commit(DEFAULT_TENANT, &small_commit).await.map(drop)?)
        });
        let greedy_reads =
            run_clients(GREEDY_CLIENT_COUNT, &is_done, async |_| read_value(GREEDY_TENANT).await);
        let quiet_reads = async {
            for _ in 0..QUIET_READ_COUNT {
                read_value(DEFAULT_TENANT).await?;
            }
            is_done.set(true);
            Ok(())
        };
        let (_, read_count, ()) = futures::try_join!(turns, greedy_reads, quiet_reads)?;
        // In arrival order, each greedy client would complete as many reads as the quiet one.
        let max_read_count = GREEDY_CLIENT_COUNT + 3 * QUIET_READ_COUNT;
        ensure!(read_count <= max_read_count, "read_count={read_count}");
        Ok(())
    })
}
