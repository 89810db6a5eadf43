//! Recovery from faults of the disks and of the archive, and the collection of orphaned files.

mod warnings;

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use object_store::ObjectStoreExt;
use tiermem_proto::{ErrorKind, Location, NodeId, Tier, api};
use tiermem_verify::history::CommitOutcome;
use tiermem_verify::simulation::{ArchiveFaults, ClusterOptions, SimulatedClient};
use tiermem_verify::workload::Store;

use crate::fixture::{
    Scenario, run_payloads_first_script, run_script, run_script_with_options, sleep_seconds,
    wait_until,
};

/// Gives group 0 one warm payload. Returns its local copy, its archive copy and its holder.
async fn create_warm_payload(scenario: &Scenario) -> Result<(Location, Location, usize)> {
    scenario.commit(0, scenario.build_append()).await?;
    scenario.move_group(0, Tier::Archive).await?;
    scenario.move_group(0, Tier::Nvme).await?;
    let mut locations = scenario.list_locations(0);
    locations.sort();
    let [local, archived] = locations[..] else { anyhow::bail!("locations: {locations:?}") };
    Ok((local, archived, scenario.list_holders(0).pop_first().context("no holder")?))
}

async fn wait_for_repair(scenario: &Scenario, damaged: Location) -> Result<()> {
    let is_repaired = async || {
        let locations = scenario.list_locations(0);
        locations.iter().all(|copy| copy.file != damaged.file) && scenario.cluster.is_healthy()
    };
    wait_until("the damaged file is replaced", 60, is_repaired).await
}

#[test]
fn scrub_repairs_a_bit_flip_without_a_read() -> Result<()> {
    run_script(async |scenario| {
        scenario.write_turns().await?;
        scenario.wait_for_locations().await?;
        for index in 0..3 {
            let location = scenario.list_locations(0)[index];
            let holder = location.holder().and_then(|node| scenario.cluster.find_machine(node));
            scenario.cluster.flip_bit(holder.context("no holder")?.index, location);
            ensure!(!scenario.cluster.is_healthy(), "the copy is still intact");
            wait_for_repair(scenario, location).await?;
        }
        Ok(())
    })
}

#[test]
fn corrupt_warm_copy_is_repaired_from_the_pack() -> Result<()> {
    for is_read in [false, true] {
        let mut options = ClusterOptions::new(0);
        if is_read {
            options.config.nvme.scrub_interval = Duration::from_secs(86_400);
        }
        run_script_with_options(options, async |scenario| {
            let (local, _, holder) = create_warm_payload(scenario).await?;
            scenario.cluster.flip_bit(holder, local);
            if is_read {
                scenario.read(0).await?;
            }
            wait_for_repair(scenario, local).await?;
            let stat = scenario.stat_group(0).await?;
            ensure!(stat.warm_bytes == stat.logical_bytes, "no local copy was rebuilt: {stat:?}");
            Ok(())
        })?;
    }
    Ok(())
}

#[test]
fn bit_flip_in_an_open_segment_blocks_neither_commits_nor_repair() -> Result<()> {
    run_script(async |scenario| {
        let leader = scenario.find_leader()?;
        scenario.commit(0, scenario.build_append()).await?;
        scenario.wait_for_locations().await?;
        scenario.move_group(0, Tier::Nvme).await?;
        let is_on_leader = |copy: &Location| copy.holder() == Some(NodeId(leader as u32 + 1));
        let location = scenario.list_locations(0).into_iter().find(is_on_leader);
        let location = location.context("the leader has no copy")?;
        scenario.cluster.flip_bit(leader, location);
        // The segment keeps a reference while the repair waits.
        let breakpoint = scenario.breakpoints.set("Repair.before_begin");
        scenario.read(0).await?;
        let hit = breakpoint.wait_for_hit().await?;
        let client = scenario.connect_directly(leader)?;
        let outcome = scenario.workload.commit(&client, 1, scenario.build_append()).await;
        ensure!(matches!(outcome, CommitOutcome::Applied { .. }), "outcome: {outcome:?}");
        drop(hit);
        wait_for_repair(scenario, location).await
    })
}

#[test]
fn corrupt_pack_is_repaired_from_the_local_copy() -> Result<()> {
    run_script(async |scenario| {
        let (_, archived, holder) = create_warm_payload(scenario).await?;
        scenario.cluster.flip_pack_bit(archived)?;
        // The slow disk makes the read try the pack too.
        let disk = scenario.cluster.get_machine(holder).get_storage().disk;
        disk.set_latency(Duration::from_secs(3)..=Duration::from_secs(3));
        let client = scenario.connect_directly(scenario.find_leader()?)?;
        scenario.workload.read(&client, 0, None, false).await?;
        disk.set_latency(Duration::ZERO..=Duration::from_millis(2));
        wait_for_repair(scenario, archived).await?;
        scenario.move_group(0, Tier::Archive).await?;
        scenario.wait_for_pack_collection(30).await
    })
}

