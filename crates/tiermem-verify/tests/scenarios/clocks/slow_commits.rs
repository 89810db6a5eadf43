//! The time that a commit takes does not count towards its TTL.

use super::*;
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
    run_script(async |scenario| {
        let apply = scenario.breakpoints.set("Commit.after_apply");
        commit_with_delay(scenario, async {
            let _hit = apply.wait_for_hit().await?;
            sleep_seconds(10).await;
            Ok(())
        })
        .await
    })
}
