//! Who makes a call, and whether it may proceed.
//!
//! - [`AccessControl::authenticate`] runs once for each call or stream. It hashes the token.
//! - [`AccessControl::admit`] runs for each request, also within a stream. It sees a revocation
//!   as soon as the cluster map of this node has it, and counts the request.
//! - Both read only local state, so they work while the control group is down.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;

use hyper::HeaderMap;
use hyper::header::{AUTHORIZATION, ORIGIN};
use tiermem_control::{
    AccessTable, ClusterMap, TokenLimits, compute_tenant_key, create_token_denial,
};
use tiermem_node::{Caller, NodeService};
use tiermem_proto::{
    DEFAULT_TENANT, Error, ErrorKind, FORWARDED_MAP_VERSION_METADATA_KEY,
    FORWARDED_TOKEN_METADATA_KEY, Grant, GroupKey, Result, TENANT_METADATA_KEY, TimeBounds,
    TokenId, api, limits,
};
use tiermem_security::{Credentials, SecretHash, TokenParts, strip_bearer_scheme};

use crate::gateway::confirm_map;
use crate::hidden_boundaries::{CursorAliases, hide_boundaries};
use crate::rate_limit::RateLimiter;
use crate::signed_token::{Claims, SigningKey};

/// An authenticated caller.
#[derive(Clone, Debug)]
pub(crate) struct Principal {
    role: Role,
    /// The tenant of the token, or the one that an admin has selected. `None` is the default.
    tenant: Option<Arc<str>>,
    /// `None` if the token is neither in the access table nor signed, and so cannot be revoked. In a forwarded
    /// call it is that of the first caller, because the forwarding node may have an older map.
    pub token_id: Option<TokenId>,
    /// The map version in which a forwarding node has authorized the call, or else `u64::MAX`.
    map_version: u64,
    /// The limits of `token_id`.
    pub limits: TokenLimits,
    /// Present for a signed token.
    pub claims: Option<Arc<Claims>>,
    /// Identifies the token of the credentials directory that is, or has first signed, this token; or 0.
    pub fingerprint: u64,
    pub client_address: SocketAddr,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Role {
    Tenant,
    Admin,
    /// Only an [`AuthenticationError`] has a principal with this role.
    Metrics,
}

/// A failure of [`AccessControl::authenticate`].
#[derive(Debug)]
pub(crate) struct AuthenticationError {
    pub error: Error,
    /// Present if the token is valid, but does not cover the call.
    pub principal: Option<Box<Principal>>,
}

impl From<Error> for AuthenticationError {
    fn from(error: Error) -> Self {
        Self { error, principal: None }
    }
}

impl Principal {
    fn deny_call(&self, message: String) -> AuthenticationError {
        let principal = Some(Box::new(self.clone()));
        AuthenticationError { error: create_denial(message), principal }
    }

    /// The tenant whose data the caller addresses.
    pub fn get_tenant(&self) -> &str {
        self.tenant.as_deref().unwrap_or(DEFAULT_TENANT)
    }

    /// Binds a write to the tenant as it existed when the call was first authorized: in `map_version`, or
    /// earlier on a forwarding node.
    pub fn get_caller(&self, map_version: u64) -> Caller<'_> {
        Caller {
            tenant: self.get_tenant(),
            token_id: self.token_id,
            map_version: self.map_version.min(map_version),
        }
    }

    /// Fails with `Unavailable` if the tenant is absent from a map that this node cannot confirm.
    pub async fn confirm_absent_tenant(&self, service: &NodeService) -> Result<()> {
        let (Role::Admin, Some(tenant)) = (self.role, &self.tenant) else { return Ok(()) };
        if get_map(service)?.access.tenants.contains_key(tenant) {
            return Ok(());
        }
        Box::pin(confirm_map(service)).await.map_err(|error| {
            Error::unavailable(format!("cannot check whether tenant {tenant:?} exists: {error}"))
        })
    }

    /// Passes only an admin, which includes a caller without a token if the node has no credentials.
    pub fn require_admin(&self) -> Result<()> {
        match self.role {
            Role::Admin => Ok(()),
            Role::Tenant | Role::Metrics => Err(create_denial(format!(
                "the call requires an admin token, but the token belongs to tenant {:?}",
                self.get_tenant()
            ))),
        }
    }

    /// Fails if `map` shows that the token has been revoked.
    pub fn require_valid_token(&self, map: &ClusterMap) -> Result<()> {
        map.check_token(self.token_id)
    }

    /// The ID in `token list` of the token or of its first signer, or 0.
    pub fn get_stored_id(&self) -> u64 {
        self.token_id.map_or(0, |id| id.stored_id)
    }

