//! Tenants, their quotas, and the hashes of tokens.
//!
//! The table is part of the cluster map, so each node checks tokens without the control group.
//! Token IDs are never reused: a node can tell a revoked token from one it has not heard of yet.

mod revocations;
mod token;

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tiermem_proto::limits::{check_limit, validate_bound, validate_tenant};
use tiermem_proto::{DEFAULT_TENANT, Error, ErrorKind};

pub use self::revocations::{MAX_SIGNED_LIFETIME, Revocation, Revocations, compute_tenant_key};
pub use self::token::{TokenLimits, TokenRecord};

/// Every node holds and stores the whole table.
const MAX_TENANT_COUNT: u64 = 10_000;
const MAX_TOKEN_COUNT: u64 = 20_000;

/// The limits of a tenant. `None` is unlimited.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quota {
    /// The logical bytes of all its groups.
    pub stored_bytes: Option<u64>,
    /// The requests that each node accepts from it in one second.
    pub requests_per_second: Option<u64>,
}

/// A change of the [`AccessTable`]. Repeating one has no further effect.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum AccessCommand {
    /// Creates a tenant or changes its quota. A limit of `None` stays, and 0 is unlimited.
    PutTenant {
        /// The name of the tenant.
        name: String,
        /// The changed limits.
        change: Quota,
        /// Whether an absent tenant is created; otherwise it is an error.
        may_create: bool,
    },
    /// Removes a tenant and its tokens, but not its data.
    DeleteTenant(String),
    /// Adds a token under the next ID.
    CreateToken(TokenRecord),
    /// Removes a token.
    RevokeToken(u64),
    /// Removes the tokens that have expired.
    RemoveExpiredTokens {
        /// A cluster time that has certainly passed.
        time_us: u64,
    },
}

/// All tenants and tokens.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccessTable {
    /// By name. `default` always exists.
    pub tenants: BTreeMap<Arc<str>, Quota>,
    /// The tokens that are not revoked, by ID. Some may have expired.
    pub tokens: BTreeMap<u64, TokenRecord>,
    /// The highest ID that has been issued.
    pub last_token_id: u64,
}

impl Default for AccessTable {
    fn default() -> Self {
        let tenants = [(DEFAULT_TENANT.into(), Quota::default())].into();
        Self { tenants, tokens: BTreeMap::new(), last_token_id: 0 }
    }
}

/// The error of a call whose token `id` is not in the table.
pub fn create_token_denial(id: u64) -> Error {
    let message =
        format!("token {id} has been revoked, has expired, or does not belong to this cluster");
    Error::new(ErrorKind::PermissionDenied, message)
}

impl AccessTable {
    /// Fails if `token_id` has been revoked. `None` stands for a caller that cannot be revoked.
    pub(crate) fn check_token(&self, token_id: Option<u64>) -> Result<(), Error> {
        let revoked_id = token_id.filter(|id| !self.tokens.contains_key(id));
        revoked_id.map_or(Ok(()), |id| Err(create_token_denial(id)))
    }

    /// The quota of `tenant`, which must exist.
    pub fn get_quota(&self, tenant: &str) -> Result<Quota, Error> {
        self.tenants.get(tenant).copied().ok_or_else(|| {
            Error::new(ErrorKind::NotFound, format!("tenant {tenant:?} does not exist"))
        })
    }

    /// Whether `tenant` has a valid token.
    pub fn has_tokens(&self, tenant: &str) -> bool {
        self.tokens.values().any(|token| token.tenant.as_deref() == Some(tenant))
    }

    /// The ID of the token with `secret_hash`.
    pub fn find_token(&self, secret_hash: &[u8; 32]) -> Option<u64> {
        self.tokens.iter().find(|(_, token)| token.secret_hash == *secret_hash).map(|(id, _)| *id)
    }

