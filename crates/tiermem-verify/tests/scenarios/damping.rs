//! Holds, move budgets and eviction across elections, scans and archive outages. The groups
//! here are outside the checked history.

use std::time::Duration;

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use futures::future::try_join_all;
use tiermem_proto::{ErrorKind, Tier, api};
use tiermem_verify::simulation::{ArchiveFaults, ClusterOptions};
use tiermem_verify::workload::Store;

use crate::fixture::{Scenario, run_script_with_options, sleep_seconds, wait_until};
use crate::overrides::{list_objects, replace_leader};
use crate::placement::{
    NAMESPACE, build_put, create_options, explain_group, import_group, wait_for_placement,
};

const GROUP_BYTES: usize = 512 << 10;
const DAY_SECONDS: u64 = 86_400;

async fn move_group(scenario: &Scenario, group: &str, tier: Tier) -> Result<()> {
    let request =
        api::MoveRequest { namespace: NAMESPACE.into(), group: group.into(), tier: tier.into() };
    Ok(scenario.client.move_group(request).await?)
}

async fn stat_group(scenario: &Scenario, group: &str) -> Result<api::StatResponse> {
    Ok(explain_group(scenario, group).await?.stat.unwrap_or_default())
}

/// Ends with all five nodes running and the preferred leader, whose DRAM is empty.
async fn restart_leader(scenario: &Scenario) -> Result<()> {
    replace_leader(scenario).await?;
    scenario.wait_until_healthy().await?;
    scenario.wait_for_preferred_leader().await?;
    sleep_seconds(1).await;
    Ok(())
}

/// The default policy, on an NVMe tier that holds about 120 groups.
fn create_eviction_options() -> ClusterOptions {
    let mut options = ClusterOptions::new(0);
    options.config.nvme.scrub_interval = Duration::from_secs(DAY_SECONDS);
    options.config.cluster.log_retention = ByteSize::mib(1);
    options
}

/// Imports groups slowly enough for the uploads and the compaction to keep up.
async fn import_groups(
    scenario: &Scenario,
    prefix: &str,
    count: usize,
    idle_days: u64,
) -> Result<Vec<String>> {
    scenario.cluster.skip_deletion_audits();
    let groups: Vec<_> = (0..count).map(|index| format!("{prefix}-{index}")).collect();
    for batch in groups.chunks(4) {
        for group in batch {
            import_group(scenario, group, GROUP_BYTES, idle_days * DAY_SECONDS).await?;
        }
        sleep_seconds(6).await;
    }
    sleep_seconds(20).await;
    Ok(groups)
}

async fn list_move_counts(scenario: &Scenario, groups: &[String]) -> Result<Vec<u32>> {
    let stats = try_join_all(groups.iter().map(|group| stat_group(scenario, group))).await?;
    Ok(stats.iter().map(|stat| stat.archive_move_count).collect())
}

/// Writes new groups, without a pause, until the NVMe tier refuses one.
/// The refusal may follow a wait, which the short timeouts of `scenario.client` would make indefinite.
async fn fill_nvme(scenario: &Scenario, prefix: &str) -> Result<()> {
    let client = scenario.connect_directly(scenario.find_leader()?)?;
    for index in 0..1000 {
        match client.commit(build_put(&format!("{prefix}-{index}"), "state", GROUP_BYTES / 4)).await
        {
            Err(error) if error.kind() == ErrorKind::TierFull => return Ok(()),
            result => drop(result?),
        }
    }
    anyhow::bail!("the NVMe tier accepted 1000 commits, expected TIER_FULL")
}

/// Writes new groups, without a pause, until the NVMe tier is so full that one must wait for space.
async fn outrun_eviction(scenario: &Scenario, prefix: &str) -> Result<()> {
    for index in 0..1000 {
        let (statuses, start_time) =
            (scenario.cluster.collect_statuses(), tokio::time::Instant::now());
        scenario
            .client
            .commit(build_put(&format!("{prefix}-{index}"), "state", GROUP_BYTES / 4))
            .await?;
        if start_time.elapsed() > Duration::from_millis(100) {
            // A quarter of this capacity is the reserve.
            let compute_percentage =
                |s: &api::NodeStatus| 100 * s.nvme_bytes / (s.nvme_capacity_bytes / 4 * 3);
            let percentages = Vec::from_iter(statuses.iter().map(compute_percentage));
            // A commit needs three holders with space.
            let full_count = percentages.iter().filter(|percentage| **percentage >= 95).count();
            ensure!(full_count >= 3, "a commit was slow at the utilizations {percentages:?}");
            return Ok(());
        }
    }
    anyhow::bail!("the NVMe tier accepted 1000 commits without a wait")
}

