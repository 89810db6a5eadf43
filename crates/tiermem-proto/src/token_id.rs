//! What a node needs to know of a token to tell whether it has been revoked.

use std::fmt;

use serde::{Deserialize, Serialize};
use tonic::metadata::AsciiMetadataValue;

/// Identifies a token that can be revoked. It has no secret and no name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TokenId {
    /// The ID of the token in the access table, or that of the first signer of a signed token. It is 0 if
    /// that signer is a token of the credentials directory.
    pub stored_id: u64,
    /// Present for a signed token.
    pub grant: Option<Grant>,
}

/// The part of a signed token that is compared with the revocations in the cluster map.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    /// The map version in which the token was signed. Only later revocations apply to it.
    pub generation: u64,
    /// The hash of the name of its tenant.
    pub tenant_key: u64,
    /// The hashes of its namespace and of those of its signed ancestors; 0 is an unused element.
    pub namespace_keys: [u64; 2],
}

impl From<u64> for TokenId {
    fn from(stored_id: u64) -> Self {
        Self { stored_id, grant: None }
    }
}

impl TokenId {
    /// Parses the result of `to_string`.
    pub fn parse(text: &str) -> Option<Self> {
        let numbers: Option<Vec<u64>> = text.split(':').map(|part| part.parse().ok()).collect();
        match numbers?[..] {
            [stored_id] => Some(stored_id.into()),
            [stored_id, generation, tenant_key, first_key, second_key] => {
                let namespace_keys = [first_key, second_key];
                Some(Self {
                    stored_id,
                    grant: Some(Grant { generation, tenant_key, namespace_keys }),
                })
            }
            _ => None,
        }
    }
}

/// A node before cluster version 8 accepts only one number, and so refuses a signed token.
impl fmt::Display for TokenId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}", self.stored_id)?;
        self.grant.map_or(Ok(()), |Grant { generation, tenant_key, namespace_keys: keys }| {
            write!(formatter, ":{generation}:{tenant_key}:{}:{}", keys[0], keys[1])
        })
    }
}

impl From<TokenId> for AsciiMetadataValue {
    fn from(id: TokenId) -> Self {
        id.to_string().parse().expect("digits and colons are valid metadata")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn text_round_trips_and_a_stored_token_is_one_number() {
        let grant = Grant { generation: 2, tenant_key: u64::MAX, namespace_keys: [4, 0] };
        for id in [TokenId::from(7), TokenId { stored_id: 0, grant: Some(grant) }] {
            assert_eq!(TokenId::parse(&id.to_string()), Some(id));
        }
        assert_eq!(TokenId::from(7).to_string(), "7");
        assert_eq!(["", "7:1", "7:1:2:3:x"].map(TokenId::parse), [None; 3]);
    }
}
