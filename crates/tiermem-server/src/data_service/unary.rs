//! The calls with one request and one response. `memory.proto` describes their behavior.

use std::time::Duration;

use tiermem_client::Client;
use tiermem_node::{Caller, NodeService, read_small, report_term};
use tiermem_proto::{Error, Result, api, limits};
use tokio::time::Instant;

use super::{CallOptions, DataService, attach_request_id};
use crate::access::Metering;
use crate::gateway::Effect;
use crate::monitoring::ReadPathMetrics;

/// A move takes as long as its group is large, so the deadline of the caller is the real limit.
const FORWARDED_MOVE_TIMEOUT: Duration = Duration::from_secs(3600);

/// The calls for a task of [`DataService::spawn_stream`]. They are never forwarded, and need not watch for
/// the end of the boot.
impl DataService {
    pub async fn commit_locally(
        &self,
        deadline: Option<Instant>,
        request: &api::CommitRequest,
    ) -> Result<api::CommitResponse> {
        let options = CallOptions { deadline, may_forward: false };
        let commit = |caller| self.service.commit(caller, request);
        let result = self
            .run_call(options, request, Effect::Possible, Metering::for_commit(request), commit)
            .await;
        attach_request_id(result, request.request_id)
    }

    /// Returns a `streamed` response without data if the client must repeat the read as a stream. With
    /// `condition`, the client accepts an unconfirmed result, for which that is set.
    pub async fn read_small<'a>(
        &'a self,
        deadline: Option<Instant>,
        request: &api::ReadRequest,
        condition: Option<&mut Option<api::ReadCondition>>,
    ) -> Result<api::ReadResponse> {
        let options = CallOptions { deadline, may_forward: false };
        let read = |caller: Caller<'a>| async move {
            read_small(self.service.get_node()?, caller.tenant, request, condition).await
        };
        let response =
            self.run_call(options, request, Effect::None, Metering::Counted, read).await?;
        if response.streamed {
            self.gateway.access.defer_read(&self.principal);
        }
        Ok(response)
    }

    /// The read that `query` belongs to is counted for the request rate, so the query is not.
    pub async fn report_term(&self, query: api::TermQuery) -> Result<api::TermReport> {
        self.authorize("term_query", None, Metering::Exempt).await?;
        self.get_read_path_metrics().record_term_query(query.needs_quorum);
        report_term(self.service.get_node()?, query).await
    }

    pub fn get_read_path_metrics(&self) -> &ReadPathMetrics {
        &self.gateway.request_metrics.read_paths
    }
}

