//! An archive with one copy, such as the bundled service on its own machine.

use anyhow::{Result, ensure};
use tiermem_proto::{Tier, api};

use crate::fixture::{Scenario, run_script_with_options, sleep_seconds, wait_until};
use crate::placement::create_options;

#[test]
fn idle_group_keeps_three_local_copies() -> Result<()> {
    let mut options = create_options(20);
    options.config.archive.durable = Some(false);
    run_script_with_options(options, async |scenario| {
        scenario.write_turn(0).await?;
        sleep_seconds(40).await;
        let holders = scenario.list_holders(0);
        ensure!(holders.len() == 3, "holders={holders:?}");
        let error = scenario.move_group(0, Tier::Archive).await.unwrap_err();
        ensure!(error.to_string().contains("archive.durable"), "error: {error}");
        ensure!(scenario.list_referenced_packs().is_empty(), "a payload was uploaded");
        Ok(())
    })
}

async fn set_durability(scenario: &Scenario, is_durable: bool) -> Result<()> {
    let values = [("archive.durable".into(), is_durable.to_string())].into();
    let request = api::UpdatePolicyRequest { values, ..Default::default() };
    Ok(scenario.get_service(0)?.update_policy(&request).await.map(drop)?)
}

#[test]
fn uploaded_groups_leave_an_archive_that_is_not_durable() -> Result<()> {
    run_script_with_options(create_options(3600), async |scenario| {
        let count_holders = || [0, 1].map(|group| scenario.list_holders(group).len());
        scenario.write_turn(0).await?;
        scenario.write_turn(1).await?;
        scenario.move_group(1, Tier::Archive).await?;
        wait_until("one group is warm and one cold", 30, async || count_holders() == [1, 0])
            .await?;

        set_durability(scenario, false).await?;
        scenario.wait_for_condition("archive_not_durable").await?;
        wait_until("both have three copies", 30, async || count_holders() == [3, 3]).await?;
        ensure!(scenario.list_referenced_packs().is_empty(), "a payload still needs the archive");
        scenario.wait_for_no_conditions().await?;

        set_durability(scenario, true).await?;
        wait_until("both are uploaded again", 30, async || count_holders() == [1, 1]).await
    })
}

/// One pass over the due groups outlasts a change of the policy and its reversal.
fn check_upload_after_policy_reversal(kills_leader: bool) -> Result<()> {
    run_script_with_options(create_options(3600), async |scenario| {
        scenario.write_turn(0).await?;
        let hit = scenario.breakpoints.set("Demotion.after_begin").wait_for_hit().await?;
        set_durability(scenario, false).await?;
        sleep_seconds(3).await;
        let breakpoint = scenario.breakpoints.set("Demotion.after_cutover");
        drop(hit);
        let hit = breakpoint.wait_for_hit().await?;
        ensure!(scenario.list_referenced_packs().is_empty(), "a payload was uploaded");

        set_durability(scenario, true).await?;
        sleep_seconds(3).await;
        if kills_leader {
            scenario.cluster.power_off(hit.machine);
        }
        drop(hit);
        let is_uploaded = async || !scenario.list_referenced_packs().is_empty();
        wait_until("the group is uploaded", 60, is_uploaded).await
    })
}

#[test]
fn idle_group_is_uploaded_after_a_policy_reversal() -> Result<()> {
    check_upload_after_policy_reversal(false)
}

#[test]
fn next_leader_uploads_an_idle_group_after_a_policy_reversal() -> Result<()> {
    check_upload_after_policy_reversal(true)
}
