//! Prepares a planned stop, so that no shard has to wait for an election timeout.

use std::sync::atomic::Ordering;
use std::time::Duration;

use tiermem_consensus::TICK_INTERVAL;
use tokio::time::{sleep, timeout};

use crate::service::NodeService;

/// Shorter than the time for which a new leader keeps its role, so no shard returns in between.
const TRANSFER_TIMEOUT: Duration = Duration::from_millis(1200);
/// Lets running calls end, and clients learn of the new leaders from this node.
const REDIRECT_PERIOD: Duration = Duration::from_millis(100);

impl NodeService {
    /// Passes each led shard to another voter. It returns after `TRANSFER_TIMEOUT` at the latest.
    pub async fn transfer_leaderships(&self) {
        let Some(node) = self.node.get() else { return };
        node.member.is_stopping.store(true, Ordering::Relaxed);
        node.member.activity.record_demand();
        let count_led_shards = || {
            node.replicas
                .list_shards()
                .iter()
                .filter(|s| s.get_leader() == Some(node.member.id))
                .count()
        };
        if count_led_shards() == 0 {
            return;
        }
        let wait_for_transfers = async {
            while count_led_shards() > 0 {
                sleep(TICK_INTERVAL / 5).await;
            }
            sleep(REDIRECT_PERIOD).await;
        };
        if timeout(TRANSFER_TIMEOUT, wait_for_transfers).await.is_err() {
            tracing::info!(shard_count = count_led_shards(), "stopping as a leader");
        }
    }
}
