//! Unrelated activity delays an erasure only for a bounded time.

use anyhow::{Result, bail, ensure};
use tiermem_proto::{DEFAULT_TENANT, Tier, api};

use super::*;

async fn wait_for_absence(scenario: &Scenario, group: usize, timeout_seconds: u64) -> Result<()> {
    let is_absent = async || {
        sleep_seconds(5).await;
        find_group(scenario, group).await.is_ok_and(|kinds| kinds.is_empty())
    };
    wait_until("the group is erased", timeout_seconds, is_absent).await
}

#[test]
fn erasure_does_not_wait_for_later_uploads_of_an_ancestor() -> Result<()> {
    run_script(async |scenario| {
        split_after_first_group(scenario).await?;
        for _ in 0..1000 {
            scenario.commit(3, scenario.build_puts(&[(0, 10)])).await?;
        }
        let (namespace, group) = scenario.workload.name_group(2);
        let request = api::SplitShardRequest { namespace, group, ..Default::default() };
        scenario.get_service(0)?.split_shard(&request).await?;
        scenario.move_group(3, Tier::Archive).await?;
        scenario.delete_group(3).await?;
        // An upload of the lowest shard runs at all times.
        scenario.cluster.archive.set_latency(700..1400);
        let upload_groups = async |group: &str| -> Result<()> {
            let (namespace, group) = (scenario.workload.name_group(0).0, group.to_owned());
            let service = scenario.get_service(scenario.find_leader()?)?;
            let commit = api::CommitRequest {
                group: group.clone(),
                ..crate::tenants::build_commit(&namespace)
            };
            let request = api::MoveRequest { namespace, group, tier: api::Tier::Archive.into() };
            loop {
                service.commit(DEFAULT_TENANT, &commit).await?;
                service.move_group(DEFAULT_TENANT, &request).await?;
            }
        };
        tokio::select! {
            biased;
            result = futures::future::try_join_all(["a", "b", "c"].map(upload_groups)) => result.map(drop),
            result = erase_group(scenario, 3) => result,
        }
    })
}

/// An open snapshot keeps the files of an LSM tree, for whose deletion an erasure waits.
#[test]
fn drained_leader_closes_the_snapshots_that_it_has_served() -> Result<()> {
    run_script(async |scenario| {
        // A leader may hand over its role before it has sent the snapshot.
        for _ in 0..8 {
            let leader = scenario.find_leader()?;
            crate::membership::replace_by_drain(scenario, leader).await?;
            let replicas = scenario.get_service(leader)?.get_node()?.replicas.clone();
            if replicas.count_snapshot_sessions() > 0 {
                let is_closed = async || replicas.count_snapshot_sessions() == 0;
                return wait_until("the snapshot is closed", 30, is_closed).await;
            }
        }
        bail!("no drained node had an open snapshot")
    })
}

#[test]
fn slow_upload_does_not_keep_deleted_data_beyond_the_deadline() -> Result<()> {
    let mut options = ClusterOptions::new(0);
    options.config.erasure.deadline = Duration::from_secs(60);
    run_script_with_options(options, async |scenario| {
        scenario.write_turn(0).await?;
        let service = scenario.get_service(scenario.find_leader()?)?;
        let mut upload =
            service.begin_commit(DEFAULT_TENANT, &crate::tenants::build_commit("slow")).await?;
        upload.add_put_data(0, vec![1; 2 << 20].into()).await?;
        sleep_seconds(1).await;
        scenario.delete_group(0).await?;
        wait_for_absence(scenario, 0, 60).await?;
        let result = upload.finish().await;
        ensure!(result.is_err(), "the upload has lost its segments, but result={result:?}");
        Ok(())
    })
}

#[test]
fn lowered_deadline_is_met() -> Result<()> {
    run_script_with_options(create_options(), async |scenario| {
        write_warm_groups(scenario).await?;
        let values = [("erasure.deadline".into(), "90s".into())].into();
        let request = api::UpdatePolicyRequest { values, ..Default::default() };
        scenario.get_service(0)?.update_policy(&request).await?;
        scenario.delete_group(0).await?;
        wait_for_absence(scenario, 0, 90).await
    })
}