#[test]
fn demotion_replaces_a_corrupt_pack_before_it_drops_the_last_local_copy() -> Result<()> {
    for is_explicit in [true, false] {
        let mut options = ClusterOptions::new(0);
        options.config.policy.hot_window = Duration::from_secs(1);
        options.config.policy.upload_delay = Duration::from_secs(2);
        options.config.policy.recall_window = Duration::from_secs(30);
        run_script_with_options(options, async |scenario| {
            scenario.commit(0, scenario.build_append()).await?;
            let is_warm = async || scenario.stat_group(0).await.is_ok_and(|s| s.warm_bytes > 0);
            wait_until("the payload is warm", 20, is_warm).await?;
            let archived = scenario.list_locations(0).into_iter().find(|c| c.pack().is_some());
            scenario.cluster.flip_pack_bit(archived.context("no archive copy")?)?;
            if is_explicit {
                scenario.move_group(0, Tier::Archive).await?;
            }
            let is_cold = async || scenario.stat_group(0).await.is_ok_and(|s| s.cold_bytes > 0);
            wait_until("the payload is cold", 60, is_cold).await?;
            scenario.read(0).await?;
            scenario.wait_for_pack_collection(30).await
        })
        .with_context(|| format!("is_explicit={is_explicit}"))?;
    }
    Ok(())
}

#[test]
fn warm_payload_keeps_its_local_copy_while_the_archive_is_down() -> Result<()> {
    run_script(async |scenario| {
        let (local, ..) = create_warm_payload(scenario).await?;
        let faults = ArchiveFaults { error_rate: 1.0, ..Default::default() };
        scenario.cluster.archive.set_faults(faults);
        let client = scenario.connect_directly(scenario.find_leader()?)?;
        let result = scenario.workload.move_group(&client, 0, Tier::Archive).await;
        ensure_archive_error(result.err(), ErrorKind::Unavailable)?;
        ensure!(scenario.list_locations(0).contains(&local), "the local copy was dropped");
        scenario.read(0).await.map(drop)
    })
}

#[test]
fn failed_fsync_stops_the_node() -> Result<()> {
    run_script(async |scenario| {
        let leader = scenario.cluster.get_machine(scenario.find_leader()?);
        scenario.write_turns().await?;
        scenario.wait_for_locations().await?;
        leader.get_storage().disk.fail_next_sync();
        scenario.write_turn(0).await?;
        scenario.wait_for_locations().await?;
        ensure!(leader.get_service().is_none(), "the node runs after a failed fsync");
        scenario.write_turns().await
    })
}

#[test]
fn commits_continue_while_one_disk_is_full() -> Result<()> {
    for is_leader in [false, true] {
        run_script(async |scenario| {
            let index =
                if is_leader { scenario.find_leader()? } else { scenario.list_followers()?[0] };
            scenario.write_turns().await?;
            scenario.cluster.get_machine(index).get_storage().set_full(true);
            for _ in 0..20 {
                let start_time = scenario.cluster.get_elapsed_time();
                scenario.write_turn(0).await?;
                scenario.touch(1).await?;
                let duration = scenario.cluster.get_elapsed_time() - start_time;
                ensure!(duration < Duration::from_secs(10), "a turn took {duration:?}");
                sleep_seconds(1).await;
            }
            scenario.get_service(index).map(drop)
        })
        .with_context(|| format!("is_leader={is_leader}"))?;
    }
    Ok(())
}

#[test]
fn cluster_refuses_commits_while_all_disks_are_full_and_then_resumes() -> Result<()> {
    run_payloads_first_script(async |scenario| {
        scenario.write_turns().await?;
        scenario.cluster.list_machines().iter().for_each(|m| m.get_storage().set_full(true));
        let (namespace, group) = scenario.workload.name_group(0);
        let puts = vec![api::Put { name: "0".into(), data: "data".into(), ..Default::default() }];
        let request = api::CommitRequest { namespace, group, puts, ..Default::default() };
        // A commit may wait 8 s for space. As the real client, this one does not abandon that attempt.
        let client = SimulatedClient::new(scenario.cluster.clone()).without_attempt_timeout();
        let error = client.commit(request).await.err().context("the commit succeeded")?;
        ensure!(error.kind() == ErrorKind::TierFull, "error: {error:?}");
        let outcome = scenario.workload.commit(&client, 0, scenario.build_turn()).await;
        ensure!(outcome == CommitOutcome::Refused, "outcome: {outcome:?}");
        scenario.read(0).await?;
        scenario.spawn_load();
        sleep_seconds(30).await;
        (0..5).try_for_each(|index| scenario.get_service(index).map(drop))
    })
}

