//! The three copies of a payload span two zones. The audit of the simulation checks each location.

use std::time::Duration;

use anyhow::{Context, Result};
use tiermem_verify::simulation::ClusterOptions;

use crate::fixture::{run_script_with_options, sleep_seconds, wait_until};

/// Six nodes in three zones, so that a seventh joins `zone-0`.
fn create_options() -> ClusterOptions {
    let mut options = ClusterOptions::new(0);
    (options.node_count, options.zone_count, options.shard_count) = (6, 3, 3);
    options.zone_delay = Duration::from_millis(5);
    options.config.archive.durable = Some(false);
    options
}

#[test]
fn copies_span_two_zones_while_a_replica_moves_within_a_zone() -> Result<()> {
    for drained in [0, 3] {
        run_script_with_options(create_options(), async |scenario| {
            (0..6).for_each(|_| scenario.spawn_load());
            sleep_seconds(2).await;
            scenario.cluster.add_machine();
            sleep_seconds(1).await;
            let service = scenario.get_service(drained)?;
            service.drain(&scenario.cluster.get_machine(drained).name()).await?;
            let is_drained = async || service.get_node_status().state == "drained";
            wait_until("the node is drained", 120, is_drained).await
        })
        .with_context(|| format!("drained={drained}"))?;
    }
    Ok(())
}

#[test]
fn zone_with_a_majority_commits_without_the_other_zone() -> Result<()> {
    let mut options = create_options();
    (options.node_count, options.zone_count, options.shard_count) = (5, 2, 1);
    run_script_with_options(options, async |scenario| {
        let count_zones = |group| {
            let zones = scenario.list_holders(group).into_iter().map(|machine| machine % 2);
            std::collections::BTreeSet::from_iter(zones).len()
        };
        scenario.write_turns().await?;
        scenario.wait_for_locations().await?;
        anyhow::ensure!((0..4).all(|group| count_zones(group) == 2), "a group is in one zone");
        [1, 3].into_iter().for_each(|machine| scenario.cluster.power_off(machine));
        scenario.write_turn(4).await?;
        scenario.wait_for_locations().await
    })
}
