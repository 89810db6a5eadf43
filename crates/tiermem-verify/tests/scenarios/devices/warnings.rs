//! The warnings about the archive and the disks: each names its cause, and ends by itself.

use std::time::Duration;

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use tiermem_proto::Tier;
use tiermem_verify::history::CommitOutcome;
use tiermem_verify::simulation::{ArchiveFaults, ClusterOptions};

use crate::fixture::{GROUP_COUNT, Scenario, run_script, run_script_with_options, wait_until};

async fn try_large_commit(scenario: &Scenario, group: usize, size: usize) -> bool {
    let commit = scenario.build_puts(&[(2, size)]);
    let outcome = scenario.workload.commit(&*scenario.client, group, commit).await;
    matches!(outcome, CommitOutcome::Applied { .. })
}

#[test]
fn archive_outage_is_reported_without_any_traffic() -> Result<()> {
    run_script(async |scenario| {
        let archive = &scenario.cluster.archive;
        for (error_rate, hang_rate) in [(1.0, 0.0), (0.0, 1.0)] {
            archive.set_faults(ArchiveFaults { error_rate, hang_rate, ..Default::default() });
            scenario.wait_for_condition("archive_read_failing").await?;
            archive.set_faults(ArchiveFaults::default());
            scenario.wait_for_no_conditions().await?;
            // The second outage hits a cluster with a pack.
            scenario.write_turn(0).await?;
            scenario.move_group(0, Tier::Archive).await?;
        }
        Ok(())
    })
}

#[test]
fn refused_uploads_and_deletions_are_reported() -> Result<()> {
    run_script(async |scenario| {
        let archive = &scenario.cluster.archive;
        scenario.write_turn(0).await?;
        archive.set_faults(ArchiveFaults { is_full: true, ..Default::default() });
        ensure!(scenario.move_group(0, Tier::Archive).await.is_err());
        let condition = scenario.wait_for_condition("archive_write_failing").await?;
        ensure!(condition.remedy.contains("capacity"), "{condition:?}");
        archive.set_faults(ArchiveFaults::default());
        scenario.move_group(0, Tier::Archive).await?;
        scenario.wait_for_no_conditions().await?;

        archive.set_faults(ArchiveFaults { error_rate: 1.0, ..Default::default() });
        scenario.delete_group(0).await?;
        scenario.wait_for_condition("archive_delete_failing").await?;
        archive.set_faults(ArchiveFaults::default());
        scenario.wait_for_no_conditions().await
    })
}

#[test]
fn full_disk_is_reported_until_data_is_deleted() -> Result<()> {
    let mut options = ClusterOptions::new(0);
    options.config.nvme.capacity = ByteSize::mib(4);
    options.config.archive.durable = Some(false);
    run_script_with_options(options, async |scenario| {
        let mut group_count = 0;
        while try_large_commit(scenario, group_count, 120_000).await {
            group_count += 1;
        }
        let condition = scenario.wait_for_condition("disk_full").await?;
        ensure!(condition.cause.contains("nvme.capacity"), "{condition:?}");
        for group in 0..group_count {
            scenario.delete_group(group).await?;
        }
        scenario.wait_for_no_conditions().await
    })
}

#[test]
fn eviction_within_the_recall_window_is_reported_by_each_leader() -> Result<()> {
    let mut options = ClusterOptions::new(0);
    options.config.nvme.capacity = ByteSize::mib(4);
    run_script_with_options(options, async |scenario| {
        for group in 0..GROUP_COUNT {
            let is_applied = async || try_large_commit(scenario, group, 300_000).await;
            wait_until("eviction frees space for a commit", 60, is_applied).await?;
        }
        scenario.wait_for_condition("latency_target_missed").await?;
        scenario.cluster.power_off(scenario.find_leader()?);
        scenario.wait_for_condition("latency_target_missed").await?;
        scenario.wait_until_healthy().await?;
        // The recall window of every group ends within six seconds.
        scenario.get_service(0)?.set_time_scale(1e6).await?;
        scenario.wait_for_no_conditions().await
    })
}

#[test]
fn voter_that_cannot_write_its_log_is_a_problem() -> Result<()> {
    run_script(async |scenario| {
        let storage = scenario.cluster.get_machine(scenario.list_followers()?[0]).get_storage();
        storage.set_full(true);
        scenario.write_turns().await?;
        ensure!(scenario.wait_for_condition("log_stalled").await?.is_problem);
        storage.set_full(false);
        scenario.wait_for_no_conditions().await
    })
}

#[test]
fn idle_voter_that_cannot_write_its_log_is_a_problem() -> Result<()> {
    run_script(async |scenario| {
        let storage = scenario.cluster.get_machine(scenario.list_followers()?[0]).get_storage();
        // Some periods have entries of background tasks.
        for _ in 0..3 {
            tokio::time::sleep(Duration::from_secs(70)).await;
            storage.set_full(true);
            tokio::time::sleep(Duration::from_secs(11)).await;
            let conditions = scenario.list_conditions();
            ensure!(conditions.iter().any(|c| c.code == "log_stalled"), "{conditions:?}");
            storage.set_full(false);
            scenario.wait_for_no_conditions().await?;
        }
        Ok(())
    })
}
