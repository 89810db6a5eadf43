//! Machines whose monotonic clock stops or jumps, so that their confirmed time is wrong.

use futures::FutureExt;
use tiermem_proto::GroupKey;
use tiermem_shard::query;

use super::*;
use crate::fixture::run_script_once;

fn power_off_followers(scenario: &Scenario, count: usize) -> Result<()> {
    scenario.list_followers()?[..count].iter().for_each(|index| scenario.cluster.power_off(*index));
    Ok(())
}

/// The error of the time that `machine` reports to clients, if it reports it as confirmed.
fn measure_reported_error_us(scenario: &Scenario, machine: usize) -> Result<Option<i64>> {
    let routing = scenario.get_service(machine)?.get_routing()?;
    let error_us = routing.unix_time_us.abs_diff(scenario.cluster.get_unix_time_us()) as i64;
    Ok((!routing.is_time_unconfirmed).then_some(error_us))
}

/// Checks that `machine` reports its time as unconfirmed, and that its bounds differ from the correct
/// time by `expected_errors_seconds`.
async fn check_disputed_bounds(
    scenario: &Scenario,
    machine: usize,
    expected_errors_seconds: [i64; 2],
) -> Result<()> {
    let bounds = scenario.get_service(machine)?.get_node()?.member.clock.sample_bounds().await?;
    let now_us = scenario.cluster.get_unix_time_us() as i64;
    let errors_seconds = [bounds.earliest_us, bounds.latest_us]
        .map(|time_us| (time_us as i64 - now_us + SECOND_US / 2).div_euclid(SECOND_US));
    ensure!(errors_seconds == expected_errors_seconds, "machine={machine}: {errors_seconds:?}");
    let error_us = measure_reported_error_us(scenario, machine)?;
    ensure!(error_us.is_none(), "machine={machine}: error_us={error_us:?}");
    Ok(())
}

/// Sets a TTL of 30 s, and pauses the leader for 35 s while no other node can be elected. Returns it.
async fn pause_leader_without_election(scenario: &Scenario) -> Result<usize> {
    set_namespace_ttl(scenario, 30 * SECOND_US).await?;
    let leader = scenario.find_leader()?;
    power_off_followers(scenario, 2)?;
    scenario.pause_virtual_machine(leader, 35).await;
    Ok(leader)
}

#[test]
fn resumed_machine_lowers_no_ttl_start() -> Result<()> {
    let mut options = ClusterOptions::new(0);
    options.config.cluster.failure_timeout = Duration::from_secs(120);
    run_script_with_options(options, async |scenario| {
        sleep_seconds(610).await;
        set_namespace_ttl(scenario, 60 * SECOND_US).await?;
        let leader = scenario.find_leader()?;
        let write = async {
            sleep_seconds(44).await;
            write_group(scenario, "a").await?;
            // Three samples cannot correct the time of the resumed machine.
            let followers = scenario.list_followers()?.into_iter().filter(|index| *index != leader);
            let cuts = followers.take(2).flat_map(|index| [(index, leader), (leader, index)]);
            scenario.cluster.network.lock().cuts.extend(cuts);
            anyhow::Ok(())
        };
        tokio::join!(scenario.pause_virtual_machine(leader, 45), write).1?;
        let recovery = async {
            wait_until("the resumed machine leads", 15, async || {
                scenario.find_leader().is_ok_and(|index| index == leader)
            })
            .await?;
            sleep_seconds(12).await;
            scenario.wait_until_healthy().await
        };
        tokio::try_join!(expect_expiry(scenario, "a", 59), recovery).map(drop)
    })
}

#[test]
fn leader_that_keeps_its_term_during_a_pause_starts_no_ttl_in_the_past() -> Result<()> {
    run_script(async |scenario| {
        let leader = scenario.get_service(pause_leader_without_election(scenario).await?)?;
        leader.commit(DEFAULT_TENANT, &build_put("a", "state", 100)).await?;
        scenario.cluster.heal();
        expect_expiry(scenario, "a", 30).await
    })
}

