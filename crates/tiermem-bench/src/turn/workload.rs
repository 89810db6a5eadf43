//! Draws, executes and verifies single turns.

use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use rand::Rng;
use rand_distr::Zipf;

use super::content::{GroupContent, TAIL_RECORD_COUNT};
use super::store::{CommitError, Store};
use super::verifier::{GroupVerifier, WrongAnswer};
use crate::failures::FailureLog;
use crate::retries::Retries;
use crate::tasks::run_concurrently;

/// The skew of the popularity of groups.
pub const ZIPF_EXPONENT: f64 = 0.9;
const BLOB_READ_PROBABILITY: f64 = 0.05;
pub(super) const BLOB_WRITE_PROBABILITY: f64 = 0.02;
const UNTIMED_CONCURRENCY: usize = 64;
/// The groups whose history is read at once. One generator may serve dozens of nodes.
const HISTORY_CONCURRENCY: usize = 256;

/// The random choices of one turn.
#[derive(Clone, Copy, Debug)]
pub struct Turn {
    group_index: usize,
    /// Selects the blob to recall.
    blob_selector: Option<u32>,
    adds_blob: bool,
}

impl Turn {
    /// Draws a turn of the given group.
    pub fn draw(group_index: usize, rng: &mut impl Rng) -> Self {
        Self {
            group_index,
            blob_selector: rng.random_bool(BLOB_READ_PROBABILITY).then(|| rng.random()),
            adds_blob: rng.random_bool(BLOB_WRITE_PROBABILITY),
        }
    }
}

/// The timestamps of a successful turn. They exclude payload generation and verification.
pub struct TurnTimes {
    pub recall_end: Instant,
    pub commit_start: Instant,
    pub commit_end: Instant,
}

struct Group {
    content: GroupContent,
    /// Never held across a call to the store.
    verifier: Mutex<GroupVerifier>,
}

/// The groups of one run in one store.
pub struct Workload<S> {
    store: S,
    groups: Vec<Group>,
    group_ranks: Zipf<f64>,
    /// Calls that failed.
    pub errors: FailureLog,
    /// Calls that returned a wrong answer.
    pub wrong_answers: FailureLog,
}

impl<S: Store> Workload<S> {
    /// Creates `group_count` groups in memory; [`Self::preload_groups`] stores them.
    pub fn new(store: S, seed: u64, group_count: usize) -> Result<Arc<Self>> {
        let create_group = |group_index| Group {
            content: GroupContent::new(seed, group_index),
            verifier: Mutex::new(GroupVerifier::new()),
        };
        Ok(Arc::new(Self {
            store,
            groups: (0..group_count).map(create_group).collect(),
            group_ranks: Zipf::new(group_count as f64, ZIPF_EXPONENT)?,
            errors: FailureLog::new("error"),
            wrong_answers: FailureLog::new("wrong answer"),
        }))
    }

    /// Stores a state, a vector page, a full trace tail and one blob in each group.
    pub async fn preload_groups(self: &Arc<Self>) -> Result<()> {
        self.preload_groups_with(&Retries::disabled()).await
    }

    /// As [`Self::preload_groups`], with `retries`.
    pub async fn preload_groups_with(self: &Arc<Self>, retries: &Retries) -> Result<()> {
        let preload_group = |workload: Arc<Self>, group_index: usize, retries: Retries| async move {
            let commit = workload.groups[group_index].content.generate_preload();
            let preload = || workload.store.preload_group(group_index, commit.clone());
            let result = retries.run_attempts(preload).await;
            let length = result.with_context(|| format!("cannot preload group {group_index}"))?;
            ensure!(
                length == TAIL_RECORD_COUNT as u64,
                "group {group_index} has {length} records after the preload of {TAIL_RECORD_COUNT}"
            );
            Ok(())
        };
        self.visit_groups(|workload, index| preload_group(workload, index, retries.clone())).await
    }

    /// Recalls each group once, which verifies the last acknowledged commit of each.
    pub async fn verify_groups(self: &Arc<Self>) -> Result<()> {
        self.visit_groups(|workload, group_index| async move {
            let result = workload.execute_recall(group_index, None).await;
            result.with_context(|| format!("the final recall of group {group_index} failed"))?;
            Ok(())
        })
        .await
    }