/// The move to the replacement cannot finish, because the lost warm copies need the archive.
#[test]
fn blocked_replica_move_does_not_stop_the_erasure_of_segments() -> Result<()> {
    run_script(async |scenario| {
        let cluster = &scenario.cluster;
        scenario.write_turn(1).await?;
        scenario.move_group(1, Tier::Archive).await?;
        scenario.move_group(1, Tier::Nvme).await?;
        tokio::try_join!(biased; scenario.write_turn(0), scenario.write_turn(2))?;
        scenario.wait_for_locations().await?;
        cluster.archive.set_faults(ArchiveFaults { error_rate: 1.0, ..Default::default() });
        let lost = scenario.list_holders(1).pop_first().context("group 1 has no warm copy")?;
        let names = vec![cluster.get_machine(lost).name()];
        cluster.destroy(lost);
        let request = api::DeclareLostRequest { names, ..Default::default() };
        scenario.get_service((lost + 1) % 5)?.declare_lost(&request).await?;
        cluster.add_machine();
        sleep_seconds(10).await;
        scenario.delete_group(0).await?;
        let is_erased = async || {
            poll_erasure(scenario).await;
            sleep_seconds(5).await;
            find_group(scenario, 0).await.is_ok_and(|kinds| !kinds.contains(&"segments"))
        };
        wait_until("no segment has the group", 120, is_erased).await?;
        cluster.archive.set_faults(ArchiveFaults::default());
        erase_group(scenario, 0).await
    })
}

/// The groups 0 and 1 share only a pack, and the groups 2 and 3 share their segments.
#[test]
fn slow_pack_rewrite_does_not_delay_the_erasure_of_other_segments() -> Result<()> {
    run_script_once(create_options(), async |scenario| {
        // Only a pack that both groups share is rewritten, and an upload may separate them.
        loop {
            tokio::try_join!(biased; scenario.write_turn(0), scenario.write_turn(1))?;
            sleep_seconds(10).await;
            if scenario.list_referenced_packs().len() == 1 {
                break;
            }
            tokio::try_join!(biased; scenario.delete_group(0), scenario.delete_group(1))?;
        }
        scenario.move_group(0, Tier::Archive).await?;
        scenario.move_group(1, Tier::Archive).await?;
        scenario.delete_group(0).await?;
        let rewrite_breakpoint = scenario.breakpoints.set("SegmentCompaction.before_begin");
        poll_erasure(scenario).await;
        let rewrite_hit = rewrite_breakpoint.wait_for_hit().await?;

        // A node pass waits for the attempts that are open, so the rewrite begins after that step.
        tokio::try_join!(biased; scenario.write_turn(2), scenario.write_turn(3))?;
        sleep_seconds(20).await;
        ensure!(find_group(scenario, 2).await?.contains(&"segments"), "no segment has group 2");
        scenario.delete_group(2).await?;
        let service = scenario.get_service(0)?;
        service.erase(2).await?;
        sleep_seconds(3).await;
        let upload_breakpoint = scenario.breakpoints.set("Upload.before_put");
        drop(rewrite_hit);
        let upload_hit = upload_breakpoint.wait_for_hit().await?;

        sleep_seconds(60).await;
        let (kinds, pending) = (find_group(scenario, 2).await?, service.erase(2).await?.pending);
        ensure!(!kinds.contains(&"segments"), "a segment has group 2; pending={pending:?}");
        drop(upload_hit);
        wait_for_absence(scenario, 2, 120).await
    })
}

/// ERASE-38. The snapshot of a replica may have rows that its source has not collected yet.
#[test]
fn node_that_receives_a_replica_during_an_erasure_runs_another_pass() -> Result<()> {
    let options = ClusterOptions { node_count: 6, ..ClusterOptions::new(0) };
    crate::fixture::run_script_once(options, async |scenario| {
        scenario.write_turns().await?;
        scenario.delete_group(0).await?;
        let has_replica = |machine| scenario.get_replica_status(machine, 1).is_some();
        let Some(target) = (0..6).find(|machine| !has_replica(*machine)) else {
            bail!("all nodes have the shard");
        };
        let (service, token) = (scenario.get_service(target)?, 1);
        let is_erased = async || service.erase(token).await.is_ok_and(|r| r.pending.is_empty());
        wait_until("the erasure is complete", 120, is_erased).await?;
        let source = scenario.cluster.get_machine((target + 1) % 6);
        service.drain(&source.name()).await?;
        wait_until("the replica has moved", 120, async || has_replica(target)).await?;
        let (pending, name) =
            (service.erase(token).await?.pending, scenario.cluster.get_machine(target).name());
        ensure!(pending.iter().any(|text| text.contains(&name)), "pending={pending:?}");
        wait_until("the erasure is complete", 120, is_erased).await
    })
}

