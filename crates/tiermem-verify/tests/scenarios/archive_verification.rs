//! A local copy is dropped only after the right archive has returned the same bytes.

mod missing_markers;
mod pipelines;
mod read_backs;
mod stored_packs;

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::TryStreamExt;
use object_store::{ObjectStore, ObjectStoreExt, memory::InMemory};
use tiermem_proto::{DEFAULT_TENANT, GroupKey, Tier, api};
use tiermem_verify::simulation::{
    ArchiveFaults, ChecksumSupport, ClusterOptions, ObjectFaults, SimulatedArchive, SimulatedClient,
};
use tiermem_verify::workload::Workload;

use crate::cluster_copies::list_problems;
use crate::fixture::{
    DATA_SHARD, GROUP_COUNT, Scenario, run_script, run_script_once, run_script_with_options,
    sleep_seconds, wait_until,
};
use crate::placement::create_options;

/// Makes the archive have exactly the objects of `volume`.
pub async fn replace_volume(scenario: &Scenario, volume: &dyn ObjectStore) -> Result<()> {
    replace_objects(scenario.cluster.archive.objects(), volume).await
}

pub async fn list_claims(service: &dyn ObjectStore) -> Result<Vec<String>> {
    let mut paths: Vec<_> =
        service.list(None).map_ok(|o| o.location.to_string()).try_collect().await?;
    paths.retain(|path| path.contains("/claims/"));
    Ok(paths)
}

async fn replace_objects(objects: &dyn ObjectStore, volume: &dyn ObjectStore) -> Result<()> {
    for object in objects.list(None).try_collect::<Vec<_>>().await? {
        objects.delete(&object.location).await?;
    }
    for object in volume.list(None).try_collect::<Vec<_>>().await? {
        let data = volume.get(&object.location).await?.bytes().await?;
        objects.put(&object.location, data.into()).await?;
    }
    Ok(())
}

/// Requests a move of `group` to the archive, which must leave its three local copies.
async fn check_refused_move(scenario: &Scenario, group: usize) -> Result<()> {
    scenario.spawn_move(group, Tier::Archive);
    sleep_seconds(20).await;
    let holders = scenario.list_holders(group);
    ensure!(holders.len() >= 3, "holders={holders:?}");
    scenario.wait_for_condition("archive_write_failing").await.map(drop)
}

async fn write_warm_group(scenario: &Scenario, group: usize) -> Result<usize> {
    scenario.write_turn(group).await?;
    wait_until("the group is warm", 30, async || scenario.list_holders(group).len() == 1).await?;
    scenario.list_holders(group).pop_first().context("no holder")
}

#[test]
fn archive_without_its_volume_takes_no_pack() -> Result<()> {
    run_script(async |scenario| {
        scenario.write_turns().await?;
        sleep_seconds(5).await;
        let volume = scenario.cluster.archive.objects().fork();
        replace_volume(scenario, &InMemory::new()).await?;
        check_refused_move(scenario, 1).await?;
        let objects: Vec<_> = scenario.cluster.archive.objects().list(None).try_collect().await?;
        ensure!(objects.is_empty(), "objects={objects:?}");
        replace_volume(scenario, &volume).await?;
        scenario.move_group(1, Tier::Archive).await
    })
}

#[test]
fn outdated_copy_of_the_archive_takes_no_pack_until_it_is_adopted() -> Result<()> {
    run_script(async |scenario| {
        sleep_seconds(10).await;
        let outdated_volume = scenario.cluster.archive.objects().fork();
        // The claim is replaced after 300 s.
        sleep_seconds(360).await;
        scenario.write_turns().await?;
        replace_volume(scenario, &outdated_volume).await?;
        check_refused_move(scenario, 0).await?;
        scenario.get_service(0)?.take_archive_ownership().await?;
        scenario.move_group(1, Tier::Archive).await
    })
}

