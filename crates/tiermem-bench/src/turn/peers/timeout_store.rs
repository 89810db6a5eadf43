//! Applies `--timeout` to a store whose client library has no limit for a whole call.

use std::time::Duration;

use anyhow::{Context, Result};

use crate::turn::store::{Commit, CommitError, Recall, Store};

/// Fails each call to `inner` that takes longer than `timeout`.
pub struct TimeoutStore<S> {
    pub inner: S,
    pub timeout: Duration,
}

impl<S> TimeoutStore<S> {
    async fn run_with_timeout<T>(&self, call: impl Future<Output = T>) -> Result<T> {
        let result = tokio::time::timeout(self.timeout, call).await.ok();
        result.with_context(|| format!("no response within the timeout of {:?}", self.timeout))
    }
}

impl<S: Store> Store for TimeoutStore<S> {
    async fn recall(
        &self,
        group_index: usize,
        record_count: usize,
        blob_number: Option<u32>,
    ) -> Result<Recall> {
        self.run_with_timeout(self.inner.recall(group_index, record_count, blob_number)).await?
    }

    async fn commit(&self, group_index: usize, commit: Commit) -> Result<u64, CommitError> {
        let result = self.run_with_timeout(self.inner.commit(group_index, commit)).await;
        result.map_err(convert_commit_error)?
    }

    async fn delete_group(&self, group_index: usize) -> Result<()> {
        self.run_with_timeout(self.inner.delete_group(group_index)).await?
    }
}

/// A primary applies a commit before its replicas confirm it, so no failure implies a refusal.
pub fn convert_commit_error(error: anyhow::Error) -> CommitError {
    CommitError::OutcomeUnknown(format!("{error:#}"))
}
