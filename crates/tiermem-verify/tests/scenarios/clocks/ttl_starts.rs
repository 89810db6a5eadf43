//! The start of the TTL of a commit that follows a pause or a jump of clocks.

use futures::FutureExt;

use super::machine_pauses::{
    pause_leader_without_election, power_off_followers, shift_both_clocks,
};
use super::*;
use crate::fixture::run_script_once;

#[test]
fn leader_that_keeps_its_term_during_a_pause_starts_no_ttl_in_the_past() -> Result<()> {
    run_script_with_options(ClusterOptions::new(0), async |scenario| {
        let leader = scenario.get_service(pause_leader_without_election(scenario).await?)?;
        leader.commit(DEFAULT_TENANT, &build_put("a", "state", 100)).await?;
        scenario.cluster.heal();
        expect_expiry(scenario, "a", 30).await
    })
}

/// Sends `request` to `machine`, and cancels the call as soon as its entry is applied.
pub(super) async fn cancel_applied_commit(
    scenario: &Scenario,
    machine: usize,
    request: &api::CommitRequest,
    crashes_leader: bool,
) -> Result<()> {
    let leader = scenario.get_service(machine)?;
    let breakpoint = scenario.breakpoints.set("Commit.after_apply");
    tokio::select! {
        biased;
        hit = breakpoint.wait_for_hit() => drop(hit?),
        result = leader.commit(DEFAULT_TENANT, request) => anyhow::bail!("the commit returned {result:?}"),
    }
    drop(leader);
    if crashes_leader {
        scenario.cluster.power_off(machine);
    }
    Ok(())
}

/// Cancels a commit to a resumed leader after its proposal, and retries it `retry_delay_seconds` later.
fn retry_cancelled_commit(retry_delay_seconds: u64, crashes_leader: bool) -> Result<()> {
    run_script_once(ClusterOptions::new(0), async |scenario| {
        let machine = pause_leader_without_election(scenario).await?;
        let issue_time_us = scenario.cluster.get_unix_time_us();
        let request_id = Some(api::RequestId { issue_time_us, nonce_high: 0, nonce_low: 1 });
        let request = api::CommitRequest { request_id, ..build_put("a", "state", 100) };
        cancel_applied_commit(scenario, machine, &request, crashes_leader).await?;
        scenario.cluster.heal();
        sleep_seconds(retry_delay_seconds).await;
        // The retry does not recreate an expired group.
        scenario.client.commit(request).await?;
        expect_expiry(scenario, "a", 30 - retry_delay_seconds).await
    })
}

#[test]
fn cancelled_commit_does_not_expire_before_an_early_retry() -> Result<()> {
    retry_cancelled_commit(1, false)
}

#[test]
fn cancelled_commit_does_not_expire_before_a_late_retry() -> Result<()> {
    retry_cancelled_commit(15, false)
}

#[test]
fn commit_of_a_crashed_leader_does_not_expire_before_a_late_retry() -> Result<()> {
    retry_cancelled_commit(15, true)
}

/// Runs `commit` on the leader `machine` until it has its copies, then `before_pause`, and then pauses
/// that machine for 35 s. No message reaches it until the commit has been proposed, so it applies no
/// earlier entry, and the time in the commit is 35 s behind.
async fn commit_with_past_time(
    scenario: &Scenario,
    machine: usize,
    commit: impl Future<Output = Result<()>>,
    before_pause: impl Future<Output = Result<()>>,
) -> Result<()> {
    const MAX_MESSAGE_DELAY: Duration = Duration::from_millis(50);
    let breakpoint = scenario.breakpoints.set("Commit.after_copies");
    let pause = async {
        let hit = breakpoint.wait_for_hit().await?;
        before_pause.await?;
        let cuts = (0..5).filter(|sender| *sender != machine).map(|sender| (sender, machine));
        scenario.cluster.network.lock().cuts.extend(cuts);
        tokio::time::sleep(MAX_MESSAGE_DELAY).await;
        scenario.pause_virtual_machine(machine, 35).await;
        drop(hit);
        tokio::time::sleep(MAX_MESSAGE_DELAY).await;
        let bounds = scenario.get_service(machine)?.get_node()?.member.clock.estimate_bounds()?;
        let lag_us = scenario.cluster.get_unix_time_us() as i64 - bounds.latest_us as i64;
        ensure!(lag_us > 34 * SECOND_US, "the leader has noticed its pause: lag_us={lag_us}");
        scenario.cluster.network.lock().cuts.clear();
        Ok(())
    };
    tokio::try_join!(commit, pause).map(drop)
}

#[test]
fn commit_of_a_crashed_leader_after_an_unapplied_ttl_does_not_expire_early() -> Result<()> {
    run_script_once(ClusterOptions::new(0).without_inline_commits(), async |scenario| {
        let (machine, request) = (scenario.find_leader()?, build_put("a", "state", 100));
        write_group(scenario, "b").await?;
        power_off_followers(scenario, 2)?;
        let commit = cancel_applied_commit(scenario, machine, &request, true);
        let propose_ttl = async {
            let (namespace, ttl_us) = (NAMESPACE.into(), Some(30 * SECOND_US as u64));
            let request = api::SetOverridesRequest { namespace, ttl_us, ..Default::default() };
            let leader = scenario.get_service(machine)?;
            let breakpoint = scenario.breakpoints.set("Overrides.before_proposal");
            let mut call = std::pin::pin!(leader.set_overrides(DEFAULT_TENANT, &request));
            tokio::select! {
                biased;
                hit = breakpoint.wait_for_hit() => drop(hit?),
                result = &mut call => anyhow::bail!("set_overrides returned {result:?}"),
            }
            // This poll queues the entry, which then outlives the call.
            ensure!(call.now_or_never().is_none());
            Ok(())
        };
        commit_with_past_time(scenario, machine, commit, propose_ttl).await?;
        scenario.cluster.heal();
        expect_expiry(scenario, "a", 30).await
    })
}

/// Commits to groups with a TTL of 20 s right after a jump of the leader or a follower.
fn commit_after_jump(is_leader: bool, down_count: usize) -> Result<()> {
    run_script_once(ClusterOptions::new(0), async |scenario| {
        set_namespace_ttl(scenario, 20 * SECOND_US).await?;
        let machine =
            if is_leader { scenario.find_leader()? } else { scenario.list_followers()?[3] };
        power_off_followers(scenario, down_count)?;
        shift_both_clocks(scenario, machine, 3600);
        let groups = Vec::from_iter((0..20).map(|index| format!("group-{index}")));
        for group in &groups {
            write_group(scenario, group).await?;
        }
        scenario.cluster.heal();
        expect_expiry(scenario, &groups[19], 20).await?;
        for group in &groups {
            ensure!(!has_group(scenario, group).await?, "group {group:?} has not expired");
        }
        Ok(())
    })
}

#[test]
fn jump_of_a_follower_starts_no_ttl_in_the_future() -> Result<()> {
    commit_after_jump(false, 0)
}

#[test]
fn jump_of_the_leader_starts_no_ttl_in_the_future() -> Result<()> {
    commit_after_jump(true, 1)
}

#[test]
fn jump_of_one_of_three_machines_starts_no_ttl_in_the_future() -> Result<()> {
    commit_after_jump(false, 2)?;
    commit_after_jump(true, 2)
}
