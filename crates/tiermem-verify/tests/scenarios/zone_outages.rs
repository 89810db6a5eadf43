//! The outage of one of three zones, and its return.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use bytesize::ByteSize;
use futures::{StreamExt, TryStreamExt, stream};
use tiermem_control::ClusterMap;
use tiermem_node::cluster_status::{describe_cluster, merge_node_status};
use tiermem_proto::{Location, NodeId, api};
use tiermem_verify::simulation::ClusterOptions;
use tiermem_verify::workload::Store;

use crate::fixture::{Scenario, run_script_once, sleep_seconds, wait_until};

const NODE_COUNT: usize = 9;
const ZONE_COUNT: usize = 3;
const FILE_BYTES: usize = 128 << 10;
/// Their copies take 65% of the 12 MiB that each node has for commits.
const FILLING_FILE_COUNT: usize = 187;

fn create_options() -> ClusterOptions {
    let mut options = ClusterOptions::new(0).without_inline_commits();
    (options.node_count, options.zone_count, options.shard_count) = (NODE_COUNT, ZONE_COUNT, 9);
    options.config.archive.durable = Some(false);
    options.config.nvme.scrub_interval = Duration::from_secs(3600);
    options.config.dram.capacity = ByteSize(0);
    options
}

fn list_zone_machines(zone_index: usize) -> impl Iterator<Item = usize> {
    (zone_index..NODE_COUNT).step_by(ZONE_COUNT)
}

fn stop_zone(scenario: &Scenario, zone_index: usize) {
    list_zone_machines(zone_index).for_each(|index| scenario.cluster.power_off(index));
}

pub fn get_map(scenario: &Scenario) -> Result<ClusterMap> {
    let services = scenario.cluster.list_machines().into_iter().filter_map(|m| m.get_service());
    let maps = services.filter_map(|service| service.get_map().ok());
    maps.max_by_key(|map| map.version).context("no node is running")
}

/// The result of `tiermem status`.
pub fn get_status(scenario: &Scenario) -> Result<api::ClusterStatus> {
    let (map, statuses) = (get_map(scenario)?, scenario.cluster.collect_statuses());
    let nodes = map.nodes.iter().map(|(id, record)| {
        let reported = statuses.iter().find(|status| status.node_id == id.0);
        merge_node_status(*id, record, &map, reported.cloned())
    });
    Ok(describe_cluster(&map, nodes.collect(), &Default::default()))
}

pub async fn wait_for_status(
    scenario: &Scenario,
    description: &str,
    condition: impl Fn(&api::ClusterStatus) -> bool,
) -> Result<()> {
    let is_reached = async || get_status(scenario).is_ok_and(|status| condition(&status));
    let result = wait_until(description, 60, is_reached).await;
    result.with_context(|| format!("problems={:?}", get_status(scenario).map(|s| s.problems)))
}

/// Stores a file in a new group. With an `idle_time`, that is an import, and no use of its namespace.
async fn write_file(
    scenario: &Scenario,
    namespace: String,
    group: &str,
    idle_time: Duration,
) -> Result<()> {
    let data = Bytes::from(vec![7; FILE_BYTES]);
    let request = api::CommitRequest {
        namespace,
        group: group.into(),
        puts: vec![api::Put { name: "file".into(), data, ..Default::default() }],
        imported: (!idle_time.is_zero())
            .then_some(api::commit_request::Imported::IdleTimeUs(idle_time.as_micros() as u64)),
        ..Default::default()
    };
    Ok(scenario.client.commit(request).await.map(drop)?)
}

/// Stores one file in each of `count` new namespaces.
async fn write_files(
    scenario: &Scenario,
    prefix: &str,
    count: usize,
    idle_time: Duration,
) -> Result<()> {
    let writes = (0..count)
        .map(|index| write_file(scenario, format!("{prefix}-{index}"), "group", idle_time));
    stream::iter(writes).buffer_unordered(4).try_collect().await
}

/// The nodes with a local copy of each live payload.
fn list_holder_sets(scenario: &Scenario) -> Vec<BTreeSet<NodeId>> {
    let payloads = scenario.cluster.list_live_payloads().into_iter();
    payloads.map(|(_, p)| p.locations.iter().filter_map(Location::holder).collect()).collect()
}

