//! Commits on an NVMe tier that growth or a scan keeps nearly full. The groups here are outside the
//! checked history.

mod backfills;
mod bursts;

use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use bytesize::ByteSize;
use futures::future::try_join_all;
use tiermem_proto::api::commit_request::Imported;
use tiermem_proto::{DEFAULT_TENANT, ErrorKind, Tier, api};
use tiermem_verify::simulation::{ArchiveFaults, ClusterOptions};
use tiermem_verify::workload::Store;
use tokio::time::{Instant, sleep};

use crate::fixture::{Scenario, run_script_once, sleep_seconds};

/// What commits can use on five nodes of 16 MiB.
const TIER_BYTES: usize = 60 << 20;
const FILE_BYTES: usize = 512 << 10;
const TIER_FILE_COUNT: usize = TIER_BYTES / FILE_BYTES;

fn run_with_shards(
    shard_count: u32,
    script: impl AsyncFnOnce(&Scenario) -> Result<()>,
) -> Result<()> {
    let mut options = ClusterOptions { shard_count, ..ClusterOptions::new(0) };
    options.config.nvme.scrub_interval = Duration::from_hours(24);
    options.config.cluster.log_retention = ByteSize::mib(1);
    run_script_once(options, async |scenario| {
        scenario.cluster.skip_deletion_audits();
        script(scenario).await
    })
}

fn generate_data(index: usize, size: usize) -> Bytes {
    vec![index as u8; size].into()
}

/// Builds a commit that stores the blob `index` in the only group of `namespace`.
fn build_blob_commit(namespace: String, index: usize, size: usize) -> api::CommitRequest {
    let (name, kind, data) =
        (index.to_string(), api::Kind::Blob.into(), generate_data(index, size));
    let puts = vec![api::Put { name, kind, data, ..Default::default() }];
    api::CommitRequest { namespace, group: "files".into(), puts, ..Default::default() }
}

async fn read_blob(
    scenario: &Scenario,
    namespace: String,
    index: usize,
    size: usize,
) -> Result<()> {
    let objects = vec![api::ObjectRead { name: index.to_string(), ..Default::default() }];
    let request = api::ReadRequest { namespace, group: "files".into(), objects, ..<_>::default() };
    let object = scenario.client.read(request).await?.objects.pop();
    ensure!(
        object.is_some_and(|object| object.data == generate_data(index, size)),
        "blob {index} differs"
    );
    Ok(())
}

/// Stores one file in each of the namespaces `PREFIX-INDEX`, and waits for `pause` after each.
async fn write_files(
    scenario: &Scenario,
    prefix: &str,
    indexes: Range<usize>,
    idle_days: Option<u64>,
    pause: Duration,
) -> Result<()> {
    for index in indexes {
        let mut commit = build_blob_commit(format!("{prefix}-{index}"), index, FILE_BYTES);
        commit.imported = idle_days.map(|days| Imported::IdleTimeUs(days * 86_400_000_000));
        scenario.client.commit(commit).await.with_context(|| format!("{prefix}-{index}"))?;
        sleep(pause).await;
    }
    Ok(())
}

/// Counts the files of [`write_files`] that have no local copy.
async fn count_cold_files(
    scenario: &Scenario,
    prefix: &str,
    indexes: Range<usize>,
) -> Result<usize> {
    let mut cold_count = 0;
    for index in indexes {
        let request =
            api::StatRequest { namespace: format!("{prefix}-{index}"), group: "files".into() };
        let mut stats = Vec::new();
        for machine in 0..scenario.cluster.options.node_count {
            stats.extend(scenario.get_service(machine)?.stat(DEFAULT_TENANT, &request).await);
        }
        cold_count += usize::from(stats.first().context("no leader answered")?.cold_bytes > 0);
    }
    Ok(cold_count)
}

fn count_migrated_bytes(scenario: &Scenario, source: Tier, target: Tier) -> usize {
    let statuses = scenario.cluster.collect_statuses().into_iter();
    let flows = statuses.flat_map(|status| status.migrations.unwrap_or_default().flows);
    let flows = flows.filter(|flow| (flow.source(), flow.target()) == (source, target));
    flows.map(|flow| flow.bytes as usize).sum()
}

