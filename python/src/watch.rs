//! The follower and the appender of a trace.

use std::sync::Arc;

use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;
use pyo3::pybacked::PyBackedBytes;
use tiermem_client::api::WatchResponse;
use tiermem_client::locks::Mutex;
use tokio_util::sync::CancellationToken;

use crate::call::Call;
use crate::convert::{Data, convert_error, import_bytes};
use crate::process::ProcessLocal;

fn get_local<T>(value: &ProcessLocal<T>) -> PyResult<&T> {
    let message = "the trace was opened before a fork; open it again in this process";
    value.get().ok_or_else(|| PyRuntimeError::new_err(message))
}

struct SharedFollower {
    /// `None` after `close`.
    follower: Mutex<Option<Arc<tokio::sync::Mutex<tiermem_client::Follower>>>>,
    close_signal: CancellationToken,
    /// It is not the result of a call, because a cancelled call drops its result.
    page: Mutex<Option<WatchResponse>>,
}

impl SharedFollower {
    async fn fill_page(&self) -> tiermem_client::Result<()> {
        let Some(follower) = self.follower.lock().clone() else { return Ok(()) };
        let mut follower = follower.lock().await;
        while self.page.lock().is_none() {
            let page = follower.receive_page().await?;
            *self.page.lock() = Some(page).filter(|page| !page.records.is_empty());
        }
        Ok(())
    }
}

/// An open follower.
#[pyclass(frozen, module = "tiermem._native")]
pub struct Follower(ProcessLocal<Arc<SharedFollower>>);

impl Follower {
    pub fn new(follower: tiermem_client::Follower) -> Self {
        let (follower, (close_signal, page)) =
            (Mutex::new(Some(Arc::new(follower.into()))), Default::default());
        Self(ProcessLocal::new(Arc::new(SharedFollower { follower, close_signal, page })))
    }
}

#[pymethods]
impl Follower {
    fn wait_for_page(&self) -> PyResult<Call> {
        let shared = get_local(&self.0)?.clone();
        Ok(Call::new(async move {
            shared.close_signal.run_until_cancelled(shared.fill_page()).await.unwrap_or(Ok(()))
        }))
    }

    fn take_page(&self) -> PyResult<(Vec<Data>, u64, String)> {
        let page = get_local(&self.0)?.page.lock().take().unwrap_or_default();
        Ok((page.records.into_iter().map(Data).collect(), page.first_offset, page.cursor_prefix))
    }

    fn close(&self) {
        if let Some(shared) = self.0.get() {
            shared.close_signal.cancel();
            shared.follower.lock().take();
        }
    }
}

/// An open appender.
#[pyclass(frozen, module = "tiermem._native")]
pub struct Appender(ProcessLocal<tiermem_client::Appender>);

impl Appender {
    pub fn new(appender: tiermem_client::Appender) -> Self {
        Self(ProcessLocal::new(appender))
    }
}

#[pymethods]
impl Appender {
    fn append(&self, py: Python<'_>, record: PyBackedBytes) -> PyResult<()> {
        get_local(&self.0)?.append(import_bytes(record)).map_err(|error| convert_error(py, error))
    }

    fn is_full(&self) -> PyResult<bool> {
        Ok(get_local(&self.0)?.is_full())
    }

    fn get_acknowledged_count(&self) -> PyResult<u64> {
        Ok(get_local(&self.0)?.get_acknowledged_count())
    }

    fn flush(&self) -> PyResult<Call> {
        Ok(Call::new(get_local(&self.0)?.flush()))
    }

    fn close(&self) -> PyResult<Call> {
        Ok(Call::new(get_local(&self.0)?.close()))
    }

    fn abort(&self) -> bool {
        self.0.get().is_some_and(tiermem_client::Appender::abort)
    }
}
