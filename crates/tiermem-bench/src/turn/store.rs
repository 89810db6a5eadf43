//! The operations that the turn needs from a system under test.

use bytes::Bytes;

/// One atomic and durable write to a group.
#[derive(Clone, Debug)]
pub struct Commit {
    /// Replaces the state.
    pub state: Bytes,
    /// Replaces the vector page.
    pub vector_page: Bytes,
    /// Appended to the trace.
    pub records: Vec<Bytes>,
    /// A new blob and its number.
    pub blob: Option<(u32, Bytes)>,
}

/// The answer to a recall. An absent object is `None` or empty.
#[derive(Clone, Debug, Default)]
pub struct Recall {
    pub state: Option<Bytes>,
    pub vector_page: Option<Bytes>,
    /// The record count of the whole trace.
    pub trace_length: u64,
    /// The newest records, oldest first.
    pub records: Vec<Bytes>,
    pub blob: Option<Bytes>,
}

/// A failed commit.
#[derive(Debug, thiserror::Error)]
pub enum CommitError {
    /// The commit must never become visible.
    #[error("commit refused: {0}")]
    Refused(String),
    /// The commit may become visible at any later time.
    #[error("commit outcome unknown: {0}")]
    OutcomeUnknown(String),
}

/// A system under test. It receives concurrent calls, also for one group.
pub trait Store: Send + Sync + 'static {
    /// Reads the state, the vector page, the last `record_count` records and the optional blob
    /// from one snapshot of the group.
    fn recall(
        &self,
        group_index: usize,
        record_count: usize,
        blob_number: Option<u32>,
    ) -> impl Future<Output = anyhow::Result<Recall>> + Send;

    /// Applies `commit` and returns the record count of the trace immediately after it.
    fn commit(
        &self,
        group_index: usize,
        commit: Commit,
    ) -> impl Future<Output = Result<u64, CommitError>> + Send;

    /// As [`Self::commit`], for the commit that creates the group. If it fails with a transient error of the
    /// tiermem client, it may be repeated.
    fn preload_group(
        &self,
        group_index: usize,
        commit: Commit,
    ) -> impl Future<Output = anyhow::Result<u64>> + Send {
        async move { Ok(self.commit(group_index, commit).await?) }
    }

    /// Removes the group.
    fn delete_group(&self, group_index: usize) -> impl Future<Output = anyhow::Result<()>> + Send;
}
