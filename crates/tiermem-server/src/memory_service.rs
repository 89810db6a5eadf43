//! The `Memory`, `Watcher` and `SignedTokens` services of gRPC. They convert calls for the [`DataService`], and their results back.

use std::sync::Arc;

use futures::stream::{BoxStream, ErrInto};
use futures::{StreamExt, TryStreamExt};
use tiermem_proto::api::memory_server::Memory;
use tiermem_proto::api::signed_tokens_server::SignedTokens;
use tiermem_proto::api::watcher_server::Watcher;
use tiermem_proto::{DIRECT_METADATA_KEY, Error, Result, api};
use tonic::{Request, Response, Status, Streaming};

use crate::data_service::{CallOptions, DataService};
use crate::gateway::Gateway;
use crate::grpc::deadline::parse_deadline;
use crate::grpc::{Reply, convert_receive_error, get_account, get_principal};

type PartStream<Part> = ErrInto<BoxStream<'static, Result<Part>>, Status>;

pub(crate) struct MemoryService(pub Arc<Gateway>);

impl MemoryService {
    fn decode_call<T>(&self, request: &Request<T>) -> Result<(DataService, CallOptions)> {
        let options = CallOptions {
            deadline: parse_deadline(request.metadata()),
            may_forward: !request.metadata().contains_key(DIRECT_METADATA_KEY),
        };
        Ok((DataService::new(self.0.clone(), get_principal(request)?.clone())?, options))
    }
}

#[tonic::async_trait]
impl Memory for MemoryService {
    async fn commit(&self, request: Request<api::CommitRequest>) -> Reply<api::CommitResponse> {
        let (service, options) = self.decode_call(&request)?;
        Ok(Response::new(service.commit(options, request.into_inner()).await?))
    }

    async fn commit_stream(
        &self,
        request: Request<Streaming<api::CommitPart>>,
    ) -> Reply<api::CommitResponse> {
        let ((service, options), account) = (self.decode_call(&request)?, get_account(&request)?);
        let parts = request.into_inner().map(|message| {
            let part = message.map_err(|status| convert_receive_error(&status))?.part;
            part.ok_or_else(|| Error::invalid_argument("a part of the commit stream is empty"))
        });
        Ok(Response::new(service.commit_stream(options, &account, parts).await?))
    }

    async fn read(&self, request: Request<api::ReadRequest>) -> Reply<api::ReadResponse> {
        let (service, options) = self.decode_call(&request)?;
        Ok(Response::new(service.read(options, request.into_inner()).await?))
    }

    type ReadStreamStream = PartStream<api::ReadPart>;

    async fn read_stream(
        &self,
        request: Request<api::ReadRequest>,
    ) -> Reply<Self::ReadStreamStream> {
        let ((service, options), account) = (self.decode_call(&request)?, get_account(&request)?);
        let parts = service.read_stream(options, &account, request.into_inner()).await?;
        Ok(Response::new(parts.err_into()))
    }

    type ExportGroupStream = PartStream<api::ExportPart>;

    async fn export_group(
        &self,
        request: Request<api::ExportGroupRequest>,
    ) -> Reply<Self::ExportGroupStream> {
        let ((service, options), account) = (self.decode_call(&request)?, get_account(&request)?);
        let parts = service.export_group(options, &account, request.into_inner()).await?;
        Ok(Response::new(parts.err_into()))
    }

    async fn search(&self, request: Request<api::SearchRequest>) -> Reply<api::SearchResponse> {
        let (service, options) = self.decode_call(&request)?;
        Ok(Response::new(service.search(options, request.into_inner()).await?))
    }

    async fn stat(&self, request: Request<api::StatRequest>) -> Reply<api::StatResponse> {
        let (service, options) = self.decode_call(&request)?;
        Ok(Response::new(service.stat(options, request.into_inner()).await?))
    }

    async fn r#move(&self, request: Request<api::MoveRequest>) -> Reply<api::MoveResponse> {
        let (service, options) = self.decode_call(&request)?;
        Ok(Response::new(service.move_group(options, request.into_inner()).await?))
    }

    async fn explain(&self, request: Request<api::ExplainRequest>) -> Reply<api::ExplainResponse> {
        let (service, options) = self.decode_call(&request)?;
        Ok(Response::new(service.explain(options, request.into_inner()).await?))
    }

    async fn prefetch(
        &self,
        request: Request<api::PrefetchRequest>,
    ) -> Reply<api::PrefetchResponse> {
        let (service, options) = self.decode_call(&request)?;
        Ok(Response::new(service.prefetch(options, request.into_inner()).await?))
    }

    async fn set_overrides(
        &self,
        request: Request<api::SetOverridesRequest>,
    ) -> Reply<api::SetOverridesResponse> {
        let (service, options) = self.decode_call(&request)?;
        Ok(Response::new(service.set_overrides(options, request.into_inner()).await?))
    }

    async fn get_overrides(
        &self,
        request: Request<api::GetOverridesRequest>,
    ) -> Reply<api::Overrides> {
        let (service, options) = self.decode_call(&request)?;
        Ok(Response::new(service.get_overrides(options, request.into_inner()).await?))
    }

    async fn list_groups(&self, request: Request<api::ListGroupsRequest>) -> Reply<api::NamePage> {
        let (service, options) = self.decode_call(&request)?;
        Ok(Response::new(service.list_groups(options, request.into_inner()).await?))
    }

    async fn list_namespaces(
        &self,
        request: Request<api::ListNamespacesRequest>,
    ) -> Reply<api::NamePage> {
        let (service, options) = self.decode_call(&request)?;
        Ok(Response::new(service.list_namespaces(options, request.into_inner()).await?))
    }

    async fn delete_namespace(
        &self,
        request: Request<api::DeleteNamespaceRequest>,
    ) -> Reply<api::DeleteNamespaceResponse> {
        let (service, options) = self.decode_call(&request)?;
        Ok(Response::new(service.delete_namespace(options, request.into_inner()).await?))
    }

    async fn get_routing(&self, request: Request<api::GetRoutingRequest>) -> Reply<api::Routing> {
        let (service, _) = self.decode_call(&request)?;
        Ok(Response::new(service.get_routing(request.into_inner()).await?))
    }
}

#[tonic::async_trait]
impl Watcher for MemoryService {
    type WatchStream = PartStream<api::WatchResponse>;

    async fn watch(&self, request: Request<api::WatchRequest>) -> Reply<Self::WatchStream> {
        let ((service, options), account) = (self.decode_call(&request)?, get_account(&request)?);
        Ok(Response::new(service.watch(options, account, request.into_inner()).await?.err_into()))
    }
}

#[tonic::async_trait]
impl SignedTokens for MemoryService {
    async fn sign_token(
        &self,
        request: Request<api::SignTokenRequest>,
    ) -> Reply<api::SignTokenResponse> {
        let (service, _) = self.decode_call(&request)?;
        Ok(Response::new(service.sign_token(request.into_inner()).await?))
    }

    async fn revoke_signed_tokens(
        &self,
        request: Request<api::RevokeSignedTokensRequest>,
    ) -> Reply<api::RevokeSignedTokensResponse> {
        let (service, _) = self.decode_call(&request)?;
        Ok(Response::new(service.revoke_signed_tokens(request.into_inner()).await?))
    }
}
