//! Ends a stream whose receiver has stalled. Such a stream holds payloads in memory, pinned files
//! and possibly a snapshot, for which compaction and erasure would wait without a limit.

use std::time::Duration;

use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use tiermem_proto::{Error, Result};
use tiermem_storage::Tasks;
use tokio::sync::mpsc;

const STALL_TIMEOUT: Duration = Duration::from_secs(60);

/// Feeds the returned stream from a task, which drops `parts` if the receiver takes nothing for
/// `STALL_TIMEOUT`. A stream that is not polled could not do that itself.
pub(super) fn spawn_relay<T: Send + 'static>(
    tasks: &Tasks,
    mut parts: BoxStream<'static, Result<T>>,
) -> BoxStream<'static, Result<T>> {
    let (sender, receiver) = mpsc::channel(1);
    tasks.spawn(async move {
        loop {
            let item = parts.try_next().await;
            let is_last = !matches!(item, Ok(Some(_)));
            if sender.send_timeout(item, STALL_TIMEOUT).await.is_err() || is_last {
                return;
            }
        }
    });
    let parts = stream::try_unfold(receiver, |mut receiver| async {
        let item = receiver.recv().await.ok_or_else(|| {
            Error::unavailable(format!(
                "the stream was not read for {STALL_TIMEOUT:?}, or the node is stopping"
            ))
        })?;
        Ok(item?.map(|part| (part, receiver)))
    });
    parts.boxed()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn stalled_receiver_loses_the_stream() {
        for (delay, expected_count) in [(STALL_TIMEOUT / 2, Some(5)), (STALL_TIMEOUT * 2, None)] {
            let parts = spawn_relay(&Tasks::default(), stream::repeat(Ok("data")).take(5).boxed());
            tokio::time::sleep(delay).await;
            let result = parts.try_collect::<Vec<_>>().await;
            assert_eq!(result.ok().map(|parts| parts.len()), expected_count, "delay: {delay:?}");
        }
    }
}
