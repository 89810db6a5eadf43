//! The stored identity of this node and its copy of the cluster map.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};
use tiermem_consensus::quorum::LostNodes;
use tiermem_control::{ClusterMap, MapDelta, NodeState};
use tiermem_proto::codec::version::{Feature, check_readable};
use tiermem_proto::{BootId, CommitFloor, CommitFloors, NodeId, ShardId, codec};
use tiermem_storage::Result;
use tiermem_storage::index::{Index, IndexRead, WriteBatch};

use crate::addresses::AddressBook;
use crate::history::{DirectoryHistory, get_ownership};
use crate::map_log::MapLog;
use crate::node_rows::{CLUSTER_KEY, encode_row};
use crate::prepared_loss::PreparedLoss;

/// A zero byte and the version of the row. A row of format 3 starts with a node ID, which is not 0.
const ROW_HEADER: [u8; 2] = [0, 4];

const MAX_ABORTED_LOSS_COUNT: usize = 64;

/// The row that makes a node a member of a cluster.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClusterRecord {
    /// The ID of this node in `map`.
    pub node_id: NodeId,
    /// The newest map that this node has seen.
    pub map: Arc<ClusterMap>,
    /// Declarations reach a node directly, because the control group may be waiting for them.
    pub lost: Arc<LostNodes>,
    extension: codec::Extension<RecordExtension>,
    /// Caches `sum_resume_terms` of the floors, which the tasks of every shard ask for.
    #[serde(skip)]
    resume_term_sum: OnceLock<u64>,
    /// Caches [`ClusterView::get_running_nodes`].
    #[serde(skip)]
    running_nodes: OnceLock<Arc<BTreeSet<NodeId>>>,
    #[serde(skip)]
    map_log: MapLog,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
struct RecordExtension {
    /// The newest floors in any map or declaration.
    commit_floors: CommitFloors,
    /// None of them is superseded by `commit_floors`.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    prepared_losses: Vec<PreparedLoss>,
    /// The request IDs of the latest aborted losses, oldest first, each with its coordinator.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    aborted_losses: Vec<(u64, NodeId)>,
}

impl ClusterRecord {
    /// Creates the record of a new member.
    pub fn new(node_id: NodeId, map: ClusterMap) -> Self {
        let mut record = Self::from_fields(node_id, map, Arc::default());
        let map = record.map.clone();
        record.merge_declarations(&map);
        record
    }

    fn from_fields(node_id: NodeId, map: ClusterMap, lost: Arc<LostNodes>) -> Self {
        let (extension, resume_term_sum, running_nodes, map_log) = Default::default();
        Self {
            node_id,
            map: Arc::new(map),
            lost,
            extension,
            resume_term_sum,
            running_nodes,
            map_log,
        }
    }

    /// Reads the stored record, if the node has ever been a member.
    pub fn load(index: &dyn IndexRead) -> Result<Option<Self>> {
        let Some(row) = index.get(CLUSTER_KEY)? else { return Ok(None) };
        let mut record = Self::decode_row(&row)?;
        record.map_log.reset(row.len());
        while let Some(map) = record.map_log.load_next_map(index, &record.map)? {
            record.replace_map(Arc::new(map));
        }
        Ok(Some(record))
    }

    fn decode_row(row: &[u8]) -> Result<Self> {
        if let Some(record) = row.strip_prefix(&ROW_HEADER) {
            return Ok(codec::decode(record)?);
        }
        let (node_id, remainder) = codec::decode_prefix(row)?;
        let (map, remainder) = ClusterMap::decode_format_3_prefix(remainder)?;
        Ok(Self::from_fields(node_id, map, codec::decode(remainder)?))
    }

    /// The writes that replace the stored record and its [`MapLog`].
    fn create_checkpoint(&mut self) -> WriteBatch {
        let row = self.to_row();
        let mut rows = self.map_log.reset(row.1.as_ref().map_or(0, Bytes::len));
        rows.push(row);
        rows
    }

    /// The element of a `WriteBatch` that stores the record of a new member.
    pub fn to_row(&self) -> (Bytes, Option<Bytes>) {
        encode_row(CLUSTER_KEY, &(ROW_HEADER, self))
    }