/// Sends `request` to `machine`, and cancels the call before the check of its TTL start.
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
fn retry_raises_the_ttl_start_of_a_cancelled_commit() -> Result<()> {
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

/// The start matters if an earlier entry, which the leader has not applied yet, sets a TTL.
#[test]
fn resumed_leader_raises_the_ttl_start_of_a_group_without_a_ttl() -> Result<()> {
    check_ttl_start_after_pause(0, "none")?;
    check_ttl_start_after_pause(0, "after_apply")?;
    // With some seeds, the cancelled call does not create the group.
    for seed in 0..8 {
        match check_ttl_start_after_pause(seed, "before_apply") {
            Err(error) if error.root_cause().to_string() == "the group is absent" => {}
            result => return result,
        }
    }
    anyhow::bail!("no seed has applied the cancelled commit")
}

fn check_ttl_start_after_pause(seed: u64, cancellation: &str) -> Result<()> {
    run_script_once(ClusterOptions::new(seed), async |scenario| {
        let machine = scenario.find_leader()?;
        write_group(scenario, "b").await?;
        power_off_followers(scenario, 2)?;
        scenario.pause_virtual_machine(machine, 35).await;
        let (leader, request) = (scenario.get_service(machine)?, build_put("a", "state", 100));
        let min_time_us = scenario.cluster.get_unix_time_us() - SECOND_US as u64;
        if cancellation == "before_apply" {
            ensure!(leader.commit(DEFAULT_TENANT, &request).now_or_never().is_none());
            sleep_seconds(3).await;
        } else if cancellation == "after_apply" {
            cancel_applied_commit(scenario, machine, &request, false).await?;
            sleep_seconds(3).await;
        } else {
            leader.commit(DEFAULT_TENANT, &request).await?;
        }
        let (node, group) = (leader.get_node()?, GroupKey::new(DEFAULT_TENANT, NAMESPACE, "a"));
        let rows = node.replicas.find_key_leader(group.as_bytes())?.take_snapshot().rows;
        let start = query::get_group(&rows, &group)?.context("the group is absent")?.ttl_start_time;
        let min_start = node.member.get_map().convert_to_ttl_time(min_time_us);
        ensure!(
            start >= min_start,
            "cancellation={cancellation}: {start:?} precedes {min_start:?}"
        );
        scenario.cluster.heal();
        Ok(())
    })
}

#[test]
#[should_panic(expected = "has expired early")]
fn commit_of_a_crashed_leader_after_an_unapplied_ttl_does_not_expire_early() {
    // Only some seeds start the TTL in the past.
    (0..8).try_for_each(commit_after_unapplied_ttl).unwrap();
}

fn commit_after_unapplied_ttl(seed: u64) -> Result<()> {
    run_script_once(ClusterOptions::new(seed), async |scenario| {
        let machine = scenario.find_leader()?;
        write_group(scenario, "b").await?;
        power_off_followers(scenario, 2)?;
        let (namespace, ttl_us) = (NAMESPACE.into(), Some(30 * SECOND_US as u64));
        let ttl_request = api::SetOverridesRequest { namespace, ttl_us, ..Default::default() };
        let leader = scenario.get_service(machine)?;
        let breakpoint = scenario.breakpoints.set_on_machine("Log.before_write", Some(machine));
        tokio::select! {
            biased;
            result = leader.set_overrides(DEFAULT_TENANT, &ttl_request) => anyhow::bail!("set_overrides returned {result:?}"),
            hit = breakpoint.wait_for_hit() => drop(hit?),
        }
        drop(leader);
        scenario.pause_virtual_machine(machine, 35).await;
        cancel_applied_commit(scenario, machine, &build_put("a", "state", 100), true).await?;
        scenario.cluster.heal();
        expect_expiry(scenario, "a", 30).await
    })
}

#[test]
fn resumed_machine_reports_no_past_time_as_confirmed() -> Result<()> {
    run_script(async |scenario| {
        scenario.pause_virtual_machine(0, 35).await;
        set_skews(scenario, &[0], 0);
        let error_us = measure_reported_error_us(scenario, 0)?;
        ensure!(error_us.is_none(), "error_us={error_us:?}");
        sleep_seconds(1).await;
        ensure!(measure_reported_error_us(scenario, 0)?.is_some_and(|us| us < SECOND_US));
        Ok(())
    })
}

#[test]
fn bounds_of_three_machines_include_the_pause_of_one() -> Result<()> {
    run_script(async |scenario| {
        let follower = scenario.list_followers()?[3];
        let leader = pause_leader_without_election(scenario).await?;
        sleep_seconds(12).await;
        check_disputed_bounds(scenario, leader, [-35, 0]).await?;
        check_disputed_bounds(scenario, follower, [-35, 0]).await
    })
}

#[test]
fn jump_of_a_monotonic_clock_deletes_no_group_and_no_request_result() -> Result<()> {
    for down_count in [0, 2] {
        run_script(async |scenario| {
            set_namespace_ttl(scenario, 60 * SECOND_US).await?;
            let request = build_identified_put(scenario, "a")?;
            let response = scenario.client.commit(request.clone()).await?;
            power_off_followers(scenario, down_count)?;
            shift_both_clocks(scenario, scenario.find_leader()?, 3600);
            sleep_seconds(20).await;
            ensure!(has_group(scenario, "a").await?, "down_count={down_count}: the TTL has ended");
            scenario.cluster.heal();
            expect_expiry(scenario, "a", 40).await?;
            ensure!(scenario.client.commit(request).await? == response);
            Ok(())
        })?;
    }
    Ok(())
}

fn shift_both_clocks(scenario: &Scenario, machine: usize, seconds: i64) {
    let machine = scenario.cluster.get_machine(machine);
    machine.set_clock_skew(seconds * SECOND_US);
    machine.set_monotonic_skew(seconds * SECOND_US);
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
#[should_panic(expected = "has not expired")]
fn jump_of_one_of_three_machines_starts_no_ttl_in_the_future() {
    commit_after_jump(false, 2).unwrap();
}

#[test]
fn restarted_nodes_adopt_no_future_time() -> Result<()> {
    for restarts in [vec![2..3, 3..4], vec![2..4, 2..4]] {
        run_script(async |scenario| {
            set_namespace_ttl(scenario, 600 * SECOND_US).await?;
            write_group(scenario, "a").await?;
            scenario.cluster.power_off(4);
            (0..2).for_each(|machine| shift_both_clocks(scenario, machine, 3600));
            for machines in &restarts {
                machines.clone().for_each(|machine| scenario.cluster.power_off(machine));
                machines.clone().for_each(|machine| scenario.cluster.power_on(machine));
                sleep_seconds(15).await;
            }
            for machine in 0..4 {
                let error_us = measure_reported_error_us(scenario, machine)?;
                ensure!(error_us < Some(SECOND_US), "machine={machine}: error_us={error_us:?}");
            }
            // After two concurrent restarts, the restart rule stops the shard until machine 4 returns.
            scenario.cluster.power_on(4);
            ensure!(has_group(scenario, "a").await?, "restarts={restarts:?}: the TTL has ended");
            scenario.cluster.heal();
            Ok(())
        })?;
    }
    Ok(())
}

#[test]
fn wrong_wall_clock_does_not_confirm_the_jump_of_a_peer() -> Result<()> {
    for skew_us in [DAY_US, 3600 * SECOND_US] {
        run_script(async |scenario| {
            (3..5).for_each(|machine| scenario.cluster.power_off(machine));
            set_skews(scenario, &[1], skew_us);
            shift_both_clocks(scenario, 0, 3600);
            sleep_seconds(15).await;
            let error_us = measure_reported_error_us(scenario, 0)?;
            ensure!(error_us.is_none(), "skew_us={skew_us}: error_us={error_us:?}");
            check_disputed_bounds(scenario, 2, [0, 3600]).await?;
            scenario.cluster.heal();
            Ok(())
        })?;
    }
    Ok(())
}

#[test]
fn bounds_of_a_disputed_time_include_the_correct_time() -> Result<()> {
    run_script_once(ClusterOptions::new(0), async |scenario| {
        scenario.cluster.power_off(4);
        tokio::join!(scenario.pause_virtual_machine(0, 15), scenario.pause_virtual_machine(1, 15));
        sleep_seconds(15).await;
        for machine in (0..4).cycle().take(20) {
            check_disputed_bounds(scenario, machine, [-15, 0]).await?;
            sleep_seconds(1).await;
        }
        scenario.cluster.heal();
        Ok(())
    })
}

#[test]
fn two_jumped_machines_of_three_report_the_correct_time_as_lower_bound() -> Result<()> {
    run_script_once(ClusterOptions::new(0), async |scenario| {
        (3..5).for_each(|machine| scenario.cluster.power_off(machine));
        (0..2).for_each(|machine| shift_both_clocks(scenario, machine, 3600));
        sleep_seconds(15).await;
        for machine in 0..3 {
            check_disputed_bounds(scenario, machine, [0, 3600]).await?;
        }
        scenario.cluster.heal();
        Ok(())
    })
}

#[test]
fn resumed_leader_reports_no_past_time_after_a_read() -> Result<()> {
    run_script_once(ClusterOptions::new(0), async |scenario| {
        let leader = pause_leader_without_election(scenario).await?;
        has_group(scenario, "a").await?;
        let error_us = measure_reported_error_us(scenario, leader)?;
        ensure!(error_us.is_none(), "error_us={error_us:?}");
        scenario.cluster.heal();
        Ok(())
    })
}

#[test]
fn two_paused_machines_of_four_cause_a_warning() -> Result<()> {
    run_script(async |scenario| {
        scenario.cluster.power_off(4);
        tokio::join!(scenario.pause_virtual_machine(0, 3), scenario.pause_virtual_machine(1, 3));
        sleep_seconds(15).await;
        for machine in 0..4 {
            ensure!(has_warning(scenario, machine, "cluster_time_unconfirmed")?);
            check_disputed_bounds(scenario, machine, [-3, 0]).await?;
        }
        scenario.cluster.heal();
        Ok(())
    })
}
