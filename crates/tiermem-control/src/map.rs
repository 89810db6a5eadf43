//! The cluster map.

mod copysets;
mod key_index;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tiermem_proto::codec::version::{ClusterVersion, Feature};
use tiermem_proto::{
    AgingClock, AgingTime, BootId, Error, KeyRange, NodeId, ShardId, ShardTable, VOTER_COUNT,
};

use crate::SplitRequest;

/// Every node stores the whole map, which has up to 100 bytes for each shard.
const MAX_SHARD_COUNT: u32 = 32_768;
/// The limit of splits without [`Feature::LARGE_MAPS`].
const VERSION_5_MAX_SHARD_COUNT: u32 = 4096;

/// The default ratio of shards to nodes, which growth splits keep.
pub const SHARDS_PER_NODE: u32 = 2;

/// What a node states about itself.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeInfo {
    /// Unique in the cluster. A node with an empty disk finds its ID by this name.
    pub name: String,
    /// Its failure domain.
    pub zone: String,
    /// The gRPC address.
    pub endpoint: String,
    /// The address for other nodes.
    pub peer_address: String,
}

/// The role of a node in the plan.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NodeState {
    /// It takes replicas and payload copies.
    Up,
    /// It has missed its heartbeats for `failure_timeout`. It is up again with the next one.
    Down,
    /// An operator asked to move everything off it.
    Draining,
    /// An operator declared that it never returns.
    Lost {
        /// Whether more than two members of a group may be missing.
        accept_data_loss: bool,
    },
}

/// A registered node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeRecord {
    /// Its name and addresses.
    pub info: NodeInfo,
    /// Its role.
    pub state: NodeState,
}

/// The desired replicas of a Raft group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardAssignment {
    /// The keys of a data shard. The control group has the default range and owns no keys.
    pub range: KeyRange,
    /// Five nodes; the first is the preferred leader.
    pub replicas: Vec<NodeId>,
    /// The replacements of replicas that have not finished.
    pub moves: Vec<crate::ReplicaMove>,
}

/// A running node without a cluster, as `init` found it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Founder {
    /// Its name and addresses.
    pub info: NodeInfo,
    /// The only boot that may create the first state of its replicas.
    pub boot: BootId,
}

/// The replicated state of the control group. Every node keeps a copy of a recent version.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClusterMap {
    /// Random; it keeps the messages and packs of different clusters apart.
    pub cluster_id: BootId,
    /// Increases with each change.
    pub version: u64,
    /// The registry.
    pub nodes: BTreeMap<NodeId, NodeRecord>,
    /// The control group, then the data shards.
    pub shards: ShardTable<ShardAssignment>,
    /// The splits that have been requested and not reported yet, by parent.
    pub split_requests: BTreeMap<ShardId, SplitRequest>,
    /// The ratio of shards to nodes with which the cluster was created.
    pub initial_shards_per_node: f64,
    /// The clock of placement.
    pub clock: AgingClock,
    /// The latest `policy.time_scale` that a control leader had in its configuration.
    pub configured_time_scale: f64,
    /// The tenants and tokens. Every node needs them, also while the control group is down.
    pub access: std::sync::Arc<crate::AccessTable>,
    /// When each node and shard last changed.
    pub entry_versions: crate::EntryVersions,
    /// The fields that were added after format 3.
    pub extension: tiermem_proto::codec::Extension<crate::MapExtension>,
    #[serde(skip)]
    pub(crate) key_index: key_index::KeyIndex,
}

impl ClusterMap {
    /// Fails with `Unavailable` until the control group has converted the state of an older release.
    pub fn check_conversion(&self) -> Result<(), Error> {
        let (version, min) = (self.extension.cluster_version, ClusterVersion::MIN_SERVED);
        if version >= min {
            return Ok(());
        }
        Err(Error::unavailable(format!(
            "the cluster is converting its data from cluster version {version} to {min}; it serves \
             once the control group has a leader, so start all nodes with this build"
        )))
    }

