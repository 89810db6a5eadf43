//! The cluster policy, with configuration files that differ between nodes.

use std::time::Duration;

use anyhow::{Result, ensure};
use tiermem_proto::{ErrorKind, Tier, api};

use crate::fixture::{Scenario, run_script_with_options, sleep_seconds, wait_until};
use crate::placement::create_options;

const KEY: &str = "policy.recall_window";
const LONG_SECONDS: u64 = 86_400;
const SHORT_SECONDS: u64 = 15;

async fn restart_with_window(scenario: &Scenario, machine: usize, seconds: u64) -> Result<()> {
    scenario.cluster.set_config(machine, create_options(seconds).config);
    scenario.cluster.power_off(machine);
    scenario.wait_until_healthy().await
}

async fn is_archived(scenario: &Scenario) -> bool {
    scenario.stat_group(0).await.is_ok_and(|stat| stat.tier() == Tier::Archive)
}

#[test]
fn changed_file_takes_effect_only_when_all_nodes_have_it() -> Result<()> {
    run_script_with_options(create_options(LONG_SECONDS), async |scenario| {
        let (leader, followers) = (scenario.find_leader()?, scenario.list_followers()?);
        restart_with_window(scenario, leader, SHORT_SECONDS).await?;
        scenario.wait_for_preferred_leader().await?;
        ensure!(scenario.find_leader()? == leader);
        scenario.write_turn(0).await?;
        sleep_seconds(2 * SHORT_SECONDS).await;
        ensure!(!is_archived(scenario).await, "the file of the leader demoted the group");
        let cause = scenario.wait_for_condition("policy_mismatch").await?.cause;
        ensure!(cause.contains("policy.recall_window is 15s in its file, but 1day"), "{cause}");

        for follower in followers {
            restart_with_window(scenario, follower, SHORT_SECONDS).await?;
        }
        wait_until("the group is archived", 30, async || is_archived(scenario).await).await?;
        scenario.wait_for_no_conditions().await
    })
}

#[test]
fn update_needs_no_restart_survives_one_and_rejects_invalid_values() -> Result<()> {
    run_script_with_options(create_options(LONG_SECONDS), async |scenario| {
        let service = scenario.get_service(1)?;
        let build_update = |key: &str, value: &str| api::UpdatePolicyRequest {
            values: [(key.into(), value.into())].into(),
            ..Default::default()
        };
        for (key, value) in [(KEY, "soon"), ("dram.capacity", "1"), ("erasure.deadline", "1s")] {
            let error = service.update_policy(&build_update(key, value)).await.unwrap_err();
            ensure!(error.kind() == ErrorKind::InvalidArgument && error.message.contains(key));
        }
        scenario.write_turn(0).await?;
        service.update_policy(&build_update(KEY, "15000ms")).await?;
        wait_until("the group is archived", 40, async || is_archived(scenario).await).await?;

        (0..5).for_each(|machine| scenario.cluster.power_off(machine));
        scenario.wait_until_healthy().await?;
        scenario.wait_for_no_conditions().await?;
        let service = scenario.get_service(1)?;
        let actual = service.get_effective_config().policy.recall_window;
        ensure!(actual == Duration::from_secs(15), "recall_window={actual:?}");
        let reset = api::UpdatePolicyRequest { reset_keys: vec![KEY.into()], ..Default::default() };
        ensure!(service.update_policy(&reset).await?.values[KEY] == "1day");
        Ok(())
    })
}

/// A cluster that was upgraded from format 3 starts in the same state, without a policy.
#[test]
fn nothing_is_demoted_until_a_majority_of_the_files_agrees() -> Result<()> {
    let mut options = create_options(LONG_SECONDS);
    options.initial_configs = [15, 15, 16, 16].map(|seconds| create_options(seconds).config).into();
    run_script_with_options(options, async |scenario| {
        scenario.write_turn(0).await?;
        sleep_seconds(2 * SHORT_SECONDS).await;
        scenario.wait_for_condition("policy_undecided").await?;
        for machine in [2, 3] {
            restart_with_window(scenario, machine, LONG_SECONDS).await?;
        }
        scenario.wait_for_condition("policy_mismatch").await?;
        sleep_seconds(5).await;
        ensure!(scenario.get_service(0)?.get_policy()?.values[KEY] == "1day");
        ensure!(scenario.stat_group(0).await?.archive_move_count == 0, "the group was demoted");
        Ok(())
    })
}
