//! Repairs, moves and erasure on nodes that are about 90% full.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Context;
use tiermem_proto::{Location, NodeId, PayloadId};

use super::*;
use crate::erasure::find_bytes;
use crate::fixture::run_script_once;
use crate::zone_outages::{get_status, has_condition, wait_for_status};

const FILE_BYTES: usize = 100_000;
/// The part of `nvme.capacity` that commits cannot use.
const RESERVE_BYTES: u64 = 4 << 20;

fn create_cluster_options(node_count: usize) -> ClusterOptions {
    let mut options = ClusterOptions { node_count, shard_count: 6, ..create_options() };
    options.config.nvme.capacity = ByteSize::mib(24);
    options.without_inline_commits()
}

fn format_marker(namespace: &str) -> String {
    format!("the value of {namespace};")
}

async fn write_value(scenario: &Scenario, namespace: &str, size: usize) -> Result<()> {
    let mut data = format_marker(namespace).into_bytes();
    data.resize(size, 7);
    let mut request = build_put("group", "value", 0);
    (request.namespace, request.puts[0].data) = (namespace.into(), data.into());
    Ok(scenario.client.commit(request).await.map(drop)?)
}

async fn delete_value(scenario: &Scenario, namespace: &str) -> Result<()> {
    let mut request = build_put("group", "value", 0);
    (request.namespace, request.puts) = (namespace.into(), Vec::new());
    request.deletes.push("value".into());
    Ok(scenario.client.commit(request).await.map(drop)?)
}

/// Writes one file to each of `file_count` namespaces. Returns those for which the tier had space.
async fn write_files(scenario: &Scenario, file_count: usize) -> Vec<String> {
    scenario.cluster.skip_deletion_audits();
    sleep_seconds(10).await;
    let mut namespaces = Vec::new();
    for namespace in (0..file_count).map(|index| format!("user-{index}")) {
        if write_value(scenario, &namespace, FILE_BYTES).await.is_ok() {
            namespaces.push(namespace);
        }
    }
    sleep_seconds(10).await;
    namespaces
}

fn get_used_bytes(scenario: &Scenario, machine: usize) -> Result<u64> {
    Ok(scenario.get_service(machine)?.get_node_status().nvme_bytes)
}

/// Restarts each node with the capacity at which it has `utilization`.
async fn set_utilization(scenario: &Scenario, utilization: f64) -> Result<()> {
    for machine in 0..scenario.cluster.options.node_count {
        let mut config = scenario.cluster.options.config.clone();
        let usable_bytes = (get_used_bytes(scenario, machine)? as f64 / utilization) as u64;
        config.nvme.capacity = ByteSize(usable_bytes + RESERVE_BYTES);
        scenario.cluster.power_off(machine);
        scenario.cluster.set_config(machine, config);
    }
    scenario.wait_until_healthy().await
}

type PayloadHolders = BTreeMap<PayloadId, BTreeSet<NodeId>>;

fn list_payload_holders(scenario: &Scenario) -> PayloadHolders {
    let payloads = scenario.cluster.list_live_payloads().into_iter();
    let list_holders = |copies: &[Location]| copies.iter().filter_map(Location::holder).collect();
    payloads.map(|(_, payload)| (payload.id, list_holders(&payload.locations))).collect()
}

/// Checks that no node has taken a copy of a payload in `initial`, as required from 90% on.
fn check_no_new_holders(scenario: &Scenario, initial: &PayloadHolders) -> Result<()> {
    let mut current = list_payload_holders(scenario);
    current.retain(|id, holders| initial.get(id).is_some_and(|old| !holders.is_subset(old)));
    ensure!(current.is_empty(), "nodes above 90% have taken copies of {} payloads", current.len());
    Ok(())
}

/// Drains machine 1, and returns its node once its copies wait for space.
async fn start_stalled_drain(scenario: &Scenario) -> Result<NodeId> {
    let (machine, service) = (scenario.cluster.get_machine(1), scenario.get_service(1)?);
    scenario.get_service(0)?.drain(&machine.name()).await?;
    wait_until("the replicas have moved", 120, async || service.count_replicas() == 0).await?;
    sleep_seconds(30).await;
    Ok(NodeId(service.get_node_status().node_id))
}

