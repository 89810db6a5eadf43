//! Opens the stored replicas of a node.

use std::sync::Arc;

use tiermem_storage::Result;
use tiermem_storage::log::{LogWrite, StoredLog};

use crate::attachments::recovery;
use crate::event_loop::run_event_loop;
use crate::host::{ReplicaHost, ReplicaObserver};
use crate::input::select_loop;
use crate::layer_merges::run_layer_merges;
use crate::layout::{self, ReplicaRow};
use crate::lifecycle::{NodeReplicas, discard_keyspace};
use crate::log_writer::{run_idle_syncs, run_index_flusher, run_log_maintenance};
use crate::replica_set::ReplicaSet;
use crate::snapshot;

/// Opens the stored replicas and starts their tasks. `can_catch_up` tells whether peers that answer have
/// the committed entries of each shard.
pub async fn start_replicas<F: Future<Output = bool>>(
    host: &Arc<ReplicaHost>,
    observer: Arc<dyn ReplicaObserver>,
    can_catch_up: impl Fn() -> F,
) -> Result<()> {
    let inputs = host.inputs.lock().take().expect("the replicas are started once");
    let index = host.member.environment.index.snapshot();
    let (rows, keyspaces) = (ReplicaRow::load_all(&*index)?, layout::list_keyspaces(&*index)?);
    let logs = host.member.environment.log.load()?;
    let (mut logs, mut attachments) =
        recovery::recover_replicas(host, &rows, logs, can_catch_up).await?;
    crate::control::register_calls(host);
    crate::discard_permit::register_calls(host);
    crate::leader_calls::register_calls(host);
    snapshot::register_calls(host);
    let loop_count = inputs.len();
    let create_set = |_| ReplicaSet::new(host.clone(), observer.clone());
    let mut sets = Vec::from_iter((0..loop_count).map(create_set));
    for &keyspace in &keyspaces {
        if rows.values().flat_map(|row| row.layers.list_keyspaces()).all(|used| used != keyspace) {
            discard_keyspace(host, keyspace);
        }
    }
    let map = host.member.get_map();
    for (id, row) in rows {
        let set = &mut sets[select_loop(id, loop_count)];
        set.tombstones.insert(id, row.tombstone);
        if row.applied.index > 0 {
            let hosted = set.open_replica(id, row, logs.remove(&id).unwrap_or_default());
            attachments.remove(&id).unwrap_or_default().install(hosted);
            let result = hosted.load_range(host);
            if map.shards.get(&id).is_some_and(|shard| shard.replicas[0] == host.member.id) {
                hosted.replica.campaign();
            }
            set.halt_on_violation(id, result)?;
        }
    }
    for (id, log) in logs {
        let set = &mut sets[select_loop(id, loop_count)];
        // Entries are of no use without the state that they continue, but the vote still counts.
        if !log.entries.is_empty() {
            set.log_batch.needs_index_flush = true;
            set.log_batch.writes.push((id, LogWrite::ClearEntries));
        }
        set.closed_logs.insert(id, StoredLog { entries: Vec::new(), ..log });
    }
    host.spawn_essential(run_idle_syncs(host.clone()));
    host.spawn_essential(run_log_maintenance(host.clone()));
    host.spawn_essential(run_index_flusher(host.clone()));
    host.spawn_essential(run_layer_merges(host.clone()));
    crate::row_repair::start(host);
    recovery::start_pin_checkpoints(host);
    host.member.tasks.spawn(crate::floors::run_floor_records(host.clone()));
    let last_keyspace = keyspaces.last().copied().unwrap_or_default();
    let replicas = Arc::new(NodeReplicas::new(host.clone(), sets, last_keyspace));
    for (index, receiver) in inputs.into_iter().enumerate() {
        host.spawn_essential(run_event_loop(replicas.clone(), index, receiver));
    }
    Ok(())
}
