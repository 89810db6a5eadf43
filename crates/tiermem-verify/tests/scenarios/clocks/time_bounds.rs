//! Decisions that must follow from the clocks of a quorum, and not from those of one machine.

use super::*;
use crate::fixture::run_script_once;

#[test]
fn jumped_leader_refuses_no_request_id_as_expired() -> Result<()> {
    for down_count in [0, 2] {
        run_script_once(ClusterOptions::new(0), async |scenario| {
            let request = build_identified_put(scenario, "a")?;
            let followers = scenario.list_followers()?;
            followers[..down_count].iter().for_each(|index| scenario.cluster.power_off(*index));
            let leader = scenario.find_leader()?;
            set_skews(scenario, &[leader], 7 * DAY_US);
            scenario.cluster.get_machine(leader).set_monotonic_skew(7 * DAY_US);
            let service = scenario.get_service(leader)?;
            let response = service.commit(DEFAULT_TENANT, &request).await?;
            ensure!(service.commit(DEFAULT_TENANT, &request).await? == response);
            scenario.cluster.heal();
            sleep_seconds(15).await;
            Ok(())
        })?;
    }
    Ok(())
}

#[test]
fn restarted_node_adopts_no_past_time() -> Result<()> {
    run_script_once(ClusterOptions::new(0), async |scenario| {
        scenario.cluster.power_off(4);
        tokio::join!(scenario.pause_virtual_machine(0, 15), scenario.pause_virtual_machine(1, 15));
        scenario.cluster.power_off(2);
        scenario.cluster.power_on(2);
        sleep_seconds(15).await;
        for machine in 0..4 {
            let routing = scenario.get_service(machine)?.get_routing()?;
            let error_us = routing.unix_time_us.abs_diff(scenario.cluster.get_unix_time_us());
            let is_valid = routing.is_time_unconfirmed || error_us < SECOND_US as u64;
            ensure!(is_valid, "machine={machine}: error_us={error_us}");
        }
        Ok(())
    })
}
