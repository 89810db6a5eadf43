//! Without a recorded sequence marker on the service of its pack, no payload loses its last local copy.

use super::*;

/// The control group is on the machines 0 to 4, and the data shard on 1 to 5.
fn create_six_node_options(options: ClusterOptions) -> ClusterOptions {
    ClusterOptions { node_count: 6, ..options }
}

async fn stop_control_group(scenario: &Scenario) -> Result<()> {
    sleep_seconds(30).await;
    (0..3).for_each(|index| scenario.cluster.power_off(index));
    sleep_seconds(10).await;
    ensure!(scenario.cluster.find_leader(0).is_none(), "the control group has a leader");
    Ok(())
}

#[test]
fn lost_call_that_writes_markers_delays_a_move_only_briefly() -> Result<()> {
    check_move_after_lost_call("WriteMarkers")
}

/// ARCHIVE-41
#[test]
fn lost_call_that_asks_for_markers_delays_a_move_only_briefly() -> Result<()> {
    check_move_after_lost_call("RequestMarkers")
}

fn check_move_after_lost_call(call_name: &'static str) -> Result<()> {
    run_script(async |scenario| {
        scenario.write_turns().await?;
        let (archive, network) = (&scenario.cluster.archive, &scenario.cluster.network);
        // The leader of the shard then writes the markers, and the control leader records them.
        archive.set_disconnected_machine(Some(separate_leaders(scenario).await?));
        network.lock().lost_call_name = Some(call_name);
        let retried_move = async {
            while scenario.move_group(0, Tier::Archive).await.is_err() {
                sleep_seconds(1).await;
            }
        };
        let result = tokio::time::timeout(Duration::from_secs(60), retried_move).await;
        ensure!(network.lock().lost_call_name.is_none(), "no call was lost");
        archive.set_disconnected_machine(None);
        result.context("the move has timed out")
    })
}

/// ARCHIVE-40
#[test]
fn warm_upload_drops_no_copy_before_its_marker() -> Result<()> {
    run_script_with_options(create_options(3600), async |scenario| {
        sleep_seconds(30).await;
        let get_sequence = || {
            let node = scenario.get_service(scenario.find_leader()?)?.get_node()?.clone();
            anyhow::Ok(node.store.packs.get_recorded_markers().0)
        };
        scenario.write_turn(0).await?;
        wait_for_next_pack(scenario).await?;
        let sequence = get_sequence()?;
        wait_until("the group is warm", 30, async || scenario.list_holders(0).len() == 1).await?;
        ensure!(get_sequence()? > sequence, "two copies were dropped before the next marker");
        Ok(())
    })
}

/// Requests a move of `group`, which must fail with an error that has `expected_text`.
async fn check_refused_demotion(
    scenario: &Scenario,
    group: usize,
    expected_text: &str,
) -> Result<()> {
    let result = scenario.move_group(group, Tier::Archive).await;
    ensure!(!scenario.list_holders(group).is_empty(), "the last local copy was dropped");
    ensure!(format!("{result:?}").contains(expected_text), "result={result:?}");
    Ok(())
}

#[test]
fn outdated_copy_of_the_archive_takes_no_pack_without_a_control_quorum() -> Result<()> {
    run_script_with_options(create_six_node_options(ClusterOptions::new(0)), async |scenario| {
        scenario.write_turns().await?;
        stop_control_group(scenario).await?;
        let outdated_volume = scenario.cluster.archive.objects().fork();
        check_refused_move(scenario, 0).await.context("the move needed no marker")?;
        let packs = scenario.list_stored_packs();
        ensure!(packs.len() <= 1, "the retries have left orphans: {packs:?}");
        let volume = scenario.cluster.archive.objects().fork();
        replace_volume(scenario, &outdated_volume).await?;
        check_refused_move(scenario, 1).await.context("the outdated copy was accepted")?;
        ensure!(scenario.list_stored_packs().is_empty(), "the outdated copy has taken a pack");
        scenario.read(0).await?;
        replace_volume(scenario, &volume).await?;
        scenario.wait_until_healthy().await?;
        scenario.move_group(2, Tier::Archive).await
    })
}

