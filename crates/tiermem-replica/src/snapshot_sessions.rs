//! The open snapshots, which limit the truncation of the log.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use tiermem_proto::ShardId;
use tokio::time::Instant;

use crate::layout::ShardSnapshot;

/// The snapshots that other nodes are downloading, by shard and session.
#[derive(Default)]
pub(crate) struct SnapshotSessions(pub Mutex<BTreeMap<(ShardId, u64), (ShardSnapshot, Instant)>>);

impl SnapshotSessions {
    /// Returns the lowest index of an open snapshot of `shard`.
    /// Its recipient will need the entries after that index.
    pub(crate) fn get_oldest_index(&self, shard: ShardId) -> Option<u64> {
        let sessions = self.0.lock();
        let sessions = sessions.range((shard, 0)..=(shard, u64::MAX));
        sessions.map(|(_, (snapshot, _))| snapshot.applied.index).min()
    }
}
