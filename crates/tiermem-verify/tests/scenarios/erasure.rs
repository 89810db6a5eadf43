//! Erasure under migrations, crashes and outages.

mod archive_requests;
mod duration;
mod former_members;
mod trims;
mod waits;

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use object_store::ObjectStoreExt;
use tiermem_compression::decompress_embedded_frames;
use tiermem_proto::fault::Bug;
use tiermem_proto::{DEFAULT_TENANT, GroupKey, Tier, api};
use tiermem_storage::disk::Disk;
use tiermem_storage::index::Direction;
use tiermem_verify::simulation::{ArchiveFaults, ClusterOptions};
use tokio::time::Instant;

use crate::fixture::{
    Scenario, run_script, run_script_once, run_script_with_options, sleep_seconds, wait_until,
};
use crate::planted_bugs::check_run;

/// Lists the kinds of storage that have the key of `group`. Each payload is stored with it.
pub async fn find_group(scenario: &Scenario, group: usize) -> Result<Vec<&'static str>> {
    let (namespace, name) = scenario.workload.name_group(group);
    find_bytes(scenario, GroupKey::new(DEFAULT_TENANT, &namespace, &name).as_bytes()).await
}

/// Lists the kinds of storage that have `pattern`, compressed or not.
pub async fn find_bytes(scenario: &Scenario, pattern: &[u8]) -> Result<Vec<&'static str>> {
    let mut contents: Vec<(&str, Bytes)> = Vec::new();
    for storage in scenario.cluster.list_machines().iter().map(|machine| machine.get_storage()) {
        for (file, length) in storage.disk.list_files().await? {
            contents
                .extend(storage.disk.read(file, 0, length as usize).await.map(|c| ("segments", c)));
        }
        for row in storage.get_index().snapshot().scan(&[], &[0xFF], Direction::Forward) {
            let (key, value) = row?;
            contents.extend([("index", key), ("index", value)]);
        }
        let entries = storage.get_log().load()?.into_values().flat_map(|log| log.entries);
        contents.extend(entries.flat_map(|entry| [("log", entry.data), ("log", entry.context)]));
    }
    let archive = &scenario.cluster.archive;
    for object in archive.list_objects() {
        contents.push(("archive", archive.objects().get(&object.location).await?.bytes().await?));
    }
    let has_pattern = |content: &[u8]| content.windows(pattern.len()).any(|part| part == pattern);
    contents.retain(|(_, content)| {
        has_pattern(content) || decompress_embedded_frames(content).any(|data| has_pattern(&data))
    });
    let kinds: std::collections::BTreeSet<_> = contents.into_iter().map(|(kind, _)| kind).collect();
    Ok(kinds.into_iter().collect())
}

/// Polls the erasure through the first running node.
pub async fn poll_erasure(scenario: &Scenario) -> Vec<String> {
    let machines = scenario.cluster.list_machines();
    let Some(service) = machines.iter().find_map(|machine| machine.get_service()) else {
        return vec!["no node runs".into()];
    };
    service.erase(1).await.map_or_else(|error| vec![error.message], |response| response.pending)
}

pub async fn wait_for_erasure(scenario: &Scenario) -> Result<()> {
    let result =
        wait_until("it is erased", 120, async || poll_erasure(scenario).await.is_empty()).await;
    let pending = poll_erasure(scenario).await;
    result.with_context(|| format!("pending: {pending:?}"))
}

async fn erase_group(scenario: &Scenario, group: usize) -> Result<()> {
    wait_for_erasure(scenario).await?;
    let kinds = find_group(scenario, group).await?;
    ensure!(kinds.is_empty(), "group {group} remains in {kinds:?}");
    Ok(())
}

fn create_options() -> ClusterOptions {
    let mut options = ClusterOptions::new(0).with_compression();
    options.config.policy.upload_delay = Duration::from_secs(2);
    options.config.cluster.log_retention = bytesize::ByteSize::mib(8);
    options
}

