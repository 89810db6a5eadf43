//! Tracks which kinds of archive requests fail, from the results of the requests that a node makes.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{Result, StorageError};

/// Several times the longest pause between retries, so a failure expires only if nothing is retried.
const FAILURE_TTL: Duration = Duration::from_secs(60);
/// A failure stays visible for this long despite a success, so that intermittent failures show.
const MIN_FAILURE_DURATION: Duration = Duration::from_secs(10);
/// A probe is not retried, so only this many consecutive failed probes count as a failure.
pub(super) const MIN_FAILED_PROBE_COUNT: u32 = 3;

/// The kinds of requests, for each of which a bucket has a separate permission.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[allow(missing_docs)]
pub enum ArchiveOperation {
    Read,
    Write,
    Delete,
    List,
}

struct Failure {
    error: StorageError,
    time: Instant,
    ttl: Duration,
}

#[derive(Default)]
struct State {
    failures: BTreeMap<ArchiveOperation, Failure>,
    failed_probe_count: u32,
    read_success_time: Option<Instant>,
}

/// The latest failure of each kind of request.
#[derive(Default)]
pub struct ArchiveHealth(Mutex<State>);

/// A missing or damaged object is an answer of a working archive, which the scrub reports.
fn find_failure<T>(result: &Result<T>) -> Option<&StorageError> {
    let error = result.as_ref().err();
    error.filter(|error| !matches!(error, StorageError::NotFound(_) | StorageError::Corrupt(_)))
}

impl ArchiveHealth {
    /// Records the `result` of a request after all its retries, and passes it on.
    pub(super) fn record<T>(&self, operation: ArchiveOperation, result: Result<T>) -> Result<T> {
        let (mut state, time) = (self.0.lock(), Instant::now());
        if let Some(error) = find_failure(&result) {
            state
                .failures
                .insert(operation, Failure { error: error.clone(), time, ttl: FAILURE_TTL });
            return result;
        }
        state.failures.entry(operation).and_modify(|failure| failure.ttl = MIN_FAILURE_DURATION);
        if operation == ArchiveOperation::Read {
            (state.failed_probe_count, state.read_success_time) = (0, Some(time));
        }
        result
    }

    /// As [`Self::record`], for a GET without retries.
    pub(super) fn record_probe<T>(&self, result: Result<T>) -> Result<T> {
        if find_failure(&result).is_some() {
            let mut state = self.0.lock();
            state.failed_probe_count = state.failed_probe_count.saturating_add(1);
            if state.failed_probe_count < MIN_FAILED_PROBE_COUNT {
                return result;
            }
        }
        self.record(ArchiveOperation::Read, result)
    }

    /// The error of the latest failed `operation`, unless the archive has recovered from it.
    pub fn get_failure(&self, operation: ArchiveOperation) -> Option<StorageError> {
        let state = self.0.lock();
        let failure = state.failures.get(&operation)?;
        (failure.time.elapsed() < failure.ttl).then(|| failure.error.clone())
    }

    /// Whether any kind of request fails.
    pub fn has_failure(&self) -> bool {
        self.0.lock().failures.values().any(|failure| failure.time.elapsed() < failure.ttl)
    }

    /// Whether the archive has answered a GET within `duration`.
    pub fn has_answered_within(&self, duration: Duration) -> bool {
        self.0.lock().read_success_time.is_some_and(|time| time.elapsed() < duration)
    }
}

#[cfg(test)]
mod tests {
    use super::ArchiveOperation::{Delete, Read, Write};
    use super::*;

    fn create_failure() -> Result<()> {
        Err(StorageError::Unavailable("denied".into()))
    }

    #[tokio::test(start_paused = true)]
    async fn failure_ends_after_a_success_of_its_operation_or_after_its_ttl() {
        let health = ArchiveHealth::default();
        let list_failing = || [Write, Delete].map(|kind| health.get_failure(kind).is_some());
        let results = [(Write, create_failure()), (Delete, create_failure()), (Write, Ok(()))];
        results.into_iter().for_each(|(operation, result)| drop(health.record(operation, result)));
        assert_eq!(list_failing(), [true, true]);
        tokio::time::advance(MIN_FAILURE_DURATION).await;
        assert_eq!(list_failing(), [false, true]);
        tokio::time::advance(FAILURE_TTL).await;
        assert_eq!(list_failing(), [false, false]);
    }

    #[tokio::test(start_paused = true)]
    async fn only_consecutive_failed_probes_are_a_failure() {
        let health = ArchiveHealth::default();
        let absent = Err(StorageError::NotFound("absent".into()));
        for result in [create_failure(), absent, create_failure(), create_failure()] {
            let _ = health.record_probe(result);
            assert!(health.get_failure(Read).is_none());
        }
        let _ = health.record_probe(create_failure());
        assert!(health.get_failure(Read).is_some());
    }
}