    /// Adds the lost nodes and the floors of `map`. A node must have the same name in both maps,
    /// because later nodes reuse the IDs of the joins that an accepted loss has dropped.
    fn merge_declarations(&mut self, map: &ClusterMap) {
        let RecordExtension { commit_floors, prepared_losses, .. } = &mut self.extension.0;
        commit_floors.merge_floors(&map.extension.commit_floors);
        self.resume_term_sum.take();
        prepared_losses.retain(|loss| !loss.is_superseded(commit_floors));
        let lost_names = BTreeSet::from_iter(commit_floors.iterate_lost_names());
        let declared = Vec::from_iter(self.map.nodes.iter().filter_map(|(id, own)| {
            let other = map.nodes.get(id).filter(|other| other.info.name == own.info.name);
            match other.map(|other| other.state) {
                Some(NodeState::Lost { accept_data_loss }) => Some((*id, accept_data_loss)),
                _ => lost_names.contains(&own.info.name).then_some((*id, true)),
            }
        }));
        self.add_lost_nodes(declared);
    }

    /// Replaces the map. A lost ID that `map` lacks stays lost until another node gets that ID.
    fn replace_map(&mut self, map: Arc<ClusterMap>) {
        if map.extension.resume_term > 0 {
            // Only the previous map may have the IDs of the nodes that were declared lost by name.
            self.merge_declarations(&map);
            let is_reused = |id: &NodeId| {
                let previous_name = self.map.nodes.get(id).map(|node| &node.info.name);
                map.nodes.get(id).is_some_and(|node| Some(&node.info.name) != previous_name)
            };
            Arc::make_mut(&mut self.lost).retain(|id, _| !is_reused(id));
        }
        if map.extension.resume_term > self.map.extension.resume_term {
            self.remove_dropped_floors(&map);
        }
        self.map = map.clone();
        self.merge_declarations(&map);
    }

    /// Removes the floors of the shards that the accepted loss in `resumed_map` has dropped. Later shards
    /// reuse their IDs, and would have no quorum below such a floor.
    fn remove_dropped_floors(&mut self, resumed_map: &ClusterMap) {
        let find_start_key = |map: &ClusterMap, id: &ShardId| {
            let request = map.split_requests.values().find(|request| request.child == *id);
            let shard = map.shards.get(id);
            shard.map(|shard| &shard.range.start).or(request.map(|request| &request.key)).cloned()
        };
        self.extension.commit_floors.0.retain(|id, floor| {
            floor.get_resume_term() >= resumed_map.extension.resume_term
                || find_start_key(&self.map, id)
                    .is_none_or(|key| Some(key) == find_start_key(resumed_map, id))
        });
    }

    fn add_lost_nodes(&mut self, declared: impl IntoIterator<Item = (NodeId, bool)>) {
        self.running_nodes.take();
        for (node, accept_data_loss) in declared {
            *Arc::make_mut(&mut self.lost).entry(node).or_default() |= accept_data_loss;
        }
    }
}

/// What one node knows of its cluster. It stores each change of the map in the index.
pub struct ClusterView {
    /// The ID that `init` has given the cluster.
    pub cluster_id: BootId,
    /// The ID of the restore that created the cluster, which keeps the `cluster_id` of its source.
    pub restore_id: Option<u64>,
    /// The announced addresses, which overrule the map.
    pub addresses: AddressBook,
    /// Why a map was not adopted. Storing it would have dropped the fields that this build lacks.
    pub version_refusal: OnceLock<String>,
    /// Whether the data directory may be a copy.
    pub history: DirectoryHistory,
    /// Notified after the adoption of a map with other tenants, tokens or revocations.
    pub access_change_signal: tokio::sync::Notify,
    record: RwLock<ClusterRecord>,
    /// See [`Self::confirm_floors`].
    are_floors_confirmed: AtomicBool,
    /// See [`Self::release_hold_locally`].
    released_term_sum: AtomicU64,
    index: Arc<dyn Index>,
}

impl ClusterView {
    pub(crate) fn new(
        record: ClusterRecord,
        history: DirectoryHistory,
        index: Arc<dyn Index>,
    ) -> Self {
        Self {
            history,
            cluster_id: record.map.cluster_id,
            restore_id: record.map.get_restore_id(),
            addresses: AddressBook::default(),
            version_refusal: OnceLock::new(),
            access_change_signal: Default::default(),
            record: RwLock::new(record),
            are_floors_confirmed: AtomicBool::new(false),
            released_term_sum: AtomicU64::new(0),
            index,
        }
    }

    /// The newest map that this node has seen.
    pub fn get_map(&self) -> Arc<ClusterMap> {
        self.record.read().map.clone()
    }

    /// Runs `action` on the newest map. No newer one is adopted until it returns, so `action` must be
    /// short, and must not use this view.
    pub fn run_with_map<T>(&self, action: impl FnOnce(&ClusterMap) -> T) -> T {
        action(&self.record.read().map)
    }

    /// The nodes that an operator has declared lost, recorded in the map or not.
    pub fn get_lost_nodes(&self) -> Arc<LostNodes> {
        self.record.read().lost.clone()
    }

