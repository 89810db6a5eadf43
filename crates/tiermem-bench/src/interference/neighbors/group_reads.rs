//! Reads of whole groups: of cold ones, and of ones with very many objects.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::Result;
use tonic::async_trait;

use super::context::{COLD_IDLE_TIME, count_seconds, run_clients, run_closed_loop};
use super::{NeighborContext, NeighborLoad, Schedule};
use crate::interference::import::import_aged_groups;
use crate::interference::report::Metric;
use crate::interference::report::Target::{AtLeast, AtMost};
use crate::wave::dataset::FileGroup;

const COLD_FILE_SIZES: [usize; 15] = [256 << 10; 15];
const COLD_GROUP_BYTES: usize = COLD_FILE_SIZES.len() * COLD_FILE_SIZES[0];
const PAGE_OBJECT_COUNT: usize = 10_000;
const PAGE_OBJECT_BYTES: usize = 100;
const READERS_PER_PAGE: usize = 8;
/// A pack adds a header to each payload, which a download includes.
const MAX_FETCH_RATIO: f64 = 1.01;

/// Each client reads its own cold group, and retries at once until it has the answer.
pub struct ColdReaders {
    context: Arc<NeighborContext>,
    groups: Vec<Arc<FileGroup>>,
    read_count: AtomicUsize,
    error_count: AtomicUsize,
}

impl ColdReaders {
    pub async fn prepare(context: Arc<NeighborContext>) -> Result<Self> {
        let groups = context.create_groups(context.client_count, &COLD_FILE_SIZES, COLD_IDLE_TIME);
        import_aged_groups(&context.admin_client, &groups, |status| status.cold_bytes).await?;
        Ok(Self { context, groups, read_count: 0.into(), error_count: 0.into() })
    }

    async fn read_group(self: Arc<Self>, client_index: usize) {
        let (group, client) = (&self.groups[client_index], self.context.get_client(client_index));
        while group.read_files_through(client, &self.context.wrong_answers).await.is_err() {
            self.error_count.fetch_add(1, Relaxed);
            tokio::task::yield_now().await;
        }
        self.read_count.fetch_add(1, Relaxed);
    }

    async fn count_fetched_bytes(&self) -> Result<f64> {
        let status = self.context.admin_client.get_status().await?;
        Ok(status.archive_traffic.unwrap_or_default().downloaded_bytes as f64)
    }
}

#[async_trait]
impl NeighborLoad for ColdReaders {
    async fn generate_load(self: Arc<Self>, schedule: Schedule) -> Result<(Instant, Vec<Metric>)> {
        let initial_bytes = self.count_fetched_bytes().await?;
        let readers = (0..self.groups.len()).map(|index| self.clone().read_group(index)).collect();
        let end_time = run_clients(readers, schedule.window.clone()).await;
        let read_count = self.read_count.load(Relaxed) as f64;
        let fetched_bytes = self.count_fetched_bytes().await? - initial_bytes;
        let duration_s = count_seconds(&(schedule.window.start..end_time));
        let read_bytes = read_count * COLD_GROUP_BYTES as f64;
        let available_bytes = self.context.archive_bytes_per_second as f64 * duration_s;
        let metrics = vec![
            Metric::new("neighbor_errors", self.error_count.load(Relaxed) as f64, None),
            Metric::new("neighbor_reads_per_second", read_count / duration_s, None),
            Metric::new("archive_bandwidth_share", read_bytes / available_bytes, AtLeast(0.9)),
            Metric::new("fetched_bytes_ratio", fetched_bytes / read_bytes, AtMost(MAX_FETCH_RATIO)),
        ];
        Ok((end_time, metrics))
    }
}

/// The clients read the groups in order, and start again after the last one.
pub struct Scan {
    context: Arc<NeighborContext>,
    groups: Vec<Arc<FileGroup>>,
    next_index: AtomicUsize,
}

impl Scan {
    /// Stores cold groups that are together as large as the NVMe tier.
    pub async fn prepare_history(context: Arc<NeighborContext>) -> Result<Self> {
        let nodes = context.admin_client.get_status().await?.nodes;
        let tier_bytes: u64 = nodes.iter().map(|node| node.nvme_capacity_bytes).sum();
        let group_count = (tier_bytes as usize).div_ceil(COLD_GROUP_BYTES);
        let groups = context.create_groups(group_count, &COLD_FILE_SIZES, COLD_IDLE_TIME);
        import_aged_groups(&context.admin_client, &groups, |status| status.cold_bytes).await?;
        Ok(Self { context, groups, next_index: 0.into() })
    }

    /// Stores groups whose objects fill the largest page of a range read.
    pub async fn prepare_large_pages(context: Arc<NeighborContext>) -> Result<Self> {
        let group_count = context.client_count.div_ceil(READERS_PER_PAGE);
        let sizes = vec![PAGE_OBJECT_BYTES; PAGE_OBJECT_COUNT];
        let groups = context.create_groups(group_count, &sizes, Duration::ZERO);
        for group in &groups {
            group.clone().import_files().await?;
        }
        Ok(Self { context, groups, next_index: 0.into() })
    }

    async fn read_next_group(self: Arc<Self>, client_index: usize) -> Result<()> {
        let group = &self.groups[self.next_index.fetch_add(1, Relaxed) % self.groups.len()];
        let client = self.context.get_client(client_index);
        group.read_files_through(client, &self.context.wrong_answers).await
    }
}

#[async_trait]
impl NeighborLoad for Scan {
    async fn generate_load(self: Arc<Self>, schedule: Schedule) -> Result<(Instant, Vec<Metric>)> {
        let (client_count, window) = (self.context.client_count, schedule.window);
        let call = move |client_index| self.clone().read_next_group(client_index);
        let (read_count, error_count) = run_closed_loop(client_count, window.clone(), call).await;
        let metrics = vec![
            Metric::new("neighbor_errors", error_count, None),
            Metric::new("neighbor_reads_per_second", read_count / count_seconds(&window), None),
        ];
        Ok((window.end, metrics))
    }
}
