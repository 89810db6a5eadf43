//! Drives the [`BootIdentity`] of a node: it loads, writes and flushes the rows of that state machine.

use std::sync::{LazyLock, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::RwLock;
use tiermem_control::{ArchiveOwnership, ClusterMap};
use tiermem_identity::{
    BootIdentity, DirectoryIdentity, Registration, SenderVerdict, StoredIdentity,
};
use tiermem_proto::{NodeId, ShardId};
use tiermem_storage::Result;
use tiermem_storage::index::{Index, IndexRead};
use tiermem_transport::{RaftBatch, Sender};
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::node_rows::{
    FINGERPRINT_KEY, GENESIS_KEY, PEER_STARTS_KEY, SERVED_GENERATIONS_KEY, encode_row, load_row,
};
use crate::view::{ClusterRecord, ClusterView};
use crate::warnings::{Warning, Warnings};

/// The code of the problem that a node reports while its shards wait for a confirmed start.
pub const START_HOLD_CODE: &str = "start_unconfirmed";
/// Exceeds the duration of the start hold if all control replicas run.
const HOLD_REPORT_DELAY: Duration = Duration::from_secs(3);
/// After this long, the start hold waits for a node or an operator, so frequent polls gain nothing.
const FAST_POLL_PERIOD: Duration = Duration::from_secs(10);
const FAST_POLL_DIVISOR: u32 = 5;

/// The ownership state of `map`, or the default if it has none yet.
pub fn get_ownership(map: &ClusterMap) -> &ArchiveOwnership {
    static DEFAULT: LazyLock<ArchiveOwnership> = LazyLock::new(ArchiveOwnership::default);
    map.extension.ownership.as_deref().unwrap_or(&DEFAULT)
}

/// The copy of the cluster in which the data directory has run, and in which it runs now.
pub struct DirectoryHistory {
    /// The adoption of a map takes this lock, so its holder must not read the map.
    identity: RwLock<BootIdentity>,
    boot_time: Instant,
    hold_start_time: OnceLock<Instant>,
    /// Messages of peers suggest that the directory has run in another copy of the cluster.
    pub contradiction: Notify,
}

impl ClusterView {
    /// Compares the history of `sender` with that in `map`, the map of the node `own_id`.
    pub(crate) fn judge_sender(
        &self,
        map: &ClusterMap,
        own_id: NodeId,
        sender: Sender,
    ) -> SenderVerdict {
        let lost = self.get_lost_nodes();
        let list_control_peers = || {
            let replicas = map.shards[&ShardId::CONTROL].replicas.iter().copied();
            replicas.filter(|id| *id != own_id && !lost.contains_key(id)).collect()
        };
        let mut identity = self.history.identity.write();
        identity.judge_sender(get_ownership(map), sender.id, sender.history, list_control_peers)
    }
}

impl DirectoryHistory {
    pub(crate) fn load(
        index: &dyn IndexRead,
        record: &ClusterRecord,
        directory: &DirectoryIdentity,
        peer_address: &str,
    ) -> Result<Self> {
        let stored = StoredIdentity {
            ownership: get_ownership(&record.map),
            registration: record.map.nodes.get(&record.node_id).map(|node| Registration {
                endpoint: &node.info.endpoint,
                peer_address: &node.info.peer_address,
            }),
            fingerprint: load_row(index, FINGERPRINT_KEY)?,
            is_founder: index.get(GENESIS_KEY)?.is_some(),
            generations_row: load_row(index, SERVED_GENERATIONS_KEY)?.unwrap_or_default(),
        };
        Ok(Self {
            identity: RwLock::new(BootIdentity::new(directory, peer_address, &stored)),
            boot_time: Instant::now(),
            hold_start_time: OnceLock::new(),
            contradiction: Notify::new(),
        })
    }

    /// Queries the state machine. `query` must not read the cluster map, because that could deadlock.
    pub fn query_identity<T>(&self, query: impl FnOnce(&BootIdentity) -> T) -> T {
        query(&self.identity.read())
    }

    /// See [`BootIdentity::may_run_data_shards`].
    pub fn may_run_data_shards(&self) -> bool {
        self.query_identity(BootIdentity::may_run_data_shards)
    }

    /// Removes the messages of data shards from `batch` unless those shards may run.
    pub fn remove_held_messages(&self, batch: &mut RaftBatch) {
        let messages = batch.messages.iter().filter(|(shard, _)| *shard != ShardId::CONTROL);
        if let Some(is_active) = messages.map(|(_, message)| message.is_from_active_replica()).max()
            && !self.identity.write().admit_shard_messages(is_active)
        {
            batch.messages.retain(|(shard, _)| *shard == ShardId::CONTROL);
        }
    }

    /// Shortens the `interval` of a loop whose rounds end the start hold, during that hold.
    pub fn shorten_interval(&self, interval: Duration) -> Duration {
        let is_starting = self.boot_time.elapsed() < FAST_POLL_PERIOD
            && !self.query_identity(BootIdentity::has_start_hold_ended);
        if is_starting { interval / FAST_POLL_DIVISOR } else { interval }
    }

    /// Reports the start hold in `warnings` while it has delayed a shard for longer than usual.
    pub fn update_hold_problem(&self, warnings: &Warnings) {
        if !self.query_identity(BootIdentity::is_delaying_shards) {
            warnings.clear(START_HOLD_CODE);
        } else if self.hold_start_time.get_or_init(Instant::now).elapsed() >= HOLD_REPORT_DELAY {
            let cause = "the data shards wait until every member of the control group has stored \
                         the start of the cluster";
            let remedy = "resolve the problems of shard 0 (control) and of the disks of its \
                          members; for a member that you cannot repair, stop it and run \
                          `tiermem node declare-lost NAME`";
            warnings.set(Warning::new(START_HOLD_CODE, cause, remedy).mark_unhealthy());
        }
    }

    /// Flushes `index` if the history in the map of `cluster` has changed. Calls must not overlap.
    pub async fn flush_changes(&self, cluster: &ClusterView, index: &dyn Index) {
        let has_leader_decision = self.query_identity(BootIdentity::has_leader_decision);
        let (map, lost) = (cluster.get_map(), cluster.get_lost_nodes());
        let plan = self.identity.write().plan_flush(get_ownership(&map), has_leader_decision);
        if let Some(row) = &plan.generations_row {
            index.write(vec![encode_row(SERVED_GENERATIONS_KEY, row)]);
        }
        if plan.needs_flush && index.flush().await.is_err() {
            return;
        }
        let mut identity = self.identity.write();
        identity.complete_flush(plan);
        if map.shards[&ShardId::CONTROL].replicas.iter().all(|id| lost.contains_key(id)) {
            identity.record_control_group_loss();
        }
    }

    /// Returns the row that must be written with the first map of a new history.
    pub(crate) fn enter_new_history(&self) -> (Bytes, Option<Bytes>) {
        encode_row(FINGERPRINT_KEY, &self.identity.write().record_new_history())
    }

    /// Records that this node has the map of a leader that knows whether the cluster is a copy.
    pub fn confirm_fingerprint(&self, index: &dyn Index) {
        // The lock keeps a flush from being planned between the decision and its row.
        let mut identity = self.identity.write();
        if let Some(fingerprint) = identity.record_leader_decision() {
            index.write(vec![
                encode_row(FINGERPRINT_KEY, &fingerprint),
                (PEER_STARTS_KEY.into(), None),
            ]);
        }
    }
}
