//! The errors of starting the service.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;

/// The service cannot start. No stored object has changed.
#[derive(Debug, thiserror::Error)]
pub enum ArchiveError {
    /// Correct the configuration.
    #[error("invalid [archive.emulator] configuration: {0}")]
    InvalidConfiguration(String),
    /// Supply valid credentials, or listen on loopback.
    #[error(transparent)]
    Security(#[from] tiermem_security::SecurityError),
    /// Stop the process that uses the port, or choose another address.
    #[error("the archive cannot listen on {address}: {cause}")]
    Listen {
        /// The requested address.
        address: SocketAddr,
        /// The error of the operating system.
        cause: io::Error,
    },
    /// Stop the other process, or choose another directory.
    #[error("the archive directory {0:?} is in use by another process")]
    DirectoryLocked(PathBuf),
    /// Use the build that wrote the directory, or choose another directory.
    #[error("the archive directory {directory:?} has format {actual:?}, expected {expected:?}")]
    UnknownFormat {
        /// The data directory.
        directory: PathBuf,
        /// The contents of its format file; empty if there is none.
        actual: String,
        /// The format that this build reads.
        expected: &'static str,
    },
    /// Repair the directory or its permissions.
    #[error("cannot open the archive directory {directory:?}: {cause}")]
    Open {
        /// The data directory.
        directory: PathBuf,
        /// The error of the operating system.
        cause: io::Error,
    },
}
