//! Copies that their original, or they themselves, cannot notice.

use super::*;

fn run_with_restart_hold(
    hold: Duration,
    script: impl AsyncFn(&Scenario) -> Result<()>,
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
fn archive_hold_keeps_the_packs_of_a_copy_until_it_is_forgotten() -> Result<()> {
    const HOLD_ID: &str = "00000000000000aa";
    for kind in [CopyKind::Files, CopyKind::Identical] {
        run_script(async |scenario| {
            let cluster = &scenario.cluster;
            archive_groups(scenario, 0..3).await?;
            let service = scenario.get_service(4)?;
            let own_id = service.list_archive_claims().await?.remove(0).id;
            for id in [own_id.as_str(), "", "../shard-1"] {
                let error = service.create_archive_hold(id).await.unwrap_err();
                ensure!(error.kind() == ErrorKind::InvalidArgument, "{error}");
            }
            for _ in 0..2 {
                service.create_archive_hold(HOLD_ID).await?;
            }
            let claims = service.list_archive_claims().await?;
            ensure!(claims.iter().map(|claim| claim.is_hold).eq([false, true]), "{claims:?}");
            drop(service);

            cluster.power_off_all();
            let (copy, packs) = (cluster.create_copy(kind), scenario.list_stored_packs());
            start_cluster(cluster).await?;
            scenario.delete_group(1).await?;
            scenario.get_service(0)?.erase(1).await?;
            // The original replaces its own claim within this time.
            sleep_seconds(360).await;
            ensure!(scenario.list_stored_packs().is_superset(&packs), "a pack was deleted");
            start_cluster(&copy).await?;
            sleep_seconds(10).await;
            copy.power_off_all();
            copy.audit_copy()?;
            cluster.forget_copies(2).await?;
            scenario.wait_for_pack_collection(COLLECTION_SECONDS).await
        })
        .with_context(|| format!("kind: {kind:?}"))?;
    }
    Ok(())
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
fn full_archive_keeps_the_restart_hold_until_an_erasure() -> Result<()> {
    run_with_restart_hold(get_default_hold(), async |scenario| {
        let packs = scenario.list_stored_packs();
        start_cluster(&scenario.cluster).await?;
        scenario.delete_group(1).await?;
        scenario.cluster.archive.set_faults(ArchiveFaults { is_full: true, ..Default::default() });
        scenario.write_turn(5).await?;
        ensure!(scenario.move_group(5, Tier::Archive).await.is_err(), "the archive is not full");
        sleep_seconds(30).await;
        ensure!(scenario.list_stored_packs() == packs, "a pack was deleted during the hold");
        let cause = scenario.wait_for_condition("archive_space_held").await?.cause;
        ensure!(cause.contains("erasure.restart_hold"), "cause={cause}");
        scenario.get_service(0)?.erase(1).await?;
        scenario.wait_for_pack_collection(COLLECTION_SECONDS).await
    })
}

#[test]
fn timers_that_outrun_the_cluster_time_do_not_end_the_restart_hold() -> Result<()> {
    run_with_restart_hold(Duration::from_secs(100), async |scenario| {
        let packs = scenario.list_stored_packs();
        start_cluster(&scenario.cluster).await?;
        scenario.delete_group(1).await?;
        // The timers advance by 140 s, and the clocks by 70 s.
        for second in 1..=140 {
            sleep_seconds(1).await;
            for machine in scenario.cluster.list_machines() {
                machine.set_clock_skew(second * -500_000);
                machine.set_monotonic_skew(second * -500_000);
            }
        }
        ensure!(scenario.list_stored_packs() == packs, "a pack was deleted during the hold");
        scenario.wait_for_pack_collection(30 + COLLECTION_SECONDS).await
    })
}

/// Starts a copy of `kind` whose original has deleted one of its packs. With `has_run`, the copy has
/// already run without access to the archive.
fn check_missing_pack_is_reported(kind: CopyKind, has_run: bool) -> Result<()> {
    run_script(async |scenario| {
        archive_groups(scenario, 0..3).await?;
        sleep_seconds(5).await;
        let copy = scenario.cluster.create_copy(kind);
        if kind == CopyKind::Identical {
            super::mixed_nodes::restart_cluster(&scenario.cluster).await?;
        }
        scenario.delete_group(1).await?;
        scenario.wait_for_pack_collection(COLLECTION_SECONDS).await?;
        copy.excuse_packs_of(&scenario.cluster);
        if has_run {
            copy.archive.set_faults(ArchiveFaults { error_rate: 1.0, ..Default::default() });
            (0..5).for_each(|index| copy.power_on(index));
            sleep_seconds(10).await;
            copy.power_off_all();
        }
        copy.heal();
        let mut has_named_pack = false;
        for _ in 0..2000 {
            tokio::time::sleep(Duration::from_millis(10)).await;
            let mut replicas =
                Vec::from_iter(copy.collect_statuses().into_iter().flat_map(|node| node.replicas));
            replicas.retain(|replica| replica.shard_id > 0 && replica.active);
            let problems = list_problems(&copy);
            has_named_pack |= problems.iter().any(|problem| problem.contains("damaged or missing"));
            // Only the leader names the pack. Until the next one does, the shard is unhealthy anyway.
            let leader =
                copy.find_leader(1).and_then(|index| copy.get_machine(index).get_service());
            let is_electing = leader.is_none_or(|service| {
                let replicas = service.get_node_status().replicas;
                replicas.iter().any(|r| r.shard_id == 1 && r.pending_repair_count > 0)
            });
            let has_problem = !problems.is_empty() || has_named_pack && is_electing;
            ensure!(replicas.is_empty() || has_problem, "the incomplete copy reports no problem");
        }
        let problems = list_problems(&copy);
        let conditions = copy.collect_statuses().into_iter().flat_map(|node| node.conditions);
        let names_restore =
            { conditions }.any(|c| c.is_problem && c.remedy.contains("`tiermem restore`"));
        copy.power_off_all();
        let is_reported = names_restore
            && matches!(&problems[..], [cause, pack] if cause.contains("is a copy") && pack.contains("damaged or missing"));
        ensure!(is_reported, "problems={problems:?}");
        Ok(())
    })
}

#[test]
fn copy_whose_packs_were_deleted_reports_a_problem_from_its_start() -> Result<()> {
    check_missing_pack_is_reported(CopyKind::Files, false)
}

#[test]
fn identical_snapshot_whose_packs_were_deleted_reports_a_problem_from_its_start() -> Result<()> {
    check_missing_pack_is_reported(CopyKind::Identical, false)
}

#[test]
fn restarted_copy_whose_packs_were_deleted_reports_a_problem_from_its_start() -> Result<()> {
    check_missing_pack_is_reported(CopyKind::Files, true)
}
