//! The tasks of one node, which stop together.

use std::sync::{Arc, OnceLock};

use tokio_util::sync::CancellationToken;

use crate::StorageError;

/// Spawns the tasks of one node. A shutdown, a fatal error or a simulated crash stops them all.
#[derive(Clone, Debug, Default)]
pub struct Tasks {
    token: CancellationToken,
    failure: Arc<OnceLock<StorageError>>,
    /// The wakers of the tasks that wait for the end of a simulated pause, during one.
    #[cfg(debug_assertions)]
    pause: Arc<parking_lot::Mutex<Option<Vec<std::task::Waker>>>>,
}

impl Tasks {
    /// Runs `future` on the current runtime until it completes or the node stops.
    #[track_caller]
    pub fn spawn(&self, future: impl Future<Output = ()> + Send + 'static) {
        let (caller, mut future) = (std::panic::Location::caller(), Box::pin(future));
        let future = std::future::poll_fn(move |context| {
            let start_time = std::time::Instant::now();
            let result = future.as_mut().poll(context);
            let elapsed = start_time.elapsed();
            if elapsed.as_micros() > 3000 {
                let time = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs_f64();
                let line = format!("XP {time:.1} {}:{} {}\n", caller.file(), caller.line(), elapsed.as_millis());
                eprint!("{line}");
            }
            result
        });
        tokio::spawn(self.bind(future));
    }

    /// Wraps `future` so that it is not polled again after the node stops.
    pub fn bind<F: Future>(&self, future: F) -> impl Future<Output = Option<F::Output>> + use<F> {
        let token = self.token.clone();
        #[cfg(debug_assertions)]
        let future = {
            let (pause, mut future) = (self.pause.clone(), Box::pin(future));
            std::future::poll_fn(move |context| {
                if let Some(wakers) = &mut *pause.lock() {
                    wakers.push(context.waker().clone());
                    return std::task::Poll::Pending;
                }
                future.as_mut().poll(context)
            })
        };
        async move {
            tokio::select! {
                biased;
                () = token.cancelled() => None,
                output = future => Some(output),
            }
        }
    }

    /// Creates a group of tasks that stops with this one, and can also be stopped by itself.
    pub fn create_child(&self) -> Self {
        Self { token: self.token.child_token(), failure: Arc::default(), ..self.clone() }
    }

    /// Suspends or resumes all tasks, as SIGSTOP and SIGCONT do. It is for the simulation, and has
    /// no effect in a build without debug assertions.
    #[allow(unused_variables)]
    pub fn set_paused(&self, is_paused: bool) {
        #[cfg(debug_assertions)]
        {
            let wakers = std::mem::replace(&mut *self.pause.lock(), is_paused.then(Vec::new));
            wakers.into_iter().flatten().for_each(std::task::Waker::wake);
        }
    }

    /// Stops all tasks.
    pub fn stop(&self) {
        self.token.cancel();
    }

    /// Stops all tasks because of `error`, such as a failed fsync. The first error is kept.
    pub fn fail(&self, error: StorageError) {
        let _ = self.failure.set(error);
        self.stop();
    }

    /// The error that stopped the node, if any.
    pub fn get_failure(&self) -> Option<StorageError> {
        self.failure.get().cloned()
    }

    /// Whether the tasks have been stopped.
    pub fn is_stopped(&self) -> bool {
        self.token.is_cancelled()
    }

    /// Waits until the node stops, and returns the error that stopped it.
    pub async fn wait_until_stopped(&self) -> Option<StorageError> {
        self.token.cancelled().await;
        self.failure.get().cloned()
    }
}