    /// Applies `command`. After an error the table is unchanged.
    pub fn apply(&mut self, command: AccessCommand) -> Result<(), Error> {
        match command {
            AccessCommand::PutTenant { name, change, may_create } => {
                validate_tenant(&name)?;
                let quota = match self.get_quota(&name) {
                    Err(_) if may_create => {
                        let count = self.tenants.len() as u64 + 1;
                        check_limit("the tenant count", count, MAX_TENANT_COUNT)?;
                        Quota::default()
                    }
                    result => result?,
                };
                let merge = |new: Option<u64>, old| new.or(old).filter(|limit| *limit != 0);
                let quota = Quota {
                    stored_bytes: merge(change.stored_bytes, quota.stored_bytes),
                    requests_per_second: merge(
                        change.requests_per_second,
                        quota.requests_per_second,
                    ),
                };
                self.tenants.insert(name.into(), quota);
            }
            AccessCommand::DeleteTenant(name) if name == DEFAULT_TENANT => {
                return Err(Error::invalid_argument(format!("tenant {name:?} cannot be deleted")));
            }
            AccessCommand::DeleteTenant(name) => {
                self.tenants.remove(name.as_str());
                self.tokens.retain(|_, token| token.tenant.as_deref() != Some(&name));
            }
            AccessCommand::CreateToken(token) if self.find_token(&token.secret_hash).is_some() => {}
            AccessCommand::CreateToken(token) => {
                if let Some(tenant) = token.tenant.as_ref().filter(|_| !token.is_for_metrics()) {
                    validate_tenant(tenant).and_then(|()| self.get_quota(tenant))?;
                }
                validate_bound("label", &token.label)?;
                check_limit("the token count", self.tokens.len() as u64 + 1, MAX_TOKEN_COUNT)?;
                self.last_token_id += 1;
                self.tokens.insert(self.last_token_id, token);
            }
            AccessCommand::RevokeToken(id) if id == 0 || id > self.last_token_id => {
                return Err(Error::new(ErrorKind::NotFound, format!("token {id} does not exist")));
            }
            AccessCommand::RevokeToken(id) => drop(self.tokens.remove(&id)),
            AccessCommand::RemoveExpiredTokens { time_us } => {
                self.tokens.retain(|_, token| !token.limits.has_expired(time_us));
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::AccessCommand::*;
    use super::*;

    fn put_tenant(stored_bytes: Option<u64>, rate: Option<u64>, may_create: bool) -> AccessCommand {
        let change = Quota { stored_bytes, requests_per_second: rate };
        PutTenant { name: "a".into(), change, may_create }
    }

    fn create_token(hash_byte: u8) -> AccessCommand {
        let (tenant, secret_hash) = (Some("a".into()), [hash_byte; 32]);
        CreateToken(TokenRecord {
            tenant,
            secret_hash,
            label: String::new(),
            creation_time_us: 0,
            limits: TokenLimits::default(),
        })
    }

    #[test]
    fn quota_change_keeps_the_other_limit() {
        let mut table = AccessTable::default();
        assert!(table.apply(put_tenant(Some(1), None, false)).is_err());
        table.apply(put_tenant(Some(1), Some(2), true)).unwrap();
        table.apply(put_tenant(Some(0), None, false)).unwrap();
        let expected = Quota { stored_bytes: None, requests_per_second: Some(2) };
        assert_eq!(table.get_quota("a"), Ok(expected));
    }

    #[test]
    fn token_ids_are_not_reused_and_a_new_tenant_inherits_no_token() {
        let mut table = AccessTable::default();
        assert_eq!(table.apply(create_token(1)).unwrap_err().kind(), ErrorKind::NotFound);
        let create_tenant = || put_tenant(None, None, true);
        let commands = [
            create_tenant(),
            create_token(1),
            create_token(1),
            create_token(2),
            RevokeToken(2),
            RevokeToken(2),
            DeleteTenant("a".into()),
            create_tenant(),
            create_token(3),
        ];
        commands.into_iter().for_each(|command| table.apply(command).unwrap());
        assert_eq!(table.tokens.keys().collect::<Vec<_>>(), [&3]);
        assert!(table.apply(RevokeToken(4)).is_err());
        assert!(table.apply(DeleteTenant(DEFAULT_TENANT.into())).is_err());
    }
}