/// Adds a second service for the boots from now on.
pub async fn append_empty_service(scenario: &Scenario) -> Result<SimulatedArchive> {
    let appended = scenario.cluster.archive.fork(0);
    replace_objects(appended.objects(), &InMemory::new()).await?;
    *scenario.cluster.appended_archive.lock() = Some(Arc::new(appended.clone()));
    Ok(appended)
}

/// The name of a pack selects its service, so an attempt may reach a full one.
async fn move_to_free_service(scenario: &Scenario, group: usize) -> Result<()> {
    let is_moved = async || scenario.move_group(group, Tier::Archive).await.is_ok();
    wait_until("the group is in the archive", 60, is_moved).await
}

/// Copies the archive, and then moves group 0 to the original.
async fn fork_archive_before_move(scenario: &Scenario) -> Result<InMemory> {
    let outdated_volume = scenario.cluster.archive.objects().fork();
    scenario.move_group(0, Tier::Archive).await?;
    // The audit requires the pack, which is no input of the check.
    let volume = scenario.cluster.archive.objects().fork();
    for path in scenario.list_referenced_packs() {
        let data = volume.get(&path.as_str().into()).await?.bytes().await?;
        outdated_volume.put(&path.into(), data.into()).await?;
    }
    Ok(outdated_volume)
}

/// Copies the archive, uploads one pack, and then replaces the archive with the copy.
async fn check_recent_copy_is_refused(scenario: &Scenario, restarts_nodes: bool) -> Result<()> {
    let outdated_volume = fork_archive_before_move(scenario).await?;
    let volume = scenario.cluster.archive.objects().fork();
    if restarts_nodes {
        scenario.cluster.power_off_all();
    }
    replace_volume(scenario, &outdated_volume).await?;
    scenario.wait_until_healthy().await?;
    check_refused_move(scenario, 1).await.context("the outdated copy was accepted")?;
    replace_volume(scenario, &volume).await?;
    scenario.move_group(1, Tier::Archive).await
}

#[test]
fn copy_of_the_archive_from_before_the_latest_upload_takes_no_pack() -> Result<()> {
    for restarts_nodes in [false, true] {
        run_script(async |scenario| {
            scenario.write_turns().await?;
            sleep_seconds(30).await;
            check_recent_copy_is_refused(scenario, restarts_nodes).await
        })
        .with_context(|| format!("restarts_nodes={restarts_nodes}"))?;
    }
    Ok(())
}

#[test]
fn copy_of_the_archive_that_is_one_second_old_takes_no_pack() -> Result<()> {
    // With ten nodes, the shard leader receives no Raft message of the control leader.
    for case in [(5, false, 100), (5, true, 100), (5, false, 1500), (10, false, 1500)] {
        let (node_count, restarts_nodes, latency_ms) = case;
        let options = ClusterOptions { node_count, ..ClusterOptions::new(0) };
        run_script_with_options(options, async |scenario| {
            scenario.write_turns().await?;
            scenario.write_turn(2).await?;
            sleep_seconds(30).await;
            scenario.cluster.archive.set_latency(latency_ms..latency_ms + 100);
            scenario.move_group(2, Tier::Archive).await?;
            check_recent_copy_is_refused(scenario, restarts_nodes).await
        })
        .with_context(|| format!("case={case:?}"))?;
    }
    Ok(())
}

/// Returns the index of the control leader, once it does not lead the data shard.
async fn separate_leaders(scenario: &Scenario) -> Result<usize> {
    for _ in 0..8 {
        sleep_seconds(30).await;
        let leader = scenario.cluster.find_leader(0).context("the control group has no leader")?;
        if scenario.cluster.find_leader(1) != Some(leader) {
            return Ok(leader);
        }
        scenario.cluster.power_off(leader);
        sleep_seconds(5).await;
        scenario.wait_until_healthy().await?;
    }
    anyhow::bail!("one node leads both shards")
}

