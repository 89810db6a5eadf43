//! Transfers the rows of a replica in chunks. The recipient pulls them.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tiermem_consensus::AppliedState;
use tiermem_proto::{Error, NodeId, Result, ShardId};
use tiermem_storage::index::{Direction, Index, IndexRead, WriteBatch};
use tiermem_transport::{Lane, PeerCall, split_by_size};
use tokio::time::Instant;

use crate::host::ReplicaHost;
use crate::keyspace::{KEYSPACE_END, KeyspaceId};
use crate::layout::{ShardSnapshot, load_replica_snapshots};

const CHUNK_BYTES: usize = 512 << 10;
/// Both ends handle this many bytes of rows at a time, which takes well under a millisecond.
const STEP_BYTES: usize = 16 << 10;
/// The charge of a step in the I/O scheduler. Rows cost more CPU time than payloads of their size.
const STEP_CHARGE_BYTES: u64 = 4 * STEP_BYTES as u64;
/// A download waits for a flush of the index after this many bytes.
const MAX_UNFLUSHED_BYTES: usize = 32 << 20;
const CHUNK_TIMEOUT: Duration = Duration::from_secs(3);
const SESSION_TIMEOUT: Duration = Duration::from_secs(10);

/// Fetches the rows after `cursor`. Without `cursor`, it opens `session` on the current state.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct FetchSnapshot {
    shard: ShardId,
    session: u64,
    cursor: Option<Bytes>,
}

impl PeerCall for FetchSnapshot {
    const NAME: &str = "FetchSnapshot";
    type Reply = SnapshotChunk;

    fn select_lane(&self) -> Lane {
        Lane::Background
    }

    fn estimate_reply_bytes(&self) -> usize {
        tiermem_proto::limits::MAX_PAYLOAD_BYTES
    }
}

#[derive(Serialize, Deserialize)]
struct SnapshotChunk {
    state: AppliedState,
    /// In key order; empty at the end.
    rows: Vec<(Bytes, Bytes)>,
}

pub(crate) fn register_calls(host: &Arc<ReplicaHost>) {
    host.member.calls.register(host, |host, FetchSnapshot { shard, session, cursor }| async move {
        if cursor.is_none() {
            host.member.tasks.spawn(close_idle_session(host.clone(), (shard, session)));
        }
        host.serve_snapshot_chunk(shard, session, cursor).await
    });
}

/// Closes the session `key` once it is idle, because its snapshot keeps deleted rows on the disk.
async fn close_idle_session(host: Arc<ReplicaHost>, key: (ShardId, u64)) {
    let mut deadline = Instant::now() + SESSION_TIMEOUT;
    loop {
        tokio::time::sleep_until(deadline).await;
        let mut sessions = host.snapshot_sessions.0.lock();
        match sessions.get(&key).map(|(_, last_use)| *last_use + SESSION_TIMEOUT) {
            Some(time) if time > Instant::now() => deadline = time,
            _ => return drop(sessions.remove(&key)),
        }
    }
}

impl ReplicaHost {
    /// The number of snapshots that are open for other nodes.
    pub fn count_snapshot_sessions(&self) -> usize {
        self.snapshot_sessions.0.lock().len()
    }

    /// Returns the snapshot of `session`, which a request without `cursor` opens.
    fn renew_snapshot_session(
        &self,
        shard: ShardId,
        session: u64,
        cursor: Option<&Bytes>,
    ) -> Result<ShardSnapshot> {
        let mut sessions = self.snapshot_sessions.0.lock();
        if cursor.is_none() && !sessions.contains_key(&(shard, session)) {
            let replicas = load_replica_snapshots(self.member.environment.index.snapshot());
            if let Some(snapshot) = self.member.check_index(replicas)?.remove(&shard) {
                sessions.insert((shard, session), (snapshot, Instant::now()));
            }
        }
        let Some((snapshot, last_use)) = sessions.get_mut(&(shard, session)) else {
            return Err(Error::unavailable(format!("shard {shard} has no snapshot {session}")));
        };
        *last_use = Instant::now();
        Ok(snapshot.clone())
    }

    /// Waits until foreground latency permits another step, and lets the waiting requests run.
    async fn pace_snapshot_step(&self) {
        self.segments.scheduler().acquire_step(STEP_CHARGE_BYTES).await;
        tokio::task::yield_now().await;
    }