    fn get_read_namespaces(&self) -> &[String] {
        self.claims.as_ref().map_or(&[], |claims| &claims.read_namespaces)
    }

    /// The namespaces that the token may read, in ascending order, or `None` if it may read all.
    pub fn list_readable_namespaces(&self) -> Option<BTreeSet<&str>> {
        let others = self.get_read_namespaces().iter().map(String::as_str);
        Some(others.chain([self.limits.namespace.as_deref()?]).collect())
    }

    /// Fails unless the token may read `namespace`.
    pub fn check_read(&self, namespace: &str) -> Result<()> {
        match self.get_read_namespaces().iter().any(|name| name == namespace) {
            true => Ok(()),
            false => self.limits.check_namespace(namespace),
        }
    }

    /// Fails unless the token may change `namespace`, or with `None`, all namespaces.
    pub fn check_write(&self, namespace: Option<&str>) -> Result<()> {
        if self.claims.as_ref().is_some_and(|claims| claims.is_read_only) {
            return Err(create_denial("the token is read-only"));
        }
        match self.limits.namespace.as_deref() {
            Some(own) if namespace != Some(own) => Err(create_denial(
                match namespace.is_some_and(|name| self.check_read(name).is_ok()) {
                    true => "the token may only read this namespace",
                    false => "the token is limited to another namespace",
                },
            )),
            _ => Ok(()),
        }
    }

    /// The aliases in the cursors of `request`. An admin, and so a forwarding node, has none.
    pub fn find_cursor_aliases(
        &self,
        map: &ClusterMap,
        request: &api::ListGroupsRequest,
    ) -> CursorAliases {
        match self.role {
            Role::Tenant | Role::Metrics => CursorAliases::new(map, self.get_tenant(), request),
            Role::Admin => CursorAliases::default(),
        }
    }

    /// Removes the names that the caller may not read from the shard boundaries.
    pub fn redact_routing(&self, map: &ClusterMap, mut routing: api::Routing) -> api::Routing {
        if self.role == Role::Tenant {
            hide_boundaries(map, self.get_tenant(), self.limits.namespace.as_deref(), &mut routing);
            for shard in &mut routing.shards {
                shard.start_key = GroupKey::redact_boundary(&shard.start_key, self.get_tenant());
                shard.end_key = GroupKey::redact_boundary(&shard.end_key, self.get_tenant());
            }
        }
        routing
    }
}

/// Whether a request counts against the request rate of its tenant.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Metering {
    Counted,
    /// Counted, unless it repeats a read that the pipeline has counted and deferred.
    StreamedRead,
    /// Deletes, routing, and further parts of a request that has been counted.
    Exempt,
}

impl Metering {
    pub fn for_commit(request: &api::CommitRequest) -> Self {
        let is_exempt = limits::is_deletion(request) && request.ttls.is_empty();
        if is_exempt { Self::Exempt } else { Self::Counted }
    }
}

/// The checks of one process.
pub(crate) struct AccessControl {
    /// The tokens of the credentials directory. If there is none, callers need no token.
    file_tokens: Vec<SecretHash>,
    rate_limiter: RateLimiter,
    pub signing_key: SigningKey,
}

fn compute_fingerprint(hash: &SecretHash) -> u64 {
    u64::from_le_bytes(std::array::from_fn(|index| hash[index])).max(1)
}

pub(crate) fn create_denial(message: impl Into<String>) -> Error {
    Error::new(ErrorKind::PermissionDenied, message)
}

/// Refuses the request of a web page.
pub(crate) fn check_no_origin(headers: &HeaderMap) -> Result<()> {
    match headers.contains_key(ORIGIN) {
        true => Err(create_denial("the API accepts no request with an Origin header")),
        false => Ok(()),
    }
}

fn get_map(service: &NodeService) -> Result<Arc<ClusterMap>> {
    Ok(service.get_node()?.member.get_map())
}

impl AccessControl {
    pub fn new(credentials: Option<&Credentials>) -> Self {
        let node_token = credentials.map(Credentials::derive_node_token);
        let tokens = node_token.iter().chain(credentials.and_then(Credentials::get_admin_token));
        let file_tokens = tokens.map(|token| token.get_parts().secret_hash).collect();
        Self {
            file_tokens,
            rate_limiter: RateLimiter::default(),
            signing_key: SigningKey::new(credentials),
        }
    }

    /// Whether every call needs a token.
    pub fn has_credentials(&self) -> bool {
        !self.file_tokens.is_empty()
    }