impl DataService {
    pub async fn commit(
        &self,
        options: CallOptions,
        request: api::CommitRequest,
    ) -> Result<api::CommitResponse> {
        let (request_id, metering) = (request.request_id, Metering::for_commit(&request));
        let write =
            async |service: &NodeService, caller: Caller<'_>, request: &api::CommitRequest| {
                let response = service.commit(caller, request).await?;
                // After a split, this node may lead the group of a stream that it has forwarded.
                if request.confirmation_id != 0
                    && response.version == 0
                    && options.may_forward
                    && self.gateway.get_forwarder(caller.tenant)?.is_forwarding_stream(request)
                {
                    return Err(Error::not_leader(None));
                }
                Ok(response)
            };
        let forward = async |client: Client, request| client.commit(request).await;
        let call = self.dispatch(options, request, Effect::Possible, metering, write, forward);
        attach_request_id(call.await, request_id)
    }

    pub async fn read(
        &self,
        options: CallOptions,
        request: api::ReadRequest,
    ) -> Result<api::ReadResponse> {
        let forward = async |client: Client, request| client.read(request).await;
        self.dispatch_query(options, request, NodeService::read, forward).await
    }

    pub async fn stat(
        &self,
        options: CallOptions,
        request: api::StatRequest,
    ) -> Result<api::StatResponse> {
        let forward = async |client: Client, request| client.stat(request).await;
        self.dispatch_query(options, request, NodeService::stat, forward).await
    }

    pub async fn move_group(
        &self,
        options: CallOptions,
        request: api::MoveRequest,
    ) -> Result<api::MoveResponse> {
        let move_group =
            async |service: &NodeService, caller: Caller<'_>, request: &api::MoveRequest| {
                service.move_group(caller.tenant, request).await
            };
        let forward = async |client: Client, request| {
            client.with_timeout(FORWARDED_MOVE_TIMEOUT).move_group(request).await
        };
        self.dispatch(options, request, Effect::Possible, Metering::Counted, move_group, forward)
            .await
    }

    pub async fn explain(
        &self,
        options: CallOptions,
        request: api::ExplainRequest,
    ) -> Result<api::ExplainResponse> {
        let forward = async |client: Client, request| client.explain(request).await;
        self.dispatch_query(options, request, NodeService::explain, forward).await
    }

    pub async fn prefetch(
        &self,
        options: CallOptions,
        request: api::PrefetchRequest,
    ) -> Result<api::PrefetchResponse> {
        let forward = async |client: Client, request| client.prefetch(request).await;
        self.dispatch_query(options, request, NodeService::prefetch, forward).await
    }

    pub async fn set_overrides(
        &self,
        options: CallOptions,
        request: api::SetOverridesRequest,
    ) -> Result<api::SetOverridesResponse> {
        let (request_id, metering) = (request.request_id, Metering::Counted);
        let write = async |service: &NodeService,
                           caller: Caller<'_>,
                           request: &api::SetOverridesRequest| {
            service.set_overrides(caller, request).await
        };
        let forward = async |client: Client, request| client.set_overrides(request).await;
        let call = self.dispatch(options, request, Effect::Possible, metering, write, forward);
        attach_request_id(call.await, request_id)
    }

    pub async fn get_overrides(
        &self,
        options: CallOptions,
        request: api::GetOverridesRequest,
    ) -> Result<api::Overrides> {
        let forward = async |client: Client, request| client.get_overrides(request).await;
        self.dispatch_query(options, request, NodeService::get_overrides, forward).await
    }

    pub async fn list_groups(
        &self,
        options: CallOptions,
        mut request: api::ListGroupsRequest,
    ) -> Result<api::NamePage> {
        let map = self.service.get_node()?.member.get_map();
        let aliases = self.principal.find_cursor_aliases(&map, &request);
        aliases.restore_name(&mut request.cursor);
        let forward = async |client: Client, request| client.list_groups_page(request).await;
        let mut page =
            self.dispatch_query(options, request, NodeService::list_groups, forward).await?;
        aliases.hide_name(&mut page.next_cursor);
        Ok(page)
    }

    /// A token that is limited to some namespaces gets only their names, also as its cursor.
    pub async fn list_namespaces(
        &self,
        options: CallOptions,
        request: api::ListNamespacesRequest,
    ) -> Result<api::NamePage> {
        let Some(readable_names) = self.principal.list_readable_namespaces() else {
            return self.list_tenant_namespaces(options, request).await;
        };
        let page_length = limits::resolve_page_length(request.limit)?;
        let mut page = api::NamePage::default();
        for name in readable_names {
            // A name is the first of all names that have it as their prefix.
            let (prefix, cursor) = (name.to_owned(), String::new());
            let lookup = api::ListNamespacesRequest { prefix, cursor, limit: 1, ..request };
            let found = self.list_tenant_namespaces(options, lookup).await?;
            let is_selected = name.starts_with(&request.prefix) && *request.cursor < *name;
            page.names.extend(found.names.into_iter().filter(|found| is_selected && found == name));
            // A range only shrinks, so the shard after the latest one has all that the lookups have missed.
            page.next_shard_id = found.next_shard_id;
        }
        if page.names.len() > page_length {
            page.names.truncate(page_length);
            page.next_cursor.clone_from(&page.names[page_length - 1]);
        }
        Ok(page)
    }

    async fn list_tenant_namespaces(
        &self,
        options: CallOptions,
        request: api::ListNamespacesRequest,
    ) -> Result<api::NamePage> {
        let forward = async |client: Client, request| client.list_namespaces_page(request).await;
        let Some(shard_id) = request.shard_id else {
            let caller = self.authorize("list", None, Metering::Counted).await?;
            // Without a cluster, the forwarder would retry until its timeout.
            self.service.get_node()?;
            return forward(self.gateway.get_caller_forwarder(caller)?, request).await;
        };
        self.dispatch_query(
            options,
            request,
            |service, tenant, request| service.list_namespaces(tenant, shard_id, request),
            forward,
        )
        .await
    }

    pub async fn delete_namespace(
        &self,
        options: CallOptions,
        request: api::DeleteNamespaceRequest,
    ) -> Result<api::DeleteNamespaceResponse> {
        let (request_id, metering) = (request.request_id, Metering::Exempt);
        let write = async |service: &NodeService,
                           caller: Caller<'_>,
                           request: &api::DeleteNamespaceRequest| {
            service.delete_namespace(caller, request).await
        };
        let forward = async |client: Client, request: api::DeleteNamespaceRequest| {
            client.delete_namespace(request).await
        };
        let call = self.dispatch(options, request, Effect::Possible, metering, write, forward);
        attach_request_id(call.await, request_id)
    }

    /// Issues an ID for a client that does not track the cluster time. The routing is partial.
    pub async fn issue_request_id(&self) -> Result<(api::RequestId, api::Routing)> {
        let known_map_version = self.service.get_node()?.member.get_map().version;
        let request = api::GetRoutingRequest { known_map_version, ..Default::default() };
        let routing = self.get_routing(request).await?;
        let request_id = match self.service.get_confirmed_request_time_us() {
            Some(issue_time_us) if !routing.is_time_unconfirmed => {
                let (nonce_high, nonce_low) = rand::random();
                api::RequestId { issue_time_us, nonce_high, nonce_low }
            }
            _ => {
                self.gateway.get_forwarder(self.principal.get_tenant())?.create_request_id().await?
            }
        };
        Ok((request_id, routing))
    }

    pub async fn get_routing(&self, request: api::GetRoutingRequest) -> Result<api::Routing> {
        self.authorize("get_routing", None, Metering::Exempt).await?;
        let member = &self.service.get_node()?.member;
        let sampled_bounds = match request.verify_time {
            true => Some(member.clock.sample_bounds().await?.into()),
            false => None,
        };
        let mut routing = self.service.get_routing_since(request)?;
        routing.time_bounds = sampled_bounds.or(routing.time_bounds);
        routing.unreachable_node_ids = self.gateway.list_unreachable_node_ids();
        Ok(self.principal.redact_routing(&member.get_map(), routing))
    }
}
