//! A restore whose source returns, or whose command is repeated.

use anyhow::{Context, Result, ensure};

use super::*;
use crate::fixture::run_script_with_options;

#[test]
fn restore_notices_a_source_that_has_returned() -> Result<()> {
    for is_interrupted in [true, false] {
        run_script_with_options(create_options(900, 3600), async |scenario| {
            let (source, mut request) = (&scenario.cluster, api::RestoreRequest::default());
            scenario.write_turns().await?;
            source.create_backup().await?;
            source.power_off_all();
            let target = source.create_empty_nodes(5, source.archive.clone());
            crate::fixture::sleep_seconds(1).await;
            let restore_id = target.poll_restore(&request).await?.restore_id;
            request.restore_id = if is_interrupted { 0 } else { restore_id };

            scenario.wait_until_healthy().await?;
            scenario.write_turns().await?;
            source.create_backup().await?;
            let expected = read_groups(scenario, source).await?;
            expect_refusal(&target, request.clone(), "of the source cluster runs").await?;
            source.power_off_all();
            if !is_interrupted {
                expect_refusal(&target, request, "has written a claim").await?;
            }
            target.restore(api::RestoreRequest::default()).await?;
            check_groups(scenario, &target, &expected).await?;
            target.power_off_all();
            Ok(())
        })
        .with_context(|| format!("is_interrupted={is_interrupted}"))?;
    }
    Ok(())
}

#[test]
fn complete_restore_can_be_repeated_only_with_the_same_options() -> Result<()> {
    run_script_with_options(create_options(900, 3600), async |scenario| {
        scenario.cluster.create_backup().await?;
        let max_time_us = scenario.cluster.get_unix_time_us();
        let target = replace_cluster(scenario, &scenario.cluster, 0).await?;
        let response = target.poll_restore(&api::RestoreRequest::default()).await?;
        ensure!(response.is_complete, "response={response:?}");
        for request in [CLONE, api::RestoreRequest { max_time_us, ..Default::default() }] {
            expect_refusal(&target, request, "already belongs").await?;
        }
        target.power_off_all();
        Ok(())
    })
}
