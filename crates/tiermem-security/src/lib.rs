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
#[cfg(test)]
mod fuzzing;
mod listener;
mod socket;
mod tls;
mod token;

#[cfg(feature = "clap")]
pub use arguments::CredentialArguments;
pub use browser::{check_browser_request, is_loopback_host};
pub use client::{ClientCredentials, DIRECTORY_VARIABLE};
pub use credentials::{Credentials, check_listen_address};
pub use error::SecurityError;
pub use listener::{
    CallGuard, ConnectionHandle, ConnectionPermit, LimitedListener, get_descriptor_limit,
};
pub use socket::Socket;
pub use tls::{Acceptor, Connector, Identity, SERVER_NAME, Stream};
pub use token::{Secret, SecretHash, Token, TokenParts, compute_sha256};
