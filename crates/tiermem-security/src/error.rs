//! The errors of reading, writing and using credentials.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;

/// Why credentials are unusable. No variant holds a secret.
#[derive(Debug, thiserror::Error)]
pub enum SecurityError {
    /// A file cannot be read or written.
    #[error("cannot use the credentials at {path}: {cause}")]
    Io {
        /// The file or directory.
        path: PathBuf,
        /// The error of the operating system.
        cause: io::Error,
    },
    /// A file or a variable has the wrong content or mode.
    #[error("{origin} {problem}")]
    Invalid {
        /// The path of the file, or the name of the variable or parameter.
        origin: String,
        /// What is expected.
        problem: String,
    },
    /// A listener beyond loopback has no credentials.
    #[error(
        "the listen address {0} is not on loopback, which requires credentials; create them with \
         `tiermem init --credentials DIRECTORY`, and pass the same option here"
    )]
    CredentialsRequired(SocketAddr),
    /// A certificate cannot be issued.
    #[error("cannot issue a certificate: {0}")]
    Certificate(#[from] rcgen::Error),
    /// A certificate or key is unusable for TLS.
    #[error("cannot configure TLS: {0}")]
    Tls(#[from] rustls::Error),
}

impl SecurityError {
    pub(crate) fn invalid(origin: impl std::fmt::Display, problem: impl Into<String>) -> Self {
        Self::Invalid { origin: origin.to_string(), problem: problem.into() }
    }
}

impl From<SecurityError> for tiermem_proto::Error {
    fn from(error: SecurityError) -> Self {
        Self::invalid_argument(error.to_string())
    }
}
