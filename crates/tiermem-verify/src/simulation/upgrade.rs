//! An operator who finalizes an upgrade. All nodes run this build, as they do just before that step.

use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use tiermem_node::NodeService;
use tiermem_proto::codec::version::{ClusterVersion, get_supported_versions};
use tokio::time::{Instant, sleep, timeout};

use super::Cluster;

const CALL_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);

impl Cluster {
    /// From a random time within `max_delay`, repeats `tiermem upgrade finalize` on random machines until
    /// all nodes have applied the newest cluster version.
    pub(super) async fn run_upgrade(self: Arc<Self>, max_delay: Duration) {
        let version = get_supported_versions().max.0;
        let finalize = move |service: Arc<NodeService>| async move {
            if service.get_versions().await.ok()?.active_version < version {
                service.finalize_upgrade().await.ok()?;
            }
            let nodes = service.get_versions().await.ok()?.nodes;
            nodes.iter().all(|node| node.applied_version == version).then_some(())
        };
        let delay = self.random.lock().random_range(Duration::ZERO..max_delay);
        sleep(delay).await;
        while self.upgrade_time.get().is_none() {
            sleep(RETRY_INTERVAL).await;
            let index = self.draw_seed() as usize % self.list_machines().len();
            if timeout(CALL_TIMEOUT, self.call_node(None, index, finalize)).await
                == Ok(Some(Some(())))
            {
                tracing::info!(version, "the upgrade is complete");
                self.upgrade_time.get_or_init(Instant::now);
            }
        }
    }

    /// The highest cluster version in the map of a running node.
    pub(super) fn get_active_version(&self) -> Option<ClusterVersion> {
        let machines = self.list_machines();
        let maps = machines.iter().filter_map(|machine| machine.get_service()?.get_map().ok());
        maps.map(|map| map.extension.cluster_version).max()
    }
}