/// Checks commits and local reads under `faults`, and returns the errors of a move to the archive
/// and of a cold read.
async fn run_with_archive_faults(
    scenario: &Scenario,
    faults: ArchiveFaults,
) -> Result<[Option<tiermem_proto::Error>; 2]> {
    scenario.write_turns().await?;
    scenario.write_turn(4).await?;
    scenario.move_group(4, Tier::Archive).await?;
    scenario.move_group(1, Tier::Archive).await?;
    scenario.move_group(1, Tier::Nvme).await?;
    scenario.move_group(2, Tier::Nvme).await?;
    scenario.cluster.archive.set_faults(faults);
    let client = scenario.connect_directly(scenario.find_leader()?)?;
    let run_turns = async {
        for _ in 0..20 {
            let start_time = scenario.cluster.get_elapsed_time();
            scenario.write_turn(0).await?;
            scenario.write_turn(3).await?;
            for group in 0..3 {
                scenario.read(group).await?;
            }
            let duration = scenario.cluster.get_elapsed_time() - start_time;
            ensure!(duration < Duration::from_millis(100), "local calls took {duration:?}");
            sleep_seconds(1).await;
        }
        Ok(())
    };
    let (move_result, read_result, turn_result) = tokio::join!(
        scenario.workload.move_group(&client, 3, Tier::Archive),
        scenario.workload.read(&client, 4, None, true),
        run_turns
    );
    turn_result.map(|()| [move_result.err(), read_result.err()])
}

fn ensure_archive_error(error: Option<tiermem_proto::Error>, kind: ErrorKind) -> Result<()> {
    let error = error.context("the call succeeded")?;
    ensure!(error.kind() == kind && error.message.contains("archive"), "error: {error:?}");
    Ok(())
}

#[test]
fn only_cold_reads_and_demotions_fail_while_the_archive_is_down_or_hangs() -> Result<()> {
    for (error_rate, hang_rate) in [(1.0, 0.0), (0.0, 1.0)] {
        run_script(async |scenario| {
            let faults = ArchiveFaults { error_rate, hang_rate, ..Default::default() };
            let errors = run_with_archive_faults(scenario, faults).await?;
            errors
                .into_iter()
                .try_for_each(|error| ensure_archive_error(error, ErrorKind::Unavailable))
        })
        .with_context(|| format!("error_rate={error_rate}, hang_rate={hang_rate}"))?;
    }
    Ok(())
}

#[test]
fn only_demotions_fail_while_the_archive_is_full() -> Result<()> {
    run_script(async |scenario| {
        let faults = ArchiveFaults { is_full: true, ..Default::default() };
        let [move_error, read_error] = run_with_archive_faults(scenario, faults).await?;
        ensure!(read_error.is_none(), "the cold read failed: {read_error:?}");
        ensure_archive_error(move_error, ErrorKind::TierFull)
    })
}

#[test]
fn files_of_failed_commits_and_moves_are_collected() -> Result<()> {
    run_script(async |scenario| {
        for step in ["Commit.after_copies", "Move.after_copy"] {
            let breakpoint = scenario.breakpoints.set(step);
            scenario.spawn_commit(0, scenario.build_turn());
            if step.starts_with("Move") {
                scenario.join_tasks().await?;
                scenario.spawn_move(0, Tier::Archive);
            }
            let hit = breakpoint.wait_for_hit().await?;
            scenario.cluster.power_off(hit.machine);
            scenario.join_tasks().await?;
            scenario.wait_until_healthy().await?;
        }
        scenario.delete_group(0).await?;
        let is_empty = async || {
            scenario.cluster.collect_statuses().iter().all(|node| node.nvme_bytes == 0)
                && scenario.list_stored_packs().is_empty()
        };
        wait_until("all segments and packs are deleted", 60, is_empty).await
    })
}

#[test]
fn pack_whose_upload_completes_after_the_sweep_is_collected() -> Result<()> {
    run_script(async |scenario| {
        let objects = scenario.cluster.archive.objects();
        scenario.write_turn(0).await?;
        let breakpoint = scenario.breakpoints.set("Move.after_copy");
        scenario.spawn_move(0, Tier::Archive);
        let hit = breakpoint.wait_for_hit().await?;
        // The PUT takes effect once more, after the sweep has deleted its pack.
        let path = scenario.cluster.archive.list_objects().remove(0).location;
        let body = objects.get(&path).await?.bytes().await?;
        scenario.cluster.power_off(hit.machine);
        scenario.join_tasks().await?;
        scenario.wait_until_healthy().await?;
        scenario.wait_for_pack_collection(30).await?;
        sleep_seconds(15).await;
        objects.put(&path, body.into()).await?;
        ensure!(scenario.list_stored_packs() != scenario.list_referenced_packs());
        scenario.wait_for_pack_collection(30).await
    })
}
