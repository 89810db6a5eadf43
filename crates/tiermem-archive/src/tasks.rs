//! The tasks of the service, for which a shutdown waits.

use tokio_util::{sync::CancellationToken, task::TaskTracker};

#[derive(Clone, Default)]
pub(crate) struct Tasks {
    pub tracker: TaskTracker,
    pub stop_token: CancellationToken,
}

impl Tasks {
    /// Runs `future` until it completes or the service stops.
    pub fn spawn(&self, future: impl Future<Output = ()> + Send + 'static) {
        self.tracker.spawn(self.stop_token.clone().run_until_cancelled_owned(future));
    }

    /// Runs `function` on a blocking thread. It completes even if the caller is cancelled.
    pub async fn run_blocking<T: Send + 'static>(
        &self,
        function: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        match self.tracker.spawn_blocking(function).await {
            Ok(output) => output,
            Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            // The runtime is shutting down and will drop this future.
            Err(_) => std::future::pending().await,
        }
    }
}
