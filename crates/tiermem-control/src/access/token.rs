//! A token, its limits, and its stored form.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tiermem_proto::{Error, ErrorKind, TimeBounds};

/// A token, without its secret.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredToken", into = "StoredToken")]
pub struct TokenRecord {
    /// `None` for an admin token, and [`Self::METRICS_SCOPE`] for a metrics token.
    pub tenant: Option<Arc<str>>,
    /// The SHA-256 of the secret.
    pub secret_hash: [u8; 32],
    /// A note of the operator.
    pub label: String,
    /// The wall-clock time of its creation.
    pub creation_time_us: u64,
    /// Only the token of a tenant has limits. They never change.
    pub limits: TokenLimits,
}

impl TokenRecord {
    /// The `tenant` of a token that can only read metrics. It is not a valid tenant name, so the
    /// token matches neither a tenant nor the admin role.
    pub const METRICS_SCOPE: &str = "(metrics)";

    /// Whether the token can only read metrics.
    pub fn is_for_metrics(&self) -> bool {
        self.tenant.as_deref() == Some(Self::METRICS_SCOPE)
    }
}

/// Restricts a token within its tenant. The default restricts nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TokenLimits {
    /// The only namespace that the token may address.
    pub namespace: Option<Arc<str>>,
    /// The cluster time from which the token is refused.
    pub expiry_time_us: Option<u64>,
}

impl TokenLimits {
    /// Whether the token has expired at the cluster time `time_us`.
    pub fn has_expired(&self, time_us: u64) -> bool {
        self.expiry_time_us.is_some_and(|expiry_time_us| expiry_time_us <= time_us)
    }

    /// Passes only if the token is valid at every time in `bounds`, and refuses it for good only if it
    /// is valid at none. Wrong clocks therefore neither extend nor end its life.
    pub fn check_expiry(&self, bounds: TimeBounds) -> Result<(), Error> {
        if self.has_expired(bounds.earliest_us) {
            return Err(Error::new(ErrorKind::PermissionDenied, "the token has expired"));
        }
        if self.has_expired(bounds.latest_us) {
            let message = format!("the token may have expired: the cluster time is in {bounds:?}");
            return Err(Error::unavailable(message));
        }
        Ok(())
    }

    /// Fails unless the token covers `namespace`. The error is logged, so it names no namespace.
    pub fn check_namespace(&self, namespace: &str) -> Result<(), Error> {
        if self.namespace.as_deref().is_none_or(|allowed| allowed == namespace) {
            return Ok(());
        }
        Err(Error::new(ErrorKind::PermissionDenied, "the token is limited to another namespace"))
    }
}

/// The limits are part of the record, so no copy of a token can lack them.
#[derive(Serialize, Deserialize)]
struct StoredToken {
    scope: StoredScope,
    secret_hash: [u8; 32],
    label: String,
    creation_time_us: u64,
}

/// The first two variants have the encoding of the `Option` that cluster version 5 stores.
#[derive(Serialize, Deserialize)]
enum StoredScope {
    Admin,
    Tenant(Arc<str>),
    Limited(Option<Arc<str>>, TokenLimits),
}

impl From<TokenRecord> for StoredToken {
    fn from(record: TokenRecord) -> Self {
        let TokenRecord { tenant, secret_hash, label, creation_time_us, limits } = record;
        let scope = match limits == TokenLimits::default() {
            true => tenant.map_or(StoredScope::Admin, StoredScope::Tenant),
            false => StoredScope::Limited(tenant, limits),
        };
        Self { scope, secret_hash, label, creation_time_us }
    }
}

impl From<StoredToken> for TokenRecord {
    fn from(StoredToken { scope, secret_hash, label, creation_time_us }: StoredToken) -> Self {
        let (tenant, limits) = match scope {
            StoredScope::Admin => (None, TokenLimits::default()),
            StoredScope::Tenant(tenant) => (Some(tenant), TokenLimits::default()),
            StoredScope::Limited(tenant, limits) => (tenant, limits),
        };
        Self { tenant, secret_hash, label, creation_time_us, limits }
    }
}

#[cfg(test)]
mod tests {
    use tiermem_proto::codec;

    use super::*;

    #[test]
    fn token_without_limits_has_the_encoding_of_version_5() {
        for tenant in [None, Some("acme")] {
            let encoded = codec::encode(&(tenant, [7_u8; 32], "label", 9_u64));
            let record: TokenRecord = codec::decode(&encoded).unwrap();
            assert_eq!((record.tenant.as_deref(), &record.limits), (tenant, &Default::default()));
            assert_eq!(codec::encode(&record), encoded);
        }
    }

    #[test]
    fn expiry_within_the_bounds_is_neither_accepted_nor_final() {
        let limits = TokenLimits { namespace: None, expiry_time_us: Some(10) };
        let cases = [
            (1, 9, None),
            (9, 10, Some(ErrorKind::Unavailable)),
            (10, 11, Some(ErrorKind::PermissionDenied)),
        ];
        for (earliest_us, latest_us, expected) in cases {
            let result = limits.check_expiry(TimeBounds { earliest_us, latest_us });
            assert_eq!(result.err().map(|error| error.kind()), expected, "from {earliest_us}");
        }
    }
}
