//! The `Access` service.

use std::fmt::Debug;
use std::time::Duration;

use futures::TryStreamExt;
use tiermem_control::{AccessCommand, ClusterMap, Quota, TokenRecord};
use tiermem_node::NodeService;
use tiermem_proto::api::access_server::Access;
use tiermem_proto::{Error, ErrorKind, Result, TOKEN_SECRET_METADATA_KEY, api, limits};
use tiermem_security::{Secret, Token};
use tokio::sync::SemaphorePermit;
use tokio::time::{Instant, timeout};
use tonic::{Request, Response};

use crate::gateway::{Effect, Gateway, confirm_map, run_change, run_until_stopped};
use crate::grpc::deadline::parse_deadline;
use crate::grpc::{Reply, extract_request_id, find_audited_call, get_principal};
use crate::token_limits::{remove_expired_tokens, resolve_limits};

/// With this delay, frequent creations of tokens share one removal of the expired ones.
const EXPIRED_TOKEN_RETENTION: Duration = Duration::from_secs(60);
/// The changes that a node runs at a time. Each sends the whole access table to every node.
pub(crate) const MAX_CONCURRENT_CHANGES: usize = 8;
/// The longest wait of a change that has no timeout.
const MAX_CHANGE_DELAY: Duration = Duration::from_secs(10);

/// The secret that all attempts of `request` share, or a new one unless they are deduplicated: a late
/// attempt would then make a revoked secret valid again.
fn resolve_secret<T>(request: &Request<T>) -> Result<Secret> {
    if extract_request_id(request)?.is_none() {
        return Ok(Secret::generate());
    }
    let value = request.metadata().get(TOKEN_SECRET_METADATA_KEY);
    value.and_then(|value| Secret::parse(value.to_str().ok()?)).ok_or_else(|| {
        Error::invalid_argument(format!(
            "{TOKEN_SECRET_METADATA_KEY} must be 64 hexadecimal digits"
        ))
    })
}

/// Answers a creation whose `request_id` has left the request log, which a burst of changes fills within
/// seconds. Returns a map with the token if an earlier attempt has created it, and otherwise `error`.
async fn resolve_expired_creation(
    service: &NodeService,
    request_id: api::RequestId,
    secret_hash: &[u8; 32],
    mut error: Error,
) -> Result<ClusterMap> {
    confirm_map(service).await?;
    let node = service.get_node()?;
    let map = ClusterMap::clone(&node.member.get_map());
    if map.access.find_token(secret_hash).is_some() {
        run_change(service, service.broadcast_map(&map)).await?;
        return Ok(map);
    }
    // No entry after this map applies the ID.
    error.detail.may_reissue = request_id.issue_time_us < map.extension.request_log.floor_us;
    Err(error)
}

impl Gateway {
    /// Waits for the turn of a change, for at most 3/4 of its timeout. A refusal has no effect, unlike the
    /// timeout of a running change. The order is that of arrival, in which the request IDs expire too.
    async fn admit_access_change<T: Debug>(
        &self,
        request: &Request<T>,
    ) -> Result<SemaphorePermit<'_>> {
        let service = self.authorize_admin(request)?;
        let max_delay = parse_deadline(request.metadata())
            .map_or(MAX_CHANGE_DELAY, |deadline| (deadline - Instant::now()) * 3 / 4);
        let permit = async {
            let permit = timeout(max_delay, self.access_changes.acquire()).await.map_err(|_| {
                let mut error = Error::unavailable(format!(
                    "the node is overloaded: the call has waited {max_delay:?} for other changes of tokens and tenants"
                ));
                // An earlier retry would have too little time left for its wait and its reply.
                error.detail.retry_after_ms = max_delay.as_millis().max(1) as u32;
                error
            })?;
            Ok(permit.expect("the semaphore is never closed"))
        };
        run_until_stopped(&service, Effect::None, permit).await
    }
}

#[tonic::async_trait]
impl Access for Gateway {
    async fn put_tenant(
        &self,
        request: Request<api::PutTenantRequest>,
    ) -> Reply<api::AccessChangeResponse> {
        let permit = self.admit_access_change(&request).await?;
        let service = self.confirm_admin(&request).await?;
        let api::PutTenantRequest { name, create, max_bytes, max_requests_per_second } =
            request.get_ref().clone();
        limits::validate_tenant(&name)?;
        let change =
            Quota { stored_bytes: max_bytes, requests_per_second: max_requests_per_second };
        let command = AccessCommand::PutTenant { name, change, may_create: create };
        run_change(
            &service,
            service.change_access_with_permit(command, extract_request_id(&request)?, permit),
        )
        .await?;
        Ok(Response::new(Default::default()))
    }

