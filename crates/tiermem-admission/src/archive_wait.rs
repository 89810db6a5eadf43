//! Tells the holder of a permit that its work has begun to wait for the archive, which it cannot know in
//! advance: a read goes there when the holder of its local copy does not answer.

use std::cell::Cell;
use std::pin::Pin;
use std::task::Poll;

tokio::task_local! {
    /// It is set during each poll within [`run_until_archive_wait`].
    static IS_WAITING: Cell<bool>;
}

/// Reports that the current work sends a request to the archive.
pub fn record_archive_wait() {
    let _ = IS_WAITING.try_with(|is_waiting| is_waiting.set(true));
}

/// Polls `work` until it ends, or until it has called [`record_archive_wait`] and is pending. Calls can nest.
pub async fn run_until_archive_wait<F: Future>(mut work: Pin<&mut F>) -> Option<F::Output> {
    std::future::poll_fn(|context| {
        let poll_work = || (work.as_mut().poll(context), IS_WAITING.with(Cell::get));
        match IS_WAITING.sync_scope(Cell::new(false), poll_work) {
            (Poll::Pending, true) => {
                record_archive_wait();
                Poll::Ready(None)
            }
            (poll, _) => poll.map(Some),
        }
    })
    .await
}
