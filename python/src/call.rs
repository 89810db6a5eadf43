//! A pending call, which a thread can block on and an event loop can await.

use std::io::{Read, Write};
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::BoxFuture;
use pyo3::IntoPyObjectExt;
use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;
use tiermem_client::locks::Mutex;
use tiermem_client::{Error, Result};
use tokio_util::task::AbortOnDropHandle;

use crate::convert::convert_error;
use crate::process::{ProcessLocal, get_runtime};

/// How often a blocked thread lets Python run its signal handlers.
const SIGNAL_CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// Converts a result once the GIL is held.
type Output = Box<dyn FnOnce(Python<'_>) -> PyResult<Py<PyAny>> + Send>;
type CallFuture = BoxFuture<'static, Result<Output>>;

/// A call whose result is taken once. It runs during `wait`, or in the background after `start`.
#[pyclass(frozen, module = "tiermem._native")]
pub struct Call {
    future: Mutex<Option<ProcessLocal<CallFuture>>>,
    /// The namespace of a write, and its group unless it covers the whole namespace.
    #[pyo3(get)]
    write_address: Option<(String, Option<String>)>,
}

impl Call {
    pub fn new<T>(future: impl Future<Output = Result<T>> + Send + 'static) -> Self
    where
        T: for<'py> IntoPyObject<'py> + Send + 'static,
    {
        let future = async {
            let value = future.await?;
            Ok(Box::new(move |py: Python<'_>| value.into_py_any(py)) as Output)
        };
        Self { future: Mutex::new(Some(ProcessLocal::new(future.boxed()))), write_address: None }
    }

    pub fn with_write_address(self, namespace: String, group: Option<String>) -> Self {
        Self { write_address: Some((namespace, group)), ..self }
    }

    fn take_future(&self) -> PyResult<CallFuture> {
        let future = self.future.lock().take().and_then(ProcessLocal::into_inner);
        future.ok_or_else(|| PyRuntimeError::new_err("the call has ended or precedes a fork"))
    }
}

/// Drops the future of a task at once. The abort of the task would drop it only later, when the caller may
/// have sent its next commit without cancelling this one.
struct FutureOwner(Arc<Mutex<Option<CallFuture>>>);

impl Drop for FutureOwner {
    fn drop(&mut self) {
        self.0.lock().take();
    }
}

fn convert_result(py: Python<'_>, result: Result<Output>) -> PyResult<Py<PyAny>> {
    result.map_err(|error| convert_error(py, error))?(py)
}

#[pymethods]
impl Call {
    fn wait(&self, py: Python<'_>) -> PyResult<Py<PyAny>> {
        let (runtime, mut future) = (get_runtime(py)?, self.take_future()?);
        loop {
            let wait_briefly =
                async { tokio::time::timeout(SIGNAL_CHECK_INTERVAL, &mut future).await };
            match py.detach(|| runtime.block_on(wait_briefly)) {
                Ok(result) => return convert_result(py, result),
                Err(_) => py.check_signals()?,
            }
        }
    }

    #[pyo3(signature = (queue=None, token=0))]
    fn start(&self, py: Python<'_>, queue: Option<&CompletionQueue>, token: u64) -> PyResult<()> {
        let shared = Arc::new(Mutex::new(Some(self.take_future()?)));
        let owner = FutureOwner(shared.clone());
        let future = futures::future::poll_fn(move |context| match &mut *shared.lock() {
            Some(future) => future.poll_unpin(context),
            None => Poll::Pending,
        });
        let notifier = queue.map(|queue| Notifier { queue: queue.0.clone(), token });
        let (sender, receiver) = oneshot::channel();
        let task = AbortOnDropHandle::new(get_runtime(py)?.spawn(async move {
            // It is dropped last, so the result, or a panic, is visible before the notification.
            let _notifier = notifier;
            let sender = sender;
            let _ = sender.send(future.await);
        }));
        let future = async move {
            let _handles = (task, owner);
            receiver.await.unwrap_or_else(|_| Err(Error::internal("the client task panicked")))
        };
        *self.future.lock() = Some(ProcessLocal::new(future.boxed()));
        Ok(())
    }

    fn take_result(&self, py: Python<'_>) -> PyResult<Py<PyAny>> {
        let result = self.take_future()?.now_or_never();
        convert_result(py, result.ok_or_else(|| PyRuntimeError::new_err("the call is running"))?)
    }

    fn cancel(&self) {
        let future = self.future.lock().take();
        drop(future);
    }
}

struct Queue {
    tokens: Mutex<Vec<u64>>,
    /// Holds one byte exactly while `tokens` is not empty.
    reader: UnixStream,
    writer: UnixStream,
}

/// Reports the end of a task when it is dropped.
struct Notifier {
    queue: Arc<Queue>,
    token: u64,
}

impl Drop for Notifier {
    fn drop(&mut self) {
        let mut tokens = self.queue.tokens.lock();
        tokens.push(self.token);
        if tokens.len() == 1 {
            // The socket is empty and both ends are open, so the write cannot block or fail.
            let _ = (&self.queue.writer).write_all(&[0]);
        }
    }
}

/// The tokens of finished calls, with a file descriptor that an event loop can watch.
#[pyclass(frozen, module = "tiermem._native")]
pub struct CompletionQueue(Arc<Queue>);

#[pymethods]
impl CompletionQueue {
    #[new]
    fn new() -> PyResult<Self> {
        let (reader, writer) = UnixStream::pair()?;
        Ok(Self(Arc::new(Queue { tokens: Mutex::default(), reader, writer })))
    }

    fn fileno(&self) -> RawFd {
        self.0.reader.as_raw_fd()
    }

    fn take_tokens(&self) -> PyResult<Vec<u64>> {
        let mut tokens = self.0.tokens.lock();
        if !tokens.is_empty() {
            (&self.0.reader).read_exact(&mut [0])?;
        }
        Ok(std::mem::take(&mut tokens))
    }
}