    async fn serve_snapshot_chunk(
        &self,
        shard: ShardId,
        session: u64,
        mut cursor: Option<Bytes>,
    ) -> Result<SnapshotChunk> {
        let snapshot = self.renew_snapshot_session(shard, session, cursor.as_ref())?;
        // At a low background rate, a chunk ends early instead of timing out.
        let (mut rows, deadline) = (Vec::new(), Instant::now() + CHUNK_TIMEOUT / 8);
        let mut chunk_bytes = 0;
        while chunk_bytes < CHUNK_BYTES {
            self.pace_snapshot_step().await;
            let (step, step_bytes) =
                self.member.check_index(read_step(&snapshot, cursor.take()))?;
            cursor = step.last().map(|(key, _)| key.clone());
            rows.extend(step);
            chunk_bytes += step_bytes;
            if cursor.is_none() || Instant::now() >= deadline {
                break;
            }
        }
        Ok(SnapshotChunk { state: snapshot.applied, rows })
    }
}

/// Reads `STEP_BYTES` of the rows after `cursor`, or all that remain. Also returns their size.
fn read_step(
    snapshot: &ShardSnapshot,
    cursor: Option<Bytes>,
) -> tiermem_storage::Result<(Vec<(Bytes, Bytes)>, usize)> {
    let start = cursor.map(|key| [&key[..], &[0]].concat()).unwrap_or_default();
    let (mut rows, mut size) = (Vec::new(), 0);
    for row in snapshot.rows.scan(&start, KEYSPACE_END, Direction::Forward) {
        let (key, value) = row?;
        size += key.len() + value.len();
        rows.push((key, value));
        if size >= STEP_BYTES {
            break;
        }
    }
    Ok((rows, size))
}

/// Copies one applied state of `shard` from `source` into `keyspace`. It copies no row of a state in
/// which this node is no member.
pub(crate) async fn download(
    host: &Arc<ReplicaHost>,
    shard: ShardId,
    source: NodeId,
    keyspace: KeyspaceId,
) -> Result<AppliedState> {
    let session = host.member.draw_random();
    let (mut cursor, mut first_index) = (None, None);
    let mut writer = ChunkWriter { index: &*host.member.environment.index, unflushed_bytes: 0 };
    loop {
        let request = FetchSnapshot { shard, session, cursor };
        let SnapshotChunk { state, rows } =
            host.member.call(source, request, CHUNK_TIMEOUT).await?;
        if !state.membership.members.contains_key(&host.member.id) {
            return Ok(state);
        }
        // A delayed first request can open the session again, on a newer state.
        if *first_index.get_or_insert(state.index) != state.index {
            return Err(Error::unavailable(format!("the snapshot of shard {shard} has changed")));
        }
        let Some((last_key, _)) = rows.last() else {
            host.member.environment.index.flush().await?;
            return Ok(state);
        };
        cursor = Some(last_key.clone());
        let write_rows = async {
            for step in split_by_size(rows, STEP_BYTES as u64, |(key, value)| {
                (key.len() + value.len()) as u32
            }) {
                host.pace_snapshot_step().await;
                let batch = step.into_iter().map(|(key, value)| (key, Some(value))).collect();
                writer.write_chunk(keyspace.qualify(batch)).await?;
            }
            Result::<()>::Ok(())
        };
        // A flush can outlast `SESSION_TIMEOUT`, and each request renews the session.
        let renew_session = async {
            loop {
                tokio::time::sleep(SESSION_TIMEOUT / 4).await;
                let request = FetchSnapshot { shard, session, cursor: cursor.clone() };
                let _ = host.member.call(source, request, CHUNK_TIMEOUT).await;
            }
        };
        tokio::select! {
            biased;
            result = write_rows => result?,
            () = renew_session => {}
        }
    }
}

/// Bounds the memory of a download, because [`Index::write`] never waits for the disk.
struct ChunkWriter<'a> {
    index: &'a dyn Index,
    unflushed_bytes: usize,
}

impl ChunkWriter<'_> {
    async fn write_chunk(&mut self, batch: WriteBatch) -> Result<()> {
        for (key, value) in &batch {
            self.unflushed_bytes += key.len() + value.as_ref().map_or(0, Bytes::len);
        }
        self.index.write(batch);
        if self.unflushed_bytes >= MAX_UNFLUSHED_BYTES {
            self.index.flush().await?;
            self.unflushed_bytes = 0;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use tiermem_storage::index::MemoryIndex;

    use super::*;

    #[tokio::test]
    async fn unflushed_rows_of_a_download_are_bounded() {
        let (index, value) = (MemoryIndex::default(), Bytes::from(vec![0; 1 << 20]));
        let mut writer = ChunkWriter { index: &index, unflushed_bytes: 0 };
        for row_count in 1..100 {
            writer.write_chunk(vec![(vec![row_count].into(), Some(value.clone()))]).await.unwrap();
            let durable = index.copy_durable_state().snapshot();
            let durable_count = durable.scan(&[0], &[0xFF], Direction::Forward).count();
            assert_eq!(durable_count, usize::from(row_count / 32 * 32));
        }
    }
}
