//! The errors of the launcher.

use std::io;
use std::path::{Path, PathBuf};
use std::process::ExitStatus;
use std::time::Duration;

/// A failure to start or control a local cluster. Each message includes its cause.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the fields")]
pub enum LaunchError {
    /// The options are invalid or contradict the data directory. Nothing was started.
    #[error("{0}")]
    InvalidOptions(String),
    /// The configuration is invalid. Nothing was started.
    #[error(transparent)]
    Config(#[from] tiermem_config::ConfigError),
    /// The credentials are unusable. Nothing was started.
    #[error(transparent)]
    Security(#[from] tiermem_security::SecurityError),
    /// Another launcher holds the lock of the data directory. Nothing was changed.
    #[error("the data directory {0:?} is in use by a running cluster")]
    DirectoryInUse(PathBuf),
    /// The data directory has content that this version cannot use. Nothing was changed.
    #[error("cannot use {path:?}: {reason}")]
    InvalidLayout { path: PathBuf, reason: String },
    /// A file or process operation failed.
    #[error("cannot {action} {path:?}: {cause}")]
    Io { action: &'static str, path: PathBuf, cause: io::Error },
    /// A child exited without a request to do so.
    #[error("{name} exited ({status}); its log {log_path:?} ends with:\n{log_tail}")]
    Exited { name: String, status: ExitStatus, log_path: PathBuf, log_tail: String },
    /// The process has exited, so it cannot receive a signal.
    #[error("{0} is not running")]
    NotRunning(String),
    /// An operator call failed.
    #[error(transparent)]
    Admin(#[from] tiermem_client::Error),
    /// The processes still run, and the caller may wait again.
    #[error("timeout after {timeout:?} while waiting for {condition}: {detail}")]
    Timeout { condition: String, timeout: Duration, detail: String },
}

pub(crate) type Result<T> = std::result::Result<T, LaunchError>;

/// Returns the conversion of an error of `action` on `path`.
pub(crate) fn describe_io(
    action: &'static str,
    path: &Path,
) -> impl FnOnce(io::Error) -> LaunchError {
    move |cause| LaunchError::Io { action, path: path.to_owned(), cause }
}
