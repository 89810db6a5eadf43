//! Wrong wall clocks. The groups here are outside the checked history.

pub(crate) mod machine_pauses;
mod object_ttls;
mod slow_commits;
mod time_bounds;
mod ttl_stamps;
mod ttl_starts;

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tiermem_proto::{DEFAULT_TENANT, ErrorKind, api};
use tiermem_verify::simulation::ClusterOptions;
use tiermem_verify::workload::Store;

use crate::fixture::{Scenario, run_script, run_script_with_options, sleep_seconds, wait_until};
use crate::placement::{NAMESPACE, build_put, create_options, explain_group};

const SECOND_US: i64 = 1_000_000;
const DAY_US: i64 = 86_400 * SECOND_US;

fn set_skews(scenario: &Scenario, machines: &[usize], skew_us: i64) {
    machines.iter().for_each(|index| scenario.cluster.get_machine(*index).set_clock_skew(skew_us));
}

async fn set_namespace_ttl(scenario: &Scenario, ttl_us: i64) -> Result<()> {
    let (namespace, ttl_us) = (NAMESPACE.into(), Some(ttl_us as u64));
    let request = api::SetOverridesRequest { namespace, ttl_us, ..Default::default() };
    Ok(scenario.client.set_overrides(request).await?)
}

async fn write_group(scenario: &Scenario, group: &str) -> Result<()> {
    Ok(scenario.client.commit(build_put(group, "state", 100)).await.map(drop)?)
}

async fn has_group(scenario: &Scenario, group: &str) -> Result<bool> {
    let (namespace, group) = (NAMESPACE.into(), group.into());
    let request = api::ReadRequest { namespace, group, no_touch: true, ..Default::default() };
    Ok(scenario.client.read(request).await?.version != 0)
}

#[derive(Debug)]
struct EarlyExpiry(String);

impl std::fmt::Display for EarlyExpiry {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "group {:?} has expired early", self.0)
    }
}

/// Checks that `group` expires `seconds` from now, give or take four.
async fn expect_expiry(scenario: &Scenario, group: &str, seconds: u64) -> Result<()> {
    sleep_seconds(seconds - 4).await;
    ensure!(has_group(scenario, group).await?, EarlyExpiry(group.into()));
    sleep_seconds(8).await;
    ensure!(!has_group(scenario, group).await?, "group {group:?} has not expired");
    Ok(())
}

/// Builds a commit with a request ID from the routing of the leader, as a client does.
fn build_identified_put(scenario: &Scenario, group: &str) -> Result<api::CommitRequest> {
    let routing = scenario.get_service(scenario.find_leader()?)?.get_routing()?;
    let id = api::RequestId { issue_time_us: routing.cluster_time_us, nonce_high: 0, nonce_low: 1 };
    Ok(api::CommitRequest { request_id: Some(id), ..build_put(group, "state", 100) })
}

fn has_warning(scenario: &Scenario, machine: usize, text: &str) -> Result<bool> {
    Ok(format!("{:?}", scenario.get_service(machine)?.get_node_status()).contains(text))
}

#[test]
fn two_clocks_far_ahead_delete_nothing_and_fail_no_commit() -> Result<()> {
    for down_count in [0, 2] {
        run_script(async |scenario| {
            set_namespace_ttl(scenario, 7 * DAY_US).await?;
            let request = build_identified_put(scenario, "before")?;
            let response = scenario.client.commit(request.clone()).await?;
            let followers = scenario.list_followers()?;
            followers[1..=down_count].iter().for_each(|index| scenario.cluster.power_off(*index));
            let machines = [scenario.find_leader()?, followers[0]];
            set_skews(scenario, &machines, 90 * DAY_US);
            sleep_seconds(15).await;
            write_group(scenario, "during").await?;
            ensure!(has_warning(scenario, machines[0], "ahead of the cluster time")?);
            ensure!(!has_warning(scenario, followers[3], "clock_skew")?);
            set_skews(scenario, &machines, 0);
            ensure!(has_group(scenario, "before").await?, "a TTL of 7 days has ended");
            ensure!(scenario.client.commit(request).await? == response);
            let delay_us = explain_group(scenario, "during").await?.expiry_delay_us;
            ensure!(delay_us.is_some_and(|us| (7 * DAY_US - us as i64).abs() < SECOND_US));
            let is_cleared =
                async || has_warning(scenario, machines[0], "clock_skew").is_ok_and(|has| !has);
            wait_until("the warning ends", 15, is_cleared).await?;
            scenario.write_turns().await
        })?;
    }
    Ok(())
}

