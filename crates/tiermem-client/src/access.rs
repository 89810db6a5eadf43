//! The calls that manage tenants and tokens. They require the admin role.

use tiermem_proto::TOKEN_SECRET_METADATA_KEY;
use tiermem_security::Secret;
use tonic::metadata::AsciiMetadataValue;
use tonic::{Request, Response, Status};

use crate::api::access_client::AccessClient;
use crate::api::{
    CreateTokenRequest, DeleteTenantRequest, ListTenantsRequest, ListTokensRequest,
    PutTenantRequest, RevokeTokenRequest, Tenant, TokenInfo,
};
use crate::call::Attempt;
use crate::channel::Channel;
use crate::retry::{RetryState, Semantics};
use crate::shard_map::Target;
use crate::{Client, Result, Token, limits};

fn create_stub(attempt: Attempt) -> AccessClient<Channel> {
    AccessClient::new(attempt.route.connection.channel)
        .max_decoding_message_size(limits::MAX_MESSAGE_BYTES)
}

impl Client {
    /// Creates a tenant or changes its quotas.
    pub async fn put_tenant(&self, request: PutTenantRequest) -> Result<()> {
        let call = |attempt, request| async move { create_stub(attempt).put_tenant(request).await };
        self.call_once(request, call).await.map(drop)
    }

    /// Deletes a tenant that has no tokens and no namespaces.
    pub async fn delete_tenant(&self, name: &str) -> Result<()> {
        self.send_tenant_deletion(name, false).await
    }

    /// Deletes a tenant with its tokens and data. Once it has begun, the cluster finishes the
    /// deletion even if this call fails.
    pub async fn delete_tenant_recursively(&self, name: &str) -> Result<()> {
        self.send_tenant_deletion(name, true).await
    }

    async fn send_tenant_deletion(&self, name: &str, recursive: bool) -> Result<()> {
        let call =
            |mut stub: AccessClient<_>, request| async move { stub.delete_tenant(request).await };
        // All attempts name the same incarnation, so a late one spares the next tenant of this name.
        let tenant = self.list_tenants().await?.into_iter().find(|tenant| tenant.name == name);
        let incarnation = tenant.map_or(Some(0), |tenant| tenant.incarnation);
        let request = DeleteTenantRequest { name: name.to_owned(), recursive, incarnation };
        self.call_access(Semantics::Idempotent, request, call).await.map(drop)
    }

    /// Lists the tenants in name order.
    pub async fn list_tenants(&self) -> Result<Vec<Tenant>> {
        let call =
            |mut stub: AccessClient<_>, request| async move { stub.list_tenants(request).await };
        Ok(self.call_access(Semantics::Read, ListTenantsRequest {}, call).await?.tenants)
    }

    /// Creates a token.
    pub async fn create_token(&self, request: CreateTokenRequest) -> Result<Token> {
        let mut secret: AsciiMetadataValue =
            Secret::generate().expose().parse().expect("digits are valid metadata");
        secret.set_sensitive(true);
        let call = |attempt, mut request: Request<_>| {
            request.metadata_mut().insert(TOKEN_SECRET_METADATA_KEY, secret.clone());
            async move { create_stub(attempt).create_token(request).await }
        };
        let response = self.call_once(request, call).await?;
        Ok(Token::parse(&response.token, "the response")?)
    }

    /// Revokes the token with `id`, also for the streams that it has opened.
    pub async fn revoke_token(&self, id: u64) -> Result<()> {
        self.revoke_token_with_report(id).await.map(drop)
    }

    /// As [`Self::revoke_token`]. Returns the names of the nodes that have not learned of it yet.
    pub async fn revoke_token_with_report(&self, id: u64) -> Result<Vec<String>> {
        let call =
            |mut stub: AccessClient<_>, request| async move { stub.revoke_token(request).await };
        Ok(self
            .call_access(Semantics::Idempotent, RevokeTokenRequest { id }, call)
            .await?
            .unreached_nodes)
    }

    /// Lists the valid tokens in the order of their creation.
    pub async fn list_tokens(&self) -> Result<Vec<TokenInfo>> {
        let call =
            |mut stub: AccessClient<_>, request| async move { stub.list_tokens(request).await };
        Ok(self.call_access(Semantics::Read, ListTokensRequest {}, call).await?.tokens)
    }

    async fn call_access<Message: Clone, T, F: Future<Output = Result<Response<T>, Status>>>(
        &self,
        semantics: Semantics,
        request: Message,
        call: impl Fn(AccessClient<Channel>, Message) -> F,
    ) -> Result<T> {
        self.call_unary(Target::AnyNode, RetryState::new(semantics, None), |attempt| {
            call(create_stub(attempt), request.clone())
        })
        .await
    }
}
