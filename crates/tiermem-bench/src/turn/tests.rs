//! Runs the workload against an in-memory store that injects one kind of wrong answer.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use rand::{SeedableRng, rngs::SmallRng};

use super::generator::{Load, generate_load};
use super::store::{Commit, CommitError, Recall, Store};
use super::workload::Workload;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    StaleRecall,
    StaleState,
    StaleVectorPage,
    CorruptState,
    CorruptRecord,
    TruncatedVectorPage,
    MissingState,
    MissingRecord,
    MissingBlob,
    OtherBlob,
    DuplicatedRecord,
    SwappedRecords,
    OtherGroup,
    LostCommit,
    DuplicatedCommit,
    AppliedRefusal,
}

/// Keeps every version of every group.
#[derive(Default)]
struct MemoryStore {
    fault: Option<Fault>,
    commits: Mutex<HashMap<usize, Vec<Commit>>>,
}

fn read_snapshot(commits: &[Commit], record_count: usize, blob_number: Option<u32>) -> Recall {
    let records = commits.iter().flat_map(|commit| &commit.records);
    let trace_length = records.clone().count();
    let mut blobs = commits.iter().filter_map(|commit| commit.blob.clone());
    Recall {
        state: commits.last().map(|commit| commit.state.clone()),
        vector_page: commits.last().map(|commit| commit.vector_page.clone()),
        trace_length: trace_length as u64,
        records: records.skip(trace_length - record_count).cloned().collect(),
        blob: blobs.find(|(number, _)| Some(*number) == blob_number).map(|(_, data)| data),
    }
}

fn flip_last_bit(payload: &Bytes) -> Bytes {
    let mut payload = payload.to_vec();
    *payload.last_mut().unwrap() ^= 1;
    payload.into()
}

impl Store for MemoryStore {
    async fn recall(
        &self,
        group_index: usize,
        record_count: usize,
        blob_number: Option<u32>,
    ) -> anyhow::Result<Recall> {
        tokio::task::yield_now().await;
        let mut recall = {
            let groups = self.commits.lock();
            let commits = &groups[&group_index];
            let previous = &commits[..commits.len().max(2) - 1];
            let mut recall = read_snapshot(commits, record_count, blob_number);
            let stale = read_snapshot(previous, record_count, blob_number);
            match self.fault {
                Some(Fault::StaleRecall) => recall = Recall { blob: recall.blob, ..stale },
                Some(Fault::StaleState) => recall.state = stale.state,
                Some(Fault::StaleVectorPage) => recall.vector_page = stale.vector_page,
                Some(Fault::OtherBlob) => recall.blob = commits[0].blob.clone().map(|blob| blob.1),
                Some(Fault::OtherGroup) => {
                    recall = read_snapshot(&groups[&0], record_count, blob_number);
                }
                _ => {}
            }
            recall
        };
        match self.fault {
            Some(Fault::CorruptState) => recall.state = recall.state.as_ref().map(flip_last_bit),
            Some(Fault::CorruptRecord) => recall.records[3] = flip_last_bit(&recall.records[3]),
            Some(Fault::TruncatedVectorPage) => recall.vector_page.as_mut().unwrap().truncate(4088),
            Some(Fault::MissingState) => recall.state = None,
            Some(Fault::MissingRecord) => drop(recall.records.remove(0)),
            Some(Fault::MissingBlob) => recall.blob = None,
            Some(Fault::DuplicatedRecord) => recall.records[1] = recall.records[0].clone(),
            Some(Fault::SwappedRecords) => recall.records.swap(1, 3),
            _ => {}
        }
        tokio::task::yield_now().await;
        Ok(recall)
    }

    async fn commit(&self, group_index: usize, commit: Commit) -> Result<u64, CommitError> {
        tokio::task::yield_now().await;
        let result = {
            let mut groups = self.commits.lock();
            let commits = groups.entry(group_index).or_default();
            let fault = self.fault.filter(|_| commits.len() == 3);
            commits.push(commit.clone());
            let trace_length = commits.iter().map(|commit| commit.records.len() as u64).sum();
            match fault {
                Some(Fault::LostCommit) => drop(commits.pop()),
                Some(Fault::DuplicatedCommit) => commits.push(commit),
                _ => {}
            }
            match fault {
                Some(Fault::AppliedRefusal) => Err(CommitError::Refused("injected".into())),
                _ => Ok(trace_length),
            }
        };
        tokio::task::yield_now().await;
        result
    }

    async fn delete_group(&self, group_index: usize) -> anyhow::Result<()> {
        self.commits.lock().remove(&group_index);
        Ok(())
    }
}

#[tokio::test]
async fn workload_detects_every_injected_fault() {
    use Fault::*;
    let faults = [
        StaleRecall,
        StaleState,
        StaleVectorPage,
        CorruptState,
        CorruptRecord,
        TruncatedVectorPage,
        MissingState,
        MissingRecord,
        MissingBlob,
        OtherBlob,
        DuplicatedRecord,
        SwappedRecords,
        OtherGroup,
        LostCommit,
        DuplicatedCommit,
        AppliedRefusal,
    ];
    for fault in faults.map(Some).into_iter().chain([None]) {
        let workload = Workload::new(MemoryStore { fault, ..<_>::default() }, 1, 2).unwrap();
        workload.preload_groups().await.unwrap();
        let mut rng = SmallRng::seed_from_u64(1);
        for _ in 0..600 {
            workload.execute_turn(workload.draw_turn(&mut rng)).await;
        }
        assert_eq!(workload.wrong_answers.get_count() > 0, fault.is_some(), "fault: {fault:?}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn concurrent_turns_on_hot_groups_are_accepted() {
    for load in [Load::ClosedLoop { concurrency: 32 }, Load::OpenLoop { rate: 5000.0 }] {
        let workload = Workload::new(MemoryStore::default(), 1, 3).unwrap();
        workload.preload_groups().await.unwrap();
        let window = Instant::now()..Instant::now() + Duration::from_millis(500);
        let measurements = generate_load(workload.clone(), load, 1, window).await.unwrap();
        workload.verify_groups().await.unwrap();
        assert!(measurements.turn.compute_summary().is_some(), "load: {load:?}");
        assert_eq!(workload.errors.get_count(), 0, "load: {load:?}");
        assert_eq!(workload.wrong_answers.get_count(), 0, "load: {load:?}");
    }
}
