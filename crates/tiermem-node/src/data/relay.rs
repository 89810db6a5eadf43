//! Ends a stream whose receiver has stalled. Such a stream holds payloads in memory, pinned files
//! and possibly a snapshot, for which compaction and erasure would wait without a limit.

use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use tiermem_proto::limits::compute_download_timeout;
use tiermem_proto::{Error, Result};
use tiermem_storage::Tasks;
use tokio::sync::mpsc;

/// Feeds the returned stream from a task, which drops `parts` if the receiver takes nothing for
/// `compute_download_timeout` of the bytes that `measure_part` counts. A stream that is not polled could not do that itself.
/// If `cancellation` ends first, the task drops `parts` at once, and the stream ends with that error.
pub(super) fn spawn_relay<T: Send + 'static>(
    tasks: &Tasks,
    mut parts: BoxStream<'static, Result<T>>,
    measure_part: fn(&T) -> usize,
    cancellation: impl Future<Output = Error> + Send + 'static,
) -> BoxStream<'static, Result<T>> {
    let (sender, receiver) = mpsc::channel(1);
    let error_sender = sender.clone();
    let send_parts = async move {
        let mut sent_bytes = 0;
        loop {
            let item = parts.try_next().await;
            let size = item.as_ref().ok().and_then(Option::as_ref).map(measure_part);
            let timeout = compute_download_timeout(sent_bytes);
            sent_bytes += size.unwrap_or(0) as u64;
            if sender.send_timeout(item, timeout).await.is_err() || size.is_none() {
                return;
            }
        }
    };
    tasks.spawn_subtask(async move {
        let error = tokio::select! {
            biased;
            error = cancellation => error,
            () = send_parts => return,
        };
        let _ = error_sender.send_timeout(Err(error), compute_download_timeout(0)).await;
    });
    let parts = stream::try_unfold(receiver, |mut receiver| async {
        let item = receiver.recv().await.ok_or_else(|| {
            Error::unavailable("the stream was not read for 60s or more, or the node is stopping")
        })?;
        Ok(item?.map(|part| (part, receiver)))
    });
    parts.boxed()
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    const STALL_TIMEOUT: Duration = Duration::from_secs(60);

    #[tokio::test(start_paused = true)]
    async fn stalled_receiver_loses_the_stream() {
        for (delay, expected_count) in [(STALL_TIMEOUT / 2, Some(5)), (STALL_TIMEOUT * 2, None)] {
            let parts = spawn_relay(
                &Tasks::default(),
                stream::repeat(Ok("data")).take(5).boxed(),
                |part| part.len(),
                std::future::pending(),
            );
            tokio::time::sleep(delay).await;
            let result = parts.try_collect::<Vec<_>>().await;
            assert_eq!(result.ok().map(|parts| parts.len()), expected_count, "delay: {delay:?}");
        }
    }
}