fn is_in_first_zone(node: NodeId) -> bool {
    list_zone_machines(0).any(|index| index + 1 == node.0 as usize)
}

/// The fewest copies that a payload has outside the first zone.
fn count_min_surviving_copies(scenario: &Scenario) -> Option<usize> {
    let count_copies = |set: BTreeSet<_>| set.into_iter().filter(|n| !is_in_first_zone(*n)).count();
    list_holder_sets(scenario).into_iter().map(count_copies).min()
}

#[test]
fn commits_continue_although_the_survivors_cannot_hold_three_copies() -> Result<()> {
    run_script_once(create_options(), async |scenario| {
        scenario.cluster.skip_deletion_audits();
        write_files(scenario, "old", FILLING_FILE_COUNT, Duration::ZERO).await?;
        stop_zone(scenario, 0);
        sleep_seconds(20).await;
        ensure!(count_min_surviving_copies(scenario) >= Some(2), "a payload has a single copy");
        write_files(scenario, "new", 12, Duration::ZERO).await?;
        scenario.cluster.heal();
        wait_for_status(scenario, "the cluster is healthy", |status| status.healthy).await
    })
}

#[test]
fn healthy_cluster_survives_the_outage_of_a_second_zone() -> Result<()> {
    run_script_once(create_options(), async |scenario| {
        write_files(scenario, "old", 27, Duration::ZERO).await?;
        scenario.spawn_load();
        stop_zone(scenario, 0);
        sleep_seconds(20).await;
        scenario.cluster.heal();
        wait_for_status(scenario, "the cluster is healthy", |status| status.healthy).await?;
        stop_zone(scenario, 1);
        let writes = write_files(scenario, "new", 27, Duration::ZERO);
        tokio::time::timeout(Duration::from_secs(10), writes)
            .await
            .context("a shard has stopped")?
    })
}

/// The failures that `status` tolerates: a number of nodes, and a number of zones.
fn count_tolerated_failures(status: &api::ClusterStatus) -> Option<(u32, usize)> {
    status.tolerance.as_ref().map(|tolerance| (tolerance.node_count, tolerance.zones.len()))
}

pub fn has_condition(status: &api::ClusterStatus, code: &str) -> bool {
    status.conditions.iter().any(|condition| condition.code == code)
}

#[test]
fn returning_zone_gets_its_replicas_back_and_keeps_its_copies() -> Result<()> {
    let mut options = create_options();
    options.config.cluster.failure_timeout = Duration::from_secs(30);
    run_script_once(options, async |scenario| {
        write_files(scenario, "old", 54, Duration::ZERO).await?;
        let list_layout = || {
            let shards = get_map(scenario)?.shards;
            anyhow::Ok(Vec::from_iter(
                shards.values().map(|s| (s.replicas[0], BTreeSet::from_iter(s.replicas.clone()))),
            ))
        };
        let (layout, holder_sets) = (list_layout()?, list_holder_sets(scenario));
        ensure!(count_min_surviving_copies(scenario) == Some(1));
        ensure!(count_tolerated_failures(&get_status(scenario)?) == Some((2, 3)));

        stop_zone(scenario, 0);
        wait_for_status(scenario, "it reports single copies", |s| has_condition(s, "single_copy"))
            .await?;
        sleep_seconds(12).await;
        let status = get_status(scenario)?;
        ensure!(count_min_surviving_copies(scenario) == Some(2), "a payload has a single copy");
        ensure!(!has_condition(&status, "single_copy"), "problems={:?}", status.problems);
        ensure!(count_tolerated_failures(&status) == Some((0, 0)));
        let has_four_voters = |status: &_| count_tolerated_failures(status) == Some((1, 0));
        wait_for_status(scenario, "it survives a further failure", has_four_voters).await?;
        ensure!(has_condition(&get_status(scenario)?, "repair_deferred"));

        scenario.cluster.heal();
        wait_for_status(scenario, "the cluster is healthy", |status| status.healthy).await?;
        sleep_seconds(10).await;
        ensure!(list_layout()? == layout, "layout={:?}, expected {layout:?}", list_layout()?);
        for (old, new) in holder_sets.iter().zip(list_holder_sets(scenario)) {
            let expected_count = old.iter().filter(|node| is_in_first_zone(**node)).count() / 2;
            ensure!(old.difference(&new).count() == expected_count, "{old:?} became {new:?}");
        }
        Ok(())
    })
}