#[test]
fn move_during_a_control_election_makes_the_copy_outdated() -> Result<()> {
    run_script(async |scenario| {
        scenario.write_turns().await?;
        let leader = separate_leaders(scenario).await?;
        scenario.cluster.archive.set_latency(5..10);
        scenario.cluster.power_off(leader);
        check_recent_copy_is_refused(scenario, false).await
    })
}

#[test]
fn move_succeeds_if_the_control_leader_cannot_reach_the_archive() -> Result<()> {
    run_script(async |scenario| {
        scenario.write_turns().await?;
        let archive = &scenario.cluster.archive;
        archive.set_disconnected_machine(Some(separate_leaders(scenario).await?));
        check_recent_copy_is_refused(scenario, false).await?;
        archive.set_disconnected_machine(None);
        Ok(())
    })
}

#[test]
fn slow_node_completes_a_move_while_another_node_records_markers() -> Result<()> {
    let options = ClusterOptions { shard_count: 3, ..ClusterOptions::new(0) };
    run_script_with_options(options, async |scenario| {
        sleep_seconds(30).await;
        let control_leader = scenario.cluster.find_leader(0).context("no control leader")?;
        let find_led_group = |machine: usize| {
            let replicas = scenario.get_service(machine).ok()?.get_node().ok()?.replicas.clone();
            let is_led = |group: &usize| {
                let (namespace, name) = scenario.workload.name_group(*group);
                replicas.find_led_shard(&GroupKey::new(DEFAULT_TENANT, &namespace, &name)).is_ok()
            };
            Some((machine, (0..GROUP_COUNT).find(is_led)?))
        };
        let machines = (0..5).filter(|machine| *machine != control_leader);
        let leaders = Vec::from_iter(machines.filter_map(find_led_group));
        let [(slow_machine, slow_group), (_, fast_group), ..] = leaders[..] else {
            anyhow::bail!("expected two shard leaders, but leaders={leaders:?}");
        };
        let archive = &scenario.cluster.archive;
        archive.set_latency(5..10);
        archive.set_disconnected_machine(Some(control_leader));
        archive.set_slow_machine(Some((slow_machine, Duration::from_secs(3))));
        let archive_turn = async |group| {
            scenario.write_turn(group).await?;
            while scenario.move_group(group, Tier::Archive).await.is_err() {
                sleep_seconds(1).await;
            }
            anyhow::Ok(())
        };
        let has_finished = Cell::new(false);
        let fast_moves = async {
            while !has_finished.get() {
                archive_turn(fast_group).await?;
            }
            Ok(())
        };
        let slow_move = async {
            let result =
                tokio::time::timeout(Duration::from_secs(60), archive_turn(slow_group)).await;
            has_finished.set(true);
            result.context("the move of the slow node has timed out")?
        };
        futures::try_join!(fast_moves, slow_move)?;
        archive.set_disconnected_machine(None);
        archive.set_slow_machine(None);
        Ok(())
    })
}

#[test]
fn upload_gets_a_marker_if_the_control_leader_cannot_reach_the_archive() -> Result<()> {
    run_script_with_options(create_options(3600), async |scenario| {
        let archive = &scenario.cluster.archive;
        archive.set_disconnected_machine(Some(separate_leaders(scenario).await?));
        let get_sequence = || {
            anyhow::Ok(
                scenario
                    .get_service(0)?
                    .get_map()
                    .context("node 0 has no map")?
                    .extension
                    .archive
                    .sequence,
            )
        };
        let previous_sequence = get_sequence()?;
        write_warm_group(scenario, 0).await?;
        sleep_seconds(15).await;
        ensure!(get_sequence()? > previous_sequence, "no marker has followed the upload");
        archive.set_disconnected_machine(None);
        Ok(())
    })
}

