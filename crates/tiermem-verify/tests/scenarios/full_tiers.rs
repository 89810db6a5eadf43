//! A full NVMe tier refuses commits, and returns the space of deleted data.

mod full_peers;
mod held_segments;
mod leader_changes;
mod repairs;
mod reserve;
mod sudden;

use std::time::Duration;

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use tiermem_proto::{ErrorKind, api};
use tiermem_verify::simulation::ClusterOptions;
use tiermem_verify::workload::Store;

use crate::erasure::wait_for_erasure;
use crate::fixture::{Scenario, run_script_with_options, sleep_seconds, wait_until};
use crate::placement::build_put;

const GROUP_COUNT: usize = 11;
const VALUE_BYTES: usize = 60_000;

fn create_options() -> ClusterOptions {
    let mut options = ClusterOptions::new(0);
    options.config.nvme.capacity = ByteSize::mib(64);
    options.config.nvme.scrub_interval = Duration::from_secs(3600);
    options.config.archive.durable = Some(false);
    options
}

/// Each segment gets objects of all groups.
fn build_indexed_put(index: usize) -> api::CommitRequest {
    build_put(&(index % GROUP_COUNT).to_string(), &index.to_string(), VALUE_BYTES)
}

/// Returns the number of objects that the tier has taken.
async fn fill_tier(scenario: &Scenario) -> usize {
    scenario.cluster.skip_deletion_audits();
    let mut object_count = 0;
    while scenario.client.commit(build_indexed_put(object_count)).await.is_ok() {
        object_count += 1;
    }
    object_count
}

/// Fills the tier, and then deletes one of each `step` objects.
async fn create_sparse_garbage(scenario: &Scenario, step: usize) -> Result<()> {
    let object_count = fill_tier(scenario).await;
    sleep_seconds(10).await;
    delete_objects(scenario, object_count, step).await
}

/// Deletes one of each `step` of the first `object_count` objects.
async fn delete_objects(scenario: &Scenario, object_count: usize, step: usize) -> Result<()> {
    let deletions = (0..GROUP_COUNT).map(|group| {
        let indexes = (group..object_count).step_by(GROUP_COUNT).filter(|index| index % step == 0);
        let (deletes, puts) = (indexes.map(|index| index.to_string()).collect(), Vec::new());
        scenario.client.commit(api::CommitRequest { deletes, puts, ..build_indexed_put(group) })
    });
    Ok(futures::future::try_join_all(deletions).await.map(drop)?)
}

#[test]
fn erasure_ends_on_a_full_tier() -> Result<()> {
    run_script_with_options(create_options(), async |scenario| {
        create_sparse_garbage(scenario, 19).await?;
        wait_for_erasure(scenario).await
    })
}

#[test]
fn commits_resume_after_a_fifth_of_a_full_tier_is_deleted() -> Result<()> {
    run_script_with_options(create_options(), async |scenario| {
        create_sparse_garbage(scenario, 5).await?;
        let is_accepted =
            async || scenario.client.commit(build_put("new", "value", 4 << 20)).await.is_ok();
        sleep_seconds(60).await;
        wait_until("a commit succeeds", 10, is_accepted).await
    })
}

#[test]
fn full_tier_accepts_ttls_and_gets_the_space_of_expired_objects() -> Result<()> {
    let mut options = create_options();
    options.config.nvme.capacity = ByteSize::mib(16);
    run_script_with_options(options, async |scenario| {
        let object_count = fill_tier(scenario).await;
        for group in 0..GROUP_COUNT {
            let change = api::TtlChange { ttl_us: Some(5_000_000) };
            let indexes = (group..object_count).step_by(GROUP_COUNT);
            let ttls = indexes.map(|index| (index.to_string(), change)).collect();
            let puts = vec![api::Put { name: "marker".into(), ..Default::default() }];
            let request = api::CommitRequest { puts, ttls, ..build_indexed_put(group) };
            scenario.client.commit(request).await?;
        }
        let is_accepted =
            async || scenario.client.commit(build_put("new", "value", 2 << 20)).await.is_ok();
        ensure!(!is_accepted().await, "the tier has space before the expiry");
        wait_until("a commit succeeds", 60, is_accepted).await
    })
}

#[test]
fn full_tier_refuses_a_commit_of_only_names() -> Result<()> {
    let mut options = create_options();
    options.config.nvme.capacity = ByteSize::mib(16);
    run_script_with_options(options, async |scenario| {
        fill_tier(scenario).await;
        let build_name = |index| api::Put { name: format!("{index:1000}"), ..Default::default() };
        let puts = (0..1000).map(build_name).collect();
        let result =
            scenario.client.commit(api::CommitRequest { puts, ..build_indexed_put(0) }).await;
        ensure!(result.as_ref().is_err_and(|e| e.kind() == ErrorKind::TierFull), "{result:?}");
        let deletion =
            api::CommitRequest { delete_group: true, puts: Vec::new(), ..build_indexed_put(0) };
        scenario.client.commit(deletion).await?;
        // The tier has refused a value of this size, and takes it once a compaction has freed the space.
        let is_accepted = async || scenario.client.commit(build_indexed_put(0)).await.is_ok();
        wait_until("a commit succeeds", 2, is_accepted).await?;
        // The copies of a running compaction can take that space from the final commit of the scenario.
        sleep_seconds(10).await;
        Ok(())
    })
}