/// Frees the space for all waiting copies, because the fixture requires the end of each repair.
async fn delete_half_of_values(scenario: &Scenario, namespaces: &[String]) -> Result<()> {
    for namespace in namespaces.iter().step_by(2) {
        delete_value(scenario, namespace).await?;
    }
    sleep_seconds(120).await;
    Ok(())
}

/// ERASE-48
#[test]
fn erasure_ends_while_a_drain_waits_for_space() -> Result<()> {
    run_script_once(create_cluster_options(6), async |scenario| {
        let namespaces = write_files(scenario, 450).await;
        let node = start_stalled_drain(scenario).await?;
        let initial_holders = list_payload_holders(scenario);
        let (group, _) = (scenario.cluster.list_live_payloads().into_iter())
            .find(|(_, payload)| payload.locations.iter().any(|copy| copy.holder() == Some(node)))
            .context("the drain has ended")?;
        let ([_, namespace, _], initial_bytes) =
            (group.decode_names(), get_used_bytes(scenario, 1)?);

        delete_value(scenario, &namespace).await?;
        wait_for_erasure(scenario).await?;
        let kinds = find_bytes(scenario, format_marker(&namespace).as_bytes()).await?;
        ensure!(kinds.is_empty(), "the value remains in {kinds:?}");
        let used_bytes = get_used_bytes(scenario, 1)?;
        ensure!(
            used_bytes + (2 << 20) >= initial_bytes,
            "segments without a deletion have moved: initial_bytes={initial_bytes}, used_bytes={used_bytes}"
        );
        check_no_new_holders(scenario, &initial_holders)?;
        delete_half_of_values(scenario, &namespaces).await
    })
}

/// ERASE-49
#[test]
fn erasure_ends_while_a_drain_waits_with_deletions_in_all_segments() -> Result<()> {
    const NOTE: &[u8] = b"the deleted note;";
    const RECORD: &[u8] = b"the trimmed record;";
    run_script_once(create_cluster_options(6), async |scenario| {
        scenario.cluster.skip_deletion_audits();
        sleep_seconds(10).await;
        let namespaces = Vec::from_iter((0..300).map(|index| format!("user-{index}")));
        let build_commit = |namespace: &String| api::CommitRequest {
            namespace: namespace.clone(),
            group: "group".into(),
            ..Default::default()
        };
        for namespace in &namespaces {
            write_value(scenario, namespace, FILE_BYTES).await?;
            let mut request = build_commit(namespace);
            request.puts.push(api::Put {
                name: "note".into(),
                data: NOTE.into(),
                ..Default::default()
            });
            let records = vec![RECORD.into(), "the remaining record".into()];
            request.appends.push(api::Append { name: "trace".into(), records });
            scenario.client.commit(request).await?;
        }
        sleep_seconds(30).await;
        set_utilization(scenario, 0.97).await?;
        start_stalled_drain(scenario).await?;
        let initial_holders = list_payload_holders(scenario);

        for (index, namespace) in namespaces.iter().enumerate() {
            let mut request = build_commit(namespace);
            request.deletes.push("note".into());
            match index % 20 {
                0 => {
                    let bound = Some(api::trim::Bound::BeforeOffset(1));
                    request.trims.push(api::Trim { name: "trace".into(), bound });
                }
                _ => request.deletes.push("trace".into()),
            }
            scenario.client.commit(request).await?;
        }
        wait_for_erasure(scenario).await?;
        for pattern in [NOTE, RECORD] {
            let kinds = find_bytes(scenario, pattern).await?;
            ensure!(kinds.is_empty(), "{} remains in {kinds:?}", pattern.escape_ascii());
        }
        check_no_new_holders(scenario, &initial_holders)?;
        delete_half_of_values(scenario, &namespaces).await
    })
}

/// SPACE-23
#[test]
fn repair_above_eighty_percent_avoids_the_node_without_space() -> Result<()> {
    // With most other seeds, even a ranking by hash alone ends the repair.
    [1, 4].into_iter().try_for_each(check_repair_beside_full_node)
}

