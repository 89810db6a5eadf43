//! Read errors of the segment disks that end, as after the outage of a volume service.

use std::sync::Arc;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::time::{Instant, sleep};

use super::{Cluster, CoveragePoint};

/// A boot takes longer errors for a bad sector, which counts as a lost disk.
const MAX_ERROR_DURATION: Duration = Duration::from_millis(1400);

impl Cluster {
    /// Makes all reads of segments fail for `duration`, also on the machines that start meanwhile.
    pub fn fail_segment_reads(&self, duration: Duration) {
        tracing::info!(?duration, "failing the reads of segments");
        let end_time = Instant::now() + duration;
        *self.read_error_end.lock() = Some(end_time);
        self.list_machines().iter().for_each(|m| m.get_storage().disk.fail_reads_until(end_time));
    }
}

/// Starts read errors on all machines just before faults of the nemesis.
pub(super) async fn run_read_errors(cluster: Arc<Cluster>) {
    let mut random = SmallRng::seed_from_u64(cluster.options.seed ^ 0xE10);
    loop {
        cluster.fault_signal.notified().await;
        let duration = random.random_range(Duration::ZERO..=MAX_ERROR_DURATION);
        cluster.fail_segment_reads(duration);
        cluster.record_coverage(CoveragePoint::ReadErrors);
        sleep(duration + MAX_ERROR_DURATION).await;
    }
}
