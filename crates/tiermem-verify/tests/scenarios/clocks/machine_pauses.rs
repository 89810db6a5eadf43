//! Machines whose monotonic clock stops or jumps, so that their confirmed time is wrong.

use super::*;
use crate::fixture::run_script_once;

pub(super) fn power_off_followers(scenario: &Scenario, count: usize) -> Result<()> {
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
pub(super) async fn pause_leader_without_election(scenario: &Scenario) -> Result<usize> {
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
        run_script_with_options(ClusterOptions::new(0), async |scenario| {
            set_namespace_ttl(scenario, 60 * SECOND_US).await?;
            let request = build_identified_put(scenario, "a")?;
            let response = scenario.client.commit(request.clone()).await?;
            // The jump follows the stamp, because an unstamped group would not expire by any clock.
            sleep_seconds(1).await;
            power_off_followers(scenario, down_count)?;
            shift_both_clocks(scenario, scenario.find_leader()?, 3600);
            sleep_seconds(19).await;
            ensure!(has_group(scenario, "a").await?, "down_count={down_count}: the TTL has ended");
            scenario.cluster.heal();
            expect_expiry(scenario, "a", 40).await?;
            ensure!(scenario.client.commit(request).await? == response);
            Ok(())
        })?;
    }
    Ok(())
}

pub(crate) fn shift_both_clocks(scenario: &Scenario, machine: usize, seconds: i64) {
    let machine = scenario.cluster.get_machine(machine);
    machine.set_clock_skew(seconds * SECOND_US);
    machine.set_monotonic_skew(seconds * SECOND_US);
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
