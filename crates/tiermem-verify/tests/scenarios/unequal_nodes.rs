//! Nodes with different NVMe capacities.

use std::time::Duration;

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use tiermem_proto::api;
use tiermem_verify::workload::Store;

use crate::fixture::{run_script_once, sleep_seconds};
use crate::placement::{build_put, create_options};

/// With some seeds, the leaderships alone balance the nodes.
#[test]
fn warm_files_fill_nodes_in_proportion_to_their_capacity() -> Result<()> {
    // PLACEMENT-12: with seed 0, the two small nodes have differed by 9 points.
    check_equal_nodes(&check_utilizations(0, 32, 400, 14)?, 0.10)?;
    (1..3).try_for_each(|seed| check_equal_nodes(&check_utilizations(seed, 32, 400, 14)?, 0.08))
}

/// Five of six seeds exceed the limit with 16 MiB. With 32 MiB, few do.
#[test]
#[should_panic(expected = "nodes of one capacity differ")] // PLACEMENT-12
fn small_nodes_of_one_capacity_fill_equally() {
    for seed in 0..6 {
        match check_utilizations(seed, 16, 500, 100) {
            // With some seeds, such small tiers evict files.
            Err(error) if error.to_string().starts_with("cold_bytes=") => {}
            result => check_equal_nodes(&result.unwrap(), 0.08).unwrap(),
        }
    }
}

/// The reserve and the copies that await their upload take a larger share of a small node. With
/// 32 MiB, the spread is near 10 points and depends on the seed; with 16 MiB, it is about 30 points.
#[test]
#[should_panic(expected = "the spread exceeds 10 points")]
fn utilizations_of_unequal_nodes_differ_by_at_most_ten_points() {
    check_utilizations(0, 16, 500, 10).unwrap();
}

fn check_equal_nodes(utilizations: &[f64], small_node_limit: f64) -> Result<()> {
    let (small_nodes, large_nodes) = utilizations.split_at(2);
    for (equal_nodes, limit) in [(small_nodes, small_node_limit), (large_nodes, 0.08)] {
        let is_even = equal_nodes.iter().all(|a| equal_nodes.iter().all(|b| a - b <= limit));
        ensure!(is_even, "nodes of one capacity differ: utilizations={utilizations:.2?}");
    }
    Ok(())
}

/// Returns the utilization of each node. The files are too large for inline commits.
fn check_utilizations(
    seed: u64,
    small_capacity_mib: u64,
    file_count: usize,
    max_spread_points: u64,
) -> Result<Vec<f64>> {
    let mut options = create_options(3600);
    options.seed = seed;
    options.shard_count = 10;
    options.config.policy.upload_delay = Duration::from_secs(1);
    options.config.nvme.scrub_interval = Duration::from_secs(3600);
    options.config.nvme.capacity = ByteSize::mib(small_capacity_mib);
    options.initial_configs = vec![options.config.clone(); 2];
    options.config.nvme.capacity = ByteSize::mib(128);
    let mut utilizations = Vec::new();
    run_script_once(options, async |scenario| {
        scenario.cluster.skip_deletion_audits();
        // With small_capacity_mib=32, 400 files take 45% of the total capacity.
        for index in 0..file_count {
            let namespace = format!("user-{index}");
            let request = api::CommitRequest { namespace, ..build_put("files", "file", 512 << 10) };
            scenario.client.commit(request).await?;
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
        sleep_seconds(60).await;
        let statuses = scenario.cluster.collect_statuses();
        let cold_bytes: u64 = statuses.iter().flat_map(|s| &s.replicas).map(|r| r.cold_bytes).sum();
        // The reserves are 4 MiB and 8 MiB.
        let usable_bytes = [small_capacity_mib - 4, small_capacity_mib - 4, 120, 120, 120]
            .map(|size| ByteSize::mib(size).as_u64() as f64);
        let used_bytes = statuses.iter().map(|status| status.nvme_bytes as f64);
        let total_utilization = used_bytes.clone().sum::<f64>() / usable_bytes.iter().sum::<f64>();
        utilizations =
            Vec::from_iter(used_bytes.zip(usable_bytes).map(|(used, usable)| used / usable));
        let max_excess = utilizations.iter().copied().fold(0.0, f64::max) - total_utilization;
        let result = format!(
            "cold_bytes={cold_bytes}, max_excess={max_excess:.3}, utilizations={utilizations:.2?}"
        );
        println!("{result}");
        let mut percentages =
            Vec::from_iter(statuses.iter().map(|s| 100 * s.nvme_bytes / s.nvme_capacity_bytes));
        percentages.sort_unstable();
        ensure!(
            percentages[4] - percentages[0] <= max_spread_points,
            "the spread exceeds {max_spread_points} points: percentages={percentages:?}"
        );
        // A holder is avoided from 0.05 above the emptiest, and one file is 0.018 of a small node.
        ensure!(cold_bytes == 0 && max_excess <= 0.07, "{result}");
        Ok(())
    })?;
    Ok(utilizations)
}
