//! Bearer tokens: `tiermem.TENANT.ID.SECRET`, where an admin token has an empty tenant.
//!
//! The tenant is part of the token because clients need it to compute shard keys. A secret has
//! 256 random bits, so one unsalted SHA-256 protects it at rest. A signed token has a PASETO in place of
//! the secret, and the ID of its signer.

use std::fmt;
use std::sync::Arc;

use ring::digest::{Context, SHA256};
use ring::rand::SystemRandom;
use tiermem_proto::limits::validate_tenant;

use crate::SecurityError;

const PREFIX: &str = "tiermem";
const SECRET_BYTES: usize = 32;
const PASETO_PREFIX: &str = "v4.local.";
/// The longest PASETO of a signed token. Common proxies accept a header with it.
pub const MAX_SIGNED_TOKEN_BYTES: usize = 8000;

/// The SHA-256 of a secret. Comparing hashes reveals nothing about the secret through timing.
pub type SecretHash = [u8; 32];

/// Text that must not be logged.
#[derive(Clone, PartialEq, Eq)]
pub struct Secret(Arc<str>);

impl Secret {
    /// Draws 256 bits from the operating system.
    pub fn generate() -> Self {
        let bytes = ring::rand::generate::<[u8; SECRET_BYTES]>(&SystemRandom::new());
        hex::encode(bytes.expect("the operating system provides randomness").expose()).into()
    }

    /// Returns `None` unless `text` has the form of a result of [`Self::generate`].
    pub fn parse(text: &str) -> Option<Self> {
        hex::decode_to_slice(text, &mut [0; SECRET_BYTES]).ok().map(|()| Self(text.into()))
    }

    /// The text.
    pub fn expose(&self) -> &str {
        &self.0
    }

    /// The hash that is stored instead of the text.
    pub fn compute_hash(&self) -> SecretHash {
        compute_sha256(&[self.0.as_bytes()])
    }
}

impl From<String> for Secret {
    fn from(text: String) -> Self {
        Self(text.into())
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("<redacted>")
    }
}

/// The SHA-256 of the concatenation of `parts`.
pub fn compute_sha256(parts: &[&[u8]]) -> [u8; 32] {
    let mut context = Context::new(&SHA256);
    parts.iter().for_each(|part| context.update(part));
    context.finish().as_ref().try_into().expect("SHA-256 has 32 bytes")
}

/// What a token claims. Only a comparison of `secret_hash` with a stored one proves it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct TokenParts<'a> {
    /// `None` for an admin token.
    pub tenant: Option<&'a str>,
    /// The number under which the token is stored; 0 for a token of the credentials directory.
    pub id: u64,
    /// The hash of the secret.
    pub secret_hash: SecretHash,
    /// The secret of a signed token, which has a tenant. Only its decryption proves it.
    pub paseto: Option<&'a str>,
}

impl fmt::Debug for TokenParts<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut fields = formatter.debug_struct("TokenParts");
        fields.field("tenant", &self.tenant).field("id", &self.id).finish_non_exhaustive()
    }
}

fn is_paseto(text: &str) -> bool {
    let is_base64 = |byte: u8| byte.is_ascii_alphanumeric() | (byte == b'-') | (byte == b'_');
    text.len() <= MAX_SIGNED_TOKEN_BYTES
        && text.strip_prefix(PASETO_PREFIX).is_some_and(|body| body.bytes().all(is_base64))
}

impl<'a> TokenParts<'a> {
    /// Splits `text` without allocating. Returns `None` if it is not a token.
    pub fn parse(text: &'a str) -> Option<Self> {
        let mut fields = text.splitn(4, '.');
        let [prefix, tenant, id, secret] = std::array::from_fn(|_| fields.next().unwrap_or(""));
        let tenant = Some(tenant).filter(|tenant| !tenant.is_empty());
        let paseto = Some(secret).filter(|secret| tenant.is_some() && is_paseto(secret));
        let is_secret = secret.len() == 2 * SECRET_BYTES
            && secret.bytes().fold(true, |is_hex, byte| is_hex & byte.is_ascii_hexdigit());
        let is_valid = prefix == PREFIX
            && tenant.is_none_or(|tenant| validate_tenant(tenant).is_ok())
            && (is_secret || paseto.is_some());
        let id = id.parse().ok().filter(|_| is_valid)?;
        Some(Self { tenant, id, secret_hash: compute_sha256(&[secret.as_bytes()]), paseto })
    }
}

/// A well-formed token.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Token(Secret);

impl Token {
    /// Joins the parts of a token. `tenant` is `None` for an admin token.
    pub fn new(tenant: Option<&str>, id: u64, secret: &Secret) -> Self {
        Self(format!("{PREFIX}.{}.{id}.{}", tenant.unwrap_or(""), secret.expose()).into())
    }

    /// Checks the form of `text`, ignoring white space around it. An error names `origin`.
    pub fn parse(text: &str, origin: impl fmt::Display) -> Result<Self, SecurityError> {
        match TokenParts::parse(text.trim()) {
            Some(_) => Ok(Self(text.trim().to_owned().into())),
            None => Err(SecurityError::invalid(
                origin,
                "does not hold a token of the form tiermem.TENANT.ID.SECRET",
            )),
        }
    }

    /// The whole token, secret included.
    pub fn expose(&self) -> &str {
        self.0.expose()
    }

    /// The tenant, the ID and the hash of the secret.
    pub fn get_parts(&self) -> TokenParts<'_> {
        TokenParts::parse(self.expose()).expect("the token is well-formed")
    }
}

/// Returns the token in the value of an `Authorization` header, whose scheme has any case.
pub fn strip_bearer_scheme(authorization: &str) -> Option<&str> {
    let (scheme, token) = authorization.split_once(' ')?;
    scheme.eq_ignore_ascii_case("Bearer").then(|| token.trim_start())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn token_round_trips_and_hides_its_secret() {
        let secret = Secret::generate();
        for tenant in [None, Some("team-a")] {
            let token = Token::new(tenant, 7, &secret);
            let parsed = Token::parse(&format!("{}\n", token.expose()), "test").unwrap();
            let expected =
                TokenParts { tenant, id: 7, secret_hash: secret.compute_hash(), paseto: None };
            assert_eq!(parsed.get_parts(), expected);
            assert!(!format!("{parsed:?}{secret:?}").contains(secret.expose()));
        }
    }

    #[test]
    fn malformed_token_is_refused_without_being_quoted() {
        let secret = Secret::generate();
        let secret = secret.expose();
        for text in [
            secret.to_owned(),
            format!("other.a.1.{secret}"),
            format!("tiermem.A B.1.{secret}"),
            format!("tiermem.a.x.{secret}"),
            format!("tiermem..0.v4.local.{secret}"),
            format!("tiermem.a.0.v4.local.{secret}\r\nx"),
            format!("tiermem.a.1.{secret}0"),
            format!("tiermem.a.1.{}\u{7f}", &secret[1..]),
        ] {
            let message = Token::parse(&text, "TIERMEM_TOKEN").unwrap_err().to_string();
            assert!(message.starts_with("TIERMEM_TOKEN") && !message.contains(&secret[1..]));
        }
    }
}