#[test]
fn cluster_is_unhealthy_after_a_long_outage_until_no_zone_has_a_majority() -> Result<()> {
    run_script_once(create_options(), async |scenario| {
        write_files(scenario, "old", 27, Duration::ZERO).await?;
        stop_zone(scenario, 0);
        sleep_seconds(110).await;
        wait_for_status(scenario, "the zone is replaced", |status| status.healthy).await?;
        ensure!(count_min_surviving_copies(scenario) == Some(3));
        ensure!(count_tolerated_failures(&get_status(scenario)?) == Some((2, 0)));
        scenario.cluster.heal();
        let is_restored = |status: &api::ClusterStatus| {
            status.healthy && status.nodes.iter().all(|node| node.reachable)
        };
        wait_for_status(scenario, "the cluster is healthy", is_restored).await?;
        ensure!(count_tolerated_failures(&get_status(scenario)?) == Some((2, 3)));
        Ok(())
    })
}

#[test]
fn repair_of_a_lost_zone_leaves_space_for_commits_and_ends_on_new_nodes() -> Result<()> {
    let mut options = create_options();
    options.config.nvme.capacity = ByteSize::mib(40);
    run_script_once(options, async |scenario| {
        scenario.cluster.skip_deletion_audits();
        write_files(scenario, "old", 3 * FILLING_FILE_COUNT, Duration::ZERO).await?;
        list_zone_machines(0).for_each(|index| scenario.cluster.destroy(index));
        sleep_seconds(10).await;
        let names = list_zone_machines(0).map(|index| scenario.cluster.get_machine(index).name());
        let request = api::DeclareLostRequest { names: names.collect(), ..Default::default() };
        scenario.get_service(1)?.declare_lost(&request).await?;
        sleep_seconds(30).await;
        let lacks_space = |status: &_| has_condition(status, "repair_lacks_space");
        wait_for_status(scenario, "the repair waits for space", lacks_space).await?;
        write_files(scenario, "new", 18, Duration::ZERO).await?;
        (0..ZONE_COUNT).for_each(|_| drop(scenario.cluster.add_machine()));
        scenario.cluster.wait_until_healthy(Duration::from_secs(180)).await
    })
}

#[test]
fn warm_copies_of_recent_groups_and_active_namespaces_are_rebuilt_first() -> Result<()> {
    let mut options = ClusterOptions { shard_count: 1, ..create_options() };
    options.config.archive.durable = Some(true);
    options.config.cluster.failure_timeout = Duration::from_secs(60);
    run_script_once(options, async |scenario| {
        let hour = Duration::from_secs(3600);
        write_files(scenario, "recent", 2, 12 * hour).await?;
        write_files(scenario, "old", 2, 720 * hour).await?;
        let is_warm = async || list_holder_sets(scenario).iter().all(|set| set.len() == 1);
        wait_until("all files are warm", 60, is_warm).await?;
        let leader = scenario.find_leader()?;
        let list_rebuilt_namespaces = || {
            let is_rebuilt =
                |copy: &Location| copy.holder().is_some_and(|n| n.0 as usize != leader + 1);
            let payloads = scenario.cluster.list_live_payloads().into_iter();
            let names = payloads
                .filter(|(_, p)| p.locations.iter().any(is_rebuilt))
                .map(|(key, _)| key.decode_names());
            let namespaces =
                names.filter_map(|[_, namespace, group]| (group == "group").then_some(namespace));
            Vec::from_iter(BTreeSet::from_iter(namespaces))
        };
        let first_scan = scenario.breakpoints.set("Promotion.after_cutover");
        stop_zone(scenario, leader % ZONE_COUNT);
        let hit = first_scan.wait_for_hit().await?;
        ensure!(list_rebuilt_namespaces() == ["recent-0", "recent-1"]);
        write_file(scenario, "old-1".into(), "new", Duration::ZERO).await?;
        sleep_seconds(2).await;
        ensure!(list_rebuilt_namespaces() == ["old-1", "recent-0", "recent-1"]);
        drop(hit);
        wait_until("all copies are rebuilt", 5, async || list_rebuilt_namespaces().len() == 4).await
    })
}

