//! Runs calls on the Tokio runtime of the addon, as promises.

use napi::Env;
use napi::bindgen_prelude::{Either, PromiseRaw, ToNapiValue, create_custom_tokio_runtime};
use napi_derive::{module_init, napi};
use tiermem_client::{Error, Result, format_request_id};

/// The threads only move bytes, and each further thread adds wake-ups to small calls.
const WORKER_THREAD_COUNT: usize = 2;

#[module_init]
fn create_runtime() {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.worker_threads(WORKER_THREAD_COUNT).thread_name("tiermem").enable_all();
    create_custom_tokio_runtime(builder.build().expect("the process can start two threads"));
}

/// An error of the Rust client. TypeScript throws it, so that it has the stack of the caller.
#[napi(object, object_from_js = false)]
pub struct Failure {
    pub error_kind: String,
    pub message: String,
    pub request_id: Option<String>,
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        let request_id = error.detail.request_id.map(format_request_id);
        Self { error_kind: error.kind().as_str_name().into(), message: error.message, request_id }
    }
}

pub type Call<'env, T> = PromiseRaw<'env, Either<T, Failure>>;

pub fn export_result<T>(result: Result<T>) -> Either<T, Failure> {
    result.map_or_else(|error| Either::B(error.into()), Either::A)
}

pub fn start_call<T: ToNapiValue + Send + 'static>(
    env: &Env,
    future: impl Future<Output = Result<T>> + Send + 'static,
) -> napi::Result<Call<'_, T>> {
    let future = Box::pin(future);
    env.spawn_future(async { Ok(export_result(future.await)) })
}
