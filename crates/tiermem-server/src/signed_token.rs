//! The content and the key of a signed token: `tiermem.TENANT.ID.PASETO`.
//!
//! The last part is a PASETO of version 4 and purpose `local`, with the text before it as its implicit
//! assertion. Invariants:
//! - The key derives from the credentials directory alone, so no backup and no data directory reveals it.
//! - A token is valid only for the identity of the cluster that has signed it. A restore, which may lose
//!   revocations, therefore ends all signed tokens.

use pasetors::Local;
use pasetors::keys::SymmetricKey;
use pasetors::token::UntrustedToken;
use pasetors::version4::{LocalToken, V4};
use serde::{Deserialize, Serialize};
use tiermem_proto::{Error, Result, limits};
use tiermem_security::{Credentials, MAX_SIGNED_TOKEN_BYTES, Secret, Token, compute_sha256};

use crate::access::create_denial;

/// What a signed token states. A node refuses a claim that it does not know, because it may be a limit.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Claims {
    #[serde(rename = "cid")]
    pub cluster_identity: u64,
    #[serde(rename = "gen")]
    pub generation: u64,
    /// The fingerprint of the first signer if that is a token of the credentials directory, and otherwise 0.
    #[serde(rename = "fp")]
    pub signer_fingerprint: u64,
    #[serde(rename = "keys")]
    pub namespace_keys: [u64; 2],
    #[serde(rename = "ns")]
    pub namespace: Option<String>,
    /// In ascending order, without `namespace`.
    #[serde(rename = "read")]
    pub read_namespaces: Vec<String>,
    #[serde(rename = "ro")]
    pub is_read_only: bool,
    #[serde(rename = "end")]
    pub expiry_time_us: u64,
}

/// The element of `Grant::namespace_keys` for `namespace`. It is not 0.
pub(crate) fn compute_namespace_key(tenant: &str, namespace: &str) -> u64 {
    let hash = compute_sha256(&[tenant.as_bytes(), &[0], namespace.as_bytes()]);
    u64::from_le_bytes(std::array::from_fn(|index| hash[index])).max(1)
}

/// The key that all nodes with the same credentials share.
pub(crate) struct SigningKey(SymmetricKey<V4>);

fn format_assertion(tenant: &str, stored_id: u64) -> String {
    format!("tiermem.{tenant}.{stored_id}")
}

impl SigningKey {
    /// Without credentials, any caller is an admin, so the key need not be secret.
    pub fn new(credentials: Option<&Credentials>) -> Self {
        let bytes = credentials.map_or([0; 32], Credentials::derive_signing_key);
        Self(SymmetricKey::from(&bytes).expect("a key of version 4 has 32 bytes"))
    }

    pub fn sign_claims(&self, tenant: &str, stored_id: u64, claims: &Claims) -> Result<Token> {
        let payload = serde_json::to_vec(claims).expect("the claims have only string keys");
        let assertion = format_assertion(tenant, stored_id);
        let paseto = LocalToken::encrypt(&self.0, &payload, None, Some(assertion.as_bytes()))
            .map_err(|error| Error::internal(format!("cannot sign the token: {error:?}")))?;
        let quantity = "the length of the token in bytes, which grows with its namespaces,";
        limits::check_limit(quantity, paseto.len() as u64, MAX_SIGNED_TOKEN_BYTES as u64)?;
        Ok(Token::new(Some(tenant), stored_id, &Secret::from(paseto)))
    }

    pub fn verify_claims(&self, tenant: &str, stored_id: u64, paseto: &str) -> Result<Claims> {
        let assertion = format_assertion(tenant, stored_id);
        let verified = UntrustedToken::<Local, V4>::try_from(paseto)
            .and_then(|token| {
                LocalToken::decrypt(&self.0, &token, None, Some(assertion.as_bytes()))
            })
            .map_err(|_| {
                create_denial("the token is damaged, or was signed with other credentials")
            })?;
        serde_json::from_str(verified.payload()).map_err(|_| {
            create_denial("the token was signed by a newer build than that of this node")
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn token_is_bound_to_its_key_its_tenant_and_its_signer() {
        let directory = tempfile::tempdir().unwrap();
        let key = SigningKey::new(Some(&Credentials::generate(directory.path()).unwrap()));
        let claims = Claims {
            cluster_identity: 1,
            generation: 2,
            signer_fingerprint: 0,
            namespace_keys: [u64::MAX, 0],
            namespace: Some("b\u{e9}la\"\0".into()),
            read_namespaces: vec!["handbook".into()],
            is_read_only: true,
            expiry_time_us: 3,
        };
        let token = key.sign_claims("acme", 7, &claims).unwrap();
        let paseto = token.get_parts().paseto.unwrap();
        assert_eq!(key.verify_claims("acme", 7, paseto), Ok(claims));
        assert!(key.verify_claims("other", 7, paseto).is_err());
        assert!(key.verify_claims("acme", 0, paseto).is_err());
        assert!(key.verify_claims("acme", 7, &paseto[..paseto.len() - 4]).is_err());
        assert!(SigningKey::new(None).verify_claims("acme", 7, paseto).is_err());
    }
}
