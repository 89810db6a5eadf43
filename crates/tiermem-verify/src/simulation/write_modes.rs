//! Periods in which leaders write all payloads first, as they do above 1,600 commits/s.
//!
//! That rate also needs an active thread pool, which the simulation lacks. So these periods exhaust the
//! limit on proposed bytes, for which `reserve_attachment` returns the same result.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::time::sleep;

use super::{Cluster, CoveragePoint};
use crate::workload::Workload;

/// Exceeds the limit on the proposed bytes of a shard.
const BLOCKING_BYTES: u64 = 1 << 40;
const MAX_PERIOD: Duration = Duration::from_secs(2);

impl Cluster {
    /// Makes the open replicas attach no payload for `duration`. The future must run to completion.
    pub async fn suspend_attachments(&self, duration: Duration) {
        tracing::info!(?duration, "suspending attachments");
        let mut shards = Vec::new();
        for service in self.list_machines().iter().filter_map(|machine| machine.get_service()) {
            shards.extend(service.get_node().iter().flat_map(|node| node.replicas.list_shards()));
        }
        for shard in &shards {
            shard.attachments.proposed_bytes.fetch_add(BLOCKING_BYTES, Ordering::Relaxed);
        }
        // A strong reference would keep the replicas of a stopped node alive.
        let shards = Vec::from_iter(shards.into_iter().map(|shard| Arc::downgrade(&shard)));
        sleep(duration).await;
        for shard in shards.iter().filter_map(|shard| shard.upgrade()) {
            shard.attachments.proposed_bytes.fetch_sub(BLOCKING_BYTES, Ordering::Relaxed);
        }
    }
}

/// Alternates between the two write modes until the workload stops.
pub(super) async fn run_write_mode_changes(cluster: Arc<Cluster>, workload: Arc<Workload>) {
    let mut random = SmallRng::seed_from_u64(cluster.options.seed ^ 0x1600);
    let can_attach = cluster.options.config.nvme.max_inline_commit_size.as_u64() > 0;
    let count_commits = || workload.counts.commits.load(Ordering::Relaxed);
    while can_attach && !workload.is_stopped() {
        sleep(random.random_range(Duration::ZERO..=MAX_PERIOD)).await;
        let commit_count = count_commits();
        cluster.suspend_attachments(random.random_range(Duration::ZERO..=MAX_PERIOD)).await;
        if count_commits() > commit_count {
            cluster.record_coverage(CoveragePoint::WriteModeChange);
        }
    }
}
