//! The `Memory` service. A request runs on this node, and is forwarded if another node leads.

use std::sync::Arc;
use std::time::Duration;

use futures::stream::{self, BoxStream};
use futures::{Stream, StreamExt, TryStreamExt};
use tiermem_proto::api::memory_server::Memory;
use tiermem_proto::api::{self, commit_part, read_part};
use tiermem_proto::{DIRECT_METADATA_KEY, Error, ErrorKind, Result};
use tonic::{Request, Response, Status, Streaming};

use super::grpc::{Effect, Gateway, convert_receive_error, run_until_stopped};
use crate::{CommitUpload, DataStream, NodeService};

/// A move takes as long as its group is large, so the deadline of the caller is the real limit.
const FORWARDED_MOVE_TIMEOUT: Duration = Duration::from_secs(3600);

type Reply<T> = Result<Response<T>, Status>;

fn allows_forwarding<T>(request: &Request<T>) -> bool {
    !request.metadata().contains_key(DIRECT_METADATA_KEY)
}

fn is_not_leader<T>(result: &Result<T>) -> bool {
    result.as_ref().is_err_and(|error| error.kind() == ErrorKind::NotLeader)
}

/// Adds the ID with which an interrupted write can be retried.
fn attach_request_id(error: Error, request_id: Option<api::RequestId>) -> Error {
    match request_id {
        Some(id) if error.kind() == ErrorKind::OutcomeUnknown => error.with_request_id(id),
        _ => error,
    }
}

impl Gateway {
    /// Runs `run_locally`, and then `forward` if this node does not lead and `request` allows it.
    async fn dispatch<Message, T, Forwarded: Future<Output = Result<T>>>(
        &self,
        request: Request<Message>,
        effect: Effect,
        run_locally: impl AsyncFnOnce(&NodeService, &Message) -> Result<T>,
        forward: impl FnOnce(Message) -> Forwarded,
    ) -> Result<T> {
        let (may_forward, message) = (allows_forwarding(&request), request.into_inner());
        let service = self.get_service()?;
        let result = run_until_stopped(&service, effect, run_locally(&service, &message)).await;
        if may_forward && is_not_leader(&result) {
            // Boxed, so that the common path does not carry the state of a whole client call.
            return run_until_stopped(&service, effect, Box::pin(forward(message))).await;
        }
        result
    }
}

#[tonic::async_trait]
impl Memory for Gateway {
    async fn commit(&self, request: Request<api::CommitRequest>) -> Reply<api::CommitResponse> {
        let request_id = request.get_ref().request_id;
        let forward = |message| self.forwarder.commit(message);
        let result = self.dispatch(request, Effect::Possible, NodeService::commit, forward).await;
        Ok(Response::new(result.map_err(|error| attach_request_id(error, request_id))?))
    }

    async fn commit_stream(
        &self,
        request: Request<Streaming<api::CommitPart>>,
    ) -> Reply<api::CommitResponse> {
        let may_forward = allows_forwarding(&request);
        let mut parts = request.into_inner().map(|message| {
            let part = message.map_err(|status| convert_receive_error(&status))?.part;
            part.ok_or_else(|| Error::invalid_argument("a part of the commit stream is empty"))
        });
        let Some(commit_part::Part::Header(header)) = parts.try_next().await? else {
            return Err(
                Error::invalid_argument("the commit stream must begin with `header`").into()
            );
        };
        let (service, request_id) = (self.get_service()?, header.request_id);
        let commit = async {
            let upload = service.begin_commit(&header);
            if may_forward && is_not_leader(&upload) {
                return self.forwarder.commit_stream(header, parts).await;
            }
            let result = receive_upload(upload?, parts).await;
            if may_forward && is_not_leader(&result) {
                return Err(Error::unavailable("the leader changed during the commit stream"));
            }
            result
        };
        let result = run_until_stopped(&service, Effect::Possible, commit).await;
        Ok(Response::new(result.map_err(|error| attach_request_id(error, request_id))?))
    }

    async fn read(&self, request: Request<api::ReadRequest>) -> Reply<api::ReadResponse> {
        let forward = |message| self.forwarder.read(message);
        Ok(Response::new(self.dispatch(request, Effect::None, NodeService::read, forward).await?))
    }

    type ReadStreamStream = BoxStream<'static, Result<api::ReadPart, Status>>;

    async fn read_stream(
        &self,
        request: Request<api::ReadRequest>,
    ) -> Reply<Self::ReadStreamStream> {
        let service = self.get_service()?;
        let forward = |message| async {
            let (header, data) = self.forwarder.read_stream(message).await?;
            Ok((header, Some(data)))
        };
        let (header, data) =
            self.dispatch(request, Effect::None, NodeService::read_stream, forward).await?;
        let make_part = |part| api::ReadPart { part: Some(part) };
        let header = stream::iter([Ok(make_part(read_part::Part::Header(header)))]);
        let Some(data) = data else { return Ok(Response::new(header.boxed())) };
        let data = stream_until_stopped(service, data)
            .map(move |data| Ok(make_part(read_part::Part::Data(data?))));
        Ok(Response::new(header.chain(data).boxed()))
    }

