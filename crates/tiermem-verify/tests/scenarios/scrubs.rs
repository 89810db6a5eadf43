//! The scrubs of the index, the Raft log and packs find damage that no client reads.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use object_store::ObjectStoreExt;
use tiermem_proto::{Tier, api};
use tiermem_verify::simulation::{ArchiveFaults, ClusterOptions, DiskImage};

use crate::fixture::{Scenario, run_script_with_options, sleep_seconds, wait_until};

const DAY: Duration = Duration::from_secs(86_400);

fn create_options(metadata_interval: Duration, pack_interval: Duration) -> ClusterOptions {
    let mut options = ClusterOptions::new(0);
    let scrub = &mut options.config.scrub;
    (scrub.metadata_interval, scrub.pack_interval) = (metadata_interval, pack_interval);
    scrub.archive_requests_per_day = 1_000_000.try_into().unwrap();
    options
}

fn collect_scrubs(scenario: &Scenario) -> Vec<api::ScrubStatus> {
    scenario.cluster.collect_statuses().into_iter().filter_map(|node| node.scrub).collect()
}

fn has_problem(scenario: &Scenario, text: &str) -> bool {
    collect_scrubs(scenario).iter().flat_map(|s| &s.problems).any(|problem| problem.contains(text))
}

fn sum_pack_counters(scenario: &Scenario, select: fn(api::ScrubCounters) -> u64) -> u64 {
    collect_scrubs(scenario).iter().filter_map(|scrub| scrub.packs).map(select).sum()
}

#[test]
fn damaged_metadata_is_replaced_once_all_voters_are_active() -> Result<()> {
    let injections: [fn(&DiskImage); 2] = [DiskImage::damage_index, DiskImage::damage_log];
    for inject_damage in injections {
        run_script_with_options(create_options(Duration::from_secs(5), DAY), async |scenario| {
            scenario.write_turns().await?;
            let (damaged, stopped) = (scenario.find_leader()?, scenario.list_followers()?[0]);
            let get_boot = || Some(scenario.get_service(damaged).ok()?.get_node_status().boot_id);
            let first_boot = get_boot();
            scenario.cluster.power_off(stopped);
            sleep_seconds(2).await;
            inject_damage(&scenario.cluster.get_machine(damaged).get_storage());
            let is_reported = async || has_problem(scenario, "corrupt metadata");
            wait_until("the damage is reported", 10, is_reported).await?;
            sleep_seconds(20).await;
            ensure!(get_boot() == first_boot, "the metadata was discarded while a voter was down");
            scenario.cluster.power_on(stopped);
            let is_repaired = async || get_boot() != first_boot && scenario.cluster.is_healthy();
            wait_until("the metadata is replaced", 60, is_repaired).await?;
            sleep_seconds(10).await;
            ensure!(!has_problem(scenario, "corrupt"), "the damage remains");
            Ok(())
        })?;
    }
    Ok(())
}

#[test]
fn corrupt_or_missing_pack_is_rebuilt_from_local_copies() -> Result<()> {
    let interval = Duration::from_secs(10);
    for is_missing in [false, true] {
        // A listing finds the missing pack, and only a full read finds the bit flip.
        let options = create_options(interval, if is_missing { DAY } else { interval });
        run_script_with_options(options, async |scenario| {
            scenario.write_turn(0).await?;
            scenario.move_group(0, Tier::Archive).await?;
            scenario.move_group(0, Tier::Nvme).await?;
            let damaged = scenario.list_locations(0).into_iter().find(|copy| copy.pack().is_some());
            let damaged = damaged.context("no archive copy")?;
            scenario.cluster.flip_pack_bit(damaged)?;
            if is_missing {
                let path = scenario.cluster.archive.list_objects().remove(0).location;
                scenario.cluster.archive.objects().delete(&path).await?;
            }
            let is_repaired = async || {
                scenario.list_locations(0).iter().all(|copy| copy.file != damaged.file)
                    && scenario.cluster.is_healthy()
            };
            wait_until("the pack is replaced", 60, is_repaired).await?;
            ensure!(sum_pack_counters(scenario, |counters| counters.damaged_file_count) == 1);
            scenario.wait_for_pack_collection(30).await
        })
        .with_context(|| format!("is_missing={is_missing}"))?;
    }
    Ok(())
}

#[test]
fn damaged_cold_pack_is_reported_until_it_is_restored() -> Result<()> {
    run_script_with_options(create_options(DAY, Duration::from_secs(10)), async |scenario| {
        scenario.write_turn(0).await?;
        scenario.move_group(0, Tier::Archive).await?;
        let (location, path) = (scenario.list_locations(0)[0], scenario.list_stored_packs());
        let path = path.first().context("no pack")?;
        scenario.cluster.accept_payload_loss();
        scenario.cluster.flip_pack_bit(location)?;
        wait_until("the pack is reported", 30, async || has_problem(scenario, path)).await?;
        sleep_seconds(30).await;
        ensure!(has_problem(scenario, path) && !scenario.cluster.is_healthy());
        let mut remaining = scenario.list_locations(0);
        remaining.retain(|copy| copy.file == location.file);
        ensure!(remaining == [location], "intact payloads remain in the pack: {remaining:?}");
        // The scrub reads the new pack of the intact payloads.
        let count_requests = || -> u64 {
            let nodes = scenario.cluster.collect_statuses().into_iter();
            let count = |node: api::NodeStatus| {
                node.archive_traffic?.get_requests.checked_sub(node.scrub?.archive_request_count)
            };
            nodes.filter_map(count).sum()
        };
        let previous_count = count_requests();
        sleep_seconds(60).await;
        let request_count = count_requests() - previous_count;
        ensure!(request_count <= 10, "the repair sent {request_count} requests in a minute");
        scenario.cluster.flip_pack_bit(location)?;
        wait_until("the report ends", 200, async || !has_problem(scenario, path)).await
    })
}

#[test]
fn pack_scrub_keeps_its_budget_and_reports_no_outage_as_damage() -> Result<()> {
    const BYTES_PER_SECOND: u64 = 1000;
    let mut options = create_options(Duration::from_secs(1), Duration::from_secs(1));
    options.config.scrub.archive_bytes_per_day = ByteSize(BYTES_PER_SECOND * DAY.as_secs());
    run_script_with_options(options, async |scenario| {
        for group in 0..4 {
            scenario.write_turn(group).await?;
            scenario.move_group(group, Tier::Archive).await?;
        }
        let list_downloads = || {
            let nodes = scenario.cluster.collect_statuses().into_iter();
            nodes.map(|node| node.archive_traffic.unwrap_or_default().downloaded_bytes)
        };
        // Each upload is read back outside the budget of the scrub.
        let initial_downloads = list_downloads();
        sleep_seconds(100).await;
        let downloads = list_downloads().zip(initial_downloads).map(|(end, start)| end - start);
        let downloads = Vec::from_iter(downloads.filter(|bytes| *bytes > 0));
        let limit = BYTES_PER_SECOND * (100 + 3);
        ensure!(matches!(downloads[..], [bytes] if bytes <= limit), "downloads: {downloads:?}");
        ensure!(sum_pack_counters(scenario, |counters| counters.pass_count) >= 5);
        scenario
            .cluster
            .archive
            .set_faults(ArchiveFaults { error_rate: 1.0, ..Default::default() });
        sleep_seconds(60).await;
        ensure!(sum_pack_counters(scenario, |counters| counters.damaged_file_count) == 0);
        Ok(())
    })
}