/// Writes four groups that share their segments and their packs.
async fn write_warm_groups(scenario: &Scenario) -> Result<()> {
    scenario.write_turns().await?;
    sleep_seconds(10).await;
    let kinds = find_group(scenario, 0).await?;
    ensure!(kinds == ["archive", "index", "log", "segments"], "kinds: {kinds:?}");
    Ok(())
}

#[test]
fn group_that_is_deleted_during_a_move_is_erased() -> Result<()> {
    for step in ["Move.before_begin", "Move.after_begin", "Move.after_copy"] {
        run_script(async |scenario| {
            scenario.write_turns().await?;
            let breakpoint = scenario.breakpoints.set(step);
            scenario.spawn_move(0, Tier::Archive);
            let hit = breakpoint.wait_for_hit().await?;
            scenario.delete_group(0).await?;
            ensure!(scenario.stat_group(0).await?.version == 0, "the group is visible");
            if step != "Move.before_begin" {
                poll_erasure(scenario).await;
                sleep_seconds(30).await;
                let pending = poll_erasure(scenario).await.join("; ");
                ensure!(pending.contains("running migrations"), "pending: {pending}");
            }
            drop(hit);
            erase_group(scenario, 0).await
        })
        .with_context(|| format!("step={step}"))?;
    }
    Ok(())
}

#[test]
fn group_that_is_deleted_during_the_write_of_its_attachment_is_erased() -> Result<()> {
    check_run(Bug::ErasureBeforeAttachments, "remains in [\"segments\"]", || {
        run_script_once(create_options(), async |scenario| {
            let follower = scenario.list_followers()?[0];
            let write =
                scenario.breakpoints.set_on_machine("Attachment.before_write", Some(follower));
            scenario.cluster.partition(&scenario.list_followers()?[2..]);
            scenario.write_turn(0).await?;
            scenario.cluster.heal();
            let hit = write.wait_for_hit().await?;
            scenario.delete_group(0).await?;
            poll_erasure(scenario).await;
            sleep_seconds(30).await;
            drop(hit);
            erase_group(scenario, 0).await
        })
    })
}

#[test]
fn group_that_is_deleted_during_its_write_back_is_erased() -> Result<()> {
    for step in ["WriteBack.before_copies", "WriteBack.after_copies"] {
        run_script_once(create_options(), async |scenario| {
            let hit = scenario.suspend_write_back(step).await?;
            scenario.delete_group(0).await?;
            // The attached payloads of the other groups pin its segments.
            poll_erasure(scenario).await;
            sleep_seconds(30).await;
            let pending = poll_erasure(scenario).await.join("; ");
            ensure!(pending.contains("has located its payloads"), "pending: {pending}");
            drop(hit);
            erase_group(scenario, 0).await
        })
        .with_context(|| format!("step={step}"))?;
    }
    Ok(())
}

#[test]
fn erasure_survives_a_crash_at_any_time_under_load() -> Result<()> {
    for delay_ms in (0..20_000).step_by(2500) {
        run_script_with_options(create_options(), async |scenario| {
            write_warm_groups(scenario).await?;
            scenario.move_group(1, Tier::Archive).await?;
            scenario.delete_group(0).await?;
            poll_erasure(scenario).await;
            tokio::time::sleep(Duration::from_millis(delay_ms)).await;
            let leader = scenario.find_leader()?;
            scenario.cluster.power_off(leader);
            for _ in 0..10 {
                scenario.write_turn(2).await?;
            }
            let pending = poll_erasure(scenario).await.join("; ");
            ensure!(
                pending.contains(&format!("node-{leader} is unreachable")),
                "pending: {pending}"
            );
            scenario.cluster.power_on(leader);
            erase_group(scenario, 0).await
        })
        .with_context(|| format!("delay_ms={delay_ms}"))?;
    }
    Ok(())
}

