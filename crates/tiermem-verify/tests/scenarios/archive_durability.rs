//! An archive with one copy, such as the bundled service on its own machine.

use anyhow::{Result, ensure};
use tiermem_proto::Tier;

use crate::fixture::{run_script_with_options, sleep_seconds};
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
