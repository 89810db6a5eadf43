//! The entry point for client requests.

use std::sync::{Arc, OnceLock};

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
    pub async fn start(
        options: NodeOptions,
        environment: Environment,
    ) -> Result<Arc<Self>, StorageError> {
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
    pub async fn commit<'a>(
        &self,
        caller: impl Into<Caller<'a>>,
        request: &api::CommitRequest,
    ) -> Result<api::CommitResponse> {
        if request.confirmation_id != 0 {
            return crate::data::confirm_commit(self.get_node()?, caller.into(), request);
        }
        let mut commit =
            PendingCommit::begin(self.get_node()?.clone(), caller.into(), request, false).await?;
        commit.admit_call(tiermem_proto::limits::count_operations(request)).await?;
        if is_planted(Bug::LeakedCancelledCommit) {
            return Box::pin(crate::planted::leak_if_cancelled(commit.finish(None))).await;
        }
        commit.finish(None).await
    }

    /// Starts to serve `Memory.CommitStream`. It fails at once if this node does not lead.
    pub async fn begin_commit<'a>(
        &self,
        caller: impl Into<Caller<'a>>,
        header: &api::CommitRequest,
    ) -> Result<CommitUpload> {
        CommitUpload::begin(self.get_node()?.clone(), caller.into(), header).await
    }

    /// Serves `Memory.Read`.
    pub async fn read(
        &self,
        tenant: &str,
        request: &api::ReadRequest,
    ) -> Result<api::ReadResponse> {
        data::read_inline(self.get_node()?, tenant, request).await
    }

    /// Serves `Memory.Search` for one shard. If the response has `shard` and the request has not, the
    /// namespace spans shards, and needs `tiermem_search::search_shards`.
    pub async fn search(
        &self,
        tenant: &str,
        request: &api::SearchRequest,
    ) -> Result<api::SearchResponse> {
        // Without the type erasure, the `Send` check of a caller exceeds the recursion limit.
        futures::FutureExt::boxed(data::search(self.get_node()?, tenant, request, None)).await
    }

    /// As [`Self::search`], also for a request with `shard` and `text`, which calls the next shard.
    pub async fn search_with_sender(
        &self,
        tenant: &str,
        request: &api::SearchRequest,
        send_to_shard: &data::SendToShard,
    ) -> Result<api::SearchResponse> {
        let search = data::search(self.get_node()?, tenant, request, Some(send_to_shard));
        futures::FutureExt::boxed(search).await
    }

    /// Serves `Memory.ReadStream`. The stream is present if the response is `streamed`.
    pub async fn read_stream(
        &self,
        tenant: &str,
        request: &api::ReadRequest,
    ) -> Result<(api::ReadResponse, Option<DataStream>)> {
        data::read_stream(self.get_node()?, tenant, request).await
    }

    /// Serves `Memory.ExportGroup`.
    pub async fn export_group(
        &self,
        tenant: &str,
        request: &api::ExportGroupRequest,
    ) -> Result<data::ExportStream> {
        data::export_group(self.get_node()?, tenant, request).await
    }

    /// Serves `Memory.Stat`.
    pub async fn stat(
        &self,
        tenant: &str,
        request: &api::StatRequest,
    ) -> Result<api::StatResponse> {
        data::stat(self.get_node()?, tenant, request).await
    }

    /// Serves `Memory.Move`.
    pub async fn move_group(
        &self,
        tenant: &str,
        request: &api::MoveRequest,
    ) -> Result<api::MoveResponse> {
        data::move_group(self.get_node()?, tenant, request).await
    }

    /// Serves `Memory.Explain`.
    pub async fn explain(
        &self,
        tenant: &str,
        request: &api::ExplainRequest,
    ) -> Result<api::ExplainResponse> {
        data::explain(self.get_node()?, tenant, request).await
    }

    /// Serves `Memory.Prefetch`.
    pub async fn prefetch(
        &self,
        tenant: &str,
        request: &api::PrefetchRequest,
    ) -> Result<api::PrefetchResponse> {
        data::prefetch(self.get_node()?, tenant, request).await
    }

    /// Serves `Memory.SetOverrides`.
    pub async fn set_overrides<'a>(
        &self,
        caller: impl Into<Caller<'a>>,
        request: &api::SetOverridesRequest,
    ) -> Result<api::SetOverridesResponse> {
        data::set_overrides(self.get_node()?, caller.into(), request).await
    }

    /// Serves `Memory.GetOverrides`.
    pub async fn get_overrides(
        &self,
        tenant: &str,
        request: &api::GetOverridesRequest,
    ) -> Result<api::Overrides> {
        data::get_overrides(self.get_node()?, tenant, request).await
    }

    /// Serves `Memory.ListGroups`.
    pub async fn list_groups(
        &self,
        tenant: &str,
        request: &api::ListGroupsRequest,
    ) -> Result<api::NamePage> {
        data::list_groups(self.get_node()?, tenant, request).await
    }

    /// Serves `Memory.ListNamespaces` for the one shard `shard_id`.
    pub async fn list_namespaces(
        &self,
        tenant: &str,
        shard_id: u32,
        request: &api::ListNamespacesRequest,
    ) -> Result<api::NamePage> {
        data::list_namespaces(self.get_node()?, tenant, ShardId(shard_id), request).await
    }

    /// Serves `Memory.DeleteNamespace`.
    pub async fn delete_namespace<'a>(
        &self,
        caller: impl Into<Caller<'a>>,
        request: &api::DeleteNamespaceRequest,
    ) -> Result<api::DeleteNamespaceResponse> {
        data::delete_namespace(self.get_node()?, caller.into(), request).await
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
    pub async fn set_time_scale_once(
        &self,
        scale: f64,
        request_id: Option<api::RequestId>,
    ) -> Result<()> {
        cluster::set_time_scale(self.get_node()?, scale, request_id).await
    }

    /// Serves `Admin.DeclareLost`.
    pub async fn declare_lost(&self, request: &api::DeclareLostRequest) -> Result<()> {
        cluster::declare_lost(self.get_node()?, request).await
    }

    /// Serves `Admin.Erase`.
    pub async fn erase(&self, token: u64) -> Result<api::EraseResponse> {
        if token == 0 {
            return Err(Error::invalid_argument("token is 0; it must be a random nonzero number"));
        }
        let pending = self.list_activations_before_erasure().await?;
        if !pending.is_empty() {
            return Ok(api::EraseResponse { pending, ..Default::default() });
        }
        Ok(poll_erasure(&self.get_node()?.store, token).await)
    }

    /// Serves `Admin.ListArchiveClaims`.
    pub async fn list_archive_claims(&self) -> Result<Vec<api::ArchiveClaim>> {
        self.get_node()?.migrator.ownership.list_archive_claims().await
    }

    /// Serves `Admin.CreateArchiveHold`.
    pub async fn create_archive_hold(&self, id: &str) -> Result<()> {
        self.get_node()?.migrator.ownership.create_archive_hold(id).await
    }

    /// Serves `Admin.ForgetArchiveClaim`.
    pub async fn forget_archive_claim(&self, id: &str) -> Result<()> {
        self.get_node()?.migrator.ownership.forget_archive_claim(id).await
    }

    /// Serves `Admin.TakeArchiveOwnership`.
    pub async fn take_archive_ownership(&self) -> Result<()> {
        self.get_node()?.migrator.ownership.take_archive_ownership().await
    }

    /// Serves `Admin.CreateBackup`.
    pub async fn create_backup(&self, cursor: &[u8]) -> Result<api::CreateBackupResponse> {
        self.get_node()?.backups.create_backup(cursor, Ok(())).await
    }

    /// As [`Self::create_backup`], while the control group is unavailable with `error`.
    pub async fn create_shard_backups(
        &self,
        cursor: &[u8],
        error: Error,
    ) -> Result<api::CreateBackupResponse> {
        self.get_node()?.backups.create_backup(cursor, Err(error)).await
    }

    /// Serves `Admin.PlanStop`.
    pub async fn plan_stop(&self, request: &api::PlanStopRequest) -> Result<()> {
        cluster::plan_stop(self.get_node()?, request).await
    }

    /// Serves `Admin.Drain`.
    pub async fn drain(&self, name: &str) -> Result<()> {
        cluster::drain(self.get_node()?, name).await
    }

    /// Serves `Admin.SplitShard`.
    pub async fn split_shard(
        &self,
        request: &api::SplitShardRequest,
    ) -> Result<api::SplitShardResponse> {
        split_shard(self.get_node()?, request).await
    }

    /// Serves `Admin.RepairShard`. It returns a `halted_count` of 0 only if the shard has a leader.
    pub async fn repair_shard(
        &self,
        request: api::RepairShardRequest,
    ) -> Result<api::RepairShardResponse> {
        let (node, shard) = (self.get_node()?, ShardId(request.shard_id));
        let response = node.replicas.repair_shard(request).await?;
        if response.halted_count == 0
            && let Some(assignment) = node.member.get_map().shards.get(&shard)
        {
            let probe = tiermem_backup::require_range_leaders(&node.replicas, &assignment.range);
            probe.await.map_err(|error| {
                Error::unavailable(format!(
                    "shard {shard} has been repaired, but has not resumed: {error}; see `tiermem status`"
                ))
            })?;
        }
        Ok(response)
    }
}
