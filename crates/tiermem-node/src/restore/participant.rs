//! The part of one node in a restore: it loads its replicas, and then starts as a member.
//!
//! The plan and the loaded replicas are a row of the index, so a restart loses only the replicas that
//! were being loaded. That row is replaced with the membership in one write. No replica counts as
//! rejoined, so a shard starts as it does after a power cut.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tiermem_backup::restore::{LoadError, RestoreOptions, RestorePlan, load_replica};
use tiermem_control::{ClusterMap, RestoreOrigin};
use tiermem_member::ClusterRecord;
use tiermem_member::node_rows::{RESTORE_KEY, encode_row, load_row};
use tiermem_proto::codec::Extension;
use tiermem_proto::fault::reach_failpoint;
use tiermem_proto::{BootId, Error, NodeId, PackId, Result, ShardId, VOTER_COUNT};
use tiermem_replica::{
    Genesis, KeyspaceId, create_initial_rows, delete_keyspace, has_surplus_keyspaces,
    list_initial_keyspaces,
};
use tiermem_storage::pack::PackStore;
use tiermem_storage::{StorageError, Tasks};
use tiermem_transport::{Lane, PeerCall};
use tokio::sync::Mutex;

use crate::NodeService;

const FORMAT_VERSION: u8 = 1;
/// While one replica waits for the archive or for a flush, the others use the CPU.
const REPLICA_CONCURRENCY: usize = 4;

/// The value of the row [`RESTORE_KEY`].
#[derive(Serialize, Deserialize)]
struct RestoreRow {
    format_version: u8,
    loaded_shards: BTreeSet<ShardId>,
    plan: RestorePlan,
}

/// What a node reports of its plan.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Progress {
    pub origin: RestoreOrigin,
    pub options: RestoreOptions,
    pub cluster_id: BootId,
    /// It identifies the nodes of the plan.
    pub claim_id: u64,
    pub cluster_replica_count: u32,
    pub loaded_count: u32,
    /// All replicas of the node are loaded and durable.
    pub is_loaded: bool,
    /// Why the load has stopped. It is reported once, and the next poll resumes the load.
    pub failure: Option<Error>,
    pub extension: Extension<ProgressExtension>,
}

/// The fields that version 6 has added to [`Progress`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct ProgressExtension {
    /// The object whose damaged rows have caused `failure`.
    pub damaged_object: Option<PackId>,
    /// Once `is_loaded`: the shards that this node has checked, and whose backups lack payloads.
    pub incomplete_shards: BTreeSet<ShardId>,
    /// The packs that the backups of `incomplete_shards` mark as damaged.
    pub marked_packs: BTreeSet<PackId>,
}

/// Starts or resumes the load, if the node has a plan.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct PollRestore;

impl PeerCall for PollRestore {
    const NAME: &str = "PollRestore";
    type Reply = Option<Progress>;
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct GetPlan;

impl PeerCall for GetPlan {
    const NAME: &str = "GetRestorePlan";
    type Reply = Option<RestorePlan>;

    fn select_lane(&self) -> Lane {
        Lane::Background
    }
}

/// Replaces or discards the plan.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct SetPlan(pub Option<RestorePlan>);

impl PeerCall for SetPlan {
    const NAME: &str = "SetRestorePlan";
    type Reply = ();

