//! A stored pack waits for the marker of its own service, and only a failed check or an erasure discards it.

use tiermem_proto::fault::Bug;
use tiermem_verify::simulation::{Method, RequestCounts, Stall, Subject};
use tiermem_verify::workload::Store;

use super::*;
use crate::placement::build_put;
use crate::planted_bugs::check_run;

fn create_upload_options(archive_service_count: usize) -> ClusterOptions {
    let mut options = ClusterOptions { archive_service_count, ..create_options(3600) };
    options.config.backup.enabled = false;
    options.config.scrub = tiermem_config::Config::default().scrub;
    options
}

fn count_calls(scenario: &Scenario, name: &str) -> u64 {
    let network = scenario.cluster.network.lock();
    network.call_counts.iter().filter(|((_, other), _)| other == name).map(|(_, count)| count).sum()
}

/// The stored packs, without the registration of the services.
fn list_packs(scenario: &Scenario) -> std::collections::BTreeSet<String> {
    scenario.list_stored_packs().into_iter().filter(|path| path.ends_with(".pack")).collect()
}

fn take_total_counts(scenario: &Scenario) -> RequestCounts {
    scenario.cluster.archive.take_request_counts().iter().sum()
}

/// Writes `group`, and stalls the writes of its service while that has the PUT. Returns the service.
async fn store_pack_without_marker(scenario: &Scenario, group: usize) -> Result<SimulatedArchive> {
    let archive = &scenario.cluster.archive;
    archive.take_request_counts();
    scenario.write_turn(group).await?;
    for _ in 0..3000 {
        let counts = archive.take_request_counts();
        if let Some(index) = counts.iter().position(|counts| counts.uploaded_pack_bytes > 0) {
            archive.get_service(index).set_stall(Stall::Writes);
            wait_for_next_pack(scenario).await?;
            return Ok(archive.get_service(index).clone());
        }
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    anyhow::bail!("no pack was uploaded within 30 s")
}

async fn wait_until_warm(scenario: &Scenario, group: usize, timeout_seconds: u64) -> Result<()> {
    let is_warm = async || scenario.list_holders(group).len() == 1;
    wait_until(&format!("group {group} is warm"), timeout_seconds, is_warm).await
}

#[test]
fn stored_pack_survives_a_stall_of_its_service_and_delays_no_other() -> Result<()> {
    for service_count in [1, 4] {
        run_script_once(create_upload_options(service_count), async |scenario| {
            scenario.cluster.enable_marker_audit();
            sleep_seconds(20).await;
            let service = store_pack_without_marker(scenario, 0).await?;
            let packs = list_packs(scenario);
            sleep_seconds(15).await;
            for group in (1..4).filter(|_| service_count > 1) {
                write_warm_group(scenario, group).await?;
            }
            sleep_seconds(60).await;
            ensure!(scenario.list_holders(0).len() >= 3, "a stored pack has replaced a copy");
            scenario.read(0).await?;
            take_total_counts(scenario);
            service.set_stall(Stall::None);
            wait_until_warm(scenario, 0, 8).await?;
            ensure!(scenario.list_referenced_packs().is_superset(&packs), "the pack was discarded");
            ensure!(take_total_counts(scenario).uploaded_pack_bytes == 0, "it was uploaded again");
            Ok(())
        })
        .with_context(|| format!("service_count={service_count}"))?;
    }
    Ok(())
}

#[test]
fn stored_packs_are_bounded_and_kept_without_a_control_quorum() -> Result<()> {
    // The control group is on the machines 0 to 4, and the data shard on 1 to 5.
    let options = ClusterOptions { node_count: 6, ..create_upload_options(1) };
    run_script_once(options, async |scenario| {
        scenario.cluster.enable_marker_audit();
        sleep_seconds(30).await;
        (0..3).for_each(|index| scenario.cluster.get_machine(index).set_paused(true));
        sleep_seconds(10).await;
        for group in 0..10 {
            scenario.write_turn(group).await?;
            sleep_seconds(5).await;
        }
        let packs = list_packs(scenario);
        ensure!((1..=3).contains(&packs.len()), "packs={packs:?}");
        ensure!(scenario.list_referenced_packs().is_empty(), "a pack needed no marker");
        // Machine 0 has no replica of the shard, so that keeps its leader.
        scenario.cluster.get_machine(0).set_paused(false);
        let is_kept = async || scenario.list_referenced_packs().is_superset(&packs);
        wait_until("the stored packs are in use", 20, is_kept).await?;
        (1..3).for_each(|index| scenario.cluster.get_machine(index).set_paused(false));
        wait_until_warm(scenario, 9, 30).await
    })
}

#[test]
fn erasure_discards_a_stalled_pack_instead_of_waiting_for_it() -> Result<()> {
    run_script_once(create_upload_options(2), async |scenario| {
        sleep_seconds(20).await;
        scenario.write_turn(1).await?;
        let service = store_pack_without_marker(scenario, 0).await?;
        let packs = list_packs(scenario);
        scenario.delete_group(0).await?;
        let has_left_nodes = async || {
            let pending = crate::erasure::poll_erasure(scenario).await;
            !format!("{pending:?}").contains("running migrations")
        };
        for _ in 0..30 {
            has_left_nodes().await;
            sleep_seconds(1).await;
        }
        ensure!(has_left_nodes().await, "the erasure waits for the stalled attempt");
        service.set_stall(Stall::None);
        let is_erased = async || crate::erasure::poll_erasure(scenario).await.is_empty();
        wait_until("the group is erased", 120, is_erased).await?;
        ensure!(list_packs(scenario).is_disjoint(&packs), "the pack has survived the erasure");
        wait_until_warm(scenario, 1, 60).await
    })
}

#[test]
fn new_leader_uses_no_stored_pack_without_its_own_marker() -> Result<()> {
    run_script_once(create_upload_options(1), async |scenario| {
        scenario.cluster.enable_marker_audit();
        sleep_seconds(20).await;
        let service = store_pack_without_marker(scenario, 0).await?;
        sleep_seconds(10).await;
        scenario.cluster.power_off(scenario.find_leader()?);
        sleep_seconds(20).await;
        ensure!(scenario.list_referenced_packs().is_empty(), "a pack needed no marker");
        service.set_stall(Stall::None);
        scenario.wait_until_healthy().await?;
        wait_until_warm(scenario, 0, 60).await?;
        scenario.wait_for_pack_collection(120).await
    })
}

/// Makes each shard upload a pack about every two seconds.
async fn write_new_groups(scenario: &Scenario) -> Result<()> {
    for round in 0..15 {
        let write_group = |index| {
            let (namespace, request) =
                (format!("user-{index}"), build_put(&format!("{round}"), "state", 1000));
            scenario.client.commit(api::CommitRequest { namespace, ..request })
        };
        futures::future::try_join_all((0..GROUP_COUNT).map(write_group)).await?;
        sleep_seconds(2).await;
    }
    Ok(())
}

#[test]
fn failing_service_causes_no_request_to_another() -> Result<()> {
    run_script_once(create_upload_options(16), async |scenario| {
        sleep_seconds(40).await;
        let service = store_pack_without_marker(scenario, 0).await?;
        sleep_seconds(10).await;
        take_total_counts(scenario);
        let initial_count = count_calls(scenario, "RequestMarkers");
        sleep_seconds(60).await;
        let call_count = count_calls(scenario, "RequestMarkers") - initial_count;
        ensure!(call_count <= 61, "call_count={call_count}");
        let counts = scenario.cluster.archive.take_request_counts();
        let count_markers = |counts: &RequestCounts| {
            counts.count_requests(Subject::Other("sequence".into()), Some(Method::Put))
        };
        let marker_counts =
            Vec::from_iter(counts.iter().map(count_markers).filter(|count| *count > 0));
        ensure!(
            marker_counts.len() == 1 && marker_counts[0] <= 120,
            "marker_counts={marker_counts:?}"
        );
        service.set_stall(Stall::None);
        wait_until_warm(scenario, 0, 8).await
    })
}

#[test]
fn calls_and_markers_do_not_grow_with_the_uploads() -> Result<()> {
    let mut options = ClusterOptions { shard_count: 20, ..create_upload_options(2) };
    options.config.policy.upload_delay = Duration::from_secs(1);
    run_script_once(options, async |scenario| {
        scenario.cluster.enable_marker_audit();
        sleep_seconds(40).await;
        take_total_counts(scenario);
        let count_control_calls = || {
            ["RequestMarkers", "Ownership"].map(|n| count_calls(scenario, n)).iter().sum::<u64>()
        };
        let (start_time, initial_count) = (tokio::time::Instant::now(), count_control_calls());
        write_new_groups(scenario).await?;
        let (seconds, counts) = (start_time.elapsed().as_secs() + 1, take_total_counts(scenario));
        let pack_count = counts.count_requests(Subject::Pack, Some(Method::Put));
        let marker_count =
            counts.count_requests(Subject::Other("sequence".into()), Some(Method::Put));
        let call_count = count_control_calls() - initial_count;
        let summary = format!("seconds={seconds}, call_count={call_count}, counts={counts:?}");
        ensure!(pack_count > 5 * seconds, "too few uploads: {summary}");
        ensure!(call_count <= 5 * seconds && marker_count <= 2 * seconds, "{summary}");
        ensure!(counts.count_all() <= 6 * pack_count, "{summary}");
        ensure!(counts.count_requests(Subject::PackOfOtherService, None) == 0, "{summary}");
        Ok(())
    })
}

#[test]
fn one_node_registers_the_services_of_a_new_cluster() -> Result<()> {
    let mut options =
        ClusterOptions { node_count: 10, shard_count: 10, ..create_upload_options(8) };
    options.config.backup.enabled = true;
    run_script_once(options, async |scenario| {
        sleep_seconds(30).await;
        let put_count = take_total_counts(scenario)
            .count_requests(Subject::Other("services".into()), Some(Method::Put));
        ensure!(put_count == 2 * 8, "put_count={put_count}");
        Ok(())
    })
}

#[test]
fn markers_of_version_7_are_replaced_after_the_upgrade() -> Result<()> {
    let initial_version = tiermem_proto::codec::version::ClusterVersion::V7;
    run_script_once(
        ClusterOptions { initial_version, ..create_upload_options(3) },
        async |scenario| {
            scenario.cluster.enable_marker_audit();
            let list_lengths = || {
                let (_, markers) = scenario
                    .get_service(scenario.find_leader()?)?
                    .get_node()?
                    .store
                    .packs
                    .get_recorded_markers();
                anyhow::Ok(Vec::from_iter(markers.values().map(Vec::len)))
            };
            write_warm_group(scenario, 0).await?;
            ensure!(list_lengths()? == [3], "lengths={:?}", list_lengths());
            let call_counts =
                ["RequestMarkers", "WriteMarkers"].map(|name| count_calls(scenario, name));
            ensure!(call_counts == [0; 2], "call_counts={call_counts:?}");
            scenario.get_service(0)?.finalize_upgrade().await?;
            sleep_seconds(10).await;
            write_warm_group(scenario, 1).await?;
            ensure!(list_lengths()? == [1; 3], "lengths={:?}", list_lengths());
            scenario.move_group(0, Tier::Archive).await
        },
    )
}

fn move_groups_concurrently() -> Result<()> {
    run_script_once(
        ClusterOptions { shard_count: 8, ..create_upload_options(1) },
        async |scenario| {
            scenario.cluster.enable_marker_audit();
            // The PUT of the second group often ends while the marker of the first is being confirmed.
            let move_after = async |group, delay_ms| {
                tokio::time::sleep(Duration::from_millis(delay_ms)).await;
                scenario.move_group(group, Tier::Archive).await
            };
            for index in 0..GROUP_COUNT / 2 {
                let (first, second) = (2 * index, (2 * index + 3) % GROUP_COUNT);
                futures::try_join!(scenario.write_turn(first), scenario.write_turn(second))?;
                futures::try_join!(
                    move_after(first, 0),
                    move_after(second, 100 + 8 * index as u64)
                )?;
            }
            Ok(())
        },
    )
}

#[test]
fn script_catches_markers_that_precede_their_pack() -> Result<()> {
    [Bug::EarlierMarker, Bug::RunningAdvance].into_iter().try_for_each(|bug| {
        check_run(bug, "no recorded marker has followed", move_groups_concurrently)
    })
}
