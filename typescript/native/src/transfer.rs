//! The chunk-by-chunk ends of streamed uploads and downloads.

use std::sync::Arc;

use futures::{StreamExt, stream};
use napi::Env;
use napi::bindgen_prelude::{Buffer, Uint8Array};
use napi_derive::napi;
use tiermem_client::{Bytes, Error, Put};
use tokio::sync::{Mutex, mpsc};

use crate::arguments::import_bytes;
use crate::call::{Call, start_call};
use crate::results::export_bytes;

/// Carries the chunks of one put to a running commit. An empty chunk ends the value.
#[napi]
pub struct Upload {
    sender: Option<mpsc::Sender<Bytes>>,
}

impl Upload {
    pub fn create_put(&mut self) -> Put {
        let (sender, receiver) = mpsc::channel::<Bytes>(2);
        self.sender = Some(sender);
        Put::from_stream(stream::try_unfold(receiver, |mut receiver| async {
            match receiver.recv().await {
                None => Err(Error::invalid_argument("the source of a put was abandoned")),
                Some(chunk) => Ok((!chunk.is_empty()).then_some((chunk, receiver))),
            }
        }))
    }
}

#[napi]
impl Upload {
    #[napi(constructor)]
    pub fn new() -> Self {
        Self { sender: None }
    }

    /// Resolves to `false` if the commit has ended.
    #[napi]
    pub fn send_chunk<'env>(
        &self,
        env: &'env Env,
        chunk: Uint8Array,
    ) -> napi::Result<Call<'env, bool>> {
        let (sender, chunk) = (self.sender.clone(), import_bytes(&chunk));
        start_call(env, async move {
            let Some(sender) = sender else { return Ok(false) };
            Ok(sender.send(chunk).await.is_ok())
        })
    }

    /// Fails the commit, unless the value has ended.
    #[napi]
    pub fn close(&mut self) {
        self.sender = None;
    }
}

/// An open download.
#[napi]
pub struct Download {
    stream: Option<Arc<Mutex<tiermem_client::Download>>>,
}

impl From<tiermem_client::Download> for Download {
    fn from(download: tiermem_client::Download) -> Self {
        Self { stream: Some(Arc::new(download.into())) }
    }
}

#[napi]
impl Download {
    #[napi]
    pub fn read_chunk<'env>(&self, env: &'env Env) -> napi::Result<Call<'env, Option<Buffer>>> {
        let stream = self.stream.clone();
        start_call(env, async move {
            let stream = stream.ok_or_else(|| Error::invalid_argument("the download is closed"))?;
            Ok(stream.lock().await.next().await.transpose()?.map(export_bytes))
        })
    }

    #[napi]
    pub fn close(&mut self) {
        self.stream = None;
    }
}