fn check_repair_beside_full_node(seed: u64) -> Result<()> {
    let mut options = ClusterOptions { seed, ..create_cluster_options(5) };
    options.config.nvme.scrub_interval = Duration::from_secs(30);
    run_script_once(options, async |scenario| {
        let cluster = &scenario.cluster;
        write_files(scenario, 280).await;
        set_utilization(scenario, 0.88).await?;
        let storage = cluster.get_machine(0).get_storage();
        storage.set_disk_capacity_bytes(get_used_bytes(scenario, 0)? + (20 << 20));
        sleep_seconds(10).await;
        let node = NodeId(scenario.get_service(1)?.get_node_status().node_id);
        let list_copies = || {
            let payloads = cluster.list_live_payloads().into_iter();
            let copies = payloads.flat_map(|(_, payload)| payload.locations);
            Vec::from_iter(copies.filter(|copy| copy.holder() == Some(node)))
        };
        let corrupt_copies = Vec::from_iter(list_copies().into_iter().step_by(30));
        corrupt_copies.iter().for_each(|copy| cluster.flip_bit(1, *copy));
        let is_repaired = async || list_copies().iter().all(|copy| !corrupt_copies.contains(copy));
        wait_until("the corrupt copies are replaced", 120, is_repaired).await?;
        cluster.wait_until_healthy(Duration::from_secs(120)).await
    })
}

/// SPACE-24
#[test]
fn return_of_a_node_above_ninety_percent_restores_health_without_copies() -> Result<()> {
    let mut options = create_cluster_options(6);
    options.config.nvme.scrub_interval = Duration::from_secs(120);
    run_script_once(options, async |scenario| {
        let cluster = &scenario.cluster;
        let namespaces = write_files(scenario, 340).await;
        set_utilization(scenario, 0.95).await?;
        cluster.power_off(5);
        sleep_seconds(30).await;
        for index in 0..100 {
            write_value(scenario, &format!("late-{index}"), 1000).await?;
        }
        sleep_seconds(10).await;
        let initial_holders = list_payload_holders(scenario);
        cluster.power_on(5);
        sleep_seconds(30).await;
        wait_for_deferred_moves(scenario).await?;
        wait_for_erasure(scenario).await?;
        check_no_new_holders(scenario, &initial_holders)?;

        // Only the shard without a replica on the substitute can report this damage.
        let (machine, copy) = find_copy_on_former_member(scenario)?;
        cluster.flip_bit(machine, copy);
        let group = (cluster.list_live_payloads().into_iter())
            .find_map(|(group, payload)| payload.locations.contains(&copy).then_some(group));
        let shard =
            scenario.get_service(0)?.get_map()?.find_shard(group.context("no group")?.as_bytes());
        // A compaction of the segment may replace the copy soon after the report.
        let is_reported = async || {
            let leader = cluster.find_leader(shard.0);
            let status = leader.and_then(|leader| scenario.get_replica_status(leader, shard.0));
            status.is_some_and(|status| status.lacks_repair_space)
                && get_status(scenario).is_ok_and(|s| has_condition(&s, "repair_lacks_space"))
        };
        ensure!(!is_reported().await, "the report precedes the scrub");
        wait_until("the repair of the corrupt copy waits", 210, is_reported).await?;
        sleep_seconds(150).await;
        let is_replaced = (cluster.list_live_payloads().into_iter())
            .all(|(_, payload)| !payload.locations.contains(&copy));
        ensure!(is_replaced || is_reported().await, "the report has ended without a repair");
        delete_half_of_values(scenario, &namespaces).await
    })
}

/// Waits until the cluster is healthy although copies remain on a former member.
async fn wait_for_deferred_moves(scenario: &Scenario) -> Result<()> {
    scenario.cluster.wait_until_healthy_with_deferred_moves(Duration::from_secs(120)).await?;
    wait_for_status(scenario, "the cluster is healthy", |status| status.healthy).await?;
    find_copy_on_former_member(scenario).map(drop)
}