#[test]
fn ttl_ends_on_time_while_clocks_jump_and_nodes_are_down() -> Result<()> {
    for (skew_us, down_count) in [(300 * SECOND_US, 0), (-300 * SECOND_US, 0), (40 * DAY_US, 2)] {
        run_script(async |scenario| {
            let followers = scenario.list_followers()?;
            let machines = [scenario.find_leader()?, followers[0]];
            followers[1..=down_count].iter().for_each(|index| scenario.cluster.power_off(*index));
            set_skews(scenario, &machines, skew_us);
            set_namespace_ttl(scenario, 20 * SECOND_US).await?;
            write_group(scenario, "a").await?;
            set_skews(scenario, &machines, -skew_us);
            expect_expiry(scenario, "a", 20).await
        })?;
    }
    Ok(())
}

/// To a node, a suspension is a step of all wall clocks that its monotonic clock does not make.
#[test]
fn ttl_counts_from_the_commit_after_a_suspension() -> Result<()> {
    for paused_count in [0, 2] {
        run_script(async |scenario| {
            set_namespace_ttl(scenario, 30 * SECOND_US).await?;
            for index in &scenario.list_followers()?[..paused_count] {
                scenario.cluster.get_machine(*index).set_paused(true);
            }
            set_skews(scenario, &[0, 1, 2, 3, 4], 35 * SECOND_US);
            write_group(scenario, "a").await?;
            expect_expiry(scenario, "a", 30).await
        })?;
    }
    Ok(())
}

#[test]
fn clocks_that_are_wrong_at_init_delay_neither_aging_nor_erasure() -> Result<()> {
    let mut options = ClusterOptions::new(0);
    options.initial_clock_skews_us = vec![40 * DAY_US, -3 * DAY_US];
    run_script_with_options(options, async |scenario| {
        set_skews(scenario, &[0, 1], 0);
        write_group(scenario, "a").await?;
        sleep_seconds(5).await;
        ensure!(!has_warning(scenario, 1, "erasure is behind")?, "erasure is behind");
        let idle_us = explain_group(scenario, "a").await?.stat.unwrap_or_default().idle_time_us;
        ensure!((idle_us as i64 - 5 * SECOND_US).abs() < SECOND_US, "idle_us={idle_us}");
        Ok(())
    })
}

#[test]
fn cluster_restarts_with_two_wrong_clocks() -> Result<()> {
    for skew_us in [i64::MIN, i64::MAX] {
        run_script(async |scenario| {
            set_namespace_ttl(scenario, 30 * SECOND_US).await?;
            write_group(scenario, "a").await?;
            set_skews(scenario, &[scenario.find_leader()?, scenario.list_followers()?[0]], skew_us);
            (0..5).for_each(|index| scenario.cluster.power_off(index));
            (0..5).for_each(|index| scenario.cluster.power_on(index));
            scenario.spawn_commit(0, scenario.build_turn());
            expect_expiry(scenario, "a", 30).await
        })?;
    }
    Ok(())
}

#[test]
fn aging_clock_does_not_affect_ttls() -> Result<()> {
    for time_scale in [0.0, 1e6] {
        run_script(async |scenario| {
            set_namespace_ttl(scenario, 10 * SECOND_US).await?;
            write_group(scenario, "before").await?;
            scenario.get_service(0)?.set_time_scale(time_scale).await?;
            expect_expiry(scenario, "before", 10).await?;
            set_namespace_ttl(scenario, 8 * SECOND_US).await?;
            write_group(scenario, "after").await?;
            expect_expiry(scenario, "after", 8).await
        })?;
    }
    Ok(())
}

/// Five wrong clocks leave the rows that one wrong leader left in format 3.
#[test]
fn times_in_the_future_heal_and_no_retry_is_applied_twice() -> Result<()> {
    let mut options = ClusterOptions::new(0);
    options.initial_clock_skews_us = vec![40 * DAY_US; 5];
    options.config.cluster.deduplication_window = Duration::from_secs(5);
    run_script_with_options(options, async |scenario| {
        set_namespace_ttl(scenario, 7 * DAY_US).await?;
        let old_request = build_identified_put(scenario, "old")?;
        scenario.client.commit(old_request.clone()).await?;
        sleep_seconds(8).await;
        set_skews(scenario, &[0, 1, 2, 3, 4], 0);
        sleep_seconds(20).await;
        let leader = scenario.get_service(scenario.find_leader()?)?;
        let result = leader.commit(DEFAULT_TENANT, &old_request).await;
        ensure!(
            result.as_ref().is_err_and(|e| e.kind() == ErrorKind::RequestExpired),
            "{result:?}"
        );
        let request = build_identified_put(scenario, "new")?;
        let response = leader.commit(DEFAULT_TENANT, &request).await?;
        ensure!(leader.commit(DEFAULT_TENANT, &request).await? == response);
        let commit_time = tokio::time::Instant::now();

        sleep_seconds(600).await;
        let is_aging = async || {
            let explanation = explain_group(scenario, "old").await.unwrap_or_default();
            explanation.stat.unwrap_or_default().idle_time_us > 0
        };
        wait_until("the group ages", 30, is_aging).await?;
        sleep_seconds(20).await;
        write_group(scenario, "newest").await?;
        // Only the TTL of "old" has started in the future, and restarts with the repair.
        let new_age_us = commit_time.elapsed().as_micros() as i64;
        for (group, age_us) in [("old", 0), ("new", new_age_us), ("newest", 0)] {
            let delay_us = explain_group(scenario, group).await?.expiry_delay_us;
            let error_us = delay_us.context("the group has no TTL")? as i64 + age_us - 7 * DAY_US;
            ensure!(error_us.abs() < 60 * SECOND_US, "group={group}, error_us={error_us}");
        }
        Ok(())
    })
}