    fn select_lane(&self) -> Lane {
        Lane::Background
    }
}

/// Starts the node as a member, if it has loaded the plan with this restore ID.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct FinishRestore(pub u64);

impl PeerCall for FinishRestore {
    const NAME: &str = "FinishRestore";
    type Reply = ();
}

/// Asks a member for the number of shards that have no backup since the restore.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct PollFirstBackups;

impl PeerCall for PollFirstBackups {
    const NAME: &str = "PollFirstBackups";
    type Reply = u32;
}

/// The state of a restore within one boot.
#[derive(Default)]
pub(crate) struct RestoreState {
    /// Serializes the calls that this node coordinates. It has the last plan that they have created, because a
    /// node of cluster version 6 returns a plan without its extension.
    pub(super) coordination: Mutex<Option<RestorePlan>>,
    /// Locked while the row changes.
    load: Mutex<Load>,
    /// A load holds it until it has ended or been dropped, so two never write at once.
    keyspaces: Mutex<()>,
}

#[derive(Default)]
enum Load {
    #[default]
    Stopped,
    Running(Tasks),
    Failed(LoadError),
    /// It has the shards whose backups lack payloads.
    Complete(ProgressExtension),
}

pub(super) fn count_replicas(map: &ClusterMap) -> u32 {
    (map.shards.len() * VOTER_COUNT) as u32
}

impl NodeService {
    pub(crate) fn register_restore_calls(self: &Arc<Self>) {
        let calls = &self.join_calls;
        calls.register(self, |service, PollRestore| async move { service.poll_load().await });
        calls.register(self, |service, PollFirstBackups| async move {
            service.get_node()?.backups.poll_first_backups().await
        });
        calls.register(self, |service, GetPlan| async move {
            Ok(service.read_restore_row()?.map(|row| row.plan))
        });
        calls.register(self, |service, SetPlan(plan)| async move {
            service.store_plan(plan).await?;
            service.poll_load().await.map(drop)
        });
        calls.register(self, |service, FinishRestore(id)| async move {
            service.finish_restore(id).await
        });
    }

    fn read_restore_row(&self) -> Result<Option<RestoreRow>, StorageError> {
        let index = self.environment.index.snapshot();
        match load_row(&*index, RESTORE_KEY)? {
            None | Some(FORMAT_VERSION) => load_row(&*index, RESTORE_KEY),
            Some(version) => Err(StorageError::Fatal(format!(
                "the unfinished restore has format version {version}, but this build reads version \
                 {FORMAT_VERSION}"
            ))),
        }
    }

    fn create_unfinished_error(&self) -> Error {
        Error::invalid_argument(format!(
            "node {:?} has an unfinished restore; repeat `tiermem restore`, or empty its directory",
            self.options.info.name
        ))
    }

    /// Fails if a restore has left rows, which the replicas of a new cluster would take for their own.
    pub(crate) async fn check_no_restore(&self) -> Result<()> {
        let _guard = self.join_lock.lock().await;
        let has_rows = self.node.get().is_none()
            && (self.read_restore_row()?.is_some()
                || has_surplus_keyspaces(&*self.environment.index.snapshot())?);
        if has_rows { Err(self.create_unfinished_error()) } else { Ok(()) }
    }

    /// Continues the restore of this node, because a node with `map` has started. Returns false if there
    /// is no restore, so that the node may join with empty replicas.
    pub(crate) async fn resume_restore(self: &Arc<Self>, map: &ClusterMap) -> Result<bool> {
        let Some(Progress { origin, is_loaded, .. }) = self.poll_load().await? else {
            return Ok(false);
        };
        if map.get_restore_id() != Some(origin.restore_id) {
            return Err(self.create_unfinished_error());
        }
        if is_loaded {
            self.finish_restore(origin.restore_id).await?;
        }
        Ok(true)
    }

    async fn store_plan(&self, plan: Option<RestorePlan>) -> Result<()> {
        let mut load = self.restore_state.load.lock().await;
        let _guard = self.join_lock.lock().await;
        if self.node.get().is_some() || self.read_restore_row()?.map(|row| row.plan) == plan {
            return Ok(());
        }
        if let Some(problem) = self.describe_earlier_files().filter(|_| plan.is_some()) {
            return Err(Error::invalid_argument(problem));
        }
        if let Load::Running(tasks) = std::mem::take(&mut *load) {
            tasks.stop();
        }
        self.environment.index.write(vec![match plan {
            Some(plan) => {
                let (format_version, loaded_shards) = (FORMAT_VERSION, BTreeSet::new());
                encode_row(RESTORE_KEY, &RestoreRow { format_version, loaded_shards, plan })
            }
            None => (RESTORE_KEY.into(), None),
        }]);
        Ok(self.environment.index.flush().await?)
    }