/// Stops machine 5 until it is replaced, and writes 100 values of `size` bytes. Returns their namespaces.
async fn start_outage(scenario: &Scenario, prefix: &str, size: usize) -> Result<Vec<String>> {
    scenario.cluster.power_off(5);
    sleep_seconds(30).await;
    let namespaces = Vec::from_iter((0..100).map(|index| format!("{prefix}-{index}")));
    for namespace in &namespaces {
        write_value(scenario, namespace, size).await?;
    }
    sleep_seconds(10).await;
    Ok(namespaces)
}

async fn end_outage(scenario: &Scenario) {
    scenario.cluster.power_on(5);
    sleep_seconds(60).await;
}

/// The used bytes of the nodes that stay up in [`start_outage`].
fn list_used_bytes(scenario: &Scenario) -> Result<Vec<u64>> {
    (0..5).map(|machine| get_used_bytes(scenario, machine)).collect()
}

fn check_no_growth(scenario: &Scenario, initial_bytes: &[u64]) -> Result<()> {
    const TOLERANCE_BYTES: u64 = 64 << 10;
    let used_bytes = list_used_bytes(scenario)?;
    ensure!(
        used_bytes.iter().zip(initial_bytes).all(|(used, old)| *used <= old + TOLERANCE_BYTES),
        "a node has grown: initial_bytes={initial_bytes:?}, used_bytes={used_bytes:?}"
    );
    Ok(())
}

/// SPACE-25
#[test]
fn second_outage_above_ninety_percent_restores_health_and_replicas() -> Result<()> {
    run_script_once(create_cluster_options(6), async |scenario| {
        let namespaces = write_files(scenario, 340).await;
        set_utilization(scenario, 0.95).await?;
        let (initial_holders, expected_count) =
            (list_payload_holders(scenario), scenario.get_service(5)?.count_replicas());
        for prefix in ["first", "second", "third"] {
            start_outage(scenario, prefix, 1000).await?;
            end_outage(scenario).await;
            wait_for_deferred_moves(scenario).await.context(prefix)?;
            let replica_count = scenario.get_service(5)?.count_replicas();
            ensure!(replica_count == expected_count, "{prefix}: replica_count={replica_count}");
        }
        check_no_new_holders(scenario, &initial_holders)?;
        delete_half_of_values(scenario, &namespaces).await
    })
}

/// SPACE-26
#[test]
fn substitutes_store_no_payload_twice() -> Result<()> {
    run_script_once(create_cluster_options(6), async |scenario| {
        let namespaces = write_files(scenario, 340).await;
        set_utilization(scenario, 0.91).await?;
        start_outage(scenario, "late", 15_000).await?;
        let initial_bytes = list_used_bytes(scenario)?;
        end_outage(scenario).await;
        find_copy_on_former_member(scenario)?;
        check_no_growth(scenario, &initial_bytes).context("after the return")?;
        wait_for_erasure(scenario).await?;
        check_no_growth(scenario, &initial_bytes).context("after the erasure")?;
        delete_half_of_values(scenario, &namespaces).await
    })
}

/// SPACE-26: a segment with waiting copies must still return the space of its overwritten values.
#[test]
fn substitutes_compact_segments_with_waiting_copies() -> Result<()> {
    run_script_once(create_cluster_options(6), async |scenario| {
        let namespaces = write_files(scenario, 340).await;
        set_utilization(scenario, 0.92).await?;
        let initial_bytes: u64 = list_used_bytes(scenario)?.iter().sum();
        let late_namespaces = start_outage(scenario, "late", 15_000).await?;
        let late_bytes = list_used_bytes(scenario)?.iter().sum::<u64>() - initial_bytes;
        end_outage(scenario).await;
        let initial_holders = list_payload_holders(scenario);
        for namespace in late_namespaces.iter().step_by(2) {
            write_value(scenario, namespace, 100).await?;
        }
        sleep_seconds(60).await;
        wait_for_deferred_moves(scenario).await?;
        let used_bytes: u64 = list_used_bytes(scenario)?.iter().sum();
        ensure!(
            used_bytes <= initial_bytes + late_bytes * 2 / 3,
            "initial_bytes={initial_bytes}, late_bytes={late_bytes}, used_bytes={used_bytes}"
        );
        check_no_new_holders(scenario, &initial_holders)?;
        delete_half_of_values(scenario, &namespaces).await
    })
}