/// The turns write 1% of the tier each second, as 700 turns/s do on five nodes of 1 GiB. All groups
/// stay active, and one copy of their blobs outgrows the tier.
#[test]
fn growing_active_groups_get_no_refusal() -> Result<()> {
    const AGENT_COUNT: usize = 24;
    const STATE_BYTES: usize = 48 << 10;
    const BLOB_BYTES: usize = 64 << 10;
    const TURN_COUNT: usize = TIER_BYTES * 5 / 4 / BLOB_BYTES;
    run_with_shards(2, async |scenario| {
        let format_namespace = |turn_index| format!("agent-{}", turn_index % AGENT_COUNT);
        for turn_index in 0..TURN_COUNT {
            let mut commit =
                build_blob_commit(format_namespace(turn_index), turn_index, BLOB_BYTES);
            let data = generate_data(turn_index, STATE_BYTES);
            commit.puts.push(api::Put { name: "state".into(), data, ..Default::default() });
            let start_time = Instant::now();
            scenario.client.commit(commit).await.with_context(|| format!("turn {turn_index}"))?;
            let latency = start_time.elapsed();
            ensure!(latency < Duration::from_millis(500), "turn {turn_index} waited {latency:?}");
            sleep(Duration::from_millis(300)).await;
        }
        let compacted_bytes = count_migrated_bytes(scenario, Tier::Nvme, Tier::Nvme);
        let committed_bytes = 3 * TURN_COUNT * (STATE_BYTES + BLOB_BYTES);
        println!("compacted_bytes={compacted_bytes}, committed_bytes={committed_bytes}");
        ensure!(compacted_bytes < committed_bytes / 2, "compacted_bytes={compacted_bytes}");
        for turn_index in (0..TURN_COUNT).step_by(25) {
            read_blob(scenario, format_namespace(turn_index), turn_index, BLOB_BYTES).await?;
        }
        Ok(())
    })
}

#[test]
fn burst_of_commits_waits_for_the_space_that_is_being_freed() -> Result<()> {
    run_with_shards(1, async |scenario| {
        write_files(scenario, "burst", 0..TIER_FILE_COUNT * 3 / 2, None, Duration::ZERO).await
    })
}

#[test]
fn commit_is_refused_without_a_wait_while_the_archive_is_full() -> Result<()> {
    run_with_shards(1, async |scenario| {
        let faults = ArchiveFaults { is_full: true, ..ArchiveFaults::default() };
        scenario.cluster.archive.set_faults(faults);
        let pause = Duration::from_secs(1);
        let result = write_files(scenario, "fresh", 0..TIER_FILE_COUNT, None, pause).await;
        // The client would report an unknown outcome if one of its attempts had timed out.
        let error = result.err().context("the tier has accepted three times its capacity")?;
        let kind = error.downcast_ref().map(tiermem_proto::Error::kind);
        ensure!(kind == Some(ErrorKind::TierFull), "error: {error:#}");
        scenario.cluster.archive.set_faults(ArchiveFaults::default());
        sleep_seconds(30).await;
        Ok(())
    })
}

/// The scan fills the tier as far as promotions may. The growth that follows fits beside the
/// month-old files, but not beside the scanned ones too.
#[test]
fn scan_of_cold_history_refuses_no_commit_and_evicts_only_itself() -> Result<()> {
    let [history, month_old, new] = [80, 45, 20].map(|percent| 0..TIER_FILE_COUNT * percent / 100);
    run_with_shards(5, async |scenario| {
        let pause = Duration::from_secs(1);
        write_files(scenario, "history", history.clone(), Some(365), pause).await?;
        write_files(scenario, "month-old", month_old.clone(), Some(30), pause).await?;
        sleep_seconds(20).await;
        let read_file = |index| read_blob(scenario, format!("history-{index}"), index, FILE_BYTES);
        let scan = try_join_all(history.clone().map(read_file));
        tokio::try_join!(scan, write_files(scenario, "new", new, None, pause))?;
        sleep_seconds(30).await;
        let evicted_count = count_cold_files(scenario, "month-old", month_old).await?;
        ensure!(evicted_count == 0, "{evicted_count} month-old files have been evicted");
        let promoted_count = count_migrated_bytes(scenario, Tier::Archive, Tier::Nvme) / FILE_BYTES;
        let warm_count = history.len() - count_cold_files(scenario, "history", history).await?;
        ensure!(warm_count < promoted_count, "all {promoted_count} promoted files are still warm");
        Ok(())
    })
}