    async fn stat(&self, request: Request<api::StatRequest>) -> Reply<api::StatResponse> {
        let forward = |message| self.forwarder.stat(message);
        Ok(Response::new(self.dispatch(request, Effect::None, NodeService::stat, forward).await?))
    }

    async fn r#move(&self, request: Request<api::MoveRequest>) -> Reply<api::MoveResponse> {
        let forward = |message| async {
            self.forwarder.with_timeout(FORWARDED_MOVE_TIMEOUT).move_group(message).await
        };
        let call = self.dispatch(request, Effect::Possible, NodeService::move_group, forward);
        Ok(Response::new(call.await?))
    }

    async fn explain(&self, request: Request<api::ExplainRequest>) -> Reply<api::ExplainResponse> {
        let forward = |message| self.forwarder.explain(message);
        let call = self.dispatch(request, Effect::None, NodeService::explain, forward);
        Ok(Response::new(call.await?))
    }

    async fn prefetch(
        &self,
        request: Request<api::PrefetchRequest>,
    ) -> Reply<api::PrefetchResponse> {
        let forward = |message| self.forwarder.prefetch(message);
        let call = self.dispatch(request, Effect::None, NodeService::prefetch, forward);
        Ok(Response::new(call.await?))
    }

    async fn set_overrides(
        &self,
        request: Request<api::SetOverridesRequest>,
    ) -> Reply<api::SetOverridesResponse> {
        let request_id = request.get_ref().request_id;
        let forward = |message| self.forwarder.set_overrides(message);
        let call = self.dispatch(request, Effect::Possible, NodeService::set_overrides, forward);
        Ok(Response::new(call.await.map_err(|error| attach_request_id(error, request_id))?))
    }

    async fn get_overrides(
        &self,
        request: Request<api::GetOverridesRequest>,
    ) -> Reply<api::Overrides> {
        let forward = |message| self.forwarder.get_overrides(message);
        let call = self.dispatch(request, Effect::None, NodeService::get_overrides, forward);
        Ok(Response::new(call.await?))
    }

    async fn list_groups(&self, request: Request<api::ListGroupsRequest>) -> Reply<api::NamePage> {
        let forward = |message| self.forwarder.list_groups_page(message);
        let call = self.dispatch(request, Effect::None, NodeService::list_groups, forward);
        Ok(Response::new(call.await?))
    }

    async fn list_namespaces(
        &self,
        request: Request<api::ListNamespacesRequest>,
    ) -> Reply<api::NamePage> {
        let forward = |message| self.forwarder.list_namespaces_page(message);
        let Some(shard_id) = request.get_ref().shard_id else {
            // Without a cluster, the forwarder would retry until its timeout.
            self.get_service()?.get_node()?;
            return Ok(Response::new(forward(request.into_inner()).await?));
        };
        let list = async |service: &NodeService, message: &api::ListNamespacesRequest| {
            service.list_namespaces(shard_id, message).await
        };
        Ok(Response::new(self.dispatch(request, Effect::None, list, forward).await?))
    }

    async fn delete_namespace(
        &self,
        request: Request<api::DeleteNamespaceRequest>,
    ) -> Reply<api::DeleteNamespaceResponse> {
        let request_id = request.get_ref().request_id;
        let forward =
            |message: api::DeleteNamespaceRequest| self.forwarder.delete_namespace(message);
        let call = self.dispatch(request, Effect::Possible, NodeService::delete_namespace, forward);
        Ok(Response::new(call.await.map_err(|error| attach_request_id(error, request_id))?))
    }

    async fn get_routing(&self, _: Request<api::GetRoutingRequest>) -> Reply<api::Routing> {
        Ok(Response::new(self.get_service()?.get_routing()?))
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
            Some(Part::End(_)) => return upload.finish().await,
            Some(Part::Header(_)) => {
                return Err(Error::invalid_argument("the commit stream has a second header"));
            }
            None => return Err(Error::invalid_argument("the commit stream has no `end` part")),
        }
    }
}

/// Ends `data` with an error if `service` stops first.
fn stream_until_stopped(
    service: Arc<NodeService>,
    data: DataStream,
) -> impl Stream<Item = Result<bytes::Bytes>> {
    stream::try_unfold((service, data), |(service, mut data)| async move {
        let next = run_until_stopped(&service, Effect::None, data.try_next()).await?;
        Ok(next.map(|next| (next, (service, data))))
    })
}
