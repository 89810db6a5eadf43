//! The S3 operations, on top of the store.

mod aws_chunked;
#[cfg(test)]
mod fuzzing;
mod multipart;
mod operations;
mod upload;

use std::io::ErrorKind::{QuotaExceeded, StorageFull};
use std::sync::Arc;

use hyper::StatusCode;
use s3s::{S3Error, S3ErrorCode, S3Result};

use self::multipart::Uploads;
use crate::store::{self, Store, StoreError};
use crate::tasks::Tasks;

pub(crate) struct Backend {
    store: Arc<Store>,
    tasks: Tasks,
    uploads: Uploads,
}

impl Backend {
    pub fn new(store: Arc<Store>, tasks: Tasks) -> Self {
        Self { store, tasks, uploads: Uploads::default() }
    }

    async fn call_store<T: Send + 'static>(
        &self,
        function: impl FnOnce(&Store) -> store::Result<T> + Send + 'static,
    ) -> S3Result<T> {
        let store = self.store.clone();
        self.tasks.run_blocking(move || function(&store).map_err(convert_error)).await
    }
}

pub(crate) fn create_full_error(reason: &str) -> S3Error {
    let code = S3ErrorCode::Custom("InsufficientStorage".into());
    let mut error = S3Error::with_message(code, format!("the archive is full: {reason}"));
    error.set_status_code(StatusCode::INSUFFICIENT_STORAGE);
    error
}

fn convert_error(error: StoreError) -> S3Error {
    let message = error.to_string();
    let code = match error {
        StoreError::NoSuchBucket(_) => S3ErrorCode::NoSuchBucket,
        StoreError::NoSuchKey(_) => S3ErrorCode::NoSuchKey,
        StoreError::BucketNotEmpty(_) => S3ErrorCode::BucketNotEmpty,
        StoreError::DefaultBucket => S3ErrorCode::AccessDenied,
        StoreError::PreconditionFailed(_) => S3ErrorCode::PreconditionFailed,
        StoreError::Full { .. } => return create_full_error(&message),
        StoreError::Io(cause) if matches!(cause.kind(), StorageFull | QuotaExceeded) => {
            return create_full_error(&message);
        }
        StoreError::Io(_) | StoreError::Poisoned => {
            tracing::error!(error = %message, "a request failed in the data directory");
            S3ErrorCode::InternalError
        }
    };
    S3Error::with_message(code, message)
}
