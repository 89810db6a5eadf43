//! The `Memory` service. A request runs on this node, and is forwarded if another node leads.

use std::sync::Arc;
use std::time::Duration;

use futures::stream::{self, BoxStream};
use futures::{Stream, StreamExt, TryStreamExt};
use prost::Message as _;
use tiermem_admission::{BULK_STEP_BYTES, Resource, run_with_deadline};
use tiermem_client::{Client, ClientOptions};
use tiermem_node::{Caller, CommitUpload, NodeService};
use tiermem_proto::api::memory_server::Memory;
use tiermem_proto::api::{self, commit_part, read_part};
use tiermem_proto::{DIRECT_METADATA_KEY, Error, ErrorKind, Result};
use tokio::time::Instant;
use tonic::{Request, Response, Status, Streaming};

use crate::access::{Metering, Principal};
use crate::grpc::account::{Charge, get_account};
use crate::grpc::deadline::{parse_deadline, run_forwarded_call};
use crate::grpc::forwarded_upload::forward_upload;
use crate::grpc::{
    Effect, Gateway, Reply, convert_receive_error, get_principal, run_until_stopped,
};
use crate::monitoring::{Measured, Operation};

/// A move takes as long as its group is large, so the deadline of the caller is the real limit.
const FORWARDED_MOVE_TIMEOUT: Duration = Duration::from_secs(3600);
/// A download holds two parts ahead of the one that is being sent.
const DOWNLOAD_BYTES: usize = 2 * BULK_STEP_BYTES as usize;

fn allows_forwarding<T>(request: &Request<T>) -> bool {
    !request.metadata().contains_key(DIRECT_METADATA_KEY)
}

fn is_not_leader<T>(result: &Result<T>) -> bool {
    result.as_ref().is_err_and(|error| error.kind() == ErrorKind::NotLeader)
}

/// Converts the result of a write. An unknown outcome gets the ID with which it can be retried.
fn create_write_reply<T>(result: Result<T>, request_id: Option<api::RequestId>) -> Reply<T> {
    let attach_request_id = |error: Error| match request_id {
        Some(id) if error.kind() == ErrorKind::OutcomeUnknown => error.with_request_id(id),
        _ => error,
    };
    Ok(Response::new(result.map_err(attach_request_id)?))
}

impl Gateway {
    /// Authorizes `request`, runs `run_locally`, and then `forward` if this node does not lead and `request` allows it.
    async fn dispatch<Message, T: Measured, Forwarded: Future<Output = Result<T>>>(
        &self,
        request: Request<Message>,
        effect: Effect,
        metering: Metering,
        run_locally: impl AsyncFnOnce(&NodeService, Caller<'_>, &Message) -> Result<T>,
        forward: impl FnOnce(Client, Message) -> Forwarded,
    ) -> Result<T> {
        let mut timer = self.request_metrics.start_timer(T::OPERATION);
        let (service, principal) = timer.check(self.authorize(&request, metering).await)?;
        let deadline = parse_deadline(request.metadata());
        let (may_forward, message) = (allows_forwarding(&request), request.into_inner());
        timer.may_forward = may_forward;
        let tenant = principal.get_tenant();
        let call =
            run_with_deadline(deadline, run_locally(&service, principal.get_caller(), &message));
        let result = timer.record(run_until_stopped(&service, effect, call).await);
        if matches!(effect, Effect::None) {
            // A query that was delayed past the deletion of its tenant may have read the next one.
            self.access.admit(&service, &principal, Metering::Exempt)?;
        }
        if may_forward && is_not_leader(&result) {
            let (admission, client) =
                (service.get_admission()?, self.get_principal_forwarder(&principal)?);
            let call = run_forwarded_call(admission, tenant, async {
                let max_timeout = ClientOptions::default().timeout;
                let timeout =
                    deadline.map_or(max_timeout, |time| max_timeout.min(time - Instant::now()));
                forward(client.with_timeout(timeout), message).await
            });
            // Boxed, so that the common path does not carry the state of a whole client call.
            let call = Box::pin(run_with_deadline(deadline, call));
            return run_until_stopped(&service, effect, call).await;
        }
        result
    }

    /// [`Self::dispatch`] for a counted request that is safe to repeat after any error.
    async fn dispatch_query<Message, T: Measured, Forwarded: Future<Output = Result<T>>>(
        &self,
        request: Request<Message>,
        run_locally: impl AsyncFnOnce(&NodeService, &str, &Message) -> Result<T>,
        forward: impl FnOnce(Client, Message) -> Forwarded,
    ) -> Reply<T> {
        let run_locally = async |service: &NodeService, caller: Caller<'_>, message: &Message| {
            run_locally(service, caller.tenant, message).await
        };
        let call = self.dispatch(request, Effect::None, Metering::Counted, run_locally, forward);
        Ok(Response::new(call.await?))
    }

