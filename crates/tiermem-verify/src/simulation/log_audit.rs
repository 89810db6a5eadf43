//! Few power losses of the nemesis hit a log write, so this audit recovers copies of logs that are in one.

use std::sync::Arc;
use std::time::Duration;

use rand::seq::IteratorRandom;
use tokio::time::sleep;

use super::{Cluster, CoveragePoint};
use crate::workload::Workload;

const POLL_INTERVAL: Duration = Duration::from_millis(3);
const SAMPLE_INTERVAL: Duration = Duration::from_millis(300);

/// Runs until [`Workload::stop`]. The log itself checks each recovery.
pub(super) async fn run_log_audit(cluster: Arc<Cluster>, workload: Arc<Workload>) {
    while !workload.is_stopped() {
        sleep(POLL_INTERVAL).await;
        let logs = cluster.list_machines().into_iter().map(|machine| machine.get_storage().log);
        let writing_logs = logs.filter(|log| log.has_unsynced_batches());
        let Some(log) = writing_logs.choose(&mut *cluster.random.lock()) else { continue };
        drop(log.copy_durable_state(cluster.draw_seed()));
        cluster.record_coverage(CoveragePoint::InterruptedLogWrite);
        sleep(SAMPLE_INTERVAL).await;
    }
}