    /// Reads the whole trace and every blob of each group, which verifies all acknowledged commits.
    pub async fn verify_histories(self: &Arc<Self>, retries: &Retries) -> Result<()> {
        let verify = |(group_index, (workload, retries)): (usize, (Arc<Self>, Retries))| async move {
            let result = retries.run_attempts(|| workload.verify_history(group_index)).await;
            result.with_context(|| format!("the final read of group {group_index} failed"))
        };
        let groups = (0..self.groups.len()).zip(std::iter::repeat((self.clone(), retries.clone())));
        run_concurrently(HISTORY_CONCURRENCY, groups.map(verify)).await
    }

    async fn verify_history(&self, group_index: usize) -> Result<()> {
        let Group { content, verifier } = &self.groups[group_index];
        let floor = verifier.lock().get_floor();
        let recall = self.store.recall(group_index, u32::MAX as usize, None).await?;
        let verdict = content
            .decode_records(&recall.records)
            .and_then(|commits| verifier.lock().check_trace(floor, recall.trace_length, &commits));
        self.record_verdict(group_index, verdict);
        let blob_count = verifier.lock().count_blobs();
        for selector in 0..blob_count as u32 {
            self.execute_recall(group_index, Some(selector)).await?;
        }
        Ok(())
    }

    /// Removes all groups from the store.
    pub async fn delete_groups(self: &Arc<Self>) -> Result<()> {
        self.visit_groups(|workload, index| async move { workload.store.delete_group(index).await })
            .await
    }

    async fn visit_groups<F: Future<Output = Result<()>> + Send + 'static>(
        self: &Arc<Self>,
        visit: impl Fn(Arc<Self>, usize) -> F,
    ) -> Result<()> {
        let visits = (0..self.groups.len()).map(|group_index| visit(self.clone(), group_index));
        run_concurrently(UNTIMED_CONCURRENCY, visits).await
    }

    /// The system under test.
    pub fn get_store(&self) -> &S {
        &self.store
    }

    /// Draws the next turn.
    pub fn draw_turn(&self, rng: &mut impl Rng) -> Turn {
        Turn::draw(rng.sample(self.group_ranks) as usize - 1, rng)
    }

    /// Executes a recall and then a commit. Returns `None` after it has counted an error.
    pub async fn execute_turn(&self, turn: Turn) -> Option<TurnTimes> {
        let result = async {
            let recall_end = self.execute_recall(turn.group_index, turn.blob_selector).await?;
            let (commit_start, commit_end) = self.execute_commit(turn).await?;
            anyhow::Ok(TurnTimes { recall_end, commit_start, commit_end })
        };
        let record_error =
            |error| self.errors.record_failure(format!("group {}: {error:#}", turn.group_index));
        result.await.map_err(record_error).ok()
    }

    /// Returns the time at which the answer arrived.
    async fn execute_recall(
        &self,
        group_index: usize,
        blob_selector: Option<u32>,
    ) -> Result<Instant> {
        let Group { content, verifier } = &self.groups[group_index];
        let (floor, blob_number) = {
            let verifier = verifier.lock();
            (verifier.get_floor(), blob_selector.map(|selector| verifier.select_blob(selector)))
        };
        let recall = self.store.recall(group_index, TAIL_RECORD_COUNT, blob_number).await?;
        let end_time = Instant::now();
        let verdict = content
            .decode_recall(&recall, blob_number)
            .and_then(|tail| verifier.lock().check_recall(floor, recall.trace_length, tail));
        self.record_verdict(group_index, verdict);
        Ok(end_time)
    }

    /// Returns the times at which the commit was sent and acknowledged.
    async fn execute_commit(&self, turn: Turn) -> Result<(Instant, Instant), CommitError> {
        let Group { content, verifier } = &self.groups[turn.group_index];
        let pending = verifier.lock().begin_commit();
        let commit = content.generate_commit(pending.commit, turn.adds_blob);
        let start_time = Instant::now();
        let result = self.store.commit(turn.group_index, commit).await;
        let end_time = Instant::now();
        let verdict = match result {
            Ok(length) => verifier.lock().acknowledge_commit(pending, length, turn.adds_blob),
            Err(CommitError::Refused(_)) => verifier.lock().refuse_commit(pending),
            Err(CommitError::OutcomeUnknown(_)) => Ok(()),
        };
        self.record_verdict(turn.group_index, verdict);
        result.map(|_| (start_time, end_time))
    }

    fn record_verdict(&self, group_index: usize, verdict: Result<(), WrongAnswer>) {
        if let Err(wrong_answer) = verdict {
            self.wrong_answers.record_failure(format_args!("group {group_index}: {wrong_answer}"));
        }
    }
}
