//! Prometheus metrics, health checks and the dashboard, on the HTTP port of a node. Invariants:
//! - No request changes the cluster, touches a group or wakes an idle replica.
//! - No metric has a label whose values depend on shards, nodes or the names of users. Only a fixed
//!   number of tenants have series.
//! - A node samples only itself. Nodes exchange samples only while a dashboard is open, and the
//!   size of an exchange depends only on the replicas of one node.

mod counters;
mod explain;
mod exposition;
mod history;
mod machine;
mod overview;
mod read_paths;
mod readiness;
mod requests;
mod routes;
mod sample;
mod slow_requests;
mod stage_totals;
mod usage;

use std::sync::{Arc, Weak};
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use tiermem_control::NodeState;
use tiermem_proto::{Error, Result};

use self::history::{History, SAMPLE_INTERVAL_SECONDS};
use self::overview::Collector;
use self::readiness::Readiness;
use self::sample::Sample;
use super::directory::DataDirectory;
use super::gateway::Gateway;
use super::security::Security;

pub(super) use self::counters::add_counters;
pub(super) use self::read_paths::ReadPathMetrics;
pub(super) use self::requests::{Measured, Operation, RequestMetrics};
pub(super) use self::routes::handle_request;
pub(super) use self::slow_requests::RequestTrace;
pub(super) use self::usage::RequestTarget;

/// A restart loses at most this much history.
const HISTORY_WRITE_INTERVAL: Duration = Duration::from_secs(60);

/// The monitoring state of a process. It outlives the boots of the node.
pub(super) struct Monitor {
    gateway: Arc<Gateway>,
    has_credentials: bool,
    identity: Option<tiermem_security::Identity>,
    readiness: Readiness,
    history: Mutex<History>,
    /// An HTTP connection that outlives the server must not keep the directory locked.
    directory: Weak<DataDirectory>,
    /// Locked for a whole collection, so that concurrent viewers share its result.
    collector: tokio::sync::Mutex<Collector>,
}

fn get_unix_time() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

impl Monitor {
    pub fn new(
        gateway: Arc<Gateway>,
        security: &Security,
        directory: Arc<DataDirectory>,
    ) -> Arc<Self> {
        Arc::new(Self {
            gateway,
            has_credentials: security.credentials.is_some(),
            identity: security.identity.clone(),
            readiness: Readiness::default(),
            history: Mutex::new(History::decode(&directory.read_history())),
            directory: Arc::downgrade(&directory),
            collector: Collector::new(security).into(),
        })
    }

    /// Samples the node until the future is dropped.
    pub async fn run(self: Arc<Self>) {
        tokio::join!(self.record_history(), self.store_history());
    }

    /// Samples at multiples of the interval in Unix time, so that the samples of all nodes align.
    async fn record_history(self: &Arc<Self>) {
        loop {
            let now = get_unix_time();
            let time = (now.as_secs() / SAMPLE_INTERVAL_SECONDS + 1) * SAMPLE_INTERVAL_SECONDS;
            tokio::time::sleep(Duration::from_secs(time) - now).await;
            self.gateway.request_metrics.usage.record_sample();
            self.gateway.request_metrics.slow_requests.expire_requests(time);
            if let Ok(sample) = self.take_sample().await {
                self.history.lock().record(time, &sample, self.count_members());
            }
        }
    }

    /// The nodes that have a share in the totals of the cluster.
    fn count_members(&self) -> Option<u64> {
        let map = self.gateway.get_service().ok()?.get_map().ok()?;
        let states = map.nodes.values().map(|node| node.state);
        let members = states.filter(|state| matches!(state, NodeState::Up | NodeState::Down));
        Some(members.count() as u64)
    }

    /// Without the stored history, a restart would remove this node's share from past points.
    async fn store_history(&self) {
        loop {
            tokio::time::sleep(HISTORY_WRITE_INTERVAL).await;
            let Some(directory) = self.directory.upgrade() else { return };
            let content = self.history.lock().encode();
            let write = tokio::task::spawn_blocking(move || directory.write_history(&content));
            if let Ok(Err(error)) = write.await {
                tracing::warn!(%error, "cannot store the history of the dashboard");
            }
        }
    }

    /// Counting the migration backlog reads the index, so it stays off the threads of requests.
    async fn take_sample(self: &Arc<Self>) -> Result<Sample> {
        let (monitor, service) = (self.clone(), self.gateway.get_service()?);
        let sample = tokio::task::spawn_blocking(move || {
            let is_ready = monitor.readiness.check(&service).is_ok();
            Sample::take(&service, &monitor.gateway.request_metrics, is_ready)
        });
        sample.await.map_err(|error| Error::unavailable(format!("cannot sample the node: {error}")))
    }
}
