//! The only local copy of a warm payload is on a node that stops answering.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tiermem_verify::simulation::ArchiveFaults;

use crate::fixture::{Scenario, run_script_with_options, sleep_seconds, wait_until};
use crate::placement::create_options;

/// The rebuild starts after a sixth of it.
const FAILURE_TIMEOUT: Duration = Duration::from_secs(120);

/// Makes group 0 warm, runs `script` with its holder, and checks the history.
fn run_with_warm_group(script: impl AsyncFnOnce(&Scenario, usize) -> Result<()>) -> Result<()> {
    let mut options = create_options(3600);
    options.config.cluster.failure_timeout = FAILURE_TIMEOUT;
    run_script_with_options(options, async |scenario| {
        scenario.write_turn(0).await?;
        wait_until("the group is warm", 30, async || scenario.list_holders(0).len() == 1).await?;
        script(scenario, scenario.list_holders(0).pop_first().context("no holder")?).await
    })
}

#[test]
fn warm_copy_is_rebuilt_long_before_the_failure_timeout() -> Result<()> {
    run_with_warm_group(async |scenario, holder| {
        scenario.cluster.power_off(holder);
        sleep_seconds(15).await;
        ensure!(scenario.list_holders(0) == [holder].into(), "a short outage has moved the copy");
        sleep_seconds(15).await;
        let holders = scenario.list_holders(0);
        ensure!(holders.len() == 1 && !holders.contains(&holder), "holders={holders:?}");
        Ok(())
    })
}

#[test]
fn warm_copy_stays_if_it_cannot_be_rebuilt() -> Result<()> {
    run_with_warm_group(async |scenario, holder| {
        scenario
            .cluster
            .archive
            .set_faults(ArchiveFaults { error_rate: 1.0, ..Default::default() });
        scenario.cluster.power_off(holder);
        sleep_seconds(60).await;
        let holders = scenario.list_holders(0);
        ensure!(holders == [holder].into(), "holders={holders:?}, expected {holder}");
        Ok(())
    })
}