#[test]
fn move_to_dram_survives_elections_until_a_touch_or_another_move() -> Result<()> {
    run_script_with_options(create_options(600), async |scenario| {
        for group in ["touched", "moved"] {
            import_group(scenario, group, 1000, 100).await?;
            move_group(scenario, group, Tier::Dram).await?;
        }
        restart_leader(scenario).await?;
        sleep_seconds(20).await;
        wait_for_placement(scenario, "touched", Tier::Dram, "explicit_move").await?;
        wait_for_placement(scenario, "moved", Tier::Dram, "explicit_move").await?;
        list_objects(scenario, "touched").await?;
        move_group(scenario, "moved", Tier::Nvme).await?;
        for _ in 0..2 {
            wait_for_placement(scenario, "touched", Tier::Nvme, "recall_window").await?;
            wait_for_placement(scenario, "moved", Tier::Nvme, "explicit_move").await?;
            restart_leader(scenario).await?;
        }
        Ok(())
    })
}

#[test]
fn dram_move_budget_survives_elections() -> Result<()> {
    for (has_budget, expected_entry_count) in [(true, 11), (false, 14)] {
        let mut options = create_options(DAY_SECONDS);
        options.config.damping.dram_move_budget = has_budget;
        run_script_with_options(options, async |scenario| {
            import_group(scenario, "group", 1000, 100).await?;
            let mut entry_count = 0;
            for _ in 0..14 {
                list_objects(scenario, "group").await?;
                sleep_seconds(1).await;
                entry_count += u32::from(stat_group(scenario, "group").await?.tier() == Tier::Dram);
                restart_leader(scenario).await?;
            }
            ensure!(
                entry_count == expected_entry_count,
                "has_budget={has_budget}: entry_count={entry_count}"
            );
            Ok(())
        })?;
    }
    Ok(())
}

#[test]
fn scan_and_backfill_leave_reused_groups_in_dram() -> Result<()> {
    let mut options = ClusterOptions::new(0);
    options.config.dram.capacity = ByteSize::mib(1);
    run_script_with_options(options, async |scenario| {
        let reused: Vec<_> = (0..8).map(|index| format!("reused-{index}")).collect();
        for group in reused.iter().chain(&reused) {
            scenario.client.commit(build_put(group, "state", 40_000)).await?;
            sleep_seconds(1).await;
        }
        for index in 0..100 {
            import_group(scenario, &format!("imported-{index}"), 20_000, 3600).await?;
            list_objects(scenario, &format!("imported-{index}")).await?;
            scenario.client.commit(build_put(&format!("written-{index}"), "state", 20_000)).await?;
        }
        for group in &reused {
            wait_for_placement(scenario, group, Tier::Dram, "hot_window").await?;
        }
        Ok(())
    })
}

#[test]
fn concurrent_scans_neither_displace_groups_nor_force_a_third_move() -> Result<()> {
    run_script_with_options(create_eviction_options(), async |scenario| {
        let cold = import_groups(scenario, "cold", 140, 100).await?;
        let month_old = import_groups(scenario, "month-old", 40, 30).await?;
        let scan_groups = async || {
            try_join_all(cold.iter().map(|group| list_objects(scenario, group))).await?;
            sleep_seconds(70).await;
            anyhow::Ok(())
        };
        scan_groups().await?;
        let move_counts = list_move_counts(scenario, &month_old).await?;
        ensure!(move_counts.iter().all(|count| *count == 0), "one scan caused {move_counts:?}");

        // Repeated scans are real use, and a writer then takes the tier beyond 95%.
        for round in 0..4 {
            scan_groups().await?;
            outrun_eviction(scenario, &format!("writer-{round}")).await?;
            sleep_seconds(30).await;
        }
        let move_counts = list_move_counts(scenario, &cold).await?;
        ensure!(move_counts.iter().max() == Some(&2), "move_counts={move_counts:?}");
        Ok(())
    })
}

#[test]
fn eviction_drops_a_last_local_copy_only_if_the_archive_is_readable() -> Result<()> {
    let unreachable = ArchiveFaults { error_rate: 1.0, ..ArchiveFaults::default() };
    let full = ArchiveFaults { is_full: true, ..ArchiveFaults::default() };
    for faults in [unreachable, full] {
        run_script_with_options(create_eviction_options(), async |scenario| {
            let warm = import_groups(scenario, "warm", 60, 30).await?;
            scenario.cluster.archive.set_faults(faults);
            fill_nvme(scenario, "fresh").await?;
            sleep_seconds(90).await;
            let move_count: u32 = list_move_counts(scenario, &warm).await?.iter().sum();
            ensure!((move_count > 0) == faults.is_full, "{faults:?}: move_count={move_count}");
            if !faults.is_full {
                try_join_all(warm.iter().map(|group| list_objects(scenario, group))).await?;
                fill_nvme(scenario, "refused").await?;
                scenario.cluster.archive.set_faults(ArchiveFaults::default());
            }
            let is_accepted = async || {
                scenario.client.commit(build_put("late", "state", GROUP_BYTES)).await.is_ok()
            };
            wait_until("commits resume", 60, is_accepted).await
        })?;
    }
    Ok(())
}