    /// Fails the parts of a stream from the moment that the token of `principal` is revoked.
    fn check_each_part<T, Parts: Stream<Item = Result<T>>>(
        &self,
        service: Arc<NodeService>,
        principal: Principal,
        parts: Parts,
    ) -> impl Stream<Item = Result<T>> + use<T, Parts> {
        let access = self.access.clone();
        parts.map(move |part| access.admit(&service, &principal, Metering::Exempt).and(part))
    }
}

#[tonic::async_trait]
impl Memory for Gateway {
    async fn commit(&self, request: Request<api::CommitRequest>) -> Reply<api::CommitResponse> {
        let request_id = request.get_ref().request_id;
        let write =
            async |service: &NodeService, caller: Caller<'_>, message: &api::CommitRequest| {
                service.commit(caller, message).await
            };
        let metering = Metering::for_commit(request.get_ref());
        let forward = async |client: Client, message| client.commit(message).await;
        let result = self.dispatch(request, Effect::Possible, metering, write, forward).await;
        create_write_reply(result, request_id)
    }

    async fn commit_stream(
        &self,
        request: Request<Streaming<api::CommitPart>>,
    ) -> Reply<api::CommitResponse> {
        let (service, principal) = self.authorize(&request, Metering::Exempt).await?;
        let may_forward = allows_forwarding(&request);
        let account = get_account(request.extensions())?;
        let mut parts = request.into_inner().map(|message| {
            let part = message.map_err(|status| convert_receive_error(&status))?.part;
            part.ok_or_else(|| Error::invalid_argument("a part of the commit stream is empty"))
        });
        let Some(commit_part::Part::Header(header)) = parts.try_next().await? else {
            return Err(
                Error::invalid_argument("the commit stream must begin with `header`").into()
            );
        };
        let mut timer = self.request_metrics.start_timer(Operation::CommitStream);
        timer.may_forward = may_forward;
        timer.check(self.access.admit(&service, &principal, Metering::for_commit(&header)))?;
        let parts = self.check_each_part(service.clone(), principal.clone(), parts);
        let request_id = Arc::new(parking_lot::Mutex::new(header.request_id));
        let latest_id = request_id.clone();
        let parts = parts.inspect_ok(move |part| {
            if let commit_part::Part::NewRequestId(id) = part {
                *latest_id.lock() = Some(*id);
            }
        });
        let commit = async {
            let upload = timer.check(service.begin_commit(principal.get_caller(), &header));
            if may_forward && is_not_leader(&upload) {
                let forwarder = self.get_principal_forwarder(&principal)?;
                let admission = service.get_admission()?.clone();
                return forward_upload(forwarder, admission, &account, header, parts).await;
            }
            let result = timer.record(receive_upload(upload?, parts).await);
            if may_forward && is_not_leader(&result) {
                return Err(Error::unavailable("the leader changed during the commit stream"));
            }
            result
        };
        let result = run_until_stopped(&service, Effect::Possible, commit).await;
        create_write_reply(result, *request_id.lock())
    }

    async fn read(&self, request: Request<api::ReadRequest>) -> Reply<api::ReadResponse> {
        let forward = async |client: Client, message| client.read(message).await;
        self.dispatch_query(request, NodeService::read, forward).await
    }

    type ReadStreamStream = BoxStream<'static, Result<api::ReadPart, Status>>;

    async fn read_stream(
        &self,
        request: Request<api::ReadRequest>,
    ) -> Reply<Self::ReadStreamStream> {
        let (service, principal) = self.authorize(&request, Metering::Exempt).await?;
        let forward = async |client: Client, message| {
            let (header, data) = client.read_stream(message).await?;
            Ok((header, Some(data)))
        };
        let account = get_account(request.extensions())?;
        let (header, data) = self
            .dispatch(
                request,
                Effect::None,
                Metering::StreamedRead,
                async |service, caller, message| service.read_stream(caller.tenant, message).await,
                forward,
            )
            .await?;
        // The encoder keeps the capacity of its buffer until the stream ends.
        let stream_bytes = header.encoded_len() + DOWNLOAD_BYTES;
        let make_part = |part| api::ReadPart { part: Some(part) };
        let header = stream::iter([Ok(make_part(read_part::Part::Header(header)))]);
        let Some(data) = data else { return Ok(Response::new(header.boxed())) };
        let charge = account.try_charge(Resource::ResponseMemory, stream_bytes)?;
        let data = stream_until_stopped(service.clone(), data, charge);
        let data = self
            .check_each_part(service, principal, data)
            .map(move |data| Ok(make_part(read_part::Part::Data(data?))));
        Ok(Response::new(header.chain(data).boxed()))
    }

    type ExportGroupStream = BoxStream<'static, Result<api::ExportPart, Status>>;

    async fn export_group(
        &self,
        request: Request<api::ExportGroupRequest>,
    ) -> Reply<Self::ExportGroupStream> {
        let (service, principal) = self.authorize(&request, Metering::Exempt).await?;
        let forward = async |client: Client, message| client.export_group(message).await;
        let account = get_account(request.extensions())?;
        let charge = account.try_charge(Resource::ResponseMemory, DOWNLOAD_BYTES)?;
        let parts = self
            .dispatch(
                request,
                Effect::None,
                Metering::Counted,
                async |service, caller, message| service.export_group(caller.tenant, message).await,
                forward,
            )
            .await?;
        let parts = stream_until_stopped(service.clone(), parts, charge);
        let parts = self.check_each_part(service, principal, parts);
        Ok(Response::new(parts.map(|part| Ok(api::ExportPart { part: Some(part?) })).boxed()))
    }

    async fn stat(&self, request: Request<api::StatRequest>) -> Reply<api::StatResponse> {
        let forward = async |client: Client, message| client.stat(message).await;
        self.dispatch_query(request, NodeService::stat, forward).await
    }

    async fn r#move(&self, request: Request<api::MoveRequest>) -> Reply<api::MoveResponse> {
        let forward = async |client: Client, message| {
            client.with_timeout(FORWARDED_MOVE_TIMEOUT).move_group(message).await
        };
        let call = self.dispatch(
            request,
            Effect::Possible,
            Metering::Counted,
            async |service, caller, message| service.move_group(caller.tenant, message).await,
            forward,
        );
        Ok(Response::new(call.await?))
    }

    async fn explain(&self, request: Request<api::ExplainRequest>) -> Reply<api::ExplainResponse> {
        let forward = async |client: Client, message| client.explain(message).await;
        self.dispatch_query(request, NodeService::explain, forward).await
    }

    async fn prefetch(
        &self,
        request: Request<api::PrefetchRequest>,
    ) -> Reply<api::PrefetchResponse> {
        let forward = async |client: Client, message| client.prefetch(message).await;
        self.dispatch_query(request, NodeService::prefetch, forward).await
    }

    async fn set_overrides(
        &self,
        request: Request<api::SetOverridesRequest>,
    ) -> Reply<api::SetOverridesResponse> {
        let request_id = request.get_ref().request_id;
        let write = async |service: &NodeService,
                           caller: Caller<'_>,
                           message: &api::SetOverridesRequest| {
            service.set_overrides(caller, message).await
        };
        let forward = async |client: Client, message| client.set_overrides(message).await;
        let call = self.dispatch(request, Effect::Possible, Metering::Counted, write, forward);
        create_write_reply(call.await, request_id)
    }

    async fn get_overrides(
        &self,
        request: Request<api::GetOverridesRequest>,
    ) -> Reply<api::Overrides> {
        let forward = async |client: Client, message| client.get_overrides(message).await;
        self.dispatch_query(request, NodeService::get_overrides, forward).await
    }

    async fn list_groups(
        &self,
        mut request: Request<api::ListGroupsRequest>,
    ) -> Reply<api::NamePage> {
        let map = self.get_service()?.get_node()?.member.get_map();
        let aliases = get_principal(&request)?.find_cursor_aliases(&map, request.get_ref());
        aliases.restore_name(&mut request.get_mut().cursor);
        let forward = async |client: Client, message| client.list_groups_page(message).await;
        let mut page = self.dispatch_query(request, NodeService::list_groups, forward).await?;
        aliases.hide_name(&mut page.get_mut().next_cursor);
        Ok(page)
    }

    async fn list_namespaces(
        &self,
        request: Request<api::ListNamespacesRequest>,
    ) -> Reply<api::NamePage> {
        let forward = async |client: Client, message| client.list_namespaces_page(message).await;
        let Some(shard_id) = request.get_ref().shard_id else {
            // Without a cluster, the forwarder would retry until its timeout.
            let (service, principal) = self.authorize(&request, Metering::Counted).await?;
            service.get_node()?;
            let forwarder = self.get_principal_forwarder(&principal)?;
            return Ok(Response::new(forward(forwarder, request.into_inner()).await?));
        };
        let list =
            async |service: &NodeService, tenant: &str, message: &api::ListNamespacesRequest| {
                service.list_namespaces(tenant, shard_id, message).await
            };
        self.dispatch_query(request, list, forward).await
    }

    async fn delete_namespace(
        &self,
        request: Request<api::DeleteNamespaceRequest>,
    ) -> Reply<api::DeleteNamespaceResponse> {
        let request_id = request.get_ref().request_id;
        let write = async |service: &NodeService,
                           caller: Caller<'_>,
                           message: &api::DeleteNamespaceRequest| {
            service.delete_namespace(caller, message).await
        };
        let forward = async |client: Client, message: api::DeleteNamespaceRequest| {
            client.delete_namespace(message).await
        };
        let call = self.dispatch(request, Effect::Possible, Metering::Exempt, write, forward);
        create_write_reply(call.await, request_id)
    }

    async fn get_routing(&self, request: Request<api::GetRoutingRequest>) -> Reply<api::Routing> {
        let (service, principal) = self.authorize(&request, Metering::Exempt).await?;
        let sampled_bounds = match request.get_ref().verify_time {
            true => Some(service.get_node()?.member.clock.sample_bounds().await?.into()),
            false => None,
        };
        let mut routing = service.get_routing_since(request.get_ref().known_map_version)?;
        routing.time_bounds = sampled_bounds.or(routing.time_bounds);
        Ok(Response::new(principal.redact_routing(&service.get_node()?.member.get_map(), routing)))
    }
}

