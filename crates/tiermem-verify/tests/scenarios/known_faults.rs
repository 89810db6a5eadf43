//! Faults that other replicated or tiered stores have shipped.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use tiermem_proto::{DEFAULT_TENANT, Location, Tier, api};
use tiermem_verify::history::CommitOutcome;
use tiermem_verify::simulation::{ArchiveFaults, ClusterOptions};

use crate::fixture::{
    DATA_SHARD, GROUP_COUNT, Scenario, run_script, run_script_with_options, sleep_seconds,
    wait_until,
};

fn count_list_requests(scenario: &Scenario, machine: usize) -> Result<u64> {
    let traffic = scenario.get_service(machine)?.get_node_status().archive_traffic;
    Ok(traffic.context("the status has no archive_traffic")?.list_requests)
}

/// Ceph, pull request 27016.
#[test]
fn partitioned_former_leader_deletes_no_live_data() -> Result<()> {
    run_script(async |scenario| {
        let (cluster, former_leader) = (&scenario.cluster, scenario.find_leader()?);
        scenario.write_turns().await?;
        cluster.get_machine(former_leader).set_paused(true);
        cluster.partition(&[former_leader]);
        scenario.write_turns().await?;
        scenario.move_group(0, Tier::Archive).await?;
        // The former leader has never heard of this pack, and its sweep for orphans is overdue.
        let packs = scenario.list_stored_packs();
        sleep_seconds(15).await;
        let list_count = count_list_requests(scenario, former_leader)?;
        cluster.get_machine(former_leader).set_paused(false);
        sleep_seconds(20).await;
        ensure!(count_list_requests(scenario, former_leader)? > list_count, "it did not sweep");
        ensure!(scenario.list_stored_packs() == packs, "the packs have changed");
        Ok(())
    })
}

/// Ceph, pull request 4752.
#[test]
fn cleanup_of_failed_upload_keeps_the_data_of_the_retry() -> Result<()> {
    run_script(async |scenario| {
        scenario.write_turn(0).await?;
        let breakpoint = scenario.breakpoints.set("Move.after_copy");
        scenario.spawn_move(0, Tier::Archive);
        let hit = breakpoint.wait_for_hit().await?;
        let failed_packs = scenario.list_stored_packs();
        ensure!(failed_packs.len() == 1, "packs: {failed_packs:?}");
        scenario.cluster.power_off(hit.machine);
        scenario.cluster.power_on(hit.machine);
        scenario.join_tasks().await?;
        let retried_packs = scenario.list_referenced_packs();
        ensure!(retried_packs.len() == 1, "packs: {retried_packs:?}");
        ensure!(retried_packs.is_disjoint(&failed_packs), "the retry has reused the name");
        // Some DELETE requests take effect after the node has given up on them.
        scenario.cluster.archive.set_faults(ArchiveFaults { hang_rate: 0.5, ..Default::default() });
        scenario.wait_for_pack_collection(120).await?;
        sleep_seconds(20).await;
        ensure!(scenario.list_stored_packs() == retried_packs, "the pack of the retry is gone");
        Ok(())
    })
}

/// SeaweedFS, issue 2001.
#[test]
fn interrupted_move_that_runs_again_keeps_a_copy() -> Result<()> {
    run_script(async |scenario| {
        scenario.write_turn(0).await?;
        for step in ["Move.after_copy", "Move.before_cutover", "Move.after_cutover"] {
            scenario.write_turn(0).await?;
            for tier in [Tier::Archive, Tier::Nvme] {
                let breakpoint = scenario.breakpoints.set(step);
                scenario.spawn_move(0, tier);
                let hit = breakpoint.wait_for_hit().await?;
                scenario.cluster.power_off(hit.machine);
                scenario.join_tasks().await?;
                scenario.move_group(0, tier).await?;
                scenario.wait_until_healthy().await?;
                scenario.wait_for_pack_collection(30).await?;
                let actual = scenario.stat_group(0).await?.tier();
                ensure!(actual == tier, "the tier is {actual:?} after {step}, expected {tier:?}");
                scenario.read(0).await?;
            }
        }
        Ok(())
    })
}

/// Fails the upload of a move, and then delays its cutover for longer than any grace period.
pub async fn delay_replacement(scenario: &Scenario) -> Result<()> {
    scenario.write_turn(0).await?;
    scenario.wait_for_locations().await?;
    let expected = scenario.list_locations(0);
    scenario.cluster.archive.set_faults(ArchiveFaults { error_rate: 1.0, ..Default::default() });
    let client = scenario.connect_directly(scenario.find_leader()?)?;
    let result = scenario.workload.move_group(&client, 0, Tier::Archive).await;
    ensure!(result.is_err(), "the move has succeeded without the archive");
    scenario.cluster.heal();
    // The segments close, after which they can be deleted.
    sleep_seconds(6).await;
    let breakpoint = scenario.breakpoints.set("Move.before_cutover");
    scenario.spawn_client(|workload, _| async move {
        workload.move_group(&client, 0, Tier::Archive).await.expect("the move succeeds");
    });
    let hit = breakpoint.wait_for_hit().await?;
    sleep_seconds(30).await;
    ensure!(scenario.list_locations(0) == expected, "the copies changed before the cutover");
    drop(hit);
    scenario.join_tasks().await
}

