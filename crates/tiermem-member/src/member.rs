//! The state that all subsystems of a cluster member share.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tiermem_config::Config;
use tiermem_control::{ArchiveOwnership, ClusterMap, NodeInfo};
use tiermem_proto::{AgingTime, BootId, Error, NodeId, Result, TtlTime, fault};
use tiermem_storage::segment::SegmentStore;
use tiermem_storage::{StorageError, Tasks};
use tiermem_transport::{CallRouter, PeerLatencies, PeerState};
use tokio::time::Instant;

use crate::activity::Activity;
use crate::client_port::ClientPortMonitor;
use crate::cluster_time::ClusterClock;
use crate::environment::{Environment, NodeOptions};
use crate::history::DirectoryHistory;
use crate::policy::PolicyState;
use crate::slowness::SlownessMonitor;
use crate::view::{ClusterRecord, ClusterView};
use crate::warnings::{Warning, Warnings};

/// What an operator does about a violated invariant.
pub const VIOLATION_REMEDY: &str = "no file was discarded; report this error, and see \"Violated \
    invariants\" in docs/operations/runbooks.md for a fixed build, `tiermem shard repair` \
    or the rebuild of one node";

/// One boot of a node that belongs to a cluster.
pub struct Member {
    /// The ID of the node in the cluster map.
    pub id: NodeId,
    /// Random, and never used for a second start.
    pub boot: BootId,
    /// The name and the advertised addresses.
    pub info: NodeInfo,
    /// The file of this node. Read the keys of the cluster policy from `policy` instead.
    pub config: Config,
    /// The configuration that is in force.
    pub policy: PolicyState,
    /// The devices.
    pub environment: Environment,
    /// Runs all tasks of this boot.
    pub tasks: Tasks,
    /// This node's copy of the cluster map.
    pub cluster: ClusterView,
    /// The time according to a quorum.
    pub clock: ClusterClock,
    /// The handlers of the calls of other members.
    pub calls: CallRouter,
    /// The process is about to exit, so its replicas give up their leaderships.
    pub is_stopping: AtomicBool,
    /// Whether the node is idle.
    pub activity: Activity,
    /// The conditions that need an operator.
    pub warnings: Warnings,
    /// How quickly each peer acknowledges appends.
    pub peer_latencies: PeerLatencies,
    /// Whether this node is slow.
    pub slowness: SlownessMonitor,
    /// Whether other nodes reach the client port of this one.
    pub client_port: ClientPortMonitor,
    pub(crate) segments: Arc<SegmentStore>,
    pub(crate) peer_contacts: Mutex<BTreeMap<NodeId, (Instant, PeerState)>>,
    random: Mutex<StdRng>,
}

impl Member {
    /// Creates the member that `record` describes. It reports the free space of `segments`.
    pub fn new(
        options: NodeOptions,
        environment: Environment,
        record: ClusterRecord,
        segments: Arc<SegmentStore>,
    ) -> Result<Arc<Self>, StorageError> {
        let NodeOptions { info, boot, config, .. } = options;
        let seed = std::array::from_fn(|index| boot.0[index % boot.0.len()]);
        let history = DirectoryHistory::load(
            &*environment.index.snapshot(),
            &record,
            &environment.directory_identity,
            &info.peer_address,
        )?;
        Ok(Arc::new(Self {
            id: record.node_id,
            boot,
            info,
            policy: PolicyState::new(&config, &record.map.extension.policy),
            clock: ClusterClock::new(environment.clock.clone(), boot),
            cluster: ClusterView::new(record, history, environment.index.clone()),
            config,
            tasks: environment.tasks.clone(),
            environment,
            calls: CallRouter::default(),
            is_stopping: AtomicBool::new(false),
            activity: Activity::default(),
            warnings: Warnings::default(),
            peer_latencies: PeerLatencies::default(),
            slowness: SlownessMonitor::default(),
            client_port: ClientPortMonitor::default(),
            segments,
            peer_contacts: Mutex::default(),
            random: Mutex::new(StdRng::from_seed(seed)),
        }))
    }

