//! The errors that keep a node from starting, or stop it.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;

use tiermem_storage::StorageError;

/// Why a node cannot run. Each variant needs an operator.
#[derive(Debug, thiserror::Error)]
pub enum ServerError {
    /// An option or a configuration value is invalid.
    #[error("{0}")]
    InvalidOptions(String),
    /// The credentials are missing or unusable.
    #[error(transparent)]
    Security(#[from] tiermem_security::SecurityError),
    /// A port is in use or not available.
    #[error("cannot listen on {address} (the {port_name} port): {cause}")]
    Listen {
        /// The address that could not be bound.
        address: SocketAddr,
        /// `client`, `peer` or `HTTP`.
        port_name: &'static str,
        /// The error of the operating system.
        cause: io::Error,
    },
    /// Another process runs on the data directory.
    #[error("data directory {0} is in use by another process")]
    DirectoryInUse(PathBuf),
    /// The data directory belongs to another node, program or version. It is left unchanged.
    #[error("data directory {directory} {problem}")]
    DirectoryMismatch {
        /// The data directory.
        directory: PathBuf,
        /// Names the found and the expected value.
        problem: String,
    },
    /// An operation on the data directory failed.
    #[error("cannot use data directory {directory}: {cause}")]
    DirectoryIo {
        /// The data directory.
        directory: PathBuf,
        /// The error of the operating system.
        cause: io::Error,
    },
    /// The device failed, stored data has an unknown format, or the cluster refuses this node.
    #[error("the node stopped: {0}")]
    Stopped(StorageError),
}

impl From<StorageError> for ServerError {
    fn from(error: StorageError) -> Self {
        Self::Stopped(error)
    }
}
