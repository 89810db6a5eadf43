//! What a writer may rely on while leaders change and groups migrate.

use std::sync::atomic::Ordering;

use anyhow::{Result, ensure};
use tiermem_proto::Tier;
use tiermem_verify::history::{Commit, CommitOutcome};
use tiermem_verify::simulation::ClusterOptions;

use crate::fixture::{
    Scenario, run_payloads_first_script, run_script, run_script_with_options, sleep_seconds,
    wait_until,
};

/// Kills the leader between the apply of an append and its reply.
pub async fn lose_reply(scenario: &Scenario) -> Result<()> {
    let breakpoint = scenario.breakpoints.set("Commit.before_reply");
    scenario.spawn_commit(0, scenario.build_append());
    let hit = breakpoint.wait_for_hit().await?;
    scenario.cluster.power_off(hit.machine);
    scenario.join_tasks().await
}

#[test]
fn retry_after_lost_reply_and_killed_leader_applies_once() -> Result<()> {
    run_script(async |scenario| {
        lose_reply(scenario).await?;
        let records = scenario.read(0).await?.records;
        ensure!(records.len() == 1, "records: {records:?}");
        Ok(())
    })
}

#[test]
fn lone_conditional_writer_never_conflicts_during_migrations() -> Result<()> {
    let mut options = ClusterOptions::new(0);
    options.config.policy.time_scale = 2e6;
    run_script_with_options(options, async |scenario| {
        let mut version = scenario.commit(0, scenario.build_turn()).await?;
        for index in 0..200 {
            if index % 10 == 0 {
                let tier = [Tier::Archive, Tier::Nvme, Tier::Dram][index / 10 % 3];
                // The simulation cancels no attempt, so each retry would queue a further move.
                scenario.spawn_client(|workload, client| async move {
                    let _ = workload.move_group(&client.without_attempt_timeout(), 0, tier).await;
                });
            }
            if index % 50 == 25 {
                let leader = scenario.find_leader()?;
                scenario.cluster.power_off(leader);
                scenario.cluster.power_on(leader);
            }
            let commit = Commit { if_version: Some(version), ..scenario.build_turn() };
            version = scenario.commit(0, commit).await?;
            tokio::time::sleep(std::time::Duration::from_millis(50)).await;
        }
        // The writer continues while moves are retried, because a move that ends after it proves nothing.
        let count_moves = || scenario.workload.counts.moves.load(Ordering::Relaxed);
        for _ in (0..100).take_while(|_| count_moves() < 20) {
            let commit = Commit { if_version: Some(version), ..scenario.build_turn() };
            version = scenario.commit(0, commit).await?;
            tokio::time::sleep(std::time::Duration::from_millis(50)).await;
        }
        let move_count = count_moves();
        ensure!(move_count == 20, "only {move_count} of 20 moves have completed");
        Ok(())
    })
}

#[test]
fn commit_whose_copies_were_collected_is_not_acknowledged_without_them() -> Result<()> {
    run_payloads_first_script(async |scenario| {
        let breakpoint = scenario.breakpoints.set("Commit.after_copies");
        let (client, commit) =
            (scenario.connect_directly(scenario.find_leader()?)?, scenario.build_turn());
        scenario.spawn_client(|workload, _| async move {
            assert_eq!(workload.commit(&client, 0, commit).await, CommitOutcome::Refused);
        });
        let hit = breakpoint.wait_for_hit().await?;
        sleep_seconds(1).await;
        let is_collected =
            async || scenario.cluster.collect_statuses().iter().all(|node| node.nvme_bytes == 0);
        wait_until("the orphaned segments are deleted", 30, is_collected).await?;
        drop(hit);
        scenario.join_tasks().await
    })
}