    /// The nodes that are up or draining, and not declared lost.
    pub fn get_running_nodes(&self) -> Arc<BTreeSet<NodeId>> {
        let record = self.record.read();
        let nodes = record.map.nodes.iter().filter(|(id, node)| {
            matches!(node.state, NodeState::Up | NodeState::Draining)
                && !record.lost.contains_key(id)
        });
        record.running_nodes.get_or_init(|| Arc::new(nodes.map(|(id, _)| *id).collect())).clone()
    }

    /// The lost nodes and the floor with which the replicas of `shard` compute a quorum. The floor
    /// decides whether data loss is accepted.
    pub fn get_quorum_inputs(&self, shard: ShardId) -> (Arc<LostNodes>, CommitFloor) {
        let record = self.record.read();
        let (mut lost, mut floor) =
            (record.lost.clone(), record.extension.commit_floors.get_floor(shard));
        floor.is_resuming &= self.are_floors_confirmed();
        if lost.values().any(|is_accepted| *is_accepted != floor.is_resuming) {
            lost = Arc::new(lost.keys().map(|node| (*node, floor.is_resuming)).collect());
        }
        (lost, floor)
    }

    /// Records that the control leader or an operator has reached this boot. Until then it resumes no
    /// group from an accepted loss, because a rolled-back disk lacks the end of that acceptance.
    pub fn confirm_floors(&self) {
        self.are_floors_confirmed.store(true, Ordering::Relaxed);
    }

    /// Whether this boot has called [`Self::confirm_floors`].
    pub fn are_floors_confirmed(&self) -> bool {
        self.are_floors_confirmed.load(Ordering::Relaxed)
    }

    /// Whether any group waits for [`Self::confirm_floors`].
    pub fn has_unconfirmed_loss(&self) -> bool {
        !self.are_floors_confirmed()
            && self.record.read().extension.commit_floors.0.values().any(|floor| floor.is_resuming)
    }

    /// Returns the `term_sum` of a `LossHold` while an accepted loss or a restore holds the deletions in the archive.
    pub fn find_held_term_sum(&self) -> Option<u64> {
        let record = self.record.read();
        // A loss at cluster version 4 has no resume term.
        let accepted_count =
            record.lost.values().filter(|is_accepted| **is_accepted).count() as u64;
        if !record.map.extension.cluster_version.supports(Feature::LOSS_HOLDS) {
            return Some(accepted_count)
                .filter(|count| *count > self.released_term_sum.load(Ordering::Relaxed));
        }
        let hold = record.map.extension.loss_hold;
        let term_sum = *record
            .resume_term_sum
            .get_or_init(|| record.extension.commit_floors.sum_resume_terms());
        let term_sum = term_sum.max(accepted_count.min(1)).max(hold.replaced_term_sum);
        (term_sum > hold.released_term_sum).then_some(term_sum)
    }

    /// Ends the hold of `term_sum` for this boot, because a map of cluster version 4 cannot record its end.
    pub fn release_hold_locally(&self, term_sum: u64) {
        self.released_term_sum.fetch_max(term_sum, Ordering::Relaxed);
    }

    /// The floors of the declarations that the map lacks.
    pub fn list_unrecorded_floors(&self) -> CommitFloors {
        let record = self.record.read();
        record.extension.commit_floors.select_newer(&record.map.extension.commit_floors)
    }

    /// The map, with the declarations that the control group has not recorded yet.
    pub fn get_map_with_lost_nodes(&self) -> ClusterMap {
        let record = self.record.read();
        let mut map = ClusterMap::clone(&record.map);
        map.extension.commit_floors = record.extension.commit_floors.clone();
        for (id, node) in &mut map.nodes {
            if let Some(&accept_data_loss) = record.lost.get(id) {
                node.state = NodeState::Lost { accept_data_loss };
            }
        }
        map
    }

    /// Whether `map` has a split that an accepted loss has dropped from the map of this node.
    pub fn has_dropped_split(&self, map: &ClusterMap) -> bool {
        let record = self.record.read();
        record.map.lacks_dropped_split(map, &record.extension.commit_floors)
    }

    /// As [`Self::adopt_map_with_all_splits`], unless [`Self::has_dropped_split`] holds for `map`.
    pub fn adopt_map(&self, map: ClusterMap) {
        if !self.has_dropped_split(&map) {
            self.adopt_map_with_all_splits(map);
        }
    }

    /// As [`Self::adopt_map`], for the result of `delta` if that applies to the map of this node.
    pub fn adopt_delta(&self, delta: Option<MapDelta>) {
        if let Some(map) = delta.and_then(|delta| self.get_map().apply_delta(delta)) {
            self.adopt_map(map);
        }
    }

