//! The time that a commit takes does not count towards its TTL.

use tiermem_proto::GroupKey;

use super::ttl_starts::cancel_applied_commit;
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
    run_script_with_options(ClusterOptions::new(0), async |scenario| {
        let [copies, new_copies, apply] =
            ["Commit.after_copies", "Commit.after_new_copies", "Commit.after_apply"]
                .map(|name| scenario.breakpoints.set(name));
        commit_with_delay(scenario, async {
            let hit = copies.wait_for_hit().await?;
            restart_followers(scenario).await?;
            drop(hit);
            for (breakpoint, delay_seconds) in [(new_copies, 40), (apply, 0)] {
                let _hit = breakpoint.wait_for_hit().await?;
                sleep_seconds(delay_seconds).await;
            }
            Ok(())
        })
        .await
    })
}

#[test]
fn ttl_counts_from_the_apply_if_the_response_is_delayed() -> Result<()> {
    run_script(async |scenario| {
        set_namespace_ttl(scenario, 30 * SECOND_US).await?;
        let leader = scenario.get_service(scenario.find_leader()?)?;
        let request = build_put("a", "state", 300_000);
        let apply = scenario.breakpoints.set("Commit.after_apply");
        let (response, result) = tokio::join!(leader.commit(DEFAULT_TENANT, &request), async {
            let _hit = apply.wait_for_hit().await?;
            expect_expiry(scenario, "a", 30).await
        });
        response?;
        result
    })
}

/// Stalls all writes of entries for 8 s during a commit to a group with a TTL of `ttl_seconds`.
fn commit_with_stalled_logs(
    options: ClusterOptions,
    ttl_seconds: u64,
    crashes_leader: bool,
) -> Result<()> {
    run_script_once(options, async |scenario| {
        set_namespace_ttl(scenario, ttl_seconds as i64 * SECOND_US).await?;
        let (leader, request) = (scenario.find_leader()?, build_identified_put(scenario, "a")?);
        let breakpoints = ["Log.before_write", "Attachment.before_write"].map(|name| {
            // A breakpoint suspends one write, and a machine can have several in flight.
            let machines = (0..5).flat_map(|index| std::iter::repeat_n(Some(index), 32));
            Vec::from_iter(machines.map(|index| scenario.breakpoints.set_on_machine(name, index)))
        });
        let resume_logs = async {
            sleep_seconds(8).await;
            drop(breakpoints);
        };
        let commit = async {
            let start_time = tokio::time::Instant::now();
            if crashes_leader {
                cancel_applied_commit(scenario, leader, &request, true).await?;
                scenario.client.commit(request.clone()).await?;
            } else {
                scenario.get_service(leader)?.commit(DEFAULT_TENANT, &request).await?;
            }
            let duration = start_time.elapsed();
            ensure!(duration.as_secs() >= 7, "the commit was not stalled: duration={duration:?}");
            anyhow::Ok(())
        };
        tokio::join!(commit, resume_logs).0?;
        expect_expiry(scenario, "a", ttl_seconds).await
    })
}

#[test]
fn slow_proposal_does_not_shorten_the_ttl() -> Result<()> {
    commit_with_stalled_logs(ClusterOptions::new(0), 30, false)
}

#[test]
fn slow_proposal_of_a_crashed_leader_does_not_shorten_the_ttl() -> Result<()> {
    commit_with_stalled_logs(ClusterOptions::new(0), 30, true)
}

#[test]
fn proposal_that_outlasts_the_ttl_does_not_shorten_it() -> Result<()> {
    commit_with_stalled_logs(ClusterOptions::new(0), 6, false)?;
    commit_with_stalled_logs(ClusterOptions::new(0), 6, true)
}

/// Such an entry would write the name of the group to a log from which it may have been erased.
#[test]
fn slow_deletion_under_a_ttl_proposes_no_further_entry() -> Result<()> {
    run_script_once(ClusterOptions::new(0), async |scenario| {
        set_namespace_ttl(scenario, DAY_US).await?;
        write_group(scenario, "a").await?;
        let leader = scenario.get_service(scenario.find_leader()?)?;
        let key = GroupKey::new(DEFAULT_TENANT, NAMESPACE, "a");
        let shard = leader.get_node()?.replicas.find_key_leader(key.as_bytes())?;
        let (namespace, group) = (NAMESPACE.into(), "a".into());
        let request =
            api::CommitRequest { namespace, group, delete_group: true, ..Default::default() };
        let apply = scenario.breakpoints.set("Commit.after_apply");
        let (response, index) = tokio::join!(leader.commit(DEFAULT_TENANT, &request), async {
            let _hit = apply.wait_for_hit().await?;
            sleep_seconds(10).await;
            anyhow::Ok(shard.take_snapshot().applied.index)
        });
        response?;
        ensure!(shard.take_snapshot().applied.index == index?);
        Ok(())
    })
}
