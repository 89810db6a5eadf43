//! Compaction on nodes that have no reserve left.

use super::*;

#[test]
fn commits_resume_after_deletions_on_nodes_above_a_lowered_capacity() -> Result<()> {
    let mut options = create_options();
    options.config.nvme.capacity = ByteSize::mib(24);
    run_script_with_options(options, async |scenario| {
        let object_count = fill_tier(scenario).await;
        let mut config = scenario.cluster.options.config.clone();
        config.nvme.capacity = ByteSize::mib(18);
        for machine in 0..scenario.cluster.options.node_count {
            scenario.cluster.power_off(machine);
            scenario.cluster.set_config(machine, config.clone());
        }
        scenario.wait_until_healthy().await?;
        delete_objects(scenario, object_count, 2).await?;
        let is_accepted =
            async || scenario.client.commit(build_put("new", "value", 1 << 20)).await.is_ok();
        sleep_seconds(120).await;
        wait_until("a commit succeeds", 10, is_accepted).await
    })
}
