//! The follower and the appender of a trace.

use std::sync::Arc;

use napi::Env;
use napi::bindgen_prelude::{Buffer, Uint8Array, Uint32Array};
use napi_derive::napi;
use tiermem_client::Result;
use tiermem_client::api::WatchResponse;
use tokio::sync::Mutex;
use tokio_util::sync::CancellationToken;

use crate::arguments::import_bytes;
use crate::call::{Call, Failure, start_call};

/// Ends a waiting call, whose promise would keep the process running.
#[napi]
#[derive(Clone, Default)]
pub struct Cancellation {
    token: CancellationToken,
}

impl Cancellation {
    /// Returns `None` after the cancellation.
    pub async fn run_call<T>(&self, call: impl Future<Output = Result<T>>) -> Result<Option<T>> {
        self.token.run_until_cancelled(call).await.transpose()
    }
}

#[napi]
impl Cancellation {
    #[napi(constructor)]
    pub fn new() -> Self {
        Self::default()
    }

    #[napi]
    pub fn cancel(&self) {
        self.token.cancel();
    }
}

#[napi(object, object_from_js = false)]
pub struct RecordPage {
    pub first_offset: f64,
    pub cursor_prefix: String,
    /// The concatenated records, because a buffer costs more than a view of one.
    pub data: Buffer,
    pub record_sizes: Uint32Array,
}

impl From<WatchResponse> for RecordPage {
    fn from(page: WatchResponse) -> Self {
        Self {
            first_offset: page.first_offset as f64,
            cursor_prefix: page.cursor_prefix,
            data: page.records.concat().into(),
            record_sizes: Vec::from_iter(page.records.iter().map(|r| r.len() as u32)).into(),
        }
    }
}

/// An open follower.
#[napi]
pub struct Follower {
    /// `None` after `close`, which must not wait for the garbage collector.
    follower: Option<Arc<Mutex<tiermem_client::Follower>>>,
    cancellation: Cancellation,
}

impl From<tiermem_client::Follower> for Follower {
    fn from(follower: tiermem_client::Follower) -> Self {
        Self { follower: Some(Arc::new(follower.into())), cancellation: Cancellation::default() }
    }
}

#[napi]
impl Follower {
    /// Resolves to `null` after `close`.
    #[napi]
    pub fn receive_page<'env>(
        &self,
        env: &'env Env,
    ) -> napi::Result<Call<'env, Option<RecordPage>>> {
        let (follower, cancellation) = (self.follower.clone(), self.cancellation.clone());
        start_call(env, async move {
            let Some(follower) = follower else { return Ok(None) };
            let page = cancellation.run_call(async { follower.lock().await.receive_page().await });
            Ok(page.await?.map(Into::into))
        })
    }

    #[napi]
    pub fn close(&mut self) {
        self.cancellation.cancel();
        self.follower = None;
    }
}

/// An open appender.
#[napi]
pub struct Appender {
    appender: Arc<tiermem_client::Appender>,
}

impl From<tiermem_client::Appender> for Appender {
    fn from(appender: tiermem_client::Appender) -> Self {
        Self { appender: Arc::new(appender) }
    }
}

impl Appender {
    /// The garbage collector must not abort the appender during `flush`.
    fn await_flush<'env>(
        &self,
        env: &'env Env,
        flush: impl Future<Output = Result<()>> + Send + 'static,
    ) -> napi::Result<Call<'env, ()>> {
        let appender = self.appender.clone();
        start_call(env, async move { flush.await.map(|()| drop(appender)) })
    }
}

#[napi]
impl Appender {
    #[napi]
    pub fn append(&self, record: Uint8Array) -> Option<Failure> {
        self.appender.append(import_bytes(&record)).err().map(Into::into)
    }

    #[napi]
    pub fn get_acknowledged_count(&self) -> f64 {
        self.appender.get_acknowledged_count() as f64
    }

    #[napi]
    pub fn flush<'env>(&self, env: &'env Env) -> napi::Result<Call<'env, ()>> {
        self.await_flush(env, self.appender.flush())
    }

    #[napi]
    pub fn close<'env>(&self, env: &'env Env) -> napi::Result<Call<'env, ()>> {
        self.await_flush(env, self.appender.close())
    }

    #[napi]
    pub fn abort(&self) {
        self.appender.abort();
    }
}
