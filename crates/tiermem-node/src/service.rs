//! The entry point for client requests.
//!
//! The calls return boxed futures. An `async fn` is compiled, and checked for `Send`, again in each
//! crate that awaits it, which takes minutes for futures of this depth. The same holds for a generic
//! function, so those only convert their arguments.

use std::sync::{Arc, OnceLock};

use futures::future::BoxFuture;
use tiermem_config::Config;
use tiermem_control::ClusterMap;
use tiermem_holder::poll_erasure;
use tiermem_member::{Environment, NodeOptions};
use tiermem_proto::fault::{Bug, is_planted};
use tiermem_proto::{Error, Result, ShardId, api};
use tiermem_replica::Genesis;
use tiermem_storage::StorageError;
use tiermem_transport::CallRouter;

use crate::data::{Caller, CommitUpload, DataStream, PendingCommit};
use crate::node::Node;
use crate::split::split_shard;
use crate::{cluster, data, status};

/// One boot of a node. It answers `Unavailable` until it belongs to a cluster, and `NotLeader`
/// for the shards that it does not lead. Dropping the future of any call is safe.
pub struct NodeService {
    /// The identity and the settings of this boot.
    pub options: NodeOptions,
    /// The devices of this boot.
    pub environment: Environment,
    pub(crate) node: OnceLock<Arc<Node>>,
    pub(crate) genesis: OnceLock<Genesis>,
    /// Serializes the ways to become a member.
    pub(crate) join_lock: tokio::sync::Mutex<()>,
    pub(crate) join_calls: CallRouter,
    pub(crate) restore_state: crate::restore::RestoreState,
    /// The peer address of a member whose heartbeat arrived before this node had a cluster.
    pub(crate) heartbeat_sender: parking_lot::Mutex<Option<String>>,
}