    /// Whether no shard is assigned to the node `id`, or still moves away from it.
    pub fn is_node_replaced(&self, id: NodeId) -> bool {
        self.shards.values().all(|shard| {
            !shard.replicas.contains(&id) && shard.moves.iter().all(|change| change.source != id)
        })
    }

    /// Creates the first map. The founders get the IDs 1, 2, ... in order.
    pub fn create(
        cluster_id: BootId,
        founders: &[Founder],
        shard_count: u32,
        wall_time_us: u64,
        time_scale: f64,
    ) -> Result<Self, Error> {
        let names: BTreeSet<&str> = founders.iter().map(|node| node.info.name.as_str()).collect();
        if names.len() < VOTER_COUNT || names.len() != founders.len() {
            return Err(Error::invalid_argument(format!(
                "a cluster needs at least {VOTER_COUNT} nodes with distinct names, but the {} \
                 endpoints have the names {names:?}",
                founders.len()
            )));
        }
        let shard_count =
            if shard_count == 0 { SHARDS_PER_NODE * founders.len() as u32 } else { shard_count };
        tiermem_proto::limits::check_limit(
            "shard_count",
            shard_count.into(),
            MAX_SHARD_COUNT.into(),
        )?;
        let nodes: BTreeMap<NodeId, NodeRecord> = (1..)
            .zip(founders)
            .map(|(id, node)| {
                (NodeId(id), NodeRecord { info: node.info.clone(), state: NodeState::Up })
            })
            .collect();
        let ranges =
            std::iter::once(KeyRange::default()).chain(KeyRange::split_evenly(shard_count));
        let shards = ranges.zip(copysets::list_replica_sets(&nodes));
        let shards = (0..).zip(shards).map(|(id, (range, replicas))| {
            (ShardId(id), ShardAssignment { range, replicas, moves: Vec::new() })
        });
        let origin = AgingTime(wall_time_us);
        let mut map = Self {
            cluster_id,
            version: 1,
            shards: shards.collect(),
            split_requests: BTreeMap::new(),
            initial_shards_per_node: f64::from(shard_count) / founders.len() as f64,
            nodes,
            clock: AgingClock { wall_origin_us: wall_time_us, origin, scale: time_scale },
            configured_time_scale: time_scale,
            access: Default::default(),
            entry_versions: Default::default(),
            extension: Default::default(),
            key_index: Default::default(),
        };
        map.anchor_clocks(wall_time_us);
        map.record_first_version();
        Ok(map)
    }

    /// The data shards, in the order of their IDs. After a split, that is not the key order.
    pub fn data_shards(&self) -> impl Iterator<Item = (ShardId, &ShardAssignment)> {
        self.shards.iter().map(|(id, shard)| (*id, shard)).filter(|(id, _)| *id != ShardId::CONTROL)
    }

    pub(crate) fn supports_large_maps(&self) -> bool {
        self.extension.cluster_version.supports(Feature::LARGE_MAPS)
    }

    pub(crate) fn get_max_shard_count(&self) -> u32 {
        if self.supports_large_maps() { MAX_SHARD_COUNT } else { VERSION_5_MAX_SHARD_COUNT }
    }

    /// Finds a node by its name.
    pub fn find_node(&self, name: &str) -> Option<NodeId> {
        self.nodes.iter().find(|(_, node)| node.info.name == name).map(|(id, _)| *id)
    }

    /// Finds a node that an operator has named.
    pub fn resolve_node(&self, name: &str) -> Result<NodeId, Error> {
        self.find_node(name)
            .ok_or_else(|| Error::invalid_argument(format!("the cluster has no node {name:?}")))
    }

    /// Whether `node` may take replicas and payload copies.
    pub fn is_up(&self, node: NodeId) -> bool {
        self.nodes.get(&node).is_some_and(|node| node.state == NodeState::Up)
    }
}