/// Feeds the parts after the header to `upload`, and commits at `End`.
async fn receive_upload(
    mut upload: CommitUpload,
    mut parts: impl Stream<Item = Result<commit_part::Part>> + Unpin,
) -> Result<api::CommitResponse> {
    use commit_part::Part;
    loop {
        match parts.try_next().await? {
            Some(Part::PutData(part)) => upload.add_put_data(part.put_index, part.data).await?,
            Some(Part::AppendRecords(part)) => {
                upload.add_records(part.append_index, part.records).await?
            }
            Some(Part::NewRequestId(id)) => upload.replace_request_id(id)?,
            Some(Part::End(_)) => return upload.finish().await,
            Some(Part::Header(_)) => {
                return Err(Error::invalid_argument("the commit stream has a second header"));
            }
            None => return Err(Error::invalid_argument("the commit stream has no `end` part")),
        }
    }
}

/// Ends `data` with an error if `service` stops first. The stream holds `charge` until it ends.
fn stream_until_stopped<T>(
    service: Arc<NodeService>,
    data: BoxStream<'static, Result<T>>,
    charge: Charge,
) -> impl Stream<Item = Result<T>> {
    stream::try_unfold((service, data, charge), |(service, mut data, charge)| async move {
        let next = run_until_stopped(&service, Effect::None, data.try_next()).await?;
        Ok(next.map(|next| (next, (service, data, charge))))
    })
}