    async fn poll_load(self: &Arc<Self>) -> Result<Option<Progress>> {
        let mut load = self.restore_state.load.lock().await;
        let Some(row) = self.read_restore_row()? else { return Ok(None) };
        let mut progress = Progress {
            origin: row.plan.get_origin(),
            options: row.plan.options,
            cluster_id: row.plan.map.cluster_id,
            claim_id: row.plan.get_claim_id(),
            cluster_replica_count: count_replicas(&row.plan.map),
            loaded_count: row.loaded_shards.len() as u32,
            is_loaded: matches!(*load, Load::Complete(_)),
            failure: None,
            extension: Extension::default(),
        };
        match &*load {
            Load::Failed(LoadError { error, damaged_object }) => {
                progress.failure = Some(error.clone());
                progress.extension.0.damaged_object = *damaged_object;
                *load = Load::Stopped;
            }
            Load::Stopped => {
                let (service, tasks) = (self.clone(), self.environment.tasks.create_child());
                *load = Load::Running(tasks.clone());
                tasks.clone().spawn_background(async move {
                    let result = service.load_replicas(row, &tasks).await;
                    let mut load = service.restore_state.load.lock().await;
                    if !tasks.is_stopped() {
                        *load = result.map_or_else(Load::Failed, Load::Complete);
                    }
                });
            }
            Load::Complete(extension) => {
                progress.loaded_count += extension.incomplete_shards.len() as u32;
                progress.extension.0 = extension.clone();
            }
            Load::Running(_) => {}
        }
        Ok(Some(progress))
    }

    /// Returns the shards whose backups lack payloads. The row omits them, so a restart finds them again.
    async fn load_replicas(
        &self,
        row: RestoreRow,
        tasks: &Tasks,
    ) -> Result<ProgressExtension, LoadError> {
        let _keyspaces = self.restore_state.keyspaces.lock().await;
        let RestoreRow { loaded_shards, plan, .. } = row;
        let node = plan.map.resolve_node(&self.options.info.name)?;
        let packs = self.open_packs(plan.map.cluster_id);
        let mut replicas = list_initial_keyspaces(node, &plan.map);
        replicas.retain(|(shard, _)| !loaded_shards.contains(shard));
        let loads =
            stream::iter(replicas).map(|replica| self.load_keyspace(&packs, &plan, node, replica));
        let mut loads = loads.buffer_unordered(REPLICA_CONCURRENCY);
        let mut extension = ProgressExtension::default();
        while let Some((shard, marked_packs)) = loads.try_next().await? {
            if let Some(marked_packs) = marked_packs {
                extension.incomplete_shards.insert(shard);
                extension.marked_packs.extend(marked_packs);
                continue;
            }
            let _load = self.restore_state.load.lock().await;
            let row = self.read_restore_row().map_err(Error::from)?;
            if let Some(mut row) = row.filter(|_| !tasks.is_stopped()) {
                row.loaded_shards.insert(shard);
                self.environment.index.write(vec![encode_row(RESTORE_KEY, &row)]);
            }
        }
        self.environment.index.flush().await.map_err(Error::from)?;
        Ok(extension)
    }

    async fn load_keyspace(
        &self,
        packs: &PackStore,
        plan: &RestorePlan,
        node: NodeId,
        (shard, keyspace): (ShardId, KeyspaceId),
    ) -> Result<(ShardId, Option<BTreeSet<PackId>>), LoadError> {
        let index = &*self.environment.index;
        delete_keyspace(index, keyspace).await.map_err(Error::from)?;
        if shard == ShardId::CONTROL {
            return Ok((shard, None));
        }
        let checks_packs = plan.map.shards[&shard].replicas[0] == node;
        let prefix = keyspace.encode_prefix();
        Ok((shard, load_replica(packs, index, prefix, plan, shard, checks_packs).await?))
    }

    async fn finish_restore(&self, restore_id: u64) -> Result<()> {
        let load = self.restore_state.load.lock().await;
        if self.get_map().is_ok_and(|map| map.get_restore_id() == Some(restore_id)) {
            return Ok(());
        }
        let (row, name) = (self.read_restore_row()?, &self.options.info.name);
        let map =
            row.map(|row| row.plan.map).filter(|map| map.get_restore_id() == Some(restore_id));
        let (Some(map), Load::Complete(_)) = (map, &*load) else {
            return Err(Error::unavailable(format!("node {name:?} has not loaded its replicas")));
        };
        let node = map.resolve_node(name)?;
        reach_failpoint(node, "Restore.before_admission").await;
        let genesis =
            Genesis { boots: vec![BootId::default(); map.nodes.len()], map, init_token: None };
        let mut rows = create_initial_rows(node, &genesis);
        rows.push((RESTORE_KEY.into(), None));
        self.admit(ClusterRecord::new(node, genesis.map), rows).await
    }
}
