//! The tasks of one node, which stop together.

use std::cell::Cell;
use std::sync::{Arc, OnceLock};

use tiermem_admission::TaskGroup;
use tokio::runtime::{Builder, Handle};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::thread_priority::lower_thread_priority;
use crate::{StorageError, Workers};

/// Bounds the concurrent file operations of background tasks, and the memory of their threads.
const MAX_BACKGROUND_IO_THREAD_COUNT: usize = 16;

thread_local! {
    static IS_BACKGROUND_THREAD: Cell<bool> = const { Cell::new(false) };
}

/// Whether the caller runs within [`Tasks::spawn_background`], on the thread for that.
pub(crate) fn is_background_thread() -> bool {
    IS_BACKGROUND_THREAD.get()
}

/// Spawns the tasks of one node. A shutdown, a fatal error or a simulated crash stops them all.
#[derive(Clone, Debug, Default)]
pub struct Tasks {
    token: CancellationToken,
    failure: Arc<OnceLock<StorageError>>,
    /// Without them, every task runs on the runtime of its caller.
    runtimes: Option<Arc<Runtimes>>,
    /// The wakers of the tasks that wait for the end of a simulated pause, during one.
    #[cfg(debug_assertions)]
    pause: Arc<parking_lot::Mutex<Option<Vec<std::task::Waker>>>>,
}

#[derive(Debug)]
struct Runtimes {
    foreground: Workers,
    background: Handle,
    /// Only its blocking threads are used.
    computation: Handle,
    /// The same for compression, so that reads and commits do not queue behind searches.
    codec: Handle,
    /// Only its one blocking thread is used, which exits while the node is idle.
    apply: Handle,
}

impl Tasks {
    /// Starts a thread for [`Self::spawn_background`], which ends when the tasks stop. All other
    /// tasks run on `foreground`.
    pub fn with_background_thread(foreground: Workers) -> Result<Self, StorageError> {
        let mut tasks = Self::default();
        let token = tasks.token.clone();
        let start_thread = || {
            let runtime = Builder::new_current_thread()
                .enable_all()
                .thread_name("background-io")
                .max_blocking_threads(MAX_BACKGROUND_IO_THREAD_COUNT)
                .build()?;
            let build_pool = |name: &str| {
                Builder::new_current_thread()
                    .thread_name(name)
                    .max_blocking_threads(std::thread::available_parallelism()?.get())
                    .on_thread_start(lower_thread_priority)
                    .build()
            };
            let (computation, codec) = (build_pool("computation")?, build_pool("codec")?);
            let apply = Builder::new_current_thread()
                .thread_name("apply")
                .max_blocking_threads(1)
                .build()?;
            let handles =
                [&runtime, &computation, &codec, &apply].map(|runtime| runtime.handle().clone());
            let run = move || {
                IS_BACKGROUND_THREAD.set(true);
                runtime.block_on(token.cancelled());
                drop((computation, codec, apply));
            };
            let thread = std::thread::Builder::new().name("background".into());
            thread.spawn(run).map(|_| handles)
        };
        let [background, computation, codec, apply] =
            start_thread().map_err(|error: std::io::Error| {
                StorageError::Fatal(format!("cannot start the background thread: {error}"))
            })?;
        tasks.runtimes =
            Some(Arc::new(Runtimes { foreground, background, computation, codec, apply }));
        Ok(tasks)
    }

    /// Runs `future` until it completes or the node stops.
    pub fn spawn(&self, future: impl Future<Output = ()> + Send + 'static) {
        match &self.runtimes {
            Some(runtimes) => runtimes.foreground.spawn(self.bind(future)),
            None => drop(tokio::spawn(self.bind(future))),
        }
    }

    /// As [`Self::spawn`], for work that serves only the connection of the running task.
    pub fn spawn_subtask(&self, future: impl Future<Output = ()> + Send + 'static) {
        match self.runtimes.as_ref().zip(TaskGroup::get_current()) {
            Some((runtimes, group)) => runtimes.foreground.spawn_in_group(group, self.bind(future)),
            None => self.spawn(future),
        }
    }

    /// As [`Self::spawn`], for work that no client waits for. On a foreground worker, each of its
    /// polls would also keep that worker from polling the sockets. See `journal/design/wave.md`.
    pub fn spawn_background(&self, future: impl Future<Output = ()> + Send + 'static) {
        match &self.runtimes {
            Some(runtimes) => drop(runtimes.background.spawn(self.bind(future))),
            None => self.spawn(future),
        }
    }

    /// Runs `future` where [`Self::spawn_background`] would, and returns its result. It is cancelled with the caller.
    pub(crate) async fn run_in_background<T: Send + 'static>(
        &self,
        future: impl Future<Output = Result<T, StorageError>> + Send + 'static,
    ) -> Result<T, StorageError> {
        let Some(runtimes) = self.runtimes.as_ref().filter(|_| !is_background_thread()) else {
            return future.await;
        };
        let result = AbortOnDropHandle::new(runtimes.background.spawn(future)).await;
        result.map_err(|error| {
            StorageError::Unavailable(format!("a background task failed: {error}"))
        })?
    }

    /// Runs CPU-bound `work` on a thread of a lower priority. It completes even if the future is dropped.
    pub async fn run_computation<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, StorageError> {
        self.run_in_pool(|runtimes| &runtimes.computation, work).await
    }

    /// As [`Self::run_computation`], for the compression or decompression of payloads.
    pub async fn run_codec<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, StorageError> {
        self.run_in_pool(|runtimes| &runtimes.codec, work).await
    }

    async fn run_in_pool<T: Send + 'static>(
        &self,
        select_pool: fn(&Runtimes) -> &Handle,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, StorageError> {
        let Some(runtimes) = &self.runtimes else {
            tokio::task::yield_now().await;
            return Ok(work());
        };
        let group = TaskGroup::get_current().unwrap_or_default();
        let work = move || group.run_poll(work);
        let result = select_pool(runtimes).spawn_blocking(work).await;
        result.map_err(|error| StorageError::Unavailable(format!("a computation failed: {error}")))
    }

    /// The runtime whose blocking thread reads the index for the event loops. The simulation has none.
    pub fn get_apply_runtime(&self) -> Option<&Handle> {
        self.runtimes.as_ref().map(|runtimes| &runtimes.apply)
    }

    /// Whether the foreground tasks need more than one thread. It is false in the simulation.
    pub fn is_pool_active(&self) -> bool {
        self.runtimes.as_ref().is_some_and(|runtimes| runtimes.foreground.is_pool_active())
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

#[cfg(test)]
mod tests {
    use tokio::sync::mpsc;

    use super::*;

    #[tokio::test]
    async fn only_background_tasks_run_on_the_background_thread() {
        let tasks =
            Tasks::with_background_thread(Workers::start(std::num::NonZero::<usize>::MIN).unwrap())
                .unwrap();
        let (sender, mut receiver) = mpsc::unbounded_channel();
        let report_thread = move || sender.send(std::thread::current().id()).unwrap();
        let child = tasks.create_child();
        tasks.spawn_background(async move {
            report_thread();
            child.spawn(async move { report_thread() });
            std::future::pending().await
        });
        let foreground_thread = std::thread::current().id();
        assert_ne!(receiver.recv().await.unwrap(), foreground_thread);
        assert_eq!(receiver.recv().await.unwrap(), foreground_thread);
        tasks.stop();
    }
}
