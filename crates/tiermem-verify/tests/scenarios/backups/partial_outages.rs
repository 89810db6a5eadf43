//! Backups and restores while a shard, the control group or an archive service is unavailable.

use object_store::memory::InMemory;
use tiermem_control::AccessCommand;
use tiermem_proto::{DEFAULT_TENANT, ErrorKind, GroupKey, NodeId};

use super::*;
use crate::fixture::{GROUP_COUNT, run_script_once, sleep_seconds};

/// Powers three members of `shard` off, so that the most shards keep a quorum and lose their leader. Commits
/// to one group of each available data shard, and returns those groups.
async fn write_beside_stopped_shard(scenario: &Scenario, shard: ShardId) -> Result<Vec<usize>> {
    let map = scenario.get_service(0)?.get_map()?;
    let has_quorum = |id: &ShardId, stopped: &[NodeId]| {
        !stopped.iter().all(|node| map.shards[id].replicas.contains(node))
    };
    let compute_rank = |stopped: &&[NodeId]| {
        let available = map.shards.iter().filter(|(id, _)| has_quorum(id, stopped));
        (
            available.clone().count(),
            available.filter(|(_, other)| stopped.contains(&other.replicas[0])).count(),
        )
    };
    let members = map.shards[&shard].replicas.repeat(2);
    let stopped =
        members.windows(3).max_by_key(compute_rank).context("the shard has no members")?;
    for node in stopped {
        scenario
            .cluster
            .power_off(scenario.cluster.find_machine(*node).context("no machine")?.index);
    }
    sleep_seconds(3).await;
    let mut groups = std::collections::BTreeMap::new();
    for group in 0..GROUP_COUNT {
        let (namespace, name) = scenario.workload.name_group(group);
        groups.insert(
            map.find_shard(GroupKey::new(DEFAULT_TENANT, &namespace, &name).as_bytes()),
            group,
        );
    }
    groups.retain(|id, _| has_quorum(id, stopped));
    ensure!(!groups.is_empty(), "no group is available");
    for group in groups.values() {
        scenario.write_turn(*group).await?;
    }
    Ok(groups.into_values().collect())
}

async fn check_backed_up(scenario: &Scenario, groups: Vec<usize>) -> Result<()> {
    let clone = create_isolated_nodes(scenario);
    clone.restore(CLONE).await?;
    let (reader, client) =
        (Workload::new(scenario.workload.options.clone()), SimulatedClient::new(clone.clone()));
    for group in groups {
        let version = reader.read(&client, group, None, false).await?.version;
        ensure!(version > 0, "no backup has group {group}");
    }
    clone.power_off_all();
    Ok(())
}

#[test]
fn backup_covers_the_other_shards_before_it_reports_an_unavailable_one() -> Result<()> {
    let options = ClusterOptions { node_count: 10, shard_count: 4, ..ClusterOptions::new(0) };
    run_script_once(options, async |scenario| {
        scenario.cluster.create_backup().await?;
        let groups = write_beside_stopped_shard(scenario, ShardId(1)).await?;
        let (service, mut cursor) =
            (get_leader_service(&scenario.cluster, 0)?, bytes::Bytes::new());
        let error = loop {
            let response = match service.create_backup(&cursor).await {
                Ok(response) => response,
                Err(error) => break error,
            };
            ensure!(response.pending_shard_count > 0, "the backup was confirmed");
            cursor = response.cursor;
        };
        check_backed_up(scenario, groups).await?;
        ensure!(error.message.contains("shard 1 has no reachable leader"), "error={error}");
        Ok(())
    })
}

#[test]
fn backup_covers_the_data_shards_before_it_reports_the_control_group() -> Result<()> {
    let options = ClusterOptions { node_count: 10, shard_count: 3, ..ClusterOptions::new(0) };
    run_script_once(options, async |scenario| {
        scenario.cluster.create_backup().await?;
        sleep_seconds(10).await;
        let groups = write_beside_stopped_shard(scenario, ShardId::CONTROL).await?;
        let service = (0..10).find_map(|index| scenario.get_service(index).ok());
        let (service, mut cursor) = (service.context("no node runs")?, bytes::Bytes::new());
        let cause = tiermem_proto::Error::unavailable("no control majority");
        let error = loop {
            match service.create_shard_backups(&cursor, cause.clone()).await {
                Ok(response) if response.pending_shard_count > 0 => cursor = response.cursor,
                result => break result.err().context("the backup was confirmed")?,
            }
        };
        ensure!(error.message.contains("no control majority"), "error={error}");
        check_backed_up(scenario, groups).await?;

        scenario.wait_until_healthy().await?;
        for _ in 0..30 {
            let response = service.create_backup(&cursor).await?;
            if response.pending_shard_count == 0 {
                return Ok(());
            }
            cursor = response.cursor;
            sleep_seconds(1).await;
        }
        anyhow::bail!("the backup is not complete after the return of the control group")
    })
}

