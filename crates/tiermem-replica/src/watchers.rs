//! Wakes the tasks that wait for a change of one group.
//!
//! Invariant: a signal follows the write that makes the change visible to [`Shard::take_snapshot`]. A task
//! that obtains the signals before its snapshot therefore misses no change.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::select;
use parking_lot::Mutex;
use tiermem_proto::GroupKey;
use tiermem_shard::watched_rows;
use tiermem_storage::index::Changes;
use tokio::sync::Notify;

use crate::shard::Shard;

#[derive(Default)]
struct WatchedRow {
    signal: Arc<Notify>,
    watcher_count: usize,
    /// The result of [`watched_rows::find_incarnation`] at the latest change.
    incarnation: Option<u64>,
}

/// The watched rows of one replica, by key.
#[derive(Default)]
pub(crate) struct Watchers(Mutex<BTreeMap<Vec<u8>, WatchedRow>>);

impl Watchers {
    /// Wakes the watchers of the groups whose version `changes` may have changed.
    pub fn signal_changes(&self, changes: &Changes) {
        let mut rows = self.0.lock();
        if rows.is_empty() {
            return;
        }
        for (key, value) in changes.list_rows().filter(|(key, _)| watched_rows::is_watchable(key)) {
            let Some(row) = rows.get_mut(key) else { continue };
            let incarnation = watched_rows::find_incarnation(key, value);
            let previous = std::mem::replace(&mut row.incarnation, incarnation);
            if incarnation.is_none() || incarnation != previous {
                row.signal.notify_waiters();
            }
        }
    }

    /// Wakes all watchers, because a split may have taken their groups away.
    pub fn signal_all(&self) {
        self.0.lock().values().for_each(|row| row.signal.notify_waiters());
    }
}

/// The registration of one task for the changes of one group.
pub struct GroupWatcher<'a> {
    shard: &'a Shard,
    rows: [(Vec<u8>, Arc<Notify>); 2],
}

impl<'a> GroupWatcher<'a> {
    /// Registers for the changes of `group` in `shard`.
    pub fn register(shard: &'a Shard, group: &GroupKey) -> Self {
        let mut watched = shard.watchers.0.lock();
        let rows = watched_rows::list_keys(group).map(|key| {
            let row = watched.entry(key.clone()).or_default();
            row.watcher_count += 1;
            (key, row.signal.clone())
        });
        Self { shard, rows }
    }

    /// The future completes once the group may have changed after this call, or has left the shard.
    pub fn subscribe(&self) -> impl Future<Output = ()> {
        let [group_change, namespace_change] = self.rows.each_ref().map(|row| row.1.notified());
        async {
            select(std::pin::pin!(group_change), std::pin::pin!(namespace_change)).await;
        }
    }
}

impl Drop for GroupWatcher<'_> {
    fn drop(&mut self) {
        let mut watched = self.shard.watchers.0.lock();
        for (key, _) in &self.rows {
            let row = watched.get_mut(key).expect("the row has this watcher");
            row.watcher_count -= 1;
            if row.watcher_count == 0 {
                watched.remove(key);
            }
        }
    }
}
