//! Signs and revokes tokens. `signed_tokens.proto` describes the calls.
//!
//! Invariant: a token has no right that its signer lacks, expires no later, and ends with each revocation
//! that ends its signer.

use std::collections::BTreeSet;

use tiermem_control::{ClusterMap, MAX_SIGNED_LIFETIME, Revocation, compute_tenant_key};
use tiermem_proto::codec::version::Feature;
use tiermem_proto::{Error, ErrorKind, Result, api, limits};

use super::DataService;
use crate::access::{Metering, create_denial};
use crate::gateway::{Effect, confirm_token, run_change, run_until_stopped};
use crate::signed_token::{Claims, compute_namespace_key};
use crate::token_limits::add_lifetime;

const MAX_READ_NAMESPACE_COUNT: u64 = 32;

fn require_activation(map: &ClusterMap) -> Result<()> {
    if map.extension.cluster_version.supports(Feature::SIGNED_TOKENS) {
        return Ok(());
    }
    Err(Error::invalid_argument(format!(
        "signed tokens need cluster version {}; upgrade all nodes, and run `tiermem upgrade finalize`",
        Feature::SIGNED_TOKENS.get_first_version()
    )))
}

fn validate_request(request: &api::SignTokenRequest) -> Result<()> {
    let api::SignTokenRequest { namespace, read_namespaces, lifetime_us, .. } = request;
    let count = read_namespaces.len() as u64;
    limits::check_limit("the number of read_namespaces", count, MAX_READ_NAMESPACE_COUNT)?;
    let mut names = namespace.iter().chain(read_namespaces);
    names.try_for_each(|name| limits::validate_name("namespace", name))?;
    if namespace.is_none() && count > 0 {
        return Err(Error::invalid_argument("read_namespaces needs namespace"));
    }
    if *lifetime_us == 0 {
        return Err(Error::invalid_argument(
            "the lifetime of the token is 0, but must be positive",
        ));
    }
    let quantity = "the lifetime of a signed token in microseconds";
    limits::check_limit(quantity, *lifetime_us, MAX_SIGNED_LIFETIME.as_micros() as u64)
}

impl DataService {
    pub async fn sign_token(
        &self,
        request: api::SignTokenRequest,
    ) -> Result<api::SignTokenResponse> {
        const CALL: &str = "sign_token";
        validate_request(&request)?;
        self.check_delegation(&request).inspect_err(|error| self.log_denial(CALL, error))?;
        self.authorize(CALL, None, Metering::Counted).await?;
        let (principal, member) = (&self.principal, &self.service.get_node()?.member);
        let bounds = member.clock.fetch_recent_bounds();
        let bounds = run_until_stopped(&self.service, Effect::None, bounds).await?;
        let expiry_time_us = add_lifetime(bounds, request.lifetime_us)?
            .min(principal.limits.expiry_time_us.unwrap_or(u64::MAX));
        // The signer must be valid in the very map whose version becomes the generation.
        let map = member.get_map();
        require_activation(&map)?;
        map.check_token(principal.token_id)?;
        map.access.get_quota(principal.get_tenant())?;
        let signer_generation = principal.claims.as_ref().map_or(0, |claims| claims.generation);
        let mut read_namespaces = BTreeSet::from_iter(request.read_namespaces);
        read_namespaces.retain(|name| Some(name) != request.namespace.as_ref());
        let claims = Claims {
            cluster_identity: map.compute_identity(),
            generation: map.version.max(signer_generation),
            signer_fingerprint: principal.fingerprint,
            namespace_keys: self.list_namespace_keys(request.namespace.as_deref())?,
            namespace: request.namespace,
            read_namespaces: Vec::from_iter(read_namespaces),
            is_read_only: request.read_only,
            expiry_time_us,
        };
        let (key, stored_id) = (&self.gateway.access.signing_key, principal.get_stored_id());
        let token = key.sign_claims(principal.get_tenant(), stored_id, &claims)?;
        Ok(api::SignTokenResponse { token: token.expose().to_owned(), expiry_time_us })
    }

    /// Fails unless the caller has every right that `request` grants.
    fn check_delegation(&self, request: &api::SignTokenRequest) -> Result<()> {
        let (principal, namespace) = (&self.principal, request.namespace.as_deref());
        if namespace.is_none() && principal.limits.namespace.is_some() {
            return Err(create_denial(
                "a token of one namespace cannot sign one for all namespaces",
            ));
        }
        let mut names = request.namespace.iter().chain(&request.read_namespaces);
        names.try_for_each(|name| principal.check_read(name))?;
        if request.read_only { Ok(()) } else { principal.check_write(namespace) }
    }

    /// The keys of the caller, and that of `namespace`.
    fn list_namespace_keys(&self, namespace: Option<&str>) -> Result<[u64; 2]> {
        let mut keys =
            self.principal.claims.as_ref().map_or([0; 2], |claims| claims.namespace_keys);
        let Some(namespace) = namespace else { return Ok(keys) };
        let key = compute_namespace_key(self.principal.get_tenant(), namespace);
        let element =
            keys.iter_mut().find(|element| [0, key].contains(element)).ok_or_else(|| {
                let message =
                    "a chain of signed tokens may have at most 2 distinct values of namespace";
                Error::new(ErrorKind::LimitExceeded, message)
            })?;
        *element = key;
        Ok(keys)
    }

    pub async fn revoke_signed_tokens(
        &self,
        request: api::RevokeSignedTokensRequest,
    ) -> Result<api::RevokeSignedTokensResponse> {
        const CALL: &str = "revoke_signed_tokens";
        let (service, principal) = (&self.service, &self.principal);
        limits::validate_name("namespace", &request.namespace)?;
        // Each revocation reaches every node, so the many holders of signed tokens must not cause one.
        if principal.claims.is_some() {
            let error = create_denial("a signed token cannot revoke tokens");
            self.log_denial(CALL, &error);
            return Err(error);
        }
        self.authorize(CALL, Some(&request.namespace), Metering::Counted).await?;
        let member = &service.get_node()?.member;
        let prepare = async {
            let permit = self.gateway.revocations.acquire().await.expect("it is never closed");
            confirm_token(service, principal).await??;
            require_activation(&member.get_map())?;
            Ok((permit, member.clock.fetch_recent_bounds().await?))
        };
        let (permit, bounds) = run_until_stopped(service, Effect::None, prepare).await?;
        let revocation = Revocation {
            tenant_key: compute_tenant_key(principal.get_tenant()),
            namespace_key: compute_namespace_key(principal.get_tenant(), &request.namespace),
            earliest_us: bounds.earliest_us,
            latest_us: bounds.latest_us,
        };
        let audited_call = self.gateway.audit_log.begin_call("RevokeSignedTokens", principal);
        let result = run_change(service, service.revoke_signed_tokens(revocation, permit)).await;
        let status = result.as_ref().err().cloned().map(tonic::Status::from);
        audited_call.inspect(|call| call.record_outcome(status.as_ref()));
        Ok(api::RevokeSignedTokensResponse { unreached_nodes: result? })
    }
}
