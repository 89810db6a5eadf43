//! `shard repair --accept-data-loss` in a shard that has halted before an upgrade.

use tiermem_storage::index::Direction;
use tiermem_verify::simulation::{CopyKind, Slowdown};
use tiermem_verify::workload::Store;

use super::*;
use crate::fixture::{DATA_SHARD, run_script_once, sleep_seconds, wait_until};

const PAYLOAD_TABLE: u8 = 5;
const INLINE_PAYLOAD_TABLE: u8 = 70;

/// Lists the keys of the rows of `table` in all replicas of the node of `service`.
fn list_row_keys(service: &NodeService, table: u8) -> Result<Vec<bytes::Bytes>> {
    let snapshot = service.environment.index.snapshot();
    let rows = snapshot.scan(&[1], &[2], Direction::Forward).collect::<Result<Vec<_>, _>>()?;
    // The table byte follows the byte 1 and the ID of a keyspace.
    Ok(rows.into_iter().map(|(key, _)| key).filter(|key| key[5] == table).collect())
}

fn build_empty_commit() -> api::CommitRequest {
    api::CommitRequest { namespace: "n".into(), group: "g".into(), ..Default::default() }
}

/// Commits an inline payload, and returns its version.
async fn put_value(cluster: &Arc<Cluster>) -> Result<u64> {
    let puts = vec![api::Put { name: "value".into(), data: "secret".into(), ..Default::default() }];
    let request = api::CommitRequest { puts, ..build_empty_commit() };
    Ok(SimulatedClient::new(cluster.clone()).commit(request).await?.version)
}

/// Commits an inline payload, removes its payload row on every node, and deletes its object.
async fn halt_shard(cluster: &Arc<Cluster>, services: &[Arc<NodeService>]) -> Result<()> {
    put_value(cluster).await?;
    sleep_seconds(2).await;
    for service in services {
        let keys = list_row_keys(service, PAYLOAD_TABLE)?;
        service.environment.index.write(keys.into_iter().map(|key| (key, None)).collect());
        ensure!(list_row_keys(service, INLINE_PAYLOAD_TABLE)?.len() == 1, "no payload is inline");
    }
    let request = api::CommitRequest { deletes: vec!["value".into()], ..build_empty_commit() };
    let result = SimulatedClient::new(cluster.clone()).commit(request).await;
    ensure!(result.is_err(), "the shard has not halted");
    Ok(())
}

#[test]
fn lossy_repair_uses_the_complete_rules_and_skips_versions() -> Result<()> {
    run_script_once(ClusterOptions::new(0), async |scenario| {
        // Only a twin continues after its audit has seen a damaged row.
        sleep_seconds(10).await;
        scenario.cluster.power_off_all();
        let twin = scenario.cluster.create_copy(CopyKind::Identical);
        twin.heal();
        sleep_seconds(20).await;
        let services =
            Vec::from_iter(twin.list_machines().iter().filter_map(|machine| machine.get_service()));
        let breakpoint = scenario.breakpoints.set("WriteBack.before_copies");
        halt_shard(&twin, &services).await?;
        drop(breakpoint);

        let mut request =
            api::RepairShardRequest { shard_id: DATA_SHARD, log_index: 0, accept_data_loss: true };
        wait_until("the shard is repaired", 60, async || {
            let Ok(response) = services[0].repair_shard(request).await else { return false };
            request.log_index = response.log_index;
            response.halted_count == 0
        })
        .await?;
        twin.wait_until_healthy(Duration::from_secs(60)).await?;
        let repair_count = services[0].get_map()?.extension.complete_row_repairs.len();
        ensure!(repair_count == 1);
        for service in &services {
            ensure!(list_row_keys(service, INLINE_PAYLOAD_TABLE)?.is_empty(), "a row remains");
        }
        let version = put_value(&twin).await?;
        ensure!(version >> 32 == 1, "version={version} after the repair");
        twin.audit_replicas()?;
        let violation = tiermem_proto::fault::take_violation().unwrap_or_default();
        ensure!(violation.contains("absent payload row"), "violation: {violation}");
        twin.power_off_all();
        Ok(())
    })
}

/// QUORUM-78. The votes of a replica wait for its earlier log writes.
#[test]
fn replicas_that_halt_during_a_log_write_elect_a_leader_after_the_repair() -> Result<()> {
    run_script_once(ClusterOptions::new(0), async |scenario| {
        sleep_seconds(10).await;
        scenario.cluster.power_off_all();
        let twin = scenario.cluster.create_copy(CopyKind::Identical);
        twin.heal();
        sleep_seconds(20).await;
        put_value(&twin).await?;
        sleep_seconds(3).await;
        let leader = twin.find_leader(DATA_SHARD).context("no leader")?;
        let services = Vec::from_iter(twin.list_machines().iter().filter_map(|m| m.get_service()));
        for (machine, service) in twin.list_machines().iter().zip(&services) {
            let keys = list_row_keys(service, PAYLOAD_TABLE)?;
            service.environment.index.write(keys.into_iter().map(|key| (key, None)).collect());
            twin.slow_down_machine(machine.index, Slowdown::Disk(Duration::from_millis(30)));
        }
        let commits = (0..20).map(async |index| {
            tokio::time::sleep(Duration::from_millis(10 * index)).await;
            let request =
                api::CommitRequest { deletes: vec!["value".into()], ..build_empty_commit() };
            SimulatedClient::new(twin.clone()).commit(request).await
        });
        let results = futures::future::join_all(commits).await;
        ensure!(results.iter().all(Result::is_err), "the shard has not halted");
        twin.power_off(leader);

        let mut request =
            api::RepairShardRequest { shard_id: DATA_SHARD, log_index: 0, accept_data_loss: true };
        wait_until("the shard has resumed", 60, async || {
            let Ok(response) = services[(leader + 1) % 5].repair_shard(request).await else {
                return false;
            };
            request.log_index = response.log_index;
            response.halted_count == 0
        })
        .await?;
        put_value(&twin).await?;
        let violation = tiermem_proto::fault::take_violation().unwrap_or_default();
        ensure!(violation.contains("absent payload row"), "violation: {violation}");
        twin.power_off_all();
        Ok(())
    })
}
