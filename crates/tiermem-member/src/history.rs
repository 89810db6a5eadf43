//! Records whether the data directory has run as a member since it was last copied or moved.
//! `Lineage::has_diverged` needs that to distinguish an original from a lagging node of its copy.
//!
//! Invariant: the data shards on a copied directory run only once its index files show whether it
//! belongs to a copy of the cluster. So no crash hides that a directory has the writes of a copy.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{LazyLock, Once, OnceLock};

use bytes::Bytes;
use parking_lot::Mutex;
use tiermem_control::{ArchiveOwnership, ClusterMap, NodeHistory, StartVerdict, StartVerifier};
use tiermem_proto::codec::version::ClusterVersion;
use tiermem_proto::{NodeId, ShardId};
use tiermem_storage::Result;
use tiermem_storage::index::{Index, IndexRead};
use tiermem_transport::Sender;
use tokio::sync::Notify;

use crate::directory_identity::DirectoryIdentity;
use crate::node_rows::{FINGERPRINT_KEY, PEER_STARTS_KEY, encode_row, load_row};
use crate::served_generations::ServedGenerations;
use crate::start_hold::StartHold;
use crate::view::{ClusterRecord, ClusterView};

/// The ownership state of `map`, or the default if it has none yet.
pub fn get_ownership(map: &ClusterMap) -> &ArchiveOwnership {
    static DEFAULT: LazyLock<ArchiveOwnership> = LazyLock::new(ArchiveOwnership::default);
    map.extension.ownership.as_deref().unwrap_or(&DEFAULT)
}

/// The fingerprint of the data directory, and whether a running cluster has confirmed it.
pub struct DirectoryHistory {
    fingerprint: u64,
    is_confirmed: AtomicBool,
    row_write: Once,
    /// The generation of the map at the start of this boot, unless the directory was new.
    stored_generation: Option<u32>,
    /// The generation of the map at the start of this boot.
    initial_generation: u32,
    pub(crate) served_generations: ServedGenerations,
    start_verifier: Mutex<StartVerifier>,
    flushed: Mutex<HistoryState>,
    /// The generation in which this boot was first allowed to run data shards.
    first_served_generation: OnceLock<u32>,
    /// Messages of peers suggest that the directory has run in another copy of the cluster.
    pub contradiction: Notify,
    /// Applies to an unchanged directory too.
    pub start_hold: StartHold,
}

/// What a directory tells about the copy of the cluster in which it has run.
#[derive(Clone, Copy, Default, PartialEq)]
struct HistoryState {
    generation: u32,
    start_count: usize,
    confirmed_start_count: usize,
    has_fingerprint_row: bool,
}

impl ClusterView {
    /// Compares the starts that `sender` knows with those in `map`, the map of the node `own_id`.
    pub(crate) fn verify_starts(
        &self,
        map: &ClusterMap,
        own_id: NodeId,
        sender: Sender,
    ) -> StartVerdict {
        let list_control_peers = || {
            let (lost, replicas) = (self.get_lost_nodes(), &map.shards[&ShardId::CONTROL].replicas);
            replicas.iter().copied().filter(|id| *id != own_id && !lost.contains_key(id)).collect()
        };
        let (starts, report) = (&get_ownership(map).starts, sender.history.starts);
        self.history.start_verifier.lock().verify_report(
            starts,
            sender.id,
            report,
            list_control_peers,
        )
    }
}

impl DirectoryHistory {
    pub(crate) fn load(
        index: &dyn IndexRead,
        record: &ClusterRecord,
        identity: &DirectoryIdentity,
        peer_address: &str,
    ) -> Result<Self> {
        let fingerprint = identity.compute_hash(peer_address);
        let stored: Option<u64> = load_row(index, FINGERPRINT_KEY)?;
        // A directory of format 3 has no stored fingerprint.
        let registered = record.map.nodes.get(&record.node_id);
        let has_address = registered.is_some_and(|node| node.info.peer_address == peer_address);
        let is_original = !identity.may_be_copy && has_address;
        let is_unchanged = stored
            .map_or(has_address && !identity.has_copied_files, |stored| stored == fingerprint);
        let registered_fingerprint =
            registered.map(|node| identity.compute_hash(&node.info.peer_address));
        let has_original_files =
            !identity.has_copied_files && (stored.is_none() || stored == registered_fingerprint);
        let generation = get_ownership(&record.map).lineage.position.generation;
        let start_verifier = StartVerifier::new(&get_ownership(&record.map).starts);
        Ok(Self {
            fingerprint,
            row_write: Once::new(),
            is_confirmed: stored.map_or(is_original, |stored| stored == fingerprint).into(),
            stored_generation: stored.map(|_| generation),
            initial_generation: generation,
            served_generations: ServedGenerations::load(
                index,
                identity,
                peer_address,
                generation,
                has_original_files,
                is_unchanged,
            )?,
            start_verifier: Mutex::new(start_verifier),
            flushed: Mutex::default(),
            first_served_generation: if is_unchanged { generation.into() } else { OnceLock::new() },
            contradiction: Notify::new(),
            start_hold: StartHold::default(),
        })
    }

