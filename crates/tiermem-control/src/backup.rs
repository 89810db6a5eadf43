//! The backups of the cluster map, and the first map of a restored cluster.

use serde::{Deserialize, Serialize};
use tiermem_proto::{Error, PackId};

use crate::{ClusterMap, Founder, MapExtension, NodeState};

/// A copy of the cluster map in the archive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ControlBackup {
    /// The object. Its epoch is at least the version of the map.
    pub object: PackId,
    /// The cluster time of the copy.
    pub time_us: u64,
    /// A hash of the result of [`ClusterMap::extract_restorable_state`].
    pub digest: u64,
}

/// Identifies the restore that created a cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestoreOrigin {
    /// The upper half is random, and the lower one a hash of the options and the nodes.
    pub restore_id: u64,
    /// The cluster is a drill beside its source, and can never own the archive.
    pub is_clone: bool,
    /// The cluster time of the newest restored backup of a shard.
    pub backup_time_us: u64,
}

impl ClusterMap {
    /// Whether `tiermem restore --clone` created the cluster.
    pub fn is_clone(&self) -> bool {
        self.extension.restore_origin.as_ref().is_some_and(|origin| origin.is_clone)
    }

    /// The ID of the restore that created the cluster, if one did.
    pub fn get_restore_id(&self) -> Option<u64> {
        self.extension.restore_origin.as_ref().map(|origin| origin.restore_id)
    }

    /// Returns the part of the map that a restore uses. Failures and the balancer do not change it.
    /// A requested split counts as done, because the log of the parent may have committed it.
    pub fn extract_restorable_state(&self) -> Self {
        let mut map = Self { version: 0, entry_versions: Default::default(), ..self.clone() };
        for request in std::mem::take(&mut map.split_requests).into_values() {
            map.insert_shard(request.child, &request.key);
        }
        map.nodes.values_mut().for_each(|node| node.state = NodeState::Up);
        for shard in map.shards.values_mut() {
            (shard.replicas, shard.moves) = Default::default();
        }
        let MapExtension { policy, tenant_deletions, clock_offsets, cluster_version, .. } =
            map.extension.0;
        map.extension.0 = MapExtension {
            policy,
            tenant_deletions,
            clock_offsets,
            cluster_version,
            ..MapExtension::default()
        };
        map
    }

    /// Assigns the shards of a restorable state to `founders`, and gives the map `version`.
    pub fn assign_to_founders(mut self, founders: &[Founder], version: u64) -> Result<Self, Error> {
        let shard_count = self.data_shards().count() as u32;
        let layout = Self::create(self.cluster_id, founders, shard_count, 0, 1.0)?;
        for (shard, assignment) in self.shards.values_mut().zip(layout.shards.values()) {
            shard.replicas.clone_from(&assignment.replicas);
        }
        (self.nodes, self.version) = (layout.nodes, version);
        self.record_first_version();
        Ok(self)
    }
}
