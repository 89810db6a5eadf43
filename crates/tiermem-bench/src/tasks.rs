//! Bounded concurrency for the untimed steps.

use anyhow::Result;
use futures::{StreamExt, TryStreamExt};
use tokio_util::task::AbortOnDropHandle;

/// Runs each future as a task, `concurrency` at a time. The first error aborts the others.
pub async fn run_concurrently(
    concurrency: usize,
    futures: impl Iterator<Item = impl Future<Output = Result<()>> + Send + 'static>,
) -> Result<()> {
    futures::stream::iter(futures)
        .map(|future| async { AbortOnDropHandle::new(tokio::spawn(future)).await? })
        .buffer_unordered(concurrency)
        .try_collect()
        .await
}
