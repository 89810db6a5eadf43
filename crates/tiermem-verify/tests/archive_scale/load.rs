//! The requests of 51 nodes to 16 services, and their recovery from faults.

use std::time::Duration;

use anyhow::{Result, ensure};
use tiermem_verify::simulation::{
    ArchiveFaults, ClusterOptions, Method, SimulatedArchive, Stall, Subject,
};
use tokio::time::{Instant, sleep, sleep_until};

use crate::fleet::{Fleet, GROUP_BYTES, Traffic, WARM_IDLE_TIME, create_options, run_fleet};

const NODE_COUNT: usize = 51;
const ZONE_COUNT: usize = 3;
const SERVICE_COUNT: usize = 16;
const FAULTY_INDEX: usize = 3;
const FAULT_DURATION: Duration = Duration::from_secs(25);
/// One for each 5 s of a fault.
const BATCH_COUNT: usize = 5;
const TIMEOUT: Duration = Duration::from_secs(120);

fn run_large_fleet(script: impl AsyncFnOnce(&Fleet) -> Result<()>) -> Result<()> {
    let options = create_options(NODE_COUNT, SERVICE_COUNT);
    run_fleet(ClusterOptions { zone_count: ZONE_COUNT, ..options }, script)
}

/// Fails if `count` exceeds `max_ratio` for each of `unit_count` units.
fn check_ratio(name: &str, count: u64, unit_count: u64, max_ratio: f64) -> Result<()> {
    let ratio = count as f64 / unit_count as f64;
    println!("{name}: {ratio:.2}");
    ensure!(ratio <= max_ratio, "{name}: {count} / {unit_count} exceeds {max_ratio}");
    Ok(())
}

fn check_routing(traffic: &Traffic) -> Result<()> {
    let count = traffic.total.count_requests(Subject::PackOfOtherService, None);
    ensure!(count == 0, "{count} requests for packs went to other services");
    Ok(())
}

fn check_wave_requests(wave: &Traffic, pack_count: u64, max_requests_per_pack: f64) -> Result<()> {
    check_routing(wave)?;
    // A GET of a pack is its read-back, or a latency probe, which an idle node sends too.
    let probe_count = wave.count_pack_requests(Method::Get).saturating_sub(pack_count);
    let node_seconds = NODE_COUNT as u64 * wave.duration.as_secs();
    check_ratio("latency probes by node and second", probe_count, node_seconds, 1.1)?;
    let count = wave.total.count_all() - probe_count;
    check_ratio("other requests by pack", count, pack_count, max_requests_per_pack)?;
    check_ratio("control calls by node and second", wave.count_control_calls(), node_seconds, 1.0)
}

/// Uploads one batch, so that the later phases do not include the first checks of each node.
async fn upload_first_batch(fleet: &Fleet) -> Result<()> {
    fleet.import_batches(1, WARM_IDLE_TIME).await?;
    fleet.wait_for_uploads(TIMEOUT).await?;
    check_routing(&fleet.take_traffic("first batch"))
}

#[test]
fn start_wave_idle_time_and_deletions_send_a_bounded_number_of_requests() -> Result<()> {
    run_large_fleet(async |fleet| {
        let pair_count = (NODE_COUNT * SERVICE_COUNT) as u64;
        let start = fleet.take_traffic("start");
        check_ratio("start, by node and service", start.total.count_all(), pair_count, 2.0)?;
        upload_first_batch(fleet).await?;

        let first_count = fleet.count_packs();
        fleet.import_batches(BATCH_COUNT, WARM_IDLE_TIME).await?;
        fleet.wait_for_uploads(TIMEOUT).await?;
        let (wave, pack_count) = (fleet.take_traffic("wave"), fleet.count_packs() - first_count);
        check_ratio("PUTs by pack", wave.count_pack_requests(Method::Put), pack_count, 1.0)?;
        check_wave_requests(&wave, pack_count, 9.0)?;
        let max_count = wave.by_service.iter().map(|counts| counts.count_all()).max().unwrap_or(0);
        let max_count = max_count * SERVICE_COUNT as u64;
        check_ratio("busiest service over the mean", max_count, wave.total.count_all(), 2.0)?;

        sleep(Duration::from_secs(15)).await;
        fleet.take_traffic("after the wave");
        sleep(Duration::from_secs(30)).await;
        let (idle, node_seconds) = (fleet.take_traffic("idle"), 30 * NODE_COUNT as u64);
        check_routing(&idle)?;
        // A node probes the latency once a second until it has an estimate.
        let probe_count = idle.count_pack_requests(Method::Get);
        check_ratio("latency probes by node and second", probe_count, node_seconds, 1.0)?;
        let other_count = idle.total.count_all() - probe_count;
        check_ratio("other idle requests by node and second", other_count, node_seconds, 0.25)?;
        check_ratio(
            "idle control calls by node",
            idle.count_control_calls(),
            NODE_COUNT as u64,
            0.2,
        )?;

        let (pack_count, group_count) = (fleet.count_packs(), fleet.groups.lock().len());
        fleet.delete_groups(group_count).await?;
        fleet.wait_for_deletions(TIMEOUT).await?;
        let deletion = fleet.take_traffic("deletion");
        check_routing(&deletion)?;
        let count = deletion.count_pack_requests(Method::Delete);
        check_ratio("DELETEs by pack", count, pack_count, 1.05)?;
        check_ratio("requests by deleted pack", deletion.total.count_all(), pack_count, 8.0)
    })
}

