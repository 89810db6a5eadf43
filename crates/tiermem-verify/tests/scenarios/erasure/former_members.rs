//! A node keeps the copies of a shard that it has left in the segments that it shares with others.

use tiermem_storage::disk::FileName;

use super::*;

const NAMESPACE_COUNT: usize = 100;

fn format_value(index: usize) -> String {
    format!("deleted value {index:04}")
}

/// Sends a commit to the group of the namespace `index`.
async fn send_commit(scenario: &Scenario, index: usize, commit: api::CommitRequest) -> Result<()> {
    for machine in scenario.cluster.list_machines() {
        let Some(service) = machine.get_service() else { continue };
        let request = api::CommitRequest {
            namespace: index.to_string(),
            group: "group".into(),
            ..commit.clone()
        };
        if service.commit(DEFAULT_TENANT, &request).await.is_ok() {
            return Ok(());
        }
    }
    anyhow::bail!("no node leads the namespace {index}")
}

/// Whether `machine` has a replica of the shard of the namespace `index`.
fn has_replica(scenario: &Scenario, machine: usize, index: usize) -> Result<bool> {
    let key = GroupKey::new(DEFAULT_TENANT, &index.to_string(), "group");
    let shard = scenario.get_service(machine)?.get_map()?.find_shard(key.as_bytes());
    Ok(scenario.get_replica_status(machine, shard.0).is_some())
}

/// Finds a machine and a namespace whose value is in its segments, although it has no replica.
async fn find_former_holder(scenario: &Scenario) -> Result<(usize, usize)> {
    for machine in 0..5 {
        let disk = scenario.cluster.get_machine(machine).get_storage().disk;
        let mut files = disk.list_files().await?;
        // A spare file has the bytes of a deleted segment, but each pass removes it.
        files.retain(|(file, _)| matches!(file, FileName::Segment(_)));
        for (file, length) in files {
            let content = disk.read(file, 0, length as usize).await?;
            let content = String::from_utf8_lossy(&content);
            for index in 0..NAMESPACE_COUNT {
                if !has_replica(scenario, machine, index)? && content.contains(&format_value(index))
                {
                    return Ok((machine, index));
                }
            }
        }
    }
    anyhow::bail!("no former member has a value")
}

/// ERASE-42
#[test]
fn node_that_regains_a_replica_erases_the_deletions_that_the_shard_has_forgotten() -> Result<()> {
    let mut options = ClusterOptions { shard_count: 12, ..ClusterOptions::new(0) };
    // The repair of a failed machine would release all its segments.
    options.config.cluster.failure_timeout = Duration::from_secs(60);
    run_script_once(options.without_inline_commits(), async |scenario| {
        let cluster = &scenario.cluster;
        sleep_seconds(10).await;
        for index in 0..NAMESPACE_COUNT {
            let puts = [("deleted", format_value(index)), ("kept", "k".repeat(500))].map(
                |(name, data)| api::Put {
                    name: name.into(),
                    data: data.into(),
                    ..Default::default()
                },
            );
            let commit = api::CommitRequest { puts: puts.into(), ..Default::default() };
            send_commit(scenario, index, commit).await?;
        }
        // After their compaction, the segments gain too little from a second one when a shard leaves.
        sleep_seconds(120).await;
        cluster.add_machine();
        sleep_seconds(60).await;
        let (machine, index) = find_former_holder(scenario).await?;

        // After a power cut, its open segment would have no directory, and so be erased in any case.
        cluster.partition(&[machine]);
        sleep_seconds(5).await;
        let deletion = api::CommitRequest { deletes: vec!["deleted".into()], ..Default::default() };
        send_commit(scenario, index, deletion).await?;
        let other_service = scenario.get_service((machine + 1) % 5)?;
        let waits_only_for_machine =
            async || other_service.erase(1).await.is_ok_and(|reply| reply.pending.len() == 1);
        wait_until("the members have erased the value", 60, waits_only_for_machine).await?;
        scenario.wait_until_healthy().await?;
        let drained = cluster.get_machine((machine + 1) % 5);
        let service = scenario.get_service(machine)?;
        service.drain(&drained.name()).await?;
        let drained_service = scenario.get_service(drained.index)?;
        wait_until("the node is drained", 300, async || drained_service.count_replicas() == 0)
            .await?;
        ensure!(has_replica(scenario, machine, index)?, "the replica has not returned");

        let kinds = find_bytes(scenario, format_value(index).as_bytes()).await?;
        ensure!(kinds == ["segments"], "before the erasure, the value is in {kinds:?}");

        let is_erased = async || service.erase(2).await.is_ok_and(|reply| reply.pending.is_empty());
        wait_until("the erasure is complete", 120, is_erased).await?;
        let kinds = find_bytes(scenario, format_value(index).as_bytes()).await?;
        ensure!(kinds.is_empty(), "the value remains in {kinds:?}");
        Ok(())
    })
}
