//! The bytes of a turn: generates commits, and decodes recalls into commit numbers.
//!
//! The commits of a group are numbered in the order in which they are sent. The preload stands
//! for the first [`TAIL_COMMIT_COUNT`] of them, so that every recall returns a full trace tail.

use std::time::Duration;

use bytes::Bytes;

use super::store::{Commit, Recall};
use super::verifier::WrongAnswer;
use super::workload::BLOB_WRITE_PROBABILITY;
use crate::payload::{PayloadCodec, WriteId};

const STATE_BYTES: usize = 8 << 10;
const VECTOR_PAGE_BYTES: usize = 4 << 10;
const RECORD_BYTES: usize = 1 << 10;
const BLOB_BYTES: usize = 128 << 10;
/// The records that each commit appends.
pub const COMMIT_RECORD_COUNT: usize = 2;
/// The records that each recall reads.
pub const TAIL_RECORD_COUNT: usize = 10;
/// The commits whose records a recall reads.
pub const TAIL_COMMIT_COUNT: usize = TAIL_RECORD_COUNT / COMMIT_RECORD_COUNT;
/// The commit number of the preloaded state, vector page and blob.
pub const PRELOAD_COMMIT: u32 = TAIL_COMMIT_COUNT as u32 - 1;

/// The payload bytes that the preload stores in each group.
pub const PRELOAD_BYTES: usize =
    STATE_BYTES + VECTOR_PAGE_BYTES + TAIL_RECORD_COUNT * RECORD_BYTES + BLOB_BYTES;

/// The expected live bytes that are younger than `age`, in groups that run `group_rates` turns a second.
pub fn estimate_recent_bytes(group_rates: impl IntoIterator<Item = f64>, age: Duration) -> u64 {
    let added_bytes =
        (COMMIT_RECORD_COUNT * RECORD_BYTES) as f64 + BLOB_WRITE_PROBABILITY * BLOB_BYTES as f64;
    let estimate_group_bytes = |rate: f64| {
        let turn_count = rate * age.as_secs_f64();
        turn_count * added_bytes
            + (1.0 - (-turn_count).exp()) * (STATE_BYTES + VECTOR_PAGE_BYTES) as f64
    };
    group_rates.into_iter().map(estimate_group_bytes).sum::<f64>() as u64
}

/// The payload codecs of one group.
pub struct GroupContent {
    state: PayloadCodec,
    vector_page: PayloadCodec,
    trace: PayloadCodec,
    blob: PayloadCodec,
}

impl GroupContent {
    /// Creates codecs that reject the payloads of every other group and seed.
    pub fn new(seed: u64, group_index: usize) -> Self {
        let create_codec = |name| PayloadCodec::new(seed, &format!("{group_index}/{name}"));
        Self {
            state: create_codec("state"),
            vector_page: create_codec("vector"),
            trace: create_codec("trace"),
            blob: create_codec("blob"),
        }
    }

    /// Generates the commit that creates the group.
    pub fn generate_preload(&self) -> Commit {
        let records = (0..=PRELOAD_COMMIT).flat_map(|commit| self.generate_records(commit));
        Commit { records: records.collect(), ..self.generate_commit(PRELOAD_COMMIT, true) }
    }

    /// Generates the commit number `commit`. Its blob has the same number.
    pub fn generate_commit(&self, commit: u32, adds_blob: bool) -> Commit {
        let write = WriteId { commit: commit.into(), index: 0 };
        Commit {
            state: self.state.generate(write, STATE_BYTES),
            vector_page: self.vector_page.generate(write, VECTOR_PAGE_BYTES),
            records: self.generate_records(commit).collect(),
            blob: adds_blob.then(|| (commit, self.blob.generate(write, BLOB_BYTES))),
        }
    }

    fn generate_records(&self, commit: u32) -> impl Iterator<Item = Bytes> {
        (0..COMMIT_RECORD_COUNT as u64).map(move |index| {
            self.trace.generate(WriteId { commit: commit.into(), index }, RECORD_BYTES)
        })
    }

    /// Verifies consecutive records that start with a commit, and returns their commits.
    pub fn decode_records(&self, records: &[Bytes]) -> Result<Vec<u32>, WrongAnswer> {
        let mut commits = Vec::with_capacity(records.len() / COMMIT_RECORD_COUNT);
        for (tail_index, record) in records.iter().enumerate() {
            let write = identify_payload(&self.trace, "trace record", Some(record))?;
            let index = (tail_index % COMMIT_RECORD_COUNT) as u64;
            commits.extend((index == 0).then_some(write.commit as u32));
            let commit = commits[tail_index / COMMIT_RECORD_COUNT].into();
            if write != (WriteId { commit, index }) {
                return Err(WrongAnswer::RecordOrder { tail_index, write });
            }
        }
        Ok(commits)
    }

    /// Verifies every byte of `recall` and that it is one snapshot. Returns the commits of the
    /// trace tail, oldest first.
    pub fn decode_recall(
        &self,
        recall: &Recall,
        blob_number: Option<u32>,
    ) -> Result<[u32; TAIL_COMMIT_COUNT], WrongAnswer> {
        if recall.records.len() != TAIL_RECORD_COUNT {
            return Err(WrongAnswer::TailLength { record_count: recall.records.len() });
        }
        let tail: [u32; TAIL_COMMIT_COUNT] =
            self.decode_records(&recall.records)?.try_into().expect("the record count is checked");
        let state = identify_payload(&self.state, "state", recall.state.as_ref())?.commit;
        let vector_page =
            identify_payload(&self.vector_page, "vector page", recall.vector_page.as_ref())?.commit;
        let trace = u64::from(tail[TAIL_COMMIT_COUNT - 1]);
        if state != trace || vector_page != trace {
            return Err(WrongAnswer::MixedSnapshot { state, vector_page, trace });
        }
        if let Some(expected) = blob_number {
            let actual = identify_payload(&self.blob, "blob", recall.blob.as_ref())?.commit;
            if actual != u64::from(expected) {
                return Err(WrongAnswer::BlobMismatch { expected, actual });
            }
        }
        Ok(tail)
    }
}

fn identify_payload(
    codec: &PayloadCodec,
    object: &'static str,
    payload: Option<&Bytes>,
) -> Result<WriteId, WrongAnswer> {
    let payload = payload.ok_or(WrongAnswer::Missing { object })?;
    codec.identify(payload).ok_or(WrongAnswer::Corrupt { object, size: payload.len() })
}
