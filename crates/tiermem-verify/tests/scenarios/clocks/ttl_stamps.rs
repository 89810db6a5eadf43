//! Groups that wait for their stamp during disputes of clocks, splits and restores.

use tiermem_verify::simulation::SimulatedClient;

use super::machine_pauses::{power_off_followers, shift_both_clocks};
use super::*;
use crate::fixture::run_script_once;
use crate::splits::build_split_after;

const BEFORE_STAMP: &str = "TtlStamps.before_proposal";

/// Commits to the group "a", with a TTL of 10 s, while one of three machines is `jump_seconds` ahead.
async fn commit_during_dispute(scenario: &Scenario, jump_seconds: i64) -> Result<()> {
    set_namespace_ttl(scenario, 10 * SECOND_US).await?;
    shift_both_clocks(scenario, scenario.list_followers()?[3], jump_seconds);
    power_off_followers(scenario, 2)?;
    write_group(scenario, "a").await
}

#[test]
fn ttl_starts_at_the_end_of_a_dispute() -> Result<()> {
    run_script_once(ClusterOptions::new(0), async |scenario| {
        commit_during_dispute(scenario, 3600).await?;
        sleep_seconds(15).await;
        set_namespace_ttl(scenario, 12 * SECOND_US).await?;
        sleep_seconds(15).await;
        let delay_us = explain_group(scenario, "a").await?.expiry_delay_us;
        ensure!(delay_us == Some(12 * SECOND_US as u64), "delay_us={delay_us:?}");
        scenario.cluster.heal();
        expect_expiry(scenario, "a", 12).await
    })
}

#[test]
fn lasting_dispute_delays_an_expiry_by_twice_its_width() -> Result<()> {
    run_script_once(ClusterOptions::new(0), async |scenario| {
        commit_during_dispute(scenario, 10).await?;
        expect_expiry(scenario, "a", 30).await
    })
}

#[test]
fn delayed_stamp_does_not_cover_a_later_commit() -> Result<()> {
    run_script(async |scenario| {
        set_namespace_ttl(scenario, 10 * SECOND_US).await?;
        let breakpoint = scenario.breakpoints.set(BEFORE_STAMP);
        write_group(scenario, "a").await?;
        let hit = breakpoint.wait_for_hit().await?;
        sleep_seconds(20).await;
        ensure!(has_group(scenario, "a").await?, "an unstamped group has expired");
        write_group(scenario, "a").await?;
        drop(hit);
        expect_expiry(scenario, "a", 10).await
    })
}

#[test]
fn unstamped_groups_expire_after_a_split_and_after_a_restore() -> Result<()> {
    run_script(async |scenario| {
        set_namespace_ttl(scenario, 60 * SECOND_US).await?;
        let breakpoint = scenario.breakpoints.set(BEFORE_STAMP);
        write_group(scenario, "a").await?;
        write_group(scenario, "b").await?;
        let hit = breakpoint.wait_for_hit().await?;
        // The child stamps "b" at the dropped breakpoint. No later leader of the parent stamps "a".
        drop(scenario.breakpoints.set(BEFORE_STAMP));
        let later_breakpoint = scenario.breakpoints.set(BEFORE_STAMP);
        scenario.split(&build_split_after(NAMESPACE, "a")).await?;
        expect_expiry(scenario, "b", 60).await?;

        scenario.cluster.create_backup().await?;
        let clone = scenario.cluster.create_empty_nodes(5, scenario.cluster.archive.fork(0));
        drop((hit, later_breakpoint));
        clone.restore(api::RestoreRequest { is_clone: true, ..Default::default() }).await?;
        let client = SimulatedClient::new(clone.clone());
        sleep_seconds(40).await;
        client.explain(NAMESPACE, "a").await?;
        sleep_seconds(25).await;
        let result = client.explain(NAMESPACE, "a").await;
        ensure!(result.as_ref().is_err_and(|e| e.kind() == ErrorKind::NotFound), "{result:?}");
        clone.power_off_all();
        Ok(())
    })
}

/// Counts the runs of the stamping task that propose an entry during `action`.
async fn count_stamps(
    scenario: &Scenario,
    action: impl Future<Output = Result<()>>,
) -> Result<u64> {
    let (mut action, mut stamp_count) = (std::pin::pin!(action), 0);
    loop {
        tokio::select! {
            biased;
            hit = scenario.breakpoints.set(BEFORE_STAMP).wait_for_hit() => stamp_count += hit.map(|_| 1)?,
            result = &mut action => return result.map(|()| stamp_count),
        }
    }
}

#[test]
fn only_commits_under_a_ttl_cause_stamps_and_share_them() -> Result<()> {
    for (ttl_us, is_idle, expected_counts) in
        [(0, false, 0..=0), (DAY_US, false, 1..=51), (DAY_US, true, 0..=0)]
    {
        run_script_once(ClusterOptions::new(0), async |scenario| {
            set_namespace_ttl(scenario, ttl_us).await?;
            write_group(scenario, "a").await?;
            sleep_seconds(1).await;
            let end_time = scenario.cluster.get_elapsed_time() + Duration::from_secs(10);
            let action = async {
                while scenario.cluster.get_elapsed_time() < end_time {
                    match is_idle {
                        true => sleep_seconds(1).await,
                        false => write_group(scenario, "a").await?,
                    }
                }
                Ok(())
            };
            let stamp_count = count_stamps(scenario, action).await?;
            ensure!(
                expected_counts.contains(&stamp_count),
                "ttl_us={ttl_us}: {stamp_count} stamps"
            );
            Ok(())
        })?;
    }
    Ok(())
}