#[test]
fn warm_group_keeps_its_local_copy_without_a_control_quorum() -> Result<()> {
    run_script_with_options(create_six_node_options(create_options(3600)), async |scenario| {
        write_warm_group(scenario, 0).await?;
        stop_control_group(scenario).await?;
        // Its upload gets no marker, which the demotions of the shard then need too.
        scenario.write_turn(1).await?;
        sleep_seconds(30).await;
        let holders = scenario.list_holders(1);
        ensure!(holders.len() >= 3, "holders={holders:?}");
        check_refused_demotion(scenario, 0, "sequence marker").await?;
        scenario.wait_until_healthy().await?;
        scenario.move_group(0, Tier::Archive).await
    })
}

#[test]
fn group_keeps_its_local_copies_if_its_service_refuses_the_marker() -> Result<()> {
    for service_count in [1, 2] {
        let mut options = create_options(3600);
        options.config.backup.enabled = false;
        run_script_with_options(options, async |scenario| {
            let mut services = vec![scenario.cluster.archive.clone()];
            if service_count == 2 {
                services.push(append_empty_service(scenario).await?);
                scenario.cluster.power_off_all();
                scenario.wait_until_healthy().await?;
                // The audit reads only the first service.
                scenario.cluster.excuse_packs_of(&scenario.cluster);
            }
            sleep_seconds(30).await;
            write_warm_group(scenario, 1).await?;
            let warm_pack = scenario.list_referenced_packs().pop_first().context("no pack")?;
            let object_counts =
                Vec::from_iter(services.iter().map(|service| service.list_objects().len()));
            scenario.write_turn(0).await?;
            let find_service = || {
                let mut services = services.iter().zip(&object_counts);
                Some(services.find(|(service, count)| service.list_objects().len() > **count)?.0)
            };
            wait_until("the pack exists", 30, async || find_service().is_some()).await?;
            let service = find_service().context("no service has the pack")?;
            // A new pack would avoid a single full service.
            let set_full = |is_full| {
                let faults = ArchiveFaults { is_full, ..Default::default() };
                services.iter().for_each(|service| service.set_faults(faults));
            };
            set_full(true);
            sleep_seconds(30).await;
            check_refused_demotion(scenario, 0, "507").await?;
            let holders = scenario.list_holders(0);
            ensure!(holders.len() >= 3, "holders={holders:?}");
            if service.objects().head(&warm_pack.into()).await.is_ok() {
                check_refused_demotion(scenario, 1, "507").await.context("the warm group")?;
            } else {
                scenario.move_group(1, Tier::Archive).await.context("its service has a marker")?;
            }
            set_full(false);
            scenario.move_group(1, Tier::Archive).await?;
            scenario.read(1).await?;
            scenario.delete_group(1).await?;
            scenario.move_group(0, Tier::Archive).await?;
            scenario.read(0).await?;
            scenario.delete_group(0).await
        })
        .with_context(|| format!("service_count={service_count}"))?;
    }
    Ok(())
}

#[test]
fn one_marker_covers_the_demotions_of_all_earlier_packs() -> Result<()> {
    run_script_with_options(create_options(3600), async |scenario| {
        for group in 0..4 {
            write_warm_group(scenario, group).await?;
        }
        sleep_seconds(15).await;
        scenario.cluster.archive.set_faults(ArchiveFaults { is_full: true, ..Default::default() });
        for group in 0..4 {
            scenario.move_group(group, Tier::Archive).await?;
            ensure!(scenario.list_holders(group).is_empty(), "group {group} has a local copy");
        }
        Ok(())
    })
}

#[test]
fn pack_that_only_an_outdated_archive_has_replaces_no_local_copy() -> Result<()> {
    let mut options = create_six_node_options(create_options(3600));
    options.config.backup.enabled = false;
    options.config.scrub = tiermem_config::Config::default().scrub;
    run_script_with_options(options, async |scenario| {
        write_warm_group(scenario, 0).await?;
        // The node cannot know whether the current archive has the pack too.
        let outdated_volume = scenario.cluster.archive.objects().fork();
        scenario.write_turn(1).await?;
        scenario.move_group(1, Tier::Archive).await?;
        scenario.delete_group(1).await?;
        sleep_seconds(15).await;
        let volume = scenario.cluster.archive.objects().fork();
        replace_volume(scenario, &outdated_volume).await?;
        check_refused_demotion(scenario, 0, "outdated copy").await?;
        replace_volume(scenario, &volume).await?;
        scenario.move_group(0, Tier::Archive).await
    })
}
