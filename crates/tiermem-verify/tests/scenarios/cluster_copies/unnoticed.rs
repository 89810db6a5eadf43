//! Copies that their original, or they themselves, cannot notice.

use super::*;

fn run_with_restart_hold(
    hold: Duration,
    script: impl AsyncFnOnce(&Scenario) -> Result<()>,
) -> Result<()> {
    let mut options = ClusterOptions::new(0);
    options.config.erasure.restart_hold = hold;
    run_script_with_options(options, async |scenario| {
        archive_groups(scenario, 0..3).await?;
        sleep_seconds(5).await;
        scenario.cluster.power_off_all();
        script(scenario).await
    })
}

fn get_default_hold() -> Duration {
    tiermem_config::Config::default().erasure.restart_hold
}

#[test]
fn identical_snapshot_that_starts_before_its_original_deletes_no_pack() -> Result<()> {
    run_with_restart_hold(get_default_hold(), async |scenario| {
        let packs = scenario.list_stored_packs();
        let copy = scenario.cluster.create_copy(CopyKind::Identical);
        start_cluster(&copy).await?;
        change_copy(scenario, &copy).await?;
        sleep_seconds(COLLECTION_SECONDS).await;
        copy.power_off_all();
        ensure!(scenario.list_stored_packs().is_superset(&packs), "the copy has deleted a pack");
        Ok(())
    })
}

#[test]
fn restarted_original_keeps_the_packs_of_a_copy_that_has_not_run() -> Result<()> {
    run_with_restart_hold(get_default_hold(), async |scenario| {
        let copy = scenario.cluster.create_copy(CopyKind::Files);
        start_cluster(&scenario.cluster).await?;
        scenario.delete_group(1).await?;
        sleep_seconds(COLLECTION_SECONDS).await;
        start_cluster(&copy).await?;
        copy.power_off_all();
        copy.audit_copy()
    })
}

#[test]
fn restart_hold_ends_in_time_although_the_cluster_restarts_again() -> Result<()> {
    run_with_restart_hold(Duration::from_secs(100), async |scenario| {
        let packs = scenario.list_stored_packs();
        start_cluster(&scenario.cluster).await?;
        scenario.delete_group(1).await?;
        sleep_seconds(80).await;
        ensure!(scenario.list_stored_packs() == packs, "a pack was deleted during the hold");
        scenario.cluster.power_off_all();
        start_cluster(&scenario.cluster).await?;
        scenario.wait_for_pack_collection(20 + COLLECTION_SECONDS).await
    })
}

#[test]
fn forced_erasure_ends_the_restart_hold() -> Result<()> {
    run_with_restart_hold(get_default_hold(), async |scenario| {
        start_cluster(&scenario.cluster).await?;
        scenario.delete_group(1).await?;
        let service = scenario.get_service(0)?;
        let is_erased = async || service.erase(1).await.is_ok_and(|reply| reply.pending.is_empty());
        wait_until("the erasure is complete", 60, is_erased).await?;
        scenario.wait_for_pack_collection(1).await
    })
}

#[test]
fn copy_whose_packs_were_deleted_reports_a_problem_from_its_start() -> Result<()> {
    run_script(async |scenario| {
        archive_groups(scenario, 0..3).await?;
        sleep_seconds(5).await;
        let copy = scenario.cluster.create_copy(CopyKind::Files);
        scenario.delete_group(1).await?;
        scenario.wait_for_pack_collection(COLLECTION_SECONDS).await?;
        copy.excuse_packs_of(&scenario.cluster);
        copy.heal();
        let mut problems = Vec::new();
        for _ in 0..200 {
            tokio::time::sleep(Duration::from_millis(100)).await;
            let statuses = copy.collect_statuses();
            let replicas = statuses.iter().flat_map(|node| &node.replicas);
            let is_serving = { replicas }.any(|replica| replica.shard_id > 0 && replica.active);
            problems.clear();
            for node in statuses {
                let conditions = node.conditions.into_iter().filter(|c| c.is_problem);
                problems.extend(conditions.map(|condition| condition.cause));
                problems.extend(node.scrub.unwrap_or_default().problems);
            }
            ensure!(!is_serving || !problems.is_empty(), "the incomplete copy reports no problem");
        }
        copy.power_off_all();
        let is_reported =
            matches!(&problems[..], [problem] if problem.contains("damaged or missing"));
        ensure!(is_reported, "problems={problems:?}");
        Ok(())
    })
}
