//! The chunk-by-chunk ends of streamed uploads and downloads.

use std::sync::Arc;

use futures::{StreamExt, stream};
use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;
use pyo3::pybacked::PyBackedBytes;
use tiermem_client::locks::Mutex;
use tiermem_client::{Bytes, Error, Put};
use tokio::sync::mpsc;

use crate::call::Call;
use crate::convert::{Data, import_bytes};
use crate::process::ProcessLocal;

/// Carries the chunks of one put from Python to a running commit. An empty chunk ends the value.
#[pyclass(frozen, module = "tiermem._native")]
pub struct Upload {
    sender: mpsc::Sender<Bytes>,
    receiver: Mutex<Option<mpsc::Receiver<Bytes>>>,
}

impl Upload {
    pub fn create_put(&self) -> PyResult<Put> {
        let receiver = self.receiver.lock().take();
        let receiver = receiver.ok_or_else(|| PyRuntimeError::new_err("the upload is in use"))?;
        Ok(Put::from_stream(stream::try_unfold(receiver, |mut receiver| async {
            match receiver.recv().await {
                None => Err(Error::invalid_argument("the source of a put was abandoned")),
                Some(chunk) => Ok((!chunk.is_empty()).then_some((chunk, receiver))),
            }
        })))
    }
}

#[pymethods]
impl Upload {
    #[new]
    fn new() -> Self {
        let (sender, receiver) = mpsc::channel(2);
        Self { sender, receiver: Mutex::new(Some(receiver)) }
    }

    fn send_chunk(&self, chunk: PyBackedBytes) -> Call {
        let (sender, chunk) = (self.sender.clone(), import_bytes(chunk));
        Call::new(async move { Ok(sender.send(chunk).await.is_ok()) })
    }
}

/// An open download.
#[pyclass(frozen, module = "tiermem._native")]
pub struct Download(ProcessLocal<Arc<tokio::sync::Mutex<tiermem_client::Download>>>);

impl Download {
    pub fn new(download: tiermem_client::Download) -> Self {
        Self(ProcessLocal::new(Arc::new(download.into())))
    }
}

#[pymethods]
impl Download {
    fn read_chunk(&self) -> PyResult<Call> {
        let message = "the object was opened before a fork; open it again in this process";
        let download = self.0.get().ok_or_else(|| PyRuntimeError::new_err(message))?.clone();
        Ok(Call::new(async move { Ok(download.lock().await.next().await.transpose()?.map(Data)) }))
    }
}
