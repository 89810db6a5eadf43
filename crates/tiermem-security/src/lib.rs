//! Credentials, tokens, TLS and browser checks, for every listener and client of tiermem.
//!
//! - A listener has [`Credentials`], or it is on loopback; [`check_listen_address`] enforces that.
//! - A secret is only held in a type whose `Debug` output omits it, and no error quotes one.

#[cfg(feature = "clap")]
mod arguments;
mod browser;
mod client;
mod credentials;
mod error;
mod files;
#[cfg(test)]
mod fuzzing;
mod identity;
mod listener;
mod resolver;
mod socket;
mod tls;
mod token;
mod trust;
mod watched;

#[cfg(feature = "clap")]
pub use arguments::CredentialArguments;
pub use browser::{check_browser_request, is_loopback_host};
pub use client::{ClientCredentials, DIRECTORY_VARIABLE};
pub use credentials::{Credentials, check_listen_address};
pub use error::SecurityError;
pub use identity::Identity;
pub use listener::{
    CallGuard, ConnectionHandle, ConnectionPermit, LimitedListener, get_descriptor_limit,
};
pub use resolver::Resolver;
pub use socket::Socket;
pub use tls::{Acceptor, Connector, Stream};
pub use token::{
    MAX_SIGNED_TOKEN_BYTES, Secret, SecretHash, Token, TokenParts, compute_sha256,
    strip_bearer_scheme,
};
pub use trust::{SERVER_NAME, TrustStore};
