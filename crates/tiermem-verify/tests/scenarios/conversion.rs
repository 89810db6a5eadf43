//! Clusters whose first state has a cluster version below the served ones.

use anyhow::{Context, Result, ensure};
use tiermem_proto::codec::version::{ClusterVersion, get_supported_versions};
use tiermem_verify::simulation::ClusterOptions;

use crate::fixture::{Scenario, run_script_once, wait_until};

async fn wait_for_version(scenario: &Scenario, version: ClusterVersion) -> Result<()> {
    let service = scenario.get_service(0)?;
    wait_until("all nodes have applied the version", 10, async || {
        let versions = service.get_versions().await;
        versions.is_ok_and(|all| all.nodes.iter().all(|node| node.applied_version == version.0))
    })
    .await
}

#[test]
fn older_version_is_raised_to_the_oldest_served_one_and_no_further() -> Result<()> {
    for initial_version in [4, 5, 6].map(ClusterVersion) {
        let options = ClusterOptions { initial_version, shard_count: 3, ..ClusterOptions::new(0) };
        run_script_once(options, async |scenario| {
            // No write precedes this, so the activation needs no other proposal.
            wait_for_version(scenario, ClusterVersion::MIN_SERVED).await?;
            scenario.write_turns().await?;
            let response = scenario.get_service(0)?.finalize_upgrade().await?;
            let version = get_supported_versions().max;
            ensure!(response.active_version == version.0, "response={response:?}");
            wait_for_version(scenario, version).await?;
            scenario.write_turns().await
        })
        .with_context(|| format!("initial_version={initial_version}"))?;
    }
    Ok(())
}