#[test]
fn erasure_does_not_wait_for_the_deletions_of_a_later_call() -> Result<()> {
    run_script_with_options(create_options(), async |scenario| {
        write_warm_groups(scenario).await?;
        scenario.delete_group(0).await?;
        erase_group(scenario, 0).await?;
        scenario
            .cluster
            .archive
            .set_faults(ArchiveFaults { error_rate: 1.0, ..Default::default() });
        scenario.delete_group(1).await?;
        let service = scenario.get_service(0)?;
        service.erase(2).await?;
        sleep_seconds(60).await;
        let (earlier, later) = (poll_erasure(scenario).await, service.erase(2).await?.pending);
        ensure!(earlier.is_empty(), "the earlier call waits for {earlier:?}");
        ensure!(later.join("; ").contains("in the archive"), "the later call waits for {later:?}");
        Ok(())
    })
}

async fn split_after_first_group(scenario: &Scenario) -> Result<()> {
    let (namespace, group) = scenario.workload.name_group(0);
    let request = api::SplitShardRequest { namespace, group, ..Default::default() };
    scenario.get_service(scenario.find_leader()?)?.split_shard(&request).await?;
    Ok(())
}

/// Deletes and erases group 1 after `interrupt`, which runs while a PUT of groups 0 and 1 takes
/// `latency_ms`. The group must be absent when the erasure ends, and when the PUT has ended.
async fn erase_during_upload(
    scenario: &Scenario,
    latency_ms: u64,
    interrupt: impl AsyncFnOnce(usize) -> Result<()>,
) -> Result<()> {
    let breakpoint = scenario.breakpoints.set("Upload.before_put");
    tokio::try_join!(biased; scenario.write_turn(0), scenario.write_turn(1))?;
    let hit = breakpoint.wait_for_hit().await?;
    let uploader = hit.machine;
    scenario.cluster.archive.set_latency(latency_ms..latency_ms + 1);
    drop(hit);
    tokio::time::sleep(Duration::from_millis(100)).await;
    let end_time = Instant::now() + Duration::from_millis(latency_ms);
    scenario.cluster.archive.set_latency(10..20);
    interrupt(uploader).await?;
    scenario.delete_group(1).await?;
    erase_group(scenario, 1).await?;
    tokio::time::sleep_until(end_time).await;
    erase_group(scenario, 1).await.context("after the PUT")
}

#[test]
fn upload_of_a_former_leader_does_not_restore_an_erased_group() -> Result<()> {
    for latency_ms in [200, 4900, 100_000] {
        run_script_with_options(create_options(), async |scenario| {
            erase_during_upload(scenario, latency_ms, async |uploader| {
                scenario.cluster.power_off(uploader);
                scenario.cluster.power_on(uploader);
                scenario.wait_until_healthy().await
            })
            .await
        })
        .with_context(|| format!("latency_ms={latency_ms}"))?;
    }
    Ok(())
}

/// The retry succeeds, so the pack is used and released before its first PUT ends.
#[test]
fn retried_upload_does_not_restore_an_erased_group() -> Result<()> {
    run_script_with_options(create_options(), async |scenario| {
        erase_during_upload(scenario, 100_000, async |_| {
            let is_referenced = async || !scenario.list_referenced_packs().is_empty();
            wait_until("the retry has succeeded", 30, is_referenced).await
        })
        .await
    })
}

/// The pack has groups of both halves. With the long latency, it reaches the archive after the
/// deletion in the child. With the short one, the cursor of the due-time index rests on the group.
#[test]
fn group_is_erased_from_an_upload_that_began_before_its_split() -> Result<()> {
    for latency_ms in [200, 4900, 100_000] {
        run_script_with_options(create_options(), async |scenario| {
            // The balancer may move the leader after the split, which abandons the PUT.
            let split = async |_| split_after_first_group(scenario).await;
            erase_during_upload(scenario, latency_ms, split).await
        })
        .with_context(|| format!("latency_ms={latency_ms}"))?;
    }
    Ok(())
}