/// Runs a wave while `inject_fault` affects one service.
async fn run_wave_with_fault(
    fleet: &Fleet,
    inject_fault: impl Fn(&SimulatedArchive),
) -> Result<()> {
    upload_first_batch(fleet).await?;
    let first_count = fleet.count_packs();
    let service = fleet.cluster.archive.get_service(FAULTY_INDEX);
    inject_fault(service);
    let end_time = Instant::now() + FAULT_DURATION;
    fleet.import_batches(BATCH_COUNT, WARM_IDLE_TIME).await?;
    sleep_until(end_time).await;
    let group_count = (BATCH_COUNT * fleet.get_batch_length()) as u64;
    // The share of the groups that one service gets varies around its mean.
    let (pending_count, max_share) = (fleet.count_pending_groups(), 2.0 / SERVICE_COUNT as f64);
    check_ratio("share of delayed groups", pending_count as u64, group_count, max_share)?;
    // `heal` would reset the counts of the calls.
    service.set_stall(Stall::None);
    service.set_faults(ArchiveFaults::default());
    let duration = fleet.wait_for_uploads(TIMEOUT).await?;
    check_ratio("seconds until the end", duration.as_millis() as u64, 1000, 10.0)?;
    let (wave, pack_count) = (fleet.take_traffic("fault"), fleet.count_packs() - first_count);
    let live_bytes = group_count * GROUP_BYTES as u64;
    check_ratio("sent over live bytes", wave.total.uploaded_pack_bytes, live_bytes, 1.05)?;
    check_wave_requests(&wave, pack_count, 12.0)
}

#[test]
fn service_that_takes_no_write_delays_only_its_own_packs() -> Result<()> {
    run_large_fleet(async |fleet| run_wave_with_fault(fleet, |s| s.set_stall(Stall::Writes)).await)
}

#[test]
fn stalled_service_delays_only_its_own_packs() -> Result<()> {
    run_large_fleet(async |fleet| run_wave_with_fault(fleet, |s| s.set_stall(Stall::All)).await)
}

#[test]
fn full_service_delays_only_its_own_packs() -> Result<()> {
    let faults = ArchiveFaults { is_full: true, ..Default::default() };
    run_large_fleet(async |fleet| run_wave_with_fault(fleet, |s| s.set_faults(faults)).await)
}

#[test]
fn rebuild_of_a_hanging_zone_leaves_the_archive_to_clients() -> Result<()> {
    run_large_fleet(async |fleet| {
        fleet.import_batches(2, WARM_IDLE_TIME).await?;
        fleet.wait_for_uploads(TIMEOUT).await?;
        fleet.take_traffic("wave");
        let zone = Vec::from_iter((0..NODE_COUNT).step_by(ZONE_COUNT));
        let group_count = fleet.count_groups_on(&zone) as u64;
        zone.iter().for_each(|index| fleet.cluster.get_machine(*index).set_paused(true));
        sleep(Duration::from_secs(5)).await;
        let latencies = fleet.read_groups_for(Duration::from_secs(25)).await?;
        // A simulated client that asks a hanging leader repeats its call after 500 ms.
        let p99 = latencies[latencies.len() * 99 / 100];
        check_ratio("p99 of the reads in seconds", p99.as_millis() as u64, 1000, 1.5)?;
        check_ratio("share not rebuilt", fleet.count_groups_on(&zone) as u64, group_count, 0.0)?;
        let rebuild = fleet.take_traffic("rebuild");
        check_routing(&rebuild)?;
        // They include the reads of the clients and the latency probes.
        let count = rebuild.count_pack_requests(Method::Get);
        check_ratio("GETs by surviving node and second", count, 34 * 30, 1.5)
    })
}
