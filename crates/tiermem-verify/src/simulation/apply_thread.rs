//! Delays the jobs that event loops offload, so that ticks, elections, splits and snapshots overtake them.

use std::sync::Arc;
use std::time::Duration;

use rand::seq::IndexedRandom;
use tiermem_proto::fault;

use super::{Cluster, CoveragePoint};

/// The last two exceed the tick for which a follower waits for its batch.
const DELAYS_MS: [u64; 6] = [1, 5, 20, 45, 60, 400];

/// Becomes the failpoint handler of this thread until the end of the run.
pub(super) fn delay_offloaded_jobs(cluster: Arc<Cluster>) {
    fault::set_failpoint_handler(Some(Box::new(move |_, name| {
        if name != "Offload.before_job" {
            return None;
        }
        cluster.record_coverage(CoveragePoint::DelayedOffloadedJob);
        let delay_ms = *DELAYS_MS.choose(&mut *cluster.random.lock())?;
        Some(Box::pin(tokio::time::sleep(Duration::from_millis(delay_ms))))
    })));
}