#[test]
fn zone_that_accepts_no_connection_from_other_zones_stays_down() -> Result<()> {
    run_script_once(create_options(), async |scenario| {
        let cluster = &scenario.cluster;
        cluster.network.lock().blocked_peer_ports.extend(list_zone_machines(0));
        cluster.network.lock().shares_firewall = true;
        let list_down_nodes = || {
            let nodes = get_map(scenario).map(|map| {
                Vec::from_iter(map.nodes.keys().filter(|id| map.is_down(**id)).map(|id| id.0))
            });
            nodes.unwrap_or_default()
        };
        wait_until("the zone is down", 40, async || list_down_nodes() == [1, 4, 7]).await?;
        let has_four_voters = |status: &_| matches!(count_tolerated_failures(status), Some((1, _)));
        wait_for_status(scenario, "it survives a further failure", has_four_voters).await?;
        let leader = cluster.find_leader(0).context("the control group has no leader")?;
        cluster.power_off(leader);
        cluster.power_on(leader);
        for _ in 0..20 {
            sleep_seconds(1).await;
            ensure!(list_down_nodes() == [1, 4, 7], "down_nodes={:?}", list_down_nodes());
        }
        cluster.heal();
        wait_until("the zone is up", 5, async || list_down_nodes().is_empty()).await
    })
}

#[test]
fn control_election_does_not_extend_the_wait_for_a_zone() -> Result<()> {
    run_script_once(create_options(), async |scenario| {
        let cluster = &scenario.cluster;
        let count_awaited_nodes =
            || get_map(scenario).map(|map| map.extension.outages.awaited_nodes.len()).ok();
        stop_zone(scenario, 0);
        sleep_seconds(100).await;
        let leader = cluster.find_leader(0).context("the control group has no leader")?;
        cluster.power_off(leader);
        cluster.power_on(leader);
        sleep_seconds(15).await;
        ensure!(count_awaited_nodes() == Some(3), "count={:?}", count_awaited_nodes());
        // 31 times `failure_timeout` are 124 s.
        wait_until("no node is awaited", 20, async || count_awaited_nodes() == Some(0)).await
    })
}

#[test]
fn planned_stop_defers_the_rebuild_of_warm_copies() -> Result<()> {
    let mut options = ClusterOptions { shard_count: 1, ..create_options() };
    options.config.archive.durable = Some(true);
    run_script_once(options, async |scenario| {
        write_files(scenario, "old", 4, Duration::from_secs(12 * 3600)).await?;
        let is_warm = async || list_holder_sets(scenario).iter().all(|set| set.len() == 1);
        wait_until("all files are warm", 60, is_warm).await?;
        let (leader, expected) = (scenario.find_leader()?, list_holder_sets(scenario));
        let service = scenario.get_service(scenario.list_followers()?[0])?;
        let names = vec![scenario.cluster.get_machine(leader).name()];
        let request = api::PlanStopRequest { names, duration_us: 60_000_000 };
        service.plan_stop(&request).await?;
        scenario.cluster.power_off(leader);
        sleep_seconds(40).await;
        let actual = list_holder_sets(scenario);
        ensure!(actual == expected, "holders={actual:?}, expected {expected:?}");
        let is_rebuilt = async || list_holder_sets(scenario).iter().all(|s| !expected.contains(s));
        wait_until("the copies are rebuilt after the planned stop", 60, is_rebuilt).await
    })
}

/// ZONE-8. The check uses the desired replicas, which include the targets of the moves.
#[test]
fn planned_stop_of_a_majority_is_refused() -> Result<()> {
    run_script_once(ClusterOptions::new(0), async |scenario| {
        sleep_seconds(5).await;
        let service = scenario.get_service(0)?;
        let names = (2..5).map(|index| scenario.cluster.get_machine(index).name()).collect();
        let result =
            service.plan_stop(&api::PlanStopRequest { names, duration_us: 60_000_000 }).await;
        ensure!(format!("{result:?}").contains("a majority of voters"), "result={result:?}");
        ensure!(service.get_map()?.extension.outages.planned_stops.is_empty(), "a stop is planned");
        Ok(())
    })
}