#[test]
fn demotion_gets_a_marker_if_the_control_leader_cannot_reach_the_archive() -> Result<()> {
    run_script_with_options(create_options(3600), async |scenario| {
        let archive = &scenario.cluster.archive;
        archive.set_disconnected_machine(Some(separate_leaders(scenario).await?));
        scenario.write_turn(0).await?;
        check_copy_is_refused_after_demotion(scenario).await
    })
}

#[test]
fn copy_from_before_the_upload_of_a_warm_group_is_refused_after_its_demotion() -> Result<()> {
    run_script_with_options(create_options(3600), async |scenario| {
        sleep_seconds(30).await;
        write_warm_group(scenario, 2).await?;
        scenario.write_turn(0).await?;
        scenario.move_group(2, Tier::Archive).await?;
        check_copy_is_refused_after_demotion(scenario).await
    })
}

/// Returns right after the PUT of a further pack, before any marker can follow it.
async fn wait_for_next_pack(scenario: &Scenario) -> Result<()> {
    let earlier_packs = scenario.list_stored_packs();
    let wait = async {
        while scenario.list_stored_packs().is_subset(&earlier_packs) {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(30), wait).await.context("no pack was uploaded")
}

async fn check_copy_is_refused_after_demotion(scenario: &Scenario) -> Result<()> {
    let objects = scenario.cluster.archive.objects();
    wait_for_next_pack(scenario).await?;
    // No advance has followed the upload, and the audit requires its pack.
    let outdated_volume = objects.fork();
    wait_until("the group is warm", 30, async || scenario.list_holders(0).len() == 1).await?;
    scenario.move_group(0, Tier::Archive).await?;
    let volume = objects.fork();
    replace_volume(scenario, &outdated_volume).await?;
    scenario.cluster.archive.set_disconnected_machine(None);
    scenario.write_turn(1).await?;
    check_refused_move(scenario, 1).await.context("the outdated copy was accepted")?;
    replace_volume(scenario, &volume).await?;
    scenario.move_group(1, Tier::Archive).await
}

#[test]
fn outdated_copy_of_a_service_takes_no_pack_while_another_is_full() -> Result<()> {
    for restarts_nodes in [false, true] {
        run_script(async |scenario| {
            let appended = append_empty_service(scenario).await?;
            scenario.cluster.power_off_all();
            scenario.wait_until_healthy().await?;
            sleep_seconds(20).await;
            appended.set_faults(ArchiveFaults { is_full: true, ..Default::default() });
            scenario.write_turns().await?;
            sleep_seconds(10).await;
            let outdated_volume = scenario.cluster.archive.objects().fork();
            move_to_free_service(scenario, 0).await?;
            // The audit requires the pack, which is no input of the check.
            for path in scenario.list_referenced_packs().into_iter().map(Into::into) {
                let data = scenario.cluster.archive.objects().get(&path).await?.bytes().await?;
                outdated_volume.put(&path, data.into()).await?;
            }
            let volume = scenario.cluster.archive.objects().fork();
            if restarts_nodes {
                scenario.cluster.power_off_all();
            }
            replace_volume(scenario, &outdated_volume).await?;
            scenario.wait_until_healthy().await?;
            let result = move_to_free_service(scenario, 1).await;
            ensure!(result.is_err(), "the outdated copy was accepted");
            let holders = scenario.list_holders(1);
            ensure!(holders.len() >= 3, "holders={holders:?}");
            let is_reported = async || {
                format!("{:?}", scenario.cluster.collect_statuses()).contains("outdated copy")
            };
            wait_until("a node reports the outdated copy", 60, is_reported).await?;
            replace_volume(scenario, &volume).await?;
            appended.set_faults(ArchiveFaults::default());
            scenario.get_service(0)?.list_archive_claims().await?;
            scenario.delete_group(1).await.map(drop)
        })
        .with_context(|| format!("restarts_nodes={restarts_nodes}"))?;
    }
    Ok(())
}

/// Restores a cluster on a copy of the archive, which then has more changes than the real archive.
fn check_archive_of_a_drill_is_refused(is_clone: bool) -> Result<()> {
    run_script(async |scenario| {
        let source = &scenario.cluster;
        scenario.write_turns().await?;
        source.create_backup().await?;
        source.power_off_all();
        let drill = source.create_empty_nodes(5, source.archive.fork(0));
        drill.restore(api::RestoreRequest { is_clone, ..Default::default() }).await?;
        let workload = Workload::new(scenario.workload.options.clone());
        let client = SimulatedClient::new(drill.clone());
        for _ in 0..10 {
            workload.commit(&client, 9, scenario.build_turn()).await;
            workload.move_group(&client, 9, Tier::Archive).await?;
            sleep_seconds(6).await;
        }
        drill.power_off_all();
        // The start advances the sequence number of the real archive.
        scenario.wait_until_healthy().await?;
        sleep_seconds(20).await;
        let volume = source.archive.objects().fork();
        replace_volume(scenario, drill.archive.objects()).await?;
        check_refused_move(scenario, 1).await.context("the outdated copy was accepted")?;
        replace_volume(scenario, &volume).await?;
        scenario.move_group(1, Tier::Archive).await
    })
}

#[test]
fn copy_of_the_archive_on_which_a_clone_has_run_takes_no_pack() -> Result<()> {
    check_archive_of_a_drill_is_refused(true)
}

#[test]
fn copy_of_the_archive_on_which_another_owner_has_run_takes_no_pack() -> Result<()> {
    check_archive_of_a_drill_is_refused(false)
}

async fn append_service(scenario: &Scenario) -> Result<Arc<InMemory>> {
    let appended = Arc::new(InMemory::new());
    *scenario.cluster.appended_archive.lock() = Some(appended.clone());
    scenario.cluster.power_off_all();
    scenario.wait_until_healthy().await?;
    // The control leader registers the services.
    sleep_seconds(20).await;
    Ok(appended)
}

#[test]
fn paused_control_leader_keeps_the_claim_that_its_successor_has_published() -> Result<()> {
    run_script(async |scenario| {
        let (cluster, objects) = (&scenario.cluster, scenario.cluster.archive.objects());
        // In later rounds, the successor has led before.
        for round in 0..10 {
            sleep_seconds(10).await;
            let leader = cluster.find_leader(0).context("the control group has no leader")?;
            // `take-ownership` makes the leader replace its claim.
            let get_claim = || cluster.get_ownership().and_then(|ownership| ownership.claim);
            let (service, old_claim) = (scenario.get_service((leader + 1) % 5)?, get_claim());
            let pause_during_put = async {
                while get_claim().is_none_or(|claim| Some(claim) == old_claim) {
                    tokio::time::sleep(Duration::from_millis(10)).await;
                }
                tokio::time::sleep(Duration::from_millis(30)).await;
                let machine = cluster.get_machine(cluster.find_leader(0).unwrap_or(leader));
                machine.set_paused(true);
                sleep_seconds(4).await;
                machine.set_paused(false);
            };
            let _ = tokio::join!(service.take_archive_ownership(), pause_during_put);
            sleep_seconds(5).await;
            ensure!(
                !list_claims(objects).await?.is_empty(),
                "round={round}: the archive has no claim"
            );
        }
        Ok(())
    })
}

/// Returns the path of a claim that is not in `known_paths`, within 1 ms of its creation.
async fn wait_for_new_claim(objects: &dyn ObjectStore, known_paths: &[String]) -> Result<String> {
    for _ in 0..30_000 {
        let paths = list_claims(objects).await?;
        if let Some(path) = paths.into_iter().find(|path| !known_paths.contains(path)) {
            return Ok(path);
        }
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    anyhow::bail!("no new claim within 30 s: known_paths={known_paths:?}")
}

#[test]
fn archive_keeps_a_claim_if_a_deposed_leader_finishes_its_replacement() -> Result<()> {
    run_script(async |scenario| {
        let (cluster, objects) = (&scenario.cluster, scenario.cluster.archive.objects());
        // In later rounds, the successor has led before.
        for round in 0..6 {
            cluster.archive.set_latency(100..200);
            sleep_seconds(10).await;
            let leader = cluster.find_leader(0).context("the control group has no leader")?;
            let service = scenario.get_service((leader + 1) % 5)?;
            let old_paths = list_claims(objects).await?;
            // The request makes the leader replace its claim. It is neither cancelled nor retried.
            let mut request = std::pin::pin!(service.take_archive_ownership());
            let path = tokio::select! {
                biased;
                path = wait_for_new_claim(objects, &old_paths) => path?.into(),
                result = &mut request => {
                    anyhow::bail!("round={round}: no new claim, result={result:?}")
                }
            };
            // The PUT of the leader takes effect only after that of its successor.
            cluster.get_machine(leader).set_paused(true);
            let body = objects.get(&path).await?.bytes().await?;
            objects.delete(&path).await?;
            wait_for_new_claim(objects, &old_paths).await?;
            tokio::time::sleep(Duration::from_millis(5)).await;
            objects.put(&path, body.into()).await?;
            // The deposed leader deletes the old claim before the next listing of its successor.
            cluster.archive.set_latency(1..2);
            cluster.get_machine(leader).set_paused(false);
            sleep_seconds(10).await;
            let paths = list_claims(objects).await?;
            ensure!(!paths.is_empty(), "round={round}: the archive has no claim");
        }
        scenario.write_turns().await?;
        scenario.move_group(1, Tier::Archive).await.map(drop)
    })
}

#[test]
fn claim_stays_on_its_service_while_another_lacks_its_volume() -> Result<()> {
    run_script(async |scenario| {
        let (cluster, appended) = (&scenario.cluster, append_service(scenario).await?);
        let mut services = [cluster.archive.objects(), &*appended];
        if list_claims(services[0]).await?.is_empty() {
            services.reverse();
        }
        let [intact, unmounted] = services;
        let (claims, volume) = (list_claims(intact).await?, unmounted.fork());
        replace_objects(unmounted, &InMemory::new()).await?;
        // The claim is due for its replacement after 300 s.
        sleep_seconds(360).await;
        ensure!(list_claims(intact).await? == claims, "the claim was replaced");
        let cause = scenario.wait_for_condition("archive_read_failing").await?.cause;
        ensure!(cause.contains("spread over 2 archive services"), "cause={cause}");
        replace_objects(unmounted, &volume).await?;
        cluster.forget_copies(0).await
    })
}

#[test]
fn outdated_copy_of_the_archive_with_an_unknown_claim_takes_no_pack() -> Result<()> {
    run_script(async |scenario| {
        sleep_seconds(10).await;
        let outdated_volume = scenario.cluster.archive.objects().fork();
        // The map forgets the ID of a claim after five hours.
        for object in outdated_volume.list(None).try_collect::<Vec<_>>().await? {
            if let Some((prefix, _)) = object.location.as_ref().split_once("/claims/") {
                let data = outdated_volume.get(&object.location).await?.bytes().await?;
                let path = format!("{prefix}/claims/0123456789abcdef").into();
                outdated_volume.put(&path, data.into()).await?;
                outdated_volume.delete(&object.location).await?;
            }
        }
        sleep_seconds(360).await;
        scenario.write_turns().await?;
        let volume = scenario.cluster.archive.objects().fork();
        replace_volume(scenario, &outdated_volume).await?;
        check_refused_move(scenario, 1).await?;
        replace_volume(scenario, &volume).await?;
        scenario.move_group(1, Tier::Archive).await?;
        scenario.cluster.forget_copies(0).await
    })
}

#[test]
fn adopted_archive_gets_the_warm_payloads_again() -> Result<()> {
    let mut options = create_options(3600);
    options.config.backup.enabled = false;
    options.config.scrub = tiermem_config::Config::default().scrub;
    run_script_with_options(options, async |scenario| {
        write_warm_group(scenario, 0).await?;
        sleep_seconds(10).await;
        scenario.cluster.excuse_packs_of(&scenario.cluster);
        replace_volume(scenario, &InMemory::new()).await?;
        scenario.get_service(0)?.take_archive_ownership().await?;
        for _ in 0..300 {
            let packs = scenario.list_referenced_packs();
            if !packs.is_empty() && packs.is_subset(&scenario.list_stored_packs()) {
                return Ok(());
            }
            let has_problem = !list_problems(&scenario.cluster).is_empty();
            ensure!(has_problem || packs.is_empty(), "no node reports the missing pack");
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        anyhow::bail!("the group has no new pack after 30 s")
    })
}

#[test]
fn missing_pack_counts_as_no_copy() -> Result<()> {
    let mut options = create_options(3600);
    options.config.backup.enabled = false;
    run_script_with_options(options, async |scenario| {
        write_warm_group(scenario, 0).await?;
        sleep_seconds(10).await;
        scenario.cluster.excuse_packs_of(&scenario.cluster);
        replace_volume(scenario, &InMemory::new()).await?;
        scenario.get_service(0)?.take_archive_ownership().await?;
        let leader = scenario.find_leader()?;
        for _ in 0..30_000 {
            let status = scenario.get_replica_status(leader, DATA_SHARD).unwrap_or_default();
            if status.pending_repair_count > 0 {
                ensure!(status.min_copy_count == Some(1), "status={status:?}");
                return Ok(());
            }
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        anyhow::bail!("no repair is pending after 30 s")
    })
}

#[test]
fn lost_cold_pack_prevents_no_stop() -> Result<()> {
    let mut options = ClusterOptions { node_count: 7, ..create_options(3600) };
    options.config.backup.enabled = false;
    run_script_once(options, async |scenario| {
        scenario.write_turn(1).await?;
        scenario.move_group(1, Tier::Archive).await?;
        let cold_packs = scenario.list_referenced_packs();
        write_warm_group(scenario, 0).await?;
        scenario.cluster.excuse_packs_of(&scenario.cluster);
        for path in cold_packs {
            scenario.cluster.archive.objects().delete(&path.into()).await?;
        }
        ensure!(scenario.read(1).await.is_err(), "the cold group is readable");
        sleep_seconds(10).await;
        let status = crate::zone_outages::get_status(scenario)?;
        let leader = scenario.get_replica_status(scenario.find_leader()?, DATA_SHARD);
        let leader = leader.context("the leader has stopped")?;
        ensure!(leader.pending_repair_count > 0, "leader={leader:?}");
        ensure!(status.tolerance.as_ref().is_some_and(|t| t.node_count == 2), "leader={leader:?}");
        let (voters, mut nodes): (Vec<_>, Vec<_>) =
            status.nodes.iter().partition(|node| leader.voter_ids.contains(&node.node_id));
        nodes.truncate(1);
        let mut replicas = status.nodes.iter().flat_map(|node| &node.replicas);
        let control = replicas.find(|replica| replica.shard_id == 0);
        let control = control.context("the control group has no replica")?;
        // Three nodes, of which at most two are in the same group.
        nodes.extend(voters.iter().filter(|n| !control.voter_ids.contains(&n.node_id)).take(1));
        nodes.extend(voters.iter().filter(|n| control.voter_ids.contains(&n.node_id)).take(1));
        let obstacles = tiermem_proto::stop_obstacles::list_obstacles(&status, &nodes);
        ensure!(nodes.len() == 3 && obstacles.is_empty(), "obstacles={obstacles:?}");
        scenario.delete_group(1).await
    })
}

#[test]
fn operator_can_adopt_an_empty_archive() -> Result<()> {
    run_script(async |scenario| {
        scenario.write_turns().await?;
        sleep_seconds(5).await;
        replace_volume(scenario, &InMemory::new()).await?;
        check_refused_move(scenario, 0).await?;
        scenario.get_service(0)?.take_archive_ownership().await?;
        scenario.move_group(1, Tier::Archive).await
    })
}

#[test]
fn pack_that_is_damaged_in_transit_replaces_no_local_copy() -> Result<()> {
    use ChecksumSupport::{Echoed, Ignored, Verified};
    [Ignored, Echoed, Verified].into_iter().try_for_each(|support| {
        check_damage_in_transit(support).with_context(|| format!("support={support:?}"))
    })
}

fn check_damage_in_transit(support: ChecksumSupport) -> Result<()> {
    run_script(async |scenario| {
        scenario.cluster.archive.set_checksum_support(support);
        // The nodes may have probed the previous setting.
        scenario.cluster.power_off_all();
        scenario.wait_until_healthy().await?;
        scenario.write_turns().await?;
        let archive = &scenario.cluster.archive;
        archive.set_object_faults(ObjectFaults { damages_uploads: true, ..Default::default() });
        check_refused_move(scenario, 0).await?;
        archive.set_object_faults(ObjectFaults::default());
        scenario.move_group(0, Tier::Archive).await?;
        scenario.wait_for_pack_collection(120).await
    })
}

#[test]
fn repair_keeps_the_warm_copy_of_a_failed_node_while_the_archive_is_down() -> Result<()> {
    run_script_with_options(create_options(3600), async |scenario| {
        let holder = write_warm_group(scenario, 0).await?;
        scenario
            .cluster
            .archive
            .set_faults(ArchiveFaults { error_rate: 1.0, ..Default::default() });
        scenario.cluster.power_off(holder);
        sleep_seconds(scenario.cluster.options.config.cluster.failure_timeout.as_secs() + 60).await;
        let holders = scenario.list_holders(0);
        ensure!(holders == [holder].into(), "holders={holders:?}, expected {holder}");

        scenario.cluster.archive.set_faults(ArchiveFaults::default());
        let is_replaced =
            async || scenario.list_holders(0).first().is_some_and(|new| *new != holder);
        wait_until("the warm copy is replaced", 120, is_replaced).await
    })
}

#[test]
fn scrub_replaces_a_pack_whose_reads_keep_failing() -> Result<()> {
    let mut options = create_options(3600);
    options.config.scrub.pack_interval = Duration::from_secs(10);
    run_script_with_options(options, async |scenario| {
        write_warm_group(scenario, 0).await?;
        let path = scenario.list_referenced_packs().pop_first().context("no pack")?;
        let faults = ObjectFaults { unreadable_path: Some(path.clone()), ..Default::default() };
        scenario.cluster.archive.set_object_faults(faults);
        let is_replaced = async || !scenario.list_referenced_packs().contains(&path);
        wait_until("the pack is replaced", 180, is_replaced).await
    })
}

#[test]
fn status_names_a_group_without_a_usable_copy_until_its_holder_returns() -> Result<()> {
    let mut options = create_options(3600);
    options.config.scrub.pack_interval = Duration::from_secs(10);
    run_script_with_options(options, async |scenario| {
        let holder = write_warm_group(scenario, 0).await?;
        let unreadable_path = scenario.list_referenced_packs().pop_first();
        scenario
            .cluster
            .archive
            .set_object_faults(ObjectFaults { unreadable_path, ..Default::default() });
        scenario.cluster.power_off(holder);
        let is_reported = async || {
            let scrubs = scenario.cluster.collect_statuses().into_iter().filter_map(|s| s.scrub);
            scrubs
                .flat_map(|scrub| scrub.problems)
                .any(|p| p.contains(&scenario.workload.name_group(0).1))
        };
        wait_until("the group is reported", 180, is_reported).await?;
        scenario.wait_until_healthy().await?;
        wait_until("the report has ended", 60, async || !is_reported().await).await
    })
}
