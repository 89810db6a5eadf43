//! The configuration that is in force on one node: its file, with the values of the cluster policy.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use tiermem_config::Config;
use tiermem_control::ClusterPolicy;

const DECISION_POLL_INTERVAL: Duration = Duration::from_millis(250);

/// The configuration that is in force on one node.
pub struct PolicyState {
    config: RwLock<Arc<Config>>,
    /// The policy in `config`. Until it is decided, `config` has the values of this node's file.
    adopted: Mutex<ClusterPolicy>,
}

impl PolicyState {
    pub(crate) fn new(file: &Config, policy: &ClusterPolicy) -> Self {
        let state = Self { config: RwLock::new(Arc::new(file.clone())), adopted: Mutex::default() };
        state.adopt_policy(file, policy);
        state
    }

    /// The file of this node, with the values of the cluster policy in place of its own.
    pub fn get_config(&self) -> Arc<Config> {
        self.config.read().clone()
    }

    /// Work that moves or discards data because of the policy waits for this first.
    pub async fn wait_until_decided(&self) {
        while !self.adopted.lock().is_decided() {
            tokio::time::sleep(DECISION_POLL_INTERVAL).await;
        }
    }

    /// Whether [`Self::get_config`] has the values of `policy`, which it lags by one interval.
    pub fn is_current(&self, policy: &ClusterPolicy) -> bool {
        policy.is_decided() && *self.adopted.lock() == *policy
    }

    /// Combines the `file` of this node with `policy`.
    pub fn adopt_policy(&self, file: &Config, policy: &ClusterPolicy) {
        match file.apply_policy(&policy.compute_effective_values()) {
            Ok(config) => {
                *self.config.write() = Arc::new(config);
                *self.adopted.lock() = policy.clone();
            }
            // Each value was validated by the node that proposed it, so that node has another build.
            Err(error) => tracing::error!(%error, "this build rejects the cluster policy"),
        }
    }
}
