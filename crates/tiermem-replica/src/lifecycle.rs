//! The rare work that concerns several replicas: splits, snapshots, removals and leader transfers.
//!
//! Invariants:
//! - It holds the locks of all replica sets, so no event loop is within a round.
//! - It first completes the suspended outputs of all sets, so no other step sees a partly applied one.

mod all_replicas;
mod leader_transfer;
mod split;
mod successors;
mod summary;

use std::collections::BTreeMap;
use std::sync::Arc;

use tiermem_consensus::Tombstone;
use tiermem_proto::{NodeId, ShardId};
use tiermem_storage::Result;
use tiermem_storage::log::LogWrite;
use tokio::sync::{Mutex, MutexGuard};

use self::all_replicas::AllReplicas;
use self::leader_transfer::LeaderTransfer;
use self::successors::PendingSnapshot;
use crate::host::ReplicaHost;
use crate::hosted::HostedReplica;
use crate::input::{Input, LifecycleRequest};
use crate::keyspace::KeyspaceId;
use crate::layout::{self, ReplicaRow};
use crate::replica_set::{ReplicaSet, SuspendedOutput};
use crate::snapshot;

/// The replica sets of a node. Locks are taken in the order of the fields, and of `sets`.
pub(crate) struct NodeReplicas {
    pub host: Arc<ReplicaHost>,
    catalog: Mutex<Catalog>,
    sets: Vec<Mutex<ReplicaSet>>,
}

/// The state that belongs to no single set.
#[derive(Default)]
struct Catalog {
    pending_snapshots: BTreeMap<ShardId, PendingSnapshot>,
    last_keyspace: KeyspaceId,
    leader_transfer: LeaderTransfer,
}

/// Exclusive access to all replicas of the node.
struct Lifecycle<'a> {
    host: &'a Arc<ReplicaHost>,
    catalog: MutexGuard<'a, Catalog>,
    replicas: AllReplicas<'a>,
}

impl NodeReplicas {
    pub fn new(host: Arc<ReplicaHost>, sets: Vec<ReplicaSet>, last_keyspace: KeyspaceId) -> Self {
        let catalog = Mutex::new(Catalog { last_keyspace, ..Catalog::default() });
        Self { host, catalog, sets: sets.into_iter().map(Mutex::new).collect() }
    }

    /// Completes the suspended outputs and the lifecycle requests of all sets.
    pub async fn serve_requests(&self) -> Result<()> {
        self.run_exclusively(self.catalog.lock().await, |lifecycle| lifecycle.serve_requests())
            .await
    }

    /// Runs the periodic work, if any is due.
    pub async fn run_periodic_work(&self) -> Result<()> {
        let (catalog, member) = (self.catalog.lock().await, &self.host.member);
        let is_round_due = catalog.leader_transfer.is_round_due(member);
        if !is_round_due && catalog.pending_snapshots.is_empty() {
            return Ok(());
        }
        let run_work = |lifecycle: &mut Lifecycle<'_>| {
            if is_round_due {
                let Lifecycle { catalog, replicas, .. } = lifecycle;
                catalog.leader_transfer.run_round(member, &member.get_map(), replicas);
            }
            lifecycle.retry_pending_snapshots()
        };
        self.run_exclusively(catalog, run_work).await
    }

    /// Locks the set `index`. After an error or a panic of a holder, it waits for the node to stop.
    pub async fn lock_set(&self, index: usize) -> MutexGuard<'_, ReplicaSet> {
        let set = self.sets[index].lock().await;
        if set.is_poisoned { std::future::pending().await } else { set }
    }

    async fn run_exclusively<'a>(
        &'a self,
        catalog: MutexGuard<'a, Catalog>,
        run_work: impl FnOnce(&mut Lifecycle<'a>) -> Result<()>,
    ) -> Result<()> {
        let (mut sets, mut outputs) = (Vec::new(), Vec::new());
        for index in 0..self.sets.len() {
            let mut set = self.lock_set(index).await;
            set.is_poisoned = true;
            outputs.append(&mut set.suspended_outputs);
            sets.push(set);
        }
        let mut lifecycle = Lifecycle { host: &self.host, catalog, replicas: AllReplicas { sets } };
        outputs.into_iter().try_for_each(|output| lifecycle.complete_output(output))?;
        run_work(&mut lifecycle)?;
        for mut set in lifecycle.replicas.sets {
            set.dispatch();
            if let Some(id) = set.changed.first() {
                self.host.inbox.send(*id, Input::Wake);
            }
            set.is_poisoned = false;
        }
        Ok(())
    }
}

/// Deletes the rows of `keyspace` in the background.
pub(crate) fn discard_keyspace(host: &ReplicaHost, keyspace: KeyspaceId) {
    let index = host.member.environment.index.clone();
    host.spawn_essential(async move { layout::delete_keyspace(&*index, keyspace).await });
}