#[test]
fn backup_fails_without_a_control_quorum_if_the_map_has_no_backup() -> Result<()> {
    let options = ClusterOptions { node_count: 10, shard_count: 3, ..ClusterOptions::new(0) };
    run_script_once(options, async |scenario| {
        scenario.cluster.create_backup().await?;
        let (name, change) = ("acme".into(), Default::default());
        let command = AccessCommand::PutTenant { name, change, may_create: true };
        get_leader_service(&scenario.cluster, 0)?.change_access(command).await?;
        let groups = write_beside_stopped_shard(scenario, ShardId::CONTROL).await?;
        let service = (0..10).find_map(|index| scenario.get_service(index).ok());
        let (service, mut cursor) = (service.context("no node runs")?, bytes::Bytes::new());
        let cause = tiermem_proto::Error::unavailable("no control majority");
        for poll_index in 0..30 {
            // A successful poll restarts the timeout of the client.
            if let Ok(response) = service.create_shard_backups(&cursor, cause.clone()).await {
                ensure!(poll_index < 10, "poll {poll_index} has succeeded: {response:?}");
                cursor = response.cursor;
            }
            sleep_seconds(1).await;
        }
        scenario.wait_until_healthy().await?;
        scenario.cluster.create_backup().await?;
        check_backed_up(scenario, groups).await
    })
}

#[test]
fn new_leader_backs_up_without_a_control_quorum() -> Result<()> {
    let options = ClusterOptions { node_count: 10, shard_count: 3, ..create_options(15, 3600) };
    run_script_once(options, async |scenario| {
        scenario.cluster.create_backup().await?;
        sleep_seconds(10).await;
        let groups = write_beside_stopped_shard(scenario, ShardId::CONTROL).await?;
        sleep_seconds(20).await;
        check_backed_up(scenario, groups).await
    })
}

#[test]
fn restore_refuses_an_archive_without_one_of_its_services() -> Result<()> {
    run_script_once(ClusterOptions::new(0), async |scenario| {
        let (source, appended) = (&scenario.cluster, Arc::new(InMemory::new()));
        source.create_backup().await?;
        *source.appended_archive.lock() = Some(appended.clone());
        source.power_off_all();
        scenario.wait_until_healthy().await?;
        scenario.write_turns().await?;
        source.create_backup().await?;
        let expected = read_groups(scenario, source).await?;
        source.power_off_all();

        let target = create_isolated_nodes(scenario);
        let restart_with_service = |service| {
            target.power_off_all();
            *target.appended_archive.lock() = Some(Arc::new(service));
            target.heal();
        };
        for request in [Default::default(), CLONE] {
            expect_refusal(&target, request, "2 archive services").await?;
        }
        restart_with_service(InMemory::new());
        expect_refusal(&target, Default::default(), "2 archive services").await?;
        restart_with_service(appended.fork());
        target.restore(Default::default()).await?;
        ensure!(read_groups(scenario, &target).await? == expected, "the groups differ");
        target.power_off_all();
        Ok(())
    })
}

/// BACKUP-54
#[test]
fn accepted_loss_of_an_archive_service_restores_earlier_backups() -> Result<()> {
    // The seed decides which service gets the rows and the payloads of a backup.
    (0..8).try_for_each(|seed| restore_without_appended_service(seed, true))
}

#[test]
fn accepted_loss_of_an_archive_service_skips_backups_without_their_rows() -> Result<()> {
    (0..2).try_for_each(|seed| restore_without_appended_service(seed, false))
}

fn restore_without_appended_service(seed: u64, has_later_turns: bool) -> Result<()> {
    let options = ClusterOptions { shard_count: 12, ..ClusterOptions::new(seed) };
    run_script_once(options, async |scenario| {
        let source = &scenario.cluster;
        scenario.write_turns().await?;
        source.create_backup().await?;
        let expected = read_groups(scenario, source).await?;
        *source.appended_archive.lock() = Some(Arc::new(InMemory::new()));
        source.power_off_all();
        scenario.wait_until_healthy().await?;
        if has_later_turns {
            scenario.write_turns().await?;
        }
        let later = read_groups(scenario, source).await?;
        for _ in 0..2 {
            source.create_backup().await?;
        }
        source.power_off_all();

        let target = create_isolated_nodes(scenario);
        target.power_off_all();
        *target.appended_archive.lock() = Some(Arc::new(InMemory::new()));
        target.heal();
        let mut request = api::RestoreRequest { accept_data_loss: true, ..Default::default() };
        for poll_count in 0.. {
            sleep_seconds(1).await;
            let result = target.poll_restore(&request).await;
            ensure!(poll_count < 60, "result={result:?}");
            match result {
                Ok(response) if response.is_complete => break,
                Ok(response) => request.restore_id = response.restore_id,
                Err(error) if has_later_turns && error.to_string().contains("backups skip") => {
                    request.set_incomplete_backups(api::IncompleteBackupPolicy::Skip);
                }
                Err(error) => ensure!(error.kind() != ErrorKind::InvalidArgument, error),
            }
        }
        sleep_seconds(10).await;
        get_leader_service(&target, 0)?.take_archive_ownership().await?;
        target.create_backup().await?;
        for (group, actual) in read_groups(scenario, &target).await?.iter().enumerate() {
            ensure!([&expected[group], &later[group]].contains(&actual), "group {group} differs");
        }
        target.power_off_all();
        Ok(())
    })
}