/// Alluxio, pull request 10206.
#[test]
fn copy_stays_until_its_replacement_is_durable_and_committed() -> Result<()> {
    run_script(delay_replacement)
}

/// SlateDB, pull request 1029.
#[test]
fn sweep_keeps_an_upload_that_is_not_referenced_yet() -> Result<()> {
    run_script(async |scenario| {
        scenario.write_turn(0).await?;
        let breakpoint = scenario.breakpoints.set("Move.after_copy");
        scenario.spawn_move(0, Tier::Archive);
        let hit = breakpoint.wait_for_hit().await?;
        let (packs, list_count) =
            (scenario.list_stored_packs(), count_list_requests(scenario, hit.machine)?);
        ensure!(packs.len() == 1 && scenario.list_referenced_packs().is_empty());
        sleep_seconds(15).await;
        ensure!(count_list_requests(scenario, hit.machine)? > list_count, "no sweep has run");
        drop(hit);
        scenario.join_tasks().await?;
        ensure!(scenario.list_referenced_packs() == packs, "the move did not use its upload");
        Ok(())
    })
}

/// KAFKA-15351.
#[test]
fn new_leader_does_not_refer_to_a_pack_that_the_old_leader_deleted() -> Result<()> {
    check_leader_change_after_pack_deletion(1)?;
    check_leader_change_after_pack_deletion(2)
}

/// Of the two followers that have seen the deletion, `current_count` reach the two outdated ones.
fn check_leader_change_after_pack_deletion(current_count: usize) -> Result<()> {
    run_script_with_options(ClusterOptions::new(0), async |scenario| {
        let (cluster, followers) = (&scenario.cluster, scenario.list_followers()?);
        scenario.commit(0, scenario.build_puts(&[(0, 1000)])).await?;
        scenario.move_group(0, Tier::Archive).await?;
        let deleted_packs = scenario.list_stored_packs();
        sleep_seconds(1).await;
        // These two keep a state that refers to the pack.
        cluster.partition(&followers[..2]);
        let breakpoint = scenario.breakpoints.set("Pack.after_delete");
        let version = scenario.commit(0, scenario.build_puts(&[(0, 1000)])).await?;
        let hit = breakpoint.wait_for_hit().await?;
        ensure!(scenario.list_stored_packs().is_empty(), "the pack still exists");
        cluster.power_off(hit.machine);
        cluster.partition(&followers[2 + current_count..]);
        if current_count == 1 {
            // The three current voters have formed a core, of which a quorum needs two.
            check_no_stale_read(scenario, &followers, version).await?;
            cluster.partition(&[]);
        }
        scenario.read(0).await?;
        scenario.move_group(0, Tier::Archive).await?;
        ensure!(scenario.list_referenced_packs().is_disjoint(&deleted_packs));
        let stored_bytes = cluster.archive.list_objects().iter().map(|object| object.size).sum();
        let is_forgotten = async || {
            let leader = cluster.find_leader(DATA_SHARD);
            let status = leader.and_then(|leader| scenario.get_replica_status(leader, DATA_SHARD));
            status.map(|status| status.pack_bytes) == Some(stored_bytes)
        };
        wait_until("the new leader forgets the deleted pack", 10, is_forgotten).await
    })
}

/// Reads the group 0 from each of `machines` for at least 10 s. Each answer must have `version`.
async fn check_no_stale_read(scenario: &Scenario, machines: &[usize], version: u64) -> Result<()> {
    for _ in 0..10 {
        for &machine in machines {
            let client = scenario.connect_directly(machine)?;
            let read = scenario.workload.read(&client, 0, None, false);
            if let Ok(Ok(snapshot)) = tokio::time::timeout(Duration::from_secs(1), read).await {
                ensure!(snapshot.version == version, "machine {machine} returned {snapshot:?}");
            }
        }
        sleep_seconds(1).await;
    }
    Ok(())
}

