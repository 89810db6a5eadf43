//! Counts the archive requests of one shard at its share of the target load, and projects them to 300
//! nodes with 2,000 shards and 3 billion objects. `--nocapture` prints the table of
//! `docs/reference/scaling.md`.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tiermem_config::Config;
use tiermem_proto::api::{self, ArchiveTraffic};
use tiermem_verify::simulation::ClusterOptions;
use tiermem_verify::workload::Store;
use tokio::time::{Instant, sleep, sleep_until};

use crate::fixture::{Scenario, run_script_with_options};

const NODE_COUNT: f64 = 300.0;
const SHARD_COUNT: f64 = 2000.0;
const STORED_BYTES: f64 = 500e12;
/// As measured in the `wave` benchmark.
const MEAN_PACK_BYTES: f64 = 13.7e6;
const STORAGE_BILL: f64 = 19_000.0;
const MONTH_SECONDS: f64 = 30.0 * 86_400.0;
const HOUR: Duration = Duration::from_secs(3600);
const BUSY_DURATION: Duration = Duration::from_secs(4 * 3600);
/// Converts a count of one shard in `BUSY_DURATION` to that of all shards in a month.
const BUSY_FACTOR: f64 = SHARD_COUNT * MONTH_SECONDS / BUSY_DURATION.as_secs_f64();
const IDLE_DURATION: Duration = Duration::from_secs(180);
const TIME_SCALE: u32 = 240;
/// A shard gets 125,000 objects a month. Each conversation has 12 of them.
const CONVERSATION_INTERVAL: Duration = Duration::from_secs(250);
const TURN_COUNT: u32 = 6;
/// A removed pack is checked at 12 ages, and in each of the three erasure passes within that time.
const REMOVAL_CHECK_COUNT: f64 = 15.0;

fn list_traffic(scenario: &Scenario) -> Vec<ArchiveTraffic> {
    scenario
        .cluster
        .collect_statuses()
        .into_iter()
        .filter_map(|node| node.archive_traffic)
        .collect()
}

/// The traffic of each node at the start and at the end of a period.
struct Period([Vec<ArchiveTraffic>; 2]);

impl Period {
    fn list_counts(&self, select: fn(&ArchiveTraffic) -> u64) -> impl Iterator<Item = f64> {
        let [start, end] = &self.0;
        start.iter().zip(end).map(move |(start, end)| (select(end) - select(start)) as f64)
    }

    fn sum_counts(&self, select: fn(&ArchiveTraffic) -> u64) -> f64 {
        self.list_counts(select).sum()
    }
}

/// Starts a conversation in each interval, and adds a turn of two objects to each of the latest.
async fn write_conversations(scenario: &Scenario, aging_duration: Duration) -> Result<()> {
    let start_time = Instant::now();
    for step in 0..aging_duration.div_duration_f64(CONVERSATION_INTERVAL) as u32 {
        sleep_until(start_time + CONVERSATION_INTERVAL * step / TIME_SCALE).await;
        for conversation in (step + 1).saturating_sub(TURN_COUNT)..=step {
            let create_put = |index| {
                let (name, data) = (format!("file-{step}-{index}"), vec![7; 500].into());
                api::Put { name, data, kind: api::Kind::Blob.into(), ..Default::default() }
            };
            let (namespace, group) = (format!("user-{conversation}"), "chat".into());
            let puts = (0..2).map(create_put).collect();
            scenario
                .client
                .commit(api::CommitRequest { namespace, group, puts, ..Default::default() })
                .await?;
        }
    }
    Ok(())
}

/// Returns the traffic of `BUSY_DURATION` of aging time in the steady state, and that of
/// `idle_duration` after the latency of the archive is known.
fn measure_traffic(has_backups: bool, idle_duration: Duration) -> Result<[Period; 2]> {
    let mut options = ClusterOptions::new(0);
    let config = &mut options.config;
    config.policy.time_scale = TIME_SCALE.into();
    // Every object is still uploaded once and demoted once.
    config.policy.recall_window = 8 * HOUR;
    config.nvme.capacity = bytesize::ByteSize::mib(256);
    config.backup = Config::default().backup;
    config.backup.enabled = has_backups;
    config.backup.max_age /= TIME_SCALE;
    config.backup.retention /= TIME_SCALE;
    let mut periods = None;
    run_script_with_options(options, async |scenario| {
        scenario.cluster.skip_deletion_audits();
        let measure_period = async |delay, duration| {
            sleep(delay).await;
            let start = list_traffic(scenario);
            sleep(duration).await;
            Period([start, list_traffic(scenario)])
        };
        let (result, busy) = tokio::join!(
            write_conversations(scenario, 10 * HOUR + BUSY_DURATION),
            measure_period(10 * HOUR / TIME_SCALE, BUSY_DURATION / TIME_SCALE)
        );
        periods = Some([busy, measure_period(idle_duration, idle_duration).await]);
        result
    })?;
    periods.context("the script has not run")
}

