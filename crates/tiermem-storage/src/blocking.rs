//! Runs the blocking work of the index and the log outside the runtime.

use crate::{Result, StorageError};

/// Runs file operations outside the runtime.
pub(crate) async fn run_blocking<T: Send + 'static>(
    operation: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    let result = tokio::task::spawn_blocking(operation).await;
    result.map_err(|error| StorageError::Unavailable(format!("a file task failed: {error}")))?
}

/// Starts a background thread of an engine.
pub(crate) fn spawn_thread(
    name: &str,
    body: impl FnOnce() + Send + 'static,
) -> Result<std::thread::JoinHandle<()>> {
    std::thread::Builder::new()
        .name(name.into())
        .spawn(body)
        .map_err(|error| StorageError::Fatal(format!("cannot start thread {name}: {error}")))
}
