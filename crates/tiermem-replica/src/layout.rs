//! The layout of the replicas in the index.
//!
//! Each has a [`ReplicaRow`] among the [`node_rows`]. A row of the state machine that uses
//! `keyspace` has the key `01 keyspace key`.
//!
//! A snapshot is downloaded into a new keyspace, so one write of the replica row installs it. After
//! a split, a replica has several keyspaces for a while; see [`Layers`].

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tiermem_consensus::{AppliedState, Tombstone};
use tiermem_control::ClusterMap;
use tiermem_member::node_rows::{REPLICA_PREFIX, encode_row, encode_shard_key};
use tiermem_proto::{BootId, NodeId, ShardId, codec};
use tiermem_shard::Command;
use tiermem_storage::index::{
    Direction, Index, IndexRead, Keyspace, MemoryIndex, Transaction, WriteBatch, compute_prefix_end,
};
use tiermem_storage::{Result, StorageError};

use crate::keyspace::{KEYSPACE_TAG, KeyspaceId};
use crate::layers::Layers;

/// The only row in the keyspace of the control group.
pub(crate) const MAP_KEY: &[u8] = b"m";
/// The event loop waits while a batch is written.
const DELETION_BATCH_ROWS: usize = 256;

/// A replica, or the tombstone of a removed one.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ReplicaRow {
    pub layers: Layers,
    pub applied: AppliedState,
    /// The latest removal.
    pub tombstone: Tombstone,
}

impl ReplicaRow {
    pub fn to_row(&self, shard: ShardId) -> (Bytes, Option<Bytes>) {
        encode_row(&encode_shard_key(REPLICA_PREFIX, shard), self)
    }

    pub fn load_all(index: &dyn IndexRead) -> Result<BTreeMap<ShardId, Self>> {
        let rows =
            index.scan(REPLICA_PREFIX, &compute_prefix_end(REPLICA_PREFIX), Direction::Forward);
        rows.map(|row| {
            let (key, value) = row?;
            Ok((ShardId(decode_number(&key, REPLICA_PREFIX.len())?), codec::decode(&value)?))
        })
        .collect()
    }
}

fn decode_number(key: &[u8], offset: usize) -> Result<u32> {
    let bytes = key.get(offset..).and_then(|rest| rest.first_chunk());
    let error = || StorageError::undecodable(format!("the index key {key:?} is too short"));
    bytes.map(|bytes| u32::from_be_bytes(*bytes)).ok_or_else(error)
}

/// One applied state of a replica. All of it is committed, but it may be old.
#[derive(Clone)]
pub struct ShardSnapshot {
    /// The rows, for `tiermem_shard::query`. An empty replica has none.
    pub rows: Keyspace,
    /// The position and members, no newer than `rows`.
    pub applied: AppliedState,
}

/// Opens the state of every replica with state in a snapshot of the index of a node.
pub fn load_replica_snapshots(
    index: Arc<dyn IndexRead>,
) -> Result<BTreeMap<ShardId, ShardSnapshot>> {
    let rows = ReplicaRow::load_all(&*index)?.into_iter().filter(|(_, row)| row.applied.index > 0);
    let open = |row: ReplicaRow| ShardSnapshot {
        rows: row.layers.open(index.clone()),
        applied: row.applied,
    };
    Ok(rows.map(|(shard, row)| (shard, open(row))).collect())
}

/// Lists the keyspaces that have rows.
pub(crate) fn list_keyspaces(index: &dyn IndexRead) -> Result<BTreeSet<KeyspaceId>> {
    let mut keyspaces = BTreeSet::new();
    let mut start = vec![KEYSPACE_TAG];
    while let Some(row) = { index.scan(&start, &[KEYSPACE_TAG + 1], Direction::Forward).next() } {
        let keyspace = KeyspaceId(decode_number(&row?.0, 1)?);
        start = compute_prefix_end(&keyspace.encode_prefix());
        keyspaces.insert(keyspace);
    }
    Ok(keyspaces)
}

/// Whether the index has rows beside those of one keyspace for each replica with state.
pub fn has_surplus_keyspaces(index: &dyn IndexRead) -> Result<bool> {
    let replicas = ReplicaRow::load_all(index)?.into_values().filter(|row| row.applied.index > 0);
    Ok(list_keyspaces(index)?.len() > replicas.count())
}

/// Deletes the rows of a keyspace that no replica uses.
pub async fn delete_keyspace(index: &dyn Index, keyspace: KeyspaceId) -> Result<()> {
    let mut start = keyspace.encode_prefix();
    let end = compute_prefix_end(&start);
    loop {
        let batch = (index.snapshot().scan(&start, &end, Direction::Forward))
            .take(DELETION_BATCH_ROWS)
            .map(|row| Ok((row?.0, None)))
            .collect::<Result<WriteBatch>>()?;
        let Some((last_key, _)) = batch.last() else { return Ok(()) };
        start = last_key.clone();
        index.write(batch);
        tokio::time::sleep(std::time::Duration::from_millis(1)).await;
    }
}

/// The first state of a cluster.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Genesis {
    /// The first version of the map.
    pub map: ClusterMap,
    /// The boots of the nodes 1, 2, ...
    pub boots: Vec<BootId>,
    /// Identifies the call of `init`, so that its retry succeeds.
    pub init_token: Option<u64>,
}

/// Lists the replicas that the founder `node` starts with, and their keyspaces.
pub fn list_initial_keyspaces(node: NodeId, map: &ClusterMap) -> Vec<(ShardId, KeyspaceId)> {
    let shards = map.shards.iter().filter(|(_, shard)| shard.replicas.contains(&node));
    shards.map(|(id, _)| *id).zip((1..).map(KeyspaceId)).collect()
}

/// Creates the rows of the replicas that the founder `node` starts with. A restore must have filled
/// the keyspaces of the data shards.
pub fn create_initial_rows(node: NodeId, genesis: &Genesis) -> WriteBatch {
    let empty_index = MemoryIndex::default().snapshot();
    let mut batch = WriteBatch::new();
    for (id, keyspace) in list_initial_keyspaces(node, &genesis.map) {
        let shard = &genesis.map.shards[&id];
        let founders = shard.replicas.iter().map(|id| (*id, genesis.boots[id.0 as usize - 1]));
        let applied = AppliedState::create_initial(founders.clone());
        let mut transaction = Transaction::new(&*empty_index);
        match id {
            ShardId::CONTROL => transaction.put(MAP_KEY, codec::encode(&genesis.map)),
            _ if genesis.map.get_restore_id().is_some() => {}
            _ => {
                tiermem_shard::initialize(&mut transaction, shard.range.clone());
                let version = genesis.map.extension.cluster_version;
                let mut apply_command = |membership: &tiermem_proto::Membership, command| {
                    tiermem_shard::apply(&mut transaction, membership, command)
                        .expect("every founder supports the version of the genesis");
                };
                // With members, the activation would count as an upgrade from cluster version 4.
                let empty_membership = Default::default();
                apply_command(&empty_membership, Command::ActivateVersion(version));
                // A founder has no earlier segment to check.
                for (node, boot) in founders {
                    let check = Command::FinishSegmentCheck { node, boot, damaged: Vec::new() };
                    apply_command(&applied.membership, check);
                }
            }
        }
        batch.extend(keyspace.qualify(transaction.into_batch()));
        batch.push(
            ReplicaRow { layers: keyspace.into(), applied, tombstone: Tombstone::default() }
                .to_row(id),
        );
    }
    batch
}
