//! Binds a write to the tenant that made it, and never to a later tenant of the same name.
//! A write is proposed only while the token of its caller is valid.

use bytes::Bytes;
use tiermem_proto::digest::ContentDigest;
use tiermem_proto::{Error, Result, TokenId, api};
use tiermem_replica::Shard;
use tiermem_shard::{Outcome, RequestKey, WriteGuard};

use crate::node::Node;

/// The tenant that makes a write. A bare name stands for the tenant that has it now.
#[derive(Clone, Copy, Debug)]
pub struct Caller<'a> {
    /// The name of the tenant.
    pub tenant: &'a str,
    /// The ID of its token; `None` if that cannot be revoked.
    pub token_id: Option<TokenId>,
    /// At most the version of the cluster map in which the caller was authorized.
    pub map_version: u64,
}

impl<'a> From<&'a str> for Caller<'a> {
    fn from(tenant: &'a str) -> Self {
        Self { tenant, token_id: None, map_version: u64::MAX }
    }
}

impl Node {
    /// Proposes the encoded `entry` in `shard`, unless `token_id` has been revoked. It is queued
    /// before this node can adopt a revocation, so it precedes every write that starts after that.
    pub(crate) async fn propose_with_token(
        &self,
        shard: &Shard,
        entry: Vec<u8>,
        attachment: Bytes,
        token_id: Option<TokenId>,
    ) -> Result<Outcome> {
        let proposal = self.member.cluster.run_with_map(|map| {
            map.check_token(token_id).map(|()| shard.propose_encoded(entry, attachment))
        });
        proposal?.await
    }
}

/// What a write carries of its [`Caller`].
#[derive(Clone, Copy)]
pub(super) struct TenantScope {
    pub token_id: Option<TokenId>,
    map_version: u64,
    incarnation: u64,
}

impl TenantScope {
    /// Fails if the tenant does not exist or is sealed.
    pub fn resolve(node: &Node, caller: Caller<'_>) -> Result<Self> {
        let map = node.member.get_map();
        map.access.get_quota(caller.tenant)?;
        if map.extension.tenant_deletions.seals.contains_key(caller.tenant) {
            let tenant = caller.tenant;
            return Err(Error::unavailable(format!(
                "a deletion is checking that tenant {tenant:?} is empty"
            )));
        }
        let incarnation = map.get_incarnation(caller.tenant).unwrap_or(0);
        Ok(Self {
            token_id: caller.token_id,
            map_version: map.version.min(caller.map_version),
            incarnation,
        })
    }

    pub fn create_guard(self, digest: ContentDigest) -> WriteGuard {
        WriteGuard { digest: Some(digest), map_version: self.map_version, ..Default::default() }
    }

    /// An ID counts for the encoded key `target` of one incarnation of a tenant alone. The hash is
    /// cryptographic, so that no tenant can choose an ID that collides with one of another tenant.
    /// Incarnation 0 is left out, so that a retry finds a result that format 3 has stored.
    pub fn convert_request_id(self, id: api::RequestId, target: &[u8]) -> RequestKey {
        let nonce = (u128::from(id.nonce_high) << 64) | u128::from(id.nonce_low);
        let incarnation = self.incarnation.to_be_bytes();
        let incarnation = if self.incarnation == 0 { &[][..] } else { &incarnation };
        let hash = tiermem_security::compute_sha256(&[&nonce.to_be_bytes(), target, incarnation]);
        let nonce = std::array::from_fn(|index| hash[index]);
        RequestKey { issue_time_us: id.issue_time_us, nonce }
    }
}
