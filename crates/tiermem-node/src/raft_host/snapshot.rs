//! Transfers the rows of a replica in chunks. The recipient pulls them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tiermem_consensus::AppliedState;
use tiermem_proto::{Error, NodeId, Result, ShardId};
use tiermem_storage::index::{Direction, IndexRead};
use tokio::time::Instant;

use super::layout::{KEYSPACE_END, KeyspaceId};
use super::{ShardSnapshot, load_replica_snapshots};
use crate::node::Node;
use crate::peer::{MemberRequest, SnapshotChunk};

const CHUNK_BYTES: usize = 512 << 10;
const CHUNK_TIMEOUT: Duration = Duration::from_secs(3);
const SESSION_TIMEOUT: Duration = Duration::from_secs(10);

/// The snapshots that other nodes are downloading, by shard and session.
#[derive(Default)]
pub(crate) struct SnapshotSessions(Mutex<BTreeMap<(ShardId, u64), (ShardSnapshot, Instant)>>);

impl SnapshotSessions {
    /// Closes idle sessions, and returns the lowest index of a remaining snapshot of `shard`.
    /// Its recipient will need the entries after that index.
    pub(super) fn get_oldest_index(&self, shard: ShardId) -> Option<u64> {
        let mut sessions = self.0.lock();
        sessions.retain(|_, (_, last_use)| last_use.elapsed() < SESSION_TIMEOUT);
        let sessions = sessions.range((shard, 0)..=(shard, u64::MAX));
        sessions.map(|(_, (snapshot, _))| snapshot.applied.index).min()
    }
}

impl Node {
    pub(crate) fn serve_snapshot_chunk(
        &self,
        shard: ShardId,
        session: u64,
        cursor: Option<Bytes>,
    ) -> Result<SnapshotChunk> {
        let mut sessions = self.snapshot_sessions.0.lock();
        if cursor.is_none() && !sessions.contains_key(&(shard, session)) {
            let replicas = load_replica_snapshots(self.environment.index.snapshot());
            if let Some(snapshot) = self.check_index(replicas)?.remove(&shard) {
                sessions.insert((shard, session), (snapshot, Instant::now()));
            }
        }
        let Some((snapshot, last_use)) = sessions.get_mut(&(shard, session)) else {
            return Err(Error::unavailable(format!("shard {shard} has no snapshot {session}")));
        };
        *last_use = Instant::now();
        let snapshot = snapshot.clone();
        drop(sessions);

        let start = cursor.map(|key| [&key[..], &[0]].concat()).unwrap_or_default();
        let (mut rows, mut size) = (Vec::new(), 0);
        for row in snapshot.rows.scan(&start, KEYSPACE_END, Direction::Forward) {
            let (key, value) = self.check_index(row)?;
            size += key.len() + value.len();
            rows.push((key, value));
            if size >= CHUNK_BYTES {
                break;
            }
        }
        Ok(SnapshotChunk { state: snapshot.applied, rows })
    }
}

/// Copies one applied state of `shard` from `source` into `keyspace`.
pub(super) async fn download(
    node: &Arc<Node>,
    shard: ShardId,
    source: NodeId,
    keyspace: KeyspaceId,
) -> Result<AppliedState> {
    let session = node.draw_random();
    let (mut cursor, mut first_index) = (None, None);
    loop {
        let request = MemberRequest::FetchSnapshot { shard, session, cursor };
        let SnapshotChunk { state, rows } = node.call(source, request, CHUNK_TIMEOUT).await?;
        // A delayed first request can open the session again, on a newer state.
        if *first_index.get_or_insert(state.index) != state.index {
            return Err(Error::unavailable(format!("the snapshot of shard {shard} has changed")));
        }
        let Some((last_key, _)) = rows.last() else {
            node.environment.index.flush().await?;
            return Ok(state);
        };
        cursor = Some(last_key.clone());
        let batch = rows.into_iter().map(|(key, value)| (key, Some(value))).collect();
        node.environment.index.write(keyspace.qualify(batch));
    }
}
