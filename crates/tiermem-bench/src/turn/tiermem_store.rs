//! The tiermem driver. Each group has its own namespace, as the conversation of one user has.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use tiermem_client::{Client, CommitBuilder, ErrorKind, Group, Kind, Put, Tier};

use super::store::{Commit, CommitError, Recall, Store};

const STATE: &str = "state";
const VECTOR_PAGE: &str = "vector";
const TRACE: &str = "trace";

/// The groups of one run.
pub struct TiermemStore {
    groups: Vec<Group>,
    preload_idle_time: Option<Duration>,
    recall_count: AtomicU64,
    disk_recall_count: AtomicU64,
}

impl TiermemStore {
    /// Names the groups with a random run ID, so that they collide with no existing data even if
    /// the seed is repeated.
    pub fn new(client: &Client, group_count: usize) -> Self {
        let run_id: u64 = rand::random();
        let create_group = |index| client.group(format!("bench-{run_id:016x}-{index}"), "turns");
        let groups = (0..group_count).map(create_group).collect();
        Self {
            groups,
            preload_idle_time: None,
            recall_count: 0.into(),
            disk_recall_count: 0.into(),
        }
    }

    /// Makes the preload older than `upload_delay`, so that it is uploaded before the turns start.
    pub fn with_uploaded_preload(self, upload_delay: Duration) -> Self {
        Self { preload_idle_time: Some(2 * upload_delay), ..self }
    }

    fn build_commit(&self, group_index: usize, commit: Commit) -> CommitBuilder {
        let builder = self.groups[group_index]
            .commit()
            .put(STATE, commit.state)
            .put_with(VECTOR_PAGE, Put::new(commit.vector_page).kind(Kind::Vector))
            .append(TRACE, commit.records);
        let Some((number, data)) = commit.blob else { return builder };
        builder.put_with(format_blob_name(number), Put::new(data).kind(Kind::Blob))
    }

    /// Counts all recalls, and those of groups whose serving tier was not DRAM.
    pub fn get_recall_counts(&self) -> (u64, u64) {
        (self.recall_count.load(Relaxed), self.disk_recall_count.load(Relaxed))
    }
}

fn format_blob_name(blob_number: u32) -> String {
    format!("blob-{blob_number}")
}

impl Store for TiermemStore {
    async fn recall(
        &self,
        group_index: usize,
        record_count: usize,
        blob_number: Option<u32>,
    ) -> anyhow::Result<Recall> {
        let blob_name = blob_number.map(format_blob_name);
        let read = self.groups[group_index].read().objects([STATE, VECTOR_PAGE]);
        let read = read.objects(&blob_name).trace_tail(TRACE, record_count as u64);
        let mut snapshot = read.send().await?;
        self.recall_count.fetch_add(1, Relaxed);
        self.disk_recall_count.fetch_add((snapshot.tier != Tier::Dram).into(), Relaxed);
        let trace = snapshot.traces.remove(TRACE).unwrap_or_default();
        let mut take_data =
            |name: &str| -> Option<Bytes> { snapshot.objects.remove(name).map(|o| o.data) };
        Ok(Recall {
            state: take_data(STATE),
            vector_page: take_data(VECTOR_PAGE),
            blob: blob_name.and_then(|name| take_data(&name)),
            trace_length: trace.length,
            records: trace.records,
        })
    }

    async fn commit(&self, group_index: usize, commit: Commit) -> Result<u64, CommitError> {
        let record_count = commit.records.len() as u64;
        match self.build_commit(group_index, commit).send().await {
            // The verifier rejects the length 0 that stands for a missing offset.
            Ok(result) => Ok(result.first_offsets.get(TRACE).map_or(0, |o| o + record_count)),
            Err(error) if error.kind() == ErrorKind::OutcomeUnknown => {
                Err(CommitError::OutcomeUnknown(error.message))
            }
            Err(error) => Err(CommitError::Refused(error.message)),
        }
    }

    async fn preload_group(&self, group_index: usize, commit: Commit) -> anyhow::Result<u64> {
        let record_count = commit.records.len() as u64;
        let mut builder = self.build_commit(group_index, commit).if_trace_length(TRACE, 0);
        if let Some(idle_time) = self.preload_idle_time {
            builder = builder.idle_time(idle_time);
        }
        match builder.send().await {
            // The name of the group is random, so a conflict means that an earlier attempt has created it.
            Err(error) if error.kind() != ErrorKind::Conflict => Err(error.into()),
            _ => Ok(record_count),
        }
    }

    async fn delete_group(&self, group_index: usize) -> anyhow::Result<()> {
        Ok(self.groups[group_index].delete().await?)
    }
}