#[test]
fn payload_from_the_future_is_uploaded_after_the_repair() -> Result<()> {
    let mut options = ClusterOptions::new(0);
    options.config.policy.upload_delay = Duration::from_secs(120);
    run_script_with_options(options, async |scenario| {
        set_skews(scenario, &[0, 1, 2, 3, 4], 40 * DAY_US);
        sleep_seconds(15).await;
        write_group(scenario, "a").await?;
        set_skews(scenario, &[0, 1, 2, 3, 4], 0);
        sleep_seconds(600).await;
        ensure!(scenario.list_referenced_packs().is_empty(), "the write time is not in the future");
        sleep_seconds(120).await;
        wait_until("the payload is uploaded", 60, async || {
            !scenario.list_referenced_packs().is_empty()
        })
        .await
    })
}

/// Three nodes that restart with two wrong clocks cannot tell which clock is correct.
#[test]
fn expiry_waits_for_a_confirmed_time_while_commits_continue() -> Result<()> {
    run_script(async |scenario| {
        let cluster = &scenario.cluster;
        set_namespace_ttl(scenario, 7 * DAY_US).await?;
        write_group(scenario, "before").await?;
        (3..5).for_each(|index| cluster.destroy(index));
        let names = (3..5).map(|index| cluster.get_machine(index).name()).collect();
        let request = api::DeclareLostRequest { names, ..Default::default() };
        scenario.get_service(0)?.declare_lost(&request).await?;
        for (group, skew_us) in [("behind", -90 * DAY_US), ("ahead", 90 * DAY_US)] {
            set_skews(scenario, &[0, 1], skew_us);
            (0..3).for_each(|index| cluster.power_off(index));
            (0..3).for_each(|index| cluster.power_on(index));
            write_group(scenario, group).await?;
            sleep_seconds(5).await;
            ensure!(has_warning(scenario, 2, "cluster_time_unconfirmed")?);
        }
        sleep_seconds(60).await;
        let explanation = explain_group(scenario, "before").await?;
        ensure!(explanation.expiry_delay_us > Some(6 * DAY_US as u64), "{explanation:?}");
        let tier = explanation.stat.context("the group has no stat")?.tier();
        ensure!(tier != api::Tier::Archive, "two wrong clocks have demoted a group");
        (0..2).for_each(|_| drop(cluster.add_machine()));
        let is_confirmed = async || has_warning(scenario, 0, "clock_skew").unwrap_or(false);
        wait_until("the new nodes confirm the time", 30, is_confirmed).await?;
        sleep_seconds(2).await;
        for group in ["before", "behind", "ahead"] {
            ensure!(has_group(scenario, group).await?, "group {group:?} has expired");
        }
        Ok(())
    })
}

/// Declares two nodes lost, and restarts the other three with two clocks that are `skew_us` off.
async fn restart_with_provisional_time(scenario: &Scenario, skew_us: i64) -> Result<()> {
    let cluster = &scenario.cluster;
    (3..5).for_each(|index| cluster.destroy(index));
    let names = (3..5).map(|index| cluster.get_machine(index).name()).collect();
    let request = api::DeclareLostRequest { names, ..Default::default() };
    scenario.get_service(0)?.declare_lost(&request).await?;
    set_skews(scenario, &[0, 1], skew_us);
    (0..3).for_each(|index| cluster.power_off(index));
    (0..3).for_each(|index| cluster.power_on(index));
    sleep_seconds(5).await;
    ensure!(has_warning(scenario, 2, "cluster_time_unconfirmed")?);
    Ok(())
}

/// Corrects the two clocks, and replaces the lost nodes once the time is confirmed.
async fn confirm_time(scenario: &Scenario) -> Result<()> {
    set_skews(scenario, &[0, 1], 0);
    sleep_seconds(15).await;
    ensure!(!has_warning(scenario, 2, "cluster_time_unconfirmed")?);
    (0..2).for_each(|_| drop(scenario.cluster.add_machine()));
    Ok(())
}

