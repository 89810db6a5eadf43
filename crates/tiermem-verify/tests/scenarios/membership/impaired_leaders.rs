//! Leaders that answer their followers, but cannot serve clients.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tiermem_verify::simulation::{ClusterOptions, Slowdown};

use crate::fixture::{
    DATA_SHARD, Scenario, run_script_once, run_script_with_options, sleep_seconds, wait_until,
};

/// Fails unless machine `expected` leads the data shard in one term for 20 s.
async fn ensure_stable_leader(scenario: &Scenario, expected: usize) -> Result<()> {
    let get_term = || scenario.get_replica_status(expected, DATA_SHARD).map(|status| status.term);
    let term = get_term();
    sleep_seconds(20).await;
    ensure!((scenario.find_leader()?, get_term()) == (expected, term), "the leader has changed");
    Ok(())
}

#[test]
fn leader_with_a_stalled_log_passes_its_role_to_a_voter_that_writes() -> Result<()> {
    let mut options = ClusterOptions::new(0);
    options.config.cluster.slow_node_margin = Duration::from_secs(3600);
    run_script_with_options(options, async |scenario| {
        scenario.write_turns().await?;
        let stalled = [scenario.find_leader()?, scenario.list_followers()?[0]];
        for machine in stalled {
            scenario.cluster.get_machine(machine).get_storage().set_full(true);
        }
        let get_term = || scenario.get_replica_status(stalled[0], DATA_SHARD).map(|s| s.term);
        let first_term = get_term();
        scenario.write_turn(0).await?;
        ensure!(get_term() == first_term, "the commit has waited for an election");
        let has_moved = async || scenario.find_leader().is_ok_and(|leader| leader != stalled[0]);
        wait_until("another machine leads", 5, has_moved).await?;
        scenario.write_turn(0).await?;
        let leader = scenario.find_leader()?;
        ensure!(!stalled.contains(&leader), "leader={leader}, stalled={stalled:?}");
        ensure_stable_leader(scenario, leader).await?;
        let status = scenario.get_replica_status(leader, DATA_SHARD).unwrap_or_default();
        ensure!(status.active_voter_count == 3, "status={status:?}");
        Ok(())
    })
}

#[test]
fn leader_with_a_blocked_client_port_passes_its_role_until_the_port_opens() -> Result<()> {
    run_script_once(ClusterOptions::new(0), async |scenario| {
        let blocked = [scenario.find_leader()?, scenario.list_followers()?[0]];
        scenario.cluster.network.lock().blocked_client_ports.extend(blocked);
        let has_moved = async || scenario.find_leader().is_ok_and(|l| !blocked.contains(&l));
        wait_until("a reachable node leads", 15, has_moved).await?;
        ensure_stable_leader(scenario, scenario.find_leader()?).await?;
        scenario.wait_for_condition("client_port_unreachable").await?;
        scenario.cluster.heal();
        scenario.wait_for_no_conditions().await?;
        scenario.wait_for_preferred_leader().await
    })
}

#[test]
fn leaderships_stay_balanced_if_all_client_ports_are_blocked() -> Result<()> {
    let options = ClusterOptions { shard_count: 10, ..ClusterOptions::new(0) };
    run_script_once(options, async |scenario| {
        let cluster = &scenario.cluster;
        let list_leaders = || Vec::from_iter((0..=10).map(|id| cluster.find_leader(id)));
        sleep_seconds(10).await;
        let expected = list_leaders();
        cluster.network.lock().blocked_client_ports.extend(0..4);
        wait_until("one node leads", 30, async || list_leaders() == [Some(4); 11]).await?;
        cluster.network.lock().blocked_client_ports.insert(4);
        wait_until("the preferred nodes lead", 30, async || list_leaders() == expected).await?;
        ensure_stable_leader(scenario, scenario.find_leader()?).await
    })
}

#[test]
fn zone_with_blocked_client_ports_leads_no_shard() -> Result<()> {
    let options =
        ClusterOptions { node_count: 15, zone_count: 3, shard_count: 6, ..ClusterOptions::new(0) };
    run_script_once(options, async |scenario| {
        let cluster = &scenario.cluster;
        cluster.network.lock().blocked_client_ports.extend((0..15).step_by(3));
        cluster.network.lock().shares_firewall = true;
        let have_moved =
            async || (0..=6).all(|id| cluster.find_leader(id).is_some_and(|l| l % 3 != 0));
        wait_until("only reachable nodes lead", 20, have_moved).await
    })
}

#[test]
fn leader_with_slow_fsyncs_gets_its_role_back_only_after_they_end() -> Result<()> {
    let mut options = ClusterOptions::new(0);
    options.config.cluster.slow_node_margin = Duration::from_secs(3600);
    run_script_once(options, async |scenario| {
        let slow = scenario.find_leader()?;
        scenario.cluster.slow_down_machine(slow, Slowdown::Disk(Duration::from_millis(2500)));
        scenario.write_turns().await?;
        sleep_seconds(20).await;
        ensure!(scenario.find_leader()? != slow, "the slow machine {slow} leads");
        ensure_stable_leader(scenario, scenario.find_leader()?).await?;
        scenario.cluster.heal();
        let has_returned = async || scenario.find_leader().is_ok_and(|leader| leader == slow);
        wait_until("the preferred node leads", 30, has_returned).await
    })
}

#[test]
fn voter_of_a_core_restarts_beside_two_stalled_logs() -> Result<()> {
    run_script_once(ClusterOptions::new(0), async |scenario| {
        let cluster = &scenario.cluster;
        (3..5).for_each(|machine| cluster.get_machine(machine).get_storage().set_full(true));
        scenario.spawn_load();
        sleep_seconds(12).await;
        for restart_count in 1..=6 {
            let leader = scenario.find_leader()?;
            cluster.power_off(leader);
            cluster.power_on(leader);
            scenario.write_turn(0).await.with_context(|| format!("restarts={restart_count}"))?;
            sleep_seconds(2).await;
            let status = scenario.get_replica_status(scenario.find_leader()?, DATA_SHARD);
            ensure!(status.as_ref().is_some_and(|status| status.has_core), "status={status:?}");
        }
        Ok(())
    })
}
