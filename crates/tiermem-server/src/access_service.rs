//! The `Access` service.

use tiermem_control::{AccessCommand, AccessTable, Quota, TokenRecord};
use tiermem_node::NodeService;
use tiermem_proto::api::access_server::Access;
use tiermem_proto::{Error, Result, api, limits};
use tiermem_security::{Secret, Token};
use tonic::{Request, Response};

use crate::access::Metering;
use crate::grpc::{Effect, Gateway, Reply, run_until_stopped};

/// Commits `command`, and returns a table that includes it once the reachable nodes have it.
async fn change_access(service: &NodeService, command: AccessCommand) -> Result<AccessTable> {
    let change = service.change_access(command);
    let map = run_until_stopped(service, Effect::Possible, change).await?;
    Ok(AccessTable::clone(&map.access))
}

#[tonic::async_trait]
impl Access for Gateway {
    async fn put_tenant(
        &self,
        request: Request<api::PutTenantRequest>,
    ) -> Reply<api::AccessChangeResponse> {
        let service = self.confirm_admin(&request).await?;
        let api::PutTenantRequest { name, create, max_bytes, max_requests_per_second } =
            request.into_inner();
        limits::validate_tenant(&name)?;
        let change =
            Quota { stored_bytes: max_bytes, requests_per_second: max_requests_per_second };
        change_access(&service, AccessCommand::PutTenant { name, change, may_create: create })
            .await?;
        Ok(Response::new(api::AccessChangeResponse {}))
    }

    async fn delete_tenant(
        &self,
        request: Request<api::DeleteTenantRequest>,
    ) -> Reply<api::AccessChangeResponse> {
        let service = self.confirm_admin(&request).await?;
        let api::DeleteTenantRequest { name, recursive } = request.into_inner();
        limits::validate_tenant(&name)?;
        let map = service.get_node()?.member.get_map();
        let incarnation = map.get_incarnation(&name);
        if incarnation.is_some() && !recursive {
            let has_token =
                map.access.tokens.values().any(|token| token.tenant.as_deref() == Some(&name));
            let mut namespaces = self.get_forwarder(&name)?.list_all_namespaces();
            if has_token || futures::TryStreamExt::try_next(&mut namespaces).await?.is_some() {
                return Err(Error::invalid_argument(format!(
                    "tenant {name:?} still has tokens or namespaces; `tiermem tenant delete \
                     --recursive` removes them"
                ))
                .into());
            }
        }
        let deletion = service.delete_tenant(&name, incarnation);
        run_until_stopped(&service, Effect::Possible, deletion).await?;
        Ok(Response::new(api::AccessChangeResponse {}))
    }

    async fn list_tenants(
        &self,
        request: Request<api::ListTenantsRequest>,
    ) -> Reply<api::TenantList> {
        let service = self.confirm_admin(&request).await?;
        let node = service.get_node()?;
        let map = node.member.get_map();
        let tenants = map.access.tenants.iter().map(|(name, quota)| api::Tenant {
            name: name.to_string(),
            max_bytes: quota.stored_bytes,
            max_requests_per_second: quota.requests_per_second,
            stored_bytes: node.tenant_usage.get_stored_bytes(&map, name),
        });
        Ok(Response::new(api::TenantList { tenants: tenants.collect() }))
    }

    async fn create_token(
        &self,
        request: Request<api::CreateTokenRequest>,
    ) -> Reply<api::CreateTokenResponse> {
        let service = self.confirm_admin(&request).await?;
        let api::CreateTokenRequest { tenant, admin, metrics, label } = request.get_ref().clone();
        if [admin, metrics, !tenant.is_empty()].into_iter().filter(|is_set| *is_set).count() != 1 {
            return Err(Error::invalid_argument(
                "set exactly one of `tenant`, `admin` and `metrics`",
            )
            .into());
        }
        let tenant = Some(tenant.as_str()).filter(|name| !name.is_empty());
        tenant.map(limits::validate_tenant).transpose()?;
        let secret = Secret::generate();
        let (secret_hash, creation_time_us) =
            (secret.compute_hash(), service.get_node()?.member.get_unix_time_us());
        let record = TokenRecord {
            tenant: tenant.or(metrics.then_some(TokenRecord::METRICS_SCOPE)).map(Into::into),
            secret_hash,
            label,
            creation_time_us,
        };
        let table = change_access(&service, AccessCommand::CreateToken(record)).await?;
        // Only now is the map of this node certain to have a revocation of the caller's token.
        self.authorize(&request, Metering::Exempt)?;
        let id = table.find_token(&secret_hash);
        let id =
            id.ok_or_else(|| Error::unavailable("the token was revoked during its creation"))?;
        let token = Token::new(tenant, id, &secret).expose().to_owned();
        Ok(Response::new(api::CreateTokenResponse { token }))
    }

    async fn revoke_token(
        &self,
        request: Request<api::RevokeTokenRequest>,
    ) -> Reply<api::AccessChangeResponse> {
        let service = self.confirm_admin(&request).await?;
        change_access(&service, AccessCommand::RevokeToken(request.get_ref().id)).await?;
        Ok(Response::new(api::AccessChangeResponse {}))
    }

    async fn list_tokens(&self, request: Request<api::ListTokensRequest>) -> Reply<api::TokenList> {
        let table = self.confirm_admin(&request).await?.get_node()?.member.get_map().access.clone();
        let tokens = table.tokens.iter().map(|(id, token)| api::TokenInfo {
            id: *id,
            tenant: token.tenant.as_deref().map(String::from),
            label: token.label.clone(),
            creation_time_us: token.creation_time_us,
        });
        Ok(Response::new(api::TokenList { tokens: tokens.collect() }))
    }
}
