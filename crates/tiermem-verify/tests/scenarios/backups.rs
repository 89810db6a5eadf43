//! Backups, restores and clones.

mod accepted_losses;
mod chains;
mod completeness;
mod costs;
mod discarded_histories;
mod disk_stalls;
mod erasure;
mod loss_hold;
mod maps;
mod partial_outages;
mod repairs;
mod restores;
mod resumption;
mod slow_archive;
mod split_adoption;

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tiermem_node::NodeService;
use tiermem_proto::{ShardId, api, codec};
use tiermem_verify::history::Snapshot;
use tiermem_verify::simulation::{Cluster, ClusterOptions, SimulatedClient};
use tiermem_verify::workload::Workload;

use crate::fixture::Scenario;

/// The groups that `Scenario::write_turns` writes.
const WRITTEN_GROUP_COUNT: usize = 4;
const CLONE: api::RestoreRequest = api::RestoreRequest {
    endpoints: Vec::new(),
    cluster_id: String::new(),
    is_clone: true,
    max_time_us: 0,
    accept_data_loss: false,
    restore_id: 0,
    archive_service_count: 0,
    incomplete_backups: 0,
};

fn create_options(max_age_seconds: u64, retention_seconds: u64) -> ClusterOptions {
    let mut options = ClusterOptions::new(0);
    options.config.backup.max_age = Duration::from_secs(max_age_seconds);
    options.config.backup.retention = Duration::from_secs(retention_seconds);
    options
}

/// Reads the written groups from `cluster`, outside the history of `scenario`.
async fn read_groups(scenario: &Scenario, cluster: &Arc<Cluster>) -> Result<Vec<Snapshot>> {
    let (reader, mut snapshots) = (Workload::new(scenario.workload.options.clone()), Vec::new());
    let client = SimulatedClient::new(cluster.clone());
    for group in 0..WRITTEN_GROUP_COUNT {
        snapshots.push(reader.read(&client, group, None, false).await?);
    }
    Ok(snapshots)
}

async fn check_groups(
    scenario: &Scenario,
    cluster: &Arc<Cluster>,
    expected: &[Snapshot],
) -> Result<()> {
    let actual = read_groups(scenario, cluster).await?;
    ensure!(actual == expected, "actual={actual:?}, expected={expected:?}");
    cluster.audit_replicas()?;
    cluster.audit_copy()
}

/// Starts five empty nodes on a copy of the archive, so that they cannot affect the scenario.
fn create_isolated_nodes(scenario: &Scenario) -> Arc<Cluster> {
    scenario.cluster.create_empty_nodes(5, scenario.cluster.archive.fork(0))
}

/// Checks that a clone from the present archive has the groups `expected`.
async fn check_backup(scenario: &Scenario, expected: &[Snapshot]) -> Result<()> {
    check_backup_at(scenario, 0, expected).await
}

/// As [`check_backup`], with the `max_time_us` of a `RestoreRequest`.
async fn check_backup_at(
    scenario: &Scenario,
    max_time_us: u64,
    expected: &[Snapshot],
) -> Result<()> {
    let clone = create_isolated_nodes(scenario);
    clone.restore(api::RestoreRequest { max_time_us, archive_service_count: 1, ..CLONE }).await?;
    check_groups(scenario, &clone, expected).await?;
    clone.power_off_all();
    Ok(())
}

/// Checks that a clone from the present archive has the present groups of the scenario.
async fn check_current_backup(scenario: &Scenario) -> Result<()> {
    check_backup(scenario, &read_groups(scenario, &scenario.cluster).await?).await
}

/// Stops `source`, and restores it on a copy of its archive with the `max_time_us` of a `RestoreRequest`.
async fn replace_cluster(
    scenario: &Scenario,
    source: &Cluster,
    max_time_us: u64,
) -> Result<Arc<Cluster>> {
    source.power_off_all();
    let target = scenario.cluster.create_empty_nodes(5, source.archive.fork(0));
    target.restore(api::RestoreRequest { max_time_us, ..Default::default() }).await?;
    Ok(target)
}

fn get_leader_service(cluster: &Cluster, shard_id: u32) -> Result<Arc<NodeService>> {
    let leader =
        cluster.find_leader(shard_id).and_then(|index| cluster.get_machine(index).get_service());
    leader.with_context(|| format!("shard {shard_id} has no leader"))
}

async fn expect_refusal(
    cluster: &Cluster,
    request: api::RestoreRequest,
    expected: &str,
) -> Result<()> {
    let result = cluster.restore(request).await;
    ensure!(
        result.as_ref().is_err_and(|error| error.to_string().contains(expected)),
        "result={result:?}"
    );
    Ok(())
}

/// Splits the shard of `group` after that group.
async fn split_after_group(scenario: &Scenario, group: usize) -> Result<()> {
    split_cluster_after_group(scenario, &scenario.cluster, group).await
}

async fn split_cluster_after_group(
    scenario: &Scenario,
    cluster: &Cluster,
    group: usize,
) -> Result<()> {
    let (namespace, group) = scenario.workload.name_group(group);
    let request = api::SplitShardRequest { namespace, group, ..Default::default() };
    Ok(cluster
        .get_machine(0)
        .get_service()
        .context("node 0 does not run")?
        .split_shard(&request)
        .await
        .map(drop)?)
}

/// The paths and sizes of the objects of the backups of data shards.
fn list_backup_objects(cluster: &Cluster) -> Vec<(String, u64)> {
    let objects = cluster.archive.list_objects().into_iter();
    let objects = objects.map(|object| (object.location.to_string(), object.size));
    objects.filter(|(path, _)| path.contains("/backups/") && !path.contains("/shard-0/")).collect()
}

/// Starts a backup of the shard with the lowest keys, and of no other.
async fn request_backup_of_first_shard(scenario: &Scenario) -> Result<()> {
    let service = get_leader_service(&scenario.cluster, 0)?;
    let range = service.get_map()?.shards[&ShardId(1)].range.clone();
    Ok(service.create_backup(&codec::encode(&vec![(range, u64::MAX)])).await.map(drop)?)
}