    /// Replaces the map if `map` is newer, and of the same history or of a copy of it.
    pub fn adopt_map_with_all_splits(&self, mut map: ClusterMap) {
        let mut record = self.record.write();
        let position = get_ownership(&record.map).lineage.position;
        if (map.cluster_id, map.get_restore_id()) == (self.cluster_id, self.restore_id)
            && map.version > record.map.version
            && get_ownership(&map).lineage.find_history(position).is_some()
            && get_ownership(&map).starts.contains(get_ownership(&record.map).starts.get_position())
        {
            if let Err(refusal) = check_readable(map.extension.cluster_version) {
                return drop(self.version_refusal.set(refusal));
            }
            if map.extension.resume_term == record.map.extension.resume_term {
                map.merge_shards(&record.map);
            } else {
                // The accepted loss has dropped each split of which `map` has no request.
                for request in map.split_requests.clone().into_values() {
                    if record
                        .map
                        .shards
                        .get(&request.child)
                        .is_some_and(|child| child.range.start == request.key)
                    {
                        map.insert_shard(request.child, &request.key);
                    }
                }
            }
            let ClusterRecord { map: previous, map_log, .. } = &mut *record;
            let delta_rows = map_log.append_map(previous, &map);
            let has_access_changed = previous.access != map.access
                || previous.extension.revocations != map.extension.revocations
                || previous.extension.min_token_generation != map.extension.min_token_generation;
            record.replace_map(Arc::new(map));
            if has_access_changed {
                self.access_change_signal.notify_waiters();
            }
            let mut rows = delta_rows.unwrap_or_else(|| record.create_checkpoint());
            if get_ownership(&record.map).lineage.position.generation != position.generation {
                rows.push(self.history.enter_new_history());
            }
            self.index.write(rows);
        }
    }

    /// Adds a shard that a committed split has created, which the control group may not know yet.
    pub fn learn_shard(&self, id: ShardId, start_key: &Bytes) {
        let mut record = self.record.write();
        if !record.map.shards.contains_key(&id) {
            Arc::make_mut(&mut record.map).insert_shard(id, start_key);
            self.index.write(record.create_checkpoint());
        }
    }

    /// Durably records the shards, the lost nodes and the floors of `declared`, the result of
    /// [`Self::get_map_with_lost_nodes`] on any node.
    pub async fn merge_declarations(&self, declared: &ClusterMap) -> Result<()> {
        {
            let mut record = self.record.write();
            if declared.extension.resume_term >= record.map.extension.resume_term {
                Arc::make_mut(&mut record.map).merge_shards(declared);
            }
            record.merge_declarations(declared);
            self.index.write(record.create_checkpoint());
        }
        self.index.flush().await
    }

    /// The accepted losses whose outcome this node does not know.
    pub fn list_prepared_losses(&self) -> Vec<PreparedLoss> {
        self.record.read().extension.prepared_losses.clone()
    }

    /// Records `loss`, unless it is superseded or aborted. The caller flushes the index.
    pub fn insert_prepared_loss(&self, loss: PreparedLoss) {
        let mut record = self.record.write();
        let RecordExtension { commit_floors, prepared_losses, aborted_losses } =
            &mut record.extension.0;
        if !loss.is_superseded(commit_floors)
            && !prepared_losses.contains(&loss)
            && !aborted_losses.contains(&(loss.request_id, loss.coordinator))
        {
            prepared_losses.push(loss);
            self.index.write(record.create_checkpoint());
        }
    }

    /// The request IDs of the aborted losses of `coordinator`.
    pub fn list_aborted_losses(&self, coordinator: NodeId) -> Vec<u64> {
        let record = self.record.read();
        let losses = record.extension.aborted_losses.iter();
        losses.filter(|(_, node)| *node == coordinator).map(|(id, _)| *id).collect()
    }

    /// Records that `coordinator` never commits the loss with `request_id`.
    pub fn abort_loss(&self, request_id: u64, coordinator: NodeId) {
        let mut record = self.record.write();
        let RecordExtension { prepared_losses, aborted_losses, .. } = &mut record.extension.0;
        if !aborted_losses.contains(&(request_id, coordinator)) {
            prepared_losses.retain(|prepared| prepared.request_id != request_id);
            aborted_losses.push((request_id, coordinator));
            aborted_losses.drain(..aborted_losses.len().saturating_sub(MAX_ABORTED_LOSS_COUNT));
            self.index.write(record.create_checkpoint());
        }
    }

    /// Durably records lost nodes without commit floors. A node uses it for itself.
    pub async fn add_lost_nodes(&self, declared: LostNodes) -> Result<()> {
        {
            let mut record = self.record.write();
            record.add_lost_nodes(declared);
            self.index.write(record.create_checkpoint());
        }
        self.index.flush().await
    }
}