#[test]
fn group_that_becomes_due_under_a_provisional_time_is_not_archived() -> Result<()> {
    run_script_with_options(create_options(3600), async |scenario| {
        write_group(scenario, "a").await?;
        restart_with_provisional_time(scenario, 90 * DAY_US).await?;
        sleep_seconds(60).await;
        let stat = explain_group(scenario, "a").await?.stat.context("the group has no stat")?;
        ensure!(stat.tier() == api::Tier::Nvme, "{stat:?}");
        ensure!(stat.idle_time_us < 120 * SECOND_US as u64, "{stat:?}");
        confirm_time(scenario).await
    })
}

#[test]
fn group_written_under_a_provisional_time_is_not_archived_after_the_confirmation() -> Result<()> {
    run_script_with_options(create_options(90), async |scenario| {
        sleep_seconds(120).await;
        restart_with_provisional_time(scenario, -90 * DAY_US).await?;
        write_group(scenario, "a").await?;
        confirm_time(scenario).await?;
        let stat = explain_group(scenario, "a").await?.stat.context("the group has no stat")?;
        ensure!(stat.tier() != api::Tier::Archive, "{stat:?}");
        ensure!(stat.idle_time_us < 60 * SECOND_US as u64, "{stat:?}");
        Ok(())
    })
}

#[test]
fn erasure_is_not_behind_after_a_provisional_time() -> Result<()> {
    for skew_us in [90 * DAY_US, -90 * DAY_US] {
        run_script(async |scenario| {
            restart_with_provisional_time(scenario, skew_us).await?;
            sleep_seconds(60).await;
            confirm_time(scenario).await?;
            for machine in 0..3 {
                ensure!(!has_warning(scenario, machine, "erasure is behind")?, "skew_us={skew_us}");
            }
            Ok(())
        })?;
    }
    Ok(())
}

#[test]
fn read_under_a_provisional_time_counts_as_an_access_at_the_correct_time() -> Result<()> {
    // A time in the future is lowered once the cluster time has been stable for 600 s.
    for (skew_us, wait_seconds) in [(-90 * DAY_US, 0), (90 * DAY_US, 620)] {
        run_script(async |scenario| {
            write_group(scenario, "a").await?;
            set_skews(scenario, &[0, 1, 2, 3, 4], 30 * DAY_US);
            sleep_seconds(30).await;
            restart_with_provisional_time(scenario, 30 * DAY_US + skew_us).await?;
            let (namespace, group) = (NAMESPACE.into(), "a".into());
            scenario
                .client
                .read(api::ReadRequest { namespace, group, ..Default::default() })
                .await?;
            sleep_seconds(1).await;
            set_skews(scenario, &[0, 1], 30 * DAY_US);
            sleep_seconds(15 + wait_seconds).await;
            let stat = explain_group(scenario, "a").await?.stat.context("the group has no stat")?;
            ensure!((1..60 * SECOND_US as u64).contains(&stat.idle_time_us), "{skew_us}: {stat:?}");
            (0..2).for_each(|_| scenario.cluster.add_machine().set_clock_skew(30 * DAY_US));
            Ok(())
        })?;
    }
    Ok(())
}

#[test]
fn deletion_under_a_provisional_time_is_erased_neither_early_nor_late() -> Result<()> {
    for skew_us in [90 * DAY_US, -90 * DAY_US] {
        let mut options = ClusterOptions::new(0);
        options.config.erasure.deadline = Duration::from_secs(3 * 60);
        run_script_with_options(options, async |scenario| {
            let count_erased_deletions = || -> Result<u64> {
                let index = scenario.get_service(2)?.environment.index.snapshot();
                let snapshots = tiermem_replica::load_replica_snapshots(index)?;
                let (_, snapshot) = snapshots.into_iter().next_back().context("no replica")?;
                Ok(tiermem_shard::erasure::get_erasure(&snapshot.rows)?.archive_count)
            };
            scenario.write_turn(0).await?;
            restart_with_provisional_time(scenario, skew_us).await?;
            scenario.delete_group(0).await?;
            sleep_seconds(30).await;
            confirm_time(scenario).await?;
            sleep_seconds(10).await;
            ensure!(count_erased_deletions()? == 0, "skew_us={skew_us}: the erasure was early");
            for machine in 0..3 {
                ensure!(!has_warning(scenario, machine, "erasure is behind")?, "skew_us={skew_us}");
            }
            let is_erased = async || count_erased_deletions().is_ok_and(|count| count > 0);
            wait_until("the deletion has left the archive", 20, is_erased).await
        })?;
    }
    Ok(())
}