    /// The history of this node, whose current map is `map`, for a comparison with `peer`.
    pub fn describe_node(&self, map: &ClusterMap, peer: NodeId) -> NodeHistory {
        let position = get_ownership(map).lineage.position;
        let is_confirmed = self.is_confirmed.load(Ordering::Relaxed);
        NodeHistory {
            position,
            confirmed_fingerprint: is_confirmed.then_some(self.fingerprint),
            peer_fingerprint: get_ownership(map).fingerprints.get(&peer).copied(),
            is_resumed: self.stored_generation == Some(position.generation),
            starts: self.start_verifier.lock().create_report(&get_ownership(map).starts, peer),
        }
    }

    /// Whether the replicas of data shards may receive Raft messages.
    pub fn may_run_data_shards(&self) -> bool {
        self.first_served_generation.get().is_some()
    }

    /// The generations in which this boot has started, and has first run data shards.
    pub(crate) fn get_generations(&self) -> (u32, Option<u32>) {
        (self.initial_generation, self.first_served_generation.get().copied())
    }

    /// Whether the cluster with `map` has recognized itself as a copy during this boot.
    pub fn is_new_copy(&self, map: &ClusterMap) -> bool {
        get_ownership(map).lineage.position.generation != self.initial_generation
    }

    /// The number of starts of the whole cluster that the index files are known to hold.
    pub fn count_flushed_starts(&self) -> usize {
        self.flushed.lock().start_count
    }

    /// Flushes `index` if the history in the map of `cluster` has changed.
    pub async fn flush_changes(&self, cluster: &ClusterView, index: &dyn Index) {
        // The row follows the adoption of the leader's map, so it must be read before the map.
        let has_fingerprint_row = self.has_written_row();
        let map = &cluster.get_map();
        let ArchiveOwnership { lineage, starts, .. } = get_ownership(map);
        let state = HistoryState {
            generation: lineage.position.generation,
            start_count: starts.get_position().count,
            confirmed_start_count: starts.confirmed_count,
            has_fingerprint_row,
        };
        let is_start_confirmed = state.confirmed_start_count == state.start_count;
        let may_serve = has_fingerprint_row && (is_start_confirmed || !self.is_new_copy(map));
        if map.extension.cluster_version >= ClusterVersion::V5 {
            let generation = self.get_generations().1.or(may_serve.then_some(state.generation));
            self.served_generations.write_row(index, generation);
        }
        if state != *self.flushed.lock() && index.flush().await.is_err() {
            return;
        }
        *self.flushed.lock() = state;
        if may_serve {
            self.first_served_generation.get_or_init(|| state.generation);
        }
        // Without any control replica, the shards must still run for a last backup.
        let (lost, control) = (cluster.get_lost_nodes(), &map.shards[&ShardId::CONTROL]);
        let is_control_group_lost = control.replicas.iter().all(|id| lost.contains_key(id));
        if has_fingerprint_row && is_start_confirmed || is_control_group_lost {
            self.start_hold.end_hold();
        }
    }

    /// Confirms the fingerprint with the first map of a new history, and returns its row. Members that
    /// lack that map would otherwise refuse this directory as one that was copied from the new history.
    pub(crate) fn enter_new_history(&self) -> (Bytes, Option<Bytes>) {
        self.is_confirmed.store(true, Ordering::Relaxed);
        self.to_row()
    }

    fn to_row(&self) -> (Bytes, Option<Bytes>) {
        encode_row(FINGERPRINT_KEY, &self.fingerprint)
    }

    /// Records that this node has the map of a leader that knows whether the cluster is a copy.
    pub fn confirm_fingerprint(&self, index: &dyn Index) {
        self.is_confirmed.store(true, Ordering::Relaxed);
        self.row_write
            .call_once(|| index.write(vec![self.to_row(), (PEER_STARTS_KEY.into(), None)]));
    }

    /// Whether [`Self::confirm_fingerprint`] has written its row in this boot.
    pub fn has_written_row(&self) -> bool {
        self.row_write.is_completed()
    }
}