    /// Identifies the caller of a gRPC call or of an HTTP request, by its `headers`.
    pub fn authenticate(
        &self,
        service: &NodeService,
        headers: &HeaderMap,
        client_address: SocketAddr,
    ) -> std::result::Result<Principal, AuthenticationError> {
        let mut principal =
            self.verify_token(service, extract_bearer_token(headers)?, client_address)?;
        if let (Role::Metrics, Some(id)) = (principal.role, principal.token_id) {
            return Err(principal.deny_call(format!("token {id} can only read /metrics")));
        }
        if let Some(selection) = headers.get(TENANT_METADATA_KEY) {
            let selection = selection.to_str().unwrap_or_default();
            limits::validate_tenant(selection)?;
            if principal.role == Role::Tenant && selection != principal.get_tenant() {
                let tenant = principal.get_tenant();
                return Err(principal.deny_call(format!(
                    "the token of tenant {tenant:?} gives no access to tenant {selection:?}"
                )));
            }
            principal.tenant = Some(selection.into());
        }
        if principal.token_id.is_some() {
            return Ok(principal);
        }
        let map_version =
            parse_header(headers, FORWARDED_MAP_VERSION_METADATA_KEY, |text| text.parse().ok())?;
        principal.map_version = map_version.unwrap_or(u64::MAX);
        if let Some(token_id) = parse_header(headers, FORWARDED_TOKEN_METADATA_KEY, TokenId::parse)?
        {
            let (table, id) = (&get_map(service)?.access, token_id.stored_id);
            check_token_is_known(table, id)?;
            principal.token_id = Some(token_id);
            // `admit` refuses a token that is not in the table.
            principal.limits =
                table.tokens.get(&id).map(|token| token.limits.clone()).unwrap_or_default();
        }
        Ok(principal)
    }

    /// Admits one request of `principal` for the data of its tenant.
    pub fn admit(
        &self,
        service: &NodeService,
        principal: &Principal,
        metering: Metering,
    ) -> Result<()> {
        if principal.token_id.is_none() && principal.tenant.is_none() {
            return Ok(());
        }
        let (map, tenant) = (get_map(service)?, principal.get_tenant());
        principal.require_valid_token(&map)?;
        if principal.limits.expiry_time_us.is_some() {
            let clock = &service.get_node()?.member.clock;
            // Only the estimate includes a recent pause, and only the last round excludes a jump.
            let latest_us = clock.estimate_bounds()?.latest_us;
            principal.limits.check_expiry(TimeBounds { latest_us, ..clock.get_last_bounds()? })?;
        }
        // A node forwards as an admin, so a forwarded request counts once.
        match (map.access.get_quota(tenant)?.requests_per_second, principal.role, metering) {
            (Some(rate), Role::Tenant, Metering::Counted) => self.rate_limiter.admit(tenant, rate),
            (Some(rate), Role::Tenant, Metering::StreamedRead) => {
                self.rate_limiter.admit_streamed_read(tenant, rate)
            }
            _ => Ok(()),
        }
    }

    /// Records that `principal` must repeat an admitted read as a stream.
    pub fn defer_read(&self, principal: &Principal) {
        if principal.role == Role::Tenant {
            self.rate_limiter.defer_read(principal.get_tenant());
        }
    }

    fn verify_token(
        &self,
        service: &NodeService,
        token: Option<&str>,
        client_address: SocketAddr,
    ) -> Result<Principal> {
        let operator = Principal {
            role: Role::Admin,
            tenant: None,
            token_id: None,
            map_version: u64::MAX,
            limits: TokenLimits::default(),
            claims: None,
            fingerprint: 0,
            client_address,
        };
        let Some(token) = token else {
            return match self.file_tokens.is_empty() {
                true => Ok(operator),
                false => Err(create_denial(
                    "the call has no token; set TIERMEM_TOKEN, or send `Authorization: Bearer TOKEN`",
                )),
            };
        };
        let parts = TokenParts::parse(token).ok_or_else(|| {
            create_denial("the token is not of the form tiermem.TENANT.ID.SECRET")
        })?;
        if (parts.id != 0 || parts.paseto.is_some()) && service.get_node().is_err() {
            return Err(Error::unavailable(format!(
                "node {:?} belongs to no cluster yet, so it accepts only the token in its admin.token",
                service.options.info.name
            )));
        }
        if let (Some(tenant), Some(paseto)) = (parts.tenant, parts.paseto) {
            let claims = self.signing_key.verify_claims(tenant, parts.id, paseto)?;
            return self.accept_claims(
                &*get_map(service)?,
                (tenant, parts.id),
                claims,
                client_address,
            );
        }
        if parts.id != 0 {
            return verify_stored_token(&get_map(service)?.access, parts, client_address);
        }
        match parts.tenant.is_none() && self.file_tokens.contains(&parts.secret_hash) {
            true => {
                Ok(Principal { fingerprint: compute_fingerprint(&parts.secret_hash), ..operator })
            }
            false => Err(create_denial("the token is not the admin.token of this node")),
        }
    }

