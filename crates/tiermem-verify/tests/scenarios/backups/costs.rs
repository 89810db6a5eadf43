//! The requests and the space that backups take, and their behavior without an archive.

use std::time::Duration;

use anyhow::{Result, ensure};
use tiermem_proto::{Tier, api};
use tiermem_verify::simulation::ArchiveFaults;

use super::*;
use crate::fixture::{run_script_with_options, sleep_seconds, wait_until};

/// The PUT, LIST and DELETE requests of the running nodes, and their uploaded bytes.
fn sum_traffic(scenario: &Scenario) -> [u64; 2] {
    let statuses = scenario.cluster.collect_statuses().into_iter();
    statuses.filter_map(|status| status.archive_traffic).fold([0; 2], |[count, bytes], traffic| {
        let request_count = traffic.put_requests + traffic.list_requests + traffic.delete_requests;
        [count + request_count, bytes + traffic.uploaded_bytes]
    })
}

/// The result of [`sum_traffic`] for the next `seconds`.
async fn measure_traffic(scenario: &Scenario, seconds: u64) -> [u64; 2] {
    let start = sum_traffic(scenario);
    sleep_seconds(seconds).await;
    let end = sum_traffic(scenario);
    [end[0] - start[0], end[1] - start[1]]
}

fn sum_backup_bytes(scenario: &Scenario) -> u64 {
    list_backup_objects(&scenario.cluster).iter().map(|(_, size)| size).sum()
}

#[test]
fn cost_follows_the_changes() -> Result<()> {
    run_script_with_options(create_options(15, 3600), async |scenario| {
        scenario.write_fillers(9).await?;
        scenario.write_turn(9).await?;
        scenario.commit(1, scenario.build_puts(&[(0, 500_000)])).await?;
        sleep_seconds(5).await;
        scenario.cluster.create_backup().await?;
        sleep_seconds(30).await;
        ensure!(measure_traffic(scenario, 60).await == [0, 0], "an unchanged shard sends requests");

        scenario.write_turn(0).await?;
        let [request_count, bytes] = measure_traffic(scenario, 60).await;
        ensure!(request_count == 3 && bytes < 5000, "request_count={request_count}, bytes={bytes}");

        scenario.cluster.power_off(scenario.find_leader()?);
        scenario.wait_until_healthy().await?;
        ensure!(measure_traffic(scenario, 60).await == [0, 0], "a new leader sends requests");
        scenario.write_turn(0).await?;
        let [_, bytes] = measure_traffic(scenario, 30).await;
        ensure!((1..100_000).contains(&bytes), "a new leader has uploaded {bytes} bytes");
        check_backup(scenario, &read_groups(scenario, &scenario.cluster).await?).await
    })
}

#[test]
fn copies_of_uploaded_and_overwritten_payloads_expire() -> Result<()> {
    let mut options = create_options(6, 5);
    options.config.policy.upload_delay = Duration::from_secs(60);
    run_script_with_options(options, async |scenario| {
        for _ in 0..8 {
            scenario.commit(0, scenario.build_puts(&[(0, 200_000)])).await?;
            sleep_seconds(6).await;
            let bytes = sum_backup_bytes(scenario);
            ensure!((200_000..700_000).contains(&bytes), "the backups have {bytes} bytes");
        }
        wait_until("only rows remain", 120, async || sum_backup_bytes(scenario) < 20_000).await?;
        check_backup(scenario, &read_groups(scenario, &scenario.cluster).await?).await?;

        let values = [("backup.enabled".into(), "false".into())].into();
        scenario
            .get_service(0)?
            .update_policy(&api::UpdatePolicyRequest { values, ..Default::default() })
            .await?;
        scenario.delete_group(0).await?;
        wait_until("no backup remains", 60, async || sum_backup_bytes(scenario) == 0).await?;
        scenario.wait_for_pack_collection(60).await
    })
}