    async fn delete_tenant(
        &self,
        request: Request<api::DeleteTenantRequest>,
    ) -> Reply<api::AccessChangeResponse> {
        let service = self.confirm_admin(&request).await?;
        let api::DeleteTenantRequest { name, recursive, incarnation } = request.into_inner();
        limits::validate_tenant(&name)?;
        if !recursive {
            remove_expired_tokens(&service, Duration::ZERO).await?;
        }
        let map = service.get_node()?.member.get_map();
        // The API counts incarnations from 1. With `None`, the deletion spares any existing tenant.
        let is_named = |current: &u64| incarnation.is_none_or(|named| named == current + 1);
        let is_deleted = match map.get_incarnation(&name).filter(is_named) {
            Some(incarnation) if !recursive => {
                // This first check spares a tenant that is in use the suspension of its writes.
                let mut namespaces = self.get_forwarder(&name)?.list_all_namespaces();
                let has_namespace = match namespaces.try_next().await {
                    Err(error) if error.kind() == ErrorKind::NotFound => false,
                    result => result?.is_some(),
                };
                !map.access.has_tokens(&name)
                    && !has_namespace
                    && run_change(&service, service.delete_empty_tenant(&name, incarnation)).await?
            }
            incarnation => {
                run_change(&service, service.delete_tenant(&name, incarnation)).await?;
                true
            }
        };
        if !is_deleted {
            return Err(Error::invalid_argument(format!(
                "tenant {name:?} still has tokens or namespaces; `tiermem tenant delete \
                 --recursive` removes them"
            ))
            .into());
        }
        Ok(Response::new(Default::default()))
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
            incarnation: map.get_incarnation(name).map(|incarnation| incarnation + 1),
        });
        Ok(Response::new(api::TenantList { tenants: tenants.collect() }))
    }

    async fn create_token(
        &self,
        request: Request<api::CreateTokenRequest>,
    ) -> Reply<api::CreateTokenResponse> {
        let permit = self.admit_access_change(&request).await?;
        let service = self.confirm_admin(&request).await?;
        let api::CreateTokenRequest { tenant, admin, metrics, label, limited } =
            request.get_ref().clone();
        let roles = [!tenant.is_empty(), admin, metrics, limited.is_some()];
        if roles.into_iter().filter(|is_set| *is_set).count() != 1 {
            let message = "set exactly one of `tenant`, `admin`, `metrics` and `limited`";
            return Err(Error::invalid_argument(message).into());
        }
        let (tenant, token_limits) = match &limited {
            Some(limited) => (Some(&*limited.tenant), resolve_limits(&service, limited).await?),
            None => (Some(&*tenant).filter(|name| !name.is_empty()), Default::default()),
        };
        tenant.map(limits::validate_tenant).transpose()?;
        remove_expired_tokens(&service, EXPIRED_TOKEN_RETENTION).await?;
        let secret = resolve_secret(&request)?;
        let (secret_hash, creation_time_us) =
            (secret.compute_hash(), service.get_node()?.member.get_unix_time_us());
        let record = TokenRecord {
            tenant: tenant.or(metrics.then_some(TokenRecord::METRICS_SCOPE)).map(Into::into),
            secret_hash,
            label,
            creation_time_us,
            limits: token_limits,
        };
        let command = AccessCommand::CreateToken(record);
        let request_id = extract_request_id(&request)?;
        let change = service.change_access_with_permit(command, request_id, permit);
        let map = match (run_change(&service, change).await, request_id) {
            (Err(error), Some(id)) if error.kind() == ErrorKind::RequestExpired => {
                resolve_expired_creation(&service, id, &secret_hash, error).await?
            }
            (result, _) => result?,
        };
        // Only now is the map of this node certain to have a revocation of the caller's token.
        get_principal(&request)?.require_valid_token(&map)?;
        let id = map.access.find_token(&secret_hash);
        let id = id.ok_or_else(|| {
            Error::new(ErrorKind::Conflict, "the token was revoked during its creation")
        })?;
        if let Some(audited_call) = find_audited_call(&request) {
            audited_call.created_token_id.get_or_init(|| id);
        }
        let token = Token::new(tenant, id, &secret).expose().to_owned();
        Ok(Response::new(api::CreateTokenResponse { token }))
    }

    async fn revoke_token(
        &self,
        request: Request<api::RevokeTokenRequest>,
    ) -> Reply<api::AccessChangeResponse> {
        let service = self.confirm_admin(&request).await?;
        let unreached_nodes =
            run_change(&service, service.revoke_token(request.get_ref().id)).await?;
        Ok(Response::new(api::AccessChangeResponse { unreached_nodes }))
    }

    async fn list_tokens(&self, request: Request<api::ListTokensRequest>) -> Reply<api::TokenList> {
        let table = self.confirm_admin(&request).await?.get_node()?.member.get_map().access.clone();
        let tokens = table.tokens.iter().map(|(id, token)| api::TokenInfo {
            id: *id,
            tenant: token.tenant.as_deref().map(String::from),
            label: token.label.clone(),
            creation_time_us: token.creation_time_us,
            namespace: token.limits.namespace.as_deref().map(String::from),
            expiry_time_us: token.limits.expiry_time_us,
        });
        Ok(Response::new(api::TokenList { tokens: tokens.collect() }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn secret_of_the_client_needs_deduplication() {
        let (mut request, secret) = (Request::new(()), "a".repeat(64));
        request.metadata_mut().insert(TOKEN_SECRET_METADATA_KEY, secret.parse().unwrap());
        assert_ne!(resolve_secret(&request).unwrap().expose(), secret);
        let request_id = "0".repeat(48).parse().unwrap();
        request.metadata_mut().insert(tiermem_proto::REQUEST_ID_METADATA_KEY, request_id);
        assert_eq!(resolve_secret(&request).unwrap().expose(), secret);
    }
}