#[test]
fn requests_without_backups_cost_at_most_one_percent_of_the_storage() -> Result<()> {
    let ([busy, idle], config) = (measure_traffic(false, IDLE_DURATION)?, Config::default());
    let idle_factor = MONTH_SECONDS / IDLE_DURATION.as_secs_f64();
    let project_count = |select| BUSY_FACTOR * busy.sum_counts(select);
    let trickle_count = project_count(|t| t.put_requests);
    ensure!(trickle_count > 0.0, "nothing was uploaded");
    // The payloads here are too small to fill packs, or to make a compaction pay. Real ones are taken to
    // be uploaded twice, and their first packs to be deleted.
    let put_count = trickle_count.max(2.0 * STORED_BYTES / MEAN_PACK_BYTES / 12.0);
    let (delete_count, pack_count) = (put_count / 2.0, 12.0 * put_count / 2.0);
    let head_count = delete_count * REMOVAL_CHECK_COUNT + project_count(|t| t.head_requests);
    let max_probe_count = idle.list_counts(|t| t.probe_requests).fold(0.0, f64::max);
    let claim_get_count = idle.sum_counts(|t| t.claim_requests - t.claim_write_requests);
    // Deletions make the control leader list the claims, at most once a second.
    let claim_write_count =
        idle_factor * idle.sum_counts(|t| t.claim_write_requests) + MONTH_SECONDS;
    // The scrub reads the packs of a year once a month, and lists them each day, 1,000 in a request.
    let list_count =
        30.0 * (SHARD_COUNT + pack_count / 1000.0) + project_count(|t| t.list_requests);
    // A marker follows each repack, and the other changes every 5 s. Each check of
    // the archive reads one, and 16 share the listing for their deletion.
    let advance_count = MONTH_SECONDS / 5.0 + put_count / 2.0;
    let (get_price, put_price) = (config.prices.archive_get, config.prices.archive_put);
    let rows = [
        ("PUT of uploads and repacks", put_count, put_price),
        (
            "GET of demotions and compaction",
            project_count(|t| t.get_requests - t.head_requests),
            get_price,
        ),
        ("DELETE", delete_count, 0.0),
        ("HEAD of removed packs", head_count, get_price),
        ("probes", NODE_COUNT * idle_factor * max_probe_count, get_price),
        ("GET of claims", idle_factor * claim_get_count, get_price),
        ("LIST and PUT of claims", claim_write_count, put_price),
        ("LIST and PUT of markers", advance_count + advance_count / 16.0, put_price),
        (
            "GET of markers",
            advance_count + 2.0 * (put_count + delete_count) + head_count,
            get_price,
        ),
        ("GET of the scrub", pack_count, get_price),
        ("LIST", list_count, put_price),
    ];
    let mut total_cost = 0.0;
    for (name, count, price) in rows {
        println!("{name}: {:.1} million, ${:.0}", count / 1e6, count / 1e6 * price);
        total_cost += count / 1e6 * price;
    }
    let percent = 100.0 * total_cost / STORAGE_BILL;
    println!("total: ${total_cost:.0}, {percent:.2}% of the storage bill");
    ensure!(percent <= 1.0, "the requests cost {percent:.2}% of the storage bill");
    Ok(())
}

#[test]
#[ignore = "prints the row for backups in docs/reference/scaling.md, and takes minutes"]
fn measure_requests_of_backups() -> Result<()> {
    let count_writes = |has_backups| {
        let [busy, _] = measure_traffic(has_backups, Duration::ZERO)?;
        anyhow::Ok(BUSY_FACTOR * busy.sum_counts(|t| t.put_requests + t.list_requests))
    };
    println!("PUT and LIST: {:.1} million", (count_writes(true)? - count_writes(false)?) / 1e6);
    Ok(())
}