#[test]
fn stalled_backup_keeps_the_packs_of_the_last_one_and_is_reported() -> Result<()> {
    run_script_with_options(create_options(6, 0), async |scenario| {
        scenario.write_turns().await?;
        scenario.move_group(0, Tier::Archive).await?;
        scenario.cluster.create_backup().await?;
        let expected = read_groups(scenario, &scenario.cluster).await?;
        sleep_seconds(10).await;
        // No backup ends, but the archive accepts deletions, and the clocks pass any retention.
        let breakpoint = scenario.breakpoints.set("Backup.after_begin");
        scenario.delete_group(0).await?;
        let hit = breakpoint.wait_for_hit().await?;
        scenario.wait_for_condition("backup_overdue").await?;
        sleep_seconds(120).await;
        check_backup(scenario, &expected).await?;
        drop(hit);
        scenario.wait_for_no_conditions().await?;
        scenario.wait_for_pack_collection(60).await
    })
}

#[test]
fn full_archive_keeps_the_last_backup_until_the_next_one() -> Result<()> {
    run_script_with_options(create_options(6, 3600), async |scenario| {
        scenario.write_turns().await?;
        scenario.move_group(0, Tier::Archive).await?;
        scenario.cluster.create_backup().await?;
        let expected = read_groups(scenario, &scenario.cluster).await?;
        scenario
            .cluster
            .archive
            .set_faults(ArchiveFaults { is_full: true, ..ArchiveFaults::default() });
        scenario.write_turn(1).await?;
        scenario.wait_for_condition("backup_overdue").await?;
        sleep_seconds(30).await;
        check_backup(scenario, &expected).await?;
        scenario.delete_group(0).await?;
        sleep_seconds(60).await;
        check_backup(scenario, &expected).await?;
        scenario.cluster.heal();
        scenario.cluster.create_backup().await?;
        // A full archive ends the retention of the replaced backup, which pins the deleted pack.
        scenario
            .cluster
            .archive
            .set_faults(ArchiveFaults { is_full: true, ..ArchiveFaults::default() });
        scenario.write_turn(1).await?;
        scenario.wait_for_pack_collection(60).await?;
        scenario.cluster.heal();
        scenario.cluster.create_backup().await?;
        check_backup(scenario, &read_groups(scenario, &scenario.cluster).await?).await
    })
}

#[test]
fn retention_of_the_last_backup_begins_when_backups_are_turned_off() -> Result<()> {
    run_script_with_options(create_options(12, 30), async |scenario| {
        scenario.write_turns().await?;
        sleep_seconds(60).await;
        let values = [("backup.enabled".into(), "false".into())].into();
        let request = api::UpdatePolicyRequest { values, ..Default::default() };
        scenario.get_service(0)?.update_policy(&request).await?;
        sleep_seconds(25).await;
        check_current_backup(scenario).await?;
        wait_until("no backup remains", 20, async || sum_backup_bytes(scenario) == 0).await
    })
}

#[test]
fn overdue_backup_waits_for_no_upload_permit() -> Result<()> {
    const MAX_AGE_SECONDS: u64 = 6;
    let mut options = create_options(MAX_AGE_SECONDS, 3600);
    options.config.policy.upload_delay = Duration::from_secs(15);
    run_script_with_options(options, async |scenario| {
        let (cluster, breakpoint) =
            (&scenario.cluster, scenario.breakpoints.set("Upload.before_put"));
        scenario.write_turn(1).await?;
        sleep_seconds(15).await;
        // A paused demotion keeps its permit, and failed PUTs lower the concurrency of uploads below two.
        let hit = breakpoint.wait_for_hit().await?;
        scenario.write_turn(2).await?;
        cluster.archive.set_faults(ArchiveFaults { error_rate: 1.0, ..Default::default() });
        scenario.spawn_move(2, Tier::Archive);
        sleep_seconds(5).await;
        cluster.heal();

        scenario.write_turn(0).await?;
        sleep_seconds(2 * MAX_AGE_SECONDS).await;
        check_current_backup(scenario).await?;
        drop(hit);
        Ok(())
    })
}
