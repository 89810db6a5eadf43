//! The time that a commit takes does not count towards its TTL.

use tiermem_proto::codec::version::ClusterVersion;

use super::machine_pauses::cancel_applied_commit;
use super::*;
use crate::fixture::run_script_once;
use crate::stalled_streams::restart_followers;

/// Runs `delay` during a large commit to a group with a TTL of 30 s.
async fn commit_with_delay(
    scenario: &Scenario,
    delay: impl Future<Output = Result<()>>,
) -> Result<()> {
    set_namespace_ttl(scenario, 30 * SECOND_US).await?;
    let leader = scenario.get_service(scenario.find_leader()?)?;
    let request = build_put("a", "state", 300_000);
    let (response, delay_result) = tokio::join!(leader.commit(DEFAULT_TENANT, &request), delay);
    response?;
    delay_result?;
    expect_expiry(scenario, "a", 30).await
}

#[test]
fn replacement_of_copies_does_not_shorten_the_ttl() -> Result<()> {
    run_script(async |scenario| {
        let [copies, new_copies, apply] =
            ["Commit.after_copies", "Commit.after_new_copies", "Commit.after_apply"]
                .map(|name| scenario.breakpoints.set(name));
        commit_with_delay(scenario, async {
            let hit = copies.wait_for_hit().await?;
            restart_followers(scenario).await?;
            drop(hit);
            for (breakpoint, delay_seconds) in [(new_copies, 40), (apply, 5)] {
                let _hit = breakpoint.wait_for_hit().await?;
                sleep_seconds(delay_seconds).await;
            }
            Ok(())
        })
        .await
    })
}

#[test]
fn delay_after_the_proposal_does_not_shorten_the_ttl() -> Result<()> {
    delay_applied_commit(10)
}

fn delay_applied_commit(delay_seconds: u64) -> Result<()> {
    run_script(async |scenario| {
        let apply = scenario.breakpoints.set("Commit.after_apply");
        commit_with_delay(scenario, async {
            let _hit = apply.wait_for_hit().await?;
            sleep_seconds(delay_seconds).await;
            Ok(())
        })
        .await
    })
}

/// Stalls all Raft logs for 8 s during a commit to a group with a TTL of `ttl_seconds`.
fn commit_with_stalled_logs(
    initial_version: ClusterVersion,
    ttl_seconds: u64,
    crashes_leader: bool,
) -> Result<()> {
    let options = ClusterOptions { initial_version, ..ClusterOptions::new(0) };
    run_script_once(options, async |scenario| {
        set_namespace_ttl(scenario, ttl_seconds as i64 * SECOND_US).await?;
        let (leader, request) = (scenario.find_leader()?, build_identified_put(scenario, "a")?);
        let breakpoints = Vec::from_iter(
            (0..5)
                .map(|index| scenario.breakpoints.set_on_machine("Log.before_write", Some(index))),
        );
        let resume_logs = async {
            sleep_seconds(8).await;
            drop(breakpoints);
        };
        let commit = async {
            if crashes_leader {
                cancel_applied_commit(scenario, leader, &request, true).await?;
                scenario.client.commit(request.clone()).await?;
            } else {
                scenario.get_service(leader)?.commit(DEFAULT_TENANT, &request).await?;
            }
            anyhow::Ok(())
        };
        tokio::join!(commit, resume_logs).0?;
        expect_expiry(scenario, "a", ttl_seconds).await
    })
}

#[test]
fn slow_proposal_does_not_shorten_the_ttl() -> Result<()> {
    commit_with_stalled_logs(ClusterVersion::V5, 30, false)
}

#[test]
#[should_panic(expected = "has expired early")]
fn slow_proposal_at_version_4_does_not_shorten_the_ttl() {
    commit_with_stalled_logs(ClusterVersion(4), 30, false).unwrap();
}

#[test]
#[should_panic(expected = "has expired early")]
fn slow_proposal_of_a_crashed_leader_does_not_shorten_the_ttl() {
    commit_with_stalled_logs(ClusterVersion::V5, 30, true).unwrap();
}

#[test]
#[should_panic(expected = "has expired early")]
fn group_does_not_expire_before_the_response_to_its_commit() {
    delay_applied_commit(40).unwrap();
}
