//! Leaders that answer their followers, but cannot serve clients.

use std::time::Duration;

use anyhow::{Result, ensure};
use tiermem_verify::simulation::ClusterOptions;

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