    /// The newest cluster map that this node has seen.
    pub fn get_map(&self) -> Arc<ClusterMap> {
        self.cluster.get_map()
    }

    /// The cluster time, for decisions that can be undone.
    pub fn get_unix_time_us(&self) -> u64 {
        self.clock.estimate_time_us()
    }

    /// As [`Self::get_unix_time_us`], once no wrong wall clock can affect that time.
    pub fn get_confirmed_time_us(&self) -> Option<u64> {
        self.clock.is_confirmed().then(|| self.get_unix_time_us())
    }

    /// As [`Self::get_confirmed_time_us`], if the clocks of a recent round still agree. Only such a time
    /// may be stored as the start of a deadline.
    pub async fn fetch_undisputed_time_us(&self) -> Option<u64> {
        self.get_confirmed_time_us()?;
        let bounds = self.clock.fetch_recent_bounds().await.ok()?;
        bounds.is_precise().then_some(bounds.earliest_us)
    }

    /// The time to store for an event, such as a backup, for which neither bound is safe. It is the median
    /// of a recent round. Without one it is the latest time, so that no retention ends early.
    pub async fn fetch_event_time_us(&self) -> u64 {
        match (self.clock.fetch_recent_bounds().await, self.clock.estimate_bounds()) {
            (Err(_), Ok(bounds)) => bounds.latest_us,
            _ => self.clock.get_median_time_us(),
        }
    }

    /// The issue time of a new request ID.
    pub fn get_request_time_us(&self) -> u64 {
        self.get_map().convert_to_request_time(self.get_unix_time_us())
    }

    /// The time from which the TTL of a new write counts. It is too early only if the machine has resumed
    /// since the latest messages of a quorum.
    pub async fn get_ttl_start_time(&self) -> Result<TtlTime> {
        let time_us = self.clock.fetch_recent_bounds().await?.latest_us;
        Ok(self.get_map().convert_to_ttl_time(time_us))
    }

    /// The time that a read records as its access. It is the upper bound of a provisional time, so
    /// that wrong clocks hide no access.
    pub fn get_access_time(&self) -> AgingTime {
        let time_us = (self.clock.estimate_bounds())
            .map_or_else(|_| self.get_unix_time_us(), |bounds| bounds.latest_us);
        self.get_map().clock.convert(time_us)
    }

    /// The time up to which groups count as idle. It is the lower bound of a provisional time, so
    /// that wrong clocks demote no group.
    pub fn get_aging_time(&self) -> AgingTime {
        let time_us = (self.clock.estimate_bounds())
            .map_or_else(|_| self.get_unix_time_us(), |bounds| bounds.earliest_us);
        self.get_map().clock.convert(time_us)
    }

    /// Draws from a generator that the boot ID has seeded.
    pub fn draw_random(&self) -> u64 {
        self.random.lock().random()
    }

    /// Whether the map forbids the deletion of packs, because a copy of the cluster or the backups that an
    /// accepted loss or a restore has dropped may need them.
    pub fn is_archive_shared(&self) -> bool {
        self.get_map().extension.ownership.as_deref().is_some_and(ArchiveOwnership::is_shared)
            || self.cluster.find_held_term_sum().is_some()
    }

    /// Passes on the result of an index read. `Invariant` fails only the caller. Any other error
    /// stops the node; after `Corrupt`, it discards its metadata and catches up from its peers.
    pub fn check_index<T>(&self, result: Result<T, StorageError>) -> Result<T> {
        result.map_err(|error| {
            if let StorageError::Invariant(violation) = &error {
                return report_failed_query(&self.warnings, violation);
            }
            self.tasks.fail(error.clone());
            Error::unavailable(format!("the index of node {:?} failed: {error}", self.info.name))
        })
    }
}

/// Reports a `violation` that a query has found, and returns the error for its caller. The replica
/// keeps running: a query changes nothing, and its retries would halt one leader after another.
fn report_failed_query(warnings: &Warnings, violation: &str) -> Error {
    let cause = format!("a query of the index has failed: {violation}");
    fault::record_violation(&cause);
    warnings.set(Warning::new("query_failed", &cause, VIOLATION_REMEDY));
    Error::internal(cause)
}