/// The pack of the deleted group was written by the other half, which still uses it.
#[test]
fn group_is_erased_from_both_halves_of_a_split() -> Result<()> {
    for delay_seconds in [None, Some(0), Some(30)] {
        run_script_with_options(create_options(), async |scenario| {
            write_warm_groups(scenario).await?;
            ensure!(find_group(scenario, 1).await?.contains(&"archive"));
            if delay_seconds.is_none() {
                scenario.delete_group(1).await?;
                poll_erasure(scenario).await;
            }
            split_after_first_group(scenario).await?;
            if let Some(seconds) = delay_seconds {
                sleep_seconds(seconds).await;
                scenario.delete_group(1).await?;
            }
            erase_group(scenario, 1).await
        })
        .with_context(|| format!("delay_seconds={delay_seconds:?}"))?;
    }
    Ok(())
}

#[test]
fn deleted_group_leaves_within_the_deadline() -> Result<()> {
    for delay_seconds in [0, 15, 30] {
        let mut options = create_options();
        options.config.erasure.deadline = Duration::from_secs(120);
        run_script_with_options(options, async |scenario| {
            write_warm_groups(scenario).await?;
            sleep_seconds(delay_seconds).await;
            scenario.delete_group(0).await?;
            sleep_seconds(20).await;
            let leader = scenario.find_leader()?;
            scenario.cluster.power_off(leader);
            scenario.cluster.power_on(leader);
            sleep_seconds(100).await;
            let kinds = find_group(scenario, 0).await?;
            ensure!(kinds.is_empty(), "the group remains in {kinds:?}");
            Ok(())
        })
        .with_context(|| format!("delay_seconds={delay_seconds}"))?;
    }
    Ok(())
}

#[test]
fn archive_outage_delays_only_packs_and_is_reported() -> Result<()> {
    let mut options = create_options();
    options.config.erasure.deadline = Duration::from_secs(120);
    run_script_with_options(options, async |scenario| {
        write_warm_groups(scenario).await?;
        scenario
            .cluster
            .archive
            .set_faults(ArchiveFaults { error_rate: 1.0, ..Default::default() });
        scenario.delete_group(0).await?;
        sleep_seconds(130).await;
        let kinds = find_group(scenario, 0).await?;
        ensure!(kinds == ["archive"], "kinds: {kinds:?}");
        let scrubs = scenario.cluster.collect_statuses().into_iter().filter_map(|node| node.scrub);
        let problems: Vec<_> = scrubs.flat_map(|scrub| scrub.problems).collect();
        ensure!(matches!(&problems[..], [text] if text.contains("deadline")), "{problems:?}");
        scenario.cluster.heal();
        erase_group(scenario, 0).await
    })
}

#[test]
fn erasure_under_random_load_loses_nothing() -> Result<()> {
    let mut options = create_options();
    options.config.erasure.deadline = Duration::from_secs(15);
    run_script_with_options(options, async |scenario| {
        scenario.spawn_load();
        for machine in 0..3 {
            sleep_seconds(8).await;
            scenario.cluster.power_off(machine);
            scenario.wait_until_healthy().await?;
        }
        wait_for_erasure(scenario).await
    })
}

#[test]
fn erasure_rewrites_many_packs_at_once_after_the_archive_was_full() -> Result<()> {
    run_script_with_options(create_options(), async |scenario| {
        for _ in 0..100 {
            futures::try_join!(scenario.write_turn(0), scenario.write_turn(1))?;
            sleep_seconds(4).await;
        }
        let pack_count = scenario.list_stored_packs().len();
        ensure!(pack_count >= 50, "pack_count={pack_count}");
        scenario.delete_group(0).await?;
        let archive = &scenario.cluster.archive;
        archive.set_faults(ArchiveFaults { is_full: true, ..Default::default() });
        let is_rewriting = async || poll_erasure(scenario).await.concat().contains("be rewritten");
        wait_until("packs are rewritten", 60, is_rewriting).await?;
        sleep_seconds(10).await;
        archive.set_faults(ArchiveFaults::default());
        erase_group(scenario, 0).await
    })
}