/// DISK-23
#[test]
fn corrupt_copy_on_a_draining_node_lowers_the_copy_count() -> Result<()> {
    let mut options = create_cluster_options(6);
    options.config.nvme.scrub_interval = Duration::from_secs(60);
    run_script_once(options, async |scenario| {
        let namespaces = write_files(scenario, 450).await;
        start_stalled_drain(scenario).await?;
        let has_tolerance = |node_count| {
            move |status: &api::ClusterStatus| {
                status.tolerance.as_ref().is_some_and(|actual| actual.node_count == node_count)
            }
        };
        wait_for_status(scenario, "the cluster survives two failures", has_tolerance(2)).await?;
        let (machine, copy) = find_copy_on_former_member(scenario)?;
        scenario.cluster.flip_bit(machine, copy);
        sleep_seconds(60).await;
        wait_for_status(scenario, "the cluster survives one failure", has_tolerance(1)).await?;
        delete_half_of_values(scenario, &namespaces).await
    })
}

/// ERASE-57
#[test]
fn erasure_ends_with_a_corrupt_directory_on_a_former_member() -> Result<()> {
    check_erasure_with_damaged_headers(false)
}

/// ERASE-58
#[test]
fn erasure_ends_with_a_torn_segment_on_a_former_member() -> Result<()> {
    check_erasure_with_damaged_headers(true)
}

/// Corrupts the first batch and the directory of a segment. With `is_torn`, no valid header follows the
/// first batch, so the whole segment looks like a torn tail.
fn check_erasure_with_damaged_headers(is_torn: bool) -> Result<()> {
    const BLOCK_BYTES: u64 = 4096;
    const DIRECTORY_BODY_OFFSET: u64 = 200;
    run_script_once(create_cluster_options(6), async |scenario| {
        let cluster = &scenario.cluster;
        let namespaces = write_files(scenario, 340).await;
        set_utilization(scenario, 0.95).await?;
        start_outage(scenario, "late", 1000).await?;
        end_outage(scenario).await;
        wait_for_deferred_moves(scenario).await?;
        let initial_holders = list_payload_holders(scenario);
        let (machine, copy) = find_copy_on_former_member(scenario)?;
        let disk = cluster.get_machine(machine).get_storage().disk.clone();
        let block_exists =
            |offset: &u64| disk.read_durable(Location { offset: *offset, ..copy }, 1).is_some();
        let mut offsets =
            Vec::from_iter((0..).map(|index| index * BLOCK_BYTES).take_while(block_exists));
        if !is_torn {
            offsets = vec![0, offsets.last().context("no block")? + DIRECTORY_BODY_OFFSET];
        }
        for offset in offsets {
            cluster.flip_bit(machine, Location { offset, ..copy });
        }
        delete_value(scenario, "late-99").await?;
        wait_for_erasure(scenario).await?;
        ensure!(disk.read_durable(copy, 1).is_none(), "{:?} remains", copy.file);
        if !is_torn {
            wait_for_deferred_moves(scenario).await?;
        }
        check_no_new_holders(scenario, &initial_holders)?;
        delete_half_of_values(scenario, &namespaces).await
    })
}

/// Returns a copy on a machine without a replica of its shard, and the index of that machine.
fn find_copy_on_former_member(scenario: &Scenario) -> Result<(usize, Location)> {
    let payloads = scenario.cluster.list_live_payloads();
    for machine in 0..scenario.cluster.options.node_count {
        let service = scenario.get_service(machine)?;
        let status = service.get_node_status();
        let map = service.get_map()?;
        for (group, payload) in &payloads {
            let shard = map.find_shard(group.as_bytes());
            let is_local = |copy: &&Location| copy.holder() == Some(NodeId(status.node_id));
            if let Some(copy) = payload.locations.iter().find(is_local)
                && status.replicas.iter().all(|replica| replica.shard_id != shard.0)
            {
                return Ok((machine, *copy));
            }
        }
    }
    anyhow::bail!("no former member has a copy")
}