/// ClickHouse, issue 49098.
#[test]
fn space_rule_and_age_rule_do_not_undo_each_other() -> Result<()> {
    let mut options = ClusterOptions::new(0);
    options.config.nvme.capacity = ByteSize::mib(4);
    options.config.policy.time_scale = 10_000.0;
    run_script_with_options(options, async |scenario| {
        // One copy of each group exceeds the five disks, and by its age each belongs on NVMe.
        for group in 0..GROUP_COUNT {
            let is_applied = async || {
                let commit = scenario.build_puts(&[(2, 340_000)]);
                let outcome = scenario.workload.commit(&*scenario.client, group, commit).await;
                matches!(outcome, CommitOutcome::Applied { .. })
            };
            wait_until("eviction makes room for a commit", 60, is_applied).await?;
        }
        let list_move_counts = async || {
            let mut move_counts = Vec::new();
            for group in 0..GROUP_COUNT {
                move_counts.push(scenario.stat_group(group).await?.archive_move_count);
            }
            anyhow::Ok(move_counts)
        };
        let move_counts = list_move_counts().await?;
        ensure!(move_counts.iter().max() == Some(&1), "during the commits: {move_counts:?}");
        // A group may return once, and only if the tier is less than half full.
        let mut min_used_bytes = u64::MAX;
        for _ in 0..300 {
            let statuses = scenario.cluster.collect_statuses();
            min_used_bytes = min_used_bytes.min(statuses.iter().map(|s| s.nvme_bytes).sum());
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        let move_counts = list_move_counts().await?;
        let is_bounded = move_counts.contains(&1) && move_counts.iter().all(|count| *count <= 2);
        ensure!(is_bounded, "archive_move_count: {move_counts:?}");
        ensure!(
            !move_counts.contains(&2) || min_used_bytes < 5 * ByteSize::mib(4).as_u64() / 2,
            "a group returned although min_used_bytes={min_used_bytes}"
        );
        // 16.2 days of aging time exceed the longest residency, and demote nothing by age.
        sleep_seconds(140).await;
        ensure!(list_move_counts().await? == move_counts, "groups keep changing their tier");
        Ok(())
    })
}

/// The Jepsen analysis of NATS 2.12.
#[test]
fn bit_errors_on_one_node_lose_no_acknowledged_write() -> Result<()> {
    for is_metadata_corrupt in [false, true] {
        run_script(async |scenario| {
            let (cluster, leader) = (&scenario.cluster, scenario.find_leader()?);
            scenario.write_turns().await?;
            scenario.wait_for_locations().await?;
            let locations = (0..4).flat_map(|group| scenario.list_locations(group));
            let is_on_leader =
                |copy: &Location| copy.holder().is_some_and(|id| id.0 as usize == leader + 1);
            locations.filter(is_on_leader).for_each(|location| cluster.flip_bit(leader, location));
            ensure!(!cluster.is_healthy(), "no copy was damaged");
            if is_metadata_corrupt {
                cluster.wipe_metadata(leader);
            }
            // After a power cut, the damaged node campaigns first, and nothing is in DRAM.
            (0..5).for_each(|index| cluster.power_off(index));
            cluster.heal();
            for group in 0..4 {
                scenario.read(group).await?;
            }
            Ok(())
        })?;
    }
    Ok(())
}

/// Reads from a new leader that has not yet applied the last acknowledged commit.
pub async fn read_from_new_leader(scenario: &Scenario) -> Result<()> {
    let old_leader = scenario.find_leader()?;
    scenario.write_turns().await?;
    let breakpoint = scenario.breakpoints.set("Commit.before_reply");
    scenario.spawn_commit(0, scenario.build_turn());
    let hit = breakpoint.wait_for_hit().await?;
    // No follower learns that the entry is committed.
    scenario.cluster.partition(&[old_leader]);
    drop(hit);
    scenario.join_tasks().await?;
    let get_applied_index = |machine| {
        let status = scenario.get_replica_status(machine, DATA_SHARD);
        status.map(|status| status.applied_index).context("the machine has no replica")
    };
    let acknowledged_index = get_applied_index(old_leader)?;
    scenario.cluster.power_off(old_leader);
    let new_leader = loop {
        tokio::time::sleep(Duration::from_millis(1)).await;
        if let Ok(leader) = scenario.find_leader() {
            break leader;
        }
    };
    ensure!(get_applied_index(new_leader)? < acknowledged_index, "the new leader is up to date");
    scenario.workload.read(&scenario.connect_directly(new_leader)?, 0, None, false).await?;
    Ok(())
}

/// Redis-Raft, pull request 22.
#[test]
fn new_leader_serves_no_read_before_it_has_committed_in_its_term() -> Result<()> {
    run_script(read_from_new_leader)
}

/// Reads from a deposed leader that has confirmed an earlier read.
pub async fn read_again_from_deposed_leader(scenario: &Scenario) -> Result<()> {
    let old_leader = scenario.find_leader()?;
    scenario.write_turn(0).await?;
    let (namespace, group) = scenario.workload.name_group(0);
    let request = api::ReadRequest { namespace, group, ..Default::default() };
    let service = scenario.get_service(old_leader)?;
    service.read(DEFAULT_TENANT, &request).await?;
    tokio::time::sleep(Duration::from_millis(10)).await;
    scenario.cluster.partition(&[old_leader]);
    scenario.cluster.get_machine(old_leader).set_paused(true);
    let version = scenario.commit(0, scenario.build_turn()).await?;
    scenario.cluster.get_machine(old_leader).set_paused(false);
    if let Ok(response) = service.read(DEFAULT_TENANT, &request).await {
        ensure!(response.version == version, "a stale read returned version {}", response.version);
    }
    Ok(())
}
