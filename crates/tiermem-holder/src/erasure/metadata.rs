//! The last step of a pass: rewrites the index and the Raft log without what has been removed.

use std::collections::BTreeMap;

use tiermem_consensus::RecoveryState;
use tiermem_proto::durable_fs::{refuse_links, remove_directory};
use tiermem_proto::{Error, Result, ShardId};
use tiermem_replica::has_surplus_keyspaces;
use tiermem_storage::StorageError;
use tiermem_storage::log::LogWrite;
use tokio::time::sleep;

use super::{POLL_INTERVAL, wait_until_done};
use crate::store::PayloadStore;

/// Removes all entries that the replicas have applied, and all rows that they have deleted.
pub(super) async fn erase_metadata(store: &PayloadStore) -> Result<()> {
    let (state, environment) = (&store.erasure, &store.member.environment);
    let shards = store.replicas.list_data_shards().into_iter();
    let floors: BTreeMap<_, _> = shards.map(|s| (s.id, s.get_view().applied.index)).collect();
    *store.replicas.log_floors.lock() = floors.clone();
    let mut truncations = Vec::new();
    let describe_wait = || {
        truncations.clear();
        for shard in store.replicas.list_data_shards() {
            let (Some(floor), first_index) =
                (floors.get(&shard.id), shard.get_view().first_log_index)
            else {
                continue;
            };
            if first_index <= *floor {
                return Ok(Some(format!("truncates the Raft log of shard {}", shard.id)));
            }
            store.replicas.log_floors.lock().remove(&shard.id);
            truncations.push((shard.id, LogWrite::TruncateBefore(first_index - 1)));
        }
        let has_surplus =
            store.member.check_index(has_surplus_keyspaces(&*environment.index.snapshot()))?;
        Ok(has_surplus
            .then(|| "waits until it has received, split or removed a replica".to_owned()))
    };
    wait_until_done(store, describe_wait).await?;

    state.set_activity("rewrites its index");
    state.progress.lock().is_purging_index = true;
    let purge_result = environment.index.purge().await;
    state.progress.lock().is_purging_index = false;
    stop_unless_transient(store, purge_result)?;
    state.set_activity("rewrites its Raft log");
    // The event loop has queued the same truncations, but they may not have been written yet.
    environment.log.append(truncations);
    stop_unless_transient(store, environment.log.purge(store.segments.scheduler()).await)?;

    let Some(path) = &environment.quarantine_path else { return Ok(()) };
    // It may have the last state of a shard.
    let describe_wait = || {
        let shard = store.find_inactive_shard().filter(|_| path.try_exists().unwrap_or(true));
        Ok(shard
            .map(|shard| format!("keeps its quarantine until it has caught up with shard {shard}")))
    };
    wait_until_done(store, describe_wait).await?;
    // The target of a link is not deleted, because it may be in use again.
    let directory = path.clone();
    let removal = tokio::task::spawn_blocking(move || {
        refuse_links(&directory).and_then(|()| remove_directory(&directory))
    })
    .await;
    (removal.unwrap_or_else(|error| Err(error.into())))
        .map_err(|error| Error::unavailable(format!("cannot delete {}: {error}", path.display())))
}

/// Returns once a pass purges the index, which waits for every earlier snapshot. The first check is
/// delayed, because most snapshots are dropped by then.
pub async fn wait_for_index_purge(store: &PayloadStore) {
    loop {
        sleep(POLL_INTERVAL).await;
        if store.erasure.progress.lock().is_purging_index {
            return;
        }
    }
}

fn stop_unless_transient(store: &PayloadStore, result: Result<(), StorageError>) -> Result<()> {
    match result {
        Err(error @ (StorageError::Full(_) | StorageError::Unavailable(_))) => Err(error.into()),
        result => store.member.check_index(result),
    }
}

impl PayloadStore {
    /// A shard that the map assigns to this node, and of which it has no active replica.
    pub fn find_inactive_shard(&self) -> Option<ShardId> {
        let map = self.member.get_map();
        let assigned = map.shards.iter().filter(|(_, s)| s.replicas.contains(&self.member.id));
        assigned.map(|(id, _)| *id).find(|id| {
            self.replicas
                .get_shard(*id)
                .is_none_or(|s| s.get_view().recovery_state != RecoveryState::Active)
        })
    }
}