    /// Turns the verified `claims` of a signed token into a principal, unless the token has been revoked.
    fn accept_claims(
        &self,
        map: &ClusterMap,
        (tenant, stored_id): (&str, u64),
        claims: Claims,
        client_address: SocketAddr,
    ) -> Result<Principal> {
        let Claims { generation, namespace_keys, signer_fingerprint: fingerprint, .. } = claims;
        if claims.cluster_identity != map.compute_identity() {
            return Err(create_denial(
                "the token was signed by another cluster, or before a restore",
            ));
        }
        if fingerprint != 0
            && !self.file_tokens.iter().any(|hash| compute_fingerprint(hash) == fingerprint)
        {
            return Err(create_denial(
                "the signer of the token is not the admin.token of this node",
            ));
        }
        let grant = Grant { generation, tenant_key: compute_tenant_key(tenant), namespace_keys };
        let token_id = Some(TokenId { stored_id, grant: Some(grant) });
        check_token_is_known(&map.access, stored_id)?;
        map.check_token(token_id)?;
        let namespace = claims.namespace.as_deref().map(Arc::from);
        Ok(Principal {
            role: Role::Tenant,
            tenant: Some(tenant.into()),
            token_id,
            map_version: u64::MAX,
            limits: TokenLimits { namespace, expiry_time_us: Some(claims.expiry_time_us) },
            claims: Some(Arc::new(claims)),
            fingerprint,
            client_address,
        })
    }
}

/// Whether `headers` have a valid metrics token, which [`AccessControl::authenticate`] refuses.
pub(crate) fn has_metrics_token(service: &NodeService, headers: &HeaderMap) -> bool {
    let token = extract_bearer_token(headers).ok().flatten().and_then(TokenParts::parse);
    token
        .zip(get_map(service).ok())
        .is_some_and(|(token, map)| is_metrics_token(&map.access, &token))
}

fn is_metrics_token(table: &AccessTable, token: &TokenParts<'_>) -> bool {
    let record = table.tokens.get(&token.id);
    record.is_some_and(|record| record.is_for_metrics() && record.secret_hash == token.secret_hash)
}

fn extract_bearer_token(headers: &HeaderMap) -> Result<Option<&str>> {
    let Some(value) = headers.get(AUTHORIZATION) else { return Ok(None) };
    let token = value.to_str().ok().and_then(strip_bearer_scheme);
    token.map(Some).ok_or_else(|| create_denial("the authorization entry is not `Bearer TOKEN`"))
}

fn parse_header<T>(
    headers: &HeaderMap,
    name: &str,
    parse: fn(&str) -> Option<T>,
) -> Result<Option<T>> {
    let Some(value) = headers.get(name) else { return Ok(None) };
    let number = value.to_str().ok().and_then(parse);
    number.map(Some).ok_or_else(|| create_denial(format!("{name} is {value:?}, expected a number")))
}

fn check_token_is_known(table: &AccessTable, id: u64) -> Result<()> {
    if id > table.last_token_id {
        return Err(Error::unavailable(format!(
            "token {id} is newer than the cluster map of this node, or belongs to another cluster"
        )));
    }
    Ok(())
}

fn verify_stored_token(
    table: &AccessTable,
    parts: TokenParts<'_>,
    client_address: SocketAddr,
) -> Result<Principal> {
    let is_for_metrics = is_metrics_token(table, &parts);
    let TokenParts { tenant, id, secret_hash, .. } = parts;
    check_token_is_known(table, id)?;
    let record = (table.tokens.get(&id))
        .filter(|record| record.secret_hash == secret_hash)
        .filter(|record| is_for_metrics || record.tenant.as_deref() == tenant)
        .ok_or_else(|| create_token_denial(id))?;
    let role = match tenant {
        _ if is_for_metrics => Role::Metrics,
        Some(_) => Role::Tenant,
        None => Role::Admin,
    };
    Ok(Principal {
        role,
        tenant: record.tenant.clone(),
        token_id: Some(id.into()),
        map_version: u64::MAX,
        limits: record.limits.clone(),
        claims: None,
        fingerprint: 0,
        client_address,
    })
}