impl NodeService {
    /// Resumes the stored membership, or waits for `init` and asks the seeds for their cluster.
    pub fn start(
        options: NodeOptions,
        environment: Environment,
    ) -> BoxFuture<'static, Result<Arc<Self>, StorageError>> {
        Box::pin(async move {
            let service = Arc::new(Self {
                options,
                environment,
                node: OnceLock::new(),
                genesis: OnceLock::new(),
                restore_state: Default::default(),
                join_lock: tokio::sync::Mutex::default(),
                join_calls: CallRouter::default(),
                heartbeat_sender: parking_lot::Mutex::default(),
            });
            service.register_join_calls();
            service.register_restore_calls();
            service.register_stored_file_calls();
            service.resume_or_join().await?;
            Ok(service)
        })
    }

    /// The subsystems, or `Unavailable` while the node belongs to no cluster.
    pub fn get_node(&self) -> Result<&Arc<Node>> {
        self.node.get().ok_or_else(|| {
            let advice = self.describe_earlier_files();
            Error::unavailable(format!(
                "node {:?} belongs to no cluster yet; {}",
                self.options.info.name,
                advice.as_deref().unwrap_or("run `tiermem restore` to recover a cluster from its backups, `tiermem init` for a new one, or start it with --join")
            ))
        })
    }

    /// The configuration of this node.
    pub fn config(&self) -> &Config {
        &self.options.config
    }

    /// The newest cluster map that this node has seen, with the lost nodes that it knows of.
    pub fn get_map(&self) -> Result<ClusterMap> {
        Ok(self.get_node()?.member.cluster.get_map_with_lost_nodes())
    }

    /// The number of open replicas, with the empty ones that the status of a drained node omits.
    pub fn count_replicas(&self) -> usize {
        self.node.get().map_or(0, |node| node.replicas.list_shards().len())
    }

    /// The admission control of this node.
    pub fn get_admission(&self) -> Result<&tiermem_admission::Admission> {
        Ok(&self.get_node()?.store.admission)
    }

    /// Serves `Memory.Commit`.
    pub fn commit<'a>(
        &'a self,
        caller: impl Into<Caller<'a>>,
        request: &'a api::CommitRequest,
    ) -> BoxFuture<'a, Result<api::CommitResponse>> {
        self.commit_as(caller.into(), request)
    }

    fn commit_as<'a>(
        &'a self,
        caller: Caller<'a>,
        request: &'a api::CommitRequest,
    ) -> BoxFuture<'a, Result<api::CommitResponse>> {
        Box::pin(async move {
            if request.confirmation_id != 0 {
                return crate::data::confirm_commit(self.get_node()?, caller, request);
            }
            let mut commit =
                PendingCommit::begin(self.get_node()?.clone(), caller, request, false).await?;
            commit.admit_call(tiermem_proto::limits::count_operations(request)).await?;
            if is_planted(Bug::LeakedCancelledCommit) {
                return Box::pin(crate::planted::leak_if_cancelled(commit.finish(None))).await;
            }
            commit.finish(None).await
        })
    }

    /// Starts to serve `Memory.CommitStream`. It fails at once if this node does not lead.
    pub fn begin_commit<'a>(
        &'a self,
        caller: impl Into<Caller<'a>>,
        header: &'a api::CommitRequest,
    ) -> BoxFuture<'a, Result<CommitUpload>> {
        self.begin_commit_as(caller.into(), header)
    }

    fn begin_commit_as<'a>(
        &'a self,
        caller: Caller<'a>,
        header: &'a api::CommitRequest,
    ) -> BoxFuture<'a, Result<CommitUpload>> {
        Box::pin(async move { CommitUpload::begin(self.get_node()?.clone(), caller, header).await })
    }

    /// Serves `Memory.Read`.
    pub fn read<'a>(
        &'a self,
        tenant: &'a str,
        request: &'a api::ReadRequest,
    ) -> BoxFuture<'a, Result<api::ReadResponse>> {
        Box::pin(async move { data::read_inline(self.get_node()?, tenant, request).await })
    }

    /// Serves `Memory.Search` for one shard. If the response has `shard` and the request has not, the
    /// namespace spans shards, and needs `tiermem_search::search_shards`.
    pub fn search<'a>(
        &'a self,
        tenant: &'a str,
        request: &'a api::SearchRequest,
    ) -> BoxFuture<'a, Result<api::SearchResponse>> {
        Box::pin(async move { data::search(self.get_node()?, tenant, request, None).await })
    }

    /// The cursors of the later shards of a search of a namespace. A recent split may be missing.
    pub fn list_search_cursors(
        &self,
        tenant: &str,
        request: &api::SearchRequest,
    ) -> Result<Vec<String>> {
        Ok(data::list_shard_cursors(self.get_node()?, tenant, request))
    }

    /// As [`Self::search`], also for a request with `shard` and `text`, which calls the next shard.
    pub fn search_with_sender<'a>(
        &'a self,
        tenant: &'a str,
        request: &'a api::SearchRequest,
        send_to_shard: &'a data::SendToShard,
    ) -> BoxFuture<'a, Result<api::SearchResponse>> {
        Box::pin(async move {
            data::search(self.get_node()?, tenant, request, Some(send_to_shard)).await
        })
    }

    /// Serves `Memory.ReadStream`. The stream is present if the response is `streamed`.
    pub fn read_stream<'a>(
        &'a self,
        tenant: &'a str,
        request: &'a api::ReadRequest,
    ) -> BoxFuture<'a, Result<(api::ReadResponse, Option<DataStream>)>> {
        Box::pin(async move { data::read_stream(self.get_node()?, tenant, request).await })
    }

    /// Serves `Memory.ExportGroup`.
    pub fn export_group<'a>(
        &'a self,
        tenant: &'a str,
        request: &'a api::ExportGroupRequest,
    ) -> BoxFuture<'a, Result<data::ExportStream>> {
        Box::pin(async move { data::export_group(self.get_node()?, tenant, request).await })
    }

    /// Reads the first response of `Watcher.Watch`.
    pub fn read_changes<'a>(
        &'a self,
        tenant: &'a str,
        request: &'a api::WatchRequest,
    ) -> BoxFuture<'a, Result<api::WatchResponse>> {
        Box::pin(async move { data::read_changes(self.get_node()?, tenant, request, false).await })
    }

    /// Reads a later response of a stream that has begun on this boot, without waiting.
    pub fn read_later_changes<'a>(
        &'a self,
        tenant: &'a str,
        request: &'a api::WatchRequest,
    ) -> BoxFuture<'a, Result<api::WatchResponse>> {
        Box::pin(async move { data::read_changes(self.get_node()?, tenant, request, true).await })
    }

    /// Waits until a response can follow the one with `known_version`, after which `request` continues.
    pub fn wait_for_changes<'a>(
        &'a self,
        tenant: &'a str,
        request: &'a api::WatchRequest,
        known_version: u64,
    ) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move {
            data::wait_for_changes(self.get_node()?, tenant, request, known_version).await
        })
    }

    /// Serves `Memory.Stat`.
    pub fn stat<'a>(
        &'a self,
        tenant: &'a str,
        request: &'a api::StatRequest,
    ) -> BoxFuture<'a, Result<api::StatResponse>> {
        Box::pin(async move { data::stat(self.get_node()?, tenant, request).await })
    }

    /// Serves `Memory.Move`.
    pub fn move_group<'a>(
        &'a self,
        tenant: &'a str,
        request: &'a api::MoveRequest,
    ) -> BoxFuture<'a, Result<api::MoveResponse>> {
        Box::pin(async move { data::move_group(self.get_node()?, tenant, request).await })
    }

    /// Serves `Memory.Explain`.
    pub fn explain<'a>(
        &'a self,
        tenant: &'a str,
        request: &'a api::ExplainRequest,
    ) -> BoxFuture<'a, Result<api::ExplainResponse>> {
        Box::pin(async move { data::explain(self.get_node()?, tenant, request).await })
    }

    /// Serves `Memory.Prefetch`.
    pub fn prefetch<'a>(
        &'a self,
        tenant: &'a str,
        request: &'a api::PrefetchRequest,
    ) -> BoxFuture<'a, Result<api::PrefetchResponse>> {
        Box::pin(async move { data::prefetch(self.get_node()?, tenant, request).await })
    }

    /// Serves `Memory.SetOverrides`.
    pub fn set_overrides<'a>(
        &'a self,
        caller: impl Into<Caller<'a>>,
        request: &'a api::SetOverridesRequest,
    ) -> BoxFuture<'a, Result<api::SetOverridesResponse>> {
        self.set_overrides_as(caller.into(), request)
    }

    fn set_overrides_as<'a>(
        &'a self,
        caller: Caller<'a>,
        request: &'a api::SetOverridesRequest,
    ) -> BoxFuture<'a, Result<api::SetOverridesResponse>> {
        Box::pin(async move { data::set_overrides(self.get_node()?, caller, request).await })
    }

    /// Serves `Memory.GetOverrides`.
    pub fn get_overrides<'a>(
        &'a self,
        tenant: &'a str,
        request: &'a api::GetOverridesRequest,
    ) -> BoxFuture<'a, Result<api::Overrides>> {
        Box::pin(async move { data::get_overrides(self.get_node()?, tenant, request).await })
    }

    /// Serves `Memory.ListGroups`.
    pub fn list_groups<'a>(
        &'a self,
        tenant: &'a str,
        request: &'a api::ListGroupsRequest,
    ) -> BoxFuture<'a, Result<api::NamePage>> {
        Box::pin(async move { data::list_groups(self.get_node()?, tenant, request).await })
    }

    /// Serves `Memory.ListNamespaces` for the one shard `shard_id`.
    pub fn list_namespaces<'a>(
        &'a self,
        tenant: &'a str,
        shard_id: u32,
        request: &'a api::ListNamespacesRequest,
    ) -> BoxFuture<'a, Result<api::NamePage>> {
        Box::pin(async move {
            data::list_namespaces(self.get_node()?, tenant, ShardId(shard_id), request).await
        })
    }

    /// Serves `Memory.DeleteNamespace`.
    pub fn delete_namespace<'a>(
        &'a self,
        caller: impl Into<Caller<'a>>,
        request: &'a api::DeleteNamespaceRequest,
    ) -> BoxFuture<'a, Result<api::DeleteNamespaceResponse>> {
        self.delete_namespace_as(caller.into(), request)
    }

    fn delete_namespace_as<'a>(
        &'a self,
        caller: Caller<'a>,
        request: &'a api::DeleteNamespaceRequest,
    ) -> BoxFuture<'a, Result<api::DeleteNamespaceResponse>> {
        Box::pin(async move { data::delete_namespace(self.get_node()?, caller, request).await })
    }

    /// Serves `Memory.GetRouting`.
    pub fn get_routing(&self) -> Result<api::Routing> {
        self.get_routing_since(api::GetRoutingRequest::default())
    }

    /// Serves `Memory.GetRouting` for a caller that may have a map.
    pub fn get_routing_since(&self, request: api::GetRoutingRequest) -> Result<api::Routing> {
        Ok(status::describe_routing(self.get_node()?, request))
    }

    /// The `cluster_time_us` of the routing, if it is confirmed. It wakes no idle replica.
    pub fn get_confirmed_request_time_us(&self) -> Option<u64> {
        let node = self.node.get()?;
        Some(node.member.get_map().convert_to_request_time(node.member.get_confirmed_time_us()?))
    }

    /// As [`crate::observe_node`], and makes the node detect the failures of its peers promptly.
    pub fn get_node_status(&self) -> api::NodeStatus {
        status::describe_node(self)
    }

    /// Serves `Admin.SetTimeScale`.
    pub async fn set_time_scale(&self, scale: f64) -> Result<()> {
        self.set_time_scale_once(scale, None).await
    }

    /// As [`Self::set_time_scale`], without an effect if `request_id` has been applied.
    pub fn set_time_scale_once(
        &self,
        scale: f64,
        request_id: Option<api::RequestId>,
    ) -> BoxFuture<'_, Result<()>> {
        Box::pin(async move { cluster::set_time_scale(self.get_node()?, scale, request_id).await })
    }

    /// Serves `Admin.DeclareLost`.
    pub fn declare_lost<'a>(
        &'a self,
        request: &'a api::DeclareLostRequest,
    ) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move { cluster::declare_lost(self.get_node()?, request).await })
    }

    /// Serves `Admin.Erase`.
    pub fn erase(&self, token: u64) -> BoxFuture<'_, Result<api::EraseResponse>> {
        Box::pin(async move {
            if token == 0 {
                return Err(Error::invalid_argument(
                    "token is 0; it must be a random nonzero number",
                ));
            }
            let pending = self.list_activations_before_erasure().await?;
            if !pending.is_empty() {
                return Ok(api::EraseResponse { pending, ..Default::default() });
            }
            Ok(poll_erasure(&self.get_node()?.store, token).await)
        })
    }

    /// Serves `Admin.ListArchiveClaims`.
    pub fn list_archive_claims(&self) -> BoxFuture<'_, Result<Vec<api::ArchiveClaim>>> {
        Box::pin(async move { self.get_node()?.migrator.ownership.list_archive_claims().await })
    }

    /// Serves `Admin.CreateArchiveHold`.
    pub fn create_archive_hold<'a>(&'a self, id: &'a str) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move { self.get_node()?.migrator.ownership.create_archive_hold(id).await })
    }

    /// Serves `Admin.ForgetArchiveClaim`.
    pub fn forget_archive_claim<'a>(&'a self, id: &'a str) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move { self.get_node()?.migrator.ownership.forget_archive_claim(id).await })
    }

    /// Serves `Admin.TakeArchiveOwnership`.
    pub fn take_archive_ownership(&self) -> BoxFuture<'_, Result<()>> {
        Box::pin(async move { self.get_node()?.migrator.ownership.take_archive_ownership().await })
    }

    /// Serves `Admin.CreateBackup`.
    pub fn create_backup<'a>(
        &'a self,
        cursor: &'a [u8],
    ) -> BoxFuture<'a, Result<api::CreateBackupResponse>> {
        Box::pin(async move { self.get_node()?.backups.create_backup(cursor, Ok(())).await })
    }

    /// As [`Self::create_backup`], while the control group is unavailable with `error`.
    pub fn create_shard_backups<'a>(
        &'a self,
        cursor: &'a [u8],
        error: Error,
    ) -> BoxFuture<'a, Result<api::CreateBackupResponse>> {
        Box::pin(async move { self.get_node()?.backups.create_backup(cursor, Err(error)).await })
    }

    /// Serves `Admin.PlanStop`.
    pub fn plan_stop<'a>(&'a self, request: &'a api::PlanStopRequest) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move { cluster::plan_stop(self.get_node()?, request).await })
    }

    /// Serves `Admin.Drain`.
    pub fn drain<'a>(&'a self, name: &'a str) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move { cluster::drain(self.get_node()?, name).await })
    }

    /// Serves `Admin.SplitShard`.
    pub fn split_shard<'a>(
        &'a self,
        request: &'a api::SplitShardRequest,
    ) -> BoxFuture<'a, Result<api::SplitShardResponse>> {
        Box::pin(async move { split_shard(self.get_node()?, request).await })
    }

    /// Serves `Admin.RepairShard`. It returns a `halted_count` of 0 only if the shard has a leader.
    pub fn repair_shard(
        &self,
        request: api::RepairShardRequest,
    ) -> BoxFuture<'_, Result<api::RepairShardResponse>> {
        Box::pin(async move {
            let (node, shard) = (self.get_node()?, ShardId(request.shard_id));
            let response = node.replicas.repair_shard(request).await?;
            if response.halted_count == 0
                && let Some(assignment) = node.member.get_map().shards.get(&shard)
            {
                let probe =
                    tiermem_backup::require_range_leaders(&node.replicas, &assignment.range);
                probe.await.map_err(|error| {
                Error::unavailable(format!(
                    "shard {shard} has been repaired, but has not resumed: {error}; see `tiermem status`"
                ))
            })?;
            }
            Ok(response)
        })
    }
}