/// ERASE-44. The holders have stored the value before the condition of its commit failed.
#[test]
fn deletion_of_an_absent_object_erases_its_refused_put() -> Result<()> {
    const VALUE: &str = "the value of a refused put";
    crate::fixture::run_payloads_first_script(async |scenario| {
        let service = scenario.get_service(scenario.find_leader()?)?;
        let mut request = crate::placement::build_put("group", "kept", 20_000);
        service.commit(DEFAULT_TENANT, &request).await?;
        let put = api::Put { name: "refused".into(), data: VALUE.into(), ..Default::default() };
        (request.puts, request.if_version) = (vec![put], Some(0));
        ensure!(service.commit(DEFAULT_TENANT, &request).await.is_err(), "the put was applied");
        let kinds = find_bytes(scenario, VALUE.as_bytes()).await?;
        ensure!(kinds == ["segments"], "kinds={kinds:?}");
        (request.puts, request.if_version) = (Vec::new(), None);
        request.deletes.push("refused".into());
        service.commit(DEFAULT_TENANT, &request).await?;
        wait_for_erasure(scenario).await?;
        let kinds = find_bytes(scenario, VALUE.as_bytes()).await?;
        ensure!(kinds.is_empty(), "the value remains in {kinds:?}");
        Ok(())
    })
}

/// ERASE-46. The group exists during the pass, so only a recorded deletion selects its dead payloads.
#[test]
fn deletion_that_finds_nothing_erases_a_refused_put() -> Result<()> {
    const VALUE: &str = "the value of a refused put";
    for case_name in ["range", "object", "group", "group and put", "namespace"] {
        crate::fixture::run_payloads_first_script(async |scenario| {
            let service = scenario.get_service(scenario.find_leader()?)?;
            let write = crate::placement::build_put("group", "kept", 20_000);
            if case_name == "range" {
                service.commit(DEFAULT_TENANT, &write).await?;
            }
            let put = api::Put { name: "refused".into(), data: VALUE.into(), ..Default::default() };
            let refused =
                api::CommitRequest { puts: vec![put], if_version: Some(1 << 40), ..write.clone() };
            ensure!(service.commit(DEFAULT_TENANT, &refused).await.is_err(), "the put was applied");
            let kinds = find_bytes(scenario, VALUE.as_bytes()).await?;
            ensure!(kinds == ["segments"], "{case_name}: kinds={kinds:?}");
            let mut deletion = api::CommitRequest { puts: Vec::new(), ..write.clone() };
            match case_name {
                "range" => deletion
                    .delete_ranges
                    .push(api::NameRange { prefix: "ref".into(), ..Default::default() }),
                "object" => deletion.deletes.push("refused".into()),
                "group" => deletion.delete_group = true,
                _ => deletion = api::CommitRequest { delete_group: true, ..write.clone() },
            }
            if case_name == "namespace" {
                let namespace = write.namespace.clone();
                let request = api::DeleteNamespaceRequest { namespace, ..Default::default() };
                service.delete_namespace(DEFAULT_TENANT, &request).await?;
            } else {
                service.commit(DEFAULT_TENANT, &deletion).await?;
            }
            if !["range", "group and put"].contains(&case_name) {
                service.commit(DEFAULT_TENANT, &write).await?;
            }
            wait_for_erasure(scenario).await?;
            let kinds = find_bytes(scenario, VALUE.as_bytes()).await?;
            ensure!(kinds.is_empty(), "{case_name}: the value remains in {kinds:?}");
            Ok(())
        })?;
    }
    Ok(())
}