/// Sends `call` to each running node of `cluster`, and returns the first success.
async fn call_any_node<T>(
    cluster: &Cluster,
    call: impl AsyncFn(Arc<NodeService>) -> tiermem_proto::Result<T>,
) -> Result<T> {
    for _ in 0..60 {
        for service in cluster.list_machines().iter().filter_map(|machine| machine.get_service()) {
            if let Ok(result) = call(service).await {
                return Ok(result);
            }
        }
        sleep_seconds(1).await;
    }
    anyhow::bail!("no node has served the call")
}

/// BACKUP-59. It declares the loss only if the runbook does so before its backup.
#[test]
fn runbook_for_a_lost_shard_keeps_the_writes_of_the_shards_with_survivors() -> Result<()> {
    let runbooks = include_str!("../../../../../docs/operations/runbooks.md");
    let (_, section) =
        runbooks.split_once("## All five members of a shard").context("no runbook")?;
    let (first_steps, _) = section.split_once("`tiermem backup`").context("no backup step")?;
    let options = ClusterOptions { node_count: 10, shard_count: 20, ..create_options(900, 3600) };
    tiermem_verify::simulation::run_scenario(options, async |source| {
        sleep_seconds(10).await;
        source.create_backup().await?;
        let namespaces = Vec::from_iter((0..100).map(|index| format!("user-{index}")));
        for namespace in &namespaces {
            // An empty value has no payload that the lost nodes could take with them.
            let request = api::CommitRequest {
                namespace: namespace.clone(),
                group: "group".into(),
                puts: vec![api::Put { name: "state".into(), ..Default::default() }],
                ..Default::default()
            };
            call_any_node(&source, async |service| service.commit(DEFAULT_TENANT, &request).await)
                .await?;
        }
        sleep_seconds(5).await;
        let map = get_leader_service(&source, 0)?.get_map()?;
        let count_shared = |left: &[NodeId], id: ShardId| {
            map.shards[&id].replicas.iter().filter(|node| left.contains(node)).count()
        };
        let lost_nodes = map.data_shards().map(|(_, shard)| shard.replicas.clone());
        let lost_nodes = lost_nodes
            .min_by_key(|nodes| count_shared(nodes, ShardId::CONTROL))
            .context("no shard")?;
        let mut names = Vec::new();
        source.accept_payload_loss();
        source.skip_deletion_audits();
        let machines =
            Vec::from_iter(lost_nodes.iter().filter_map(|node| source.find_machine(*node)));
        for machine in machines {
            names.push(machine.name());
            source.destroy(machine.index);
        }
        sleep_seconds(10).await;

        if first_steps.contains("declare-lost NAME... --accept-data-loss") {
            let request =
                api::DeclareLostRequest { names, accept_data_loss: true, ..Default::default() };
            call_any_node(&source, async |service| service.declare_lost(&request).await).await?;
            (0..5).for_each(|_| drop(source.add_machine()));
            sleep_seconds(60).await;
        }
        ensure!(source.create_backup().await.is_err(), "the backup was confirmed");
        source.power_off_all();
        let target = source.create_empty_nodes(5, source.archive.fork(0));
        target.restore(api::RestoreRequest::default()).await?;

        let mut resumed_count = 0;
        for namespace in namespaces {
            let shard =
                map.find_shard(GroupKey::new(DEFAULT_TENANT, &namespace, "group").as_bytes());
            let lost_count = count_shared(&lost_nodes, shard);
            resumed_count += usize::from((3..5).contains(&lost_count));
            let request = api::StatRequest { namespace, group: "group".into() };
            let stat = call_any_node(&target, async |service| {
                service.stat(DEFAULT_TENANT, &request).await
            })
            .await?;
            ensure!(stat.version > 0 || lost_count == 5, "shard {shard} was rolled back");
        }
        ensure!(resumed_count > 0, "no other shard has lost its quorum");
        target.power_off_all();
        Ok(())
    })
}