impl Lifecycle<'_> {
    fn serve_requests(&mut self) -> Result<()> {
        let mut requests = Vec::new();
        self.replicas.sets.iter_mut().for_each(|set| requests.append(&mut set.lifecycle_requests));
        for (id, request) in requests {
            match request {
                LifecycleRequest::Downloaded(source, keyspace, Ok(state)) => {
                    self.install_snapshot(id, PendingSnapshot { keyspace, state, source })?;
                }
                LifecycleRequest::Downloaded(_, keyspace, Err(error)) => {
                    tracing::debug!(shard = %id, %error, "cannot get a snapshot");
                    if let Some(hosted) = self.replicas.get_mut(&id) {
                        hosted.is_downloading = false;
                    }
                    self.discard_keyspace(keyspace);
                }
                LifecycleRequest::DownloadSkippedChild(sender) => {
                    self.download_skipped_child(id, sender)
                }
                LifecycleRequest::DiscardLayers(layers) => self.discard_layers(&layers),
                LifecycleRequest::RemoveDropped => {
                    let map = self.host.member.get_map();
                    if self.replicas.get(&id).is_some_and(|hosted| hosted.is_dropped(&map)) {
                        // A later split may reuse `id`, so the tombstone excludes no state.
                        self.remove_replica(id, Tombstone::default());
                    }
                }
                LifecycleRequest::Summarize(reply) => drop(reply.send(self.summarize_replicas())),
            }
        }
        Ok(())
    }

    fn get_replica(&mut self, id: ShardId) -> Option<&mut HostedReplica> {
        self.replicas.get_set_mut(id).get_replica(id)
    }

    fn create_empty_replica(&mut self, id: ShardId) {
        self.replicas.get_set_mut(id).create_empty_replica(id);
    }

    fn halt_on_violation<T>(&mut self, id: ShardId, result: Result<T>) -> Result<Option<T>> {
        self.replicas.get_set_mut(id).halt_on_violation(id, result)
    }

    /// Polls the replica `id`, and completes its output.
    fn process_replica(&mut self, id: ShardId) -> Result<()> {
        let set = self.replicas.get_set_mut(id);
        let Some(output) = set.collect_output(id)? else { return Ok(()) };
        set.apply_output(id, output)?.map_or(Ok(()), |output| self.complete_output(output))
    }

    fn complete_output(&mut self, suspended: SuspendedOutput) -> Result<()> {
        let SuspendedOutput { id, split, output } = suspended;
        if let Some(split) = split {
            let result = self.split_replica(id, split);
            if self.halt_on_violation(id, result)?.is_some()
                && let Some(remainder) = self.replicas.get_set_mut(id).apply_output(id, output)?
            {
                self.complete_output(remainder)?;
            }
        } else if let Some(tombstone) = output.removal
            && self.prepare_removal(id, tombstone)?
        {
            self.remove_replica(id, tombstone);
        } else if let Some(source) = output.snapshot_source.filter(|_| !self.is_awaiting_parent(id))
        {
            self.start_download(id, source);
        }
        Ok(())
    }

    /// Downloads a snapshot for the hosted replica `id`, unless a download is running.
    fn start_download(&mut self, id: ShardId, source: NodeId) {
        let hosted = &mut self.replicas[&id];
        if !std::mem::replace(&mut hosted.is_downloading, true) {
            hosted.download_count += 1;
            let (host, keyspace) = (self.host.clone(), self.allocate_keyspace());
            self.host.member.tasks.spawn(async move {
                let result = snapshot::download(&host, id, source, keyspace).await;
                let request = LifecycleRequest::Downloaded(source, keyspace, result);
                host.inbox.send(id, Input::Lifecycle(request));
            });
        }
    }

    fn remove_replica(&mut self, id: ShardId, tombstone: Tombstone) {
        let set = self.replicas.get_set_mut(id);
        let Some(mut hosted) = set.replicas.remove(&id) else { return };
        tracing::info!(shard = %id, tombstone.index, "removing the replica");
        hosted.stop_leading(self.host);
        self.host.shards.write().remove(&id);
        let tombstone = std::cmp::max_by_key(tombstone, hosted.row.tombstone, |t| t.get_position());
        set.tombstones.insert(id, tombstone);
        let row = ReplicaRow { tombstone, ..ReplicaRow::default() };
        self.host.member.environment.index.write(vec![row.to_row(id)]);
        set.log_batch.needs_index_flush = true;
        set.log_batch.writes.push((id, LogWrite::Remove));
        hosted.shard.freeze();
        self.discard_layers(&hosted.row.layers);
    }

    fn allocate_keyspace(&mut self) -> KeyspaceId {
        self.catalog.last_keyspace.0 += 1;
        self.catalog.last_keyspace
    }

    fn discard_keyspace(&self, keyspace: KeyspaceId) {
        discard_keyspace(self.host, keyspace);
    }
}
